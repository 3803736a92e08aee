//! Decides when a request may go to a store: concurrency windows, a rate limit, and pauses.

use std::{pin::pin, time::Duration};

use cranny_engine::{StoreError, StoreErrorKind, Traffic};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

use crate::trouble::timed_out;

/// A window's first size. It doubles with each round trip until the store shows strain.
const WINDOW_START: usize = 64;

/// Transfers from this size up have windows of their own, which follow the link's speed.
const LARGE_BYTES_MIN: usize = 256 << 10;

/// The first size of those windows. A hundred large transfers on a slow link starve one another,
/// and all fail before any ends.
const LARGE_WINDOW_START: usize = 4;

/// A large transfer this quick shows room for many more, and adds [`QUICK_GROWTH`] slots.
const QUICK_TIME_MAX: Duration = Duration::from_millis(500);
const QUICK_GROWTH: usize = 32;

/// The largest window. It bounds the connections that one device opens to one store.
const WINDOW_MAX: usize = 256;

/// A transfer this slow is queueing somewhere, and would delay leases on the same link.
const TRANSFER_TIME_MAX: Duration = Duration::from_secs(8);

/// How long a request queues behind others that time out. Behind slow ones it waits its turn.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(60);

/// The longest `Retry-After` that is obeyed. A wrong one must not silence a store for good.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// How much of a rate limit may be spent at once.
const BURST: Duration = Duration::from_millis(250);

/// The pace of one device's requests to one store.
pub(crate) struct Pacer {
    /// One for each kind of traffic, so that none waits for another's slots.
    windows: [Window; 4],
    /// For large transfers of content, and for large moves.
    large_windows: [Window; 2],
    interval: Option<Duration>,
    clock: Mutex<Clock>,
}

struct Clock {
    /// The end of the pause that the store asked for.
    resume_at: Instant,
    /// When the rate limit will have paid for all control requests so far, and for all requests.
    paid_at: [Instant; 2],
}

/// A limit on concurrent requests that grows while they succeed, and halves when they do not.
struct Window {
    /// The size to which it recovers even when it is not full.
    start: usize,
    slots: Semaphore,
    state: Mutex<WindowState>,
}

struct WindowState {
    size: usize,
    /// Slots in use that will not be returned, because the window has shrunk.
    excess: usize,
    /// Successes since it last grew.
    successes: usize,
    shrunk_at: Option<Instant>,
    /// Whether a request has timed out since the last answer.
    is_stuck: bool,
}

/// Permission to send one request.
pub(crate) struct Slot<'a> {
    window: &'a Window,
    taken_at: Instant,
    was_crowded: bool,
}

/// A slot that a window has beyond its size.
pub(crate) struct Loan<'a>(&'a Window);

impl Pacer {
    pub fn new(rate: Option<u32>) -> Self {
        let now = Instant::now();
        Self {
            windows: std::array::from_fn(|_| Window::new(WINDOW_START)),
            large_windows: std::array::from_fn(|_| Window::new(LARGE_WINDOW_START)),
            interval: rate.map(|rate| Duration::from_secs(1) / rate),
            clock: Mutex::new(Clock { resume_at: now, paid_at: [now; 2] }),
        }
    }

    /// Waits for the turn of a request that may move `bytes`. It fails at once if the store is
    /// paused beyond `patience`.
    pub async fn admit(
        &self,
        traffic: Traffic,
        bytes: usize,
        patience: Duration,
    ) -> Result<Slot<'_>, StoreError> {
        let window = match traffic {
            Traffic::Content if bytes >= LARGE_BYTES_MIN => &self.large_windows[0],
            Traffic::Move if bytes >= LARGE_BYTES_MIN => &self.large_windows[1],
            _ => &self.windows[traffic as usize],
        };
        let mut slot = window.enter().await?;
        while let Some(until) = self.turn(traffic, patience)? {
            sleep_until(until).await;
        }
        slot.taken_at = Instant::now();
        Ok(slot)
    }

    /// Sends nothing for `duration`, as the store asked.
    pub fn pause(&self, duration: Duration) {
        let mut clock = self.clock.lock();
        clock.resume_at = clock.resume_at.max(Instant::now() + duration.min(PAUSE_MAX));
    }

    /// Takes a turn, or says when to ask again.
    fn turn(&self, traffic: Traffic, patience: Duration) -> Result<Option<Instant>, StoreError> {
        let (now, mut clock) = (Instant::now(), self.clock.lock());
        let pause = clock.resume_at - now;
        if pause > patience {
            let message = format!("it asked for a pause, which ends in {} s", pause.as_secs());
            return Err(StoreError { kind: StoreErrorKind::Throttled, message });
        }
        if !pause.is_zero() {
            // Without jitter, every paused device would come back in the same instant.
            return Ok(Some(clock.resume_at + jitter(pause / 4)));
        }
        let Some(interval) = self.interval else { return Ok(None) };
        // Control requests answer only to their own spending. The rest get what is left over.
        let accounts = &mut clock.paid_at[usize::from(traffic > Traffic::Control)..];
        if accounts[0] > now + BURST {
            return Ok(Some(accounts[0] - BURST));
        }
        accounts.iter_mut().for_each(|paid_at| *paid_at = now.max(*paid_at) + interval);
        Ok(None)
    }
}

impl Window {
    fn new(start: usize) -> Self {
        let state =
            WindowState { size: start, excess: 0, successes: 0, shrunk_at: None, is_stuck: false };
        Self { start, slots: Semaphore::new(start), state: Mutex::new(state) }
    }

    async fn enter(&self) -> Result<Slot<'_>, StoreError> {
        let mut acquire = pin!(self.slots.acquire());
        loop {
            match timeout(QUEUE_TIME_MAX, &mut acquire).await {
                Ok(permit) => break permit.expect("the semaphore is never closed").forget(),
                Err(_) if self.state.lock().is_stuck => return Err(timed_out()),
                Err(_) => {}
            }
        }
        let was_crowded = self.slots.available_permits() < LARGE_WINDOW_START;
        Ok(Slot { window: self, taken_at: Instant::now(), was_crowded })
    }

    fn release(&self, state: &mut WindowState) {
        match state.excess.checked_sub(1) {
            Some(excess) => state.excess = excess,
            None => self.slots.add_permits(1),
        }
    }
}

impl Slot<'_> {
    /// How long the request has taken.
    pub fn elapsed(&self) -> Duration {
        self.taken_at.elapsed()
    }

    /// Lets one more request in, until the result is dropped.
    pub fn lend(&self) -> Loan<'_> {
        self.window.release(&mut self.window.state.lock());
        Loan(self.window)
    }

    /// Notes that the store answered, and that `bytes` were moved.
    pub fn succeed(self, bytes: usize) {
        self.window.state.lock().is_stuck = false;
        if self.elapsed() > TRANSFER_TIME_MAX {
            return self.strain();
        }
        let mut state = self.window.state.lock();
        state.successes += 1;
        let is_due = state.shrunk_at.is_none() || state.successes >= state.size.min(8);
        let is_quick = bytes >= LARGE_BYTES_MIN && self.elapsed() < QUICK_TIME_MAX;
        let growth =
            if is_quick && state.shrunk_at.is_none() { QUICK_GROWTH } else { is_due.into() };
        let most = if self.was_crowded { WINDOW_MAX } else { self.window.start };
        for _ in 0..growth.min(most.saturating_sub(state.size)) {
            (state.size, state.successes) = (state.size + 1, 0);
            self.window.release(&mut state);
        }
    }

    /// Notes that the store did not answer in time.
    pub fn time_out(self, traffic: Traffic) {
        self.window.state.lock().is_stuck = true;
        // Small requests time out in an outage, not from crowding, and are all wanted when it ends.
        if traffic > Traffic::Control {
            self.strain();
        }
    }

    /// Notes that the store or the link is overloaded.
    pub fn strain(self) {
        let mut state = self.window.state.lock();
        // Requests that were already in flight report the same overload.
        if state.shrunk_at.is_none_or(|shrunk_at| shrunk_at < self.taken_at) {
            let cut = (state.size / 2).min(state.size - 2);
            state.size -= cut;
            state.excess += cut - self.window.slots.forget_permits(cut);
            (state.successes, state.shrunk_at) = (0, Some(Instant::now()));
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.window.release(&mut self.window.state.lock());
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.excess += 1 - self.0.slots.forget_permits(1);
    }
}

/// A random time up to `most`.
pub(crate) fn jitter(most: Duration) -> Duration {
    most.mul_f64(rand::random())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(5);

    fn fill(pacer: &Pacer, traffic: Traffic) -> Vec<Slot<'_>> {
        fill_with(pacer, traffic, 0)
    }

    fn fill_with(pacer: &Pacer, traffic: Traffic, bytes: usize) -> Vec<Slot<'_>> {
        let admit =
            || tokio::task::unconstrained(pacer.admit(traffic, bytes, PATIENCE)).now_or_never();
        std::iter::from_fn(admit).map(Result::unwrap).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn control_passes_full_windows_and_a_spent_rate_limit() {
        for rate in [None, Some(20)] {
            let pacer = Pacer::new(rate);
            let _bulk = (fill(&pacer, Traffic::Content), fill(&pacer, Traffic::Move));
            assert!(!fill(&pacer, Traffic::Control).is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_passes_suspended_control_requests() {
        let pacer = Pacer::new(None);
        let _suspended = fill(&pacer, Traffic::Control);
        assert!(!fill(&pacer, Traffic::Lease).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn one_overload_halves_the_window_once_and_successes_widen_it() {
        let pacer = Pacer::new(None);
        fill(&pacer, Traffic::Content).into_iter().for_each(Slot::strain);
        assert_eq!(fill(&pacer, Traffic::Content).len(), WINDOW_START / 2);
        for _ in 0..40 {
            fill(&pacer, Traffic::Content).into_iter().for_each(|slot| slot.succeed(0));
        }
        assert!(fill(&pacer, Traffic::Content).len() > WINDOW_START);
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_outwaits_slow_requests_but_not_stuck_ones() {
        let pacer = Pacer::new(None);
        let mut slots = fill(&pacer, Traffic::Content);
        let mut queued = pin!(pacer.admit(Traffic::Content, 0, PATIENCE));
        assert!(timeout(QUEUE_TIME_MAX * 10, &mut queued).await.is_err());
        slots.pop().unwrap().time_out(Traffic::Content);
        assert_eq!(queued.await.err(), Some(timed_out()));
    }

    #[tokio::test(start_paused = true)]
    async fn large_transfers_multiply_only_on_a_link_that_carries_them() {
        for (time, expected) in [(Duration::from_millis(100), 132), (Duration::from_secs(60), 2)] {
            let pacer = Pacer::new(None);
            let first = fill_with(&pacer, Traffic::Content, 4 << 20);
            assert_eq!(first.len(), LARGE_WINDOW_START);
            tokio::time::advance(time).await;
            first.into_iter().for_each(|slot| slot.succeed(4 << 20));
            assert_eq!(fill_with(&pacer, Traffic::Content, 4 << 20).len(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_limit_holds() {
        let (pacer, start) = (Pacer::new(Some(100)), Instant::now());
        for _ in 0..1000 {
            pacer.admit(Traffic::Content, 0, PATIENCE).await.unwrap();
        }
        assert_eq!((start.elapsed() + BURST).as_secs_f64().round(), 10.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_pause_is_waited_out_and_a_long_one_fails_at_once() {
        let (pacer, start) = (Pacer::new(None), Instant::now());
        pacer.pause(PATIENCE / 2);
        pacer.admit(Traffic::Control, 0, PATIENCE).await.unwrap();
        assert!(start.elapsed() >= PATIENCE / 2);
        pacer.pause(PATIENCE * 2);
        let refused = pacer.admit(Traffic::Control, 0, PATIENCE).now_or_never().unwrap();
        assert_eq!(refused.err().unwrap().kind, StoreErrorKind::Throttled);
    }
}
