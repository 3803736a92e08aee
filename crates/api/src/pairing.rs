//! Bringing a user's spaces to another of their devices.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Role, Text};

/// Shows a code, or answers another device's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pair {
    pub code: Option<String>,
    /// Where the other device's spaces go. By default, `Cranny` in the user's home.
    pub into: Option<LocalPath>,
    pub names_only: bool,
    /// The other device's role in this one's spaces.
    pub role: Option<Role>,
    /// Whether the code that is shown is a link to the spaces' site.
    #[serde(default)]
    pub web: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// For the new device.
    Code(String),
    /// Both devices must show the same.
    Words { words: String, is_confirmed_here: bool },
    /// The new device has joined this many spaces.
    Welcomed { device: Text, spaces: usize, role: Role },
    /// It was in this space already, in another role than was asked for.
    RoleKept { device: Text, folder: LocalPath, role: Role },
    /// It could have been made an admin, and was not.
    NoAdmin(Text),
    /// This device has joined one of the other's spaces.
    Joined { folder: LocalPath, role: Role },
    /// The other device gets this one's spaces in that role, or not at all.
    Paired { device: Text, gives: Option<Role> },
}

/// A space that the new device would get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub folder: LocalPath,
    pub role: Role,
    /// The role that it keeps instead, if it is in already.
    pub kept: Option<Role>,
}
