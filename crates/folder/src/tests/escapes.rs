//! A folder that is moved away or swapped for a link, between two uses of its path.

use std::os::unix::fs::symlink;

use super::{races::sync_while, *};
use crate::disk::{Local, Trouble};

/// Moves `a/b` out of the synced folder, and perhaps leaves a link to it.
fn move_out(desk: &Desk, leaves_link: bool) -> PathBuf {
    let outside = desk.place.path().join("outside");
    fs::rename(desk.at("a/b"), &outside).unwrap();
    if leaves_link {
        // One from the root would be refused for crossing a mount, if for nothing else.
        symlink("../../outside", desk.at("a/b")).unwrap();
    }
    outside
}

fn tree_at(top: &Path) -> BTreeMap<String, String> {
    let mut tree = BTreeMap::new();
    list(top, "", &mut tree);
    tree
}

#[test]
fn nothing_arrives_in_or_leaves_a_folder_that_was_moved_out_during_the_download() {
    for leaves_link in [false, true] {
        with_two(async |a, b| {
            for name in ["edited", "deleted", "renamed"] {
                a.write(&format!("a/b/c/{name}"), name);
            }
            sync_all(&[a, b]).await;
            let before = tree_at(&b.at("a/b"));
            a.write("a/b/c/edited", "later");
            a.write("a/b/c/new", "new");
            a.write("a/b/d/new", "new too");
            a.remove("a/b/c/deleted");
            a.rename("a/b/c/renamed", "a/b/c/moved");
            a.sync().await;
            let mut outside = PathBuf::new();
            sync_while(b, || outside = move_out(b, leaves_link)).await;
            b.sync().await;
            assert_eq!(tree_at(&outside), before);
        });
    }
}

#[test]
fn a_tree_that_has_just_used_a_folder_does_not_follow_it() {
    for leaves_link in [false, true] {
        with_two(async |a, _| {
            a.write("a/b/c/file", "secret");
            let (tree, file) = (a.0.open_tree().unwrap(), path("a/b/c/file"));
            let Local::File(stamp) = tree.look(&file) else { panic!("it is a file") };
            tree.open_file(&file, &stamp).unwrap();
            tree.make_folder(&path("a/b/c/empty")).unwrap();
            let outside = move_out(a, leaves_link);
            let before = tree_at(&outside);

            let (local, trouble) = match leaves_link {
                true => (Local::Blocked(SkipReason::BehindLink), SkipReason::BehindLink.into()),
                false => (Local::Absent, Trouble::Changed),
            };
            assert_eq!(tree.look(&file), local);
            assert_eq!(tree.open_file(&file, &stamp).err(), Some(trouble));
            assert_eq!(tree.nearest_folder(&file), Some(path("a")));
            tree.remove_folder(&path("a/b/c/empty"));
            assert_eq!(tree.make_folder(&path("a/b/c/other")).is_err(), leaves_link);
            assert_eq!(tree_at(&outside), before);
        });
    }
}

#[test]
fn a_link_that_stays_inside_the_folder_is_not_followed_either() {
    with_two(async |a, _| {
        a.write("real/c/file", "1");
        symlink("real", a.at("link")).unwrap();
        symlink("file", a.at("real/c/other")).unwrap();
        let tree = a.0.open_tree().unwrap();
        assert_eq!(tree.look(&path("link/c/file")), Local::Blocked(SkipReason::BehindLink));
        assert_eq!(tree.look(&path("link/c/none")), Local::Blocked(SkipReason::BehindLink));
        assert_eq!(tree.look(&path("real/c/other")), Local::Blocked(SkipReason::Link));
        assert_eq!(tree.look(&path("real/c/file/below")), Local::Absent);
    });
}
