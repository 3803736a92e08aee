//! Reading the logs of a job's helpers, which is sooner than through a relay.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, manifest::Job};
use futures::{StreamExt, stream::FuturesUnordered};

use super::assignment::owner;
use crate::{Result, Space, reach::Need, state::jobs::JobState, waits::Wait};

/// Asking after a whole crew then takes about 150 requests a second.
const PAUSE_PER_HELPER: Duration = Duration::from_millis(12);

impl Space {
    pub(crate) fn progress_of(&self, job: &Job) -> JobState {
        self.with(|state| state.jobs.all.get(&(job.below, job.moves)).cloned().unwrap_or_default())
    }

    /// Hears the helpers until every piece is deleted, or this admin has another job to finish.
    #[boxed]
    pub(crate) async fn hear_until_swept(&self, job: &Job) -> Result<()> {
        let is_at_work =
            |(active, progress): (Job, JobState)| active == *job && !progress.is_swept(job.moves);
        let is_awaited = |progress: &JobState, piece| !progress.swept.contains(&piece);
        self.hear_helpers(job, is_awaited, || self.job_at_hand().is_some_and(is_at_work)).await
    }

    /// Returns whether every piece is read back before a helper would count as silent. That waits for the `bound`
    /// of the job's stores.
    #[boxed]
    pub(crate) async fn hear_last_reports(&self, job: &Job, bound: Duration) -> bool {
        let deadline =
            self.now() + self.helper_patience(job) + bound.saturating_sub(self.staleness());
        let is_reported = || self.progress_of(job).pieces_left().next().is_none();
        let waits = || !is_reported() && self.is_open(job) && self.now() < deadline;
        // What fails here is tried again, and the relays bring it too.
        while self.hear_helpers(job, |_, _| true, waits).await.is_err() {
            self.clock().sleep(self.reach.patience()).await;
        }
        is_reported()
    }

    /// Reads the logs of the helpers that may report an awaited piece, for as long as a condition holds. No log
    /// waits for another's slow answer.
    async fn hear_helpers(
        &self,
        job: &Job,
        is_awaited: impl Fn(&JobState, u16) -> bool,
        goes_on: impl Fn() -> bool,
    ) -> Result<()> {
        let hear = async |helper: DeviceId, due: Duration| {
            self.clock().sleep_until(due).await;
            let (mut logs, sent) = (self.with(|state| state.logs_of([helper])), self.now());
            logs.retain(|_| helper != self.me);
            self.scan(logs, Need::Quorum).await.map(|()| (helper, sent))
        };
        // This admin's own turns read nothing, and go on when no helper is left. Each comes with how many are
        // asked as often: an owner is likelier to have news than an heir.
        let busy = || {
            let progress = self.progress_of(job);
            let awaited =
                Vec::from_iter(progress.pieces_left().filter(|it| is_awaited(&progress, *it)));
            let owners = awaited.iter().filter_map(|piece| owner(&job.helpers, *piece));
            let owners = BTreeSet::from_iter(owners.chain([self.me]));
            let heirs = self.heirs_of(job, &progress, &awaited);
            let counts = heirs.iter().map(|it| (*it, owners.len() + heirs.len()));
            BTreeMap::from_iter(counts.chain(owners.iter().map(|it| (*it, owners.len()))))
        };
        let (mut hearings, mut asked) =
            (FuturesUnordered::new(), BTreeSet::from_iter(busy().into_keys()));
        hearings.extend(asked.iter().map(|helper| hear(*helper, Duration::ZERO)));
        while goes_on()
            && let Some(heard) = hearings.next().await
        {
            let (helper, sent) = heard?;
            asked.remove(&helper);
            for (next, count) in busy().into_iter().filter(|(it, _)| asked.insert(*it)) {
                // A long job is not made shorter by asking often.
                let pause = (self.reach.patience() / 2).max(PAUSE_PER_HELPER * count as u32)
                    + self.waited(Wait::Job, job.below) / 32;
                let due = sent + pause.min(2 * self.reach.lease_length());
                hearings.push(hear(next, if next == helper { due } else { Duration::ZERO }));
            }
        }
        Ok(())
    }
}
