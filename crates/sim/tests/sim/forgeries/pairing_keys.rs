//! Grants' names derive from pairing keys, and nothing proves that a device owns the one it enrols with.

use cranny_format::{enrolment::Role, manifest::Fact};
use cranny_sim::{Cluster, Node};

use super::{Forger, Rogue, keys, readable, revoke_stolen, theft};
use crate::script::{epoch, revoke, secs, sees, team};

/// Has a stolen device enrol another under a pairing key, and an admin read that.
async fn enrol<'a>(cluster: &'a Cluster, stolen: &Node, pairing: [u8; 32]) -> Forger<'a> {
    stolen.write("before", "a source").await.unwrap();
    let (admin, mut forger) = (cluster.node(0), Forger::steal(cluster, stolen).await);
    let enrolment = forger.enrolment(stolen, &admin, pairing, Role::ReadOnly);
    forger.append(vec![Fact::Enrol(Box::new(enrolment))], Vec::new()).await;
    admin.sync().await.unwrap();
    forger
}

/// Wakes a device, which must save where the admin reads.
async fn wake(cluster: &Cluster, sleeper: &Node) {
    sleeper.machine().set_online(true);
    cluster.world().sleep(secs(10)).await;
    sleeper.write("after", "a new source").await.unwrap();
    assert_eq!(epoch(sleeper), epoch(&cluster.node(0)));
    sees(cluster, &cluster.node(0), "after").await;
}

#[test]
fn revoking_a_device_with_a_copied_key_leaves_the_owners_grants() {
    // X25519 ignores the top bit, so both spellings name the same grants.
    for top_bit in [0, 0x80] {
        theft(async |cluster| {
            let (admin, [stolen, sleeper]) = team(cluster, [Role::Writer; 2]).await;
            let mut pairing = keys(&sleeper).identity().pairing;
            pairing[31] |= top_bit;
            sleeper.machine().set_online(false);
            let forger = enrol(cluster, &stolen, pairing).await;
            revoke_stolen(&admin, &stolen).await;
            wake(cluster, &sleeper).await;
            assert_eq!(readable(cluster, &forger.loot).await, []);
        });
    }
}

#[test]
fn a_device_with_a_copied_key_gets_no_grant_in_the_owners_place() {
    theft(async |cluster| {
        let (admin, [stolen, sleeper, other]) = team(cluster, [Role::Writer; 3]).await;
        sleeper.machine().set_online(false);
        enrol(cluster, &stolen, keys(&sleeper).identity().pairing).await;
        revoke(&admin, &other).await;
        wake(cluster, &sleeper).await;
    });
}

#[test]
fn a_device_with_the_kits_key_does_not_spoil_a_recovery() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        enrol(cluster, &stolen, Rogue::of(cluster, &admin).epoch.settings.kit.0.pairing).await;
        revoke_stolen(&admin, &stolen).await;
        admin.write("after", "a new source").await.unwrap();
        admin.go_away();
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        sees(cluster, &recovered, "after").await;
    });
}
