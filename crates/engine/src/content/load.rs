//! The way down: take what local copies hold, then fetch each remaining blob once.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cranny_format::{
    FormatError, Hash,
    document::{BlobId, Chunk, Content},
    keys::ContentKey,
    limits::CHUNK_BYTES_MAX,
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;

use super::{Blobs, Wanted, codec::Decoder, local_error, offload, window::BLOBS_AT_ONCE};
use crate::{Result, Runtime, Sink};

/// Chunks being copied from local files at once.
const LOCAL_STEPS: usize = 16;

/// Loads files into their sinks, and returns one outcome for each, in order.
pub(crate) async fn load(
    runtime: &Arc<dyn Runtime>,
    key: &ContentKey,
    blobs: &dyn Blobs,
    wanted: Vec<Wanted>,
) -> Vec<Result<()>> {
    let (mut files, mut local, mut remote) = (Vec::new(), Vec::new(), Vec::new());
    for (file, Wanted { content, have, sink }) in wanted.into_iter().enumerate() {
        let old: BTreeMap<Hash, u64> =
            have.iter().flat_map(placed).map(|(offset, chunk)| (chunk.id, offset)).collect();
        for (offset, chunk) in placed(&content) {
            let need = Need { file, offset, chunk };
            match old.get(&chunk.id) {
                Some(old_offset) => local.push((need, *old_offset)),
                None => remote.push(need),
            }
        }
        files.push(File { sink, missing: Mutex::new(Ok(content.chunks.len())) });
    }
    let job = Arc::new(Job { key: key.clone(), files });

    let worker = job.clone();
    offload(runtime, move || worker.files.iter().for_each(|file| file.record(Ok(0)))).await;
    remote.extend(copy_local(runtime, &job, local).boxed().await);
    fetch(runtime, &job, blobs, remote).boxed().await;
    job.files.iter().map(|file| file.missing.lock().clone().map(drop)).collect()
}

/// What the workers share.
struct Job {
    key: ContentKey,
    files: Vec<File>,
}

struct File {
    sink: Arc<dyn Sink>,
    /// How many chunks are still to write, or the first failure.
    missing: Mutex<Result<usize>>,
}

/// A chunk that belongs at `offset` of a file.
#[derive(Clone, Copy)]
struct Need {
    file: usize,
    offset: u64,
    chunk: Chunk,
}

/// What one blob is wanted for.
#[derive(Default)]
struct Uses {
    /// Every file with a chunk in it.
    files: Vec<usize>,
    /// The chunks that end in it.
    needs: Vec<Need>,
}

/// The latest blobs, as far back as one chunk can reach.
type Recent = BTreeMap<BlobId, Result<Bytes>>;

impl File {
    /// Counts chunks as written, and finishes the file if they were the last.
    fn record(&self, written: Result<usize>) {
        let mut missing = self.missing.lock();
        *missing = missing.clone().and_then(|before| match before - written? {
            0 => self.sink.finish().map(|()| 0).map_err(local_error),
            left => Ok(left),
        });
    }

    fn write(&self, offset: u64, plain: Result<Bytes>) {
        let write = |plain: Bytes| self.sink.write_at(offset, &plain).map_err(local_error);
        self.record(plain.and_then(write).map(|()| 1));
    }

    fn failure(&self) -> Result<usize> {
        self.missing.lock().clone()
    }
}

/// A file's chunks, each with its offset.
pub(crate) fn placed(content: &Content) -> impl Iterator<Item = (u64, Chunk)> {
    content.chunks.iter().scan(0, |end, chunk| {
        *end += u64::from(chunk.size);
        Some((*end - u64::from(chunk.size), *chunk))
    })
}

/// Copies chunks from the sinks' old copies, and returns those that were not there after all.
async fn copy_local(
    runtime: &Arc<dyn Runtime>,
    job: &Arc<Job>,
    needs: Vec<(Need, u64)>,
) -> Vec<Need> {
    let copies = stream::iter(needs).map(|(need, old_offset)| {
        let job = job.clone();
        offload(runtime, move || {
            let file = &job.files[need.file];
            let mut plain = vec![0; need.chunk.size as usize];
            let read = file.sink.read_old_at(old_offset, &mut plain);
            if read.is_err() || job.key.hash(&plain) != need.chunk.id {
                return Some(need);
            }
            file.write(need.offset, Ok(plain.into()));
            None
        })
    });
    copies.buffered(LOCAL_STEPS).filter_map(std::future::ready).collect().await
}

async fn fetch(runtime: &Arc<dyn Runtime>, job: &Arc<Job>, blobs: &dyn Blobs, needs: Vec<Need>) {
    let window = &blobs.budget().for_blobs();
    let mut recent = Recent::new();
    stream::iter(uses_by_blob(needs))
        .then(|(blob, uses)| async move { (window.admit_blob(blob).await, blob, uses) })
        .boxed()
        .map(|(room, blob, Uses { files, needs })| async move {
            // A blob that only failed files would use is not worth fetching.
            let alive = files.iter().map(|file| job.files[*file].failure()).reduce(Result::or);
            let bytes = match alive {
                Some(Err(error)) => Err(error),
                _ => blobs.get(blob).await,
            };
            (room, blob, needs, bytes)
        })
        .buffered(BLOBS_AT_ONCE)
        .map(move |(room, blob, needs, bytes)| {
            let reach = CHUNK_BYTES_MAX.div_ceil(blob.upload.blob_size()) as u32;
            recent.retain(|old, _| old.upload == blob.upload && blob.index - old.index <= reach);
            recent.insert(blob, bytes);
            let (job, recent) = (job.clone(), recent.clone());
            offload(runtime, move || {
                let mut decoder = Decoder::default();
                for Need { file, offset, chunk } in needs {
                    let stored = extract(&recent, &chunk);
                    let plain = stored.and_then(|it| decoder.decode(&job.key, &chunk, it));
                    job.files[file].write(offset, plain);
                }
                drop(room);
            })
        })
        .buffer_unordered(BLOBS_AT_ONCE)
        .collect()
        .await
}

/// The blobs that hold `needs`, in stream order.
fn uses_by_blob(needs: Vec<Need>) -> BTreeMap<BlobId, Uses> {
    let mut all = BTreeMap::<BlobId, Uses>::new();
    for need in needs {
        let mut blobs = need.chunk.blobs().peekable();
        while let Some(blob) = blobs.next() {
            let uses = all.entry(blob).or_default();
            uses.files.push(need.file);
            if blobs.peek().is_none() {
                uses.needs.push(need);
            }
        }
    }
    all
}

/// A chunk's stored bytes. They are copied only if they straddle blobs.
fn extract(recent: &Recent, chunk: &Chunk) -> Result<Bytes> {
    let span = chunk.span();
    let mut parts = Vec::new();
    for blob in chunk.blobs() {
        let bytes = recent[&blob].clone()?;
        let base = u64::from(blob.index) << blob.upload.shift;
        let start = span.start.saturating_sub(base) as usize;
        let end = ((span.end - base) as usize).min(blob.upload.blob_size());
        if end > bytes.len() {
            return Err(FormatError::Malformed.into());
        }
        parts.push(bytes.slice(start..end));
    }
    Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
}
