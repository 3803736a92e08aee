//! The drain: waiting until nobody can still save in the older epochs, then closing them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use cranny_format::{
    DeviceId,
    chain::Rotation,
    epoch::{Epoch, EpochId},
    manifest::{Chore, Job},
};
use cranny_revocation::{
    drain::{self, Closer, Outcome},
    waits::{self, put_lease},
};
use futures::FutureExt;

use crate::{
    Error, Result, Safeguard, Space, Traffic,
    reach::Need,
    state::{State, jobs::Legacy},
    tasks::Next,
    trace,
    waits::Wait,
};

/// How long, beyond 2S, each admin leaves a closing to the one before it in the queue.
const TAKEOVER_STEP: Duration = Duration::from_secs(10);
/// How long none of the grants' last copies may land before they are put again.
const GRANT_PATIENCE: Duration = Duration::from_secs(3);

impl State {
    /// This admin's own epochs that have open ancestors, lowest first. Only their issuer knows that
    /// every device has a grant which no thief can erase, so only it closes what lies below, or else an
    /// admin that steps in for it, once it has said so.
    pub fn undrained(&self) -> Vec<Arc<Epoch>> {
        if self.authority.is_forked || !self.is_acting_admin() {
            return Vec::new();
        }
        let is_open = |parent: &EpochId| self.standing.open.contains(parent);
        let due = |epoch: &&Arc<Epoch>| {
            let is_inherited = self.jobs.inherited.contains(&Legacy::Drain(epoch.id()))
                && epoch.id() == self.standing.top.id()
                && self.may_close_for_issuer();
            (epoch.issuer == self.me || is_inherited) && epoch.stratum.parents.iter().any(is_open)
        };
        self.open_records().filter(due).cloned().collect()
    }

    /// How many of the open epochs an admin began only to take a closing over from another.
    fn takeovers(&self) -> usize {
        let records = self.authority.own.chain.chain().records();
        let rotations = records.filter_map(|it| Some((it.signer, it.change.rotation()?)));
        let rotations = Vec::from_iter(rotations);
        let is_takeover = |pair: &&[(DeviceId, &Rotation)]| {
            let [(before, closed), (signer, it)] = pair else { return false };
            before != signer
                && self.standing.open.contains(&closed.epoch)
                && it.revoke.is_empty()
                && it.admit.is_empty()
                && it.roles.is_empty()
        };
        rotations.windows(2).filter(is_takeover).count()
    }
}

impl Space {
    /// Closes the epochs that have drained.
    #[boxed]
    pub(crate) async fn drain(&self) -> Result<Next> {
        if !self.is_caught_up() {
            return Ok(Next::Idle);
        }

        self.forget_spent_holds();
        let (mut ready, mut soonest) = (None, self.take_over().await?);
        for epoch in self.with(State::undrained) {
            let is_noticed = self.waits.has_begun(Wait::Drain, epoch.id());
            let last_saves = self.last_saves_left(&epoch, !is_noticed || epoch.issuer != self.me);
            if !is_noticed && !self.spread(&epoch).await? {
                continue;
            }
            let mut left =
                self.wait_left(self.drain_time(epoch.id()), Wait::Drain, epoch.id()).or(last_saves);
            if left.is_none() && self.muster_left(epoch.id()).is_some() {
                // Holds keep the offers back until the commit, and a relay would take seconds more.
                self.hear_volunteers(epoch.id()).await;
                left = self.muster_left(epoch.id()).map(|it| it.min(self.reach.lease_length()));
            }
            match left {
                Some(wait) => soonest = Some(soonest.map_or(wait, |other| other.min(wait))),
                None => ready = Some(epoch),
            }
        }
        let Some(epoch) = ready else { return Ok(soonest.map_or(Next::Idle, Next::After)) };

        self.settle().await?;
        // Devices take their pickups off a removed store once its epochs are closed.
        self.require_heirs()?;
        let waited = self.waited(Wait::Drain, epoch.id());
        let closing =
            self.at_work(Chore::Closing(epoch.id()), self.close_below(epoch.id(), waited));
        Ok(closing.await?.map_or(Next::Again, Next::After))
    }

    /// Starts the waits of a drain whose issuer has said that it has begun, in case that one falls silent.
    pub(crate) fn begin_drain_for_issuer(&self, epoch: &Epoch) {
        self.waited(Wait::Drain, epoch.id());
        self.last_saves_left(epoch, true);
    }

    /// Waits until no reader can still accept what a revoked device puts in a job's epochs.
    #[boxed]
    pub(super) async fn outlast_readers(&self, job: &Job) {
        if !self.keeps(Safeguard::Drain) {
            return;
        }
        let (staleness, lease) = self.with(|it| (it.standing.staleness, it.standing.epoch_lease));
        let after_closing = waits::readers_after_closing(lease);
        let mut left = self.wait_left(after_closing, Wait::Job, job.below);
        if self.waits.has_begun(Wait::Drain, job.below) {
            left = left.min(self.wait_left(
                waits::readers_after_commit(staleness, lease),
                Wait::Drain,
                job.below,
            ));
        }
        self.clock().sleep(left.unwrap_or_default()).await;
    }

    /// Asks for a rotation of this admin's own if the newest epoch's issuer leaves those below it open.
    /// Returns how long it is until this admin's turn for that.
    async fn take_over(&self) -> Result<Option<Duration>> {
        let (top, is_resident) = (self.top(), self.is_resident());
        let turn = self.with(|state| {
            let is_due =
                state.standing.open.len() > 1 && top.issuer != self.me && state.standing.is_clean();
            let is_present = state.acting_admins().any(|admin| admin == top.issuer);
            // What holds the issuer up may hold each admin up in turn, so each waits twice as long.
            let step =
                (2 * state.standing.staleness + TAKEOVER_STEP) * (1 << state.takeovers().min(8));
            let turn = step * state.admin_rank() + state.drain_time() * u32::from(is_present);
            let is_left = state.jobs.inherited.contains(&Legacy::Drain(top.id()))
                && !state.may_close_for_issuer()
                && state.takeovers() == 0;
            // The kit closes nothing, and the admins ahead are likely to be the ones that it replaces.
            let is_kits = !is_resident && !state.roster.devices.contains_key(&top.issuer);
            let turn = if is_left || is_kits { Duration::ZERO } else { turn };
            (is_due && state.is_acting_admin() && !state.wants_rotation()).then_some(turn)
        });
        let Some(turn) = turn else { return Ok(None) };
        if let Some(wait) = self.wait_left(turn, Wait::TakeOver, top.id()) {
            return Ok(Some(wait));
        }
        // Nobody can close while a home store is out.
        let (homes, commit) = (&top.stratum.homes, top.stratum.key.commit().name);
        self.reach.find(homes, commit, Need::All, Traffic::Control, |_| Some(())).await?;
        let open = || self.with(|state| state.standing.open.len());
        let before = open();
        self.give_way(Chore::Closing(top.id()), Duration::ZERO).await;
        self.look_for_closings().await?;
        if open() < before {
            // It has closed some, and gets its time for the rest.
            self.waits.reset(Wait::TakeOver, top.id());
        } else if open() > 1 {
            self.reach.rare("an admin took over a closing");
            self.edit_local(|local| local.rotate_from = Some(top.id()))?;
        }
        Ok(None)
    }

    /// How long after an epoch's commit is on every home store the last look below it may begin.
    fn drain_time(&self, epoch: EpochId) -> Duration {
        let whole = self.with(State::drain_time);
        match self.lead_of_holds(epoch) {
            _ if !self.keeps(Safeguard::Drain) => Duration::ZERO,
            Some(lead) => waits::held_drain(whole, lead, self.staleness()),
            None => whole,
        }
    }

    /// From when no put can be sent under what a hold leaves of a lease, or under this admin's own.
    fn end_of_held_leases(&self, epoch: EpochId) -> Duration {
        let (whole, longest) = self.with(|state| (state.drain_time(), state.longest_put_lease()));
        if self.keeps(Safeguard::Drain) && self.waited(Wait::Drain, epoch) < whole {
            self.reach.rare("holds let an epoch close early");
            let last =
                waits::held_leases(self.staleness(), longest, put_lease(self.announced_lease()));
            let left = self.wait_left(last, Wait::Drain, epoch).unwrap_or_default();
            return self.now() + left;
        }
        Duration::ZERO
    }

    /// Reads the logs below an epoch on every home store, and closes them if a drain that has `waited`
    /// is over. Otherwise it may say how much longer that is.
    async fn close_below(&self, epoch: EpochId, waited: Duration) -> Result<Option<Duration>> {
        self.with(|state| {
            let excluded = state.epochs.strata[&epoch].excluded.iter().copied();
            state.check_can_cut(excluded.filter(|device| !state.is_gone(*device)))
        })?;
        let below = self.with(|state| state.epochs.ancestors(epoch));
        trace::step(self.me, "last look");
        match drain::last_look(&OlderEpochs { space: self.clone(), epoch, below }, waited).await? {
            Outcome::Wait(left) => return Ok(Some(left)),
            Outcome::Drained(drained) => {
                trace::drained(self.me, epoch);
                self.close_drained(drained).await?;
            }
            Outcome::Void => {}
        }
        Ok(None)
    }

    /// How long until the last write must show of each revoked device that has no grant of `epoch`.
    /// Only its cut-off stops it, which is normally over well within the drain.
    ///
    /// One that the epoch includes gets none either if it is revoked by then, which `may_be_early` allows for.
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
                let lease = state.roster.devices.get(id).map(|device| put_lease(device.lease));
                !epoch.stratum.excluded.contains(id)
                    && lease.is_some_and(|it| it <= state.longest_put_lease())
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

    /// Puts an epoch's grants, its commit and its decision on every home store, unless another follows
    /// it: that one's issuer may be deleting this commit.
    async fn spread(&self, epoch: &Epoch) -> Result<bool> {
        self.settle().await?;
        let own = self.with(|state| state.authority.own.clone());
        if own.roster().epoch() != epoch.id() || epoch.issuer != self.me {
            return Ok(false);
        }
        let (commit, grants) = (self.put_commit(&own, true), self.spread_grants());
        let (decisions, signs) = (self.spread_decisions(), self.spread_stop_signs());
        tokio::try_join!(biased; commit, grants, decisions, signs)?;
        self.note_drain_begun(epoch.id());
        trace::step(self.me, "drain began");
        if self.with(State::is_large) {
            // The last look would wait for this, and makes up for a failure.
            let (space, epoch) = (self.clone(), epoch.id());
            self.reach.spawn(async move { drop(space.reserve_spare(epoch).await) });
        }
        Ok(true)
    }

    /// Gives the last copies of the grants time to land, and puts them all again if they stop landing.
    /// A store that is only slow would just have twice as many to take.
    async fn spread_grants(&self) -> Result<()> {
        let (began, patience) = (self.now(), GRANT_PATIENCE.max(8 * self.reach.patience()));
        let deadline = || began.max(*self.admin.grant_landed_at.lock()) + patience;
        let is_granted = |state: &State| {
            state.authority.roster().rotations().get(&self.me)
                <= Some(&state.authority.notes.granted)
        };
        while let Some(left) = deadline().checked_sub(self.now()).filter(|left| !left.is_zero()) {
            let changes = self.reach.changed.get();
            if self.with(is_granted) {
                break;
            }
            self.clock().timeout(left, self.reach.changed.wait_for(|now| *now != changes)).await;
        }
        self.complete_grants(false).await
    }
}

/// The ancestors of an epoch, as the [last look](drain) sees them. Its trait has each contract.
struct OlderEpochs {
    space: Space,
    epoch: EpochId,
    below: BTreeSet<EpochId>,
}

impl OlderEpochs {
    fn logs_in(&self, state: &State) -> BTreeSet<(EpochId, DeviceId)> {
        state.open_logs().into_iter().filter(|(id, _)| self.below.contains(id)).collect()
    }
}

#[async_trait]
impl Closer for OlderEpochs {
    type Logs = BTreeSet<(EpochId, DeviceId)>;
    type Error = Error;

    fn epoch(&self) -> EpochId {
        self.epoch
    }

    fn may_close(&self) -> bool {
        self.space.with(State::undrained).iter().any(|it| it.id() == self.epoch)
    }

    fn drain_time(&self) -> Duration {
        self.space.drain_time(self.epoch)
    }

    fn end_of_held_leases(&self) -> Duration {
        self.space.end_of_held_leases(self.epoch)
    }

    fn devices(&self) -> usize {
        self.space.with(|state| state.roster.devices.len())
    }

    fn logs(&self) -> Self::Logs {
        self.space.with(|state| self.logs_in(state))
    }

    async fn slow_lease_left(&self, waited: Duration) -> Result<Option<Duration>> {
        self.space.slow_drain_left(self.epoch, waited).await
    }

    async fn read_chain(&self) -> Result<()> {
        tokio::try_join!(biased; self.space.leases.look_afresh(), self.space.look_for_closings())
            .map(drop)
    }

    async fn read(&self, logs: &Self::Logs) -> Result<()> {
        self.space.scan(logs.clone(), Need::All).await
    }

    async fn read_others(&self, read: &Self::Logs) -> Result<()> {
        self.space.fill_gaps().await?;
        self.space.scan_all(|state| &self.logs_in(state) - read, Need::All).await.map(drop)
    }

    async fn look_for_rivals(&self) -> Result<()> {
        self.space.look_for_rivals(self.epoch).await
    }

    async fn read_after_lost_admins(&self) -> Result<()> {
        let Self { space, epoch, .. } = self;
        // If this fails, the archive makes its own reservation.
        let reserve = space.reserve_spare(*epoch).map(|_| Ok(()));
        let volunteers = space.hear_volunteers(*epoch).map(Ok);
        tokio::try_join!(biased; space.read_logs_closed_by_hearsay(), volunteers, reserve).map(drop)
    }

    async fn account_for_the_rest(&self) -> Result<()> {
        self.space.look_for_gaps_in(&self.below).await?;
        self.space.empty_hidden_epochs().await
    }
}
