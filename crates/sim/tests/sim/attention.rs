//! Devices that nobody waits for poll seldom, and are still in time.

use std::time::Duration;

use cranny_engine::Stage;
use cranny_format::{enrolment::Role::Writer, news::ROUND_UP_SLOTS};
use cranny_sim::{Action, Cluster, Exchange, Node, Verb, World, simulate};
use futures::future::join_all;

use crate::script::*;

/// An admin, and then so many writers that have been left alone for minutes.
async fn idle_space(world: &World, writers: usize) -> (Cluster, Vec<Node>) {
    let cluster = Cluster::create(world, setup()).await;
    let founder = cluster.node(0);
    join_all((0..writers).map(|_| cluster.join(&founder, Writer))).await;
    world.sleep(secs(400)).await;
    (cluster.clone(), cluster.nodes())
}

pub async fn keep_saving(world: &World, writer: &Node, count: u32, pause: Duration) {
    for _ in 0..count {
        writer.write(&format!("note-{}", world.now().as_millis()), "news").await.unwrap();
        world.sleep(pause).await;
    }
}

pub async fn all_see(world: &World, readers: &[Node], path: &str, within: Duration) {
    let sees = |node: &Node| !node.machine().is_running() || node.entry(path).is_some();
    assert!(world.until(within, || readers.iter().all(sees)).await, "{path} was late");
}

/// The median device's requests a second during `work`.
async fn cost_of(world: &World, nodes: &[Node], work: impl Future<Output = ()>) -> f64 {
    let (first, began) = (world.with_log(<[_]>::len), world.now());
    work.await;
    let sent = |node: &Node| {
        let is_own = |it: &&Exchange| it.request.from == node.machine().id();
        world.with_log(|log| log[first..].iter().filter(is_own).count())
    };
    let mut counts = Vec::from_iter(nodes.iter().map(sent));
    counts.sort();
    counts[counts.len() / 2] as f64 / (world.now() - began).as_secs_f64()
}

pub fn bystanders(nodes: &[Node]) -> Vec<Node> {
    nodes.iter().filter(|it| !it.space().is_attentive()).cloned().collect()
}

pub fn relays(nodes: &[Node]) -> impl Iterator<Item = &Node> {
    nodes.iter().filter(|node| node.try_space().is_some_and(|space| space.is_relaying()))
}

#[test]
fn a_save_every_few_minutes_costs_a_bystander_little_and_starts_no_relay() {
    for writers in [8, 30] {
        simulate(1, async |world| {
            let (cluster, nodes) = idle_space(&world, writers).await;
            let terms = || cluster.rare_paths().get("a device became a relay").copied();
            let before = terms();
            let cost = cost_of(&world, &nodes, keep_saving(&world, &nodes[1], 5, secs(200))).await;
            assert!(cost < 0.8, "{cost:.2} requests a second among {writers}");
            assert_eq!(terms(), before);
        });
    }
}

#[test]
fn a_user_who_comes_back_has_the_news_at_once_and_then_promptly() {
    for writers in [4, 24] {
        simulate(1, async |world| {
            let (_cluster, nodes) = idle_space(&world, writers).await;
            let readers = &nodes[2..];
            assert!(readers.iter().all(|node| !node.space().is_attentive()));
            nodes[1].write("first", "").await.unwrap();
            world.sleep(STALENESS + secs(1)).await;
            readers.iter().for_each(|node| node.space().attend());
            all_see(&world, readers, "first", secs(2)).await;
            nodes[0].write("second", "").await.unwrap();
            all_see(&world, readers, "second", STALENESS + secs(3)).await;
        });
    }
}

/// Three saves over the length of a rest, each of which all must see at once.
async fn are_all_prompt(world: &World, nodes: &[Node]) {
    for path in ["first", "second", "third"] {
        nodes[0].write(path, "").await.unwrap();
        all_see(world, nodes, path, 2 * STALENESS + secs(3)).await;
        world.sleep(secs(4)).await;
    }
}

#[test]
fn devices_that_have_met_an_outage_look_as_often_as_one_in_use_and_then_rest_again() {
    for writers in [4, 24] {
        simulate(1, async |world| {
            let (cluster, nodes) = idle_space(&world, writers).await;
            (0..2).for_each(|store| cluster.store(store).stop());
            world.sleep(secs(25)).await;
            (0..2).for_each(|store| cluster.store(store).start());
            world.sleep(secs(10)).await;
            are_all_prompt(&world, &nodes).await;
            world.sleep(secs(300)).await;
            assert_eq!(bystanders(&nodes).len(), writers);
        });
    }
}

#[test]
fn devices_that_have_met_new_keys_look_as_often_as_one_in_use() {
    simulate(1, async |world| {
        let (_cluster, mut nodes) = idle_space(&world, 24).await;
        let lost = nodes.pop().unwrap();
        revoke(&nodes[0], &lost).await;
        world.sleep(secs(10)).await;
        are_all_prompt(&world, &nodes).await;
    });
}

#[test]
fn a_home_that_stays_out_keeps_no_device_from_resting() {
    simulate(1, async |world| {
        let (cluster, nodes) = idle_space(&world, 4).await;
        cluster.store(1).stop();
        world.sleep(secs(600)).await;
        assert_eq!(bystanders(&nodes).len(), 4);
    });
}

#[test]
fn a_writer_that_dies_beside_a_silent_home_is_seen_in_time() {
    // It dies before its first sweep, after that, or after a save that it does not ring for.
    let deaths = [(4, 0, 1), (24, 0, 1), (24, 5, 1), (24, 5, 3)];
    for (seed, (writers, lives_s, saves)) in (0..).zip(deaths) {
        simulate(seed, async |world| {
            let (cluster, nodes) = idle_space(&world, writers).await;
            nodes[0].crash();
            all_stale(&cluster);
            keep_saving(&world, &nodes[1], saves - 1, secs(7)).await;
            nodes[1].write("last words", "").await.unwrap();
            world.rule(Action::Hold, |request| request.store == 1);
            world.sleep(secs(lives_s)).await;
            nodes[1].crash();
            all_see(&world, &nodes, "last words", secs(30 - lives_s)).await;
        });
    }
}

#[test]
fn resting_devices_replace_dead_relays_in_time_beside_a_silent_home() {
    for seed in 0..4 {
        simulate(seed, async |world| {
            let (cluster, nodes) = idle_space(&world, 24).await;
            all_stale(&cluster);
            keep_saving(&world, &nodes[1], 50, secs(1)).await;
            nodes[1].write("last words", "").await.unwrap();
            // A rival whose board keeps overwriting a better one's may not have yielded yet.
            let before = Vec::from_iter(relays(&nodes));
            assert!((2..=3).contains(&before.len()));
            nodes.iter().filter(|node| node.space().is_attentive()).for_each(Node::crash);
            assert!(before.iter().all(|node| !node.machine().is_running()));
            world.rule(Action::Hold, |request| request.store == 1);
            all_see(&world, &nodes, "last words", secs(30)).await;
        });
    }
}

#[test]
fn relays_stop_when_saves_become_few_although_the_bell_goes_on() {
    simulate(1, async |world| {
        let (_cluster, nodes) = idle_space(&world, 24).await;
        keep_saving(&world, &nodes[1], 30, secs(1)).await;
        assert_eq!(relays(&nodes).count(), 2);
        keep_saving(&world, &nodes[1], 6, secs(15)).await;
        assert_eq!(relays(&nodes).count(), 0);
        world.sleep(secs(30)).await;
    });
}

#[test]
fn a_resting_reader_takes_round_ups_and_a_revocation_deletes_them() {
    simulate(1, async |world| {
        let (_cluster, nodes) = idle_space(&world, 66).await;
        let key = epoch_key(&nodes[1]);
        let slots =
            (0..ROUND_UP_SLOTS).flat_map(|slot| [0, 1].map(|lane| key.round_up(lane, slot).name));
        let (names, pause) = (Vec::from_iter(slots), secs(1) / 4);
        keep_saving(&world, &nodes[1], 120, pause).await;
        let is_round_up = named(names.clone());
        let gets = world.rule(Action::Watch, move |it| it.verb == Verb::Get && is_round_up(it));
        let cost = cost_of(&world, &nodes, keep_saving(&world, &nodes[1], 120, pause)).await;
        assert!(cost < 1.5 && gets.caught().len() > nodes.len() / 2, "{cost:.2} requests a second");
        nodes[0].revoke(&nodes[2]).await.unwrap();
        nodes[0].reach(&nodes[2], Stage::Done).await;
        assert!(world.stores().iter().all(|it| !names.iter().any(|name| it.may_serve(*name))));
    });
}

#[test]
fn a_writer_whose_ring_is_held_up_saves_under_a_colleagues() {
    simulate(1, async |world| {
        let (cluster, nodes) = idle_space(&world, 4).await;
        let bell = named([epoch_key(&nodes[1]).bell().name]);
        on(&cluster, Action::Hold, (&nodes[1], Verb::Put), bell);
        let began = world.now();
        let colleague = async {
            world.sleep(secs(3)).await;
            nodes[2].write("colleague's", "").await
        };
        tokio::try_join!(biased; nodes[1].write("held up", ""), colleague).unwrap();
        assert!(world.now() - began < secs(8));
        nodes[..3].iter().for_each(Node::crash);
        all_see(&world, &nodes, "held up", secs(30)).await;
    });
}

#[test]
fn relays_of_a_very_large_space_leave_silent_logs_alone_and_miss_no_first_word() {
    simulate(1, async |world| {
        let (cluster, nodes) = idle_space(&world, 6).await;
        let (admin, founder) = (&nodes[0], nodes[0].space());
        join_all((0..600).map(|number| {
            cranny_sim::envelope::ask_to_join(&world, &founder, 100 + number, Writer)
        }))
        .await;
        until(&cluster, "all are in", || founder.devices().len() > 606).await;
        founder.set_role(nodes[6].id(), cranny_format::enrolment::Role::ReadOnly).unwrap();
        keep_saving(&world, &nodes[1], 20, secs(3)).await;
        let mut silent = nodes[2..6].iter().filter(|it| !it.space().is_relaying());
        let silent = silent.next().unwrap();
        let reads = world.rule(Action::Watch, named([epoch_key(admin).log(silent.id(), 0).name]));
        keep_saving(&world, &nodes[1], 20, secs(3)).await;
        assert!(reads.caught().len() <= 4, "{} reads", reads.caught().len());
        // It then knows that the relays ring the bell, so nothing names it there.
        stay_attentive(&world, std::slice::from_ref(silent));
        keep_saving(&world, &nodes[1], 4, secs(3)).await;
        silent.write("first word", "").await.unwrap();
        silent.crash();
        tokio::join!(biased; all_see(&world, &nodes, "first word", secs(30)), keep_saving(&world, &nodes[1], 10, secs(3)));
    });
}

#[test]
fn the_admin_of_a_crowd_leaves_relaying_to_others() {
    simulate(1, async |world| {
        let (cluster, nodes) = idle_space(&world, 4).await;
        let (admin, founder, writers) = (&nodes[0], nodes[0].space(), &nodes[1..]);
        writers.iter().for_each(|node| node.machine().pause());
        join_all((0..150).map(|number| {
            cranny_sim::envelope::ask_to_join(&world, &founder, 100 + number, Writer)
        }))
        .await;
        until(&cluster, "all are in", || founder.devices().len() > 154).await;
        keep_saving(&world, admin, 30, secs(1)).await;
        assert!(founder.is_relaying());
        writers.iter().for_each(|node| node.machine().resume());
        for writer in writers.iter().cycle().take(80) {
            keep_saving(&world, writer, 1, secs(1)).await;
        }
        assert_eq!((founder.is_relaying(), relays(writers).count()), (false, 2));
    });
}
