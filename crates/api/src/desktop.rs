//! The local page, and what a window needs of the computer around it.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Text};

/// Has `cranny run` serve the local page from now on, or no longer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ui {
    pub off: bool,
}

/// A folder on this computer, which need not be in a space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalFolder {
    pub folder: LocalPath,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The page's address, with its token. It has none once it is off.
    Page {
        url: Option<String>,
    },
    About(Box<About>),
    Subfolders(Vec<LocalPath>),
}

/// What a device can tell with no key and no store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct About {
    pub standing: Standing,
    pub has_passphrase: bool,
    /// Whether it keeps its spaces in folders. A browser does not.
    pub has_directories: bool,
    /// Whether `cranny run` is keeping the spaces in step.
    pub is_running: bool,
    /// The spaces that are known to have unsaved changes. Unlike a status, this waits for no store.
    pub unsaved: Vec<LocalPath>,
    pub user_home: Option<LocalPath>,
    pub release: String,
    /// The proxy variables of the process that answers.
    pub proxies: Vec<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// It needs [`crate::device::Init`].
    Unnamed,
    Locked,
    Ready {
        device: Text,
        member: Text,
        spaces: Vec<LocalPath>,
        /// Those that an earlier copy of this disk opens without the passphrase.
        open_to_old_copies: Vec<LocalPath>,
        /// Whether such a copy may open a space that this device has left.
        has_abandoned_keys: bool,
        /// The folders of earlier spaces, which a journey has yet to clear.
        leftovers: Vec<LocalPath>,
    },
}
