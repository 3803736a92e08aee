//! Cards, from printing one to using it.

use std::{thread::sleep, time::Duration};

use cranny_store::server::Faults;

use crate::{
    harness::{Device, Ended, World, field, holds_text, lines, until},
    terminal::Seat,
};

fn make_card(device: &Device) -> String {
    field(&device.json("card new"), "card")[0].as_str().unwrap().to_owned()
}

fn reporter(world: &World, desk: &Device) -> (Device, String) {
    let laptop = world.device("ben/laptop");
    desk.admit(&laptop, "news", "", "");
    let card = make_card(&laptop);
    (laptop, card)
}

#[test]
fn a_card_cuts_off_in_a_later_space_too_and_the_admins_next_sync_finishes() {
    let world = World::new();
    let desk = world.founder();
    let (laptop, card) = reporter(&world, &desk);
    world.create(&desk, "leads");
    desk.admit(&laptop, "leads", "", "");
    assert!(laptop.ok("status").contains("card works"));

    let borrowed = world.unnamed("hotel");
    assert_eq!(field(&borrowed.json(&format!("card check {card}")), "space"), ["leads", "news"]);
    laptop.ok("sync");
    let used = borrowed.json(&format!("card use {card} --since 1h"));
    assert_eq!(field(&used, "state"), ["cut-off", "cut-off"]);
    assert_eq!(field(&used, "admins"), [1, 1]);
    laptop.exits(77, "sync news");
    laptop.exits(77, "sync leads");
    desk.ok("sync");
    assert_eq!(
        [desk.state_of("news", "laptop"), desk.state_of("leads", "laptop")],
        [["revoked"]; 2]
    );
}

#[test]
fn a_card_that_is_replaced_damaged_or_wiped_says_so() {
    let world = World::new();
    let (desk, borrowed) = (world.founder(), world.unnamed("hotel"));
    let (old, new) = (make_card(&desk), make_card(&desk));
    assert!(borrowed.exits(1, &format!("card check {old}")).err.contains("cancelled"));
    assert_eq!(
        field(&lines(&borrowed.exits(75, &format!("--json card use {old}")).out), "state"),
        ["pending"]
    );
    desk.ok("sync");
    borrowed.ok(&format!("card check {new}"));
    assert!(
        borrowed.exits(1, &format!("card use {}", &new[..60])).err.contains("wrong or missing")
    );

    let (server, objects) = world.store("cards", Default::default());
    desk.ok(&format!("card new --store {}", server.url()));
    crate::harness::files(&objects).iter().for_each(|file| std::fs::write(file, "lost").unwrap());
    let status = desk.ok("status");
    assert!(status.contains("CARD NO LONGER WORKS"), "{status}");
    server.set_faults(Faults { down: true, ..Faults::default() });
    let status = desk.ok("status");
    assert!(status.contains("CARD NO LONGER WORKS"), "{status}");
}

#[test]
fn a_holder_in_no_space_uses_the_card_once_the_stores_show_a_missed_check_in() {
    let world = World::new();
    let (desk, editor) = (world.founder(), world.device("eve/pc"));
    let (laptop, card) = reporter(&world, &desk);
    let held = editor.json(&format!("card hold {card} --check-in 6s"));
    let check_in = |words: &str| {
        let mut command = laptop.command("check-in");
        command.env("CRANNY_CHECK_IN_WORDS", words);
        Ended::of(command).status
    };
    let words = field(&held, "words")[0].as_str().unwrap().to_owned();
    assert_eq!(
        [check_in("not the right five words"), check_in(&words.to_uppercase())],
        [Some(1), Some(0)]
    );
    assert!(!holds_text(&laptop.dir, &words) && !holds_text(&editor.home(), &words));

    // The time runs out while nobody can see the check-in.
    world.set_outage(true);
    let daemon = editor.daemon();
    sleep(Duration::from_secs(7));
    world.set_outage(false);
    until("the check-in counts", || {
        let held = editor.json("card list");
        assert_eq!(field(&held, "overdue"), [false]);
        field(&held, "seconds_left") != [0]
    });
    until("the card is used", || daemon.output().contains("card-used"));
    laptop.exits(77, "sync");
    assert_eq!(field(&editor.json("card use --member ben"), "state"), ["cut-off"]);
    editor.ok("card drop ben/laptop");
    editor.exits(1, "card use --member ben");
}

#[test]
fn travel_offers_a_card_for_what_stays_and_ends_it_with_the_last_space() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    for folder in ["leads", "desk"] {
        world.create(&desk, folder);
    }
    for folder in ["news", "leads", "desk"] {
        desk.admit(&laptop, folder, "", "");
    }
    let mut seat = Seat::new(&laptop, "travel leads");
    seat.answers("Go ahead?", "y");
    seat.answers("Print a card", "y");
    seat.exits(0);
    assert!(laptop.ok("status").contains("card works"));
    let card = make_card(&laptop);
    laptop.ok("travel desk");
    assert_eq!(field(&desk.json(&format!("card check {card}")), "space"), ["news"]);
    assert!(laptop.exits(0, "travel").err.contains("card has ended"));
    assert!(!holds_text(&laptop.home(), &world.urls()[0]));
    desk.exits(1, &format!("card check {card}"));
}
