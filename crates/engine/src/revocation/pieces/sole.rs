//! A move onto a sole store, which may go back to a backup at any time and take the new copies with it.
//!
//! A mover holds each blob while it deletes the old copy there. The stores that are being left keep all
//! of theirs until every piece is moved, and the job's admin then empties them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    Name, StoreId,
    document::BlobId,
    encode,
    epoch::EpochId,
    layout::Layout,
    manifest::{JOB_PIECES, Job},
};
use futures::FutureExt;
use parking_lot::Mutex;

use super::{Deleted, Pass, Round, Task};
use crate::{
    Batch, Error, Result, Space, Traffic,
    blobs::Recipes,
    state::{State, uploads::UploadRow},
    tables::{self, Table},
    tasks::concurrently,
};

/// No store goes back to a backup within this time, unless it turns a request away.
const RESTORE_TIME_MIN: Duration = Duration::from_secs(1);
/// How long a move keeps a blob in memory for a sole store that may have lost both its copies.
const HOLDING_TIME: Duration = Duration::from_secs(600);

/// What was known of the sole store just before it took or served a blob's new copy.
#[derive(Clone, Copy)]
pub(super) struct Receipt {
    store: StoreId,
    refusals: u64,
}

impl State {
    /// Whether a move has yet to empty the stores that leave this space with a single one.
    pub fn is_narrowing_to_one_store(&self) -> bool {
        let [stays] = self.standing.top.stratum.stores[..] else { return false };
        self.live_epochs().any(|id| self.epochs.strata[&id].stores.iter().any(|it| *it != stays))
    }
}

impl Space {
    /// The one store that stays, if a job moves blobs off others too. Every device judges that alike.
    pub(super) fn last_store_of(&self, job: &Job) -> Option<StoreId> {
        let [stays] = self.stratum(job.below).stores[..] else { return None };
        let stores = self.reach.existing(&self.stores_of(job.from.clone()));
        (job.moves && stores.iter().any(|store| *store != stays)).then_some(stays)
    }

    /// Deletes what the helpers have spared, and notes each piece that is done. Each blob that the store
    /// which stays no longer shows is moved again first.
    #[boxed]
    pub(in crate::revocation) async fn empty_leaving_stores(&self, job: &Job) -> Result<()> {
        let key = Table::Emptied.key(job.below);
        let emptied: BTreeSet<u16> = tables::get(&*self.db, &key)?.unwrap_or_default();
        let due = Vec::from_iter((0..JOB_PIECES).filter(|piece| !emptied.contains(piece)));
        if self.last_store_of(job).is_none() || due.is_empty() {
            return Ok(());
        }
        let (key, emptied) = (&key, &Mutex::new(emptied));
        let round = &Round::new(self, job, Recipes::default(), Pass::Last);
        let pieces = self.tasks(job, &due)?.into_iter().map(|(piece, tasks)| async move {
            round.confirm(piece, round.try_all(piece, tasks).await).await?;
            let mut emptied = emptied.lock();
            emptied.insert(piece);
            // A crash can only cost deletions that were not needed.
            Ok(self.db.write(Batch::from([(key.0.clone(), Some(encode(&*emptied)))]), false)?)
        });
        concurrently(JOB_PIECES.into(), pieces)
            .boxed()
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        self.secure_way_in(job).await
    }
}

impl Round {
    pub(super) fn receipt(&self) -> Option<Receipt> {
        let store = self.space.sole_store()?;
        Some(Receipt { store, refusals: self.space.reach.refusals(store) })
    }

    /// The epochs that may hold a blob once this job is over.
    fn staying(&self, row: &UploadRow) -> Vec<EpochId> {
        let mut staying = self.space.with(|state| state.holders(row));
        staying.retain(|epoch| !self.job.from.contains(epoch));
        staying
    }

    /// Deletes a blob from the stores that are being left, if a new copy of it shows.
    #[boxed]
    pub(super) async fn leave_if_moved(
        &self,
        row: &Arc<UploadRow>,
        blob: BlobId,
        stays: StoreId,
    ) -> Result<Option<Deleted>> {
        let space = &self.space;
        for epoch in self.staying(row).into_iter().rev() {
            let (name, stores) = space.blob_sites(&space.stratum(epoch), blob);
            if space.shows_any(&Vec::from_iter(stores.into_iter().map(|at| (at, name)))).await? {
                let mut sites = self.sites(&Task::Blob(row.clone(), blob));
                sites.iter_mut().for_each(|sites| sites.retain(|(store, _)| *store != stays));
                return self.erase_at(sites).await.map(Some);
            }
        }
        Ok(None)
    }

    /// Deletes the old names of a blob that was moved earlier, if its new copy can be read.
    #[boxed]
    pub(super) async fn replace_moved(
        &self,
        receipt: Receipt,
        (row, blob): (&Arc<UploadRow>, BlobId),
        from: &[EpochId],
    ) -> Result<Option<Deleted>> {
        let (space, _room) = (&self.space, self.window.admit_blob(blob).await);
        let read = space.read_first(self.staying(row), row, blob, Traffic::Move).await?;
        let Some((epoch, plain)) = read else { return Ok(None) };
        let name = Layout::new(&space.stratum(epoch), blob).name();
        self.replace(receipt, (row, blob), from, name, async { Ok(plain) }).await.map(Some)
    }

    /// Deletes a blob's old copies, and sees to it that the new one, at `name`, outlasts that.
    ///
    /// The store's client repeats a deletion through an outage, after which the store may have a
    /// backup with only the old copy. So the bytes are kept until the deletion is over.
    pub(super) async fn replace(
        &self,
        Receipt { store, refusals }: Receipt,
        (row, blob): (&Arc<UploadRow>, BlobId),
        from: &[EpochId],
        name: Name,
        plain: impl Future<Output = Result<Bytes>> + Send,
    ) -> Result<Deleted> {
        let (space, began) = (&self.space, self.space.now());
        let deleted = self.erase(&Task::Blob(row.clone(), blob)).await;
        if deleted.is_err()
            || space.reach.refusals(store) != refusals
            || space.now() >= began + RESTORE_TIME_MIN
        {
            self.keep_copy_on((store, name), from, blob, plain).boxed().await?;
        }
        deleted
    }

    /// Puts a blob's new copy again unless a store shows it, and sits out an outage for that.
    async fn keep_copy_on(
        &self,
        (store, name): (StoreId, Name),
        from: &[EpochId],
        blob: BlobId,
        plain: impl Future<Output = Result<Bytes>> + Send,
    ) -> Result<()> {
        let (space, deadline) = (&self.space, self.space.now() + HOLDING_TIME);
        let plain = plain.shared();
        loop {
            let plain = plain.clone();
            let kept = async {
                if !space.reach.holds(store, name, Traffic::Move).await? {
                    self.put_above(from, blob, plain.await?).await?;
                }
                Ok(())
            };
            match kept.await {
                Err(Error::Unavailable { .. }) if space.now() < deadline => {
                    space.clock().sleep(RESTORE_TIME_MIN).await;
                }
                kept => return kept,
            }
        }
    }
}
