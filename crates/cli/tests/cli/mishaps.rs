//! Mishaps that have cost users of other products their files, and that take a whole device to test.

use std::fs;

use crate::harness::{World, field, holds_text};

#[test]
fn stores_restored_to_last_week_are_reported_and_later_writes_still_arrive() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    let last_week = world.objects();
    desk.write("news/monday.txt", "written after the backup");
    desk.ok("sync");
    for object in world.objects().into_iter().filter(|object| !last_week.contains(object)) {
        fs::remove_file(object).unwrap();
    }

    desk.write("news/tuesday.txt", "written after the restore");
    let synced = desk.exits(0, "sync");
    assert!(format!("{}{}", synced.out, synced.err).contains("restored from a backup"));
    desk.ok("check news --repair");
    laptop.ok("sync");
    for device in [&desk, &laptop] {
        assert_eq!(device.read("news/draft.txt").unwrap(), "first words");
        assert_eq!(device.read("news/monday.txt").unwrap(), "written after the backup");
        assert_eq!(device.read("news/tuesday.txt").unwrap(), "written after the restore");
    }
}

#[test]
fn a_replacement_that_revokes_the_old_device_at_once_holds_every_key_and_so_does_the_kit() {
    let world = World::new();
    let [old, new, spare] = ["ana/old", "ana/new", "ana/spare"].map(|name| world.device(name));
    let kit = world.create(&old, "news");
    old.write("news/draft.txt", "first words");
    old.ok("sync");
    old.admit(&new, "news", "--mine --admin", "--names-only");
    old.ok("sync");
    assert_eq!(new.json("revoke old --since now").last().unwrap()["state"], "done");
    new.ok("get news/draft.txt");
    spare.write("kit.txt", &kit);
    spare.ok("recover news --kit-file kit.txt");
    for device in [&new, &spare] {
        assert_eq!(device.read("news/draft.txt").unwrap(), "first words");
    }
}

#[test]
fn a_home_holds_no_title_or_content_while_in_use_or_once_revoked() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.write("news/whistleblower.txt", "third floor of the ministry");
    desk.admit(&laptop, "news", "", "");
    let mut daemon = laptop.daemon();
    laptop.sees("news/whistleblower.txt", "third floor of the ministry");
    let is_clean =
        || ["whistleblower", "ministry"].iter().all(|text| !holds_text(&laptop.home(), text));
    assert!(is_clean());
    desk.ok("revoke laptop --since now --until cut-off");
    crate::harness::until("the daemon to stop", || daemon.has_ended());
    assert!(is_clean());
}

#[test]
fn a_database_that_a_crash_left_behind_is_removed() {
    let world = World::new();
    let desk = world.founder();
    let [stray, other] =
        ["0123abcd.db", "mine.db"].map(|name| desk.home().join("spaces").join(name));
    [&stray, &other].iter().for_each(|path| fs::write(path, "bytes").unwrap());
    assert!(desk.ok("status").contains("SAFE"));
    assert!(!stray.exists() && other.exists());
}

#[test]
fn status_names_what_waits_and_whose_a_conflict_copy_is() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let write_all = |text| (0..21).for_each(|at| desk.write(&format!("news/{at}.txt"), text));
    write_all("words");
    desk.ok("sync");
    laptop.ok("sync");
    let open = fs::File::options().append(true).open(desk.dir.join("news/draft.txt")).unwrap();
    laptop.write("news/draft.txt", "ben's");
    laptop.ok("sync");
    write_all("");
    assert!(desk.exits(75, "sync").out.contains("21 overwritten files held"));
    let waiting = desk.json("status")[0]["waiting"].as_array().unwrap().clone();
    let causes = field(&waiting, "cause");
    assert_eq!(causes, [&["overwrite-brake"; 21][..], &["open"]].concat());

    desk.ok("deletions news --undo");
    assert_eq!(desk.read("news/0.txt").unwrap(), "words");
    assert!(desk.exits(75, "sync").out.contains("Waiting: draft.txt (a program has it open"));
    drop(open);
    desk.write("news/draft.txt", "ana's");
    desk.ok("sync");
    let conflict = &desk.json("status")[0]["conflicts"][0];
    let copy = desk.read(&format!("news/{}", conflict["path"].as_str().unwrap())).unwrap();
    assert!(conflict["author"].as_str().unwrap().starts_with(&copy[..3]), "{conflict}: {copy}");
}
