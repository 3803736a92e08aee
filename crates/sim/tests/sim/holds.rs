//! In a large space, the drain passes during the ballot.

use cranny_engine::{Safeguard, Stage};
use cranny_format::{Name, enrolment::Role, hold::HOLD_MAX};
use cranny_sim::{Action, Cluster, Node, Promise, Verb};

use crate::{rotations::large_team, script::*};

const EARLY: &str = "holds let an epoch close early";

/// The other admins, one that has never rotated, a device for it to revoke, and a writer that stays.
async fn scene(cluster: &Cluster) -> ([Node; 2], [Node; 3]) {
    let ([founder, admin, third], writers) = large_team(cluster, 14).await;
    ([founder, third], [admin, writers[0].clone(), writers[1].clone()])
}

/// The name of an admin's first grant to a device, where that finds a hold.
fn second_name(admin: &Node, to: &Node) -> Name {
    keys(admin).pair(&keys(to).identity()).held_grant(admin.id(), to.id(), 1)
}

#[test]
fn a_write_that_lands_after_the_commit_is_not_called_saved_before_an_early_closing() {
    play_needing_times(12, Safeguard::Hold, Promise::Delivery, setup(), async |cluster| {
        let ([founder, _], [admin, lost, writer]) = scene(cluster).await;
        // It has not waived its lead. After a single wait, the lost device's last saves would hold the closing up.
        cluster.join(&founder, Role::ReadOnly).await;
        // Any reader could find the write, and carry it.
        let is_bystander = |it: &&Node| it.id() != admin.id() && it.id() != writer.id();
        cluster.nodes().iter().filter(is_bystander).for_each(Node::crash);
        writer.write("first", "").await.unwrap();
        let old = epoch(&admin);
        let entry = on(cluster, Action::Defer, (&writer, Verb::Put), named(log_of(&writer)));
        let last_words = async {
            writer.write("last", "").await.unwrap();
            writer.go_away();
        };
        let revocation = async {
            caught(cluster, &entry, 3).await;
            // A move that waited for its copies to show would outlast the late write.
            let stale =
                cluster.world().rule(Action::Stale, |it| it.verb == Verb::Get && !is_move(it));
            admin.revoke(&lost).await.unwrap();
            until(cluster, "the commit", || epoch(&admin) != old).await;
            // The look that would confirm it misses the commit, and the last look misses the write.
            cluster.world().sleep(STALENESS - secs(1)).await;
            entry.release();
            admin.reach(&lost, Stage::CutOff).await;
            cluster.world().sleep(2 * STALENESS).await;
            stale.release();
        };
        futures::join!(last_words, revocation);
        assert!(took(cluster, EARLY));
        cluster.world().sleep(PAST_THE_PROMISE).await;
    });
}

#[test]
fn a_hold_that_lands_late_hides_no_grant_and_both_names_go_with_their_device() {
    play(setup(), async |cluster| {
        let (_, [admin, lost, sleeper]) = scene(cluster).await;
        let names = [grants(&admin, &sleeper)[0], second_name(&admin, &sleeper)];
        sleeper.crash();
        admin.revoke(&lost).await.unwrap();
        until(cluster, "the hold", || cluster.store(0).peek(names[0]).is_some()).await;
        let hold = cluster.store(0).peek(names[0]);
        admin.reach(&lost, Stage::Done).await;
        assert!(took(cluster, EARLY));
        assert!(
            is_stored(cluster, names[1]),
            "the rotation has put no grant under the second name"
        );
        lose(cluster, &names[..1]).await;
        admin.insist(async |space| space.check(true).await).await.unwrap();
        let grant = cluster.store(0).peek(names[0]);
        assert!(grant.is_some() && grant != hold, "a repair has put a grant in its place");

        cluster.world().stores().iter().for_each(|store| store.poke(names[0], hold.clone()));
        cluster.world().sleep(STALENESS).await;
        sleeper.start();
        agree(cluster, &sleeper, &admin).await;
        revoke(&admin, &sleeper).await;
        assert!(!names.into_iter().any(|name| is_stored(cluster, name)));
    });
}

#[test]
fn a_repair_makes_a_grant_anew_that_is_lost_behind_its_hold() {
    play(setup(), async |cluster| {
        let (_, [admin, lost, sleeper]) = scene(cluster).await;
        sleeper.crash();
        revoke(&admin, &lost).await;
        assert!(took(cluster, EARLY));
        lose(cluster, &[second_name(&admin, &sleeper)]).await;
        let check = admin.insist(async |space| space.check(true).await).await.unwrap();
        assert_eq!((check.bad_copies, check.repaired), (3, 3));
        sleeper.start();
        agree(cluster, &sleeper, &admin).await;
    });
}

#[test]
fn a_hold_ends_by_itself() {
    play(setup(), async |cluster| {
        let (others, [admin, lost, writer]) = scene(cluster).await;
        let phone = cluster.join_mine(&writer, Role::Writer).await;
        others.iter().for_each(Node::crash);
        let name = second_name(&admin, &writer);
        let grant = on(cluster, Action::Defer, (&admin, Verb::Put), named([name]));
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &grant, 3).await;
        cluster.world().sleep(secs(2)).await;
        let asked = cluster.world().now();
        writer.revoke(&phone).await.unwrap();
        writer.reach(&phone, Stage::CutOff).await;
        let wait = cluster.world().now() - asked;
        assert!((3 * STALENESS..HOLD_MAX).contains(&wait), "{wait:?}");
    });
}

#[test]
fn a_hold_that_has_ended_shortens_no_drain() {
    play(setup(), async |cluster| {
        let (others, [admin, lost, writer]) = scene(cluster).await;
        others.iter().for_each(Node::crash);
        let name = second_name(&admin, &writer);
        let grant = on(cluster, Action::Defer, (&admin, Verb::Put), named([name]));
        admin.revoke(&lost).await.unwrap();
        cluster.world().sleep(HOLD_MAX).await;
        assert!(!grant.caught().is_empty());
        grant.release();
        admin.reach(&lost, Stage::Done).await;
        assert!(!took(cluster, EARLY));
    });
}

#[test]
fn an_admin_that_starts_again_counts_on_no_second_hold() {
    play(setup(), async |cluster| {
        let (others, [admin, lost, writer]) = scene(cluster).await;
        others.iter().for_each(Node::crash);
        let hold = grants(&admin, &writer)[0];
        admin.revoke(&lost).await.unwrap();
        until(cluster, "the hold", || is_stored(cluster, hold)).await;
        admin.start();
        admin.reach(&lost, Stage::Done).await;
        assert!(!took(cluster, EARLY));
        agree(cluster, &writer, &admin).await;
    });
}

/// The heir's signs of work are held like any other write, and the third admin must not take it for dead.
#[test]
fn a_dead_admins_hold_sets_off_no_duel_between_the_others() {
    play(setup(), async |cluster| {
        let ([heir, _], [admin, lost, writer]) = scene(cluster).await;
        let (old, hold) = (epoch(&heir), grants(&admin, &writer)[0]);
        admin.revoke(&lost).await.unwrap();
        until(cluster, "the hold", || is_stored(cluster, hold)).await;
        admin.crash();
        until(cluster, "the request is heard", || heir.stage(&lost).is_some()).await;
        assert!(cluster.world().until(5 * STALENESS, || epoch(&heir) != old).await);
    });
}

#[test]
fn an_admin_takes_no_hold_for_a_forged_grant() {
    play(setup(), async |cluster| {
        let (_, [admin, lost, _]) = scene(cluster).await;
        revoke(&admin, &lost).await;
        assert!(took(cluster, EARLY));
        assert!(!took(cluster, "tampering reported"));
    });
}

#[test]
fn each_admin_in_turn_changes_the_keys_within_a_single_wait() {
    play(setup(), async |cluster| {
        let (admins, writers) = large_team(cluster, 14).await;
        cluster.world().sleep(PAST_THE_PROMISE).await;
        for (admin, lost) in admins.iter().rev().zip(&writers) {
            let (old, asked) = (epoch(admin), cluster.world().now());
            admin.revoke(lost).await.unwrap();
            until(cluster, "the commit", || epoch(admin) != old).await;
            let wait = cluster.world().now() - asked;
            assert!((STALENESS..2 * STALENESS).contains(&wait), "{wait:?}");
            admin.reach(lost, Stage::Done).await;
            cluster.settle().await;
        }
    });
}

#[test]
fn two_admins_that_ask_within_a_wait_of_each_other_fork_nothing() {
    play(setup(), async |cluster| {
        let (admins, writers) = large_team(cluster, 14).await;
        for (turn, writers) in writers.chunks(2).take(6).enumerate() {
            cluster.world().sleep(PAST_THE_PROMISE).await;
            let stale = all_stale(cluster);
            for (admin, writer) in admins.iter().cycle().skip(turn).zip(writers) {
                admin.space().set_role(writer.id(), Role::ReadOnly).unwrap();
                cluster.world().sleep(STALENESS * turn as u32 / 5).await;
            }
            let is_demoted = |it: &Node| it.space().role() == Role::ReadOnly;
            until(cluster, "both demotions", || writers.iter().all(is_demoted)).await;
            stale.release();
        }
        assert!(!took(cluster, "the chain of admins forked"));
    });
}

#[test]
fn an_admin_puts_holds_while_an_earlier_move_has_only_its_look_left() {
    play(setup(), async |cluster| {
        let ([first, second, _], writers) = large_team(cluster, 14).await;
        let marker = named([epoch_key(&first).marker().name]);
        let last_step = on(cluster, Action::Defer, (&first, Verb::Delete), marker);
        first.revoke(&writers[0]).await.unwrap();
        caught(cluster, &last_step, 1).await;
        cluster.world().sleep(2 * STALENESS).await;
        let old = epoch(&second);
        second.revoke(&writers[1]).await.unwrap();
        until(cluster, "the commit", || epoch(&second) != old).await;
        assert!(first.stage(&writers[0]) < Some(Stage::Done));
        assert!(is_stored(cluster, second_name(&second, &writers[2])));
        last_step.release();
        first.reach(&writers[0], Stage::Done).await;
        second.reach(&writers[1], Stage::Done).await;
    });
}
