//! Devices that a revocation spares on the lost admin's own word.
//!
//! A device that came after a loss has the dates of earlier enrolments from an archive, into which a stolen
//! admin can write any. Its accomplice then looks like an old device, and only a person can tell them apart.
//! A person must also say whether those may stay that a demoted admin wanted out, and an admin has spared.

use cranny_format::{DeviceId, enrolment::Role};

use crate::{
    Result, Space,
    state::State,
    tables::{self, Key, Table},
};

/// Its row says that the user knows this device.
fn key(device: DeviceId) -> Key {
    Table::Precautions.key(("known", device))
}

impl State {
    /// The devices that `lost` enrolled and that stay, if this device came too late to have seen when.
    fn spared_unseen(&self, lost: DeviceId) -> Vec<DeviceId> {
        let Some(intent) = self.local.intents.get(&lost) else { return Vec::new() };
        let loss =
            self.earliest_loss(lost).filter(|_| intent.since.is_some() || self.is_reviewed(lost));
        let is_late =
            |id| loss.is_some_and(|it| self.roster.enrolled_at(id, intent.asked_at) >= it);
        if !is_late(self.me) || !self.ever_was(lost, Role::Admin) {
            return Vec::new();
        }
        let (forebears, top) = (self.forebears(self.me), &self.standing.top.stratum);
        let stays = |id: &DeviceId| {
            !(is_late(*id) || self.standing.revoked.contains(id) || forebears.contains(id))
                && self.roster.may_revoke(self.me, *id, top)
        };
        self.children(lost).map(|(id, _)| id).filter(stays).collect()
    }
}

impl Space {
    /// The devices that only a lost admin's word dates before its loss, each with that admin. Its `done` waits
    /// until each is revoked, or [known](Self::know_device).
    pub fn undated_devices(&self) -> Vec<(DeviceId, DeviceId)> {
        self.with(|state| {
            let of = |lost| self.undated_of(state, lost).into_iter().map(move |id| (id, lost));
            state.local.intents.keys().copied().flat_map(of).collect()
        })
    }

    /// Takes the user's word that an undated device is no thief's.
    pub fn know_device(&self, device: DeviceId) -> Result<()> {
        self.update(|_, update| {
            update.tx.put(key(device), &true);
            update.standing_changed = true;
            Ok(())
        })
    }

    pub(super) fn undated_of(&self, state: &State, lost: DeviceId) -> Vec<DeviceId> {
        let mut spared = state.spared_unseen(lost);
        if state.standing.revoked.contains(&lost) {
            spared.extend(state.beyond_reach(lost));
        }
        spared.retain(|id| !self.is_known(*id));
        spared
    }

    /// Whether only an admin can do what this device asked for as one, and its user still wants.
    pub(super) fn has_lost_reach(&self, state: &State, lost: DeviceId) -> bool {
        state.beyond_reach(lost).into_iter().any(|id| id == lost || !self.is_known(id))
    }

    fn is_known(&self, device: DeviceId) -> bool {
        tables::get(&*self.db, &key(device)) == Ok(Some(true))
    }
}
