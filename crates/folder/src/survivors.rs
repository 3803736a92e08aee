//! Versions that a concurrent deletion has left standing. Nothing here does I/O.

use cranny_engine::{Revision, VersionRef};
use cranny_format::{DeviceId, VersionId};

use crate::past::lineage::{lineage, shape};

/// The live merges by `device` that add nothing to a file which was deleted: somebody made the same
/// merge, and a deletion followed that one.
pub fn belated(history: &[Revision], device: DeviceId) -> Vec<VersionRef> {
    let live = Vec::from_iter(history.iter().filter(|one| one.live));
    let deletions = Vec::from_iter(live.iter().copied().filter(|one| one.path.is_none()));
    let deleted = lineage(history, &deletions);
    let is_belated = |merge: &&&Revision| {
        let is_twin = |other: &Revision| {
            other.version != merge.version
                && shape(other) == shape(merge)
                && merge.parents.iter().all(|id| lineage(history, &[other]).contains(id))
        };
        merge.author == device
            && merge.file.is_some()
            && merge.parents.len() > 1
            && history.iter().any(|other| deleted.contains(&other.version.id) && is_twin(other))
    };
    live.iter().filter(is_belated).map(|one| one.version).collect()
}

/// The live version by `device` that a concurrent deletion left standing, if that is news: the
/// deletion has just `arrived`, or the version is the first since.
pub fn survivor<'a>(
    history: &'a [Revision],
    device: DeviceId,
    arrived: &[VersionId],
) -> Option<&'a Revision> {
    let live = history.iter().filter(|one| one.live);
    let deletions = live.clone().filter(|one| one.path.is_none() && one.author != device);
    live.filter(|one| one.author == device && one.file.is_some() && !one.version.is_repack()).find(
        |kept| {
            deletions.clone().any(|deletion| {
                let mut deleted = deletion.parents.iter();
                if arrived.contains(&deletion.version.id) {
                    let line = lineage(history, &[kept]);
                    deleted.any(|parent| line.contains(parent))
                } else {
                    deleted.any(|parent| kept.parents.contains(parent))
                }
            })
        },
    )
}

/// Whether a version by `device` is such a survivor, for a caller that keeps no record of arrivals.
pub fn has_survived(history: &[Revision], device: DeviceId, version: VersionRef) -> bool {
    let saved_at = history.iter().find(|one| one.version == version).map_or(0, |one| one.time);
    let later = history.iter().filter(|one| one.seen_at > saved_at).map(|one| one.version.id);
    survivor(history, device, &Vec::from_iter(later)).is_some_and(|one| one.version == version)
        && !belated(history, device).contains(&version)
}
