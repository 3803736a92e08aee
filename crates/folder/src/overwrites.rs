//! The brake on mass overwriting, as by ransomware or a failing disk.
//!
//! Many ordinary edits at once are no cause for alarm. Many documents that turn into noise or into
//! nothing are, so those wait for the user as deletions do. So does one that may be a
//! [half](crate::halves), a [remnant](crate::remnant) or an [old copy](crate::old_copies).

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet},
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    Answer, Event, Folder, HeldChange, Question, Result, WaitReason,
    disk::{FileId, Stamp},
    examine::{Case, Examiner},
    limits::BRAKE_WINDOW,
    plan::Step,
    policy::{
        self, Brake, OVERWRITE_WINDOW, Parent,
        noise::{self, SAMPLE_BYTES},
    },
    state::State,
    workers::offload,
};

/// The files that were lately destroyed in place.
#[derive(Default)]
pub struct Overwrites {
    /// It holds a file until that is saved or replaced, so that a kill forgets no more than a decision.
    pub brake: Brake,
    /// The held files, as they were when last judged.
    judged: HashMap<DocPath, Stamp>,
    confirmed: HashSet<(DocPath, Stamp)>,
    undone: HashSet<(DocPath, Stamp)>,
    has_found_old_copy: bool,
    doubts_deletions_until: Duration,
}

impl Overwrites {
    /// Forgets a file that is sound, saved or gone.
    pub fn release(&mut self, path: &DocPath) {
        self.brake.release(path);
        self.judged.remove(path);
    }

    /// The same for a path that needs nothing more, so that a later edit is one of its record.
    pub fn settle(&mut self, path: &DocPath) {
        self.release(path);
        self.brake.copied.remove(path);
    }

    /// Holds a destroyed file under its new name if it was held under the old, and says whether it was.
    pub fn follow_rename(&mut self, from: &DocPath, to: &Case) -> bool {
        let renamed = to.facts.stamp().map(|stamp| (to.path.clone(), stamp));
        let is_held = |it: &_| self.brake.held.contains(from) && !self.confirmed.contains(it);
        let Some((path, stamp)) = renamed.filter(is_held) else { return false };
        match self.brake.alone.contains(from) {
            true => self.brake.hold_alone(&path),
            false => drop(self.brake.held.insert(path.clone())),
        }
        self.judged.insert(path, stamp);
        true
    }

    /// Whether the user has said that a file is to be saved as it is.
    pub fn is_confirmed(&self, case: &Case) -> bool {
        case.facts.stamp().is_some_and(|it| self.confirmed.contains(&(case.path.clone(), it)))
    }

    /// Whether the user has given up these bytes.
    pub fn is_undone(&self, path: &DocPath, stamp: Stamp) -> bool {
        !self.undone.is_empty() && self.undone.contains(&(path.clone(), stamp))
    }
}

impl State {
    /// Says whether these files have to wait. Unless `acting`, it counts none as having passed.
    fn brake(&mut self, suspects: &[(DocPath, Stamp)], acting: bool, wall: Duration) -> bool {
        let Overwrites { brake, judged, .. } = &mut self.overwrites;
        let paths = suspects.iter().map(|(path, _)| path);
        let (was_on, stops) =
            (!judged.is_empty(), brake.stops(paths.clone(), OVERWRITE_WINDOW, wall));
        if stops {
            brake.held.extend(paths.cloned());
            judged.extend(suspects.iter().cloned());
        } else if acting {
            brake.pass(paths, wall);
        }
        if stops && !was_on {
            self.emit(Event::OverwritesHeld);
        }
        stops
    }

    /// The same for files that were renamed too, each with its old path, which is then held with it.
    pub fn brake_renamed(&mut self, files: &[(DocPath, Box<Case>)], wall: Duration) -> bool {
        let stamped = files.iter().filter_map(|(_, to)| Some((to.path.clone(), to.facts.stamp()?)));
        let stops = !files.is_empty() && self.brake(&Vec::from_iter(stamped), true, wall);
        self.vanished.brake.held.extend(files.iter().filter(|_| stops).map(|it| it.0.clone()));
        let passed = files.iter().filter(|_| !stops);
        self.overwrites
            .brake
            .origins
            .extend(passed.map(|(from, to)| (to.path.clone(), from.clone())));
        stops
    }

    /// Holds the deletions that are found with an old copy, or around then. One restore may have done both.
    pub fn hold_left_out(&mut self, now: Duration, wall: Duration) {
        if std::mem::take(&mut self.overwrites.has_found_old_copy) {
            self.overwrites.doubts_deletions_until = now + BRAKE_WINDOW;
            self.doubt_saved_deletions(wall);
        }
        if now < self.overwrites.doubts_deletions_until {
            self.vanished.doubt(|stamp| self.shuffles.place_of(stamp).is_some());
        }
    }

    /// Keeps any change from replacing the saved version of a destroyed file that is held elsewhere.
    /// What has taken its place is saved beside it.
    fn spare_held(&self, cases: &mut [Box<Case>]) {
        let Overwrites { judged, brake, .. } = &self.overwrites;
        let held = LazyCell::new(|| {
            let destroyed = judged.iter().filter(|(path, _)| !brake.alone.contains(*path));
            HashSet::<FileId>::from_iter(destroyed.map(|(_, stamp)| stamp.id()))
        });
        for case in cases.iter_mut().filter(|it| it.step == Step::Save) {
            if self.shuffles.displaced(case).any(|file| held.contains(&file)) {
                case.step = Step::Forget;
            }
        }
    }

    /// Whether a path is held as destroyed, and has another file than the recorded one.
    fn has_replaced_held(&self, case: &Case) -> bool {
        let Brake { held, alone, .. } = &self.overwrites.brake;
        let files = case.facts.copy().zip(case.facts.stamp());
        held.contains(&case.path)
            && !alone.contains(&case.path)
            && files.is_some_and(|(copy, stamp)| !stamp.is_same_file(&copy.stamp))
    }

    /// Holds files that are in doubt, however few.
    fn hold_alone(&mut self, files: Vec<(DocPath, Stamp)>) {
        if self.overwrites.judged.is_empty() {
            self.emit(Event::OverwritesHeld);
        }
        files.iter().for_each(|(path, _)| self.overwrites.brake.hold_alone(path));
        self.overwrites.judged.extend(files);
    }

    fn held_overwrites(&self, is_meant: impl Fn(WaitReason) -> bool) -> Vec<(DocPath, Stamp)> {
        let judged = self.overwrites.judged.iter().map(|(path, stamp)| (path.clone(), *stamp));
        judged.filter(|(path, _)| self.waiting.get(path).is_some_and(|it| is_meant(*it))).collect()
    }
}

impl Examiner<'_> {
    /// Has the saves wait that are in doubt, and those that destroy documents if there are too many.
    pub fn brake_overwrites(&self, cases: &mut [Box<Case>]) -> Result<()> {
        let (mut positions, mut suspects) = (Vec::new(), Vec::new());
        let moves = self.shared.state.lock().shuffles.moves_from_taken_paths(cases);
        let ruined = self.ruined(cases, &moves)?;
        for (at, case) in cases.iter_mut().enumerate().filter(|(_, it)| it.step == Step::Save) {
            let mut files = self.destroyed(case)?;
            let moved = case.facts.stamp().filter(|_| ruined.contains(&at));
            files.extend(
                moved.map(|it| (case.path.clone(), it)).or_else(|| self.renamed_noise(case)),
            );
            let is_half = |stamp| self.shared.state.lock().may_be_half(&case.path, stamp);
            let half =
                case.facts.stamp().is_some_and(is_half).then_some(WaitReason::OverwriteBrake);
            // Its files need not all be of one version, so an edit of an old database has no base.
            let was_held = || {
                let brake = &self.shared.state.lock().overwrites.brake;
                case.with_logs().any(|it| brake.copied.contains_key(&it.path))
            };
            let old = (case.database.is_some() && was_held()).then_some(WaitReason::OldCopy);
            let doubt = case.doubt_of_whole().or(old).or(half);
            let mut marks = Vec::new();
            // A database is held, and undone, with all of its files that have changed.
            for part in case.with_logs().filter(|it| doubt.is_some() && !it.facts.is_as_stamped()) {
                let Some(stamp) = self.stamp_of_change(&part.path, &part.facts.local) else {
                    continue;
                };
                files.push((part.path.clone(), stamp));
                if part.doubt == Some(WaitReason::OldCopy) {
                    marks.extend(part.facts.hash.map(|hash| (stamp.size, stamp.modified_ns, hash)));
                }
            }
            let state = &mut *self.shared.state.lock();
            // The held file may have gone anywhere, and nothing may replace its saved version.
            if files.is_empty() && state.has_replaced_held(case) {
                case.step = Step::Forget;
                continue;
            }
            let overwrites = &mut state.overwrites;
            let is_sound = |part: &&Case| files.iter().all(|(path, _)| *path != part.path);
            case.with_logs().filter(is_sound).for_each(|part| overwrites.release(&part.path));
            if files.iter().any(|file| overwrites.confirmed.contains(file)) {
                case.copy_of = None;
                continue;
            } else if files.is_empty() {
                continue;
            }
            if doubt.is_some() || overwrites.brake.alone.contains(&case.path) {
                case.step = Step::Wait(doubt.unwrap_or(WaitReason::OverwriteBrake));
                for mark in marks {
                    overwrites.has_found_old_copy |= overwrites.brake.marks.insert(mark);
                }
                overwrites.brake.copied.extend(case.with_logs().filter_map(Case::copied));
                state.hold_alone(files);
            } else {
                positions.push(at);
                suspects.append(&mut files);
            }
        }
        let now = self.shared.runtime.wall();
        if !suspects.is_empty() && self.shared.state.lock().brake(&suspects, self.acting, now) {
            positions
                .into_iter()
                .for_each(|at| cases[at].step = Step::Wait(WaitReason::OverwriteBrake));
        }
        self.shared.state.lock().spare_held(cases);
        Ok(())
    }

    /// Where those of these moves end whose files are no longer what was saved, but noise or nothing.
    /// One that was held stays so.
    fn ruined(&self, cases: &[Box<Case>], moves: &[(usize, usize)]) -> Result<HashSet<usize>> {
        let mut ruined = HashSet::new();
        for &(from, to) in moves.iter().filter(|(_, to)| cases[*to].step == Step::Save) {
            if self.destroys(&cases[to], &cases[from])? {
                self.shared.state.lock().overwrites.follow_rename(&cases[from].path, &cases[to]);
                ruined.insert(to);
            }
        }
        Ok(ruined)
    }

    /// A file that is held under a new name, and still noise or nothing. Its document may be back at the old one.
    fn renamed_noise(&self, case: &Case) -> Option<(DocPath, Stamp)> {
        let stamp = case.facts.stamp().filter(|_| case.facts.record.is_none())?;
        let is_held = self.shared.state.lock().overwrites.brake.held.contains(&case.path);
        let head = is_held.then(|| self.tree.head(&case.path, &stamp, SAMPLE_BYTES))?;
        (noise::is_blank(&head) || noise::is_noise(&head)).then(|| (case.path.clone(), stamp))
    }

    /// Whether the file of one case is noise or nothing, and the document recorded in another was not.
    pub fn destroys(&self, new: &Case, old: &Case) -> Result<bool> {
        let (Some(stamp), Some(record), Some(copy)) =
            (new.facts.stamp(), &old.facts.record, old.facts.copy())
        else {
            return Ok(false);
        };
        let is_same = match new.facts.hash {
            Some(hash) => hash == copy.info.hash,
            None => (stamp.size, stamp.modified_ns) == (copy.stamp.size, copy.stamp.modified_ns),
        };
        let parent = Parent { path: &old.path, version: record.version, size: copy.info.size };
        let read = self.tree.reader(&new.path, &stamp);
        Ok(!is_same && policy::destroys(&self.shared.space, parent, stamp.size, read)?)
    }
}

impl Folder {
    /// Saves the files that the brake on overwriting holds, and counts them.
    #[boxed]
    pub async fn confirm_overwrites(&self) -> Result<u64> {
        self.answer_overwrites(Answer::Confirm, &Question::ANY).await
    }

    /// Replaces those files with their saved versions, and counts them. One that was renamed here is
    /// only removed, and comes back with its deletion.
    #[boxed]
    pub async fn undo_overwrites(&self) -> Result<u64> {
        self.answer_overwrites(Answer::Undo, &Question::ANY).await
    }

    #[boxed]
    pub(crate) async fn answer_overwrites(&self, answer: Answer, asked: &Question) -> Result<u64> {
        let _driver = self.0.driver();
        self.settle_asked(asked).await?;
        let (mut held, mut old, burst) = {
            let state = self.0.state.lock();
            let held = state.held_overwrites(|it| it.held_change() == Some(HeldChange::Overwrite));
            let burst = Vec::from_iter(state.overwrites.brake.burst().cloned());
            (held, state.held_overwrites(|it| it == WaitReason::OldCopy), burst)
        };
        for files in [&mut held, &mut old] {
            files.retain(|(path, stamp)| asked.covers(path, Some(*stamp)));
        }
        let mut count = 0;
        if answer == Answer::Undo && !held.is_empty() {
            count = self.undo_saved_overwrites(burst, asked).await?;
        }
        if answer == Answer::Undo && !old.is_empty() {
            let shared = self.0.clone();
            offload(&*self.0.runtime, move || shared.keep_last_copies(&old)).await?;
        }
        for (path, _) in &held {
            let counts = answer == Answer::Confirm || self.holds(path)?;
            count += u64::from(counts || self.0.space.entry(path)?.is_some());
        }
        {
            let State { overwrites, queue, .. } = &mut *self.0.state.lock();
            queue.mark(held.iter().map(|(path, _)| path.clone()));
            overwrites.brake.reset();
            held.iter().for_each(|(path, _)| _ = overwrites.judged.remove(path));
            match answer {
                Answer::Confirm => {
                    held.iter().for_each(|(path, _)| _ = overwrites.brake.copied.remove(path));
                    overwrites.confirmed.extend(held);
                }
                Answer::Undo => overwrites.undone.extend(held),
            }
        }
        self.settle_asked(asked).await.map(|()| count)
    }
}
