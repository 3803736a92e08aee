//! Starts the clocks of several replays at one moment, however long each takes to set up.

use std::{convert::Infallible, sync::Arc};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::record::Micros;

/// Where one replay waits. Dropping it lets the others start without it.
#[derive(Clone, Debug)]
pub struct Gate {
    unready: Arc<Mutex<Option<mpsc::Sender<Infallible>>>>,
    start: watch::Receiver<Option<Micros>>,
}

/// What opens the gates.
pub struct Starter {
    unready: mpsc::Receiver<Infallible>,
    start: watch::Sender<Option<Micros>>,
}

impl Gate {
    /// Says that this replay is ready, and gives the moment at which all start.
    pub(super) async fn wait(&self) -> Result<Micros> {
        self.unready.lock().take();
        let mut start = self.start.clone();
        let start = start.wait_for(Option::is_some).await.ok().and_then(|start| *start);
        start.context("the start was called off")
    }
}

impl Starter {
    /// A starter and its gates.
    pub fn new(count: usize) -> (Self, Vec<Gate>) {
        let ((pending, unready), (start, started)) = (mpsc::channel(1), watch::channel(None));
        let gate =
            |_| Gate { unready: Arc::new(Some(pending.clone()).into()), start: started.clone() };
        (Self { unready, start }, (0..count).map(gate).collect())
    }

    /// Waits until every replay is ready or has failed, and then asks `when` they start.
    pub async fn start(mut self, when: impl AsyncFnOnce() -> Result<Micros>) -> Result<()> {
        self.unready.recv().await;
        self.start.send_replace(Some(when().await?));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn nobody_starts_until_each_is_ready_or_has_failed() {
        let (starter, mut gates) = Starter::new(2);
        let slow = gates.pop();
        let mut started =
            Box::pin(futures::future::join(starter.start(async || Ok(7)), gates[0].wait()));
        assert!((0..3).all(|_| (&mut started).now_or_never().is_none()));
        drop(slow);
        assert_eq!(started.await.1.unwrap(), 7);
    }
}
