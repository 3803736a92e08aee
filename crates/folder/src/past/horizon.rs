//! The last versions that a revoked device could have read.
//!
//! Versions name no epoch. But once a revocation is done, this device has read everything that was
//! saved under the old keys, so whatever it reads later is out of the lost device's reach.

use cranny_engine::{Batch, Space, Stage};
use cranny_format::{DeviceId, decode, encode, manifest::Vector};

use crate::{Folder, Result};

/// The first byte of these rows, which lie among the index's.
const HORIZONS: u8 = 0x84;

impl Folder {
    /// Notes how far the logs reach now, for each device whose revocation is newly done.
    /// The sooner after `done`, the less [`Self::exposure`] overstates.
    pub fn note_finished_revocations(&self) -> Result<()> {
        let space = self.space();
        let mut batch = Batch::new();
        for device in space.revoked_ids().into_iter().filter(|_| space.is_caught_up()) {
            let is_done = || space.revocation(device).is_some_and(|it| it.stage == Stage::Done);
            if horizon(space, device)?.is_none() && is_done() {
                batch.insert(key(device), Some(encode(&space.heads())));
            }
        }
        if !batch.is_empty() {
            space.db().write(batch, true).map_err(cranny_engine::Error::from)?;
        }
        Ok(())
    }
}

/// Each author's last sequence that any of these devices could have read, if that is known.
pub(super) fn furthest(
    space: &Space,
    devices: impl IntoIterator<Item = DeviceId>,
) -> cranny_engine::Result<Option<Vector>> {
    let mut furthest = Vector::new();
    for device in devices {
        let Some(heads) = horizon(space, device)? else { return Ok(None) };
        for (author, sequence) in heads {
            let known = furthest.entry(author).or_default();
            *known = sequence.max(*known);
        }
    }
    Ok(Some(furthest))
}

fn horizon(space: &Space, device: DeviceId) -> cranny_engine::Result<Option<Vector>> {
    Ok(space.db().get(&key(device))?.map(|bytes| decode(&bytes)).transpose()?)
}

fn key(device: DeviceId) -> Vec<u8> {
    encode(&(HORIZONS, device))
}
