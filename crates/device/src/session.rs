//! One open space with its folder.

use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cranny_engine::{Batch, DeviceInfo, Space};
use cranny_folder::{Folder, FolderStatus};
use cranny_format::{DeviceTag, DocPath, decode, encode, enrolment::Role, epoch::StoreState};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Home, Result, Slot, SlotDisk, SlotId, garbage::RECOUNT_GAP_WHILE_RUNNING,
    notices::revoked_tags, resolve,
};

/// The rows that the device itself keeps in a space's database.
#[derive(Clone, Copy)]
pub(crate) enum Note {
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
    /// The bandwidth limit on moves.
    MoveLimit = 0xF8,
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
    root: PathBuf,
    disk: Arc<SlotDisk>,
}

impl Session {
    pub(crate) fn new(slot: Slot, space: Space, folder: Folder, disk: Arc<SlotDisk>) -> Self {
        let root = slot.folder().to_owned();
        Self { slot: slot.id, space, folder, root, disk }
    }

    /// Where the folder is.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The document that a local path stands for, or `None` for the folder itself.
    pub fn doc_path(&self, path: &Path) -> Result<Option<DocPath>> {
        let path = resolve(path)?;
        let inner = path.strip_prefix(&self.root).map_err(|_| Error::NoSpace(path.clone()))?;
        match inner.to_str().map(|text| (text, DocPath::new(text))) {
            Some(("", _)) => Ok(None),
            Some((_, Ok(doc))) => Ok(Some(doc)),
            Some((_, Err(error))) => {
                Err(Error::Invalid(format!("{path:?} is not synced: {error}")))
            }
            None => Err(Error::Invalid(format!("{path:?} is not synced: its name is not UTF-8"))),
        }
    }

    /// Whether the catalogue has a file at a path, or anything below it.
    pub fn has_anything_at(&self, path: &DocPath) -> Result<bool> {
        Ok(self.space.entries(Some(path)).next().is_some() || self.space.entry(path)?.is_some())
    }

    /// The longest staleness bound among the stores in use.
    pub fn staleness(&self) -> Duration {
        let stores = self.space.stores().into_iter();
        let in_use = stores.filter(|store| store.state == StoreState::Active);
        in_use.map(|store| store.staleness).max().unwrap_or_default()
    }

    /// This device's entry in the roster, once it has read it.
    pub fn me(&self) -> Option<DeviceInfo> {
        self.space.devices().into_iter().find(|device| device.id == self.space.device())
    }

    /// Whether these enrolments include every admin that could still act.
    pub async fn are_last_admins(&self, leaving: &[DeviceInfo]) -> Result<bool> {
        let mut admins = self.space.devices();
        admins.retain(|device| device.role == Role::Admin && !device.revoked);
        let (out, mut staying): (Vec<_>, Vec<_>) = admins
            .into_iter()
            .map(|admin| admin.id)
            .partition(|id| leaving.iter().any(|it| it.id == *id));
        // This device needs no look at the stores.
        staying.sort_by_key(|id| *id != self.space.device());
        Ok(!out.is_empty() && !self.space.any_has_keys(staying).await?)
    }

    /// Whether a device has been in this space, and has no way left into it.
    pub(crate) fn has_revoked(&self, tag: DeviceTag) -> bool {
        revoked_tags(&self.space.devices()).contains(&tag)
    }

    /// Sees everything that was saved before this call, even if this device's own writes must wait.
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
    pub async fn sync(&self) -> Result<FolderStatus> {
        // The duties need not wait for the files: a joiner or a revocation may be waiting on them.
        // If the holdings are not stated now, the view at the end states them or reports why not.
        let (status, tended, admitted, _) = futures::join!(
            self.folder.sync(),
            self.space.tend(),
            self.space.admit_waiting(),
            self.space.publish_holdings(),
        );
        let status = status?;
        tended.and(admitted)?;
        if !self.space.links().is_empty() {
            // Links follow the edits that this very pass saved or fetched.
            self.space.tend().await?;
        }
        self.space.publish_view().await?;
        self.remember_files(status.files)?;
        self.folder.note_finished_revocations()?;
        self.recount_held_garbage(Duration::ZERO)?;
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

    /// Upkeep for a space that stays open. It may block for seconds.
    pub(crate) fn tidy(&self) -> Result<()> {
        self.disk.database().map(|database| database.settle()).transpose()?;
        let files = self.folder.status();
        if !files.scanning {
            self.remember_files(files.files)?;
        }
        self.folder.note_finished_revocations()?;
        cranny_format::buffers::release();
        cranny_platform::memory::release_freed();
        self.recount_held_garbage(RECOUNT_GAP_WHILE_RUNNING)
    }

    pub(crate) fn home(&self) -> &Home {
        self.disk.home()
    }

    pub(crate) async fn close(&self) {
        // A locked or revoked device cannot, and the next look at the roster does it again.
        let _ = self.note_roster(&self.space.devices());
        self.space.close().await;
        self.disk.close();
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
