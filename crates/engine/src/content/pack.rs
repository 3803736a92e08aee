//! Lays chunks end to end and cuts the stream into blobs of one size.

use std::collections::BTreeMap;

use bytes::Bytes;
use cranny_format::{
    Hash,
    document::{BlobId, Chunk, UploadId},
};

/// The shortest stream. Most notes and messages are shorter, and so look alike.
const STREAM_BYTES_MIN: u64 = 4 << 10;

/// A blob that is ready to put. Its parts are joined later, off the packing thread.
pub(super) struct Packed {
    pub id: BlobId,
    pub parts: Vec<Bytes>,
}

/// Builds one upload's stream.
pub(super) struct Packer {
    upload: UploadId,
    size: u64,
    /// The blob being filled.
    parts: Vec<Bytes>,
    placed: BTreeMap<Hash, Chunk>,
}

impl Packer {
    pub fn new(upload: UploadId) -> Self {
        Self { upload, size: 0, parts: Vec::new(), placed: BTreeMap::new() }
    }

    /// Adds a chunk unless the stream has it already. Blobs that it fills go to `full`.
    pub fn add(&mut self, id: Hash, size: u32, bytes: Bytes, full: &mut Vec<Packed>) -> Chunk {
        if let Some(chunk) = self.placed.get(&id) {
            return *chunk;
        }
        let stored = bytes.len() as u32;
        let chunk = Chunk { id, size, upload: self.upload, offset: self.size, stored };
        self.placed.insert(id, chunk);
        self.append(bytes, full);
        chunk
    }

    /// Pads the stream, and sends its last blob to `full`.
    pub fn finish(mut self, full: &mut Vec<Packed>) {
        let padding = padded_size(self.size, self.upload) - self.size;
        self.append(vec![0; padding as usize].into(), full);
        if !self.parts.is_empty() {
            full.push(self.take_blob());
        }
    }

    fn append(&mut self, mut bytes: Bytes, full: &mut Vec<Packed>) {
        let blob_size = self.upload.blob_size();
        while !bytes.is_empty() {
            let room = blob_size - (self.size % blob_size as u64) as usize;
            let length = room.min(bytes.len());
            self.parts.push(bytes.split_to(length));
            self.size += length as u64;
            if length == room {
                full.push(self.take_blob());
            }
        }
    }

    fn take_blob(&mut self) -> Packed {
        let index = (self.size - 1) >> self.upload.shift;
        Packed { id: self.upload.blob(index as u32), parts: std::mem::take(&mut self.parts) }
    }
}

/// A stream's size with padding: four significant bits of it, or whole blobs if that is finer.
///
/// Padding each blob alone would not do. A short last blob would give a large file's size away
/// almost to the byte.
fn padded_size(size: u64, upload: UploadId) -> u64 {
    let step = (1 << size.max(1).ilog2().saturating_sub(3)).max(STREAM_BYTES_MIN);
    size.next_multiple_of(step.min(upload.blob_size() as u64))
}
