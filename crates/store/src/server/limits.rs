//! What a stand-in store can serve at most.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The most that a stand-in store serves, over all its clients. The default has no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Answer 503 past this many gets in a second, as S3 does past 5,500
    #[arg(long, value_name = "N")]
    pub get_limit: Option<u32>,
    /// The same for puts and deletes together, of which S3 allows 3,500
    #[arg(long, value_name = "N")]
    pub write_limit: Option<u32>,
    /// Pass this many bytes of objects in a second, both ways together. The rest queue
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u64).range(1..))]
    pub byte_limit: Option<u64>,
    /// Hang up on a new connection while this many are open
    #[arg(long, value_name = "N")]
    pub connection_limit: Option<u32>,
}

impl Limits {
    /// Whether nothing is limited.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    /// Each option with its value.
    pub(super) fn options(&self) -> [(&'static str, Option<String>); 4] {
        [
            ("get-limit", self.get_limit.map(|it| it.to_string())),
            ("write-limit", self.write_limit.map(|it| it.to_string())),
            ("byte-limit", self.byte_limit.map(|it| it.to_string())),
            ("connection-limit", self.connection_limit.map(|it| it.to_string())),
        ]
    }
}

/// The present second of a store's uptime, and the requests in it.
#[derive(Default)]
pub(super) struct Rate(Mutex<(u64, u32)>);

impl Rate {
    /// Counts a request, and says whether it is one too many.
    pub fn exceeds(&self, limit: Option<u32>, uptime: Duration) -> bool {
        let Some(limit) = limit else { return false };
        let (second, mut rate) = (uptime.as_secs(), self.0.lock());
        *rate = (second, if rate.0 == second { rate.1.saturating_add(1) } else { 1 });
        rate.1 > limit
    }
}

/// When the bytes that have queued for a store's line will have passed.
#[derive(Default)]
pub(super) struct Queue(Mutex<Option<Instant>>);

impl Queue {
    /// Adds bytes, and says how long they take to pass.
    pub fn join(&self, limit: Option<u64>, bytes: usize, now: Instant) -> Duration {
        let Some(limit) = limit else { return Duration::ZERO };
        let mut free_at = self.0.lock();
        let start = free_at.map_or(now, |it| it.max(now));
        *free_at.insert(start + Duration::from_secs_f64(bytes as f64 / limit as f64)) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_wait_for_those_before_them_and_an_idle_line_saves_nothing_up() {
        let (queue, start, second) = (Queue::default(), Instant::now(), Duration::from_secs(1));
        let waits = [(2000, 0), (1000, 1), (0, 1), (1000, 60)]
            .map(|(bytes, at)| queue.join(Some(1000), bytes, start + at * second));
        assert_eq!(waits, [2, 2, 2, 1].map(|seconds| seconds * second));
    }
}
