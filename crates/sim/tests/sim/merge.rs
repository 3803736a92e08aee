//! Properties of the merge, through real engines that write without seeing each other.

use std::{collections::BTreeSet, sync::Arc};

use cranny_engine::{Entry, Event, StoreErrorKind::Unreachable, VersionRef};
use cranny_format::enrolment::Role;
use cranny_sim::{Action, Cluster, Node, Rule, Setup, Verb, simulate};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

use crate::script::{log_of, named, on, play, sees, setup, team, until};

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

/// Cat has a story's first text and Ben's third, and cannot read Ana's second until the rule is released.
async fn miss_the_middle(cluster: &Cluster) -> (Rule, [Node; 2]) {
    let (_, [ana, ben, cat]) = team(cluster, [Role::Writer; 3]).await;
    ana.write("story", "first").await.unwrap();
    sees(cluster, &cat, "story").await;
    let late = on(cluster, Action::Fail(Unreachable), (&cat, Verb::Get), named(log_of(&ana)));
    let second = ana.write("story", "second").await.unwrap();
    comes_to_show(cluster, &ben, second).await;
    comes_to_show(cluster, &cat, ben.write("story", "third").await.unwrap()).await;
    assert_eq!(cat.entries().len(), 2);
    (late, [ben, cat])
}

async fn comes_to_show(cluster: &Cluster, node: &Node, version: VersionRef) {
    until(cluster, "it arrives", || node.space().revision(version).unwrap().is_some()).await;
}

#[test]
fn an_older_text_does_not_take_the_name_while_a_version_between_is_missing() {
    for is_renamed in [false, true] {
        play(setup(), async |cluster| {
            let (late, [ben, cat]) = miss_the_middle(cluster).await;
            let last = match is_renamed {
                true => ben.rename("story", "tale").await,
                false => ben.delete("story").await,
            };
            comes_to_show(cluster, &cat, last.unwrap()).await;
            assert_eq!(cat.entry("story"), None);

            // Its line of edits is shorter, and it gets the name all the same.
            let new = ben.write("story", "another").await.unwrap();
            comes_to_show(cluster, &cat, new).await;
            assert_eq!(cat.entry("story").unwrap().version, new);
            late.release();
            until(cluster, "the first text goes", || cat.entries() == ben.entries()).await;
        });
    }
}

#[test]
fn a_text_that_may_be_old_takes_the_name_if_its_user_saves_it_there() {
    play(setup(), async |cluster| {
        let (_, [ben, cat]) = miss_the_middle(cluster).await;
        for text in ["fourth", "fifth"] {
            ben.write("story", text).await.unwrap();
        }
        // Another gap, further on.
        let admin = cluster.node(0);
        admin.sync().await.unwrap();
        on(cluster, Action::Fail(Unreachable), (&cat, Verb::Get), named(log_of(&admin)));
        comes_to_show(cluster, &ben, admin.write("story", "sixth").await.unwrap()).await;
        ben.write("story", "seventh").await.unwrap();
        comes_to_show(cluster, &cat, ben.delete("story").await.unwrap()).await;
        let copies = cat.entries();
        assert!(copies.iter().all(|it| it.conflict_of.is_some()), "{copies:?}");

        let first = copies.last().unwrap();
        let kept = cat.rename(first.path.as_str(), "story").await.unwrap();
        assert_eq!(cat.entry("story").unwrap().version, kept);
    });
}

#[test]
fn a_side_of_a_true_conflict_is_told_to_take_the_name_once_nothing_is_missing() {
    play(setup(), async |cluster| {
        let (_, [ana, ben, cat]) = team(cluster, [Role::Writer; 3]).await;
        let first = ana.write("story", "first").await.unwrap();
        sees(cluster, &cat, "story").await;
        let late = on(cluster, Action::Fail(Unreachable), (&cat, Verb::Get), named(log_of(&ana)));
        ana.write("story", "second").await.unwrap();
        comes_to_show(cluster, &ben, ana.write("story", "third").await.unwrap()).await;
        ben.write("story", "fourth").await.unwrap();
        ben.rename("story", "tale").await.unwrap();
        assert_eq!(cat.entry("story").unwrap().version, first);
        let side = cat.rename("story", "tale").await.unwrap();
        ben.sync().await.unwrap();
        comes_to_show(cluster, &cat, ben.delete("tale").await.unwrap()).await;
        assert_eq!(cat.entry("tale"), None);

        let mut events = cat.space().subscribe();
        late.release();
        let is_told = |event| matches!(event, Event::Accepted { paths, .. } if paths.iter().any(|it| it.as_str() == "tale"));
        until(cluster, "it is told", || events.try_recv().is_ok_and(is_told)).await;
        assert_eq!(cat.entry("tale").unwrap().version, side);
    });
}
