//! Old copies: which are held, and what the answers do.

use super::{backups::copy, *};

impl Desk {
    /// Syncs, and checks what is held.
    pub(super) async fn expect_held(&self, paths: &[&str]) {
        let status = self.sync().await;
        let mut held = Vec::from_iter(status.holds().map(|hold| hold.path.to_string()));
        held.sort();
        assert_eq!(held, paths);
        assert!(paths.is_empty() || !status.is_in_sync());
    }

    /// Answers for just these paths.
    pub(super) async fn settle_held(&self, answer: Answer, paths: &[&str]) {
        self.expect_held(paths).await;
        self.answer(answer).await.unwrap();
        self.expect_held(&[]).await;
    }
}

/// Has `author` edit one file and delete another, of which `a` keeps copies beside her folder.
async fn move_on(a: &Desk, author: &Desk) {
    ["edited", "deleted"].iter().for_each(|name| author.write(name, name));
    sync_all(&[author, a]).await;
    copy(&a.at(""), &a.at("../backup"));
    author.write("edited", "finished");
    author.remove("deleted");
    sync_all(&[author, a]).await;
}

fn copy_back(desk: &Desk) {
    ["../backup/edited", "../backup/deleted"]
        .iter()
        .for_each(|it| copy(&desk.at(it), &desk.at("")));
}

pub(super) async fn free_history(a: &Desk, b: &Desk) {
    a.world.sleep(PATIENCE * 2000).await;
    sync_all(&[a, b]).await;
    b.space().publish_view().await.unwrap();
    a.world.sleep(PATIENCE).await;
    a.sync().await;
    assert!(a.space().compact().await.unwrap().versions_dropped > 0);
}

#[test]
fn undoing_a_colleagues_work_waits_for_the_answer_and_stops_nothing_else() {
    for (answer, left) in
        [(Answer::Confirm, &["", "deleted", "edited"][..]), (Answer::Undo, &["", "finished"])]
    {
        with_two(async |a, b| {
            ["emptied", "removed"].iter().for_each(|name| a.write(name, name));
            move_on(a, b).await;
            ["edited", "deleted"].iter().for_each(|name| a.write(name, name));
            a.expect_held(&["deleted", "edited"]).await;
            a.write("emptied", "");
            a.remove("removed");
            a.restart().await;
            sync_all(&[a, b]).await;
            assert_eq!(b.contents(), ["", "finished"]);
            assert_eq!(a.contents(), ["", "deleted", "edited"]);

            a.settle_held(answer, &["deleted", "edited"]).await;
            b.sync().await;
            assert_eq!([a.contents(), b.contents()], [left; 2]);
        });
    }
}

#[test]
fn undoing_ones_own_work_asks_only_if_the_file_was_copied_with_its_time() {
    with_two(async |a, b| {
        move_on(a, a).await;
        copy_back(a);
        a.settle_held(Answer::Undo, &["deleted", "edited"]).await;
        ["edited", "deleted"].iter().for_each(|name| a.write(name, name));
        a.expect_held(&[]).await;

        a.rename("edited", "edited~");
        a.write("edited", "botched");
        a.sync().await;
        a.rename("edited~", "edited");
        a.expect_held(&[]).await;
        b.sync().await;
        assert_eq!(b.contents(), ["deleted", "edited"]);
    });
}

#[test]
fn a_colleagues_rename_is_not_undone_by_an_old_text_but_a_merged_edit_is() {
    with_two(async |a, b| {
        b.write("draft.txt", "1\n\n2\n\n3\n");
        sync_all(&[b, a]).await;
        a.write("draft.txt", "one\n\n2\n\n3\n");
        sync_all(&[a, b]).await;
        b.rename("draft.txt", "story.txt");
        sync_all(&[b, a]).await;
        a.write("story.txt", "1\n\n2\n\n3\n");
        a.expect_held(&[]).await;

        b.sync().await;
        a.write("story.txt", "I\n\n2\n\n3\n");
        b.write("story.txt", "1\n\n2\n\nIII\n");
        sync_all(&[b, a]).await;
        a.write("story.txt", "I\n\n2\n\n3\n");
        a.expect_held(&["story.txt"]).await;
    });
}

#[test]
fn a_held_copy_stays_held_under_another_name() {
    with_two(async |a, b| {
        move_on(a, b).await;
        copy_back(a);
        a.expect_held(&["deleted", "edited"]).await;
        a.rename("deleted", "desk/one");
        a.rename("edited", "desk/other");
        a.restart().await;
        a.settle_held(Answer::Undo, &["desk/one", "desk/other", "edited"]).await;
        b.sync().await;
        assert_eq!([a.contents(), b.contents()], [["finished"]; 2]);
    });
}

#[test]
fn an_edit_of_a_held_copy_is_one_of_the_old_version() {
    with_two(async |a, b| {
        let names = ["moved.csv", "story.txt", "table.csv"];
        for text in ["1\n\n2\n\n3\n", "1\n\n2\n\nBen's\n"] {
            names.iter().for_each(|name| b.write(name, format!("{text}{name}")));
            sync_all(&[b, a]).await;
        }
        names.iter().for_each(|name| a.write(name, format!("1\n\n2\n\n3\n{name}")));
        a.expect_held(&names).await;
        names.iter().for_each(|name| a.write(name, format!("Ana's\n\n2\n\n3\n{name}")));
        a.rename("moved.csv", "new name.csv");
        a.scan().await.unwrap();
        a.restart().await;
        sync_all(&[a, b]).await;
        a.expect_held(&[]).await;
        let his = ["moved.csv", "table.csv"].map(|name| format!("1\n\n2\n\nBen's\n{name}"));
        let hers = ["moved.csv", "table.csv"].map(|name| format!("Ana's\n\n2\n\n3\n{name}"));
        let all = [&his[..], &hers, &["Ana's\n\n2\n\nBen's\nstory.txt".into()]].concat();
        assert_eq!([a.contents(), b.contents()], [all.clone(), all]);
    });
}

#[test]
fn what_a_restore_deletes_before_it_writes_joins_the_question() {
    let undone = &["finished", "newer", "same"][..];
    for (answer, left) in [(Answer::Undo, undone), (Answer::Confirm, &["edited", "same"])] {
        with_two(async |a, b| {
            a.write("same", "same");
            move_on(a, b).await;
            ["newer", "unwanted"].iter().for_each(|name| b.write(name, name));
            sync_all(&[b, a]).await;
            a.start(Watch::Nudges);
            for (names, pause) in [(&["unwanted"][..], 6), (&["edited", "newer", "same"], 1)] {
                names.iter().for_each(|name| a.remove(name));
                a.rescan();
                a.world.sleep(PATIENCE * pause).await;
            }
            b.sync().await;
            assert!(b.names().is_empty() && a.status().is_in_sync());

            ["../backup/edited", "../backup/same"].iter().for_each(|it| copy(&a.at(it), &a.at("")));
            let held = ["edited", "edited", "newer", "same", "same"];
            a.expect_held(&held).await;
            a.restart().await;
            a.settle_held(answer, &held).await;
            b.sync().await;
            assert_eq!([a.contents(), b.contents()], [left; 2]);
        });
    }
}

#[test]
fn a_hold_outlasts_the_history_and_undoing_it_keeps_the_last_copy() {
    with_two(async |a, b| {
        move_on(a, b).await;
        copy_back(a);
        a.expect_held(&["deleted", "edited"]).await;
        free_history(a, b).await;
        for number in [1, 2] {
            a.restart().await;
            a.settle_held(Answer::Undo, &["deleted", "edited"]).await;
            assert_eq!(a.contents(), ["finished"]);
            assert_eq!(a.read(&format!(".cranny-undone/{number}/edited")).unwrap(), "edited");
            assert_eq!(a.skipped(), [(".cranny-undone".into(), SkipReason::Undone)]);
            copy_back(a);
        }
        b.sync().await;
        assert_eq!(b.contents(), ["finished"]);
    });
}

#[test]
fn what_a_moved_folder_lacks_is_held_and_later_deletions_are_not() {
    with_two(async |a, b| {
        ["left-out", "late", "removed"].iter().for_each(|name| a.write(name, name));
        fs::create_dir(a.at("empty")).unwrap();
        sync_all(&[a, b]).await;
        // File times advance in ticks.
        std::thread::sleep(Duration::from_millis(30));
        let [folder, old] = ["folder", "old"].map(|name| a.place.path().join(name));
        fs::rename(&folder, &old).unwrap();
        copy(&old, &folder);
        ["left-out", "late", "empty"].iter().for_each(|name| a.remove(name));
        a.expect_held(&["empty", "late", "left-out"]).await;

        copy(&old.join("late"), &folder);
        a.remove("removed");
        a.restart().await;
        a.expect_held(&["empty", "left-out"]).await;
        a.remove("late");
        a.settle_held(Answer::Undo, &["empty", "left-out"]).await;
        b.sync().await;
        assert_eq!([a.names(), b.names()], [["empty/", "left-out"]; 2]);
    });
}
