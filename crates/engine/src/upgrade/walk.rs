//! Following the grants of format 1 to their end. This only reads.

use std::collections::BTreeSet;

use bytes::Bytes;
use cranny_format::{
    Signed, SpaceId,
    envelope::unwrap,
    epoch::Offer,
    former::{Epoch, Grant},
    keys::{DeviceKeys, Identity, Secret},
    pickup::WardenKey,
};

use crate::{
    Result, Space, Traffic,
    grants::{Granted, Lead, Trail, follow_leads},
    reach::{Need, Reach, Stakes},
    state::State,
};

/// What following every lead turned up.
#[derive(Default)]
pub(crate) struct Walk {
    /// The epochs that are committed, lowest first.
    pub epochs: Vec<Epoch>,
    pub warden: Option<Secret>,
    /// Where the first grant of a chain would be, from any admin that was met.
    pub onward: BTreeSet<Lead>,
}

/// Follows grants from each lead until none is left, whether or not their commits still are.
#[boxed]
pub(crate) async fn walk(
    reach: &Reach,
    keys: &DeviceKeys,
    (space, kit): (SpaceId, Identity),
    leads: BTreeSet<Lead>,
) -> Result<Walk> {
    let Trail { found, wardens, leads: seen } =
        follow_leads(leads, kit, |lead| follow(reach, keys, space, lead)).await?;
    let mut walk = Walk { epochs: found.into_iter().flatten().collect(), ..Walk::default() };
    walk.epochs.sort_by_cached_key(|epoch| epoch.terms().id());
    let key = walk.epochs.last().map(|epoch| epoch.terms().settings.warden);
    walk.warden = wardens.into_iter().find(|secret| Some(WardenKey::of(secret)) == key);
    // A signpost names one admin, and its stop sign names no other.
    let from_kit = Vec::from_iter(seen.iter().map(|it| Lead { issuer: kit, ..it.clone() }));
    walk.onward = seen.into_iter().chain(from_kit).map(|it| Lead { number: 1, ..it }).collect();
    Ok(walk)
}

/// Reads the grant at a lead, unless it is a stop sign, and the epoch that it offers.
async fn follow(
    reach: &Reach,
    keys: &DeviceKeys,
    space: SpaceId,
    lead: Lead,
) -> Result<Vec<Granted<Option<Epoch>>>> {
    let name = reach.pair(keys, &lead.issuer).former_grant(space, lead.issuer.id(), lead.number);
    let open = |bytes: Bytes| {
        let grant =
            unwrap::<Signed<Grant>>(keys, name, &bytes).ok()?.open(space, &lead.issuer).ok()?;
        (grant.to == keys.id() && grant.number == lead.number).then_some(grant)
    };
    let found = reach.find_for(
        Stakes::Grant,
        &lead.homes,
        name,
        reach.for_absence(Need::Quorum),
        Traffic::Control,
        open,
    );
    let grants = found.await?.values.into_iter().filter(|grant| !grant.is_stop());
    let Some(grant) = grants.max_by_key(|grant| grant.offer.is_some()) else {
        return Ok(Vec::new());
    };
    let epoch = match &grant.offer {
        Some(offer) => read_commit(reach, space, &lead.issuer, offer).await?,
        None => None,
    };
    Ok(vec![(grant.offer, epoch)])
}

async fn read_commit(
    reach: &Reach,
    space: SpaceId,
    issuer: &Identity,
    offer: &Offer,
) -> Result<Option<Epoch>> {
    reach.introduce(&offer.homes);
    let (place, homes) = (offer.key.commit(), Vec::from_iter(offer.homes.iter().map(|it| it.id)));
    let open = |bytes| {
        let epoch = place.open::<Signed<Epoch>>(bytes).ok()?.open(space, issuer).ok()?;
        let terms = epoch.endorsed_settings(space).map(|_| epoch.terms())?;
        (terms.issuer == issuer.id() && terms.stratum.key == offer.key).then_some(epoch)
    };
    let need = reach.for_absence(Need::Quorum);
    Ok(reach
        .find_for(Stakes::Final, &homes, place.name, need, Traffic::Control, open)
        .await?
        .values
        .pop())
}

impl Space {
    /// Takes in what older programs have committed, if the chain is not known yet. Returns where its
    /// first grant may be.
    #[boxed]
    pub(crate) async fn follow_former_format(&self) -> Result<BTreeSet<Lead>> {
        let leads = self.with(State::former_format_leads);
        if leads.is_empty() {
            return Ok(leads);
        }
        let whose = (self.space, self.top().settings.kit.0);
        let Walk { epochs, warden, mut onward } =
            walk(&self.reach, &self.keys, whose, leads).await?;
        self.update(|state, update| {
            state.adopt_former(update, epochs)?;
            if state.local.warden.is_none() && warden.is_some() {
                state.edit_local(update, |local| local.warden = warden);
            }
            onward.retain(|lead| !state.standing.top.stratum.excluded.contains(&lead.issuer.id()));
            Ok(onward)
        })
    }
}
