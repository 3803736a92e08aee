//! The merge: every version of every document, and an index of the live ones by path.
//!
//! A version is live until any other names it as a parent. That rule needs no order and no clock,
//! so the same manifests give the same catalogue. Concurrent edits both stay live, and so does an
//! edit that is concurrent with a deletion. Only a [repack](super::repacks) gives way to a concurrent change.

use std::{cmp::Reverse, collections::BTreeSet};

use cranny_format::{
    DeviceId, DocId, DocPath, Format, Hash, VersionId,
    document::{Body, Content, Node, Version},
    encode,
    manifest::{Fact, Manifest},
};
use serde::{Deserialize, Serialize};

use super::{
    Update,
    facts::Origin,
    repacks::{self, Repacks},
};
use crate::{
    FileInfo, Result, VersionRef, superseded,
    tables::{self, Table},
};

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
    // Older programs let a version supersede itself.
    let is_strict = version.id.names(origin.author) >= Some(Format::Three);
    let (mut parents, node) = (version.parents.clone(), version.node.clone());
    parents.retain(|parent| *parent != version.id || !is_strict);
    let mut body =
        VersionBody { parents: parents.clone(), generation: version.generation, node, origin };
    if let Some(first) = &row.body {
        let Some(kept) = settle_rivals(update, this, first, body)? else { return Ok(()) };
        body = kept;
        if row.is_live() {
            unlist(update, this, &row);
        }
        count_replaced(update, &row, u64::saturating_sub)?;
    }
    if !row.dropped {
        if let Some(node) = body.node.as_ref().filter(|_| row.is_live()) {
            let (author, generation) = (body.origin.author, body.generation);
            let summary = PathRow { file: file_info(node), author, generation };
            update.tx.put(Table::Path.key((&node.path, this)), &summary);
            touch(update, &node.path);
        }
        row.body = Some(body);
        count_replaced(update, &row, u64::saturating_add)?;
        update.tx.put(Table::Version.key(this), &row);
        superseded::note(&mut update.tx, this, &row, None);
        update.versions.push(this);
    } else {
        note_outlived(update, version.doc, &parents)?;
    }
    let (mut is_crossing, is_late) = (false, row.superseded.is_some());
    for parent in &parents {
        let parent = VersionRef { doc: version.doc, id: *parent };
        let row = read(update, parent)?;
        if row.is_live() {
            supersede(update, parent, row, origin, version.node.as_ref())?;
            if update.is_caught_up
                && update.tx.get::<(DocId, VersionId)>(&Table::EarlyDrop.key(parent))?.is_some()
            {
                forget(update, parent)?;
            }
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

/// What an id stands for once a `second` version has come under it, unless that changes nothing.
///
/// A writer can sign two, and readers may meet them in either order. So the id goes to the one that it
/// names as its author, then to the earlier in that author's chain, and then to the higher hash. The
/// other stays in the history as one more parent. What only that one supersedes gets a deletion in its
/// signer's name, which can be undone.
///
/// For an id of format 2, as in older programs, the chain is not asked, and it supersedes the parents of both.
fn settle_rivals(
    update: &mut Update,
    this: VersionRef,
    first: &VersionBody,
    second: VersionBody,
) -> Result<Option<VersionBody>> {
    let digest = |it: &VersionBody| Hash::of(&encode(&(it.generation, &it.node)));
    let is_same = (first.generation, &first.node) == (second.generation, &second.node);
    let rank = |it: &VersionBody| {
        let place = |format| (format >= Format::Three).then_some(Reverse(it.origin.sequence));
        (this.id.names(it.origin.author).map(place), (!is_same).then(|| digest(it)))
    };
    let takes_id = rank(&second) > rank(first);
    let (mut kept, mut other) =
        if takes_id { (second, first.clone()) } else { (first.clone(), second) };
    let is_strict = this.id.names(other.origin.author) >= Some(Format::Three);
    if is_strict && (!is_same || other.origin.sequence != kept.origin.sequence) {
        let parents = Vec::from_iter(other.parents.extract_if(.., |it| !kept.parents.contains(it)));
        if !parents.is_empty() {
            let (id, generation) =
                (id_from(Hash::of(&encode(&(this, &parents)))), other.generation);
            insert(
                update,
                other.origin,
                &Version { doc: this.doc, id, parents, generation, node: None },
            )?;
        }
    }
    let mut parents = other.parents.clone();
    if !is_same {
        let aside = VersionRef { id: id_from(digest(&other)), ..this };
        let mut row = read(update, aside)?;
        parents.push(aside.id);
        if row.is_live() {
            unlist(update, aside, &row);
            count_replaced(update, &row, u64::saturating_sub)?;
            row.superseded = Some(Origin { seen_at: update.wall, ..kept.origin });
            row.body = Some(other);
            count_replaced(update, &row, u64::saturating_add)?;
            update.tx.put(Table::Version.key(aside), &row);
            superseded::note(&mut update.tx, aside, &row, None);
            update.rare.push("two versions had one id");
        }
    }
    let mut named = BTreeSet::from_iter(kept.parents.iter().copied());
    parents.retain(|parent| named.insert(*parent));
    kept.parents.extend(&parents);
    Ok((takes_id || !parents.is_empty()).then_some(kept))
}

fn id_from(hash: Hash) -> VersionId {
    VersionId(std::array::from_fn(|at| hash.0[at]))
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
            let mut row = read(update, parent)?;
            if let Some(by) = row.superseded.filter(|by| is_early(by, update.wall)) {
                row.superseded = Some(Origin { seen_at: update.wall, ..by });
                count_replaced(update, &row, |bytes, _| bytes)?;
                update.tx.put(Table::Version.key(parent), &row);
            }
        }
    }
    Ok(())
}

/// Drops a version once another supersedes it, as is true of all that an honest admin drops.
///
/// Whether a drop counts can depend on when it is read: its author may have been demoted. So it must
/// not decide which files there are.
pub(super) fn drop_version(update: &mut Update, version: VersionRef) -> Result<()> {
    if read(update, version)?.is_live() {
        update.tx.put(Table::EarlyDrop.key(version), &(version.doc, version.id));
        return Ok(());
    }
    forget(update, version)
}

/// Forgets a version, and remembers that it is forgotten.
pub(super) fn forget(update: &mut Update, version: VersionRef) -> Result<()> {
    let (row, early) = (read(update, version)?, Table::EarlyDrop.key(version));
    if update.tx.get::<(DocId, VersionId)>(&early)?.is_some() {
        update.tx.remove(early);
    }
    if row.is_live() {
        unlist(update, version, &row);
    }
    if let Some(path) = row.path() {
        crate::holdings::note_former_place(update, version.doc, path);
    }
    count_replaced(update, &row, u64::saturating_sub)?;
    update.tx.put(Table::Version.key(version), &VersionRow { dropped: true, ..Default::default() });
    note_outlived(update, version.doc, &row.body.map(|body| body.parents).unwrap_or_default())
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

/// Drops the versions that were left until this device had caught up.
pub(crate) fn finish_early_drops(update: &mut Update) -> Result<()> {
    for row in tables::values(&update.tx.db.clone(), Table::EarlyDrop.key(())) {
        let version = row.map(|(doc, id)| VersionRef { doc, id })?;
        drop_version(update, version)?;
    }
    Ok(())
}

fn read(update: &Update, version: VersionRef) -> Result<VersionRow> {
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
fn touch(update: &mut Update, path: &DocPath) {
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
