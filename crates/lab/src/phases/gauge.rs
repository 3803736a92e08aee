//! Reads what a machine and its processes do, from Linux's `/proc`. Elsewhere it records nothing.

use std::{
    collections::HashMap, fs, mem, path::PathBuf, process::ExitCode, thread, time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{
    record::{self, Entry, Fact, Micros, Part, SECOND},
    trace::{DeviceNo, StoreNo},
};

/// Records how busy this machine is each second, until it is killed. A replay does so by itself
#[derive(clap::Args, Debug)]
pub struct Args {
    /// What the report calls this machine.
    pub machine: String,
    /// The part of a record to add to.
    #[arg(long)]
    pub record: PathBuf,
}

/// What a machine did in the time up to now. Its processors' shares are counted in cores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gauged {
    /// Its name.
    pub machine: String,
    /// The time that this covers.
    pub span: Micros,
    /// How many processors it has.
    pub cores: usize,
    /// Those that ran anything.
    pub busy: f32,
    /// Those that a hypervisor gave to somebody else.
    pub stolen: f32,
    /// The replay's processes on it.
    pub processes: Vec<(Tenancy, Threads)>,
}

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tenancy {
    /// It runs this device, and perhaps others.
    Devices(DeviceNo),
    /// It is this store.
    Store(StoreNo),
}

/// The milliseconds that a process's threads spent, summed over them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Threads {
    /// On a processor.
    pub computing: f32,
    /// In the scheduler's queue.
    pub runnable: f32,
    /// Blocked in the kernel, mostly by a disk. This is sampled once for each reading.
    pub on_disk: f32,
}

/// The counters as they were last read.
#[derive(Default)]
pub(crate) struct Gauge {
    machine: Option<(Micros, Ticks)>,
    /// The nanoseconds for which each thread had run and queued.
    threads: HashMap<PathBuf, [u64; 2]>,
}

/// The clock ticks of all processors.
#[derive(Clone, Copy)]
struct Ticks {
    cores: usize,
    all: u64,
    busy: u64,
    stolen: u64,
}

/// Records this machine's load until it is killed.
pub fn run(args: Args) -> Result<ExitCode> {
    let (record, mut gauge) = (Part::open(&args.record)?, Gauge::default());
    loop {
        gauge.read(&args.machine, &[]).into_iter().for_each(|it| record.add_at(it.t, it.fact));
        thread::sleep(Gauge::until_due());
    }
}

impl Gauge {
    /// All machines are read on the second.
    pub fn until_due() -> Duration {
        Duration::from_micros((SECOND - record::now() % SECOND) as u64)
    }

    /// What has happened since the last call. Each process is given with its id.
    pub fn read(&mut self, machine: &str, processes: &[(Tenancy, u32)]) -> Option<Entry> {
        let (now, ticks) = (record::now(), Ticks::read()?);
        let (since, before) = self.machine.replace((now, ticks)).unwrap_or((now, ticks));
        let (span, earlier) = (now - since, mem::take(&mut self.threads));
        let read = |&(tenancy, id)| Some((tenancy, self.read_threads(id, span, &earlier)?));
        let processes = processes.iter().filter_map(read).collect();
        let all = ticks.all.checked_sub(before.all).filter(|all| *all > 0)?;
        let cores =
            |now: u64, before| ticks.cores as f32 * now.saturating_sub(before) as f32 / all as f32;
        let fact = Fact::Gauged(Box::new(Gauged {
            machine: machine.to_owned(),
            span,
            cores: ticks.cores,
            busy: cores(ticks.busy, before.busy),
            stolen: cores(ticks.stolen, before.stolen),
            processes,
        }));
        // Reading the threads of a full machine can take a good part of a second.
        Some(Entry { t: now, fact })
    }

    fn read_threads(
        &mut self,
        process: u32,
        span: Micros,
        earlier: &HashMap<PathBuf, [u64; 2]>,
    ) -> Option<Threads> {
        let mut sum = Threads::default();
        for thread in fs::read_dir(format!("/proc/{process}/task")).ok()?.flatten() {
            let thread = thread.path();
            let Ok(text) = fs::read_to_string(thread.join("schedstat")) else { continue };
            let [ran, queued, ..] = numbers(&text)[..] else { continue };
            let before = earlier.get(&thread).copied().unwrap_or_default();
            sum.computing += (ran.saturating_sub(before[0]) / 1000) as f32 / 1e3;
            sum.runnable += (queued.saturating_sub(before[1]) / 1000) as f32 / 1e3;
            let stat = fs::read_to_string(thread.join("stat")).unwrap_or_default();
            if stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with('D')) {
                sum.on_disk += span as f32 / 1e3;
            }
            self.threads.insert(thread, [ran, queued]);
        }
        Some(sum)
    }
}

impl Ticks {
    fn read() -> Option<Self> {
        let text = fs::read_to_string("/proc/stat").ok()?;
        let [user, nice, system, idle, disk, hard, soft, stolen, ..] =
            numbers(text.lines().next()?)[..]
        else {
            return None;
        };
        let cores = text.lines().skip(1).filter(|line| line.starts_with("cpu")).count();
        let busy = user + nice + system + hard + soft;
        Some(Self { cores, all: busy + idle + disk + stolen, busy, stolen })
    }
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}
