//! The drain: waiting until nobody can still save in the older epochs, then closing them.

use std::{sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, Signed,
    epoch::{Epoch, EpochId},
    manifest::Chore,
};

use crate::{
    Result, Safeguard, Space, Traffic, reach::Need, state::State, upkeep::Next, waits::Wait,
};

/// How long, beyond 2S, each admin leaves a closing to the one before it in the queue.
const TAKEOVER_STEP: Duration = Duration::from_secs(10);
/// How long the last copies of the grants get before they are put again.
const GRANT_PATIENCE: Duration = Duration::from_secs(3);

impl State {
    /// The epochs with open ancestors that could be closed below, lowest first.
    pub fn undrained(&self) -> Vec<Arc<Epoch>> {
        let standing = &self.standing;
        if standing.frozen || standing.open.len() == 1 || !self.is_acting_admin() {
            return Vec::new();
        }
        let mut lineage = self.epochs.ancestors(standing.top.id());
        lineage.insert(standing.top.id());
        let due = |epoch: &&Arc<Epoch>| {
            lineage.contains(&epoch.id())
                && epoch.stratum.parents.iter().any(|parent| standing.open.contains(parent))
                // A device that got no grant keeps its lease on the old epoch for ever.
                && !self.misses_a_device(epoch)
        };
        self.epochs.records.values().filter(due).cloned().collect()
    }

    /// How long after a commit a write can still be saved under an older epoch, and become visible:
    /// S for the commit to show, the longest lease, and S for the write to show.
    pub fn drain_time(&self) -> Duration {
        let leases = self.active().map(|device| 2 * self.roster.devices[&device].lease);
        2 * self.standing.staleness + leases.fold(self.standing.epoch_lease, Duration::max)
    }
}

impl Space {
    /// Closes the epochs that have drained.
    pub(crate) async fn drain(&self) -> Result<Next> {
        let epochs = self.with(State::undrained);
        if epochs.is_empty() || !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        let step = 2 * self.staleness() + TAKEOVER_STEP;
        let queueing = step * self.with(State::admin_rank);
        let drain_time = || {
            if self.keeps(Safeguard::Drain) { self.with(State::drain_time) } else { Duration::ZERO }
        };
        let (mut ready, mut soonest) = (None, None::<Duration>);
        for epoch in epochs {
            let is_noticed = self.waits.has_begun(Wait::Drain, epoch.id());
            // The issuer knows at once whom it gave no grant. Others allow for hearing of it late.
            let is_early = epoch.issuer != self.me
                && is_noticed
                && self.waited(Wait::Drain, epoch.id()) < drain_time() + queueing;
            let last_saves = self.last_saves_left(&epoch, !is_noticed || is_early);
            if !is_noticed && !self.spread(&epoch).await? {
                continue;
            }
            match self.wait_left(drain_time() + queueing, Wait::Drain, epoch.id()).or(last_saves) {
                Some(wait) => soonest = Some(soonest.map_or(wait, |other| other.min(wait))),
                None => ready = Some(epoch),
            }
        }
        let Some(epoch) = ready else { return Ok(Next::After(soonest.unwrap_or(TAKEOVER_STEP))) };

        self.settle().await?;
        let waited = self.waited(Wait::Drain, epoch.id());
        let slow = self.slow_drain_left(epoch.id(), waited);
        let (current, slow) = tokio::join!(biased; self.recheck_epoch(), slow);
        if let Some(left) = current.and(slow)? {
            return Ok(Next::After(left));
        }
        let chore = Chore::Closing(epoch.id());
        if !self.give_way(chore).await {
            self.at_work(chore, self.close_below(epoch.id(), || waited >= drain_time())).await?;
        }
        Ok(Next::Again)
    }

    /// Reads the logs below an epoch on every home store, and closes them if they have drained.
    async fn close_below(&self, epoch: EpochId, has_drained: impl Fn() -> bool) -> Result<()> {
        self.with(|state| {
            let excluded = state.epochs.strata[&epoch].excluded.iter().copied();
            state.check_can_cut(excluded.filter(|device| !state.is_gone(*device)))
        })?;
        self.read_rivals_below(epoch).await?;
        self.look_on_former_homes().await?;
        self.look_for_closings().await?;
        let below = self.with(|state| state.epochs.ancestors(epoch));
        let old_logs = |state: &State| {
            state.open_logs().into_iter().filter(|(id, _)| below.contains(id)).collect()
        };
        self.scan_all(old_logs, Need::All).await?;
        // The logs may have shown a missed device, or one with a longer lease.
        if has_drained() && self.with(State::undrained).iter().any(|other| other.id() == epoch) {
            self.write_closing(epoch).await?;
        }
        Ok(())
    }

    /// How long until the last write must show of each revoked device that has no grant of `epoch`.
    /// Only its cut-off stops it, which is normally over well within the drain.
    ///
    /// A recipient gets no grant either if it is revoked by then, which `may_be_early` allows for.
    /// One that is revoked later follows its grant, and a stream of those must not hold the drain up.
    fn last_saves_left(&self, epoch: &Epoch, may_be_early: bool) -> Option<Duration> {
        if !self.keeps(Safeguard::Drain) {
            return None;
        }

        let saves_on = self.with(|state| {
            let mut uncut = state.cuts_owed();
            uncut.retain(|id| !state.cut_reaches(*id, |cut| cut.quorum));
            // The drain waits out the leases of the remaining devices only.
            let follows = |id: &DeviceId| {
                let lease = state.roster.devices.get(id).map(|device| 2 * device.lease);
                epoch.recipients.contains(id)
                    && lease.is_some_and(|it| it <= state.standing.epoch_lease)
            };
            let mut all = self.revoker.stragglers.lock();
            all.retain(|id, _| state.standing.open.contains(id));
            let stragglers = all.entry(epoch.id()).or_default();
            stragglers.extend(uncut.iter().filter(|id| may_be_early || !follows(id)));
            !stragglers.is_disjoint(&uncut)
        });
        if saves_on {
            self.waits.reset(Wait::LastSaves, epoch.id());
            return Some(TAKEOVER_STEP);
        }
        self.wait_left(self.staleness(), Wait::LastSaves, epoch.id())
    }

    /// Makes sure that every home store has an epoch's commit, and its grants if they are this
    /// admin's. Then no one store's loss can hide the epoch from a device that asks two.
    async fn spread(&self, epoch: &Epoch) -> Result<bool> {
        let place = epoch.stratum.key.commit();
        let homes = &epoch.stratum.homes;
        let bytes = if epoch.issuer == self.me {
            let deadline = self.now() + GRANT_PATIENCE;
            loop {
                let changes = self.reach.changed.get();
                let Some(left) = deadline.checked_sub(self.now()).filter(|left| !left.is_zero())
                else {
                    break;
                };
                if self.with(|state| state.local.grants_incomplete.is_empty()) {
                    break;
                }
                self.clock()
                    .timeout(left, self.reach.changed.wait_for(|now| *now != changes))
                    .await;
            }
            place.seal(&Signed::new(epoch, self.space, &self.keys), &mut self.rng())
        } else {
            let issuer =
                self.with(|state| state.identity(epoch.issuer)).unwrap_or(epoch.settings.kit.0);
            let open =
                |bytes| place.open::<Signed<Epoch>>(bytes).ok()?.verify(self.space, &issuer).ok();
            let found =
                self.reach.find(homes, place.name, Need::All, Traffic::Control, open).await?;
            if found.values.is_empty() || found.lacking.is_empty() {
                return Ok(!found.values.is_empty());
            }
            found.bytes
        };
        // Once a later epoch exists, another admin may be deleting this one's commit.
        let lease = self.hold_epoch().await?;
        if lease.epoch.id() != epoch.id() {
            return Ok(false);
        }
        let put =
            self.reach.put_until(&self.cover(&lease), homes, place.name, bytes, homes.len()).await;
        self.sweep_if_late(&lease, place.name, homes.clone()).await.and(put)?;
        if epoch.issuer == self.me && self.with(|state| !state.local.grants_incomplete.is_empty()) {
            self.complete_grants().await?;
        }
        Ok(true)
    }
}
