//! Deleting the markers of a job's epochs. They go after every other object, so that a store restored
//! from any earlier backup shows one, and before the read-backs, so that all share one wait of S.

use std::time::Duration;

use cranny_format::{
    Name, StoreId,
    manifest::{Fact, Job},
};

use super::share::owner;
use crate::{Result, Space, Traffic, reach::Need, tasks::try_concurrently, waits::Wait};

const STORES_AT_ONCE: usize = 64;

impl Space {
    /// Tells the job's admin that these pieces are deleted. If that fails, the markers only go later.
    pub(super) async fn report_swept(&self, job: &Job, pieces: Option<Vec<u16>>) {
        if let Some(pieces) = pieces.filter(|_| job.moves && !self.staleness().is_zero()) {
            let _ = self.publish(vec![Fact::Swept(job.below, pieces)]).await;
        }
    }

    /// Reads the logs of the helpers that have pieces left, which is sooner than through a relay, and
    /// deletes the markers once all those pieces are swept.
    pub(super) async fn hear_helpers(&self, job: &Job) -> Result<()> {
        self.clock().sleep(self.reach.patience() / 2).await;
        let logs = self.with(|state| {
            let left = state.active_job().into_iter().flat_map(|(_, it)| it.pieces_left());
            state.logs_of(left.filter_map(|piece| owner(&job.helpers, piece)))
        });
        self.scan(logs, Need::Quorum).await?;
        let is_swept = self.with(|state| {
            let progress = state.jobs.all.get(&(job.below, true)).filter(|it| !it.cleared);
            progress.is_some_and(|it| it.pieces_left().all(|piece| it.swept.contains(&piece)))
                && !state.authority.is_forked
        });
        if job.moves && is_swept {
            self.delete_markers(job).await?;
        }
        Ok(())
    }

    /// [`Self::hear_helpers`] until no piece is left. Others may finish those that this admin is at.
    pub(super) async fn keep_hearing_helpers(&self, job: &Job) -> Result<()> {
        while self.with(|state| {
            state.active_job().is_some_and(|(_, it)| it.pieces_left().next().is_some())
        }) {
            // What fails here is tried again when its own pieces are done.
            let _ = self.hear_helpers(job).await;
        }
        Ok(())
    }

    /// Deletes the markers unless this run just has, and returns when that was.
    pub(super) async fn delete_markers(&self, job: &Job) -> Result<Duration> {
        if !self.waits.has_begun(Wait::Markers, job.below) {
            let markers = self.markers(job).into_iter();
            let deletions =
                markers.map(|(store, name)| self.reach.erase(store, name, Traffic::Move));
            try_concurrently(STORES_AT_ONCE, deletions).await?;
        }
        let waited = self.waited(Wait::Markers, job.below);
        Ok(self.now() - waited)
    }

    /// Every marker, and every bell: a device that had not heard of the closing may have rung one again.
    pub(super) fn markers(&self, job: &Job) -> Vec<(StoreId, Name)> {
        let mut markers = Vec::new();
        for stratum in job.from.iter().map(|epoch| self.stratum(*epoch)) {
            let (bell, marker) = (stratum.key.bell().name, stratum.key.marker().name);
            markers.extend(self.reach.existing(&stratum.homes).into_iter().map(|it| (it, bell)));
            markers.extend(self.reach.existing(&stratum.stores).into_iter().map(|it| (it, marker)));
        }
        markers
    }
}
