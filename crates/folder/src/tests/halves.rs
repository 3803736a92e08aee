//! Changes of several files, of which one half is slow or fails.

use super::*;
use crate::{
    Event,
    limits::{ROUND_PATHS_MAX, SMALL_FILE_BYTES_MAX},
};

const LARGE: usize = SMALL_FILE_BYTES_MAX as usize + 1;

/// Lets a running device do all that needs no content.
async fn run_without_content(desk: &Desk) -> Rule {
    let held = desk.hold_content();
    desk.start(Watch::Nudges);
    desk.rescan();
    desk.world.sleep(Duration::from_secs(20)).await;
    held
}

#[test]
fn a_file_outlasts_the_transfer_of_what_replaces_it_and_an_unrelated_one_does_not() {
    for (old, new) in [("p/.git/objects/12/34", "p/.git/objects/pack/a"), ("take.wav", "take.flac")]
    {
        with_two(async |a, b| {
            [old, "unrelated", "later"].iter().for_each(|name| a.write(name, name));
            sync_all(&[a, b]).await;
            a.write(new, noise(1, LARGE));
            [old, "unrelated"].iter().for_each(|name| a.remove(name));
            let upload = run_without_content(a).await;
            b.sync().await;
            assert!(b.read(old).is_some() && b.read("unrelated").is_none());

            a.remove("later");
            a.rescan();
            upload.release();
            a.until("it is saved", || a.status().is_in_sync()).await;
            let download = run_without_content(b).await;
            assert!(b.read(old).is_some() && b.read("later").is_none());
            assert_eq!(b.waiting(), [(old.into(), WaitReason::Replacement)]);
            download.release();
            b.until("it has arrived", || b.status().is_in_sync()).await;
            assert_eq!(a.tree(), b.tree());
        });
    }
}

#[test]
fn a_renamed_and_edited_file_stays_until_it_can_be_fetched() {
    for new in ["final", "draft/inside"] {
        with_two(async |a, b| {
            a.write("draft", "old");
            sync_all(&[a, b]).await;
            a.rename("draft", "interim");
            a.sync().await;
            a.rename("interim", new);
            a.write(new, "newer");
            a.sync().await;
            cranny_platform::quirks::FULL.set(true);
            b.sync().await;
            assert_eq!(b.contents(), ["old"]);
            cranny_platform::quirks::FULL.set(false);
            assert!(b.sync().await.is_in_sync());
            assert_eq!(a.tree(), b.tree());
        });
    }
}

#[test]
fn a_chain_of_moves_that_is_too_long_for_one_manifest_is_saved_in_parts() {
    with_two(async |a, _| {
        let (count, name) = (ROUND_PATHS_MAX + 50, |at: usize| format!("log.{at}"));
        (0..count).for_each(|at| a.write(&name(at), name(at)));
        a.sync().await;
        let docs = Vec::from_iter((0..count).map(|at| a.doc(&name(at))));
        let written = a.space().status().written;
        (0..count).rev().for_each(|at| a.rename(&name(at), &name(at + 1)));
        a.write(&name(0), "today");
        let before = a.tree();
        assert!(a.sync().await.is_in_sync() && a.tree() == before);
        assert!((0..count).all(|at| a.doc(&name(at + 1)) == docs[at]));
        assert!(a.space().status().written > written + 1);
    });
}

#[test]
fn a_ref_never_names_an_object_that_has_not_arrived() {
    with_two(async |a, b| {
        let (head, object) = (".git/refs/heads/main", ".git/objects/12/34");
        a.write(head, "old");
        sync_all(&[a, b]).await;
        a.write(object, noise(1, LARGE));
        a.write(head, "new");
        let mut events = [a.subscribe(), b.subscribe()];
        sync_all(&[a, b]).await;
        for events in &mut events {
            let moved =
                std::iter::from_fn(|| events.try_recv().ok()).filter_map(|event| match event {
                    Event::Saved(item) | Event::Fetched(item) => Some(item.path.to_string()),
                    _ => None,
                });
            assert_eq!(Vec::from_iter(moved), [object, head]);
        }
    });
}
