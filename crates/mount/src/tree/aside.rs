//! The unsaved changes of a device that has been made read-only. They stay, and hide no saved file.

use cranny_engine::databases::database_of;
use cranny_folder::policy::aside_name;
use cranny_format::DocPath;

use super::{Tree, join};
use crate::{
    error::Result,
    spool::{Note, records::Base},
};

impl Tree {
    /// Gives other names to the files that were written here, and gives up moves and removals.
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

    /// Renames a file, and with it the logs that follow it in `parts`.
    fn move_aside(&mut self, parts: &[&DocPath]) -> Result<()> {
        let name =
            |number| join(parts[0].parent().as_ref(), &aside_name(parts[0].file_name(), number));
        let mut number = 1;
        while self.drafts.contains_key(&name(number)?) || self.is_saved_place(&name(number)?)? {
            number += 1;
        }
        let (main, mut moves) = (name(number)?, Vec::new());
        for (at, old) in parts.iter().enumerate() {
            let ending = database_of(old).filter(|_| at > 0).map_or("", |(_, ending)| ending);
            moves.push((*old, DocPath::new(&format!("{main}{ending}"))?));
        }
        for (old, new) in &moves {
            self.drafts.remove(*old);
            let Some(ino) = self.names.remove(*old) else { continue };
            let node = self.node_mut(ino)?;
            (node.path, node.origin) = (Some(new.clone()), Base::default());
            node.file.iter_mut().for_each(|file| file.heritage = Default::default());
            self.names.insert(new.clone(), ino).inspect(|former| self.forget(*former, 0));
            self.draft(new);
        }
        self.note(Note::default(), moves.iter().flat_map(|(old, new)| [*old, new]))
    }
}
