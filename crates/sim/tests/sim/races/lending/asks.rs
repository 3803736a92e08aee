//! A store goes back in a way that the keeper's own counts do not show.

use cranny_engine::Stage;
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, SimStore, Verb};

use super::*;

/// Has `stolen` borrow, revokes it, and returns a way to copy only its loans back onto a store.
async fn recall(cluster: &Cluster, admin: &Node, stolen: &Node) -> impl Fn() + use<> {
    stolen.borrow(&[HOARD]).await;
    let store = cluster.store(0);
    let loans = borrowed(cluster, stolen).await.into_iter();
    let loans = Vec::from_iter(loans.map(|name| (name, store.peek(name))));
    assert!(loans.iter().any(|(_, bytes)| bytes.is_some()));
    revoke(admin, stolen).await;
    cluster.settle().await;
    move || loans.iter().for_each(|(name, bytes)| store.poke(*name, bytes.clone()))
}

/// The names under which the stores hold the [`OLD`] files.
async fn places(cluster: &Cluster, keeper: &Node) -> BTreeSet<Name> {
    let gets = on(cluster, Action::Watch, (keeper, Verb::Get), is_content);
    reads_all(keeper).await;
    let places = BTreeSet::from_iter(gets.caught().iter().map(|it| it.name));
    BTreeSet::from_iter(places.into_iter().filter(|it| is_stored(cluster, *it)))
}

async fn await_keeper(admin: &Node, store: &SimStore) {
    let id = store.spec().id;
    admin.insist(async |space| space.require_keepers_finished(id).await).await.unwrap();
}

#[test]
fn no_admin_says_done_until_a_keeper_has_swept_the_store_that_one_declared_restored() {
    play(setup(), async |cluster| {
        let (keeper, [admin, other, stolen]) = library(cluster, [Admin, Admin, ReadOnly]).await;
        let copy_back = recall(cluster, &admin, &stolen).await;
        keeper.go_away();
        copy_back();
        admin.space().declare_restored(cluster.store(0).spec().id).unwrap();
        cluster.world().sleep(secs(300)).await;
        assert!(!borrowed(cluster, &stolen).await.is_empty());
        assert_eq!([&admin, &other].map(|it| it.stage(&stolen)), [Some(Stage::CutOff); 2]);
        keeper.revive();
        other.reach(&stolen, Stage::Done).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}

#[test]
fn a_keeper_that_is_off_after_a_restore_holds_no_save_and_no_cut_off() {
    play(setup(), async |cluster| {
        let (keeper, [admin, writer, stolen]) = library(cluster, [Admin, Writer, ReadOnly]).await;
        let (store, id) = (cluster.store(0), cluster.store(0).spec().id);
        keeper.go_away();
        admin.space().declare_restored(id).unwrap();
        admin.revoke(&stolen).await.unwrap();
        admin.reach(&stolen, Stage::CutOff).await;
        writer.write("plan", "a source").await.unwrap();
        sees(cluster, &admin, "plan").await;
        let waited = admin.call(async |space| space.require_keepers_finished(id).await).await;
        assert!(waited.is_err());
        keeper.revive();
        await_keeper(&admin, &store).await;
    });
}

/// The first answer is about a store that had everything.
#[test]
fn a_keepers_answer_counts_only_for_the_restore_that_it_was_asked_about() {
    play(setup(), async |cluster| {
        let (keeper, [admin]) = library(cluster, [Admin]).await;
        let (store, places) = (cluster.store(0), places(cluster, &keeper).await);
        assert_eq!(places.len(), OLD.len());
        for is_lossy in [false, true] {
            places.iter().filter(|_| is_lossy).for_each(|name| store.poke(*name, None));
            admin.space().declare_restored(store.spec().id).unwrap();
            await_keeper(&admin, &store).await;
            assert!(places.iter().all(|name| store.peek(*name).is_some()));
        }
    });
}

#[test]
fn a_store_that_goes_back_again_during_a_keepers_refill_is_refilled_again() {
    play(setup(), async |cluster| {
        let (keeper, []) = library(cluster, []).await;
        let (store, places) = (cluster.store(0), places(cluster, &keeper).await);
        let go_back = || {
            places.iter().for_each(|name| store.poke(*name, None));
            keeper.space().declare_restored(store.spec().id).unwrap();
        };
        let last = on(cluster, Action::Hold, (&keeper, Verb::Put), named(places.last().copied()));
        go_back();
        caught(cluster, &last, 1).await;
        let count = || places.iter().filter(|name| store.peek(**name).is_some()).count();
        until(cluster, "the others are put", || count() == places.len() - 1).await;
        go_back();
        last.release();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(count(), places.len());
    });
}

/// The keeper's disk is older than the store's backup, so its count there is as high as it expects.
#[test]
fn a_keeper_whose_disk_went_back_too_sweeps_a_store_that_shows_emptied_epochs() {
    play(setup(), async |cluster| {
        let (keeper, [stolen]) = library(cluster, [ReadOnly]).await;
        let disk = keeper.snapshot();
        stolen.borrow(&[HOARD]).await;
        let backup = cluster.store(0).backup();
        revoke(&keeper, &stolen).await;
        cluster.settle().await;
        keeper.crash();
        cluster.store(0).restore(backup);
        cluster.world().sleep(STALENESS).await;
        assert!(!borrowed(cluster, &stolen).await.is_empty());
        keeper.restore(disk);
        keeper.start();
        keeper.opened().await.unwrap();
        keeper.insist(async |space| space.check(true).await).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}
