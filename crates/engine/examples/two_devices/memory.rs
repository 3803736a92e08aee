//! The least that the engine must be handed: a runtime, a store and a disk, here all in memory.
//!
//! `cranny-store` and `cranny-device` have the real ones.

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{
    Batch, Connector, Db, Disk, DiskError, Env, Lease, Row, Runtime, Store, StoreError, Traffic,
};
use cranny_format::{
    Name, epoch::StoreSpec, keys::Secret, pickup::Anchor, testimony::SealedTestimony,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The surroundings of a new device that can reach `store`.
pub fn device(store: &MemoryStore) -> Env {
    let disk = MemoryDisk::default();
    Env::new(Arc::new(Tokio(Instant::now())), Arc::new(store.clone()), Arc::new(disk))
}

struct Tokio(Instant);

impl Runtime for Tokio {
    fn now(&self) -> Duration {
        // A laptop needs a clock that also counts suspend.
        self.0.elapsed()
    }

    fn wall(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn seed(&self) -> [u8; 32] {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }
}

/// A store that is never stale and never fails.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<BTreeMap<Name, Bytes>>>);

impl Connector for MemoryStore {
    fn connect(&self, _: &StoreSpec) -> Arc<dyn Store> {
        Arc::new(self.clone())
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn put_under(
        &self,
        lease: &Lease,
        name: Name,
        bytes: Bytes,
        _: Traffic,
    ) -> Result<(), StoreError> {
        lease.hold().await;
        self.0.lock().insert(name, bytes);
        Ok(())
    }

    async fn get(&self, name: Name, _: usize, _: Traffic) -> Result<Option<Bytes>, StoreError> {
        Ok(self.0.lock().get(&name).cloned())
    }

    async fn delete(&self, name: Name, _: Traffic) -> Result<(), StoreError> {
        self.0.lock().remove(&name);
        Ok(())
    }
}

/// A disk that lasts as long as the program, and so has nothing to encrypt and no anchor to keep.
#[derive(Clone, Default)]
struct MemoryDisk(Arc<Mutex<BTreeMap<Vec<u8>, Vec<u8>>>>, Arc<Mutex<BTreeMap<Name, Vec<u8>>>>);

impl Disk for MemoryDisk {
    fn save_anchor(&self, _: &Anchor) -> Result<(), DiskError> {
        Ok(())
    }

    fn save_testimonies(&self, _: Vec<SealedTestimony>) -> Result<(), DiskError> {
        Ok(())
    }

    fn testimonies(&self) -> Result<Vec<SealedTestimony>, DiskError> {
        Ok(Vec::new())
    }

    fn open(&self, _: &Secret) -> Result<Arc<dyn Db>, DiskError> {
        Ok(Arc::new(self.clone()))
    }

    fn mark_revoked(&self) -> Result<(), DiskError> {
        self.0.lock().clear();
        self.1.lock().clear();
        Ok(())
    }

    fn write_deposit(&self, name: Name, bytes: Option<&[u8]>) -> Result<(), DiskError> {
        match bytes {
            Some(bytes) => self.1.lock().insert(name, bytes.to_vec()),
            None => self.1.lock().remove(&name),
        };
        Ok(())
    }

    fn read_deposit(&self, name: Name) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.1.lock().get(&name).cloned())
    }

    fn deposits(&self) -> Result<Vec<Name>, DiskError> {
        Ok(self.1.lock().keys().copied().collect())
    }
}

impl Db for MemoryDisk {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.0.lock().get(key).cloned())
    }

    fn scan(&self, start: Bound<&[u8]>, end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        let rows = self.0.lock();
        let rows = rows.range::<[u8], _>((start, Bound::Excluded(end))).take(limit);
        Ok(rows.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn write(&self, batch: Batch, _: bool) -> Result<(), DiskError> {
        let mut rows = self.0.lock();
        for (key, value) in batch {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        Ok(())
    }
}
