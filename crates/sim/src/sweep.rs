//! Runs many seeds on all cores.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use parking_lot::Mutex;

use crate::{Options, Summary, run_seed};

/// The totals of many runs.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    /// The seeds that kept every promise.
    pub passed: u64,
    /// The seeds that did not, each with what went wrong.
    pub failed: BTreeMap<u64, String>,
    /// Virtual time.
    pub time: Duration,
    /// Requests that reached a store.
    pub requests: u64,
    /// Writes that were reported saved.
    pub saved: u64,
    /// Revocations that were reported done.
    pub done: u64,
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
                    match catch_unwind(AssertUnwindSafe(|| run_seed(seed, options))) {
                        Ok(summary) => totals.lock().add(summary),
                        Err(panic) => {
                            let text = panic.downcast_ref::<String>().map(String::as_str);
                            let text = text.or(panic.downcast_ref::<&str>().copied());
                            let text = text.unwrap_or("a panic with no message");
                            on_failure(seed, text);
                            totals.lock().failed.insert(seed, text.into());
                        }
                    }
                }
            });
        }
    });
    totals.into_inner()
}

impl Sweep {
    fn add(&mut self, summary: Summary) {
        self.passed += 1;
        self.time += summary.time;
        self.requests += summary.requests;
        self.saved += summary.saved;
        self.done += summary.done;
        for (path, count) in summary.rare {
            let (seeds, times) = self.rare.entry(path).or_default();
            *seeds += 1;
            *times += count;
        }
    }
}
