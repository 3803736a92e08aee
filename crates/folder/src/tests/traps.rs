//! Faults that have cost the users of other sync products their data.

use std::{
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
};

use cranny_engine::StoreErrorKind;
use cranny_platform::quirks::FULL;

use super::*;
use crate::{ConflictKind, Error, Event, watch};

fn copy_tree(from: &Path, to: &Path) {
    assert!(run(Command::new("cp").arg("-r").args([from, to])).unwrap().status.success());
}

#[test]
fn an_unmounted_drive_pauses_and_deletes_nothing() {
    with_two(async |a, b| {
        a.write("one", "1");
        sync_all(&[a, b]).await;
        a.start(Watch::Nudges);
        let (root, away) = (a.place.path().join("folder"), a.place.path().join("away"));
        fs::rename(&root, &away).unwrap();
        assert!(matches!(a.folder.sync().await, Err(Error::Paused(_))));
        fs::create_dir(&root).unwrap();
        b.write("two", "2");
        b.sync().await;
        assert!(matches!(a.folder.sync().await, Err(Error::Paused(_))));
        assert!(a.status().paused.unwrap().contains("mounted"));
        assert_eq!(fs::read_dir(&root).unwrap().count(), 0);

        fs::rename(&away, &root).unwrap();
        a.until("it catches up", || a.status().is_in_sync()).await;
        b.sync().await;
        assert_eq!((a.names(), b.versions()), (b.names(), 2));
    });
}

#[test]
fn an_edit_that_keeps_size_and_time_is_noticed_after_a_restart() {
    with_two(async |a, b| {
        a.write("vault", "1111");
        sync_all(&[a, b]).await;
        a.machine.crash();
        let modified = fs::metadata(a.at("vault")).unwrap().modified().unwrap();
        a.write("vault", "2222");
        fs::File::open(a.at("vault")).unwrap().set_modified(modified).unwrap();
        a.restart().await;
        sync_all(&[a, b]).await;
        assert_eq!(b.read("vault").unwrap(), "2222");
    });
}

#[test]
fn a_clock_that_is_a_year_ahead_decides_nothing() {
    with_two(async |a, b| {
        let year = 365 * 86_400;
        a.machine.set_wall_offset(year);
        a.write("story", "a");
        let future = std::time::SystemTime::now() + Duration::from_secs(year as u64);
        fs::File::open(a.at("story")).unwrap().set_modified(future).unwrap();
        sync_all(&[a, b]).await;
        b.write("story", "b");
        sync_all(&[b, a]).await;
        assert_eq!(a.contents(), ["b"]);
    });
}

#[test]
fn a_full_disk_keeps_the_old_file_and_resumes() {
    with_two(async |a, b| {
        a.write("story", "old");
        sync_all(&[a, b]).await;
        a.write("story", "new");
        a.sync().await;
        FULL.set(true);
        b.start(Watch::Nudges);
        b.until("it is reported", || !b.skipped().is_empty()).await;
        assert_eq!(b.skipped(), [("story".into(), SkipReason::DiskFull)]);
        assert_eq!(b.contents(), ["old"]);
        assert_eq!(fs::read_dir(b.at(".cranny/staging")).unwrap().count(), 0);

        FULL.set(false);
        b.until("it resumes", || b.status().is_in_sync()).await;
        assert_eq!((b.contents(), b.versions()), (vec!["new".into()], 2));
    });
}

/// Covers a power loss just after a download, a database that cannot be written, and any other
/// death midway.
#[test]
fn a_crash_at_any_step_of_a_pass_publishes_nothing_false() {
    for steps in 0..16 {
        with_two(async |a, b| {
            ["edited", "moved", "deleted", "mine"].iter().for_each(|name| a.write(name, name));
            sync_all(&[a, b]).await;
            a.write("edited", "new");
            a.rename("moved", "there");
            a.remove("deleted");
            a.write("added", "added");
            a.sync().await;
            b.write("mine", "changed");

            b.machine.fault_after(steps, cranny_sim::Fault::Crash);
            b.process.run(b.folder.sync()).await;
            b.write(".cranny/staging/half-written", "");
            b.restart().await;
            sync_all(&[b, a]).await;
            assert_eq!(a.contents(), ["added", "changed", "moved", "new"], "after {steps} steps");
            assert_eq!((b.tree(), a.versions()), (a.tree(), 9), "after {steps} steps");
            assert_eq!(fs::read_dir(b.at(".cranny/staging")).unwrap().count(), 0);
        });
    }
}

#[test]
fn nothing_goes_through_a_link() {
    with_two(async |a, b| {
        a.write("desk/edited", "1");
        a.write("desk/deleted", "1");
        sync_all(&[a, b]).await;
        let outside = b.place.path().join("outside");
        fs::rename(b.at("desk"), &outside).unwrap();
        fs::write(outside.join("private"), "secret").unwrap();
        symlink(&outside, b.at("desk")).unwrap();
        symlink(outside.join("private"), b.at("pointer")).unwrap();
        let listing = || {
            let mut tree = BTreeMap::new();
            list(&outside, "", &mut tree);
            tree
        };
        let before = listing();

        a.write("desk/edited", "2");
        a.write("desk/added", "2");
        a.write("pointer", "2");
        a.remove("desk/deleted");
        sync_all(&[a, b]).await;
        assert_eq!(listing(), before);
        assert_eq!(a.contents(), ["2", "2", "2"]);
        for (link, why) in [("desk", SkipReason::Link), ("pointer", SkipReason::Supplanted)] {
            assert!(b.skipped().contains(&(link.into(), why)));
        }
        assert!(b.status().needs_attention());
    });
}

#[test]
fn an_overflowing_or_failing_watcher_misses_nothing() {
    with_two(async |a, _| {
        a.start(Watch::Nudges);
        a.until("at rest", || a.status().is_in_sync()).await;
        a.write("burst", "1");
        let overflow = notify::Event::default().set_flag(notify::event::Flag::Rescan);
        watch::handle(&a.0, a.root(), Ok(overflow));
        a.until("the burst is saved", || a.versions() == 1).await;

        watch::handle(&a.0, a.root(), Err(notify::Error::new(notify::ErrorKind::MaxFilesWatch)));
        a.until("at rest", || a.status().is_in_sync()).await;
        assert!(a.status().warnings[0].contains("max_user_watches"));
        a.write("unwatched", "2");
        a.until("polling finds it", || a.versions() == 2).await;
    });
}

#[test]
fn a_device_restored_from_a_backup_undoes_no_newer_work() {
    with_two(async |a, b| {
        a.write("story", "1");
        a.write("deleted", "1");
        sync_all(&[a, b]).await;
        let (image, backup) = (a.machine.snapshot(), a.place.path().join("backup"));
        copy_tree(&a.at(""), &backup);
        a.write("story", "2");
        a.remove("deleted");
        sync_all(&[a, b]).await;

        a.machine.restore(image);
        a.remove("");
        copy_tree(&backup, &a.place.path().join("folder"));
        a.write("new", "3");
        a.restart().await;
        sync_all(&[a, b]).await;
        assert_eq!(b.contents(), ["2", "3"]);
        assert_eq!(a.tree(), b.tree());
    });
}

#[test]
fn stores_that_go_back_in_time_delete_no_file() {
    with_two(async |a, b| {
        let backups: Vec<_> = a.world.stores().iter().map(|store| store.backup()).collect();
        a.write("story", "1");
        sync_all(&[a, b]).await;
        a.start(Watch::Nudges);
        b.start(Watch::Nudges);
        a.world.stores().iter().zip(backups).for_each(|(store, old)| store.restore(old));
        a.world.sleep(PATIENCE).await;
        let _ = b.folder.sync().await;
        a.world.stores().iter().for_each(|store| store.wipe());
        a.world.sleep(PATIENCE).await;
        assert!(b.folder.sync().await.is_err());
        assert_eq!([a.contents(), b.contents()], [["1"], ["1"]]);
    });
}

#[test]
fn after_weeks_away_an_untouched_copy_goes_and_an_edited_one_is_flagged() {
    with_two(async |a, b| {
        a.write("untouched", "1");
        a.write("edited", "1");
        sync_all(&[a, b]).await;
        a.remove("untouched");
        a.remove("edited");
        a.sync().await;
        a.world.sleep(Duration::from_secs(40 * 86_400)).await;
        a.space().compact().await.unwrap();
        b.write("edited", "2");
        sync_all(&[b, a]).await;
        assert_eq!([a.names(), b.names()], [["edited"], ["edited"]]);
        b.restart().await;
        assert_eq!(b.sync().await.conflicts[0].kind, ConflictKind::DeletedElsewhere);
        b.write("edited", "3");
        assert!(b.sync().await.conflicts.is_empty());
    });
}

#[test]
fn the_clients_own_files_hold_no_title_or_content() {
    with_two(async |a, b| {
        for content in ["informant one", "informant two"] {
            a.write("whistleblower.txt", content);
            sync_all(&[a, b]).await;
        }
        b.unfollow(None).await.unwrap();
        let mut left = BTreeMap::new();
        list(&b.at(".cranny"), "", &mut left);
        let left = format!("{left:?}{:?}", b.tree());
        assert!(!left.contains("whistleblower") && !left.contains("informant"), "{left}");
    });
}

#[test]
fn writes_to_failing_stores_are_queued_with_the_cause() {
    for kind in [StoreErrorKind::Full, StoreErrorKind::Throttled, StoreErrorKind::Unreachable] {
        with_two(async |a, b| {
            a.start(Watch::Nudges);
            a.until("at rest", || a.status().is_in_sync()).await;
            let mut events = a.subscribe();
            a.world.stores().iter().for_each(|store| store.fail_with(kind));
            a.write("story", "1");
            a.touch(&path("story"));
            a.world.sleep(PATIENCE).await;
            let status = a.status();
            assert_eq!((status.queued, status.warnings.len()), (1, 1), "{status:?}");
            assert!(!matches!(events.try_recv(), Ok(Event::Saved(_))));

            a.world.stores().iter().for_each(|store| store.start());
            a.until("it is saved", || a.status().is_in_sync()).await;
            b.sync().await;
            assert_eq!(b.contents(), ["1"]);
        });
    }
}

#[test]
fn lost_content_is_reported_and_spares_the_old_file() {
    with_two(async |a, b| {
        a.write("story", "old");
        sync_all(&[a, b]).await;

        // The two share a blob, which the engine cannot rebuild once one of them has changed.
        a.write("story", "new");
        a.write("neighbour", "1");
        a.sync_and_lose_content().await;
        a.remove("neighbour");
        a.sync().await;
        b.sync().await;
        assert_eq!(b.skipped(), [("story".into(), SkipReason::Missing)]);
        assert_eq!(b.contents(), ["old"]);
        let damaged = a.space().check(false).await.unwrap().damaged;
        assert!(damaged.iter().any(|(damaged, _)| *damaged == path("story")));

        assert_eq!(a.mend(&a.space().check(true).await.unwrap()).await, Ok(vec![path("story")]));
        sync_all(&[a, b]).await;
        assert_eq!(b.contents(), ["new"]);
    });
}

fn mode(desk: &Desk, name: &str) -> u32 {
    fs::metadata(desk.at(name)).unwrap().permissions().mode() & 0o777
}

fn set_mode(desk: &Desk, name: &str, mode: u32) {
    fs::set_permissions(desk.at(name), fs::Permissions::from_mode(mode)).unwrap();
}

#[test]
fn nothing_arrives_open_to_other_accounts_that_was_not() {
    with_two(async |a, b| {
        a.write("sources/deep/names", "1");
        fs::create_dir(a.at("empty")).unwrap();
        ["sources", "empty"].iter().for_each(|name| set_mode(a, name, 0o700));
        set_mode(a, "sources/deep/names", 0o666);
        sync_all(&[a, b]).await;
        assert_eq!(["", "sources", "empty"].map(|name| mode(b, name)), [0o700; 3]);
        b.write("own", "");
        assert_eq!(mode(b, "sources/deep/names"), 0o664 & mode(b, "own"));

        set_mode(b, "", 0o2770);
        a.rename("sources", "moved");
        sync_all(&[a, b]).await;
        assert_eq!(mode(b, "moved") & 0o057, 0o050);
    });
}

#[test]
fn a_hook_never_arrives_able_to_run() {
    with_two(async |a, b| {
        let hooks = ["p/.git/hooks/pre-commit", "p/.git/hooks/pre-push", "bare/Hooks/update"];
        for (name, mode) in [(hooks[0], 0o755), ("script", 0o755), (hooks[2], 0o644)] {
            a.write(name, name);
            set_mode(a, name, mode);
        }
        sync_all(&[a, b]).await;
        assert_eq!(mode(b, "script"), 0o755);
        a.rename("script", hooks[1]);
        set_mode(a, hooks[2], 0o755);
        sync_all(&[a, b]).await;
        b.write(hooks[0], "edited");
        sync_all(&[b, a]).await;
        assert_eq!(hooks.map(|name| mode(b, name)), [0o644; 3]);
        assert_eq!(hooks.map(|name| mode(a, name)), [0o644, 0o755, 0o755]);
    });
}

#[test]
fn settings_that_name_a_program_arrive_only_when_asked_for() {
    with_two(async |a, b| {
        let (config, usual) = ("p/.git/config", "[core]\nbare = false\n");
        let running = format!("{usual}fsmonitor = ./x\n");
        a.write(config, usual);
        a.write("plain", &running);
        sync_all(&[a, b]).await;
        a.write(config, &running);
        a.rename("plain", "bare/config");
        sync_all(&[a, b]).await;
        b.restart().await;
        b.scan().await.unwrap();
        assert_eq!(
            b.skipped(),
            ["bare/config", config].map(|it| (it.into(), SkipReason::WouldRun))
        );
        assert!(b.get(&path("p")).await.is_err());
        assert_eq!(b.contents(), [usual]);

        b.get(&path(config)).await.unwrap();
        a.write(config, format!("{running}[user]\nname = Ana"));
        sync_all(&[a, b]).await;
        assert_eq!(b.read(config), a.read(config));
    });
}

#[test]
fn a_rule_file_counts_although_no_watcher_has_told_of_it() {
    with_two(async |a, b| {
        a.start(Watch::Nudges);
        a.world.sleep(Duration::from_secs(5)).await;
        a.write("story/.crannyignore", "names\n");
        for name in ["story/deep/names", "story/deep/draft"] {
            a.write(name, name);
            a.touch(&path(name));
        }
        a.world.sleep(PATIENCE).await;
        b.sync().await;
        assert_eq!(b.names(), ["story/deep/draft"]);
    });
}
