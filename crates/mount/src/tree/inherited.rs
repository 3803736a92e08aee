//! Drafts that are saved already, though no receipt says so.
//!
//! A home that is restored from a backup has the spool of that day, and lacks the receipts that came
//! later. Saving such a draft again would bring back what has been deleted or moved since.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space};
use cranny_format::{DocPath, Hash, document::Attributes};

use super::{File, Lane, Receipt, Tree, receipts::Claim};
use crate::{
    error::Result,
    spool::{Snapshot, records::Lineage},
};

/// A draft of an earlier run.
pub struct Inherited {
    claim: Claim,
    lineage: Lineage,
    attributes: Attributes,
    held: Held,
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
            Some(Inherited { claim, lineage, attributes: node.attributes, held })
        };
        self.inherited
            .iter()
            .filter(|it| !self.is_for_other(lane, it))
            .filter_map(describe)
            .collect()
    }

    /// Takes the receipts that were found for those, and lets the others be saved.
    pub fn accept_inherited(&mut self, lane: Lane, receipts: &[(Receipt, bool)]) -> Result<()> {
        self.accept(receipts)?;
        let left = self.inherited.iter().filter(|it| self.is_for_other(lane, it));
        self.inherited = left.cloned().collect();
        Ok(())
    }
}

impl Inherited {
    /// The receipt that it lacks, if this device has saved the same at its path since its last change.
    pub fn find_receipt(self, space: &Space) -> Result<Option<Receipt>> {
        let (path, mut later) = (self.claim.path(), Vec::new());
        let old = space.superseded_at(path)?.into_iter().map(|(version, _)| version);
        let live = space.entries_at(path)?.into_iter();
        let live = live.flat_map(|entry| entry.twins.into_iter().chain([entry.version]));
        for doc in BTreeSet::from_iter(old.chain(live).map(|version| version.doc)) {
            later.extend(space.history(doc)?.into_iter().filter(|it| {
                it.author == space.device()
                    && it.sequence > self.lineage.after
                    && !self.lineage.shown.versions.contains(&it.version)
                    && it.file.is_none_or(|file| {
                        Attributes { bond: None, ..file.attributes.unmarked() } == self.attributes
                    })
                    && it.path.as_ref() == Some(path)
                    && !it.version.is_repack()
            }));
        }
        let has_size = |size| later.iter().filter_map(|it| it.file).any(|it| it.size == size);
        let hash = match &self.held {
            Held::Folder => None,
            Held::Stored(hash) => Some(*hash),
            Held::Spooled(bytes) if has_size(bytes.size) => Some(bytes.hash(&space.content_key())?),
            Held::Spooled(_) => return Ok(None),
        };
        later.retain(|it| it.file.map(|file| file.hash) == hash);
        let first = later.into_iter().min_by_key(|it| it.sequence);
        Ok(first.map(|Revision { version, file, .. }| Receipt { claim: self.claim, version, file }))
    }
}
