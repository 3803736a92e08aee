//! Unsaved files that get other names, so that they neither hide a saved file nor are hidden by one.

use std::collections::BTreeSet;

use cranny_engine::databases::database_of;
use cranny_folder::policy::aside_name;
use cranny_format::DocPath;

use super::{Tree, below, join, planning::folders_above};
use crate::{
    error::Result,
    spool::{Note, records::Base},
};

impl Tree {
    /// For a device that has been made read-only: renames the files that were written here, and gives up
    /// moves and removals.
    pub fn set_aside(&mut self) -> Result<()> {
        let (logs, mut given_up) = (self.gather_databases()?, Vec::new());
        for path in Vec::from_iter(self.drafts.keys().cloned()) {
            if logs.values().flatten().any(|log| *log == path) {
                continue;
            }
            let parts =
                Vec::from_iter([&path].into_iter().chain(logs.get(&path).into_iter().flatten()));
            let mut files = parts.iter().filter_map(|it| self.node_at(it)?.file.as_ref());
            if !files.any(|file| file.stored.is_none() || !file.extras.pages.is_empty()) {
                let is_ignored =
                    self.drafts[&path].stays_here() && self.basis(&path).hash.is_none();
                given_up.extend(parts.into_iter().filter(|_| !is_ignored).cloned());
            } else if self.is_saved_place(&path)? {
                self.move_aside(&parts)?;
            }
        }
        self.discard(given_up)?;
        // A colleague may yet save a file of one of the names.
        self.is_due = self.has_queued();
        Ok(())
    }

    fn is_saved_place(&self, path: &DocPath) -> Result<bool> {
        Ok(self.space.entry(path)?.is_some() || self.space.has_below(path)?)
    }

    /// Renames each folder of ignored files whose place a file has taken.
    pub fn uncover_ignored(&mut self) -> Result<()> {
        let kept = self.drafts.keys().filter(|path| self.keeps_back(path));
        let folders = BTreeSet::from_iter(kept.flat_map(folders_above));
        for folder in Vec::from_iter(folders.into_iter().filter_map(|it| DocPath::new(it).ok())) {
            let is_file = match self.drafts.contains_key(&folder) {
                true => self.node_at(&folder).is_some_and(|node| node.file.is_some()),
                false => self.space.entry(&folder)?.is_some_and(|entry| entry.file.is_some()),
            };
            if is_file {
                self.move_ignored_aside(&folder)?;
            }
        }
        Ok(())
    }

    fn move_ignored_aside(&mut self, folder: &DocPath) -> Result<()> {
        let (aside, mut moves) = (self.aside_path(folder)?, Vec::new());
        for (old, draft) in below(&self.drafts, Some(folder)) {
            if self.keeps_back(old) && !draft.only_deletes() && draft.lane.is_none() {
                let new = join(Some(&aside), &old.as_str()[folder.as_str().len() + 1..])?;
                moves.push((old.clone(), new));
            }
        }
        self.move_drafts(&moves)
    }

    /// A free name beside a path.
    fn aside_path(&self, path: &DocPath) -> Result<DocPath> {
        let mut number = 1;
        loop {
            let aside = join(path.parent().as_ref(), &aside_name(path.file_name(), number))?;
            let is_drafted = self.drafts.contains_key(&aside) || self.has_drafts_below(&aside);
            if !is_drafted && !self.is_saved_place(&aside)? {
                return Ok(aside);
            }
            number += 1;
        }
    }

    /// Renames a file, and with it the logs that follow it in `parts`.
    fn move_aside(&mut self, parts: &[&DocPath]) -> Result<()> {
        let (main, mut moves) = (self.aside_path(parts[0])?, Vec::new());
        for (at, old) in parts.iter().enumerate() {
            let ending = database_of(old).filter(|_| at > 0).map_or("", |(_, ending)| ending);
            moves.push(((*old).clone(), DocPath::new(&format!("{main}{ending}"))?));
        }
        self.move_drafts(&moves)
    }

    /// Makes new files of these drafts, at other paths. The rules for their old ones still count.
    fn move_drafts(&mut self, moves: &[(DocPath, DocPath)]) -> Result<()> {
        for (old, new) in moves {
            let Some(former) = self.drafts.remove(old) else { continue };
            let Some(ino) = self.names.remove(old) else { continue };
            let node = self.node_mut(ino)?;
            (node.path, node.origin) = (Some(new.clone()), Base::default());
            node.file.iter_mut().for_each(|file| file.heritage = Default::default());
            self.names.insert(new.clone(), ino).inspect(|other| self.forget(*other, 0));
            let draft = self.draft(new);
            draft.kept_as = former.kept_as.or(Some(old.clone()));
            (draft.edit_of, draft.ruling) =
                (former.edit_of.map(|_| Base::default()), former.ruling);
        }
        self.note(Note::default(), moves.iter().flat_map(|(old, new)| [old, new]))
    }
}
