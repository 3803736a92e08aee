//! Edits that met an edit and a rename. Both files keep their names, so only this list tells of it.

use std::collections::BTreeMap;

use cranny_engine::{Batch, Revision};
use cranny_format::{DocPath, decode, encode};

use crate::{
    Conflict, ConflictKind, Event, Result,
    folder::Shared,
    job::Report,
    sides::{self, Fork},
};

/// The index's key for the list.
const CLASHES: [u8; 1] = [0x8f];

/// Each file that was edited here, with the file that has the other edit.
#[derive(Default)]
pub struct Clashes {
    open: BTreeMap<DocPath, DocPath>,
    is_changed: bool,
}

impl Clashes {
    /// Ends the clashes of a file that was deleted or renamed.
    pub fn settle(&mut self, gone: &DocPath) {
        let before = self.open.len();
        self.open.retain(|own, other| own != gone && other != gone);
        self.is_changed |= self.open.len() < before;
    }

    pub fn conflicts(&self) -> impl Iterator<Item = Conflict> {
        self.open.iter().map(|(own, other)| conflict(own, other))
    }
}

impl Shared {
    pub fn read_clashes(&self) -> Result<Clashes> {
        let row = self.space.db().get(&CLASHES).map_err(cranny_engine::Error::from)?;
        let open = row.map(|it| decode(&it)).transpose().map_err(cranny_engine::Error::from)?;
        let mut clashes = Clashes { open: open.unwrap_or_default(), is_changed: false };
        for own in Vec::from_iter(clashes.open.keys().cloned()) {
            if self.index.record(&own)?.is_none() {
                clashes.settle(&own);
            }
        }
        Ok(clashes)
    }

    /// Lists this device's side of such a clash, unless its user has had both sides before them.
    pub fn flag_clash(&self, history: &[Revision], report: &mut Report) -> Result<()> {
        let sides = sides::by_path(history);
        let is_own = |side: &[&Revision]| side.iter().any(|one| one.author == self.device);
        for (&own, ours) in sides.iter().filter(|(_, side)| is_own(side)) {
            for (&other, theirs) in sides.iter().filter(|(other, _)| **other != own) {
                let has_copies = |path| !self.state.lock().holdings.copies_of(path).is_empty();
                let fork = Fork::of(history, ours, theirs);
                let doc = ours[0].version.doc;
                let is_here = self.index.record(other)?.is_some_and(|it| it.version.doc == doc);
                // What was renamed before this side began was never its conflict copy.
                let was_renamed_first = fork.ours.renamed_at.is_none()
                    && fork.theirs.renamed_at.is_some_and(|at| Some(at) <= fork.ours.begun_at);
                let is_known =
                    has_copies(own) || has_copies(other) || is_here && !was_renamed_first;
                if is_known || !fork.are_both_edited() {
                    continue;
                }
                let clashes = &mut self.state.lock().holdings.clashes;
                if clashes.open.insert(own.clone(), other.clone()).is_none() {
                    clashes.is_changed = true;
                    report.events.push(Event::Conflict(conflict(own, other)));
                }
            }
        }
        Ok(())
    }

    pub fn save_clashes(&self) -> Result<()> {
        let row = {
            let clashes = &self.state.lock().holdings.clashes;
            clashes.is_changed.then(|| encode(&clashes.open))
        };
        let Some(row) = row else { return Ok(()) };
        let batch = Batch::from([(CLASHES.to_vec(), Some(row.clone()))]);
        self.space.db().write(batch, true).map_err(cranny_engine::Error::from)?;
        let clashes = &mut self.state.lock().holdings.clashes;
        clashes.is_changed = encode(&clashes.open) != row;
        Ok(())
    }
}

fn conflict(own: &DocPath, other: &DocPath) -> Conflict {
    Conflict { path: own.clone(), kind: ConflictKind::PartedFrom(other.clone()) }
}
