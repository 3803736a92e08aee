//! Checking, freeing and moving what a space stores.

use std::{num::NonZeroU64, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Role, Text};

/// Reads and verifies every copy of everything.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub folder: LocalPath,
    pub repair: bool,
}

/// Frees the versions that are past the history period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compact {
    pub folder: LocalPath,
}

/// Raises a space to the newest stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    pub folder: LocalPath,
}

/// Tells how fast this device moves old data, sends files and fetches them, after any change to that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub folder: LocalPath,
    pub rate: Option<Rate>,
    pub up: Option<Rate>,
    pub down: Option<Rate>,
}

/// Stops saving and fetching files in one space or all, or goes on with that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pause {
    pub folder: Option<LocalPath>,
    pub is_paused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rate {
    Unlimited,
    /// At least [`Rate::MIN`].
    BytesPerSecond(NonZeroU64),
}

impl Rate {
    /// Slower than this, one blob would take a quarter of an hour.
    pub const MIN: u64 = 10_000;
}

/// Makes this admin's device a lender, which vaults content that is older than `after`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LenderOn {
    pub folder: LocalPath,
    pub kit_file: LocalPath,
    pub after: Duration,
}

/// Enters a space by an admin's invite, keeps only names, and lends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keeper {
    pub invite: String,
    pub folder: LocalPath,
    pub kit_file: LocalPath,
    pub after: Duration,
}

/// Stops lending. The last lender first empties the vault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LenderOff {
    pub folder: LocalPath,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// A document that the stores had lost was saved again from this device.
    SavedAgain(Text),
    Checked(Checked),
    Compacted(Compacted),
    /// The stored format of a space, and whether this request has raised it.
    Format {
        folder: LocalPath,
        format: u8,
        is_new: bool,
        /// It stays in an earlier format until an admin has this version.
        awaits_admin: bool,
    },
    Limit {
        bytes_per_second: Option<NonZeroU64>,
        up: Option<NonZeroU64>,
        down: Option<NonZeroU64>,
    },
    Paused {
        folder: LocalPath,
        is_paused: bool,
    },
    /// This device vaults what is older than `after`, or does not lend.
    Lending {
        folder: LocalPath,
        after: Option<Duration>,
        /// This device, if it has just joined as a keeper.
        keeper: Option<Text>,
        vault: Vault,
        is_running: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checked {
    pub objects: u64,
    pub bad_copies: u64,
    pub repaired: u64,
    /// Copies on stores that did not answer, or that wait to be moved.
    pub unchecked: u64,
    /// Objects that only a lender can check.
    pub in_vault: u64,
    pub records_lost: u64,
    /// Versions past the history period whose content is gone.
    pub lapsed: u64,
    /// Documents with no good copy.
    pub damaged: Vec<Text>,
    /// The admins whose grants only they can check.
    pub other_issuers: Vec<Text>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compacted {
    pub versions_dropped: u64,
    pub blobs_freed: u64,
    pub bytes_freed: u64,
    pub files_repacked: u64,
    pub held: Vec<HeldGarbage>,
    /// This device's. Only an admin frees anything.
    pub role: Role,
}

/// Old versions that cannot be freed until a device syncs or is revoked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldGarbage {
    pub device: Text,
    pub bytes: u64,
}

/// A space's lenders, and what they keep.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vault {
    /// What each revocation moves.
    pub common_bytes: u64,
    pub vaulted_bytes: u64,
    pub lenders: Vec<Text>,
    /// The age from which this device vaults, if it lends.
    pub after: Option<Duration>,
    /// Whether a vault has no lender left.
    pub needs_kit: bool,
    /// The devices of which one must sweep a restored store, if that is owed.
    pub sweepers: Option<Vec<Text>>,
    pub is_emptying: bool,
    /// In a status, if this user should hear of keepers.
    pub offer: Option<KeeperOffer>,
}

impl Vault {
    /// Younger content must need no lender, or a save could take longer than 30 s to arrive.
    pub const SAFE_AGE: Duration = Duration::from_secs(120);
}

/// Why a space would gain by a keeper, and about how long `done` takes either way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeeperOffer {
    pub occasion: Occasion,
    pub done_now: Duration,
    pub done_with_keeper: Duration,
    /// The rate of a move that this assumes.
    pub bytes_a_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    Large,
    ManyDevices,
    AdminsSeldomOn,
}
