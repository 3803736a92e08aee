//! What a device tells the operator. It holds no title, no folder's name and no key to a space.

use std::collections::BTreeMap;

use cranny_format::{DeviceId, DeviceTag, Hash, Signable, Signed, SpaceId, keys::Identity};
use serde::{Deserialize, Serialize};

use crate::{Answer, Label, PersonId, Root};

/// All that a device says. Each report replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Rises from one to the next.
    pub count: u64,
    /// The device's wall time in seconds.
    pub time: u64,
    /// How it is.
    pub health: Health,
    /// Its attached spaces.
    pub parts: Vec<Part>,
}

/// How a device is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Its release of Cranny.
    pub release: String,
    /// Whether `cranny run` made the report.
    pub is_running: bool,
    /// Since when it has had changes that are not saved.
    pub unsaved_since: Option<u64>,
    /// Since when some space has been stopped, or has had a store out.
    pub failing_since: Option<u64>,
    /// Whether it has a card.
    pub has_card: bool,
    /// Whether it has a passphrase.
    pub has_passphrase: bool,
    /// How many of its spaces are not attached.
    pub outside: u32,
}

/// What a device says of one space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The space.
    pub label: Label,
    /// When the device last had it open.
    pub time: u64,
    /// An admin lists everyone. Any other device lists itself, the admins and those that it lets in.
    pub entries: Vec<Listed>,
    /// What only an admin says.
    pub word: Option<Word>,
}

/// One entry in a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    /// Its id there.
    pub id: DeviceId,
    /// Its device.
    pub tag: DeviceTag,
    /// Whose badge it wears, or else another entry of its member.
    pub person: Option<PersonId>,
    /// If not, it is still at the gate.
    pub is_admitted: bool,
}

/// An admin's part, signed with its keys in the space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// Those keys.
    pub signer: Identity,
    /// This changes seldom, and the office keeps each one.
    pub roll: Signed<Roll>,
    /// The rest.
    pub account: Signed<Account>,
}

/// Every device that has ever been an admin of a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// The space.
    pub root: Root,
    /// The devices.
    pub admins: Vec<Admin>,
}

/// One of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admin {
    /// Its entry.
    pub entry: Listed,
    /// Whether it is cut off.
    pub is_out: bool,
}

/// How a space stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The space.
    pub label: Label,
    /// How many devices are in it.
    pub devices: u32,
    /// How many of those are admins.
    pub admins: u32,
    /// How many of its members wear no badge.
    pub unnamed: u32,
    /// When it was detached, if it was.
    pub detached_at: Option<u64>,
    /// The answer to each [`Ask`](crate::Ask), by its id.
    pub answers: BTreeMap<Hash, Answer>,
}

impl Word {
    /// Checks the account's signature, and that both records are about this space. The books check a new roll's.
    pub(crate) fn open(&self, org: SpaceId, label: Label) -> Option<Account> {
        let roll = self.roll.unverified().ok()?;
        let account = self.account.open(org, &self.signer).ok()?;
        (roll.root.label() == label && account.label == label).then_some(account)
    }
}

impl Signable for Roll {
    const KIND: &'static str = "roll of admins";
}

impl Signable for Account {
    const KIND: &'static str = "account of a space";
}
