//! Sending a small request again while it is slow, so that the slowest of many does not hold a phase.

use futures::{StreamExt, stream::FuturesUnordered};

use super::Reach;
use crate::Result;

/// The most copies of one request.
const COPIES_MAX: u32 = 3;

impl Reach {
    /// The first outcome of `request`. A copy that is given up may still take effect later, so that
    /// must do no harm.
    pub async fn promptly<T, F: Future<Output = Result<T>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let mut flight = FuturesUnordered::from_iter([request()]);
        for copies in 1..COPIES_MAX {
            if let Some(outcome) =
                self.runtime().timeout(self.patience() * copies, flight.next()).await
            {
                return outcome.expect("a copy is on its way");
            }
            // Where requests queue, more of them only lengthen the queue.
            if self.time_queued() < self.lease_length() / 2 {
                flight.push(request());
            }
        }
        flight.next().await.expect("a copy is on its way")
    }
}
