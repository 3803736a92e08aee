//! Entering through a device that is no admin, which takes an admin's device too.

use std::time::Duration;

use cranny_store::server::Faults;
use serde_json::json;

use crate::{
    harness::{Device, World, field, until},
    terminal::Seat,
};

/// An admin, a writer, and the writer's new device.
fn cast(world: &World) -> [Device; 3] {
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    [desk, laptop, world.device("ben/phone")]
}

/// Leaves the phone's request in the stores, and returns what it said on giving up.
fn ask_to_join(laptop: &Device, phone: &Device) -> String {
    let invite = laptop.json("invite news --mine").remove(0);
    let join = format!("join {} news --timeout 2s", invite["invite"].as_str().unwrap());
    let mut said = String::new();
    until("the request to be made", || {
        said = phone.exits(75, &join).err;
        said.contains("The request stands")
    });
    said
}

#[test]
fn each_side_says_that_it_waits_for_an_admin_and_single_syncs_finish_it() {
    let world = World::new();
    let [desk, laptop, phone] = cast(&world);
    let invited = laptop.exits(0, "invite news --mine --valid-for 1s");
    assert!((invited.out + &invited.err).contains("an admin's device must also be online"));
    assert!(ask_to_join(&laptop, &phone).contains("an admin's"));

    assert!(laptop.ok("sync").contains("ben/phone waits for an admin's device"));
    assert_eq!(laptop.json("status")[0]["joining"], json!(["ben/phone"]));
    assert!(phone.exits(75, "sync").err.contains("an admin's"));
    let status = phone.ok("status");
    assert!(status.contains("JOINING") && status.contains("an admin's"), "{status}");

    assert_eq!(desk.json("sync")[0]["joining"], json!([]));
    assert_eq!(laptop.json("sync")[0]["joining"], json!([]));
    phone.exits(0, "sync");
    assert_eq!(phone.read("news/draft.txt").unwrap(), "first words");
}

/// The stores show each step only after the next device's pass has begun.
#[test]
fn one_sync_on_each_is_enough_on_stale_stores() {
    let world = World::new();
    let stale = Faults { stale: Duration::from_secs(2), ..Faults::default() };
    let (store, _) = world.store("stale", stale);
    let [desk, laptop, phone] = ["ana/desk", "ben/laptop", "ben/phone"].map(|it| world.device(it));
    desk.ok(&format!("create news --staleness 2s --lease 1s --store {}", store.url()));
    desk.admit(&laptop, "news", "", "");
    ask_to_join(&laptop, &phone);
    for device in [&laptop, &desk, &laptop, &phone] {
        device.ok("sync");
    }
    assert_eq!(phone.state_of("news", "phone").len(), 1);
}

#[test]
fn an_inviters_sync_stays_for_an_admin() {
    let world = World::new();
    let [desk, laptop, phone] = ["ana/desk", "ben/laptop", "ben/phone"].map(|it| world.device(it));
    // The stay grows with the declared staleness, and this one leaves room for a busy machine.
    desk.ok(&format!("create news --staleness 3s --lease 1s --store {}", world.urls()[0]));
    let _admin = desk.daemon();
    desk.admit(&laptop, "news", "", "");
    ask_to_join(&laptop, &phone);
    assert_eq!(laptop.json("sync")[0]["joining"], json!([]));
    phone.ok("sync");
}

#[test]
fn pairing_says_on_both_screens_that_it_waits_for_an_admin_and_goes_on_when_one_syncs() {
    let world = World::new();
    let [desk, laptop, phone] = cast(&world);
    let showing = laptop.start("--json pair");
    let mut new = Seat::new(&phone, &format!("pair --yes {}", showing.wait_for("code")));
    new.shows("an admin's");
    until("the laptop to ask", || laptop.json("status")[0]["joining"] == json!(["ben/phone"]));
    desk.ok("sync");
    showing.finish(0);
    new.exits(0);
    assert_eq!(field(&phone.json("sync"), "state"), ["in-sync"]);

    let mut old = Seat::new(&laptop, "pair --yes");
    let shown = old.shows("Waiting for the new device");
    let code = shown.split_whitespace().find(|word| word.starts_with("cranny-")).unwrap();
    let _tablet = world.device("ben/tablet").start(&format!("pair {code}"));
    old.shows("waiting for an admin's device");
}
