//! The leave that a put needs for every byte that it sends.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;

/// Lets one put send until a moment, which its maker may move. Clones share everything.
///
/// A put can wait long before it goes: in a queue, for a connection, or because its store said to
/// come back later. Its keys may have been revoked by then, and the object would stay behind where a
/// thief can read it. So a store's client [holds](Self::hold) the lease whenever it is about to
/// send. The maker then extends a lease that has run out, or else drops the put.
#[derive(Clone)]
pub struct Lease(Option<Arc<Shared>>);

struct Shared {
    now: Box<dyn Fn() -> Duration + Send + Sync>,
    state: Mutex<State>,
}

struct State {
    until: Duration,
    is_awaited: bool,
    wakers: Vec<Waker>,
}

impl Lease {
    /// For an object that no revocation has to be rid of.
    pub const ENDLESS: Self = Self(None);

    /// A lease that runs out when `now` reaches `until`.
    pub fn new(until: Duration, now: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        let state = Mutex::new(State { until, is_awaited: false, wakers: Vec::new() });
        Self(Some(Arc::new(Shared { now: Box::new(now), state })))
    }

    /// Whether bytes may be sent at this instant.
    pub fn is_valid(&self) -> bool {
        self.0.as_ref().is_none_or(|shared| (shared.now)() < shared.state.lock().until)
    }

    /// Finishes at an instant when bytes may be sent.
    #[boxed]
    pub async fn hold(&self) {
        poll_fn(|context| self.poll_hold(context)).await
    }

    /// [`Self::hold`], for code that polls.
    pub fn poll_hold(&self, context: &mut Context) -> Poll<()> {
        let Some(shared) = &self.0 else { return Poll::Ready(()) };
        let mut state = shared.state.lock();
        if (shared.now)() < state.until {
            return Poll::Ready(());
        }
        if !std::mem::replace(&mut state.is_awaited, true) {
            state.wake_all();
        }
        state.wait(context)
    }

    /// Finishes once the put is waiting for the lease to be extended.
    #[boxed]
    pub async fn awaited(&self) {
        let Some(shared) = &self.0 else { return std::future::pending().await };
        poll_fn(|context| match &mut *shared.state.lock() {
            state if state.is_awaited => Poll::Ready(()),
            state => state.wait(context),
        })
        .await
    }

    /// Moves the lease's end.
    pub fn extend(&self, until: Duration) {
        if let Some(shared) = &self.0 {
            let mut state = shared.state.lock();
            (state.until, state.is_awaited) = (until, false);
            state.wake_all();
        }
    }
}

impl State {
    fn wait(&mut self, context: &Context) -> Poll<()> {
        if !self.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
            self.wakers.push(context.waker().clone());
        }
        Poll::Pending
    }

    fn wake_all(&mut self) {
        self.wakers.drain(..).for_each(Waker::wake);
    }
}
