//! What a device says of revocations once the stores have gone back to before its pickup.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Name, Signable, Signed, StoreId, chain::Record};

/// The latest records of a device's chain that revoke anyone. The device signs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony(pub Vec<Signed<Record>>);

impl Signable for Testimony {
    const KIND: &'static str = "testimony";
}

/// A testimony as the device file keeps it, ready to be put with no key. It opens nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedTestimony {
    /// The shares of one pickup that the device has had.
    pub shares: Vec<(StoreId, Name)>,
    /// Where an admin looks that knows of no later pickup.
    pub name: Name,
    /// What to put there.
    pub bytes: Bytes,
}
