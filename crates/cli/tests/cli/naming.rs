//! Whom a name means, when the list of devices is old or the request has to wait.

use crate::harness::{World, field, lines};

#[test]
fn a_remembered_name_means_the_device_that_was_known_and_no_later_namesake() {
    let world = World::new();
    let [office, lost, later] = ["ben/office", "cy/laptop", "di/laptop"].map(|it| world.device(it));
    let desk = world.founder();
    desk.admit(&office, "news", "--admin", "");
    desk.admit(&lost, "news", "", "");
    world.set_outage(true);
    desk.exits(75, "revoke laptop --since now --timeout 2s");
    world.set_outage(false);
    office.admit(&later, "news", "", "");
    assert!(desk.ok("sync").contains("di/laptop"));
    lost.exits(77, "sync");
    later.ok("sync");
}

#[test]
fn a_remembered_name_that_fits_two_spaces_devices_revokes_neither_and_says_so_once_more() {
    let world = World::new();
    let [bens, cys, phone] = ["ben/laptop", "cy/laptop", "cy/phone"].map(|it| world.device(it));
    let desk = world.founder();
    world.create(&desk, "club");
    desk.admit(&bens, "news", "", "");
    desk.admit(&cys, "club", "", "");
    desk.admit(&phone, "club", "", "");
    world.set_outage(true);
    desk.exits(75, "revoke laptop --timeout 2s");
    world.set_outage(false);
    for line in ["sync news", "sync club"] {
        assert!(desk.ok(line).contains("laptop was NOT REVOKED"));
    }
    assert!(desk.exits(0, "revoke phone").err.contains("laptop was NOT REVOKED"));
    bens.ok("sync");
    cys.ok("sync");
}

#[test]
fn a_refused_name_is_not_remembered_and_lists_every_id_of_each_device() {
    let world = World::new();
    let (desk, bens, cys) =
        (world.founder(), world.device("ben/laptop"), world.device("cy/laptop"));
    world.create(&desk, "club");
    desk.admit(&bens, "news", "", "");
    desk.admit(&bens, "club", "", "");
    desk.admit(&cys, "club", "", "");
    let refusal = desk.exits(1, "revoke laptop").err;
    assert!(!desk.ok("status").contains("laptop"));
    let mut entries = desk.json("devices");
    entries.retain(|it| it["member"] == "ben");
    let ids = Vec::from_iter(entries.iter().map(|it| &it["id"].as_str().unwrap()[..8]));
    assert!(ids.len() == 2 && refusal.contains(&ids.join(" ")), "{refusal}");
    assert!(desk.exits(0, &format!("revoke {}", ids[0])).err.contains("STAYS IN"));
    let refusal = desk.exits(1, "revoke laptop").err;
    assert!(refusal.contains(r#""ben/laptop" (partly revoked, id "#), "{refusal}");
    bens.ok("sync news");
}

#[test]
fn an_invite_goes_by_the_role_that_this_device_has_now() {
    let world = World::new();
    let (desk, office) = (world.founder(), world.device("ben/office"));
    desk.admit(&office, "news", "--admin", "");
    desk.ok("role news office writer");
    office.exits(1, "invite news");
    desk.ok("role news office admin");
    office.ok("invite news");
}

#[test]
fn done_is_not_said_while_this_device_is_out_of_one_of_its_spaces() {
    let world = World::new();
    let (laptop, phone) = (world.founder(), world.device("ana/phone"));
    world.create(&laptop, "legal");
    laptop.admit(&phone, "news", "--mine", "");
    laptop.admit(&phone, "legal", "--mine", "");
    laptop.ok("revoke phone --space legal");
    phone.exits(77, "sync legal");
    let ended = phone.exits(1, "--json revoke desk --since now");
    assert_eq!(field(&lines(&ended.out), "state"), ["pending"]);
    assert!(ended.err.contains("legal"), "{ended:?}");
    laptop.exits(77, "sync news");
}

#[test]
fn a_revocation_that_is_done_keeps_no_device_from_leaving_offline() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    desk.admit(&world.device("cy/office"), "news", "--admin", "");
    desk.ok("revoke laptop");
    world.set_outage(true);
    assert!(!desk.exits(0, "travel --offline").err.contains("laptop"));
}
