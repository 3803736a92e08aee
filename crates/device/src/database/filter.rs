//! A Bloom filter over the tree's keys, so that looking up an absent key decrypts no page.

/// At capacity, about one absent key in a hundred passes. A new filter is half full.
const BITS_PER_KEY: usize = 10;
const PROBES: u64 = 6;

/// A larger tree does without. Its filter would be read whole at each start, be rebuilt from every
/// key in the middle of some small sync, and miss the processor's caches at each probe.
pub(super) const KEYS_MAX: usize = 500_000;

/// The keys that may be in the tree.
pub(super) struct Filter {
    /// Empty if every key passes.
    pub(super) bits: Vec<u8>,
    /// How many distinct keys were added, give or take false matches.
    pub(super) keys: usize,
}

impl Filter {
    /// An empty filter with room for twice as many keys, or one that passes all if they are too many.
    pub(super) fn sized_for(keys: usize) -> Self {
        let bytes = if keys > KEYS_MAX { 0 } else { (2 * keys * BITS_PER_KEY).div_ceil(8).max(1) };
        Self { bits: vec![0; bytes], keys: 0 }
    }

    pub(super) fn passes_all(&self) -> bool {
        self.bits.is_empty()
    }

    pub(super) fn has_room_for(&self, keys: usize) -> bool {
        (self.keys + keys) * BITS_PER_KEY <= self.bits.len() * 8
    }

    pub(super) fn add(&mut self, key: &[u8]) {
        let mut is_new = false;
        for (byte, mask) in self.probes(key) {
            is_new |= self.bits[byte] & mask == 0;
            self.bits[byte] |= mask;
        }
        self.keys += usize::from(is_new);
    }

    pub(super) fn may_hold(&self, key: &[u8]) -> bool {
        self.probes(key).all(|(byte, mask)| self.bits[byte] & mask != 0)
    }

    /// The filter is stored, so its hash must be the same in every release.
    fn probes(&self, key: &[u8]) -> impl Iterator<Item = (usize, u8)> + use<> {
        let hash = xxhash_rust::xxh3::xxh3_128(key);
        let (first, step, bits) = (hash as u64, (hash >> 64) as u64, self.bits.len() as u128 * 8);
        (0..if self.passes_all() { 0 } else { PROBES }).map(move |probe| {
            let bit = (u128::from(first.wrapping_add(step.wrapping_mul(probe))) * bits) >> 64;
            (bit as usize / 8, 1 << (bit % 8))
        })
    }
}
