//! Replays many spaces of uneven sizes at once, over one pool of stores.

use std::{
    env,
    path::Path,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use serde_json::json;

use crate::{
    check::{self, Report},
    replay::{self, Options, Share},
    trace::{Name, Scale},
};

/// The smallest space is one member's devices.
const DEVICES_MIN: f64 = 4.0;

/// The largest space. A machine must hold it beside hundreds of others.
const DEVICES_MAX: u32 = 300;

/// Sizes follow Pareto's law with this exponent: most spaces are small, most devices are not in them.
const SIZE_EXPONENT: f64 = 1.0;

const DOCUMENTS_PER_DEVICE: u32 = 20;
const STORES_PER_SPACE: usize = 9;

/// Each device's user saves once in two hours.
const SAVES_PER_DEVICE_S: f64 = 1.0 / 7200.0;

/// This share of the spaces that are large enough lose two devices.
const REVOKING: f64 = 0.1;

/// Replays many spaces at once over running stores, and checks each
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The devices in all spaces, on all machines
    #[arg(long, default_value_t = 150_000)]
    devices: u32,
    /// The time over which spaces are set up, largest first
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    ramp: Duration,
    /// How long all of them then run together
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    together: Duration,
    /// The same seed gives the same spaces
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    options: Options,
}

/// Replays this machine's share of the spaces, and prints a report for each.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(!args.options.stores.is_empty(), "name the running stores with --store");
    let (program, began) = (env::current_exe()?, Instant::now());
    let spaces: Vec<_> =
        args.options.share.deal(sizes(args.devices, args.seed).into_iter().zip(0..));
    let total: u32 = spaces.iter().map(|(devices, _)| devices).sum();
    let held = thread::scope(|scope| {
        let (mut threads, mut started) = (Vec::new(), 0);
        for &(devices, number) in &spaces {
            let offset = args.ramp.mul_f64(f64::from(started) / f64::from(total));
            thread::sleep(offset.saturating_sub(began.elapsed()));
            started += devices;
            let (args, program) = (&args, &program);
            threads.push(scope.spawn(move || {
                let outcome = space(args, program, devices, number, args.ramp - offset);
                let findings = match &outcome {
                    Ok(report) => report.findings().collect(),
                    Err(error) => vec![format!("{error:#}")],
                };
                let report = outcome.ok();
                println!("{}", json!({"space": number, "report": report, "findings": findings}));
                report.is_some_and(|report| report.breaches().is_empty())
            }));
        }
        threads.into_iter().all(|thread| thread.join().unwrap_or(false))
    });
    Ok(if held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The number of devices in each space, largest first.
fn sizes(mut devices: u32, seed: u64) -> Vec<u32> {
    let (mut rng, mut sizes) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    while devices > 0 {
        let drawn = DEVICES_MIN / (1.0 - rng.random::<f64>()).powf(1.0 / SIZE_EXPONENT);
        let size = (drawn as u32).min(DEVICES_MAX).min(devices);
        sizes.push(size);
        devices -= size;
    }
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    sizes
}

fn space(args: &Args, program: &Path, devices: u32, number: u64, lead: Duration) -> Result<Report> {
    let seed = args.seed.wrapping_add(number);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let stores: Vec<_> = args.options.stores.sample(&mut rng, STORES_PER_SPACE).cloned().collect();
    let scale = Scale {
        devices: Some(devices),
        stores: Some(stores.len() as u32),
        documents: Some(devices * DOCUMENTS_PER_DEVICE),
        megabytes: Some(0),
        writers: Some(devices),
        rate: Some(f64::from(devices) * SAVES_PER_DEVICE_S),
        seconds: Some((lead + args.together).as_secs_f64()),
        ..Scale::default()
    };
    let revokes = devices >= 6 && rng.random_bool(REVOKING);
    let trace = if revokes { Name::RevokeUnderLoad } else { Name::Calm }.trace(seed, &scale)?;
    let options = Options {
        stores,
        share: Share::WHOLE,
        no_watch: true,
        quiet: true,
        devices_per_process: args.options.devices_per_process.or(Some(100)),
        ..args.options.clone()
    };
    check::check(&replay::replay(trace, options, program)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_uneven_and_add_up() {
        let sizes = sizes(150_000, 1);
        assert_eq!(sizes.iter().sum::<u32>(), 150_000);
        assert!(sizes[0] == DEVICES_MAX && sizes[sizes.len() / 2] < 10);
    }
}
