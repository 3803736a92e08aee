//! `cranny-lab envelope`: under which staleness and latency the 30 s promise holds.

use std::{process::ExitCode, thread, time::Duration};

use anyhow::{Result, ensure};
use cranny_sim::{
    StoreProfile,
    envelope::{Conditions, Weather, longest_wait},
};
use serde_json::json;

/// Prints, on virtual time, the longest wait from saved to seen when every get is as stale as it
/// may be.
#[derive(clap::Args)]
pub struct Args {
    /// The sizes of space.
    #[arg(long, value_delimiter = ',', default_value = "5,50")]
    devices: Vec<usize>,
    /// The staleness bounds, in seconds.
    #[arg(long, value_delimiter = ',', default_value = "0,3,5,8,12,20")]
    stale: Vec<u64>,
    /// The usual round trips, in milliseconds. One request in a hundred takes up to five times as long.
    #[arg(long, value_delimiter = ',', default_value = "60,1500")]
    latency_ms: Vec<u64>,
    /// How many runs each figure is the longest of.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
}

/// Prints a JSON line for each combination. A wait is `null` if some device never saw a write.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.devices.iter().all(|devices| *devices >= 4), "--devices must be at least 4");
    for &devices in &args.devices {
        for &latency_ms in &args.latency_ms {
            for &stale in &args.stale {
                let latency = Duration::from_millis(latency_ms);
                let staleness = Duration::from_secs(stale);
                let profile = StoreProfile {
                    latency,
                    latency_tail: 5 * latency,
                    staleness,
                    ..StoreProfile::default()
                };
                let [quiet, busy, relays_die] = thread::scope(|scope| {
                    let measure = |weather| {
                        let conditions = Conditions { devices, profile, weather };
                        Vec::from_iter(
                            (0..args.seeds)
                                .map(|seed| scope.spawn(move || longest_wait(seed, conditions))),
                        )
                    };
                    [Weather::Quiet, Weather::Busy, Weather::RelaysDie].map(measure).map(|runs| {
                        let waits: Option<Vec<_>> = runs
                            .into_iter()
                            .map(|run| run.join().expect("a run panicked"))
                            .collect();
                        Some((waits?.into_iter().max()?.as_secs_f64() * 10.0).round() / 10.0)
                    })
                });
                let waits = json!({ "quiet": quiet, "busy": busy, "relays_die": relays_die });
                println!(
                    "{}",
                    json!({ "devices": devices, "latency_ms": latency_ms, "stale_s": stale, "wait_s": waits })
                );
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
