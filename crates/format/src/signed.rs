//! Signed records.
//!
//! Every reader must give the same verdict on a signature, whatever its signer has done to it and
//! whichever others it is checked with. The rules of ZIP 215 guarantee that. They admit keys of small
//! order, under which anyone can sign anything, so those are refused first.

use std::{collections::BTreeSet, marker::PhantomData};

use bytes::Bytes;
use curve25519_dalek::edwards::CompressedEdwardsY;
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
        let (mut claims, mut signers) = (batch::Verifier::new(), BTreeSet::new());
        for (record, signer) in records {
            claims.queue(record.claim(space, signer));
            signers.insert(signer);
        }
        signers.into_iter().all(is_strong) && claims.verify(rng).is_ok()
    }

    /// Parses the record without checking who signed it.
    pub fn unverified(&self) -> Result<T, FormatError> {
        decode(&self.body)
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

fn is_strong(signer: &Identity) -> bool {
    CompressedEdwardsY(signer.signing).decompress().is_some_and(|key| !key.is_small_order())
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
