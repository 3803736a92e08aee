//! The requests that one account may send, and the order in which they are spent.
//!
//! Providers count requests for each account, so every store and every space on one shares this.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use cranny_env::{StoreError, StoreErrorKind, Urgency};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use crate::pacing::jitter;

/// The longest `Retry-After` that is obeyed. A wrong one must not silence a store for good.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// A store that asks for no longer a pause than this is rationing its requests, and is not out.
pub(crate) const BRIEF_PAUSE_MAX: Duration = Duration::from_secs(2);

/// How much of a rate limit may be spent at once.
const BURST: Duration = Duration::from_millis(250);

/// A request that queues this long for the rate limit shows a shortage.
const QUEUE_TIME_USUAL: Duration = Duration::from_millis(500);

/// A refusal shows a shortage if another came within this many answers. Stores also refuse a few
/// requests at random, and slowing down would not help with those.
const REFUSALS_APART_MAX: u32 = 3;

/// Refusals that are no further apart than this belong to one episode.
const EPISODE_GAP: Duration = Duration::from_secs(15);
/// Where an outage begins or ends, answers and refusals may arrive out of order for this long.
const CROSSING_TIME: Duration = Duration::from_secs(1);

/// A store that has served nothing for this long is not merely short of requests.
const IN_SERVICE_FOR: Duration = Duration::from_secs(10);

/// For each urgency, how far a request puts its kind back in the line. The most urgent takes most of
/// a scarce allowance, and a long upload still leaves a share to the news.
const STRIDES: [u64; 7] = [1, 2, 6, 24, 24, 96, 384];

/// For each urgency, about how long its requests stay away after a shortage. Whichever device has the
/// most urgent work is then the first to find the store ready again.
const HOLD_OFFS_MS: [u64; 7] = [0, 10, 80, 300, 300, 1500, 2000];

/// One account's allowance.
#[derive(Default)]
pub(crate) struct Allowance(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// What each request costs under the user's rate limit.
    interval: Duration,
    /// When that limit will have paid for all requests so far.
    paid_at: Option<Instant>,
    /// The end of the pause that the store asked for.
    resume_at: Option<Instant>,
    lines: [Line; 7],
    /// The place of the line that was served last.
    place: u64,
    is_serving: bool,
    answered_at: Option<Instant>,
    answers_since_refusal: Option<u32>,
    refused_at: Option<Instant>,
    /// What the latest refusals have shown, and when the last of them came.
    episode: Option<(Episode, Instant)>,
    shortages: u64,
}

/// A store is rationing its requests if it asks for brief pauses, or serves some between those that it
/// refuses. Until then it may just be out, and devices must not settle in for a shortage.
#[derive(Clone, Copy, PartialEq)]
enum Episode {
    RefusingSince(Instant),
    ServingSince(Instant),
    Rationing,
}

/// The waiting requests of one urgency.
#[derive(Default)]
struct Line {
    waiting: VecDeque<(Instant, oneshot::Sender<()>)>,
    place: u64,
}

impl Allowance {
    /// Sends at most `rate` requests a second from now on. Of several limits the lowest holds.
    pub fn limit(&self, rate: u32) {
        let mut ledger = self.0.lock();
        ledger.interval = ledger.interval.max(Duration::from_secs(1) / rate);
    }

    /// How often the account has run short of requests.
    pub fn shortages(&self) -> u64 {
        self.0.lock().shortages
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
        let refused_at = self.0.lock().last_unready();
        let hold_off = Duration::from_millis(HOLD_OFFS_MS[urgency as usize]);
        if let Some(at) = refused_at.filter(|at| at.elapsed() < hold_off) {
            sleep_until(at + hold_off / 2 + jitter(hold_off)).await;
        }
        while let Some(pause) = self.pause_left(patience)? {
            // Without jitter, every paused device would come back in the same instant.
            sleep(
                pause
                    + hold_off / 2
                    + jitter(hold_off.max(pause.saturating_sub(BRIEF_PAUSE_MAX) / 4)),
            )
            .await;
        }
        Ok(())
    }

    /// Whether the store has lately refused requests in close succession.
    pub fn is_rationed(&self) -> bool {
        self.0.lock().refused_at.is_some_and(|at| at.elapsed() <= EPISODE_GAP)
    }

    /// Whether the store has served a request lately. One that refuses them all is out.
    pub fn is_in_service(&self) -> bool {
        self.0.lock().answered_at.is_some_and(|at| at.elapsed() < IN_SERVICE_FOR)
    }

    /// Notes that the store carried out a request.
    pub fn note_answer(&self) {
        let mut ledger = self.0.lock();
        let now = *ledger.answered_at.insert(Instant::now());
        if let Some((episode, _)) = &mut ledger.episode
            && matches!(*episode, Episode::RefusingSince(at) if now >= at + CROSSING_TIME)
        {
            *episode = Episode::ServingSince(now);
        }
        ledger.answers_since_refusal = ledger.answers_since_refusal.map(|it| it.saturating_add(1));
    }

    /// Notes that the store asked for fewer requests.
    pub fn note_refusal(&self) {
        let (mut ledger, now) = (self.0.lock(), Instant::now());
        let episode = match ledger.episode.filter(|(_, last)| now <= *last + EPISODE_GAP) {
            None => Episode::RefusingSince(now),
            Some((Episode::ServingSince(at), _)) if now >= at + CROSSING_TIME => Episode::Rationing,
            Some((episode, _)) => episode,
        };
        ledger.episode = Some((episode, now));
        if ledger.answers_since_refusal.replace(0).is_some_and(|it| it < REFUSALS_APART_MAX) {
            ledger.refused_at = Some(now);
            ledger.shortages += u64::from(episode == Episode::Rationing);
        }
    }

    /// Sends nothing for `duration`, as the store asked.
    pub fn pause(&self, duration: Duration) {
        let mut ledger = self.0.lock();
        if !duration.is_zero() {
            ledger.resume_at = ledger.resume_at.max(Some(Instant::now() + duration.min(PAUSE_MAX)));
        }
        if duration <= BRIEF_PAUSE_MAX {
            ledger.episode = Some((Episode::Rationing, Instant::now()));
        }
    }

    fn pause_left(&self, patience: Duration) -> Result<Option<Duration>, StoreError> {
        let pause = self.0.lock().resume_at.map(|at| at - Instant::now()).unwrap_or_default();
        if pause > patience {
            let message = format!("it asked for a pause, which ends in {} s", pause.as_secs());
            return Err(StoreError { kind: StoreErrorKind::Throttled, message });
        }
        Ok(Some(pause).filter(|pause| !pause.is_zero()))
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
    /// The last refusal, or the end of the last pause. A retry that has waited that pause out by itself
    /// would otherwise go first each time, and bring on the next.
    fn last_unready(&self) -> Option<Instant> {
        self.refused_at.max(self.resume_at.filter(|at| *at <= Instant::now()))
    }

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
                self.shortages += u64::from(now - since > QUEUE_TIME_USUAL);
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
        assert_eq!(allowance.shortages(), 0);
        futures::future::join_all((0..500).map(|_| allowance.take_turn(Urgency::News))).await;
        assert_eq!((start.elapsed() + BURST).as_secs_f64().round(), 10.0);
        assert!(allowance.shortages() > 0);
    }

    #[tokio::test(start_paused = true)]
    async fn only_refusals_close_together_hold_requests_off() {
        let (allowance, start) = (Arc::<Allowance>::default(), Instant::now());
        allowance.note_refusal();
        allowance.pause(Duration::ZERO);
        (0..REFUSALS_APART_MAX).for_each(|_| allowance.note_answer());
        allowance.note_refusal();
        allowance.stay_away(Urgency::Move, PATIENCE).await.unwrap();
        assert_eq!((allowance.shortages(), start.elapsed()), (0, Duration::ZERO));
        allowance.note_refusal();
        let turns = [Urgency::News, Urgency::CutOff]
            .map(|it| allowance.stay_away(it, PATIENCE).map(move |_| it));
        assert_eq!(FuturesUnordered::from_iter(turns).next().await, Some(Urgency::CutOff));
        assert_eq!(allowance.shortages(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_no_shortage() {
        let runs_short = async |answers_at: &[u32], refusals_at: &[u32]| {
            let allowance = Allowance::default();
            for tenth in 0..400 {
                answers_at.contains(&tenth).then(|| allowance.note_answer());
                refusals_at.contains(&tenth).then(|| allowance.note_refusal());
                sleep(Duration::from_millis(100)).await;
            }
            allowance.shortages() > 0
        };
        assert!(runs_short(&[25], &[10, 20, 40]).await);
        // An answer crosses its beginning, and a refusal its end.
        assert!(!runs_short(&[11, 100, 110], &[10, 30, 60, 90, 101]).await);
        assert!(!runs_short(&[50, 100], &[10, 30, 300, 320]).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_pause_is_waited_out_and_a_long_one_fails_at_once() {
        let (allowance, start) = (Arc::<Allowance>::default(), Instant::now());
        allowance.pause(PATIENCE / 2);
        allowance.stay_away(Urgency::Save, PATIENCE).await.unwrap();
        assert!(start.elapsed() >= PATIENCE / 2);
        allowance.pause(PATIENCE * 2);
        let refused = allowance.stay_away(Urgency::Save, PATIENCE).now_or_never().unwrap();
        assert_eq!(refused.unwrap_err().kind, StoreErrorKind::Throttled);
    }

    #[tokio::test(start_paused = true)]
    async fn a_retry_that_comes_as_a_pause_ends_lets_more_urgent_requests_go_first() {
        let (allowance, pause) = (Allowance::default(), Duration::from_secs(1));
        allowance.pause(pause);
        let goes_at = async |urgency, comes_after| {
            sleep(comes_after).await;
            allowance.stay_away(urgency, PAUSE_MAX).await.unwrap();
            Instant::now()
        };
        let (save, retry) =
            tokio::join!(goes_at(Urgency::Save, Duration::ZERO), goes_at(Urgency::Content, pause));
        assert!(save < retry);
    }
}
