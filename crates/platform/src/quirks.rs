<<<<<<< Updated upstream
//! Makes an ordinary disk act like an awkward one, in this crate's tests only.
//!
//! Mounting a full or case-blind file system takes privileges that tests do not have.

#[cfg(not(test))]
pub use plain::*;
#[cfg(test)]
pub use simulated::*;

#[cfg(not(test))]
mod plain {
    use std::{io, os::fd::BorrowedFd};

    /// The name under which the disk finds `name`.
    pub fn found_as<'a>(_directory: BorrowedFd<'_>, name: &'a str) -> &'a str {
        name
    }

    /// Fails if the disk has no room for more bytes.
    pub fn check_room() -> io::Result<()> {
=======
//! Makes an ordinary disk act like an awkward one. Only tests turn on the `quirks` feature.
//!
//! Mounting a full or case-blind file system takes privileges that tests do not have.

#[cfg(not(feature = "quirks"))]
pub(crate) use plain::*;
#[cfg(feature = "quirks")]
pub use simulated::*;

#[cfg(not(feature = "quirks"))]
mod plain {
    use std::{borrow::Cow, io};

    use crate::directory::Directory;

    /// The name under which the disk finds `name`.
    pub(crate) fn found_as<'a>(_directory: &Directory, name: &'a str) -> Cow<'a, str> {
        name.into()
    }

    /// Fails if the disk has no room for more bytes.
    pub(crate) fn check_room() -> io::Result<()> {
>>>>>>> Stashed changes
        Ok(())
    }
}

<<<<<<< Updated upstream
#[cfg(test)]
mod simulated {
    use std::{cell::Cell, io, os::fd::BorrowedFd};

    use unicode_normalization::UnicodeNormalization;

=======
#[cfg(feature = "quirks")]
mod simulated {
    use std::{borrow::Cow, cell::Cell, io};

    use unicode_normalization::UnicodeNormalization;

    use crate::directory::Directory;

>>>>>>> Stashed changes
    thread_local! {
        /// Whether names that differ only in case or in how accents are written are one name.
        pub static FOLDS: Cell<bool> = const { Cell::new(false) };
        /// Whether writing a file's bytes fails.
        pub static FULL: Cell<bool> = const { Cell::new(false) };
    }

<<<<<<< Updated upstream
    pub fn found_as(directory: BorrowedFd<'_>, name: &str) -> String {
        let fold = |name: &str| name.nfc().collect::<String>().to_lowercase();
        let listing = FOLDS.get().then(|| rustix::fs::Dir::read_from(directory).ok()).flatten();
        let names = listing.into_iter().flatten().flatten();
        let mut names = names.map(|entry| entry.file_name().to_string_lossy().into_owned());
        names.find(|other| fold(other) == fold(name)).unwrap_or_else(|| name.to_owned())
    }

    pub fn check_room() -> io::Result<()> {
=======
    pub(crate) fn found_as<'a>(directory: &Directory, name: &'a str) -> Cow<'a, str> {
        let fold = |name: &str| name.nfc().collect::<String>().to_lowercase();
        let listing = FOLDS.get().then(|| directory.entries().ok()).flatten();
        let entries = listing.into_iter().flatten().flatten();
        let mut names = entries.map(|entry| entry.name.to_string_lossy().into_owned());
        names.find(|other| fold(other) == fold(name)).map_or(name.into(), Into::into)
    }

    pub(crate) fn check_room() -> io::Result<()> {
>>>>>>> Stashed changes
        if FULL.get() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}
