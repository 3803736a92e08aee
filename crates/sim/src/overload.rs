//! Measures how a busy, relayed space comes through a time when its requests cannot all be served.
//!
//! No checker runs, because no promise of time holds during the shortage.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

use crate::{
    StoreProfile,
    envelope::{Conditions, Times, Weather, note_sightings, save, start},
    simulate,
};

/// How long the space is busy before the shortage, and after it.
const BEFORE: Duration = Duration::from_secs(30);
const AFTER: Duration = Duration::from_secs(120);

/// A shortage. Capacities are in requests a second for each device.
#[derive(Clone, Copy, Debug)]
pub struct Shortage {
    /// The number of devices. Each saves once in ten seconds.
    pub devices: usize,
    /// The capacity before and after it.
    pub usual: f64,
    /// The capacity while it lasts.
    pub scarce: f64,
    /// How long it lasts.
    pub length: Duration,
}

/// What came of a shortage.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    /// The longest that a write took to reach every device, counted from when it was saved or the
    /// shortage ended, whichever came later. `None` if one never did.
    pub longest_wait: Option<Duration>,
    /// How many saves failed that were begun after the shortage.
    pub failed_saves: usize,
    /// The most devices that relayed at once.
    pub most_relays: usize,
}

/// Takes a space through a shortage.
pub fn endure(seed: u64, shortage: Shortage) -> Outcome {
    simulate(seed, async |world| {
        let Shortage { devices, usual, scarce, length } = shortage;
        let latency = Duration::from_millis(40);
        let profile =
            StoreProfile { latency, staleness: Duration::from_secs(3), ..StoreProfile::default() };
        let spaces = start(&world, Conditions { devices, profile, weather: Weather::Busy }).await;
        let times = Arc::new(Mutex::new(Times::default()));
        spaces.iter().for_each(|(process, space)| note_sightings(&world, process, space, &times));
        world.sleep(BEFORE).await;

        let (mut saves, mut most_relays) = (0, 0);
        let mut keep_busy = async |capacity: f64, span: Duration| {
            world.limit_requests((capacity * devices as f64) as u32);
            let (until, first) = (world.now() + span, saves);
            while world.now() < until {
                let (process, space) = &spaces[saves % devices];
                process.start(save(world.clone(), space.clone(), saves as u32, times.clone()));
                saves += 1;
                if saves % (devices / 10) == 0 {
                    let relays = spaces.iter().filter(|(_, space)| space.status().relaying).count();
                    most_relays = most_relays.max(relays);
                }
                world.sleep(Duration::from_secs(10) / devices as u32).await;
            }
            saves - first
        };
        keep_busy(usual, BEFORE).await;
        keep_busy(scarce, length).await;
        let ended = world.now();
        let begun = keep_busy(usual, AFTER).await;
        world.sleep(BEFORE).await;

        let Times { saved, seen } = &*times.lock();
        let everywhere =
            |path| spaces.iter().all(|(_, space)| matches!(space.entry(path), Ok(Some(_))));
        let wait = |(path, at): (_, &Duration)| {
            everywhere(path).then(|| seen[path].saturating_sub(ended.max(*at)))
        };
        let waits = saved.iter().map(wait).collect::<Option<Vec<_>>>();
        Outcome {
            longest_wait: waits.and_then(|waits| waits.into_iter().max()),
            failed_saves: begun.saturating_sub(saved.values().filter(|at| **at > ended).count()),
            most_relays,
        }
    })
}
