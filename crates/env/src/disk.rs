//! A device's own disk.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use cranny_format::{Name, keys::Secret, pickup::Anchor, testimony::SealedTestimony};

/// One space's state on this device's disk.
pub trait Disk: Send + Sync {
    /// Replaces the space's part of the device file, atomically and durably.
    fn save_anchor(&self, anchor: &Anchor) -> Result<(), DiskError>;

    /// Keeps these beside the anchor, in place of any earlier ones.
    fn save_testimonies(&self, testimonies: Vec<SealedTestimony>) -> Result<(), DiskError>;

    /// What [`Self::save_testimonies`] was last given.
    fn testimonies(&self) -> Result<Vec<SealedTestimony>, DiskError>;

    /// Opens the encrypted database, creating it if need be.
    fn open(&self, key: &Secret) -> Result<Arc<dyn Db>, DiskError>;

    /// Removes the anchor and the database, and remembers that this device is revoked. The user's
    /// files stay.
    fn mark_revoked(&self) -> Result<(), DiskError>;

    /// Durably writes a new file with a blob that a move must not lose, or with `None` removes one. It is
    /// encrypted already, and goes when the database does.
    fn write_deposit(&self, name: Name, bytes: Option<&[u8]>) -> Result<(), DiskError>;

    /// Reads such a file. One whose writing was interrupted may be cut short.
    fn read_deposit(&self, name: Name) -> Result<Option<Vec<u8>>, DiskError>;

    /// The names of those files.
    fn deposits(&self) -> Result<Vec<Name>, DiskError>;

    /// Whether the system may clear it unasked, as a browser does to make room. No deposit is safe on it.
    fn may_be_evicted(&self) -> bool {
        false
    }
}

/// An ordered map of bytes with atomic writes.
///
/// The engine's keys start with a byte below `0x80`. The rest are for its callers.
pub trait Db: Send + Sync {
    /// The value at a key.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError>;

    /// Up to `limit` rows in key order, from `start` to before `end`.
    fn scan(&self, start: Bound<&[u8]>, end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError>;

    /// Applies a batch, wholly or not at all.
    ///
    /// With `durable`, this and all earlier batches survive a power loss. Otherwise a crash may
    /// lose some of the latest batches, but never an earlier one while keeping a later.
    fn write(&self, batch: Batch, durable: bool) -> Result<(), DiskError>;
}

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// Keys with their new values. `None` removes a key.
pub type Batch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// A failure of the local disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);

impl DiskError {
    /// What a database answers once its space is closed. The disk is sound.
    pub fn closed() -> Self {
        Self("the space is closed".to_owned())
    }

    /// What it answers once a revocation has wiped it.
    pub fn wiped() -> Self {
        Self("this device has been revoked".to_owned())
    }
}
