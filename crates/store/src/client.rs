//! Makes a [`Store`] of a back end, by pacing, retrying and hedging its requests.

use std::{
    pin::pin,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::Name;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    address::Address,
    backend::{Answer, Backend, Failure, Retry, Verb},
    pacing::{Pacer, jitter},
    trouble::{timed_out, too_large},
    witness::Witness,
};

/// The first back-off. Each is twice the last, with jitter.
const BACK_OFF_MIN: Duration = Duration::from_millis(50);

/// How often a request that failed, and was not throttled, is sent again. The engine has other
/// copies to turn to, and retries in its own time.
const RETRIES_MAX: u32 = 1;

/// No get is hedged sooner. Below this, a second request saves nothing that a user would notice.
const HEDGE_DELAY_MIN: Duration = Duration::from_millis(250);

/// Each hedge must be earned by this many answered gets, so that a slow store is not swamped.
const GETS_PER_HEDGE: u32 = 20;

/// How many hedges can be saved up.
const HEDGES_SAVED_MAX: u32 = 4;

pub(crate) struct Client {
    backend: Box<dyn Backend>,
    pacer: Pacer,
    witness: Witness,
    settle: Option<Duration>,
    /// How long gets take, for each kind of traffic.
    get_times: [Mutex<Estimate>; 4],
    hedge_credit: AtomicU32,
    failures_in_a_row: AtomicU32,
    throttlings: AtomicU32,
}

/// A running mean and deviation, as TCP keeps for its round trips.
#[derive(Default)]
struct Estimate(Option<(Duration, Duration)>);

impl Client {
    pub fn new(backend: Box<dyn Backend>, address: &Address) -> Self {
        Self {
            backend,
            pacer: Pacer::new(address.rate),
            witness: Witness::default(),
            settle: address.settle,
            get_times: Default::default(),
            hedge_credit: AtomicU32::new(GETS_PER_HEDGE),
            failures_in_a_row: AtomicU32::new(0),
            throttlings: AtomicU32::new(0),
        }
    }

    pub fn backend(&self) -> &dyn Backend {
        &*self.backend
    }

    /// How often the store has asked for fewer requests.
    pub fn throttlings(&self) -> u32 {
        self.throttlings.load(Relaxed)
    }

    /// Carries out a request, and returns only an answer that is known to be the store's.
    async fn confirmed(&self, name: Name, verb: Verb, traffic: Traffic) -> Outcome {
        let answer = self.persist(&name.to_string(), verb, traffic).await?;
        if answer.is_doubtful {
            let ask = |key, verb| self.persist(key, verb, traffic);
            Box::pin(self.witness.confirm(traffic, ask)).await?;
        }
        Ok(answer.object)
    }

    /// Sends a request until it is answered, or may not or should not be sent again.
    async fn persist(&self, key: &str, verb: Verb, traffic: Traffic) -> Result<Answer, StoreError> {
        // A lease is useless if it comes late, while a transfer is worth waiting for.
        let patience = Duration::from_secs(if traffic <= Traffic::Control { 3 } else { 30 });
        let (mut first_failure, mut back_off, mut retries) = (None, BACK_OFF_MIN, 0);
        loop {
            let failure = match self.attempt(key, &verb, traffic, patience).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            let wait = match failure.retry {
                Retry::After(wait) => wait.max(back_off),
                Retry::IfHarmless if self.is_worth_repeating(&verb, retries) => {
                    retries += 1;
                    back_off
                }
                Retry::IfHarmless | Retry::Never => return Err(failure.error),
            };
            if first_failure.get_or_insert_with(Instant::now).elapsed() + wait > patience {
                return Err(failure.error);
            }
            sleep(wait + jitter(back_off)).await;
            back_off *= 2;
        }
    }

    fn is_worth_repeating(&self, verb: &Verb, retries: u32) -> bool {
        let is_down = self.failures_in_a_row.load(Relaxed) > 3;
        !matches!(verb, Verb::Put(_)) && retries < RETRIES_MAX && !is_down
    }

    async fn attempt(
        &self,
        key: &str,
        verb: &Verb,
        traffic: Traffic,
        patience: Duration,
    ) -> Result<Answer, Failure> {
        let (sent, wanted) = match verb {
            Verb::Put(bytes) => (bytes.len(), 0),
            Verb::Get { limit } => (0, *limit),
            Verb::Delete => (0, 0),
        };
        let slot =
            self.pacer.admit(traffic, sent + wanted, patience).await.map_err(Failure::last)?;
        let outcome = self.backend.send(key, verb, traffic).await;
        match &outcome {
            Ok(answer) => {
                if matches!(verb, Verb::Get { .. }) {
                    self.get_times[traffic as usize].lock().add(slot.elapsed());
                }
                self.failures_in_a_row.store(0, Relaxed);
                slot.succeed(answer.object.as_ref().map_or(sent, Bytes::len));
            }
            Err(failure) if failure.error.kind == StoreErrorKind::Throttled => {
                self.throttlings.fetch_add(1, Relaxed);
                if let Some(pause) = failure.pause {
                    self.pacer.pause(pause);
                }
                slot.strain();
            }
            Err(failure) => {
                self.failures_in_a_row.fetch_add(1, Relaxed);
                if failure.error == timed_out() {
                    slot.time_out(traffic);
                }
            }
        }
        outcome
    }

    /// Finishes when a get has taken unusually long and a second may be sent.
    async fn hedge_due(&self, traffic: Traffic) {
        let delay = self.get_times[traffic as usize].lock().unusual();
        if let Some(delay) = delay {
            sleep(delay.max(HEDGE_DELAY_MIN)).await;
            let spend = |credit: u32| credit.checked_sub(GETS_PER_HEDGE);
            if self.hedge_credit.fetch_update(Relaxed, Relaxed, spend).is_ok() {
                return;
            }
        }
        std::future::pending().await
    }
}

type Outcome = Result<Option<Bytes>, StoreError>;

#[async_trait]
impl Store for Client {
    async fn put(&self, name: Name, bytes: Bytes, traffic: Traffic) -> Result<(), StoreError> {
        self.confirmed(name, Verb::Put(bytes), traffic).await.map(drop)
    }

    async fn get(&self, name: Name, limit: usize, traffic: Traffic) -> Outcome {
        let get = || self.confirmed(name, Verb::Get { limit }, traffic);
        let mut first = pin!(get());
        let outcome = tokio::select! {
            biased;
            outcome = &mut first => outcome,
            () = self.hedge_due(traffic) => tokio::select! {
                biased;
                outcome = &mut first => outcome,
                Ok(object) = Box::pin(get()) => Ok(object),
            },
        };
        let earn = |credit| (credit < GETS_PER_HEDGE * HEDGES_SAVED_MAX).then_some(credit + 1);
        let _ = self.hedge_credit.fetch_update(Relaxed, Relaxed, earn);
        match outcome? {
            Some(object) if object.len() > limit => Err(too_large()),
            object => Ok(object),
        }
    }

    async fn delete(&self, name: Name, traffic: Traffic) -> Result<(), StoreError> {
        self.confirmed(name, Verb::Delete, traffic).await?;
        if let Some(settle) = self.settle {
            // Another device may have put the object just now, so every delete is repeated.
            sleep(settle).await;
            self.confirmed(name, Verb::Delete, traffic).await?;
        }
        Ok(())
    }
}

impl Estimate {
    fn add(&mut self, sample: Duration) {
        self.0 = Some(match self.0 {
            None => (sample, sample / 2),
            Some((mean, deviation)) => {
                ((mean * 7 + sample) / 8, (deviation * 3 + mean.abs_diff(sample)) / 4)
            }
        });
    }

    /// A time that few requests exceed.
    fn unusual(&self) -> Option<Duration> {
        self.0.map(|(mean, deviation)| mean + (deviation * 4).max(mean))
    }
}
