//! The merge: every version of every document, and an index of the live ones by path.
//!
//! A version is live until any other names it as a parent. That rule needs no order and no clock,
//! so the same manifests give the same catalogue. Concurrent edits both stay live, and so does an
//! edit that is concurrent with a deletion. Only a [repack](super::repacks) gives way to a concurrent change.

use cranny_format::{
    DeviceId, DocId, DocPath, VersionId,
    document::{Body, Content, Node, Version},
    manifest::{Fact, Manifest},
};
use serde::{Deserialize, Serialize};

use super::{
    Update, drops,
    facts::Origin,
    missing,
    repacks::{self, Repacks},
    rivals,
};
use crate::{FileInfo, Result, VersionRef, superseded, tables::Table};

/// What is known of one version. Its child or its drop can arrive before it does.
#[derive(Default, Serialize, Deserialize)]
pub struct VersionRow {
    /// The version, if it has arrived and is still kept.
    pub body: Option<VersionBody>,
    /// The first manifest seen to supersede it.
    pub superseded: Option<Origin>,
    /// Whether compaction has dropped it.
    pub dropped: bool,
}

/// A version and where it came from.
#[derive(Clone, Serialize, Deserialize)]
pub struct VersionBody {
    /// The versions that it supersedes.
    pub parents: Vec<VersionId>,
    /// Its distance from the document's first version.
    pub generation: u32,
    /// What the document is, or `None` for a deletion.
    pub node: Option<Node>,
    /// Its manifest.
    pub origin: Origin,
}

/// A live version's entry in the path index.
#[derive(Serialize, Deserialize)]
pub(crate) struct PathRow {
    pub file: Option<FileInfo>,
    pub author: DeviceId,
    pub generation: u32,
}

/// The bytes of the kept versions that one manifest superseded. A device that has not seen it holds
/// them back, and saying who holds how much must not read the catalogue.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReplacedRow {
    pub sequence: u64,
    /// When the manifest was first seen, in seconds.
    pub seen_at: u64,
    pub bytes: u64,
}

impl VersionRow {
    /// The file content, if this is a kept version of a file.
    pub fn content(&self) -> Option<&Content> {
        match &self.body.as_ref()?.node.as_ref()?.body {
            Body::File(content, _) => Some(content),
            Body::Folder => None,
        }
    }

    pub(crate) fn is_live(&self) -> bool {
        self.superseded.is_none() && !self.dropped
    }

    /// Whether it has neither arrived nor been dropped.
    pub(crate) fn is_missing(&self) -> bool {
        self.body.is_none() && !self.dropped
    }

    pub(crate) fn path(&self) -> Option<&DocPath> {
        Some(&self.body.as_ref()?.node.as_ref()?.path)
    }
}

pub(crate) fn file_info(node: &Node) -> Option<FileInfo> {
    match &node.body {
        Body::File(content, attributes) => {
            let attributes = attributes.unmarked();
            Some(FileInfo { size: content.size(), hash: content.hash, attributes })
        }
        Body::Folder => None,
    }
}

pub(super) fn insert(update: &mut Update, origin: Origin, version: &Version) -> Result<()> {
    let this = VersionRef { doc: version.doc, id: version.id };
    let mut row = read(update, this)?;
    let (mut parents, node) = (version.parents.clone(), version.node.clone());
    parents.retain(|parent| *parent != version.id);
    let mut body =
        VersionBody { parents: parents.clone(), generation: version.generation, node, origin };
    if let Some(first) = &row.body {
        let Some(kept) = rivals::settle(update, this, first, body)? else { return Ok(()) };
        (body, row) = (kept, read(update, this)?);
        if row.is_live() {
            unlist(update, this, &row);
        }
        count_replaced(update, &row, u64::saturating_sub)?;
    }
    if !row.dropped {
        row.body = Some(body);
        put(update, this, &row)?;
        update.versions.push(this);
    } else if version.id == VersionId::default() || drops::take_awaited(update, this)? {
        note_outlived(update, version.doc, &parents)?;
    } else {
        // The version that had this id superseded none of these, so this is its rival.
        for id in parents {
            if read(update, VersionRef { id, ..this })?.is_live() {
                rivals::delete_in_place_of(update, this, (origin, version.generation), id)?;
            }
        }
        return Ok(());
    }
    let (mut is_crossing, is_late) = (false, row.superseded.is_some());
    let (path, mut has_moved) = (version.node.as_ref().map(|node| &node.path), false);
    for parent in &parents {
        let parent = VersionRef { doc: version.doc, id: *parent };
        let row = read(update, parent)?;
        has_moved |= row.path() != path;
        if row.is_missing() {
            missing::begin(&mut update.tx, parent);
        }
        if row.is_live() {
            supersede(update, parent, row, origin, version.node.as_ref())?;
            drops::note_superseded(update, parent)?;
        } else if let Some(other) = row.superseded {
            is_crossing = true;
            if [other.author, origin.author].contains(&update.me) {
                note_crossing(update, version.doc);
            }
            // Earlier releases show an overtaken repack until now, and may build on it.
            if parent.is_repack() {
                supersede(update, parent, row, origin, version.node.as_ref())?;
            }
        }
    }
    if let Some(path) = path.filter(|_| has_moved) {
        missing::note_path(update, version.doc, path)?;
    }
    if is_late {
        missing::end(update, this)?;
    }
    let follows_repack = parents.iter().any(|id| VersionRef { id: *id, ..this }.is_repack());
    if is_crossing || is_late || follows_repack || this.is_repack() {
        let repacks = update.tx.values::<VersionRow>(repacks::prefix(version.doc))?;
        let is_repeated =
            repacks.values().flat_map(|it| &it.body).any(|it| it.parents == [this.id]);
        if repacks.values().any(VersionRow::is_live)
            && (is_crossing || is_repeated || follows_repack || this.is_repack())
        {
            end_overtaken_repacks(update, version.doc)?;
        }
    }
    Ok(())
}

/// Writes the row of a version that has arrived, and its entries in the indexes.
fn put(update: &mut Update, version: VersionRef, row: &VersionRow) -> Result<()> {
    if let Some(VersionBody { node: Some(node), origin, generation, .. }) = &row.body
        && row.is_live()
    {
        let summary =
            PathRow { file: file_info(node), author: origin.author, generation: *generation };
        update.tx.put(Table::Path.key((&node.path, version)), &summary);
        touch(update, &node.path);
    }
    count_replaced(update, row, u64::saturating_add)?;
    update.tx.put(Table::Version.key(version), row);
    superseded::note(&mut update.tx, version, row, None);
    Ok(())
}

/// Keeps a version in the history under another id. Anyone can name that id as a parent beforehand.
pub(super) fn put_aside(
    update: &mut Update,
    aside: VersionRef,
    body: VersionBody,
    by: Origin,
) -> Result<()> {
    let row = read(update, aside)?;
    if row.dropped || row.body.is_some() && !row.is_live() {
        return Ok(());
    }
    unlist(update, aside, &row);
    let superseded = Some(Origin { seen_at: update.wall, ..by });
    put(update, aside, &VersionRow { body: Some(body), superseded, dropped: false })
}

/// Takes back the drop of a version. Says whether it is live again, as one is that a rewritten archive
/// dropped without leaving its document any live version.
pub(crate) fn reinstate(
    update: &mut Update,
    version: VersionRef,
    mut row: VersionRow,
) -> Result<bool> {
    let document = update.tx.values::<VersionRow>(Table::Version.key(version.doc))?;
    let heir = document.values().filter(|it| it.is_live()).find_map(|it| it.body.as_ref());
    row.superseded = row.superseded.or(heir.map(|it| Origin { seen_at: update.wall, ..it.origin }));
    put(update, version, &row)?;
    let mut next = vec![version.id];
    while let Some(one) = next.pop().map(|id| VersionRef { id, ..version }) {
        if update.tx.get::<()>(&Table::Outlived.key(one))?.is_some() {
            update.tx.remove(Table::Outlived.key(one));
        }
        for id in read(update, one)?.body.into_iter().flat_map(|body| body.parents) {
            let key = Table::Outlived.key(VersionRef { id, ..version });
            next.extend(update.tx.get::<()>(&key)?.map(|()| id));
        }
    }
    Ok(row.is_live())
}

fn note_crossing(update: &mut Update, doc: DocId) {
    update.tx.put(Table::Crossed.key(doc), &doc);
    update.standing_changed = true;
}

fn supersede(
    update: &mut Update,
    version: VersionRef,
    mut row: VersionRow,
    by: Origin,
    successor: Option<&Node>,
) -> Result<()> {
    if row.is_live() {
        unlist(update, version, &row);
    }
    count_replaced(update, &row, u64::saturating_sub)?;
    // The history period runs on this device's own clocks, whatever an archive says.
    row.superseded = Some(Origin { seen_at: update.wall, ..by });
    count_replaced(update, &row, u64::saturating_add)?;
    update.tx.put(Table::Version.key(version), &row);
    superseded::note(&mut update.tx, version, &row, successor);
    Ok(())
}

/// Lets each change supersede the repacks that it has crossed. Whoever was shown both until the repack's
/// withdrawal might delete the change, and be left with neither.
fn end_overtaken_repacks(update: &mut Update, doc: DocId) -> Result<()> {
    let rows = update.tx.values::<VersionRow>(Table::Version.key(doc))?;
    let versions = Vec::from_iter(rows.into_iter().map(|(key, row)| (version_of(&key), row)));
    let repacks = Repacks::verified(&versions);
    for (change, row) in versions.iter().filter(|(it, _)| !it.is_repack()) {
        let Some(VersionBody { parents, origin, node, .. }) = &row.body else { continue };
        for id in parents.iter().flat_map(|parent| repacks.standing_for(*parent)) {
            let repack = VersionRef { id, ..*change };
            let row = read(update, repack)?;
            if let Some(own) = row.body.as_ref().map(|it| it.origin).filter(|_| row.is_live()) {
                supersede(update, repack, row, *origin, node.as_ref())?;
                if [own.author, origin.author].contains(&update.me) {
                    note_crossing(update, doc);
                }
            }
        }
    }
    Ok(())
}

/// Begins the history period anew for what a manifest of this device's superseded, now that it is saved.
/// While it was queued, every other device had those versions as the present ones.
pub(crate) fn note_saved(update: &mut Update, manifest: &Manifest) -> Result<()> {
    let is_early = |by: &Origin, now| {
        (by.author, by.sequence) == (manifest.author, manifest.sequence) && by.seen_at < now
    };
    for fact in &manifest.facts {
        let Fact::Version(Version { doc, parents, .. }) = fact else { continue };
        for parent in parents.iter().map(|id| VersionRef { doc: *doc, id: *id }) {
            if read(update, parent)?.superseded.is_some_and(|by| is_early(&by, update.wall)) {
                redate_end(update, parent)?;
            }
        }
    }
    Ok(())
}

/// Has a superseded version's history period begin now.
pub(crate) fn redate_end(update: &mut Update, version: VersionRef) -> Result<()> {
    let mut row = read(update, version)?;
    row.superseded = row.superseded.map(|by| Origin { seen_at: update.wall, ..by });
    count_replaced(update, &row, |bytes, _| bytes)?;
    update.tx.put(Table::Version.key(version), &row);
    Ok(())
}

/// Begins the keys of the rows that say which manifest had a dropped first version.
pub(crate) const BEGINNINGS: &str = "began";

/// Forgets a version, and remembers that it is forgotten. Returns what was known of it.
pub(super) fn forget(update: &mut Update, version: VersionRef) -> Result<VersionRow> {
    let row = read(update, version)?;
    if row.is_live() {
        unlist(update, version, &row);
    }
    if let Some(path) = row.path() {
        crate::holdings::note_former_place(update, version.doc, path);
    }
    if let Some(first) = row.body.as_ref().filter(|body| body.parents.is_empty()) {
        let key = Table::Precautions.key((BEGINNINGS, version));
        update.tx.put(key, &(first.origin.author, first.origin.sequence));
    }
    count_replaced(update, &row, u64::saturating_sub)?;
    update.tx.put(Table::Version.key(version), &VersionRow { dropped: true, ..Default::default() });
    missing::end(update, version)?;
    note_outlived(update, version.doc, row.body.as_ref().map_or(&[], |body| &body.parents))?;
    Ok(row)
}

/// Takes the kept ancestors of a dropped version out of the history, where nothing would show when
/// they were replaced. Their content stays, for the links that show it.
fn note_outlived(update: &mut Update, doc: DocId, parents: &[VersionId]) -> Result<()> {
    let mut next = parents.to_vec();
    while let Some(version) = next.pop().map(|id| VersionRef { doc, id }) {
        let key = Table::Outlived.key(version);
        if let Some(body) = read(update, version)?.body
            && update.tx.get::<()>(&key)?.is_none()
        {
            update.tx.put(key, &());
            next.extend(body.parents);
        }
    }
    Ok(())
}

pub(super) fn read(update: &Update, version: VersionRef) -> Result<VersionRow> {
    Ok(update.tx.get(&Table::Version.key(version))?.unwrap_or_default())
}

/// Adds or subtracts a version's bytes, if it has both arrived and been superseded.
fn count_replaced(
    update: &mut Update,
    version: &VersionRow,
    apply: fn(u64, u64) -> u64,
) -> Result<()> {
    let Some((by, content)) = version.superseded.zip(version.content()) else { return Ok(()) };
    let key = Table::Replaced.key((by.author, by.sequence));
    let before = update.tx.get::<ReplacedRow>(&key)?.map_or(0, |row| row.bytes);
    match apply(before, content.chunks.iter().map(|chunk| u64::from(chunk.stored)).sum()) {
        0 => update.tx.remove(key),
        bytes => {
            update.tx.put(key, &ReplacedRow { sequence: by.sequence, seen_at: by.seen_at, bytes })
        }
    }
    Ok(())
}

fn unlist(update: &mut Update, version: VersionRef, row: &VersionRow) {
    if let Some(path) = row.path() {
        update.tx.remove(Table::Path.key((path, version)));
        touch(update, path);
    }
}

/// Reports a path and the folders above it, where a file may now clash with a folder.
pub(super) fn touch(update: &mut Update, path: &DocPath) {
    let mut next = Some(path.clone());
    while let Some(path) = next.take().filter(|path| update.paths.insert(path.clone())) {
        next = path.parent();
    }
}

/// The version that a key of the version table or of the path index ends with.
pub(crate) fn version_of(key: &[u8]) -> VersionRef {
    let (rest, id) = key.split_last_chunk().expect("the key ends with a version id");
    let (_, doc) = rest.split_last_chunk().expect("a document id precedes it");
    VersionRef { doc: DocId(*doc), id: VersionId(*id) }
}
