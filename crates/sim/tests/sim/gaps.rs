//! Grants and log entries are read in order, so a place that stays empty hides all that follow it.

use std::time::Duration;

use cranny_engine::{
    Stage,
    StoreErrorKind::{Full, Unreachable},
};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Setup, StoreProfile, Verb};

use crate::script::*;

#[test]
fn a_late_commit_leaves_no_gap_where_a_writer_has_a_place_unsaved() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, reader, laptop]) =
            team(cluster, [Admin, Writer, Writer, Writer]).await;
        let phone = cluster.join_mine(&writer, Writer).await;
        // Ana's revocation shows only after Ben has rotated twice after it.
        on(cluster, Action::Hold, (&ana, Verb::Put), named(log_of(&ana)));
        let revoking = hold_rotation(cluster, &ana, &reader, || Ok(()));
        let ((grant, key), asked) = tokio::join!(biased; revoking, ana.revoke(&laptop));
        asked.unwrap();
        let commit = on(cluster, Action::Hold, (&ana, Verb::Put), named([key.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
        ana.machine().pause();
        for role in [ReadOnly, Writer] {
            let before = epoch(&ben);
            ben.space().set_role(reader.id(), role).unwrap();
            until(cluster, "a rotation", || epoch(&ben) != before).await;
        }
        let highest = epoch(&ben);
        ben.machine().pause();
        until(cluster, "the writer follows", || epoch(&writer) == highest).await;

        let outage =
            on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), named(log_of(&writer)));
        writer.write("plan", "").await.unwrap_err();
        commit.release();
        cluster.world().sleep(2 * STALENESS).await;
        outage.release();
        writer.insist(async |space| space.refresh().await).await.unwrap();
        writer.revoke(&phone).await.unwrap();
        cluster.world().sleep(secs(20)).await;
        assert!(reader.stage(&phone).is_some(), "the request lies behind a gap");
        assert_eq!(epoch(&writer), highest);
    });
}

#[test]
fn a_corrupt_copy_of_an_abandoned_grant_is_not_spread() {
    for (missed, corrupt) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        play(setup(), async |cluster| {
            let (ana, [ben, laptop, sleeper]) = team(cluster, [Admin, Writer, Writer]).await;
            sleeper.crash();
            let first = grants(&ben, &sleeper)[0];
            let half = on(cluster, Action::Fail(Unreachable), (&ben, Verb::Put), move |it| {
                (it.store, it.name) == (missed, first)
            });
            let begin = || ben.space().set_role(laptop.id(), ReadOnly);
            let (grant, _) = hold_rotation(cluster, &ben, &ana, begin).await;
            ben.crash();
            grant.release();
            half.release();
            cluster.store(corrupt).corrupt(first);
            revoke(&ana, &laptop).await;
            let before = epoch(&ana);
            ben.start();
            // His wish about the laptop has lapsed, so he needs another reason to rotate.
            ben.opened().await.unwrap().set_role(sleeper.id(), ReadOnly).unwrap();
            until(cluster, "it starts anew", || epoch(&ana) != before).await;
            ben.write("plan", "").await.unwrap();
            sleeper.start();
            sees(cluster, &sleeper, "plan").await;
        });
    }
}

#[test]
fn an_admin_whose_demotion_a_thief_hid_splits_nobody_from_a_later_joiner() {
    play(setup(), async |cluster| {
        let (founder, [deputy, sponsor]) = team(cluster, [Writer, Writer]).await;
        let second_grant = grants(&founder, &deputy)[2];
        deputy.machine().set_online(false);
        let joiner = join_unnoticed(cluster, &founder, &sponsor, &deputy).await;
        founder.start_idle();
        founder.opened().await.unwrap().set_role(deputy.id(), Writer).unwrap();
        founder.start();
        joiner.opened().await.unwrap();
        sponsor.go_away();
        founder.go_away();
        founder.tamper(second_grant, None).await;
        cluster.world().sleep(2 * STALENESS).await;

        deputy.machine().set_online(true);
        until(cluster, "the deputy is named", || deputy.space().status().role == Admin).await;
        deputy.revoke(&founder).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        assert!(deputy.stage(&founder) < Some(Stage::Done), "it is an admin no longer");
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        revoke(&recovered, &founder).await;
        joiner.write("news", "").await.unwrap();
        sees(cluster, &deputy, "news").await;
    });
}

#[test]
fn a_grant_that_is_too_new_to_show_is_not_taken_for_absent() {
    let profile = StoreProfile { stale_chance: 0.0, ..setup().profile };
    play(Setup { stores: 1, profile, ..setup() }, async |cluster| {
        let (ana, [ben, reader]) = team(cluster, [Admin, Writer]).await;
        let (first, grant) = (epoch(&ana), grants(&ben, &ana)[0]);
        cluster.world().rule(Action::Stale, move |it| (it.verb, it.name) == (Verb::Get, grant));
        ben.space().set_role(reader.id(), ReadOnly).unwrap();
        until(cluster, "Ben rotates", || epoch(&ben) != first).await;
        let added = cluster.world().add_store(cluster.setup().profile);
        ana.space().set_store(added.spec()).unwrap();
        until(cluster, "Ana rotates after him", || epoch(&ana).depth == first.depth + 2).await;
        ana.machine().pause();
        ben.space().set_role(reader.id(), Writer).unwrap();
        until(cluster, "Ben rotates again", || epoch(&ben).depth == first.depth + 3).await;
        ben.write("plan", "").await.unwrap();
        ben.machine().pause();
        // With two homes a read takes either one's word.
        let next = grants(&ben, &ana)[1];
        assert!(added.peek(next).is_some(), "the new home hides Ben's grant from Ana");
        ana.machine().resume();
        sees(cluster, &ana, "plan").await;
    });
}

#[test]
fn a_cut_off_finds_a_pickup_whose_announcement_only_one_home_has() {
    for holder in 0..3 {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            admin.crash();
            let (log, seed) = (log_of(&laptop), anchor(&laptop).ticket.seed);
            let first = log[log_end(cluster, &laptop)];
            // A lost share has it move its pickup.
            cluster.store(0).poke(shares(&laptop)[0], None);
            until(cluster, "a new pickup", || anchor(&laptop).ticket.seed != seed).await;
            laptop.steal_keys();
            laptop.go_away();
            for store in cluster.world().stores().iter().filter(|it| it.index() != holder) {
                store.poke(first, None);
            }
            cluster.world().sleep(STALENESS).await;
            // It answers last, so a quorum does without it.
            let slow = Duration::from_millis(400);
            cluster.store(holder).tune(|it| (it.latency, it.latency_tail) = (slow, slow));
            admin.start();
            admin.opened().await.unwrap();
            admin.revoke(&laptop).await.unwrap();
            admin.reach(&laptop, Stage::CutOff).await;
            let left = shares(&laptop).into_iter().filter(|share| is_stored(cluster, *share));
            assert!(left.count() < 2);
        });
    }
}

#[test]
fn a_cut_off_finds_a_moved_pickup_with_one_home_out_and_another_rolled_back() {
    for is_announcement in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            admin.crash();
            let (log, seed) = (log_of(&laptop), anchor(&laptop).ticket.seed);
            let (end, backup) = (log_end(cluster, &laptop), cluster.store(1).backup());
            // The third home misses the announcement, or an entry before it.
            let (name, mut is_first) = (log[end], true);
            on(cluster, Action::Fail(Unreachable), (&laptop, Verb::Put), move |it| {
                (it.name, it.store) == (name, 2) && std::mem::take(&mut is_first)
            });
            if !is_announcement {
                laptop.write("plan", "").await.unwrap();
                // It does not live to make the last copy.
                laptop.start();
                laptop.opened().await.unwrap();
            }
            cluster.store(0).poke(shares(&laptop)[0], None);
            until(cluster, "a new pickup", || anchor(&laptop).ticket.seed != seed).await;
            laptop.steal_keys();
            laptop.go_away();
            // Its backup is from just before that entry, and has the new share.
            log[end..].iter().for_each(|it| cluster.store(1).poke(*it, backup.get(it).cloned()));
            cluster.store(0).stop();
            cluster.world().sleep(STALENESS).await;
            admin.start();
            admin.opened().await.unwrap();
            admin.revoke(&laptop).await.unwrap();
            admin.reach(&laptop, Stage::CutOff).await;
            let left = shares(&laptop).into_iter().filter(|share| is_stored(cluster, *share));
            assert!(left.count() < 2);
        });
    }
}

/// Two homes go back to the first moment at which they had the new shares, and the third is out.
#[test]
fn a_cut_off_finds_a_moved_pickup_in_any_backups_that_have_its_shares() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.crash();
        let (seed, mut backups) = (anchor(&laptop).ticket.seed, Vec::new());
        let homes = [1, 2].map(|home| cluster.store(home));
        cluster.store(0).poke(shares(&laptop)[0], None);
        while anchor(&laptop).ticket.seed == seed {
            backups.push(homes.each_ref().map(|home| home.backup()));
            cluster.world().sleep(Duration::from_millis(5)).await;
        }
        laptop.steal_keys();
        laptop.go_away();
        for (at, home) in homes.iter().enumerate() {
            let share = shares(&laptop)[home.index()];
            let first = backups.iter().find(|both| both[at].contains_key(&share)).unwrap();
            home.restore(first[at].clone());
        }
        cluster.store(0).stop();
        cluster.world().sleep(STALENESS).await;
        admin.start();
        admin.opened().await.unwrap();
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        let left = shares(&laptop).into_iter().filter(|share| is_stored(cluster, *share));
        assert!(left.count() < 2);
    });
}

#[test]
fn shares_that_land_after_a_cut_off_never_reach_the_disk() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (seed, waymark) = (anchor(&laptop).ticket.seed, anchor(&laptop).ticket.way().mark(0));
        let is_marked = || (0..3).all(|home| cluster.store(home).peek(waymark.name).is_some());
        let (end, notice) = (log_end(cluster, &laptop), anchor(&laptop).ticket.notice().name);
        cluster.store(0).poke(shares(&laptop)[0], None);
        until(cluster, "an announcement", || log_end(cluster, &laptop) > end).await;
        let look = on(cluster, Action::Hold, (&laptop, Verb::Get), named([notice]));
        caught(cluster, &look, 1).await;
        assert!(is_marked());
        let puts = on(cluster, Action::Hold, (&laptop, Verb::Put), |_| true);
        look.release();
        caught(cluster, &puts, 3).await;
        laptop.machine().pause();
        let notice = named([anchor(&laptop).ticket.notice().name]);
        let full = on(cluster, Action::Fail(Full), (&admin, Verb::Put), notice);
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        puts.release();
        laptop.machine().resume();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(anchor(&laptop).ticket.seed, seed);
        full.release();
        admin.reach(&laptop, Stage::Done).await;
        assert!(!puts.caught().iter().any(|put| is_stored(cluster, put.name)));
    });
}
