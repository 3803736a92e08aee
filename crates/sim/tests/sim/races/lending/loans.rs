//! Loans, receipts and ledgers against a revocation.

use std::sync::Arc;

use cranny_engine::{Obstacle, Safeguard, Stage, StoreErrorKind::Unreachable, Warning};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Promise, Setup, Verb};
use futures::join;

use super::*;

/// Keeps a thief from reaching one lender, so that the other makes the loan.
fn deafen(cluster: &Cluster, lender: &Node, to: &Node) {
    let ask = keys(lender).pair(&keys(to).identity()).ask(to.id(), lender.id()).name;
    on(cluster, Action::Fail(Unreachable), (lender, Verb::Get), named([ask]));
}

/// Revokes a device, and gives how far that comes while none of its loans can be deleted.
async fn stage_while_loans_stay(cluster: &Cluster, lender: &Node, stolen: &Node) -> Stage {
    let places = named(borrowed(cluster, stolen).await);
    let deletions = on(cluster, Action::Defer, (lender, Verb::Delete), places);
    lender.revoke(stolen).await.unwrap();
    cluster.world().sleep(secs(120)).await;
    let stage = lender.stage(stolen).unwrap();
    assert!(!lender.says_moved(stolen));
    deletions.release();
    stage
}

#[test]
fn v01_a_loan_at_any_moment_of_a_revocation_is_recalled_or_refused() {
    let loans = std::cell::Cell::new(0);
    for head_start in [0, 3, 4, 5, 6, 7, 9].map(secs) {
        play(setup(), async |cluster| {
            let (_, [admin, stolen]) = library(cluster, [Admin, ReadOnly]).await;
            all_stale(cluster);
            let revoke = async {
                cluster.world().sleep(head_start).await;
                admin.revoke(&stolen).await.unwrap();
            };
            let (takings, ()) = join!(stolen.borrow(&[HOARD, HOARD]), revoke);
            loans.set(loans.get() + takings.lent);
            admin.reach(&stolen, Stage::Done).await;
            assert_eq!(borrowed(cluster, &stolen).await, [].into());
        });
    }
    assert!(loans.get() > 0);
}

#[test]
fn v01_a_lender_that_is_frozen_in_mid_loan_does_not_answer_after_the_recall() {
    play(setup(), async |cluster| {
        let (admin, [frozen, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        deafen(cluster, &admin, &stolen);
        let (is_entry, machine) = (named(ledger(&frozen)), frozen.machine().clone());
        let entry = on(cluster, Action::Defer, (&frozen, Verb::Put), is_entry);
        let freeze = async {
            caught(cluster, &entry, 1).await;
            machine.pause();
        };
        join!(stolen.borrow(&[HOARD]), freeze);
        do_without(&admin, &stolen, &frozen);
        admin.revoke(&stolen).await.unwrap();
        moved(cluster, &admin, &stolen).await;
        // A recall of its own would hide that `moved` had been false meanwhile.
        on(cluster, Action::Fail(Unreachable), (&frozen, Verb::Delete), |_| true);
        entry.release();
        machine.resume();
        cluster.world().sleep(secs(30)).await;
        revoke(&admin, &stolen).await;
    });
}

#[test]
fn v01_a_loan_by_a_lender_that_has_yet_to_see_the_new_keys_is_recalled() {
    play_needing_times(4, Safeguard::RecallDrain, Promise::Revocation, setup(), async |cluster| {
        let (admin, [lender, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        stolen.go_away();
        deafen(cluster, &admin, &stolen);
        let news = [log_of(&admin), letters(cluster, &admin)].concat();
        on(cluster, Action::Fail(Unreachable), (&lender, Verb::Get), named(news));
        on(cluster, Action::Stale, (&lender, Verb::Get), named(grants(&admin, &lender)));
        // The lender is answered the ask only as the keys change.
        let ask = keys(&lender).pair(&keys(&stolen).identity()).ask(stolen.id(), lender.id()).name;
        let reading = on(cluster, Action::Defer, (&lender, Verb::Get), named([ask]));
        let race = async {
            caught(cluster, &reading, 1).await;
            let before = epoch(&admin);
            admin.revoke(&stolen).await.unwrap();
            until(cluster, "new keys", || epoch(&admin) != before).await;
            cluster.world().sleep(secs(1)).await;
            reading.release();
            let answered = || is_stored(cluster, answer(&lender, &stolen));
            let is_lent = cluster.world().until(secs(5), answered).await;
            lender.crash();
            is_lent
        };
        assert!(join!(stolen.borrow(&[HOARD]), race).1);
        do_without(&admin, &stolen, &lender);
        admin.reach(&stolen, Stage::Done).await;
    });
}

#[test]
fn v02_a_lender_that_dies_or_forgets_still_recalls_its_loans() {
    for is_restored in [false, true] {
        play(setup(), async |cluster| {
            let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
            let (backup, machine) = (lender.snapshot(), lender.machine().clone());
            // The first copy of its answer is on its way when it dies.
            let (is_answer, mut copies) = (named([answer(&lender, &stolen)]), 0);
            let dying = on(cluster, Action::Watch, (&lender, Verb::Put), move |request| {
                copies += usize::from(is_answer(request));
                (copies == 2).then(|| machine.crash()).is_some()
            });
            assert_eq!(stolen.borrow(&[HOARD]).await.lent, 3);
            dying.release();
            if is_restored {
                lender.restore(backup);
            }
            lender.start();
            lender.opened().await.unwrap();
            revoke(&lender, &stolen).await;
            assert_eq!(borrowed(cluster, &stolen).await, [].into());
            reads_all(&lender).await;
        });
    }
}

#[test]
fn v02_a_forgotten_entry_that_lands_late_hides_no_loan() {
    play(setup(), async |cluster| {
        let (admin, [lender, reader, stolen]) =
            two_lenders(cluster, [Admin, ReadOnly, ReadOnly]).await;
        deafen(cluster, &admin, &reader);
        deafen(cluster, &admin, &stolen);
        let backup = lender.snapshot();
        let late = on(cluster, Action::Late, (&lender, Verb::Put), named(ledger(&lender)));
        reader.borrow(&[HOARD]).await;
        late.disarm();
        lender.restore(backup);
        lender.start();
        lender.opened().await.unwrap();
        assert_eq!(stolen.borrow(&[HOARD, HOARD]).await.lent, 3);
        lender.crash();
        late.release();
        do_without(&admin, &stolen, &lender);
        revoke(&admin, &stolen).await;
        assert_eq!(borrowed(cluster, &stolen).await, [].into());
    });
}

#[test]
fn v02_a_cloned_lender_loses_no_loan_and_no_file() {
    play(setup(), async |cluster| {
        let (admin, [lender, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        deafen(cluster, &admin, &stolen);
        cluster.clone_from(lender.snapshot()).opened().await.unwrap();
        stolen.borrow(&[HOARD, HOARD]).await;
        admin.revoke(&stolen).await.unwrap();
        cluster.settle().await;
        assert_eq!(borrowed(cluster, &stolen).await, [].into());
        reads_all(&admin).await;
    });
}

#[test]
fn v03_one_lender_recalls_the_loans_of_another_from_a_ledger_that_a_store_has_lost() {
    play_needing(Safeguard::LedgerRead, Promise::Revocation, setup(), async |cluster| {
        let (admin, [lender, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        deafen(cluster, &admin, &stolen);
        // Only B and C get the entry, and B then loses it.
        let is_entry = named(ledger(&lender));
        let missed = move |it: &_| is_entry(it) && it.store == 0;
        on(cluster, Action::Fail(Unreachable), (&lender, Verb::Put), missed);
        assert_eq!(stolen.borrow(&[HOARD]).await.lent, 3);
        lender.crash();
        cluster.store(1).wipe();
        do_without(&admin, &stolen, &lender);
        revoke(&admin, &stolen).await;
    });
}

#[test]
fn v03_a_ledger_that_two_stores_have_lost_keeps_done_waiting_for_its_lender() {
    play(setup(), async |cluster| {
        let (admin, [lender, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        deafen(cluster, &admin, &stolen);
        let names = ledger(&lender);
        let is_entry = named(names.clone());
        let missed = move |it: &_| is_entry(it) && it.store == 0;
        let missing = on(cluster, Action::Fail(Unreachable), (&lender, Verb::Put), missed);
        assert_eq!(stolen.borrow(&[HOARD]).await.lent, 3);
        lender.crash();
        missing.release();
        for store in [1, 2].map(|index| cluster.store(index)) {
            names.iter().for_each(|name| store.poke(*name, None));
        }
        admin.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(admin.stage(&stolen), Some(Stage::CutOff));
        lender.start();
        admin.reach(&stolen, Stage::Done).await;
    });
}

#[test]
fn v04_a_forged_receipt_leaves_nothing_in_reach_after_done() {
    play_needing(Safeguard::ReceiptCheck, Promise::Revocation, setup(), async |cluster| {
        let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
        assert_eq!(stolen.borrow(&[HOARD, HOARD]).await.forged, 3);
        assert_eq!(stage_while_loans_stay(cluster, &lender, &stolen).await, Stage::CutOff);
    });
}

#[test]
fn v04_only_a_receipt_that_comes_in_time_lets_a_blob_stay_until_moved() {
    for is_in_time in [true, false] {
        play(setup(), async |cluster| {
            let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
            let rounds: &[f64] = if is_in_time { &[FETCH, FETCH] } else { &[FETCH] };
            assert_eq!(stolen.borrow(rounds).await.fetched, 3);
            // Its receipts go on coming during the recall, and after it.
            let later = async {
                cluster.world().sleep(secs(1)).await;
                stolen.borrow(&[FETCH; 8]).await;
            };
            let (stage, ()) = join!(stage_while_loans_stay(cluster, &lender, &stolen), later);
            assert_eq!(stage, if is_in_time { Stage::Done } else { Stage::CutOff });
            stolen.borrow(&[FETCH]).await;
            moved(cluster, &lender, &stolen).await;
            assert_eq!(borrowed(cluster, &stolen).await, [].into());
            reads_all(&lender).await;
        });
    }
}

#[test]
fn v04_a_thief_gets_more_than_a_window_only_by_fetching() {
    let setup = Setup { adapt: Arc::new(|env| env.loan_bytes = 1500), ..setup() };
    play(setup, async |cluster| {
        let founder = cluster.node(0);
        for number in 0..4 {
            founder.write(&number.to_string(), noise(1000 + number)).await.unwrap();
        }
        vault_all(&founder).await;
        let (lender, [hoarder, fetcher, _]) = team(cluster, [ReadOnly; 3]).await;
        assert_eq!(hoarder.borrow(&[HOARD; 4]).await.lent, 1);
        // Its owner's other devices share the window.
        let sibling = cluster.join_mine(&hoarder, ReadOnly).await;
        sibling.borrow(&[HOARD; 2]).await;
        assert!(borrowed(cluster, &sibling).await.len() <= 1);
        assert_eq!(fetcher.borrow(&[FETCH; 4]).await.fetched, 4);
        lender.revoke_all(&[hoarder.clone(), sibling], Some(0)).await.unwrap();
        lender.reach(&hoarder, Stage::Done).await;
    });
}

#[test]
fn v05_two_lenders_recall_from_two_thieves_that_pool_their_loot() {
    for pause in [0, 10, 20, 40].map(secs) {
        play(setup(), async |cluster| {
            let (one, [other, first, second]) =
                two_lenders(cluster, [Admin, ReadOnly, ReadOnly]).await;
            first.borrow(&[0.5, 0.5]).await;
            second.pool_with(&first);
            one.revoke(&first).await.unwrap();
            cluster.world().sleep(pause).await;
            // By now it may be lent the place to which the first recall has moved a blob.
            second.borrow(&[HOARD, HOARD]).await;
            other.revoke(&second).await.unwrap();
            moved(cluster, &one, &first).await;
            moved(cluster, &other, &second).await;
            reads_all(&cluster.join(&one, ReadOnly).await).await;
        });
    }
}

#[test]
fn v06_a_blob_that_is_being_recalled_can_be_borrowed_repaired_and_freed() {
    for pause in (8..40).step_by(4).map(secs) {
        play(setup(), async |cluster| {
            let (lender, [admin, reader, stolen]) =
                library(cluster, [Admin, Writer, ReadOnly]).await;
            stolen.borrow(&[HOARD]).await;
            reader.delete(OLD[0]).await.unwrap();
            for node in [&lender, &admin, &reader, &stolen] {
                node.sync().await.unwrap();
            }
            admin.revoke(&stolen).await.unwrap();
            cluster.world().sleep(pause).await;
            let (read, check, _) = join!(
                reader.read(OLD[1]),
                lender.insist(async |space| space.check(true).await),
                admin.insist(async |space| space.compact().await),
            );
            assert_eq!(read.unwrap(), OLD[1].as_bytes());
            assert_eq!(check.unwrap().damaged, []);
            moved(cluster, &admin, &stolen).await;
        });
    }
}

#[test]
fn v10_a_store_that_is_restored_during_a_recall_or_after_it_is_swept() {
    for pause in [10, 20, 25, 30, 90].map(secs) {
        play(setup(), async |cluster| {
            let (lender, [stolen, witness]) = library(cluster, [ReadOnly, ReadOnly]).await;
            stolen.borrow(&[HOARD]).await;
            let backup = cluster.store(0).backup();
            lender.revoke(&stolen).await.unwrap();
            cluster.world().sleep(pause).await;
            cluster.store(0).restore(backup);
            cluster.settle().await;
            assert_eq!(borrowed(cluster, &stolen).await, [].into());
            assert_eq!(common(cluster, &witness).await, [""; 0]);
        });
    }
}

#[test]
fn v11_a_device_that_was_away_for_a_week_sees_titles_at_once_and_borrows_the_rest() {
    play(setup(), async |cluster| {
        let (lender, [admin, away, stolen]) = team(cluster, [Admin, Writer, ReadOnly]).await;
        away.crash();
        for path in OLD {
            lender.write(path, path).await.unwrap();
        }
        vault_all(&lender).await;
        stolen.borrow(&[0.5, 0.5]).await;
        admin.revoke(&stolen).await.unwrap();
        moved(cluster, &admin, &stolen).await;
        admin.write("recent", "needs no lender").await.unwrap();
        lender.crash();
        admin.crash();
        cluster.world().sleep(secs(7 * 86_400)).await;

        away.start();
        sees(cluster, &away, "recent").await;
        away.read("recent").await.unwrap();
        away.write("reply", "nor does a save").await.unwrap();
        let version = away.entry(OLD[0]).unwrap().version;
        let refused = away.call(async |space| space.read(version).await).await;
        assert_eq!(refused, Err(Obstacle::NoLender.error()));
        assert!(away.space().status().warnings.contains(&Warning::Obstacle(Obstacle::NoLender)));
        lender.start();
        reads_all(&away).await;
    });
}
