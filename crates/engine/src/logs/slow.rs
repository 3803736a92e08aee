//! The long epoch lease, for a device whose link has become too slow for the lease that it announced.
//!
//! It cannot announce a longer one, since writing its log takes an epoch lease. So it puts the epoch's
//! slow flag, and then looks for grants. If that look misses a commit, the flag was there within S of
//! the commit, and shows by the time that a drain looks for it. The next epoch starts with no flag.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{epoch::EpochId, limits::SLOW_LEASE};

use crate::{
    Result, Safeguard, Space,
    reach::Cover,
    tasks::try_concurrently,
    upkeep::litter::{Litter, When},
};

/// Like any epoch lease, it is twice the read lease.
pub(crate) const SLOW_EPOCH_LEASE: Duration = SLOW_LEASE.saturating_mul(2);

const FLAGS_AT_ONCE: usize = 8;

impl Space {
    /// Makes looks for grants that are sent from now on give the long lease on the newest epoch.
    #[boxed]
    pub(super) async fn raise_slow_flag(&self) -> Result<()> {
        let epoch = self.top();
        let (place, homes) = (epoch.stratum.key.slow_flag(), &epoch.stratum.homes);
        // With no epoch lease, the put may land after the epoch has been cleared.
        self.update(|_, update| {
            let when = When::Emptied(epoch.id());
            Litter { name: place.name, stores: homes.clone(), when }.record(update);
            Ok(())
        })?;
        let flag = place.seal(&(), &mut self.rng());
        self.reach.put_quorum(&Cover::READ_LEASE, homes, place.name, flag).await?;
        self.reach.rare("a slow link took the long epoch lease");
        let now = self.now();
        self.lookout.slow_flags.lock().entry(epoch.id()).or_insert(now);
        Ok(())
    }

    /// Makes looks for grants rare in the newest epoch, for a device that is short of requests.
    #[boxed]
    pub(crate) async fn take_long_epoch_lease(&self) -> Result<()> {
        match self.had_slow_flag(self.top().id(), self.now()) {
            true => Ok(()),
            false => self.raise_slow_flag().await,
        }
    }

    /// Whether this device's flag was up in an epoch by a given moment.
    pub(super) fn had_slow_flag(&self, epoch: EpochId, at: Duration) -> bool {
        self.lookout.slow_flags.lock().get(&epoch).is_some_and(|since| *since <= at)
    }

    /// How much longer a drain that has `waited` must go on, if an epoch below `epoch` has the flag.
    #[boxed]
    pub(crate) async fn slow_drain_left(
        &self,
        epoch: EpochId,
        waited: Duration,
    ) -> Result<Option<Duration>> {
        let below = self.with(|state| &state.epochs.ancestors(epoch) & &state.standing.open);
        self.slow_leases_left(below, waited).await
    }

    /// How much longer a slow device can save in any of these epochs.
    #[boxed]
    pub(crate) async fn slow_leases_left(
        &self,
        epochs: BTreeSet<EpochId>,
        waited: Duration,
    ) -> Result<Option<Duration>> {
        let left = self.with(|state| state.drain_of(SLOW_EPOCH_LEASE)).saturating_sub(waited);
        if left.is_zero() || !self.keeps(Safeguard::Drain) {
            return Ok(None);
        }
        let looks = epochs.into_iter().map(|id| self.stratum(id)).map(|stratum| async move {
            self.reach.has_flag(&stratum.homes, &stratum.key.slow_flag()).await
        });
        Ok(try_concurrently(FLAGS_AT_ONCE, looks).await?.contains(&true).then_some(left))
    }
}
