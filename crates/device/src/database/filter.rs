//! A Bloom filter over a run's keys, so that looking up an absent key reads no block.

/// About one absent key in three hundred passes.
const BITS_PER_KEY: usize = 12;
const PROBES: u64 = 7;

/// What filters know a key by.
#[derive(Clone, Copy)]
pub(super) struct Print(u128);

impl Print {
    /// Filters are stored, so this must be the same in every release.
    pub(super) fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(key))
    }

    /// Whether the key may be among a filter's.
    pub(super) fn passes(self, filter: &[u8]) -> bool {
        self.probes(filter.len()).all(|(byte, mask)| filter[byte] & mask != 0)
    }

    fn probes(self, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let (first, step, bits) = (self.0 as u64, (self.0 >> 64) as u64, bytes as u128 * 8);
        (0..PROBES).map(move |probe| {
            let bit = (u128::from(first.wrapping_add(step.wrapping_mul(probe))) * bits) >> 64;
            (bit as usize / 8, 1 << (bit % 8))
        })
    }
}

/// The filter of these keys.
pub(super) fn filter_of(keys: &[Print]) -> Vec<u8> {
    let mut filter = vec![0; keys.len() * BITS_PER_KEY / 8 + 8];
    for key in keys {
        key.probes(filter.len()).for_each(|(byte, mask)| filter[byte] |= mask);
    }
    filter
}
