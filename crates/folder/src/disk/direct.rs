//! Writing a large download straight to the disk.
//!
//! Through the page cache a file takes one writer at a time, each byte needs a fresh page, and the
//! download pushes out what the user was working with. A direct write has none of those costs, but
//! must cover whole blocks, and chunks begin and end anywhere.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use cranny_platform::files;
use parking_lot::Mutex;

/// Offsets, lengths and buffers are multiples of this, which suits every common disk.
const BLOCK_BYTES: usize = 4 << 10;

/// How many writes one file has under way. Eight chunks keep a fast disk busy.
const LANES: usize = 8;

/// The most odd ends that wait for their neighbours: 4 MiB.
const ENDS_MAX: usize = 1024;

/// One file, open both with and without the page cache.
pub struct DirectWriter {
    cached: File,
    direct: File,
    /// The parts of chunks that fill only part of a block, by offset.
    ends: Mutex<BTreeMap<u64, Vec<u8>>>,
    lanes: [Mutex<Vec<u8>>; LANES],
    turn: AtomicUsize,
}

impl DirectWriter {
    pub fn new(cached: File, direct: File) -> Self {
        let (ends, lanes, turn) = Default::default();
        Self { cached, direct, ends, lanes, turn }
    }

    /// Writes bytes that no other call writes. Their odd ends may wait until [`Self::finish`].
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let whole = block_after(offset)..block_before(end);
        if whole.start >= whole.end {
            return files::write_at(&self.cached, offset, bytes);
        }
        let part = |from: u64, to: u64| &bytes[(from - offset) as usize..(to - offset) as usize];
        let first = self.pair(offset, part(offset, whole.start), block_before(offset)..offset)?;
        let last = self.pair(whole.end, part(whole.end, end), end..block_after(end))?;
        let parts = [&first, part(whole.start, whole.end), &last];
        self.write_blocks(whole.start - first.len() as u64, &parts)
    }

    /// Writes the ends that found no neighbour. The caller then flushes the file as usual.
    pub fn finish(&self) -> io::Result<()> {
        let ends = std::mem::take(&mut *self.ends.lock());
        ends.iter().try_for_each(|(offset, bytes)| files::write_at(&self.cached, *offset, bytes))
    }

    /// The block that an odd end makes with the bytes at `rest`, if those are here. If not, it
    /// keeps the end and gives nothing.
    fn pair(&self, offset: u64, end: &[u8], rest: Range<u64>) -> io::Result<Vec<u8>> {
        let mut ends = self.ends.lock();
        let fits = |other: &Vec<u8>| other.len() + end.len() == BLOCK_BYTES;
        if end.is_empty() {
            return Ok(Vec::new());
        } else if ends.get(&rest.start).is_some_and(fits) {
            let other = ends.remove(&rest.start).expect("it was just found");
            return Ok(if rest.start < offset { [&other, end] } else { [end, &other] }.concat());
        } else if ends.len() < ENDS_MAX {
            ends.insert(offset, end.to_vec());
        } else {
            files::write_at(&self.cached, offset, end)?;
        }
        Ok(Vec::new())
    }

    fn write_blocks(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let free = self.lanes.iter().find_map(Mutex::try_lock);
        let mut lane =
            free.unwrap_or_else(|| self.lanes[self.turn.fetch_add(1, Relaxed) % LANES].lock());
        lane.clear();
        lane.reserve_exact(BLOCK_BYTES + parts.iter().map(|part| part.len()).sum::<usize>());
        let skip = lane.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        lane.resize(skip, 0);
        parts.iter().for_each(|part| lane.extend_from_slice(part));
        match files::write_at(&self.direct, offset, &lane[skip..]) {
            // A few disks have larger blocks still, and say so only now.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                files::write_at(&self.cached, offset, &lane[skip..])
            }
            written => written,
        }
    }
}

fn block_before(offset: u64) -> u64 {
    offset - offset % BLOCK_BYTES as u64
}

fn block_after(offset: u64) -> u64 {
    offset.next_multiple_of(BLOCK_BYTES as u64)
}

#[cfg(test)]
mod tests {
    use cranny_platform::directory::Directory;
    use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
    use rayon::prelude::*;

    use super::*;

    #[test]
    fn chunks_of_any_size_in_any_order_make_the_file() {
        // The last count leaves more ends waiting than there is room for.
        for (seed, count) in (0..).zip([1, 2, 50, 4 * ENDS_MAX]) {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut bytes, mut chunks) = (Vec::new(), Vec::new());
            for _ in 0..count {
                let odd = rng.random_range(1..4 * BLOCK_BYTES);
                let length = if rng.random_ratio(1, 8) { BLOCK_BYTES } else { odd };
                chunks.push(bytes.len()..bytes.len() + length);
                bytes.resize(bytes.len() + length, 0);
            }
            rng.fill_bytes(&mut bytes);
            chunks.shuffle(&mut rng);

            let folder = tempfile::tempdir().unwrap();
            let (path, top) = (folder.path().join("file"), Directory::open(folder.path()).unwrap());
            let cached = File::create(&path).unwrap();
            // The pairing of ends is the same on a disk that takes no direct writes.
            let direct = top.open_direct("file", bytes.len() as u64);
            let direct = direct.unwrap_or_else(|_| cached.try_clone().unwrap());
            let writer = DirectWriter::new(cached, direct);
            let write = |at: Range<usize>| writer.write_at(at.start as u64, &bytes[at]).unwrap();
            chunks.into_par_iter().for_each(write);
            writer.finish().unwrap();
            assert!(std::fs::read(path).unwrap() == bytes, "with {count} chunks");
        }
    }
}
