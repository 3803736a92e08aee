//! Watching the logs directly, as every device in a small space does.

use std::time::Duration;

use super::{
    Listener,
    pace::{DIRECT_PAUSE, HOT_FOR, SWEEP_PAUSE},
};
use crate::{Result, Space, reach::Need, state::State};

impl Space {
    /// Reads the logs of recent writers, and now and then every log. Returns the pause to take.
    pub(super) async fn watch_logs(&self, listener: &mut Listener) -> Result<Duration> {
        let began = self.now();
        self.hold_epoch().await?;
        let last = listener.watch_until.is_some_and(|until| began >= until);
        if last || listener.swept_at.is_none_or(|at| began >= at + SWEEP_PAUSE) {
            self.scan_all(State::open_logs, Need::Quorum).await?;
            if self.swept(listener, began)? {
                listener.watch_until = None;
            }
        } else {
            self.scan(self.hot_logs(listener, HOT_FOR[0]), Need::Peek(self.reach.turn())).await?;
        }
        Ok(DIRECT_PAUSE)
    }
}
