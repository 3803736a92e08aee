//! Finding news by polling every head. It costs each device a request for every other device.

use std::time::Duration;

use cranny_format::manifest::Manifest;

use crate::{Result, Space, logs::EpochLease, reach::Need, state::State, upkeep::Next};

/// The pause between polls in a space of one device, and what each further device adds to it.
const POLL_PAUSE: Duration = Duration::from_millis(500);
const POLL_PAUSE_PER_DEVICE: Duration = Duration::from_millis(50);
/// The longest pause that leaves room for the 30 s promise.
const POLL_PAUSE_MAX: Duration = Duration::from_secs(15);

impl Space {
    /// Reads every log once.
    pub(crate) async fn poll_news(&self) -> Result<Next> {
        self.catch_up_once().await?;
        let devices = self.with(|state| state.roster.devices.len()) as u32;
        self.clock()
            .sleep((POLL_PAUSE + POLL_PAUSE_PER_DEVICE * devices).min(POLL_PAUSE_MAX))
            .await;
        let began = self.now();
        self.hold_epoch().await?;
        self.read_closings().await?;
        self.scan_all(State::open_logs, Need::Quorum).await?;
        self.mark_covered(began.saturating_sub(self.staleness())).map(|()| Next::Again)
    }

    /// Puts a manifest so that readers notice it. Readers that poll need no help.
    pub(crate) async fn announced<T>(
        &self,
        _lease: &EpochLease,
        _manifest: &Manifest,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        put.await
    }
}
