//! Repacks: versions that only say where their parent's bytes lie now.
//!
//! The format has no other way to say so. A repack is known by its id, and gives way to any real
//! change of what it repeats, so that nobody's edit or deletion meets it as a conflict. Earlier releases
//! show it until a deletion withdraws it, which its author or the change's still writes.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, DocId, Format, VersionId};
use rand::CryptoRng;

use super::catalogue::VersionRow;
use crate::{
    VersionRef,
    tables::{Key, Table},
};

/// Begins a repack's id. Ids break ties from the lowest, so it never takes a name from an edit.
const MARK: [u8; 4] = [0xFF; 4];

/// Draws the id of a repack. Little of it is random, so it may be in use.
pub(crate) fn draw_id(format: Format, author: DeviceId, rng: &mut impl CryptoRng) -> VersionId {
    let mut id = VersionId::drawn_in(format, author, rng);
    id.0[..MARK.len()].copy_from_slice(&MARK);
    id
}

/// What the keys of a document's repacks begin with.
pub(super) fn prefix(doc: DocId) -> Key {
    Key([&Table::Version.key(doc).0[..], &MARK].concat())
}

impl VersionRef {
    /// Whether its id is that of a version which only moves its parent's bytes to other blobs.
    pub fn is_repack(&self) -> bool {
        self.id.0.starts_with(&MARK)
    }
}

/// One document's kept versions, as far as repacks go.
pub(crate) struct Repacks {
    /// What each repack repeats.
    parents: BTreeMap<VersionId, VersionId>,
    live: Vec<VersionId>,
    /// Those that no version names as its parent.
    last: Vec<VersionId>,
    /// The versions that real changes name as their parents.
    changed: Vec<VersionId>,
}

impl Repacks {
    pub fn of(versions: &[(VersionRef, VersionRow)]) -> Self {
        Self::among(versions, true)
    }

    /// Only those that can be compared with what they repeat.
    pub(super) fn verified(versions: &[(VersionRef, VersionRow)]) -> Self {
        Self::among(versions, false)
    }

    fn among(versions: &[(VersionRef, VersionRow)], trusts: bool) -> Self {
        let (parents, live, last, changed) = Default::default();
        let mut repacks = Self { parents, live, last, changed };
        let bodies = versions.iter().flat_map(|(_, row)| &row.body);
        let named = BTreeSet::from_iter(bodies.flat_map(|body| &body.parents));
        // One in four billion other versions has such an id by chance.
        let repeats = |row: &VersionRow, parent| {
            let shown = |row: &VersionRow| row.content().map(|it| it.hash).zip(row.path().cloned());
            let parent = versions.iter().find(|(version, _)| version.id == parent);
            shown(row).is_some() && parent.map_or(trusts, |(_, parent)| shown(parent) == shown(row))
        };
        for (version, row) in versions {
            match row.body.as_ref().map_or(&[][..], |body| &body.parents) {
                [parent] if version.is_repack() && repeats(row, *parent) => {
                    repacks.parents.insert(version.id, *parent);
                    repacks.live.extend(row.is_live().then_some(version.id));
                    repacks.last.extend((!named.contains(&version.id)).then_some(version.id));
                }
                parents => repacks.changed.extend(parents),
            }
        }
        repacks
    }

    /// The live repacks that repeat the same as `id` does, or `id` itself.
    pub fn standing_for(&self, id: VersionId) -> impl Iterator<Item = VersionId> {
        let original = self.original(id);
        self.live.iter().copied().filter(move |it| self.original(*it) == original)
    }

    /// The repacks of what somebody has changed meanwhile, which have yet to be withdrawn.
    pub fn overtaken(&self) -> Vec<VersionId> {
        let changed = BTreeSet::from_iter(self.changed.iter().map(|id| self.original(*id)));
        self.last.iter().copied().filter(|it| changed.contains(&self.original(*it))).collect()
    }

    fn original(&self, id: VersionId) -> VersionId {
        let line = std::iter::successors(Some(id), |id| self.parents.get(id).copied());
        // A thief can make them run in a circle.
        line.take(self.parents.len() + 1).last().unwrap_or(id)
    }
}
