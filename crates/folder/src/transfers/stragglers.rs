//! Picking a person's few files out of a large batch, so that they pass it. Nothing here does I/O.

use std::collections::BTreeMap;

use cranny_engine::VersionRef;
use cranny_format::DocPath;

use crate::limits::NOTES_MAX;

/// Those of some sorted paths that lie apart from the rest.
pub fn by_place(paths: &[DocPath]) -> Vec<DocPath> {
    let mut found = Vec::new();
    search(paths, 0, &mut found);
    found
}

/// The paths lie in one folder, and their names in it begin at `start`.
fn search(paths: &[DocPath], start: usize, found: &mut Vec<DocPath>) {
    fn subfolder(path: &DocPath, start: usize) -> Option<&str> {
        Some(path.as_str()[start..].split_once('/')?.0)
    }
    let groups = paths.chunk_by(|one, other| subfolder(one, start) == subfolder(other, start));
    let (few, many): (Vec<_>, Vec<_>) = groups.partition(|group| group.len() <= NOTES_MAX);
    if found.len() + few.iter().map(|group| group.len()).sum::<usize>() <= NOTES_MAX {
        found.extend(few.concat());
    }
    // Where the batch branches, all that lies below is part of it.
    if let [only] = many[..]
        && let Some(name) = subfolder(&only[0], start)
    {
        search(only, start + name.len() + 1, found);
    }
}

/// Those of some versions whose documents were not made together with many of the others.
pub fn by_making(versions: &[VersionRef]) -> Vec<VersionRef> {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    versions.iter().for_each(|version| batches.entry(version.batch()).or_default().push(*version));
    let few = Vec::from_iter(batches.into_values().filter(|all| all.len() <= NOTES_MAX).flatten());
    if few.len() <= crate::limits::URGENT_PATHS_MAX { few } else { Vec::new() }
}
