//! Keeping, testing and using the recovery kit.

use crate::{
    harness::{World, field, holds_text},
    terminal::Seat,
};

#[test]
fn a_kit_goes_to_a_file_that_can_be_tested_and_recovers_names_only() {
    let world = World::new();
    let (desk, spare) = (world.device("ana/desk"), world.device("ana/spare"));
    let create = format!("create news --staleness 0s --store {} --kit-file", world.urls()[0]);
    assert!(desk.exits(1, &format!("{create} news/kit.txt")).err.contains("everyone"));
    assert!(!desk.ok(&format!("{create} kit.txt")).contains("cranny-kit-"));
    let kit = desk.read("kit.txt").unwrap();
    assert!(kit.lines().all(|line| line.len() < 60));
    desk.write("news/sources.txt", "names of sources");
    desk.ok("sync");

    let before = world.objects();
    spare.write("kit.txt", &kit);
    spare.ok("recover --check --kit-file kit.txt");
    assert!(spare.json("status").is_empty() && world.objects() == before);
    assert!(desk.ok("recover --check --kit-file kit.txt").contains("/news"));
    spare.write("torn.txt", &kit[..kit.len() - 20]);
    spare.exits(1, "recover --check --kit-file torn.txt");

    let mut seat = Seat::new(&spare, "recover news --kit-file kit.txt");
    seat.answers("Download every file", "");
    seat.exits(0);
    assert_eq!(field(&spare.json("ls news"), "fetched"), [false]);
    spare.ok("revoke desk --since now");
    assert!(!holds_text(&spare.dir, "names of sources"));
    spare.ok("get news/sources.txt");
}
