//! Which drafts the ignore rules keep on this device.

use cranny_folder::{
    SkipReason,
    policy::{Rules, Ruling},
};
use cranny_format::DocPath;
use rand::RngExt;

use super::{Draft, File, Ino, Tree, below, join};
use crate::error::Result;

/// How many of a file's earlier paths are remembered.
const KEPT_AT_MAX: usize = 8;

impl Draft {
    /// A document of the space is saved whatever the rules say, since its change would be lost.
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
        self.is_ruled() && matches!(self.ruling, None | Some(Ruling::Wait(_)))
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
            self.names.contains_key(*path) && (draft.awaits_ruling() || all && draft.is_ruled())
        });
        due.map(|(path, _)| path.clone()).collect()
    }

    /// Whether a path shows a file that stays here.
    pub fn keeps_back(&self, path: &DocPath) -> bool {
        self.names.contains_key(path) && self.drafts.get(path).is_some_and(Draft::stays_here)
    }

    /// Notes that an unsaved file is about to be renamed, and says whether it goes back to a path at which it
    /// was kept here. An editor's temporary file never does, so this is no save of a document there.
    pub(super) fn goes_back(&mut self, old: &DocPath, new: &DocPath) -> bool {
        let is_kept =
            self.drafts.get(old).is_some_and(|it| it.is_ruled() && it.ruling != Some(Ruling::Save))
                && self.node_at(old).is_some_and(|node| node.descent().hash.is_none());
        let Some(file) = self.file_at(old).filter(|_| is_kept) else { return false };
        if file.kept_at.len() < KEPT_AT_MAX && !file.kept_at.contains(old) {
            file.kept_at.push(old.clone());
        }
        file.kept_at.contains(new)
    }

    /// Has a path's file only hide the space's, and replace nothing.
    pub(super) fn hide_saved(&mut self, path: &DocPath) {
        let id = self.runtime.rng().random();
        let draft = self.draft(path);
        (draft.lineage.shown, draft.lineage.seen, draft.is_anew) = Default::default();
        // A receipt for the file before it must not count.
        draft.lineage.id = id;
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
        // It may have left a path before the rules were asked about that.
        if let Some(file) = self.file_at(path) {
            file.kept_at.retain(|it| !rules.allow(it.as_str(), false));
        }
        let Some(node) = self.node_at(path).filter(|_| self.drafts.contains_key(path)) else {
            return Ok(());
        };
        let is_there = |it: DocPath| match self.drafts.contains_key(&it) {
            true => self.names.contains_key(&it),
            false => self.space.entry(&it).is_ok_and(|entry| entry.is_some()),
        };
        let has_sibling = |name: &str| join(path.parent().as_ref(), name).is_ok_and(is_there);
        let ruling = rules.on(path.as_str(), node.file.as_ref().map(File::size), has_sibling);
        let of_main = self.former_main(path).map(|main| rules.on(main.as_str(), Some(0), |_| true));
        let ruling = match of_main.filter(keeps).unwrap_or(ruling) {
            Ruling::Save if lacks_rules => Ruling::Skip(SkipReason::RulesRefused),
            ruling => ruling,
        };
        let origin = node.descent().versions.first().filter(|_| keeps(&ruling));
        let from = origin.map(|it| self.space.revision(*it)).transpose()?.flatten();
        let is_carried = (from.and_then(|it| it.path))
            .is_some_and(|from| cause(rules, from.as_str()) == cause(rules, path.as_str()));
        self.is_due |= self.drafts[path].ruling.as_ref() != Some(&ruling);
        let draft = self.draft(path);
        (draft.ruling, draft.is_carried) = (Some(ruling), is_carried);
        Ok(())
    }
}
