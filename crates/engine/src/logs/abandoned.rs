//! Noticing that the others have left this device's epoch behind.
//!
//! Finding no grant is what lets a device save, but a stolen admin can delete the grants that it
//! issued. So a device also looks now and then whether anything is left of its epoch. A thief can put
//! such objects back, which an admin takes for a restored store, and sweeps.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Name, StoreId,
    chain::Commit,
    envelope::Place,
    epoch::{Epoch, EpochId},
};
use futures::future::join_all;
use serde::de::DeserializeOwned;

use crate::{
    Error, Obstacle, Result, Space, Traffic,
    leases::SLOW_EPOCH_LEASE,
    reach::Need,
    state::State,
    tables::{self, Table},
    tasks::try_concurrently,
};

/// Why nothing is saved in an epoch that has been emptied.
pub(crate) const ABANDONED: Error = Obstacle::Abandoned.error();

/// How many earlier epochs are looked for. One of them is back if the stores were restored.
const EARLIER_EPOCHS_MAX: usize = 8;

impl State {
    /// Whether the epoch to write in has been found empty.
    pub fn is_abandoned(&self) -> bool {
        self.doubts.abandoned == Some(self.standing.top.id())
    }

    /// Whether a revocation that this device's user asked for has yet to reach an admin.
    pub fn has_a_request_to_make(&self) -> bool {
        self.local.intents.keys().any(|lost| !self.standing.top.stratum.excluded.contains(lost))
    }
}

impl Space {
    /// Whether `epoch` was seen too lately to have been emptied, or one home shows its marker now.
    #[boxed]
    pub(super) async fn has_sign_of_life(&self, epoch: &Epoch) -> bool {
        let (seen, drain_time) = (*self.lookout.seen_alive.lock(), self.with(State::drain_time));
        // A device that shares its sweeps holds the long lease, which a drain waits for too.
        let drain_time = drain_time + SLOW_EPOCH_LEASE * u32::from(self.news.shares_sweeps());
        // A founder's first epoch is not in the stores yet, and the kit saves nothing.
        if self.reach.anchor().is_none() || seen.is_some_and(|at| self.now() < at + drain_time) {
            return true;
        }
        let (sent, stratum) = (self.now(), &epoch.stratum);
        let shows = self.opens::<()>(&stratum.homes, stratum.key.marker(), Need::One).await;
        if shows == Ok(true) {
            *self.lookout.seen_alive.lock() = Some(sent);
        }
        shows == Ok(true)
    }

    /// Whether a device's keys name a record that was put in vain into an emptied epoch, which this one has yet to delete.
    pub(crate) fn has_left_a_record_for(&self, state: &State, device: DeviceId) -> bool {
        let records = tables::values::<(Name, EpochId)>(&self.db, Table::Sweeps.key(2u64));
        records.flatten().any(|(name, epoch)| {
            state.standing.emptied.contains(&epoch)
                && state.epochs.strata.get(&epoch).is_some_and(|it| !it.excluded.contains(&device))
                && tables::any(&*self.db, &Table::Litter.key(name)) != Ok(false)
        })
    }

    /// Notes that the newest epoch is not emptied, whatever the stores have lost of it.
    pub(crate) fn note_sign_of_life(&self) {
        *self.lookout.seen_alive.lock() = Some(self.now());
    }

    /// Settles whether an epoch that no grant follows is abandoned.
    #[boxed]
    pub(super) async fn judge_life(&self, epoch: &Epoch, has_sign: bool) -> Result<()> {
        let (sent, was_abandoned) = (self.now(), self.with(State::is_abandoned));
        let mut lives = has_sign || self.top().id() != epoch.id();
        if !lives {
            lives = self.is_anything_left(epoch).await?;
            // A new epoch may not show yet.
            if !lives && !was_abandoned {
                self.clock().sleep(self.staleness()).await;
                lives = self.is_anything_left(epoch).await?;
            }
            *self.lookout.seen_alive.lock() = lives.then_some(sent);
        }
        if lives == was_abandoned {
            self.state.lock().doubts.abandoned = (!lives).then(|| epoch.id());
            self.reach.rare(if lives { "an epoch came back" } else { "an epoch was abandoned" });
            self.reach.announce_change();
        }
        Ok(())
    }

    /// Whether the homes have an epoch's commit or marker, or the marker of one before it. Whoever
    /// empties an epoch leaves none of these.
    async fn is_anything_left(&self, epoch: &Epoch) -> Result<bool> {
        let (stratum, earlier) = (&epoch.stratum, epoch.ancestors.iter().rev());
        let markers = earlier.take(EARLIER_EPOCHS_MAX).chain([stratum]).map(|it| it.key.marker());
        // Mostly the epoch is only too new to have its marker.
        if self.opens::<Commit>(&stratum.homes, stratum.key.commit(), Need::Quorum).await? {
            return Ok(true);
        }
        let looks = markers.map(|place| self.opens::<()>(&stratum.homes, place, Need::Quorum));
        let is_marked = try_concurrently(EARLIER_EPOCHS_MAX + 2, looks).await?.contains(&true);
        Ok(is_marked
            || self.is_marked_on_a_former_home(epoch).await
            || self.has_lost_a_sweep_token(epoch.id()).await?)
    }

    /// Whether an earlier epoch that has yet to be emptied has its marker on a store that is being left.
    async fn is_marked_on_a_former_home(&self, epoch: &Epoch) -> bool {
        let live = self.with(|state| BTreeSet::from_iter(state.live_epochs()));
        let earlier = epoch.ancestors.iter().rev().filter(|it| live.contains(&it.id));
        let mut places = Vec::new();
        for it in earlier.take(EARLIER_EPOCHS_MAX) {
            let mut former = self.reach.existing(&it.homes);
            former.retain(|home| !epoch.stratum.homes.contains(home));
            places.extend(former.into_iter().map(|home| ([home], it.key.marker())));
        }
        let looks =
            places.iter().map(|(home, place)| self.opens::<()>(home, place.clone(), Need::One));
        join_all(looks).await.contains(&Ok(true))
    }

    /// A gateway can serve bytes for what is gone, so only those that open are a sign of life.
    async fn opens<T: DeserializeOwned>(
        &self,
        homes: &[StoreId],
        place: Place,
        need: Need,
    ) -> Result<bool> {
        let open = |bytes| place.open::<T>(bytes).ok().map(drop);
        let found = Box::pin(self.reach.find(homes, place.name, need, Traffic::Control, open));
        Ok(!found.await?.values.is_empty())
    }

    /// Whether the homes serve anything at all under a name.
    #[boxed]
    pub(crate) async fn shows(&self, homes: &[StoreId], name: Name, need: Need) -> Result<bool> {
        let found = self.reach.find(homes, name, need, Traffic::Control, |_| Some(())).await?;
        Ok(!found.values.is_empty())
    }
}
