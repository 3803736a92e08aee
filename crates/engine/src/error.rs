//! Why an operation did not finish.

use cranny_format::FormatError;

use crate::{DiskError, Obstacle, StoreError, StoreErrorKind};

/// The engine's result type.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation did not finish. Nothing is lost in any of these cases.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Too few stores answered.
    #[error("the store {url} is unavailable: {cause}")]
    Unavailable {
        /// One store that failed.
        url: String,
        /// How it failed.
        cause: StoreError,
    },
    /// Something else has to happen first, as the text says.
    #[error("{0}")]
    Waiting(&'static str),
    /// The same, where it takes more than trying again.
    #[error("{}", .0.words())]
    Obstacle(Obstacle),
    /// This device is revoked, and has wiped its keys.
    #[error("this device has been revoked")]
    Revoked,
    /// The home stores no longer hold this device's keys, and no notice says why.
    #[error("the stores no longer hold this device's keys")]
    PickupLost,
    /// Another running device holds the same keys.
    #[error("a copy of this device's disk is in use elsewhere")]
    Cloned,
    /// The space was closed.
    #[error("the space is closed")]
    Closed,
    /// No store holds a good copy of some content.
    #[error("no store holds a good copy of this content")]
    Missing,
    /// This device's role does not allow it.
    #[error("{0}")]
    Forbidden(&'static str),
    /// The request cannot be met as given.
    #[error("{0}")]
    Invalid(String),
    /// The local disk failed.
    #[error("the local disk failed: {0}")]
    Disk(#[source] DiskError),
    /// Authentic bytes did not parse.
    #[error("a stored object cannot be used: {0}")]
    Format(#[from] FormatError),
}

impl From<DiskError> for Error {
    fn from(error: DiskError) -> Self {
        match error {
            _ if error == DiskError::closed() => Self::Closed,
            _ if error == DiskError::wiped() => Self::Revoked,
            _ => Self::Disk(error),
        }
    }
}

impl Error {
    /// What a recovery kit is told if its stores answer, and have nothing where its signpost points.
    pub fn no_trace() -> Self {
        Self::Invalid(
            "the kit's stores hold no trace of its space; put the latest signpost from `cranny signpost` in the same file"
                .into(),
        )
    }

    /// Whether trying again later can succeed with no action from the user.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable { .. }) || self.is_waiting()
    }

    /// Passes on a lasting error. One that may pass counts as nothing done.
    pub(crate) fn unless_transient<T: Default>(self) -> Result<T> {
        if self.is_transient() { Ok(T::default()) } else { Err(self) }
    }

    /// Whether nothing has failed, and something else has to happen first.
    pub fn is_waiting(&self) -> bool {
        matches!(self, Self::Waiting(_) | Self::Obstacle(_))
    }

    /// Whether a store has no room.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if cause.kind == StoreErrorKind::Full)
    }

    /// Whether the space has stopped on this device.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Revoked | Self::Cloned | Self::Closed)
    }
}
