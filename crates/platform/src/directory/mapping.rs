//! Trying whether a disk stamps a write through a memory map.

#![allow(unsafe_code, reason = "nothing else maps a file")]

use std::{fs::File, io, os::unix::fs::FileExt, time::SystemTime};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// Whether a write to a mapped page is stamped once that page has been flushed. `probe` is an empty
/// file that nothing else has open.
pub(super) fn stamps_mapped_writes(probe: &File) -> io::Result<bool> {
    probe.write_all_at(&[0; 2], 0)?;
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel picks the address, so no other memory is touched.
    let page = unsafe { mmap(std::ptr::null_mut(), 1, access, MapFlags::SHARED, probe, 0)? };
    // SAFETY: the byte is mapped until the end of this function, and nothing else refers to it.
    let byte = unsafe { std::slice::from_raw_parts_mut(page.cast::<u8>(), 1) };
    // The kernel does the writing, so a full disk gives an error and no signal.
    let mut attempt = || {
        probe.read_exact_at(byte, 1)?;
        probe.sync_data()?;
        probe.set_modified(SystemTime::UNIX_EPOCH)?;
        probe.read_exact_at(byte, 1)?;
        Ok(probe.metadata()?.modified()? != SystemTime::UNIX_EPOCH)
    };
    let is_stamped = attempt();
    // SAFETY: it is the mapping from above, which is no longer used.
    unsafe { munmap(page, 1)? };
    is_stamped
}
