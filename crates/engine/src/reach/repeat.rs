//! Sending a small request again while it is slow, so that the slowest of many does not hold a phase.

use std::time::Duration;

use cranny_format::StoreId;
use futures::{StreamExt, stream::FuturesUnordered};

use super::{Named, Reach};
use crate::{Result, Traffic};

/// The most copies of one request.
const COPIES_MAX: usize = 3;
/// An answer that takes this much longer than two of the quickest round trips has met a queue.
const QUEUE_TIME_MIN: Duration = Duration::from_millis(250);

impl Reach {
    /// Whether a store answers a look at `name` with no queue on the way. A request to it that has
    /// long been waiting is then likely to be lost.
    #[boxed]
    pub async fn answers_at_once(&self, store: StoreId, name: impl Named) -> bool {
        if self.is_short(store) || self.hold_lease().await.is_err() {
            return false;
        }
        let quick = 2 * self.quickest_round_trip().min(self.lease_length()) + QUEUE_TIME_MIN;
        let look = self.holds(store, name, Traffic::Control);
        self.runtime().timeout(quick, look).await.is_some_and(|look| look.is_ok())
    }

    /// The first outcome of `request` to a store. A copy that is given up may still take effect later,
    /// so that must do no harm.
    pub async fn promptly<T, F: Future<Output = Result<T>>>(
        &self,
        store: StoreId,
        request: impl Fn() -> F,
    ) -> Result<T> {
        self.race_copies(store, request).await.0
    }

    /// The first outcome of `request` to a store, and the copies of it that are still on their way.
    pub(super) async fn race_copies<T, F: Future<Output = Result<T>>>(
        &self,
        store: StoreId,
        request: impl Fn() -> F,
    ) -> (Result<T>, FuturesUnordered<F>) {
        let (first, mut flight) = (self.now(), FuturesUnordered::from_iter([request()]));
        let (mut latest, refusals) = (first, self.refusals(store));
        loop {
            let outcome = match flight.len() < COPIES_MAX {
                true => self.runtime().timeout(self.patience(), flight.next()).await,
                false => Some(flight.next().await),
            };
            if let Some(outcome) = outcome.flatten() {
                let note = |_: &T| self.with_health(store, |it| it.note_answer(first, self.now()));
                return (outcome.inspect(note), flight);
            }
            // Where requests queue, none overtakes another, and more would only lengthen the queue.
            let (now, patience) = (self.now(), self.patience());
            if self.with_health(store, |health| health.has_left_behind(latest, now, patience))
                && !self.is_short(store)
                // One that was turned away is not lost, and a copy would take its next turn.
                && self.refusals(store) == refusals
            {
                latest = self.now();
                flight.push(request());
            }
        }
    }
}
