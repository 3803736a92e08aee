//! Files that take the place of others.
//!
//! Most editors save by putting a new file where the old one was. Until that is saved, it stands for the
//! document of the one that it replaced, wherever that came from and wherever it is moved.

use std::collections::HashMap;

use cranny_engine::VersionRef;
use cranny_folder::is_backup;
use cranny_format::{DocId, DocPath};

use super::{Ino, Node, Tree};
use crate::{
    programs::Program,
    spool::records::{Base, Heritage, Sight},
};

/// What the last file at a path has left for the next.
pub struct Bequest {
    from: Ino,
    heritage: Heritage,
    is_stranger: bool,
    /// Who knew it, if it was a saved version that had been moved there.
    sight: Option<Sight>,
}

impl Heritage {
    /// Goes on from the version as which a file was saved, and says whether that was a forebear.
    pub(super) fn advance(&mut self, saved: Option<Ino>, base: Base) -> bool {
        let Some(at) = self.sent.iter().position(|ino| Some(*ino) == saved) else { return false };
        self.sent.drain(..=at);
        self.base = base;
        true
    }
}

impl Bequest {
    /// The same, for a file that was saved at the path which it has left.
    pub(super) fn advance(&mut self, saved: Option<Ino>, base: Base) {
        if self.heritage.advance(saved, base) {
            (self.is_stranger, self.sight) = (false, None);
        }
    }
}

impl Node {
    /// The saved version that it goes on from, at whatever path.
    pub(super) fn descent(&self) -> &Base {
        let heir = self.file.as_ref().filter(|_| self.origin.versions.is_empty());
        heir.map_or(&self.origin, |file| &file.heritage.base)
    }

    /// The same, unless that is a part of a temporary file that took long to write.
    pub(super) fn document(&self) -> &Base {
        let unfinished = self.file.as_ref().filter(|it| it.is_first_writing && it.stored.is_none());
        unfinished.map_or(self.descent(), |file| &file.heritage.base)
    }
}

impl Tree {
    /// Notes that its file is about to leave a drafted path.
    pub(super) fn bequeath(&mut self, path: &DocPath) {
        let Some((&from, draft)) = self.names.get(path).zip(self.drafts.get(path)) else { return };
        let node = &self.nodes[&from];
        let is_moved = node.origin.hash.is_some() && node.origin != draft.lineage.shown;
        let bequest = node.file.as_ref().map(|file| {
            let mut heritage = Heritage::default();
            if !file.has_heir {
                let sent = file.heritage.sent.iter().copied().chain(file.is_sent.then_some(from));
                heritage = Heritage { base: node.document().clone(), sent: sent.collect() };
            }
            let is_stranger = file.extras.is_stranger && (is_moved || node.origin.hash.is_none());
            let sight = is_moved.then(|| self.sight(path).unwrap_or_default());
            Bequest { from, heritage, is_stranger, sight }
        });
        self.draft(path).bequest = bequest;
    }

    /// Has the file that a program has just put at a path stand for the last one there.
    pub(super) fn inherit(&mut self, path: &DocPath, program: Program) {
        let Some(Bequest { from, heritage, is_stranger, sight }) = self.draft(path).bequest.take()
        else {
            return;
        };
        let start = sight.map(|it| self.start_by(&it, &heritage.base, program, path));
        // In doubt both are kept.
        if let Some(start) = start.and_then(|it| it.unwrap_or(Some(Base::default())))
            && let Some(source) = self.vacated_by(&heritage.base)
        {
            self.draft(&source).lineage.restart().seen = Some(start);
            self.note_done(Default::default(), [&source]);
        }
        if let Some(former) = self.nodes.get_mut(&from).and_then(|it| it.file.as_mut()) {
            former.has_heir |= heritage != Heritage::default();
        }
        if let Some(file) = self.file_at(path) {
            (file.heritage, file.extras.is_stranger) = (heritage, is_stranger);
            file.has_heir = false;
        }
    }

    /// The document that the unsaved file at a path stands for.
    pub fn drafted_document(&self, path: &DocPath) -> Option<DocId> {
        let node = self.node_at(path).filter(|_| self.has_draft(path))?;
        node.descent().versions.first().map(|version| version.doc)
    }

    /// For each file that was replaced on its way to the stores, where its heirs are.
    pub(super) fn heirs(&self) -> HashMap<Ino, Vec<DocPath>> {
        let mut heirs = HashMap::<_, Vec<_>>::new();
        for path in self.drafts.keys() {
            let file = self.node_at(path).and_then(|node| node.file.as_ref());
            for sent in file.into_iter().flat_map(|file| &file.heritage.sent) {
                heirs.entry(*sent).or_default().push(path.clone());
            }
        }
        heirs
    }

    /// The drafted paths whose nodes have come from others, each with the version that it was there. Of
    /// several with one version, the first has the best claim: the file itself, unless it is its heir's backup.
    pub(super) fn arrivals(&self) -> Vec<(&DocPath, &VersionRef)> {
        let all = self.drafts.iter().filter_map(|(path, draft)| {
            let version = self.node_at(path)?.descent().versions.first()?;
            (draft.lineage.shown.versions.first() != Some(version)).then_some((path, version))
        });
        let (heirs, originals): (Vec<_>, Vec<_>) =
            all.partition(|(path, _)| self.nodes[&self.names[*path]].origin.versions.is_empty());
        let places = HashMap::<_, _>::from_iter(originals.iter().map(|&(path, it)| (it, path)));
        let (first, last): (Vec<_>, Vec<_>) = heirs
            .into_iter()
            .partition(|(path, it)| places.get(it).is_some_and(|other| is_backup(path, other)));
        [first, originals, last].concat()
    }
}
