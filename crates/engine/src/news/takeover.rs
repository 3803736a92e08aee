//! When to take over a lane whose relay has gone silent.
//!
//! A relay may be silent because the stores or the network are overloaded, and each newcomer adds a
//! sweep of every log to that load. So a device whose own polls run late lets its turn come slowly.

use std::time::Duration;

use cranny_format::{enrolment::Role, news::LANES};
use rand::RngExt;

use super::{
    News,
    pace::{self, BOARD_PAUSE, Turn},
};
use crate::{promise::PROMISE, state::State};

/// The most lateness in a device's own polls that counts. A laptop that wakes is hours late.
const STRAIN_MAX: Duration = Duration::from_secs(4);
/// Less than this is left over from one slow answer, some polls ago.
const STRAIN_SLIGHT: Duration = Duration::from_millis(250);
/// A silent relay is given this many times the strain, on top of its usual time.
const GRACE_PER_STRAIN: u32 = 4;

/// By how much this device's recent polls ran late.
#[derive(Clone, Copy, Default)]
pub(super) struct Strain {
    level: Duration,
    /// By how much the latest did.
    latest: Duration,
}

/// A lane with no relay, and this device's place in the queue for it.
pub(super) struct Vacancy {
    since: Duration,
    looked_at: Duration,
    /// The turn that this device drew, with what is left of its wait.
    pub turn: Turn,
}

impl Strain {
    /// Notes a poll that ended `late` after it should have. Overload makes every poll late. One late
    /// poll shows only an outage or a pause, after which a new relay is needed all the sooner.
    pub fn note(&mut self, late: Duration) {
        let both = std::mem::replace(&mut self.latest, late).min(late);
        self.level = both.min(STRAIN_MAX).max(self.level * 2 / 3);
    }

    /// Whether polls have been on time lately, so that there is room for another request.
    pub fn is_slight(self) -> bool {
        self.level < STRAIN_SLIGHT
    }

    /// How much longer than usual others are given to act.
    pub fn grace(self) -> Duration {
        GRACE_PER_STRAIN * self.level
    }

    /// How many times slower than usual everything is taken to go.
    pub fn slowdown(self) -> f64 {
        1.0 + self.level.as_secs_f64()
    }
}

impl Vacancy {
    pub fn new(now: Duration, turn: Turn) -> Self {
        Self { since: now, looked_at: now, turn }
    }

    /// Notes that a poll has found the lane still vacant, and returns when to step in.
    ///
    /// The wait runs down only from poll to poll. If it ran on through a stall, everyone's turn would
    /// have come when the stall ended.
    pub fn still_open(&mut self, now: Duration, strain: Strain) -> Duration {
        let opens = self.since + strain.grace();
        let watched = now.saturating_sub(self.looked_at.max(opens)).min(2 * BOARD_PAUSE);
        self.turn.wait = self.turn.wait.saturating_sub(watched.div_f64(strain.slowdown()));
        self.looked_at = now;
        now.max(opens) + self.turn.wait.mul_f64(strain.slowdown())
    }
}

impl State {
    /// An admin of so many needs its link and processor for a revocation.
    fn relays_last(&self) -> bool {
        self.is_crowd() && self.is_acting_admin()
    }
}

impl News<'_> {
    /// Whether an admin that has relayed since `started` should leave its lane to those who are awake. The
    /// lanes take turns.
    pub(super) fn should_hand_over(&self, lane: u8, started: Duration) -> bool {
        let now = self.now();
        self.with(|state| {
            let awake = state
                .chains
                .heard
                .iter()
                .filter(|(id, at)| now < **at + PROMISE && state.role(**id) < Role::Admin);
            state.relays_last()
                && !state.is_changing_keys()
                && started + PROMISE * (1 + u32::from(lane)) <= now
                && awake.count() > usize::from(LANES)
        })
    }

    /// Draws this device's turn at a vacant lane. It can wait longer if the other has a relay.
    pub(super) fn draw_turn(&self, lane: u8, is_other_alive: bool) -> Turn {
        let (now, devices) = (self.now(), self.with(State::headcount));
        let just_rang = self.space.rings().own.is_some_and(|at| now < at + BOARD_PAUSE);
        let (covered, woke_it) = self.kept.with(|tidings| {
            (
                self.space.reader.covered(),
                just_rang && tidings.recent.iter().all(|recent| recent.log.1 == self.space.me),
            )
        });
        // A writer that has just woken a quiet space is known to be online, so it goes first.
        let draw = if woke_it && lane == 0 { 0.0 } else { self.space.rng().random() };
        let draw =
            if self.with(State::relays_last) && !woke_it { f64::midpoint(draw, 1.0) } else { draw };
        // A tab may close at any moment, so it waits until all others have had their turn.
        let draw = if self.space.runtime().is_fleeting() { 1.0 } else { draw };
        let age = covered.map_or(PROMISE, |at| now.saturating_sub(at));
        let age = if is_other_alive { Duration::ZERO } else { age };
        pace::takeover(age, self.staleness(), devices, draw)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_secs(10);
    const TURN: Turn = Turn { wait: WAIT, pause: Duration::ZERO };

    #[test]
    fn a_turn_comes_on_time_when_polls_do() {
        let mut vacancy = Vacancy::new(Duration::ZERO, TURN);
        for poll in 0..4 {
            assert_eq!(vacancy.still_open(poll * BOARD_PAUSE, Strain::default()), WAIT);
        }
    }

    #[test]
    fn a_stall_uses_up_little_of_the_wait() {
        let (mut vacancy, mut strain) = (Vacancy::new(Duration::ZERO, TURN), Strain::default());
        let stall = Duration::from_secs(100);
        strain.note(stall);
        assert!(strain.is_slight(), "one late poll is no overload");
        strain.note(stall);
        vacancy.still_open(stall, strain);
        assert!(vacancy.still_open(stall, Strain::default()) > stall + WAIT * 3 / 4);
    }
}
