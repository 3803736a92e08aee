//! Every device and every space, by the latest reports.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::DeviceTag;

use super::Office;
use crate::{Health, Label};

/// A running device reports hourly, so one that has been silent for this long is not running.
const RUNNING_SECONDS: u64 = 75 * 60;

/// One device, or a person who has enrolled none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceRow<'a> {
    /// The person's name.
    pub person: &'a str,
    /// The device's name and tag.
    pub device: Option<(&'a str, DeviceTag)>,
    /// When it last reported, and what.
    pub report: Option<(u64, &'a Health)>,
    /// Whether an order names it.
    pub is_ordered_out: bool,
}

/// One attached space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SpaceRow {
    /// The space.
    pub label: Label,
    /// Its devices, its admins and its members with no badge, if an admin whose word counts has reported.
    pub counts: Option<[u32; 3]>,
    /// Such admins as `PERSON/DEVICE`, and whether each has lately reported from `cranny run`.
    pub admins: Vec<(String, bool)>,
}

impl Office {
    /// The devices, in the order of their owners' names.
    pub fn devices(&self) -> Vec<DeviceRow<'_>> {
        let books = &self.books;
        let mut rows =
            Vec::from_iter(books.devices.iter().filter_map(|(id, (person, calling))| {
                Some(DeviceRow {
                    person: &books.people.get(person)?.name,
                    device: Some((&calling.name, calling.tag)),
                    report: self.ledger.devices.get(id).map(|it| (it.time, &it.health)),
                    is_ordered_out: books.lost_since(Some(*person), calling.tag).is_some(),
                })
            }));
        let enrolled = BTreeSet::from_iter(books.devices.values().map(|(person, _)| person));
        for (id, person) in books.people.iter().filter(|(id, _)| !enrolled.contains(id)) {
            let is_ordered_out = books.has_left(*id);
            rows.push(DeviceRow {
                person: &person.name,
                device: None,
                report: None,
                is_ordered_out,
            });
        }
        rows.sort_by_key(|it| (it.person, it.device.is_none(), it.device, it.is_ordered_out));
        // A code that was never used says nothing, if the name has another.
        rows.dedup_by(|next, kept| {
            next.person == kept.person && next.device.is_none() && !kept.is_ordered_out
        });
        rows
    }

    /// The spaces that are attached, as far as is known.
    pub fn spaces(&self) -> Vec<SpaceRow> {
        let row = |&label: &Label| {
            let trust = self.trust(label, BTreeMap::new()).unwrap_or_default();
            let mut words = self.words(label);
            words.retain(|(_, it)| trust.counted.contains(&it.signer));
            if words.iter().any(|(_, it)| it.account.detached_at.is_some()) {
                return None;
            }
            let latest = words.iter().map(|(_, it)| it).max_by_key(|it| it.time);
            let admins = words.iter().map(|(device, word)| {
                let is_recent = self.world.now() < word.time.saturating_add(RUNNING_SECONDS);
                (
                    self.full_name(*device),
                    is_recent && self.ledger.devices[device].health.is_running,
                )
            });
            let counts =
                latest.map(|it| [it.account.devices, it.account.admins, it.account.unnamed]);
            Some(SpaceRow { label, counts, admins: admins.collect() })
        };
        self.ledger.ties.keys().filter_map(row).collect()
    }
}
