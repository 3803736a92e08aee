//! Forked chains and unmerged epochs. Whatever one device has shown, all must come to show.

use cranny_crack::Kind;
use cranny_engine::{InviteTerms, Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Node, Rule, Setup, Verb};

use crate::script::*;

/// A device and its clone. Neither reads its own log again, so each overwrites the other's entries
/// and never notices.
async fn twins(cluster: &Cluster, device: &Node) -> Node {
    device.start_idle();
    let clone = cluster.clone_from(device.snapshot());
    clone.start_idle();
    for twin in [device, &clone] {
        twin.opened().await.unwrap();
        twin.call(async |space| space.refresh().await).await.unwrap();
    }
    clone
}

/// Has a clone write over its twin's entries and beyond. Then both are gone.
async fn overwrite(cluster: &Cluster, twins: [&Node; 2]) {
    for path in ["clone 1", "clone 2", "clone 3"] {
        twins[1].write(path, "").await.unwrap();
    }
    twins.into_iter().for_each(Node::go_away);
    cluster.world().sleep(STALENESS).await;
}

#[test]
fn a_sleepers_side_of_a_fork_survives_a_rewritten_archive() {
    play(setup(), async |cluster| {
        let (admin, [writer, sleeper]) = team(cluster, [Writer, ReadOnly]).await;
        admin.write("draft", "1").await.unwrap();
        admin.write("draft", "2").await.unwrap();
        compact(cluster, &admin).await;
        let clone = twins(cluster, &writer).await;
        admin.machine().pause();
        writer.write("original", "").await.unwrap();
        sees(cluster, &sleeper, "original").await;
        sleeper.machine().pause();
        overwrite(cluster, [&writer, &clone]).await;
        admin.machine().resume();
        revoke(&admin, &writer).await;
        assert!(took(cluster, "the archive was rewritten"));
        sleeper.machine().resume();
        sees(cluster, &admin, "original").await;
    });
}

#[test]
fn an_enrolment_that_only_the_joiner_carried_is_carried_again() {
    play(setup(), async |cluster| {
        let (admin, [writer, reader]) = team(cluster, [Writer, ReadOnly]).await;
        let clone = twins(cluster, &writer).await;
        admin.machine().pause();
        let joiner = cluster.begin_join(&writer, Writer, true).await.unwrap();
        writer.call(async |space| space.admit_waiting().await).await.unwrap();
        joiner.opened().await.unwrap();
        joiner.write("joiner", "").await.unwrap();
        sees(cluster, &reader, "joiner").await;
        reader.machine().pause();
        overwrite(cluster, [&writer, &clone]).await;
        until(cluster, "the joiner carries", || took(cluster, "a manifest was forwarded")).await;
        cluster.world().sleep(secs(10)).await;
        reader.machine().resume();
        admin.machine().resume();
        sees(cluster, &admin, "joiner").await;
    });
}

#[test]
fn concurrent_closings_that_hold_different_sides_are_both_read() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        let (clone, log) = (twins(cluster, &writer).await, log_of(&writer));
        ben.machine().pause();
        writer.write("original", "").await.unwrap();
        sees(cluster, &ana, "original").await;
        ana.machine().pause();
        let end = log_end(cluster, &writer);
        overwrite(cluster, [&writer, &clone]).await;
        ben.machine().resume();
        sees(cluster, &ben, "clone 3").await;
        ben.machine().pause();
        // Ana must find no sign of the fork, and write a closing that Ben does not see in time.
        for store in cluster.world().stores() {
            log[end..].iter().for_each(|name| store.poke(*name, None));
        }
        cluster.world().sleep(STALENESS).await;
        ana.machine().resume();
        let pages = on(cluster, Action::Watch, (&ana, Verb::Put), is_content);
        ana.space().set_role(writer.id(), ReadOnly).unwrap();
        caught(cluster, &pages, 1).await;
        let closing = on(cluster, Action::Hold, (&ana, Verb::Put), named(log_of(&ana)));
        ben.machine().resume();
        let pages = on(cluster, Action::Watch, (&ben, Verb::Put), is_content);
        caught(cluster, &pages, 1).await;
        cluster.world().sleep(secs(2)).await;
        closing.release();
        sees(cluster, &ben, "original").await;
        sees(cluster, &ana, "clone 3").await;
    });
}

#[test]
fn a_recovered_admin_is_told_of_a_commit_that_lands_after_the_recovery() {
    play(setup(), async |cluster| {
        let (admin, [writer, reader]) = team(cluster, [Writer, Writer]).await;
        let begin = || admin.space().set_role(reader.id(), ReadOnly);
        let (grant, rival) = hold_rotation(cluster, &admin, &writer, begin).await;
        let commit = on(cluster, Action::Hold, (&admin, Verb::Put), named([rival.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
        admin.go_away();
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        commit.release();
        writer.write("plan", "secret").await.unwrap();
        until(cluster, "a merge", || took(cluster, "concurrent epochs were merged")).await;
        revoke(&recovered, &admin).await;
    });
}

#[test]
fn the_kit_finds_a_rotation_that_ended_during_the_recovery() {
    play(setup(), async |cluster| {
        let (admin, [writer, reader]) = team(cluster, [Writer, Writer]).await;
        let (first, recovered) = (epoch(&admin), cluster.recover());
        let pickup = on(cluster, Action::Watch, (&recovered, Verb::Put), |_| true);
        caught(cluster, &pickup, 4).await;
        recovered.machine().pause();
        admin.space().set_role(reader.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&writer) != first).await;
        admin.go_away();
        writer.write("plan", "secret").await.unwrap();
        [&writer, &reader].into_iter().for_each(Node::crash);
        recovered.machine().resume();
        sees(cluster, &recovered, "plan").await;
    });
}

#[test]
fn the_kit_is_not_misled_by_a_wiped_store() {
    for (out, wiped) in [(0, 1), (1, 2), (2, 0)] {
        play(setup(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            let first = epoch(&admin);
            cluster.store(out).stop();
            admin.space().set_role(writer.id(), ReadOnly).unwrap();
            until(cluster, "a rotation", || epoch(&admin) != first).await;
            admin.write("plan", "").await.unwrap();
            [&admin, &writer].into_iter().for_each(Node::go_away);
            cluster.store(out).start();
            cluster.store(wiped).wipe();
            let recovered = cluster.recover();
            recovered.opened().await.unwrap();
            assert!(recovered.entry("plan").is_some());
        });
    }
}

#[test]
fn a_joiner_keeps_a_side_that_was_carried_after_the_closing() {
    play(setup(), async |cluster| {
        let (admin, [writer, sleeper]) = team(cluster, [Writer, Admin]).await;
        let clone = twins(cluster, &writer).await;
        admin.machine().pause();
        writer.write("original", "").await.unwrap();
        sees(cluster, &sleeper, "original").await;
        sleeper.machine().pause();
        overwrite(cluster, [&writer, &clone]).await;
        admin.machine().resume();
        revoke(&admin, &writer).await;
        sleeper.machine().resume();
        sees(cluster, &admin, "original").await;
        // The carrier is an admin, so a joiner reads its log before the archive.
        assert!(cluster.join(&admin, ReadOnly).await.entry("original").is_some());
    });
}

#[test]
fn the_kit_finds_a_closing_that_a_clone_overwrote() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let first = epoch(&admin);
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;

        let clone = cluster.clone_from(admin.snapshot());
        clone.start_idle();
        clone.opened().await.unwrap();
        admin.machine().pause();
        clone.call(async |space| space.refresh().await).await.unwrap();
        admin.machine().resume();
        admin.reach(&laptop, Stage::Done).await;
        overwrite(cluster, [&admin, &clone]).await;
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        assert_eq!(recovered.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn branches_with_no_home_store_in_common_are_merged_for_both() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        let add = |admin: &Node| {
            admin.space().set_store(cluster.world().add_store(cluster.setup().profile).spec())
        };
        // Ben's rotation ends only when Ana has left the first store behind.
        let (grant, _) = hold_rotation(cluster, &ben, &ana, || add(&ben)).await;
        let first = epoch(&ana);
        ben.machine().pause();
        add(&ana).unwrap();
        ana.space()
            .set_store(StoreSpec { state: StoreState::Retired, ..cluster.store(0).spec() })
            .unwrap();
        until(cluster, "a rotation", || epoch(&ana) != first).await;
        grant.release();
        ben.machine().resume();
        until(cluster, "a merge", || took(cluster, "concurrent epochs were merged")).await;
        ben.write("plan", "").await.unwrap();
        sees(cluster, &ana, "plan").await;
    });
}

#[test]
fn a_paused_recovery_opens_no_epoch_to_a_device_whose_revocation_is_done() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let recovered = cluster.recover();
        let pickup = on(cluster, Action::Watch, (&recovered, Verb::Put), |_| true);
        caught(cluster, &pickup, 4).await;
        recovered.machine().pause();
        revoke(&admin, &laptop).await;
        admin.go_away();
        recovered.machine().resume();
        recovered.opened().await.unwrap();
        let haul = haul(cluster, laptop.steal_keys().unwrap()).await;
        assert!(haul.gains().all(|served| served.kind != Kind::Commit));
    });
}

#[test]
fn the_next_rotation_reaches_a_device_that_two_clones_enrolled_in_different_epochs() {
    play(setup(), async |cluster| {
        let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
        let terms = InviteTerms { role: Writer, mine: true, valid_for: secs(3600) };
        let invite = writer.space().invite(terms).unwrap();
        let clone = twins(cluster, &writer).await;
        let (old, log, end) = (epoch(&admin), log_of(&writer), log_end(cluster, &writer));
        [&admin, &other].iter().for_each(|node| node.machine().pause());
        let joiner = cluster.accept(invite);
        let request = on(cluster, Action::Hold, (&joiner, Verb::Delete), |_| true);
        cluster.world().sleep(2 * STALENESS).await;
        writer.call(async |space| space.admit_waiting().await).await.unwrap();
        joiner.opened().await.unwrap();
        joiner.machine().pause();
        writer.go_away();
        // As if the clone had written over the first enrolment.
        cluster.world().stores().iter().for_each(|store| store.poke(log[end], None));
        cluster.world().sleep(STALENESS).await;

        admin.machine().resume();
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the admin rotates", || epoch(&admin) != old).await;
        cluster.world().sleep(STALENESS).await;
        clone.call(async |space| space.admit_waiting().await).await.unwrap();
        let knows_joiner = || admin.space().devices().iter().any(|it| it.id == joiner.id());
        until(cluster, "the admin hears of it", knows_joiner).await;
        clone.go_away();
        admin.space().set_role(other.id(), Writer).unwrap();
        admin.write("later", "").await.unwrap();
        request.release();
        [&joiner, &other].iter().for_each(|node| node.machine().resume());
        sees(cluster, &joiner, "later").await;
    });
}

#[test]
fn a_joiner_that_a_rotation_missed_reads_on_with_no_admin_online() {
    play(setup(), async |cluster| {
        let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
        let begin = || admin.space().set_role(other.id(), ReadOnly);
        let (grant, new) = hold_rotation(cluster, &admin, &other, begin).await;
        let joiner = cluster.join_mine(&writer, Writer).await;
        let commit = on(cluster, Action::Watch, (&admin, Verb::Put), named([new.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
        admin.crash();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        writer.write("plan", "").await.unwrap();
        sees(cluster, &joiner, "plan").await;
    });
}

#[test]
fn a_grant_that_an_abandoned_rotation_left_on_one_store_is_completed() {
    for store in [0, 1] {
        play(Setup { stores: 2, ..setup() }, async |cluster| {
            let (ana, [ben, laptop, sleeper]) = team(cluster, [Admin, Writer, Writer]).await;
            sleeper.crash();
            let grant = named(grants(&ben, &sleeper));
            let half = on(cluster, Action::Fail(Unreachable), (&ben, Verb::Put), move |it| {
                it.store == store && grant(it)
            });
            ben.space().set_role(laptop.id(), ReadOnly).unwrap();
            caught(cluster, &half, 1).await;
            cluster.world().sleep(secs(1)).await;
            ben.crash();
            half.release();
            revoke(&ana, &laptop).await;
            ben.start();
            until(cluster, "it starts anew", || {
                took(cluster, "an overtaken rotation was abandoned")
            })
            .await;
            cluster.world().sleep(secs(5)).await;
            let first = grants(&ben, &sleeper)[0];
            assert!(cluster.world().stores().iter().all(|store| store.peek(first).is_some()));
        });
    }
}

#[test]
fn no_log_is_deleted_before_its_closing_is_saved() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let (old_log, first) = (log_of(&admin), epoch(&admin));
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;
        let pages = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        caught(cluster, &pages, 1).await;
        let closing =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), named(log_of(&admin)));
        cluster.world().sleep(secs(20)).await;
        assert!(is_stored(cluster, old_log[0]));
        closing.release();
    });
}

#[test]
fn the_closing_waits_for_the_last_saves_of_a_device_whose_cut_off_is_slow() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let slow =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Delete), named(shares(&laptop)));
        let notice = on(
            cluster,
            Action::Fail(Unreachable),
            (&admin, Verb::Put),
            named([anchor(&laptop).ticket.notice().name]),
        );
        laptop.start_idle();
        laptop.opened().await.unwrap();
        laptop.sync().await.unwrap();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(20)).await;
        laptop.write("last", "").await.unwrap();
        [slow, notice].iter().for_each(Rule::release);
        admin.reach(&laptop, Stage::Done).await;
        assert!(admin.entry("last").is_some());
    });
}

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

#[test]
fn a_drain_that_was_overtaken_does_not_reopen_what_later_closings_closed() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, lost]) = team(cluster, [Admin, Writer, Writer]).await;
        let (old_log, bens_log) = (log_of(&writer), named(log_of(&ben)));
        let (flag, machine) = (epoch_key(&ana).slow_flag().name, ana.machine().clone());
        ben.machine().pause();
        // The drain looks for the flag, then for closings, and then reads every old log.
        let mut is_draining = false;
        let last_look = on(cluster, Action::Watch, (&ana, Verb::Get), move |request| {
            is_draining |= request.name == flag;
            (is_draining && bens_log(request)).then(|| machine.pause()).is_some()
        });
        ana.space().set_role(writer.id(), ReadOnly).unwrap();
        caught(cluster, &last_look, 1).await;
        last_look.release();
        ben.machine().resume();
        cluster.world().sleep(secs(60)).await;
        revoke(&ben, &lost).await;

        let scan = on(cluster, Action::Hold, (&ana, Verb::Get), named(old_log));
        let pages = on(cluster, Action::Hold, (&ana, Verb::Get), is_content);
        ana.machine().resume();
        caught(cluster, &pages, 1).await;
        scan.release();
        cluster.world().sleep(secs(1)).await;
        pages.release();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(ben.stage(&lost), Some(Stage::Done));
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
fn a_settled_admin_that_the_kit_missed_hears_of_the_recovered_one() {
    play(setup(), async |cluster| {
        let founder = cluster.node(0);
        let recovered = cluster.recover();
        let pickup = on(cluster, Action::Watch, (&recovered, Verb::Put), |_| true);
        caught(cluster, &pickup, 4).await;
        recovered.machine().pause();
        pickup.release();
        let heir = cluster.join(&founder, Admin).await;
        cluster.world().sleep(secs(60)).await;
        // A note of rivals is left only if the merge is slow.
        let note = named([epoch_key(&heir).rivals().name]);
        cluster.world().rule(Action::Fail(Unreachable), move |it| it.verb == Verb::Put && note(it));
        founder.go_away();
        recovered.machine().resume();
        until(cluster, "a merge", || took(cluster, "concurrent epochs were merged")).await;
        recovered.write("plan", "").await.unwrap();
        sees(cluster, &heir, "plan").await;
    });
}
