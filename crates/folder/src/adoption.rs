//! Files that no record explains, in a folder whose past the index does not know.
//!
//! That is so when the folder is attached, when it and the index [differ in age](crate::age), and
//! for what a changed ignore rule uncovers. A file with the path, time and bytes of a version is
//! then no new work. It gets that version's record, and is brought up to date, moved or removed like
//! any other. If the space no longer keeps the version, the folder's former tally still tells that
//! the file was saved and is untouched.

use std::{
    collections::{HashMap, HashSet},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
};

use cranny_engine::{FileInfo, Revision, Space, VersionRef, databases::hides_bond};
use cranny_format::{DeviceId, DocPath, Hash};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, SkipReason, age,
    disk::{FileSource, Local, Stamp, Tree},
    examine::Examiner,
    folder::Shared,
    ignores::{self, Ignores},
    index::{Index, LocalCopy, Record},
    job::Meter,
    latecomers::{self, RESTORE_NS_MAX},
    past::lineage::each_history,
    plan::Facts,
    state::State,
    tally::{self, Fingerprint},
};

/// Some disks keep times no closer than this.
pub const TIME_TOLERANCE_NS: u64 = 2_000_000_000;

/// How a conflict copy's name goes on to the first digits of its version's id.
const CONFLICT_MARK: &str = ".conflict-";
const CONFLICT_DIGITS: usize = 8;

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
    /// The likenesses are read once, when the first unrecorded file is found.
    Going(Grounds, Arc<Mutex<Option<Arc<Likenesses>>>>),
}

/// The versions that local paths seem to hold.
#[derive(Default)]
pub struct Likenesses {
    paths: HashMap<DocPath, Vec<Likeness>>,
    /// Whether the space keeps every version. A file that none explains was then never saved, or the
    /// stores have lost it.
    is_complete: bool,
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

/// A version that a path seems to hold.
pub struct Likeness {
    version: VersionRef,
    /// `None` for a folder.
    pub file: Option<FileInfo>,
    mine: bool,
    live: bool,
}

impl Likeness {
    pub fn of(one: &Revision, me: DeviceId) -> Self {
        Self { version: one.version, file: one.file, mine: one.author == me, live: one.live }
    }
}

/// Whether a local file has a version's time of modification, as closely as its own seems to be kept.
pub fn has_time_of(file: &FileInfo, stamp: &Stamp) -> bool {
    let ticks =
        [(1_000_000_000, TIME_TOLERANCE_NS), (10_000_000, 10_000_000), (1_000_000, 1_000_000)];
    let tick = ticks.iter().find(|(unit, _)| stamp.modified_ns % unit == 0);
    file.attributes.modified_ns.abs_diff(stamp.modified_ns) <= tick.map_or(1000, |(_, ns)| *ns)
}

/// The record that a file with this hash deserves, if it is a copy of one of these.
pub fn recognise(all: &[Likeness], hash: Hash, stamp: Stamp, trusted: bool) -> Option<Record> {
    let equal = all.iter().filter(|one| one.file.is_some_and(|file| file.hash == hash));
    let closeness = |one: &&Likeness| {
        let kept = one.file.map(|file| file.attributes).unwrap_or_default();
        (kept.mode == stamp.mode, kept.modified_ns == stamp.modified_ns, one.live)
    };
    let Likeness { version, file, mine, .. } = *equal.max_by_key(closeness)?;
    let file = file.map(|info| LocalCopy { info, stamp, trusted });
    Some(Record { version, twins: Vec::new(), conflict_of: None, mine, file })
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
                Local::Folder { empty: true } => {
                    let Ok(found) = root.join(path.as_str()).symlink_metadata() else { return };
                    (
                        Stamp::default(),
                        found
                            .mtime()
                            .saturating_mul(1_000_000_000)
                            .saturating_add(found.mtime_nsec()),
                    )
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
/// With `keeps_edits`, the two are of one age, and a file that is a copy of no version of its
/// document stays an edit of the recorded one.
pub fn begin(space: &Space, tree: &Arc<Tree>, grounds: Grounds, keeps_edits: bool) -> Result<()> {
    let (index, mut doubted) = (Index(space.db()), Vec::new());
    // In a folder of the index's age, times count unless copying has plainly lost them.
    let mut has_times = keeps_edits;
    let (mut missing, mut arrived) = (Vec::new(), HashSet::new());
    index.each(None, |path, record| match (tree.look(&path), record.file) {
        (Local::File(stamp), Some(copy)) if stamp == copy.stamp => {}
        (Local::Folder { .. }, None) => {}
        (Local::File(stamp), Some(copy)) if keeps_edits => {
            arrived.insert(stamp.id());
            // Only the recorded bytes need no time: a user may write earlier ones on purpose.
            let history = space.history(record.version.doc).unwrap_or_default();
            let files = history.iter().filter_map(|one| one.file);
            let like = files.filter(|file| has_time_of(file, &stamp)).chain([copy.info]);
            let like = Vec::from_iter(like.filter(|file| file.size == stamp.size));
            let source = FileSource::new(tree.clone(), path.clone(), stamp, Meter::default());
            let hash = (!like.is_empty()).then(|| source.hash(&space.content_key()).ok()).flatten();
            let is_as_recorded = hash == Some(copy.info.hash);
            if !(is_as_recorded && stamp.is_same_file(&copy.stamp)) {
                has_times &= !is_as_recorded || stamp.modified_ns == copy.stamp.modified_ns;
                doubted.extend(like.iter().any(|file| Some(file.hash) == hash).then_some(path));
            }
        }
        (Local::Absent, Some(copy)) => missing.push((path, copy.stamp.id())),
        _ => doubted.push(path),
    })?;
    // A file that lies at another's path bears out its own record, and is no edit of the other.
    doubted.extend(missing.into_iter().filter(|(_, id)| !arrived.contains(id)).map(|it| it.0));
    latecomers::expect(space, tree)?;
    // The age that it has may be that of other copies too, which the kept records do not describe.
    let age = age::draw(tree.dating().unwrap_or_default().age);
    let grounds = if has_times { Grounds::OtherAge } else { grounds };
    let grounds = index.adopting()?.filter(|it| *it == Grounds::Copied).unwrap_or(grounds);
    index.adopt(age, grounds, &doubted)?;
    tree.date(age).map_err(|trouble| Error::Paused(format!("the folder cannot be used: {trouble}")))
}

impl Shared {
    /// Adopts the folder if it and the index differ in age, or if it is a copy that may not be
    /// whole. What such a copy lacks may be yet to come.
    pub fn adopt_if_of_other_age(&self, tree: &Arc<Tree>) -> Result<()> {
        let is_of_one_age = self.is_of_one_age(tree)?;
        if is_of_one_age && !self.is_copied_alone(tree) && !self.is_half_restored(tree)? {
            return Ok(());
        }
        if !self.state.lock().jobs.is_empty() {
            return Err(age::replaced());
        }
        ignores::put_back(&self.index, &self.root)?;
        tally::keep_as_former(&self.root, once_synced(&self.index, tree, &self.root)?);
        let ages = self.index.ages()?;
        let is_copy = tree.dating().is_ok_and(|it| it.beside(&ages).copied_from_ns.is_some());
        self.state.lock().unload();
        let grounds = if is_copy { Grounds::Copied } else { Grounds::OtherAge };
        begin(&self.space, tree, grounds, is_of_one_age && self.index.intents()?.is_empty())
    }

    /// Whether the marker was copied after its last dating, while the index stayed where it was.
    fn is_copied_alone(&self, tree: &Tree) -> bool {
        let _turn = self.aging.lock();
        let dating = tree.dating().unwrap_or_default();
        let dated_ns = dating.copied_at_ns.and(dating.copied_from_ns);
        dated_ns.zip(self.home_made_ns.get()).is_some_and(|(dated, home)| *home <= dated)
    }

    /// Has unrecorded files judged, if the ignore rules are not those of the last survey.
    pub fn adopt_if_uncovered(&self, ignores: &Ignores) -> Result<()> {
        let mut texts = self.index.rules()?;
        if texts.last().is_some_and(|last| last == ignores.text()) {
            return Ok(());
        }
        if !texts.is_empty() {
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
    /// What an unrecorded file or folder may be a copy of.
    pub fn likenesses_at(&self, path: &DocPath, facts: &Facts) -> &[Likeness] {
        let is_there = matches!(facts.local, Local::File(_) | Local::Folder { empty: true });
        let is_judged = facts.record.is_none() && !facts.ignored && is_there;
        // A recorded file that its user has moved here is explained, whatever the path once held.
        let has_moved = |stamp| self.shared.state.lock().shuffles.place_of(&stamp) == Some(path);
        let found = self.likenesses.as_ref();
        let found = found.filter(|_| is_judged && !facts.stamp().is_some_and(has_moved));
        found.and_then(|all| all.paths.get(path)).map_or(&[], Vec::as_slice)
    }

    /// The record that an ignore rule took from a file, if that may be untouched since.
    pub fn shelved(&self, path: &DocPath, facts: &Facts) -> Result<Option<Shelved>> {
        let Some(stamp) = facts.stamp().filter(|_| facts.record.is_none() && !facts.ignored) else {
            return Ok(None);
        };
        let Some(record) = self.shared.index.shelved(path)? else { return Ok(None) };
        let Some(LocalCopy { info, stamp: was, .. }) = record.file else { return Ok(None) };
        let has_time = has_time_of(&FileInfo { attributes: was.attributes(), ..info }, &stamp);
        // On another disk it has another inode. The next look reads it, to be sure.
        let is_copy = self.likenesses.is_some() && was.size == stamp.size;
        let is_uncovered = || {
            let mut rules = self.shared.index.rules()?.into_iter();
            let covers =
                |text| Ignores::parse(text, &self.shared.root).covers(path.as_str(), false);
            Ok::<_, Error>(rules.any(covers))
        };
        Ok((was == stamp || is_copy && is_uncovered()?).then_some(Shelved { record, has_time }))
    }

    /// Whether an unrecorded file may be a copy of a version that the space no longer keeps.
    pub fn may_be_outdated(&self, path: &DocPath, stamp: &Stamp) -> bool {
        self.likenesses.as_ref().is_none_or(|all| !all.is_complete)
            && self.shared.state.lock().was_synced_before(path, stamp)
    }

    /// The same for an empty folder, while the folder is being adopted. Removing that loses nothing.
    pub fn is_outdated_folder(&self, path: &DocPath, facts: &Facts) -> bool {
        facts.local == (Local::Folder { empty: true })
            && facts.record.is_none()
            && self.likenesses.is_some()
            && self.may_be_outdated(path, &Stamp::default())
    }

    /// Reads the likenesses, if the folder is being adopted and has unrecorded files.
    pub fn prepare_adoption(&mut self) -> Result<()> {
        let (adoption, has_changes) = {
            let state = self.shared.state.lock();
            (state.adoption.clone(), !state.queued.is_empty())
        };
        let (Adoption::Going(grounds, known), true) = (adoption, has_changes) else {
            return Ok(());
        };
        let mut known = known.lock();
        self.likenesses = match &*known {
            Some(likenesses) => Some(likenesses.clone()),
            None => Some(self.read_likenesses(grounds)?.into()),
        };
        // A round that only looks may not have the whole catalogue.
        *known = self.likenesses.clone().filter(|_| self.acting);
        Ok(())
    }

    fn read_likenesses(&self, grounds: Grounds) -> Result<Likenesses> {
        let copies: HashMap<_, _> = {
            let queued = &self.shared.state.lock().queued;
            let id = |path: &DocPath| {
                let (_, id) = path.file_name().rsplit_once(CONFLICT_MARK)?;
                Some((id.get(..CONFLICT_DIGITS)?.to_owned(), path.clone()))
            };
            queued.keys().filter_map(id).collect()
        };
        let is_like = |path: &DocPath, file: &FileInfo, stamp: &Stamp| {
            file.size == stamp.size
                && (file.attributes.modified_ns.abs_diff(stamp.modified_ns) <= TIME_TOLERANCE_NS
                    || grounds == Grounds::Copied
                    || hides_bond(file.attributes.modified_ns)
                    || self.shared.state.lock().was_synced_before(path, stamp))
        };
        let rules = self.shared.index.rules()?.into_iter();
        let rules = Vec::from_iter(rules.map(|text| Ignores::parse(text, &self.shared.root)));
        let is_in_question = |path: &&DocPath, is_folder| {
            grounds != Grounds::Uncovered
                || rules.iter().any(|it| it.covers(path.as_str(), is_folder))
        };
        let mut found = Likenesses { is_complete: true, ..Likenesses::default() };
        each_history(&self.shared.space, |history| {
            let kept: HashSet<_> = history.iter().map(|one| one.version.id).collect();
            found.is_complete &=
                history.iter().flat_map(|one| &one.parents).all(|id| kept.contains(id));
            for one in history {
                let copy =
                    (!copies.is_empty()).then(|| format!("{:.CONFLICT_DIGITS$}", one.version.id));
                let paths = one.path.iter().chain(copy.and_then(|id| copies.get(&id)));
                for path in paths.filter(|path| is_in_question(path, one.file.is_none())) {
                    let is_there = match (self.tree.look(path), &one.file) {
                        (Local::File(stamp), Some(file)) => is_like(path, file, &stamp),
                        (local, file) => file.is_none() && local == Local::Folder { empty: true },
                    };
                    let like = Likeness::of(one, self.shared.device);
                    if is_there {
                        found.paths.entry(path.clone()).or_default().push(like);
                    } else if grounds.are_of_age()
                        && let Some(above) = self.tree.nearest_folder(path)
                        && self.tree.look(&above) == (Local::Folder { empty: true })
                    {
                        // A job that the index knows nothing of may have made it, or emptied it.
                        found.paths.insert(above, vec![Likeness { file: None, ..like }]);
                    }
                }
            }
        })?;
        Ok(found)
    }
}

impl State {
    /// Whether an unrecorded file is just as it was when an earlier enrolment last saved or fetched it.
    fn was_synced_before(&self, path: &DocPath, stamp: &Stamp) -> bool {
        !self.former.is_empty() && self.former.contains(&tally::fingerprint(path, stamp))
    }

    /// Ends the adoption if every file has been judged. It then says whether the former tally is
    /// still needed.
    pub fn end_adoption(&mut self) -> Option<bool> {
        let is_judged = self.is_idle()
            && self.loaded
            && self.only_looked.is_none()
            && self.paused.is_none()
            && self.failure.is_none();
        (is_judged && matches!(self.adoption, Adoption::Going(..))).then(|| {
            self.adoption = Adoption::Over;
            let is_needed = self.skipped.values().any(|why| *why == SkipReason::Outdated);
            self.former.retain(|_| is_needed);
            is_needed
        })
    }
}
