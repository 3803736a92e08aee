//! Sweeping for want of relays, beside the polls.
//!
//! On a long link a poll and a sweep each take many seconds, and both are slowest after a fault. In turn
//! they would outlast the promise. So the sweep is a task of its own, which a slow poll starts too.

use std::time::Duration;

use super::{
    Listener, News,
    direct::Sweep,
    pace::{self, Route},
};
use crate::{Error, Result, Urgency, state::State};

/// This device's latest such sweep.
#[derive(Default)]
pub(super) enum Guard {
    #[default]
    Idle,
    Sweeping,
    /// When it began, or why it failed. No poll has taken note yet.
    Ended(Result<Duration>),
}

impl News<'_> {
    /// Whether a takeover could come too late for this device, so that it sweeps when relays are behind.
    pub(super) fn is_guarded(&self) -> bool {
        let is_far = !pace::tail(self.reach.mean_latency()).is_zero() && !self.is_hard_pressed();
        self.route() == Route::Guarded
            || is_far && self.with(State::headcount) <= pace::SWEEPING_DEVICES_MAX
    }

    /// Until when such a device leaves the sweeps to the relays.
    pub(super) fn trusts_relays_until(&self, listener: &Listener) -> Duration {
        // With no relay at work, this device may soon be waiting on its own claim to a lane.
        let age_max = match listener.lanes.iter().any(|lane| lane.is_publishing(self.now())) {
            true => pace::guarded_age_max(self.reach.mean_latency()),
            false => pace::RECOVERED_AGE_MAX,
        };
        let kept = listener.lanes.iter().filter_map(|lane| lane.keeps_up_until);
        let own = self.space.reader.covered().map(|covered| covered + age_max);
        kept.chain(own).max().unwrap_or_default()
    }

    /// The soonest that it may sweep again. Under overload it does so more rarely.
    pub(super) fn may_sweep_from(&self, listener: &Listener) -> Duration {
        let pause =
            pace::affordable_sweep_pause(self.with(State::headcount)).max(pace::SWEEP_PAUSE);
        let pause = pause.mul_f64(listener.strain.slowdown());
        listener.swept_at.map_or(Duration::ZERO, |at| at + pause)
    }

    /// Begins a sweep at a moment, unless one is under way by then.
    pub(super) async fn begin_sweep_at(&self, moment: Option<Duration>, sweep: Sweep) -> ! {
        if let Some(moment) = moment {
            self.clock().sleep_until(moment).await;
            self.begin_sweep(sweep);
        }
        std::future::pending().await
    }

    pub(super) fn begin_sweep(&self, sweep: Sweep) {
        let guard = &mut *self.kept.guard.lock();
        if !matches!(guard, Guard::Idle) {
            return;
        }
        *guard = Guard::Sweeping;
        let space = self.space.clone();
        self.reach.spawn(Urgency::News.over(async move {
            let (news, began) = (space.news(), space.now());
            let swept = news.read_every_log(sweep).await;
            if swept.is_ok() {
                // The next poll does so again, and reports what fails.
                let _ = space.mark_covered(began.saturating_sub(space.staleness()));
            }
            *news.kept.guard.lock() = Guard::Ended(swept.map(|()| began));
        }));
    }

    /// Takes note of a sweep that has ended. One that has failed is simply due again.
    pub(super) fn collect_sweep(&self, listener: &mut Listener) -> Result<()> {
        let ended = match &mut *self.kept.guard.lock() {
            Guard::Sweeping => return Ok(()),
            guard => std::mem::take(guard),
        };
        let Guard::Ended(swept) = ended else { return Ok(()) };
        swept
            .and_then(|began| self.swept(listener, began))
            .map(drop)
            .or_else(Error::unless_transient)
    }
}
