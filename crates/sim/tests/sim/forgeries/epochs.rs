//! A stolen admin's epoch says something else than its parent, where no honest one would.

use cranny_format::enrolment::Role;
use cranny_sim::StoreProfile;

use super::{Forger, readable, revoke_stolen, theft};
use crate::script::{epoch, is_stored, secs, sees, shares, team, until};

#[test]
fn a_stolen_admin_cannot_send_the_deletions_to_another_address() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        admin.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let elsewhere = cluster.world().add_store(StoreProfile::default()).spec().url;
        forger.issue(&admin, |epoch| epoch.stores[0].url = elsewhere).await;
        revoke_stolen(&admin, &stolen).await;
        assert!(admin.space().stores().contains(&cluster.store(0).spec()));
        assert!(!shares(&stolen).into_iter().any(|share| is_stored(cluster, share)));
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}

#[test]
fn a_stolen_admin_cannot_make_later_joiners_look_revoked() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        Forger::steal(cluster, &stolen).await.issue(&admin, |epoch| epoch.roots.clear()).await;
        revoke_stolen(&admin, &stolen).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        joiner.write("after", "a new source").await.unwrap();
        sees(cluster, &admin, "after").await;
    });
}

#[test]
fn a_stolen_admin_cannot_hide_anothers_grants_by_overstating_its_rotations() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.issue(&writer, |epoch| *epoch.rotations.get_mut(&admin.id()).unwrap() += 9).await;
        let misled = epoch(&writer);
        admin.space().revoke(&[stolen.id()], Some(0)).unwrap();
        until(cluster, "the writer follows the admin", || epoch(&writer) != misled).await;
        cluster.world().sleep(secs(120)).await;
        writer.write("after", "a new source").await.unwrap();
        sees(cluster, &admin, "after").await;
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}
