//! The recovery kit, used while admins rotate and stores fail.

use cranny_crack::Kind;
use cranny_engine::{
    Obstacle, Recovery, Stage,
    StoreErrorKind::{Full, Unreachable},
};
use cranny_format::{enrolment::Role::*, keys::DeviceKeys};
use cranny_sim::{Action, Cluster, Node, Rule, SimStore, Verb};

use crate::script::*;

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
        sees(cluster, &recovered, "plan").await;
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
        founder.go_away();
        let settled = epoch(&heir);
        recovered.machine().resume();
        recovered.opened().await.unwrap();
        until(cluster, "it follows on", || epoch(&recovered).depth > settled.depth).await;
        recovered.write("plan", "").await.unwrap();
        sees(cluster, &heir, "plan").await;
    });
}

#[test]
fn the_kit_reaches_an_admin_that_it_missed_before_the_recovery_ends() {
    play(setup(), async |cluster| {
        let (founder, [laptop]) = team(cluster, [Writer]).await;
        laptop.crash();
        let recovered = cluster.recover();
        let pickup = on(cluster, Action::Watch, (&recovered, Verb::Put), |_| true);
        caught(cluster, &pickup, 4).await;
        recovered.machine().pause();
        let heir = cluster.join(&founder, Admin).await;
        cluster.world().sleep(secs(60)).await;
        founder.go_away();
        recovered.machine().resume();
        recovered.opened().await.unwrap();
        recovered.crash();
        laptop.start_idle();
        laptop.opened().await.unwrap();
        revoke(&heir, &laptop).await;
        assert!(heir.space().devices().iter().any(|it| it.id == recovered.id()));
    });
}

#[test]
fn the_kit_puts_back_its_earlier_commit_that_a_thief_erased() {
    play(setup(), async |cluster| {
        let (founder, [laptop]) = team(cluster, [Writer]).await;
        founder.crash();
        let first = cluster.recover();
        first.opened().await.unwrap();
        first.write("plan", "").await.unwrap();
        let commit = epoch_key(&first).commit().name;
        first.crash();
        laptop.tamper(commit, None).await;
        cluster.world().sleep(STALENESS).await;
        let second = cluster.recover();
        second.opened().await.unwrap();
        assert!(second.entry("plan").is_some());
        revoke(&second, &laptop).await;
    });
}

#[test]
fn the_kit_reaches_an_admin_whose_enrolment_a_thief_erased() {
    play(setup(), async |cluster| {
        let (laptop, [admin]) = team(cluster, [Admin]).await;
        let (key, mut erased) = (epoch_key(&laptop), log_of(&laptop));
        erased.truncate(log_end(cluster, &laptop));
        [&laptop, &admin].into_iter().for_each(Node::crash);
        for name in erased.into_iter().chain([key.spare_closing().name]) {
            laptop.tamper(name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;

        let known: Vec<_> = laptop.steal_keys().unwrap().epoch_keys().cloned().collect();
        let kits_commit = || {
            let loot = laptop.steal_keys().unwrap();
            loot.epoch_keys().find(|key| !known.contains(key)).map(|key| key.commit().name)
        };
        let recovering = cluster.recover();
        until(cluster, "the kit commits", || {
            kits_commit().is_some_and(|it| is_stored(cluster, it))
        })
        .await;
        let commit = kits_commit().unwrap();
        recovering.go_away();
        laptop.go_away();
        admin.start();
        admin.opened().await.unwrap();
        revoke(&admin, &laptop).await;
        assert!(!is_stored(cluster, commit));
    });
}

#[test]
fn a_second_rotation_does_not_hide_the_kits_grant_of_the_first() {
    play(setup(), async |cluster| {
        let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
        [&writer, &other].into_iter().for_each(Node::go_away);
        let (first, stale) = (epoch(&admin), all_stale(cluster));
        admin.space().set_role(writer.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;
        admin.write("plan", "").await.unwrap();
        let begin = || admin.space().set_role(other.id(), ReadOnly);
        let (grant, _) = hold_rotation(cluster, &admin, &writer, begin).await;
        admin.go_away();
        [grant, stale].iter().for_each(Rule::release);
        cluster.world().sleep(STALENESS).await;
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        assert!(recovered.entry("plan").is_some());
    });
}

/// The kit's ballot is from before the promotion.
#[test]
fn a_late_recovery_does_not_give_up_the_branch_of_an_admin_that_was_demoted_and_promoted_again() {
    play(setup(), async |cluster| {
        let (founder, [deputy, other]) = team(cluster, [Admin, Writer]).await;
        founder.space().set_role(deputy.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        let kit = DeviceKeys::new(cluster.kit().secret);
        let is_ballot = named(mailbox(cluster, &kit, &kit));
        let recovering = cluster.recover();
        let ballot = on(cluster, Action::Watch, (&recovering, Verb::Put), is_ballot);
        caught(cluster, &ballot, 1).await;
        recovering.machine().pause();

        let demoted = epoch(&founder);
        founder.space().set_role(deputy.id(), Admin).unwrap();
        until(cluster, "the promotion", || epoch(&deputy) != demoted).await;
        founder.crash();
        other.crash();
        let promoted = epoch(&deputy);
        deputy.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "its own rotation", || epoch(&deputy) != promoted).await;
        deputy.write("plan", "").await.unwrap();
        deputy.crash();
        recovering.machine().resume();
        sees(cluster, &recovering, "plan").await;
    });
}

#[test]
fn the_kit_gets_past_an_admission_that_was_never_published() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let unpublished =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), named(log_of(&admin)));
        let joiner = apply(cluster, &writer).await;
        caught(cluster, &unpublished, 1).await;
        cluster.world().sleep(secs(1)).await;
        admin.go_away();
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        joiner.opened().await.unwrap();
        revoke(&recovered, &admin).await;
    });
}

#[test]
fn an_admin_admits_no_device_whose_papers_only_its_own_disk_has() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        let unsaved =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), named(log_of(&admin)));
        let joiner = cluster.begin_join(&admin, Writer, true).await.unwrap();
        let backup = admin.snapshot();
        caught(cluster, &unsaved, 1).await;
        cluster.world().sleep(secs(20)).await;
        admin.crash();
        admin.restore(backup);
        unsaved.release();
        admin.start();
        joiner.opened().await.unwrap();
        joiner.write("plan", "").await.unwrap();
        sees(cluster, &admin, "plan").await;
    });
}

#[test]
fn the_kit_knows_an_admin_whose_enrolment_is_erased() {
    play(setup(), async |cluster| {
        let (founder, [writer]) = team(cluster, [Writer]).await;
        let (log, end) = (log_of(&founder), log_end(cluster, &founder));
        let fail = |node| on(cluster, Action::Fail(Unreachable), (node, Verb::Put), is_content);
        let _no_archive = fail(&founder);
        let deputy = cluster.join(&founder, Admin).await;
        let (no_archive, before) = (fail(&deputy), epoch(&deputy));
        founder.go_away();
        deputy.space().set_role(writer.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&deputy) != before).await;
        [&deputy, &writer].into_iter().for_each(Node::crash);
        lose(cluster, &log[end..]).await;
        let recovered = cluster.recover();
        let devices = recovered.opened().await.unwrap().devices();
        assert!(devices.iter().any(|device| device.id == deputy.id()));
        no_archive.release();
    });
}

#[test]
fn the_kit_finds_the_closing_of_an_epoch_that_its_grants_skip() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        ana.write("plan", "").await.unwrap();
        revoke(&ben, &laptop).await;
        let (kit, bens) = (DeviceKeys::new(cluster.kit().secret), epoch(&ben));
        let grant = keys(&ben).pair(&kit.identity()).grant(ben.id(), kit.id(), 1);
        agree(cluster, &ana, &ben).await;
        ben.go_away();
        ana.revoke(&ben).await.unwrap();
        until(cluster, "Ana rotates", || epoch(&ana) != bens).await;
        ana.crash();
        // Her letters have his papers.
        lose(cluster, &[mailbox(cluster, &keys(&ana), &kit), vec![grant]].concat()).await;

        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        assert!(recovered.entry("plan").is_some());
    });
}

#[test]
fn a_sleeper_finds_the_kits_grant_on_the_one_home_that_has_it() {
    for holder in 0..3 {
        play(setup(), async |cluster| {
            let (admin, [sleeper]) = team(cluster, [Writer]).await;
            let (kit, first) = (DeviceKeys::new(cluster.kit().secret), epoch(&sleeper));
            let grant = kit.pair(&keys(&sleeper).identity()).grant(kit.id(), sleeper.id(), 1);
            sleeper.crash();
            admin.go_away();
            let recovered = cluster.recover();
            recovered.opened().await.unwrap();
            revoke(&recovered, &admin).await;
            for store in cluster.world().stores().iter().filter(|it| it.index() != holder) {
                store.poke(grant, None);
            }
            cluster.world().sleep(STALENESS).await;
            sleeper.start();
            sleeper.opened().await.unwrap();
            until(cluster, "it follows", || epoch(&sleeper) != first).await;
            assert!(!took(cluster, "an epoch was abandoned"));
        });
    }
}

#[test]
fn the_kit_reaches_a_device_that_joined_after_it_had_read_the_space() {
    play(setup(), async |cluster| {
        let (admin, [writer, reader]) = team(cluster, [Writer, Writer]).await;
        let kit = DeviceKeys::new(cluster.kit().secret);
        let letters = unwritten(cluster, mailbox(cluster, &keys(&admin), &kit));
        let recovered = cluster.recover();
        let machine = recovered.machine().clone();
        let pickup = on(cluster, Action::Watch, (&recovered, Verb::Put), move |_| {
            machine.pause();
            true
        });
        caught(cluster, &pickup, 1).await;
        pickup.release();
        let (first, phone) = (epoch(&admin), cluster.join_mine(&writer, Writer).await);
        admin.space().set_role(reader.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&phone) != first).await;
        admin.go_away();
        // They have its papers.
        lose(cluster, &letters).await;

        recovered.machine().resume();
        recovered.opened().await.unwrap();
        revoke(&recovered, &admin).await;
        agree(cluster, &recovered, &phone).await;
    });
}

/// Recovers while the last home is out. Then the first is out, and the second `forgets` that recovery.
async fn recover_twice(
    cluster: &Cluster,
    recovery: Recovery,
    forgets: impl FnOnce(&SimStore),
) -> (Node, Node) {
    cluster.node(0).go_away();
    cluster.node(1).crash();
    cluster.store(2).stop();
    let first = cluster.recover();
    first.opened().await.unwrap();
    first.crash();
    cluster.store(2).start();
    forgets(&cluster.store(1));
    cluster.store(0).stop();
    cluster.world().sleep(STALENESS).await;
    let second = cluster.recover_with(recovery);
    cluster.world().sleep(secs(120)).await;
    (first, second)
}

fn lists(by: &Node, device: &Node) -> bool {
    by.space().devices().iter().any(|it| it.id == device.id())
}

#[test]
fn a_second_recovery_waits_for_the_home_that_is_out_if_another_has_lost_its_disk() {
    play(setup(), async |cluster| {
        team(cluster, [Writer]).await;
        let (first, second) = recover_twice(cluster, Recovery::default(), SimStore::wipe).await;
        cluster.store(0).start();
        second.opened().await.unwrap();
        assert!(lists(&second, &first));
    });
}

fn used_before() -> Recovery {
    Recovery { hears_every_home: true, ..Recovery::default() }
}

#[test]
fn a_second_recovery_that_is_known_for_one_waits_for_the_home_that_is_out() {
    play(setup(), async |cluster| {
        team(cluster, [Writer]).await;
        let backup = cluster.store(1).backup();
        let (first, second) = recover_twice(cluster, used_before(), |it| it.restore(backup)).await;
        assert!(second.try_space().is_none());
        cluster.store(0).start();
        second.opened().await.unwrap();
        assert!(lists(&second, &first));
    });
}

#[test]
fn an_admin_that_recovered_with_a_home_out_takes_no_later_recovery_for_an_earlier_one() {
    recover_again_beside_an_unsure_admin(false);
}

#[test]
fn a_lost_grant_that_a_later_recovery_makes_anew_is_no_sign_of_an_earlier_one() {
    recover_again_beside_an_unsure_admin(true);
}

fn recover_again_beside_an_unsure_admin(loses_grant: bool) {
    play(setup(), async |cluster| {
        let (founder, []) = team(cluster, []).await;
        founder.go_away();
        cluster.store(0).stop();
        let first = cluster.recover();
        first.opened().await.unwrap();
        first.crash();
        cluster.store(0).start();
        cluster.world().sleep(STALENESS).await;
        let kit = DeviceKeys::new(cluster.kit().secret);
        let ballot = named(mailbox(cluster, &kit, &kit));
        let held = cluster
            .world()
            .rule(Action::Hold, move |it| loses_grant && it.verb == Verb::Put && ballot(it));
        let second = cluster.recover_with(used_before());
        if loses_grant {
            caught(cluster, &held, 1).await;
            lose(cluster, &[kit.pair(&kit.identity()).grant(kit.id(), kit.id(), 1)]).await;
            held.release();
        }
        second.opened().await.unwrap();
        assert!(lists(&second, &first));
        second.crash();
        first.start();
        first.opened().await.unwrap();
        cluster.world().sleep(secs(300)).await;
        first.write("plan", "").await.unwrap();
    });
}

/// The home that was full looks like one that went back to a backup, so one sound home is left.
#[test]
fn the_kit_does_without_a_lost_home_only_when_told_to_if_another_has_missed_the_last_keys() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let first = epoch(&admin);
        let full =
            cluster.world().rule(Action::Fail(Full), |it| (it.store, it.verb) == (2, Verb::Put));
        admin.space().set_role(writer.id(), ReadOnly).unwrap();
        until(cluster, "the writer follows", || epoch(&writer) != first).await;
        cluster.world().sleep(2 * STALENESS).await;
        admin.go_away();
        writer.crash();
        cluster.store(0).destroy();
        full.release();
        let untold = cluster.recover();
        cluster.world().sleep(secs(120)).await;
        assert!(untold.try_space().is_none());
        untold.go_away();
        let destroyed = vec![cluster.store(0).spec().url];
        let told = cluster.recover_with(Recovery { destroyed, ..Recovery::default() });
        told.opened().await.unwrap();
        told.write("plan", "").await.unwrap();
    });
}

#[test]
fn a_second_recovery_that_missed_the_first_says_no_done_until_the_kit_has_joined_them() {
    play(setup(), async |cluster| {
        let (founder, [_]) = team(cluster, [Writer]).await;
        let backup = cluster.store(1).backup();
        let (first, second) =
            recover_twice(cluster, Recovery::default(), |it| it.restore(backup)).await;
        second.revoke(&founder).await.unwrap();
        second.reach(&founder, Stage::CutOff).await;
        cluster.store(0).start();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(second.stage(&founder), Some(Stage::CutOff));
        assert_eq!(second.write("plan", "").await, Err(Obstacle::EarlierRecovery.error()));

        let third = cluster.recover_with(used_before());
        third.opened().await.unwrap();
        assert!(lists(&third, &first) && lists(&third, &second));
        second.reach(&founder, Stage::Done).await;
        assert!(lists(&second, &first));
        second.write("plan", "").await.unwrap();
    });
}

#[test]
fn the_grant_of_a_try_that_failed_is_no_sign_of_an_earlier_recovery() {
    play(setup(), async |cluster| {
        let (founder, []) = team(cluster, []).await;
        founder.go_away();
        let kit = DeviceKeys::new(cluster.kit().secret);
        let is_first = named([kit.pair(&kit.identity()).grant(kit.id(), kit.id(), 1)]);
        let puts =
            cluster.world().rule(Action::HoldReply, move |it| it.verb == Verb::Put && is_first(it));
        let failed = cluster.recover();
        caught(cluster, &puts, 3).await;
        cluster.world().sleep(secs(1)).await;
        failed.go_away();
        puts.release();
        cluster.world().sleep(2 * STALENESS).await;

        let outage = cluster.world().rule(Action::Fail(Unreachable), |it| it.store == 0);
        let heir = cluster.recover();
        heir.opened().await.unwrap();
        outage.release();
        cluster.world().sleep(secs(300)).await;
        heir.write("plan", "").await.unwrap();
    });
}

#[test]
fn an_admin_that_wakes_in_an_emptied_epoch_says_no_done_while_its_request_lies_there() {
    play(setup(), async |cluster| {
        let (admin, [laptop, sleeper]) = team(cluster, [Writer, Admin]).await;
        let (log, old) = (log_of(&sleeper), epoch(&sleeper));
        let (ballots, mut news) = (letters(cluster, &sleeper), letters(cluster, &admin));
        news.extend(grants(&admin, &sleeper));
        sleeper.crash();
        revoke(&admin, &laptop).await;
        admin.crash();
        let stores = cluster.world().stores();
        let copies =
            stores.iter().flat_map(|it| news.iter().map(move |name| (it, *name, it.peek(*name))));
        let copies = Vec::from_iter(copies);
        lose(cluster, &news).await;

        let puts = on(cluster, Action::Watch, (&sleeper, Verb::Put), named(log.clone()));
        let votes = on(cluster, Action::Fail(Unreachable), (&sleeper, Verb::Put), named(ballots));
        let deletions =
            on(cluster, Action::Fail(Unreachable), (&sleeper, Verb::Delete), named(log));
        sleeper.start();
        sleeper.opened().await.unwrap();
        sleeper.revoke(&laptop).await.unwrap();
        caught(cluster, &puts, 1).await;
        assert!(took(cluster, "an epoch was abandoned"));
        sleeper.reach(&laptop, Stage::CutOff).await;
        copies.into_iter().for_each(|(store, name, bytes)| store.poke(name, bytes));
        until(cluster, "the sleeper follows", || epoch(&sleeper) != old).await;
        votes.release();
        cluster.world().sleep(secs(20)).await;
        assert!(is_stored(cluster, puts.caught()[0].name));
        assert_eq!(sleeper.stage(&laptop), Some(Stage::CutOff));
        deletions.release();
        sleeper.reach(&laptop, Stage::Done).await;
    });
}
