//! Revoking devices and members, and changing roles.

use crate::{
    harness::{World, field, files, lines, until},
    terminal::Seat,
};

#[test]
fn one_revoke_covers_every_space_and_the_device_keeps_its_files() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ana/laptop"));
    world.create(&desk, "photos");
    world.create(&desk, "private");
    desk.admit(&laptop, "news", "--mine", "");
    desk.admit(&laptop, "photos", "--mine", "");
    let daemon = laptop.daemon();
    laptop.sees("news/draft.txt", "first words");
    let states = desk.json("revoke laptop");
    assert_eq!(field(&states, "state"), ["pending", "cut-off", "done"]);
    assert_eq!(field(states[2]["spaces"].as_array().unwrap(), "stage"), ["done", "done"]);
    daemon.finish(77);
    for line in ["sync", "status", "ls news", "get news/draft.txt", "run", "revoke desk"] {
        laptop.exits(77, line);
    }
    assert_eq!(laptop.read("news/draft.txt").unwrap(), "first words");
    assert!(files(&laptop.home().join("spaces")).is_empty());
    assert_eq!(desk.json("revoke laptop").last().unwrap()["state"], "done");

    // It turns up again, and is let back in.
    laptop.write("news/found.txt", "written while it was out");
    desk.admit(&laptop, "news", "--mine", "");
    laptop.ok("sync news");
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["draft.txt", "found.txt"]);
}

#[test]
fn a_finished_revocation_that_is_repeated_offline_is_not_called_undone() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    desk.ok("revoke laptop");
    world.set_outage(true);
    let ended = desk.exits(75, "revoke laptop --timeout 2s");
    assert!(ended.err.contains("cannot tell whether an earlier revocation holds"), "{ended:?}");
    world.set_outage(false);
    assert!(desk.ok("revoke laptop").contains("done"));
}

#[test]
fn a_revocation_asked_for_offline_is_remembered() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    world.set_outage(true);
    let ended = desk.exits(75, "--json revoke laptop nobody --timeout 2s");
    assert_eq!(field(&lines(&ended.out), "state"), ["pending"]);
    assert!(ended.err.contains("may still fetch"), "{ended:?}");
    assert!(desk.ok("status").contains("Revoking laptop: pending"));
    world.set_outage(false);
    assert!(desk.ok("sync").contains("nobody was NOT REVOKED"));
    assert_eq!(desk.state_of("news", "laptop"), ["revoked"]);
    laptop.exits(77, "sync");
}

#[test]
fn revoking_an_admin_names_the_devices_that_may_know_no_other() {
    let world = World::new();
    let desk = world.founder();
    let (deputy, sleeper) = (world.device("ben/laptop"), world.device("cy/phone"));
    desk.admit(&sleeper, "news", "", "");
    desk.admit(&deputy, "news", "", "");
    desk.ok("role news laptop admin");
    deputy.ok("sync");
    let ended = deputy.exits(75, "revoke desk --since now --timeout 40s");
    assert!(ended.err.contains("cy/phone to find the new keys"), "{ended:?}");
    assert!(deputy.ok("status").contains("`cranny revoke ana/desk --without cy/phone`"));
    let ended = deputy.exits(0, "revoke ana/desk --without cy/phone --without nobody");
    assert!(ended.err.contains("no device or invite called nobody"), "{ended:?}");
}

#[test]
fn revoke_refuses_a_doubtful_target() {
    let world = World::new();
    let desk = world.founder();
    let (bens, cys) = (world.device("ben/laptop"), world.device("cy/laptop"));
    desk.admit(&bens, "news", "", "");
    desk.admit(&cys, "news", "", "");
    assert!(desk.exits(1, "revoke laptop").err.contains("ben/laptop"));
    assert!(desk.exits(1, "revoke labtop").err.contains("Nothing was revoked"));
    assert!(desk.exits(1, "revoke desk").err.contains("itself"));
    for line in ["revoke desk", "revoke cy/laptop"] {
        let ended = bens.exits(1, line);
        assert!(ended.err.contains("Only an admin") && ended.out.is_empty(), "{ended:?}");
    }
    assert!(desk.exits(1, "role news desk writer").err.contains("no admin"));
    desk.ok("revoke Ben/laptop --until cut-off");
    bens.exits(77, "sync");
    cys.ok("sync");
}

#[test]
fn done_waits_to_hear_about_devices_that_the_lost_one_let_in() {
    let world = World::new();
    let (desk, laptop, thief) =
        (world.founder(), world.device("ben/laptop"), world.device("ben/spare"));
    desk.admit(&laptop, "news", "", "");
    laptop.vouch_for(&thief, &desk);
    let ended = desk.exits(75, "--json revoke laptop");
    assert_eq!(field(&lines(&ended.out), "state"), ["pending", "cut-off"]);
    assert!(ended.err.contains("--since"), "{ended:?}");
    desk.ok("revoke laptop --since 1h");
    thief.exits(77, "sync");
}

#[test]
fn a_member_is_demoted_and_removed_with_all_their_devices() {
    let world = World::new();
    let (desk, laptop, phone) =
        (world.founder(), world.device("ben/laptop"), world.device("ben/phone"));
    desk.admit(&laptop, "news", "", "");
    laptop.vouch_for(&phone, &desk);
    assert_eq!(field(&desk.json("role news ben read-only --member"), "role"), ["read-only"; 2]);
    until("the phone to learn its role", || phone.json("sync")[0]["role"] == "read-only");
    desk.ok("revoke --member ben");
    laptop.exits(77, "sync");
    phone.exits(77, "sync");
}

#[test]
fn a_member_cuts_off_their_own_device_with_no_admin_online() {
    let world = World::new();
    let (desk, laptop, phone) =
        (world.founder(), world.device("ben/laptop"), world.device("ben/phone"));
    desk.admit(&phone, "news", "", "");
    phone.vouch_for(&laptop, &desk);
    let _daemon = phone.daemon();
    phone.ok("revoke laptop --until cut-off");
    laptop.exits(77, "sync");
    // This write must wait for an admin, and must not stop the state from being told.
    phone.write("news/after.txt", "for the others only");
    phone.exits(75, "sync --timeout 3s");
    assert_eq!(
        field(&phone.json("revoke laptop --until cut-off"), "state"),
        ["pending", "cut-off"]
    );
    let _admin = desk.daemon();
    phone.ok("revoke laptop");
    desk.sees("news/after.txt", "for the others only");
}

#[test]
fn the_kit_finishes_the_revocation_of_the_last_admin() {
    let world = World::new();
    let (laptop, phone, spare) =
        (world.device("ana/laptop"), world.device("ana/phone"), world.device("ana/spare"));
    spare.write("kit.txt", &world.create(&laptop, "news"));
    laptop.admit(&phone, "news", "--mine --read-only", "");
    assert!(phone.exits(1, "revoke laptop").err.contains("no admin"));
    phone.ok("revoke laptop --last-admin --until cut-off");
    laptop.exits(77, "sync");
    spare.ok("recover news --kit-file kit.txt");
    assert_eq!(spare.state_of("news", "laptop"), ["revoked"]);
    phone.ok("revoke laptop");
}

#[test]
fn the_guard_goes_by_the_present_admins_not_by_those_last_seen() {
    let world = World::new();
    let (desk, phone) = (world.founder(), world.device("ana/phone"));
    desk.admit(&phone, "news", "--mine --read-only", "");
    desk.ok("role news phone admin");
    phone.ok("revoke desk --since now");
    desk.exits(77, "sync");
}

#[test]
fn everyone_who_goes_with_a_lost_device_is_named_first() {
    let world = World::new();
    let (laptop, desk) = (world.founder(), world.device("ana/home"));
    laptop.admit(&desk, "news", "--mine", "");
    desk.ok("sync");
    // The revoker has not heard of these.
    let [editor, phone] = ["ben/pc", "ben/phone"].map(|name| world.device(name));
    laptop.admit(&editor, "news", "", "");
    editor.vouch_for(&phone, &laptop);
    let mut seat = Seat::new(&desk, "revoke desk --since 2h");
    let asked = seat.answers("Go ahead?", "n");
    assert!(asked.contains("ben/pc (writer, let in by ana/desk") && asked.contains("ben/phone"));
    seat.exits(1);

    // A time that is typed later names them too.
    let mut seat = Seat::new(&desk, "revoke desk");
    assert!(!seat.answers("Go ahead?", "y").contains("ben/"));
    seat.answers("When did it go missing?", "2h");
    assert!(seat.answers("Go ahead?", "n").contains("ben/phone"));
    seat.exits(75);
    assert_eq!(desk.state_of("news", "phone"), ["active"]);

    for line in desk.json("revoke desk --since 2h") {
        let mut named = field(line["devices"].as_array().unwrap(), "device");
        named.sort_by_key(ToString::to_string);
        assert_eq!(named, ["ana/desk", "ben/pc", "ben/phone"]);
    }
    phone.exits(77, "sync");
}

#[test]
fn a_member_is_told_that_saves_stop_until_an_admin_is_online() {
    let world = World::new();
    let (desk, laptop, phone) =
        (world.founder(), world.device("ben/laptop"), world.device("ben/phone"));
    desk.admit(&phone, "news", "", "");
    phone.vouch_for(&laptop, &desk);
    assert!(phone.exits(0, "revoke laptop --until cut-off").err.contains("Nobody can save"));
    assert!(!desk.exits(0, "revoke laptop").err.contains("Nobody can save"));
}
