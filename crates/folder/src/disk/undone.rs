//! Where an undone file goes if the space does not have its bytes.

use std::io::{self, ErrorKind};

use cranny_format::DocPath;
use cranny_platform::{directory::Directory, files};

use super::{Stamp, Tree, Trouble};

/// It is at the top of the folder, and does not sync.
pub const UNDONE_DIRECTORY: &str = ".cranny-undone";

impl Tree {
    /// Copies a file there, durably and under its own path. It replaces nothing.
    pub fn keep_undone(&self, path: &DocPath, stamp: &Stamp) -> Result<(), Trouble> {
        let mut original = self.open_file(path, stamp)?;
        let top = make(&*self.descend(None, false)?, UNDONE_DIRECTORY)?;
        let create = |number: u32| {
            let mut parent = make(&top, &number.to_string())?;
            for name in path.parent().iter().flat_map(|above| above.as_str().split('/')) {
                parent = make(&parent, name)?;
            }
            parent.create_private_file(path.file_name()).map(|copy| (parent, copy))
        };
        let is_taken = |it: &io::Error| {
            matches!(it.kind(), ErrorKind::AlreadyExists | ErrorKind::NotADirectory)
        };
        let free = (1..u32::MAX).map(create).find(|made| !made.as_ref().is_err_and(is_taken));
        let (parent, mut copy) = free.ok_or(Trouble::Changed)??;
        io::copy(&mut original, &mut copy)?;
        files::flush(&copy)?;
        Ok(parent.flush()?)
    }
}

fn make(parent: &Directory, name: &str) -> io::Result<Directory> {
    match parent.make_private_directory(name) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made.and_then(|()| parent.flush())?,
    }
    parent.enter(name)
}
