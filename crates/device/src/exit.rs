//! The ways out of a space, and out of a folder.

use std::path::Path;

use cranny_engine::{DiskError, EarlierPickups, Space};
use cranny_folder::Folder;

use crate::{Device, Result, Session, SlotId, device_file::Leaving, resolve};

impl Device {
    /// Destroys this device's pickups, then its anchor and database. Its folder is not touched.
    ///
    /// The device stays in the roster, so a later revocation takes every step as usual. If this
    /// fails, the space stays shut, and another call finishes the job.
    pub async fn leave(&self, id: SlotId) -> Result<EarlierPickups> {
        self.edit_slot(id, |slot| slot.leaving = slot.leaving.max(Leaving::Begun))?;
        // A running space would take the deletions for a fault, and mend them.
        self.close_slot(id).await;
        let slot = self.slot(id)?;
        let mut earlier = EarlierPickups::Destroyed;
        if let Some(anchor) = slot.anchor() {
            let (env, disk) = self.env(&slot);
            let only_last = slot.leaving == Leaving::OnlyLastPickup;
            let record = || {
                let recorded = self.edit_slot(id, |slot| slot.leaving = Leaving::OnlyLastPickup);
                Ok(recorded.map_err(|error| DiskError(error.to_string()))?)
            };
            let destroying = Space::destroy_own_pickups(&env, anchor, only_last, record);
            let destroyed = self.in_turn(id, destroying).await;
            disk.close();
            earlier = destroyed?;
            self.decline_offers(id, anchor.space).await?;
            self.withdraw_offers(anchor.space).await?;
        }
        self.abandon(id).await?;
        Ok(earlier)
    }

    /// The local half of [`Self::leave`], which needs no store. By itself it leaves the pickups, so a
    /// remnant of the device file opens the space until the device is revoked.
    pub async fn abandon(&self, id: SlotId) -> Result<()> {
        self.forget(id).await?;
        self.home().update(|file| {
            file.requests.retain_mut(|it| !(it.slots.remove(&id) && it.slots.is_empty()));
            // A credential says where the space was kept, and opens its stores.
            if file.slots.is_empty() {
                file.own_credentials.clear();
                file.requests.clear();
            }
        })
    }

    /// Makes `folder` a space's folder from now on. Files that are there are adopted, and those that
    /// are missing are fetched, never taken for deleted. A former folder that stays is a leftover.
    pub async fn reattach(&self, session: Session, folder: &Path) -> Result<Session> {
        let (id, folder) = (session.slot, resolve(folder)?);
        if folder != session.root() {
            self.check_unused(&folder)?;
        }
        cranny_platform::files::create_private_dir_if_absent(&folder)
            .map_err(crate::Error::at(&folder))?;
        let selection = session.folder.selection();
        let old =
            Some(session.root()).filter(|old| *old != folder && Folder::owner_of(old).is_some());
        let leftover = old.map(|old| self.describe_leftover(old, false));
        self.home().update(|file| {
            file.slots.entry(id).and_modify(|slot| slot.move_to(folder, selection));
            leftover.into_iter().for_each(|it| file.note_leftover(it));
        })?;
        self.close_slot(id).await;
        self.session(id).await
    }
}
