//! Checks a record against the promises listed in `docs/reference/promises.md`.
//!
//! It reads nothing but the record, and shares no code with the engine.

mod chunks;
mod copies;
mod errands;
mod files;
mod history;
mod links;
mod loans;
mod opens;
mod report;
mod revocations;
mod sightings;
mod states;
#[cfg(test)]
mod tests;
mod timeline;
mod writes;

use std::{collections::BTreeMap, fs, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
pub(crate) use report::Waits;
pub use report::{Breach, Report, Slice, Spread};

use self::{history::History, timeline::Timeline};
use crate::{
    census::{Census, Revocation},
    phases::Table,
    record::{self, COUNTED_EVERY, Entry, Fact, Micros, Requests, SECOND},
    trace::HOMES,
};

/// How soon after the stores' acknowledgement every device must see a write.
pub const SEEN_WITHIN: Micros = 30 * SECOND;

/// Checks a record against the promises, and exits 0 if all held
#[derive(clap::Args, Debug)]
pub struct Args {
    /// A record, or the parts of one.
    #[arg(required = true)]
    pub records: Vec<PathBuf>,
    /// What to give beside the report.
    #[command(flatten)]
    pub extras: Extras,
}

/// What to give beside the report.
#[derive(clap::Args, Debug, Default)]
pub struct Extras {
    /// Writes the waits over time to this file, as CSV.
    #[arg(long)]
    pub waits: Option<PathBuf>,
    /// Prints the requests by class and role, and the steps of each revocation. The real program
    /// tells neither.
    #[arg(long)]
    pub census: bool,
    /// Prints who ended each phase of a revocation when, where their time went, how long requests
    /// took, and how busy the machines were.
    #[arg(long)]
    pub phases: bool,
}

/// Checks a record and prints the report.
pub fn run(args: Args) -> Result<ExitCode> {
    judge(&record::read(&args.records)?, &args.extras)
}

/// Checks a record and prints the report.
pub fn judge(entries: &[Entry], extras: &Extras) -> Result<ExitCode> {
    let report = check(entries)?;
    if extras.census {
        eprint!("{}", report.census);
    }
    if extras.phases {
        eprint!("{}", Table::of(entries));
    }
    if let Some(path) = &extras.waits {
        fs::write(path, report.waits())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    report.print()
}

/// Checks a record whose entries are in order of time.
pub fn check(entries: &[Entry]) -> Result<Report> {
    let timeline = Timeline::new(entries)?;
    let mut report = Report::new(&timeline);
    let history = History::new(entries, &timeline, &mut report);
    let saves = writes::check(entries, &timeline, &history, &mut report);
    // The real program does not tell which manifests it has read. Its folders are judged instead.
    if !timeline.ran_program {
        sightings::check(entries, &timeline, &history, &saves, &mut report);
    }
    files::check(entries, &timeline, &history, &mut report);
    states::check(entries, &timeline, &history, &mut report);
    chunks::check(entries, &timeline, &history, &mut report);
    revocations::check(entries, &timeline, &mut report);
    loans::measure(entries, &timeline, &mut report);
    opens::check(entries, &timeline, &mut report);
    links::check(entries, &timeline, &history, &mut report);
    errands::check(entries, &timeline, &mut report);
    count_costs(entries, &timeline, &mut report);
    count_load_on_homes(entries, &timeline, &mut report);
    report.census = take_census(entries, &timeline, &report);
    Ok(report)
}

fn take_census(entries: &[Entry], timeline: &Timeline, report: &Report) -> Census {
    let (mut counts, mut steps) = (Vec::new(), Vec::new());
    let dones = report.revocations.iter().filter_map(|(.., done)| *done);
    let end = dones.fold(timeline.seconds(timeline.stop), f64::max);
    let is_counted = |t: Micros| {
        timeline.seconds(t - COUNTED_EVERY) >= timeline.setup.warm_up_s
            && timeline.seconds(t) <= end
    };
    for &Entry { t, ref fact } in entries {
        match fact {
            Fact::Counted(counted) if is_counted(t) => {
                counts.push((timeline.seconds(t), &**counted))
            }
            Fact::Stepped(step) => steps.push((timeline.seconds(t), &**step)),
            _ => {}
        }
    }
    let revocations = report.revocations.iter();
    let revocations = revocations.map(|&(asked, cut_off, done)| Revocation {
        asked,
        cut_off,
        done,
        steps: vec![],
    });
    Census::of(revocations.collect(), counts, (COUNTED_EVERY / SECOND) as f64, &steps)
}

fn count_load_on_homes(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    let (mut bytes, mut connections) = (BTreeMap::<_, u64>::new(), Vec::new());
    for Entry { fact, .. } in
        entries.iter().filter(|it| (timeline.start..timeline.stop).contains(&it.t))
    {
        match fact {
            Fact::Requests(requests) if requests.store < HOMES => {
                report.home_requests_peak_s = report.home_requests_peak_s.max(requests.total());
                *bytes.entry(requests.store).or_default() += requests.bytes_served;
            }
            Fact::Connections { count, .. } => connections.push(*count),
            _ => {}
        }
    }
    let most = bytes.into_values().max().unwrap_or(0);
    report.home_bytes_s = most as f64 / timeline.seconds(timeline.stop).max(1.0);
    connections.sort_unstable();
    report.home_connections = connections.get(connections.len() / 2).copied().unwrap_or(0);
    report.home_connections_peak = connections.last().copied().unwrap_or(0);
}

fn count_costs(entries: &[Entry], timeline: &Timeline, report: &mut Report) {
    // Stores count by whole seconds, so only the seconds inside the trace are used.
    let warm_up_s = timeline.setup.warm_up_s;
    let from = (timeline.start / SECOND + 1 + warm_up_s as Micros) * SECOND;
    let to = timeline.stop / SECOND * SECOND;
    let (mut sum, mut by_store) = (Requests::default(), BTreeMap::<_, u64>::new());
    let (mut cpu_s, mut memory_mb, mut hosted) = (0.0, 0.0, 0.0);
    let seconds = (timeline.seconds(timeline.stop) - warm_up_s).max(1.0);
    for Entry { t, fact } in entries {
        match fact {
            Fact::Requests(requests) => {
                report.bytes_moved += requests.bytes_moved;
                if (from..to).contains(t) {
                    sum.add(requests);
                    *by_store.entry(requests.store).or_default() += requests.total();
                }
            }
            Fact::Used { devices, cpu_s: cpu, memory_mb: memory, written_mb } => {
                cpu_s += cpu;
                memory_mb += memory;
                hosted += devices.len() as f64;
                if matches!(devices[..], [only] if timeline.setup.measure.contains(&only)) {
                    report.measured_memory_mb = report.measured_memory_mb.max(*memory);
                    report.measured_cores = report.measured_cores.max(cpu / seconds);
                    let written = written_mb * 1e6 / seconds;
                    report.measured_disk_bytes_s = report.measured_disk_bytes_s.max(written);
                }
            }
            Fact::Missed { .. } => report.misses += 1,
            Fact::Failed { device, error } => {
                report.errors += 1;
                report.note(format!("at {:.1} s device {device}: {error}", timeline.seconds(*t)));
            }
            Fact::Compacted { bytes, .. } => {
                report.compactions += 1;
                report.bytes_freed += bytes;
            }
            _ => {}
        }
    }
    let online_s = timeline.online_seconds(from, to);
    let rate = |count: u64| if online_s > 0.0 { count as f64 / online_s } else { 0.0 };
    report.requests_per_device_s = rate(sum.control_gets + sum.control_writes);
    report.puts_per_device_s = rate(sum.control_writes);
    report.content_requests_per_device_s = rate(sum.content);
    report.move_requests_per_device_s = rate(sum.moves);
    report.egress_bytes_per_device_s = rate(sum.bytes_served);
    let busiest = by_store.into_values().max().unwrap_or(0);
    report.busiest_store_requests_s = busiest as f64 / ((to - from) / SECOND).max(1) as f64;
    let measured_s = (timeline.setup.measure.len() as Micros * (to - from) / SECOND).max(1) as f64;
    report.measured_requests_s = sum.measured as f64 / measured_s;
    report.measured_bytes_s = sum.measured_bytes as f64 / measured_s;
    report.memory_mb_per_device = memory_mb / f64::max(hosted, 1.0);
    report.cores_per_device = cpu_s / seconds / f64::max(hosted, 1.0);
}
