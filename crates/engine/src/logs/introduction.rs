//! Introductions: how a device that a rotation missed comes to hear an admin that it does not know.
//!
//! A device looks for grants only from the admins of the epochs that it holds. If the rotation that
//! missed it also named a new admin, that admin's grants would never be found, and the device would
//! go on saving into a dead epoch. So the admin also hands it the appointments that lead up to its
//! own, at a place that only the device, its owner and the admins can name.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, Signed, SpaceId,
    envelope::{unwrap, wrap},
    epoch::{Appointment, Epoch},
    keys::WrapKey,
};

use super::Lead;
use crate::{Result, Space, Traffic, reach::Need, state::State};

/// How long a settled device may look for grants and not at its introduction. Any ring starts a watch
/// that outlasts this and a lease, so the introduction is found even if its own ring was overwritten.
const SETTLED_PAUSE: Duration = Duration::from_secs(10);

impl State {
    /// Whether `device` looks for this admin's grants before it has read `next`. Once the epochs
    /// below that are closed, it has been introduced if it had to be.
    pub fn is_heard_by(&self, device: DeviceId, next: &Epoch) -> bool {
        let names_me = |epoch: &Epoch| epoch.admins.iter().any(|admin| admin.id() == self.me);
        let mut earlier = self.epochs.records.values().filter(|epoch| epoch.id() != next.id());
        self.me == self.standing.top.settings.kit.0.id()
            || next.stratum.parents.iter().all(|parent| !self.standing.open.contains(parent))
            || earlier.any(|epoch| names_me(epoch) && self.holds(device, epoch))
    }

    /// The leads of the admins of open epochs that a pointer has led this device past. It would hear
    /// them if it had those grants, and their appointments are too old to count by themselves.
    fn leads_of_skipped_epochs(&self) -> Vec<Lead> {
        let (standing, counts) = (&self.standing, self.rotation_counts());
        let appointments = standing.trusted.iter().flat_map(|tip| &tip.appointments);
        let skipped = appointments.filter_map(|signed| signed.unverified().ok()).filter(|it| {
            standing.open.contains(&it.epoch) && !self.epochs.records.contains_key(&it.epoch)
        });
        let admins =
            skipped.flat_map(|it| it.admins).filter(|it| !standing.silenced.contains(&it.id()));
        admins.map(|admin| Lead::after(admin, &counts, &standing.top.stratum.homes)).collect()
    }
}

impl Space {
    /// The introduction that goes with a device's grant of `epoch`.
    pub(crate) fn introduction(
        &self,
        epoch: &Epoch,
        device: DeviceId,
        key: &WrapKey,
    ) -> Result<Option<(Name, Bytes)>> {
        let Some(name) = self.introduction_name(device)? else { return Ok(None) };
        self.reach.rare("an admin introduced itself to a missed device");
        Ok(wrap(key, name, &epoch.appointments, &mut self.rng()).ok().map(|bytes| (name, bytes)))
    }

    /// The `known` leads and those that this device's introduction proves, if it proves any more.
    pub(super) async fn read_introduction(
        &self,
        known: &BTreeSet<Lead>,
    ) -> Result<Option<BTreeSet<Lead>>> {
        let sent = self.now();
        if !self.may_be_introduced() {
            return Ok(None);
        }
        let Some(name) = self.introduction_name(self.me)? else { return Ok(None) };
        let homes = self.top().stratum.homes.clone();
        let open = |bytes: Bytes| unwrap::<Vec<Signed<Appointment>>>(&self.keys, name, &bytes).ok();
        let found = self.reach.find(&homes, name, Need::Quorum, Traffic::Control, open).await?;
        let mut leads = known.clone();
        // Until it has read the closings, any epoch may seem to be open.
        if !found.values.is_empty() && self.is_caught_up() {
            leads.extend(self.with(State::leads_of_skipped_epochs));
        }
        for signed in found.values.iter().flatten() {
            leads.extend(appointed(signed, self.space, &leads));
        }
        if leads.len() > known.len() {
            return Ok(Some(leads));
        }
        *self.lookout.introduction_due.lock() = sent + SETTLED_PAUSE;
        Ok(None)
    }

    /// Every later rotation knows of a device that a settled epoch granted to. One beside that epoch
    /// may not, and whoever merges the two rings the bell.
    fn may_be_introduced(&self) -> bool {
        let (top, is_settled) = self.with(|it| (it.standing.top.clone(), it.standing.is_settled()));

        !is_settled
            || !top.recipients.contains(&self.me)
            || self.news.is_superseded(top.id())
            || self.now() >= *self.lookout.introduction_due.lock()
    }

    /// The name derives from the device's first ticket, so that no move of its pickup changes it.
    pub(crate) fn introduction_name(&self, device: DeviceId) -> Result<Option<Name>> {
        let joining = || Some(self.reach.anchor().filter(|_| device == self.me)?.ticket);
        let first = self.tickets(device)?.1.into_iter().next().or_else(joining);
        Ok(first.map(|ticket| ticket.introduction()))
    }
}

/// The leads of an appointment's admins. It counts only if its issuer's grant would have, so an old
/// one cannot bring back an admin that has been removed since.
fn appointed(signed: &Signed<Appointment>, space: SpaceId, leads: &BTreeSet<Lead>) -> Vec<Lead> {
    let Ok(Appointment { admins, rotations, .. }) = signed.unverified() else { return Vec::new() };
    let issued = |lead: &&Lead| {
        rotations.get(&lead.issuer.id()).is_some_and(|number| *number >= lead.number)
            && signed.verify(space, &lead.issuer).is_ok()
    };
    let homes = leads.iter().filter(issued).map(|lead| &lead.homes);
    let rotations = &rotations;
    homes
        .flat_map(|homes| admins.iter().map(move |admin| Lead::after(*admin, rotations, homes)))
        .collect()
}
