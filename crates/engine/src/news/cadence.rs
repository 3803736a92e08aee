//! When to ask for a relay's next bulletin.
//!
//! Asking on a timer of its own would cost a reader half a period for each write. So it asks just
//! after the relay's put, which each bulletin foretells by the wall clock. That clock is only a first
//! guess: if it is wrong, or the stores show puts late, the reader learns how much later to ask.

use std::time::Duration;

/// A bulletin that takes more requests than this was asked for too early. Fewer can be chance.
const TRIES_BY_CHANCE: u32 = 3;
/// So many of those in a row move the time of asking.
const STRIKES: u32 = 2;
/// How much earlier the next bulletin is asked for after one that came at once: at first, and at most.
const STEPS_MS: [i64; 2] = [25, 400];

/// A lateness beyond this, or below zero, is a wrong clock's. That does not pass, so after each move so
/// many bulletins are not asked for any earlier.
const STORES_LATENESS_MAX_MS: i64 = 30_000;
const BULLETINS_UNPROBED: u32 = 24;

/// What one poll found of the bulletins that it asked for. Times are by this device's wall clock.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// When the latest that came was put, and how long until the next, by its relay's word.
    pub put_at: Duration,
    pub next_in: Duration,
    /// When the request that brought it was sent, and how many it took.
    pub asked_at: Duration,
    pub tries: u32,
    /// Whether a later one seemed due as well, or the poll before brought none.
    pub was_early: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Cadence {
    /// How much later than the wall clock says a bulletin can be had. It is below zero only if this
    /// device's clock is known to be behind the relay's.
    lateness_ms: i64,
    step_ms: i64,
    strikes: u32,
    unprobed: u32,
}

impl Cadence {
    /// Takes in an arrival, and returns in how many milliseconds from `wall` the next bulletin is due.
    /// That is below zero if it already is. `margin` is the time that a put is given to land.
    pub fn next_due_ms(&mut self, arrival: Arrival, wall: Duration, margin: Duration) -> i64 {
        let shown_at = ms(arrival.put_at) + ms(margin);
        if arrival.was_early || arrival.tries > TRIES_BY_CHANCE {
            (self.strikes, self.step_ms) = (self.strikes + 1, 0);
            if self.strikes >= STRIKES {
                self.lateness_ms = self.lateness_ms.max(ms(arrival.asked_at) - shown_at);
                let is_clock = !(0..STORES_LATENESS_MAX_MS).contains(&self.lateness_ms);
                self.unprobed = if is_clock { BULLETINS_UNPROBED } else { 0 };
            }
        } else if self.unprobed > 0 {
            (self.strikes, self.unprobed) = (0, self.unprobed - 1);
        } else {
            (self.strikes, self.step_ms) = (0, (2 * self.step_ms).clamp(STEPS_MS[0], STEPS_MS[1]));
            let floor = if self.lateness_ms < 0 { i64::MIN } else { 0 };
            self.lateness_ms = self.lateness_ms.saturating_sub(self.step_ms).max(floor);
        }
        // This bulletin exists, so whatever the clocks say, the next is at most a period away.
        self.lateness_ms = self.lateness_ms.min(ms(wall) + ms(margin) - shown_at);
        shown_at + ms(arrival.next_in) + self.lateness_ms - ms(wall)
    }
}

/// A forged time may be of any size, and sums of these must not overflow.
fn ms(time: Duration) -> i64 {
    time.as_millis().min(1 << 56) as i64
}

#[cfg(test)]
mod tests {
    use super::{super::pace::DIGEST_PAUSE, *};

    const MARGIN: Duration = Duration::from_millis(150);
    const TRY_MS: i64 = 100;

    /// Follows a relay whose puts show after `shows_ms`, with a clock that is `ahead_ms` of the relay's.
    /// Returns the mean time from a put to its arrival, and the mean number of requests, once settled.
    fn follow(shows_ms: i64, ahead_ms: i64) -> (i64, f64) {
        let (period, start) = (ms(DIGEST_PAUSE), 1 << 40);
        let time = |at: i64| Duration::from_millis(at as u64);
        let (mut cadence, mut due) = (Cadence::default(), start + shows_ms + period / 2);
        let (mut now, mut waits, mut requests) = (due, 0, 0);
        for number in 0..200 {
            let (put_at, first_try) = (start + number * period, now.max(due));
            let tries = 1 + (put_at + shows_ms - first_try + TRY_MS - 1).max(0) / TRY_MS;
            let asked_at = first_try + (tries - 1) * TRY_MS;
            now = asked_at + TRY_MS / 2;
            let arrival = Arrival {
                put_at: time(put_at),
                next_in: DIGEST_PAUSE,
                asked_at: time(asked_at + ahead_ms),
                tries: tries as u32,
                was_early: false,
            };
            due = now + cadence.next_due_ms(arrival, time(now + ahead_ms), MARGIN);
            if number >= 100 {
                (waits, requests) = (waits + asked_at - put_at, requests + tries);
            }
        }
        (waits / 100, requests as f64 / 100.0)
    }

    #[test]
    fn with_true_clocks_each_bulletin_takes_one_request_just_after_its_put() {
        assert_eq!(follow(50, 0), (ms(MARGIN), 1.0));
    }

    #[test]
    fn late_stores_and_wrong_clocks_cost_a_few_requests_and_little_time() {
        for (shows_ms, ahead_ms) in [(3_000, 0), (50, 3_600_000), (50, -3_600_000), (7_000, -900)] {
            let (wait, requests) = follow(shows_ms, ahead_ms);
            assert!(wait < shows_ms + 200 && requests < 4.0, "{wait} ms, {requests} requests");
        }
    }
}
