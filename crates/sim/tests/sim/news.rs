//! The bell and the relays: nothing that happens to them makes a saved write late.

use std::{slice, time::Duration};

use cranny_engine::{InviteTerms, Stage};
use cranny_format::{
    DocPath, Hash, Signed,
    code::Invite,
    document::Version,
    enrolment::Role,
    keys::{DeviceKeys, Secret},
    manifest::{Fact, LogEntry},
    names::EpochKey,
    news::{Board, Bulletin, DIGEST_SLOTS, Digest, LANES},
};
use cranny_sim::{
    Action, Cluster, Node, Setup, StoreProfile, Verb, World,
    envelope::{Conditions, Weather, longest_wait},
    simulate,
};
use futures::future::join_all;
use rand::{SeedableRng, rngs::StdRng};

use crate::script::{named, secs, stay_attentive};

/// Devices in a space that reads its logs directly, and in one that uses relays.
const SIZES: [usize; 2] = [5, 24];
const PROMISE: Duration = secs(30);

/// Stores whose slowest answers take five times as long as their usual ones.
fn uneven_stores(latency: Duration, staleness: Duration) -> StoreProfile {
    StoreProfile { latency, latency_tail: 5 * latency, staleness, ..StoreProfile::default() }
}

/// A space whose devices have all slowed to their idle pace, and its epoch key.
async fn idle_space(world: &World, devices: usize) -> (Cluster, Vec<Node>, EpochKey) {
    let profile = StoreProfile { staleness: secs(3), ..StoreProfile::default() };
    let cluster = Cluster::create(world, Setup { profile, ..Setup::default() }).await;
    let founder = cluster.node(0);
    join_all((1..devices).map(|_| cluster.join(&founder, Role::Writer))).await;
    world.sleep(secs(400)).await;
    let key = founder.steal_keys().unwrap().epoch_keys().next().unwrap().clone();
    (cluster.clone(), cluster.nodes(), key)
}

async fn all_see(world: &World, readers: &[Node], paths: &[&str], within: Duration) {
    let sees = |node: &Node| paths.iter().all(|path| node.entry(path).is_some());
    assert!(world.until(within, || readers.iter().all(sees)).await, "{paths:?} was late");
}

fn relays(nodes: &[Node]) -> Vec<Node> {
    let relays = |node: &&Node| node.try_space().is_some_and(|space| space.status().relaying);
    nodes.iter().filter(relays).cloned().collect()
}

/// A board that claims to be fresh and brings nothing.
fn empty_board(relay: &Node, term: Hash, number: u32) -> Board {
    let digest = Digest { term, number, complete: true, ..Digest::default() };
    let (time, lag) = (relay.space().runtime().wall().as_secs(), Some(secs(1)));
    Board { relay: relay.id(), first: 0, time, lag, rang_ago: None, finished: None, digest }
}

/// Has three writers save once a second each.
async fn keep_busy(world: &World, writers: &[Node], rounds: std::ops::Range<u32>) {
    for round in rounds {
        let paths = [0, 1, 2].map(|index| format!("busy/{index}-{round}"));
        let saves = writers.iter().zip(&paths).map(|(writer, path)| writer.write(path, "news"));
        let (saved, ()) = tokio::join!(biased; join_all(saves), world.sleep(secs(1)));
        assert!(saved.iter().all(Result::is_ok));
    }
}

/// Publishes the same entries in a lane for ever. The lowest term outranks every honest rival, so
/// the lane stays the liar's.
async fn play_relay(world: &World, liar: &Node, key: &EpochKey, lane: u8, entries: Vec<LogEntry>) {
    let mut rng = StdRng::seed_from_u64(21);
    for number in 0.. {
        let mut board = empty_board(liar, Hash::default(), number);
        board.digest.entries.clone_from(&entries);
        let (name, sealed) = (key.board(lane).name, key.board(lane).seal(&board, &mut rng));
        world.stores().iter().for_each(|store| store.poke(name, Some(sealed.clone())));
        world.sleep(secs(1)).await;
    }
}

fn requests_per_device_s(world: &World, since: (usize, Duration), devices: usize) -> f64 {
    let is_control = |exchange: &&cranny_sim::Exchange| {
        exchange.request.traffic == cranny_engine::Traffic::Control
    };
    let count = world.with_log(|log| log[since.0..].iter().filter(is_control).count());
    count as f64 / devices as f64 / (world.now() - since.1).as_secs_f64()
}

fn mark(world: &World) -> (usize, Duration) {
    (world.with_log(<[_]>::len), world.now())
}

#[test]
fn race_20_a_ring_is_overwritten_and_both_writers_die_after_their_puts() {
    for devices in SIZES {
        simulate(20, async |world| {
            let (cluster, nodes, key) = idle_space(&world, devices).await;
            let readers = &nodes[3..];
            readers.iter().chain(&nodes[..1]).for_each(|reader| reader.machine().pause());
            for (writer, path) in [(&nodes[1], "first"), (&nodes[2], "second")] {
                writer.write(path, "news").await.unwrap();
                writer.crash();
            }
            let ring = cluster.store(0).peek(key.bell().name).unwrap();
            let named = key.bell().open::<cranny_format::news::Ring>(ring).unwrap().writer;
            assert_eq!(named, nodes[2].id(), "nothing names the first writer any more");
            readers.iter().for_each(|reader| reader.machine().resume());
            all_see(&world, readers, &["first", "second"], PROMISE).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn race_20_a_ring_that_timed_out_lands_on_top_of_a_later_one() {
    for devices in SIZES {
        simulate(20, async |world| {
            let (cluster, nodes, key) = idle_space(&world, devices).await;
            let bell = key.bell().name;
            let late =
                world.rule(Action::Late, move |put| put.verb == Verb::Put && put.name == bell);
            nodes[1].write("first", "news").await.unwrap_err();
            late.disarm();
            all_see(&world, &nodes, &["first"], PROMISE).await;
            world.sleep(secs(400)).await;

            let readers = &nodes[3..];
            readers.iter().for_each(|reader| reader.machine().pause());
            nodes[2].write("second", "news").await.unwrap();
            nodes[..3].iter().for_each(Node::crash);
            late.release();
            world.sleep(secs(4)).await;
            readers.iter().for_each(|reader| reader.machine().resume());
            all_see(&world, readers, &["second"], PROMISE - secs(4)).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn race_21_every_relay_dies_at_peak_load() {
    for seed in 0..4 {
        simulate(seed, async |world| {
            let (cluster, mut nodes, _) = idle_space(&world, SIZES[1]).await;
            keep_busy(&world, &nodes[1..4], 0..40).await;
            let dead = relays(&nodes);
            assert!(dead.len() >= 2);
            dead.iter().for_each(Node::crash);
            nodes.retain(|node| dead.iter().all(|dead| dead.id() != node.id()));
            let (last, others) = nodes.split_last().unwrap();
            last.write("from a quiet device", "news").await.unwrap();
            last.crash();
            let seen = all_see(&world, others, &["from a quiet device"], PROMISE);
            tokio::join!(biased; seen, keep_busy(&world, &others[..3], 40..80));
            assert_eq!(relays(others).len(), 2, "the takeover settles on one relay a lane");
            cluster.settle().await;
        });
    }
}

#[test]
fn race_21_a_relay_keeps_publishing_and_omits_every_writer() {
    for lane in [0, 1] {
        simulate(21, async |world| {
            let (cluster, nodes, key) = idle_space(&world, SIZES[1]).await;
            let lie = play_relay(&world, &nodes[0], &key, lane, Vec::new());
            let work = async {
                keep_busy(&world, &nodes[1..4], 0..30).await;
                assert_eq!(relays(&nodes).len(), 1, "only the other lane has a real relay");
                nodes[5].write("omitted", "news").await.unwrap();
                all_see(&world, &nodes, &["omitted"], PROMISE).await;
            };
            tokio::select! { biased; () = work => {}, () = lie => {} }
            cluster.settle().await;
        });
    }
}

/// Readers take their entries from one lane only, so half of them hear nothing but this relay.
#[test]
fn a_relay_whose_bulletins_come_on_time_and_omit_every_writer_hides_nothing() {
    simulate(21, async |world| {
        let (cluster, nodes, key) = idle_space(&world, SIZES[1]).await;
        let lie = async {
            let (mut rng, pause) = (StdRng::seed_from_u64(21), Duration::from_millis(1_500));
            for number in 0.. {
                let board = empty_board(&nodes[0], Hash::default(), number);
                let (time, digest) = (nodes[0].space().runtime().wall(), board.digest.clone());
                let bulletin =
                    Bulletin { time, next_in: Some(pause), lag: board.lag, rang_ago: None, digest };
                let (place, slot) = (key.board(0), key.digest(0, number % DIGEST_SLOTS));
                for store in world.stores() {
                    store.poke(place.name, Some(place.seal(&board, &mut rng)));
                    store.poke(slot.name, Some(slot.seal(&bulletin, &mut rng)));
                }
                world.sleep(pause).await;
            }
        };
        let work = async {
            keep_busy(&world, &nodes[1..4], 0..30).await;
            let slots =
                named(Vec::from_iter((0..DIGEST_SLOTS).map(|slot| key.digest(0, slot).name)));
            let fooled = world.rule(Action::Watch, slots);
            nodes[5].write("omitted", "news").await.unwrap();
            all_see(&world, &nodes, &["omitted"], PROMISE).await;
            assert!(fooled.caught().len() > 10, "some devices follow the liar");
        };
        tokio::select! { biased; () = work => {}, () = lie => {} }
        cluster.settle().await;
    });
}

/// The waits of every reader for a minute's saves by three writers, shortest first, and the requests a
/// second of the least busy half of the devices.
async fn waits_and_cost(world: &World, nodes: &[Node]) -> (Vec<Duration>, f64) {
    stay_attentive(world, nodes);
    keep_busy(world, &nodes[1..4], 0..40).await;
    let since = mark(world);
    let waits = (0..60).map(async |round| {
        world.sleep(Duration::from_millis(1_030) * round).await;
        let (path, began) = (&format!("timed/{round}"), world.now());
        nodes[1 + round as usize % 3].write(path, "news").await.unwrap();
        let sees = nodes[4..].iter().map(async |reader| {
            while reader.entry(path).is_none() {
                world.sleep(Duration::from_millis(100)).await;
            }
            world.now() - began
        });
        join_all(sees).await
    });
    let mut waits = join_all(waits).await.concat();
    let sent = |node: &Node| {
        let from = node.machine().id();
        world.with_log(|log| log[since.0..].iter().filter(|it| it.request.from == from).count())
    };
    let mut counts = Vec::from_iter(nodes.iter().map(sent));
    waits.sort();
    counts.sort();
    (waits, counts[counts.len() / 2] as f64 / (world.now() - since.1).as_secs_f64())
}

#[test]
fn a_busy_large_space_delivers_within_seconds_for_four_requests_a_second() {
    simulate(1, async |world| {
        let (_cluster, nodes, _) = idle_space(&world, SIZES[1]).await;
        let (waits, cost) = waits_and_cost(&world, &nodes).await;
        let [median, p99] = [50, 99].map(|share| waits[waits.len() * share / 100]);
        assert!(median < Duration::from_millis(3_500) && p99 < secs(8), "{median:?}, {p99:?}");
        assert!(cost < 4.0, "{cost:.1} requests a second");
    });
}

#[test]
fn clocks_that_are_hours_apart_cost_a_large_space_little_time() {
    simulate(1, async |world| {
        let (_cluster, nodes, _) = idle_space(&world, SIZES[1]).await;
        let skews = [-7200, 3600, -2, 1, 0].into_iter().cycle();
        nodes.iter().zip(skews).for_each(|(node, seconds)| node.skew_clock(seconds));
        let (waits, cost) = waits_and_cost(&world, &nodes).await;
        assert!(waits.last() < Some(&secs(15)) && cost < 6.0, "{:?}, {cost:.1}", waits.last());
    });
}

#[test]
fn the_death_of_every_relay_holds_a_busy_space_up_for_twelve_seconds_at_most() {
    for seed in 0..4 {
        simulate(seed, async |world| {
            let (_cluster, mut nodes, _) = idle_space(&world, SIZES[1]).await;
            stay_attentive(&world, &nodes);
            keep_busy(&world, &nodes[1..4], 0..40).await;
            let dead = relays(&nodes);
            dead.iter().for_each(Node::crash);
            nodes.retain(|node| dead.iter().all(|dead| dead.id() != node.id()));
            nodes[0].write("news", "").await.unwrap();
            all_see(&world, &nodes, &["news"], secs(12)).await;
        });
    }
}

#[test]
fn a_forged_entry_in_a_digest_is_refused_and_displaces_nothing() {
    simulate(21, async |world| {
        let (cluster, nodes, key) = idle_space(&world, SIZES[1]).await;
        let (writer, readers) = (&nodes[1], &nodes[2..]);
        readers.iter().chain(&nodes[..1]).for_each(|node| node.machine().pause());
        writer.write("genuine", "news").await.unwrap();
        writer.crash();
        world.sleep(secs(4)).await;

        let places = (0..).map(|position| key.log(writer.id(), position));
        let stored = places.map_while(|place| place.open(cluster.store(0).peek(place.name)?).ok());
        let genuine: Vec<LogEntry> = stored.collect();
        let forger = DeviceKeys::new(Secret::random(&mut StdRng::seed_from_u64(21)));
        let forge = |entry: &LogEntry| {
            let mut manifest = entry.manifest.unverified().unwrap();
            for fact in &mut manifest.facts {
                if let Fact::Version(Version { node: Some(node), .. }) = fact {
                    node.path = DocPath::new("forged").unwrap();
                }
            }
            let manifest = Signed::new(&manifest, nodes[0].space().id(), &forger);
            LogEntry { manifest, carried: Vec::new() }
        };
        let entries: Vec<_> = genuine.iter().map(forge).chain(genuine.clone()).collect();
        // With the log out of reach, the genuine entries can come only from the same digest.
        let first = key.log(writer.id(), 0).name;
        let hidden = world.rule(Action::Hold, move |request| request.name == first);
        let read = async {
            // A reader that woke to no board would become a relay, and wait for the hidden log.
            world.sleep(secs(4)).await;
            readers.iter().chain(&nodes[..1]).for_each(|node| node.machine().resume());
            all_see(&world, readers, &["genuine"], PROMISE).await;
        };
        // So would one that found the other lane vacant.
        let lie =
            join_all([0, 1].map(|lane| play_relay(&world, &nodes[0], &key, lane, entries.clone())));
        tokio::select! { biased; () = read => {}, _ = lie => {} }
        hidden.release();
        assert!(readers.iter().all(|reader| reader.entry("forged").is_none()));
        cluster.settle().await;
    });
}

#[test]
fn one_device_left_online_in_a_large_space_reads_the_logs_itself() {
    simulate(1, async |world| {
        let (cluster, nodes, _) = idle_space(&world, SIZES[1]).await;
        nodes[2..].iter().for_each(Node::crash);
        nodes[1].write("last words", "news").await.unwrap();
        nodes[1].crash();
        all_see(&world, &nodes[..1], &["last words"], PROMISE).await;
        cluster.settle().await;
    });
}

#[test]
fn an_idle_device_costs_under_32_cents_a_month_at_either_size() {
    for devices in SIZES {
        simulate(1, async |world| {
            let (_cluster, nodes, _) = idle_space(&world, devices).await;
            nodes[1].write("then silence", "news").await.unwrap();
            world.sleep(secs(400)).await;
            let (from, _) = mark(&world);
            world.sleep(secs(2 * 3600)).await;
            let dollars = |verb| if verb == Verb::Get { 0.4e-6 } else { 5e-6 };
            let bill: f64 =
                world.with_log(|log| log[from..].iter().map(|it| dollars(it.request.verb)).sum());
            let monthly = bill * 12.0 * 30.5 / devices as f64;
            assert!(monthly < 0.32, "${monthly:.3} a month in a space of {devices}");
        });
    }
}

#[test]
fn requests_per_device_do_not_grow_with_a_busy_space() {
    let [small, large] = [24, 96].map(|devices| {
        simulate(1, async |world| {
            let (_cluster, nodes, _) = idle_space(&world, devices).await;
            keep_busy(&world, &nodes[1..4], 0..30).await;
            let since = mark(&world);
            keep_busy(&world, &nodes[1..4], 30..60).await;
            requests_per_device_s(&world, since, devices)
        })
    });
    assert!(large <= small && large < 5.0, "{small:.2} at 24 devices and {large:.2} at 96");
}

#[test]
fn a_revocation_in_a_relayed_space_leaves_no_board_or_digest() {
    simulate(1, async |world| {
        let (cluster, nodes, key) = idle_space(&world, SIZES[1]).await;
        keep_busy(&world, &nodes[1..4], 0..30).await;
        let lost = relays(&nodes[4..]).pop().unwrap_or(nodes[4].clone());
        assert!(cluster.store(0).peek(key.board(0).name).is_some());
        nodes[0].revoke(&lost).await.unwrap();
        tokio::join!(biased; nodes[0].reach(&lost, Stage::Done), keep_busy(&world, &nodes[1..4], 30..60));
        let digests = (0..cranny_format::news::DIGEST_SLOTS)
            .flat_map(|slot| [key.digest(0, slot), key.digest(1, slot)]);
        for place in digests.chain([key.board(0), key.board(1), key.bell()]) {
            assert!(world.stores().iter().all(|store| !store.may_serve(place.name)));
        }
        cluster.settle().await;
    });
}

/// Rival relays overwrite each other's first digests, which a late waker then cannot read.
#[test]
fn a_device_that_wakes_to_a_lost_digest_is_still_in_time() {
    let profile = uneven_stores(Duration::from_millis(60), secs(3));
    let wait = longest_wait(0, Conditions { devices: 30, profile, weather: Weather::Quiet });
    assert!(wait.is_some_and(|wait| wait <= PROMISE), "{wait:?}");
}

/// A joiner that is served its new shares once may be told that they are absent a moment later.
#[test]
fn a_joiner_on_very_stale_stores_does_not_take_its_pickup_for_lost() {
    let profile = uneven_stores(Duration::from_millis(1500), secs(25));
    for seed in 0..2 {
        assert!(
            longest_wait(seed, Conditions { devices: 5, profile, weather: Weather::Busy })
                .is_some()
        );
    }
}

#[test]
fn stores_that_keep_different_dead_boards_do_not_keep_a_lane_alive() {
    simulate(22, async |world| {
        let (cluster, mut nodes, key) = idle_space(&world, SIZES[1]).await;
        keep_busy(&world, &nodes[1..4], 0..30).await;
        relays(&nodes).iter().for_each(Node::crash);
        nodes.retain(|node| node.machine().is_running());
        world.sleep(secs(1)).await;
        let mut rng = StdRng::seed_from_u64(22);
        for (store, lane) in (0..3).flat_map(|store| [(store, 0), (store, 1)]) {
            let (board, place) =
                (empty_board(&nodes[0], Hash::random(&mut rng), 0), key.board(lane));
            cluster.store(store).poke(place.name, Some(place.seal(&board, &mut rng)));
        }
        nodes[0].write("late", "news").await.unwrap();
        all_see(&world, &nodes, &["late"], PROMISE).await;
    });
}

/// A long lease makes a device patient with silent relays, which once kept it in an old epoch.
#[test]
fn a_device_with_a_long_lease_follows_the_relays_into_a_new_epoch() {
    simulate(1, async |world| {
        let profile = StoreProfile { staleness: secs(3), ..StoreProfile::default() };
        let cluster = Cluster::create(&world, Setup { profile, ..Setup::default() }).await;
        let founder = cluster.node(0);
        // In a smaller space such a device would read the logs itself.
        let nodes = join_all((0..130).map(|_| cluster.join(&founder, Role::Writer))).await;
        let terms = InviteTerms { role: Role::Writer, mine: false, valid_for: secs(3600) };
        let invite = founder.space().invite(terms).unwrap();
        let patient = cluster.accept(Invite { lease: secs(20), ..invite });
        patient.opened().await.unwrap();
        keep_busy(&world, &nodes[..3], 0..20).await;

        founder.space().set_role(nodes[9].id(), Role::ReadOnly).unwrap();
        keep_busy(&world, &nodes[..3], 20..28).await;
        all_see(&world, &[patient], &["busy/0-27"], PROMISE).await;
    });
}

#[test]
fn a_joiner_that_dead_relays_left_short_reads_the_logs_itself() {
    simulate(23, async |world| {
        let (cluster, nodes, key) = idle_space(&world, SIZES[1]).await;
        nodes[1].write("plan", "news").await.unwrap();
        all_see(&world, &nodes[..1], &["plan"], PROMISE).await;
        let joiner = cluster.begin_join(&nodes[0], Role::Writer, false).await.unwrap();
        let (from, boards) = (joiner.machine().id(), [0, 1].map(|lane| key.board(lane)));
        let names = boards.each_ref().map(|board| board.name);
        let blind = world.rule(Action::Hold, move |it| it.from == from && names.contains(&it.name));
        joiner.opened().await.unwrap();
        let board = empty_board(&nodes[0], Hash::default(), 0);
        nodes.iter().for_each(Node::crash);
        world.sleep(secs(1)).await;
        let mut rng = StdRng::seed_from_u64(23);
        for (store, place) in
            world.stores().iter().flat_map(|it| boards.iter().map(move |b| (it, b)))
        {
            store.poke(place.name, Some(place.seal(&board, &mut rng)));
        }
        world.sleep(secs(3)).await;
        blind.release();
        all_see(&world, &[joiner], &["plan"], PROMISE).await;
    });
}

#[test]
fn a_quiet_writers_news_does_not_wait_for_the_busiest_logs() {
    let waits = [1, 2, 3].map(|seed| {
        simulate(seed, async |world| {
            let profile = uneven_stores(Duration::from_millis(500), secs(3));
            let cluster = Cluster::create(&world, Setup { profile, ..Setup::default() }).await;
            let founder = cluster.node(0);
            let nodes = join_all((1..SIZES[1]).map(|_| cluster.join(&founder, Role::Writer))).await;
            cluster.settle().await;
            let (busy, quiet) = nodes.split_at(3);
            let hammers = busy.iter().cycle().zip(0..9).map(async |(writer, lane)| {
                for round in 0.. {
                    writer.write(&format!("busy/{lane}/{round}"), "").await.unwrap();
                }
            });
            let waits = quiet[1..].iter().zip(0..).map(async |(writer, turn)| {
                world.sleep(secs(30) + secs(3) * turn).await;
                if turn % 7 == 3 {
                    let role = if turn % 2 == 0 { Role::Writer } else { Role::ReadOnly };
                    founder.space().set_role(quiet[0].id(), role).unwrap();
                }
                let path = format!("quiet/{turn}");
                writer.write(&path, "").await.unwrap();
                let saved = world.now();
                all_see(&world, &nodes, &[&path], PROMISE).await;
                world.now() - saved
            });
            tokio::select! {
                biased;
                waits = join_all(waits) => waits,
                _ = join_all(hammers) => unreachable!("the busy writers go on for ever"),
            }
        })
    });
    let waits = waits.concat();
    let mean = waits.iter().sum::<Duration>() / waits.len() as u32;
    assert!(mean < PROMISE / 2, "{mean:.1?} is the mean of {waits:.0?}");
}

#[test]
fn a_missed_digest_is_not_awaited_from_a_home_store_that_has_gone_silent() {
    simulate(1, async |world| {
        let (_cluster, nodes, key) = idle_space(&world, SIZES[1]).await;
        keep_busy(&world, &nodes[..3], 0..20).await;
        let reader = nodes[3..].iter().find(|node| !node.space().status().relaying).unwrap();
        let from = reader.machine().id();
        let slots = (0..LANES).flat_map(|lane| (0..DIGEST_SLOTS).map(move |slot| (lane, slot)));
        let is_digest = named(slots.map(move |(lane, slot)| key.digest(lane, slot).name));
        let silent =
            world.rule(Action::Hold, move |it| (it.from, it.store) == (from, 2) && is_digest(it));
        // Each pause makes it miss digests, and makes it more patient at the next.
        for round in 1..10 {
            reader.machine().pause();
            keep_busy(&world, &nodes[..3], 20 * round..20 * round + 15).await;
            reader.machine().resume();
            let news = format!("busy/0-{}", 20 * round);
            all_see(&world, slice::from_ref(reader), &[&news], secs(3)).await;
        }
        assert!(!silent.caught().is_empty());
    });
}
