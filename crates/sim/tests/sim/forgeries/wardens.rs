//! A demoted admin cannot lock devices out, and the admins that follow can still cut them off.

use cranny_engine::{Obstacle, Stage, Warning};
use cranny_format::{
    enrolment::Role::{Admin, Writer},
    warden::Warden,
};
use cranny_sim::{Cluster, Node};

use super::{Forger, Plot, address, keys, rng, spare_keys, theft};
use crate::script::{anchor, is_stored, secs, shares, team, until};

/// Long enough for a change of keys, and for every pickup to move after it.
const A_WHILE: std::time::Duration = secs(180);

fn can_lock_out(thief: &Node, victim: &Node) -> bool {
    thief.steal_keys().unwrap().tickets().contains(&anchor(victim).ticket)
}

async fn cut_off(cluster: &Cluster, admin: &Node, lost: &Node) {
    let shares = shares(lost);
    admin.revoke(lost).await.unwrap();
    admin.reach(lost, Stage::CutOff).await;
    assert_eq!(admin.stage(lost), Some(Stage::CutOff));
    admin.reach(lost, Stage::Done).await;
    assert!(!shares.into_iter().any(|share| is_stored(cluster, share)));
}

#[test]
fn a_demoted_admin_can_name_no_pickup_that_is_in_use() {
    theft(async |cluster| {
        let (founder, [demoted, writer]) = team(cluster, [Admin, Writer]).await;
        for _ in 0..2 {
            assert!(can_lock_out(&demoted, &writer));
            founder.space().set_role(demoted.id(), Writer).unwrap();
            cluster.world().sleep(A_WHILE).await;
            let newcomer = cluster.join(&founder, Writer).await;
            demoted.sync().await.unwrap();
            assert!(![&founder, &writer, &newcomer].iter().any(|it| can_lock_out(&demoted, it)));

            founder.space().set_role(demoted.id(), Admin).unwrap();
            cluster.world().sleep(A_WHILE).await;
        }
        cut_off(cluster, &demoted, &writer).await;
    });
}

#[test]
fn an_admin_that_demotes_itself_holds_no_later_key() {
    theft(async |cluster| {
        let (founder, [deputy, writer]) = team(cluster, [Admin, Writer]).await;
        founder.space().set_role(founder.id(), Writer).unwrap();
        cluster.world().sleep(A_WHILE).await;
        assert!(!can_lock_out(&founder, &writer));
        cut_off(cluster, &deputy, &writer).await;
    });
}

#[test]
fn an_admin_from_the_kit_cuts_off_under_a_later_key() {
    theft(async |cluster| {
        let (founder, [demoted, writer]) = team(cluster, [Admin, Writer]).await;
        founder.space().set_role(demoted.id(), Writer).unwrap();
        cluster.world().sleep(A_WHILE).await;
        founder.go_away();
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        cut_off(cluster, &recovered, &writer).await;
    });
}

#[test]
fn a_key_whose_secret_a_thief_withholds_hides_no_pickup_from_the_admins() {
    theft(async |cluster| {
        let (founder, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.chain.introduce(keys(&founder).identity());
        let withheld = Warden::new(spare_keys().identity(), &[], &forger.chain.epoch, &mut rng());
        forger.issue(&founder, Plot::terms(|it| it.warden = Some(withheld))).await;
        let newcomer = cluster.join(&founder, Writer).await;
        for lost in [&stolen, &newcomer, &writer] {
            cut_off(cluster, &founder, lost).await;
        }
    });
}

#[test]
fn an_admin_that_a_thief_gave_no_key_gets_it_from_another_admin_or_the_kit() {
    for by_kit in [false, true] {
        theft(async |cluster| {
            let (founder, [stolen, heir]) = team(cluster, [Admin, Writer]).await;
            founder.machine().set_online(false);
            let mut forger = Forger::steal(cluster, &stolen).await;
            forger.chain.introduce(keys(&heir).identity());
            forger.issue(&heir, Plot::record(|it| it.roles = [(heir.id(), Admin)].into())).await;
            forger.chain.grant(cluster, (&forger.keys, 1), &address(&founder), &mut rng());
            heir.revoke(&stolen).await.unwrap();
            let asks = Warning::Obstacle(Obstacle::NoWardenKey);
            until(cluster, "it asks", || heir.space().status().warnings.contains(&asks)).await;
            assert_eq!(heir.stage(&stolen), Some(Stage::Pending));
            match by_kit {
                true => drop(cluster.recover().opened().await.unwrap()),
                false => founder.machine().set_online(true),
            }
            heir.reach(&stolen, Stage::Done).await;
            assert!(!shares(&stolen).into_iter().any(|share| is_stored(cluster, share)));
            assert!(!heir.space().status().warnings.contains(&asks));
        });
    }
}
