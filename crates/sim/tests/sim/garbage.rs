//! What compaction frees, when, and what it says about that, and stores that have no room.

use std::{collections::BTreeSet, time::Duration};

use cranny_engine::{Error, Stage, StoreErrorKind::Full};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Node, Rule, Setup, Verb, simulate};

use crate::script::*;

const HOUR: u64 = 3600;
const YEAR: i64 = 365 * 24 * 3600;

#[test]
fn no_single_clock_shortens_the_history_period() {
    // The admin's clock when the file is deleted, and when it compacts.
    for offsets in [[0, YEAR], [-YEAR, 0]] {
        for restarts in [false, true] {
            play(Setup { history: secs(HOUR), ..setup() }, async |cluster| {
                let (admin, [writer]) = team(cluster, [Writer]).await;
                let draft = writer.write("story", "draft").await.unwrap();
                admin.machine().set_wall_offset(offsets[0]);
                writer.delete("story").await.unwrap();
                admin.sync().await.unwrap();
                admin.machine().set_wall_offset(offsets[1]);
                if restarts {
                    admin.start();
                    admin.opened().await.unwrap();
                }
                assert_eq!(compact(cluster, &admin).await.versions_dropped, 0);
                cluster.world().sleep(secs(HOUR / 2)).await;
                writer.write("later", "").await.unwrap();
                assert_eq!(compact(cluster, &admin).await.versions_dropped, 0);
                assert_eq!(writer.read_version(draft).await.unwrap(), b"draft");
                cluster.world().sleep(secs(HOUR / 2 + 60)).await;
                assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
            });
        }
    }
}

#[test]
fn another_clock_does_not_show_that_the_history_period_passed_while_an_admin_was_off() {
    play(Setup { history: secs(HOUR), ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        admin.write("story", "draft").await.unwrap();
        admin.write("story", "final").await.unwrap();
        admin.crash();
        cluster.world().sleep(secs(HOUR + 60)).await;
        writer.write("later", "").await.unwrap();
        admin.start();
        admin.opened().await.unwrap();
        // It would see the same had its clock been an hour slow until this start.
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 0);
        cluster.world().sleep(secs(HOUR + 60)).await;
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
    });
}

#[test]
fn a_store_that_takes_no_put_until_something_is_deleted_can_be_compacted() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        for size in [300_000, 300_001, 300_002] {
            admin.write("film", noise(size)).await.unwrap();
        }
        let (from, mut has_room) = (admin.machine().id(), false);
        cluster.world().rule(Action::Fail(Full), move |request| {
            has_room |= request.verb == Verb::Delete && is_move(request);
            request.from == from && request.verb == Verb::Put && !has_room
        });
        let freed = admin.compact().await.unwrap();
        assert_eq!((freed.versions_dropped, freed.blobs_freed), (2, 2));
        assert!(admin.read("film").await.unwrap() == noise(300_002));
    });
}

#[test]
fn a_compaction_that_could_only_delete_is_finished_once_the_stores_take_puts() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        let old = admin.write("plan", "old").await.unwrap();
        admin.write("plan", "new").await.unwrap();
        let full = on(cluster, Action::Fail(Full), (&admin, Verb::Put), |_| true);
        assert!(admin.compact().await.unwrap_err().is_full());
        admin.start();
        admin.opened().await.unwrap();
        full.release();
        let is_dropped = || admin.space().revision(old).unwrap().is_none();
        assert!(cluster.world().until(secs(60), is_dropped).await);
    });
}

#[test]
fn making_room_keeps_what_only_an_unsaved_change_has_replaced() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        admin.write("plan", "saved").await.unwrap();
        writer.sync().await.unwrap();
        let full = on(cluster, Action::Fail(Full), (&admin, Verb::Put), |_| true);
        admin.delete("plan").await.unwrap_err();
        assert!(admin.compact().await.unwrap_err().is_full());
        cluster.world().sleep(STALENESS).await;
        assert_eq!(writer.read("plan").await.unwrap(), b"saved");
        full.release();
    });
}

#[test]
fn the_bytes_freed_include_what_an_interrupted_upload_left() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        let mut room = 9;
        let full = on(cluster, Action::Fail(Full), (&admin, Verb::Put), move |request| {
            room -= i32::from(is_content(request));
            is_content(request) && room < 0
        });
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        // The writer would delete them itself.
        let kept = on(cluster, Action::Fail(Full), (&admin, Verb::Delete), |_| true);
        admin.write("film", noise(6 << 20)).await.unwrap_err();
        full.release();
        cluster.world().sleep(STALENESS).await;
        kept.release();
        let left = BTreeSet::from_iter(puts.caught().into_iter().map(|put| put.name)).len() as u64;
        let freed = compact(cluster, &admin).await;
        assert!(left > 0);
        assert_eq!((freed.blobs_freed, freed.bytes_freed), (left, left << 20));
    });
}

#[test]
fn the_garbage_that_a_device_holds_back_is_what_its_return_frees() {
    play(setup(), async |cluster| {
        let (admin, [away]) = team(cluster, [Writer]).await;
        away.crash();
        // Each version shares all but its last chunk with the next.
        let mut log = noise(6 << 20);
        for _ in 0..5 {
            log.extend(b"one more line");
            admin.write("log", log.clone()).await.unwrap();
        }
        admin.rename("log", "renamed").await.unwrap();
        admin.delete("renamed").await.unwrap();
        let [(device, held)] = compact(cluster, &admin).await.held[..] else { panic!("one holds") };
        away.start();
        away.opened().await.unwrap();
        let freed = compact(cluster, &admin).await.bytes_freed;
        assert_eq!(device, away.id());
        assert!(held <= freed && held > freed * 3 / 4, "{held} held, and {freed} freed");
    });
}

#[test]
fn an_admin_that_only_ever_syncs_keeps_its_log_short() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        admin.start_idle();
        admin.opened().await.unwrap();
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), |_| true);
        admin.write("note", "").await.unwrap();
        for _ in 0..1100 {
            admin.rename("note", "note").await.unwrap();
            admin.call(async |space| space.tend().await).await.unwrap();
        }
        let names = BTreeSet::from_iter(puts.caught().into_iter().map(|put| put.name));
        assert!(names.into_iter().filter(|name| is_stored(cluster, *name)).count() < 200);
        admin.start();
    });
}

#[test]
fn a_device_is_cut_off_from_stores_that_take_no_put() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let full = cluster.world().rule(Action::Fail(Full), |request| request.verb == Verb::Put);
        admin.revoke(&laptop).await.unwrap();
        let is_cut_off = || admin.stage(&laptop) == Some(Stage::CutOff);
        assert!(cluster.world().until(secs(15), is_cut_off).await);
        assert!(laptop.sync().await.is_err());
        full.release();
        admin.reach(&laptop, Stage::Done).await;
        until(cluster, "it is told", || laptop.fate() == Some(Error::Revoked)).await;
    });
}

#[test]
fn a_pickup_that_moves_unwarned_during_a_cut_off_is_destroyed_too() {
    for head_start_ms in (0..8000).step_by(400) {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            // Only the laptop finds room. The checkers try its disk as soon as it is called cut off.
            let full = on(cluster, Action::Fail(Full), (&admin, Verb::Put), |_| true);
            cluster.store(2).poke(shares(&laptop)[2], None);
            laptop.write("plan", "").await.unwrap();
            cluster.world().sleep(Duration::from_millis(head_start_ms)).await;
            admin.revoke(&laptop).await.unwrap();
            admin.reach(&laptop, Stage::CutOff).await;
            cluster.world().sleep(secs(10)).await;
            assert!(laptop.sync().await.is_err());
            full.release();
        });
    }
}

#[test]
fn garbage_that_is_compacted_at_any_moment_of_a_revocation_goes_for_good() {
    for delay_ms in (0..24_000).step_by(1500) {
        play(setup(), async |cluster| {
            let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
            for size in [300_000, 300_001, 300_002] {
                writer.write("film", noise(size)).await.unwrap();
            }
            state_views(cluster, [&writer, &laptop, &admin]).await;
            let moves =
                cluster.world().rule(Action::Watch, |it| it.verb == Verb::Put && is_move(it));
            admin.revoke(&laptop).await.unwrap();
            cluster.world().sleep(Duration::from_millis(delay_ms)).await;
            let freed = admin.insist(async |space| space.compact().await).await.unwrap();
            assert_eq!((freed.versions_dropped, freed.blobs_freed), (2, 2), "at {delay_ms} ms");
            admin.reach(&laptop, Stage::Done).await;
            cluster.world().sleep(secs(60)).await;
            assert!(stored(cluster, &moves) < 400_000, "at {delay_ms} ms");
            assert!(writer.read("film").await.unwrap() == noise(300_002));
            assert_eq!(admin.space().lost_files().unwrap(), []);
        });
    }
}

/// Has each device say that it has seen all that was saved.
async fn state_views<const N: usize>(cluster: &Cluster, nodes: [&Node; N]) {
    for node in nodes {
        node.sync().await.unwrap();
        node.call(async |space| space.publish_view().await).await.unwrap();
    }
    cluster.world().sleep(STALENESS).await;
}

/// The bytes of these puts that the first store still holds.
fn stored(cluster: &Cluster, puts: &Rule) -> usize {
    let names = BTreeSet::from_iter(puts.caught().into_iter().map(|put| put.name));
    names.into_iter().filter_map(|name| cluster.store(0).peek(name)).map(|it| it.len()).sum()
}

/// Saves fifty files of 40 kB together, and deletes all but the first and the last.
async fn leave_sparse_packs(node: &Node) {
    let files = (0..50).map(|number| (format!("{number}"), noise(40_000 + number)));
    node.write_together(files.collect()).await.unwrap();
    for number in 1..49 {
        node.delete(&format!("{number}")).await.unwrap();
    }
}

#[test]
fn the_room_of_deleted_files_comes_back_though_their_neighbours_stay() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let puts = cluster.world().rule(Action::Watch, |it| it.verb == Verb::Put && is_content(it));
        leave_sparse_packs(&writer).await;
        assert_eq!(compact(cluster, &admin).await.files_repacked, 2);
        assert_eq!(compact(cluster, &admin).await.files_repacked, 0);
        assert!(stored(cluster, &puts) < 100_000);
        for (path, size) in [("0", 40_000), ("49", 40_049)] {
            assert!(writer.read(path).await.unwrap() == noise(size));
        }
    });
}

#[test]
fn a_repack_never_undoes_a_deletion_or_conflicts_with_an_edit() {
    for is_queued_first in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            leave_sparse_packs(&writer).await;
            writer.sync().await.unwrap();
            let (edited, deleted) = (writer.entry("0").unwrap(), writer.entry("49").unwrap());
            let edit = || writer.change(Some(&edited), Some(("0", b"edited".to_vec().into())));
            let delete = || writer.change(Some(&deleted), None);
            if is_queued_first {
                let log = named(log_of(&writer));
                let slow = on(cluster, Action::Hold, (&writer, Verb::Put), log);
                let repack = async {
                    assert_eq!(admin.compact().await.unwrap().files_repacked, 2);
                    slow.release();
                };
                let (edit, delete, ()) = tokio::join!(biased; edit(), delete(), repack);
                edit.and(delete).unwrap();
                cluster.world().sleep(PAST_THE_PROMISE).await;
            } else {
                assert_eq!(admin.compact().await.unwrap().files_repacked, 2);
                writer.sync().await.unwrap();
                edit().await.and(delete().await).unwrap();
                assert_eq!(writer.entries().len(), 1);
                admin.sync().await.unwrap();
            }
            for node in [&admin, &writer] {
                assert_eq!(node.entries().len(), 1);
                assert_eq!(node.read("0").await.unwrap(), b"edited");
            }
        });
    }
}

#[test]
fn what_a_full_store_gave_up_is_dropped_though_the_keys_change_first() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let old = admin.write("plan", "old").await.unwrap();
        admin.write("plan", "new").await.unwrap();
        writer.sync().await.unwrap();
        cluster.store(0).fail_with(Full);
        assert!(admin.compact().await.unwrap_err().is_full());
        assert_eq!(admin.space().revision(old).unwrap(), None);
        admin.space().set_role(writer.id(), ReadOnly).unwrap();
        cluster.store(0).start();
        until(cluster, "it is saved", || {
            admin.space().status().saved == admin.space().status().written
        })
        .await;
        writer.sync().await.unwrap();
        assert_eq!(writer.space().revision(old).unwrap(), None);
    });
}

#[test]
fn a_store_with_room_keeps_the_garbage_until_its_drop_is_saved() {
    play(Setup { stores: 2, ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let old = admin.write("plan", "old").await.unwrap();
        admin.write("plan", "new").await.unwrap();
        writer.sync().await.unwrap();
        let backup = admin.snapshot();
        cluster.store(0).fail_with(Full);
        assert!(admin.compact().await.unwrap_err().is_full());
        cluster.world().sleep(STALENESS).await;
        admin.restore(backup);
        assert_eq!(writer.read_version(old).await.unwrap(), b"old");
    });
}

#[test]
fn garbage_whose_drop_was_lost_with_its_admin_is_no_damage() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let old = admin.write("plan", "old").await.unwrap();
        admin.write("plan", "new").await.unwrap();
        writer.sync().await.unwrap();
        let backup = admin.snapshot();
        cluster.store(0).fail_with(Full);
        assert!(admin.compact().await.unwrap_err().is_full());
        admin.restore(backup);
        cluster.store(0).start();
        admin.start();
        admin.opened().await.unwrap();
        cluster.world().sleep(STALENESS).await;
        assert_eq!(admin.insist(async |space| space.check(false).await).await.unwrap().damaged, []);
        let refusal = writer.read_version(old).await.unwrap_err();
        assert!(refusal.to_string().contains("past the history period"), "{refusal}");
        assert_eq!(writer.space().history(old.doc).unwrap().len(), 1);
    });
}

#[test]
fn a_version_that_is_lost_within_the_history_period_stays_listed_as_damaged() {
    // The checkers would rightly miss it.
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, Setup { history: secs(HOUR), ..setup() }).await;
        let admin = cluster.node(0);
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        let old = admin.write("plan", "old").await.unwrap();
        puts.release();
        admin.write("plan", "new").await.unwrap();
        lose(cluster, &[puts.caught()[0].name]).await;
        assert_eq!(admin.call(async |space| space.read(old).await).await, Err(Error::Missing));
        let check = admin.call(async |space| space.check(false).await).await.unwrap();
        assert!(matches!(check.damaged[..], [(_, version)] if version == old));
    });
}

#[test]
fn a_joiner_that_reads_a_drop_before_the_successor_never_shows_neither() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let old = admin.write("plan", "old").await.unwrap();
        sees(cluster, &writer, "plan").await;
        writer.write("plan", "new").await.unwrap();
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
        let joiner = cluster.begin_join(&admin, Writer, false).await.unwrap();
        let unread = on(cluster, Action::Hold, (&joiner, Verb::Get), named(log_of(&writer)));
        let has_read = |space: cranny_engine::Space| space.heads().contains_key(&admin.id());
        until(cluster, "it reads one log", || joiner.try_space().is_some_and(has_read)).await;
        assert!(joiner.entry("plan").is_some());
        joiner.start();
        unread.release();
        joiner.opened().await.unwrap();
        joiner.sync().await.unwrap();
        assert_eq!(joiner.read("plan").await.unwrap(), b"new");
        assert_eq!(joiner.space().revision(old).unwrap(), None);
    });
}
