//! Putting files in place and taking them away, without ever destroying a user's write.
//!
//! A file is never overwritten or unlinked where it stands. It is moved to the staging directory in
//! one step, and only then checked. If it was written to meanwhile, it goes back.

use std::{
    fs::{File, Permissions},
    io,
    os::{
        fd::AsFd,
        unix::fs::{FileExt, PermissionsExt},
    },
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use cranny_engine::{Sink, Source};
use cranny_format::{DocPath, document::Attributes};
use parking_lot::Mutex;
use rustix::{
    fs::{self, AtFlags, Dir, FileType, Mode, OFlags},
    io::Errno,
};

use super::{
    Cause, FileSource, Stamp, Tree, Trouble,
    platform::{self, Node, rename_new, stat},
    quirks::check_room,
    tree::{expect, is_dot, open_directory},
};
use crate::{SkipReason, job::Meter};

/// How many names are tried for a file that is set aside.
const ASIDE_NAMES_MAX: u32 = 1000;

/// Creating a file locks its directory, so a large download is spread over this many: the bays.
const BAYS: u64 = 16;

/// A write of this size goes on to the disk at once, while the next ones are being fetched.
const EARLY_FLUSH_BYTES_MIN: usize = 256 << 10;

/// A user's file that now lies in the staging directory.
pub struct Displaced {
    name: String,
    path: DocPath,
    stamp: Stamp,
}

/// A download on its way to a path. Dropping it removes what was written.
pub struct Staged {
    tree: Arc<Tree>,
    /// The name in the staging directory, until the file is placed.
    name: Mutex<Option<String>>,
    file: Mutex<Option<Arc<File>>>,
    /// A file takes one writer at a time, and the kernel makes the others spin.
    writing: Mutex<()>,
    /// Whether it may lie in a bay. One that will trade places with a user's file may not.
    is_new: bool,
    attributes: Attributes,
    /// Whether to make it durable by itself, rather than with the whole disk.
    flush: bool,
    old: Option<FileSource>,
    stamp: OnceLock<Stamp>,
    meter: Meter,
    cause: Cause,
}

impl Staged {
    /// Prepares a download that will replace the file stamped `replaces`, if any.
    pub fn new(tree: Arc<Tree>, attributes: Attributes, replaces: Option<&Stamp>) -> Self {
        Self {
            name: Mutex::new(Some(tree.staging_name(replaces))),
            tree,
            file: Mutex::default(),
            writing: Mutex::default(),
            is_new: replaces.is_none(),
            attributes,
            flush: false,
            old: None,
            stamp: OnceLock::new(),
            meter: Meter::default(),
            cause: Cause::default(),
        }
    }

    /// Sets whether it flushes itself, a local file to take unchanged chunks from, and its meter.
    pub fn with(mut self, flush: bool, old: Option<FileSource>, meter: Meter) -> Self {
        (self.flush, self.old, self.meter) = (flush, old, meter);
        self
    }

    /// Takes over a file that was moved out of the folder, giving it new attributes.
    pub fn reuse(tree: Arc<Tree>, moved: Displaced, attributes: Attributes) -> Self {
        if moved.stamp.attributes() != attributes {
            // If this fails, the bytes are still right.
            let _ = tree.open_staged(&moved.name).map(|file| set_attributes(&file, attributes));
        }
        let stamp = stat(&tree.staging, &moved.name).map_or(moved.stamp, |node| node.stamp);
        let staged = Self::new(tree, attributes, None);
        *staged.name.lock() = Some(moved.name);
        staged.stamp.get_or_init(|| stamp);
        staged
    }

    /// The finished file's stamp.
    pub fn stamp(&self) -> Option<Stamp> {
        self.stamp.get().copied()
    }

    /// Why a write failed, if one did.
    pub fn trouble(&self) -> Option<Trouble> {
        self.cause.0.get().cloned()
    }

    /// Moves the finished file to a path that is empty, or holds the file stamped `replaces`.
    /// Returns its stamp there, and the file that it pushed out.
    pub fn place(
        &self,
        path: &DocPath,
        replaces: Option<&Stamp>,
    ) -> Result<(Stamp, Option<Displaced>), Trouble> {
        let tree = &self.tree;
        let mut slot = self.name.lock();
        let name = slot.clone().ok_or(Trouble::Changed)?;
        let parent = tree.descend(path.parent().as_ref(), true)?;
        let (ours, theirs) = ((tree.staging.as_fd(), &*name), (parent.as_fd(), path.file_name()));
        if let Some(old) = replaces {
            expect(theirs.0, theirs.1, old)?;
            platform::exchange(ours, theirs)?;
            *slot = None;
            if !tree.is_unwritten(&name, old) {
                platform::exchange(ours, theirs)?;
                // The user may by now have replaced ours as well, so it too is checked.
                let stamp = self.stamp().unwrap_or_default();
                tree.discard(&Displaced { name, path: path.clone(), stamp });
                return Err(Trouble::Changed);
            }
        } else {
            let put = if self.flush { rename_new } else { platform::link_new };
            match put(ours, theirs) {
                Err(Errno::EXIST) => match tree.find(theirs.0, theirs.1) {
                    Ok(node) if node.kind != FileType::Directory => return Err(Trouble::Changed),
                    Ok(_) if tree.remove_folder(path) => rename_new(ours, theirs)?,
                    Ok(_) => return Err(SkipReason::InTheWay.into()),
                    Err(_) => return Err(SkipReason::NameClash.into()),
                },
                renamed => renamed?,
            }
            *slot = None;
        }
        let stamp = stat(theirs.0, theirs.1).map(|node| node.stamp).unwrap_or_default();
        Ok((stamp, replaces.map(|old| Displaced { name, path: path.clone(), stamp: *old })))
    }

    fn open(&self) -> Result<Arc<File>, Trouble> {
        let mut file = self.file.lock();
        if let Some(file) = &*file {
            return Ok(file.clone());
        }
        let mut slot = self.name.lock();
        let name = slot.as_mut().ok_or(Trouble::Changed)?;
        let opened = if self.stamp.get().is_some() {
            self.tree.open_staged(name)?
        } else {
            self.tree.create_staged(name, self.is_new && !self.flush)?
        };
        Ok(file.insert(opened.into()).clone())
    }

    fn close(&self) {
        self.file.lock().take();
        self.old.as_ref().map(FileSource::close);
    }
}

impl Sink for Staged {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.meter.add(bytes.len());
        let write = |file: Arc<File>| {
            check_room()?;
            let turn = self.writing.lock();
            file.write_all_at(bytes, offset)?;
            drop(turn);
            if bytes.len() >= EARLY_FLUSH_BYTES_MIN {
                platform::start_flush(file.as_fd(), offset, bytes.len());
            }
            io::Result::Ok(())
        };
        let written = self.open().and_then(|file| Ok(write(file)?));
        self.cause.note(written).inspect_err(|_| self.close())
    }

    fn read_old_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.old.as_ref().ok_or(io::ErrorKind::Unsupported)?.read_at(offset, buffer)
    }

    fn finish(&self) -> io::Result<()> {
        let finished = self.open().and_then(|file| {
            set_attributes(&file, self.attributes);
            if self.flush {
                file.sync_all()?;
            }
            let stamp = stat(&*file, "")?.stamp;
            self.stamp.get_or_init(|| stamp);
            Ok(())
        });
        self.close();
        self.cause.note(finished)
    }
}

/// A finished download can be saved again as a new version.
impl Source for Staged {
    fn size(&self) -> u64 {
        self.stamp().map_or(0, |stamp| stamp.size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cause.note(self.open())?.read_exact_at(buffer, offset)
    }

    fn finish(&self) -> io::Result<()> {
        self.close();
        Ok(())
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if let Some(name) = self.name.get_mut() {
            let _ = fs::unlinkat(&self.tree.staging, &*name, AtFlags::empty());
        }
    }
}

impl Tree {
    /// Moves a file out of the folder if it is still as stamped.
    pub fn displace(&self, path: &DocPath, stamp: &Stamp) -> Result<Displaced, Trouble> {
        let (parent, name) = (self.parent(path)?, self.staging_name(Some(stamp)));
        let (ours, theirs) = ((self.staging.as_fd(), &*name), (parent.as_fd(), path.file_name()));
        expect(theirs.0, theirs.1, stamp)?;
        self.spelling.forget();
        rename_new(theirs, ours)?;
        if self.is_unwritten(&name, stamp) {
            return Ok(Displaced { name, path: path.clone(), stamp: *stamp });
        }
        if rename_new(ours, theirs).is_err() {
            self.set_aside_from(ours, path)?;
        }
        Err(Trouble::Changed)
    }

    /// Deletes a displaced file, unless it was written to since. Then it returns to the folder,
    /// beside its old path.
    pub fn discard(&self, file: &Displaced) {
        if self.is_unwritten(&file.name, &file.stamp) {
            let _ = fs::unlinkat(&self.staging, &file.name, AtFlags::empty());
        } else {
            // If this fails, the next run finds the file among the leftovers.
            let _ = self.set_aside_from((self.staging.as_fd(), &file.name), &file.path);
        }
    }

    /// Clears out what earlier runs left in the staging directory.
    pub fn discard_leftovers(&self) -> Result<(), Trouble> {
        let rescued = DocPath::new("rescued").expect("a valid path");
        for entry in Dir::read_from(&self.staging)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy();
            if is_dot(&entry) || name.contains(&format!("{:x}.", self.run)) {
                continue;
            }
            let Node { kind, stamp, .. } = stat(&self.staging, &name)?;
            if kind == FileType::Directory {
                self.discard_bay(&name)?;
                continue;
            }
            let was_displaced = name.contains(&format!("-{:x}-", stamp.inode));
            if was_displaced && !name.ends_with(&describe_displaced(&stamp)) {
                self.set_aside_from((self.staging.as_fd(), &name), &rescued)?;
            } else {
                fs::unlinkat(&self.staging, &*name, AtFlags::empty())?;
            }
        }
        Ok(())
    }

    /// Renames a file to a free name beside it.
    pub fn set_aside(&self, path: &DocPath) -> Result<(), Trouble> {
        self.set_aside_from((self.parent(path)?.as_fd(), path.file_name()), path)
    }

    /// Gives a file new attributes, and returns its new stamp.
    pub fn retouch(&self, path: &DocPath, old: &Stamp, new: Attributes) -> Result<Stamp, Trouble> {
        let file = self.open_file(path, old)?;
        set_attributes(&file, new);
        Ok(stat(&file, "")?.stamp)
    }

    fn set_aside_from(&self, from: platform::Spot<'_>, beside: &DocPath) -> Result<(), Trouble> {
        let parent = self.descend(beside.parent().as_ref(), true).or(self.descend(None, false))?;
        for number in 1..ASIDE_NAMES_MAX {
            match rename_new(from, (parent.as_fd(), &aside_name(beside.file_name(), number))) {
                Err(Errno::EXIST) => {}
                renamed => return Ok(renamed?),
            }
        }
        Err(SkipReason::InTheWay.into())
    }

    fn is_unwritten(&self, name: &str, since: &Stamp) -> bool {
        stat(&self.staging, name).is_ok_and(|node| node.stamp.is_unwritten_since(since))
    }

    /// Creates a staged file. With `in_bay` it goes in this thread's bay, and `name` says so.
    fn create_staged(&self, name: &mut String, in_bay: bool) -> Result<File, Trouble> {
        static THREADS: AtomicU64 = AtomicU64::new(0);
        thread_local!(static BAY: u64 = THREADS.fetch_add(1, Ordering::Relaxed) % BAYS);

        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let create = |name: &str| fs::openat(&self.staging, name, flags, Mode::RUSR | Mode::WUSR);
        if !in_bay {
            return Ok(create(name)?.into());
        }
        let bay = format!("{:x}.bay{}", self.run, BAY.with(|bay| *bay));
        let path = format!("{bay}/{name}");
        let file = create(&path).or_else(|_| {
            let _ = fs::mkdirat(&self.staging, &bay, Mode::RWXU);
            create(&path)
        })?;
        *name = path;
        Ok(file.into())
    }

    /// A bay never holds a user's file.
    fn discard_bay(&self, name: &str) -> Result<(), Trouble> {
        let bay = open_directory(&self.staging, name)?;
        for entry in Dir::read_from(&bay)? {
            let entry = entry?;
            if !is_dot(&entry) {
                fs::unlinkat(&bay, entry.file_name(), AtFlags::empty())?;
            }
        }
        Ok(fs::unlinkat(&self.staging, name, AtFlags::REMOVEDIR)?)
    }

    fn open_staged(&self, name: &str) -> Result<File, Trouble> {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(fs::openat(&self.staging, name, flags, Mode::empty())?.into())
    }
    /// A fresh name. It describes the user's file that may come to lie there, so that a later run
    /// can tell whether that was written to.
    fn staging_name(&self, displaces: Option<&Stamp>) -> String {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let count = COUNT.fetch_add(1, Ordering::Relaxed);
        format!("{:x}.{count:x}{}", self.run, displaces.map(describe_displaced).unwrap_or_default())
    }
}

fn describe_displaced(stamp: &Stamp) -> String {
    format!("-{:x}-{:x}.{:x}", stamp.inode, stamp.size, stamp.modified_ns)
}

/// `plan.txt` becomes `plan.local-1.txt`, shortened to fit any disk.
fn aside_name(name: &str, number: u32) -> String {
    let dot = name.rfind('.').filter(|dot| *dot > 0 && name.len() - dot <= 16);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    format!("{}.local-{number}{extension}", &stem[..stem.floor_char_boundary(220)])
}

/// Sets what the disk can keep. FAT and many network disks refuse permissions, which is no reason
/// to go without the file.
fn set_attributes(file: &File, attributes: Attributes) {
    // A file that its owner cannot read could not sync any further.
    let mode = u32::from(attributes.mode) & 0o777 | 0o400;
    let _ = file.set_permissions(Permissions::from_mode(mode));
    let distance = Duration::from_nanos(attributes.modified_ns.unsigned_abs());
    let _ = file.set_modified(match attributes.modified_ns {
        0.. => SystemTime::UNIX_EPOCH + distance,
        _ => SystemTime::UNIX_EPOCH - distance,
    });
}
