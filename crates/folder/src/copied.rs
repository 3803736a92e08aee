//! A folder whose marker is a copy: it has been restored from a backup, or moved to another disk.
//!
//! Nothing says whether the copy is whole, or when it ends. So what it lacks at first is
//! [held](crate::Hold), and for a day a file that changes may still be the backup program's.

use std::{collections::HashSet, time::SystemTime};

use cranny_engine::{Space, Superseded};
use cranny_format::{DeviceId, DocPath};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    adoption::has_time,
    disk::{Local, Stamp, Tree, Trouble},
    examine::{Examiner, Finding},
    folder::Shared,
    index::Index,
    past::lineage::versions_at,
    plan::Step,
};

/// How long after the marker a backup program may go on writing.
pub const RESTORE_NS_MAX: i64 = 24 * 3600 * 1_000_000_000;

/// A copy that was made in the last day.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Restore {
    /// When the marker came back.
    since_ns: i64,
    /// When every recorded file had come too, or else a day later.
    until_ns: i64,
    /// Whether the marker came with its time.
    pub keeps_times: bool,
    /// How long this device's chain was then. What it has superseded since is the user's to put back.
    written: u64,
    /// The time of the ignore rules that were taken for the backup's.
    rules_ns: Option<i64>,
}

impl Restore {
    pub fn new(since_ns: i64, keeps_times: bool, written: u64, rules_ns: Option<i64>) -> Self {
        let until_ns = since_ns.saturating_add(RESTORE_NS_MAX);
        Self { since_ns, until_ns, keeps_times, written, rules_ns }
    }

    /// Whether a file last changed before the restore had surely ended.
    pub fn may_have_written(&self, stamp: &Stamp) -> bool {
        stamp.changed_ns <= self.until_ns
    }

    /// The same, if that was after the marker too.
    pub fn spans(&self, stamp: &Stamp) -> bool {
        (self.since_ns..=self.until_ns).contains(&stamp.changed_ns)
    }

    /// Whether what has this time is old enough to be in the backup.
    pub fn follows(&self, modified_ns: i64) -> bool {
        modified_ns < self.since_ns
    }

    /// Whether this `device` has superseded a version since.
    pub fn precedes(&self, old: &Superseded, device: DeviceId) -> bool {
        old.by == device && old.sequence > self.written
    }
}

/// Notes a restore, if the marker is a copy or was written over. It must not have been dated since.
///
/// If the index `describes` the folder, [`Shared::check_copy`] is due.
pub fn note(space: &Space, tree: &Tree, describes: bool) -> Result<()> {
    let index = Index(space.db());
    let dating = tree.dating().unwrap_or_default().beside(&index.ages()?);
    let Some(since_ns) = dating.copied_at_ns else { return Ok(()) };
    let restore = Restore::new(since_ns, dating.retimed_ns.is_none(), space.written(), None);
    index.set_restore(Some(&restore))?;
    index.set_unchecked(describes)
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

/// Forgets a restore that can write no more. Every file must have been judged.
pub fn end_if_over(index: &Index) -> Result<()> {
    match index.restore()? {
        Some(it) if now_ns().saturating_sub(it.since_ns) > RESTORE_NS_MAX => {
            index.set_restore(None)
        }
        _ => Ok(()),
    }
}

impl Shared {
    /// Holds the deletion of all that a new copy lacks. The space must have caught up.
    pub fn check_copy(&self, tree: &Tree) -> Result<()> {
        if !self.index.is_unchecked()? {
            return Ok(());
        }
        let restore = self.index.restore()?;
        let keeps_times = restore.is_none_or(|it| it.keeps_times);
        let (mut missing, mut is_whole) = (Vec::new(), true);
        self.index.each(None, |path, record| match (tree.look(&path), record.file) {
            (Local::Folder { .. }, None) => {}
            (Local::File(stamp), Some(copy))
                if !stamp.is_same_file(&copy.stamp)
                    && stamp.size == copy.stamp.size
                    && (!keeps_times || has_time(copy.stamp.modified_ns, &stamp))
                    && !tree.is_being_written(&path) => {}
            (local, _) => {
                is_whole = false;
                missing.extend((local == Local::Absent).then_some((path, record)));
            }
        })?;
        for (path, record) in missing {
            // A colleague's later change beats a deletion anyway.
            if self.space.stands(record.version)? {
                let state = &mut *self.state.lock();
                if record.file.is_none_or(|copy| state.shuffles.place_of(&copy.stamp).is_none()) {
                    state.vanished.brake.hold_alone(&path);
                    state.queue.mark([path]);
                }
            }
        }
        self.store_brakes()?;
        if let Some(restore) = restore.filter(|_| is_whole) {
            let until_ns = restore.until_ns.min(now_ns());
            self.index.set_restore(Some(&Restore { until_ns, ..restore }))?;
        }
        self.index.set_unchecked(false)
    }
}

impl Examiner<'_> {
    /// Examines paths, and puts off the saves of files that a restore may be in the middle of.
    pub fn examine_whole(&self, paths: &[DocPath]) -> Result<Vec<Finding>> {
        let mut findings = self.examine(paths)?;
        let Some(restore) = self.past.restore else { return Ok(findings) };
        let (mut destroyed, mut unfinished) = (Vec::new(), HashSet::new());
        for finding in &findings {
            let Finding::Case(case) = finding else { continue };
            if case.step == Step::Save && case.database.is_none() && self.destroys(case, case)? {
                destroyed.push(case.clone());
            }
            // A log that only grows is longer than all its versions.
            if let Some(stamp) = case.facts.stamp().filter(|_| case.step == Step::Save)
                && restore.spans(&stamp)
                && self.tree.is_being_written(&case.path)
                && !versions_at(&self.shared.space, &case.path, |it| it >= Some(stamp.size))?
                    .is_empty()
            {
                unfinished.insert(case.path.clone());
            }
        }
        // Files that are put off or compared come up again a few at a time, and would slip past the brake.
        self.brake_overwrites(&mut destroyed)?;
        for finding in &mut findings {
            if let Finding::Case(case) = finding
                && let Some(path) = unfinished.take(&case.path)
            {
                *finding = Finding::Trouble(path, Trouble::Changed);
            }
        }
        self.doubt_halves(&restore, &mut findings)?;
        Ok(findings)
    }
}

fn now_ns() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64
}
