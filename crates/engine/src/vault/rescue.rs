//! Saving the only copy of a vaulted blob from the sweep of a restored store.
//!
//! A backup brings back the places that a blob has left, and takes away the one that it went to.

use std::collections::BTreeSet;

use cranny_format::{StoreId, document::BlobId, epoch::EpochId};

use super::{
    custody::Kept,
    places::{Item, KEYS_CHANGED},
    recall::Vacancies,
};
use crate::{Result, Space, Traffic, state::State};

impl Space {
    /// Deletes these places from some stores, once each kept blob that they hold lies elsewhere.
    pub(super) async fn sweep_places(
        &self,
        vault: &Kept,
        doomed: Vacancies,
        stores: &[StoreId],
    ) -> Result<()> {
        let sites = |blob: BlobId| {
            let all = doomed[&blob].iter().flat_map(|it| self.vault_sites(vault, *it, blob));
            Vec::from_iter(all.filter(|(store, _)| stores.contains(store)))
        };
        let mut kept = self.items(doomed.keys().copied())?;
        kept.retain(|(row, blob)| row.is_kept(blob.index));
        let kept = kept.into_iter().map(|item| (item.clone(), sites(item.1)));
        let back = self.present(kept.filter(|it| !it.1.is_empty()).collect(), stores).await?;
        let doomed = &doomed;
        let look = |items: Vec<Item>| async move {
            let left = self.for_each_blob(&items, |space, item| {
                let (vault, from) = (vault.clone(), Vec::from_iter(doomed[&item.1].clone()));
                async move { Ok((!space.keep_beyond(&vault, &from, &item).await?).then_some(item)) }
            });
            Ok(Vec::from_iter(left.await?.into_iter().flatten()))
        };
        let lost = self.insist(look(back).await?, stores, look).await?;
        self.note_lost(lost.iter().map(|(_, blob)| *blob))?;
        self.destroy(vault, doomed.keys().flat_map(|blob| sites(*blob)).collect()).await
    }

    /// Sees to it that a blob has a copy beyond its places in `from`, and says whether it has.
    async fn keep_beyond(&self, vault: &Kept, from: &[EpochId], item: &Item) -> Result<bool> {
        let (row, blob) = item;
        if self.stays_vaulted(vault, from, item).await?
            || row.vaulted().is_none() && self.stays_common(row, *blob, &[]).await?
        {
            return Ok(true);
        }
        let Some(plain) = self.read_shelves(vault, from, item, Traffic::Move).await? else {
            return Ok(false);
        };
        self.reach.rare("a sweep found the only copy of a vaulted blob");
        if row.vaulted().is_none() || !self.with(|state| state.is_vault_open(vault.id)) {
            self.make_way_out_of_vault(row)?;
            return self.copy_blob(*blob, plain, None).await.map(|()| true);
        }
        let epoch = self.announce_shelving(vault, std::slice::from_ref(item)).await?;
        if from.contains(&epoch) {
            return Err(KEYS_CHANGED);
        }
        self.shelve_blob(vault, epoch, *blob, plain).await.map(|()| true)
    }

    /// Whether an intact copy is read from one of a vault's places that is not `leaving`.
    pub(super) async fn stays_vaulted(
        &self,
        vault: &Kept,
        leaving: &[EpochId],
        item: &Item,
    ) -> Result<bool> {
        let mut staying = self.with(|state| state.shelves(vault.id, &item.0, item.1));
        staying.retain(|epoch| !leaving.contains(epoch));
        Ok(self.read_shelves(vault, &staying, item, Traffic::Move).await?.is_some())
    }

    /// Whether this device reads an intact copy of a blob from an open vault. Only a lender can.
    pub(crate) async fn is_safe_in_vault(&self, blob: BlobId) -> Result<bool> {
        let item = (self.upload_row(blob.upload)?, blob);
        let Some((_, id)) = item.0.vaulted() else { return Ok(false) };
        let kept = self.with(State::kept_vaults).into_iter().find(|vault| vault.id == id);
        match kept.filter(|_| self.with(|state| state.is_vault_open(id))) {
            Some(vault) => self.stays_vaulted(&vault, &[], &item).await,
            None => Ok(false),
        }
    }

    /// Every store on which a vault may have these blobs.
    pub(super) fn shelf_stores(&self, vault: &Kept, items: &[Item]) -> Vec<StoreId> {
        let shelves = |(row, blob): &Item| self.with(|state| state.shelves(vault.id, row, *blob));
        self.stores_of(BTreeSet::from_iter(items.iter().flat_map(shelves)))
    }
}
