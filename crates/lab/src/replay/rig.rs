//! The stores and devices of a running replay, and the faults that can be done to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    thread,
};

use anyhow::{Context, Result};
use cranny_store::server::Trouble;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::{
    Options,
    hosts::{HostProcess, Notes},
    process::Process,
    program::Daemon,
    share::Meeting,
    sight::Sight,
    stores::Store,
};
use crate::{
    host::protocol::{Config, Disk, Request},
    record::{Fact, Fault, Manner, Part, Who},
    trace::{DeviceNo, Op, Setup, StoreNo, Trace},
};

/// Up to this many devices on a machine each get a process.
const OWN_PROCESSES_MAX: usize = 64;

/// The most devices in one process. Each holds about a hundred files and sockets at its busiest.
const TENANTS_MAX: usize = 100;

/// There are more hosts than cores, so further threads would only wake each other.
const HOST_THREADS: usize = 2;

/// This many devices on a machine compete for its ports, and with its stores for its processors.
const CROWD_MIN: usize = 200;

/// Up to this many devices on a machine watch their folders. The rest are told of each change.
const WATCHERS_MAX: usize = 256;

/// Catalogues are sampled throughout if devices times writes is no more than this.
const SAMPLED_MAX: usize = 100_000;

pub(super) struct Rig {
    pub trace: Trace,
    pub options: Options,
    pub root: PathBuf,
    pub record: Part,
    pub meeting: Meeting,
    /// The members whose devices run here.
    pub owners: Vec<Vec<DeviceNo>>,
    /// Empty if the stores are somebody else's.
    pub stores: Vec<Store>,
    pub notes: watch::Sender<Notes>,
    /// The devices whose revocation has been asked for, each with who asked.
    pub revoked: Mutex<BTreeMap<DeviceNo, DeviceNo>>,
    /// The devices that still run the earlier release.
    pub outdated: Mutex<BTreeSet<DeviceNo>>,
    /// The last `cranny run` of each device, if the devices run the real program.
    pub daemons: Mutex<BTreeMap<DeviceNo, Arc<Daemon>>>,
    /// What was last seen in each folder. Whoever changes a folder, or dates a look at it, holds this.
    pub sights: BTreeMap<DeviceNo, tokio::sync::Mutex<Sight>>,
    program: PathBuf,
    hosts: Mutex<BTreeMap<DeviceNo, Arc<HostProcess>>>,
    hosts_started: AtomicU32,
    /// The faults in force, each with the number of events that hold it.
    faults: Mutex<BTreeMap<Fault, u32>>,
}

impl Rig {
    pub fn new(trace: Trace, options: Options, program: PathBuf, root: PathBuf) -> Result<Self> {
        for part in ["record", "stores", "devices", "copies"] {
            fs::create_dir_all(root.join(part))?;
        }
        let own_stores = if options.stores.is_empty() { trace.setup.stores } else { 0 };
        let store = |number| {
            Store::new(&program, &root.join("stores"), number, &trace.setup)
                .log_records(options.program.is_some())
        };
        let owners = options.share.owners(&trace);
        Ok(Self {
            record: Part::open(&root.join("record/replay.jsonl"))?,
            meeting: Meeting::new(options.share, options.meet.as_deref())?,
            sights: owners.iter().flatten().map(|device| (*device, <_>::default())).collect(),
            outdated: Mutex::new(
                options.upgrade_from.iter().flat_map(|_| 0..trace.setup.first_devices()).collect(),
            ),
            owners,
            daemons: Mutex::default(),
            stores: (0..own_stores).map(store).collect(),
            notes: watch::Sender::default(),
            revoked: Mutex::default(),
            hosts: Mutex::default(),
            hosts_started: AtomicU32::new(0),
            faults: Mutex::default(),
            trace,
            options,
            program,
            root,
        })
    }

    /// Has the stores listen where they did when their disks were loaded.
    pub fn with_stores_at(mut self, addresses: &[SocketAddr]) -> Self {
        self.stores = self.stores.into_iter().zip(addresses).map(|(it, at)| it.at(*at)).collect();
        self
    }

    /// Starts the stores, and a host for every device.
    pub async fn start(self: &Arc<Self>) -> Result<()> {
        try_join_all(self.stores.iter().map(Store::start)).await?;
        let spares = self.devices().filter(|device| *device >= self.trace.setup.first_devices());
        spares.for_each(|device| self.begin(Fault::Outside(device)));
        if self.options.program.is_some() {
            self.record.add(Fact::RanProgram);
            let start = |device| self.start_daemon(device);
            return try_join_all(self.devices().map(start)).await.map(drop);
        }
        let signalled = self.trace.events.iter().filter(|event| event.op.signals_device());
        let apart = signalled.filter_map(|event| event.op.device());
        // Everybody waits for an admin, which must not queue for a thread behind dozens of others.
        let Setup { measure, admins, .. } = &self.trace.setup;
        let apart: BTreeSet<_> = apart.chain(measure.iter().chain(admins).copied()).collect();
        let (alone, together): (Vec<_>, Vec<_>) =
            self.devices().partition(|device| apart.contains(device));
        let cores = thread::available_parallelism()?.get();
        let tenants = self.options.devices_per_process.map(usize::from).unwrap_or(
            if together.len() <= OWN_PROCESSES_MAX {
                1
            } else {
                together.len().div_ceil(cores * 2).min(TENANTS_MAX)
            },
        );
        // Neighbours go to different processes, since the busiest writers are numbered in a row.
        let processes = together.len().div_ceil(tenants);
        let spread = |index| together.iter().skip(index).step_by(processes).copied().collect();
        let groups = alone.into_iter().map(|device| vec![device]).chain((0..processes).map(spread));
        try_join_all(groups.map(|devices| self.start_host(devices))).await.map(drop)
    }

    /// Starts a process for these devices, and runs them.
    pub async fn start_host(&self, devices: Vec<DeviceNo>) -> Result<()> {
        let host = self.spawn_host(devices)?;
        let start = |&device: &DeviceNo| {
            host.call::<()>(device, Request::Start { online: !self.has(Fault::Offline(device)) })
        };
        try_join_all(host.devices.iter().map(start)).await.map(drop)
    }

    /// Starts a process that takes the requests for these devices.
    pub fn spawn_host(&self, devices: Vec<DeviceNo>) -> Result<Arc<HostProcess>> {
        let Trace { setup, events } = &self.trace;
        let writes = events.iter().filter(|event| matches!(event.op, Op::Write { .. })).count();
        let revokers = self.trace.revocations().map(|(by, _)| by);
        let number = self.hosts_started.fetch_add(1, Ordering::Relaxed);
        let config = Config {
            disks: self.root.join("devices"),
            record: self.root.join(format!("record/host-{number}.jsonl")),
            threads: HOST_THREADS,
            is_crowded: devices.len() > 1 && self.devices().count() >= CROWD_MIN,
            watch: self.devices().count() <= WATCHERS_MAX && !self.options.no_watch
                || setup.measure.contains(&devices[0]),
            sample: setup.devices as usize * writes <= SAMPLED_MAX
                && setup.measure.is_empty()
                && devices.len() == 1,
            // What the real program has not said of a revocation, nobody was told.
            targets: if self.options.program.is_some() { [].into() } else { self.trace.targets() },
            revokers: revokers.chain(setup.admins.iter().copied()).collect(),
        };
        self.record.add(Fact::Hosted { machine: self.machine(), devices: devices.clone() });
        let host = HostProcess::spawn(&self.program, &config, devices, self.notes.clone())?;
        self.hosts.lock().extend(host.devices.iter().map(|device| (*device, host.clone())));
        Ok(host)
    }

    /// Ends every process.
    pub async fn stop(&self) {
        self.stop_daemons().await;
        let hosts = self.hosts();
        join_all(hosts.iter().map(|host| host.process.kill())).await;
        join_all(self.stores.iter().map(Store::kill)).await;
    }

    /// The devices that run here.
    pub fn devices(&self) -> impl Iterator<Item = DeviceNo> {
        self.owners.iter().flatten().copied()
    }

    /// Each running host once.
    pub fn hosts(&self) -> Vec<Arc<HostProcess>> {
        let hosts = self.hosts.lock();
        let firsts = hosts.iter().filter(|(device, host)| host.devices[0] == **device);
        firsts.map(|(_, host)| host.clone()).filter(|host| !host.process.was_killed()).collect()
    }

    /// Each running process once, with its devices.
    pub fn processes(&self) -> Vec<(Vec<DeviceNo>, Arc<Process>)> {
        let daemons = self.daemons.lock().clone().into_iter();
        let daemons = daemons.map(|(device, daemon)| (vec![device], daemon.process.clone()));
        let hosts = self.hosts().into_iter().map(|it| (it.devices.clone(), it.process.clone()));
        daemons.chain(hosts).collect()
    }

    /// The process that a device runs in, or last ran in.
    pub fn process(&self, device: DeviceNo) -> Result<Arc<Process>> {
        match self.daemon(device) {
            Some(daemon) => Ok(daemon.process.clone()),
            None => Ok(self.host(device)?.process.clone()),
        }
    }

    /// The host that a device runs in, or last ran in.
    pub fn host(&self, device: DeviceNo) -> Result<Arc<HostProcess>> {
        self.hosts.lock().get(&device).cloned().context("the device belongs to another share")
    }

    pub async fn call<T: DeserializeOwned>(
        self: &Arc<Self>,
        device: DeviceNo,
        request: Request,
    ) -> Result<T> {
        match self.daemon(device) {
            Some(daemon) => Ok(serde_json::from_value(self.command(&daemon, request).await?)?),
            None => self.host(device)?.call(device, request).await,
        }
    }

    /// Sends a device's host a request whose answer does not matter. The real program needs none.
    pub fn tell(&self, device: DeviceNo, request: Request) {
        if let Ok(host) = self.host(device) {
            host.tell(device, request);
        }
    }

    pub fn store(&self, store: StoreNo) -> Result<&Store> {
        self.stores.get(store as usize).context("stores given with --store take no faults")
    }

    pub fn store_url(&self, store: StoreNo) -> String {
        let own = self.stores.get(store as usize).map(Store::url);
        own.unwrap_or_else(|| self.options.stores[store as usize].clone())
    }

    pub fn disk(&self, device: DeviceNo) -> Disk {
        Disk::of(&self.root.join("devices"), device)
    }

    pub fn has(&self, fault: Fault) -> bool {
        self.faults.lock().contains_key(&fault)
    }

    /// Notes that a fault begins. Only those that last a set time stack.
    pub fn begin(&self, fault: Fault) {
        let mut faults = self.faults.lock();
        let holds = faults.entry(fault).or_default();
        if *holds == 0 {
            self.record.add(Fact::Fault { fault, on: true });
        }
        let stacks = matches!(
            fault,
            Fault::Paused(_)
                | Fault::StorePaused(_)
                | Fault::StoreTroubled(..)
                | Fault::StoreDeferred(..)
        );
        *holds = if stacks { *holds + 1 } else { 1 };
        self.trouble_stores(fault, &faults);
    }

    /// Notes that a fault ends.
    pub fn end(&self, fault: Fault) {
        let mut faults = self.faults.lock();
        let Some(holds) = faults.get_mut(&fault) else { return };
        *holds -= 1;
        if *holds == 0 {
            faults.remove(&fault);
            self.record.add(Fact::Fault { fault, on: false });
            self.trouble_stores(fault, &faults);
        }
    }

    /// Tells the stores which requests to turn away, now that `changed` has begun or ended.
    fn trouble_stores(&self, changed: Fault, faults: &BTreeMap<Fault, u32>) {
        for (number, store) in (0..).zip(&self.stores) {
            let trouble = |fault: &Fault| self.trouble(*fault, number);
            if trouble(&changed).is_some() {
                store.set_troubles(faults.keys().filter_map(trouble).collect());
            }
        }
    }

    /// What a store has to do to bring a fault about.
    fn trouble(&self, fault: Fault, store: StoreNo) -> Option<Trouble> {
        let (manner, devices) = match fault {
            Fault::Offline(device) if self.options.program.is_some() => {
                (Manner::HangUp, vec![device])
            }
            Fault::StoreTroubled(at, ..) if at != store => return None,
            // A thief who is turned away proves nothing, and would use up the devices' ration.
            Fault::StoreTroubled(_, manner @ Manner::Rationed(_), None) => {
                (manner, self.devices().collect())
            }
            Fault::StoreTroubled(_, manner, device) => (manner, Vec::from_iter(device)),
            _ => return None,
        };
        Some(Trouble {
            manner,
            who: devices.into_iter().map(|no| Who::Device(no).label()).collect(),
        })
    }

    /// Whether a device has entered, and is running, online and not revoked.
    pub fn is_in_service(&self, device: DeviceNo) -> bool {
        !self.has(Fault::Killed(device))
            && !self.has(Fault::Offline(device))
            && !self.has(Fault::Outside(device))
            && !self.has(Fault::Outdated(device))
            && !self.revoked.lock().contains_key(&device)
    }
}
