//! Following part of a space, evicting, and the brake on mass deletion.

use super::*;
use crate::{Error, Evicted};

#[test]
fn only_what_is_followed_is_fetched() {
    with_two(async |a, _| {
        let part = a.invite(Role::Writer, Selection::only([path("desk")])).await;
        ["desk/a", "desk2/b", "archive/c"].iter().for_each(|name| a.write(name, name));
        sync_all(&[a, &part]).await;
        assert_eq!(part.names(), ["desk/a"]);

        part.follow(Some(&path("archive"))).await.unwrap();
        part.write("desk/a", "unsaved");
        let evicted = part.unfollow(Some(&path("desk"))).await.unwrap();
        assert_eq!(evicted, Evicted { removed: 1, kept: vec![] });
        sync_all(&[a, &part]).await;
        assert_eq!(part.names(), ["archive/c"]);
        assert_eq!(a.contents(), ["archive/c", "desk2/b", "unsaved"]);
    });
}

#[test]
fn a_fetched_file_stays_in_step_until_evicted() {
    with_two(async |a, _| {
        let mut names = a.invite(Role::Writer, Selection::names_only()).await;
        a.write("archive/one", "1");
        a.write("archive/two", "2");
        sync_all(&[a, &names]).await;
        assert_eq!(names.get(&path("nothing")).await, Err(Error::NotFound(path("nothing"))));
        assert_eq!(names.get(&path("archive/one")).await, Ok(1));

        names.restart().await;
        a.write("archive/one", "11");
        sync_all(&[a, &names]).await;
        a.rename("archive/one", "moved");
        sync_all(&[a, &names]).await;
        assert_eq!(names.tree(), [("moved".into(), "11".into())].into());

        names.evict(&path("moved")).await.unwrap();
        sync_all(&[&names, a]).await;
        assert_eq!((names.names().len(), a.names().len()), (0, 2));
    });
}

#[test]
fn writing_over_a_document_that_was_never_fetched_keeps_both() {
    with_two(async |a, _| {
        let names = a.invite(Role::Writer, Selection::names_only()).await;
        a.write("desk/notes", "theirs");
        sync_all(&[a, &names]).await;
        names.write("desk/notes", "mine");
        sync_all(&[&names, a]).await;
        assert_eq!(a.contents(), ["mine", "theirs"]);
        assert_eq!(names.tree(), a.tree());
    });
}

#[test]
fn nothing_unsaved_is_evicted() {
    with_two(async |a, _| {
        a.write("notes", "1");
        a.sync().await;
        a.write("notes", "2");
        a.machine.set_online(false);
        assert!(a.evict(&path("notes")).await.unwrap_err().is_transient());
        assert_eq!(a.read("notes").unwrap(), "2");
    });
}

#[test]
fn twenty_deletions_go_and_more_are_held() {
    with_two(async |a, b| {
        let fill = |folder, count| (0..count).for_each(|n| a.write(&format!("{folder}/{n}"), "x"));
        fill("few", 20);
        fill("many", 21);
        sync_all(&[a, b]).await;
        a.remove("few");
        sync_all(&[a, b]).await;
        assert_eq!(b.names().len(), 21);

        a.world.sleep(PATIENCE).await;
        a.remove("many");
        a.write("new", "still syncs");
        sync_all(&[a, b]).await;
        assert_eq!((b.names().len(), a.status().held_deletions), (22, 21));
        a.restart().await;
        assert_eq!(a.scan().await.unwrap().held_deletions, 21);

        assert_eq!(a.undo_deletions().await, Ok(21));
        assert_eq!(a.tree(), b.tree());
        assert!(a.status().is_in_sync());

        a.remove("many");
        a.sync().await;
        assert_eq!(a.confirm_deletions().await, Ok(21));
        b.sync().await;
        assert_eq!(b.names(), ["new"]);
    });
}

#[test]
fn a_slow_mass_deletion_is_held_too() {
    with_two(async |a, b| {
        (0..60).for_each(|number| a.write(&number.to_string(), "x"));
        sync_all(&[a, b]).await;
        a.start(Watch::Nudges);
        for number in 0..60 {
            a.remove(&number.to_string());
            a.touch(&path(&number.to_string()));
            a.world.sleep(Duration::from_millis(300)).await;
        }
        a.world.sleep(PATIENCE).await;
        b.sync().await;
        assert!(b.names().len() >= 40);
        assert_eq!(a.status().held_deletions, b.names().len() as u64);
    });
}

#[test]
fn held_deletions_end_when_the_files_come_back() {
    with_two(async |a, b| {
        (0..30).for_each(|number| a.write(&format!("many/{number}"), "x"));
        sync_all(&[a, b]).await;
        fs::rename(a.at("many"), a.at("../trash")).unwrap();
        assert_eq!(a.sync().await.held_deletions, 30);
        fs::rename(a.at("../trash"), a.at("many")).unwrap();
        assert!(a.sync().await.is_in_sync());
        assert_eq!(a.versions(), 30);
    });
}

#[test]
fn a_sync_of_one_folder_looks_only_there_and_obeys_new_ignore_rules() {
    with_two(async |a, _| {
        a.sync().await;
        a.write("desk/story", "1");
        a.write("elsewhere", "2");
        a.sync_within(Some(&path("desk"))).await.unwrap();
        assert_eq!(a.versions(), 1);
        a.write("desk/sources", "3");
        a.write(".crannyignore", "sources");
        a.sync_within(Some(&path("desk"))).await.unwrap();
        assert!(a.space().entry(&path("desk/sources")).unwrap().is_none());
    });
}

#[test]
fn choices_follow_a_renamed_folder() {
    with_two(async |a, laptop| {
        let stringer = a.invite(Role::Writer, Selection::only([path("city/desk")])).await;
        let files = ["sources/names", "sources/open/a", "city/desk/draft", "city/desk/film/b", "c"];
        files.iter().for_each(|name| a.write(name, name));
        sync_all(&[a, laptop, &stringer]).await;
        laptop.evict(&path("sources")).await.unwrap();
        laptop.follow(Some(&path("sources/open"))).await.unwrap();
        stringer.evict(&path("city/desk/film")).await.unwrap();

        a.rename("sources", "interim");
        a.sync().await;
        a.rename("interim", "old/sources-2027");
        a.rename("city", "town");
        a.write("old/sources-2027/added", "secret");
        let mut meter = laptop.meter();
        sync_all(&[a, laptop, &stringer]).await;
        assert_eq!(meter(), (0, 0));
        a.write("town/desk/later", "later");
        sync_all(&[a, laptop, &stringer]).await;
        assert_eq!(stringer.names(), ["town/desk/draft", "town/desk/later"]);
        assert_eq!(laptop.names()[..2], ["c", "old/sources-2027/open/a"]);

        laptop.follow(Some(&path("old/sources-2027"))).await.unwrap();
        stringer.rename("town/desk", "mine");
        stringer.sync().await;
        a.write("mine/last", "last");
        sync_all(&[a, laptop, &stringer]).await;
        assert_eq!(laptop.tree(), a.tree());
        assert_eq!(stringer.read("mine/last").unwrap(), "last");
    });
}

#[test]
fn moving_one_file_changes_no_choice() {
    with_two(async |a, laptop| {
        let stringer = a.invite(Role::Writer, Selection::only([path("desk")])).await;
        ["desk/a", "desk/b", "sources/c", "sources/d", "pub/e"]
            .iter()
            .for_each(|it| a.write(it, it));
        sync_all(&[a, laptop, &stringer]).await;
        laptop.evict(&path("sources")).await.unwrap();
        a.rename("desk/a", "sources/a");
        a.rename("sources/c", "pub/c");
        sync_all(&[a, laptop, &stringer]).await;
        assert_eq!(laptop.names(), ["desk/b", "pub/c", "pub/e"]);
        assert_eq!(stringer.names(), ["desk/b"]);
    });
}

#[test]
fn a_fetched_file_is_not_replaced_by_one_that_takes_its_path() {
    with_two(async |a, _| {
        let names = a.invite(Role::Writer, Selection::names_only()).await;
        a.write("current/notes", "fetched");
        a.write("next/notes", "secret");
        sync_all(&[a, &names]).await;
        names.get(&path("current/notes")).await.unwrap();
        a.rename("current", "published");
        a.rename("next", "current");
        sync_all(&[a, &names]).await;
        assert_eq!(names.tree(), [("published/notes".into(), "fetched".into())].into());
    });
}

/// Saves 30 documents, half of them photographs, and returns their names.
async fn save_documents(a: &Desk, b: &Desk) -> Vec<String> {
    let names: Vec<_> = (0..30).map(|at| format!("{at}.{}", ["txt", "jpg"][at % 2])).collect();
    for (at, name) in names.iter().enumerate() {
        let photograph = [&b"\xff\xd8\xff"[..], &noise(at as u8, 3000)].concat();
        a.write(name, [name.repeat(500).into_bytes(), photograph][at % 2].clone());
    }
    sync_all(&[a, b]).await;
    names
}

#[test]
fn turning_many_files_into_noise_or_nothing_is_held() {
    for size in [3003, 0] {
        with_two(async |a, b| {
            let (names, before) = (save_documents(a, b).await, a.tree());
            names.iter().for_each(|name| a.write(name, noise(99, size)));
            assert_eq!(a.sync().await.held_overwrites(), 30);
            a.restart().await;
            assert_eq!(a.scan().await.unwrap().held_overwrites(), 30);
            sync_all(&[a, b]).await;
            assert_eq!(b.tree(), before);

            assert_eq!(a.undo_overwrites().await, Ok(30));
            assert!(a.tree() == before && a.status().is_in_sync());
            names.iter().for_each(|name| a.write(name, noise(98, size)));
            a.sync().await;
            assert_eq!(a.confirm_overwrites().await, Ok(30));
            b.sync().await;
            assert!(b.tree() == a.tree() && b.tree() != before);
        });
    }
}

#[test]
fn encrypting_and_renaming_many_files_deletes_none_elsewhere() {
    with_two(async |a, b| {
        let (names, before) = (save_documents(a, b).await, a.tree());
        for name in &names {
            a.write(name, noise(99, 3000));
            a.rename(name, &format!("{name}.locked"));
        }
        sync_all(&[a, b]).await;
        assert_eq!(a.status().held_deletions, 30);
        assert!(before.iter().all(|(name, content)| b.read(name).as_ref() == Some(content)));
    });
}

#[test]
fn many_ordinary_edits_meet_no_brake() {
    with_two(async |a, b| {
        for seed in [1, 2] {
            for at in 0..30 {
                a.write(&format!("{at}.txt"), format!("edition {seed}. ").repeat(99));
                a.write(&format!("{at}.gpg"), noise(seed, 3000));
            }
            sync_all(&[a, b]).await;
            assert_eq!(a.tree(), b.tree());
        }
    });
}
