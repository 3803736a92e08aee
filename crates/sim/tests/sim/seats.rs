//! A copy that knows it may be one takes the seat, and costs the original nothing that it called saved.

use std::{io, sync::Arc};

use cranny_crack::Loot;
use cranny_engine::{LocalFiles, Source, Stage, StoreErrorKind::Unreachable};
use cranny_format::{DocPath, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Rule, Setup, Verb};

use crate::script::*;

const REPORT: &[u8] = b"what the source said";

/// As on real machines, where a copy has other files or another boot.
pub fn noticing() -> Setup {
    Setup { notices_copies: true, ..setup() }
}

/// A folder that holds the report.
struct Folder;

impl LocalFiles for Folder {
    fn has(&self, _: &DocPath, size: u64) -> bool {
        size == REPORT.len() as u64
    }

    fn read_at(&self, _: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        REPORT.to_vec().read_at(offset, buffer)
    }
}

pub async fn idle_copy_of(cluster: &Cluster, device: &Node) -> Node {
    let copy = cluster.clone_from(device.snapshot());
    copy.start_idle();
    copy.opened().await.unwrap();
    copy.call(async |space| space.refresh().await).await.unwrap();
    copy
}

#[test]
fn a_copy_overwrites_nothing_that_the_original_saved_just_before_it_went() {
    for head_start in [0, 1, 2, 4, 6, 8, 10].map(secs) {
        play(noticing(), async |cluster| {
            let (admin, [original]) = team(cluster, [Writer]).await;
            admin.crash();
            let copy = idle_copy_of(cluster, &original).await;
            all_stale(cluster);
            let last_save = async {
                cluster.world().sleep(head_start).await;
                let saved = original.write("last", "").await;
                original.go_away();
                saved
            };
            let first_save = async {
                cluster.world().sleep(secs(1)).await;
                copy.write("first", "").await
            };
            let (last, first) = tokio::join!(biased; last_save, first_save);
            assert!(last.is_ok() || first.is_ok());
            copy.go_away();
            admin.start();
            for (path, _) in [("last", last), ("first", first)].iter().filter(|it| it.1.is_ok()) {
                sees(cluster, &admin, path).await;
            }
        });
    }
}

#[test]
fn a_put_that_lands_after_a_copy_has_taken_over_is_not_called_saved_unseen() {
    play(noticing(), async |cluster| {
        let (admin, [original]) = team(cluster, [Writer]).await;
        let copy = idle_copy_of(cluster, &original).await;
        let slow = on(cluster, Action::Defer, (&original, Verb::Put), named(log_of(&original)));
        let save = async {
            let saved = original.write("late", "").await;
            original.go_away();
            saved
        };
        let take_over = async {
            caught(cluster, &slow, 1).await;
            copy.write("first", "").await.unwrap();
            sees(cluster, &admin, "first").await;
            copy.go_away();
            slow.release();
        };
        if tokio::join!(biased; save, take_over).0.is_ok() {
            sees(cluster, &admin, "late").await;
        }
    });
}

/// The copy gives up the original's reservation, or lets go of the chunks that it reuses.
#[test]
fn a_queued_file_whose_content_a_copy_let_go_is_saved_with_content_or_not_at_all() {
    for (is_renamed, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        play(noticing(), async |cluster| {
            let (admin, [original, other]) = team(cluster, [Writer, Writer]).await;
            original.write("draft", REPORT).await.unwrap();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            let backup = original.snapshot();
            let log = named(log_of(&original));
            let outage = on(cluster, Action::Fail(Unreachable), (&original, Verb::Put), log);
            match is_renamed {
                true => original.rename("draft", "report").await.unwrap_err(),
                false => original.write("report", REPORT).await.unwrap_err(),
            };
            let queued = original.space().status().written;
            original.machine().set_online(false);
            outage.release();

            let copy = cluster.clone_from(backup);
            copy.opened().await.unwrap();
            copy.sync().await.unwrap();
            copy.delete("draft").await.unwrap();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            for node in [&copy, &other, &admin] {
                node.sync().await.unwrap();
            }
            assert!(admin.compact().await.unwrap().blobs_freed > 0);
            admin.space().set_role(other.id(), ReadOnly).unwrap();
            cluster.world().sleep(secs(120)).await;
            copy.go_away();

            original.machine().set_online(true);
            if restarts {
                original.start();
            }
            let space = original.opened().await.unwrap();
            space.use_local_files(|| Some(Arc::new(Folder)));
            let is_over = || space.status().saved >= queued || original.fate().is_some();
            until(cluster, "it is saved, or its author stops", is_over).await;
            let is_saved = space.status().saved >= queued;
            original.go_away();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            assert_eq!(admin.entry("report").is_some(), is_saved);
            if is_saved {
                assert_eq!(admin.read("report").await.unwrap(), REPORT);
            }
        });
    }
}

/// Neither copy is left to publish the fork, and nothing follows it in the log.
#[test]
fn readers_of_the_two_sides_of_a_fork_agree_with_no_change_of_keys() {
    for is_running in [true, false] {
        play(blind_setup(), async |cluster| {
            let (admin, [one, reader, second, third]) = team(cluster, [Writer; 4]).await;
            admin.crash();
            one.start_idle();
            one.opened().await.unwrap();
            let two = idle_copy_of(cluster, &one).await;
            let others = [&second, &third];
            others.into_iter().for_each(Node::crash);
            one.write("one", "").await.unwrap();
            sees(cluster, &reader, "one").await;
            one.go_away();
            if !is_running {
                reader.crash();
            }
            two.write("two", "").await.unwrap();
            two.go_away();
            cluster.world().sleep(STALENESS).await;
            // Theirs are then the logs that grew last.
            for other in others {
                other.start();
                other.opened().await.unwrap();
                other.write(&format!("{other}"), "").await.unwrap();
            }
            let keys = epoch(&second);
            if !is_running {
                cluster.world().sleep(secs(10)).await;
                reader.start_idle();
                reader.opened().await.unwrap();
                reader.sync().await.unwrap();
                reader.call(async |space| space.tend().await).await.unwrap();
            }
            let agree = || reader.entry("two").and(second.entry("one")).is_some();
            assert!(cluster.world().until(secs(90), agree).await);
            assert_eq!(epoch(&second), keys);
        });
    }
}

/// Its files and its boot are the original's. The jump comes while Cranny runs, or between two commands.
#[test]
fn an_image_whose_clock_jumps_overwrites_nothing_that_its_twin_saved() {
    for (jump, restarts) in [(2, false), (-30, false), (3600, true)] {
        play(setup(), async |cluster| {
            let (admin, [original]) = team(cluster, [Writer]).await;
            admin.crash();
            original.start_idle();
            original.opened().await.unwrap();
            let image = idle_copy_of(cluster, &original).await;
            image.machine().set_wall_offset(jump);
            if restarts {
                image.start_idle();
                image.opened().await.unwrap();
                image.call(async |space| space.refresh().await).await.unwrap();
            }
            all_stale(cluster);
            original.write("last", "").await.unwrap();
            original.go_away();
            let first = image.write("first", "").await;
            image.go_away();
            cluster.world().sleep(STALENESS).await;
            admin.start();
            sees(cluster, &admin, "last").await;
            if first.is_ok() {
                sees(cluster, &admin, "first").await;
            }
        });
    }
}

/// An image whose clocks run on as if nothing had happened cannot know that it is one, and takes no seat.
#[test]
fn limit_an_image_of_a_running_machine_overwrites_the_last_save_of_a_twin_that_never_runs_again() {
    play(setup(), async |cluster| {
        let (admin, [original]) = team(cluster, [Writer]).await;
        admin.crash();
        original.start_idle();
        original.opened().await.unwrap();
        let image = idle_copy_of(cluster, &original).await;
        all_stale(cluster);
        original.write("last", "").await.unwrap();
        original.go_away();
        image.write("first", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        admin.start();
        sees(cluster, &admin, "first").await;
        cluster.world().sleep(secs(120)).await;
        assert!(admin.entry("last").is_none());
    });
}

/// The original carries its queued entry into the new epoch, and would then delete its old position.
#[test]
fn an_original_that_wakes_under_new_keys_leaves_no_gap_in_its_copys_older_log() {
    play(noticing(), async |cluster| {
        let (admin, [original, sleeper]) = team(cluster, [Writer, Writer]).await;
        sleeper.crash();
        let backup = original.snapshot();
        let log = named(log_of(&original));
        let outage = on(cluster, Action::Fail(Unreachable), (&original, Verb::Put), log);
        original.write("queued", "").await.unwrap_err();
        original.machine().set_online(false);
        outage.release();
        let copy = cluster.clone_from(backup);
        copy.opened().await.unwrap();
        copy.write("plan", "").await.unwrap();
        cluster.world().sleep(secs(20)).await;
        let entries = log_of(&copy)[..log_end(cluster, &copy)].to_vec();
        copy.go_away();
        let before = epoch(&admin);
        admin.space().set_role(sleeper.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&admin) != before).await;
        cluster.world().sleep(secs(1)).await;
        admin.crash();

        // It hears of the new keys before it reads its old log.
        let is_old = named(entries.clone());
        let blind = on(cluster, Action::Fail(Unreachable), (&original, Verb::Get), is_old);
        original.machine().set_online(true);
        cluster.world().sleep(secs(120)).await;
        blind.release();
        cluster.world().sleep(secs(60)).await;
        assert!(entries.iter().all(|entry| is_stored(cluster, *entry)));
        sleeper.start();
        sees(cluster, &sleeper, "plan").await;
    });
}

/// An image with its memory has the very spare that its twin has saved in since. A copy of the disk
/// stands for that twin here, so the test watches the name.
#[test]
fn a_resumed_image_puts_nothing_in_the_reservation_that_it_had_before() {
    play(setup(), async |cluster| {
        let (_, [image]) = team(cluster, [Writer]).await;
        let twin = idle_copy_of(cluster, &image).await;
        all_stale(cluster);
        image.write("plan", "first").await.unwrap();
        twin.write("report", REPORT).await.unwrap();
        twin.go_away();
        // It finds the twin as it takes the seat, and cannot stop before it has carried its side.
        on(cluster, Action::Fail(Unreachable), (&image, Verb::Put), named(log_of(&image)));
        let puts = on(cluster, Action::Watch, (&image, Verb::Put), is_content);
        image.machine().set_wall_offset(3600);
        image.write("plan", "second").await.unwrap_err();
        assert_eq!(puts.caught().len(), 0);
    });
}

/// Both announce a new pickup at one position of the log, and neither runs again.
#[test]
fn a_cut_off_finds_the_pickup_of_an_image_whose_twin_overwrote_its_announcement() {
    play(setup(), async |cluster| {
        let (admin, [one]) = team(cluster, [Writer]).await;
        admin.crash();
        let two = cluster.clone_from(one.snapshot());
        two.opened().await.unwrap();
        one.start();
        one.opened().await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        let (first, images) = (anchor(&one).ticket, [&one, &two]);
        let stale = all_stale(cluster);
        let held = images.map(|it| on(cluster, Action::Defer, (it, Verb::Put), named(log_of(it))));
        cluster.store(0).poke(shares(&one)[0], None);
        for rule in &held {
            caught(cluster, rule, 1).await;
        }
        held.iter().for_each(Rule::release);
        let has_moved = |image: &Node| anchor(image).ticket != first;
        until(cluster, "both have moved", || images.into_iter().all(has_moved)).await;
        images.into_iter().for_each(Node::go_away);
        stale.release();
        admin.start();
        admin.opened().await.unwrap();
        admin.revoke(&one).await.unwrap();
        admin.reach(&one, Stage::CutOff).await;
        let mut opened = 0;
        for image in images {
            opened += u32::from(haul(cluster, Loot::new(anchor(image))).await.pickup_opened);
        }
        assert_eq!(opened, 0);
    });
}

/// One image saves under the old keys, and is archived. The other then shares under numbers that the archive covers.
#[test]
fn done_covers_the_link_of_an_image_whose_twin_wrote_as_the_keys_changed() {
    play(setup(), async |cluster| {
        let (admin, [one, other]) = team(cluster, [Writer, Writer]).await;
        one.write("plan", "a source").await.unwrap();
        let two = cluster.clone_from(one.snapshot());
        two.opened().await.unwrap();
        one.start();
        one.opened().await.unwrap();
        cluster.world().sleep(secs(5)).await;
        let (first, stale) = (epoch(&admin), all_stale(cluster));
        admin.revoke(&other).await.unwrap();
        until(cluster, "the keys change", || epoch(&admin) != first).await;
        cluster.world().sleep(secs(2)).await;
        for path in ["notes", "more"] {
            two.write(path, "text").await.unwrap();
        }
        two.go_away();
        cluster.world().sleep(secs(5)).await;
        // It may find its twin first, and stop.
        let _ = one.share("plan").await;
        one.go_away();
        stale.release();
        admin.reach(&other, Stage::Done).await;
        revoke(&admin, &one).await;
    });
}
