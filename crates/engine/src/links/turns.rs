//! Editions reuse names, so one task at a time puts, reads back or ends a link. No other link waits for that.

use std::{collections::BTreeMap, sync::Arc};

use cranny_format::link::LinkId;
use parking_lot::Mutex;

use crate::{LinkStage, Space};

/// Whoever has this works on its link alone.
pub(super) type Turn = tokio::sync::OwnedMutexGuard<()>;

#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<LinkId, Arc<tokio::sync::Mutex<()>>>>);

impl Turns {
    pub async fn take(&self, link: LinkId) -> Turn {
        self.lock_of(link).lock_owned().await
    }

    pub fn take_if_free(&self, link: LinkId) -> Option<Turn> {
        self.lock_of(link).try_lock_owned().ok()
    }

    fn lock_of(&self, link: LinkId) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(link).or_default().clone()
    }

    fn is_taken(&self, link: LinkId) -> bool {
        self.0.lock().get(&link).is_some_and(|lock| Arc::strong_count(lock) > 1)
    }
}

impl Space {
    /// Whether this device is at work on a link that stays open.
    pub fn is_copying_for_link(&self) -> bool {
        let mut links = self.kept_links().into_iter();
        links.any(|kept| kept.stage == LinkStage::Open && self.keeper.turns.is_taken(kept.id))
    }
}
