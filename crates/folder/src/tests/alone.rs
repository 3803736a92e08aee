//! Commands for one file of a large folder, in a run that has not surveyed it.

use super::*;

/// Runs a test once both have a large folder, and the second has just started.
fn with_large_folder(test: impl AsyncFnOnce(&mut Desk, &mut Desk)) {
    with_two(async |a, b| {
        (0..200).for_each(|number| a.write(&format!("many/{number}"), number.to_string()));
        a.write("d/note.txt", "1");
        sync_all(&[a, b]).await;
        b.start_again().await;
        test(a, b).await;
    });
}

impl Desk {
    async fn start_again(&mut self) {
        self.restart().await;
        self.space().refresh().await.unwrap();
    }

    fn has_surveyed(&self) -> bool {
        self.0.state.lock().loaded
    }
}

#[test]
fn one_file_is_evicted_fetched_and_restored_with_no_survey() {
    with_large_folder(async |a, b| {
        let note = path("d/note.txt");
        let first = a.space().entry(&note).unwrap().unwrap().version.id.to_string();
        b.write("many/0", "edited");
        a.write("d/note.txt", "2");
        a.sync().await;
        b.space().refresh().await.unwrap();
        assert_eq!(b.evict(&note).await.unwrap().removed, 1);
        assert_eq!((b.read("d/note.txt"), b.has_surveyed()), (None, false));
        b.start_again().await;
        b.get(&note).await.unwrap();
        assert_eq!(b.read("d/note.txt").unwrap(), "2");
        b.restore(&note, Some(&first)).await.unwrap();
        assert_eq!(b.read("d/note.txt").unwrap(), "1");
        assert!(!b.has_surveyed());
        assert_eq!(crate::count_unsaved(&b.at("")).unwrap(), Some(1));

        assert_eq!(b.sync().await.files, 201);
        sync_all(&[a, b]).await;
        assert_eq!((a.tree(), a.read("many/0").unwrap()), (b.tree(), "edited".into()));
        assert_eq!(a.space().history(a.doc("d/note.txt")).unwrap().len(), 3);
    });
}

#[test]
fn an_unsaved_edit_is_saved_before_its_file_is_evicted_or_restored() {
    for evicts in [true, false] {
        with_large_folder(async |a, b| {
            let note = path("d/note.txt");
            let first = a.space().entry(&note).unwrap().unwrap().version.id.to_string();
            b.write("d/note.txt", "edited");
            match evicts {
                true => drop(b.evict(&note).await.unwrap()),
                false => drop(b.restore(&note, Some(&first)).await.unwrap()),
            }
            a.sync().await;
            let history = a.space().history(a.doc("d/note.txt")).unwrap();
            assert!(history.iter().any(|it| it.file.is_some_and(|it| it.size == 6)));
        });
    }
}

#[test]
fn a_file_that_is_here_under_its_earlier_name_is_moved() {
    with_large_folder(async |a, b| {
        a.rename("d/note.txt", "d/new.txt");
        a.sync().await;
        b.start_again().await;
        b.get(&path("d/new.txt")).await.unwrap();
        assert_eq!((b.read("d/note.txt"), b.read("d/new.txt").unwrap()), (None, "1".into()));
    });
}

#[test]
fn a_new_rule_keeps_the_file_out() {
    with_large_folder(async |a, b| {
        a.write("d/secret", "1");
        a.sync().await;
        b.write("d/.crannyignore", "secret");
        b.start_again().await;
        assert!(b.get(&path("d/secret")).await.is_err());
        assert_eq!(b.read("d/secret"), None);
    });
}

#[test]
fn the_last_copy_of_a_lost_file_is_not_evicted() {
    with_large_folder(async |_, b| {
        b.write("only", noise(1, 100_000));
        b.sync_and_lose_content().await;
        b.start_again().await;
        let evicted = b.evict(&path("only")).await.unwrap();
        assert_eq!((evicted.removed, b.at("only").exists()), (0, true));
    });
}
