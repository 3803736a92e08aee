//! Spaces that the last program of format 1 made, with that program still at work in them.
//!
//! It is looked for on the PATH as `cranny-format-1`. `.ci/run` builds it.

mod mishaps;
mod people;

use crate::harness::{Device, World, field, until};

/// Devices that run the old program: an admin with one saved file, and others that it has let in.
fn old_space<const N: usize>(world: &World, names: [&str; N]) -> Option<(String, [Device; N])> {
    let release = cranny_testkit::find("cranny-format-1")?;
    let devices = names.map(|name| {
        let device = Device { release: Some(release.clone()), ..world.unnamed(name) };
        device.ok(&format!("init {name} --member {name}"));
        device
    });
    let kit = world.create(&devices[0], "news");
    devices[0].write("news/draft.txt", "first words");
    devices[0].ok("sync");
    devices[1..].iter().for_each(|device| devices[0].admit(device, "news", "", ""));
    Some((kit, devices))
}

fn upgraded(device: Device) -> Device {
    Device { release: None, ..device }
}

/// Checks that the old program saves nothing more, and that its write reaches `admin` once it is upgraded.
#[track_caller]
fn catches_up(old: Device, admin: &Device) -> Device {
    let path = format!("news/from-{}.txt", old.dir.file_name().unwrap().display());
    old.write(&path, "kept");
    old.exits(75, "sync --timeout 5s");
    let new = upgraded(old);
    new.ok("sync");
    admin.ok("sync");
    assert_eq!(admin.read(&path).unwrap(), "kept");
    assert_eq!(new.read("news/draft.txt"), admin.read("news/draft.txt"));
    new
}

#[test]
fn an_old_program_saves_nothing_after_the_upgrade_and_loses_nothing() {
    let world = World::new();
    let Some((_, [desk, laptop])) = old_space(&world, ["desk", "laptop"]) else { return };
    let link = desk.json("share news/draft.txt")[0]["link"].as_str().unwrap().to_owned();
    laptop.write("news/before.txt", "saved in format 1");
    laptop.ok("sync");
    let desk = upgraded(desk);
    desk.write("news/draft.txt", "second words");
    desk.ok("sync");
    assert_eq!(desk.read("news/before.txt").unwrap(), "saved in format 1");

    laptop.write("news/after.txt", "kept until the upgrade");
    let refused = laptop.exits(75, "sync --timeout 5s");
    assert!(refused.err.contains("needs-a-newer-version"), "{refused:?}");
    let laptop = upgraded(laptop);
    laptop.ok("sync");
    desk.ok("sync");
    assert_eq!(desk.read("news/after.txt").unwrap(), "kept until the upgrade");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), "second words");
    let lawyer = world.unnamed("lawyer");
    lawyer.ok(&format!("open {link} copy.txt"));
    assert_eq!(lawyer.read("copy.txt").unwrap(), "first words");
    assert_eq!(desk.json("share news/draft.txt --redundant")[0]["link"], link);
    lawyer.ok(&format!("open {link} copy.txt"));
    assert_eq!(lawyer.read("copy.txt").unwrap(), "second words");
    desk.ok("check news");
}

#[test]
fn a_member_who_upgrades_first_keeps_working_beside_the_old_admin() {
    let world = World::new();
    let Some((_, [desk, laptop, lost])) = old_space(&world, ["desk", "laptop", "lost"]) else {
        return;
    };
    let laptop = upgraded(laptop);
    desk.ok("revoke lost --since now");
    desk.write("news/draft.txt", "under new keys");
    desk.ok("sync");
    laptop.write("news/mine.txt", "saved in format 1");
    laptop.ok("sync");
    desk.ok("sync");
    assert_eq!(desk.read("news/mine.txt").unwrap(), "saved in format 1");
    let waiting = laptop.exits(75, "invite news --mine --timeout 5s");
    assert!(waiting.err.contains("to upgrade it"), "{waiting:?}");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), "under new keys");

    let desk = upgraded(desk);
    desk.ok("sync");
    laptop.write("news/mine.txt", "saved in format 2");
    laptop.ok("sync");
    desk.ok("sync");
    assert_eq!(desk.read("news/mine.txt").unwrap(), "saved in format 2");
    assert_eq!(laptop.state_of("news", "lost"), ["revoked"]);
    upgraded(lost).exits(77, "sync");
}

#[test]
fn a_sleeper_and_the_old_kit_get_through_rotations_in_both_formats() {
    let world = World::new();
    let names = ["desk", "sleeper", "first", "second"];
    let Some((kit, [desk, sleeper, ..])) = old_space(&world, names) else { return };
    desk.ok("revoke first --since now");
    let desk = upgraded(desk);
    assert_eq!(desk.json("revoke second --since now").last().unwrap()["state"], "done");
    desk.write("news/draft.txt", "latest words");
    desk.ok("sync");

    let old_spare = Device { release: sleeper.release.clone(), ..world.unnamed("old") };
    old_spare.ok("init old --member ana");
    old_spare.write("kit.txt", &kit);
    assert_ne!(old_spare.run(&format!("recover {kit} news --timeout 5s")).status, Some(0));
    let (sleeper, spare) = (upgraded(sleeper), world.device("ana/spare"));
    sleeper.ok("sync");
    spare.write("kit.txt", &kit);
    spare.ok("recover --kit-file kit.txt news");
    for device in [sleeper, spare] {
        assert_eq!(device.read("news/draft.txt").unwrap(), "latest words");
        assert_eq!(device.state_of("news", "first"), ["revoked"]);
    }
}

#[test]
fn a_revocation_under_way_is_finished_after_the_upgrade() {
    let world = World::new();
    let Some((_, [desk, lost])) = old_space(&world, ["desk", "lost"]) else { return };
    let before = world.objects();
    // With a store out it gets as far as the cut-off and the new keys.
    world.set_only_outage(2);
    let states = desk.exits(75, "--json revoke lost --since now --timeout 15s").out;
    assert!(states.contains("cut-off") && !states.contains("\"done\""), "{states}");
    world.set_outage(false);

    let desk = upgraded(desk);
    assert_eq!(desk.json("revoke lost").last().unwrap()["state"], "done");
    assert_eq!(field(&desk.json("ls news"), "path"), ["draft.txt"]);
    assert!(before.iter().any(|object| !object.exists()));
    desk.ok("check news");
    lost.exits(77, "sync");
}

#[test]
fn two_admins_that_upgrade_at_once_begin_one_chain_and_lose_no_save_of_a_running_old_program() {
    let world = World::new();
    let Some((_, [desk, deputy, writer])) = old_space(&world, ["desk", "deputy", "writer"]) else {
        return;
    };
    desk.ok("role news deputy admin");
    deputy.ok("sync");
    let admins = [upgraded(desk), upgraded(deputy)];
    let (mut saved, _daemons) = (Vec::new(), admins.each_ref().map(|admin| admin.start("run")));
    until("the old program to stop saving", || {
        let path = format!("news/{}.txt", saved.len());
        writer.write(&path, "saved");
        let is_saved = writer.run("sync --timeout 10s").status == Some(0);
        saved.extend(is_saved.then_some(path));
        !is_saved
    });
    for (index, admin) in admins.iter().enumerate() {
        admin.write(&format!("news/admin{index}.txt"), "saved");
        saved.push(format!("news/admin{index}.txt"));
    }
    admins.iter().for_each(|admin| saved.iter().for_each(|path| admin.sees(path, "saved")));
}

#[test]
fn a_new_program_joins_through_an_old_admin() {
    let world = World::new();
    let Some((_, [desk])) = old_space(&world, ["desk"]) else { return };
    let laptop = world.device("ben/laptop");
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), "first words");
    upgraded(desk).ok("sync");
    laptop.write("news/mine.txt", "mine");
    laptop.ok("sync");
}
