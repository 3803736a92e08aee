//! How long epoch leases last, and how long a drain waits for them.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{DeviceId, Format, epoch::EpochId};
use cranny_revocation::waits::{self, PUT_LEASE_MIN};
pub(crate) use cranny_revocation::waits::{put_lease, sure_part};

use super::{
    State,
    authority::Authority,
    epochs::Epochs,
    roster::Roster,
    standing::{SMALL_SPACE_DEVICES, Standing},
};

/// With more, looks for grants weigh on the home stores, and a move outlasts a longer lease anyway.
const CROWD_DEVICES: usize = 500;

/// Renewing costs a request per admin, so the lease grows with the space. It depends only on
/// counts that never fall: an admin that has read every log knows the longest lease in use.
fn lease_by_size(roster: &Roster) -> Duration {
    Duration::from_secs(match (roster.devices.len(), roster.first_admins()) {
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
    put_lease(roster.longest_lease(|id| !revoked.contains(id)))
}

impl State {
    /// How long after a commit the older epochs can be closed.
    pub fn drain_time(&self) -> Duration {
        self.drain_of(self.longest_put_lease())
    }

    pub fn longest_put_lease(&self) -> Duration {
        self.standing.put_lease
    }

    /// How long a device with this lease for puts holds a closing up.
    pub fn drain_of(&self, lease: Duration) -> Duration {
        let Standing { staleness, epoch_lease, open, .. } = &self.standing;
        if self.awaits_upgrade() || open.iter().any(|epoch| self.is_former_epoch(*epoch)) {
            return waits::former_drain(*staleness, lease, *epoch_lease);
        }
        waits::drain(*staleness, lease)
    }
}
