//! What a request is doing.

use std::{fmt, time::Duration};

use cranny_words::{count, size, span};
use serde::{Deserialize, Serialize};

use crate::Text;

/// Each replaces the last. Work that ends soon sends none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    CatchingUp,
    ChangingKeys,
    CheckingFilesAreStored,
    FreeingOldVersions,
    ReadingEveryCopy,
    /// An attempt has failed for this reason, and another follows.
    Retrying(Text),
    ReadingHistory,
    TellingOthers,
    TellingOperator,
    ReadingReports,
    AwaitingNewDevice,
    AwaitingOtherDevice,
    EmptyingVault {
        bytes_left: u64,
    },
    LettingIn(Text),
    /// What the space in the folder of this name is doing.
    Space(Text, Activity),
    SavingInvite,
    SavingChanges,
    CopyingForLink,
    TryingStores,
    CopyingVault,
    MovingVaultOff,
    LookingForEveryFile,
    Sweeping,
    Recovering,
    TryingKit,
    TryingKitsStores,
    AwaitingInviter,
    MovingData(Moving),
    LookingForDevice,
    WaitingFor(Text),
    DestroyingKeys,
    UsingCard,
    RetiringOldKeys,
    LookingForChanges,
}

/// It displays as a phrase, since failures quote it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    Transferring {
        files_done: u64,
        files_total: u64,
        bytes_done: u64,
        bytes_total: u64,
    },
    Moving(Moving),
    CatchingUp,
    LookingForChanges,
    /// Only an admin can let this joiner in.
    AwaitingAdmin(Text),
    /// This device has not been let in yet.
    Joining,
    Housekeeping,
}

/// How far the re-encryption of old data is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moving {
    pub bytes_left: u64,
    pub time_left: Option<Duration>,
    pub helpers: usize,
}

impl fmt::Display for Activity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Transferring { files_done, files_total, bytes_done, bytes_total } => {
                let (done, total) = (size(*bytes_done), size(*bytes_total));
                write!(f, "{files_done} of {files_total} files, {done} of {total}")
            }
            Self::Moving(moving) => moving.fmt(f),
            Self::CatchingUp => f.write_str("catching up"),
            Self::LookingForChanges => f.write_str("looking for changes"),
            Self::AwaitingAdmin(name) => {
                write!(f, "waiting for an admin's device to let {name} in")
            }
            Self::Joining => f.write_str("waiting for the other device, or for an admin's"),
            Self::Housekeeping => {
                f.write_str("finishing this device's share of the space's housekeeping")
            }
        }
    }
}

impl fmt::Display for Moving {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.time_left.map(|left| format!(", about {}", span(left))).unwrap_or_default();
        let (left, helpers) = (size(self.bytes_left), count(self.helpers, "device"));
        write!(f, "{left} left to re-encrypt{time}, {helpers} helping")
    }
}
