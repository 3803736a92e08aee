//! Which version a link shows.
//!
//! A link names a document, whose live versions may be several files: the sides of a conflict, of two
//! renames, or of a pair that an earlier release left. It follows the one that it last showed, by its
//! name and then through its renames, and in doubt stays as it is.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DocId, DocPath, VersionId, link::LinkId};

use crate::{
    Result, Revision, Space,
    databases::{is_bond, is_paged},
};

impl Space {
    /// The path of the file that a link follows or, if that is deleted, the last that it had.
    pub fn path_of_link(&self, id: LinkId) -> Result<Option<DocPath>> {
        let Some(doc) = self.with(|state| state.links.all.get(&id)?.doc()) else { return Ok(None) };
        let history = self.history(doc)?;
        let present = self.followed(&history, self.last_shown(id))?;
        let anywhere = || history.iter().find_map(|one| one.path.as_ref());
        Ok(present.and_then(|it| last_path(&history, it)).or_else(anywhere).cloned())
    }

    /// The path under which a link last followed its file, if what has come since is in doubt and
    /// has another. That may be any file, so sharing it says nothing of this link.
    pub fn former_path_of_link(&self, id: LinkId) -> Result<Option<DocPath>> {
        let Some(doc) = self.with(|state| state.links.all.get(&id)?.doc()) else { return Ok(None) };
        let (history, last) = (self.history(doc)?, self.last_shown(id));
        let Some(present) = self.followed(&history, last)? else { return Ok(None) };
        let doubted = self.doubts(id, &history, last)?.versions;
        let sound = line(&history, [present]).into_iter();
        let mut sound = sound.filter(|one| !doubted.contains(&one.version.id));
        let former = sound.find_map(|one| one.path.as_ref());
        Ok(former.filter(|it| Some(*it) != last_path(&history, present)).cloned())
    }

    pub(super) fn last_shown(&self, id: LinkId) -> Option<VersionId> {
        self.with(|state| Some(state.links.all.get(&id)?.shown?.0))
    }

    /// What the file whose version was `last` is now. With none, what the document is.
    pub(super) fn present_version(
        &self,
        doc: DocId,
        last: Option<VersionId>,
    ) -> Result<Option<Revision>> {
        Ok(self.followed(&self.history(doc)?, last)?.cloned())
    }

    /// The version that a link should show: the present one, or else the last that it may follow.
    pub(super) fn version_to_show(
        &self,
        id: LinkId,
        doc: DocId,
        last: Option<VersionId>,
    ) -> Result<Option<Revision>> {
        let shared = self.with(|state| state.links.all.get(&id)?.shared.clone());
        let is_followed = |revision: &&Revision| {
            revision.path.iter().zip(&shared).all(|(path, (_, shared))| shared.follows_to(path))
        };
        let history = self.history(doc)?;
        let Some(present) = self.followed(&history, last)? else { return Ok(None) };
        let mut line = line(&history, [present]).into_iter().filter(is_followed);
        let doubts = self.doubts(id, &history, last)?;
        let is_sound = |one: &&Revision| {
            one.path.is_none()
                || !doubts.versions.contains(&one.version.id) && self.needs_log(one) == Ok(false)
        };
        Ok(match line.next() {
            Some(newest) if !is_sound(&newest) => {
                let sound =
                    line.find(is_sound).filter(|it| !doubts.outdated.contains(&it.version.id));
                let shown = history.iter().find(|one| Some(one.version.id) == last);
                sound.or(shown).or_else(|| self.origin(id, &history).filter(|_| last.is_none()))
            }
            newest => newest,
        }
        .cloned())
    }

    /// Whether the file that a link follows is not shown to come from what was shared.
    pub(super) fn is_in_doubt(&self, id: LinkId, doc: DocId) -> Result<bool> {
        let (history, last) = (self.history(doc)?, self.last_shown(id));
        let present = self.followed(&history, last)?.filter(|it| it.file.is_some());
        let doubts = self.doubts(id, &history, last)?;
        Ok(present.is_some_and(|it| doubts.versions.contains(&it.version.id)))
    }

    /// Whether a version is a database that was saved with a log, and is not whole without that.
    pub(super) fn needs_log(&self, one: &Revision) -> Result<bool> {
        let Some(file) = one.file.filter(|file| is_paged(file.size)) else { return Ok(false) };
        if !one.live {
            return Ok(is_bond(file.attributes.modified_ns));
        }
        for log in self.partners(one.version)? {
            if self.revision(log)?.and_then(|it| it.file).is_some_and(|it| it.size > 0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a document is deleted, and no version is kept that could be restored.
    pub(super) fn is_gone_for_good(&self, doc: DocId) -> Result<bool> {
        let history = self.history(doc)?;
        let is_gone = !history.is_empty() && history.iter().all(|one| one.path.is_none());
        Ok(is_gone && !self.lacks_versions(doc)?)
    }

    fn followed<'a>(
        &self,
        history: &'a [Revision],
        last: Option<VersionId>,
    ) -> Result<Option<&'a Revision>> {
        let live = || history.iter().filter(|one| one.live);
        let last = history.iter().find(|one| Some(one.version.id) == last);
        let Some(path) = last.and_then(|last| last_path(history, last)) else {
            // An edit beats a concurrent deletion.
            return Ok(self.winner(live().filter(|one| one.file.is_some()))?.or(live().next()));
        };
        let has_name = |one: &&Revision| one.path.as_ref() == Some(path) && one.file.is_some();
        if let Some(present) = self.winner(live().filter(has_name))? {
            return Ok(Some(present));
        }
        // The others that had the name last were its conflict copies.
        let named = || history.iter().filter(has_name);
        let parents: BTreeSet<_> =
            line(history, named()).into_iter().flat_map(|one| &one.parents).collect();
        let holder = self.winner(named().filter(|one| !parents.contains(&one.version.id)))?;
        let is_heir =
            |one: &&Revision| holder.is_some_and(|it| line(history, [*one]).contains(&it));
        let (files, others): (Vec<_>, Vec<_>) =
            live().filter(is_heir).partition(|one| one.file.is_some());
        Ok(match files.iter().all(|one| one.path == files[0].path) {
            true => self.winner(files.into_iter())?.or(others.first().copied()).or(last),
            false => last,
        })
    }

    fn winner<'a>(&self, all: impl Iterator<Item = &'a Revision>) -> Result<Option<&'a Revision>> {
        let ranked = all.map(|one| Ok((self.rank(one.version)?, one)));
        Ok(ranked.collect::<Result<BTreeMap<_, _>>>()?.into_values().next())
    }
}

fn last_path<'a>(history: &'a [Revision], of: &'a Revision) -> Option<&'a DocPath> {
    line(history, [of]).into_iter().find_map(|one| one.path.as_ref())
}

/// These versions and all that they descend from, each before its parents, as in the history.
pub(super) fn line<'a>(
    history: &'a [Revision],
    from: impl IntoIterator<Item = &'a Revision>,
) -> Vec<&'a Revision> {
    let mut wanted: BTreeSet<_> = from.into_iter().map(|one| one.version.id).collect();
    let is_wanted = |one: &&Revision| {
        let is_wanted = wanted.contains(&one.version.id);
        wanted.extend(one.parents.iter().filter(|_| is_wanted));
        is_wanted
    };
    history.iter().filter(is_wanted).collect()
}
