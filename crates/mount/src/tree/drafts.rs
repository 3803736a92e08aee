//! The paths that have changed here, and keeping them in the spool.

use std::{sync::Weak, time::Duration};

use cranny_engine::{VersionRef, databases::database_of};
use cranny_folder::{SkipReason, Skipped, WaitReason, Waiting, policy::Ruling};
use cranny_format::DocPath;
use rand::RngExt;

use super::{File, Ino, Lane, Node, Sending, Tree, heirs::Bequest};
use crate::{
    error::Result,
    reading::Stored,
    spool::{
        Found, Note,
        records::{Base, Content, Extras, Heritage, Key, Lineage, NodeRecord, Record},
    },
};

#[derive(Default)]
pub struct Draft {
    pub lineage: Lineage,
    /// When it first changed since it was last sent off, and when last.
    pub first_at: Duration,
    pub last_at: Duration,
    /// Whether the spool has its latest change.
    pub is_noted: bool,
    /// The lane that is saving it.
    pub lane: Option<Lane>,
    pub sending: Weak<Sending>,
    /// Whether its file has been replaced during an upload since it was last saved.
    pub was_overtaken: bool,
    pub bequest: Option<Bequest>,
    /// Whether an unseen version has just been removed or moved, as some saves begin.
    pub awaits_rewrite: bool,
    /// For an unseen version that has come back, the path whose new file may yet turn out to equal it.
    pub spared_from: Option<DocPath>,
    /// Whether its file is a new one, that came long after the saved one had left.
    pub is_anew: bool,
    /// Whether a program has changed it or its database's log, so that the ignore rules have to be asked.
    pub is_changed: bool,
    /// The saved version that its file only hides, since the rules keep an edit of that here.
    pub edit_of: Option<Base>,
    /// Where its file lay before it was set aside. The rules for that path still count.
    pub kept_as: Option<DocPath>,
    /// What the ignore rules said when they were last asked.
    pub ruling: Option<Ruling>,
    /// Whether they cover it just as they did where it was saved, so that its move takes nothing out of the space.
    pub is_carried: bool,
    /// Whether the user, or the brakes, have let it pass.
    pub has_passed: bool,
    /// The saved file that it is known to destroy.
    pub destroyed: Option<VersionRef>,
    /// Whether the stores cannot lend it their bytes.
    pub needs_body: bool,
    pub waits_for: Option<WaitReason>,
    /// Why its last save failed, and when.
    pub trouble: Option<(String, Duration)>,
}

/// The changes that are to be saved.
#[derive(Default)]
pub struct Queue {
    pub paths: Vec<DocPath>,
    pub waiting: Vec<Waiting>,
    pub skipped: Vec<Skipped>,
    pub troubles: Vec<String>,
}

impl Draft {
    fn new(lineage: Lineage, now: Duration) -> Self {
        Self { lineage, first_at: now, last_at: now, is_noted: true, ..Self::default() }
    }

    pub fn is_held(&self) -> bool {
        self.waits_for.is_some_and(|reason| reason.held_change().is_some())
    }
}

impl Tree {
    /// Takes up what an earlier run left in the spool.
    pub fn restore(&mut self, found: Vec<Found>) -> Result<()> {
        self.passed = self.spool.get(&Key::Passed)?.unwrap_or_default();
        self.departures = self.spool.get(&Key::Departures)?.unwrap_or_default();
        self.restore_holds()?;
        self.written = self.spool.get(&Key::Written)?.unwrap_or_default();
        for (path, Record { lineage, node, is_held }, body) in found {
            if let Some(NodeRecord { id, origin, attributes, content }) = node {
                let extras = self.spool.get(&Key::Extras(path.clone()))?.unwrap_or_default();
                let heritage = self.spool.get(&Key::Heritage(path.clone()))?.unwrap_or_default();
                let file = File { body, extras, heritage, ..File::default() };
                let file = match content {
                    Content::Folder => None,
                    Content::Stored(version, info) => {
                        Some(File { stored: Some(Stored::new(version, info)), ..file })
                    }
                    Content::Spooled(_) => Some(file),
                };
                self.nodes.insert(id, Node::new(Some(path.clone()), origin, attributes, file));
                self.names.insert(path.clone(), id);
                self.date(id);
            }
            let is_outdated =
                is_held && self.spool.get::<()>(&Key::Outdated(path.clone()))?.is_some();
            let waits_for = is_held.then_some(match self.names.contains_key(&path) {
                true if is_outdated => WaitReason::OldCopy,
                true => WaitReason::OverwriteBrake,
                false => WaitReason::DeletionBrake,
            });
            self.inherited.push(path.clone());
            let is_anew = self.spool.get::<()>(&Key::Anew(path.clone()))?.is_some();
            let edit_of = self.spool.get(&Key::EditOf(path.clone()))?;
            let kept_as = self.spool.get(&Key::KeptAs(path.clone()))?;
            let new = Draft::new(lineage, self.runtime.now());
            let draft = Draft { waits_for, is_anew, edit_of, kept_as, is_changed: true, ..new };
            self.drafts.insert(path.clone(), draft);
            self.restore_sight(&path)?;
        }
        Vec::from_iter(self.names.values().copied()).into_iter().for_each(|ino| self.rely(ino));
        self.note_birth()
    }

    /// A path's draft. A new one hides what the path last showed.
    pub(super) fn draft(&mut self, path: &DocPath) -> &mut Draft {
        if !self.drafts.contains_key(path) {
            let shown = self.node_at(path).map(|node| node.origin.clone()).unwrap_or_default();
            let (id, after) = (self.runtime.rng().random(), self.space.last_written());
            let lineage = Lineage { id, changes: 0, shown, seen: None, after };
            self.drafts.insert(path.clone(), Draft::new(lineage, self.runtime.now()));
            self.is_due = true;
        }
        self.drafts.get_mut(path).expect("it was just added")
    }

    /// Notes that a path is about to change.
    pub(super) fn begin_change(&mut self, path: &DocPath) -> Result<()> {
        self.spool.mark_unsaved(true)?;
        // No more is accepted while the disk refuses the record of an earlier change.
        self.spool.take(Note::default())?;
        self.keep_database_of(path)?;
        let (now, after) = (self.runtime.now(), self.space.last_written());
        self.filling.note_written(path, now);
        let draft = self.draft(path);
        (draft.lineage.changes, draft.lineage.after) = (draft.lineage.changes + 1, after);
        (draft.last_at, draft.is_noted, draft.has_passed, draft.destroyed) =
            (now, false, false, None);
        (draft.awaits_rewrite, draft.spared_from) = (false, None);
        // An overwritten file stays held until it is found sound.
        draft.waits_for.take_if(|reason| *reason != WaitReason::OverwriteBrake);
        for part in database_of(path).map(|(main, _)| main).iter().chain([path]) {
            let Some(draft) = self.drafts.get_mut(part) else { continue };
            // The rules go by a file's size too, and by whether it was written here.
            draft.ruling.take_if(|ruling| *ruling != Ruling::Save);
            draft.is_changed = true;
        }
        self.is_due = true;
        Ok(())
    }

    /// Gives up the changes of these paths, which then show the catalogue again.
    pub(super) fn discard(&mut self, paths: impl IntoIterator<Item = DocPath>) -> Result<()> {
        let (paths, mut note) = (Vec::from_iter(paths), Note::default());
        for path in &paths {
            self.vacate(path, &mut note);
            self.drafts.remove(path);
        }
        self.note(note, &paths)
    }

    pub fn has_draft(&self, path: &DocPath) -> bool {
        self.drafts.contains_key(path)
    }

    pub(super) fn node_at(&self, path: &DocPath) -> Option<&Node> {
        self.names.get(path).map(|ino| &self.nodes[ino])
    }

    pub(super) fn file_at(&mut self, path: &DocPath) -> Option<&mut File> {
        self.nodes.get_mut(self.names.get(path)?)?.file.as_mut()
    }

    /// Adds to a note what a path holds now, or that it has no draft any more.
    pub(super) fn add_to(&mut self, path: &DocPath, note: &mut Note) -> Result<()> {
        self.names.get(path).copied().into_iter().for_each(|ino| self.rely(ino));
        let draft = self.drafts.get_mut(path);
        let (mut record, mut file) = (None, None);
        if let Some(&id) = self.names.get(path) {
            let node = self.nodes.get_mut(&id).expect("a name has a node");
            if let Some(File { body: Some(body), stored, .. }) = &mut node.file {
                match (&draft, stored) {
                    (Some(_), None) => self.spool.insist(|| body.add_to(id, note))?,
                    _ => body.remove_from(id, note),
                }
            }
            let content = match &node.file {
                None => Content::Folder,
                Some(File { stored: Some(it), .. }) => Content::Stored(it.version, it.info),
                Some(file) => Content::Spooled(file.size()),
            };
            record = Some(NodeRecord {
                id,
                origin: node.origin.clone(),
                attributes: node.attributes,
                content,
            });
            file = node.file.as_ref().filter(|_| draft.is_some());
        }
        let (extras, heritage) = file.map(|it| (&it.extras, &it.heritage)).unzip();
        let is_outdated =
            draft.as_ref().is_some_and(|it| it.waits_for == Some(WaitReason::OldCopy));
        note.set(Key::Outdated(path.clone()), is_outdated.then_some(&()));
        note.set(Key::Anew(path.clone()), draft.as_ref().filter(|it| it.is_anew).map(|_| &()));
        note.set(Key::EditOf(path.clone()), draft.as_ref().and_then(|it| it.edit_of.as_ref()));
        note.set(Key::KeptAs(path.clone()), draft.as_ref().and_then(|it| it.kept_as.as_ref()));
        note.set(Key::Heritage(path.clone()), heritage.filter(|it| **it != Heritage::default()));
        note.set(Key::Extras(path.clone()), extras.filter(|it| **it != Extras::default()));
        let record = draft.map(|draft| {
            draft.is_noted = true;
            let is_held = draft.is_held();
            Record { lineage: draft.lineage.clone(), node: record, is_held }
        });
        note.set(Key::Draft(path.clone()), record.as_ref());
        Ok(())
    }

    /// Has what these paths hold survive a kill, together with `note`.
    pub(super) fn note<'a>(
        &mut self,
        mut note: Note,
        paths: impl IntoIterator<Item = &'a DocPath>,
    ) -> Result<()> {
        let added = Vec::from_iter(paths.into_iter().map(|path| self.add_to(path, &mut note)));
        self.spool.take(note)?;
        self.keep_sights();
        added.into_iter().collect()
    }

    /// The same for a change that has taken effect, and so must not be said to have failed. If the disk
    /// refuses it, the next change, `fsync` or closing of the mount tries again, and fails.
    pub(super) fn note_done<'a>(
        &mut self,
        note: Note,
        paths: impl IntoIterator<Item = &'a DocPath>,
    ) {
        let _ = self.note(note, paths);
    }

    /// Has a file's changes survive a kill.
    pub fn flush(&mut self, ino: Ino) -> Result<()> {
        let path = self.path_of(ino);
        let path = path.filter(|path| self.drafts.get(path).is_some_and(|draft| !draft.is_noted));
        self.note(Note::default(), &path)
    }

    /// The same for every file.
    pub fn flush_all(&mut self) -> Result<()> {
        let paths = self.drafts.iter().filter(|(_, draft)| !draft.is_noted);
        let paths = Vec::from_iter(paths.map(|(path, _)| path.clone()));
        self.note(Note::default(), &paths)
    }

    /// Refuses any further change.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Whether a file is not to be saved. A log goes wherever its database does.
    fn stays_here(&self, path: &DocPath) -> bool {
        let main = database_of(path).filter(|_| self.is_companion(path));
        let main = main.and_then(|(main, _)| self.drafts.get(&main));
        main.unwrap_or(&self.drafts[path]).stays_here() || self.is_leftover(path)
    }

    fn queued(&self) -> impl Iterator<Item = (&DocPath, &Draft)> {
        self.drafts.iter().filter(|(path, draft)| match self.names.contains_key(*path) {
            true if draft.only_deletes() => true,
            true => !self.stays_here(path) && (draft.lane.is_some() || !self.is_unchanged(path)),
            // A folder that waits for its files is no change of its own.
            false => {
                draft.lane.is_some()
                    || !draft.lineage.shown.versions.is_empty() && !self.has_removals_below(path)
            }
        })
    }

    /// The files that the rules keep here, though their user may not mean that.
    fn doubted(&self) -> impl Iterator<Item = (&DocPath, &SkipReason)> {
        let kept = self.drafts.iter().filter(|(_, draft)| draft.stays_here());
        kept.filter_map(|(path, draft)| match &draft.ruling {
            Some(Ruling::Skip(reason)) => self.node_at(path)?.file.as_ref().map(|_| (path, reason)),
            _ => None,
        })
    }

    /// Whether work would be lost with this device.
    pub fn has_queued(&self) -> bool {
        self.queued().next().is_some() || self.doubted().next().is_some()
    }

    pub fn queue(&self) -> Queue {
        let mut queue = Queue::default();
        let skipped = |path: &DocPath, reason| Skipped { path: path.as_str().into(), reason };
        queue.skipped.extend(self.doubted().map(|(path, reason)| skipped(path, reason.clone())));
        let may_save = self.space.may_save();
        for (path, draft) in self.queued() {
            if !may_save && draft.lane.is_none() {
                queue.skipped.push(skipped(path, SkipReason::ReadOnly));
                continue;
            }
            if let Some(Ruling::Wait(why)) = draft.ruling.as_ref().filter(|_| draft.awaits_ruling())
            {
                queue.troubles.push(format!("{path} is not saved: {why}"));
            }
            queue.paths.push(path.clone());
            queue
                .waiting
                .extend(draft.waits_for.map(|reason| Waiting { path: path.clone(), reason }));
            queue
                .troubles
                .extend(draft.trouble.iter().map(|(why, _)| format!("{path} is not saved: {why}")));
        }
        queue
    }

    /// Has the rules be asked again, and failed saves be tried at once.
    pub fn reconsider(&mut self) {
        self.drafts.values_mut().for_each(|draft| (draft.ruling, draft.trouble) = (None, None));
        self.is_due = true;
    }
}
