//! A simulated device on the real database, whose tasks are timed.

use std::{
    future::poll_fn,
    ops::Bound,
    path::PathBuf,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use cranny_device::Database;
use cranny_engine::{Batch, Db, Disk, DiskError, Env, Row, Runtime, Space};
use cranny_format::{Name, keys::Secret, pickup::Anchor, testimony::SealedTestimony};
use cranny_sim::Process;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// How often a reader's user shows, if it has one.
const GLANCE_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Reader {
    pub space: Space,
    pub is_attentive: bool,
    usage: Arc<Mutex<Usage>>,
}

/// What a reader has done.
#[derive(Default)]
pub(super) struct Usage {
    /// Processor time, the kernel's included.
    pub time: Duration,
    pub has_relayed: bool,
    pub commits: u64,
    /// The rows that those have set or removed.
    pub rows: u64,
    /// Their keys and values.
    pub bytes: u64,
}

/// The simulator's runtime and disk, but for the timing and the database.
struct Metered {
    process: Process,
    path: PathBuf,
    usage: Arc<Mutex<Usage>>,
}

struct CountedDb(Database, Arc<Mutex<Usage>>);

impl Reader {
    /// Opens the space as soon as it can be opened, and runs it.
    pub async fn start(
        process: Process,
        anchor: Anchor,
        path: PathBuf,
        is_attentive: bool,
    ) -> Self {
        let usage = Arc::<Mutex<Usage>>::default();
        let metered = Arc::new(Metered { process: process.clone(), path, usage: usage.clone() });
        let env = Env { runtime: metered.clone(), disk: metered, ..process.env() };
        let open = async move {
            loop {
                match Space::open(env.clone(), anchor.clone()).await {
                    Err(error) if error.is_waiting() => env.runtime.sleep(GLANCE_PAUSE).await,
                    opened => return opened,
                }
            }
        };
        let space = process.run(open).await.expect("nothing crashes").expect("it is admitted");
        let (running, watched, noted) = (space.clone(), space.clone(), usage.clone());
        process.start(async move { drop(running.run().await) });
        process.start(async move {
            loop {
                is_attentive.then(|| watched.attend());
                noted.lock().has_relayed |= watched.is_relaying();
                tokio::time::sleep(GLANCE_PAUSE).await;
            }
        });
        Self { space, is_attentive, usage }
    }

    /// What it has done since the previous call.
    pub fn take_usage(&self) -> Usage {
        std::mem::take(&mut self.usage.lock())
    }
}

/// A profile shows the readers' work below this function.
#[inline(never)]
fn poll_reader(task: &mut BoxFuture<()>, context: &mut Context, usage: &Mutex<Usage>) -> Poll<()> {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (before, polled) = (used(), task.as_mut().poll(context));
    usage.lock().time += used() - before;
    polled
}

impl Runtime for Metered {
    fn now(&self) -> Duration {
        self.process.now()
    }

    fn wall(&self) -> Duration {
        self.process.wall()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.process.sleep(duration)
    }

    fn seed(&self) -> [u8; 32] {
        self.process.seed()
    }

    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let usage = self.usage.clone();
        self.process.start(poll_fn(move |context| poll_reader(&mut task, context, &usage)));
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

impl Disk for Metered {
    fn save_anchor(&self, anchor: &Anchor) -> Result<(), DiskError> {
        self.process.save_anchor(anchor)
    }

    fn save_testimonies(&self, testimonies: Vec<SealedTestimony>) -> Result<(), DiskError> {
        self.process.save_testimonies(testimonies)
    }

    fn testimonies(&self) -> Result<Vec<SealedTestimony>, DiskError> {
        self.process.testimonies()
    }

    fn open(&self, key: &Secret) -> Result<Arc<dyn Db>, DiskError> {
        Ok(Arc::new(CountedDb(Database::open(&self.path, key)?, self.usage.clone())))
    }

    fn mark_revoked(&self) -> Result<(), DiskError> {
        self.process.mark_revoked()
    }

    fn write_deposit(&self, name: Name, bytes: Option<&[u8]>) -> Result<(), DiskError> {
        self.process.write_deposit(name, bytes)
    }

    fn read_deposit(&self, name: Name) -> Result<Option<Vec<u8>>, DiskError> {
        self.process.read_deposit(name)
    }

    fn deposits(&self) -> Result<Vec<Name>, DiskError> {
        self.process.deposits()
    }
}

impl Db for CountedDb {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.0.get(key)
    }

    fn scan(&self, start: Bound<&[u8]>, end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.0.scan(start, end, limit)
    }

    fn write(&self, batch: Batch, durable: bool) -> Result<(), DiskError> {
        let sizes = batch.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        let mut usage = self.1.lock();
        usage.commits += 1;
        usage.rows += batch.len() as u64;
        usage.bytes += sizes.sum::<usize>() as u64;
        drop(usage);
        self.0.write(batch, durable)
    }
}
