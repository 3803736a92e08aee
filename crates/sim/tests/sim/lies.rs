//! Stores that answer wrongly once, while blobs are copied and then deleted. No file may be lost.

use std::{collections::BTreeSet, time::Duration};

use cranny_engine::Stage;
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Lie, Node, Rule, Setup, Verb, simulate};
use rand::RngExt;

use crate::script::*;

const FILES: [(&str, usize); 3] = [("large", 700_000), ("small", 90_000), ("note", 90)];

/// Runs a script for each lie, on one store and on three. Afterwards a new device must read every file.
fn play_lies(script: impl AsyncFn(&Cluster, &Node, Lie)) {
    for seed in seeds(2) {
        for (lie, stores) in Lie::ALL.into_iter().flat_map(|lie| [(lie, 1), (lie, 3)]) {
            simulate(seed, async |world| {
                let cluster = Cluster::create(&world, Setup { stores, ..setup() }).await;
                let admin = cluster.node(0);
                for (path, size) in FILES {
                    admin.write(path, noise(size)).await.unwrap();
                }
                let ended =
                    tokio::time::timeout(secs(3600), Box::pin(script(&cluster, &admin, lie)));
                ended.await.expect("the script ends");
                world.release_all();
                let newcomer = Box::pin(cluster.join(&admin, ReadOnly)).await;
                for (path, size) in FILES {
                    let read = newcomer.read(path).await;
                    assert!(
                        read == Ok(noise(size)),
                        "{path}: seed {seed}, {lie:?}, {stores} stores"
                    );
                }
                Box::pin(cluster.settle()).await;
            });
        }
    }
}

/// Has each store lie once about each object that a move asks for. The seed says whether that is always
/// at the first get.
fn lie_once(cluster: &Cluster, lie: Lie) -> Rule {
    let (mut told, mut rng) = (BTreeSet::new(), cluster.world().fork_rng());
    let chance = if rng.random() { 1.0 } else { 0.6 };
    cluster.world().rule(Action::Lie(lie), move |it| {
        it.verb == Verb::Get
            && is_move(it)
            && rng.random_bool(chance)
            && told.insert((it.store, it.name))
    })
}

async fn vault(lender: &Node) {
    lender.lend(Duration::ZERO).await.unwrap();
    lender.tend_vault().await.unwrap();
    lender.lend(secs(365 * 86_400)).await.unwrap();
    assert!(lender.vault().vaulted_bytes > 700_000);
}

/// Does `change`, puts every store back as it was before, and has an admin repair them.
async fn undo_by_restore(
    cluster: &Cluster,
    admin: &Node,
    lie: Lie,
    change: impl Future<Output = ()>,
) {
    cluster.world().sleep(secs(30)).await;
    let backups = Vec::from_iter(cluster.world().stores().iter().map(|store| store.backup()));
    change.await;
    cluster.world().sleep(secs(30)).await;
    let stores = cluster.world().stores();
    stores.iter().zip(backups).for_each(|(store, backup)| store.restore(backup));
    let lies = lie_once(cluster, lie);
    admin.insist(async |space| space.check(true).await).await.unwrap();
    cluster.world().sleep(secs(120)).await;
    assert!(!lies.caught().is_empty());
}

#[test]
fn a_move_loses_nothing() {
    play_lies(async |cluster, admin, lie| {
        let lost = cluster.join(admin, Writer).await;
        let lies = lie_once(cluster, lie);
        revoke(admin, &lost).await;
        assert!(!lies.caught().is_empty());
    });
}

#[test]
fn the_removal_of_every_store_loses_nothing() {
    play_lies(async |cluster, admin, lie| {
        let old = cluster.world().stores();
        let new = cluster.world().add_store(cluster.setup().profile);
        admin.space().set_store(new.spec()).unwrap();
        cluster.world().sleep(secs(60)).await;
        let lies = lie_once(cluster, lie);
        for store in old {
            admin
                .space()
                .set_store(StoreSpec { state: StoreState::Retired, ..store.spec() })
                .unwrap();
            let is_empty = || store.backup().values().all(|object| object.len() < 80_000);
            until(cluster, "the store is drained", is_empty).await;
            cluster.world().sleep(secs(60)).await;
        }
        assert!(!lies.caught().is_empty());
    });
}

#[test]
fn a_recall_loses_nothing() {
    play_lies(async |cluster, lender, lie| {
        vault(lender).await;
        let borrower = cluster.join(lender, Writer).await;
        for (path, _) in FILES {
            borrower.read(path).await.unwrap();
        }
        lie_once(cluster, lie);
        revoke(lender, &borrower).await;
        until(cluster, "the loans are recalled", || lender.says_moved(&borrower)).await;
    });
}

#[test]
fn emptying_a_vault_loses_nothing() {
    play_lies(async |cluster, lender, lie| {
        vault(lender).await;
        lie_once(cluster, lie);
        lender.resign().await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(lender.vault().vaulted_bytes, 0);
    });
}

#[test]
fn the_sweep_of_stores_from_before_a_move_loses_nothing() {
    play_lies(async |cluster, admin, lie| {
        let lost = cluster.join(admin, Writer).await;
        lost.go_away();
        undo_by_restore(cluster, admin, lie, revoke(admin, &lost)).await;
        admin.reach(&lost, Stage::Done).await;
    });
}

#[test]
fn the_sweep_of_stores_from_before_a_vaulting_loses_nothing() {
    play_lies(async |cluster, lender, lie| {
        undo_by_restore(cluster, lender, lie, vault(lender)).await;
    });
}

#[test]
fn the_sweep_of_stores_from_before_a_recall_loses_nothing() {
    play_lies(async |cluster, lender, lie| {
        vault(lender).await;
        let borrower = cluster.join(lender, Writer).await;
        borrower.read("large").await.unwrap();
        let recall = async {
            revoke(lender, &borrower).await;
            until(cluster, "the loan is recalled", || lender.says_moved(&borrower)).await;
        };
        undo_by_restore(cluster, lender, lie, recall).await;
    });
}

#[test]
fn the_sweep_of_stores_from_before_an_emptying_loses_nothing() {
    play_lies(async |cluster, lender, lie| {
        vault(lender).await;
        let empty = async {
            lender.resign().await.unwrap();
            cluster.world().sleep(secs(120)).await;
        };
        undo_by_restore(cluster, lender, lie, empty).await;
    });
}

#[test]
fn a_blob_that_is_lost_is_reported_and_holds_no_revocation_up() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", noise(300_000)).await.unwrap();
        cluster.world().sleep(STALENESS).await;
        for store in cluster.world().stores() {
            let blobs = store.backup().into_iter().filter(|(_, object)| object.len() > 200_000);
            blobs.for_each(|(name, _)| store.corrupt(name));
        }
        revoke(&admin, &laptop).await;
        admin.crash();
        admin.start();
        let lost = admin.opened().await.unwrap().lost_files().unwrap();
        assert_eq!(Vec::from_iter(lost.iter().map(|(path, _)| path.as_str())), ["plan"]);
    });
}
