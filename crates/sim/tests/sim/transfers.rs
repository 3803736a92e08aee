//! Large uploads go on from where they were, however they were interrupted.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cranny_engine::{Change, Result, Source, Stage, StoreErrorKind, Target, VersionRef};
use cranny_format::{DocPath, Hash, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Rule, Setup, StoreProfile, Verb, simulate};

use crate::script::*;

const BLOBS: usize = 6;

/// A file whose name for its bytes stays the same, even if those do not.
struct Film(Vec<u8>);

impl Source for Film {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn identity(&self) -> Option<Hash> {
        Some(Hash::default())
    }
}

fn film() -> Vec<u8> {
    noise(BLOBS << 22)
}

/// Runs a script on one store. The checkers know no write that has a source of its own.
fn unchecked(script: impl AsyncFnOnce(&Cluster)) {
    unchecked_with(STALENESS, script);
}

fn unchecked_with(staleness: Duration, script: impl AsyncFnOnce(&Cluster)) {
    simulate(0, async |world| {
        let profile = StoreProfile { staleness, ..setup().profile };
        script(&Cluster::create(&world, Setup { stores: 1, profile, ..setup() }).await).await;
    });
}

async fn save(node: &Node, bytes: Vec<u8>) -> Result<VersionRef> {
    let (path, source) = (DocPath::new("film").unwrap(), Arc::new(Film(bytes)));
    let target = Target::File { path, attributes: Default::default(), source };
    let changes = vec![Change { base: Vec::new(), target }];
    let saved = node.call(async |space| space.save(changes, |_| Default::default()).await).await;
    Ok(saved?.remove(0)?.version)
}

async fn read(node: &Node, version: VersionRef) -> Vec<u8> {
    node.insist(async |space| space.read(version).await).await.unwrap()
}

/// Acts on a device's puts of content after the first few.
fn after_blobs(cluster: &Cluster, action: Action, node: &Node, mut allowed: i32) -> Rule {
    on(cluster, action, (node, Verb::Put), move |request| {
        allowed -= i32::from(is_content(request));
        is_content(request) && allowed < 0
    })
}

/// Has the film's upload put four blobs or fewer and fail, and restarts the device.
async fn interrupt(cluster: &Cluster, node: &Node) -> Rule {
    let slow = after_blobs(cluster, Action::Hold, node, 4);
    let puts = on(cluster, Action::Watch, (node, Verb::Put), is_content);
    save(node, film()).await.unwrap_err();
    slow.disarm();
    puts.disarm();
    node.start();
    node.opened().await.unwrap();
    node.write("note", "a manifest that would release the reservation").await.unwrap();
    puts
}

#[test]
fn an_upload_goes_on_after_an_outage_and_a_restart() {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        interrupt(cluster, &admin).await;
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let version = save(&admin, film()).await.unwrap();
        assert_eq!(puts.caught().len(), BLOBS - 4);
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn an_upload_that_is_killed_goes_on_from_its_last_record() {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        cluster.store(0).tune(|profile| profile.latency = Duration::from_millis(900));
        let stuck = after_blobs(cluster, Action::Hold, &admin, 5);
        let kill = async {
            caught(cluster, &stuck, 1).await;
            cluster.world().sleep(secs(5)).await;
            admin.crash();
        };
        tokio::join!(biased; save(&admin, film()), kill).0.unwrap_err();
        stuck.disarm();
        admin.start();
        admin.opened().await.unwrap();
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let version = save(&admin, film()).await.unwrap();
        assert!(puts.caught().len() < BLOBS);
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn a_resumed_upload_puts_again_what_the_store_has_lost_meanwhile() {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        let first = interrupt(cluster, &admin).await.caught()[0].name;
        cluster.store(0).poke(first, None);
        cluster.world().sleep(STALENESS).await;
        let version = save(&admin, film()).await.unwrap();
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn an_upload_is_not_saved_over_a_loss_behind_a_put_that_was_repeated() {
    lose_blobs_behind_a_repeated_put(false);
}

#[test]
fn an_upload_is_not_saved_over_a_loss_that_a_cache_hides_for_as_long_as_it_may() {
    lose_blobs_behind_a_repeated_put(true);
}

fn lose_blobs_behind_a_repeated_put(is_all_stale: bool) {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        admin.start_idle();
        admin.opened().await.unwrap();
        let _stale = is_all_stale.then(|| all_stale(cluster));
        let last = after_blobs(cluster, Action::Defer, &admin, BLOBS as i32 - 1);
        let earlier = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let restart_with_a_backup = async {
            caught(cluster, &last, 1).await;
            cluster.world().sleep(secs(1)).await;
            earlier.disarm();
            earlier.caught().iter().for_each(|it| cluster.store(0).poke(it.name, None));
            let (failure, mut is_first) = (Action::Fail(StoreErrorKind::Unreachable), true);
            on(cluster, failure, (&admin, Verb::Put), move |it| {
                is_content(it) && std::mem::take(&mut is_first)
            });
            last.release();
        };
        tokio::join!(biased; save(&admin, film()), restart_with_a_backup).0.unwrap_err();
        let version = save(&admin, film()).await.unwrap();
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn after_some_minutes_a_resumed_upload_asks_for_every_blob() {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        let puts = interrupt(cluster, &admin).await.caught();
        puts[1..3].iter().for_each(|put| cluster.store(0).poke(put.name, None));
        cluster.world().sleep(secs(601)).await;
        let version = save(&admin, film()).await.unwrap();
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn a_file_that_fails_at_its_end_leaves_nothing_in_the_stores() {
    struct Spoiled(Vec<u8>);
    impl Source for Spoiled {
        fn size(&self) -> u64 {
            self.0.size()
        }

        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            self.0.read_at(offset, buffer)
        }

        fn identity(&self) -> Option<Hash> {
            Some(Hash::default())
        }

        fn finish(&self) -> io::Result<()> {
            Err(io::ErrorKind::Other.into())
        }
    }
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let (path, source) = (DocPath::new("film").unwrap(), Arc::new(Spoiled(film())));
        let target = Target::File { path, attributes: Default::default(), source };
        let changes = vec![Change { base: Vec::new(), target }];
        let saved = admin.call(async |space| space.save(changes, |_| Default::default()).await);
        saved.await.unwrap().remove(0).unwrap_err();
        cluster.world().sleep(secs(5)).await;
        assert!(puts.caught().len() >= BLOBS - 2);
        assert!(puts.caught().iter().all(|put| cluster.store(0).peek(put.name).is_none()));
        let version = save(&admin, film()).await.unwrap();
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn an_upload_starts_over_if_its_bytes_have_changed_unnoticed() {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        interrupt(cluster, &admin).await;
        let mut edited = film();
        edited[0] ^= 1;
        assert!(save(&admin, edited.clone()).await.unwrap_err().is_transient());
        let version = save(&admin, edited.clone()).await.unwrap();
        assert!(read(&admin, version).await == edited);
    });
}

#[test]
fn what_an_upload_left_is_freed_if_it_is_never_resumed() {
    unchecked(async |cluster| {
        let admin = cluster.node(0);
        interrupt(cluster, &admin).await;
        assert_eq!(compact(cluster, &admin).await.bytes_freed, 4 << 22);
        let version = save(&admin, film()).await.unwrap();
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn an_upload_goes_on_after_a_revocation_has_moved_its_beginning() {
    unchecked(async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        interrupt(cluster, &admin).await;
        revoke(&admin, &laptop).await;
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let version = save(&admin, film()).await.unwrap();
        assert_eq!(puts.caught().len(), BLOBS - 4);
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn a_move_takes_an_upload_that_is_under_way_from_its_file() {
    unchecked_with(Duration::from_millis(500), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let stalled = after_blobs(cluster, Action::Hold, &admin, 4);
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let revocation = async {
            caught(cluster, &stalled, 1).await;
            cluster.world().sleep(secs(1)).await;
            // The closing's pages are content too. The move comes before the stalled puts time out.
            stalled.disarm();
            let sent = Vec::from_iter(puts.caught().into_iter().map(|put| put.name));
            let gets = on(cluster, Action::Watch, (&admin, Verb::Get), named(sent.clone()));
            let deletions = on(cluster, Action::Watch, (&admin, Verb::Delete), named(sent));
            admin.revoke(&laptop).await.unwrap();
            caught(cluster, &deletions, 1).await;
            // Later gets only read the deletions back.
            assert_eq!(gets.caught().len(), 0);
            stalled.release();
            admin.reach(&laptop, Stage::Done).await;
        };
        let version = tokio::join!(biased; save(&admin, film()), revocation).0.unwrap();
        assert!(read(&admin, version).await == film());
    });
}

#[test]
fn a_read_that_sleeps_through_a_move_finds_its_file() {
    for pause_at_ms in (2000..3200).step_by(200) {
        let profile = StoreProfile { stale_chance: 0.0, ..setup().profile };
        play(Setup { profile, ..setup() }, async |cluster| {
            let (admin, [reader, laptop]) = team(cluster, [Writer, Writer]).await;
            reader.start_idle();
            reader.opened().await.unwrap();
            on(cluster, Action::Stale, (&reader, Verb::Get), is_content);
            admin.write("plan", "secret").await.unwrap();
            reader.call(async |space| space.read_news().await).await.unwrap();
            let meanwhile = async {
                cluster.world().sleep(Duration::from_millis(pause_at_ms)).await;
                reader.machine().pause();
                revoke(&admin, &laptop).await;
                reader.machine().resume();
            };
            let (read, ()) = tokio::join!(biased; reader.read("plan"), meanwhile);
            assert_eq!(read.unwrap(), b"secret");
        });
    }
}

/// A film that its user can withdraw.
struct Draft(Film, AtomicBool);

impl Source for Draft {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn identity(&self) -> Option<Hash> {
        self.0.identity()
    }

    fn is_wanted(&self) -> bool {
        self.1.load(Relaxed)
    }
}

#[test]
fn an_image_that_gives_up_an_upload_deletes_nothing_that_its_twin_has_saved() {
    unchecked(async |cluster| {
        let image = cluster.node(0);
        image.start_idle();
        image.opened().await.unwrap();
        cluster.store(0).tune(|profile| profile.latency = Duration::from_millis(900));
        let stuck = after_blobs(cluster, Action::Defer, &image, 5);
        let (path, source) =
            (DocPath::new("film").unwrap(), Arc::new(Draft(Film(film()), true.into())));
        let target = Target::File { path, attributes: Default::default(), source: source.clone() };
        let changes = vec![Change { base: Vec::new(), target }];
        let withdrawn = image.call(async |space| space.save(changes, |_| Default::default()).await);
        let finished = async {
            caught(cluster, &stuck, 1).await;
            cluster.world().sleep(secs(5)).await;
            image.machine().pause();
            let twin = cluster.clone_from(image.snapshot());
            twin.opened().await.unwrap();
            let puts = on(cluster, Action::Watch, (&twin, Verb::Put), is_content);
            let version = save(&twin, film()).await.unwrap();
            assert!(puts.caught().len() < BLOBS);
            cluster.world().sleep(secs(60)).await;
            source.1.store(false, Relaxed);
            stuck.release();
            image.machine().resume();
            (twin, version)
        };
        let (_, (twin, version)) = tokio::join!(biased; withdrawn, finished);
        cluster.world().sleep(secs(60)).await;
        assert!(read(&twin, version).await == film());
    });
}
