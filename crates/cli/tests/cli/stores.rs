//! Changing a space's stores, and credentials that hold a revocation back.

use std::time::Duration;

use cranny_store::server::{Faults, Server};

use crate::harness::{Device, Ended, World, field, files, lines, until};

const TOKEN: &str = "CRANNY_STORE_TOKEN";

/// A space on one store that accepts the token `old`: its admin, a writer, and a laptop to lose.
fn space_on(world: &World, store: &Server) -> [Device; 3] {
    store.set_tokens(vec!["old".into(), "new".into()]);
    let [mut desk, tablet, laptop] =
        ["ana/desk", "cy/tablet", "ben/laptop"].map(|d| world.device(d));
    desk.env = vec![(TOKEN, "old")];
    desk.ok(&format!("create news --staleness 0s --lease 1s --store {}", store.url()));
    desk.write("news/draft.txt", "first words");
    desk.ok("sync");
    desk.admit(&tablet, "news", "", "");
    desk.admit(&laptop, "news", "", "");
    [desk, tablet, laptop]
}

/// Takes a revocation as far as it goes unaided, and returns the states reached and the advice.
fn revoke_until_stuck(desk: &Device, who: &str) -> (Vec<serde_json::Value>, String) {
    desk.exits(75, &format!("revoke {who} --timeout 1s"));
    let _daemon = desk.daemon();
    until("only the user's step to be left", || desk.ok("--json status").contains("you to "));
    let ended = desk.exits(75, &format!("--json revoke {who} --timeout 5s"));
    (field(&lines(&ended.out), "state"), ended.err)
}

#[test]
fn done_waits_until_a_credential_that_lists_is_refused() {
    let world = World::new();
    let (store, _) = world.store("lists", Faults { listing: true, ..Faults::default() });
    let [mut desk, tablet, _laptop] = space_on(&world, &store);
    let (states, advice) = revoke_until_stuck(&desk, "laptop");
    assert_eq!(states, ["pending", "cut-off"]);
    assert!(advice.contains("cranny store credential"), "{advice}");
    desk.exits(1, &format!("store cancelled news {} laptop", store.url()));

    desk.env = vec![(TOKEN, "new")];
    desk.ok(&format!("store credential news {}", store.url()));
    let (states, advice) = revoke_until_stuck(&desk, "laptop");
    assert_eq!(states, ["pending", "cut-off"], "replacing it cancels nothing");
    assert!(advice.contains("remove the token"), "{advice}");

    tablet.ok("sync");
    assert!(tablet.ok("--json status").contains("cancel the old credential"));
    store.set_tokens(vec!["new".into()]);
    assert_eq!(desk.json("revoke laptop").last().unwrap()["state"], "done");
    desk.ok("sync");
    tablet.ok("sync");
    assert!(!tablet.ok("--json status").contains("cancel the old credential"));
    assert_eq!(tablet.read("news/draft.txt").unwrap(), "first words");
}

#[test]
fn undelete_on_a_home_store_holds_back_the_cut_off() {
    let world = World::new();
    let (store, _) = world.store("trash", Faults { undelete: true, ..Faults::default() });
    let [mut desk, mut tablet, _laptop] = space_on(&world, &store);
    let (states, advice) = revoke_until_stuck(&desk, "laptop");
    assert_eq!(states, ["pending"]);
    assert!(advice.contains("`cut off` waits"), "{advice}");
    desk.env = vec![(TOKEN, "new")];
    desk.ok(&format!("store credential news {}", store.url()));
    store.set_tokens(vec!["new".into()]);
    assert_eq!(desk.json("revoke laptop").last().unwrap()["state"], "done");

    // The tablet was away for the change, and is let back in by hand.
    assert!(tablet.exits(75, "sync --timeout 3s").err.contains("refused the credential"));
    tablet.env = vec![(TOKEN, "new")];
    let login = tablet.json(&format!("store login {}", store.url()));
    assert_eq!(login.last().unwrap()["own_credential"], false);
    tablet.ok("sync");
    assert_eq!(tablet.read("news/draft.txt").unwrap(), "first words");
}

#[test]
fn a_devices_own_credential_is_cancelled_without_disturbing_others() {
    let world = World::new();
    let (store, _) = world.store("lists", Faults { listing: true, ..Faults::default() });
    let mut devices = space_on(&world, &store);
    store.set_tokens(["old", "a", "b", "c"].map(Into::into).into());
    for (device, token) in devices.iter_mut().zip(["a", "b", "c"]) {
        device.env = vec![(TOKEN, token)];
        device.ok(&format!("store login {}", store.url()));
    }
    let [desk, tablet, _laptop] = devices;
    desk.ok(&format!("store credential news {} --per-device", store.url()));
    store.set_tokens(["a", "b"].map(Into::into).into());
    until("the shared credential to be found cancelled", || {
        revoke_until_stuck(&desk, "laptop").1.lines().last().unwrap().contains("store cancelled")
    });
    desk.ok(&format!("store cancelled news {} laptop", store.url()));
    assert_eq!(desk.json("revoke laptop").last().unwrap()["state"], "done");
    tablet.ok("sync");
    assert_eq!(tablet.read("news/draft.txt").unwrap(), "first words");
}

#[test]
fn a_space_moves_to_another_store() {
    let world = World::new();
    let [(first, first_dir), (second, _)] =
        ["a", "b"].map(|dir| world.store(dir, Faults::default()));
    let [desk, tablet, laptop] = space_on(&world, &first);
    desk.exits(1, &format!("store remove news {}", first.url()));
    tablet.exits(1, &format!("store add news {} --staleness 0s", second.url()));
    desk.ok(&format!("store add news {} --staleness 0s", second.url()));
    desk.ok(&format!("store remove news {}", first.url()));
    let mut roles = field(&desk.json("store list"), "role");
    roles.sort_by_key(ToString::to_string);
    assert_eq!(roles, ["home", "removed"]);
    for device in [&tablet, &laptop, &desk] {
        device.ok("sync");
    }
    assert!(files(&first_dir).iter().all(|file| file.metadata().unwrap().len() < 16 << 10));
    drop(first);
    let phone = world.device("di/phone");
    desk.admit(&phone, "news", "", "");
    for device in [&phone, &tablet] {
        device.ok("sync");
        assert_eq!(device.read("news/draft.txt").unwrap(), "first words");
    }
    // One sync beside the old store was enough, although it had nothing to save.
    laptop.write("news/later.txt", "on the new store");
    laptop.ok("sync");
}

#[test]
fn done_waits_for_a_dead_store_until_it_is_declared_destroyed() {
    let world = World::new();
    let (doomed, _) = world.store("doomed", Faults::default());
    let (desk, laptop, url) = (world.device("ana/desk"), world.device("ben/laptop"), doomed.url());
    let others = world.urls().join(" --store ");
    desk.ok(&format!("create news --staleness 0s --lease 1s --store {url} --store {others}"));
    desk.write("news/draft.txt", "first words");
    desk.ok("sync");
    desk.admit(&laptop, "news", "", "");
    doomed.set_faults(Faults { down: true, ..Faults::default() });
    desk.ok("revoke laptop --until cut-off");
    assert!(desk.exits(75, "revoke laptop --timeout 10s").err.contains(&url));
    desk.ok(&format!("store destroyed news {url}"));
    assert_eq!(desk.json("revoke laptop").last().unwrap()["state"], "done");
    desk.ok("check news");
}

#[test]
fn checking_a_space_notices_a_credential_that_has_grown() {
    let world = World::new();
    let (store, _) = world.store("grows", Faults::default());
    let [desk, tablet, _laptop] = space_on(&world, &store);
    assert!(desk.ok(&format!("store check {}", store.url())).contains("needs nothing from you"));
    store.set_faults(Faults { listing: true, ..Faults::default() });
    assert!(tablet.exits(1, "store check news").err.contains("Ask an admin"));
    desk.ok("store check news");
    assert_eq!(field(&desk.json("store list news"), "can_list"), [true]);
    desk.exits(2, "store check ftp://nowhere.invalid");
}

#[test]
fn a_store_inside_the_folder_is_refused() {
    let world = World::new();
    let desk = world.founder();
    let inside = |folder| format!("file://{}/{folder}/store", desk.dir.display());
    for line in [
        format!("create notes --staleness 0s --store {}", inside("notes")),
        format!("store add news --staleness 0s {}", inside("news")),
    ] {
        assert!(desk.exits(1, &line).err.contains("inside the folder"));
    }
    assert!(!desk.dir.join("notes").exists() && !desk.dir.join("news/store").exists());
}

#[test]
fn one_sync_admits_a_request_that_the_store_still_hides() {
    let world = World::new();
    let (store, _) = world.store("stale", Faults::default());
    let (desk, laptop) = (world.device("ana/desk"), world.device("ben/laptop"));
    desk.ok(&format!("create news --staleness 3s --store {}", store.url()));
    desk.ok("sync");
    let invite = desk.json("invite news").remove(0);
    let join = format!("join {} news", invite["invite"].as_str().unwrap());
    store.set_faults(Faults {
        stale: Duration::from_secs(3),
        stale_chance: 1.0,
        ..Faults::default()
    });
    until("the request to be put", || {
        laptop.exits(75, &format!("{join} --timeout 500ms"));
        laptop.run("--json status --timeout 100ms").out.contains("joining")
    });
    desk.ok("sync");
    assert_eq!(desk.state_of("news", "laptop"), ["not-entered"]);
    laptop.ok(&join);
}

#[test]
fn a_revocation_that_waits_for_a_removed_home_store_says_how_to_go_on() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let url = &world.urls()[0];
    let step = format!("cranny store destroyed {}/news {url}", desk.dir.display());
    assert!(desk.exits(0, &format!("store remove news {url}")).err.contains(&step));
    laptop.ok("sync");
    world.set_only_outage(0);
    let waiting = desk.exits(75, "revoke laptop");
    assert!(waiting.out.contains("cut off") && waiting.err.contains(&step), "{waiting:?}");
    desk.ok(&format!("store destroyed news {url}"));
    assert_eq!(desk.json("revoke laptop").last().unwrap()["state"], "done");
}

#[test]
fn a_revocation_finds_out_what_a_store_has_come_to_allow() {
    let lists = Faults { listing: true, ..Faults::default() };
    let undeletes = Faults { undelete: true, ..Faults::default() };
    for (faults, reached) in [(lists, &["pending", "cut-off"][..]), (undeletes, &["pending"])] {
        let world = World::new();
        let (store, _) = world.store("grows", Faults::default());
        let [desk, tablet, _laptop] = space_on(&world, &store);
        store.set_faults(faults);
        let (states, advice) = revoke_until_stuck(&desk, "laptop");
        assert_eq!(states, reached);
        assert!(advice.contains("cranny store credential"), "{advice}");
        tablet.ok("sync");
        assert!(!tablet.ok("--json status").contains(r#""done""#));
    }
}

#[test]
fn a_writer_reports_no_cut_off_once_a_home_store_has_come_to_undelete() {
    let world = World::new();
    let (store, _) = world.store("grows", Faults::default());
    let [desk, tablet, _laptop] = space_on(&world, &store);
    let phone = world.device("cy/phone");
    let (desk_runs, tablet_runs) = (desk.daemon(), tablet.daemon());
    phone.ok(&format!(
        "join {} news",
        tablet.json("invite news --mine")[0]["invite"].as_str().unwrap()
    ));
    drop(desk_runs);
    store.set_faults(Faults { undelete: true, ..Faults::default() });
    tablet.exits(75, "revoke phone --since now --until cut-off --timeout 1s");
    until("the cause to show", || tablet.ok("--json status").contains("allows more than"));
    assert!(!tablet.ok("--json status").contains("cut-off"));
    drop(tablet_runs);
    assert_eq!(revoke_until_stuck(&desk, "phone").0, ["pending"]);
}

#[test]
fn copies_that_a_store_missed_are_named_and_made_by_the_next_sync() {
    let world = World::new();
    let desk = world.founder();
    world.set_only_outage(1);
    desk.write("news/second.txt", "saved on two stores");
    desk.ok("sync");
    assert!(desk.ok("--json status").contains("fewer copies"));

    world.set_outage(false);
    desk.ok("sync");
    assert!(!desk.ok("--json status").contains("fewer copies"));
    assert_eq!(desk.json("check news")[0]["bad_copies"], 0);
}

#[test]
fn a_login_that_a_revocation_would_not_wait_for_needs_a_yes() {
    let world = World::new();
    let (store, _) = world.store("plain", Faults::default());
    let [_, _, mut laptop] = space_on(&world, &store);
    store.set_faults(Faults { listing: true, ..Faults::default() });
    laptop.env = vec![(TOKEN, "new")];
    let login = format!("store login {}", store.url());
    let is_own = || field(&laptop.json("store list"), "own_credential") == [true];

    let refused = Ended::of(laptop.bare(&login));
    assert!(refused.status != Some(0) && !is_own(), "{refused:?}");
    laptop.ok(&login);
    assert!(is_own());
}
