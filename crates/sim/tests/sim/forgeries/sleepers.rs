//! A stolen admin hides the way to the new keys from a device that knows no other admin.

use cranny_engine::{Error, Obstacle, Stage, Warning};
use cranny_format::{Name, enrolment::Role};
use cranny_sim::{Cluster, Node};

use super::{readable, theft};
use crate::script::{epoch, epoch_key, grants, revoke, secs, sees, team};

/// Deletes a name from every store.
fn erase(cluster: &Cluster, name: Name) {
    cluster.world().stores().iter().for_each(|store| store.poke(name, None));
}

async fn assert_saves_nothing(node: &Node) {
    let mut refusal = node.write("after", "a new source").await.unwrap_err();
    // It may have shared a request that was sent while the device was still offline.
    if matches!(refusal, Error::Unavailable { .. }) {
        refusal = node.write("after", "a new source").await.unwrap_err();
    }
    assert_eq!(refusal, Obstacle::Abandoned.error());
    assert!(node.space().status().warnings.contains(&Warning::Obstacle(Obstacle::Abandoned)));
}

#[test]
fn a_sleeper_whose_grants_are_erased_is_named_and_saves_nothing() {
    for (role, restarts) in [(Role::Writer, false), (Role::Writer, true), (Role::Admin, false)] {
        theft(async |cluster| {
            let (founder, [deputy, sleeper, awake]) =
                team(cluster, [Role::Writer, role, Role::Writer]).await;
            sleeper.machine().set_online(false);
            founder.space().set_role(deputy.id(), Role::Admin).unwrap();
            cluster.world().sleep(secs(120)).await;
            cluster.join_mine(&awake, Role::Writer).await;
            let loot = founder.steal_keys().unwrap();
            grants(&founder, &sleeper).into_iter().for_each(|name| erase(cluster, name));
            founder.go_away();
            revoke(&deputy, &founder).await;
            assert_eq!(deputy.space().out_of_touch(founder.id()), Ok(vec![sleeper.id()]));

            sleeper.machine().set_online(true);
            if restarts {
                sleeper.start();
                sleeper.opened().await.unwrap();
            }
            assert_saves_nothing(&sleeper).await;
            cluster.world().sleep(secs(7200)).await;
            assert_saves_nothing(&sleeper).await;
            assert_eq!(readable(cluster, &loot).await, []);
        });
    }
}

#[test]
fn a_vandal_that_makes_the_newest_epoch_look_empty_stops_saves_until_it_is_revoked() {
    theft(async |cluster| {
        let (admin, [writer]) = team(cluster, [Role::Writer]).await;
        let stolen = cluster.join_mine(&writer, Role::Writer).await;
        let key = epoch_key(&stolen);
        stolen.go_away();
        admin.machine().pause();
        erase(cluster, key.commit().name);
        erase(cluster, key.marker().name);
        cluster.world().sleep(secs(60)).await;
        assert_saves_nothing(&writer).await;

        writer.revoke(&stolen).await.unwrap();
        let before = epoch(&writer);
        admin.machine().resume();
        writer.reach(&stolen, Stage::Done).await;
        assert_ne!(epoch(&writer), before);
        writer.write("after", "a new source").await.unwrap();
        sees(cluster, &admin, "after").await;
    });
}
