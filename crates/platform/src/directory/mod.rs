//! An open directory, whose names are reached without following links.
//!
//! A path can come to mean something else between two calls. An open directory cannot, and if its
//! drive goes away, calls fail: they never reach the bare mount point.

mod below;
mod mapping;
mod names;
mod node;
mod renaming;
mod writers;

use std::{
    borrow::Cow,
    ffi::{OsStr, OsString},
    fs::File,
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStringExt,
    },
    path::Path,
};

use rustix::{
    fs::{self, AtFlags, Dir, Mode, OFlags},
    io::Errno,
};

pub use self::{
    names::{as_text, stood_for},
    node::{Kind, Node},
    renaming::{Spot, exchange, give_name, rename_new},
    writers::Writers,
};
use crate::quirks::{Act, before, found_as};

/// An open directory.
pub struct Directory(OwnedFd);

/// One name in a directory.
pub struct Entry {
    /// The name as the disk spells it.
    pub name: OsString,
    /// Its inode, on a disk whose listings say.
    pub inode: u64,
    /// What it is, or [`Kind::Other`] on a disk whose listings do not say.
    pub kind: Kind,
}

impl AsFd for Directory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Directory {
    /// Opens a directory by its path, which may lead through links.
    pub fn open(path: &Path) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self(fs::open(path, flags, Mode::empty())?))
    }

    /// Opens a directory in this one. Anything else, a link included, is `NotADirectory`.
    pub fn enter(&self, name: &str) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match fs::openat(&self.0, &*self.spelled(&found_as(self, name)), flags, Mode::empty()) {
            Err(Errno::LOOP) => Err(Errno::NOTDIR.into()),
            opened => Ok(Self(opened?)),
        }
    }

    /// Describes the directory itself.
    pub fn node(&self) -> io::Result<Node> {
        node::stat(&self.0, OsStr::new(""))
    }

    /// Describes what has this name.
    pub fn stat(&self, name: &str) -> io::Result<Node> {
        node::stat(&self.0, &self.spelled(&found_as(self, name)))
    }

    /// Whether something has this very text for its name, rather than what the text stands for.
    pub fn has_exactly(&self, text: &str) -> bool {
        node::stat(&self.0, OsStr::new(text)).is_ok()
    }

    /// Everything in it, without `.` and `..`.
    pub fn entries(&self) -> io::Result<impl Iterator<Item = io::Result<Entry>> + use<>> {
        Ok(Dir::read_from(&self.0)?.filter_map(|entry| match entry {
            Ok(entry) if matches!(entry.file_name().to_bytes(), b"." | b"..") => None,
            Ok(entry) => Some(Ok(Entry {
                name: OsString::from_vec(entry.file_name().to_bytes().to_vec()),
                inode: entry.ino(),
                kind: Kind::of(entry.file_type()),
            })),
            Err(errno) => Some(Err(errno.into())),
        }))
    }

    /// Opens a file for reading. It does not wait, even if a pipe has taken the file's place.
    pub fn open_file(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(fs::openat(&self.0, &*self.spelled(name), flags, Mode::empty())?.into())
    }

    /// Opens a file that is there already for reading and writing.
    pub fn open_to_write(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(fs::openat(&self.0, name, flags, Mode::empty())?.into())
    }

    /// Opens a file for writes that pass the page cache by, and gives it its blocks: writes that must
    /// find their own take turns. It fails on disks that cannot do both.
    pub fn open_direct(&self, name: &str, size: u64) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::DIRECT | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = fs::openat(&self.0, name, flags, Mode::empty())?;
        fs::fallocate(&file, fs::FallocateFlags::empty(), 0, size)?;
        Ok(file.into())
    }

    /// Opens a file for adding to its end, creating it if need be.
    pub fn append_to(&self, name: &str) -> io::Result<File> {
        self.create_with(name, OFlags::WRONLY | OFlags::APPEND | OFlags::NOFOLLOW)
    }

    /// Creates a file that only this user can read. It fails if the name is taken.
    pub fn create_private_file(&self, name: &str) -> io::Result<File> {
        self.create_with(name, OFlags::RDWR | OFlags::EXCL)
    }

    /// Makes a directory that only this user can enter, unless this one has a default access list or
    /// the set-group-id bit. Then it lets in whom those name.
    pub fn make_directory(&self, name: &str) -> io::Result<()> {
        before(Act::Change, &self.0)?;
        let mode = crate::access::mode_for_directory_in(self)?;
        Ok(fs::mkdirat(&self.0, &*self.spelled(&found_as(self, name)), mode)?)
    }

    /// Makes a directory that only this user can enter.
    pub fn make_private_directory(&self, name: &str) -> io::Result<()> {
        Ok(fs::mkdirat(&self.0, name, Mode::RWXU)?)
    }

    /// Gives a name another spelling that the disk takes for the same.
    pub fn respell(&self, old: &str, new: &str) -> io::Result<()> {
        before(Act::Change, &self.0)?;
        Ok(fs::renameat(&self.0, &*self.spelled(old), &self.0, &*self.spelled(new))?)
    }

    /// Removes anything but a directory.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        before(Act::Change, &self.0)?;
        Ok(fs::unlinkat(&self.0, &*self.spelled(name), AtFlags::empty())?)
    }

    /// Removes a directory that is empty.
    pub fn remove_directory(&self, name: &str) -> io::Result<()> {
        before(Act::Change, &self.0)?;
        Ok(fs::unlinkat(&self.0, &*self.spelled(name), AtFlags::REMOVEDIR)?)
    }

    /// Makes its creations, renames and removals durable, where the disk can: some network disks
    /// cannot flush a directory.
    pub fn flush(&self) -> io::Result<()> {
        before(Act::Flush, &self.0)?;
        match fs::fsync(&self.0) {
            Err(Errno::INVAL) => Ok(()),
            flushed => Ok(flushed?),
        }
    }

    /// How many more bytes its disk can take, if the disk says.
    pub fn room(&self) -> Option<u64> {
        let disk = fs::fstatvfs(&self.0).ok().filter(|disk| disk.f_blocks > 0)?;
        let blocks =
            if rustix::process::geteuid().is_root() { disk.f_bfree } else { disk.f_bavail };
        Some(blocks.saturating_mul(disk.f_frsize))
    }

    /// Whether it is on a kind of file system that the kernel itself is known to keep, unlike a
    /// network disk or one that a program serves.
    pub fn is_on_local_disk(&self) -> bool {
        const BCACHEFS: u32 = 0xca45_1a4e;
        const KINDS: [u32; 7] = [
            libc::EXT4_SUPER_MAGIC as u32,
            libc::XFS_SUPER_MAGIC as u32,
            libc::BTRFS_SUPER_MAGIC as u32,
            libc::F2FS_SUPER_MAGIC as u32,
            libc::TMPFS_MAGIC as u32,
            libc::OVERLAYFS_SUPER_MAGIC as u32,
            BCACHEFS,
        ];
        !crate::quirks::is_served()
            && fs::fstatfs(&self.0).is_ok_and(|disk| KINDS.contains(&(disk.f_type as u32)))
    }

    /// Whether its files are only in memory. Nothing is written back there, so a write through a
    /// memory map may never be stamped.
    pub fn is_in_memory(&self) -> bool {
        const RAMFS: u32 = 0x8584_58f6;
        const KINDS: [u32; 3] = [libc::TMPFS_MAGIC as u32, libc::HUGETLBFS_MAGIC as u32, RAMFS];
        !crate::quirks::memory_is_a_disk()
            && fs::fstatfs(&self.0).is_ok_and(|disk| KINDS.contains(&(disk.f_type as u32)))
    }

    /// Whether it is on an overlay whose upper layer stamps no write through a memory map. The overlay
    /// does not say what that layer is, so it is tried. In doubt, it does not.
    pub fn is_on_unstamping_overlay(&self) -> bool {
        let is_overlay =
            |disk: fs::StatFs| disk.f_type as u32 == libc::OVERLAYFS_SUPER_MAGIC as u32;
        let stamps = || {
            let name = format!("mapped-{}-{:?}", std::process::id(), std::thread::current().id());
            let probe = self.create_with(&name, OFlags::RDWR | OFlags::NOFOLLOW)?;
            fs::unlinkat(&self.0, name, fs::AtFlags::empty())?;
            mapping::stamps_mapped_writes(&probe)
        };
        fs::fstatfs(&self.0).is_ok_and(is_overlay) && !stamps().unwrap_or(false)
    }

    /// Makes everything written to its file system durable, if [`Self::is_on_local_disk`].
    /// Elsewhere it may succeed and do nothing.
    pub fn flush_disk(&self) -> io::Result<()> {
        before(Act::FlushDisk, &self.0)?;
        Ok(fs::syncfs(&self.0)?)
    }

    /// The name on the disk for which text [stands](as_text). A file that has the very text for its
    /// name comes first: a program that knew no stand-ins may have put it there.
    fn spelled<'a>(&self, text: &'a str) -> Cow<'a, OsStr> {
        let raw = names::stood_for(text).filter(|_| !self.has_exactly(text));
        raw.map_or(OsStr::new(text).into(), Cow::Owned)
    }

    fn create_with(&self, name: impl AsRef<OsStr>, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::CREATE | OFlags::CLOEXEC;
        Ok(fs::openat(&self.0, name.as_ref(), flags, Mode::RUSR | Mode::WUSR)?.into())
    }
}
