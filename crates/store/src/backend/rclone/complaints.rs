//! Reads in rclone's error output whether a drive wants fewer requests. Its answers say only 500.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::ChildStderr,
    time::Instant,
};

/// How providers and rclone say it, in lower case and with letters only.
const THROTTLING: [&str; 6] =
    ["activitylimit", "ratelimit", "slowdown", "throttl", "toomanyrequests", "toomanywrite"];

/// For how long such a complaint explains a failure.
const RELEVANCE: Duration = Duration::from_secs(5);

/// When one rclone last said that it was throttled.
#[derive(Clone, Default)]
pub(super) struct Complaints(Arc<Mutex<Option<Instant>>>);

impl Complaints {
    /// Reads `output` until it ends. Nothing of it is kept, since it names objects.
    pub fn listen(output: ChildStderr) -> Self {
        let complaints = Self::default();
        let (latest, mut lines) = (complaints.0.clone(), BufReader::new(output).split(b'\n'));
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_segment().await {
                if tells_of_throttling(&String::from_utf8_lossy(&line)) {
                    *latest.lock() = Some(Instant::now());
                }
            }
        });
        complaints
    }

    pub fn is_throttled(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < RELEVANCE)
    }
}

fn tells_of_throttling(line: &str) -> bool {
    let letters = line.to_lowercase().replace(|it: char| !it.is_ascii_alphabetic(), "");
    THROTTLING.iter().any(|words| letters.contains(words))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttling_is_told_from_a_want_of_room() {
        for line in [
            "upload failed: too_many_write_operations/..",
            "googleapi: Error 403: User rate limit exceeded., userRateLimitExceeded",
            "activityLimitReached: throttledRequest",
            "429 Too Many Requests",
        ] {
            assert!(tells_of_throttling(line), "{line}");
        }
        for line in ["path/insufficient_space/", "storageQuotaExceeded", "no space left on device"]
        {
            assert!(!tells_of_throttling(line), "{line}");
        }
    }
}
