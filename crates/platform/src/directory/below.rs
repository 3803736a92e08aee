//! Reaching a path of many parts in one call.
//!
//! The kernel refuses each link and each mount on the way. Nothing stays open between two calls, so a
//! folder that is moved away or swapped for a link is never reached under its old path.

use std::{fs::File, io, os::fd::OwnedFd};

use rustix::fs::{self, Mode, OFlags, ResolveFlags};

use super::{Directory, Node, node};

/// Each path is spelled as the disk has it. An error may also mean that the kernel is older than 5.6, or
/// the path too long for it.
impl Directory {
    /// [`Self::enter`] for a path.
    pub fn enter_below(&self, path: &str) -> io::Result<Self> {
        self.resolve(path, OFlags::RDONLY | OFlags::DIRECTORY).map(Self)
    }

    /// [`Self::open_file`] for a path.
    pub fn open_file_below(&self, path: &str) -> io::Result<File> {
        self.resolve(path, OFlags::RDONLY | OFlags::NONBLOCK).map(File::from)
    }

    /// [`Self::stat`] for a path.
    pub fn stat_below(&self, path: &str) -> io::Result<Node> {
        node::stat(self.resolve(path, OFlags::PATH)?, "".as_ref())
    }

    /// Whether only a mount leads from here to another device. A subvolume does so without one.
    pub fn has_no_subvolumes(&self) -> bool {
        const KINDS: [u32; 5] = [
            libc::EXT4_SUPER_MAGIC as u32,
            libc::XFS_SUPER_MAGIC as u32,
            libc::F2FS_SUPER_MAGIC as u32,
            libc::TMPFS_MAGIC as u32,
            libc::OVERLAYFS_SUPER_MAGIC as u32,
        ];
        fs::fstatfs(&self.0).is_ok_and(|disk| KINDS.contains(&(disk.f_type as u32)))
    }

    fn resolve(&self, path: &str, flags: OFlags) -> io::Result<OwnedFd> {
        let within = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(fs::openat2(&self.0, path, flags, Mode::empty(), within)?)
    }
}
