//! What a space's own log says of an organisation: that it is attached, and who its members are.

use std::fmt;

use cranny_format::{
    DeviceId, Hash, Signable, Signed, SpaceId, encode,
    enrolment::Role,
    keys::{DeviceKeys, Identity},
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Badge, PersonId};

/// For this long after a detachment, admins still report, and heed orders that name its author.
pub const DETACHMENT_SECONDS: u64 = 14 * 86_400;

/// How many digits of a label people see.
const LABEL_DIGITS: usize = 8;

/// What the operator knows a space by. It tells him nothing of the space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label(Hash);

/// What a label is the hash of. It shows whose word counts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The organisation.
    pub org: SpaceId,
    /// The admin that attached the space.
    pub admin: DeviceId,
    /// Drawn, so that attaching again gives a new label.
    pub salt: Hash,
}

/// An admin's word that the space takes an organisation's orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attached(pub Root);

/// An admin's word that an attachment has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detached(pub Label);

/// A person's word that an entry in some space is hers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worn {
    code: Identity,
    entry: Signed<Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Entry(DeviceId);

/// What a joiner puts beside its request, if the invite is personal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduced {
    /// Ties the entry to a person.
    pub worn: Worn,
    /// Ties her to a name.
    pub badge: Signed<Badge>,
}

impl Root {
    /// The label.
    pub fn label(&self) -> Label {
        Label(Hash::of(&encode(&("label", self))))
    }
}

impl Worn {
    pub(crate) fn new(org: SpaceId, entry: DeviceId, code: &DeviceKeys) -> Self {
        Self { code: code.identity(), entry: Signed::new(&Entry(entry), org, code) }
    }

    /// The person, if she has said so of this entry in this organisation.
    pub fn person(&self, org: SpaceId, entry: DeviceId) -> Option<PersonId> {
        (self.entry.open(org, &self.code).ok()?.0 == entry).then(|| PersonId::of(&self.code))
    }
}

impl Signable for Entry {
    const KIND: &'static str = "a person's entry";
}

impl Remark for Attached {
    const KIND: Kind = Kind::new(400, Role::Admin, Keep::Signed);
    type Subject = ();

    fn subject(&self) {}
}

impl Remark for Detached {
    const KIND: Kind = Kind::new(401, Role::Admin, Keep::Signed);
    type Subject = Label;

    fn subject(&self) -> Label {
        self.0
    }
}

impl Remark for Worn {
    const KIND: Kind = Kind::new(402, Role::ReadOnly, Keep::Signed);
    type Subject = ();

    fn subject(&self) {}
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.LABEL_DIGITS$}", self.0)
    }
}
