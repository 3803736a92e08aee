//! The epoch lease: a device writes, repairs or accepts what it has read only soon after it has
//! seen that no admin has committed a newer epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Signed, SpaceId, StoreId,
    enrolment::Role,
    envelope::unwrap,
    epoch::{Epoch, Grant, Offer},
    keys::{DeviceKeys, Identity, Secret},
    names::EpochKey,
    pickup::{WardenKey, read_quorum},
};
use futures::FutureExt;

use super::slow::SLOW_EPOCH_LEASE;
use crate::{
    Error, Result, Safeguard, Space, Traffic, Urgency,
    reach::{Cover, Found, Need, Reach},
    state::{State, epochs::rotations, standing::Standing},
    tasks::try_concurrently,
};

/// The most grants that one walk follows. It stops a rogue admin from keeping a device walking.
const LEADS_MAX: usize = 20_000;
const LEADS_AT_ONCE: usize = 32;

/// This many looks in a row, each outlasting the lease that it was to give, mean a slow link.
const LOOKS_BEFORE_SLOW: u32 = 3;

const KEYS_CHANGED: Error = Error::Waiting("the keys changed during a write");

/// A place where a grant may be.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lead {
    pub issuer: Identity,
    pub number: u32,
    pub homes: Vec<StoreId>,
}

impl Lead {
    /// Where `issuer`'s next grant would be, after an epoch with these counts of rotations.
    pub fn after(issuer: Identity, rotations: &BTreeMap<DeviceId, u32>, homes: &[StoreId]) -> Self {
        let number = rotations.get(&issuer.id()).map_or(1, |count| count.saturating_add(1));
        Self { issuer, number, homes: homes.to_vec() }
    }
}

/// What following every lead turned up.
#[derive(Default)]
pub(crate) struct Walk {
    /// Committed epochs.
    pub epochs: Vec<Epoch>,
    pub warden: Option<Secret>,
    /// The rotations that have a grant and no commit, by issuer and number.
    pub uncommitted: Vec<(DeviceId, u32, EpochKey)>,
}

/// Permission to write in one epoch until a moment.
#[derive(Clone)]
pub(crate) struct EpochLease {
    pub epoch: Arc<Epoch>,
    pub until: Duration,
}

/// Follows grants from each lead until none is left. A grant whose commit is gone still names the
/// next admins, so a device can sleep through any number of epochs. The kit is an admin in each.
pub(crate) async fn walk(
    reach: &Reach,
    keys: &DeviceKeys,
    (space, kit): (SpaceId, Identity),
    leads: BTreeSet<Lead>,
) -> Result<Walk> {
    let (mut seen, mut next) = (leads.clone(), leads);
    let (mut walk, mut commits, mut wardens) = (Walk::default(), Vec::new(), Vec::new());
    while !next.is_empty() && seen.len() < LEADS_MAX {
        let looks =
            std::mem::take(&mut next).into_iter().map(|lead| follow(reach, keys, space, lead));
        for (lead, offer, commit) in
            try_concurrently(LEADS_AT_ONCE, looks).await?.into_iter().flatten()
        {
            let number = lead.number.saturating_add(1);
            next.insert(Lead { number, ..lead.clone() });
            let Some(offer) = offer else { continue };
            let homes: Vec<_> = offer.homes.iter().map(|home| home.id).collect();
            let issuers = offer.admins.iter().chain([&lead.issuer, &kit]);
            next.extend(issuers.map(|issuer| Lead::after(*issuer, &offer.rotations, &homes)));
            wardens.extend(offer.warden);
            match commit {
                Some(commit) => commits.push((commit, reach.now())),
                None => {
                    if lead.issuer != keys.identity() {
                        reach.rare("a grant had no commit");
                    }
                    walk.uncommitted.push((lead.issuer.id(), lead.number, offer.key));
                }
            }
        }
        next.retain(|lead| seen.insert(lead.clone()));
    }
    let followed: BTreeSet<_> = commits
        .iter()
        .flat_map(|(found, _)| &found.values[0].ancestors)
        .map(|stratum| stratum.id)
        .collect();
    for (mut found, read_at) in commits {
        let Epoch { stratum, settings, .. } = &found.values[0];
        // A commit that something follows may be half deleted, and must not be put back.
        if !followed.contains(&stratum.id) {
            put_commit_back(reach, &found, read_at).await?;
        }
        let genuine = wardens.iter().find(|secret| WardenKey::of(secret) == settings.warden);
        walk.warden = genuine.cloned().or(walk.warden);
        walk.epochs.push(found.values.swap_remove(0));
    }
    // An epoch adopted after its descendant would leave no record, and its admins no trace.
    walk.epochs.sort_by_key(Epoch::id);
    Ok(walk)
}

/// Copies a commit that too few stores had to the rest. Nothing followed it by `read_at`, which keeps
/// its epoch from being emptied for the shortest epoch lease, and no longer.
async fn put_commit_back(reach: &Reach, found: &Found<Epoch>, read_at: Duration) -> Result<()> {
    let stratum = &found.values[0].stratum;
    if found.holders.len() >= read_quorum(stratum.homes.len()) {
        return Ok(());
    }
    reach.hold_lease().await?;
    let until = read_at + 2 * reach.lease_length();
    if reach.now() >= until {
        return Err(Error::Waiting("the look for new keys was interrupted"));
    }
    reach
        .write_back(&Cover::until(until), &stratum.homes, stratum.key.commit().name, found)
        .await
        .map(drop)
}

type Followed = (Lead, Option<Offer>, Option<Found<Epoch>>);

/// Reads the grant at a lead, and the commit of the epoch that it offers.
async fn follow(
    reach: &Reach,
    keys: &DeviceKeys,
    space: SpaceId,
    lead: Lead,
) -> Result<Option<Followed>> {
    let issuer = lead.issuer.id();
    let name = reach.pair(keys, &lead.issuer).grant(space, issuer, lead.number);
    let open_grant = |bytes: bytes::Bytes| {
        let grant =
            unwrap::<Signed<Grant>>(keys, name, &bytes).ok()?.open(space, &lead.issuer).ok()?;
        (grant.to == keys.id() && grant.number == lead.number).then_some(grant)
    };
    let need = reach.for_absence(Need::Quorum);
    let grants = reach.find(&lead.homes, name, need, Traffic::Control, open_grant).await?;
    let Some(grant) = grants.values.into_iter().max_by_key(|grant| grant.offer.is_some()) else {
        return Ok(None);
    };
    let Some(offer) = grant.offer else { return Ok(Some((lead, None, None))) };
    reach.introduce(&offer.homes);
    let homes: Vec<_> = offer.homes.iter().map(|home| home.id).collect();
    let place = offer.key.commit();
    let open = |bytes| {
        let epoch = open_commit(&place.open(bytes).ok()?, space, &lead.issuer)?;
        (epoch.stratum.key == offer.key).then_some(epoch)
    };
    let commit = reach.find(&homes, place.name, need, Traffic::Control, open).await?;
    Ok(Some((lead, Some(offer), Some(commit).filter(|commit| !commit.values.is_empty()))))
}

/// The epoch that a commit holds, if `issuer` signed it and it is sound.
pub(super) fn open_commit(
    signed: &Signed<Epoch>,
    space: SpaceId,
    issuer: &Identity,
) -> Option<Epoch> {
    signed.open(space, issuer).ok().filter(|epoch| {
        epoch.is_valid()
            && epoch.issuer == issuer.id()
            && epoch.settings.space == space
            && !epoch.stratum.emptied
            && !epoch.stratum.excluded.contains(&epoch.issuer)
    })
}

impl State {
    /// How many rotations each issuer has made. A contested epoch speaks only for its own issuer.
    pub fn rotation_counts(&self) -> BTreeMap<DeviceId, u32> {
        let Standing { trusted, tips, frozen, .. } = &self.standing;
        let mut counts = rotations(if *frozen { tips } else { trusted });
        // While all are contested, only what they all count is certain.
        for tip in tips.iter().filter(|_| *frozen) {
            for (issuer, count) in &mut counts {
                *count = tip.rotations.get(issuer).copied().unwrap_or(0).min(*count);
            }
        }
        for epoch in self.epochs.records.values() {
            let count = counts.entry(epoch.issuer).or_insert(0);
            *count = epoch.rotations.get(&epoch.issuer).copied().unwrap_or(0).max(*count);
        }
        counts
    }

    /// Whether `issuer` is known to have used a rotation's number, and not for this key.
    pub fn is_twin(&self, issuer: DeviceId, number: u32, key: &EpochKey) -> bool {
        self.rotation_counts().get(&issuer) == Some(&number)
            && self.epochs.strata.values().all(|stratum| stratum.key != *key)
    }

    /// Where the next grant of each admin would be. A revoked admin is heard until the epochs that
    /// it could have written in are closed, so that what others saved in its epoch is drained.
    pub(super) fn leads(&self) -> BTreeSet<Lead> {
        let counts = self.rotation_counts();
        let open = self.open_records();
        // Otherwise admins that were never enrolled could keep each other heard for ever.
        let open = open.filter(|e| self.roster.knows_issuer(e) || !self.standing.top_is_vouched);
        let issuers =
            open.flat_map(|epoch| &epoch.admins).chain([&self.standing.top.settings.kit.0]);
        let mut leads = BTreeSet::new();
        for &issuer in issuers.filter(|issuer| !self.standing.silenced.contains(&issuer.id())) {
            let count = counts.get(&issuer.id()).copied().unwrap_or(0);
            // A clone of the issuer may have used the same number. Reading the grant again during the
            // drain turns the other epoch up, so that the two are merged and not split.
            let draining = self.standing.top.issuer == issuer.id() && self.standing.open.len() > 1;
            let looks_again = self.standing.top.recipients.contains(&self.me)
                && (self.role(self.me) == Role::Admin || self.chains.get(issuer.id()).forked > 0);
            // One side of a feud may understate the count, to keep the decision from being heard.
            let sides = self.standing.tips.iter().filter(|_| self.standing.frozen);
            let claimed = sides.filter_map(|tip| tip.rotations.get(&issuer.id()).copied());
            for number in claimed
                .chain([count])
                .map(|count| count.saturating_add(1))
                .chain((draining && looks_again).then_some(count))
            {
                let homes = self.standing.tips.iter().map(|tip| tip.stratum.homes.clone());
                leads.extend(homes.map(|homes| Lead { issuer, number, homes }));
            }
        }
        leads
    }
}

impl Space {
    /// Returns a lease with at least a quarter of its time left, looking for grants if need be.
    pub(crate) async fn hold_epoch(&self) -> Result<EpochLease> {
        self.hold_epoch_for(self.epoch_lease_length() / 4).await
    }

    /// Returns a valid lease, looking for grants if it has less than `margin` left.
    pub(crate) async fn hold_epoch_for(&self, margin: Duration) -> Result<EpochLease> {
        for attempt in 0..LOOKS_BEFORE_SLOW + 3 {
            let is_short = self.reach.are_homes_short();
            let margin = if attempt == 0 && !is_short { margin } else { Duration::ZERO };
            if let Some(lease) =
                self.epoch_lease().filter(|lease| lease.until > self.now() + margin)
            {
                return Ok(lease);
            }
            // Under a rate limit, looks for a short lease would take a third of the allowance, and
            // many would come too late to give one.
            let has_flag = self.had_slow_flag(self.top().id(), self.now());
            if attempt == LOOKS_BEFORE_SLOW || is_short && !has_flag && self.is_look_slow() {
                self.raise_slow_flag().await?;
            }
            self.look_for_grants().await?;
        }
        Err(Error::Waiting("the home stores answer too slowly to confirm the current keys"))
    }

    /// Whether the latest look took over a quarter of the lease that it gave.
    fn is_look_slow(&self) -> bool {
        self.lookout.latest().took > self.epoch_lease_length() / 4
    }

    /// Looks for grants with requests sent from now on.
    pub(crate) async fn recheck_epoch(&self) -> Result<EpochLease> {
        let asked = self.now();
        // The look in progress may have been sent before this call.
        self.look_for_grants().await?;
        while self.lookout.latest().sent < Some(asked) {
            self.look_for_grants().await?;
        }
        self.hold_epoch().await
    }

    /// Whether a put that was sent under `lease`, and has just been acknowledged, is sure to be
    /// found by whoever closes that epoch.
    pub(crate) async fn landed_in_time(&self, lease: &EpochLease) -> Result<bool> {
        if self.now() < lease.until || !self.keeps(Safeguard::EpochLease) {
            return Ok(true);
        }
        self.reach.rare("a put outlasted its epoch lease");
        Ok(self.hold_epoch().await?.epoch.id() == lease.epoch.id())
    }

    /// Covers a put in the leased epoch for as long as that is the newest.
    pub(crate) fn cover(&self, lease: &EpochLease) -> Cover {
        if !self.keeps(Safeguard::EpochLease) {
            return Cover::READ_LEASE;
        }
        let (space, epoch) = (self.clone(), lease.epoch.id());
        Cover::renewed(lease.until, move || {
            let space = space.clone();
            async move {
                let lease = space.hold_epoch().await?;
                if lease.epoch.id() == epoch { Ok(lease.until) } else { Err(KEYS_CHANGED) }
            }
        })
    }

    /// Starts a put only if its epoch is still the newest. The caller may have been paused since it
    /// took the lease, and what it put now could outlast a revocation.
    pub(crate) async fn while_current<T>(
        &self,
        lease: &EpochLease,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.reach.hold_lease().await?;
        match self.landed_in_time(lease).await? {
            true => put.await,
            false => Err(KEYS_CHANGED),
        }
    }

    /// The lease from the latest look, which may have run out.
    pub(crate) fn epoch_lease(&self) -> Option<EpochLease> {
        // Read in this order, the epoch is at least as new as the look.
        let checked = self.lookout.latest().sent?;
        let (epoch, mut length) = (self.top(), self.epoch_lease_length());
        if self.had_slow_flag(epoch.id(), checked) {
            length = length.max(SLOW_EPOCH_LEASE);
        }
        Some(EpochLease { until: checked + length, epoch })
    }

    fn epoch_lease_length(&self) -> Duration {
        self.with(|state| state.standing.epoch_lease).max(2 * self.announced_lease())
    }

    async fn look_for_grants(&self) -> Result<()> {
        self.reach.hold_lease().await?;
        // Once begun it is urgent, since one that outlasts the lease that it was to give is wasted.
        let (space, urgency) = (self.clone(), Urgency::of(Traffic::Control).min(Urgency::Save));
        let look = || urgency.over(async move { space.walk_grants().await }).boxed();
        self.lookout.flight.join(&self.reach, look).await
    }

    async fn walk_grants(&self) -> Result<()> {
        self.reach.hold_lease().await?;
        let sent = self.now();
        let space = (self.space, self.top().settings.kit.0);
        let follow = |leads| walk(&self.reach, &self.keys, space, leads);
        let known = self.with(State::leads);
        // The lease does not rest on former homes, which may be out. Only a closing waits for them.
        let clock = self.clock();
        let former = clock.timeout(self.epoch_lease_length() / 4, self.look_on_former_homes());
        let (introduction, rivals) = (self.read_introduction(&known), self.read_rivals());
        let top = self.top();
        let life = self.has_sign_of_life(&top);
        let (walk, widened, rivals, _, has_sign) =
            tokio::join!(biased; follow(known.clone()), introduction, rivals, former, life);
        let walk = match (widened?, rivals?) {
            (None, false) => walk?,
            (widened, _) => follow(&widened.unwrap_or(known) | &self.with(State::leads)).await?,
        };
        self.adopt_all(walk.epochs, walk.warden)?;
        self.judge_life(&top, has_sign).await?;
        let made = self.with(State::rotation_counts).get(&self.me).copied().unwrap_or(0);
        // Whoever reads a twin's grant with no commit finds no epoch, until another follows.
        let unfinished = walk.uncommitted.iter().any(|(issuer, number, key)| {
            *issuer == self.me && *number > made
                || self.with(|state| state.is_twin(*issuer, *number, key))
        });
        let own = walk.uncommitted.iter().filter(|(issuer, ..)| *issuer == self.me);
        let mut look = self.lookout.latest.lock();
        look.number_granted = own.fold(look.number_granted, |most, it| it.1.max(most));
        (look.sent, look.took) = (Some(sent), self.now() - sent);
        if !std::mem::replace(&mut look.own_rotation_unfinished, unfinished) && unfinished {
            self.reach.wake_duties();
        }
        Ok(())
    }

    /// Looks for grants on the home stores of the open epochs, where those are not the tips'. An
    /// admin that rotated beside a change of homes put its grants only there.
    pub(crate) async fn look_on_former_homes(&self) -> Result<()> {
        let (leads, open) = self.with(|state| {
            let homes = state.standing.open.iter().map(|id| state.epochs.strata[id].homes.clone());
            (state.leads(), BTreeSet::from_iter(homes))
        });
        let former = open.iter().flat_map(|homes| {
            leads.iter().map(|lead| Lead { homes: homes.clone(), ..lead.clone() })
        });
        let former = BTreeSet::from_iter(former.filter(|lead| !leads.contains(lead)));
        if former.is_empty() {
            return Ok(());
        }
        let space = (self.space, self.top().settings.kit.0);
        let Walk { epochs, warden, .. } = walk(&self.reach, &self.keys, space, former).await?;
        self.adopt_all(epochs, warden)
    }

    fn adopt_all(&self, epochs: Vec<Epoch>, warden: Option<Secret>) -> Result<()> {
        self.update(|state, update| {
            epochs.into_iter().try_for_each(|epoch| state.adopt(update, epoch))?;
            if state.local.warden.is_none() && warden.is_some() {
                state.edit_local(update, |local| local.warden = warden);
            }
            Ok(())
        })
    }
}
