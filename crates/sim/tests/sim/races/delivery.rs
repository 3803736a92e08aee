//! Races that would lose a saved write, or keep it unseen for over 30 s.

use std::time::Duration;

use cranny_engine::{Error, Safeguard, Stage, StoreErrorKind::Unreachable};
use cranny_format::{enrolment::Role::*, names::EpochKey};
use cranny_sim::{Action, Cluster, Node, Promise, Verb};

use crate::script::*;

#[test]
fn r13_a_put_lands_during_the_drain_and_its_writer_dies() {
    play_needing(Safeguard::Drain, Promise::Delivery, setup(), async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let old = epoch(&admin);
        let put = on(cluster, Action::Hold, (&writer, Verb::Put), named(log_of(&writer)));
        all_stale(cluster);
        let meanwhile = async {
            caught(cluster, &put, 3).await;
            admin.revoke(&laptop).await.unwrap();
            until(cluster, "the admin rotates", || epoch(&admin) != old).await;
            put.release();
        };
        tokio::join!(biased; writer.write("last words", ""), meanwhile).0.unwrap();
        assert_eq!(epoch(&writer), old);
        writer.go_away();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert!(admin.entry("last words").is_some());
    });
}

#[test]
fn r14_a_writer_is_paused_before_its_put_for_longer_than_the_drain() {
    let mut setup = setup();
    // The whole revocation must fit within the put's timeout, so that the put succeeds.
    setup.profile.staleness = Duration::from_millis(100);
    play_needing(Safeguard::EpochLease, Promise::Delivery, setup, async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let put = on(cluster, Action::Hold, (&writer, Verb::Put), named(log_of(&writer)));
        let meanwhile = async {
            caught(cluster, &put, 3).await;
            writer.machine().pause();
            revoke(&admin, &laptop).await;
            put.release();
            cluster.world().sleep(secs(1)).await;
            // The limit: it is readable under the old key until its writer deletes it.
            assert!(is_stored(cluster, put.caught()[0].name));
            writer.machine().resume();
        };
        tokio::join!(biased; writer.write("late", ""), meanwhile).0.unwrap();
        writer.crash();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        writer.start();
        until(cluster, "the old copy goes", || !is_stored(cluster, put.caught()[0].name)).await;
    });
}

/// Starts a rotation, and lets `interrupt` choose how far it gets before its admin dies. That is
/// handed the admin, a writer, and the old and new keys, while the writer's grant is still held.
fn rotating_admin_dies(interrupt: impl AsyncFn(&Cluster, &Node, [EpochKey; 2], cranny_sim::Rule)) {
    play(setup(), async |cluster| {
        let (admin, [deputy, laptop, writer]) = team(cluster, [Admin, Writer, Writer]).await;
        let old = epoch_key(&admin);
        admin.revoke(&laptop).await.unwrap();
        let (grant, new) = hold_rotation(cluster, &admin, &writer, || Ok(())).await;
        interrupt(cluster, &admin, [old, new], grant).await;
        admin.crash();
        cluster.world().release_all();
        while writer.write("meanwhile", "news").await.is_err() {}
        cluster.world().sleep(PAST_THE_PROMISE).await;
        deputy.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn r15_the_rotating_admin_dies_after_half_the_grants() {
    rotating_admin_dies(async |cluster, admin, [_, new], grant| {
        admin.crash();
        cluster.world().sleep(secs(5)).await;
        assert!(!is_stored(cluster, grant.caught()[0].name));
        assert!(!is_stored(cluster, new.commit().name));
    });
}

#[test]
fn r15_the_rotating_admin_dies_after_its_commit_reached_one_store() {
    rotating_admin_dies(async |cluster, admin, [_, new], grant| {
        let commit = new.commit().name;
        let lost = on(cluster, Action::Fail(Unreachable), (admin, Verb::Put), move |request| {
            request.name == commit && request.store > 0
        });
        grant.release();
        caught(cluster, &lost, 2).await;
    });
}

#[test]
fn r15_the_rotating_admin_dies_before_it_rings_the_old_bell() {
    rotating_admin_dies(async |cluster, admin, [old, new], grant| {
        on(cluster, Action::Fail(Unreachable), (admin, Verb::Put), named([old.bell().name]));
        let commit = on(cluster, Action::Watch, (admin, Verb::Put), named([new.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
    });
}

#[test]
fn r16_a_device_joins_during_a_rotation_that_has_not_heard_of_it() {
    play(setup(), async |cluster| {
        let (admin, [deputy, sponsor]) = team(cluster, [Writer, Writer]).await;
        // The rotation also names an admin that the joiner will not know, and its issuer then dies.
        let joiner = join_unnoticed(cluster, &admin, &sponsor, &deputy).await;
        joiner.opened().await.unwrap();
        for round in 0..20 {
            joiner.write(&format!("note {round}"), "news").await.unwrap();
            cluster.world().sleep(secs(4)).await;
        }
        assert_eq!(epoch(&joiner), epoch(&deputy));
        assert!(deputy.entry("note 0").is_some());
    });
}

#[test]
fn r17_a_device_sleeps_through_three_rotations_and_a_change_of_admin() {
    play(setup(), async |cluster| {
        let (founder, [sleeper, laptop]) = team(cluster, [Writer, Writer]).await;
        let old = epoch(&sleeper);
        sleeper.crash();
        revoke(&founder, &laptop).await;
        let stranger = cluster.join(&founder, Admin).await;
        until(cluster, "it is named", || epoch(&stranger).depth == old.depth + 2).await;
        revoke_without(&stranger, &founder, &sleeper).await;
        stranger.write("news", "three keys later").await.unwrap();
        sleeper.start();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!(sleeper.read("news").await.unwrap(), b"three keys later");
        sleeper.write("reply", "awake").await.unwrap();
        assert_eq!(epoch(&sleeper).depth, old.depth + 3);
    });
}

#[test]
fn r18_a_manifest_is_on_a_and_b_when_a_is_wiped_and_b_is_slow() {
    play(setup(), async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let in_log = named(log_of(&writer));
        laptop.machine().pause();
        admin.machine().pause();
        let is_on_c = move |request: &cranny_sim::Request| request.store == 2 && in_log(request);
        on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), is_on_c);
        let in_log = named(log_of(&writer));
        writer.write("only copy", "").await.unwrap();
        writer.go_away();
        cluster.store(0).wipe();
        let slow =
            on(cluster, Action::Hold, (&admin, Verb::Get), move |it| it.store == 1 && in_log(it));
        admin.machine().resume();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(90)).await;
        assert!(admin.entry("only copy").is_none());
        assert!(admin.stage(&laptop) < Some(Stage::Done), "the epoch waits for B");
        slow.release();
        admin.reach(&laptop, Stage::Done).await;
        assert!(admin.entry("only copy").is_some());
    });
}

#[test]
fn r19_timed_out_puts_land_after_newer_ones() {
    play(setup(), async |cluster| {
        let (reader, [writer]) = team(cluster, [Writer]).await;
        // Every put times out until the write has failed, and the writer's next try succeeds.
        let late = on(cluster, Action::Late, (&writer, Verb::Put), |_| true);
        writer.write("plan", "").await.unwrap_err();
        late.disarm();
        until(cluster, "it is saved", || reader.entry("plan").is_some()).await;
        writer.write("plan", "new").await.unwrap();
        late.release();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!(reader.read("plan").await.unwrap(), b"new");
        assert_eq!(cluster.join(&reader, ReadOnly).await.read("plan").await.unwrap(), b"new");
    });
}

/// Races 20 and 21, which lose rings and relays, are in `news`.
#[test]
fn r20_an_idle_reader_hears_of_a_write_only_from_the_bell() {
    play_needing(Safeguard::Bell, Promise::Delivery, setup(), async |cluster| {
        let (_reader, [writer]) = team(cluster, [Writer]).await;
        cluster.world().sleep(secs(600)).await;
        writer.write("news", "").await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
    });
}

#[test]
fn r22_a_restored_device_reads_its_own_log_before_it_writes() {
    play(setup(), async |cluster| {
        let (reader, [laptop]) = team(cluster, [Writer]).await;
        let backup = laptop.snapshot();
        all_stale(cluster);
        let forgotten = laptop.write("before", "").await.unwrap();
        laptop.restore(backup);
        laptop.start();
        laptop.opened().await.unwrap();
        let next = laptop.write("after", "").await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        let sequence = |version| reader.space().revision(version).unwrap().unwrap().sequence;
        // A restored device leaves one position to a put that may still be on its way.
        assert_eq!(sequence(next), sequence(forgotten) + 2);
    });
}

#[test]
fn r22_clones_that_use_one_sequence_number_are_stopped() {
    play(setup(), async |cluster| {
        let (reader, [laptop]) = team(cluster, [Writer]).await;
        let clone = cluster.clone_from(laptop.snapshot());
        clone.opened().await.unwrap();
        // Each has read its own log to the end, and found nothing.
        clone.insist(async |space| space.compact().await).await.unwrap();
        all_stale(cluster);
        let (one, other) = tokio::join!(biased; laptop.write("one", ""), clone.write("other", ""));
        one.and(other).unwrap();
        let is_stopped = |node: &Node| node.fate() == Some(Error::Cloned);
        until(cluster, "a copy stops", || is_stopped(&laptop) || is_stopped(&clone)).await;
        sees(cluster, &reader, "one").await;
        sees(cluster, &reader, "other").await;
    });
}

#[test]
fn a_missed_device_that_has_gone_idle_still_finds_its_grant() {
    play(setup(), async |cluster| {
        let (admin, [sponsor, deputy]) = team(cluster, [Writer, Writer]).await;
        deputy.crash();
        let joiner = join_unnoticed(cluster, &admin, &sponsor, &deputy).await;
        sponsor.sync().await.unwrap();
        let second = apply(cluster, &sponsor).await;
        cluster.world().sleep(secs(300)).await;
        deputy.start();
        for node in [&joiner, &second] {
            node.opened().await.unwrap();
        }
        cluster.world().sleep(secs(300)).await;
        let idle = epoch(&sponsor);
        deputy.space().set_role(second.id(), ReadOnly).unwrap();
        until(cluster, "the deputy rotates", || epoch(&deputy) != idle).await;
        // Its closing would delete the old bell, which also makes a device look.
        deputy.crash();
        sponsor.write("plan", "").await.unwrap();
        assert!(cluster.world().until(secs(30), || joiner.entry("plan").is_some()).await);
    });
}
