//! Backdated changes that a read-only device shows, and that no other takes on its word.

use std::sync::Arc;

use cranny_format::{DeviceId, enrolment::Role};

use super::{State, chains::ManifestRow};
use crate::{
    Db,
    tables::{self, Table},
};

impl State {
    /// The former writers of which this device has accepted a manifest that the others will not. That shows
    /// once a closing lacks it or its chain has forked, and only a read-only device has carried it.
    pub fn disputed_authors(&self, db: &Arc<dyn Db>) -> Vec<DeviceId> {
        let is_refused = |row: ManifestRow| {
            let (manifest, (carrier, _)) = (row.signed.unverified().ok()?, row.carrier?);
            Some(carrier != manifest.author && !self.all_believe((carrier, row.epoch), &manifest))
        };
        let is_disputed = |author: &DeviceId| {
            let rows = || tables::values(db, Table::Manifest.key(*author)).flatten();
            self.role(*author) == Role::ReadOnly
                && !self.standing.revoked.contains(author)
                && rows().any(|row| is_refused(row) == Some(true))
        };
        let changed = self.standing.top.stratum.roles.keys().copied();
        changed.filter(|_| self.role(self.me) == Role::ReadOnly).filter(is_disputed).collect()
    }
}
