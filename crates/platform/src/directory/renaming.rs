<<<<<<< Updated upstream
//! The system calls that differ between platforms.

use std::os::fd::{AsFd, BorrowedFd};

use rustix::{
    fs::{self, AtFlags, FileType, RenameFlags},
    io::{Errno, Result},
};

use super::{Stamp, quirks::found_as};

/// What `stat` says.
pub struct Node {
    pub kind: FileType,
    pub device: u64,
    pub stamp: Stamp,
}

/// Describes `name` in `directory` without following a link. An empty name means the descriptor.
#[cfg(target_os = "linux")]
pub fn stat(directory: impl AsFd, name: &str) -> Result<Node> {
    use fs::{StatxFlags, StatxTimestamp};

    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH | AtFlags::NO_AUTOMOUNT;
    let name = found_as(directory.as_fd(), name);
    let found = fs::statx(directory, name, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?;
    let time = |time: StatxTimestamp| nanoseconds(time.tv_sec, time.tv_nsec.into());
    let has_birth = found.stx_mask & StatxFlags::BTIME.bits() != 0;
    Ok(Node {
        kind: FileType::from_raw_mode(found.stx_mode.into()),
        device: fs::makedev(found.stx_dev_major, found.stx_dev_minor),
        stamp: Stamp {
            inode: found.stx_ino,
            born_ns: if has_birth { time(found.stx_btime) } else { 0 },
            size: found.stx_size,
            modified_ns: time(found.stx_mtime),
            changed_ns: time(found.stx_ctime),
            mode: found.stx_mode & 0o777,
        },
    })
}

/// Describes `name` in `directory` without following a link. An empty name means the descriptor.
#[cfg(not(target_os = "linux"))]
pub fn stat(directory: impl AsFd, name: &str) -> Result<Node> {
    let found = match name {
        "" => fs::fstat(directory)?,
        _ => fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW)?,
    };
    Ok(Node {
        kind: FileType::from_raw_mode(found.st_mode),
        device: found.st_dev as u64,
        stamp: Stamp {
            inode: found.st_ino as u64,
            born_ns: 0,
            size: found.st_size as u64,
            modified_ns: nanoseconds(found.st_mtime as i64, found.st_mtime_nsec as i64),
            changed_ns: nanoseconds(found.st_ctime as i64, found.st_ctime_nsec as i64),
            mode: found.st_mode as u16 & 0o777,
        },
    })
}

/// Whether [`flush_disk`] works here.
pub const CAN_FLUSH_DISK: bool = cfg!(target_os = "linux");

/// Makes everything written to one file system durable.
pub fn flush_disk(_on: BorrowedFd<'_>) -> Result<()> {
    #[cfg(target_os = "linux")]
    return fs::syncfs(_on);
    #[cfg(not(target_os = "linux"))]
    Err(Errno::NOSYS)
}

/// Starts writing part of a file to disk without waiting, so that a later flush has little to do.
#[allow(unsafe_code, reason = "no safe binding has this call")]
pub fn start_flush(_file: BorrowedFd<'_>, _offset: u64, _length: usize) {
    // SAFETY: the call takes no pointer, and the descriptor is open while it is borrowed.
    #[cfg(target_os = "linux")]
    unsafe {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&_file);
        libc::sync_file_range(descriptor, _offset as _, _length as _, libc::SYNC_FILE_RANGE_WRITE);
    }
}

/// A name in an open directory.
pub type Spot<'a> = (BorrowedFd<'a>, &'a str);

/// Renames a file, failing with `EXIST` if the new name is taken.
pub fn rename_new(from: Spot<'_>, to: Spot<'_>) -> Result<()> {
    match fs::renameat_with(from.0, from.1, to.0, found_as(to.0, to.1), RenameFlags::NOREPLACE) {
        Err(errno) if is_unsupported(errno) => match stat(to.0, to.1) {
            Ok(_) => Err(Errno::EXIST),
            Err(_) => fs::renameat(from.0, from.1, to.0, to.1),
        },
        result => result,
=======
//! Moving files between open directories without overwriting any.

use std::io;

use rustix::{
    fs::{self, AtFlags, RenameFlags},
    io::Errno,
};

use super::Directory;
use crate::quirks::found_as;

/// A name in an open directory.
pub type Spot<'a> = (&'a Directory, &'a str);

/// Renames a file, failing with `AlreadyExists` if the new name is taken.
pub fn rename_new(from: Spot<'_>, to: Spot<'_>) -> io::Result<()> {
    match rename_with(from, (to.0, &found_as(to.0, to.1)), RenameFlags::NOREPLACE) {
        Err(errno) if is_unsupported(errno) => match to.0.stat(to.1) {
            Ok(_) => Err(Errno::EXIST.into()),
            Err(_) => rename(from, to),
        },
        renamed => Ok(renamed?),
>>>>>>> Stashed changes
    }
}

/// Like [`rename_new`], for one of many files that nothing else can see.
///
/// Linux makes renames between directories take turns across the whole disk. Links run side by side.
<<<<<<< Updated upstream
pub fn link_new(from: Spot<'_>, to: Spot<'_>) -> Result<()> {
    match fs::linkat(from.0, from.1, to.0, found_as(to.0, to.1), AtFlags::empty()) {
        Ok(()) => fs::unlinkat(from.0, from.1, AtFlags::empty()),
=======
pub fn link_new(from: Spot<'_>, to: Spot<'_>) -> io::Result<()> {
    match link(from, (to.0, &found_as(to.0, to.1))) {
        Ok(()) => from.0.remove_file(from.1),
>>>>>>> Stashed changes
        Err(_) => rename_new(from, to),
    }
}

/// Swaps two files: at once where the disk can, or else by way of a third name beside `ours`.
<<<<<<< Updated upstream
pub fn exchange(ours: Spot<'_>, theirs: Spot<'_>) -> Result<()> {
    match fs::renameat_with(ours.0, ours.1, theirs.0, theirs.1, RenameFlags::EXCHANGE) {
        Err(errno) if is_unsupported(errno) => {
            let spare = format!("spare{}", ours.1);
            // A second link keeps the path filled throughout. Not every disk has links.
            fs::linkat(theirs.0, theirs.1, ours.0, &spare, AtFlags::empty())
                .or_else(|_| fs::renameat(theirs.0, theirs.1, ours.0, &spare))?;
            if let Err(errno) = fs::renameat(ours.0, ours.1, theirs.0, theirs.1) {
                let _ = rename_new((ours.0, &spare), theirs);
                return Err(errno);
            }
            fs::renameat(ours.0, &spare, ours.0, ours.1)
        }
        result => result,
    }
}

fn is_unsupported(errno: Errno) -> bool {
    matches!(errno, Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)
}

fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}
=======
pub fn exchange(ours: Spot<'_>, theirs: Spot<'_>) -> io::Result<()> {
    match rename_with(ours, theirs, RenameFlags::EXCHANGE) {
        Err(errno) if is_unsupported(errno) => {
            let name = format!("spare{}", ours.1);
            let spare = (ours.0, name.as_str());
            // A second link keeps the path filled throughout. Not every disk has links.
            link(theirs, spare).or_else(|_| rename(theirs, spare))?;
            rename(ours, theirs).inspect_err(|_| drop(rename_new(spare, theirs)))?;
            rename(spare, ours)
        }
        exchanged => Ok(exchanged?),
    }
}

fn rename((from, old): Spot<'_>, (to, new): Spot<'_>) -> io::Result<()> {
    Ok(fs::renameat(&from.0, old, &to.0, new)?)
}

fn rename_with((from, old): Spot<'_>, (to, new): Spot<'_>, how: RenameFlags) -> Result<(), Errno> {
    fs::renameat_with(&from.0, old, &to.0, new, how)
}

fn link((from, old): Spot<'_>, (to, new): Spot<'_>) -> io::Result<()> {
    Ok(fs::linkat(&from.0, old, &to.0, new, AtFlags::empty())?)
}

fn is_unsupported(errno: Errno) -> bool {
    matches!(errno, Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)
}
>>>>>>> Stashed changes
