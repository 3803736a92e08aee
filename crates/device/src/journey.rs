//! The folders that a journey has begun to remove. They are remembered until they are gone.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{Device, DeviceFile, Result, Slot, device_file::Leaving};

/// A folder that may still hold something of a space that this device is leaving, or has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftover {
    /// Paths need not be UTF-8, which serializing a `PathBuf` demands.
    folder: OsString,
    /// Whether its space was syncing, so that files which are as they were last saved can go.
    pub was_synced: bool,
    /// When the journey began, in nanoseconds from 1970. It has no claim on later files.
    pub since_ns: u128,
}

impl Leftover {
    /// The folder.
    pub fn folder(&self) -> &Path {
        Path::new(&self.folder)
    }
}

impl DeviceFile {
    /// Forgets the leftovers that a space has moved into.
    pub(crate) fn drop_reused_leftovers(&mut self) {
        let staying = self.slots.values().filter(|slot| slot.leaving == Leaving::No);
        let used = Vec::from_iter(staying.map(|slot| PathBuf::from(slot.folder())));
        self.leftovers.retain(|it| {
            !used.iter().any(|used| used.starts_with(it.folder()) || it.folder().starts_with(used))
        });
    }
}

impl Device {
    /// Shuts a space for good and remembers its folder, in one step. Repeating it is harmless.
    pub fn begin_journey(&self, slot: &Slot) -> Result<()> {
        let leftover = Leftover {
            folder: slot.folder().into(),
            was_synced: slot.is_in_use(),
            since_ns: self.options().runtime.wall().as_nanos(),
        };
        self.home().update(|file| {
            if let Some(slot) = file.slots.get_mut(&slot.id) {
                slot.leaving = slot.leaving.max(Leaving::Begun);
            }
            if file.leftovers.iter().all(|it| it.folder != leftover.folder) {
                file.leftovers.push(leftover);
            }
        })
    }

    /// The folders that are still to be removed.
    pub fn leftovers(&self) -> Result<Vec<Leftover>> {
        self.home().read(|file| file.leftovers.clone())
    }

    /// Forgets one: it is gone, or its user keeps it.
    pub fn drop_leftover(&self, folder: &Path) -> Result<()> {
        self.home().update(|file| file.leftovers.retain(|it| it.folder() != folder))
    }
}
