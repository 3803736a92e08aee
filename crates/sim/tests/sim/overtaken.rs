//! Entries that a revocation overtakes, and lines of sponsors that it takes along.

use cranny_engine::{InviteTerms, Stage};
use cranny_format::{DeviceTag, enrolment::Role::*};
use cranny_sim::{Cluster, Node, simulate};

use crate::script::*;

const TERMS: InviteTerms = InviteTerms { role: Writer, mine: true, valid_for: secs(3600) };

fn tag(node: &Node) -> DeviceTag {
    let mut roster = node.space().devices().into_iter();
    roster.find(|device| device.id == node.id()).unwrap().profile.tag
}

/// How many entries with a tag are in, as a device sees it.
fn entries_in(seer: &Node, tag: DeviceTag) -> usize {
    seer.space().devices().iter().filter(|it| it.profile.tag == tag && !it.revoked).count()
}

/// Runs a script with an admin, and a writer's phone and laptop. Joiners in it need never get in.
fn stage(script: impl AsyncFn(&Cluster, [Node; 3])) {
    for seed in seeds(2) {
        simulate(seed, async |world| {
            let cluster = Cluster::create(&world, setup()).await;
            let (admin, [phone]) = team(&cluster, [Writer]).await;
            let laptop = cluster.join_mine(&phone, Writer).await;
            admin.write("plan", "secret").await.unwrap();
            Box::pin(script(&cluster, [admin, phone, laptop])).await;
        });
    }
}

#[test]
fn another_devices_revocation_ends_earlier_invites_and_no_later_one() {
    stage(async |cluster, [admin, phone, laptop]| {
        let (tag, before) = (tag(&laptop), phone.space().invite(TERMS).unwrap());
        revoke(&admin, &laptop).await;
        phone.sync().await.unwrap();
        let after = phone.space().invite(TERMS).unwrap();
        let refused = cluster.accept_as(before, Some(tag));
        cluster.world().sleep(secs(120)).await;
        assert!(refused.try_space().is_none());
        assert_eq!(entries_in(&admin, tag), 0);
        cluster.accept_as(after, Some(tag)).opened().await.unwrap();
        assert_eq!(entries_in(&admin, tag), 1);
    });
}

#[test]
fn an_admin_turns_away_papers_that_were_filed_before_the_revocation() {
    stage(async |cluster, [admin, phone, laptop]| {
        let tag = tag(&laptop);
        admin.machine().set_online(false);
        let again = cluster.accept_as(phone.space().invite(TERMS).unwrap(), Some(tag));
        until(cluster, "it waits", || phone.space().joiners().unwrap().len() == 1).await;
        cluster.world().sleep(secs(10)).await;
        phone.machine().pause();
        admin.revoke(&laptop).await.unwrap();
        admin.machine().set_online(true);
        admin.reach(&laptop, Stage::Done).await;
        assert_eq!(entries_in(&admin, tag), 0);
        phone.machine().resume();
        cluster.world().sleep(secs(120)).await;
        assert!(again.try_space().is_none());
    });
}

#[test]
fn a_member_cuts_off_a_waiting_joiner_before_any_admin_is_back() {
    stage(async |cluster, [admin, phone, laptop]| {
        admin.machine().pause();
        let joiner = apply(cluster, &laptop).await;
        phone.sync().await.unwrap();
        let space = phone.space();
        let waiting = space.waiting().unwrap().remove(0);
        assert_eq!(space.shut_out(waiting.profile.tag), Ok(vec![waiting.id]));
        let is_at = |stage| space.revocation(waiting.id).is_some_and(|it| it.stage == stage);
        until(cluster, "it is cut off", || is_at(Stage::CutOff)).await;
        cluster.world().sleep(secs(30)).await;
        admin.machine().resume();
        until(cluster, "it is done", || is_at(Stage::Done)).await;
        assert!(joiner.try_space().is_none());
        assert_eq!(entries_in(&admin, waiting.profile.tag), 0);
        laptop.write("later", "the others go on").await.unwrap();
    });
}

#[test]
fn a_line_through_a_revoked_device_goes_only_if_that_one_was_let_in_since() {
    stage(async |cluster, [admin, _, laptop]| {
        let between = cluster.join_mine(&laptop, Writer).await;
        let tablet = cluster.join_mine(&between, Writer).await;
        revoke(&admin, &between).await;
        revoke(&admin, &laptop).await;
        assert_eq!(entries_in(&admin, tag(&tablet)), 1);

        assert!(admin.space().revoked_along(laptop.id(), Some(0)).contains(&tablet.id()));
        admin.revoke_all(std::slice::from_ref(&laptop), Some(0)).await.unwrap();
        assert!(admin.stage(&laptop) < Some(Stage::Done));
        admin.reach(&laptop, Stage::Done).await;
        assert_eq!(admin.stage(&tablet), Some(Stage::Done));
    });
}

#[test]
fn a_cancel_at_any_moment_of_a_join_keeps_the_joiner_out_or_fails() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay in 0..24 {
        simulate(delay, async |world| {
            let cluster = Cluster::create(&world, setup()).await;
            let (admin, [deputy]) = team(&cluster, [Admin]).await;
            let invite = admin.space().invite(TERMS).unwrap();
            admin.call(async |space| space.announce_invite(&invite).await).await.unwrap();
            deputy.sync().await.unwrap();
            let unused = deputy.space().unused_invites().unwrap().remove(0);
            all_stale(&cluster);
            let joiner = cluster.accept(invite);
            world.sleep(STALENESS * delay as u32 / 2).await;
            let cancelled = deputy.call(async |space| space.cancel_invite(&unused).await).await;
            world.sleep(secs(120)).await;
            assert!(cancelled.is_err() || joiner.try_space().is_none(), "at step {delay}");
            outcomes.insert(cancelled.is_ok());
        });
    }
    assert_eq!(outcomes.len(), 2, "the steps cover the whole join");
}
