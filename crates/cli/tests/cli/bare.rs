//! A device with no directories, which is how a browser's runs.

use std::fs;

use crate::harness::{Device, World, field, files, holds_text, until};

pub fn bare(world: &World) -> Device {
    let phone = world.unnamed("phone");
    fs::create_dir_all(phone.home()).unwrap();
    fs::write(phone.home().join("no-directories"), "").unwrap();
    phone.ok("init phone --member ben");
    phone
}

#[test]
fn it_joins_follows_the_news_restarts_and_is_revoked_with_no_directory() {
    let world = World::new();
    let (desk, phone) = (world.founder(), bare(&world));
    desk.admit(&phone, "news", "", "");
    let listed = || field(&phone.json("ls news"), "path");
    assert_eq!(listed(), ["draft.txt"]);

    let daemon = phone.daemon();
    desk.write("news/tip.txt", "Meet at noon.");
    desk.write("news/draft.txt", "second words");
    desk.ok("sync");
    until("the save is listed", || listed() == ["draft.txt", "tip.txt"]);
    daemon.terminate();
    daemon.finish(0);
    assert_eq!(phone.json("history news/draft.txt").len(), 2);
    assert!(!phone.dir.join("news").exists());
    assert!(!holds_text(&phone.dir, "tip.txt") && !holds_text(&phone.dir, "Meet at noon."));

    desk.ok("revoke phone --since now");
    assert_eq!(phone.exits(77, "ls news").out, "");
    assert!(files(&phone.home().join("spaces")).is_empty());
}

#[test]
fn a_directory_that_has_the_spaces_name_is_left_alone() {
    let world = World::new();
    let (desk, phone) = (world.founder(), bare(&world));
    phone.write("news/diary.txt", "private");
    let _running = desk.daemon();
    let invite = desk.json("invite news")[0]["invite"].as_str().unwrap().to_owned();
    // With no `--yes`, a question about adopting the file would end it.
    assert!(phone.bare(&format!("join {invite} news")).output().unwrap().status.success());
    let daemon = phone.daemon();
    desk.write("news/tip.txt", "Meet at noon.");
    until("the save is listed", || phone.json("ls news").len() > 1);
    daemon.terminate();
    daemon.finish(0);
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["draft.txt", "tip.txt"]);
    assert_eq!(phone.dir.join("news").read_dir().unwrap().count(), 1);
}

#[test]
fn what_needs_a_directory_is_refused() {
    let world = World::new();
    let (desk, phone) = (world.founder(), bare(&world));
    let invite = desk.json("invite news")[0]["invite"].as_str().unwrap().to_owned();
    let choosy = phone.exits(1, &format!("join {invite} news --only draft.txt"));
    assert!(choosy.err.contains("keeps no folders"), "{choosy:?}");
    desk.admit(&phone, "news", "", "");
    for line in ["get news/draft.txt", "follow news", "attach news", "pause news"] {
        let ended = phone.run(line);
        assert!(ended.status != Some(0) && ended.err.contains("keeps no folders"), "{ended:?}");
    }
    assert!(!phone.dir.join("news").exists());
}

#[test]
fn it_lets_a_device_in_and_revokes_it_to_done_as_the_only_admin_that_runs() {
    let world = World::new();
    let (desk, phone, laptop) = (world.founder(), bare(&world), world.device("cy/laptop"));
    desk.admit(&phone, "news", "--admin", "");
    phone.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    laptop.write("news/draft.txt", "a thief's words");
    laptop.write("news/planted.txt", "planted");
    laptop.ok("sync");
    assert!(field(&phone.json("revoke laptop --since 1h"), "state").contains(&"done".into()));
    assert!(phone.ok("exposure laptop --since 1h").contains("planted.txt"));
    phone.ok("undo laptop --since 1h");
    desk.fetches("news/draft.txt", "first words");
    assert_eq!(desk.read("news/planted.txt"), None);
    assert!(!phone.dir.join("news").exists());
}

#[test]
fn it_restores_a_deleted_file_and_a_version() {
    let world = World::new();
    let (desk, phone) = (world.founder(), bare(&world));
    desk.admit(&phone, "news", "", "");
    desk.write("news/draft.txt", "second words");
    desk.ok("sync");
    fs::remove_file(desk.dir.join("news/draft.txt")).unwrap();
    desk.ok("sync");
    phone.ok("restore news/draft.txt");
    desk.fetches("news/draft.txt", "second words");
    let first = field(&phone.json("history news/draft.txt"), "version").pop().unwrap();
    phone.ok(&format!("restore news/draft.txt --version {}", first.as_str().unwrap()));
    desk.fetches("news/draft.txt", "first words");
    assert!(!holds_text(&phone.dir, " words"));
}

#[test]
fn it_shares_a_file_and_ends_the_link() {
    let world = World::new();
    let (desk, phone, reader) = (world.founder(), bare(&world), world.unnamed("reader"));
    desk.admit(&phone, "news", "", "");
    let link = phone.json("share news/draft.txt")[0]["link"].as_str().unwrap().to_owned();
    reader.ok(&format!("open {link} copy"));
    assert_eq!(reader.read("copy").unwrap(), "first words");
    phone.ok("unshare news/draft.txt");
    reader.exits(1, &format!("open {link} again"));
}

#[test]
fn it_travels_and_leaves_a_directory_of_the_spaces_name_alone() {
    let world = World::new();
    let (desk, phone) = (world.founder(), bare(&world));
    desk.admit(&phone, "news", "", "");
    phone.write("news/diary.txt", "private");
    phone.ok("travel --delete-unsynced");
    assert_eq!(phone.read("news/diary.txt").unwrap(), "private");
    assert!(files(&phone.home().join("spaces")).is_empty());
    assert!(!holds_text(&phone.home(), "news"));
}
