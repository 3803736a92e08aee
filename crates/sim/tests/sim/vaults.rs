//! A vault from its first lender to its end: what stays readable, and what a revocation moves.

use std::{sync::Arc, time::Duration};

use cranny_engine::{Obstacle, Safeguard, Stage, StoreErrorKind::Unreachable, vault_keys};
use cranny_format::{
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Exchange, Node, Promise, Setup, Verb};

use crate::script::*;

const OLD: [(&str, usize); 3] = [("old/large", 9 << 20), ("old/small", 300_000), ("old/note", 90)];

async fn lend(node: &Node) {
    node.lend(Duration::ZERO).await.unwrap();
    node.tend_vault().await.unwrap();
    node.lend(secs(3600)).await.unwrap();
}

async fn reads_all(node: &Node) {
    node.sync().await.unwrap();
    for (path, size) in OLD {
        assert!(node.read(path).await.unwrap() == noise(size), "{node} reads {path}");
    }
}

/// The founder lends, and has vaulted [`OLD`].
async fn vaulted<const N: usize>(cluster: &Cluster, roles: [Role; N]) -> (Node, [Node; N]) {
    let (lender, members) = team(cluster, roles).await;
    for (path, size) in OLD {
        lender.write(path, noise(size)).await.unwrap();
    }
    lend(&lender).await;
    let status = lender.vault();
    assert!(status.vaulted_bytes > 9 << 20 && status.common_bytes < 200_000, "{status:?}");
    (lender, members)
}

/// Counts the puts of more than a catalogue's bytes.
fn large_puts(cluster: &Cluster) -> usize {
    let is_large = |it: &&Exchange| it.request.verb == Verb::Put && it.size > Some(200_000);
    cluster.world().with_log(|log| log.iter().filter(is_large).count())
}

#[test]
fn a_revocation_moves_only_what_its_device_borrowed() {
    for stores in [3, 9] {
        play(Setup { stores, ..setup() }, async |cluster| {
            let (lender, [idle, reader, other]) = vaulted(cluster, [Role::Writer; 3]).await;
            assert!(reader.read("old/small").await.unwrap() == noise(300_000));
            let puts = large_puts(cluster);
            revoke(&lender, &idle).await;
            assert_eq!(large_puts(cluster) - puts, 0);
            revoke(&lender, &reader).await;
            lender.tend_vault().await.unwrap();
            assert!(lender.space().revocation(reader.id()).unwrap().is_moved);
            assert_eq!(large_puts(cluster) - puts, 3);
            let lent = lender.call(async |space| space.lent_to(reader.id()).await).await;
            let lent = Vec::from_iter(
                lent.unwrap().unwrap().lent.into_iter().map(|it| (it.path, it.is_fetched)),
            );
            assert_eq!(lent, [("old/small".parse().unwrap(), true)]);
            reads_all(&other).await;
        });
    }
}

#[test]
fn old_content_and_done_wait_for_a_lender_and_recent_content_does_not() {
    play(setup(), async |cluster| {
        let (lender, [admin, lost]) = vaulted(cluster, [Role::Admin, Role::Writer]).await;
        lender.go_away();
        lost.write("new", "today").await.unwrap();
        sees(cluster, &admin, "new").await;
        assert_eq!(admin.read("new").await.unwrap(), b"today");
        let old = admin.entry("old/note").unwrap().version;
        let read = admin.call(async |space| space.read(old).await).await;
        assert_eq!(read, Err(Obstacle::NoLender.error()));
        admin.revoke(&lost).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(admin.stage(&lost), Some(Stage::CutOff));
        lender.revive();
        admin.reach(&lost, Stage::Done).await;
        reads_all(&admin).await;
    });
}

#[test]
fn turning_the_vault_off_makes_everything_common() {
    play(setup(), async |cluster| {
        let (lender, [reader]) = vaulted(cluster, [Role::Writer]).await;
        lender.insist(async |space| space.stop_lending().await).await.unwrap();
        lender.tend_vault().await.unwrap();
        let status = lender.vault();
        assert!(status.vaulted_bytes == 0 && status.lenders.is_empty(), "{status:?}");
        lender.go_away();
        reads_all(&reader).await;
        lender.revive();
    });
}

#[test]
fn the_kit_shuts_out_the_only_lender() {
    play(setup(), async |cluster| {
        let (lender, [admin, reader]) = vaulted(cluster, [Role::Admin, Role::Writer]).await;
        admin.revoke(&lender).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert_eq!(admin.stage(&lender), Some(Stage::CutOff));
        lend(&admin).await;
        admin.reach(&lender, Stage::Done).await;
        assert!(admin.vault().vaulted_bytes > 9 << 20);
        reads_all(&reader).await;
    });
}

#[test]
fn a_second_lender_lends_recalls_and_outlives_the_first() {
    play(setup(), async |cluster| {
        let roles = [Role::Admin, Role::Writer, Role::Writer];
        let (first, [second, lost, reader]) = vaulted(cluster, roles).await;
        reads_all(&lost).await;
        lend(&second).await;
        first.go_away();
        reads_all(&reader).await;
        do_without(&second, &lost, &first);
        revoke(&second, &lost).await;
        second.tend_vault().await.unwrap();
        assert!(took(cluster, "loans were recalled"));
        revoke(&second, &first).await;
        reads_all(&reader).await;
    });
}

#[test]
fn a_lender_refills_a_wiped_store_and_leaves_a_retired_one() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let (lender, [reader]) = vaulted(cluster, [Role::Writer]).await;
        cluster.store(0).wipe();
        cluster.world().sleep(secs(2 * 3600)).await;
        let check = lender.call(async |space| space.check(false).await).await.unwrap();
        assert_eq!((check.bad_copies, check.in_vault), (0, 0));
        let check = reader.call(async |space| space.check(false).await).await.unwrap();
        assert!(check.in_vault > 0 && check.damaged.is_empty());

        let state = StoreState::Retired;
        let retired = StoreSpec { state, ..cluster.store(3).spec() };
        lender.space().set_store(retired).unwrap();
        lender.tend_vault().await.unwrap();
        assert!(!lender.vault().is_moving);
        cluster.store(3).stop();
        let check = lender.call(async |space| space.check(false).await).await.unwrap();
        assert_eq!((check.bad_copies, check.unchecked), (0, 0));
        reads_all(&reader).await;
        cluster.store(3).start();
    });
}

#[test]
fn compaction_frees_vaulted_blobs() {
    play(setup(), async |cluster| {
        let (lender, [reader]) = vaulted(cluster, [Role::Writer]).await;
        let stored = cluster.world().rule(Action::Watch, |it| it.verb == Verb::Delete);
        reader.sync().await.unwrap();
        reader.delete("old/large").await.unwrap();
        lender.sync().await.unwrap();
        let freed = compact(cluster, &lender).await;
        assert!(freed.bytes_freed >= 9 << 20 && lender.vault().vaulted_bytes < 1 << 20);
        assert!(stored.caught().len() >= 3 * freed.blobs_freed as usize);
        assert!(reader.read("old/small").await.unwrap() == noise(300_000));
    });
}

#[test]
fn a_loan_that_is_recorded_just_after_the_rotation_is_recalled() {
    play_needing(Safeguard::RecallDrain, Promise::Revocation, setup(), async |cluster| {
        let (admin, [late, stolen]) = vaulted(cluster, [Role::Admin, Role::ReadOnly]).await;
        lend(&late).await;
        cluster.world().sleep(secs(60)).await;
        let ask = keys(&admin).pair(&keys(&stolen).identity()).ask(stolen.id(), admin.id());
        on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), named([ask.name]));
        let key = vault_keys(&*late.space().db()).unwrap().into_values().next().unwrap();
        let ledger = named(Vec::from_iter((0..100).map(|at| key.ledger(late.id(), at).name)));
        let entry = on(cluster, Action::Defer, (&late, Verb::Put), ledger);
        let answer = keys(&late).pair(&keys(&stolen).identity()).answer(stolen.id(), late.id());
        let answered = on(cluster, Action::Watch, (&late, Verb::Put), named([answer.name]));
        let race = async {
            caught(cluster, &entry, 1).await;
            let vote =
                on(cluster, Action::Hold, (&admin, Verb::Put), named(letters(cluster, &admin)));
            let (old, stale) = (epoch(&admin), all_stale(cluster));
            admin.revoke(&stolen).await.unwrap();
            // A recall waits for the cut-off, which is to be over while the entry is still stale.
            cluster.world().sleep(STALENESS).await;
            vote.release();
            until(cluster, "a rotation", || epoch(&admin) != old).await;
            entry.release();
            caught(cluster, &answered, 3).await;
            cluster.world().sleep(secs(1)).await;
            late.go_away();
            stale.release();
        };
        futures::join!(stolen.borrow(&[0.0]), race);
        do_without(&admin, &stolen, &late);
        admin.reach(&stolen, Stage::Done).await;
        late.revive();
    });
}

#[test]
fn a_space_that_never_rests_is_vaulted_and_swept() {
    play(setup(), async |cluster| {
        let (lender, [writer]) = team(cluster, [Role::Writer]).await;
        lender.lend(Duration::ZERO).await.unwrap();
        let first = writer.write("first", noise(5000)).await.unwrap();
        let write = async {
            for number in 0.. {
                writer.write(&format!("note/{number}"), "text").await.unwrap();
                cluster.world().sleep(secs(2)).await;
            }
        };
        let is_swept = async {
            loop {
                cluster.world().sleep(secs(30)).await;
                let documents = haul(cluster, writer.steal_keys().unwrap()).await.documents;
                if documents.iter().all(|it| it.path.as_str() != "first") {
                    break;
                }
            }
            lender.tend_vault().await.unwrap();
        };
        tokio::select! {
            biased;
            ended = tokio::time::timeout(secs(400), is_swept) => ended.expect("the lender catches up"),
            () = write => {}
        }
        assert!(writer.read_version(first).await.unwrap() == noise(5000));
    });
}

#[test]
fn a_link_that_waits_for_a_lender_holds_up_no_sync() {
    play(setup(), async |cluster| {
        let (lender, [sharer]) = vaulted(cluster, [Role::Writer]).await;
        sharer.sync().await.unwrap();
        sharer.share_following("old/small").await.unwrap();
        lender.go_away();
        sharer.rename("old/small", "old/renamed").await.unwrap();
        sharer.rename("old/renamed", "old/small").await.unwrap();
        let tended = sharer.call(async |space| space.tend().await);
        assert_eq!(tokio::time::timeout(secs(120), tended).await, Ok(Ok(())));
        assert!(sharer.space().status().warnings.contains(&Obstacle::NoLender.error().into()));
        lender.revive();
    });
}

#[test]
fn losing_a_former_lender_needs_no_kit_while_another_lends() {
    play(setup(), async |cluster| {
        let (former, [admin]) = vaulted(cluster, [Role::Admin]).await;
        former.resign().await.unwrap();
        lend(&admin).await;
        admin.revoke(&former).await.unwrap();
        admin.reach(&former, Stage::Done).await;
        assert!(!admin.vault().needs_kit);
        reads_all(&admin).await;
    });
}

#[test]
fn losing_a_former_lender_asks_for_the_kit_if_no_other_lends() {
    play(setup(), async |cluster| {
        let (former, [admin]) = vaulted(cluster, [Role::Admin]).await;
        former.resign().await.unwrap();
        assert!(!admin.vault().needs_kit);
        admin.revoke(&former).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        assert!(admin.vault().needs_kit && admin.stage(&former) == Some(Stage::CutOff));
        lend(&admin).await;
        admin.reach(&former, Stage::Done).await;
        reads_all(&admin).await;
    });
}

#[test]
fn a_first_lender_that_dies_as_it_is_appointed_still_lends() {
    play(setup(), async |cluster| {
        let (lender, [lost]) = team(cluster, [Role::Writer]).await;
        let grant = on(cluster, Action::Hold, (&lender, Verb::Put), named(grants(&lender, &lost)));
        tokio::select! {
            biased;
            () = caught(cluster, &grant, 1) => lender.crash(),
            _ = lender.lend(Duration::ZERO) => panic!("the grant is held"),
        }
        grant.release();
        lender.start();
        lender.opened().await.unwrap();
        until(cluster, "it lends", || lender.vault().after.is_some()).await;
        revoke(&lender, &lost).await;
    });
}

#[test]
fn two_lenders_whose_ledgers_both_lack_stores_do_not_wait_for_each_other() {
    // The second case leaves a single home, which alone can never vouch for an old quorum.
    for stores in [5, 3] {
        play(Setup { stores, ..setup() }, async |cluster| {
            let (first, [second, lost]) = vaulted(cluster, [Role::Admin, Role::Writer]).await;
            lend(&second).await;
            reads_all(&lost).await;
            for store in [0, 1].map(|index| cluster.store(index).spec()) {
                first.space().set_store(StoreSpec { state: StoreState::Retired, ..store }).unwrap();
            }
            revoke(&first, &lost).await;
            until(cluster, "both have recalled", || {
                first.says_moved(&lost) && !second.vault().is_moving
            })
            .await;
            reads_all(&second).await;
        });
    }
}

#[test]
fn a_retired_store_that_is_restored_is_swept_of_an_emptied_vault() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let (lost, [admin]) = vaulted(cluster, [Role::Admin]).await;
        reads_all(&admin).await;
        let (store, backup) = (cluster.store(1), cluster.store(1).backup());
        let key = vault_keys(&*lost.space().db()).unwrap().into_values().next().unwrap();
        admin.revoke(&lost).await.unwrap();
        admin.space().set_store(StoreSpec { state: StoreState::Retired, ..store.spec() }).unwrap();
        lend(&admin).await;
        admin.reach(&lost, Stage::Done).await;
        store.restore(backup);
        let entry = key.ledger(lost.id(), 1).name;
        assert!(store.peek(entry).is_some());
        cluster.world().sleep(STALENESS).await;
        admin.insist(async |space| space.check(true).await).await.unwrap();
        admin.reach(&lost, Stage::Done).await;
        assert!(store.peek(entry).is_none());
    });
}

#[test]
fn lost_blobs_do_not_fill_a_window_for_ever() {
    let setup = Setup { adapt: Arc::new(|env| env.loan_bytes = 1500), ..setup() };
    play(setup, async |cluster| {
        let (lender, [reader]) = vaulted(cluster, [Role::Writer]).await;
        let is_large = |it: &&Exchange| it.request.verb == Verb::Put && it.size > Some(500_000);
        let names = |log: &[Exchange]| {
            Vec::from_iter(log.iter().filter(is_large).map(|it| it.request.name))
        };
        let held = cluster.world().with_log(|log| names(log)).into_iter().flat_map(|name| {
            let stores = cluster.world().stores().into_iter();
            stores.filter_map(move |store| Some((store.peek(name)?, store, name)))
        });
        let held = Vec::from_iter(held);
        held.iter().for_each(|(_, store, name)| store.poke(*name, None));
        reader.sync().await.unwrap();
        let version = reader.entry("old/large").unwrap().version;
        let attempts = async {
            loop {
                assert!(reader.call(async |space| space.read(version).await).await.is_err());
                cluster.world().sleep(secs(10)).await;
            }
        };
        let rest = async {
            cluster.world().sleep(secs(1800)).await;
            let epoch = lender.space().status().epoch;
            cluster.world().sleep(secs(600)).await;
            assert_eq!(lender.space().status().epoch, epoch);
        };
        tokio::select! { biased; () = attempts => {}, () = rest => {} }
        held.into_iter().for_each(|(bytes, store, name)| store.poke(name, Some(bytes)));
    });
}

#[test]
fn a_vault_is_emptied_when_a_former_lenders_ledger_is_lost() {
    play(setup(), async |cluster| {
        let (first, [second, lost]) = vaulted(cluster, [Role::Admin, Role::Writer]).await;
        lend(&second).await;
        first.insist(async |space| space.stop_lending().await).await.unwrap();
        second.tend_vault().await.unwrap();
        let key = vault_keys(&*second.space().db()).unwrap().into_values().next().unwrap();
        for store in cluster.world().stores() {
            store.poke(key.ledger(first.id(), 0).name, None);
        }
        cluster.world().sleep(STALENESS).await;
        revoke(&second, &lost).await;
        assert_eq!(second.vault().vaulted_bytes, 0);
        reads_all(&first).await;
    });
}

#[test]
fn an_emptied_vault_keeps_no_ledger_of_an_appointment_that_failed() {
    play(setup(), async |cluster| {
        let (lender, [second]) = vaulted(cluster, [Role::Admin]).await;
        let key = vault_keys(&*lender.space().db()).unwrap().into_values().next().unwrap();
        let (name, stores) = (key.ledger(second.id(), 0).name, cluster.world().stores());
        let is_begun = || stores.iter().any(|store| store.peek(name).is_some());
        let entry = on(cluster, Action::HoldReply, (&second, Verb::Put), named([name]));
        tokio::select! {
            biased;
            () = until(cluster, "its ledger is begun", is_begun) => second.crash(),
            _ = second.lend(Duration::ZERO) => panic!("the replies are held"),
        }
        entry.release();
        second.start();
        lender.insist(async |space| space.stop_lending().await).await.unwrap();
        until(cluster, "the vault is empty", || !lender.vault().is_emptying).await;
        assert!(!is_begun());
    });
}
