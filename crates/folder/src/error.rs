//! Why a folder operation did not finish.

use std::path::{Path, PathBuf};

use cranny_engine::DiskError;
use cranny_format::DocPath;

use crate::{Skipped, WaitReason, Waiting};

/// This crate's result type.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a folder operation did not finish. Nothing is lost in any of these cases.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The space failed.
    #[error(transparent)]
    Engine(#[from] cranny_engine::Error),
    /// The directory cannot be trusted to be the synced folder, as when its drive is unmounted.
    #[error("syncing is paused: {0}")]
    Paused(String),
    /// The space has no folder on this device yet.
    #[error("this space has no folder on this device yet")]
    NotAttached,
    /// The space holds nothing at this path.
    #[error("the space has no document at {0}")]
    NotFound(DocPath),
    /// The path that was asked for cannot sync.
    #[error("{:?} was skipped: {}", .0.path, .0.reason)]
    Skipped(Skipped),
    /// The path that was asked for cannot sync yet.
    #[error("{} has to wait: {}", .0.path, .0.reason)]
    Waiting(Waiting),
    /// The client's own files in the folder could not be used.
    #[error("cannot use {}: {cause}", .path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// What the operating system said.
        cause: String,
    },
    /// What is at this path is not what the user saw.
    #[error("{0} has changed; look at it again")]
    Changed(DocPath),
    /// The request cannot be met as given.
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    /// Whether trying again later can succeed with no action from the user.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Engine(error) => error.is_transient(),
            Self::Waiting(waiting) => waiting.reason == WaitReason::Lender,
            _ => false,
        }
    }

    /// Whether the space has stopped on this device.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Engine(error) if error.is_fatal())
    }

    pub(crate) fn io(path: &Path, cause: impl ToString) -> Self {
        Self::Io { path: path.to_owned(), cause: cause.to_string() }
    }
}

impl From<DiskError> for Error {
    fn from(error: DiskError) -> Self {
        Self::Engine(error.into())
    }
}
