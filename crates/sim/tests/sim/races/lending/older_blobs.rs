//! Copies that are made by a device which has yet to hear of a vaulting.

use std::{
    io,
    sync::{Arc, Mutex},
};

use cranny_engine::{LocalFiles, Safeguard, Source, Stage};
use cranny_format::{DocPath, enrolment::Role::*};
use cranny_sim::{Action, Lie, Promise, Rule, Verb};

use super::*;

/// A folder that holds one file, under every path.
struct OneFile(Vec<u8>);

impl LocalFiles for OneFile {
    fn has(&self, _: &DocPath, size: u64) -> bool {
        self.0.size() == size
    }

    fn read_at(&self, _: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
}

/// Has a lender vault all that it has, and fall asleep before it asks for a move. `deaf` hears none of that
/// until the first rule is released. The second keeps the lender from changing the keys.
async fn vault_unheard(cluster: &Cluster, lender: &Node, deaf: &Node) -> [Rule; 2] {
    let unwritten = log_of(lender).split_off(log_end(cluster, lender));
    let unheard = on(cluster, Action::Lie(Lie::Absent), (deaf, Verb::Get), named(unwritten));
    let (is_news, space) =
        (named(log_of(lender).into_iter().chain([epoch_key(lender).bell().name])), lender.space());
    let rotation = on(cluster, Action::Defer, (lender, Verb::Put), move |it| {
        space.status().vault.vaulted_bytes > 0 && !is_news(it)
    });
    lender.lend(Duration::ZERO).await.unwrap();
    caught(cluster, &rotation, 1).await;
    lender.machine().pause();
    [unheard, rotation]
}

/// Makes a lender that vaults nothing yet, and lets its change of keys pass.
async fn appoint(cluster: &Cluster, lender: &Node) {
    lender.lend(NEVER).await.unwrap();
    cluster.settle().await;
    cluster.world().sleep(secs(60)).await;
}

#[test]
fn a_mover_that_has_not_heard_of_a_vaulting_puts_nothing_before_the_closing() {
    play_needing(Safeguard::OlderBlob, Promise::Revocation, setup(), async |cluster| {
        let (lender, [admin, first, second]) = team(cluster, [Admin, ReadOnly, ReadOnly]).await;
        lender.write("film", noise(17 << 20)).await.unwrap();
        appoint(cluster, &lender).await;
        let [unheard, rotation] = vault_unheard(cluster, &lender, &admin).await;
        let before = epoch(&admin);
        admin.revoke(&first).await.unwrap();
        until(cluster, "the keys change", || epoch(&admin) != before).await;
        cluster.world().sleep(secs(5)).await;
        unheard.release();
        lender.crash();
        rotation.release();
        lender.machine().resume();
        lender.start();
        admin.reach(&first, Stage::Done).await;
        revoke(&admin, &second).await;
    });
}

#[test]
fn a_repair_that_wakes_after_a_vaulting_leaves_a_record_of_its_copy() {
    play_needing(Safeguard::OlderBlob, Promise::Revocation, setup(), async |cluster| {
        let (lender, [admin, mender, first, second]) =
            team(cluster, [Admin, Writer, ReadOnly, ReadOnly]).await;
        let (photo, puts) =
            (noise(100_000), on(cluster, Action::Watch, (&mender, Verb::Put), is_content));
        mender.write("photo", photo.clone()).await.unwrap();
        puts.release();
        appoint(cluster, &lender).await;
        lose(cluster, &Vec::from_iter(puts.caught().iter().map(|it| it.name))).await;
        let (files, sleeper) =
            (Arc::new(OneFile(photo)), Mutex::new(Some(mender.machine().clone())));
        let lenders = files.clone();
        lender.space().use_local_files(move || Some(lenders.clone()));
        // It has found the loss when it turns to its own files.
        mender.space().use_local_files(move || {
            sleeper.lock().unwrap().take().inspect(|it| it.pause());
            Some(files.clone())
        });
        let others = async {
            until(cluster, "the repair sleeps", || !mender.machine().is_running()).await;
            let [unheard, rotation] = vault_unheard(cluster, &lender, &mender).await;
            let drain = named([epoch_key(&admin).slow_flag().name]);
            let (drain, before) =
                (on(cluster, Action::Defer, (&admin, Verb::Get), drain), epoch(&admin));
            admin.revoke(&first).await.unwrap();
            until(cluster, "the keys change", || epoch(&admin) != before).await;
            cluster.world().sleep(secs(15)).await;
            let repair = on(cluster, Action::Watch, (&mender, Verb::Put), is_move);
            mender.machine().resume();
            caught(cluster, &repair, 1).await;
            cluster.world().sleep(secs(5)).await;
            lender.crash();
            [unheard, drain, rotation].iter().for_each(Rule::release);
            lender.machine().resume();
            lender.start();
        };
        let _ = futures::join!(mender.insist(async |space| space.check(true).await), others);
        admin.reach(&first, Stage::Done).await;
        revoke(&admin, &second).await;
    });
}

#[test]
fn a_stream_of_revocations_starves_no_move() {
    play(setup(), async |cluster| {
        let (lender, lost) = library(cluster, [ReadOnly; 14]).await;
        for number in 0..20 {
            lender.write(&number.to_string(), noise(50_000 + number)).await.unwrap();
        }
        cluster.settle().await;
        // A drain takes longer than this pause, so the epoch below the newest is always open.
        for device in &lost {
            lender.revoke(device).await.unwrap();
            cluster.world().sleep(secs(4)).await;
        }
        assert_eq!(lender.stage(&lost[0]), Some(Stage::Done));
        lender.reach(&lost[13], Stage::Done).await;
    });
}
