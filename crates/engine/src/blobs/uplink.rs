//! Keeps no more blobs on their way up than the link carries in a few seconds.
//!
//! More would only queue. They would hold up a revocation's own requests, and all be sent again if
//! the keys changed meanwhile.

use std::{sync::Arc, time::Duration};

use crate::tasks::Signal;

/// The bytes that may be on their way before any has arrived, and at the least.
const WINDOW_BYTES_MIN: u64 = 8 << 20;
/// More than the transfers' memory allows anyway.
const WINDOW_BYTES_MAX: u64 = 256 << 20;
/// While blobs arrive this quickly, the window grows up to fourfold with each round of them.
const QUICK: Duration = Duration::from_secs(1);
/// It shrinks once they take longer than this, and twice as long as they do with no queue.
const SLOW: Duration = Duration::from_secs(2);

/// What all of a space's uploads share.
pub(super) struct Uplink {
    flow: Arc<Signal<Flow>>,
    /// The turn to put a piece again. There is one, as the first put may only be slow.
    pub repeat: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
struct Flow {
    window: u64,
    in_flight: u64,
    /// The least seconds that a byte has taken.
    pace: f64,
}

/// One transfer's turns. It may always have one blob on its way, so that none waits for another.
#[derive(Default)]
pub(super) struct Lane {
    turn: tokio::sync::Mutex<()>,
    /// Each of its blobs on their way holds a reference.
    passes: Arc<()>,
}

/// Room for one blob, which is given back when this is dropped.
pub(super) struct Pass {
    flow: Arc<Signal<Flow>>,
    bytes: u64,
    /// The bytes that were on their way once it had set out, its own included.
    queue: u64,
    lane: Option<Arc<()>>,
}

impl Default for Uplink {
    fn default() -> Self {
        let flow = Flow { window: WINDOW_BYTES_MIN, in_flight: 0, pace: f64::INFINITY };
        Self { flow: Arc::new(Signal::new(flow)), repeat: Arc::default() }
    }
}

impl Uplink {
    #[boxed]
    pub async fn admit(&self, lane: &Lane, bytes: u64) -> Pass {
        let _turn = lane.turn.lock().await;
        let is_idle = || Arc::strong_count(&lane.passes) == 1;
        self.flow.wait_for(|flow| is_idle() || flow.in_flight + bytes <= flow.window).await;
        self.flow.change(|flow| flow.in_flight += bytes);
        let queue = self.flow.get().in_flight;
        Pass { flow: self.flow.clone(), bytes, queue, lane: Some(lane.passes.clone()) }
    }
}

impl Pass {
    /// Notes how long the blob took to arrive.
    pub fn arrived(self, took: Duration) {
        self.flow.change(|flow| flow.adapt(self.bytes, self.queue, took));
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.lane = None;
        self.flow.change(|flow| flow.in_flight -= self.bytes);
    }
}

impl Flow {
    fn adapt(&mut self, bytes: u64, queue: u64, took: Duration) {
        let pace = took.as_secs_f64() / bytes.max(1) as f64;
        let is_queueing = took > SLOW && pace > 2.0 * self.pace;
        // With the least window, a slower blob shows a slower link.
        let is_new_link = is_queueing && self.window == WINDOW_BYTES_MIN;
        self.pace = if is_new_link { self.pace * 1.25 } else { self.pace.min(pace) };
        // Blobs that set out early arrive quickly however long the queue behind them has grown.
        let carried = (queue as f64 * SLOW.div_duration_f64(took)) as u64;
        let window = match (is_queueing, self.in_flight >= self.window / 2) {
            (true, _) => self.window.saturating_sub(bytes),
            (false, true) if took < QUICK => carried.clamp(self.window, self.window + 3 * bytes),
            (false, true) => self.window + bytes / 2,
            // A window that is not in use proves nothing.
            (false, false) => self.window,
        };
        self.window = window.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOB: u64 = 4 << 20;

    /// The window after each of a long upload's blobs, if `took` gives the seconds for one of so
    /// many bytes in flight.
    fn windows(took: impl Fn(f64) -> f64) -> Vec<u64> {
        let mut flow = Uplink::default().flow.get();
        let step = |_| {
            flow.in_flight = flow.window;
            flow.adapt(BLOB, flow.window, Duration::from_secs_f64(took(flow.window as f64)));
            flow.window
        };
        (0..200).map(step).collect()
    }

    #[test]
    fn a_fast_link_is_filled_within_a_few_rounds() {
        assert!(windows(|bytes| 0.05 + bytes / 1e9)[14] >= 176 << 20);
    }

    #[test]
    fn a_slow_link_never_has_more_than_a_few_blobs_on_it() {
        assert!(windows(|bytes| bytes / 1e6).iter().all(|window| *window <= 5 * BLOB));
    }

    #[test]
    fn many_slow_connections_that_do_not_hinder_each_other_are_all_used() {
        assert_eq!(windows(|_| 20.0).last(), Some(&WINDOW_BYTES_MAX));
    }
}
