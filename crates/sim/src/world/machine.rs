//! Machines, and the processes that run on them.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use cranny_engine::{Env, Outside, Runtime, Wallet};
use cranny_format::keys::Secret;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::Semaphore;

use super::{DiskImage, World};

/// The wall time at which every world begins: the start of 2027.
const WALL_AT_START: Duration = Duration::from_secs(1_798_761_600);

/// A process that is polled this often while no time passes is spinning.
const POLLS_PER_INSTANT_MAX: u32 = 1_000_000;

/// A machine's number, counted from 0 in order of creation.
pub type MachineId = usize;

/// What strikes a process at a chosen step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// As [`Machine::crash`].
    Crash,
    /// As [`Machine::pause`]. A put or delete that was about to leave does so on resuming.
    Pause,
}

/// A browser on a machine. It may send any put or deletion twice, and does not say so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Browser {
    /// Whether it has promised to keep its storage.
    pub is_persistent: bool,
}

/// A computer with a disk, a clock and a network link, which runs one process at a time.
#[derive(Clone)]
pub struct Machine(Arc<Hardware>);

struct Hardware {
    world: World,
    id: MachineId,
    disk: Mutex<DiskImage>,
    state: Mutex<State>,
}

struct State {
    /// Never has a permit: closing it ends every task of the running process.
    life: Arc<Semaphore>,
    online: bool,
    /// While paused, the tasks that wait to be polled.
    paused: Option<Vec<Waker>>,
    wall_offset_s: i64,
    fuse: Option<(u32, Fault)>,
    polls: (Duration, u32),
    /// When it last started, resumed or came online.
    steady_since: Duration,
    browser: Option<Browser>,
}

/// One run of a program on a machine. It is the engine's runtime, connector, disk and database.
#[derive(Clone)]
pub struct Process {
    machine: Machine,
    life: Arc<Semaphore>,
    began: Duration,
    /// As a database, the key that it was opened with.
    pub(super) key: Option<Secret>,
}

impl World {
    /// What a true wall clock shows, in seconds from 1970.
    pub fn wall(&self) -> u64 {
        (WALL_AT_START + self.now()).as_secs()
    }

    /// Adds a machine with an empty disk.
    pub fn add_machine(&self) -> Machine {
        let mut count = self.0.machines.lock();
        *count += 1;
        Machine::new(self, *count - 1)
    }
}

impl Machine {
    fn new(world: &World, id: MachineId) -> Self {
        let life = Arc::new(Semaphore::new(0));
        life.close();
        let state = State {
            life,
            online: true,
            paused: None,
            wall_offset_s: 0,
            fuse: None,
            polls: (Duration::ZERO, 0),
            steady_since: Duration::ZERO,
            browser: None,
        };
        let world = world.clone();
        Self(Arc::new(Hardware { world, id, disk: Mutex::default(), state: Mutex::new(state) }))
    }

    /// Its number in the world.
    pub fn id(&self) -> MachineId {
        self.0.id
    }

    /// Starts a process. One that was running crashes first.
    pub fn boot(&self) -> Process {
        self.crash();
        let life = Arc::new(Semaphore::new(0));
        let (began, mut state) = (self.0.world.now(), self.0.state.lock());
        (state.life, state.steady_since) = (life.clone(), began);
        Process { machine: self.clone(), life, began, key: None }
    }

    /// Cuts the power: the process dies, and unsynced writes may be lost. Requests that have left
    /// still reach their stores.
    pub fn crash(&self) {
        let life = {
            let mut state = self.0.state.lock();
            (state.paused, state.fuse) = (None, None);
            state.life.clone()
        };
        life.close();
        self.0.disk.lock().lose_power(&mut self.0.world.0.rng.lock());
    }

    /// Freezes the process with its requests in flight. Its clocks run on.
    pub fn pause(&self) {
        self.0.state.lock().paused.get_or_insert_default();
    }

    /// Ends a pause, and calls off a fault that [`Self::fault_after`] has not yet struck.
    pub fn resume(&self) {
        let mut state = self.0.state.lock();
        state.fuse = None;
        if let Some(parked) = state.paused.take() {
            state.steady_since = self.0.world.now();
            parked.into_iter().for_each(Waker::wake);
        }
    }

    /// Lets the process make `steps` more puts, deletes and disk writes, and strikes before the next.
    pub fn fault_after(&self, steps: u32, fault: Fault) {
        self.0.state.lock().fuse = Some((steps, fault));
    }

    /// Plugs the network in or pulls it out. Replies that arrive while it is out are lost.
    pub fn set_online(&self, online: bool) {
        let mut state = self.0.state.lock();
        if std::mem::replace(&mut state.online, online) != online {
            state.steady_since = self.0.world.now();
        }
    }

    /// Whether the network is plugged in.
    pub fn is_online(&self) -> bool {
        self.0.state.lock().online
    }

    /// Whether a process is alive and not paused.
    pub fn is_running(&self) -> bool {
        let state = self.0.state.lock();
        !state.life.is_closed() && state.paused.is_none()
    }

    /// Since when it has been running and online, if it is.
    pub fn steady_since(&self) -> Option<Duration> {
        (self.is_running() && self.is_online()).then(|| self.0.state.lock().steady_since)
    }

    /// Has its processes run in a browser from now on.
    pub fn use_browser(&self, browser: Browser) {
        self.0.state.lock().browser = Some(browser);
    }

    /// Whether it has a browser that has not promised to keep its storage.
    pub fn may_be_evicted(&self) -> bool {
        self.browser().is_some_and(|it| !it.is_persistent)
    }

    pub(super) fn browser(&self) -> Option<Browser> {
        self.0.state.lock().browser
    }

    /// Sets the wall clock this many seconds ahead of true time.
    pub fn set_wall_offset(&self, seconds: i64) {
        self.0.state.lock().wall_offset_s = seconds;
    }

    /// Copies the disk, as a backup or a thief would.
    pub fn snapshot(&self) -> DiskImage {
        self.0.disk.lock().clone()
    }

    /// Mounts a copy of the disk on a machine outside the world.
    pub fn copy_disk(&self) -> Process {
        let copy = Self::new(&self.0.world, MachineId::MAX);
        let process = copy.boot();
        copy.with_disk(|disk| *disk = self.snapshot());
        process
    }

    /// Crashes the machine and replaces its disk. Another machine's image makes a clone.
    pub fn restore(&self, image: DiskImage) {
        self.crash();
        *self.0.disk.lock() = image;
    }

    /// Looks at the disk, or changes it, without copying it.
    pub fn with_disk<T>(&self, act: impl FnOnce(&mut DiskImage) -> T) -> T {
        act(&mut self.0.disk.lock())
    }
}

impl Process {
    /// What an engine needs to run in this process.
    pub fn env(&self) -> Env {
        let process = Arc::new(self.clone());
        let outside = Outside { runtime: process.clone(), connector: process.clone() };
        let wallet = Some(Wallet::new(outside, process.clone()));
        Env { wallet, ..Env::new(process.clone(), process.clone(), process) }
    }

    /// The machine that it runs on.
    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    /// Whether its machine has not crashed since it started.
    pub fn is_alive(&self) -> bool {
        !self.life.is_closed()
    }

    /// Runs `work` as a part of this process: it stands still in a pause, and a crash drops it and
    /// gives `None`.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut death) = (pin!(work), pin!(self.life.acquire()));
        let mut watching = false;
        poll_fn(|context| {
            if !std::mem::replace(&mut watching, true) {
                // Once is enough, since a task's waker never changes.
                drop(death.as_mut().poll(context));
            }
            if self.is_alive() && self.may_poll(context.waker()) {
                let polled = work.as_mut().poll(context);
                if self.is_alive() {
                    return polled.map(Some);
                }
            }
            if self.is_alive() { Poll::Pending } else { Poll::Ready(None) }
        })
        .await
    }

    /// As [`Self::run`], in a task that nothing waits for.
    pub fn start(&self, work: impl Future<Output = ()> + Send + 'static) {
        let process = self.clone();
        self.world().spawn(async move { process.run(work).await.unwrap_or_default() });
    }

    pub(super) fn world(&self) -> &World {
        &self.machine.0.world
    }

    /// Counts a side effect towards a planned fault.
    pub(super) fn step(&self) {
        if !self.is_alive() {
            return;
        }
        let fuse = self.machine.0.state.lock().fuse.take();
        match fuse {
            Some((0, Fault::Crash)) => self.machine.crash(),
            Some((0, Fault::Pause)) => self.machine.pause(),
            Some((steps, fault)) => self.machine.fault_after(steps - 1, fault),
            None => {}
        }
    }

    /// Waits out a pause that began in this very poll. In a dead process it never finishes.
    pub(super) async fn running(&self) {
        poll_fn(|context| match self.is_alive() && self.may_poll(context.waker()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }

    fn may_poll(&self, waker: &Waker) -> bool {
        let now = self.world().now();
        let mut state = self.machine.0.state.lock();
        state.polls = (now, if state.polls.0 == now { state.polls.1 + 1 } else { 0 });
        assert!(state.polls.1 < POLLS_PER_INSTANT_MAX, "a task spins without letting time pass");
        state.paused.as_mut().map(|parked| parked.push(waker.clone())).is_none()
    }
}

impl Runtime for Process {
    fn now(&self) -> Duration {
        self.world().now() - self.began
    }

    fn wall(&self) -> Duration {
        let offset = self.machine.0.state.lock().wall_offset_s;
        let start = WALL_AT_START.as_secs().saturating_add_signed(offset);
        Duration::from_secs(start) + self.world().now()
    }

    fn clock_origin(&self) -> Option<Duration> {
        Some(self.wall() - self.world().now())
    }

    fn is_fleeting(&self) -> bool {
        self.machine.browser().is_some()
    }

    fn unseen_suspend_max(&self) -> Duration {
        Duration::from_millis(if self.is_fleeting() { 250 } else { 0 })
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn seed(&self) -> [u8; 32] {
        self.world().0.rng.lock().random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.start(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}
