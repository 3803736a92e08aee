//! What only the client, or its user, can say.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Role, Text, pairing};

/// What the service waits for. Only what the user does after seeing a question may answer it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// For [`Answer::Yes`] or [`Answer::No`].
    Confirm(Confirmation),
    /// For an [`Answer::Text`] that is neither shown nor kept.
    Secret(Secret),
    /// For the [`Answer::Text`] of a small file, which may be a pipe that only the client has.
    File(LocalPath),
    /// For [`Answer::Yes`], once every reply so far has reached the user.
    CaughtUp,
    Line(String),
}

/// A line from the client. One of the wrong kind is never taken for a yes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Answer {
    Yes,
    No,
    Text(String),
    /// Why the client could not find out.
    Failed(String),
}

/// Which passphrase of this device is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Secret {
    ToUnlock,
    /// The present one, before it is changed.
    Present,
    New,
    NewAgain,
}

/// What needs a yes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Confirmation {
    /// Raise a space's format for good? That stops each of its other devices that has an older program.
    Upgrade {
        folder: LocalPath,
        others: usize,
    },
    /// Replace the device's damaged file? Each space must then be joined again.
    ReplaceDevice {
        damage: Text,
    },
    /// Share the files that are in this folder with everyone in the space?
    Adopt(LocalPath),
    /// Take back what a lost device changed?
    Undo {
        changes: usize,
        device: Text,
        folder: LocalPath,
    },
    /// Make this device a lender? Older files and revocations will then need one.
    Lend,
    /// This is the last lender. Move everything out of the vault?
    EmptyVault {
        bytes: u64,
    },
    /// Stands for [`Self::Pair`] before the other device is known.
    SameWords,
    /// Is the new device the user's own, and does it show the same words?
    Pair {
        device: Text,
        offers: Vec<pairing::Offer>,
    },
    /// Should the device that showed the code get these spaces, and every later one?
    GiveBack {
        device: Text,
        role: Role,
        folders: Vec<LocalPath>,
    },
    Untyped(String),
}
