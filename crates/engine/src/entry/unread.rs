//! The saved changes that only this device could put back if a thief erased their records.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, manifest::Fact};

use crate::{
    Result, Space,
    state::chains::ManifestRow,
    tables::{self, Table},
};

impl Space {
    /// How many files have changes of this device's that no closing or other device's view covers.
    pub fn unread_changes(&self) -> Result<usize> {
        if !tables::any(&*self.db, &Table::Manifest.key(self.me))? {
            return Ok(0);
        }
        let device = |key: Vec<u8>| DeviceId(*key.last_chunk().expect("the key ends with an id"));
        let viewers = tables::rows(&self.db, Table::View.key(())).map(|row| Ok(device(row?.0)));
        let mut others = viewers.collect::<Result<Vec<_>>>()?;
        self.with(|state| {
            others.retain(|id| {
                *id != self.me
                    && state.roster.devices.contains_key(id)
                    && !state.standing.revoked.contains(id)
            });
        });
        let mut read = self.with(|state| state.chains.get(self.me).archived);
        for other in others {
            read = read.max(self.view_of(other)?.get(&self.me).copied().unwrap_or(0));
        }
        let mut changed = BTreeSet::new();
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(self.me)) {
            let manifest = row?.signed.unverified()?;
            for fact in manifest.facts.iter().filter(|_| manifest.sequence > read) {
                if let Fact::Version(version) = fact {
                    changed.insert(version.doc);
                }
            }
        }
        Ok(changed.len())
    }

    /// Whether a device that is known to be lost can still erase such a change.
    pub(super) fn has_changes_at_risk(&self) -> Result<bool> {
        let has_thief = self.with(|it| it.standing.revoked.iter().any(|id| !it.is_gone(*id)));
        Ok(has_thief && self.unread_changes()? > 0)
    }
}
