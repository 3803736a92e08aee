//! Invites, pairings and passphrases from before the upgrade.

use super::{catches_up, old_space, upgraded};
use crate::harness::{Device, World, field, until};

/// A device that runs the old program, and has asked to join through `sponsor`.
fn applicant(world: &World, sponsor: &Device, terms: &str) -> Device {
    let invite = &sponsor.json(&format!("invite news {terms}"))[0]["invite"];
    let joiner = Device { release: sponsor.release.clone(), ..world.unnamed("joiner") };
    joiner.ok("init joiner --member joiner");
    joiner.exits(75, &format!("join {} news --timeout 3s", invite.as_str().unwrap()));
    joiner
}

/// Has `others` sync until the joiner has its files, and checks that its writes reach the first.
#[track_caller]
fn gets_in(joiner: Device, others: &[&Device]) {
    let joiner = upgraded(joiner);
    until("the joiner to be in", || {
        others.iter().for_each(|device| drop(device.run("sync --timeout 30s")));
        let ended = joiner.run("sync --timeout 3s");
        assert!([Some(0), Some(75)].contains(&ended.status), "{ended:?}");
        joiner.read("news/draft.txt").is_some()
    });
    joiner.write("news/mine.txt", "mine");
    joiner.ok("sync");
    others[0].ok("sync");
    assert_eq!(others[0].read("news/mine.txt").unwrap(), "mine");
}

#[test]
fn an_invite_outlasts_its_sponsors_upgrade_and_an_old_joiners_tries() {
    let world = World::new();
    let Some((_, [desk])) = old_space(&world, ["desk"]) else { return };
    let joiner = applicant(&world, &desk, "");
    let desk = upgraded(desk);
    desk.ok("sync");
    joiner.write("news/mine.txt", "mine");
    assert_ne!(joiner.run("sync --timeout 3s").status, Some(0));
    gets_in(joiner, &[&desk]);
}

#[test]
fn an_invite_waits_while_its_sponsor_is_upgraded_and_no_admin_is() {
    let world = World::new();
    let Some((_, [desk, laptop])) = old_space(&world, ["desk", "laptop"]) else { return };
    let joiner = upgraded(applicant(&world, &laptop, "--mine"));
    let laptop = upgraded(laptop);
    laptop.run("sync --timeout 10s");
    joiner.exits(75, "sync --timeout 3s");
    gets_in(joiner, &[&upgraded(desk), &laptop]);
}

#[test]
fn an_old_admin_that_was_stopped_lets_its_joiner_in_once_it_is_upgraded() {
    let world = World::new();
    let Some((_, [desk, deputy])) = old_space(&world, ["desk", "deputy"]) else { return };
    desk.ok("role news deputy admin");
    deputy.ok("sync");
    let joiner = applicant(&world, &deputy, "");
    upgraded(desk).ok("sync");
    deputy.exits(75, "sync --timeout 5s");
    gets_in(joiner, &[&upgraded(deputy)]);
}

#[test]
fn a_joiner_that_was_answered_before_the_upgrade_is_stopped_and_then_catches_up() {
    let world = World::new();
    let Some((_, [desk])) = old_space(&world, ["desk"]) else { return };
    let joiner = applicant(&world, &desk, "");
    desk.ok("sync");
    let desk = upgraded(desk);
    desk.ok("sync");
    catches_up(joiner, &desk);
}

#[test]
fn a_pairing_and_a_passphrase_outlast_the_upgrade_and_a_traveller_comes_back() {
    let world = World::new();
    let Some((_, [mut desk])) = old_space(&world, ["desk"]) else { return };
    let [laptop, traveller] = ["laptop", "traveller"].map(|name| {
        let device = Device { release: desk.release.clone(), ..world.unnamed(name) };
        device.ok(&format!("init {name} --member desk"));
        pair(&desk, &device);
        device.ok("sync");
        device
    });
    traveller.ok("--json travel");
    desk.env = vec![("CRANNY_NEW_PASSPHRASE", "secret")];
    desk.ok("passphrase");
    desk.env = vec![("CRANNY_PASSPHRASE", "secret")];
    let desk = upgraded(desk);
    desk.ok("sync");

    // It cannot tell whether its last file is saved, so it must not remove it.
    laptop.write("Cranny/news/unsaved.txt", "the only copy");
    assert_ne!(laptop.run("--json travel --timeout 5s").status, Some(0));
    let laptop = upgraded(laptop);
    world.create(&desk, "later");
    desk.write("later/a.txt", "a later space");
    until("the later space to arrive", || {
        [&desk, &laptop].iter().for_each(|device| drop(device.run("sync")));
        laptop.read("Cranny/later/a.txt").is_some()
    });
    let traveller = upgraded(traveller);
    pair(&desk, &traveller);
    traveller.ok("sync");
    assert_eq!(traveller.read("Cranny/news/unsaved.txt").unwrap(), "the only copy");
    assert_eq!(field(&desk.json("revoke laptop"), "state").last().unwrap(), "done");
}

fn pair(old: &Device, new: &Device) {
    let showing = old.start("--json pair");
    let answering = new.start(&format!("--json pair {}", showing.wait_for("code")));
    showing.finish(0);
    answering.finish(0);
}
