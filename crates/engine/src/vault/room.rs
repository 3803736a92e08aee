//! Vaulting on stores that have no room for everything twice.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::StoreId;

use super::{
    custody::{Kept, Part},
    places::{BLOBS_AT_ONCE, Item, size_of},
};
use crate::{
    Batch, Error, Result, Space, blobs::Ground, state::uploads::UploadRow, tables,
    tasks::try_concurrently,
};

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
        // Another lender may have put the same places, and be about to say that they hold the upload.
        let (is_lone, own) =
            self.with(|it| (it.lenders(vault.id) == [self.me], it.exclusive_top(vault.id)));
        let items = self.items(rows.iter().flat_map(|row| row.blobs()))?;
        let stores = self.shelf_stores(vault, &items);
        self.pause_between_looks(&stores).await;
        // What a store that is out has taken goes once the blob is vaulted under later keys.
        let stores = &self.answering(stores.into_iter().collect()).await;
        let looks = items.into_iter().map(|item| async move {
            let (row, blob) = &item;
            let mut shelves = self.with(|state| state.shelves(vault.id, row, *blob));
            shelves.retain(|epoch| row.vaulting.mark.is_none_or(|(since, _)| since < *epoch));
            let sites = shelves.into_iter().flat_map(|epoch| self.vault_sites(vault, epoch, *blob));
            let sites = Vec::from_iter(sites.filter(|(store, _)| stores.contains(store)));
            let is_put = self.persist(|| self.shows_any(&sites)).await?;
            Ok(is_put.then_some((item, sites)))
        });
        let (mut fitted, mut notes, mut doomed) = (0, Batch::new(), BTreeSet::new());
        for (item, sites) in try_concurrently(BLOBS_AT_ONCE, looks).await?.into_iter().flatten() {
            let note = Part::Shelved.key((vault.id, item.1)).0;
            fitted += self.db.get(&note)?.map_or(0, |_| size_of(&item));
            notes.insert(note, None);
            doomed.extend(sites.into_iter().filter(|(_, name)| is_lone || own == Some(name.epoch)));
        }
        if notes.is_empty() && unswept == 0 {
            return Err(refusal);
        }
        if !doomed.is_empty() {
            self.db.write(notes, true)?;
            // A deletion can land late, so the next try must have other places.
            let top = self.top().id();
            self.edit_local(|local| local.rotate_from = Some(top))?;
            self.destroy(vault, doomed).await?;
        }
        Ok(Shortage { bytes_max: (unswept + fitted) / 2, until: self.now() + term })
    }

    /// Takes back from each store that has refused a piece the others that it holds beside their common
    /// copies. The move that deletes those needs room there. Says whether any store had refused.
    #[boxed]
    pub(super) async fn relieve_cramped_stores(&self, vault: &Kept) -> Result<bool> {
        let stores = tables::values::<StoreId>(&self.db, Part::Cramped.key(vault.id));
        let stores = stores.collect::<Result<Vec<_>>>()?;
        for &store in &stores {
            self.pause_between_looks(&self.top().stratum.stores).await;
            let mut after = None;
            while let rows @ [.., last] = &self.next_rows(vault, after)?[..] {
                after = Some(last.id);
                let twice = rows.iter().filter(|row| self.is_stored_twice(row));
                let items = self.items(twice.flat_map(|row| row.blobs()))?;
                let give_up = |space: Space, item| {
                    let vault = vault.clone();
                    async move { space.give_up_piece(&vault, store, item).await }
                };
                self.for_each_blob(&items, give_up).await?;
            }
            self.db.write(Batch::from([(Part::Cramped.key((vault.id, store)).0, None)]), false)?;
        }
        Ok(!stores.is_empty())
    }

    /// Whether an upload with places in a vault has yet to lose its common copy.
    pub(super) fn is_stored_twice(&self, row: &UploadRow) -> bool {
        row.vaulted().is_none() || self.with(|state| state.has_first_copy(row, state.live_epochs()))
    }

    /// Deletes a blob's piece on one store, if it has every piece and can spare one.
    async fn give_up_piece(&self, vault: &Kept, store: StoreId, (row, blob): Item) -> Result<()> {
        let newest = self.with(|state| state.shelves(vault.id, &row, blob).first().copied());
        let Some(layout) = newest.map(|it| self.vault_layout(vault, it, blob)) else {
            return Ok(());
        };
        let (piece, short) = ((store, layout.name()), Part::Short.key((vault.id, blob)));
        if layout.scheme.kept > layout.scheme.quorum
            && self.reach.existing(&layout.stores).len() >= layout.scheme.kept
            && !tables::any(&*self.db, &short)?
            && self.shows_any(&[piece]).await?
        {
            self.note_short(vault, blob)?;
            self.retire(vec![piece], Ground::Surplus).await?;
        }
        Ok(())
    }
}
