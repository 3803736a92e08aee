//! Keeping a document's paths as they are while its concurrent versions are merged, so that the
//! authors never see a conflict that is about to go away.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    time::Duration,
};

use cranny_engine::{Revision, databases::database_of};
use cranny_format::{DocId, DocPath, VersionId};

use crate::{
    Conflict, ConflictKind, Event, Result, WaitReason,
    disk::{Local, Tree},
    examine::Case,
    folder::Shared,
    job::Report,
    limits::SAVE_PATIENCE,
    merge::{self, Texts},
    plan::Step,
    sides, survivors,
};

/// How many documents' texts are kept for their next merge, and how much of each.
const TEXTS_DOCS_MAX: usize = 4;
const TEXTS_BYTES_MAX: usize = 8 << 20;

/// The merges that a folder has made or is making.
#[derive(Default)]
pub struct Merges {
    running: HashMap<DocId, Running>,
    /// For each document, the live versions that were last tried.
    tried: HashMap<DocId, Vec<VersionId>>,
    /// When each document stops waiting for a merge that cannot be saved.
    patience: HashMap<DocId, Duration>,
    /// The conflict copies that were placed before any merge could be tried.
    early_copies: HashMap<DocId, HashSet<DocPath>>,
    /// The conflict copies that this device placed as a bystander, each with its origin.
    unjudged: HashMap<DocId, HashMap<DocPath, DocPath>>,
    /// While people work on one document together, each merge builds on the one before.
    texts: Vec<(DocId, Texts)>,
}

/// What waits for a merge.
#[derive(Default)]
pub struct Running {
    pub paths: Vec<DocPath>,
    /// Whether more versions arrived meanwhile.
    pub has_news: bool,
}

/// What to do with a document's paths.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Show,
    Merge,
    /// A version that others build on has yet to arrive.
    Await,
}

impl Merges {
    pub fn end(&mut self, doc: DocId) -> Running {
        self.running.remove(&doc).unwrap_or_default()
    }

    /// How many paths wait for merges.
    pub fn waiting(&self) -> usize {
        self.running.values().map(|running| running.paths.len()).sum()
    }

    /// Whether a path waits for one.
    pub fn holds(&self, path: &DocPath) -> bool {
        self.running.values().any(|running| running.paths.contains(path))
    }

    /// Notes that these versions were merged as far as they can be.
    pub fn note_tried(&mut self, doc: DocId, live: Vec<VersionId>) {
        self.tried.insert(doc, live);
        self.patience.remove(&doc);
        self.early_copies.remove(&doc);
    }

    pub fn note_early_copy(&mut self, doc: DocId, path: &DocPath) {
        self.early_copies.entry(doc).or_default().insert(path.clone());
    }

    /// Forgets a conflict copy that has gone from the disk.
    pub fn forget_copy(&mut self, path: &DocPath) {
        self.early_copies.retain(|_, copies| !copies.remove(path) || !copies.is_empty());
        self.unjudged.retain(|_, copies| copies.remove(path).is_none() || !copies.is_empty());
    }

    /// When the next path stops waiting.
    pub fn deadline(&self) -> Option<Duration> {
        let awaited = self.running.iter().filter(|(_, running)| !running.paths.is_empty());
        awaited.filter_map(|(doc, _)| self.patience.get(doc)).min().copied()
    }

    /// Takes the paths that have waited long enough.
    pub fn take_overdue(&mut self, now: Duration) -> Vec<DocPath> {
        let is_overdue = |doc| self.patience.get(doc).is_some_and(|until| *until <= now);
        let overdue = self.running.iter_mut().filter(|(doc, _)| is_overdue(*doc));
        overdue.flat_map(|(_, running)| std::mem::take(&mut running.paths)).collect()
    }

    pub fn take_texts(&mut self, doc: DocId) -> Texts {
        let kept = self.texts.iter().position(|(of, _)| *of == doc);
        kept.map(|at| self.texts.remove(at).1).unwrap_or_default()
    }

    pub fn keep_texts(&mut self, doc: DocId, mut texts: Texts) {
        texts.shrink_to(TEXTS_BYTES_MAX);
        self.texts.insert(0, (doc, texts));
        self.texts.truncate(TEXTS_DOCS_MAX);
    }
}

/// Holds back the pulls of documents that can be merged. Returns the rest, and the merges to start.
#[allow(clippy::vec_box)]
pub fn hold_back(
    shared: &Shared,
    tree: &Tree,
    pulls: Vec<Box<Case>>,
    may_merge: bool,
    report: &mut Report,
) -> Result<(Vec<Box<Case>>, Vec<DocId>)> {
    let doc_of = |case: &Case| {
        let shown = case.facts.entry.as_ref().map(|entry| entry.version);
        shown.or(case.facts.record.as_ref().map(|record| record.version)).map(|v| v.doc)
    };
    let disputed = {
        let mut state = shared.state.lock();
        let mut disputed = std::mem::take(&mut state.disputed);
        for doc in pulls.iter().filter_map(|case| doc_of(case)) {
            if state.holdings.authored.contains(&doc) {
                disputed.entry(doc).or_default();
            }
        }
        disputed.retain(|doc, _| state.holdings.authored.contains(doc));
        disputed
    };
    let mut verdicts = BTreeMap::new();
    for (doc, arrived) in disputed {
        note_unseen_copies(shared, tree, doc);
        let history = shared.space.history(doc)?;
        flag_survivor(shared, &history, &arrived, report)?;
        shared.flag_clash(&history, report)?;
        let verdict = match may_merge {
            true => judge(shared, doc, &history)?,
            false => Verdict::Show,
        };
        let live: Vec<_> = history.iter().filter(|one| one.live).collect();
        verdicts.insert(doc, (verdict, ids(&live)));
    }
    shared.save_clashes()?;
    let pulls = keep_behind_edits(shared, tree, pulls, report)?;

    let merges = &mut shared.state.lock().merges;
    let (mut started, now) = (Vec::new(), shared.runtime.now());
    for (doc, _) in verdicts.iter().filter(|(_, (verdict, _))| *verdict == Verdict::Merge) {
        started.extend((!merges.running.contains_key(doc)).then_some(*doc));
        merges.running.entry(*doc).and_modify(|running| running.has_news = true).or_default();
        merges.patience.entry(*doc).or_insert(now + SAVE_PATIENCE);
    }
    let mut free = Vec::new();
    for case in pulls {
        let shown = case.facts.entry.as_ref().map(|entry| entry.version.id);
        match doc_of(&case).and_then(|doc| Some((doc, verdicts.get(&doc)?))) {
            Some((doc, (Verdict::Merge, _))) if merges.patience[&doc] > now => {
                merges.running.entry(doc).or_default().paths.push(case.path);
            }
            Some((_, (Verdict::Await, _))) => {
                report.troubles.push((case.path, WaitReason::Merge.into()));
            }
            // The verdict is on a later state than the path was examined in.
            Some((_, (_, live))) if shown.is_some_and(|id| !live.contains(&id)) => {
                report.again.push(case.path);
            }
            Some(_) => free.push(case),
            None => {
                let entry = case.facts.entry.as_ref();
                if let Some((doc, origin)) =
                    entry.and_then(|it| Some((it.version.doc, it.conflict_of.clone()?)))
                {
                    merges.unjudged.entry(doc).or_default().insert(case.path.clone(), origin);
                }
                free.push(case);
            }
        }
    }
    Ok((free, started))
}

/// Takes out the fetches that only rename a file whose edit here is not saved yet. The disk would have
/// the text from before under the new name, where its user might go on with that.
#[allow(clippy::vec_box)]
fn keep_behind_edits(
    shared: &Shared,
    tree: &Tree,
    pulls: Vec<Box<Case>>,
    report: &mut Report,
) -> Result<Vec<Box<Case>>> {
    if shared.state.lock().queued.is_empty() {
        return Ok(pulls);
    }
    let mut free = Vec::new();
    for case in pulls {
        match edited_elsewhere(shared, tree, &case)? {
            Some(edited) => {
                shared.state.lock().obstructed.entry(edited).or_default().insert(case.path.clone());
                report.troubles.push((case.path, WaitReason::Replacement.into()));
            }
            None => free.push(case),
        }
    }
    Ok(free)
}

/// The path at which this disk has an unsaved edit of the very text that a new file would get.
fn edited_elsewhere(shared: &Shared, tree: &Tree, case: &Case) -> Result<Option<DocPath>> {
    let Case { facts, step, database, .. } = case;
    let is_new = *step == Step::Fetch && facts.record.is_none() && facts.wish.is_none();
    let entry = facts.entry.as_ref().filter(|it| is_new && it.conflict_of.is_none());
    let Some((doc, file)) = entry.and_then(|it| Some((it.version.doc, it.file?))) else {
        return Ok(None);
    };
    let paths = shared.space.history(doc)?.into_iter().filter_map(|one| one.path);
    for path in BTreeSet::from_iter(paths.filter(|it| *it != case.path && database.is_none())) {
        let is_unsaved = shared.state.lock().is_unsaved(&path);
        if is_unsaved
            && let Some(record) = shared.index.record(&path)?.filter(|it| it.version.doc == doc)
            && record.file.is_some_and(|copy| copy.info.hash == file.hash)
            && matches!(tree.look(&path), Local::File(_))
        {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// A bystander tries no merge. Once it is an author, the copies that came after its edit count as early.
fn note_unseen_copies(shared: &Shared, tree: &Tree, doc: DocId) {
    let copies = shared.state.lock().merges.unjudged.remove(&doc).unwrap_or_default();
    for (copy, origin) in copies {
        if let (Local::File(placed), Local::File(edited)) = (tree.look(&copy), tree.look(&origin))
            && placed.changed_ns >= edited.changed_ns
        {
            shared.state.lock().merges.note_early_copy(doc, &copy);
        }
    }
}

fn judge(shared: &Shared, doc: DocId, history: &[Revision]) -> Result<Verdict> {
    if !survivors::belated(history, shared.device).is_empty() {
        return Ok(Verdict::Merge);
    }
    let now = shared.runtime.wall().as_secs();
    let live = merge::contenders(history, shared.device, now);
    let has_strays = live.is_some() && !shared.own_strays(history)?.is_empty();
    let live = live.filter(|live| {
        has_strays || !shared.shows_conflict(doc, live) || sides::has_old_draft(history)
    });
    let has_gap = live.is_some() && shared.has_gap(doc, history, now)?;
    let mut state = shared.state.lock();
    Ok(match live {
        None => {
            state.merges.tried.remove(&doc);
            state.merges.patience.remove(&doc);
            Verdict::Show
        }
        Some(_) if has_gap => Verdict::Await,
        Some(live) if state.merges.tried.get(&doc) == Some(&ids(&live)) => Verdict::Show,
        Some(_) => Verdict::Merge,
    })
}

impl Shared {
    /// Whether a version has just come ahead of its parent, and no compaction has dropped that.
    pub fn has_gap(&self, doc: DocId, history: &[Revision], now: u64) -> Result<bool> {
        Ok(merge::has_gap(history, now) && self.space.lacks_versions(doc)?)
    }

    /// Whether the user has seen these versions conflict, which is then theirs to settle.
    pub fn shows_conflict(&self, doc: DocId, live: &[&Revision]) -> bool {
        let state = self.state.lock();
        let early = state.merges.early_copies.get(&doc);
        let mut copies =
            live.iter().flat_map(|one| &one.path).flat_map(|path| state.holdings.copies_of(path));
        copies.any(|copy| early.is_none_or(|it| !it.contains(&copy)))
    }
}

/// Flags a file that was edited here and deleted elsewhere.
fn flag_survivor(
    shared: &Shared,
    history: &[Revision],
    arrived: &[VersionId],
    report: &mut Report,
) -> Result<()> {
    if let Some(kept) = survivors::survivor(history, shared.device, arrived)
        && !survivors::belated(history, shared.device).contains(&kept.version)
        && let Some(path) = kept.path.clone()
        && !(database_of(&path).is_some() && shared.is_in_database(kept.version)?)
        && shared.state.lock().holdings.revived.insert(path.clone())
    {
        shared.index.set_revived(&path, Some(kept.version))?;
        report
            .events
            .push(Event::Conflict(Conflict { path, kind: ConflictKind::DeletedElsewhere }));
    }
    Ok(())
}

pub fn ids(versions: &[&Revision]) -> Vec<VersionId> {
    versions.iter().map(|one| one.version.id).collect()
}
