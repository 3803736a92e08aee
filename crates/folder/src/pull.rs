//! Making the disk show what the space shows.
//!
//! The order survives a power loss at any point: downloads are made durable in the staging
//! directory, the index notes what is about to happen, names change and are made durable, and only
//! then does the index say that it happened.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cranny_engine::{Entry, Fetch, Obstacle, Revision, Source, VersionRef};
use cranny_format::DocPath;

use crate::{
    Error, Event, Folder, Result, SkipReason, WaitReason,
    disk::{Displaced, FileSource, Local, Staged, Stamp, Tree, Trouble},
    examine::{Case, ancestors},
    folder::Shared,
    index::{Edit, Record},
    job::{Meter, Report},
    limits::SINGLE_FLUSHES_MAX,
    loans::Loan,
    plan::Step,
    vetting::{self, SETTINGS_BYTES_MAX},
    workers::{map_all, offload},
};

const PART_MISSING: &str = "another file of the same database could not be fetched";

/// A path to fetch, retouch, clear or set aside.
pub struct Incoming {
    pub case: Box<Case>,
    /// A file with the same bytes that is to be removed, and can be moved here instead.
    pub moved_from: Option<Box<Case>>,
    /// A local file that may hold some of the bytes.
    pub similar: Option<(DocPath, Stamp, VersionRef)>,
    pub loan: Arc<Loan>,
}

impl Incoming {
    pub fn new(
        case: Box<Case>,
        moved_from: Option<Box<Case>>,
        similar: Option<(DocPath, Stamp, VersionRef)>,
    ) -> Self {
        let loan = Loan::of(moved_from.as_deref().into_iter().chain([&*case]));
        Self { case, moved_from, similar, loan }
    }

    /// The paths that it changes.
    pub fn paths(&self) -> impl Iterator<Item = DocPath> {
        [Some(&self.case), self.moved_from.as_ref()].into_iter().flatten().map(|c| c.path.clone())
    }

    /// The bytes to write.
    pub fn size(&self) -> u64 {
        self.download().and_then(|entry| entry.file).map_or(0, |file| file.size)
    }

    /// Whether its bytes must be borrowed. If the database fails, so does the fetch.
    pub fn needs_loan(&self, shared: &Shared) -> bool {
        self.download().is_some_and(|entry| shared.space.needs_loan(entry.version) == Ok(true))
    }

    /// The version that it brings to its path.
    fn brings(&self) -> Option<VersionRef> {
        self.download().map(|entry| entry.version)
    }

    /// The version that has to leave its path for that.
    fn displaces(&self) -> Option<VersionRef> {
        self.download().and(self.case.facts.record.as_ref()).map(|record| record.version)
    }

    fn download(&self) -> Option<&Entry> {
        let needed = self.case.step == Step::Fetch && self.moved_from.is_none();
        self.case.facts.entry.as_ref().filter(|entry| needed && entry.file.is_some())
    }

    /// The case whose local copy goes away.
    fn removal(&self) -> Option<&Case> {
        let removes = matches!(self.case.step, Step::Remove | Step::Evict);
        if removes { Some(&self.case) } else { self.moved_from.as_deref() }
    }
}

/// The paths between which a version passes, as when it becomes a conflict copy. They change in one
/// job or not at all: of a version that showed under both names, deleting either would delete both.
pub fn handovers(all: &[Incoming]) -> HashSet<DocPath> {
    let leaving: HashMap<_, _> =
        all.iter().filter_map(|one| Some((one.displaces()?, &one.case.path))).collect();
    let pairs = all.iter().filter_map(|one| Some([leaving.get(&one.brings()?)?, &one.case.path]));
    pairs.flatten().cloned().collect()
}

/// Fetches and places files.
pub async fn run(shared: &Arc<Shared>, tree: Arc<Tree>, all: Vec<Incoming>) -> Result<Report> {
    let flush_singly = all.len() <= SINGLE_FLUSHES_MAX || !tree.can_flush_disk();
    let wanted = |change: &Incoming| Some(change.case.facts.entry.as_ref()?.version);
    let wanted: Vec<_> = all.iter().map(|one| (one.case.path.clone(), wanted(one))).collect();
    let (mut downloads, mut fetches, mut items) = (Vec::new(), Vec::new(), Vec::new());
    for change in all {
        let Some((version, Some(file))) = change.download().map(|e| (e.version, e.file)) else {
            items.push((change, None));
            continue;
        };
        let (old, have) = change.similar.clone().map(|(p, stamp, have)| ((p, stamp), have)).unzip();
        let old =
            old.map(|(path, stamp)| FileSource::new(tree.clone(), path, stamp, Meter::default()));
        let attributes = vetting::attributes(&change.case.path, file.attributes);
        let staged = Staged::new(tree.clone(), attributes, change.case.facts.stamp().as_ref());
        let staged = staged.of(version.doc, file.size).under(change.loan.clone());
        let staged = Arc::new(staged.with(flush_singly, old, shared.meter.clone()));
        fetches.push(Fetch { version, have, sink: staged.clone() });
        downloads.push((change, staged));
    }
    let results =
        if fetches.is_empty() { Vec::new() } else { shared.space.fetch_to_keep(fetches).await };

    let shared = shared.clone();
    offload(&*shared.runtime.clone(), move || {
        let mut report = Report::default();
        {
            let mut state = shared.state.lock();
            let changes =
                items.iter().map(|(one, _)| one).chain(downloads.iter().map(|(one, _)| one));
            changes.for_each(|change| state.loans.end(&change.loan));
        }
        let (mut incomplete, mut staying) = (HashSet::new(), HashMap::new());
        let database = |case: &Case| case.database.clone().unwrap_or_else(|| case.path.clone());
        for ((change, staged), result) in downloads.into_iter().zip(results) {
            let path = change.case.path.clone();
            if result.is_err() || change.loan.is_recalled() {
                incomplete.insert(database(&change.case));
            }
            match (result, staged.trouble()) {
                _ if change.loan.is_recalled() => {}
                (Ok(()), _) if !may_arrive(&shared, &tree, &change.case, &*staged) => {
                    report.troubles.push((path, SkipReason::WouldRun.into()));
                }
                (Ok(()), _) => items.push((change, Some(staged))),
                (Err(_), Some(trouble)) => report.troubles.push((path, trouble)),
                // This is no outage: saves, and files that need no lender, go on.
                (Err(error), _) if error == Obstacle::NoLender.error() => {
                    report.troubles.push((path, WaitReason::Lender.into()));
                }
                (Err(error), _) if error.is_transient() || error.is_fatal() => {
                    staying.extend(change.displaces().map(|version| (version, error.clone())));
                    report.fail([path], error.into());
                }
                (Err(cranny_engine::Error::Missing), _) => {
                    report.troubles.push((path, SkipReason::Missing.into()));
                }
                (Err(error), _) => {
                    report.troubles.push((path, SkipReason::Failed(error.to_string()).into()));
                }
            }
        }
        items.retain(|(change, _)| !change.loan.is_recalled());
        while let Some((at, error)) = items
            .iter()
            .enumerate()
            .find_map(|(at, (one, _))| Some((at, staying.remove(&one.brings()?)?)))
        {
            let (change, _) = items.remove(at);
            staying.extend(change.displaces().map(|version| (version, error.clone())));
            incomplete.insert(database(&change.case));
            report.fail(change.paths(), error.into());
        }
        for (change, _) in
            items.extract_if(.., |(one, _)| incomplete.contains(&database(&one.case)))
        {
            let trouble = Trouble::Skip(SkipReason::Failed(PART_MISSING.into()));
            report.troubles.extend(change.paths().map(|path| (path, trouble.clone())));
        }
        let paths: Vec<_> = items.iter().flat_map(|(change, _)| change.paths()).collect();
        let mut placing =
            Placing { shared: &shared, tree: &tree, flush_singly, report, gone: vec![] };
        if let Err(error) = placing.apply(items) {
            let report = &mut placing.report;
            (report.edits, report.events, report.settled) = Default::default();
            report.fail(paths, error);
        }
        let Placing { mut report, gone, .. } = placing;
        report.displaced = (!gone.is_empty()).then_some((tree, gone));
        remember_failures(&shared, wanted, &report);
        Ok(report)
    })
    .await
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

/// Ends an intent that its job could not, by looking at which of its changes reached the disk.
pub fn recover(shared: &Shared, tree: &Tree, intent: u64) -> Result<Vec<Edit>> {
    let mut edits = shared.index.intended(intent)?;
    edits.retain(|edit| {
        let holds = |record: &Record| match (tree.look(&edit.path), record.file) {
            (Local::File(stamp), Some(copy)) => stamp.is_same_file(&copy.stamp),
            (local, copy) => copy.is_none() && matches!(local, Local::Folder { .. }),
        };
        edit.new.as_ref().map_or_else(|| !edit.old.as_ref().is_some_and(holds), holds)
    });
    shared.record(tree, &edits, Some(intent))?;
    Ok(edits)
}

impl Folder {
    /// Removes what has arrived of files that are deleted, or are here by now. It may block.
    pub fn discard_outdated_downloads(&self) -> Result<()> {
        self.0.discard_partials(|_| true)
    }
}

impl Shared {
    /// Removes the interrupted downloads, but for those still to come at paths that `is_kept`.
    pub fn discard_partials(&self, is_kept: impl Fn(&DocPath) -> bool) -> Result<()> {
        let is_to_come = |revision: &Revision| {
            let is_here = |path| {
                self.index
                    .record(path)
                    .is_ok_and(|it| it.is_some_and(|it| it.version == revision.version))
            };
            revision.live
                && revision.path.as_ref().is_some_and(|path| is_kept(path) && !is_here(path))
        };
        let is_wanted = |doc| self.space.history(doc).is_ok_and(|all| all.iter().any(is_to_come));
        self.open_tree()?.discard_partials(is_wanted).map_err(|trouble| self.disk_error(trouble))
    }
}

/// The blocking half of a job.
struct Placing<'a> {
    shared: &'a Shared,
    tree: &'a Arc<Tree>,
    flush_singly: bool,
    report: Report,
    gone: Vec<Displaced>,
}

impl Placing<'_> {
    fn apply(&mut self, mut items: Vec<(Incoming, Option<Arc<Staged>>)>) -> Result<()> {
        let (shared, tree) = (self.shared, self.tree);
        if items.is_empty() {
            return Ok(());
        }
        if !self.flush_singly && items.iter().any(|(_, staged)| staged.is_some()) {
            tree.flush_disk().map_err(|trouble| shared.disk_error(trouble))?;
        }
        tree.forget_writers();
        let intent = shared.next_intent.fetch_add(1, Relaxed);
        shared.index.intend(intent, &self.intentions(&items))?;
        self.report.stranded = Some(intent);
        shared.grow_older(tree)?;

        // Removals come first, since a file may take the place of a folder or of another spelling.
        items.retain_mut(|(change, staged)| self.remove(change, staged));
        self.prune(&items);
        items.retain(|(change, _)| !matches!(change.case.step, Step::Remove | Step::Evict));
        let placed =
            map_all(&items, |(change, staged)| self.place(&change.case, staged.as_deref()));
        for ((change, _), placed) in items.iter().zip(placed) {
            self.note_placed(change, placed);
        }

        shared.record(tree, &self.report.edits, Some(intent))?;
        self.report.stranded = None;
        Ok(())
    }

    fn intentions(&self, items: &[(Incoming, Option<Arc<Staged>>)]) -> Vec<Edit> {
        let mut edits = Vec::new();
        for (change, staged) in items {
            edits.extend(change.removal().map(|case| case.edit(None)));
            if change.case.step == Step::Fetch {
                let moved = change.moved_from.as_ref().and_then(|case| case.facts.stamp());
                let stamp = staged.as_ref().and_then(|staged| staged.stamp()).or(moved);
                edits.push(change.case.edit(self.record(&change.case, stamp, false)));
            }
        }
        edits
    }

    /// Takes away what a change removes, and says whether the change can go on.
    fn remove(&mut self, change: &Incoming, staged: &mut Option<Arc<Staged>>) -> bool {
        let Some(case) = change.removal() else { return true };
        if let Some(stamp) = case.facts.stamp() {
            let arriving = change.case.facts.entry.as_ref().and_then(|entry| entry.file);
            match (self.tree.displace(&case.path, &stamp), arriving) {
                (Ok(file), Some(arriving)) if change.moved_from.is_some() => {
                    let attributes = vetting::attributes(&change.case.path, arriving.attributes);
                    *staged = Some(Staged::reuse(self.tree.clone(), file, attributes).into());
                }
                (Ok(file), _) => self.gone.push(file),
                (Err(trouble), _) => {
                    self.report.troubles.push((case.path.clone(), trouble));
                    self.report.again.extend(change.paths().filter(|path| *path != case.path));
                    return false;
                }
            }
        }
        self.report.edits.push(case.edit(None));
        self.report.events.push(Event::Removed(case.path.clone()));
        self.report.settled.push(case.path.clone());
        if case.step == Step::Remove && case.facts.entry.is_some() {
            self.report.again.push(case.path.clone());
        }
        true
    }

    /// Removes the folders that this job emptied and that have no document to keep them.
    fn prune(&self, items: &[(Incoming, Option<Arc<Staged>>)]) {
        let (mut folders, mut removed, mut needed) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for case in items.iter().filter_map(|(change, _)| change.removal()) {
            removed.extend(case.facts.stamp().is_none().then(|| case.path.clone()));
            folders.extend(ancestors(&case.path));
        }
        folders.extend(removed.iter().cloned());
        for (change, _) in items.iter().filter(|_| !folders.is_empty()) {
            if change.case.step == Step::Fetch {
                needed.extend(ancestors(&change.case.path));
            }
        }
        let selection = self.shared.state.lock().selection.clone();
        let is_kept = |folder: &DocPath| {
            let shown = || self.shared.space.entry(folder).ok().flatten();
            self.shared.index.record(folder).is_ok_and(|record| record.is_some())
                || selection.contains(folder) && shown().is_some_and(|entry| entry.file.is_none())
        };
        for folder in folders.iter().rev().filter(|folder| !needed.contains(*folder)) {
            if removed.contains(folder) || !is_kept(folder) {
                self.tree.remove_folder(folder);
            }
        }
    }

    /// Changes one path, and returns its new record and the file that was pushed out.
    fn place(&self, case: &Case, staged: Option<&Staged>) -> Result<Placed, Trouble> {
        let (path, old) = (&case.path, case.facts.stamp());
        let shown = case.facts.entry.as_ref().and_then(|entry| entry.file);
        Ok(match (&case.step, staged, old.zip(shown)) {
            (Step::SetAside, ..) => self.tree.set_aside(path).map(|()| (None, None))?,
            (Step::Retouch, _, Some((old, shown))) => {
                let attributes = vetting::attributes(path, shown.attributes);
                let stamp = self.tree.retouch(path, &old, attributes)?;
                // A write just before the new time was set would leave no trace in the stamp.
                (self.record(case, Some(stamp), false), None)
            }
            (_, Some(staged), _) => {
                let (stamp, displaced) = staged.place(path, old.as_ref())?;
                let written = staged.stamp().unwrap_or_default();
                let trusted = stamp.is_unwritten_since(&written);
                (self.record(case, Some(if trusted { stamp } else { written }), trusted), displaced)
            }
            _ => self.tree.make_folder(path).map(|()| (self.record(case, None, true), None))?,
        })
    }

    fn note_placed(&mut self, change: &Incoming, placed: Result<Placed, Trouble>) {
        let (report, path) = (&mut self.report, change.case.path.clone());
        let (record, displaced) = match placed {
            Ok(placed) => placed,
            Err(trouble) => return report.troubles.push((path, trouble)),
        };
        self.gone.extend(displaced);
        if let Some(record) = &record {
            let from = change.moved_from.as_ref().map(|case| case.path.clone());
            report.events.push(Event::Fetched(record.item(&path, from)));
            report.settled.push(path);
        } else {
            // Nobody may be watching, and the file that was set aside has to be listed.
            self.shared.state.lock().surveys.insert(path.parent());
            report.again.push(path);
        }
        report.edits.push(change.case.edit(record));
    }

    fn record(&self, case: &Case, stamp: Option<Stamp>, trusted: bool) -> Option<Record> {
        let entry = case.facts.entry.as_ref()?;
        Some(Record::of(entry, self.shared.device, stamp.unwrap_or_default(), trusted))
    }
}

type Placed = (Option<Record>, Option<Displaced>);

impl Shared {
    /// The error for a failure that concerns the whole folder.
    pub fn disk_error(&self, trouble: Trouble) -> Error {
        Error::io(&self.root, trouble)
    }
}
