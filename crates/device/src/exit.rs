//! The ways out of a space, and out of a folder.

use std::path::Path;

use cranny_engine::{DiskError, EarlierPickups, Space};
use cranny_folder::Folder;

use crate::{
    Device, Home, Result, Session, Slot, SlotId, device_file::Leaving, first_selection,
    predecessors::trace_of, resolve,
};

#[cfg(unix)]
impl Home {
    /// A space that is cut off never opens again, so nothing else would clear its folder's hidden files.
    pub(crate) fn discard_hidden_if_revoked(&self, id: SlotId) {
        if let Ok(Some(slot)) = self.read(|file| file.slots.get(&id).cloned())
            && slot.anchor().is_none()
            && self.has_directory(&slot)
        {
            let _ = Folder::discard_hidden(slot.folder());
        }
    }
}

impl Device {
    /// Destroys this device's pickups, then its anchor and database. Its folder is not touched.
    ///
    /// The device stays in the roster, so a later revocation takes every step as usual. If this
    /// fails, the space stays shut, and another call finishes the job.
    #[boxed]
    pub async fn leave(&self, id: SlotId) -> Result<EarlierPickups> {
        let session = self.open_session(id).filter(Session::has_fresh_news);
        let is_read = session.is_some_and(|it| it.note_roster(&it.space.devices()).is_ok());
        self.home().update(|file| {
            if !is_read && file.slots.get(&id).is_some_and(Slot::is_in_use) {
                file.lose_sight_of(id);
            }
            file.slots.entry(id).and_modify(|slot| slot.leaving = slot.leaving.max(Leaving::Begun));
        })?;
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
            if matches!(earlier, EarlierPickups::Destroyed | EarlierPickups::Unrecorded) {
                self.tell_card_of_leaving(anchor.space).await?;
            }
            self.decline_offers(id, anchor.space).await?;
            self.withdraw_offers(anchor.space).await?;
        }
        // The card cannot end the invite that a backup holds, and must go on saying so.
        let outlasts_card =
            matches!(earlier, EarlierPickups::Invited(_)) && self.wallet().stubs()?.live.is_some();
        if outlasts_card || matches!(earlier, EarlierPickups::Unknown | EarlierPickups::Restorable)
        {
            self.note_abandoned_keys(id)?;
        }
        if matches!(earlier, EarlierPickups::Invited(_)) {
            self.note_unspent_invite(&slot)?;
        }
        self.clear_away(id).await?;
        Ok(earlier)
    }

    /// The local half of [`Self::leave`], which needs no store. By itself it leaves the pickups, so a
    /// remnant of the device file opens the space until the device is revoked.
    #[boxed]
    pub async fn abandon(&self, id: SlotId) -> Result<()> {
        self.note_abandoned_keys(id)?;
        self.home().update(|file| file.lose_sight_of(id))?;
        self.clear_away(id).await
    }

    fn note_abandoned_keys(&self, id: SlotId) -> Result<()> {
        self.home().update(|file| {
            let space = file.slots.get(&id).and_then(|slot| slot.space());
            file.loose_ends.abandoned.extend(space.map(trace_of));
        })
    }

    /// Drops an entry that another is to replace, or a join that has failed. Nobody has asked to keep what the
    /// folder holds of the space, or the keys in the stores, so a journey still answers for those.
    #[boxed]
    pub(crate) async fn give_up(&self, slot: &Slot) -> Result<()> {
        self.close_slot(slot.id).await;
        #[cfg(unix)]
        let leftover = self
            .home()
            .has_directory(slot)
            .then(|| self.describe_unverified(slot.folder()))
            .flatten();
        self.home().update(|file| {
            file.lose_sight_of(slot.id);
            let slot = file.slots.remove(&slot.id).filter(|it| !it.is_joining());
            file.loose_ends.abandoned.extend(slot.and_then(|it| it.space()).map(trace_of));
            #[cfg(unix)]
            leftover.into_iter().for_each(|it| file.note_leftover(it));
        })?;
        self.forget(slot.id).await
    }

    async fn clear_away(&self, id: SlotId) -> Result<()> {
        #[cfg(unix)]
        let slot = self.slot(id);
        self.forget(id).await?;
        #[cfg(unix)]
        if let Some(slot) = slot.ok().filter(|it| !it.is_joining() && self.home().has_directory(it))
        {
            // The folder may be gone, or away.
            let _ = Folder::discard_hidden(slot.folder());
        }
        self.end_unneeded_card().await?;
        self.home().update(|file| {
            file.requests.retain_mut(|it| !(it.slots.remove(&id) && it.slots.is_empty()));
            // A credential says where the space was kept, and opens its stores.
            if file.slots.is_empty() {
                file.own_credentials.clear();
                file.enrolment = None;
                file.requests.clear();
            }
        })
    }

    /// Makes `folder` a space's folder from now on. Files that are there are adopted, and those that
    /// are missing are fetched, never taken for deleted. The former folder is remembered.
    #[cfg(unix)]
    #[boxed]
    pub async fn reattach(&self, session: Session, folder: &Path) -> Result<Session> {
        let (id, folder) = (session.slot, resolve(folder)?);
        if folder != session.root() {
            self.check_unused(&folder)?;
            cranny_folder::check_disk(&folder)?;
        }
        cranny_platform::files::create_private_dir_if_absent(&folder)
            .map_err(crate::Error::at(&folder))?;
        let (selection, rows) = first_selection::hide(&session.folder.selection());
        session.space.db().write(rows, true)?;
        let former = self.describe_former(&session, &folder);
        self.home().update(|file| {
            file.slots.entry(id).and_modify(|slot| slot.move_to(folder, selection));
            former.into_iter().for_each(|it| file.note_former(it));
        })?;
        self.close_slot(id).await;
        self.session(id).await
    }
}
