//! The vault: old content under names that only lenders and the kit can derive, and the records by
//! which other devices borrow it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, FormatError, Hash, Name, Signable, Signed, VaultId,
    document::{BlobId, UploadId},
    encoding::at_most,
    envelope::{Place, unwrap, wrap},
    epoch::EpochId,
    keys::{ContentKey, DeviceKeys, Identity, PairSecret, Secret, WrapKey},
    limits::UPLOAD_BLOBS_MAX,
    names::EpochKey,
};

/// The most blobs, and the most receipts, in one [`Ask`].
pub const ASKED_BLOBS_MAX: usize = 1024;

/// The most calls in one [`Knock`]. Each costs a lender a read.
pub const CALLS_MAX: usize = 64;

/// The secret from which every name in one vault derives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VaultKey(pub Secret);

/// What an epoch's terms say of vaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lending {
    /// Every deed so far. No later epoch may leave one out.
    pub deeds: Vec<Signed<Deed>>,
    /// The epochs below this one are to be emptied, which deletes vaulted blobs' common copies.
    pub sweep_below: Option<EpochId>,
}

/// A change to who keeps a vault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    /// The vault.
    pub vault: VaultId,
    /// The newest epoch when it was signed.
    pub epoch: EpochId,
    /// What it does.
    pub act: Act,
}

/// What a [`Deed`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// This device lends, and may have the vault's key. The kit signs it.
    Appoint(Identity),
    /// This lender, which signs it, lends no more.
    Resign(DeviceId),
    /// The vault is to be emptied. One of its lenders signs it.
    Close,
}

/// What a lender states about a vault in its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// These blobs may be put at their places in the manifest's epoch. With no listing, this record
    /// is the only way to find them.
    Shelving(Vec<(UploadId, Range<u32>)>),
    /// The vault holds every kept blob of these uploads, so no move need carry them. Each blob has
    /// the [check](Receipt::check) of its receipt.
    Vaulted(Vec<(UploadId, Vec<Hash>)>),
    /// The vault is this far beyond the reach of the devices that an epoch excludes.
    Recalled(EpochId, Recall),
}

/// How much of a vault has been put beyond revoked devices' reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Recall {
    /// All that they borrowed and gave no receipt for.
    Done,
    /// All that they borrowed. Nor does any blob lie on a store that the epoch has left.
    Moved,
    /// Everything: each kept blob is common again, and no place holds anything.
    Emptied,
    /// Nothing, since another lender's ledger may have gaps. The speaker's own is whole on that
    /// epoch's home stores, so the other can go on.
    Waiting,
}

/// Shows that its giver has had a blob's bytes. No record that all can read holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt(pub Hash);

/// Tells lenders whose [`Ask`] to read, newest last. Any member can overwrite it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Knock(#[serde(deserialize_with = "at_most::<CALLS_MAX, _, _>")] pub Vec<Call>);

/// One device's part of a [`Knock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    /// Who asks.
    pub borrower: DeviceId,
    /// Whom it asks.
    pub lender: DeviceId,
    /// Drawn for each.
    pub nonce: u64,
}

/// A device's latest request to one lender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// Drawn for each.
    pub nonce: u64,
    /// What it wants to borrow.
    #[serde(deserialize_with = "at_most::<ASKED_BLOBS_MAX, _, _>")]
    pub blobs: Vec<BlobId>,
    /// What it has fetched of earlier loans.
    #[serde(deserialize_with = "at_most::<ASKED_BLOBS_MAX, _, _>")]
    pub receipts: Vec<(BlobId, Receipt)>,
}

/// Where a blob may lie, newest first, each place on the stores of its epoch.
pub type Places = Vec<(EpochId, Place)>;

/// A lender's latest reply to one device. A blob that it does not mention is in none of its vaults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// That of the ask.
    pub nonce: u64,
    /// The loans.
    pub lent: Vec<(BlobId, VaultId, Places)>,
    /// The blobs that must wait for receipts.
    pub later: Vec<BlobId>,
}

/// One position of a lender's ledger. Entries can be applied twice, and in any order.
pub type LedgerEntry = Vec<(Loan, LoanState)>;

/// The places of one blob that one device may know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    /// Tells it from other loans of that blob to that device.
    pub id: u64,
    /// Who asked.
    pub borrower: DeviceId,
    /// For what.
    pub blob: BlobId,
    /// The epochs of its places.
    pub places: Vec<EpochId>,
    /// The epoch under whose lease it was made.
    pub epoch: EpochId,
    /// Where it was answered.
    pub answer: Name,
    /// The lender's wall time in seconds from 1970.
    pub time: u64,
}

/// What has become of a [`Loan`]. States only advance, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LoanState {
    /// The borrower may or may not have fetched it.
    Open,
    /// It has given a receipt.
    Fetched,
    /// The places were deleted, and no receipt had come.
    Withdrawn,
    /// They were deleted after a receipt.
    Returned,
}

impl VaultKey {
    /// The key of a vault, from the secret of the space's recovery kit.
    pub fn of(kit: &Secret, vault: VaultId) -> Self {
        Self(kit.derive("vault key", &vault))
    }

    /// A blob's place in one epoch. It names and opens nothing else.
    pub fn blob(&self, epoch: EpochId, blob: BlobId) -> Place {
        Place::derive(&self.0, "vaulted blob", &(epoch, blob))
    }

    /// The entry at `position` in a lender's ledger.
    pub fn ledger(&self, lender: DeviceId, position: u64) -> Place {
        Place::derive(&self.0, "ledger", &(lender, position))
    }
}

impl DeviceKeys {
    /// A count that a lender raises on every store as it changes a vault. It shows a store that was
    /// wiped or restored, so no other lender's thief may be able to name it.
    pub fn vault_marker(&self, vault: VaultId) -> Place {
        Place::derive(self.root(), "vault marker", &vault)
    }
}

impl EpochKey {
    /// The [`Knock`].
    pub fn knock(&self) -> Place {
        Place::derive(&self.0, "knock", &())
    }
}

impl PairSecret {
    /// The [`Ask`].
    pub fn ask(&self, borrower: DeviceId, lender: DeviceId) -> Place {
        Place::derive(&self.0, "ask", &(borrower, lender))
    }

    /// The [`Answer`].
    pub fn answer(&self, borrower: DeviceId, lender: DeviceId) -> Place {
        Place::derive(&self.0, "loan", &(borrower, lender))
    }
}

impl ContentKey {
    /// The receipt for a blob's plain bytes. The hash in its upload's record does not give it, and
    /// nor does a receipt that the lender of an earlier vault was given.
    pub fn receipt(&self, vault: VaultId, plain: &[u8]) -> Receipt {
        Receipt(Self(self.0.derive("receipt key", &vault)).hash(plain))
    }
}

impl Receipt {
    /// What lets anyone check a receipt, and nobody make one.
    pub fn check(self) -> Hash {
        Hash::from_digest(&blake3::derive_key("cranny receipt check", &self.0.0))
    }
}

impl Lending {
    /// The deeds of all of these, in one order, with the furthest sweep.
    pub fn merge<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let (mut deeds, mut sweep_below) = (BTreeMap::new(), None);
        for lending in all {
            // A forged signature over the same body must not displace the true one.
            deeds.extend(lending.deeds.iter().map(|deed| (crate::encode(deed), deed.clone())));
            sweep_below = sweep_below.max(lending.sweep_below);
        }
        Self { deeds: deeds.into_values().collect(), sweep_below }
    }
}

impl Statement {
    /// Whether every size in it is within the format's limits.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Shelving(spans) => spans
                .iter()
                .all(|(upload, blobs)| upload.is_valid() && blobs.end <= UPLOAD_BLOBS_MAX),
            Self::Vaulted(uploads) => uploads.iter().all(|(upload, _)| upload.is_valid()),
            Self::Recalled(..) => true,
        }
    }
}

impl Answer {
    /// Wraps it to the borrower, like a grant. The seal around that shows who made it.
    pub fn seal(
        &self,
        place: &Place,
        to: &WrapKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Bytes, FormatError> {
        Ok(place.seal_bytes(&wrap(to, place.name, self, rng)?, rng))
    }

    /// Reverses [`Self::seal`].
    pub fn open(place: &Place, keys: &DeviceKeys, sealed: Bytes) -> Result<Self, FormatError> {
        unwrap(keys, place.name, &place.open_bytes(sealed)?)
    }
}

impl Signable for Deed {
    const KIND: &'static str = "deed";
}
