//! Reminders of objects that may lack copies. `upkeep` makes those.

use cranny_format::{
    DeviceId, Hash, StoreId,
    content_only::Size,
    document::BlobId,
    encode,
    epoch::EpochId,
    manifest::{Fact, Manifest},
};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Result, Space,
    state::uploads::UploadRow,
    tables::{Key, Table},
};

/// An object that may have too few copies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Shortfall {
    Blob(BlobId),
    /// A position of this device's log.
    Entry(EpochId, u64),
    /// A position of another's.
    EntryOf(DeviceId, EpochId, u64),
    /// Whatever belongs on a store that has lost something.
    Store(StoreId),
}

impl Shortfall {
    pub fn size(&self) -> Size {
        if let Self::Blob(blob) = self { Size::of(blob.upload) } else { Size::Small }
    }

    pub fn key(self) -> Key {
        Table::Shortfall.key(Hash::of(&encode(&self)))
    }
}

impl Space {
    /// Remembers that objects may lack copies. A power cut can only cost that reminder.
    pub(crate) fn note_shortfalls(&self, all: impl IntoIterator<Item = Shortfall>) -> Result<()> {
        let rows = Batch::from_iter(all.into_iter().map(|it| (it.key().0, Some(encode(&it)))));
        // The duty may have settled all the others by now, or be waiting long for lost content.
        if rows.keys().any(|key| !matches!(self.db.get(key), Ok(Some(_)))) {
            self.db.write(rows, false)?;
            self.reach.announce_change();
        }
        Ok(())
    }

    /// Notes how a put has ended, whose shortfall may have been noted in advance.
    pub(crate) fn note_last_copy(
        &self,
        object: Shortfall,
        is_noted: bool,
        is_whole: bool,
    ) -> Result<()> {
        match (is_noted, is_whole) {
            (true, true) => Ok(self.db.write(Batch::from([(object.key().0, None)]), false)?),
            (false, false) => self.note_shortfalls([object]),
            _ => Ok(()),
        }
    }

    /// Whether a put that this store has not acknowledged yet is likely to fail.
    pub(crate) fn is_ailing(&self, store: StoreId) -> bool {
        self.reach.trouble(store).is_some() || self.reach.is_shunned(store)
    }

    /// Has the content of a manifest checked. Stores that have lost the one may have lost the other.
    pub(crate) fn doubt_uploads(&self, manifest: &Manifest) -> Result<()> {
        self.note_shortfalls(manifest.facts.iter().flat_map(|fact| {
            let upload = if let Fact::Upload(upload) = fact { Some(upload) } else { None };
            upload.into_iter().flat_map(|it| UploadRow::of(it).blobs().map(Shortfall::Blob))
        }))
    }
}
