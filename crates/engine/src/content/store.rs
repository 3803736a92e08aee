//! The way up: read, cut, encode, pack, put.
//!
//! All five stages run at once. Cutting and packing need the order of the bytes, and do little
//! work; the other three run many steps in parallel.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cranny_format::{
    Hash,
    content_only::Size,
    document::{BlobId, Chunk, Content, Upload, UploadId},
    epoch::EpochId,
    keys::{ContentKey, SegmentHash},
    limits::FILE_BYTES_MAX,
};
use futures::{FutureExt, StreamExt, TryStreamExt, stream, stream::BoxStream};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{
    Blobs, Item, Stored,
    codec::Encoder,
    cut::{CHUNK_BYTES_MIN, Cutter},
    local_error, offload,
    pack::{Packed, Packer},
    plan::{self, Group, Span},
    slice::Slice,
    window::{BLOBS_AT_ONCE, Room, Window},
};
use crate::{Error, Result, Runtime, tasks::Signal};

/// The most steps in one stage. Their bytes are bounded by the budget.
const STEPS_AT_ONCE: usize = 16;

/// Stores files, and returns once every blob is put. A source that fails spoils only its own item.
#[boxed]
pub(crate) async fn store(
    runtime: &Arc<dyn Runtime>,
    key: &ContentKey,
    blobs: &dyn Blobs,
    mut items: Vec<Item>,
) -> Result<Stored> {
    for Item { source, reusable, .. } in &mut items {
        // What is left of a large file must not wait for a store for content only.
        let is_small = source.size() < plan::MEDIUM_FILE_BYTES;
        reusable.retain(|chunk| !is_small || Size::of(chunk.upload) == Size::Small);
        reusable.sort_by_key(|chunk| chunk.id);
    }
    let sizes: Vec<u64> = items.iter().map(|item| item.source.size()).collect();
    let bytes = sizes.iter().copied().fold(0, u64::saturating_add);
    let contents: Vec<_> = sizes.iter().map(|size| blank_content(*size)).collect();
    let groups = plan::groups(
        sizes.into_iter().enumerate().filter(|(at, _)| contents[*at].is_ok()),
        blobs.large_shift(),
        |item| blobs.stays_large(item),
    );
    let job =
        Arc::new(Job { key: key.clone(), items, cutting: Mutex::default(), is_over: false.into() });

    let (sender, receiver) = mpsc::unbounded_channel();
    let backlog = Signal::new((0, false));
    blobs.note_size(bytes);
    let window = blobs.budget().for_blobs(bytes);
    let out = Outlet { blobs, window, sender, backlog: &backlog, credits: Vec::new() };
    let window = blobs.budget().for_steps(bytes);
    let steps = job.clone().encoded(runtime, &groups, &window);
    let packing = job.pack(blobs, &groups, steps, contents, Slice::new(runtime, &backlog), out);
    let ((contents, reserved), puts) = futures::try_join!(
        packing.boxed(),
        put_all(runtime, &job, blobs, receiver, &backlog).boxed()
    )?;
    Ok(Stored { contents, uploads: reserved.into_iter().map(|id| record(id, &puts)).collect() })
}

/// What the workers share.
struct Job {
    key: ContentKey,
    /// Each one's reusable chunks are sorted by id.
    items: Vec<Item>,
    /// The file in the middle of being cut, with its segments' hashes so far.
    cutting: Mutex<Option<(Cutter, Vec<SegmentHash>)>>,
    /// Whether the slice has ended, so that the items which may wait are left out.
    is_over: AtomicBool,
}

/// One step's segments, each at some stage or failed.
struct Step<T> {
    segments: Vec<(Span, Result<T>)>,
    room: Room,
}

impl<A> Step<A> {
    fn advance<B>(self, mut stage: impl FnMut(Span, A) -> Result<B>) -> Step<B> {
        let advance =
            |(span, value): (Span, Result<A>)| (span, value.and_then(|it| stage(span, it)));
        Step { segments: self.segments.into_iter().map(advance).collect(), room: self.room }
    }
}

enum Segment {
    /// A whole file, which needs nothing from the steps before it.
    Whole(Run<Bytes>),
    Part(Bytes, SegmentHash),
}

/// Consecutive chunks of a file, with the file's hash if they end it.
struct Run<T> {
    chunks: Vec<T>,
    file_hash: Option<Hash>,
}

enum Encoded {
    Reused(Chunk),
    Fresh { id: Hash, size: u32, bytes: Bytes },
}

/// A blob that enough stores hold.
struct Put {
    hash: Hash,
    size: u64,
    epoch: EpochId,
}

impl Job {
    /// Every file's chunks, in upload order.
    fn encoded<'a>(
        self: Arc<Self>,
        runtime: &'a Arc<dyn Runtime>,
        groups: &[Group],
        window: &'a Window,
    ) -> BoxStream<'a, Step<Run<Encoded>>> {
        let (reader, cutter, encoder) = (self.clone(), self.clone(), self);
        stream::iter(plan::batches(groups))
            .then(move |spans: Vec<Span>| async move {
                let room = window.admit(spans.iter().map(|span| span.length as u64).sum()).await;
                Step { segments: spans.into_iter().map(|span| (span, Ok(()))).collect(), room }
            })
            .boxed()
            .map(move |step| {
                let job = reader.clone();
                offload(runtime, move || step.advance(|span, ()| job.read(span)))
            })
            .buffered(STEPS_AT_ONCE)
            .then(move |step: Step<Segment>| {
                let job = cutter.clone();
                offload(runtime, move || step.advance(|span, segment| job.cut(span, segment)))
            })
            .map(move |step| {
                let job = encoder.clone();
                offload(runtime, move || {
                    let mut encoder = Encoder::new();
                    step.advance(|span, run| Ok(job.encode(span, run, &mut encoder)))
                })
            })
            .buffered(STEPS_AT_ONCE)
            .boxed()
    }

    fn read(&self, span: Span) -> Result<Segment> {
        let item = &self.items[span.item];
        if self.is_over.load(Relaxed) && item.source.may_wait() {
            return Err(Error::DEFERRED);
        }
        let mut bytes = vec![0; span.length];
        item.source.read_at(span.offset, &mut bytes).map_err(local_error)?;
        if !span.is_whole() {
            let hash = self.key.hash_segment(span.offset, &bytes);
            return Ok(Segment::Part(bytes.into(), hash));
        }
        item.source.finish().map_err(local_error)?;
        let file_hash = Some(self.key.hash(&bytes));
        let chunks = match bytes.len() {
            0 => Vec::new(),
            1..=CHUNK_BYTES_MIN => vec![bytes.into()],
            _ => Cutter::new(&self.key, item.doc).push(bytes.into(), true),
        };
        Ok(Segment::Whole(Run { chunks, file_hash }))
    }

    fn cut(&self, span: Span, segment: Segment) -> Result<Run<Bytes>> {
        let (bytes, hash) = match segment {
            Segment::Whole(run) => return Ok(run),
            Segment::Part(bytes, hash) => (bytes, hash),
        };
        let item = &self.items[span.item];
        let mut cutting = self.cutting.lock();
        if span.offset == 0 {
            *cutting = Some((Cutter::new(&self.key, item.doc), Vec::new()));
        }
        let follows = |hashes: &[_]| hashes.len() as u64 * plan::SEGMENT_BYTES == span.offset;
        let Some((cutter, hashes)) = cutting.as_mut().filter(|(_, hashes)| follows(hashes)) else {
            return Err(Error::Invalid("an earlier part of the file could not be read".into()));
        };
        hashes.push(hash);
        let chunks = cutter.push(bytes, span.last);
        if !span.last {
            return Ok(Run { chunks, file_hash: None });
        }
        item.source.finish().map_err(local_error)?;
        Ok(Run { chunks, file_hash: Some(self.key.join_segments(hashes)) })
    }

    fn encode(&self, span: Span, run: Run<Bytes>, encoder: &mut Encoder) -> Run<Encoded> {
        let reusable = &self.items[span.item].reusable;
        let only_id = run.file_hash.filter(|_| span.is_whole() && run.chunks.len() == 1);
        let chunks = run.chunks.into_iter().map(|plain| {
            let id = only_id.unwrap_or_else(|| self.key.hash(&plain));
            let size = plain.len() as u32;
            match reusable.binary_search_by_key(&id, |chunk| chunk.id) {
                Ok(at) if reusable[at].size == size => Encoded::Reused(reusable[at]),
                _ => Encoded::Fresh { id, size, bytes: encoder.encode(plain) },
            }
        });
        Run { chunks: chunks.collect(), file_hash: run.file_hash }
    }
}

fn blank_content(size: u64) -> Result<Content> {
    if size > FILE_BYTES_MAX {
        let limit = FILE_BYTES_MAX >> 30;
        return Err(Error::Invalid(format!("the file is larger than {limit} GiB; split it")));
    }
    Ok(Content { hash: Hash::default(), chunks: Vec::new() })
}

impl Job {
    /// Fills in `contents` and sends out blobs. It reserves uploads only once a chunk needs one.
    async fn pack(
        &self,
        blobs: &dyn Blobs,
        groups: &[Group],
        mut steps: BoxStream<'_, Step<Run<Encoded>>>,
        mut contents: Vec<Result<Content>>,
        mut slice: Slice<'_>,
        mut out: Outlet<'_>,
    ) -> Result<(Vec<Result<Content>>, Vec<UploadId>)> {
        let mut reserved = Vec::new();
        let mut packers: BTreeMap<usize, Packer> = BTreeMap::new();
        let (mut full, mut offset, mut has_new_blob) = (Vec::new(), 0, false);
        while let Some(step) = steps.next().await {
            for (span, run) in step.segments {
                // Groups come one after another, so any earlier one is complete.
                while let Some(done) = packers.first_entry().filter(|it| *it.key() < span.group) {
                    done.remove().finish(&mut full);
                }
                if span.offset == 0 && self.items[span.item].source.may_wait() {
                    let is_due = std::mem::take(&mut has_new_blob);
                    out.send(&mut full).await;
                    if self.is_over.load(Relaxed) || is_due && slice.is_over(blobs).await {
                        self.is_over.store(true, Relaxed);
                        contents[span.item] = Err(Error::DEFERRED);
                    }
                }
                let Ok(content) = &mut contents[span.item] else { continue };
                let run = match run {
                    Ok(run) => run,
                    Err(error) => {
                        contents[span.item] = Err(error);
                        continue;
                    }
                };
                content.hash = run.file_hash.unwrap_or_default();
                offset = if span.offset == 0 { 0 } else { offset };
                for chunk in run.chunks {
                    let chunk = match chunk {
                        Encoded::Reused(chunk) => {
                            self.items[span.item].source.note_stored(chunk.size.into());
                            chunk
                        }
                        Encoded::Fresh { id, size, bytes } => {
                            if reserved.is_empty() {
                                let wanted = groups.iter().map(Group::reservation).collect();
                                reserved = slice.time(blobs.reserve(wanted)).await?;
                            }
                            let start = || Packer::new(reserved[span.group]);
                            let packer = packers.entry(span.group).or_insert_with(start);
                            let chunk = packer.add(id, size, bytes, &mut full);
                            has_new_blob |= !full.is_empty();
                            out.credits.push((span.item, size));
                            blobs.note_chunk(span.item, offset, &chunk);
                            chunk
                        }
                    };
                    offset += u64::from(chunk.size);
                    content.chunks.push(chunk);
                }
            }
            out.send(&mut full).await;
        }
        packers.into_values().for_each(|packer| packer.finish(&mut full));
        out.send(&mut full).await;
        Ok((contents, reserved))
    }
}

/// The chunks that were packed since the blob before: each one's item, and its size in that file.
type Credits = Vec<(usize, u32)>;

/// Hands blobs on to be put, each once there is room for it.
struct Outlet<'a> {
    blobs: &'a dyn Blobs,
    /// As a [`Slice`] reads it.
    backlog: &'a Signal<(u64, bool)>,
    window: Window,
    sender: mpsc::UnboundedSender<(Room, Packed, Credits)>,
    credits: Credits,
}

impl Outlet<'_> {
    async fn send(&mut self, full: &mut Vec<Packed>) {
        for blob in full.drain(..) {
            let size: u64 = blob.parts.iter().map(|part| part.len() as u64).sum();
            self.backlog.wait_for(|(bytes, _)| *bytes <= self.blobs.backlog_max()).await;
            self.backlog.change(|(bytes, _)| *bytes += size);
            let room = self.window.admit_new_blob(blob.id).await;
            // The receiver stops early only on an error, which ends the whole job.
            let _ = self.sender.send((room, blob, std::mem::take(&mut self.credits)));
        }
    }
}

async fn put_all(
    runtime: &Arc<dyn Runtime>,
    job: &Job,
    blobs: &dyn Blobs,
    mut packed: mpsc::UnboundedReceiver<(Room, Packed, Credits)>,
    backlog: &Signal<(u64, bool)>,
) -> Result<BTreeMap<BlobId, Put>> {
    stream::poll_fn(|context| packed.poll_recv(context))
        .map(|(room, Packed { id, parts }, credits)| async move {
            let (key, copy) = (job.key.clone(), blobs.budget().admit_copy(id).await);
            let (hash, plain) = offload(runtime, move || {
                let plain = parts.concat();
                drop(parts);
                (key.hash(&plain), plain)
            })
            .await;
            drop(copy);
            let size = plain.len() as u64;
            let epoch = blobs.put(id, plain.into(), hash).await?;
            drop(room);
            for (item, size) in credits {
                job.items[item].source.note_stored(size.into());
            }
            backlog.change(|backlog| *backlog = (backlog.0 - size, true));
            Ok((id, Put { hash, size, epoch }))
        })
        .buffer_unordered(BLOBS_AT_ONCE)
        .try_collect()
        .await
}

fn record(id: UploadId, puts: &BTreeMap<BlobId, Put>) -> Upload {
    let mut upload = Upload { id, epochs: Vec::new(), size: 0, blobs: Vec::new() };
    for (_, put) in puts.range(id.blob(0)..=id.blob(u32::MAX)) {
        upload.size += put.size;
        upload.blobs.push(put.hash);
        if !upload.epochs.contains(&put.epoch) {
            upload.epochs.push(put.epoch);
        }
    }
    upload.epochs.sort();
    upload
}
