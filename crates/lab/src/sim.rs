//! `cranny-lab sim`: the engine under the deterministic simulator.

use std::{num::NonZero, ops::Range, process::ExitCode, thread, time::Instant};

use anyhow::{Context, Result, ensure};
use cranny_sim::{Options, sweep};
use serde_json::json;

/// Runs seeded simulations, and exits 0 if every promise held.
#[derive(clap::Args)]
pub struct Args {
    /// The seeds: `A..B` runs from A to before B, and `A` runs that one.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many seeds run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Prints each step, fault and uncommon path, one seed after another.
    #[arg(long)]
    narrate: bool,
}

/// Runs the seeds. The last line of output is the report, as JSON.
pub fn run(args: Args) -> Result<ExitCode> {
    let cores = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    if !args.narrate {
        // Each failure is printed once, with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let options = Options { narrate: args.narrate, ..Options::default() };
    let began = Instant::now();
    let totals = sweep(args.seeds, if args.narrate { 1 } else { cores }, &options, |seed, why| {
        println!("seed {seed}: {why}");
    });
    if let Some(seed) = totals.failed.keys().next() {
        eprintln!("Hint: replay one with `cranny-lab sim --seeds {seed} --narrate`.");
    }
    let rare = totals.rare.iter().map(|(path, (seeds, times))| {
        (path.to_string(), json!({ "seeds": seeds, "times": times }))
    });
    let report = json!({
        "passed": totals.passed,
        "failed": totals.failed.len(),
        "wall_s": began.elapsed().as_secs_f64(),
        "virtual_s": totals.time.as_secs(),
        "requests": totals.requests,
        "saved": totals.saved,
        "done": totals.done,
        "rare": rare.collect::<serde_json::Map<_, _>>(),
    });
    println!("{report}");
    Ok(if totals.failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let number = |text: &str| text.parse::<u64>().context("seeds are whole numbers, as in 0..1000");
    let seeds = match text.split_once("..") {
        Some((first, end)) => number(first)?..number(end)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "the range holds no seed: it ends before its second number");
    Ok(seeds)
}
