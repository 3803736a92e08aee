//! Changes that are stored and read together, and the cache of those that were read.
//!
//! Each change is the lengths of its key and value, in four bytes each, and then those two.

use std::{collections::BTreeMap, mem, sync::Arc};

use super::merge::Change;

/// Stands for the length of a removed key's value.
const REMOVED: u32 = u32::MAX;

/// Some changes in key order.
pub(super) struct Block {
    bytes: Vec<u8>,
    /// Where each begins.
    starts: Vec<usize>,
}

/// Blocks by id. Those that go unused while half of the budget fills are dropped.
#[derive(Default)]
pub(super) struct Cache {
    pub(super) budget: usize,
    young: BTreeMap<i64, Arc<Block>>,
    young_bytes: usize,
    old: BTreeMap<i64, Arc<Block>>,
}

impl Block {
    /// Reads the bytes that [`append`] made.
    pub(super) fn parse(bytes: Vec<u8>) -> Option<Self> {
        let (mut rest, mut starts) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            starts.push(bytes.len() - rest.len());
            rest = split(rest)?.1;
        }
        Some(Self { bytes, starts })
    }

    /// The change at a place, counted from 0.
    pub(super) fn at(&self, place: usize) -> Option<Change<'_>> {
        self.read(*self.starts.get(place)?)
    }

    /// The place of the first change whose key is `key` or later.
    pub(super) fn seek(&self, key: &[u8]) -> usize {
        self.starts.partition_point(|start| self.read(*start).is_some_and(|it| it.0 < key))
    }

    fn read(&self, start: usize) -> Option<Change<'_>> {
        Some(split(&self.bytes[start..])?.0)
    }
}

/// Adds a change to a block's bytes.
pub(super) fn append(bytes: &mut Vec<u8>, (key, value): Change) {
    let length = |part: &[u8]| u32::try_from(part.len()).expect("a row is far below 4 GiB");
    bytes.extend_from_slice(&length(key).to_le_bytes());
    bytes.extend_from_slice(&value.map_or(REMOVED, length).to_le_bytes());
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(value.unwrap_or_default());
}

/// The first change, and the bytes after it.
fn split(bytes: &[u8]) -> Option<(Change<'_>, &[u8])> {
    let (key_length, rest) = bytes.split_first_chunk()?;
    let (value_length, rest) = rest.split_first_chunk()?;
    let (key, rest) = rest.split_at_checked(u32::from_le_bytes(*key_length) as usize)?;
    match u32::from_le_bytes(*value_length) {
        REMOVED => Some(((key, None), rest)),
        length => rest.split_at_checked(length as usize).map(|(it, rest)| ((key, Some(it)), rest)),
    }
}

impl Cache {
    /// A block, which is read unless it is here.
    pub(super) fn get<E>(
        &mut self,
        id: i64,
        read: impl FnOnce() -> Result<Block, E>,
    ) -> Result<Arc<Block>, E> {
        if let Some(block) = self.young.get(&id) {
            return Ok(block.clone());
        }
        let block = self.old.remove(&id).map_or_else(|| read().map(Arc::new), Ok)?;
        if block.bytes.len() < self.budget / 4 {
            if self.young_bytes > self.budget / 2 {
                (self.old, self.young_bytes) = (mem::take(&mut self.young), 0);
            }
            self.young_bytes += block.bytes.len();
            self.young.insert(id, block.clone());
        }
        Ok(block)
    }
}
