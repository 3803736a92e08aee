//! A space's documents, and which of them this device keeps.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Reason, Text};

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

/// Fetches a file or folder to its place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Get {
    pub file: LocalPath,
}

/// Keeps a folder, or the whole space, on this device from now on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follow {
    pub path: LocalPath,
}

/// Settles the changes that a space holds back, or else lists them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletions {
    pub folder: LocalPath,
    pub verdict: Option<Verdict>,
    /// How many deletions and overwrites the user saw. If those have changed, the verdict is refused.
    pub shown: Option<(u64, u64)>,
    /// The same by the `digest` of [`Reply::Held`], which also tells lists of one length apart.
    #[serde(default)]
    pub digest: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    Confirm,
    Undo,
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
    /// A folder has no size.
    Fetched {
        path: Text,
        size: Option<u64>,
    },
    /// The whole space has no `path`.
    Following {
        typed: LocalPath,
        path: Option<Text>,
    },
    Held {
        deletions: u64,
        overwrites: u64,
        holds: Vec<Hold>,
        digest: String,
    },
    Confirmed {
        deleted: u64,
        overwritten: u64,
    },
    BroughtBack {
        files: u64,
    },
}

/// A local change that is neither published nor undone until the user answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub path: Text,
    /// If not, it would save what is on the disk.
    pub is_deletion: bool,
    pub reason: Reason,
}
