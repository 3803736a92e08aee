//! What a folder keeps in memory, and how news and finished work change it.
//!
//! Nothing here does I/O or calls the space, so the lock around it is never held for long.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use cranny_engine::VersionRef;
use cranny_format::{DocId, DocPath, VersionId};
use tokio::sync::mpsc::UnboundedSender;

use crate::{
    Conflict, ConflictKind, Error, Event, Item, Selection, SkipReason, Skipped, WaitReason,
    adoption::Adoption,
    backup::Sighted,
    cautions::Cautions,
    contests::Contests,
    disk::{Displaced, Identity, Tree, Trouble},
    disputes::Merges,
    examine::Case,
    filling::Filling,
    hindsight::Hindsight,
    holdings::Holdings,
    ignores::{Ignores, Lingering},
    index::{Edit, Failure},
    job::{Hashed, Report},
    limits::{CLAIMED_PATHS_MAX, DISPLACED_KEPT, URGENT_PATHS_MAX},
    losses::NoLostCopy,
    overwrites::Overwrites,
    plan::Wish,
    policy::Brake,
    queue::{Queue, Retry, Touches},
    rereading::Rereading,
    routine::Routine,
    shuffles::Shuffles,
    succession::Arrivals,
    tally::{self, Fingerprint},
    transfers::{Transfers, stragglers},
    vanished::Vanished,
};

/// The longest wait before another try in an outage, well inside the promise of delivery.
const OUTAGE_WAIT_MAX: Duration = Duration::from_secs(4);

/// The longest wait before another try at a file that keeps changing.
const RESTLESS_WAIT_MAX: Duration = Duration::from_secs(4);

/// The longest wait before another try at a skipped file, which may cost a download.
const SKIPPED_WAIT_MAX: Duration = Duration::from_secs(30);

/// The longest wait before another look at a file that a program has open. It costs no request.
const PATIENT_WAIT_MAX: Duration = Duration::from_secs(2);

/// Whether a command depends on the work at a path.
pub type Need<'a> = dyn Fn(&State, &DocPath) -> bool + Sync + 'a;

/// A folder's working state.
pub struct State {
    pub selection: Arc<Selection>,
    pub ignores: Arc<Ignores>,
    pub lingering: Arc<Lingering>,
    /// When some of those rules may stop counting, unless that survey has been asked for.
    pub rules_due: Option<Duration>,
    pub filling: Filling,
    pub holdings: Holdings,
    pub no_lost_copy: NoLostCopy,
    /// Whether the holdings have been read from the index.
    pub loaded: bool,

    /// Subtrees to survey. `None` is the whole folder, together with the space.
    pub surveys: BTreeSet<Option<DocPath>>,
    /// Whether to survey the whole disk, and not the space.
    pub looks_again: bool,
    pub routine: Routine,
    /// Whether something new has left its path before it could be examined, since the last such survey.
    pub has_lost_track: bool,
    /// Whether changes are saved as they happen, and not when their user asks.
    pub is_watching: bool,
    pub touches: Touches,
    pub queue: Queue,
    pub vanished: Vanished,
    /// When recorded files were first missed, by the wall clock, until their paths are settled.
    pub missed: HashMap<DocPath, Duration>,
    pub hindsight: Hindsight,
    pub cautions: Cautions,
    pub shuffles: Shuffles,
    pub overwrites: Overwrites,
    /// The brakes as the index has them.
    pub stored_brakes: [Brake; 2],
    pub arrivals: Arrivals,
    /// The saves that wait for their repository's objects.
    pub behind_objects: BTreeSet<DocPath>,
    /// For each file that is still in work, the paths that need a folder in its place, or its version.
    pub obstructed: BTreeMap<DocPath, BTreeSet<DocPath>>,
    /// The folders in which each intent is changing names, and which it may leave empty for a moment.
    pub unsettled_folders: HashMap<u64, BTreeSet<DocPath>>,
    pub adoption: Adoption,
    /// Whether the folder has turned out to be a copy, and is to be adopted once no job runs.
    pub is_replaced: bool,
    /// Whether this run has made the index fit a disk that may be a backup.
    pub is_mended: bool,
    pub sighted: Sighted,
    /// The tally that an earlier enrolment left in the folder.
    pub former: HashSet<Fingerprint>,
    pub wishes: HashMap<DocPath, Wish>,
    /// Versions that could run a program, and that the user has asked for since being told so.
    pub accepted: HashSet<VersionRef>,
    /// What jobs have made of files that a broken-off restore may have left.
    pub halves: HashMap<DocPath, crate::halves::Half>,
    /// Large files that jobs have hashed for the next round.
    pub hashes: HashMap<DocPath, Hashed>,
    /// Documents that may have concurrent versions, each with the versions that just arrived.
    pub disputed: BTreeMap<DocId, Vec<VersionId>>,
    pub merges: Merges,
    pub contests: Contests,
    /// Paths whose next own news tells nothing new.
    pub foreseen: HashSet<DocPath>,
    pub transfers: Transfers,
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
    pub patient: Retry,
    pub rereading: Rereading,

    /// Local changes that are not in the chain yet, each with whether a synced file was there.
    pub queued: BTreeMap<DocPath, bool>,
    /// Paths that a survey found to differ while a job had them. It may have been the job's doing.
    pub doubted: HashSet<DocPath>,
    /// Local changes that are in the chain up to a sequence, and not acknowledged.
    pub unsaved: VecDeque<(u64, Vec<Item>)>,
    /// Whether the chain may hold unacknowledged changes that are not among those.
    pub has_unlisted: bool,
    /// What the tally lacks. It is written only while nothing is unsaved.
    pub untallied: Vec<Fingerprint>,
    pub skipped: BTreeMap<String, SkipReason>,
    pub waiting: BTreeMap<DocPath, WaitReason>,
    /// What the index says of fetches that failed.
    pub failures: HashMap<DocPath, Failure>,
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
    /// Whether files may change with no word from the watcher: through another name, or from
    /// another computer.
    pub has_blind_spots: bool,
    /// When the latest full survey ended.
    pub surveyed_at: Duration,
    /// How long the latest full survey took.
    pub survey_time: Duration,
    pub subscribers: Vec<UnboundedSender<Event>>,
}

impl State {
    pub fn new(selection: Selection, stranded: Vec<u64>) -> Self {
        Self {
            selection: Arc::new(selection),
            ignores: Arc::default(),
            lingering: Arc::default(),
            rules_due: None,
            filling: Filling::default(),
            holdings: Holdings::default(),
            no_lost_copy: NoLostCopy::default(),
            loaded: false,
            surveys: [None].into(),
            looks_again: false,
            routine: Routine::default(),
            has_lost_track: false,
            is_watching: false,
            touches: Touches::default(),
            queue: Queue::default(),
            vanished: Vanished::default(),
            missed: HashMap::new(),
            hindsight: Hindsight::default(),
            cautions: Cautions::default(),
            shuffles: Shuffles::default(),
            overwrites: Overwrites::default(),
            stored_brakes: Default::default(),
            arrivals: Arrivals::default(),
            behind_objects: BTreeSet::new(),
            obstructed: BTreeMap::new(),
            unsettled_folders: HashMap::new(),
            adoption: Adoption::default(),
            is_replaced: false,
            is_mended: false,
            sighted: Sighted::new(),
            former: HashSet::new(),
            wishes: HashMap::new(),
            accepted: HashSet::new(),
            halves: HashMap::new(),
            hashes: HashMap::new(),
            disputed: BTreeMap::new(),
            merges: Merges::default(),
            contests: Contests::default(),
            foreseen: HashSet::new(),
            transfers: Transfers::default(),
            round: None,
            stranded,
            displaced: VecDeque::new(),
            drivers: 0,
            only_looked: None,
            outage: Retry::new(OUTAGE_WAIT_MAX),
            restless: Retry::new(RESTLESS_WAIT_MAX),
            troubled: Retry::new(SKIPPED_WAIT_MAX),
            patient: Retry::new(PATIENT_WAIT_MAX),
            rereading: Rereading::default(),
            queued: BTreeMap::new(),
            doubted: HashSet::new(),
            has_unlisted: true,
            waiting: BTreeMap::new(),
            failures: HashMap::new(),
            surveyed_at: Duration::ZERO,
            unsaved: VecDeque::new(),
            untallied: Vec::new(),
            skipped: BTreeMap::new(),
            failure: None,
            paused: None,
            identity: None,
            returns: 0,
            watch_failure: None,
            has_blind_spots: false,
            survey_time: Duration::ZERO,
            subscribers: Vec::new(),
        }
    }

    /// Forgets what was known of the folder's files, so that the next round reads the index afresh.
    /// No job may be under way.
    pub fn unload(&mut self) {
        (self.loaded, self.is_mended, self.no_lost_copy) = Default::default();
        (self.vanished, self.shuffles, self.overwrites) = Default::default();
        (self.stranded, self.untallied, self.missed) = Default::default();
    }

    /// Takes in accepted manifests, and says whether they concern this folder. News of a path that
    /// is neither followed nor held costs a few lookups in memory.
    pub fn hear(
        &mut self,
        own: bool,
        versions: &[VersionRef],
        paths: &[DocPath],
        now: Duration,
    ) -> bool {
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
            if !own && self.queued.contains_key(path) {
                self.contests.note(path, now);
            }
            let foreseen = own && self.foreseen.remove(path);
            // A survey cannot see a file that is being fetched and that the space no longer shows.
            let is_claimed = self.queue.is_claimed(path);
            if is_claimed && !foreseen && !self.queued.contains_key(path) {
                self.transfers.news.paths.insert(path.clone());
            }
            let surveyed = survey_follows && !is_claimed;
            if !foreseen && !surveyed && self.is_concerned_with(path) {
                marked.push(path.clone());
            }
        }
        let concerned = !marked.is_empty() || !self.disputed.is_empty();
        if marked.len() > URGENT_PATHS_MAX {
            self.transfers.news.stragglers.extend(stragglers::by_making(versions));
        }
        self.queue.mark(marked);
        concerned
    }

    /// Takes in what a round or a job did, and frees its paths.
    pub fn finish(&mut self, mut report: Report, now: Duration) {
        for doc in std::mem::take(&mut report.resolved) {
            let waited = self.merges.end(doc);
            match &mut report.failed {
                Some((paths, _)) => paths.extend(waited.paths),
                None => report.again.extend(waited.paths),
            }
            if waited.has_news {
                self.disputed.entry(doc).or_default();
            }
        }
        report.edits.iter().for_each(|edit| self.note(edit));
        if !report.settled.is_empty() || !report.troubles.is_empty() {
            report.again.extend(std::mem::take(&mut self.behind_objects));
        }

        for path in report.settled.iter().chain(report.edits.iter().map(|edit| &edit.path)) {
            self.vanished.remove(path);
            self.missed.remove(path);
            self.shuffles.settle(path);
        }
        for path in &report.settled {
            self.queued.remove(path);
            self.skipped.remove(path.as_str());
            self.waiting.remove(path);
            self.halves.remove(path);
            self.rereading.spent.extend(self.hashes.contains_key(path).then(|| path.clone()));
            self.rereading.under_way.remove(path);
            self.rereading.belied.remove(path);
            self.overwrites.settle(path);
            self.arrivals.end(path);
            self.transfers.news.restarted.remove(path);
            for retry in self.retries() {
                retry.paths.remove(path);
            }
        }
        if self.rereading.under_way.is_empty() {
            self.rereading.spent.drain().for_each(|path| _ = self.hashes.remove(&path));
        }
        let mut landed = BTreeSet::from_iter(self.transfers.cargo.land(&report.claimed));
        // A carrier that has failed waits for its next try, or it would go before its followers for ever.
        let stuck = report.troubles.iter().filter(|it| it.1 != Trouble::Changed).map(|it| &it.0);
        for path in stuck.chain(report.failed.iter().flat_map(|it| &it.0)) {
            landed.remove(path);
        }
        for (path, trouble) in report.troubles {
            self.vanished.note_trouble(&path);
            match trouble {
                Trouble::Changed => {
                    self.queued.entry(path.clone()).or_default();
                    self.restless.add([path], now);
                }
                Trouble::Wait(reason) => {
                    self.vanished.remove(&path);
                    self.skipped.remove(path.as_str());
                    match reason.is_unsaved() {
                        true => drop(self.queued.entry(path.clone()).or_default()),
                        false => drop(self.queued.remove(&path)),
                    }
                    self.waiting.insert(path.clone(), reason);
                    if reason.held_change().is_none() && reason != WaitReason::Replacement {
                        self.patient.add([path], now);
                    }
                }
                Trouble::Skip(reason) => {
                    self.waiting.remove(&path);
                    self.vanished.remove(&path);
                    self.queued.remove(&path);
                    self.skip(Skipped { path: path.to_string(), reason: reason.clone() });
                    if reason.is_failure() {
                        self.troubled.add([path], now);
                    } else {
                        self.arrivals.end(&path);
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
        if !report.claimed.is_empty() {
            self.vanished.reconsider();
        }
        self.queue.release(&report.claimed);
        if landed.iter().any(|path| self.queued.contains_key(path)) {
            // Only a survey sees that a file has left the record which it has just been given.
            self.surveys.extend(landed.iter().cloned().map(Some));
        }
        self.queue.hurry(landed);
        self.queue.mark(report.again);
        self.queue.put_back(report.later.into_iter().map(|(path, _)| path));
        self.queue.hurry(report.claimed.into_iter().filter(|path| self.doubted.contains(path)));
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
        for (file, paths) in std::mem::take(&mut self.obstructed) {
            match self.is_in_work(&file) {
                true => drop(self.obstructed.insert(file, paths)),
                false => self.queue.mark(paths),
            }
        }
        self.queue.mark(self.vanished.take_waiting());
        if self.queue.waiting() == 0 {
            self.queue.mark(self.arrivals.take_due());
        }
    }

    /// Notes that the stores acknowledged the chain up to a sequence.
    pub fn acknowledge(&mut self, saved: u64) {
        while let Some((_, items)) = self.unsaved.pop_front_if(|(sequence, _)| *sequence <= saved) {
            items.into_iter().for_each(|item| self.emit(Event::Saved(item)));
        }
    }

    /// Marks the failed paths whose wait is over, or with `None` all of them.
    pub fn retry(&mut self, now: Option<Duration>) {
        if now.is_none() {
            self.transfers.excuse();
        }
        let is_due = |deadline| now.is_none_or(|now| deadline <= now);
        let due =
            self.retries().map(|retry| retry.deadline.is_some_and(is_due).then(|| retry.take()));
        due.into_iter().flatten().for_each(|paths| self.queue.mark(paths));
    }

    /// Whether a path has an unsaved change, or is about to be looked at or worked on.
    pub fn is_in_work(&self, path: &DocPath) -> bool {
        self.queue.contains(path) || self.queued.contains_key(path)
    }

    /// Whether a survey is asked for, or runs beside the rounds.
    pub fn awaits_survey(&self) -> bool {
        !self.surveys.is_empty() || self.looks_again || !self.routine.is_over()
    }

    /// Whether nothing is under way or ready to start.
    pub fn is_idle(&self) -> bool {
        self.round.is_none()
            && !self.awaits_survey()
            && self.queue.len() == 0
            && self.transfers.is_empty()
    }

    /// Whether only long transfers are under way, which `run` will finish, and which no needed path waits for.
    pub fn only_transfers_others(&self, is_needed: &Need) -> bool {
        let is_listed = |path: &&DocPath| {
            self.vanished.held().contains(*path) || self.waiting.contains_key(*path)
        };
        let unsaved = self.queued.keys().filter(|it| !is_listed(it));
        let replaced = self.waiting.iter().filter(|it| *it.1 == WaitReason::Replacement);
        let pending = self.queue.claimed().chain(self.transfers.cargo.followers());
        let mut pending = pending.chain(unsaved).chain(replaced.map(|(path, _)| path));
        self.is_watching
            && self.drivers > 1
            && self.round.is_none()
            && !self.awaits_survey()
            && self.queue.waiting() == 0
            && self.transfers.are_heavy()
            && !pending.any(|path| is_needed(self, path))
    }

    /// Whether a job has a path, and it holds no change of this device's.
    pub fn is_fetching(&self, path: &DocPath) -> bool {
        self.transfers.loans.expected(path).is_some() && !self.queued.contains_key(path)
    }

    /// Whether the jobs are to end, and leave their work for later.
    pub fn is_halted(&self) -> bool {
        self.transfers.is_paused || self.is_replaced
    }

    /// Has the next full survey look for folders that are being filled, unless a watcher tells of those.
    pub fn begin_unwatched(&mut self) {
        self.filling.unwatched_at = (!self.is_watching).then(SystemTime::now);
    }

    /// Whether a pass has to outwait lingering rules.
    pub fn awaits_rules(&self) -> bool {
        self.rules_due.is_some() && self.lingering.has_deleted_file()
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

    /// Counts a path as a local change that is not in the chain yet.
    pub fn queue_change(&mut self, case: &Case) {
        self.queued.insert(case.path.clone(), case.facts.copy().is_some());
    }

    /// Whether a path may hold a change that is not counted as queued.
    pub fn has_doubts(&self) -> bool {
        self.doubted.iter().any(|path| !self.queued.contains_key(path))
    }

    /// Each list of paths that wait for another try.
    pub fn retries(&mut self) -> [&mut Retry; 4] {
        [&mut self.outage, &mut self.restless, &mut self.troubled, &mut self.patient]
    }

    /// Whether news of a path may change the folder.
    pub fn is_concerned_with(&self, path: &DocPath) -> bool {
        self.selection.contains(path) || self.holdings.concern(path) || self.queue.is_claimed(path)
    }

    fn note(&mut self, Edit { path, old, new }: &Edit) {
        self.routine.note_recorded(path);
        let records = [old, new];
        let stamps = records.iter().filter_map(|record| Some(record.as_ref()?.file?.stamp));
        self.untallied.extend(stamps.map(|stamp| tally::fingerprint(path, &stamp)));
        if let Some(old) = old {
            self.holdings.remove(path, old);
            self.shuffles.forget(old, new.as_ref());
            if new.is_none() {
                self.holdings.clashes.settle(path);
            }
            if new.as_ref().is_none_or(|new| new.conflict_of != old.conflict_of) {
                // Its version may have waited to take another name.
                self.queue.mark(old.conflict_of.clone());
            }
            if old.conflict_of.is_some() && new.is_none() {
                self.merges.forget_copy(path);
            }
            if new.as_ref().is_none_or(|new| new.version != old.version) {
                self.holdings.revived.remove(path);
            }
        }
        let Some(new) = new else { return };
        self.holdings.add(path, new, &self.selection);
        self.no_lost_copy.note(new);
        if let Some(origin) = new.conflict_of.clone().filter(|_| old.is_none()) {
            // News names only the origin, so any that came while the copy was fetched missed it.
            self.queue.mark([path.clone()]);
            let kind = ConflictKind::CopyOf(origin);
            self.emit(Event::Conflict(Conflict { path: path.clone(), kind }));
        }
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
        state.hear(false, &[], std::slice::from_ref(&path), Duration::ZERO);
        state.queue.release([&path]);
        assert_eq!(state.queue.take(), [path]);
    }
}
