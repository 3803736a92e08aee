//! Making the device file's earlier copies worthless once it has a new passphrase.
//!
//! Nothing can erase a file from freed blocks, snapshots and backups. So the pickup that it names is
//! destroyed instead.

use cranny_format::keys::Secret;

use crate::{Device, Result, Session, SlotId};

/// Stands for the exposed pickup once this disk has moved away from it. That the present one differs
/// shows nothing: a restored disk is forwarded to a pickup that later backups name.
fn renewed() -> Secret {
    Secret::from([0; 32])
}

impl Device {
    /// [`Session::has_old_copies`], for a space that need not be open.
    pub fn has_old_copies(&self, slot: SlotId) -> bool {
        self.home()
            .read(|file| file.memos.get(&slot).is_some_and(|it| it.exposed_pickup.is_some()))
            .unwrap_or(false)
    }
}

impl Session {
    /// Whether a copy of the device file from before its passphrase still opens this space.
    pub fn has_old_copies(&self) -> bool {
        self.exposed_pickup().is_ok_and(|seed| seed.is_some())
    }

    /// Ends that, unless the device has an earlier entry that must be revoked. It says `false` while the
    /// stores can bring the old keys back. If it fails, call it again.
    #[boxed]
    pub async fn retire_old_copies(&self) -> Result<bool> {
        let Some(seed) = self.exposed_pickup()? else { return Ok(true) };
        if seed != renewed() {
            self.space.renew_pickup().await?;
            self.replace_exposed_pickup(&seed, Some(renewed()))?;
        }
        let is_purged = self.space.retire_pickups().await?;
        if is_purged && self.earlier_entries().await?.is_empty() {
            self.forget_old_copies()?;
        }
        Ok(is_purged)
    }

    /// Stops trying once the old keys are deleted. Its user must know if they can be brought back.
    pub fn forget_old_copies(&self) -> Result<()> {
        self.replace_exposed_pickup(&renewed(), None)
    }

    fn replace_exposed_pickup(&self, old: &Secret, new: Option<Secret>) -> Result<()> {
        self.home().update(|file| {
            let memo = file.memos.entry(self.slot).or_default();
            // The passphrase may have changed again meanwhile.
            if memo.exposed_pickup.as_ref() == Some(old) {
                memo.exposed_pickup = new;
            }
        })
    }

    fn exposed_pickup(&self) -> Result<Option<Secret>> {
        self.home().read(|file| file.memos.get(&self.slot)?.exposed_pickup.clone())
    }
}
