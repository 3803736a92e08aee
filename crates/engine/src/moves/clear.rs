//! Clearing closed epochs: who does which piece of a job.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId,
    manifest::{Fact, JOB_PIECES, Job},
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use super::assignment::{Crew, owner};
use crate::{
    Result, Space,
    state::{State, jobs::JobState},
    tasks::Next,
    waits::Wait,
};

/// How often finished pieces are reported.
const REPORT_PAUSE: Duration = Duration::from_secs(2);
/// How often a helper shows that it is alive: in a young job, and in one older than [`LONG_JOB`].
const HEARTBEATS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];
const LONG_JOB: Duration = Duration::from_secs(120);
/// The least time for which a job goes on while the keys are due to change. It allows for two ballots.
const ROTATION_PATIENCE: Duration = Duration::from_secs(15);
/// A job's admin soon does the last pieces of a crew this large again, if they hold no more than this.
const LARGE_CREW: usize = 8;
const REPEATED_BLOBS_MAX: u64 = 512;
const REPEATED_BYTES_MAX: u64 = 64 << 20;

impl Space {
    /// Does this device's share of the active job. An admin also starts jobs.
    #[boxed]
    pub(crate) async fn clear(&self) -> Result<Next> {
        let ahead = self.copy_ahead().await?;
        let is_admin = self.with(State::is_acting_admin);
        let Some((job, progress)) = self.job_at_hand() else {
            return if is_admin && self.may_clear() {
                self.start_job().await
            } else {
                Ok(Next::Idle)
            };
        };
        if !is_admin && !job.helpers.contains(&self.me) || progress.pieces_left().next().is_none() {
            return Ok(Next::Idle);
        }
        self.settle().await?;
        let leads = is_admin && progress.is_planned_by(self.me);
        let mut pieces = self.my_pieces(&job, &progress);
        if pieces.is_empty() && leads {
            pieces = self.neglected_pieces(&job, &progress);
        }
        if pieces.is_empty() {
            // An idle helper that fell silent would count on being heir to pieces, and nobody else
            // would agree.
            if job.helpers.contains(&self.me) {
                self.report(&job, &Mutex::default(), self.is_heartbeat_due(&job)).await?;
            }
            return Ok(Next::After(if leads { self.reach.patience() } else { REPORT_PAUSE }));
        }
        let finished = Mutex::new(Vec::new());
        let round = |pieces: Vec<u16>| {
            let (job, ahead, finished) = (&job, ahead.clone(), &finished);
            async move { self.clear_pieces(job, &pieces, ahead, finished).await }
        };
        let result = tokio::select! {
            biased;
            result = self.clear_and_relieve(&job, pieces, leads, round) => result,
            result = self.keep_reporting(&job, &finished) => result,
        };
        self.report(&job, &finished, false).await?;
        result.map(|()| Next::Again)
    }

    /// Clears some pieces. While they wait to be read back, an admin that `leads` takes on neglected ones.
    async fn clear_and_relieve<F: Future<Output = Result<()>>>(
        &self,
        job: &Job,
        pieces: Vec<u16>,
        leads: bool,
        round: impl Fn(Vec<u16>) -> F,
    ) -> Result<()> {
        let (mut taken, mut outcome) = (BTreeSet::from_iter(pieces.clone()), Ok(()));
        let mut rounds = FuturesUnordered::from_iter([round(pieces)]);
        loop {
            match self.clock().timeout(self.reach.patience(), rounds.next()).await {
                Some(None) => return outcome,
                Some(Some(result)) => outcome = outcome.and(result),
                None => {}
            }
            let has_swept =
                |(active, it): &(Job, JobState)| active == job && taken.is_subset(&it.swept);
            if leads && let Some((_, progress)) = self.job_at_hand().filter(has_swept) {
                let mut more = self.neglected_pieces(job, &progress);
                more.retain(|piece| taken.insert(*piece));
                rounds.extend((!more.is_empty()).then(|| round(more)));
            }
        }
    }

    /// The active job, if this device can work on it now.
    pub(crate) fn job_at_hand(&self) -> Option<(Job, JobState)> {
        let at_hand = self.with(|state| {
            let (job, progress) = state.active_job()?;
            // Only the closing knows every upload and log in those epochs.
            let is_closed = job.from.iter().all(|epoch| state.standing.closed.contains(epoch));
            is_closed.then(|| (job.clone(), progress.clone()))
        });
        at_hand.filter(|_| self.may_clear())
    }

    /// Whether this device can save, or is likely to soon. Only a blob's new copy has to wait for a
    /// rotation, and in a stream of revocations one is under way for half the time.
    fn may_clear(&self) -> bool {
        let (top, is_writable, is_stuck) = self.with(|state| {
            let is_out = state.standing.revoked.contains(&self.me);
            let is_stuck = is_out || state.authority.is_forked || state.is_abandoned();
            (state.standing.top.id(), state.check_writable().is_ok(), is_stuck)
        });
        let patience = ROTATION_PATIENCE.max(4 * self.staleness() + 40 * self.reach.mean_latency());
        let is_patient = || self.wait_left(patience, Wait::Rotation, top).is_some();
        self.is_caught_up() && (is_writable || !is_stuck && is_patient())
    }

    /// How long a helper may be silent before others take its pieces.
    pub(crate) fn helper_patience(&self, job: &Job) -> Duration {
        3 * self.staleness()
            + 2 * self.heartbeat(job, LONG_JOB / 2)
            + 16 * self.reach.mean_latency()
    }

    /// Readers lengthen their patience before helpers slow their heartbeat.
    fn heartbeat(&self, job: &Job, young_for: Duration) -> Duration {
        HEARTBEATS[usize::from(self.waited(Wait::Job, job.below) > young_for)]
    }

    /// The job's helpers and what they have left, as this device has heard it.
    fn crew<'a>(&self, job: &'a Job, progress: &'a JobState) -> Crew<'a> {
        let (patience, age, now) =
            (self.helper_patience(job), self.waited(Wait::Job, job.below), self.now());
        let alive = self.with(|state| {
            let heard = |device: &DeviceId| {
                state.chains.heard.get(device).is_some_and(|at| now < *at + patience)
            };
            let is_alive = |device: &DeviceId| {
                !state.standing.revoked.contains(device)
                    && (*device == self.me || age < patience || heard(device))
            };
            job.helpers.iter().copied().filter(is_alive).collect()
        });
        let left = progress.pieces_left().collect();
        Crew { helpers: &job.helpers, alive, left, tallies: &progress.tallies }
    }

    /// The pieces that fall to this device, in the order in which to do them.
    fn my_pieces(&self, job: &Job, progress: &JobState) -> Vec<u16> {
        let (patience, age) = (self.helper_patience(job), self.waited(Wait::Job, job.below));
        // Reports lag, and a helper that is about to finish must not look as if it were behind.
        let lag = 3 * self.staleness() + 2 * self.heartbeat(job, LONG_JOB);
        let crew = self.crew(job, progress);
        self.with(|state| {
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
        let own_took = age.saturating_sub(idle);
        let is_overdue = idle >= self.helper_patience(job).max(own_took);
        // By then a helper has had twice this admin's time to delete, and time to say so.
        let is_late = idle >= (own_took + 4 * self.reach.patience()).max(self.staleness());
        let is_swept = |piece: &u16| progress.swept.contains(piece);
        let rest = progress.pieces_left().filter(|it| !is_swept(it)).count() as u64;
        let (has_waited, crew) = (idle >= self.reach.patience(), self.crew(job, progress));
        self.with(|state| {
            // The last few reports of many take longer to come than a little work takes to do again.
            let is_little = state.totals.blobs * rest / u64::from(JOB_PIECES) <= REPEATED_BLOBS_MAX
                && state.totals.bytes / u64::from(JOB_PIECES) * rest <= REPEATED_BYTES_MAX;
            let redoes_rest = has_waited && is_little && job.helpers.len() >= LARGE_CREW;
            // An heir starts only when the owner has fallen silent, so it is not late by then.
            let is_late = |piece| redoes_rest || is_late && !crew.has_other_heir(piece, self.me);
            let is_neglected = |piece: &u16| {
                let owner = owner(&job.helpers, *piece);
                is_overdue
                    || owner
                        == progress
                            .plan
                            .as_ref()
                            .map(|(planner, _)| *planner)
                            .filter(|it| *it != self.me)
                    || is_late(*piece) && !is_swept(piece)
                    || owner.is_some_and(|id| state.standing.revoked.contains(&id))
            };
            progress.pieces_left().filter(is_neglected).collect()
        })
    }

    fn is_heartbeat_due(&self, job: &Job) -> bool {
        let silent_for = self.now() - *self.mover.reported_at.lock();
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
        // A helper must hear soon which pieces the others have left.
        self.attend();
        self.publish(vec![Fact::Progress { below: job.below, moves: job.moves, pieces }]).await?;
        finished.lock().drain(..count);
        *self.mover.reported_at.lock() = self.now();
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
}
