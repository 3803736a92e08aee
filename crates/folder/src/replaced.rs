//! Files that take the place of another.
//!
//! An editor's save continues the document. Any other file keeps or starts its own, and the one that
//! it replaced is deleted. So a link never shows it, not even one that this device has yet to hear of.

use std::{collections::HashSet, os::unix::fs::MetadataExt};

use cranny_engine::LinkStage;
use cranny_format::DocPath;

use crate::{
    disk::{Stamp, Tree},
    folder::Shared,
    index::Record,
    plan::Step,
    push::Outgoing,
};

/// How far apart the times may be that one rename gives a file and the folder that it left.
const TICK_NS: i64 = 12_000_000;

impl Shared {
    /// Makes newcomers of the files that replaced others and are no edits of them.
    pub fn part_replaced(&self, tree: &Tree, pushes: &mut Vec<Outgoing>) {
        let links = self.space.links().into_iter().filter(|link| link.stage != LinkStage::Ended);
        let linked: HashSet<_> = links.map(|link| link.doc).collect();
        let moved = pushes.iter().flat_map(|push| &push.moved_from).map(|from| from.path.clone());
        let moved: HashSet<_> = moved.collect();
        let mut deletions = Vec::new();
        for push in pushes.iter_mut().filter(|push| !push.is_newcomer) {
            let (path, facts) = (&push.case.path, &push.case.facts);
            let (Some(record), Some(copy), Some(stamp)) =
                (&facts.record, facts.copy(), facts.stamp())
            else {
                continue;
            };
            let mover = push.moved_from.as_ref();
            let is_another = match mover.and_then(|it| Some((&it.path, it.facts.record.as_ref()?)))
            {
                Some((from, mover)) => !self.is_side_of(from, mover, record),
                None if stamp.is_same_file(&copy.stamp) => false,
                // An editor makes its new file after the old one was last written.
                None if (1..copy.stamp.changed_ns).contains(&stamp.born_ns) => true,
                None => {
                    linked.contains(&record.version.doc)
                        && self.resembles_vanished(tree, path, [copy.stamp, stamp], &moved)
                }
            };
            if is_another {
                push.is_newcomer = true;
                deletions.push(Outgoing::new(push.case.taking(Step::Vanish), None));
            }
        }
        pushes.append(&mut deletions);
    }

    /// Whether the moved file is a conflict copy of the one that it replaces, edited or not.
    fn is_side_of(&self, from: &DocPath, mover: &Record, record: &Record) -> bool {
        let doc = record.version.doc;
        let history = || self.space.history(doc).unwrap_or_default().into_iter();
        mover.version.doc == doc
            || from.file_name().contains(".conflict-")
                && history().any(|it| it.version.offshoot().doc == mover.version.doc)
    }

    /// Whether an unknown file may be one that has vanished, saved by an editor and then moved. The
    /// folder that it left changed at that very moment, or it changed later and the size fits.
    fn resembles_vanished(
        &self,
        tree: &Tree,
        path: &DocPath,
        [old, new]: [Stamp; 2],
        moved: &HashSet<DocPath>,
    ) -> bool {
        let gone = {
            let state = self.state.lock();
            let files = state.vanished.files().filter(|(from, _)| !moved.contains(*from));
            Vec::from_iter(files.map(|(from, stamp)| (from.clone(), stamp.size)))
        };
        gone.into_iter().any(|(from, size)| {
            let folder = tree.nearest_folder(&from);
            let place = folder.as_ref().map_or(self.root.clone(), |it| self.root.join(it.as_str()));
            let changed_ns = std::fs::symlink_metadata(place)
                .map_or(i64::MAX, |it| it.ctime() * 1_000_000_000 + it.ctime_nsec());
            let is_at_once = changed_ns == new.changed_ns && folder != path.parent();
            let fits = size.abs_diff(new.size) < old.size.abs_diff(new.size);
            is_at_once || fits && changed_ns >= new.changed_ns - TICK_NS
        })
    }
}
