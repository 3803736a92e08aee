//! Links to files and folders, for people outside a space.

use std::time::Duration;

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
    /// With a [`Link::id`], that link is updated, and none is made.
    #[serde(default)]
    pub only: Option<String>,
    /// The [`crate::browse::File::version`] that the user chose. A colleague's later one is refused.
    #[serde(default)]
    pub shown: Option<String>,
}

/// Makes a link that opens in a browser, to a file or a folder as it is now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShareOnWeb {
    pub path: LocalPath,
    pub life: Duration,
    /// Whether it may hold a store's credential, if no store can presign.
    pub with_key: bool,
    /// The [`crate::browse::File::version`] that the user chose. A colleague's later one is refused.
    #[serde(default)]
    pub shown: Option<String>,
}

/// Names the page that opens such links, or with no `url` tells it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub url: Option<String>,
    /// With none, every space in which this device can.
    pub folder: Option<LocalPath>,
}

/// Ends every link to a file or a folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unshare {
    pub file: LocalPath,
    /// With a [`Link::id`], only that link ends, and `file` need only be in its space.
    #[serde(default)]
    pub only: Option<String>,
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
    SharedOnWeb {
        link: String,
        path: Text,
        /// How many files it shows, if it is to a folder.
        files: Option<usize>,
        /// In seconds from 1970.
        expires: u64,
        /// The store whose credential it holds, if any.
        credential_for: Option<Text>,
    },
    Page {
        folder: LocalPath,
        url: Option<Text>,
    },
    /// The page is in this file now.
    PageWritten(LocalPath),
    /// This computer serves the site at this address.
    SiteServed(String),
    /// A host has these many files, each as this release has it.
    SiteMatches {
        url: Text,
        files: usize,
    },
    /// Links to these stop working once that store's old credential is cancelled.
    ShareAgain(Vec<Text>),
    /// Links to these are on no other store than the one that is to go.
    EndWithStore(Vec<Text>),
    /// Links to these end, or have ended, since a device that knew them is revoked or demoted.
    Lost {
        folder: LocalPath,
        paths: Vec<Text>,
    },
    /// That link is one that `sharer` made earlier, so all who hold it get the new version.
    Updated {
        sharer: Text,
    },
    /// Another link to the file stays as it is.
    OthersStay,
    /// These files and folders are hidden, so the link to their folder lacks them.
    HiddenLeftOut(Vec<Text>),
    /// Links to what lies in the folder stay as they are.
    InnerLinksStay,
    /// Until the space is upgraded, an earlier release shows its edits through the links that it made.
    EarlierReleaseFollows,
    /// The link may still open.
    Ending,
    Ended(Text),
    /// The link that was picked has ended. Nothing is said of any other that shows this path.
    OneEnded(Text),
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
    /// It opens nothing.
    pub id: String,
    /// Whether it was made with a credential that has been replaced, and so stops when that is cancelled.
    pub has_old_credential: bool,
    pub path: Text,
    pub is_ending: bool,
    pub follows: bool,
    /// Whether it outlasts the loss of a store.
    pub is_redundant: bool,
    pub showing: Showing,
    /// In seconds from 1970. Only a link for a browser has it.
    pub expires: Option<u64>,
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
