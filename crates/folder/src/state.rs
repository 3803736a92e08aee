//! What a folder keeps in memory, and how news and finished work change it.
//!
//! Nothing here does I/O or calls the space, so the lock around it is never held for long.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use cranny_engine::VersionRef;
use cranny_format::{DocId, DocPath, Hash, VersionId};
use tokio::sync::mpsc::UnboundedSender;

use crate::{
    Conflict, ConflictKind, Error, Event, FolderStatus, Item, Progress, Selection, SkipReason,
    Skipped,
    disk::{Displaced, Identity, Stamp, Tree, Trouble},
    holdings::Holdings,
    ignores::Ignores,
    index::Edit,
    job::{Jobs, Report},
    limits::{CLAIMED_PATHS_MAX, DISPLACED_KEPT, LISTED_PATHS_MAX},
    plan::Wish,
    queue::{Queue, Retry, Touches},
    tally::{self, Fingerprint},
    vanished::Vanished,
};

/// The longest wait before another try in an outage, well inside the promise of delivery.
const OUTAGE_WAIT_MAX: Duration = Duration::from_secs(4);

/// The longest wait before another try at a file that keeps changing.
const RESTLESS_WAIT_MAX: Duration = Duration::from_secs(4);

/// The longest wait before another try at a skipped file, which may cost a download.
const SKIPPED_WAIT_MAX: Duration = Duration::from_secs(30);

/// A folder's working state.
pub struct State {
    pub selection: Arc<Selection>,
    pub ignores: Arc<Ignores>,
    pub holdings: Holdings,
    /// Whether the holdings have been read from the index.
    pub loaded: bool,

    /// Subtrees to survey. `None` is the whole folder, together with the space.
    pub surveys: BTreeSet<Option<DocPath>>,
    pub touches: Touches,
    pub queue: Queue,
    pub vanished: Vanished,
    pub wishes: HashMap<DocPath, Wish>,
    /// Large files that jobs have hashed for the next round.
    pub hashes: HashMap<DocPath, (Stamp, Hash)>,
    /// Documents that may have concurrent versions, each with the versions that just arrived.
    pub disputed: BTreeMap<DocId, Vec<VersionId>>,
    /// For each document, the live versions that were last tried for a merge.
    pub tried: HashMap<DocId, Vec<VersionId>>,
    /// Paths whose next own news tells nothing new.
    pub foreseen: HashSet<DocPath>,
    pub jobs: Jobs,
    /// Whether a round is under way, and if so whether it surveys.
    pub round: Option<bool>,
    /// Intents whose jobs did not get to end them.
    pub stranded: Vec<u64>,
    /// Files that were pushed out of the folder, with when to delete them.
    pub displaced: VecDeque<(Duration, Arc<Tree>, Vec<Displaced>)>,

    /// How many callers want files moved. With none, rounds only look.
    pub drivers: usize,
    /// How many remote changes were found, if rounds have only looked since the last full survey.
    pub only_looked: Option<u64>,
    pub outage: Retry,
    pub restless: Retry,
    pub troubled: Retry,

    /// Local changes that are not in the chain yet.
    pub queued: BTreeSet<DocPath>,
    /// Local changes that are in the chain up to a sequence, and not acknowledged.
    pub unsaved: VecDeque<(u64, Vec<Item>)>,
    /// What the tally lacks. It is written only while nothing is unsaved.
    pub untallied: Vec<Fingerprint>,
    pub skipped: BTreeMap<String, SkipReason>,
    /// Why the latest work failed, until it is tried again with success.
    pub failure: Option<Error>,
    /// Why nothing syncs, and when to look again.
    pub paused: Option<(String, Duration)>,
    /// Which directory was there at the last look, unless it has gone since.
    pub identity: Option<Identity>,
    /// How often it has come back or been replaced, each of which takes a new watcher.
    pub returns: u64,
    /// Why the watcher misses changes.
    pub watch_failure: Option<String>,
    /// How long the latest full survey took.
    pub survey_time: Duration,
    pub subscribers: Vec<UnboundedSender<Event>>,
}

impl State {
    pub fn new(selection: Selection, stranded: Vec<u64>) -> Self {
        Self {
            selection: Arc::new(selection),
            ignores: Arc::default(),
            holdings: Holdings::default(),
            loaded: false,
            surveys: [None].into(),
            touches: Touches::default(),
            queue: Queue::default(),
            vanished: Vanished::default(),
            wishes: HashMap::new(),
            hashes: HashMap::new(),
            disputed: BTreeMap::new(),
            tried: HashMap::new(),
            foreseen: HashSet::new(),
            jobs: Jobs::default(),
            round: None,
            stranded,
            displaced: VecDeque::new(),
            drivers: 0,
            only_looked: None,
            outage: Retry::new(OUTAGE_WAIT_MAX),
            restless: Retry::new(RESTLESS_WAIT_MAX),
            troubled: Retry::new(SKIPPED_WAIT_MAX),
            queued: BTreeSet::new(),
            unsaved: VecDeque::new(),
            untallied: Vec::new(),
            skipped: BTreeMap::new(),
            failure: None,
            paused: None,
            identity: None,
            returns: 0,
            watch_failure: None,
            survey_time: Duration::ZERO,
            subscribers: Vec::new(),
        }
    }

    /// Takes in accepted manifests, and says whether they concern this folder. News of a path that
    /// is neither followed nor held costs a few lookups in memory.
    pub fn hear(&mut self, own: bool, versions: &[VersionRef], paths: &[DocPath]) -> bool {
        for version in versions.iter().filter(|_| !own) {
            let may_be_mine = match self.loaded {
                true => self.holdings.authored.contains(&version.doc),
                false => self.disputed.len() < CLAIMED_PATHS_MAX,
            };
            if may_be_mine {
                self.disputed.entry(version.doc).or_default().push(version.id);
            }
        }
        let mut marked = Vec::new();
        let survey_follows = self.surveys.contains(&None) || self.only_looked.is_some();
        for path in paths {
            let foreseen = own && self.foreseen.remove(path);
            // A survey cannot see a file that is being fetched and that the space no longer shows.
            let surveyed = survey_follows && !self.queue.is_claimed(path);
            if !foreseen && !surveyed && self.is_concerned_with(path) {
                marked.push(path.clone());
            }
        }
        let concerned = !marked.is_empty() || !self.disputed.is_empty();
        self.queue.mark(marked);
        concerned
    }

    /// Takes in what a round or a job did, and frees its paths.
    pub fn finish(&mut self, report: Report, now: Duration) {
        report.edits.iter().for_each(|edit| self.note(edit));

        for path in report.settled.iter().chain(report.edits.iter().map(|edit| &edit.path)) {
            self.vanished.remove(path);
        }
        for path in &report.settled {
            self.queued.remove(path);
            self.skipped.remove(path.as_str());
            for retry in [&mut self.outage, &mut self.restless, &mut self.troubled] {
                retry.paths.remove(path);
            }
        }
        for (path, trouble) in report.troubles {
            match trouble {
                Trouble::Changed => self.restless.add([path], now),
                Trouble::Skip(reason) => {
                    self.vanished.remove(&path);
                    self.queued.remove(&path);
                    self.skip(Skipped { path: path.to_string(), reason: reason.clone() });
                    if reason.may_pass() {
                        self.troubled.add([path], now);
                    }
                }
            }
        }
        if let Some((paths, error)) = report.failed {
            let retry = if error.is_transient() { &mut self.outage } else { &mut self.troubled };
            retry.add(paths, now);
            if !self.failure.as_ref().is_some_and(Error::is_fatal) {
                self.failure = Some(error);
            }
        }
        report.events.into_iter().for_each(|event| self.emit(event));
        self.unsaved.extend(report.unsaved);
        self.stranded.extend(report.stranded);
        self.displaced
            .extend(report.displaced.map(|(tree, all)| (now + DISPLACED_KEPT, tree, all)));
        self.queue.release(&report.claimed);
        self.queue.mark(report.again);
        for path in &report.settled {
            // A request to get a path may have come after the look that settled it.
            if self
                .wishes
                .get(path)
                .is_some_and(|wish| *wish != Wish::Get || !self.queue.contains(path))
            {
                self.wishes.remove(path);
            }
        }
        self.queue.mark(self.vanished.take_waiting());
    }

    /// Notes that the stores acknowledged the chain up to a sequence.
    pub fn acknowledge(&mut self, saved: u64) {
        while let Some((_, items)) = self.unsaved.pop_front_if(|(sequence, _)| *sequence <= saved) {
            items.into_iter().for_each(|item| self.emit(Event::Saved(item)));
        }
    }

    /// Marks the failed paths whose wait is over, or with `None` all of them.
    pub fn retry(&mut self, now: Option<Duration>) {
        for retry in [&mut self.outage, &mut self.restless, &mut self.troubled] {
            if retry.deadline.is_some_and(|deadline| now.is_none_or(|now| deadline <= now)) {
                self.queue.mark(retry.take());
            }
        }
    }

    /// Whether nothing is under way or ready to start.
    pub fn is_idle(&self) -> bool {
        self.round.is_none()
            && self.surveys.is_empty()
            && self.queue.len() == 0
            && self.jobs.is_empty()
    }

    pub fn skip(&mut self, skipped: Skipped) {
        let old = self.skipped.insert(skipped.path.clone(), skipped.reason.clone());
        if old.as_ref() != Some(&skipped.reason) {
            self.emit(Event::Skipped(skipped));
        }
    }

    pub fn emit(&mut self, event: Event) {
        self.subscribers.retain(|subscriber| subscriber.send(event.clone()).is_ok());
    }

    pub fn status(&self, progress: Progress) -> FolderStatus {
        let unsaved = || self.unsaved.iter().flat_map(|(_, items)| items).map(|item| &item.path);
        let unsaved = || unsaved().filter(|path| !self.queued.contains(*path));
        let pending = self.queue.len() + self.outage.paths.len() + self.restless.paths.len();
        let watching = self.watch_failure.iter().map(|cause| {
            format!("The folder cannot be watched ({cause}), so changes are noticed more slowly.")
        });
        let skipped = |(path, reason): (&String, &SkipReason)| Skipped {
            path: path.clone(),
            reason: reason.clone(),
        };
        FolderStatus {
            files: self.holdings.files,
            queued: (self.queued.len() + unsaved().count()) as u64,
            queued_paths: self
                .queued
                .iter()
                .chain(unsaved())
                .take(LISTED_PATHS_MAX)
                .cloned()
                .collect(),
            fetching: pending.saturating_sub(self.queued.len()) as u64
                + self.only_looked.unwrap_or(0),
            scanning: self.paused.is_none()
                && (!self.surveys.is_empty()
                    || self.round == Some(true)
                    || self.touches.deadline.is_some()
                    || self.drivers > 0 && self.only_looked.is_some()),
            held_deletions: match self.only_looked {
                Some(_) => self.vanished.files_to_hold(),
                None => self.vanished.held_files(),
            },
            conflicts: self.holdings.conflicts(),
            skipped: self.skipped.iter().map(skipped).collect(),
            paused: self.paused.as_ref().map(|(reason, _)| reason.clone()),
            warnings: self.failure.iter().map(Error::to_string).chain(watching).collect(),
            progress,
        }
    }

    fn is_concerned_with(&self, path: &DocPath) -> bool {
        self.selection.contains(path) || self.holdings.concern(path) || self.queue.is_claimed(path)
    }

    fn note(&mut self, Edit { path, old, new }: &Edit) {
        let records = [old, new];
        let stamps = records.iter().filter_map(|record| Some(record.as_ref()?.file?.stamp));
        self.untallied.extend(stamps.map(|stamp| tally::fingerprint(path, &stamp)));
        if let Some(old) = old {
            self.holdings.remove(path, old);
            if new.as_ref().is_none_or(|new| new.version != old.version) {
                self.holdings.revived.remove(path);
            }
        }
        let Some(new) = new else { return };
        self.holdings.add(path, new, &self.selection);
        if let Some(origin) = new.conflict_of.clone().filter(|_| old.is_none()) {
            // News names only the origin, so any that came while the copy was fetched missed it.
            self.queue.mark([path.clone()]);
            let kind = ConflictKind::CopyOf(origin);
            self.emit(Event::Conflict(Conflict { path: path.clone(), kind }));
        }
    }
}

impl SkipReason {
    /// Whether the cause can go away with no change at the path, which the watcher would see.
    fn may_pass(&self) -> bool {
        use SkipReason::{DiskFull, Failed, InTheWay, Missing, NameClash};
        matches!(self, DiskFull | Failed(_) | InTheWay | Missing | NameClash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_of_a_file_being_fetched_is_not_left_to_a_survey() {
        let (mut state, path) = (State::new(Selection::all(), Vec::new()), "a".parse().unwrap());
        assert!(state.queue.claim(&path));
        state.surveys.insert(None);
        state.hear(false, &[], std::slice::from_ref(&path));
        state.queue.release([&path]);
        assert_eq!(state.queue.take(), [path]);
    }
}
