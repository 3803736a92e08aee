//! A home's files in a directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use cranny_format::{Hash, encode};
use cranny_platform::{
    clock::boot_id,
    directory::{Directory, Node},
    files,
};

use super::{Care, HomeFiles};
use crate::{Error, Result};

/// A home directory whose `lock` this process holds.
pub(crate) struct OnDisk {
    dir: PathBuf,
    lock: File,
}

impl OnDisk {
    /// Takes hold of a directory, creating it if need be.
    pub fn open(dir: &Path) -> Result<Self> {
        files::create_private_dir(dir).map_err(Error::at(dir))?;
        let dir = dir.canonicalize().map_err(Error::at(dir))?;
        let path = dir.join("lock");
        let lock = files::private_file().open(&path).map_err(Error::at(&path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Busy,
            TryLockError::Error(cause) => Error::Io { path, cause },
        })?;
        Ok(Self { dir, lock })
    }
}

impl HomeFiles for OnDisk {
    fn dir(&self) -> &Path {
        &self.dir
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn size(&self, path: &Path) -> Option<u64> {
        Some(path.metadata().ok()?.len())
    }

    fn replace(&self, path: &Path, bytes: &[u8], care: Care) -> io::Result<()> {
        let dir = path.parent().unwrap_or(&self.dir);
        match care {
            Care::Lazy => files::private_file().truncate(true).open(path)?.write_all(bytes),
            Care::Durable => {
                files::create_private_dir_if_absent(dir)?;
                // It is cut afterwards, so that writing the same bytes again cannot lose them.
                let mut file = files::private_file().open(path)?;
                file.write_all(bytes)?;
                file.set_len(bytes.len() as u64)?;
                file.sync_all()?;
                dir.ancestors().take(2).try_for_each(files::sync_dir)
            }
            Care::Atomic => {
                let draft = path.with_extension("new");
                let mut file = files::private_file().truncate(true).open(&draft)?;
                file.write_all(bytes)?;
                file.sync_all()?;
                fs::rename(draft, path)?;
                files::sync_dir(dir)
            }
        }
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        unless_absent(fs::remove_file(path))
    }

    fn remove_all(&self, dir: &Path) -> io::Result<()> {
        if dir.is_dir() { fs::remove_dir_all(dir) } else { Ok(()) }
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let entries =
            unless_absent(dir.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>))?;
        Ok(entries.iter().filter_map(|it| it.file_name().into_string().ok()).collect())
    }

    fn room(&self, dir: &Path) -> Option<u64> {
        dir.ancestors().find_map(|it| Directory::open(it).ok())?.room()
    }

    /// It differs after each boot, since an image of the whole disk shows in nothing else.
    fn whereabouts(&self) -> Hash {
        let lock = Node::of(&self.lock).ok().map(|node| (node.inode, node.born_ns));
        Hash::of(&encode(&(boot_id(), lock)))
    }
}

fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_care_replaces_a_longer_file_whole() {
        let place = tempfile::tempdir().unwrap();
        let files = OnDisk::open(place.path()).unwrap();
        let path = files.dir().join("file");
        for care in [Care::Lazy, Care::Durable, Care::Atomic] {
            for bytes in [&b"longer"[..], b"one", b""] {
                files.replace(&path, bytes, care).unwrap();
                assert_eq!(files.read(&path).unwrap(), bytes, "{care:?}");
                assert_eq!(files.size(&path), Some(bytes.len() as u64));
            }
        }
    }

    #[test]
    fn what_is_absent_lists_nothing_and_counts_as_removed() {
        let place = tempfile::tempdir().unwrap();
        let files = OnDisk::open(place.path()).unwrap();
        let dir = files.dir().join("dir");
        files.replace(&dir.join("file"), b"", Care::Durable).unwrap();
        assert_eq!(files.list(&dir).unwrap(), ["file"]);
        for _ in 0..2 {
            files.remove_all(&dir).unwrap();
            files.remove(&dir.join("file")).unwrap();
            assert!(files.list(&dir).unwrap().is_empty() && files.room(&dir).is_some());
            assert_eq!(files.read(&dir.join("file")).unwrap_err().kind(), io::ErrorKind::NotFound);
        }
    }
}
