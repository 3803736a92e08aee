//! A user who changes files while they are being synced.

use super::*;

/// Runs a pass, and calls `meanwhile` when it begins to transfer content.
pub async fn sync_while(desk: &Desk, meanwhile: impl FnOnce()) {
    let held = desk.hold_content();
    let interfere = async {
        held.wait_for(1).await;
        meanwhile();
        held.release();
    };
    futures::join!(desk.sync(), interfere);
}

#[test]
fn saving_by_moving_the_old_file_away_is_one_edit() {
    for backup in ["story~", "story.bak"] {
        with_two(async |a, b| {
            a.write("story", "1");
            sync_all(&[a, b]).await;
            let doc = a.doc("story");
            a.start(Watch::Nudges);
            a.rename("story", backup);
            a.rescan();
            a.world.sleep(Duration::from_millis(400)).await;
            a.write("story", "2");
            a.touch(&path("story"));
            sync_all(&[a, b]).await;
            assert_eq!((b.read("story").unwrap(), b.doc("story")), ("2".into(), doc));
            assert_eq!(b.space().history(doc).unwrap().len(), 2);
        });
    }
}

#[test]
fn a_file_becomes_a_folder_while_it_is_edited() {
    for (old, new) in [("plan", "plan/part"), ("plan/part", "plan")] {
        with_two(async |a, b| {
            a.write(old, "base");
            sync_all(&[a, b]).await;
            a.remove("plan");
            a.write(new, "a's");
            assert!(a.sync().await.conflicts.is_empty());
            b.write(old, "b's");
            sync_all(&[b, a]).await;
            assert_eq!(a.contents(), ["a's", "b's"]);
            assert_eq!(a.tree(), b.tree());
            assert!(a.status().is_in_sync() && b.status().is_in_sync());
        });
    }
}

#[test]
fn a_write_during_a_download_survives() {
    for exists in [true, false] {
        with_two(async |a, b| {
            if exists {
                a.write("story", "base");
                sync_all(&[a, b]).await;
            }
            a.write("story", "a's");
            a.sync().await;
            sync_while(b, || b.write("story", "b's")).await;
            sync_all(&[b, a]).await;
            assert_eq!(a.contents(), ["a's", "b's"]);
            assert_eq!(a.tree(), b.tree());
        });
    }
}

#[test]
fn a_file_that_changes_while_it_is_uploaded_never_arrives_mixed() {
    with_two(async |a, b| {
        let [first, last] = [1, 2].map(|seed| noise(seed, 200 << 20));
        a.write("busy", &first);
        a.write("calm", "1");
        sync_while(a, || a.write("busy", &last)).await;
        b.sync().await;
        assert_eq!(b.read("calm").unwrap(), "1");
        assert!(fs::read(b.at("busy")).map_or(true, |bytes| bytes == first || bytes == last));
        a.sync().await;
        b.sync().await;
        assert!(fs::read(b.at("busy")).unwrap() == last);
    });
}
