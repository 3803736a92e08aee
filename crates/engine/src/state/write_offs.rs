//! Whether another admin's word that a store is destroyed explains why it shows nothing.
//!
//! Deletions reach such a store for as long as it answers, whoever has spoken. But a thief may have called an
//! empty mount point destroyed, so its word ends no wait for the store's contents.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, StoreId,
    epoch::{Epoch, StoreState},
};

use super::{
    State, Update,
    local::{Intent, RECENT_SECONDS},
};
use crate::{
    Db,
    tables::{self, Key, Table},
};

/// The admins that may have said so, and when this device first heard it.
type Heard = (BTreeSet<DeviceId>, u64);

fn key(store: StoreId) -> Key {
    Table::Precautions.key(("called destroyed", store))
}

/// Notes the stores that the rotations of these admins have declared destroyed.
pub(super) fn note(update: &mut Update, before: &Epoch, after: &Epoch, by: &BTreeSet<DeviceId>) {
    let heard: Heard = (by.clone(), update.wall);
    for store in after.stores.iter().filter(|it| it.state == StoreState::Destroyed) {
        if before.stores.iter().any(|it| it.id == store.id && it.state != store.state) {
            update.tx.put(key(store.id), &heard);
        }
    }
}

impl Intent {
    /// The earliest wall time at which its device may have been lost.
    pub(crate) fn lost_at(&self) -> u64 {
        self.since.unwrap_or(self.asked_at.saturating_sub(RECENT_SECONDS))
    }
}

impl State {
    /// Whether a store is declared destroyed, and not by a device that may have been lost by then.
    /// One that entered the space later cannot tell.
    pub fn is_written_off(&self, db: &dyn Db, store: StoreId) -> bool {
        let may_be_a_thiefs = |(by, at): Heard| {
            by.iter().any(|id| match self.local.intents.get(id) {
                Some(intent) => intent.lost_at() < at,
                // Another device has asked for that, and this one's user has not said since when.
                None => self.standing.revoked.contains(id),
            })
        };
        self.standing.stores.get(&store).is_some_and(|it| it.state == StoreState::Destroyed)
            && (self.doubts.written_off.contains(&store)
                || tables::get(db, &key(store))
                    .is_ok_and(|it| it.is_some_and(|it| !may_be_a_thiefs(it))))
    }
}
