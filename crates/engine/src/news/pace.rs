//! How often things are done, and why the 30 s promise still holds.

use std::{ops::Range, time::Duration};

use cranny_format::news::DIGEST_SLOTS;

use crate::{
    promise::PROMISE,
    state::standing::{SMALL_SPACE_DEVICES, UNCROWDED_DEVICES_MAX},
};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The pause between an attentive device's polls. Two of them share one read lease.
pub(super) const ATTENTIVE_PAUSE: Duration = millis(1_500);
/// How often such a device reads every log of a small space.
pub(super) const ATTENTIVE_SWEEP_PAUSE: Duration = millis(6_000);
/// So many saves within this time are worth relays.
pub(super) const BUSY: (usize, Duration) = (6, millis(20_000));
/// The pause between polls in a small space while its keys change.
pub(super) const DIRECT_PAUSE: Duration = millis(400);
/// The least time between sweeps by a device that does not relay.
pub(super) const SWEEP_PAUSE: Duration = millis(4_000);
/// How long after writing a device's log is read more often: in a small space, and by a relay.
pub(super) const HOT_FOR: [Duration; 2] = [millis(60_000), millis(180_000)];

/// How often a relay puts a bulletin, unless requests are slow or scarce.
pub(super) const DIGEST_PAUSE: Duration = millis(1_500);
/// With more readers it puts one only with each board. Each costs every reader three requests or more,
/// all to the home stores.
pub(super) const QUICK_READERS_MAX: usize = 3000;
/// How often it puts its board.
pub(super) const BOARD_PAUSE: Duration = millis(3_000);
/// The [`check_pause`] on an ordinary link.
pub(super) const CHECK_PAUSE: Duration = millis(4_200);
/// How often a relay rings on the writers' behalf. Some stores allow a name one write a second.
pub(super) const RELAY_RING_PAUSE: Duration = millis(5_000);
/// The most digests that a follower reads as soon as it finds that it has missed them.
pub(super) const BACKLOG_MAX: u32 = 32;
/// A bulletin is deleted this many numbers later, so that a reader who asks early is sent no bytes.
pub(super) const BULLETINS_KEPT: u32 = DIGEST_SLOTS - 16;
/// A larger entry is not copied into a digest. Followers fetch it from its log.
pub(super) const ENTRY_BYTES_MAX: usize = 128 << 10;
/// A closing lists every device that has written, and every follower needs it at once.
pub(super) const CLOSING_BYTES_MAX: usize = 1 << 20;
pub(super) const DIGEST_BYTES_MAX: usize = 2 << 20;
/// A new relay's first digest repeats what it accepted this recently, which others may have missed.
pub(super) const RECENT_FOR: Duration = PROMISE;
/// A relay's board repeats the entries that a resting reader lacks, if they are no larger than this.
pub(super) const BOARD_ENTRY_BYTES_MAX: usize = 8 << 10;
/// Outside a crowd it repeats this many bytes of those since the latest round-up.
pub(super) const BOARD_TAIL_BYTES_MAX: usize = 384 << 10;
/// A shared sweep's board repeats more, since its readers come seldom.
pub(super) const SHARED_RECENT_FOR: Duration = millis(60_000);
pub(super) const RECENT_ENTRIES_MAX: usize = 4096;

/// The least time between looks for a spare closing. Only a clone makes one needed.
pub(super) const SPARE_PAUSE: Duration = millis(8_000);

/// How often an idle device samples logs, and how many.
pub(super) const SAMPLE_PAUSE: Duration = Duration::from_secs(3600);
pub(super) const SAMPLE_LOGS: usize = 24;

/// For this long after a large space falls quiet, its devices cut their pauses short at random. They
/// would otherwise poll in step, and all claim a lane at the moment of the next ring.
pub(super) const SCATTER_FOR: Duration = Duration::from_secs(300);

/// Left, after the bell is noticed, to find a relay or become one and read the logs.
const WAKING_TIME: Duration = millis(8_500);
/// Left besides for a fault that comes during a pause, unless requests are scarce.
pub(super) const SLACK: Duration = millis(3_000);
/// Left for a device that has waited in vain for a relay to read every log itself.
const SWEEP_TIME: Duration = millis(4_000);
/// What a shared sweep and the put of its board usually take.
const POSTING_TIME: Duration = millis(2_000);
/// The longest that a device leaves a vacant lane to others.
const TAKEOVER_SPREAD_MAX: Duration = millis(12_000);

/// A claim to a lane is given this long, beyond S, to show.
const CLAIM_TIME: Duration = millis(500);
/// The most devices that claim a vacant lane at once.
const CLAIMANTS_MAX: f64 = 48.0;
/// Of those, about this many begin to sweep at once, and this many before any claim must show.
const EARLY_SWEEPERS: [f64; 2] = [2.0, 8.0];

/// Left, under a rate limit, for a poll that is refused at first, and for fetching the file.
const THRIFTY_POLL_TIME: Duration = millis(12_000);
/// The most of a poll's time that one run of refusals accounts for.
pub(super) const SPELL_TIME_MAX: Duration = millis(2_000);
/// A poll that shares its sweep and still takes this long shows an allowance too small for the promise.
pub(super) const SHARED_POLL_TIME_MAX: Duration = millis(20_000);
/// The first pause between polls once a home store has run short of requests.
const THRIFTY_PAUSE_MIN: Duration = millis(1_500);

/// What a write takes through a relay besides 2S, with the time for a sweep if the relay dies.
const RELAYED_TIME: Duration = millis(10_500);

/// A device whose polls were held up sweeps if its news is this old. More trouble may be coming, and
/// the relays have to recover first.
pub(super) const RECOVERED_AGE_MAX: Duration = millis(18_000);

/// The most staleness, and the lease of the slowest link, under which a takeover keeps the promise.
pub(super) const RELAYED_STALENESS_MAX: Duration = millis(3_000);
const RELAYED_LEASE_MAX: Duration = millis(2_500);
/// Past this [`delay`] nothing keeps it, and relays are the cheaper way to be late. That covers the
/// long lease which overload brings, when more sweeps would do harm.
const DIRECT_DELAY_MAX: Duration = millis(25_000);
/// A sweep takes two gets for each device, so this holds it to the 20 a second of a small space.
const SWEEP_PAUSE_PER_DEVICE: Duration = millis(100);
/// With more devices, such sweeps would be too far apart to beat a relay.
pub(super) const SWEEPING_DEVICES_MAX: usize = UNCROWDED_DEVICES_MAX;

/// The waits above allow for a link on which the read lease is this long, and a request takes this.
const ORDINARY_LEASE: Duration = millis(2_000);
const ORDINARY_LATENCY: Duration = millis(150);

/// With requests this slow, a link is congested or too long for quick polls to gain anything.
pub(super) const SLOW_LATENCY: Duration = millis(1_000);

/// A link whose requests take this long on average is too long for relays. Slower ones are queueing.
const FAR_LATENCIES: Range<Duration> = millis(700)..millis(2_500);
/// So are those on a link that has ever been quicker than this.
const FAR_TRIP_MIN: Duration = millis(80);
/// With more devices, their own sweeps would make such queues.
const FAR_DEVICES_MAX: usize = 48;

/// Whether a device that would follow relays keeps the promise only by its own sweeps, in few round trips.
/// Its lease does not show that: it rests on the quickest requests, or is the long one.
pub(super) fn is_far(devices: usize, quickest: Duration, latency: Duration) -> bool {
    (SMALL_SPACE_DEVICES + 1..=FAR_DEVICES_MAX).contains(&devices)
        && quickest >= FAR_TRIP_MIN
        && FAR_LATENCIES.contains(&latency)
}

/// How long news may take to show: staleness, and on a slow link the round trips of a whole poll.
pub(super) fn delay(staleness: Duration, lease: Duration) -> Duration {
    staleness + 2 * lease.saturating_sub(ORDINARY_LEASE)
}

/// What the slowest of its requests add to a sweep, given how long one takes on average. A lease
/// is set by the quickest round trips, and says nothing of those.
pub(super) fn tail(latency: Duration) -> Duration {
    (16 * latency.saturating_sub(ORDINARY_LATENCY)).min(SWEEP_TIME)
}

/// How a device in an active space finds the news.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    /// It reads the logs itself.
    Direct,
    /// It follows the relays, and reads the logs itself as soon as they fall behind.
    Guarded,
    /// It follows the relays, and waits for a takeover if they die.
    Relayed,
}

/// The cheapest route that keeps the promise. Through a relay a write pays staleness and the link
/// twice, and up to four times if the relay has to be replaced first.
pub(super) fn route(
    devices: usize,
    staleness: Duration,
    lease: Duration,
    latency: Duration,
) -> Route {
    let link = 8 * latency.saturating_sub(ORDINARY_LATENCY);
    let is_takeover_late = staleness > RELAYED_STALENESS_MAX || lease > RELAYED_LEASE_MAX;
    let can_sweep = devices <= SWEEPING_DEVICES_MAX && delay(staleness, lease) <= DIRECT_DELAY_MAX;
    match is_takeover_late && can_sweep {
        _ if devices <= SMALL_SPACE_DEVICES => Route::Direct,
        true if 2 * staleness + link + RELAYED_TIME > PROMISE || latency > SLOW_LATENCY => {
            Route::Direct
        }
        true => Route::Guarded,
        false => Route::Relayed,
    }
}

/// How old the news of a device that cannot wait for a takeover may grow, before it sweeps.
pub(super) fn guarded_age_max(latency: Duration) -> Duration {
    PROMISE - SWEEP_TIME - tail(latency)
}

/// It leaves the sweep to a relay whose latest bulletin is no older than the first of these, and whose
/// sweeps lag by no more than the second. Its own would hardly be quicker.
pub(super) fn keeping_up(latency: Duration) -> [Duration; 2] {
    [millis(4_500) + tail(latency), millis(8_000) + 3 * tail(latency)]
}

/// The pause between a relay's sweeps. A longer one saves its requests, and shortens its readers' rests.
pub(super) fn relay_sweep_pause(route: Route, staleness: Duration, devices: usize) -> Duration {
    match route {
        Route::Guarded if staleness > RELAYED_STALENESS_MAX => BOARD_PAUSE,
        _ if devices > QUICK_READERS_MAX => millis(8_000),
        _ => millis(6_000),
    }
}

/// The pause between a relay's bulletins. On a long link, more of them would cost more than they gain.
pub(super) fn bulletin_pause(latency: Duration) -> Duration {
    if latency > ORDINARY_LATENCY { BOARD_PAUSE } else { DIGEST_PAUSE }
}

/// How often a reader holds its bulletins against the other lane's board, which is also how long they
/// are given to bring what that lists.
pub(super) fn check_pause(latency: Duration) -> Duration {
    CHECK_PAUSE + 2 * tail(latency)
}

/// How long after a bulletin's put a reader asks for it. Many readers spread their requests, each by
/// its `place` in `0..1`.
pub(super) fn bulletin_margin(devices: usize, latency: Duration, place: f64) -> Duration {
    let most = if devices > QUICK_READERS_MAX { BOARD_PAUSE * 3 / 4 } else { DIGEST_PAUSE / 2 };
    let spread = (Duration::from_micros(250) * devices as u32).min(most);
    (millis(50) + latency).min(DIGEST_PAUSE) + spread.mul_f64(place)
}

/// The least time between one device's sweeps of a space that is not small.
pub(super) fn affordable_sweep_pause(devices: usize) -> Duration {
    SWEEP_PAUSE_PER_DEVICE * devices as u32
}

/// The least pause between polls, given the one before, and how long the latest poll took if the
/// home stores have run short since. Polls take longer as the allowance fills, so this leaves
/// about a quarter of it free. It stays within the promise.
pub(super) fn thrifty_pause(
    before: Duration,
    short: Option<Duration>,
    delay: Duration,
) -> Duration {
    let longest = PROMISE.saturating_sub(delay + THRIFTY_POLL_TIME).max(SWEEP_PAUSE);
    let grown = |took: Duration| (before * 7 / 8).max(4 * took).clamp(THRIFTY_PAUSE_MIN, longest);
    short.map_or(before * 7 / 8, grown)
}

/// The least pause after a poll that took this long for want of requests. Where the allowance is too
/// small for the promise, news comes late, and saves still get through.
pub(super) fn overloaded_pause(took: Duration) -> Duration {
    took + (2 * took).min(PROMISE)
}

/// The pause between the sweeps of one that has no use for relays. It is as long as the promise and their cost allow.
pub(super) fn own_sweep_pause(devices: usize, delay: Duration) -> Duration {
    PROMISE.saturating_sub(delay + WAKING_TIME).max(affordable_sweep_pause(devices))
}

/// The longest time from a poll that has proved everything read to the next.
pub(super) fn longest_pause(delay: Duration) -> Duration {
    PROMISE.saturating_sub(delay + WAKING_TIME).max(BOARD_PAUSE)
}

/// The pause between polls of the bell by a device on duty, after `quiet` without news. It reaches its
/// longest within five minutes.
pub(super) fn idle_pause(quiet: Duration, delay: Duration, fastest: Duration) -> Duration {
    (quiet / 12).clamp(fastest, longest_pause(delay))
}

/// The pause between shared sweeps, so that each shows before the `rest` that the last one gave is over.
pub(super) fn calm_sweep_pause(rest: Duration, staleness: Duration) -> Duration {
    rest.saturating_sub(staleness + POSTING_TIME)
}

/// Whether a device that wakes to no board sweeps almost at once. Its board can then show before most
/// of the others run out of time.
pub(super) fn is_early(devices: usize, place: f64) -> bool {
    place * devices as f64 <= claimants(devices)
}

fn claimants(devices: usize) -> f64 {
    (devices as f64 / 4.0).clamp(EARLY_SWEEPERS[0], CLAIMANTS_MAX)
}

/// When a device sweeps in place of one whose sweep was `expected`, given its `place` in `0..1`. Their
/// number grows exponentially until the `last` moment.
pub(super) fn step_in(expected: Duration, last: Duration, devices: usize, place: f64) -> Duration {
    let (first, all) = ((expected + POSTING_TIME).min(last), devices.max(2) as f64);
    first + (last - first).mul_f64((place * all).max(1.0).log(all))
}

/// How long after a board or a bulletin was seen the next must be visible, given the `pause` between them.
pub(super) fn relay_patience(delay: Duration, pause: Duration) -> Duration {
    delay + pause + millis(1_000)
}

/// A device's turn at a vacant lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Turn {
    /// How long it leaves the lane to others before it claims it.
    pub wait: Duration,
    /// How long it then looks for a better claim before it begins to sweep.
    pub pause: Duration,
}

/// Draws a turn, given how old the device's news is and a `draw` in `0..1`.
///
/// A claim costs one small put, and a sweep a read of every log. So dozens claim at once, and only a
/// few of them sweep before they can have seen each other. The rest step in only after those claims
/// must show, in growing numbers, and all of them before the promise would be broken.
pub(super) fn takeover(news_age: Duration, staleness: Duration, devices: usize, draw: f64) -> Turn {
    let slack =
        PROMISE.saturating_sub(news_age + SWEEP_TIME).clamp(SWEEP_TIME, TAKEOVER_SPREAD_MAX);
    let shows = (staleness + CLAIM_TIME).min(slack);
    let (rank, all) = (draw * devices as f64, devices as f64);
    let claimants = claimants(devices);
    // Where the rank lies between two others, on a scale on which their number grows exponentially.
    let between = |[low, high]: [f64; 2]| (rank / low).max(1.0).log(high / low).min(1.0);
    if rank <= claimants {
        return Turn { wait: Duration::ZERO, pause: shows.mul_f64(between(EARLY_SWEEPERS)) };
    }
    Turn { wait: shows + (slack - shows).mul_f64(between([claimants, all])), pause: Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_device_polls_at_its_slowest_within_five_minutes() {
        let pause = |quiet| idle_pause(Duration::from_secs(quiet), Duration::ZERO, DIRECT_PAUSE);
        assert_eq!(pause(0), DIRECT_PAUSE);
        assert_eq!(pause(300), pause(1_000_000));
        assert!(pause(300) + WAKING_TIME <= PROMISE);
    }

    #[test]
    fn few_devices_sweep_before_a_claim_shows_and_all_do_in_time() {
        let (age, staleness) = (millis(21_500), millis(3_000));
        let turn = |rank| takeover(age, staleness, 2000, f64::from(rank) / 2000.0);
        let turns = Vec::from_iter((0..2000).map(turn));
        assert_eq!(turns.iter().filter(|turn| turn.wait <= staleness).count(), 49);
        assert_eq!(turns.iter().filter(|turn| turn.wait + turn.pause <= staleness).count(), 7);
        assert!(turns.iter().all(|turn| age + turn.wait + turn.pause + SWEEP_TIME <= PROMISE));
    }

    #[test]
    fn the_route_is_the_cheapest_that_keeps_the_promise() {
        let at = |devices, stale| {
            route(devices, Duration::from_secs(stale), ORDINARY_LEASE, ORDINARY_LATENCY)
        };
        assert_eq!(route(100, millis(7_000), ORDINARY_LEASE, millis(500)), Route::Guarded);
        assert_eq!(route(100, millis(7_000), ORDINARY_LEASE, millis(1_500)), Route::Direct);
        assert_eq!([at(16, 0), at(100, 12)], [Route::Direct; 2]);
        assert_eq!([at(17, 5), at(150, 7)], [Route::Guarded; 2]);
        assert_eq!([at(17, 3), at(151, 7)], [Route::Relayed; 2]);
    }

    #[test]
    fn polls_give_way_to_a_rate_limit_within_the_promise_and_come_back() {
        let after = |pause, short, polls| {
            (0..polls).fold(pause, |pause, _| thrifty_pause(pause, short, millis(5_000)))
        };
        let longest = after(Duration::ZERO, Some(SWEEP_PAUSE), 1);
        assert_eq!(longest + millis(5_000) + THRIFTY_POLL_TIME, PROMISE);
        assert!(after(longest, None, 30) < DIRECT_PAUSE);
    }
}
