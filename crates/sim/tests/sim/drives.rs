//! Stores for content only, which show every change a minute late.

use std::{collections::BTreeSet, time::Duration};

use cranny_engine::{Error, Stage};
use cranny_format::{
    Format, Name,
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Node, Setup, SimStore, StoreProfile, Verb};

use crate::script::{
    PAST_THE_PROMISE, all_stale, caught, noise, on, play, revoke, secs, sees, setup, team, took,
    until,
};

/// Larger than any control object here.
const NOISE_BYTES: usize = 600_000;

/// One bucket, and then one drive.
fn bucket_and_drive() -> Setup {
    Setup { stores: 1, drives: vec![StoreProfile::drive()], ..setup() }
}

/// A large file. Its zeros compress away, so it has a single blob.
fn film() -> Vec<u8> {
    let mut film = noise(NOISE_BYTES);
    film.resize(16 << 20, 0);
    film
}

fn films_on(store: &SimStore) -> BTreeSet<Name> {
    let objects = store.backup().into_iter();
    objects.filter(|(_, bytes)| bytes.len() >= NOISE_BYTES).map(|(name, _)| name).collect()
}

fn requests_to(cluster: &Cluster, store: &SimStore) -> usize {
    let index = store.index();
    cluster.world().with_log(|log| log.iter().filter(|it| it.request.store == index).count())
}

async fn timed(cluster: &Cluster, work: impl Future<Output = ()>) -> Duration {
    let began = cluster.world().now();
    work.await;
    cluster.world().now() - began
}

async fn reads(cluster: &Cluster, node: &Node, path: &str, bytes: &[u8]) {
    sees(cluster, node, path).await;
    assert!(node.read(path).await.unwrap() == bytes);
}

#[test]
fn a_drive_slows_only_the_move() {
    for stores in [1, 3] {
        play(Setup { stores, ..bucket_and_drive() }, async |cluster| {
            let (admin, [lost, reader]) = team(cluster, [Role::Writer; 2]).await;
            lost.write("film", film()).await.unwrap();
            reads(cluster, &reader, "film", &film()).await;

            admin.revoke(&lost).await.unwrap();
            let cut_off = timed(cluster, admin.reach(&lost, Stage::CutOff)).await;
            assert!(cut_off < Duration::from_millis(5500), "{cut_off:?}");
            let news = timed(cluster, async {
                admin.write("note", "during the move").await.unwrap();
                reads(cluster, &reader, "note", b"during the move").await;
            });
            assert!(news.await < secs(20));
            let done = timed(cluster, admin.reach(&lost, Stage::Done)).await;
            // The drive's 60 s pass once before the new copy shows, and once before the old is seen gone.
            assert!(done < secs(2 * 60 + 20), "{done:?}");
            reads(cluster, &reader, "film", &film()).await;
        });
    }
}

#[test]
fn a_drive_gets_no_request_for_small_files_or_news() {
    for stores in [1, 3] {
        play(Setup { stores, ..bucket_and_drive() }, async |cluster| {
            let (admin, [lost, writer]) = team(cluster, [Role::Writer; 2]).await;
            admin.write("film", film()).await.unwrap();
            revoke(&admin, &lost).await;
            // By then the looks for puts that land late are over, and the hourly one is far off.
            cluster.world().sleep(secs(1200)).await;
            let before = requests_to(cluster, &cluster.store(stores));
            for minute in 0..15 {
                writer.write("note", minute.to_string()).await.unwrap();
                admin.call(async |space| space.look_for_restores().await).await.unwrap();
                cluster.world().sleep(secs(60)).await;
            }
            assert_eq!(requests_to(cluster, &cluster.store(stores)), before);
        });
    }
}

#[test]
fn an_admin_that_starts_again_does_not_ask_a_drive() {
    play(bucket_and_drive(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        admin.write("film", film()).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        let before = requests_to(cluster, &cluster.store(1));
        admin.crash();
        admin.start();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(requests_to(cluster, &cluster.store(1)), before);
    });
}

#[test]
fn a_short_wait_for_the_bucket_reads_nothing_back_from_a_drive() {
    play(bucket_and_drive(), async |cluster| {
        let (_admin, [writer]) = team(cluster, [Role::Writer]).await;
        let drive = cluster.store(1);
        let puts = on(cluster, Action::Hold, (&writer, Verb::Put), |it| it.store == 1);
        let (saved, ()) = tokio::join!(writer.write("film", film()), async {
            caught(cluster, &puts, 1).await;
            let records = on(cluster, Action::Hold, (&writer, Verb::Put), |it| it.store == 0);
            puts.release();
            caught(cluster, &records, 1).await;
            cluster.world().sleep(secs(8)).await;
            records.release();
        });
        saved.unwrap();
        let before = requests_to(cluster, &drive);
        cluster.world().sleep(secs(300)).await;
        assert_eq!(requests_to(cluster, &drive), before);
    });
}

/// The admin only ever syncs. Its look comes just after another save, which the drives need not show yet.
#[test]
fn a_sync_refills_a_drive_and_does_not_wait_for_one_that_is_whole() {
    let drives = vec![StoreProfile::drive(); 2];
    play(Setup { drives, ..bucket_and_drive() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Role::Writer]).await;
        cluster.world().sleep(secs(60)).await;
        admin.crash();
        admin.start_idle();
        admin.opened().await.unwrap();
        let sync = async || {
            admin.sync().await.unwrap();
            admin.call(async |space| space.look_for_restores().await).await.unwrap();
            admin.call(async |space| space.replenish().await).await.unwrap();
        };
        cluster.world().sleep(secs(3600)).await;
        let stale = all_stale(cluster);
        writer.write("film", film()).await.unwrap();
        let took = timed(cluster, sync()).await;
        assert!(took < secs(30), "{took:?}");
        drop(stale);

        cluster.world().sleep(secs(3600)).await;
        let (drive, films) = (cluster.store(1), films_on(&cluster.store(1)));
        assert_eq!(films.len(), 1);
        films.iter().for_each(|name| drive.poke(*name, None));
        cluster.world().sleep(secs(60)).await;
        sync().await;
        assert_eq!(films_on(&drive), films);
    });
}

#[test]
fn a_silent_drive_holds_up_done_and_nothing_else() {
    play(bucket_and_drive(), async |cluster| {
        let (admin, [lost]) = team(cluster, [Role::Writer]).await;
        admin.write("film", film()).await.unwrap();
        cluster.store(1).go_silent();
        admin.revoke(&lost).await.unwrap();
        assert!(timed(cluster, admin.reach(&lost, Stage::CutOff)).await < secs(6));
        admin.write("note", "saved").await.unwrap();
        let joiner = cluster.join(&admin, Role::Writer).await;
        reads(cluster, &joiner, "note", b"saved").await;
        cluster.world().sleep(secs(300)).await;
        assert_eq!(admin.stage(&lost), Some(Stage::CutOff));
        cluster.store(1).start();
        admin.reach(&lost, Stage::Done).await;
    });
}

#[test]
fn large_files_move_onto_a_drive_and_off_it() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (admin, [reader]) = team(cluster, [Role::Writer]).await;
        let (bucket, drive) = (cluster.store(0), cluster.world().add_store(StoreProfile::drive()));
        admin.write("film", film()).await.unwrap();
        admin.space().set_store(drive.spec()).unwrap();
        until(cluster, "the bucket is small", || films_on(&bucket).is_empty()).await;
        assert_eq!(films_on(&drive).len(), 1);
        reads(cluster, &reader, "film", &film()).await;

        let retired = |store: &SimStore| StoreSpec { state: StoreState::Retired, ..store.spec() };
        for refused in [retired(&bucket), StoreSpec { content_only: false, ..drive.spec() }] {
            assert!(matches!(admin.space().set_store(refused), Err(Error::Invalid(_))));
        }
        admin.space().set_store(retired(&drive)).unwrap();
        until(cluster, "the drive is empty", || films_on(&drive).is_empty()).await;
        assert_eq!(films_on(&bucket).len(), 1);
    });
}

#[test]
fn a_drive_does_not_take_the_place_of_a_home() {
    play(Setup { stores: 2, ..bucket_and_drive() }, async |cluster| {
        let (admin, []) = team(cluster, []).await;
        let retired = StoreSpec { state: StoreState::Retired, ..cluster.store(1).spec() };
        admin.space().set_store(retired).unwrap();
        until(cluster, "it has left", || admin.space().status().stores.len() == 2).await;
        let homes = admin.space().status().stores.into_iter().filter(|it| it.home);
        assert_eq!(Vec::from_iter(homes.map(|it| it.url)), [cluster.store(0).spec().url]);
    });
}

#[test]
fn a_space_that_earlier_releases_share_takes_no_drive() {
    play(Setup { format: Format::Two, ..setup() }, async |cluster| {
        let drive = cluster.world().add_store(StoreProfile::drive());
        let refusal = cluster.node(0).space().set_store(drive.spec()).unwrap_err();
        assert!(refusal.to_string().contains("cranny upgrade"));
    });
}

#[test]
fn check_finds_no_damage_in_what_a_drive_does_not_show_yet() {
    for repair in [false, true] {
        play(bucket_and_drive(), async |cluster| {
            let (admin, []) = team(cluster, []).await;
            admin.write("film", film()).await.unwrap();
            let check = admin.call(async move |space| space.check(repair).await).await.unwrap();
            assert_eq!((check.bad_copies, check.damaged), (0, Vec::new()));
        });
    }
}

#[test]
fn a_drive_that_goes_back_during_the_move_loses_nothing() {
    play(bucket_and_drive(), async |cluster| {
        let (admin, [lost]) = team(cluster, [Role::Writer]).await;
        lost.write("film", film()).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        let drive = cluster.store(1);
        let (backup, old) = (drive.backup(), films_on(&drive));
        let deletion =
            on(cluster, Action::Hold, (&admin, Verb::Delete), move |it| old.contains(&it.name));
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &deletion, 1).await;
        drive.restore(backup);
        deletion.release();
        admin.reach(&lost, Stage::Done).await;
        assert!(took(cluster, "a blob was put again from its mover's disk"));
        reads(cluster, &admin, "film", &film()).await;
    });
}

#[test]
fn what_is_left_of_a_large_file_does_not_need_the_drive() {
    play(bucket_and_drive(), async |cluster| {
        let (admin, [reader]) = team(cluster, [Role::Writer]).await;
        let mut film = noise(2 << 20);
        film.resize(16 << 20, 0);
        admin.write("film", film.clone()).await.unwrap();
        film.truncate((2 << 20) - 1);
        admin.write("film", film.clone()).await.unwrap();
        cluster.store(1).stop();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        reads(cluster, &reader, "film", &film).await;
    });
}
