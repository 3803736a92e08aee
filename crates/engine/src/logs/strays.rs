//! Uploads that a move may have passed by, because the closing that started it lacked their record.

use cranny_format::{Name, StoreId, document::UploadId};

use crate::{
    Result, Space, Traffic,
    state::uploads::UploadRow,
    tables::{self, Table},
    upkeep::litter::{Litter, When},
};

/// Objects to delete once their new copies are on record, each with the stores that may hold it.
pub(super) type OldCopies = Vec<(Name, Vec<StoreId>)>;

impl Space {
    /// Rescues the uploads that only a concurrent closing held. Nobody forwards their manifests,
    /// since those are archived.
    pub(super) async fn rescue_strays(&self) -> Result<()> {
        if !self.is_caught_up()
            || self.with(|state| state.local.cloned || state.check_writable().is_err())
        {
            return Ok(());
        }
        let strays: Vec<UploadId> =
            tables::values(&self.db, Table::Stray.key(())).collect::<Result<_>>()?;
        if !strays.is_empty() {
            self.reach.rare("an upload was known only to a concurrent closing");
            // A blob that a compactor has just freed may still be served.
            self.refresh().await?;
        }
        for id in strays {
            let mut old_copies = OldCopies::new();
            self.rescue_upload(id, &mut old_copies).await?;
            self.update(|state, update| {
                let when = When::Saved(state.chains.get(self.me).head.sequence);
                for (name, stores) in old_copies {
                    Litter { name, stores, when }.record(update);
                }
                update.tx.remove(Table::Stray.key(id));
                Ok(())
            })?;
        }
        Ok(())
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
                self.copy_blob(blob, plain).await?;
                old_copies.extend(closed.into_iter().map(sites));
            }
        }
        Ok(is_whole)
    }
}
