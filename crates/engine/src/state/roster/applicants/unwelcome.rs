//! Applicants whom a revocation or a demotion has overtaken.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash,
    chain::{Admission, Rotation},
    enrolment::Role,
    epoch::EpochId,
};

use super::Applicant;
use crate::state::{State, Update, invites::Entrant, local::Intent};

impl State {
    /// Has a revocation of this device's user cover an entry that its target had begun meanwhile.
    pub(super) fn extend_revocation(&mut self, update: &mut Update, new: &Applicant) {
        if self.local.intents.is_empty() || new.device == self.me {
            return;
        }
        let mut lost = self.roster.with_tag(new.tag).filter(|id| self.outlasts(*id, new.epoch));
        let intent = lost.find_map(|id| self.local.intents.get(&id).copied());
        drop(lost);
        if let Some(intent) = intent
            && self.roster.may_revoke(self.me, new.device, &self.standing.top.stratum)
        {
            let intent = Intent { stated: false, ..intent };
            self.edit_local(update, |local| _ = local.intents.entry(new.device).or_insert(intent));
        }
    }

    /// The other entries of a lost device that this one's request to revoke it has come to cover.
    pub fn other_ways_in(&self, lost: DeviceId) -> Vec<DeviceId> {
        let (Some(intent), Some(device)) =
            (self.local.intents.get(&lost), self.roster.devices.get(&lost))
        else {
            return Vec::new();
        };
        let is_covered = |(id, other): &(&DeviceId, &Intent)| match self.roster.devices.get(id) {
            Some(it) => it.profile.tag == device.profile.tag && other.asked_at == intent.asked_at,
            None => self.roster.applicant(**id).is_some_and(|(_, it)| it.tag == device.profile.tag),
        };
        self.local.intents.iter().filter(is_covered).map(|(id, _)| *id).collect()
    }

    /// Whether a device was not revoked before an epoch began.
    fn outlasts(&self, device: DeviceId, epoch: EpochId) -> bool {
        let chain = self.authority.roster();
        chain.is_in(device) || chain.epochs_held_by(device).any(|held| held == epoch)
    }

    /// The applicants that are revoked before they are in: those that a request names, those that were
    /// enrolled before their own device's revocation took effect, and those whose invite is closed.
    ///
    /// One record admits and revokes them, so they get no grant, and every program agrees on them.
    pub fn unwelcome(&self) -> BTreeMap<DeviceId, Admission> {
        if self.roster.applicants.is_empty() {
            return BTreeMap::new();
        }
        let revoked = &self.standing.revoked;
        let is_named = |it: &Applicant| {
            let by_owner = |(author, target)| {
                target == it.device
                    && self.authority.roster().is_in(author)
                    && self.roster.member(author) == Some(it.member)
            };
            revoked.contains(&it.device) || self.roster.requests.targets().any(by_owner)
        };
        let invites = self.invites_used();
        let is_uninvited = |it: &Applicant| {
            let invite = it.sponsor.and_then(|by| Some((by, *invites.get(&(it.device, by))?)));
            let entrants = [Entrant::Device(it.tag), Entrant::Member(it.member)];
            invite.is_some_and(|invite| self.is_invite_closed(invite, Some(it.device), entrants))
        };
        let is_outdated = |it: &Applicant| {
            let is_same =
                |id| self.roster.devices.get(id).is_some_and(|old| old.profile.tag == it.tag);
            (revoked.iter().any(|id| is_same(id) && self.outlasts(*id, it.epoch))
                || is_uninvited(it))
                && self.admission(Hash::default(), it).is_some()
        };
        let admit = |(papers, it): (&Hash, &Applicant)| {
            let (Applicant { device, member, .. }, sponsors) = (*it, [it.sponsor?].into());
            Some((
                device,
                Admission { device, member, role: Role::ReadOnly, sponsors, papers: *papers },
            ))
        };
        self.saved_applicants()
            .filter(|(_, it)| is_named(it) || is_outdated(it))
            .filter_map(admit)
            .collect()
    }

    /// Fits a rotation's admissions to its other changes: it revokes the unwelcome, and gives nobody
    /// more than it leaves to their sponsor.
    pub fn vet_admissions(&self, wish: &mut Rotation) {
        let unwelcome = self.unwelcome();
        wish.revoke.extend(unwelcome.keys().map(|id| (*id, BTreeSet::new())));
        wish.admit.retain_mut(|it| {
            let demoted = it.sponsors.iter().find_map(|by| Some((*by, *wish.roles.get(by)?)));
            let Some((sponsor, role)) = demoted else { return true };
            it.role = it.role.min(role);
            role == Role::Admin
                || self.roster.member(sponsor) == Some(it.member)
                || unwelcome.contains_key(&it.device)
        });
    }
}
