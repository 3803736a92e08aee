//! One open space with its folder.

use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cranny_engine::{Batch, Check, DeviceInfo, Space};
use cranny_folder::{Editor, Folder, FolderStatus};
use cranny_format::{DeviceTag, DocPath, decode, encode, enrolment::Role, epoch::StoreState};
#[cfg(unix)]
use cranny_mount::Mount;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Home, Result, Slot, SlotDisk, SlotId, garbage::RECOUNT_GAP_WHILE_RUNNING,
    notices::revoked_tags, resolve,
};

/// How long a revocation or a change of role waits to hear whether the other admins still have keys.
const ADMINS_PATIENCE: Duration = Duration::from_secs(3);

/// The rows that the device itself keeps in a space's database.
#[derive(Clone, Copy)]
pub(crate) enum Note {
    /// Whom each of its personal invites is for.
    Invitees = 0xEA,
    /// What it keeps of an organisation's orders, as an admin.
    Orders = 0xEB,
    /// The URLs of the stores that have named a day on which they will delete an object.
    Expiring = 0xEC,
    /// How many spaces the device had lost sight of when this one's [`Self::Ties`] were made.
    SpacesLost = 0xED,
    /// The entry that this device had asked for before this one, and whose keys it destroyed unused.
    Withdrawn = 0xEE,
    /// As [`Self::Predecessors`], for all its owner's entries that came before this one and never met it.
    Elders = 0xEF,
    /// The latest count of held garbage.
    HeldGarbage = 0xF0,
    /// The ties to paired devices that this space carries.
    Ties = 0xF1,
    /// How many files the folder held when it was last looked at.
    Files = 0xF2,
    /// The paired devices that the user has agreed to give spaces to, each with its highest role.
    Gifts = 0xF3,
    /// The devices that the user needs no notice of.
    Checked = 0xF4,
    /// What the recovery kit depended on when the user was last handed a way to it.
    Signposted = 0xF5,
    /// The marker that the folder had when this entry took it over, or an empty text. Release 0.3.0 kept none.
    FormerMarker = 0xF6,
    /// The entries that may be this device's from before `init`, each with its sequence at that time.
    Predecessors = 0xF7,
    /// The bandwidth limit on moves.
    MoveLimit = 0xF8,
    /// What to follow, until the folder has been attached.
    FirstSelection = 0xFA,
    /// What tells the folder's directory from any copy of it.
    Directory = 0xFB,
    /// The bandwidth limits on files.
    FileLimits = 0xFC,
    /// Whether the user has yet to say that they have the recovery kit.
    KitUnconfirmed = 0xFE,
}

/// An open space. Clones refer to the same one.
#[derive(Clone)]
pub struct Session {
    /// Its slot on this device.
    pub slot: SlotId,
    /// The space.
    pub space: Space,
    /// Its folder.
    pub folder: Folder,
    /// Saves the changes that pass through neither its folder nor its mount.
    pub editor: Editor,
    /// Its mount.
    #[cfg(unix)]
    pub mount: Mount,
    pub(crate) org: Arc<crate::org::InSpace>,
    root: PathBuf,
    disk: Arc<SlotDisk>,
}

impl Session {
    pub(crate) fn new(slot: Slot, space: Space, folder: Folder, disk: Arc<SlotDisk>) -> Self {
        let root = slot.folder().to_owned();
        #[cfg(unix)]
        let places = disk.home().mount_places(slot.id);
        #[cfg(unix)]
        let mount = Mount::new(folder.clone(), places, crate::mounts::open_spool);
        Self {
            slot: slot.id,
            editor: Editor::new(space.clone()),
            space,
            folder,
            #[cfg(unix)]
            mount,
            org: Arc::default(),
            root,
            disk,
        }
    }

    /// Where the folder is.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Adds to the folder's status what is unsaved elsewhere: in the mount, and in uploads that are under way.
    pub fn with_unsaved(&self, files: FolderStatus) -> FolderStatus {
        #[cfg(unix)]
        let files = self.mount.add_to(files);
        self.editor.add_to(files)
    }

    /// The document that a local path stands for, or `None` for the folder itself.
    pub fn doc_path(&self, path: &Path) -> Result<Option<DocPath>> {
        let path = resolve(path)?;
        let inner = path.strip_prefix(&self.root).ok();
        #[cfg(unix)]
        let inner = inner.or_else(|| path.strip_prefix(self.mount.dir()?).ok());
        let inner = inner.ok_or_else(|| Error::NoSpace(path.clone()))?;
        #[cfg(unix)]
        let text = cranny_platform::directory::as_text(inner.as_os_str());
        #[cfg(target_family = "wasm")]
        let text = inner.to_string_lossy();
        let doc = (!text.is_empty()).then(|| DocPath::new(&text)).transpose();
        doc.map_err(|error| Error::Invalid(format!("{path:?} is not synced: {error}")))
    }

    /// Whether the catalogue has a file at a path, or anything below it.
    pub fn has_anything_at(&self, path: &DocPath) -> Result<bool> {
        Ok(self.space.entries(Some(path)).next().is_some() || self.space.entry(path)?.is_some())
    }

    /// The longest staleness bound among the stores in use, apart from those for content only.
    pub fn staleness(&self) -> Duration {
        let stores = self.space.stores().into_iter();
        let in_use =
            stores.filter(|store| store.state == StoreState::Active && !store.content_only);
        in_use.map(|store| store.staleness).max().unwrap_or_default()
    }

    /// This device's entry in the roster, once it has read it.
    pub fn me(&self) -> Option<DeviceInfo> {
        self.space.owners_devices().into_iter().find(|device| device.id == self.space.device())
    }

    /// Whether these enrolments include every admin that could still act.
    #[boxed]
    pub async fn are_last_admins(&self, leaving: &[DeviceInfo]) -> Result<bool> {
        let mut admins = self.space.devices();
        admins.retain(|device| device.role == Role::Admin && !device.revoked);
        let (out, mut staying): (Vec<_>, Vec<_>) = admins
            .into_iter()
            .map(|admin| admin.id)
            .partition(|id| leaving.iter().any(|it| it.id == *id));
        staying.retain(|id| !self.space.is_yet_to_enter(*id));
        // This device needs no look at the stores.
        staying.sort_by_key(|id| *id != self.space.device());
        if out.is_empty() {
            return Ok(false);
        }
        // Where the stores do not say that an admin has left, the roster's word stands.
        let runtime = self.space.runtime();
        let any_stays = runtime.timeout(ADMINS_PATIENCE, self.space.any_has_keys(staying)).await;
        Ok(!any_stays.unwrap_or(Ok(true))?)
    }

    /// Whether a device has been in this space, and has no way left into it.
    pub(crate) fn has_revoked(&self, tag: DeviceTag) -> bool {
        revoked_tags(&self.space.devices()).contains(&tag)
    }

    /// Sees everything that was saved before this call, even if this device's own writes must wait.
    #[boxed]
    pub async fn catch_up(&self) -> Result<()> {
        let runtime = self.space.runtime();
        let began = runtime.now();
        let refreshed = self.space.refresh().await;
        let has_read =
            || self.space.status().news_age.is_some_and(|age| age <= runtime.now() - began);
        match refreshed {
            Err(error) if error.is_transient() && has_read() => {}
            refreshed => refreshed?,
        }
        self.note_roster(&self.space.devices())
    }

    /// One full pass both ways, and whatever else this device owes the space.
    #[boxed]
    pub async fn sync(&self) -> Result<FolderStatus> {
        // The duties need not wait for the files: a joiner or a revocation may be waiting on them.
        // If the holdings are not stated now, the view at the end states them or reports why not.
        let duties = async {
            self.space.tend().await?;
            // What this pass saves is asked for by the next look.
            self.space.look_for_restores().await
        };
        #[cfg(unix)]
        let mount = self.mount.sync();
        #[cfg(target_family = "wasm")]
        let mount = std::future::ready(Ok::<_, cranny_engine::Error>(()));
        let (status, mount_saved, tended, admitted, _) = futures::join!(
            self.folder.sync(),
            mount,
            duties,
            self.space.admit_waiting(),
            self.space.publish_holdings(),
        );
        let status = status?;
        tended.and(admitted)?;
        self.space.see_joiners_in().await?;
        if !self.space.links().is_empty() {
            // Links follow the edits that this very pass saved or fetched.
            self.space.tend().await?;
        }
        self.space.abandon_uploads()?;
        #[cfg(unix)]
        if self.folder.has_directory() {
            self.folder.discard_outdated_downloads()?;
        }
        self.space.replenish().await?;
        #[cfg(unix)]
        self.save_lost_files().await?;
        self.space.publish_view().await?;
        self.space.put_tally().await?;
        // Filling the vault needs every store, which the sync does not. A recall shows as a pending revocation.
        match self.space.tend_vault().await {
            Err(cranny_engine::Error::Unavailable { .. }) => {}
            tended => tended?,
        }
        // This needs every home store, which the sync does not. `status` says while it is owed.
        let _ = self.retire_old_copies().await;
        self.remember_files(status.files)?;
        self.folder.note_finished_revocations()?;
        self.forget_finished_requests()?;
        self.note_errands()?;
        self.note_charges()?;
        self.note_predecessors()?;
        self.recount_held_garbage(Duration::ZERO)?;
        mount_saved?;
        // The duties may have gone on long after the files were done.
        let status = self.folder.look_again().await?;
        Ok(status)
    }

    /// How many files the folder held when it was last synced. This does not look at it.
    pub fn files_when_last_seen(&self) -> Result<u64> {
        Ok(self.note(Note::Files)?.unwrap_or_default())
    }

    /// The most bytes a second that this device spends on moving the space's old data.
    pub fn move_limit(&self) -> Result<Option<NonZeroU64>> {
        Ok(self.note(Note::MoveLimit)?.flatten())
    }

    /// Changes that limit, now and for later runs.
    pub fn set_move_limit(&self, limit: Option<NonZeroU64>) -> Result<()> {
        self.set_note(Note::MoveLimit, &limit, true)?;
        self.space.limit_moves(limit);
        Ok(())
    }

    /// The most bytes a second of files that this device sends, and fetches.
    pub fn file_limits(&self) -> Result<[Option<NonZeroU64>; 2]> {
        Ok(self.note(Note::FileLimits)?.unwrap_or_default())
    }

    /// Changes those limits, now and for later runs.
    pub fn set_file_limits(&self, limits: [Option<NonZeroU64>; 2]) -> Result<()> {
        self.set_note(Note::FileLimits, &limits, true)?;
        self.space.limit_files(limits[0], limits[1]);
        Ok(())
    }

    /// Saves again the files whose content the stores have lost, if they are here.
    #[cfg(unix)]
    #[boxed]
    pub(crate) async fn save_lost_files(&self) -> Result<()> {
        if !self.folder.has_directory() {
            return Ok(());
        }
        let damaged = self.folder.lost_copies()?;
        if !damaged.is_empty() {
            self.folder.note_losses()?;
            self.folder.mend(&Check { damaged, ..Check::default() }).await?;
        }
        Ok(self.folder.note_losses()?)
    }

    /// Upkeep for a space that stays open. It may block for seconds.
    pub(crate) fn tidy(&self) -> Result<()> {
        let files = self.folder.status();
        if !files.scanning {
            self.remember_files(files.files)?;
        }
        self.folder.note_finished_revocations()?;
        self.forget_finished_requests()?;
        self.note_errands()?;
        self.note_charges()?;
        self.note_predecessors()?;
        #[cfg(unix)]
        if files.paused.is_none() && self.folder.has_directory() {
            self.folder.discard_outdated_downloads()?;
        }
        #[cfg(unix)]
        cranny_platform::memory::release_freed();
        self.recount_held_garbage(RECOUNT_GAP_WHILE_RUNNING)
    }

    /// Whether both come from one opening of the space.
    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.disk, &other.disk)
    }

    pub(crate) fn home(&self) -> &Home {
        self.disk.home()
    }

    #[boxed]
    pub(crate) async fn close(&self) {
        #[cfg(unix)]
        let _ = futures::join!(self.folder.discard_displaced(), self.mount.close());
        // A locked or revoked device cannot, and the next look at the roster does it again.
        let _ = self.note_roster(&self.space.devices());
        let _ = self.forget_finished_requests();
        let _ = self.note_errands();
        let _ = self.note_charges();
        let _ = self.shed_equal_logins();
        self.space.close().await;
        self.disk.close();
        #[cfg(unix)]
        let _ = self.folder.discard_displaced().await;
        #[cfg(unix)]
        self.home().discard_hidden_if_revoked(self.slot);
    }

    pub(crate) fn note<T: DeserializeOwned>(&self, note: Note) -> Result<Option<T>> {
        let bytes = self.space.db().get(&[note as u8])?.map(zeroize::Zeroizing::new);
        Ok(bytes.map(|bytes| decode(&bytes)).transpose().map_err(cranny_engine::Error::from)?)
    }

    pub(crate) fn set_note(&self, note: Note, value: &impl Serialize, durable: bool) -> Result<()> {
        let batch = Batch::from([(vec![note as u8], Some(encode(value)))]);
        Ok(self.space.db().write(batch, durable)?)
    }

    fn remember_files(&self, files: u64) -> Result<()> {
        if self.files_when_last_seen()? == files {
            Ok(())
        } else {
            self.set_note(Note::Files, &files, false)
        }
    }
}
