//! What the relays have reported and this device has not accepted yet.
//!
//! An entry costs a reader almost nothing in a digest, and several requests in its author's log. If
//! every reader fell back to the logs whenever it was late, the load would keep them all late. So
//! no entry that a digest brought is dropped while it can be of use, and the logs are read only as
//! fast as the stores answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use cranny_format::{
    abridged::AbridgedEntry,
    keys::Identity,
    manifest::LogEntry,
    news::{ABRIDGED_MAX, Digest},
};

use super::{
    News,
    missed::Recall,
    pace::{BOARD_PAUSE, CHECK_PAUSE},
    relay::size_of,
    takeover::Strain,
};
use crate::{
    Result,
    logs::Log,
    reach::Need,
    state::{State, chains::Verified},
    tasks::concurrently,
};

/// The most bytes of entries that are kept from one poll to the next.
const HELD_BYTES_MAX: usize = 8 << 20;
/// So many entries are read by themselves, if the one after them is held.
const GAP_MAX: u64 = 16;
const GAPS_AT_ONCE: usize = 32;
/// How many logs a device with no strain reads at first. The number doubles while answers are prompt.
const FIRST_LOGS: f64 = 32.0;
/// Nor do all the devices of a space together begin with more than this. Whatever one lacks, the others
/// are likely to lack too.
const FIRST_LOGS_IN_ALL: f64 = 6000.0;

#[derive(Default)]
pub(super) struct Backlog {
    /// Entries by their place. Each place may have several, since a forged one must not displace
    /// the real one.
    held: BTreeMap<(Log, u64), Vec<LogEntry>>,
    /// The reported length of each log that this device has not read as far, and since when.
    wanted: BTreeMap<Log, (u64, Duration)>,
    /// The latest closings that cannot be restored until the one before has been accepted.
    abridged: Vec<AbridgedEntry>,
    pub recall: Recall,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.wanted.is_empty()
    }

    /// Whether everything that was reported before `moment` has been accepted.
    pub fn is_newer_than(&self, moment: Duration) -> bool {
        self.wanted.values().all(|(_, since)| *since >= moment)
    }

    /// How many logs are behind what was reported before `moment`.
    pub fn count_older_than(&self, moment: Duration) -> usize {
        self.wanted.values().filter(|(_, since)| *since < moment).count()
    }

    /// How many places have an entry at hand.
    pub fn count_held(&self) -> usize {
        self.held.len()
    }

    /// Takes in what is new in a digest.
    pub fn add(&mut self, state: &State, digest: Digest, now: Duration) {
        self.recall.note(&digest);
        let mut want = |log: Log, length: u64| {
            let is_new = length > state.chains.cursor(log.0, log.1);
            if is_new {
                let (wanted, _) = self.wanted.entry(log).or_insert((length, now));
                *wanted = length.max(*wanted);
            }
            is_new
        };
        for (epoch, logs) in digest.logs {
            logs.into_iter().for_each(|(device, length)| _ = want((epoch, device), length));
        }
        let mut closings = Vec::new();
        self.abridged.extend(digest.closings);
        self.abridged.retain(|it| {
            let place = it.rest().manifest.claimed_place();
            let is_new = place.is_some_and(|(epoch, author, position)| {
                !state.standing.closed.contains(&epoch)
                    && position >= state.chains.cursor(epoch, author)
            });
            is_new && state.restore(it).map(|entry| closings.push(entry)).is_none()
        });
        self.abridged.drain(..self.abridged.len().saturating_sub(ABRIDGED_MAX));
        for entry in digest.entries.into_iter().chain(closings) {
            let Some((epoch, author, position)) = entry.manifest.claimed_place() else { continue };
            let log = (epoch, author);
            if want(log, position.saturating_add(1)) {
                let copies = self.held.entry((log, position)).or_default();
                if !copies.contains(&entry) {
                    copies.push(entry);
                }
            }
        }
    }

    /// Whether every entry that was reported is at hand.
    pub fn is_whole(&self, state: &State) -> bool {
        self.lacking(state) == 0
    }

    /// How many are not.
    pub fn lacking(&self, state: &State) -> u64 {
        let lengths = self.wanted.iter().map(|(log, (length, _))| (*log, *length));
        let lacks = lengths.map(|(log, length)| length.saturating_sub(self.run(state, log).end));
        lacks.fold(0, u64::saturating_add)
    }

    /// The positions from a log's cursor on that are held without a gap.
    fn run(&self, state: &State, log: Log) -> Range<u64> {
        let cursor = state.chains.cursor(log.0, log.1);
        let is_held = |position: &u64| self.held.contains_key(&(log, *position));
        cursor..cursor + (cursor..).take_while(is_held).count() as u64
    }

    /// The positions that keep a log's first held entry waiting, if it has one and they are few.
    fn gap(&self, state: &State, log: Log) -> Option<Range<u64>> {
        let cursor = state.chains.cursor(log.0, log.1);
        let ((_, held), _) = self.held.range((log, cursor)..=(log, cursor + GAP_MAX)).next()?;
        Some(cursor..*held)
    }

    /// The held entries whose turn has come, with their authors.
    fn due(&self, state: &State) -> Vec<((Log, u64), Identity)> {
        let known = self.wanted.keys().filter_map(|log| Some((*log, state.identity(log.1)?)));
        let places = |(log, author)| self.run(state, log).map(move |at| ((log, at), author));
        known.flat_map(places).collect()
    }

    /// Forgets what has been accepted, and what can no longer be.
    fn prune(&mut self, state: &State) {
        let cursor = |log: &Log| state.chains.cursor(log.0, log.1);
        let is_open = |log: &Log| state.standing.open.contains(&log.0);
        self.wanted.retain(|log, (length, _)| is_open(log) && cursor(log) < *length);
        let mut bytes = 0;
        self.held.retain(|(log, position), copies| {
            let is_needed = self.wanted.contains_key(log) && *position >= cursor(log);
            bytes += if is_needed { copies.iter().map(size_of).sum() } else { 0 };
            is_needed && bytes <= HELD_BYTES_MAX
        });
    }
}

impl News<'_> {
    /// Accepts the held entries whose turn has come. If that fails, they stay held.
    #[boxed]
    pub(super) async fn accept_held(&self, backlog: &mut Backlog) -> Result<()> {
        let mut result = Ok(());
        // An entry by a device whose enrolment is held too takes a second round.
        while result.is_ok() && !self.with(|state| backlog.due(state)).is_empty() {
            result = self.accept_due(backlog).await;
            if !backlog.abridged.is_empty() {
                self.hold(backlog, [Digest::default()], self.now());
            }
        }
        self.with(|state| backlog.prune(state));
        result
    }

    async fn accept_due(&self, backlog: &mut Backlog) -> Result<()> {
        // Accepting needs the lease, and checking signatures without it would be wasted.
        self.leases.hold_epoch_for(Duration::ZERO).await?;
        let due = self.with(|state| backlog.due(state));
        let copies = due.iter().flat_map(|(place, author)| {
            backlog.held[place].iter().map(|entry| (entry.clone(), *author))
        });
        let entries = Verified::all(copies.collect(), self.space.space, &mut self.space.rng());
        self.space.accept_relayed(entries).await?;
        due.iter().for_each(|(place, _)| _ = backlog.held.remove(place));
        Ok(())
    }

    /// Reads the few entries that keep later ones of these logs waiting. A scan would fetch those again.
    /// One copy is as good as a relay's, and what fails here is left to that scan.
    #[boxed]
    async fn fill_gaps(&self, backlog: &mut Backlog, logs: &BTreeMap<Log, u64>) -> Result<()> {
        let places = self.with(|state| {
            let gaps = logs.keys().filter_map(|log| Some((*log, backlog.gap(state, *log)?)));
            Vec::from_iter(gaps.flat_map(|(log, gap)| gap.map(move |position| (log, position))))
        });
        let reads = places.into_iter().map(|(log, at)| self.space.read_entry(log, at, Need::One));
        let found = concurrently(GAPS_AT_ONCE, Vec::from_iter(reads)).await.into_iter().flatten();
        let entries = found.flatten().map(|it| it.entry).collect();
        self.hold(backlog, [Digest { entries, ..Digest::default() }], self.now());
        self.accept_held(backlog).await
    }

    /// Reads the logs that were reported before `reported` and are still behind, longest wanted
    /// first. It leaves the rest for the next poll as soon as the stores are slow.
    #[boxed]
    pub(super) async fn fetch_lacking(
        &self,
        backlog: &mut Backlog,
        reported: Duration,
        strain: Strain,
    ) -> Result<()> {
        // What is not there after S was erased, or was never true.
        let (polled, patience) = (self.now(), 2 * self.staleness() + 2 * BOARD_PAUSE + CHECK_PAUSE);
        let is_vain = |since: Duration| since + patience <= polled;
        let share = FIRST_LOGS_IN_ALL / self.with(State::headcount) as f64;
        let first = share.min(FIRST_LOGS) / strain.slowdown().powi(2);
        let (mut tried, mut count) = (BTreeSet::new(), first.ceil() as usize);
        // A crowd must stop well before its own leases would be late.
        let is_crowd = share < FIRST_LOGS;
        loop {
            let mut logs = self.with(|state| {
                let is_due = |log: &Log| !tried.contains(log) && state.identity(log.1).is_some();
                let wanted = backlog.wanted.iter().map(|(log, (_, since))| (*since, *log));
                Vec::from_iter(wanted.filter(|(since, log)| *since < reported && is_due(log)))
            });
            if logs.is_empty() {
                backlog.wanted.retain(|_, (_, since)| !is_vain(*since));
                return Ok(());
            }
            logs.sort();
            let logs = logs.into_iter().take(count).map(|(_, log)| (log, backlog.wanted[&log].0));
            let logs = BTreeMap::from_iter(logs);
            let began = self.now();
            let mut behind = logs.clone();
            if self.with(State::is_crowd) {
                self.fill_gaps(backlog, &logs).await?;
                behind.retain(|log, _| backlog.wanted.contains_key(log));
            }
            self.space.scan_reported(&behind).await?;
            self.accept_held(backlog).await?;
            backlog.wanted.retain(|log, (_, since)| !(logs.contains_key(log) && is_vain(*since)));
            let lease = self.reach.lease_length();
            if self.now() > began + lease || is_crowd && self.reach.mean_latency() > lease / 8 {
                return Ok(());
            }
            tried.extend(logs.into_keys());
            count = count.saturating_mul(2);
        }
    }
}
