//! Unseen versions that a slow save has moved or removed.
//!
//! A save may begin by taking the old file away, and that step alone may reach the stores. It is known
//! for a save only once a new file comes. The version then comes back under a conflict's name.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use cranny_engine::Revision;
use cranny_format::DocPath;

use super::{Ino, Node, Tree, plain, sight::doc};
use crate::{
    error::Result,
    programs::Program,
    spool::{
        Note,
        records::{Base, Departure, Heritage, Key},
    },
};

/// The longest usual gap between the steps of a save that several programs make, as a script does.
/// After that the unseen version is still kept, but the new file is a document of its own.
const SCRIPT_GAP_MAX: Duration = Duration::from_secs(60);

/// The same within one process.
const PROCESS_GAP_MAX: Duration = Duration::from_secs(3600);

/// So many departures are at hand. The others have a row each in the spool.
const KEPT_MAX: usize = 64;

/// How a new file goes on with a save that has halted.
#[derive(PartialEq, Eq)]
pub enum Resumed {
    No,
    /// Its first step has not been sent off, so the unseen version can still be spared.
    InTime,
    /// The unseen version is kept under another name. If it was deleted, the new file goes on from that.
    Late(Base),
}

impl Resumed {
    pub fn is_late(&self) -> bool {
        matches!(self, Self::Late(_))
    }
}

impl Departure {
    fn is_recent(&self, program: Program, now: Duration) -> bool {
        let is_same = self.by == program && program.is_process();
        self.at.abs_diff(now) < if is_same { PROCESS_GAP_MAX } else { SCRIPT_GAP_MAX }
    }

    fn is_of(&self, victim: &Base) -> bool {
        self.victim.hash == victim.hash && doc(&self.victim) == doc(victim)
    }

    /// Whether a program that has not seen a `victim` may be going on with this.
    fn leads_to(&self, victim: &Base, program: Program, now: Duration) -> bool {
        self.is_of(victim) || self.victim.hash == victim.hash && self.is_recent(program, now)
    }
}

impl Tree {
    /// Notes that a program is taking away a path's file, which it has not seen. The caller then
    /// [stores](Self::store_departures) that.
    pub(super) fn note_departure(&mut self, path: &DocPath, by: Program, ends: bool) -> Result<()> {
        let (victim, at) = (self.basis(path), self.runtime.wall());
        self.find_moves_of(&victim)?;
        let is_it = |it: &&mut Departure| it.leads_to(&victim, by, at);
        let mut is_backup = false;
        for earlier in self.departures.iter_mut().filter(is_it) {
            is_backup |= earlier.is_replaced && !earlier.is_removed
                || path.as_str().ends_with('~')
                || cranny_folder::is_backup(&earlier.from, path);
            (earlier.at, earlier.is_removed) = (at, earlier.is_removed || ends);
        }
        if !(by.is_git() || ends && is_backup) {
            self.find_departure(path)?;
            self.departures.retain(|it| it.from != *path);
            self.shelve_departures()?;
            let (from, is_removed, is_replaced) = (path.clone(), ends, false);
            self.departures.push(Departure { from, victim, by, at, is_removed, is_replaced });
        }
        Ok(())
    }

    /// Keeps the list short. One that leaves it gets a row of its own, unless its save is complete.
    fn shelve_departures(&mut self) -> Result<()> {
        let (excess, mut note) = (self.departures.len().saturating_sub(KEPT_MAX), Note::default());
        let mut moves = BTreeMap::new();
        for it in self.departures[..excess].iter().filter(|it| !(it.is_removed && it.is_replaced)) {
            note.set(Key::Shelved(it.from.clone()), Some(it));
            if let Some(doc) = doc(&it.victim).filter(|_| !it.is_removed) {
                let known: Option<BTreeSet<DocPath>> = self.spool.get(&Key::ShelvedMoves(doc))?;
                moves.entry(doc).or_insert(known.unwrap_or_default()).insert(it.from.clone());
            }
        }
        moves.iter().for_each(|(doc, paths)| note.set(Key::ShelvedMoves(*doc), Some(paths)));
        self.spool.write_through(note).map(|()| drop(self.departures.drain(..excess)))
    }

    /// Has the list hold each departure that has moved a version.
    fn find_moves_of(&mut self, victim: &Base) -> Result<()> {
        let Some(doc) = doc(victim) else { return Ok(()) };
        let paths: Option<BTreeSet<DocPath>> = self.spool.get(&Key::ShelvedMoves(doc))?;
        // Making room for one must not push another of them out.
        let own = Vec::from_iter(self.departures.extract_if(.., |it| it.is_of(victim)));
        self.departures.extend(own);
        let Some(paths) = paths else { return Ok(()) };
        paths.iter().try_for_each(|path| self.find_departure(path).map(drop))?;
        let mut note = Note::default();
        note.remove(Key::ShelvedMoves(doc));
        self.spool.write_through(note)
    }

    /// Where the list has the departure from a path to which no file has come since.
    fn find_departure(&mut self, path: &DocPath) -> Result<Option<usize>> {
        let (key, mut note) = (Key::Shelved(path.clone()), Note::default());
        if let Some(shelved) = self.spool.get(&key)? {
            self.shelve_departures()?;
            self.departures.retain(|it| it.from != *path);
            self.departures.push(shelved);
            self.store_departures();
            note.remove(key);
            self.spool.write_through(note)?;
        }
        Ok(self.departures.iter().position(|it| it.from == *path && !it.is_replaced))
    }

    /// Notes that a program is changing a file that it knows. An earlier removal there began no save.
    pub(super) fn forget_removal(&mut self, path: &DocPath) -> Result<()> {
        if let Some(at) = self.find_departure(path)?.filter(|at| self.departures[*at].is_removed) {
            self.departures.remove(at);
            self.store_departures();
        }
        Ok(())
    }

    /// Whether a path has a file that only slid there, and that a program does not mean to replace: the
    /// other side of a conflict takes a name that has come free.
    fn is_stopgap(&self, path: &DocPath, program: Program) -> Result<bool> {
        let Some(Node { file: Some(file), origin, .. }) = self.node_at(path) else {
            return Ok(false);
        };
        let saved = origin.versions.first().map(|it| self.space.revision(*it)).transpose()?;
        let is_own = saved.flatten().is_some_and(|it| it.author == self.space.device());
        Ok(is_own && !file.readers.contains(&program) || self.start_for(program, path)?.is_some())
    }

    /// Notes that a program is about to put a file at a path, or to write the one there.
    pub(super) fn resume_save(&mut self, path: &DocPath, program: Program) -> Result<Resumed> {
        let Some(at) = self.find_departure(path)? else { return Ok(Resumed::No) };
        self.find_moves_of(&self.departures[at].victim.clone())?;
        let Some(at) = self.find_departure(path)? else { return Ok(Resumed::No) };
        let (now, is_empty) = (self.runtime.wall(), !self.names.contains_key(path));
        if !is_empty && !self.is_stopgap(path, program)? {
            return self.forget_removal(path).map(|()| Resumed::No);
        }
        let is_recent = self.departures[at].is_recent(program, now);
        let Departure { victim, is_removed, .. } = self.departures[at].clone();
        // An ignored backup keeps nothing for others. What is in the trash was put there on purpose.
        let is_ignored = self.drafts.iter().any(|(other, draft)| {
            draft.stays_here()
                && other.parent() == path.parent()
                && self.node_at(other).is_some_and(|it| it.origin.hash == victim.hash)
        });
        let is_lost = (is_removed || is_ignored) && self.is_doomed(&victim, path, is_recent)?;
        if is_lost {
            self.keep_beside(path, &victim, Heritage::default())?;
            self.departures[at].is_removed = true;
        }
        let is_moving = self.drafts.get(path).is_some_and(|it| it.lane.is_some());
        self.departures[at].is_replaced = true;
        if is_recent {
            self.departures[at].at = now;
        }
        self.departures.retain(|it| !it.is_of(&victim) || it.from == *path);
        self.store_departures();
        Ok(match is_lost || is_moving && !is_removed {
            _ if !is_recent || !is_empty => Resumed::No,
            true => Resumed::Late(if is_lost { victim } else { Base::default() }),
            false => Resumed::InTime,
        })
    }

    /// The same for a file that is moved there. It may be that very version, on its way back.
    pub(super) fn resume_save_by(
        &mut self,
        ino: Ino,
        path: &DocPath,
        program: Program,
    ) -> Result<Resumed> {
        let hash = self.node(ino)?.origin.hash;
        self.find_departure(path)?;
        if self.departures.extract_if(.., |it| it.from == *path && it.victim.hash == hash).count()
            > 0
        {
            self.store_departures();
        }
        self.resume_save(path, program)
    }

    /// Has the file that has come stand for the deleted document, unless it stands for one already.
    pub(super) fn go_on_from(&mut self, path: &DocPath, resumed: &Resumed) {
        if let (Some(file), Resumed::Late(victim)) = (self.file_at(path), resumed)
            && file.heritage == Heritage::default()
        {
            file.heritage.base = victim.clone();
        }
    }

    /// Whether a removed version is deleted, or will be whatever comes to the path that it had. Only
    /// a removal that `is_recent` can still be taken back there.
    fn is_doomed(&self, victim: &Base, path: &DocPath, is_recent: bool) -> Result<bool> {
        let Some(version) = victim.versions.first() else { return Ok(false) };
        let is_deleting = self.drafts.iter().any(|(other, draft)| {
            draft.lineage.start().hash == victim.hash
                && draft.lineage.start().versions.iter().any(|it| it.doc == version.doc)
                && (other != path || draft.lane.is_some() || !is_recent)
        });
        let (history, me) = (self.space.history(version.doc)?, self.space.device());
        let Some(saved) = history.iter().find(|it| it.version == *version) else {
            return Ok(false);
        };
        let is_deletion = |it: &Revision| it.path.is_none() && it.author == me;
        let is_other_side = |it: &Revision| {
            (it.author == me || it.author != saved.author)
                && it.file.is_some_and(|it| Some(it.hash) != victim.hash)
        };
        let mut heads = history.iter().filter(|it| it.live);
        let is_deleted =
            heads.clone().any(is_deletion) && heads.all(|it| is_deletion(it) || is_other_side(it));
        Ok((is_deleting || is_deleted) && (is_recent || self.space.is_whole(*version)?))
    }

    /// Keeps the unseen version in a backup that is about to be removed, if nothing else does, and says so.
    pub(super) fn keep_ousted(
        &mut self,
        path: &DocPath,
        start: &Base,
        program: Program,
    ) -> Result<bool> {
        let (victim, now, ino) = (self.basis(path), self.runtime.wall(), self.names[path]);
        self.find_moves_of(&victim)?;
        // Whoever has read an earlier version and set the file aside under another name takes it for
        // that one. Until the move is saved, the path that it left spares it.
        let draft = &self.drafts[path];
        let is_mistaken = start.hash.is_some() && draft.lineage.shown == victim;
        let is_it = |it: &&Departure| {
            (it.is_replaced || is_mistaken && it.from.file_name() != path.file_name())
                && !it.is_removed
                && it.leads_to(&victim, program, now)
        };
        // Other documents may have the same bytes.
        let found = self.departures.iter().filter(is_it).min_by_key(|it| !it.is_of(&victim));
        let from = found.map(|it| it.from.clone());
        let Some(file) = &self.nodes[&ino].file else { return Ok(false) };
        let is_alone = from.as_ref().map_or(Ok(false), |it| self.is_alone(&victim, it, path))?;
        if !file.is_ousted && !is_alone {
            return Ok(false);
        }
        let heritage =
            Heritage { base: victim.clone(), sent: Vec::from_iter(file.is_sent.then_some(ino)) };
        self.keep_beside(from.as_ref().unwrap_or(path), &victim, heritage)?;
        self.file_at(path).into_iter().for_each(|file| file.has_heir = true);
        self.departures.retain(|it| !it.is_of(&victim));
        self.store_departures();
        Ok(true)
    }

    /// Keeps an unseen version that is about to be overwritten at a path, if only its unsaved move there did.
    pub(super) fn keep_overwritten(&mut self, path: &DocPath, victim: &Base) -> Result<()> {
        let is_saved = self.drafts[path].lineage.shown == *victim;
        match self.file_at(path).is_some_and(|it| !is_saved && take(&mut it.is_ousted)) {
            true => self.keep_beside(path, victim, Heritage::default()),
            false => Ok(()),
        }
    }

    /// Whether a version that was moved to a `backup` is no longer spared where it came `from`.
    fn is_alone(&self, victim: &Base, from: &DocPath, backup: &DocPath) -> Result<bool> {
        // It may have come there by a rename that was not saved yet.
        let saved = victim.versions.first().map(|it| self.space.revision(*it)).transpose()?;
        let saved_at = saved.flatten().and_then(|it| it.path).filter(|it| it != backup);
        for path in saved_at.iter().chain([from]) {
            let mut there = self.space.entries_at(path)?.into_iter();
            if there.any(|it| it.file.map(|file| file.hash) == victim.hash)
                && self.drafts.get(path).is_none_or(|it| it.lineage.start().hash != victim.hash)
            {
                return Ok(self.drafts[backup].lane.is_some());
            }
        }
        Ok(true)
    }

    /// Shows a saved version under the name that it would have in a conflict at a path.
    fn keep_beside(&mut self, path: &DocPath, victim: &Base, heritage: Heritage) -> Result<()> {
        let revision = victim.versions.first().map(|it| self.space.revision(*it)).transpose()?;
        let Some(Revision { version, file: Some(info), .. }) = revision.flatten() else {
            return Ok(());
        };
        let mut place = self.space.conflict_name(path, version)?;
        while self.find(&place)?.is_some() || self.drafts.contains_key(&place) {
            let there = self.node_at(&place).filter(|it| !it.origin.is_conflict_copy);
            if there.and_then(Node::stored).is_some_and(|it| it.info.hash == info.hash) {
                return Ok(());
            }
            place = self.space.conflict_name(&place, version)?;
        }
        let mut file = self.saved_file(path, version, info)?;
        file.heritage = heritage;
        self.begin_change(&place)?;
        let attributes = plain(info.attributes);
        let node = Node::new(Some(place.clone()), Base::default(), attributes, Some(file));
        self.add(&place, &info.hash, node);
        self.date_parent(&place);
        self.draft(&place).spared_from = Some(path.clone());
        self.note(Note::default(), [&place])
    }

    pub(super) fn store_departures(&mut self) {
        let mut note = Note::default();
        note.set(Key::Departures, Some(&self.departures));
        self.note_done(note, []);
    }
}
