//! Putting files in place and taking them away, without ever destroying a user's write.
//!
//! A file is never overwritten or unlinked where it stands. It is moved to the staging directory in
//! one step, and only then checked and read. If it was written to meanwhile, or a program has it open
//! and still could, it goes back.

use std::{
    fs::File,
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind},
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, SystemTime},
};

use cranny_format::{DocPath, document::Attributes, keys::ContentKey};
use cranny_platform::{
    directory::{Kind, Node, Spot, give_name, rename_new},
    files,
};

use super::{Known, Stamp, Tree, Trouble, partial, tree::expect};
use crate::{SkipReason, WaitReason, policy::aside_name};

/// How many names are tried for a file that is set aside.
const ASIDE_NAMES_MAX: u32 = 1_000_000;

/// Creating a file locks its directory, so a large download is spread over this many: the bays.
const BAYS: u64 = 16;

/// A user's file that now lies in the staging directory.
pub struct Displaced {
    pub(super) name: String,
    pub(super) path: DocPath,
    pub(super) stamp: Stamp,
}

impl Tree {
    /// Moves a file out of the folder if it is still as it was known.
    pub fn displace(
        &self,
        path: &DocPath,
        known: &Known,
        key: &ContentKey,
    ) -> Result<Displaced, Trouble> {
        let (parent, name, stamp) =
            (self.parent(path)?, self.staging_name(Some(known)), &known.stamp);
        let (ours, theirs) = ((&self.staging, &*name), (&*parent, path.file_name()));
        expect(parent.stat(theirs.1), stamp)?;
        self.spelling.forget();
        rename_new(theirs, ours)?;
        let Err(trouble) =
            self.check_unused(&name, stamp).and_then(|()| self.check_bytes(&name, key))
        else {
            return Ok(Displaced { name, path: path.clone(), stamp: *stamp });
        };
        if give_name(ours, theirs).is_err() {
            self.set_aside_from(ours, path)?;
        }
        Err(trouble)
    }

    /// Deletes a displaced file, unless it was written to since or still could be. Then it returns
    /// to the folder, beside its old path.
    pub fn discard(&self, file: &Displaced) {
        if self.check_unused(&file.name, &file.stamp).is_ok() {
            let _ = self.let_go(&file.name);
        } else {
            // If this fails, the next run finds the file among the leftovers.
            let _ = self.set_aside_from((&self.staging, &file.name), &file.path);
        }
    }

    /// Returns a displaced file to its path.
    pub fn put_back(&self, file: &Displaced) -> Result<(), Trouble> {
        let parent = self.descend(file.path.parent().as_ref(), true)?;
        self.spelling.forget();
        Ok(give_name((&self.staging, &file.name), (&parent, file.path.file_name()))?)
    }

    /// Returns a staged file to a path, or beside it, unless it `is_expected` where it lies.
    pub fn rescue(
        &self,
        name: &str,
        path: &DocPath,
        is_expected: impl Fn(&Stamp) -> bool,
    ) -> Result<(), Trouble> {
        match self.staging.stat(name).map(Stamp::from) {
            Ok(stamp) if !is_expected(&stamp) => self
                .put_back(&Displaced { name: name.into(), path: path.clone(), stamp })
                .or_else(|_| self.set_aside_from((&self.staging, name), path)),
            _ => Ok(()),
        }
    }

    /// Clears out what earlier runs left in the staging directory.
    pub fn discard_leftovers(&self, key: Option<&ContentKey>) -> Result<(), Trouble> {
        let mut has_changed = false;
        for entry in self.staging.entries()? {
            let name = entry?.name.to_string_lossy().into_owned();
            if !name.contains(&format!("{:x}.", self.run)) {
                self.discard_leftover(&name, key)?;
                has_changed = true;
            }
        }
        // One that a power cut brought back could pass for a file that a later job took away.
        has_changed.then(|| self.staging.flush()).transpose()?;
        Ok(())
    }

    /// Deletes what no job needs, but for a user's write and a download that can be resumed. With a
    /// `key` it reads a user's file, which a kill may have left unread.
    pub fn discard_leftover(&self, name: &str, key: Option<&ContentKey>) -> Result<(), Trouble> {
        let node = self.staging.stat(name)?;
        if node.kind == Kind::Directory {
            return self.discard_bay(name);
        }
        let stamp = Stamp::from(node);
        let has_looks = name.ends_with(&describe_looks(&stamp));
        // Where inodes do not last, its size and time have to tell.
        let was_displaced =
            name.contains(&format!("-{:x}-", stamp.inode)) || has_looks && !self.is_on_local_disk();
        let is_unused = || {
            has_looks
                && !self.has_writer(&self.staging, name)
                && key.is_none_or(|key| self.check_bytes(name, key).is_ok())
        };
        if was_displaced && !is_unused() {
            let rescued = DocPath::new("rescued").expect("a valid path");
            self.set_aside_from((&self.staging, name), &rescued)?;
        } else if was_displaced {
            self.let_go(name)?;
        } else if let Some(doc) = partial::doc_in(name) {
            self.keep_partial(name, doc);
        } else {
            self.staging.remove_file(name)?;
        }
        Ok(())
    }

    /// Renames a file to a free name beside it.
    ///
    /// `files` are what is to move: that one, or those whose names add to its name, which they keep doing.
    pub fn set_aside(&self, path: &DocPath, files: &[&DocPath]) -> Result<(), Trouble> {
        let (parent, name) = (self.parent(path)?, path.file_name());
        let aside =
            |file: &DocPath, number| aside_name(name, number) + &file.file_name()[name.len()..];
        let is_free = |number: &u32| {
            files.iter().chain([&path]).all(|file| parent.stat(&aside(file, *number)).is_err())
        };
        // A link would not do here, since a save may replace the file before its old name is removed.
        let mut numbers = if self.can_swap() { 1..ASIDE_NAMES_MAX } else { unforeseen_numbers() };
        let number = numbers.find(is_free).ok_or(SkipReason::InTheWay)?;
        for file in files {
            rename_new((&parent, file.file_name()), (&parent, &aside(file, number)))?;
        }
        Ok(())
    }

    /// Gives a file [fitted](Self::fitted) attributes, and returns its new stamp.
    pub fn retouch(&self, path: &DocPath, old: &Stamp, new: Attributes) -> Result<Stamp, Trouble> {
        let file = self.open_file(path, old)?;
        // FAT and many network disks refuse permissions, which is no reason to go without the file.
        let _ = files::set_mode(&file, new.mode);
        set_time(&file, new);
        Ok(Node::of(&file)?.into())
    }

    /// Has a staged file's name describe that very file, where it was made for one that has moved on.
    pub(super) fn name_after(&self, name: String, known: &Known) -> String {
        if name.ends_with(&describe_displaced(&known.stamp)) {
            return name;
        }
        let new = self.staging_name(Some(known));
        rename_new((&self.staging, &name), (&self.staging, &new)).map_or(name, |()| new)
    }

    fn set_aside_from(&self, from: Spot<'_>, beside: &DocPath) -> Result<(), Trouble> {
        let parent = self.descend(beside.parent().as_ref(), true).or(self.descend(None, false))?;
        let move_by = |rename: fn(Spot<'_>, Spot<'_>) -> io::Result<()>, numbers: Range<u32>| {
            let names = numbers.map(|number| aside_name(beside.file_name(), number));
            names.map(|name| rename(from, (&parent, &name))).find(|moved| {
                !moved.as_ref().is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
            })
        };
        let moved = match move_by(give_name, 1..ASIDE_NAMES_MAX) {
            Some(Err(_)) => move_by(rename_new, unforeseen_numbers()),
            moved => moved,
        };
        Ok(moved.ok_or(SkipReason::InTheWay)??)
    }

    /// Checks that a file in the staging directory holds no write since the stamp, and can get none.
    pub(super) fn check_unused(&self, name: &str, since: &Stamp) -> Result<(), Trouble> {
        // In this order, or a program could write and close between the two.
        let has_writer = self.has_writer(&self.staging, name);
        match Stamp::from(self.staging.stat(name)?).is_unwritten_since(since) {
            true if has_writer => Err(WaitReason::Open.into()),
            true => Ok(()),
            false => Err(Trouble::Changed),
        }
    }

    /// Creates a staged file. With `in_bay` it goes in this thread's bay, and `name` says so.
    pub(super) fn create_staged(&self, name: &mut String, in_bay: bool) -> Result<File, Trouble> {
        static THREADS: AtomicU64 = AtomicU64::new(0);
        thread_local!(static BAY: u64 = THREADS.fetch_add(1, Ordering::Relaxed) % BAYS);

        let create = |name: &str| self.staging.create_private_file(name);
        if !in_bay {
            return Ok(create(name)?);
        }
        let bay = format!("{:x}.bay{}", self.run, BAY.with(|bay| *bay));
        let path = format!("{bay}/{name}");
        let file = create(&path).or_else(|_| {
            let _ = self.staging.make_private_directory(&bay);
            create(&path)
        })?;
        *name = path;
        Ok(file)
    }

    /// A bay never holds a user's file.
    fn discard_bay(&self, name: &str) -> Result<(), Trouble> {
        let bay = self.staging.enter(name)?;
        for entry in bay.entries()? {
            bay.remove_file(&entry?.name.to_string_lossy())?;
        }
        Ok(self.staging.remove_directory(name)?)
    }

    /// A fresh name. It describes the user's file that may come to lie there, so that a later run
    /// can tell whether that was written to.
    pub(super) fn staging_name(&self, displaces: Option<&Known>) -> String {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let count = COUNT.fetch_add(1, Ordering::Relaxed);
        format!("{:x}.{count:x}{}", self.run, displaces.map(Known::describe).unwrap_or_default())
    }
}

/// Numbers for names to which no program is saving, where the disk could not refuse one that is in use.
fn unforeseen_numbers() -> Range<u32> {
    let half = ASIDE_NAMES_MAX / 2;
    1_000 + RandomState::new().hash_one(()) as u32 % half..ASIDE_NAMES_MAX
}

pub(super) fn describe_displaced(stamp: &Stamp) -> String {
    format!("-{:x}{}", stamp.inode, describe_looks(stamp))
}

fn describe_looks(stamp: &Stamp) -> String {
    format!("-{:x}.{:x}", stamp.size, stamp.modified_ns)
}

/// Sets the time of modification, if the disk can keep it.
pub(super) fn set_time(file: &File, attributes: Attributes) {
    let distance = Duration::from_nanos(attributes.modified_ns.unsigned_abs());
    let _ = files::set_modified(
        file,
        match attributes.modified_ns {
            0.. => SystemTime::UNIX_EPOCH + distance,
            _ => SystemTime::UNIX_EPOCH - distance,
        },
    );
}
