//! Documents, their versions and their content.
//!
//! An upload is one stream of compressed chunks, cut into blobs of a fixed size. Stores see only
//! blobs, so the sizes of chunks and of packed files stay hidden.

use std::ops::Range;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    Bond, DeviceId, DocId, DocPath, Hash, VersionId, encode,
    epoch::EpochId,
    layout::{SHARDED_BYTES_STEP, SHARDED_SHIFT_MIN},
    limits::{BLOB_SHIFT_MAX, CHUNK_BYTES_MAX, FILE_BYTES_MAX, UPLOAD_BLOBS_MAX},
};

/// One state of a document. It stays live until another version names it as a parent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The document.
    pub doc: DocId,
    /// This version.
    pub id: VersionId,
    /// The versions of the same document that this one supersedes.
    pub parents: Vec<VersionId>,
    /// One more than its parents' highest. The most edited side of a conflict keeps the name, so
    /// editing it further never makes two files swap.
    pub generation: u32,
    /// What the document now is, or `None` if this version deletes it.
    pub node: Option<Node>,
}

/// A document's place and body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// The path that the author gave it.
    pub path: DocPath,
    /// What is there.
    pub body: Body,
}

/// What a path holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// A regular file.
    File(Content, Attributes),
    /// A folder that exists even if it is empty.
    Folder,
}

/// What is kept of a file beside its bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attributes {
    /// The modification time, in nanoseconds from 1970. It never decides order.
    pub modified_ns: i64,
    /// The Unix permission bits. Before format 3, the two highest bits may be set too.
    pub mode: u16,
    /// Set on a database and on the logs that were saved with it, from format 3 on.
    pub bond: Option<Bond>,
}

/// A file's bytes, by reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// The content hash of the whole file, however it was cut.
    pub hash: Hash,
    /// The chunks, in order.
    pub chunks: Vec<Chunk>,
}

/// A run of a file's bytes, and where an upload holds it. It names no epoch and no store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The content hash of the plain bytes.
    pub id: Hash,
    /// The number of plain bytes.
    pub size: u32,
    /// The upload that first stored it.
    pub upload: UploadId,
    /// Where it starts in the upload's stream.
    pub offset: u64,
    /// Its length there. It is compressed with zstd exactly when this is less than `size`.
    pub stored: u32,
}

/// An upload. Ids are never used twice, so a deleted name is never put again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UploadId {
    /// Random bytes, of which the second half may name the owner.
    pub nonce: [u8; 12],
    /// Every blob but the last holds `1 << shift` bytes.
    pub shift: u8,
}

/// One stored piece of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    /// The upload.
    pub upload: UploadId,
    /// The blob's position in it.
    pub index: u32,
}

/// A finished upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Its id.
    pub id: UploadId,
    /// The epochs under which its writer put blobs.
    pub epochs: Vec<EpochId>,
    /// The length of its stream in bytes.
    pub size: u64,
    /// The content hash of each blob, which lets a mover check one without knowing its chunks.
    pub blobs: Vec<Hash>,
}

impl Version {
    /// The file content, if this version is a file.
    pub fn content(&self) -> Option<&Content> {
        match &self.node.as_ref()?.body {
            Body::File(content, _) => Some(content),
            Body::Folder => None,
        }
    }
}

impl Attributes {
    /// The same without the two bits that release 0.2.0 uses for links.
    pub fn unmarked(self) -> Self {
        Self { mode: self.mode & 0x3fff, ..self }
    }
}

impl Content {
    /// The file's size in bytes.
    pub fn size(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.size)).sum()
    }

    /// Whether every size is within the format's limits.
    pub fn is_valid(&self) -> bool {
        self.size() <= FILE_BYTES_MAX && self.chunks.iter().all(Chunk::is_valid)
    }
}

impl Chunk {
    /// The blobs that hold this chunk.
    pub fn blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        let upload = self.upload;
        let first = self.offset >> upload.shift;
        let last = (self.span().end - 1) >> upload.shift;
        (first..=last).map(move |index| upload.blob(index as u32))
    }

    /// The chunk's bytes within the upload's stream.
    pub fn span(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.stored)
    }

    fn is_valid(&self) -> bool {
        self.upload.is_valid()
            && (1..=self.size).contains(&self.stored)
            && self.size as usize <= CHUNK_BYTES_MAX
            && self.offset >> self.upload.shift < u64::from(UPLOAD_BLOBS_MAX)
    }
}

impl UploadId {
    /// Draws the id of an upload whose blobs hold `1 << shift` bytes.
    pub fn random(shift: u8, rng: &mut impl CryptoRng) -> Self {
        let mut nonce = [0; 12];
        rng.fill_bytes(&mut nonce);
        Self { nonce, shift }
    }

    /// The id with the same first half whose second half names `owner`.
    pub fn owned_by(mut self, owner: DeviceId) -> Self {
        let (drawn, tag) = self.nonce.split_at_mut(6);
        let digest = blake3::derive_key("cranny upload owner", &encode(&(owner, &*drawn)));
        tag.copy_from_slice(&digest[..tag.len()]);
        self
    }

    /// Whether it names this device as its owner. Ids from the first release name nobody.
    pub fn names(self, device: DeviceId) -> bool {
        self.owned_by(device) == self
    }

    /// The size of a full blob.
    pub fn blob_size(self) -> usize {
        1 << self.shift
    }

    /// The blob at `index`.
    pub fn blob(self, index: u32) -> BlobId {
        BlobId { upload: self, index }
    }

    /// Whether the blob size is within the format's limits.
    pub fn is_valid(self) -> bool {
        (10..=BLOB_SHIFT_MAX).contains(&self.shift)
    }
}

impl Upload {
    /// Whether its sizes agree and are within the format's limits.
    pub fn is_valid(&self) -> bool {
        self.id.is_valid()
            && (self.id.shift < SHARDED_SHIFT_MIN
                || self.size.is_multiple_of(SHARDED_BYTES_STEP as u64))
            && self.blobs.len() <= UPLOAD_BLOBS_MAX as usize
            && self.size.div_ceil(self.id.blob_size() as u64) == self.blobs.len() as u64
    }
}
