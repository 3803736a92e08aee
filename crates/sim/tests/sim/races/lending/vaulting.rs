//! Content on its way into the vault, and out of it again.

use cranny_engine::{Safeguard, Stage};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Promise, Verb};

use super::*;

async fn write_old(node: &Node) {
    for path in OLD {
        node.write(path, path).await.unwrap();
    }
}

#[test]
fn v07_vaulting_at_any_moment_of_a_revocation_loses_nothing_and_leaves_no_common_copy() {
    for pause in (0..30).step_by(3).map(secs) {
        play(setup(), async |cluster| {
            let (lender, [admin, stolen, witness]) = team(cluster, [Admin, Writer, ReadOnly]).await;
            write_old(&stolen).await;
            let revoke = async {
                cluster.world().sleep(pause).await;
                revoke(&admin, &stolen).await;
            };
            futures::join!(lender.lend(Duration::ZERO), revoke).0.unwrap();
            lender.tend_vault().await.unwrap();
            assert_eq!(common(cluster, &witness).await, [""; 0]);
            reads_all(&admin).await;
        });
    }
}

#[test]
fn v07_a_vaulting_that_a_thief_erased_and_the_lender_carried_leaves_no_common_copy() {
    play(setup(), async |cluster| {
        let (lender, [admin, stolen, second]) = library(cluster, [Admin, Writer, ReadOnly]).await;
        // The sweep that follows a vaulting must not come before the thief.
        lender.write("plan", "a source").await.unwrap();
        sees(cluster, &admin, "plan").await;
        admin.machine().pause();
        let (end, before) = (log_end(cluster, &lender), lender.vault().vaulted_bytes);
        lender.lend(Duration::ZERO).await.unwrap();
        until(cluster, "it is vaulted", || lender.vault().vaulted_bytes > before).await;
        cluster.world().sleep(secs(1)).await;
        let log = log_of(&lender);
        lender.crash();
        for name in &log[end..end + 4] {
            stolen.tamper(*name, None).await;
        }
        admin.machine().resume();
        admin.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        lender.start();
        admin.reach(&stolen, Stage::Done).await;
        cluster.settle().await;
        revoke(&admin, &second).await;
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn a_vaulting_that_is_heard_of_only_after_the_emptying_is_emptied_too() {
    play(setup(), async |cluster| {
        let (lender, [admin, witness]) = library(cluster, [Admin, Writer]).await;
        lender.write("plan", "a source").await.unwrap();
        sees(cluster, &admin, "plan").await;
        admin.machine().pause();
        let (end, before) = (log_end(cluster, &lender), lender.vault().vaulted_bytes);
        lender.lend(Duration::ZERO).await.unwrap();
        until(cluster, "it is vaulted", || witness.vault().vaulted_bytes > before).await;
        witness.go_away();
        cluster.node(3).go_away();
        let log = log_of(&lender);
        lender.steal_keys();
        lender.go_away();
        for name in &log[end..end + 4] {
            lender.tamper(*name, None).await;
        }
        cluster.world().sleep(secs(30)).await;
        let loot = lender.steal_keys().unwrap();
        admin.machine().resume();
        admin.revoke(&lender).await.unwrap();
        admin.lend(NEVER).await.unwrap();
        admin.reach(&lender, Stage::Done).await;
        witness.revive();
        cluster.settle().await;
        assert!(haul(cluster, loot).await.served.iter().all(|it| it.kind != Kind::Blob));
        assert!(took(cluster, "a closed vault had an upload that came late"));
    });
}

#[test]
fn v08_a_helper_that_sleeps_through_its_job_and_a_vaulting_leaves_no_common_copy() {
    play_needing(Safeguard::VaultedOnce, Promise::Revocation, setup(), async |cluster| {
        let (lender, [helper, first, second]) = team(cluster, [Writer, ReadOnly, ReadOnly]).await;
        // With fewer blobs, nobody offers to help.
        for number in 0..200 {
            lender.write(&number.to_string(), number.to_string()).await.unwrap();
        }
        lender.lend(NEVER).await.unwrap();
        cluster.settle().await;
        let puts = on(cluster, Action::Defer, (&helper, Verb::Put), is_move);
        lender.revoke(&first).await.unwrap();
        caught(cluster, &puts, 1).await;
        helper.machine().pause();
        lender.reach(&first, Stage::Done).await;
        vault_all(&lender).await;
        puts.release();
        helper.machine().resume();
        cluster.world().sleep(secs(60)).await;
        revoke(&lender, &second).await;
    });
}

#[test]
fn v09_repairs_after_a_wipe_keep_the_vault_whole_and_make_nothing_common() {
    play(setup(), async |cluster| {
        let (lender, [admin, stolen, witness]) = library(cluster, [Admin, Writer, ReadOnly]).await;
        for index in 0..3 {
            cluster.store(index).wipe();
            cluster.world().sleep(STALENESS).await;
            for node in [&admin, &lender] {
                let check = node.insist(async |space| space.check(true).await).await.unwrap();
                assert_eq!(
                    (check.damaged, check.in_vault),
                    (vec![], 3 * u64::from(node.id() == admin.id()))
                );
            }
            cluster.settle().await;
        }
        assert_eq!(common(cluster, &witness).await, [""; 0]);
        reads_all(&stolen).await;
        revoke(&admin, &stolen).await;
    });
}

#[test]
fn v09_content_that_was_common_again_is_moved_by_the_next_revocation() {
    play(setup(), async |cluster| {
        let (lender, [stolen, later, witness]) = library(cluster, [Writer, Writer, ReadOnly]).await;
        lender.resign().await.unwrap();
        assert_eq!(common(cluster, &witness).await.len(), OLD.len());
        revoke(&lender, &stolen).await;
        vault_all(&lender).await;
        assert_eq!(common(cluster, &witness).await, [""; 0]);
        revoke(&lender, &later).await;
        reads_all(&witness).await;
    });
}

#[test]
fn v13_the_kit_alone_gets_everything_back_with_or_without_the_ledger() {
    for has_ledger in [true, false] {
        play(setup(), async |cluster| {
            let (lender, [stolen]) = library(cluster, [ReadOnly]).await;
            stolen.borrow(&[HOARD]).await;
            let names = ledger(&lender);
            lender.steal_keys();
            lender.go_away();
            if !has_ledger {
                lose(cluster, &names).await;
            }
            let heir = cluster.recover();
            heir.opened().await.unwrap();
            heir.revoke_all(&[lender.clone(), stolen.clone()], Some(0)).await.unwrap();
            cluster.world().sleep(secs(300)).await;
            assert_eq!([&lender, &stolen].map(|it| heir.stage(it)), [Some(Stage::CutOff); 2]);
            heir.lend(NEVER).await.unwrap();
            moved(cluster, &heir, &lender).await;
            moved(cluster, &heir, &stolen).await;
            reads_all(&heir).await;
        });
    }
}

#[test]
fn v13_a_lost_lender_is_done_only_once_its_key_names_nothing() {
    play(setup(), async |cluster| {
        let (admin, [lost, reader]) = two_lenders(cluster, [Admin, ReadOnly]).await;
        lost.go_away();
        admin.revoke(&lost).await.unwrap();
        reads_all(&reader).await;
        admin.reach(&lost, Stage::Done).await;
        assert!(admin.says_moved(&lost));
        reads_all(&reader).await;
    });
}
