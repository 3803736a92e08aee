//! Moving the last live chunks out of blobs that are mostly garbage, so that those can be freed.
//!
//! Each file gets a [repack](crate::state::repacks). The version before it passes through the history
//! period like any other, and a later compaction frees the old blobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DocId, VersionId,
    content_only::Size,
    document::{BlobId, Body, Chunk, Content, Version},
    enrolment::Role,
    manifest::Fact,
};

use super::census::{Census, Document, live_files};
use crate::{
    Error, Obstacle, Result, Space, VersionRef,
    blobs::Transfer,
    content::{self, Buffer, Item, Wanted},
    logs::Draft,
    state::{
        State, Update,
        catalogue::VersionRow,
        repacks::{self, Repacks},
        uploads::UploadRow,
    },
    tables::{self, Table},
    tasks::Next,
};

/// Less garbage than this in a blob may be only its padding, and is not worth a version.
const GAIN_BYTES_MIN: u64 = 128 << 10;
/// The most bytes that one manifest moves. They are held in memory.
const BATCH_BYTES_MAX: u64 = 32 << 20;
/// The most chunks that one manifest lists, beyond its first file's.
const BATCH_CHUNKS_MAX: usize = 20_000;

/// A repack that still lists its parent's chunks, and the positions of those that are to move.
struct Planned {
    version: Version,
    moving: Vec<usize>,
}

impl Planned {
    fn chunks(&self) -> &[Chunk] {
        self.version.content().map_or(&[], |content| &content.chunks)
    }

    fn bytes(&self) -> u64 {
        self.moving.iter().map(|at| u64::from(self.chunks()[*at].size)).sum()
    }
}

/// The blobs of which at least half is garbage, and whose other bytes can all move. So repacking
/// never writes more than it frees.
pub(super) fn sparse_blobs(uploads: &[UploadRow], census: &Census) -> BTreeSet<BlobId> {
    let is_sparse = |row: &UploadRow, blob: &BlobId| {
        let demand = census.needed.get(blob).filter(|demand| !demand.is_pinned);
        demand.zip(row.blob_size(blob.index)).is_some_and(|(demand, size)| {
            size.saturating_sub(demand.bytes) >= demand.bytes.max(GAIN_BYTES_MIN)
        })
    };
    uploads.iter().flat_map(|row| row.blobs().filter(|blob| is_sparse(row, blob))).collect()
}

impl Space {
    /// Repacks the files that have chunks in these blobs, and counts them.
    pub(super) async fn repack(&self, sparse: &BTreeSet<BlobId>) -> Result<u64> {
        self.repack_files(sparse, false).await
    }

    /// The same, even for the sides of a conflict, which may then swap names.
    pub(super) async fn repack_all_of(&self, blobs: &BTreeSet<BlobId>) -> Result<u64> {
        self.repack_files(blobs, true).await
    }

    #[boxed]
    async fn repack_files(&self, sparse: &BTreeSet<BlobId>, with_conflicts: bool) -> Result<u64> {
        if sparse.is_empty() {
            return Ok(0);
        }
        // The chunks that stay are reused, as in a save.
        let _pin = self.claims.begin_reuse();
        let (mut batch, mut bytes, mut chunks, mut repacked) = (Vec::new(), 0, 0, 0);
        for document in self.documents(Table::Version.key(())) {
            for file in live_files(&document?).take(if with_conflicts { usize::MAX } else { 1 }) {
                let Some(planned) = self.plan_repack(file, sparse, with_conflicts)? else {
                    continue;
                };
                (bytes, chunks) = (bytes + planned.bytes(), chunks + planned.chunks().len());
                batch.push(planned);
            }
            if bytes >= BATCH_BYTES_MAX || chunks >= BATCH_CHUNKS_MAX {
                repacked += self.publish_repacks(std::mem::take(&mut batch)).await?;
                (bytes, chunks) = (0, 0);
            }
        }
        Ok(repacked + self.publish_repacks(batch).await?)
    }

    /// Withdraws the repacks and partings that a change has crossed, if this device wrote either.
    #[boxed]
    pub(crate) async fn withdraw_repacks(&self) -> Result<Next> {
        let crossed = tables::values(&self.db, Table::Crossed.key(())).take(BATCH_CHUNKS_MAX);
        let crossed: Vec<DocId> = crossed.collect::<Result<_>>()?;
        if crossed.is_empty() || !self.is_caught_up() || self.with(State::check_writable).is_err() {
            return Ok(Next::Idle);
        }
        let format = self.format();
        let withdrawals = || {
            let mut facts = Vec::new();
            for &doc in &crossed {
                // A parting deletes the version that it repeats.
                if !self.history(doc)?.iter().any(|it| it.version.is_repack() || it.path.is_none())
                {
                    continue;
                }
                let versions = self.document(doc)?;
                let repacks = (doc, Repacks::of(&versions).overtaken());
                for (doc, parents) in
                    self.overtaken_offshoots(&versions)?.into_iter().chain([repacks])
                {
                    let versions = self.document(doc)?;
                    let generations = versions.iter().flat_map(|(_, row)| &row.body);
                    let generation =
                        generations.map(|it| it.generation.saturating_add(1)).fold(0, u32::max);
                    let id = VersionId::drawn_in(format, self.me, &mut self.rng());
                    let withdrawal = Version { doc, id, parents, generation, node: None };
                    facts.extend(
                        (!withdrawal.parents.is_empty()).then_some(Fact::Version(withdrawal)),
                    );
                }
            }
            Ok::<_, Error>(facts)
        };
        let forget = |_: &mut State, update: &mut Update| {
            crossed.iter().for_each(|doc| update.tx.remove(Table::Crossed.key(*doc)));
            Ok(())
        };
        let is_done = self.update(|state, update| {
            let is_done = state.role(self.me) < Role::Writer || withdrawals()?.is_empty();
            is_done.then(|| forget(state, update)).transpose().map(|_| is_done)
        })?;
        if !is_done {
            self.reach.rare("a repack gave way to a change");
            self.hold_clean_epoch().await?;
            self.publish_with(|_| withdrawals().map(Draft::from), forget).await?;
        }
        Ok(Next::Again)
    }

    /// The live versions of offshoots that only repeat one of these, which somebody has changed
    /// without knowing of the parting. A change that knew of it would have superseded them.
    fn overtaken_offshoots(&self, versions: &Document) -> Result<Vec<(DocId, Vec<VersionId>)>> {
        let manifest =
            |row: &VersionRow| row.body.as_ref().map(|it| (it.origin.author, it.origin.sequence));
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for child in versions.iter().filter(|(version, _)| !version.is_repack()) {
            for parent in child.1.body.iter().flat_map(|body| &body.parents) {
                children.entry(*parent).or_default().push(child);
            }
        }
        let mut overtaken = Vec::new();
        for (version, row) in versions {
            let Some(children) = children.get(&version.id).filter(|it| it.len() > 1) else {
                continue;
            };
            let (starts, rows): (Vec<_>, Vec<_>) =
                self.repeating_offshoots(*version, row)?.into_iter().unzip();
            // A parting starts the offshoot and ends the version in one manifest.
            let is_parting = |child| rows.iter().any(|start| manifest(start) == manifest(child));
            // Whoever has deleted a change since may have seen both, and kept the offshoot.
            let is_gone = |(id, row): &(VersionRef, VersionRow)| {
                row.content().is_some() && !lives_on(versions, id.id)
            };
            if children.iter().all(|child| is_parting(&child.1) || is_gone(child)) {
                continue;
            }
            let mut live = Vec::new();
            for repeat in self.past_repacks(&starts)? {
                live.extend(self.version_row(repeat)?.is_live().then_some(repeat.id));
            }
            overtaken.push((version.offshoot().doc, live));
        }
        Ok(overtaken)
    }

    /// The first versions of an offshoot that show just what its origin showed.
    fn repeating_offshoots(
        &self,
        origin: VersionRef,
        row: &VersionRow,
    ) -> Result<Vec<(VersionRef, VersionRow)>> {
        let shown = |row: &VersionRow| (row.path().cloned(), row.content().map(|it| it.hash));
        let is_start = |it: &VersionRow| it.body.iter().any(|it| it.parents.is_empty());
        let mut starts = self.document(origin.offshoot().doc)?;
        starts.retain(|(_, start)| is_start(start) && shown(start) == shown(row));
        Ok(starts)
    }

    /// The versions that a change of `base` supersedes: its repacks, if it has any.
    pub(crate) fn past_repacks(&self, base: &[VersionRef]) -> Result<Vec<VersionRef>> {
        let mut current = Vec::new();
        for &version in base {
            let mut ids = Vec::new();
            if !self.version_row(version)?.is_live()
                && self.history(version.doc)?.iter().any(is_live_repack)
            {
                ids.extend(Repacks::of(&self.document(version.doc)?).standing_for(version.id));
            }
            ids.extend(ids.is_empty().then_some(version.id));
            current.extend(ids.into_iter().map(|id| VersionRef { id, ..version }));
        }
        Ok(current)
    }

    fn plan_repack(
        &self,
        (old, row): &(VersionRef, VersionRow),
        sparse: &BTreeSet<BlobId>,
        with_conflicts: bool,
    ) -> Result<Option<Planned>> {
        let (Some(body), Some(content), Some(path)) = (&row.body, row.content(), row.path()) else {
            return Ok(None);
        };
        let mut room = BATCH_BYTES_MAX;
        let mut moves = |chunk: &Chunk| {
            let moves = room > 0 && chunk.blobs().any(|blob| sparse.contains(&blob));
            room = room.saturating_sub(if moves { chunk.size.into() } else { 0 });
            moves
        };
        let chunks = self.relocated(content.clone())?.chunks;
        let moving = Vec::from_iter((0..chunks.len()).filter(|at| moves(&chunks[*at])));
        // Where documents vie for a path, a new version could make them swap names.
        if moving.is_empty() || !with_conflicts && self.entries_at(path)?.len() > 1 {
            return Ok(None);
        }
        let version = Version {
            doc: old.doc,
            id: self.unused_repack_id(old.doc)?,
            parents: vec![old.id],
            generation: body.generation.saturating_add(1),
            node: body.node.clone(),
        };
        Ok(Some(Planned { version, moving }))
    }

    pub(crate) fn unused_repack_id(&self, doc: DocId) -> Result<VersionId> {
        loop {
            let id = repacks::draw_id(self.format(), self.me, &mut self.rng());
            if self.db.get(&Table::Version.key(VersionRef { doc, id }).0)?.is_none() {
                return Ok(id);
            }
        }
    }

    async fn publish_repacks(&self, batch: Vec<Planned>) -> Result<u64> {
        let (runtime, key, transfer) = (self.runtime(), self.content_key(), Transfer::new(self));
        let (mut wanted, mut buffers) = (Vec::new(), Vec::new());
        for chunk in batch.iter().flat_map(|it| it.moving.iter().map(|at| it.chunks()[*at])) {
            let (content, sink) =
                (Content { hash: chunk.id, chunks: vec![chunk] }, Buffer::new(chunk.size.into()));
            buffers.push(sink.clone());
            wanted.push(Wanted { content: self.relocated(content)?, have: None, sink });
        }
        let mut loaded =
            content::load(&runtime, &key, &transfer, wanted).await.into_iter().zip(buffers);
        let (mut whole, mut items) = (Vec::new(), Vec::new());
        for planned in batch {
            let chunks = loaded.by_ref().take(planned.moving.len());
            let chunks =
                Vec::from_iter(chunks.map(|(result, buffer)| result.map(|()| buffer.take())));
            match chunks.into_iter().collect::<Result<Vec<_>>>() {
                Ok(chunks) => {
                    let item = |bytes| Item {
                        doc: planned.version.doc,
                        source: Arc::new(bytes),
                        reusable: Vec::new(),
                    };
                    items.extend(chunks.into_iter().map(item));
                    whole.push(planned);
                }
                // A damaged file stays as it is, for a repair to find.
                Err(Error::Missing | Error::Format(_)) => {}
                Err(error) if error == Obstacle::NoLender.error() => {}
                Err(error) => return Err(error),
            }
        }
        if whole.is_empty() {
            return Ok(0);
        }
        let mut transfer = Transfer::to_rearrange(self);
        if !self.top().stratum.content_only.is_empty() {
            // The size of a blob decides which stores hold it.
            let moving = whole.iter().flat_map(|it| it.moving.iter().map(|at| it.chunks()[*at]));
            let large = moving.enumerate().filter(|(_, it)| Size::of(it.upload) == Size::Large);
            transfer.kept_large = large.map(|(at, _)| at).collect();
        }
        let stored = content::store(&runtime, &key, &transfer, items).await?;
        let mut moved = stored.contents.into_iter().collect::<Result<Vec<_>>>()?.into_iter();
        for Planned { version, moving } in &mut whole {
            let Some(Body::File(content, _)) = version.node.as_mut().map(|node| &mut node.body)
            else {
                continue;
            };
            for (at, chunk) in std::mem::take(&mut content.chunks).into_iter().enumerate() {
                let new = moving.binary_search(&at).ok().and_then(|_| moved.next());
                content.chunks.extend(new.map_or(vec![chunk], |new| new.chunks));
            }
        }
        self.hold_clean_epoch().await?;
        transfer.confirm(stored.uploads.iter().collect()).await?;
        let mut count = 0;
        let draft = |state: &State| {
            state.check_writable()?;
            transfer.keep(&stored.uploads.iter().map(|upload| upload.id).collect());
            let mut facts = Vec::from_iter(stored.uploads.into_iter().map(Fact::Upload));
            for Planned { version, .. } in whole {
                if self
                    .version_row(VersionRef { doc: version.doc, id: version.parents[0] })?
                    .is_live()
                {
                    facts.push(Fact::Version(version));
                    count += 1;
                }
            }
            Ok(Draft::from(facts))
        };
        self.publish_with(draft, |_, _| Ok(())).await?;
        self.reach.rare("files were repacked");
        Ok(count)
    }
}

/// Whether a version, or one that descends from it, is a live file.
fn lives_on(versions: &Document, id: VersionId) -> bool {
    let mut line = BTreeSet::from([id]);
    for (version, row) in versions {
        if row.body.iter().flat_map(|body| &body.parents).any(|parent| line.contains(parent)) {
            line.insert(version.id);
        }
    }
    live_files(versions).any(|(version, _)| line.contains(&version.id))
}

fn is_live_repack(revision: &crate::Revision) -> bool {
    revision.live && revision.version.is_repack()
}
