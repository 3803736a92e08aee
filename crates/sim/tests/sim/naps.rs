//! Drawn runs in which a device sleeps at some request, while others finish whole operations.
//!
//! Most tests leave out the fix of a bug that only testers of the real program had found. They name the
//! operations, and the seed draws the stores, the devices, the request and the moment of waking. Which seeds
//! find a bug changes with every request that the engine makes, so each searches far beyond the first few.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use cranny_engine::{Safeguard, Stage};
use cranny_format::enrolment::Role;
use cranny_sim::{
    Action, Naps, Operation, Operation::*, Options, Setup, Threat, Verb, run_seed, sweep,
};

use crate::script::{caught, grants, lose, play, secs, sees, setup, team, until, unwritten};

const LAST_COPY: &str = "deleted the last copy";
const FALSE_DONE: &str = "done, but its keys open a Blob";

/// Demands a seed that fails with these words, and only without the safeguard.
fn find(safeguard: Safeguard, during: Operation, across: &'static [Operation], words: &str) {
    let with = Options {
        naps: Some(Naps { during: Some(during), across, never: None }),
        ..Options::default()
    };
    let adapt = Arc::new(move |env: &mut cranny_engine::Env| env.sabotage = Some(safeguard));
    let without = Options { adapt: Some(adapt), ..with.clone() };
    let failure = |seed, options| catch_unwind(AssertUnwindSafe(|| run_seed(seed, options))).err();
    let finds = |seed| {
        let why = failure(seed, &without).and_then(|it| it.downcast::<String>().ok());
        why.is_some_and(|why| why.contains(words)) && failure(seed, &with).is_none()
    };
    assert!((0..400).any(finds), "no seed misses {safeguard:?}");
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_what_takes_a_large_space() {
    // A run in which every store goes back can still meet a known issue.
    let naps = Some(Naps { never: Some(GoBack), ..Naps::default() });
    let options = Options { naps, ..Options::default() };
    let totals = &sweep(0..32, 4, &options, |_, _| {})[&Threat::Faults];
    assert_eq!(totals.failed, [].into());
    for path in [
        "a device slept at a drawn request",
        "a move was shared",
        "a blob was copied ahead of the closing",
        "small blobs were bundled",
        "an upload was resumed",
        "the archive was rewritten",
    ] {
        assert!(totals.rare.contains_key(path), "no run found that {path}");
    }
}

#[test]
fn seeds_find_the_move_that_deletes_the_only_copies_of_restored_stores() {
    find(Safeguard::Escrow, Revoke, &[GoBack], LAST_COPY);
}

#[test]
fn seeds_find_the_demoted_bundler_that_deletes_small_files() {
    find(Safeguard::BundleJudged, Bundle, &[Demote], "cannot read");
}

#[test]
fn seeds_find_the_rewritten_archive_that_makes_a_new_save_garbage() {
    find(Safeguard::LogsAfterArchive, Compact, &[Rewrite], LAST_COPY);
}

#[test]
fn seeds_find_the_resumed_upload_that_ends_empty_and_outlasts_done() {
    find(Safeguard::TakenUp, Resume, &[Revoke], FALSE_DONE);
}

#[test]
fn seeds_find_the_woken_mover_that_puts_bundled_files_past_every_move() {
    find(Safeguard::Permit, Revoke, &[Bundle, Revoke], FALSE_DONE);
}

#[test]
fn seeds_find_the_woken_repair_that_puts_bundled_files_past_done() {
    find(Safeguard::Permit, Repair, &[Bundle], FALSE_DONE);
}

#[test]
fn seeds_find_the_done_that_misses_bundled_files_which_a_store_got_back() {
    find(Safeguard::MembersAgain, Save, &[Undelete], FALSE_DONE);
}

/// Every store goes back between the new keys' grants and the put of their commit that begins the drain. They may lose the
/// grants once more while the admin waits for any device that was stranded.
fn restore_just_after_a_change_of_keys(stores: usize, is_twice: bool) {
    play(Setup { stores, ..setup() }, async |cluster| {
        let (admin, [colleague, lost]) = team(cluster, [Role::Writer, Role::Writer]).await;
        // Its first look at the stores is over then.
        cluster.world().sleep(secs(60)).await;
        let backups = Vec::from_iter((0..stores).map(|it| cluster.store(it).backup()));
        let (space, from) = (admin.space(), admin.machine().id());
        let before = space.status().epoch;
        let drain = cluster.world().rule(Action::Defer, move |it| {
            (it.from, it.verb) == (from, Verb::Put) && space.status().epoch != before
        });
        colleague.machine().pause();
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &drain, 1).await;
        // The grants' last copies land.
        cluster.world().sleep(secs(1)).await;
        backups.into_iter().enumerate().for_each(|(it, backup)| cluster.store(it).restore(backup));
        drain.release();
        if is_twice {
            let names = grants(&admin, &colleague);
            let before = unwritten(cluster, names.clone());
            until(cluster, "the grant is back", || unwritten(cluster, names.clone()) != before)
                .await;
            cluster.world().sleep(secs(1)).await;
            lose(cluster, &before).await;
        }
        admin.reach(&lost, Stage::Done).await;
        colleague.machine().resume();
        admin.write("later", "saved under the new keys").await.unwrap();
        assert!(cluster.world().until(secs(30), || colleague.entry("later").is_some()).await);
        colleague.write("reply", "so is this").await.unwrap();
        sees(cluster, &admin, "reply").await;
    });
}

#[test]
fn a_sole_store_that_goes_back_just_after_a_change_of_keys_strands_no_device() {
    restore_just_after_a_change_of_keys(1, false);
}

#[test]
fn three_stores_that_go_back_just_after_a_change_of_keys_strand_no_device() {
    restore_just_after_a_change_of_keys(3, false);
}

#[test]
fn stores_that_lose_the_new_keys_again_during_the_wait_strand_no_device() {
    for stores in [1, 3] {
        restore_just_after_a_change_of_keys(stores, true);
    }
}
