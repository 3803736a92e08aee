//! Projects that are copied in with their own ignore rules.
//!
//! Those are refused, and a copy goes on without them. So a new folder's files wait until it is filled. And
//! wherever a rule file is refused, new files are held until one is saved there in the space's folder.

use std::{os::unix::fs::MetadataExt, path::Path, time::Duration};

use cranny_folder::{IGNORE_FILE, policy::Rules, repository};
use cranny_format::DocPath;
use cranny_platform::directory::stood_for;

use super::{Ino, Tree, planning::folders_above};
use crate::{
    error::Result,
    spool::{
        Note,
        records::{Key, RulesStamp},
    },
};

impl Tree {
    pub(super) fn note_folder_made(&mut self, path: &DocPath) {
        if repository(path).is_none() {
            self.filling.note_made(path, self.runtime.now());
        }
    }

    /// Whether a new file or folder may yet be followed by rules that name it.
    pub(super) fn awaits_filling(&self, path: &DocPath) -> bool {
        self.filling.covers(path) && self.is_new_work(path)
    }

    /// Whether that holds for one that was there at a time.
    pub fn is_filling(&mut self, time: Duration) -> bool {
        self.filling.take_due(self.runtime.now());
        self.drafts.iter().any(|(path, it)| it.first_at <= time && self.awaits_filling(path))
    }

    pub(super) fn restore_holds(&mut self) -> Result<()> {
        let earlier: Option<Vec<DocPath>> = self.spool.get(&Key::Unruled)?;
        let earlier = earlier.into_iter().flatten().map(|folder| (folder.to_string(), None));
        self.unruled = self.spool.get(&Key::Refusals)?.unwrap_or_else(|| earlier.collect());
        Ok(())
    }

    /// Holds what is new in a folder, since a rule file was refused there.
    pub(super) fn note_rules_refused(&mut self, folder: Ino) {
        let folder = self.nodes.get(&folder).and_then(|node| node.path.clone());
        for (path, draft) in &mut self.drafts {
            draft.ruling.take_if(|_| folder.as_ref().is_none_or(|it| path.is_within(it)));
        }
        self.hold(folder.as_ref().map_or("", DocPath::as_str));
    }

    /// Has such a hold follow its folder, or with `None` end.
    pub(super) fn move_hold(&mut self, folder: &str, to: Option<&DocPath>) {
        match (self.unruled.remove(folder), to) {
            (Some(_), Some(to)) => self.hold(to.as_str()),
            (Some(_), None) => self.keep_holds(),
            (None, _) => {}
        }
    }

    /// Whether a path is held so. The holds above it end if their rules have come.
    pub(super) fn lacks_rules(&mut self, path: &DocPath, rules: &Rules) -> bool {
        let above = || [""].into_iter().chain(folders_above(path));
        for folder in above() {
            // Rules that were there already need not be those that were refused.
            if self.unruled.get(folder).is_some_and(|it| *it != self.rules_stamp(folder))
                && rules.are_written_for(folder)
            {
                self.move_hold(folder, None);
            }
        }
        above().any(|it| self.unruled.contains_key(it)) && self.is_new_work(path)
    }

    /// Whether a drafted path shows what the space has never had.
    fn is_new_work(&self, path: &DocPath) -> bool {
        self.drafts[path].is_ruled()
            && self.node_at(path).is_some_and(|node| node.descent().versions.is_empty())
    }

    fn hold(&mut self, folder: &str) {
        self.unruled.insert(folder.into(), self.rules_stamp(folder));
        self.keep_holds();
    }

    fn rules_stamp(&self, folder: &str) -> RulesStamp {
        let folder = stood_for(folder).unwrap_or_else(|| folder.into());
        let found = self.rules_root.join(Path::new(&folder)).join(IGNORE_FILE).metadata();
        found.ok().map(|it| (it.ctime(), it.ctime_nsec()))
    }

    fn keep_holds(&mut self) {
        let mut note = Note::default();
        note.remove(Key::Unruled);
        note.set(Key::Refusals, Some(&self.unruled).filter(|it| !it.is_empty()));
        self.note_done(note, []);
    }
}
