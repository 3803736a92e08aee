//! Which devices share a member key.
//!
//! No admin keeps a member's key, so a device that one lets in as an existing member gets a new key. It
//! may ask to revoke that member's other devices, and they it, but only an admin can cut them off.

use cranny_format::{
    DeviceId, Hash, MemberId,
    enrolment::{Enrolment, Role},
    keys::MemberKey,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    Db, Result,
    tables::{self, Key, Table},
};

/// A sponsor's word that it gave a device another key than the one that its member is named after.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rekeyed {
    pub device: DeviceId,
    pub key: MemberId,
}

impl Remark for Rekeyed {
    const KIND: Kind = Kind::new(113, Role::ReadOnly, Keep::Signed);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.device
    }
}

/// The row that says which member the invite with this key names.
pub(crate) fn named_member(key: &MemberKey) -> Key {
    Table::NamedMember.key(Hash::of(&key.id().0))
}

impl State {
    /// The member that a joiner becomes if this device gives it `key`.
    pub fn member_given(&self, db: &dyn Db, key: &MemberKey) -> Result<MemberId> {
        let member = match *key == self.local.member_key {
            true => self.roster.owner(self.me),
            false => tables::get(db, &named_member(key))?,
        };
        Ok(member.unwrap_or(key.id()))
    }

    /// Whether a device came to a member that was there before it, under another key.
    pub fn is_rekeyed(&self, device: DeviceId) -> bool {
        self.later_key(device).is_some()
    }

    /// The facts that enrol a joiner whom this device gives `key`.
    pub fn enrolling(&self, db: &dyn Db, entry: Enrolment, key: &MemberKey) -> Result<Vec<Fact>> {
        let (member, device) = (self.member_given(db, key)?, entry.identity.id());
        let rekeyed =
            (member != key.id()).then(|| Fact::remark(&Rekeyed { device, key: key.id() }));
        Ok([Fact::Enrol(Box::new(Enrolment { member, ..entry }))]
            .into_iter()
            .chain(rekeyed)
            .collect())
    }

    /// Whether this device's member key opens another's tickets.
    pub fn shares_member_key(&self, device: DeviceId) -> bool {
        self.later_key(device).or(self.roster.owner(device)) == Some(self.local.member_key.id())
    }

    fn later_key(&self, device: DeviceId) -> Option<MemberId> {
        let sponsor = || match self.roster.devices.get(&device) {
            Some(enrolled) => enrolled.sponsor,
            None => self.roster.applicants_sponsor(device),
        };
        let said = self.remarks.about::<Rekeyed>(&device).find(|it| Some(it.author) == sponsor());
        said.map(|it| it.value.key)
    }
}
