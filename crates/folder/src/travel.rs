//! Emptying a folder before a journey, once the stores are known to hold all of it.

use std::{fs, io, path::Path, sync::Arc};

use cranny_engine::{Fetch, Sink};
use cranny_format::DocPath;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Folder, Result, SkipReason,
    disk::{CLIENT_DIRECTORY, FileSource, Tree, Trouble},
    index::Record,
    job::Meter,
    limits::ROUND_PATHS_MAX,
    workers::{map_all, offload},
};

/// While one batch is downloaded, the next ones are read from the disk.
const BATCHES_AT_ONCE: usize = 3;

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
        self.0.space.secure_own_log().await?;
        let paths = self.recorded(None).await?.into_iter().filter(|(_, is_file)| *is_file);
        let paths: Vec<_> = paths.map(|(path, _)| path).collect();
        let batches: Vec<_> =
            paths.chunks(ROUND_PATHS_MAX).map(|batch| self.verify(batch)).collect();
        stream::iter(batches).buffered(BATCHES_AT_ONCE).try_collect::<()>().await?;
        Ok(paths.len() as u64)
    }

    /// Removes every synced file and the client's directory, if [`Self::verify_stored`] passes.
    /// Afterwards the folder is paused until it is attached again.
    pub async fn clear_for_travel(&self) -> Result<Cleared> {
        self.verify_stored().await?;
        let selection = self.selection();
        let evicted = self.unfollow(None).await;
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
            let (tree, root) = (shared.open_tree()?, &shared.root);
            let mut left = Vec::new();
            fs::remove_dir_all(root.join(CLIENT_DIRECTORY))
                .and_then(|()| remove_empty_folders(root, "", &mut left))
                .map_err(|error| Error::io(root, error))?;
            if Tree::CAN_FLUSH_DISK {
                tree.flush_disk().map_err(|trouble| shared.disk_error(trouble))?;
            }
            left.sort();
            Ok(Cleared { removed, left })
        })
        .await
    }

    async fn verify(&self, batch: &[DocPath]) -> Result<()> {
        let (folder, paths) = (self.clone(), batch.to_vec());
        let records = offload(&*self.0.runtime, move || folder.reread(&paths)).await?;
        let sink = Arc::new(Discard);
        let fetch = |one: &Record| Fetch { version: one.version, have: None, sink: sink.clone() };
        let results = self.0.space.fetch(records.iter().map(fetch).collect()).await;
        for (path, result) in batch.iter().zip(results) {
            result.map_err(|error| match error.is_transient() || error.is_fatal() {
                true => error.into(),
                false => unsaved(path.as_str(), &error.to_string()),
            })?;
        }
        Ok(())
    }

    /// The records of files whose bytes are as recorded, whatever their stamps say.
    fn reread(&self, paths: &[DocPath]) -> Result<Vec<Record>> {
        let (tree, key) = (Arc::new(self.0.open_tree()?), self.0.space.content_key());
        let reread = |path: &DocPath| {
            let record = self.0.index.record(path)?;
            let copy = record.as_ref().and_then(|record| record.file).ok_or(Trouble::Changed);
            let same = copy.and_then(|copy| {
                let source =
                    FileSource::new(tree.clone(), path.clone(), copy.stamp, Meter::default());
                Ok(source.hash(&key)? == copy.info.hash)
            });
            record.filter(|_| same == Ok(true)).ok_or_else(|| {
                Error::Invalid(format!(
                    "the file {path} differs from its stored version; save it again, then retry"
                ))
            })
        };
        map_all(paths, reread).into_iter().collect()
    }
}

impl SkipReason {
    /// Whether the path may hold a user's bytes that the stores lack.
    fn hides_work(&self) -> bool {
        matches!(self, Self::BadName(_) | Self::ReadOnly | Self::TooLarge | Self::Failed(_))
    }
}

/// Takes chunks that the engine has verified, and keeps none.
struct Discard;

impl Sink for Discard {
    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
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
