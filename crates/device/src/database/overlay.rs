//! The journal's batches in memory, merged in key order.
//!
//! A busy space brings thousands of small rows between two folds. An allocation for each would double
//! their size and scatter the heap, so a batch's bytes are kept in one piece, under one sorted index.

use std::cmp::Ordering;

use cranny_engine::Batch;

/// A key with its value, or with `None` if it is removed.
pub(super) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Stands for the length of a removed key's value.
const REMOVED: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Overlay {
    /// The keys and values of each batch, end to end.
    batches: Vec<Box<[u8]>>,
    /// The latest change to each key, in key order.
    index: Vec<Slot>,
    bytes: usize,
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
    /// The weight of every batch, overwritten rows included, since the journal still holds those.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The number of keys.
    pub(super) fn len(&self) -> usize {
        self.index.len()
    }

    /// Takes in a batch, and returns its weight.
    pub(super) fn apply(&mut self, batch: &Batch) -> usize {
        let narrow = |size: usize| u32::try_from(size).expect("a batch is far below 4 GiB");
        let size = batch.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        let mut bytes = Vec::with_capacity(size.sum());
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
            let found = self.search(from, key);
            // A slot of this batch cannot be compared yet, so the next search starts past it.
            from = found.map_or_else(|place| place, |place| place + 1);
            match found {
                Ok(place) => self.index[place] = slot,
                Err(place) => added.push((place, slot)),
            }
        }
        self.insert(&added);
        let weight = bytes.len() + batch.len() * size_of::<Slot>();
        self.batches.push(bytes.into());
        self.bytes += weight;
        weight
    }

    /// The latest change to a key, if it has one.
    pub(super) fn get(&self, key: &[u8]) -> Option<Change<'_>> {
        self.search(0, key).ok().map(|place| self.change(&self.index[place]))
    }

    /// The changes from `start` on, in key order.
    pub(super) fn from(&self, start: &[u8]) -> impl Iterator<Item = Change<'_>> + Clone + use<'_> {
        let first = self.search(0, start).unwrap_or_else(|place| place);
        self.index[first..].iter().map(|slot| self.change(slot))
    }

    /// The place of a key in the index, or where it would go. It is not before `from`.
    fn search(&self, from: usize, key: &[u8]) -> Result<usize, usize> {
        let wanted = head(key);
        let order = |slot: &Slot| -> Ordering {
            slot.head.cmp(&wanted).then_with(|| self.change(slot).0.cmp(key))
        };
        self.index[from..].binary_search_by(order).map(|at| from + at).map_err(|at| from + at)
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

/// A key's first eight bytes, as a number that sorts as they do.
fn head(key: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)))
}
