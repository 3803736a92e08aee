//! News among over 150 devices: what it costs the stores, and that mirrors and liars delay nothing.

use std::{collections::BTreeSet, slice};

use cranny_engine::{Event, Stage, Traffic};
use cranny_format::{
    Name,
    enrolment::Role::Writer,
    envelope::Place,
    epoch::{StoreSpec, StoreState},
    names::EpochKey,
    news::{Board, Bulletin, DIGEST_SLOTS, Digest, ROUND_UP_SLOTS, VOLUME_SLOTS},
};
use cranny_sim::{Action, Cluster, Exchange, Node, Setup, Verb, World, simulate};
use futures::future::join_all;
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    attention::{all_see, bystanders, keep_saving, relays},
    script::*,
};

const HOMES: usize = 3;

/// An admin and twelve writers, among enough absent devices to make a crowd.
async fn crowd(world: &World) -> (Cluster, Vec<Node>) {
    crowd_on(world, HOMES).await
}

async fn crowd_on(world: &World, stores: usize) -> (Cluster, Vec<Node>) {
    let cluster = Cluster::create(world, Setup { stores, ..setup() }).await;
    let admin = cluster.node(0);
    join_all((0..12).map(|_| cluster.join(&admin, Writer))).await;
    world.sleep(secs(400)).await;
    let (nodes, founder) = (cluster.nodes(), admin.space());
    let join =
        |number: usize| cranny_sim::envelope::ask_to_join(world, &founder, 100 + number, Writer);
    join_all((0..150).map(join)).await;
    until(&cluster, "all are in", || founder.devices().len() > 162).await;
    keep_busy(world, &nodes, 100).await;
    (cluster, nodes)
}

/// Has the first four writers each save once a second.
async fn keep_busy(world: &World, nodes: &[Node], seconds: u32) {
    join_all(nodes[1..5].iter().map(|it| keep_saving(world, it, seconds, secs(1)))).await;
}

fn bulletins(key: &EpochKey, lane: u8) -> impl Iterator<Item = Name> {
    (0..DIGEST_SLOTS).map(move |slot| key.digest(lane, slot).name)
}

/// The names of a lane's bulletins and round-ups, and of the volumes.
fn slots(key: &EpochKey, lane: u8) -> BTreeSet<Name> {
    let round_ups = (0..ROUND_UP_SLOTS).map(|slot| key.round_up(lane, slot).name);
    let volumes = (0..VOLUME_SLOTS).map(|slot| key.volume(slot).name);
    bulletins(key, lane).chain(round_ups).chain(volumes).collect()
}

/// What the stores acted on during `work`.
async fn log_during(world: &World, work: impl Future<Output = ()>) -> Vec<Exchange> {
    let first = world.with_log(<[_]>::len);
    work.await;
    world.with_log(|log| log[first..].to_vec())
}

fn gets_by<'a>(log: &'a [Exchange], node: &Node) -> impl Iterator<Item = &'a Exchange> + use<'a> {
    let from = node.machine().id();
    log.iter().filter(move |it| it.request.verb == Verb::Get && it.request.from == from)
}

fn bytes<'a>(exchanges: impl Iterator<Item = &'a Exchange>) -> usize {
    exchanges.filter_map(|it| it.size).sum()
}

/// Boards once repeated the entries, and were most of a crowd's traffic.
#[test]
fn a_reader_downloads_each_entry_about_once_and_little_of_that_from_the_homes() {
    simulate(1, async |world| {
        let (_cluster, nodes) = crowd_on(&world, 6).await;
        let readers = bystanders(&nodes);
        stay_attentive(&world, &readers[..1]);
        let hurry = |it| keep_saving(&world, it, 100, secs(1) / 4);
        let work = async { drop(join_all(nodes[1..5].iter().map(hurry)).await) };
        let log = log_during(&world, work).await;
        let is_bulletin = named(Vec::from_iter(bulletins(&epoch_key(&nodes[0]), 0)));
        let is_first_copy = |it: &&Exchange| it.request.verb == Verb::Put && it.request.store == 0;
        let news = bytes(log.iter().filter(is_first_copy).filter(|it| is_bulletin(&it.request)));
        for reader in &readers {
            // The attentive one renews its lease all the time, which has nothing to do with the entries.
            let is_attentive = reader.id() == readers[0].id();
            let counts = |it: &&Exchange| !is_attentive || it.request.traffic != Traffic::Lease;
            let gets = || gets_by(&log, reader).filter(counts);
            let (all, from_homes) =
                (bytes(gets()), bytes(gets().filter(|it| it.request.store < HOMES)));
            assert!(all < news * 3 / 2 && from_homes < news / 3, "{all}, {from_homes} of {news}");
        }
    });
}

/// Readers that fell behind once stopped resting, and their requests kept a whole crowd behind.
#[test]
fn a_starved_reader_costs_no_more_than_one_that_keeps_up() {
    simulate(1, async |world| {
        let (_cluster, nodes) = crowd(&world).await;
        let [reader, others @ ..] = &bystanders(&nodes)[..] else { panic!("most are at rest") };
        // Both begin and end with the same entries.
        let catch_up = async |path| {
            nodes[1].write(path, "").await.unwrap();
            all_see(&world, &nodes, path, secs(30)).await;
        };
        catch_up("first").await;
        // Whatever it accepts takes it eight seconds.
        let starve = async {
            let mut events = reader.space().subscribe();
            while let Some(event) = events.recv().await {
                if matches!(event, Event::Accepted { .. }) {
                    reader.machine().pause();
                    world.sleep(secs(8)).await;
                    events = reader.space().subscribe();
                    reader.machine().resume();
                }
            }
        };
        let story = async {
            tokio::select! { biased; () = keep_busy(&world, &nodes, 90) => {}, () = starve => {} }
            reader.machine().pause();
            keep_busy(&world, &nodes, 45).await;
            reader.machine().resume();
            nodes[1].write("latest", "").await.unwrap();
            let sees = all_see(&world, slice::from_ref(reader), "latest", secs(30));
            tokio::join!(biased; sees, keep_busy(&world, &nodes, 25));
            catch_up("last").await;
        };
        let log = log_during(&world, story).await;
        let cost = |node| (gets_by(&log, node).count(), bytes(gets_by(&log, node)));
        // Those that keep up differ by chance, as answers are stale or not.
        let most = |all: (usize, usize), one: (usize, usize)| (all.0.max(one.0), all.1.max(one.1));
        let (starved, usual) = (cost(reader), others.iter().map(cost).fold((0, 0), most));
        assert!(starved.0 <= usual.0 && starved.1 <= usual.1, "{starved:?} against {usual:?}");
    });
}

#[test]
fn a_reader_that_wakes_after_five_busy_minutes_catches_up_without_the_logs() {
    simulate(1, async |world| {
        let (_cluster, nodes) = crowd_on(&world, 6).await;
        let reader = bystanders(&nodes).remove(0);
        reader.machine().pause();
        keep_busy(&world, &nodes, 150).await;
        nodes[1].write("missed", "").await.unwrap();
        keep_busy(&world, &nodes, 150).await;
        reader.machine().resume();
        let sees = all_see(&world, slice::from_ref(&reader), "missed", secs(10));
        let wake = async { tokio::join!(biased; sees, keep_busy(&world, &nodes, 10)).0 };
        let gets = gets_by(&log_during(&world, wake).await, &reader).count();
        assert!(gets < 150, "{gets} gets for 1,200 entries");
    });
}

/// The relays that it slept through are gone, and their round-ups with them.
#[test]
fn a_reader_that_wakes_after_a_change_of_relays_catches_up_without_the_logs() {
    simulate(1, async |world| {
        let (_cluster, nodes) = crowd_on(&world, 6).await;
        let reader = bystanders(&nodes).remove(0);
        reader.machine().pause();
        nodes[1].write("missed", "").await.unwrap();
        keep_busy(&world, &nodes, 300).await;
        for relay in Vec::from_iter(relays(&nodes)) {
            relay.crash();
            relay.start();
            relay.opened().await.unwrap();
        }
        keep_busy(&world, &nodes, 120).await;
        reader.machine().resume();
        let sees = all_see(&world, slice::from_ref(&reader), "missed", secs(10));
        let wake = async { tokio::join!(biased; sees, keep_busy(&world, &nodes, 10)).0 };
        let gets = gets_by(&log_during(&world, wake).await, &reader).count();
        assert!(gets < 200, "{gets} gets for 1,700 entries");
    });
}

/// Joiners once took two copies of every enrolment from the homes, which gave out at 8,500 devices.
#[test]
fn a_joiner_takes_the_enrolments_from_a_mirror() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd_on(&world, 6).await;
        // It must then find a closing, and the enrolments that follow that in the same log.
        let lost = bystanders(&nodes).remove(0);
        tokio::join!(biased; revoke(&nodes[0], &lost), keep_busy(&world, &nodes, 40));
        let founder = nodes[0].space();
        let join =
            |it: usize| cranny_sim::envelope::ask_to_join(&world, &founder, 300 + it, Writer);
        join_all((0..100).map(join)).await;
        keep_busy(&world, &nodes, 160).await;
        let first = world.with_log(<[_]>::len);
        let join = async {
            let joiner = cluster.join(&nodes[0], Writer).await;
            until(&cluster, "it has caught up", || joiner.space().is_caught_up()).await;
            joiner
        };
        let joiner = tokio::join!(biased; join, keep_busy(&world, &nodes, 30)).0;
        let log = world.with_log(|log| log[first..].to_vec());
        let is_sponsors = named(log_of(&nodes[0]));
        let from_log = bytes(gets_by(&log, &joiner).filter(|it| is_sponsors(&it.request)));
        assert!(joiner.space().devices().len() > 262 && from_log < 20_000, "{from_log} bytes");
    });
}

#[test]
fn a_save_just_after_a_start_reads_every_log_only_if_no_relay_is_at_work() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd_on(&world, 6).await;
        let (key, writer) = (epoch_key(&nodes[0]), bystanders(&nodes).remove(0));
        let save_at_start = async |path| {
            writer.crash();
            let is_board = named([key.board(0).name, key.board(1).name]);
            let boards = on(&cluster, Action::Hold, (&writer, Verb::Get), is_board);
            writer.start();
            writer.opened().await.unwrap();
            let began = world.now();
            let delay = async {
                world.sleep(secs(5)).await;
                boards.release();
            };
            tokio::join!(biased; writer.write(path, ""), delay).0.unwrap();
            assert!(world.now() < began + secs(12), "{path} took {:?}", world.now() - began);
        };
        let story = log_during(&world, save_at_start("first"));
        let log = tokio::join!(biased; story, keep_busy(&world, &nodes, 15)).0;
        let gets = gets_by(&log, &writer).count();
        assert!(gets < 163, "{gets} gets");
        nodes.iter().for_each(Node::crash);
        world.sleep(secs(30)).await;
        save_at_start("second").await;
    });
}

#[test]
fn a_revocation_just_after_a_start_waits_for_no_relay() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd(&world).await;
        let (admin, lost) = (&nodes[0], relays(&nodes).next().unwrap());
        let key = epoch_key(admin);
        admin.crash();
        let is_board = named([key.board(0).name, key.board(1).name]);
        let boards = on(&cluster, Action::Defer, (admin, Verb::Get), is_board);
        admin.start();
        let (space, began) = (admin.opened().await.unwrap(), world.now());
        space.revoke(&[lost.id()], None).unwrap();
        admin.reach(lost, Stage::CutOff).await;
        assert!(world.now() < began + secs(15), "{:?}", world.now() - began);
        boards.release();
    });
}

#[test]
fn a_reader_that_must_read_the_logs_takes_one_copy_of_most_entries_and_no_unsaved_last_one() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd(&world).await;
        let (key, reader) = (epoch_key(&nodes[0]), bystanders(&nodes).remove(0));
        let writer = bystanders(&nodes).remove(1);
        reader.machine().pause();
        keep_saving(&world, &writer, 40, secs(1)).await;
        writer.write("missed", "").await.unwrap();
        keep_busy(&world, &nodes, 40).await;
        writer.write("last", "").await.unwrap();
        keep_busy(&world, &nodes, 40).await;
        let (names, end) = (log_of(&writer), log_end(&cluster, &writer));
        writer.machine().pause();
        for home in 1..HOMES {
            cluster.store(home).poke(names[end - 1], None);
            cluster.store(home).age(names[end - 1]);
        }
        let is_hint = named(&slots(&key, 0) | &slots(&key, 1));
        on(&cluster, Action::Lie(cranny_sim::Lie::Absent), (&reader, Verb::Get), is_hint);
        reader.machine().resume();
        let sees =
            log_during(&world, all_see(&world, slice::from_ref(&reader), "missed", secs(30)));
        let log = tokio::join!(biased; sees, keep_busy(&world, &nodes, 30)).0;
        let is_writers = named(names.clone());
        let found =
            gets_by(&log, &reader).filter(|it| is_writers(&it.request) && it.size.is_some());
        let (found, copies) = (found.count(), world.stores());
        assert!((end - 1..end * 4 / 3).contains(&found), "{found} copies of {end} entries");
        let copies = copies.iter().filter(|it| it.peek(names[end - 1]).is_some()).count();
        assert!(reader.entry("last").is_none() || copies >= 2);
    });
}

#[test]
fn boards_come_from_the_mirrors_and_an_old_one_there_unseats_no_relay() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd_on(&world, 6).await;
        let (key, reader) = (epoch_key(&nodes[0]), bystanders(&nodes).remove(0));
        let is_board = || named([key.board(0).name, key.board(1).name]);
        let (log, is_read) = (log_during(&world, keep_busy(&world, &nodes, 60)).await, is_board());
        let reads = || gets_by(&log, &reader).filter(|it| is_read(&it.request));
        let (all, at_home) =
            (reads().count(), reads().filter(|it| it.request.store < HOMES).count());
        assert!(4 * at_home < all, "{at_home} of {all}");

        let terms = || cluster.rare_paths().get("a device became a relay").copied();
        let (before, is_board) = (terms(), is_board());
        let refusal = Action::Fail(cranny_engine::StoreErrorKind::Full);
        world.rule(refusal, move |it| it.verb == Verb::Put && it.store >= HOMES && is_board(it));
        let story = async {
            for path in ["first", "second", "third", "fourth"] {
                nodes[5].write(path, "").await.unwrap();
                all_see(&world, &nodes, path, secs(30)).await;
            }
        };
        tokio::join!(biased; story, keep_busy(&world, &nodes, 90));
        assert_eq!(terms(), before);
    });
}

/// Each such entry once had every reader go through the admins' logs, which were busy with the ballot.
#[test]
fn a_revoked_devices_last_save_needs_no_admins_log_until_the_keys_have_changed() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd(&world).await;
        let [reader, lost, ..] = &bystanders(&nodes)[..] else { panic!("most are at rest") };
        let (admin, is_losts) = (&nodes[0], named(log_of(lost)));
        let (author, absent) = (lost.machine().id(), Action::Lie(cranny_sim::Lie::Absent));
        let story = async {
            let is_read = move |it: &cranny_sim::Request| it.verb == Verb::Get && it.from != author;
            let hidden = world.rule(absent, move |it| is_read(it) && is_losts(it));
            lost.write("last words", "").await.unwrap();
            let revoke = || admin.space().revoke(&[lost.id()], None).map(drop);
            let (grant, _) = hold_rotation(&cluster, admin, reader, revoke).await;
            stay_attentive(&world, slice::from_ref(reader));
            let knows = || reader.space().devices().iter().any(|it| it.revoked);
            until(&cluster, "the reader knows of the request", knows).await;
            hidden.release();
            let sees = all_see(&world, slice::from_ref(reader), "last words", secs(15));
            let (log, is_admins) = (log_during(&world, sees).await, named(log_of(admin)));
            assert!(!gets_by(&log, reader).any(|it| is_admins(&it.request)));
            grant.release();
        };
        story.await;
    });
}

#[test]
fn a_closing_reaches_readers_without_the_layers_that_they_know() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd_on(&world, 6).await;
        let (admin, mut readers) = (&nodes[0], bystanders(&nodes));
        let reader = readers.remove(0);
        let story = async {
            for lost in &readers[..4] {
                revoke(admin, lost).await;
            }
            let log = log_during(&world, async {
                revoke(admin, &readers[4]).await;
                agree(&cluster, admin, &reader).await;
            });
            let (log, key) = (log.await, epoch_key(admin));
            let is_admins = named(log_of(admin));
            assert!(!gets_by(&log, &reader).any(|it| is_admins(&it.request)));
            let places = (0..DIGEST_SLOTS).map(|slot| key.digest(0, slot));
            let open = |it: Place| it.open::<Bulletin>(cluster.store(0).peek(it.name)?).ok();
            let closings = places.filter_map(open).flat_map(|it| it.digest.closings);
            let manifests = closings.map(|it| it.rest().manifest.unverified().unwrap());
            let layers = Vec::from_iter(manifests.map(|it| it.closing.unwrap().layers.len()));
            assert_eq!(layers, [1]);
        };
        let busy = keep_busy(&world, &nodes, 1000);
        tokio::select! { biased; () = story => {}, () = busy => panic!("it took too long") }
    });
}

/// Every reader would look for that entry until the closing.
#[test]
fn a_relay_does_not_list_what_it_had_queued_under_earlier_keys() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd(&world).await;
        let (admin, lost) = (&nodes[0], bystanders(&nodes).remove(0));
        let relay = relays(&nodes).find(|it| it.id() != admin.id()).unwrap();
        relay.write("saved", "").await.unwrap();
        world.sleep(secs(5)).await;
        let (old, saved) = (epoch(admin), log_end(&cluster, relay) as u64);
        let failure = Action::Fail(cranny_engine::StoreErrorKind::Unreachable);
        on(&cluster, failure, (relay, Verb::Put), named(log_of(relay)));
        assert!(relay.write("queued", "").await.is_err());
        admin.revoke(&lost).await.unwrap();
        until(&cluster, "the keys have changed", || epoch(relay) != old).await;
        let board = |lane| {
            let place = epoch_key(relay).board(lane);
            let board = place.open::<Board>(cluster.store(0).peek(place.name)?).ok();
            board.filter(|it| it.relay == relay.id())
        };
        until(&cluster, "it has put a board", || board(0).or(board(1)).is_some()).await;
        let logs = board(0).or(board(1)).unwrap().digest.logs;
        let (_, lengths) = logs.into_iter().find(|(of, _)| *of == old).unwrap();
        let own = lengths.into_iter().find(|(id, _)| id.0[..4] == relay.id().0[..4]);
        assert_eq!(own.map(|(_, length)| length), Some(saved));
    });
}

#[test]
fn news_is_on_time_when_the_mirrors_are_silent_down_or_emptied() {
    for fault in 0..3 {
        simulate(fault, async |world| {
            let (_cluster, nodes) = crowd_on(&world, 6).await;
            let is_slot = named(slots(&epoch_key(&nodes[0]), 0));
            let action = [
                Action::Hold,
                Action::Fail(cranny_engine::StoreErrorKind::Unreachable),
                Action::Lie(cranny_sim::Lie::Absent),
            ];
            let is_mirrored = move |it: &cranny_sim::Request| it.store >= HOMES && is_slot(it);
            let rule = world.rule(action[fault as usize], is_mirrored);
            let story = async {
                for path in ["first", "second", "third"] {
                    nodes[5].write(path, "").await.unwrap();
                    all_see(&world, &nodes, path, secs(30)).await;
                }
            };
            tokio::select! { biased; () = story => {}, () = keep_busy(&world, &nodes, 200) => {} }
            assert!(rule.caught().iter().any(|it| it.verb == Verb::Get));
        });
    }
}

#[test]
fn done_waits_until_no_mirror_serves_a_bulletin_even_one_that_came_back() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd_on(&world, 6).await;
        let (mut names, mirror) = (slots(&epoch_key(&nodes[0]), 0), cluster.store(4));
        names.extend([0, 1].map(|lane| epoch_key(&nodes[0]).board(lane).name));
        let first_volume = |slot| mirror.peek(epoch_key(&nodes[0]).volume(slot).name);
        assert!((0..VOLUME_SLOTS).any(|slot| first_volume(slot).is_some()));
        let (name, kept) = names.iter().find_map(|it| Some((*it, mirror.peek(*it)?))).unwrap();
        let lost = bystanders(&nodes).remove(0);
        let is_marker = named([epoch_key(&nodes[0]).marker().name]);
        let last_deletions =
            world.rule(Action::Watch, move |it| it.verb == Verb::Delete && is_marker(it));
        nodes[0].revoke(&lost).await.unwrap();
        caught(&cluster, &last_deletions, 1).await;
        assert!(names.iter().all(|name| world.stores().iter().all(|it| it.peek(*name).is_none())));
        mirror.poke(name, Some(kept));
        nodes[0].reach(&lost, Stage::Done).await;
        assert!(!mirror.may_serve(name));
    });
}

/// No later epoch has mirrors, so only the earlier one's stores and its old roster tell where to look.
#[test]
fn done_clears_a_former_mirror_that_goes_back_after_the_crowd_has_left() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd_on(&world, 6).await;
        let (admin, mirror) = (&nodes[0], cluster.store(4));
        let (names, backup) = (slots(&epoch_key(admin), 0), mirror.backup());
        let is_clear = || !names.iter().any(|it| world.stores().iter().any(|at| at.may_serve(*it)));
        assert!(names.iter().any(|name| mirror.peek(*name).is_some()));

        let mut absent = Vec::from_iter(admin.space().devices().iter().map(|it| it.id));
        absent.retain(|id| nodes.iter().all(|node| node.id() != *id));
        let retired = StoreSpec { state: StoreState::Retired, ..cluster.store(5).spec() };
        admin.space().set_store(retired).unwrap();
        admin.space().revoke(&absent, None).unwrap();
        revoke(admin, &nodes[11]).await;
        assert!(is_clear());

        mirror.restore(backup);
        assert!(!is_clear());
        revoke(admin, &nodes[12]).await;
        assert!(is_clear());
    });
}

#[test]
fn short_ids_on_the_boards_lead_to_the_logs_when_every_bulletin_is_lost() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd(&world).await;
        let [reader, lost, ..] = &bystanders(&nodes)[..] else { panic!("most are at rest") };
        tokio::join!(biased; revoke(&nodes[0], lost), keep_busy(&world, &nodes, 40));
        let key = epoch_key(&nodes[0]);
        let board = cluster.store(0).peek(key.board(0).name).unwrap();
        let logs = key.board(0).open::<Board>(board).unwrap().digest.logs;
        let ids = Vec::from_iter(logs.iter().flat_map(|it| it.1.keys()));
        assert!(ids.len() >= 4 && ids.iter().all(|id| id.0[4..] == [0; 12]));
        let is_slot = named(&slots(&key, 0) | &slots(&key, 1));
        world.rule(Action::Lie(cranny_sim::Lie::Absent), is_slot);
        // The boards carry the latest entries for a few seconds.
        reader.machine().pause();
        nodes[12].write("listed", "").await.unwrap();
        keep_busy(&world, &nodes, 12).await;
        reader.machine().resume();
        let sees = all_see(&world, slice::from_ref(reader), "listed", secs(12));
        tokio::join!(biased; sees, keep_busy(&world, &nodes, 12));
    });
}

#[test]
fn a_first_relay_that_omits_every_writer_hides_nothing() {
    simulate(1, async |world| {
        let (_cluster, nodes) = crowd_on(&world, 6).await;
        let (key, mut rng) = (epoch_key(&nodes[0]), StdRng::seed_from_u64(1));
        let lie = async {
            let pause = secs(3) / 2;
            for number in 20.. {
                let digest = Digest { number, complete: true, ..Digest::default() };
                let (time, lag) = (nodes[0].space().runtime().wall(), Some(secs(1)));
                let board = Board {
                    relay: nodes[0].id(),
                    first: 0,
                    time: time.as_secs(),
                    lag,
                    rang_ago: None,
                    finished: None,
                    digest: digest.clone(),
                };
                let bulletin = Bulletin { time, next_in: Some(pause), lag, rang_ago: None, digest };
                let (place, slot) = (key.board(0), key.digest(0, number % DIGEST_SLOTS));
                for store in world.stores() {
                    store.poke(slot.name, Some(slot.seal(&bulletin, &mut rng)));
                }
                for home in &world.stores()[..HOMES] {
                    home.poke(place.name, Some(place.seal(&board, &mut rng)));
                }
                world.sleep(pause).await;
            }
        };
        let story = async {
            for path in ["first", "second", "third", "fourth"] {
                nodes[5].write(path, "").await.unwrap();
                all_see(&world, &nodes, path, secs(30)).await;
            }
            assert_eq!(relays(&nodes).count(), 1, "only the second lane has a real relay");
        };
        let busy = keep_busy(&world, &nodes, 200);
        tokio::select! { biased; () = story => {}, () = busy => {}, () = lie => {} }
    });
}

#[test]
fn a_resting_crowd_replaces_one_dead_relay_or_both_in_time() {
    for (seed, dead) in [(1, 0..1), (2, 1..2), (3, 0..2), (4, 0..2)] {
        simulate(seed, async |world| {
            let (_cluster, nodes) = crowd(&world).await;
            let relays = Vec::from_iter(relays(&nodes).cloned());
            let writer = nodes[1..5].iter().find(|it| !it.space().is_relaying()).unwrap();
            relays[dead.clone()].iter().for_each(Node::crash);
            writer.write("last words", "").await.unwrap();
            let is_awake = |it: &&Node| {
                it.try_space().is_some_and(|space| space.is_attentive() && !space.is_relaying())
            };
            nodes.iter().filter(is_awake).for_each(Node::crash);
            all_see(&world, &nodes, "last words", secs(30)).await;
        });
    }
}

/// Reading a closing's pages once took a third of a crowd's processor time.
#[test]
fn a_reader_that_rests_through_a_closing_needs_none_of_its_pages() {
    simulate(1, async |world| {
        let (cluster, nodes) = crowd(&world).await;
        let reader = bystanders(&nodes).remove(0);
        let lost = bystanders(&nodes).remove(1);
        reader.machine().pause();
        lost.write("last words", "").await.unwrap();
        let pages =
            on(&cluster, Action::Watch, (&reader, Verb::Get), |it| is_content(it) || is_move(it));
        let story = async {
            revoke(&nodes[0], &lost).await;
            reader.machine().resume();
            all_see(&world, std::slice::from_ref(&reader), "last words", secs(5)).await;
            world.sleep(secs(30)).await;
        };
        tokio::join!(biased; story, keep_busy(&world, &nodes, 50));
        assert_eq!(pages.caught().len(), 0);
    });
}
