//! Idle connections to one origin.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::connection::Connection;

/// How long a connection is kept. Common servers close theirs after 60 to 75 seconds.
const IDLE_MAX: Duration = Duration::from_secs(50);

/// How many are kept that long: enough for a lease and a poll at once.
const KEPT: usize = 2;

/// How long the rest are kept, so that a burst does not pin descriptors on both sides.
const SURPLUS_IDLE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Pool(Mutex<State>);

#[derive(Default)]
struct State {
    /// Oldest first.
    idle: VecDeque<(Instant, Box<Connection>)>,
    is_watched: bool,
}

impl Pool {
    /// The most recently used connection that is still open.
    pub fn take(&self) -> Option<Box<Connection>> {
        loop {
            let (_, mut connection) = self.0.lock().idle.pop_back()?;
            if connection.is_ready() {
                return Some(connection);
            }
        }
    }

    pub fn give(self: &Arc<Self>, connection: Box<Connection>) {
        let mut state = self.0.lock();
        state.idle.push_back((Instant::now(), connection));
        if !std::mem::replace(&mut state.is_watched, true) {
            tokio::spawn(close_idle(Arc::downgrade(self)));
        }
    }
}

/// Closes connections as they expire, and ends with the last, so an unused pool costs nothing.
async fn close_idle(pool: Weak<Pool>) {
    loop {
        tokio::time::sleep(SURPLUS_IDLE_MAX).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut state = pool.0.lock();
        while let Some((since, _)) = state.idle.front()
            && since.elapsed() > if state.idle.len() > KEPT { SURPLUS_IDLE_MAX } else { IDLE_MAX }
        {
            state.idle.pop_front();
        }
        if state.idle.is_empty() {
            *state = State::default();
            return;
        }
    }
}
