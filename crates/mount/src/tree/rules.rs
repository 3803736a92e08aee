//! Which drafts the ignore rules keep on this device.
//!
//! Nothing that is written under an ignored name leaves it. The space's own bytes may still move there, or
//! be deleted, since a mount shows every document.

use cranny_engine::databases::logs_of;
use cranny_folder::{
    SkipReason,
    policy::{Rules, Ruling},
};
use cranny_format::DocPath;

use super::{Draft, File, Ino, Node, Tree, below, join};
use crate::{error::Result, spool::records::Base};

impl Draft {
    /// Whether its file stands for no document at its path, and so may stay here.
    pub fn is_ruled(&self) -> bool {
        self.lineage.shown.versions.is_empty() || self.is_anew
    }

    /// Whether its file stays here, and the removal of the one before has yet to be saved.
    pub fn only_deletes(&self) -> bool {
        self.stays_here() && !self.lineage.shown.versions.is_empty()
    }

    pub fn stays_here(&self) -> bool {
        self.is_ruled() && self.ruling.as_ref().is_some_and(keeps)
    }

    /// Whether the rules have yet to say if it may be saved.
    pub fn awaits_ruling(&self) -> bool {
        self.needs_ruling() && matches!(self.ruling, None | Some(Ruling::Wait(_)))
    }

    fn needs_ruling(&self) -> bool {
        self.is_ruled() || self.is_changed
    }
}

fn keeps(ruling: &Ruling) -> bool {
    matches!(ruling, Ruling::KeepHere | Ruling::Skip(_))
}

/// The name of the topmost folder that keeps a file here, or an empty one if only its own name does.
fn cause<'a>(rules: &Rules, path: &'a str) -> Option<&'a str> {
    let mut folders = path.match_indices('/').map(|(end, _)| &path[..end]);
    match folders.find(|folder| keeps(&rules.on(folder, None, |_| true))) {
        Some(folder) => folder.rsplit('/').next(),
        None => keeps(&rules.on(path, Some(0), |_| true)).then_some(""),
    }
}

impl Tree {
    /// The paths to ask the rules about: those that await that, or else `all` that they count for.
    pub fn to_rule_on(&self, all: bool) -> Vec<DocPath> {
        let due = self.drafts.iter().filter(|(path, draft)| {
            self.names.contains_key(*path) && (draft.awaits_ruling() || all && draft.needs_ruling())
        });
        due.map(|(path, _)| path.clone()).collect()
    }

    /// Whether a path shows a file that stays here.
    pub fn keeps_back(&self, path: &DocPath) -> bool {
        self.names.contains_key(path) && self.drafts.get(path).is_some_and(Draft::stays_here)
    }

    /// Whether a drafted path's file, or a log of its database, was written here.
    pub(super) fn is_written(&self, path: &DocPath) -> bool {
        let is_written = |it: &DocPath| {
            self.outgoing(it).and_then(|node| node.file.as_ref()).is_some_and(File::is_written)
        };
        is_written(path) || logs_of(path).any(|log| is_written(&log) && self.is_companion(&log))
    }

    /// Has an ignored edit only hide its document, which stays as it is and where it is. It does nothing
    /// while an earlier change is on its way, and says so with `false`.
    fn keep_edit(&mut self, path: &DocPath, is_carried: bool) -> Result<bool> {
        let moved = self.node_at(path).filter(|_| is_carried).map(Node::descent);
        let source = moved.and_then(|it| self.vacated_by(it));
        if self.drafts[path].is_ruled() && source.is_none() {
            return Ok(true);
        }
        let logs = logs_of(path).filter(|it| self.drafts.contains_key(it) && self.is_companion(it));
        let parts = Vec::from_iter(logs.chain([path.clone()]));
        if parts.iter().chain(&source).any(|it| self.drafts[it].lane.is_some()) {
            return Ok(false);
        }
        let parent = self.drafts[path].lineage.start().clone();
        parts.iter().for_each(|part| self.hide_saved(part));
        self.draft(path).edit_of = Some(parent);
        self.unremove(&source)?;
        self.note(Default::default(), &parts).map(|()| true)
    }

    /// Has a path's file replace nothing, wherever it goes.
    fn hide_saved(&mut self, path: &DocPath) {
        let draft = self.draft(path);
        (draft.lineage.shown, draft.lineage.seen, draft.is_anew) = Default::default();
        draft.waits_for = None;
        if let Some(node) = self.names.get(path).and_then(|ino| self.nodes.get_mut(ino)) {
            node.origin = Base::default();
            node.file.iter_mut().for_each(|file| file.heritage = Default::default());
        }
    }

    pub fn has_rules_in_doubt(&self) -> bool {
        self.drafts.values().any(|draft| draft.awaits_ruling() && draft.ruling.is_some())
    }

    /// A renamed path, and those below it that the rules count for, each with where it would go.
    pub fn ruled_moves(
        &self,
        from: (Ino, &str),
        to: (Ino, &str),
    ) -> Result<([DocPath; 2], Vec<[DocPath; 2]>)> {
        let (old, new) = (self.path_in(from.0, from.1)?, self.path_in(to.0, to.1)?);
        let files = below(&self.drafts, Some(&old)).filter(|(path, draft)| {
            draft.is_ruled() && self.node_at(path).is_some_and(|node| node.file.is_some())
        });
        let moves = files.map(|(path, _)| {
            Ok([path.clone(), join(Some(&new), &path.as_str()[old.as_str().len() + 1..])?])
        });
        let moves = moves.collect::<Result<_>>()?;
        Ok(([old, new], moves))
    }

    pub fn rule_on(&mut self, path: &DocPath, rules: &Rules) -> Result<()> {
        let lacks_rules = self.drafts.contains_key(path) && self.lacks_rules(path, rules);
        let Some(node) = self.node_at(path).filter(|_| self.drafts.contains_key(path)) else {
            return Ok(());
        };
        let is_there = |it: DocPath| match self.drafts.contains_key(&it) {
            true => self.names.contains_key(&it),
            false => self.space.entry(&it).is_ok_and(|entry| entry.is_some()),
        };
        let has_sibling = |name: &str| join(path.parent().as_ref(), name).is_ok_and(is_there);
        let ruling = rules.on(path.as_str(), node.file.as_ref().map(File::size), has_sibling);
        let is_file = node.file.is_some();
        let body = node.file.as_ref().and_then(|file| file.body.as_ref());
        let ruling = ruling.by_head(path.as_str(), |head| {
            body.is_some_and(|it| it.snapshot(0..head.len() as u64).read_at(0, head).is_ok())
        });
        let others = self.former_main(path).into_iter().chain(self.drafts[path].kept_as.clone());
        let mut others = others.map(|it| rules.on(it.as_str(), is_file.then_some(0), |_| true));
        let mut ruling = match others.find(keeps).unwrap_or(ruling) {
            Ruling::Save if lacks_rules => Ruling::Skip(SkipReason::RulesRefused),
            ruling => ruling,
        };
        let origin = node.descent().versions.first().filter(|_| keeps(&ruling));
        let from = origin.map(|it| self.space.revision(*it)).transpose()?.flatten();
        let mut is_carried = (from.and_then(|it| it.path))
            .is_some_and(|from| cause(rules, from.as_str()) == cause(rules, path.as_str()));
        // The rule for a database decides for its logs.
        if keeps(&ruling) && self.is_written(path) && !self.is_companion(path) {
            if !self.keep_edit(path, is_carried)? {
                self.draft(path).ruling = None;
                return Ok(());
            }
            is_carried = false;
        }
        if ruling == Ruling::KeepHere && self.drafts[path].edit_of.is_some() {
            ruling = Ruling::Skip(SkipReason::IgnoredEdit);
        } else if let Some(parent) =
            self.draft(path).edit_of.take_if(|_| is_file && ruling == Ruling::Save)
        {
            self.draft(path).lineage.shown = parent;
            self.note(Default::default(), [path])?;
        }
        self.is_due |= self.drafts[path].ruling.as_ref() != Some(&ruling);
        let draft = self.draft(path);
        (draft.ruling, draft.is_carried) = (Some(ruling), is_carried);
        Ok(())
    }
}
