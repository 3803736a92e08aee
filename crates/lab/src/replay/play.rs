//! Carries out a trace's events. It is open-loop: a slow device holds up only its own events.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use cranny_crack::StolenHome;
use cranny_format::{DocPath, epoch::StoreState, keys::ContentKey};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    process::Command,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    links::Given,
    process::Process,
    rig::Rig,
    thief,
    user::{self, User},
};
use crate::{
    host::protocol::{Disk, Request},
    record::{self, Fact, Fault, Manner},
    trace::{DeviceNo, Event, Op, StoreNo},
};

/// How long a user waits for a file to be fetched before giving up on it.
const FETCH_PATIENCE: Duration = Duration::from_secs(20);

/// How long a user keeps asking a device that cannot take a revocation or finish a compaction.
const COMMAND_PATIENCE: Duration = Duration::from_secs(90);

/// How long a save may take while a space is loaded.
const SAVE_PATIENCE: Duration = Duration::from_secs(600);

/// Plays events on a rig.
pub(super) struct Player {
    pub rig: Arc<Rig>,
    pub key: ContentKey,
    /// The recovery kit, which only the first share has.
    pub kit: Option<String>,
    /// Pauses and commands that outlast their events.
    pub errands: Mutex<JoinSet<Result<()>>>,
    /// Crackers and the watchers of folders, which go on to the end.
    pub onlookers: Mutex<JoinSet<Result<()>>>,
    pub links: Mutex<Vec<Given>>,
}

impl Player {
    pub fn new(rig: &Arc<Rig>, key: ContentKey, kit: Option<String>) -> Arc<Self> {
        let (errands, onlookers, links) = Default::default();
        Arc::new(Self { rig: rig.clone(), key, kit, errands, onlookers, links })
    }

    /// Plays this share's events, each at its time after `start`, or at once without one.
    pub async fn play(self: &Arc<Self>, events: &[Event], start: Option<Instant>) -> Result<()> {
        let mut lanes: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for event in events {
            if event.op.device().is_none_or(|device| self.rig.sights.contains_key(&device)) {
                lanes.entry((event.op.device(), event.op.store())).or_default().push(event);
            }
        }
        let lane = async |events: Vec<&Event>| {
            for Event { t, op } in events {
                if let Some(start) = start {
                    sleep_until(start + Duration::from_secs_f64(*t)).await;
                }
                let applied = match start.is_none() && self.rig.trace.setup.saves_singly {
                    true => self.save_singly(op).await,
                    false => self.apply(op).await,
                };
                applied.with_context(|| format!("at t = {t}, {op:?} failed"))?;
            }
            anyhow::Ok(())
        };
        try_join_all(lanes.into_values().map(lane)).await.map(drop)
    }

    /// Applies an event. A write is saved before its device's next event, and so has a manifest to itself.
    async fn save_singly(self: &Arc<Self>, op: &Op) -> Result<()> {
        let &Op::Write { device, ref path, .. } = op else { return self.apply(op).await };
        let saved = || self.rig.notes.borrow().chains.get(&device).map_or(0, |(_, saved)| *saved);
        let (before, deadline) = (saved(), Instant::now() + SAVE_PATIENCE);
        self.act_on(device, path, op).await?;
        while saved() == before {
            ensure!(Instant::now() < deadline, "it was never saved");
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    pub fn user(&self, device: DeviceNo) -> User {
        User { device, disk: self.rig.disk(device), key: self.key.clone() }
    }

    async fn apply(self: &Arc<Self>, op: &Op) -> Result<()> {
        let rig = &self.rig;
        match *op {
            Op::Write { device, ref path, .. }
            | Op::Append { device, ref path, .. }
            | Op::Edit { device, ref path, .. }
            | Op::Revise { device, ref path, .. }
            | Op::Rename { device, ref path, .. }
            | Op::Delete { device, ref path }
            | Op::Read { device, ref path } => self.use_file(device, path, op).await?,
            Op::HoldOpen { device, ref path, seconds } => {
                let file = self.user(device).hold_open(path);
                self.spawn(async move {
                    sleep(Duration::from_secs_f64(seconds)).await;
                    drop(file);
                    Ok(())
                });
            }
            Op::Offline { device } => self.set_online(device, false),
            Op::Online { device } => self.set_online(device, true),
            Op::Kill { device } => self.kill(device).await?,
            Op::KillRotating { device } => self.kill_rotating(device).await?,
            Op::Restart { device } => self.restart(device).await?,
            Op::Upgrade { device } => self.upgrade(device).await?,
            Op::Pause { device, store, seconds } => self.pause(device, store, seconds).await?,
            Op::SnapshotDisk { device } => self.snapshot(device).await?,
            Op::RestoreDisk { device } => {
                ensure!(rig.has(Fault::Killed(device)), "the device must be killed first");
                let _hands = rig.sights[&device].lock().await;
                copy(&Disk::of(&rig.root.join("copies"), device).0, &rig.disk(device).0).await?;
                rig.record.add(Fact::Restored { device });
            }
            Op::Revoke { by, device } => self.spawn(self.clone().revoke(by, device)),
            Op::Compact { by } => self.spawn(self.clone().compact(by)),
            Op::Repair { by } => self.spawn(self.clone().repair(by)),
            Op::Join { by, device } => self.join(by, device).await?,
            Op::Recover { device } => self.recover(device).await?,
            Op::Lend { device } => self.lend(device).await?,
            Op::Resign { device } => self.resign(device).await,
            Op::StoreAdd { by, store } => _ = self.set_store(by, store, StoreState::Active).await,
            Op::StoreRemove { by, store, seconds } => self.remove_store(by, store, seconds).await?,
            Op::StoreDestroyed { by, store } => {
                self.set_store(by, store, StoreState::Destroyed).await;
            }
            Op::Share { device, ref path } => self.spawn(self.clone().share(device, path.clone())),
            Op::Unshare { device, ref path } => {
                self.spawn(self.clone().unshare(device, path.clone()))
            }
            Op::Open { ref path } => self.spawn(self.clone().visit_links(Some(path.clone()))),
            Op::StoreDown { store } => {
                rig.begin(Fault::StoreDown(store));
                rig.store(store)?.kill().await;
            }
            Op::StoreUp { store } => {
                rig.store(store)?.start().await?;
                rig.end(Fault::StoreDown(store));
            }
            Op::StoreWipe { store } => {
                rig.store(store)?.wipe()?;
                rig.record.add(Fact::Wiped { store });
            }
            Op::StoreSnapshot { store } => self.snapshot_store(store).await?,
            Op::StoreRestore { store } => {
                ensure!(rig.has(Fault::StoreDown(store)), "the store must be down first");
                let dir = rig.store(store)?.dir();
                copy(&dir.with_extension("copy"), dir).await?;
                rig.record.add(Fact::StoreRestored { store });
            }
            Op::StoreSilent { store, seconds } => {
                self.trouble(Fault::StoreTroubled(store, Manner::Silent, None), store, seconds)?;
            }
            Op::StoreBusy { store, seconds, retry_after_s: wait, uploads_only, device } => {
                let manner =
                    if uploads_only { Manner::BusyForUploads(wait) } else { Manner::Busy(wait) };
                let deferred = seconds + f64::from(wait);
                self.trouble(Fault::StoreDeferred(store, device), store, deferred)?;
                self.trouble(Fault::StoreTroubled(store, manner, device), store, seconds)?;
            }
            Op::StoreRationed { store, seconds, rate } => {
                let fault = Fault::StoreTroubled(store, Manner::Rationed(rate), None);
                self.trouble(fault, store, seconds)?;
            }
            Op::StoreFull { store, seconds } => {
                self.trouble(Fault::StoreTroubled(store, Manner::Full, None), store, seconds)?;
            }
            Op::KillRelays { seconds } => self.spawn(self.clone().kill_relays(seconds)),
            Op::Wait => {}
        }
        Ok(())
    }

    fn spawn(&self, errand: impl Future<Output = Result<()>> + Send + 'static) {
        self.errands.lock().spawn(errand);
    }

    /// Keeps a fault of a store in force for a time.
    fn trouble(&self, fault: Fault, store: StoreNo, seconds: f64) -> Result<()> {
        let rig = self.rig.clone();
        rig.store(store)?;
        rig.begin(fault);
        self.spawn(async move {
            sleep(Duration::from_secs_f64(seconds)).await;
            rig.end(fault);
            Ok(())
        });
        Ok(())
    }

    async fn use_file(&self, device: DeviceNo, path: &DocPath, op: &Op) -> Result<()> {
        let (rig, user) = (&self.rig, self.user(device));
        let can_fetch = !rig.has(Fault::Offline(device)) && !rig.has(Fault::Paused(device));
        if can_fetch && !user.has(path) {
            // If this fails, a write makes a new file and anything else is a miss.
            let began = record::now();
            let got =
                timeout(FETCH_PATIENCE, rig.call::<()>(device, Request::Get(path.clone()))).await;
            let wait = record::now() - began;
            if !matches!(got, Ok(Err(_))) && !rig.trace.setup.follows(device, path) {
                rig.record.add(Fact::Waited { device, wait });
            }
            if matches!(op, Op::Read { .. }) && !matches!(got, Ok(Ok(()))) {
                rig.record.add(Fact::NotOpened { device, path: path.clone(), wait });
            }
        }
        self.act_on(device, path, op).await
    }

    /// Makes the writes of a device that is alone in the space, and so has nothing to fetch first.
    pub async fn load(&self, writes: &[Event]) -> Result<()> {
        for Event { op, .. } in writes {
            if let Op::Write { device, path, .. } = op {
                self.act_on(*device, path, op).await?;
            }
        }
        Ok(())
    }

    async fn act_on(&self, device: DeviceNo, path: &DocPath, op: &Op) -> Result<()> {
        let (rig, user) = (&self.rig, self.user(device));
        let (paths, op, path) = (user::paths(op), op.clone(), path.clone());
        let _hands = rig.sights[&device].lock().await;
        let (t, fact) = spawn_blocking(move || (record::now(), user.act(&op, &path))).await?;
        rig.record.add_at(t, fact?);
        if let Some(daemon) = rig.daemon(device) {
            daemon.edited.notify_one();
        } else if !rig.host(device)?.watches {
            rig.tell(device, Request::Touch(paths));
        }
        Ok(())
    }

    fn set_online(&self, device: DeviceNo, online: bool) {
        self.rig.tell(device, Request::SetOnline(online));
        match online {
            true => self.rig.end(Fault::Offline(device)),
            false => self.rig.begin(Fault::Offline(device)),
        }
    }

    async fn kill(&self, device: DeviceNo) -> Result<()> {
        self.rig.begin(Fault::Killed(device));
        match self.rig.daemon(device) {
            Some(daemon) => daemon.kill().await,
            None => self.rig.process(device)?.kill().await,
        }
        // It may have placed a file and not yet said so.
        self.look(device).await
    }

    async fn kill_rotating(&self, device: DeviceNo) -> Result<()> {
        let deadline = Instant::now() + COMMAND_PATIENCE;
        while !self.rig.call(device, Request::IsRotating).await? {
            ensure!(Instant::now() < deadline, "it was never seen to rotate");
            sleep(Duration::from_millis(10)).await;
        }
        self.kill(device).await
    }

    async fn restart(&self, device: DeviceNo) -> Result<()> {
        if self.rig.has(Fault::Killed(device)) {
            self.rig.end(Fault::Killed(device));
            match self.rig.options.program {
                Some(_) => self.rig.start_daemon(device).await?,
                None => self.rig.start_host(vec![device]).await?,
            }
        }
        Ok(())
    }

    async fn upgrade(&self, device: DeviceNo) -> Result<()> {
        let rig = &self.rig;
        self.kill(device).await?;
        rig.outdated.lock().remove(&device);
        rig.end(Fault::Outdated(device));
        if rig.trace.setup.is_admin(device) {
            rig.outdated.lock().iter().for_each(|other| rig.begin(Fault::Outdated(*other)));
        }
        self.restart(device).await?;
        if rig.trace.setup.is_admin(device) { rig.upgrade_space(device).await } else { Ok(()) }
    }

    async fn pause(
        &self,
        device: Option<DeviceNo>,
        store: Option<u32>,
        seconds: f64,
    ) -> Result<()> {
        let (fault, process): (_, Arc<Process>) = match (device, store) {
            (Some(device), _) => (Fault::Paused(device), self.rig.process(device)?),
            (_, Some(store)) if let Some(process) = self.rig.store(store)?.process() => {
                (Fault::StorePaused(store), process)
            }
            _ => return Ok(()),
        };
        let (rig, until) = (self.rig.clone(), Instant::now() + Duration::from_secs_f64(seconds));
        rig.begin(fault);
        process.pause().await;
        self.spawn(async move {
            sleep_until(until).await;
            process.resume();
            rig.end(fault);
            Ok(())
        });
        Ok(())
    }

    /// Copies the disk as it is at one instant, as pulling the drive would.
    async fn snapshot(&self, device: DeviceNo) -> Result<()> {
        let (rig, process) = (&self.rig, self.rig.process(device)?);
        let backup = Disk::of(&rig.root.join("copies"), device);
        rig.begin(Fault::Paused(device));
        process.pause().await;
        copy(&rig.disk(device).0, &backup.0).await?;
        rig.record.add(Fact::Copied { device });
        process.resume();
        rig.end(Fault::Paused(device));
        if rig.trace.targets().contains(&device) {
            let stolen = spawn_blocking(move || StolenHome::copy(&backup.home(), None)).await??;
            self.onlookers.lock().spawn(thief::attack(rig.clone(), device, stolen));
        }
        Ok(())
    }

    async fn snapshot_store(&self, number: StoreNo) -> Result<()> {
        let (rig, store) = (&self.rig, self.rig.store(number)?);
        let process = store.process().context("the store must be up")?;
        rig.begin(Fault::StorePaused(number));
        process.pause().await;
        copy(store.dir(), &store.dir().with_extension("copy")).await?;
        rig.record.add(Fact::StoreCopied { store: number });
        process.resume();
        rig.end(Fault::StorePaused(number));
        Ok(())
    }

    async fn repair(self: Arc<Self>, by: DeviceNo) -> Result<()> {
        self.insist::<()>(by, || Request::Repair).await;
        Ok(())
    }

    async fn revoke(self: Arc<Self>, by: DeviceNo, device: DeviceNo) -> Result<()> {
        if self.insist::<()>(by, || Request::Revoke(device)).await.is_some() {
            self.rig.revoked.lock().entry(device).or_insert(by);
        }
        Ok(())
    }

    async fn compact(self: Arc<Self>, by: DeviceNo) -> Result<()> {
        if self.insist::<()>(by, || Request::Compact).await.is_some() {
            // Until then, a store may still serve what was deleted.
            sleep(Duration::from_secs_f64(self.rig.trace.setup.stale_s)).await;
            self.insist::<()>(by, || Request::Audit).await;
        }
        Ok(())
    }

    /// Repeats a request until the device carries it out, and gives its answer if it did.
    pub async fn insist<T: DeserializeOwned>(
        &self,
        device: DeviceNo,
        request: impl Fn() -> Request,
    ) -> Option<T> {
        let deadline = Instant::now() + COMMAND_PATIENCE;
        loop {
            match self.rig.call(device, request()).await {
                Ok(answer) => return Some(answer),
                Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(500)).await,
                Err(error) => {
                    let error = format!("{:?} failed: {error:#}", request());
                    self.rig.record.add(Fact::Failed { device, error });
                    return None;
                }
            }
        }
    }

    async fn kill_relays(self: Arc<Self>, seconds: f64) -> Result<()> {
        let rig = &self.rig;
        let ask = async |device| {
            let relays = rig.call(device, Request::IsRelaying).await.unwrap_or(false);
            (relays && rig.is_in_service(device)).then_some(device)
        };
        let relays: Vec<_> = join_all(rig.devices().map(ask)).await.into_iter().flatten().collect();
        eprintln!("Killing the relays {relays:?}");
        let silence = async |device| {
            let alone = rig.daemon(device).is_some() || rig.host(device)?.devices.len() == 1;
            if alone {
                self.kill(device).await?
            } else {
                self.set_online(device, false)
            }
            sleep(Duration::from_secs_f64(seconds)).await;
            if alone {
                self.restart(device).await?
            } else {
                self.set_online(device, true)
            }
            anyhow::Ok(())
        };
        try_join_all(relays.into_iter().map(silence)).await.map(drop)
    }
}

/// Makes `to` a copy of the directory `from`, with its times and permissions.
pub(super) async fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(from.exists(), "no copy of the disk was taken");
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    let status = Command::new("cp").arg("-a").arg(from).arg(to).status().await?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}
