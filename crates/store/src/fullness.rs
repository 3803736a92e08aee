//! Telling a full store from a failing one.
//!
//! nginx, rclone and SeaweedFS say 500 when they have no room, and also for a passing fault. Only a
//! full one says so to put after put while it goes on serving everything else.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// So many puts must have failed in a row, over so long.
const FAILURES_MIN: u32 = 3;
const LENGTH_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Fullness(Mutex<Option<Streak>>);

/// The puts that have failed since one last succeeded.
struct Streak {
    since: Instant,
    failures: u32,
    /// Whether the latest get or delete in that time succeeded.
    serves_others: bool,
}

impl Fullness {
    pub fn note_stored(&self) {
        *self.0.lock() = None;
    }

    /// Notes how a get or a delete has ended.
    pub fn note_other(&self, is_served: bool) {
        if let Some(streak) = &mut *self.0.lock() {
            streak.serves_others = is_served;
        }
    }

    /// Notes that the store has said 500 to a put, and returns whether it counts as full.
    pub fn note_failed_put(&self) -> bool {
        let new = Streak { since: Instant::now(), failures: 0, serves_others: false };
        let mut streak = self.0.lock();
        let streak = streak.get_or_insert(new);
        streak.failures = streak.failures.saturating_add(1);
        streak.serves_others
            && streak.failures >= FAILURES_MIN
            && streak.since.elapsed() >= LENGTH_MIN
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_store_that_keeps_failing_puts_and_nothing_else_is_full() {
        let store = Fullness::default();
        for _ in 0..10 {
            assert!(!store.note_failed_put(), "a burst is no sign");
            store.note_other(true);
        }
        advance(LENGTH_MIN).await;
        assert!(store.note_failed_put());
        store.note_other(false);
        assert!(!store.note_failed_put(), "it is down");
        store.note_other(true);
        store.note_stored();
        assert!(!store.note_failed_put());
    }
}
