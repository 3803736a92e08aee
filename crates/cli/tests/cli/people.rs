//! Names that several people go by, and devices that a user should look at.

use serde_json::Value;

use crate::harness::{Device, World, field};

fn id_of(device: &Device, name: &str) -> String {
    let devices = device.json("devices news");
    devices.iter().find(|it| it["device"] == name).unwrap()["id"].as_str().unwrap().to_owned()
}

fn causes(device: &Device, folder: &str) -> Vec<Value> {
    field(device.json(&format!("status {folder}"))[0]["notices"].as_array().unwrap(), "cause")
}

#[test]
fn a_name_that_two_people_go_by_is_refused_and_an_id_stands_for_one() {
    let world = World::new();
    let desk = world.founder();
    let [laptop, phone, other] = ["sam/laptop", "sam/phone", "Sam/pc"].map(|it| world.device(it));
    desk.admit(&laptop, "news", "", "");
    laptop.vouch_for(&phone, &desk);
    desk.admit(&other, "news", "--read-only", "");
    for line in ["role news sam admin --member", "revoke --member sam"] {
        assert!(desk.exits(1, line).err.contains("Several people"));
    }
    assert!(other.exits(1, "revoke laptop").err.contains("invited apart"));
    let promoted = desk.json(&format!("role news {} admin --member", id_of(&desk, "phone")));
    assert_eq!(field(&promoted, "role"), ["admin"; 2]);
    assert_eq!(other.json("sync")[0]["role"], "read-only");
}

#[test]
fn namesakes_in_different_spaces_are_not_revoked_together() {
    let world = World::new();
    let (desk, one, other) = (world.founder(), world.device("sam/pc"), world.device("sam/phone"));
    world.create(&desk, "club");
    desk.admit(&one, "news", "", "");
    desk.admit(&other, "club", "", "");
    assert!(desk.exits(1, "revoke --member sam").err.contains("Several people"));
    desk.ok("revoke --member sam --space news --until cut-off");
    other.ok("sync");
}

#[test]
fn an_admin_hears_that_a_device_in_their_space_is_revoked_from_another() {
    let world = World::new();
    let (ana, bo, laptop) = (world.founder(), world.device("bo/pc"), world.device("cy/laptop"));
    world.create(&bo, "second");
    ana.admit(&laptop, "news", "", "");
    ana.admit(&bo, "news", "", "");
    bo.admit(&laptop, "second", "", "");
    ana.ok("revoke laptop --since now");
    // No command has both spaces open.
    bo.ok("sync news");
    let warnings = &bo.json("status second")[0]["warnings"];
    assert!(warnings[0].as_str().unwrap().contains("cy/laptop is revoked from"), "{warnings}");
    assert!(bo.exits(0, "sync second").err.contains("STILL IN"));
    let daemon = bo.daemon();
    crate::harness::until("the log to say so", || daemon.output().contains("revoked-elsewhere"));
    bo.ok("devices second --checked");
    assert!(causes(&bo, "second").is_empty());
}

#[test]
fn an_admin_hears_of_a_recovery_and_of_devices_that_others_let_in() {
    let world = World::new();
    let [desk, laptop, colleague, thief, spare] =
        ["ana/desk", "ben/laptop", "cy/pc", "ben/new", "ana/spare"].map(|it| world.device(it));
    spare.write("kit.txt", &world.create(&desk, "news"));
    desk.admit(&laptop, "news", "", "");
    desk.admit(&colleague, "news", "--admin", "");
    assert!(causes(&desk, "news").is_empty() && causes(&colleague, "news").is_empty());
    laptop.vouch_for(&thief, &desk);
    spare.ok("recover news --kit-file kit.txt");
    for admin in [&desk, &colleague] {
        let told = admin.exits(0, "sync").err;
        assert!(told.contains("RECOVERY KIT") && told.contains("let in ben/new"), "{told}");
        assert_eq!(causes(admin, "news"), ["recovered", "new-device"]);
    }
    assert!(causes(&spare, "news").is_empty());
    desk.ok("devices --checked");
    assert!(causes(&desk, "news").is_empty());
}
