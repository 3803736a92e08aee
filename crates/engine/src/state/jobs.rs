//! The state of the jobs that clear closed epochs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Format,
    enrolment::Role,
    epoch::EpochId,
    manifest::{Fact, JOB_PIECES, Job},
};
use serde::{Deserialize, Serialize};

use super::{
    State, Update, epochs::must_leave, queue::Signs, standing::Standing, vaults::must_empty,
};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// The most devices that share one job. More would add reports faster than they add speed.
pub(crate) const HELPERS_MAX: usize = 32;
/// So many other helpers do without the admins.
const CREW_WITHOUT_ADMINS: usize = 20;
/// So many do without all but the job's own.
const CREW_WITH_ONE_ADMIN: usize = 8;

/// Names a job: the epoch below which it clears, and whether it moves blobs.
pub(crate) type JobId = (EpochId, bool);

/// Work below an epoch that one admin may leave to another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Legacy {
    Drain(EpochId),
    Job(EpochId),
}

#[derive(Default)]
pub(crate) struct Jobs {
    pub all: BTreeMap<JobId, JobState>,
    /// Who has offered to help below each epoch, as heard in this run.
    pub volunteers: BTreeMap<EpochId, BTreeSet<DeviceId>>,
    /// Whether moves get no helpers, since two puts of one name could spoil every copy of a blob.
    pub is_solitary: bool,
    pub signs: Signs,
    /// What this admin does in the place of one that is silent.
    pub inherited: Vec<Legacy>,
    /// For each admin that has called a move finished, the depth of the earliest.
    pub says: BTreeMap<DeviceId, u32>,
    /// The emptied epochs in which this run has looked at the pieces of a helper that is lost.
    pub checked: cranny_revocation::ledger::Checked,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct JobState {
    /// The job and the admin that started it.
    pub plan: Option<(DeviceId, Job)>,
    pub finished: BTreeSet<u16>,
    /// How many pieces each device has reported.
    pub tallies: BTreeMap<DeviceId, usize>,
    /// Pieces that this device half moved from its own files. Another try reads the stores, which
    /// show what is left, and does not send it all again.
    pub begun: BTreeSet<u16>,
    pub cleared: bool,
    /// When this run first heard of the plan, with the pieces finished by then.
    #[serde(skip)]
    pub noticed: (Duration, usize),
    /// This admin, while it stands in for a planner that is silent.
    #[serde(skip)]
    heir: Option<DeviceId>,
    /// The pieces that this run has heard to be deleted, read back or not.
    #[serde(skip)]
    pub swept: BTreeSet<u16>,
    /// Which of them each device has reported in this run.
    #[serde(skip)]
    reported: BTreeMap<DeviceId, BTreeSet<u16>>,
}

impl Jobs {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let all = tables::values(db, Table::Job.key(())).collect::<Result<_>>()?;
        let says = tables::values(db, Table::Say.key(())).collect::<Result<_>>()?;
        Ok(Self { all, says, ..Self::default() })
    }

    /// Notes that an admin has called epochs below this depth empty.
    pub fn note_say(&mut self, update: &mut Update, speaker: DeviceId, depth: u32) {
        if self.says.get(&speaker).is_none_or(|earliest| depth < *earliest) {
            self.says.insert(speaker, depth);
            update.tx.put(Table::Say.key(speaker), &(speaker, depth));
        }
    }

    /// Has this admin do this work, and no other, in the place of silent ones.
    pub fn inherit(&mut self, me: DeviceId, work: Vec<Legacy>) {
        for ((below, _), job) in &mut self.all {
            job.heir = work.contains(&Legacy::Job(*below)).then_some(me);
        }
        self.inherited = work;
    }

    pub fn note_swept(&mut self, below: EpochId, helper: DeviceId, pieces: &[u16]) {
        if let Some(job) = self.all.get_mut(&(below, true)) {
            job.swept.extend(pieces);
            job.reported.entry(helper).or_default().extend(pieces);
        }
    }

    /// The epochs below which a job of this kind has finished.
    pub fn cleared(&self, moves: bool) -> impl Iterator<Item = EpochId> + '_ {
        let cleared = self.all.iter().filter(move |(id, job)| job.cleared && id.1 == moves);
        cleared.map(|(id, _)| id.0)
    }

    /// Records a plan. If two admins start the same job, every device follows the same one.
    pub fn start(&mut self, update: &mut Update, admin: DeviceId, job: &Job) {
        let now = update.now;
        self.volunteers.retain(|epoch, _| epoch.depth > job.below.depth);
        self.edit(update, (job.below, job.moves), |state| {
            if state.plan.as_ref().is_none_or(|(first, _)| admin < *first) {
                state.plan = Some((admin, job.clone()));
                state.noticed = (now, state.finished.len());
            }
        });
    }

    pub fn edit(&mut self, update: &mut Update, id: JobId, edit: impl FnOnce(&mut JobState)) {
        let state = self.all.entry(id).or_default();
        edit(state);
        if state.cleared {
            *state = JobState { cleared: true, ..JobState::default() };
        }
        update.tx.put(Table::Job.key(id), &(id, &*state));
    }
}

impl JobState {
    pub fn note_finished(&mut self, helper: DeviceId, pieces: &[u16]) {
        self.finished.extend(pieces);
        *self.tallies.entry(helper).or_default() += pieces.len();
        self.reported.entry(helper).or_default().extend(pieces);
    }

    /// The devices that have reported a piece in this run.
    pub fn reporters(&self, piece: u16) -> impl Iterator<Item = DeviceId> + '_ {
        self.reported.iter().filter(move |(_, all)| all.contains(&piece)).map(|(id, _)| *id)
    }

    /// A count that grows with each new report of another device's, and that repeated ones cannot raise for ever.
    pub fn reported_by_others(&self, me: DeviceId) -> usize {
        let tally = |helper| self.tallies.get(helper).copied().unwrap_or(0);
        let others = self.reported.iter().filter(|(helper, _)| **helper != me);
        others.map(|(helper, pieces)| pieces.len() + tally(helper).min(pieces.len())).sum()
    }

    /// The pieces that may rest on each helper's word. A restart forgets which those were.
    pub fn vouchers(&self) -> BTreeMap<DeviceId, BTreeSet<u16>> {
        let heard = BTreeSet::from_iter(self.reported.values().flatten().copied());
        let mut vouchers = self.reported.clone();
        for helper in self.tallies.keys() {
            vouchers.entry(*helper).or_default().extend(self.finished.difference(&heard));
        }
        vouchers
    }

    /// Whether an admin has started the job, or has inherited it.
    pub fn is_planned_by(&self, admin: DeviceId) -> bool {
        self.heir == Some(admin) || self.plan.as_ref().is_some_and(|(planner, _)| *planner == admin)
    }

    /// Whether the job's admin may begin to finish it.
    pub fn is_swept(&self, moves: bool) -> bool {
        self.pieces_left().all(|piece| moves && self.swept.contains(&piece))
    }

    pub fn pieces_left(&self) -> impl Iterator<Item = u16> + '_ {
        (0..JOB_PIECES).filter(|piece| !self.finished.contains(piece))
    }
}

impl State {
    /// The oldest job with work left.
    pub fn active_job(&self) -> Option<(&Job, &JobState)> {
        self.unfinished_jobs().first().copied()
    }

    /// The jobs that can be worked on, oldest first. All but the last have every piece deleted, so a
    /// stream of revocations cannot starve the first.
    pub fn open_jobs(&self) -> Vec<(&Job, &JobState)> {
        let mut jobs = self.unfinished_jobs();
        let waits = |at: &usize| !jobs[..*at].iter().all(|it| self.lets_begin(*it, jobs[*at].0));
        jobs.truncate((1..jobs.len()).find(waits).unwrap_or(jobs.len()));
        jobs
    }

    fn unfinished_jobs(&self) -> Vec<(&Job, &JobState)> {
        let plans =
            self.jobs.all.values().filter_map(|state| Some((&state.plan.as_ref()?.1, state)));
        let mut jobs = Vec::from_iter(plans.filter(|(job, _)| {
            let done = if job.moves { &self.standing.emptied } else { &self.standing.purged };
            job.from.iter().any(|epoch| !done.contains(epoch))
                && !self.standing.shunned.contains(&job.below)
                && self.epochs.ancestors(job.below).is_superset(&job.from.iter().copied().collect())
        }));
        if jobs.len() > 1 {
            let all = jobs.clone();
            jobs.retain(|(job, _)| !all.iter().any(|(other, _)| self.replaces(other, job)));
        }
        jobs
    }

    /// Whether a job does all the work of another, for which no revocation waits.
    fn replaces(&self, job: &Job, other: &Job) -> bool {
        // A move deletes the logs too.
        job.moves && !other.moves
            || self.may_overlap(other, job)
                && self.leavers(other).is_empty()
                && !self.leavers(job).is_empty()
    }

    /// Whether a crew may begin a later move while an earlier one is still being read back and looked at.
    fn lets_begin(&self, (earlier, progress): (&Job, &JobState), later: &Job) -> bool {
        later.helpers.len() > 1 && self.may_overlap(earlier, later) && progress.is_swept(true)
    }

    /// Leaving stores are emptied in an order of their own, and some stores must not get two puts of one name.
    fn may_overlap(&self, earlier: &Job, later: &Job) -> bool {
        let strata = &self.epochs.strata;
        let stays = |old: &EpochId| {
            strata
                .get(old)
                .zip(strata.get(&later.below))
                .is_some_and(|(old, new)| !must_leave(old, new))
        };
        earlier.moves
            && later.moves
            && self.format() >= Format::Five
            && !self.jobs.is_solitary
            && self.epochs.follows(later.below, earlier.below)
            && earlier.from.iter().chain(&later.from).all(stays)
    }

    /// The epochs of a job that its helpers delete in. An earlier move's have seen to the others.
    pub fn epochs_to_clear(&self, job: &Job) -> Vec<EpochId> {
        let mut earlier = self.open_jobs();
        earlier.retain(|it| self.lets_begin(*it, job));
        let is_cleared = |epoch: &EpochId| earlier.iter().any(|(it, _)| it.from.contains(epoch));
        job.from.iter().copied().filter(|it| !is_cleared(it)).collect()
    }

    /// The epochs whose logs a job deleted without a move. From format 3 on, moves pass those over.
    pub fn archived_epochs(&self) -> BTreeSet<EpochId> {
        let (mut archived, mut moved) = (BTreeSet::new(), BTreeSet::new());
        let is_over = |((below, _), job): &(&JobId, &JobState)| {
            job.cleared && !self.is_astray(*below) && self.format() >= Format::Three
        };
        let mut jobs = self.jobs.all.iter().filter(is_over).map(|(id, _)| *id).peekable();
        while let Some((below, moves)) = jobs.next() {
            match moves {
                _ if jobs.peek().is_some_and(|(_, next)| *next == moves) => {}
                true => moved = self.epochs.ancestors(below),
                false => archived.extend(&self.epochs.ancestors(below) - &moved),
            }
        }
        archived
    }

    /// A job over every epoch that its end will call cleared. A stolen admin could leave one out of
    /// its plan, or add one that keeps the job from ever starting.
    pub(super) fn completed(&self, job: &Job) -> Job {
        let done = if job.moves { &self.standing.emptied } else { &self.standing.purged };
        let mut from = self.epochs.ancestors(job.below);
        from.retain(|epoch| job.from.contains(epoch) || !done.contains(epoch));
        // An archive can tell of a job before its reader has found that epoch.
        let from = if from.is_empty() { job.from.clone() } else { from.into_iter().collect() };
        Job { from, ..job.clone() }
    }

    /// The job that an admin should start now.
    pub fn due_job(&self) -> Option<Job> {
        self.next_job(self.archive.latest()?.1.below)
    }

    /// The job that an admin should start, given that the ancestors of `below` are closed.
    pub fn next_job(&self, below: EpochId) -> Option<Job> {
        let Standing { emptied, purged, .. } = &self.standing;
        let job = self.plan_job(below, emptied, purged)?;
        let gives_way = |earlier: (&Job, &JobState)| {
            self.format() >= Format::Three && self.replaces(&job, earlier.0)
                || self.lets_begin(earlier, &job)
        };
        self.unfinished_jobs().into_iter().all(gives_way).then_some(job)
    }

    /// The facts that start a job. Its helpers have not heard all the reports that let it begin.
    pub fn start_of(&self, job: Job) -> Vec<Fact> {
        let earlier = self.open_jobs().into_iter().filter(|it| self.lets_begin(*it, &job));
        let swept = earlier.map(|(it, _)| Fact::Swept(it.below, (0..JOB_PIECES).collect()));
        Vec::from_iter(swept).into_iter().chain([Fact::Clear(job)]).collect()
    }

    /// The job that is due once `finished` is over.
    pub fn job_after(&self, finished: &Job) -> Option<Job> {
        let Standing { emptied, purged, .. } = &self.standing;
        let cleared = self.epochs.ancestors(finished.below);
        let emptied = if finished.moves { emptied | &cleared } else { emptied.clone() };
        let job = self.plan_job(self.archive.latest()?.1.below, &emptied, &(purged | &cleared))?;
        let is_overtaken =
            self.unfinished_jobs().iter().any(|(it, _)| it.moves && it.below > finished.below);
        (!is_overtaken && !self.jobs.all.contains_key(&(job.below, job.moves))).then_some(job)
    }

    fn plan_job(
        &self,
        below: EpochId,
        emptied: &BTreeSet<EpochId>,
        purged: &BTreeSet<EpochId>,
    ) -> Option<Job> {
        let target = self.epochs.strata.get(&below)?;
        let mut from = Vec::from_iter(&self.epochs.ancestors(below) - emptied);
        let moves = from.iter().any(|epoch| {
            must_empty(&self.epochs.strata[epoch], target, &self.standing.top.lending)
        });
        from.retain(|epoch| moves || !purged.contains(epoch));
        // Those that offered for an earlier job have stopped watching, and would start late.
        let since = from.get(1).unwrap_or(&below);
        let volunteers = self
            .jobs
            .volunteers
            .range(below..)
            .chain(self.jobs.volunteers.range(*since.min(&below)..below).rev());
        let mut asked = BTreeSet::from([self.me]);
        let others = volunteers.flat_map(|(_, all)| all).copied();
        let others = others.filter(|id| !self.standing.revoked.contains(id) && asked.insert(*id));
        let mut helpers = Vec::from_iter([self.me].into_iter().chain(others));
        // An admin has the look to make, and deletes nothing for a while after it has changed the keys.
        let is_writer = |id: &DeviceId| self.role(*id) < Role::Admin;
        let writers = helpers.iter().filter(|id| is_writer(id)).count();
        if !self.jobs.is_solitary && writers >= CREW_WITH_ONE_ADMIN {
            helpers.retain(|id| is_writer(id) || *id == self.me && writers < CREW_WITHOUT_ADMINS);
        }
        helpers.truncate(if self.jobs.is_solitary { 1 } else { HELPERS_MAX });
        (!from.is_empty()).then_some(Job { below, from, moves, helpers })
    }
}
