//! A disk that loses unsynced writes in a crash.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use cranny_engine::{Batch, Db, Disk, DiskError, Row, Stubs, WalletDisk};
use cranny_format::{Name, keys::Secret, pickup::Anchor, testimony::SealedTestimony};
use rand::RngExt;

use super::{Process, SimRng};

/// The contents of a machine's disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    /// The space's part of the device file.
    pub anchor: Option<Anchor>,
    /// What it keeps beside that.
    pub testimonies: Vec<SealedTestimony>,
    /// What it keeps of its cards.
    pub stubs: Stubs,
    /// Whether the engine has marked the device as revoked.
    pub revoked: bool,
    /// The key under which a real disk would encrypt [`Self::rows`].
    pub key: Option<Secret>,
    /// The database.
    pub rows: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The files in which a mover keeps blobs.
    pub deposits: BTreeMap<Name, Vec<u8>>,
    /// How many rows have been set or removed in the database.
    pub rows_written: usize,
    /// For each batch since the last durable one, the batch that undoes it.
    undo: Vec<Batch>,
}

impl DiskImage {
    /// Loses some of the latest unsynced batches.
    pub(super) fn lose_power(&mut self, rng: &mut SimRng) {
        let mut undo = std::mem::take(&mut self.undo);
        if undo.is_empty() {
            return;
        }
        let kept = if rng.random() { 0 } else { rng.random_range(0..=undo.len()) };
        for batch in undo.drain(kept..).rev() {
            self.apply(batch);
        }
    }

    /// Applies a batch, and returns the one that undoes it.
    fn apply(&mut self, mut batch: Batch) -> Batch {
        for (key, value) in &mut batch {
            *value = match value.take() {
                Some(value) => self.rows.insert(key.clone(), value),
                None => self.rows.remove(key),
            };
        }
        batch
    }
}

impl Process {
    /// Touches the disk, unless this process has died.
    fn disk<T>(&self, act: impl FnOnce(&mut DiskImage) -> T) -> Result<T, DiskError> {
        if !self.is_alive() {
            return Err(DiskError("the process has died".into()));
        }
        // A handle from before the disk was emptied must not reach the next database.
        self.machine().with_disk(|disk| match self.key.is_none() || self.key == disk.key {
            true => Ok(act(disk)),
            false => Err(DiskError("the database has been removed".into())),
        })
    }
}

impl Disk for Process {
    fn may_be_evicted(&self) -> bool {
        self.machine().may_be_evicted()
    }

    fn save_anchor(&self, anchor: &Anchor) -> Result<(), DiskError> {
        self.step();
        self.disk(|disk| disk.anchor = Some(anchor.clone()))
    }

    fn save_testimonies(&self, testimonies: Vec<SealedTestimony>) -> Result<(), DiskError> {
        self.step();
        self.disk(|disk| disk.testimonies = testimonies)
    }

    fn testimonies(&self) -> Result<Vec<SealedTestimony>, DiskError> {
        self.disk(|disk| disk.testimonies.clone())
    }

    fn open(&self, key: &Secret) -> Result<Arc<dyn Db>, DiskError> {
        if self.disk(|disk| disk.key.get_or_insert_with(|| key.clone()) != key)? {
            return Err(DiskError("the database is encrypted under another key".into()));
        }
        let mut database = self.clone();
        database.key = Some(key.clone());
        Ok(Arc::new(database))
    }

    fn mark_revoked(&self) -> Result<(), DiskError> {
        self.step();
        self.disk(|disk| *disk = DiskImage { revoked: true, ..DiskImage::default() })
    }

    fn write_deposit(&self, name: Name, bytes: Option<&[u8]>) -> Result<(), DiskError> {
        self.step();
        self.disk(|disk| match bytes {
            Some(bytes) => _ = disk.deposits.insert(name, bytes.to_vec()),
            None => _ = disk.deposits.remove(&name),
        })
    }

    fn read_deposit(&self, name: Name) -> Result<Option<Vec<u8>>, DiskError> {
        self.disk(|disk| disk.deposits.get(&name).cloned())
    }

    fn deposits(&self) -> Result<Vec<Name>, DiskError> {
        self.disk(|disk| disk.deposits.keys().copied().collect())
    }
}

impl WalletDisk for Process {
    fn stubs(&self) -> Result<Stubs, DiskError> {
        self.disk(|disk| disk.stubs.clone())
    }

    fn save_stubs(&self, stubs: &Stubs) -> Result<(), DiskError> {
        self.step();
        self.disk(|disk| disk.stubs = stubs.clone())
    }
}

impl Db for Process {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.disk(|disk| disk.rows.get(key).cloned())
    }

    fn scan(&self, start: Bound<&[u8]>, end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.disk(|disk| {
            let rows = disk.rows.range::<[u8], _>((start, Bound::Unbounded));
            let rows = rows.take_while(|(key, _)| &key[..] < end).take(limit);
            rows.map(|(key, value)| (key.clone(), value.clone())).collect()
        })
    }

    fn write(&self, batch: Batch, durable: bool) -> Result<(), DiskError> {
        self.step();
        self.disk(|disk| {
            disk.rows_written += batch.len();
            let undo = disk.apply(batch);
            if durable { disk.undo.clear() } else { disk.undo.push(undo) }
        })
    }
}
