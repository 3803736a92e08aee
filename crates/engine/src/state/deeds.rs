//! The deeds that wait for a rotation, and those that a lender owes unasked.
//!
//! A rotation follows the record that it was made for. So a deed that goes once it is out of date is
//! decided only while its reason holds, whatever other admins do at the same time.

use std::collections::BTreeMap;

use cranny_format::{
    DeviceId, Signed, VaultId,
    enrolment::Role,
    vault::{Act, Deed, Lending},
};
use cranny_protocol::vault::{self, Vault};

use super::{State, Update};
use crate::vault::Part;

impl State {
    /// Drops what would begin a second open vault, or leave one with no lender. Returns whether that
    /// changed any wish for a role.
    pub(super) fn review_deeds(&mut self, update: &mut Update) -> bool {
        let is_new = |deed: &Signed<Deed>| !self.vaults.lending.deeds.contains(deed);
        let (deeds, roles) = (&self.vaults.custody.deeds, &self.local.role_changes);
        if !deeds.iter().any(is_new) && roles.is_empty() {
            return false;
        }
        let (decided, vaults) = self.decided_vaults();
        let stands = |signed: &&Signed<Deed>| {
            decided.deeds.contains(signed)
                || signed.unverified().is_ok_and(|deed| self.is_deed_due(&deed, &vaults))
        };
        let left = Vec::from_iter(deeds.iter().filter(stands).cloned());
        let mut wishes = roles.clone();
        wishes.retain(|id, role| *role == Role::Admin || !self.is_needed_to_lend(*id, &vaults));
        if left != *deeds {
            self.vaults.custody.deeds = left;
            update.tx.put(Part::Custody.key(()), &self.vaults.custody);
        }
        let has_changed = wishes != self.local.role_changes;
        if has_changed {
            self.edit_local(update, |local| local.role_changes = wishes);
        }
        has_changed
    }

    /// Whether a vault would have no lender if this admin demoted a device.
    pub fn is_last_lender(&self, device: DeviceId) -> bool {
        self.is_needed_to_lend(device, &self.vaults.all)
    }

    /// Whether this device has the key to a vault that may hold something, and no other lends from it.
    pub fn has_last_key(&self) -> bool {
        self.live_vaults().any(|(id, _)| {
            self.vaults.custody.held.contains_key(&id)
                && self.serving_lenders(id).iter().all(|it| *it == self.me)
        })
    }

    /// The vaults to which this device is appointed, and has no key.
    pub fn keyless_vaults(&self) -> Vec<VaultId> {
        let keyless =
            self.vaults.all.keys().filter(|id| !self.vaults.custody.held.contains_key(id));
        keyless.filter(|id| self.lenders(**id).contains(&self.me)).copied().collect()
    }

    /// An open vault of this lender's that some lender of an older one cannot serve. A fork can leave
    /// two, and so could an earlier release.
    pub fn surplus_vault(&self) -> Option<VaultId> {
        let open = self.vaults.all.iter().filter(|(id, _)| self.is_vault_open(**id));
        let open = open.filter(|(id, _)| !self.serving_lenders(**id).is_empty());
        let (oldest, _) = open.clone().min_by_key(|(id, vault)| (vault.since(), **id))?;
        open.map(|(id, _)| *id).find(|id| {
            self.serving_lenders(*id).contains(&self.me)
                && self.lenders(*id) != self.lenders(*oldest)
        })
    }

    /// The deeds so far and their vaults, with those of a record that is decided and not yet published.
    fn decided_vaults(&self) -> (Lending, BTreeMap<VaultId, Vault>) {
        let own = self.authority.own.epoch.iter().map(|epoch| &epoch.lending);
        let lending = Lending::merge(own.chain([&self.vaults.lending]));
        let mut all = vault::vaults(&lending.deeds, &self.standing.top.settings.kit.0);
        for (id, known) in &self.vaults.all {
            let Some(vault) = all.get_mut(id) else { continue };
            known.words().for_each(|word| _ = vault.hear(word));
        }
        (lending, all)
    }

    fn is_deed_due(&self, deed: &Deed, vaults: &BTreeMap<VaultId, Vault>) -> bool {
        let roster = self.authority.roster();
        match (&deed.act, vaults.get(&deed.vault)) {
            (Act::Appoint(_), None) => !vaults.values().any(|it| it.is_open(roster)),
            (Act::Resign(_), Some(vault)) => {
                !self.vaults.custody.held.contains_key(&deed.vault) || self.has_heir(vault, self.me)
            }
            _ => true,
        }
    }

    fn is_needed_to_lend(&self, device: DeviceId, vaults: &BTreeMap<VaultId, Vault>) -> bool {
        let roster = self.authority.roster();
        vaults.values().any(|vault| {
            let lends = vault.lenders(roster).any(|it| it == device) && vault.has_key(device);
            lends && !vault.is_emptied(roster) && !self.has_heir(vault, device)
        })
    }

    /// Whether another lender with the key stays, after all that this admin has asked for.
    fn has_heir(&self, vault: &Vault, leaver: DeviceId) -> bool {
        vault.lenders(self.authority.roster()).any(|id| {
            let is_demoted = self.local.role_changes.get(&id).is_some_and(|it| *it < Role::Admin);
            id != leaver && vault.has_key(id) && !is_demoted && !self.standing.revoked.contains(&id)
        })
    }
}
