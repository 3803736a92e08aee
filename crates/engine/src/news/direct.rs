//! Watching the logs directly, as every device in a small space does, and any that cannot wait
//! for relays.

use std::time::Duration;

use cranny_format::epoch::EpochId;

use super::{
    Listener, News,
    attention::Attention,
    pace::{self, DIRECT_PAUSE, HOT_FOR, SWEEP_PAUSE, own_sweep_pause},
};
use crate::{
    Result,
    reach::Need,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

/// How this device is to read every log.
#[derive(Clone, Copy)]
pub(super) struct Sweep {
    /// The latest epoch whose ancestors' logs are left out.
    drained: Option<EpochId>,
    is_thrifty: bool,
}

impl News<'_> {
    /// Reads the logs of recent writers, and now and then every log. Outside a small space it
    /// reads every log each time, and seldom. Returns the pause to take.
    #[boxed]
    pub(super) async fn watch_logs(
        &self,
        listener: &mut Listener,
        has_listened: bool,
    ) -> Result<Duration> {
        let (devices, (pause, sweep_pause)) = (self.with(State::headcount), self.direct_pauses());
        let (is_large, rests) =
            (devices > SMALL_SPACE_DEVICES, listener.attention == Attention::Background);
        let polled = self.now();
        let last = listener.watch_until.is_some_and(|until| polled >= until);
        let sweeps = last
            || is_large
            || rests
            || listener.swept_at.is_none_or(|at| polled + pause / 2 >= at + sweep_pause);
        let hot = |it: &Listener| self.hot_logs(&it.named, HOT_FOR[0], it.drained);
        // Between sweeps the bell only names writers, and tells of new keys.
        if !has_listened
            && (sweeps
                || pause == DIRECT_PAUSE
                || listener.peeks % 2 == 1
                || hot(listener).len() + 1 < devices)
        {
            self.listen(listener).await?;
        }
        if !sweeps {
            if pause == DIRECT_PAUSE {
                self.leases.hold_epoch().await?;
            }
            let logs = hot(listener).into_iter().map(|(log, _)| log).collect();
            self.space.scan(logs, Need::Peek(listener.peeks)).await?;
            listener.peeks += 1;
        } else if self.sweep_alone(listener).await? {
            listener.watch_until = None;
        }
        Ok(if is_large {
            let tail = pace::tail(self.reach.mean_latency());
            own_sweep_pause(devices, self.delay_with_slack() + tail / 2)
        } else if rests {
            self.longest_rest()
        } else {
            self.direct_pauses().0
        })
    }

    /// An attentive device's pauses between polls, and between sweeps. Saves wait for a change of keys.
    pub(super) fn direct_pauses(&self) -> (Duration, Duration) {
        match self.with(State::is_changing_keys) || !self.space.is_caught_up() {
            true => (DIRECT_PAUSE, SWEEP_PAUSE),
            false => (pace::ATTENTIVE_PAUSE, pace::ATTENTIVE_SWEEP_PAUSE),
        }
    }

    /// Reads every log that may still grow, and returns whether that ends the watch.
    #[boxed]
    pub(super) async fn sweep_alone(&self, listener: &mut Listener) -> Result<bool> {
        let began = self.now();
        self.read_every_log(self.plan_sweep(listener)).await?;
        self.swept(listener, began)
    }

    /// Where reads are cheap a sweep takes in the drained logs too, which a device on a slow link may
    /// have added to.
    pub(super) fn plan_sweep(&self, listener: &Listener) -> Sweep {
        let is_thrifty = listener.is_thrifty();
        let is_cheap = self.with(State::headcount) <= SMALL_SPACE_DEVICES && !is_thrifty;
        Sweep { drained: listener.drained.filter(|_| !is_cheap), is_thrifty }
    }

    #[boxed]
    pub(super) async fn read_every_log(&self, Sweep { drained, is_thrifty }: Sweep) -> Result<()> {
        // Only a copy of this device could add to its log, and each of its own writes looks for one.
        let skips_own = is_thrifty && self.space.is_caught_up();
        let wanted = |state: &State| {
            let mut logs = state.logs_to_sweep(drained);
            logs.retain(|(_, device)| !skips_own || *device != self.space.me);
            logs
        };
        let first = self.with(wanted);
        let scan = self.space.scan(first.clone(), Need::Quorum);
        if is_thrifty {
            // A look that came first could lapse before anything was found, and be needed again.
            scan.await?;
            self.leases.hold_epoch_for(Duration::ZERO).await?;
        } else {
            let (lease, scanned) = tokio::join!(biased; self.leases.hold_epoch(), scan);
            lease.and(scanned)?;
        }
        self.space.scan_all(|state| &wanted(state) - &first, Need::Quorum).await
    }
}
