//! Finding out whether some program has a file open for writing.

use std::{collections::HashSet, fs::File};

use parking_lot::Mutex;

use super::Node;
use crate::quirks::without_children;

/// Answers for the programs of this computer.
#[derive(Default)]
pub struct Writers {
    /// The device and inode of each file that is open for writing, once they have been listed.
    listed: Mutex<Option<HashSet<(u64, u64)>>>,
}

impl Writers {
    /// Whether a file, which the caller has opened for reading, is open for writing.
    ///
    /// A lease gives the exact answer, but only to a file's owner on a local disk: network disks
    /// refuse one for other reasons too. Otherwise the answer comes from a list of what processes
    /// have open, which is kept until [`Self::forget`].
    pub fn have(&self, file: &File, is_on_local_disk: bool) -> bool {
        let ask = || without_children(|| is_lease_refused(file));
        is_on_local_disk.then(ask).flatten().unwrap_or_else(|| {
            let mut listed = self.listed.lock();
            let listed = listed.get_or_insert_with(|| without_children(list));
            Node::of(file).is_ok_and(|node| listed.contains(&(node.device, node.inode)))
        })
    }

    /// Whether the answer for a file on a local disk covers the programs of other accounts too.
    pub fn are_all_seen(file: &File) -> bool {
        without_children(|| is_lease_refused(file)).is_some()
    }

    /// Drops the list, so that later answers are fresh.
    pub fn forget(&self) {
        self.listed.lock().take();
    }
}

/// Takes a read lease and gives it back. `None` if the file cannot have one at all.
#[allow(unsafe_code, reason = "no safe binding has these calls")]
fn is_lease_refused(file: &File) -> Option<bool> {
    /// The `libc` crate lacks it for glibc.
    const F_SETSIG: libc::c_int = 10;

    let control = |command, argument: libc::c_int| {
        // SAFETY: these commands take an integer, and the descriptor is open while it is borrowed.
        match unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(file), command, argument) } {
            -1 => Err(std::io::Error::last_os_error().kind()),
            _ => Ok(()),
        }
    };
    // A program that opens the file meanwhile signals this one, and the usual signal would end it.
    control(F_SETSIG, libc::SIGURG).ok()?;
    match control(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => control(libc::F_SETLEASE, libc::F_UNLCK).ok().map(|()| false),
        Err(kind) => (kind == std::io::ErrorKind::WouldBlock).then_some(true),
    }
}

/// The files that the processes which this user may inspect have open for writing.
fn list() -> HashSet<(u64, u64)> {
    use std::{fs, os::unix::fs::MetadataExt};

    let entries = |directory| fs::read_dir(directory).into_iter().flatten().flatten();
    entries("/proc".into())
        .filter(|process| process.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit))
        .flat_map(|process| entries(process.path().join("fd")))
        // The link's own permissions say how the file was opened.
        .filter(|link| link.metadata().is_ok_and(|link| link.mode() & 0o200 != 0))
        .filter_map(|link| fs::metadata(link.path()).ok())
        .filter(fs::Metadata::is_file)
        .map(|file| (file.dev(), file.ino()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_found_with_or_without_leases() {
        let path = std::env::temp_dir().join(format!("cranny-writers-{}", std::process::id()));
        let writer = File::create(&path).unwrap();
        let (file, _reader) = (File::open(&path).unwrap(), File::open(&path).unwrap());
        std::fs::remove_file(&path).unwrap();
        let answers = || [true, false].map(|is_local| Writers::default().have(&file, is_local));
        assert_eq!(answers(), [true; 2]);
        drop(writer);
        assert_eq!(answers(), [false; 2]);
    }
}
