//! Bounds the memory of all of a space's transfers together.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most blobs on their way at once, however small.
pub(super) const BLOBS_AT_ONCE: usize = 128;

/// The most bytes of blobs on their way at once. It fills 10 Gbit/s at a 40 ms round trip.
const BLOB_BYTES: usize = 96 << 20;

/// The most bytes of files that are read and not yet packed: a segment for each of a dozen cores.
const STEP_BYTES: usize = 48 << 20;

/// The memory that transfers share.
pub(crate) struct Budget {
    blobs: Arc<Semaphore>,
    steps: Arc<Semaphore>,
}

/// One transfer's way to a budget. It also has one place of its own, so that a small transfer never
/// waits for a large one.
pub(crate) struct Window {
    shared: Arc<Semaphore>,
    own: Arc<Semaphore>,
}

/// A place in a window, which is given back when this is dropped.
pub(crate) type Room = OwnedSemaphorePermit;

impl Default for Budget {
    fn default() -> Self {
        Self { blobs: Semaphore::new(BLOB_BYTES).into(), steps: Semaphore::new(STEP_BYTES).into() }
    }
}

impl Budget {
    pub fn for_blobs(&self) -> Window {
        Window { shared: self.blobs.clone(), own: Semaphore::new(1).into() }
    }

    pub(super) fn for_steps(&self) -> Window {
        Window { shared: self.steps.clone(), own: Semaphore::new(1).into() }
    }
}

impl Window {
    /// Waits for room for `bytes`, which are at most a blob's.
    pub async fn admit(&self, bytes: u64) -> Room {
        let bytes = bytes.max((BLOB_BYTES / BLOBS_AT_ONCE) as u64) as u32;
        let room = tokio::select! {
            biased;
            room = self.own.clone().acquire_owned() => room,
            room = self.shared.clone().acquire_many_owned(bytes) => room,
        };
        room.expect("windows are never closed")
    }
}
