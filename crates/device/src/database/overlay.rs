//! The journal's batches in memory, merged in key order.
//!
//! A busy space brings thousands of small rows between two folds. An allocation for each would double
//! their size and scatter the heap, so a batch's bytes are kept in one piece, under one sorted index.

use std::{cmp::Ordering, ops::Range};

use cranny_engine::Batch;

use super::merge::{Change, Changes, Cursor};

/// Stands for the length of a removed key's value.
const REMOVED: u32 = u32::MAX;

/// What is left after shedding lies in pieces of this size, which the heap reuses well.
const PIECE_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Overlay {
    /// The keys and values of each batch, end to end.
    batches: Vec<Box<[u8]>>,
    /// The latest change to each key, in key order.
    index: Vec<Slot>,
    bytes: usize,
    /// The weight of the changes that have been shed.
    shed_bytes: usize,
}

/// Where a change lies.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// The start of the key, which decides most comparisons with no look at the batch.
    head: u64,
    batch: u32,
    start: u32,
    key_bytes: u32,
    value_bytes: u32,
}

impl Overlay {
    /// The changes of one batch.
    pub(super) fn of(batch: &Batch) -> Self {
        let mut overlay = Self::default();
        overlay.apply(batch);
        overlay
    }

    /// The memory that it takes, overwritten rows included.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The weight of every batch that it has taken in. The journal still holds them all.
    pub(super) fn journalled_bytes(&self) -> usize {
        self.bytes + self.shed_bytes
    }

    /// Lets go of overwritten rows, and of removals that have nothing stored to hide.
    pub(super) fn shed<E>(
        &mut self,
        may_be_stored: impl Fn(&[u8]) -> Result<bool, E>,
    ) -> Result<(), E> {
        let mut index = Vec::with_capacity(self.index.len());
        let (mut pieces, mut piece) = (Vec::<Box<[u8]>>::new(), Vec::new());
        for slot in &self.index {
            let (key, value) = self.change(slot);
            if value.is_some() || may_be_stored(key)? {
                index.push(Slot { batch: pieces.len() as u32, start: piece.len() as u32, ..*slot });
                piece.extend_from_slice(key);
                piece.extend_from_slice(value.unwrap_or_default());
                if piece.len() >= PIECE_BYTES {
                    pieces.push(piece[..].into());
                    piece.clear();
                }
            }
        }
        pieces.push(piece.into());
        let bytes = pieces.iter().map(|it| it.len()).sum::<usize>() + size_of_val(&index[..]);
        *self = Self { batches: pieces, index, bytes, shed_bytes: self.journalled_bytes() - bytes };
        Ok(())
    }

    /// Takes in a batch.
    pub(super) fn apply(&mut self, batch: &Batch) {
        let narrow = |size: usize| u32::try_from(size).expect("a batch is far below 4 GiB");
        let weight = weight(batch);
        let mut bytes = Vec::with_capacity(weight - batch.len() * size_of::<Slot>());
        let (mut added, mut from) = (Vec::new(), 0);
        for (key, value) in batch {
            let slot = Slot {
                head: head(key),
                batch: narrow(self.batches.len()),
                start: narrow(bytes.len()),
                key_bytes: narrow(key.len()),
                value_bytes: value.as_ref().map_or(REMOVED, |value| narrow(value.len())),
            };
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value.as_deref().unwrap_or_default());
            let found = self.search_near(from, key);
            // A slot of this batch cannot be compared yet, so the next search starts past it.
            from = found.map_or_else(|place| place, |place| place + 1);
            match found {
                Ok(place) => self.index[place] = slot,
                Err(place) => added.push((place, slot)),
            }
        }
        self.insert(&added);
        self.batches.push(bytes.into());
        self.bytes += weight;
    }

    /// The latest change to a key, if it has one.
    pub(super) fn get(&self, key: &[u8]) -> Option<Change<'_>> {
        self.search(0..self.index.len(), key).ok().map(|place| self.change(&self.index[place]))
    }

    /// The rows that it sets in one table, unless they weigh more than `bytes_max`.
    pub(super) fn rows_of(&self, table: u8, bytes_max: usize) -> Option<Batch> {
        let place = |key: &[u8]| self.search(0..self.index.len(), key).unwrap_or_else(|it| it);
        let slots = &self.index[place(&[table])..place(&[table + 1])];
        let rows = || slots.iter().map(|slot| self.change(slot)).filter_map(|(k, v)| Some((k, v?)));
        let bytes: usize = rows().map(|(k, v)| k.len() + v.len() + size_of::<Slot>()).sum();
        (bytes <= bytes_max).then(|| rows().map(|(k, v)| (k.to_vec(), Some(v.to_vec()))).collect())
    }

    /// The changes from `start` to before `end`.
    pub(super) fn cursor(&self, start: &[u8], end: Option<&[u8]>) -> Box<dyn Cursor + '_> {
        let first = self.search(0..self.index.len(), start).unwrap_or_else(|place| place);
        let place = |end| self.search_near(first, end).unwrap_or_else(|place| place);
        let slots = &self.index[first..end.map_or(self.index.len(), place)];
        Box::new(Changes::new(slots.iter().map(|slot| self.change(slot))))
    }

    /// The place of a key among these of the index, or where it would go.
    fn search(&self, places: Range<usize>, key: &[u8]) -> Result<usize, usize> {
        let (from, wanted) = (places.start, head(key));
        let found = self.index[places].binary_search_by(|slot| self.order(slot, wanted, key));
        found.map(|at| from + at).map_err(|at| from + at)
    }

    /// [`Self::search`] for a key that is not before `from`, and probably not far beyond.
    fn search_near(&self, mut from: usize, key: &[u8]) -> Result<usize, usize> {
        let (wanted, mut step) = (head(key), 2);
        while self.index.get(from + step - 1).is_some_and(|it| self.order(it, wanted, key).is_lt())
        {
            (from, step) = (from + step, 2 * step);
        }
        self.search(from..self.index.len().min(from + step), key)
    }

    fn order(&self, slot: &Slot, head: u64, key: &[u8]) -> Ordering {
        slot.head.cmp(&head).then_with(|| self.change(slot).0.cmp(key))
    }

    /// Puts each slot before what is now at its place, moving every old slot once.
    fn insert(&mut self, added: &[(usize, Slot)]) {
        let mut end = self.index.len();
        self.index.resize(end + added.len(), Slot::default());
        for (earlier, (place, slot)) in added.iter().enumerate().rev() {
            self.index.copy_within(*place..end, place + earlier + 1);
            self.index[place + earlier] = *slot;
            end = *place;
        }
    }

    fn change(&self, slot: &Slot) -> Change<'_> {
        let bytes = &self.batches[slot.batch as usize][slot.start as usize..];
        let (key, rest) = bytes.split_at(slot.key_bytes as usize);
        (key, (slot.value_bytes != REMOVED).then(|| &rest[..slot.value_bytes as usize]))
    }
}

/// The memory that a batch takes in an overlay.
pub(super) fn weight(batch: &Batch) -> usize {
    let rows = batch.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
    rows.sum::<usize>() + batch.len() * size_of::<Slot>()
}

/// A key's first eight bytes, as a number that sorts as they do.
fn head(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}
