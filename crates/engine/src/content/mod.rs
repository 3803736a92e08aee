//! Turns files into blobs and back, in bounded memory and on all cores.
//!
//! Nothing here knows about stores or epochs: [`Blobs`] hides them.

mod buffer;
mod codec;
mod cut;
mod load;
mod pack;
mod plan;
mod rebuild;
mod slice;
mod store;
#[cfg(test)]
mod tests;
mod window;

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{
    DocId, Hash,
    document::{BlobId, Chunk, Content, Upload, UploadId},
    epoch::EpochId,
};
use tokio::sync::oneshot;

pub(crate) use self::{
    buffer::Buffer,
    codec::Decoder,
    load::{load, placed},
    plan::Reservation,
    rebuild::{Extent, rebuild},
    store::store,
    window::{Budget, Window},
};
use crate::{DiskError, Error, Result, Runtime, Sink, Source};

/// Small files share blobs of `1 << SMALL_SHIFT` bytes, which is what fetching one of them costs.
pub(crate) const SMALL_SHIFT: u8 = 20;

impl Error {
    /// The outcome of a change that a save has left for the next.
    pub const DEFERRED: Self = Self::Waiting("it is left for the next save");

    /// Why a transfer has ended that its caller no longer wants.
    pub const UNWANTED: Self = Self::Waiting("the file is no longer wanted");
}

/// Where blobs are kept.
#[async_trait]
pub(crate) trait Blobs: Send + Sync {
    /// Records uploads before they are made.
    async fn reserve(&self, wanted: Vec<Reservation>) -> Result<Vec<UploadId>>;

    /// Learns where a new chunk of an item lies, before any blob that holds it is put.
    fn note_chunk(&self, _item: usize, _offset: u64, _chunk: &Chunk) {}

    /// Seals a blob that has this hash, and returns once enough stores hold it.
    async fn put(&self, blob: BlobId, plain: Bytes, hash: Hash) -> Result<EpochId>;

    /// Learns about how many bytes are to be moved, before any is.
    fn note_size(&self, _bytes: u64) {}

    /// About how many bytes the link sends in a few seconds.
    fn window(&self) -> u64 {
        u64::MAX
    }

    /// How many bytes of blobs a save may have ready, beyond one more.
    fn backlog_max(&self) -> u64 {
        u64::MAX
    }

    /// Waits until the link has room for a blob, and keeps that for its [`Self::get`].
    async fn admit(&self, _blob: BlobId) {}

    /// A blob's plain bytes, checked against its upload's record.
    async fn get(&self, blob: BlobId) -> Result<Bytes>;

    /// Large files get blobs of `1 << large_shift()` bytes, since stores charge by the request.
    fn large_shift(&self) -> u8;

    /// Whether an item gets such blobs whatever its size, since it is part of a larger file.
    fn stays_large(&self, _item: usize) -> bool {
        false
    }

    /// The memory that this transfer shares with others.
    fn budget(&self) -> &Budget;
}

/// A file to store.
pub(crate) struct Item {
    /// Its document, which decides where it is cut.
    pub doc: DocId,
    /// Its bytes.
    pub source: Arc<dyn Source>,
    /// Stored chunks that it may refer to instead of uploading them again.
    pub reusable: Vec<Chunk>,
}

/// What [`store`] did.
pub(crate) struct Stored {
    /// One outcome for each item, in order.
    pub contents: Vec<Result<Content>>,
    /// One record for each reservation. One that was not needed has no blobs.
    pub uploads: Vec<Upload>,
}

/// A file to load.
pub(crate) struct Wanted {
    /// What to load.
    pub content: Content,
    /// What the sink's local copy should hold.
    pub have: Option<Content>,
    /// Where the bytes go.
    pub sink: Arc<dyn Sink>,
}

/// Runs heavy or blocking work off the caller's thread, and returns its result.
pub(crate) async fn offload<T: Send + 'static>(
    runtime: &Arc<dyn Runtime>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = oneshot::channel();
    runtime.offload(Box::new(move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))))));
    match receiver.await {
        Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
        // Only a runtime that is shutting down drops work, and it will drop the caller next.
        Err(_) => std::future::pending().await,
    }
}

fn local_error(error: io::Error) -> Error {
    DiskError(error.to_string()).into()
}
