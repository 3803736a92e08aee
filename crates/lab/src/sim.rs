//! `cranny-lab sim`: the engine under the deterministic simulator.

use std::{
    collections::BTreeMap, num::NonZero, ops::Range, process::ExitCode, thread, time::Instant,
};

use anyhow::{Context, Result, ensure};
use cranny_sim::{Naps, Options, Sweep, Threat, Totals, sweep};
use serde_json::{Map, Value, json};

/// Runs seeded simulations, and exits 0 if every promise held.
#[derive(clap::Args)]
pub struct Args {
    /// The seeds: `A..B` runs from A to before B, and `A` runs that one.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// What every seed is up against: `faults`, `thief`, `clones`, or `both` a thief and clones
    /// [default: the first three in turn].
    #[arg(long)]
    against: Option<Threat>,
    /// Draws more kinds of fault into each run, and more of each. A seed then means another run.
    #[arg(long)]
    dense: bool,
    /// Gives each space lenders and a vault, and lets its thieves borrow.
    #[arg(long)]
    lenders: bool,
    /// The same, with bursts of small saves, which the keepers bundle, vault and move by routine.
    #[arg(long, conflicts_with = "lenders")]
    keepers: bool,
    /// Gives every space stores for content only, and not just one in twenty.
    #[arg(long)]
    drives: bool,
    /// Runs every second device in a browser, which sends puts and deletions twice, does no optional work, and may be evicted.
    #[arg(long)]
    browsers: bool,
    /// Now and then has a proxy spoil a device's downloads: all of them, or those above some size.
    #[arg(long)]
    proxies: bool,
    /// Draws runs in which a device falls asleep at some request, and others finish whole operations.
    #[arg(long, conflicts_with_all = ["against", "dense", "lenders", "keepers", "drives", "browsers", "proxies"])]
    naps: bool,
    /// How many seeds run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Prints each step, fault and uncommon path, one seed after another.
    #[arg(long)]
    narrate: bool,
    /// Prints a hash of each seed's requests and their times, in place of the report. Two builds
    /// that behave alike print the same.
    #[arg(long, conflicts_with = "narrate")]
    fingerprints: bool,
}

/// Runs the seeds. The last line of output is the report, as JSON, unless fingerprints are asked for.
pub fn run(args: Args) -> Result<ExitCode> {
    let cores = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    if !args.narrate {
        // Each failure is printed once, with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let Args { dense, lenders, keepers, drives, browsers, proxies, narrate, .. } = args;
    let naps = args.naps.then(Naps::default);
    let options = Options {
        threat: args.against,
        dense,
        lenders,
        keepers,
        drives,
        browsers,
        proxies,
        naps,
        narrate,
        adapt: None,
    };
    let began = Instant::now();
    let totals = sweep(args.seeds, if args.narrate { 1 } else { cores }, &options, |seed, why| {
        if !args.fingerprints {
            println!("seed {seed} ({}): {why}", options.threat_of(seed));
        }
    });
    totals.iter().for_each(|(threat, totals)| tell(*threat, totals));
    let first_failure = totals.values().flat_map(|totals| totals.failed.keys()).min();
    if let Some(seed) = first_failure {
        let against = args.against.map(|threat| format!(" --against {threat}")).unwrap_or_default();
        let dense = if args.dense { " --dense" } else { "" };
        let lenders = if args.lenders { " --lenders" } else { "" };
        let keepers = if args.keepers { " --keepers" } else { "" };
        let drives = if args.drives { " --drives" } else { "" };
        let browsers = if args.browsers { " --browsers" } else { "" };
        let proxies = if args.proxies { " --proxies" } else { "" };
        let naps = if args.naps { " --naps" } else { "" };
        eprintln!(
            "Hint: replay one with `cranny-lab sim --seeds {seed}{against}{dense}{lenders}{keepers}{drives}{browsers}{proxies}{naps} --narrate`."
        );
    }
    if args.fingerprints {
        fingerprints(&totals).iter().for_each(|(seed, print)| println!("seed {seed} {print}"));
    } else {
        println!("{}", report(&totals, began));
    }
    Ok(if first_failure.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Says how the runs against one threat went, and how often each of its excuses was used.
fn tell(threat: Threat, totals: &Totals) {
    let Totals { passed, done_checks, done_checks_excused: excused, .. } = totals;
    let failed = totals.failed.len();
    eprintln!(
        "{threat}: {passed} passed, {failed} failed; {excused} of {done_checks} checks of `done` needed an excuse"
    );
    for (excuse, (seeds, times)) in &totals.excuses {
        eprintln!("  {:<20} {seeds:>7} seeds {times:>9} times", format!("{excuse:?}"));
    }
}

/// A seed that failed has no fingerprint.
fn fingerprints(sweep: &Sweep) -> BTreeMap<u64, String> {
    let passed = sweep.values().flat_map(|totals| &totals.fingerprints);
    let failed = sweep.values().flat_map(|totals| totals.failed.keys());
    let passed = passed.map(|(seed, hash)| (*seed, format!("{hash:016x}")));
    passed.chain(failed.map(|seed| (*seed, "failed".into()))).collect()
}

fn report(sweep: &Sweep, began: Instant) -> Value {
    let sum = |of: fn(&Totals) -> u64| sweep.values().map(of).sum::<u64>();
    let against = sweep.iter().map(|(threat, totals)| {
        let excuses = totals.excuses.iter().map(|(excuse, used)| (format!("{excuse:?}"), *used));
        let report = json!({
            "passed": totals.passed,
            "failed": totals.failed.len(),
            "done_checks": totals.done_checks,
            "done_checks_excused": totals.done_checks_excused,
            "excuses": counts(excuses),
        });
        (threat.to_string(), report)
    });
    let rare = sweep.values().flat_map(|totals| &totals.rare);
    json!({
        "passed": sum(|it| it.passed),
        "failed": sum(|it| it.failed.len() as u64),
        "wall_s": began.elapsed().as_secs_f64(),
        "virtual_s": sum(|it| it.time.as_secs()),
        "requests": sum(|it| it.requests),
        "saved": sum(|it| it.saved),
        "done": sum(|it| it.done),
        "against": against.collect::<Map<_, _>>(),
        "rare": counts(rare.map(|(path, taken)| (path.to_string(), *taken))),
    })
}

/// Adds up how many seeds met each thing, and how often.
fn counts(tallies: impl Iterator<Item = (String, (u64, u64))>) -> Map<String, Value> {
    let mut sums = BTreeMap::<_, (u64, u64)>::new();
    for (what, (seeds, times)) in tallies {
        let sum = sums.entry(what).or_default();
        *sum = (sum.0 + seeds, sum.1 + times);
    }
    let row = |(what, (seeds, times))| (what, json!({ "seeds": seeds, "times": times }));
    sums.into_iter().map(row).collect()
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
