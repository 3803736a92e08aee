//! The three ways into a space: creating it, being invited, and the recovery kit.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use cranny_engine::{EarlierPickups, Env, InviteId, NewSpace, Recovery, Space};
use cranny_folder::Selection;
use cranny_format::{
    DeviceId, SpaceId,
    code::{Invite, Kit},
    epoch::{EpochId, StoreSpec},
};
use futures::FutureExt;

use crate::{
    Device, Error, Result, Session, Slot, SlotId, device_file::Leaving, first_selection, resolve,
};

/// How often a joiner looks for its sponsor's answer. Someone is waiting at the terminal.
const ANSWER_POLL: Duration = Duration::from_millis(500);
/// It looks less often the longer it has waited, or a crowd would keep its sponsor from the stores.
const ANSWER_POLL_MAX: Duration = Duration::from_secs(4);
/// How long a join that is replaced may take to withdraw. Its stores or their credential may be gone.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(10);
/// How long it may take before that to read which entry it asked for.
const NAMING_PATIENCE: Duration = Duration::from_secs(4);

impl Device {
    /// Makes a folder a new space. The kit is never shown again.
    #[boxed]
    pub async fn create(&self, folder: &Path, new: NewSpace) -> Result<(Session, Kit)> {
        let (slot, _) = self.make_room(folder, None, Selection::all()).await?;
        let (env, disk) = self.env(&slot);
        let attempt = Attempt { device: self, slot: slot.id };
        let created = self.in_turn(slot.id, async {
            let (space, kit) = Space::create(env, self.profile()?, new).await?;
            Ok((self.attach(slot.clone(), space, disk).await?, kit))
        });
        attempt.settle(created.await)
    }

    /// Enters a space with its recovery kit, adopting whatever the folder already holds.
    #[boxed]
    pub async fn recover(&self, kit: Kit, folder: &Path) -> Result<Session> {
        self.recover_only(kit, folder, Selection::all(), &Recovery::default()).await
    }

    /// The newest epoch that a kit leads to. Nothing changes, here or in the stores.
    #[boxed]
    pub async fn try_kit(&self, kit: &Kit) -> Result<Option<EpochId>> {
        Ok(Space::try_kit(self.env_of_no_space(), kit).await?)
    }

    /// Fails as [`Self::try_kit`] does, or else gives the failure of a home store that a recovery needs.
    #[boxed]
    pub async fn kits_missing_home(&self, kit: &Kit) -> Result<Option<Error>> {
        Ok(Space::kits_missing_home(self.env_of_no_space(), kit).await?.map(Error::from))
    }

    /// Fails if a recovery with a kit would wait for a store. Nothing changes.
    #[boxed]
    pub async fn try_kits_homes(&self, kit: &Kit) -> Result<()> {
        Ok(Space::try_kits_homes(self.env_of_no_space(), kit).await?)
    }

    /// [`Self::try_kits_homes`] and [`Self::try_kit`] as on a new device, which has none of this one's logins.
    #[boxed]
    pub async fn try_kit_alone(&self, kit: &Kit) -> Result<Option<EpochId>> {
        let mut env = self.env_of_no_space();
        env.own_credentials.clear();
        Space::try_kits_homes(env.clone(), kit).await?;
        Ok(Space::try_kit(env, kit).await?)
    }

    /// The URL of a home store that does not answer, and that a recovery could do without.
    #[boxed]
    pub async fn kits_unheard_home(&self, kit: &Kit) -> Result<Option<String>> {
        Ok(Space::kits_unheard_home(self.env_of_no_space(), kit).await?)
    }

    fn env_of_no_space(&self) -> Env {
        self.env(&Slot::new(PathBuf::new(), Selection::names_only(), &mut self.rng())).0
    }

    /// [`Self::recover`], keeping only part of the space on this device, and with its user's word on
    /// the stores.
    #[boxed]
    pub async fn recover_only(
        &self,
        kit: Kit,
        folder: &Path,
        selection: Selection,
        recovery: &Recovery,
    ) -> Result<Session> {
        let (slot, _) = self.make_room(folder, Some(kit.signpost.space), selection).await?;
        let (env, disk) = self.env(&slot);
        let attempt = Attempt { device: self, slot: slot.id };
        let recovered = self.in_turn(slot.id, async {
            let used = kit.signpost.clone();
            let space = Space::recover_with(env, self.profile()?, kit, recovery.clone()).await?;
            let session = self.attach(slot.clone(), space, disk).await?;
            session.note_signpost_used(&used).map(|()| session)
        });
        attempt.settle(recovered.await)
    }

    /// Asks to enter a space, and waits until the sponsor has answered.
    ///
    /// If this is dropped, the request stands: [`Self::run`] or another call finishes the job.
    #[boxed]
    pub async fn join(
        &self,
        invite: Invite,
        folder: &Path,
        selection: Selection,
    ) -> Result<Session> {
        let slot = self.request_entry(invite, folder, selection).await?;
        self.admitted(&slot).await
    }

    /// The second half of [`Self::join`].
    #[boxed]
    pub async fn admitted(&self, slot: &Slot) -> Result<Session> {
        let runtime = &self.options().runtime;
        let began = runtime.now();
        loop {
            match self.session(slot.id).await {
                Err(error) if error.is_transient() => {
                    let pause = (runtime.now() - began) / 4;
                    runtime.sleep(pause.clamp(ANSWER_POLL, ANSWER_POLL_MAX)).await
                }
                Err(error @ Error::Engine(cranny_engine::Error::Invalid(_))) => {
                    self.give_up(slot).await?;
                    return Err(error);
                }
                settled => return settled,
            }
        }
    }

    /// The first half of [`Self::join`]. Repeating it is harmless.
    ///
    /// If the folder already belongs to that space, the device starts afresh there and adopts the
    /// files. That is the way back for a device that was cloned or lost its pickup.
    #[boxed]
    pub async fn request_entry(
        &self,
        invite: Invite,
        folder: &Path,
        selection: Selection,
    ) -> Result<Slot> {
        if !invite.is_personal() {
            return self.send_request(invite, folder, selection).await;
        }
        self.require_enrolment()?;
        let slot = self.send_request(invite, folder, selection).await?;
        self.show_badge(&slot).await.map(|()| slot)
    }

    async fn send_request(
        &self,
        invite: Invite,
        folder: &Path,
        selection: Selection,
    ) -> Result<Slot> {
        if !self.home().has_directories() && selection.rules().next().is_some() {
            return Err(Error::Invalid("this device keeps no folders, so name no files".into()));
        }
        if let Ok(slot) = self.slot_of(folder)
            && slot.invite == Some(fingerprint(&invite))
            && slot.anchor().is_some()
        {
            return Ok(slot);
        }
        let outside = self.env_of_no_space();
        if self.slot_of(folder).is_ok_and(|slot| slot.is_joining()) {
            // A join that waits is not given up for an invite that lets nobody in.
            Space::require_unanswered(&outside, &invite).await?;
            Space::require_unused(&outside, &self.profile()?, &invite).await?;
        }
        let id = InviteId::of(&invite);
        let (nameless, rows) = first_selection::hide(&selection);
        let mut rows = (nameless != selection).then_some(rows);
        let (mut slot, withdrawn) = self.make_room(folder, Some(invite.space), nameless).await?;
        if let Some(entry) = withdrawn {
            rows.get_or_insert_default().extend([crate::predecessors::row_of_withdrawn(entry)]);
        }
        slot.invite = Some(fingerprint(&invite));
        let (env, disk) = self.env(&slot);
        Space::require_unused(&env, &self.profile()?, &invite).await?;
        let requested = Space::request_entry_with(&env, self.profile()?, invite, rows);
        let requested = self.in_turn(slot.id, requested.inspect(|_| disk.close())).await;
        // The slot may have its anchor even if the request failed.
        self.changed().notify_waiters();
        requested?;
        self.home().update(|file| file.unspent_invites.remove(&id))?;
        self.slot(slot.id)
    }

    /// Changes what a space that is being joined will keep, unless its folder is attached already.
    #[boxed]
    pub async fn choose_before_entry(&self, slot: SlotId, selection: Selection) -> Result<()> {
        let choose = async {
            let slot = self.slot(slot)?;
            let Some(anchor) = slot.anchor().filter(|_| slot.first_selection.is_some()) else {
                return Ok(());
            };
            let ((env, disk), (nameless, rows)) =
                (self.env(&slot), first_selection::hide(&selection));
            Space::write_unopened(&env, anchor, rows).inspect(|_| disk.close()).await?;
            self.edit_slot(slot.id, |slot| slot.first_selection = Some(nameless))
        };
        self.in_turn(slot, choose).await
    }

    /// The first of `stores` that lies in `folder`, which would save its objects without end.
    pub fn store_inside<'a>(
        &self,
        folder: &Path,
        stores: &'a [StoreSpec],
    ) -> Result<Option<&'a StoreSpec>> {
        let folder = resolve(folder)?;
        Ok(stores.iter().find(|store| {
            // A store that is out of reach here must not keep a device from the others.
            let directory = self.options().connector.directory_of(store);
            directory.and_then(|it| resolve(&it).ok()).is_some_and(|it| it.starts_with(&folder))
        }))
    }

    /// Checks that a folder can hold a new space, as [`Self::create`] will.
    pub fn check_unused(&self, folder: &Path) -> Result<()> {
        self.slot_to_replace(&resolve(folder)?, None).map(drop)
    }

    /// A new slot for a folder, and the entry of a join there that was withdrawn for it.
    async fn make_room(
        &self,
        folder: &Path,
        space: Option<SpaceId>,
        selection: Selection,
    ) -> Result<(Slot, Option<DeviceId>)> {
        let (folder, mut withdrawn) = (resolve(folder)?, None);
        #[cfg(unix)]
        if self.home().has_directories() {
            cranny_folder::check_disk(&folder)?;
        }
        let slot = Slot::new(folder.clone(), selection, &mut self.rng());
        if let Some(old) = self.slot_to_replace(&folder, space)? {
            self.check_stranded(&old).await?;
            withdrawn = self.withdraw_join(&old).await?;
            self.renew_tag_if_out()?;
            self.pass_requests_on(old.id, slot.id)?;
            self.give_up(&old).await?;
        }
        #[cfg(unix)]
        if self.home().has_directories() {
            cranny_platform::files::create_private_dir_if_absent(&folder)
                .map_err(Error::at(&folder))?;
        }
        Ok((slot, withdrawn))
    }

    /// Takes back a request that waits, or its sponsor would make an entry that nobody uses. It may have
    /// done so already, so this names the entry if its keys are destroyed.
    async fn withdraw_join(&self, slot: &Slot) -> Result<Option<DeviceId>> {
        if !slot.is_joining() {
            return Ok(None);
        }
        let withdrawal = async {
            // It may have been let in since, and then has keys that work.
            let slot = self.slot(slot.id)?;
            let anchor = slot.anchor().filter(|_| slot.is_joining());
            let anchor = anchor.ok_or_else(|| already_in(&slot))?;
            self.edit_slot(slot.id, |slot| (slot.leaving, slot.invite) = (Leaving::Begun, None))?;
            let ((env, _), profile) = (self.env(&slot), self.profile()?);
            let runtime = &self.options().runtime;
            let entry =
                runtime.timeout(NAMING_PATIENCE, Space::requested_entry(&env, anchor)).await;
            let withdrawn = Space::withdraw_request(&env, &profile, anchor);
            match runtime.timeout(WITHDRAWAL_PATIENCE, withdrawn).await {
                Some(Ok(EarlierPickups::Destroyed)) => Ok(entry.and_then(Result::ok)),
                _ => self.note_unspent_invite(&slot).map(|()| None),
            }
        };
        self.in_turn(slot.id, withdrawal).await
    }

    /// A device that is revoked from all its spaces comes back as a new one, unless it is enrolled. Its
    /// operator's orders name it by its tag.
    pub(crate) fn renew_tag_if_out(&self) -> Result<()> {
        self.home().update(|file| {
            let is_out = file.slots.values().all(|slot| slot.anchor().is_none());
            if is_out && !file.slots.is_empty() && file.enrolment.is_none() {
                file.profile.tag = self.draw_tag();
            }
        })
    }

    fn slot_to_replace(&self, folder: &Path, space: Option<SpaceId>) -> Result<Option<Slot>> {
        let overlaps = |other: &Path| folder.starts_with(other) || other.starts_with(folder);
        let refuse = |why: String| Err(Error::Invalid(why));
        if overlaps(self.home().dir()) {
            let home = self.home().dir();
            return refuse(format!("{folder:?} overlaps Cranny's own state in {home:?}"));
        }
        #[cfg(unix)]
        if self.mounted_at(folder).is_some() {
            return refuse(format!("{folder:?} is in another space's mount"));
        }
        let mut old = None;
        for slot in self.slots()? {
            let (other, anchor) = (slot.folder(), slot.anchor());
            let same_space = anchor.is_some_and(|anchor| Some(anchor.space) == space);
            if other == folder && (same_space || anchor.is_none() || slot.is_joining()) {
                old = Some(slot);
            } else if other == folder {
                return refuse(format!("{folder:?} is already a space"));
            } else if overlaps(other) {
                return refuse(format!("{folder:?} overlaps the space {other:?}"));
            } else if same_space {
                return refuse(format!("this device already has that space, at {other:?}"));
            }
        }
        Ok(old)
    }

    /// Refuses to give up keys that still work, or might.
    async fn check_stranded(&self, slot: &Slot) -> Result<()> {
        if slot.is_joining() {
            return Ok(());
        }
        let checked = async { Ok(self.session(slot.id).await?.space.refresh().await?) };
        match checked.await {
            Ok(()) => Err(already_in(slot)),
            Err(error) if Error::is_transient(&error) => Err(error),
            Err(_) => Ok(()),
        }
    }
}

fn already_in(slot: &Slot) -> Error {
    Error::Invalid(format!(
        "{:?} is already in that space; `cranny sync` fetches what it lacks",
        slot.folder()
    ))
}

/// Removes a half-made space if its making fails or is dropped. Nobody has seen its kit.
struct Attempt<'a> {
    device: &'a Device,
    slot: SlotId,
}

impl Attempt<'_> {
    fn settle<T>(self, outcome: Result<T>) -> Result<T> {
        if outcome.is_ok() {
            std::mem::forget(self);
        }
        outcome
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        // If the disk refuses this too, `cranny forget` removes it later.
        let _ = self.device.home().remove(self.slot);
    }
}

/// Recognises an invite after its secret has left the disk.
pub(crate) fn fingerprint(invite: &Invite) -> cranny_format::Hash {
    cranny_format::Hash::from_digest(invite.secret.derive("invite fingerprint", &()).expose())
}
