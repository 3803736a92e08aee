//! Small blobs are bundled and logs archived before anyone is revoked, and a move passes their names over.

use std::{collections::BTreeSet, io, sync::Arc};

use cranny_engine::{LocalFiles, StoreErrorKind::Unreachable};
use cranny_format::{DocPath, Format, Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Request, Setup, Verb};

use crate::script::*;

const LOOSE_MAX: usize = 32;
const NOTES: usize = LOOSE_MAX + 2;

pub fn bundling() -> Setup {
    Setup { adapt: Arc::new(|env| env.loose_max = LOOSE_MAX as u64), ..setup() }
}

/// Every note's content is its path.
pub struct Notes;

impl LocalFiles for Notes {
    fn has(&self, _: &DocPath, _: u64) -> bool {
        true
    }

    fn read_at(&self, path: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&path.as_str().as_bytes()[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

fn paths(folder: &str) -> impl Iterator<Item = String> {
    (0..NOTES).map(move |number| format!("{folder}/{number}"))
}

/// Saves enough notes for a bundling, and returns their blobs' names.
pub async fn save_notes(cluster: &Cluster, writer: &Node, folder: &str) -> Vec<Name> {
    let puts = on(cluster, Action::Watch, (writer, Verb::Put), is_content);
    for path in paths(folder) {
        writer.write(&path, path.clone()).await.unwrap();
    }
    puts.release();
    puts.caught().iter().map(|put| put.name).collect()
}

/// Waits until these are deleted, and every running admin has had time to see that.
pub async fn bundled(cluster: &Cluster, names: &[Name]) {
    until(cluster, "a bundling", || names.iter().all(|name| !is_stored(cluster, *name))).await;
    cluster.world().sleep(secs(60)).await;
}

async fn assert_reads(node: &Node, folder: &str) {
    for path in paths(folder) {
        assert_eq!(node.read(&path).await.unwrap(), path.as_bytes());
    }
}

/// Revokes a device, and sees that none of these names is left. Returns how many were asked for.
async fn revoke_and_count(cluster: &Cluster, by: &Node, lost: &Node, names: &[Name]) -> usize {
    let requests = cluster.world().rule(Action::Watch, named(names.to_vec()));
    revoke(by, lost).await;
    assert!(names.iter().all(|name| !is_stored(cluster, *name)));
    BTreeSet::from_iter(requests.caught().iter().map(|request| request.name)).len()
}

#[test]
fn a_move_asks_for_all_that_is_bundled_or_archived_even_if_its_admin_slept() {
    play(bundling(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        ben.crash();
        let log = log_of(&writer);
        let mut names = save_notes(cluster, &writer, "notes").await;
        names.extend(&log[..NOTES]);
        bundled(cluster, &names).await;
        let loot = writer.steal_keys().unwrap();
        assert_eq!(haul(cluster, loot.clone()).await.documents.len(), NOTES);
        ana.go_away();
        ben.start();
        sees(cluster, &ben, "notes/0").await;
        let deletions = on(cluster, Action::Watch, (&ben, Verb::Delete), named(names.clone()));
        assert_eq!(revoke_and_count(cluster, &ben, &writer, &names).await, 2 * NOTES);
        assert!(deletions.caught().is_empty());
        assert_eq!(haul(cluster, loot).await.documents, []);
        assert_reads(&cluster.join(&ben, ReadOnly).await, "notes").await;
    });
}

#[test]
fn a_revoked_admins_sweep_counts_for_nothing() {
    play(bundling(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        ben.crash();
        let entry = log_of(&writer)[3];
        let names = save_notes(cluster, &writer, "notes").await;
        let kept = [entry, names[0]].map(|name| (name, cluster.store(0).peek(name)));
        bundled(cluster, &names).await;
        kept.iter().for_each(|(name, bytes)| cluster.store(0).poke(*name, bytes.clone()));
        ana.go_away();
        ben.start();
        sees(cluster, &ben, "notes/0").await;
        revoke_and_count(cluster, &ben, &ana, &[entry, names[0]]).await;
    });
}

/// The backup has the newest epoch's marker, and the revoker's count.
#[test]
fn a_store_that_is_restored_after_a_bundling_is_swept_by_done() {
    play(bundling(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        ben.crash();
        let (first, log) = (epoch(&ana), log_of(&writer));
        let mut names = save_notes(cluster, &writer, "notes").await;
        names.extend(&log[..NOTES]);
        until(cluster, "a rotation", || epoch(&ana) != first).await;
        cluster.world().sleep(secs(1)).await;
        let backup = cluster.store(1).backup();
        assert!(backup.contains_key(&names[0]));
        bundled(cluster, &names).await;
        ana.go_away();
        cluster.store(1).restore(backup);
        ben.start_idle();
        let space = ben.opened().await.unwrap();
        ben.insist(async |space| space.refresh().await).await.unwrap();
        ben.revoke(&writer).await.unwrap();
        ben.insist(async |space| space.tend().await).await.unwrap();
        assert_eq!(space.revocation(writer.id()).unwrap().stage, cranny_engine::Stage::Done);
        assert!(names.iter().all(|name| !is_stored(cluster, *name)));
    });
}

#[test]
fn a_backup_that_is_copied_onto_a_store_is_swept_by_done() {
    for has_logs in [true, false] {
        play(bundling(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            let (store, log) = (cluster.store(1), log_of(&writer));
            let mut names = save_notes(cluster, &writer, "notes").await;
            names.extend(&log[..NOTES]);
            until(cluster, "an archive", || has_logs || !is_stored(cluster, log[0])).await;
            let backup = store.backup();
            assert!(backup.contains_key(&names[0]));
            bundled(cluster, &names).await;
            store.restore(store.backup().into_iter().chain(backup).collect());
            cluster.world().sleep(secs(10)).await;
            revoke_and_count(
                cluster,
                &admin,
                &writer,
                if has_logs { &names } else { &names[..NOTES] },
            )
            .await;
        });
    }
}

#[test]
fn a_restore_just_after_the_members_are_deleted_is_swept_by_done() {
    play(bundling(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let names = save_notes(cluster, &writer, "notes").await;
        let (store, backup) = (cluster.store(1), cluster.store(1).backup());
        until(cluster, "a bundling", || names.iter().all(|name| !is_stored(cluster, *name))).await;
        let looks = on(cluster, Action::Watch, (&admin, Verb::Get), named(names.clone()));
        caught(cluster, &looks, names.len()).await;
        cluster.world().sleep(secs(1)).await;
        assert!(backup.contains_key(&names[0]) && !is_stored(cluster, names[0]));
        store.restore(backup);
        cluster.world().sleep(secs(30)).await;
        revoke_and_count(cluster, &admin, &writer, &names).await;
    });
}

#[test]
fn a_revocation_deletes_what_a_bundler_that_died_has_left() {
    play(bundling(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        let names = save_notes(cluster, &writer, "notes").await;
        let deletions =
            on(cluster, Action::Fail(Unreachable), (&ana, Verb::Delete), named(names.clone()));
        caught(cluster, &deletions, 1).await;
        ana.go_away();
        deletions.release();
        revoke_and_count(cluster, &ben, &writer, &names).await;
        assert_reads(&ben, "notes").await;
    });
}

#[test]
fn stores_that_all_go_back_lose_no_member() {
    for (stores, is_before_deletions) in [(1, false), (1, true), (3, false), (3, true)] {
        play(Setup { stores, ..bundling() }, async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            let names = save_notes(cluster, &writer, "notes").await;
            let is_read = named(names.clone());
            let is_read = move |it: &Request| is_move(it) && is_read(it);
            caught(cluster, &on(cluster, Action::Watch, (&admin, Verb::Get), is_read), 1).await;
            let all = cluster.world().stores();
            let backups = Vec::from_iter(all.iter().map(|store| store.backup()));
            let restore = || all.iter().zip(backups).for_each(|(store, it)| store.restore(it));
            if is_before_deletions {
                let held = on(cluster, Action::Hold, (&admin, Verb::Delete), named(names.clone()));
                caught(cluster, &held, 1).await;
                restore();
                held.release();
            } else {
                bundled(cluster, &names).await;
                restore();
            }
            cluster.world().sleep(secs(60)).await;
            revoke_and_count(cluster, &admin, &writer, &names).await;
            assert_reads(&cluster.join(&admin, ReadOnly).await, "notes").await;
        });
    }
}

#[test]
fn a_put_that_lands_after_the_sweep_is_found() {
    play(bundling(), async |cluster| {
        let (_, [writer]) = team(cluster, [Writer]).await;
        let names = save_notes(cluster, &writer, "notes").await;
        let late = cluster.store(2).peek(names[0]);
        bundled(cluster, &names).await;
        cluster.store(2).poke(names[0], late);
        assert!(is_stored(cluster, names[0]));
        cluster.world().sleep(secs(17 * 60)).await;
        assert!(!is_stored(cluster, names[0]));
    });
}

#[test]
fn an_entry_that_lands_between_the_archive_and_a_revocation_is_gone_at_done() {
    play(bundling(), async |cluster| {
        let (admin, [writer, sleeper]) = team(cluster, [Writer, Writer]).await;
        sleeper.write("early", "a note").await.unwrap();
        let log = log_of(&sleeper);
        sleeper.go_away();
        cluster.world().sleep(secs(10)).await;
        let next = *log.iter().find(|name| !is_stored(cluster, **name)).unwrap();
        let bytes = cluster.store(0).peek(log[0]);
        bundled(cluster, &save_notes(cluster, &writer, "notes").await).await;
        cluster.store(0).poke(next, bytes);
        assert!(is_stored(cluster, next));
        revoke_and_count(cluster, &admin, &writer, &[next]).await;
    });
}

#[test]
fn the_last_look_after_a_move_covers_batches_whose_bundler_is_gone() {
    play(bundling(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        ben.crash();
        let names = save_notes(cluster, &writer, "notes").await;
        let late = cluster.store(2).peek(names[5]);
        bundled(cluster, &names).await;
        ana.go_away();
        ben.start();
        sees(cluster, &ben, "notes/0").await;
        revoke(&ben, &writer).await;
        cluster.store(2).poke(names[5], late);
        assert!(is_stored(cluster, names[5]));
        cluster.world().sleep(secs(18 * 60)).await;
        assert!(!is_stored(cluster, names[5]));
    });
}

#[test]
fn a_reader_that_has_not_heard_of_a_bundle_finds_it() {
    play(bundling(), async |cluster| {
        let (_, [writer, reader]) = team(cluster, [Writer, ReadOnly]).await;
        writer.write("early", "a note").await.unwrap();
        sees(cluster, &reader, "early").await;
        reader.start_idle();
        reader.opened().await.unwrap();
        bundled(cluster, &save_notes(cluster, &writer, "notes").await).await;
        assert_eq!(reader.read("early").await.unwrap(), b"a note");
        assert!(took(cluster, "a blob was bundled while it was looked for"));
    });
}

#[test]
fn a_bundle_is_kept_for_its_last_member_and_then_freed() {
    play(bundling(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        bundled(cluster, &save_notes(cluster, &writer, "notes").await).await;
        let bundle = puts.caught().last().unwrap().name;
        for path in paths("notes").skip(1) {
            writer.delete(&path).await.unwrap();
        }
        cluster.world().sleep(secs(60)).await;
        assert_eq!(compact(cluster, &admin).await.files_repacked, 1);
        assert!(is_stored(cluster, bundle));
        compact(cluster, &admin).await;
        assert!(!is_stored(cluster, bundle));
        assert_eq!(writer.read("notes/0").await.unwrap(), b"notes/0");
    });
}

#[test]
fn a_repair_makes_a_lost_bundle_and_a_lost_archive_anew() {
    play(bundling(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        bundled(cluster, &save_notes(cluster, &writer, "notes").await).await;
        lose(cluster, &Vec::from_iter(puts.caught().iter().map(|put| put.name))).await;
        let check = admin.insist(async |space| space.check(false).await).await.unwrap();
        assert_eq!(check.damaged.len(), NOTES);
        admin.space().use_local_files(|| Some(Arc::new(Notes)));
        assert_eq!(admin.insist(async |space| space.check(true).await).await.unwrap().damaged, []);
        assert!(took(cluster, "the archive was rewritten"));
        assert_reads(&cluster.join(&admin, ReadOnly).await, "notes").await;
    });
}

#[test]
fn an_idle_writers_reservation_does_not_follow_the_epochs() {
    play(bundling(), async |cluster| {
        let (admin, [idle, busy]) = team(cluster, [Writer, Writer]).await;
        idle.write("once", "a note").await.unwrap();
        let written = idle.space().status().written;
        for folder in ["a", "b", "c"] {
            bundled(cluster, &save_notes(cluster, &busy, folder).await).await;
        }
        assert_eq!(idle.space().status().written, written + 1);
        idle.write("again", "another").await.unwrap();
        sees(cluster, &admin, "again").await;
    });
}

#[test]
fn format_2_is_never_bundled() {
    play(Setup { format: Format::Two, ..bundling() }, async |cluster| {
        let (_, [writer]) = team(cluster, [Writer]).await;
        let names = save_notes(cluster, &writer, "notes").await;
        cluster.world().sleep(secs(120)).await;
        assert!(names.iter().all(|name| is_stored(cluster, *name)));
    });
}

#[test]
fn a_folders_files_share_a_blob_of_their_bundle() {
    play(bundling(), async |cluster| {
        let (_, [writer, reader]) = team(cluster, [Writer, ReadOnly]).await;
        for (number, (one, other)) in paths("a").zip(paths("b")).enumerate().take(NOTES / 2) {
            writer.write(&one, noise(20_000 + number)).await.unwrap();
            writer.write(&other, noise(100_000 + number)).await.unwrap();
        }
        until(cluster, "a bundling", || took(cluster, "small blobs were bundled")).await;
        cluster.world().sleep(PAST_THE_PROMISE).await;
        let gets = on(cluster, Action::Watch, (&reader, Verb::Get), is_content);
        for path in paths("a").take(NOTES / 2) {
            reader.read(&path).await.unwrap();
        }
        assert!(gets.caught().iter().all(|get| get.name == gets.caught()[0].name));
    });
}

#[test]
fn a_store_that_is_restored_after_the_move_is_swept_of_members_logs_and_the_bell() {
    play(bundling(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let records = [epoch_key(&admin).bell().name, log_of(&writer)[3]];
        let mut names = save_notes(cluster, &writer, "notes").await;
        names.extend(records);
        let backup = cluster.store(1).backup();
        bundled(cluster, &names).await;
        revoke(&admin, &writer).await;
        cluster.store(1).restore(backup);
        cluster.world().sleep(secs(300)).await;
        assert!(names.iter().all(|name| !is_stored(cluster, *name)));
    });
}

/// It lists the members before they are bundled, and then finds their pieces on a store that went back.
#[test]
fn a_slow_repair_puts_no_member_back() {
    play(bundling(), async |cluster| {
        let (ana, [writer]) = team(cluster, [Writer]).await;
        ana.crash();
        let names = save_notes(cluster, &writer, "notes").await;
        let backup = cluster.store(1).backup();
        let look = on(cluster, Action::Defer, (&writer, Verb::Get), named(names.clone()));
        let puts = on(cluster, Action::Watch, (&writer, Verb::Put), named(names.clone()));
        let meanwhile = async {
            caught(cluster, &look, 1).await;
            ana.start();
            bundled(cluster, &names).await;
            cluster.store(1).restore(backup);
            look.release();
        };
        let repair = writer.insist(async |space| space.check(true).await);
        tokio::join!(biased; repair, meanwhile).0.unwrap();
        assert!(puts.caught().is_empty());
    });
}

#[test]
fn a_keeper_vaults_bundles_and_leaves_small_saves_to_them() {
    play(bundling(), async |cluster| {
        let (keeper, [writer, lost]) = team(cluster, [Writer; 2]).await;
        keeper.lend(secs(0)).await.unwrap();
        for path in paths("first").take(2) {
            writer.write(&path, path.clone()).await.unwrap();
        }
        until(cluster, "the first few are vaulted", || keeper.vault().vaulted_bytes > 0).await;
        cluster.world().sleep(secs(120)).await;
        let (few, before) = (keeper.vault().vaulted_bytes, epoch(&keeper));
        writer.write("loose", "a note").await.unwrap();
        skip_a_day(cluster).await;
        cluster.world().sleep(secs(600)).await;
        assert_eq!((keeper.vault().vaulted_bytes, epoch(&keeper)), (few, before));

        let names = save_notes(cluster, &writer, "notes").await;
        bundled(cluster, &names).await;
        cluster.world().sleep(secs(20 * 60)).await;
        assert!(keeper.vault().vaulted_bytes > few);
        assert_eq!(revoke_and_count(cluster, &keeper, &lost, &names).await, 0);
        assert_reads(&cluster.join(&keeper, ReadOnly).await, "notes").await;
    });
}
