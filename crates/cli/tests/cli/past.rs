//! History, restoring, and what a lost device held and changed.

use serde_json::json;

use crate::harness::World;

#[test]
fn history_lists_versions_and_restore_brings_one_back() {
    let world = World::new();
    let desk = world.founder();
    for text in ["first", "second"] {
        desk.write("news/story.txt", text);
        desk.ok("sync");
    }
    let history = desk.json("history news/story.txt");
    assert_eq!(Vec::from_iter(history.iter().map(|one| &one["size"])), [6, 5]);
    desk.ok(&format!(
        "restore news/story.txt --version {}",
        history[1]["version"].as_str().unwrap()
    ));
    assert_eq!(desk.read("news/story.txt").unwrap(), "first");

    std::fs::remove_file(desk.dir.join("news/story.txt")).unwrap();
    desk.ok("restore news/story.txt");
    assert_eq!(desk.read("news/story.txt").unwrap(), "first");
    desk.exits(1, "restore news --at 30d");
    desk.exits(2, "restore news");
}

#[test]
fn a_lost_devices_changes_are_reported_and_undone() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.write("news/city/story.txt", "true");
    desk.write("news/archive/source.txt", "secret");
    desk.ok("sync");
    desk.admit(&laptop, "news", "", "--only city");
    laptop.ok("sync");
    laptop.write("news/city/story.txt", "forged");
    laptop.ok("sync");

    let report = &desk.json("exposure laptop --since 1h")[0];
    assert_eq!(report["followed"], json!(["city"]));
    assert_eq!(report["could_hold"], json!(["city/story.txt"]));
    assert_eq!(report["changed"][0]["fate"], "standing");
    let undone = desk.json("undo laptop --since 1h");
    assert_eq!(undone, [json!({"path": "city/story.txt", "change": "restored"})]);
    assert_eq!(desk.read("news/city/story.txt").unwrap(), "true");
    assert!(desk.ok("exposure laptop --since 1h").contains("edited city/story.txt (undone)"));
}

#[test]
fn undo_names_a_change_that_someone_has_built_on() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    for (device, text) in [(&laptop, "forged"), (&desk, "forged, then edited")] {
        device.ok("sync");
        device.write("news/draft.txt", text);
        device.ok("sync");
    }
    assert!(desk.exits(0, "undo laptop --since 1h").err.contains("Left alone"));
    assert_eq!(desk.read("news/draft.txt").unwrap(), "forged, then edited");
}

#[test]
fn exposure_leaves_out_what_was_saved_after_done() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    desk.ok("revoke laptop");
    desk.write("news/later.txt", "under the new keys");
    desk.ok("sync");
    assert_eq!(desk.json("exposure laptop")[0]["could_hold"], json!(["draft.txt"]));
}

#[test]
fn undo_spares_this_device_even_if_the_lost_one_let_it_in_lately() {
    let world = World::new();
    let (laptop, phone) = (world.founder(), world.device("ana/phone"));
    laptop.admit(&phone, "news", "--mine", "");
    phone.write("news/mine.txt", "written on the phone");
    phone.ok("sync");
    phone.ok("undo desk --since 1h");
    assert_eq!(phone.read("news/mine.txt").unwrap(), "written on the phone");
}

#[test]
fn a_space_that_cannot_be_read_does_not_hide_the_others() {
    let world = World::new();
    let (desk, laptop, cy) = (world.founder(), world.device("ben/laptop"), world.device("cy/desk"));
    desk.admit(&laptop, "news", "", "");
    world.create(&cy, "other");
    let invite = &cy.json("invite other")[0]["invite"];
    desk.exits(75, &format!("join {} other --timeout 2s", invite.as_str().unwrap()));
    let ended = desk.exits(75, "exposure laptop");
    assert!(ended.out.contains("ben/laptop in") && ended.err.contains("NOT COVERED"), "{ended:?}");
}

#[test]
fn exposure_lists_a_file_that_was_fetched_just_before_the_device_went_dark() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.write("news/sources.txt", "names");
    desk.ok("sync");
    desk.admit(&laptop, "news", "", "--names-only");
    let (_watching, daemon) = (desk.daemon(), laptop.daemon());
    laptop.ok("get news/sources.txt");
    drop(daemon);
    let report = &desk.json("exposure laptop")[0];
    assert_eq!(
        (&report["could_hold"], &report["within_reach"]),
        (&json!(["sources.txt"]), &json!(2))
    );
}

#[test]
fn exposure_shows_an_edit_ahead_of_many_deletions() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    (0..15).for_each(|number| desk.write(&format!("news/archive/{number}"), "old"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    std::fs::remove_dir_all(laptop.dir.join("news/archive")).unwrap();
    laptop.write("news/draft.txt", "forged");
    laptop.ok("sync");
    let report = desk.ok("exposure laptop --since 1h");
    let changes: Vec<_> = report.lines().filter(|line| line.starts_with("    ")).collect();
    assert!(changes[0].contains("edited draft.txt") && changes.len() == 12, "{report}");
}
