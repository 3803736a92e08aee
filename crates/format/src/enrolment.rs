//! How a device enters a space.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, DeviceTag, FormatError, Hash, MemberId, Signable, Signed, SpaceId,
    chain::{History, Record},
    envelope::Place,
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

/// A welcome whose chain lacks its first records. Those lie apart, once for all who join together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortWelcome {
    /// The rest.
    pub welcome: Welcome,
    /// Those records.
    pub preface: Preface,
}

/// Where the first records of a chain lie, on the invite's home stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preface {
    /// Their name and key.
    pub place: Place,
    /// Their hash, since every joiner has that key.
    hash: Hash,
}

impl Preface {
    /// Seals records for a new random place.
    pub fn seal(records: &[Signed<Record>], rng: &mut impl CryptoRng) -> (Self, Bytes) {
        let place = Place::derive(&Secret::random(rng), "preface", &());
        let sealed = place.seal(&records, rng);
        (Self { place, hash: Hash::of(&crate::encode(records)) }, sealed)
    }

    /// Reverses [`Self::seal`].
    pub fn open(&self, sealed: Bytes) -> Result<Vec<Signed<Record>>, FormatError> {
        let records: Vec<_> = self.place.open(sealed)?;
        (Hash::of(&crate::encode(&records)) == self.hash)
            .then_some(records)
            .ok_or(FormatError::Forged)
    }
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

impl Signable for ShortWelcome {
    const KIND: &'static str = "short welcome";
}

impl Enrolment {
    /// What the chain names it by.
    pub fn hash(&self) -> Hash {
        Hash::of(&crate::encode(self))
    }
}
