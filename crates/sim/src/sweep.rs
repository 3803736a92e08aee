//! Runs many seeds on all cores.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

use parking_lot::Mutex;

use crate::{Excuse, Options, Summary, Threat, run_seed};

const SLOW_RUN: Duration = Duration::from_secs(60);

/// The totals of the runs against each threat.
pub type Sweep = BTreeMap<Threat, Totals>;

/// The totals of many runs.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    /// The seeds that kept every promise.
    pub passed: u64,
    /// The seeds that did not, each with what went wrong.
    pub failed: BTreeMap<u64, String>,
    /// The [`Summary::fingerprint`] of each seed that passed.
    pub fingerprints: BTreeMap<u64, u64>,
    /// Virtual time.
    pub time: Duration,
    /// Requests that reached a store.
    pub requests: u64,
    /// Writes that were reported saved.
    pub saved: u64,
    /// Revocations that were reported done.
    pub done: u64,
    /// As [`Summary::done_checks`].
    pub done_checks: u64,
    /// As [`Summary::done_checks_excused`].
    pub done_checks_excused: u64,
    /// For each excuse, the seeds that used it and how often it was granted.
    pub excuses: BTreeMap<Excuse, (u64, u64)>,
    /// For each uncommon path, the seeds that reached it and how often it was taken.
    pub rare: BTreeMap<&'static str, (u64, u64)>,
}

/// Runs `seeds` on `threads` threads, and calls `on_failure` as each failure is found.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    options: &Options,
    on_failure: impl Fn(u64, &str) + Sync,
) -> Sweep {
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let next = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let threat = options.threat_of(seed);
                    let run = || catch_unwind(AssertUnwindSafe(|| run_seed(seed, options)));
                    match name_if_slow(seed, run) {
                        Ok(summary) => totals.lock().entry(threat).or_default().add(seed, summary),
                        Err(panic) => {
                            let text = panic.downcast_ref::<String>().map(String::as_str);
                            let text = text.or(panic.downcast_ref::<&str>().copied());
                            let text = text.unwrap_or("a panic with no message");
                            on_failure(seed, text);
                            totals
                                .lock()
                                .entry(threat)
                                .or_default()
                                .failed
                                .insert(seed, text.into());
                        }
                    }
                }
            });
        }
    });
    totals.into_inner()
}

/// Names a seed that takes long. A loop that never awaits stops virtual time, so no check ends it.
fn name_if_slow<T>(seed: u64, run: impl FnOnce() -> T) -> T {
    let (running, ended) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        if ended.recv_timeout(SLOW_RUN) == Err(RecvTimeoutError::Timeout) {
            eprintln!("seed {seed} is still running after {SLOW_RUN:?}");
            _ = ended.recv();
            eprintln!("seed {seed} has ended");
        }
    });
    let result = run();
    drop(running);
    result
}

impl Totals {
    fn add(&mut self, seed: u64, summary: Summary) {
        self.passed += 1;
        self.fingerprints.insert(seed, summary.fingerprint);
        self.time += summary.time;
        self.requests += summary.requests;
        self.saved += summary.saved;
        self.done += summary.done;
        self.done_checks += summary.done_checks;
        self.done_checks_excused += summary.done_checks_excused;
        tally(&mut self.excuses, summary.excuses);
        tally(&mut self.rare, summary.rare);
    }
}

fn tally<K: Ord>(totals: &mut BTreeMap<K, (u64, u64)>, run: BTreeMap<K, u64>) {
    for (key, count) in run {
        let (seeds, times) = totals.entry(key).or_default();
        *seeds += 1;
        *times += count;
    }
}
