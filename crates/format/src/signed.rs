//! Signed records.
//!
//! Every reader must give the same verdict on a signature, whatever its signer has done to it and
//! whichever others it is checked with. The rules of ZIP 215 guarantee that. They admit keys of small
//! order, under which anyone can sign anything, so those are refused first.

use std::{marker::PhantomData, sync::LazyLock};

use bytes::Bytes;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{Signature, batch};
use rand::CryptoRng;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, Error},
};

use crate::{
    FORMAT_VERSION, FormatError, Hash, SpaceId, decode, encode,
    keys::{DeviceKeys, Identity},
};

/// A record that can be signed.
pub trait Signable: Serialize + DeserializeOwned {
    /// Keeps a signature over one kind of record from passing for another.
    const KIND: &'static str;
}

/// A record's stored bytes, with a signature that also binds its kind, format version and space.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Signed<T> {
    body: Bytes,
    #[serde(deserialize_with = "whole_signature")]
    signature: Bytes,
    #[serde(skip)]
    kind: PhantomData<fn() -> T>,
}

impl<T: Signable> Signed<T> {
    /// Signs a record.
    pub fn new(record: &T, space: SpaceId, signer: &DeviceKeys) -> Self {
        let body = Bytes::from(encode(record));
        let signature = signer.sign(&Self::message(space, &body));
        Self { body, signature, kind: PhantomData }
    }

    /// Checks the signature and parses the record.
    pub fn open(&self, space: SpaceId, signer: &Identity) -> Result<T, FormatError> {
        self.verify(space, signer)?;
        self.unverified()
    }

    /// Checks the signature alone.
    pub fn verify(&self, space: SpaceId, signer: &Identity) -> Result<(), FormatError> {
        let holds = is_strong(signer) && self.claim(space, signer).verify_single().is_ok();
        holds.then_some(()).ok_or(FormatError::Forged)
    }

    /// Whether [`Self::verify`] would pass for every one of these records. For a hundred, this takes
    /// less than half as long.
    pub fn verify_all<'a>(
        records: impl IntoIterator<Item = (&'a Self, &'a Identity)>,
        space: SpaceId,
        rng: &mut impl CryptoRng,
    ) -> bool
    where
        T: 'a,
    {
        let (mut claims, mut are_strong) = (batch::Verifier::new(), true);
        for (record, signer) in records {
            claims.queue(record.claim(space, signer));
            are_strong &= is_strong(signer);
        }
        are_strong && claims.verify(rng).is_ok()
    }

    /// Parses the record without checking who signed it.
    pub fn unverified(&self) -> Result<T, FormatError> {
        decode(&self.body)
    }

    /// Parses only the record's first fields, as a tuple, and checks nothing.
    pub(crate) fn start<S: DeserializeOwned>(&self) -> Option<S> {
        postcard::take_from_bytes(&self.body).ok().map(|(start, _)| start)
    }

    /// Another record with this one's signature, which holds only if the two are the same.
    pub(crate) fn with_record(&self, record: &T) -> Self {
        Self { body: encode(record).into(), ..self.clone() }
    }

    /// The hash of the stored record.
    pub fn hash(&self) -> Hash {
        Hash::of(&self.body)
    }

    /// The stored size in bytes.
    pub fn size(&self) -> usize {
        self.body.len() + self.signature.len()
    }

    fn claim(&self, space: SpaceId, signer: &Identity) -> batch::Item {
        let signature = Signature::from_slice(&self.signature).expect("its length was checked");
        (signer.signing.into(), signature, &Self::message(space, &self.body)).into()
    }

    fn message(space: SpaceId, body: &[u8]) -> Vec<u8> {
        encode(&(FORMAT_VERSION, T::KIND, space, blake3::hash(body).as_bytes()))
    }
}

impl<T> Clone for Signed<T> {
    fn clone(&self) -> Self {
        Self { body: self.body.clone(), signature: self.signature.clone(), kind: PhantomData }
    }
}

impl<T> Eq for Signed<T> {}

impl<T> PartialEq for Signed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.body == other.body && self.signature == other.signature
    }
}

/// Whether a key is none of small order. One that is no point at all fails the check of the signature.
fn is_strong(signer: &Identity) -> bool {
    /// The bytes below the sign of each point of small order, and of the two that can be written unreduced.
    static WEAK: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
        let unreduced = |low| std::array::from_fn(|at| if at == 0 { low } else { u8::MAX });
        let reduced = EIGHT_TORSION.iter().map(|point| point.compress().0);
        reduced.chain([0xed, 0xee].map(unreduced)).map(unsigned).collect()
    });
    !WEAK.contains(&unsigned(signer.signing))
}

fn unsigned(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

/// Refuses a signature of the wrong length at once, so that a list of empty records cannot take far
/// more memory than it took bytes.
fn whole_signature<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let signature = Bytes::deserialize(deserializer)?;
    match signature.len() {
        Signature::BYTE_SIZE => Ok(signature),
        length => Err(D::Error::invalid_length(length, &"an Ed25519 signature")),
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::edwards::CompressedEdwardsY;

    use super::*;
    use crate::keys::Secret;

    #[test]
    fn every_way_to_write_a_point_of_small_order_is_refused() {
        let honest = DeviceKeys::new(Secret::from_bytes([7; 32])).identity();
        // Only the 19 least values have a second encoding.
        let near = |fill, low| std::array::from_fn(|at| if at == 0 { low } else { fill });
        let edges = (0..=u8::MAX).flat_map(|low| [near(0, low), near(u8::MAX, low)]);
        let torsion = EIGHT_TORSION.iter().map(|point| point.compress().0);
        let mut weak = std::collections::BTreeSet::new();
        for mut signing in edges.chain(torsion).chain([honest.signing]) {
            for _ in 0..2 {
                signing[31] ^= 0x80;
                let point = CompressedEdwardsY(signing).decompress();
                let is_weak = point.is_some_and(|it| it.is_small_order());
                assert_eq!(is_strong(&Identity { signing, ..honest }), !is_weak, "{signing:x?}");
                weak.extend(is_weak.then_some(signing));
            }
        }
        assert_eq!(weak.len(), 14);
    }
}
