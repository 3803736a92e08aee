//! Concurrent changes to one document.

use rand::RngExt;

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
fn overlapping_edits_and_all_that_is_not_prose_are_not_merged() {
    with_two(async |a, b| {
        let files = [
            ("same-line.txt", 1, ""),
            ("binary.txt", 8, "\0"),
            (".git/config", 8, ""),
            ("desk.toml", 8, ""),
            ("script.txt", 8, "#!"),
        ];
        files.iter().for_each(|(name, _, start)| a.write(name, format!("{start}{}", text(&[]))));
        sync_all(&[a, b]).await;
        for (name, line, start) in files {
            a.write(name, format!("{start}{}", text(&[(1, "a")])));
            b.write(name, format!("{start}{}", text(&[(line, "b")])));
        }
        sync_all(&[a, b]).await;
        assert_eq!(a.tree(), b.tree());
        assert_eq!((a.tree().len(), a.status().conflicts.len()), (10, 5));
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
        a.write("story.md", text(&[]));
        sync_all(&[a, b]).await;
        a.write("story.md", text(&[(1, "a")]));
        b.write("story.md", text(&[(1, "b")]));
        sync_all(&[a, b]).await;
        a.rename(a.status().conflicts[0].path.as_str(), "other");
        a.write("story.md", text(&[(8, "later")]));
        let expected = a.tree();
        sync_all(&[a, b]).await;
        assert_eq!(b.tree(), expected);
        assert!(b.status().conflicts.is_empty());
    });
}

#[test]
fn authors_who_keep_editing_their_own_lines_never_conflict_or_see_them_go_back() {
    for (seed, pause_ms) in [(1, 500), (2, 500), (3, 200), (4, 1500)] {
        simulate(seed, async |world| {
            let mut desks = vec![Desk::create(&world).await];
            for _ in 0..2 {
                desks.push(desks[0].invite(Role::Writer, Selection::all()).await);
            }
            let lines = [1, 4, 8];
            desks[0].write("notes.txt", text(&lines.map(|at| (at, "0"))));
            sync_all(&Vec::from_iter(&desks)).await;
            desks.iter().for_each(|desk| desk.start(Watch::Nudges));
            let edit = async |(desk, line): (&Desk, usize)| {
                let mut rng = world.fork_rng();
                for count in 1..=40 {
                    let pause = rng.random_range(pause_ms / 2..pause_ms * 3 / 2);
                    world.sleep(Duration::from_millis(pause)).await;
                    let [old, new] = [count - 1, count].map(|it| format!("\n{line} {it}\n"));
                    let text = desk.read("notes.txt").unwrap();
                    assert!(text.contains(&old) && desk.names().len() == 1, "seed {seed}: {text}");
                    desk.write("notes.txt", text.replace(&old, &new));
                    desk.touch(&path("notes.txt"));
                }
            };
            futures::future::join_all(desks.iter().zip(lines).map(edit)).await;
            world.sleep(Duration::from_secs(30)).await;
            for desk in &desks {
                assert_eq!(desk.contents(), [text(&lines.map(|at| (at, "40")))], "seed {seed}");
                assert!(desk.status().is_in_sync());
            }
        });
    }
}

#[test]
fn a_rename_or_touch_that_crosses_autosaves_is_no_conflict() {
    for seed in random::seeds() {
        simulate(seed, async |world| cross_autosaves(&world, seed).await);
    }
}

#[test]
fn a_rename_just_after_a_touch_keeps_the_file_whole_on_slow_stores() {
    for seed in [83, 771105] {
        simulate(seed, async |world| cross_autosaves(&world, seed).await);
    }
}

/// One user saves again and again, while another renames the file and touches it.
async fn cross_autosaves(world: &World, seed: u64) {
    let (mut rng, a) = (world.fork_rng(), Desk::create(world).await);
    let b = a.invite(Role::Writer, Selection::all()).await;
    a.write("draft", "\0");
    sync_all(&[&a, &b]).await;
    [&a, &b].iter().for_each(|desk| desk.start(Watch::Nudges));
    let pause_ms = rng.random_range(200..4000);
    let latency = Duration::from_millis(20 << (seed % 7));
    world.stores().iter().for_each(|store| store.tune(|it| it.latency = latency));
    let renamed_at = rng.random_range(0..10);
    let name = |desk: &Desk| if desk.at("draft").exists() { "draft" } else { "final" };
    for count in 1..=12 {
        a.write(name(&a), format!("\0{count}"));
        a.touch(&path(name(&a)));
        world.sleep(Duration::from_millis(rng.random_range(0..pause_ms))).await;
        if count == renamed_at + 1 {
            b.rename("draft", "final");
            b.touch(&path("draft"));
        } else if seed % 2 == 1 && rng.random_bool(0.3) {
            let file = fs::File::open(b.at(name(&b))).unwrap();
            file.set_modified(std::time::SystemTime::now()).unwrap();
        }
        b.touch(&path(name(&b)));
        [&a, &b]
            .iter()
            .for_each(|desk| desk.machine.set_online(seed % 4 < 2 || rng.random_bool(0.8)));
        world.sleep(Duration::from_millis(rng.random_range(0..pause_ms))).await;
    }
    [&a, &b].iter().for_each(|desk| desk.machine.set_online(true));
    world.sleep(PATIENCE).await;
    for desk in [&a, &b] {
        let expected = [("final".into(), "\x0012".into())].into();
        assert_eq!(desk.tree(), expected, "seed {seed}: {}", desk.chronicle());
    }
}

#[test]
fn a_new_name_waits_for_the_edit_that_is_being_saved_under_the_old_one() {
    with_two(async |a, b| {
        a.write("draft", "\0first");
        sync_all(&[a, b]).await;
        b.rename("draft", "final");
        b.sync().await;
        a.write("draft", noise(1, 1 << 20));
        let held = a.world.rule(Action::Hold, |sent| {
            (sent.traffic, sent.verb) == (Traffic::Content, cranny_sim::Verb::Put)
        });
        let look = async {
            held.wait_for(1).await;
            a.world.sleep(Duration::from_secs(5)).await;
            assert_eq!(a.names(), ["draft"]);
            held.release();
        };
        futures::join!(a.sync(), look);
        assert_eq!(a.names(), ["final"]);
        assert_eq!(fs::read(a.at("final")).unwrap(), noise(1, 1 << 20));
    });
}
