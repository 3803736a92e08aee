//! Following grants from one to the next, whatever their format.

use std::collections::BTreeSet;

use cranny_format::{
    epoch::Offer,
    keys::{Identity, Secret},
};

use super::Lead;
use crate::{Result, tasks::try_concurrently};

/// The most grants that one walk follows. It stops a rogue admin from keeping a device walking.
const LEADS_MAX: usize = 20_000;
const LEADS_AT_ONCE: usize = 32;

/// A grant that was found at a lead: what it offers, if anything, and what the caller made of that.
pub(crate) type Granted<T> = (Option<Offer>, T);

/// All that some leads led to.
pub(crate) struct Trail<T> {
    pub found: Vec<T>,
    /// The warden's secrets that were offered, genuine or not.
    pub wardens: Vec<Secret>,
    /// Every lead that was met.
    pub leads: BTreeSet<Lead>,
}

/// Reads the grants at each lead, and at those that they name, until none is left. The kit is an
/// admin in every epoch.
pub(crate) async fn follow_leads<T, F: Future<Output = Result<Vec<Granted<T>>>>>(
    mut next: BTreeSet<Lead>,
    kit: Identity,
    read: impl Fn(Lead) -> F,
) -> Result<Trail<T>> {
    let mut trail = Trail { found: Vec::new(), wardens: Vec::new(), leads: next.clone() };
    while !next.is_empty() && trail.leads.len() < LEADS_MAX {
        let looks = std::mem::take(&mut next).into_iter().map(|lead| {
            let grants = read(lead.clone());
            async move { Ok((lead, grants.await?)) }
        });
        for (lead, grants) in try_concurrently(LEADS_AT_ONCE, looks).await? {
            for (offer, found) in grants {
                next.insert(Lead { number: lead.number.saturating_add(1), ..lead.clone() });
                trail.found.push(found);
                let Some(offer) = offer else { continue };
                let homes = Vec::from_iter(offer.homes.iter().map(|home| home.id));
                let issuers = offer.admins.iter().chain([&lead.issuer, &kit]);
                next.extend(issuers.map(|issuer| Lead::after(*issuer, &offer.rotations, &homes)));
                trail.wardens.extend(offer.warden);
            }
        }
        next.retain(|lead| trail.leads.insert(lead.clone()));
    }
    Ok(trail)
}
