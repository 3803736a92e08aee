//! An admin that dies during a revocation holds it up only for one silence.

use std::time::Duration;

use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Exchange, Node, Verb};

use crate::{rotations::large_team, script::*};

const STEPPED_IN: &str = "an admin stepped in for a silent one";

/// Has an admin revoke a device, and returns once the new keys have been out for this long.
async fn rotate(cluster: &Cluster, admin: &Node, lost: &Node, and_wait: Duration) {
    let old = epoch(admin);
    admin.revoke(lost).await.unwrap();
    until(cluster, "the commit", || epoch(admin) != old).await;
    cluster.world().sleep(and_wait).await;
}

#[test]
fn another_admin_finishes_a_drain_or_a_job_with_no_further_change_of_keys() {
    for after_commit in [2, 6, 9, 11] {
        play(setup(), async |cluster| {
            let (ana, [ben, cal, lost]) = team(cluster, [Admin, Admin, Writer]).await;
            lost.write("plan", "secret").await.unwrap();
            rotate(cluster, &ana, &lost, secs(after_commit)).await;
            let new = epoch(&ana);
            assert_ne!(ana.stage(&lost), Some(Stage::Done));
            ana.crash();
            let is_done = || [&ben, &cal].iter().any(|it| it.stage(&lost) == Some(Stage::Done));
            assert!(cluster.world().until(secs(20), is_done).await, "{after_commit}");
            assert_eq!([epoch(&ben), epoch(&cal)], [new; 2]);
        });
    }
}

#[test]
fn no_admin_closes_for_an_issuer_whose_grants_are_not_on_every_home() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, lost]) = team(cluster, [Admin, Writer, Writer]).await;
        let is_grant = named(unwritten(cluster, grants(&ana, &writer)));
        let misses = move |it: &_| is_grant(it) && it.store == 2;
        on(cluster, Action::Fail(Unreachable), (&ana, Verb::Put), misses);
        rotate(cluster, &ana, &lost, secs(6)).await;
        let new = epoch(&ana);
        ana.crash();
        assert!(cluster.world().until(secs(30), || ben.stage(&lost) == Some(Stage::Done)).await);
        assert_ne!(epoch(&ben), new);
    });
}

#[test]
fn a_done_that_rests_on_an_issuers_word_is_withdrawn_when_that_one_is_lost() {
    play(setup(), async |cluster| {
        let (ana, [ben, lost]) = team(cluster, [Admin, Writer]).await;
        // Otherwise Ana may win the ballot, and be the issuer herself.
        ana.machine().pause();
        rotate(cluster, &ben, &lost, secs(3)).await;
        ana.machine().resume();
        ben.go_away();
        ana.reach(&lost, Stage::Done).await;
        ana.revoke(&ben).await.unwrap();
        ana.reach(&ben, Stage::CutOff).await;
        assert_eq!(ana.stage(&lost), Some(Stage::CutOff));
        ana.reach(&lost, Stage::Done).await;
    });
}

#[test]
fn nobody_steps_in_for_an_admin_whose_move_is_only_slow() {
    play(setup(), async |cluster| {
        let (ana, [_ben, lost]) = team(cluster, [Admin, Writer]).await;
        all_stale(cluster);
        let slow = on(cluster, Action::Defer, (&ana, Verb::Delete), is_move);
        rotate(cluster, &ana, &lost, secs(120)).await;
        assert!(!slow.caught().is_empty() && log_end(cluster, &ana) < 80);
        slow.release();
        ana.reach(&lost, Stage::Done).await;
        assert!(!took(cluster, STEPPED_IN));
    });
}

#[test]
fn an_admins_revocation_asks_for_nothing_of_the_epochs_that_were_emptied_long_before() {
    play(setup(), async |cluster| {
        let ([ana, ben, _], writers) = large_team(cluster, 18).await;
        writers[1].write("plan", "secret").await.unwrap();
        let (is_old, from) = (named(log_of(&writers[1])), ana.machine().id());
        let asks_since = |start: usize| {
            let asks = |it: &Exchange| it.request.from == from && is_old(&it.request);
            cluster.world().with_log(|log| log[start..].iter().any(asks))
        };
        revoke(&ben, &writers[0]).await;
        let done = cluster.world().with_log(<[_]>::len);
        cluster.world().sleep(secs(30)).await;
        assert!(asks_since(done));
        // Until then a late put could land there, and each revocation looks for that.
        cluster.world().sleep(secs(17 * 60)).await;
        let asked = cluster.world().with_log(<[_]>::len);
        revoke(&ana, &ben).await;
        assert!(!asks_since(asked));
    });
}
