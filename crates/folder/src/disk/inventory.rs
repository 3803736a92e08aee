//! What lies in the staging directory, as evidence of how far an interrupted job had come.

use std::{collections::HashMap, io};

use cranny_format::DocPath;
use cranny_platform::directory::{Directory, Kind};
use serde::{Deserialize, Serialize};

use super::{Displaced, Stamp, Tree, Trouble, staging::describe_displaced};

/// An empty file that is made once a job's files are staged. While it is there, nobody has cleared
/// or copied the directory, so a staged file that is not there has been placed.
#[derive(Serialize, Deserialize)]
pub struct Witness {
    name: String,
    stamp: Stamp,
}

pub struct Inventory {
    /// The staged files' names and stamps, by their inodes and times of birth.
    files: HashMap<(u64, i64), (String, Stamp)>,
    /// A drive under FUSE gives the same numbers to other files when it is plugged in again.
    do_inodes_last: bool,
}

impl Inventory {
    pub fn name_of(&self, file: &Stamp) -> Option<&str> {
        let (name, now) = self.files.get(&(file.inode, file.born_ns))?;
        self.is_same(now, file).then_some(name)
    }

    /// Whether a file is surely the one that had a stamp before the job was interrupted.
    pub fn is_same(&self, now: &Stamp, before: &Stamp) -> bool {
        now.is_same_file(before)
            && (self.do_inodes_last
                || (now.size, now.modified_ns) == (before.size, before.modified_ns))
    }

    pub fn bears_out(&self, witness: &Witness) -> bool {
        self.name_of(&witness.stamp) == Some(&witness.name)
    }

    /// What lies here under a name that was made for taking a file away, and may be another.
    pub fn taken_for<'a>(&'a self, stamp: &Stamp) -> impl Iterator<Item = &'a str> + use<'a> {
        let description = describe_displaced(stamp);
        self.files.values().map(|it| it.0.as_str()).filter(move |name| name.ends_with(&description))
    }

    /// The file that was at a path, if it lies here.
    pub fn displaced(&self, path: &DocPath, stamp: &Stamp) -> Option<Displaced> {
        let is_for_it =
            |name: &&str| self.do_inodes_last || name.ends_with(&describe_displaced(stamp));
        let name = self.name_of(stamp).filter(is_for_it)?.to_owned();
        Some(Displaced { name, path: path.clone(), stamp: *stamp })
    }
}

impl Tree {
    /// Makes a witness, and all that is staged durable with it. A full disk gives none, nor does one
    /// that is not known to keep its inodes and to rename in one step.
    pub fn witness(&self) -> Option<Witness> {
        let name = self.is_on_local_disk().then(|| self.staging_name(None))?;
        self.staging.create_private_file(&name).and_then(|_| self.staging.flush()).ok()?;
        Some(Witness { stamp: self.staging.stat(&name).ok()?.into(), name })
    }

    pub fn lacks_staged(&self, name: &str) -> bool {
        self.staging.stat(name).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    pub fn dismiss(&self, witness: &Witness) {
        // If this fails, the next run finds it among the leftovers.
        let _ = self.staging.remove_file(&witness.name);
    }

    pub fn inventory(&self) -> Result<Inventory, Trouble> {
        let mut inventory =
            Inventory { files: HashMap::new(), do_inodes_last: self.is_on_local_disk() };
        list(&self.staging, "", &mut inventory)?;
        Ok(inventory)
    }
}

fn list(directory: &Directory, prefix: &str, inventory: &mut Inventory) -> io::Result<()> {
    for entry in directory.entries()? {
        let name = entry?.name.to_string_lossy().into_owned();
        match directory.stat(&name) {
            // Other jobs are at work here.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
            Ok(node) if node.kind == Kind::Directory => {
                list(&directory.enter(&name)?, &format!("{prefix}{name}/"), inventory)?;
            }
            Ok(node) => {
                let (id, name) = ((node.inode, node.born_ns), format!("{prefix}{name}"));
                inventory.files.insert(id, (name, node.into()));
            }
        }
    }
    Ok(())
}
