//! One pairing for all of a person's spaces.

use crate::{
    harness::{Device, World, field, holds_text, until},
    terminal::Seat,
};

fn pair(old: &Device, new: &Device) {
    pair_with(old, "", new, "");
}

fn pair_with(old: &Device, old_options: &str, new: &Device, new_options: &str) {
    let showing = old.start(&format!("--json pair {old_options}"));
    let answering = new.start(&format!("--json pair {} {new_options}", showing.wait_for("code")));
    assert_eq!(showing.wait_for("words"), answering.wait_for("words"));
    showing.finish(0);
    answering.finish(0);
}

#[test]
fn pairing_brings_every_space_and_later_ones_both_ways() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
    world.create(&desk, "photos");
    laptop.write("Cranny/photos/private.jpg", "not for sharing");
    pair(&desk, &laptop);
    laptop.ok("sync");
    assert_eq!(laptop.read("Cranny/news/draft.txt").unwrap(), "first words");
    assert!(laptop.json("ls Cranny/photos-2").is_empty());

    world.create(&desk, "later");
    desk.write("later/a.txt", "from the desk");
    world.create(&laptop, "field");
    laptop.write("field/b.txt", "from the field");
    until("later spaces to arrive", || {
        // A space that is still being joined makes `sync` exit 75.
        desk.run("sync");
        laptop.run("sync");
        laptop.read("Cranny/later/a.txt").is_some() && desk.read("Cranny/field/b.txt").is_some()
    });
    let done = desk.json("revoke laptop").pop().unwrap();
    assert_eq!(done["spaces"].as_array().unwrap().len(), 4);
}

#[test]
fn a_revoked_device_cannot_take_up_an_offer_made_before() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
    pair(&desk, &laptop);
    world.create(&desk, "later");
    desk.ok("sync");
    assert!(laptop.ok("sync").contains("NEW"));
    desk.ok("revoke laptop");
    desk.ok("sync");
    // It may have been let in before the revocation began. Then it is revoked there too.
    assert!(desk.state_of("later", "laptop").iter().all(|state| state == "revoked"));
    assert_ne!(laptop.run("sync Cranny/later --timeout 3s").status, Some(0));
}

#[test]
fn travel_saves_then_removes_everything_and_pairing_brings_it_back() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
    assert!(desk.exits(1, "travel").err.contains("No other device"));
    pair_with(&desk, "--role admin", &laptop, "");
    let daemon = laptop.daemon();
    laptop.sees("Cranny/news/draft.txt", "first words");
    world.set_outage(true);
    laptop.write("Cranny/news/sources/unsaved.txt", "the only copy");
    assert!(laptop.exits(75, "travel --timeout 2s").err.contains("STILL ON THIS DEVICE"));
    assert_eq!(laptop.read("Cranny/news/sources/unsaved.txt").unwrap(), "the only copy");
    world.set_outage(false);

    let remnant = world.unnamed("remnant");
    std::fs::create_dir_all(remnant.home()).unwrap();
    std::fs::copy(laptop.home().join("device"), remnant.home().join("device")).unwrap();
    assert_eq!(laptop.json("travel")[0]["removed"], 2);
    drop(daemon);
    assert!(!laptop.dir.join("Cranny/news").exists());
    assert!(!holds_text(&laptop.home(), "news") && !holds_text(&laptop.home(), "127.0.0.1"));
    assert_eq!(
        remnant.json("status")[0]["trouble"],
        "the stores no longer hold this device's keys"
    );

    // The laptop is still in the roster, and could neither let the desk back in nor act as admin.
    assert!(desk.exits(1, "travel").err.contains("No other device"));
    assert!(desk.exits(1, "role news desk writer").err.contains("no admin"));

    pair(&desk, &laptop);
    laptop.ok("sync");
    assert_eq!(laptop.read("Cranny/news/sources/unsaved.txt").unwrap(), "the only copy");
    assert_eq!(field(&desk.json("revoke laptop"), "state"), ["pending", "cut-off", "done"]);
    assert_eq!(desk.state_of("news", "laptop"), ["revoked"; 2]);
}

#[test]
fn a_traveller_pairs_again_though_a_space_was_offered_to_it_meanwhile() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
    pair(&desk, &laptop);
    laptop.ok("travel");
    world.create(&desk, "later");
    desk.ok("sync");
    pair(&desk, &laptop);
    assert_eq!(laptop.json("sync").len(), 2);
}

#[test]
fn a_paired_device_shows_under_its_owners_name() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.unnamed("laptop"));
    laptop.ok("init laptop");
    pair(&desk, &laptop);
    assert_eq!(field(&desk.json("devices"), "member"), ["ana"; 2]);
}

#[test]
fn revoke_names_the_lost_devices_spaces_that_this_one_never_entered() {
    for has_asked_to_enter in [false, true] {
        let world = World::new();
        let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
        pair(&desk, &laptop);
        world.create(&laptop, "field");
        laptop.ok("sync");
        if has_asked_to_enter {
            assert!(desk.ok("sync").contains("NEW"));
        }
        let ended = desk.exits(0, "revoke laptop --timeout 2m");
        assert!(ended.err.contains("NOT REVOKED: it is also in the space \"field\""), "{ended:?}");
        desk.ok("sync");
    }
}

#[test]
fn pairing_works_with_any_one_store_out() {
    let world = World::new();
    let desk = world.founder();
    let _daemon = desk.daemon();
    for index in 0..3 {
        world.set_only_outage(index);
        pair(&desk, &world.device(&format!("ana/laptop-{index}")));
    }
}

/// Syncs often enough for any offer to be made, taken up and answered.
fn exchange_offers(devices: [&Device; 2]) {
    devices.repeat(3).iter().for_each(|device| drop(device.run("sync")));
}

#[test]
fn typing_a_code_gives_no_space_away_without_a_yes() {
    let world = World::new();
    let (desk, stranger) = (world.founder(), world.device("eve/pc"));
    world.create(&stranger, "bait");
    pair(&stranger, &desk);
    exchange_offers([&desk, &stranger]);
    assert_eq!(field(&desk.json("devices news"), "device"), ["desk"]);

    let showing = stranger.start("--json pair");
    let mut seat = Seat::new(&desk, &format!("pair {}", showing.wait_for("code")));
    let asked = seat.answers("should it get them?", "");
    assert!(asked.contains("eve/pc, as admin") && asked.contains("/news"), "{asked}");
    seat.exits(0);
    world.create(&desk, "later");
    exchange_offers([&desk, &stranger]);
    assert_eq!(stranger.json("status").len(), 1);

    pair_with(&stranger, "", &desk, "--yes --role read-only");
    exchange_offers([&desk, &stranger]);
    assert_eq!(stranger.json("sync Cranny/news")[0]["role"], "read-only");
}

#[test]
fn the_new_device_is_no_admin_unless_asked_and_the_old_one_is() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
    let mut seat = Seat::new(&desk, "pair");
    let shown = seat.shows("Waiting");
    let code = shown.split_whitespace().find(|word| word.starts_with("cranny-pair-")).unwrap();
    let answering = laptop.start(&format!("--json pair {code}"));
    assert!(seat.answers("these words?", "y").contains("/news (writer)"));
    seat.exits(0);
    answering.finish(0);
    world.create(&desk, "later");
    world.create(&laptop, "field");
    exchange_offers([&desk, &laptop]);
    assert_eq!(field(&laptop.json("status"), "role"), ["writer", "writer", "admin"]);
    assert_eq!(field(&desk.json("status"), "role"), ["admin"; 3]);
}
