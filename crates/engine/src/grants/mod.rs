//! Finding the next epoch, by the grants that admins have put for one device.

mod commit;
mod leads;
mod trail;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, Signed, SpaceId,
    chain::Commit,
    envelope::unwrap,
    epoch::{Epoch, Grant, Offer, Stratum},
    hold::Hold,
    keys::{DeviceKeys, Identity, Secret},
    pickup::{WardenKey, read_quorum},
};
use cranny_protocol::proven::Proven;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;

pub(crate) use self::leads::{Granted, Lead, Trail, follow_leads};
use crate::{
    Error, Result, Traffic,
    reach::{Cover, Found, Need, Reach, Stakes},
    state::authority::Branch,
};

/// Reads the grants of one device, or of the recovery kit. It returns what it finds, and adopts nothing.
///
/// Where a method takes a `known` chain, the signatures of that chain need no checking.
pub(crate) struct Grants {
    reach: Reach,
    keys: Arc<DeviceKeys>,
    space: SpaceId,
    /// What a walk asks of the homes.
    need: Need,
    /// Whether a walk asks at its first leads one after another.
    is_unhurried: bool,
}

/// What following every lead turned up.
#[derive(Default)]
pub(crate) struct Walk {
    /// The chains of the epochs that are committed, lowest first.
    pub commits: Vec<Branch>,
    pub warden: Option<Secret>,
    /// The holds that were met, with their issuers.
    pub holds: Vec<(DeviceId, Hold)>,
}

impl Grants {
    pub fn new(reach: Reach, keys: Arc<DeviceKeys>, space: SpaceId) -> Self {
        Self { reach: reach.vital(), keys, space, need: Need::Quorum, is_unhurried: false }
    }

    /// Walks that count the "not found" of a store that has gone back. No lease may rest on them.
    pub fn credulous(&self) -> Self {
        Self { need: Need::Intact, ..Self::new(self.reach.clone(), self.keys.clone(), self.space) }
    }

    /// Walks that need only one connection to each home while they find nothing. A device that polls seldom
    /// would otherwise open one for each admin every time, which takes as long.
    pub fn unhurried(&self) -> Self {
        Self { is_unhurried: true, ..Self::new(self.reach.clone(), self.keys.clone(), self.space) }
    }

    /// Follows grants from each lead until none is left. A grant whose commit is gone still names the
    /// next admins, so a device can sleep through any number of epochs. The kit is an admin in each.
    #[boxed]
    pub async fn walk(
        &self,
        known: Option<&Proven>,
        kit: Identity,
        leads: BTreeSet<Lead>,
    ) -> Result<Walk> {
        let holds = Mutex::default();
        let Trail { found, wardens, .. } = self.trail(known, kit, leads, &holds).await?;
        let mut commits = Vec::new();
        for (commit, read_at) in found {
            match commit {
                Some(commit) => commits.push((commit, read_at)),
                None => self.reach.rare("a grant had no commit"),
            }
        }
        let followed = commits.iter().flat_map(|((_, found), _)| &found.values[0].epoch.ancestors);
        let followed: BTreeSet<_> = followed.map(|stratum| stratum.id).collect();
        let tips = commits.iter().map(|((branch, _), _)| branch);
        let tips =
            Vec::from_iter(tips.filter(|it| !followed.contains(&it.roster().epoch())).cloned());
        let is_void = |branch: &Branch| {
            tips.iter().map(|it| &*it.chain).chain(known).any(|chain| branch.is_void_beside(chain))
        };
        let mut walk = Walk { holds: holds.into_inner(), ..Walk::default() };
        for ((branch, found), read_at) in commits {
            let Epoch { stratum, settings, .. } = &found.values[0].epoch;
            // A commit that something follows or makes void may be half deleted, and must not be put back.
            if !followed.contains(&stratum.id)
                && !is_void(&branch)
                && let Err(error) = self.put_commit_back(&found, read_at).await
            {
                // One that full stores have refused is not committed yet.
                let is_committed = match error.is_full() {
                    true => self.is_on_a_quorum(stratum).await,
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
    async fn put_commit_back(&self, found: &Found<Commit>, read_at: Duration) -> Result<()> {
        let stratum = &found.values[0].epoch.stratum;
        if found.holders.len() >= read_quorum(stratum.homes.len()) {
            return Ok(());
        }
        self.reach.hold_lease().await?;
        let until = read_at + 2 * self.reach.lease_length();
        if self.reach.now() >= until {
            return Err(Error::Waiting("the look for new keys was interrupted"));
        }
        let (cover, homes) = (Cover::until(until), &stratum.homes);
        let put =
            self.reach.write_back(&cover, homes, stratum.key.commit().name, found).map_ok(drop);
        let has_served = || self.is_on_a_quorum(stratum).map(|it| it == Some(true));
        self.reach.unless_forestalled(homes, put, has_served).await
    }

    /// [`Reach::is_on_a_quorum`] for an epoch's commit.
    async fn is_on_a_quorum(&self, stratum: &Stratum) -> Option<bool> {
        let place = stratum.key.commit();
        let is_authentic = |bytes| place.open::<Commit>(bytes).is_ok();
        self.reach.is_on_a_quorum(&stratum.homes, place.name, is_authentic).await
    }

    /// What the grants at a lead offer.
    #[boxed]
    pub async fn read_offers(&self, lead: &Lead) -> Result<Vec<Offer>> {
        Ok(self.read_lead(lead, Need::Quorum).await?.0)
    }

    /// The same, with the holds there. Behind a hold the grant has a second name, which no late put of
    /// that hold can overwrite.
    #[boxed]
    pub async fn read_lead(&self, lead: &Lead, need: Need) -> Result<(Vec<Offer>, Vec<Hold>)> {
        let (pair, me) = (self.reach.pair(&self.keys, &lead.issuer), self.keys.id());
        let offer_in = |name, bytes: &[u8]| {
            let signed = unwrap::<Signed<Grant>>(&self.keys, name, bytes).ok()?;
            let grant = signed.open(self.space, &lead.issuer).ok()?;
            (grant.to == me && grant.number == lead.number).then_some(grant.offer)
        };
        let place = pair.hold(lead.issuer.id(), me, lead.number);
        let open = |bytes: bytes::Bytes| match offer_in(place.name, &bytes) {
            None => Some((None, Some(place.open::<Hold>(bytes).ok()?))),
            offer => Some((offer, None)),
        };
        let need = self.reach.for_absence(need);
        let found = self
            .reach
            .find_for(Stakes::Grant, &lead.homes, place.name, need, Traffic::Control, open)
            .await?;
        let (offers, holds): (Vec<_>, Vec<_>) = found.values.into_iter().unzip();
        let mut offers = Vec::from_iter(offers.into_iter().flatten());
        let holds = Vec::from_iter(holds.into_iter().flatten());
        if !holds.is_empty() {
            let name = pair.held_grant(lead.issuer.id(), me, lead.number);
            let open = |bytes: bytes::Bytes| offer_in(name, &bytes);
            let behind = self
                .reach
                .find_for(Stakes::Grant, &lead.homes, name, need, Traffic::Control, open)
                .await?;
            offers.extend(behind.values);
            offers.dedup();
        }
        Ok((offers, holds))
    }
}
