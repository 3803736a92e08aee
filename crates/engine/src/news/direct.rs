//! Watching the logs directly, as every device in a small space does, and any that cannot wait
//! for relays.

use std::time::Duration;

use super::{
    Listener,
    pace::{DIRECT_PAUSE, HOT_FOR, SWEEP_PAUSE, own_sweep_pause},
};
use crate::{
    Result, Space,
    reach::Need,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

impl Space {
    /// Reads the logs of recent writers, and now and then every log. Outside a small space it
    /// reads every log each time, and seldom. Returns the pause to take.
    pub(super) async fn watch_logs(&self, listener: &mut Listener) -> Result<Duration> {
        let began = self.now();
        self.hold_epoch().await?;
        let last = listener.watch_until.is_some_and(|until| began >= until);
        let devices = self.with(State::headcount);
        let is_large = devices > SMALL_SPACE_DEVICES;
        if last || is_large || listener.swept_at.is_none_or(|at| began >= at + SWEEP_PAUSE) {
            self.scan_all(State::open_logs, Need::Quorum).await?;
            if self.swept(listener, began)? {
                listener.watch_until = None;
            }
        } else {
            self.scan(self.hot_logs(listener, HOT_FOR[0]), Need::Peek(self.reach.turn())).await?;
        }
        Ok(if is_large { own_sweep_pause(devices, self.news_delay()) } else { DIRECT_PAUSE })
    }
}
