//! Ranges of keys that the tree is known to lack.
//!
//! The documents of one import have neighbouring keys, so the lookup that misses the first of them
//! answers for the rest.

use std::{
    collections::BTreeMap,
    ops::Bound::{Included, Unbounded},
};

/// Enough for the few places at which one batch adds rows. Scattered keys gain nothing from more.
const GAPS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Gaps {
    /// From each gap's first key to the tree's next key, if it has one.
    ends: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Gaps {
    /// Notes that the tree has nothing from `start` to before `end`.
    pub(super) fn add(&mut self, start: &[u8], end: Option<Vec<u8>>) {
        if self.ends.len() >= GAPS_MAX {
            self.ends.clear();
        }
        self.ends.insert(start.to_vec(), end);
    }

    pub(super) fn contains(&self, key: &[u8]) -> bool {
        let below = self.ends.range::<[u8], _>((Unbounded, Included(key))).next_back();
        below.is_some_and(|(_, end)| end.as_deref().is_none_or(|end| key < end))
    }
}
