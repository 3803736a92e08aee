//! History, restoring, a lost device's exposure, and travel.

use super::*;

#[test]
fn a_deleted_file_with_holes_is_restored_whole() {
    with_two(async |a, b| {
        let bytes =
            [noise(1, 700_001), vec![0; 3 << 20], noise(2, 5 << 20), vec![0; 600_000]].concat();
        a.write("image", &bytes);
        a.sync().await;
        a.remove("image");
        a.sync().await;
        a.restore(&path("image"), None).await.unwrap();
        sync_all(&[a, b]).await;
        assert!(fs::read(b.at("image")).unwrap() == bytes);
    });
}
use crate::{Cleared, Error, Fate, Rewind, Suspects};

/// The present second, with a gap on either side.
pub(super) async fn moment(desk: &Desk) -> u64 {
    desk.world.sleep(Duration::from_secs(5)).await;
    let now = desk.space().runtime().wall().as_secs();
    desk.world.sleep(Duration::from_secs(5)).await;
    now
}

#[test]
fn an_earlier_version_comes_back_and_unsaved_work_enters_history() {
    with_two(async |a, b| {
        a.write("draft", "first");
        a.sync().await;
        a.rename("draft", "story");
        a.sync().await;
        a.write("story", "unsaved");
        let history = a.history(&path("story"), false).await.unwrap();
        assert_eq!(history[1].path, Some(path("draft")));
        assert!(matches!(a.restore(&path("story"), Some("zz")).await, Err(Error::Invalid(_))));

        let first = history[1].version.id.to_string();
        a.restore(&path("story"), Some(&first[..8])).await.unwrap();
        b.sync().await;
        assert_eq!([a.contents(), b.contents()], [["first"], ["first"]]);
        let history = b.history(&path("story"), false).await.unwrap();
        assert_eq!(b.space().read(history[1].version).await.unwrap(), b"unsaved");
    });
}

#[test]
fn a_deleted_file_comes_back_even_where_it_is_not_followed() {
    with_two(async |a, _| {
        let names = a.invite(Role::Writer, Selection::names_only()).await;
        a.write("story", "last");
        a.sync().await;
        let doc = a.doc("story");
        a.remove("story");
        a.sync().await;
        names.restore(&path("story"), None).await.unwrap();
        a.sync().await;
        assert_eq!([a.contents(), names.contents()], [["last"], ["last"]]);
        assert_eq!(a.doc("story"), doc);
    });
}

#[test]
fn a_folder_returns_to_a_moment() {
    with_two(async |a, b| {
        let names =
            ["desk/edited", "desk/moved", "desk/deleted", "desk/replaced", "desk/same", "other"];
        names.iter().for_each(|name| a.write(name, name));
        sync_all(&[a, b]).await;
        let (mut then, moment) = (a.tree(), moment(a).await);
        b.write("desk/edited", "later");
        b.rename("desk/moved", "elsewhere");
        b.remove("desk/deleted");
        b.remove("desk/replaced");
        b.sync().await;
        ["desk/replaced", "desk/newer", "other"].iter().for_each(|name| b.write(name, "later"));
        b.sync().await;

        let rewind = Rewind { scope: Some(path("desk")), moment, remove_newer: false };
        assert_eq!(a.rewind(rewind.clone()).await.unwrap().restored.len(), 4);
        then.extend([("other".into(), "later".into()), ("desk/newer".into(), "later".into())]);
        then.insert("elsewhere".into(), "desk/moved".into());
        assert_eq!(a.tree(), then);

        let done = a.rewind(Rewind { remove_newer: true, ..rewind.clone() }).await.unwrap();
        assert_eq!((done.restored, done.removed), (vec![], vec![path("desk/newer")]));
        b.sync().await;
        assert_eq!(b.tree(), a.tree());
        assert!(a.rewind(Rewind { moment: 1, remove_newer: true, ..rewind }).await.is_err());
    });
}

#[test]
fn a_lost_device_is_assessed_and_its_changes_undone() {
    with_two(async |a, _| {
        let lost = a.invite(Role::Writer, Selection::only([path("desk")])).await;
        let names = ["edited", "moved", "deleted", "built-on", "contested"];
        names.iter().for_each(|name| a.write(&format!("desk/{name}"), format!("\0{name}")));
        a.write("archive/fetched", "1");
        a.write("archive/safe", "2");
        sync_all(&[a, &lost]).await;
        lost.get(&path("archive/fetched")).await.unwrap();
        lost.write("desk/honest", "3");
        sync_all(&[&lost, a]).await;
        let (mut expected, since) = (a.tree(), moment(a).await);

        lost.machine.set_wall_offset(-86_400);
        for name in ["edited", "built-on", "contested", "planted"] {
            lost.write(&format!("desk/{name}"), "\0forged");
        }
        lost.rename("desk/moved", "desk/hidden");
        lost.remove("desk/deleted");
        lost.sync().await;
        for name in ["desk/contested", "desk/built-on"] {
            a.write(name, "\0ours");
            expected.insert(name.into(), "\0ours".into());
            a.sync().await;
        }

        let suspects = Suspects { device: lost.space().device(), since, trust_its_clock: false };
        let exposure = a.exposure(suspects.clone()).await.unwrap();
        assert_eq!(exposure.followed, [Some(path("archive/fetched")), Some(path("desk"))]);
        let held = exposure.could_hold.iter().map(|(held, _)| held.as_str());
        let copied = Vec::from_iter(held.filter_map(cranny_engine::without_conflict_mark));
        assert_eq!((exposure.could_hold.len(), copied), (9, vec!["desk/contested".to_owned()]));
        assert!(exposure.could_hold.iter().all(|(held, _)| *held != path("archive/safe")));
        let fates = |exposure: crate::Exposure, fate| {
            exposure.changed.iter().filter(|one| one.fate == fate).count()
        };
        assert_eq!(
            (fates(exposure.clone(), Fate::Standing), fates(exposure, Fate::BuiltOn)),
            (5, 1)
        );

        a.undo(suspects.clone()).await.unwrap();
        assert_eq!(a.tree(), expected);
        assert_eq!(fates(a.exposure(suspects.clone()).await.unwrap(), Fate::Undone), 5);
        let mut again = a.undo(suspects).await.unwrap();
        assert_eq!(std::mem::take(&mut again.left_alone).len(), 1);
        assert_eq!(again, crate::Restored::default());
    });
}

#[test]
fn undo_keeps_what_a_colleague_did_to_a_file_that_the_thief_edited() {
    let text = |first, last| format!("{first}\n\n2\n\n3\n\n{last}\n");
    for change in ["edit", "rename", "delete"] {
        with_two(async |a, lost| {
            a.write("story.txt", text("1", "4"));
            sync_all(&[a, lost]).await;
            let since = moment(a).await;
            match change {
                "edit" => a.write("story.txt", text("mended", "4")),
                "rename" => a.rename("story.txt", "final.txt"),
                _ => a.remove("story.txt"),
            }
            a.sync().await;
            let expected = a.tree();
            lost.write("story.txt", text("1", "forged"));
            sync_all(&[lost]).await;
            let device = lost.space().device();
            a.undo(Suspects { device, since, trust_its_clock: false }).await.unwrap();
            assert_eq!(a.tree(), expected, "{change}");
        });
    }
}

#[test]
fn undo_spares_what_a_colleague_may_have_seen_while_this_device_was_off() {
    with_two(async |a, lost| {
        let colleague = a.invite(Role::Writer, Selection::all()).await;
        lost.write("honest", "1");
        sync_all(&[lost, &colleague]).await;
        let since = moment(a).await;
        lost.write("planted", "2");
        lost.sync().await;
        let suspects = Suspects { device: lost.space().device(), since, trust_its_clock: false };
        let done = a.undo(suspects.clone()).await.unwrap();
        assert_eq!((a.names(), done.left_alone[0].fate), (vec!["honest".into()], Fate::InDoubt));
        a.undo_in_doubt(suspects).await.unwrap();
        assert!(a.names().is_empty());
    });
}

#[test]
fn undo_names_a_change_in_doubt_that_it_goes_back_to() {
    with_two(async |a, lost| {
        lost.write("story", "honest");
        lost.sync().await;
        let since = moment(a).await;
        lost.write("story", "forged");
        lost.sync().await;
        let suspects = Suspects { device: lost.space().device(), since, trust_its_clock: false };
        for _ in 0..2 {
            let done = a.undo(suspects.clone()).await.unwrap();
            let fates = Vec::from_iter(done.left_alone.iter().map(|one| one.fate));
            assert_eq!((a.contents(), fates), (vec!["honest".into()], vec![Fate::InDoubt]));
        }
    });
}

#[test]
fn undo_leaves_a_version_that_a_colleague_has_chosen_to_keep() {
    with_two(async |a, lost| {
        let since = moment(a).await;
        lost.write("story", "planted");
        sync_all(&[lost, a]).await;
        let version = a.history(&path("story"), false).await.unwrap()[0].version.id.to_string();
        a.restore(&path("story"), Some(&version)).await.unwrap();
        let suspects = Suspects { device: lost.space().device(), since, trust_its_clock: false };
        let done = a.undo(suspects).await.unwrap();
        assert_eq!(a.contents(), ["planted"]);
        assert_eq!(done.left_alone[0].fate, Fate::BuiltOn);
    });
}

#[test]
fn a_restore_brings_back_held_deletions_only_where_it_is_asked_to() {
    with_two(async |a, _| {
        (0..30).for_each(|number| a.write(&format!("desk/{number}"), "text"));
        a.sync().await;
        let (then, moment) = (a.tree(), moment(a).await);
        a.remove("desk");
        assert_eq!(a.restore(&path("desk/7"), None).await.unwrap().restored, [path("desk/7")]);
        assert_eq!(a.names(), ["desk/7"]);
        let rewind = Rewind { scope: Some(path("desk")), moment, remove_newer: false };
        assert_eq!(a.rewind(rewind).await.unwrap().restored.len(), 29);
        assert_eq!(a.tree(), then);
    });
}

#[test]
fn a_pair_from_an_earlier_release_goes_back_one_file_at_a_time() {
    with_two(async |a, b| {
        parting::pair_of_an_earlier_release(a, b).await;
        let (then, moment) = (a.tree(), moment(a).await);
        let history = a.history(&path("story"), false).await.unwrap();
        assert!(history.iter().all(|one| one.path == Some(path("story"))));
        a.remove("story");
        a.restore(&path("story"), None).await.unwrap();
        assert_eq!(a.tree(), then);
        ["story", "notes"].iter().for_each(|name| a.write(name, "\0later"));
        a.sync().await;
        a.rewind(Rewind { scope: Some(path("story")), moment, remove_newer: true }).await.unwrap();
        assert_eq!(a.contents(), ["\0a's", "\0later"]);
    });
}

#[test]
fn travel_saves_then_removes_everything_that_is_stored() {
    with_two(async |a, b| {
        a.write("desk/old", "1");
        fs::create_dir(a.at("empty")).unwrap();
        a.sync().await;
        a.write("desk/unsaved", "2");
        a.write("notes/story~", "an editor's backup");
        assert_eq!(a.clear_for_travel(|| Ok::<_, Error>(())).await.unwrap(), 2);
        let cleared = crate::clear_unchecked(&a.at("")).unwrap();
        assert_eq!(cleared, Cleared { removed: 0, left: vec!["notes/story~".into()] });
        assert_eq!(fs::read_dir(a.at("")).unwrap().count(), 1);
        assert!(matches!(a.folder.sync().await, Err(Error::Paused(_))));
        b.sync().await;
        assert_eq!(b.names(), ["desk/old", "desk/unsaved", "empty/"]);
    });
}

#[test]
fn travel_that_cannot_shut_the_space_fetches_the_files_again() {
    with_two(async |a, _| {
        a.write("desk/story", "1");
        a.clear_for_travel(|| Err(Error::Invalid("the disk is full".into()))).await.unwrap_err();
        a.sync().await;
        assert_eq!(a.contents(), ["1"]);
    });
}

#[test]
fn travel_removes_nothing_if_anything_is_not_stored() {
    with_two(async |a, _| {
        a.write("safe", "1");
        a.sync().await;
        a.write("lost", "2");
        a.sync_and_lose_content().await;
        assert!(
            a.clear_for_travel(|| Ok::<_, Error>(()))
                .await
                .unwrap_err()
                .to_string()
                .contains("\"lost\" is not safely stored")
        );
        assert_eq!(a.contents(), ["1", "2"]);
    });
}

#[test]
fn travel_verifies_every_file_of_more_than_one_batch() {
    with_two(async |a, _| {
        let files = crate::limits::ROUND_PATHS_MAX + 2;
        (0..files).for_each(|index| a.write(&format!("{}/{index}", index % 50), "words"));
        assert_eq!(a.verify_stored().await.unwrap(), files as u64);
    });
}

#[test]
fn a_long_history_follows_each_edit_conflict_and_compaction() {
    with_two(async |a, b| {
        let check = || {
            let mut history = a.space().history(a.doc("table")).unwrap();
            history.sort_by_key(|one| one.version);
            assert_eq!(history, Vec::from_iter(a.space().revisions().map(Result::unwrap)));
        };
        for turn in 0..40 {
            a.write("table", turn.to_string());
            a.sync().await;
            check();
        }
        b.sync().await;
        a.write("table", "Ana's");
        b.write("table", "Ben's");
        sync_all(&[a, b]).await;
        check();
        holds::free_history(a, b).await;
        check();
    });
}
