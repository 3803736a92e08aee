//! What operators share, as remarks in the office. Nothing is ever taken back from these.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cranny_format::{
    DeviceId, DeviceTag, Hash, Signed, SpaceId, encode,
    enrolment::Role,
    keys::{DeviceKeys, Identity, Secret},
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{Charter, Label, Order, PersonId, Roll, judge::Vouching};

/// Well within what a remark can hold.
pub(super) const FILED_BYTES_MAX: usize = 60 << 10;

/// Some records, as one remark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filed {
    /// Lets the charters be looked up alone.
    pub(super) has_key: bool,
    pub(super) records: Vec<Record>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    Key {
        kit: Identity,
        charter: Signed<Charter>,
        secret: Secret,
    },
    Person(Person),
    Device(PersonId, Calling),
    Roll(SeenRoll),
    Order(Order),
    /// The hash of a charter whose `rekey` has finished.
    HandedOut(Hash),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SeenRoll {
    pub signer: Identity,
    pub roll: Signed<Roll>,
    pub carrier: DeviceId,
    pub at: u64,
}

/// Someone whom the operator has given a code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Person {
    /// Her name.
    pub name: String,
    /// The code's public keys.
    pub code: Identity,
}

/// A device, as its owner's hello has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Calling {
    /// Its keys for this organisation.
    pub keys: Identity,
    /// What its spaces know it by.
    pub tag: DeviceTag,
    /// Its name.
    pub name: String,
}

/// One generation of the operator.
pub(super) struct Key {
    pub signed: Signed<Charter>,
    pub charter: Charter,
    pub keys: DeviceKeys,
}

/// One space's rolls, by signer, content and carrier.
pub(super) struct Rolls {
    pub root: DeviceId,
    pub all: BTreeMap<(DeviceId, Hash, DeviceId), Vouching>,
}

/// All the records, arranged for use.
#[derive(Default)]
pub(super) struct Books {
    pub kit: Option<Identity>,
    /// By their charters' rank.
    pub keys: BTreeMap<(u32, Hash), Key>,
    pub handed_out: BTreeSet<Hash>,
    pub people: BTreeMap<PersonId, Person>,
    /// By the id of their keys.
    pub devices: BTreeMap<DeviceId, (PersonId, Calling)>,
    pub claimants: HashMap<DeviceTag, Vec<PersonId>>,
    pub rolls: BTreeMap<Label, Rolls>,
    pub orders: BTreeMap<PersonId, BTreeSet<Order>>,
}

impl Record {
    fn is_about_a_key(&self) -> bool {
        matches!(self, Self::Key { .. } | Self::HandedOut(_))
    }
}

impl Books {
    /// Takes in a record, unless it is unsound. A device must come before the rolls that it carried.
    pub fn enter(&mut self, org: SpaceId, record: Record) {
        match record {
            Record::Key { kit, charter: signed, secret } => {
                let keys = DeviceKeys::new(secret);
                if let Ok(charter) = Charter::open(&signed, &kit)
                    && kit.space() == org
                    && keys.identity() == charter.operator
                {
                    self.kit = Some(kit);
                    self.keys.insert(charter.rank(), Key { signed, charter, keys });
                }
            }
            Record::Person(person) => {
                self.people.entry(PersonId::of(&person.code)).or_insert(person);
            }
            Record::Device(person, calling) => {
                let (person, calling) =
                    self.devices.entry(calling.keys.id()).or_insert((person, calling));
                let claimants = self.claimants.entry(calling.tag).or_default();
                if !claimants.contains(person) {
                    claimants.reserve_exact(1);
                    claimants.push(*person);
                }
            }
            Record::Roll(roll) => _ = self.enter_roll(org, &roll, false),
            Record::Order(order) => _ = self.orders.entry(order.person).or_default().insert(order),
            Record::HandedOut(charter) => _ = self.handed_out.insert(charter),
        }
    }

    /// What these remarks say of the charters.
    fn of_keys(org: SpaceId, filed: impl IntoIterator<Item = Filed>) -> Self {
        let mut books = Self::default();
        let records = filed.into_iter().flat_map(|it| it.records);
        records.filter(Record::is_about_a_key).for_each(|it| books.enter(org, it));
        books
    }

    /// Whether devices may have no way to learn of the standing charter. The first is in their codes.
    pub fn is_rekeying(&self) -> bool {
        self.keys.values().next_back().is_some_and(|it| {
            it.charter.generation > 1 && !self.handed_out.contains(&it.signed.hash())
        })
    }

    /// Returns whether the roll is sound and new.
    pub fn enter_roll(&mut self, org: SpaceId, seen: &SeenRoll, is_checked: bool) -> bool {
        let &SeenRoll { signer, roll: ref signed, carrier, at } = seen;
        let (Ok(roll), Some((person, calling))) = (signed.unverified(), self.devices.get(&carrier))
        else {
            return false;
        };
        let (label, key) = (roll.root.label(), (signer.id(), signed.hash(), carrier));
        if let Some(known) = self.rolls.get_mut(&label).and_then(|it| it.all.get_mut(&key)) {
            known.at = known.at.min(at);
            return false;
        }
        if !is_checked && signed.verify(org, &signer).is_err() {
            return false;
        }
        let new =
            Vouching { signer: key.0, carrier: (*person, calling.tag), at, admins: roll.admins };
        let none = || Rolls { root: roll.root.admin, all: BTreeMap::new() };
        self.rolls.entry(label).or_insert_with(none).all.insert(key, new);
        true
    }

    /// Since when some order distrusts a device. One that wears a badge is that person's, whoever claims its tag.
    pub fn lost_since(&self, person: Option<PersonId>, tag: DeviceTag) -> Option<u64> {
        let claimants = self.claimants.get(&tag).filter(|_| person.is_none());
        let people = person.iter().chain(claimants.into_iter().flatten());
        let orders = people.filter_map(|it| self.orders.get(it)).flatten();
        orders.filter(|it| it.device.is_none_or(|it| it == tag)).map(|it| it.since).min()
    }

    /// Whether some order takes all of a person's devices.
    pub fn has_left(&self, person: PersonId) -> bool {
        self.orders.get(&person).is_some_and(|all| all.iter().any(|it| it.device.is_none()))
    }
}

impl Filed {
    /// The subject of those that tell of a charter.
    pub const KEYS: bool = true;

    /// As many of the first records as one remark holds.
    pub(super) fn of_first(records: &[Record]) -> Self {
        let mut size = 0;
        let fits = |it: &&Record| {
            let is_first = size == 0;
            size += encode(it).len();
            is_first || size <= FILED_BYTES_MAX
        };
        let records = Vec::from_iter(records.iter().take_while(fits).cloned());
        Self { has_key: records.iter().any(Record::is_about_a_key), records }
    }
}

impl Remark for Filed {
    const KIND: Kind = Kind::new(403, Role::Writer, Keep::All);
    type Subject = bool;

    fn subject(&self) -> bool {
        self.has_key
    }
}

/// Whether these remarks make the space with this id an office. Only its kit can do that.
pub fn is_office(space: SpaceId, filed: impl IntoIterator<Item = Filed>) -> bool {
    Books::of_keys(space, filed).kit.is_some()
}

/// Whether these remarks hold an operator key whose `rekey` has not finished.
pub fn is_rekeying(space: SpaceId, filed: impl IntoIterator<Item = Filed>) -> bool {
    Books::of_keys(space, filed).is_rekeying()
}
