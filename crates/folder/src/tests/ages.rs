//! A folder and an index that are not of one age.

use std::process::Command;

use super::{backups::copy, *};

/// Backs up `b`'s folder, and then has `a` edit, add, delete and move files.
async fn back_up_and_move_on(a: &Desk, b: &Desk) -> PathBuf {
    ["edited", "deleted", "moved"].iter().for_each(|name| a.write(name, name));
    sync_all(&[a, b]).await;
    let backup = b.place.path().join("backup");
    copy(&b.at(""), &backup);
    a.write("edited", "finished");
    a.write("added", "added");
    a.remove("deleted");
    a.rename("moved", "there");
    sync_all(&[a, b]).await;
    backup
}

fn put_in_place(desk: &Desk, backup: &Path) {
    desk.remove("");
    fs::rename(backup, desk.place.path().join("folder")).unwrap();
}

#[test]
fn a_folder_that_goes_back_while_it_runs_publishes_only_new_work() {
    with_two(async |a, b| {
        let backup = back_up_and_move_on(a, b).await;
        b.start(Watch::Nudges);
        b.until("at rest", || b.status().is_in_sync()).await;
        put_in_place(b, &backup);
        b.write("new", "new");
        sync_all(&[b, a]).await;
        assert_eq!(a.contents(), ["added", "finished", "moved", "new"]);
        assert_eq!(a.tree(), b.tree());
    });
}

#[test]
fn a_backup_that_lost_its_times_is_recognised_by_its_bytes() {
    with_two(async |a, b| {
        let backup = back_up_and_move_on(a, b).await;
        let mut touch = Command::new("touch");
        touch.args(["-d", "tomorrow", "edited", "deleted", "moved"]).current_dir(&backup);
        assert!(run(&mut touch).unwrap().status.success());
        let versions = a.versions();
        put_in_place(b, &backup);
        b.restart().await;
        sync_all(&[b, a]).await;
        assert_eq!((b.tree(), a.versions()), (a.tree(), versions));
    });
}

#[test]
fn a_backup_from_before_the_history_period_publishes_nothing() {
    with_two(async |a, b| {
        let backup = back_up_and_move_on(a, b).await;
        a.world.sleep(PATIENCE * 2000).await;
        sync_all(&[a, b]).await;
        b.space().publish_view().await.unwrap();
        a.world.sleep(PATIENCE).await;
        a.sync().await;
        assert!(a.space().compact().await.unwrap().versions_dropped > 0);
        let before = a.tree();
        put_in_place(b, &backup);
        b.restart().await;
        sync_all(&[b, a]).await;
        assert_eq!(a.tree(), before);
        b.expect_held(&["deleted", "edited", "moved"]).await;
    });
}

#[test]
fn attaching_keeps_an_unsaved_edit_and_fetches_what_is_missing() {
    with_two(async |a, b| {
        let backup = back_up_and_move_on(a, b).await;
        b.machine.crash();
        b.write("added", "added, and edited");
        b.remove("there");
        let modified = fs::metadata(backup.join("edited")).unwrap().modified().unwrap();
        fs::copy(backup.join("edited"), b.at("edited")).unwrap();
        fs::File::open(b.at("edited")).unwrap().set_modified(modified).unwrap();
        b.restart().await;
        b.folder = Folder::attach(b.space().clone(), &b.at(""), Selection::all()).unwrap();
        sync_all(&[b, a]).await;
        assert_eq!(a.contents(), ["added, and edited", "finished", "moved"]);
        b.settle_held(Answer::Undo, &["edited"]).await;
        assert_eq!(a.tree(), b.tree());
    });
}

#[test]
fn what_was_ignored_since_the_join_is_judged_when_its_rule_goes() {
    with_two(async |a, b| {
        a.write("desk/retracted", "1");
        b.write(".crannyignore", "desk/");
        sync_all(&[a, b]).await;
        copy(&a.at("desk"), &b.at("desk"));
        b.write("desk/new", "2");
        a.remove("desk");
        sync_all(&[a, b]).await;
        b.remove(".crannyignore");
        sync_all(&[b, a]).await;
        assert_eq!([a.names(), b.names()], [["desk/new"]; 2]);
    });
}

#[test]
fn a_file_that_its_user_empties_is_an_edit_whatever_time_it_is_given() {
    for restarts in [false, true] {
        with_two(async |a, b| {
            a.write("story", "whole");
            sync_all(&[a, b]).await;
            let modified = fs::metadata(a.at("story")).unwrap().modified().unwrap();
            // File times advance in ticks.
            std::thread::sleep(Duration::from_millis(30));
            a.write("story", "");
            let earlier = Duration::from_secs(restarts.into());
            fs::File::open(a.at("story")).unwrap().set_modified(modified - earlier).unwrap();
            if restarts {
                a.restart().await;
            }
            sync_all(&[a, b]).await;
            assert_eq!(b.contents(), [""]);
        });
    }
}
