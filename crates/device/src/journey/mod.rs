//! The folders that a journey has begun to remove, or that a space has moved out of. They are
//! remembered until they are gone.

#[cfg(unix)]
mod on_disk;

use std::{
    collections::BTreeSet,
    ffi::OsString,
    path::{Path, PathBuf},
    time::Duration,
};

use cranny_format::{DeviceId, Hash};
use serde::{Deserialize, Serialize};

#[cfg(unix)]
pub(crate) use self::on_disk::is_marked_by;
use crate::{Device, DeviceFile, Result, SlotId, device_file::Leaving};

/// A directory's inode and time of birth.
type Identity = (u64, Option<Duration>);

/// A folder that may still hold something of a space that this device is leaving, or has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftover {
    /// Paths need not be UTF-8, which serializing a `PathBuf` demands.
    #[cfg_attr(target_family = "wasm", serde(with = "crate::paths::as_on_linux"))]
    folder: OsString,
    /// Whether its space was syncing, so that files which are as they were last saved can go.
    pub was_synced: bool,
    /// When it was left, in nanoseconds from 1970. No journey has a claim on later files.
    since_ns: u128,
    /// The directories that it held.
    directories: BTreeSet<Identity>,
    /// What its marker said.
    owner: Option<Hash>,
    /// Where its drive was mounted, and when that directory was made.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    drive: Option<(OsString, i64)>,
    /// Whether it has not been seen since its space moved out. Whatever is there may be something else.
    #[serde(skip)]
    pub is_absent: bool,
}

/// A folder that was not there when its space moved out, as on a drive that was not mounted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Absent {
    leftover: Leftover,
    /// The entry that its marker names.
    device: DeviceId,
    /// The space, if its new folder is this very one. It then counts only if it shows up.
    moved_with: Option<SlotId>,
}

/// The folder that a space moves out of.
pub(crate) enum Former {
    Present(Leftover),
    Absent(Absent),
}

impl Leftover {
    /// The folder.
    pub fn folder(&self) -> &Path {
        Path::new(&self.folder)
    }
}

impl Device {
    /// The folders that are still to be removed.
    pub fn leftovers(&self) -> Result<Vec<Leftover>> {
        #[cfg(unix)]
        self.note_returns()?;
        self.home().read(|file| {
            let missed = file.loose_ends.absent.iter().filter(|it| it.moved_with.is_none());
            let missed = missed.map(|it| Leftover { is_absent: true, ..it.leftover.clone() });
            file.leftovers.iter().cloned().chain(missed).collect()
        })
    }

    /// Forgets one: it is gone, or its user keeps it.
    pub fn drop_leftover(&self, folder: &Path) -> Result<()> {
        self.home().update(|file| {
            file.leftovers.retain(|it| it.folder() != folder);
            file.loose_ends.absent.retain(|it| it.leftover.folder() != folder);
        })
    }
}

impl DeviceFile {
    /// Forgets the leftovers that lie wholly in a space again.
    pub(crate) fn drop_reused_leftovers(&mut self) {
        let staying = self.slots.values().filter(|slot| slot.leaving == Leaving::No);
        let used = Vec::from_iter(staying.map(|slot| PathBuf::from(slot.folder())));
        let is_unused = |it: &Leftover| !used.iter().any(|used| it.folder().starts_with(used));
        self.leftovers.retain(is_unused);
        self.loose_ends.absent.retain(|it| {
            is_unused(&it.leftover) && it.moved_with.is_none_or(|id| self.slots.contains_key(&id))
        });
    }

    pub(crate) fn note_former(&mut self, former: Former) {
        match former {
            Former::Present(leftover) => self.note_leftover(leftover),
            Former::Absent(absent) => self.loose_ends.absent.push(absent),
        }
    }

    pub(crate) fn note_leftover(&mut self, leftover: Leftover) {
        if self.leftovers.iter().all(|it| it.folder != leftover.folder) {
            self.leftovers.push(leftover);
        }
    }
}
