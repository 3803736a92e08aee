//! Letting go of drafts once the stores have them.

use std::collections::{HashMap, HashSet};

use cranny_engine::{
    FileInfo, VersionRef,
    databases::{database_of, logs_of},
};
use cranny_folder::vetting;
use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use super::{Ino, Lane, Node, Tree, plain};
use crate::{
    error::Result,
    reading::Stored,
    spool::{
        Note, Spool,
        records::{Base, Key, OwnModes},
    },
};

/// Which drafts a change stands for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    /// The path that it saves, and then any that its node came from, each with its draft's id and changes.
    drafts: Vec<(DocPath, u64, u64)>,
    /// `None` for a deletion.
    pub node: Option<Ino>,
}

/// A change that is in this device's chain.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub claim: Claim,
    pub version: VersionRef,
    pub file: Option<FileInfo>,
}

impl Claim {
    pub fn path(&self) -> &DocPath {
        &self.drafts[0].0
    }
}

impl Receipt {
    fn base(&self) -> Base {
        let hash = self.file.map(|file| file.hash);
        Base { versions: vec![self.version], hash, is_conflict_copy: false }
    }
}

impl Node {
    /// Goes on from a saved version, and notes what of that needs no vetting.
    fn accept(&mut self, receipt: &Receipt, is_as_sent: bool, spool: &Spool) -> Result<()> {
        let (old, path) =
            (std::mem::replace(&mut self.origin, receipt.base()), receipt.claim.path());
        let Some((file, info)) = self.file.as_mut().zip(receipt.file) else { return Ok(()) };
        (file.is_sent, file.heritage) = Default::default();
        let mut own = Note::default();
        let is_copy = file.stored.is_some() || file.extras.copy_of.is_some();
        if old.hash != Some(info.hash) && !is_copy && vetting::may_be_settings(path) {
            own.set(Key::OwnSettings(info.hash), Some(&()));
        }
        let attributes = plain(info.attributes);
        if !file.extras.is_narrowed && vetting::attributes(path, attributes) != attributes {
            let key = Key::OwnMode(info.hash, path.file_name().into());
            let mut modes: OwnModes = spool.get(&key)?.unwrap_or_default();
            modes.insert(path.clone(), attributes.mode);
            own.set(key, Some(&modes));
        }
        if is_as_sent || file.stored.as_ref().is_some_and(|it| it.info.hash == info.hash) {
            file.stored = Some(Stored::new(receipt.version, info));
        }
        spool.write_through(own)
    }
}

impl Tree {
    pub(super) fn claim(&self, path: &DocPath, source: Option<&DocPath>) -> Claim {
        let drafts = [path].into_iter().chain(source).map(|path| {
            let lineage = &self.drafts[path].lineage;
            (path.clone(), lineage.id, lineage.changes)
        });
        Claim { drafts: drafts.collect(), node: self.outgoing(path).map(|_| self.names[path]) }
    }

    /// Keeps the other lane from a change's drafts.
    pub fn hold_for(&mut self, lane: Lane, claim: &Claim) {
        for (path, ..) in &claim.drafts {
            self.drafts.entry(path.clone()).and_modify(|draft| draft.lane = Some(lane));
        }
        let file = claim.node.and_then(|ino| self.nodes.get_mut(&ino)?.file.as_mut());
        file.into_iter().for_each(|file| file.is_sent = true);
    }

    /// Ends that for a lane that has no receipts left.
    pub fn free(&mut self, lane: Lane) {
        for draft in self.drafts.values_mut() {
            self.is_due |= draft.lane.take_if(|it| *it == lane).is_some();
        }
    }

    pub fn note_need_of_body(&mut self, path: &DocPath) {
        self.drafts.entry(path.clone()).and_modify(|draft| draft.needs_body = true);
    }

    pub fn note_trouble(&mut self, path: &DocPath, why: String) {
        let now = self.runtime.now();
        self.drafts.entry(path.clone()).and_modify(|draft| draft.trouble = Some((why, now)));
    }

    /// Drops the drafts that are saved as they stand, and has the others go on from what was saved.
    /// Each receipt comes with whether the stores have its content. Doing this twice changes nothing.
    pub fn accept(&mut self, receipts: &[(Receipt, bool)]) -> Result<()> {
        let (mut note, mut remembered) = (Note::default(), Ok(()));
        let (mut changed, mut finished) = (HashSet::new(), HashSet::new());
        let heirs = self.heirs();
        for (receipt @ Receipt { claim, .. }, is_whole) in receipts {
            let drafts = Vec::from_iter(claim.drafts.iter().filter_map(|(path, id, changes)| {
                let lineage = &self.drafts.get(path).filter(|it| it.lineage.id == *id)?.lineage;
                Some((path, lineage.changes == *changes, lineage.has_restarted_since(*changes)))
            }));
            // What was saved has bytes that a later change is to spare.
            if drafts.iter().any(|(.., has_restarted)| *has_restarted) {
                continue;
            }
            let mut paths = HashSet::<DocPath>::from_iter(drafts.iter().map(|it| it.0.clone()));
            paths.extend(claim.node.and_then(|ino| self.path_of(ino)));
            let sights = paths.iter().map(|path| {
                let sight = self.sight(path)?;
                // A file that was made here is known, even if what it hid has moved on since.
                let is_new = self.names.get(path) == claim.node.as_ref()
                    && self.node_at(path).is_some_and(|node| node.origin.hash.is_none());
                let before = if is_new { sight.last.clone() } else { self.basis(path) };
                Ok((path, sight, before))
            });
            let sights = sights.collect::<Result<Vec<_>>>()?;
            for (path, is_as_sent, _) in drafts {
                let sent = claim.node.filter(|_| path == claim.path());
                let is_displaced = self.is_displaced(sent, path, &heirs);
                let draft = self.draft(path);
                draft.lineage.shown = sent.map(|_| receipt.base()).unwrap_or_default();
                (draft.first_at, draft.lineage.seen) = (draft.last_at, None);
                // A receipt for the file before it does not make this one a document.
                draft.is_anew &= is_displaced;
                (draft.trouble, draft.needs_body, draft.was_overtaken) = (None, false, false);
                draft.bequest.iter_mut().for_each(|it| it.advance(sent, receipt.base()));
                if *is_whole && is_as_sent && self.names.get(path) == sent.as_ref() {
                    finished.insert(path.clone());
                }
            }
            if let Some(node) = claim.node.and_then(|ino| self.nodes.get_mut(&ino)) {
                let is_as_sent = finished.contains(claim.path());
                remembered = remembered.and(node.accept(receipt, is_as_sent, &self.spool));
            }
            for path in claim.node.and_then(|ino| heirs.get(&ino)).into_iter().flatten() {
                let Some(file) = self.file_at(path) else { continue };
                file.heritage.advance(claim.node, receipt.base());
                file.extras.is_stranger &= path != claim.path();
                changed.insert(path.clone());
            }
            for (path, mut sight, before) in sights {
                sight.advance(&before, &self.basis(path));
                let is_file = self.node_at(path).is_some_and(|node| node.file.is_some());
                let is_needed = is_file || !finished.contains(path);
                self.sights.insert(path.clone(), is_needed.then_some(sight));
            }
            changed.extend(paths);
        }
        // The files of a database keep their drafts until all are saved.
        let is_settled = |path: &DocPath| {
            finished.contains(path) || !self.drafts.contains_key(path) || self.is_leftover(path)
        };
        let is_over = |path: &&DocPath| {
            let main = database_of(path).map_or_else(|| (*path).clone(), |(main, _)| main);
            let logs = Vec::from_iter(logs_of(&main).filter(|it| self.drafts.contains_key(it)));
            !logs.iter().any(|it| self.is_companion(it))
                || logs.iter().chain([&main]).all(is_settled)
        };
        for path in Vec::from_iter(finished.iter().filter(is_over)) {
            changed.remove(path);
            self.drop_draft(path, &mut note)?;
        }
        self.is_due = true;
        let remembered = remembered.and(self.flush_sights());
        self.note(note, &changed).and(remembered)
    }

    /// Whether the file that was sent from a path has left it, with no heir there.
    fn is_displaced(
        &self,
        sent: Option<Ino>,
        path: &DocPath,
        heirs: &HashMap<Ino, Vec<DocPath>>,
    ) -> bool {
        sent.is_some_and(|ino| {
            self.names.get(path) != Some(&ino)
                && heirs.get(&ino).is_none_or(|it| !it.contains(path))
        })
    }

    pub(super) fn drop_draft(&mut self, path: &DocPath, note: &mut Note) -> Result<()> {
        let shown = self.drafts.remove(path).map(|draft| draft.lineage.shown);
        self.add_to(path, note)?;
        if let Some((&ino, shown)) = self.names.get(path).zip(shown) {
            self.node_mut(ino)?.origin = shown;
            self.forget(ino, 0);
        }
        Ok(())
    }
}
