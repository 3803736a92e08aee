//! Who may use a file on this computer, and what programs here have noted on it.
//!
//! A file gets these where it is made, and a rename changes none. So one that is written elsewhere and
//! then moved into place has to be given them.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::{
        fd::AsFd,
        unix::fs::{MetadataExt, fchown},
    },
    sync::LazyLock,
};

use rustix::{
    fs::{
        IFlags, Mode, XattrFlags, fgetxattr, flistxattr, fremovexattr, fsetxattr, fstat,
        ioctl_getflags, ioctl_setflags,
    },
    io::Errno,
};

use crate::{directory::Directory, files};

const ACCESS_LIST: &[u8] = b"system.posix_acl_access";
const DEFAULT_LIST: &[u8] = b"system.posix_acl_default";

/// The other attributes that say who may use a file. Capabilities and signatures vouch for its old
/// bytes, and `trusted.*` is the file system's own, so none of those is carried over.
const LABELS: [&[u8]; 3] = [b"system.nfs4_acl", b"security.selinux", b"security.SMACK64"];

/// What a file has besides its bytes, its time and its nine permission bits.
#[derive(Default)]
pub struct Access {
    owner: Option<u32>,
    group: Option<u32>,
    list: Option<Vec<u8>>,
    attributes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Whether backup programs are to pass it by.
    is_not_dumped: bool,
}

impl Access {
    /// What this file has.
    pub fn of(file: &File) -> io::Result<Self> {
        let (found, mut attributes) = (file.metadata()?, BTreeMap::new());
        let names = sized(|buffer| flistxattr(file, buffer))?.unwrap_or_default();
        for name in names.split(|byte| *byte == 0) {
            if name.starts_with(b"user.") || LABELS.contains(&name) {
                attributes.extend(attribute(file, name)?.map(|value| (name.to_vec(), value)));
            }
        }
        Ok(Self {
            owner: Some(found.uid()),
            group: Some(found.gid()),
            list: attribute(file, ACCESS_LIST)?,
            attributes,
            is_not_dumped: ioctl_getflags(file).is_ok_and(|it| it.contains(IFlags::NODUMP)),
        })
    }

    /// What a file that was `made_in` one directory would have got in another.
    pub fn new_in(directory: &Directory, made_in: &Directory) -> io::Result<Self> {
        let own = group_of(made_in)?.map(|_| rustix::process::getegid().as_raw());
        let (group, list) = (group_of(directory)?.or(own), attribute(directory, DEFAULT_LIST)?);
        Ok(Self { group, list, ..Self::default() })
    }

    /// Whether it has just the owner, group and list that any file which is made in a directory gets.
    pub fn is_usual_in(&self, directory: &Directory) -> io::Result<bool> {
        let group = group_of(directory)?.unwrap_or(rustix::process::getegid().as_raw());
        Ok(self.owner == Some(rustix::process::geteuid().as_raw())
            && self.group == Some(group)
            && named_in(&self.list).eq(named_in(&attribute(directory, DEFAULT_LIST)?)))
    }

    /// Whether a program has noted anything on it.
    pub fn has_attributes(&self) -> bool {
        !self.attributes.is_empty() || self.is_not_dumped
    }

    /// The same with another's attributes too, which replace those of the same name.
    pub fn with_attributes_of(mut self, other: &Self) -> Self {
        self.attributes.extend(other.attributes.clone());
        self.is_not_dumped |= other.is_not_dumped;
        self
    }

    /// Gives all this, and a mode, to a file of this user's that nobody else can reach yet.
    ///
    /// If it cannot have the group, it gets no permission that would open it to more people. A disk
    /// that keeps none of these is no error.
    pub fn give(&self, file: &File, mut mode: u16) -> io::Result<()> {
        let found = file.metadata()?;
        for (name, value) in &self.attributes {
            match fsetxattr(file, &name[..], value, XattrFlags::empty()) {
                Err(errno) if attribute(file, name)?.as_ref() != Some(value) => Err(errno)?,
                _ => {}
            }
        }
        if self.is_not_dumped {
            ioctl_setflags(file, ioctl_getflags(file)? | IFlags::NODUMP)?;
        }
        if self.group.is_some_and(|it| it != found.gid() && fchown(file, None, Some(it)).is_err()) {
            mode = mode & 0o700 | ((mode >> 3 & mode & 0o7) * 0o11);
        }
        match &self.list {
            Some(list) => fsetxattr(file, ACCESS_LIST, list, XattrFlags::empty())?,
            None if attribute(file, ACCESS_LIST)?.is_some() => fremovexattr(file, ACCESS_LIST)?,
            None => {}
        }
        // FAT and many network disks refuse permissions, and only the superuser can give a file away.
        let _ = files::set_mode(file, mode);
        let _ = self.owner.filter(|it| *it != found.uid()).map(|it| fchown(file, Some(it), None));
        Ok(())
    }
}

/// The permission bits that a file can get when it is made in a directory: those of its default
/// access list, or else those that the umask leaves.
pub fn widest_mode(directory: &Directory) -> io::Result<u16> {
    static UMASK: LazyLock<Option<u16>> = LazyLock::new(|| {
        let status = fs::read_to_string("/proc/self/status").ok()?;
        u16::from_str_radix(status.split_once("Umask:")?.1.split_whitespace().next()?, 8).ok()
    });
    let list = attribute(directory, DEFAULT_LIST)?;
    Ok(list.map_or_else(|| 0o777 & !UMASK.unwrap_or(0o077), |list| mode_of(&list)))
}

/// The mode to ask for when making a directory in this one. It is private, unless the user has said
/// who shares what is made here.
pub(crate) fn mode_for_directory_in(directory: &Directory) -> io::Result<Mode> {
    Ok(match (attribute(directory, DEFAULT_LIST)?, group_of(directory)?) {
        (Some(_), _) => Mode::RWXU | Mode::RWXG | Mode::RWXO,
        (None, Some(_)) => Mode::RWXU | Mode::RWXG,
        (None, None) => Mode::RWXU,
    })
}

/// The group that a directory gives to what is made in it, if it has the set-group-id bit.
fn group_of(directory: &Directory) -> io::Result<Option<u32>> {
    let found = fstat(directory)?;
    Ok(Mode::from_raw_mode(found.st_mode).contains(Mode::SGID).then_some(found.st_gid))
}

/// The nine bits that an access list stands for. After a version, each entry has a tag, its bits and an id.
fn mode_of(list: &[u8]) -> u16 {
    let [owner, group, mask, others] = [0x01, 0x04, 0x10, 0x20].map(|tag| {
        let mut entries = list.get(4..)?.as_chunks::<8>().0.iter();
        entries.find(|entry| entry[0] == tag).map(|entry| u16::from(entry[2] & 0o7))
    });
    owner.unwrap_or(0) << 6 | mask.or(group).unwrap_or(0) << 3 | others.unwrap_or(0)
}

/// The entries of a list that name a user or a group.
fn named_in(list: &Option<Vec<u8>>) -> impl Iterator<Item = &[u8; 8]> {
    let entries = list.iter().filter_map(|list| list.get(4..)).flat_map(|it| it.as_chunks().0);
    entries.filter(|entry: &&[u8; 8]| [0x02, 0x08].contains(&entry[0]))
}

fn attribute(file: impl AsFd, name: &[u8]) -> io::Result<Option<Vec<u8>>> {
    sized(|buffer| fgetxattr(&file, name, buffer))
}

/// Asks with little room, and then with the most that Linux allows. `None` if there is no such value, or
/// the disk keeps none.
fn sized(ask: impl Fn(&mut [u8]) -> Result<usize, Errno>) -> io::Result<Option<Vec<u8>>> {
    let ask = |buffer: &mut [u8]| ask(buffer).map(|size| buffer[..size].to_vec());
    match ask(&mut [0; 512]) {
        Err(Errno::NODATA | Errno::NOTSUP | Errno::NOSYS) => Ok(None),
        Err(Errno::RANGE) => Ok(Some(ask(&mut vec![0; 64 << 10])?)),
        bytes => Ok(Some(bytes?)),
    }
}
