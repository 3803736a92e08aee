//! The remarks that devices have made, whether or not this program knows their kinds.
//!
//! Nothing acts on a remark as it arrives. Whatever follows from one is read from here, so one that an
//! older program has kept counts as soon as that program is upgraded.

use std::{collections::BTreeMap, sync::Arc};

use cranny_format::{
    DeviceId, Format, Hash,
    checkpoint::Record,
    encode,
    enrolment::Role,
    manifest::Fact,
    remark::{Keep, Kind, RawRemark, Remark},
};
use serde::{Deserialize, Serialize};

use super::{State, Update, facts::Origin, snapshot::restated};
use crate::{
    Db, Result,
    tables::{self, Key, KeyPart, Table},
};

/// A remark, and the manifest that made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Said<T> {
    /// Who signed that manifest. It may have been revoked or demoted since.
    pub author: DeviceId,
    /// Its sequence number.
    pub sequence: u64,
    /// The author's wall time in seconds.
    pub time: u64,
    /// The remark.
    pub value: T,
}

/// The rows of [`Table::Remark`], and the remarks that came [wrapped](super::wrapped).
#[derive(Default)]
pub(crate) struct Remarks {
    kept: BTreeMap<Key, RemarkRow>,
    /// The wrapped ones whose authors are not known to have had the role.
    claimed: BTreeMap<(DeviceId, Role), Vec<RemarkRow>>,
}

#[derive(Serialize, Deserialize)]
struct RemarkRow {
    origin: Origin,
    remark: RawRemark,
    #[serde(skip)]
    was_wrapped: bool,
}

impl State {
    /// Whether the space's format has remarks.
    pub fn takes_remarks(&self) -> bool {
        self.format() >= Format::Three
    }
}

impl Remarks {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let rows = tables::values::<RemarkRow>(db, Table::Remark.key(()));
        let kept = rows.map(|row| row.map(|row| (row.key(), row))).collect::<Result<_>>()?;
        Ok(Self { kept, ..Self::default() })
    }

    /// Every kept remark of one kind, in an order that all devices share.
    pub fn all<T: Remark>(&self) -> impl Iterator<Item = Said<T>> + use<'_, T> {
        self.below(Table::Remark.key(T::KIND))
    }

    /// Those on one subject.
    pub fn about<T: Remark>(
        &self,
        subject: &T::Subject,
    ) -> impl Iterator<Item = Said<T>> + use<'_, T> {
        self.below(Table::Remark.key((T::KIND, Hash::of(&encode(subject)))))
    }

    /// When one of them was first seen, by this device or by whoever archived it.
    pub fn seen_at<T: Remark>(&self, said: &Said<T>) -> u64 {
        let prefix = Table::Remark.key((T::KIND, Hash::of(&encode(&said.value.subject()))));
        let end = Key(prefix.end());
        let origins = self.kept.range(prefix..end).map(|(_, row)| row.origin);
        let mut own = origins.filter(|it| (it.author, it.sequence) == (said.author, said.sequence));
        own.next().map_or(u64::MAX, |it| it.seen_at)
    }

    pub(super) fn apply(&mut self, update: &mut Update, origin: Origin, remark: &RawRemark) {
        let new = RemarkRow { origin, remark: remark.clone(), was_wrapped: false };
        let key = new.key();
        if self.kept.get(&key).is_none_or(|old| new.replaces(old)) {
            update.tx.put(key.clone(), &new);
            update.standing_changed = true;
            self.kept.insert(key, new);
        }
    }

    /// Notes a wrapped remark, which counts for nothing until its claim to a role is credited.
    pub(super) fn claim(&mut self, origin: Origin, remark: RawRemark) {
        let rows = self.claimed.entry((origin.author, remark.kind.role)).or_default();
        rows.push(RemarkRow { origin, remark, was_wrapped: true });
    }

    pub(super) fn claims(&self) -> impl Iterator<Item = (DeviceId, Role)> {
        self.claimed.keys().copied()
    }

    pub(super) fn credit(&mut self, claim: (DeviceId, Role)) {
        for new in self.claimed.remove(&claim).unwrap_or_default() {
            let key = new.key();
            if self.kept.get(&key).is_none_or(|old| new.replaces(old)) {
                self.kept.insert(key, new);
            }
        }
    }

    fn below<T: Remark>(&self, prefix: Key) -> impl Iterator<Item = Said<T>> + use<'_, T> {
        let end = Key(prefix.end());
        self.kept.range(prefix..end).filter_map(|(_, row)| {
            let Origin { author, sequence, time, .. } = row.origin;
            Some(Said { author, sequence, time, value: row.remark.open()? })
        })
    }
}

/// Every kept remark as an archive holds it. A signed one is there in its manifest instead.
pub(super) fn records(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<Record>> + use<> {
    let restate = |RemarkRow { origin, remark, .. }| {
        let fact = Fact::Remark(remark);
        (!fact.is_membership()).then(|| restated(origin, vec![fact]))
    };
    tables::values(db, Table::Remark.key(())).filter_map(move |row| row.map(restate).transpose())
}

impl RemarkRow {
    /// Whether it is kept in place of one with the same key. Wrapped ones are from before all others.
    fn replaces(&self, old: &Self) -> bool {
        let (sequence, old_sequence) = (self.origin.sequence, old.origin.sequence);
        match self.remark.kind.keep {
            _ if self.was_wrapped != old.was_wrapped => old.was_wrapped,
            Keep::Latest => (old_sequence, &old.remark.body) < (sequence, &self.remark.body),
            Keep::All | Keep::Signed => sequence < old_sequence,
        }
    }

    fn key(&self) -> Key {
        let RawRemark { kind, subject, body } = &self.remark;
        let place = (*kind, Hash::of(subject), self.origin.author);
        match kind.keep {
            Keep::Latest => Table::Remark.key(place),
            Keep::All | Keep::Signed => Table::Remark.key((place, Hash::of(body))),
        }
    }
}

impl KeyPart for Kind {
    fn append(&self, key: &mut Vec<u8>) {
        key.extend(encode(self));
    }
}
