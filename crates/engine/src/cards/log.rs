//! A card's reading of its log.

use std::collections::BTreeMap;

use cranny_format::{
    card::{Card, Record, Sheet},
    keys::Identity,
};

use super::outside::{Homes, Outside};
use crate::{Error, Result, tasks::try_concurrently};

/// The most records that are read. A thief could add any number.
pub(super) const RECORDS_MAX: u64 = 4096;

/// A log has ended once this many names in a row are absent.
const ABSENT_AT_END: u64 = 8;

/// How many names a reading begins with, and how much further each later step may go.
const FIRST_STEP: u64 = 24;
const GROWTH: u64 = 4;
const RECORDS_AT_ONCE: usize = 128;

/// The records of a card's log that have been read.
#[derive(Clone, Default)]
pub struct CardLog {
    records: BTreeMap<u64, Record>,
    lacks_end: bool,
}

impl CardLog {
    /// Reads all that the card's device had told it before this call. It changes nothing.
    #[boxed]
    pub async fn read(outside: &Outside, card: &Card) -> Result<Self> {
        let (homes, mut log) = (outside.homes(&card.stores), Self::default());
        futures::join!(log.read_on(&homes, card), homes.settle()).0?;
        log.read_on(&homes, card).await?;
        log.require_any().map(|()| log)
    }

    /// The names that the card's device gave: its owner's, and its own.
    pub fn owner(&self) -> Option<(&str, &str)> {
        match self.records.get(&0)? {
            Record::Owner { member, device } => Some((member, device)),
            _ => None,
        }
    }

    /// The latest sheet of each entry that the device has had, by folder and then oldest first.
    pub fn entries(&self) -> Vec<&Sheet> {
        let latest = BTreeMap::from_iter(self.sheets().map(|(at, it)| (it.device, (at, it))));
        let mut latest = Vec::from_iter(latest.into_values());
        latest.sort_by_key(|(at, sheet)| (&sheet.folder, *at));
        latest.into_iter().map(|(_, sheet)| sheet).collect()
    }

    /// Whether the device has said that it tells this card nothing more.
    pub fn is_cancelled(&self) -> bool {
        self.records.values().any(|record| *record == Record::Cancelled)
    }

    /// Whether a record is missing.
    pub fn has_gap(&self) -> bool {
        self.lacks_end || self.end() != self.records.len() as u64
    }

    /// Whether the device has destroyed an entry's pickups itself.
    pub fn has_left(&self, entry: &Sheet) -> bool {
        let first = self.sheets().find(|(_, it)| it.device == entry.device).map_or(0, |it| it.0);
        self.records.range(first..).any(|(_, record)| *record == Record::Left(entry.space))
    }

    /// Every sheet of one entry, oldest first.
    pub(super) fn history_of(&self, device: &Identity) -> Vec<&Sheet> {
        self.sheets().map(|(_, sheet)| sheet).filter(|it| it.device == *device).collect()
    }

    pub(super) fn require_any(&self) -> Result<()> {
        let none = "this card's stores hold nothing of it, so it cannot work; an admin of each space \
                    must revoke the device";
        if self.records.is_empty() { Err(Error::Invalid(none.into())) } else { Ok(()) }
    }

    /// Asks for every record that it lacks.
    #[boxed]
    pub(super) async fn read_on(&mut self, homes: &Homes, card: &Card) -> Result<()> {
        let (mut cursor, mut until) = (card.log(), FIRST_STEP.max(self.end() + ABSENT_AT_END));
        // Only a second reading can know where the log should end.
        let (known, tie) = (self.end(), card.tie());
        while cursor.position < RECORDS_MAX.min(self.end() + ABSENT_AT_END) {
            let places = (cursor.position..until.min(RECORDS_MAX)).map(|at| (at, cursor.advance()));
            let places = places.filter(|(at, _)| !self.records.contains_key(at));
            let reads = Vec::from_iter(places.map(|(at, place)| async move {
                let is_valid = |it: &Record| !matches!(it, Record::Sheet(it) if !it.is_valid());
                Ok(homes.read(&place).await?.into_iter().find(is_valid).map(|it| (at, it)))
            }));
            self.records
                .extend(try_concurrently(RECORDS_AT_ONCE, reads).await?.into_iter().flatten());
            until *= GROWTH;
        }
        self.lacks_end = self.end() >= RECORDS_MAX
            || known > 0 && !homes.read::<()>(&tie.receipt(self.end())).await?.is_empty();
        Ok(())
    }

    fn end(&self) -> u64 {
        self.records.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    fn sheets(&self) -> impl Iterator<Item = (u64, &Sheet)> {
        self.records.iter().filter_map(|(at, record)| match record {
            Record::Sheet(sheet) => Some((*at, &**sheet)),
            _ => None,
        })
    }
}
