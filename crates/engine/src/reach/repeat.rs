//! Sending a small request again while it is slow, so that the slowest of many does not hold a phase.

use cranny_format::StoreId;
use futures::{StreamExt, stream::FuturesUnordered};

use super::Reach;
use crate::Result;

/// The most copies of one request.
const COPIES_MAX: usize = 3;

impl Reach {
    /// The first outcome of `request` to a store. A copy that is given up may still take effect later,
    /// so that must do no harm.
    pub async fn promptly<T, F: Future<Output = Result<T>>>(
        &self,
        store: StoreId,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let (first, mut flight) = (self.now(), FuturesUnordered::from_iter([request()]));
        let mut latest = first;
        loop {
            let outcome = match flight.len() < COPIES_MAX {
                true => self.runtime().timeout(self.patience(), flight.next()).await,
                false => Some(flight.next().await),
            };
            if let Some(outcome) = outcome.flatten() {
                return outcome.inspect(|_| self.with_health(store, |it| it.note_answer(first)));
            }
            // Where requests queue, none overtakes another, and more would only lengthen the queue.
            if self.with_health(store, |health| health.has_overtaken(latest))
                && !self.is_short(store)
            {
                latest = self.now();
                flight.push(request());
            }
        }
    }
}
