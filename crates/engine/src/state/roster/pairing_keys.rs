//! Devices that are enrolled with one pairing key.
//!
//! That key alone names a device's grants, and an enrolment does not prove that the device owns it.
//! So two devices that share one would overwrite each other's grants, and lose them together.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, enrolment::Role, keys::Identity};

use crate::state::State;

impl State {
    /// The kit and the devices, revoked or not, that have this one's pairing key and are not it.
    pub fn key_sharers(&self, identity: &Identity) -> impl Iterator<Item = DeviceId> {
        let (kit, id) = (self.standing.top.settings.kit.0, identity.id());
        let devices = self.roster.by_pairing_key.get(&identity.pairing).into_iter().flatten();
        let kit = (kit.pairing == identity.pairing).then(|| kit.id());
        devices.copied().chain(kit).filter(move |other| *other != id)
    }

    /// Whether a device's grants have the names of those of the kit, or of another that is in.
    pub fn shares_grant_names(&self, device: DeviceId) -> bool {
        let stays = |other| !self.standing.revoked.contains(&other);
        self.identity(device).is_some_and(|identity| self.key_sharers(&identity).any(stays))
    }

    /// The devices that must go because another has the better claim to their pairing key. A wrong
    /// guess costs the owner a new join, where a device with no grant would save under old keys.
    pub fn key_copiers(&self) -> BTreeSet<DeviceId> {
        let claim = |id: DeviceId| {
            // The kit is in no roster, and comes before all.
            let device = self.roster.devices.get(&id)?;
            let by_member = device.sponsor.is_some_and(|it| self.role(it) != Role::Admin);
            let is_new = !self.standing.top.recipients.contains(&id);
            Some((id != self.me, is_new, by_member, device.seen_at, id))
        };
        let is_copier = |id: &DeviceId| {
            let mut others = self.key_sharers(&self.roster.devices[id].identity);
            others.any(|it| !self.standing.revoked.contains(&it) && claim(it) < claim(*id))
        };
        self.active().filter(is_copier).collect()
    }
}
