//! Grants and log entries are read in order, so a place that stays empty hides all that follow it.

use cranny_engine::StoreErrorKind::Unreachable;
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Setup, StoreProfile, Verb};

use crate::script::*;

#[test]
fn a_writer_that_returns_to_an_epoch_fills_the_place_that_it_left_unsaved() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, reader, laptop]) =
            team(cluster, [Admin, Writer, Writer, Writer]).await;
        let phone = cluster.join_mine(&writer, Writer).await;
        // Ana's revocation shows only after Ben has rotated twice beside it.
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
        until(cluster, "the writer turns to the clean epoch", || epoch(&writer) != highest).await;
        writer.insist(async |space| space.refresh().await).await.unwrap();
        outage.release();
        // Now neither is clean, and the highest is written in again.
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
            until(cluster, "it starts anew", || epoch(&ana) != before).await;
            ben.write("plan", "").await.unwrap();
            sleeper.start();
            sees(cluster, &sleeper, "plan").await;
        });
    }
}

#[test]
fn a_device_that_was_pointed_past_an_epoch_hears_the_admin_that_it_appointed() {
    play(setup(), async |cluster| {
        let (founder, [deputy, sponsor]) = team(cluster, [Writer, Writer]).await;
        let second_grant = grants(&founder, &deputy)[2];
        deputy.machine().set_online(false);
        let joiner = join_unnoticed(cluster, &founder, &sponsor, &deputy).await;
        sponsor.go_away();
        let first = epoch(&joiner);
        founder.start_idle();
        founder.opened().await.unwrap().set_role(deputy.id(), Writer).unwrap();
        founder.start();
        until(cluster, "the joiner is granted to", || epoch(&joiner) != first).await;
        founder.go_away();
        founder.tamper(second_grant, None).await;
        cluster.world().sleep(2 * STALENESS).await;

        deputy.machine().set_online(true);
        until(cluster, "the deputy is named", || deputy.space().status().role == Admin).await;
        revoke(&deputy, &founder).await;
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
        until(cluster, "Ana rotates beside him", || epoch(&ana) != first).await;
        ana.machine().pause();
        ben.space().set_role(reader.id(), Writer).unwrap();
        until(cluster, "Ben merges", || epoch(&ben).depth == first.depth + 2).await;
        assert!(took(cluster, "concurrent epochs were merged"));
        // With two homes a read takes either one's word.
        assert!(added.peek(grant).is_some(), "the new home hides Ben's grants from Ana");
        ana.machine().resume();
    });
}
