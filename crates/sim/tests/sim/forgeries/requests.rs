//! Whom a revocation puts out, and that they stay out.

use cranny_engine::Stage;
use cranny_format::{chain::Change, enrolment::Role, manifest::Fact};

use super::{Forger, Plot, Rogue, is_revoked, keys, readable, revoke_stolen, spare_keys, theft};
use crate::script::{epoch, revoke, secs, sees, team, until};

#[test]
fn a_stolen_admin_cannot_undo_a_revocation() {
    for admin_slept in [false, true] {
        theft(async |cluster| {
            let (admin, [stolen, first]) = team(cluster, [Role::Admin, Role::Writer]).await;
            let loot = first.steal_keys().unwrap();
            admin.machine().set_online(!admin_slept);
            revoke(&stolen, &first).await;
            cluster.world().sleep(secs(30)).await;
            let mut forger = Forger::steal(cluster, &stolen).await;
            admin.machine().set_online(true);
            // Its own request lapses with its role.
            let forget = Plot::terms(|epoch| epoch.stratum.excluded.clear());
            let roles = [(stolen.id(), Role::Writer)].into();
            forger.issue(&admin, forget.and(|record| record.roles = roles)).await;
            revoke_stolen(&admin, &stolen).await;
            admin.write("after", "a new source").await.unwrap();
            assert!(!Rogue::of(cluster, &admin).roster.is_in(first.id()));
            assert_eq!(admin.stage(&first), Some(Stage::Done));
            assert_eq!(readable(cluster, &loot).await, []);
        });
    }
}

#[test]
fn a_stolen_admin_that_keeps_lengthening_the_chain_does_not_hold_done_back() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        let (before, asked) = (epoch(&admin), cluster.world().now());
        admin.revoke(&stolen).await.unwrap();
        // What it added after the closing would only be its own litter.
        while epoch(&admin) == before && cluster.world().now() < asked + secs(80) {
            let record = forger.chain.sign(&forger.keys, Change::Admit(Vec::new()));
            forger.put(vec![Fact::Decided(vec![record])], Vec::new());
            cluster.world().sleep(secs(2)).await;
        }
        admin.reach(&stolen, Stage::Done).await;
        assert!(cluster.world().now() < asked + secs(80));
        writer.write("after", "a new source").await.unwrap();
        sees(cluster, &admin, "after").await;
    });
}

#[test]
fn a_members_phone_puts_out_only_that_members_devices() {
    theft(async |cluster| {
        let (founder, [deputy, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let phone = cluster.join_mine(&founder, Role::ReadOnly).await;
        let desk = cluster.join_mine(&founder, Role::Admin).await;
        let intern = cluster.join(&desk, Role::Writer).await;
        cluster.settle().await;
        phone.revoke_all(std::slice::from_ref(&founder), Some(0)).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        let nodes = [&founder, &desk, &phone, &deputy, &writer, &intern];
        let revoked = nodes.map(|node| is_revoked(&writer, node));
        assert_eq!(revoked, [true, true, false, false, false, false]);
        intern.write("still in", "a new source").await.unwrap();

        // Any of those that stay could be a thief's, which only an admin can say.
        assert_eq!(phone.stage(&founder), Some(Stage::CutOff));
        assert!(deputy.space().revocation(founder.id()).unwrap().undecided.contains(&writer.id()));
        revoke(&deputy, &founder).await;
        // The deputy is one of them.
        cluster.world().sleep(secs(120)).await;
        assert_eq!(phone.stage(&founder), Some(Stage::CutOff));
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        recovered.sync().await.unwrap();
        revoke(&recovered, &founder).await;
        phone.reach(&founder, Stage::Done).await;
        assert!(!is_revoked(&phone, &writer));
    });
}

#[test]
fn a_request_that_its_author_had_no_right_to_make_stays_void_after_a_promotion() {
    theft(async |cluster| {
        let (admin, [climber, victim]) = team(cluster, [Role::Writer; 2]).await;
        let mut forger = Forger::steal(cluster, &climber).await;
        let request = Fact::Revoke([(keys(&victim).id(), [].into())].into());
        forger.append(vec![request], Vec::new()).await;
        admin.sync().await.unwrap();
        let before = epoch(&admin);
        admin.space().set_role(climber.id(), Role::Admin).unwrap();
        until(cluster, "the promotion", || epoch(&admin) != before).await;
        cluster.world().sleep(secs(60)).await;
        assert!(!is_revoked(&admin, &victim));
        victim.write("still in", "a new source").await.unwrap();
    });
}

#[test]
fn since_now_does_not_drift_while_the_revoker_is_off() {
    theft(async |cluster| {
        // The other admin lets the accomplice in.
        let (admin, [stolen, _]) = team(cluster, [Role::Writer, Role::Admin]).await;
        admin.machine().set_online(false);
        admin.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(10)).await;
        let accomplice = cluster.join_mine(&stolen, Role::Writer).await;
        admin.machine().set_online(true);
        admin.reach(&stolen, Stage::Done).await;
        assert_eq!(admin.stage(&accomplice), Some(Stage::Done));
    });
}

#[test]
fn a_request_to_revoke_the_kit_or_nobody_stops_nothing() {
    for names_the_kit in [true, false] {
        theft(async |cluster| {
            let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
            let mut forger = Forger::steal(cluster, &stolen).await;
            let kit = forger.chain.epoch.settings.kit.0.id();
            let (before, target) =
                (epoch(&admin), if names_the_kit { kit } else { spare_keys().id() });
            forger.append(vec![Fact::Revoke([(target, [].into())].into())], Vec::new()).await;
            admin.insist(async |space| space.refresh().await).await.unwrap();
            cluster.world().sleep(secs(60)).await;
            assert_eq!((epoch(&admin), admin.space().status().warnings), (before, Vec::new()));
            revoke_stolen(&admin, &stolen).await;
            admin.write("after", "a new source").await.unwrap();
        });
    }
}

#[test]
fn papers_with_a_revoked_devices_tag_and_no_sponsor_are_no_entry_to_revoke() {
    theft(async |cluster| {
        let (admin, [stolen, first]) = team(cluster, [Role::Writer, Role::Writer]).await;
        revoke(&admin, &first).await;
        stolen.write("plan", "").await.unwrap();
        cluster.world().sleep(secs(120)).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        let mut papers =
            forger.enrolment(&first, &admin, keys(&first).identity().pairing, Role::Writer);
        let mut devices = admin.space().devices().into_iter();
        papers.profile = devices.find(|it| it.id == first.id()).unwrap().profile;
        papers.epoch = forger.chain.epoch.ancestors[0].id;
        let stranger = papers.identity.id();
        forger.append(vec![Fact::Papers(papers.into())], Vec::new()).await;
        admin.sync().await.unwrap();
        assert_eq!(admin.space().revocation(stranger), None);
        revoke_stolen(&admin, &stolen).await;
        assert_eq!(admin.stage(&first), Some(Stage::Done));
        admin.write("after", "a new source").await.unwrap();
    });
}

#[test]
fn done_waits_for_an_invite_that_its_thief_calls_long_cancelled() {
    use cranny_format::{
        encode,
        remark::{Keep, Kind, RawRemark},
    };
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        let terms =
            cranny_engine::InviteTerms { role: Role::Writer, mine: false, valid_for: secs(3600) };
        stolen
            .call(async |space| space.announce_invite(&space.invite(terms)?).await)
            .await
            .unwrap();
        let id = stolen.space().unused_invites().unwrap()[0].id;
        let (kind, body) = (Kind::new(22, Role::ReadOnly, Keep::Signed), encode(&(id, None::<()>)));
        let spent = RawRemark { kind, subject: encode(&id).into(), body: body.into() };
        Forger::steal(cluster, &stolen).await.append(vec![Fact::Remark(spent)], Vec::new()).await;
        admin.revoke_all(std::slice::from_ref(&stolen), Some(1)).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        assert_eq!(admin.stage(&stolen), Some(cranny_engine::Stage::CutOff));
        let absent = admin.space().absent_witnesses(stolen.id());
        assert_eq!(
            Vec::from_iter(absent.iter().map(|it| it.id)),
            [cranny_engine::WitnessId::Invite(id)]
        );
        admin.space().do_without(stolen.id(), absent[0].id).unwrap();
        admin.reach(&stolen, cranny_engine::Stage::Done).await;
    });
}
