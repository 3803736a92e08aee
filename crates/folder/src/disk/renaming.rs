//! Whether a disk can give a file its name without overwriting a save of that moment.
//!
//! That takes a rename which refuses a name in use, or a link. With neither, as on exFAT under FUSE, a
//! rename can destroy a save and a copy can be caught half done. So nothing is downloaded there.

use std::{
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind},
    path::Path,
};

use cranny_platform::directory::{Directory, exchange, give_name};

use super::{CLIENT_DIRECTORY, Tree};
use crate::{Error, Result, SkipReason};

/// The best that a disk can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Renaming {
    /// It may overwrite whatever has the new name.
    Unsafe,
    /// It takes a name only if that is free.
    ToFreeName,
    /// It also swaps two files in one step.
    Swapping,
}

impl Tree {
    /// Fails if the disk cannot be given a file safely, or cannot say.
    pub fn check_placing(&self) -> Result<(), SkipReason> {
        if self.renaming()? == Renaming::Unsafe { Err(SkipReason::UnsafeDisk) } else { Ok(()) }
    }

    pub(super) fn can_swap(&self) -> bool {
        self.renaming().is_ok_and(|it| it == Renaming::Swapping)
    }

    fn renaming(&self) -> io::Result<Renaming> {
        let mut known = self.keeping.renaming.lock();
        let ask = || Renaming::of(&self.staging, &self.staging_name(None));
        known.map_or_else(ask, Ok).inspect(|it| *known = Some(*it))
    }
}

/// Refuses a directory as a space's new folder if files cannot be downloaded to it.
pub fn check_disk(root: &Path) -> Result<()> {
    // No such name syncs, if a kill should leave it. Any other failure shows as the folder is made.
    let name = format!("{CLIENT_DIRECTORY}-{:x}", RandomState::new().hash_one(root));
    let nearest = root.ancestors().find_map(|it| Directory::open(it).ok());
    match nearest.and_then(|it| Renaming::of(&it, &name).ok()) {
        Some(Renaming::Unsafe) => Err(Error::Invalid(
            "a download could overwrite a save on that disk, which has neither links nor safe renames; \
             choose a folder on another disk, or mount exFAT with the kernel's own driver"
                .into(),
        )),
        _ => Ok(()),
    }
}

impl Renaming {
    /// Tries it on two empty files, whose names begin with `stem`.
    fn of(directory: &Directory, stem: &str) -> io::Result<Self> {
        if directory.is_on_local_disk() {
            return Ok(Self::Swapping);
        }
        let names = ["a", "b"].map(|end| format!("{stem}.{end}"));
        let [one, other] = names.each_ref().map(|name| (directory, name.as_str()));
        let attempt = || {
            directory.create_private_file(one.1)?;
            match give_name(one, other) {
                Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(Self::Unsafe),
                named => named?,
            }
            directory.create_private_file(one.1)?;
            // A driver that ignores a rename's flags overwrites instead. Only a listing asks it anew.
            let is_swapped = exchange(one, other).unwrap_or(false)
                && directory.entries()?.flatten().any(|entry| entry.name == one.1);
            Ok(if is_swapped { Self::Swapping } else { Self::ToFreeName })
        };
        let found = attempt();
        names.iter().for_each(|name| drop(directory.remove_file(name)));
        found
    }
}
