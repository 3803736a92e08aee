//! Small tools for waiting and for running things side by side, all deterministic.

use std::time::Duration;

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::sync::{Notify, oneshot};

use crate::{Error, Result, Runtime, reach::Reach};

impl dyn Runtime {
    /// A generator seeded from this runtime.
    pub fn rng(&self) -> StdRng {
        StdRng::from_seed(self.seed())
    }

    /// Finishes once [`Runtime::now`] has reached `moment`.
    #[boxed]
    pub async fn sleep_until(&self, moment: Duration) {
        // Timers may fire a little early by this clock, and safety rests on this clock.
        while let Some(rest) = moment.checked_sub(self.now()).filter(|rest| !rest.is_zero()) {
            self.sleep(rest).await;
        }
    }

    /// Runs `work` for at most `limit`.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = work => Some(result),
            () = self.sleep(limit) => None,
        }
    }

    /// A random fraction of `duration`.
    pub(crate) fn jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng().random())
    }
}

/// Runs futures, at most `limit` at a time, and returns their results as they finished.
pub(crate) fn concurrently<F: Future>(
    limit: usize,
    work: impl IntoIterator<Item = F>,
) -> impl Future<Output = Vec<F::Output>> {
    stream::iter(work.into_iter().collect::<Vec<F>>()).buffer_unordered(limit).collect()
}

/// Like [`concurrently`], but gives up at the first error.
pub(crate) fn try_concurrently<T, F: Future<Output = Result<T>>>(
    limit: usize,
    work: impl IntoIterator<Item = F>,
) -> impl Future<Output = Result<Vec<T>>> {
    use futures::TryStreamExt;
    stream::iter(work.into_iter().collect::<Vec<F>>()).buffer_unordered(limit).try_collect()
}

/// A value whose changes can be waited for. Unlike tokio's `watch`, it wakes waiters in order.
#[derive(Default)]
pub(crate) struct Signal<T> {
    value: Mutex<T>,
    notify: Notify,
}

impl<T: Clone> Signal<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), notify: Notify::new() }
    }

    pub fn get(&self) -> T {
        self.value.lock().clone()
    }

    pub fn change<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.notify.notify_waiters();
        result
    }

    pub async fn wait_for(&self, wanted: impl Fn(&T) -> bool) -> T {
        loop {
            let changed = self.notify.notified();
            let value = self.get();
            if wanted(&value) {
                return value;
            }
            changed.await;
        }
    }
}

/// Lets many callers share one run of a task, which goes on even if they stop waiting.
#[derive(Default)]
pub(crate) struct SingleFlight(Mutex<Option<Flight>>);

type Flight = Shared<BoxFuture<'static, Result<()>>>;

impl SingleFlight {
    /// Waits for the run in progress, or starts one.
    pub fn join(
        &self,
        reach: &Reach,
        start: impl FnOnce() -> BoxFuture<'static, Result<()>>,
    ) -> Flight {
        let mut slot = self.0.lock();
        // A run that finished with nobody waiting is over too.
        if let Some(flight) =
            slot.as_ref().filter(|flight| (*flight).clone().now_or_never().is_none())
        {
            return flight.clone();
        }
        let (sender, receiver) = oneshot::channel();
        let work = start();
        reach.spawn(async move { drop(sender.send(work.await)) });
        let flight = receiver.map(|result| result.unwrap_or(Err(Error::Closed))).boxed().shared();
        slot.insert(flight).clone()
    }
}
