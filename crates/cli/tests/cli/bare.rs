//! A device with no directories, which is how a browser's runs.

use std::fs;

use crate::harness::{Device, World, field, files, holds_text, until};

fn bare(world: &World) -> Device {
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
    for line in ["status", "get news/draft.txt", "restore news/draft.txt", "attach news", "travel"]
    {
        let ended = phone.run(line);
        assert!(ended.status != Some(0) && ended.err.contains("keeps no folders"), "{ended:?}");
    }
    assert!(!phone.dir.join("news").exists());
}
