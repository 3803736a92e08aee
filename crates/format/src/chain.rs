//! What admins sign. Keys, tickets and archives are named by hash, so that records stay small.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Hash, MemberId, Signable, Signed, encode,
    enrolment::Role,
    epoch::{Epoch, EpochId, Revocations},
    former::Endorsement,
    keys::Identity,
};

/// Records of more bytes than the first are cut, in a commit, to the last that fit in the second.
const ABRIDGED_BYTES: [usize; 2] = [8 << 10, 4 << 10];

/// What a chain starts from. The recovery kit signs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// The kit, which is an admin that nothing removes.
    pub kit: DeviceId,
    /// The hash of the settings, which nothing changes.
    pub settings: Hash,
    /// The first epoch, with its devices.
    pub rotation: Rotation,
}

/// One link of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The hash of the record before it, or of the founding.
    pub previous: Hash,
    /// An admin as of that record, or the kit.
    pub signer: DeviceId,
    /// What it changes.
    pub change: Change,
}

/// A change of authority. Documents are not ordered by the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Lets devices in. Every later rotation then includes them.
    Admit(Vec<Admission>),

    /// Begins an epoch.
    Rotate(Rotation),
    /// The signer has drained these epochs, and found no rival chain.
    Close(BTreeSet<EpochId>),
    /// Ends a fork, and begins an epoch.
    Reset(Reset, Rotation),
    /// Begins the chain of a space of format 1. The rotation admits all who were ever enrolled.
    Upgrade(Past, Rotation),
}

/// What format 1 leaves to a chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Its epochs, lowest first.
    pub epochs: Vec<EpochId>,
    /// How many of them, from the lowest, each revoked device may hold keys to.
    pub held: BTreeMap<DeviceId, usize>,
    /// The kit's word for the devices that it let in.
    pub roots: Vec<Signed<Endorsement>>,
}

/// What the kit has signed for a chain to start from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// The founding.
    Founded(Signed<Founding>),
    /// The settings of a space of format 1. They stand for a founding that admits nobody.
    Upgraded(Signed<Endorsement>),
}

/// A device that is let in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The device.
    pub device: DeviceId,
    /// Its owner.
    pub member: MemberId,
    /// Its role. Only a rotation makes an admin, since all must hear of one before it signs.
    pub role: Role,
    /// Who vouched for it. The record's signer counts too, whomever it names here.
    pub sponsors: BTreeSet<DeviceId>,
    /// Its public keys, names and first ticket.
    pub papers: Hash,
}

/// A new epoch, and all that changes with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// The epoch, whose id derives from its key.
    pub epoch: EpochId,
    /// The devices that go, each with all that it vouched for but those listed.
    pub revoke: Revocations,
    /// New roles.
    pub roles: BTreeMap<DeviceId, Role>,
    /// The devices that are let in. They may be admins.
    pub admit: Vec<Admission>,
    /// The hash of the [`Epoch`], which holds keys and credentials.
    pub terms: Hash,
    /// What those terms are the first to hold of [`Epoch::lasting`]. All later ones must repeat it.
    pub lasting: BTreeSet<Hash>,
}

/// What is kept of rival chains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reset {
    /// The hashes of their records.
    pub supersedes: BTreeSet<Hash>,
    /// Their epochs, to be drained and emptied like this chain's own.
    pub epochs: BTreeSet<EpochId>,
    /// How many rotations each admin signed there. Those numbers have named grants.
    pub rotations: BTreeMap<DeviceId, u32>,
}

impl Founding {
    /// What the first record names as the one before it.
    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

impl Record {
    /// What the next record names as the one before it.
    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

impl Rotation {
    /// Names its terms, given what the records before it have made lasting.
    pub fn name(&mut self, epoch: &Epoch, before: &BTreeSet<Hash>) {
        (self.terms, self.lasting) = (epoch.hash(), &epoch.lasting() - before);
    }
}

impl Change {
    /// The epoch that it begins, if any.
    pub fn rotation(&self) -> Option<&Rotation> {
        match self {
            Self::Rotate(rotation) | Self::Reset(_, rotation) | Self::Upgrade(_, rotation) => {
                Some(rotation)
            }
            _ => None,
        }
    }
}

/// A chain as it is stored. It proves itself, so nobody signs it as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Its start.
    pub founding: Start,
    /// Its records, oldest first.
    pub records: Vec<Signed<Record>>,
    /// The public keys of the kit and of all who signed.
    pub signers: BTreeSet<Identity>,
}

/// What tells devices that every one of them has a grant of an epoch, and that they may use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The epoch.
    pub epoch: Epoch,
    /// A chain whose last rotation began it, or the end of one.
    pub history: History,
}

impl Commit {
    /// A copy with only the last records, if the chain is long. It grows with the roster, and every
    /// device reads each commit, though a running one has all the earlier records.
    pub fn abridged(&self) -> Option<Self> {
        let History { founding, records, signers } = &self.history;
        let [long, room] = ABRIDGED_BYTES;
        let sizes = Vec::from_iter(records.iter().rev().scan(0, |sum, record| {
            *sum += record.size();
            Some(*sum)
        }));
        let skipped = records.len().checked_sub(sizes.partition_point(|it| *it <= room).max(1))?;
        let (founding, signers) = (founding.clone(), signers.clone());
        let history = History { founding, records: records[skipped..].to_vec(), signers };
        (skipped > 0 && sizes.last() > Some(&long))
            .then(|| Self { epoch: self.epoch.clone(), history })
    }
}

impl History {
    /// Whether its space began in format 1.
    pub fn is_upgraded(&self) -> bool {
        matches!(self.founding, Start::Upgraded(_))
    }
}

impl Signable for Founding {
    const KIND: &'static str = "founding";
}

impl Signable for Record {
    const KIND: &'static str = "record";
}
