//! Codes that let one more device into a space.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Role, Text};

/// Makes an invite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Invite {
    pub folder: LocalPath,
    /// By default a writer, or this device's role for one of the user's own.
    pub role: Option<Role>,
    pub mine: bool,
    /// The existing member whose device the joiner becomes, by name or by the id of a device.
    #[serde(default)]
    pub member: Option<String>,
    /// The one person of the space's organisation who may use it.
    #[serde(default)]
    pub person: Option<String>,
    pub valid_for: Duration,
    /// Whether the code is a link to the space's site. By default it then makes no admin.
    #[serde(default)]
    pub web: bool,
}

/// Lists the unused ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListInvites {
    pub folder: LocalPath,
}

/// Ends an unused one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CancelInvite {
    pub folder: LocalPath,
    pub id: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// Nobody is let in until this device has read the other space at this folder, which may have revoked them.
    HeldUp {
        by: LocalPath,
        why: Text,
    },
    /// A browser cannot use this store, which is no home.
    ShutsBrowsersOut {
        url: Text,
        why: Text,
    },
    Invited {
        code: String,
        id: String,
        role: Role,
        expires: u64,
        valid_for: Duration,
        /// Whether it makes an admin only because this device is one.
        is_admin_unasked: bool,
        /// If not, the new device waits for this one's next sync.
        is_running: bool,
        /// Whether it also waits for an admin's device.
        needs_an_admin: bool,
    },
    /// Before format 3, a device knows only its own.
    Unused {
        invites: Vec<Unused>,
        are_only_own: bool,
    },
    Cancelled {
        id: String,
        by: Text,
        effect: Effect,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unused {
    pub id: String,
    pub by: Text,
    pub role: Role,
    pub expires: u64,
    pub is_for_paired_device: bool,
    /// Whether it holds a credential that has been replaced, and so stops when that is cancelled.
    pub has_old_credential: bool,
}

/// What cancelling an invite has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Effect {
    Ended,
    EndsAtMakersSync,
    /// Its maker's revocation no longer waits for it. The thief can still answer it.
    NotAwaited,
}
