//! Reading parts of saved files.
//!
//! No byte is handed out before its chunk has been checked against its hash. The cache remembers that.

mod ahead;
mod cache;
mod fetching;
mod pins;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use cranny_engine::{FileInfo, Space, VersionRef};
use cranny_format::{
    DocPath, Hash,
    document::{BlobId, Chunk, UploadId},
};
use futures::future::{RemoteHandle, try_join_all};
use hashlink::LruCache;
use parking_lot::Mutex;

use self::{
    ahead::{NEAR_BYTES, Run, Scatter},
    fetching::{Blobs, Fetch, Need},
};
pub use self::{
    cache::Cache,
    pins::{Pinned, covers},
};
use crate::{
    error::{Error, Result},
    tasks::{offload, spawn},
};

/// So many chunks stay in memory in plain text. A large file's are about 0.75 MB each.
const OPEN_CHUNKS_MAX: usize = 64;

/// So many are opened ahead of a run of reads, on other cores.
const CHUNKS_AHEAD: usize = 6;

/// A blob may be evicted before it is read, if many programs share a small cache.
const FETCH_ROUNDS_MAX: usize = 8;

/// The most that is fetched ahead of one reader. It fills a fast link that is 100 ms long.
const AHEAD_BYTES_MAX: u64 = 96 << 20;

/// Nor is it more than this share of the cache.
const CACHE_BYTES_PER_AHEAD_BYTE: u64 = 4;

/// A file is fetched whole only if it takes no more than this share.
const CACHE_BYTES_PER_WHOLE_BYTE: u64 = 2;

/// A chunk's hash and size, and where it lies.
type ChunkKey = (Hash, u32, UploadId, u64);

/// One version of a file.
pub struct Stored {
    pub version: VersionRef,
    pub info: FileInfo,
    /// Each chunk, with its offset.
    chunks: OnceLock<Vec<(u64, Chunk)>>,
    ahead: Mutex<Ahead>,
}

#[derive(Default)]
struct Ahead {
    run: Run,
    /// The positions of the chunks that are being fetched, and opened.
    fetched: Range<usize>,
    opened: Range<usize>,
    /// Each with its offset in the file.
    fetches: BTreeMap<BlobId, (u64, Fetch)>,
    /// How much of the cache is not pinned.
    room: u64,
    scatter: Scatter,
    /// The fetch of the whole file.
    rest: Option<RemoteHandle<Result<()>>>,
}

pub struct Reader {
    space: Space,
    blobs: Arc<Blobs>,
    pub pins: Mutex<BTreeSet<Option<DocPath>>>,
    open: Mutex<LruCache<ChunkKey, Arc<Mutex<Option<Bytes>>>>>,
}

impl Stored {
    pub fn new(version: VersionRef, info: FileInfo) -> Arc<Self> {
        Arc::new(Self { version, info, chunks: OnceLock::new(), ahead: Mutex::default() })
    }

    /// Stops reading ahead.
    pub fn rest(&self) {
        *self.ahead.lock() = Ahead::default();
    }

    fn chunks(&self, space: &Space) -> Result<&[(u64, Chunk)]> {
        if let Some(chunks) = self.chunks.get() {
            return Ok(chunks);
        }
        let placed = space.chunks_of(self.version)?.into_iter().scan(0, |end, chunk| {
            Some((std::mem::replace(end, *end + u64::from(chunk.size)), chunk))
        });
        Ok(self.chunks.get_or_init(|| placed.collect()))
    }
}

/// The positions of the chunks that hold a range.
fn holding(chunks: &[(u64, Chunk)], range: &Range<u64>) -> Range<usize> {
    let first = chunks.partition_point(|(at, chunk)| at + u64::from(chunk.size) <= range.start);
    first..if range.is_empty() { first } else { chunks.partition_point(|(at, _)| *at < range.end) }
}

fn key_of(chunk: &Chunk) -> ChunkKey {
    (chunk.id, chunk.size, chunk.upload, chunk.offset)
}

impl Reader {
    pub fn new(space: Space, cache: Cache) -> Arc<Self> {
        Arc::new(Self {
            blobs: Blobs::new(space.clone(), cache),
            space,
            pins: Mutex::default(),
            open: LruCache::new(OPEN_CHUNKS_MAX).into(),
        })
    }

    pub fn cache(&self) -> &Arc<Cache> {
        &self.blobs.cache
    }

    /// A range of a file, as far as the file goes, or [`Error::NeedsBlobs`].
    pub fn read_cached(&self, file: &Stored, range: &Range<u64>) -> Result<Vec<Bytes>> {
        let (chunks, mut parts, mut absent) = (file.chunks(&self.space)?, Vec::new(), Vec::new());
        for (at, chunk) in &chunks[holding(chunks, range)] {
            let span = range.start.saturating_sub(*at)..(range.end - at).min(chunk.size.into());
            match self.part(chunk, span) {
                Err(Error::NeedsBlobs(blobs)) => absent.extend(blobs),
                part => parts.extend(part?),
            }
        }
        if absent.is_empty() { Ok(parts) } else { Err(Error::NeedsBlobs(absent)) }
    }

    /// The same, fetching what it must.
    #[boxed]
    pub async fn read(self: Arc<Self>, file: Arc<Stored>, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (runtime, mut rounds) = (self.space.runtime(), 0..FETCH_ROUNDS_MAX);
        loop {
            let (reader, read, range) = (self.clone(), file.clone(), range.clone());
            match offload(&runtime, move || reader.read_cached(&read, &range)).await {
                Err(Error::NeedsBlobs(blobs)) if rounds.next().is_some() => {
                    let began = runtime.now();
                    try_join_all(blobs.into_iter().map(|it| self.blobs.fetch(it, Need::Now)))
                        .await?;
                    self.note_wait(&file, runtime.now() - began)?;
                }
                read => return read,
            }
        }
    }

    /// Begins to fetch all of an open file that a program keeps waiting for, here and there.
    fn note_wait(self: &Arc<Self>, file: &Stored, wait: Duration) -> Result<()> {
        let (chunks, mut ahead) = (file.chunks(&self.space)?, file.ahead.lock());
        let fits = file.info.size <= ahead.room / CACHE_BYTES_PER_WHOLE_BYTE;
        if !fits || ahead.run.is_long() || ahead.rest.is_some() {
            return Ok(());
        }
        let blobs = BTreeSet::from_iter(chunks.iter().flat_map(|(_, chunk)| chunk.blobs()));
        if ahead.scatter.note(wait, blobs.len() as u64) {
            let (reader, chunks, runtime) = (self.clone(), chunks.to_vec(), self.space.runtime());
            ahead.rest = Some(spawn(&runtime, async move {
                let mut blobs = BTreeSet::new();
                for (_, chunk) in chunks {
                    blobs.extend(reader.nearest(chunk)?.blobs());
                }
                reader.fetch_all(Vec::from_iter(blobs)).await
            }));
        }
        Ok(())
    }

    /// Notes a read, and fetches past it if it goes on from earlier ones. The cache has `room` for that.
    pub fn read_ahead(self: &Arc<Self>, file: &Stored, read: &Range<u64>, room: u64) -> Result<()> {
        let (chunks, mut ahead) = (file.chunks(&self.space)?, file.ahead.lock());
        let reach = AHEAD_BYTES_MAX.min(room / CACHE_BYTES_PER_AHEAD_BYTE);
        ahead.room = room;
        let coming = holding(chunks, &ahead.run.note(read, reach));
        if coming.is_empty() || coming == ahead.fetched {
            return Ok(());
        }
        // A read that the kernel hands over late restarts the run. What is on its way is still wanted.
        ahead.fetches.retain(|_, (at, _)| at.abs_diff(read.end) <= reach + NEAR_BYTES);
        let mut last = None;
        for (at, chunk) in &chunks[coming.clone()] {
            let end = chunk.blobs().last();
            if std::mem::replace(&mut last, end) != end {
                for blob in self.nearest(*chunk)?.blobs().filter(|blob| !self.blobs.has(*blob)) {
                    let fetch = self.blobs.fetch(blob, Need::Soon);
                    ahead.fetches.insert(blob, (*at, fetch));
                }
            }
        }
        let opened = coming.start..coming.end.min(coming.start + CHUNKS_AHEAD);
        for position in opened.clone().filter(|it| !ahead.opened.contains(it)) {
            let (reader, (_, chunk)) = (self.clone(), chunks[position]);
            self.space.runtime().offload(Box::new(move || drop(reader.whole(&chunk))));
        }
        (ahead.fetched, ahead.opened) = (coming, opened);
        Ok(())
    }

    fn part(&self, chunk: &Chunk, span: Range<u64>) -> Result<Vec<Bytes>> {
        let key = key_of(chunk);
        if !self.open.lock().contains_key(&key) && self.cache().has_checked(chunk) {
            return self.stored_bytes(*chunk, span);
        }
        Ok(vec![self.whole(chunk)?.slice(span.start as usize..span.end as usize)])
    }

    fn whole(&self, chunk: &Chunk) -> Result<Bytes> {
        let key = key_of(chunk);
        let slot = {
            let mut open = self.open.lock();
            let slot = open.get(&key).cloned().unwrap_or_default();
            open.insert(key, slot.clone());
            slot
        };
        let mut slot = slot.lock();
        if let Some(plain) = &*slot {
            return Ok(plain.clone());
        }
        let place = self.nearest(*chunk)?;
        let stored = self.stored_bytes(place, 0..chunk.stored.into())?.concat();
        let opened = self.space.open_chunk(chunk, stored.into());
        let plain = opened.inspect_err(|_| place.blobs().for_each(|it| self.cache().remove(it)))?;
        if chunk.stored == chunk.size && place == *chunk {
            self.cache().note_checked(chunk);
        }
        Ok(slot.insert(plain).clone())
    }

    /// A part of a chunk as its blobs hold it.
    fn stored_bytes(&self, chunk: Chunk, span: Range<u64>) -> Result<Vec<Bytes>> {
        let part = Chunk {
            offset: chunk.offset + span.start,
            stored: (span.end - span.start) as u32,
            ..chunk
        };
        let (span, mut parts) = (part.span(), Vec::new());
        for blob in part.blobs() {
            let start = u64::from(blob.index) << blob.upload.shift;
            let end = blob.upload.blob_size().min((span.end - start) as usize);
            let Some(read) = self.blobs.read(blob, span.start.saturating_sub(start) as usize..end)
            else {
                return Err(Error::NeedsBlobs(self.space.locate(chunk)?.blobs().collect()));
            };
            parts.extend(read);
        }
        Ok(parts)
    }

    /// A chunk that was cached before it went into a bundle is not fetched again.
    fn nearest(&self, chunk: Chunk) -> Result<Chunk> {
        Ok(if chunk.blobs().all(|blob| self.blobs.has(blob)) {
            chunk
        } else {
            self.space.locate(chunk)?
        })
    }
}
