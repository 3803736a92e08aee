//! Bounds the memory of all of a space's transfers together.

use std::sync::Arc;

use cranny_format::{
    document::BlobId,
    layout::{SHARDED_SHIFT_MIN, SHARDS},
};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// The most blobs on their way at once, however small.
pub(super) const BLOBS_AT_ONCE: usize = 128;

/// The most bytes of blobs on their way at once. It fills 13 Gbit/s when each takes 100 ms.
const BLOB_BYTES: usize = 160 << 20;

/// The most bytes of files that are read and not yet packed: a segment for each of eight cores.
const STEP_BYTES: usize = 32 << 20;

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
    /// Each transfer has one waiter in the shared queue, so they take turns.
    turn: Mutex<()>,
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
        Window::new(&self.blobs)
    }

    pub(super) fn for_steps(&self) -> Window {
        Window::new(&self.steps)
    }
}

impl Window {
    fn new(shared: &Arc<Semaphore>) -> Self {
        Self { shared: shared.clone(), own: Semaphore::new(1).into(), turn: Mutex::new(()) }
    }

    /// Waits for room for a blob that is fetched or moved.
    pub async fn admit_blob(&self, blob: BlobId) -> Room {
        self.admit(weight(blob)).await
    }

    /// Waits for room for a new blob. It counts for more, since a save also holds the segments that
    /// it is packing, and each blob twice while sealing it.
    pub(super) async fn admit_new_blob(&self, blob: BlobId) -> Room {
        self.admit(weight(blob) * 8 / 5).await
    }

    /// Waits for room for `bytes`, which are at most a blob's.
    pub(super) async fn admit(&self, bytes: u64) -> Room {
        let _turn = self.turn.lock().await;
        let bytes = bytes.max((BLOB_BYTES / BLOBS_AT_ONCE) as u64) as u32;
        let room = tokio::select! {
            biased;
            room = self.own.clone().acquire_owned() => room,
            room = self.shared.clone().acquire_many_owned(bytes) => room,
        };
        room.expect("windows are never closed")
    }
}

/// The bytes of a blob. Those made for sharding count with their parity.
fn weight(blob: BlobId) -> u64 {
    let shards = if blob.upload.shift > SHARDED_SHIFT_MIN { SHARDS.kept } else { SHARDS.needed };
    (blob.upload.blob_size() * shards / SHARDS.needed) as u64
}
