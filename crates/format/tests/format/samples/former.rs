//! The records of format 1 that are now only read.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, Signable, Signed, decode, encode,
    epoch::{self, EpochId, Revocations},
    former::{Endorsement, Epoch, Grant, Welcome},
    keys::{DeviceKeys, Identity},
};
use serde::{Deserialize, Serialize};

use super::{admin, epoch_id, kit, laptop, member_key, offer, secret, space, vector};

/// Format 1's proof that an admin was appointed, which nothing opens any more.
#[derive(Serialize, Deserialize, Debug)]
pub struct Appointment(EpochId, Vec<Identity>, BTreeMap<DeviceId, u32>);

impl Signable for Appointment {
    const KIND: &'static str = "appointment";
}

pub fn appointment() -> Signed<Appointment> {
    Signed::new(&Appointment(epoch_id(), vec![admin().identity()], rotations()), space(), &admin())
}

pub fn endorsements(terms: &epoch::Epoch, signer: &DeviceKeys) -> Vec<Signed<Endorsement>> {
    let endorsed = [encode(&terms.settings)].into_iter().chain(terms.roots.iter().map(encode));
    endorsed.map(|it| Signed::new(&Endorsement(Hash::of(&it)), space(), signer)).collect()
}

pub fn epoch() -> Epoch {
    epoch_of(&super::epoch(), endorsements(&super::epoch(), &kit()))
}

/// No program writes one now, so this spells out the order of its fields.
pub fn epoch_of(terms: &epoch::Epoch, endorsements: Vec<Signed<Endorsement>>) -> Epoch {
    let recipients = BTreeSet::from([laptop().id()]);
    let revocations = Revocations::from([(kit().id(), recipients.clone())]);
    let fields = (
        (&terms.stratum, &terms.ancestors, terms.issuer, rotations(), &terms.admins),
        (recipients, revocations, &terms.roots, &terms.stores, &terms.strong_credentials),
        (&terms.settings, endorsements, vec![appointment()]),
    );
    decode(&encode(&fields)).unwrap()
}

pub fn grant() -> Grant {
    Grant { to: laptop().id(), number: 2, offer: Some(offer()) }
}

pub fn welcome() -> Welcome {
    let (to, warden) = (laptop().id(), Some(secret("warden")));
    Welcome { to, epochs: vec![epoch()], member_key: member_key(), warden, seen: vector() }
}

fn rotations() -> BTreeMap<DeviceId, u32> {
    [(admin().id(), 2)].into()
}
