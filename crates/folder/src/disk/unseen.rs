//! Replaced files that another account's program may still have open.
//!
//! The kernel tells only a file's owner whether it has a writer. So such a file stays in the staging
//! directory until the next boot, which no program outlives. If it is written to, it comes back.

use std::{
    os::unix::fs::MetadataExt,
    time::{Duration, SystemTime},
};

use cranny_platform::{
    clock::time_since_boot,
    directory::{Writers, rename_new},
};

use super::{Stamp, Tree, marker::OWNER_FILE, staging::describe_displaced};

/// How their names begin. No job has to do with these any more.
const MARK: &str = "unseen.";

impl Tree {
    /// Deletes a displaced file that holds no new write, unless it may get one that nobody foresees.
    pub(super) fn let_go(&self, name: &str) -> std::io::Result<()> {
        if !self.may_have_unseen_writer(name).unwrap_or(false) {
            self.staging.remove_file(name)
        } else if name.starts_with(MARK) {
            Ok(())
        } else {
            rename_new((&self.staging, name), (&self.staging, &format!("{MARK}{name}")))
        }
    }

    /// Brings back those that have been written to. One that fails has its turn at the next look.
    pub fn rescue_unseen(&self) {
        for entry in self.staging.entries().into_iter().flatten().flatten() {
            if let Some(name) = entry.name.to_str().filter(|name| name.starts_with(MARK)) {
                let _ = self.discard_leftover(name, None);
            }
        }
    }

    /// How many of them hold a write that no look has brought back yet.
    pub fn count_unseen_writes(&self) -> usize {
        let is_written = |name: &str| {
            let stamp = self.staging.stat(name).map(Stamp::from);
            stamp.is_ok_and(|stamp| !name.ends_with(&describe_displaced(&stamp)))
        };
        let entries = self.staging.entries().into_iter().flatten().flatten();
        entries
            .filter(|it| it.name.to_str().is_some_and(|it| it.starts_with(MARK) && is_written(it)))
            .count()
    }

    fn may_have_unseen_writer(&self, name: &str) -> std::io::Result<bool> {
        // Some disks give all files one owner, also those that this program makes.
        if !self.is_on_local_disk()
            || self.staging.stat(name)?.owner == self.client.stat(OWNER_FILE)?.owner
        {
            return Ok(false);
        }
        let file = self.staging.open_file(name)?;
        let found = file.metadata()?;
        // Moving it here has changed it.
        let moved = SystemTime::UNIX_EPOCH + Duration::from_secs(found.ctime().max(0) as u64 + 1);
        Ok(moved.elapsed().unwrap_or_default() < time_since_boot() && !Writers::are_all_seen(&file))
    }
}
