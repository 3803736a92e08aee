//! Links to single files, for people outside a space.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Text};

/// Makes a link to a file, or updates the one that it has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub file: LocalPath,
    /// Whether it shows whatever is saved at that path, and not this version.
    pub follow: bool,
    /// Whether it outlasts the loss of a store.
    pub redundant: bool,
}

/// Ends every link to a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unshare {
    pub file: LocalPath,
}

/// Fetches a link's file. It needs no device, so it is no [`crate::Request`], but a function of the service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Open {
    pub link: String,
    pub outfile: LocalPath,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The link holds the space's own credentials for these stores.
    Shared {
        link: String,
        path: Text,
        follows: bool,
        credentials_for: Vec<Text>,
    },
    /// That link is one that `sharer` made earlier, so all who hold it get the new version.
    Updated {
        sharer: Text,
    },
    /// Another link to the file stays as it is.
    OthersStay,
    /// Until the space is upgraded, an earlier release shows its edits through the links that it made.
    EarlierReleaseFollows,
    /// The link may still open.
    Ending,
    Ended(Text),
    NoLink {
        path: Text,
        was_shared: bool,
    },
    Opened {
        outfile: LocalPath,
        size: u64,
    },
}

/// A link that may open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub path: Text,
    pub is_ending: bool,
    pub follows: bool,
    pub showing: Showing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Showing {
    /// The file as it is now.
    Present,
    /// The file has changed since it was shared.
    Earlier,
    /// A database as it was when its program last closed it.
    LastWhole,
    /// The file is deleted.
    Nothing,
    Unknown,
}
