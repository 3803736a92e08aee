//! What a space's mount needs of its device.

use std::path::Path;

use cranny_engine::DiskError;
use cranny_format::{
    DocPath,
    keys::{DeviceKeys, Secret},
};
use cranny_mount::{Places, Salvaged, SpoolDb};

use crate::{Database, Device, Error, Home, Result, SlotId};

impl SpoolDb for Database {
    fn close(&self) {
        Self::close(self);
    }
}

pub(crate) fn open_spool(path: &Path, key: &Secret) -> Result<Box<dyn SpoolDb>, DiskError> {
    Ok(Box::new(Database::open(path, key)?))
}

impl Home {
    /// Where a space's mount keeps its cache and its unsaved changes.
    pub fn mount_places(&self, slot: SlotId) -> Places {
        Places::new(self.dir(), slot)
    }
}

impl Device {
    /// The open space that is mounted at or above a resolved path.
    pub(crate) fn mounted_at(&self, path: &Path) -> Option<SlotId> {
        let mut sessions = self.open_sessions().into_iter();
        sessions
            .find(|it| it.mount.dir().is_some_and(|dir| path.starts_with(dir)))
            .map(|it| it.slot)
    }

    /// Has every write to a mount so far survive a lock.
    pub async fn keep_mounts_writes(&self) -> Result<()> {
        for session in self.open_sessions() {
            session.mount.keep_writes().await?;
        }
        Ok(())
    }

    /// Refuses a directory in which one space's files would become another's.
    pub fn check_mount_point(&self, dir: &Path, slot: SlotId) -> Result<()> {
        if self.mounted_at(dir).is_some_and(|other| other != slot) {
            return Err(Error::Invalid(format!("{dir:?} is in another space's mount")));
        }
        let slots = self.slots()?;
        let mut taken = slots.iter().map(|slot| slot.folder()).chain([self.home().dir()]);
        match taken.find(|other| dir.starts_with(other) || other.starts_with(dir)) {
            Some(other) => Err(Error::Invalid(format!(
                "{dir:?} overlaps {other:?}, which Cranny uses; mount at an empty directory elsewhere"
            ))),
            None => Ok(()),
        }
    }

    /// Writes out what the mounts of a home never saved, as far as a kit opens that. It may block for long.
    pub fn salvage(
        &self,
        home: &Path,
        kit: &DeviceKeys,
        into: &Path,
    ) -> Result<Vec<(DocPath, Salvaged)>> {
        Ok(cranny_mount::salvage(home, kit, into, open_spool, &self.options().runtime)?)
    }
}
