//! All the bytes of one unsaved file. What no block covers is zero.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    ops::Range,
    sync::Arc,
};

use cranny_format::{Hash, encode, keys::ContentKey, limits::FILE_BYTES_MAX};

use super::{
    Note,
    blocks::{BLOCK_BYTES, Block, Heap},
    records::Key,
};
use crate::error::{Result, errno};

const BLOCK: u64 = BLOCK_BYTES as u64;

pub type Blocks = BTreeMap<u64, Arc<Block>>;

pub struct Body {
    heap: Arc<Heap>,
    now: Snapshot,
    /// The blocks that the spool's records name.
    noted: Blocks,
    /// Where those may differ from the present ones.
    changed: BTreeSet<u64>,
}

/// A body, or a part of one, as it was at one moment.
#[derive(Default)]
pub struct Snapshot {
    pub size: u64,
    blocks: Blocks,
    /// The block that small writes are going to. It is sealed when they move on.
    open: Option<(u64, Vec<u8>)>,
}

impl Body {
    /// The `noted` blocks are in the spool's records already.
    pub fn new(heap: Arc<Heap>, size: u64, noted: Blocks) -> Self {
        let now = Snapshot { size, blocks: noted.clone(), open: None };
        Self { heap, now, noted, changed: BTreeSet::new() }
    }

    pub fn size(&self) -> u64 {
        self.now.size
    }

    pub fn write(&mut self, mut offset: u64, mut bytes: &[u8]) -> Result<()> {
        check_size(offset.saturating_add(bytes.len() as u64))?;
        self.heap.check_room()?;
        while !bytes.is_empty() {
            let (index, start) = (offset / BLOCK, (offset % BLOCK) as usize);
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - start));
            if part.len() == BLOCK_BYTES {
                self.set(index, self.heap.put(part)?);
            } else {
                let block = self.open(index)?;
                block.resize(block.len().max(start + part.len()), 0);
                block[start..start + part.len()].copy_from_slice(part);
            }
            (offset, bytes) = (offset + part.len() as u64, rest);
            self.now.size = self.now.size.max(offset);
        }
        Ok(())
    }

    pub fn resize(&mut self, size: u64) -> Result<()> {
        check_size(size)?;
        if size < self.now.size {
            if !size.is_multiple_of(BLOCK) {
                self.open(size / BLOCK)?.truncate((size % BLOCK) as usize);
            }
            let count = size.div_ceil(BLOCK);
            self.now.open.take_if(|(index, _)| *index >= count);
            self.changed.extend(self.now.blocks.split_off(&count).into_keys());
        }
        self.now.size = size;
        Ok(())
    }

    /// Fails if the disk has lost a part of it.
    pub fn check_whole(&self) -> Result<()> {
        if self.heap.has_lost(self.now.blocks.values()) { Err(errno(libc::EIO)) } else { Ok(()) }
    }

    /// Enough of it to read a range.
    pub fn snapshot(&self, range: Range<u64>) -> Snapshot {
        let span = range.start / BLOCK..range.end.div_ceil(BLOCK);
        let blocks = self.now.blocks.range(span.clone()).map(|(at, block)| (*at, block.clone()));
        let open = self.now.open.as_ref().filter(|(index, _)| span.contains(index)).cloned();
        Snapshot { size: self.now.size, blocks: blocks.collect(), open }
    }

    /// Has the records of the body with this id say what it holds now.
    pub fn add_to(&mut self, id: u64, note: &mut Note) -> Result<()> {
        self.seal()?;
        for index in take(&mut self.changed) {
            let block = self.now.blocks.get(&index);
            note.set(Key::Block(id, index), block.map(|block| &block.address));
            note.written.extend(block.map(|block| block.address));
            note.released.extend(self.noted.remove(&index));
            self.noted.extend(block.map(|block| (index, block.clone())));
        }
        Ok(())
    }

    /// Removes those records. The body can still be used.
    pub fn remove_from(&mut self, id: u64, note: &mut Note) {
        for (index, block) in take(&mut self.noted) {
            note.remove(Key::Block(id, index));
            note.released.push(block);
            self.changed.insert(index);
        }
    }

    fn open(&mut self, index: u64) -> Result<&mut Vec<u8>> {
        if self.now.open.as_ref().is_none_or(|(open, _)| *open != index) {
            self.seal()?;
            let old = self.now.blocks.get(&index).map(|block| block.read()).transpose()?;
            self.now.open = Some((index, old.unwrap_or_default().into()));
        }
        Ok(&mut self.now.open.as_mut().expect("it was just opened").1)
    }

    pub fn seal(&mut self) -> Result<()> {
        if let Some((index, plain)) = &self.now.open {
            self.set(*index, self.heap.put(plain)?);
        }
        Ok(())
    }

    fn set(&mut self, index: u64, block: Arc<Block>) {
        self.now.open.take_if(|(open, _)| *open == index);
        self.now.blocks.insert(index, block);
        self.changed.insert(index);
    }
}

fn check_size(size: u64) -> Result<()> {
    if size > FILE_BYTES_MAX { Err(errno(libc::EFBIG)) } else { Ok(()) }
}

impl Snapshot {
    pub fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        while !buffer.is_empty() {
            let (index, start) = (offset / BLOCK, (offset % BLOCK) as usize);
            let (part, rest) = buffer.split_at_mut(buffer.len().min(BLOCK_BYTES - start));
            let mut fill = |block: &[u8]| {
                let held = block.get(start..).unwrap_or_default();
                let (bytes, zeros) = part.split_at_mut(held.len().min(part.len()));
                bytes.copy_from_slice(&held[..bytes.len()]);
                zeros.fill(0);
            };
            match (&self.open, self.blocks.get(&index)) {
                (Some((open, block)), _) if *open == index => fill(block),
                (_, Some(block)) => fill(&block.read()?),
                (_, None) => fill(&[]),
            }
            (offset, buffer) = (offset + part.len() as u64, rest);
        }
        Ok(())
    }

    /// The hash that a version with these bytes has.
    pub fn hash(&self, key: &ContentKey) -> Result<Hash> {
        let (mut hasher, mut buffer) = (key.hasher(), vec![0; BLOCK_BYTES]);
        for offset in (0..self.size).step_by(BLOCK_BYTES) {
            let piece = &mut buffer[..BLOCK.min(self.size - offset) as usize];
            self.read_at(offset, piece)?;
            hasher.update(piece);
        }
        Ok(hasher.finish())
    }

    /// Names these very bytes, in later runs too.
    pub fn identity(&self) -> Option<Hash> {
        let blocks = Vec::from_iter(self.blocks.iter().map(|(index, it)| (index, it.address)));
        self.open.is_none().then(|| Hash::of(&encode(&(self.size, blocks))))
    }
}
