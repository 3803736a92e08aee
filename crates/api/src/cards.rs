//! Cards, which cut a lost device off with no other device.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Text, When};

/// Makes this device's card, and cancels any earlier one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewCard {
    /// Where it is kept. With none, on home stores of this device's spaces.
    pub stores: Vec<String>,
    /// The user's word that this device is revoked from each space that it left with its keys in the stores.
    #[serde(default)]
    pub revoked: bool,
}

/// Lists the spaces that a card covers, and changes nothing. It needs no device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckCard {
    pub card: String,
}

/// Cuts devices off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UseCard {
    pub which: Which,
    /// When they went missing.
    pub since: Option<When>,
    /// Whether to name the device of a [`Which::Code`] first, and ask. A held card is always asked for.
    #[serde(default)]
    pub asks_first: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Which {
    /// This one. It needs no device.
    Code(String),
    /// All that this device holds for `MEMBER` or `MEMBER/DEVICE`, or the one with this [`Held::id`].
    Held(String),
}

/// Keeps another device's card on this one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldCard {
    pub card: String,
    /// `MEMBER/DEVICE`, in place of the names that the card gives.
    pub name: Option<String>,
    /// How long its traveller may stay silent before a running service uses it.
    pub check_in: Option<Duration>,
}

/// Lets go of the cards that are held for `MEMBER` or `MEMBER/DEVICE`, or of the one with a [`Held::id`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DropCards {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// It is never shown again. It holds the credentials of these stores.
    Made {
        card: String,
        /// The one that it cuts off.
        device: Text,
        stores: Vec<Text>,
        /// The page on which it can be used.
        page: Option<Text>,
    },
    /// This device's earlier cards are cancelled. Admins heed them for 14 days more.
    Cancelled,
    /// This device has none.
    NoCard,
    /// This device's card has ended with its last space.
    Ended,
    /// It outlasts that, since some space was left with its keys in the stores.
    Stays,
    /// What the stores say of this device's card.
    Own(Health),
    /// This device's card cannot say `cut off` in this space.
    Uncovered {
        folder: LocalPath,
        why: Text,
    },
    /// The replies that follow are about this device's card.
    For {
        device: Text,
    },
    /// The card that is being checked has been used.
    UsedBefore,
    /// A card begins on this many spaces.
    Cutting {
        device: Option<Text>,
        spaces: usize,
    },
    /// One of those. It is not cut off until an outcome with this id says so.
    Awaited {
        device: Option<Text>,
        space: Text,
        id: String,
    },
    /// A space that a card knows, and why it would stay pending.
    Covers {
        space: Text,
        doubt: Option<Text>,
        admins: Option<usize>,
    },
    /// A device is cut off from a space, unless there is a doubt. It replaces any earlier outcome with this id.
    Outcome {
        device: Option<Text>,
        space: Text,
        id: String,
        doubt: Option<Text>,
        told: Told,
    },
    /// There was an outcome, and no more follow.
    Used,
    Held(Vec<Held>),
    /// The words are never shown again.
    Holding {
        device: Text,
        words: Option<String>,
        period: Option<Duration>,
        is_running: bool,
    },
    Dropped {
        device: Text,
    },
    /// A journey leaves this many of other people's cards on the device.
    StillHeld(usize),
    /// A lock stops the wait for the check-ins of this many held cards.
    Unwatched(usize),
    CheckedIn,
    /// These devices' cards hold the credential of a store, and stop working with it.
    PrintAgain {
        url: Text,
        devices: Vec<Text>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Health {
    Works,
    Used,
    /// It no longer works, for this reason.
    Broken(Text),
    /// Its stores did not answer.
    Unknown,
}

/// Whom a card has left its request to revoke for. That does not say that anyone has read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Told {
    /// With none, the recovery kit is needed.
    Admins(usize),
    Nobody,
    Failed(Text),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    /// It opens nothing.
    pub id: String,
    pub device: Text,
    /// How long until it is used, unless a check-in comes.
    pub time_left: Option<Duration>,
    /// Whether it was used because none came.
    pub is_overdue: bool,
}
