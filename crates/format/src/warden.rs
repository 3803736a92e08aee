//! The warden keys that follow the founding one, once an admin has been demoted.
//!
//! A ticket is sealed to the newest, so that an admin who is appointed later can open it. It is also
//! sealed to each present admin, because a stolen one may have made that key and kept its secret.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    DeviceId, FormatError,
    envelope::Place,
    epoch::Epoch,
    keys::{DeviceKeys, Identity, Secret},
};

/// A warden key that no former admin holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warden {
    /// Its public keys.
    pub identity: Identity,
    /// Its secret and those of the earlier ones, for each admin of the epoch and the kit.
    secrets: Copies,
}

/// A record that each of some devices can open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Copies {
    /// Keys that were drawn for this one use.
    sender: Identity,
    sealed: BTreeMap<DeviceId, Bytes>,
}

impl Warden {
    /// Makes `identity` the warden of `epoch`, whose admins get all of `secrets`.
    pub fn new(
        identity: Identity,
        secrets: &[Secret],
        epoch: &Epoch,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self { identity, secrets: Copies::new(&secrets, identity.id(), epoch.signers(), rng) }
    }

    /// The secrets, if they are sealed to these keys.
    pub fn open(&self, keys: &DeviceKeys) -> Result<Vec<Secret>, FormatError> {
        self.secrets.open(self.identity.id(), keys)
    }
}

impl Copies {
    /// Seals a record about `subject`.
    pub fn new<'a>(
        record: &impl Serialize,
        subject: DeviceId,
        readers: impl Iterator<Item = &'a Identity>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let sender = DeviceKeys::new(Secret::random(rng));
        let seal =
            |reader: &Identity| (reader.id(), place(&sender, reader, subject).seal(record, rng));
        Self { sealed: readers.map(seal).collect(), sender: sender.identity() }
    }

    pub fn readers(&self) -> impl Iterator<Item = DeviceId> {
        self.sealed.keys().copied()
    }

    pub fn open<T: DeserializeOwned>(
        &self,
        subject: DeviceId,
        keys: &DeviceKeys,
    ) -> Result<T, FormatError> {
        let sealed = self.sealed.get(&keys.id()).ok_or(FormatError::Forged)?;
        place(keys, &self.sender, subject).open(sealed.clone())
    }
}

fn place(own: &DeviceKeys, other: &Identity, subject: DeviceId) -> Place {
    Place::derive(&own.pair(other).0, "copy for an admin", &subject)
}
