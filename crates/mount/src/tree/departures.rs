//! Unseen versions that a slow save has moved or removed.
//!
//! A save may begin by taking the old file away, and that step alone may reach the stores. It is known
//! for a save only once a new file comes. The version then comes back under a conflict's name.

use std::time::Duration;

use cranny_engine::Revision;
use cranny_format::DocPath;

use super::{Ino, Node, Tree, plain};
use crate::{
    error::Result,
    programs::Program,
    spool::{
        Note,
        records::{Base, Departure, Heritage, Key},
    },
};

/// The longest gap between the steps of a save that several programs make, as a script does.
const SCRIPT_GAP_MAX: Duration = Duration::from_secs(60);

/// The same within one process.
const PROCESS_GAP_MAX: Duration = Duration::from_secs(3600);

/// A program saves few files at a time.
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
}

impl Tree {
    /// Notes that a program, which knows only the version `start`, is taking a path's file away.
    pub(super) fn note_departure(&mut self, path: &DocPath, start: &Base, by: Program, ends: bool) {
        let (victim, at) = (self.basis(path), self.runtime.wall());
        let is_it = |it: &&mut Departure| it.victim.hash == victim.hash && it.is_recent(by, at);
        let (mut has_moved, mut is_backup) = (false, false);
        for earlier in self.departures.iter_mut().filter(is_it) {
            is_backup |= earlier.is_replaced && !earlier.is_removed
                || path.as_str().ends_with('~')
                || cranny_folder::is_backup(&earlier.from, path);
            (earlier.at, earlier.is_removed, has_moved) = (at, earlier.is_removed || ends, true);
        }
        // One that was never read is removed on purpose.
        let was_read = start.hash.is_some();
        let may_begin_save = !by.is_searcher() && (!ends || was_read && !is_backup);
        if may_begin_save {
            self.departures.retain(|it| it.from != *path && it.at.abs_diff(at) < PROCESS_GAP_MAX);
            self.departures.drain(..self.departures.len().saturating_sub(KEPT_MAX));
            let (from, is_removed, is_replaced) = (path.clone(), ends, false);
            self.departures.push(Departure { from, victim, by, at, is_removed, is_replaced });
        }
        // Moving thousands of unread files must not write the list for each.
        if may_begin_save && was_read || has_moved {
            self.store_departures();
        }
    }

    /// Notes that a program is removing a file that it knows. An earlier removal there began no save.
    pub(super) fn forget_removal(&mut self, path: &DocPath) {
        let is_over = |it: &mut Departure| it.from == *path && it.is_removed && !it.is_replaced;
        if self.departures.extract_if(.., is_over).count() > 0 {
            self.store_departures();
        }
    }

    /// Notes that a program is about to put a file at an empty path.
    pub(super) fn resume_save(&mut self, path: &DocPath, program: Program) -> Result<Resumed> {
        let now = self.runtime.wall();
        let is_it =
            |it: &Departure| it.from == *path && !it.is_replaced && it.is_recent(program, now);
        let at = self.departures.iter().position(is_it).filter(|_| !self.names.contains_key(path));
        let Some(at) = at else { return Ok(Resumed::No) };
        let Departure { victim, is_removed, .. } = self.departures[at].clone();
        // An ignored backup keeps nothing for others. What is in the trash was put there on purpose.
        let is_ignored = self.drafts.iter().any(|(other, draft)| {
            draft.stays_here()
                && other.parent() == path.parent()
                && self.node_at(other).is_some_and(|it| it.origin.hash == victim.hash)
        });
        let is_lost = (is_removed || is_ignored) && self.is_doomed(&victim, path)?;
        if is_lost {
            self.keep_beside(path, &victim, Heritage::default())?;
            self.departures[at].is_removed = true;
        }
        let is_moving = self.drafts.get(path).is_some_and(|it| it.lane.is_some());
        (self.departures[at].at, self.departures[at].is_replaced) = (now, true);
        self.departures.retain(|it| it.victim.hash != victim.hash || it.from == *path);
        self.store_departures();
        Ok(match is_lost || is_moving && !is_removed {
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

    /// Whether a removed version is deleted, or will be whatever comes to the path that it had.
    fn is_doomed(&self, victim: &Base, path: &DocPath) -> Result<bool> {
        let Some(version) = victim.versions.first() else { return Ok(false) };
        let is_deleting = self.drafts.iter().any(|(other, draft)| {
            draft.lineage.start().hash == victim.hash
                && draft.lineage.start().versions.iter().any(|it| it.doc == version.doc)
                && (other != path || draft.lane.is_some())
        });
        let mut heads = self.space.history(version.doc)?.into_iter().filter(|it| it.live);
        Ok(is_deleting || heads.all(|it| it.path.is_none() && it.author == self.space.device()))
    }

    /// Keeps the unseen version in a backup that is about to be removed, if nothing else does, and says so.
    pub(super) fn keep_ousted(&mut self, path: &DocPath, program: Program) -> Result<bool> {
        let (victim, now, ino) = (self.basis(path), self.runtime.wall(), self.names[path]);
        let is_it = |it: &&Departure| {
            it.victim.hash == victim.hash
                && (it.is_replaced && !it.is_removed)
                && it.is_recent(program, now)
        };
        let from = self.departures.iter().find(is_it).map(|it| it.from.clone());
        let Some(file) = &self.nodes[&ino].file else { return Ok(false) };
        let is_alone = from.as_ref().map_or(Ok(false), |it| self.is_alone(&victim, it, path))?;
        if !file.is_ousted && !is_alone {
            return Ok(false);
        }
        let heritage =
            Heritage { base: victim.clone(), sent: Vec::from_iter(file.is_sent.then_some(ino)) };
        self.keep_beside(from.as_ref().unwrap_or(path), &victim, heritage)?;
        self.file_at(path).into_iter().for_each(|file| file.has_heir = true);
        self.departures.retain(|it| it.victim.hash != victim.hash);
        self.store_departures();
        Ok(true)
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
        self.note(Note::default(), [&place])
    }

    fn store_departures(&mut self) {
        let mut note = Note::default();
        note.set(Key::Departures, Some(&self.departures));
        self.note_done(note, []);
    }
}
