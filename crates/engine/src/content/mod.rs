//! Turns files into blobs and back, in bounded memory and on all cores.
//!
//! Nothing here knows about stores or epochs: [`Blobs`] hides them.

mod codec;
mod cut;
mod load;
mod pack;
mod plan;
mod store;
#[cfg(test)]
mod tests;

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_format::{
    DocId,
    document::{BlobId, Chunk, Content, Upload, UploadId},
    epoch::EpochId,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

pub(crate) use self::{load::load, store::store};
use crate::{DiskError, Error, Result, Runtime, Sink, Source};

/// Small files share blobs of `1 << SMALL_SHIFT` bytes, which is what fetching one of them costs.
pub(crate) const SMALL_SHIFT: u8 = 20;

/// A large file has blobs of `1 << LARGE_SHIFT` bytes, since stores charge by the request.
const LARGE_SHIFT: u8 = 22;

/// The most bytes of blobs on their way at once. It fills 10 Gbit/s at a 40 ms round trip.
const WINDOW_BYTES: usize = 96 << 20;

/// The most blobs on their way at once, however small.
const WINDOW_BLOBS: usize = 128;

/// Where blobs are kept.
#[async_trait]
pub(crate) trait Blobs: Send + Sync {
    /// Records uploads before they are made. Each is given by its shift and its most blobs.
    async fn reserve(&self, wanted: Vec<(u8, u32)>) -> Result<Vec<UploadId>>;

    /// Seals a blob, and returns once enough stores hold it.
    async fn put(&self, blob: BlobId, plain: Bytes) -> Result<EpochId>;

    /// A blob's plain bytes, checked against its upload's record.
    async fn get(&self, blob: BlobId) -> Result<Bytes>;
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

/// Bounds the bytes of blobs on their way.
struct Window(Arc<Semaphore>);

impl Window {
    fn new() -> Self {
        Self(Arc::new(Semaphore::new(WINDOW_BYTES)))
    }

    /// Waits for room for one blob. The room is given back when the permit is dropped.
    async fn admit(&self, blob: BlobId) -> OwnedSemaphorePermit {
        let bytes = blob.upload.blob_size().max(WINDOW_BYTES / WINDOW_BLOBS);
        self.0.clone().acquire_many_owned(bytes as u32).await.expect("the window is never closed")
    }
}

fn local_error(error: io::Error) -> Error {
    DiskError(error.to_string()).into()
}
