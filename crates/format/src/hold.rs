//! What an admin puts under each device's next grant name while it has a ballot on a revocation.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Hash, Name, envelope::Place, keys::PairSecret};

/// The longest that a device obeys one admin's holds in one epoch.
pub const HOLD_MAX: Duration = Duration::from_secs(45);

/// Asks a device to call nothing saved, so that the drain can pass during the ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The place in the chain that the ballot is on.
    pub place: Hash,
    /// The ballot's round.
    pub round: u64,
    /// Tells the run that put it from any other of that admin's.
    pub nonce: Hash,
    /// For how long after it first sees this a device obeys it.
    pub lasts: Duration,
    /// How often each admin that stays has rotated. One more rotation by any of them lifts the hold.
    pub rotations: BTreeMap<DeviceId, u32>,
}

impl Hold {
    /// Whether it is over in an epoch with these counts of rotations.
    pub fn is_lifted_by(&self, rotations: &BTreeMap<DeviceId, u32>) -> bool {
        self.rotations.iter().any(|(admin, count)| rotations.get(admin) > Some(count))
    }
}

impl PairSecret {
    /// A hold, which has the name of the [grant](Self::grant) that is to replace it.
    pub fn hold(&self, issuer: DeviceId, to: DeviceId, number: u32) -> Place {
        Place::new(self.grant(issuer, to, number), self.0.derive("hold key", &()))
    }

    /// Where that grant lies for whoever finds the hold.
    pub fn held_grant(&self, issuer: DeviceId, to: DeviceId, number: u32) -> Name {
        self.0.name("held grant", &(issuer, to, number))
    }
}
