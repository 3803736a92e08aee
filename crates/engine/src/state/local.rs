//! What only this device knows: its secrets, and what its user has asked for.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, DocId, StoreId,
    enrolment::Role,
    epoch::{EpochId, StoreSpec},
    keys::{MemberKey, Secret},
    manifest::Vector,
};
use cranny_revocation::ledger::{Cuts, Resurfaced};
use serde::{Deserialize, Serialize};

use crate::credentials::Cancellations;

/// This device's own record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Local {
    /// The key shared with the owner's other devices.
    pub member_key: MemberKey,
    /// For admins, the secret that opens every device's ticket.
    pub warden: Option<Secret>,
    /// For admins, the secrets that have taken its place, by the ids of their keys.
    pub later_wardens: BTreeMap<DeviceId, Secret>,
    /// What the sponsor had seen, until this device has read as far.
    pub(crate) floor: Vector,
    /// Whether another running device was found to hold the same keys.
    pub(crate) cloned: bool,
    /// The revocations that this device's user asked for.
    pub(crate) intents: BTreeMap<DeviceId, Intent>,
    /// How far this device has taken each cut-off.
    pub(crate) cuts: Cuts,
    pub(crate) cancellations: Cancellations,
    /// Changes that wait for a rotation.
    pub(crate) store_changes: BTreeMap<StoreId, StoreSpec>,
    pub(crate) role_changes: BTreeMap<DeviceId, Role>,
    /// Asks for a rotation away from this epoch, to trim its logs.
    pub(crate) rotate_from: Option<EpochId>,
    /// Asks the next closing to rewrite the archive.
    pub(crate) trim: bool,
    /// The documents whose links the user has asked to end, until that is in this device's chain.
    pub(crate) unshares: BTreeSet<DocId>,
    /// Emptied epochs whose objects came back on a store.
    pub(crate) resurfaced: Resurfaced,
    /// The revoked devices that could not have learned the present pickup's names.
    pub(crate) pickup_postdates: BTreeSet<DeviceId>,
    /// Wall times of the latest view and compaction, in seconds.
    pub(crate) viewed_at: u64,
    pub(crate) compacted_at: u64,
}

/// A user's request to revoke a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// Since when the device is lost, if the user has said.
    pub since: Option<u64>,
    /// When the user asked, in seconds.
    pub asked_at: u64,
    /// Whether it is in this device's chain.
    pub stated: bool,
}

/// An enrolment this young may be a thief's, so the user is asked about it.
pub(crate) const RECENT_SECONDS: u64 = 14 * 24 * 3600;

impl Local {
    pub(crate) fn new(member_key: MemberKey, warden: Option<Secret>, wall: u64) -> Self {
        Self {
            member_key,
            warden,
            later_wardens: BTreeMap::new(),
            floor: Vector::new(),
            cloned: false,
            intents: BTreeMap::new(),
            cuts: Cuts::default(),
            cancellations: Cancellations::default(),
            store_changes: BTreeMap::new(),
            role_changes: BTreeMap::new(),
            rotate_from: None,
            trim: false,
            unshares: BTreeSet::new(),
            resurfaced: Resurfaced::default(),
            pickup_postdates: BTreeSet::new(),
            viewed_at: wall,
            compacted_at: wall,
        }
    }
}
