//! Room on the disk for recording the writes that were accepted before another program filled it.

use std::{fs, io, time::Duration};

use cranny_platform::files;
use rustix::fs::{FallocateFlags, fallocate};

use super::Spool;
use crate::{
    error::Result,
    places::{DROPPED, RESERVE, RESERVE_BYTES, check_room},
};

const HELD_BYTES: u64 = 4 << 20;

/// For so long the user is told of writes that could not be kept.
const TOLD_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

impl Spool {
    /// Takes that room, if the disk can spare it.
    pub fn fill_reserve(&self) -> io::Result<()> {
        let path = self.dir.join(RESERVE);
        if path.metadata().is_ok_and(|it| it.len() == HELD_BYTES) {
            return Ok(());
        }
        let file = files::private_file().open(path)?;
        check_room(&file, RESERVE_BYTES + HELD_BYTES)?;
        Ok(fallocate(file, FallocateFlags::empty(), 0, HELD_BYTES)?)
    }

    /// Writes to the disk, and if that fails, once more with the room of the reserve.
    pub fn insist(&self, mut write: impl FnMut() -> Result<()>) -> Result<()> {
        write().or_else(|_| {
            let _ = fs::File::options().write(true).truncate(true).open(self.dir.join(RESERVE));
            write()
        })
    }

    /// Notes that the mount has lost some writes. A rename needs no room.
    pub fn mark_dropped(&self) -> io::Result<()> {
        let _ = fs::rename(self.dir.join(RESERVE), self.dir.join(DROPPED));
        files::private_file().truncate(true).open(self.dir.join(DROPPED))?;
        files::sync_dir(&self.dir)
    }

    /// Whether that has happened lately.
    pub fn has_dropped(&self) -> bool {
        let at = self.dir.join(DROPPED).metadata().and_then(|it| it.modified());
        at.is_ok_and(|at| at.elapsed().unwrap_or_default() < TOLD_FOR)
    }
}
