//! Where a vault may hold a blob, and whose word there is for that.

use std::sync::Arc;

use cranny_format::{
    StoreId, VaultId,
    document::BlobId,
    epoch::{EpochId, Stratum},
    layout::Layout,
    manifest::Job,
    vault::{Recall, VaultKey},
};

use super::{State, epochs::must_leave, uploads::UploadRow};

/// A vault with its key.
#[derive(Clone)]
pub(crate) struct Kept {
    pub id: VaultId,
    pub key: VaultKey,
}

impl Kept {
    /// A blob's place in an epoch.
    pub fn layout(&self, stratum: &Stratum, blob: BlobId) -> Arc<Layout> {
        Arc::new(Layout::at(self.key.blob(stratum.id, blob), stratum, blob))
    }
}

impl State {
    /// The vaults that this device lends from and has the key to, emptied or not.
    pub fn kept_vaults(&self) -> Vec<Kept> {
        let held = self.vaults.custody.held.iter();
        let kept = held.filter(|(id, _)| self.lenders(**id).contains(&self.me));
        let kept = kept.filter(|_| !self.local.cloned);
        kept.map(|(id, held)| Kept { id: *id, key: held.key.clone() }).collect()
    }

    /// Those that may hold something.
    pub fn live_kept_vaults(&self) -> Vec<Kept> {
        let mut kept = self.kept_vaults();
        kept.retain(|vault| self.live_vaults().any(|(id, _)| id == vault.id));
        kept
    }

    /// The epochs in which a vault may have a blob, newest first. Those on stores that have been left
    /// are not among them once a lender has moved everything off.
    pub fn shelves(&self, vault: VaultId, row: &UploadRow, blob: BlobId) -> Vec<EpochId> {
        let mut epochs = row.vaulting.places(vault, blob.index);
        epochs.retain(|epoch| self.is_shelf_in_use(vault, *epoch));
        epochs
    }

    pub fn is_shelf_in_use(&self, vault: VaultId, epoch: EpochId) -> bool {
        let Some(stratum) = self.epochs.strata.get(&epoch) else { return false };
        let has_left = |below| epoch < below && must_leave(stratum, &self.epochs.strata[&below]);
        !self.moved_below(vault).is_some_and(has_left)
    }

    /// Whether a vault may still have blobs on a store, which no lender has said that it has left.
    pub(crate) fn may_vault_use(&self, store: StoreId) -> bool {
        self.live_vaults().any(|(_, vault)| {
            let moved = vault.words().find(|it| it.recall == Recall::Moved).map(|it| it.below);
            let mut since = self.epochs.strata.range(moved.unwrap_or_default()..);
            since.any(|(id, stratum)| vault.predates(*id) && stratum.stores.contains(&store))
        })
    }

    /// Whether this lender may have blobs to move off a store, which it does after the common move.
    pub(crate) fn lends_from(&self, store: StoreId) -> bool {
        self.may_vault_use(store) && !self.live_kept_vaults().is_empty()
    }

    /// The latest epoch whose recall a lender that is still in has finished.
    pub fn moved_below(&self, vault: VaultId) -> Option<EpochId> {
        let moved = self.vaults.all.get(&vault)?.words().find(|it| {
            it.recall == Recall::Moved
                && self.authority.roster().is_in(it.lender)
                && !self.is_astray(it.below)
        });
        moved.map(|word| word.below)
    }

    /// Whether one of these epochs may hold the common copy from which an upload was vaulted.
    pub fn has_first_copy(
        &self,
        row: &UploadRow,
        epochs: impl IntoIterator<Item = EpochId>,
    ) -> bool {
        let Some((since, _)) = row.vaulted() else { return false };
        epochs.into_iter().any(|it| !self.epochs.follows(it, since) && self.may_hold(row, it))
    }

    /// Whether a lender has looked at the stores of an upload's vault since a job's closing.
    pub fn is_vouched_for(&self, row: &UploadRow, job: &Job) -> bool {
        let Some((_, id)) = row.vaulted() else { return true };
        let mut words = self.vaults.all.get(&id).into_iter().flat_map(|it| it.words());
        words.any(|it| {
            it.below >= job.below && (it.recall != Recall::Waiting || self.is_vault_open(id))
        })
    }
}
