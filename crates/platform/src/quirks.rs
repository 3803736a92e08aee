//! Makes an ordinary disk act like an awkward one. Only tests turn on the `quirks` feature.
//!
//! Mounting a full or case-blind file system takes privileges that tests do not have.

#[cfg(not(feature = "quirks"))]
pub(crate) use plain::*;
#[cfg(feature = "quirks")]
pub use simulated::*;

/// Something that is about to be done to a file or a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// Its attributes, its bytes or a name in it change.
    Change,
    /// It is made durable.
    Flush,
    /// Its whole disk is made durable.
    FlushDisk,
}

#[cfg(not(feature = "quirks"))]
mod plain {
    use std::{borrow::Cow, io, os::fd::AsFd};

    use super::Act;
    use crate::directory::Directory;

    /// The name under which the disk finds `name`.
    pub(crate) fn found_as<'a>(_directory: &Directory, name: &'a str) -> Cow<'a, str> {
        name.into()
    }

    /// Fails if the disk has no room for more bytes.
    pub(crate) fn check_room() -> io::Result<()> {
        Ok(())
    }

    /// Whether to take any disk for one that a program serves.
    pub(crate) fn is_served() -> bool {
        false
    }

    /// Whether to take a file system in memory for an ordinary one.
    pub(crate) fn memory_is_a_disk() -> bool {
        false
    }

    /// Counts a file that was flushed by itself.
    pub(crate) fn note_flush() {}

    /// Does something while no other test's child holds copies of this process's open files.
    pub(crate) fn without_children<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    /// Fails if the process is not to get this far.
    pub(crate) fn before(_act: Act, _subject: impl AsFd) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(feature = "quirks")]
mod simulated {
    use std::{
        borrow::Cow,
        cell::Cell,
        fs, io,
        os::fd::{AsFd, AsRawFd},
        path::{Path, PathBuf},
        process::{Command, Output},
        sync::{
            Arc, RwLock, Weak,
            atomic::{AtomicBool, Ordering::Relaxed},
        },
    };

    use unicode_normalization::UnicodeNormalization;

    use super::Act;
    use crate::directory::Directory;

    /// Sees each act in a directory before it is done, and may refuse it.
    pub trait Observer: Send + Sync {
        /// `path` is the file or directory that is acted on.
        fn before(&self, act: Act, path: &Path) -> io::Result<()>;
    }

    static OBSERVERS: RwLock<Vec<(PathBuf, Weak<dyn Observer>)>> = RwLock::new(Vec::new());

    /// Shows it what any thread does at or below `root`, for as long as it lives.
    pub fn observe(root: PathBuf, observer: &Arc<impl Observer + 'static>) {
        let mut all = OBSERVERS.write().expect("no holder panics");
        all.retain(|(_, observer)| observer.strong_count() > 0);
        all.push((root, Arc::downgrade(observer) as _));
    }

    pub(crate) fn before(act: Act, subject: impl AsFd) -> io::Result<()> {
        for (root, observer) in OBSERVERS.read().expect("no holder panics").iter() {
            let path = fs::read_link(format!("/proc/self/fd/{}", subject.as_fd().as_raw_fd()))?;
            if let Some(observer) = observer.upgrade().filter(|_| path.starts_with(root)) {
                observer.before(act, &path)?;
            }
        }
        Ok(())
    }

    static CHILD: parking_lot::RwLock<()> = parking_lot::RwLock::new(());

    /// Runs a program. Until it starts, a child has every file open that any test was writing, and
    /// would pass for a program that goes on writing it.
    pub fn run(command: &mut Command) -> io::Result<Output> {
        let _alone = CHILD.write();
        command.output()
    }

    pub(crate) fn without_children<T>(work: impl FnOnce() -> T) -> T {
        let _none = CHILD.read();
        work()
    }

    thread_local! {
        /// Whether names that differ only in case or in how accents are written are one name.
        pub static FOLDS: Cell<bool> = const { Cell::new(false) };
        /// Whether writing a file's bytes fails.
        pub static FULL: Cell<bool> = const { Cell::new(false) };
        /// Whether a program serves the disk, which then has no leases and cannot be flushed whole.
        pub static SERVED: Cell<bool> = const { Cell::new(false) };
        /// How many files were flushed by themselves.
        pub static FLUSHES: Cell<usize> = const { Cell::new(0) };
    }

    pub(crate) fn found_as<'a>(directory: &Directory, name: &'a str) -> Cow<'a, str> {
        let fold = |name: &str| name.nfc().collect::<String>().to_lowercase();
        let listing = FOLDS.get().then(|| directory.entries().ok()).flatten();
        let entries = listing.into_iter().flatten().flatten();
        let mut names = entries.map(|entry| entry.name.to_string_lossy().into_owned());
        names.find(|other| fold(other) == fold(name)).map_or(name.into(), Into::into)
    }

    pub(crate) fn check_room() -> io::Result<()> {
        if FULL.get() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    pub(crate) fn is_served() -> bool {
        SERVED.get()
    }

    /// Whether a file system in memory stands in for an ordinary one, on every thread.
    pub static MEMORY_IS_A_DISK: AtomicBool = AtomicBool::new(false);

    pub(crate) fn memory_is_a_disk() -> bool {
        MEMORY_IS_A_DISK.load(Relaxed)
    }

    pub(crate) fn note_flush() {
        FLUSHES.set(FLUSHES.get() + 1);
    }
}
