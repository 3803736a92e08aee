//! Drawn runs of pairing, and of one revocation for all spaces.
//!
//! These are whole devices, with real device files and databases, on the simulator's stores, network
//! and clock. `CRANNY_SEEDS=100..5000` runs other seeds, and `NARRATE=1` prints each step.

mod checks;
mod computer;
mod org;
mod story;

use std::{env, ops::Range, panic::catch_unwind, time::Duration};

use cranny_sim::{StoreProfile, simulate};

const SEEDS: Range<u64> = 0..12;

#[test]
fn paired_devices_share_their_spaces_and_one_revocation_covers_them_all() {
    let chosen = env::var("CRANNY_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("seeds are given as in 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let fails = |seed: &u64| catch_unwind(|| story::run(*seed)).is_err();
    assert_eq!(Vec::from_iter(chosen.unwrap_or(SEEDS).filter(fails)), [0; 0], "these seeds fail");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(story::run(SEEDS.end), story::run(SEEDS.end));
}

/// `store login` does this to a running device.
#[test]
fn a_space_that_is_closed_and_opened_at_once_stays_open() {
    simulate(0, async |world| {
        world.add_store(StoreProfile::default());
        let desk = computer::Computer::new(&world, "desk", "Ana").await;
        let (device, slot) = (desk.device(), desk.create("notes").await.unwrap().slot);
        world.sleep(Duration::from_secs(10)).await;
        let ((), session) = tokio::join!(biased; device.close(), device.session(slot));
        world.sleep(Duration::from_secs(10)).await;
        session.unwrap().space.refresh().await.unwrap();
    });
}
