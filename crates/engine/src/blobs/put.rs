//! Putting a blob's pieces on their stores.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    StoreId,
    document::BlobId,
    epoch::EpochId,
    layout::{BlobName, Layout, Pieces},
    manifest::Fact,
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::sync::OwnedMutexGuard;

use super::{
    Clearance, Deposit,
    permit::{NOT_KEPT, Permit, Warrant},
};
use crate::{
    Error, Obstacle, Overwrite, Result, Safeguard, Space, Traffic,
    content::{SMALL_SHIFT, offload},
    leased::{
        litter::{Litter, When},
        shortfalls::Shortfall,
    },
    leases::EpochLease,
    state::{State, uploads},
};

/// Beyond this, a put waits for its last piece, so that a slow store cannot fill memory.
const TRAILING_BYTES_MAX: usize = 32 << 20;
/// The least time that a store may lag behind the others before a stand-in is tried too.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a small blob's put may stay unanswered before it is taken for lost. It times out only
/// much later, since its bytes may be creeping over a thin link.
const REPEAT_AFTER: Duration = Duration::from_secs(6);
/// The same for a large blob's.
const LARGE_REPEAT_AFTER: Duration = Duration::from_secs(15);
/// For how long no large blob is put again, once the first put of one has beaten the second.
const SLOW_SPELL: Duration = Duration::from_secs(900);
/// How long a write waits for an admin to change the keys before it counts as queued.
const ROTATION_WAIT: Duration = Duration::from_secs(20);

/// A blob that is encrypted for one epoch. Its plain bytes are not kept, which halves the memory
/// of an upload. The few puts that need them again decrypt them.
#[derive(Clone)]
pub(crate) struct Sealed {
    permit: Permit,
    layout: Arc<Layout>,
    /// The ranks to use, best first.
    ranks: VecDeque<usize>,
    /// The pieces of as many of them as are kept.
    pieces: Arc<Pieces>,
    /// Whether a store has acknowledged a piece that it then [did not show](super::read_back).
    is_unproved: Arc<AtomicBool>,
}

impl Sealed {
    /// Decrypts it, in place if nothing else holds its bytes.
    pub fn reopen(self) -> Result<Bytes> {
        let open = |(rank, sealed)| Ok((rank, self.layout.open(rank, sealed)?));
        let pieces = Arc::unwrap_or_clone(self.pieces).into_iter().take(self.layout.scheme.needed);
        let pieces = pieces.map(open).collect::<Result<Pieces>>()?;
        self.layout.scheme.join(&pieces, |_| true).ok_or(TOO_FEW_STORES)
    }

    /// The bytes that it takes in memory.
    fn size(&self) -> usize {
        let buffers = if self.layout.scheme.needed == 1 { 1 } else { self.pieces.len() };
        self.pieces.values().take(buffers).map(Bytes::len).sum()
    }
}

const TOO_FEW_STORES: Error = Error::Waiting("too many stores are destroyed");

impl Space {
    /// Returns a lease on an epoch whose key no revoked device holds.
    #[boxed]
    pub(crate) async fn hold_clean_epoch(&self) -> Result<EpochLease> {
        self.hold_epoch_once(State::check_writable).await
    }

    /// Returns a lease on an epoch that a write is cleared for.
    #[boxed]
    pub(crate) async fn hold_cleared_epoch(&self, write: &Clearance) -> Result<EpochLease> {
        tokio::try_join!(biased; self.leases.hold_epoch(), self.ask_members())?;
        self.hold_epoch_once(|state| write.check(state, self.now())).await
    }

    async fn hold_epoch_once(&self, check: impl Fn(&State) -> Result<()>) -> Result<EpochLease> {
        let deadline = self.now() + ROTATION_WAIT;
        let mut lease = self.leases.hold_epoch().await?;
        loop {
            let top = match self.leases.is_held() {
                // It would be put again under the new keys, and the move would have to look twice.
                true => Err(Obstacle::KeysUnchanged.error()),
                false => self.with(|state| check(state).map(|()| state.standing.top.id())),
            };
            match top {
                Ok(top) if top == lease.epoch.id() => return Ok(lease),
                Ok(_) => {}
                Err(error) if self.now() >= deadline => return Err(error),
                // Looks for the new keys must not take the requests that the admin needs to issue them.
                Err(_) if self.reach.are_homes_short() => {
                    self.clock().sleep(ROTATION_WAIT / 3).await
                }
                Err(_) => self.clock().sleep(self.reach.lease_length() / 2).await,
            }
            lease = self.leases.recheck_epoch().await?;
        }
    }

    /// Stores a blob under the newest epoch. It returns that epoch, and whether the blob is still to be
    /// [read back](super::read_back). It sits out failures for as long as `keep_trying` says.
    pub(crate) async fn put_blob(
        &self,
        blob: BlobId,
        mut plain: Bytes,
        (traffic, write): (Traffic, &Clearance),
        keep_trying: impl Fn(&Error) -> bool,
    ) -> Result<(EpochId, bool)> {
        let mut tried = BTreeMap::new();
        let sit_out = async |error: Error| {
            if !error.is_transient() || !keep_trying(&error) {
                return Err(error);
            }
            self.clock().sleep(PATIENCE).await;
            Ok(())
        };
        loop {
            let lease = match self.hold_cleared_epoch(write).await {
                Ok(lease) => lease,
                Err(error) => {
                    sit_out(error).await?;
                    continue;
                }
            };
            let permit = self.permit(&lease, blob, Warrant::Reservation)?;
            let sealed = self.seal_blob(permit, plain).await;
            let epoch = lease.epoch.id();
            match self.spread_blob(sealed.clone(), traffic).await {
                Ok(true) => {
                    tried.remove(&epoch);
                    self.discard_tries(tried.into_values().collect())?;
                    return Ok((epoch, sealed.is_unproved.load(Relaxed)));
                }
                Ok(false) => {}
                Err(error) if error.is_waiting() && self.top().id() != epoch => {}
                Err(error) => sit_out(error).await?,
            }
            tried.insert(epoch, self.blob_sites(&lease.epoch.stratum, blob));
            plain = offload(&self.runtime(), move || sealed.reopen()).await?;
        }
    }

    /// Stores a blob of an earlier upload under the newest epoch. That is recorded first, since
    /// nobody would know to delete a copy whose maker failed halfway.
    ///
    /// `source` is the epoch in which it was found, unless it was made from local files. A blob that
    /// is no longer kept needs no copy, and gets none.
    #[boxed]
    pub(crate) async fn copy_blob(
        &self,
        blob: BlobId,
        plain: Bytes,
        source: Option<EpochId>,
    ) -> Result<()> {
        match self.copy_kept_blob(blob, plain, source).await {
            Err(error) if error == NOT_KEPT => Ok(()),
            copied => copied,
        }
    }

    async fn copy_kept_blob(
        &self,
        blob: BlobId,
        plain: Bytes,
        source: Option<EpochId>,
    ) -> Result<()> {
        let epoch = self.hold_epoch_to_copy(source).await?.epoch.id();
        let row = uploads::row(&*self.db, blob.upload)?;
        if row.as_ref().is_some_and(|row| !row.is_kept(blob.index)) {
            return Err(NOT_KEPT);
        }
        let is_recorded = row.is_some_and(|row| row.epochs.contains(&epoch));
        match is_recorded || !self.keeps(Safeguard::OlderBlob) {
            true => self.flush().await?,
            false => self.publish(vec![Fact::Copied { upload: blob.upload, epoch }]).await?,
        }
        let insurance = self.insure_put(blob, &plain).await?;
        let lease = self.hold_epoch_to_copy(source).await?;
        if lease.epoch.id() == epoch {
            let sealed = self.seal_blob(self.permit(&lease, blob, Warrant::Copied)?, plain).await;
            if self.spread_blob(sealed, Traffic::Move).await? {
                insurance.into_iter().for_each(Deposit::settle);
                return self.note_found(blob);
            }
        }
        Err(Error::Waiting("the keys changed during a repair"))
    }

    /// Returns a lease on an epoch in which a blob is no more exposed than it was in `source`. That
    /// need not be clean: the admins may learn that it is not only from the manifests that wait for
    /// this copy, and their next move takes the copy along.
    #[boxed]
    pub(crate) async fn hold_epoch_to_copy(&self, source: Option<EpochId>) -> Result<EpochLease> {
        let lease = self.leases.hold_epoch().await?;
        let exposes_nothing = self.with(|State { authority, standing, epochs, .. }| {
            let still_in = &standing.revoked - &lease.epoch.stratum.excluded;
            !authority.is_forked
                && !standing.revoked.contains(&self.me)
                && source.is_some_and(|it| epochs.strata[&it].excluded.is_disjoint(&still_in))
        });
        if exposes_nothing { Ok(lease) } else { self.hold_clean_epoch().await }
    }

    /// Arranges to delete what was put in vain, of which no record will tell.
    pub(super) fn discard_tries(&self, sites: Vec<(BlobName, Vec<StoreId>)>) -> Result<()> {
        if sites.is_empty() {
            return Ok(());
        }
        self.update(|_, update| {
            for (name, stores) in sites {
                Litter { name, stores, when: When::Saved(0) }.record(update);
            }
            Ok(())
        })
    }

    /// Encrypts a blob for the stores that are healthy now.
    #[boxed]
    pub(crate) async fn seal_blob(&self, permit: Permit, plain: Bytes) -> Sealed {
        let (lease, blob) = (permit.lease(), permit.blob());
        let (layout, mut rng) = (Layout::new(&lease.epoch.stratum, blob), self.rng());
        let ranks = self.ranks_to_try(&layout);
        let _copy = self.freight.budget.admit_copy(blob).await;
        let (kept, is_unproved) = (ranks.len().min(layout.scheme.kept), Arc::default());
        if let Some(cipher) = self.runtime().cipher() {
            let pieces = layout.seal_with(cipher, &plain, &ranks[..kept], &mut rng).await.into();
            return Sealed {
                permit,
                layout: layout.into(),
                ranks: ranks.into(),
                pieces,
                is_unproved,
            };
        }
        self.work_on(plain.len(), move || {
            let pieces = layout.seal(&plain, &ranks[..kept], &mut rng).into();
            Sealed { permit, layout: layout.into(), ranks: ranks.into(), pieces, is_unproved }
        })
        .await
    }

    /// Puts a sealed blob's pieces, moving down the ranks for each store that is out. Once a quorum
    /// is acknowledged it says whether that was in time, and the rest follow in the background.
    #[boxed]
    pub(crate) async fn spread_blob(&self, sealed: Sealed, traffic: Traffic) -> Result<bool> {
        let lease = sealed.permit.lease().clone();
        self.reach.hold_lease().await?;
        let (scheme, size, start) = (sealed.layout.scheme, sealed.size(), self.now());
        let kept = sealed.pieces.len();
        let quorum = scheme.quorum.min(kept).max(scheme.needed);
        let mut spread = Spread::new(self, sealed, traffic);
        (0..kept).for_each(|_| spread.try_next_store());
        spread.until_stored(quorum).await?;
        // No save waits for the last piece, and upkeep makes up for it.
        spread.repeats = None;

        let patience = PATIENCE.max(self.now() - start);
        // The run may end before a store that is ailing has failed.
        let (short, stores) =
            (Shortfall::Blob(spread.sealed.permit.blob()), &spread.sealed.layout.stores);
        let is_noted = spread.awaited.iter().any(|rank| self.is_ailing(stores[*rank]));
        self.note_shortfalls(is_noted.then_some(short))?;
        let rest = async move {
            let (space, mut is_noted) = (spread.space.clone(), is_noted);
            let is_whole = {
                let mut last = pin!(spread.until_stored(kept));
                let soon = space.clock().timeout(PATIENCE, &mut last).await;
                match soon {
                    Some(outcome) => outcome.is_ok(),
                    // It may end before a slow one has answered, too.
                    None => {
                        is_noted |= space.note_shortfalls([short]).is_ok();
                        last.await.is_ok()
                    }
                }
            };
            // A failing disk is reported by the next write that has a caller.
            let _ = space.note_last_copy(short, is_noted, is_whole);
            // A put that was overtaken is seen through, in case it lands too late.
            while spread.flight.next().await.is_some() {}
        };
        if self.reach.trailing.get() < TRAILING_BYTES_MAX {
            self.reach.trail(size, rest);
        } else {
            // Twice, so that a stand-in gets its turn.
            self.clock().timeout(2 * patience, rest).await;
        }
        self.leases.landed_in_time(&lease).await
    }

    async fn put_piece(self, sealed: Sealed, rank: usize, traffic: Traffic) -> Result<()> {
        let (store, permit) = (sealed.layout.stores[rank], sealed.permit.clone());
        let (name, is_unproved) = (sealed.layout.name(), sealed.is_unproved.clone());
        let bytes = match sealed.pieces.get(&rank) {
            Some(bytes) => bytes.clone(),
            None => {
                let mut rng = self.rng();
                let stand_in = move || {
                    let pieces = sealed.layout.seal(&sealed.clone().reopen()?, &[rank], &mut rng);
                    Ok::<_, Error>(pieces[&rank].clone())
                };
                offload(&self.runtime(), stand_in).await?
            }
        };
        self.put_permitted(&permit, store, bytes.clone(), traffic).await?;
        // A move reads its copies back before it deletes anything.
        if traffic == Traffic::Content
            && !self.read_put_back(store, name, &bytes, bytes.len()).await?
        {
            is_unproved.store(true, Relaxed);
        }
        Ok(())
    }
}

/// The puts of one blob's pieces.
struct Spread {
    space: Space,
    sealed: Sealed,
    traffic: Traffic,
    /// Each put ends with its rank, and whether it was that one's first.
    flight: FuturesUnordered<BoxFuture<'static, (usize, bool, Result<()>)>>,
    /// The ranks in flight for which no stand-in has been tried.
    awaited: VecDeque<usize>,
    stored: BTreeSet<usize>,
    /// When each rank that is not stored yet may be put again, while a save waits for it.
    repeats: Option<BTreeMap<usize, Duration>>,
    repeated: BTreeSet<usize>,
    started: Duration,
    /// How long the first acknowledgement took.
    pace: Option<Duration>,
}

impl Spread {
    fn new(space: &Space, sealed: Sealed, traffic: Traffic) -> Self {
        let (flight, awaited, stored, repeated, pace) = Default::default();
        let repeats = (traffic == Traffic::Content).then(BTreeMap::new);
        let (space, started) = (space.clone(), space.now());
        Self { space, sealed, traffic, flight, awaited, stored, repeats, repeated, started, pace }
    }

    fn is_large(&self) -> bool {
        self.sealed.permit.blob().upload.shift > SMALL_SHIFT
    }

    /// The soonest that any of its pieces may be put again.
    fn repeats_from(&self) -> Duration {
        if self.is_large() { *self.space.freight.slow_until.lock() } else { Duration::ZERO }
    }

    fn try_next_store(&mut self) {
        let Some(rank) = self.sealed.ranks.pop_front() else { return };
        self.send(rank, None);
        self.awaited.push_back(rank);
    }

    /// Puts a piece. One that is sent again keeps its `turn` until it ends.
    fn send(&mut self, rank: usize, turn: Option<OwnedMutexGuard<()>>) {
        let wait = if self.is_large() { LARGE_REPEAT_AFTER } else { REPEAT_AFTER };
        let (reach, store) = (&self.space.reach, self.sealed.layout.stores[rank]);
        // A store for content only may always take that long.
        let is_slow = self.is_large() && reach.is_content_only(store);
        // Elsewhere a second put could spoil or delete what the first has stored, after that was read back.
        let may_repeat = !is_slow && reach.overwrite(store) == Overwrite::Whole;
        if let Some(repeats) = self.repeats.as_mut().filter(|_| may_repeat) {
            repeats.insert(rank, self.space.now() + wait);
        }
        self.repeated.extend(turn.is_some().then_some(rank));
        let put = self.space.clone().put_piece(self.sealed.clone(), rank, self.traffic);
        let put = async move {
            let outcome = put.await;
            (rank, turn.is_none(), outcome)
        };
        self.flight.push(put.boxed());
    }

    /// Waits for an overdue piece whose store answers at once, and for the turn to put it again.
    fn next_repeat(&self) -> impl Future<Output = (usize, OwnedMutexGuard<()>)> + use<> {
        let ready = |(&rank, &due): (&usize, &Duration)| {
            let (space, layout) = (self.space.clone(), self.sealed.layout.clone());
            let due = due.max(self.repeats_from());
            async move {
                space.clock().sleep_until(due).await;
                while !space.reach.answers_at_once(layout.stores[rank], layout.name()).await {
                    space.clock().sleep(PATIENCE / 2).await;
                }
                rank
            }
        };
        let mut ready = FuturesUnordered::from_iter(self.repeats.iter().flatten().map(ready));
        let turn = self.space.freight.repeat.clone();
        async move {
            let Some(rank) = ready.next().await else { return pending().await };
            drop(ready);
            (rank, turn.lock_owned().await)
        }
    }

    async fn until_stored(&mut self, wanted: usize) -> Result<()> {
        let mut failure = TOO_FEW_STORES;
        while self.stored.len() < wanted {
            // With nothing acknowledged, it is this device's own link that is slow.
            let pace = self.pace.filter(|_| !self.awaited.is_empty());
            let (repeat, clock) = (self.next_repeat(), self.space.runtime());
            let next = tokio::select! {
                biased;
                next = self.flight.next() => Some(next),
                (rank, turn) = repeat => {
                    if self.repeats_from() <= self.space.now() {
                        self.space.reach.rare("a blob was put again");
                        self.send(rank, Some(turn));
                    }
                    continue;
                }
                () = clock.sleep(PATIENCE.max(pace.unwrap_or_default())), if pace.is_some() => None,
            };
            match next {
                Some(Some((rank, is_first, result))) => {
                    self.awaited.retain(|awaited| *awaited != rank);
                    if let Some(repeats) = &mut self.repeats
                        && result.as_ref().err().is_none_or(Error::is_full)
                    {
                        repeats.remove(&rank);
                    }
                    match result {
                        Ok(()) => {
                            if is_first && self.is_large() && self.repeated.contains(&rank) {
                                *self.space.freight.slow_until.lock() =
                                    self.space.now() + SLOW_SPELL;
                            }
                            self.stored.insert(rank);
                            self.pace.get_or_insert(self.space.now() - self.started);
                        }
                        Err(error) => failure = error,
                    }
                }
                Some(None) => return Err(failure),
                None => {
                    for rank in self.awaited.drain(..) {
                        self.space.reach.shun(self.sealed.layout.stores[rank]);
                    }
                }
            }
            (self.stored.len() + self.awaited.len()..self.sealed.pieces.len())
                .for_each(|_| self.try_next_store());
        }
        Ok(())
    }
}
