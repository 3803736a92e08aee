//! When another device last wrote. A device that is new, or was away, reads that much later.

use cranny_format::DeviceId;

use crate::{
    Space,
    tables::{self, Table},
};

impl Space {
    /// When a device says that it signed its latest manifest, unless only an archive has told of that.
    pub fn claimed_active_at(&self, device: DeviceId) -> Option<u64> {
        let (sequence, time): (u64, u64) =
            tables::get(&*self.db, &Table::HeadDate.key(device)).ok()??;
        self.with(|state| (state.chains.get(device).head.sequence == sequence).then_some(time))
    }
}
