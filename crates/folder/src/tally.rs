//! Counting unsaved files while the encrypted database cannot be opened.
//!
//! The tally is a file of 8-byte fingerprints, one for each synced file's path and stamp. Writing a
//! fingerprint a second time cancels it. A stamp holds an inode number and times to the nanosecond,
//! so a title cannot be guessed from the fingerprint of a file that is gone. The tally is only a
//! hint: it is never flushed, and is mended at each start.

use std::{
    collections::HashSet,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use cranny_format::{DocPath, encode};
use cranny_platform::directory::Directory;

use crate::{
    Result,
    database::holds_rows,
    disk::{CLIENT_DIRECTORY, Local, Stamp, Tree},
    ignores::Ignores,
};

/// Its name in the client's directory.
const TALLY_FILE: &str = "tally";

/// The name under which it is kept when the device joins the space again.
const FORMER_FILE: &str = "former-tally";

/// The name of the list of those whose content the stores have lost since.
const LOST_FILE: &str = "lost";

/// Stands for one path with one stamp.
pub type Fingerprint = [u8; 8];

/// Roughly how many files were added, changed or deleted since they were last saved.
///
/// A changed file shows both as a new fingerprint and as a missing one, so the larger of the two
/// counts is taken. The result is zero only if nothing changed, and no file is open for writing.
/// There is none if no stamp shows a change, on a disk whose stamps may hide one.
pub fn count_unsaved(root: &Path) -> Result<Option<u64>> {
    let tree = Tree::open(root, None, 0)?;
    let saved = saved(root);
    let (same, other) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let count = |path: &DocPath, stamp: Stamp| {
        let is_same = saved.contains(&fingerprint(path, &stamp)) && !tree.is_being_written(path);
        if is_same { &same } else { &other }.fetch_add(1, Relaxed);
    };
    let found = tree.walk(None, &Ignores::find(&tree, root)?, &|path, local| {
        match local {
            Local::File(stamp) => count(path, stamp),
            // It has moved on, and may be anywhere.
            Local::Absent => _ = other.fetch_add(1, Relaxed),
            _ => {}
        }
    })?;
    for (log, stamp) in found.ignored_logs.iter().filter(|(log, _)| holds_rows(&tree, log)) {
        count(log, *stamp);
    }
    let (same, other) = (same.into_inner(), other.into_inner());
    let changed = other.max(saved.len().saturating_sub(same)) + tree.count_unseen_writes();
    Ok((changed > 0 || same == 0 || tree.stamps_every_write()).then_some(changed as u64))
}

/// The fingerprints of the files that were saved.
pub(crate) fn saved(root: &Path) -> HashSet<Fingerprint> {
    let mut saved = HashSet::new();
    for fingerprint in read(root, TALLY_FILE) {
        if !saved.remove(&fingerprint) {
            saved.insert(fingerprint);
        }
    }
    read(root, LOST_FILE).iter().for_each(|lost| _ = saved.remove(lost));
    saved
}

/// How many entries the tally has. That is about as many as the folder has files, or more.
pub(crate) fn entries(root: &Path) -> u64 {
    fs::metadata(location(root, TALLY_FILE))
        .map_or(0, |it| it.len() / size_of::<Fingerprint>() as u64)
}

/// Says which files no longer count as saved.
pub(crate) fn set_lost(root: &Path, fingerprints: &[Fingerprint]) {
    if read(root, LOST_FILE) != fingerprints {
        let _ = fs::remove_file(location(root, LOST_FILE));
        let _ = append(root, LOST_FILE, fingerprints);
    }
}

/// The fingerprints that an earlier enrolment left.
pub(crate) fn former(root: &Path) -> HashSet<Fingerprint> {
    read(root, FORMER_FILE).into_iter().collect()
}

pub(crate) fn keep_as_former(root: &Path, fingerprints: HashSet<Fingerprint>) {
    if !fingerprints.is_empty() {
        let _ = append(root, FORMER_FILE, &Vec::from_iter(fingerprints));
    }
}

pub(crate) fn drop_former(root: &Path) {
    let _ = fs::remove_file(location(root, FORMER_FILE));
}

pub(crate) fn fingerprint(path: &DocPath, stamp: &Stamp) -> Fingerprint {
    let hash = blake3::hash(&encode(&(path, stamp)));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Adds or cancels fingerprints.
pub(crate) fn toggle(root: &Path, fingerprints: &[Fingerprint]) {
    if !fingerprints.is_empty() {
        let _ = append(root, TALLY_FILE, fingerprints);
    }
}

/// Rewrites the tally if it is wrong or mostly cancelled.
pub(crate) fn mend(root: &Path, fingerprints: &[Fingerprint]) {
    let sum = |all: &[Fingerprint]| all.iter().fold(0, |sum, one| sum ^ u64::from_le_bytes(*one));
    let present = read(root, TALLY_FILE);
    if sum(&present) != sum(fingerprints) || present.len() > 2 * fingerprints.len() {
        let _ = fs::remove_file(location(root, TALLY_FILE));
        toggle(root, fingerprints);
    }
}

fn append(root: &Path, name: &str, fingerprints: &[Fingerprint]) -> io::Result<()> {
    let client = Directory::open(root)?.enter(CLIENT_DIRECTORY)?;
    client.append_to(name)?.write_all(fingerprints.as_flattened())
}

fn read(root: &Path, name: &str) -> Vec<Fingerprint> {
    fs::read(location(root, name)).unwrap_or_default().as_chunks().0.to_vec()
}

fn location(root: &Path, name: &str) -> PathBuf {
    root.join(CLIENT_DIRECTORY).join(name)
}
