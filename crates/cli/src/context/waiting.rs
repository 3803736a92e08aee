//! How long a command waits, and how it tries again.

use std::time::Duration;

use anyhow::Result;
use cranny_device::Error;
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
            let patience = match error {
                Error::Engine(ref error) if error.is_waiting() => STEP_PATIENCE,
                _ => OUTAGE_PATIENCE,
            };
            let waited = first_failed.get_or_insert_with(Instant::now).elapsed();
            if !error.is_transient() || (self.deadline.is_none() && waited >= patience) {
                break;
            }
            self.progress(format!("Waiting: {}", words::safe(&error)));
            if self.within(sleep(RETRY_EVERY)).await.is_none() {
                break;
            }
        }
        Err(failure)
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
        self.invocation.timeout
    }
}

/// What a command that ran out of time says, if it knows no better.
pub fn timed_out() -> Failure {
    Failure::unfinished("the time given by --timeout ran out")
        .hint("Nothing is lost. Run it again to go on.")
}
