//! The uploads that this run answers for, and those that it relies on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{document::UploadId, epoch::EpochId};
use parking_lot::Mutex;

use super::{Transfer, resume::LargeFile};
use crate::{Result, Space};

#[derive(Default)]
pub(crate) struct Claims {
    /// Reservations that this run is using or keeping for its next save.
    pub(super) reserved: Mutex<BTreeSet<UploadId>>,
    pub(super) spares: Mutex<Vec<UploadId>>,
    /// The large files that are on their way up.
    pub(super) large: Mutex<BTreeMap<UploadId, Arc<LargeFile>>>,
    /// How many saves in progress rely on chunks that are already stored.
    reusers: Mutex<usize>,
}

/// Holds back this device's view while a save is in progress.
pub(crate) struct Reuse<'a>(&'a Claims);

impl Claims {
    /// Whether something in this run will complete a reservation.
    pub fn holds(&self, upload: UploadId) -> bool {
        self.reserved.lock().contains(&upload)
    }

    pub fn has_spare(&self) -> bool {
        !self.spares.lock().is_empty()
    }

    pub fn begin_reuse(&self) -> Reuse<'_> {
        *self.reusers.lock() += 1;
        Reuse(self)
    }

    pub fn is_reusing(&self) -> bool {
        *self.reusers.lock() > 0
    }
}

impl Space {
    /// Reserves this device's next small upload ahead of time, unless it has done so.
    #[boxed]
    pub(crate) async fn reserve_spare(&self, epoch: EpochId) -> Result<()> {
        if !self.claims.has_spare() {
            let transfer = Transfer::new(self);
            let (upload, reservation) = transfer.spare(epoch);
            self.publish(vec![reservation]).await?;
            transfer.keep_spare(upload);
        }
        Ok(())
    }
}

impl Drop for Reuse<'_> {
    fn drop(&mut self) {
        *self.0.reusers.lock() -= 1;
    }
}
