//! The uploads that this run answers for, and those that it relies on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use cranny_format::{document::UploadId, epoch::EpochId};
use parking_lot::Mutex;

use super::{Transfer, inherited::open_spares, resume::LargeFile};
use crate::{Db, Result, Space, VersionRef};

#[derive(Default)]
pub(crate) struct Claims {
    /// Reservations that this run is using or keeping for its next save.
    pub(super) reserved: Mutex<BTreeSet<UploadId>>,
    pub(super) spares: Mutex<Vec<UploadId>>,
    /// Those of an earlier run's that are [left alone](super::inherited).
    pub(super) inherited: Mutex<BTreeSet<UploadId>>,
    /// The large files that are on their way up.
    pub(super) large: Mutex<BTreeMap<UploadId, Arc<LargeFile>>>,
    /// How many saves in progress rely on chunks that are already stored.
    reusers: Mutex<usize>,
    /// The versions whose bytes a caller has yet to read. `None` may be any.
    relied_on: Mutex<Vec<Weak<Option<VersionRef>>>>,
}

/// Holds back this device's view while a save is in progress.
pub(crate) struct Reuse<'a>(&'a Claims);

impl Claims {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        Ok(Self { inherited: open_spares(db)?.into(), ..Self::default() })
    }

    /// Whether something in this run will complete a reservation, or an image of an earlier one may.
    pub fn holds(&self, upload: UploadId) -> bool {
        self.reserved.lock().contains(&upload) || self.inherited.lock().contains(&upload)
    }

    /// Lets go of the spares, which an image of this run has too. It may have saved in them.
    pub fn forget_spares(&self) {
        let spares = std::mem::take(&mut *self.spares.lock());
        self.reserved.lock().retain(|upload| !spares.contains(upload));
        self.inherited.lock().extend(spares);
    }

    /// Notes that no write of another copy's counts any more.
    pub fn disinherit(&self) {
        self.inherited.lock().clear();
    }

    pub fn has_spare(&self) -> bool {
        !self.spares.lock().is_empty()
    }

    pub fn begin_reuse(&self) -> Reuse<'_> {
        *self.reusers.lock() += 1;
        Reuse(self)
    }

    pub fn relied_on(&self) -> Vec<Option<VersionRef>> {
        self.relied_on.lock().iter().filter_map(|it| Some(*it.upgrade()?)).collect()
    }

    pub fn is_reusing(&self) -> bool {
        *self.reusers.lock() > 0
    }
}

impl Space {
    /// Keeps a version from compaction for as long as the result lives, by keeping what supersedes it out
    /// of this device's view. With `None`, the view does not grow at all.
    #[must_use]
    pub fn rely_on(&self, version: Option<VersionRef>) -> Arc<Option<VersionRef>> {
        let (reliance, mut all) = (Arc::new(version), self.claims.relied_on.lock());
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        all.push(Arc::downgrade(&reliance));
        reliance
    }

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
