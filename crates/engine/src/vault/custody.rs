//! What a lender's disk holds, and the rows in which any device keeps what it knows of vaults.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Signed, StoreId, VaultId,
    document::{BlobId, UploadId},
    epoch::{Epoch, EpochId},
    vault::{Deed, Lending, VaultKey},
};
use serde::{Deserialize, Serialize};

pub(super) use crate::state::shelves::Kept;
use crate::{
    Db, Result, Space,
    tables::{self, Key, KeyPart, Table},
};

/// A part of [`Table::Vault`], with its key and value.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Part {
    /// No key: [`Custody`].
    Custody,
    /// No key: the bytes that are vaulted.
    Bytes,
    /// Vault, epoch, lender, recall: the same four.
    Word,
    /// Vault, upload: the check of each blob's receipt.
    Checks,
    /// Vault, blob: the same for one that this device has put, until it has said so.
    Shelved,
    /// Vault, blob: nothing. This device has deleted a freed blob's places.
    Freed,
    /// Vault, lender, position: a ledger's entry.
    Entry,
    /// Vault, state, borrower, blob, id: a loan.
    Loan,
    /// Vault, blob: the blob. A store did not take its piece.
    Short,
    /// No key: the restored stores that wait for a lender's word.
    Restores,
    /// Vault, upload: the upload. This lender heard of its places only once the vault was closed.
    Late,
    /// Vault, blob: the blob, and the epoch in which this lender has put it. Its earlier places can go.
    Surplus,
    /// Vault, store: the store. It had no room for a piece that the others took.
    Cramped,
    /// No key: what this admin has last asked of the keepers about each store.
    Asks,
}

impl Part {
    pub fn key(self, fields: impl KeyPart) -> Key {
        let mut key = Table::Vault.key(());
        key.0.push(self as u8);
        fields.append(&mut key.0);
        key
    }
}

impl KeyPart for VaultId {
    fn append(&self, key: &mut Vec<u8>) {
        key.extend_from_slice(&self.0);
    }
}

impl KeyPart for BlobId {
    fn append(&self, key: &mut Vec<u8>) {
        (self.upload, u64::from(self.index)).append(key);
    }
}

/// What only a lender knows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Custody {
    /// How old content is when it is vaulted.
    pub after: Duration,
    pub held: BTreeMap<VaultId, Held>,
    /// The deeds that this admin's next rotation is to hold, unless an earlier one does.
    pub deeds: Vec<Signed<Deed>>,
    /// Asks for this epoch and those before it to be emptied.
    pub sweep_from: Option<EpochId>,
}

/// One vault whose key this device has.
#[derive(Serialize, Deserialize)]
pub(crate) struct Held {
    pub key: VaultKey,
    /// How many entries of each lender's ledger this disk has.
    pub lengths: BTreeMap<DeviceId, u64>,
    /// How far each was found to go when it was to be deleted.
    pub walked: BTreeMap<DeviceId, u64>,
    /// How many entries each home store is known to have been given.
    pub spread: BTreeMap<(DeviceId, StoreId), u64>,
    /// The stores on which a count stands for this vault. Earlier releases kept the count here.
    pub marks: BTreeMap<StoreId, u64>,
    /// The stores that may have brought deleted places back. Those that are known to are also depleted.
    pub restored: BTreeSet<StoreId>,
    /// The stores that may have lost blobs.
    pub depleted: BTreeSet<StoreId>,
    /// How far an emptying has come.
    pub emptied_to: Option<UploadId>,
}

impl Held {
    pub fn new(key: VaultKey) -> Self {
        let (lengths, walked, spread, marks, restored, depleted, emptied_to) = Default::default();
        Self { key, lengths, walked, spread, marks, restored, depleted, emptied_to }
    }
}

impl Custody {
    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Part::Custody.key(()))?.unwrap_or_default())
    }

    /// Whether this admin wants something that an epoch's terms lack.
    pub fn wants_more_than(&self, epoch: &Epoch) -> bool {
        let Lending { deeds, sweep_below } = &epoch.lending;
        self.deeds.iter().any(|deed| !deeds.contains(deed)) || self.wants_sweep(*sweep_below)
    }

    /// What the terms of the new epoch `id` say, after the `earlier` ones.
    pub fn lending(&self, id: EpochId, earlier: &[&Epoch]) -> Lending {
        let before = Lending::merge(earlier.iter().map(|epoch| &epoch.lending));
        let sweep_below = self.wants_sweep(before.sweep_below).then_some(id);
        Lending::merge([&before, &Lending { deeds: self.deeds.clone(), sweep_below }])
    }

    fn wants_sweep(&self, swept_below: Option<EpochId>) -> bool {
        self.sweep_from.is_some() && swept_below <= self.sweep_from
    }
}

/// The keys of the vaults that a lender's database holds.
pub fn vault_keys(db: &dyn Db) -> Result<BTreeMap<VaultId, VaultKey>> {
    Ok(Custody::load(db)?.held.into_iter().map(|(id, held)| (id, held.key)).collect())
}

impl Space {
    pub(super) fn edit_custody<T>(&self, edit: impl FnOnce(&mut Custody) -> T) -> Result<T> {
        self.update(|state, update| {
            let result = edit(&mut state.vaults.custody);
            update.tx.put(Part::Custody.key(()), &state.vaults.custody);
            update.standing_changed = true;
            Ok(result)
        })
    }

    /// Changes what is kept of a vault, unless this device has given that up.
    pub(super) fn edit_held(&self, vault: VaultId, edit: impl FnOnce(&mut Held)) -> Result<()> {
        self.edit_custody(|custody| custody.held.get_mut(&vault).map(edit)).map(drop)
    }

    pub(super) fn held<T: Default>(&self, vault: VaultId, read: impl FnOnce(&Held) -> T) -> T {
        self.with(|state| state.vaults.custody.held.get(&vault).map(read).unwrap_or_default())
    }
}
