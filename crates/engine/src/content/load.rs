//! The way down: take what local copies hold, then fetch each remaining blob once.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cranny_format::{
    FormatError, Hash,
    document::{BlobId, Chunk, Content},
    keys::ContentKey,
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;

use super::{Blobs, Wanted, codec::Decoder, local_error, offload, window::BLOBS_AT_ONCE};
use crate::{Error, Result, Runtime, Sink};

/// Chunks being copied from local files at once.
const LOCAL_STEPS: usize = 16;

/// Loads files into their sinks, and returns one outcome for each, in order.
#[boxed]
pub(crate) async fn load(
    runtime: &Arc<dyn Runtime>,
    key: &ContentKey,
    blobs: &dyn Blobs,
    wanted: Vec<Wanted>,
) -> Vec<Result<()>> {
    let (mut files, mut needs) = (Vec::new(), Vec::new());
    for (file, Wanted { content, have, sink }) in wanted.into_iter().enumerate() {
        let old: BTreeMap<Hash, u64> =
            have.iter().flat_map(placed).map(|(offset, chunk)| (chunk.id, offset)).collect();
        // Each document is cut at places of its own.
        let is_copy = have.is_some_and(|have| have.hash == content.hash);
        for (offset, chunk) in placed(&content) {
            let old_offset = if is_copy { Some(offset) } else { old.get(&chunk.id).copied() };
            needs.push((Need { file, offset, chunk }, old_offset));
        }
        let missing = Mutex::new(Ok(content.chunks.len()));
        files.push(File { sink, missing, is_resumed: AtomicBool::new(false) });
    }
    let job = Arc::new(Job { key: key.clone(), files });

    let worker = job.clone();
    offload(runtime, move || worker.files.iter().for_each(File::begin)).await;
    let (local, remote): (Vec<_>, Vec<_>) = needs
        .into_iter()
        .partition(|(need, old)| old.is_some() || job.files[need.file].is_resumed.load(Relaxed));
    let mut remote = Vec::from_iter(remote.into_iter().map(|(need, _)| need));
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
    /// Whether the sink holds what an interrupted fetch wrote.
    is_resumed: AtomicBool,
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
    /// The chunks that lie within it.
    inside: Vec<Need>,
    straddlers: Vec<Arc<Straddler>>,
}

/// A chunk that lies in several blobs. Whichever of them comes last writes it.
struct Straddler {
    need: Need,
    /// The parts that have come, by blob.
    parts: Mutex<BTreeMap<BlobId, Bytes>>,
}

impl File {
    fn begin(&self) {
        self.is_resumed.store(self.sink.resume(), Relaxed);
        self.record(Ok(0));
    }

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

    fn has_failed(&self) -> bool {
        if !self.sink.is_wanted() {
            self.record(Err(Error::UNWANTED));
        }
        self.missing.lock().is_err()
    }
}

/// A file's chunks, each with its offset.
pub(crate) fn placed(content: &Content) -> impl Iterator<Item = (u64, Chunk)> {
    content.chunks.iter().scan(0, |end, chunk| {
        *end += u64::from(chunk.size);
        Some((*end - u64::from(chunk.size), *chunk))
    })
}

/// Finds chunks in place or in the sinks' old copies, and returns those that were in neither.
async fn copy_local(
    runtime: &Arc<dyn Runtime>,
    job: &Arc<Job>,
    needs: Vec<(Need, Option<u64>)>,
) -> Vec<Need> {
    let copies = stream::iter(needs).map(|(need, old_offset)| {
        let job = job.clone();
        offload(runtime, move || {
            let file = &job.files[need.file];
            let mut plain = vec![0; need.chunk.size as usize];
            let is_right = |plain: &[u8]| job.key.hash(plain) == need.chunk.id;
            if file.is_resumed.load(Relaxed)
                && file.sink.read_left_at(need.offset, &mut plain).is_ok()
                && is_right(&plain)
            {
                file.record(Ok(1));
                return None;
            }
            if old_offset.is_none_or(|at| file.sink.read_old_at(at, &mut plain).is_err())
                || !is_right(&plain)
            {
                return Some(need);
            }
            file.write(need.offset, Ok(plain.into()));
            None
        })
    });
    copies.buffered(LOCAL_STEPS).filter_map(std::future::ready).collect().await
}

/// Takes blobs in whatever order they come, so that a slow one holds up no other.
async fn fetch(runtime: &Arc<dyn Runtime>, job: &Arc<Job>, blobs: &dyn Blobs, needs: Vec<Need>) {
    let bytes = needs.iter().map(|need| u64::from(need.chunk.stored)).sum();
    let window = &blobs.budget().for_blobs(bytes);
    blobs.note_size(bytes);
    stream::iter(uses_by_blob(needs))
        .filter_map(|(blob, uses)| async move {
            // A blob that only failed files would use is not worth fetching.
            if uses.needs().all(|need| job.files[need.file].has_failed()) {
                return None;
            }
            let room = window.admit_blob(blob).await;
            blobs.admit(blob).await;
            Some((room, blob, uses))
        })
        .boxed()
        .map(|(room, blob, uses): (_, _, Uses)| async move {
            let (bytes, job) = (blobs.get(blob).await, job.clone());
            offload(runtime, move || {
                job.unpack(blob, bytes, uses);
                drop(room);
            })
            .await;
        })
        .buffer_unordered(BLOBS_AT_ONCE)
        .collect()
        .await
}

impl Job {
    /// Writes the chunks that a blob holds or completes.
    fn unpack(&self, blob: BlobId, bytes: Result<Bytes>, uses: Uses) {
        let mut decoder = Decoder::default();
        let mut write = |need: &Need, stored: Result<Bytes>| {
            let plain = stored.and_then(|it| decoder.decode(&self.key, &need.chunk, it));
            self.files[need.file].write(need.offset, plain);
        };
        let part = |chunk: &Chunk| {
            let (bytes, span) = (bytes.clone()?, span_in(blob, chunk));
            match span.end <= bytes.len() {
                true => Ok(bytes.slice(span)),
                false => Err(FormatError::Malformed.into()),
            }
        };
        uses.inside.iter().for_each(|need| write(need, part(&need.chunk)));

        let (heads, tails): (Vec<_>, Vec<_>) =
            uses.straddlers.iter().partition(|it| span_in(blob, &it.need.chunk).start == 0);
        for mut edge in [heads, tails] {
            // A part that waits must not keep the whole blob in memory, so the longest at each edge
            // is copied, and the others share that copy.
            edge.sort_by_key(|it| Reverse(span_in(blob, &it.need.chunk).len()));
            let mut copy = None;
            for Straddler { need, parts } in edge.into_iter().map(Arc::as_ref) {
                let span = span_in(blob, &need.chunk);
                let whole = part(&need.chunk).map(|part| {
                    let (start, copy) =
                        copy.get_or_insert_with(|| (span.start, Bytes::copy_from_slice(&part)));
                    let mut parts = parts.lock();
                    parts.insert(blob, copy.slice(span.start - *start..span.end - *start));
                    (parts.len() == need.chunk.blobs().count())
                        .then(|| Vec::from_iter(std::mem::take(&mut *parts).into_values()))
                });
                if let Some(parts) = whole.transpose() {
                    write(need, parts.map(|parts| parts.concat().into()));
                }
            }
        }
    }
}

impl Uses {
    fn needs(&self) -> impl Iterator<Item = &Need> {
        self.inside.iter().chain(self.straddlers.iter().map(|straddler| &straddler.need))
    }
}

/// The blobs that hold `needs`, in stream order.
fn uses_by_blob(needs: Vec<Need>) -> BTreeMap<BlobId, Uses> {
    let mut all = BTreeMap::<BlobId, Uses>::new();
    for need in needs {
        let mut blobs = need.chunk.blobs();
        if let (Some(blob), None) = (blobs.next(), blobs.next()) {
            all.entry(blob).or_default().inside.push(need);
            continue;
        }
        let straddler = Arc::new(Straddler { need, parts: Mutex::default() });
        for blob in need.chunk.blobs() {
            all.entry(blob).or_default().straddlers.push(straddler.clone());
        }
    }
    all
}

/// Where a chunk, or its part, lies in one of its blobs.
fn span_in(blob: BlobId, chunk: &Chunk) -> Range<usize> {
    let (span, base) = (chunk.span(), u64::from(blob.index) << blob.upload.shift);
    let end = ((span.end - base) as usize).min(blob.upload.blob_size());
    span.start.saturating_sub(base) as usize..end
}
