//! Making the device file's earlier copies worthless once it has a new passphrase.
//!
//! Nothing can erase a file from freed blocks, snapshots and backups. So the pickup that it names is
//! destroyed instead.

use cranny_format::keys::Secret;

use crate::{Result, Session};

impl Session {
    /// Whether a copy of the device file from before its passphrase still opens this space.
    pub fn has_old_copies(&self) -> bool {
        self.exposed_pickup().is_ok_and(|seed| seed.is_some())
    }

    /// Ends that. If it fails, call it again.
    pub async fn retire_old_copies(&self) -> Result<()> {
        let Some(seed) = self.exposed_pickup()? else { return Ok(()) };
        self.space.retire_pickups(&seed).await?;
        self.home().update(|file| {
            // The passphrase may have changed again meanwhile.
            let memo = file.memos.entry(self.slot).or_default();
            memo.exposed_pickup.take_if(|exposed| *exposed == seed);
        })
    }

    fn exposed_pickup(&self) -> Result<Option<Secret>> {
        self.home().read(|file| file.memos.get(&self.slot)?.exposed_pickup.clone())
    }
}
