//! Few devices become relays at a time, and a relay outlasts an outage.

use cranny_format::{enrolment::Role::Writer, news::DIGEST_SLOTS};
use cranny_sim::{Action, Cluster, Exchange, Node, Request, Setup, StoreProfile, Verb, simulate};
use futures::future::join_all;

use crate::script::*;

fn relays(nodes: &[Node]) -> Vec<Node> {
    let relays = |node: &&Node| node.try_space().is_some_and(|space| space.status().relaying);
    nodes.iter().filter(relays).cloned().collect()
}

fn terms(cluster: &Cluster) -> u64 {
    let paths = cluster.rare_paths();
    ["a device became a relay", "a device swept for all"]
        .iter()
        .filter_map(|it| paths.get(it))
        .sum()
}

async fn all_see(cluster: &Cluster, readers: &[Node], path: &str, seconds: u64) {
    let all_see = || readers.iter().all(|reader| reader.entry(path).is_some());
    assert!(cluster.world().until(secs(seconds), all_see).await, "{path} was late");
}

async fn keep_busy(cluster: &Cluster, writer: &Node, seconds: u64) {
    for _ in 0..seconds / 2 {
        writer.write("busy", cluster.world().now().as_millis().to_string()).await.unwrap();
        cluster.world().sleep(secs(2)).await;
    }
}

/// The writer leaves at once, as after a `sync`, so whoever wakes finds both lanes vacant.
#[test]
fn waking_a_large_space_makes_few_relays() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let founder = cluster.node(0);
        let nodes = join_all((0..160).map(|_| cluster.join(&founder, Writer))).await;
        world.sleep(secs(400)).await;
        all_stale(&cluster);
        let before = terms(&cluster);
        nodes[0].write("news", "").await.unwrap();
        nodes[0].crash();
        all_see(&cluster, &nodes[1..], "news", 30).await;
        let terms = terms(&cluster) - before;
        assert!(terms <= 20, "{terms} devices swept");
    });
}

#[test]
fn relays_keep_their_lanes_through_an_outage() {
    play(setup(), async |cluster| {
        let (writer, readers) = team(cluster, [Writer; 20]).await;
        keep_busy(cluster, &writer, 40).await;
        let before = Vec::from_iter(relays(&cluster.nodes()).iter().map(Node::id));
        (0..2).for_each(|store| cluster.store(store).stop());
        cluster.world().sleep(secs(10)).await;
        (0..2).for_each(|store| cluster.store(store).start());
        writer.write("news", "").await.unwrap();
        all_see(cluster, &readers, "news", 15).await;
        keep_busy(cluster, &writer, 20).await;
        assert_eq!(Vec::from_iter(relays(&cluster.nodes()).iter().map(Node::id)), before);
    });
}

/// On such stores a takeover would be too slow, and sweeps by everyone are costly.
#[test]
fn on_staler_stores_devices_follow_the_relays_and_sweep_only_when_those_die() {
    let profile = StoreProfile { staleness: secs(7), ..StoreProfile::default() };
    play(Setup { profile, ..setup() }, async |cluster| {
        let (_, mut nodes) = team(cluster, [Writer; 24]).await;
        all_stale(cluster);
        keep_busy(cluster, &nodes[0], 40).await;
        let follower = nodes[1..].iter().find(|node| !node.space().status().relaying).unwrap();
        let from = follower.machine().id();
        let is_log = named(log_of(&nodes[0]));
        let since = cluster.world().with_log(<[_]>::len);
        keep_busy(cluster, &nodes[0], 40).await;
        let reads = |it: &Exchange| it.request.from == from && is_log(&it.request);
        assert!(!cluster.world().with_log(|log| log[since..].iter().any(reads)));

        let dead = relays(&cluster.nodes());
        nodes.sort_by_key(|node| dead.iter().any(|dead| dead.id() == node.id()));
        nodes[0].write("news", "").await.unwrap();
        // Just before they would have published it.
        cluster.world().sleep(secs(7)).await;
        dead.iter().for_each(Node::crash);
        all_see(cluster, &nodes[..22], "news", 23).await;
    });
}

/// The sweep once waited for the poll, and so for the slowest of its requests.
#[test]
fn on_staler_stores_a_poll_that_is_stuck_does_not_put_off_the_sweep() {
    let profile = StoreProfile { staleness: secs(7), ..StoreProfile::default() };
    play(Setup { profile, ..setup() }, async |cluster| {
        let (_, nodes) = team(cluster, [Writer; 24]).await;
        keep_busy(cluster, &nodes[0], 40).await;
        let follower = nodes[1..].iter().find(|node| !node.space().status().relaying).unwrap();
        follower.machine().pause();
        nodes[0].write("news", "").await.unwrap();
        keep_busy(cluster, &nodes[0], 30).await;
        let key = epoch_key(follower);
        let is_board = named([key.board(0).name, key.board(1).name]);
        let slots = (0..2).flat_map(|lane| (0..DIGEST_SLOTS).map(move |slot| (lane, slot)));
        let is_slot = named(Vec::from_iter(slots.map(|(lane, slot)| key.digest(lane, slot).name)));
        let is_hint = move |it: &Request| is_board(it) || is_slot(it);
        let hints = on(cluster, Action::Hold, (follower, Verb::Get), is_hint);
        follower.machine().resume();
        all_see(cluster, std::slice::from_ref(follower), "news", 6).await;
        hints.release();
    });
}
