//! Finding the paths at which the disk or the space differs from the index.
//!
//! The index is reduced to a few words per path, against which the disk and the space are streamed.
//! Only differences are kept, so a large folder needs little memory.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cranny_engine::{Space, databases::database_of};
use cranny_format::DocPath;
use parking_lot::Mutex;

use crate::{
    Result, Selection, Skipped,
    database::holds_rows,
    disk::{FileId, Local, Tree},
    ignores::Ignores,
    index::{Index, Record},
    shuffles::Sighting,
    workers::map_all,
};

/// What a survey compares.
pub struct Survey<'a> {
    pub index: &'a Index,
    pub tree: &'a Tree,
    pub ignores: &'a Ignores,
    /// The subtree, or `None` for the whole folder.
    pub scope: Option<&'a DocPath>,
    /// The space and what is followed of it, unless only the disk is compared.
    pub remote: Option<(&'a Space, &'a Selection)>,
}

/// The paths that need a closer look.
#[derive(Default)]
pub struct Differences {
    /// Recorded paths at which the disk differs, each with whether it held a file.
    pub changed: Vec<(DocPath, bool)>,
    /// Unrecorded paths on the disk.
    pub new: Vec<DocPath>,
    /// Other recorded paths at which the space may differ, or whose files are to be read again.
    pub stale: Vec<DocPath>,
    /// Followed paths that the index lacks.
    pub lacking: Vec<DocPath>,
    /// The recorded files that are not at their paths.
    pub left: Vec<Sighting>,
    /// The files that are where no record has them.
    pub arrived: Vec<Sighting>,
    pub bad_names: Vec<Skipped>,
    pub has_hard_links: bool,
    /// All recorded files with their sizes, if the whole of a disk was surveyed whose stamps may hide a write.
    pub unstamped: Vec<(DocPath, u64)>,
    /// Paths of which the survey cannot tell. A program may be writing one through a memory map, and no
    /// watcher hears of that until it lets go.
    pub unsure: Vec<DocPath>,
    /// Rule files that the survey did not obey. If there is one, the rest does not count.
    pub new_rule_files: Vec<String>,
}

/// A record, in brief.
struct Known {
    /// The hash of the file's stamp, or of `None` for a folder.
    local: u64,
    remote: u64,
    local_agrees: AtomicBool,
    remote_agrees: AtomicBool,
}

impl Differences {
    /// Keeps of these paths only that they need a look, since their records have changed.
    pub fn doubt(&mut self, paths: &HashSet<DocPath>) {
        let changed = self.changed.extract_if(.., |(path, _)| paths.contains(path)).map(|it| it.0);
        self.unsure.extend(changed.chain(self.new.extract_if(.., |path| paths.contains(path))));
        self.left.retain(|it| !paths.contains(&it.path));
        self.arrived.retain(|it| !paths.contains(&it.path));
    }

    fn note_changed(&mut self, now: Option<FileId>, path: DocPath, record: &Record) {
        let before = record.file.map(|copy| copy.stamp.id());
        if before != now {
            let is_shared = before.is_some() && now.is_some();
            let sighting = |file| Sighting { file, path: path.clone(), is_shared };
            self.left.extend(before.map(sighting));
            self.arrived.extend(now.map(sighting));
        }
        self.changed.push((path, before.is_some()));
    }
}

impl Survey<'_> {
    /// Compares, showing each record to `note` on the way.
    pub fn run(&self, mut note: impl FnMut(&DocPath, &Record)) -> Result<Differences> {
        if self.scope.is_none() {
            // These belong to the folder as soon as they are written to.
            self.tree.rescue_unseen();
        }
        let hasher = RandomState::new();
        // Its keys are keyed hashes already.
        let mut known = HashMap::with_hasher(foldhash::fast::FixedState::default());
        let mut unstamped = Vec::new();
        let doubts_stamps = self.scope.is_none() && !self.tree.stamps_every_write();
        self.index.each(self.scope, |path, record| {
            note(&path, &record);
            let trusted = record.file.is_none_or(|copy| copy.trusted);
            let brief = Known {
                local: hasher.hash_one((trusted, record.file.map(|copy| copy.stamp))),
                remote: hasher.hash_one((record.version, &record.twins, &record.conflict_of)),
                local_agrees: false.into(),
                remote_agrees: self.remote.is_none().into(),
            };
            known.insert(hasher.hash_one(&path), brief);
            unstamped.extend(record.file.filter(|_| doubts_stamps).map(|it| (path, it.stamp.size)));
        })?;
        let find = |path: &DocPath| known.get(&hasher.hash_one(path));

        let (new, differing) = (Mutex::new(Vec::new()), Mutex::new(HashMap::new()));
        let found = self.tree.walk(self.scope, self.ignores, &|path, local| {
            let stamp = match local {
                Local::File(stamp) => Some(Some(stamp)),
                Local::Folder { .. } => Some(None),
                _ => None,
            };
            match find(path) {
                Some(known) => {
                    let agrees = stamp.is_some_and(|s| hasher.hash_one((true, s)) == known.local);
                    known.local_agrees.store(agrees, Relaxed);
                    if let Some(stamp) = stamp.flatten().filter(|_| !agrees) {
                        differing.lock().insert(path.clone(), stamp.id());
                    }
                }
                None if local == (Local::Folder { empty: false }) => {}
                None => new.lock().push((path.clone(), stamp.flatten().map(|stamp| stamp.id()))),
            }
        })?;
        let (mut differences, differing) = (
            Differences {
                bad_names: found.bad_names,
                has_hard_links: found.has_hard_links,
                new_rule_files: found.new_rule_files,
                ..Default::default()
            },
            differing.into_inner(),
        );
        // A database can gain rows with no change to its main file.
        let filled = found.ignored_logs.iter().filter(|(log, _)| holds_rows(self.tree, log));
        differences.stale.extend(filled.filter_map(|(log, _)| Some(database_of(log)?.0)));
        for (path, file) in new.into_inner() {
            let sighting = |file| Sighting { file, path: path.clone(), is_shared: false };
            differences.arrived.extend(file.map(sighting));
            differences.new.push(path);
        }

        if let Some((space, selection)) = self.remote {
            for root in selection.roots() {
                for entry in space.entries(root.as_ref()) {
                    let entry = entry?;
                    let remote = hasher.hash_one((entry.version, &entry.twins, &entry.conflict_of));
                    match find(&entry.path) {
                        Some(known) => known.remote_agrees.store(known.remote == remote, Relaxed),
                        None if selection.contains(&entry.path) => {
                            differences.lacking.push(entry.path)
                        }
                        None => {}
                    }
                }
            }
        }

        let agreement = |k: &Known| (k.local_agrees.load(Relaxed), k.remote_agrees.load(Relaxed));
        // The watcher may have heard of a write that the stamp does not show.
        let named = self.scope.filter(|it| find(it).is_some() && !self.tree.stamps_every_write());
        if named.is_some() || known.values().any(|known| agreement(known) != (true, true)) {
            self.index.each(self.scope, |path, record| match find(&path).map(agreement) {
                Some((false, _)) => {
                    differences.note_changed(differing.get(&path).copied(), path, &record)
                }
                Some((true, agrees)) if !agrees || named == Some(&path) => {
                    differences.stale.push(path)
                }
                _ => {}
            })?;
        }
        if self.tree.is_on_local_disk() && differences.new_rule_files.is_empty() {
            let open =
                |(it, _): &(DocPath, u64)| self.tree.is_being_written(it).then(|| it.clone());
            differences.unsure = map_all(&unstamped, open).into_iter().flatten().collect();
        }
        Ok(Differences { unstamped, ..differences })
    }
}
