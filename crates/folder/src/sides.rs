//! What each of a document's concurrent versions changed, and whether they are still one file.
//! Nothing here does I/O.
//!
//! A side is judged by what was done on it, and not by where it ended. One that was edited back to
//! its first text, or renamed back to its first name, has changed all the same.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::Revision;
use cranny_format::{DocPath, Hash, VersionId};

use crate::past::lineage::{ancestors, lineage, shape};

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
        let [ours, theirs] = [ours, theirs].map(|from| {
            let ids = lineage(history, from);
            Vec::from_iter(history.iter().filter(|one| ids.contains(&one.version.id)))
        });
        let split = |line: &[&'a Revision], other: &[&'a Revision]| -> (Vec<_>, Vec<_>) {
            let other: BTreeSet<_> = other.iter().copied().map(likeness).collect();
            line.iter().copied().partition(|one| other.contains(&likeness(one)))
        };
        let ((mut bases, only_ours), (_, only_theirs)) =
            (split(&ours, &theirs), split(&theirs, &ours));
        let superseded = ancestors(history, bases.iter().copied());
        bases.retain(|one| !superseded.contains(&one.version.id));
        let by_id = history.iter().map(|one| (one.version.id, one)).collect();
        Self { bases, ours: changes(&by_id, &only_ours), theirs: changes(&by_id, &only_theirs) }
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
fn changes(by_id: &BTreeMap<VersionId, &Revision>, line: &[&Revision]) -> Changes {
    let first = |is_alike: fn(&Revision, &Revision) -> bool| {
        let changed = line.iter().filter(|one| {
            let mut parents = one.parents.iter().filter_map(|id| by_id.get(id));
            !parents.any(|parent| is_alike(parent, one))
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
