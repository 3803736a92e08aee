//! Admins that run one command at a time, and leave no device running.

use cranny_engine::Stage;
use cranny_format::enrolment::Role::{self, *};
use cranny_sim::{Action, Cluster, Node, Verb, simulate};

use crate::script::*;

/// Starts a device with no duties running, and has it do what `sync` does.
async fn tend(node: &Node) {
    node.start_idle();
    node.opened().await.unwrap();
    node.insist(async |space| space.tend().await).await.unwrap();
}

async fn change_role(admin: &Node, device: &Node, role: Role) {
    tend(admin).await;
    admin.space().set_role(device.id(), role).unwrap();
    admin.insist(async |space| space.tend().await).await.unwrap();
}

#[test]
fn an_admin_compacts_after_a_promotion() {
    play(setup(), async |cluster| {
        let (admin, [reader]) = team(cluster, [ReadOnly]).await;
        change_role(&admin, &reader, Writer).await;
        admin.compact().await.unwrap();
    });
}

#[test]
fn a_demotion_is_not_over_until_the_epoch_with_the_old_role_is_closed() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        writer.write("plan", "").await.unwrap();
        let entry = log_of(&writer)[0];
        change_role(&admin, &writer, ReadOnly).await;
        assert!(!is_stored(cluster, entry));
    });
}

#[test]
fn a_second_admin_does_not_wait_to_take_over_the_firsts_tidying() {
    play(setup(), async |cluster| {
        let (first, [second, reader]) = team(cluster, [Admin, ReadOnly]).await;
        second.crash();
        let old_hint = named([epoch_key(&first).slow_flag().name]);
        let deletions = on(cluster, Action::Hold, (&first, Verb::Delete), old_hint);
        first.space().set_role(reader.id(), Writer).unwrap();
        caught(cluster, &deletions, 1).await;
        first.crash();
        cluster.world().sleep(STALENESS).await;
        let began = cluster.world().now();
        tend(&second).await;
        assert!(cluster.world().now() < began + 2 * STALENESS);
    });
}

/// The requests of an admin that is started to revoke one device, apart from reading moved blobs back.
async fn cost_of_a_revocation(cluster: &Cluster, admin: &Node) -> usize {
    admin.start();
    admin.opened().await.unwrap();
    let laptop = cluster.join(admin, Writer).await;
    laptop.go_away();
    tend(admin).await;
    let from = admin.machine().id();
    let requests = cluster.world().rule(Action::Watch, move |it| it.from == from);
    admin.revoke(&laptop).await.unwrap();
    admin.insist(async |space| space.tend().await).await.unwrap();
    requests.disarm();
    assert_eq!(admin.stage(&laptop), Some(Stage::Done));
    let all = requests.caught();
    let copies = all.iter().filter(|it| it.verb == Verb::Put && is_move(it)).map(|it| it.name);
    let is_copy = named(Vec::from_iter(copies));
    all.iter().filter(|it| it.verb != Verb::Get || !is_copy(it)).count()
}

#[test]
fn revoked_devices_add_little_to_the_cost_of_the_next_revocation() {
    simulate(0, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let mut costs = Vec::new();
        for _ in 0..24 {
            costs.push(cost_of_a_revocation(&cluster, &cluster.node(0)).await);
            // Until then a late put could land in its epoch, and each revocation looks for that. An admin that
            // was not running makes the last look twice, since its clock may have been set forward.
            world.sleep(secs(17 * 60)).await;
            cluster.node(0).start_idle();
            cluster.node(0).opened().await.unwrap();
            cluster.node(0).insist(async |space| space.look_for_restores().await).await.unwrap();
            world.sleep(secs(17 * 60)).await;
        }
        assert!(costs[23] < 2 * costs[0], "the cost grows: {costs:?}");
    });
}

/// Each asks again for the names of every epoch in which a late put could still land.
#[test]
fn each_recent_revocation_adds_under_a_fifth_to_the_cost_of_the_next() {
    simulate(0, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let mut costs = Vec::new();
        for _ in 0..11 {
            costs.push(cost_of_a_revocation(&cluster, &cluster.node(0)).await);
        }
        assert!(costs[10] < 3 * costs[0], "the cost grows: {costs:?}");
    });
}
