//! Where mounts keep their files in a device's home.
//!
//! | path | holds |
//! |---|---|
//! | `caches/SLOT/` | a file for each cached blob |
//! | `spools/SLOT-ID/records.db`, `blocks` | unsaved changes, and their bytes |
//! | `spools/SLOT-ID/key` | the key to those, wrapped to the recovery kit |
//! | `spools/SLOT-ID/unsaved` | nothing: it is there while a change is not saved |
//! | `spools/SLOT-ID/reserve` | room that is given up once another program has filled the disk |
//! | `spools/SLOT-ID/dropped` | nothing: its time is when the mount last lost some writes |

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use cranny_format::{envelope::Place, keys::Secret};

const SPOOLS: &str = "spools";
pub(crate) const RECORDS: &str = "records.db";
pub(crate) const BLOCKS: &str = "blocks";
pub(crate) const KEY: &str = "key";
pub(crate) const UNSAVED: &str = "unsaved";
pub(crate) const RESERVE: &str = "reserve";
pub(crate) const DROPPED: &str = "dropped";

/// A mount that is closing can add a file to its cache while that is being removed.
const REMOVALS_MAX: usize = 100;

/// Programs' writes leave this much of the disk free. Saving and deleting need room before they give any.
pub(crate) const RESERVE_BYTES: u64 = 16 << 20;

/// Fails as a full disk does, unless that of a file has so many bytes free.
pub(crate) fn check_room(file: &fs::File, bytes: u64) -> io::Result<()> {
    let disk = rustix::fs::fstatvfs(file)?;
    match disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < bytes {
        true => Err(rustix::io::Errno::NOSPC.into()),
        false => Ok(()),
    }
}

/// Those of one space.
#[derive(Clone)]
pub struct Places {
    home: PathBuf,
    slot: String,
}

impl Places {
    /// For the space in this slot of a home.
    pub fn new(home: &Path, slot: impl ToString) -> Self {
        Self { home: home.into(), slot: slot.to_string() }
    }

    /// The spools in a home that have unsaved changes, even of spaces that it has left. It needs no key.
    pub fn unsaved_in(home: &Path) -> Vec<PathBuf> {
        spools_in(home).filter(|dir| dir.join(UNSAVED).exists()).collect()
    }

    /// Whether a spool is this space's.
    pub fn owns(&self, spool: &Path) -> bool {
        let name = spool.file_name().and_then(|name| name.to_str()?.split_once('-'));
        name.is_some_and(|(slot, _)| slot == self.slot)
    }

    /// Whether this space has unsaved changes. It needs no key.
    pub fn has_unsaved(&self) -> bool {
        Self::unsaved_in(&self.home).iter().any(|spool| self.owns(spool))
    }

    /// Removes the cache, and the spool unless it holds something that is nowhere else.
    pub fn clear(&self) -> io::Result<()> {
        let is_empty = |dir: &PathBuf| {
            !dir.join(UNSAVED).exists() && !dir.join(BLOCKS).metadata().is_ok_and(|it| it.len() > 0)
        };
        let spools = spools_in(&self.home).filter(|dir| self.owns(dir) && is_empty(dir));
        let remove = |dir: PathBuf| {
            let is_gone = |_| fs::remove_dir_all(&dir).is_ok() || !dir.exists();
            if (1..REMOVALS_MAX).any(is_gone) { Ok(()) } else { fs::remove_dir_all(&dir) }
        };
        [self.cache()].into_iter().chain(spools).try_for_each(remove)
    }

    pub(crate) fn home(&self) -> &Path {
        &self.home
    }

    pub(crate) fn cache(&self) -> PathBuf {
        self.home.join("caches").join(&self.slot)
    }

    /// A spool whose key was lost with its database is never written over.
    pub(crate) fn spool(&self, key: &Secret) -> PathBuf {
        let id = Place::derive(key, "spool", &()).name.to_string();
        self.home.join(SPOOLS).join(format!("{}-{id:.8}", self.slot))
    }
}

pub(crate) fn spools_in(home: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(home.join(SPOOLS)).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_goes_though_files_are_being_added() {
        let home = tempfile::tempdir().unwrap();
        let places = Places::new(home.path(), 1);
        for _ in 0..200 {
            fs::create_dir_all(places.cache()).unwrap();
            let start = std::sync::Barrier::new(2);
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    start.wait();
                    (0..50).try_for_each(|it| fs::write(places.cache().join(it.to_string()), "x"))
                });
                start.wait();
                places.clear().unwrap();
            });
            assert!(!places.cache().exists());
        }
    }
}
