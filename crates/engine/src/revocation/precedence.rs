//! Holding other work back while a cut-off needs the requests.

use std::time::Duration;

use cranny_format::DeviceId;

use crate::{Space, state::State};

/// The longest, beyond S, that a step of other work waits for a cut-off, and how often it looks.
const YIELD_MAX: Duration = Duration::from_secs(12);
const YIELD_STEP: Duration = Duration::from_millis(250);

impl State {
    /// The devices that this one is to cut off, and that can still open their pickups.
    pub fn uncut(&self) -> impl Iterator<Item = DeviceId> {
        self.cuts_owed().into_iter().filter(|device| !self.cut_reaches(*device, |cut| cut.quorum))
    }
}

impl Space {
    /// Leaves a scarce allowance of requests to a cut-off that this device is making. Each refusal
    /// pauses all of a device's requests, so ranking them is not enough.
    #[boxed]
    pub(crate) async fn yield_to_cut_offs(&self) {
        let is_cutting = |state: &State| state.uncut().next().is_some();
        let until = self.now() + self.staleness() + YIELD_MAX;
        while (self.news.shares_sweeps() || self.reach.are_homes_short())
            && self.now() < until
            && self.with(is_cutting)
        {
            self.clock().sleep(YIELD_STEP).await;
        }
    }
}
