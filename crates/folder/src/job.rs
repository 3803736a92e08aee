//! Units of work that run side by side, and what they report.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cranny_format::{DocId, DocPath, Hash};

use crate::{
    Error, Event, Item,
    disk::{Displaced, FileSource, Stamp, Tree, Trouble},
    folder::Shared,
    halves::Comparison,
    index::Edit,
    pull::{self, Incoming},
    push::{self, Outgoing},
    resolve,
    transfers::{LIGHT_JOBS_MAX, Loan},
    workers::offload,
};

/// How many jobs share a round's merges. Each saves its part in few manifests.
pub const RESOLVERS_MAX: usize = LIGHT_JOBS_MAX;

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
    /// Files that it has left for a later job, with their sizes.
    pub later: Vec<(DocPath, u64)>,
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
    /// What gives back the `claimed` paths. If the work failed as a whole, it did for each.
    pub fn of(done: crate::Result<Self>, claimed: Vec<DocPath>) -> Self {
        let failed = |error| Self { failed: Some((claimed.clone(), error)), ..Self::default() };
        let report = done.unwrap_or_else(failed);
        Self { claimed, ..report }
    }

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
        let mut state = shared.state.lock();
        loans.iter().for_each(|loan| state.transfers.loans.end(loan));
        let closed = loans.iter().filter(|loan| loan.fate().is_some());
        let closed: HashSet<_> = closed.flat_map(|loan| loan.paths()).collect();
        claimed.retain(|path| !closed.contains(path));
        Report { resolved, ..Report::of(done, claimed) }
    }
}

/// Counts bytes for the progress display. The default one counts nothing.
#[derive(Clone, Default)]
pub struct Meter(Option<Arc<AtomicU64>>);

impl Meter {
    pub fn counting() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |bytes| bytes.load(Relaxed))
    }

    pub fn reset(&self) {
        self.0.iter().for_each(|bytes| bytes.store(0, Relaxed));
    }

    pub fn add(&self, bytes: usize) {
        if let Some(count) = &self.0 {
            count.fetch_add(bytes as u64, Relaxed);
        }
    }
}

/// What a job has made of a large file.
#[derive(Clone, Copy)]
pub struct Hashed {
    pub stamp: Stamp,
    pub hash: Hash,
    pub had_writer: bool,
}

async fn hash(
    shared: &Shared,
    tree: Arc<Tree>,
    path: DocPath,
    stamp: Stamp,
) -> crate::Result<Report> {
    let source = FileSource::new(tree.clone(), path.clone(), stamp, shared.meter.clone());
    let (key, place) = (shared.space.content_key(), path.clone());
    let read = move || {
        let had_writer = tree.is_being_written(&place);
        Ok(source.hash(&key).map(|hash| Hashed { stamp, hash, had_writer }))
    };
    Ok(match offload(&*shared.runtime, read).await? {
        Ok(hashed) => {
            shared.state.lock().hashes.insert(path.clone(), hashed);
            Report { again: vec![path], ..Report::default() }
        }
        Err(trouble) => Report { troubles: vec![(path, trouble)], ..Report::default() },
    })
}
