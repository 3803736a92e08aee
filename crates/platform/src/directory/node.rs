//! What the file system says about one file.

use std::{ffi::OsStr, fs::File, io, os::fd::AsFd};

use rustix::fs::{self, AtFlags, FileType, StatxAttributes, StatxFlags, StatxTimestamp};

/// A file, directory or link as it is now. Times are in nanoseconds from 1970.
#[derive(Clone, Copy)]
pub struct Node {
    /// What it is.
    pub kind: Kind,
    /// The file system that it is on.
    pub device: u64,
    /// Whether something is mounted here, which may be another part of the same file system.
    pub is_mount: bool,
    /// Its number there, which may be given out again once it is deleted.
    pub inode: u64,
    /// When it was made, or 0 if the disk does not say.
    pub born_ns: i64,
    /// Its length in bytes.
    pub size: u64,
    /// When it was last written, or what a program has set that to.
    pub modified_ns: i64,
    /// When anything about it last changed. No program can set this.
    pub changed_ns: i64,
    /// Whether it has more names than one.
    pub is_linked: bool,
    /// The account that owns it.
    pub owner: u32,
    /// The nine permission bits.
    pub mode: u16,
}

/// What a name stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A regular file.
    File,
    /// A directory.
    Directory,
    /// A symbolic link.
    Link,
    /// A pipe, a socket or a device.
    Other,
}

impl Node {
    /// Describes an open file.
    pub fn of(file: &File) -> io::Result<Self> {
        stat(file, OsStr::new(""))
    }
}

impl Kind {
    pub(super) fn of(kind: FileType) -> Self {
        match kind {
            FileType::RegularFile => Self::File,
            FileType::Directory => Self::Directory,
            FileType::Symlink => Self::Link,
            _ => Self::Other,
        }
    }
}

/// Describes `name` in `directory` without following a link. An empty name means the descriptor.
pub(super) fn stat(directory: impl AsFd, name: &OsStr) -> io::Result<Node> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH | AtFlags::NO_AUTOMOUNT;
    let found = fs::statx(directory, name, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?;
    let time = |time: StatxTimestamp| nanoseconds(time.tv_sec, time.tv_nsec.into());
    let has_birth = found.stx_mask & StatxFlags::BTIME.bits() != 0;
    Ok(Node {
        kind: Kind::of(FileType::from_raw_mode(found.stx_mode.into())),
        device: fs::makedev(found.stx_dev_major, found.stx_dev_minor),
        is_mount: found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT),
        inode: found.stx_ino,
        born_ns: if has_birth { time(found.stx_btime) } else { 0 },
        size: found.stx_size,
        modified_ns: time(found.stx_mtime),
        changed_ns: time(found.stx_ctime),
        is_linked: found.stx_nlink > 1,
        owner: found.stx_uid,
        mode: found.stx_mode & 0o777,
    })
}

fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}
