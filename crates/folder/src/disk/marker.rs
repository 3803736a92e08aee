//! The client's own directory, whose presence shows that a folder is the one that was synced.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

use cranny_platform::{directory::Directory, files};

use super::spelling;
use crate::{Error, Result};

/// The client's directory at the top of a folder. No name or byte in it reveals a title.
pub const CLIENT_DIRECTORY: &str = ".cranny";

/// The file in it that says whose folder this is.
pub(super) const OWNER_FILE: &str = "owner";

/// Makes `root` the folder of `owner`, creating it if need be.
pub fn mark(root: &Path, owner: &str) -> Result<()> {
    let client = root.join(CLIENT_DIRECTORY);
    let write = || -> io::Result<()> {
        files::create_private_dir_if_absent(root)?;
        if fs::symlink_metadata(&client).is_ok() {
            fs::remove_dir_all(&client)?;
        }
        files::create_private_dir(&client)?;
        File::create_new(client.join(spelling::PROBE_FILE))?;
        // In a repository, `git add -A` would commit the marker and `git clean -d` would remove it.
        fs::write(client.join(".gitignore"), "*\n")?;
        let mut file = File::create_new(client.join(OWNER_FILE))?;
        file.write_all(owner.as_bytes())?;
        file.sync_all()?;
        Directory::open(&client)?.flush()?;
        Directory::open(root)?.flush()
    };
    write().map_err(|error| Error::io(&client, error))
}

/// Whose folder this is marked as, if anyone's.
pub fn owner_of(root: &Path) -> Option<String> {
    read_owner(&Directory::open(root).ok()?).ok().map(|(_, owner)| owner)
}

fn read_owner(top: &Directory) -> io::Result<(Directory, String)> {
    let client = top.enter(CLIENT_DIRECTORY)?;
    let file = client.open_file(OWNER_FILE)?;
    Ok((client, io::read_to_string(file.take(1024))?))
}

/// Opens a folder and its client directory, if it belongs to `owner` (`None`: to anyone).
pub fn open(root: &Path, owner: Option<&str>) -> Result<(Directory, Directory)> {
    let paused = |what: &str, error: io::Error| {
        Error::Paused(match error.kind() {
            io::ErrorKind::NotFound => {
                format!("{what} is missing; check that its drive is mounted")
            }
            _ => format!("{what} cannot be read: {error}"),
        })
    };
    let top = Directory::open(root).map_err(|error| paused("the folder", error))?;
    let (client, found) =
        read_owner(&top).map_err(|error| paused("the folder's .cranny marker", error))?;
    if owner.is_some_and(|owner| owner != found) {
        return Err(Error::Paused("the folder belongs to another space or device".into()));
    }
    Ok((top, client))
}
