//! Making a space, entering one, and its recovery kit.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Failure, LocalPath, Role, Text};

/// A shorter lease would be spent on renewing it.
pub const LEASE_MIN: Duration = Duration::from_millis(100);

/// Asks for the code that keeps a space's recovery kit working.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signpost {
    pub folder: LocalPath,
}

/// Makes a folder a space. Its stores' credentials come from [`crate::Caller::env`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Create {
    pub folder: LocalPath,
    pub stores: Vec<String>,
    /// By default, this and the lease are found by trying each store.
    pub staleness: Option<Duration>,
    pub lease: Option<Duration>,
    pub history: Duration,
    /// A new file for the recovery kit, which is then not sent.
    pub kit_file: Option<LocalPath>,
}

/// Enters a space, and waits to be let in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub invite: String,
    pub folder: LocalPath,
    pub keep: Option<Keep>,
}

/// Enters a space as an admin, with its recovery kit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recover {
    pub folder: LocalPath,
    pub kit_file: LocalPath,
    pub keep: Option<Keep>,
    /// Whether to wait for every home store, since one may be alone in knowing of an earlier use.
    pub used_before: bool,
}

/// How much of a space a new device keeps, if not all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keep {
    /// With none, it keeps only names.
    pub only: Vec<String>,
}

/// Tests that a recovery kit works.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckKit {
    pub kit_file: LocalPath,
    /// The space that it must be for.
    #[serde(default)]
    pub folder: Option<LocalPath>,
}

/// Syncs a space's folder again after it was moved, emptied or replaced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attach {
    pub folder: LocalPath,
    pub from: Option<LocalPath>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// A code to keep with the kit. One that is owed comes unasked, since the kit would stop without it.
    Signpost {
        code: String,
        is_owed: bool,
    },
    Created(LocalPath),
    /// It is sent only once. If the client then fails to catch up, the space is dropped. If it goes
    /// without a word, a [`crate::people::Chore::Kit`] stays.
    Kit(String),
    KitFile(LocalPath),
    KitHandedOver,
    /// Nothing is running that would save the new space's folder.
    NothingSavesYet,
    Joined {
        folder: LocalPath,
        role: Role,
    },
    /// Another person in the space goes by the user's name.
    Namesake(Text),
    /// Nothing is running that would fetch the joined space's files.
    NothingFetchesYet,
    Attached(LocalPath),
    /// The stores have no trace of the latest signpost, so later changes may be missing.
    EarlierSignpost,
    /// The space has other admins, and its stores may have forgotten that one was revoked.
    OtherAdmins,
    /// An earlier recovery on this device was stopped, and the entry that it left is being revoked.
    EarlierTryRevoked,
    AdminsNotCutOff(Failure),
    Recovered {
        folder: LocalPath,
        is_whole: bool,
    },
    /// The rest of the request finishes a revocation, and need not be waited for.
    CarryingOnRevocation,
    /// It has a folder if this device is in the space. A kit that needs a login does not work by itself.
    KitWorks {
        folder: Option<LocalPath>,
        needs_login: bool,
    },
}

/// What to try before giving up a store that refuses a recovery.
pub const IF_REFUSED: &str = "If it only needs another login, run `cranny store login URL` first.";
