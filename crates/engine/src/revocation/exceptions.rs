//! What a cut-off cannot make sure of. Waiting for `done` instead would hide that the client and its disk are
//! cut off in every other way, so the verdict names each.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, Format, StoreId, epoch::EpochId};
use cranny_revocation::verdict::Exception;

use crate::{
    Result, Space,
    state::{State, facts::pickup_epoch_key},
    tables::{self, Key, Table},
};

/// Its row has the exceptions of this device's latest cut-off of another.
pub(super) fn key(device: DeviceId) -> Key {
    Table::Precautions.key(("exceptions", device))
}

impl State {
    /// The devices that were revoked before this one, and could name a pickup that it announced in `epoch`.
    fn earlier_confidants(
        &self,
        device: DeviceId,
        epoch: EpochId,
    ) -> impl Iterator<Item = DeviceId> {
        let last = |id| self.authority.roster().epochs_held_by(id).max();
        let could_read =
            move |id| last(id).is_some_and(|it| epoch <= it && Some(it) < last(device));
        let revoked = self.standing.revoked.iter().copied();
        revoked.filter(move |id| could_read(*id) && self.is_confidant(*id, device))
    }

    /// Whether a device is known to have run a program that leaves waymarks, since it announced a pickup
    /// in `epoch`. Its chain would show an announcement that is missing before that.
    fn leaves_waymarks(&self, device: DeviceId, epoch: EpochId) -> bool {
        let open = self.standing.open.iter().copied();
        let mut epochs = open.filter(|it| self.chains.cursor(*it, device) > 0).chain([epoch]);
        epochs.any(|it| self.authority.began_in(it, Format::Four))
    }
}

impl Space {
    /// The exceptions of a cut-off that could not try these former homes.
    pub(super) fn find_exceptions(
        &self,
        device: DeviceId,
        untried: &BTreeSet<StoreId>,
    ) -> Result<Vec<Exception>> {
        let moved_in = tables::get(&*self.db, &pickup_epoch_key(device))?;
        let mut all = self.with(|state| {
            let Some(first) = state.roster.devices.get(&device).map(|it| it.epoch) else {
                return Vec::new();
            };
            let latest = moved_in.unwrap_or(first);
            let confidants = state.earlier_confidants(device, latest);
            let copied = confidants.map(|id| Exception::CopiedPickup(state.full_name(id)));
            let moved =
                (!state.leaves_waymarks(device, latest)).then_some(Exception::UnrecordedMove);
            copied.chain(moved).collect()
        });
        all.extend(untried.iter().map(|store| Exception::UntriedHome(self.reach.url(*store))));
        Ok(all)
    }

    pub(super) fn exceptions_of(&self, devices: &[DeviceId]) -> Vec<Exception> {
        let rows = devices.iter().flat_map(|id| tables::get::<Vec<_>>(&*self.db, &key(*id)));
        Vec::from_iter(BTreeSet::from_iter(rows.flatten().flatten()))
    }
}
