//! Stores, machines and a network, on virtual time.

mod capacity;
mod disk;
mod ledger;
mod machine;
mod network;
mod rules;
mod store;
mod xray;

use std::{
    any::Any,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    time::Duration,
};

pub use disk::DiskImage;
use futures::FutureExt;
pub use ledger::{Ledger, Mark};
pub use machine::{Browser, Fault, Machine, MachineId, Process};
pub use network::{Exchange, Request, Verb};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
pub use rules::{Action, Lie, Rule};
pub use store::{Backup, Damage, SimStore, StoreProfile};
use tokio::{sync::Notify, time::Instant};
pub(crate) use xray::Hindsight;
pub use xray::Xray;

/// The simulator's random number generator. Its output is the same on every platform.
pub type SimRng = Xoshiro256PlusPlus;

/// Runs `test` in a new world. Time moves only when every task is waiting.
///
/// # Panics
///
/// If `test` or any simulated task panics.
pub fn simulate<T>(seed: u64, test: impl AsyncFnOnce(World) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O always starts");
    runtime.block_on(async {
        let world = World::new(seed);
        // A rule's filter or a watcher may hold the world, which would keep both alive.
        let _rules = Finally(|| world.release_all());
        let _watcher = Finally(|| drop(world.0.deletion_watcher.lock().take()));
        let payload = tokio::select! {
            biased;
            () = world.0.panicked.notified() => {
                world.0.panic.lock().take().expect("the payload is stored first")
            }
            result = AssertUnwindSafe(test(world.clone())).catch_unwind() => match result {
                Ok(result) => return result,
                Err(payload) => payload,
            },
        };
        let remarks = world.0.remarks.lock().join(", ");
        match payload.downcast_ref::<String>().filter(|_| !remarks.is_empty()) {
            Some(why) => resume_unwind(Box::new(format!("{why} [{remarks}]"))),
            None => resume_unwind(payload),
        }
    })
}

/// Does something when it goes out of scope, even if the run fails.
pub(crate) struct Finally<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Everything that a set of engines can observe. Clones share one world.
#[derive(Clone)]
pub struct World(Arc<Shared>);

type Watcher = Box<dyn FnMut(Request) + Send>;

struct Shared {
    began: Instant,
    rng: Mutex<SimRng>,
    stores: Mutex<Vec<store::State>>,
    machines: Mutex<usize>,
    rules: Mutex<Vec<Rule>>,
    capacity: Mutex<capacity::Capacity>,
    log: Mutex<Vec<Exchange>>,
    ledger: Mutex<Ledger>,
    deletion_watcher: Mutex<Option<Watcher>>,
    remarks: Mutex<Vec<String>>,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
    panicked: Notify,
}

impl World {
    fn new(seed: u64) -> Self {
        Self(Arc::new(Shared {
            began: Instant::now(),
            rng: Mutex::new(SimRng::seed_from_u64(seed)),
            stores: Mutex::default(),
            machines: Mutex::default(),
            rules: Mutex::default(),
            capacity: Mutex::default(),
            log: Mutex::default(),
            ledger: Mutex::default(),
            deletion_watcher: Mutex::default(),
            remarks: Mutex::default(),
            panic: Mutex::default(),
            panicked: Notify::new(),
        }))
    }

    /// Virtual time since the world began.
    pub fn now(&self) -> Duration {
        self.0.began.elapsed()
    }

    /// Lets virtual time pass.
    pub async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    /// Lets time pass until `condition` holds, for at most `limit`. Returns whether it held.
    #[must_use]
    pub async fn until(&self, limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.now() + limit;
        while !condition() {
            if self.now() >= deadline {
                return false;
            }
            self.sleep(Duration::from_millis(50)).await;
        }
        true
    }

    /// A generator of its own for one part of a test, seeded from the world's.
    pub fn fork_rng(&self) -> SimRng {
        SimRng::seed_from_u64(self.0.rng.lock().random())
    }

    /// Looks at every request that has reached a store, in order of arrival.
    pub fn with_log<T>(&self, look: impl FnOnce(&[Exchange]) -> T) -> T {
        look(&self.0.log.lock())
    }

    /// Empties that log, and gives what it held. A checker needs it whole.
    pub fn take_log(&self) -> Vec<Exchange> {
        std::mem::take(&mut self.0.log.lock())
    }

    /// Looks at every put and delete that has reached a store.
    pub fn with_ledger<T>(&self, look: impl FnOnce(&Ledger) -> T) -> T {
        look(&self.0.ledger.lock())
    }

    /// Calls `watcher` the moment that a store has deleted an object. A panic in it ends the simulation.
    pub(crate) fn watch_deletions(&self, watcher: impl FnMut(Request) + Send + 'static) {
        *self.0.deletion_watcher.lock() = Some(Box::new(watcher));
    }

    fn note_deletion(&self, request: Request) {
        if let Some(watcher) = &mut *self.0.deletion_watcher.lock() {
            catch_unwind(AssertUnwindSafe(|| watcher(request))).unwrap_or_else(|it| self.fail(it));
        }
    }

    fn fail(&self, payload: Box<dyn Any + Send>) {
        self.0.panic.lock().get_or_insert(payload);
        self.0.panicked.notify_one();
    }

    /// Adds to what a failing run will say of itself.
    pub(crate) fn remark(&self, remark: String) {
        self.0.remarks.lock().push(remark);
    }

    /// Runs a task that belongs to no machine. A panic in it ends the simulation.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let world = self.clone();
        tokio::spawn(async move {
            if let Err(payload) = AssertUnwindSafe(task).catch_unwind().await {
                world.fail(payload);
            }
        });
    }
}
