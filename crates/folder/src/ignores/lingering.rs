//! Rule files that vanish beside `run`, perhaps as the first of all that their folder holds.
//!
//! `rm -r` or a move to another disk would otherwise publish the ignored files that it has yet to
//! reach. So such rules stay in force until nothing has come or gone in their folder for a while.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use super::{
    IGNORE_FILE, Ignores,
    files::{absent, last_text, locate},
};
use crate::{Result, SkipReason, Skipped, index::Index};

/// With the time until the next look, a rule that was lifted on purpose still takes under 30 s.
const STILL: Duration = Duration::from_secs(11);

const WHY: &str =
    "it has just been deleted, and counts until its folder has been still for 11 seconds";

impl Ignores {
    /// Takes back the rules of such files, and lists those.
    pub fn keep_lingering(&mut self, index: &Index, root: &Path) -> Result<Vec<Skipped>> {
        let mut listed = Vec::new();
        for (name, text) in absent(&last_text(index)?, root) {
            let Some((folder, _)) = name.rsplit_once('/') else { continue };
            // One with a mistaken name may have been given the proper one.
            if !self.knows(&format!("{folder}/{IGNORE_FILE}")) && is_stirring(locate(root, folder))
            {
                self.add(name, text, root);
                listed.push(Skipped { path: name.into(), reason: SkipReason::Failed(WHY.into()) });
            }
        }
        Ok(listed)
    }
}

/// Whether a name has lately come or gone at any depth. No watcher tells that of ignored folders.
fn is_stirring(folder: PathBuf) -> bool {
    let mut next = vec![folder];
    while let Some(folder) = next.pop() {
        let found = folder.symlink_metadata().ok().filter(|it| it.is_dir());
        let Some(changed) = found.and_then(|it| it.modified().ok()) else { continue };
        if changed.elapsed().unwrap_or_else(|ahead| ahead.duration()) < STILL {
            return true;
        }
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        next.extend(
            entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir())).map(|it| it.path()),
        );
    }
    false
}
