//! How long epoch leases last, and how long a drain waits for them.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{DeviceId, Format, enrolment::Role, epoch::EpochId};

use super::{
    State,
    authority::Authority,
    epochs::Epochs,
    roster::Roster,
    standing::{SMALL_SPACE_DEVICES, Standing},
};

/// With more, looks for grants weigh on the home stores, and a move outlasts a longer lease anyway.
const CROWD_DEVICES: usize = 500;

/// The shortest epoch lease for puts.
const PUT_LEASE_MIN: Duration = Duration::from_secs(4);

/// The epoch lease for puts of a device with this read lease.
pub(crate) fn put_lease(read_lease: Duration) -> Duration {
    PUT_LEASE_MIN.max(2 * read_lease)
}

/// The part of an epoch lease within which an acknowledgement needs no further look.
pub(crate) fn sure_part(lease: Duration) -> Duration {
    lease / 4
}

/// Renewing costs a request per admin, so the lease grows with the space. It depends only on
/// counts that never fall: an admin that has read every log knows the longest lease in use.
fn lease_by_size(roster: &Roster) -> Duration {
    let admins = roster.devices.values().filter(|device| device.first_role == Role::Admin).count();
    Duration::from_secs(match (roster.devices.len(), admins) {
        (..=SMALL_SPACE_DEVICES, _) => 4,
        (..=CROWD_DEVICES, ..=6) => 8,
        // Any longer would hold `done` back.
        (_, ..=6) => 12,
        _ => 16,
    })
}

/// The epoch lease for reading in an epoch. `done` waits for it, and its other waits hide 2S and a
/// lease for puts.
///
/// S is the least that the space has had, so the lease never grows from one epoch to the next. A stolen
/// admin could otherwise lengthen it on a fork that the revoker does not know.
pub(super) fn reading_lease(
    epoch: EpochId,
    authority: &Authority,
    epochs: &Epochs,
    roster: &Roster,
) -> Duration {
    let usual = lease_by_size(roster);
    if usual == PUT_LEASE_MIN || !authority.began_in(epoch, Format::Three) {
        return usual;
    }
    let past = epochs.ancestors(epoch).into_iter().chain([epoch]);
    let bounds = past.filter_map(|id| Some(epochs.strata.get(&id)?.staleness));
    bounds.map(|bound| 2 * bound + PUT_LEASE_MIN).fold(usual, Duration::min)
}

/// The longest lease for puts that any device may hold, apart from the `revoked`.
pub(super) fn longest_put_lease(roster: &Roster, revoked: &BTreeSet<DeviceId>) -> Duration {
    let mut longest = Duration::ZERO;
    for (id, device) in &roster.devices {
        if device.lease > longest && !revoked.contains(id) {
            longest = device.lease;
        }
    }
    put_lease(longest)
}

impl State {
    /// How long after a commit the older epochs can be closed.
    pub fn drain_time(&self) -> Duration {
        self.drain_of(self.longest_put_lease())
    }

    pub fn longest_put_lease(&self) -> Duration {
        self.standing.put_lease
    }

    /// How long a device with this lease for puts holds a closing up. The commit shows within S. No
    /// put is sent a lease later, and the last one that counts as saved has shown after S more (I4, I5).
    pub fn drain_of(&self, lease: Duration) -> Duration {
        let Standing { staleness, epoch_lease, open, .. } = &self.standing;
        // Programs of format 1 save for the whole of a reader's lease.
        if self.awaits_upgrade() || open.iter().any(|epoch| self.is_former_epoch(*epoch)) {
            return 2 * *staleness + lease.max(*epoch_lease);
        }
        *staleness + lease.max(*staleness + sure_part(lease))
    }
}
