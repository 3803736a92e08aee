//! Taking a space, or the keys to it, off this device.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Failure, LocalPath, Text};

/// Removes spaces' files, names and keys from this device, once all is safely stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Travel {
    /// With none, every space.
    pub folders: Vec<LocalPath>,
    /// Whether to go ahead with no way back, or with keys left in the stores.
    pub force: bool,
    pub delete_unsynced: bool,
    pub offline: bool,
    /// The user's word that this device is revoked from each space that it left with its keys intact.
    pub revoked: bool,
}

/// Stops syncing a space, and destroys its keys here. The files stay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forget {
    pub folder: LocalPath,
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    NothingToRemove,
    /// One space has gone. `left` is still in its folder, and `unread` counts as in [`Self::Unread`].
    Removed {
        folder: LocalPath,
        removed: u64,
        unread: Option<usize>,
        left: Vec<Text>,
        is_gone: bool,
    },
    /// Each space has had its turn.
    Travelled,
    Forgotten(LocalPath),
    /// The request would have failed with this, but for its options.
    Overridden(Failure),
    /// No other device is known to have read this many saved changes, so a thief could erase them.
    Unread {
        folder: LocalPath,
        changes: usize,
    },
    /// The recovery kit may not work until an admin prints a signpost.
    SignpostOwed(LocalPath),
    RevocationUnfinished {
        folder: LocalPath,
        who: Text,
    },
    RevocationDropped {
        folder: LocalPath,
        who: Text,
    },
    ErrandDropped(LocalPath, Errand),
    /// These entries have this device's names. If they were its own, its backups still open the space.
    Namesakes {
        folder: LocalPath,
        ids: Vec<String>,
    },
    /// The space was left with no store, so the disk opens it until this device is revoked.
    Abandoned(LocalPath),
    /// The keys could not be destroyed, for this reason.
    KeysStay(Failure),
    KeysLeft(KeysLeft),
    NotCleared(LocalPath, Obstacle),
    NotEmptied {
        folder: LocalPath,
        why: Text,
    },
    /// The folder has files from after its space was shut, which only `force` deletes.
    HasLaterFiles(LocalPath),
    EmptyFolderStays(LocalPath),
}

/// Why a backup of this device may still open a space that it has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeysLeft {
    /// No store took word that it has left.
    Unrecorded,
    /// The stores can bring deleted objects back.
    Restorable,
    /// It is being revoked, and that has not cut it off yet.
    LeftToRevoker,
    /// Its keys were gone already.
    Unknown,
}

/// Why a folder cannot be cleared now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Obstacle {
    /// Its drive was away when its space moved.
    WasAway,
    NotMounted(LocalPath),
    AnotherHome,
    HoldsSpace(LocalPath),
}

/// A request that only this device knows of. It displays as a phrase, since failures quote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Errand {
    Unshare,
    Role,
    Store,
}

impl fmt::Display for Errand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unshare => "the end of a link",
            Self::Role => "a change of role",
            Self::Store => "a change of store",
        })
    }
}
