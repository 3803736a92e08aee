//! Drafts that are saved already, though no receipt says so.
//!
//! A home that is restored from a backup has the spool of that day, and lacks the receipts that came
//! later. Saving such a draft again would bring back what has been deleted or moved since. One that was
//! changed, renamed or deleted before it was saved matches no version, and is held, since only its user can tell.

use std::collections::BTreeSet;

use cranny_engine::{Revision, databases::logs_of};
use cranny_folder::{Folder, WaitReason};
use cranny_format::{DocPath, Hash, document::Attributes};

use super::{Draft, File, Lane, Receipt, Tree, receipts::Claim};
use crate::{
    error::Result,
    rows::Row,
    spool::{
        Note, Snapshot,
        records::{Key, Lineage},
    },
};

/// A draft of an earlier run.
pub struct Inherited {
    claim: Claim,
    lineage: Lineage,
    attributes: Attributes,
    held: Held,
    /// This device's last manifest of which the spool knows.
    written: u64,
    began: u64,
    /// Whether the spool has come from a backup.
    is_copied: bool,
}

/// What this device's later manifests say of such a draft.
pub enum Finding {
    Unsaved,
    Saved(Receipt),
    /// They have something else at this path, or have passed it over.
    Outdated(DocPath),
}

enum Held {
    Folder,
    Stored(Hash),
    Spooled(Snapshot),
}

impl Tree {
    pub fn has_inherited(&self) -> bool {
        !self.inherited.is_empty()
    }

    /// Whether a draft waits for the other lane's receipts, and so is for that one to look at.
    fn is_for_other(&self, lane: Lane, path: &DocPath) -> bool {
        self.drafts.get(path).is_some_and(|draft| draft.lane.is_some_and(|it| it != lane))
    }

    /// Deletions are left out: one that is saved twice changes nothing.
    pub fn inherited(&self, lane: Lane) -> Vec<Inherited> {
        let moved_from = self.moved_from();
        let describe = |path: &DocPath| {
            let (lineage, node) = (self.drafts.get(path)?.lineage.clone(), self.node_at(path)?);
            let held = match &node.file {
                None => Held::Folder,
                Some(File { stored: Some(it), .. }) => Held::Stored(it.info.hash),
                Some(file) => Held::Spooled(file.body.as_ref()?.snapshot(0..file.size())),
            };
            let claim = self.claim(path, moved_from.get(path));
            Some(Inherited {
                claim,
                lineage,
                attributes: node.attributes,
                held,
                written: self.written,
                began: self.began,
                is_copied: self.is_copied,
            })
        };
        self.inherited
            .iter()
            .filter(|it| !self.is_for_other(lane, it))
            .filter_map(describe)
            .collect()
    }

    /// Takes the receipts that were found for those, holds the outdated, and lets the others be saved.
    pub fn accept_inherited(
        &mut self,
        lane: Lane,
        receipts: &[(Receipt, bool)],
        outdated: &[DocPath],
    ) -> Result<()> {
        self.accept(receipts)?;
        for path in outdated {
            // A log that outlasted its database would corrupt the newer one.
            let logs = logs_of(path).filter(|log| self.is_companion(log) && !self.is_leftover(log));
            let mut parts = Vec::from_iter(logs.chain([path.clone()]));
            parts.retain(|it| self.drafts.contains_key(it) && self.names.contains_key(it));
            // One that has been worked on in this run is meant.
            let is_old = |it: &DocPath| self.drafts[it].last_at == self.drafts[it].first_at;
            // An answer must not discard an ignored file, which no question lists.
            if parts.iter().all(is_old) && !self.drafts.get(path).is_some_and(Draft::stays_here) {
                parts.iter().for_each(|it| self.draft(it).waits_for = Some(WaitReason::OldCopy));
                self.note(Note::default(), &parts)?;
            }
        }
        let left = self.inherited.iter().filter(|it| self.is_for_other(lane, it));
        self.inherited = left.cloned().collect();
        self.note_birth()
    }

    /// Finds out whether the spool is a copy. It counts as one until its drafts have been judged.
    pub(super) fn note_birth(&mut self) -> Result<()> {
        let known = Row::Birth.get(&self.space)?;
        let Some(birth) = self.spool.birth().filter(|it| Some(*it) != known) else { return Ok(()) };
        self.is_copied = known.is_some() && self.has_inherited();
        if !self.is_copied {
            // A full disk must not keep the mount closed. The next run tries again.
            let _ = Row::Birth.set(&self.space, &birth);
        }
        Ok(())
    }

    /// Records that the drafts have lived through this device's manifests so far.
    pub fn note_written(&mut self) {
        let written = self.space.last_written();
        if written != self.written && !self.drafts.is_empty() && self.inherited.is_empty() {
            let mut note = Note::default();
            note.set(Key::Written, Some(&written));
            self.note_done(note, []);
            self.written = written;
        }
    }
}

impl Inherited {
    /// Looks at what this device has saved at its path since its last change.
    pub fn look_up(self, folder: &Folder) -> Result<Finding> {
        let (space, path, mut later) = (folder.space(), self.claim.path(), Vec::new());
        let old = space.superseded_at(path)?.into_iter().map(|(version, _)| version);
        let live = space.entries_at(path)?.into_iter();
        let live = live.flat_map(|entry| entry.twins.into_iter().chain([entry.version]));
        for doc in BTreeSet::from_iter(old.chain(live).map(|version| version.doc)) {
            later.extend(space.history(doc)?.into_iter().filter(|it| {
                it.author == space.device()
                    && it.sequence > self.lineage.after
                    && !self.lineage.shown.versions.contains(&it.version)
                    && it.path.as_ref() == Some(path)
                    && !it.version.is_repack()
            }));
        }
        // A save from the space's folder in this run only makes a conflict. So does any under a
        // release that kept no record of its manifests.
        let may_be_folders = |it: &Revision| {
            (it.time >= self.began || self.written == 0)
                && folder.root().join(path.as_str()).exists()
        };
        // The device went on after the backup, and would have saved a draft that it still had.
        let is_restored = folder.restored_to()? >= Some(self.written.max(self.lineage.after));
        let is_outdated = !matches!(self.held, Held::Folder)
            && (is_restored
                || self.is_copied
                || later.iter().any(|it| it.sequence > self.written && !may_be_folders(it)));
        let unmatched =
            if is_outdated { Finding::Outdated(path.clone()) } else { Finding::Unsaved };
        later.retain(|it| {
            it.file.is_none_or(|file| {
                Attributes { bond: None, ..file.attributes.unmarked() } == self.attributes
            })
        });
        let has_size = |size| later.iter().filter_map(|it| it.file).any(|it| it.size == size);
        let hash = match &self.held {
            Held::Folder => None,
            Held::Stored(hash) => Some(*hash),
            Held::Spooled(bytes) if has_size(bytes.size) => Some(bytes.hash(&space.content_key())?),
            Held::Spooled(_) => return Ok(unmatched),
        };
        later.retain(|it| it.file.map(|file| file.hash) == hash);
        let first = later.into_iter().min_by_key(|it| it.sequence);
        Ok(first.map_or(unmatched, |Revision { version, file, .. }| {
            Finding::Saved(Receipt { claim: self.claim, version, file })
        }))
    }
}
