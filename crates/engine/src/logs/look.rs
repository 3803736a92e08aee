//! The look for grants on which an epoch lease rests, and adopting what it finds.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, Name,
    epoch::{Epoch, EpochId, Stratum},
    hold::Hold,
    keys::Secret,
};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};

use crate::{
    Error, Result, Safeguard, Space,
    grants::{Lead, Walk},
    leases::{EpochLease, Holder, SLOW_EPOCH_LEASE},
    state::{State, authority::Branch, lease_lengths::put_lease},
    tasks::{concurrently, try_concurrently},
};

const FLAGS_AT_ONCE: usize = 8;

/// About what a poll in the background takes in any case.
const UNHURRIED_TIME_MAX: Duration = Duration::from_millis(600);

/// How long after a change of keys that is not closed, beyond 2S, its grant is read again, and how often then.
const GRANT_PAUSES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];

impl State {
    /// Whether a look for grants has found a commit that this device cannot follow. That commit's issuer
    /// may be emptying this device's epoch, so a lease then serves only for reading.
    pub(super) fn is_contested(&self) -> bool {
        self.authority.is_forked && !self.authority.notes.contested.is_empty()
    }
}

impl Holder for Space {
    fn newest_epoch(&self) -> Arc<Epoch> {
        self.top()
    }

    fn put_lease_length(&self) -> Duration {
        put_lease(self.announced_lease())
    }

    fn reading_lease_length(&self) -> Duration {
        self.with(|state| state.standing.reading_lease).max(self.put_lease_length())
    }

    fn is_contested(&self) -> bool {
        self.with(State::is_contested)
    }

    fn look(&self) -> BoxFuture<'_, Result<bool>> {
        self.walk_grants().boxed()
    }

    fn owes_report(&self, epoch: &Epoch) -> bool {
        // An issuer's letters tell of its epoch, and each side of a fork is reported as that shows.
        self.with(|state| {
            state.authority.notes.reported != Some(epoch.id())
                && epoch.issuer != self.me
                && !state.authority.is_forked
                && !state.is_kit()
        })
    }

    fn report<'a>(&'a self, lease: &'a EpochLease) -> BoxFuture<'a, Result<()>> {
        self.report_epoch(lease).map_ok(drop).boxed()
    }

    fn delete_later(&self, epoch: &Stratum, name: Name) -> Result<()> {
        self.sweep_once_emptied(epoch, name)
    }
}

impl Space {
    /// The part of this device's read lease that its log has announced.
    pub(crate) fn announced_lease(&self) -> Duration {
        let length = self.reach.lease_length();
        self.with(|state| {
            state.roster.devices.get(&self.me).map_or(length, |me| me.lease.min(length))
        })
    }

    /// Whether to read the latest grant again. If the epochs before stay open, their closer may be gone,
    /// and a twin of it may have put another grant in that place.
    fn doubts_grant(&self, top: &Epoch, now: Duration) -> bool {
        let is_left_open = self.with(|state| state.standing.open.len() > 1);
        let (first, mut due) =
            (now + 2 * self.staleness() + GRANT_PAUSES[0], self.lookout.grant_due.lock());
        let (epoch, at) = due.get_or_insert((top.id(), now));
        if *epoch != top.id() {
            (*epoch, *at) = (top.id(), first);
        }
        is_left_open && *at <= now && self.reach.are_homes_at_ease()
    }

    async fn walk_grants(&self) -> Result<bool> {
        let sent = self.now();
        let (onward, top) = (self.follow_former_format().await?, self.top());
        let (leads, former) = self.with(|state| (&state.leads() | &onward, state.former_leads()));
        // The lease does not rest on former homes, which may be out. Only a closing waits for them.
        let former = self.clock().timeout(self.reading_lease_length() / 4, self.walk_from(former));
        let (walk, former, has_sign) =
            tokio::join!(biased; self.walk_from(leads), former, self.has_sign_of_life(&top));
        if matches!(walk, Err(Error::Unavailable { .. })) {
            self.adopt_beside_unfilled().await?;
        }
        let Walk { mut commits, warden, holds } = walk?;
        let mut former = former.and_then(Result::ok).unwrap_or_default();
        if !has_sign && commits.is_empty() && former.commits.is_empty() {
            former = self.walk_from_each_home().await;
        }
        let warden = warden.or(former.warden);
        commits.extend(former.commits);
        let follows = |it: &Branch| it.roster().epochs().any(|id| id == top.id());
        let is_doubted = self.doubts_grant(&top, sent);
        if (!has_sign || is_doubted || self.with(State::is_in_forgotten_epoch))
            && !commits.iter().any(follows)
        {
            let leads = Box::pin(self.retrace(&top)).await?;
            commits.extend(Box::pin(self.walk_from(leads)).await?.commits);
            commits.sort_by_key(|branch| branch.roster().epoch());
            if is_doubted {
                *self.lookout.grant_due.lock() = Some((top.id(), sent + GRANT_PAUSES[1]));
            }
        }
        self.adopt_commits(commits, warden)?;
        self.judge_life(&top, has_sign).await?;
        Ok(self.heed_holds(holds, sent))
    }

    fn adopt_commits(&self, commits: Vec<Branch>, warden: Option<Secret>) -> Result<()> {
        self.update(|state, update| {
            state.hear_commits(update, commits)?;
            if state.local.warden.is_none() && warden.is_some() {
                state.edit_local(update, |local| local.warden = warden);
            }
            Ok(())
        })
    }

    /// With one home out and another not refilled, no look can show that nothing follows. What it finds
    /// is true all the same, and may be the only word that the first is destroyed.
    #[boxed]
    async fn adopt_beside_unfilled(&self) -> Result<()> {
        if self.with(|state| state.restores.unfilled.is_empty()) {
            return Ok(());
        }
        let (known, leads) = self.with(|state| (state.authority.own.chain.clone(), state.leads()));
        let (grants, kit) = (self.grants.credulous(), self.top().settings.kit.0);
        match grants.walk(Some(&known), kit, leads).await {
            Ok(Walk { commits, warden, .. }) if !commits.is_empty() => {
                self.adopt_commits(commits, warden)
            }
            _ => Ok(()),
        }
    }

    /// Notes the holds that a look has found, and says whether it must obey any.
    fn heed_holds(&self, found: Vec<(DeviceId, Hold)>, sent: Duration) -> bool {
        let (top, mut is_held) = (self.top(), false);
        for (issuer, hold) in found {
            // A thief must not hold up the request to revoke it, after which its closings are doubted.
            let is_void = self.with(|state| {
                hold.is_lifted_by(&state.offer(&top).rotations)
                    || state.local.intents.contains_key(&issuer)
            });
            let mut holds = self.leases.holds.lock();
            if issuer == self.me {
                let number = hold.rotations.get(&issuer).map(|count| count.saturating_add(1));
                holds.own_number = holds.own_number.max(number);
                holds.own.take_if(|nonce| !is_void && *nonce != hold.nonce);
            }
            is_held |= !is_void && holds.note(top.id(), (issuer, hold), [sent, self.now()]);
        }
        is_held && self.keeps(Safeguard::Hold)
    }

    /// Looks on each home store apart. A grant that missed one and was lost by another is on the third
    /// alone, and nobody completes the kit's, or those of an admin that is gone.
    async fn walk_from_each_home(&self) -> Walk {
        let (leads, homes) = (self.with(State::leads), self.top().stratum.homes.clone());
        let walks = homes.iter().map(|home| {
            let leads = leads.iter().map(|lead| Lead { homes: vec![*home], ..lead.clone() });
            self.clock().timeout(self.reading_lease_length() / 2, self.walk_from(leads.collect()))
        });
        let walks = concurrently(homes.len(), Vec::from_iter(walks)).await;
        walks.into_iter().flatten().flatten().max_by_key(|it| it.commits.len()).unwrap_or_default()
    }

    async fn walk_from(&self, leads: BTreeSet<Lead>) -> Result<Walk> {
        let (known, kit) =
            (self.with(|state| state.authority.own.chain.clone()), self.top().settings.kit.0);
        let trip = self.reach.mean_latency().max(self.reach.round_trip());
        let has_time = trip * leads.len() as u32 <= UNHURRIED_TIME_MAX;
        match has_time && self.news.is_bystander(self.now()) && self.reach.are_homes_at_ease() {
            true => self.grants.unhurried().walk(Some(&known), kit, leads).await,
            false => self.grants.walk(Some(&known), kit, leads).await,
        }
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
