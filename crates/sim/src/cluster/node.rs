//! One device: a machine, and the engine that runs on it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_engine::{Env, Error, Event, Result, Space, Status, VersionRef, Wallet};
use cranny_format::{DeviceId, DeviceTag, Hash, encode, enrolment::Profile, manifest::Vector};
use parking_lot::{Mutex, MutexGuard};

use super::{Cluster, Setup, history::History};
use crate::{
    DiskImage, Machine, Process, World,
    promises::{self, Excuses, LockOut},
};

/// How long a device waits before it tries an operation again.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// One device. Clones are handles on the same one.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    world: World,
    setup: Setup,
    history: Arc<Mutex<History>>,
    excuses: Arc<Excuses>,
    machine: Machine,
    state: Mutex<State>,
}

#[derive(Default)]
pub(crate) struct State {
    process: Option<Process>,
    space: Option<Space>,
    pub wallet: Option<Wallet>,
    device: Option<DeviceId>,
    fate: Option<Error>,
    /// Why its pickup was seen to be lost since it stopped. A backup can bring it back.
    pub locked_out: Option<LockOut>,
    pub is_fate_judged: bool,
    /// Whether its background duties run.
    pub tended: bool,

    pub view: View,
    /// The tag of the device that it was before a journey.
    pub tag: Option<DeviceTag>,
    /// Whether it is off for good.
    pub away: bool,
    /// Whether it was an admin when last seen.
    pub is_admin: bool,
    /// When a backup was last put in place of its disk.
    restored_at: Duration,
    /// Whether it knows the latest format, whichever the space began in.
    is_updated: bool,
    /// When it entered the space.
    pub entered_at: Duration,
    /// When its latest process started.
    pub started_at: Duration,
    /// The latest status that was narrated.
    told: String,
    /// Its own writes that it has not yet reported as saved.
    pub queued: Vec<VersionRef>,
}

/// What a device has shown its user.
#[derive(Clone, Default)]
pub(crate) struct View {
    pub heads: Vector,
    pub versions: BTreeSet<VersionRef>,
}

/// A backup of a device.
#[derive(Clone)]
pub struct Snapshot {
    image: DiskImage,
    device: Option<DeviceId>,
    view: View,
}

impl Node {
    pub(super) fn new(Cluster { world, setup, history, excuses, .. }: &Cluster) -> Self {
        Self(Arc::new(Shared {
            world: world.clone(),
            setup: setup.clone(),
            history: history.clone(),
            excuses: excuses.clone(),
            machine: world.add_machine(),
            state: Mutex::default(),
        }))
    }

    /// The machine that it runs on.
    pub fn machine(&self) -> &Machine {
        &self.0.machine
    }

    /// Its id, once it has entered the space.
    pub fn device(&self) -> Option<DeviceId> {
        self.state().device
    }

    /// Its id. It must have entered the space.
    pub fn id(&self) -> DeviceId {
        self.device().expect("the device has entered the space")
    }

    /// Its engine, if that is open in a live process.
    pub fn try_space(&self) -> Option<Space> {
        let state = self.state();
        state.space.clone().filter(|_| state.process.as_ref().is_some_and(Process::is_alive))
    }

    /// Its engine, which must be open.
    pub fn space(&self) -> Space {
        self.try_space().unwrap_or_else(|| panic!("{self} is not open: {:?}", self.fate()))
    }

    /// The error with which its engine stopped, or refused to open, in its latest process.
    pub fn fate(&self) -> Option<Error> {
        self.state().fate.clone()
    }

    /// Starts a new process, which opens the space as soon as it can and runs its duties.
    pub fn start(&self) {
        self.launch(true, open);
    }

    /// Starts it anew with a program that raises the space to the latest format.
    pub fn update_program(&self) {
        self.state().is_updated = true;
        self.crash();
        self.start();
    }

    /// Starts a new process that opens the space and does nothing unless it is called.
    pub fn start_idle(&self) {
        self.launch(false, open);
    }

    /// Waits until the space is open in the latest process.
    pub async fn opened(&self) -> Result<Space> {
        loop {
            match (self.try_space(), self.fate()) {
                (_, Some(error)) => return Err(error),
                (Some(space), None) => return Ok(space),
                _ if !self.process().is_some_and(|process| process.is_alive()) => {
                    return Err(Error::Closed);
                }
                _ => self.0.world.sleep(Duration::from_millis(50)).await,
            }
        }
    }

    /// Cuts its power.
    pub fn crash(&self) {
        self.0.machine.crash();
    }

    /// Cuts its power for good. Healing does not start it, and nobody revokes it.
    pub fn go_away(&self) {
        self.crash();
        self.state().away = true;
    }

    /// Clears its storage, as a browser may. Its entry stays in the space.
    pub fn evict(&self) {
        self.go_away();
        self.0.machine.restore(Default::default());
    }

    /// Stops a device that has lost its pickup. Its engine only warns, and keeps trying.
    pub(crate) fn give_up(&self, cause: LockOut) {
        self.0.machine.boot();
        self.tell(format_args!("is given up"));
        let mut state = self.state();
        (state.fate, state.locked_out) = (Some(Error::PickupLost), Some(cause));
    }

    /// Ends a pause, or starts it again after a crash.
    pub fn revive(&self) {
        self.0.machine.resume();
        if !self.0.machine.is_running() {
            self.start();
        }
    }

    /// Whether a user has asked for its revocation.
    pub fn is_target(&self) -> bool {
        let asked = |device| self.history().cases.get(&device)?.asked_at;
        self.device().and_then(asked).is_some()
    }

    /// Whether users mean to revoke it, or it is being revoked along with its sponsor.
    pub fn is_leaving(&self) -> bool {
        self.device().is_some_and(|device| self.history().is_leaving(device))
    }

    /// Backs its disk up.
    pub fn snapshot(&self) -> Snapshot {
        self.note_anchor();
        let state = self.state();
        Snapshot {
            image: self.0.machine.snapshot(),
            device: state.device,
            view: state.view.clone(),
        }
    }

    /// Cuts its power and puts a backup in place of its disk.
    pub fn restore(&self, snapshot: Snapshot) {
        self.0.machine.restore(snapshot.image);
        let (device, view) = (snapshot.device, snapshot.view);
        self.history().copied.extend(device);
        let machine = self.0.machine.id();
        self.history().cases.values_mut().for_each(|case| case.askers.retain(|it| *it != machine));
        let entered_at = self.0.world.now();
        *self.state() =
            State { device, view, entered_at, restored_at: entered_at, ..State::default() };
    }

    /// Calls the engine once, in the device's process. A crash gives [`Error::Closed`].
    pub async fn call<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl FnOnce(Space) -> F,
    ) -> Result<T> {
        let (Some(process), Some(space)) = (self.process(), self.try_space()) else {
            return Err(self.fate().unwrap_or(Error::Closed));
        };
        process.run(async { call(space).await }).await.unwrap_or(Err(Error::Closed))
    }

    /// Calls the engine until it gives an answer that is not transient.
    pub async fn insist<T, F: Future<Output = Result<T>>>(
        &self,
        mut call: impl FnMut(Space) -> F,
    ) -> Result<T> {
        let process = self.process();
        loop {
            if process.as_ref().is_some_and(|process| !process.is_alive()) {
                return Err(Error::Closed);
            }
            match self.call(&mut call).await {
                Err(error) if error.is_transient() => self.0.world.sleep(RETRY_DELAY).await,
                answer => return answer,
            }
        }
    }

    /// Starts a process that gets its engine from `enter`, trying again after transient errors.
    pub(super) fn launch<F>(
        &self,
        tended: bool,
        mut enter: impl FnMut(Self, Env) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<Space>> + Send,
    {
        let process = self.0.machine.boot();
        {
            let mut state = self.state();
            (state.process, state.space, state.fate) = (Some(process.clone()), None, None);
            (state.tended, state.locked_out, state.is_fate_judged) = (tended, None, false);
            state.started_at = self.0.world.now();
        }
        let mut env = process.env();
        if self.0.setup.notices_copies {
            env.whereabouts = Hash::of(&encode(&(self.0.machine.id(), self.state().restored_at)));
        }
        if !self.state().is_updated {
            env.newest_format = self.0.setup.format;
        }
        (self.0.setup.adapt)(&mut env);
        self.state().wallet.clone_from(&env.wallet);
        let node = self.clone();
        process.clone().start(async move {
            let fate = loop {
                match enter(node.clone(), env.clone()).await {
                    Err(error) if error.is_transient() => {
                        node.tell(format_args!("does not open yet: {error}"));
                        node.0.world.sleep(RETRY_DELAY).await;
                    }
                    Err(error) => break error,
                    Ok(_) if !process.is_alive() => return,
                    Ok(space) => {
                        node.attach(&process, &space);
                        if !tended {
                            return;
                        }
                        let fate = space.run().await;
                        promises::clones::check_stopped(&node, &space, &fate);
                        break fate;
                    }
                }
            };
            if process.is_alive() {
                node.tell(format_args!("stops: {fate}"));
                let mut state = node.state();
                (state.space, state.fate) = (None, Some(fate));
            }
        });
    }

    fn attach(&self, process: &Process, space: &Space) {
        let mut events = space.subscribe();
        {
            let mut state = self.state();
            state.space = Some(space.clone());
            if state.device.replace(space.device()).is_none() {
                state.entered_at = self.0.world.now();
            }
        }
        self.history().devices.insert(self.0.machine.id(), space.device());
        self.tell(format_args!("is open as {:?}", space.device()));
        self.note_anchor();
        promises::views::check_versions(self, space);
        let (node, space) = (self.clone(), space.clone());
        process.start(async move {
            while let Some(event) = events.recv().await {
                node.observe(&space, event);
            }
        });
    }

    fn observe(&self, space: &Space, event: Event) {
        match event {
            Event::Accepted { heads, versions, .. } => {
                promises::revocation::check_accepted(self, &versions);
                for version in versions.iter() {
                    self.history().note_repack(space, *version, self.0.world.now());
                    self.history().note_revival(space, *version);
                }
                let view = &mut self.state().view;
                view.versions.extend(versions.iter());
                for (device, sequence) in heads {
                    let head = view.heads.entry(device).or_default();
                    *head = sequence.max(*head);
                }
            }
            Event::Saved(sequence) => {
                let is_saved = |version: &mut VersionRef| {
                    let revision = space.revision(*version).ok().flatten();
                    revision.is_some_and(|revision| revision.sequence <= sequence)
                };
                let saved: Vec<_> = self.state().queued.extract_if(.., is_saved).collect();
                for version in saved {
                    self.history().mark_saved(version, self.0.world.now());
                }
            }
            Event::StatusChanged => {
                if self.0.setup.narrate {
                    self.tell_status(space);
                }
                promises::revocation::check_reports(self, space);
            }
            Event::Tampering(_) => self.history().count("tampering reported"),
            Event::Rare(path) => {
                self.tell(format_args!("{path}"));
                self.history().count(path);
            }
            Event::Transferred { .. } => {}
        }
    }

    /// Remembers the anchor on its disk, which a thief may have copied.
    pub(crate) fn note_anchor(&self) {
        let anchor = self.0.machine.with_disk(|disk| disk.anchor.clone());
        let (Some(anchor), Some(device)) = (anchor, self.device()) else { return };
        let mut history = self.history();
        let anchors = history.anchors.entry(device).or_default();
        if !anchors.iter().any(|known| known.ticket == anchor.ticket) {
            anchors.push(anchor);
        }
    }

    pub(crate) fn tell(&self, what: std::fmt::Arguments<'_>) {
        self.0.setup.tell(&self.0.world, format_args!("  {self} {what}"));
    }

    fn tell_status(&self, space: &Space) {
        let Status { epoch, role, revocations, warnings, .. } = space.status();
        let stages: Vec<_> = revocations.iter().map(|it| (it.device, it.stage)).collect();
        let (depth, tag) = (epoch.depth, epoch.tag[0]);
        let status = format!("is {role:?} in epoch {depth}/{tag:02x} {stages:?} {warnings:?}");
        if std::mem::replace(&mut self.state().told, status.clone()) != status {
            self.tell(format_args!("{status}"));
        }
    }

    pub(crate) fn profile(&self) -> Profile {
        let number = self.0.machine.id();
        let tag = self.state().tag.unwrap_or(DeviceTag((number as u64).to_be_bytes()));
        Profile { device: self.to_string(), member: format!("member {number}"), tag }
    }

    pub(crate) fn process(&self) -> Option<Process> {
        self.state().process.clone()
    }

    pub(crate) fn world(&self) -> &World {
        &self.0.world
    }

    pub(crate) fn excuses(&self) -> &Excuses {
        &self.0.excuses
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }

    pub(crate) fn history(&self) -> MutexGuard<'_, History> {
        self.0.history.lock()
    }
}

impl std::fmt::Display for Node {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "node {}", self.0.machine.id())
    }
}

pub(super) async fn open(node: Node, env: Env) -> Result<Space> {
    match node.machine().with_disk(|disk| (disk.anchor.clone(), disk.revoked)) {
        (Some(anchor), _) => Space::open(env, anchor).await,
        (None, true) => Err(Error::Revoked),
        (None, false) => Err(Error::Invalid("the disk holds no space".into())),
    }
}
