//! Turning the paths that people type into ones that can be compared.

use std::{
    io::ErrorKind::{NotADirectory, NotFound},
    path::{Component, Path, PathBuf},
};

use crate::{Error, Result};

/// Makes a path absolute and free of symbolic links and `..`, whether or not its end exists.
pub fn resolve(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path).map_err(Error::at(path))?;
    let mut resolved = PathBuf::new();
    for part in path.components() {
        match part {
            Component::ParentDir => drop(resolved.pop()),
            part => resolved.push(part),
        }
        match resolved.canonicalize() {
            Ok(real) => resolved = real,
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => {}
            Err(cause) => return Err(Error::Io { path: resolved, cause }),
        }
    }
    Ok(resolved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_links_and_keeps_a_missing_end() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().canonicalize().unwrap();
        std::fs::create_dir(dir.join("real")).unwrap();
        std::os::unix::fs::symlink("real", dir.join("link")).unwrap();
        assert_eq!(resolve(&dir.join("link/./new/../other/")).unwrap(), dir.join("real/other"));
    }
}
