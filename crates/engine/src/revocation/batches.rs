//! The names that were deleted before anyone was revoked: archived logs, and the members of bundles.
//!
//! A move passes them over, and its admin [asks for each](super::full_look) all the same.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{Hash, StoreId, content_only::Size, encode, epoch::EpochId};
use cranny_revocation::look;
use futures::FutureExt;

use crate::{
    Result, Safeguard, Space, Traffic,
    blobs::Ground,
    content::offload,
    reach::Object,
    state::{
        State,
        bundles::{self, Round, Span, Summary},
        uploads::UploadRow,
    },
    tables::{self, Table},
    tasks::try_concurrently,
};

const BATCHES_AT_ONCE: usize = 4;

/// Names by the store that they may lie on.
pub(crate) type Names = BTreeMap<StoreId, Vec<Object>>;

/// For how long a listing is kept for the stores that have yet to ask.
const LISTING_TIME: Duration = Duration::from_secs(60);

/// What is left of the latest listings of members, each with its time. Each store has its own late look, and
/// listing a member takes a hash for every store.
#[derive(Default)]
pub(super) struct Listings(tokio::sync::Mutex<BTreeMap<Hash, (Duration, Names)>>);

/// Whose names a batch is.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    /// The logs and hints of an epoch.
    Logs(EpochId),
    /// The members of the bundles that were made in an epoch.
    Members(EpochId),
}

/// Some names that are looked for together.
#[derive(Clone)]
pub(crate) struct Batch {
    pub subject: Subject,
    /// It changes with the logs or the members.
    pub digest: Hash,
    /// The epochs in which they are looked for.
    pub epochs: BTreeSet<EpochId>,
    pub stores: Vec<StoreId>,
}

impl Space {
    /// Every batch, as far as it has names in these epochs.
    #[boxed]
    pub(crate) async fn batches(&self, wanted: &BTreeSet<EpochId>) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for epoch in &self.with(State::archived_epochs) & wanted {
            let digest = Hash::of(&encode(&self.db.get(&Table::ClosedLogs.key(epoch).0)?));
            let (subject, stratum) = (Subject::Logs(epoch), self.stratum(epoch));
            let mirrors = self.with(|state| state.mirrors_to_clear(&stratum));
            let stores = [stratum.homes.clone(), mirrors].concat();
            batches.push(Batch { subject, digest, epochs: [epoch].into(), stores });
        }
        let rounds = tables::values::<Round>(&self.db, Table::Round.key(()));
        for round in rounds.take_while(|_| !wanted.is_empty()).collect::<Result<Vec<_>>>()? {
            let subject = Subject::Members(round.epoch);
            let Summary { hash: digest, spans } = self.summary_of(round).await?;
            let epochs = spans.iter().flat_map(|span| self.closed_epochs_of(span, wanted));
            let epochs = BTreeSet::from_iter(epochs);
            let stores = self.stores_for(Size::Small, epochs.clone());
            batches.extend((!epochs.is_empty()).then_some(Batch {
                subject,
                digest,
                epochs,
                stores,
            }));
        }
        Ok(batches)
    }

    async fn summary_of(&self, Round { epoch, edits, summary }: Round) -> Result<Summary> {
        if let Some(summary) = summary {
            return Ok(summary);
        }
        let (db, key) = (self.db.clone(), Table::Round.key(epoch));
        let summary = offload(&self.runtime(), move || Summary::of(&db, epoch)).await?;
        self.update(|_, update| {
            if update.tx.get::<Round>(&key)?.is_some_and(|now| now.edits == edits) {
                update.tx.put(key, &Round { epoch, edits, summary: Some(summary.clone()) });
            }
            Ok(summary)
        })
    }

    /// A look at an open epoch would prove nothing, since anyone may put there again.
    fn closed_epochs_of(&self, span: &Span, among: &BTreeSet<EpochId>) -> Vec<EpochId> {
        self.with(|state| {
            state.former_epochs(span, among.difference(&state.standing.open).copied())
        })
    }

    /// A batch's names, with the members that had them.
    #[boxed]
    pub(crate) async fn names_of(&self, batch: &Batch) -> Result<(Vec<Arc<UploadRow>>, Names)> {
        let (space, Batch { subject, epochs, .. }) = (self.clone(), batch.clone());
        let list = move || match subject {
            Subject::Logs(epoch) => {
                let stratum = space.stratum(epoch);
                let mut names = space.log_names(&stratum)?;
                // A sleeper may ring it at any time, so it goes with the markers.
                let bell = stratum.key.bell().name;
                names.retain(|name| *name != bell);
                let names = Vec::from_iter(names.into_iter().map(Object::from));
                let mut all = Names::from_iter(stratum.homes.iter().map(|it| (*it, names.clone())));
                for (mirror, name) in space.with(|state| state.mirrored_names(&stratum)) {
                    all.entry(mirror).or_default().push(name.into());
                }
                Ok((Vec::new(), all))
            }
            Subject::Members(round) => {
                let rows = bundles::members_of(&space.db, round)?;
                let rows = Vec::from_iter(rows.into_iter().map(Arc::new));
                let names = space.names_of_members(&rows, &epochs);
                Ok((rows, names))
            }
        };
        offload(&self.runtime(), list).await
    }

    /// A batch's names on some of its stores.
    #[boxed]
    pub(super) async fn batch_names_on(&self, batch: &Batch, stores: &[StoreId]) -> Result<Names> {
        let (Subject::Members(_), &[store], [_, _, ..]) =
            (batch.subject, stores, &batch.stores[..])
        else {
            let (_, mut names) = self.names_of(batch).await?;
            names.retain(|store, _| stores.contains(store));
            return Ok(names);
        };
        let mut listings = self.revoker.listings.0.lock().await;
        listings.retain(|_, (at, left)| self.now() < *at + LISTING_TIME && !left.is_empty());
        // The names follow from these alone.
        let key = self.with(|state @ State { epochs, standing, .. }| {
            let lines =
                (epochs.strata.len(), &standing.open, &standing.shunned, &standing.contested);
            Hash::of(&encode(&(batch.digest, &batch.epochs, lines, state.unbundled_moves())))
        });
        if listings.get(&key).is_none_or(|(_, left)| !left.contains_key(&store)) {
            let (_, mut names) = self.names_of(batch).await?;
            batch.stores.iter().for_each(|it| _ = names.entry(*it).or_default());
            listings.insert(key, (self.now(), names));
        }
        let own = listings.get_mut(&key).and_then(|(_, left)| left.remove_entry(&store));
        Ok(Names::from_iter(own.filter(|(_, names)| !names.is_empty())))
    }

    fn names_of_members(&self, members: &[Arc<UploadRow>], wanted: &BTreeSet<EpochId>) -> Names {
        let (mut names, mut epochs) = (Names::new(), BTreeMap::new());
        for (row, slot) in members.iter().filter_map(|row| Some((row, row.slot?))) {
            let span = epochs.entry(Span::of(row, slot.epoch));
            let closed = span.or_insert_with_key(|span| self.closed_epochs_of(span, wanted));
            for epoch in closed.iter() {
                for blob in row.blobs() {
                    let (name, stores) = self.blob_sites(&self.stratum(*epoch), blob);
                    stores
                        .into_iter()
                        .for_each(|store| names.entry(store).or_default().push(name.into()));
                }
            }
        }
        names
    }

    /// Deletes the names of members that have just been bundled. A look at their batch reads that back.
    #[boxed]
    pub(crate) async fn delete_members(&self, members: Vec<Arc<UploadRow>>) -> Result<()> {
        let epochs = self.with(|state| state.epochs.strata.keys().copied().collect());
        self.delete_names(self.names_of_members(&members, &epochs), members).await
    }

    async fn delete_names(&self, names: Names, members: Vec<Arc<UploadRow>>) -> Result<()> {
        if !members.is_empty() {
            self.secure_members(members).await?;
            let pieces = names.into_iter().flat_map(|(store, names)| {
                names.into_iter().filter_map(move |name| Some((store, name.blob()?)))
            });
            return self.dispose(pieces.collect(), Ground::Replaced).await;
        }
        self.flush().await?;
        let erase = |space: Space, store, object: Object| async move {
            let Some(name) = object.record() else { return Ok(false) };
            space.reach.erase(store, name, Traffic::Move).await.map(|()| false)
        };
        self.for_each_name(names, erase).await.map(drop)
    }

    /// Deletes whatever `stores` serve of a batch, and reads that back.
    #[boxed]
    pub(crate) async fn sweep_batch(&self, batch: &Batch, stores: &[StoreId]) -> Result<()> {
        look::sweep_batch(&self.looker(&[]), batch, stores).await
    }

    /// Deletes some copies of a batch's names, and waits until that must show.
    #[boxed]
    pub(super) async fn delete_of_batch(
        &self,
        batch: &Batch,
        copies: Vec<(StoreId, Object)>,
    ) -> Result<()> {
        let ((members, _), mut shown) = (self.names_of(batch).await?, Names::new());
        copies.into_iter().for_each(|(store, name)| shown.entry(store).or_default().push(name));
        self.reach.rare("a store served what was archived or bundled");
        // Stores that went back to a backup may have lost the archive that stands in for these logs.
        if matches!(batch.subject, Subject::Logs(_)) && self.with(State::is_acting_admin) {
            self.secure_commit().await?;
            self.mend_archive().await?;
        }
        self.delete_names(shown, members).await?;
        let staleness = self.with(|state| state.staleness_of(batch.epochs.iter().copied()));
        self.clock().sleep_until(self.now() + staleness.max(self.staleness())).await;
        self.release_deposits().await
    }

    /// [`Self::sweep_batch`] for all that they have in these epochs.
    #[boxed]
    pub(crate) async fn sweep_batches(
        &self,
        epochs: &BTreeSet<EpochId>,
        stores: &[StoreId],
    ) -> Result<()> {
        let batches = self.batches_to_sweep(epochs).await?;
        let sweeps = batches.iter().map(|batch| self.sweep_batch(batch, stores));
        try_concurrently(BATCHES_AT_ONCE, sweeps).boxed().await.map(drop)
    }

    /// [`Self::batches`], but for those that a test leaves out.
    #[boxed]
    pub(super) async fn batches_to_sweep(&self, epochs: &BTreeSet<EpochId>) -> Result<Vec<Batch>> {
        let mut batches = self.batches(epochs).await?;
        // This look would make up for the lack of permits.
        if !self.keeps(Safeguard::MembersAgain) || !self.keeps(Safeguard::Permit) {
            let is_swept =
                |round| matches!(self.db.get(&Table::SweptRound.key(round).0), Ok(Some(_)));
            batches.retain(|it| !matches!(it.subject, Subject::Members(round) if is_swept(round)));
        }
        Ok(batches)
    }

    /// [`Self::sweep_batch`] for only the logs of one epoch, or only its members.
    #[boxed]
    pub(crate) async fn sweep_batches_of(
        &self,
        epoch: EpochId,
        store: StoreId,
        logs: bool,
    ) -> Result<()> {
        for batch in self.batches(&[epoch].into()).await? {
            if matches!(batch.subject, Subject::Logs(_)) == logs {
                self.sweep_batch(&batch, &[store]).await?;
            }
        }
        Ok(())
    }
}
