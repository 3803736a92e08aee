//! Finding the runs of zeros that need no room on the disk.

use std::ops::Range;

/// Disks allot room in blocks of this size.
const BLOCK_BYTES: u64 = 4 << 10;

/// A shorter run is written, since each hole splits the file on the disk.
const HOLE_BYTES_MIN: usize = 32 << 10;

/// The holes in `bytes`, which belong at `offset` of a file, in order.
pub(super) fn holes(offset: u64, bytes: &[u8]) -> Vec<Range<usize>> {
    let (mut holes, mut start) = (Vec::<Range<usize>>::new(), 0);
    while start < bytes.len() {
        let block_end = (offset + start as u64 + 1).next_multiple_of(BLOCK_BYTES);
        let end = bytes.len().min((block_end - offset) as usize);
        if bytes[start..end] == [0; BLOCK_BYTES as usize][..end - start] {
            match holes.last_mut().filter(|last| last.end == start) {
                Some(last) => last.end = end,
                None => holes.push(start..end),
            }
        }
        start = end;
    }
    holes.retain(|hole| hole.len() >= HOLE_BYTES_MIN);
    holes
}
