//! How long a command waits, and how it tries again.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{Progress, Text};
use cranny_device::{Error, Slot};
use cranny_engine::{StoreError, StoreErrorKind};
use tokio::time::{Instant, sleep, timeout_at};

use super::Context;
use crate::{failure::Failure, words};

/// With no `--timeout`, how long a command keeps trying stores that do not answer.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(10);

/// With no `--timeout`, how long it keeps waiting for another device's or a timer's step.
const STEP_PATIENCE: Duration = Duration::from_secs(90);

const RETRY_EVERY: Duration = Duration::from_millis(500);

impl Context {
    /// Repeats an attempt through transient failures, until the timeout or the end of patience.
    pub async fn retry<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        self.retry_in(None, attempt).await
    }

    /// [`Self::retry`], for work that may need only one space's stores. Silence is then noticed even
    /// while other spaces' stores answer.
    pub async fn retry_in<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        slot: Option<&Slot>,
        attempt: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        tokio::select! {
            biased;
            outcome = self.repeat(slot, attempt) => outcome,
            silent = self.silent_home(slot), if self.deadline.is_none() => {
                Err((&unanswered(silent)).into())
            }
            never = self.explain_waits() => match never {},
        }
    }

    /// Finishes once all of these stores have been silent for a command's patience, unless it has a timeout.
    pub async fn silence_of(&self, urls: impl Fn() -> Vec<String>) -> Error {
        let is_silent = |url: &String| self.shared.connector.silence(url) >= OUTAGE_PATIENCE;
        loop {
            sleep(RETRY_EVERY).await;
            let urls = urls();
            if let Some(url) = urls.first()
                && self.deadline.is_none()
                && urls.iter().all(is_silent)
            {
                return unanswered(url.clone()).into();
            }
        }
    }

    /// Finishes once most home stores of a space, or else of every space, have been silent for all of
    /// a command's patience, and names one. An attempt would take several times as long to fail.
    async fn silent_home(&self, slot: Option<&Slot>) -> String {
        let connector = &self.shared.connector;
        let silent_home = |slot: &Slot| {
            let homes = &slot.anchor()?.homes;
            let is_silent = |url: &&String| connector.silence(url) >= OUTAGE_PATIENCE;
            let silent = Vec::from_iter(homes.iter().map(|home| &home.url).filter(is_silent));
            (2 * silent.len() > homes.len()).then(|| silent[0].clone())
        };
        sleep(OUTAGE_PATIENCE).await;
        loop {
            let found = match slot {
                Some(slot) => silent_home(slot),
                None if connector.has_heard_within(OUTAGE_PATIENCE) => None,
                None => self.device().slots().unwrap_or_default().iter().find_map(silent_home),
            };
            match found {
                Some(url) => return url,
                None => sleep(RETRY_EVERY).await,
            }
        }
    }

    async fn repeat<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        slot: Option<&Slot>,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        let mut first_failed = None;
        let mut failure = timed_out();
        while let Some(outcome) = self.within(attempt()).await {
            let error: Error = match outcome {
                Ok(value) => return Ok(value),
                Err(error) => error.into(),
            };
            failure = (&error).into();
            let is_waiting = matches!(&error, Error::Engine(error) if error.is_waiting());
            let patience = if is_waiting { STEP_PATIENCE } else { OUTAGE_PATIENCE };
            let waited = first_failed.get_or_insert_with(Instant::now).elapsed();
            if !error.is_transient() || (self.deadline.is_none() && waited >= patience) {
                break;
            }
            self.progress(Progress::Retrying(Text::of(&error)));
            let pause = async {
                if is_waiting {
                    self.unblock_saves(slot).await;
                }
                sleep(RETRY_EVERY).await;
            };
            if self.within(pause).await.is_none() {
                break;
            }
        }
        Err(failure)
    }

    /// The admin that an attempt waits for may be this device. If this fails, the next attempt says so.
    async fn unblock_saves(&self, only: Option<&Slot>) {
        let mut slots = self.device().slots().unwrap_or_default();
        slots.retain(|slot| only.is_none_or(|only| only.id == slot.id));
        for session in slots.iter().filter_map(|slot| self.device().open_session(slot.id)) {
            let _ = Box::pin(session.space.unblock_saves()).await;
        }
    }

    /// The result of `work`, or `None` if the timeout comes first.
    pub async fn within<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match self.deadline {
            Some(deadline) => timeout_at(deadline, work).await.ok(),
            None => Some(work.await),
        }
    }

    /// The time that `--timeout` gave.
    pub fn timeout(&self) -> Option<Duration> {
        self.caller.timeout
    }
}

fn unanswered(url: String) -> cranny_engine::Error {
    let message = format!("it has not answered for {}", words::span(OUTAGE_PATIENCE));
    let cause = StoreError { kind: StoreErrorKind::Unreachable, message };
    cranny_engine::Error::Unavailable { url, cause }
}

/// What a command that ran out of time says, if it knows no better.
pub fn timed_out() -> Failure {
    Failure(cranny_api::Failure::timed_out())
}
