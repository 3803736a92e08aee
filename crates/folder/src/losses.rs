//! Which of the files that the stores have lost are on this disk.
//!
//! A running device asks every few seconds, and listing all lost files takes as long as they are many.

use cranny_engine::VersionRef;
use cranny_format::{DocPath, Hash};

use crate::{Folder, Result, index::Record, limits::CLAIMED_PATHS_MAX};

/// The finding that none of them is here.
#[derive(Default)]
pub struct NoLostCopy {
    /// The space's losses, while that holds.
    among: Option<Hash>,
    /// The versions that have been recorded since.
    recorded: Vec<VersionRef>,
}

impl NoLostCopy {
    pub fn note(&mut self, record: &Record) {
        if self.recorded.len() < CLAIMED_PATHS_MAX {
            self.recorded.push(record.version);
        }
    }
}

impl Folder {
    /// The recorded files whose versions the stores have lost.
    pub fn lost_copies(&self) -> Result<Vec<(DocPath, VersionRef)>> {
        let (space, index) = (&self.0.space, &self.0.index);
        // A second caller would miss what the first has taken, and vouch for it.
        let _alone = self.0.listing_losses.lock();
        let stamp = space.loss_stamp()?;
        let NoLostCopy { among, recorded } = std::mem::take(&mut self.0.state.lock().no_lost_copy);
        let still_holds = stamp.is_some()
            && among == stamp
            && recorded.len() < CLAIMED_PATHS_MAX
            && recorded.iter().all(|it| space.has_lost_content(*it) == Ok(false));
        let mut copies = Vec::new();
        for (path, version) in if still_holds { Vec::new() } else { space.lost_files()? } {
            if index.record(&path)?.is_some_and(|record| record.version == version) {
                copies.push((path, version));
            }
        }
        let state = &mut *self.0.state.lock();
        state.no_lost_copy.among = stamp.filter(|_| copies.is_empty() && state.loaded);
        Ok(copies)
    }
}
