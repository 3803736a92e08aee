//! Rescuing uploads that a move passed by, because the closing that started it lacked their record.

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{
    StoreId,
    checkpoint::Closing,
    document::{BlobId, UploadId},
    epoch::{EpochId, Stratum},
    layout::Layout,
};

use crate::{
    Result, Space, Traffic,
    state::{
        State,
        uploads::{self, UploadRow},
    },
    tables::{self, Table},
    tasks::try_concurrently,
    upkeep::{litter::OldCopies, replenish::Shortfall},
};

const LOOKS_AT_ONCE: usize = 64;

impl Space {
    /// Rescues the uploads that only a concurrent closing held, and those that were moved into a
    /// branch that is shunned. Nobody forwards their manifests, since those are archived.
    pub(super) async fn rescue_strays(&self) -> Result<()> {
        if !self.is_caught_up() || !self.with(State::owes_rescue) {
            return Ok(());
        }
        let (strays, shunned) =
            self.with(|state| (state.archive.strays.clone(), state.archive.shunned.clone()));
        if !strays.is_empty() {
            self.reach.rare("an upload was known only to a concurrent closing");
            // A blob that a compactor has just freed may still be served.
            self.refresh().await?;
        }
        for id in strays {
            self.rescue_and_discard(id).await?;
        }
        for stratum in shunned.into_iter().map(|epoch| self.stratum(epoch)) {
            for store in self.reach.existing(&stratum.stores) {
                self.rescue_unmoved(&stratum, store, &[]).await?;
            }
            self.update(|state, update| {
                state.archive.shunned.remove(&stratum.id);
                update.tx.remove(Table::Shunned.key(stratum.id));
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Rescues the uploads of which a store that is to be swept holds a blob that was never moved.
    /// What looks like a restored backup may be the only copy, in an upload that no job knew.
    pub(crate) async fn rescue_unmoved(
        &self,
        old: &Stratum,
        store: StoreId,
        leaving: &[EpochId],
    ) -> Result<()> {
        let mut blobs = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = Arc::new(row?);
            if self.with(|state| state.may_hold(&row, old.id)) {
                blobs.extend(
                    row.blobs().filter(|it| row.is_wanted(it.index)).map(|it| (row.clone(), it)),
                );
            }
        }
        let looks = blobs.into_iter().map(|(row, blob)| async move {
            let (name, stores) = self.blob_sites(old, blob);
            let is_unmoved = stores.contains(&store)
                && self.reach.holds(store, name, Traffic::Move).await?
                && !self.is_moved(&row, blob, leaving).await;
            Ok(is_unmoved.then_some(row.id))
        });
        let unmoved: BTreeSet<_> =
            try_concurrently(LOOKS_AT_ONCE, looks).await?.into_iter().flatten().collect();
        if !unmoved.is_empty() {
            self.reach.rare("a sweep found an upload that was never moved");
            // A blob that a compactor has just freed is not in the new epoch either.
            self.refresh().await?;
        }
        for id in unmoved {
            self.rescue_and_discard(id).await?;
        }
        Ok(())
    }

    /// Whether an epoch that stays is seen to hold enough pieces of a blob. They are asked from the
    /// lowest up, which a move that is under way cannot outrun.
    async fn is_moved(&self, row: &UploadRow, blob: BlobId, leaving: &[EpochId]) -> bool {
        for epoch in self.with(|state| state.holders(row)).iter().filter(|it| !leaving.contains(it))
        {
            let layout = Layout::new(&self.stratum(*epoch), blob);
            let mut pieces = 0;
            for store in self.reach.existing(&layout.stores) {
                pieces += usize::from(
                    self.reach.holds(store, layout.name(), Traffic::Move).await == Ok(true),
                );
                if pieces == layout.scheme.needed {
                    return true;
                }
            }
        }
        false
    }

    /// Copies an upload out of the closed epochs, and arranges to delete it there.
    async fn rescue_and_discard(&self, id: UploadId) -> Result<()> {
        let mut old_copies = OldCopies::new();
        self.rescue_upload(id, &mut old_copies).await?;
        self.update(|state, update| {
            state.discard_once_saved(update, old_copies);
            state.archive.strays.remove(&id);
            update.tx.remove(Table::Stray.key(id));
            Ok(())
        })
    }

    /// The uploads that may have no record but a missed closing, which was published in `epoch`.
    pub(super) fn uploads_only_in(
        &self,
        missed: &Closing,
        epoch: EpochId,
    ) -> Result<Vec<UploadId>> {
        let ahead: BTreeSet<_> = self.with(|state| {
            let later = state.archive.latest().filter(|(_, later)| later.below > missed.below);
            let reached = |device| later.and_then(|(_, later)| later.heads.get(device));
            let heads = missed.heads.iter();
            let ahead = heads
                .filter(|(id, head)| reached(*id).is_none_or(|it| it.sequence < head.sequence));
            ahead.map(|(device, _)| *device).collect()
        });
        let mut found = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = row?;
            let is_its = |(owner, _, born)| {
                ahead.contains(&owner) && (born == epoch || missed.logs.contains_key(&born))
            };
            found.extend(row.reserved.is_some_and(is_its).then_some(row.id));
        }
        Ok(found)
    }

    /// Copies an upload's blobs out of the closed epochs. Returns false if it is finished and some
    /// blob of it is nowhere, and cannot be made from this device's files.
    pub(super) async fn rescue_upload(
        &self,
        id: UploadId,
        old_copies: &mut OldCopies,
    ) -> Result<bool> {
        let Some(row) = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(id))? else {
            return Ok(true);
        };
        if row.is_excessive(&*self.db)? {
            return Ok(true);
        }
        let closed_holders = |found| -> Vec<_> {
            self.with(|state| {
                let epochs = state.epochs.strata.keys().copied();
                let held = epochs.filter(|it| Some(*it) == found || state.may_hold(&row, *it));
                held.filter(|it| !state.is_read_by_all(*it)).collect()
            })
        };
        let mut lost = BTreeSet::new();
        for blob in row.blobs() {
            let sites = |epoch| self.blob_sites(&self.stratum(epoch), blob);
            if !row.is_wanted(blob.index) {
                old_copies.extend(closed_holders(None).into_iter().map(sites));
                continue;
            }
            let mut found = self.find_blob(&row, blob, Traffic::Move).await?;
            // Another device may be rescuing it too, and a version that looks lost is undone.
            if found.is_none() && lost.is_empty() && row.complete.is_some() {
                found = self.trace_blob(&row, blob, Traffic::Move).await?;
            }
            let Some((from, plain)) = found else {
                lost.extend(row.complete.is_some().then_some(blob));
                continue;
            };
            // A copy in an open epoch may be what an interrupted forwarder left: short of
            // pieces, and with the old ones still in place.
            let closed = closed_holders(Some(from));
            if !closed.is_empty() {
                self.copy_blob(blob, plain, Some(from)).await?;
                old_copies.extend(closed.into_iter().map(sites));
            }
        }
        self.restore_blobs(&mut lost).await?;
        self.note_shortfalls(lost.iter().copied().map(Shortfall::Blob))?;
        Ok(lost.is_empty())
    }
}
