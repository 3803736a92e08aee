//! How often things are done, and why the 30 s promise still holds.

use std::time::Duration;

use crate::status::PROMISE;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A ring announces every manifest that is acknowledged within this long of its being sent.
pub(super) const RING_COVERS: Duration = millis(20_000);
/// A writer relies on an earlier ring only if this much of its cover is left for the put.
pub(super) const RING_MARGIN: Duration = millis(4_000);

/// The pause between polls in an active small space.
pub(super) const DIRECT_PAUSE: Duration = millis(400);
/// How often every log is read while a watch lasts, by a relay or in a small space.
pub(super) const SWEEP_PAUSE: Duration = millis(4_000);
/// How long after writing a device's log is read more often: in a small space, and by a relay.
pub(super) const HOT_FOR: [Duration; 2] = [millis(60_000), millis(8_000)];

/// How often a relay publishes, and others look.
pub(super) const DIGEST_PAUSE: Duration = millis(3_000);
/// How often a relay rings on the writers' behalf. Some stores allow a name one write a second.
pub(super) const RELAY_RING_PAUSE: Duration = millis(5_000);
/// A digest lists the length of every log if there are at most this many, and otherwise every so
/// many digests do. A follower that has lost a digest then fetches what it held from the logs.
pub(super) const LOGS_ALWAYS_LISTED: usize = 1024;
pub(super) const COMPLETE_EVERY: u32 = 3;
/// The most digests that a follower reads to catch up. It is well below the number of slots.
pub(super) const BACKLOG_MAX: u32 = 32;
/// A larger entry is not copied into a digest. Followers fetch it from its log.
pub(super) const ENTRY_BYTES_MAX: usize = 128 << 10;
pub(super) const DIGEST_BYTES_MAX: usize = 2 << 20;
/// A new relay's first digest repeats what it accepted this recently, which others may have missed.
pub(super) const RECENT_FOR: Duration = millis(15_000);
pub(super) const RECENT_ENTRIES_MAX: usize = 4096;

/// The least time between looks for a spare closing. Only a clone makes one needed.
pub(super) const SPARE_PAUSE: Duration = millis(8_000);

/// How often an idle device samples logs, and how many.
pub(super) const SAMPLE_PAUSE: Duration = Duration::from_secs(3600);
pub(super) const SAMPLE_LOGS: usize = 24;

/// Left, after the bell is noticed, to find a relay or become one and read the logs.
const WAKING_TIME: Duration = millis(8_500);
/// Left for a device that has waited in vain for a relay to read every log itself.
const SWEEP_TIME: Duration = millis(4_000);
/// The longest that a device leaves a vacant lane to others.
const TAKEOVER_SPREAD_MAX: Duration = millis(12_000);

/// The most staleness, and the lease of the slowest link, under which relays keep the promise.
const RELAYED_STALENESS_MAX: Duration = millis(3_000);
const RELAYED_LEASE_MAX: Duration = millis(2_500);
/// Past this [`delay`] nothing keeps it, and relays are the cheaper way to be late. That covers the
/// long lease which overload brings, when more sweeps would do harm.
const DIRECT_DELAY_MAX: Duration = millis(25_000);
/// A sweep takes two gets for each device, so this holds it to the 20 a second of a small space.
const SWEEP_PAUSE_PER_DEVICE: Duration = millis(100);
/// With more devices, such sweeps would be too far apart to beat a relay.
const SWEEPING_DEVICES_MAX: usize = 150;

/// The waits above allow for a link on which the read lease is this long.
const ORDINARY_LEASE: Duration = millis(2_000);

/// How long news may take to show: staleness, and on a slow link the round trips of a whole poll.
pub(super) fn delay(staleness: Duration, lease: Duration) -> Duration {
    staleness + 2 * lease.saturating_sub(ORDINARY_LEASE)
}

/// Whether a device reads the logs itself although its space is not small. Through a relay a write
/// pays staleness and the link twice, and up to four times if the relay dies.
pub(super) fn must_sweep(devices: usize, staleness: Duration, lease: Duration) -> bool {
    let relays_are_late = staleness > RELAYED_STALENESS_MAX || lease > RELAYED_LEASE_MAX;
    relays_are_late
        && devices <= SWEEPING_DEVICES_MAX
        && delay(staleness, lease) <= DIRECT_DELAY_MAX
}

/// The pause between such a device's sweeps. It is as long as the promise and their cost allow.
pub(super) fn own_sweep_pause(devices: usize, delay: Duration) -> Duration {
    let affordable = SWEEP_PAUSE_PER_DEVICE * devices as u32;
    PROMISE.saturating_sub(delay + WAKING_TIME).max(affordable)
}

/// The pause between polls of the bell after `quiet` without news. It reaches its longest within
/// five minutes.
pub(super) fn idle_pause(quiet: Duration, delay: Duration, is_large: bool) -> Duration {
    let fastest = if is_large { DIGEST_PAUSE } else { DIRECT_PAUSE };
    let slowest = PROMISE.saturating_sub(delay + WAKING_TIME).max(DIGEST_PAUSE);
    (quiet / 12).clamp(fastest, slowest)
}

/// How long after a new board was seen the next one must be visible.
pub(super) fn relay_patience(delay: Duration) -> Duration {
    delay + DIGEST_PAUSE + millis(1_000)
}

/// How long a device leaves a vacant lane to others, given how old its news is and a `draw` in
/// `0..1`. The number that have stepped in grows exponentially, from two at once to everyone just
/// before the promise would be broken. So one acts soon, and few act before they hear of it.
pub(super) fn takeover_wait(news_age: Duration, devices: usize, draw: f64) -> Duration {
    let slack =
        PROMISE.saturating_sub(news_age + SWEEP_TIME).clamp(SWEEP_TIME, TAKEOVER_SPREAD_MAX);
    let crowd = (devices as f64 / 2.0).max(2.0);
    slack.mul_f64((draw * crowd).max(1.0).log(crowd))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_device_polls_at_its_slowest_within_five_minutes() {
        let pause = |quiet| idle_pause(Duration::from_secs(quiet), Duration::ZERO, false);
        assert_eq!(pause(0), DIRECT_PAUSE);
        assert_eq!(pause(300), pause(1_000_000));
        assert!(pause(300) + WAKING_TIME <= PROMISE);
    }

    #[test]
    fn few_devices_take_over_at_once_and_all_do_in_time() {
        let age = Duration::from_secs(18);
        let waits: Vec<_> =
            (0..2000).map(|i| takeover_wait(age, 2000, f64::from(i) / 2000.0)).collect();
        assert_eq!(waits.iter().filter(|wait| wait.is_zero()).count(), 3);
        assert!(waits.iter().filter(|wait| wait.as_secs() < 3).count() < 30);
        assert!(waits.iter().all(|wait| age + *wait + SWEEP_TIME <= PROMISE));
    }
}
