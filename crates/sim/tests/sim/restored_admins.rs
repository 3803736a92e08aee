//! The only admin goes back to a backup, together with the stores that the space had then.

use cranny_format::enrolment::Role::*;
use cranny_sim::{Cluster, Node, Setup, simulate};

use crate::script::*;

/// Takes the admin and the stores back to before `change`, and has the admin save a file for `colleague`.
async fn go_back_over(cluster: &Cluster, admin: &Node, colleague: &Node, change: impl FnOnce()) {
    let world = cluster.world();
    let (disk, stores) = (admin.snapshot(), world.stores());
    let backups = Vec::from_iter(stores.iter().map(|it| it.backup()));
    change();
    world.sleep(secs(200)).await;
    admin.restore(disk);
    stores.iter().zip(backups).for_each(|(it, backup)| it.restore(backup));
    admin.start();
    admin.opened().await.unwrap();
    admin.write("plan", "").await.unwrap();
    let _ = world.until(secs(30), || colleague.entry("plan").is_some()).await;
}

/// The colleague has keys that the others have forgotten, and they must be changed once more.
#[test]
#[should_panic(expected = "the save is late")]
fn limit_a_save_is_late_after_the_admin_and_its_store_go_back_over_a_change_of_keys() {
    for seed in seeds(12) {
        simulate(seed, async |world| {
            let cluster = &Cluster::create(&world, Setup { stores: 1, ..setup() }).await;
            let (ana, [cai, eve]) = team(cluster, [Writer; 2]).await;
            let demote = || ana.space().set_role(eve.id(), ReadOnly).unwrap();
            go_back_over(cluster, &ana, &cai, demote).await;
            assert!(cai.entry("plan").is_some(), "the save is late");
        });
    }
}

/// Its pickup has moved to the new homes, and two of its three shares go with the restore.
#[test]
#[should_panic(expected = "PickupLost")]
fn limit_a_colleague_must_join_again_after_the_admin_and_its_stores_go_back_over_added_stores() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, Setup { stores: 2, ..setup() }).await;
        let (ana, [cai]) = team(cluster, [Writer]).await;
        let add =
            || ana.space().set_store(world.add_store(cluster.setup().profile).spec()).unwrap();
        go_back_over(cluster, &ana, &cai, || (0..2).for_each(|_| add())).await;
        cai.write("notes", "").await.unwrap();
    });
}
