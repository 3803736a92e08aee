//! Keeping the folder and its index of one age, and telling when they are not.
//!
//! Either can go back alone, as when one of two disks is restored. Their differences are then not
//! the user's changes. So both hold an age, and it changes
//!
//! - after a file is seen and flushed, and before the index records it. An older copy of the
//!   folder then does not pass for one that had the file.
//! - after an intent is noted, and before files are touched. An older copy of the index then does
//!   not pass for one that knows of the change.
//! - before an intent ends, even if nothing came of it. A copy of the index that still has it would
//!   take the downloads that are then discarded for files that arrived and were deleted.
//!
//! While the age changes the index accepts the old and the new, so that a kill parts nothing.

use std::time::SystemTime;

use cranny_format::{DocPath, encode};

use crate::{
    Error, Result,
    disk::{Age, Tree},
    folder::Shared,
    index::Edit,
};

impl Shared {
    /// Gives the folder and the index a new age. Earlier writes to the index become durable too.
    ///
    /// Unless it `is_final`, the index may still accept the old age until its next durable write.
    pub fn grow_older(&self, tree: &Tree, is_final: bool) -> Result<()> {
        let _turn = self.aging.lock();
        let old = tree.dating().map_err(|trouble| self.disk_error(trouble))?.age;
        let ages = self.index.ages()?;
        let at = ages.iter().position(|age| *age == old).ok_or_else(replaced)?;
        let new = draw(old);
        // A killed run may not have flushed the age that is there, so a power cut can bring back an earlier one.
        self.index.set_ages(&[&ages[..=at], &[new]].concat(), true)?;
        tree.date(new).map_err(|trouble| self.disk_error(trouble))?;
        self.index.set_ages(&[new], is_final)
    }

    /// Allows the index to record what has been seen at these paths.
    pub fn secure(&self, tree: &Tree, paths: &[&DocPath]) -> Result<()> {
        tree.flush(paths).map_err(|trouble| self.disk_error(trouble))?;
        self.grow_older(tree, false)
    }

    /// Records what has been seen, and ends the intent that announced it.
    pub fn record(&self, tree: &Tree, edits: &[Edit], intent: Option<u64>) -> Result<()> {
        let changed = edits.iter().filter(|edit| edit.is_news_of_disk());
        let changed = Vec::from_iter(changed.map(|edit| &edit.path));
        if !changed.is_empty() || intent.is_some() {
            self.secure(tree, &changed)?;
        }
        let selection = self.state.lock().selection.clone();
        let held = edits.iter().filter_map(|it| it.new.as_ref()?.to_state(&it.path, &selection));
        self.space.note_holding(held.map(Some))?;
        self.index.commit(edits, intent)
    }
}

/// An age to follow `old`. No other run draws it, though it may start from a copy of the same age.
pub fn draw(old: Age) -> Age {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let drawn = blake3::hash(&encode(&(old, now, std::process::id())));
    std::array::from_fn(|at| drawn.as_bytes()[at])
}

/// Why work that was planned for the folder as it was cannot go on.
pub fn replaced() -> Error {
    Error::Paused("the folder was replaced by a copy; it resumes in a moment".into())
}
