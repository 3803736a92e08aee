//! The blobs that were saved in a spare reservation, kept on this disk until their entries are read back.
//!
//! An image of this run has the same spare. If it overwrites such an entry, it may put its own blob under
//! that name too, or give the name up. The file is then [saved again](crate::logs) from here.

use std::collections::BTreeSet;

use cranny_format::document::UploadId;

use super::Transfer;
use crate::{
    Batch, Result, Space,
    state::Update,
    tables::{self, Key, Table},
};

fn key_of_bytes(upload: UploadId) -> Key {
    Table::SpareBlob.key((true, upload))
}

impl Transfer {
    /// For reading what was saved in a spare, whatever the stores have there now.
    pub fn with_spare_blob(space: &Space, upload: UploadId) -> Result<Self> {
        let (transfer, plain) = (Self::new(space), space.db.get(&key_of_bytes(upload).0)?);
        *transfer.spare_used.lock() = Some((upload, plain.map(Into::into)));
        Ok(transfer)
    }

    /// Keeps the blob that it has put in a spare, if any, for the manifest of this sequence.
    pub fn keep_spare_blob(&self, update: &mut Update, sequence: u64) {
        if let Some((upload, Some(plain))) = self.spare_used.lock().take() {
            update.tx.put(Table::SpareBlob.key((false, sequence)), &(sequence, upload));
            update.tx.batch.insert(key_of_bytes(upload).0, Some(plain.into()));
        }
    }
}

impl Space {
    /// The spares whose blobs this disk has.
    pub(crate) fn spare_blobs(&self) -> Result<BTreeSet<UploadId>> {
        Ok(self.spare_rows()?.into_iter().map(|(_, upload)| upload).collect())
    }

    /// The removals that forget the blobs of the manifests whose sequences are `safe`.
    pub(crate) fn forget_spare_blobs(&self, is_safe: impl Fn(u64) -> bool) -> Result<Batch> {
        let rows = self.spare_rows()?.into_iter().filter(|(sequence, _)| is_safe(*sequence));
        let keys = rows.flat_map(|it| [Table::SpareBlob.key((false, it.0)), key_of_bytes(it.1)]);
        Ok(keys.map(|key| (key.0, None)).collect())
    }

    fn spare_rows(&self) -> Result<Vec<(u64, UploadId)>> {
        tables::values(&self.db, Table::SpareBlob.key(false)).collect()
    }
}
