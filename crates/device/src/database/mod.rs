//! A space's encrypted local database.
//!
//! Keys are mostly random, so writing a batch straight into a B-tree would re-encrypt a page for
//! every row. Instead a batch is appended to a journal and applied to a sorted overlay in memory,
//! and the overlay is folded into the tree in key order once it has grown. A large batch whose keys
//! lie together, as those of many new files do, touches few pages and goes straight to the tree.

mod filter;
mod gaps;
mod overlay;
mod tables;

use std::{
    fs, io,
    ops::Bound,
    path::{Path, PathBuf},
};

use cranny_engine::{Batch, Db, DiskError, Row};
use cranny_format::keys::Secret;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use self::{
    overlay::{Change, Overlay},
    tables::Tables,
};

/// The overlay may always grow to this. It is what a quiet database keeps in memory.
const OVERLAY_BYTES_MIN: usize = 2 << 20;

/// The overlay never grows past this, which bounds memory and the replay after a crash.
const OVERLAY_BYTES_MAX: usize = 56 << 20;

/// Between those, it may hold this many of its largest batch. A fold rewrites most pages of the
/// tree, so a bulk load must fold seldom.
const BATCHES_PER_FOLD: usize = 24;

/// While writes keep coming it may also hold this share of the file, up to this size. Otherwise the
/// bytes written for each row would grow with the tree.
const FILE_BYTES_PER_OVERLAY_BYTE: usize = 2;
const BUSY_OVERLAY_BYTES_MAX: usize = 12 << 20;

/// A batch of fewer rows is not worth asking whether they lie together.
const DIRECT_ROWS_MIN: usize = 1024;

/// How far the log grows under such batches before it is copied, which takes two syncs.
const DIRECT_LOG_BYTES: usize = 16 << 20;

/// An ordered map of bytes in one SQLCipher file and its write-ahead log.
pub struct Database {
    /// `None` once closed.
    open: Mutex<Result<Open, DiskError>>,
}

struct Open {
    tables: Tables,
    overlay: Overlay,
    /// The weight of the largest batch that sizes the overlay.
    largest_batch_bytes: usize,
    /// The weight of the largest batch since [`Database::settle`] last looked.
    recent_batch_bytes: usize,
}

impl Database {
    /// Opens or creates a database. Fails if the key is not the one that it was created with.
    pub fn open(path: &Path, key: &Secret) -> Result<Self, DiskError> {
        let tables = Tables::open(path, key)?;
        let (mut overlay, mut largest_batch_bytes) = (Overlay::default(), 0);
        tables
            .replay(|batch| largest_batch_bytes = overlay.apply(&batch).max(largest_batch_bytes))?;
        let open = Open { tables, overlay, largest_batch_bytes, recent_batch_bytes: 0 };
        Ok(Self { open: Mutex::new(Ok(open)) })
    }

    /// The directory in which a mover keeps blobs of a database's space.
    pub(crate) fn deposits_beside(path: &Path) -> PathBuf {
        path.with_extension("moving")
    }

    /// Removes a closed database's files, and that directory.
    pub fn remove(path: &Path) -> io::Result<()> {
        if Self::deposits_beside(path).is_dir() {
            fs::remove_dir_all(Self::deposits_beside(path))?;
        }
        [path.with_extension("db-wal"), path.to_owned()].iter().try_for_each(|file| {
            match fs::remove_file(file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed,
            }
        })
    }

    /// Gives back the memory of a bulk load, if only small batches came since the previous call.
    pub fn settle(&self) -> Result<(), DiskError> {
        let mut open = self.lock()?;
        open.largest_batch_bytes = std::mem::take(&mut open.recent_batch_bytes);
        let is_quiet = open.largest_batch_bytes == 0;
        let allowance = if is_quiet { OVERLAY_BYTES_MIN } else { open.allowance() };
        open.fold_past(allowance)?;
        open.tables.save_filter()
    }

    /// Closes the files and wipes the key. Later calls fail.
    pub fn close(&self) {
        self.close_with(DiskError::closed());
    }

    /// [`Self::close`], with the error that they get.
    pub(crate) fn close_with(&self, error: DiskError) {
        if let Ok(mut open) = std::mem::replace(&mut *self.open.lock(), Err(error)) {
            // This only makes the next open quick. If it fails, the journal still holds everything.
            let _ = open.fold_past(OVERLAY_BYTES_MIN).and_then(|()| open.tables.save_filter());
        }
    }

    fn lock(&self) -> Result<MappedMutexGuard<'_, Open>, DiskError> {
        let open = MutexGuard::try_map_or_err(self.open.lock(), |open| {
            open.as_mut().map_err(|it| it.clone())
        });
        open.map_err(|(_, error)| error)
    }
}

impl Db for Database {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        let Open { tables, overlay, .. } = &mut *self.lock()?;
        match overlay.get(key) {
            Some((_, value)) => Ok(value.map(Vec::from)),
            None => tables.get(key),
        }
    }

    fn scan(&self, start: Bound<&[u8]>, end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        // The next key after any key is itself followed by a zero.
        let start = match start {
            Bound::Included(key) => key.to_vec(),
            Bound::Excluded(key) => [key, &[0]].concat(),
            Bound::Unbounded => Vec::new(),
        };
        if &start[..] >= end || limit == 0 {
            return Ok(Vec::new());
        }
        let open = self.lock()?;
        let mut newer = open.overlay.from(&start).take_while(|(key, _)| *key < end).peekable();
        let live = |(key, value): Change| Some((key.to_vec(), value?.to_vec()));
        let mut rows = Vec::new();
        open.tables.scan(&start, end, |older| {
            while rows.len() < limit
                && let Some(row) = newer.next_if(|(key, _)| **key <= *older.0)
            {
                rows.extend(live(row));
                if row.0 == older.0 {
                    return rows.len() < limit;
                }
            }
            if rows.len() < limit {
                rows.push(older);
            }
            rows.len() < limit
        })?;
        let room = limit - rows.len();
        rows.extend(newer.filter_map(live).take(room));
        Ok(rows)
    }

    fn write(&self, batch: Batch, durable: bool) -> Result<(), DiskError> {
        let mut open = self.lock()?;
        // The journal is folded with it, so it must not hold much that was waiting for company.
        if batch.len() >= DIRECT_ROWS_MIN.max(open.overlay.len())
            && open.tables.lie_together(&batch)?
        {
            let Open { tables, overlay, .. } = &mut *open;
            tables.allow_log(DIRECT_LOG_BYTES)?;
            let changes = batch.iter().map(|(key, value)| (&key[..], value.as_deref()));
            tables.fold(overlay.from(&[]).chain(changes), durable)?;
            *overlay = Overlay::default();
            return Ok(());
        }
        // Folding comes first, so that an error always means that the batch was not applied.
        let allowance = open.allowance();
        open.fold_past(allowance)?;
        open.tables.allow_log(allowance)?;
        open.tables.append(&batch, durable)?;
        let bytes = open.overlay.apply(&batch);
        open.largest_batch_bytes = bytes.max(open.largest_batch_bytes);
        open.recent_batch_bytes = bytes.max(open.recent_batch_bytes);
        Ok(())
    }
}

impl Open {
    fn fold_past(&mut self, bytes: usize) -> Result<(), DiskError> {
        if self.overlay.bytes() > bytes {
            self.tables.fold(self.overlay.from(&[]), false)?;
            self.largest_batch_bytes = 0;
            if std::mem::take(&mut self.overlay).bytes() > OVERLAY_BYTES_MAX / 4 {
                cranny_platform::memory::release_freed();
            }
            self.tables.save_filter()?;
        }
        Ok(())
    }

    /// How large the overlay may grow before it is folded.
    fn allowance(&self) -> usize {
        let allowance = self.largest_batch_bytes.saturating_mul(BATCHES_PER_FOLD);
        let share = (self.tables.bytes / FILE_BYTES_PER_OVERLAY_BYTE).min(BUSY_OVERLAY_BYTES_MAX);
        allowance.max(share).clamp(OVERLAY_BYTES_MIN, OVERLAY_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests;
