//! Reading a large space's grants during the move, so that its end need not.
//!
//! What matters is that no home has gone back to a backup that lacks them. So the admin raises its count on
//! each home, waits S, and reads the grants. An earlier restore shows in those, and a later one in the count.

use cranny_format::{StoreId, epoch::EpochId, manifest::Job};
use futures::future::try_join_all;

use crate::{Error, Result, Space, state::standing::SMALL_SPACE_DEVICES};

/// What must still be the same if an early reading is to count.
#[derive(PartialEq)]
pub(super) struct Reading {
    epochs: Vec<EpochId>,
    homes: Vec<StoreId>,
    /// How often a store had gone back.
    restores: u64,
}

impl Space {
    fn reading_of(&self, job: &Job) -> Reading {
        let homes = self.reach.existing(&self.top().stratum.homes);
        Reading { epochs: job.from.clone(), homes, restores: self.with(|it| it.restores.total) }
    }

    /// Makes that reading, unless the grants are few. If it fails, the job's end reads them.
    #[boxed]
    pub(crate) async fn read_grants_early(&self, job: &Job) -> Result<()> {
        let (mut latest, reading) =
            (self.count_turns.early_grants.lock().await, self.reading_of(job));
        if latest.as_ref() == Some(&reading)
            || self.grants_out_of(&job.from)?.len() <= 2 * SMALL_SPACE_DEVICES
        {
            return Ok(());
        }
        let read = async {
            try_join_all(reading.homes.iter().map(|home| self.raise_count(*home, None))).await?;
            self.clock().sleep_until(self.now() + self.staleness()).await;
            self.secure_grants(job).await.map(|()| true)
        };
        if read.await.or_else(Error::unless_transient)? {
            *latest = Some(reading);
        }
        Ok(())
    }

    /// [`Self::secure_grants`], unless the counts show that an early reading still holds.
    #[boxed]
    pub(crate) async fn confirm_grants(&self, job: &Job) -> Result<()> {
        let latest = self.count_turns.early_grants.lock().await;
        if let Some(early) = latest.as_ref().filter(|it| **it == self.reading_of(job)) {
            try_join_all(early.homes.iter().map(|home| self.read_count(*home))).await?;
            if *early == self.reading_of(job) {
                return Ok(());
            }
        }
        self.secure_grants(job).await
    }
}
