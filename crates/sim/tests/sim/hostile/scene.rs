//! A small space, and what its stores' operator can do to it.

use std::time::Duration;

use bytes::Bytes;
use cranny_crack::Loot;
use cranny_engine::Error;
use cranny_format::{
    DocId, Name, Signed, VersionId,
    document::{Body, Node as Placed, Version},
    enrolment::Role,
    keys::{DeviceKeys, Secret},
    manifest::{Fact, LogEntry, Manifest},
    names::EpochKey,
};
use cranny_sim::{Backup, Cluster, Node, Setup, World, simulate};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::rogue::{Plot, Rogue};

pub const PATH: &str = "sources/the-whistleblower.txt";
pub const TEXT: &[u8] = b"She works on the third floor of the ministry.";
/// Long enough for a running device to look at every name that it polls.
pub const A_WHILE: Duration = Duration::from_secs(25);

/// An admin that has saved one file, and a reader that has seen it.
pub struct Scene {
    pub world: World,
    pub cluster: Cluster,
    pub admin: Node,
    pub reader: Node,
    pub rng: StdRng,
}

pub fn attack(test: impl AsyncFnOnce(&mut Scene)) {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup::default()).await;
        let admin = cluster.node(0);
        let reader = cluster.join(&admin, Role::ReadOnly).await;
        admin.write(PATH, TEXT).await.unwrap();
        reader.sync().await.unwrap();
        test(&mut Scene { rng: StdRng::seed_from_u64(1), world, cluster, admin, reader }).await;
    });
}

impl Scene {
    /// Lets every store rewrite its disk.
    pub fn tamper(&self, mut change: impl FnMut(&mut Backup)) {
        for store in self.world.stores() {
            let mut objects = store.backup();
            change(&mut objects);
            store.restore(objects);
        }
    }

    pub fn plant(&self, name: Name, bytes: Bytes) {
        self.world.stores().iter().for_each(|store| store.poke(name, Some(bytes.clone())));
    }

    /// What the read-only member can give the operator.
    pub fn leak(&self) -> (Loot, EpochKey) {
        let loot = self.reader.steal_keys().unwrap();
        let key = loot.epoch_keys().next().unwrap().clone();
        (loot, key)
    }

    pub fn stranger(&mut self) -> DeviceKeys {
        DeviceKeys::new(Secret::random(&mut self.rng))
    }

    /// The last entry in a device's log.
    pub fn last_entry(&self, node: &Node) -> Option<LogEntry> {
        let (_, key) = self.leak();
        let places = (0..).map(|position| key.log(node.id(), position));
        places.map_while(|place| place.open(self.cluster.store(0).peek(place.name)?).ok()).last()
    }

    /// A manifest that would be next in a device's chain.
    pub fn next_manifest(&self, node: &Node, facts: Vec<Fact>) -> Manifest {
        let signed = self.last_entry(node).unwrap().manifest;
        let last = signed.unverified().unwrap();
        let (sequence, position) = (last.sequence + 1, last.position + 1);
        Manifest { sequence, position, previous: signed.hash(), facts, ..last }
    }

    /// Puts a manifest where it claims to belong, sealed with the real epoch key.
    pub fn plant_manifest(&mut self, manifest: Signed<Manifest>) {
        let Manifest { author, position, .. } = manifest.unverified().unwrap();
        let place = self.leak().1.log(author, position);
        let sealed = place.seal(&LogEntry { manifest, carried: Vec::new() }, &mut self.rng);
        self.plant(place.name, sealed);
    }

    pub fn new_node(&mut self, path: &str, body: Body) -> Fact {
        let (doc, id) = (DocId::random(&mut self.rng), VersionId::random(&mut self.rng));
        let node = Some(Placed { path: path.parse().unwrap(), body });
        Fact::Version(Version { doc, id, parents: Vec::new(), generation: 0, node })
    }

    /// The body of the file that the admin saved.
    pub fn real_body(&self) -> Body {
        let facts = self.last_entry(&self.admin).unwrap().manifest.unverified().unwrap().facts;
        let bodies = facts.into_iter().filter_map(|fact| match fact {
            Fact::Version(version) => Some(version.node?.body),
            _ => None,
        });
        bodies.last().unwrap()
    }

    /// The paths that a device shows once it has read every log.
    pub async fn paths(&self, node: &Node) -> Vec<String> {
        node.sync().await.unwrap();
        node.entries().iter().map(|entry| entry.path.to_string()).collect()
    }

    pub async fn try_read(&self, path: &str) -> Result<Vec<u8>, Error> {
        let version = self.reader.entry(path).unwrap().version;
        self.reader.call(async |space| space.read(version).await).await
    }

    /// Saves incompressible bytes, and returns them with the large objects that they became.
    pub async fn write_large(&mut self, path: &str, size: usize) -> (Vec<u8>, Vec<(Name, Bytes)>) {
        let (before, mut bytes) = (self.cluster.store(0).backup(), vec![0; size]);
        self.rng.fill(&mut bytes[..]);
        self.admin.write(path, bytes.clone()).await.unwrap();
        self.reader.sync().await.unwrap();
        let objects = self.cluster.store(0).backup().into_iter();
        let blobs = objects.filter(|(name, it)| !before.contains_key(name) && it.len() > 20_000);
        (bytes, blobs.collect())
    }

    /// The real chain, with an epoch of the operator's making that `issuer` signs.
    pub fn rogue_epoch(&mut self, issuer: &DeviceKeys) -> Rogue {
        let mut rogue = Rogue::of(&self.cluster, &self.reader);
        rogue.rotate(issuer, Plot::plain(), &mut self.rng);
        assert!(rogue.epoch.is_valid());
        rogue
    }
}
