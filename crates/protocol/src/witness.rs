//! Whom `done` waits for by name: those whose word no store can give in their place.

use std::{fmt, str::FromStr};

use cranny_format::{DeviceId, FormatError, Hash, code::Invite};
use serde::{Deserialize, Serialize};

/// The length of an invite's id, in hex.
const INVITE_DIGITS: usize = 12;

/// An invite, as people and logs name it. It opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InviteId(u64);

/// What a person names to have a revocation finish without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WitnessId {
    /// A device that stays.
    Device(DeviceId),
    /// An invite that a lost device made.
    Invite(InviteId),
}

/// What a thief may still get while a witness is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Matter {
    /// Older files that only this lender remembers having lent.
    Loans,
    /// The new work of a device whose every way to the new keys a thief can erase.
    Keys,
    /// The content of saves whose records are gone, so that no move knew of it.
    ErasedSaves,
    /// The same, of the lost device's own saves.
    OwnSaves,
    /// What was saved after an earlier recovery, which this admin's own may have missed.
    Recovery,
    /// The folder of whoever uses the invite.
    Invite,
}

/// One that a revocation waits for. Its words complete "waiting for".
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Witness {
    /// Why it is waited for.
    pub matter: Matter,
    /// What people call it.
    pub name: String,
    /// Which one it is.
    pub id: WitnessId,
}

impl InviteId {
    /// The id of an invite.
    pub fn of(invite: &Invite) -> Self {
        let hash = Hash::of(&invite.request().name.0);
        Self(hash.0[..INVITE_DIGITS / 2].iter().fold(0, |id, byte| id << 8 | u64::from(*byte)))
    }
}

impl Witness {
    /// What is at stake, and what ends the wait, as sentences.
    pub fn next_step(&self) -> String {
        let name = &self.name;
        match self.matter {
            Matter::Loans => format!(
                "Only {name} can say which older files it has lent. Run `cranny sync` on it."
            ),
            Matter::Keys => format!(
                "A thief can hide the new keys from {name}, and read what it saves. Run `cranny sync` \
                 on it before anything new is put in its folder, and then here. If it is still named, \
                 revoke it and let it join again."
            ),
            Matter::ErasedSaves => format!(
                "The records of some saves by {name} are gone from the stores, so their content is \
                 still under the old keys. Run `cranny sync` on it, and then here. If it is still named, \
                 make it an admin and run `cranny check --repair` on it."
            ),
            Matter::OwnSaves => format!(
                "The records of some saves by {name} are gone from the stores, so those files are missing, \
                 and their content is still under the old keys. Run `cranny sync` on a device that has \
                 them, and then here."
            ),
            Matter::Recovery => format!(
                "{name} came in by the recovery kit while a store was out, which may know of other keys. \
                 Run `cranny sync` on it with every store up, and then here."
            ),
            Matter::Invite => format!(
                "A thief can answer the invite {name}, and get the files of whoever joins with it. \
                 Tell its holder not to use it."
            ),
        }
    }
}

impl fmt::Display for Witness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = &self.name;
        match self.matter {
            Matter::Loans => write!(f, "the keeper {name} to say what it has lent"),
            Matter::Keys => write!(f, "{name} to find the new keys"),
            Matter::ErasedSaves => write!(f, "{name} to publish its erased saves again"),
            Matter::OwnSaves => write!(f, "a device that has read the erased saves of {name}"),
            Matter::Recovery => write!(f, "{name} to rule out an earlier use of the recovery kit"),
            Matter::Invite => write!(f, "the unused invite {name} to expire"),
        }
    }
}

impl fmt::Display for WitnessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Device(id) => id.fmt(f),
            Self::Invite(id) => id.fmt(f),
        }
    }
}

impl fmt::Display for InviteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:0INVITE_DIGITS$x}", self.0)
    }
}

impl FromStr for InviteId {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.filter(|id| text.len() == INVITE_DIGITS && id.to_string().eq_ignore_ascii_case(text))
            .ok_or(FormatError::Malformed)
    }
}
