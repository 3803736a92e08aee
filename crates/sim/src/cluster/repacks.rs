//! Enters the engine's repacks in the history, so that the checkers hold each to the bytes and path
//! of the write that it repeats.

use std::time::Duration;

use cranny_engine::{Revision, Space, VersionRef};

use super::history::{History, Write};

impl History {
    /// Takes note of a version if it is a repack or a file that its author has saved again, or follows a repack.
    pub(super) fn note_repack(&mut self, space: &Space, version: VersionRef, now: Duration) {
        let Ok(Some(revision)) = space.revision(version) else { return };
        let parents =
            Vec::from_iter(revision.parents.iter().map(|&id| VersionRef { id, ..version }));
        let Some(first) = parents.first().and_then(|parent| self.writes.get(parent)) else {
            return;
        };
        let shown = |it: &Revision| (it.author, it.path.clone(), it.file.map(|file| file.hash));
        let is_saved_again = !self.writes.contains_key(&version)
            && revision.file.is_some()
            && space
                .revision(parents[0])
                .ok()
                .flatten()
                .is_some_and(|it| shown(&it) == shown(&revision));
        let repeats = version.is_repack() || is_saved_again;
        if !self.writes.contains_key(&version) {
            let (path, bytes) = if repeats {
                (first.path.clone(), first.bytes.clone())
            } else if revision.path.is_none() && parents.iter().all(|it| self.is_overtaken(*it)) {
                (None, None)
            } else {
                return;
            };
            let (children, saved_at) = (Vec::new(), None);
            let write = Write {
                author: revision.author,
                path,
                bytes,
                children,
                written_at: now,
                saved_at,
                ..*first
            };
            self.writes.insert(version, write);
        }
        for parent in parents.into_iter().filter(|it| it.is_repack() || repeats) {
            let children = self.writes.get_mut(&parent).map(|write| &mut write.children);
            children
                .filter(|all| !all.contains(&version))
                .into_iter()
                .for_each(|all| all.push(version));
        }
    }

    /// Whether this is a repack of something that a user has changed. Only then may it be withdrawn.
    fn is_overtaken(&self, repack: VersionRef) -> bool {
        let parent = self.writes.iter().find(|(_, write)| write.children.contains(&repack));
        repack.is_repack()
            && parent.is_some_and(|(parent, write)| {
                write.children.iter().any(|child| !child.is_repack()) || self.is_overtaken(*parent)
            })
    }
}
