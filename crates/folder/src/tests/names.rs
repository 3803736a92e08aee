//! Names that disks confuse, respell or cannot hold.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use cranny_platform::quirks::FOLDS;

use super::*;

/// Syncs `desk` as if its disk ignored case and accents.
async fn sync_folding(desk: &Desk) {
    FOLDS.set(true);
    desk.sync().await;
    desk.sync().await;
    FOLDS.set(false);
}

#[test]
fn a_change_of_case_reaches_a_disk_that_ignores_case() {
    with_two(async |a, b| {
        a.write("Desk/Notes.txt", "1");
        sync_all(&[a, b]).await;
        for (from, to) in [("Desk/Notes.txt", "Desk/notes.txt"), ("Desk", "desk")] {
            a.rename(from, to);
            a.sync().await;
            sync_folding(b).await;
            assert_eq!(b.tree(), a.tree());
        }
        b.rename("desk/notes.txt", "desk/NOTES.txt");
        sync_folding(b).await;
        a.sync().await;
        assert_eq!((a.names(), a.versions()), (vec!["desk/NOTES.txt".to_owned()], 4));
    });
}

#[test]
fn a_folder_that_holds_an_ignored_file_gets_its_new_case_too() {
    with_two(async |a, b| {
        ["Desk/notes", "Desk/old/plan"].iter().for_each(|name| a.write(name, name));
        sync_all(&[a, b]).await;
        b.write("Desk/Thumbs.db", "b's");
        a.rename("Desk", "desk");
        a.write("desk/notes", "edited");
        a.sync().await;
        sync_folding(b).await;
        assert_eq!(b.names(), ["desk/Thumbs.db", "desk/notes", "desk/old/plan"]);
        assert!(b.status().is_in_sync() && b.read("desk/notes") == a.read("desk/notes"));
        assert_eq!(b.versions(), 4);
    });
}

#[test]
fn names_that_a_disk_confuses_are_reported_and_both_kept() {
    for (one, other) in [("Notes", "notes"), ("caf\u{e9}", "cafe\u{301}"), ("A/x", "a/y")] {
        with_two(async |a, b| {
            a.write(one, "1");
            sync_all(&[a, b]).await;
            a.write(other, "2");
            a.sync().await;
            sync_folding(b).await;
            assert_eq!(b.skipped(), [(other.to_owned(), SkipReason::NameClash)]);
            assert_eq!(b.contents(), ["1"]);
            a.sync().await;
            assert_eq!((a.contents(), a.versions()), (vec!["1".into(), "2".into()], 2));

            b.sync().await;
            assert_eq!(b.tree(), a.tree(), "an exact disk holds both");
        });
    }
}

#[test]
fn a_respelled_name_stays_one_document() {
    with_two(async |a, b| {
        a.write("caf\u{e9}", "1");
        sync_all(&[a, b]).await;
        let doc = a.doc("caf\u{e9}");
        b.rename("caf\u{e9}", "cafe\u{301}");
        sync_folding(b).await;
        a.sync().await;
        assert_eq!((a.names().len(), a.doc("cafe\u{301}")), (1, doc));
    });
}

#[test]
fn the_longest_name_can_be_fetched_and_conflict() {
    with_two(async |a, b| {
        let name = "\u{8a9e}".repeat(85);
        a.write(&name, "base");
        sync_all(&[a, b]).await;
        a.write(&name, "a's");
        b.write(&name, "b's");
        sync_all(&[a, b]).await;
        assert_eq!(a.contents(), ["a's", "b's"]);
        assert_eq!(a.tree(), b.tree());
    });
}

#[test]
fn names_that_are_not_utf8_arrive_byte_for_byte() {
    with_two(async |a, b| {
        let at = |desk: &Desk, name: &[u8]| desk.at("").join(OsStr::from_bytes(name));
        let (first, second) = (b"caf\xe9/men\xfc", b"caf\xe9/men\xfb");
        fs::create_dir(at(a, b"caf\xe9")).unwrap();
        fs::write(at(a, first), "1").unwrap();
        sync_all(&[a, b]).await;
        fs::write(at(b, first), "2").unwrap();
        sync_all(&[b, a]).await;
        fs::rename(at(b, first), at(b, second)).unwrap();
        sync_all(&[b, a]).await;
        assert_eq!((fs::read(at(a, second)).unwrap(), a.contents().len()), (b"2".to_vec(), 1));
        assert!(a.status().is_in_sync() && a.versions() == 3);
    });
}
