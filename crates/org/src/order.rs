//! What the operator asks of a space's admins, and what they answer.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, DeviceTag, Hash, Signable, Signed, encode};
use cranny_revocation::verdict::Stage;
use serde::{Deserialize, Serialize};

use crate::{Label, PersonId};

/// An admin keeps an ask this long after it has left the inbox. Until then it takes any new entry of its target.
pub const KEPT_SECONDS: u64 = 14 * 86_400;

/// That a person, or one device of hers, is to be revoked everywhere and for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Order {
    /// The person.
    pub person: PersonId,
    /// The one device, unless all go.
    pub device: Option<DeviceTag>,
    /// Since when it is not to be trusted, in seconds from 1970.
    pub since: u64,
    /// When this was ordered.
    pub at: u64,
}

/// An order as it is put to one space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The order.
    pub order: Order,
    /// The space.
    pub label: Label,
    /// The target's devices, in this space or not. A device chooses its own tag, so each comes with
    /// the other people who claim it too.
    pub tags: BTreeMap<DeviceTag, BTreeSet<PersonId>>,
    /// The entries that reports have tied to the target, and whether each is admitted. No admin acts on
    /// these. They give a later admission an ask of its own, which no earlier answer fits.
    pub entries: BTreeMap<DeviceId, bool>,
}

/// What the operator leaves for one admin's device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inbox {
    /// That of the latest charter.
    pub generation: u32,
    /// Each is signed, since the device's disk is enough to write here.
    pub asks: Vec<Signed<Ask>>,
}

/// How far an order has come in one space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// What holds.
    pub stage: Stage,
    /// What the next stage waits for.
    pub why: Option<Why>,
    /// Whether the stage leaves something out, which the admin's own `status` names.
    pub has_exceptions: bool,
    /// Whether more may have been said before, by this admin or another.
    pub has_gone_back: bool,
}

/// What an order waits for in one space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Why {
    /// No admin has answered.
    NoAnswer,
    /// The space has left the organisation.
    Detached,
    /// An admin's user must decide something.
    NeedsWord,
    /// No admin is left but the target.
    NeedsKit,
    /// No admin that stays is known to be a true one.
    Unvouched,
    /// Nothing but time.
    Working,
}

impl Order {
    /// Whether it is for this device of this person's.
    pub(crate) fn names(&self, person: PersonId, tag: DeviceTag) -> bool {
        self.person == person && self.device.is_none_or(|it| it == tag)
    }
}

impl Ask {
    /// What answers name it by.
    pub fn id(&self) -> Hash {
        Hash::of(&encode(self))
    }

    /// Whether it means an entry with this tag, whose member wears these people's badges.
    pub fn means(&self, tag: DeviceTag, badges: &BTreeSet<PersonId>) -> bool {
        let is_hers = badges.contains(&self.order.person);
        is_hers && self.order.device.is_none()
            || self.tags.get(&tag).is_some_and(|rivals| is_hers || rivals.is_disjoint(badges))
    }

    /// Whether it surely means a device at the gate. One that shows no badge may be a rival claimant's.
    pub fn means_joiner(&self, tag: DeviceTag, badge: Option<PersonId>) -> bool {
        match badge {
            Some(person) => self.means(tag, &[person].into()),
            None => self.tags.get(&tag).is_some_and(BTreeSet::is_empty),
        }
    }
}

impl Answer {
    /// That nothing holds yet.
    pub const fn pending(why: Why) -> Self {
        Self { stage: Stage::Pending, why: Some(why), has_exceptions: false, has_gone_back: false }
    }
}

impl Signable for Ask {
    const KIND: &'static str = "order";
}
