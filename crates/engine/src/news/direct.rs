//! Watching the logs directly, as every device in a small space does, and any that cannot wait
//! for relays.

use std::time::Duration;

use super::{
    Listener, News,
    pace::{self, DIRECT_PAUSE, HOT_FOR, SWEEP_PAUSE, own_sweep_pause},
};
use crate::{
    Result,
    reach::Need,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

impl News<'_> {
    /// Reads the logs of recent writers, and now and then every log. Outside a small space it
    /// reads every log each time, and seldom. Returns the pause to take.
    #[boxed]
    pub(super) async fn watch_logs(
        &self,
        listener: &mut Listener,
        has_listened: bool,
    ) -> Result<Duration> {
        if !has_listened {
            self.listen(listener).await?;
        }
        let began = self.now();
        let last = listener.watch_until.is_some_and(|until| began >= until);
        let devices = self.with(State::headcount);
        let is_large = devices > SMALL_SPACE_DEVICES;
        if last || is_large || listener.swept_at.is_none_or(|at| began >= at + SWEEP_PAUSE) {
            if self.sweep_alone(listener).await? {
                listener.watch_until = None;
            }
        } else {
            self.leases.hold_epoch().await?;
            let hot = self.hot_logs(&listener.named, HOT_FOR[0], listener.drained);
            self.space
                .scan(hot.into_iter().map(|(log, _)| log).collect(), Need::Peek(self.reach.turn()))
                .await?;
        }
        Ok(if is_large {
            own_sweep_pause(devices, self.news_delay() + pace::tail(self.reach.mean_latency()) / 2)
        } else {
            DIRECT_PAUSE
        })
    }

    /// Reads every log that may still grow, and returns whether that ends the watch. Where reads are
    /// cheap it takes in the drained ones too, which a device on a slow link may have added to.
    #[boxed]
    pub(super) async fn sweep_alone(&self, listener: &mut Listener) -> Result<bool> {
        let began = self.now();
        let is_cheap = self.with(State::headcount) <= SMALL_SPACE_DEVICES && !listener.is_thrifty();
        let drained = listener.drained.filter(|_| !is_cheap);
        // Only a copy of this device could add to its log, and each of its own writes looks for one.
        let skips_own = listener.is_thrifty() && self.space.is_caught_up();
        let wanted = |state: &State| {
            let mut logs = state.logs_to_sweep(drained);
            logs.retain(|(_, device)| !skips_own || *device != self.space.me);
            logs
        };
        let first = self.with(wanted);
        let scan = self.space.scan(first.clone(), Need::Quorum);
        if listener.is_thrifty() {
            // A look that came first could lapse before anything was found, and be needed again.
            scan.await?;
            self.leases.hold_epoch_for(Duration::ZERO).await?;
        } else {
            let (lease, scanned) = tokio::join!(biased; self.leases.hold_epoch(), scan);
            lease.and(scanned)?;
        }
        self.space.scan_all(|state| &wanted(state) - &first, Need::Quorum).await?;
        self.swept(listener, began)
    }
}
