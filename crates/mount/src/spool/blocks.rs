//! The bytes of unsaved files: sealed blocks in the slots of one file.
//!
//! A block is never changed, and its slot is used again only once nothing refers to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    mem::take,
    os::unix::fs::FileExt,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use cranny_engine::{DiskError, Runtime};
use cranny_format::{envelope::Place, keys::Secret};
use cranny_platform::files;
use parking_lot::{Mutex, RwLock};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    error::Result,
    places::{RESERVE_BYTES, check_room},
};

pub const BLOCK_BYTES: usize = 64 << 10;

/// A sealed block fits, and no two share a page that a power cut could tear.
const SLOT_BYTES: u64 = BLOCK_BYTES as u64 + 4096;

/// Writers wait while so many slots are given back to the disk.
const TRIMMED_SLOTS_MAX: usize = 256;

pub struct Heap {
    /// `None` once closed, so that no straggler writes into the next run's slots.
    file: RwLock<Option<File>>,
    key: Secret,
    runtime: Arc<dyn Runtime>,
    slots: Mutex<Slots>,
    /// The blocks from since the last sync that succeeded, by their slots.
    unsynced: Mutex<BTreeMap<u64, Weak<Block>>>,
    has_failed: AtomicBool,
    /// The stamps of blocks that the disk has refused, and that memory no longer had.
    lost: Mutex<BTreeSet<u64>>,
}

#[derive(Default)]
struct Slots {
    count: u64,
    free: BTreeSet<u64>,
    /// Those of the free that still take room on the disk.
    untrimmed: BTreeSet<u64>,
}

/// Where a block lies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Address {
    slot: u64,
    length: u32,
    /// It is part of the key, so what the slot held before does not open.
    stamp: u64,
}

/// Keeps a slot.
pub struct Block {
    heap: Arc<Heap>,
    pub address: Address,
}

impl Heap {
    /// Every slot is free until it is [claimed](Self::claim).
    pub fn new(file: File, key: Secret, runtime: Arc<dyn Runtime>) -> Result<Arc<Self>> {
        let count = file.metadata()?.len().div_ceil(SLOT_BYTES);
        let slots = Slots { count, free: (0..count).collect(), untrimmed: (0..count).collect() };
        let (file, slots) = (Some(file).into(), slots.into());
        let (unsynced, has_failed, lost) = Default::default();
        Ok(Arc::new(Self { file, key, runtime, slots, unsynced, has_failed, lost }))
    }

    pub fn claim(self: &Arc<Self>, address: Address) -> Arc<Block> {
        self.slots.lock().take(address.slot);
        Arc::new(Block { heap: self.clone(), address })
    }

    pub fn put(self: &Arc<Self>, plain: &[u8]) -> Result<Arc<Block>> {
        let mut rng = self.runtime.rng();
        let stamp = rng.random();
        let sealed = self.place(stamp).seal_bytes(plain, &mut rng);
        let mut slots = self.slots.lock();
        let slot = slots.free.first().copied().unwrap_or(slots.count);
        slots.take(slot);
        drop(slots);
        let address = Address { slot, length: sealed.len() as u32, stamp };
        let block = Arc::new(Block { heap: self.clone(), address });
        self.with_file(|file| file.write_all_at(&sealed, slot * SLOT_BYTES))?;
        self.unsynced.lock().insert(slot, Arc::downgrade(&block));
        Ok(block)
    }

    pub fn get(&self, address: Address) -> Result<Bytes> {
        let mut sealed = vec![0; address.length as usize];
        self.with_file(|file| file.read_exact_at(&mut sealed, address.slot * SLOT_BYTES))?;
        Ok(self.place(address.stamp).open_bytes(sealed.into())?)
    }

    pub fn check_room(&self) -> Result<()> {
        self.with_file(|file| check_room(file, RESERVE_BYTES))
    }

    /// Linux reports a failed write once, and then calls its pages clean. So after a failure, only
    /// blocks that are written again can count as synced.
    pub fn sync(&self) -> Result<()> {
        let unsynced = take(&mut *self.unsynced.lock());
        let blocks = Vec::from_iter(unsynced.values().filter_map(Weak::upgrade));
        let mut doubted = blocks.iter().filter(|_| self.has_failed.load(SeqCst));
        let written = doubted.try_for_each(|block| self.write_again(block.address));
        let synced = written.and_then(|()| self.with_file(File::sync_data));
        self.has_failed.store(synced.is_err(), SeqCst);
        if synced.is_err() {
            let again = blocks.iter().map(|block| (block.address.slot, Arc::downgrade(block)));
            self.unsynced.lock().extend(again);
        }
        synced
    }

    fn write_again(&self, address: Address) -> Result<()> {
        let Ok(plain) = self.get(address) else {
            self.lost.lock().insert(address.stamp);
            return Ok(());
        };
        let sealed = self.place(address.stamp).seal_bytes(&plain, &mut self.runtime.rng());
        // No reader may meet the hole.
        let (alone, start) = (self.file.write(), address.slot * SLOT_BYTES);
        let file = alone.as_ref().ok_or_else(DiskError::closed)?;
        // ext4 goes on reading an extent as zeros if the first write to it has failed.
        let _ = files::punch_hole(file, start, SLOT_BYTES);
        Ok(file.write_all_at(&sealed, start)?)
    }

    /// Whether any of these blocks is known to be on no disk.
    pub fn has_lost<'a>(&self, mut blocks: impl Iterator<Item = &'a Arc<Block>>) -> bool {
        let lost = self.lost.lock();
        !lost.is_empty() && blocks.any(|block| lost.contains(&block.address.stamp))
    }

    /// Gives the room of free slots back to the disk.
    pub fn trim(&self) -> Result<()> {
        loop {
            let mut slots = self.slots.lock();
            let Some(&last) = slots.untrimmed.last() else { return Ok(()) };
            let run = (0..=last).rev().take_while(|slot| slots.untrimmed.remove(slot));
            let first = last + 1 - run.take(TRIMMED_SLOTS_MAX).count() as u64;
            // Not every file system has holes.
            let _ = self.with_file(|file| {
                files::punch_hole(file, first * SLOT_BYTES, (last + 1 - first) * SLOT_BYTES)
            });
            if slots.untrimmed.is_empty() && slots.free.len() as u64 == slots.count {
                *slots = Slots::default();
                return self.with_file(|file| file.set_len(0));
            }
        }
    }

    pub fn close(&self) {
        self.file.write().take();
    }

    fn place(&self, stamp: u64) -> Place {
        Place::derive(&self.key, "spooled block", &stamp)
    }

    fn with_file(&self, act: impl FnOnce(&File) -> std::io::Result<()>) -> Result<()> {
        Ok(act(self.file.read().as_ref().ok_or_else(DiskError::closed)?)?)
    }
}

impl Slots {
    fn take(&mut self, slot: u64) {
        self.free.remove(&slot);
        self.untrimmed.remove(&slot);
        self.count = self.count.max(slot + 1);
    }
}

impl Block {
    pub fn read(&self) -> Result<Bytes> {
        self.heap.get(self.address)
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let mut slots = self.heap.slots.lock();
        slots.free.insert(self.address.slot);
        slots.untrimmed.insert(self.address.slot);
    }
}
