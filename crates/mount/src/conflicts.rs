//! The conflicts of the files that programs have read or written through the mount.

use std::collections::BTreeSet;

use cranny_folder::{Conflict, conflicts_at};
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
            let found = conflicts_at(&self.space, path)?;
            left.extend((!found.is_empty()).then(|| path.clone()));
            conflicts.extend(found);
        }
        contested.paths = left;
        Ok(conflicts)
    }
}
