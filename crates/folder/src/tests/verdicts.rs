//! What the status says is saved, queued or failing.

use cranny_engine::StoreErrorKind;
use cranny_platform::quirks::{FLUSHES, FULL, SERVED};

use super::{races::sync_while, *};

#[test]
fn a_change_during_a_download_is_counted_and_saved_without_waiting_for_it() {
    for exists in [true, false] {
        with_two(async |a, b| {
            if exists {
                a.write("story", "base");
                sync_all(&[a, b]).await;
            }
            b.start(Watch::Nudges);
            let held = b.hold_content();
            a.write("story", "a's");
            a.sync().await;
            held.wait_for(1).await;
            assert_eq!(b.scan().await.unwrap().queued, 0);

            b.write("story", "b's");
            assert_eq!(b.scan().await.unwrap().queued_paths, [path("story")]);
            held.disarm();
            held.release();
            b.until("it is saved", || b.status().queued == 0).await;
            a.sync().await;
            assert_eq!(a.contents(), ["a's", "b's"]);
        });
    }
}

#[test]
fn a_download_that_never_ends_does_not_keep_an_edit_from_the_stores() {
    with_two(async |a, b| {
        a.write("story", "base");
        sync_all(&[a, b]).await;
        let uploads = a.world.rule(Action::Watch, |sent| sent.traffic == Traffic::Content);
        a.write("story", "a's");
        a.sync().await;
        uploads.release();
        let names: Vec<_> = uploads.caught().iter().map(|sent| sent.name).collect();
        let reader = b.machine.id();
        let stuck =
            b.world.rule(Action::Hold, move |it| it.from == reader && names.contains(&it.name));
        b.start(Watch::Nudges);
        stuck.wait_for(1).await;
        let mut events = b.subscribe();
        b.write("story", "b's");
        b.touch(&path("story"));
        let is_saved = || matches!(events.try_recv(), Ok(crate::Event::Saved(_)));
        assert!(b.world.until(Duration::from_secs(10), is_saved).await);
    });
}

#[test]
fn a_pass_does_not_call_saved_what_changed_while_it_ran() {
    for name in ["story", "other"] {
        with_two(async |a, b| {
            a.write("story", "a's");
            a.sync().await;
            sync_while(b, || b.write(name, "b's")).await;
            let queued = b.status().queued;
            a.sync().await;
            assert!(queued > 0 || a.contents().contains(&"b's".into()));
        });
    }
}

#[test]
fn a_manifest_that_no_store_took_still_counts_after_a_restart() {
    with_two(async |a, _| {
        ["moved", "deleted", "kept"].iter().for_each(|name| a.write(name, name));
        a.sync().await;
        a.start(Watch::Nudges);
        a.until("at rest", || a.status().is_in_sync()).await;
        let (machine, before) = (a.machine.id(), a.space().status().written);
        let _puts = a.world.rule(Action::Hold, move |sent| {
            sent.from == machine && sent.verb == cranny_sim::Verb::Put
        });
        a.rename("moved", "there");
        a.remove("deleted");
        a.rescan();
        a.until("it is in the chain", || a.versions() == 5).await;
        assert!(a.space().status().written > before);
        a.restart().await;
        let status = a.scan().await.unwrap();
        assert_eq!((status.queued_paths, status.saved), (vec![path("deleted"), path("there")], 1));
    });
}

#[test]
fn files_queued_in_an_outage_are_neither_saved_nor_to_fetch() {
    with_two(async |a, _| {
        (0..30).for_each(|number| a.write(&format!("old{number}"), "1"));
        a.start(Watch::Nudges);
        a.until("they are saved", || a.status().saved == 30).await;
        a.world.stores().iter().for_each(|store| store.fail_with(StoreErrorKind::Unreachable));
        (0..20).for_each(|number| a.write(&format!("new{number}"), "2"));
        a.write("old0", "2");
        for _ in 0..20 {
            let status = a.scan().await.unwrap();
            assert_eq!((status.saved, status.queued, status.fetching), (29, 21, 0));
            a.world.sleep(Duration::from_millis(1700)).await;
        }
    });
}

#[test]
fn a_file_that_could_not_be_fetched_is_still_named_after_a_restart() {
    for reason in [SkipReason::Missing, SkipReason::DiskFull] {
        with_two(async |a, b| {
            a.write("scan", "1");
            match reason {
                SkipReason::Missing => a.sync_and_lose_content().await,
                _ => drop(a.sync().await),
            }
            FULL.set(reason == SkipReason::DiskFull);
            b.sync().await;
            b.restart().await;
            assert_eq!(b.scan().await.unwrap().fetching, 0);
            assert_eq!(b.skipped(), [("scan".into(), reason)]);

            FULL.set(false);
            a.write("scan", "2");
            sync_all(&[a, b]).await;
            b.restart().await;
            assert!(b.scan().await.unwrap().is_in_sync());
        });
    }
}

#[test]
fn each_download_is_flushed_where_the_whole_disk_cannot_be() {
    SERVED.set(true);
    with_two(async |a, b| {
        (0..40).for_each(|number| a.write(&number.to_string(), "1"));
        sync_all(&[a, b]).await;
        assert_eq!((b.names().len(), FLUSHES.get()), (40, 40));
    });
}

#[test]
fn what_a_power_cut_left_of_a_file_is_fetched_again_and_not_published() {
    for (remnant, is_author) in [("", false), ("\0\0\0\0\0", false), ("", true)] {
        with_two(async |a, b| {
            a.write("story", "whole");
            sync_all(&[a, b]).await;
            let (struck, other) = if is_author { (a, b) } else { (b, a) };
            let modified = fs::metadata(struck.at("story")).unwrap().modified().unwrap();
            struck.write("story", remnant);
            fs::File::open(struck.at("story")).unwrap().set_modified(modified).unwrap();
            struck.restart().await;
            sync_all(&[struck, other]).await;
            // Its time of change has moved, as after a wipe.
            assert_eq!([struck.contents(), other.contents()], [[remnant], ["whole"]]);
            struck.settle_held(Answer::Undo, &["story"]).await;
            other.sync().await;
            assert_eq!([struck.contents(), other.contents()], [["whole"]; 2]);

            struck.write("story", remnant);
            sync_all(&[struck, other]).await;
            assert_eq!(other.contents(), [remnant], "a user may empty a file");
        });
    }
}

#[test]
fn a_revoked_device_does_not_blame_its_disk() {
    with_two(async |a, b| {
        a.start(Watch::Nudges);
        b.sync().await;
        let space = b.space().clone();
        a.space().revoke(&[space.device()], None).unwrap();
        assert_eq!(space.run().await, cranny_engine::Error::Revoked);
        assert_eq!(b.scan().await, Err(cranny_engine::Error::Revoked.into()));
        assert_eq!(b.status().paused, None);
    });
}
