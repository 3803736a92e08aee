//! Changes that cross a conflict's end, or a save of the same file.

use super::{parting::clash, *};

/// Each way to give the name the copy's text, against each way to end the side that has the name.
#[test]
fn the_side_that_both_chose_keeps_the_name() {
    let ways: [fn(&Desk, &str); 5] = [
        |desk, copy| desk.write(copy, "\0a's"),
        |desk, copy| desk.write(copy, "\0notes"),
        |desk, copy| desk.rename(copy, "kept"),
        |desk, copy| desk.rename("other", copy),
        |desk, copy| desk.remove(copy),
    ];
    for (at, change_copy) in ways.into_iter().enumerate() {
        for is_renamed in [false, true] {
            with_two(async |a, b| {
                a.write("other", "\0other");
                let copy = clash(a, b).await;
                if is_renamed {
                    a.rename("story", "rejected")
                } else {
                    a.remove("story")
                }
                a.sync().await;
                b.write("story", "\0b's");
                change_copy(b, &copy);
                let mut left = b.tree();
                left.extend(is_renamed.then(|| ("rejected".into(), "\0a's".into())));
                sync_all(&[b, a]).await;
                assert_eq!([a.tree(), b.tree()], [left.clone(), left], "way {at}");
            });
        }
    }
}

#[test]
fn the_name_takes_no_version_that_is_being_replaced_at_the_copy() {
    with_two(async |a, b| {
        let copy = clash(a, b).await;
        let uploads = b.hold_content();
        b.write(&copy, noise(1, 1 << 20));
        b.start(Watch::Nudges);
        uploads.wait_for(1).await;
        b.write("story", "\0b's");
        a.remove("story");
        a.sync().await;
        b.until("the news", || b.space().entry(&path(&copy)).unwrap().is_none()).await;
        b.world.sleep(Duration::from_secs(1)).await;
        uploads.release();
        b.world.sleep(PATIENCE).await;
        a.sync().await;
        for desk in [a, b] {
            assert_eq!(desk.names(), ["story", &copy]);
            assert_eq!(desk.read("story").unwrap(), "\0b's");
        }
    });
}

#[test]
fn a_file_that_is_renamed_while_it_is_being_saved_keeps_its_document() {
    let saves: [fn(&Desk) -> &str; 3] = [
        |desk| {
            desk.write("draft", "in place");
            "draft"
        },
        |desk| {
            desk.write("draft~", "as a new file");
            desk.rename("draft~", "draft");
            "draft"
        },
        |desk| {
            desk.rename("draft", "second");
            "second"
        },
    ];
    for (at, save) in saves.into_iter().enumerate() {
        with_two(async |a, _| {
            a.write("draft", "first");
            a.sync().await;
            let doc = a.doc("draft");
            a.start(Watch::Nudges);
            a.world.sleep(Duration::from_secs(5)).await;
            let puts = a.world.rule(Action::Hold, |sent| sent.verb == cranny_sim::Verb::Put);
            let name = save(a);
            ["draft", name].iter().for_each(|it| a.touch(&path(it)));
            a.world.sleep(Duration::from_secs(1)).await;
            a.rename(name, "final");
            [name, "final"].iter().for_each(|it| a.touch(&path(it)));
            a.world.sleep(Duration::from_secs(2)).await;
            puts.release();
            a.world.sleep(PATIENCE).await;
            assert_eq!((a.names(), a.doc("final")), (vec!["final".into()], doc), "way {at}");
        });
    }
}
