//! Files that were in the folder before it was attached, as when a device joins again.
//!
//! No record says which of them are new work. One with the path, time and bytes of a version that
//! has since been replaced, moved or deleted is not. If the space no longer keeps that version, the
//! folder's former tally still tells that the file was saved and is untouched.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::FileInfo;
use cranny_format::{DocPath, Hash};
use parking_lot::Mutex;

use crate::{
    Result, SkipReason,
    disk::{Local, Stamp},
    examine::Examiner,
    past::lineage::each_history,
    plan::Facts,
    state::State,
    tally,
};

/// Some disks keep times no closer than this.
const TIME_TOLERANCE_NS: u64 = 2_000_000_000;

/// How a conflict copy's name goes on to the first digits of its version's id.
const CONFLICT_MARK: &str = ".conflict-";
const CONFLICT_DIGITS: usize = 8;

/// The versions that are no longer live, by the local path that seems to hold one. `None` is a folder.
pub type Retired = HashMap<DocPath, Vec<Option<Hash>>>;

/// How far a folder has come with the files that it found.
#[derive(Clone, Default)]
pub enum Adoption {
    /// Each has been judged, so a file that turns up now is the user's doing.
    #[default]
    Over,
    /// The retired versions are read once, when the first unrecorded file is found.
    Going(Arc<Mutex<Option<Arc<Retired>>>>),
}

impl Examiner<'_> {
    /// What an unrecorded file or folder may be an outdated copy of.
    pub fn retired_like(&self, path: &DocPath, facts: &Facts) -> Result<Vec<Option<Hash>>> {
        let is_there = matches!(facts.local, Local::File(_) | Local::Folder { empty: true });
        if facts.record.is_some() || facts.ignored || !is_there {
            return Ok(Vec::new());
        }
        let mut like = Vec::new();
        if let (Some(entry), Some(stamp)) = (&facts.entry, facts.stamp()) {
            let history = self.shared.space.history(entry.version.doc)?;
            let files = history.iter().filter(|old| !old.live).filter_map(|old| old.file);
            like.extend(files.filter(|file| is_like(file, &stamp)).map(|file| Some(file.hash)));
        }
        like.extend(self.retired.iter().filter_map(|retired| retired.get(path)).flatten());
        Ok(like)
    }

    /// Reads the retired versions, if the folder is being adopted and has unrecorded files.
    pub fn prepare_adoption(&mut self) -> Result<()> {
        let (adoption, has_changes) = {
            let state = self.shared.state.lock();
            (state.adoption.clone(), !state.queued.is_empty())
        };
        let (Adoption::Going(known), true) = (adoption, has_changes) else { return Ok(()) };
        let mut known = known.lock();
        self.retired = match &*known {
            Some(retired) => Some(retired.clone()),
            None => Some(self.read_retired()?.into()),
        };
        // A round that only looks may not have the whole catalogue.
        *known = self.retired.clone().filter(|_| self.acting);
        Ok(())
    }

    fn read_retired(&self) -> Result<Retired> {
        let copies: HashMap<_, _> = {
            let queued = &self.shared.state.lock().queued;
            let id = |path: &DocPath| {
                let (_, id) = path.file_name().rsplit_once(CONFLICT_MARK)?;
                Some((id.get(..CONFLICT_DIGITS)?.to_owned(), path.clone()))
            };
            queued.keys().filter_map(id).collect()
        };
        let (mut retired, mut is_complete) = (Retired::new(), true);
        each_history(&self.shared.space, |history| {
            let kept: HashSet<_> = history.iter().map(|one| one.version.id).collect();
            is_complete &= history.iter().flat_map(|one| &one.parents).all(|id| kept.contains(id));
            for old in history {
                let copy =
                    (!copies.is_empty()).then(|| format!("{:.CONFLICT_DIGITS$}", old.version.id));
                let copy = copy.and_then(|id| copies.get(&id));
                for path in old.path.iter().filter(|_| !old.live).chain(copy) {
                    let is_there = match (self.tree.look(path), &old.file) {
                        (Local::File(stamp), Some(file)) => is_like(file, &stamp),
                        (local, file) => file.is_none() && local == Local::Folder { empty: true },
                    };
                    if is_there {
                        retired.entry(path.clone()).or_default().push(old.file.map(|it| it.hash));
                    }
                }
            }
        })?;
        if is_complete && self.acting {
            // A file that no version explains was then never saved, or the stores have lost it.
            self.shared.state.lock().former.clear();
            tally::drop_former(&self.shared.root);
        }
        Ok(retired)
    }
}

impl State {
    /// Whether an unrecorded file is just as it was when an earlier enrolment last saved or fetched it.
    pub fn was_synced_before(&self, path: &DocPath, stamp: &Stamp) -> bool {
        !self.former.is_empty() && self.former.contains(&tally::fingerprint(path, stamp))
    }

    /// Ends the adoption if every file has been judged. It then says whether the former tally is
    /// still needed.
    pub fn end_adoption(&mut self) -> Option<bool> {
        let is_judged = self.is_idle()
            && self.loaded
            && self.only_looked.is_none()
            && self.waiting.values().all(|reason| reason.is_unsaved());
        (is_judged && matches!(self.adoption, Adoption::Going(_))).then(|| {
            self.adoption = Adoption::Over;
            let is_needed = self.skipped.values().any(|why| *why == SkipReason::Outdated);
            self.former.retain(|_| is_needed);
            is_needed
        })
    }
}

fn is_like(file: &FileInfo, stamp: &Stamp) -> bool {
    file.size == stamp.size
        && file.attributes.modified_ns.abs_diff(stamp.modified_ns) <= TIME_TOLERANCE_NS
}
