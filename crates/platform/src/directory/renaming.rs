//! Moving files between open directories without overwriting any.

use std::io;

use rustix::{
    fs::{self, AtFlags, RenameFlags},
    io::Errno,
};

use super::Directory;
use crate::quirks::{Act, before, found_as, is_served};

/// A name in an open directory.
pub type Spot<'a> = (&'a Directory, &'a str);

/// Renames a file, failing with `AlreadyExists` if the new name is taken. Some disks cannot refuse
/// a name, and are only asked first. So the name must be one that no other program would choose.
pub fn rename_new(from: Spot<'_>, to: Spot<'_>) -> io::Result<()> {
    before(Act::Change, &from.0.0)?;
    match rename_with(from, (to.0, &found_as(to.0, to.1)), RenameFlags::NOREPLACE) {
        Err(errno) if is_unsupported(errno) => match to.0.stat(to.1) {
            Ok(_) => Err(Errno::EXIST.into()),
            Err(_) => rename(from, to),
        },
        renamed => Ok(renamed?),
    }
}

/// Moves a file from a name that no other program knows to any that is free. It overwrites nothing,
/// since a link takes no name that is in use. A disk with no links either gives `Unsupported`.
pub fn give_name(ours: Spot<'_>, to: Spot<'_>) -> io::Result<()> {
    before(Act::Change, &ours.0.0)?;
    let to = (to.0, &*found_as(to.0, to.1));
    match rename_with(ours, to, RenameFlags::NOREPLACE) {
        Err(errno) if is_unsupported(errno) => match link(ours, to) {
            // If this fails, the next run finds the name among the leftovers.
            Ok(()) => ours.0.remove_file(ours.1).or(Ok(())),
            Err(Errno::PERM | Errno::NOSYS | Errno::NOTSUP) => {
                Err(io::ErrorKind::Unsupported.into())
            }
            Err(errno) => Err(errno.into()),
        },
        renamed => Ok(renamed?),
    }
}

/// Swaps two files in one step, and says whether the disk can.
pub fn exchange(ours: Spot<'_>, theirs: Spot<'_>) -> io::Result<bool> {
    before(Act::Change, &ours.0.0)?;
    match rename_with(ours, theirs, RenameFlags::EXCHANGE) {
        Err(errno) if is_unsupported(errno) => Ok(false),
        exchanged => Ok(exchanged.map(|()| true)?),
    }
}

fn rename((from, old): Spot<'_>, (to, new): Spot<'_>) -> io::Result<()> {
    Ok(fs::renameat(&from.0, &*from.spelled(old), &to.0, &*to.spelled(new))?)
}

fn rename_with((from, old): Spot<'_>, (to, new): Spot<'_>, how: RenameFlags) -> Result<(), Errno> {
    if is_served() {
        return Err(Errno::INVAL);
    }
    fs::renameat_with(&from.0, &*from.spelled(old), &to.0, &*to.spelled(new), how)
}

fn link((from, old): Spot<'_>, (to, new): Spot<'_>) -> Result<(), Errno> {
    fs::linkat(&from.0, &*from.spelled(old), &to.0, &*to.spelled(new), AtFlags::empty())
}

fn is_unsupported(errno: Errno) -> bool {
    matches!(errno, Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)
}
