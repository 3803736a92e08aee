//! Signed records.

use std::marker::PhantomData;

use bytes::Bytes;
use ed25519_dalek::SIGNATURE_LENGTH;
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
        signer.verify(&Self::message(space, &self.body), &self.signature)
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

/// Refuses a signature of the wrong length at once, so that a list of empty records cannot take far
/// more memory than it took bytes.
fn whole_signature<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let signature = Bytes::deserialize(deserializer)?;
    match signature.len() {
        SIGNATURE_LENGTH => Ok(signature),
        length => Err(D::Error::invalid_length(length, &"an Ed25519 signature")),
    }
}
