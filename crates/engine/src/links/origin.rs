//! Which versions went their own way before the file was shared. They may hold what its sharer took out.

use std::collections::BTreeSet;

use cranny_format::{
    VersionId,
    link::{LinkId, origin_id},
    manifest::Fact,
};

use super::follow::line;
use crate::{Result, Revision, Space};

impl Space {
    /// The fact that says which version is shared, if that is news and there can be an earlier one.
    pub(super) fn origin_fact(&self, id: LinkId, shared: &Revision) -> Option<Fact> {
        let is_needed = !shared.parents.is_empty() && !self.was_shared(id, shared.version.id);
        is_needed.then(|| Fact::Unshare { link: origin_id(id, shared.version.id), finished: true })
    }

    /// The newest kept version that was shared by this link.
    pub(super) fn origin<'a>(&self, id: LinkId, history: &'a [Revision]) -> Option<&'a Revision> {
        history.iter().find(|one| self.was_shared(id, one.version.id))
    }

    /// The versions that are neither before nor after what was last shared, or what the link has
    /// shown since. A merge of the two is after it.
    pub(super) fn bypassing(
        &self,
        id: LinkId,
        history: &[Revision],
        last: Option<VersionId>,
    ) -> Result<BTreeSet<VersionId>> {
        let Some(origin) = self.origin(id, history) else { return Ok(BTreeSet::new()) };
        let all = BTreeSet::from_iter(history.iter().map(|one| one.version.id));
        let mut after =
            BTreeSet::from_iter(all.iter().copied().filter(|it| self.was_shared(id, *it)));
        let shared = line(history, history.iter().filter(|one| after.contains(&one.version.id)));
        let before = BTreeSet::from_iter(shared.iter().flat_map(|one| &one.parents));
        after.extend(last);
        after.retain(|it| !before.contains(it));
        // A rename, a repack or a twin has the very same text.
        let hash = |one: &Revision| one.file.map(|file| file.hash);
        for one in shared {
            if after.contains(&one.version.id) {
                let is_same = |other: &&Revision| {
                    let id = &other.version.id;
                    hash(other) == hash(one) && (one.parents.contains(id) || !before.contains(id))
                };
                after.extend(history.iter().filter(is_same).map(|it| it.version.id));
            }
        }
        let generation = self.generation(origin.version)?;
        for one in history.iter().rev() {
            let is_freed = |parent| !all.contains(parent) && !before.contains(parent);
            if one.parents.iter().any(|parent| after.contains(parent))
                || one.parents.iter().any(is_freed) && self.generation(one.version)? > generation
            {
                after.insert(one.version.id);
            }
        }
        Ok(all.into_iter().filter(|it| !after.contains(it) && !before.contains(it)).collect())
    }

    fn was_shared(&self, id: LinkId, version: VersionId) -> bool {
        let note = origin_id(id, version);
        self.with(|state| state.links.all.contains_key(&note))
    }
}
