//! Why a device could not do what was asked.

use std::{
    io,
    path::{Path, PathBuf},
};

use cranny_engine::DiskError;

/// The device's result type.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a device could not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A space refused, or could not be reached.
    #[error(transparent)]
    Engine(#[from] cranny_engine::Error),
    /// A folder could not be synced.
    #[error(transparent)]
    Folder(cranny_folder::Error),
    /// Another process holds the home directory.
    #[error("another process is using this home directory")]
    Busy,
    /// The home directory has no device file.
    #[error("this device has no name yet")]
    Unnamed,
    /// The device's keys are not in memory.
    #[error("this device is locked")]
    Locked,
    /// The device began to leave the space, and was stopped.
    #[error("this space is half removed from this device")]
    Leaving,
    /// The passphrase does not open the device file.
    #[error("that passphrase does not open the device file")]
    WrongPassphrase,
    /// The device file holds no whole copy of itself.
    #[error("this device's own file {0:?} is damaged")]
    Damaged(PathBuf),
    /// The path lies in none of this device's spaces.
    #[error("{0:?} is not in any of this device's spaces")]
    NoSpace(PathBuf),
    /// The request cannot be met as given.
    #[error("{0}")]
    Invalid(String),
    /// The local disk failed.
    #[error("cannot use {path:?}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// How it failed.
        cause: io::Error,
    },
}

impl Error {
    /// Whether trying again later can succeed with no action from the user.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Engine(error) => error.is_transient(),
            Self::Folder(error) => error.is_transient(),
            _ => false,
        }
    }

    /// Whether asking again could never help.
    pub fn is_refusal(&self) -> bool {
        use cranny_engine::Error::{Forbidden, Invalid};
        matches!(self, Self::Invalid(_) | Self::Engine(Forbidden(_) | Invalid(_)))
    }

    /// Whether this device is revoked from the space.
    pub fn is_revoked(&self) -> bool {
        matches!(self, Self::Engine(cranny_engine::Error::Revoked))
    }

    /// For `map_err`: names the path on which an operation failed.
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }
}

impl From<cranny_folder::Error> for Error {
    fn from(error: cranny_folder::Error) -> Self {
        match error {
            cranny_folder::Error::Engine(error) => Self::Engine(error),
            other => Self::Folder(other),
        }
    }
}

impl From<cranny_org::Error> for Error {
    fn from(error: cranny_org::Error) -> Self {
        match error {
            cranny_org::Error::Unavailable { url, cause } => {
                Self::Engine(cranny_engine::Error::Unavailable { url, cause })
            }
            cranny_org::Error::Invalid(why) => Self::Invalid(why),
            cranny_org::Error::Disk(error) => error.into(),
        }
    }
}

impl From<DiskError> for Error {
    fn from(error: DiskError) -> Self {
        Self::Engine(error.into())
    }
}

impl From<Error> for DiskError {
    fn from(error: Error) -> Self {
        Self(error.to_string())
    }
}
