//! Sorted changes that are written once, as blocks with consecutive ids.
//!
//! The last block is the run's index. Its first row holds the filter, under an empty key. Each further
//! row maps the last key of a block to the first.

use std::sync::Arc;

use cranny_engine::DiskError;

use super::{
    block::{self, Block},
    filter::{Print, filter_of},
    merge::{Change, Cursor},
    tables::Tables,
};

/// A lookup reads this much. Smaller blocks compress worse, and fill SQLite's pages badly.
pub(super) const BLOCK_BYTES: usize = 8 << 10;

/// Where a run is, and what it holds.
#[derive(Clone, Copy, Default)]
pub(super) struct Run {
    /// The id of its first block.
    pub(super) first: i64,
    /// That of its index.
    pub(super) index: i64,
    /// Its size before compression.
    pub(super) bytes: u32,
    /// How many of its changes set a value.
    pub(super) rows: u32,
    /// About how many of its changes hide one in an older run.
    pub(super) hiding: u32,
}

/// Writes one run.
#[derive(Default)]
pub(super) struct Writer {
    run: Run,
    block: Vec<u8>,
    /// The first and the last key of that block.
    bounds: [Vec<u8>; 2],
    index: Vec<u8>,
    blocks: i64,
    keys: Vec<Print>,
}

struct Reader<'a> {
    tables: &'a Tables,
    run: Run,
    index: Arc<Block>,
    end: Option<&'a [u8]>,
    /// The row of the index, and its block once that is needed. Until then the place is its first.
    row: usize,
    block: Option<Arc<Block>>,
    place: usize,
}

impl Run {
    /// Tells whether it may have a change to a key.
    pub(super) fn filter(
        &self,
        tables: &Tables,
    ) -> Result<impl Fn(Print) -> bool + use<>, DiskError> {
        let index = tables.block(self.index)?;
        Ok(move |key: Print| index.at(0).and_then(|row| row.1).is_none_or(|bits| key.passes(bits)))
    }

    /// Its changes from `start` to before `end`.
    pub(super) fn cursor<'a>(
        self,
        tables: &'a Tables,
        start: &[u8],
        end: Option<&'a [u8]>,
    ) -> Result<Box<dyn Cursor + 'a>, DiskError> {
        let index = tables.block(self.index)?;
        let row = index.seek(start).max(1);
        let mut reader = Reader { tables, run: self, index, end, row, block: None, place: 0 };
        if reader.key().is_some_and(|first| first < start) {
            reader.place = reader.load()?.seek(start);
        }
        Ok(Box::new(reader))
    }
}

impl Reader<'_> {
    fn is_wanted(&self, key: &[u8]) -> bool {
        self.end.is_none_or(|end| key < end)
    }

    fn load(&mut self) -> Result<&Block, DiskError> {
        let read = || self.tables.block(self.run.first + self.row as i64 - 1);
        let block = self.block.take().map_or_else(read, Ok)?;
        Ok(self.block.insert(block))
    }
}

impl Cursor for Reader<'_> {
    fn key(&self) -> Option<&[u8]> {
        let key = match &self.block {
            Some(block) => block.at(self.place)?.0,
            None => self.index.at(self.row)?.1?,
        };
        self.is_wanted(key).then_some(key)
    }

    fn change(&mut self) -> Result<Option<Change<'_>>, DiskError> {
        let place = self.place;
        Ok(if self.key().is_some() { self.load()?.at(place) } else { None })
    }

    fn advance(&mut self) -> Result<(), DiskError> {
        let is_alone = self.index.at(self.row).is_none_or(|(last, first)| Some(last) == first);
        let next = self.place + 1;
        if is_alone || self.load()?.at(next).is_none() {
            (self.row, self.block, self.place) = (self.row + 1, None, 0);
        } else {
            self.place = next;
        }
        Ok(())
    }
}

impl Writer {
    /// How much it has been given.
    pub(super) fn bytes(&self) -> usize {
        self.run.bytes as usize + self.block.len()
    }

    /// Adds a change whose key is after all the earlier ones.
    pub(super) fn push(
        &mut self,
        tables: &Tables,
        change @ (key, value): Change,
        hides: bool,
    ) -> Result<(), DiskError> {
        // So a large value has a block to itself, and slows no lookup of its neighbours.
        if self.block.len() + value.map_or(0, <[u8]>::len) > BLOCK_BYTES {
            self.end_block(tables)?;
        }
        if self.block.is_empty() {
            key.clone_into(&mut self.bounds[0]);
        }
        key.clone_into(&mut self.bounds[1]);
        block::append(&mut self.block, change);
        self.keys.push(Print::of(key));
        self.run.rows += u32::from(value.is_some());
        self.run.hiding += u32::from(hides);
        Ok(())
    }

    /// Gives the run, unless it is empty.
    pub(super) fn finish(mut self, tables: &Tables) -> Result<Option<Run>, DiskError> {
        if self.keys.is_empty() {
            return Ok(None);
        }
        self.end_block(tables)?;
        block::append(&mut self.block, (&[], Some(&filter_of(&self.keys))));
        self.block.append(&mut self.index);
        let index = tables.add_block(&self.block)?;
        Ok(Some(Run { first: index - self.blocks, index, ..self.run }))
    }

    fn end_block(&mut self, tables: &Tables) -> Result<(), DiskError> {
        if !self.block.is_empty() {
            tables.add_block(&self.block)?;
            block::append(&mut self.index, (&self.bounds[1], Some(&self.bounds[0])));
            (self.run.bytes, self.blocks) = (self.bytes() as u32, self.blocks + 1);
            self.block.clear();
        }
        Ok(())
    }
}
