//! Turning marked paths into jobs. One round runs at a time, and it touches no store.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::LinkStage;
use cranny_format::{DocPath, enrolment::Role};

use crate::{
    Event, Result, SkipReason, WaitReason,
    adoption::Past,
    database::{self, Database},
    disk::{Local, Tree, Trouble},
    disputes, doubles,
    examine::{Case, Examiner, Finding, ancestors},
    folder::Shared,
    index::Record,
    job::{Job, RESOLVERS_MAX, Report, Work},
    knots,
    limits::{BRAKE_WINDOW, PROMPT_FILE_BYTES_MAX, ROUND_PATHS_MAX},
    plan::{Step, Wish},
    policy::OVERWRITE_WINDOW,
    pull::{self, Incoming},
    push::Outgoing,
    shuffles,
    succession::is_of_git_operation,
    transfers::{Load, Loan},
    vanished::{Arrival, Gone},
};

/// A round in progress.
struct Round<'a> {
    examiner: Examiner<'a>,
    shared: &'a Shared,
    /// How much of this device's chain the stores hold.
    saved: u64,
    /// The free bytes on the disk, if the round only counts.
    room: Option<u64>,
    /// The paths that the round has claimed and not handed to a job.
    claimed: HashSet<DocPath>,
    /// Those that are a person's work, among those of a backlog.
    fresh: BTreeSet<DocPath>,
    report: Report,
    jobs: Vec<Job>,
}

/// Looks at the next marked paths. Unless `acting`, it changes nothing and only counts.
pub fn run(shared: &Shared, tree: &Arc<Tree>, acting: bool) {
    let (role, saved) = (shared.space.role(), shared.space.saved());
    let (fresh, paths, is_last, selection, ignores) = {
        let mut state = shared.state.lock();
        state.vanished.brake.expire(BRAKE_WINDOW, shared.runtime.wall());
        state.overwrites.brake.expire(OVERWRITE_WINDOW, shared.runtime.wall());
        let (fresh, paths) = (state.queue.fresh(), state.queue.take());
        (fresh, paths, state.queue.waiting() == 0, state.selection.clone(), state.ignores.clone())
    };
    let writable = role >= Role::Writer;
    let mut round = Round {
        examiner: Examiner {
            shared,
            tree,
            selection,
            ignores,
            writable,
            acting,
            past: Past::default(),
            now: shared.runtime.now(),
        },
        shared,
        saved,
        room: (!acting).then(|| tree.room()).flatten(),
        claimed: paths.iter().cloned().collect(),
        fresh,
        report: Report::default(),
        jobs: Vec::new(),
    };
    let cases = round.examiner.read_past().and_then(|()| round.examine_all(paths));
    let done = cases.and_then(|cases| match acting {
        true => round.act(cases, is_last),
        false => {
            round.count(cases, is_last);
            Ok(())
        }
    });
    let Round { claimed, mut report, mut jobs, .. } = round;
    if let Err(error) = done {
        report = Report {
            resolved: jobs.iter().flat_map(|job| job.work.merged()).collect(),
            claimed: jobs.drain(..).flat_map(|job| job.claimed).collect(),
            ..Report::default()
        };
        report.fail([report.claimed.clone(), claimed.iter().cloned().collect()].concat(), error);
    }
    report.claimed.extend(claimed);
    let mut state = shared.state.lock();
    for path in report.claimed.iter().chain(jobs.iter().flat_map(|job| &job.claimed)) {
        if state.doubted.remove(path) && report.failed.is_some() {
            state.queued.entry(path.clone()).or_default();
        }
    }
    jobs.into_iter().for_each(|job| state.transfers.add(job, &shared.meter));
    state.finish(report, shared.runtime.now());
    if std::mem::take(&mut state.vanished.has_untold_hold)
        && let Some(event) = state.news_of_held_deletions()
    {
        state.emit(event);
    }
    drop(state);
    // Nothing passes for this, and a full disk must not keep the changes from being counted.
    let _ = shared.store_brakes();
}

/// Gives cases of their own to the logs of the databases that stay as they are.
#[allow(clippy::vec_box)]
fn release_logs(cases: Vec<Box<Case>>) -> impl Iterator<Item = Box<Case>> {
    cases.into_iter().flat_map(|mut case| case.release_logs().into_iter().chain([case]))
}

// Cases are large, and move from list to list.
#[allow(clippy::vec_box)]
impl Round<'_> {
    /// Examines paths, and then those that they lead to.
    fn examine_all(&mut self, mut paths: Vec<DocPath>) -> Result<Vec<Box<Case>>> {
        let mut all = Vec::new();
        while !paths.is_empty() {
            let mut cases = self.examine(&std::mem::take(&mut paths), false)?;
            let mut state = self.shared.state.lock();
            let partners = cases.iter().flat_map(|case| state.shuffles.partners(case));
            let mut related: Vec<_> = partners.map(|path| (path.clone(), false)).collect();
            let fetches = cases.iter().filter(|case| case.step == Step::Fetch);
            let docs = fetches.filter_map(|case| Some(case.facts.entry.as_ref()?.version.doc));
            let leaving = docs.flat_map(|doc| state.arrivals.leaving(doc));
            related.extend(leaving.map(|path| (path.clone(), false)));
            related.extend(cases.iter_mut().flat_map(|case| std::mem::take(&mut case.related)));
            for (path, wanted) in related {
                if wanted && state.wishes.insert(path.clone(), Wish::Get).is_none() {
                    // If it was examined already, that was without the wish.
                    self.report.again.extend(self.claimed.get(&path).cloned());
                }
                if !self.claimed.contains(&path) && state.queue.claim(&path) {
                    self.claimed.insert(path.clone());
                    paths.push(path);
                }
            }
            for case in
                cases.iter().filter(|it| it.facts.entry.is_some() && it.step != Step::Vanish)
            {
                state.hindsight.forget(&case.path);
            }
            let files = cases.iter().filter(|it| it.facts.stamp().is_some());
            files.for_each(|case| state.hindsight.note_file(&case.path));
            state.has_lost_track |= cases.iter().any(|it| {
                (it.facts.local == Local::Absent && it.facts.record.is_none() && !it.facts.ignored)
                    && state.queued.get(&it.path) == Some(&false)
            });
            all.append(&mut cases);
        }
        self.examiner.brake_overwrites(&mut all)?;
        all.iter_mut().for_each(|case| self.shared.note_hidden_edit(case));
        all.iter().for_each(|case| self.shared.note_editors_file(self.examiner.tree, case));
        // It is only a hint, and a full disk must not keep the changes from being counted.
        let _ = self.shared.note_sighted(&all);
        Ok(all)
    }

    /// Examines paths, each database's as one. `is_repeat` says that they may have had a look already.
    fn examine(&mut self, paths: &[DocPath], is_repeat: bool) -> Result<Vec<Box<Case>>> {
        let mut findings = self.examiner.examine_whole(paths)?;
        let databases = findings.iter().filter_map(|finding| match finding {
            Finding::Case(case) => case.database.as_ref(),
            _ => None,
        });
        let mut parts: BTreeSet<_> = databases.flat_map(Database::paths).cloned().collect();
        paths.iter().for_each(|path| _ = parts.remove(path));
        parts.retain(|path| match self.claimed.contains(path) {
            true => is_repeat,
            false => {
                self.shared.state.lock().queue.claim(path) && self.claimed.insert(path.clone())
            }
        });
        findings.extend(self.examiner.examine(&Vec::from_iter(parts))?);
        let (findings, again) = self.examiner.unite(findings)?;
        self.report.again.extend(again);
        let mut cases = Vec::new();
        for finding in findings {
            match finding {
                Finding::Case(case) => cases.push(self.examiner.within_disks_means(case)),
                Finding::Trouble(path, trouble) => self.report.troubles.push((path, trouble)),
                Finding::Passage(path) => self.report.settled.push(path),
                Finding::Unhashed(path, stamp) => {
                    self.read_first(path.clone(), stamp.size, Work::Hash(path, stamp));
                }
                Finding::Unread(path, stamp) => {
                    self.shared.state.lock().rereading.under_way.insert(path.clone(), stamp.size);
                    self.hand_over(Work::Hash(path.clone(), stamp), vec![path], vec![], stamp.size);
                }
                Finding::Uncompared(it) => {
                    self.read_first(it.path.clone(), it.stamp.size, Work::Compare(it));
                }
            }
        }
        Ok(cases)
    }

    /// Has a job read a changed file, which stays queued until a later round can plan for it.
    fn read_first(&mut self, path: DocPath, bytes: u64, work: Work) {
        let mut state = self.shared.state.lock();
        state.vanished.remove(&path);
        state.queued.entry(path.clone()).or_insert(true);
        drop(state);
        self.hand_over(work, vec![path], vec![], bytes);
    }

    fn count(&mut self, cases: Vec<Box<Case>>, is_last: bool) {
        let (mut behind, has_cases) = (0, !cases.is_empty());
        for case in release_logs(cases) {
            if case.step.displaces() {
                self.report.settled.extend(case.logs.iter().map(|log| log.case.path.clone()));
            }
            match &case.step {
                Step::Vanish => self.note_vanished(&case),
                _ if case.will_be_saved() => self.shared.state.lock().queue_change(&case),
                Step::Skip(reason) => self.report.troubles.push((case.path, reason.clone().into())),
                Step::Wait(reason) => self.report.troubles.push((case.path, (*reason).into())),
                Step::Fetch if let Some(reason) = self.would_fail(&case) => {
                    self.report.troubles.push((case.path, reason.into()));
                }
                step if step.displaces()
                    && let Some(trouble) = self.last_obstacle(&case.path) =>
                {
                    self.report.troubles.push((case.path, trouble));
                }
                // A fetch that was put off is still owed by the pass that tried it.
                Step::Fetch if self.shared.state.lock().restless.paths.contains(&case.path) => {
                    self.report.troubles.push((case.path, Trouble::Changed));
                }
                step => {
                    behind += u64::from(!matches!(step, Step::Rest | Step::Adopt | Step::Forget));
                    self.report.settled.push(case.path);
                }
            }
        }
        let state = &mut *self.shared.state.lock();
        if has_cases {
            *state.only_looked.get_or_insert(0) += behind;
        }
        if is_last {
            state.vanished.foresee(|stamp| state.shuffles.place_of(stamp).is_some());
            state.hold_left_out(self.shared.runtime.now(), self.shared.runtime.wall());
        }
    }

    /// What a pass of this run has found in a change's way, and a mere look cannot see.
    fn last_obstacle(&self, path: &DocPath) -> Option<Trouble> {
        let state = self.shared.state.lock();
        let wait = state.waiting.get(path).copied().filter(|it| {
            matches!(it, WaitReason::Lender | WaitReason::Merge | WaitReason::Replacement)
        });
        let failure =
            state.skipped.get(path.as_str()).filter(|it| matches!(it, SkipReason::Failed(_)));
        wait.map(Trouble::from).or(failure.cloned().map(Trouble::from))
    }

    /// Why a fetch failed when it was last tried, or cannot succeed now.
    fn would_fail(&self, case: &Case) -> Option<SkipReason> {
        let entry = case.facts.entry.as_ref()?;
        let failure = self.shared.state.lock().failures.get(&case.path).cloned();
        if let Some((_, reason)) = failure.filter(|(version, _)| *version == entry.version) {
            return Some(reason);
        }
        let fits = self.shared.fits(self.examiner.tree, entry.version, entry.file?.size, self.room);
        (!fits).then_some(SkipReason::DiskFull)
    }

    /// `is_last` says that no marked path is left for a later round.
    fn act(&mut self, cases: Vec<Box<Case>>, is_last: bool) -> Result<()> {
        if self.shared.carry_choices(&cases, &self.examiner.selection)? {
            self.report.again.extend(cases.into_iter().map(|case| case.path));
            return Ok(());
        }
        let were_expected: HashSet<_> = {
            let arrivals = &self.shared.state.lock().arrivals;
            cases.iter().map(|case| &case.path).filter(|it| arrivals.expects(it)).cloned().collect()
        };
        self.expect_arrivals(&cases);
        {
            // A save that others' news overtook may have brought none of its own.
            let foreseen = &mut self.shared.state.lock().foreseen;
            cases.iter().for_each(|case| _ = foreseen.remove(&case.path));
        }
        let (cases, shuffled) = self.untangle(cases);
        let (mut saves, mut pulls) = (Vec::new(), Vec::new());
        for case in release_logs(cases) {
            match &case.step {
                Step::Rest => self.report.settled.push(case.path),
                Step::Forget => self.forget(&case)?,
                Step::Recognise(record) => {
                    self.report.edits.push(case.edit(Some(Record::clone(record))));
                    self.report.again.push(case.path);
                }
                Step::Adopt => self.adopt(&case)?,
                Step::Vanish => self.note_vanished(&case),
                Step::Skip(reason) => self.report.troubles.push((case.path, reason.clone().into())),
                Step::Wait(reason) => self.report.troubles.push((case.path, (*reason).into())),
                Step::Evict if !self.is_stored(&case)? => self.report.settled.push(case.path),
                Step::Save => saves.push(case),
                _ => pulls.push(case),
            }
        }
        {
            let mut state = self.shared.state.lock();
            let acting = saves.iter().chain(&pulls).flat_map(|case| case.with_logs());
            for path in acting.map(|case| &case.path).chain(&self.report.settled) {
                state.vanished.remove(path);
            }
            for case in pulls.iter().flat_map(|case| case.with_logs()) {
                state.queued.remove(&case.path);
            }
            // Asking a lender again takes seconds, in which the file still waits for one.
            let asks_again =
                |case: &&Case| state.waiting.get(&case.path) == Some(&WaitReason::Lender);
            let going = Vec::from_iter(pulls.iter().map(|it| &**it).filter(|it| !asks_again(it)));
            for case in saves.iter().map(|it| &**it).chain(going).flat_map(Case::with_logs) {
                state.waiting.remove(&case.path);
            }
            saves.iter().for_each(|case| state.queue_change(case));
            state.hindsight.has_edit |= saves.iter().any(|case| case.facts.copy().is_some());
            for case in &saves {
                match case.facts.has_news() {
                    true => state.contests.note_again(&case.path, self.shared.runtime.now()),
                    false => state.contests.note_no_news(&case.path),
                }
            }
            // A new conflict copy may be the very file that the user has just deleted or moved.
            pulls.retain(|case| {
                let entry = case.facts.entry.as_ref().filter(|_| case.facts.record.is_none());
                let origin = entry.and_then(|entry| entry.conflict_of.as_ref());
                let origin = origin.filter(|origin| !state.contests.is_shown(origin));
                !origin.is_some_and(|origin| state.vanished.wait_for(origin, &case.path))
            });
        }
        let mut pushes = self.find_moves_and_deletions(saves, is_last)?;
        self.shared.state.lock().keep_behind_objects(&mut pushes);
        self.shared.keep_behind_renames(&mut pushes)?;
        pushes.extend(shuffled);
        self.shared.part_replaced(self.examiner.tree, &mut pushes);
        let mut pushes = self.without_former_copies(knots::tie(pushes, Outgoing::ties))?;
        for later in pushes.iter_mut().flat_map(shuffles::shorten) {
            self.report.again.extend(later.paths());
        }
        for knot in &mut pushes {
            self.report.settled.extend(database::add_outgoing_logs(knot, self.shared.device));
        }
        self.leave_to_carriers(&mut pushes, Outgoing::load);
        for (changes, bytes) in self.pack(pushes, |one| &one.case, Outgoing::size) {
            let paths = changes.iter().flat_map(Outgoing::paths).collect();
            self.shared.state.lock().shuffles.note_saving(&changes);
            self.hand_over(Work::Push(changes), paths, vec![], bytes);
        }
        let (mut pulls, merges) = disputes::hold_back(
            self.shared,
            self.examiner.tree,
            pulls,
            self.examiner.writable,
            &mut self.report,
        )?;
        for docs in merges.chunks(merges.len().div_ceil(RESOLVERS_MAX).max(1)) {
            self.hand_over(Work::Resolve(docs.to_vec()), vec![], vec![], 0);
        }
        self.postpone_obstructed(&mut pulls);
        // Nothing waits for these, and they come up again with their holders.
        for case in doubles::take_doubles(self.examiner.tree, &mut pulls, |case| &**case) {
            let arrivals = &mut self.shared.state.lock().arrivals;
            match were_expected.contains(&case.path) {
                true => arrivals.end(&case.path),
                false => arrivals.withdraw(&case.path),
            }
        }
        let mut pulls = pull::pair_up(self.examiner.tree, pulls);
        self.postpone_dependents(&mut pulls, is_last);
        database::add_incoming_logs(&mut pulls);
        pulls.iter_mut().try_for_each(|one| one.find_twin(self.shared, self.examiner.tree))?;
        let mut pulls = pull::tie(self.examiner.tree, pulls);
        pulls.iter_mut().for_each(|knot| knot[0].is_alone = knot.len() == 1);
        self.leave_to_carriers(&mut pulls, Incoming::load);
        // What may wait for a lender has jobs of its own, so that it holds up no recent file.
        let needs_loan = |knot: &Vec<Incoming>| knot.iter().any(|one| one.needs_loan(self.shared));
        let (lent, common): (Vec<_>, _) = pulls.into_iter().partition(needs_loan);
        let jobs = [common, lent].map(|knots| self.pack(knots, |one| &one.case, Incoming::size));
        for (changes, bytes) in jobs.into_iter().flatten() {
            let paths = changes.iter().flat_map(Incoming::paths).collect();
            let loans = changes.iter().map(|change| change.loan.clone()).collect();
            self.hand_over(Work::Pull(changes), paths, loans, bytes);
        }
        self.shared.store_brakes()?;
        self.shared.record(self.examiner.tree, &self.report.edits, None)
    }

    /// Takes out the changes whose bytes are on their way already. They come up again with that transfer's end.
    fn leave_to_carriers<T>(
        &self,
        knots: &mut Vec<Vec<T>>,
        load: impl Fn(&T) -> Option<(&DocPath, Load, bool)>,
    ) {
        let cargo = &mut self.shared.state.lock().transfers.cargo;
        knots.retain(|knot| {
            let mut loads = knot.iter().filter_map(&load);
            loads.all(|(path, load, may_wait)| cargo.carry(path, load, may_wait && knot.len() == 1))
        });
    }

    /// Packs knots into jobs, a person's work apart from the backlog.
    fn pack<T>(
        &self,
        knots: Vec<Vec<T>>,
        case: impl Fn(&T) -> &Case,
        size: fn(&T) -> u64,
    ) -> Vec<(Vec<T>, u64)> {
        let is_long = knots.iter().flatten().map(size).sum::<u64>() > PROMPT_FILE_BYTES_MAX;
        let is_fresh = |knot: &Vec<T>| is_long && self.fresh.contains(&case(&knot[0]).path);
        let (fresh, backlog) = knots.into_iter().partition(is_fresh);
        [fresh, backlog].into_iter().flat_map(|knots| knots::pack(knots, size)).collect()
    }

    fn expect_arrivals(&self, cases: &[Box<Case>]) {
        let arrivals = &mut self.shared.state.lock().arrivals;
        for Case { path, facts, step, .. } in cases.iter().map(|case| &**case) {
            let is_due = *step == Step::Fetch
                || matches!(step, Step::Wait(reason) if !reason.is_unsaved()) && facts.has_news();
            match facts.entry.as_ref().filter(|_| is_due) {
                Some(entry) => arrivals.expect(path, entry.version.doc, facts.copy().is_none()),
                None => arrivals.end(path),
            }
        }
    }

    /// Takes out the fetches that need a folder where a file is, if other work may yet move that.
    fn postpone_obstructed(&mut self, pulls: &mut Vec<Box<Case>>) {
        let pulled: HashSet<_> = pulls.iter().map(|case| case.path.clone()).collect();
        pulls.retain(|case| {
            let is_in_the_way = |above: &DocPath| {
                let is_in_work = {
                    let state = self.shared.state.lock();
                    // A file that this round has only looked at stays where it is.
                    state.is_in_work(above)
                        && (!self.claimed.contains(above)
                            || state.queued.contains_key(above)
                            || self.report.again.contains(above))
                };
                is_in_work
                    && !pulled.contains(above)
                    && matches!(self.examiner.tree.look(above), Local::File(_))
            };
            let mut above = ancestors(&case.path).filter(|_| case.step == Step::Fetch);
            let Some(file) = above.find(is_in_the_way) else { return true };
            self.shared.state.lock().obstructed.entry(file).or_default().insert(case.path.clone());
            self.report.troubles.push((case.path.clone(), WaitReason::Replacement.into()));
            false
        });
    }

    /// Takes out the changes that depend on an arrival which they are not paired with.
    fn postpone_dependents(&mut self, pulls: &mut Vec<Incoming>, is_last: bool) {
        let holders = pulls.iter().filter_map(|one| Some(one.case.holder.clone()?.0));
        let holders: HashSet<_> = holders.collect();
        let doc = |one: &Incoming| {
            let Case { facts, step, .. } = &*one.case;
            match step {
                _ if facts.wish.is_some() || one.moved_from.is_some() => None,
                _ if one.case.holder.is_some() || holders.contains(&one.case.path) => None,
                Step::Remove => facts.record.as_ref().map(|record| record.version.doc),
                Step::Fetch => facts.entry.as_ref().map(|entry| entry.version.doc),
                _ => None,
            }
        };
        if pulls.iter().all(|one| doc(one).is_none()) {
            return;
        }
        let arrivals = &mut self.shared.state.lock().arrivals;
        let holds_back = arrivals.holds_back(is_last);
        let waits = |one: &mut Incoming| {
            doc(one).is_some_and(|doc| holds_back(&one.case.path, doc, &one.case.step))
        };
        let waiting: Vec<_> = pulls.extract_if(.., waits).collect();
        drop(holds_back);
        for (one, doc) in waiting.iter().filter_map(|one| Some((one, doc(one)?))) {
            arrivals.postpone(
                one.case.path.clone(),
                doc,
                !is_last && one.case.step == Step::Remove,
            );
            self.report.troubles.push((one.case.path.clone(), WaitReason::Replacement.into()));
        }
    }

    /// Takes out the cases of files that moved into one another's places.
    fn untangle(&mut self, cases: Vec<Box<Case>>) -> (Vec<Box<Case>>, Vec<Outgoing>) {
        let state = &mut *self.shared.state.lock();
        // A job may have ended since this round found a partner claimed, which has left that marked.
        let is_busy = |path: &DocPath| state.queue.contains(path) && !self.claimed.contains(path);
        let mut landing =
            state.doubted.iter().filter(|it| is_busy(it) && state.arrivals.expects(it));
        let is_landing = landing.any(|path| self.examiner.tree.look(path) == Local::Absent);
        let sorted = state.shuffles.untangle(cases, is_busy, is_landing, self.shared.runtime.now());
        for case in sorted
            .moves
            .iter()
            .flat_map(Outgoing::cases)
            .chain(sorted.postponed.iter().map(|it| &**it))
        {
            state.vanished.remove(&case.path);
            state.queue_change(case);
        }
        (sorted.plain, sorted.moves)
    }

    fn forget(&mut self, case: &Case) -> Result<()> {
        if let Some(record) = case.facts.record.as_ref().filter(|_| case.facts.ignored) {
            self.shared.index.shelve(&case.path, record)?;
        }
        self.report.edits.push(case.edit(None));
        self.report.again.extend(case.with_logs().map(|case| case.path.clone()));
        Ok(())
    }

    fn adopt(&mut self, case: &Case) -> Result<()> {
        let Some(entry) = &case.facts.entry else { return Ok(()) };
        if case.facts.has_news()
            && let Some((holder, _)) =
                self.shared.holder(self.examiner.tree, &case.path, &case.facts)?
            && !self.claimed.contains(&holder)
        {
            // A job may be superseding this very version under its other name.
            let mut state = self.shared.state.lock();
            if state.queue.is_claimed(&holder) {
                state.queue_change(case);
                state.obstructed.entry(holder).or_default().insert(case.path.clone());
                return Ok(());
            }
        }
        let stamp = case.facts.stamp().unwrap_or_default();
        let record = Record::of(entry, self.shared.device, stamp, case.trusted);
        if case.facts.record.as_ref().is_none_or(|old| old.version != record.version)
            || case.facts.copy().is_some_and(|copy| copy.stamp != stamp)
        {
            self.report.events.push(Event::Matched(record.item(&case.path, None)));
        }
        self.report.edits.push(case.edit(Some(record)));
        self.report.settled.push(case.path.clone());
        Ok(())
    }

    fn note_vanished(&self, case: &Case) {
        let stamp = case.facts.copy().map(|copy| copy.stamp);
        let is_gone_everywhere = case.facts.outdated && case.facts.entry.is_none();
        let braked =
            stamp.is_some() && !is_gone_everywhere && !self.is_git_housekeeping(&case.path);
        let mut state = self.shared.state.lock();
        // Renaming or deleting what was destroyed is no way past the brake.
        if state.overwrites.brake.alone.contains(&case.path) {
            state.vanished.brake.hold_alone(&case.path);
        } else if state.overwrites.brake.held.contains(&case.path) {
            state.vanished.brake.held.insert(case.path.clone());
        }
        let origin = case.facts.record.as_ref().and_then(|record| record.conflict_of.clone());
        state.missed.entry(case.path.clone()).or_insert(self.shared.runtime.wall());
        let since = Some(self.shared.runtime.now());
        let edit = state.shuffles.edit_at(&case.path);
        state
            .vanished
            .add(&case.path, Gone { stamp, edit, origin, since, braked, is_confirmed: false });
        state.waiting.remove(&case.path);
        state.skipped.remove(case.path.as_str());
        state.queue_change(case);
        if case.facts.has_news() {
            state.contests.note_again(&case.path, self.shared.runtime.now());
        }
    }

    fn note_deleted(&self, case: &Case) {
        let is_housekeeping = self.is_git_housekeeping(&case.path);
        let record = case.facts.record.as_ref().filter(|_| !is_housekeeping);
        let mut state = self.shared.state.lock();
        let is_confirmed = state.vanished.get(&case.path).is_some_and(|gone| gone.is_confirmed);
        let has_ended = is_housekeeping && is_of_git_operation(&case.path);
        if !is_confirmed && !has_ended && crate::repository(&case.path).is_some() {
            state.vanished.brake.packed.insert(case.path.clone(), self.shared.runtime.wall());
        }
        if let Some(record) = record.filter(|_| !is_confirmed) {
            let is_asked = !state.is_watching;
            state.hindsight.note(&case.path, record.version, self.shared.runtime.wall(), is_asked);
        }
    }

    /// Git deletes hundreds of its own files when it packs them, and nobody could judge those.
    fn is_git_housekeeping(&self, path: &DocPath) -> bool {
        let repository = ancestors(path).find(|above| above.file_name() == ".git");
        let head = repository.and_then(|git| DocPath::new(&format!("{git}/HEAD")).ok());
        head.is_some_and(|head| matches!(self.examiner.tree.look(&head), Local::File(_)))
    }

    /// Whether the stores have acknowledged the recorded version.
    fn is_stored(&self, case: &Case) -> Result<bool> {
        let Some(record) = case.facts.record.as_ref().filter(|record| record.mine) else {
            return Ok(true);
        };
        let revision = self.shared.space.revision(record.version)?;
        Ok(revision
            .is_none_or(|one| one.author != self.shared.device || one.sequence <= self.saved))
    }

    /// Pairs new files with vanished ones, and adds the deletions that may go.
    fn find_moves_and_deletions(
        &mut self,
        saves: Vec<Box<Case>>,
        is_last: bool,
    ) -> Result<Vec<Outgoing>> {
        let mut pushes = Vec::new();
        let mut moves = HashMap::new();
        let may_wait = is_last && self.shared.state.lock().shuffles.unexplained().next().is_some();
        let links = may_wait.then(|| self.shared.space.links()).into_iter().flatten();
        let open = links.filter(|it| it.stage == LinkStage::Open);
        let linked = Vec::from_iter(open.filter_map(|it| it.path));
        let mut state = self.shared.state.lock();
        for case in saves {
            let arrival = match case.facts.copy().zip(case.facts.stamp()) {
                Some((copy, stamp)) if stamp.is_same_file(&copy.stamp) => Arrival::Unrelated,
                _ => state.vanished.arrive(&case.path, case.facts.stamp()),
            };
            match arrival {
                Arrival::Wait => {}
                Arrival::Unrelated
                    if case.facts.record.is_none() && state.filling.holds_back(&case.path) => {}
                Arrival::Unrelated => pushes.push(Outgoing::new(case, None)),
                Arrival::MovedFrom(from) => drop(moves.insert(from, case)),
            }
        }
        let mut gone: Vec<_> = moves.keys().cloned().collect();
        if is_last {
            state.hold_left_out(self.shared.runtime.now(), self.shared.runtime.wall());
            state.hindsight.end_pass();
        }
        if is_last && state.vanished.has_ripe() {
            let due = state.vanished.take_deletions(self.shared.runtime.wall(), ROUND_PATHS_MAX);
            gone.extend(state.without_successors(due, &linked));
        }
        gone.retain(|path| {
            self.claimed.contains(path)
                || state.queue.claim(path) && self.claimed.insert(path.clone())
        });
        drop(state);

        let due: HashSet<_> = gone.iter().cloned().collect();
        let gone = self.examine(&gone, true)?;
        if !gone.is_empty() {
            // The files may be gone because the whole folder has gone since the round began.
            self.shared.open_tree()?;
        }
        let mut renamed_noise = Vec::new();
        for case in gone {
            if case.step != Step::Vanish || !due.contains(&case.path) {
                self.report.again.push(case.path);
            } else if let Some(to) = moves.remove(&case.path) {
                // Ransomware renames what it encrypts. Each half of that meets its own brake.
                if self.examiner.destroys(&to, &case)? {
                    let state = &mut *self.shared.state.lock();
                    state.vanished.note_no_move(&to.path);
                    if state.overwrites.follow_rename(&case.path, &to) {
                        self.report.troubles.push((to.path, WaitReason::OverwriteBrake.into()));
                    } else if state.overwrites.is_confirmed(&to) {
                        pushes.push(Outgoing::new(to, None));
                    } else {
                        renamed_noise.push((case.path.clone(), to));
                    }
                    self.report.again.push(case.path);
                } else {
                    pushes.push(Outgoing::new(to, Some(case)));
                }
            } else if case.facts.outdated {
                // An edit beats a deletion.
                self.forget(&case)?;
            } else {
                self.note_deleted(&case);
                pushes.push(Outgoing::new(case, None));
            }
        }
        let wall = self.shared.runtime.wall();
        let are_held = self.shared.state.lock().brake_renamed(&renamed_noise, wall);
        for (_, to) in renamed_noise {
            match are_held {
                true => self.report.troubles.push((to.path, WaitReason::OverwriteBrake.into())),
                false => pushes.push(Outgoing::new(to, None)),
            }
        }
        self.report.again.extend(moves.into_values().map(|case| case.path));
        Ok(pushes)
    }

    /// Takes out the knots that would edit, move or delete a conflict copy which
    /// [has taken its name](Self::has_taken_its_name). Its record is dropped, and what is at its path
    /// then counts as a new file.
    fn without_former_copies(&mut self, knots: Vec<Vec<Outgoing>>) -> Result<Vec<Vec<Outgoing>>> {
        let mut kept = Vec::new();
        for knot in knots {
            let mut former = HashSet::new();
            for case in knot.iter().flat_map(Outgoing::cases).flat_map(Case::with_logs) {
                if self.has_taken_its_name(case)? && former.insert(case.path.clone()) {
                    self.forget(case)?;
                }
            }
            match former.is_empty() {
                true => kept.push(knot),
                false => self.report.again.extend(knot.iter().flat_map(Outgoing::paths)),
            }
        }
        Ok(kept)
    }

    /// Whether a conflict copy's version has won its name meanwhile, and the folder holds it there.
    /// A change to the copy would then take that file too.
    fn has_taken_its_name(&self, copy: &Case) -> Result<bool> {
        let Some(Record { version, conflict_of: Some(name), .. }) = &copy.facts.record else {
            return Ok(false);
        };
        let holder = match self.report.edits.iter().rfind(|edit| edit.path == *name) {
            Some(edit) => edit.new.clone(),
            None => self.shared.index.record(name)?,
        };
        let is_it = |it: Record| it.version == *version || it.twins.contains(version);
        Ok(holder.is_some_and(is_it) && matches!(self.examiner.tree.look(name), Local::File(_)))
    }

    fn hand_over(&mut self, work: Work, claimed: Vec<DocPath>, loans: Vec<Arc<Loan>>, bytes: u64) {
        for path in &claimed {
            self.claimed.remove(path);
        }
        self.jobs.push(Job { tree: self.examiner.tree.clone(), work, claimed, loans, bytes });
    }
}
