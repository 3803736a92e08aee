//! Looking through a space a little at a time, and at what its files hold.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Text};

/// Lists what lies directly in a folder, in a time that does not grow with the space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Children {
    pub folder: LocalPath,
    /// From the last page's [`Reply::More`].
    pub after: Option<Text>,
    /// A page passes it only to keep a file with its conflict copies.
    pub limit: usize,
}

/// Finds the files whose paths hold all of these words, in any case and with any accents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub folder: LocalPath,
    pub words: String,
    pub limit: usize,
}

/// Lists the deleted files of a space or a folder that can be brought back, latest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListDeleted {
    pub folder: LocalPath,
    /// As in [`Search`].
    pub words: String,
    pub limit: Option<usize>,
    /// Whether to include those whose name another file has had since.
    #[serde(default)]
    pub all: bool,
}

/// Reads a small file as it is saved, or an earlier version. It leaves nothing on the disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Preview {
    pub file: LocalPath,
    pub version: Option<String>,
}

/// Ends a conflict. History keeps the side that goes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settle {
    /// Its name stays.
    pub file: Side,
    pub copy: Side,
    /// Whether the file takes the copy's content.
    pub keeps_copy: bool,
}

/// A file, and the version of it that the user saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Side {
    pub path: LocalPath,
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Entry(Entry),
    Deleted(Deleted),
    /// The limit has cut the list short. Only [`Children`] can go on.
    More {
        after: Option<Text>,
    },
    Previewed(Previewed),
    Settled(Text),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub path: Text,
    /// A folder has none.
    pub file: Option<File>,
    /// Whether this device has the file, or follows the folder.
    pub is_here: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub size: u64,
    pub modified: u64,
    pub is_conflict_copy: bool,
    #[serde(default)]
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deleted {
    pub path: Text,
    pub size: u64,
    /// The last one before the deletion.
    pub version: String,
    pub time: u64,
    pub by: Text,
    /// Whether something else has its path now.
    pub is_name_taken: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Previewed {
    pub version: String,
    pub size: u64,
    /// When it was saved to the space, in seconds from 1970.
    pub time: u64,
    /// When it was last edited, which may be long before.
    pub modified: u64,
    pub author: Text,
    /// `None` if it is large, or no UTF-8 text.
    pub text: Option<Text>,
}
