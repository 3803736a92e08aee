//! What a user has asked of a space, and only its database holds.
//!
//! That opens only while the stores answer. So the device file notes the kind of each such request, and
//! nothing of its subject, for commands that would delete the database unopened.

use std::collections::BTreeSet;

use cranny_engine::{Disk, Errand};

use crate::{Device, Result, Session, Slot, SlotId};

impl Device {
    /// The requests that would go with a space's database.
    pub fn errands(&self, slot: SlotId) -> Result<BTreeSet<Errand>> {
        self.open_session(slot).map(|session| session.note_errands()).transpose()?;
        self.home().read(|file| file.loose_ends.errands.get(&slot).cloned().unwrap_or_default())
    }

    /// Whether a move keeps blobs beside a space's database. The store may have lost their other copy.
    pub fn has_deposits(&self, slot: &Slot) -> Result<bool> {
        Ok(self.env(slot).1.deposits()?.into_iter().any(cranny_engine::may_be_last_copy))
    }
}

impl Session {
    /// Brings the device file's note up to date. A command calls this before it says that a request is kept.
    pub fn note_errands(&self) -> Result<()> {
        loop {
            let errands = self.space.errands();
            self.home().update(|file| match errands.is_empty() {
                true => file.loose_ends.errands.remove(&self.slot),
                false => file.loose_ends.errands.insert(self.slot, errands.clone()),
            })?;
            // Another caller may have noted a later state first.
            if errands == self.space.errands() {
                return Ok(());
            }
        }
    }
}
