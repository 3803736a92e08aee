//! Pickups: a device's keys, kept only in the home stores.

use std::time::Duration;

use bytes::Bytes;
use hpke::{Kem, Serializable, kem::X25519HkdfSha256};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use vsss_rs::Gf256;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    DeviceId, FormatError, SpaceId, StoreId,
    code::Invite,
    decode, encode,
    enrolment::Profile,
    envelope::{Place, unwrap_with, wrap_with},
    epoch::{Epoch, StoreSpec},
    keys::{DeviceKeys, MemberKey, Secret},
    limits::{HOMES_MAX, LEASE_MAX},
    warden::Copies,
};

/// Begins a ticket that is sealed to a later warden key. One under the first begins with the version.
const UNDER_LATER_WARDEN: u8 = 0x80;

/// All that a device's disk holds of a space in the clear. Without the pickup it opens nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The space.
    pub space: SpaceId,
    /// The key that opens this device's pickup shares.
    pub unwrap_key: Secret,
    /// Where the shares are.
    pub ticket: Ticket,
    /// The ticket's home stores, in its order.
    pub homes: Vec<StoreSpec>,
    /// The invite, until the sponsor has answered it.
    pub joining: Option<Invite>,
    /// The names for its request to join, until the stores have acknowledged that.
    pub unsent: Option<Profile>,
}

/// The names of one pickup. It lets its holder delete the pickup, and not open it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The secret from which the names derive.
    pub seed: Secret,
    /// The stores that may hold a share.
    pub homes: Vec<StoreId>,
    /// How long a sight of these shares lets the device touch the space.
    pub lease: Duration,
}

/// A ticket, sealed to those who may revoke its device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedTicket {
    for_admins: Bytes,
    for_owner: Bytes,
}

/// The public key of the secret that all admins of a space hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WardenKey(Bytes);

/// One share of a pickup.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Share(Vec<u8>);

/// Tells a device that it is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice;

/// How many of `homes` stores must confirm a put or a deletion.
pub const fn write_quorum(homes: usize) -> usize {
    homes / 2 + 1
}

/// How many of `homes` stores must answer for one of them to have seen every confirmed write.
pub const fn read_quorum(homes: usize) -> usize {
    homes + 1 - write_quorum(homes)
}

impl Ticket {
    /// Whether its homes and lease are within the format's limits. A thief can announce any ticket.
    pub fn is_valid(&self) -> bool {
        (1..=HOMES_MAX).contains(&self.homes.len()) && self.lease <= LEASE_MAX
    }

    fn checked(self) -> Result<Self, FormatError> {
        if self.is_valid() { Ok(self) } else { Err(FormatError::Malformed) }
    }
}

impl Share {
    /// Splits a secret so that a read quorum opens it, and deleting a write quorum destroys it.
    pub fn split(secret: &Secret, homes: usize, rng: &mut impl CryptoRng) -> Vec<Self> {
        match read_quorum(homes) {
            1 => vec![Self(secret.expose().to_vec()); homes],
            threshold => Gf256::split_bytes(threshold, homes, secret.expose(), rng)
                .expect("the threshold is between 2 and the number of shares")
                .into_iter()
                .map(Self)
                .collect(),
        }
    }

    /// Reverses [`Self::split`], given a read quorum of shares.
    pub fn combine(shares: &[Self], homes: usize) -> Result<Secret, FormatError> {
        let shares = shares.get(..read_quorum(homes)).ok_or(FormatError::Malformed)?;
        let shares: Zeroizing<Vec<_>> =
            Zeroizing::new(shares.iter().map(|s| s.0.clone()).collect());
        let secret = Zeroizing::new(match &shares[..] {
            [whole] => whole.clone(),
            parts => Gf256::combine_bytes(parts).map_err(|_| FormatError::Malformed)?,
        });
        secret[..].try_into().map(Secret::from_bytes).map_err(|_| FormatError::Malformed)
    }
}

impl WardenKey {
    /// The public key of a warden secret.
    pub fn of(warden: &Secret) -> Self {
        let (_, public) = X25519HkdfSha256::derive_keypair(warden.expose());
        Self(Bytes::copy_from_slice(&public.to_bytes()))
    }
}

impl SealedTicket {
    /// Seals `device`'s ticket to the admins and to its owner's other devices.
    pub fn new(
        ticket: &Ticket,
        device: DeviceId,
        warden: &WardenKey,
        owner: &MemberKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, FormatError> {
        Ok(Self {
            for_admins: wrap_with::<X25519HkdfSha256>(&warden.0, &device.0, ticket, rng)?,
            for_owner: owner_place(owner, device).seal(ticket, rng),
        })
    }

    /// Seals it to the admins of an epoch and to those after them, but to none that is demoted there.
    pub fn in_epoch(
        ticket: &Ticket,
        device: DeviceId,
        epoch: &Epoch,
        owner: &MemberKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, FormatError> {
        let Some(warden) = &epoch.warden else {
            return Self::new(ticket, device, &epoch.settings.warden, owner, rng);
        };
        let copies = Copies::new(ticket, device, epoch.signers().chain([&warden.identity]), rng);
        Ok(Self {
            for_admins: encode(&(UNDER_LATER_WARDEN, copies)).into(),
            for_owner: owner_place(owner, device).seal(ticket, rng),
        })
    }

    /// The admins and the later warden key that it is sealed to. None, if it is under the first key.
    pub fn readers(&self) -> Vec<DeviceId> {
        self.copies().map(|copies| copies.readers().collect()).unwrap_or_default()
    }

    /// Opens it with the keys of one of its [`Self::readers`].
    pub fn open_as_reader(
        &self,
        device: DeviceId,
        keys: &DeviceKeys,
    ) -> Result<Ticket, FormatError> {
        self.copies()?.open::<Ticket>(device, keys)?.checked()
    }

    fn copies(&self) -> Result<Copies, FormatError> {
        match &self.for_admins[..] {
            [UNDER_LATER_WARDEN, copies @ ..] => decode(copies),
            _ => Err(FormatError::Forged),
        }
    }

    /// Opens it with the first warden secret.
    pub fn open_as_admin(&self, device: DeviceId, warden: &Secret) -> Result<Ticket, FormatError> {
        unwrap_with::<X25519HkdfSha256, Ticket>(warden, &device.0, &self.for_admins)?.checked()
    }

    /// Opens it with the owner's key.
    pub fn open_as_owner(&self, device: DeviceId, key: &MemberKey) -> Result<Ticket, FormatError> {
        owner_place(key, device).open::<Ticket>(self.for_owner.clone())?.checked()
    }
}

fn owner_place(owner: &MemberKey, device: DeviceId) -> Place {
    Place::derive(&owner.0, "ticket", &device)
}
