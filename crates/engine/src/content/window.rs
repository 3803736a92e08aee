//! Bounds the memory of all of a space's transfers together.
//!
//! Transfers of like size are served oldest first. They then end one after another, and each one's
//! commit overlaps with the next one's bytes.

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{
    document::BlobId,
    layout::{SHARDED_SHIFT_MIN, SHARDS},
};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::tasks::Signal;

/// The most blobs on their way at once, however small.
pub(super) const BLOBS_AT_ONCE: usize = 128;

/// The most bytes of blobs on their way at once. It fills 12 Gbit/s when each takes 100 ms.
const BLOB_BYTES: u64 = 152 << 20;

/// The least that a new blob counts for. The small files that it is made of lie scattered over the
/// heap, which keeps about as much again.
const NEW_BLOB_BYTES_MIN: u64 = 5 << 19;

/// The most bytes of files that are read and not yet packed: a segment for each of six cores.
const STEP_BYTES: u64 = 24 << 20;

/// The most bytes of blobs that are in memory twice, while they are joined or sealed.
const COPY_BYTES: u64 = 24 << 20;

/// The memory that transfers share.
pub(crate) struct Budget {
    blobs: Arc<Signal<Pool>>,
    steps: Arc<Signal<Pool>>,
    copies: Semaphore,
}

/// A transfer's place in a queue: the order of magnitude of its bytes, and then its age.
type Rank = (u32, u64);

#[derive(Clone, Default)]
struct Pool {
    /// It is below 0 for a while after the pool has been narrowed.
    free: i64,
    extra: u64,
    waiting: BTreeSet<Rank>,
    windows_opened: u64,
}

/// One transfer's way to a budget. It also has one place of its own, so that none ever stands still.
pub(crate) struct Window {
    shared: Arc<Signal<Pool>>,
    rank: Rank,
    own: Arc<Semaphore>,
    /// Each transfer has one waiter in the shared queue.
    turn: Mutex<()>,
}

/// A place in a window, which is given back when this is dropped.
pub(crate) struct Room {
    _own: Option<OwnedSemaphorePermit>,
    shared: Option<(Arc<Signal<Pool>>, u64)>,
}

/// Keeps a window in its pool's queue.
struct Waiting<'a>(&'a Window);

impl Default for Budget {
    fn default() -> Self {
        let pool = |free: u64| Arc::new(Signal::new(Pool { free: free as i64, ..Pool::default() }));
        let copies = Semaphore::new(COPY_BYTES as usize);
        Self { blobs: pool(BLOB_BYTES), steps: pool(STEP_BYTES), copies }
    }
}

impl Budget {
    /// A window for a save or a fetch of about this many bytes.
    pub(super) fn for_blobs(&self, bytes: u64) -> Window {
        Window::new(&self.blobs, bytes)
    }

    pub(super) fn for_steps(&self, bytes: u64) -> Window {
        Window::new(&self.steps, bytes)
    }

    /// A window for a move. It can last for days, so it goes after the user's own transfers.
    pub fn for_move(&self) -> Window {
        Window::new(&self.blobs, u64::MAX)
    }

    /// Allows this many more bytes of blobs on their way than usual, in place of the last such allowance.
    pub fn widen(&self, extra: u64) {
        self.blobs.change(|pool| {
            pool.free += extra as i64 - std::mem::replace(&mut pool.extra, extra) as i64;
        });
    }

    /// Waits for room for a second copy of a blob. Nothing that waits may happen while it is held.
    #[boxed]
    pub async fn admit_copy(&self, blob: BlobId) -> SemaphorePermit<'_> {
        let room = self.copies.acquire_many(weight(blob).min(COPY_BYTES) as u32);
        room.await.expect("it is never closed")
    }
}

impl Window {
    fn new(shared: &Arc<Signal<Pool>>, bytes: u64) -> Self {
        let age = shared.change(|pool| {
            pool.windows_opened += 1;
            pool.windows_opened
        });
        let (shared, rank) = (shared.clone(), (bytes.max(1).ilog10(), age));
        Self { shared, rank, own: Semaphore::new(1).into(), turn: Mutex::new(()) }
    }

    /// Waits for room for a blob that is fetched or moved.
    #[boxed]
    pub async fn admit_blob(&self, blob: BlobId) -> Room {
        self.admit(weight(blob)).await
    }

    /// Waits for room for a new blob. It counts for more, since a save also holds the segments that
    /// it is packing.
    #[boxed]
    pub(super) async fn admit_new_blob(&self, blob: BlobId) -> Room {
        self.admit((weight(blob) * 11 / 8).max(NEW_BLOB_BYTES_MIN)).await
    }

    /// Waits for room for `bytes`, which are at most a blob's.
    #[boxed]
    pub(super) async fn admit(&self, bytes: u64) -> Room {
        let _turn = self.turn.lock().await;
        tokio::select! {
            biased;
            own = self.own.clone().acquire_owned() => Room { _own: own.ok(), shared: None },
            room = self.share(bytes.max(BLOB_BYTES / BLOBS_AT_ONCE as u64)) => room,
        }
    }

    async fn share(&self, bytes: u64) -> Room {
        self.shared.change(|pool| pool.waiting.insert(self.rank));
        let _waiting = Waiting(self);
        let is_due =
            |pool: &Pool| pool.free >= bytes as i64 && pool.waiting.first() == Some(&self.rank);
        loop {
            self.shared.wait_for(is_due).await;
            if self.shared.change(|pool| is_due(pool).then(|| pool.free -= bytes as i64)).is_some()
            {
                return Room { _own: None, shared: Some((self.shared.clone(), bytes)) };
            }
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.shared.change(|pool| pool.waiting.remove(&self.0.rank));
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if let Some((shared, bytes)) = &self.shared {
            shared.change(|pool| pool.free += *bytes as i64);
        }
    }
}

/// The bytes of a blob. Those made for sharding count with their parity.
fn weight(blob: BlobId) -> u64 {
    let shards = if blob.upload.shift > SHARDED_SHIFT_MIN { SHARDS.kept } else { SHARDS.needed };
    (blob.upload.blob_size() * shards / SHARDS.needed) as u64
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const BYTES: u64 = 4 << 20;

    fn fill(window: &Window) -> Vec<Room> {
        std::iter::from_fn(|| window.admit(BYTES).now_or_never()).collect()
    }

    #[test]
    fn freed_room_goes_to_the_much_smaller_transfer_and_then_to_the_older() {
        let budget = Budget::default();
        let windows = [2 << 30, 3 << 30, 20 << 20].map(|bytes| budget.for_blobs(bytes));
        let mut taken = fill(&windows[1]);
        assert_eq!(taken.len() as u64, 1 + BLOB_BYTES / BYTES);
        let own = [&windows[0], &windows[2]].map(fill);
        assert!(own.iter().all(|rooms| rooms.len() == 1));

        let mut waiters = windows.each_ref().map(|window| window.admit(BYTES).boxed().fuse());
        let mut served = |index: usize| (&mut waiters[index]).now_or_never();
        assert!((0..3).all(|index| served(index).is_none()));
        for expected in [2, 0, 1] {
            taken.pop();
            let next = (0..3).find_map(|index| Some((index, served(index)?))).unwrap();
            assert_eq!(next.0, expected);
            taken.insert(0, next.1);
        }
    }
}
