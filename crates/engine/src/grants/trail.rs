//! Choosing which commits a walk reads.
//!
//! A commit stays until its epoch is emptied, and describes every earlier epoch. Reading them all would
//! cost a sleeper the square of their number. So it passes over those that a later one lists among its
//! ancestors. That trusts nobody: whoever can list an epoch has its key, and could delete its commit.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use cranny_format::{DeviceId, Name, chain::Commit, epoch::Offer, hold::Hold, keys::Identity};
use cranny_protocol::proven::Proven;
use parking_lot::Mutex;

use super::{Granted, Grants, Lead, Trail, follow_leads};
use crate::{
    Result,
    reach::{Found, Need},
    state::authority::Branch,
};

/// A walk reads each commit as it goes, until it has found or asked for this many.
const FOUND_MAX: usize = 8;
const ASKED_MAX: usize = 128;
/// This many of the newest are always read. Their epochs may be open.
const NEWEST: usize = 4;

/// A grant's commit, if it has one, and when that was read.
type Read = (Option<(Branch, Found<Commit>)>, Duration);
type Holds = Mutex<Vec<(DeviceId, Hold)>>;

impl Grants {
    /// Follows every lead, and reads the commits that matter.
    pub(super) async fn trail(
        &self,
        known: Option<&Proven>,
        kit: Identity,
        leads: BTreeSet<Lead>,
        holds: &Holds,
    ) -> Result<Trail<Read>> {
        let (asked, found) = (&AtomicUsize::new(0), &AtomicUsize::new(0));
        let put_off = Mutex::new(Vec::new());
        let is_early = &|lead: &Lead, offer: &Offer| {
            let is_early =
                found.load(Relaxed) < FOUND_MAX && asked.fetch_add(1, Relaxed) < ASKED_MAX;
            put_off.lock().extend((!is_early).then(|| (lead.clone(), offer.clone())));
            is_early
        };
        let (first, turns) = (&leads.clone(), &tokio::sync::Mutex::new(()));
        let follow = |lead| async move {
            let waits = self.is_unhurried && first.contains(&lead);
            let _turn = if waits { Some(turns.lock().await) } else { None };
            let followed = self.follow(known, lead, holds, is_early).await?;
            found.fetch_add(followed.iter().filter(|(_, read)| read.0.is_some()).count(), Relaxed);
            Ok(followed)
        };
        let mut trail = follow_leads(leads, kit, follow).await?;

        let put_off = std::mem::take(&mut *put_off.lock());
        let passed = self.passed_commits(known, put_off.iter().map(|it| &it.1).collect()).await?;
        let matters = |_: &Lead, offer: &Offer| !passed.contains(&offer.key.commit().name);
        // A commit is deleted only once something follows it, so what follows these is asked for again.
        let rest = put_off.into_iter().filter_map(|(lead, it)| matters(&lead, &it).then_some(lead));
        let follow = |lead| self.follow(known, lead, holds, &matters);
        let rest = follow_leads(rest.collect(), kit, follow).await?;
        trail.found.extend(rest.found);
        trail.wardens.extend(rest.wardens);
        trail.leads.extend(rest.leads);
        Ok(trail)
    }

    /// The commits that the newest of these epochs has left well behind.
    async fn passed_commits(
        &self,
        known: Option<&Proven>,
        mut offers: Vec<&Offer>,
    ) -> Result<BTreeSet<Name>> {
        offers.sort_by_key(|it| it.rotations.values().copied().map(u64::from).sum::<u64>());
        for offer in offers.into_iter().rev().take(NEWEST) {
            let commit = self.read_commit(known, offer, self.need).await?;
            if let Some(epoch) = commit.and_then(|(branch, _)| branch.epoch) {
                let earlier = epoch.ancestors.iter().rev().skip(NEWEST - 1);
                let passed = earlier.filter(|it| it.key != offer.key);
                return Ok(passed.map(|it| it.key.commit().name).collect());
            }
        }
        Ok(BTreeSet::new())
    }

    /// Reads the grants at a lead, and the commit of the epoch that each offers. An admin that had left
    /// a number unfinished puts a later epoch there, so the stores may hold two.
    async fn follow(
        &self,
        known: Option<&Proven>,
        lead: Lead,
        holds: &Holds,
        is_wanted: &(dyn Fn(&Lead, &Offer) -> bool + Sync),
    ) -> Result<Vec<Granted<Read>>> {
        // An admin that follows its own grant may have gone back to a backup, and the first home with it.
        let is_wary = lead.issuer == self.keys.identity() && self.need == Need::Quorum;
        let need = if is_wary { Need::Wary } else { self.need };
        let mut followed = Vec::new();
        let (offers, held) = self.read_lead(&lead, self.need).await?;
        holds.lock().extend(held.into_iter().map(|hold| (lead.issuer.id(), hold)));
        for offer in offers {
            let commit = match is_wanted(&lead, &offer) {
                true => self.read_commit(known, &offer, need).await?,
                false => None,
            };
            followed.push((Some(offer), (commit, self.reach.now())));
        }
        Ok(followed)
    }
}
