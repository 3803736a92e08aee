//! The requests that one account may send, and the order in which they are spent.
//!
//! Providers count requests for each account, so every store and every space on one shares this.

mod pressure;
mod served;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use cranny_env::{StoreError, StoreErrorKind, Urgency};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use self::pressure::Pressure;

/// A store that asks for no longer a pause than this is rationing its requests, and is not out.
pub(crate) const BRIEF_PAUSE_MAX: Duration = Duration::from_secs(2);

/// How much of a rate limit may be spent at once.
const BURST: Duration = Duration::from_millis(250);

/// A request that queues this long for the rate limit shows a shortage.
const QUEUE_TIME_USUAL: Duration = Duration::from_millis(500);

/// For each urgency, how far a request puts its kind back in the line. The most urgent takes most of
/// a scarce allowance, and a long upload still leaves a share to the news.
const STRIDES: [u64; 7] = [1, 2, 6, 24, 24, 96, 384];

/// One account's allowance.
#[derive(Default)]
pub(crate) struct Allowance(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// What each request costs under the user's rate limit.
    interval: Duration,
    /// When that limit will have paid for all requests so far.
    paid_at: Option<Instant>,
    lines: [Line; 7],
    /// The place of the line that was served last.
    place: u64,
    is_serving: bool,
    pressure: Pressure,
}

/// The waiting requests of one urgency.
#[derive(Default)]
struct Line {
    waiting: VecDeque<(Instant, oneshot::Sender<()>)>,
    place: u64,
}

impl Allowance {
    /// One whose jitter is drawn from `seed`.
    pub fn seeded(seed: u64) -> Self {
        Self(Mutex::new(Ledger { pressure: Pressure::new(seed), ..Ledger::default() }))
    }

    /// Sends at most `rate` requests a second from now on. Of several limits the lowest holds.
    pub fn limit(&self, rate: u32) {
        let mut ledger = self.0.lock();
        ledger.interval = ledger.interval.max(Duration::from_secs(1) / rate);
    }

    /// What the account's refusals have shown.
    pub fn pressure(&self) -> MappedMutexGuard<'_, Pressure> {
        MutexGuard::map(self.0.lock(), |ledger| &mut ledger.pressure)
    }

    /// Waits for a request's turn under the rate limit.
    #[boxed]
    pub async fn take_turn(self: &Arc<Self>, urgency: Urgency) {
        let Some(turn) = self.0.lock().join(urgency, Instant::now()) else { return };
        if !std::mem::replace(&mut self.0.lock().is_serving, true) {
            tokio::spawn(self.clone().serve());
        }
        // Only the end of the runtime drops a waiter.
        let _ = turn.await;
    }

    /// Waits until the store is ready again. It fails at once if that is further off than `patience`.
    #[boxed]
    pub async fn stay_away(&self, urgency: Urgency, patience: Duration) -> Result<(), StoreError> {
        loop {
            let pause = self.pressure().pause_left();
            if pause > patience {
                let message = format!("it asked for a pause, which ends in {} s", pause.as_secs());
                return Err(StoreError { kind: StoreErrorKind::Throttled, message });
            }
            let Some(wait) = self.pressure().hold_off(urgency) else { return Ok(()) };
            sleep(wait).await;
        }
    }

    /// Hands out turns until nobody waits. It is a task of its own because a get whose lease has
    /// lapsed is not polled, and must not hold up the renewal.
    async fn serve(self: Arc<Self>) {
        loop {
            let next = self.0.lock().serve(Instant::now());
            let Some(next) = next else { return };
            sleep_until(next).await;
        }
    }
}

impl Ledger {
    /// Takes a turn at once, or gets in line for one.
    fn join(&mut self, urgency: Urgency, now: Instant) -> Option<oneshot::Receiver<()>> {
        if !self.is_serving && self.next_turn(now) <= now {
            self.pay(now);
            return None;
        }
        let (sender, turn) = oneshot::channel();
        let line = &mut self.lines[urgency as usize];
        if line.waiting.is_empty() {
            line.place = self.place + STRIDES[urgency as usize];
        }
        line.waiting.push_back((now, sender));
        Some(turn)
    }

    /// Hands out the turns that are due, and says when the next is, if anyone is left waiting.
    fn serve(&mut self, now: Instant) -> Option<Instant> {
        loop {
            let next = self.next_turn(now);
            let lines = self.lines.iter_mut().zip(STRIDES).filter(|it| !it.0.waiting.is_empty());
            let Some((line, stride)) = lines.min_by_key(|(line, _)| line.place) else {
                self.is_serving = false;
                return None;
            };
            if next > now {
                return Some(next);
            }
            let (since, waiter) = line.waiting.pop_front().expect("the line is not empty");
            if waiter.send(()).is_ok() {
                (self.place, line.place) = (line.place, line.place + stride);
                if now - since > QUEUE_TIME_USUAL {
                    self.pressure.note_shortage();
                }
                self.pay(now);
            }
        }
    }

    fn next_turn(&self, now: Instant) -> Instant {
        self.paid_at.map_or(now, |at| now + (at - now).saturating_sub(BURST))
    }

    fn pay(&mut self, now: Instant) {
        self.paid_at = Some(self.paid_at.map_or(now, |at| at.max(now)) + self.interval);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(5);

    fn limited(rate: u32) -> Arc<Allowance> {
        let allowance = Arc::<Allowance>::default();
        allowance.limit(rate);
        allowance
    }

    /// The order in which these requests are let through, if they all wait at once.
    async fn order(requests: impl Iterator<Item = Urgency>) -> Vec<Urgency> {
        let allowance = limited(1);
        allowance.take_turn(Urgency::Save).await;
        let turns = requests.map(|it| allowance.take_turn(it).map(move |()| it));
        FuturesUnordered::from_iter(turns).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn a_scarce_allowance_goes_to_the_most_urgent_first() {
        use Urgency::*;
        let all = [Lease, CutOff, Save, News, Content, Move, Upkeep];
        assert_eq!(order(all.into_iter().rev()).await, all);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_saves_leaves_a_share_to_the_news() {
        let served = order([Urgency::Save; 50].into_iter().chain([Urgency::News])).await;
        assert!(served[..6].contains(&Urgency::News));
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_limit_holds_and_only_a_queue_is_a_shortage() {
        let (allowance, start) = (limited(100), Instant::now());
        for _ in 0..500 {
            allowance.take_turn(Urgency::Content).await;
        }
        assert_eq!(allowance.pressure().shortages(), 0);
        futures::future::join_all((0..500).map(|_| allowance.take_turn(Urgency::News))).await;
        assert_eq!((start.elapsed() + BURST).as_secs_f64().round(), 10.0);
        assert!(allowance.pressure().shortages() > 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_pause_is_waited_out_and_a_long_one_fails_at_once() {
        let (allowance, start) = (Arc::<Allowance>::default(), Instant::now());
        allowance.pressure().pause(PATIENCE / 2);
        allowance.stay_away(Urgency::Save, PATIENCE).await.unwrap();
        assert!(start.elapsed() >= PATIENCE / 2);
        allowance.pressure().pause(PATIENCE * 2);
        let refused = allowance.stay_away(Urgency::Save, PATIENCE).now_or_never().unwrap();
        assert_eq!(refused.unwrap_err().kind, StoreErrorKind::Throttled);
    }

    #[tokio::test(start_paused = true)]
    async fn a_retry_that_comes_as_a_pause_ends_lets_more_urgent_requests_go_first() {
        let (allowance, pause) = (Allowance::default(), Duration::from_secs(1));
        (0..2).for_each(|_| allowance.pressure().note_refusal(Some(pause)));
        allowance.pressure().pause(pause);
        let goes_at = async |urgency, comes_after| {
            sleep(comes_after).await;
            allowance.stay_away(urgency, PATIENCE).await.unwrap();
            Instant::now()
        };
        let (save, retry) =
            tokio::join!(goes_at(Urgency::Save, Duration::ZERO), goes_at(Urgency::Move, pause));
        assert!(save < retry);
    }
}
