//! The passphrase, the lock, and devices whose keys are gone.

use std::fs;

use crate::harness::{World, field, files, holds_text};

#[test]
fn a_passphrase_seals_the_device_file() {
    let world = World::new();
    let mut desk = world.founder();
    assert!(holds_text(&desk.home(), "127.0.0.1"));
    desk.env = vec![("CRANNY_NEW_PASSPHRASE", "five words are quite enough")];
    desk.ok("passphrase");
    assert!(!holds_text(&desk.home(), "127.0.0.1"));
    assert!(desk.exits(1, "sync").err.contains("needs its passphrase"));
    desk.env = vec![("CRANNY_PASSPHRASE", "a guess")];
    assert!(desk.exits(1, "sync").err.contains("does not open"));
    desk.env = vec![("CRANNY_PASSPHRASE", "five words are quite enough")];
    desk.ok("passphrase --remove");
    desk.env.clear();
    desk.ok("sync");
}

#[test]
fn a_locked_daemon_does_nothing_until_it_is_unlocked() {
    let world = World::new();
    let (mut desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    desk.env = vec![("CRANNY_NEW_PASSPHRASE", "open sesame")];
    desk.ok("passphrase");
    let daemon = desk.daemon();
    assert_eq!(daemon.wait_for("event"), "locked");
    for round in ["one", "two"] {
        assert!(desk.exits(1, "ls news").err.contains("`cranny unlock`"));
        laptop.write("news/reply.txt", round);
        laptop.ok("sync");
        assert_ne!(desk.read("news/reply.txt").as_deref(), Some(round));
        desk.env = vec![("CRANNY_PASSPHRASE", "open sesame")];
        desk.ok("unlock");
        desk.sees("news/reply.txt", round);
        desk.env.clear();
        desk.ok("lock");
    }
}

#[test]
fn a_device_whose_pickup_is_lost_joins_again_and_adopts_its_folder() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    let file = cranny_device::DeviceFile::read(&laptop.home(), None).unwrap();
    let ticket = &file.slots.values().next().unwrap().anchor().unwrap().ticket;
    let shares: Vec<_> = (0..3).map(|index| ticket.share_name(index).to_string()).collect();
    for object in world.objects() {
        if shares.iter().any(|share| object.ends_with(share)) {
            fs::remove_file(object).unwrap();
        }
    }
    laptop.write("news/unsaved.txt", "not lost");
    assert!(laptop.exits(1, "sync").err.contains("new invite"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["draft.txt", "unsaved.txt"]);
    desk.ok("revoke laptop");
    assert_eq!(desk.state_of("news", "laptop"), ["revoked"; 2]);
}

#[test]
fn a_home_restored_from_a_backup_loses_nothing() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    let saved: Vec<_> =
        files(&laptop.home()).into_iter().map(|f| (fs::read(&f).unwrap(), f)).collect();
    laptop.write("news/before.txt", "saved after the backup");
    laptop.ok("sync");
    // The home directory alone goes back to a backup, so the device must not reuse a number.
    saved.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    laptop.write("news/after.txt", "written after the restore");
    laptop.ok("sync");
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["after.txt", "before.txt", "draft.txt"]);
}

#[test]
fn a_lock_outlasts_a_crash_of_the_daemon() {
    let world = World::new();
    let desk = world.founder();
    let daemon = desk.daemon();
    desk.ok("lock");
    drop(daemon);
    let daemon = desk.daemon();
    assert_eq!(daemon.wait_for("event"), "locked");
    desk.ok("unlock");
    drop(daemon);
    assert_eq!(desk.daemon().wait_for("event"), "started");
}

#[test]
fn a_passphrase_opens_however_its_accents_are_encoded() {
    let world = World::new();
    let mut desk = world.device("ana/desk");
    desk.env = vec![("CRANNY_NEW_PASSPHRASE", "caf\u{e9} au lait")];
    desk.ok("passphrase");
    desk.env = vec![("CRANNY_PASSPHRASE", "cafe\u{301} au lait")];
    desk.ok("status");
}

#[test]
fn a_device_whose_own_files_are_damaged_is_told_the_way_back_and_it_works() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let damage = |file: &std::path::Path, keep| {
        let bytes = fs::read(file).unwrap();
        fs::write(file, &bytes[..keep]).unwrap();
    };
    for keep in [5000, 0] {
        laptop.ok("sync");
        let databases = files(&laptop.home().join("spaces"));
        damage(databases.iter().find(|it| it.extension().unwrap() == "db").unwrap(), keep);
        let told = laptop.exits(1, "sync").err;
        assert!(told.contains("cranny forget") && told.contains("cranny join"), "{told}");
        laptop.ok("forget news --force");
        desk.admit(&laptop, "news", "", "");
    }

    laptop.write("news/unsaved.txt", "not lost");
    damage(&laptop.home().join("device"), 40);
    let told = laptop.exits(1, "sync").err;
    assert!(told.contains("cranny/device") && told.contains("cranny init"), "{told}");
    laptop.ok("init laptop --member ben");
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["draft.txt", "unsaved.txt"]);
}

#[test]
fn a_new_passphrase_makes_every_earlier_device_file_worthless() {
    let world = World::new();
    let mut desk = world.founder();
    let copy = |desk: &crate::harness::Device, name| {
        let remnant = world.unnamed(name);
        fs::create_dir_all(remnant.home()).unwrap();
        fs::copy(desk.home().join("device"), remnant.home().join("device")).unwrap();
        remnant
    };
    let assert_worthless = |remnant: &crate::harness::Device| {
        // `status` waits for two leases only, and its giving up says nothing about the keys.
        let mut trouble = String::new();
        crate::harness::until("the stores answer", || {
            trouble = remnant.json("status")[0]["trouble"].to_string();
            !trouble.contains("did not answer in time")
        });
        assert!(trouble.contains("no longer hold"), "{trouble}");
    };
    let unsealed = copy(&desk, "unsealed");
    desk.env = vec![("CRANNY_NEW_PASSPHRASE", "weak")];
    desk.ok("passphrase");
    assert_worthless(&unsealed);

    let mut weak = copy(&desk, "weak");
    weak.env = vec![("CRANNY_PASSPHRASE", "weak")];
    desk.env = vec![("CRANNY_PASSPHRASE", "weak"), ("CRANNY_NEW_PASSPHRASE", "much stronger")];
    world.set_outage(true);
    assert!(desk.exits(75, "passphrase --timeout 5s").err.contains("STILL OPEN"));
    world.set_outage(false);
    desk.env = vec![("CRANNY_PASSPHRASE", "much stronger")];
    assert!(desk.ok("status").contains("without the passphrase"));
    desk.ok("sync");
    assert_worthless(&weak);
    let status = desk.ok("status");
    assert!(!status.contains("without the passphrase"), "{status}");
    desk.write("news/later.txt", "still a member");
    desk.ok("sync");
}
