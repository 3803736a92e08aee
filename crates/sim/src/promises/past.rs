//! `history`, `restore` and `undo` give back what users wrote, and take away nobody else's work.
//!
//! Each plan is judged at the instant that it is made, against the record of what users did.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space, VersionRef};
use cranny_folder::{Exposure, Fate, Rewind, Rewrite, Suspects, Tampered, history_at};
use cranny_format::{DeviceId, DocPath};

use super::demand;
use crate::{
    Node,
    cluster::history::{History, Write},
};

/// A file as a user knows it: its path and its bytes.
type File<'a> = (&'a DocPath, &'a [u8]);

/// Checks that a path's history lists every kept write to it, each before those that it replaced.
pub(crate) fn check_history(node: &Node, space: &Space, path: &DocPath) {
    let listed = history_at(space, path, true).unwrap_or_default();
    let position = |version: &VersionRef| listed.iter().position(|it| it.version == *version);
    let history = node.history();
    for (version, write) in kept(&history, space).filter(|(_, it)| it.path.as_ref() == Some(path)) {
        let mut later = write
            .children
            .iter()
            .filter(|it| it.doc == version.doc && !history.forged.contains(it));
        let is_in_order = |at| later.all(|child| position(child).is_none_or(|child| child < at));
        demand!(
            Retention,
            position(&version).is_some_and(is_in_order),
            "{node} omits or misplaces {version:?} in the history of {path}"
        );
    }
}

/// Checks that a kept version is restored when it is named.
pub(crate) fn check_restore(
    node: &Node,
    version: VersionRef,
    planned: &cranny_folder::Result<Rewrite>,
) {
    let like = planned.as_ref().map(|rewrite| rewrite.like.as_ref().map(|like| like.version));
    demand!(
        Retention,
        matches!(like, Ok(Some(like)) if like == version),
        "{node} was asked to restore {version:?}, and chose {like:?}"
    );
}

/// Checks that a rewind leaves every kept file of its moment, and removes the rest only if asked to.
pub(crate) fn check_rewind(node: &Node, space: &Space, rewind: &Rewind, rewrites: &[Rewrite]) {
    let history = node.history();
    if !can_judge(&history, space) {
        return;
    }
    let was_there = |version: &VersionRef| {
        history.writes[version].wall <= rewind.moment && history.is_seen(space, *version)
    };
    let then = kept(&history, space)
        .filter(|(version, write)| was_there(version) && !write.children.iter().any(was_there));
    let then: BTreeSet<_> = then.filter_map(|(_, write)| file_of(write)).collect();
    let after = outcome(&history, space, rewrites);
    let paths = |files: BTreeSet<File>| Vec::from_iter(files.iter().map(|file| file.0.clone()));
    let (lacking, newer) = (paths(&then - &after), paths(&after - &then));
    demand!(Retention, lacking.is_empty(), "{node}'s rewind does not bring back {lacking:?}");
    demand!(
        Retention,
        newer.is_empty() || !rewind.remove_newer || has_dropped(&history, space),
        "{node}'s rewind leaves {newer:?}"
    );
}

/// Checks that an undo supersedes only what a thief may have written, leaves none of the thief's
/// files, and brings back each file that only the thief has changed. If the thief has freed its path, and
/// a colleague has since given that to another file, it may be named to the user instead.
pub(crate) fn check_undo(
    node: &Node,
    space: &Space,
    suspects: &Suspects,
    (exposure, rewrites): &(Exposure, Vec<Rewrite>),
) {
    let history = node.history();
    let is_puppet = |author| {
        let mut cases =
            history.cases.iter().filter(|(id, _)| history.descends_from(**id, suspects.device));
        cases.any(|(_, case)| case.puppets.iter().any(|keys| keys.id() == author))
    };
    let is_theirs =
        |author: DeviceId| history.descends_from(author, suspects.device) || is_puppet(author);
    let since_here = space.reckon(suspects.since);
    let is_late = |it: &Revision| it.time >= suspects.since || it.seen_at >= since_here;
    let bases: BTreeSet<_> = rewrites.iter().flat_map(|rewrite| &rewrite.base).collect();
    for base in &bases {
        // A repack, or an earlier undo, may hold the thief's very file under another's signature.
        let all = space.history(base.doc).unwrap_or_default();
        let file = |it: &Revision| it.path.clone().zip(it.file.map(|file| file.hash));
        let is_loot = all.iter().find(|it| it.version == **base).is_some_and(|base| {
            let is_alike =
                |it: &Revision| it == base || file(it).is_some() && file(it) == file(base);
            // Whoever saves a file again as it is has chosen to keep it.
            let is_kept = !base.version.is_repack()
                && all.iter().any(|it| base.parents.contains(&it.version.id) && is_alike(it));
            let repeats_thiefs =
                |it: &Revision| is_theirs(it.author) && is_late(it) && is_alike(it);
            is_theirs(base.author) || !is_kept && all.iter().any(repeats_thiefs)
        });
        demand!(Views, is_loot, "{node}'s undo takes back {base:?} too");
    }
    if !can_judge(&history, space) || has_dropped(&history, space) {
        return;
    }
    let by_thief = |write: &Write| write.author == suspects.device && write.wall >= suspects.since;
    // An earlier undo may have gone from one of the thief's texts to another, which is still the thief's.
    let goes_back_to_thiefs = |version: VersionRef, write: &Write| {
        let thiefs = history.writes.iter().filter(|(it, by)| it.doc == version.doc && by_thief(by));
        let thiefs = thiefs.filter(|(it, _)| history.descendants(**it).contains(&version));
        let (parents, earlier): (Vec<_>, Vec<_>) =
            thiefs.map(|(_, it)| it).partition(|it| it.children.contains(&version));
        let has_it = |all: &[&Write]| all.iter().any(|it| file_of(it) == file_of(write));
        !parents.is_empty()
            && !has_it(&parents)
            && has_it(&earlier)
            && !has_it(&last_honest(&history, version, by_thief))
    };
    let after = outcome(&history, space, rewrites);
    // Those that the device had enrolled before the theft are colleagues.
    let accomplices = history.accomplices(suspects.device);
    let is_colleague = |author| {
        author != suspects.device
            && !is_puppet(author)
            && !accomplices.iter().any(|it| history.descends_from(author, *it))
    };
    let gives_way = |thiefs: VersionRef, path: &DocPath| {
        let Ok(Some(freeing)) = space.revision(thiefs) else { return false };
        let is_named = |it: &Tampered| {
            (it.fate, it.before.as_ref(), &it.after) == (Fate::BuiltOn, Some(path), &freeing.path)
                && (it.claimed_at, it.seen_at) == (freeing.time, freeing.seen_at)
        };
        let is_successor = |all: Vec<Revision>| {
            let there = Vec::from_iter(all.iter().filter(|it| it.path.as_ref() == Some(path)));
            let mut writes = there.iter().filter_map(|it| history.writes.get(&it.version));
            there.iter().all(|it| it.version.doc != thiefs.doc && it.seen_at >= freeing.seen_at)
                && there.iter().any(|it| it.live && !bases.contains(&it.version))
                && writes.any(|it| is_colleague(it.author) && it.wall >= suspects.since)
        };
        let others = BTreeSet::from_iter(kept(&history, space).map(|(it, _)| it.doc));
        freeing.live
            && history.writes[&thiefs].path.as_ref() != Some(path)
            && exposure.changed.iter().any(is_named)
            && others.into_iter().flat_map(|doc| space.history(doc)).any(is_successor)
    };
    for (version, write) in kept(&history, space) {
        let Some(file) = file_of(write) else { continue };
        let changes = history.descendants(version).into_iter();
        let changes: Vec<_> = changes.filter(|it| history.is_seen(space, *it)).collect();
        if by_thief(write) && changes.is_empty() {
            let mut before = last_honest(&history, version, by_thief).into_iter();
            let is_left =
                before.any(|it| it.path.as_ref().is_some_and(|at| gives_way(version, at)));
            demand!(
                Views,
                bases.contains(&version) || is_left,
                "{node}'s undo leaves {version:?} standing"
            );
        } else if !is_theirs(write.author)
            && !goes_back_to_thiefs(version, write)
            && changes.iter().all(|it| by_thief(&history.writes[it]))
        {
            let is_left = changes.iter().any(|it| it.doc == version.doc && gives_way(*it, file.0));
            demand!(
                Retention,
                after.contains(&file) || is_left,
                "{node}'s undo does not restore {version:?}"
            );
        }
    }
}

/// The nearest ancestors of a version, in its document, that the thief did not write.
fn last_honest(
    history: &History,
    version: VersionRef,
    by_thief: impl Fn(&Write) -> bool,
) -> Vec<&Write> {
    let (mut found, mut next) = (Vec::new(), BTreeSet::from([version]));
    while let Some(child) = next.pop_first() {
        let writes = history.writes.iter().filter(|(it, _)| it.doc == version.doc);
        for (parent, write) in writes.filter(|(_, it)| it.children.contains(&child)) {
            match by_thief(write) {
                true => next.extend([*parent]),
                false => found.push(write),
            }
        }
    }
    found
}

/// Whether the record settles what was there at a given time: no thief has signed, no clock has jumped, and the device
/// keeps no file that the engine wrote in place of one that was destroyed.
fn can_judge(history: &History, space: &Space) -> bool {
    let mut files = space.revisions().flatten().filter(|revision| revision.file.is_some());
    let is_known = history.forged.is_empty() && history.signed.is_empty();
    is_known
        && history.skew.is_zero()
        && files.all(|file| history.writes.contains_key(&file.version))
}

/// Whether compaction has taken any version that the device had.
fn has_dropped(history: &History, space: &Space) -> bool {
    let seen = history.writes.keys().filter(|version| history.is_seen(space, **version));
    seen.count() > kept(history, space).count()
}

/// The writes that the device keeps.
fn kept<'a>(history: &'a History, space: &Space) -> impl Iterator<Item = (VersionRef, &'a Write)> {
    let versions = space.revisions().flatten().map(|revision| revision.version);
    versions.filter_map(|version| Some((version, history.writes.get(&version)?)))
}

/// The files that are live once the rewrites are saved.
fn outcome<'a>(history: &'a History, space: &Space, rewrites: &'a [Rewrite]) -> BTreeSet<File<'a>> {
    let stays = |version: &VersionRef| rewrites.iter().all(|it| !it.base.contains(version));
    let live = space.revisions().flatten().filter(|it| it.live).map(|it| it.version);
    let stay = live.filter(stays).filter_map(|version| file_of(history.writes.get(&version)?));
    let new = rewrites.iter().filter_map(|rewrite| {
        let (_, bytes) = file_of(history.writes.get(&rewrite.like.as_ref()?.version)?)?;
        Some((&rewrite.path, bytes))
    });
    stay.chain(new).collect()
}

fn file_of(write: &Write) -> Option<File<'_>> {
    Some((write.path.as_ref()?, write.bytes.as_ref()?))
}
