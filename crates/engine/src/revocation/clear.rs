//! Clearing closed epochs: who does which piece of a job, and when the job is done.

use std::time::Duration;

use cranny_format::{
    DeviceId,
    enrolment::Role,
    manifest::{Fact, Job},
};
use parking_lot::Mutex;

use super::share::{Crew, owner};
use crate::{
    Power, Result, Safeguard, Space, Traffic,
    logs::Draft,
    reach::Need,
    state::{
        State, Update,
        doubts::Evidence,
        jobs::{HELPERS_MAX, JobState},
    },
    upkeep::Next,
    waits::Wait,
};

/// Less than this is quicker for one device to move than to share out.
const BLOBS_WORTH_SHARING: u64 = 200;
/// How often finished pieces are reported.
const REPORT_PAUSE: Duration = Duration::from_secs(2);
/// How often a helper shows that it is alive: in a young job, and in one older than [`LONG_JOB`].
const HEARTBEATS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];
const LONG_JOB: Duration = Duration::from_secs(120);
/// For how many drains' time a volunteer watches for its job, which may wait for an earlier one.
const DRAINS_WATCHED: u32 = 3;
/// For how long a job goes on while the keys are due to change.
const ROTATION_PATIENCE: Duration = Duration::from_secs(15);

impl Space {
    /// Offers to help with the move that the newest epoch will bring. About [`HELPERS_MAX`] offer.
    pub(crate) async fn volunteer(&self) -> Result<Next> {
        let top = self.top();
        let wanted = self.with(|state| {
            let odds = HELPERS_MAX as f64 / state.active().count() as f64;
            top.stratum.receives_moves
                && state.standing.open.len() > 1
                && state.role(self.me) >= Role::Writer
                && state.check_writable().is_ok()
                && state.totals.blobs >= BLOBS_WORTH_SHARING
                && self.draw("volunteer", top.id()) < odds
                && state
                    .jobs
                    .volunteers
                    .get(&top.id())
                    .is_none_or(|heard| !heard.contains(&self.me))
        });
        if wanted && self.is_resident() && self.is_caught_up() {
            self.publish(vec![Fact::Volunteer(top.id())]).await?;
        }
        let Some(starters) = self.awaited_starters() else { return Ok(Next::Idle) };
        // The job reaches a volunteer seconds sooner this way than through a relay.
        self.clock().sleep(self.reach.patience()).await;
        let logs = starters.into_iter().map(|admin| (self.top().id(), admin));
        self.scan(logs.collect(), Need::Peek(self.reach.turn())).await?;
        Ok(Next::Again)
    }

    /// The admins that may be about to start a job that this device has offered to help with: the
    /// one that is finishing the job before it, and the one that closes the newest epoch.
    fn awaited_starters(&self) -> Option<Vec<DeviceId>> {
        let (offer, patience, starters) = self.with(|state| {
            let mut offers = state.jobs.volunteers.iter().filter(|(_, all)| all.contains(&self.me));
            let (offer, _) = offers.next_back().filter(|_| state.owes_move())?;
            let plan = state.active_job().and_then(|(_, progress)| progress.plan.as_ref());
            let admins =
                plan.map(|(admin, _)| *admin).into_iter().chain([state.standing.top.issuer]);
            let others = Vec::from_iter(admins.filter(|admin| *admin != self.me));
            Some((*offer, DRAINS_WATCHED * state.drain_time(), others))
        })?;
        (!starters.is_empty() && self.waited(Wait::Volunteer, offer) < patience).then_some(starters)
    }

    /// Does this device's share of the active job. An admin also starts and finishes jobs.
    pub(crate) async fn clear(&self) -> Result<Next> {
        if !self.is_caught_up() || !self.may_clear() {
            return Ok(Next::Idle);
        }
        let is_admin = self.with(State::is_acting_admin);
        let Some((job, progress)) =
            self.with(|state| state.active_job().map(|(j, p)| (j.clone(), p.clone())))
        else {
            return if is_admin { self.start_job().await } else { Ok(Next::Idle) };
        };
        if !is_admin && !job.helpers.contains(&self.me) {
            return Ok(Next::Idle);
        }
        // Only the closing knows every upload and log in those epochs.
        if !self.with(|state| job.from.iter().all(|epoch| state.standing.closed.contains(epoch))) {
            return Ok(Next::Idle);
        }
        self.settle().await?;
        if progress.pieces_left().next().is_none() {
            return if is_admin { self.finish_job(&job, &progress).await } else { Ok(Next::Idle) };
        }
        let is_mine = progress.plan.as_ref().is_some_and(|(admin, _)| *admin == self.me);
        let mut pieces = self.my_pieces(&job, &progress);
        if pieces.is_empty() && is_admin && is_mine {
            pieces = self.neglected_pieces(&job, &progress);
        }
        if pieces.is_empty() {
            // An idle helper that fell silent would count on being heir to pieces, and nobody else
            // would agree.
            if job.helpers.contains(&self.me) {
                self.report(&job, &Mutex::default(), self.is_heartbeat_due(&job)).await?;
            }
            if is_admin && is_mine {
                return self.hear_helpers(&job).await.map(|()| Next::Again);
            }
            return Ok(Next::After(REPORT_PAUSE));
        }
        let finished = Mutex::new(Vec::new());
        let result = tokio::select! {
            biased;
            result = self.clear_pieces(&job, &pieces, &finished) => result,
            result = self.keep_reporting(&job, &finished) => result,
            result = self.keep_hearing_helpers(&job), if is_admin && is_mine => result,
        };
        self.report(&job, &finished, false).await?;
        result.map(|()| Next::Again)
    }

    /// Whether this device can save, or is likely to soon. Only a blob's new copy has to wait for a
    /// rotation, and in a stream of revocations one is under way for half the time.
    fn may_clear(&self) -> bool {
        let (top, is_writable, is_stuck) = self.with(|state| {
            let is_out = state.standing.revoked.contains(&self.me);
            let is_stuck = is_out || state.authority.is_forked || state.is_abandoned();
            (state.standing.top.id(), state.check_writable().is_ok(), is_stuck)
        });
        is_writable || !is_stuck && self.wait_left(ROTATION_PATIENCE, Wait::Rotation, top).is_some()
    }

    /// How long a helper may be silent before others take its pieces.
    fn helper_patience(&self, job: &Job) -> Duration {
        3 * self.staleness() + 2 * self.heartbeat(job, LONG_JOB / 2)
    }

    /// Readers lengthen their patience before helpers slow their heartbeat.
    fn heartbeat(&self, job: &Job, young_for: Duration) -> Duration {
        HEARTBEATS[usize::from(self.waited(Wait::Job, job.below) > young_for)]
    }

    /// The pieces that fall to this device, in the order in which to do them.
    fn my_pieces(&self, job: &Job, progress: &JobState) -> Vec<u16> {
        let (patience, age, now) =
            (self.helper_patience(job), self.waited(Wait::Job, job.below), self.now());
        // Reports lag, and a helper that is about to finish must not look as if it were behind.
        let lag = 3 * self.staleness() + 2 * self.heartbeat(job, LONG_JOB);
        self.with(|state| {
            let heard = |device: &DeviceId| {
                state.chains.heard.get(device).is_some_and(|at| now < *at + patience)
            };
            let is_alive = |device: &DeviceId| {
                !state.standing.revoked.contains(device)
                    && (*device == self.me || age < patience || heard(device))
            };
            let alive = job.helpers.iter().copied().filter(is_alive).collect();
            let crew = Crew {
                helpers: &job.helpers,
                alive,
                left: progress.pieces_left().collect(),
                tallies: &progress.tallies,
            };
            let mine = if job.helpers.contains(&self.me) {
                // Relief pays if the helper needs longer than its reports take to arrive.
                let worth = lag / 2;
                crew.share(self.me, |ratio| age >= lag && age.mul_f64(ratio) > worth)
            } else if crew.alive.is_empty() && age >= patience * (1 + state.admin_rank()) {
                // An admin that is no helper steps in only when none is left.
                crew.left.clone()
            } else {
                Vec::new()
            };
            if mine.iter().any(|piece| owner(&job.helpers, *piece) != Some(self.me)) {
                self.reach.rare("a helper's pieces were taken over");
            }
            mine
        })
    }

    /// The pieces that the job's admin does when it has none of its own, since nobody else may.
    ///
    /// A revoked helper's last report counts for those that read it before its revocation. So its
    /// heirs can take pieces for finished that this admin never will.
    fn neglected_pieces(&self, job: &Job, progress: &JobState) -> Vec<u16> {
        let (age, idle) = (self.waited(Wait::Job, job.below), self.waited(Wait::Idle, job.below));
        let is_overdue = idle >= self.helper_patience(job).max(age.saturating_sub(idle));
        self.with(|state| {
            let is_orphan = |piece| {
                owner(&job.helpers, piece).is_some_and(|id| state.standing.revoked.contains(&id))
            };
            progress.pieces_left().filter(|piece| is_overdue || is_orphan(*piece)).collect()
        })
    }

    fn is_heartbeat_due(&self, job: &Job) -> bool {
        let silent_for = self.now() - *self.revoker.reported_at.lock();
        silent_for.min(self.waited(Wait::Job, job.below)) >= self.heartbeat(job, LONG_JOB)
    }

    /// Reports progress until the job is no longer the active one.
    async fn keep_reporting(&self, job: &Job, finished: &Mutex<Vec<u16>>) -> Result<()> {
        while self
            .with(|state| state.active_job().is_some_and(|(active, _)| active.from == job.from))
        {
            let heartbeat = self.heartbeat(job, LONG_JOB);
            self.clock()
                .sleep(if heartbeat == HEARTBEATS[0] { REPORT_PAUSE } else { heartbeat })
                .await;
            // A report that fails is made again, and is no reason to stop moving.
            let _ = self.report(job, finished, self.is_heartbeat_due(job)).await;
        }
        Ok(())
    }

    async fn report(
        &self,
        job: &Job,
        finished: &Mutex<Vec<u16>>,
        even_if_none: bool,
    ) -> Result<()> {
        let pieces = finished.lock().clone();
        let count = pieces.len();
        if count == 0 && !even_if_none {
            return Ok(());
        }
        self.publish(vec![Fact::Progress { below: job.below, moves: job.moves, pieces }]).await?;
        finished.lock().drain(..count);
        *self.revoker.reported_at.lock() = self.now();
        Ok(())
    }

    async fn start_job(&self) -> Result<Next> {
        let Some(job) = self.with(State::due_job) else { return Ok(Next::Idle) };
        let turn = self.helper_patience(&job) * self.with(State::admin_rank);
        if let Some(wait) = self.wait_left(turn, Wait::StartJob, job.below) {
            return Ok(Next::After(wait));
        }
        self.publish(vec![Fact::Clear(job)]).await.map(|()| Next::Again)
    }

    /// Deletes the markers last, so that a store restored from any earlier backup shows one.
    async fn finish_job(&self, job: &Job, progress: &JobState) -> Result<Next> {
        let is_mine = progress.plan.as_ref().is_some_and(|(admin, _)| *admin == self.me);
        let turn = if is_mine { 0 } else { 1 + self.with(State::admin_rank) };
        if let Some(wait) =
            self.wait_left(self.helper_patience(job) * turn, Wait::FinishJob, job.below)
        {
            return Ok(Next::After(wait));
        }
        if job.moves {
            let excluded = self.stratum(job.below).excluded.clone();
            let is_branched = self.with(|state| state.authority.is_forked);
            let owes_a_cut = || !self.with(State::cuts_owed).is_disjoint(&excluded);
            if is_branched || owes_a_cut() {
                return Ok(Next::Idle);
            }
            self.with(|state| state.check_can_cut(state.leavers(job)))?;
            let markers = self.markers(job);
            let unseen = async {
                let deleted_at = self.delete_markers(job).await?;
                // Whatever fails from here on, they are deleted anew.
                self.waits.reset(Wait::Markers, job.below);
                self.wait_out_staleness_since(job, deleted_at).await;
                Ok(())
            };
            tokio::try_join!(biased; unseen, self.mend_archive(), self.check_hearsay(job))?;
            if owes_a_cut() {
                return Ok(Next::Idle);
            }
            // A closing that has just come out lets the next job do more in one pass. This job
            // does not depend on it.
            let closings = async {
                if self.with(|state| state.standing.open.len() > 1) {
                    let _ = self.look_for_closings().await;
                }
                Ok(())
            };
            let stores = markers.iter().map(|(store, _)| *store).filter(|_| !excluded.is_empty());
            let powers = [Power::List, Power::ListOpenly, Power::Undelete];
            let for_good = self.confirm_powers(stores.collect(), &powers, Traffic::Move);
            let (gone, restored) =
                (self.read_back(markers, Traffic::Move), self.sweep_if_restored_during(job));
            // A marker that came back, and is deleted again, may be from a restore since that look.
            if tokio::try_join!(biased; gone, for_good, restored, closings)?.0 {
                self.wait_out_staleness(job).await;
                self.sweep_if_restored_during(job).await?;
            }
        }
        // Any other admin would first have to hear that this job is over, and might then race this one.
        let draft = |state: &State| {
            let cleared = Fact::Cleared { below: job.below, moves: job.moves };
            let next = state.job_after(job).map(Fact::Clear);
            Ok(Draft::from(Vec::from_iter([cleared].into_iter().chain(next))))
        };
        let note_reporters = |state: &mut State, update: &mut Update| {
            let reports = Evidence::Reports(progress.tallies.keys().copied().collect());
            let emptied = job.from.iter().filter(|_| job.moves).map(|it| (*it, reports.clone()));
            state.doubts.edit(update, |doubts| doubts.evidence.extend(emptied));
            Ok(())
        };
        self.publish_with(draft, note_reporters).await?;
        Ok(Next::Again)
    }

    /// Waits until nothing that was just deleted from a job's epochs can be served.
    pub(super) async fn wait_out_staleness(&self, job: &Job) {
        self.wait_out_staleness_since(job, self.now()).await;
    }

    async fn wait_out_staleness_since(&self, job: &Job, deleted_at: Duration) {
        let bound = self.with(|state| state.staleness_of(job.from.iter().copied()));
        let staleness = bound.max(self.staleness());
        if self.keeps(Safeguard::StalenessWait) {
            self.clock().sleep_until(deleted_at + staleness).await;
        }
    }
}
