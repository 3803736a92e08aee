//! Sharing a folder, and what each command says along the way.

use std::fs;

use serde_json::json;

use crate::harness::{World, field, lines};

#[test]
fn edits_travel_both_ways_with_no_daemon() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), "first words");
    laptop.write("news/notes/call.txt", "a reply");
    assert_eq!(laptop.json("status")[0]["state"], "queued");
    assert_eq!(laptop.json("sync")[0]["state"], "in-sync");
    desk.ok("sync news");
    assert_eq!(desk.read("news/notes/call.txt").unwrap(), "a reply");
    let devices = desk.json("devices");
    assert_eq!(field(&devices, "device"), ["desk", "laptop"]);
    assert_eq!(field(&devices, "role"), ["admin", "writer"]);
}

#[test]
fn a_device_fetches_only_what_it_asks_for() {
    let world = World::new();
    let (desk, phone) = (world.founder(), world.device("ana/phone"));
    desk.write("news/archive/old.txt", "long ago");
    desk.admit(&phone, "news", "--mine", "--names-only");
    phone.ok("sync");
    let listed = phone.json("ls news");
    assert_eq!(listed[0], json!({"path": "archive/old.txt", "size": 8, "fetched": false}));
    assert_eq!((listed.len(), phone.read("news/draft.txt")), (2, None));
    phone.ok("get news/draft.txt");
    phone.ok("follow news/archive");
    assert_eq!(phone.read("news/draft.txt").unwrap(), "first words");
    assert_eq!(phone.read("news/archive/old.txt").unwrap(), "long ago");
    phone.ok("evict news/archive");
    phone.ok("sync");
    desk.ok("sync");
    assert_eq!(phone.read("news/archive/old.txt"), None);
    assert_eq!(desk.read("news/archive/old.txt").unwrap(), "long ago");
    phone.exits(1, "get news/no-such-file");
}

#[test]
fn a_device_that_starts_offline_says_what_is_queued() {
    let world = World::new();
    let desk = world.founder();
    world.set_outage(true);
    desk.write("news/late.txt", "written on a train");
    let status = &desk.json("status")[0];
    assert_eq!((&status["state"], &status["queued"]), (&json!("offline"), &json!(1)));
    assert_eq!(lines(&desk.exits(75, "--json sync --timeout 1s").out)[0]["queued"], 1);
    world.set_outage(false);
    assert_eq!(desk.json("sync")[0]["queued"], 0);
}

#[test]
fn a_mass_deletion_waits_for_a_word() {
    let world = World::new();
    let desk = world.founder();
    (0..25).for_each(|index| desk.write(&format!("news/many/{index}.txt"), &index.to_string()));
    desk.ok("sync");
    fs::remove_dir_all(desk.dir.join("news/many")).unwrap();
    assert!(desk.exits(75, "sync").err.contains("cranny deletions"));
    desk.ok("deletions news --undo");
    assert_eq!(desk.read("news/many/7.txt").unwrap(), "7");
    fs::remove_dir_all(desk.dir.join("news/many")).unwrap();
    desk.exits(75, "sync");
    desk.ok("deletions news --confirm");
    assert_eq!(desk.json("ls news").len(), 1);
}

#[test]
fn an_absent_device_is_shown_holding_garbage() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    desk.write("news/draft.txt", "second words");
    desk.ok("sync");
    crate::harness::until("the old version to be past the history period", || {
        desk.json("status")[0]["held_garbage"][0]["device"] == "ben/laptop"
    });
    laptop.ok("sync");
    assert_eq!(desk.json("compact news")[0]["versions_dropped"], 1);
    assert_eq!(desk.json("check news")[0]["damaged"], json!([]));
}

#[test]
fn the_kit_restores_a_space_however_it_was_copied() {
    let world = World::new();
    let (desk, new) = (world.device("ana/desk"), world.device("ana/new"));
    let kit = world.create(&desk, "news").to_uppercase();
    desk.write("news/draft.txt", "first words");
    desk.ok("sync");
    new.write("kit.txt", &format!("\u{feff}My kit:\r\n> {}\r\n> {}\r\n", &kit[..40], &kit[40..]));
    new.write("torn.txt", &kit[..kit.len() - 9]);
    assert!(new.exits(1, "recover news --kit-file torn.txt").err.contains("wrong or missing"));
    new.ok("recover news --kit-file kit.txt");
    assert_eq!(new.read("news/draft.txt").unwrap(), "first words");

    let (signpost, newer) = (new.json("signpost news"), world.device("ana/newer"));
    newer.write("kit.txt", &format!("{kit}\n{}\n", signpost[0]["signpost"].as_str().unwrap()));
    newer.ok("recover news --kit-file kit.txt");
    assert_eq!(newer.read("news/draft.txt").unwrap(), "first words");
}

#[test]
fn mistakes_name_the_next_step() {
    let world = World::new();
    assert!(world.unnamed("new").exits(1, "status").err.contains("cranny init"));
    let desk = world.founder();
    desk.exits(2, "sync --timeout soon");
    desk.exits(2, "create other --store ftp://127.0.0.1");
    assert!(desk.exits(1, "ls elsewhere").err.contains("cranny status"));
    assert!(desk.exits(1, "join cranny-invite-abc other").err.contains("Check it from"));
    assert!(desk.exits(1, "create news/inner --store file:///unused").err.contains("overlaps"));
    assert!(desk.exits(1, "create . --store file:///unused").err.contains("own state"));
    assert!(desk.exits(1, "init renamed").err.contains("already in spaces"));
}

#[test]
fn an_invite_works_once() {
    let world = World::new();
    let (desk, first, second) = (world.founder(), world.device("ben/one"), world.device("eve/two"));
    let invite = desk.json("invite news")[0]["invite"].as_str().unwrap().to_owned();
    let join = format!("join {invite} news");
    crate::harness::until("the request to be made", || {
        first.exits(75, &format!("{join} --timeout 1s"));
        first.json("status").first().is_some_and(|space| space["state"] == "joining")
    });
    desk.ok("sync");
    first.ok(&join);
    assert!(second.exits(1, &join).err.contains("used this invite"));
    assert!(second.json("status").is_empty());
}

#[test]
fn a_folder_can_move_be_refilled_and_be_forgotten() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    fs::rename(laptop.dir.join("news"), laptop.dir.join("moved")).unwrap();
    assert_eq!(laptop.json("status")[0]["state"], "stopped");
    laptop.ok("attach moved --from news");
    fs::remove_dir_all(laptop.dir.join("moved")).unwrap();
    laptop.ok("attach moved");
    assert!(desk.exits(1, "forget news").err.contains("No other device"));
    laptop.ok("forget moved");
    assert!(laptop.json("status").is_empty());
    assert_eq!(laptop.read("moved/draft.txt").unwrap(), "first words");
}

#[test]
fn status_has_the_same_fields_in_an_outage_and_names_shared_files() {
    let world = World::new();
    let desk = world.founder();
    desk.ok("share news/draft.txt");
    let status = || desk.json("status").remove(0);
    let fields =
        |line: serde_json::Value| Vec::from_iter(line.as_object().unwrap().keys().cloned());
    let online = status();
    assert_eq!(online["links"][0]["path"], "draft.txt");
    world.set_outage(true);
    assert_eq!(fields(status()), fields(online));
}

#[test]
fn settings_out_of_range_are_wrong_usage() {
    let world = World::new();
    let desk = world.device("ana/desk");
    for setting in ["--lease 0s", "--lease 1h", "--staleness 8d"] {
        desk.exits(2, &format!("create news --store {} {setting}", world.urls()[0]));
    }
}

#[test]
fn a_code_given_to_the_wrong_command_names_the_right_one() {
    let world = World::new();
    let desk = world.founder();
    let invite = &desk.json("invite news")[0]["invite"];
    let ended = desk.exits(1, &format!("pair {}", invite.as_str().unwrap()));
    assert!(ended.err.contains("cranny join"), "{ended:?}");
}

#[test]
fn following_a_mistyped_path_says_that_nothing_is_there() {
    let world = World::new();
    let desk = world.founder();
    assert!(desk.exits(0, "follow news/foriegn").err.contains("nothing at foriegn"));
    assert_eq!(desk.exits(0, "follow news/draft.txt").err, "");
}
