//! How a blob is spread over stores: as whole copies, or as shards of a Reed-Solomon code.
//!
//! Rendezvous hashing ranks an epoch's stores for each blob, and the store of each rank holds at
//! most one piece, under the blob's name. The first ranks are used first. The last two stand in for
//! stores that are out, and a deletion goes to them all.

use std::{borrow::Cow, collections::BTreeMap};

use bytes::Bytes;
use itertools::Itertools;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    FormatError, Hash, Name, StoreId,
    content_only::Size,
    document::BlobId,
    envelope::{Cipher, Place, sealed_size},
    epoch::{EpochId, Stratum},
};

/// How many pieces a blob has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scheme {
    /// Any this many give the blob back.
    pub needed: usize,
    /// This many must be acknowledged before a write goes on.
    pub quorum: usize,
    /// This many are kept.
    pub kept: usize,
    /// This many stores may hold one.
    pub sites: usize,
}

/// Three whole copies.
pub const COPIES: Scheme = Scheme { needed: 1, quorum: 2, kept: 3, sites: 5 };

/// Four shards of data and two of parity. It stands the same losses and outages as [`COPIES`].
pub const SHARDS: Scheme = Scheme { needed: 4, quorum: 5, kept: 6, sites: 8 };

/// Blobs of at least `1 << SHARDED_SHIFT_MIN` bytes are cut into shards where there are stores
/// enough. For smaller ones the extra requests would cost more than the bytes saved.
pub const SHARDED_SHIFT_MIN: u8 = 22;

/// The code needs shards of one even length, so such a blob's size is a multiple of this.
pub const SHARDED_BYTES_STEP: usize = 2 * SHARDS.needed;

/// Opened pieces of one blob, by rank.
pub type Pieces = BTreeMap<usize, Bytes>;

/// The name of a blob's pieces at one place. It is no [`Name`], so that what deletes those cannot take it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobName {
    /// The blob.
    pub blob: BlobId,
    /// The epoch on whose stores it lies.
    pub epoch: EpochId,
    name: Name,
}

impl BlobName {
    /// That of [`Layout::new`], which also ranks every store.
    pub fn common(stratum: &Stratum, blob: BlobId) -> Self {
        Self { blob, epoch: stratum.id, name: stratum.key.blob(blob).name }
    }

    /// What a request to a store calls it.
    pub fn on_the_wire(self) -> Name {
        self.name
    }
}

/// One blob in one epoch.
#[derive(Clone, Debug)]
pub struct Layout {
    /// How it is spread.
    pub scheme: Scheme,
    /// The stores that may hold a piece, by rank. A small space has fewer than the scheme's sites.
    pub stores: Vec<StoreId>,
    place: Place,
    blob: BlobId,
    epoch: EpochId,
}

impl Scheme {
    /// The scheme for blobs of `1 << shift` bytes in an epoch with this many stores.
    pub fn of(stores: usize, shift: u8) -> Self {
        if stores >= SHARDS.sites && shift >= SHARDED_SHIFT_MIN { SHARDS } else { COPIES }
    }

    /// The pieces of all ranks, not yet encrypted.
    fn split(self, plain: &[u8]) -> Vec<Cow<'_, [u8]>> {
        if self == COPIES {
            return vec![plain.into(); self.sites];
        }
        let size = plain.len().max(1).next_multiple_of(SHARDED_BYTES_STEP);
        if size > plain.len() {
            // Only a writer that breaks the format makes such a blob.
            let padded = [plain, &vec![0; size - plain.len()]].concat();
            return self.split(&padded).into_iter().map(|it| it.into_owned().into()).collect();
        }
        let data = plain.chunks(size / self.needed);
        let parity = reed_solomon_simd::encode(self.needed, self.sites - self.needed, data.clone());
        let parity = parity.expect("the shards have one even length");
        data.map(Cow::from).chain(parity.into_iter().map(Cow::from)).collect()
    }

    /// The blob, from the first choice of pieces that gives bytes which `accept` takes.
    ///
    /// Any member can seal a false piece, so every choice is tried. There are at most 70.
    pub fn join(self, pieces: &Pieces, accept: impl Fn(&[u8]) -> bool) -> Option<Bytes> {
        let mut choices = pieces.iter().combinations(self.needed);
        choices.find_map(|choice| self.decode(&choice).filter(|plain| accept(plain)))
    }

    fn decode(self, choice: &[(&usize, &Bytes)]) -> Option<Bytes> {
        if let [(_, whole)] = choice {
            return Some(Bytes::clone(whole));
        }
        let ranked = choice.iter().map(|(rank, bytes)| (**rank, &bytes[..]));
        let (mut data, parity): (BTreeMap<_, _>, BTreeMap<_, _>) =
            ranked.partition(|(rank, _)| *rank < self.needed);
        let restored;
        if !parity.is_empty() {
            let parity = parity.into_iter().map(|(rank, bytes)| (rank - self.needed, bytes));
            let parity_count = self.sites - self.needed;
            restored =
                reed_solomon_simd::decode(self.needed, parity_count, data.clone(), parity).ok()?;
            data.extend(restored.iter().map(|(rank, bytes)| (*rank, &bytes[..])));
        }
        Some(data.into_values().collect::<Vec<_>>().concat().into())
    }
}

impl Layout {
    /// Where `blob` belongs in an epoch.
    pub fn new(stratum: &Stratum, blob: BlobId) -> Self {
        Self::at(stratum.key.blob(blob), stratum, blob)
    }

    /// Where `blob` belongs, given its place in an epoch.
    pub fn at(place: Place, stratum: &Stratum, blob: BlobId) -> Self {
        let mut stores = stratum.stores_for(Size::of(blob.upload));
        let scheme = Scheme::of(stores.len(), blob.upload.shift);
        let mut input = place.name.0.to_vec();
        stores.sort_by_cached_key(|store| {
            input.truncate(place.name.0.len());
            input.extend_from_slice(&store.0);
            Hash::of(&input)
        });
        stores.truncate(scheme.sites);
        Self { scheme, stores, place, blob, epoch: stratum.id }
    }

    /// The name of its piece on every store.
    pub fn name(&self) -> BlobName {
        BlobName { blob: self.blob, epoch: self.epoch, name: self.place.name }
    }

    /// The most bytes that a store should give for a piece.
    pub fn piece_bytes_max(&self) -> usize {
        sealed_size(self.blob.upload.blob_size() / self.scheme.needed)
    }

    /// Encrypts the pieces of these ranks. Copies share one buffer.
    pub fn seal(&self, plain: &[u8], ranks: &[usize], rng: &mut impl CryptoRng) -> Pieces {
        if self.scheme == COPIES {
            let sealed = self.place.seal_bytes(plain, rng);
            return ranks.iter().map(|rank| (*rank, sealed.clone())).collect();
        }
        let shards = self.scheme.split(plain);
        let seal = |rank: &usize| (*rank, self.place_of(*rank).seal_bytes(&shards[*rank], rng));
        ranks.iter().map(seal).collect()
    }

    /// Decrypts the piece of one rank.
    pub fn open(&self, rank: usize, sealed: Bytes) -> Result<Bytes, FormatError> {
        self.place_of(rank).open_bytes(sealed)
    }

    /// [`Self::seal`] with a platform's cipher.
    pub async fn seal_with(
        &self,
        cipher: &dyn Cipher,
        plain: &[u8],
        ranks: &[usize],
        rng: &mut impl CryptoRng,
    ) -> Pieces {
        let (parts, mut pieces) = (self.scheme.split(plain), Pieces::new());
        for rank in ranks {
            let sealed = match pieces.values().next().filter(|_| self.scheme == COPIES) {
                Some(copy) => Bytes::clone(copy),
                None => self.place_of(*rank).seal_bytes_with(cipher, &parts[*rank], rng).await,
            };
            pieces.insert(*rank, sealed);
        }
        pieces
    }

    /// [`Self::open`] with a platform's cipher.
    pub async fn open_with(
        &self,
        cipher: &dyn Cipher,
        rank: usize,
        sealed: Bytes,
    ) -> Result<Bytes, FormatError> {
        self.place_of(rank).open_bytes_with(cipher, sealed).await
    }

    /// The ranks among `pieces` that are not what `plain` gives.
    pub fn false_ranks(&self, plain: &[u8], pieces: &Pieces) -> Vec<usize> {
        let true_pieces = self.scheme.split(plain);
        let is_false = |rank: &usize| *true_pieces[*rank] != pieces[rank][..];
        pieces.keys().copied().filter(is_false).collect()
    }

    fn place_of(&self, rank: usize) -> Place {
        if self.scheme == COPIES { self.place.clone() } else { self.place.shard(rank) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blob() -> Vec<u8> {
        (0..4096_u32).map(|at| (at * 31 % 251) as u8).collect()
    }

    fn shards() -> Pieces {
        SHARDS.split(&blob()).into_iter().map(|it| it.into_owned().into()).enumerate().collect()
    }

    #[test]
    fn any_four_shards_give_the_blob_and_no_three_do() {
        for count in [3, 4] {
            for choice in shards().into_iter().combinations(count) {
                let joined = SHARDS.join(&choice.into_iter().collect(), |_| true);
                assert_eq!(joined, (count == 4).then(|| blob().into()));
            }
        }
    }

    #[test]
    fn false_shards_are_stepped_past() {
        let mut pieces = shards();
        pieces.retain(|rank, _| *rank < SHARDS.kept);
        pieces.insert(0, vec![0; 1024].into());
        pieces.insert(2, vec![0; 7].into());
        assert_eq!(SHARDS.join(&pieces, |plain| plain == blob()), Some(blob().into()));
    }

    #[test]
    fn shards_stand_as_many_faults_as_copies() {
        let margins =
            |it: Scheme| [it.kept - it.needed, it.quorum - it.needed, it.sites - it.quorum];
        assert_eq!(margins(SHARDS), margins(COPIES));
    }
}
