//! Shards, and the move: its use of local files, its bandwidth limit and its helpers.

mod sizes;

use std::{collections::BTreeSet, io, num::NonZeroU64, sync::Arc};

use cranny_crack::{Reach, crack};
use cranny_engine::{LocalFiles, Source, Stage, Traffic};
use cranny_format::{DocPath, Name, enrolment::Role};
use cranny_sim::{Action, Cluster, Exchange, Node, Setup, Verb, World, simulate};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::script::{
    epoch, epoch_key, is_content, is_move, is_stored, named, on, secs, team, until,
};

const MIB: usize = 1 << 20;
const FILM: &str = "interview.mov";

/// Enough blobs that devices volunteer to help move them.
const NOTES: usize = 300;
/// No control object in these tests is as large.
const NOTE_BYTES: usize = 64 << 10;

fn noise(size: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Large enough for shards, and partly compressible.
fn film() -> Vec<u8> {
    [noise(15 * MIB, 1), b"subtitles ".repeat(200_000), noise(9 * MIB, 2)].concat()
}

/// An admin that has saved the film, and a device to lose.
async fn with_film(world: &World, stores: usize) -> (Cluster, Node, Node) {
    let cluster = Cluster::create(world, Setup { stores, ..Setup::default() }).await;
    let admin = cluster.node(0);
    let lost = cluster.join(&admin, Role::Writer).await;
    admin.write(FILM, film()).await.unwrap();
    world.sleep(secs(30)).await;
    (cluster, admin, lost)
}

/// The exchanges of one kind that carried a piece of a blob.
fn carried(world: &World, verb: Verb, traffic: Traffic) -> Vec<Exchange> {
    let wanted = |it: &&Exchange| {
        (it.request.verb, it.request.traffic) == (verb, traffic) && it.size > Some(NOTE_BYTES)
    };
    world.with_log(|log| log.iter().filter(wanted).copied().collect())
}

fn bytes(exchanges: &[Exchange]) -> usize {
    exchanges.iter().filter_map(|it| it.size).sum()
}

/// A folder that holds one file, under every path.
struct OneFile(Vec<u8>);

impl LocalFiles for OneFile {
    fn has(&self, _: &DocPath, size: u64) -> bool {
        self.0.size() == size
    }

    fn read_at(&self, _: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
}

fn lend(node: &Node, file: Vec<u8>) {
    let files = Arc::new(OneFile(file));
    node.space().use_local_files(move || Some(files.clone()));
}

#[test]
fn shards_take_half_the_room_of_copies() {
    let stored = |stores| {
        simulate(1, async |world| {
            with_film(&world, stores).await;
            bytes(&carried(&world, Verb::Put, Traffic::Content))
        })
    };
    assert_eq!((100.0 * stored(8) as f64 / stored(7) as f64).round(), 50.0);
}

#[test]
fn sharded_file_is_read_with_any_two_stores_out() {
    simulate(2, async |world| {
        let (cluster, admin, _) = with_film(&world, 8).await;
        // The first three are the home stores, of which two must stay.
        for (one, other) in (0..8).flat_map(|one| (3.max(one + 1)..8).map(move |it| (one, it))) {
            [one, other].into_iter().for_each(|store| cluster.store(store).stop());
            assert!(admin.read(FILM).await.unwrap() == film());
            [one, other].into_iter().for_each(|store| cluster.store(store).start());
        }
    });
}

#[test]
fn repair_remakes_lost_and_corrupt_shards() {
    simulate(3, async |world| {
        let (cluster, admin, _) = with_film(&world, 8).await;
        let puts = carried(&world, Verb::Put, Traffic::Content);
        let of_one_blob =
            puts.iter().map(|it| it.request).filter(|it| it.name == puts[0].request.name);
        let sites: Vec<_> = of_one_blob.map(|it| (cluster.store(it.store), it.name)).collect();
        for pair in sites.chunks(2) {
            pair[0].0.poke(pair[0].1, None);
            pair[1].0.corrupt(pair[1].1);
            world.sleep(secs(2)).await;
            let check = admin.call(async |space| space.check(true).await).await.unwrap();
            assert_eq!((check.bad_copies, check.repaired), (2, 2));
        }
        assert_eq!(sites.len(), 6);
        assert!(admin.read(FILM).await.unwrap() == film());
    });
}

#[test]
fn shards_on_stand_ins_are_found_and_then_cleared() {
    simulate(4, async |world| {
        let cluster = Cluster::create(&world, Setup { stores: 8, ..Setup::default() }).await;
        let admin = cluster.node(0);
        let lost = cluster.join(&admin, Role::Writer).await;
        (5..8).for_each(|store| cluster.store(store).stop());
        admin.write(FILM, film()).await.unwrap();
        (5..8).for_each(|store| cluster.store(store).start());
        world.sleep(secs(30)).await;

        let mut loot = lost.steal_keys().unwrap();
        let thief = world.add_machine().boot();
        assert_eq!(crack(&mut loot, &thief, None, Reach::Everything).await.documents.len(), 1);
        admin.revoke(&lost).await.unwrap();
        admin.reach(&lost, Stage::Done).await;
        for put in carried(&world, Verb::Put, Traffic::Content) {
            assert_eq!(cluster.store(put.request.store).peek(put.request.name), None);
        }
        assert!(admin.read(FILM).await.unwrap() == film());
    });
}

#[test]
fn hung_store_holds_up_neither_a_save_nor_a_read() {
    for stores in [5, 8] {
        simulate(5, async |world| {
            let (_, admin, _) = with_film(&world, stores).await;
            let _hung = world.rule(Action::Hold, |request| request.store >= 3 && request.store < 5);
            let start = world.now();
            assert!(admin.read(FILM).await.unwrap() == film());
            admin.write("second.mov", noise(20 * MIB, 3)).await.unwrap();
            assert!(world.now() - start < secs(10), "{:?}", world.now() - start);
        });
    }
}

#[test]
fn move_downloads_only_what_local_files_no_longer_hold() {
    let mut altered = film();
    altered[MIB] ^= 1;
    for (stores, local, downloaded) in [(3, film(), 0), (8, film(), 0), (3, altered, 1)] {
        simulate(6, async |world| {
            let (_, admin, lost) = with_film(&world, stores).await;
            lend(&admin, local);
            admin.revoke(&lost).await.unwrap();
            admin.reach(&lost, Stage::Done).await;
            let puts = carried(&world, Verb::Put, Traffic::Move);
            let new = BTreeSet::from_iter(puts.iter().map(|it| it.request.name));
            let gets = carried(&world, Verb::Get, Traffic::Move).into_iter();
            let (proofs, old): (Vec<_>, Vec<_>) =
                gets.partition(|it| new.contains(&it.request.name));
            assert_eq!(old.len(), downloaded);
            // Each new copy is read before the deletion, and after it.
            let needed = if stores == 8 { 4 } else { 1 };
            assert_eq!(proofs.len(), 2 * needed * new.len());
            assert!(admin.read(FILM).await.unwrap() == film());
        });
    }
}

#[test]
fn stale_answers_do_not_make_a_mover_fetch_the_same_shards_again_and_again() {
    // A copy that is made ahead shows by the time that it is read.
    let adapt = Arc::new(|env: &mut cranny_engine::Env| env.bulk_bytes = 1 << 30);
    crate::script::play(Setup { stores: 8, adapt, ..crate::script::setup() }, async |cluster| {
        let (admin, [lost]) = team(cluster, [Role::Writer]).await;
        admin.write(FILM, noise(47 * MIB, 1)).await.unwrap();
        cluster.world().sleep(secs(10)).await;
        crate::script::revoke(&admin, &lost).await;
        // It reads the old copy, and the new one before and after the deletion.
        let fetched = bytes(&carried(cluster.world(), Verb::Get, Traffic::Move));
        assert!(fetched < 10 * 48 * MIB / 3, "{} MiB", fetched / MIB);
    });
}

#[test]
fn outage_does_not_make_a_move_send_local_files_again_and_again() {
    simulate(7, async |world| {
        let (cluster, admin, lost) = with_film(&world, 8).await;
        lend(&admin, film());
        cluster.store(7).stop();
        admin.revoke(&lost).await.unwrap();
        world.sleep(secs(300)).await;
        assert_eq!(admin.stage(&lost), Some(Stage::CutOff));
        cluster.store(7).start();
        admin.reach(&lost, Stage::Done).await;
        let sent = |traffic| bytes(&carried(&world, Verb::Put, traffic));
        assert_eq!(sent(Traffic::Move), sent(Traffic::Content));
    });
}

#[test]
fn move_keeps_to_its_limit_and_saves_do_not() {
    simulate(8, async |world| {
        let (_, admin, lost) = with_film(&world, 3).await;
        admin.space().limit_moves(NonZeroU64::new(MIB as u64));
        admin.revoke(&lost).await.unwrap();
        assert!(
            world.until(secs(60), || !carried(&world, Verb::Put, Traffic::Move).is_empty()).await
        );
        let start = world.now();
        admin.write("second.mov", noise(20 * MIB, 3)).await.unwrap();
        assert!(world.now() - start < secs(2));
        admin.reach(&lost, Stage::Done).await;

        let moved =
            [Verb::Get, Verb::Put].map(|verb| carried(&world, verb, Traffic::Move)).concat();
        for last in &moved {
            let so_far: Vec<_> = moved.iter().filter(|it| it.at <= last.at).copied().collect();
            // One blob, down once and up three times, may run ahead of the limit.
            let allowed = (last.at - moved[0].at).as_secs() as usize + 1 + 4 * 4;
            assert!(bytes(&so_far) <= allowed * MIB);
        }
    });
}

/// Moves many notes with four helpers. `meddle` is given one of them once the move has begun.
/// Returns how many blobs each helper put, and how many distinct blobs there were.
fn share_a_move(seed: u64, meddle: impl FnOnce(&Node)) -> (Vec<usize>, usize) {
    simulate(seed, async |world| {
        let cluster = Cluster::create(&world, Setup { stores: 1, ..Setup::default() }).await;
        let admin = cluster.node(0);
        for _ in 0..4 {
            cluster.join(&admin, Role::Writer).await;
        }
        for note in 0..NOTES {
            admin.write(&format!("{note}"), noise(NOTE_BYTES, note as u64)).await.unwrap();
        }
        world.sleep(secs(30)).await;
        let (nodes, puts) = (cluster.nodes(), || carried(&world, Verb::Put, Traffic::Move));
        let (lost, helpers) = nodes.split_last().unwrap();
        // The limit makes the move last some seconds.
        let limit = NonZeroU64::new(20 * NOTE_BYTES as u64);
        helpers.iter().for_each(|helper| helper.space().limit_moves(limit));
        admin.revoke(lost).await.unwrap();
        let by =
            |node: &Node| puts().iter().filter(|it| it.request.from == node.machine().id()).count();
        assert!(world.until(secs(60), || by(&helpers[3]) > 0).await);
        meddle(&helpers[3]);
        admin.reach(lost, Stage::Done).await;
        let names: BTreeSet<Name> = puts().iter().map(|it| it.request.name).collect();
        (helpers.iter().map(by).collect(), names.len())
    })
}

#[test]
fn helpers_split_a_move_and_do_nothing_twice() {
    let (shares, blobs) = share_a_move(9, |_| {});
    assert_eq!((shares.iter().sum(), blobs), (NOTES, NOTES));
    assert!(shares.iter().all(|share| *share > NOTES / 8), "{shares:?}");
}

#[test]
fn dead_helper_is_replaced() {
    let (shares, blobs) = share_a_move(9, Node::crash);
    assert_eq!(blobs, NOTES);
    assert!(shares[3] < 10 && shares.iter().sum::<usize>() < NOTES + 10, "{shares:?}");
}

#[test]
fn slow_helper_is_relieved() {
    let crawl = NonZeroU64::new(NOTE_BYTES as u64 / 2);
    for seed in crate::script::seeds(4).map(|it| it + 9) {
        let (shares, blobs) = share_a_move(seed, |helper| helper.space().limit_moves(crawl));
        assert_eq!(blobs, NOTES);
        let puts: usize = shares.iter().sum();
        assert!(shares[3] < NOTES / 12 && puts < NOTES + 10, "seed {seed}: {shares:?}");
    }
}

#[test]
fn an_admin_with_no_helper_copies_large_blobs_during_the_drain_and_only_then() {
    for stores in [1, 3] {
        crate::script::play(Setup { stores, ..crate::script::setup() }, async |cluster| {
            let (admin, [lost]) = crate::script::team(cluster, [Role::Writer]).await;
            let (film, first) = (crate::script::noise(17 * MIB), epoch(&admin));
            let old = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
            admin.write("film", film.clone()).await.unwrap();
            cluster.world().sleep(secs(5)).await;
            old.release();
            admin.revoke(&lost).await.unwrap();
            // The drain ends with a look for this flag.
            let flag = named([epoch_key(&admin).slow_flag().name]);
            let fail = Action::Fail(cranny_engine::StoreErrorKind::Unreachable);
            let drain = on(cluster, fail, (&admin, Verb::Get), flag);
            until(cluster, "a rotation", || epoch(&admin) != first).await;
            cluster.world().sleep(secs(10)).await;
            let copies = || {
                let is_copy = |it: &&Exchange| {
                    it.request.verb == Verb::Put && is_move(&it.request) && it.size > Some(1 << 19)
                };
                cluster.world().with_log(|log| log.iter().filter(is_copy).count())
            };
            assert_eq!(copies(), old.caught().len());
            assert!(old.caught().iter().all(|put| is_stored(cluster, put.name)));
            drain.release();
            admin.reach(&lost, Stage::Done).await;
            assert_eq!(copies(), old.caught().len());
            assert_eq!(admin.read("film").await.unwrap(), film);
        });
    }
}

#[test]
fn one_silent_helper_of_many_does_not_cost_another_staleness_bound() {
    simulate(9, async |world| {
        let mut setup = Setup::default();
        (setup.profile.staleness, setup.profile.stale_chance) = (secs(10), 0.0);
        let cluster = &Cluster::create(&world, setup).await;
        let (admin, [lost, silent, others @ ..]) = team(cluster, [Role::Writer; 10]).await;
        for note in 0..NOTES {
            admin.write(&format!("{note}"), noise(100, note as u64)).await.unwrap();
        }
        world.sleep(secs(30)).await;
        for helper in others.iter().chain([&silent]) {
            helper.write(&helper.to_string(), "awake").await.unwrap();
        }
        let stuck = on(cluster, Action::Hold, (&silent, Verb::Get), is_move);
        admin.revoke(&lost).await.unwrap();
        until(cluster, "the helper begins", || !stuck.caught().is_empty()).await;
        silent.crash();
        let began = world.now();
        admin.reach(&lost, Stage::Done).await;
        assert!(world.now() - began < secs(17), "{:?}", world.now() - began);
    });
}
