//! Finishing a change to the folder that a kill, a power loss or a failure cut short.
//!
//! The intent says what was to happen, and the disk how far that came. The user may have worked in
//! the folder since. So a file has arrived if it is at its path, and also if it was staged and is no
//! longer: it was then moved, replaced or deleted by the user. On a disk that may lose a file in the
//! middle of a rename, she is asked whether she did.

use std::collections::{BTreeSet, HashSet};

use cranny_format::DocPath;

use crate::{
    Result,
    disk::{Local, Stamp, Tree},
    examine::ancestors,
    folder::Shared,
    index::{Edit, LocalCopy, Record},
    vetting,
};

/// Ends an intent that its job could not, and returns the edits that it comes to.
pub fn recover(shared: &Shared, tree: &Tree, intent: u64) -> Result<Vec<Edit>> {
    let mut missing = shared.index.staged(intent)?;
    let staging = tree.inventory().map_err(|trouble| shared.disk_error(trouble))?;
    let witness = shared.index.witness(intent)?.filter(|witness| staging.bears_out(witness));
    let intended = shared.index.intended(intent)?;
    // A save may have taken the old file's place just before that was to leave, and left instead.
    let known = intended.iter().flat_map(|edit| [&edit.old, &edit.new]).filter_map(stamp_of);
    let (files, looks): (HashSet<_>, HashSet<_>) =
        known.map(|it| ((it.inode, it.born_ns), (it.size, it.modified_ns))).unzip();
    let is_known = |it: &Stamp| {
        files.contains(&(it.inode, it.born_ns)) || looks.contains(&(it.size, it.modified_ns))
    };
    for Edit { path, old, .. } in intended.iter().filter(|edit| !is_as_before(tree, edit)) {
        for name in stamp_of(old).iter().flat_map(|old| staging.taken_for(old)) {
            tree.rescue(name, path, is_known).map_err(|trouble| shared.disk_error(trouble))?;
        }
    }
    let (removals, arrivals): (Vec<_>, Vec<_>) =
        intended.into_iter().partition(|edit| edit.new.is_none());
    let holds = |path: &DocPath, record: &Option<Record>| {
        record.as_ref().is_some_and(|record| match (tree.look(path), record.file) {
            // A copy of the whole disk has other inodes.
            (Local::File(now), Some(LocalCopy { stamp, .. })) => {
                now.is_same_file(&stamp) || witness.is_none() && has_looks_of(&now, &stamp)
            }
            (local, copy) => copy.is_none() && matches!(local, Local::Folder { .. }),
        })
    };
    let unmoved = removals.iter().filter(|edit| holds(&edit.path, &edit.old));
    let unmoved: HashSet<_> = unmoved.filter_map(|edit| Some(stamp_of(&edit.old)?.id())).collect();
    missing.retain(|path, name| tree.lacks_staged(name) && tree.look(path) == Local::Absent);
    shared.hold_deletions(missing.keys())?;
    let (mut arrived, undone): (Vec<_>, Vec<_>) = arrivals.into_iter().partition(|edit| {
        match stamp_of(&edit.new) {
            _ if missing.contains_key(&edit.path) => true,
            Some(new) if staging.name_of(&new).is_some() => false,
            // It was only to be retouched, so a user who took it away had the new version's bytes.
            Some(new) if stamp_of(&edit.old).is_some_and(|old| old.is_same_file(&new)) => {
                holds(&edit.path, &edit.new) || tree.look(&edit.path) == Local::Absent
            }
            // The new one may have the same size and time.
            Some(new) if stamp_of(&edit.old).is_some() && holds(&edit.path, &edit.old) => {
                matches!(tree.look(&edit.path), Local::File(now) if staging.is_same(&now, &new))
            }
            Some(new) if witness.is_some() && !unmoved.contains(&new.id()) => {
                !holds(&edit.path, &edit.old)
            }
            _ => holds(&edit.path, &edit.new),
        }
    });
    arrived.iter_mut().for_each(|edit| finish_retouching(tree, edit));

    // The folders that were made for files that never came have to go before others can return.
    let needed = Vec::from_iter(arrived.iter().map(|edit| &edit.path));
    prune(shared, tree, undone.iter().map(|edit| &edit.path), [], &needed);
    let awaited = undone.iter().filter_map(|edit| edit.new.as_ref());
    let (docs, hashes): (HashSet<_>, HashSet<_>) =
        awaited.map(|new| (new.version.doc, new.file.map(|copy| copy.info.hash))).unzip();
    let (mut edits, mut returned) = (Vec::new(), Vec::new());
    // A disk that cannot swap two files has the old one leave first.
    for Edit { path, old, .. } in undone.iter().filter(|it| tree.look(&it.path) == Local::Absent) {
        match stamp_of(old).and_then(|old| staging.displaced(path, &old)) {
            Some(file) if tree.put_back(&file).is_ok() => {}
            // Where inodes do not last, it cannot be found, and is fetched again.
            _ if old.is_some() && !tree.is_on_local_disk() => {
                edits.push(Edit { path: path.clone(), old: old.clone(), new: None });
            }
            _ => {}
        }
    }
    for edit in removals {
        let Some(old) = &edit.old else { continue };
        let is_needed = |copy: &LocalCopy| {
            docs.contains(&old.version.doc) || hashes.contains(&Some(copy.info.hash))
        };
        let left =
            old.file.filter(is_needed).and_then(|it| staging.displaced(&edit.path, &it.stamp));
        if left.is_some_and(|file| tree.put_back(&file).is_ok()) {
            returned.push(edit.path);
        } else if !holds(&edit.path, &edit.old) {
            edits.push(edit);
        }
    }
    // Or a power loss would bring back what the intent alone explains.
    let restored = Vec::from_iter(returned.iter().chain(undone.iter().map(|edit| &edit.path)));
    tree.flush(&restored).map_err(|trouble| shared.disk_error(trouble))?;
    prune(shared, tree, edits.iter().map(|edit| &edit.path), [], &needed);

    edits.append(&mut arrived);
    shared.record(tree, &edits, Some(intent))?;
    let unused = undone.iter().filter_map(|edit| staging.name_of(&stamp_of(&edit.new)?));
    // What stays is found again at the next start.
    unused.for_each(|name| drop(tree.discard_leftover(name, Some(&shared.space.content_key()))));
    witness.iter().for_each(|witness| tree.dismiss(witness));
    shared.state.lock().unsettled_folders.remove(&intent);
    Ok(edits)
}

/// Removes these `folders`, and those above the paths that were `left` if they have no document to
/// keep them. Any that holds something stays, as does one above a path that is `arriving`.
pub fn prune<'a>(
    shared: &Shared,
    tree: &Tree,
    left: impl Iterator<Item = &'a DocPath>,
    folders: impl IntoIterator<Item = &'a DocPath>,
    arriving: &[&DocPath],
) {
    let removed: BTreeSet<_> = folders.into_iter().cloned().collect();
    let all: BTreeSet<_> = left.flat_map(ancestors).chain(removed.iter().cloned()).collect();
    let needed = arriving.iter().filter(|_| !all.is_empty()).flat_map(|path| ancestors(path));
    let needed: HashSet<_> = needed.collect();
    let selection = shared.state.lock().selection.clone();
    let is_kept = |folder: &DocPath| {
        let shown = || shared.space.entry(folder).ok().flatten();
        shared.index.record(folder).is_ok_and(|it| it.is_some_and(|it| it.file.is_none()))
            || selection.contains(folder) && shown().is_some_and(|entry| entry.file.is_none())
    };
    for folder in all.iter().rev().filter(|folder| !needed.contains(*folder)) {
        if removed.contains(folder) || !is_kept(folder) {
            tree.remove_folder(folder);
        }
    }
}

/// Gives a file that has arrived the time and permissions that were meant for it, unless the user
/// has changed those since.
fn finish_retouching(tree: &Tree, Edit { path, old, new }: &mut Edit) {
    let (Some(copy), Local::File(now)) =
        (new.as_mut().and_then(|new| new.file.as_mut()), tree.look(path))
    else {
        return;
    };
    let before = copy.stamp;
    let shown = vetting::moved_attributes(path, before.mode, path, copy.info.attributes);
    let old = old.as_ref().and_then(|old| old.file).filter(|it| it.stamp.is_same_file(&before));
    let meant = tree.fitted(path, &before, old.map(|it| it.synced_mode(path)), shown);
    let is_ours = now.is_same_file(&before)
        && now.size == before.size
        && [before.modified_ns, meant.modified_ns].contains(&now.modified_ns)
        && [before.mode, meant.mode].contains(&now.mode);
    if is_ours {
        let retouched = (now.attributes() != meant).then(|| tree.retouch(path, &now, meant).ok());
        copy.stamp = retouched.flatten().unwrap_or(now);
    }
}

fn is_as_before(tree: &Tree, edit: &Edit) -> bool {
    stamp_of(&edit.old).is_none_or(|old| tree.look(&edit.path) == Local::File(old))
}

fn stamp_of(record: &Option<Record>) -> Option<Stamp> {
    Some(record.as_ref()?.file?.stamp)
}

fn has_looks_of(one: &Stamp, other: &Stamp) -> bool {
    (one.size, one.modified_ns) == (other.size, other.modified_ns)
}
