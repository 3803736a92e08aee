//! Stores that go back in time, or fill up, under a vault.

use cranny_engine::{Stage, StoreErrorKind::Full};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Setup, Verb};

use super::*;

async fn repair(node: &Node) {
    node.insist(async |space| space.check(true).await).await.unwrap();
}

#[test]
fn a_store_that_the_vault_had_left_is_swept_of_it() {
    for is_lender_lost in [true, false] {
        play(Setup { stores: 4, ..setup() }, async |cluster| {
            let (lender, [admin, stolen]) = library(cluster, [Admin, ReadOnly]).await;
            stolen.borrow(&[FETCH]).await;
            let (store, backup) = (cluster.store(0), cluster.store(0).backup());
            let retired = StoreSpec { state: StoreState::Retired, ..store.spec() };
            lender.space().set_store(retired).unwrap();
            lender.tend_vault().await.unwrap();
            store.restore(backup);
            let (by, lost) = if is_lender_lost { (&admin, &lender) } else { (&lender, &stolen) };
            by.revoke(lost).await.unwrap();
            by.lend(NEVER).await.unwrap();
            repair(by).await;
            moved(cluster, by, lost).await;
            let served = haul(cluster, lost.steal_keys().unwrap()).await.served;
            assert!(served.iter().all(|it| ![Kind::Blob, Kind::Lent].contains(&it.kind)));
        });
    }
}

#[test]
fn done_waits_for_a_lender_to_sweep_a_restored_store_even_of_an_emptied_vault() {
    for is_emptied in [true, false] {
        play(setup(), async |cluster| {
            let (lender, [admin, stolen]) = library(cluster, [Admin, ReadOnly]).await;
            stolen.borrow(&[HOARD]).await;
            let backup = cluster.store(0).backup();
            revoke(&admin, &stolen).await;
            if is_emptied {
                lender.resign().await.unwrap();
            }
            cluster.settle().await;
            lender.go_away();
            cluster.store(0).restore(backup);
            cluster.world().sleep(STALENESS).await;
            repair(&admin).await;
            cluster.world().sleep(secs(120)).await;
            assert!(!borrowed(cluster, &stolen).await.is_empty());
            assert_eq!(admin.stage(&stolen), Some(Stage::CutOff));
            lender.revive();
            admin.reach(&stolen, Stage::Done).await;
            assert!(borrowed(cluster, &stolen).await.is_empty());
        });
    }
}

#[test]
fn the_kit_sweeps_for_a_former_lender_that_has_left() {
    play(setup(), async |cluster| {
        let (lender, [admin, stolen]) = library(cluster, [Admin, ReadOnly]).await;
        stolen.borrow(&[HOARD]).await;
        let backup = cluster.store(0).backup();
        revoke(&admin, &stolen).await;
        lender.resign().await.unwrap();
        cluster.settle().await;
        lender.travel().await.unwrap();
        cluster.store(0).restore(backup);
        cluster.world().sleep(STALENESS).await;
        repair(&admin).await;
        assert_eq!(admin.vault().sweepers, Some(vec![lender.id()]));
        admin.lend(NEVER).await.unwrap();
        admin.reach(&stolen, Stage::Done).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}

#[test]
fn a_lender_notices_a_restore_within_minutes() {
    play(setup(), async |cluster| {
        let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
        stolen.borrow(&[HOARD]).await;
        let backup = cluster.store(0).backup();
        revoke(&lender, &stolen).await;
        cluster.settle().await;
        cluster.store(0).restore(backup);
        cluster.world().sleep(secs(400)).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}

/// The second restore comes after the loans' deletion is read back, and before the sweep ends.
#[test]
fn a_store_that_goes_back_again_during_a_lenders_sweep_is_swept_again() {
    for delay in [4, 6, 9] {
        play(setup(), async |cluster| {
            let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
            stolen.borrow(&[HOARD]).await;
            let (store, loans) = (cluster.store(0), borrowed(cluster, &stolen).await);
            let [first, second] = [store.backup(), store.backup()];
            let go_back = |backup| {
                store.restore(backup);
                lender.space().declare_restored(store.spec().id).unwrap();
            };
            revoke(&lender, &stolen).await;
            cluster.settle().await;
            let deletions = on(cluster, Action::Watch, (&lender, Verb::Delete), named(loans));
            go_back(first);
            caught(cluster, &deletions, 1).await;
            cluster.world().sleep(secs(delay)).await;
            go_back(second);
            lender.reach(&stolen, Stage::Done).await;
            assert!(borrowed(cluster, &stolen).await.is_empty());
        });
    }
}

#[test]
fn a_loan_whose_record_a_restore_took_holds_done_back_until_its_lender_returns() {
    play(setup(), async |cluster| {
        let (first, [second, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        let backups = Vec::from_iter(cluster.world().stores().iter().map(|it| it.backup()));
        first.machine().pause();
        stolen.borrow(&[HOARD]).await;
        first.machine().resume();
        cluster.world().sleep(secs(320)).await;
        second.go_away();
        cluster.world().stores().iter().zip(backups).for_each(|(it, backup)| it.restore(backup));
        cluster.world().sleep(STALENESS).await;
        first.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert!(!borrowed(cluster, &stolen).await.is_empty());
        assert_eq!(first.stage(&stolen), Some(Stage::CutOff));
        second.revive();
        first.reach(&stolen, Stage::Done).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}

#[test]
fn a_copy_that_a_full_store_refused_in_a_recall_is_made_later() {
    play(setup(), async |cluster| {
        let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
        stolen.borrow(&[FETCH]).await;
        let is_refused = |it: &cranny_sim::Request| it.store == 1 && is_move(it);
        let before = epoch(&lender);
        lender.revoke(&stolen).await.unwrap();
        until(cluster, "a rotation", || epoch(&lender) != before).await;
        cluster.world().sleep(secs(2)).await;
        let full = on(cluster, Action::Fail(Full), (&lender, Verb::Put), is_refused);
        moved(cluster, &lender, &stolen).await;
        assert!(full.caught().len() >= OLD.len());
        full.release();
        cluster.world().sleep(secs(400)).await;
        let check = lender.call(async |space| space.check(false).await).await.unwrap();
        assert_eq!(check.bad_copies, 0);
    });
}

#[test]
fn a_lenders_put_that_lands_after_the_recall_is_deleted() {
    play(setup(), async |cluster| {
        let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
        stolen.borrow(&[HOARD]).await;
        let place = *borrowed(cluster, &stolen).await.first().unwrap();
        cluster.store(0).poke(place, None);
        cluster.world().sleep(STALENESS).await;
        let late = on(cluster, Action::Late, (&lender, Verb::Put), named([place]));
        repair(&lender).await;
        revoke(&lender, &stolen).await;
        late.release();
        cluster.world().sleep(secs(60)).await;
        assert!(is_stored(cluster, place));
        cluster.world().sleep(secs(20 * 60)).await;
        assert!(!is_stored(cluster, place));
        assert_eq!(lender.stage(&stolen), Some(Stage::Done));
        reads_all(&lender).await;
    });
}
