//! The real directory.
//!
//! Every path is opened anew from the folder's own open directory, refusing links and mounts. So
//! nothing is read, written or deleted outside the folder, whatever changes in it meanwhile.

mod dating;
mod direct;
mod holes;
mod inventory;
mod keeping;
mod known;
mod lending;
mod marker;
mod partial;
mod renaming;
mod source;
mod spelling;
mod staged;
mod staging;
mod stamp;
mod tree;
mod undone;
mod unseen;
mod walk;

pub use dating::Age;
pub use inventory::Witness;
pub use known::Known;
pub use marker::{CLIENT_DIRECTORY, mark, owner_of};
pub use renaming::check_disk;
pub use source::{FileSource, Leeway};
pub use staged::Staged;
pub use staging::Displaced;
pub use stamp::{FileId, Stamp};
pub use tree::{Identity, Tree};

use crate::{SkipReason, WaitReason};

/// What is at a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Local {
    /// Nothing.
    Absent,
    /// A regular file.
    File(Stamp),
    /// A directory.
    Folder {
        /// Whether it holds nothing at all.
        empty: bool,
    },
    /// Something that cannot sync, or cannot be seen. It never means a deletion.
    Blocked(SkipReason),
}

/// Why one file could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// It is no longer as it was when the work was planned.
    #[error("the file changed meanwhile")]
    Changed,
    /// Trying again at once would not help.
    #[error(transparent)]
    Skip(#[from] SkipReason),
    /// It has to stay as it is for now.
    #[error(transparent)]
    Wait(#[from] WaitReason),
}

impl From<std::io::Error> for Trouble {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::NotFound | std::io::ErrorKind::UnexpectedEof => Self::Changed,
            _ => Self::Skip(error.into()),
        }
    }
}

/// Keeps the first cause of a failure that the engine reports only as text.
#[derive(Default)]
struct Cause(std::sync::OnceLock<Trouble>);

impl Cause {
    fn note<T>(&self, result: Result<T, Trouble>) -> std::io::Result<T> {
        result.map_err(|trouble| std::io::Error::other(self.0.get_or_init(|| trouble).clone()))
    }
}
