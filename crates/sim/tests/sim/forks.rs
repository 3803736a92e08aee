//! Chains that a clone has forked. Whatever one device has shown, all must come to show.

use cranny_engine::{DeviceInfo, Error, InviteTerms, Stage, StoreErrorKind::Unreachable};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Node, Verb};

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

/// A clone of an admin that is ready to rotate.
async fn running_clone(cluster: &Cluster, admin: &Node) -> Node {
    let clone = cluster.clone_from(admin.snapshot());
    clone.opened().await.unwrap();
    clone.call(async |space| space.refresh().await).await.unwrap();
    clone
}

#[test]
fn a_sleepers_side_of_a_fork_survives_a_rewritten_archive() {
    play(blind_setup(), async |cluster| {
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
    play(blind_setup(), async |cluster| {
        let (admin, [deputy, writer, reader]) = team(cluster, [Admin, Writer, ReadOnly]).await;
        let clone = twins(cluster, &writer).await;
        admin.machine().pause();
        let joiner = cluster.begin_join(&writer, Writer, true).await.unwrap();
        see_in(cluster, &writer, || joiner.try_space().is_some()).await;
        deputy.go_away();
        joiner.insist(async |space| space.refresh().await).await.unwrap();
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

/// Nobody can read a joiner's log without its papers, and two joiners may carry each other's.
#[test]
fn an_enrolment_that_only_joiners_carried_into_the_next_epoch_is_carried_again() {
    for count in [1, 2] {
        play(blind_setup(), async |cluster| {
            let (admin, [deputy, writer, reader]) = team(cluster, [Writer; 3]).await;
            let (clone, log) = (twins(cluster, &writer).await, log_of(&writer));
            let mut joiners = Vec::new();
            deputy.crash();
            for _ in 0..count {
                let joiner = cluster.begin_join(&writer, Writer, true).await.unwrap();
                see_in(cluster, &writer, || joiner.try_space().is_some()).await;
                joiner.insist(async |space| space.refresh().await).await.unwrap();
                joiner.write(&joiner.to_string(), "").await.unwrap();
                joiners.push(joiner);
            }
            for node in joiners.iter().chain([&reader]) {
                node.sync().await.unwrap();
                node.machine().pause();
            }
            admin.machine().pause();
            overwrite(cluster, [&writer, &clone]).await;

            // The admin names another, and is gone before it has carried or archived anything.
            let old = epoch(&admin);
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), named(log));
            admin.machine().resume();
            admin.space().set_role(deputy.id(), Admin).unwrap();
            until(cluster, "a rotation", || epoch(&admin) != old).await;
            cluster.world().sleep(secs(1)).await;
            admin.go_away();
            for joiner in &joiners {
                joiner.start();
                cluster.world().sleep(secs(30)).await;
            }
            assert!(took(cluster, "a manifest was forwarded"));
            reader.start();
            cluster.world().sleep(secs(30)).await;
            deputy.start();
            for joiner in &joiners {
                sees(cluster, &deputy, &joiner.to_string()).await;
            }
        });
    }
}

#[test]
fn concurrent_closings_that_hold_different_sides_are_both_read() {
    play(blind_setup(), async |cluster| {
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
fn a_joiner_keeps_a_side_that_was_carried_after_the_closing() {
    play(blind_setup(), async |cluster| {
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
    play(blind_setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let clone = clone_before_closing(cluster, &admin, &laptop).await;
        overwrite(cluster, [&admin, &clone]).await;
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        assert_eq!(recovered.read("plan").await.unwrap(), b"secret");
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
        let (answer, joiner) = (invite.answer().name, cluster.accept(invite));
        let request = on(cluster, Action::Hold, (&joiner, Verb::Delete), |_| true);
        cluster.world().sleep(2 * STALENESS).await;
        writer.call(async |space| space.admit_waiting().await).await.unwrap();
        joiner.machine().pause();
        writer.go_away();
        // As if the clone had written over the first enrolment.
        lose(cluster, &log[end..]).await;

        admin.machine().resume();
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the admin rotates", || epoch(&admin) != old).await;
        cluster.world().sleep(STALENESS).await;
        clone.call(async |space| space.admit_waiting().await).await.unwrap();
        see_in(cluster, &clone, || is_stored(cluster, answer)).await;
        clone.go_away();
        admin.space().set_role(other.id(), Writer).unwrap();
        admin.write("later", "").await.unwrap();
        request.release();
        [&joiner, &other].iter().for_each(|node| node.machine().resume());
        sees(cluster, &joiner, "later").await;
    });
}

#[test]
fn a_copy_that_was_away_does_not_erase_what_its_twin_saved_meanwhile() {
    for has_queued in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            let clone = twins(cluster, &writer).await;
            admin.crash();
            if has_queued {
                let log = named(log_of(&writer));
                let outage = on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), log);
                writer.write("queued", "").await.unwrap_err();
                outage.release();
            }
            for path in ["clone 1", "clone 2"] {
                clone.write(path, "").await.unwrap();
            }
            clone.go_away();
            cluster.world().sleep(secs(60)).await;
            assert_eq!(writer.write("late", "").await, Err(Error::Cloned));
            admin.start();
            for path in ["clone 1", "clone 2"] {
                sees(cluster, &admin, path).await;
            }
        });
    }
}

#[test]
fn an_admin_follows_its_clone_whose_ballot_lands_on_its_own() {
    play(setup(), async |cluster| {
        let (admin, [first, second]) = team(cluster, [Writer, Writer]).await;
        [&first, &second].into_iter().for_each(Node::crash);
        let (old, clone) = (epoch(&admin), running_clone(cluster, &admin).await);
        // The clone has found no ballot, and puts its own only after the original has committed.
        let ballot =
            on(cluster, Action::Hold, (&clone, Verb::Put), named(letters(cluster, &admin)));
        all_stale(cluster);
        clone.space().set_role(second.id(), ReadOnly).unwrap();
        caught(cluster, &ballot, 3).await;
        admin.space().set_role(first.id(), ReadOnly).unwrap();
        until(cluster, "the original rotates", || epoch(&admin) != old).await;
        ballot.release();
        let is_demoted = |it: &DeviceInfo| it.id == second.id() && it.role == ReadOnly;
        until(cluster, "the clone rotates", || clone.space().devices().iter().any(is_demoted))
            .await;
        clone.go_away();
        first.start();
        admin.write("plan", "").await.unwrap();
        sees(cluster, &first, "plan").await;
    });
}

#[test]
fn a_side_is_carried_again_if_its_carrier_is_forked_too() {
    play(blind_setup(), async |cluster| {
        let (admin, [writer, carrier, reader]) = team(cluster, [Writer; 3]).await;
        let (clone, carriers_clone) =
            (twins(cluster, &writer).await, twins(cluster, &carrier).await);
        admin.crash();
        writer.write("original", "").await.unwrap();
        sees(cluster, &reader, "original").await;
        reader.crash();
        carrier.start();
        sees(cluster, &carrier, "original").await;
        overwrite(cluster, [&writer, &clone]).await;
        until(cluster, "it is carried", || took(cluster, "a manifest was forwarded")).await;
        cluster.world().sleep(2 * STALENESS).await;
        reader.start();
        sees(cluster, &reader, "clone 3").await;
        // The reader has seen it carried, and then the entry that did so is overwritten.
        overwrite(cluster, [&carrier, &carriers_clone]).await;
        cluster.world().sleep(secs(30)).await;
        admin.start();
        sees(cluster, &admin, "original").await;
    });
}

#[test]
fn a_clone_that_paused_in_a_rotation_leaves_its_twins_grants_alone() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        let (is_letter, clone) =
            (named(letters(cluster, &admin)), running_clone(cluster, &admin).await);
        let new = unwritten(cluster, letters(cluster, &admin));
        let (grant, machine) = (grants(&admin, &writer)[1], clone.machine().clone());
        let ballot = on(cluster, Action::Watch, (&clone, Verb::Put), move |request| {
            is_letter(request).then(|| machine.pause()).is_some()
        });
        clone.space().set_role(laptop.id(), ReadOnly).unwrap();
        caught(cluster, &ballot, 1).await;
        ballot.release();
        cluster.world().sleep(secs(1)).await;
        lose(cluster, &new).await;
        revoke(&admin, &laptop).await;

        let overwrites = on(cluster, Action::Watch, (&clone, Verb::Put), named([grant]));
        clone.machine().resume();
        cluster.world().sleep(secs(10)).await;
        assert_eq!(overwrites.caught().len(), 0);
    });
}

#[test]
fn an_admin_rotates_again_if_its_clone_overwrote_its_grants_and_never_committed() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.write("plan", "").await.unwrap();
        writer.crash();
        let (old, clone) = (epoch(&admin), running_clone(cluster, &admin).await);
        let new = unwritten(cluster, letters(cluster, &admin));
        let all = [grants(&admin, &admin), grants(&admin, &writer)].concat();
        let late = on(cluster, Action::Hold, (&clone, Verb::Put), named(all));
        clone.space().set_role(laptop.id(), ReadOnly).unwrap();
        caught(cluster, &late, 6).await;
        clone.go_away();
        lose(cluster, &new).await;
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != old).await;
        // They land after the admin has put its own on every store.
        cluster.world().sleep(secs(1)).await;
        late.release();
        admin.reach(&laptop, Stage::Done).await;
        admin.write("later", "").await.unwrap();
        writer.start();
        sees(cluster, &writer, "later").await;
        assert!(took(cluster, "a clone had overwritten an admin's grants"));
    });
}

#[test]
fn a_clone_carries_its_side_beyond_all_that_its_twin_has_written() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let clone = twins(cluster, &writer).await;
        admin.machine().pause();
        // The original hears no news, and learns of its clone by reading its own entry back.
        let bell = named([epoch_key(&writer).bell().name]);
        writer.start();
        writer.opened().await.unwrap();
        writer.sync().await.unwrap();
        clone.call(async |space| space.refresh().await).await.unwrap();
        writer.write("original", "").await.unwrap();
        on(cluster, Action::Fail(Unreachable), (&writer, Verb::Get), bell);
        cluster.world().sleep(secs(1)).await;
        writer.machine().pause();
        for path in ["clone 1", "clone 2", "clone 3"] {
            clone.write(path, "").await.unwrap();
        }
        clone.go_away();
        cluster.world().sleep(STALENESS).await;
        admin.machine().resume();
        sees(cluster, &admin, "clone 3").await;
        writer.machine().resume();
        sees(cluster, &admin, "original").await;
    });
}
