//! The look: asking stores for every name that some epochs may have had, whoever was to delete it (I8).
//!
//! Nothing here takes a mover's or a sweeper's word. It trusts only the lists of names, the stores' answers,
//! and [`Stores::read_back`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use async_trait::async_trait;
use cranny_format::{DeviceId, StoreId, epoch::EpochId, manifest::Vector};

pub use self::parts::{PiecesEmpty, look_at_pieces, measure_logs, sweep_batch};
use crate::tasks::try_all;

mod parts;
#[cfg(test)]
mod tests;

const EPOCHS_AT_ONCE: usize = 16;
const STORES_AT_ONCE: usize = 64;
/// A batch's names are held in memory while it is asked for.
const BATCHES_AT_ONCE: usize = 4;
/// After asking for this long, a look asks for the markers once more.
pub const LONG_ASKING: Duration = Duration::from_secs(10);

/// Names, by the store that they may lie on.
pub type ByStore<N> = BTreeMap<StoreId, Vec<N>>;

/// Some of the 256 parts into which a move divides an epoch's names.
pub type Pieces = BTreeSet<u16>;

/// What a look needs to know, and to ask.
#[async_trait]
pub trait Stores: Sync {
    /// An object's name.
    type Name: Copy + Ord + Send + Sync;
    /// Names that were deleted before any move: an epoch's archived logs, or the members of some bundles.
    type Batch: Send + Sync;
    /// Why a step has to be tried again.
    type Error: Send;

    /// The time, by a clock that nobody can set.
    fn now(&self) -> Duration;

    /// Waits until a moment of that clock.
    async fn sleep_until(&self, moment: Duration);

    /// Every name that may ever have been put in an epoch, but for its marker and its batches, or `only` those
    /// in some pieces. Of each log that is one entry more than its [length](Self::log_lengths), which may have been on its way.
    fn names(
        &self,
        epoch: EpochId,
        only: Option<&Pieces>,
    ) -> Result<ByStore<Self::Name>, Self::Error>;

    /// An epoch's marker, and the stores that had it.
    fn marker(&self, epoch: EpochId) -> (Self::Name, Vec<StoreId>);

    /// Every batch that has names in these epochs.
    async fn batches(&self, epochs: &BTreeSet<EpochId>) -> Result<Vec<Self::Batch>, Self::Error>;

    /// A batch's names on these stores.
    async fn names_in(
        &self,
        batch: &Self::Batch,
        stores: &[StoreId],
    ) -> Result<ByStore<Self::Name>, Self::Error>;

    /// The stores that hold an epoch's logs.
    fn homes(&self, epoch: EpochId) -> Vec<StoreId>;

    /// Each device that could write in an epoch, with the length of its log if any is known.
    fn log_lengths(&self, epoch: EpochId) -> Result<Vec<(DeviceId, Option<u64>)>, Self::Error>;

    /// The name of a log's entry.
    fn entry(&self, epoch: EpochId, device: DeviceId, position: u64) -> Self::Name;

    /// Records that some logs are this long. The lists of names include their entries from then on.
    fn lengthen_logs(&self, epoch: EpochId, lengths: &Vector) -> Result<(), Self::Error>;

    /// The sweeps that have begun and not ended. Each may have deleted the very names that showed its need.
    fn unfinished_sweeps(&self) -> Vec<(EpochId, StoreId)>;

    /// The names that their stores serve. It fails unless every request is answered.
    async fn served(
        &self,
        names: ByStore<Self::Name>,
    ) -> Result<Vec<(StoreId, Self::Name)>, Self::Error>;

    /// Asks for these copies, and deletes each that is served. It succeeds only if each was then seen absent,
    /// or its store is on record as keeping what it deletes, which holds `done` back.
    ///
    /// Being absent once is enough. A thief can put a name back for ever, and learns nothing by that.
    async fn read_back(&self, copies: Vec<(StoreId, Self::Name)>) -> Result<(), Self::Error>;
}

/// Rescues and deletes what a look has found. No proof rests on it.
#[async_trait]
pub trait Sweeper: Stores {
    /// Clears an epoch off a store.
    async fn sweep_epoch(&self, epoch: EpochId, store: StoreId) -> Result<(), Self::Error>;

    /// Deletes some copies of a batch's names, and waits until that must show.
    async fn delete_of_batch(
        &self,
        batch: &Self::Batch,
        copies: Vec<(StoreId, Self::Name)>,
    ) -> Result<(), Self::Error>;

    /// Sees that no copy of a batch's names is the only one.
    async fn secure_batch(&self, batch: &Self::Batch) -> Result<(), Self::Error>;
}

/// What to look at.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// The epochs. They are closed.
    pub epochs: &'a BTreeSet<EpochId>,
    /// From when every deletion must show, and so must any restore from before the markers were deleted.
    /// Until then only the logs are measured, which asks for names that nobody has deleted.
    pub shown_at: Duration,
    /// The stores to ask.
    pub stores: &'a [StoreId],
    /// The epochs that an unfinished move is emptying. That reads their markers back itself.
    pub leaving: &'a [EpochId],
}

/// Proof that each name of some epochs was seen absent on the stores that were asked. Only a look makes one:
///
/// ```compile_fail,E0451
/// # use cranny_revocation::look::Empty;
/// fn forge(other: Empty) -> Empty {
///     Empty { epochs: Default::default(), ..other }
/// }
/// ```
#[derive(Debug)]
pub struct Empty {
    epochs: BTreeSet<EpochId>,
    stores: Vec<StoreId>,
    asked: Range<Duration>,
    swept: Vec<StoreId>,
}

impl Empty {
    fn new(scope: Scope<'_>, asked: Range<Duration>, swept: Vec<StoreId>) -> Self {
        Self { epochs: scope.epochs.clone(), stores: scope.stores.to_vec(), asked, swept }
    }

    /// Those epochs.
    pub fn epochs(&self) -> &BTreeSet<EpochId> {
        &self.epochs
    }

    /// Those stores.
    pub fn stores(&self) -> &[StoreId] {
        &self.stores
    }

    /// When the names were asked for. A put may have landed unseen since, even during the sweeps that followed.
    pub fn asked(&self) -> &Range<Duration> {
        &self.asked
    }

    /// Dates a look that repeats another as of `now`. A thief can make sweeps last, and must not make each look old.
    pub fn into_repeat(self, now: Duration) -> Self {
        Self { asked: self.asked.start..now, ..self }
    }

    /// The stores that first had to be swept of one, and so may have gone back to a backup.
    pub fn swept(&self) -> &[StoreId] {
        &self.swept
    }
}

/// Proof that an epoch's names and its marker have been read back on one store.
#[derive(Debug)]
pub struct Swept(EpochId, StoreId);

impl Swept {
    /// That epoch and that store.
    pub fn place(&self) -> (EpochId, StoreId) {
        (self.0, self.1)
    }
}

/// What a look has found.
pub struct Shown<S: Stores> {
    /// The epochs to sweep off each store.
    epochs: BTreeMap<StoreId, BTreeSet<EpochId>>,
    /// The batches to sweep, each with the stores that serve some of it.
    batches: Vec<(S::Batch, Vec<StoreId>)>,
    /// Every copy that was served.
    copies: BTreeSet<(StoreId, S::Name)>,
}

/// Asks for every name in a scope. It puts and deletes nothing.
pub async fn look<S: Stores>(
    stores: &S,
    scope: Scope<'_>,
) -> Result<Result<Empty, Shown<S>>, S::Error> {
    let began = stores.now();
    let deleted = async {
        stores.sleep_until(scope.shown_at).await;
        tokio::try_join!(biased; ask_for_names(stores, scope), ask_for_batches(stores, scope))
    };
    let ((mut shown, batches), longer) =
        tokio::try_join!(biased; deleted, longer_logs(stores, scope))?;
    shown.add(batches);
    if !longer.is_empty() {
        // The lists that were asked for lacked these logs' last entries.
        let epochs = &longer.iter().map(|(epoch, _)| *epoch).collect();
        shown.add(ask_for_names(stores, Scope { epochs, ..scope }).await?);
        shown.add(ask_for_batches(stores, Scope { epochs, ..scope }).await?);
    }
    // A store may have gone back since it answered, as while this device slept. So the look is dated before this.
    let ended = stores.now();
    if ended > began.max(scope.shown_at) + LONG_ASKING {
        shown.add(ask_for_markers(stores, scope).await?);
    }
    for (epoch, store) in longer.into_iter().chain(stores.unfinished_sweeps()) {
        if scope.epochs.contains(&epoch) && scope.stores.contains(&store) {
            shown.epochs.entry(store).or_default().insert(epoch);
        }
    }
    Ok(match shown.epochs.is_empty() && shown.copies.is_empty() {
        true => Ok(Empty::new(scope, began..ended, Vec::new())),
        false => Err(shown),
    })
}

/// Looks, has whatever shows swept, and then reads back each copy that showed.
///
/// It does not look at everything again, since a thief could then keep it going by putting any old name.
pub async fn look_and_sweep<S: Sweeper>(stores: &S, scope: Scope<'_>) -> Result<Empty, S::Error> {
    let began = stores.now();
    let shown = match look(stores, scope).await? {
        Ok(empty) => return Ok(empty),
        Err(shown) => shown,
    };
    let asked = began..stores.now();
    // An epoch's sweep reads its logs first, so it goes before that of its batches.
    let sweeps = shown.epochs.iter().map(|(store, epochs)| sweep_epochs(stores, *store, epochs));
    try_all(STORES_AT_ONCE, sweeps).await?;
    let sweeps = shown.batches.iter().map(|(batch, on)| sweep_batch(stores, batch, on));
    try_all(BATCHES_AT_ONCE, sweeps).await?;
    stores.read_back(Vec::from_iter(shown.copies)).await?;
    Ok(Empty::new(scope, asked, shown.epochs.into_keys().collect()))
}

/// Ends a sweep of an epoch off a store. The caller has waited out staleness since its last deletion.
pub async fn confirm_sweep<S: Stores>(
    stores: &S,
    epoch: EpochId,
    store: StoreId,
) -> Result<Swept, S::Error> {
    let mut names = stores.names(epoch, None)?.remove(&store).unwrap_or_default();
    names.push(stores.marker(epoch).0);
    let copies = Vec::from_iter(names.into_iter().map(|name| (store, name)));
    stores.read_back(copies).await.map(|()| Swept(epoch, store))
}

async fn sweep_epochs<S: Sweeper>(
    stores: &S,
    store: StoreId,
    epochs: &BTreeSet<EpochId>,
) -> Result<(), S::Error> {
    for epoch in epochs {
        stores.sweep_epoch(*epoch, store).await?;
    }
    Ok(())
}

/// An epoch's names that are in no batch, on the stores of a scope.
fn names_of<S: Stores>(
    stores: &S,
    scope: Scope<'_>,
    epoch: EpochId,
) -> Result<ByStore<S::Name>, S::Error> {
    let mut names = stores.names(epoch, None)?;
    if !scope.leaving.contains(&epoch) {
        let (marker, holders) = stores.marker(epoch);
        holders.into_iter().for_each(|store| names.entry(store).or_default().push(marker));
    }
    names.retain(|store, _| scope.stores.contains(store));
    Ok(names)
}

async fn ask_for_names<S: Stores>(stores: &S, scope: Scope<'_>) -> Result<Shown<S>, S::Error> {
    ask_for(stores, scope, |epoch| names_of(stores, scope, epoch)).await
}

async fn ask_for_markers<S: Stores>(stores: &S, scope: Scope<'_>) -> Result<Shown<S>, S::Error> {
    let markers = |epoch| {
        let (marker, mut holders) = stores.marker(epoch);
        holders.retain(|store| scope.stores.contains(store));
        Ok(holders.into_iter().map(|store| (store, vec![marker])).collect())
    };
    ask_for(stores, scope, markers).await
}

/// Asks for some names of each epoch.
async fn ask_for<S: Stores>(
    stores: &S,
    scope: Scope<'_>,
    list: impl Fn(EpochId) -> Result<ByStore<S::Name>, S::Error>,
) -> Result<Shown<S>, S::Error> {
    let mut all = ByStore::new();
    for epoch in scope.epochs {
        for (store, names) in list(*epoch)? {
            all.entry(store).or_default().extend(names);
        }
    }
    let mut shown = Shown::of(stores.served(all).await?);
    if shown.copies.is_empty() {
        return Ok(shown);
    }
    for epoch in scope.epochs {
        for (store, names) in list(*epoch)? {
            if names.into_iter().any(|name| shown.copies.contains(&(store, name))) {
                shown.epochs.entry(store).or_default().insert(*epoch);
            }
        }
    }
    Ok(shown)
}

async fn ask_for_batches<S: Stores>(stores: &S, scope: Scope<'_>) -> Result<Shown<S>, S::Error> {
    let batches = stores.batches(scope.epochs).await?;
    let asks = batches.into_iter().map(|batch| ask_for_batch(stores, scope, batch));
    let mut shown = Shown::of(Vec::new());
    try_all(BATCHES_AT_ONCE, asks).await?.into_iter().for_each(|it| shown.add(it));
    Ok(shown)
}

async fn ask_for_batch<S: Stores>(
    stores: &S,
    scope: Scope<'_>,
    batch: S::Batch,
) -> Result<Shown<S>, S::Error> {
    let names = stores.names_in(&batch, scope.stores).await?;
    let mut shown = Shown::of(stores.served(names).await?);
    let serving = BTreeSet::from_iter(shown.copies.iter().map(|(store, _)| *store));
    shown.batches.extend((!serving.is_empty()).then(|| (batch, Vec::from_iter(serving))));
    Ok(shown)
}

/// Each epoch with a log that goes on beyond the names that were known, once for each of its homes.
async fn longer_logs<S: Stores>(
    stores: &S,
    scope: Scope<'_>,
) -> Result<Vec<(EpochId, StoreId)>, S::Error> {
    let measures = scope.epochs.iter().copied().map(|epoch| async move {
        let homes = measure_logs(stores, epoch, scope.stores).await?;
        Ok(Vec::from_iter(homes.into_iter().map(|home| (epoch, home))))
    });
    Ok(try_all(EPOCHS_AT_ONCE, measures).await?.concat())
}

impl<S: Stores> Shown<S> {
    fn of(copies: Vec<(StoreId, S::Name)>) -> Self {
        Self { epochs: BTreeMap::new(), batches: Vec::new(), copies: BTreeSet::from_iter(copies) }
    }

    fn add(&mut self, more: Self) {
        for (store, epochs) in more.epochs {
            self.epochs.entry(store).or_default().extend(epochs);
        }
        self.batches.extend(more.batches);
        self.copies.extend(more.copies);
    }
}
