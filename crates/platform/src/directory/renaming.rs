//! Moving files between open directories without overwriting any.

use std::io;

use rustix::{
    fs::{self, AtFlags, RenameFlags},
    io::Errno,
};

use super::Directory;
use crate::quirks::{Act, before, found_as};

/// A name in an open directory.
pub type Spot<'a> = (&'a Directory, &'a str);

/// Renames a file, failing with `AlreadyExists` if the new name is taken.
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

/// Swaps two files: at once where the disk can, or else by way of a third name beside `ours`.
pub fn exchange(ours: Spot<'_>, theirs: Spot<'_>) -> io::Result<()> {
    before(Act::Change, &ours.0.0)?;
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
    Ok(fs::renameat(&from.0, &*from.spelled(old), &to.0, &*to.spelled(new))?)
}

fn rename_with((from, old): Spot<'_>, (to, new): Spot<'_>, how: RenameFlags) -> Result<(), Errno> {
    fs::renameat_with(&from.0, &*from.spelled(old), &to.0, &*to.spelled(new), how)
}

fn link((from, old): Spot<'_>, (to, new): Spot<'_>) -> io::Result<()> {
    Ok(fs::linkat(&from.0, &*from.spelled(old), &to.0, &*to.spelled(new), AtFlags::empty())?)
}

fn is_unsupported(errno: Errno) -> bool {
    matches!(errno, Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)
}
