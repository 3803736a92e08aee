//! Which paths wait for a look, and which belong to a job. Nothing here does I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    limits::{CLAIMED_PATHS_MAX, POSTPONE_MAX, QUIET, ROUND_PATHS_MAX, URGENT_PATHS_MAX},
    transfers::stragglers,
};

/// The paths that may need work.
#[derive(Default)]
pub struct Queue {
    urgent: BTreeSet<DocPath>,
    /// Recorded paths come before the rest, so that both ends of a rename meet.
    recorded: BTreeSet<DocPath>,
    backlog: BTreeSet<DocPath>,
    /// The paths that a round or job has, each with whether it was marked again since.
    claimed: BTreeMap<DocPath, bool>,
}

impl Queue {
    /// Asks for a look at some paths.
    pub fn mark(&mut self, paths: impl IntoIterator<Item = DocPath>) {
        match self.unclaimed(paths) {
            paths if paths.len() <= URGENT_PATHS_MAX => self.urgent.extend(paths),
            paths => self.add_batch(paths),
        }
    }

    /// Returns paths to the backlog, however few they are.
    pub fn put_back(&mut self, paths: impl IntoIterator<Item = DocPath>) {
        for path in self.unclaimed(paths) {
            self.urgent.remove(&path);
            self.backlog.insert(path);
        }
    }

    /// The paths that are a person's work, if the next round takes others too.
    pub fn fresh(&self) -> BTreeSet<DocPath> {
        let are_few = self.urgent.len() <= URGENT_PATHS_MAX && self.urgent.len() < self.waiting();
        if are_few { self.urgent.clone() } else { BTreeSet::new() }
    }

    fn add_batch(&mut self, mut paths: Vec<DocPath>) {
        paths.sort_unstable();
        let apart =
            if self.recorded.is_empty() { stragglers::by_place(&paths) } else { Vec::new() };
        self.backlog.extend(paths);
        self.hurry(apart);
    }

    /// Asks for a look at some recorded paths, and after those at some others.
    pub fn mark_in_order(&mut self, recorded: Vec<DocPath>, others: Vec<DocPath>) {
        if recorded.len() + others.len() <= URGENT_PATHS_MAX {
            return self.mark(recorded.into_iter().chain(others));
        }
        let (recorded, others) = (self.unclaimed(recorded), self.unclaimed(others));
        self.recorded.extend(recorded);
        self.add_batch(others);
    }

    /// Asks for another look at the claimed paths in a subtree.
    pub fn mark_claimed(&mut self, scope: Option<&DocPath>) {
        let prefix = scope.map_or("", DocPath::as_str);
        let from = self.claimed.range_mut::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        for (path, again) in from.take_while(|(path, _)| path.as_str().starts_with(prefix)) {
            *again |= scope.is_none_or(|scope| path.is_within(scope));
        }
    }

    /// Whether [`Self::take`] would give anything.
    pub fn is_ready(&self) -> bool {
        !self.urgent.is_empty() || self.waiting() > 0 && self.claimed.len() < CLAIMED_PATHS_MAX
    }

    /// Claims the paths for the next round.
    pub fn take(&mut self) -> Vec<DocPath> {
        let mut taken = Vec::new();
        while taken.len() < ROUND_PATHS_MAX && self.is_ready() {
            let lanes = [&mut self.urgent, &mut self.recorded, &mut self.backlog];
            let next = lanes.into_iter().find_map(BTreeSet::pop_first);
            taken.extend(next.filter(|path| self.claim(path)));
        }
        taken
    }

    /// Claims one path out of turn. If a job has it, it is marked instead.
    pub fn claim(&mut self, path: &DocPath) -> bool {
        if let Some(again) = self.claimed.get_mut(path) {
            *again = true;
            return false;
        }
        for lane in [&mut self.urgent, &mut self.recorded, &mut self.backlog] {
            lane.remove(path);
        }
        self.claimed.insert(path.clone(), false);
        true
    }

    /// Gives up claims.
    pub fn release<'a>(&mut self, paths: impl IntoIterator<Item = &'a DocPath>) {
        let again = paths.into_iter().filter(|path| self.claimed.remove(*path) == Some(true));
        let again: Vec<_> = again.cloned().collect();
        self.mark(again);
    }

    /// Puts these paths ahead of the backlog, however many they are.
    pub fn hurry(&mut self, paths: impl IntoIterator<Item = DocPath>) {
        for path in self.unclaimed(paths) {
            self.recorded.remove(&path);
            self.backlog.remove(&path);
            self.urgent.insert(path);
        }
    }

    pub fn claimed(&self) -> impl Iterator<Item = &DocPath> {
        self.claimed.keys()
    }

    pub fn is_claimed(&self, path: &DocPath) -> bool {
        self.claimed.contains_key(path)
    }

    /// Whether a path is marked or claimed.
    pub fn contains(&self, path: &DocPath) -> bool {
        let lanes = [&self.urgent, &self.recorded, &self.backlog];
        self.is_claimed(path) || lanes.iter().any(|lane| lane.contains(path))
    }

    /// How many paths are marked.
    pub fn waiting(&self) -> usize {
        self.urgent.len() + self.recorded.len() + self.backlog.len()
    }

    /// How many paths are marked or claimed.
    pub fn len(&self) -> usize {
        self.waiting() + self.claimed.len()
    }

    fn unclaimed(&mut self, paths: impl IntoIterator<Item = DocPath>) -> Vec<DocPath> {
        let is_free =
            |path: &DocPath| self.claimed.get_mut(path).map(|again| *again = true).is_none();
        paths.into_iter().filter(is_free).collect()
    }
}

/// Paths whose work failed, and when to try them again.
pub struct Retry {
    pub paths: BTreeSet<DocPath>,
    pub deadline: Option<Duration>,
    wait: Duration,
    wait_max: Duration,
}

impl Retry {
    const WAIT_MIN: Duration = Duration::from_millis(250);

    /// The wait doubles with each failure, up to `wait_max`.
    pub fn new(wait_max: Duration) -> Self {
        Self { paths: BTreeSet::new(), deadline: None, wait: Self::WAIT_MIN, wait_max }
    }

    pub fn add(&mut self, paths: impl IntoIterator<Item = DocPath>, now: Duration) {
        self.paths.extend(paths);
        if self.deadline.is_none() {
            self.deadline = Some(now + self.wait);
            self.wait = self.wait_max.min(self.wait * 2);
        }
    }

    /// Takes all the paths, whether or not their time has come.
    pub fn take(&mut self) -> BTreeSet<DocPath> {
        self.deadline = None;
        std::mem::take(&mut self.paths)
    }

    /// Shortens the wait again if nothing is failing.
    pub fn relax(&mut self) {
        if self.deadline.is_none() {
            self.wait = Self::WAIT_MIN;
        }
    }
}

/// Subtrees in which something happened, each waiting to be quiet.
#[derive(Default)]
pub struct Touches {
    /// When each was first and last touched.
    paths: BTreeMap<DocPath, (Duration, Duration)>,
    /// The other ends of each one's renames.
    renames: BTreeMap<DocPath, Vec<DocPath>>,
    pub deadline: Option<Duration>,
}

impl Touches {
    /// Has both ends of a rename come due together, even if one of them stays busy.
    pub fn tie(&mut self, from: DocPath, to: DocPath) {
        self.renames.entry(from.clone()).or_default().push(to.clone());
        self.renames.entry(to).or_default().push(from);
    }

    pub fn add(&mut self, path: DocPath, now: Duration) {
        self.paths.entry(path).or_insert((now, now)).1 = now;
        // Half as long again, so that both ends of a rename come due together.
        self.deadline.get_or_insert(now + QUIET * 3 / 2);
    }

    /// Takes those that are quiet, or have waited long enough.
    pub fn take_due(&mut self, now: Duration) -> Vec<DocPath> {
        let is_due =
            |(first, last): (Duration, Duration)| (last + QUIET).min(first + POSTPONE_MAX) <= now;
        let due = self.paths.extract_if(.., |_, times| is_due(*times)).map(|(path, _)| path);
        let (mut due, mut next): (Vec<_>, _) = (due.collect(), 0);
        while let Some(path) = due.get(next) {
            let tied = self.renames.remove(path).into_iter().flatten();
            due.extend(tied.inspect(|other| _ = self.paths.remove(other)));
            next += 1;
        }
        self.deadline = (!self.paths.is_empty()).then_some(now + QUIET);
        due
    }
}
