//! A sole store goes back to a backup, and then deletes a blob's old copy for a mover that has died.

use cranny_engine::Stage;
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Setup, Verb};

use super::*;

const PHOTO_BYTES: usize = 200_000;

fn photos(cluster: &Cluster) -> Vec<Name> {
    let names =
        cluster.world().with_log(|log| Vec::from_iter(log.iter().map(|it| it.request.name)));
    let is_photo =
        |name: &Name| cluster.store(0).peek(*name).is_some_and(|it| it.len() > PHOTO_BYTES);
    BTreeSet::from_iter(names).into_iter().filter(is_photo).collect()
}

/// Revokes `target`, and leaves the store with no copy of the photo.
async fn lose_photo(cluster: &Cluster, mover: &Node, target: &Node) {
    target.go_away();
    let old = photos(cluster);
    let deletion = on(cluster, Action::Hold, (mover, Verb::Delete), named(old.clone()));
    let read = on(cluster, Action::Defer, (mover, Verb::Get), named(old));
    mover.revoke(target).await.unwrap();
    caught(cluster, &read, 1).await;
    let backup = cluster.store(0).backup();
    read.release();
    caught(cluster, &deletion, 1).await;
    mover.crash();
    cluster.store(0).restore(backup);
    deletion.release();
    cluster.world().sleep(STALENESS).await;
    assert_eq!(photos(cluster), []);
}

async fn expect_photo_back(cluster: &Cluster, mover: &Node, target: &Node) {
    mover.start();
    mover.opened().await.unwrap();
    mover.reach(target, Stage::Done).await;
    until(cluster, "it is put again", || {
        took(cluster, "a blob was put again from its mover's disk")
    })
    .await;
    cluster.world().sleep(secs(60)).await;
    assert!(mover.read("photo").await.unwrap() == noise(PHOTO_BYTES));
    // A deletion of the killed run might land for 16 minutes, which short runs must see out too.
    for _ in 0..18 {
        mover.start();
        cluster.world().sleep(secs(60)).await;
    }
    assert!(mover.machine().snapshot().deposits.is_empty());
    assert!(mover.read("photo").await.unwrap() == noise(PHOTO_BYTES));
}

#[test]
fn a_mover_puts_it_again_at_its_next_start() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (admin, [lost]) = team(cluster, [Writer]).await;
        admin.write("photo", noise(PHOTO_BYTES)).await.unwrap();
        lose_photo(cluster, &admin, &lost).await;
        expect_photo_back(cluster, &admin, &lost).await;
    });
}

#[test]
fn a_mover_puts_it_again_after_another_admin_has_finished_the_move() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (admin, [other, lost]) = team(cluster, [Admin, Writer]).await;
        other.crash();
        admin.write("photo", noise(PHOTO_BYTES)).await.unwrap();
        lose_photo(cluster, &admin, &lost).await;
        other.start();
        other.opened().await.unwrap();
        other.reach(&lost, Stage::Done).await;
        assert_eq!(photos(cluster), []);
        expect_photo_back(cluster, &admin, &lost).await;
    });
}

#[test]
fn a_lender_puts_a_recalled_blob_again() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let lender = cluster.node(0);
        lender.write("photo", noise(PHOTO_BYTES)).await.unwrap();
        vault_all(&lender).await;
        let lost = cluster.join(&lender, ReadOnly).await;
        assert!(lost.borrow(&[HOARD]).await.lent > 0);
        lose_photo(cluster, &lender, &lost).await;
        expect_photo_back(cluster, &lender, &lost).await;
    });
}
