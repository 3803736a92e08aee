//! A download that is only to be saved again. It lies on the disk under a key that is never stored,
//! so the disk's free blocks show a thief nothing.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    ops::Range,
    sync::Arc,
};

use cranny_engine::{Runtime, Sink, Source};
use cranny_format::{envelope::Place, keys::Secret};
use parking_lot::Mutex;

use crate::{disk::Staged, policy::noise::is_blank};

/// Reading a byte opens the whole of its piece.
const PIECE_BYTES: usize = 256 << 10;

pub struct Sealed {
    file: Staged,
    size: u64,
    key: Secret,
    runtime: Arc<dyn Runtime>,
    pieces: Mutex<Pieces>,
}

#[derive(Default)]
struct Pieces {
    /// For the offset of each piece, its size and where the file has it. Zeros are left out.
    places: BTreeMap<u64, (usize, Range<u64>)>,
    end: u64,
}

impl Sealed {
    pub fn new(file: Staged, size: u64, runtime: Arc<dyn Runtime>) -> Self {
        let key = Secret::random(&mut runtime.rng());
        Self { file, size, key, runtime, pieces: Mutex::default() }
    }

    fn place(&self, offset: u64) -> Place {
        Place::derive(&self.key, "staged piece", &offset)
    }
}

impl Sink for Sealed {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let all = (offset..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES));
        for (offset, plain) in all.filter(|(_, it)| !is_blank(it)) {
            let sealed = self.place(offset).seal_bytes(plain, &mut self.runtime.rng());
            let mut pieces = self.pieces.lock();
            let place = pieces.end..pieces.end + sealed.len() as u64;
            pieces.end = place.end;
            pieces.places.insert(offset, (plain.len(), place.clone()));
            drop(pieces);
            self.file.write_at(place.start, &sealed)?;
        }
        Ok(())
    }

    fn finish(&self) -> io::Result<()> {
        Sink::finish(&self.file)
    }
}

impl Source for Sealed {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (first, end) =
            (offset.saturating_sub(PIECE_BYTES as u64), offset + buffer.len() as u64);
        let pieces = self.pieces.lock();
        let near = pieces.places.range(first..end).map(|(start, it)| (*start, it.clone()));
        let needed =
            Vec::from_iter(near.filter(|(start, (size, _))| start + *size as u64 > offset));
        drop(pieces);
        buffer.fill(0);
        for (start, (size, place)) in needed {
            let mut sealed = vec![0; (place.end - place.start) as usize];
            self.file.read_at(place.start, &mut sealed)?;
            let plain = self.place(start).open_bytes(sealed.into()).ok();
            let plain = plain.filter(|it| it.len() == size).ok_or(ErrorKind::InvalidData)?;
            let (from, to) = (start.max(offset), end.min(start + size as u64));
            buffer[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&plain[(from - start) as usize..(to - start) as usize]);
        }
        Ok(())
    }

    fn finish(&self) -> io::Result<()> {
        Source::finish(&self.file)
    }
}
