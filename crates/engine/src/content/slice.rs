//! Ends a save of many files early on a slow link, so that what it has sent is saved.

use std::{sync::Arc, time::Duration};

use super::Blobs;
use crate::{Runtime, tasks::Signal};

/// How long a save goes on taking files after its first blob has arrived.
const TIME_MIN: Duration = Duration::from_secs(4);

/// On slow stores it lasts this many times what its first manifest took, so that those cost little.
const MANIFESTS: u32 = 10;

/// The part of a save that goes into its manifest.
pub(super) struct Slice<'a> {
    runtime: &'a Arc<dyn Runtime>,
    /// The bytes of blobs that are packed and not put yet, and whether any has been put.
    backlog: &'a Signal<(u64, bool)>,
    time: Duration,
    ends_at: Option<Duration>,
}

impl<'a> Slice<'a> {
    pub fn new(runtime: &'a Arc<dyn Runtime>, backlog: &'a Signal<(u64, bool)>) -> Self {
        Self { runtime, backlog, time: TIME_MIN, ends_at: None }
    }

    /// Times the writing of a manifest.
    pub async fn time<T>(&mut self, manifest: impl Future<Output = T>) -> T {
        let began = self.runtime.now();
        let outcome = manifest.await;
        self.time = self.time.max((self.runtime.now() - began).min(TIME_MIN) * MANIFESTS);
        outcome
    }

    /// Waits until the link is ready for another file, and says whether it is too late for one.
    pub async fn is_over(&mut self, blobs: &dyn Blobs) -> bool {
        let (_, has_begun) = self.backlog.wait_for(|(bytes, _)| *bytes <= blobs.window()).await;
        let now = self.runtime.now();
        has_begun && *self.ends_at.get_or_insert(now + self.time) <= now
    }
}
