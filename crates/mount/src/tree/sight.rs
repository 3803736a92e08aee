//! Which version a save goes on from.
//!
//! A path shows a colleague's version as soon as that comes, while an editor still holds the one before.
//! So a change that destroys bytes goes on from the version that its program knows, and the space then
//! keeps both.

use std::{collections::BTreeSet, mem::take, ops::Range};

use cranny_folder::repository;
use cranny_format::{DocId, DocPath, Hash};

use super::{Ino, Node, Tree};
use crate::{
    error::Result,
    programs::Program,
    spool::{
        Note,
        records::{Base, Key, Lineage, Sight},
    },
};

/// Beyond so many programs, those that have ended are forgotten.
const PROGRAMS_KEPT: usize = 4;

/// What going on from another version adds to a draft's count of changes.
const NEW_START: u64 = 1 << 44;

/// The reading of a version that is new to its programs, and may fail.
pub struct FirstRead {
    before: Sight,
    /// Those that have opened it to read. The kernel may answer one from what it got for another.
    programs: Vec<Program>,
    failed_at: Option<u64>,
}

impl Sight {
    fn known_to(&self, program: Program, now: &Base) -> &Base {
        let own = self.programs.iter().find(|(it, _)| *it == program).map(|(_, base)| base);
        let counts =
            |own: &&Base| program.is_process() || !program.is_blind() && own.hash == now.hash;
        own.filter(counts).unwrap_or(&self.last)
    }

    /// Has those who knew a draft know the version that it was saved as.
    pub(super) fn advance(&mut self, from: &Base, to: &Base) {
        let all = self.programs.iter_mut().map(|(_, base)| base).chain([&mut self.last]);
        all.filter(|base| base.hash == from.hash).for_each(|base| base.clone_from(to));
    }
}

impl Lineage {
    /// What a change goes on from, unless it keeps the version that it hides.
    pub(super) fn start(&self) -> &Base {
        self.seen.as_ref().unwrap_or(&self.shown)
    }

    /// Notes that it is about to go on from another version.
    pub(super) fn restart(&mut self) -> &mut Self {
        self.changes += NEW_START;
        self
    }

    /// Whether it has gone on from another version since it had this many changes.
    pub(super) fn has_restarted_since(&self, changes: u64) -> bool {
        self.changes / NEW_START != changes / NEW_START
    }
}

pub(super) fn doc(base: &Base) -> Option<DocId> {
    base.versions.first().map(|version| version.doc)
}

impl Tree {
    /// The saved version of which a path's content is an edit.
    pub(super) fn basis(&self, path: &DocPath) -> Base {
        let origin = self.node_at(path).map(|node| &node.origin).filter(|it| it.hash.is_some());
        let lineage = self.drafts.get(path).map(|draft| &draft.lineage);
        let hidden = lineage.map(Lineage::start);
        origin.or(hidden).cloned().unwrap_or_default()
    }

    fn recorded_sight(&self, path: &DocPath) -> Result<Option<Sight>> {
        if let Some(sight) = self.sights.get(path) {
            return Ok(sight.clone());
        }
        if let Some(sight) = self.spool.get(&Key::Sight(path.clone()))? {
            return Ok(Some(sight));
        }
        let last = self.spool.get(&Key::Seen(path.clone()))?;
        Ok(last.map(|last| Sight { last, programs: Vec::new() }))
    }

    pub(super) fn stir(&mut self, path: &DocPath) {
        if !matches!(self.recorded_sight(path), Ok(None)) {
            self.stirred.insert(path.clone());
        }
    }

    /// The paths that have got a sight, or have one and have changed, since the last call.
    pub fn take_stirred(&mut self) -> BTreeSet<DocPath> {
        self.stirred.extend(self.sights.keys().cloned());
        take(&mut self.stirred)
    }

    /// The hash of the version that was last read or written at a path, or where its file was before.
    pub fn seen_hash(&self, path: &DocPath) -> Result<Option<Hash>> {
        if let Some(hash) = self.recorded_sight(path)?.and_then(|sight| sight.last.hash) {
            return Ok(Some(hash));
        }
        let now = self.space.entry(path)?.as_ref().map(Base::from).unwrap_or_default();
        let former = self.former_sights(&now)?.into_iter().filter_map(|it| it.last.hash);
        Ok(former.max_by_key(|it| Some(*it) == now.hash))
    }

    pub(super) fn sight(&self, path: &DocPath) -> Result<Sight> {
        if let Some(sight) = self.recorded_sight(path)? {
            return Ok(sight);
        }
        let basis = self.basis(path);
        if self.is_news(&basis)? {
            // Another version may be the other side of a conflict, which no edit here replaces.
            let mut former = self.former_sights(&basis)?.into_iter();
            return Ok(former.find(|it| it.last.hash == basis.hash).unwrap_or_default());
        }
        Ok(Sight { last: basis, programs: Vec::new() })
    }

    /// The sights that a version's document has at the paths where it was, before a colleague moved it.
    fn former_sights(&self, base: &Base) -> Result<Vec<Sight>> {
        let history = doc(base).map(|doc| self.space.history(doc)).transpose()?;
        let mut sights = Vec::new();
        for path in BTreeSet::from_iter(history.into_iter().flatten().filter_map(|it| it.path)) {
            sights.extend(self.recorded_sight(&path)?.filter(|it| doc(&it.last) == doc(base)));
        }
        Ok(sights)
    }

    /// The sight that a moved version brings to a path. A process there still holds what that replaces.
    pub(super) fn moved_sight(&self, old: &DocPath, new: &DocPath) -> Result<Sight> {
        let mut sight = self.sight(old)?;
        let mut holders = self.recorded_sight(new)?.unwrap_or_default().programs;
        holders.retain(|(it, _)| {
            it.is_process() && !it.has_ended() && sight.programs.iter().all(|(own, _)| own != it)
        });
        sight.programs.splice(..0, holders);
        Ok(sight)
    }

    /// Fits a path's sight to its draft from an earlier run. A save may have let go of the version
    /// that this spares, and then only the sight has been stored.
    pub(super) fn restore_sight(&mut self, path: &DocPath) -> Result<()> {
        let Lineage { shown, seen: Some(seen), .. } = &self.drafts[path].lineage else {
            return Ok(());
        };
        if self.node_at(path).is_some_and(|node| node.origin.hash.is_none())
            && let Some(mut sight) = self.recorded_sight(path)?
            && sight.last.hash == shown.hash
        {
            sight.advance(shown, seen);
            self.sights.insert(path.clone(), Some(sight));
        }
        Ok(())
    }

    /// Whether a colleague has saved these bytes since the space was first mounted.
    fn is_news(&self, base: &Base) -> Result<bool> {
        let Some((doc, hash)) = doc(base).zip(base.hash) else { return Ok(false) };
        let mut same = self.space.history(doc)?;
        same.retain(|it| it.file.is_some_and(|file| file.hash == hash && file.size > 0));
        Ok(same.iter().any(|it| it.author != self.space.device() || it.version.is_repack())
            && same.iter().all(|it| self.outset.get(&it.author) < Some(&it.sequence)))
    }

    /// Whether a program has read or written what a file holds.
    pub(super) fn knows(&self, program: Program, ino: Ino) -> Result<bool> {
        let node = self.node(ino)?;
        let is_reader = node.file.as_ref().is_some_and(|file| file.readers.contains(&program));
        let Some(path) = self.path_of(ino).filter(|_| !is_reader) else { return Ok(true) };
        let basis = self.basis(&path);
        Ok(self.sight(&path)?.known_to(program, &basis).hash == basis.hash)
    }

    /// Notes that it has.
    pub(super) fn note_read(&mut self, ino: Ino, program: Program) -> Result<()> {
        let node = self.node(ino)?;
        let Some(file) = &node.file else { return Ok(()) };
        // What is read through a descriptor that writes too is being updated in place, as by `tar r`.
        let is_update = file.may_be_mapped && node.writers.contains(&program);
        if file.readers.contains(&program)
            || program.is_blind() && !is_update
            || self.kept_other_version(program, ino)?
            || self.edits_other_version(program, node)
        {
            return Ok(());
        }
        self.note_known(ino, program, !program.is_searcher()).map(|()| self.keep_sights())
    }

    /// Whether a process has another version of a file open for writing from before the mount last closed.
    fn kept_other_version(&self, program: Program, ino: Ino) -> Result<bool> {
        let Some(path) = self.path_of(ino).filter(|_| program.is_process()) else {
            return Ok(false);
        };
        let (hash, sight) = (self.basis(&path).hash, self.recorded_sight(&path)?);
        let knows_other = |(it, known): &(Program, Base)| *it == program && known.hash != hash;
        Ok(sight.is_some_and(|it| it.programs.iter().any(knows_other))
            && program.writes_in_closed_mount(path.as_str()))
    }

    /// Whether a process has another version of a file open for writing. What it saves comes from that
    /// one, whatever else it reads.
    fn edits_other_version(&self, program: Program, node: &Node) -> bool {
        let mut open = self.open.iter().map(|ino| &self.nodes[ino]);
        program.is_process()
            && open.any(|other| {
                other.writers.contains(&program)
                    && other.origin.hash != node.origin.hash
                    && (other.path == node.path
                        || doc(&other.origin).is_some_and(|it| Some(it) == doc(&node.origin)))
            })
    }

    /// Leaves that until bytes are handed out.
    pub(super) fn await_read(&mut self, ino: Ino, reader: Option<Program>) -> Result<()> {
        let Some(path) = self.path_of(ino) else { return Ok(()) };
        let first = FirstRead { before: self.sight(&path)?, programs: Vec::new(), failed_at: None };
        if let Some(file) = self.file_at(&path) {
            file.first_read.get_or_insert(first.into()).programs.extend(reader);
        }
        Ok(())
    }

    /// Notes that a program gets a range of a file.
    pub fn note_served(&mut self, ino: Ino, program: Program, range: &Range<u64>) -> Result<()> {
        let mut others = Vec::new();
        if let Some(first) = self.node_mut(ino)?.file.as_mut().and_then(|it| it.first_read.as_mut())
        {
            first.failed_at.take_if(|offset| range.contains(offset));
            if first.failed_at.is_some() {
                return Ok(());
            }
            others = take(&mut first.programs);
        }
        others.into_iter().chain([program]).try_for_each(|it| self.note_read(ino, it))
    }

    /// Notes that a read has failed. Whoever got only the parts before that has not seen the version.
    pub fn note_unserved(&mut self, ino: Ino, offset: u64) {
        let Some(path) = self.path_of(ino) else { return };
        let Some(file) = self.file_at(&path).filter(|it| it.stored.is_some()) else { return };
        let Some(first) = &mut file.first_read else { return };
        first.failed_at = Some(offset);
        let before = first.before.clone();
        file.readers.clear();
        self.sights.insert(path, Some(before));
        self.keep_sights();
    }

    pub(super) fn note_known(&mut self, ino: Ino, program: Program, to_user: bool) -> Result<()> {
        if let Some(path) = self.path_of(ino) {
            let (mut sight, basis) = (self.sight(&path)?, self.basis(&path));
            let is_long = sight.programs.len() >= PROGRAMS_KEPT;
            sight.programs.retain(|(it, _)| *it != program && !(is_long && it.has_ended()));
            sight.programs.push((program, basis.clone()));
            if to_user {
                sight.last = basis;
            }
            self.sights.insert(path, Some(sight));
        }
        if let Some(file) = &mut self.node_mut(ino)?.file {
            let is_long = file.readers.len() >= PROGRAMS_KEPT;
            file.readers.retain(|it| *it != program && !(is_long && it.has_ended()));
            file.readers.push(program);
        }
        Ok(())
    }

    /// What a program's change of a path has to go on from, unless that is what the path holds.
    pub(super) fn start_for(&self, program: Program, path: &DocPath) -> Result<Option<Base>> {
        self.start_by(&self.sight(path)?, &self.basis(path), program, path)
    }

    pub(super) fn start_by(
        &self,
        sight: &Sight,
        basis: &Base,
        program: Program,
        path: &DocPath,
    ) -> Result<Option<Base>> {
        // Git writes over its own notes without reading them, and a log goes by its database.
        if basis.hash.is_none() || repository(path).is_some() || self.is_companion(path) {
            return Ok(None);
        }
        let known = sight.known_to(program, basis).clone();
        if known.hash == basis.hash {
            return Ok(None);
        }
        // A document that has left the path may live on elsewhere, and this is no edit of it.
        let is_here = doc(&known) == doc(basis)
            || self.space.entries_at(path)?.iter().any(|it| Some(it.version.doc) == doc(&known));
        Ok(Some(if is_here { known } else { Base::default() }))
    }

    /// Spares the version at a drafted path if a program that does not know it is about to destroy it:
    /// `in_place`, or by putting another file there.
    pub(super) fn spare_unseen(
        &mut self,
        path: &DocPath,
        program: Program,
        in_place: bool,
    ) -> Result<()> {
        let Some(start) = self.start_for(program, path)? else { return Ok(()) };
        let basis = self.basis(path);
        self.keep_overwritten(path, &basis)?;
        let edited = self.names.get(path).and_then(|ino| self.nodes.get_mut(ino));
        let edited = edited.filter(|node| node.origin == basis);
        let lineage = &mut self.drafts.get_mut(path).expect("its change has begun").lineage;
        lineage.restart();
        match edited {
            Some(node) if lineage.shown != basis => {
                node.origin = start.clone();
                self.spare_moved(&basis, &start)?;
            }
            // It is now as if the version had come after the change.
            Some(node) if in_place => (node.origin, lineage.shown) = (start.clone(), start),
            _ => lineage.seen = Some(start),
        }
        self.leave_logs(path)
    }

    /// The same for a file that is removed after a move, as an editor's backup is.
    pub(super) fn spare_unseen_backup(&mut self, path: &DocPath, program: Program) -> Result<()> {
        let basis = self.basis(path);
        let Some(start) = self.start_for(program, path)? else {
            return self.forget_removal(path);
        };
        self.draft(path).awaits_rewrite = true;
        if self.keep_ousted(path, &start, program)? {
            return Ok(());
        }
        self.note_departure(path, program, true)?;
        self.store_departures();
        if self.drafts[path].lineage.shown != basis && start.hash.is_some() {
            self.spare_moved(&basis, &start)?;
        }
        Ok(())
    }

    /// The empty path from which a version was moved.
    pub(super) fn vacated_by(&self, moved: &Base) -> Option<DocPath> {
        let mut vacant = self.drafts.iter().filter(|(path, _)| !self.names.contains_key(*path));
        vacant.find(|(_, it)| it.lineage.shown == *moved).map(|(path, _)| path.clone())
    }

    /// Has the path from which a version was moved give up `start` in its place.
    fn spare_moved(&mut self, moved: &Base, start: &Base) -> Result<()> {
        let source = self.vacated_by(moved);
        source.iter().for_each(|path| self.draft(path).lineage.restart().shown = start.clone());
        self.note(Note::default(), &source)
    }

    /// Takes its node from a path. If that had been moved there, what it hid was seen or spared then.
    pub(super) fn unname(&mut self, path: &DocPath) -> Option<Ino> {
        self.bequeath(path);
        let (before, ino) = (self.basis(path), self.names.remove(path)?);
        let last = self.basis(path);
        if last != before {
            self.sights.insert(path.clone(), Some(Sight { last, programs: Vec::new() }));
        }
        Some(ino)
    }

    /// Has the sights survive a kill. If the disk refuses, a later save may at worst make a conflict copy.
    pub(super) fn keep_sights(&mut self) {
        let _ = self.flush_sights();
    }

    pub fn flush_sights(&mut self) -> Result<()> {
        let mut note = Note::default();
        for (path, sight) in &self.sights {
            note.remove(Key::Seen(path.clone()));
            note.set(Key::Sight(path.clone()), sight.as_ref());
        }
        self.spool
            .write_through(note)
            .map(|()| self.stirred.extend(self.sights.drain().map(|it| it.0)))
    }
}
