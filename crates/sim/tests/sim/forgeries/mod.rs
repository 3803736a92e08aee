//! A thief signs records with a stolen device's keys, which the stock client would never write.

mod archives;
mod bundles;
mod cut_offs;
mod demotions;
mod epochs;
mod garbage;
mod links;
mod moves;
mod pairing_keys;
mod papers;
mod requests;
mod sleepers;
mod store_terms;
mod uploads;
mod vaults;
mod versions;
mod wardens;

use cranny_crack::{Kind, Loot};
use cranny_engine::Stage;
use cranny_format::{
    Signed,
    checkpoint::{Closing, Head, Layer, Page, Record},
    document::{Chunk, Content, Upload, UploadId, Version},
    encode,
    enrolment::{Consent, Enrolment, Role},
    keys::{DeviceKeys, Identity, Secret},
    layout::Layout,
    manifest::{Fact, LogEntry, Manifest},
};
use cranny_sim::{Cluster, Node, simulate};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    rogue::{Plot, Rogue, address, keys},
    script::{STALENESS, epoch_key, haul, log_end, secs, setup},
};

/// Runs a script under several seeds, which vary the order in which logs are read.
fn theft(script: impl AsyncFn(&Cluster)) {
    for seed in crate::script::seeds(4) {
        simulate(seed, async |world| script(&Cluster::create(&world, setup()).await).await);
    }
}

fn rng() -> StdRng {
    StdRng::seed_from_u64(7)
}

/// Keys of the thief's own making.
fn spare_keys() -> DeviceKeys {
    DeviceKeys::new(Secret::random(&mut StdRng::seed_from_u64(8)))
}

/// The last manifest in a device's log.
fn last(cluster: &Cluster, node: &Node) -> Signed<Manifest> {
    let place = epoch_key(node).log(node.id(), log_end(cluster, node) as u64 - 1);
    place.open::<LogEntry>(cluster.store(0).peek(place.name).unwrap()).unwrap().manifest
}

/// The upload that a device's last manifest finishes.
fn last_upload(cluster: &Cluster, node: &Node) -> UploadId {
    let mut facts = last(cluster, node).unverified().unwrap().facts.into_iter();
    facts.find_map(|it| if let Fact::Upload(upload) = it { Some(upload.id) } else { None }).unwrap()
}

/// The first version in a device's last manifest.
fn last_version(cluster: &Cluster, node: &Node) -> Version {
    let mut facts = last(cluster, node).unverified().unwrap().facts.into_iter();
    facts.find_map(|it| if let Fact::Version(it) = it { Some(it) } else { None }).unwrap()
}

/// A stolen device, switched off, whose log the thief continues.
struct Forger<'a> {
    cluster: &'a Cluster,
    keys: DeviceKeys,
    loot: Loot,
    /// The chain that the device followed.
    chain: Rogue,
    /// The next manifest, with nothing in it.
    next: Manifest,
}

impl<'a> Forger<'a> {
    async fn steal(cluster: &'a Cluster, node: &Node) -> Self {
        cluster.world().sleep(secs(1)).await;
        let (chain, position) = (Rogue::of(cluster, node), log_end(cluster, node) as u64);
        let next = Manifest {
            author: node.id(),
            sequence: node.space().status().written + 1,
            previous: if position > 0 { last(cluster, node).hash() } else { Default::default() },
            epoch: chain.epoch.id(),
            position,
            time: 0,
            carried: Vec::new(),
            facts: Vec::new(),
            closing: None,
        };
        let (keys, loot) = (keys(node), node.steal_keys().unwrap());
        node.go_away();
        Self { cluster, keys, loot, chain, next }
    }

    /// Signs the next manifest of the chain, as `change` leaves it.
    fn sign(&mut self, change: impl FnOnce(&mut Manifest)) -> Signed<Manifest> {
        let mut manifest = self.next.clone();
        change(&mut manifest);
        let signed = Signed::new(&manifest, self.chain.epoch.settings.space, &self.keys);
        (self.next.sequence, self.next.previous) = (manifest.sequence + 1, signed.hash());
        signed
    }

    /// Adds an entry to the log, and waits until it shows.
    async fn append(&mut self, facts: Vec<Fact>, carried: Vec<Signed<Manifest>>) {
        self.put(facts, carried);
        self.cluster.world().sleep(STALENESS + secs(1)).await;
    }

    fn put(&mut self, facts: Vec<Fact>, carried: Vec<Signed<Manifest>>) {
        let hashes = carried.iter().map(Signed::hash).collect();
        let manifest = self.sign(|it| (it.facts, it.carried) = (facts, hashes));
        self.put_signed(manifest, carried);
    }

    fn put_signed(&mut self, manifest: Signed<Manifest>, carried: Vec<Signed<Manifest>>) {
        let place = self.chain.epoch.stratum.key.log(self.keys.id(), self.next.position);
        let entry = place.seal(&LogEntry { manifest, carried }, &mut rng());
        self.next.position += 1;
        let world = self.cluster.world();
        world.stores().iter().for_each(|store| store.poke(place.name, Some(entry.clone())));
    }

    /// Enrols the [`spare_keys`] under another pairing key, for the owner of `like`.
    fn enrolment(&self, like: &Node, by: &Node, pairing: [u8; 32], role: Role) -> Enrolment {
        let (spare, space) = (spare_keys(), self.chain.epoch.settings.space);
        let member = by.space().devices().iter().find(|it| it.id == like.id()).unwrap().member;
        Enrolment {
            identity: Identity { pairing, ..spare.identity() },
            wrap_key: spare.wrap_key(),
            consent: Signed::new(&Consent(Some(self.keys.id())), space, &spare),
            member,
            role,
            epoch: self.chain.epoch.id(),
            rotations: self.chain.roster.rotations().clone(),
            ..self.chain.epoch.roots[0].clone()
        }
    }

    /// Begins an epoch with a closing whose one page holds these records, and claims no chain.
    fn archive(&mut self, to: &Node, records: &[Record]) {
        let issuer = (&self.keys, self.chain.next_number(self.keys.id()));
        self.chain.rotate(&self.keys, Plot::plain(), &mut rng());
        for to in [address(to), self.chain.epoch.settings.kit.clone()] {
            self.chain.grant(self.cluster, issuer, &to, &mut rng());
        }
        let (epoch, plain) = (self.chain.epoch.clone(), encode(&records));
        (self.next.epoch, self.next.position) = (epoch.id(), 0);
        let (id, hash) =
            (UploadId::random(20, &mut rng()), epoch.settings.content_key.hash(&plain));
        let layout = Layout::new(&epoch.stratum, id.blob(0));
        let sealed = layout.seal(&plain, &[0], &mut rng()).remove(&0);
        for store in self.cluster.world().stores() {
            store.poke(layout.name().on_the_wire(), sealed.clone());
        }
        let size = plain.len() as u32;
        let chunks = vec![Chunk { id: hash, size, upload: id, offset: 0, stored: size }];
        let covers = [(self.keys.id(), u64::MAX)].into();
        let layer = Layer {
            uploads: vec![Upload {
                id,
                epochs: vec![epoch.id()],
                size: size.into(),
                blobs: vec![hash],
            }],
            pages: vec![Page { content: Content { hash, chunks }, covers }],
        };
        let (heads, forked, logs, replaces, retired) = Default::default();
        let closing = Closing {
            below: epoch.id(),
            heads,
            forked,
            layers: vec![layer],
            logs,
            replaces,
            retired,
        };
        let manifest = self.sign(|it| it.closing = Some(closing.into()));
        self.put_signed(manifest, Vec::new());
    }

    /// A record of the stolen device's that stands for no manifest, and was first seen at this time.
    fn record(&self, seen_at: u64, facts: Vec<Fact>) -> Record {
        let head = Head { sequence: 1, hash: Default::default() };
        Record { author: self.keys.id(), head, time: seen_at - 10, seen_at, facts, proof: None }
    }

    /// Issues the next epoch to the kit and to one device, and waits until that has looked at it.
    async fn issue(&mut self, to: &Node, plot: Plot<'_>) {
        let mut rng = StdRng::seed_from_u64(self.chain.epoch.id().depth.into());
        let issuer = (&self.keys, self.chain.next_number(self.keys.id()));
        self.chain.rotate(&self.keys, plot, &mut rng);
        for to in [address(to), self.chain.epoch.settings.kit.clone()] {
            self.chain.grant(self.cluster, issuer, &to, &mut rng);
        }
        (self.next.epoch, self.next.position) = (self.chain.epoch.id(), 0);
        to.insist(async |space| space.refresh().await).await.unwrap();
    }
}

/// Revokes a stolen device with all that it enrolled, through to `done`.
async fn revoke_stolen(admin: &Node, stolen: &Node) {
    admin.revoke_all(std::slice::from_ref(stolen), Some(0)).await.unwrap();
    admin.reach(stolen, Stage::Done).await;
}

/// The content and the log entries that these keys open now.
async fn readable(cluster: &Cluster, loot: &Loot) -> Vec<Kind> {
    let mut loot = loot.clone();
    loot.discard_objects();
    let served = haul(cluster, loot).await.served.into_iter().filter(|it| it.opened);
    served.map(|it| it.kind).filter(|kind| matches!(kind, Kind::Blob | Kind::Log)).collect()
}

fn is_revoked(by: &Node, node: &Node) -> bool {
    by.space().devices().iter().any(|it| it.id == node.id() && it.revoked)
}
