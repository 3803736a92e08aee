//! The epoch lease: a device writes, repairs or accepts what it has read only soon after it has
//! seen that no admin has committed a newer epoch.
//!
//! It rests on the read lease, which [`Reach`] holds for every request.

mod holds;
mod slow;

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use cranny_format::{
    Name,
    epoch::{Epoch, EpochId, Stratum},
};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use parking_lot::Mutex;

use self::holds::Holds;
pub(crate) use self::slow::SLOW_EPOCH_LEASE;
use crate::{
    Error, Result, Safeguard, Traffic, Urgency,
    reach::{Cover, Reach, skips_trials},
    state::{lease_lengths::sure_part, standing::FORKED},
    tasks::SingleFlight,
};

/// This many looks in a row, each outlasting the lease that it was to give, mean a slow link.
const LOOKS_BEFORE_SLOW: u32 = 3;

/// For how long looks do not count as slow while this device's own timers are late, and how often those are tried.
const HELD_UP_TIME_MAX: Duration = Duration::from_secs(30);
const TIMER_TICK: Duration = Duration::from_millis(100);

const KEYS_CHANGED: Error = Error::Waiting("the keys changed during a write");

/// Permission to write in one epoch until a moment.
#[derive(Clone)]
pub(crate) struct EpochLease {
    pub epoch: Arc<Epoch>,
    pub until: Duration,
    /// A put that is acknowledged before this shows by the end of any drain.
    sure_until: Duration,
}

/// The device whose leases these are.
pub(crate) trait Holder: Send + Sync {
    fn newest_epoch(&self) -> Arc<Epoch>;
    /// For how long after a look it may put.
    fn put_lease_length(&self) -> Duration;
    /// For how long after a look it may accept what it has read.
    fn reading_lease_length(&self) -> Duration;
    /// Whether a lease serves only for reading.
    fn is_contested(&self) -> bool;
    /// Looks for grants with requests sent from now on, and adopts what they lead to. Says whether it
    /// has found a hold that it must obey.
    fn look(&self) -> BoxFuture<'_, Result<bool>>;
    /// Whether the admins have yet to be told that it puts in this epoch.
    fn owes_report(&self, epoch: &Epoch) -> bool;
    /// Tells them.
    fn report<'a>(&'a self, lease: &'a EpochLease) -> BoxFuture<'a, Result<()>>;
    /// Remembers to delete an object from an epoch's home stores when that has been emptied.
    fn delete_later(&self, epoch: &Stratum, name: Name) -> Result<()>;
}

/// One device's leases. Only these give an [`EpochLease`], or the [`Cover`] for a put under one.
pub(crate) struct Leases {
    reach: Reach,
    /// The holder owns its leases, so they must not keep it alive.
    holder: Box<dyn Fn() -> Option<Box<dyn Holder>> + Send + Sync>,
    looking: SingleFlight,
    reporting: SingleFlight,
    /// When the latest look that succeeded was sent, and whether it found a hold to obey.
    looked_at: Mutex<Option<(Duration, bool)>>,
    /// How long it took.
    look_took: Mutex<Duration>,
    /// Since when this run's slow flag has been up in each epoch.
    slow_flags: Mutex<BTreeMap<EpochId, Duration>>,
    /// Held while one is being put.
    raising: tokio::sync::Mutex<()>,
    pub holds: Mutex<Holds>,
}

impl Leases {
    pub fn new<H: Holder + 'static>(
        reach: Reach,
        holder: impl Fn() -> Option<H> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let holder = Box::new(move || Some(Box::new(holder()?) as Box<dyn Holder>));
        let (looking, reporting, looked_at, look_took, slow_flags, raising, holds) =
            Default::default();
        Arc::new(Self {
            reach,
            holder,
            looking,
            reporting,
            looked_at,
            look_took,
            slow_flags,
            raising,
            holds,
        })
    }

    /// When the latest look that succeeded was sent.
    pub fn looked_at(&self) -> Option<Duration> {
        self.looked_at.lock().map(|(sent, _)| sent)
    }

    /// Whether the latest look found a hold to obey.
    pub fn is_held(&self) -> bool {
        self.looked_at.lock().is_some_and(|(_, is_held)| is_held)
    }

    /// Returns a lease for puts with at least a quarter of its time left, looking for grants if need be.
    #[boxed]
    pub async fn hold_epoch(self: &Arc<Self>) -> Result<EpochLease> {
        let length = self.holder()?.put_lease_length();
        let margin = if self.is_held() { sure_part(length) } else { length } / 4;
        self.hold_epoch_of(length, margin).await
    }

    /// Returns once what has been read may be accepted, looking for grants if that is so for less
    /// than `margin`. A drain does not wait for this lease, and `done` does.
    #[boxed]
    pub async fn hold_epoch_for(self: &Arc<Self>, margin: Duration) -> Result<()> {
        let lease = self.hold_epoch_of(self.holder()?.reading_lease_length(), margin);
        self.for_reading(lease.map_ok(drop)).await
    }

    /// Waits for a look on which only reads rest. A cut-off waits for no trial, so if that look meets a record
    /// that does not open, it makes another by itself, which gives no lease.
    pub async fn for_reading(&self, look: impl Future<Output = Result<()>>) -> Result<()> {
        if !skips_trials() {
            return look.await;
        }
        let outcome = tokio::select! {
            biased;
            outcome = look => Some(outcome),
            () = self.reach.until_a_trial_runs() => None,
        };
        match outcome.filter(|it| !it.as_ref().is_err_and(Error::is_unreadable)) {
            Some(outcome) => outcome,
            None => self.holder()?.look().await.map(drop),
        }
    }

    async fn hold_epoch_of(
        self: &Arc<Self>,
        length: Duration,
        margin: Duration,
    ) -> Result<EpochLease> {
        let (began, mut attempt) = (self.reach.now(), 0);
        while attempt < LOOKS_BEFORE_SLOW + 3 {
            let is_short = self.reach.are_homes_short();
            let margin = if attempt == 0 && !is_short { margin } else { Duration::ZERO };
            if let Some(lease) =
                self.epoch_lease(length).filter(|lease| lease.until > self.reach.now() + margin)
            {
                return Ok(lease);
            }
            // Under a rate limit, looks for a short lease would take a third of the allowance, and
            // many would come too late to give one.
            let has_flag = self.had_slow_flag(self.holder()?.newest_epoch().id(), self.reach.now());
            let is_slow =
                attempt == LOOKS_BEFORE_SLOW || is_short && !has_flag && self.is_look_slow();
            if is_slow && !self.is_held() {
                self.take_long_epoch_lease().await?;
            }
            // A slow flag lengthens the next drain for everyone, and a busy processor is no slow link.
            if (1..LOOKS_BEFORE_SLOW).contains(&attempt)
                && self.reach.now() < began + HELD_UP_TIME_MAX
            {
                attempt += u32::from(self.lateness_during_look().await? <= length / 4);
            } else {
                self.look_for_grants().await?;
                attempt += 1;
            }
        }
        Err(Error::Waiting("the stores answer too slowly to confirm the current keys"))
    }

    /// Looks for grants, and returns by how much this device's timers were late meanwhile.
    #[boxed]
    async fn lateness_during_look(self: &Arc<Self>) -> Result<Duration> {
        let (mut look, mut lateness) = (pin!(self.look_for_grants()), Duration::ZERO);
        loop {
            let due = self.reach.now() + TIMER_TICK;
            let outcome = self.reach.runtime().timeout(TIMER_TICK, &mut look).await;
            lateness += self.reach.now().saturating_sub(due);
            if let Some(outcome) = outcome {
                return outcome.map(|()| lateness);
            }
        }
    }

    /// Whether the latest look took over a quarter of the lease that it gave.
    pub fn is_look_slow(&self) -> bool {
        let took = *self.look_took.lock();
        self.holder().is_ok_and(|it| took > it.put_lease_length() / 4)
    }

    /// Looks for grants with requests sent from now on.
    #[boxed]
    pub async fn look_afresh(self: &Arc<Self>) -> Result<()> {
        let asked = self.reach.now();
        // The look in progress may have been sent before this call.
        self.look_for_grants().await?;
        while self.looked_at() < Some(asked) {
            self.look_for_grants().await?;
        }
        Ok(())
    }

    /// Returns a lease for puts that rests on requests sent from now on.
    #[boxed]
    pub async fn recheck_epoch(self: &Arc<Self>) -> Result<EpochLease> {
        self.look_afresh().await?;
        self.hold_epoch().await
    }

    /// Begins the look that a put which is sent now will need in order to count, unless the latest is likely
    /// to do. It would otherwise follow that put.
    pub fn look_beside_put(self: &Arc<Self>) {
        let acknowledged = self.reach.now() + self.reach.mean_latency();
        let Ok(length) = self.holder().map(|it| it.put_lease_length()) else { return };
        if self.epoch_lease(length).is_some_and(|it| it.sure_until <= acknowledged)
            && !self.is_held()
            && self.reach.are_homes_at_ease()
        {
            let leases = self.clone();
            // Whoever needs it makes it again if it fails.
            self.reach.spawn(async move { drop(leases.look_for_grants().await) });
        }
    }

    /// Whether a put that was sent under `lease`, and has just been acknowledged, is sure to be
    /// found by whoever closes that epoch (I5). A look that is sent afterwards will do, however slow.
    #[boxed]
    pub async fn landed_in_time(self: &Arc<Self>, lease: &EpochLease) -> Result<bool> {
        let (acknowledged, mut latest) = (self.reach.now(), Some(lease.clone()));
        while self.reach.env.keeps(Safeguard::EpochLease) {
            match latest {
                Some(it) if it.epoch.id() != lease.epoch.id() => return Ok(false),
                Some(it) if acknowledged < it.sure_until => break,
                _ => {}
            }
            let is_stale = |it: &EpochLease| it.sure_until <= acknowledged;
            if self.epoch_lease(self.holder()?.put_lease_length()).as_ref().is_none_or(is_stale) {
                if self.is_held() {
                    self.reach.runtime().sleep(self.reach.lease_length() / 2).await;
                }
                self.look_for_grants().await?;
            }
            latest = self.epoch_lease(self.holder()?.put_lease_length());
        }
        Ok(true)
    }

    /// Whether nobody can have begun to delete from the leased epoch.
    #[boxed]
    pub async fn is_still_leased(self: &Arc<Self>, lease: &EpochLease) -> Result<bool> {
        if self.reach.now() < lease.until || !self.reach.env.keeps(Safeguard::EpochLease) {
            return Ok(true);
        }
        self.reach.rare("a put outlasted its epoch lease");
        Ok(self.hold_epoch().await?.epoch.id() == lease.epoch.id())
    }

    /// Covers a put in the leased epoch once that is reported, and for as long as it is the newest.
    /// Without the report, the admin that must delete the object might never hear of its epoch.
    pub fn cover(self: &Arc<Self>, lease: &EpochLease) -> Cover {
        self.cover_after(lease, self.owes_report(lease))
    }

    /// [`Self::cover`] for a report itself, or for a copy of what another device has put after its own.
    pub fn cover_unreported(self: &Arc<Self>, lease: &EpochLease) -> Cover {
        self.cover_after(lease, false)
    }

    fn cover_after(self: &Arc<Self>, lease: &EpochLease, needs_report: bool) -> Cover {
        if !self.reach.env.keeps(Safeguard::EpochLease) {
            return Cover::READ_LEASE;
        }
        let (leases, epoch) = (self.clone(), lease.epoch.id());
        let until = if needs_report || self.is_contested() { Duration::ZERO } else { lease.until };
        Cover::renewed(until, move || leases.clone().renew_cover(epoch, needs_report))
    }

    async fn renew_cover(self: Arc<Self>, epoch: EpochId, needs_report: bool) -> Result<Duration> {
        loop {
            let lease = self.hold_epoch().await?;
            if self.is_contested() {
                return Err(FORKED);
            } else if lease.epoch.id() != epoch {
                return Err(KEYS_CHANGED);
            } else if !needs_report || !self.owes_report(&lease) {
                return Ok(lease.until);
            }
            let (holder, urgency) =
                (self.holder()?, Urgency::of(Traffic::Control).min(Urgency::Save));
            let report = || urgency.over(async move { holder.report(&lease).await }).boxed();
            self.reporting.join(&self.reach, report).await?;
        }
    }

    fn owes_report(&self, lease: &EpochLease) -> bool {
        self.holder().is_ok_and(|it| it.owes_report(&lease.epoch))
    }

    /// Starts a put only if its epoch is still the newest. The caller may have been paused since it
    /// took the lease, and what it put now could outlast a revocation.
    pub async fn while_current<T>(
        self: &Arc<Self>,
        lease: &EpochLease,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.reach.hold_lease().await?;
        match self.is_still_leased(lease).await? {
            true => put.await,
            false => Err(KEYS_CHANGED),
        }
    }

    /// The lease from the latest look, which may have run out.
    fn epoch_lease(&self, mut length: Duration) -> Option<EpochLease> {
        // Read in this order, the epoch is at least as new as the look.
        let (checked, is_held) = (*self.looked_at.lock())?;
        let holder = self.holder().ok()?;
        let epoch = holder.newest_epoch();
        let end = |length: Duration| {
            (checked + length).saturating_sub(self.reach.runtime().unseen_suspend_max())
        };
        if is_held {
            // Every lease loses as much as the one for puts, of which only the sure part is left.
            let for_puts = holder.put_lease_length();
            let until = end(length.saturating_sub(for_puts) + sure_part(for_puts));
            return Some(EpochLease { until, sure_until: Duration::ZERO, epoch });
        }
        if self.had_slow_flag(epoch.id(), checked) {
            length = length.max(SLOW_EPOCH_LEASE);
        }
        Some(EpochLease { until: end(length), sure_until: end(sure_part(length)), epoch })
    }

    fn holder(&self) -> Result<Box<dyn Holder>> {
        (self.holder)().ok_or(Error::Closed)
    }

    fn is_contested(&self) -> bool {
        self.holder().is_ok_and(|it| it.is_contested())
    }

    async fn look_for_grants(self: &Arc<Self>) -> Result<()> {
        self.reach.hold_lease().await?;
        // Once begun it is urgent, since one that outlasts the lease that it was to give is wasted.
        let (leases, urgency) = (self.clone(), Urgency::of(Traffic::Control).min(Urgency::Save));
        let look = || urgency.over(async move { leases.look().await }).boxed();
        self.looking.join(&self.reach, look).await
    }

    async fn look(&self) -> Result<()> {
        self.reach.hold_lease().await?;
        let sent = self.reach.now();
        let is_held = self.holder()?.look().await?;
        *self.looked_at.lock() = Some((sent, is_held));
        *self.look_took.lock() = self.reach.now() - sent;
        Ok(())
    }
}
