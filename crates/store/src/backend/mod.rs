//! One attempt at one request, in each store's protocol.

mod file;
mod plain;
mod rclone;
mod s3;
mod web;
mod webdav;

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{StoreError, StoreErrorKind, Traffic};

pub(crate) use plain::LABEL_HEADER;

use crate::{address::Location, http::Dialer, trouble::timed_out};

/// A store's protocol.
#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// Sends one request, once.
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure>;

    /// Makes the place for the objects, where that is a separate step.
    async fn prepare(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Tries what the credential can do beyond the three verbs, given the key of an object that is
    /// present and of one that was deleted. Only the probe calls this.
    async fn powers(&self, present: &str, deleted: &str) -> Result<Powers, StoreError>;
}

pub(crate) enum Verb {
    Put(Bytes),
    Get { limit: usize },
    Delete,
}

/// An answer that says that the request was carried out.
pub(crate) struct Answer {
    /// What a get found.
    pub object: Option<Bytes>,
    /// Whether something other than a working store could have given the same answer.
    pub is_doubtful: bool,
}

/// Any other outcome.
pub(crate) struct Failure {
    pub error: StoreError,
    pub retry: Retry,
    /// How long the store wants no requests at all.
    pub pause: Option<Duration>,
}

/// Whether a failed request may be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retry {
    /// It would fail in the same way.
    Never,
    /// It may have taken effect, so only if a second effect does no harm.
    IfHarmless,
    /// The store turned it away without acting on it.
    After(Duration),
}

/// What a credential can do beyond put, get and delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Powers {
    pub can_list: bool,
    pub can_undelete: bool,
}

pub(crate) fn open(
    location: &Location,
    credential: &str,
    label: Option<&str>,
    dialer: &Arc<Dialer>,
) -> Result<Box<dyn Backend>, StoreError> {
    Ok(match location {
        Location::Plain(base) => Box::new(plain::Plain::new(
            web::Endpoint::new(base, bearer(credential), dialer)?,
            label,
        )),
        Location::WebDav(base) => Box::new(webdav::WebDav::new(base, credential, dialer)?),
        Location::S3 { endpoint, region, bucket, prefix } => {
            Box::new(s3::S3::new(endpoint, region, bucket, prefix, credential, dialer)?)
        }
        Location::File(root) => Box::new(file::Files::new(root)),
        Location::Rclone(remote) => Box::new(rclone::Rclone::new(remote)),
    })
}

fn bearer(token: &str) -> Option<String> {
    (!token.is_empty()).then(|| format!("Bearer {token}"))
}

impl Answer {
    const DONE: Self = Self { object: None, is_doubtful: false };
    const DOUBTFUL: Self = Self { object: None, is_doubtful: true };

    fn found(object: Bytes) -> Self {
        Self { object: Some(object), is_doubtful: false }
    }
}

impl Failure {
    /// A failure that trying again would not mend.
    pub fn last(error: StoreError) -> Self {
        Self { error, retry: Retry::Never, pause: None }
    }

    fn of(kind: StoreErrorKind, message: impl Into<String>) -> Self {
        Self::last(StoreError { kind, message: message.into() })
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        match error.kind == StoreErrorKind::Unreachable && error != timed_out() {
            true => Self { error, retry: Retry::IfHarmless, pause: None },
            false => Self::last(error),
        }
    }
}
