//! Finding the devices that share a move.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Format, content_only::Size, enrolment::Role, epoch::EpochId, layout::COPIES,
    manifest::Fact,
};

use crate::{
    Env, Obstacle, Overwrite, Result, Space,
    reach::Need,
    state::{State, jobs::HELPERS_MAX},
    tasks::Next,
    turns::draw,
    waits::Wait,
};

/// For how long a volunteer watches for its job, which may wait for an earlier one.
const WATCH_TIME: Duration = Duration::from_secs(180);
/// A move of more than this for each helper is worth waiting for idle devices to wake.
const BYTES_WORTH_WAITING: u64 = 2 << 30;
/// A device looks for news quickly for at least this long after it has saved.
const AWAKE_FOR: Duration = Duration::from_secs(60);
/// A move of more than this for each helper is worth a whole drain, in which more may offer.
const BLOBS_WORTH_A_DRAIN: u64 = 200;
/// So many more are drawn where no idle device is, since the draw may fall short.
const SPARE_OFFERS: usize = 6;
/// Every idle device has heard of a new epoch by then.
const WAKING_TIME: Duration = Duration::from_secs(25);

impl State {
    /// What offers and the draw call an epoch. From format 3 that is only its depth, so that a device
    /// can offer during the ballot on it.
    fn crew_name(&self, epoch: EpochId) -> EpochId {
        if self.format() >= Format::Three { EpochId { tag: [u8::MAX; _], ..epoch } } else { epoch }
    }

    /// The epoch below which the next move will be, if one is coming.
    fn coming_move(&self) -> Option<EpochId> {
        let top = self.standing.top.id();
        match self.check_writable() {
            Ok(()) => (self.standing.open.len() > 1).then_some(top),
            Err(error) => {
                let is_due = error == Obstacle::KeysUnchanged.error()
                    && self.format() >= Format::Three
                    && !self.is_acting_admin()
                    && !self.standing.revoked.is_subset(&self.standing.top.stratum.excluded);
                is_due.then(|| EpochId { depth: top.depth.saturating_add(1), ..top })
            }
        }
    }

    fn volunteers(&self, epoch: EpochId) -> Option<&BTreeSet<DeviceId>> {
        self.jobs.volunteers.get(&self.crew_name(epoch))
    }

    /// Tells whether a device offers to move what lies below an epoch. [`HELPERS_MAX`] or so are drawn from
    /// those that hear of it at once, and as many from all, if those are few or the move is worth waiting for.
    fn draw_crew(&self, env: &Env, epoch: EpochId, now: Duration) -> impl Fn(DeviceId) -> bool {
        let is_recent = move |heard: &&Duration| now < **heard + AWAKE_FOR;
        let awake = self.chains.heard.values().filter(is_recent).count();
        let all = self.roster.devices.len().saturating_sub(self.standing.revoked.len());
        // Every device reads each offer, and an idle one's mostly comes too late.
        let are_awake_enough = awake >= 2 * HELPERS_MAX
            && self.totals.bytes <= HELPERS_MAX as u64 / 2 * BYTES_WORTH_WAITING;
        move |device| {
            let role = self.role(device);
            let is_awake =
                role == Role::Admin || self.chains.heard.get(&device).filter(is_recent).is_some();
            let odds = match (is_awake, are_awake_enough) {
                (true, true) => (HELPERS_MAX + SPARE_OFFERS) as f64 / awake.min(all) as f64,
                (true, false) => HELPERS_MAX as f64 / awake.min(all) as f64,
                (false, true) => 0.0,
                (false, false) => HELPERS_MAX as f64 / all as f64,
            };
            self.totals.blobs >= env.shared_blobs_min
                && !self.jobs.is_solitary
                && self.epochs.strata.get(&epoch).is_none_or(|it| it.receives_moves)
                && draw("volunteer", self.crew_name(epoch), device) < odds
                && role >= Role::Writer
        }
    }

    fn has_offered(&self, device: DeviceId, epoch: EpochId) -> bool {
        self.volunteers(epoch).is_some_and(|heard| heard.contains(&device))
    }

    /// The devices whose offers may still come.
    fn awaited_volunteers(&self, env: &Env, epoch: EpochId, now: Duration) -> Vec<DeviceId> {
        let is_drawn = self.draw_crew(env, epoch, now);
        let is_awaited =
            |id: &DeviceId| *id != self.me && is_drawn(*id) && !self.has_offered(*id, epoch);
        self.active().filter(is_awaited).collect()
    }
}

impl Space {
    /// Offers to help with the move that the newest epoch will bring, and watches for its job.
    #[boxed]
    pub(crate) async fn volunteer(&self) -> Result<Next> {
        let is_solitary = Size::ALL.into_iter().any(|size| {
            let stores = self.reach.existing(&self.top().stratum.stores_for(size));
            let frail = stores.iter().filter(|it| self.reach.overwrite(**it) == Overwrite::InPlace);
            frail.count() >= stores.len().clamp(1, COPIES.quorum)
        });
        self.state.lock().jobs.is_solitary = is_solitary;
        let wanted = self.with(|state| {
            let epoch = state.coming_move()?;
            let is_wanted = state.draw_crew(&self.reach.env, epoch, self.now())(self.me)
                && !state.has_offered(self.me, epoch);
            is_wanted.then(|| state.crew_name(epoch))
        });
        if let Some(epoch) = wanted.filter(|_| self.takes_optional_work() && self.is_caught_up()) {
            self.attend();
            self.publish(vec![Fact::Volunteer(epoch)]).await?;
        }
        if self.awaits_keys_to_help() && !self.reach.are_homes_short() {
            let pause = self.clock().sleep(self.reach.lease_length() / 2);
            return tokio::join!(biased; self.leases.look_afresh(), pause).0.map(|()| Next::Again);
        }
        let awaited = [self.awaited_starters(), self.awaited_finisher().map(|admin| vec![admin])];
        let admins = BTreeSet::from_iter(awaited.into_iter().flatten().flatten());
        if admins.is_empty() || self.reach.are_homes_short() {
            return Ok(Next::Idle);
        }
        // Their word comes seconds sooner this way than through a relay.
        let mut logs = BTreeSet::from_iter(admins.iter().map(|admin| (self.top().id(), *admin)));
        // An epoch's issuer may have closed those below it before it heard of the newest.
        self.with(|state| {
            let closers = state
                .open_records()
                .filter(|it| it.stratum.parents.iter().any(|it| state.standing.open.contains(it)));
            logs.extend(
                closers.filter(|it| admins.contains(&it.issuer)).map(|it| (it.id(), it.issuer)),
            );
        });
        let pause = self.clock().sleep(self.reach.patience());
        tokio::join!(biased; self.scan(logs, Need::Quorum), pause).0?;
        Ok(Next::Again)
    }

    /// Whether this device has offered to help below an epoch that it has yet to be granted.
    fn awaits_keys_to_help(&self) -> bool {
        let offer = self.with(|state| {
            let next = state.coming_move().filter(|it| *it != state.standing.top.id());
            next.filter(|it| state.has_offered(self.me, *it))
        });
        offer.is_some_and(|offer| self.waited(Wait::Volunteer, offer) < WATCH_TIME)
    }

    /// The admins that may be about to start a job that this device has offered to help with: the
    /// one that is finishing the job before it, and those that close the later epochs.
    fn awaited_starters(&self) -> Option<Vec<DeviceId>> {
        let (offer, starters) = self.with(|state| {
            let mut offers = state.jobs.volunteers.iter().filter(|(_, all)| all.contains(&self.me));
            let (offer, _) = offers.next_back()?;
            let plan = state.open_jobs().pop().and_then(|(_, progress)| progress.plan.as_ref());
            let is_to_come = plan.is_none_or(|(_, job)| job.below.depth < offer.depth)
                && offer.depth <= state.standing.top.id().depth
                && state.live_epochs().any(|epoch| epoch.depth < offer.depth);
            let is_unplanned = |epoch: EpochId| plan.is_some_and(|(_, job)| job.below < epoch);
            let issuers =
                state.open_records().filter(|it| is_unplanned(it.id())).map(|it| it.issuer);
            let admins = plan
                .map(|(admin, _)| *admin)
                .into_iter()
                .chain(issuers)
                .chain([state.standing.top.issuer]);
            let others = Vec::from_iter(admins.filter(|admin| *admin != self.me));
            is_to_come.then_some((*offer, others))
        })?;
        let is_patient = self.waited(Wait::Volunteer, offer) < WATCH_TIME;
        (!starters.is_empty() && is_patient).then_some(starters)
    }

    /// The other admin whose job a revocation that this device's user asked for is waiting on.
    fn awaited_finisher(&self) -> Option<DeviceId> {
        let (admin, below) = self.with(|state| {
            let (admin, job) = state.active_job()?.1.plan.as_ref()?;
            let leavers = &state.standing.top.stratum.excluded
                - &state.epochs.strata[job.from.first()?].excluded;
            let is_asked = leavers.iter().any(|id| state.local.intents.contains_key(id));
            (is_asked && state.is_large() && *admin != self.me).then_some((*admin, job.below))
        })?;
        (self.waited(Wait::Job, below) < WATCH_TIME).then_some(admin)
    }

    /// Reads the offers that no relay has brought yet. One that is slow to come is done without.
    #[boxed]
    pub(crate) async fn hear_volunteers(&self, epoch: EpochId) {
        let awaited =
            self.with(|state| state.awaited_volunteers(&self.reach.env, epoch, self.now()));
        let logs = awaited.into_iter().map(|device| (epoch, device));
        self.clock()
            .timeout(2 * self.reach.patience(), self.scan(logs.collect(), Need::Quorum))
            .await;
    }

    /// How much longer a large move is worth putting off for more volunteers.
    pub(crate) fn muster_left(&self, epoch: EpochId) -> Option<Duration> {
        let worth = self.with(|state| {
            let crew = 1 + state.volunteers(epoch).map_or(0, |it| it.len() as u64);
            let mut awaited = state.awaited_volunteers(&self.reach.env, epoch, self.now());
            let worth = match state.totals.bytes > crew * BYTES_WORTH_WAITING {
                true => Some(WAKING_TIME),
                false => {
                    // Few idle devices wake within the rest of a drain.
                    let heard = |id: &DeviceId| state.chains.heard.get(id).copied();
                    awaited.retain(|id| heard(id).is_some_and(|at| self.now() < at + AWAKE_FOR));
                    (state.totals.blobs > crew * BLOBS_WORTH_A_DRAIN
                        && crew < HELPERS_MAX as u64 / 2)
                        .then(|| state.drain_time())
                }
            };
            worth.filter(|_| awaited.len() as u64 > crew / 4)
        });
        self.wait_left(worth?, Wait::Drain, epoch)
    }
}
