//! Rescuing uploads that a move passed by, because the closing that started it lacked their record.

use std::collections::BTreeSet;

use cranny_format::{checkpoint::Closing, document::UploadId, epoch::EpochId};

use crate::{
    Result, Space, Traffic,
    state::{
        State,
        uploads::{self, UploadRow},
    },
    tables::{self, Table},
    upkeep::litter::OldCopies,
};

impl Space {
    /// Rescues the uploads that only a concurrent closing held. Nobody forwards their manifests,
    /// since those are archived.
    pub(super) async fn rescue_strays(&self) -> Result<()> {
        if !self.is_caught_up() || !self.with(State::owes_rescue) {
            return Ok(());
        }
        let strays = self.with(|state| state.archive.strays.clone());
        self.reach.rare("an upload was known only to a concurrent closing");
        // A blob that a compactor has just freed may still be served.
        self.refresh().await?;
        for id in strays {
            let mut old_copies = OldCopies::new();
            self.rescue_upload(id, &mut old_copies).await?;
            self.update(|state, update| {
                state.discard_once_saved(update, old_copies);
                state.archive.strays.remove(&id);
                update.tx.remove(Table::Stray.key(id));
                Ok(())
            })?;
        }
        Ok(())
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
    /// blob of it is nowhere.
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
                held.filter(|it| !state.standing.open.contains(it)).collect()
            })
        };
        let mut is_whole = true;
        for blob in row.blobs() {
            let sites = |epoch| self.blob_sites(&self.stratum(epoch), blob);
            if !row.is_wanted(blob.index) {
                old_copies.extend(closed_holders(None).into_iter().map(sites));
                continue;
            }
            let Some((from, plain)) = self.find_blob(&row, blob, true, Traffic::Move).await? else {
                is_whole &= row.complete.is_none();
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
        Ok(is_whole)
    }
}
