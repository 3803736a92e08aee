//! Sorting versions into garbage and kept, and counting their bytes. Nothing here does I/O.
//!
//! Versions share chunks only within a document, so each document is counted by itself.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    VersionId,
    document::{BlobId, Chunk},
    manifest::Vector,
};

use crate::{
    VersionRef,
    links::Linked,
    state::{
        catalogue::VersionRow,
        facts::{Origin, raise},
        repacks::Repacks,
    },
};

/// A document's kept versions, each after those that it descends from.
pub(super) type Document = Vec<(VersionRef, VersionRow)>;

/// What one pass over the catalogue found.
#[derive(Default)]
pub(super) struct Census {
    pub garbage: Vec<VersionRef>,
    /// The blobs that kept versions need.
    pub needed: BTreeMap<BlobId, Demand>,
}

/// What kept versions need of one blob.
#[derive(Default)]
pub(super) struct Demand {
    pub bytes: u64,
    /// Whether any of them is young, superseded, linked or in conflict, and so must stay where it is.
    pub is_pinned: bool,
}

impl Census {
    /// Counts a document. Every device has seen `floor`, and `cutoff` ends the history period.
    pub fn count(&mut self, versions: &Document, floor: &Vector, cutoff: u64, linked: &Linked) {
        let kept = history(versions, floor, cutoff);
        // A link ends with the last version from which its file could be restored.
        let has_file =
            versions.iter().any(|(it, row)| kept.contains(&it.id) && row.content().is_some());
        let is_alone = live_files(versions).count() == 1;
        let mut counted = BTreeSet::new();
        for (version, row) in versions {
            let is_linked = has_file && row.content().is_some() && linked.contains(*version);
            if !kept.contains(&version.id) && !is_linked {
                self.garbage.push(*version);
                continue;
            }
            let is_old = row.body.as_ref().is_some_and(|body| body.origin.seen_at <= cutoff);
            for chunk in chunks(row) {
                let is_new = counted.insert((chunk.upload, chunk.offset));
                for blob in chunk.blobs() {
                    let demand = self.needed.entry(blob).or_default();
                    demand.bytes += if is_new { bytes_in(blob, chunk) } else { 0 };
                    demand.is_pinned |= is_linked || !(row.is_live() && is_alone && is_old);
                }
            }
        }
    }

    /// Keeps these blobs where they are.
    pub fn pin(&mut self, blobs: impl IntoIterator<Item = BlobId>) {
        blobs.into_iter().for_each(|blob| self.needed.entry(blob).or_default().is_pinned = true);
    }

    /// Counts what is needed of a bundle's members as needed of the blobs that hold them.
    pub fn add_holders<E>(
        &mut self,
        holder: impl Fn(BlobId) -> Result<BlobId, E>,
    ) -> Result<(), E> {
        let mut holders = BTreeMap::<_, Demand>::new();
        for (blob, member) in &self.needed {
            if let Some(holder) = Some(holder(*blob)?).filter(|it| it != blob) {
                let demand = holders.entry(holder).or_default();
                demand.bytes += member.bytes;
                demand.is_pinned |= member.is_pinned;
            }
        }
        self.needed.append(&mut holders);
        Ok(())
    }
}

/// The versions that stay in a document's history.
fn history(versions: &Document, floor: &Vector, cutoff: u64) -> BTreeSet<VersionId> {
    let mut kept: BTreeSet<VersionId> = versions.iter().map(|(it, _)| it.id).collect();
    let seen_by_all = |by: &Origin| floor.get(&by.author).is_some_and(|seen| *seen >= by.sequence);
    // Earlier releases may still build on these.
    let has_repacks = versions.iter().any(|(it, _)| it.is_repack());
    let shown = if has_repacks { Repacks::of(versions).overtaken() } else { Vec::new() };
    for (version, row) in versions {
        let old = row.superseded.filter(|by| by.seen_at <= cutoff && !shown.contains(&version.id));
        // An archive that had the parent and not this version would show the parent as live.
        let parents_gone =
            row.body.iter().flat_map(|body| &body.parents).all(|parent| !kept.contains(parent));
        if old.as_ref().is_some_and(seen_by_all) && parents_gone {
            kept.remove(&version.id);
        }
    }
    kept
}

/// The bytes that are past the history period, by what every device must see before they can go.
#[derive(Default)]
pub(super) struct Overdue(BTreeMap<Vector, u64>);

impl Overdue {
    /// Counts each chunk of a document once, unless a version that stays has it too.
    pub fn count(&mut self, versions: &Document, cutoff: u64) {
        let ended_by = |row: &VersionRow| row.superseded.filter(|by| by.seen_at <= cutoff);
        let mut overdue: BTreeMap<_, (u32, Vector)> = BTreeMap::new();
        for (by, row) in versions.iter().filter_map(|(_, row)| Some((ended_by(row)?, row))) {
            let seen = Vector::from([(by.author, by.sequence)]);
            for chunk in chunks(row) {
                let blank = (chunk.stored, Vector::new());
                raise(&mut overdue.entry((chunk.upload, chunk.offset)).or_insert(blank).1, &seen);
            }
        }
        for (_, row) in versions.iter().filter(|(_, row)| ended_by(row).is_none()) {
            chunks(row).for_each(|chunk| drop(overdue.remove(&(chunk.upload, chunk.offset))));
        }
        for (stored, to_see) in overdue.into_values() {
            *self.0.entry(to_see).or_default() += u64::from(stored);
        }
    }

    /// The bytes that a device with this view holds back.
    pub fn held_by(&self, view: &Vector) -> u64 {
        let is_behind = |to_see: &Vector| to_see.iter().any(|(by, it)| view.get(by) < Some(it));
        self.0.iter().filter(|(to_see, _)| is_behind(to_see)).map(|(_, bytes)| bytes).sum()
    }
}

/// A document's live versions that are files.
pub(super) fn live_files(versions: &Document) -> impl Iterator<Item = &(VersionRef, VersionRow)> {
    versions.iter().filter(|(_, row)| row.is_live() && row.content().is_some())
}

fn chunks(row: &VersionRow) -> impl Iterator<Item = &Chunk> {
    row.content().into_iter().flat_map(|content| &content.chunks)
}

/// How much of a chunk lies in one of its blobs.
fn bytes_in(blob: BlobId, chunk: &Chunk) -> u64 {
    let (span, start) = (chunk.span(), u64::from(blob.index) << blob.upload.shift);
    span.end.min(start + blob.upload.blob_size() as u64) - span.start.max(start)
}
