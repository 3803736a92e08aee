//! What colleagues' changes have made of some edits. This reads only the catalogue.

use std::{collections::BTreeSet, iter::successors};

use cranny_engine::{Space, Target, VersionRef};
use cranny_format::{DocId, DocPath};

use super::Edit;
use crate::Result;

/// Where some edits may meet a change that this device had not heard of when it planned them.
#[derive(Default)]
pub struct Watchlist {
    /// The paths that they fill, with the folders that they bring about.
    filled: BTreeSet<DocPath>,
    /// The files and folders that they move or delete.
    emptied: Vec<DocPath>,
    /// The documents in those, with the versions that were live.
    docs: BTreeSet<DocId>,
    known: BTreeSet<VersionRef>,
}

impl Watchlist {
    /// Call this as soon as the edits are planned.
    pub fn of(space: &Space, edits: &[Edit], emptied: &[DocPath]) -> Result<Self> {
        let mut list = Self { emptied: emptied.to_vec(), ..Self::default() };
        for edit in edits.iter().filter(|it| !matches!(it.change.target, Target::Deleted)) {
            list.filled.insert(edit.path.clone());
            for parent in successors(edit.path.parent(), DocPath::parent) {
                if space.has_below(&parent)? || !list.filled.insert(parent) {
                    break;
                }
            }
        }
        if !emptied.is_empty() {
            list.docs.extend(edits.iter().flat_map(|it| &it.change.base).map(|it| it.doc));
        }
        for doc in &list.docs {
            let live = space.history(*doc)?.into_iter().filter(|it| it.live);
            list.known.extend(live.map(|it| it.version));
        }
        Ok(list)
    }

    /// The paths that they fill, and that have a conflict copy now.
    pub fn conflicts(&self, space: &Space) -> Result<Vec<DocPath>> {
        let mut found = Vec::new();
        for path in &self.filled {
            if space.entries_at(path)?.iter().any(|it| it.conflict_of.is_some()) {
                found.push(path.clone());
            }
        }
        Ok(found)
    }

    /// What was to go and is there now, under its old name or one that a colleague has given it.
    pub fn stayed(&self, space: &Space) -> Result<BTreeSet<DocPath>> {
        let mut found = BTreeSet::new();
        for path in &self.emptied {
            for entry in space.entries(Some(path)) {
                found.insert(entry?.path);
            }
        }
        for doc in &self.docs {
            let history = space.history(*doc)?.into_iter();
            let new = history.filter(|it| it.live && !self.known.contains(&it.version));
            found.extend(new.filter_map(|it| it.path).filter(|it| !self.filled.contains(it)));
        }
        Ok(found)
    }
}
