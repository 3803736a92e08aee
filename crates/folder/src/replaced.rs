//! Files that take the place of another.
//!
//! An editor's save continues the document. Any other file keeps or starts its own, and the one that
//! it replaced is deleted. So a link never shows it, not even one that this device has yet to hear of.

use std::{collections::HashSet, os::unix::fs::MetadataExt, sync::Arc};

use cranny_engine::{LinkStage, VersionRef};
use cranny_format::DocPath;

use crate::{
    Result,
    disk::{Stamp, Tree},
    folder::Shared,
    index::Record,
    likeness,
    past::lineage::each_history,
    plan::Step,
    push::Outgoing,
    workers::offload,
};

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
                // A disk without times of birth may give a file's number to another at each mount.
                None if stamp.born_ns != 0 && stamp.is_same_file(&copy.stamp) => false,
                None if !stamp.is_same_file(&copy.stamp) && stamp.predates(&copy.stamp) => true,
                None if linked.contains(&record.version.doc) => {
                    let gone = self.unexplained(&moved);
                    let records = gone.iter().filter_map(|it| self.index.record(it).ok()?);
                    push.vanished = Some(records.map(|it| it.version).collect());
                    gone.iter().any(|from| self.left_at_once(tree, from, path, stamp))
                }
                None => false,
            };
            if is_another {
                push.vanished = None;
                deletions.push(push.part());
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

    /// The files that have vanished, and that no rename accounts for.
    fn unexplained(&self, moved: &HashSet<DocPath>) -> Vec<DocPath> {
        let state = self.state.lock();
        let paths = state.vanished.files().map(|(from, _)| from);
        paths.filter(|from| !moved.contains(*from)).cloned().collect()
    }

    /// Whether the folder that a file has left changed at the very moment of an arrival elsewhere.
    fn left_at_once(&self, tree: &Tree, from: &DocPath, to: &DocPath, new: Stamp) -> bool {
        let folder = tree.nearest_folder(from);
        let place = folder.as_ref().map_or(self.root.clone(), |it| self.root.join(it.as_str()));
        let changed_ns =
            std::fs::symlink_metadata(place).map(|it| it.ctime() * 1_000_000_000 + it.ctime_nsec());
        changed_ns.is_ok_and(|at| at == new.changed_ns) && folder != to.parent()
    }

    /// Makes newcomers of the unknown files at linked paths that are more like a file which has
    /// vanished than like the one that they replace. An editor's save leaves no other trace of a move.
    pub async fn part_lookalikes(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        pushes: &mut Vec<Outgoing>,
    ) -> Result<()> {
        for at in 0..pushes.len() {
            let push = &mut pushes[at];
            let (Some(vanished), Some(record), Some(stamp)) =
                (push.vanished.take(), &push.case.facts.record, push.case.facts.stamp())
            else {
                continue;
            };
            let (shared, old) = (self.clone(), record.version);
            let others = offload(&*self.runtime, move || shared.departed(vanished, stamp)).await?;
            if likeness::is_more_like(self, tree, (&push.case.path, stamp), others, old).await? {
                let deletion = push.part();
                pushes.push(deletion);
            }
        }
        Ok(())
    }

    /// Adds the files whose deletion this device has saved since a file was written. Without the
    /// stores a deletion is queued, while the file has to wait.
    fn departed(&self, mut all: Vec<VersionRef>, new: Stamp) -> Result<Vec<VersionRef>> {
        let since = u64::try_from(new.made_ns() / 1_000_000_000).unwrap_or(0);
        let me = self.space.devices().into_iter().find(|it| it.id == self.device);
        if me.is_some_and(|me| me.active_at >= Some(since)) {
            each_history(&self.space, |history| {
                let own = history.iter().filter(|it| it.author == self.device && it.time >= since);
                for deletion in own.filter(|it| it.live && it.path.is_none()) {
                    let parents = deletion.parents.iter();
                    all.extend(parents.map(|id| VersionRef { id: *id, ..deletion.version }));
                }
            })?;
        }
        Ok(all)
    }
}

impl Outgoing {
    /// Lets the file start its own document, and returns the deletion of the one that it replaces.
    fn part(&mut self) -> Self {
        self.is_newcomer = true;
        Self::new(self.case.taking(Step::Vanish), None)
    }
}
