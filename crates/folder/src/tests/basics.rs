//! Ordinary use.

use std::{
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    process::Command,
    time::SystemTime,
};

use super::*;
use crate::{ConflictKind, Event, count_unsaved};

#[test]
fn edits_renames_and_deletions_arrive() {
    with_two(async |a, b| {
        a.write("kept", "1");
        a.write("desk/edited", "2");
        a.write("desk/deep/moved", "3");
        a.write("old/deleted", "4");
        a.write("empty-file", "");
        sync_all(&[a, b]).await;
        assert_eq!(b.tree(), a.tree());

        b.write("desk/edited", "22");
        b.rename("desk/deep/moved", "moved");
        b.remove("old");
        sync_all(&[b, a]).await;
        assert_eq!(a.names(), ["desk/deep/", "desk/edited", "empty-file", "kept", "moved"]);
        assert_eq!(a.tree(), b.tree());
        assert!(a.status().is_in_sync() && b.status().is_in_sync());
        assert_eq!((a.status().files, b.status().files), (4, 4));
    });
}

#[test]
fn a_pass_with_no_change_writes_nothing() {
    with_two(async |a, b| {
        a.write("a/b", "1");
        fs::create_dir(a.at("empty")).unwrap();
        sync_all(&[a, b]).await;
        b.restart().await;
        sync_all(&[a, b]).await;
        assert_eq!(a.versions(), 2);
    });
}

#[test]
fn renaming_a_folder_keeps_its_documents_and_transfers_nothing() {
    with_two(async |a, b| {
        for number in 0..30 {
            a.write(&format!("old/{number}"), noise(number, 50_000));
        }
        sync_all(&[a, b]).await;
        let (doc, mut a_meter, mut b_meter) = (a.doc("old/7"), a.meter(), b.meter());
        a.rename("old", "new");
        sync_all(&[a, b]).await;
        assert_eq!(b.doc("new/7"), doc);
        assert_eq!((a_meter(), b_meter()), ((0, 0), (0, 0)));
        assert_eq!(b.tree(), a.tree());
    });
}

#[test]
fn moving_a_file_over_another_uploads_nothing() {
    with_two(async |a, b| {
        a.write("draft", noise(1, 50_000));
        a.write("final", noise(2, 60_000));
        sync_all(&[a, b]).await;
        let (doc, mut meter) = (a.doc("draft"), a.meter());
        let replaced = a.space().entry(&path("final")).unwrap().unwrap().version;
        a.rename("draft", "final");
        sync_all(&[a, b]).await;
        assert_eq!((meter().0, b.doc("final")), (0, doc));
        let history = b.history(&path("final"), false).await.unwrap();
        assert!(history.iter().any(|one| one.version == replaced));
        assert_eq!(b.tree(), a.tree());
    });
}

#[test]
fn a_small_edit_to_a_large_file_transfers_little() {
    with_two(async |a, b| {
        let mut bytes = noise(1, 24 << 20);
        a.write("video", &bytes);
        sync_all(&[a, b]).await;
        let (mut a_meter, mut b_meter) = (a.meter(), b.meter());
        bytes[10 << 20] ^= 1;
        a.write("video", &bytes);
        sync_all(&[a, b]).await;
        assert!(fs::read(b.at("video")).unwrap() == bytes);
        assert!(a_meter().0 < 5 << 20 && b_meter().1 < 5 << 20);
    });
}

#[test]
fn times_permissions_and_empty_folders_are_kept() {
    with_two(async |a, b| {
        let facts = |desk: &Desk| {
            let metadata = fs::metadata(desk.at("run.sh")).unwrap();
            (metadata.mode() & 0o7777, metadata.modified().unwrap())
        };
        let set = |mode, seconds| {
            let file = fs::File::open(a.at("run.sh")).unwrap();
            file.set_permissions(fs::Permissions::from_mode(mode)).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::new(seconds, 123)).unwrap();
        };
        a.write("run.sh", "echo");
        fs::create_dir_all(a.at("nothing/here")).unwrap();
        for (mode, seconds) in [(0o755, 1000), (0o600, 1000), (0o600, 2000)] {
            set(mode, seconds);
            sync_all(&[a, b]).await;
            assert_eq!(facts(b), facts(a));
        }
        set(0o4755, 2000);
        sync_all(&[a, b]).await;
        assert_eq!(facts(b).0, 0o755, "set-user-id must not travel");
        assert_eq!(b.names(), ["nothing/here/", "run.sh"]);

        a.remove("nothing");
        sync_all(&[a, b]).await;
        assert_eq!(b.names(), ["run.sh"]);
    });
}

#[test]
fn concurrent_edits_both_survive_until_the_user_decides() {
    with_two(async |a, b| {
        a.write("plan.txt", "base");
        sync_all(&[a, b]).await;
        a.write("plan.txt", "from a");
        b.write("plan.txt", "from b");
        sync_all(&[a, b]).await;
        assert_eq!(a.contents(), ["from a", "from b"]);
        assert_eq!(a.tree(), b.tree());
        b.restart().await;
        let conflicts = b.sync().await.conflicts;
        assert_eq!(conflicts, a.status().conflicts);
        assert_eq!(conflicts[0].kind, ConflictKind::CopyOf(path("plan.txt")));

        let chosen = b.read(conflicts[0].path.as_str());
        b.rename(conflicts[0].path.as_str(), "plan.txt");
        sync_all(&[b, a]).await;
        assert_eq!((a.names(), a.read("plan.txt")), (vec!["plan.txt".to_owned()], chosen));
        assert!(a.status().conflicts.is_empty() && b.status().conflicts.is_empty());
    });
}

#[test]
fn conflicts_are_found_among_many_changes_to_one_folder() {
    with_two(async |a, b| {
        for number in 0..20 {
            a.write(&format!("desk/{number}"), "a's");
            b.write(&format!("desk/{number}{}", ["", "/part"][number % 2]), "b's");
        }
        sync_all(&[b, a]).await;
        assert_eq!(a.tree(), b.tree());
        assert_eq!((a.tree().len(), a.status().conflicts.len()), (40, 20));
    });
}

#[test]
fn joining_adopts_the_files_that_are_there() {
    with_two(async |a, b| {
        a.write("same", noise(1, 50_000));
        a.write("differs", "a's");
        a.write("stale", "old");
        a.sync().await;
        let copied = run(Command::new("cp").arg("-p").args([a.at("stale"), b.at("stale")]));
        assert!(copied.unwrap().status.success());
        a.write("stale", "new");
        a.sync().await;

        b.write("same", noise(1, 50_000));
        b.write("differs", "b's");
        b.write("extra", "extra");
        let mut meter = b.meter();
        sync_all(&[b, a]).await;
        assert!(meter().0 < 10_000);
        assert_eq!(a.tree(), b.tree());
        assert_eq!((a.tree().len(), a.status().conflicts.len()), (5, 1));
        assert_eq!(b.read("stale").unwrap(), "new");
    });
}

#[test]
fn a_read_only_device_keeps_its_changes_to_itself() {
    with_two(async |a, _| {
        let reader = a.invite(Role::ReadOnly, Selection::all()).await;
        a.write("notes.txt", "1");
        a.write("other", "1");
        sync_all(&[a, &reader]).await;
        reader.write("notes.txt", "scribble");
        reader.remove("other");
        assert!(!reader.sync().await.is_in_sync());
        assert_eq!(reader.skipped(), [("notes.txt".into(), SkipReason::ReadOnly)]);
        assert_eq!(reader.read("other").unwrap(), "1");

        a.write("notes.txt", "2");
        sync_all(&[a, &reader]).await;
        assert_eq!(reader.read("notes.txt").unwrap(), "2");
        assert_eq!(reader.read("notes.local-1.txt").unwrap(), "scribble");
        assert_eq!(reader.skipped(), [("notes.local-1.txt".into(), SkipReason::ReadOnly)]);
        assert_eq!(a.versions(), 3);
    });
}

#[test]
fn unsaved_files_are_counted_without_the_database() {
    with_two(async |a, b| {
        for name in ["secret-title", "b", "c"] {
            a.write(name, name);
        }
        assert_eq!(count_unsaved(&a.at("")), Ok(Some(3)));
        sync_all(&[a, b]).await;
        assert_eq!(
            (count_unsaved(&a.at("")), count_unsaved(&b.at(""))),
            (Ok(Some(0)), Ok(Some(0)))
        );
        b.remove("c");
        assert_eq!(count_unsaved(&b.at("")), Ok(Some(1)));
        b.write("b", "B");
        assert_eq!(count_unsaved(&b.at("")), Ok(Some(2)));
        b.sync().await;
        assert_eq!(count_unsaved(&b.at("")), Ok(Some(0)));
    });
}

#[test]
fn one_bad_file_stops_nothing_and_is_listed() {
    with_two(async |a, b| {
        a.write("good", "1");
        a.write("line\nbreak", "2");
        let bad = a.at(".cranny-notes");
        fs::write(&bad, "3").unwrap();
        let mode = rustix::fs::Mode::RWXU;
        rustix::fs::mknodat(rustix::fs::CWD, a.at("pipe"), rustix::fs::FileType::Fifo, mode, 0)
            .unwrap();
        sync_all(&[a, b]).await;
        assert_eq!(b.names(), ["good", "line\nbreak"]);
        assert!(matches!(a.skipped()[..], [(_, SkipReason::BadName(_)), (_, SkipReason::Special)]));
        assert!(!a.status().is_in_sync());

        fs::remove_file(bad).unwrap();
        a.remove("pipe");
        assert!(a.sync().await.is_in_sync());
    });
}

#[test]
fn ignored_files_neither_travel_nor_get_deleted() {
    with_two(async |a, b| {
        a.write("build/out", "1");
        a.write("later/kept", "2");
        a.write(".notes.txt.swp", "3");
        a.write(".crannyignore", "build/\n");
        sync_all(&[a, b]).await;
        assert_eq!(b.names(), ["later/kept"]);
        assert!(a.status().is_in_sync());

        a.write(".crannyignore", "build/\nlater/\n");
        a.remove("later");
        b.write("build/theirs", "4");
        sync_all(&[a, b]).await;
        assert_eq!(b.names(), ["build/theirs", "later/kept"]);
        assert_eq!(a.names(), [".notes.txt.swp", "build/out"]);
        assert!(a.get(&path("build/theirs")).await.unwrap_err().to_string().contains("ignore"));
    });
}

#[test]
fn a_git_repository_survives_commits_and_packing() {
    let git = |desk: &Desk, arguments: &str| {
        let mut git = Command::new("git");
        git.current_dir(desk.at("")).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        let identity = "-c user.name=t -c user.email=t@example.org";
        let output = run(git.args(identity.split(' ')).args(arguments.split(' '))).unwrap();
        assert!(output.status.success(), "git {arguments}: {output:?}");
        output.stdout
    };
    if run(Command::new("git").arg("--version")).is_err() {
        return eprintln!("skipped: git is not installed");
    }
    with_two(async |a, b| {
        (0..40).for_each(|number| a.write(&format!("src/{number}"), number.to_string()));
        for steps in [&["init -q", "add src", "commit -qm first"][..], &["gc -q"]] {
            steps.iter().for_each(|step| drop(git(a, step)));
            sync_all(&[a, b]).await;
            git(b, "fsck --strict");
            assert_eq!(git(b, "log"), git(a, "log"));
            assert_eq!(b.tree(), a.tree());
        }
    });
}

#[test]
fn a_running_folder_reports_each_save_and_fetch() {
    with_two(async |a, b| {
        let (mut saves, mut fetches) = (a.subscribe(), b.subscribe());
        a.start(Watch::Nudges);
        b.start(Watch::Nudges);
        a.until("at rest", || a.status().is_in_sync()).await;
        a.write("desk/a", "1");
        a.touch(&path("desk/a"));
        let Some(Event::Saved(saved)) = saves.recv().await else { panic!() };
        assert_eq!(fetches.recv().await, Some(Event::Fetched(saved)));
        assert_eq!(b.read("desk/a").unwrap(), "1");
    });
}

#[test]
fn a_large_transfer_does_not_hold_up_a_small_one() {
    with_two(async |a, b| {
        a.start(Watch::Nudges);
        b.start(Watch::Nudges);
        a.until("at rest", || a.status().is_in_sync()).await;
        let held = a.hold_content();
        a.write("video", noise(1, 6 << 20));
        a.touch(&path("video"));
        held.wait_for(1).await;
        held.disarm();
        a.write("note", "1");
        a.touch(&path("note"));
        b.until("the note arrives", || b.read("note").is_some()).await;
        assert_eq!(a.status().queued_paths, [path("video")]);
        held.release();
        b.until("the video arrives", || b.at("video").exists()).await;
    });
}

#[test]
fn a_link_is_listed_and_needs_no_attention() {
    with_two(async |a, _| {
        symlink("elsewhere", a.at("shortcut")).unwrap();
        let status = a.sync().await;
        assert!(status.is_in_sync() && !status.needs_attention());
        assert_eq!(a.skipped(), [("shortcut".into(), SkipReason::Link)]);
    });
}

#[test]
fn an_edit_reaches_every_name_of_a_file_in_time() {
    for through in ["one", "../outside"] {
        with_two(async |a, b| {
            a.write("one", "old");
            ["two", "../outside"]
                .iter()
                .for_each(|to| fs::hard_link(a.at("one"), a.at(to)).unwrap());
            sync_all(&[a, b]).await;
            [&a, &b].iter().for_each(|desk| desk.start(Watch::Nudges));
            a.world.sleep(Duration::from_secs(3)).await;
            a.write(through, "new");
            DocPath::new(through).iter().for_each(|path| a.touch(path));
            assert!(a.world.until(Duration::from_secs(30), || b.contents() == ["new"; 2]).await);
        });
    }
}

#[test]
fn what_is_left_out_by_default_is_litter_or_is_named() {
    with_two(async |a, b| {
        a.write("story/draft", "1");
        sync_all(&[a, b]).await;
        a.rename("story", "#strike#");
        let documents = ["._a/a", "interviews~/a", "kept", "~$5/a"];
        let litter = ["kept~", "#kept#", "._kept", "kept.~2~", ".new.swp"];
        let doubtful = ["#election#", "._notes", "notes~", "~$500 budget.xlsx"];
        documents.iter().chain(&litter).chain(&doubtful).for_each(|name| a.write(name, "text"));
        a.write("~$ept.docx", [0; 162]);
        sync_all(&[a, b]).await;
        assert_eq!(b.names(), [&["#strike#/draft"][..], &documents].concat());
        let named = doubtful.map(|name| (name.to_owned(), SkipReason::LooksTemporary));
        assert_eq!(a.skipped(), named);

        a.start(Watch::Nudges);
        a.until("at rest", || !a.status().scanning).await;
        a.rename("notes~", "draft~");
        ["notes~", "draft~"].iter().for_each(|name| a.touch(&path(name)));
        a.world.sleep(Duration::from_secs(1)).await;
        assert_eq!((a.skipped().len(), &*a.skipped()[2].0), (4, "draft~"));
        a.write(".crannyignore", "*~\n._*\n!\\#election#\n!~$5*");
        assert!(a.sync().await.is_in_sync());
    });
}
