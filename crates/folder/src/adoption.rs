//! Files that no record explains, in a folder whose past the index does not know.
//!
//! That is so when the folder is attached, when it and the index [differ in age](crate::age), and
//! for what a changed ignore rule uncovers. A file with the path, time and bytes of a version is
//! then no new work. It gets that version's record, and is brought up to date, moved or removed like
//! any other. If the space no longer keeps the version, the file is [held](crate::old_copies).

use std::{
    collections::HashSet,
    path::Path,
    sync::{Arc, OnceLock},
};

use cranny_engine::{Revision, Space, databases::hides_bond};
use cranny_format::{DeviceId, DocPath, Hash};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, age,
    copied::{self, RESTORE_NS_MAX, Restore},
    disk::{Local, Stamp, Tree},
    examine::Examiner,
    folder::Shared,
    ignores::{self, Ignores},
    index::{Index, LocalCopy, Record},
    past::lineage::{each_history, versions_at},
    plan::Facts,
    state::State,
    tally::{self, Fingerprint},
};

/// Some disks keep times no closer than this.
pub const TIME_TOLERANCE_NS: u64 = 2_000_000_000;

/// Why a folder is being adopted. The index stores these, so new ones go last. Earlier releases
/// stored `true`, which reads as the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grounds {
    /// The index is of another age, or the folder may lack files. The files' times count.
    OtherAge,
    /// The files are new to this device.
    Unseen,
    /// The folder has been synced before, and its files may be copies whose times say nothing.
    Copied,
    /// The ignore rules have changed, and only what the earlier ones left out is in question.
    Uncovered,
}

impl Grounds {
    /// Whether the folder may lack what the index has recorded, or the reverse.
    pub fn are_of_age(self) -> bool {
        matches!(self, Self::OtherAge | Self::Copied)
    }
}

/// How far a folder has come with the files that it found.
#[derive(Clone, Default)]
pub enum Adoption {
    /// Each has been judged, so a file that turns up now is the user's doing.
    #[default]
    Over,
    /// With whether the space keeps every version, once that has been asked.
    Going(Grounds, Arc<Mutex<Option<bool>>>),
}

/// What a round knows of the folder's past.
#[derive(Default)]
pub struct Past {
    adoption: Adoption,
    /// The ignore rules that the adoption has to make up for.
    rules: Vec<Ignores>,
    pub restore: Option<Restore>,
    pub own_devices: OnceLock<HashSet<DeviceId>>,
}

/// The record that a file had when it came to be ignored.
pub struct Shelved {
    pub record: Record,
    /// Whether the file still has the recorded time. Otherwise only its bytes can tell.
    pub has_time: bool,
}

impl Shelved {
    /// The record that the file deserves, if it has the recorded bytes.
    pub fn recognise(self, hash: Hash, stamp: Stamp, trusted: bool) -> Option<Record> {
        let info = self.record.file?.info;
        let file = Some(LocalCopy { info, stamp, trusted });
        (info.hash == hash).then_some(Record { file, ..self.record })
    }
}

/// Whether a local file has this time of modification, as closely as its own seems to be kept.
pub fn has_time(modified_ns: i64, stamp: &Stamp) -> bool {
    let ticks =
        [(1_000_000_000, TIME_TOLERANCE_NS), (10_000_000, 10_000_000), (1_000_000, 1_000_000)];
    let tick = ticks.iter().find(|(unit, _)| stamp.modified_ns % unit == 0);
    modified_ns.abs_diff(stamp.modified_ns) <= tick.map_or(1000, |(_, ns)| *ns)
}

/// The fingerprints of the files that a folder had saved, by its own account.
pub fn once_synced(index: &Index, tree: &Tree, root: &Path) -> Result<HashSet<Fingerprint>> {
    let ages = index.ages()?;
    let dating = tree.dating().unwrap_or_default().beside(&ages);
    // An index of the folder's age knows which files it had.
    let is_known = ages.contains(&dating.age) && index.intents()?.is_empty();
    let synced = Mutex::new(&tally::saved(root) | &tally::former(root));
    // Copying gives every file a new fingerprint. In doubt, one from before that is not published.
    if let Some(dated_ns) = dating.copied_from_ns {
        let latest_ns = dating.retimed_ns.map_or(dated_ns, |it| it.saturating_add(RESTORE_NS_MAX));
        tree.walk(None, &Ignores::default(), &|path, local| {
            let (stamp, modified_ns) = match local {
                Local::File(stamp) => (stamp, stamp.modified_ns),
                Local::Folder { empty: true } if let Ok(node) = tree.folder_at(path) => {
                    (Stamp::default(), node.modified_ns)
                }
                _ => return,
            };
            if modified_ns <= latest_ns
                && !(is_known && index.record(path).is_ok_and(|record| record.is_none()))
            {
                synced.lock().insert(tally::fingerprint(path, &stamp));
            }
        })?;
    }
    Ok(synced.into_inner())
}

/// Drops every record that the folder does not bear out, and has its other files judged.
///
/// With no `grounds`, the two are of one age, and only the records of missing files go.
pub fn begin(space: &Space, tree: &Tree, grounds: Option<Grounds>) -> Result<()> {
    let (index, mut doubted) = (Index(space.db()), Vec::new());
    let (mut missing, mut arrived) = (Vec::new(), HashSet::new());
    index.each(None, |path, record| match (tree.look(&path), record.file) {
        (Local::File(stamp), Some(copy)) if stamp == copy.stamp => {}
        (Local::Folder { .. }, None) => {}
        (Local::File(stamp), Some(_)) if grounds.is_none() => drop(arrived.insert(stamp.id())),
        (Local::Absent, Some(copy)) => missing.push((path, copy.stamp.id())),
        _ => doubted.push(path),
    })?;
    // A file that lies at another's path bears out its own record, and is no edit of the other.
    doubted.extend(missing.into_iter().filter(|(_, id)| !arrived.contains(id)).map(|it| it.0));
    copied::note(space, tree, grounds.is_none() && doubted.is_empty())?;
    // The age that it has may be that of other copies too, which the kept records do not describe.
    let age = age::draw(tree.dating().unwrap_or_default().age);
    let going = index.adopting()?;
    let grounds = going.filter(|it| *it == Grounds::Copied).or(grounds).or(going);
    index.adopt(age, grounds, &doubted)?;
    tree.date(age).map_err(|trouble| Error::Paused(format!("the folder cannot be used: {trouble}")))
}

impl Shared {
    /// Adopts the folder if it and the index differ in age, and notes it if it is a copy.
    pub fn adopt_if_of_other_age(&self, tree: &Tree) -> Result<()> {
        let (ages, dating) = {
            let _turn = self.aging.lock();
            (self.index.ages()?, tree.dating().map_err(|trouble| self.disk_error(trouble))?)
        };
        let is_of_one_age = ages.contains(&dating.age);
        let is_same = is_of_one_age && dating.copied_at_ns.is_none();
        let mut state = self.state.lock();
        state.is_replaced = !is_same && !state.transfers.is_empty();
        if is_same || state.is_replaced {
            return if is_same { Ok(()) } else { Err(age::replaced()) };
        }
        drop(state);
        ignores::put_back(&self.index, &self.root)?;
        if !is_of_one_age {
            self.state.lock().doubt_saved_deletions(self.runtime.wall());
            self.store_hindsight()?;
        }
        self.state.lock().unload();
        // A copy is no witness of how far a killed job had come.
        if is_of_one_age && self.index.intents()?.is_empty() {
            copied::note(&self.space, tree, true)?;
            return self.grow_older(tree, true);
        }
        tally::keep_as_former(&self.root, once_synced(&self.index, tree, &self.root)?);
        let is_copy = dating.beside(&ages).copied_from_ns.is_some();
        begin(&self.space, tree, Some(if is_copy { Grounds::Copied } else { Grounds::OtherAge }))
    }

    /// Has unrecorded files judged, if the ignore rules are not those of the last survey.
    pub fn adopt_if_uncovered(&self, ignores: &Ignores) -> Result<()> {
        let mut texts = self.index.rules()?;
        if texts.last().is_some_and(|last| last == ignores.text()) {
            return Ok(());
        }
        if let Some(replaced) = texts.last() {
            ignores::FormerRules::note(&self.index, replaced, ignores.text())?;
            // A backup with the earlier rules must not pass for this folder.
            self.grow_older(&self.open_tree()?, true)?;
            let going = self.index.adopting()?;
            texts.drain(..if going.is_some() { 0 } else { texts.len() - 1 });
            let grounds = going.unwrap_or(Grounds::Uncovered);
            self.index.set_adopting(Some(grounds))?;
            self.state.lock().adoption = Adoption::Going(grounds, Arc::default());
        }
        texts.push(ignores.text().to_owned());
        // If this is not stored, the same files are judged again.
        let _ = self.index.set_rules(&texts);
        Ok(())
    }
}

impl Examiner<'_> {
    /// Reads what the round needs to know of adoptions and restores.
    pub fn read_past(&mut self) -> Result<()> {
        let Shared { index, root, state, .. } = self.shared;
        self.past.adoption = state.lock().adoption.clone();
        self.past.restore = index.restore()?;
        if self.grounds().is_some() {
            self.past.rules.extend(index.rules()?.into_iter().map(|it| Ignores::parse(it, root)));
        }
        Ok(())
    }

    /// Whether the index cannot say how an unrecorded path came to hold what it does.
    pub fn is_being_adopted(&self, path: &DocPath, is_folder: bool) -> bool {
        self.grounds()
            .is_some_and(|it| it != Grounds::Uncovered || self.was_covered(path, is_folder))
    }

    /// The versions that an unrecorded file may be a copy of.
    pub fn likenesses_at(&self, path: &DocPath, facts: &Facts) -> Result<Vec<Revision>> {
        // A recorded file that its user has moved here is explained, whatever the path once held.
        let is_judged = |it: &Stamp| self.is_judged(path, facts) && !self.has_moved(path, it);
        let Some(stamp) = facts.stamp().filter(is_judged) else { return Ok(Vec::new()) };
        let needs_no_time = self.grounds() == Some(Grounds::Copied)
            || self.shared.state.lock().was_synced_before(path, &stamp);
        let mut versions = versions_at(&self.shared.space, path, |it| it == Some(stamp.size))?;
        versions.retain(|one| {
            let time = one.file.map_or(0, |file| file.attributes.modified_ns);
            needs_no_time
                || time.abs_diff(stamp.modified_ns) <= TIME_TOLERANCE_NS
                || hides_bond(time)
        });
        Ok(versions)
    }

    /// The record that a file with this hash deserves, if it is a copy of one of these.
    pub fn recognise(
        &self,
        all: &[Revision],
        hash: Hash,
        stamp: Stamp,
        trusted: bool,
    ) -> Option<Record> {
        let equal = all.iter().filter(|one| one.file.is_some_and(|file| file.hash == hash));
        let closeness = |one: &&Revision| {
            let kept = one.file.map(|file| file.attributes).unwrap_or_default();
            (kept.mode == stamp.mode, kept.modified_ns == stamp.modified_ns, one.live)
        };
        let &Revision { version, file, author, .. } = equal.max_by_key(closeness)?;
        let (file, mine) =
            (file.map(|info| LocalCopy { info, stamp, trusted }), author == self.shared.device);
        Some(Record { version, twins: Vec::new(), conflict_of: None, mine, file })
    }

    /// Whether an unrecorded empty folder is one that the space or its user has given up.
    pub fn is_outdated_folder(&self, path: &DocPath, facts: &Facts) -> Result<bool> {
        if facts.local != (Local::Folder { empty: true }) {
            return Ok(false);
        }
        let (Shared { space, state, .. }, stamp) =
            (self.shared, self.stamp_of_change(path, &facts.local));
        // A job that the index knows nothing of may have made it, or emptied it.
        let may_be_left = || {
            Ok::<_, Error>(space.has_had_below(path)? || space.entries(Some(path)).next().is_some())
        };
        Ok(stamp.is_some_and(|it| state.lock().overwrites.is_undone(path, it))
            || self.is_judged(path, facts)
                && (!space.superseded_like(path, None)?.is_empty()
                    || self.grounds().is_some_and(Grounds::are_of_age) && may_be_left()?))
    }

    /// The record that an ignore rule took from a file, if that may be untouched since.
    pub fn shelved(&self, path: &DocPath, facts: &Facts) -> Result<Option<Shelved>> {
        let Some(stamp) = facts.stamp().filter(|_| facts.record.is_none() && !facts.ignored) else {
            return Ok(None);
        };
        let Some(record) = self.shared.index.shelved(path)? else { return Ok(None) };
        let Some(was) = record.file.map(|copy| copy.stamp) else { return Ok(None) };
        let has_time = has_time(was.modified_ns, &stamp);
        // On another disk it has another inode. The next look reads it, to be sure.
        let is_copy = was.size == stamp.size && self.was_covered(path, false);
        Ok((was == stamp || is_copy).then_some(Shelved { record, has_time }))
    }

    /// That record for a file which was edited, if nobody else has changed its document meanwhile.
    pub fn shelved_parent(&self, path: &DocPath, facts: &Facts) -> Result<Option<Record>> {
        let is_uncovered =
            facts.record.is_none() && facts.stamp().is_some() && self.was_covered(path, false);
        let Some(entry) = facts.entry.as_ref().filter(|_| is_uncovered) else { return Ok(None) };
        let record = self.shared.index.shelved(path)?.filter(|it| it.is_shown_by(entry));
        Ok(record.and_then(|it| {
            Some(Record { file: Some(LocalCopy { trusted: false, ..it.file? }), ..it })
        }))
    }

    /// Whether an unrecorded file may be a copy of a version that the space no longer keeps. If it
    /// keeps all, a file that none explains was never saved, or the stores have lost it.
    pub fn may_be_outdated(&self, path: &DocPath, stamp: &Stamp) -> Result<bool> {
        if !self.shared.state.lock().was_synced_before(path, stamp) {
            return Ok(false);
        }
        let Adoption::Going(_, keeps_all) = &self.past.adoption else { return Ok(true) };
        let mut keeps_all = keeps_all.lock();
        if keeps_all.is_none() && self.shared.space.is_caught_up() {
            let mut is_complete = true;
            each_history(&self.shared.space, |history| {
                let kept: HashSet<_> = history.iter().map(|one| one.version.id).collect();
                is_complete &=
                    history.iter().flat_map(|it| &it.parents).all(|id| kept.contains(id));
            })?;
            *keeps_all = Some(is_complete);
        }
        Ok(*keeps_all == Some(false))
    }

    fn grounds(&self) -> Option<Grounds> {
        if let Adoption::Going(grounds, _) = self.past.adoption { Some(grounds) } else { None }
    }

    fn is_judged(&self, path: &DocPath, facts: &Facts) -> bool {
        facts.record.is_none() && !facts.ignored && self.is_being_adopted(path, facts.is_folder())
    }

    fn was_covered(&self, path: &DocPath, is_folder: bool) -> bool {
        self.past.rules.iter().any(|rules| rules.covers(path.as_str(), is_folder))
    }
}

impl State {
    /// Whether an unrecorded file is just as it was when an earlier enrolment last saved or fetched it.
    fn was_synced_before(&self, path: &DocPath, stamp: &Stamp) -> bool {
        !self.former.is_empty() && self.former.contains(&tally::fingerprint(path, stamp))
    }

    /// Ends the adoption if every file has been judged, and says whether it did.
    pub fn end_adoption(&mut self) -> bool {
        let is_judged = self.is_idle()
            && self.loaded
            && self.only_looked.is_none()
            && self.paused.is_none()
            && self.failure.is_none();
        is_judged && matches!(std::mem::take(&mut self.adoption), Adoption::Going(..))
    }
}
