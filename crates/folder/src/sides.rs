//! What each of a document's concurrent versions changed, and whether they are still one file.
//! Nothing here does I/O.
//!
//! A side is judged by what was done on it, and not by where it ended. One that was edited back to
//! its first text, or renamed back to its first name, has changed all the same.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cranny_engine::Revision;
use cranny_format::{DocPath, Hash, VersionId};

use crate::past::lineage::shape;

/// What was done on one side that the other has not seen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Changes {
    /// When this device first saw anything of it, and its first rename.
    pub begun_at: Option<u64>,
    pub renamed_at: Option<u64>,
    pub content: bool,
    pub mode: bool,
}

impl Changes {
    pub fn is_renamed(self) -> bool {
        self.renamed_at.is_some()
    }
}

/// How two sides relate.
pub struct Fork<'a> {
    /// The versions that both grew from, without those that another of them supersedes.
    pub bases: Vec<&'a Revision>,
    pub ours: Changes,
    pub theirs: Changes,
}

impl<'a> Fork<'a> {
    /// Two versions that made the same of the same parents count as one, as when two authors merged
    /// at once.
    pub fn of(history: &'a [Revision], ours: &[&Revision], theirs: &[&Revision]) -> Self {
        let graph = Graph::of(history);
        let [ours, theirs] =
            [ours, theirs].map(|from| graph.reach(from.iter().map(|it| &it.version.id)));
        let split = |line: &[bool], other: &[bool]| -> (Vec<_>, Vec<_>) {
            let hash = |at: usize| history[at].file.map(|file| file.hash);
            let hashes = BTreeSet::from_iter(marked(line).filter(|at| !other[*at]).map(hash));
            let alike = marked(other).filter(|at| hashes.contains(&hash(*at)));
            let alike = BTreeSet::from_iter(alike.map(|at| likeness(&history[at])));
            marked(line).partition(|at| other[*at] || alike.contains(&likeness(&history[*at])))
        };
        let ((shared, only_ours), (_, only_theirs)) =
            (split(&ours, &theirs), split(&theirs, &ours));
        let superseded = graph.reach(shared.iter().flat_map(|at| &history[*at].parents));
        let bases =
            shared.into_iter().filter(|at| !superseded[*at]).map(|at| &history[at]).collect();
        Self { bases, ours: changes(&graph, &only_ours), theirs: changes(&graph, &only_theirs) }
    }

    /// Whether sides with different paths are two files, so that a merge would remove one.
    pub fn is_apart(&self) -> bool {
        self.bases.is_empty()
            || self.ours.is_renamed() == self.theirs.is_renamed()
            || self.are_both_edited()
    }

    pub fn are_both_edited(&self) -> bool {
        self.ours.content && self.theirs.content
    }
}

/// A history in which versions are found by their ids.
struct Graph<'a> {
    history: &'a [Revision],
    positions: HashMap<VersionId, usize, foldhash::fast::RandomState>,
}

impl<'a> Graph<'a> {
    fn of(history: &'a [Revision]) -> Self {
        Self { history, positions: history.iter().map(|one| one.version.id).zip(0..).collect() }
    }

    /// Marks the positions of these versions, and of all that they supersede.
    fn reach<'b>(&self, from: impl Iterator<Item = &'b VersionId>) -> Vec<bool> {
        let mut marks = vec![false; self.history.len()];
        let mut next = Vec::from_iter(from.filter_map(|id| self.positions.get(id)));
        while let Some(&at) = next.pop() {
            if !std::mem::replace(&mut marks[at], true) {
                next.extend(
                    self.history[at].parents.iter().filter_map(|id| self.positions.get(id)),
                );
            }
        }
        marks
    }
}

fn marked(marks: &[bool]) -> impl Iterator<Item = usize> {
    (0..marks.len()).filter(|at| marks[*at])
}

/// A document's live files at each of their paths.
pub fn by_path(history: &[Revision]) -> BTreeMap<&DocPath, Vec<&Revision>> {
    let mut sides: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for one in history.iter().filter(|one| one.live && one.file.is_some()) {
        one.path.iter().for_each(|path| sides.entry(path).or_default().push(one));
    }
    sides
}

/// Whether a live version only repeats a draft that another at its path has replaced, as a `touch`
/// or a merge does that crossed an edit. That is no conflict, even if it has been shown as one.
pub fn has_old_draft(history: &[Revision]) -> bool {
    let is_behind = |ours, theirs| {
        let fork = Fork::of(history, &[ours], &[theirs]);
        !fork.bases.is_empty() && fork.ours.content != fork.theirs.content
    };
    by_path(history).values().any(|all| {
        (1..all.len()).any(|at| all[..at].iter().any(|other| is_behind(all[at], *other)))
    })
}

/// The live versions that are another file than the one which keeps the document. That is the one
/// that was not renamed, or else the first by name, so that all devices agree.
pub fn strays(history: &[Revision]) -> Vec<&Revision> {
    let sides = Vec::from_iter(by_path(history).into_values());
    let others = |side: &Vec<&'_ Revision>| {
        let path = side[0].path.clone();
        sides.iter().filter(move |other| other[0].path != path)
    };
    let was_renamed =
        |side: &&Vec<_>| others(side).any(|other| Fork::of(history, side, other).ours.is_renamed());
    let Some(keeper) = sides.iter().min_by_key(was_renamed) else { return Vec::new() };
    let apart = others(keeper).filter(|side| Fork::of(history, keeper, side).is_apart());
    apart.flatten().copied().collect()
}

type Likeness<'a> = (BTreeSet<&'a VersionId>, (Option<&'a DocPath>, Option<(Hash, u16)>));

fn likeness(version: &Revision) -> Likeness<'_> {
    (BTreeSet::from_iter(&version.parents), shape(version))
}

/// A version changes what it has from none of its parents.
fn changes(Graph { history, positions }: &Graph, line: &[usize]) -> Changes {
    let first = |is_alike: fn(&Revision, &Revision) -> bool| {
        let changed = line.iter().map(|at| &history[*at]).filter(|one| {
            let mut parents = one.parents.iter().filter_map(|id| positions.get(id));
            !parents.any(|parent| is_alike(&history[*parent], one))
        });
        changed.map(|one| one.seen_at).min()
    };
    let mode = first(|old, new| {
        old.file.map(|it| it.attributes.mode) == new.file.map(|it| it.attributes.mode)
    });
    let content = first(|old, new| old.file.map(|it| it.hash) == new.file.map(|it| it.hash));
    Changes {
        begun_at: first(|_, _| false),
        renamed_at: first(|old, new| old.path == new.path),
        content: content.is_some(),
        mode: mode.is_some(),
    }
}
