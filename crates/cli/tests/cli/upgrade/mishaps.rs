//! Upgrades that meet crashes, outages and other admins' work.

use std::{collections::BTreeSet, fs, path::PathBuf, thread};

use cranny_store::server::Faults;

use super::{catches_up, old_space, upgraded};
use crate::harness::{Device, World, files, until};

/// Runs a command until it has put `count` new objects or has ended, and kills it.
fn kill_after(world: &World, device: &Device, line: &str, count: usize) -> bool {
    let before = BTreeSet::from_iter(world.objects());
    let mut running = device.start(line);
    let new = || world.objects().into_iter().filter(|it| !before.contains(it)).count();
    while new() < count && !running.has_ended() {
        thread::yield_now();
    }
    running.has_ended()
}

#[test]
fn an_admin_that_is_killed_at_every_step_finishes_the_upgrade() {
    let world = World::new();
    let Some((_, [desk, laptop])) = old_space(&world, ["desk", "laptop"]) else { return };
    let (desk, mut count) = (upgraded(desk), 0);
    until("a run that ends by itself", || {
        count += 3;
        kill_after(&world, &desk, "sync", count)
    });
    desk.ok("sync");
    catches_up(laptop, &desk);
    desk.ok("check news");
}

#[test]
fn another_admin_finishes_the_upgrade_of_one_that_is_lost_in_it() {
    thread::scope(|scope| {
        for count in [3, 15, 30, 45, 55, 65, 75, 90] {
            scope.spawn(move || {
                let world = World::new();
                let names = ["desk", "deputy", "laptop"];
                let Some((_, [desk, deputy, laptop])) = old_space(&world, names) else { return };
                desk.ok("role news deputy admin");
                kill_after(&world, &upgraded(desk), "sync", count);
                let deputy = upgraded(deputy);
                deputy.ok("sync");
                // The laptop has slept through the deputy's appointment.
                let states = deputy.json("revoke desk --since now --without laptop");
                assert_eq!(states.last().unwrap()["state"], "done");
                catches_up(laptop, &deputy);
            });
        }
    });
}

/// Takes from a store all that it has got since `before`, as a backup would.
fn roll_back(world: &World, store: &str, before: &BTreeSet<PathBuf>) {
    let own = world.objects().into_iter().filter(|it| it.iter().any(|part| part == store));
    own.filter(|it| !before.contains(it)).for_each(|object| fs::remove_file(object).unwrap());
}

#[test]
fn a_store_that_was_out_during_the_upgrade_has_its_signs_before_the_old_logs_close() {
    thread::scope(|scope| {
        for closer in 0..2 {
            scope.spawn(move || {
                let world = World::new();
                let names = ["desk", "deputy", "laptop", "lost"];
                let Some((_, [desk, deputy, laptop, _])) = old_space(&world, names) else { return };
                desk.ok("role news deputy admin");
                laptop.ok("sync");
                let before = BTreeSet::from_iter(world.objects());
                world.set_only_outage(2);
                let admins = [upgraded(desk), upgraded(deputy)];
                admins[0].ok("sync");
                world.set_outage(false);
                admins[closer].ok("revoke lost --since now");
                roll_back(&world, "store0", &before);
                world.set_only_outage(1);
                laptop.write("news/mine.txt", "kept");
                assert!(laptop.exits(75, "sync --timeout 5s").err.contains("newer-version"));
            });
        }
    });
}

#[test]
fn a_repair_puts_the_signs_back() {
    let world = World::new();
    let Some((_, [desk, laptop])) = old_space(&world, ["desk", "laptop"]) else { return };
    let before = BTreeSet::from_iter(world.objects());
    let desk = upgraded(desk);
    world.set_only_outage(2);
    desk.write("news/draft.txt", "second words");
    desk.ok("sync");
    world.set_outage(false);
    desk.ok("check news --repair");
    roll_back(&world, "store0", &before);
    desk.ok("check news --repair");
    world.set_only_outage(1);
    roll_back(&world, "store2", &before);
    laptop.write("news/mine.txt", "kept");
    assert!(laptop.exits(75, "sync --timeout 5s").err.contains("newer-version"));
}

#[test]
fn home_stores_may_change_on_both_sides_of_the_upgrade() {
    let world = World::new();
    let Some((kit, [desk, sleeper, laptop])) = old_space(&world, ["desk", "sleeper", "laptop"])
    else {
        return;
    };
    let stores = ["a", "b", "c"].map(|name| world.store(name, Faults::default()));
    let swap = |desk: &Device, index: usize| {
        desk.ok(&format!("store add news {} --staleness 0s", stores[index].0.url()));
        desk.ok(&format!("store remove news {}", world.urls()[index]));
    };
    swap(&desk, 0);
    swap(&desk, 1);
    laptop.ok("sync");
    let signpost = desk.json("signpost news")[0]["signpost"].as_str().unwrap().to_owned();
    let desk = upgraded(desk);
    desk.ok("sync");
    swap(&desk, 2);
    desk.write("news/draft.txt", "second words");
    desk.ok("sync");
    assert!(!files(&stores[2].1).is_empty());
    catches_up(sleeper, &desk);
    catches_up(laptop, &desk);
    for (name, kit) in [("ana/first", kit.clone()), ("ana/second", format!("{kit}\n{signpost}"))] {
        let spare = world.device(name);
        spare.write("kit.txt", &kit);
        spare.ok("recover --kit-file kit.txt news");
        assert_eq!(spare.read("news/draft.txt").unwrap(), "second words");
    }
}

/// Takes from the stores all that they have got since `before`, and returns what puts it back.
fn hold_back(world: &World, before: &BTreeSet<PathBuf>) -> impl FnOnce() {
    let put = world.objects().into_iter().filter(|it| !before.contains(it));
    let put = Vec::from_iter(put.map(|it| (fs::read(&it).unwrap(), it)));
    put.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    move || put.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
}

#[test]
fn two_old_admins_that_rotated_at_once_both_keep_their_revocations() {
    let world = World::new();
    let names = ["desk", "deputy", "first", "second", "laptop"];
    let Some((_, [desk, deputy, first, second, laptop])) = old_space(&world, names) else { return };
    desk.ok("role news deputy admin");
    deputy.ok("sync");
    // With a store out neither can close, and what the first put is hidden from the second.
    world.set_only_outage(2);
    let before = BTreeSet::from_iter(world.objects());
    desk.exits(75, "revoke first --since now --timeout 8s");
    let held_back = hold_back(&world, &before);
    deputy.exits(75, "revoke second --since now --timeout 8s");
    deputy.write("news/deputy.txt", "saved");
    deputy.run("sync --timeout 5s");
    held_back();
    world.set_outage(false);

    let desk = upgraded(desk);
    desk.ok("sync");
    assert_eq!(desk.read("news/deputy.txt").unwrap(), "saved");
    for (name, device) in [("first", first), ("second", second)] {
        assert_eq!(desk.json(&format!("revoke {name}")).last().unwrap()["state"], "done");
        upgraded(device).exits(77, "sync");
    }
    catches_up(laptop, &desk);
    catches_up(deputy, &desk);
}

#[test]
fn an_old_admins_revocation_stands_whenever_another_upgrades() {
    thread::scope(|scope| {
        for (count, target) in
            [(0, "lost"), (15, "lost"), (200, "lost"), (0, "desk"), (15, "desk"), (200, "desk")]
        {
            scope.spawn(move || {
                let world = World::new();
                let names = ["desk", "deputy", "lost", "laptop"];
                let Some((_, [desk, deputy, _, laptop])) = old_space(&world, names) else { return };
                desk.ok("role news deputy admin");
                deputy.ok("sync");
                let (desk, before) = (upgraded(desk), world.objects().len());
                let mut upgrade = desk.start("sync --timeout 60s");
                until("signs", || world.objects().len() >= before + count || upgrade.has_ended());
                deputy.run(&format!("revoke {target} --since now --timeout 20s"));
                until("the upgrade to end", || upgrade.has_ended());
                let deputy = upgraded(deputy);
                deputy.ok("sync");
                let absent = &deputy.json("status")[0]["revocations"][0]["absent"];
                let waits = target == "desk" && absent[0]["name"] == "laptop/laptop";
                assert_eq!(
                    deputy.state_of("news", target),
                    [if waits { "cut-off" } else { "revoked" }]
                );
                let without = if waits { " --without laptop --without lost" } else { "" };
                let states = deputy.json(&format!("revoke {target}{without}"));
                assert_eq!(states.last().unwrap()["state"], "done");
                catches_up(laptop, &deputy);
            });
        }
    });
}

#[test]
fn the_kit_upgrades_a_space_whose_founder_was_revoked_and_whose_admin_is_lost() {
    let world = World::new();
    let Some((kit, [desk, deputy, laptop])) = old_space(&world, ["desk", "deputy", "laptop"])
    else {
        return;
    };
    desk.ok("role news deputy admin");
    deputy.ok("sync");
    deputy.ok("revoke desk --since now");
    upgraded(desk).exits(77, "sync");
    let spare = world.device("ana/spare");
    spare.write("kit.txt", &kit);
    spare.ok("recover --kit-file kit.txt news");
    assert_eq!(spare.state_of("news", "desk"), ["revoked"]);
    assert_eq!(spare.json("revoke deputy --since now").last().unwrap()["state"], "done");
    catches_up(laptop, &spare);
}

#[test]
fn the_kit_does_not_take_the_upgrade_of_an_admin_that_was_revoked_in_format_1() {
    let world = World::new();
    let Some((kit, [desk, stolen])) = old_space(&world, ["desk", "stolen"]) else { return };
    desk.ok("role news stolen admin");
    // Its upgrade reaches the stores only after its revocation is done.
    let before = BTreeSet::from_iter(world.objects());
    upgraded(stolen).ok("sync");
    let held_back = hold_back(&world, &before);
    desk.ok("revoke stolen --since now");
    let signpost = desk.json("signpost news")[0]["signpost"].as_str().unwrap().to_owned();
    held_back();

    let spare = world.device("ana/spare");
    spare.write("kit.txt", &kit);
    assert!(spare.exits(1, "recover --kit-file kit.txt news").err.contains("signpost"));
    spare.write("kit.txt", &format!("{kit}\n{signpost}"));
    spare.ok("recover --kit-file kit.txt news");
    assert_eq!(spare.state_of("news", "stolen"), ["revoked"]);
}
