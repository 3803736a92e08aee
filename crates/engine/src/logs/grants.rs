//! The epoch lease: a device writes, repairs or accepts what it has read only soon after it has
//! seen that no admin has committed a newer epoch.

mod commit;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Signed, SpaceId, StoreId,
    chain::Commit,
    envelope::unwrap,
    epoch::{Epoch, Grant, Offer},
    keys::{DeviceKeys, Identity, Secret},
    pickup::{WardenKey, read_quorum},
};
use cranny_protocol::proven::Proven;
use futures::FutureExt;

pub(crate) use self::commit::read_commit;
use super::leads::{Granted, Trail, follow_leads};
use super::slow::SLOW_EPOCH_LEASE;
use crate::{
    Error, Result, Safeguard, Space, Traffic, Urgency,
    reach::{Cover, Found, Need, Reach},
    state::{State, authority::Branch, standing::FORKED},
    tasks::concurrently,
};

/// The shortest epoch lease for puts.
const PUT_LEASE_MIN: Duration = Duration::from_secs(4);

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
    /// The chains of the epochs that are committed, lowest first.
    pub commits: Vec<Branch>,
    pub warden: Option<Secret>,
}

/// A space, with a chain of it whose signatures need no checking.
type Known<'a> = (SpaceId, Option<&'a Proven>);

/// Permission to write in one epoch until a moment.
#[derive(Clone)]
pub(crate) struct EpochLease {
    pub epoch: Arc<Epoch>,
    pub until: Duration,
    /// A put that is acknowledged before this shows by the end of any drain.
    sure_until: Duration,
}

/// The epoch lease for puts of a device with this read lease.
pub(crate) fn put_lease(read_lease: Duration) -> Duration {
    PUT_LEASE_MIN.max(2 * read_lease)
}

/// The part of an epoch lease within which an acknowledgement needs no further look.
pub(crate) fn sure_part(lease: Duration) -> Duration {
    lease / 4
}

/// Follows grants from each lead until none is left. A grant whose commit is gone still names the
/// next admins, so a device can sleep through any number of epochs. The kit is an admin in each.
#[boxed]
pub(crate) async fn walk(
    reach: &Reach,
    keys: &DeviceKeys,
    (known, kit): (Known<'_>, Identity),
    leads: BTreeSet<Lead>,
) -> Result<Walk> {
    let Trail { found, wardens, .. } =
        follow_leads(leads, kit, |lead| follow(reach, keys, known, lead)).await?;
    let mut commits = Vec::new();
    for (commit, read_at) in found {
        match commit {
            Some(commit) => commits.push((commit, read_at)),
            None => reach.rare("a grant had no commit"),
        }
    }
    let followed = commits.iter().flat_map(|((_, found), _)| &found.values[0].epoch.ancestors);
    let followed: BTreeSet<_> = followed.map(|stratum| stratum.id).collect();
    let tips = commits.iter().map(|((branch, _), _)| branch);
    let tips = Vec::from_iter(tips.filter(|it| !followed.contains(&it.roster().epoch())).cloned());
    let is_void = |branch: &Branch| {
        tips.iter().map(|it| &*it.chain).chain(known.1).any(|chain| branch.is_void_beside(chain))
    };
    let mut walk = Walk::default();
    for ((branch, found), read_at) in commits {
        let Epoch { stratum, settings, .. } = &found.values[0].epoch;
        // A commit that something follows or makes void may be half deleted, and must not be put back.
        if !followed.contains(&stratum.id)
            && !is_void(&branch)
            && let Err(error) = put_commit_back(reach, &found, read_at).await
        {
            let place = stratum.key.commit();
            let is_authentic = |bytes| place.open::<Commit>(bytes).is_ok();
            // One that full stores have refused is not committed yet.
            let is_committed = match error.is_full() {
                true => reach.is_on_a_quorum(&stratum.homes, place.name, is_authentic).await,
                false => None,
            };
            if !is_committed.ok_or(error)? {
                continue;
            }
        }
        let genuine = wardens.iter().find(|secret| WardenKey::of(secret) == settings.warden);
        walk.warden = genuine.cloned().or(walk.warden);
        walk.commits.push(branch);
    }
    // An epoch adopted after its descendant would leave no record, and its admins no trace.
    walk.commits.sort_by_key(|branch| branch.roster().epoch());
    Ok(walk)
}

/// Copies a commit that too few stores had to the rest. Nothing followed it by `read_at`, which keeps
/// its epoch from being emptied for the shortest epoch lease, and no longer.
async fn put_commit_back(reach: &Reach, found: &Found<Commit>, read_at: Duration) -> Result<()> {
    let stratum = &found.values[0].epoch.stratum;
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

/// Reads the grants at a lead, and the commit of the epoch that each offers. An admin that had left
/// a number unfinished puts a later epoch there, so the stores may hold two.
async fn follow(
    reach: &Reach,
    keys: &DeviceKeys,
    known: Known<'_>,
    lead: Lead,
) -> Result<Vec<Granted<(Option<(Branch, Found<Commit>)>, Duration)>>> {
    // An admin that follows its own grant may have gone back to a backup, and the first home with it.
    let need = if lead.issuer == keys.identity() { Need::Wary } else { Need::Quorum };
    let mut followed = Vec::new();
    for offer in read_offers(reach, keys, known.0, &lead).await? {
        let commit = read_commit(reach, known, &offer, need).await?;
        followed.push((Some(offer), (commit, reach.now())));
    }
    Ok(followed)
}

#[boxed]
pub(super) async fn read_offers(
    reach: &Reach,
    keys: &DeviceKeys,
    space: SpaceId,
    lead: &Lead,
) -> Result<Vec<Offer>> {
    let name = reach.pair(keys, &lead.issuer).grant(lead.issuer.id(), keys.id(), lead.number);
    let open = |bytes: bytes::Bytes| {
        let grant =
            unwrap::<Signed<Grant>>(keys, name, &bytes).ok()?.open(space, &lead.issuer).ok()?;
        (grant.to == keys.id() && grant.number == lead.number).then_some(grant.offer)
    };
    let need = reach.for_absence(Need::Quorum);
    Ok(reach.find(&lead.homes, name, need, Traffic::Control, open).await?.values)
}

impl State {
    /// Whether a look for grants has found a commit that this device cannot follow. That commit's issuer
    /// may be emptying this device's epoch, so a lease then serves only for reading.
    pub(super) fn is_contested(&self) -> bool {
        self.authority.is_forked && !self.authority.notes.contested.is_empty()
    }

    /// The [leads](Self::leads) on the home stores of the other open epochs, where a rival would have
    /// put its grants.
    fn former_leads(&self) -> BTreeSet<Lead> {
        let open = self.standing.open.iter().map(|id| &self.epochs.strata[id].homes);
        let (former, leads) = (
            BTreeSet::from_iter(open.filter(|it| **it != self.standing.top.stratum.homes)),
            self.leads(),
        );
        let moved = |homes: &'_ Vec<StoreId>| {
            Vec::from_iter(leads.iter().map(|lead| Lead { homes: homes.clone(), ..lead.clone() }))
        };
        former.into_iter().flat_map(moved).collect()
    }

    /// Where the next grant of each admin would be, and of each removed one that is still heard.
    fn leads(&self) -> BTreeSet<Lead> {
        let top = &self.standing.top;
        let (notes, counts) = (&self.authority.notes, self.offer(top).rotations);
        let issuers = top.admins.iter().chain([&top.settings.kit.0]).chain(&notes.heard_out);
        let leads =
            self.authority.counts_in_doubt().into_iter().chain([&counts]).flat_map(|counts| {
                issuers.clone().map(|issuer| Lead::after(*issuer, counts, &top.stratum.homes))
            });
        // The reset that ends a fork may go on from the other side.
        let rivals = self.authority.lost_rivals().filter_map(|it| Some((it, it.epoch.as_ref()?)));
        let beyond = rivals.flat_map(|(rival, epoch)| {
            let counts = rival.roster().rotations();
            rival.signers().map(move |issuer| Lead::after(issuer, counts, &epoch.stratum.homes))
        });
        leads.chain(beyond).collect()
    }
}

impl Space {
    /// Returns a lease for puts with at least a quarter of its time left, looking for grants if need be.
    #[boxed]
    pub(crate) async fn hold_epoch(&self) -> Result<EpochLease> {
        let length = self.put_lease_length();
        self.hold_epoch_of(length, length / 4).await
    }

    /// Returns once what has been read may be accepted, looking for grants if that is so for less
    /// than `margin`. A drain does not wait for this lease, and `done` does.
    #[boxed]
    pub(crate) async fn hold_epoch_for(&self, margin: Duration) -> Result<()> {
        self.hold_epoch_of(self.epoch_lease_length(), margin).await.map(drop)
    }

    async fn hold_epoch_of(&self, length: Duration, margin: Duration) -> Result<EpochLease> {
        for attempt in 0..LOOKS_BEFORE_SLOW + 3 {
            let is_short = self.reach.are_homes_short();
            let margin = if attempt == 0 && !is_short { margin } else { Duration::ZERO };
            if let Some(lease) =
                self.epoch_lease(length).filter(|lease| lease.until > self.now() + margin)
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
        Err(Error::Waiting("the stores answer too slowly to confirm the current keys"))
    }

    /// Whether the latest look took over a quarter of the lease that it gave.
    pub(super) fn is_look_slow(&self) -> bool {
        *self.lookout.look_took.lock() > self.put_lease_length() / 4
    }

    /// Looks for grants with requests sent from now on.
    #[boxed]
    pub(crate) async fn recheck_epoch(&self) -> Result<EpochLease> {
        let asked = self.now();
        // The look in progress may have been sent before this call.
        self.look_for_grants().await?;
        while self.lookout.looked_at() < Some(asked) {
            self.look_for_grants().await?;
        }
        self.hold_epoch().await
    }

    /// Whether a put that was sent under `lease`, and has just been acknowledged, is sure to be
    /// found by whoever closes that epoch (I5). A look that is sent afterwards will do, however slow.
    #[boxed]
    pub(crate) async fn landed_in_time(&self, lease: &EpochLease) -> Result<bool> {
        let (acknowledged, mut latest) = (self.now(), Some(lease.clone()));
        while self.keeps(Safeguard::EpochLease) {
            match latest {
                Some(it) if it.epoch.id() != lease.epoch.id() => return Ok(false),
                Some(it) if acknowledged < it.sure_until => break,
                _ => {}
            }
            let is_stale = |it: &EpochLease| it.sure_until <= acknowledged;
            if self.epoch_lease(self.put_lease_length()).as_ref().is_none_or(is_stale) {
                self.look_for_grants().await?;
            }
            latest = self.epoch_lease(self.put_lease_length());
        }
        Ok(true)
    }

    /// Whether nobody can have begun to delete from the leased epoch.
    #[boxed]
    pub(crate) async fn is_still_leased(&self, lease: &EpochLease) -> Result<bool> {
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
        let until = if self.with(State::is_contested) { Duration::ZERO } else { lease.until };
        Cover::renewed(until, move || {
            let space = space.clone();
            async move {
                let lease = space.hold_epoch().await?;
                if space.with(State::is_contested) {
                    return Err(FORKED);
                }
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
        match self.is_still_leased(lease).await? {
            true => put.await,
            false => Err(KEYS_CHANGED),
        }
    }

    /// The lease from the latest look, which may have run out.
    fn epoch_lease(&self, mut length: Duration) -> Option<EpochLease> {
        // Read in this order, the epoch is at least as new as the look.
        let checked = self.lookout.looked_at()?;
        let epoch = self.top();
        if self.had_slow_flag(epoch.id(), checked) {
            length = length.max(SLOW_EPOCH_LEASE);
        }
        Some(EpochLease { until: checked + length, sure_until: checked + sure_part(length), epoch })
    }

    fn epoch_lease_length(&self) -> Duration {
        self.with(|state| state.standing.epoch_lease).max(self.put_lease_length())
    }

    fn put_lease_length(&self) -> Duration {
        put_lease(self.announced_lease())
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
        let (onward, top) = (self.follow_former_format().await?, self.top());
        let (leads, former) = self.with(|state| (&state.leads() | &onward, state.former_leads()));
        // The lease does not rest on former homes, which may be out. Only a closing waits for them.
        let former = self.clock().timeout(self.epoch_lease_length() / 4, self.walk_from(former));
        let (walk, former, has_sign) =
            tokio::join!(biased; self.walk_from(leads), former, self.has_sign_of_life(&top));
        let Walk { mut commits, warden } = walk?;
        let mut former = former.and_then(Result::ok).unwrap_or_default();
        if !has_sign && commits.is_empty() && former.commits.is_empty() {
            former = self.walk_from_each_home().await;
        }
        let warden = warden.or(former.warden);
        commits.extend(former.commits);
        let follows = |it: &Branch| it.roster().epochs().any(|id| id == top.id());
        if (!has_sign || self.with(State::is_in_forgotten_epoch)) && !commits.iter().any(follows) {
            let leads = Box::pin(self.retrace(&top)).await?;
            commits.extend(Box::pin(self.walk_from(leads)).await?.commits);
            commits.sort_by_key(|branch| branch.roster().epoch());
        }
        self.update(|state, update| {
            state.hear_commits(update, commits)?;
            if state.local.warden.is_none() && warden.is_some() {
                state.edit_local(update, |local| local.warden = warden);
            }
            Ok(())
        })?;
        self.judge_life(&top, has_sign).await?;
        *self.lookout.looked_at.lock() = Some(sent);
        *self.lookout.look_took.lock() = self.now() - sent;
        Ok(())
    }

    /// Looks on each home store apart. A grant that missed one and was lost by another is on the third
    /// alone, and nobody completes the kit's, or those of an admin that is gone.
    async fn walk_from_each_home(&self) -> Walk {
        let (leads, homes) = (self.with(State::leads), self.top().stratum.homes.clone());
        let walks = homes.iter().map(|home| {
            let leads = leads.iter().map(|lead| Lead { homes: vec![*home], ..lead.clone() });
            self.clock().timeout(self.epoch_lease_length() / 2, self.walk_from(leads.collect()))
        });
        let walks = concurrently(homes.len(), Vec::from_iter(walks)).await;
        walks.into_iter().flatten().flatten().max_by_key(|it| it.commits.len()).unwrap_or_default()
    }

    async fn walk_from(&self, leads: BTreeSet<Lead>) -> Result<Walk> {
        let (known, kit) =
            (self.with(|state| state.authority.own.chain.clone()), self.top().settings.kit.0);
        walk(&self.reach, &self.keys, ((self.space, Some(&known)), kit), leads).await
    }
}
