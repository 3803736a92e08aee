//! A device that joins again with the folder that it had.

use super::*;

/// Enrols a new device, and gives it the folder of one that has stopped.
async fn join_again(sponsor: &Desk, old: &Desk) -> Desk {
    let mut new = sponsor.invite(Role::Writer, Selection::all()).await;
    new.remove("");
    fs::rename(old.place.path().join("folder"), new.place.path().join("folder")).unwrap();
    new.folder = Folder::attach(new.space().clone(), &new.at(""), Selection::all()).unwrap();
    new
}

/// Has `a` delete, move and edit files while `b`, which edits one and adds one, is out.
async fn drift_apart(a: &Desk, b: &Desk) {
    ["deleted", "old/moved", "edited", "kept", "revived"]
        .iter()
        .for_each(|name| a.write(name, name));
    fs::create_dir(a.at("empty")).unwrap();
    sync_all(&[a, b]).await;
    b.machine.crash();
    ["deleted", "revived", "empty"].iter().for_each(|name| a.remove(name));
    a.rename("old", "new");
    a.write("edited", "by a");
    a.sync().await;
    b.write("revived", "by b");
    b.write("added", "added");
}

#[test]
fn only_new_work_is_published() {
    with_two(async |a, b| {
        a.write("both", "a's");
        b.write("both", "b's");
        drift_apart(a, b).await;
        a.remove(a.status().conflicts[0].path.as_str());
        a.sync().await;
        let mut b = join_again(a, b).await;
        b.restart().await;
        sync_all(&[&b, a]).await;
        assert_eq!(a.names(), ["added", "both", "edited", "kept", "new/moved", "revived"]);
        assert_eq!(b.tree(), a.tree());
    });
}

#[test]
fn a_file_that_the_user_later_brings_back_is_published() {
    with_two(async |a, b| {
        a.write("story", "1");
        sync_all(&[a, b]).await;
        b.rename("story", "../trash");
        sync_all(&[b, a]).await;
        b.restart().await;
        b.rename("../trash", "story");
        sync_all(&[b, a]).await;
        assert_eq!(a.names(), ["story"]);
    });
}

#[test]
fn copies_of_versions_that_are_no_longer_kept_are_named_and_not_published() {
    with_two(async |a, b| {
        drift_apart(a, b).await;
        a.world.sleep(PATIENCE * 2000).await;
        // It pins nothing any longer, as if it were revoked.
        b.restart().await;
        b.space().refresh().await.unwrap();
        b.space().publish_view().await.unwrap();
        b.machine.crash();
        a.world.sleep(PATIENCE).await;
        a.sync().await;
        assert!(a.space().compact().await.unwrap().versions_dropped > 0);

        let mut b = join_again(a, b).await;
        sync_all(&[&b, a]).await;
        b.restart().await;
        sync_all(&[&b, a]).await;
        let files: Vec<_> = a.names().into_iter().filter(|name| !name.ends_with('/')).collect();
        assert_eq!(files, ["added", "edited", "kept", "new/moved", "revived"]);
        b.expect_held(&["deleted", "edited", "old/moved"]).await;

        ["edited", "old"].iter().for_each(|name| b.remove(name));
        b.write("deleted", "deleted");
        b.settle_held(Answer::Confirm, &["deleted"]).await;
        sync_all(&[&b, a]).await;
        assert!(b.status().is_in_sync() && b.tree() == a.tree() && a.read("deleted").is_some());
    });
}
