//! Emptying a folder before a journey, once the stores are known to hold all of it.

use std::{
    fs, io,
    iter::successors,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cranny_format::DocPath;
use cranny_platform::{directory::Directory, files};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Folder, Result, Selection, SkipReason,
    disk::{CLIENT_DIRECTORY, FileSource, Local, Tree},
    ignores::Ignores,
    index::Record,
    job::Meter,
    limits::ROUND_PATHS_MAX,
    plan::Wish,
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
    #[boxed]
    pub async fn verify_stored(&self) -> Result<u64> {
        let status = self.sync().await?;
        if let Some(path) = status.queued_paths.first() {
            let why = match status.holds().count() {
                0 => "it keeps changing; close the program that writes to it",
                _ => "changes are held; confirm or undo them with `cranny deletions`",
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

    /// Removes every synced file, if [`Self::verify_stored`] passes, and counts them. Then it calls
    /// `shut`, which must see to it that the folder is never opened again.
    ///
    /// If that is not reached or fails, the folder follows what it did, and fetches its files again.
    pub async fn clear_for_travel<E: From<Error>>(
        &self,
        shut: impl FnOnce() -> Result<(), E>,
    ) -> Result<u64, E> {
        self.verify_stored().await?;
        let mut pause = FollowingNothing::begin(self);
        let removed = self.remove_copies(None, true).await?.removed;
        let status = self.status();
        if status.files + status.queued > 0 {
            let why = "some files changed meanwhile; close what writes to them and try again";
            return Err(Error::Invalid(why.into()).into());
        }
        self.discard_displaced().await?;
        shut()?;
        pause.before = None;
        Ok(removed)
    }

    /// Deletes the files that were lately replaced or removed, without the usual wait for a late writer.
    #[boxed]
    pub async fn discard_displaced(&self) -> Result<()> {
        if self.0.state.lock().displaced.is_empty() {
            return Ok(());
        }
        let shared = self.0.clone();
        let discard = move || {
            shared.discard_displaced(None);
            Ok(())
        };
        offload(&*self.0.runtime, discard).await
    }

    /// Deletes the downloads and replaced files that lie hidden in a folder which no space syncs any longer.
    /// One that its user has written to comes back into sight.
    pub fn discard_hidden(root: &Path) -> Result<()> {
        let tree = Tree::open(root, None, u128::MAX)?;
        let discarded =
            tree.discard_leftovers(None).and_then(|()| tree.discard_partials(|_| false));
        discarded.map_err(|_| Error::Paused("the folder's hidden files cannot be removed".into()))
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

/// Has a folder follow nothing, in memory only, so that neither a kill nor a drop leaves it so.
struct FollowingNothing<'a> {
    folder: &'a Folder,
    before: Option<Selection>,
}

impl<'a> FollowingNothing<'a> {
    fn begin(folder: &'a Folder) -> Self {
        let before = folder.selection();
        let mut nothing = before.clone();
        nothing.set(None, false);
        folder.0.state.lock().selection = nothing.into();
        Self { folder, before: Some(before) }
    }
}

impl Drop for FollowingNothing<'_> {
    fn drop(&mut self) {
        let Some(before) = self.before.take() else { return };
        let mut state = self.folder.0.state.lock();
        state.selection = before.into();
        state.wishes.retain(|_, wish| *wish != Wish::Evict);
        drop(state);
        self.folder.0.rescan();
    }
}

/// Removes the files that are as they were last saved, and the client's directory, from a folder that
/// no space syncs any longer. It needs no key and no store, and so checks no stored copy.
/// On a disk whose stamps may hide a write it cannot tell which those are, and leaves them all.
///
/// If it is stopped, another call finishes the job.
pub fn clear_unchecked(root: &Path) -> Result<Cleared> {
    let removed = match tally::saved(root).is_empty() {
        true => 0,
        false => remove_saved(root)?,
    };
    // The tally goes with the client's directory, and must outlast the files that it lists.
    flush_removals(root)?;
    Ok(Cleared { removed, left: remove_remains(root)? })
}

/// Makes whatever has been removed from a folder, or the folder's own removal, outlast a power cut.
pub fn flush_removals(root: &Path) -> Result<()> {
    let Some(nearest) = root.ancestors().find(|it| it.is_dir()) else { return Ok(()) };
    let flushed = Directory::open(nearest).and_then(|it| match it.is_on_local_disk() {
        true => it.flush_disk(),
        // Not every such file system can flush a directory.
        false => files::sync_dir(nearest).or(Ok(())),
    });
    flushed.map_err(|error| Error::io(nearest, error))
}

fn remove_saved(root: &Path) -> Result<u64> {
    let (tree, saved, removed) =
        (Tree::open(root, None, 0)?, tally::saved(root), AtomicU64::new(0));
    if !tree.stamps_every_write() {
        return Ok(0);
    }
    let files = Mutex::new(Vec::new());
    tree.walk(None, &Ignores::find(&tree, root)?, &|path, local| {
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
            let mut emptied = successors(path.parent(), DocPath::parent);
            let _ = emptied.try_for_each(|folder| fs::remove_dir(root.join(folder.as_str())));
        }
    });
    Ok(removed.into_inner())
}

/// Removes the client's directory and the trees of empty folders, and lists what is left.
fn remove_remains(root: &Path) -> Result<Vec<String>> {
    let mut left = Vec::new();
    let removed = match fs::remove_dir_all(root.join(CLIENT_DIRECTORY)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ if !root.exists() => Ok(()),
        _ => remove_empty_trees(root, &mut left),
    };
    removed.map_err(|error| Error::io(root, error))?;
    left.sort();
    Ok(left)
}

impl SkipReason {
    /// Whether the path may hold a user's bytes that the stores lack.
    fn hides_work(&self) -> bool {
        matches!(
            self,
            Self::BadName(_) | Self::Undone | Self::ReadOnly | Self::TooLarge | Self::Failed(_)
        )
    }
}

fn unsaved(path: &str, why: &str) -> Error {
    Error::Invalid(format!("{path:?} is not safely stored: {why}"))
}

/// Folder names are titles too, so each tree that holds only folders goes. One that holds more is listed
/// and left whole: it may be a program's, whose empty folders mean something.
fn remove_empty_trees(root: &Path, left: &mut Vec<String>) -> io::Result<()> {
    let disk = Directory::open(root)?.node()?.device;
    for entry in fs::read_dir(root)? {
        let (entry, before, mut folders) = (entry?, left.len(), Vec::new());
        let name = entry.file_name().to_string_lossy().into_owned();
        sort_out(&entry.path(), name.clone(), disk, &mut folders, left);
        if left.len() == before && folders.iter().try_for_each(fs::remove_dir).is_err() {
            left.push(name);
        }
    }
    Ok(())
}

/// Lists a tree's folders on one disk, innermost first, and the names of everything else.
fn sort_out(
    path: &Path,
    name: String,
    disk: u64,
    folders: &mut Vec<PathBuf>,
    rest: &mut Vec<String>,
) {
    let is_folder = is_directory(path) && is_part_of(path, disk);
    let Some(Ok(entries)) = is_folder.then(|| fs::read_dir(path)) else { return rest.push(name) };
    for entry in entries.flatten() {
        let name = format!("{name}/{}", entry.file_name().to_string_lossy());
        sort_out(&entry.path(), name, disk, folders, rest);
    }
    folders.push(path.to_owned());
}

/// Removes all that a directory holds. It follows no link and enters no mount, and fails if one is left.
pub fn remove_contents(dir: &Path) -> io::Result<()> {
    let disk = Directory::open(dir)?.node()?.device;
    let remove = |entry: io::Result<fs::DirEntry>| match entry?.path() {
        path if !is_directory(&path) => fs::remove_file(path),
        path if is_part_of(&path, disk) => remove_contents(&path).and(fs::remove_dir(path)),
        path => Err(io::Error::other(format!("{path:?} is on another disk, or cannot be read"))),
    };
    // One that stays must not keep the others.
    Vec::from_iter(fs::read_dir(dir)?.map(remove)).into_iter().collect()
}

fn is_directory(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|it| it.is_dir())
}

/// Whether a directory lies on this disk, with nothing mounted on it.
fn is_part_of(dir: &Path, disk: u64) -> bool {
    Directory::open(dir).and_then(|it| it.node()).is_ok_and(|it| it.device == disk && !it.is_mount)
}
