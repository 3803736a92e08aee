//! The paths that have changed here, and keeping them in the spool.

use std::time::Duration;

use cranny_engine::databases::database_of;
use cranny_folder::{WaitReason, Waiting};
use cranny_format::DocPath;
use rand::RngExt;

use super::{File, Ino, Lane, Node, Tree, below, brake::HELD};
use crate::{
    error::Result,
    reading::Stored,
    spool::{
        Found, Note,
        records::{Content, Extras, Key, Lineage, NodeRecord, Record},
    },
};

pub struct Draft {
    pub lineage: Lineage,
    /// When it first changed since it was last sent off, and when last.
    pub first_at: Duration,
    pub last_at: Duration,
    /// Whether the spool has its latest change.
    pub is_noted: bool,
    /// The lane that is saving it.
    pub lane: Option<Lane>,
    /// Whether the rules keep it on this device, once they have been asked.
    pub is_ignored: Option<bool>,
    /// Whether the user, or the brake, has let its deletion pass.
    pub has_passed: bool,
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
    pub troubles: Vec<String>,
}

impl Draft {
    fn new(lineage: Lineage, now: Duration) -> Self {
        let (lane, is_ignored, has_passed, needs_body, waits_for, trouble) = Default::default();
        Self {
            lineage,
            first_at: now,
            last_at: now,
            is_noted: true,
            lane,
            is_ignored,
            has_passed,
            needs_body,
            waits_for,
            trouble,
        }
    }

    /// A document of the space is saved whatever the rules say, since its change would be lost.
    pub fn stays_here(&self) -> bool {
        self.is_ignored == Some(true) && self.lineage.shown.versions.is_empty()
    }
}

impl Tree {
    /// Takes up what an earlier run left in the spool.
    pub fn restore(&mut self, found: Vec<Found>) -> Result<()> {
        for (path, Record { lineage, node, is_held }, body) in found {
            if let Some(NodeRecord { id, origin, attributes, content }) = node {
                let extras = self.spool.get(&Key::Extras(path.clone()))?.unwrap_or_default();
                let file = File { body, extras, ..File::default() };
                let file = match content {
                    Content::Folder => None,
                    Content::Stored(version, info) => {
                        Some(File { stored: Some(Stored::new(version, info)), ..file })
                    }
                    Content::Spooled(_) => Some(file),
                };
                self.nodes.insert(id, Node::new(Some(path.clone()), origin, attributes, file));
                self.names.insert(path.clone(), id);
            }
            let waits_for = HELD.filter(|_| is_held);
            self.inherited.push(path.clone());
            self.drafts
                .insert(path, Draft { waits_for, ..Draft::new(lineage, self.runtime.now()) });
        }
        Vec::from_iter(self.names.values().copied()).into_iter().for_each(|ino| self.rely(ino));
        Ok(())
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
        let draft = self.draft(path);
        (draft.lineage.changes, draft.lineage.after) = (draft.lineage.changes + 1, after);
        (draft.last_at, draft.is_noted, draft.has_passed, draft.waits_for) =
            (now, false, false, None);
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

    pub(super) fn node_at(&self, path: &DocPath) -> Option<&Node> {
        self.names.get(path).map(|ino| &self.nodes[ino])
    }

    /// Adds to a note what a path holds now, or that it has no draft any more.
    pub(super) fn add_to(&mut self, path: &DocPath, note: &mut Note) -> Result<()> {
        self.names.get(path).copied().into_iter().for_each(|ino| self.rely(ino));
        let draft = self.drafts.get_mut(path);
        let (mut record, mut extras) = (None, None);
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
            extras = node.file.as_ref().map(|file| &file.extras).filter(|_| draft.is_some());
        }
        note.set(Key::Extras(path.clone()), extras.filter(|it| **it != Extras::default()));
        let record = draft.map(|draft| {
            draft.is_noted = true;
            let is_held = draft.waits_for == HELD;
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
            true => !self.stays_here(path) && (draft.lane.is_some() || !self.is_unchanged(path)),
            // A folder that waits for its files is no change of its own.
            false => {
                draft.lane.is_some()
                    || !draft.lineage.shown.versions.is_empty()
                        && below(&self.drafts, Some(path)).next().is_none()
            }
        })
    }

    pub fn has_queued(&self) -> bool {
        self.queued().next().is_some()
    }

    pub fn queue(&self) -> Queue {
        let mut queue = Queue::default();
        for (path, draft) in self.queued() {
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

    /// The paths that the rules have not been asked about, each with whether it is a folder.
    pub fn unjudged(&self) -> Vec<(DocPath, bool)> {
        let paths = self.drafts.iter().filter(|(_, draft)| draft.is_ignored.is_none());
        paths
            .filter_map(|(path, _)| Some((path.clone(), self.node_at(path)?.file.is_none())))
            .collect()
    }

    pub fn judge(&mut self, path: &DocPath, is_ignored: bool) {
        self.drafts.entry(path.clone()).and_modify(|draft| draft.is_ignored = Some(is_ignored));
    }

    /// Has the rules be asked again, and failed saves be tried at once.
    pub fn reconsider(&mut self) {
        self.drafts.values_mut().for_each(|draft| (draft.is_ignored, draft.trouble) = (None, None));
        self.is_due = true;
    }
}
