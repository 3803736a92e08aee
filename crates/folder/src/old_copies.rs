//! Changes that a backup program could have made, which are [held](crate::Hold).
//!
//! A file with the bytes of a version that its path has left behind was either put back on purpose
//! or written by a restore, and nothing on the disk says which. It is saved without a question only
//! if it takes back its user's own work, and was not copied with its old time.

use std::collections::{BTreeSet, HashSet};

use cranny_engine::{DeviceInfo, Revision, Superseded, VersionRef, databases::hides_bond};
use cranny_format::{DeviceId, DocPath, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    adoption::{TIME_TOLERANCE_NS, has_time},
    disk::{FileSource, Local, Stamp},
    examine::{Case, Examiner, ancestors},
    folder::Shared,
    job::Meter,
    past::lineage::{is_withdrawal, lineage, original_of, versions_at},
    plan::Facts,
};

/// A held copy's size, time and hash, by which it stays held wherever it is moved.
pub type Mark = (u64, i64, Hash);

/// What a held copy that undoes a colleague's work was taken for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    of: VersionRef,
    /// The version that its path has on record.
    over: VersionRef,
}

impl Case {
    pub fn copied(&self) -> Option<(DocPath, Copied)> {
        let (of, over) = (self.copy_of?, self.facts.record.as_ref()?.version);
        Some((self.path.clone(), Copied { of, over }))
    }

    /// The versions that a change here supersedes. Whoever edits an old copy has not seen what came later.
    pub fn base(&self) -> Option<Vec<VersionRef>> {
        let recorded = self.facts.record.as_ref()?.base(self.facts.entry.as_ref());
        Some(self.copy_of.filter(|_| self.database.is_none()).map_or(recorded, |old| vec![old]))
    }
}

impl Examiner<'_> {
    /// The version that a changed file goes back to, behind a colleague's work. It has that one's
    /// bytes, or was held with them before its user edited or moved it.
    pub fn copy_of(
        &self,
        path: &DocPath,
        facts: &Facts,
        is_old: bool,
    ) -> Result<Option<VersionRef>> {
        let Some(record) = &facts.record else { return Ok(None) };
        if let Some((stamp, hash)) = facts.stamp().zip(facts.hash).filter(|_| is_old) {
            let copied = self.shared.space.superseded_like(path, Some((stamp.size, hash)))?;
            if let Some(version) = self.behind_colleague(path, facts, &copied)? {
                return Ok(Some(version));
            }
        }
        let held = self.shared.state.lock().overwrites.brake.copied.get(path).copied();
        Ok(held.filter(|it| it.over == record.version).map(|it| it.of))
    }

    /// Whether only its bytes can tell a changed file from an old copy.
    pub fn may_be_old_copy(&self, path: &DocPath, stamp: &Stamp) -> Result<bool> {
        let marks = (stamp.size, stamp.modified_ns, Hash([0; 20]))..;
        let next = self.shared.state.lock().overwrites.brake.marks.range(marks).next().copied();
        Ok(next.is_some_and(|(size, time, _)| (size, time) == (stamp.size, stamp.modified_ns))
            || self.may_be_outdated(path, stamp)?
            || !self.has_moved(path, stamp)
                && self.shared.space.has_had_size(&original_of(path), stamp.size)?)
    }

    /// Whether a file or empty folder that would be saved may be an old copy.
    pub fn is_old_copy(&self, path: &DocPath, facts: &Facts) -> Result<bool> {
        let Some(stamp) = self.stamp_of_change(path, &facts.local) else { return Ok(false) };
        let restore = self.past.restore.filter(|it| it.may_have_written(&stamp));
        let space = &self.shared.space;
        if facts.stamp().is_none() {
            let is_restored =
                restore.is_some_and(|it| !it.keeps_times || it.follows(stamp.modified_ns));
            return Ok(self.may_be_outdated(path, &Stamp::default())?
                || is_restored && !space.superseded_like(path, None)?.is_empty());
        }
        let Some(hash) = facts.hash else { return Ok(false) };
        let mark = (stamp.size, stamp.modified_ns, hash);
        if let Some(copy) = facts.copy().filter(|copy| copy.info.hash == hash) {
            // Some programs keep no permissions.
            return Ok(facts.has_new_mode && restore.is_some() && !stamp.is_same_file(&copy.stamp));
        } else if self.shared.state.lock().overwrites.brake.marks.contains(&mark) {
            return Ok(true);
        } else if self.has_moved(path, &stamp) {
            return Ok(false);
        } else if facts.record.is_none() && self.may_be_outdated(path, &stamp)? {
            return Ok(true);
        }

        let original = if facts.record.is_none() { original_of(path) } else { path.clone() };
        let copied = space.superseded_like(&original, Some((stamp.size, hash)))?;
        let is_current =
            |entry: &cranny_engine::Entry| entry.file.is_some_and(|it| it.hash == hash);
        if copied.is_empty() || space.entries_at(path)?.iter().any(is_current) {
            return Ok(false);
        }
        let olds = || copied.iter().map(|(_, old)| old);
        let has_old_time = olds().any(|old| was_given_time_of(old, &stamp));
        let may_have_lost_time = facts.record.is_none() && self.is_being_adopted(path, false)
            || restore.is_some_and(|it| {
                !it.keeps_times && !olds().any(|old| it.precedes(old, self.shared.device))
            });
        // Git returns to old bytes in its own files all the time, and all empty files are alike.
        let is_in_git = ancestors(path).any(|above| above.file_name() == ".git");
        let looks_copied = has_old_time || may_have_lost_time && stamp.size > 0;
        // A conflict copy is named after its version, so no backup has the other side under that name.
        let is_in_place = original == *path
            || copied.iter().any(|(it, _)| path.file_name().contains(&format!("{:.8}", it.id)));
        let may_undo = stamp.size > 0 && !is_in_git && is_in_place;
        Ok(looks_copied && self.shared.index.departed(path)? != Some(stamp.id())
            || may_undo && self.behind_colleague(&original, facts, &copied)?.is_some())
    }

    /// The stamp of a file or an empty folder.
    pub fn stamp_of_change(&self, path: &DocPath, local: &Local) -> Option<Stamp> {
        match local {
            Local::File(stamp) => Some(*stamp),
            Local::Folder { empty: true } => self.tree.folder_at(path).ok().map(Stamp::from),
            _ => None,
        }
    }

    /// Whether a file is recorded at another path, from which its user has moved it.
    pub fn has_moved(&self, path: &DocPath, stamp: &Stamp) -> bool {
        self.shared.state.lock().shuffles.origin_of(stamp).is_some_and(|origin| origin != path)
    }

    /// The latest of these versions, if going back to it takes back another person's change.
    fn behind_colleague(
        &self,
        path: &DocPath,
        facts: &Facts,
        copied: &[(VersionRef, Superseded)],
    ) -> Result<Option<VersionRef>> {
        let own = self.past.own_devices.get_or_init(|| self.shared.own_devices());
        let base = facts.record.as_ref().map(|record| record.version);
        let is_base = |doc| base.is_some_and(|it| it.doc == doc);
        let rank =
            |(it, old): &&(VersionRef, Superseded)| (is_base(it.doc), old.time, old.sequence);
        let Some((latest, old)) = copied.iter().max_by_key(rank) else { return Ok(None) };
        if self.is_other_side(base, *latest, old)? {
            return Ok(None);
        }
        let copied = HashSet::<_>::from_iter(copied.iter().map(|(version, _)| *version));
        for doc in BTreeSet::from_iter(base.iter().chain([latest]).map(|version| version.doc)) {
            let history = self.shared.space.history(doc)?;
            let up_to = |is_end: &dyn Fn(VersionRef) -> bool| {
                lineage(&history, &Vec::from_iter(history.iter().filter(|it| is_end(it.version))))
            };
            let (staying, had) = (up_to(&|it| copied.contains(&it)), up_to(&|it| Some(it) == base));
            let is_undone = |one: &Revision| {
                let parents = || history.iter().filter(|it| one.parents.contains(&it.version.id));
                let repeats = |it: &Revision| it.file.map(|f| f.hash) == one.file.map(|f| f.hash);
                match is_base(doc) {
                    true => had.contains(&one.version.id) && !parents().any(repeats),
                    false => parents().any(|it| {
                        it.path.as_ref() == Some(path) && !(repeats(it) && it.path == one.path)
                    }),
                }
            };
            let mut others = history.iter().filter(|one| {
                !own.contains(&one.author)
                    && !staying.contains(&one.version.id)
                    && !one.version.is_repack()
            });
            let is_freed = doc == latest.doc && staying.is_empty();
            if is_freed && !own.contains(&old.by)
                || others.any(|one| is_undone(one) && !is_withdrawal(&history, one))
            {
                return Ok(Some(*latest));
            }
        }
        Ok(None)
    }

    /// Whether a version was in conflict with the recorded one until this device ended that.
    fn is_other_side(
        &self,
        base: Option<VersionRef>,
        version: VersionRef,
        old: &Superseded,
    ) -> Result<bool> {
        let Some(base) = base.filter(|_| old.by == self.shared.device) else { return Ok(false) };
        let history = self.shared.space.history(base.doc)?;
        let base = history.iter().find(|one| one.version == base && one.seen_at <= old.time);
        Ok(base.is_some_and(|base| !lineage(&history, &[base]).contains(&version.id)))
    }
}

impl Shared {
    /// Keeps a copy of each of these files whose bytes the history of its path does not have.
    pub fn keep_last_copies(&self, files: &[(DocPath, Stamp)]) -> Result<()> {
        let tree = std::sync::Arc::new(self.open_tree()?);
        for (path, stamp) in files {
            if stamp.size == 0 || tree.look(path) != Local::File(*stamp) {
                continue;
            }
            let source = FileSource::new(tree.clone(), path.clone(), *stamp, Meter::default());
            let hash = source.hash(&self.space.content_key()).ok();
            let has_it = |one: &Revision| {
                one.file.map(|file| file.hash) == hash
                    && self.space.has_lost_content(one.version) == Ok(false)
            };
            if !versions_at(&self.space, path, |size| size == Some(stamp.size))?.iter().any(has_it)
            {
                tree.keep_undone(path, stamp).map_err(|trouble| self.disk_error(trouble))?;
            }
        }
        Ok(())
    }

    /// The devices of this one's owner, who may have joined twice under a name that she chose.
    fn own_devices(&self) -> HashSet<DeviceId> {
        let devices = self.space.devices();
        let me = devices.iter().find(|it| it.id == self.device);
        let is_hers = |it: &&DeviceInfo| {
            me.is_some_and(|me| {
                it.member == me.member
                    || it.profile.member == me.profile.member
                        && me.profile.member != me.profile.device
            })
        };
        devices.iter().filter(is_hers).map(|it| it.id).chain([self.device]).collect()
    }
}

/// In format 2 a database's files are saved with one time, which is about the latest of theirs.
fn was_given_time_of(old: &Superseded, stamp: &Stamp) -> bool {
    has_time(old.modified_ns, stamp)
        || hides_bond(old.modified_ns)
            && stamp.modified_ns < old.modified_ns.saturating_add(TIME_TOLERANCE_NS as i64)
            && stamp.modified_ns < stamp.changed_ns
}
