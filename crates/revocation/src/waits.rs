//! How long the drain and the end of a move must wait, and why.
//!
//! S is the stores' staleness bound, L a device's read lease, P its epoch lease for puts, and E the epoch
//! lease for reading. A cut-off waits S and then L, which [its own steps](crate::cut_off) show.

use std::time::Duration;

/// The least P.
pub const PUT_LEASE_MIN: Duration = Duration::from_secs(4);

/// P for a device with this L.
pub fn put_lease(read_lease: Duration) -> Duration {
    PUT_LEASE_MIN.max(2 * read_lease)
}

/// P/4: the part of an epoch lease within which an acknowledgement needs no further look.
pub const fn sure_part(lease: Duration) -> Duration {
    lease.checked_div(4).expect("four is not zero")
}

/// S + max(P, S + P/4): how long after a commit a device with this P holds a closing up (I4, I5).
///
/// The commit shows within S, so the last look that misses it is sent before S. No put is sent under that
/// look after S + P. One that counts as saved with no further look is acknowledged by S + P/4, and shows S later.
pub const fn drain(staleness: Duration, put_lease: Duration) -> Duration {
    let last_shows = staleness.saturating_add(sure_part(put_lease));
    let later = if last_shows.as_nanos() > put_lease.as_nanos() { last_shows } else { put_lease };
    staleness.saturating_add(later)
}

/// 2S + max(P, E): the same in format 1, whose programs save for the whole of a reader's lease.
pub fn former_drain(staleness: Duration, put_lease: Duration, epoch_lease: Duration) -> Duration {
    2 * staleness + put_lease.max(epoch_lease)
}

/// max(drain - lead, S): what is left of a drain that holds began `lead` before the commit. The commit
/// itself must still show before the last look.
pub fn held_drain(drain: Duration, lead: Duration, staleness: Duration) -> Duration {
    drain.saturating_sub(lead).max(staleness)
}

/// max(S + P/4, own P): how long after a commit a put can be sent under what a hold leaves of the longest lease,
/// or under the closing admin's own, which no hold shortens.
pub fn held_leases(staleness: Duration, longest: Duration, own: Duration) -> Duration {
    (staleness + sure_part(longest)).max(own)
}

/// S + E: how long after a commit a reader can still accept what a revoked device puts under the old keys.
pub fn readers_after_commit(staleness: Duration, epoch_lease: Duration) -> Duration {
    staleness + epoch_lease
}

/// E - least P: the same after a closing, whose writer had waited out S and that P.
pub fn readers_after_closing(epoch_lease: Duration) -> Duration {
    epoch_lease.saturating_sub(PUT_LEASE_MIN)
}
