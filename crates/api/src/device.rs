//! This device's name, passphrase and lock.

use serde::{Deserialize, Serialize};

use crate::LocalPath;

/// Names fit a line of a listing, and every enrolment carries them.
const NAME_CHARACTERS_MAX: usize = 64;

/// Names this device and its owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Init {
    pub device: Name,
    /// By default, the device's name.
    pub member: Option<Name>,
}

/// A name that a device or its owner may take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Sets, changes or removes the passphrase on this device's keys. The service asks for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passphrase {
    pub remove: bool,
    /// The user's word that this device is revoked from each space that it left with its keys intact.
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Named {
        device: Name,
        member: Name,
    },
    /// With nothing running, no key was in memory.
    Locked {
        is_running: bool,
        has_passphrase: bool,
    },
    Unlocked {
        is_running: bool,
    },
    /// The request stops at this question, since nobody can answer it.
    Unasked(crate::Confirmation),
    Passphrase {
        is_set: bool,
    },
    /// What is read back from the disk can still open this space without the passphrase.
    OldCopiesOpen(LocalPath),
}

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let text = text.trim();
        if text.is_empty() || text.chars().count() > NAME_CHARACTERS_MAX {
            return Err(format!("a name has 1 to {NAME_CHARACTERS_MAX} characters"));
        }
        if text.contains('/') || cranny_words::safe(text) != text {
            return Err("a name has no \"/\" and no control characters".to_owned());
        }
        Ok(Self(text.to_owned()))
    }
}
