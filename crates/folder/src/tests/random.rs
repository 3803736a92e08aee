//! Several running devices that change a few paths at random, with outages and crashes.

use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};

use super::*;

/// Few names, used both for files and for folders, so that changes collide.
const NAMES: [&str; 8] = ["a", "b", "c", "a/x", "a/y", "b/x", "d/e/x", "d/e"];

#[test]
fn random_work_converges_and_loses_nothing() {
    seeds().for_each(|seed| simulate(seed, async |world| work(&world, seed).await));
}

/// A version showed under two names, and removals waited for fetches that waited for them, or spun.
#[test]
fn work_that_once_failed_converges() {
    for seed in [21165, 30015, 30581, 41762, 40165, 40421, 40500, 40716, 51146] {
        simulate(seed, async |world| work(&world, seed).await);
    }
}

pub fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("FOLDER_SEEDS").map_or(12, |count| count.parse().unwrap());
    let first = std::env::var("FOLDER_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    first..first + seeds
}

async fn work(world: &World, seed: u64) {
    let mut rng = world.fork_rng();
    let mut desks = vec![Desk::create(world).await];
    for _ in 0..2 {
        desks.push(desks[0].invite(Role::Writer, Selection::all()).await);
    }
    desks.iter().for_each(|desk| desk.start(Watch::Nudges));
    let mut ledger = Ledger::default();
    for step in 0..80 {
        let desk = &mut desks[rng.random_range(0..3)];
        let known = [NAMES.map(String::from).to_vec(), desk.names()].concat();
        let [name, other] = [(); 2].map(|()| known.choose(&mut rng).unwrap().trim_end_matches('/'));
        let before = desk.tree();
        let make_parent = |name| fs::create_dir_all(desk.at(name).parent().unwrap());
        // Many of these fail, as when a folder is in the way.
        let _ = match rng.random_range(0..20) {
            0..9 => make_parent(name).and_then(|()| fs::write(desk.at(name), format!("\0{step}"))),
            9..12 => make_parent(other).and_then(|()| fs::rename(desk.at(name), desk.at(other))),
            12..15 => fs::remove_file(desk.at(name)).or_else(|_| fs::remove_dir_all(desk.at(name))),
            15 => fs::create_dir_all(desk.at(name)),
            16..19 => {
                desk.machine.set_online(rng.random_bool(0.6));
                Ok(())
            }
            _ => {
                desk.machine.set_online(true);
                desk.restart().await;
                desk.start(Watch::Nudges);
                Ok(())
            }
        };
        let (device, after) = (desk.space().device(), desk.tree());
        println!(
            "{step} at {:?}: {device:.4} {name} {other}: {before:?} to {after:?}",
            world.now()
        );
        ledger.note(&before, &after);
        [name, other].iter().for_each(|name| desk.touch(&path(name.split('/').next().unwrap())));
        world.sleep(Duration::from_millis(rng.random_range(0..1500))).await;
    }
    desks.iter().for_each(|desk| desk.machine.set_online(true));
    for _ in 0..2 {
        world.sleep(PATIENCE).await;
        for desk in &desks {
            if desk.status().held_deletions > 0 {
                desk.confirm_deletions().await.unwrap();
            }
        }
    }
    for desk in &desks {
        assert!(
            desk.status().is_in_sync(),
            "seed {seed}: {:?} in {:?}",
            desk.status(),
            desk.tree()
        );
        assert_eq!(desk.tree(), desks[0].tree(), "seed {seed}");
    }
    let kept = desks[0].contents();
    let lost: Vec<_> = ledger.precious().filter(|content| !kept.contains(content)).collect();
    assert!(lost.is_empty(), "seed {seed} lost {lost:?}: {}", desks[0].chronicle());
}

/// What users did to each content. Two concurrent renames make two copies, and the content must
/// survive unless users destroyed both.
#[derive(Default)]
struct Ledger {
    /// The most copies that a desk has held, and how many copies users have destroyed.
    copies: BTreeMap<String, (usize, usize)>,
    /// Paths that a content was moved from. A desk that still has it there is only behind.
    vacated: BTreeSet<(String, String)>,
}

impl Ledger {
    /// Notes one user's action, from their files before and after it.
    fn note(&mut self, before: &BTreeMap<String, String>, after: &BTreeMap<String, String>) {
        let contents = before.values().chain(after.values()).filter(|one| !one.is_empty());
        for content in BTreeSet::from_iter(contents) {
            let [was, is] = [before, after].map(|tree| {
                let places = tree.iter().filter(|(_, other)| *other == content);
                BTreeSet::from_iter(places.map(|(path, _)| (path.clone(), content.clone())))
            });
            if was.len() == is.len() {
                self.vacated.extend(&was - &is);
            }
            self.vacated.retain(|place| was.contains(place) || !is.contains(place));
            let held = [&was, &is].map(|places| places.difference(&self.vacated).count());
            let (most, destroyed) = self.copies.entry(content.clone()).or_default();
            *most = held[0].max(held[1]).max(*most);
            *destroyed += was.len().saturating_sub(is.len());
        }
    }

    fn precious(&self) -> impl Iterator<Item = &String> {
        self.copies.iter().filter(|(_, (most, destroyed))| destroyed < most).map(|(one, _)| one)
    }
}
