//! A chain as a thief continues it, whether or not its records are allowed.

use cranny_format::{
    DeviceId, Signed,
    chain::{Admission, Change, Commit, History, Record, Reset, Rotation},
    enrolment::Enrolment,
    envelope::wrap,
    epoch::{Epoch, EpochId, Grant, Offer},
    keys::{DeviceKeys, Identity, Secret, WrapKey},
    manifest::{Fact, LogEntry},
    names::EpochKey,
};
use cranny_protocol::{
    proven::{Proven, changed_roles},
    roster::Roster,
};
use cranny_sim::{Cluster, Node};
use rand::CryptoRng;

use crate::script::epoch_key;

pub fn keys(node: &Node) -> DeviceKeys {
    node.steal_keys().unwrap().device_keys().unwrap()
}

/// What it takes to grant to a device.
pub fn address(node: &Node) -> (Identity, WrapKey) {
    (keys(node).identity(), keys(node).wrap_key())
}

/// An admission on these papers.
pub fn admission(papers: &Enrolment, sponsor: Option<DeviceId>) -> Admission {
    let (device, sponsors) = (papers.identity.id(), sponsor.into_iter().collect());
    Admission { device, member: papers.member, role: papers.role, sponsors, papers: papers.hash() }
}

#[derive(Clone)]
pub struct Rogue {
    /// The terms of the newest epoch.
    pub epoch: Epoch,
    /// What follows from the records that are allowed.
    pub roster: Roster,
    history: History,
    head: cranny_format::Hash,
    /// The public keys that the terms may have to name.
    known: Vec<Identity>,
}

/// A rotation that is not signed yet. Its terms agree with its record, until `terms` changes them.
pub struct Plot<'a> {
    pub rotation: Rotation,
    pub reset: Option<Reset>,
    pub terms: Box<dyn FnOnce(&mut Epoch) + 'a>,
}

impl<'a> Plot<'a> {
    pub fn plain() -> Self {
        Self::terms(|_| {})
    }

    pub fn terms(change: impl FnOnce(&mut Epoch) + 'a) -> Self {
        Self { rotation: Rotation::default(), reset: None, terms: Box::new(change) }
    }

    pub fn record(change: impl FnOnce(&mut Rotation)) -> Self {
        Self::plain().and(change)
    }

    pub fn and(mut self, change: impl FnOnce(&mut Rotation)) -> Self {
        change(&mut self.rotation);
        self
    }
}

impl Rogue {
    /// The chain that a device follows, as its epoch's commit and logs have it.
    pub fn of(cluster: &Cluster, node: &Node) -> Self {
        let (key, store) = (epoch_key(node), cluster.store(0));
        let commit = key.commit().open(store.peek(key.commit().name).unwrap());
        let Commit { epoch, history } = commit.unwrap();
        let mut chain = Proven::new(epoch.settings.space, history, None).unwrap();
        let entries = epoch.admins.iter().flat_map(|admin| {
            let places = (0..).map(|position| key.log(admin.id(), position));
            places.map_while(|place| place.open::<LogEntry>(store.peek(place.name)?).ok())
        });
        let facts = entries.flat_map(|entry| entry.manifest.unverified().unwrap().facts);
        let records = facts.flat_map(|it| if let Fact::Decided(all) = it { all } else { vec![] });
        let records = Vec::from_iter(records);
        while let Some(longer) =
            records.iter().find_map(|record| chain.clone().extend(record, &epoch.admins).ok())
        {
            chain = longer;
        }
        Self {
            known: epoch.admins.clone(),
            roster: chain.roster().clone(),
            history: chain.history().clone(),
            head: chain.chain().head(),
            epoch,
        }
    }

    /// Adds a record.
    pub fn sign(&mut self, signer: &DeviceKeys, change: Change) -> Signed<Record> {
        if let Ok(roster) = self.roster.clone().apply(signer.id(), &change) {
            self.roster = roster;
        }
        let record = Record { previous: self.head, signer: signer.id(), change };
        let signed = Signed::new(&record, self.epoch.settings.space, signer);
        self.head = record.hash();
        self.history.records.push(signed.clone());
        self.history.signers.insert(signer.identity());
        signed
    }

    /// Makes a device's public keys known, so that the terms can name it as an admin.
    pub fn introduce(&mut self, identity: Identity) {
        self.known.push(identity);
    }

    /// Adds a rotation.
    pub fn rotate(&mut self, signer: &DeviceKeys, plot: Plot, rng: &mut impl CryptoRng) {
        let Plot { mut rotation, reset, terms } = plot;
        let change = |rotation| match reset.clone() {
            Some(reset) => Change::Reset(reset, rotation),
            None => Change::Rotate(rotation),
        };
        let before = self.epoch.lasting();
        let (epoch, key) = (&mut self.epoch, EpochKey(Secret::random(rng)));
        epoch.ancestors.push(epoch.stratum.clone());
        epoch.stratum.parents = vec![epoch.id()];
        epoch.stratum.id = EpochId::new(&key, &epoch.stratum.parents);
        (epoch.stratum.key, epoch.issuer, rotation.epoch) = (key, signer.id(), epoch.id());
        if let Ok(after) = self.roster.clone().apply(signer.id(), &change(rotation.clone())) {
            let identity = |id| self.known.iter().find(|it| it.id() == id).copied();
            let admins = after.signers().filter(|id| *id != epoch.settings.kit.0.id());
            epoch.admins = admins.map(|id| identity(id).unwrap()).collect();
            epoch.stratum.excluded = after.revoked().collect();
            epoch.stratum.roles = changed_roles(&after);
        }
        terms(epoch);
        rotation.name(epoch, &before);
        self.sign(signer, change(rotation));
    }

    /// Puts the commit, and the grant that `issuer` would give a device under this number.
    pub fn grant(
        &self,
        cluster: &Cluster,
        (issuer, number): (&DeviceKeys, u32),
        (to, wrap_key): &(Identity, WrapKey),
        rng: &mut impl CryptoRng,
    ) {
        let name = issuer.pair(to).grant(issuer.id(), to.id(), number);
        let grant = Signed::new(&self.offer(to.id(), number), self.epoch.settings.space, issuer);
        plant(cluster, name, wrap(wrap_key, name, &grant, rng).unwrap());
        self.commit(cluster, rng);
    }

    pub fn offer(&self, to: DeviceId, number: u32) -> Grant {
        let Epoch { stratum, admins, mut stores, .. } = self.epoch.clone();
        stores.retain(|store| stratum.homes.contains(&store.id));
        let rotations = self.roster.rotations().clone();
        let offer = Offer { key: stratum.key, admins, rotations, homes: stores, warden: None };
        Grant { to, number, offer, format: self.epoch.format }
    }

    pub fn commit(&self, cluster: &Cluster, rng: &mut impl CryptoRng) {
        let (place, history) = (self.epoch.stratum.key.commit(), self.history.clone());
        plant(cluster, place.name, place.seal(&Commit { epoch: self.epoch.clone(), history }, rng));
    }

    /// The number of an admin's next grant.
    pub fn next_number(&self, admin: DeviceId) -> u32 {
        self.roster.rotations().get(&admin).map_or(1, |count| count + 1)
    }

    pub fn history(&self) -> &History {
        &self.history
    }
}

fn plant(cluster: &Cluster, name: cranny_format::Name, bytes: bytes::Bytes) {
    cluster.world().stores().iter().for_each(|store| store.poke(name, Some(bytes.clone())));
}
