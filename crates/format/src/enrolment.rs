//! How a device enters a space.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, DeviceTag, Hash, MemberId, Signable, Signed, SpaceId,
    chain::History,
    epoch::{Epoch, EpochId},
    keys::{Identity, MemberKey, Secret, WrapKey},
    manifest::Vector,
    pickup::{SealedTicket, Ticket},
};

/// What a device may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Reads, and enrols and revokes its owner's devices.
    ReadOnly,
    /// Also changes documents and compacts.
    Writer,
    /// Also enrols and revokes anyone, and rotates keys.
    Admin,
}

/// What a device calls itself. The names are for people, and prove nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The device's name.
    pub device: String,
    /// Its owner's name.
    pub member: String,
    /// The same in every space of this device.
    pub tag: DeviceTag,
}

/// A device's entry in the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Its public keys.
    pub identity: Identity,
    /// The key to which its grants are wrapped.
    pub wrap_key: WrapKey,
    /// Its names.
    pub profile: Profile,
    /// Its agreement to this sponsor.
    pub consent: Signed<Consent>,
    /// Its owner.
    pub member: MemberId,
    /// Its first role.
    pub role: Role,
    /// Its first pickup.
    pub ticket: SealedTicket,
    /// Its read lease under that pickup.
    pub lease: Duration,
    /// The epoch in which it was enrolled.
    pub epoch: EpochId,
    /// The rotations that it was handed. It looks for grants after these.
    pub rotations: BTreeMap<DeviceId, u32>,
}

/// A device names its sponsor, so that nobody else can enrol the same keys on other terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent(pub Option<DeviceId>);

/// A joiner's request, sealed under the invite's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The joiner's public keys.
    pub identity: Identity,
    /// The key to which the welcome is wrapped.
    pub wrap_key: WrapKey,
    /// Its names.
    pub profile: Profile,
    /// Its agreement to this sponsor.
    pub consent: Signed<Consent>,
    /// Its pickup.
    pub ticket: Ticket,
}

/// A login that a joiner has of its own. A list of them is sealed under the invite's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnLogin {
    /// What the joiner knows it by.
    pub id: Hash,
    /// The invite's [hint](crate::code::Invite::hint_of) of its store, or the
    /// [one](crate::code::Invite::hint_of_untried) that says that these powers are not tried yet.
    pub store: Hash,
    /// Whether it may be able to list.
    pub can_list: bool,
    /// Whether it may be able to undelete.
    pub can_undelete: bool,
}

/// The sponsor's answer, sealed under the invite's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The sponsor, whose id the invite names.
    pub sponsor: Identity,
    /// The one device that the invite admitted.
    pub admitted: DeviceId,
    /// The signed [`Welcome`], wrapped to that device.
    pub welcome: Bytes,
}

/// The keys that a joiner starts with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The joiner.
    pub to: DeviceId,
    /// The open epochs, lowest first.
    pub epochs: Vec<Epoch>,
    /// The sponsor's chain, which admits the joiner.
    pub history: History,
    /// The key that the joiner shares with its owner's other devices.
    pub member_key: MemberKey,
    /// For admins, the secret that opens every device's ticket.
    pub warden: Option<Secret>,
    /// What the sponsor had seen. The joiner reads this far before it writes.
    pub seen: Vector,
}

impl Signed<Consent> {
    /// Whether `joiner` gave this consent to `sponsor`, and has a pairing key that may be enrolled.
    pub fn admits(&self, space: SpaceId, joiner: &Identity, sponsor: DeviceId) -> bool {
        self.open(space, joiner) == Ok(Consent(Some(sponsor))) && joiner.has_plain_pairing_key()
    }
}

impl Signable for Consent {
    const KIND: &'static str = "consent";
}

impl Signable for Welcome {
    const KIND: &'static str = "welcome";
}

impl Enrolment {
    /// What the chain names it by.
    pub fn hash(&self) -> Hash {
        Hash::of(&crate::encode(self))
    }
}
