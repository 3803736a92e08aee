//! Deleting what an unfinished vaulting has put, once another has vaulted the same blobs under later keys.

use cranny_format::{document::BlobId, encode, epoch::EpochId};

use super::{
    custody::{Kept, Part},
    places::Item,
};
use crate::{Batch, Result, Space, Traffic, blobs::Ground, tables};

impl Space {
    /// The row that remembers a blob's earlier places, if it has any, now that it has been put in `epoch`.
    pub(super) fn note_surplus(vault: &Kept, (row, blob): &Item, epoch: EpochId) -> Batch {
        let is_any = row.vaulting.places(vault.id, blob.index).iter().any(|it| *it < epoch);
        let row = (Part::Surplus.key((vault.id, *blob)).0, Some(encode(&(blob, epoch))));
        Batch::from_iter(is_any.then_some(row))
    }

    /// Whether a later try, such as another lender's, has left a place that serves a blob and lacks pieces.
    /// Checks and repairs go by the newest place that serves it.
    #[boxed]
    pub(super) async fn is_half_put(&self, vault: &Kept, (row, blob): &Item) -> Result<bool> {
        let mut later = self.with(|state| state.shelves(vault.id, row, *blob));
        later.pop();
        if later.is_empty() || tables::any(&*self.db, &Part::Short.key((vault.id, *blob)))? {
            return Ok(false);
        }
        for epoch in later {
            let (mut served, mut untold) = (0, 0);
            let sites = Vec::from_iter(self.vault_sites(vault, epoch, *blob));
            for &(store, name) in &sites {
                let answer = match self.is_ailing(store) {
                    true => None,
                    false => self.reach.holds(store, name, Traffic::Move).await.ok(),
                };
                served += usize::from(answer == Some(true));
                untold += usize::from(answer.is_none());
            }
            let layout = self.vault_layout(vault, epoch, *blob);
            if served >= layout.scheme.needed {
                return Ok(served + untold < layout.scheme.kept.min(sites.len()));
            }
        }
        Ok(false)
    }

    /// Deletes those places once the blob is vaulted, and nobody can put it there any more.
    #[boxed]
    pub(super) async fn delete_surplus(&self, vault: &Kept) -> Result<()> {
        let (mut pieces, mut settled) = (Vec::new(), Batch::new());
        for note in tables::values::<(BlobId, EpochId)>(&self.db, Part::Surplus.key(vault.id)) {
            let (blob, epoch) = note?;
            let row = self.upload_row(blob.upload)?;
            let mut earlier = self.with(|state| state.shelves(vault.id, &row, blob));
            self.with(|state| earlier.retain(|it| state.epochs.follows(epoch, *it)));
            if row.vaulted().is_some()
                && self.with(|state| earlier.iter().all(|it| !state.standing.open.contains(it)))
                && !tables::any(&*self.db, &Part::Short.key((vault.id, blob)))?
            {
                pieces.extend(earlier.into_iter().flat_map(|it| self.vault_sites(vault, it, blob)));
                settled.insert(Part::Surplus.key((vault.id, blob)).0, None);
            }
        }
        if !settled.is_empty() {
            self.dispose(pieces, Ground::Replaced).await?;
            self.db.write(settled, false)?;
        }
        Ok(())
    }
}
