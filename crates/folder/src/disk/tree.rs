//! Finding a path in the folder.

use std::{
    collections::BTreeSet,
    fs::File,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
};

use cranny_format::DocPath;
use rustix::{
    fs::{self, AtFlags, Dir, FileType, Mode, OFlags},
    io::Errno,
};

use super::{
    Local, Stamp, Trouble, marker,
    platform::{self, Node, stat},
    quirks::found_as,
    spelling::Spelling,
};
use crate::{Error, SkipReason, examine::ancestors};

/// The directory, inside the client's, for files on their way in or out.
const STAGING_DIRECTORY: &str = "staging";

/// An open folder. If its drive goes away, calls fail: they never reach the bare mount point.
pub struct Tree {
    root: OwnedFd,
    device: u64,
    pub(super) staging: OwnedFd,
    /// Starts the names of staged files, which tells them from those that a crash left.
    pub(super) run: u128,
    pub(super) spelling: Spelling,
}

/// A directory's device, inode and time of birth.
pub type Identity = (u64, u64, i64);

/// The directory that holds a path.
pub(super) enum Parent<'a> {
    Root(BorrowedFd<'a>),
    Below(OwnedFd),
}

impl AsFd for Parent<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Root(root) => *root,
            Self::Below(directory) => directory.as_fd(),
        }
    }
}

impl Tree {
    /// Opens a folder if its marker names `owner` (`None`: anyone).
    pub fn open(root: &Path, owner: Option<&str>, run: u128) -> crate::Result<Self> {
        let (top, client) = marker::open(root, owner)?;
        let open = || -> rustix::io::Result<Self> {
            let staging = open_directory(&client, STAGING_DIRECTORY).or_else(|_| {
                let _ = fs::mkdirat(&client, STAGING_DIRECTORY, Mode::RWXU);
                open_directory(&client, STAGING_DIRECTORY)
            })?;
            let spelling = Spelling::probe(client.as_fd())?;
            Ok(Self { device: stat(&top, "")?.device, root: top, staging, run, spelling })
        };
        open().map_err(|errno| Error::Paused(format!("the folder cannot be used: {errno}")))
    }

    /// Which directory this is.
    pub fn identity(&self) -> Option<Identity> {
        let stamp = stat(&self.root, "").ok()?.stamp;
        Some((self.device, stamp.inode, stamp.born_ns))
    }

    /// What is at a path now.
    pub fn look(&self, path: &DocPath) -> Local {
        let look = || -> Result<Local, Trouble> {
            let parent = self.parent(path)?;
            let node = self.find(parent.as_fd(), path.file_name())?;
            if node.kind != FileType::Directory {
                return Ok(describe(&node));
            }
            let directory = self.enter(parent.as_fd(), path.file_name())?;
            let mut entries = Dir::new(directory)?;
            let other = entries.find(|entry| entry.as_ref().map_or(true, |entry| !is_dot(entry)));
            Ok(Local::Folder { empty: other.transpose()?.is_none() })
        };
        match look() {
            Ok(local) => local,
            Err(Trouble::Changed) => Local::Absent,
            Err(Trouble::Skip(reason)) => Local::Blocked(reason),
        }
    }

    /// Opens a file for reading if it is still as stamped.
    pub fn open_file(&self, path: &DocPath, stamp: &Stamp) -> Result<File, Trouble> {
        // Without `NONBLOCK`, a pipe put in the file's place would hang the call.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = fs::openat(self.parent(path)?, path.file_name(), flags, Mode::empty())?;
        expect(&file, "", stamp)?;
        Ok(file.into())
    }

    /// Makes a directory and those above it.
    pub fn make_folder(&self, path: &DocPath) -> Result<(), Trouble> {
        self.descend(Some(path), true).map(drop)
    }

    /// Removes a directory if it is empty, and says whether it is gone.
    pub fn remove_folder(&self, path: &DocPath) -> bool {
        let remove = || -> Result<(), Trouble> {
            let parent = self.parent(path)?;
            self.find(parent.as_fd(), path.file_name())?;
            self.spelling.forget();
            Ok(fs::unlinkat(parent, path.file_name(), AtFlags::REMOVEDIR)?)
        };
        matches!(remove(), Ok(()) | Err(Trouble::Changed))
    }

    /// Whether [`Self::flush_disk`] works.
    pub const CAN_FLUSH_DISK: bool = platform::CAN_FLUSH_DISK;

    /// Makes everything written to the folder's disk durable.
    pub fn flush_disk(&self) -> Result<(), Trouble> {
        Ok(platform::flush_disk(self.root.as_fd())?)
    }

    /// Makes the names of these paths durable, with those of any new folders above them.
    pub fn flush_parents<'a>(
        &self,
        paths: impl Iterator<Item = &'a DocPath>,
    ) -> Result<(), Trouble> {
        let above = |path| ancestors(path).map(Some).chain([None]);
        for folder in paths.flat_map(above).collect::<BTreeSet<_>>() {
            match self.descend(folder.as_ref(), false).map(fs::fsync) {
                // Some network disks cannot flush a directory, and one that is gone has no names.
                Ok(Ok(()) | Err(Errno::INVAL)) | Err(_) => {}
                Ok(Err(errno)) => return Err(errno.into()),
            }
        }
        Ok(())
    }

    pub(super) fn parent(&self, path: &DocPath) -> Result<Parent<'_>, Trouble> {
        self.descend(path.parent().as_ref(), false)
    }

    /// Opens a directory part by part. One that is not there is made, or else is `Changed`.
    pub(super) fn descend(
        &self,
        path: Option<&DocPath>,
        make: bool,
    ) -> Result<Parent<'_>, Trouble> {
        let mut directory = Parent::Root(self.root.as_fd());
        for name in path.into_iter().flat_map(|path| path.as_str().split('/')) {
            directory = Parent::Below(match self.enter(directory.as_fd(), name) {
                Err(Trouble::Changed) if make => self.make(directory.as_fd(), name)?,
                entered => entered?,
            });
        }
        Ok(directory)
    }

    /// Describes a name, which is `Changed` if it is not there in that spelling.
    pub(super) fn find(&self, directory: BorrowedFd<'_>, name: &str) -> Result<Node, Trouble> {
        let node = stat(directory, name)?;
        if self.spelling.is_exact(directory, name)? { Ok(node) } else { Err(Trouble::Changed) }
    }

    fn make(&self, directory: BorrowedFd<'_>, name: &str) -> Result<OwnedFd, Trouble> {
        match fs::mkdirat(directory, found_as(directory, name), Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(Errno::EXIST) => {}
            Err(errno) => return Err(errno.into()),
        }
        self.enter(directory, name).map_err(|trouble| match trouble {
            Trouble::Changed if self.find(directory, name).is_ok() => SkipReason::InTheWay.into(),
            Trouble::Changed if stat(directory, name).is_ok() => SkipReason::NameClash.into(),
            other => other,
        })
    }

    fn enter(&self, directory: BorrowedFd<'_>, name: &str) -> Result<OwnedFd, Trouble> {
        let entered = match open_directory(directory, name) {
            Err(Errno::NOTDIR | Errno::LOOP) => {
                let is_link = stat(directory, name)?.kind == FileType::Symlink;
                return Err(if is_link { SkipReason::BehindLink.into() } else { Trouble::Changed });
            }
            entered => entered?,
        };
        if !self.spelling.is_exact(directory, name)? {
            return Err(Trouble::Changed);
        }
        if stat(&entered, "")?.device != self.device {
            return Err(SkipReason::OtherDisk.into());
        }
        Ok(entered)
    }
}

/// Opens a directory that is not a link.
pub(super) fn open_directory(parent: impl AsFd, name: &str) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    fs::openat(&parent, found_as(parent.as_fd(), name), flags, Mode::empty())
}

/// Checks that a name, or with an empty name the descriptor, is a file with this stamp.
pub(super) fn expect(at: impl AsFd, name: &str, stamp: &Stamp) -> Result<(), Trouble> {
    if describe(&stat(at, name)?) == Local::File(*stamp) { Ok(()) } else { Err(Trouble::Changed) }
}

/// Describes anything but a directory.
pub(super) fn describe(node: &Node) -> Local {
    match node.kind {
        FileType::RegularFile => Local::File(node.stamp),
        FileType::Symlink => Local::Blocked(SkipReason::Link),
        _ => Local::Blocked(SkipReason::Special),
    }
}

/// Whether an entry is `.` or `..`.
pub(super) fn is_dot(entry: &fs::DirEntry) -> bool {
    matches!(entry.file_name().to_bytes(), b"." | b"..")
}
