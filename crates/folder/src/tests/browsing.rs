//! Listing a space a little at a time, and choosing a side of a conflict.

use cranny_engine::Child;

use super::*;

impl Desk {
    /// Every page of a folder, with a `/` after each subfolder.
    fn pages(&self, folder: Option<&str>, limit: usize) -> Vec<String> {
        let (folder, mut names, mut after) = (folder.map(path), Vec::new(), None);
        loop {
            let children = self.space().children(folder.as_ref(), after.as_deref(), limit).unwrap();
            names.extend(children.page.iter().map(|child| match child {
                Child::Folder(path) => format!("{path}/"),
                Child::File(entry) => entry.path.to_string(),
            }));
            after = children.after;
            if after.is_none() {
                names.sort();
                return names;
            }
        }
    }

    fn deleted(&self) -> Vec<String> {
        let found = self.space().deleted_files(false).filter_map(Result::unwrap);
        found.map(|it| it.path.to_string()).collect()
    }

    fn side(&self, at: &str) -> (DocPath, String) {
        (path(at), self.space().entry(&path(at)).unwrap().unwrap().version.id.to_string())
    }
}

#[test]
fn pages_of_any_size_list_what_the_directory_has() {
    with_two(async |a, b| {
        // In the catalogue's order, `d.txt` and `d e` lie between `d` and what is in it.
        for name in ["d/deep/er/x", "d/y", "d.txt", "d e/z", "d0", "both.txt", "clash/in"] {
            a.write(name, "a");
        }
        fs::create_dir(a.at("empty")).unwrap();
        b.write("both.txt", "b");
        b.write("clash", "b");
        sync_all(&[a, b]).await;
        for folder in [None, Some("d"), Some("d/deep"), Some("empty")] {
            let prefix = folder.map(|folder| format!("{folder}/")).unwrap_or_default();
            let names = fs::read_dir(a.at(&prefix)).unwrap().map(|entry| {
                let entry = entry.unwrap();
                let mark = if entry.path().is_dir() { "/" } else { "" };
                format!("{prefix}{}{mark}", entry.file_name().display())
            });
            let mut names = Vec::from_iter(names.filter(|name| !name.starts_with(".cranny")));
            names.sort();
            assert!(folder.is_some() || names.len() == 9, "{names:?}");
            (1..=10).for_each(|limit| assert_eq!(a.pages(folder, limit), names));
        }
    });
}

#[test]
fn a_file_that_was_renamed_or_replaced_is_not_listed_as_deleted() {
    with_two(async |a, _| {
        ["gone", "moved", "replaced"].iter().for_each(|name| a.write(name, name));
        a.sync().await;
        a.remove("gone");
        a.remove("replaced");
        a.rename("moved", "elsewhere");
        a.sync().await;
        a.write("replaced", "anew");
        a.sync().await;
        assert_eq!(a.deleted(), ["gone"]);
        // The first listing has filled an index, which must be kept up from then on.
        a.write("gone", "back");
        a.remove("elsewhere");
        a.sync().await;
        assert_eq!(a.deleted(), ["elsewhere"]);
    });
}

#[test]
fn either_side_can_be_kept_and_history_has_the_other() {
    for (is_one_document, keeps_copy) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        with_two(async |a, b| {
            if is_one_document {
                a.write("f", "base");
                sync_all(&[a, b]).await;
            }
            a.write("f", "a");
            b.write("f", "b");
            sync_all(&[a, b]).await;
            let names = a.names();
            let (sides, kept) = ([a.side("f"), a.side(&names[1])], usize::from(keeps_copy));
            let wanted = a.read(&names[kept]).unwrap();
            assert_eq!(a.keep_one(sides.clone(), keeps_copy).await.unwrap().failed, []);
            sync_all(&[a, b]).await;
            for desk in [&*a, &*b] {
                assert_eq!(desk.tree(), BTreeMap::from([("f".to_owned(), wanted.clone())]));
                assert_eq!(desk.sync().await.conflicts, []);
            }
            let history = b.history(&path("f"), false).await.unwrap();
            assert!(history.iter().any(|it| it.version.id.to_string() == sides[1 - kept].1));
        });
    }
}

#[test]
fn a_side_that_changed_after_it_was_seen_is_not_dropped() {
    with_two(async |a, b| {
        a.write("f", "a");
        b.write("f", "b");
        sync_all(&[a, b]).await;
        let sides = [a.side("f"), a.side(&a.names()[1])];
        a.write("f", "unseen");
        assert!(a.keep_one(sides.clone(), true).await.is_err());
        a.sync().await;
        assert!(a.keep_one(sides, true).await.is_err());

        sync_all(&[a, b]).await;
        let sides = [a.side("f"), a.side(&a.names()[1])];
        b.write("f", "unheard");
        a.keep_one(sides, true).await.unwrap();
        sync_all(&[a, b]).await;
        assert!(a.contents().contains(&"unheard".to_owned()));
    });
}
