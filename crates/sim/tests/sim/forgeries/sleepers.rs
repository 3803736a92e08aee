//! A stolen admin hides the way to the new keys from a device that knows no other admin.

use std::time::Duration;

use cranny_engine::{Error, Obstacle, Stage, Warning, WitnessId};
use cranny_format::{Name, enrolment::Role};
use cranny_sim::{Cluster, Node};

use super::{readable, theft};
use crate::script::{STALENESS, epoch, epoch_key, grants, revoke, secs, sees, team, until};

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

fn assert_waits_for(node: &Node, lost: &Node, sleeper: &Node) {
    let absent = Vec::from_iter(node.space().absent_witnesses(lost.id()).iter().map(|it| it.id));
    assert_eq!(absent, [WitnessId::Device(sleeper.id())]);
    assert_eq!(node.stage(lost), Some(Stage::CutOff));
}

#[test]
fn a_sleeper_whose_grants_are_erased_is_named_and_saves_nothing() {
    for (role, restarts) in [(Role::Writer, false), (Role::Writer, true), (Role::Admin, false)] {
        theft(async |cluster| {
            let (founder, [sleeper, awake]) = team(cluster, [role, Role::Writer]).await;
            sleeper.machine().set_online(false);
            let deputy = cluster.join(&founder, Role::Admin).await;
            cluster.world().sleep(secs(120)).await;
            cluster.join_mine(&awake, Role::Writer).await;
            let loot = founder.steal_keys().unwrap();
            grants(&founder, &sleeper).into_iter().for_each(|name| erase(cluster, name));
            founder.go_away();
            deputy.revoke(&founder).await.unwrap();
            cluster.world().sleep(secs(600)).await;
            assert_waits_for(&deputy, &founder, &sleeper);
            assert_waits_for(&awake, &founder, &sleeper);
            let witness = WitnessId::Device(sleeper.id());
            assert!(awake.space().do_without(founder.id(), witness).is_err());
            deputy.space().do_without(founder.id(), witness).unwrap();
            awake.reach(&founder, Stage::Done).await;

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
fn a_sleeper_that_has_heard_of_the_revoker_holds_nothing_up() {
    theft(async |cluster| {
        let (founder, [sleeper]) = team(cluster, [Role::ReadOnly]).await;
        let deputy = cluster.join(&founder, Role::Admin).await;
        cluster.world().sleep(secs(60)).await;
        sleeper.crash();
        revoke(&deputy, &founder).await;
    });
}

#[test]
fn another_admin_that_a_sleeper_knows_ends_the_wait_by_changing_the_keys() {
    theft(async |cluster| {
        let (founder, [known, sleeper]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let grants = grants(&founder, &sleeper);
        sleeper.crash();
        let deputy = cluster.join(&founder, Role::Admin).await;
        cluster.world().sleep(secs(120)).await;
        known.crash();
        founder.go_away();
        grants.into_iter().for_each(|name| erase(cluster, name));
        deputy.revoke(&founder).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        assert_waits_for(&deputy, &founder, &sleeper);

        known.start();
        deputy.reach(&founder, Stage::Done).await;
        sleeper.start();
        sleeper.opened().await.unwrap();
        sleeper.write("after", "a new source").await.unwrap();
        sees(cluster, &deputy, "after").await;
    });
}

/// The thief keeps the old epoch looking alive, so the device is never told and may never sleep.
fn find_revoker_by_asking(latency: Duration) {
    theft(async |cluster| {
        let save = async |node: &Node, path| {
            let (stores, usual) = (cluster.world().stores(), cluster.store(0).profile().latency);
            stores.iter().for_each(|store| store.tune(|it| it.latency = latency));
            node.write(path, "a new source").await.unwrap();
            stores.iter().for_each(|store| store.tune(|it| it.latency = usual));
        };
        let (founder, [deputy]) = team(cluster, [Role::Writer]).await;
        let kept = cluster.join(&founder, Role::Writer).await;
        save(&kept, "before").await;
        let marker = epoch_key(&kept).marker().name;
        let (sign_of_life, grants) = (cluster.store(0).peek(marker), grants(&founder, &kept));
        kept.machine().set_online(false);
        founder.space().set_role(deputy.id(), Role::Admin).unwrap();
        until(cluster, "an appointment", || deputy.space().status().role == Role::Admin).await;
        founder.steal_keys();
        founder.go_away();
        revoke(&deputy, &founder).await;

        grants.into_iter().for_each(|name| erase(cluster, name));
        cluster.world().stores().iter().for_each(|it| it.poke(marker, sign_of_life.clone()));
        cluster.world().sleep(STALENESS).await;
        kept.machine().set_online(true);
        cluster.world().sleep(secs(1)).await;
        save(&kept, "after").await;
        assert_eq!(epoch(&kept), epoch(&deputy));
        sees(cluster, &deputy, "after").await;
    });
}

#[test]
fn a_device_finds_a_revoker_that_it_knew_as_a_member_before_it_saves() {
    find_revoker_by_asking(Duration::from_millis(20));
}

#[test]
fn a_device_on_a_slow_link_finds_that_revoker_too() {
    find_revoker_by_asking(Duration::from_millis(1200));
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
