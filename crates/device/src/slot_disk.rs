//! What the engine is handed of a home directory.

use std::sync::Arc;

use cranny_engine::{Db, Disk, DiskError};
use cranny_format::{keys::Secret, pickup::Anchor};
use parking_lot::Mutex;

use crate::{Database, Home, Result, Slot, SlotState, database_path};

/// One space's part of a home directory, as the engine sees it.
pub struct SlotDisk {
    home: Arc<Home>,
    slot: Slot,
    database: Mutex<Option<Arc<Database>>>,
}

impl SlotDisk {
    /// The disk of a slot, which the device file need not hold yet.
    pub fn new(home: Arc<Home>, slot: Slot) -> Self {
        Self { home, slot, database: Mutex::new(None) }
    }

    /// The database, once the engine has opened it.
    pub fn database(&self) -> Option<Arc<Database>> {
        self.database.lock().clone()
    }

    /// Closes the database and drops its key, whoever else still refers to it.
    pub fn close(&self) {
        if let Some(database) = self.database.lock().take() {
            database.close();
        }
    }

    pub(crate) fn home(&self) -> &Home {
        &self.home
    }

    fn set_state(&self, state: SlotState) -> Result<()> {
        self.home.update(|file| {
            file.slots.entry(self.slot.id).or_insert_with(|| self.slot.clone()).state = state;
        })
    }
}

impl Disk for SlotDisk {
    fn save_anchor(&self, anchor: &Anchor) -> Result<(), DiskError> {
        Ok(self.set_state(SlotState::Anchored(Box::new(anchor.clone())))?)
    }

    fn open(&self, key: &Secret) -> Result<Arc<dyn Db>, DiskError> {
        self.close();
        let path = database_path(self.home.dir(), self.slot.id);
        let named = |error| DiskError(format!("{error} ({path:?})"));
        let database = Arc::new(Database::open(&path, key).map_err(named)?);
        *self.database.lock() = Some(database.clone());
        Ok(database)
    }

    fn mark_revoked(&self) -> Result<(), DiskError> {
        self.set_state(SlotState::Revoked)?;
        if let Some(database) = self.database.lock().take() {
            database.close_with(DiskError::wiped());
        }
        Ok(self.home.remove_database(self.slot.id)?)
    }
}
