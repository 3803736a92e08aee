//! Large uploads that go on from where they were, after an outage, a restart or a change of keys.
//!
//! The same file, document and reusable chunks give the same stream. So an upload that is resumed
//! reads the file again, keeps its reservation, and puts only the blobs that the stores lack.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    DocId, DocPath, Hash,
    content_only::Size,
    document::{BlobId, Chunk, UploadId},
    encode,
    epoch::EpochId,
    layout::Layout,
};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::OnceCell;

use super::line::Lane;
use crate::{
    Batch, Error, LocalFiles, Result, Source, Space, Traffic,
    content::{Extent, Item, offload, rebuild},
    state::uploads::UploadRow,
    tables::{self, Key, Table},
    tasks::concurrently,
};

/// How often progress is made durable. An upload that is over sooner costs no write.
const RECORD_PAUSE: Duration = Duration::from_secs(2);

/// For this long a store's word that it has a blob stands, as it does while an upload sits out an
/// outage. Asking again for every blob would let no attempt get further than the last.
const WORD_STANDS_SECONDS: u64 = 600;

const SAMPLES_AT_ONCE: usize = 16;

/// How far an upload has come.
#[derive(Clone, Serialize, Deserialize)]
struct Progress {
    upload: UploadId,
    /// The hash of all that decides its stream, apart from the document.
    recipe: Option<Hash>,
    doc: DocId,
    blobs: BTreeMap<u32, Put>,
    /// The blobs that the stores were lately seen to have, in that order, with the wall clock's time.
    #[serde(deserialize_with = "or_empty")]
    seen: Vec<(u32, u64)>,
}

/// Its row has the blobs of an interrupted upload that are still to be [read back](super::read_back).
fn unproved_key(upload: UploadId) -> Key {
    Table::Precautions.key(("unproved blobs", upload))
}

/// Older rows end before this field.
fn or_empty<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<(u32, u64)>, D::Error> {
    Ok(Vec::deserialize(from).unwrap_or_default())
}

/// A blob that enough stores have acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Put {
    pub hash: Hash,
    pub size: u32,
    pub epoch: EpochId,
}

/// A file that has an upload to itself, while it is being saved.
pub(crate) struct LargeFile {
    path: Arc<DocPath>,
    pub source: Arc<dyn Source>,
    recipe: Option<Hash>,
    doc: DocId,
    /// Whether an earlier attempt reserved its upload, and so may have put any of it.
    pub is_taken_up: bool,
    /// It is there once the upload is reserved.
    progress: Mutex<Option<Progress>>,
    recorded_at: Mutex<Duration>,
    unproved: Mutex<BTreeSet<u32>>,
    /// The blobs that this attempt need not ask for.
    vouched: OnceCell<BTreeSet<u32>>,
    /// Where each blob's chunks lie in the file.
    extents: Mutex<BTreeMap<u32, Vec<Extent>>>,
}

impl LargeFile {
    /// Prepares an upload, or takes up the one that was interrupted. That changes the document of
    /// an item which `is_new`.
    pub fn new(space: &Space, item: &mut Item, path: &DocPath, is_new: bool) -> Result<Self> {
        let known = (!is_new).then_some(item.doc);
        let encoder = (env!("CARGO_PKG_VERSION"), zstd::zstd_safe::version_number());
        let recipe = item
            .source
            .identity()
            .map(|it| Hash::of(&encode(&(it, known, &item.reusable, encoder))));
        let (mut progress, mut unproved) = (None, None);
        for row in tables::values::<Progress>(&space.db, Table::Interrupted.key(())) {
            let row = row?;
            if row.recipe == recipe
                && space.is_unfinished(row.upload)?
                && !space.claims.holds(row.upload)
            {
                item.doc = row.doc;
                unproved = tables::get(&*space.db, &unproved_key(row.upload))?;
                progress = Some(row);
            }
        }
        Ok(Self {
            path: Arc::new(path.clone()),
            source: item.source.clone(),
            recipe,
            doc: item.doc,
            is_taken_up: progress.is_some(),
            progress: Mutex::new(progress),
            recorded_at: Mutex::new(space.now()),
            unproved: Mutex::new(unproved.unwrap_or_default()),
            vouched: OnceCell::new(),
            extents: Mutex::default(),
        })
    }

    /// Its upload, if that is reserved.
    pub fn upload(&self) -> Option<UploadId> {
        self.progress.lock().as_ref().map(|progress| progress.upload)
    }

    pub fn begin(&self, upload: UploadId) {
        let (recipe, doc) = (self.recipe, self.doc);
        let (blobs, seen) = Default::default();
        *self.progress.lock() = Some(Progress { upload, recipe, doc, blobs, seen });
    }

    /// Whether a later save could go on with it.
    pub fn is_resumable(&self) -> bool {
        self.progress.lock().as_ref().is_some_and(|it| it.recipe.is_some() && !it.blobs.is_empty())
    }

    /// Makes sure that no later save goes on with it.
    pub fn give_up(&self, space: &Space) -> Result<()> {
        let upload = self.progress.lock().take().map(|progress| progress.upload);
        space.forget_progress(upload)
    }

    pub fn note_chunk(&self, offset: u64, chunk: &Chunk) {
        let mut extents = self.extents.lock();
        for blob in chunk.blobs() {
            extents.entry(blob.index).or_default().push(Extent::new(
                self.path.clone(),
                offset,
                chunk,
            ));
        }
    }

    /// The epoch under which an earlier attempt put this very blob, if the stores still hold it.
    #[boxed]
    pub(super) async fn put_before(
        &self,
        space: &Space,
        lane: &Lane,
        blob: BlobId,
        hash: Hash,
    ) -> Result<Option<EpochId>> {
        let vouched = self.vouched.get_or_try_init(|| self.vouch(space)).await?;
        let Some(put) = self.put_of(blob) else { return Ok(None) };
        if put.hash != hash {
            // No name may be put with two contents, so the next attempt makes a new upload.
            self.give_up(space)?;
            return Err(Error::Waiting("a file has changed since its upload was interrupted"));
        }
        let (top, is_unproved) = (space.top().id(), self.unproved.lock().contains(&blob.index));
        if is_unproved {
            space.pay_for_download(lane, put.size.into()).await;
        } else if put.epoch == top && vouched.contains(&blob.index) {
            space.reach.rare("an upload was resumed");
            return Ok(Some(top));
        }
        for epoch in [put.epoch].into_iter().chain((top != put.epoch).then_some(top)) {
            if space.has_quorum_of(blob, epoch, is_unproved).await {
                space.reach.rare("an upload was resumed");
                return self.note_put(space, blob, put, false).map(|()| Some(epoch));
            }
        }
        Ok(None)
    }

    /// The blobs that were lately seen in the stores, if each store still has the first and the last
    /// of them that it got. So none has lost its disk since, or been restored from a backup.
    async fn vouch(&self, space: &Space) -> Result<BTreeSet<u32>> {
        self.outlast_stale_copies(space).await?;
        let (top, wall) = (space.top(), space.wall());
        let seen = self.progress.lock().as_mut().map_or_else(Vec::new, |progress| {
            let Progress { upload, blobs, seen, .. } = progress;
            seen.retain(|(index, at)| {
                wall.abs_diff(*at) <= WORD_STANDS_SECONDS
                    && blobs.get(index).is_some_and(|put| put.epoch == top.id())
            });
            seen.iter().map(|(index, _)| upload.blob(*index)).collect()
        });
        let mut ends = BTreeMap::new();
        for layout in seen.iter().map(|blob| Layout::new(&top.stratum, *blob)) {
            for store in layout.stores.iter().take(layout.scheme.kept) {
                ends.entry(*store).or_insert([layout.name(); 2])[1] = layout.name();
            }
        }
        let samples = ends.into_iter().flat_map(|(store, names)| names.map(|name| (store, name)));
        let looks = BTreeSet::from_iter(samples).into_iter();
        let looks = looks.map(|(store, name)| space.reach.holds(store, name, Traffic::Content));
        if concurrently(SAMPLES_AT_ONCE, looks).await.iter().all(|holds| *holds == Ok(true)) {
            return Ok(seen.iter().map(|blob| blob.index).collect());
        }
        // Before anything is put again, which would hide the loss from the next attempt.
        self.doubt(space).map(|()| BTreeSet::new())
    }

    /// A sole store may have come back with a backup just now, and can serve what it has lost for S more.
    async fn outlast_stale_copies(&self, space: &Space) -> Result<()> {
        let has_puts = self.progress.lock().as_ref().is_some_and(|it| !it.blobs.is_empty());
        let Some(size) = self.upload().filter(|_| has_puts).map(Size::of) else { return Ok(()) };
        if let Some(store) = space.sole_store_for(size) {
            // Any answer shows that it is back.
            space
                .reach
                .holds(store, space.top().stratum.key.marker().name, Traffic::Control)
                .await?;
            space.clock().sleep(space.staleness_for(size)).await;
        }
        Ok(())
    }

    /// Has the next attempt ask for every blob that was put so far.
    pub fn doubt(&self, space: &Space) -> Result<()> {
        self.progress.lock().iter_mut().for_each(|progress| progress.seen.clear());
        self.record(space)
    }

    /// Notes that a blob has been read back.
    pub fn note_proof(&self, blob: BlobId) {
        self.unproved.lock().remove(&blob.index);
    }

    pub fn note_put(&self, space: &Space, blob: BlobId, put: Put, is_unproved: bool) -> Result<()> {
        match is_unproved {
            true => _ = self.unproved.lock().insert(blob.index),
            false => self.note_proof(blob),
        }
        if let Some(progress) = &mut *self.progress.lock() {
            progress.blobs.insert(blob.index, put);
            progress.seen.push((blob.index, space.wall()));
        }
        let mut recorded_at = self.recorded_at.lock();
        if space.now() < *recorded_at + RECORD_PAUSE {
            return Ok(());
        }
        *recorded_at = space.now();
        drop(recorded_at);
        self.record(space)
    }

    /// Makes its progress durable, or forgets that if the upload is over.
    pub fn record(&self, space: &Space) -> Result<()> {
        let progress = self.progress.lock().clone();
        let Some(progress) = progress.filter(|_| self.is_resumable()) else { return Ok(()) };
        if !space.is_unfinished(progress.upload)? {
            return space.forget_progress([progress.upload]);
        }
        let row = (Table::Interrupted.key(progress.upload).0, Some(encode(&progress)));
        let unproved = Some(&*self.unproved.lock()).filter(|it| !it.is_empty()).map(encode);
        Ok(space.db.write(Batch::from([row, (unproved_key(progress.upload).0, unproved)]), true)?)
    }

    fn put_of(&self, blob: BlobId) -> Option<Put> {
        self.progress.lock().as_ref()?.blobs.get(&blob.index).copied()
    }
}

impl LocalFiles for LargeFile {
    fn has(&self, path: &DocPath, size: u64) -> bool {
        *path == *self.path && size == self.source.size()
    }

    fn read_at(&self, _: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.source.read_at(offset, buffer)
    }
}

impl Space {
    /// Gives up the interrupted uploads that no save has taken up, so that their room can be freed.
    /// Call it once every file that is still there has been saved.
    pub fn abandon_uploads(&self) -> Result<()> {
        let rows = tables::values::<Progress>(&self.db, Table::Interrupted.key(()));
        let mut uploads = rows.map(|row| row.map(|row| row.upload)).collect::<Result<Vec<_>>>()?;
        uploads.retain(|upload| !self.claims.holds(*upload));
        self.forget_progress(uploads)
    }

    /// Notes how far the uploads under way have come. Their saves end only after the database closes.
    pub(crate) fn record_uploads(&self) {
        let files = Vec::from_iter(self.claims.large.lock().values().cloned());
        // If this fails, they only start from further back.
        files.iter().for_each(|file| drop(file.record(self)));
    }

    /// Whether a later save may go on with this upload.
    pub(crate) fn may_resume(&self, upload: UploadId) -> bool {
        matches!(self.db.get(&Table::Interrupted.key(upload).0), Ok(Some(_)))
    }

    /// A blob of an upload that this run is making, if it was put under one of `epochs` and its file
    /// still holds its bytes. That spares a move the download.
    #[boxed]
    pub(crate) async fn rebuild_unfinished(
        &self,
        blob: BlobId,
        epochs: &[EpochId],
    ) -> Option<Bytes> {
        let file = self.claims.large.lock().get(&blob.upload)?.clone();
        let put = file.put_of(blob).filter(|put| epochs.contains(&put.epoch))?;
        let (extents, key) = (file.extents.lock().get(&blob.index)?.clone(), self.content_key());
        offload(&self.runtime(), move || {
            let plain = rebuild(&*file, blob, put.size.into(), true, extents)?;
            (key.hash(&plain) == put.hash).then(|| plain.into())
        })
        .await
    }

    fn forget_progress(&self, uploads: impl IntoIterator<Item = UploadId>) -> Result<()> {
        let recorded = uploads.into_iter().filter(|upload| self.may_resume(*upload));
        let keys =
            recorded.flat_map(|upload| [Table::Interrupted.key(upload), unproved_key(upload)]);
        let rows = Batch::from_iter(keys.map(|key| (key.0, None)));
        if rows.is_empty() { Ok(()) } else { Ok(self.db.write(rows, true)?) }
    }

    /// Whether an upload is reserved, and nothing has finished, released or freed it.
    fn is_unfinished(&self, upload: UploadId) -> Result<bool> {
        let row = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(upload))?;
        Ok(row.is_some_and(|row| row.complete.is_none() && !row.released && row.freed.is_empty()))
    }

    /// Whether as many stores hold a blob as a save needs. One may have lost its disk since.
    /// The pieces of one that `is_unproved` must open too.
    async fn has_quorum_of(&self, blob: BlobId, epoch: EpochId, is_unproved: bool) -> bool {
        let layout = Arc::new(Layout::new(&self.stratum(epoch), blob));
        let ranks = self.ranks_to_try(&layout);
        let mut lacking = layout.scheme.quorum.min(ranks.len()).max(layout.scheme.needed);
        for rank in ranks {
            let holds = match is_unproved {
                true => {
                    self.read_piece(&layout, rank, Traffic::Content).await.map(|it| it.is_some())
                }
                false => {
                    self.reach.holds(layout.stores[rank], layout.name(), Traffic::Content).await
                }
            };
            lacking -= usize::from(holds == Ok(true));
            if lacking == 0 {
                return true;
            }
        }
        false
    }
}
