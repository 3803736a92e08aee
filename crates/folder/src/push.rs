//! Saving local changes.

use std::{
    collections::HashMap,
    path::Path,
    pin::pin,
    sync::{Arc, OnceLock},
};

use cranny_engine::{Batch, Change, Outcome, Source, Target, Written};
use cranny_format::{DocPath, enrolment::Role};
use cranny_platform::directory::as_text;
use futures::future::{Either, select};

use crate::{
    Event, Item, Result, SkipReason,
    disk::{FileId, FileSource, Leeway, Local, Tree, Trouble},
    examine::Case,
    folder::Shared,
    index::{Edit, Index, LocalCopy, Record},
    job::Report,
    knots,
    limits::{CLAIMED_PATHS_MAX, PROMPT_FILE_BYTES_MAX},
    overruling::{OVERRULED, Planned},
    plan::Step,
    transfers::Load,
    turns::Purpose,
    workers::offload,
};

/// What is asked just before a manifest is signed.
pub type Confirm<'a> = dyn Fn() -> cranny_engine::Result<()> + Sync + 'a;

/// A path to save or to delete.
pub struct Outgoing {
    pub case: Box<Case>,
    /// Where the file vanished from, if it was moved.
    pub moved_from: Option<Box<Case>>,
    /// Whether the document that the path held is moved or deleted by another change of the job.
    pub is_newcomer: bool,
    /// The bond that it is saved with, if it is one of a database's several files.
    pub bond: Option<cranny_format::Bond>,
}

impl Outgoing {
    pub fn new(case: Box<Case>, moved_from: Option<Box<Case>>) -> Self {
        Self { case, moved_from, is_newcomer: false, bond: None }
    }

    /// The paths that it changes.
    pub fn paths(&self) -> impl Iterator<Item = DocPath> {
        self.cases().map(|case| case.path.clone())
    }

    /// The paths whose changes have to be saved with it, or not at all.
    pub fn ties(&self) -> Vec<DocPath> {
        self.paths().chain(self.case.main().cloned()).collect()
    }

    /// The bytes to read.
    pub fn size(&self) -> u64 {
        self.case.facts.stamp().filter(|_| !self.deletes()).map_or(0, |stamp| stamp.size)
    }

    /// What it sends, if that is worth waiting for, and whether it could wait.
    pub fn load(&self) -> Option<(&DocPath, Load, bool)> {
        let stamp = self.case.facts.stamp().filter(|_| self.size() > PROMPT_FILE_BYTES_MAX)?;
        Some((&self.case.path, Load::Up(stamp.id()), self.is_plain()))
    }

    /// Whether a later round would plan the same from its path alone.
    fn is_plain(&self) -> bool {
        self.moved_from.is_none() && !self.is_newcomer && self.case.database.is_none()
    }

    fn deletes(&self) -> bool {
        self.case.step == Step::Vanish
    }

    pub fn cases(&self) -> impl Iterator<Item = &Case> {
        std::iter::once(&*self.case).chain(self.moved_from.as_deref())
    }

    fn change(&self, tree: &Tree, source: Option<Arc<FileSource>>) -> Change {
        // Unless it is a newcomer, a file that is moved over another continues that one's document.
        let base = self.cases().skip(self.is_newcomer.into()).filter_map(Case::base);
        let before = &self.moved_from.as_ref().unwrap_or(&self.case).facts;
        let path = self.case.path.clone();
        let target = match source.zip(self.case.facts.stamp()) {
            _ if self.deletes() => Target::Deleted,
            None => Target::Folder(path),
            Some((source, stamp)) => {
                let mut attributes = stamp.attributes();
                attributes.bond = self.bond;
                // A disk that keeps no permissions must not wipe them for everyone.
                let is_as_before =
                    |copy: &&LocalCopy| copy.stamp.mode == stamp.mode || !tree.keeps_modes();
                if let Some(copy) = before.copy().filter(is_as_before) {
                    attributes.mode = copy.info.attributes.mode;
                }
                Target::File { path, attributes, source }
            }
        };
        Change { base: base.flatten().collect(), target }
    }

    fn edits(&self, written: &Written) -> impl Iterator<Item = Edit> {
        let trusted = self.case.trusted;
        let file = written.file.zip(self.case.facts.stamp());
        let mut new = (!self.deletes()).then(|| Record {
            version: written.version,
            twins: Vec::new(),
            conflict_of: None,
            mine: true,
            file: file.map(|(info, stamp)| LocalCopy { info, stamp, trusted }),
        });
        self.cases().map(move |case| case.edit(new.take()))
    }

    fn item(&self, written: &Written) -> Item {
        Item {
            path: self.case.path.clone(),
            version: written.version,
            file: written.file,
            deleted: self.deletes(),
            renamed_from: self.moved_from.as_ref().map(|case| case.path.clone()),
        }
    }

    /// Whether its paths will show just what it writes, so that they need no second look.
    fn is_uncontested(&self) -> bool {
        self.cases().all(|case| {
            let agreed = match (&case.facts.record, &case.facts.entry) {
                (Some(record), Some(entry)) => record.matches(entry) && entry.conflict_of.is_none(),
                (record, entry) => record.is_none() && entry.is_none(),
            };
            let replaced = case.step == Step::Vanish && case.facts.local != Local::Absent;
            let has_rivals = case.has_rivals || case.copy_of.is_some();
            agreed && !replaced && !has_rivals && !self.is_newcomer && case.database.is_none()
        })
    }
}

/// Saves changes in one manifest, and records them in the same write.
#[boxed]
pub async fn run(shared: &Arc<Shared>, tree: Arc<Tree>, all: Vec<Outgoing>) -> Result<Report> {
    let paths = Vec::from_iter(all.iter().flat_map(Outgoing::paths));
    let (folder, disk, secured) = (shared.clone(), tree.clone(), paths.clone());
    offload(&*shared.runtime, move || folder.secure(&disk, &Vec::from_iter(&secured))).await?;

    let changed = Arc::new(OnceLock::new());
    let source = |change: &Outgoing| {
        let stamp = change.case.facts.stamp().filter(|_| !change.deletes())?;
        let path = change.case.path.clone();
        let outlasts_saves = shared.state.lock().transfers.news.restarted.contains(&path);
        let (leeway, folder) =
            (Leeway { may_wait: change.is_plain(), outlasts_saves }, shared.clone());
        let source = FileSource::new(tree.clone(), path, stamp, shared.meter.clone()).for_saving();
        let (shared, tree, changed) = (shared.clone(), tree.clone(), changed.clone());
        let has_turned_up = move || {
            let path = changed.get_or_init(|| shared.changed_files(&tree)).get(&stamp.id());
            path.is_some_and(|it| matches!(tree.look(it), Local::File(_)) && shared.syncs(it))
        };
        let locate = move |place: &Path| folder.path_that_syncs(place);
        Some(Arc::new(source.in_transit(leeway, locate, has_turned_up)))
    };
    let sources: Vec<_> = all.iter().map(source).collect();
    let changes = all
        .iter()
        .zip(&sources)
        .map(|(one, it)| shared.tell_apart(one, one.change(&tree, it.clone())));
    let changes: Vec<_> = changes.collect::<Result<_>>()?;
    let _turn = shared.turns.take(Purpose::Change, &changes).await;

    let mut remembered: Option<(Vec<Outcome>, Vec<Edit>)> = None;
    let remember = |outcomes: &[Outcome]| {
        let written = all.iter().zip(outcomes).filter_map(|(one, o)| Some((one, o.as_ref().ok()?)));
        let mut edits: Vec<_> = written.clone().flat_map(|(one, it)| one.edits(it)).collect();
        if all.iter().any(|one| one.is_newcomer) {
            edits = one_for_each_path(edits);
        }
        let foreseen = written.filter(|(one, _)| one.is_uncontested());
        shared.state.lock().foreseen.extend(foreseen.flat_map(|(one, _)| one.paths()));
        let batch = Index::batch(&edits);
        remembered = Some((outcomes.to_vec(), edits));
        batch
    };
    let knots = knots::tie(Vec::from_iter(0..all.len()), |at| all[*at].ties());
    let planned = Planned::of(all.iter().flat_map(Outgoing::cases));
    let confirm = || if planned.is_overruled(shared) { Err(OVERRULED) } else { Ok(()) };
    let began = shared.runtime.now();
    let saving = shared.space.save_tied(changes, &knots, confirm, remember);
    let saved = match select(pin!(saving), pin!(planned.overruled(shared))).await {
        Either::Left((saved, _)) => saved,
        Either::Right(_) => Err(OVERRULED),
    };

    let mut report = Report::default();
    let (outcomes, failure) = match (remembered, saved) {
        (Some((outcomes, edits)), saved) if is_recorded(shared, &edits) => {
            report.edits = edits;
            (outcomes, saved.err())
        }
        (_, Err(error)) if [OVERRULED, cranny_engine::Error::UNWANTED].contains(&error) => {
            let left = all.iter().zip(&sources).filter(|it| it.1.iter().any(|it| !it.is_wanted()));
            left.for_each(|(change, _)| shared.note_left(&change.case.path));
            return Ok(Report { again: paths, ..report });
        }
        // The device was demoted after the round had planned this.
        (_, Err(cranny_engine::Error::Forbidden(_))) if shared.space.role() < Role::Writer => {
            return Ok(Report { again: paths, ..report });
        }
        (_, saved) => (saved?, None),
    };
    let (mut items, mut moved) = (Vec::new(), Vec::new());
    for ((change, outcome), source) in all.iter().zip(outcomes).zip(sources) {
        match outcome {
            Ok(written) => {
                let (is_edit, now) = (change.case.facts.copy().is_some(), shared.runtime.now());
                shared.state.lock().transfers.note_saved(&change.case.path, is_edit, now);
                items.push(change.item(&written));
                moved.extend(
                    change.moved_from.iter().map(|it| (written.version.doc, it.path.clone())),
                );
                report.settled.extend(change.paths());
                if !change.is_uncontested() {
                    report.again.extend(change.paths());
                }
                // Even one that nobody contests may share its document with a file elsewhere.
                if !change.is_uncontested() || change.cases().any(|it| it.facts.copy().is_some()) {
                    shared.state.lock().disputed.entry(written.version.doc).or_default();
                }
            }
            Err(error) if error == cranny_engine::Error::DEFERRED => {
                report.later.push((change.case.path.clone(), change.size()));
            }
            Err(error) if error == cranny_engine::Error::UNWANTED => {
                shared.note_left(&change.case.path);
                report.again.extend(change.paths());
            }
            Err(error) => {
                let trouble = source.and_then(|source| source.trouble());
                if let Some(trouble) = &trouble {
                    let (path, took) = (&change.case.path, shared.runtime.now() - began);
                    let mut state = shared.state.lock();
                    state.transfers.setbacks.add(path, trouble, took);
                    state.hashes.remove(path);
                }
                let trouble = trouble.unwrap_or_else(|| match error {
                    cranny_engine::Error::Waiting(_) => Trouble::Changed,
                    error => SkipReason::Failed(error.to_string()).into(),
                });
                report.troubles.push((change.case.path.clone(), trouble));
                // The old path must not be deleted until the new one has been looked at again.
                let from = change.moved_from.as_ref().map(|case| case.path.clone());
                report.troubles.extend(from.map(|from| (from, Trouble::Changed)));
            }
        }
    }
    if let Err(error) = shared.carry_own_choices(&moved) {
        report.fail([], error);
    }
    match failure {
        None => report.events.extend(items.into_iter().map(Event::Saved)),
        Some(error) => {
            report.events.extend(items.iter().cloned().map(Event::Queued));
            report.unsaved = Some((shared.space.written(), items));
            report.fail([], error.into());
        }
    }
    Ok(report)
}

impl Shared {
    /// The path of a place on the disk, if that is in the folder and not ignored.
    fn path_that_syncs(&self, place: &Path) -> Option<DocPath> {
        let inside = place.strip_prefix(self.root.canonicalize().ok()?).ok()?;
        let path = DocPath::new(&as_text(inside.as_os_str())).ok()?;
        self.syncs(&path).then_some(path)
    }

    fn syncs(&self, file: &DocPath) -> bool {
        self.rules_for([file]).is_ok_and(|rules| rules.allow(file.as_str(), false))
    }

    /// Where the files are that wait to be saved.
    fn changed_files(&self, tree: &Tree) -> HashMap<FileId, DocPath> {
        let queued =
            Vec::from_iter(self.state.lock().queued.keys().take(CLAIMED_PATHS_MAX).cloned());
        let identify = |path| match tree.look(&path) {
            Local::File(stamp) => Some((stamp.id(), path)),
            _ => None,
        };
        queued.into_iter().filter_map(identify).collect()
    }

    /// Notes that a file has left its path during its upload.
    fn note_left(&self, path: &DocPath) {
        let mut state = self.state.lock();
        state.transfers.news.restarted.insert(path.clone());
        // Nobody may be watching, and it may have another name now.
        state.looks_again = true;
    }

    /// Saves versions that are not on the disk, with knots and a `confirm` as
    /// [`cranny_engine::Space::save_tied`] takes them. If they stay queued, the status comes to say so.
    #[boxed]
    pub async fn save_unrecorded(
        &self,
        changes: Vec<Change>,
        knots: &[Vec<usize>],
        confirm: &Confirm<'_>,
    ) -> Result<Vec<Outcome>> {
        let _turn = self.turns.take(Purpose::Change, &changes).await;
        self.save_in_turn(changes, knots, confirm).await
    }

    /// The same for a caller that has taken its turn.
    #[boxed]
    pub async fn save_in_turn(
        &self,
        changes: Vec<Change>,
        knots: &[Vec<usize>],
        confirm: &Confirm<'_>,
    ) -> Result<Vec<Outcome>> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let mut is_in_chain = false;
        let remember = |_: &[Outcome]| {
            is_in_chain = true;
            Batch::new()
        };
        let saved = self.space.save_tied(changes, knots, confirm, remember).await;
        self.state.lock().has_unlisted |= is_in_chain && saved.is_err();
        Ok(saved?)
    }
}

/// Joins the edits of a path that one file leaves and another takes.
fn one_for_each_path(mut edits: Vec<Edit>) -> Vec<Edit> {
    edits.sort_by(|a, b| (&a.path, a.new.is_none()).cmp(&(&b.path, b.new.is_none())));
    edits.dedup_by(|later, first| later.path == first.path);
    edits
}

/// Whether the write that carried these edits happened. On a full disk it may not have.
fn is_recorded(shared: &Shared, edits: &[Edit]) -> bool {
    edits
        .first()
        .is_none_or(|edit| shared.index.record(&edit.path).is_ok_and(|now| now == edit.new))
}
