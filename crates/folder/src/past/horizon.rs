//! The last versions that a revoked device could have read.
//!
//! Versions name no epoch. But once a revocation is done, this device has read everything that was
//! saved under the old keys, so whatever it reads later is out of the lost device's reach.

use cranny_engine::{Batch, Space, Stage};
use cranny_format::{DeviceId, decode, encode, manifest::Vector};

use crate::{Folder, Result, index::HORIZONS};

impl Folder {
    /// Notes how far the logs reach now, for each of this device's revocations that is newly done.
    /// The sooner after `done`, the less [`Self::exposure`] overstates.
    pub fn note_finished_revocations(&self) -> Result<()> {
        let space = &self.0.space;
        let mut batch = Batch::new();
        for revocation in space.status().revocations {
            let is_final = revocation.stage == Stage::Done && space.is_caught_up();
            if is_final && horizon(space, revocation.device)?.is_none() {
                batch.insert(key(revocation.device), Some(encode(&space.heads())));
            }
        }
        if !batch.is_empty() {
            space.db().write(batch, true).map_err(cranny_engine::Error::from)?;
        }
        Ok(())
    }
}

/// Each author's last sequence that `device` could have read, if that is known.
pub(super) fn horizon(space: &Space, device: DeviceId) -> cranny_engine::Result<Option<Vector>> {
    Ok(space.db().get(&key(device))?.map(|bytes| decode(&bytes)).transpose()?)
}

fn key(device: DeviceId) -> Vec<u8> {
    encode(&(HORIZONS, device))
}
