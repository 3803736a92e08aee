//! Traces: workloads and faults as JSON Lines, for [`crate::replay`] to run.

mod builtin;
mod changes;
mod event;
mod lenders;
mod lived_in;
mod load;
mod storm;
mod troubles;
mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::Path,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
pub use builtin::{Args, Name, Scale};
use cranny_format::DocPath;
use cranny_store::server::Limits;
pub use event::{Event, Op};
pub(crate) use load::{WRITERS_SKEW, zipf};
use serde::{Deserialize, Serialize};

/// A device's number in a trace.
pub type DeviceNo = u32;

/// A store's number in a trace.
pub type StoreNo = u32;

/// A space has this many home stores, if it has as many stores.
pub const HOMES: u32 = 3;

/// The read lease of a trace that sets none.
const LEASE: Duration = Duration::from_secs(2);

/// The age from which the lenders of a trace vault, if it sets none.
const VAULT_AFTER_S: f64 = 3600.0;

/// The longest time that a trace may name, in seconds. It keeps every time a valid `Duration`.
const SECONDS_MAX: f64 = 1e7;

/// A workload with its faults.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    /// What exists before anything happens.
    pub setup: Setup,
    /// What happens, in order of time.
    pub events: Vec<Event>,
}

/// The stores and devices of a trace. All start running and, but for the spares, in one space.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Setup {
    /// The number of stores. The first three are the home stores.
    pub stores: u32,
    /// The number of devices.
    pub devices: u32,
    /// How many more are enrolled and never run. They have no numbers.
    pub absent: u32,
    /// How many of the last devices join together, before anybody else. Each has an owner to itself.
    pub bystanders: u32,
    /// How many of the last stores wait for a `store_add`.
    pub spare_stores: u32,
    /// How many of the last devices wait for a `join` or a `recover`. Each has an owner to itself.
    pub spare_devices: u32,
    /// Devices that share an owner. Any other device has an owner to itself.
    pub members: Vec<Vec<DeviceNo>>,
    /// The admins. The first makes the space; without any, device 0 does.
    pub admins: Vec<DeviceNo>,
    /// The admins that vault all that is loaded before the clock starts, and lend it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lenders: Vec<DeviceNo>,
    /// The age from which they vault later writes, if not an hour.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vault_after_s: Option<f64>,
    /// Whether the events before the clock starts are saved one by one, with the lenders at work and flawless
    /// stores. That is not so for the founder's first writes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub saves_singly: bool,
    /// How long the space rests after those.
    pub rest_s: f64,
    /// The median and 99th percentile of the stores' latency.
    pub latency_ms: [f64; 2],
    /// How old a store's answer may be.
    pub stale_s: f64,
    /// The folders whose content a device keeps. Empty means names only, no entry means all.
    pub follow: BTreeMap<DeviceNo, Vec<String>>,
    /// The share of gets that are stale where they can be, if not the store's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale_chance: Option<f64>,
    /// The share of puts that fail and then land late.
    pub late_put_chance: f64,
    /// The share of requests that are throttled.
    pub throttle_chance: f64,
    /// The most that each store serves.
    #[serde(skip_serializing_if = "Limits::is_none")]
    pub limits: Limits,
    /// The least time that the stores allow between two puts to one name, as R2 and Cloud Storage do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub write_gap_ms: Option<u32>,
    /// Whether they answer 403 for a missing name, as Amazon does.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub forbid_absent: bool,
    /// How long superseded versions are kept. At 0, compaction frees all that it may.
    pub history_s: f64,
    /// The read lease, if not the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lease_s: Option<f64>,
    /// Requests and CPU are counted only from this time on.
    pub warm_up_s: f64,
    /// Devices that get a process to themselves, so that their memory and CPU are reported.
    pub measure: Vec<DeviceNo>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    setup: Setup,
}

/// Prints a built-in trace.
pub fn run(args: Args) -> Result<ExitCode> {
    let trace = args.name.trace(args.seed, &args.scale)?;
    match trace.write(BufWriter::new(io::stdout().lock())) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}

impl Trace {
    /// Checks the parts and orders the events by time, keeping the given order within a moment.
    pub fn new(setup: Setup, mut events: Vec<Event>) -> Result<Self> {
        setup.check()?;
        for event in &events {
            event
                .check(&setup)
                .with_context(|| format!("the event at t = {} is wrong", event.t))?;
        }
        events.sort_by(|a, b| a.t.total_cmp(&b.t));
        Ok(Self { setup, events })
    }

    /// Reads a file, or standard input if the path is `-`.
    pub fn open(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            return Self::read(io::stdin().lock());
        }
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::read(BufReader::new(file))
    }

    /// Parses JSON Lines.
    pub fn read(input: impl BufRead) -> Result<Self> {
        let (mut setup, mut events) = (None, Vec::new());
        for (index, line) in input.lines().enumerate() {
            let line = line?;
            if line.trim().is_empty() {
                continue;
            }
            let parsed = match setup {
                None => serde_json::from_str(&line).map(|first: Header| setup = Some(first.setup)),
                Some(_) => serde_json::from_str(&line).map(|event| events.push(event)),
            };
            parsed.with_context(|| format!("line {} of the trace is wrong", index + 1))?;
        }
        Self::new(setup.context("the trace is empty")?, events)
    }

    /// Writes JSON Lines.
    pub fn write(&self, mut output: impl Write) -> io::Result<()> {
        writeln!(output, "{}", serde_json::to_string(&Header { setup: self.setup.clone() })?)?;
        for event in &self.events {
            writeln!(output, "{}", serde_json::to_string(event)?)?;
        }
        output.flush()
    }

    /// The events before the clock starts, and the others.
    pub fn loaded_and_timed(&self) -> (&[Event], &[Event]) {
        self.events.split_at(self.events.partition_point(|event| event.t < 0.0))
    }

    /// Each revocation, as the revoker and its target.
    pub fn revocations(&self) -> impl Iterator<Item = (DeviceNo, DeviceNo)> {
        self.events.iter().filter_map(|event| match event.op {
            Op::Revoke { by, device } => Some((by, device)),
            _ => None,
        })
    }

    /// The devices that lend at any time.
    pub fn lenders(&self) -> BTreeSet<DeviceNo> {
        let later = self.events.iter().filter(|event| matches!(event.op, Op::Lend { .. }));
        later.filter_map(|event| event.op.device()).chain(self.setup.lenders.clone()).collect()
    }

    /// The devices that get revoked.
    pub fn targets(&self) -> BTreeSet<DeviceNo> {
        self.revocations().map(|(_, target)| target).collect()
    }
}

impl Setup {
    /// The device that makes the space.
    pub fn founder(&self) -> DeviceNo {
        self.admins.first().copied().unwrap_or(0)
    }

    /// The read lease.
    pub fn lease(&self) -> Duration {
        self.lease_s.map_or(LEASE, Duration::from_secs_f64)
    }

    /// The age from which lenders vault, in seconds.
    pub fn vault_after_s(&self) -> f64 {
        self.vault_after_s.unwrap_or(VAULT_AFTER_S)
    }

    /// The stores that the space starts with.
    pub fn first_stores(&self) -> u32 {
        self.stores - self.spare_stores
    }

    /// The devices that the space starts with.
    pub fn first_devices(&self) -> u32 {
        self.devices - self.spare_devices
    }

    /// Whether a device is one of the [`Self::bystanders`].
    pub fn is_bystander(&self, device: DeviceNo) -> bool {
        self.bystanders > 0 && device.saturating_add(self.bystanders) >= self.devices
    }

    /// Whether a device is an admin, or will be once it has entered.
    pub fn is_admin(&self, device: DeviceNo) -> bool {
        device == self.founder() || self.admins.contains(&device)
    }

    /// Every member's devices. The first of each can enrol the rest, and the founder leads.
    pub fn owners(&self) -> Vec<Vec<DeviceNo>> {
        let grouped: BTreeSet<_> = self.members.iter().flatten().copied().collect();
        let alone = (0..self.devices).filter(|device| !grouped.contains(device));
        let listed = self.members.iter().filter(|devices| !devices.is_empty()).cloned();
        let mut owners: Vec<_> = listed.chain(alone.map(|device| vec![device])).collect();
        for devices in &mut owners {
            devices.sort_by_key(|&device| (device != self.founder(), !self.is_admin(device)));
        }
        owners.sort_by_key(|devices| devices[0] != self.founder());
        owners
    }

    /// The folders that a device follows, or `None` for all.
    pub fn followed(&self, device: DeviceNo) -> Option<Vec<DocPath>> {
        let folders = self.follow.get(&device)?.iter();
        Some(folders.filter_map(|folder| folder_path(folder).ok()).collect())
    }

    /// Whether a device keeps the file at `path`.
    pub fn follows(&self, device: DeviceNo, path: &DocPath) -> bool {
        self.followed(device).is_none_or(|folders| folders.iter().any(|one| path.is_within(one)))
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.stores > self.spare_stores && self.devices > self.spare_devices,
            "a trace needs a store and a device that are not spares"
        );
        for &device in self.members.iter().flatten().chain([&self.founder()]) {
            ensure!(device < self.first_devices(), "device {device} is not there from the start");
        }
        for &device in &self.lenders {
            let is_first_admin = self.is_admin(device) && device < self.first_devices();
            ensure!(is_first_admin, "the lender {device} must be an admin from the start");
        }
        let mut early = self.members.iter().flatten().chain(&self.admins).chain([&0]);
        ensure!(
            self.bystanders == 0
                || self.spare_devices == 0 && early.all(|device| !self.is_bystander(*device)),
            "bystanders are no admins, share no owner, and leave no room for spare devices"
        );
        let mut owned = BTreeSet::new();
        for &device in self.members.iter().flatten() {
            ensure!(owned.insert(device), "device {device} is listed under two members");
        }
        let named = owned.iter().chain(&self.admins).chain(&self.measure).chain(self.follow.keys());
        for &device in named {
            self.check_device(device)?;
        }
        for folder in self.follow.values().flatten() {
            folder_path(folder)?;
        }
        ensure!(self.limits.byte_limit != Some(0), "byte_limit must be at least 1");
        let [median, tail] = self.latency_ms;
        ensure!(median <= tail, "latency_ms is the median and then the 99th percentile");
        let lease = self.lease_s.unwrap_or_default();
        [median, tail, self.stale_s, self.history_s, self.warm_up_s, lease, self.vault_after_s()]
            .into_iter()
            .chain([self.rest_s])
            .try_for_each(check_seconds)
    }

    fn check_device(&self, device: DeviceNo) -> Result<()> {
        ensure!(device < self.devices, "there is no device {device}");
        Ok(())
    }
}

fn folder_path(folder: &str) -> Result<DocPath> {
    DocPath::new(folder.trim_end_matches('/')).with_context(|| format!("cannot follow {folder:?}"))
}

fn check_seconds(seconds: f64) -> Result<()> {
    ensure!((0.0..=SECONDS_MAX).contains(&seconds), "{seconds} is out of range for a time");
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    const SETUP: &str = r#"{"setup": {"stores": 9, "devices": 4, "members": [[1, 0], [2, 3]],
        "admins": [0], "latency_ms": [40, 300], "stale_s": 3, "follow": {"1": ["desk/"], "2": []}}}"#;

    fn parse(event: &str) -> Result<Trace> {
        Trace::read(format!("{}\n{event}\n", SETUP.replace('\n', "")).as_bytes())
    }

    #[test]
    fn documented_lines_parse() {
        let write = r#"{"t":1.5,"op":"write","device":1,"path":"desk/a.txt","size":4096,"seed":7}"#;
        let Trace { setup, events } = parse(write).unwrap();
        assert_eq!(events[0].op.device(), Some(1));
        assert_eq!(setup.owners(), [[0, 1], [2, 3]]);
        assert_eq!(setup.followed(0), None);
        assert_eq!(setup.followed(1), Some(vec![DocPath::new("desk").unwrap()]));
        assert_eq!(setup.followed(2), Some(vec![]));
    }

    #[test]
    fn wrong_events_are_refused() {
        for event in [
            r#"{"t":1,"op":"kill","device":4}"#,
            r#"{"t":1,"op":"store_down","store":9}"#,
            r#"{"t":1,"op":"delete","device":0,"path":"../outside"}"#,
            r#"{"t":1,"op":"pause","seconds":1}"#,
            r#"{"t":1,"op":"pause","device":0,"seconds":-1}"#,
            r#"{"t":1e30,"op":"wait"}"#,
            r#"{"t":1,"op":"recover","device":3}"#,
            r#"{"t":1,"op":"explode"}"#,
        ] {
            assert!(parse(event).is_err(), "{event}");
        }
    }

    #[test]
    fn built_in_traces_follow_their_seed_and_survive_printing() {
        let scale = Scale { devices: Some(120), documents: Some(200), ..Scale::default() };
        for name in Name::value_variants() {
            let trace = name.trace(7, &scale).unwrap();
            assert_eq!(trace, name.trace(7, &scale).unwrap());
            assert_ne!(trace, name.trace(8, &scale).unwrap());
            let mut printed = Vec::new();
            trace.write(&mut printed).unwrap();
            assert!(Trace::read(&printed[..]).unwrap() == trace, "{name:?}");
        }
    }
}
