//! Keeps a process's memory close to what it is using, on Linux.
//!
//! A transfer allocates blobs on one thread and frees them on another. General allocators then keep
//! two or three times the live bytes in their per-thread pools, long after the transfer is over.
//! So large blocks are mapped one by one, and all threads share one short list of spare ones.
//!
//! Small ones come from mimalloc. News arrives in bursts of thousands, which glibc sorts and merges one by one.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr::{null_mut, with_exposed_provenance_mut},
    sync::{Mutex as PlainMutex, MutexGuard, PoisonError},
    time::Duration,
};

use mimalloc::MiMalloc;
use parking_lot::Mutex;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use crate::clock::time_since_boot;

/// The largest block that mimalloc serves. Its pages for larger ones would take several megabytes a thread.
const SMALL_BYTES_MAX: usize = 1 << 10;

/// The smallest chunk of a large file. Smaller blocks are reused well by the system's allocator.
const LARGE_BYTES_MIN: usize = 512 << 10;

/// A mapping is aligned to this on every system.
const PAGE_BYTES: usize = 4 << 10;

/// The kernel aligns a mapping for huge pages if its length is a multiple of theirs.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Trimming walks the whole heap, and what it gives back may have to be faulted in again. So a process
/// that hosts many devices does it hardly more often than one device asks for it.
const TRIM_GAP: Duration = Duration::from_secs(8);

/// Blocks up to this size are used again. It is that of the largest blob.
const REUSED_BYTES_MAX: usize = 8 << 20;

/// A blob that is sealed is a little longer than a power of two, and stays in its class.
const CLASS_SLACK_BYTES: usize = 64 << 10;

/// The most bytes of spare blocks. A fresh block costs more to fault in than to encrypt.
const SPARE_BYTES_MAX: usize = 48 << 20;

/// Its lock must not allocate, as `parking_lot`'s may.
static SPARES: PlainMutex<Spares> = PlainMutex::new(Spares::NONE);

/// Takes large buffers straight from the kernel, and keeps only a few once they are freed.
pub struct Allocator;

/// A mapping that nothing uses.
#[derive(Clone, Copy)]
struct Block {
    address: usize,
    class: usize,
}

/// Freed blocks, oldest first.
struct Spares {
    blocks: [Block; SPARE_BYTES_MAX / LARGE_BYTES_MIN],
    count: usize,
    bytes: usize,
}

/// Gives freed blocks back to the system, unless it did so a moment ago.
pub(crate) fn trim() {
    static NEXT: Mutex<Duration> = Mutex::new(Duration::ZERO);
    let began = time_since_boot();
    let Some(mut next) = NEXT.try_lock().filter(|next| began >= **next) else { return };
    release_spares(|_| true);
    mimalloc::collect(true);
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
    *next = began + TRIM_GAP.max(20 * (time_since_boot() - began));
}

/// Limits the pools that glibc keeps. By default each thread has its own, and a bulk load leaves freed
/// memory stranded in all of them.
pub(crate) fn share_pools() {
    // Huge pages would double mimalloc's memory, and it declines them for the whole process. Blobs need them.
    // SAFETY: the call takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 0_usize, 0_usize, 0_usize, 0_usize) };
    #[cfg(target_env = "gnu")]
    {
        const POOLS_MAX: libc::c_int = 4;
        // SAFETY: the call takes no pointer, and any value is valid.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, POOLS_MAX) };
    }
}

fn is_small(layout: Layout) -> bool {
    layout.size() <= SMALL_BYTES_MAX
}

/// The size class of a block that gets its own mapping. Pages past the block are never touched.
fn class_of(layout: Layout) -> Option<usize> {
    let is_large = layout.size() >= LARGE_BYTES_MIN && layout.align() <= PAGE_BYTES;
    is_large.then(|| match layout.size() - CLASS_SLACK_BYTES {
        size @ ..=REUSED_BYTES_MAX => size.next_power_of_two(),
        size => size.next_multiple_of(HUGE_PAGE_BYTES),
    })
}

fn mapping_length(class: usize) -> usize {
    (class + CLASS_SLACK_BYTES).next_multiple_of(HUGE_PAGE_BYTES)
}

impl Spares {
    const NONE: Self = Self { blocks: [Block { address: 0, class: 0 }; _], count: 0, bytes: 0 };

    fn lock() -> MutexGuard<'static, Self> {
        SPARES.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn remove(&mut self, at: usize) -> Block {
        let block = self.blocks[at];
        self.blocks.copy_within(at + 1..self.count, at);
        (self.count, self.bytes) = (self.count - 1, self.bytes - block.class);
        block
    }

    /// Keeps a block if there is room, and says whether there was.
    fn keep(&mut self, block: Block) -> bool {
        let fits = block.class <= REUSED_BYTES_MAX && self.bytes + block.class <= SPARE_BYTES_MAX;
        if fits {
            self.blocks[self.count] = block;
            (self.count, self.bytes) = (self.count + 1, self.bytes + block.class);
        }
        fits
    }
}

/// A spare block of this class. With none, as many bytes of other spares go back to the kernel, so
/// that spares never raise the peak.
fn take_spare(class: usize) -> Option<*mut u8> {
    let mut spares = Spares::lock();
    if let Some(at) = spares.blocks[..spares.count].iter().rposition(|it| it.class == class) {
        return Some(with_exposed_provenance_mut(spares.remove(at).address));
    }
    drop(spares);
    release_spares(|released| released < class);
    None
}

/// Unmaps the oldest spares, for as long as `go_on` says of the bytes released so far.
fn release_spares(go_on: impl Fn(usize) -> bool) {
    let oldest = || Some(Spares::lock()).filter(|it| it.count > 0).map(|mut it| it.remove(0));
    let mut released = 0;
    while go_on(released)
        && let Some(block) = oldest()
    {
        released += block.class;
        unmap(block);
    }
}

fn unmap(block: Block) {
    // SAFETY: a `Block` is made only of a whole mapping that its user has freed.
    let _ = unsafe {
        mm::munmap(with_exposed_provenance_mut(block.address), mapping_length(block.class))
    };
}

/// Maps zeroed memory, or returns null.
fn map(class: usize, used: usize) -> *mut u8 {
    let (length, access) = (mapping_length(class), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the kernel chooses the address, so nothing is overwritten. The advice covers only the
    // new mapping, and does not change its contents.
    unsafe {
        let Ok(start) = mm::mmap_anonymous(null_mut(), length, access, MapFlags::PRIVATE) else {
            return null_mut();
        };
        // Two page faults for a blob instead of a thousand.
        let _ = mm::madvise(start, used - used % HUGE_PAGE_BYTES, Advice::LinuxHugepage);
        start.cast()
    }
}

// SAFETY: a block's layout alone decides where it comes from, and callers give the same layout back.
// A mapping is at least as long and as aligned as its layout asks.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match class_of(layout) {
            Some(class) => take_spare(class).unwrap_or_else(|| map(class, layout.size())),
            None if is_small(layout) => unsafe { MiMalloc.alloc(layout) },
            None => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match class_of(layout) {
            Some(class) => take_spare(class)
                .inspect(|block| unsafe { block.write_bytes(0, layout.size()) })
                .unwrap_or_else(|| map(class, layout.size())),
            None if is_small(layout) => unsafe { MiMalloc.alloc_zeroed(layout) },
            None => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_small(layout) {
            return unsafe { MiMalloc.dealloc(block, layout) };
        }
        let Some(class) = class_of(layout) else {
            return unsafe { System.dealloc(block, layout) };
        };
        let block = Block { address: block.expose_provenance(), class };
        let is_kept = Spares::lock().keep(block);
        if !is_kept {
            unmap(block);
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (class_of(old), class_of(new)) {
                _ if is_small(old) && is_small(new) => MiMalloc.realloc(block, old, size),
                (None, None) if !is_small(old) && !is_small(new) => {
                    System.realloc(block, old, size)
                }
                (Some(before), Some(after)) if before == after => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn a_block_that_is_used_again_is_zeroed_and_has_one_user() {
        for _ in 0..3 {
            let sizes = (0..40).map(|step| LARGE_BYTES_MIN + step * 250_000);
            let mut blocks: Vec<_> = sizes.map(|size| vec![0_u8; size]).collect();
            for (mark, block) in (1..).zip(&mut blocks) {
                assert!(block.iter().all(|byte| *byte == 0));
                block.fill(mark);
            }
            assert!((1..).zip(&blocks).all(|(mark, block)| block.iter().all(|it| *it == mark)));
            assert!(Spares::lock().bytes <= SPARE_BYTES_MAX);
        }
    }

    #[test]
    fn contents_survive_growing_and_shrinking_across_the_thresholds() {
        let expected = |length: usize| (0..length).map(|at| (at % 251) as u8);
        let mut bytes = Vec::new();
        expected(3 * HUGE_PAGE_BYTES).for_each(|byte| bytes.push(byte));
        for length in [
            3 * HUGE_PAGE_BYTES,
            LARGE_BYTES_MIN,
            LARGE_BYTES_MIN - 1,
            SMALL_BYTES_MAX + 1,
            SMALL_BYTES_MAX,
            1,
        ] {
            bytes.truncate(length);
            bytes.shrink_to_fit();
            assert!(bytes.iter().copied().eq(expected(length)));
        }
    }
}
