//! `cranny-lab envelope`: under which staleness and latency the 30 s promise holds.

use std::{collections::BTreeMap, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use cranny_sim::{
    StoreProfile,
    envelope::{Conditions, Weather, longest_wait},
};
use rayon::prelude::*;
use serde_json::json;

const WEATHERS: [(&str, Weather); 4] = [
    ("quiet", Weather::Quiet),
    ("busy", Weather::Busy),
    ("relays_die", Weather::RelaysDie),
    ("revoking", Weather::Revoking),
];

/// Prints, on virtual time, the longest wait from saved to seen when every get is as stale as it
/// may be.
#[derive(clap::Args)]
pub struct Args {
    /// The sizes of space. Up to 100 devices run, or 30 in a space of over 1,000.
    #[arg(long, value_delimiter = ',', default_value = "5,50")]
    devices: Vec<usize>,
    /// The staleness bounds, in seconds.
    #[arg(long, value_delimiter = ',', default_value = "0,3,5,8,12,20")]
    stale: Vec<u64>,
    /// The usual round trips, in milliseconds. One request in a hundred takes up to five times as long.
    #[arg(long, value_delimiter = ',', default_value = "60,1500")]
    latency_ms: Vec<u64>,
    /// What the space goes through.
    #[arg(long, value_delimiter = ',', value_parser = WEATHERS.map(|(name, _)| name))]
    #[arg(default_values = WEATHERS.map(|(name, _)| name))]
    weather: Vec<String>,
    /// How many runs each figure is the longest of.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
}

/// Prints a JSON line for each combination. A wait is `null` if some device never saw a write.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.devices.iter().all(|devices| *devices >= 4), "--devices must be at least 4");
    for &devices in &args.devices {
        for &latency_ms in &args.latency_ms {
            let point = |&stale_s: &u64| {
                let waits = waits(&args, devices, latency_ms, stale_s);
                json!({ "devices": devices, "latency_ms": latency_ms, "stale_s": stale_s, "wait_s": waits })
            };
            args.stale
                .par_iter()
                .map(point)
                .collect::<Vec<_>>()
                .iter()
                .for_each(|line| println!("{line}"));
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The longest wait in each weather, over all seeds, to a tenth of a second.
fn waits(
    args: &Args,
    devices: usize,
    latency_ms: u64,
    stale_s: u64,
) -> BTreeMap<&str, Option<f64>> {
    let (latency, staleness) = (Duration::from_millis(latency_ms), Duration::from_secs(stale_s));
    let profile =
        StoreProfile { latency, latency_tail: 5 * latency, staleness, ..StoreProfile::default() };
    let longest = |&(name, weather)| {
        let run = |seed| longest_wait(seed, Conditions { devices, profile, weather });
        let waits: Option<Vec<_>> = (0..args.seeds).into_par_iter().map(run).collect();
        let longest = waits.and_then(|waits| waits.into_iter().max());
        (name, longest.map(|wait| (wait.as_secs_f64() * 10.0).round() / 10.0))
    };
    let is_wanted = |(name, _): &&(&str, _)| args.weather.iter().any(|wanted| wanted == name);
    WEATHERS.par_iter().filter(is_wanted).map(longest).collect()
}
