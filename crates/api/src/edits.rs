//! Changing and reading a space's files with no directory in between.
//!
//! Each change names the version that its user saw, so none replaces a version that she has not seen.

use serde::{Deserialize, Serialize};

use crate::{Bytes, LocalPath, Text};

/// Saves files of one space. Their bytes come with the call, or else by [`crate::Question::Bytes`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    pub files: Vec<NewFile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewFile {
    pub path: LocalPath,
    pub size: u64,
    /// When it was last edited. With none, now.
    pub modified: Option<u64>,
    /// The version that it replaces. If another has come since, both are kept. With none, the user is
    /// asked about any file that is there.
    pub over: Option<String>,
}

/// Reads a file, an earlier version of one, or a folder as a ZIP file. The space is told first.
///
/// A [`crate::Question::CaughtUp`] follows each [`Reply::Bytes`]. The file is whole only if the request ends well.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Download {
    pub path: LocalPath,
    pub version: Option<String>,
}

/// Gives a file or a folder a path in its space that is free.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub from: Seen,
    pub to: LocalPath,
}

/// Deletes files and folders of one space. It asks first about many files, and about any in a folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remove {
    pub paths: Vec<Seen>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MakeFolder {
    pub path: LocalPath,
}

/// What the user saw at a path. If something else is there by now, nothing changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub path: LocalPath,
    /// A folder has none.
    pub version: Option<String>,
}

/// A change is told of only once the stores have it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Saved {
        path: Text,
        version: String,
        /// The conflict copy, which may be this version or the other.
        conflict: Option<Text>,
    },
    NotSaved {
        path: Text,
        why: Text,
    },
    /// It follows an upload's last [`Self::Saved`], and has the conflicts that none of those told of.
    Uploaded(Aftermath),
    Downloading {
        name: Text,
        /// That of the files. A ZIP file is a little larger.
        size: u64,
        is_zip: bool,
    },
    Bytes(Bytes),
    Moved {
        from: Text,
        to: Text,
        files: usize,
        aftermath: Aftermath,
    },
    Removed {
        files: usize,
        aftermath: Aftermath,
    },
    MadeFolder(Text),
}

/// What colleagues' changes have made of a change that is saved. Nothing of either is lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aftermath {
    /// The paths that it has filled, and that have a conflict copy.
    pub conflicts: Vec<Text>,
    /// What it was to move or delete, and has been changed, added or renamed meanwhile.
    pub stayed: Vec<Text>,
    /// Whether all that was saved before it has been read. If not, there may be more.
    pub is_complete: bool,
}
