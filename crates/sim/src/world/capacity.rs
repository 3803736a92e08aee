//! A bottleneck that every request passes, such as one machine's processors or one uplink.

use std::time::Duration;

use super::World;

#[derive(Default)]
pub(super) struct Capacity {
    /// How long each request holds the bottleneck.
    cost: Duration,
    /// When the requests sent so far will have passed it.
    free_at: Duration,
}

impl World {
    /// From now on, lets this many requests a second through. The rest queue, in order of sending.
    pub fn limit_requests(&self, per_second: u32) {
        self.0.capacity.lock().cost = Duration::from_secs(1) / per_second;
    }

    /// Joins the queue, and returns how long a request sent now spends in it.
    pub(super) fn queue_request(&self) -> Duration {
        let (now, mut capacity) = (self.now(), self.0.capacity.lock());
        capacity.free_at = capacity.free_at.max(now) + capacity.cost;
        capacity.free_at - now
    }
}
