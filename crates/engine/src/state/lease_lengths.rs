//! How long epoch leases last, and how long a drain waits for them.

use std::time::Duration;

use super::{State, standing::Standing};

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

impl State {
    /// How long after a commit the older epochs can be closed.
    pub fn drain_time(&self) -> Duration {
        self.drain_of(self.longest_put_lease())
    }

    pub fn longest_put_lease(&self) -> Duration {
        let mut longest = Duration::ZERO;
        for (id, device) in &self.roster.devices {
            if device.lease > longest && !self.standing.revoked.contains(id) {
                longest = device.lease;
            }
        }
        put_lease(longest)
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
