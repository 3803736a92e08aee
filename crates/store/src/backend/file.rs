//! A local or mounted directory.

use std::{fs, io, path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use cranny_engine::{StoreError, StoreErrorKind, Traffic};

use super::{Answer, Backend, Failure, Powers, Verb};
use crate::{
    directory::{Directory, blocking, is_full},
    trouble::{time_allowed, timed_out, too_large},
};

/// Scratch files this old belong to no put that is still running, on any device.
const SCRATCH_AGE_MAX: Duration = Duration::from_secs(24 * 3600);

pub(super) struct Files {
    directory: Arc<Directory>,
    swept: std::sync::Once,
}

impl Files {
    pub fn new(root: &Path) -> Self {
        Self { directory: Arc::new(Directory::new(root.to_owned())), swept: std::sync::Once::new() }
    }

    /// Runs disk work with a deadline, because a network mount can hang for good.
    async fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let directory = self.directory.clone();
        let work = blocking(move || work(&directory));
        let outcome = tokio::time::timeout(time_allowed(bytes as u64 / 64), work).await;
        outcome.map_err(|_| timed_out())?.map_err(explain)
    }
}

#[async_trait]
impl Backend for Files {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let key = key.to_owned();
        let object = match *verb {
            Verb::Put(ref bytes) => {
                let (bytes, mut is_first) = (bytes.clone(), false);
                self.swept.call_once(|| is_first = true);
                self.run(bytes.len(), move |directory| {
                    if is_first {
                        directory.sweep(SCRATCH_AGE_MAX);
                    }
                    directory.put(&key, &bytes).map(|()| None)
                })
                .await
            }
            Verb::Get { limit } => {
                self.run(limit, move |directory| match directory.open(&key)? {
                    Some(object) if object.len() > limit as u64 => {
                        Err(io::ErrorKind::FileTooLarge.into())
                    }
                    Some(object) => object.read().map(Some),
                    None => require_root(directory).map(|()| None),
                })
                .await
            }
            Verb::Delete => {
                self.run(0, move |directory| {
                    directory.remove(&key)?;
                    directory.flush(&key)?;
                    require_root(directory).map(|()| None)
                })
                .await
            }
        };
        Ok(Answer { object: object.map_err(Failure::last)?, is_doubtful: false })
    }

    async fn prepare(&self) -> Result<(), StoreError> {
        self.run(0, |directory| fs::create_dir_all(directory.root())).await
    }

    async fn powers(&self, _present: &str, _deleted: &str) -> Result<Powers, StoreError> {
        let can_list = self.run(0, |directory| Ok(fs::read_dir(directory.root()).is_ok())).await?;
        Ok(Powers { can_list, can_undelete: false })
    }
}

/// Everything is absent from a drive that is not mounted, and that proves nothing.
fn require_root(directory: &Directory) -> io::Result<()> {
    fs::metadata(directory.root().join(".")).map(drop)
}

fn explain(error: io::Error) -> StoreError {
    let (kind, message) = match error.kind() {
        io::ErrorKind::FileTooLarge => return too_large(),
        io::ErrorKind::NotFound => (
            StoreErrorKind::Unreachable,
            "the directory is missing, or its drive is not mounted".into(),
        ),
        io::ErrorKind::PermissionDenied => (StoreErrorKind::Refused, error.to_string()),
        _ if is_full(&error) => (StoreErrorKind::Full, error.to_string()),
        _ => (StoreErrorKind::Unreachable, error.to_string()),
    };
    StoreError { kind, message }
}
