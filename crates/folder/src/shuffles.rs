//! Files that move into one another's places. Nothing here does I/O.
//!
//! After `mv current published; mv next current`, the path `current` never looks empty. Taking
//! that for an edit would give one document's history, and any link to it, to another. So a
//! document follows its file, and moves that depend on each other are saved in one manifest.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    disk::{FileId, Stamp},
    examine::Case,
    index::Record,
    is_backup,
    limits::{GRACE, PROMPT_FILE_BYTES_MAX, ROUND_PATHS_MAX, URGENT_PATHS_MAX},
    plan::{Facts, Step},
    push::Outgoing,
};

/// One end of a move, as a survey saw it.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub file: FileId,
    pub path: DocPath,
    /// Whether the path had or now has another file.
    pub is_shared: bool,
}

/// Where recorded files have gone.
#[derive(Default)]
pub struct Shuffles {
    left: HashMap<FileId, Sighting>,
    /// Each with when it was first seen away from its recorded path.
    arrived: HashMap<FileId, (Sighting, Duration)>,
    /// The files that jobs are saving as their documents' next versions, and that are not recorded there yet.
    saving: HashMap<FileId, DocPath>,
    /// The same for a few small files that are saved for the first time. A large one's new name
    /// [waits for its transfer](crate::transfers).
    beginning: HashMap<FileId, DocPath>,
    /// The files that editors have put in place of recorded ones, until those paths are settled.
    edits: HashMap<DocPath, FileId>,
    /// The new files that were found just when a recorded one was missed. Each may be an edit of that.
    unexplained: HashSet<DocPath>,
    waiting: BTreeSet<DocPath>,
    /// When those are to be looked at again.
    pub deadline: Option<Duration>,
}

/// A round's cases, sorted.
#[derive(Default)]
#[allow(clippy::vec_box)]
pub struct Untangled {
    /// Those that have nothing to do with such moves.
    pub plain: Vec<Box<Case>>,
    pub moves: Vec<Outgoing>,
    /// Those that will be marked again.
    pub postponed: Vec<Box<Case>>,
}

impl Shuffles {
    /// Takes in what surveys that ran together found.
    pub fn note(&mut self, left: Vec<Sighting>, arrived: Vec<Sighting>, now: Duration) {
        let found = HashSet::<FileId>::from_iter(arrived.iter().map(|it| it.file));
        let has_loss = left.iter().any(|it| {
            let was_missed = self.left.get(&it.file).is_some_and(|old| !old.is_shared);
            !it.is_shared && !was_missed && !found.contains(&it.file)
        });
        self.left.extend(left.into_iter().map(|sighting| (sighting.file, sighting)));
        let new = arrived.iter().filter(|it| has_loss && !self.left.contains_key(&it.file));
        self.unexplained.extend(new.filter(|it| !it.is_shared).map(|it| it.path.clone()));
        for sighting in arrived.into_iter().filter(|one| self.left.contains_key(&one.file)) {
            let since = self.arrived.get(&sighting.file).map_or(now, |(_, since)| *since);
            self.arrived.insert(sighting.file, (sighting, since));
        }
    }

    /// Notes which other file goes on with a recorded path's document, if any does.
    pub fn note_edit(&mut self, path: &DocPath, file: Option<FileId>) {
        match file {
            Some(file) => self.edits.insert(path.clone(), file),
            None => self.edits.remove(path),
        };
    }

    /// The unsaved file that an editor last put at a recorded path.
    pub fn edit_at(&self, path: &DocPath) -> Option<FileId> {
        self.edits.get(path).copied()
    }

    /// The files that stood for a path's document, and whose place another has taken.
    pub fn displaced(&self, case: &Case) -> impl Iterator<Item = FileId> {
        let (files, now) = ([recorded(case), self.edit_at(&case.path)], present(case));
        files.into_iter().flatten().filter(move |it| now.is_some_and(|now| now != *it))
    }

    /// The moves, as positions, whose old path has another file. Those never look like deletions.
    pub fn moves_from_taken_paths(&self, cases: &[Box<Case>]) -> Vec<(usize, usize)> {
        let all = || cases.iter().enumerate();
        let left = all().flat_map(|(at, it)| self.displaced(it).map(move |file| (file, at)));
        let left = HashMap::<_, _>::from_iter(left);
        let changed = all().filter(|(_, it)| recorded(it) != present(it));
        changed.filter_map(|(to, it)| Some((*left.get(&present(it)?)?, to))).collect()
    }

    /// The new files that may be vanished ones, saved by an editor and renamed with no look in between.
    pub fn unexplained(&self) -> impl Iterator<Item = &DocPath> {
        self.unexplained.iter()
    }

    /// Forgets a path whose record has changed, or that needs nothing more.
    pub fn settle(&mut self, path: &DocPath) {
        self.edits.remove(path);
        self.unexplained.remove(path);
    }

    /// Notes a job's changes, so that a file which is renamed before that ends does not pass for new.
    pub fn note_saving(&mut self, changes: &[Outgoing]) {
        let continued = changes.iter().filter(|one| one.cases().any(|it| recorded(it).is_some()));
        let cases = continued.map(|one| &one.case).filter(|it| recorded(it) != present(it));
        self.saving.extend(cases.filter_map(|it| Some((present(it)?, it.path.clone()))));
        let new = changes.iter().filter(|one| {
            changes.len() <= URGENT_PATHS_MAX
                && one.cases().all(|it| it.facts.record.is_none())
                && one.size() <= PROMPT_FILE_BYTES_MAX
        });
        self.beginning
            .extend(new.filter_map(|it| Some((present(&it.case)?, it.case.path.clone()))));
    }

    /// Where a recorded file was last seen, if that was not at its path.
    pub fn place_of(&self, recorded: &Stamp) -> Option<&DocPath> {
        self.arrived.get(&recorded.id()).map(|(sighting, _)| &sighting.path)
    }

    /// The path at which a file is recorded, if it has left that.
    pub fn origin_of(&self, stamp: &Stamp) -> Option<&DocPath> {
        self.left.get(&stamp.id()).map(|sighting| &sighting.path)
    }

    /// Forgets a file that its path's new record no longer has. One that was only saved again may have
    /// been renamed meanwhile.
    pub fn forget(&mut self, old: &Record, new: Option<&Record>) {
        let id = |record: &Record| Some(record.file?.stamp.id());
        if let Some(file) = id(old).filter(|file| new.and_then(id) != Some(*file)) {
            self.left.remove(&file);
            self.arrived.remove(&file);
        }
    }

    /// Whether a recorded file that the space has moved on from was seen under another name here.
    pub fn was_renamed(&self, facts: &Facts) -> bool {
        let is_own_change = facts.writable && !facts.ignored && facts.wish.is_none();
        is_own_change && facts.copy().is_some_and(|it| self.place_of(&it.stamp).is_some())
    }

    /// The paths that have to be judged together with this one. A renamed file always needs its old
    /// path, or it would pass for a new document while a job has that.
    pub fn partners<'a>(&'a self, case: &'a Case) -> impl Iterator<Item = &'a DocPath> {
        let files = [recorded(case), present(case)];
        let files = files.into_iter().flatten().filter(move |_| files[0] != files[1]);
        let moves = files.filter_map(|file| self.left.get(&file).zip(self.arrived.get(&file)));
        moves
            .filter(|(from, (to, _))| from.is_shared || to.is_shared || to.path == case.path)
            .flat_map(|(from, (to, _))| [&from.path, &to.path])
            .filter(|path| **path != case.path)
    }

    /// Takes the postponed paths, if their time has come.
    pub fn take_due(&mut self, now: Duration) -> BTreeSet<DocPath> {
        let is_due = self.deadline.take_if(|deadline| *deadline <= now).is_some();
        if is_due { std::mem::take(&mut self.waiting) } else { BTreeSet::new() }
    }

    /// Finds the moves among a round's cases. They wait out the grace period, in which an editor may
    /// finish saving or a user may finish swapping, and for any partner that `is_busy` with a job.
    /// While `is_landing`, a fetched file has gone before it was recorded, and any new file may be it.
    #[allow(clippy::vec_box)]
    pub fn untangle(
        &mut self,
        cases: Vec<Box<Case>>,
        is_busy: impl Fn(&DocPath) -> bool,
        is_landing: bool,
        now: Duration,
    ) -> Untangled {
        self.saving.retain(|_, path| is_busy(path));
        self.beginning.retain(|_, path| is_busy(path));
        let are_saving = !self.saving.is_empty() || !self.beginning.is_empty();
        if self.arrived.is_empty() && !are_saving && !is_landing {
            return Untangled { plain: cases, ..Untangled::default() };
        }
        let moves = find_moves(&cases);
        let is_recent = |case: &Case| {
            let arrival = present(case).and_then(|file| self.arrived.get(&file));
            arrival.is_some_and(|(_, since)| *since + GRACE > now)
        };
        let is_blocked = |case: &Case| {
            let is_beginning = present(case).is_some_and(|file| self.beginning.contains_key(&file));
            (is_landing || is_beginning) && case.step == Step::Save && case.facts.record.is_none()
                || case.step == Step::Save
                    && present(case).is_some_and(|file| self.saving.contains_key(&file))
                || self.partners(case).any(&is_busy)
        };
        let blocked = (0..cases.len()).filter(|at| is_blocked(&cases[*at]));
        let recent = moves.iter().map(|(_, to)| *to).filter(|to| is_recent(&cases[*to]));
        let postponed = connected(blocked.chain(recent).collect(), &moves);

        let (targets, sources): (HashMap<_, _>, HashSet<_>) =
            moves.iter().map(|(from, to)| ((*to, *from), *from)).unzip();
        let mut sorted = Untangled::default();
        for (at, case) in cases.iter().enumerate().filter(|(at, _)| !postponed.contains(at)) {
            let (from, has_left) = (targets.get(&at), sources.contains(&at));
            if from.is_some() || has_left && present(case).is_some() {
                let moved_from = from.map(|from| cases[*from].taking(Step::Vanish));
                let case = case.taking(Step::Save);
                sorted
                    .moves
                    .push(Outgoing { is_newcomer: has_left, ..Outgoing::new(case, moved_from) });
            }
        }
        for (at, case) in cases.into_iter().enumerate() {
            if postponed.contains(&at) {
                self.waiting.insert(case.path.clone());
                self.deadline.get_or_insert(now + GRACE);
                sorted.postponed.push(case);
            } else if !targets.contains_key(&at) && !sources.contains(&at) {
                sorted.plain.push(case);
            }
        }
        sorted
    }
}

/// Cuts a chain of moves that no manifest may hold, and returns the part that has to wait. It starts
/// at the end that takes no other mover's place, so that each part leaves a free name for the next.
pub fn shorten(chain: &mut Vec<Outgoing>) -> Vec<Outgoing> {
    if chain.len() <= ROUND_PATHS_MAX {
        return Vec::new();
    }
    let moves = chain.iter().filter_map(|it| Some((&it.case.path, &it.moved_from.as_ref()?.path)));
    let sources: HashMap<_, _> = moves.collect();
    let left: HashSet<_> = sources.values().copied().collect();
    let Some(end) = sources.keys().copied().find(|to| !left.contains(to)) else {
        return Vec::new();
    };
    let links = std::iter::successors(Some(end), |to| sources.get(to).copied());
    let first: HashSet<_> = links.take(ROUND_PATHS_MAX).cloned().collect();
    chain.extract_if(.., |one| !first.contains(&one.case.path)).collect()
}

/// The moves, as positions, of which one end had or has another file.
fn find_moves(cases: &[Box<Case>]) -> Vec<(usize, usize)> {
    let is_free = |case: &Case| {
        // Bytes that are to go, as an undo has asked, must not be saved by way of a move.
        let is_stuck =
            case.facts.remnant || matches!(case.step, Step::Skip(_) | Step::Wait(_) | Step::Forget);
        case.facts.writable && !case.facts.ignored && !is_stuck && recorded(case) != present(case)
    };
    let free = || cases.iter().enumerate().filter(|(_, case)| is_free(case));
    let mut left: HashMap<_, _> = free().filter_map(|(at, c)| Some((recorded(c)?, at))).collect();
    // Some disks number their files afresh at each mount, so there only other bytes count.
    let is_told_apart = |case: &Case| {
        case.step == Step::Save || case.facts.stamp().is_some_and(|stamp| stamp.born_ns != 0)
    };
    let arrivals = free().filter(|(_, case)| is_told_apart(case));
    let mut moves: Vec<_> =
        arrivals.filter_map(|(to, case)| Some((left.remove(&present(case)?)?, to))).collect();
    let targets: HashSet<_> = moves.iter().map(|(_, to)| *to).collect();
    moves.retain(|(from, to)| {
        let (old, new) = (&cases[*from], &cases[*to]);
        match present(old) {
            Some(_) => targets.contains(from) || !is_backup(&old.path, &new.path),
            None => recorded(new).is_some(),
        }
    });
    moves
}

/// These positions, and all that moves tie to them.
fn connected(mut next: Vec<usize>, moves: &[(usize, usize)]) -> HashSet<usize> {
    let onward: HashMap<_, _> = moves.iter().copied().collect();
    let back: HashMap<_, _> = moves.iter().map(|(from, to)| (*to, *from)).collect();
    let mut all = HashSet::new();
    while let Some(at) = next.pop() {
        if all.insert(at) {
            next.extend(onward.get(&at).into_iter().chain(back.get(&at)));
        }
    }
    all
}

fn recorded(case: &Case) -> Option<FileId> {
    case.facts.copy().map(|copy| copy.stamp.id())
}

fn present(case: &Case) -> Option<FileId> {
    case.facts.stamp().map(|stamp| stamp.id())
}
