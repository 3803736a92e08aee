//! A lender that has been copied, or whose record of a loan the stores have forgotten.

use cranny_engine::{Safeguard, Stage, StoreErrorKind::Unreachable, WitnessId};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Promise, Rule, Verb};
use futures::join;

use super::*;
use crate::seats::noticing;

fn deafen(cluster: &Cluster, lender: &Node, to: &Node) -> Rule {
    let ask = keys(lender).pair(&keys(to).identity()).ask(to.id(), lender.id()).name;
    on(cluster, Action::Fail(Unreachable), (lender, Verb::Get), named([ask]))
}

/// Each copy hears another borrower, once the new one has begun to lend.
async fn lend_from_two_copies(cluster: &Cluster) {
    let (admin, [lender, first, near, far]) =
        two_lenders(cluster, [Admin, ReadOnly, ReadOnly, ReadOnly]).await;
    admin.crash();
    cluster.world().sleep(secs(60)).await;
    // If both raised the count, the copy might take that for a restore, and stop the other too soon.
    let count = named([keys(&lender).store_count().name]);
    on(cluster, Action::Fail(Unreachable), (&lender, Verb::Get), count);
    let copy = cluster.clone_from(lender.snapshot());
    copy.opened().await.unwrap();
    for (deaf, to) in [(&lender, &first), (&lender, &far), (&copy, &near)] {
        deafen(cluster, deaf, to);
    }
    assert!(first.borrow(&[HOARD; 2]).await.lent > 0);
    let slow = on(cluster, Action::Defer, (&lender, Verb::Put), named(ledger(&lender)));
    let meanwhile = async {
        let _ = cluster.world().until(secs(30), || !slow.caught().is_empty()).await;
        assert!(far.borrow(&[HOARD]).await.lent > 0);
        slow.release();
        cluster.world().sleep(secs(1)).await;
    };
    join!(near.borrow(&[HOARD]), meanwhile);
    [&lender, &copy].into_iter().for_each(Node::go_away);
    admin.start();
    admin.opened().await.unwrap();
    do_without(&admin, &far, &lender);
    revoke(&admin, &far).await;
    assert_eq!(borrowed(cluster, &far).await, [].into());
}

#[test]
fn two_copies_of_a_lender_do_not_record_two_loans_at_one_position() {
    play_needing(Safeguard::LookForTwin, Promise::Revocation, noticing(), lend_from_two_copies);
}

/// An image whose clocks run on takes no seat.
#[test]
#[should_panic(expected = "Revocation is broken")]
fn limit_two_images_of_a_running_lender_record_two_loans_at_one_position() {
    play(setup(), lend_from_two_copies);
}

/// The original holds an entry that no store got, at a position that its copy has used since.
#[test]
fn a_lender_that_returns_does_not_put_its_unsaved_entries_over_its_copys() {
    play(noticing(), async |cluster| {
        let (admin, [lender, reader, stolen]) =
            two_lenders(cluster, [Admin, ReadOnly, ReadOnly]).await;
        let _ = [&reader, &stolen].map(|it| deafen(cluster, &admin, it));
        let (backup, is_entry) = (lender.snapshot(), named(ledger(&lender)));
        let outage = on(cluster, Action::Fail(Unreachable), (&lender, Verb::Put), is_entry);
        for _ in 0..3 {
            assert_eq!(reader.borrow(&[HOARD]).await.lent, 0);
            lender.start();
            lender.opened().await.unwrap();
        }
        lender.crash();
        outage.release();
        cluster.world().sleep(secs(120)).await;
        let copy = cluster.clone_from(backup);
        copy.opened().await.unwrap();
        deafen(cluster, &copy, &reader);
        assert!(stolen.borrow(&[HOARD; 3]).await.lent > 0);
        copy.go_away();
        cluster.world().sleep(secs(60)).await;
        lender.start();
        lender.opened().await.unwrap();
        deafen(cluster, &lender, &stolen);
        assert!(reader.borrow(&[HOARD; 3]).await.lent > 0);
        revoke(&admin, &stolen).await;
        assert_eq!(borrowed(cluster, &stolen).await, [].into());
    });
}

/// What the first lender is doing when the stores go back.
#[derive(Clone, Copy, PartialEq)]
enum First {
    Runs,
    RaisesItsCounts,
    IsOff,
}

/// The second lender lends and goes off, and all stores go back to just before the loan.
async fn lose_a_loan(cluster: &Cluster, doing: First) -> [Node; 3] {
    let (first, [second, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
    deafen(cluster, &first, &stolen);
    if doing == First::IsOff {
        first.crash();
    }
    let backups = Vec::from_iter(cluster.world().stores().iter().map(|it| it.backup()));
    assert!(stolen.borrow(&[HOARD]).await.lent > 0);
    cluster.world().sleep(secs(10)).await;
    second.go_away();
    let raise = (doing == First::RaisesItsCounts).then(|| {
        on(cluster, Action::Hold, (&first, Verb::Put), named([keys(&first).store_count().name]))
    });
    if let Some(raise) = &raise {
        caught(cluster, raise, 3).await;
    }
    cluster.world().stores().iter().zip(backups).for_each(|(it, backup)| it.restore(backup));
    raise.iter().for_each(Rule::release);
    cluster.world().sleep(STALENESS).await;
    if doing == First::IsOff {
        first.start();
        first.opened().await.unwrap();
    }
    first.revoke(&stolen).await.unwrap();
    cluster.world().sleep(secs(300)).await;
    assert!(!borrowed(cluster, &stolen).await.is_empty());
    [first, second, stolen]
}

fn hold_done_back_until_the_lender_returns(doing: First) {
    play(setup(), async |cluster| {
        let [first, second, stolen] = lose_a_loan(cluster, doing).await;
        // A ledger is known to be lost, so no waiver helps.
        do_without(&first, &stolen, &second);
        assert_eq!(first.stage(&stolen), Some(Stage::CutOff));
        second.revive();
        first.reach(&stolen, Stage::Done).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}

#[test]
fn a_backup_from_seconds_before_a_loan_holds_done_back_until_its_lender_returns() {
    hold_done_back_until_the_lender_returns(First::Runs);
}

#[test]
fn a_backup_from_before_a_loan_shows_although_it_is_restored_while_the_counts_are_raised() {
    hold_done_back_until_the_lender_returns(First::RaisesItsCounts);
}

/// The stores and every device that runs are then just as if there had been no loan.
#[test]
fn done_waits_for_a_lender_that_is_off_and_alone_remembers_a_loan() {
    play(setup(), async |cluster| {
        let [first, second, stolen] = lose_a_loan(cluster, First::IsOff).await;
        assert_eq!(first.stage(&stolen), Some(Stage::CutOff));
        let absent = first.space().absent_witnesses(stolen.id());
        assert!(absent.iter().map(|it| it.id).eq([WitnessId::Device(second.id())]));
        second.revive();
        first.reach(&stolen, Stage::Done).await;
        assert!(borrowed(cluster, &stolen).await.is_empty());
    });
}

#[test]
fn a_revocation_ends_without_a_lender_that_an_admin_names() {
    play(setup(), async |cluster| {
        let (first, [second, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        assert!(stolen.borrow(&[HOARD]).await.lent > 0);
        second.crash();
        first.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(first.stage(&stolen), Some(Stage::CutOff));
        first.space().do_without(stolen.id(), WitnessId::Device(second.id())).unwrap();
        first.reach(&stolen, Stage::Done).await;
        assert!(first.says_moved(&stolen));
    });
}

/// The other lender was off, so it has raised no count since the backup.
#[test]
fn a_lender_that_resigns_leaves_the_record_of_a_loan_that_the_stores_had_lost() {
    play(setup(), async |cluster| {
        let (first, [second, stolen]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        deafen(cluster, &first, &stolen);
        first.crash();
        let backups = Vec::from_iter(cluster.world().stores().iter().map(|it| it.backup()));
        assert!(stolen.borrow(&[HOARD]).await.lent > 0);
        cluster.world().sleep(secs(10)).await;
        cluster.world().stores().iter().zip(backups).for_each(|(it, backup)| it.restore(backup));
        cluster.world().sleep(STALENESS).await;
        first.start();
        first.opened().await.unwrap();
        second.resign().await.unwrap();
        revoke(&first, &stolen).await;
        assert_eq!(borrowed(cluster, &stolen).await, [].into());
    });
}

/// Every disk and store but the thief's is then just as if there had been no loan.
#[test]
#[should_panic(expected = "Revocation is broken")]
fn limit_done_misses_a_loan_that_its_lender_and_every_store_have_forgotten() {
    play(setup(), async |cluster| {
        let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
        let disk = lender.snapshot();
        let backups = Vec::from_iter(cluster.world().stores().iter().map(|it| it.backup()));
        assert!(stolen.borrow(&[HOARD]).await.lent > 0);
        lender.crash();
        cluster.world().sleep(secs(10)).await;
        cluster.world().stores().iter().zip(backups).for_each(|(it, backup)| it.restore(backup));
        lender.restore(disk);
        lender.start();
        lender.opened().await.unwrap();
        revoke(&lender, &stolen).await;
    });
}
