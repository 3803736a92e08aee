//! Where a home keeps its files.

use std::{io, path::Path};

use cranny_format::Hash;

/// A home's files, which no other process or tab holds while this lives.
///
/// Paths begin with [`Self::dir`]. SQLite reads and writes the databases by itself, but they are listed and
/// removed here.
pub trait HomeFiles: Send + Sync {
    /// The home's own path.
    fn dir(&self) -> &Path;

    /// A file's bytes. One that is not there gives [`io::ErrorKind::NotFound`].
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;

    /// How many bytes a file has, if it is there.
    fn size(&self, path: &Path) -> Option<u64>;

    /// Makes or replaces a file, with at least this much care.
    fn replace(&self, path: &Path, bytes: &[u8], care: Care) -> io::Result<()>;

    /// Removes a file, if it is there.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// Removes a directory and all in it, if it is there.
    fn remove_all(&self, dir: &Path) -> io::Result<()>;

    /// The names of the files in a directory. One that is not there has none.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;

    /// How many more bytes would fit in a directory, if that is known.
    fn room(&self, dir: &Path) -> Option<u64>;

    /// Differs once the files have been copied, restored or moved, or may have been.
    fn whereabouts(&self) -> Hash;

    /// As [`cranny_engine::Disk::may_be_evicted`].
    fn may_be_evicted(&self) -> bool {
        false
    }
}

/// What a crash may do to a file that is being replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Care {
    /// It may lose the new bytes, even after the call.
    Lazy,
    /// It may leave part of them, until the call returns.
    Durable,
    /// It leaves the old bytes or the new, and the new once the call has returned.
    Atomic,
}
