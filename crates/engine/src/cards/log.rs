//! A card's reading of its log.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    card::{Card, Cursor, Flaw, Mark, Record, Sheet, Tie, trace_of},
    epoch::StoreSpec,
    keys::Identity,
};

use super::{
    Doubt,
    outside::{Homes, Outside},
    vetting::withhold,
};
use crate::{Error, Result, tasks::try_concurrently};

/// The most records that are read. A thief could add any number.
pub(super) const RECORDS_MAX: u64 = 4096;

/// The same for chains, which are read one after another.
const CHAINS_MAX: usize = 256;

/// A chain has ended once this many names in a row are absent.
const ABSENT_AT_END: u64 = 8;

/// How many names a reading begins with, and how much further each later step may go.
const FIRST_STEP: u64 = 24;
const GROWTH: u64 = 4;
const RECORDS_AT_ONCE: usize = 128;

/// The records of a card's log that have been read.
#[derive(Clone, Default)]
pub struct CardLog {
    chains: Vec<Chain>,
}

#[derive(Clone)]
struct Chain {
    /// The record that began it, unless it is the first.
    fork: Option<Record>,
    start: Cursor,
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

    /// Reads only the first record, which is all that [`Self::owner`] needs.
    #[boxed]
    pub async fn read_first(outside: &Outside, card: &Card) -> Result<Self> {
        let (mut chain, place) = (Chain::new(None, card.log()), card.log().advance());
        let first = outside.homes(&card.stores).read(&place).await?.pop();
        chain.records.extend(first.map(|record| (0, record)));
        Ok(Self { chains: vec![chain] })
    }

    /// The names that the card's device gave: its owner's, and its own.
    pub fn owner(&self) -> Option<(&str, &str)> {
        match self.chains.first()?.records.get(&0)? {
            Record::Owner { member, device } => Some((member, device)),
            _ => None,
        }
    }

    /// The latest sheet of each entry that the device has had, by folder and then oldest first.
    pub fn entries(&self) -> Vec<&Sheet> {
        let latest = self.sheets().enumerate().map(|(at, it)| (it.device, (at, it)));
        let mut latest = Vec::from_iter(BTreeMap::from_iter(latest).into_values());
        latest.sort_by_key(|(at, sheet)| (&sheet.folder, *at));
        latest.into_iter().map(|(_, sheet)| sheet).collect()
    }

    /// Whether the device has said that it tells this card nothing more.
    pub fn is_cancelled(&self) -> bool {
        self.records().contains(&&Record::Cancelled)
    }

    /// Whether a record is missing.
    pub fn has_gap(&self) -> bool {
        let has_gap =
            |it: &Chain| it.lacks_end || it.end() - it.start.position != it.records.len() as u64;
        self.is_overlong() || self.chains.iter().any(has_gap)
    }

    pub(super) fn has_record(&self, position: u64) -> bool {
        self.chains.iter().any(|it| it.records.contains_key(&position))
    }

    /// Whether the device has destroyed an entry's pickups itself, or has nothing that opens them.
    pub fn has_left(&self, entry: &Sheet) -> bool {
        // That word is about the entry that it had then.
        let mut has_left = false;
        for record in self.records().into_iter().rev() {
            match record {
                Record::Sheet(sheet) if sheet.device == entry.device => break,
                Record::Sheet(sheet) if sheet.space == entry.space => has_left = false,
                Record::Left(space) if *space == entry.space => has_left = true,
                _ => {}
            }
        }
        has_left || self.has_given_up(entry)
    }

    /// Whether the device has dropped an entry that never got in, and of whose stores the card was not told.
    fn has_given_up(&self, entry: &Sheet) -> bool {
        let given_up = Record::Left(Mark::Entering(trace_of(entry.space)).id());
        let is_later = |it: &&Record| !matches!(it, Record::Sheet(it) if it.device == entry.device);
        entry.audience.is_none()
            && entry.flaw == Some(Flaw::Withheld)
            && self.records().into_iter().rev().take_while(is_later).any(|it| *it == given_up)
    }

    /// The spaces where the device may have keys that no sheet names, by their traces.
    fn unreached(&self) -> BTreeMap<u16, &str> {
        let mut unreached = BTreeMap::new();
        for record in self.records() {
            match record {
                Record::Unreached { trace, folder } => _ = unreached.insert(*trace, &**folder),
                Record::Reached(trace) => _ = unreached.remove(trace),
                _ => {}
            }
        }
        unreached
    }

    /// An entry's sheet, with its stores as the latest of that space describes them.
    pub(super) fn refreshed(&self, entry: &Sheet) -> Sheet {
        let mut sheet = entry.clone();
        let latest = self.sheets().filter(|it| it.space == entry.space).last().unwrap_or(entry);
        for store in &mut sheet.stores {
            if let Some(newer) = latest.stores.iter().find(|it| it.id == store.id) {
                store.clone_from(newer);
            }
        }
        // An entry that never got in had no way to try its homes' credentials, and a later one had.
        if entry.audience.is_none() && entry.flaw == Some(Flaw::Withheld) {
            let is_lacking = |it: &&StoreSpec| entry.stores.iter().all(|own| own.id != it.id);
            let homes = latest.stores.iter().filter(|it| entry.homes.contains(&it.id));
            sheet.stores.extend(homes.filter(is_lacking).cloned());
            sheet.flaw = None;
            withhold(&mut sheet, &[]);
        }
        sheet
    }

    /// The spaces with unreached keys of which it has no sheet at all.
    pub fn unknown_spaces(&self) -> BTreeMap<u16, &str> {
        let mut unknown = self.unreached();
        self.sheets().for_each(|sheet| _ = unknown.remove(&trace_of(sheet.space)));
        unknown
    }

    /// Why destroying an entry's pickups would not cut the device off from its space.
    pub(super) fn doubt_of(&self, entry: &Sheet) -> Option<Doubt> {
        // A later entry ends the invite of an earlier one.
        let ids = [entry.space, Mark::Entering(trace_of(entry.space)).id()];
        let latest = self.records().into_iter().rfind(|record| match record {
            Record::Sheet(sheet) => sheet.space == entry.space,
            Record::Left(id) => ids.contains(id),
            _ => false,
        });
        if matches!(latest, Some(Record::Sheet(it)) if it.device == entry.device && it.audience.is_none())
        {
            return Some(Doubt::Entering);
        }
        self.unreached().contains_key(&trace_of(entry.space)).then_some(Doubt::Unreached)
    }

    /// Every sheet of one entry, oldest first.
    pub(super) fn history_of(&self, device: &Identity) -> Vec<&Sheet> {
        self.sheets().filter(|it| it.device == *device).collect()
    }

    pub(super) fn require_any(&self) -> Result<()> {
        let none = "this card's stores hold nothing of it, so it cannot work; an admin of each space \
                    must revoke the device";
        if self.records().is_empty() { Err(Error::Invalid(none.into())) } else { Ok(()) }
    }

    /// Asks for every record that it lacks.
    #[boxed]
    pub(super) async fn read_on(&mut self, homes: &Homes, card: &Card) -> Result<()> {
        if self.chains.is_empty() {
            self.chains.push(Chain::new(None, card.log()));
        }
        let mut next = 0;
        while next < self.chains.len() && !self.is_overlong() {
            self.chains[next].read_on(homes, &card.tie()).await?;
            for (at, record) in self.chains[next].records.clone() {
                let Record::Fork(keys) = record else { continue };
                if self.chains.iter().all(|it| it.fork.as_ref() != Some(&record)) {
                    let start = Cursor::fork(at, &card.keys().pair(&keys));
                    self.chains.push(Chain::new(Some(record), start));
                }
            }
            next += 1;
        }
        Ok(())
    }

    fn is_overlong(&self) -> bool {
        let records: usize = self.chains.iter().map(|it| it.records.len()).sum();
        records as u64 >= RECORDS_MAX || self.chains.len() > CHAINS_MAX
    }

    /// All of them, oldest first. What follows a fork in its own chain is a restored disk's, and so later.
    pub fn records(&self) -> Vec<&Record> {
        let mut open = Vec::from_iter(self.chains.first().map(|it| it.records.values()));
        let (mut all, mut entered) = (Vec::new(), BTreeSet::new());
        while let Some(chain) = open.last_mut() {
            let Some(record) = chain.next() else {
                open.pop();
                continue;
            };
            all.push(record);
            let begun = self.chains.iter().position(|it| it.fork.as_ref() == Some(record));
            let begun = begun.filter(|at| entered.insert(*at));
            open.extend(begun.map(|at| self.chains[at].records.values()));
        }
        all
    }

    fn sheets(&self) -> impl Iterator<Item = &Sheet> {
        self.records().into_iter().filter_map(|record| match record {
            Record::Sheet(sheet) => Some(&**sheet),
            _ => None,
        })
    }
}

impl Chain {
    fn new(fork: Option<Record>, start: Cursor) -> Self {
        Self { fork, start, records: BTreeMap::new(), lacks_end: false }
    }

    async fn read_on(&mut self, homes: &Homes, tie: &Tie) -> Result<()> {
        let has_receipt =
            async |at| Ok::<_, Error>(!homes.read::<()>(&tie.receipt(at)).await?.is_empty());
        // Only a second reading can know where the first chain should end.
        let has_end = !self.records.is_empty() || self.fork.is_some();
        let mut cursor = self.start.clone();
        self.read_from(&mut cursor, homes).await?;
        let has_end = has_end || self.records.is_empty();
        self.lacks_end = self.end() >= self.limit() || has_end && has_receipt(self.end()).await?;
        // A device that finds records lost puts their receipts again, and its sheets after those.
        while self.lacks_end
            && cursor.position < self.limit()
            && has_receipt(cursor.position).await?
        {
            self.read_from(&mut cursor, homes).await?;
        }
        Ok(())
    }

    /// Reads on until enough names in a row are absent.
    async fn read_from(&mut self, cursor: &mut Cursor, homes: &Homes) -> Result<()> {
        let first = cursor.position;
        let mut span = FIRST_STEP.max((self.end() + ABSENT_AT_END).saturating_sub(first));
        while cursor.position < self.limit().min(self.end().max(first) + ABSENT_AT_END) {
            let places = cursor.position..self.limit().min(first + span);
            let places = places.map(|at| (at, cursor.advance()));
            let places = places.filter(|(at, _)| !self.records.contains_key(at));
            let reads = Vec::from_iter(places.map(|(at, place)| async move {
                let is_valid = |it: &Record| !matches!(it, Record::Sheet(it) if !it.is_valid());
                Ok(homes.read(&place).await?.into_iter().find(is_valid).map(|it| (at, it)))
            }));
            self.records
                .extend(try_concurrently(RECORDS_AT_ONCE, reads).await?.into_iter().flatten());
            span *= GROWTH;
        }
        Ok(())
    }

    fn end(&self) -> u64 {
        self.records.last_key_value().map_or(self.start.position, |(last, _)| last + 1)
    }

    fn limit(&self) -> u64 {
        self.start.position - self.start.count() + RECORDS_MAX
    }
}
