//! Placing a download on a disk that can neither link nor refuse to replace a name, as exFAT under FUSE.
//!
//! A rename there would destroy a save of that moment. Creating a file does not, so the download is
//! copied to its path in one write. It stays staged until that is whole, under a marked name: a user who
//! finds it at its path after a kill may take it away, and it then counts as a file that has arrived.
//! Until the path has been created it has another mark, since nobody can have taken it away by then.

use std::{
    fs::File,
    io::{self, ErrorKind, Read, Seek, Write},
};

use cranny_format::{DocPath, keys::ContentKey};
use cranny_platform::{
    access::Access,
    directory::{Node, Spot, rename_new},
    files,
};

use super::{Known, Local, Stamp, Tree, Trouble, staging::set_time};

/// A larger file would lie half written at its path for seconds, where programs may open it.
const COPIED_BYTES_MAX: u64 = 32 << 20;
/// The kernel hands a write to the disk in whole pages, so one that is cut short ends with a page.
const PAGE_BYTES: usize = 4096;

impl Tree {
    /// Whether a staged file is small enough for that, and the disk has room to spare.
    pub(super) fn can_copy(&self, staged: &Stamp) -> bool {
        staged.size <= COPIED_BYTES_MAX && self.room().is_none_or(|room| room / 2 > staged.size)
    }

    /// Copies a staged file to a free name, and removes it. `AlreadyExists` says that a program was there.
    pub(super) fn copy_to(&self, name: &str, to: Spot<'_>) -> io::Result<Stamp> {
        let (staged, [begun, marked]) = ((&self.staging, name), marks(name));
        let (begun, marked) = ((&self.staging, &*begun), (&self.staging, &*marked));
        rename_new(staged, begun)?;
        let copied = self.copy(begun, marked, to);
        // If this fails, the next run finds it among the leftovers.
        let _ = match copied {
            Ok(_) => self.staging.remove_file(marked.1),
            Err(_) => rename_new(marked, staged).or_else(|_| rename_new(begun, staged)),
        };
        copied
    }

    fn copy(&self, begun: Spot<'_>, marked: Spot<'_>, (parent, to): Spot<'_>) -> io::Result<Stamp> {
        let source = self.staging.open_file(begun.1)?;
        let (bytes, staged) = (read_all(&source)?, Stamp::from(Node::of(&source)?));
        let (access, mut copy) = (Access::of(&source)?, parent.create_to_append(to)?);
        let mut fill = || {
            rename_new(begun, marked)?;
            copy.write_all(&bytes)?;
            let end = copy.stream_position()?;
            if end > staged.size && staged.size > 0 && end == copy.metadata()?.len() {
                // A program has written first, and its file is to end where it did.
                return copy.set_len(end - staged.size).and(Err(ErrorKind::AlreadyExists.into()));
            }
            access.give(&copy, staged.mode)?;
            set_time(&copy, staged.attributes());
            files::flush(&copy)?;
            let stamp = Stamp::from(Node::of(&copy)?);
            let is_placed = read_all(&copy)? == bytes && parent.stat(to)?.inode == stamp.inode;
            is_placed.then_some(stamp).ok_or(ErrorKind::AlreadyExists.into())
        };
        let filled = fill();
        if filled.as_ref().is_err_and(|error| error.kind() != ErrorKind::AlreadyExists)
            && parent.stat(to)?.inode == Node::of(&copy)?.inode
            && bytes.starts_with(&read_all(&copy)?)
        {
            drop(copy);
            parent.remove_file(to)?;
        }
        filled
    }

    /// Undoes a copy that was cut short, if its path has a file. A part would pass for an edit.
    /// A start of the file that no write could have left is a user's cut, and stays.
    pub fn take_back_copy(
        &self,
        name: &str,
        path: &DocPath,
        key: &ContentKey,
    ) -> Result<(), Trouble> {
        let [begun, marked] = marks(name);
        let has_only_begun = self.staging.stat(&begun).is_ok();
        let marked = if has_only_begun { begun } else { marked };
        let Ok(staged) = self.staging.open_file(&marked).and_then(|it| read_all(&it)) else {
            return Ok(());
        };
        let unmark = || Ok(rename_new((&self.staging, &marked), (&self.staging, name))?);
        let Local::File(stamp) = self.look(path) else {
            return if has_only_begun { unmark() } else { Ok(()) };
        };
        let remove_part = || {
            let part = read_all(&self.open_file(path, &stamp)?)?;
            if staged == part || part.len() % PAGE_BYTES == 0 && staged.starts_with(&part) {
                let mut hasher = key.hasher();
                hasher.update(&part);
                self.discard(&self.displace(
                    path,
                    &Known { stamp, hash: Some(hasher.finish()) },
                    key,
                )?);
            }
            Ok(())
        };
        let removed = if stamp.size <= staged.len() as u64 { remove_part() } else { Ok(()) };
        unmark().and(removed)
    }
}

/// A staged file's names before its path is created, and after.
fn marks(name: &str) -> [String; 2] {
    ["begun", "copying"].map(|mark| format!("{name}.{mark}"))
}

fn read_all(mut file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}
