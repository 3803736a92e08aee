//! The conflicts of the files that programs have read or written through the mount.

use std::collections::BTreeSet;

use cranny_engine::{Entry, databases::database_of};
use cranny_folder::{Conflict, ConflictKind, has_survived};
use cranny_format::DocPath;

use crate::{error::Result, volume::Volume};

/// Where to look for conflicts.
#[derive(Default)]
pub struct Contested {
    /// Those that had some at the last look.
    paths: BTreeSet<DocPath>,
    /// Whether the tree is told of all news.
    pub hears_news: bool,
    /// Whether every path has been looked at since it is.
    is_complete: bool,
}

impl Volume {
    pub fn conflicts(&self) -> Result<Vec<Conflict>> {
        let (mut contested, mut conflicts) = (self.contested.lock(), Vec::new());
        contested.paths.extend(self.tree.lock().take_stirred());
        if !contested.is_complete {
            contested.paths.extend(self.spool.sighted_paths()?);
            contested.is_complete = contested.hears_news;
        }
        let mut left = BTreeSet::new();
        for path in &contested.paths {
            for entry in self.space.entries_at(path)? {
                let kind = match &entry.conflict_of {
                    Some(original) if original == path => ConflictKind::CopyOf(path.clone()),
                    None if self.has_met_deletion(&entry)? => ConflictKind::DeletedElsewhere,
                    _ => continue,
                };
                left.insert(path.clone());
                conflicts.push(Conflict { path: entry.path, kind });
            }
        }
        contested.paths = left;
        Ok(conflicts)
    }

    /// Whether this device's change has kept a file that a colleague deleted. A log goes by its database.
    fn has_met_deletion(&self, entry: &Entry) -> Result<bool> {
        let (me, version) = (self.space.device(), entry.version);
        Ok(entry.author == me
            && has_survived(&self.space.history(version.doc)?, me, version)
            && (database_of(&entry.path).is_none() || self.space.partners(version)?.is_empty()))
    }
}
