//! A cache of how much garbage each absent device holds back, since counting reads every view.

use std::time::Duration;

use cranny_format::{DeviceId, Hash, encode};
use serde::{Deserialize, Serialize};

use crate::{Result, Session, session::Note};

/// Up to this many versions, counting held garbage takes a few milliseconds and needs no cache.
const SMALL_SPACE_VERSIONS: usize = 2000;

/// A larger space is counted again after a change, once it has rested this many times as long as
/// the last count took.
const RECOUNT_REST_FACTOR: u32 = 100;

/// A device that keeps running counts no more often than this, so that it stays idle.
pub(crate) const RECOUNT_GAP_WHILE_RUNNING: Duration = Duration::from_secs(600);

/// Versions pass the history period with no change at all, so a count lasts this long at most.
const COUNT_AGE_MAX: Duration = Duration::from_secs(86_400);

/// The latest count of held garbage.
#[derive(Default, Serialize, Deserialize)]
struct Count {
    /// When it was made, by the wall clock.
    at: Duration,
    took: Duration,
    /// The hash of the heads that it covers.
    heads: Hash,
    held: Vec<(DeviceId, u64)>,
}

impl Session {
    /// The bytes of garbage that each absent device holds back. A large space's figures may be
    /// minutes older than its last sync, which keeps this quick at any size.
    pub fn held_garbage(&self) -> Result<Vec<(DeviceId, u64)>> {
        if self.is_small() {
            return Ok(self.space.held_garbage()?);
        }
        let mut held = self.last_count()?.held;
        let devices = self.space.devices();
        held.retain(|(id, _)| devices.iter().any(|device| device.id == *id && !device.revoked));
        Ok(held)
    }

    /// Keeps a fresh count for [`Self::held_garbage`], such as a compaction's.
    pub fn remember_held_garbage(&self, held: &[(DeviceId, u64)]) -> Result<()> {
        let (at, heads) = (self.space.runtime().wall(), self.heads_hash());
        self.set_note(
            Note::HeldGarbage,
            &Count { at, heads, held: held.to_vec(), ..self.last_count()? },
            false,
        )
    }

    /// Counts again if that is due, and the last count is at least `gap` old.
    pub(crate) fn recount_held_garbage(&self, gap: Duration) -> Result<()> {
        let Some(last) = self.note::<Count>(Note::HeldGarbage)? else {
            // A device that has just entered has enough to do.
            return self.remember_held_garbage(&[]);
        };
        let runtime = self.space.runtime();
        let (at, began, heads) = (runtime.wall(), runtime.now(), self.heads_hash());
        let rest =
            if heads == last.heads { COUNT_AGE_MAX } else { last.took * RECOUNT_REST_FACTOR };
        if at.abs_diff(last.at) < rest.max(gap) {
            return Ok(());
        }
        let held = self.space.held_garbage()?;
        self.set_note(
            Note::HeldGarbage,
            &Count { at, took: runtime.now() - began, heads, held },
            false,
        )
    }

    fn is_small(&self) -> bool {
        self.space.revisions().nth(SMALL_SPACE_VERSIONS).is_none()
    }

    fn last_count(&self) -> Result<Count> {
        Ok(self.note(Note::HeldGarbage)?.unwrap_or_default())
    }

    fn heads_hash(&self) -> Hash {
        Hash::of(&encode(&self.space.heads()))
    }
}
