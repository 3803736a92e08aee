//! The [holds](Hold) that a device has found, and for how long it obeys them.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    DeviceId, Hash,
    epoch::EpochId,
    hold::{HOLD_MAX, Hold},
};

/// What the looks in one epoch have found.
#[derive(Default)]
pub(crate) struct Holds {
    epoch: EpochId,
    /// Each admin's first hold there, and until when it is obeyed. A thief's next must not prolong that.
    found: BTreeMap<DeviceId, (Hold, Duration)>,
    /// The nonce of the latest that this run has put, unless a copy of this device has put another.
    pub own: Option<Hash>,
    /// The latest of this device's rotations for which any of its runs is known to have put holds.
    pub own_number: Option<u32>,
}

impl Holds {
    /// Notes a hold that a look in `epoch` has found, between two moments. Says whether it binds that look.
    pub fn note(
        &mut self,
        epoch: EpochId,
        (issuer, hold): (DeviceId, Hold),
        [sent, now]: [Duration; 2],
    ) -> bool {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.found.clear();
        }
        let (is_own, until) = (self.own == Some(hold.nonce), now + hold.lasts.min(HOLD_MAX));
        sent < self.found.entry(issuer).or_insert((hold, until)).1 && !is_own
    }

    /// Whether another's hold may be stopping an admin's log in an epoch.
    pub fn may_silence(&self, admin: DeviceId, epoch: EpochId) -> bool {
        self.epoch == epoch && self.found.keys().any(|issuer| *issuer != admin)
    }

    /// An admin's first hold in an epoch.
    pub fn of(&self, issuer: DeviceId, epoch: EpochId) -> Option<&Hold> {
        self.found.get(&issuer).filter(|_| self.epoch == epoch).map(|(hold, _)| hold)
    }
}
