//! The bandwidth limit on moves.

use std::{num::NonZeroU64, time::Duration};

use parking_lot::Mutex;

use crate::{Space, tasks::Signal};

pub(super) struct Throttle {
    bytes_per_second: Mutex<Option<NonZeroU64>>,
    /// When the limit will have paid for everything let through so far.
    paid_at: Signal<Duration>,
    /// Lets waiters through in order.
    turn: tokio::sync::Mutex<()>,
    /// Lets only one new copy at a time wait for a turn.
    entrance: tokio::sync::Mutex<()>,
}

impl Default for Throttle {
    fn default() -> Self {
        let (bytes_per_second, turn, entrance) = Default::default();
        Self { bytes_per_second, paid_at: Signal::new(Duration::ZERO), turn, entrance }
    }
}

impl Throttle {
    fn cost(&self, bytes: u64) -> Option<Duration> {
        let rate = (*self.bytes_per_second.lock())?;
        Some(Duration::from_secs_f64(bytes as f64 / rate.get() as f64))
    }
}

impl Space {
    /// Limits the bytes a second that this device sends and receives to move old data, both ways
    /// together. Saves and fetches are not limited.
    pub fn limit_moves(&self, bytes_per_second: Option<NonZeroU64>) {
        let throttle = &self.freight.throttle;
        *throttle.bytes_per_second.lock() = bytes_per_second;
        throttle.paid_at.change(|paid_at| *paid_at = Duration::ZERO);
    }

    /// Waits until a move may use `bytes` more.
    #[boxed]
    pub(crate) async fn spend_on_move(&self, bytes: u64) {
        let _entrance = self.freight.throttle.entrance.lock().await;
        self.spend_on_proof(bytes).await
    }

    /// The same for reading a copy back. That goes first, or all would be copied before any is deleted.
    #[boxed]
    pub(super) async fn spend_on_proof(&self, bytes: u64) {
        let throttle = &self.freight.throttle;
        let _turn = throttle.turn.lock().await;
        loop {
            let paid_at = throttle.paid_at.get();
            let wait = paid_at.saturating_sub(self.now());
            if wait.is_zero() {
                break;
            }
            self.clock().timeout(wait, throttle.paid_at.wait_for(|now| *now != paid_at)).await;
        }
        if let Some(cost) = throttle.cost(bytes) {
            throttle.paid_at.change(|paid_at| *paid_at = self.now() + cost);
        }
    }

    /// Gives back bytes that were not used after all.
    pub(crate) fn refund_move(&self, bytes: u64) {
        let throttle = &self.freight.throttle;
        if let Some(cost) = throttle.cost(bytes) {
            throttle.paid_at.change(|paid_at| *paid_at = paid_at.saturating_sub(cost));
        }
    }
}
