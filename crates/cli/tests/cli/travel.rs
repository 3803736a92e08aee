//! Clearing a device before a border.

use crate::{
    harness::{Device, World, field, files, holds_text, lines},
    terminal::Seat,
};

fn traveller(world: &World, desk: &Device, name: &str) -> Device {
    let device = world.device(name);
    desk.admit(&device, "news", "", "");
    device.ok("sync");
    device
}

#[test]
fn travel_succeeds_only_if_no_text_is_left() {
    let world = World::new();
    let desk = world.founder();
    let [silent, forced, asked] = ["ben/one", "cy/two", "di/three"].map(|name| {
        let device = traveller(&world, &desk, name);
        device.write("news/.draft.txt.swp", "first words");
        device.write("news/city/notes.txt~", "first words");
        device
    });
    let ended = silent.exits(1, "--json travel");
    assert_eq!(lines(&ended.out)[0]["left"].as_array().unwrap().len(), 2);
    assert!(
        ended.err.contains("STILL ON THIS DEVICE") && silent.read("news/.draft.txt.swp").is_some()
    );

    forced.ok("travel --delete-unsynced");
    let mut seat = Seat::new(&asked, "travel --yes");
    assert!(seat.answers("Delete them?", "y").contains("city/notes.txt~"));
    seat.exits(0);
    assert!(!holds_text(&forced.dir, "first words") && !holds_text(&asked.dir, "first words"));
}

#[test]
fn travel_does_not_succeed_over_the_files_of_a_space_that_revoked_this_device() {
    let world = World::new();
    let desk = world.founder();
    let laptop = traveller(&world, &desk, "ben/laptop");
    desk.ok("revoke laptop --until cut-off");
    laptop.exits(77, "sync");
    assert!(laptop.exits(1, "travel").out.contains("STILL HERE: draft.txt"));
}

#[test]
fn only_its_own_revocation_holds_a_writer_back_and_force_overrules_that() {
    let world = World::new();
    let (desk, lost) = (world.founder(), world.device("ben/lost"));
    let [phone, bystander] = ["ben/phone", "cy/pc"].map(|name| traveller(&world, &desk, name));
    phone.vouch_for(&lost, &desk);
    phone.ok("revoke lost --until cut-off");
    bystander.ok("travel");
    assert!(phone.exits(75, "travel").err.contains("revocation"));
    assert!(phone.exits(0, "travel --force").err.contains("NOT DONE"));
    assert!(!phone.dir.join("news").exists() && !bystander.dir.join("news").exists());
    desk.ok("sync");
    assert_eq!(desk.state_of("news", "lost"), ["revoked"]);
}

#[test]
fn with_no_connection_travel_removes_only_what_was_saved() {
    let world = World::new();
    let desk = world.founder();
    let laptop = traveller(&world, &desk, "ben/laptop");
    laptop.write("news/city/saved.txt", "stored");
    laptop.ok("sync");
    let daemon = laptop.daemon();
    world.set_outage(true);
    laptop.write("news/unsaved.txt", "the only copy");
    laptop.exits(75, "travel --offline");
    std::fs::rename(laptop.dir.join("news/unsaved.txt"), laptop.dir.join("unsaved.txt")).unwrap();
    assert!(laptop.exits(0, "travel --offline").err.contains("REVOKE"));
    assert!(!laptop.dir.join("news").exists() && files(&laptop.home().join("spaces")).is_empty());
    world.set_outage(false);
    drop(daemon);
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["city/saved.txt", "draft.txt"]);
}

#[test]
fn unsaved_work_is_wiped_only_by_both_flags() {
    let world = World::new();
    let desk = world.founder();
    world.set_outage(true);
    desk.write("news/draft.txt", "the only copy");
    for flag in ["--force", "--delete-unsynced"] {
        desk.exits(75, &format!("travel --offline {flag}"));
    }
    assert_eq!(desk.read("news/draft.txt").unwrap(), "the only copy");
    desk.ok("travel --offline --force --delete-unsynced");
    assert!(!desk.dir.join("news").exists());
}
