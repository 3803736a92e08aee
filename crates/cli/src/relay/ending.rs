//! Ending or replacing this process from a thread of its own.
//!
//! The client prints with blocking writes, so a reader that has stopped holds it up for any time.

use std::{process::exit, sync::Arc, time::Duration};

use cranny_api::{Failure, Manner};
use cranny_platform::{front, heirloom, process, secrets};
use tokio::{sync::Notify, time::sleep};

/// How long the client is given to end by itself.
const CLIENT_PATIENCE: Duration = Duration::from_millis(1500);

const UNFINISHED: i32 = 75;

/// Rids the computer of this process's memory once the device is locked: freed memory may still hold keys
/// and titles. `cranny run` starts afresh, and any other command ends.
#[derive(Default)]
pub struct Purge {
    asked: Notify,
    failure: tokio::sync::watch::Sender<Option<Failure>>,
}

impl Purge {
    /// Stands by for a process whose command has this manner.
    pub fn start(manner: Manner) -> Arc<Self> {
        let purge = Arc::<Self>::default();
        let this = purge.clone();
        tokio::spawn(async move {
            this.asked.notified().await;
            this.failure.send_replace(Some(match manner {
                Manner::Daemon => {
                    front::ask_for_restart();
                    start_afresh()
                }
                _ => locked_meanwhile(),
            }));
            sleep(CLIENT_PATIENCE).await;
            exit(UNFINISHED);
        });
        purge
    }

    /// Begins it.
    pub fn begin(&self) {
        self.asked.notify_one();
    }

    /// Begins it, and never returns.
    pub async fn carry_out<T>(&self) -> T {
        self.begin();
        std::future::pending().await
    }

    /// Finishes when the process must end at once, and says why.
    pub async fn ended(&self) -> Failure {
        let mut failure = self.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        failure.unwrap_or_else(locked_meanwhile)
    }
}

/// Runs the same command line in this process's place, and returns only if that fails.
pub fn start_afresh() -> Failure {
    let error = process::restart(|next| heirloom::pass_on(secrets::withhold_own(next)));
    Failure::error(format!("cannot start afresh after locking: {error}"))
}

/// How a command ends that began before a lock.
pub fn locked_meanwhile() -> Failure {
    Failure::unfinished("this device was locked meanwhile")
        .hint("Nothing is lost. Run it again to go on.")
}

/// Ends the process soon after `stop`. The client drops this once it has seen to that itself.
pub async fn enforce(stop: impl Future<Output = ()>, manner: Manner) {
    stop.await;
    sleep(CLIENT_PATIENCE).await;
    exit(if manner == Manner::Daemon { 0 } else { UNFINISHED });
}
