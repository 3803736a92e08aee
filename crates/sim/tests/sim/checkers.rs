//! The checkers object to damage that is planted behind the engine's back.

use cranny_engine::{Change, Stage, Target};
use cranny_format::enrolment::Role::Writer;
use cranny_sim::{Action, Cluster, Excuse, Node, Setup, Threat, Verb};

use crate::script::*;

/// By `done` every record of that blob is deleted, so only a thief who kept reading can name it.
#[test]
#[should_panic(expected = "done, but its keys open a Blob")]
fn a_leftover_blob_that_was_written_during_the_revocation_is_found() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().set_online(false);
        admin.revoke(&laptop).await.unwrap();
        // This uses up any upload that was reserved before the theft.
        writer.write("first", "draft").await.unwrap();
        let blob = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
        writer.write("second", "draft").await.unwrap();
        let put = blob.caught().pop().unwrap();
        cluster.world().sleep(STALENESS).await;
        let bytes = cluster.store(put.store).peek(put.name).unwrap();
        admin.machine().set_online(true);
        admin.reach(&laptop, Stage::Done).await;
        cluster.store(put.store).poke(put.name, Some(bytes));
    });
}

/// Has the stores forget a write that nobody has read, and revokes its author.
async fn lose_a_write(cluster: &Cluster, admin: &Node, author: &Node, erase: impl AsyncFnOnce()) {
    admin.crash();
    author.write("plan", "").await.unwrap();
    author.go_away();
    erase().await;
    cluster.world().sleep(STALENESS).await;
    admin.start();
    admin.opened().await.unwrap();
    revoke(admin, author).await;
}

/// Takes a backup of every store, and returns what restores them.
fn back_up(cluster: &Cluster) -> impl FnOnce() {
    let stores = cluster.world().stores();
    let backups = Vec::from_iter(stores.iter().map(|store| store.backup()));
    move || stores.iter().zip(backups).for_each(|(store, backup)| store.restore(backup))
}

#[test]
fn a_write_that_a_thief_erased_is_excused_and_counted() {
    play(Setup { threat: Some(Threat::Thief), ..setup() }, async |cluster| {
        let (admin, [author]) = team(cluster, [Writer]).await;
        let first = log_of(&author)[0];
        lose_a_write(cluster, &admin, &author, async || author.tamper(first, None).await).await;
        cluster.settle().await;
        assert!(cluster.excuses_used().contains_key(&Excuse::ErasedRecord));
    });
}

#[test]
#[should_panic(expected = "this run may not plead ErasedRecord")]
fn honest_faults_may_not_plead_a_thief() {
    play(Setup { threat: Some(Threat::Faults), ..setup() }, async |cluster| {
        let (admin, [author]) = team(cluster, [Writer]).await;
        let first = log_of(&author)[0];
        lose_a_write(cluster, &admin, &author, async || author.tamper(first, None).await).await;
    });
}

#[test]
#[should_panic(expected = "Delivery is broken")]
fn a_thief_who_touched_another_name_excuses_no_lost_write() {
    play(setup(), async |cluster| {
        let (admin, [author]) = team(cluster, [Writer]).await;
        let (bell, restore) = (epoch_key(&author).bell().name, back_up(cluster));
        let erase = async || {
            author.tamper(bell, None).await;
            restore();
        };
        lose_a_write(cluster, &admin, &author, erase).await;
    });
}

#[test]
#[should_panic(expected = "Delivery is broken")]
fn a_copy_that_overwrote_nothing_excuses_no_lost_write() {
    play(setup(), async |cluster| {
        let (admin, [author]) = team(cluster, [Writer]).await;
        cluster.clone_from(author.snapshot()).go_away();
        let restore = back_up(cluster);
        lose_a_write(cluster, &admin, &author, async || restore()).await;
    });
}

#[test]
#[should_panic(expected = "stopped as a copy, and no longer shows")]
fn a_copy_that_stops_without_its_files_is_found() {
    play(setup(), async |cluster| {
        let (_, [author]) = team(cluster, [Writer]).await;
        let plan = author.write("plan", "").await.unwrap();
        let unasked = vec![Change { base: vec![plan], target: Target::Deleted }];
        author.call(async |space| space.save(unasked, |_| Default::default()).await).await.unwrap();
        let copy = cluster.clone_from(author.snapshot());
        copy.opened().await.unwrap();
        copy.write("other", "").await.unwrap();
        until(cluster, "the original stops", || author.fate().is_some()).await;
    });
}

#[test]
#[should_panic(expected = "Progress is broken")]
fn a_revocation_that_spreads_to_a_second_entry_which_its_user_saw_is_found() {
    play(setup(), async |cluster| {
        let (admin, [traveller]) = team(cluster, [Writer]).await;
        traveller.travel().await.unwrap();
        let again = cluster.readmit(&admin, &traveller, Writer).await.unwrap();
        again.opened().await.unwrap();
        admin.revoke_all(&[traveller], Some(u64::MAX)).await.unwrap();
        admin.space().revoke(&[again.id()], None).unwrap();
        until(cluster, "the second entry stops", || again.fate().is_some()).await;
    });
}

#[test]
fn a_pickup_whose_announcement_a_thief_erased_needs_no_excuse() {
    play(Setup { threat: Some(Threat::Thief), ..setup() }, async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.crash();
        laptop.call(async |space| space.renew_pickup().await).await.unwrap();
        let announcement = log_of(&laptop)[log_end(cluster, &laptop) - 1];
        laptop.go_away();
        laptop.tamper(announcement, None).await;
        cluster.world().sleep(STALENESS).await;
        admin.start();
        admin.opened().await.unwrap();
        revoke(&admin, &laptop).await;
        assert!(!cluster.excuses_used().contains_key(&Excuse::ErasedRecord));
    });
}

/// A device's first look at a path's history writes an index, so the power can fail in mid-plan.
#[test]
fn a_restore_that_dies_at_any_step_gives_no_answer_and_can_be_repeated() {
    for steps in 0..6 {
        play(setup(), async |cluster| {
            let (_admin, [writer]) = team(cluster, [Writer]).await;
            let first = writer.write("plan", "first").await.unwrap();
            writer.write("plan", "second").await.unwrap();
            writer.machine().fault_after(steps, cranny_sim::Fault::Crash);
            let answer = writer.restore_version(first).await;
            assert!(matches!(answer, Ok(()) | Err(cranny_engine::Error::Closed)), "{answer:?}");
            writer.start();
            writer.opened().await.unwrap();
            writer.restore_version(first).await.unwrap();
            assert_eq!(writer.read("plan").await.unwrap(), b"first");
        });
    }
}
