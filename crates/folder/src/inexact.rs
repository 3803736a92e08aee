//! A backup of both the home and the folder that is no exact snapshot.
//!
//! The two are then of one age, so their differences would pass for the user's changes. But a backup
//! may leave files out, or be read while a sync goes on. Two things tell
//! such a difference from the user's: a file is a copy of a version that its path has held, or it is
//! missing from a directory that nobody has changed since the restore.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::{FileInfo, Revision};
use cranny_format::{DocPath, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    adoption::{Likeness, has_time_of, recognise},
    disk::{FileSource, Local, Tree},
    folder::Shared,
    index::Record,
    job::Meter,
    latecomers::made_ns,
    limits::JOB_BYTES_MAX,
    past::lineage::each_history,
};

/// What the marker said of a restore. The index keeps it until the device has caught up.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Comeback {
    /// When the marker came back.
    at_ns: i64,
    keeps_times: bool,
}

/// The record that each path is to have, if any.
pub type Corrections = BTreeMap<DocPath, Option<Record>>;

/// What is on the disk at a path, and what the index has there.
struct Difference {
    local: Local,
    record: Option<Record>,
}

impl Shared {
    /// Notes a restore that has left the folder and the index of one age, before a dating hides it.
    pub fn note_comeback(&self, tree: &Tree) -> Result<()> {
        if self.state.lock().loaded || self.index.comeback()?.is_some() {
            return Ok(());
        }
        let dating = tree.dating().map_err(|trouble| self.disk_error(trouble))?;
        let Some(at_ns) = dating.copied_at_ns else { return Ok(()) };
        self.index.set_comeback(Some(&Comeback { at_ns, keeps_times: dating.retimed_ns.is_none() }))
    }

    /// Notes that the index fits the restored folder, so that later differences are the user's.
    pub fn end_comeback(&self, tree: &Tree) -> Result<()> {
        self.grow_older(tree, false)?;
        self.index.set_comeback(None)
    }
}

impl Comeback {
    /// Adds to the `corrections` what the backup explains of the differences at these paths.
    pub fn explain<'a>(
        &self,
        shared: &Shared,
        tree: &Arc<Tree>,
        paths: impl Iterator<Item = &'a DocPath>,
        corrections: &mut Corrections,
    ) -> Result<()> {
        let mut differences = HashMap::new();
        for path in paths {
            let record = shared.index.record(path)?;
            differences.insert(path, Difference { local: tree.look(path), record });
        }
        self.recognise_versions(shared, tree, &differences, corrections)?;
        forget_left_out(shared, tree, &differences, corrections)
    }

    /// Gives each copy of a version that version's record.
    fn recognise_versions(
        &self,
        shared: &Shared,
        tree: &Arc<Tree>,
        differences: &HashMap<&DocPath, Difference>,
        corrections: &mut Corrections,
    ) -> Result<()> {
        let mut likenesses = HashMap::<_, Vec<_>>::new();
        each_history(&shared.space, |history| {
            for one in history {
                if let Some((path, found)) =
                    one.path.as_ref().and_then(|path| differences.get_key_value(path))
                    && !corrections.contains_key(*path)
                    && self.may_be_copy_of(one, tree, path, found)
                {
                    likenesses.entry(*path).or_default().push(one.clone());
                }
            }
        })?;
        let moved = |(path, record): (&DocPath, &Option<Record>)| {
            Some((record.as_ref()?.file?.stamp.id(), path.clone()))
        };
        let origins: HashMap<_, _> = corrections.iter().filter_map(moved).collect();
        let displaced = displaced_by_user(tree, differences);
        for (path, versions) in likenesses {
            let Difference { local, record } = &differences[path];
            let Local::File(stamp) = *local else {
                let deserved = versions.first().map(|one| Record {
                    version: one.version,
                    twins: Vec::new(),
                    conflict_of: None,
                    mine: one.author == shared.device,
                    file: None,
                });
                corrections.insert(path.clone(), deserved);
                continue;
            };
            let origin = origins.get(&stamp.id());
            if origin.is_some_and(|origin| !is_left_out(tree, origin)) {
                continue;
            }
            let source = FileSource::new(tree.clone(), path.clone(), stamp, Meter::default());
            let hash = source.hash(&shared.space.content_key()).ok();
            let hash = hash.filter(|it| recorded(record).is_none_or(|file| file.hash != *it));
            // Its user may have given it back an earlier name.
            let hash = hash.filter(|it| !displaced.contains(it));
            let like = Vec::from_iter(versions.iter().map(|it| Likeness::of(it, shared.device)));
            if let Some(deserved) = hash.and_then(|hash| recognise(&like, hash, stamp, false)) {
                corrections.insert(path.clone(), Some(deserved));
                corrections.extend(origin.map(|origin| (origin.clone(), None)));
            }
        }
        Ok(())
    }

    /// Whether only its bytes could tell what is at a path from a version that is not the recorded one.
    fn may_be_copy_of(
        &self,
        version: &Revision,
        tree: &Tree,
        path: &DocPath,
        Difference { local, record }: &Difference,
    ) -> bool {
        match (local, &version.file) {
            (Local::File(stamp), Some(file)) => {
                let was = recorded(record);
                // A user may write earlier bytes on purpose, but cannot know later ones.
                let is_later =
                    was.is_none_or(|it| it.attributes.modified_ns < file.attributes.modified_ns);
                file.size == stamp.size
                    && was.is_none_or(|it| it.hash != file.hash)
                    && (has_time_of(file, stamp) || !self.keeps_times && is_later)
                    // A job compares the present version, and holds nothing else up.
                    && !(version.live && record.is_none() && stamp.size > JOB_BYTES_MAX)
            }
            (Local::Folder { empty: true }, None) => {
                record.is_none()
                    && !version.live
                    && tree.folder_at(path).is_ok_and(|node| node.modified_ns < self.at_ns)
            }
            _ => false,
        }
    }
}

/// The contents of the recorded files that the user may have moved. A file with one of them is no stale copy:
/// removing it, while its recorded path is saved as deleted, would leave neither.
fn displaced_by_user(tree: &Tree, differences: &HashMap<&DocPath, Difference>) -> HashSet<Hash> {
    let displaced = differences.iter().filter_map(|(path, Difference { local, record })| {
        let file = recorded(record)?;
        let stays =
            matches!(local, Local::File(it) if it.size == file.size && has_time_of(&file, it));
        (!stays && !is_left_out(tree, path)).then_some(file.hash)
    });
    displaced.collect()
}

/// Has what is missing fetched again, if the backup plainly lacks something. It may then lack more,
/// in directories that the user has changed since.
fn forget_left_out(
    shared: &Shared,
    tree: &Tree,
    differences: &HashMap<&DocPath, Difference>,
    corrections: &mut Corrections,
) -> Result<()> {
    // A renamed file is found later by its inode or, if it is large, by its bytes.
    let (mut inodes, mut large) = (HashSet::new(), HashMap::<_, Vec<_>>::new());
    for (path, Difference { local, record }) in differences {
        if let Local::File(stamp) = local {
            inodes.insert(stamp.id());
            if stamp.size > JOB_BYTES_MAX && record.is_none() && !corrections.contains_key(*path) {
                large.entry(stamp.size).or_default().push(stamp);
            }
        }
    }
    let mut missing = Vec::new();
    for (path, Difference { local, record }) in differences {
        let (Local::Absent, Some(record)) = (local, record) else { continue };
        let has_moved = record.file.is_some_and(|copy| {
            let file = FileInfo { attributes: copy.stamp.attributes(), ..copy.info };
            inodes.contains(&copy.stamp.id())
                || large.get(&file.size).into_iter().flatten().any(|it| has_time_of(&file, it))
        });
        if !has_moved && !corrections.contains_key(*path) {
            missing.push((*path, record.version));
        }
    }
    let mut is_partial = false;
    for (path, version) in &missing {
        // One that the space has left behind may have been deleted just before the backup.
        is_partial = is_partial || is_left_out(tree, path) && shared.space.stands(*version)?;
    }
    if is_partial {
        corrections.extend(missing.into_iter().map(|(path, _)| (path.clone(), None)));
    }
    Ok(())
}

/// Whether a path has been missing ever since the restore: deleting it would have changed its
/// directory, which still has the time that the backup program gave it.
fn is_left_out(tree: &Tree, path: &DocPath) -> bool {
    tree.look(path) == Local::Absent
        && tree.folder_above(path).is_ok_and(|above| above.modified_ns < made_ns(&above.into()))
}

fn recorded(record: &Option<Record>) -> Option<FileInfo> {
    Some(record.as_ref()?.file?.info)
}
