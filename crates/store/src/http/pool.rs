//! Idle connections to one origin.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use cranny_env::StoreError;
use futures::{TryFutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

use super::{connection::Connection, crowding::Crowding};
use crate::{
    descriptors::{Budget, Descriptor},
    trouble::{STALL_MAX, timed_out},
};

/// How long a connection is kept. Common servers close theirs after 60 to 75 seconds.
const IDLE_MAX: Duration = Duration::from_secs(50);

/// How many are kept that long: enough for a lease and a poll at once.
const KEPT: usize = 2;

/// How many are kept between the polls of an active space, and for how long.
const KEPT_BRIEFLY: usize = 6;
const BRIEF_IDLE_MAX: Duration = Duration::from_secs(5);

/// A device with more idle connections than this, to all its stores, keeps none for long. Files lie
/// on any of a hundred stores, and few of those are asked twice in a minute.
const KEPT_BY_DEVICE: usize = 12;

/// How long the rest are kept. Bursts from thousands of devices must not pin a store's descriptors.
const SURPLUS_IDLE_MAX: Duration = Duration::from_secs(1);

/// One that was slow to open is kept for this many times as long as that took, if that is longer.
const IDLE_PER_DIAL: u32 = 10;

/// How many connections may go on opening, or reading a reply, after their request has left. Each
/// costs round trips, and the next request will want it. But a store that is silent or overloaded
/// frees none, and no window counts these.
const ORPHANS_MAX: usize = 8;

/// How long a request waits for a connection of a host that takes no more, while none of them brings an answer.
const TURN_PATIENCE: Duration = Duration::from_secs(2);

type Dial = BoxFuture<'static, Result<Box<Connection>, StoreError>>;

/// Counts the idle connections of all of one device's pools, and bounds those that serve no request.
#[derive(Clone, Default)]
pub(super) struct Tally(Arc<AtomicUsize>, Budget);

#[derive(Default)]
pub(super) struct Pool {
    tally: Tally,
    state: Mutex<State>,
    freed: Notify,
    orphans: AtomicUsize,
    pub crowding: Arc<Crowding>,
}

/// A connection that is being opened. Dropped early, it finishes opening and joins the pool.
struct Opening<'a>(Option<Dial>, &'a Arc<Pool>);

#[derive(Default)]
struct State {
    /// Oldest first.
    idle: VecDeque<(Idling, Box<Connection>)>,
    is_watched: bool,
    /// When a connection was last asked for.
    asked_at: Option<Instant>,
    /// Whether the latest pause between requests outlasted [`BRIEF_IDLE_MAX`]. The next is likely to as well.
    is_seldom_used: bool,
}

/// Since when a connection is idle. It is in the tally for as long as this lives.
struct Idling {
    since: Instant,
    all: Tally,
    _descriptor: Descriptor,
}

impl Pool {
    pub fn new(tally: Tally) -> Arc<Self> {
        Arc::new(Self { tally, ..Self::default() })
    }

    /// An idle connection, or else whichever comes first: a new one, or one that is freed.
    pub async fn get(
        self: &Arc<Self>,
        dial: impl Fn() -> Dial,
    ) -> Result<Box<Connection>, StoreError> {
        self.state.lock().note_request(Instant::now());
        if let Some(connection) = self.take_while(|| self.crowding.is_full()).await {
            return Ok(connection);
        }
        let mut opening = Opening(Some(dial()), self);
        loop {
            tokio::select! {
                biased;
                opened = opening.0.as_mut().expect("it is set until it ends") => {
                    opening.0 = None;
                    return match opened {
                        Err(error) if error != timed_out() && self.crowding.note_refusal() => self.take_freed().await.ok_or(error),
                        opened => opened,
                    };
                }
                () = self.freed.notified() => if let Some(connection) = self.take() {
                    return Ok(connection);
                },
            }
        }
    }

    /// The next connection that is freed, if any is soon.
    pub async fn take_freed(&self) -> Option<Box<Connection>> {
        self.take_while(|| !self.crowding.is_empty()).await
    }

    /// An idle connection. It waits for one while `waits` holds, and the others bring answers.
    async fn take_while(&self, waits: impl Fn() -> bool) -> Option<Box<Connection>> {
        let began = Instant::now();
        loop {
            let changed = self.crowding.changed.notified();
            let (connection, headway) =
                (self.take(), self.crowding.served_at().map_or(began, |at| at.max(began)));
            let deadline = (headway + TURN_PATIENCE).min(began + STALL_MAX);
            if connection.is_some() || !waits() || Instant::now() >= deadline {
                return connection;
            }
            let _ = timeout_at(deadline, changed).await;
        }
    }

    /// Opens a connection that no request waits for.
    pub fn open_spare(self: &Arc<Self>, dial: Dial) {
        let Some(descriptor) = self.tally.1.try_take() else { return };
        let pool = self.clone();
        tokio::spawn(dial.map_ok(move |connection| pool.keep(connection, descriptor)));
    }

    /// Sees through the work on a connection that its request has left, or else closes it.
    pub fn adopt(self: &Arc<Self>, work: impl Future + Send + 'static) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let Some(descriptor) = self.tally.1.try_take() else { return };
        let adopt = |orphans| (orphans < ORPHANS_MAX).then_some(orphans + 1);
        if self.orphans.fetch_update(Relaxed, Relaxed, adopt).is_ok() {
            let pool = self.clone();
            runtime.spawn(async move {
                work.await;
                drop(descriptor);
                pool.orphans.fetch_sub(1, Relaxed);
            });
        }
    }

    /// The most recently used connection that is still open.
    fn take(&self) -> Option<Box<Connection>> {
        loop {
            let (_, mut connection) = self.state.lock().idle.pop_back()?;
            if connection.is_ready() {
                return Some(connection);
            }
        }
    }

    /// Keeps a connection for the next request, unless the device has too many such.
    pub fn give(self: &Arc<Self>, connection: Box<Connection>) {
        if let Some(descriptor) = self.tally.1.try_take() {
            self.keep(connection, descriptor);
        }
    }

    fn keep(self: &Arc<Self>, connection: Box<Connection>, _descriptor: Descriptor) {
        let mut state = self.state.lock();
        self.tally.0.fetch_add(1, Relaxed);
        let idling = Idling { since: Instant::now(), all: self.tally.clone(), _descriptor };
        state.idle.push_back((idling, connection));
        self.freed.notify_one();
        self.crowding.changed.notify_waiters();
        if !std::mem::replace(&mut state.is_watched, true) {
            tokio::spawn(close_idle(Arc::downgrade(self)));
        }
    }
}

impl State {
    fn note_request(&mut self, now: Instant) {
        let pause = self.asked_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        if pause > SURPLUS_IDLE_MAX {
            self.is_seldom_used = pause > BRIEF_IDLE_MAX;
        }
    }

    /// How long the oldest idle connection is kept, if the device has `all`.
    fn idle_limit(&self, all: usize, dial_time: Duration) -> Duration {
        let least = match self.idle.len() {
            // Thousands of devices in the background would each pin several of a store's descriptors.
            idle if idle > 1 && self.is_seldom_used => SURPLUS_IDLE_MAX,
            ..=KEPT if all <= KEPT_BY_DEVICE => IDLE_MAX,
            ..=KEPT_BRIEFLY => BRIEF_IDLE_MAX,
            _ => SURPLUS_IDLE_MAX,
        };
        (dial_time * IDLE_PER_DIAL).clamp(least, IDLE_MAX)
    }
}

impl Drop for Idling {
    fn drop(&mut self) {
        self.all.0.fetch_sub(1, Relaxed);
    }
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        let Some(dial) = self.0.take() else { return };
        let pool = self.1.clone();
        self.1.adopt(dial.map_ok(move |connection| pool.give(connection)));
    }
}

/// Closes connections as they expire, and ends with the last, so an unused pool costs nothing.
async fn close_idle(pool: Weak<Pool>) {
    loop {
        tokio::time::sleep(SURPLUS_IDLE_MAX).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut state = pool.state.lock();
        while let Some((Idling { since, all, .. }, connection)) = state.idle.front()
            && since.elapsed() > state.idle_limit(all.0.load(Relaxed), connection.dial_time)
        {
            state.idle.pop_front();
        }
        if state.idle.is_empty() {
            (state.idle, state.is_watched) = (VecDeque::new(), false);
            return;
        }
    }
}
