//! A device that is back after a week fetches what changed, however much else the space holds.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::{Batch, Change, Target, Traffic};
use cranny_format::{
    DocPath,
    enrolment::Role::{ReadOnly, Writer},
};
use cranny_sim::{Action, Cluster, Exchange, Node, Verb, simulate};

use crate::script::*;

const DAYS: usize = 7;
const DAY_SECONDS: u64 = 86_400;

/// What catching up cost.
#[derive(Debug)]
struct Cost {
    gets: usize,
    bytes: usize,
}

async fn write(node: &Node, folder: &str, count: usize) {
    for index in 0..count {
        node.write(&format!("{folder}/{index}"), index.to_string()).await.unwrap();
    }
}

/// Each day of the week brings `daily` documents and a revocation.
fn come_back(documents: usize, daily: usize) -> Cost {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let (admin, [traveller, first, lost @ ..]) = team(&cluster, [Writer; DAYS + 2]).await;
        lost.iter().for_each(Node::crash);
        write(&admin, "archive", documents).await;
        revoke(&admin, &first).await;
        traveller.sync().await.unwrap();
        traveller.crash();
        for (day, lost) in lost.iter().enumerate() {
            write(&admin, &format!("day-{day}"), daily).await;
            revoke(&admin, lost).await;
            admin.crash();
            world.sleep(secs(DAY_SECONDS)).await;
            admin.start();
            admin.opened().await.unwrap();
        }

        let (back, machine) = (world.now(), traveller.machine().id());
        traveller.start_idle();
        traveller.opened().await.unwrap();
        traveller.sync().await.unwrap();
        assert_eq!(traveller.entries().len(), documents + DAYS * daily);
        let (gets, bytes) = world.with_log(|log| {
            let since = log.iter().filter(|one| one.at >= back && one.request.from == machine);
            let gets = since.filter(|one| {
                one.request.verb == Verb::Get && one.request.traffic != Traffic::Lease
            });
            gets.fold((0, 0), |(gets, bytes), one| (gets + 1, bytes + one.size.unwrap_or(0)))
        });
        let took = world.now() - back;
        println!("{documents} documents, {daily} a day: {gets} gets, {bytes} bytes, {took:.1?}");
        cluster.settle().await;
        Cost { gets, bytes }
    })
}

#[test]
fn a_week_away_costs_what_changed_and_not_what_is_there() {
    let (small, large, busy) = (come_back(20, 10), come_back(2000, 10), come_back(20, 300));
    assert!(large.gets < small.gets * 5 / 4 && large.bytes < small.bytes * 5 / 4, "{large:?}");
    assert!(busy.gets < small.gets * 2 && busy.bytes < small.bytes * 30, "{busy:?}");
}

/// Saves a manifest of about a megabyte.
async fn make_folders(node: &Node, batch: usize) {
    let deep = vec!["x".repeat(250); 15].join("/");
    let folder = |index| {
        let path = DocPath::new(&format!("{deep}/{batch}-{index}")).unwrap();
        Change { base: Vec::new(), target: Target::Folder(path) }
    };
    node.space().save((0..280).map(folder).collect(), |_| Batch::new()).await.unwrap();
}

/// The window was once sized by the latest entry, so a small one let sixteen large ones in at once.
#[test]
fn a_log_of_large_and_small_manifests_is_read_a_few_megabytes_at_a_time() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let (writer, [reader]) = team(&cluster, [Writer]).await;
        reader.crash();
        for batch in 0..12 {
            make_folders(&writer, batch).await;
            writer.write("small", batch.to_string()).await.unwrap();
        }
        let reads = on(&cluster, Action::Watch, (&reader, Verb::Get), named(log_of(&writer)));
        reader.start_idle();
        reader.opened().await.unwrap();
        reader.sync().await.unwrap();

        let mut windows = BTreeMap::<_, BTreeSet<_>>::new();
        for read in reads.caught() {
            windows.entry(read.sent_at).or_default().insert(read.name);
        }
        let widths = Vec::from_iter(windows.values().map(BTreeSet::len));
        assert!(widths.iter().all(|width| *width <= 8), "{widths:?}");
        assert!(widths.contains(&8), "it does read ahead: {widths:?}");
        assert_eq!(reader.entries(), writer.entries());
    });
}

#[test]
fn an_absent_device_holds_exactly_what_was_replaced_since_it_left() {
    play(setup(), async |cluster| {
        let (admin, [away]) = team(cluster, [Writer]).await;
        // A chunk that does not compress is stored as it is, so sizes tell the versions apart.
        for size in [1000, 2000] {
            admin.write("plan", noise(size)).await.unwrap();
        }
        away.sync().await.unwrap();
        away.call(async |space| space.publish_view().await).await.unwrap();
        away.crash();
        for size in [4000, 8000] {
            admin.write("plan", noise(size)).await.unwrap();
        }
        let held = [(away.id(), 6000)];
        assert_eq!(compact(cluster, &admin).await.held, held);

        // A newcomer has no view yet, and still holds nothing that was dropped.
        let newcomer = cluster.join(&admin, Writer).await;
        newcomer.sync().await.unwrap();
        let counted = newcomer.space().held_garbage().unwrap();
        assert!(counted.contains(&held[0]) && counted.iter().all(|(_, bytes)| *bytes == 6000));
        newcomer.call(async |space| space.publish_view().await).await.unwrap();
        away.start();
        away.opened().await.unwrap();
        assert_eq!(compact(cluster, &admin).await.held, []);
    });
}

/// Every device once read the whole chain at each change of keys, and that grows with the roster.
#[test]
fn a_long_chain_is_read_in_full_only_by_a_device_that_has_missed_much_of_it() {
    play(setup(), async |cluster| {
        let (admin, [running, sleeper, lost]) = team(cluster, [Writer; 3]).await;
        sleeper.crash();
        for role in [ReadOnly, Writer].into_iter().cycle().take(60) {
            let before = epoch(&admin);
            admin.space().set_role(lost.id(), role).unwrap();
            until(cluster, "the keys change", || epoch(&admin) != before).await;
            until(cluster, "it keeps up", || epoch(&running) == epoch(&admin)).await;
        }
        let earlier = epoch_key(&admin).full_commit().name;
        assert!(is_stored(cluster, earlier));
        revoke(&admin, &lost).await;
        assert!(!is_stored(cluster, earlier));

        let full = epoch_key(&admin).full_commit().name;
        cluster.store(0).poke(full, None);
        admin.insist(async |space| space.check(true).await).await.unwrap();
        assert!(cluster.store(0).peek(full).is_some());

        admin.write("news", "for both").await.unwrap();
        sleeper.start();
        sleeper.opened().await.unwrap();
        for (node, needs_it) in [(running, false), (sleeper, true)] {
            sees(cluster, &node, "news").await;
            let is_read =
                |it: &Exchange| (it.request.from, it.request.name) == (node.machine().id(), full);
            assert_eq!(cluster.world().with_log(|log| log.iter().any(is_read)), needs_it);
        }
    });
}
