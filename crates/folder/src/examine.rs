//! Gathering the facts about one path.

use std::{collections::HashMap, sync::Arc, time::Duration};

use cranny_engine::{Entry, VersionRef};
use cranny_format::{DocPath, Hash};

use crate::{
    Result, Selection, SkipReason, WaitReason,
    adoption::Past,
    database::{Database, Log},
    disk::{FileSource, Local, Stamp, Tree, Trouble},
    doubles::Holder,
    folder::Shared,
    halves::Comparison,
    ignores::Ignores,
    index::{Edit, Record},
    job::Meter,
    limits::{DEEP_LEVELS, SMALL_FILE_BYTES_MAX},
    lookup::{Known, Lookup},
    plan::{Facts, Step, Wish, plan},
    remnant::{self, Verdict},
    transfers::Trial,
    workers::map_all,
};

/// What a round knows about all of its paths.
pub struct Examiner<'a> {
    pub shared: &'a Shared,
    pub tree: &'a Arc<Tree>,
    pub selection: Arc<Selection>,
    pub ignores: Arc<Ignores>,
    pub writable: bool,
    /// Whether large files are left to jobs of their own to hash.
    pub acting: bool,
    pub past: Past,
    /// When the round began.
    pub now: Duration,
}

/// One path's facts and next step.
#[derive(Clone)]
pub struct Case {
    pub path: DocPath,
    pub facts: Facts,
    pub step: Step,
    /// Why its user has to be asked before it is saved.
    pub doubt: Option<WaitReason>,
    /// The [old version](Examiner::copy_of) that its file is, or has grown from.
    pub copy_of: Option<VersionRef>,
    /// Whether the stamp will show any later write.
    pub trusted: bool,
    /// Whether the path has conflict copies, or a file saved there would become one.
    pub has_rivals: bool,
    /// Where the disk still has the version that is to arrive here.
    pub holder: Option<Holder>,
    /// The database that it is part of. Those parts go in one job.
    pub database: Option<Database>,
    /// If it is a database's main file, the logs that go wherever it goes.
    pub logs: Vec<Log>,
    /// Paths that the same change may concern, each with whether the user wants it.
    pub related: Vec<(DocPath, bool)>,
    /// The rules under which the step was picked.
    pub rules: Arc<Ignores>,
}

impl Case {
    /// The same facts with another step.
    pub fn taking(&self, step: Step) -> Box<Self> {
        Box::new(Self { step, ..self.clone() })
    }

    /// Whether it is a change to save, at once or as soon as its record is put right.
    pub fn will_be_saved(&self) -> bool {
        let Facts { local, hash, ignored, writable, .. } = &self.facts;
        match &self.step {
            Step::Recognise(record) => {
                record.file.is_some_and(|it| !it.trusted && *hash != Some(it.info.hash))
            }
            Step::Forget => {
                *writable
                    && !ignored
                    && matches!(local, Local::File(_) | Local::Folder { empty: true })
            }
            step => *step == Step::Save,
        }
    }

    /// The edit that gives this path a new record.
    pub fn edit(&self, new: Option<Record>) -> Edit {
        Edit { path: self.path.clone(), old: self.facts.record.clone(), new }
    }
}

/// The result of looking at one path.
pub enum Finding {
    Case(Box<Case>),
    /// It is a large file that has to be hashed first.
    Unhashed(DocPath, Stamp),
    /// The same for one that looks unchanged, on a disk whose stamps may hide a write.
    Unread(DocPath, Stamp),
    /// It may be the beginning of a version, and has to be compared first.
    Uncompared(Comparison),
    Trouble(DocPath, Trouble),
    /// It is only on the way to another path, and needs nothing.
    Passage(DocPath),
}

impl Examiner<'_> {
    /// Examines claimed paths.
    pub fn examine(&self, paths: &[DocPath]) -> Result<Vec<Finding>> {
        let lookup = Lookup::new(self.shared, paths)?;
        let deep = paths.iter().filter(|it| it.as_str().split('/').nth(DEEP_LEVELS).is_some());
        let inner = HashMap::<_, _>::from_iter(deep.filter_map(|it| Some((it.parent()?, it))));
        let examine = |path: &DocPath| match inner.get(path) {
            Some(inner) if self.is_passage(path, inner, &lookup)? => {
                Ok(Finding::Passage(path.clone()))
            }
            _ => self.examine_one(path, &lookup),
        };
        map_all(paths, examine).into_iter().collect()
    }

    /// Leaves others' changes out where the disk cannot make them safely. The user may still evict.
    pub fn within_disks_means(&self, mut case: Box<Case>) -> Box<Case> {
        let is_evicted =
            case.facts.wish == Some(Wish::Evict) && matches!(case.step, Step::Remove | Step::Evict);
        if case.step.displaces()
            && !is_evicted
            && let Err(reason) = self.tree.check_placing()
        {
            (case.step, case.holder) = (Step::Skip(reason), None);
        }
        case
    }

    /// News of a path names each folder above it, and a full look at one takes as long as it is deep.
    fn is_passage(&self, path: &DocPath, inner: &DocPath, lookup: &Lookup) -> Result<bool> {
        let Known { record, entry, copies } = lookup.known(path)?;
        Ok(record.is_none()
            && entry.is_none()
            && copies.is_empty()
            && !self.shared.state.lock().wishes.contains_key(path)
            && self.tree.is_absent_or_holds(path, inner))
    }

    fn examine_one(&self, path: &DocPath, lookup: &Lookup) -> Result<Finding> {
        let space = &self.shared.space;
        let Known { record, entry, copies } = lookup.known(path)?;
        let entry = match entry {
            None => self.shared.contested_entry(path, record.as_ref())?,
            entry => entry,
        };
        let local = self.tree.look(path);
        let (wish, held_copies) = {
            let state = self.shared.state.lock();
            (state.wishes.get(path).copied(), state.holdings.copies_of(path))
        };
        let mut facts = Facts {
            followed: record.is_some() || !held_copies.is_empty() || self.follows(path, &entry)?,
            ignored: false,
            writable: self.writable,
            hash: None,
            outdated: false,
            remnant: false,
            has_new_mode: false,
            record,
            local,
            entry,
            wish,
        };
        let is_ruled_out = self.ignores.covers(path.as_str(), facts.is_folder());
        facts.ignored = self.is_left_out(is_ruled_out, &facts.local, &facts.entry, &facts.record);
        let database = self.database(path, &facts)?;
        let main = database.as_ref().map(|it| &it.main).filter(|main| *main != path);
        if let Some(main) = main {
            facts.ignored = self.is_ignored(main)?;
        } else if let Some(main) = self.former_main(path) {
            facts.ignored |= self.is_ignored(&main)?;
        }
        let is_in_use = database.as_ref().is_some_and(|database| database.is_in_use);
        if let Some((copy, stamp)) = facts.copy().copied().zip(facts.stamp()) {
            facts.has_new_mode = copy.stamp.mode != stamp.mode && self.tree.keeps_modes();
            let is_affordable = self.acting || stamp.size <= SMALL_FILE_BYTES_MAX;
            if facts.is_as_stamped()
                && !facts.ignored
                && is_affordable
                && !self.shared.trusts_stamp(self.tree, path)
            {
                match self.hash(path, stamp) {
                    Ok(hash) => facts.hash = Some(hash),
                    Err(Finding::Unhashed(path, stamp)) => return Ok(Finding::Unread(path, stamp)),
                    Err(finding) => return Ok(finding),
                }
            }
        }
        let is_read = !facts.is_as_stamped() && !facts.ignored && !is_in_use;
        let likenesses = self.likenesses_at(path, &facts)?;
        facts.outdated = self.is_outdated_folder(path, &facts)?;
        let mut doubt = None;
        let mut shelved = self.shelved(path, &facts)?;
        let (mut trusted, mut deserved) =
            (true, shelved.take_if(|it| it.has_time).map(|it| it.record));
        if let Some(stamp) = facts.stamp().filter(|_| is_read) {
            trusted = stamp.wait_until_telling();
            if facts.needs_hash()
                || !likenesses.is_empty()
                || shelved.is_some()
                || self.writable && self.may_be_old_copy(path, &stamp)?
            {
                match self.hash(path, stamp) {
                    Ok(hash) => facts.hash = Some(hash),
                    Err(finding) => return Ok(finding),
                }
                deserved = deserved
                    .or_else(|| self.recognise(&likenesses, facts.hash?, stamp, trusted))
                    .or_else(|| shelved?.recognise(facts.hash?, stamp, trusted));
            }
            facts.remnant = match remnant::judge(&facts, &stamp, self.shared.run) {
                Verdict::IfBlank => self.source(path, stamp).is_blank() == Ok(true),
                Verdict::Doubtful if self.source(path, stamp).is_blank() == Ok(true) => {
                    doubt = Some(WaitReason::OverwriteBrake);
                    // A read-only device has no change to ask about.
                    !self.writable
                }
                verdict => verdict == Verdict::Remnant,
            };
            let state = self.shared.state.lock();
            facts.remnant |= state.overwrites.is_undone(path, stamp);
        }
        if let Some(record) = &facts.record
            && !facts.entry.as_ref().is_some_and(|entry| record.is_shown_by(entry))
        {
            facts.outdated = !space.stands(record.version)?;
        }
        if wish.is_none() && self.is_superseded_by_stranger(path, &facts)? {
            facts.entry = None;
        }
        let mut step = match plan(&facts) {
            Step::Rest
                if facts.ignored
                    && (facts.local != Local::Absent
                        || facts.followed && facts.entry.is_some())
                    && let Some(doubt) = self.ignores.doubt(path.as_str(), facts.is_folder()) =>
            {
                Step::Skip(doubt)
            }
            Step::Save if is_ruled_out && main.is_none() => Step::Rest,
            Step::Save if facts.record.is_none() && self.tree.has_stand_in(path) => {
                Step::Skip(SkipReason::stand_in())
            }
            Step::Save | Step::Fetch | Step::SetAside | Step::Skip(SkipReason::ReadOnly)
                if self.is_index_of_log(path) =>
            {
                Step::Rest
            }
            // A rename beats a deletion, and another rename leaves both names.
            Step::Forget
                if main.is_none() && self.shared.state.lock().shuffles.was_renamed(&facts) =>
            {
                Step::Vanish
            }
            step => step,
        };
        let is_shown = |it: &Record| facts.entry.as_ref().is_some_and(|one| it.is_shown_by(one));
        if let Some(record) = deserved.filter(|it| step != Step::Adopt || !is_shown(it)) {
            step = Step::Recognise(record.into());
        } else if let (Step::Adopt, None, Some(stamp)) = (&step, &facts.record, facts.stamp())
            && facts.entry.iter().flat_map(|it| it.file).any(|it| it.attributes.mode != stamp.mode)
            && self.may_be_outdated(path, &stamp)?
        {
            // Its bytes are the present ones, and its permissions are not.
            step = Step::Retouch;
        }
        let is_in_the_way = step.displaces() && facts.stamp().is_some() && database.is_none();
        if is_in_the_way && self.tree.is_being_written(path) {
            step = Step::Wait(WaitReason::Open);
        }
        let may_arrive = main.is_none() && (step == Step::Fetch || database.is_some());
        let holder = if may_arrive { self.shared.holder(self.tree, path, &facts)? } else { None };
        if step == Step::Fetch && holder.iter().any(|(other, _)| self.tree.is_being_written(other))
        {
            step = Step::Wait(WaitReason::Open);
        }
        if step == Step::Save && facts.stamp().is_none() && self.is_emptied_by_job(path) {
            step = Step::Rest;
        }
        if step == Step::Save && self.is_old_copy(path, &facts)? {
            doubt = Some(WaitReason::OldCopy);
        }
        if step == Step::Save
            && doubt.is_none()
            && database.is_none()
            && let Some(parent) = self.shelved_parent(path, &facts)?
        {
            step = Step::Recognise(parent.into());
        }
        let copy_of = self.copy_of(path, &facts, doubt == Some(WaitReason::OldCopy))?;
        // A database waits for its program instead, and never goes without its other parts.
        let upload = facts.stamp().filter(|_| step == Step::Save && database.is_none());
        if upload.is_some_and(|stamp| doubt.is_none() && self.is_restless(path, &facts, stamp)) {
            return Ok(Finding::Trouble(path.clone(), Trouble::Changed));
        }
        if let Some(finding) = self.put_off(path, upload) {
            return Ok(finding);
        }
        let others = copies.into_iter().chain(held_copies);
        let mut related: Vec<_> = others.map(|path| (path, false)).collect();
        let is_new_file = step == Step::Save && facts.record.is_none() && facts.stamp().is_some();
        let has_rivals = !related.is_empty() || is_new_file && lookup.has_children(path);
        related.extend(self.affected(path, &facts, &step)?);
        related.extend(holder.iter().map(|(other, _)| (other.clone(), false)));
        // A version that waits for this path is found from the conflict's own.
        let origin = facts.record.as_ref().and_then(|record| record.conflict_of.clone());
        related.extend(origin.map(|origin| (origin, false)));
        let (path, rules, logs) = (path.clone(), self.ignores.clone(), Vec::new());
        let case = Case {
            path,
            facts,
            step,
            doubt,
            copy_of,
            trusted,
            has_rivals,
            holder,
            database,
            logs,
            related,
            rules,
        };
        Ok(Finding::Case(Box::new(case)))
    }

    /// Whether a plain edit waits for more, since its file never rests. Nothing else may wait with it.
    fn is_restless(&self, path: &DocPath, facts: &Facts, stamp: Stamp) -> bool {
        facts.copy().filter(|_| self.acting && !facts.has_news() && !facts.outdated).is_some_and(
            |copy| {
                let mut state = self.shared.state.lock();
                state.shuffles.place_of(&copy.stamp).or(state.shuffles.origin_of(&stamp)).is_none()
                    && state.transfers.cadence.holds_back(path, stamp, self.now)
            },
        )
    }

    /// What keeps a file from being uploaded now, if its last upload was in vain.
    fn put_off(&self, path: &DocPath, upload: Option<Stamp>) -> Option<Finding> {
        let mut state = self.shared.state.lock();
        let Some(stamp) = upload.filter(|stamp| stamp.size > SMALL_FILE_BYTES_MAX) else {
            state.transfers.setbacks.end(path);
            return None;
        };
        let trial = state.transfers.setbacks.trial(path, stamp, self.now);
        drop(state);
        match trial.filter(|_| self.acting)? {
            Trial::HoldStill => Some(Finding::Trouble(path.clone(), Trouble::Changed)),
            Trial::Read => {
                self.hash(path, stamp).err().filter(|it| matches!(it, Finding::Unhashed(..)))
            }
        }
    }

    /// The sides of a conflict are shown wherever its file is, and nowhere else.
    fn is_left_out(
        &self,
        is_ruled_out: bool,
        local: &Local,
        entry: &Option<Entry>,
        record: &Option<Record>,
    ) -> bool {
        let origin = entry.as_ref().and_then(|entry| entry.conflict_of.as_ref());
        let origin = origin.or(record.as_ref().and_then(|it| it.conflict_of.as_ref()));
        match origin.map(|origin| self.ignores.covers(origin.as_str(), false)) {
            Some(true) => is_ruled_out || *local == Local::Absent,
            Some(false) => false,
            None => is_ruled_out,
        }
    }

    /// The same for another file than the one that is examined.
    fn is_ignored(&self, path: &DocPath) -> Result<bool> {
        let (entry, record) = (self.shared.space.entry(path)?, self.shared.index.record(path)?);
        let is_ruled_out = self.ignores.covers(path.as_str(), false);
        Ok(self.is_left_out(is_ruled_out, &self.tree.look(path), &entry, &record))
    }

    /// Whether a folder was seen empty only because a job is filling or removing it.
    fn is_emptied_by_job(&self, folder: &DocPath) -> bool {
        // In this order, or the job could end between the two.
        self.shared.state.lock().unsettled_folders.values().any(|all| all.contains(folder))
            || self.tree.look(folder) != (Local::Folder { empty: true })
    }

    /// A device that holds one side of a conflict wants the others too.
    fn follows(&self, path: &DocPath, entry: &Option<Entry>) -> Result<bool> {
        let origin = entry.as_ref().and_then(|entry| entry.conflict_of.as_ref());
        Ok(match origin {
            _ if self.selection.contains(path) => true,
            Some(origin) => {
                self.shared.index.record(origin)?.is_some()
                    || !self.shared.state.lock().holdings.copies_of(origin).is_empty()
            }
            None => false,
        })
    }

    /// Whether a file that was fetched by itself has moved on, and another has taken its path.
    fn is_superseded_by_stranger(&self, path: &DocPath, facts: &Facts) -> Result<bool> {
        let (Some(record), Some(entry)) = (&facts.record, &facts.entry) else { return Ok(false) };
        let own = [record.version.doc, record.version.offshoot().doc];
        if own.contains(&entry.version.doc) || self.selection.contains(path) {
            return Ok(false);
        }
        let history = self.shared.space.history(record.version.doc)?;
        let live: Vec<_> =
            history.iter().filter(|one| one.live).flat_map(|one| &one.path).collect();
        Ok(!live.is_empty() && !live.contains(&path) && record.conflict_of.is_none())
    }

    fn hash(&self, path: &DocPath, stamp: Stamp) -> Result<Hash, Finding> {
        if stamp.size > SMALL_FILE_BYTES_MAX && self.acting {
            let known = self.shared.state.lock().hashes.get(path).copied();
            // A program may write with no new stamp, so its file is read again once it has let go.
            let known = known.filter(|it| {
                it.stamp == stamp && (!it.had_writer || self.tree.is_being_written(path))
            });
            let known = known.map(|it| it.hash);
            return known.ok_or_else(|| Finding::Unhashed(path.clone(), stamp));
        }
        let hash = self.source(path, stamp).hash(&self.shared.space.content_key());
        hash.map_err(|trouble| Finding::Trouble(path.clone(), trouble))
    }

    fn source(&self, path: &DocPath, stamp: Stamp) -> FileSource {
        FileSource::new(self.tree.clone(), path.clone(), stamp, Meter::default())
    }

    /// A file that vanished may leave its folder empty. One that is to be removed may have moved,
    /// and can then be renamed rather than fetched.
    fn affected(&self, path: &DocPath, facts: &Facts, step: &Step) -> Result<Vec<(DocPath, bool)>> {
        Ok(match (step, &facts.record) {
            (Step::Vanish, _) => {
                Vec::from_iter(self.tree.nearest_folder(path).map(|it| (it, false)))
            }
            (Step::Remove, Some(record)) => {
                // The last copy goes along, even to where nothing is followed.
                let is_last = self.shared.space.has_lost_content(record.version).unwrap_or(false);
                let is_wanted = is_last || !self.selection.contains(path);
                let history = self.shared.space.history(record.version.doc)?;
                let live = history.into_iter().filter(|version| version.live);
                let moved = live.filter_map(|version| version.path).filter(|to| to != path);
                moved.map(|to| (to, is_wanted)).collect()
            }
            _ => Vec::new(),
        })
    }
}

/// The folders above a path, nearest first.
pub fn ancestors(path: &DocPath) -> impl Iterator<Item = DocPath> + use<> {
    std::iter::successors(path.parent(), DocPath::parent)
}
