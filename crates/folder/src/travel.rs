//! Emptying a folder before a journey, once the stores are known to hold all of it.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cranny_format::DocPath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Folder, Result, SkipReason,
    disk::{CLIENT_DIRECTORY, FileSource, Local, Tree},
    ignores::Ignores,
    index::Record,
    job::Meter,
    limits::ROUND_PATHS_MAX,
    tally,
    workers::{map_all, offload},
};

/// What clearing a folder did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleared {
    /// How many files were removed.
    pub removed: u64,
    /// What stays because it never synced: ignored files, links and the like.
    pub left: Vec<String>,
}

impl Folder {
    /// Saves what is queued, then checks that every local copy is safely stored: each file is read
    /// again, and each version is downloaded and verified. Returns how many files that was.
    pub async fn verify_stored(&self) -> Result<u64> {
        let status = self.sync().await?;
        if let Some(path) = status.queued_paths.first() {
            let why = match status.held_deletions {
                0 => "it keeps changing; close the program that writes to it",
                _ => "its deletion is held; confirm or undo that with `cranny deletions`",
            };
            return Err(unsaved(path.as_str(), why));
        }
        if let Some(skipped) = status.skipped.iter().find(|one| one.reason.hides_work()) {
            return Err(unsaved(&skipped.path, &skipped.reason.to_string()));
        }
        self.0.space.secure_records().await?;
        let (mut after, mut verified) = (None, 0);
        loop {
            let mut page = self.0.index.page(after.as_ref(), ROUND_PATHS_MAX)?;
            let Some((last, _)) = page.last() else { return Ok(verified) };
            after = Some(last.clone());
            page.retain(|(_, record)| record.file.is_some());
            verified += page.len() as u64;
            let (folder, page) = (self.clone(), Arc::new(page));
            let files = page.clone();
            let reread = offload(&*self.0.runtime, move || folder.reread(&files));
            futures::try_join!(reread, self.download(&page))?;
        }
    }

    /// Removes every synced file and the client's directory, if [`Self::verify_stored`] passes.
    /// Afterwards the folder is paused until it is attached again.
    pub async fn clear_for_travel(&self) -> Result<Cleared> {
        self.verify_stored().await?;
        let selection = self.selection();
        let evicted = self.remove_copies(None, true).await;
        let status = self.status();
        let unsaved = (status.files + status.queued > 0).then(|| {
            Error::Invalid(
                "some files changed meanwhile; close what writes to them and try again".into(),
            )
        });
        let removed = match evicted.and_then(|evicted| unsaved.map_or(Ok(evicted), Err)) {
            Ok(evicted) => evicted.removed,
            Err(error) => return self.select(|now| *now = selection).and(Err(error)),
        };
        let shared = self.0.clone();
        offload(&*self.0.runtime, move || {
            shared.discard_displaced(None);
            let tree = shared.open_tree()?;
            let left = remove_remains(&shared.root)?;
            if let (Err(trouble), true) = (tree.flush_disk(), tree.can_flush_disk()) {
                return Err(shared.disk_error(trouble));
            }
            Ok(Cleared { removed, left })
        })
        .await
    }

    /// Checks that the stores serve these versions whole.
    async fn download(&self, files: &[(DocPath, Record)]) -> Result<()> {
        match self.not_served(files).await?.first() {
            Some((path, error)) => Err(unsaved(path.as_str(), &error.to_string())),
            None => Ok(()),
        }
    }

    /// Checks that these files' bytes are as recorded, whatever their stamps say.
    fn reread(&self, files: &[(DocPath, Record)]) -> Result<()> {
        let (tree, key) = (Arc::new(self.0.open_tree()?), self.0.space.content_key());
        let reread = |(path, record): &(DocPath, Record)| {
            let is_same = record.file.is_some_and(|copy| {
                let source =
                    FileSource::new(tree.clone(), path.clone(), copy.stamp, Meter::default());
                source.hash(&key) == Ok(copy.info.hash)
            });
            is_same.then_some(()).ok_or_else(|| {
                Error::Invalid(format!(
                    "the file {path} differs from its stored version; save it again, then retry"
                ))
            })
        };
        map_all(files, reread).into_iter().collect()
    }
}

/// Removes the files that are as they were last saved, and the client's directory, from a folder that
/// no space syncs any longer. It needs no key and no store, and so checks no stored copy.
pub fn clear_unchecked(root: &Path) -> Result<Cleared> {
    let (tree, saved, removed) =
        (Tree::open(root, None, 0)?, tally::saved(root), AtomicU64::new(0));
    let files = Mutex::new(Vec::new());
    tree.walk(None, &Ignores::load(root)?, &|path, local| {
        if let Local::File(stamp) = local
            && saved.contains(&tally::fingerprint(path, &stamp))
        {
            files.lock().push((path.clone(), stamp));
        }
    })?;
    map_all(&files.into_inner(), |(path, stamp)| {
        // One that has changed since, is open for writing or cannot be removed, is listed as left.
        if tree.look(path) == Local::File(*stamp)
            && !tree.is_being_written(path)
            && fs::remove_file(root.join(path.as_str())).is_ok()
        {
            removed.fetch_add(1, Relaxed);
        }
    });
    Ok(Cleared { removed: removed.into_inner(), left: remove_remains(root)? })
}

/// Removes the client's directory and every empty folder, and lists what is left.
fn remove_remains(root: &Path) -> Result<Vec<String>> {
    let mut left = Vec::new();
    fs::remove_dir_all(root.join(CLIENT_DIRECTORY))
        .and_then(|()| remove_empty_folders(root, "", &mut left))
        .map_err(|error| Error::io(root, error))?;
    left.sort();
    Ok(left)
}

impl SkipReason {
    /// Whether the path may hold a user's bytes that the stores lack.
    fn hides_work(&self) -> bool {
        matches!(self, Self::BadName(_) | Self::ReadOnly | Self::TooLarge | Self::Failed(_))
    }
}

fn unsaved(path: &str, why: &str) -> Error {
    Error::Invalid(format!("{path:?} is not safely stored: {why}"))
}

/// Folder names are titles too. Lists whatever else is there.
fn remove_empty_folders(directory: &Path, prefix: &str, left: &mut Vec<String>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
        let before = left.len();
        let emptied = entry.file_type()?.is_dir()
            && remove_empty_folders(&entry.path(), &format!("{name}/"), left).is_ok()
            && (left.len() > before || fs::remove_dir(entry.path()).is_ok());
        if !emptied {
            left.push(name);
        }
    }
    Ok(())
}
