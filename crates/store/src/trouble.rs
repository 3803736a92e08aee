//! The errors that any back end can give, and how long one waits before it gives up.

use std::time::Duration;

use cranny_env::{StoreError, StoreErrorKind};

/// How long a request may go with no byte moving. It covers a slow link and a slow disk.
pub(crate) const STALL_MAX: Duration = Duration::from_secs(20);

/// The slowest transfer worth waiting for, in bytes a second. It bounds a store that trickles.
pub(crate) const SPEED_MIN: u64 = 4 << 10;

/// How long a transfer of `bytes` may take in all.
pub(crate) fn time_allowed(bytes: u64) -> Duration {
    STALL_MAX + Duration::from_secs(bytes / SPEED_MIN)
}

pub(crate) fn unreachable(message: impl Into<String>) -> StoreError {
    StoreError { kind: StoreErrorKind::Unreachable, message: message.into() }
}

pub(crate) fn too_large() -> StoreError {
    StoreError { kind: StoreErrorKind::TooLarge, message: "an object is too large".into() }
}

pub(crate) fn seems_full() -> StoreError {
    let message = "it serves reads but fails every write (HTTP 500), as a full store does".into();
    StoreError { kind: StoreErrorKind::Full, message }
}

pub(crate) fn timed_out() -> StoreError {
    unreachable("no answer in time")
}

/// An error with all its causes.
pub(crate) fn explain(error: &(dyn std::error::Error + 'static)) -> StoreError {
    let causes = std::iter::successors(Some(error), |error| error.source());
    unreachable(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}
