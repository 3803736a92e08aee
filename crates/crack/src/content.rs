//! Puts documents together from the blobs that the thief opened.

use std::collections::BTreeMap;

use bytes::Bytes;
use cranny_format::{
    FormatError,
    document::{BlobId, Chunk, Content},
    envelope::Place,
    layout::{Pieces, SHARDS},
};

use crate::{Document, Loot};

/// Decrypted blobs.
#[derive(Default)]
pub(crate) struct Blobs {
    whole: BTreeMap<BlobId, Bytes>,
    shards: BTreeMap<BlobId, Pieces>,
}

impl Blobs {
    /// Opens what a store gave for a blob: a whole copy, or a shard of any rank.
    pub(crate) fn open(
        &mut self,
        place: &Place,
        blob: BlobId,
        bytes: Bytes,
    ) -> Result<(), FormatError> {
        let shard = |rank| Some((rank, place.shard(rank).open_bytes(bytes.clone()).ok()?));
        let plain = match place.open_bytes(bytes.clone()) {
            Ok(plain) => Some(plain),
            Err(error) => {
                let shards = self.shards.entry(blob).or_default();
                shards.extend([(0..SHARDS.sites).find_map(shard).ok_or(error)?]);
                SHARDS.join(shards, |_| true)
            }
        };
        self.whole.extend(plain.map(|plain| (blob, plain)));
        Ok(())
    }

    pub(crate) fn whole(&self, blob: BlobId) -> Option<&Bytes> {
        self.whole.get(&blob)
    }

    /// Every known version that these blobs hold in full.
    pub(crate) fn documents(&self, loot: &Loot) -> Vec<Document> {
        let files = loot.files.iter().filter(|(_, (_, content))| !content.chunks.is_empty());
        files
            .filter_map(|(version, (path, content))| {
                let chunks = content.chunks.iter().map(|chunk| {
                    let slots = loot.slots.get(&chunk.upload).into_iter().flatten();
                    let mut places = slots.map(|slot| slot.relocate(*chunk)).chain([*chunk]);
                    places.find_map(|chunk| self.read_chunk(&chunk))
                });
                let blake3 = blake3::hash(&chunks.collect::<Option<Vec<_>>>()?.concat()).into();
                Some(Document {
                    path: path.clone(),
                    version: *version,
                    size: content.size(),
                    blake3,
                })
            })
            .collect()
    }

    pub(crate) fn read(&self, content: &Content) -> Option<Vec<u8>> {
        let chunks = content.chunks.iter().map(|chunk| self.read_chunk(chunk));
        Some(chunks.collect::<Option<Vec<_>>>()?.concat())
    }

    fn read_chunk(&self, chunk: &Chunk) -> Option<Vec<u8>> {
        let mut stored = Vec::with_capacity(chunk.stored as usize);
        let mut skip = chunk.offset as usize % chunk.upload.blob_size();
        for blob in chunk.blobs() {
            let rest = self.whole.get(&blob)?.get(std::mem::take(&mut skip)..)?;
            stored.extend_from_slice(&rest[..rest.len().min(chunk.stored as usize - stored.len())]);
        }
        if chunk.stored < chunk.size {
            stored = zstd::bulk::decompress(&stored, chunk.size as usize).ok()?;
        }
        (stored.len() == chunk.size as usize).then_some(stored)
    }
}
