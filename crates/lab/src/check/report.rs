//! The checker's verdict and measurements.

use std::{collections::BTreeMap, process::ExitCode};

use anyhow::Result;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::timeline::Timeline;
use crate::{
    census::Census,
    record::{Micros, SECOND},
};

/// The examples kept of each kind of breach. The counts cover the rest.
const EXAMPLES_MAX: usize = 8;

/// The length of a [`Slice`].
const SLICE: Micros = 5 * SECOND;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// A write is gone, or was dropped without a word.
    Lost,
    /// A device took more than 30 s to see a saved write, or to put it in its folder.
    Late,
    /// A sequence number went down, or was used twice.
    WentBack,
    /// The same manifests gave different states, or devices did not converge.
    Diverged,
    /// Content that a device may need cannot be fetched.
    MissingChunks,
    /// A revoked device or its disk was served something after `cut off`.
    FetchedAfterRevoke,
    /// Live keys could still get something after `done`.
    FalseDone,
    /// `status` said that all work was saved, and some was not.
    FalseSafe,
    /// A device could see a file, and did not fetch it in time for its user.
    NotOpened,
    /// A write or a revocation never finished, though nothing stood in its way.
    Stuck,
}

/// What a replay showed. `docs/reference/promises.md` defines each field.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
#[allow(missing_docs)]
pub struct Report {
    pub saved: u64,
    pub queued: u64,
    pub lost: u64,
    pub late: u64,
    pub went_back: u64,
    pub diverged: u64,
    pub missing_chunks: u64,
    pub fetched_after_revoke: u64,
    pub false_done: u64,
    pub false_safe: u64,
    pub stuck: u64,
    pub late_files: u64,
    pub opens_failed: u64,
    pub requests_per_device_s: f64,
    pub bytes_moved: u64,
    pub seen_s: Spread,
    pub seen_after_saved_s: Spread,
    pub seen_attentive_s: Spread,
    pub seen_background_s: Spread,
    pub cut_off_s: Spread,
    pub done_s: Spread,
    pub saved_s: Spread,
    pub placed_s: Spread,
    pub opened_s: Spread,
    pub moved_s: Spread,
    pub devices: u32,
    pub sightings: u64,
    pub arrivals: u64,
    pub statuses: u64,
    pub undone: u64,
    pub misses: u64,
    pub errors: u64,
    pub pending: u64,
    pub cracks: u64,
    pub audited: u64,
    pub unaudited: u64,
    pub visits: u64,
    pub compactions: u64,
    pub bytes_freed: u64,
    pub puts_per_device_s: f64,
    pub content_requests_per_device_s: f64,
    pub move_requests_per_device_s: f64,
    pub egress_bytes_per_device_s: f64,
    pub busiest_store_requests_s: f64,
    pub home_requests_peak_s: u64,
    pub home_bytes_s: f64,
    pub home_connections: u64,
    pub home_connections_peak: u64,
    pub memory_mb_per_device: f64,
    pub cores_per_device: f64,
    pub measured_memory_mb: f64,
    pub measured_cores: f64,
    pub measured_requests_s: f64,
    pub measured_bytes_s: f64,
    pub measured_disk_bytes_s: f64,
    /// Each revocation, as the trace's seconds of the request, `cut off` and `done`.
    #[serde(skip)]
    pub revocations: Vec<(f64, Option<f64>, Option<f64>)>,
    /// The requests by class and role, and the steps of each revocation.
    #[serde(skip)]
    pub census: Census,
    /// The waits over time.
    #[serde(skip)]
    pub slices: Vec<Slice>,
    #[serde(skip)]
    examples: BTreeMap<Option<Breach>, Vec<String>>,
}

/// A distribution of waits, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The longest.
    pub max: f64,
}

/// Five seconds of a trace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slice {
    /// When it starts, in the trace's seconds.
    pub t: f64,
    /// From the user's save to each device's catalogue, for the saves made in it.
    pub seen_s: Spread,
}

/// Collects waits to the millisecond, or to three figures where they are long.
#[derive(Clone)]
pub(crate) struct Waits(Histogram<u64>);

impl Report {
    pub(super) fn new(timeline: &Timeline) -> Self {
        let slice = |index| Slice { t: (index * SLICE / SECOND) as f64, ..Slice::default() };
        let slices = (0..=(timeline.stop - timeline.start) / SLICE).map(slice).collect();
        Self { devices: timeline.setup.devices, slices, ..Self::default() }
    }

    /// The kinds of breach that were found.
    pub fn breaches(&self) -> Vec<Breach> {
        self.examples.keys().flatten().copied().collect()
    }

    /// Examples of each breach, and of the errors that devices reported.
    pub fn findings(&self) -> impl Iterator<Item = String> {
        self.examples.iter().flat_map(|(breach, examples)| {
            let kind = breach.map_or("Note".to_owned(), |breach| format!("{breach:?}"));
            examples.iter().map(move |example| format!("{kind}: {example}"))
        })
    }

    /// The waits from users' saves to sightings over time, as CSV for [`crate::plot`].
    pub fn waits(&self) -> String {
        let slices = self.slices.iter().filter(|slice| slice.seen_s.max > 0.0);
        let rows = slices.map(|Slice { t, seen_s: Spread { p50, p99, max } }| {
            format!("{t},{p50:.1},{p99:.1},{max:.1}\n")
        });
        format!("seconds into the trace,median,p99,longest\n{}", rows.collect::<String>())
    }

    /// Prints the findings and then the report, and gives success if every promise held.
    pub fn print(&self) -> Result<ExitCode> {
        for finding in self.findings() {
            eprintln!("{finding}");
        }
        let or_never = |t: Option<f64>| t.map_or("never".to_owned(), |t| format!("at {t:.1} s"));
        for &(asked, cut_off, done) in self.revocations.iter().take(EXAMPLES_MAX * 3) {
            let (cut_off, done) = (or_never(cut_off), or_never(done));
            eprintln!("Revocation at {asked:.1} s: cut off {cut_off}, done {done}");
        }
        println!("{}", serde_json::to_string(self)?);
        Ok(if self.breaches().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Counts a breach.
    pub(super) fn breach(&mut self, breach: Breach, example: impl FnOnce() -> String) {
        *match breach {
            Breach::Lost => &mut self.lost,
            Breach::Late => &mut self.late,
            Breach::WentBack => &mut self.went_back,
            Breach::Diverged => &mut self.diverged,
            Breach::MissingChunks => &mut self.missing_chunks,
            Breach::FetchedAfterRevoke => &mut self.fetched_after_revoke,
            Breach::FalseDone => &mut self.false_done,
            Breach::FalseSafe => &mut self.false_safe,
            Breach::NotOpened => &mut self.opens_failed,
            Breach::Stuck => &mut self.stuck,
        } += 1;
        self.keep(Some(breach), example);
    }

    /// Mentions something that breaks no promise by itself.
    pub(super) fn note(&mut self, text: String) {
        self.keep(None, || text);
    }

    /// The index of the slice that holds a time counted from the start.
    pub(super) fn slice_index(&self, since_start: Micros) -> usize {
        ((since_start / SLICE).max(0) as usize).min(self.slices.len() - 1)
    }

    fn keep(&mut self, kind: Option<Breach>, example: impl FnOnce() -> String) {
        let examples = self.examples.entry(kind).or_default();
        if examples.len() < EXAMPLES_MAX {
            examples.push(example());
        }
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three figures are within the library's range"))
    }
}

impl Waits {
    /// Adds a wait. One below zero counts as none: a reader may see a write before its writer
    /// hears that it is saved.
    pub fn add(&mut self, wait: Micros) {
        self.0.record(wait.max(0) as u64 / 1000).expect("the histogram grows as needed");
    }

    pub fn spread(&self) -> Spread {
        let at = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Spread { p50: at(0.5), p99: at(0.99), max: self.0.max() as f64 / 1000.0 }
    }
}
