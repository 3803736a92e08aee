//! Projects that are copied in with their own ignore rules.
//!
//! Those are refused, and a copy goes on without them. So a new folder's files wait until it is filled, and
//! if a rule file was among them, until the space's folder has that.

use std::time::Duration;

use cranny_folder::{policy::Rules, repository};
use cranny_format::DocPath;

use super::{Ino, Tree, planning::folders_above};
use crate::spool::{Note, records::Key};

/// In an older folder, a refused rule file is taken for a person's slip, and holds up no work.
const COPY_MAX: Duration = Duration::from_secs(3600);

impl Tree {
    pub(super) fn note_folder_made(&mut self, ino: Ino, path: &DocPath) {
        let now = self.runtime.now();
        self.nodes.entry(ino).and_modify(|node| node.made_at = Some(now));
        if repository(path).is_none() {
            self.filling.note_made(path, now);
        }
    }

    /// Whether a new file or folder may yet be followed by rules that name it.
    pub(super) fn awaits_filling(&self, path: &DocPath) -> bool {
        self.filling.covers(path) && self.is_new_work(path)
    }

    /// Holds what is new in a folder that may be a copy, since its rule file was refused.
    pub(super) fn note_rules_refused(&mut self, folder: Ino) {
        let made_at = self.nodes.get(&folder).and_then(|node| node.made_at);
        let is_copy = made_at.is_some_and(|at| self.runtime.now() < at + COPY_MAX);
        if let Some(folder) = self.path_of(folder).filter(|_| is_copy) {
            let inside = self.drafts.iter_mut().filter(|(path, _)| path.is_within(&folder));
            inside.for_each(|(_, draft)| draft.ruling = None);
            self.unruled.insert(folder);
            self.keep_unruled();
        }
    }

    /// Has such a hold follow its folder, or with `None` end.
    pub(super) fn move_hold(&mut self, folder: &str, to: Option<&DocPath>) {
        if self.unruled.remove(folder) {
            self.unruled.extend(to.cloned());
            self.keep_unruled();
        }
    }

    /// Whether a path is held so. The holds above it end if their rules have come.
    pub(super) fn lacks_rules(&mut self, path: &DocPath, rules: &Rules) -> bool {
        for folder in folders_above(path) {
            if self.unruled.contains(folder) && rules.are_written_for(folder) {
                self.move_hold(folder, None);
            }
        }
        folders_above(path).any(|it| self.unruled.contains(it)) && self.is_new_work(path)
    }

    /// Whether a drafted path shows what the space has never had.
    fn is_new_work(&self, path: &DocPath) -> bool {
        self.drafts[path].is_ruled()
            && self.node_at(path).is_some_and(|node| node.descent().versions.is_empty())
    }

    fn keep_unruled(&mut self) {
        let mut note = Note::default();
        note.set(Key::Unruled, Some(&self.unruled).filter(|it| !it.is_empty()));
        self.note_done(note, []);
    }
}
