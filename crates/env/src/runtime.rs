//! The clock, randomness and the scheduler.

use std::time::Duration;

use cranny_format::{Hash, envelope::Cipher};
use futures::future::BoxFuture;
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// Time, randomness and concurrency.
pub trait Runtime: Send + Sync {
    /// Time since some fixed moment of this run. It never goes back, and it counts suspend.
    fn now(&self) -> Duration;

    /// Wall time since 1970. It serves display and the history period, never order or safety.
    fn wall(&self) -> Duration;

    /// Names this boot of the machine, and gives the time since it, if the system says. Unlike
    /// [`Self::now`], it goes on from run to run.
    fn boot(&self) -> Option<(Hash, Duration)> {
        None
    }

    /// The wall time less the time that the machine has been awake, if the system says. It moves only
    /// with a suspend or a jump of the clock, as when an image of a running machine is resumed.
    fn clock_origin(&self) -> Option<Duration> {
        None
    }

    /// The longest suspend that [`Self::now`] may fail to count. Each lease is that much shorter.
    fn unseen_suspend_max(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether this run lasts only while its user looks at it, as in a browser's tab. It then takes on no
    /// work that others would wait for.
    fn is_fleeting(&self) -> bool {
        false
    }

    /// A faster cipher for blobs than the program's own, if there is one.
    fn cipher(&self) -> Option<&'static dyn Cipher> {
        None
    }

    /// Finishes once [`Self::now`] has advanced by `duration`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Unpredictable bytes.
    fn seed(&self) -> [u8; 32];

    /// Runs a task that nothing waits for.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs heavy or blocking work off the caller's thread. A simulator may run it at once.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);
}

impl dyn Runtime {
    /// A generator seeded from this runtime.
    pub fn rng(&self) -> StdRng {
        StdRng::from_seed(self.seed())
    }

    /// Finishes once [`Runtime::now`] has reached `moment`.
    #[boxed]
    pub async fn sleep_until(&self, moment: Duration) {
        // Timers may fire a little early by this clock, and safety rests on this clock.
        while let Some(rest) = moment.checked_sub(self.now()).filter(|rest| !rest.is_zero()) {
            self.sleep(rest).await;
        }
    }

    /// Runs `work` for at most `limit`.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = work => Some(result),
            () = self.sleep(limit) => None,
        }
    }

    /// A random fraction of `duration`.
    pub fn jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng().random())
    }
}
