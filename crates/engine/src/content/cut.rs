//! Cuts a file into chunks at places that its content decides, so that an insertion changes few.
//!
//! A keyed gear hash alone would let a store that sees chunk sizes recover the key. Stores never
//! see them here: chunks are packed end to end into blobs of one size.

use bytes::Bytes;
use cranny_format::{DocId, keys::ContentKey, limits::CHUNK_BYTES_MAX};
use fastcdc::v2020::{MASKS, cut_gear};

/// The smallest chunk but a file's last. The search skips these bytes, so it reads only a third of
/// a file.
pub(super) const CHUNK_BYTES_MIN: usize = 512 << 10;

/// Past the minimum, a cut comes every `1 << GAP_BITS` bytes on average.
const GAP_BITS: usize = 18;

/// Cuts one file, which arrives in segments.
pub(super) struct Cutter {
    table: [u64; 256],
    shifted_table: [u64; 256],
    /// The bytes since the last cut.
    rest: Bytes,
}

impl Cutter {
    pub fn new(key: &ContentKey, doc: DocId) -> Self {
        let table = key.cut_table(doc);
        Self { table, shifted_table: table.map(|word| word << 1), rest: Bytes::new() }
    }

    /// The chunks that `segment` completes. Only one that straddles two segments is copied.
    ///
    /// Every segment but the last must be longer than the largest chunk.
    pub fn push(&mut self, mut segment: Bytes, last: bool) -> Vec<Bytes> {
        let mut chunks = Vec::new();
        if !self.rest.is_empty() {
            let rest = std::mem::take(&mut self.rest);
            let reach = segment.len().min(CHUNK_BYTES_MAX - rest.len());
            let mut joined = cranny_format::buffers::join(&[&rest, &segment[..reach]]);
            // The search is one byte short of seeing a cut at the very end of a segment.
            let length = self.first_cut(&joined).max(rest.len());
            joined.truncate(length);
            segment = segment.slice(length - rest.len()..);
            chunks.push(joined);
        }
        while !segment.is_empty() {
            let length = self.first_cut(&segment);
            if length == segment.len() && length < CHUNK_BYTES_MAX && !last {
                self.rest = segment;
                break;
            }
            chunks.push(segment.split_to(length));
        }
        chunks
    }

    /// The length of the first chunk of `bytes`, or of all of them if they hold no cut.
    fn first_cut(&self, bytes: &[u8]) -> usize {
        let (min, max, mask) = (CHUNK_BYTES_MIN, CHUNK_BYTES_MAX, MASKS[GAP_BITS]);
        let (table, shifted) = (&self.table, &self.shifted_table);
        cut_gear(bytes, min, min, max, mask, mask, mask << 1, mask << 1, table, shifted).1
    }
}
