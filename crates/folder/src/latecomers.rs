//! Old files that a backup program writes after the folder's marker.
//!
//! A restored folder is adopted as soon as its marker is there, and nothing says when the restore has
//! ended. So for a day, a file that is made with the path, time and bytes of a version that the space
//! has left behind is taken for a part of that restore. It gets that version's record, and such an
//! empty folder is removed. A file that may be the beginning of a version is not judged until it is closed.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::SystemTime,
};

use cranny_engine::{FileInfo, Revision, Space};
use cranny_format::{DeviceId, DocPath};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    adoption::{Likeness, TIME_TOLERANCE_NS, has_time_of},
    disk::{Local, Stamp, Tree, Trouble},
    examine::{Case, Examiner, Finding},
    folder::Shared,
    ignores::{self, Ignores},
    index::Index,
    past::{forerunners, lineage::each_history},
    plan::Step,
};

/// How long after the marker a backup program may go on writing.
pub const RESTORE_NS_MAX: i64 = 24 * 3600 * 1_000_000_000;

/// Kernels advance file times in ticks of up to this.
const TICK_NS: i64 = 10_000_000;

/// A restore that may not have ended.
#[derive(Serialize, Deserialize)]
pub struct Restore {
    /// When the marker came back.
    since_ns: i64,
    /// How long this device's chain was then. What it has superseded since is the user's to put back.
    written: u64,
    /// The files that had come, each with its time. One that comes again is the user's doing.
    come: HashSet<(DocPath, i64)>,
    /// The time of the ignore rules that were taken for the backup's.
    rules_ns: Option<i64>,
}

/// Notes a restore, if the marker is a copy or was written over. It must not have been dated since.
pub fn expect(space: &Space, tree: &Tree) -> Result<()> {
    let (index, come) = (Index(space.db()), Mutex::new(HashSet::new()));
    let ages = index.ages()?;
    let dating = tree.dating().unwrap_or_default().beside(&ages);
    let Some(since_ns) = dating.copied_at_ns else { return Ok(()) };
    if let Some(dated_ns) = dating.copied_from_ns.filter(|_| !ages.contains(&dating.age)) {
        forerunners::find(space, tree, dated_ns, since_ns, dating.retimed_ns.is_none())?;
    }
    tree.walk(None, &Ignores::default(), &|path, local| {
        let Local::File(stamp) = local else { return };
        let copy = index.record(path).ok().flatten().and_then(|record| record.file);
        // Most are as recorded, and would only fill the index.
        if copy.is_none_or(|copy| copy.stamp.modified_ns != stamp.modified_ns) {
            come.lock().insert((path.clone(), stamp.modified_ns));
        }
    })?;
    let (written, come) = (space.status().written, come.into_inner());
    index.set_restore(Some(&Restore { since_ns, written, come, rules_ns: None }))
}

/// Whether changed ignore rules with this time may be a backup's. It has only one such file, so the
/// next are the user's.
pub fn may_have_brought_rules(index: &Index, modified_ns: i64) -> Result<bool> {
    let restore = index.restore()?;
    let restore = restore.filter(|it| modified_ns.saturating_sub(it.since_ns) < RESTORE_NS_MAX);
    let Some(mut restore) = restore else { return Ok(false) };
    if restore.rules_ns.is_none() {
        restore.rules_ns = Some(modified_ns);
        index.set_restore(Some(&restore))?;
    }
    Ok(restore.rules_ns == Some(modified_ns))
}

impl Restore {
    /// Whether a file last changed while the restore may have gone on.
    pub fn spans(&self, stamp: &Stamp) -> bool {
        (0..RESTORE_NS_MAX).contains(&stamp.changed_ns.saturating_sub(self.since_ns))
    }

    /// Whether a version is old enough to be in the backup.
    pub fn may_hold(&self, file: &FileInfo) -> bool {
        file.attributes.modified_ns < self.since_ns
    }

    /// Whether this `device` has saved a version since.
    pub fn precedes(&self, version: &Revision, device: DeviceId) -> bool {
        version.author == device && version.sequence > self.written
    }

    /// An older inode counts only if it `was_here` before. One from the trash is the user's doing.
    fn may_have_written(&self, path: &DocPath, stamp: &Stamp, was_here: bool) -> bool {
        (was_here || made_ns(stamp) >= self.since_ns)
            && self.spans(stamp)
            && stamp.modified_ns < self.since_ns
            && !self.come.contains(&(path.clone(), stamp.modified_ns))
    }

    fn is_long_over(&self) -> bool {
        now_ns().saturating_sub(self.since_ns) > RESTORE_NS_MAX + TIME_TOLERANCE_NS as i64
    }
}

/// Forgets a restore that can write no more. Every file must have been judged.
pub fn end_if_over(index: &Index) -> Result<()> {
    match index.restore()? {
        Some(restore) if restore.is_long_over() => index.set_restore(None),
        _ => Ok(()),
    }
}

impl Shared {
    /// Whether the folder, as first seen beside a home that was restored with it, is plainly not whole.
    ///
    /// Deleting a file changes its directory. So a file is yet to come if that has not changed since
    /// the backup program last made something, and has not been given its old time yet.
    pub fn is_half_restored(&self, tree: &Tree) -> Result<bool> {
        if self.home_made_ns.get().is_none() || self.state.lock().loaded {
            return Ok(false);
        }
        let dating = tree.dating().unwrap_or_default();
        let Some(since_ns) = dating.copied_at_ns else { return Ok(false) };
        if ignores::missing(&self.index, &self.root)?.is_some() {
            return Ok(true);
        }
        let mut changes = Vec::new();
        self.index.each(None, |path, _| {
            if tree.look(&path) == Local::Absent
                && let Ok(above) = tree.folder_above(&path)
                && above.modified_ns >= made_ns(&above.into())
            {
                changes.push(above.modified_ns);
            }
        })?;
        let Some(earliest_ns) = changes.into_iter().min() else { return Ok(false) };
        let last_ns = AtomicI64::new(since_ns);
        // Where no file has its old time, the recorded size has to show which are the backup's.
        let is_retimed = |path: &DocPath, stamp: &Stamp| {
            let record = dating.retimed_ns.and_then(|_| self.index.record(path).ok().flatten());
            record.and_then(|it| it.file).is_some_and(|copy| copy.stamp.size == stamp.size)
        };
        tree.walk(None, &Ignores::default(), &|path, local| {
            if let Local::File(stamp) = local
                && (stamp.modified_ns < made_ns(&stamp)
                    || is_retimed(path, &stamp)
                    || tree.is_being_written(path))
            {
                last_ns.fetch_max(made_ns(&stamp), Relaxed);
            }
        })?;
        Ok(earliest_ns <= last_ns.into_inner() + TICK_NS)
    }
}

impl Examiner<'_> {
    /// Examines paths, and puts off the saves of files that a restore may be in the middle of.
    pub fn examine_whole(&self, paths: &[DocPath]) -> Result<Vec<Finding>> {
        let began_ns = now_ns();
        let mut findings = self.examine(paths)?;
        let Some(restore) = self.shared.index.restore()? else { return Ok(findings) };
        // Files that are put off or compared come up again a few at a time, and would slip past the brake.
        let mut destroyed = Vec::new();
        for finding in &findings {
            if let Finding::Case(case) = finding
                && case.step == Step::Save
                && case.database.is_none()
                && self.destroys(case, case)?
            {
                destroyed.push(case.clone());
            }
        }
        self.brake_overwrites(&mut destroyed)?;
        let (mut unfinished, mut open) = (HashSet::new(), HashMap::new());
        for finding in &findings {
            let Finding::Case(case) = finding else { continue };
            for part in case.with_logs().filter(|part| part.step == Step::Save) {
                let Some(stamp) = part.facts.stamp().filter(|it| restore.spans(it)) else {
                    continue;
                };
                if (began_ns - TICK_NS..=now_ns()).contains(&stamp.changed_ns) {
                    // It may have become whole after the latecomers were looked for.
                    unfinished.insert(part.path.clone());
                } else if self.tree.is_being_written(&part.path) {
                    open.insert(&part.path, stamp.size);
                }
            }
        }
        if !open.is_empty() {
            each_history(&self.shared.space, |history| {
                for (path, file) in history.iter().filter_map(|it| it.path.as_ref().zip(it.file)) {
                    // A log that only grows is longer than all its versions.
                    if open.get(path).is_some_and(|size| *size <= file.size) {
                        unfinished.insert(path.clone());
                    }
                }
            })?;
        }
        // A database waits with its logs.
        let is_unfinished = |finding: &mut Finding| match finding {
            Finding::Case(case) => case.with_logs().any(|part| unfinished.contains(&part.path)),
            _ => false,
        };
        for finding in Vec::from_iter(findings.extract_if(.., is_unfinished)) {
            let Finding::Case(case) = finding else { continue };
            let waits = |part: &Case| Finding::Trouble(part.path.clone(), Trouble::Changed);
            findings.extend(case.with_logs().map(waits));
        }
        self.doubt_halves(&restore, &mut findings)?;
        Ok(findings)
    }

    /// The superseded versions that a restore seems to have put at these paths.
    pub fn latecomers(&self, paths: &[DocPath]) -> Result<HashMap<DocPath, Vec<Likeness>>> {
        let (shared, mut found) = (self.shared, HashMap::<_, Vec<_>>::new());
        let Some(restore) = shared.index.restore()? else { return Ok(found) };
        let (mut suspects, mut folders) = (HashMap::new(), HashSet::new());
        for path in paths {
            let local = self.tree.look(path);
            if local == (Local::Folder { empty: true })
                && shared.index.record(path)?.is_none()
                && let Ok(node) = self.tree.folder_at(path)
                && restore.may_have_written(path, &node.into(), false)
            {
                folders.insert(path);
            }
            let Local::File(stamp) = local else { continue };
            let copy = shared.index.record(path)?.and_then(|record| record.file);
            let has_moved = shared.state.lock().shuffles.place_of(&stamp) == Some(path);
            let was_here = match copy {
                Some(copy) => stamp.is_same_file(&copy.stamp),
                // The adoption has dropped the record of a file that was half written.
                None => shared.space.entry(path)?.is_some(),
            };
            if restore.may_have_written(path, &stamp, was_here)
                && !has_moved
                && copy.is_none_or(|copy| !stamp.is_unwritten_since(&copy.stamp))
            {
                suspects.insert(path, (stamp, copy.map(|copy| copy.info.hash)));
            }
        }
        if suspects.is_empty() && folders.is_empty() {
            return Ok(found);
        }
        each_history(&shared.space, |history| {
            let is_own_doing = |one: &Revision| {
                let mut later = history.iter().filter(|it| restore.precedes(it, shared.device));
                later.any(|it| it.parents.contains(&one.version.id))
            };
            for one in history.iter().filter(|one| !one.live) {
                let Some(path) = &one.path else { continue };
                let is_like = match &one.file {
                    Some(file) => suspects.get(path).is_some_and(|(stamp, recorded)| {
                        has_time_of(file, stamp)
                            && file.size == stamp.size
                            && *recorded != Some(file.hash)
                    }),
                    None => folders.contains(path),
                };
                if is_like && !is_own_doing(one) {
                    found.entry(path.clone()).or_default().push(Likeness::of(one, shared.device));
                }
            }
        })?;
        Ok(found)
    }
}

/// When an inode was made or, if the disk does not say, last changed.
pub fn made_ns(stamp: &Stamp) -> i64 {
    if stamp.born_ns == 0 { stamp.changed_ns } else { stamp.born_ns }
}

fn now_ns() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64
}
