//! A member that is no admin comes to report a revocation as the admins do.

use cranny_engine::{LinkStage, Stage, StoreErrorKind};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Verb};

use crate::script::*;

#[test]
fn a_member_finishes_a_sweep_that_its_repair_began() {
    for resident in [true, false] {
        play(setup(), async |cluster| {
            let (admin, [member, laptop]) = team(cluster, [ReadOnly, Writer]).await;
            admin.write("plan", "secret").await.unwrap();
            let marker = epoch_key(&admin).marker().name;
            let bytes = cluster.store(0).peek(marker);
            revoke(&admin, &laptop).await;
            member.reach(&laptop, Stage::Done).await;
            admin.machine().pause();
            cluster.store(0).poke(marker, bytes);
            cluster.world().sleep(STALENESS).await;

            let sweep = on(cluster, Action::Hold, (&member, Verb::Delete), is_move);
            let repair = member.call(async |space| space.check(true).await);
            let crash = async {
                caught(cluster, &sweep, 1).await;
                member.crash();
            };
            tokio::join!(biased; repair, crash).0.unwrap_err();
            sweep.release();
            if resident {
                member.start()
            } else {
                member.start_idle()
            }
            member.opened().await.unwrap();
            assert!(member.stage(&laptop) < Some(Stage::Done));
            if !resident {
                member.insist(async |space| space.tend().await).await.unwrap();
            }
            member.reach(&laptop, Stage::Done).await;
        });
    }
}

#[test]
fn a_revoker_takes_the_archives_word_that_its_lost_device_had_ended_a_link() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let phone = cluster.join_mine(&laptop, ReadOnly).await;
        laptop.write("plan", "").await.unwrap();
        laptop.share("plan").await.unwrap();
        phone.sync().await.unwrap();
        // The phone hears of the revocation before it reads that the link has ended.
        let unread = on(cluster, Action::Hold, (&phone, Verb::Get), named(log_of(&laptop)));
        admin.crash();
        laptop.unshare("plan").await.unwrap();
        until(cluster, "it ends", || laptop.space().links()[0].stage == LinkStage::Ended).await;
        cluster.world().sleep(2 * STALENESS).await;
        admin.start();
        admin.opened().await.unwrap();
        admin.sync().await.unwrap();
        let first = epoch(&admin);
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;
        admin.machine().pause();
        phone.start();
        until(cluster, "the phone follows", || phone.stage(&laptop).is_some()).await;
        unread.release();
        phone.sync().await.unwrap();
        admin.machine().resume();
        phone.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn while_a_full_store_stops_the_move_the_revoker_says_so_and_a_member_says_cut_off() {
    play(setup(), async |cluster| {
        let (admin, [member, laptop]) = team(cluster, [ReadOnly, Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let full = on(cluster, Action::Fail(StoreErrorKind::Full), (&admin, Verb::Put), is_move);
        admin.revoke(&laptop).await.unwrap();
        caught(cluster, &full, 1).await;
        let hindrance = || admin.space().revocation(laptop.id()).and_then(|it| it.hindrance);
        until(cluster, "the revoker names the store", || hindrance().is_some()).await;
        assert_eq!(admin.space().status().moving.unwrap().time_left, None);
        member.reach(&laptop, Stage::CutOff).await;
        assert_eq!([admin.stage(&laptop), member.stage(&laptop)], [Some(Stage::CutOff); 2]);
        full.release();
        member.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn done_waits_for_a_thiefs_device_that_was_also_revoked_by_name() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let thiefs = cluster.join_mine(&laptop, Writer).await;
        revoke(&admin, &laptop).await;
        let stalled = on(cluster, Action::Fail(StoreErrorKind::Full), (&admin, Verb::Put), is_move);
        admin.revoke(&thiefs).await.unwrap();
        admin.revoke_all(std::slice::from_ref(&laptop), Some(0)).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::CutOff));
        stalled.release();
    });
}

#[test]
fn a_request_that_was_stated_during_a_demotion_counts_once_its_author_is_an_admin_again() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        ana.machine().set_online(false);
        ana.revoke(&laptop).await.unwrap();
        ben.space().set_role(ana.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        ana.machine().set_online(true);
        cluster.world().sleep(secs(60)).await;
        ben.space().set_role(ana.id(), Admin).unwrap();
        ana.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn a_device_that_was_revoked_earlier_is_not_said_to_go_with_its_sponsor() {
    play(setup(), async |cluster| {
        let (founder, [deputy, early, late]) = team(cluster, [Admin, Writer, Writer]).await;
        revoke(&deputy, &early).await;
        deputy.revoke(&founder).await.unwrap();
        assert_eq!(deputy.space().revoked_along(founder.id(), None), [].into());
        let with_late = deputy.space().revoked_along(founder.id(), Some(0));
        assert!(with_late.contains(&late.id()) && !with_late.contains(&early.id()));
    });
}
