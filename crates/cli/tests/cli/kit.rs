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
    seat.answers("Does ana/desk", "y");
    seat.exits(0);
    assert_eq!(field(&spare.json("ls news"), "fetched"), [false]);
    spare.ok("revoke desk --since now");
    assert!(!holds_text(&spare.dir, "names of sources"));
    spare.ok("get news/sources.txt");
}

#[test]
fn a_change_of_credential_hands_over_what_keeps_the_kit_working() {
    let world = World::new();
    let (store, _) = world.store("guarded", Default::default());
    store.set_tokens(vec!["old".into(), "new".into()]);
    let [mut desk, other, spare] = ["ana/desk", "bo/pc", "ana/spare"].map(|it| world.device(it));
    desk.env = vec![("CRANNY_STORE_TOKEN", "old")];
    desk.ok(&format!("create news --staleness 0s --store {} --kit-file kit.txt", store.url()));
    desk.write("news/draft.txt", "first words");
    desk.admit(&other, "news", "--admin", "");
    other.ok("sync");
    assert!(!other.ok("status").contains("RECOVERY KIT"));

    desk.env = vec![("CRANNY_STORE_TOKEN", "new")];
    let changed = desk.exits(0, &format!("store credential news {}", store.url()));
    assert!(changed.err.contains("RECOVERY KIT") && !desk.ok("status").contains("RECOVERY KIT"));
    assert!(other.exits(0, "sync").err.contains("cranny signpost"));
    store.set_tokens(vec!["new".into()]);

    let kit = desk.read("kit.txt").unwrap();
    spare.write("kit.txt", &kit);
    assert!(
        spare.exits(75, "recover --check --kit-file kit.txt --timeout 3s").err.contains("signpost")
    );
    spare.write("kit.txt", &format!("{kit}{}", changed.out));
    spare.ok("recover news --kit-file kit.txt");
    assert_eq!(spare.read("news/draft.txt").unwrap(), "first words");
    assert!(spare.exits(0, "revoke desk --since now").err.contains("cranny signpost"));
}
