//! Old files that a backup program writes after the folder's marker.
//!
//! A restored folder is adopted as soon as its marker is there, and nothing says when the restore has
//! ended. So for a day, a file that is made with the path, time and bytes of a version that the space
//! has left behind is taken for a part of that restore. It gets that version's record.

use std::collections::{HashMap, HashSet};

use cranny_engine::{Revision, Space};
use cranny_format::DocPath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    adoption::{Likeness, TIME_TOLERANCE_NS, has_time_of},
    disk::{Local, Stamp, Tree},
    examine::Examiner,
    ignores::Ignores,
    index::Index,
    past::lineage::each_history,
};

/// How long after the marker a backup program may go on writing.
const RESTORE_NS_MAX: i64 = 24 * 3600 * 1_000_000_000;

/// A restore that may not have ended.
#[derive(Serialize, Deserialize)]
pub struct Restore {
    /// When the marker came back.
    since_ns: i64,
    /// How long this device's chain was then. What it has superseded since is the user's to put back.
    written: u64,
    /// The files that had come, each with its time. One that comes again is the user's doing.
    come: HashSet<(DocPath, i64)>,
}

/// Notes a restore, if the marker is a copy. It must not have been dated since.
pub fn expect(space: &Space, tree: &Tree) -> Result<()> {
    let Some(since_ns) = tree.dating().ok().and_then(|dating| dating.copied_at_ns) else {
        return Ok(());
    };
    let (index, come) = (Index(space.db()), Mutex::new(HashSet::new()));
    tree.walk(None, &Ignores::default(), &|path, local| {
        let Local::File(stamp) = local else { return };
        let copy = index.record(path).ok().flatten().and_then(|record| record.file);
        // Most are as recorded, and would only fill the index.
        if copy.is_none_or(|copy| copy.stamp.modified_ns != stamp.modified_ns) {
            come.lock().insert((path.clone(), stamp.modified_ns));
        }
    })?;
    let (written, come) = (space.status().written, come.into_inner());
    index.set_restore(Some(&Restore { since_ns, written, come }))
}

impl Restore {
    fn may_have_written(&self, path: &DocPath, stamp: &Stamp) -> bool {
        let made_ns = if stamp.born_ns == 0 { stamp.changed_ns } else { stamp.born_ns };
        made_ns >= self.since_ns
            && stamp.changed_ns.saturating_sub(self.since_ns) < RESTORE_NS_MAX
            && stamp.modified_ns < self.since_ns
            && !self.come.contains(&(path.clone(), stamp.modified_ns))
    }

    fn is_long_over(&self) -> bool {
        let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64;
        now.saturating_sub(self.since_ns) > RESTORE_NS_MAX + TIME_TOLERANCE_NS as i64
    }
}

/// Forgets a restore that can write no more. Every file must have been judged.
pub fn end_if_over(index: &Index) -> Result<()> {
    match index.restore()? {
        Some(restore) if restore.is_long_over() => index.set_restore(None),
        _ => Ok(()),
    }
}

impl Examiner<'_> {
    /// The superseded versions that a restore seems to have put at these paths.
    pub fn latecomers(&self, paths: &[DocPath]) -> Result<HashMap<DocPath, Vec<Likeness>>> {
        let (shared, mut found) = (self.shared, HashMap::<_, Vec<_>>::new());
        let Some(restore) = shared.index.restore()? else { return Ok(found) };
        let mut suspects = HashMap::new();
        for path in paths {
            let Local::File(stamp) = self.tree.look(path) else { continue };
            let copy = shared.index.record(path)?.and_then(|record| record.file);
            let has_moved = shared.state.lock().shuffles.place_of(&stamp) == Some(path);
            if restore.may_have_written(path, &stamp)
                && !has_moved
                && copy.is_none_or(|copy| !stamp.is_unwritten_since(&copy.stamp))
            {
                suspects.insert(path, (stamp, copy.map(|copy| copy.info.hash)));
            }
        }
        if suspects.is_empty() {
            return Ok(found);
        }
        each_history(&shared.space, |history| {
            let is_own_doing = |one: &Revision| {
                let own = |it: &&Revision| it.author == shared.device;
                let mut later =
                    history.iter().filter(own).filter(|it| it.sequence > restore.written);
                later.any(|it| it.parents.contains(&one.version.id))
            };
            for one in history.iter().filter(|one| !one.live) {
                if let (Some(path), Some(file)) = (&one.path, &one.file)
                    && let Some((stamp, recorded)) = suspects.get(path)
                    && has_time_of(file, stamp)
                    && file.size == stamp.size
                    && *recorded != Some(file.hash)
                    && !is_own_doing(one)
                {
                    found.entry(path.clone()).or_default().push(Likeness::of(one, shared.device));
                }
            }
        })?;
        Ok(found)
    }
}
