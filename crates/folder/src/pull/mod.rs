//! Making the disk show what the space shows.
//! This half fetches, and [`crate::placing`] changes the folder.

mod download;
mod models;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::{Entry, FileInfo, Revision, Source, VersionRef};
use cranny_format::{DocId, DocPath, document::Attributes};

pub use self::{
    download::run,
    models::{Fit, Model},
};
use crate::{
    Error, Folder, Result, SkipReason, WaitReason,
    disk::{Local, Stamp, Tree, Trouble},
    examine::{Case, ancestors},
    folder::Shared,
    job::Report,
    knots,
    limits::PROMPT_FILE_BYTES_MAX,
    plan::Step,
    transfers::{Load, Loan},
    vetting::{self, SETTINGS_BYTES_MAX},
};

/// How many files with the wanted bytes are looked at, to find one that is unchanged.
const TWINS_TRIED_MAX: usize = 4;

const PARTNER_MISSING: &str = "another file that changes places with it could not be fetched";
const PART_MISSING: &str = "another file of the same database could not be fetched";

/// A path to fetch, retouch, clear or set aside.
pub struct Incoming {
    pub case: Box<Case>,
    /// A file that is removed for it: an earlier version of its document, or one with the same bytes.
    pub moved_from: Option<Box<Case>>,
    /// Whether that very file is moved here, so that nothing is fetched.
    pub is_reused: bool,
    /// A local file that may hold some of the bytes.
    pub similar: Option<(DocPath, Stamp, VersionRef)>,
    pub loan: Arc<Loan>,
    /// Whether no other change has to be made with it.
    pub is_alone: bool,
}

impl Incoming {
    fn new(
        case: Box<Case>,
        moved_from: Option<Box<Case>>,
        is_reused: bool,
        similar: Option<(DocPath, Stamp, VersionRef)>,
    ) -> Self {
        let cases = moved_from.as_deref().into_iter().chain([&*case]);
        let is_fetch = case.step == Step::Fetch && !is_reused && case.database.is_none();
        let loan = Loan::of(cases.flat_map(Case::with_logs), is_fetch.then_some(&*case));
        Self { case, moved_from, is_reused, similar, loan, is_alone: false }
    }

    /// A change to one of its paths, which is lent with the others.
    pub fn beside(&self, case: Box<Case>) -> Self {
        Self {
            case,
            moved_from: None,
            is_reused: false,
            similar: None,
            loan: self.loan.clone(),
            is_alone: false,
        }
    }

    /// The paths that it changes.
    pub fn paths(&self) -> impl Iterator<Item = DocPath> {
        let cases = std::iter::once(&self.case).chain(&self.moved_from);
        cases.flat_map(|case| case.with_logs()).map(|case| case.path.clone())
    }

    /// The time and permissions that its file gets.
    pub fn attributes(&self, file: FileInfo) -> Attributes {
        arriving(&self.case.path, file, self.moved_from.as_ref().unwrap_or(&self.case))
    }

    /// The bytes to write.
    pub fn size(&self) -> u64 {
        self.download().and_then(|entry| entry.file).map_or(0, |file| file.size)
    }

    /// What it fetches, if that is worth waiting for, and whether it could wait.
    pub fn load(&self) -> Option<(&DocPath, Load, bool)> {
        let file = self.download()?.file.filter(|file| file.size > PROMPT_FILE_BYTES_MAX)?;
        let Case { path, facts, database, .. } = &*self.case;
        let is_new = self.similar.is_none() && facts.record.is_none() && database.is_none();
        Some((path, Load::Down(file.hash), is_new))
    }

    /// Has its bytes copied from any file in the folder that has just those.
    pub fn find_twin(&mut self, shared: &Shared, tree: &Tree) -> Result<()> {
        let Some(file) = self.download().and_then(|entry| entry.file) else { return Ok(()) };
        let paths = {
            let holdings = &shared.state.lock().holdings;
            Vec::from_iter(holdings.with_hash(file.hash).take(TWINS_TRIED_MAX).cloned())
        };
        // One that the job itself holds is sure to stay until it has been read.
        let own =
            self.similar.as_ref().map(|(path, ..)| path.clone()).filter(|_| !paths.is_empty());
        for path in own.into_iter().chain(paths) {
            if let Some(record) = shared.index.record(&path)?
                && let Some(copy) = record.file.filter(|copy| copy.info.hash == file.hash)
                && let Local::File(stamp) = tree.look(&path)
                && stamp.is_unwritten_since(&copy.stamp)
            {
                self.similar = Some((path, stamp, record.version));
                break;
            }
        }
        Ok(())
    }

    /// Whether its bytes must be borrowed. If the database fails, so does the fetch.
    pub fn needs_loan(&self, shared: &Shared) -> bool {
        self.download().is_some_and(|entry| shared.space.needs_loan(entry.version) == Ok(true))
    }

    /// The version that it brings to its path.
    fn brings(&self) -> Option<VersionRef> {
        let entry = self.case.facts.entry.as_ref().filter(|_| self.case.step == Step::Fetch);
        entry.map(|entry| entry.version)
    }

    /// The version that has to leave its path for that.
    fn displaces(&self) -> Option<VersionRef> {
        self.brings().and(self.case.facts.record.as_ref()).map(|record| record.version)
    }

    fn download(&self) -> Option<&Entry> {
        let needed = self.case.step == Step::Fetch && !self.is_reused;
        self.case.facts.entry.as_ref().filter(|entry| needed && entry.file.is_some())
    }

    /// Reports that it was not made. The file that it would have removed waits for it.
    pub fn fail(&self, shared: &Shared, trouble: Trouble, report: &mut Report) {
        report.troubles.push((self.case.path.clone(), trouble));
        if let Some((from, record)) =
            self.moved_from.as_ref().and_then(|it| Some((&it.path, it.facts.record.as_ref()?)))
        {
            let doc = self.brings().unwrap_or(record.version).doc;
            shared.state.lock().arrivals.postpone(from.clone(), doc, false);
            report.troubles.push((from.clone(), WaitReason::Replacement.into()));
        }
    }

    /// The case whose local copy goes away.
    pub fn removal(&self) -> Option<&Case> {
        let removes = matches!(self.case.step, Step::Remove | Step::Evict);
        if removes { Some(&self.case) } else { self.moved_from.as_deref() }
    }
}

/// The time and permissions of a file that comes to a path, and follows the one in another case.
fn arriving(path: &DocPath, file: FileInfo, follows: &Case) -> Attributes {
    let same = follows.facts.known().filter(|it| it.hash == Some(file.hash));
    let own = same.map_or(0, |it| it.stamp.mode);
    vetting::moved_attributes(&follows.path, own, path, file.attributes)
}

/// Pairs each fetch with the removal that depends on it, and finds local bytes for it.
#[allow(clippy::vec_box)]
pub fn pair_up(tree: &Tree, cases: Vec<Box<Case>>) -> Vec<Incoming> {
    let local = |case: &Case| {
        let record = case.facts.record.as_ref().filter(|_| !case.facts.remnant)?;
        Some((record.file?.info.hash, (case.path.clone(), case.facts.stamp()?, record.version)))
    };
    let (removals, others): (Vec<_>, Vec<_>) =
        cases.into_iter().partition(|case| case.step == Step::Remove && local(case).is_some());
    let replaced: HashMap<_, _> = others.iter().filter_map(|case| local(case)).collect();
    let (mut by_doc, mut by_hash) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for (at, (hash, (.., version))) in removals.iter().filter_map(|case| local(case)).enumerate() {
        by_doc.entry(version.doc).or_default().push(at);
        by_hash.entry(hash).or_default().push(at);
    }
    let wanted = |case: &Case| {
        let entry = case.facts.entry.as_ref().filter(|_| case.step == Step::Fetch)?;
        Some((entry.version.doc, entry.file?))
    };
    let mut by_path: HashMap<_, _> =
        removals.iter().enumerate().map(|(at, case)| (case.path.clone(), vec![at])).collect();
    let mut spare = Vec::from_iter(removals.into_iter().map(Some));
    let mut take = |among: Option<&mut Vec<usize>>| {
        let among = among?;
        std::iter::from_fn(|| among.pop()).find_map(|at| spare[at].take())
    };
    // A document's own file comes first, whatever others have its bytes.
    let held =
        Vec::from_iter(others.iter().map(|it| take(by_path.get_mut(&it.holder.as_ref()?.0))));
    let own = others.iter().zip(held);
    let own =
        Vec::from_iter(own.map(|(it, held)| held.or_else(|| take(by_doc.get_mut(&wanted(it)?.0)))));
    let mut all = Vec::new();
    for (case, own) in others.into_iter().zip(own) {
        let file = wanted(&case).map(|(_, file)| file);
        let moved_from = own.or_else(|| take(by_hash.get_mut(&file?.hash)));
        let old = moved_from.as_deref().and_then(local);
        let is_reused = file.zip(old.as_ref()).is_some_and(|(file, (hash, (from, stamp, _)))| {
            // It arrives with its own permissions. A kill could leave it so, and no version has those.
            let vetted = |to, saved| vetting::moved_attributes(from, stamp.mode, to, saved).mode;
            let mode = vetted(&case.path, file.attributes);
            let copy = moved_from.as_ref().and_then(|it| it.facts.copy());
            copy.is_some_and(|it| vetted(from, it.info.attributes) == mode)
                && file.hash == *hash
                && stamp.mode & !(mode | 0o600) == 0
                && vetting::may_move(from, &case.path)
        });
        let same = file.and_then(|file| replaced.get(&file.hash)).cloned();
        let similar = same.or_else(|| old.or_else(|| local(&case)).map(|(_, old)| old));
        all.push(Incoming::new(case, moved_from, is_reused, similar));
    }
    // Only a file that is written anew can be fitted out of everyone's sight.
    for (replaced, one) in models::replaced(&all).into_iter().zip(&mut all) {
        one.is_reused = one.is_reused && !replaced.is_some_and(|it| tree.has_settings(&it.path));
    }
    all.extend(spare.into_iter().flatten().map(|case| Incoming::new(case, None, false, None)));
    all
}

/// Sorts out what has to change in one job: a database's files, the paths between which a document
/// passes, and a file and a folder of which one is in the other's way.
pub fn tie(tree: &Tree, all: Vec<Incoming>) -> Vec<Vec<Incoming>> {
    let mut leaving = HashMap::<DocId, Vec<_>>::new();
    for (version, one) in all.iter().filter_map(|one| Some((one.displaces()?, one))) {
        leaving.entry(version.doc).or_default().push(one.case.path.clone());
    }
    let is_file = |case: &&Case| {
        case.facts.stamp().is_some() || case.facts.entry.iter().any(|it| it.file.is_some())
    };
    let cases =
        all.iter().flat_map(|one| one.moved_from.as_deref().into_iter().chain([&*one.case]));
    let files: HashSet<_> = cases.filter(is_file).map(|case| case.path.clone()).collect();
    knots::tie(all, |one| {
        let above = one.paths().flat_map(|path| ancestors(&path)).filter(|it| files.contains(it));
        let passed = one.brings().and_then(|version| leaving.get(&version.doc));
        let passed = passed.into_iter().flatten().cloned();
        let holder = one.case.holder.as_ref().map(|(path, _)| path.clone());
        one.paths()
            .chain(above)
            .chain(passed)
            .chain(one.case.main().cloned())
            .chain(holder)
            .chain(one.respells(tree).map(|(old, _)| old))
            .collect()
    })
}

/// The changes that failed, and so keep others from being made.
#[derive(Default)]
struct Stuck {
    /// The versions that stay at their paths. Of one that showed under two names, as when it becomes
    /// a conflict copy, deleting either would delete both.
    staying: HashMap<VersionRef, Failed>,
    /// The documents that do not arrive, and so must not be replaced where they are.
    missing: HashMap<DocId, Failed>,
    /// The main files of the databases that would be incomplete.
    databases: HashMap<DocPath, Failed>,
}

/// Why a change is not made.
#[derive(Clone)]
enum Failed {
    Job(Error),
    Path(Trouble),
}

impl Stuck {
    fn add(&mut self, shared: &Shared, change: &Incoming, failed: Failed, report: &mut Report) {
        self.staying.extend(change.displaces().map(|version| (version, failed.clone())));
        self.missing.extend(change.brings().map(|version| (version.doc, failed.clone())));
        self.databases.entry(database(&change.case)).or_insert(failed.clone());
        match failed {
            Failed::Job(error) => report.fail(change.paths(), error),
            Failed::Path(trouble) => change.fail(shared, trouble, report),
        }
    }

    /// Why a change that could be made by itself has to wait.
    fn stops(&self, change: &Incoming) -> Option<Failed> {
        let (brings, displaces) = (change.brings(), change.displaces());
        // A newer version of the same document replaces it for good.
        let passed = displaces
            .filter(|old| brings.is_some_and(|new| new.doc != old.doc) || change.case.has_rivals);
        let cause = brings.and_then(|version| self.staying.get(&version));
        match cause.or_else(|| self.missing.get(&passed?.doc)) {
            Some(Failed::Path(Trouble::Skip(_))) => {
                Some(Failed::Path(SkipReason::Failed(PARTNER_MISSING.into()).into()))
            }
            Some(failed) => Some(failed.clone()),
            None => self.databases.get(&database(&change.case)).map(|failed| match failed {
                Failed::Path(Trouble::Skip(_)) => {
                    Failed::Path(SkipReason::Failed(PART_MISSING.into()).into())
                }
                failed => failed.clone(),
            }),
        }
    }
}

fn database(case: &Case) -> DocPath {
    case.main().unwrap_or(&case.path).clone()
}

/// Whether a finished download runs nothing by itself, or the user has asked for it all the same.
fn may_arrive(shared: &Shared, tree: &Tree, case: &Case, download: &dyn Source) -> bool {
    let is_accepted = |entry: &Entry| shared.state.lock().accepted.contains(&entry.version);
    if !vetting::may_be_settings(&case.path) || case.facts.entry.as_ref().is_some_and(is_accepted) {
        return true;
    }
    let old = case.facts.stamp().map(|stamp| tree.head(&case.path, &stamp, SETTINGS_BYTES_MAX));
    let mut new = vec![0; download.size().min(SETTINGS_BYTES_MAX) as usize];
    download.size() <= SETTINGS_BYTES_MAX
        && download.read_at(0, &mut new).and(download.finish()).is_ok()
        && vetting::are_harmless(&case.path, &new, &old.unwrap_or_default())
}

/// Notes what failed and what no longer does, for a later run that only looks.
fn remember_failures(shared: &Shared, wanted: Vec<(DocPath, Option<VersionRef>)>, done: &Report) {
    let failures = done.troubles.iter().filter_map(|(path, trouble)| match trouble {
        Trouble::Skip(reason) => Some((path, reason)),
        _ => None,
    });
    let failures: HashMap<_, _> = failures.collect();
    let mut changes = Vec::new();
    let mut state = shared.state.lock();
    for (path, version) in wanted {
        let now = version.zip(failures.get(&path).map(|reason| (*reason).clone()));
        let before = match now.clone() {
            Some(failure) => state.failures.insert(path.clone(), failure),
            None => state.failures.remove(&path),
        };
        changes.extend((before != now).then_some((path, now)));
    }
    drop(state);
    if !changes.is_empty() {
        // On a full disk this fails too, and a look then finds that for itself.
        let _ = shared.index.set_failures(&changes);
    }
}

impl Folder {
    /// Removes what has arrived of files that are deleted or ignored, are here by now, or cannot fit.
    /// It may block.
    pub fn discard_outdated_downloads(&self) -> Result<()> {
        self.0.discard_outdated_downloads()
    }
}

impl Shared {
    fn discard_outdated_downloads(&self) -> Result<()> {
        let ignores = self.state.lock().ignores.clone();
        self.discard_partials(|path| !ignores.covers(path.as_str(), false))
    }

    /// Removes the interrupted downloads, but for those that can still come at paths that `is_kept`.
    pub fn discard_partials(&self, is_kept: impl Fn(&DocPath) -> bool) -> Result<()> {
        let (tree, _alone) = (self.open_tree()?, self.discarding.lock());
        let is_to_come = |revision: &Revision| {
            let is_here = |path| {
                self.index
                    .record(path)
                    .is_ok_and(|it| it.is_some_and(|it| it.version == revision.version))
            };
            revision.live
                && revision.path.as_ref().is_some_and(|path| is_kept(path) && !is_here(path))
                && revision
                    .file
                    .is_some_and(|file| self.fits(&tree, revision.version, file.size, tree.room()))
        };
        let is_wanted = |doc| self.space.history(doc).is_ok_and(|all| all.iter().any(is_to_come));
        tree.discard_partials(is_wanted).map_err(|trouble| self.disk_error(trouble))
    }

    /// Whether the rest of a version's download fits in so much room, if that is known.
    pub fn fits(&self, tree: &Tree, version: VersionRef, size: u64, room: Option<u64>) -> bool {
        let blank = || self.space.blank_size(version).unwrap_or(0);
        room.is_none_or(|room| size <= room || tree.room_for(version.doc, size, blank()) <= room)
    }

    /// The error for a failure that concerns the whole folder.
    pub fn disk_error(&self, trouble: Trouble) -> Error {
        Error::io(&self.root, trouble)
    }
}
