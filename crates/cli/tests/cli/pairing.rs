//! One pairing for all of a person's spaces.

use crate::harness::{Device, World, field, holds_text, until};

fn pair(old: &Device, new: &Device) {
    let showing = old.start("--json pair");
    let answering = new.start(&format!("--json pair {}", showing.wait_for("code")));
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
    pair(&desk, &laptop);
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
        "the home stores no longer hold this device's keys"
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
