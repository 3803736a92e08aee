//! Two files that came from one document.

use std::os::unix::fs::PermissionsExt;

use super::*;

/// Makes `a` and `b` clash on `story`, so that `a` keeps the name. Gives the copy's name.
pub(super) async fn clash(a: &Desk, b: &Desk) -> String {
    a.write("story", "\0first");
    sync_all(&[a, b]).await;
    for text in ["\0a's draft", "\0a's"] {
        a.write("story", text);
        a.sync().await;
    }
    b.write("story", "\0b's");
    sync_all(&[b, a]).await;
    a.status().conflicts[0].path.to_string()
}

/// Syncs, and checks that every folder is then as `a`'s user left it.
pub(super) async fn expect_kept(a: &Desk, b: &Desk) {
    let left = a.tree();
    sync_all(&[a, b]).await;
    assert_eq!([a.tree(), b.tree()], [left.clone(), left]);
}

/// Seed 1804 of the random test, before it drew other work.
#[test]
fn a_file_that_is_moved_onto_its_edited_copy_outlasts_a_new_one_under_its_name() {
    with_two(async |a, b| {
        let copy = clash(a, b).await;
        a.write(&copy, "\0edited");
        sync_all(&[a, b]).await;
        // The move was seen as an edit of the copy, which made the two equal for a moment.
        a.write(&copy, "\0a's");
        a.sync().await;
        a.write("story", "\0new");
        b.sync().await;
        expect_kept(a, b).await;
        assert_eq!(b.contents(), ["\0a's", "\0new"]);
    });
}

/// Seed 2052 of the random test, before it drew other work.
#[test]
fn overwriting_a_file_that_was_renamed_while_it_lost_its_name_spares_the_copy() {
    with_two(async |a, b| {
        a.write("story", "\0first");
        sync_all(&[a, b]).await;
        for text in ["\0a's draft", "\0a's"] {
            a.write("story", text);
            a.sync().await;
        }
        b.write("story", "\0b's");
        let machine = b.machine.id();
        let fetches = b.world.rule(Action::Hold, move |sent| {
            sent.from == machine
                && sent.traffic == Traffic::Content
                && sent.verb == cranny_sim::Verb::Get
        });
        b.start(Watch::Nudges);
        b.until("the fetch", || !fetches.caught().is_empty()).await;
        b.rename("story", "kept");
        fetches.release();
        b.world.sleep(Duration::from_millis(600)).await;
        b.write("kept", "\0overwritten");
        let left = b.contents();
        b.rescan();
        b.world.sleep(PATIENCE).await;
        sync_all(&[a, b]).await;
        assert!(left.iter().all(|text| a.contents().contains(text)), "{left:?}: {:?}", a.tree());
        assert_eq!(a.tree(), b.tree());
    });
}

/// Seeds 30015 and 30581 of the random test.
#[test]
fn a_copy_that_is_moved_as_it_wins_the_name_does_not_also_come_back_there() {
    for is_overwritten in [true, false] {
        with_two(async |a, b| {
            let copy = clash(a, b).await;
            a.remove("story");
            a.sync().await;
            b.rename(&copy, "kept");
            b.start(Watch::Nudges);
            for _ in 0..100 {
                b.world.sleep(Duration::from_millis(20)).await;
                let shown = b.contents().into_iter().filter(|text| text == "\0b's").count();
                assert_eq!(shown, 1, "{:?}", b.tree());
            }
            if is_overwritten {
                b.write("story", "\0new");
            }
            expect_kept(b, a).await;
        });
    }
}

/// Seed 21165 of the random test.
#[test]
fn a_file_that_loses_its_name_as_it_is_saved_is_never_under_both() {
    for wait_ms in (0..400).step_by(20) {
        with_two(async |a, b| {
            b.start(Watch::Nudges);
            b.world.sleep(Duration::from_secs(5)).await;
            b.machine.set_online(false);
            for text in ["\0a's draft", "\0a's"] {
                a.write("story", text);
                a.sync().await;
            }
            b.write("story", "\0b's");
            b.machine.set_online(true);
            b.world.sleep(Duration::from_millis(wait_ms)).await;
            b.rescan();
            // The first of her two manifests may be read a round trip before the second.
            let mut was_draft_latest = false;
            while b.contents() != ["\0a's", "\0b's"] {
                let hers =
                    b.space().revisions().filter(|it| it.as_ref().unwrap().author == a.0.device);
                was_draft_latest |= hers.count() == 1;
                if !was_draft_latest || b.contents() != ["\0a's draft", "\0b's"] {
                    assert_eq!(b.contents(), ["\0b's"], "after {wait_ms} ms");
                }
                b.world.sleep(Duration::from_millis(5)).await;
            }
        });
    }
}

#[test]
fn a_copy_that_is_renamed_or_edited_is_a_document_of_its_own_with_its_history() {
    for is_renamed in [true, false] {
        with_two(async |a, b| {
            let (copy, doc) = (clash(a, b).await, a.doc("story"));
            let name = if is_renamed { "notes" } else { &copy };
            match is_renamed {
                true => a.rename(&copy, name),
                false => a.write(name, "\0edited"),
            }
            expect_kept(a, b).await;
            assert_eq!((b.doc("story"), a.doc(name)), (doc, b.doc(name)));
            assert_ne!(b.doc(name), doc);
            let history = b.history(&path(name), false).await.unwrap();
            assert_eq!(history.len(), 3, "its own version, the copy's and the first");
            a.write("story", "\0first");
            expect_kept(a, b).await;
            assert!(a.status().conflicts.is_empty() && b.status().conflicts.is_empty());
        });
    }
}

#[test]
fn an_edited_copy_that_is_moved_over_the_original_continues_it() {
    with_two(async |a, b| {
        let (copy, doc) = (clash(a, b).await, a.doc("story"));
        a.write(&copy, "\0both");
        sync_all(&[a, b]).await;
        a.rename(&copy, "story");
        expect_kept(a, b).await;
        assert_eq!(b.doc("story"), doc);
    });
}

/// Settles a clash as earlier releases did: the copy goes on as a version of the same document.
pub(super) async fn pair_of_an_earlier_release(a: &Desk, b: &Desk) {
    let copy = a.space().entry(&path(&clash(a, b).await)).unwrap().unwrap();
    let (attributes, source) = (copy.file.unwrap().attributes, b"\0b's".to_vec().into());
    let source: std::sync::Arc<Vec<u8>> = source;
    let target = cranny_engine::Target::File { path: path("notes"), attributes, source };
    let old = a.invite(Role::Writer, Selection::names_only()).await;
    let change = cranny_engine::Change { base: vec![copy.version], target };
    old.space().save(vec![change], |_| Default::default()).await.unwrap();
    sync_all(&[a, b]).await;
    assert_eq!(a.doc("story"), a.doc("notes"));
}

#[test]
fn a_pair_from_an_earlier_release_is_never_merged_and_parts_when_it_is_edited() {
    with_two(async |a, b| {
        pair_of_an_earlier_release(a, b).await;
        a.write("story", "\0first");
        expect_kept(a, b).await;
        b.write("notes", "\0first");
        expect_kept(b, a).await;
        assert_ne!(a.doc("story"), a.doc("notes"));
        assert!(a.status().conflicts.is_empty() && b.status().conflicts.is_empty());
    });
}

#[test]
fn each_side_of_two_renames_is_a_document_of_its_own() {
    with_two(async |a, b| {
        a.write("plan", "\0old");
        sync_all(&[a, b]).await;
        a.rename("plan", "left");
        b.rename("plan", "right");
        sync_all(&[a, b]).await;
        assert_ne!(a.doc("left"), a.doc("right"));
        for name in ["left", "right"] {
            assert_eq!(a.doc(name), b.doc(name));
            assert!(a.history(&path(name), false).await.unwrap().len() >= 2);
        }
        b.write("right", "\0new");
        b.rename("right", "plan");
        expect_kept(b, a).await;
    });
}

#[test]
fn an_edit_that_meets_an_edit_and_a_rename_is_listed_until_it_is_settled() {
    with_two(async |a, b| {
        a.write("draft", "\0first");
        sync_all(&[a, b]).await;
        a.write("draft", "\0a's");
        a.rename("draft", "final");
        b.write("draft", "\0b's");
        sync_all(&[a, b]).await;
        b.write("draft", "\0b's again");
        b.restart().await;
        let kind = crate::ConflictKind::PartedFrom(path("final"));
        assert_eq!(b.sync().await.conflicts, [crate::Conflict { path: path("draft"), kind }]);
        b.rename("draft", "aside");
        expect_kept(b, a).await;
        b.write("draft", "\0another");
        b.sync().await;
        b.restart().await;
        assert!(b.sync().await.conflicts.is_empty());
    });
}

#[test]
fn a_rename_against_a_deletion_keeps_its_history_and_is_flagged() {
    with_two(async |a, b| {
        a.write("story", "text");
        sync_all(&[a, b]).await;
        let doc = a.doc("story");
        a.remove("story");
        a.sync().await;
        b.rename("story", "final");
        sync_all(&[b, a]).await;
        assert_eq!((a.doc("final"), b.status().conflicts.len()), (doc, 1));
    });
}

#[test]
fn a_change_of_permissions_outlasts_a_colleagues_touch() {
    with_two(async |a, b| {
        a.write("sources", "names");
        sync_all(&[a, b]).await;
        for _ in 0..2 {
            std::thread::sleep(Duration::from_millis(15));
            b.write("sources", "names");
            b.sync().await;
        }
        fs::set_permissions(a.at("sources"), fs::Permissions::from_mode(0o600)).unwrap();
        sync_all(&[a, b]).await;
        let mode = |desk: &Desk| fs::metadata(desk.at("sources")).unwrap().permissions().mode();
        assert_eq!([mode(a) & 0o777, mode(b) & 0o777], [0o600; 2]);
    });
}
