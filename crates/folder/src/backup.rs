//! Making the index of a disk that was restored from a backup fit its files again.
//!
//! Such a disk has forgotten the saves that followed the backup, and its files have new inodes. Its
//! user may rename, delete and edit before the device has caught up. So each run first gives back
//! the records that the disk can be shown to deserve, and those changes then go their usual way.
//!
//! A forgotten version with no such evidence was made after the backup, and is fetched.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::{FileInfo, Revision};
use cranny_format::{DocId, DocPath, Hash};

use crate::{
    Result,
    adoption::Grounds,
    disk::{FileSource, Local, Stamp, Tree},
    examine::Case,
    folder::Shared,
    index::{Edit, LocalCopy, Record},
    job::{Meter, Report},
    limits::{JOB_BYTES_MAX, SIGHTED_PATHS_MAX},
    past::lineage::each_history,
    plan::Step,
    state::State,
};

const SECOND_NS: i64 = 1_000_000_000;

/// A file's size and modification time, which a backup keeps.
pub type Looks = (u64, i64);

/// The files that were seen with changes and are not saved yet. The index keeps them, so that a
/// backup can tell a file that it held from one that came later.
pub type Sighted = BTreeMap<DocPath, Looks>;

/// A file that no record describes where it is.
struct Stray {
    path: DocPath,
    stamp: Stamp,
}

/// One pass over the paths at which the disk and the index differ.
struct Mending<'a> {
    shared: &'a Shared,
    tree: &'a Arc<Tree>,
    sighted: Sighted,
    /// This device's forgotten versions of files, by their looks.
    forgotten: BTreeMap<Looks, Vec<Revision>>,
    /// The records whose files are gone, by their looks.
    missing: BTreeMap<Looks, Vec<(DocPath, Record)>>,
    /// The documents that are accounted for.
    settled: HashSet<DocId>,
    records: BTreeMap<DocPath, Record>,
}

/// Mends the index after a full survey, and says whether it changed. The space must have caught up.
pub fn mend(shared: &Shared, tree: &Arc<Tree>) -> Result<bool> {
    let (queued, sighted) = {
        let state = shared.state.lock();
        (state.queued.clone(), state.sighted.clone())
    };
    let forgotten_after = shared.space.forgotten_after()?;
    if forgotten_after.is_none() && !queued.values().any(|held_file| *held_file) {
        return Ok(false);
    }
    forgotten_after.map(|sequence| shared.index.set_forgotten_after(sequence)).transpose()?;
    if shared.index.adopting()?.is_some_and(Grounds::are_of_age) {
        // The disk is no witness of what this index has forgotten.
        return Ok(shared.space.clear_forgotten().map(|()| false)?);
    }
    let (forgotten, missing, settled, records) = Default::default();
    let mut mending = Mending { shared, tree, sighted, forgotten, missing, settled, records };
    if let Some(sequence) = forgotten_after {
        mending.read_forgotten(sequence)?;
    }
    let mut strays = mending.find_strays(queued.keys().cloned())?;
    strays.retain(|stray| !mending.match_in_place(stray));
    strays.iter().try_for_each(|stray| mending.match_moved(stray))?;
    mending.match_sighted();

    let edit = |(path, new)| Ok(Edit { old: shared.index.record(&path)?, path, new: Some(new) });
    let edits: Vec<_> = mending.records.into_iter().map(edit).collect::<Result<_>>()?;
    shared.record(tree, &edits, None)?;
    if forgotten_after.is_some() {
        shared.space.clear_forgotten()?;
    }
    let has_changed = !edits.is_empty();
    shared.state.lock().finish(Report { edits, ..Report::default() }, shared.runtime.now());
    Ok(has_changed)
}

impl crate::Folder {
    /// If this home was ever restored from a backup, and had saved more since that, the last of its
    /// manifests that the backup knew of.
    pub fn restored_to(&self) -> Result<Option<u64>> {
        // In this order, since the index takes over from the space.
        Ok(self.0.space.forgotten_after()?.or(self.0.index.forgotten_after()?))
    }
}

impl Mending<'_> {
    fn read_forgotten(&mut self, sequence: u64) -> Result<()> {
        let device = self.shared.device;
        each_history(&self.shared.space, |history| {
            for one in history.iter().filter(|one| one.author == device && one.sequence > sequence)
            {
                if let Some(file) = &one.file {
                    self.forgotten.entry(looks_of(file)).or_default().push(one.clone());
                }
            }
        })
    }

    fn find_strays(&mut self, paths: impl Iterator<Item = DocPath>) -> Result<Vec<Stray>> {
        let (mut strays, mut gone) = (Vec::new(), HashSet::new());
        for path in paths {
            let record = self.shared.index.record(&path)?;
            match (self.tree.look(&path), record.as_ref().and_then(|record| record.file)) {
                (Local::File(stamp), Some(copy)) if is_copy_of(looks(&copy.stamp), &stamp) => {}
                (Local::File(stamp), _) => strays.push(Stray { path, stamp }),
                (Local::Absent, Some(copy)) => {
                    gone.insert(copy.stamp.id());
                    let alike = self.missing.entry(looks(&copy.stamp)).or_default();
                    alike.extend(record.map(|record| (path, record)));
                }
                _ => {}
            }
        }
        // A file that has kept its inode is recognised without being read.
        strays.retain(|stray| !self.forgotten.is_empty() || !gone.contains(&stray.stamp.id()));
        Ok(strays)
    }

    /// Says whether a file is a forgotten version at that version's own path.
    fn match_in_place(&mut self, stray: &Stray) -> bool {
        let mut here: Vec<_> = alike(&self.forgotten, &stray.stamp)
            .filter(|one| one.path.as_ref() == Some(&stray.path))
            .cloned()
            .collect();
        if let Some(live) = here.iter().find(|one| one.live && stray.stamp.size > JOB_BYTES_MAX) {
            // A job will compare the two, and hold nothing else up.
            self.settled.insert(live.version.doc);
            return true;
        }
        let hash = (!here.is_empty()).then(|| self.hash(stray)).flatten();
        here.retain(|one| one.file.map(|file| file.hash) == hash);
        let latest = here.into_iter().max_by_key(|one| one.sequence);
        latest.map(|version| self.remember(&version, stray.stamp)).is_some()
    }

    /// Finds the forgotten version or the record that a file has been moved away from.
    fn match_moved(&mut self, stray: &Stray) -> Result<()> {
        let was_here =
            self.sighted.get(&stray.path).is_some_and(|it| is_copy_of(*it, &stray.stamp));
        let may_be_forgotten = !was_here && alike(&self.forgotten, &stray.stamp).next().is_some();
        let may_be_missing = stray.stamp.size <= JOB_BYTES_MAX
            && alike(&self.missing, &stray.stamp).next().is_some();
        let hash = (may_be_forgotten || may_be_missing).then(|| self.hash(stray)).flatten();
        // A copy under an earlier name may be a backup's, so that move is held.
        if let Some(hash) = hash
            && (self.forgotten.is_empty() || self.shared.index.is_unchecked()?)
            && !self
                .shared
                .space
                .superseded_like(&stray.path, Some((stray.stamp.size, hash)))?
                .is_empty()
        {
            return Ok(());
        }
        let is_free = |path: &DocPath, doc: DocId, file: Option<FileInfo>| {
            file.map(|file| file.hash) == hash
                && !self.settled.contains(&doc)
                && !self.records.contains_key(path)
        };
        let missing = alike(&self.missing, &stray.stamp)
            .filter(|(path, it)| is_free(path, it.version.doc, it.file.map(|copy| copy.info)))
            .min_by_key(|(path, it)| {
                let has_inode = it.file.is_some_and(|copy| copy.stamp.id() == stray.stamp.id());
                (!has_inode, path.file_name() != stray.path.file_name())
            });
        let forgotten = alike(&self.forgotten, &stray.stamp)
            .filter(|one| {
                may_be_forgotten && missing.is_none_or(|it| it.1.version.doc == one.version.doc)
            })
            .filter(|one| {
                let is_gone = |path: &&DocPath| self.tree.look(path) == Local::Absent;
                one.path.iter().filter(is_gone).any(|path| is_free(path, one.version.doc, one.file))
            })
            .max_by_key(|one| one.sequence);
        match (forgotten.cloned(), missing.cloned()) {
            (Some(version), _) if !self.is_elsewhere(&version)? => {
                self.remember(&version, stray.stamp);
            }
            (_, Some((path, mut record))) => {
                record.file = record.file.map(|copy| LocalCopy {
                    stamp: Stamp { mode: copy.stamp.mode, ..stray.stamp },
                    trusted: false,
                    ..copy
                });
                self.settled.insert(record.version.doc);
                self.records.insert(path, record);
            }
            _ => {}
        }
        Ok(())
    }

    /// Remembers the versions that the backup had seen, and that have been edited or deleted since.
    fn match_sighted(&mut self) {
        for (path, (size, modified_ns)) in std::mem::take(&mut self.sighted) {
            let alike = self.forgotten.get(&(size, modified_ns)).into_iter().flatten();
            let here = alike.filter(|one| one.path.as_ref() == Some(&path));
            if let Some(version) = here.min_by_key(|one| one.sequence).cloned()
                && !self.settled.contains(&version.version.doc)
                && !self.records.contains_key(&path)
            {
                let mode = version.file.map_or(0, |file| file.attributes.mode);
                let changed_ns = modified_ns;
                let stamp = Stamp { size, modified_ns, changed_ns, mode, ..Stamp::default() };
                self.remember(&version, stamp);
            }
        }
    }

    /// Whether the disk has this version's document under an earlier name.
    fn is_elsewhere(&self, version: &Revision) -> Result<bool> {
        let doc = version.version.doc;
        let history = self.shared.space.history(doc)?;
        for path in history.into_iter().filter_map(|one| one.path).collect::<BTreeSet<_>>() {
            if self.shared.index.record(&path)?.is_some_and(|record| record.version.doc == doc)
                && self.tree.look(&path) != Local::Absent
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes the record that the forgotten save of a version made.
    fn remember(&mut self, version: &Revision, stamp: Stamp) {
        let file = version.file.map(|info| LocalCopy { info, stamp, trusted: false });
        let (twins, conflict_of) = (Vec::new(), None);
        let record = Record { version: version.version, twins, conflict_of, mine: true, file };
        self.settled.insert(version.version.doc);
        self.records.extend(version.path.clone().map(|path| (path, record)));
    }

    fn hash(&self, Stray { path, stamp }: &Stray) -> Option<Hash> {
        let source = FileSource::new(self.tree.clone(), path.clone(), *stamp, Meter::default());
        source.hash(&self.shared.space.content_key()).ok()
    }
}

impl Shared {
    /// Notes the unsaved files among a round's cases, and drops those that are saved by now.
    pub fn note_sighted(&self, cases: &[Box<Case>]) -> Result<()> {
        let saves = cases.iter().filter(|case| case.step == Step::Save);
        let saves = saves.filter_map(|case| Some((case.path.clone(), looks(&case.facts.stamp()?))));
        let mut state = self.state.lock();
        if !state.is_mended {
            return Ok(());
        }
        let mut sighted: HashMap<_, _> = saves.take(SIGHTED_PATHS_MAX).collect();
        for (path, looks) in &state.sighted {
            if state.queued.contains_key(path) && sighted.len() < SIGHTED_PATHS_MAX {
                sighted.entry(path.clone()).or_insert(*looks);
            }
        }
        let sighted = Sighted::from_iter(sighted);
        if sighted == state.sighted {
            return Ok(());
        }
        state.sighted = sighted.clone();
        drop(state);
        self.index.set_sighted(&sighted)
    }

    /// The files that an earlier run saw and, as far as this disk knows, did not save.
    pub fn read_sighted(&self) -> Result<Sighted> {
        let mut unsaved = Sighted::new();
        for (path, seen) in self.index.sighted()? {
            let copy = self.index.record(&path)?.and_then(|record| record.file);
            if copy.is_none_or(|copy| looks(&copy.stamp) != seen) {
                unsaved.insert(path, seen);
            }
        }
        Ok(unsaved)
    }
}

impl State {
    /// Whether a file that is gone may yet turn out to be a deletion to save.
    pub fn may_have_forgotten(&self) -> bool {
        !self.is_mended && self.sighted.keys().any(|path| !self.queued.contains_key(path))
    }
}

fn looks(stamp: &Stamp) -> Looks {
    (stamp.size, stamp.modified_ns)
}

fn looks_of(file: &FileInfo) -> Looks {
    (file.size, file.attributes.modified_ns)
}

/// The looks that a file may have had before a backup rounded its time.
fn originals(stamp: &Stamp) -> std::ops::RangeInclusive<Looks> {
    let slack = match stamp.modified_ns {
        whole if whole % SECOND_NS == 0 => 2 * SECOND_NS,
        micros if micros % 100 == 0 => 1_000,
        _ => 0,
    };
    let time = |offset| (stamp.size, stamp.modified_ns.saturating_add(offset));
    time(-slack)..=time(slack)
}

fn is_copy_of(original: Looks, stamp: &Stamp) -> bool {
    originals(stamp).contains(&original)
}

fn alike<'a, T>(all: &'a BTreeMap<Looks, Vec<T>>, stamp: &Stamp) -> impl Iterator<Item = &'a T> {
    all.range(originals(stamp)).flat_map(|(_, alike)| alike)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_may_differ_only_as_rounding_explains() {
        let stamp = |modified_ns| Stamp { size: 9, modified_ns, ..Stamp::default() };
        let original = (9, 5_123_456_789);
        for (found, is_copy) in [
            (5_123_456_789, true),
            (5_123_456_700, true),
            (5_123_456_000, true),
            (5_000_000_000, true),
            (6_000_000_000, true),
            (5_123_456_791, false),
            (8_000_000_000, false),
        ] {
            assert_eq!(is_copy_of(original, &stamp(found)), is_copy, "{found}");
        }
        assert!(!is_copy_of((8, original.1), &stamp(original.1)));
    }
}
