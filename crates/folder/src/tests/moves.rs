//! Files that take one another's places, and the links to them.

use cranny_engine::{LinkTerms, Showing};
use cranny_format::link::Link;

use super::*;

async fn share(desk: &Desk, name: &str) -> Link {
    let version = desk.space().entry(&path(name)).unwrap().unwrap().version;
    desk.space().share(version, LinkTerms::default()).await.unwrap()
}

/// What a link gives once this keeper has renewed it.
async fn open(desk: &Desk, link: &Link) -> Option<Vec<u8>> {
    desk.space().tend().await.unwrap();
    desk.world.sleep(PATIENCE).await;
    let (env, opened) = (desk.process.env(), Opened::default());
    cranny_engine::open_link(env.runtime, &*env.connector, link, &opened).await.ok()?;
    Some(opened.0.into_inner())
}

/// Saves files that hold their own names, and returns their documents by name.
async fn save_named(desk: &Desk, names: &[&str]) -> BTreeMap<String, DocId> {
    names.iter().for_each(|name| desk.write(name, name));
    desk.sync().await;
    names.iter().map(|name| (name.to_string(), desk.doc(name))).collect()
}

/// Each file's document, by the file's content.
fn docs(desk: &Desk) -> BTreeMap<String, DocId> {
    desk.tree().into_iter().map(|(name, content)| (content, desk.doc(&name))).collect()
}

#[test]
fn documents_follow_their_files_through_chains_and_swaps() {
    let shuffles: [&[(&str, &str)]; 4] = [
        &[("a", "published"), ("b", "a")],
        &[("a", "t"), ("b", "a"), ("t", "b")],
        &[("a", "t"), ("b", "a"), ("c", "b"), ("t", "c")],
        &[("c/x", "c/x.bak"), ("a/x", "c/x")],
    ];
    for (shuffle, pause_ms) in
        shuffles.into_iter().flat_map(|one| [0, 300, 650, 900].map(|ms| (one, ms)))
    {
        with_two(async |a, b| {
            let before = save_named(a, &["a/x", "a/y", "b/x", "b/z", "c/x"]).await;
            b.sync().await;
            a.start(Watch::Nudges);
            for (from, to) in shuffle {
                a.rename(from, to);
                [from, to].iter().for_each(|end| a.touch(&path(end)));
                a.world.sleep(Duration::from_millis(pause_ms)).await;
            }
            let expected = a.tree();
            sync_all(&[a, b]).await;
            assert_eq!((a.tree(), b.tree()), (expected.clone(), expected));
            assert_eq!(docs(b), before, "{shuffle:?} with pauses of {pause_ms} ms");
            assert!(a.status().is_in_sync() && a.status().files == 5);
        });
    }
}

#[test]
fn a_file_that_an_editor_saves_and_its_user_renames_never_leaves_a_colleagues_folder() {
    for (new, is_seen) in
        [("cut/final", true), ("done/final", true), ("cut/final", false), ("done/draft", false)]
    {
        with_two(async |a, b| {
            let doc = save_named(a, &["cut/draft", "cut/notes"]).await["cut/draft"];
            b.sync().await;
            a.write("../spare", "a longer draft\n".repeat(400_000));
            a.rename("../spare", "cut/draft");
            if is_seen {
                a.scan().await.unwrap();
            }
            a.rename("cut/draft", new);
            let uploads = a.hold_content();
            a.start(Watch::Nudges);
            a.world.sleep(Duration::from_secs(10)).await;
            b.sync().await;
            assert_eq!(b.names(), ["cut/draft", "cut/notes"], "{new}");
            uploads.release();
            sync_all(&[a, b]).await;
            assert!(a.tree() == b.tree() && b.read(new).is_some(), "{new}");
            assert_eq!(b.doc(new) == doc, is_seen, "{new}");
        });
    }
}

#[test]
fn large_files_swap_too() {
    with_two(async |a, _| {
        [1, 2].iter().for_each(|seed| a.write(&seed.to_string(), noise(*seed, 5 << 20)));
        a.sync().await;
        let (before, mut meter) = ([a.doc("1"), a.doc("2")], a.meter());
        [("1", "t"), ("2", "1"), ("t", "2")].iter().for_each(|(from, to)| a.rename(from, to));
        assert!(a.sync().await.is_in_sync());
        assert_eq!(([a.doc("2"), a.doc("1")], meter().0), (before, 0));
    });
}

#[test]
fn a_new_file_under_a_moved_files_name_is_a_new_document() {
    with_two(async |a, b| {
        let before = save_named(a, &["notes"]).await;
        a.rename("notes", "notes-2026");
        a.write("notes", "fresh");
        sync_all(&[a, b]).await;
        assert_eq!(b.doc("notes-2026"), before["notes"]);
        assert_eq!((b.contents(), b.versions()), (vec!["fresh".into(), "notes".into()], 3));
    });
}

#[test]
fn a_link_outlasts_an_editors_save_and_no_other_file_that_replaces_its_own() {
    for newcomer in ["synced", "../older", "editor's"] {
        with_two(async |a, _| {
            a.write("../older", "../older");
            std::thread::sleep(Duration::from_millis(20));
            let before = save_named(a, &["shared", "synced"]).await;
            let link = share(a, "shared").await;
            if newcomer == "editor's" {
                a.write(newcomer, "edited");
            }
            a.rename(newcomer, "shared");
            assert!(a.sync().await.is_in_sync());
            let present = a.space().history(before["shared"]).unwrap().remove(0);
            assert_eq!(present.path.is_some(), newcomer == "editor's", "{newcomer}");
            assert_eq!(open(a, &link).await, present.path.map(|_| b"shared".to_vec()));
            assert!(a.status().conflicts.is_empty());
        });
    }
}

/// What a link gives, if that is one part.
#[derive(Default)]
struct Opened(parking_lot::Mutex<Vec<u8>>);

impl cranny_engine::Sink for Opened {
    fn write_at(&self, _: u64, bytes: &[u8]) -> std::io::Result<()> {
        *self.0.lock() = bytes.to_vec();
        Ok(())
    }
}

#[test]
fn a_link_shows_an_edit_or_a_file_that_was_moved_over_it_only_once_that_is_shared() {
    for is_moved in [false, true] {
        with_two(async |a, _| {
            let (shared, private) = (noise(1, 1000), noise(2, 2000));
            a.write("shared", &shared);
            a.write("private", &private);
            a.sync().await;
            let doc = a.doc("shared");
            let link = share(a, "shared").await;
            a.remove("private");
            let longer = [&shared[..], &noise(3, 1000)].concat();
            a.write("editor's", if is_moved { &private[..1000] } else { &longer });
            a.rename("editor's", "shared");
            assert!(a.sync().await.is_in_sync());
            assert_eq!((a.names(), a.doc("shared")), (vec!["shared".into()], doc));
            assert_eq!(a.space().links()[0].showing, Showing::Earlier);
            assert_eq!(open(a, &link).await, Some(shared));
            assert_eq!(share(a, "shared").await, link);
            assert_eq!(
                open(a, &link).await.unwrap(),
                if is_moved { &private[..1000] } else { &longer }
            );
        });
    }
}

#[test]
fn a_link_shows_no_save_whose_author_knew_of_no_link() {
    for is_edit in [true, false] {
        with_two(async |a, b| {
            a.write("shared", noise(1, 1000));
            sync_all(&[a, b]).await;
            b.write("editor's", [noise(if is_edit { 1 } else { 2 }, 1000), noise(3, 9)].concat());
            b.rename("editor's", "shared");
            b.sync().await;
            let link = share(a, "shared").await;
            sync_all(&[a, b]).await;
            assert_eq!(open(a, &link).await, Some(noise(1, 1000)));
            assert_eq!([a, b].map(|it| it.space().links()[0].showing), [Showing::Earlier; 2]);
        });
    }
}

#[test]
fn an_older_file_from_another_disk_does_not_continue_the_one_that_it_replaces() {
    with_two(async |a, _| {
        let before = save_named(a, &["shared"]).await;
        a.write("copy", "private");
        let copy = fs::File::options().write(true).open(a.at("copy")).unwrap();
        copy.set_modified(std::time::SystemTime::now() - Duration::from_secs(3600)).unwrap();
        drop(copy);
        a.rename("copy", "shared");
        a.sync().await;
        assert_ne!(a.doc("shared"), before["shared"]);
    });
}

#[test]
fn a_restore_continues_a_document_only_with_its_own_past() {
    for is_kept in [true, false] {
        with_two(async |a, _| {
            let draft = save_named(a, &["report"]).await["report"];
            let first = a.space().history(draft).unwrap()[0].version.id.to_string();
            if is_kept {
                a.rename("report", "private")
            } else {
                a.remove("report")
            }
            a.sync().await;
            a.write("report", "redacted");
            a.sync().await;
            let shared = a.doc("report");
            let redacted = a.space().history(shared).unwrap()[0].version.id.to_string();
            for _ in 0..2 {
                a.restore(&path("report"), Some(&first)).await.unwrap();
                assert_eq!(a.tree()["report"], "report");
                assert_eq!(a.space().history(shared).unwrap()[0].path, None);
                a.restore(&path("report"), Some(&redacted)).await.unwrap();
                assert_eq!((a.doc("report"), a.names().len()), (shared, 1 + usize::from(is_kept)));
            }
        });
    }
}

#[test]
fn a_link_keeps_to_its_own_file_of_a_pair_from_an_earlier_release() {
    with_two(async |a, b| {
        a.write("story", "\0first");
        a.sync().await;
        let link = share(a, "story").await;
        parting::pair_of_an_earlier_release(a, b).await;
        for text in ["\0private", "\0more", "\0yet more"] {
            b.write("notes", text);
            b.sync().await;
        }
        for is_deleted in [false, true] {
            is_deleted.then(|| a.remove("story"));
            a.sync().await;
            assert_eq!(open(a, &link).await, (!is_deleted).then(|| b"\0first".to_vec()));
            assert_eq!(a.space().links()[0].path, Some(path("story")));
        }
    });
}

#[test]
fn both_ends_of_a_rename_are_surveyed_together() {
    let (mut touches, ms) = (crate::queue::Touches::default(), Duration::from_millis);
    ["from", "to", "other"].iter().for_each(|name| touches.add(path(name), ms(0)));
    touches.tie(path("from"), path("to"));
    ["from", "other"].iter().for_each(|name| touches.add(path(name), ms(100)));
    let due = std::collections::BTreeSet::from_iter(touches.take_due(ms(120)));
    assert_eq!(due, [path("from"), path("to")].into());
}

#[test]
fn a_vanished_file_leads_to_one_folder_however_deep_it_was() {
    with_two(async |a, b| {
        let deep = "d/".repeat(40);
        a.write(&format!("{deep}file"), "1");
        sync_all(&[a, b]).await;
        a.remove(&"d/".repeat(20));
        let tree = a.0.open_tree().unwrap();
        let nearest = tree.nearest_folder(&path(&format!("{deep}file")));
        assert_eq!(nearest.map(|folder| format!("{folder}/")), Some("d/".repeat(19)));
        sync_all(&[a, b]).await;
        assert_eq!(b.names(), ["d/".repeat(19)]);
    });
}
