//! Concurrent changes to one document.

use super::*;

/// Ten lines, some of them replaced.
fn text(changes: &[(usize, &str)]) -> String {
    let line = |number| changes.iter().find(|(at, _)| *at == number).map(|(_, line)| *line);
    (0..10).map(|number| format!("{number} {}\n", line(number).unwrap_or("line"))).collect()
}

/// Saves each device's changes before it hears of the others'.
async fn save_at_once(desks: &[&Desk]) {
    futures::future::join_all(desks.iter().map(|desk| desk.sync())).await;
}

#[test]
fn edits_to_different_lines_merge() {
    with_two(async |a, b| {
        let c = a.invite(Role::Writer, Selection::all()).await;
        let onlooker = a.invite(Role::Writer, Selection::all()).await;
        let all = [&*a, b, &c, &onlooker];
        a.write("story.md", text(&[]));
        sync_all(&all).await;
        let changes = [(1, "a"), (4, "b"), (8, "c")];
        all.iter().zip(changes).for_each(|(desk, change)| desk.write("story.md", text(&[change])));
        for _ in 0..4 {
            save_at_once(&all).await;
        }
        for desk in all {
            assert_eq!(desk.tree(), [("story.md".into(), text(&changes))].into());
        }
        let mut history = a.space().history(a.doc("story.md")).unwrap().into_iter();
        assert!(history.all(|version| version.author != onlooker.space().device()));
    });
}

#[test]
fn an_edit_on_top_of_one_of_two_equal_merges_is_no_conflict() {
    with_two(async |a, b| {
        a.write("story.md", text(&[]));
        sync_all(&[a, b]).await;
        a.write("story.md", text(&[(1, "a")]));
        b.write("story.md", text(&[(8, "b")]));
        save_at_once(&[a, b]).await;
        save_at_once(&[a, b]).await;
        let last = text(&[(1, "again"), (8, "again")]);
        a.write("story.md", &last);
        sync_all(&[a, b]).await;
        assert_eq!(b.tree(), [("story.md".into(), last)].into());
    });
}

#[test]
fn overlapping_binary_and_git_files_are_not_merged() {
    with_two(async |a, b| {
        let files = [("same-line", 1, ""), ("binary", 8, "\0"), (".git/config", 8, "")];
        files.iter().for_each(|(name, _, start)| a.write(name, format!("{start}{}", text(&[]))));
        sync_all(&[a, b]).await;
        for (name, line, start) in files {
            a.write(name, format!("{start}{}", text(&[(1, "a")])));
            b.write(name, format!("{start}{}", text(&[(line, "b")])));
        }
        sync_all(&[a, b]).await;
        assert_eq!(a.tree(), b.tree());
        assert_eq!((a.tree().len(), a.status().conflicts.len()), (6, 3));
    });
}

#[test]
fn an_edit_follows_a_concurrent_rename() {
    for renamer_first in [true, false] {
        with_two(async |a, b| {
            a.write("old.bin", noise(1, 5000));
            sync_all(&[a, b]).await;
            a.rename("old.bin", "new.bin");
            b.write("old.bin", "\0edited");
            sync_all(&if renamer_first { [&*a, b] } else { [&*b, a] }).await;
            assert_eq!(a.tree(), [("new.bin".into(), "\0edited".into())].into());
            assert_eq!(b.tree(), a.tree());
        });
    }
}

#[test]
fn a_deleted_file_does_not_flash_back_as_a_conflict_copy() {
    with_two(async |a, b| {
        a.write("plan", "deleted");
        a.sync().await;
        b.write("plan/part", "kept");
        b.sync().await;
        a.remove("plan");
        let mut events = a.subscribe();
        a.sync().await;
        assert_eq!(a.contents(), ["kept"]);
        let mut events = std::iter::from_fn(|| events.try_recv().ok());
        assert!(!events.any(|event| matches!(event, crate::Event::Conflict(_))));
    });
}

#[test]
fn two_different_renames_keep_both_names() {
    with_two(async |a, b| {
        a.write("old", "1");
        sync_all(&[a, b]).await;
        a.rename("old", "left");
        b.rename("old", "right");
        save_at_once(&[a, b]).await;
        sync_all(&[a, b]).await;
        assert_eq!(a.names(), ["left", "right"]);
        assert_eq!(b.tree(), a.tree());
    });
}

#[test]
fn a_conflict_copy_that_the_user_renamed_stays_apart() {
    with_two(async |a, b| {
        a.write("story", text(&[]));
        sync_all(&[a, b]).await;
        a.write("story", text(&[(1, "a")]));
        b.write("story", text(&[(1, "b")]));
        sync_all(&[a, b]).await;
        a.rename(a.status().conflicts[0].path.as_str(), "other");
        a.write("story", text(&[(8, "later")]));
        let expected = a.tree();
        sync_all(&[a, b]).await;
        assert_eq!(b.tree(), expected);
        assert!(b.status().conflicts.is_empty());
    });
}
