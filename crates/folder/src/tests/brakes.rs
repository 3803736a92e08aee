//! What the brakes notice, and what they remember.

use super::*;

fn story(number: usize) -> Vec<u8> {
    (0..900).flat_map(|line| format!("Line {line} of story {number}.\n").into_bytes()).collect()
}

async fn save_stories(a: &Desk, b: &Desk) -> Vec<String> {
    let names = Vec::from_iter((0..30).map(|number| format!("{number}.txt")));
    names.iter().enumerate().for_each(|(number, name)| a.write(name, story(number)));
    sync_all(&[a, b]).await;
    names
}

#[test]
fn each_brake_counts_across_processes() {
    for deletes in [true, false] {
        with_two(async |a, b| {
            let names = save_stories(a, b).await;
            for burst in names.chunks(15) {
                a.restart().await;
                for name in burst {
                    if deletes { a.remove(name) } else { a.write(name, "") }
                }
                a.sync().await;
            }
            assert_eq!(a.status().held_deletions + a.status().held_overwrites(), 15);
        });
    }
}

#[test]
fn noise_is_held_if_it_spares_the_start_skips_blocks_or_is_spelled_in_text() {
    let spare_start = |old: &[u8]| [&old[..4096], &noise(1, old.len() - 4096)].concat();
    let skip_blocks = |old: &[u8]| {
        let blocks = old.chunks(4096).enumerate();
        blocks.flat_map(|(at, it)| if at % 2 == 0 { it.to_vec() } else { noise(1, 4096) }).collect()
    };
    let spell = |old: &[u8]| {
        let letters = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
        noise(1, old.len()).iter().map(|byte| letters[usize::from(byte % 64)]).collect()
    };
    type Ransom = fn(&[u8]) -> Vec<u8>;
    let ransoms: [Ransom; 3] = [spare_start, skip_blocks, spell];
    for ransom in ransoms {
        with_two(async |a, b| {
            let names = save_stories(a, b).await;
            names.iter().enumerate().for_each(|(at, name)| a.write(name, ransom(&story(at))));
            assert_eq!(a.sync().await.held_overwrites(), 30);
        });
    }
}

#[test]
fn zeros_are_held_unless_the_file_was_blank_or_sparse() {
    let sparse = |mark: u8| [&[0; 4200][..], &[mark], &[0; 90_000]].concat();
    for (old, new, held) in [
        (story(0), vec![0; story(0).len()], 30),
        (b"a note of a few words".to_vec(), vec![0; 21], 30),
        (noise(1, 50_000), vec![0; 4096], 30),
        (vec![0; 5000], vec![0; 9000], 0),
        (sparse(1), sparse(2), 0),
    ] {
        with_two(async |a, _| {
            for bytes in [&old, &new] {
                (0..30).for_each(|number| a.write(&number.to_string(), bytes));
                a.sync().await;
            }
            assert_eq!(a.status().held_overwrites(), held, "{} bytes", old.len());
        });
    }
}

#[test]
fn nothing_replaces_the_saved_version_of_a_held_file_that_has_moved() {
    // Noise that comes as a new file is known for its document's only once it has been seen.
    for ways in (0..16).filter(|ways| ways & 9 != 8) {
        let [is_held_first, looks_between, swaps, is_new_file] =
            [1, 2, 4, 8].map(|bit| ways & bit != 0);
        with_two(async |a, b| {
            for number in 0..30 {
                a.write(&format!("desk/{number}.txt"), story(number));
                a.write(&format!("other/{number}.txt"), story(100 + number));
            }
            sync_all(&[a, b]).await;
            let before = b.contents();
            for number in 0..30 {
                let name = format!("desk/{number}.txt");
                a.write(if is_new_file { "../spare" } else { &name }, noise(number, 900));
                is_new_file.then(|| a.rename("../spare", &name));
            }
            if is_held_first {
                assert_eq!(a.sync().await.held_overwrites(), 30);
            }
            a.rename("desk", "damaged");
            if looks_between {
                a.sync().await;
            }
            if swaps {
                a.rename("other", "desk");
                a.rename("damaged", "other");
            } else {
                (0..30).for_each(|it| a.write(&format!("desk/{it}.txt"), "a template"));
            }
            sync_all(&[a, b]).await;
            let is_kept = |desk: &Desk| before.iter().all(|it| desk.contents().contains(it));
            assert!(is_kept(b), "way {ways}: {:?}", b.names());
            a.answer(Answer::Undo).await.unwrap();
            sync_all(&[a, b]).await;
            assert!(is_kept(a) && a.tree() == b.tree(), "way {ways}: {:?}", a.names());
            assert!(
                b.contents().iter().all(|it| before.contains(it) || it == "a template"),
                "way {ways}"
            );
        });
    }
}

#[test]
fn documents_that_always_held_noise_may_be_edited_freely() {
    with_two(async |a, b| {
        for edition in [1, 2] {
            for number in 0..30 {
                let bytes = [&story(number)[..6000], &noise(edition, 30_000)].concat();
                a.write(&format!("{number}.doc"), bytes);
            }
            sync_all(&[a, b]).await;
            assert_eq!(a.tree(), b.tree());
        }
    });
}

#[test]
fn renaming_a_held_file_does_not_take_it_past_the_brake() {
    with_two(async |a, b| {
        let (names, before) = (save_stories(a, b).await, b.tree());
        names.iter().for_each(|name| a.write(name, noise(1, 900)));
        a.sync().await;
        a.rename(&names[0], "0.locked");
        a.restart().await;
        sync_all(&[a, b]).await;
        assert_eq!(b.read(&names[0]).as_ref(), before.get(&names[0]));
    });
}

#[test]
fn held_files_that_are_renamed_wait_for_the_users_decision() {
    for (confirms, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        with_two(async |a, b| {
            let (names, before) = (save_stories(a, b).await, b.tree());
            names.iter().for_each(|name| a.write(name, noise(1, 900)));
            a.sync().await;
            names.iter().for_each(|name| a.rename(name, &format!("{name}.bad")));
            let damaged = a.tree();
            for _ in 0..2 {
                if restarts {
                    a.restart().await;
                }
                assert_eq!(a.sync().await.held_overwrites(), 30);
            }
            b.sync().await;
            assert_eq!(b.tree(), before);
            a.scan().await.unwrap();
            if confirms {
                assert_eq!(a.confirm_deletions().await, Ok(30));
                a.confirm_overwrites().await.unwrap();
            } else {
                assert_eq!(a.undo_overwrites().await, Ok(0));
                assert_eq!(a.undo_deletions().await, Ok(30));
            }
            sync_all(&[a, b]).await;
            assert_eq!(a.tree(), if confirms { damaged } else { before });
            assert_eq!(a.tree(), b.tree());
        });
    }
}

#[test]
fn a_renamed_file_stays_held_when_its_original_is_fetched_again() {
    with_two(async |a, b| {
        let (names, before) = (save_stories(a, b).await, b.tree());
        names.iter().for_each(|name| a.write(name, noise(1, 900)));
        a.sync().await;
        a.rename(&names[0], "bad");
        a.sync().await;
        a.get(&path(&names[0])).await.unwrap();
        a.restart().await;
        sync_all(&[a, b]).await;
        assert_eq!(b.tree(), before);
        a.write("bad", story(0));
        sync_all(&[a, b]).await;
        assert_eq!(b.read("bad"), a.read(&names[0]));
    });
}

#[test]
fn a_look_at_a_renamed_folder_holds_no_deletion() {
    with_two(async |a, b| {
        let names = save_stories(a, b).await;
        a.remove(&names[0]);
        names[1..].iter().for_each(|name| a.rename(name, &format!("desk/{name}")));
        assert_eq!(a.scan().await.unwrap().held_deletions, 0);
        sync_all(&[a, b]).await;
        assert_eq!(a.tree(), b.tree());
    });
}

#[test]
fn a_question_lists_the_end_of_a_burst_that_is_still_in_its_grace() {
    with_two(async |a, b| {
        let names = save_stories(a, b).await;
        for burst in names[..25].chunks(15) {
            burst.iter().for_each(|name| a.remove(name));
            a.sync().await;
        }
        assert_eq!(a.status().held_deletions, 10);
        names[25..29].iter().for_each(|name| a.remove(name));
        a.rename(&names[29], "moved.txt");
        let (shown, asked) = a.folder.question().await.unwrap();
        assert_eq!(shown.held_deletions, 14);
        sync_all(&[a, b]).await;
        let (later, asked_later) = a.folder.question().await.unwrap();
        assert_eq!(asked.digest(shown.holds()), asked_later.digest(later.holds()));
        assert!(b.read(&names[29]).is_none() && b.read("moved.txt").is_some());
    });
}
