//! Planning a return to a moment. This reads only the catalogue.

use std::{collections::BTreeMap, slice::from_ref};

use cranny_engine::{Revision, Space};
use cranny_format::DocPath;

use super::{
    databases::bond_of,
    lineage::{ancestors, each_history, lineage, live_at, may_have_lain_in, shape},
    rewrite::{Restored, Rewrite},
};
use crate::{Error, Result, SkipReason, Skipped};

/// A return to how things were.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// The file or folder, or `None` for the whole space.
    pub scope: Option<DocPath>,
    /// The moment, in seconds from 1970.
    pub moment: u64,
    /// Whether to delete what was added since.
    pub remove_newer: bool,
}

/// Live versions in the scope that were not there at the moment, by path.
type Newer = BTreeMap<DocPath, Vec<Revision>>;

/// Whether this device ignores a path. It is told whether that is a folder.
type Ignores<'a> = &'a dyn Fn(&str, bool) -> bool;

impl Rewind {
    /// What [`crate::Folder::rewind`] would save, and what it cannot bring back. No file outside the
    /// scope changes: one that has moved out stays, and what it was comes back as a new document.
    pub fn plan(&self, space: &Space) -> Result<(Vec<Rewrite>, Restored)> {
        self.plan_sparing(space, &|_, _| false)
    }

    /// [`Self::plan`], which leaves alone what this device ignores, unless the user has named that.
    pub(crate) fn plan_sparing(
        &self,
        space: &Space,
        ignores: Ignores<'_>,
    ) -> Result<(Vec<Rewrite>, Restored)> {
        let is_named = self.scope.iter().any(|it| {
            let is_file = space.entry(it).is_ok_and(|it| it.is_some_and(|it| it.file.is_some()));
            ignores(it.as_str(), !is_file)
        });
        Planner { rewind: self, ignores: (!is_named).then_some(ignores) }.plan(space)
    }
}

struct Planner<'a> {
    rewind: &'a Rewind,
    ignores: Option<Ignores<'a>>,
}

impl Planner<'_> {
    fn plan(&self, space: &Space) -> Result<(Vec<Rewrite>, Restored)> {
        let Rewind { scope, moment, remove_newer } = self.rewind;
        let (mut rewrites, mut done, mut existed) = (Vec::new(), Restored::default(), false);
        let (mut newer, mut lacks_nameless) = (Newer::new(), false);
        each_history(space, |history| match live_at(history, *moment) {
            Some(then) => {
                existed |= then.iter().any(|one| self.is_inside(one));
                rewrites.extend(self.plan_document(history, &then, &mut newer));
            }
            None => match history.iter().find(|one| self.is_inside(one)) {
                Some(inside) => inside.path.iter().for_each(|path| done.note_expired(path)),
                None if history.iter().any(|one| self.is_in_scope(one)) => {}
                None => lacks_nameless |= may_have_lain_in(space, history, from_ref(scope)),
            },
        })?;
        if lacks_nameless {
            let why =
                "that time is past the history period, and what has gone since is no longer kept";
            let path = scope.as_ref().map_or(".".to_owned(), DocPath::to_string);
            done.failed.push(Skipped { path, reason: SkipReason::Failed(why.into()) });
        }
        if !existed && let Some(renamed) = self.plan_renamed(space)? {
            return Ok((renamed, done));
        }
        if !existed && done.failed.is_empty() {
            return Err(Error::Invalid(
                "nothing was there at that time; check the path and the time".into(),
            ));
        }
        // Another document may hold what the path held, as after an earlier restore.
        rewrites.retain(|Rewrite { base, path, like }| {
            let is_like = |one: &mut Revision| like.iter().any(|like| is_same(like, one));
            let is_live_file =
                |it| space.revision(it).is_ok_and(|it| it.is_some_and(|it| it.path.is_some()));
            base.iter().copied().any(is_live_file)
                || newer
                    .get_mut(path)
                    .is_none_or(|there| there.extract_if(.., is_like).count() == 0)
        });
        let versions = |all: Vec<Revision>| Vec::from_iter(all.iter().map(|one| one.version));
        for rewrite in &mut rewrites {
            rewrite.base.extend(newer.remove(&rewrite.path).into_iter().flat_map(versions));
        }
        let removed = newer.into_iter().filter(|(_, all)| *remove_newer && !all.is_empty());
        rewrites.extend(removed.map(|(path, all)| Rewrite {
            base: versions(all),
            path,
            like: None,
        }));
        Ok((rewrites, done))
    }

    fn plan_document(
        &self,
        history: &[Revision],
        then: &[&Revision],
        newer: &mut Newer,
    ) -> Vec<Rewrite> {
        let now = || history.iter().filter(|one| one.live);
        let is_among = |one: &Revision, all: &[&Revision]| all.iter().any(|it| is_same(it, one));
        let (mut files, deletions): (Vec<_>, Vec<_>) = now().partition(|one| one.path.is_some());
        let all_files = files.clone();
        files.retain(|one| self.is_inside(one) && !is_among(one, then));
        // What has left an ignored path is not spared, and goes back there.
        let counts = |old| self.is_inside(old) || self.is_in_scope(old) && !files.is_empty();
        let mut lacking = Vec::from_iter(
            then.iter().copied().filter(|old| counts(old) && !is_among(old, &all_files)),
        );
        // Each takes the place of what has its name, before any takes a file back from elsewhere.
        lacking.sort_by_key(|old| !files.iter().any(|one| one.path == old.path));
        let mut rewrites = Vec::new();
        for old in lacking {
            let Some(path) = old.path.clone() else { continue };
            let is_heir = |one: &Revision| ancestors(history, [one]).contains(&old.version.id);
            let is_at_one_path = all_files.iter().all(|one| one.path == all_files[0].path);
            // If it was deleted too, or has several heirs, these may be its conflict copies.
            let has_moved = is_at_one_path && !deletions.iter().any(|one| is_heir(one));
            let is_it = |one: &mut &Revision| one.path == old.path || has_moved && is_heir(one);
            let mut base = Vec::from_iter(files.extract_if(.., is_it));
            if base.is_empty() && all_files.iter().all(|one| one.path == old.path) {
                base.extend(deletions.iter().filter(|one| all_files.is_empty() || is_heir(one)));
            }
            let base = base.into_iter().map(|one| one.version).collect();
            rewrites.push(Rewrite { base, path, like: Some(old.clone()) });
        }
        for one in files {
            one.path.iter().for_each(|it| newer.entry(it.clone()).or_default().push(one.clone()));
        }
        rewrites
    }

    /// If the scope is a file that had another name then, it gets that content and keeps its name.
    fn plan_renamed(&self, space: &Space) -> Result<Option<Vec<Rewrite>>> {
        let Some(path) = self.rewind.scope.clone() else { return Ok(None) };
        let Some(entry) = space.entry(&path)? else { return Ok(None) };
        let history = space.history(entry.version.doc)?;
        let Some(present) = history.iter().find(|it| it.version == entry.version) else {
            return Ok(None);
        };
        let line = lineage(&history, &[present]);
        let mut then = live_at(&history, self.rewind.moment).into_iter().flatten();
        let old = then.find(|it| it.file.is_some() && line.contains(&it.version.id));
        Ok(old.map(|old| {
            let base = [&[entry.version], &entry.twins[..]].concat();
            let has_changed = shape(old).1 != shape(present).1 || bond_of(old) != bond_of(present);
            Vec::from_iter(has_changed.then(|| Rewrite { base, path, like: Some(old.clone()) }))
        }))
    }

    fn is_inside(&self, version: &Revision) -> bool {
        let mut rules = self.ignores.iter().zip(&version.path);
        self.is_in_scope(version)
            && !rules.any(|(rules, path)| rules(path.as_str(), version.file.is_none()))
    }

    fn is_in_scope(&self, version: &Revision) -> bool {
        let (path, scope) = (version.path.as_ref(), self.rewind.scope.as_ref());
        path.is_some_and(|path| scope.is_none_or(|scope| path.is_within(scope)))
    }
}

/// Whether going from one version to the other would change nothing.
fn is_same(one: &Revision, other: &Revision) -> bool {
    shape(one) == shape(other) && bond_of(one) == bond_of(other)
}
