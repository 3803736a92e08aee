//! Keeping the name of a file with the side of its conflict that had it.

use std::collections::{BTreeMap, HashSet};

use cranny_engine::{Change, Space, Target, VersionRef, databases::database_of};
use cranny_format::DocPath;

use super::Rewrite;
use crate::Result;

impl Rewrite {
    /// Puts first, among the rewrites of one path, the side that ranked highest. If that side is
    /// still there and a new version would pass it, it is saved again too.
    pub(super) fn in_order_of_rank(space: &Space, all: Vec<Self>) -> Result<Vec<Self>> {
        let leaving: HashSet<_> = all.iter().flat_map(|one| one.base.iter().copied()).collect();
        let (mut ordered, mut paths) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for one in all {
            // A log goes by the name of its database.
            let is_side = database_of(&one.path).is_none();
            match &one.like {
                Some(like) if is_side && like.file.is_some() => {
                    let rank = space.rank(like.version)?;
                    paths.entry(one.path.clone()).or_default().push((rank, one));
                }
                _ => ordered.push(one),
            }
        }
        for (path, mut sides) in paths {
            sides.sort_by_key(|(rank, _)| *rank);
            let stays = |version: &VersionRef| !leaving.contains(version);
            let mut entries = space.entries_at(&path)?.into_iter();
            if let Some(entry) = entries.find(|it| it.file.is_some() && stays(&it.version))
                && space.rank(entry.version)? < sides[0].0
                && may_be_passed(space, entry.version, sides.iter().map(|(_, one)| one))?
                && let Some(like) = space.revision(entry.version)?
            {
                let base = [entry.version].into_iter().chain(entry.twins).filter(stays).collect();
                ordered.push(Self { base, path, like: Some(like) });
            }
            ordered.extend(sides.into_iter().map(|(_, one)| one));
        }
        Ok(ordered)
    }
}

/// The positions of the changes that want one path, for each path that several want.
pub(super) fn rivals(changes: &[Change]) -> Vec<Vec<usize>> {
    let mut paths = BTreeMap::<&DocPath, Vec<_>>::new();
    for (at, change) in changes.iter().enumerate() {
        if let Target::File { path, .. } | Target::Copy { path, .. } = &change.target {
            paths.entry(path).or_default().push(at);
        }
    }
    paths.into_values().filter(|all| all.len() > 1).collect()
}

fn may_be_passed<'a>(
    space: &Space,
    version: VersionRef,
    by: impl Iterator<Item = &'a Rewrite>,
) -> Result<bool> {
    let mut highest = 0;
    for base in by.flat_map(|one| &one.base) {
        highest = highest.max(space.generation(*base)?.saturating_add(1));
    }
    Ok(space.generation(version)? <= highest)
}
