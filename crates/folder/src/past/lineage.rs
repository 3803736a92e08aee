//! Questions about one document's history. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::{Revision, Space, without_conflict_mark};
use cranny_format::{DeviceId, DocPath, Hash, VersionId};

use crate::Result;

/// Shows each document's kept versions to `visit`, in no particular order.
pub fn each_history(space: &Space, mut visit: impl FnMut(&[Revision])) -> Result<()> {
    let mut history: Vec<Revision> = Vec::new();
    for revision in space.revisions() {
        let revision = revision?;
        if history.last().is_some_and(|last| last.version.doc != revision.version.doc) {
            visit(&history);
            history.clear();
        }
        history.push(revision);
    }
    if !history.is_empty() {
        visit(&history);
    }
    Ok(())
}

/// The kept versions that lie or lay at a path, and whose size `fits`. A folder has none.
pub fn versions_at(
    space: &Space,
    path: &DocPath,
    fits: impl Fn(Option<u64>) -> bool,
) -> Result<Vec<Revision>> {
    let mut found = Vec::new();
    for at in BTreeSet::from([path, &original_of(path)]) {
        let live = space.entries_at(at)?.into_iter().filter(|it| fits(it.file.map(|it| it.size)));
        let live = live.flat_map(|entry| entry.twins.into_iter().chain([entry.version]));
        let past = space.superseded_at(at)?.into_iter().filter(|(_, old)| fits(old.size));
        for version in live.chain(past.map(|(version, _)| version)) {
            // A conflict copy is named after its version.
            if at == path || path.file_name().contains(&format!("{:.8}", version.id)) {
                found.extend(space.revision(version)?.filter(|it| it.path.as_ref() == Some(at)));
            }
        }
    }
    Ok(found)
}

/// The path of which this is a conflict copy's name, or else itself.
pub fn original_of(path: &DocPath) -> DocPath {
    let original = without_conflict_mark(path.as_str()).and_then(|it| DocPath::new(&it).ok());
    original.unwrap_or_else(|| path.clone())
}

/// Whether versions of a document that are no longer kept may have lain in one of these places. A
/// device that joined later cannot tell where a deleted file lay.
pub fn may_have_lain_in(space: &Space, history: &[Revision], places: &[Option<DocPath>]) -> bool {
    let lay_in = |places| space.once_lay_in(history[0].version.doc, places).unwrap_or(true);
    let is_nameless = history.iter().all(|one| one.path.is_none());
    lay_in(places) || is_nameless && !places.is_empty() && !lay_in(&[None])
}

/// The author and sequence of a document's first versions, as far as this device has seen them.
pub fn beginnings(space: &Space, history: &[Revision]) -> Vec<(DeviceId, u64)> {
    let kept = history.iter().filter(|one| one.parents.is_empty());
    let later = history.iter().find(|one| !one.parents.is_empty());
    let dropped = later.and_then(|one| space.dropped_beginnings(one.version.doc).ok());
    kept.map(|one| (one.author, one.sequence)).chain(dropped.unwrap_or_default()).collect()
}

/// When a version was made. A clock that ran ahead cannot put it after others saw it.
pub fn made_at(version: &Revision) -> u64 {
    version.time.min(version.seen_at)
}

/// The versions that were live at a moment, or `None` if those are no longer kept.
pub fn live_at(history: &[Revision], moment: u64) -> Option<Vec<&Revision>> {
    let then = || history.iter().filter(|one| made_at(one) <= moment);
    // An author's clock may be behind its parent's, so whole lines count as superseded.
    let superseded = ancestors(history, then());
    let live: Vec<_> = then().filter(|one| !superseded.contains(&one.version.id)).collect();
    let is_complete = history.iter().any(|one| one.parents.is_empty());
    (!live.is_empty() || is_complete).then_some(live)
}

/// The nearest ancestors of `from` that `is_sound` accepts, or `None` if one is no longer kept.
pub fn last_sound<'a>(
    history: &'a [Revision],
    from: &'a Revision,
    is_sound: impl Fn(&Revision) -> bool,
) -> Option<Vec<&'a Revision>> {
    let (mut found, mut seen, mut next) = (Vec::new(), BTreeSet::new(), from.parents.clone());
    while let Some(id) = next.pop() {
        let parent = history.iter().find(|one| one.version.id == id)?;
        match (seen.insert(id), is_sound(parent)) {
            (false, _) => {}
            (true, true) => found.push(parent),
            (true, false) => next.extend(&parent.parents),
        }
    }
    // A merge leads both to a colleague's version and to the one that this replaced.
    let replaced = ancestors(history, found.iter().copied());
    found.retain(|one| !replaced.contains(&one.version.id));
    Some(found)
}

/// Everything that these versions supersede, directly or not.
pub fn ancestors<'a>(
    history: &[Revision],
    from: impl IntoIterator<Item = &'a Revision>,
) -> BTreeSet<VersionId> {
    let mut next: Vec<_> = from.into_iter().flat_map(|one| &one.parents).copied().collect();
    if next.is_empty() {
        return BTreeSet::new();
    }
    let by_id: BTreeMap<_, _> = history.iter().map(|one| (one.version.id, one)).collect();
    let mut all = BTreeSet::new();
    while let Some(id) = next.pop() {
        if all.insert(id) {
            next.extend(by_id.get(&id).into_iter().flat_map(|one| &one.parents));
        }
    }
    all
}

/// The versions in a circle of parents, and all that those supersede. An honest history has none.
pub fn tangled(history: &[Revision]) -> BTreeSet<VersionId> {
    let mut left = BTreeMap::from_iter(history.iter().map(|it| (it.version.id, (it, 0))));
    for id in history.iter().flat_map(|it| &it.parents) {
        left.entry(*id).and_modify(|(_, children)| *children += 1);
    }
    let mut ends = Vec::from_iter(left.values().filter(|it| it.1 == 0).map(|it| it.0));
    while let Some(end) = ends.pop() {
        left.remove(&end.version.id);
        for id in &end.parents {
            let Some((parent, children)) = left.get_mut(id) else { continue };
            *children -= 1;
            ends.extend((*children == 0).then_some(*parent));
        }
    }
    left.into_keys().collect()
}

/// Whether a deletion only takes back repacks that a change had crossed.
pub fn is_withdrawal(history: &[Revision], version: &Revision) -> bool {
    let is_parent = |one: &&Revision| version.parents.contains(&one.version.id);
    let is_crossed = |repack: &Revision| {
        let mut repeated = lineage(history, &[repack]);
        let is_edit =
            |one: &&Revision| !one.version.is_repack() && repeated.contains(&one.version.id);
        let older = ancestors(history, history.iter().filter(is_edit));
        repeated.retain(|id| !older.contains(id));
        let mut changes = history.iter().filter(|one| !one.version.is_repack() && *one != version);
        changes.any(|one| one.parents.iter().any(|id| repeated.contains(id)))
    };
    let mut parents = history.iter().filter(is_parent).peekable();
    version.path.is_none()
        && parents.peek().is_some()
        && parents.all(|one| one.version.is_repack() && is_crossed(one))
}

/// These versions and all that they supersede.
pub fn lineage(history: &[Revision], from: &[&Revision]) -> BTreeSet<VersionId> {
    let mut ids = ancestors(history, from.iter().copied());
    ids.extend(from.iter().map(|one| one.version.id));
    ids
}

/// What a version makes of its document, apart from its time.
pub fn shape(version: &Revision) -> (Option<&DocPath>, Option<(Hash, u16)>) {
    (version.path.as_ref(), version.file.map(|file| (file.hash, file.attributes.mode)))
}
