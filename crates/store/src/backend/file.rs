//! A local or mounted directory.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{Lease, Receipt, StoreError, StoreErrorKind, Traffic};
use cranny_platform::mounts::MountId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Answer, Backend, Failure, Power, Trial, Verb, foregone, mount, trial};
use crate::{
    directory::{Directory, blocking, is_full},
    trouble::{time_allowed, timed_out, too_large},
};

/// Scratch files this old belong to no put that is still running, on any device.
const SCRATCH_AGE_MAX: Duration = Duration::from_secs(24 * 3600);

/// How many threads may be at work in one directory. On a mount that hangs they never return, and
/// all of the process's disk work draws on the same few hundred.
const THREADS_MAX: usize = 16;

/// The threads that each directory has left, whatever spaces use it.
static THREADS: Mutex<BTreeMap<PathBuf, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());

pub(super) struct Files {
    threads: Arc<Semaphore>,
    directory: Arc<Directory>,
    swept: std::sync::Once,
    /// How old the space allows an answer to be.
    staleness: Duration,
    /// The mount that was last found to keep that bound.
    vetted: Arc<Mutex<Option<MountId>>>,
}

impl Files {
    pub fn new(root: &Path, staleness: Duration) -> Self {
        let directory = Arc::new(Directory::new(root.to_owned()));
        let fresh = || Arc::new(Semaphore::new(THREADS_MAX));
        let threads = THREADS.lock().entry(root.to_owned()).or_insert_with(fresh).clone();
        Self {
            threads,
            directory,
            swept: std::sync::Once::new(),
            staleness,
            vetted: Arc::default(),
        }
    }

    /// Runs disk work with a deadline, because a network mount can hang for good.
    async fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (directory, vetted, staleness) =
            (self.directory.clone(), self.vetted.clone(), self.staleness);
        let work = move || {
            let mount = MountId::of(directory.root()).ok();
            if let Some(mount) = mount.filter(|_| *vetted.lock() != mount) {
                mount::check(&mount.describe(), staleness)?;
                *vetted.lock() = Some(mount);
            }
            work(&directory)
        };
        let work = async {
            let thread = self.threads.clone().acquire_owned().await.expect("it is never closed");
            blocking(move || {
                let _held = thread;
                work()
            })
            .await
        };
        let outcome = tokio::time::timeout(time_allowed(bytes as u64 / 64), work).await;
        outcome.map_err(|_| timed_out())?.map_err(explain)
    }

    /// Disk work waits for a thread, and goes on when its caller has left, so the lease is looked
    /// at where the object gets its name.
    async fn put(&self, key: String, bytes: Bytes, lease: &Lease) -> Result<(), StoreError> {
        let mut is_first = false;
        self.swept.call_once(|| is_first = true);
        let mut staged = self
            .run(bytes.len(), move |directory| {
                if is_first {
                    directory.sweep(SCRATCH_AGE_MAX);
                }
                directory.stage(&bytes)
            })
            .await?;
        loop {
            lease.hold().await;
            let (key, lease) = (key.clone(), lease.clone());
            let place =
                move |directory: &Directory| match directory
                    .place_if(staged, &key, || lease.is_valid())?
                {
                    None => directory.flush(&key).map(|()| None),
                    late => Ok(late),
                };
            let Some(late) = self.run(0, place).await? else { return Ok(()) };
            staged = late;
        }
    }
}

#[async_trait]
impl Backend for Files {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let key = key.to_owned();
        let object = match *verb {
            Verb::Put(ref bytes, ref lease) => {
                self.put(key, bytes.clone(), lease).await.map(|()| None)
            }
            Verb::Get { limit } => {
                self.run(limit, move |directory| match directory.open(&key)? {
                    Some(object) if object.len() > limit as u64 => {
                        Err(io::ErrorKind::FileTooLarge.into())
                    }
                    Some(object) => object.read().map(Some),
                    None => Ok(None),
                })
                .await
            }
            Verb::Delete => {
                self.run(0, move |directory| {
                    directory.remove(&key)?;
                    directory.flush(&key).map(|()| None)
                })
                .await
            }
        };
        Ok(Answer { object: object.map_err(Failure::last)?, ..Answer::DONE })
    }

    fn receipt(&self) -> Receipt {
        Receipt::Intact
    }

    async fn make_place(&self) -> Result<(), StoreError> {
        self.run(0, |directory| fs::create_dir_all(directory.root())).await
    }

    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        let lists = |directory: &Directory| match fs::read_dir(directory.root()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            listing => listing.map(|_| true),
        };
        match power {
            Power::List => vec![trial(move || async move { Ok(self.run(0, lists).await?) })],
            Power::ListOpenly | Power::Undelete | Power::UndeleteOpenly => foregone(false),
        }
    }
}

fn explain(error: io::Error) -> StoreError {
    let (kind, message) = match error.kind() {
        io::ErrorKind::FileTooLarge => return too_large(),
        io::ErrorKind::NotFound if error.get_ref().is_none() => (
            StoreErrorKind::Unreachable,
            "the directory is missing, or its drive is not mounted".into(),
        ),
        io::ErrorKind::PermissionDenied => (StoreErrorKind::Refused, error.to_string()),
        _ if is_full(&error) => (StoreErrorKind::Full, error.to_string()),
        _ => (StoreErrorKind::Unreachable, error.to_string()),
    };
    StoreError { kind, message }
}
