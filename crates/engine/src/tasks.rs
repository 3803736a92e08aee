//! Small tools for waiting and for running things side by side, all deterministic.

use std::time::Duration;

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::{Result, reach::Reach};

/// When a duty wants to run next.
pub(crate) enum Next {
    Again,
    /// After this long, or sooner if the space changes.
    After(Duration),
    /// When the space changes.
    Idle,
}

impl Next {
    /// Whichever of the two comes first.
    pub fn or_sooner(self, other: Self) -> Self {
        match (self, other) {
            (Self::After(one), Self::After(other)) => Self::After(one.min(other)),
            (Self::Again, _) | (_, Self::Again) => Self::Again,
            (Self::Idle, next) | (next, Self::Idle) => next,
        }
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

type Flight = Shared<oneshot::Receiver<Result<()>>>;

impl SingleFlight {
    /// Waits for the run in progress, or starts one.
    pub fn join(
        &self,
        reach: &Reach,
        start: impl FnOnce() -> BoxFuture<'static, Result<()>>,
    ) -> BoxFuture<'static, Result<()>> {
        let mut slot = self.0.lock();
        // A run that finished with nobody waiting is over too.
        slot.take_if(|flight| flight.clone().now_or_never().is_some());
        let flight = slot.get_or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            let work = start();
            reach.spawn(async move { drop(sender.send(work.await)) });
            receiver.shared()
        });
        let reach = reach.clone();
        flight.clone().map(move |it| it.unwrap_or_else(|_| Err(reach.why_stopped()))).boxed()
    }
}
