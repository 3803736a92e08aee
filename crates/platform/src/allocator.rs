//! Keeps a process's memory close to what it is using, on Linux.
//!
//! A transfer allocates blobs on one thread and frees them on another. General allocators then keep
//! two or three times the live bytes in their per-thread pools, long after the transfer is over.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr::null_mut,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use crate::clock::time_since_boot;

/// The smallest chunk of a large file. Smaller blocks are reused well by the system's allocator.
const LARGE_BYTES_MIN: usize = 512 << 10;

/// A mapping is aligned to this on every system.
const PAGE_BYTES: usize = 4 << 10;

/// The kernel aligns a mapping for huge pages if its length is a multiple of theirs.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Trimming walks the whole heap, so a process that hosts many devices does it once for all.
const TRIM_GAP: Duration = Duration::from_secs(2);

/// Takes large buffers straight from the kernel, and gives them straight back.
pub struct Allocator;

/// Gives freed small blocks back to the system, unless that was done a moment ago.
pub(crate) fn trim() {
    static NEXT: Mutex<Duration> = Mutex::new(Duration::ZERO);
    let began = time_since_boot();
    let Some(mut next) = NEXT.try_lock().filter(|next| began >= **next) else { return };
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
    *next = began + TRIM_GAP.max(20 * (time_since_boot() - began));
}

/// Limits the pools that glibc keeps for small blocks. By default each thread has its own, and a
/// bulk load leaves freed memory stranded in all of them.
pub(crate) fn share_pools() {
    #[cfg(target_env = "gnu")]
    {
        const POOLS_MAX: libc::c_int = 4;
        // SAFETY: the call takes no pointer, and any value is valid.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, POOLS_MAX) };
    }
}

/// The length of a block's own mapping, if it gets one. Pages past the block are never touched.
fn mapping_length(layout: Layout) -> Option<usize> {
    let is_large = layout.size() >= LARGE_BYTES_MIN && layout.align() <= PAGE_BYTES;
    is_large.then(|| layout.size().next_multiple_of(HUGE_PAGE_BYTES))
}

/// Maps zeroed memory, or returns null.
fn map(length: usize, used: usize) -> *mut u8 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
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
        match mapping_length(layout) {
            Some(length) => map(length, layout.size()),
            None => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match mapping_length(layout) {
            Some(length) => map(length, layout.size()),
            None => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match mapping_length(layout) {
            Some(length) => unsafe { mm::munmap(block.cast(), length).unwrap_or_default() },
            None => unsafe { System.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (mapping_length(old), mapping_length(new)) {
                (None, None) => System.realloc(block, old, size),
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
    fn contents_survive_growing_and_shrinking_across_the_threshold() {
        let expected = |length: usize| (0..length).map(|at| (at % 251) as u8);
        let mut bytes = Vec::new();
        expected(3 * HUGE_PAGE_BYTES).for_each(|byte| bytes.push(byte));
        for length in [3 * HUGE_PAGE_BYTES, LARGE_BYTES_MIN, LARGE_BYTES_MIN - 1] {
            bytes.truncate(length);
            bytes.shrink_to_fit();
            assert!(bytes.iter().copied().eq(expected(length)));
        }
    }
}
