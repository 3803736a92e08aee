//! Clearing closed epochs: who does which piece of a job.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId,
    manifest::{Fact, JOB_PIECES, Job},
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use super::{
    assignment::{Crew, owner, share_of},
    pieces::Ahead,
    relief::LARGE_CREW,
};
use crate::{
    Result, Space,
    reach::Need,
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

impl Space {
    /// Does this device's share of each open job. An admin also starts jobs.
    #[boxed]
    pub(crate) async fn clear(&self) -> Result<Next> {
        let ahead = &self.copy_ahead().await?;
        let is_concerned = |state: &State| {
            state.is_acting_admin()
                || state.open_jobs().iter().any(|(job, _)| job.helpers.contains(&self.me))
        };
        if !self.with(is_concerned) {
            return Ok(Next::Idle);
        }
        let step = |work: Option<(Job, JobState)>| async move {
            match work {
                Some((job, progress)) => (Some(job.below), self.help(job, progress, ahead).await),
                None => (None, self.start_job().await),
            }
        };
        let (mut steps, mut busy, mut outcome) =
            (FuturesUnordered::new(), BTreeSet::new(), Ok(Next::Idle));
        // A later job begins while an earlier one's pieces wait to be read back.
        loop {
            for work in self.jobs_at_hand().into_iter().map(Some).chain([None]) {
                if outcome.is_ok() && busy.insert(work.as_ref().map(|(job, _)| job.below)) {
                    steps.push(step(work));
                }
            }
            while let Some(ended) = self.clock().timeout(self.reach.patience(), steps.next()).await
            {
                let Some((work, next)) = ended else { return outcome };
                busy.remove(&work);
                outcome = outcome.and_then(|so_far| Ok(sooner(so_far, next?)));
            }
        }
    }

    /// Does this device's share of one job.
    #[boxed]
    async fn help(&self, job: Job, progress: JobState, ahead: &Arc<Ahead>) -> Result<Next> {
        let is_admin = self.with(State::is_acting_admin);
        if !is_admin && !job.helpers.contains(&self.me) || progress.pieces_left().next().is_none() {
            return Ok(Next::Idle);
        }
        self.settle().await?;
        let mut pieces = self.my_pieces(&job, &progress, self.now());
        if pieces.iter().any(|piece| owner(&job.helpers, *piece) != Some(self.me)) {
            pieces = self.pieces_after_hearing(&job).await;
        }
        if pieces.is_empty() {
            pieces = self.pieces_to_relieve(&job).await;
        }
        if pieces.is_empty() {
            // An idle helper that fell silent would count on being heir to pieces, and nobody else
            // would agree.
            if job.helpers.contains(&self.me) {
                self.report(&job, &Mutex::default(), self.is_heartbeat_due(&job)).await?;
            }
            // No duty is woken by a report of deletions.
            let may_start = progress.is_planned_by(self.me) || self.top().id() > job.below;
            let watches = is_admin && may_start || self.has_wards(&job, &progress);
            return Ok(Next::After(if watches { self.reach.patience() } else { REPORT_PAUSE }));
        }
        let finished = Mutex::new(Vec::new());
        let round = |pieces: Vec<u16>| {
            let (job, ahead, finished) = (&job, ahead.clone(), &finished);
            async move {
                self.clear_pieces(job, &pieces, ahead, finished).await?;
                // Another round may go on for long.
                self.report(job, finished, false).await
            }
        };
        let result = tokio::select! {
            biased;
            result = self.clear_and_relieve(&job, pieces, round) => result,
            result = self.keep_reporting(&job, &finished) => result,
        };
        self.report(&job, &finished, false).await?;
        result.map(|()| Next::Again)
    }

    /// Clears some pieces. While they wait to be read back, it takes on those of helpers that are late.
    async fn clear_and_relieve<F: Future<Output = Result<()>>>(
        &self,
        job: &Job,
        pieces: Vec<u16>,
        round: impl Fn(Vec<u16>) -> F,
    ) -> Result<()> {
        let (mut taken, mut outcome) = (BTreeSet::from_iter(pieces.clone()), Ok(()));
        let mut rounds = FuturesUnordered::from_iter([round(pieces)]);
        loop {
            let relief = async {
                self.clock().sleep(self.reach.patience()).await;
                match taken.is_subset(&self.progress_of(job).swept) {
                    true => self.pieces_to_relieve(job).await,
                    false => Vec::new(),
                }
            };
            let mut more = tokio::select! {
                biased;
                result = rounds.next() => {
                    let Some(result) = result else { return outcome };
                    outcome = outcome.and(result);
                    continue;
                }
                more = relief => more,
            };
            more.retain(|piece| taken.insert(*piece));
            rounds.extend((!more.is_empty()).then(|| round(more)));
        }
    }

    /// The open jobs that this device can work on now, oldest first.
    pub(crate) fn jobs_at_hand(&self) -> Vec<(Job, JobState)> {
        let mut at_hand = self.with(|state| {
            // Only the closing knows every upload and log in those epochs.
            let is_closed =
                |job: &Job| job.from.iter().all(|it| state.standing.closed.contains(it));
            let closed = state.open_jobs().into_iter().take_while(|(job, _)| is_closed(job));
            Vec::from_iter(closed.map(|(job, progress)| (job.clone(), progress.clone())))
        });
        at_hand.retain(|_| self.may_clear());
        at_hand
    }

    /// The one of those that this admin sees to. A later job's look covers an earlier one's epochs, so
    /// that is its newest whose pieces are deleted, or else its oldest, or else another admin's.
    pub(crate) fn job_at_hand(&self) -> Option<(Job, JobState)> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.jobs_at_hand().into_iter().partition(|(_, it)| it.is_planned_by(self.me));
        let newest = own.iter().rposition(|(job, progress)| progress.is_swept(job.moves));
        own.into_iter().chain(others).nth(newest.unwrap_or(0))
    }

    pub(super) fn is_open(&self, job: &Job) -> bool {
        self.with(|state| state.open_jobs().iter().any(|(open, _)| open.from == job.from))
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
    pub(super) fn crew<'a>(&self, job: &'a Job, progress: &'a JobState) -> Crew<'a> {
        self.crew_at(job, progress, self.now())
    }

    /// The same, with silence counted only up to `now`.
    fn crew_at<'a>(&self, job: &'a Job, progress: &'a JobState, now: Duration) -> Crew<'a> {
        let patience = self.helper_patience(job);
        let age = self.waited(Wait::Job, job.below).saturating_sub(self.now() - now);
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
        Crew {
            helpers: &job.helpers,
            alive,
            left,
            swept: &progress.swept,
            tallies: &progress.tallies,
        }
    }

    /// The pieces that fall to this device, in the order in which to do them, if it has heard all up to `heard_until`.
    fn my_pieces(&self, job: &Job, progress: &JobState, heard_until: Duration) -> Vec<u16> {
        let (patience, age) = (self.helper_patience(job), self.waited(Wait::Job, job.below));
        // Reports lag, and a helper that is about to finish must not look as if it were behind.
        let lag = 3 * self.staleness() + 2 * self.heartbeat(job, LONG_JOB);
        let crew = self.crew_at(job, progress, heard_until);
        if job.helpers.contains(&self.me) {
            // Relief pays if the helper needs longer than its reports take to arrive.
            let (worth, may_relieve) = (lag / 2, age >= lag && !self.is_crew_slow(job, progress));
            crew.share(self.me, |ratio| may_relieve && age.mul_f64(ratio) > worth)
        } else if crew.alive.is_empty() && age >= patience * (1 + self.with(State::admin_rank)) {
            // An admin that is no helper steps in only when none is left.
            crew.left
        } else {
            Vec::new()
        }
    }

    /// The same after reading the crew's logs. Under load the news is late, and that is no sign of silence.
    #[boxed]
    async fn pieces_after_hearing(&self, job: &Job) -> Vec<u16> {
        let others = job.helpers.iter().copied().filter(|it| *it != self.me);
        let (asked, logs) = (self.now(), self.with(|state| state.logs_of(others)));
        // A log that cannot be read costs no more than work that is done twice.
        let heard = self.clock().timeout(self.helper_patience(job), self.scan(logs, Need::Quorum));
        let is_due = job.helpers.contains(&self.me) && self.is_heartbeat_due(job);
        let none = Mutex::default();
        let _ = tokio::join!(biased; heard, self.report(job, &none, is_due));
        if !self.is_open(job) {
            return Vec::new();
        }
        let mut pieces = self.my_pieces(job, &self.progress_of(job), asked);
        let own = pieces.iter().filter(|it| owner(&job.helpers, **it) == Some(self.me)).count();
        if pieces.len() > own {
            self.reach.rare("a helper's pieces were taken over");
        }
        if self.do_requests_queue() {
            // The others may only be held up, and have done the rest by the time that these are through.
            pieces.truncate(own + share_of(job));
        }
        pieces
    }

    /// Whether a large crew is behind as a whole. Each helper has all its pieces of a young job in hand at once, so
    /// relief would only repeat them, on the same full stores.
    fn is_crew_slow(&self, job: &Job, progress: &JobState) -> bool {
        let undeleted = progress.pieces_left().filter(|it| !progress.swept.contains(it)).count();
        job.helpers.len() >= LARGE_CREW
            && self.waited(Wait::Job, job.below) < LONG_JOB
            && (self.do_requests_queue() || 2 * undeleted > usize::from(JOB_PIECES))
    }

    fn is_heartbeat_due(&self, job: &Job) -> bool {
        let silent_for = self.now().saturating_sub(*self.mover.reported_at.lock());
        // The patience with a helper allows for it, and most of a large crew's jobs are over by then.
        let slack = self.staleness() * u32::from(job.helpers.len() >= LARGE_CREW);
        silent_for.min(self.waited(Wait::Job, job.below)) >= self.heartbeat(job, LONG_JOB) + slack
    }

    /// Reports progress until the job is over, or replaced.
    async fn keep_reporting(&self, job: &Job, finished: &Mutex<Vec<u16>>) -> Result<()> {
        while self.is_open(job) {
            let heartbeat = self.heartbeat(job, LONG_JOB);
            self.clock()
                .sleep(if heartbeat == HEARTBEATS[0] { REPORT_PAUSE } else { heartbeat })
                .await;
            // Every device reads each report, and the admin must read it before the word that all is deleted.
            let is_due = self.is_heartbeat_due(job);
            if is_due || job.helpers.len() < LARGE_CREW {
                // A report that fails is made again, and is no reason to stop moving.
                let _ = self.report(job, finished, is_due).await;
            }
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
        if pieces.is_empty() && !even_if_none {
            return Ok(());
        }
        // A helper must hear soon which pieces the others have left.
        self.attend();
        let fact = Fact::Progress { below: job.below, moves: job.moves, pieces: pieces.clone() };
        self.publish(vec![fact]).await?;
        finished.lock().retain(|it| !pieces.contains(it));
        *self.mover.reported_at.lock() = self.now();
        Ok(())
    }

    /// Has an admin start the job that is due. Beside an unfinished one, only the issuer of its epoch does.
    async fn start_job(&self) -> Result<Next> {
        if !self.with(State::is_acting_admin) || !self.may_clear() {
            return Ok(Next::Idle);
        }
        let Some(job) = self.with(State::due_job) else { return self.tell_of_deletions().await };
        let is_issuer = |state: &State| {
            state.epochs.records.get(&job.below).is_some_and(|it| it.issuer == self.me)
        };
        if self.with(|state| state.active_job().is_some()) {
            if !self.with(is_issuer) {
                return self.tell_of_deletions().await;
            }
        } else {
            let turn = self.helper_patience(&job) * self.with(State::admin_rank);
            if let Some(wait) = self.wait_left(turn, Wait::StartJob, job.below) {
                return Ok(Next::After(wait));
            }
        }
        self.publish(self.with(|state| state.start_of(job))).await.map(|()| Next::Again)
    }

    /// Says that every piece of this admin's job is deleted, if another admin has a job to start then.
    async fn tell_of_deletions(&self) -> Result<Next> {
        let (top, told) = (self.top(), *self.mover.told_swept.lock());
        let is_due = |(job, progress): &(Job, JobState)| {
            job.helpers.len() > 1
                && top.id() > job.below
                && told < Some(job.below)
                && progress.is_planned_by(self.me)
                && job.moves
                && progress.is_swept(true)
        };
        if let Some((job, _)) = self.jobs_at_hand().pop().filter(is_due) {
            self.publish(vec![Fact::Swept(job.below, (0..JOB_PIECES).collect())]).await?;
            *self.mover.told_swept.lock() = Some(job.below);
        }
        Ok(Next::Idle)
    }
}

fn sooner(one: Next, other: Next) -> Next {
    match (one, other) {
        (Next::After(one), Next::After(other)) => Next::After(one.min(other)),
        (Next::Again, _) | (_, Next::Again) => Next::Again,
        (Next::Idle, next) | (next, Next::Idle) => next,
    }
}
