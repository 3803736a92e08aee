//! Versions that a later one names as a parent, and that have not arrived.
//!
//! What such a version supersedes looks live. A file that may be that old shows only as a conflict copy, so
//! that it never takes a name from its own descendant. The versions alone decide that. The rows here only
//! say which documents to read, and which paths to report.

use std::{collections::BTreeMap, sync::Arc};

use cranny_format::{DocId, DocPath, VersionId};

use super::{
    Update,
    catalogue::{VersionRow, touch, version_of},
};
use crate::{
    Db, Result, Row, VersionRef,
    tables::{self, Key, KeyPart, Table, Tx},
};

/// The parts of [`Table::Missing`].
#[derive(Clone, Copy)]
enum Part {
    /// No key: that the rows cover what earlier releases have read.
    Whole,
    /// Document, version: nothing, until it arrives or is dropped.
    Version,
    /// Document, path: a path that the document came to while it lacked a version.
    Path,
}

impl Part {
    fn key(self, fields: impl KeyPart) -> Key {
        Table::Missing.key((self as u64, fields))
    }
}

/// Whether any document lacks a version.
pub(super) fn any(db: &dyn Db) -> Result<bool> {
    tables::any(db, &Part::Version.key(()))
}

/// The least generation that a version needs to be no ancestor, through a missing one, of any at this path.
pub(crate) fn least_generation(db: &Arc<dyn Db>, doc: DocId, path: &DocPath) -> Result<u32> {
    if !tables::any(&**db, &Part::Version.key(doc))? {
        return Ok(0);
    }
    let (mut kept, mut needed) = (Vec::new(), BTreeMap::new());
    for (id, row) in versions(db, doc)? {
        if !row.is_missing() {
            needed.insert(id, 0);
        }
        kept.extend(row.body.map(|body| (id, body)));
    }
    kept.sort_by_key(|(_, body)| body.generation);
    let mut least = 0;
    for (id, body) in kept {
        let of_parent = |id| needed.get(id).copied().unwrap_or(body.generation.saturating_sub(1));
        let own = body.parents.iter().map(of_parent).max().unwrap_or(0);
        needed.insert(id, own);
        if body.node.is_some_and(|node| node.path == *path) {
            least = least.max(own);
        }
    }
    Ok(least)
}

/// Notes that a version is named before it has arrived.
pub(super) fn begin(tx: &mut Tx, version: VersionRef) {
    tx.put(Part::Version.key(version), &());
}

/// Notes the path of a version that has a parent which is missing, or which lies elsewhere.
pub(super) fn note_path(update: &mut Update, doc: DocId, path: &DocPath) -> Result<()> {
    if update.tx.any(&Part::Version.key(doc))? {
        update.tx.put(Part::Path.key((doc, path)), path);
        touch(update, path);
    }
    Ok(())
}

/// Notes that a version has come late or is dropped, and reports the paths where that may free a name.
pub(super) fn end(update: &mut Update, version: VersionRef) -> Result<()> {
    let all = Part::Version.key(version.doc);
    if !update.tx.any(&all)? {
        return Ok(());
    }
    update.tx.remove(Part::Version.key(version));
    let lacks_more = update.tx.any(&all)?;
    for (key, path) in update.tx.values::<DocPath>(Part::Path.key(version.doc))? {
        touch(update, &path);
        if !lacks_more {
            update.tx.remove(Key(key));
        }
    }
    Ok(())
}

/// Adds what was missing under a release that kept no such rows. It does so once.
pub(super) fn index(db: &Arc<dyn Db>) -> Result<()> {
    let (is_whole, mut tx, mut last) = (Part::Whole.key(()), Tx::new(db.clone()), None);
    if db.get(&is_whole.0)?.is_some() {
        return Ok(());
    }
    for row in tables::rows(db, Table::Version.key(())) {
        let (key, value) = row?;
        let version = version_of(&key);
        if !tables::parse::<VersionRow>(&value)?.is_missing() {
            continue;
        }
        begin(&mut tx, version);
        if last.replace(version.doc) != Some(version.doc) {
            for path in versions(db, version.doc)?.values().filter_map(VersionRow::path) {
                tx.put(Part::Path.key((version.doc, path)), path);
            }
        }
    }
    tx.put(is_whole, &());
    Ok(db.write(tx.batch, false)?)
}

fn versions(db: &Arc<dyn Db>, doc: DocId) -> Result<BTreeMap<VersionId, VersionRow>> {
    let parse = |(key, value): Row| Ok((version_of(&key).id, tables::parse(&value)?));
    tables::rows(db, Table::Version.key(doc)).map(|row| parse(row?)).collect()
}
