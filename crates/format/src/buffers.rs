//! Large buffers, used again from blob to blob.
//!
//! A transfer fills a blob on one thread and frees it on another, and a fresh buffer costs more to
//! fault in than to encrypt. So all threads share one short list of spare ones.

use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

/// Smaller buffers are reused well by the system's allocator.
const LARGE_BYTES_MIN: usize = 512 << 10;

/// A sealed blob is a little longer than a power of two, and stays in its class.
const CLASS_SLACK_BYTES: usize = 64 << 10;

/// The most bytes of spare buffers.
const SPARE_BYTES_MAX: usize = 48 << 20;

/// Oldest first.
static SPARES: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

struct Shared(Vec<u8>);

/// An empty buffer with room for `size` bytes.
pub fn take(size: usize) -> Vec<u8> {
    if size < LARGE_BYTES_MIN {
        return Vec::with_capacity(size);
    }
    let class = (size - CLASS_SLACK_BYTES).next_power_of_two() + CLASS_SLACK_BYTES;
    let mut spares = spares();
    let found = spares.iter().rposition(|spare| spare.capacity() == class);
    found.map_or_else(|| Vec::with_capacity(class), |at| spares.remove(at))
}

/// Bytes whose buffer becomes a spare one when the last clone of them is dropped.
pub fn share(buffer: Vec<u8>) -> Bytes {
    if buffer.capacity() < LARGE_BYTES_MIN {
        buffer.into()
    } else {
        Bytes::from_owner(Shared(buffer))
    }
}

/// Parts laid end to end, in a buffer from [`take`].
pub fn join(parts: &[impl AsRef<[u8]>]) -> Bytes {
    let mut buffer = take(parts.iter().map(|part| part.as_ref().len()).sum());
    parts.iter().for_each(|part| buffer.extend_from_slice(part.as_ref()));
    share(buffer)
}

/// Frees the spare buffers.
pub fn release() {
    spares().clear();
}

fn spares() -> MutexGuard<'static, Vec<Vec<u8>>> {
    SPARES.lock().unwrap_or_else(PoisonError::into_inner)
}

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let (mut spares, mut surplus) = (spares(), Vec::new());
        self.0.clear();
        spares.push(std::mem::take(&mut self.0));
        while spares.iter().map(Vec::capacity).sum::<usize>() > SPARE_BYTES_MAX {
            surplus.push(spares.remove(0));
        }
        drop(spares);
    }
}
