//! Vaulting on stores that have no room for everything twice.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use super::{
    custody::{Kept, Part},
    places::{BLOBS_AT_ONCE, size_of},
};
use crate::{Batch, Error, Result, Space, state::uploads::UploadRow, tasks::try_concurrently};

/// Finding out how much room there is fills the stores, so that takes at most this part of the time.
const PART_OF_THE_TIME: u32 = 100;
/// The shortest and the longest time for which the answer stands.
const TERMS: [Duration; 2] = [Duration::from_secs(900), Duration::from_secs(24 * 3600)];

/// What a lender has learned from a refused put.
pub(super) struct Shortage {
    /// The most bytes that may have both a place and a common copy: half of what has fitted.
    pub bytes_max: u64,
    pub until: Duration,
}

impl Space {
    /// Gives up a batch that did not fit beside `unswept` bytes, and that was begun at `began`.
    #[boxed]
    pub(super) async fn give_room_back(
        &self,
        vault: &Kept,
        rows: &[Arc<UploadRow>],
        (unswept, began): (u64, Duration),
        refusal: Error,
    ) -> Result<Shortage> {
        let term = (PART_OF_THE_TIME * (self.now() - began)).clamp(TERMS[0], TERMS[1]);
        let items = self.items(rows.iter().flat_map(|row| row.blobs()))?;
        self.pause_between_looks(&self.shelf_stores(vault, &items)).await;
        let looks = items.into_iter().map(|item| async move {
            let (row, blob) = &item;
            let mut shelves = self.with(|state| state.shelves(vault.id, row, *blob));
            shelves.retain(|epoch| row.vaulting.mark.is_none_or(|(since, _)| since < *epoch));
            let sites = shelves.into_iter().flat_map(|epoch| self.vault_sites(vault, epoch, *blob));
            let sites = Vec::from_iter(sites);
            let is_put = self.persist(|| self.shows_any(&sites)).await?;
            Ok(is_put.then_some((item, sites)))
        });
        let (mut fitted, mut notes, mut doomed) = (0, Batch::new(), BTreeSet::new());
        for (item, sites) in try_concurrently(BLOBS_AT_ONCE, looks).await?.into_iter().flatten() {
            let note = Part::Shelved.key((vault.id, item.1)).0;
            fitted += self.db.get(&note)?.map_or(0, |_| size_of(&item));
            notes.insert(note, None);
            doomed.extend(sites);
        }
        if doomed.is_empty() && unswept == 0 {
            return Err(refusal);
        }
        // Another lender may have put the same places, and be about to say that they hold the upload.
        if !doomed.is_empty() && self.with(|state| state.lenders(vault.id) == [self.me]) {
            self.db.write(notes, true)?;
            // A deletion can land late, so the next try must have other places.
            let top = self.top().id();
            self.edit_local(|local| local.rotate_from = Some(top))?;
            self.destroy(vault, doomed).await?;
        }
        Ok(Shortage { bytes_max: (unswept + fitted) / 2, until: self.now() + term })
    }
}
