//! The real clock, randomness and scheduler.

use std::time::{Duration, SystemTime};

use cranny_engine::Runtime;
use cranny_format::Hash;
use cranny_platform::clock::{boot_id, time_awake, time_since_boot};
use futures::future::BoxFuture;
use rand::RngExt;
use tokio::runtime::Handle;

use crate::random::system_rng;

/// Tokio's timers stand still during suspend, so a long sleep looks at the real clock this often.
const SLEEP_SLICE_MAX: Duration = Duration::from_secs(5);

/// Runs the engine on Tokio, with a clock that counts suspend.
#[derive(Clone, Debug)]
pub struct SystemRuntime {
    tokio: Handle,
    start: Duration,
}

impl SystemRuntime {
    /// Uses the current Tokio runtime.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    #[allow(clippy::new_without_default, reason = "a default should not depend on the thread")]
    pub fn new() -> Self {
        Self { tokio: Handle::current(), start: time_since_boot() }
    }
}

impl Runtime for SystemRuntime {
    fn now(&self) -> Duration {
        time_since_boot() - self.start
    }

    fn wall(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn boot(&self) -> Option<(Hash, Duration)> {
        Some((Hash::of(boot_id()?), time_since_boot()))
    }

    fn clock_origin(&self) -> Option<Duration> {
        // A thread that is held up between the two clocks reads too little.
        (0..3).map(|_| self.wall().saturating_sub(time_awake())).max()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let deadline = time_since_boot().saturating_add(duration);
        Box::pin(async move {
            while let Some(left) = deadline.checked_sub(time_since_boot()) {
                tokio::time::sleep(left.min(SLEEP_SLICE_MAX)).await;
            }
        })
    }

    fn seed(&self) -> [u8; 32] {
        system_rng().random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tokio.spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.tokio.spawn_blocking(work);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test]
    #[allow(unsafe_code, reason = "a fork is the only copy of its memory that a process can make")]
    async fn two_copies_of_a_process_draw_different_seeds() {
        let (runtime, (mut reader, mut writer)) = (SystemRuntime::new(), std::io::pipe().unwrap());
        runtime.seed();
        // SAFETY: the child takes no lock and allocates nothing before it ends.
        let child = unsafe { libc::fork() };
        let mine = runtime.seed();
        if child == 0 {
            let failed = writer.write_all(&mine).is_err();
            // SAFETY: it only ends the child.
            unsafe { libc::_exit(failed.into()) }
        }
        drop(writer);
        let mut theirs = [0; 32];
        reader.read_exact(&mut theirs).unwrap();
        assert_ne!(mine, theirs);
    }
}
