//! A store's disk is unmounted after a look has passed it, and before a sign is put.

use cranny_engine::Stage;
use cranny_format::{
    Name,
    card::Alarm,
    enrolment::Role::{ReadOnly, Writer},
};
use cranny_sim::{Action, Cluster, Node, Rule, Verb};

use crate::script::*;

const STORE: usize = 2;

fn hold_put(cluster: &Cluster, admin: &Node, name: Name) -> Rule {
    on(cluster, Action::Hold, (admin, Verb::Put), move |it| (it.store, it.name) == (STORE, name))
}

/// Lets a held put land on the mount point, and revokes a device there. If it `crashes`, the admin never hears
/// of that put.
async fn unmount_under(cluster: &Cluster, put: Rule, [admin, lost]: [&Node; 2], crashes: bool) {
    caught(cluster, &put, 1).await;
    let store = cluster.store(STORE);
    let disk = store.backup();
    store.wipe();
    if crashes {
        admin.crash();
    }
    put.release();
    cluster.world().sleep(secs(1)).await;
    if crashes {
        admin.start();
        admin.opened().await.unwrap();
    }
    admin.revoke(lost).await.unwrap();
    cluster.world().sleep(secs(120)).await;
    assert_ne!(admin.stage(lost), Some(Stage::Done));
    store.restore(disk);
    admin.insist(async |space| space.look_for_restores().await).await.unwrap();
    admin.reach(lost, Stage::Done).await;
}

#[test]
fn a_marker_on_a_mount_point_gives_no_done() {
    for crashes in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [lost, other]) = team(cluster, [Writer; 2]).await;
            cluster.world().sleep(secs(60)).await;
            let demote = || admin.space().set_role(other.id(), ReadOnly);
            let (grant, key) = hold_rotation(cluster, &admin, &other, demote).await;
            let put = hold_put(cluster, &admin, key.marker().name);
            grant.release();
            unmount_under(cluster, put, [&admin, &lost], crashes).await;
        });
    }
}

#[test]
fn a_count_on_a_mount_point_gives_no_done() {
    for crashes in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [lost]) = team(cluster, [Writer]).await;
            cluster.world().sleep(secs(60)).await;
            let put = hold_put(cluster, &admin, keys(&admin).store_count().name);
            let raise = async {
                while put.caught().is_empty() {
                    admin.write("plan", "a source").await.unwrap();
                    let _ = admin.call(async |space| space.look_for_restores().await).await;
                }
            };
            tokio::select! { biased; () = put.wait_for(1) => {}, () = raise => {} }
            unmount_under(cluster, put, [&admin, &lost], crashes).await;
        });
    }
}

#[test]
fn a_keepsake_on_a_mount_point_gives_no_done() {
    for crashes in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [lost]) = team(cluster, [Writer]).await;
            cluster.world().sleep(secs(60)).await;
            let store = cluster.store(STORE);
            let name = Alarm::of(&admin.space().content_key()).keepsake(store.spec().id).name;
            store.poke(name, None);
            cluster.world().sleep(STALENESS).await;
            let put = hold_put(cluster, &admin, name);
            // A restore of any store has the admin see to every keepsake.
            admin.space().declare_restored(cluster.store(0).spec().id).unwrap();
            let look = async {
                loop {
                    let _ = admin.call(async |space| space.look_for_restores().await).await;
                    cluster.world().sleep(secs(1)).await;
                }
            };
            tokio::select! { biased; () = caught(cluster, &put, 1) => {}, () = look => {} }
            unmount_under(cluster, put, [&admin, &lost], crashes).await;
        });
    }
}
