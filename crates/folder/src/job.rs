//! Units of work that run side by side, and what they report.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cranny_format::{DocId, DocPath};

use crate::{
    Error, Event, Item, Progress,
    disk::{Displaced, FileSource, Stamp, Tree, Trouble},
    folder::Shared,
    halves::Comparison,
    index::Edit,
    limits::{JOB_BYTES_MAX, SMALL_FILE_BYTES_MAX, URGENT_PATHS_MAX},
    loans::Loan,
    pull::{self, Incoming},
    push::{self, Outgoing},
    resolve,
    workers::offload,
};

/// How many light, middling and huge jobs may run at once in each direction. So a large transfer
/// never keeps a smaller one waiting, and saves that cannot finish keep no file from arriving.
const RUNNING_MAX: [usize; 3] = [8, 4, 4];

/// How many jobs share a round's merges. Each saves its part in few manifests.
pub const RESOLVERS_MAX: usize = RUNNING_MAX[0];

/// The jobs that share places.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Lane {
    is_incoming: bool,
    /// No change of the user's waits behind merges.
    is_resolving: bool,
    /// Which of [`RUNNING_MAX`] applies.
    weight: usize,
}

/// Work on paths that nothing else touches meanwhile.
pub struct Job {
    pub tree: Arc<Tree>,
    pub work: Work,
    pub claimed: Vec<DocPath>,
    /// The claims that a local change can take back.
    pub loans: Vec<Arc<Loan>>,
    /// The bytes to read or write.
    pub bytes: u64,
}

/// What a job does.
pub enum Work {
    Push(Vec<Outgoing>),
    Pull(Vec<Incoming>),
    /// Hashes a large file, so that the next round can plan for it.
    Hash(DocPath, Stamp),
    /// Finds out whether a file is what a broken-off restore has left.
    Compare(Comparison),
    /// Merges documents' concurrent versions, if they can be merged.
    Resolve(Vec<DocId>),
}

/// What a job or a round did.
#[derive(Default)]
pub struct Report {
    /// The paths that it gives back.
    pub claimed: Vec<DocPath>,
    /// Changes that are now in the index.
    pub edits: Vec<Edit>,
    pub events: Vec<Event>,
    /// Paths that need nothing more.
    pub settled: Vec<DocPath>,
    /// Paths to look at again now.
    pub again: Vec<DocPath>,
    pub troubles: Vec<(DocPath, Trouble)>,
    /// Paths to try again later, and why.
    pub failed: Option<(Vec<DocPath>, Error)>,
    /// Changes that wait for the chain to be acknowledged up to a sequence.
    pub unsaved: Option<(u64, Vec<Item>)>,
    /// The documents whose merges have ended.
    pub resolved: Vec<DocId>,
    pub stranded: Option<u64>,
    pub displaced: Option<(Arc<Tree>, Vec<Displaced>)>,
}

impl Work {
    /// The documents that it merges.
    pub fn merged(&self) -> Vec<DocId> {
        if let Self::Resolve(docs) = self { docs.clone() } else { Vec::new() }
    }
}

impl Report {
    /// Adds what a later stage of the same job did to the folder.
    pub fn absorb(&mut self, mut later: Self) {
        self.edits.append(&mut later.edits);
        self.events.append(&mut later.events);
        self.settled.append(&mut later.settled);
        self.again.append(&mut later.again);
        self.troubles.append(&mut later.troubles);
        later.failed.into_iter().for_each(|(paths, error)| self.fail(paths, error));
        self.stranded = self.stranded.or(later.stranded);
        if let Some((tree, files)) = later.displaced {
            self.displaced.get_or_insert((tree, Vec::new())).1.extend(files);
        }
    }

    /// Notes that some paths failed for a reason that is not their own.
    pub fn fail(&mut self, paths: impl IntoIterator<Item = DocPath>, error: Error) {
        let (all, latest) = self.failed.get_or_insert_with(|| (Vec::new(), error.clone()));
        all.extend(paths);
        if !latest.is_fatal() {
            *latest = error;
        }
    }
}

impl Job {
    #[boxed]
    pub async fn run(self, shared: &Arc<Shared>) -> Report {
        let Self { tree, work, mut claimed, loans, .. } = self;
        let resolved = work.merged();
        let done = match work {
            Work::Push(changes) => push::run(shared, tree, changes).await,
            Work::Pull(changes) => pull::run(shared, tree, changes).await,
            Work::Hash(path, stamp) => hash(shared, tree, path, stamp).await,
            Work::Compare(comparison) => comparison.run(shared, tree).await,
            Work::Resolve(docs) => resolve::run(shared, tree, docs).await,
        };
        let mut report = done.unwrap_or_else(|error| {
            let mut report = Report::default();
            report.fail(claimed.clone(), error);
            report
        });
        let mut state = shared.state.lock();
        loans.iter().for_each(|loan| state.loans.end(loan));
        let recalled = loans.iter().filter(|loan| loan.is_recalled());
        let recalled: HashSet<_> = recalled.flat_map(|loan| loan.paths()).collect();
        claimed.retain(|path| !recalled.contains(path));
        (report.claimed, report.resolved) = (claimed, resolved);
        report
    }

    pub fn lane(&self) -> Lane {
        let weight = match self.bytes {
            ..=SMALL_FILE_BYTES_MAX if self.claimed.len() <= URGENT_PATHS_MAX => 0,
            ..=JOB_BYTES_MAX => 1,
            _ => 2,
        };
        let is_resolving = matches!(self.work, Work::Resolve(_));
        Lane { is_incoming: matches!(self.work, Work::Pull(_)), is_resolving, weight }
    }

    /// How many files it transfers.
    pub fn files(&self) -> u64 {
        match &self.work {
            Work::Push(changes) => changes.len() as u64,
            Work::Pull(changes) => changes.len() as u64,
            Work::Hash(..) | Work::Compare(_) | Work::Resolve(_) => 0,
        }
    }
}

/// The jobs that wait for a place, and a count of those that run.
#[derive(Default)]
pub struct Jobs {
    ready: Vec<Job>,
    running: HashMap<Lane, usize>,
    progress: Progress,
}

impl Jobs {
    pub fn add(&mut self, job: Job, meter: &Meter) {
        if self.is_empty() {
            self.progress = Progress::default();
            meter.0.iter().for_each(|bytes| bytes.store(0, Relaxed));
        }
        self.progress.files_total += job.files();
        self.progress.bytes_total += job.bytes;
        self.ready.push(job);
    }

    /// Takes the oldest job that has a place.
    pub fn start(&mut self) -> Option<Job> {
        let has_place = |job: &Job| {
            self.running
                .get(&job.lane())
                .is_none_or(|count| *count < RUNNING_MAX[job.lane().weight])
        };
        let job = self.ready.remove(self.ready.iter().position(has_place)?);
        *self.running.entry(job.lane()).or_default() += 1;
        Some(job)
    }

    /// Frees the place of a job in this lane, with this many files.
    pub fn end(&mut self, lane: Lane, files: u64) {
        self.running.entry(lane).and_modify(|count| *count -= 1);
        self.progress.files_done += files;
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.running.values().all(|count| *count == 0)
    }

    pub fn progress(&self, meter: &Meter) -> Progress {
        let bytes = meter.0.as_ref().map_or(0, |bytes| bytes.load(Relaxed));
        let total = self.progress.bytes_total;
        Progress {
            bytes_done: if self.is_empty() { total } else { bytes.min(total) },
            ..self.progress
        }
    }
}

/// Counts bytes for the progress display. The default one counts nothing.
#[derive(Clone, Default)]
pub struct Meter(Option<Arc<AtomicU64>>);

impl Meter {
    pub fn counting() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn add(&self, bytes: usize) {
        if let Some(count) = &self.0 {
            count.fetch_add(bytes as u64, Relaxed);
        }
    }
}

async fn hash(
    shared: &Shared,
    tree: Arc<Tree>,
    path: DocPath,
    stamp: Stamp,
) -> crate::Result<Report> {
    let source = FileSource::new(tree, path.clone(), stamp, shared.meter.clone());
    let key = shared.space.content_key();
    Ok(match offload(&*shared.runtime, move || Ok(source.hash(&key))).await? {
        Ok(hash) => {
            shared.state.lock().hashes.insert(path.clone(), (stamp, hash));
            Report { again: vec![path], ..Report::default() }
        }
        Err(trouble) => Report { troubles: vec![(path, trouble)], ..Report::default() },
    })
}
