//! A space's documents, and which of them this device keeps.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Text};

/// Lists the documents of a space or of a folder in it, as of the last sync.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ls {
    pub folder: LocalPath,
}

/// Removes the local copies at a path, and stops following it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evict {
    pub path: LocalPath,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Document {
        path: Text,
        size: u64,
        is_fetched: bool,
    },
    /// The space has nothing at a path that was named, which may be mistyped.
    NothingAt(Text),
    /// Those that are kept are not saved, or cannot be removed.
    Evicted {
        removed: u64,
        kept: Vec<Text>,
    },
    /// A file that was to be evicted is still here, since another device has moved it to this path.
    StaysRenamed(Text),
    /// An evicted path is still here, with what never synced.
    StaysUnsynced(Text),
}
