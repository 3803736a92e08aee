//! The records of format 1 that format 2 has replaced. They are read to upgrade a space, and the only
//! one that is written is the sign that stops older programs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Format, Hash, Name, Signable, Signed, SpaceId, encode,
    enrolment::Enrolment,
    envelope::Place,
    epoch::{self, Offer, Revocations, Settings, StoreSpec, Stratum, StrongCredential},
    gate::nowhere,
    keys::{Identity, MemberKey, PairSecret, Secret},
    manifest::Vector,
    names::EpochKey,
    pickup::Ticket,
};

/// The record that committed an epoch, signed by its issuer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    stratum: Stratum,
    ancestors: Vec<Stratum>,
    issuer: DeviceId,
    /// How many rotations each issuer has made, up to and including this one.
    pub rotations: BTreeMap<DeviceId, u32>,
    admins: Vec<Identity>,
    /// The devices that were given a grant.
    pub recipients: BTreeSet<DeviceId>,
    /// Every revocation so far.
    pub revocations: Revocations,
    roots: Vec<Enrolment>,
    stores: Vec<StoreSpec>,
    strong_credentials: Vec<StrongCredential>,
    settings: Settings,
    /// The recovery kit's word for the settings and for each root.
    pub endorsements: Vec<Signed<Endorsement>>,
    appointments: Vec<Signed<()>>,
}

/// The hash of the settings, or of a root's enrolment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement(pub Hash);

/// An epoch key for one device. It is signed, then wrapped to that device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The device.
    pub to: DeviceId,
    /// The issuer's rotation number.
    pub number: u32,
    /// The epoch, or `None` to say that this rotation missed the device: look at the next.
    pub offer: Option<Offer>,
}

/// The keys that a joiner started with. The fields are as in [`crate::enrolment::Welcome`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Welcome {
    pub to: DeviceId,
    pub epochs: Vec<Epoch>,
    pub member_key: MemberKey,
    pub warden: Option<Secret>,
    pub seen: Vector,
}

impl Epoch {
    /// What it says that the chain does not.
    pub fn terms(&self) -> epoch::Epoch {
        let Self { stratum, ancestors, issuer, admins, roots, stores, settings, .. } = self.clone();
        let strong_credentials = self.strong_credentials.clone();
        epoch::Epoch {
            stratum,
            ancestors,
            issuer,
            admins,
            roots,
            stores,
            strong_credentials,
            settings,
            warden: None,
            lending: Default::default(),
            format: Format::Two,
        }
    }

    /// The kit's endorsement of the settings, if the epoch is sound and belongs to `space`.
    pub fn endorsed_settings(&self, space: SpaceId) -> Option<&Signed<Endorsement>> {
        let find = |hash: Hash| {
            let says =
                |it: &&Signed<_>| it.open(space, &self.settings.kit.0) == Ok(Endorsement(hash));
            self.endorsements.iter().find(says)
        };
        let is_sound = self.terms().is_valid()
            && self.settings.space == space
            && !self.stratum.emptied
            && !self.stratum.excluded.contains(&self.issuer)
            && self.roots.iter().all(|root| find(root.hash()).is_some());
        find(Hash::of(&encode(&self.settings))).filter(|_| is_sound)
    }
}

impl Grant {
    /// A grant whose commit lies on a store that does not exist. An older program cannot tell whether
    /// the keys have changed, so it keeps its writes queued. It would skip one that it could not parse.
    pub fn stop(to: DeviceId, number: u32, key: EpochKey) -> Self {
        let (admins, rotations) = Default::default();
        let offer =
            Offer { key, admins, rotations, homes: vec![nowhere(String::new())], warden: None };
        Self { to, number, offer: Some(offer) }
    }

    /// Whether it is a [`Self::stop`].
    pub fn is_stop(&self) -> bool {
        self.offer.as_ref().is_some_and(Offer::is_stop)
    }
}

impl EpochKey {
    /// Where a device left word of the epochs that had been issued beside this one.
    pub fn former_rivals(&self) -> Place {
        Place::derive(&self.0, "rivals", &())
    }
}

impl PairSecret {
    /// Where a [`Grant`] is.
    pub fn former_grant(&self, space: SpaceId, issuer: DeviceId, number: u32) -> Name {
        self.0.name("grant", &(space, issuer, number))
    }
}

impl Ticket {
    /// Where an admin that the device did not know left proof of its appointment.
    pub fn former_introduction(&self) -> Name {
        self.seed.name("introduction", &())
    }
}

impl Signable for Endorsement {
    const KIND: &'static str = "endorsement";
}

impl Signable for Epoch {
    const KIND: &'static str = "epoch";
}

impl Signable for Grant {
    const KIND: &'static str = "grant";
}

impl Signable for Welcome {
    const KIND: &'static str = "welcome";
}
