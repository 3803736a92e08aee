//! What one operator has read in reports, kept in his own copy of the office's database.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use cranny_env::{Batch, Db, DiskError};
use cranny_format::{DeviceId, DeviceTag, decode, encode};
use cranny_revocation::verdict::Stage;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Account, Answer, Health, Label, Listed, PersonId, Result, Why};

/// The first byte of each table's keys. This crate owns `0xb0..0xb8`.
const DEVICES: u8 = 0xb0;
const TIES: u8 = 0xb1;

const ROWS_AT_ONCE: usize = 4096;

/// The latest report of one device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seen {
    /// The generation that it came under, and its count.
    pub rank: (u32, u64),
    pub time: u64,
    pub health: Health,
    pub words: Vec<Spoken>,
}

/// An admin's account, with its signature checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Spoken {
    pub signer: DeviceId,
    pub time: u64,
    pub account: Account,
}

impl Spoken {
    /// Notes each `done` that the admin no longer says. Its disk may have been restored, and its space too.
    /// Under a new operator key it drops every ask, which takes nothing back.
    fn follow(&mut self, old: Self, has_same_key: bool) {
        for (ask, was) in old.account.answers {
            let has_gone_back = has_same_key && (was.stage == Stage::Done || was.has_gone_back);
            if let Some(now) = self.account.answers.get_mut(&ask) {
                now.has_gone_back |= has_gone_back && now.stage < Stage::Done;
            } else if was.stage == Stage::Done || is_dropped(&was) {
                let dropped = Answer { has_gone_back, ..Answer::pending(Why::NoAnswer) };
                self.account.answers.insert(ask, dropped);
            }
        }
    }
}

/// Whether this stands for a `done` that its admin's latest report lacks. No admin gives that reason itself.
pub(super) fn is_dropped(answer: &Answer) -> bool {
    answer.why == Some(Why::NoAnswer)
}

/// Each entry that any report has ever put in a space, and whether one called it admitted.
pub(super) type Ties = BTreeMap<(DeviceId, DeviceTag, Option<PersonId>), bool>;

#[derive(Default)]
pub(super) struct Ledger {
    pub devices: BTreeMap<DeviceId, Seen>,
    pub ties: BTreeMap<Label, Ties>,
    unsaved_devices: BTreeSet<DeviceId>,
    unsaved_ties: BTreeSet<Label>,
}

impl Ledger {
    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(Self { devices: table(db, DEVICES)?, ties: table(db, TIES)?, ..Self::default() })
    }

    /// A tie is never undone, so a thief can hide none that was seen before he came.
    pub fn tie(&mut self, label: Label, entries: &[Listed]) {
        for Listed { id, tag, person, is_admitted } in entries.iter().copied() {
            let (ties, key) = (self.ties.entry(label).or_default(), (id, tag, person));
            if ties.get(&key) < Some(&is_admitted) {
                ties.insert(key, is_admitted);
                self.unsaved_ties.insert(label);
            }
        }
    }

    /// Takes a report unless a later one is known. An admin forgets a detached space in the end, and its
    /// word on that stands.
    pub fn see(&mut self, device: DeviceId, mut new: Seen) {
        if self.devices.get(&device).is_some_and(|old| old.rank >= new.rank) {
            return;
        }
        let last = self.devices.remove(&device);
        let has_same_key = last.as_ref().is_some_and(|it| it.rank.0 == new.rank.0);
        for mut old in last.into_iter().flat_map(|it| it.words) {
            let is_same =
                |it: &&mut Spoken| (it.signer, it.account.label) == (old.signer, old.account.label);
            match new.words.iter_mut().find(is_same) {
                Some(word) => word.follow(old, has_same_key),
                None if old.account.detached_at.is_some() => {
                    old.account.answers.retain(|_, it| it.stage == Stage::Done);
                    new.words.push(old);
                }
                None => {}
            }
        }
        self.devices.insert(device, new);
        self.unsaved_devices.insert(device);
    }

    pub fn save(&mut self, db: &dyn Db) -> Result<()> {
        let ties = self.unsaved_ties.iter().map(|it| row(TIES, it, &self.ties[it]));
        let devices = self.unsaved_devices.iter().map(|it| row(DEVICES, it, &self.devices[it]));
        let mut rows = ties.chain(devices).peekable();
        while rows.peek().is_some() {
            let batch = Batch::from_iter(rows.by_ref().take(ROWS_AT_ONCE));
            db.write(batch, rows.peek().is_none())?;
        }
        self.unsaved_ties.clear();
        self.unsaved_devices.clear();
        Ok(())
    }
}

fn row(table: u8, key: &impl Serialize, value: &impl Serialize) -> (Vec<u8>, Option<Vec<u8>>) {
    (encode(&(table, key)), Some(encode(value)))
}

fn table<K: DeserializeOwned + Ord, V: DeserializeOwned>(
    db: &dyn Db,
    table: u8,
) -> Result<BTreeMap<K, V>> {
    let (mut all, mut after) = (BTreeMap::new(), vec![table]);
    let damaged = |_| DiskError("the office's ledger is damaged".into());
    loop {
        let rows = db.scan(Bound::Excluded(&after), &[table + 1], ROWS_AT_ONCE)?;
        let Some((last, _)) = rows.last() else { return Ok(all) };
        after.clone_from(last);
        for (key, value) in rows {
            all.insert(decode(&key[1..]).map_err(damaged)?, decode(&value).map_err(damaged)?);
        }
    }
}
