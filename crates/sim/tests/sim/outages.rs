//! Reading while a store is out.

mod dropped_requests;

use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Setup, Verb};

use crate::script::*;

#[test]
fn a_restored_device_does_not_take_a_corrupt_copy_for_the_end_of_its_log() {
    play(setup(), async |cluster| {
        let (_, [writer]) = team(cluster, [Writer]).await;
        let backup = writer.snapshot();
        writer.write("first", "").await.unwrap();
        cluster.world().sleep(secs(10)).await;
        let entry = log_of(&writer)[log_end(cluster, &writer) - 1];
        cluster.store(2).poke(entry, None);
        cluster.store(0).corrupt(entry);
        cluster.store(1).stop();
        writer.restore(backup);
        cluster.world().sleep(STALENESS).await;
        writer.start();
        writer.opened().await.unwrap();
        writer.write("second", "").await.unwrap_err();
    });
}

#[test]
fn a_moved_blob_is_found_while_a_store_is_out() {
    play(Setup { stores: 5, ..setup() }, async |cluster| {
        let (admin, [laptop, reader]) = team(cluster, [Writer, ReadOnly]).await;
        let version = admin.write("plan", "secret").await.unwrap();
        sees(cluster, &reader, "plan").await;
        reader.start_idle();
        reader.opened().await.unwrap();
        revoke(&admin, &laptop).await;
        cluster.store(4).stop();
        let read = reader.call(async |space| space.read(version).await).await;
        assert_eq!(read.unwrap(), b"secret");
    });
}

/// A change of role moves nothing, so the reader expects no old blob in the new epoch.
#[test]
fn a_rescued_blob_is_found_while_a_store_is_out() {
    play(Setup { stores: 5, ..setup() }, async |cluster| {
        let (admin, [writer, reader]) = team(cluster, [Writer, ReadOnly]).await;
        admin.machine().pause();
        let before = log_end(cluster, &writer);
        let version = writer.write("plan", "secret").await.unwrap();
        sees(cluster, &reader, "plan").await;
        reader.start_idle();
        reader.opened().await.unwrap();
        let entries = log_of(&writer)[before..log_end(cluster, &writer)].to_vec();
        writer.crash();
        for entry in entries {
            cluster.world().stores().iter().for_each(|store| store.poke(entry, None));
        }
        cluster.world().sleep(STALENESS).await;
        admin.start();
        admin.opened().await.unwrap().set_role(reader.id(), Writer).unwrap();
        // Long enough for a closing, and short enough for the write to arrive in time.
        cluster.world().sleep(secs(15)).await;
        writer.start();
        sees(cluster, &admin, "plan").await;
        cluster.world().sleep(secs(60)).await;
        cluster.store(4).stop();
        let read = reader.call(async |space| space.read(version).await).await;
        assert_eq!(read.unwrap(), b"secret");
    });
}

#[test]
fn a_joiner_with_two_shares_reads_an_epoch_whose_retired_home_is_out() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let admin = cluster.node(0);
        admin.write("plan", "").await.unwrap();
        let (first, admin_id) = (epoch(&admin), admin.machine().id());
        cluster.store(1).stop();
        let retired = StoreSpec { state: StoreState::Retired, ..cluster.store(1).spec() };
        admin.space().set_store(retired).unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;
        cluster.world().rule(Action::Fail(Unreachable), move |request| {
            (request.store, request.verb) == (2, Verb::Put) && request.from != admin_id
        });
        let joiner = cluster.begin_join(&admin, ReadOnly, false).await.unwrap();
        sees(cluster, &joiner, "plan").await;
        until(cluster, "it catches up", || joiner.space().is_caught_up()).await;
    });
}

#[test]
fn a_sleeper_finds_the_first_of_two_quick_rotations_after_an_outage_and_a_rollback() {
    play(setup(), async |cluster| {
        let (admin, [sleeper, laptop, other]) = team(cluster, [Writer; 3]).await;
        let (old, backup) = (epoch(&admin), cluster.store(1).backup());
        sleeper.machine().pause();
        cluster.store(2).stop();
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the keys change", || epoch(&admin) != old).await;
        let first = epoch(&admin);
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "they change again", || epoch(&admin) != first).await;
        cluster.store(1).restore(backup);
        cluster.store(2).start();
        admin.reach(&laptop, Stage::Done).await;

        // Only the first store took the grants of both at the time, and has kept them.
        cluster.store(0).stop();
        sleeper.machine().resume();
        sleeper.write("news", "").await.unwrap();
        assert_eq!(epoch(&sleeper), epoch(&admin));
    });
}

#[test]
fn a_queued_manifest_is_saved_although_its_caller_stopped_waiting() {
    play(setup(), async |cluster| {
        let (_, [writer]) = team(cluster, [Writer]).await;
        writer.write("plan", "").await.unwrap();
        // The ring of that write still covers the next, so nothing else wakes the duties.
        cluster.world().sleep(secs(6)).await;
        let put = on(cluster, Action::Hold, (&writer, Verb::Put), named(log_of(&writer)));
        tokio::select! {
            biased;
            () = caught(cluster, &put, 3) => {}
            _ = writer.delete("plan") => panic!("the put is held"),
        }
        put.disarm();
        cluster.world().sleep(secs(10)).await;
        let status = writer.space().status();
        assert_eq!(status.saved, status.written);
    });
}

#[test]
fn a_device_finishes_leaving_with_a_home_store_out_after_one_deletion_failed() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        cluster.store(1).fail_with(Unreachable);
        let share = named([shares(&laptop)[0]]);
        let failing = on(cluster, Action::Fail(Unreachable), (&laptop, Verb::Delete), share);
        let recovers = async {
            caught(cluster, &failing, 1).await;
            cluster.world().sleep(2 * STALENESS).await;
            failing.release();
        };
        let leaves = tokio::time::timeout(secs(600), laptop.travel());
        let (left, ()) = tokio::join!(biased; leaves, recovers);
        assert_eq!(left, Ok(Ok(())));
    });
}

#[test]
fn a_cut_off_waits_for_the_store_that_may_fill_a_gap_in_its_targets_log() {
    play(setup(), async |cluster| {
        let (admin, [laptop, other]) = team(cluster, [Writer, Writer]).await;
        let (first, log) = (anchor(&laptop).ticket, log_of(&laptop));
        admin.crash();
        // Two stores lose the announcement of a new pickup.
        let end = log_end(cluster, &laptop);
        cluster.store(2).poke(shares(&laptop)[2], None);
        laptop.write("plan", "").await.unwrap();
        until(cluster, "the pickup moves", || anchor(&laptop).ticket != first).await;
        cluster.world().sleep(secs(10)).await;
        laptop.crash();
        other.crash();
        let mut disk = cluster.store(2).backup();
        disk.retain(|name, _| !log.contains(name));
        cluster.store(2).restore(disk);
        log[end..].iter().for_each(|name| cluster.store(0).poke(*name, None));
        // The laptop would put its entries back as it starts, and leave no gap.
        let unmended = on(cluster, Action::Fail(Unreachable), (&laptop, Verb::Put), named(log));
        cluster.store(1).fail_with(Unreachable);
        cluster.world().sleep(2 * STALENESS).await;
        admin.start();
        admin.opened().await.unwrap().set_role(other.id(), ReadOnly).unwrap();
        let old = epoch(&admin);
        laptop.start();
        until(cluster, "a rotation", || epoch(&admin) != old).await;
        laptop.opened().await.unwrap();
        until(cluster, "the laptop follows", || epoch(&laptop) != old).await;
        laptop.write("later", "").await.unwrap();
        unmended.release();

        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(25)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::Pending));
        cluster.store(1).start();
        admin.reach(&laptop, Stage::Done).await;
    });
}
