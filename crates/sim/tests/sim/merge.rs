//! Properties of the merge, through real engines that write without seeing each other.

use std::{collections::BTreeSet, sync::Arc};

use cranny_engine::{Entry, VersionRef};
use cranny_format::enrolment::Role;
use cranny_sim::{Cluster, Node, Setup, simulate};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

const DEVICES: usize = 3;
/// Few enough to clash often. `a` is wanted both as a file and as a folder.
const PATHS: [&str; 5] = ["a", "a/b.txt", "a/b.txt/c", "d.txt", "e.txt"];

#[derive(Clone, Copy, Debug)]
enum Act {
    /// Writes one of a few contents, so that devices sometimes agree by chance.
    Write(&'static str, u8),
    /// Moves one of the entries that the device shows, conflict copies included.
    Rename(prop::sample::Index, &'static str),
    Delete(prop::sample::Index),
    /// Reads what the others have saved so far.
    Look,
}

/// What the users did, kept apart from the engine.
#[derive(Default)]
struct Model {
    files: Vec<(VersionRef, &'static str, Arc<Vec<u8>>)>,
    /// The versions that some user saw, and then changed.
    replaced: BTreeSet<VersionRef>,
}

fn acts() -> impl Strategy<Value = Vec<(usize, Act)>> {
    let path = || prop::sample::select(&PATHS[..]);
    let act = prop_oneof![
        4 => (path(), 0..4u8).prop_map(|(path, content)| Act::Write(path, content)),
        2 => (any::<prop::sample::Index>(), path()).prop_map(|(from, to)| Act::Rename(from, to)),
        2 => any::<prop::sample::Index>().prop_map(Act::Delete),
        3 => Just(Act::Look),
    ];
    vec((0..DEVICES, act), 1..30)
}

impl Model {
    async fn perform(&mut self, node: &Node, act: Act) {
        let shown = node.entries();
        let (base, file) = match act {
            Act::Look => return node.sync().await.unwrap(),
            Act::Write(path, content) => (node.entry(path), Some((path, vec![content; 99].into()))),
            _ if shown.is_empty() => return,
            Act::Delete(which) => (Some(which.get(&shown).clone()), None),
            Act::Rename(which, to) => {
                let entry = which.get(&shown);
                (Some(entry.clone()), Some((to, self.file(entry.version).1)))
            }
        };
        let version = node.change(base.as_ref(), file.clone()).await.unwrap();
        self.replaced.extend(base.iter().flat_map(versions));
        self.files.extend(file.map(|(path, bytes)| (version, path, bytes)));
    }

    fn file(&self, wanted: VersionRef) -> (&'static str, Arc<Vec<u8>>) {
        let (_, path, bytes) = self.files.iter().find(|(version, ..)| *version == wanted).unwrap();
        (path, bytes.clone())
    }

    /// Checks a device that has seen everything.
    async fn check(&self, node: &Node) {
        let entries = node.entries();
        let shown: BTreeSet<_> = entries.iter().flat_map(versions).collect();
        let written = self.files.iter().map(|(version, ..)| *version);
        let kept: BTreeSet<_> =
            written.filter(|version| !self.replaced.contains(version)).collect();
        assert_eq!(shown, kept, "exactly the files that no user saw and replaced survive");

        for entry in &entries {
            let within = entries.iter().filter(|other| other.path.is_within(&entry.path));
            assert_eq!(within.count(), 1, "{} must fit in a file system", entry.path);
            assert_eq!(node.entry(entry.path.as_str()).as_ref(), Some(entry));
            let wanted = entry.conflict_of.as_ref().unwrap_or(&entry.path);
            let bytes = node.read_version(entry.version).await.unwrap();
            for version in versions(entry) {
                assert_eq!(self.file(version), (wanted.as_str(), Arc::new(bytes.clone())));
            }
        }
    }
}

fn versions(entry: &Entry) -> Vec<VersionRef> {
    [&[entry.version], &entry.twins[..]].concat()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_order_of_arrival_gives_one_tree_that_loses_nothing(seed: u64, acts in acts()) {
        simulate(seed, async |world| {
            let cluster = Cluster::create(&world, Setup::default()).await;
            let admin = cluster.node(0);
            let mut writers = Vec::new();
            for _ in 0..DEVICES {
                let node = cluster.join(&admin, Role::Writer).await;
                node.start_idle();
                node.opened().await.unwrap();
                writers.push(node);
            }
            let mut model = Model::default();
            for (device, act) in &acts {
                model.perform(&writers[*device], *act).await;
            }

            // The admin saw each change as it came, and the writers in bursts. A rotation archives
            // the logs, so that the last device gets them all at once and in another order.
            let visitor = cluster.join(&admin, Role::ReadOnly).await;
            admin.revoke(&visitor).await.unwrap();
            admin.reach(&visitor, cranny_engine::Stage::Done).await;
            let newcomer = cluster.join(&admin, Role::ReadOnly).await;
            for node in writers.iter().chain([&admin, &newcomer]) {
                node.insist(async |space| space.refresh().await).await.unwrap();
                assert_eq!(node.entries(), admin.entries(), "{node} differs");
            }
            model.check(&newcomer).await;
        });
    }
}
