//! One device in a host: the product's own [`Device`], driven as its user would drive it.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use cranny_device::{Device, Options, Session, SystemRuntime};
use cranny_engine::{InviteTerms, LinkTerms, NewSpace, Space};
use cranny_folder::{Answer, Event, Folder, FolderStatus, Item, Selection};
use cranny_format::{
    code::{Invite, Kit},
    epoch::{StoreSpec, StoreState},
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{
    sync::mpsc::{Receiver, channel},
    task::{AbortHandle, block_in_place},
    time::{Instant, interval, sleep},
};

use super::{
    Host, inspect,
    link::Link,
    observer::Observer,
    protocol::{self, Disk, Goal, Request, Shared},
};
use crate::{
    census::{Counts, Meter},
    holds::disown,
    phases::Carried,
    record::{self, Fact, Micros, Status},
    trace::{DeviceNo, Setup},
};

/// Long enough for the largest space to be set up.
const INVITE_LIFE: Duration = Duration::from_secs(3600);

/// Enough to outlast a fault that strikes by chance, and few enough to report a dead store.
const RETRIES_MAX: u32 = 30;

/// How often a folder is asked which of its files wait. It is well within the 30 s.
const STATUS_EVERY: Duration = Duration::from_secs(10);

/// How long a user takes to look at what is held. The event may come just before the status has it.
const ANSWER_AFTER: Duration = Duration::from_millis(200);

/// How long the device that lists may take to read what the others have written.
const REACH_MAX: Duration = Duration::from_secs(180);

/// The session that is open now, with its observer.
type Current = Arc<Mutex<Option<(Session, AbortHandle)>>>;

pub(super) struct Tenant {
    host: Arc<Host>,
    number: DeviceNo,
    device: Device,
    link: Arc<Link>,
    meter: Arc<Meter>,
    current: Current,
    /// How many devices it has been found to know. Counting them is slow in a large space.
    roster: AtomicU32,
}

impl Tenant {
    pub fn start(host: &Arc<Host>, number: DeviceNo, online: bool) -> Result<Arc<Self>> {
        let is_restart = Disk::of(&host.config.disks, number).home().exists();
        let tenant = Self::new(host, number, online)?;
        if is_restart {
            tenant.run();
        }
        Ok(tenant)
    }

    /// Opens the device's space, and does not run it.
    pub async fn open(host: &Arc<Host>, number: DeviceNo) -> Result<Arc<Self>> {
        let tenant = Self::new(host, number, true)?;
        for slot in tenant.device.slots()? {
            retry(|| tenant.device.session(slot.id)).await?;
        }
        Ok(tenant)
    }

    fn new(host: &Arc<Host>, number: DeviceNo, online: bool) -> Result<Arc<Self>> {
        let disk = Disk::of(&host.config.disks, number);
        fs::create_dir_all(disk.folder())?;
        let meter = Arc::new(Meter::new());
        let link = Arc::new(Link::new(host.clone(), number, online, meter.clone()));
        let current = Current::default();
        let mut options = Options::new(Arc::new(SystemRuntime::new()), link.clone());
        options.watch = host.config.watch;
        options.on_open = Some(Arc::new({
            let (host, current, meter) = (host.clone(), current.clone(), meter.clone());
            move |session: &Session| observe(&host, number, session, &current, &meter)
        }));
        let device = Device::open(&disk.home(), options)?;
        let roster = AtomicU32::new(0);
        Ok(Arc::new(Self { host: host.clone(), number, device, link, meter, current, roster }))
    }

    /// Adds the requests of the second that ends at `t`.
    pub fn read_meter(&self, t: Micros, counts: &mut Counts, carried: &mut Carried) {
        self.link.stopwatch().read(self.number, carried);
        if let Ok(session) = self.session() {
            self.meter.read_second(&session.space, t, counts);
        }
    }

    pub async fn serve(&self, request: Request) -> Result<Value> {
        let (host, number) = (&*self.host, self.number);
        let folder = Disk::of(&host.config.disks, number).folder();
        match request {
            Request::Create { stores, setup } => {
                self.init(number)?;
                let new = new_space(&stores, &setup)?;
                let (session, kit) = retry(|| self.device.create(&folder, new.clone())).await?;
                if let Some(followed) = setup.followed(number) {
                    session.folder.unfollow(None).await?;
                    for path in &followed {
                        session.folder.follow(Some(path)).await?;
                    }
                }
                self.run();
                return Ok(json!(kit.to_string()));
            }
            Request::Recover { kit } => {
                self.init(number)?;
                let kit: Kit = kit.parse()?;
                retry(|| self.device.recover(kit.clone(), &folder)).await?;
            }
            Request::Join { invite, owner, follow } => {
                self.init(owner)?;
                let selection = follow.map_or_else(Selection::all, Selection::only);
                let invite: Invite = invite.parse()?;
                retry(|| self.device.join(invite.clone(), &folder, selection.clone())).await?;
            }
            Request::CatchUp => {
                self.run();
                while !self.session()?.space.is_caught_up() {
                    sleep(Duration::from_millis(50)).await;
                }
            }
            Request::SetOnline(online) => self.link.set_online(online),
            request => return self.serve_open(request, &self.session()?).await,
        }
        Ok(Value::Null)
    }

    /// Why the device has not settled, if it has not.
    pub fn unsettled(&self, goal: &Goal) -> Option<String> {
        let Ok(Session { space, folder, .. }) = self.session() else {
            return Some("its space is not open".into());
        };
        let (status, files) = (space.status(), folder.status());
        if status.saved < status.written || !files.is_in_sync() {
            let (queued, fetching, skipped) = (files.queued, files.fetching, files.skipped.first());
            return Some(format!(
                "saved {} of {}, {queued} queued, {fetching} to fetch, skipped {skipped:?}, {:?} {:?}",
                status.saved, status.written, status.warnings, files.warnings
            ));
        }
        if space.is_compacting() {
            return Some("its compaction is unfinished".into());
        }
        if self.roster.load(Ordering::Relaxed) < goal.devices {
            let names = space.devices().into_iter().map(|one| one.profile.device);
            let known = names.filter_map(|name| protocol::device_number(&name)).count() as u32;
            self.roster.store(known, Ordering::Relaxed);
            if known < goal.devices {
                return Some(format!("it knows {known} devices, {:?}", status.warnings));
            }
        }
        let behind = self.behind(&space, goal);
        (behind > 0).then(|| format!("it is behind {behind} devices, {:?}", status.warnings))
    }

    fn behind(&self, space: &Space, goal: &Goal) -> usize {
        let heads = self.host.numbered(space, space.heads());
        let reached =
            |(author, head): &&(_, _)| goal.heads.get(author).is_some_and(|at| head >= at);
        goal.heads.len() - heads.iter().filter(reached).count()
    }

    async fn serve_open(&self, request: Request, session: &Session) -> Result<Value> {
        let (host, number, space) = (&*self.host, self.number, &session.space);
        match request {
            Request::Invite { role, mine } => {
                let invite = space.invite(InviteTerms { role, mine, valid_for: INVITE_LIFE })?;
                return Ok(json!(invite.to_string()));
            }
            Request::ContentKey => return Ok(json!(space.content_key())),
            Request::IsRelaying => return Ok(json!(space.is_relaying())),
            Request::IsRotating => {
                let status = space.status();
                return Ok(json!(status.rotating && status.saved == status.written));
            }
            Request::Touch(paths) => paths.iter().for_each(|path| session.folder.touch(path)),
            Request::Get(path) => _ = session.folder.get(&path).await?,
            Request::Revoke(device) => {
                let id = host.id(space, device).context("the revoker has not heard of it")?;
                let asked = record::now();
                space.revoke(&[id], Some(u64::MAX))?;
                host.record.add_at(asked, Fact::Revoking { by: number, device });
            }
            Request::Compact => {
                let done = space.compact().await?;
                let (versions, bytes) = (done.versions_dropped, done.bytes_freed);
                host.record.add(Fact::Compacted { by: number, versions, bytes });
            }
            Request::Repair => {
                let (began, check) = (record::now(), space.check(true).await?);
                ensure!(check.unchecked == 0, "a store did not answer");
                host.record.add(Fact::Repaired { by: number, began });
            }
            Request::SetStore { url, state } => {
                space.set_store(StoreSpec { state, ..store_spec(&url, session.staleness())? })?;
                space.tend().await?;
                let is_used = space.status().stores.iter().any(|store| store.url == url);
                ensure!(is_used == (state == StoreState::Active), "the change is unfinished");
            }
            Request::Lend { kit, after } => {
                let kit: Kit = kit.parse()?;
                retry(async || Ok(space.start_lending(&kit, after).await?)).await?;
            }
            Request::Resign => {
                if space.status().vault.lenders.contains(&space.device()) {
                    space.stop_lending().await?;
                }
                space.tend_vault().await?;
            }
            Request::TendVault => retry(async || Ok(space.tend_vault().await?)).await?,
            Request::Share(path) => {
                let version = space.entry(&path)?.context("there is no such file")?.version;
                let terms = LinkTerms { follows: true, is_redundant: true };
                let link = space.share(version, terms).await?;
                return Ok(json!((
                    Shared { path, doc: Some(version.doc) },
                    record::id(&version.id.0),
                    link
                )));
            }
            Request::Unshare(Shared { doc: Some(doc), .. }) => space.unshare(doc)?,
            Request::IsUnshared(Shared { doc: Some(doc), .. }) => {
                return Ok(json!(space.unsharing(doc).is_none()));
            }
            Request::Show => while !block_in_place(|| inspect::show(host, number, space, true))? {},
            Request::List => while !block_in_place(|| inspect::list(host, number, space))? {},
            Request::Reach(goal) => {
                let began = Instant::now();
                while self.behind(space, &goal) > 0 && began.elapsed() < REACH_MAX {
                    sleep(Duration::from_millis(500)).await;
                }
            }
            Request::Audit => inspect::audit(host, number, space).await?,
            request => bail!("{request:?} is not for an open space"),
        }
        Ok(Value::Null)
    }

    fn init(&self, owner: DeviceNo) -> Result<()> {
        Ok(self.device.init(&protocol::device_name(self.number), &format!("member-{owner}"))?)
    }

    fn session(&self) -> Result<Session> {
        let session = self.current.lock().as_ref().map(|(session, _)| session.clone());
        session.context("the space is not open")
    }

    fn run(&self) {
        let (host, number, device) = (self.host.clone(), self.number, self.device.clone());
        tokio::spawn(async move {
            let error = device.run(|_| {}).await;
            if !(error.is_revoked() && host.config.targets.contains(&number)) {
                host.record.add(Fact::Failed { device: number, error: error.to_string() });
            }
        });
    }
}

/// Repeats what fails for a passing reason, as the command line does.
pub(super) async fn retry<T, F: Future<Output = cranny_device::Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    for _ in 0..RETRIES_MAX {
        match attempt().await {
            Err(error) if error.is_transient() => sleep(Duration::from_secs(1)).await,
            result => return Ok(result?),
        }
    }
    Ok(attempt().await?)
}

fn observe(
    host: &Arc<Host>,
    device: DeviceNo,
    session: &Session,
    current: &Current,
    meter: &Arc<Meter>,
) {
    if let Some((_, observer)) = current.lock().take() {
        observer.abort();
    }
    match Observer::start(host.clone(), device, session.clone(), meter.clone()) {
        Ok(observer) => *current.lock() = Some((session.clone(), observer)),
        Err(error) => host.record.add(Fact::Failed { device, error: error.to_string() }),
    }
    let (host, folder, mut events) =
        (host.clone(), session.folder.clone(), session.folder.subscribe());
    // An answer ends only once the folder rests, and placings must be recorded meanwhile.
    let (ask, asked) = channel(1);
    tokio::spawn(answer_holds(host.clone(), device, folder.clone(), asked));
    tokio::spawn(async move {
        let mut looks = interval(STATUS_EVERY);
        loop {
            let event = tokio::select! {
                event = events.recv() => event,
                _ = looks.tick() => {
                    let (began, status) = (record::now(), folder.status());
                    if status.holds().next().is_some() {
                        _ = ask.try_send(());
                    }
                    note_withheld(&host, device, began, status);
                    continue;
                }
            };
            let Some(event) = event else { return };
            match event {
                Event::Fetched(Item { path, file: Some(file), .. })
                | Event::Matched(Item { path, file: Some(file), .. }) => {
                    let content = record::id(&file.hash.0);
                    host.record.add(Fact::Placed { device, path, content });
                }
                Event::DeletionsHeld(_) | Event::OverwritesHeld => _ = ask.try_send(()),
                _ => {}
            }
        }
    });
}

/// Confirms what a folder holds each time that it asks, if the user made all of it.
async fn answer_holds(host: Arc<Host>, device: DeviceNo, folder: Folder, mut asked: Receiver<()>) {
    while asked.recv().await.is_some() {
        sleep(ANSWER_AFTER).await;
        let holds = Vec::from_iter(folder.status().holds().map(|it| (it.path, it.change)));
        let disowned = disown(device, &Disk::of(&host.config.disks, device), holds.clone());
        if disowned.is_empty() && !holds.is_empty() {
            // What this leaves held is asked about again.
            _ = folder.answer(Answer::Confirm).await;
        }
        disowned.into_iter().for_each(|fact| host.record.add(fact));
    }
}

/// Records the files that a folder's status says are held open or braked, if any are.
fn note_withheld(host: &Host, device: DeviceNo, began: Micros, status: FolderStatus) {
    let waiting = status.waiting.into_iter();
    let waiting = waiting.filter(|file| Status::may_withhold_for(&json!(file.reason)));
    let withheld: Vec<_> = waiting.map(|file| file.path).collect();
    if !withheld.is_empty() {
        let status = Status { device, began, withheld, ..Status::default() };
        host.record.add(Fact::Status(Box::new(status)));
    }
}

fn new_space(urls: &[String], setup: &Setup) -> Result<NewSpace> {
    let staleness = Duration::from_secs_f64(setup.stale_s);
    let stores = urls.iter().map(|url| store_spec(url, staleness)).collect::<Result<_>>()?;
    Ok(NewSpace { stores, lease: setup.lease(), history: Duration::from_secs_f64(setup.history_s) })
}

fn store_spec(url: &str, staleness: Duration) -> Result<StoreSpec> {
    Ok(StoreSpec { staleness, ..cranny_store::spec_from_env(url)? })
}
