//! An index of superseded versions by path and content, so that a folder can tell an old copy.
//!
//! Its rows outlive the history, as backups do. So they hold only short hashes of titles and bytes.
//! Beside them are the ids of the documents that were ever deleted.

use std::{collections::BTreeMap, sync::Arc};

use cranny_format::{DeviceId, DocId, DocPath, Hash, document::Node};
use serde::{Deserialize, Serialize};

use crate::{
    Db, Entry, Result, Space, VersionRef,
    state::catalogue::{VersionRow, file_info, version_of},
    tables::{self, Key, Table, Tx},
};

/// How many rows are written at a time for a catalogue that has had no index.
const BATCH_ROWS_MAX: usize = 4096;

/// A folder's size in a key.
const FOLDER: u64 = u64::MAX;

/// A version that another has superseded. The space may no longer keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded {
    /// The file's size, or `None` for a folder.
    pub size: Option<u64>,
    /// The file's time of modification.
    pub modified_ns: i64,
    /// Who superseded it.
    pub by: DeviceId,
    /// The sequence number of that device's manifest.
    pub sequence: u64,
    /// When, by that device's clock, in seconds from 1970.
    pub time: u64,
}

impl Space {
    /// The superseded versions that lay at a path.
    pub fn superseded_at(&self, path: &DocPath) -> Result<Vec<(VersionRef, Superseded)>> {
        self.superseded(Table::Superseded.key((false, place(path))))
    }

    /// Those of these files whose bytes some superseded version had at another path.
    pub fn copies_of_superseded(&self, files: &[Entry]) -> Result<Vec<DocPath>> {
        let (mut wanted, mut span) = (BTreeMap::<_, Vec<_>>::new(), 0..0);
        for Entry { path, file, .. } in files {
            let Some(file) = file else { continue };
            let at = (false, place(path));
            let key = Table::Superseded.key((at, likeness(Some((file.size, file.hash))))).0;
            span = Table::Superseded.key(at).0.len()..key.len();
            wanted.entry(key[span.clone()].to_vec()).or_default().push(path.clone());
        }
        let mut copies = Vec::new();
        for row in tables::rows(&self.db, Table::Superseded.key(false)) {
            let (key, _) = row?;
            let Some(paths) = key.get(span.clone()).and_then(|it| wanted.get_mut(it)) else {
                continue;
            };
            // A repack supersedes the same bytes in their own place.
            let is_elsewhere = |path: &mut DocPath| {
                !key.starts_with(&Table::Superseded.key((false, place(path))).0)
            };
            copies.extend(paths.extract_if(.., is_elsewhere));
        }
        Ok(copies)
    }

    /// The superseded versions at a path that had this size and hash or, with `None`, were folders.
    pub fn superseded_like(
        &self,
        path: &DocPath,
        content: Option<(u64, Hash)>,
    ) -> Result<Vec<(VersionRef, Superseded)>> {
        self.superseded(Table::Superseded.key(((false, place(path)), likeness(content))))
    }

    /// Whether any of them had this size.
    pub fn has_had_size(&self, path: &DocPath, size: u64) -> Result<bool> {
        tables::any(&*self.db, &Table::Superseded.key((false, place(path), size)))
    }

    /// Whether a document below a folder has been deleted or moved.
    pub fn has_had_below(&self, folder: &DocPath) -> Result<bool> {
        tables::any(&*self.db, &Table::Superseded.key((true, place(folder))))
    }

    /// Adds what was superseded under a release that kept no such index. It does so once.
    pub fn index_superseded(&self) -> Result<()> {
        let (is_whole, mut tx) = (Table::Superseded.key(()), Tx::new(self.db.clone()));
        if self.db.get(&is_whole.0)?.is_some() {
            return Ok(());
        }
        for row in self.version_rows(Table::Version.key(())) {
            let (version, row) = row?;
            note(&mut tx, version, &row, None);
            if tx.batch.len() >= BATCH_ROWS_MAX {
                self.db.write(std::mem::take(&mut tx.batch), false)?;
            }
        }
        tx.put(is_whole, &true);
        Ok(self.db.write(tx.batch, false)?)
    }

    fn superseded(&self, prefix: Key) -> Result<Vec<(VersionRef, Superseded)>> {
        let parse = |(key, value): crate::Row| Ok((version_of(&key), tables::parse(&value)?));
        tables::rows(&self.db, prefix).map(|row| parse(row?)).collect()
    }
}

/// Adds a version, if it has both arrived and been superseded.
pub(crate) fn note(tx: &mut Tx, version: VersionRef, row: &VersionRow, successor: Option<&Node>) {
    note_deletion(tx, version.doc, row);
    let node = row.body.as_ref().and_then(|body| body.node.as_ref());
    let Some((node, by)) = node.zip(row.superseded) else { return };
    let file = file_info(node);
    let superseded = Superseded {
        size: file.map(|file| file.size),
        modified_ns: file.map_or(0, |file| file.attributes.modified_ns),
        by: by.author,
        sequence: by.sequence,
        time: by.time,
    };
    let like = likeness(file.map(|file| (file.size, file.hash)));
    tx.put(Table::Superseded.key(((false, place(&node.path)), like, version)), &superseded);
    if successor.is_none_or(|next| next.path != node.path) {
        for folder in std::iter::successors(node.path.parent(), DocPath::parent) {
            tx.put(Table::Superseded.key((true, place(&folder))), &true);
        }
    }
}

fn note_deletion(tx: &mut Tx, doc: DocId, row: &VersionRow) {
    if row.body.as_ref().is_some_and(|body| body.node.is_none()) {
        tx.put(Table::Deleted.key((true, doc)), &doc);
    }
}

/// The documents that have had a deletion. The first call reads the whole catalogue, which an earlier
/// release may have begun.
pub(crate) fn ever_deleted(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<DocId>> + use<> {
    let failure = index_deletions(db).err().map(Err);
    failure.into_iter().chain(tables::values(db, Table::Deleted.key(true)))
}

fn index_deletions(db: &Arc<dyn Db>) -> Result<()> {
    let (is_whole, mut tx) = (Table::Deleted.key(false), Tx::new(db.clone()));
    if db.get(&is_whole.0)?.is_some() {
        return Ok(());
    }
    for row in tables::rows(db, Table::Version.key(())) {
        let (key, value) = row?;
        note_deletion(&mut tx, version_of(&key).doc, &tables::parse(&value)?);
    }
    tx.put(is_whole, &true);
    Ok(db.write(tx.batch, false)?)
}

fn place(path: &DocPath) -> u64 {
    shorten(Hash::of(path.as_str().as_bytes()))
}

fn likeness(content: Option<(u64, Hash)>) -> (u64, u64) {
    content.map_or((FOLDER, 0), |(size, hash)| (size, shorten(hash)))
}

fn shorten(hash: Hash) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| hash.0[at]))
}
