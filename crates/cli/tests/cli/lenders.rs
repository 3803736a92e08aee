//! Keeping older files in a vault, and lending them.

use serde_json::{Value, json};

use crate::harness::{Device, World, field, until};

const OLD: &str = "first words";

/// `ana/desk`, which has vaulted `news/draft.txt`, and has the kit in `kit.txt`.
fn lender(world: &World) -> Device {
    let desk = world.device("ana/desk");
    let kit = world.create(&desk, "news");
    desk.write("kit.txt", &kit);
    desk.write("news/draft.txt", OLD);
    desk.ok("sync");
    assert_eq!(status(&desk)["vaulted_bytes"], 0);
    desk.ok("lender on news --kit-file kit.txt --after 0s");
    desk.ok("sync");
    desk.ok("lender on news --kit-file kit.txt");
    desk
}

/// On a busy machine `status` may give up before the space is open, and then knows nothing of the vault.
fn status(device: &Device) -> Value {
    let mut line = Value::Null;
    until("an answer in time", || {
        line = device.json("status news").remove(0);
        !line["trouble"].to_string().contains("stores did not answer in time")
    });
    line
}

#[test]
fn an_old_file_waits_for_a_lender_and_recent_work_does_not() {
    let world = World::new();
    let (desk, laptop) = (lender(&world), world.device("ben/laptop"));
    desk.write("news/today.txt", "recent");
    desk.admit(&laptop, "news", "", "--names-only");
    let told = status(&laptop);
    assert_eq!(told["lenders"], json!(["ana/desk"]));
    assert!(told["vaulted_bytes"].as_u64() > Some(0) && told["common_bytes"].as_u64() > Some(0));
    assert!(laptop.ok("status").contains("only while ana/desk is running"));

    laptop.ok("get news/today.txt");
    assert!(laptop.exits(75, "get news/draft.txt").err.contains("waits for a keeper"));
    let _lending = desk.daemon();
    laptop.ok("get news/draft.txt");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), OLD);
}

#[test]
fn a_follower_saves_meanwhile_and_catches_up_once_a_lender_runs() {
    let world = World::new();
    let (desk, laptop) = (lender(&world), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "--names-only");
    let _running = laptop.daemon();
    assert!(laptop.exits(75, "follow news").err.contains("waits for a keeper"));
    until("the file to wait", || status(&laptop)["waiting"][0]["cause"] == "lender");
    assert!(laptop.ok("status").contains("Waiting: draft.txt"));
    until("the verdict", || laptop.ok("status").contains("others' waits for a keeper"));
    laptop.write("news/reply.txt", "written with no keeper");
    until("the save", || status(&laptop)["saved"] == 1 && status(&laptop)["queued"] == 0);

    let _lending = desk.daemon();
    laptop.sees("news/draft.txt", OLD);
    desk.sees("news/reply.txt", "written with no keeper");
}

#[test]
fn revoke_goes_on_to_moved_and_exposure_lists_the_loans() {
    let world = World::new();
    let (desk, laptop) = (lender(&world), world.device("ben/laptop"));
    let spare = world.device("cy/spare");
    desk.admit(&laptop, "news", "", "--names-only");
    desk.admit(&spare, "news", "", "--names-only");
    let _lending = desk.daemon();
    laptop.ok("get news/draft.txt");
    let states = desk.json("revoke laptop --until moved");
    assert_eq!(field(&states, "state"), ["pending", "cut-off", "done", "moved"]);
    assert_eq!(status(&desk)["revocations"][0]["moved"], true);
    assert_eq!(desk.json("exposure laptop")[0]["lent"][0]["path"], "draft.txt");
    assert_eq!(desk.json("exposure spare")[0]["lent"], json!([]));
    assert!(spare.ok("exposure laptop").contains("Run this on a keeper"));
    spare.ok("get news/draft.txt");
    assert_eq!(spare.read("news/draft.txt").unwrap(), OLD);
}

#[test]
fn turning_the_vault_off_leaves_every_file_open_with_no_lender() {
    let world = World::new();
    let (desk, laptop) = (lender(&world), world.device("ben/laptop"));
    let refused = crate::harness::Ended::of(desk.bare("lender off news"));
    assert!(refused.status == Some(1) && refused.err.contains("last keeper"), "{refused:?}");
    for _ in 0..2 {
        let told = desk.json("lender off news").remove(0);
        assert_eq!((&told["vaulted_bytes"], &told["lenders"]), (&json!(0), &json!([])));
    }
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), OLD);
    assert_eq!(field(&desk.json("revoke laptop --until moved"), "state").last().unwrap(), "moved");
}

#[test]
fn a_store_is_removed_only_once_a_lender_has_moved_the_vault_off_it() {
    let world = World::new();
    let (desk, admin) = (lender(&world), world.device("ben/desk"));
    desk.admit(&admin, "news", "--admin", "--names-only");
    let remove = format!("store remove news {}", world.urls()[0]);
    let mut removing = admin.start(&format!("{remove} --timeout 120s"));
    until("the wait", || {
        admin.run(&format!("{remove} --timeout 5s")).err.contains("keeper has yet")
    });
    assert!(!removing.has_ended());
    let _lending = desk.daemon();
    removing.finish(0);
    world.set_only_outage(0);
    admin.ok("get news/draft.txt");
}

#[test]
fn the_kit_gets_the_vault_back_after_the_only_lender_is_lost() {
    let world = World::new();
    let (desk, spare) = (lender(&world), world.device("ana/spare"));
    spare.write("kit.txt", &desk.read("kit.txt").unwrap());
    spare.ok("recover news --kit-file kit.txt --names-only");
    spare.ok("revoke desk --since now --until cut-off");
    let _running = spare.daemon();
    until("advice", || spare.ok("status").contains("cranny lender on"));
    assert_eq!(spare.state_of("news", "desk"), ["cut-off"]);
    spare.ok("lender on news --kit-file kit.txt");
    spare.ok("revoke desk --since now");
    spare.ok("get news/draft.txt");
    assert_eq!(spare.read("news/draft.txt").unwrap(), OLD);
}

#[test]
fn only_an_admin_with_this_spaces_kit_can_lend() {
    let world = World::new();
    let (desk, laptop) = (lender(&world), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "--names-only");
    laptop.write("kit.txt", &desk.read("kit.txt").unwrap());
    assert!(laptop.exits(1, "lender on news --kit-file kit.txt").err.contains("Only an admin"));
    desk.write("other.txt", &world.create(&desk, "photos"));
    assert!(desk.exits(1, "lender on news --kit-file other.txt").err.contains("another space"));
    desk.write("torn.txt", "cranny-kit-");
    desk.exits(1, "lender on news --kit-file torn.txt");
    desk.exits(2, "lender on news");
    assert_eq!(status(&desk)["lenders"], json!(["ana/desk"]));
}

/// `ana/desk`, which is off, and a member's two devices.
fn space_with_a_member(world: &World) -> (Device, String, Device, Device) {
    let desk = world.device("ana/desk");
    let kit = world.create(&desk, "news");
    desk.write("news/draft.txt", OLD);
    desk.ok("sync");
    let (laptop, phone) = (world.device("ben/laptop"), world.device("ben/phone"));
    desk.admit(&laptop, "news", "", "--names-only");
    {
        let _admitting = desk.daemon();
        laptop.admit(&phone, "news", "--mine", "--names-only");
    }
    (desk, kit, laptop, phone)
}

#[test]
fn with_a_keeper_alone_a_members_revocation_is_done_saves_go_on_and_a_device_gets_in() {
    let world = World::new();
    let (desk, kit, laptop, _phone) = space_with_a_member(&world);
    let machine = world.unnamed("machine");
    machine.write("kit.txt", &kit);
    let invite = desk.json("invite news --admin").remove(0)["invite"].as_str().unwrap().to_owned();
    let command = format!("keeper {invite} news --kit-file kit.txt");
    {
        let _admitting = desk.daemon();
        let told = machine.json(&command).remove(0);
        assert_eq!(told["keeper"], "keeper/keeper");
        assert_eq!(told["vaults_after_s"], 120.0);
    }
    let again = machine.exits(0, &format!("{command} --after 1s --yes"));
    assert!(again.err.contains("a fresh save can depend on a keeper"), "{again:?}");
    assert!(again.out.contains("older than 1s") && machine.read("news/draft.txt").is_none());

    let _keeping = machine.daemon();
    assert_eq!(field(&laptop.json("revoke phone --since now"), "state").last().unwrap(), "done");
    laptop.write("news/reply.txt", "saved with no other admin");
    laptop.ok("sync");
    let spare = world.device("ben/spare");
    laptop.admit(&spare, "news", "--mine", "");
    spare.ok("sync");
    assert_eq!(spare.read("news/reply.txt").unwrap(), "saved with no other admin");
    assert_eq!(spare.read("news/draft.txt").unwrap(), OLD);
}

#[test]
fn with_no_keeper_a_frozen_save_says_whom_it_waits_for() {
    let world = World::new();
    let (_desk, _, laptop, _phone) = space_with_a_member(&world);
    laptop.ok("revoke phone --since now --until cut-off");
    laptop.write("news/reply.txt", "queued");
    let ended = laptop.exits(75, "sync --timeout 10s");
    assert!(format!("{}{}", ended.out, ended.err).contains("ana/desk"), "{ended:?}");
    assert!(laptop.run("status").out.contains("Saves wait for ana/desk"));
}

#[test]
fn a_keeper_needs_this_spaces_kit_and_an_admins_invite() {
    let world = World::new();
    let (desk, machine) = (world.device("ana/desk"), world.device("ana/nas"));
    machine.write("kit.txt", &world.create(&desk, "news"));
    machine.write("other.txt", &world.create(&desk, "photos"));
    let invite = desk.json("invite news").remove(0)["invite"].as_str().unwrap().to_owned();
    let refusal =
        |kit| machine.exits(1, &format!("keeper {invite} news --kit-file {kit} --yes")).err;
    assert!(refusal("other.txt").contains("another space"));
    machine.exits(2, "keeper - news --kit-file - --yes");
    let _admitting = desk.daemon();
    assert!(refusal("kit.txt").contains("Only an admin"));
}
