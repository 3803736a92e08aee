//! The server's objects: a durable directory, with the faults that concern single names.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io,
    path::Path,
    sync::atomic::{AtomicI64, Ordering},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    Faults,
    stale::{Change, Past},
};
use crate::directory::{Directory, Object, Staged};

/// Where deleted objects go when they can be undeleted.
const TRASH: &str = ".cranny-trash";

pub(super) struct Objects {
    directory: Directory,
    past: Mutex<Past<Object>>,
    /// Changes to one name take turns, so that its past has the order of the disk.
    turns: [Mutex<()>; 64],
    hasher: RandomState,
    bytes_added: AtomicI64,
}

impl Objects {
    pub fn open(root: &Path) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let root = root.canonicalize()?;
        File::open(root.parent().unwrap_or(&root))?.sync_all()?;
        let directory = Directory::new(root);
        directory.sweep(Duration::ZERO);
        Ok(Self {
            directory,
            past: Mutex::new(Past::new()),
            turns: std::array::from_fn(|_| Mutex::new(())),
            hasher: RandomState::new(),
            bytes_added: AtomicI64::new(0),
        })
    }

    pub fn past(&self) -> &Mutex<Past<Object>> {
        &self.past
    }

    pub fn get(&self, key: &str) -> io::Result<Option<Object>> {
        self.directory.open(key)
    }

    pub fn put(&self, key: &str, bytes: &[u8], faults: &Faults) -> io::Result<()> {
        let total = self.bytes_added.load(Ordering::Relaxed) + bytes.len() as i64;
        if faults.capacity.is_some_and(|capacity| total > capacity as i64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.change(key, Some(self.directory.stage(bytes)?), faults)?;
        self.bytes_added.fetch_add(bytes.len() as i64, Ordering::Relaxed);
        Ok(())
    }

    pub fn delete(&self, key: &str, faults: &Faults) -> io::Result<()> {
        if self.past.lock().was_put_within(key, Instant::now(), faults.ignore_deletes_within) {
            return Ok(());
        }
        if faults.undelete
            && let Some(object) = self.get(key)?
        {
            self.directory.put(&format!("{TRASH}/{key}"), &object.read()?)?;
        }
        self.change(key, None, faults)
    }

    /// Brings back a deleted object, and says whether there was one.
    pub fn undelete(&self, key: &str, faults: &Faults) -> io::Result<bool> {
        let Some(object) = self.get(&format!("{TRASH}/{key}"))? else { return Ok(false) };
        self.put(key, &object.read()?, faults).map(|()| true)
    }

    /// The names under a prefix, one a line.
    pub fn list(&self, prefix: &str) -> String {
        let entries = fs::read_dir(self.directory.root().join(prefix)).into_iter().flatten();
        let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        names.filter(|name| !name.starts_with('.')).map(|name| name + "\n").collect()
    }

    fn change(&self, key: &str, to: Option<Staged>, faults: &Faults) -> io::Result<()> {
        let turn = self.turns[self.hasher.hash_one(key) as usize % self.turns.len()].lock();
        let is_tracked = !faults.memory().is_zero() || faults.capacity.is_some();
        let before = if is_tracked { self.get(key)? } else { None };
        let (at, is_put) = (Instant::now(), to.is_some());
        match to {
            Some(staged) => self.directory.place(staged, key)?,
            None => drop(self.directory.remove(key)?),
        }
        self.bytes_added
            .fetch_sub(before.as_ref().map_or(0, Object::len) as i64, Ordering::Relaxed);
        if is_tracked && (is_put || before.is_some()) {
            self.past.lock().record(key, Change { at, before, is_put });
        }
        drop(turn);
        // A delete that found nothing flushes too: another's removal may not be durable yet.
        self.directory.flush(key)
    }
}
