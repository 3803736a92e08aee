//! An admin grants new keys to a device that is lost already, and another admin revokes that device.

use cranny_engine::Stage;
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Rule, Verb};

use crate::{attention::keep_saving, script::*};

/// Has an admin change the keys behind a lost device's back, and returns the names of its grants to that.
async fn grant_unseen(cluster: &Cluster, admin: &Node, lost: &Node, other: &Node) -> Vec<Name> {
    let (names, before) = (grants(admin, lost), epoch(admin));
    lost.go_away();
    admin.space().set_role(other.id(), ReadOnly).unwrap();
    until(cluster, "the keys change", || epoch(admin) != before).await;
    cluster.world().sleep(secs(60)).await;
    assert!(is_any_stored(cluster, &names));
    names
}

fn is_any_stored(cluster: &Cluster, names: &[Name]) -> bool {
    names.iter().any(|name| is_stored(cluster, *name))
}

fn put_off_deletions(cluster: &Cluster, admin: &Node, names: &[Name]) -> Rule {
    on(cluster, Action::Defer, (admin, Verb::Delete), named(names.to_vec()))
}

/// Has one admin ask for a revocation and change the keys while the other sleeps, so that it finishes the move too.
async fn begin_alone(cluster: &Cluster, by: &Node, other: &Node, lost: &Node) {
    let before = epoch(by);
    other.machine().pause();
    by.revoke(lost).await.unwrap();
    until(cluster, "the keys change", || epoch(by) != before).await;
    other.machine().resume();
}

#[test]
fn done_waits_until_a_running_admin_has_deleted_its_grants() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop, cai]) = team(cluster, [Admin, Writer, Writer]).await;
        let names = grant_unseen(cluster, &ben, &laptop, &cai).await;
        let deletions = put_off_deletions(cluster, &ben, &names);
        begin_alone(cluster, &ana, &ben, &laptop).await;
        let slow = async {
            keep_saving(cluster.world(), &ben, 20, secs(1)).await;
            deletions.release();
        };
        let revocation = async {
            ana.reach(&laptop, Stage::Done).await;
            assert!(!is_any_stored(cluster, &names), "a grant is still there");
        };
        futures::join!(slow, revocation);
    });
}

#[test]
fn done_does_not_wait_long_for_an_admin_that_is_off_or_never_deletes_them() {
    for is_off in [true, false] {
        play(setup(), async |cluster| {
            let (ana, [ben, laptop, cai]) = team(cluster, [Admin, Writer, Writer]).await;
            let names = grant_unseen(cluster, &ben, &laptop, &cai).await;
            let deletions = put_off_deletions(cluster, &ben, &names);
            begin_alone(cluster, &ana, &ben, &laptop).await;
            is_off.then(|| ben.crash());
            match is_off {
                true => cluster.world().sleep(secs(45)).await,
                false => keep_saving(cluster.world(), &ben, 70, secs(1)).await,
            }
            assert_eq!(ana.stage(&laptop), Some(Stage::Done));
            assert!(is_any_stored(cluster, &names));
            deletions.release();
            is_off.then(|| ben.start());
            until(cluster, "the grants go", || !is_any_stored(cluster, &names)).await;
        });
    }
}
