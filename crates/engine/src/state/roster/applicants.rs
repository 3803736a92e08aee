//! Papers that wait for the chain to admit their device.
//!
//! A sponsor puts them in its log, which asks the admins for entry. The chain names them by hash.

mod unwelcome;

use std::{collections::BTreeMap, sync::Arc};

use cranny_format::{
    DeviceId, DeviceTag, Hash, MemberId,
    chain::Admission,
    enrolment::{Enrolment, Role},
    epoch::EpochId,
};
use serde::{Deserialize, Serialize};

use crate::{
    Db, DeviceInfo, Result,
    state::{State, Update},
    tables::{self, Table},
};

/// By the hash of their papers.
pub(crate) type Applicants = BTreeMap<Hash, Applicant>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub(super) device: DeviceId,
    pub(super) member: MemberId,
    role: Role,
    /// The device whose signed manifest held the papers, if one has been read.
    sponsor: Option<DeviceId>,
    seen_at: u64,
    /// The manifest of this device's own that must be saved first. Papers that are only on this disk
    /// can be lost with it, and the chain would then name a device that nobody can know.
    awaits_saving: u64,
    /// These two are read from its papers.
    #[serde(skip)]
    pub(super) tag: DeviceTag,
    #[serde(skip)]
    epoch: EpochId,
}

pub(super) fn load(db: &Arc<dyn Db>) -> Result<Applicants> {
    let mut all: Applicants =
        tables::values(db, Table::Applicant.key(())).collect::<Result<_>>()?;
    for (hash, applicant) in &mut all {
        if let Some(papers) = tables::get::<Enrolment>(&**db, &Table::Application.key(*hash))? {
            (applicant.tag, applicant.epoch) = (papers.profile.tag, papers.epoch);
        }
    }
    Ok(all)
}

impl super::Roster {
    /// A device that waits for an admin, with the hash of its papers.
    pub fn applicant(&self, device: DeviceId) -> Option<(Hash, &Applicant)> {
        self.sponsored().find(|(_, it)| it.device == device)
    }

    /// The device that vouches for one that waits.
    pub fn applicants_sponsor(&self, device: DeviceId) -> Option<DeviceId> {
        self.applicant(device)?.1.sponsor
    }

    /// The papers that ask for entry. Anyone can publish others, under any identity and tag.
    pub(super) fn sponsored(&self) -> impl Iterator<Item = (Hash, &Applicant)> {
        self.applicants.iter().filter(|(_, it)| it.sponsor.is_some()).map(|(hash, it)| (*hash, it))
    }
}

impl State {
    /// Takes in a device's papers, before or after the record that admits it.
    pub fn note_papers(
        &mut self,
        update: &mut Update,
        papers: &Enrolment,
        sponsor: Option<DeviceId>,
        seen_at: u64,
    ) -> Result<()> {
        let (hash, member, role) = (papers.hash(), papers.member, papers.role);
        if self.awaits_upgrade() {
            // In format 1, the sponsor's word let a device in.
            update.standing_changed = true;
            return self.roster.enrol(&mut update.tx, papers, (member, role), sponsor, seen_at);
        }
        let device = papers.identity.id();
        let (tag, epoch) = (papers.profile.tag, papers.epoch);
        let applicant =
            Applicant { device, member, role, sponsor, seen_at, awaits_saving: 0, tag, epoch };
        let is_new = self.roster.owner(device).is_none();
        if sponsor.is_some() || !self.roster.applicants.contains_key(&hash) {
            update.tx.put(Table::Applicant.key(hash), &(hash, applicant));
            update.tx.put(Table::Application.key(hash), papers);
            self.roster.applicants.insert(hash, applicant);
        }
        if is_new && sponsor.is_some() {
            self.extend_revocation(update, &applicant);
        }
        self.seat(update, hash)
    }

    /// Each device that waits for an admin, as it would be listed.
    pub fn waiting(&self, db: &dyn Db) -> Result<Vec<DeviceInfo>> {
        let mut waiting = Vec::new();
        let unwelcome = self.unwelcome();
        for admission in self.admissions_due().iter().chain(unwelcome.values()) {
            let Admission { device: id, member, role, papers, .. } = *admission;
            let Applicant { sponsor, seen_at: enrolled_at, .. } = self.roster.applicants[&papers];
            let revoked = unwelcome.contains_key(&id) || self.local.intents.contains_key(&id);
            waiting.extend(Self::papers(db, id, papers)?.map(|Enrolment { profile, .. }| {
                DeviceInfo {
                    id,
                    profile,
                    member,
                    role,
                    sponsor,
                    enrolled_at,
                    claimed_enrolled_at: self.roster.own_date(id),
                    active_at: None,
                    sequence: 0,
                    revoked,
                }
            }));
        }
        Ok(waiting)
    }

    /// Notes which manifest of this device's own holds some papers.
    pub fn note_own_request(&mut self, update: &mut Update, papers: Hash, sequence: u64) {
        if let Some(applicant) = self.roster.applicants.get_mut(&papers) {
            applicant.awaits_saving = sequence;
            update.tx.put(Table::Applicant.key(papers), &(papers, *applicant));
        }
    }

    /// Moves those that the chain has admitted into the roster.
    pub fn seat_admitted(&mut self, update: &mut Update) -> Result<()> {
        let waiting = Vec::from_iter(self.roster.applicants.keys().copied());
        waiting.into_iter().try_for_each(|hash| self.seat(update, hash))
    }

    /// The devices that wait for an admin, each with no more rights than its sponsor has now.
    pub fn admissions_due(&self) -> Vec<Admission> {
        let unwelcome = self.unwelcome();
        let is_welcome = |id| !unwelcome.contains_key(id) && !self.local.intents.contains_key(id);
        let welcome = self.saved_applicants().filter(|(_, it)| is_welcome(&it.device));
        let due = welcome.filter_map(|(hash, it)| Some((it.device, self.admission(*hash, it)?)));
        BTreeMap::from_iter(due).into_values().collect()
    }

    fn saved_applicants(&self) -> impl Iterator<Item = (&Hash, &Applicant)> {
        self.roster.applicants.iter().filter(|(_, it)| it.awaits_saving <= self.chains.saved)
    }

    fn admission(&self, papers: Hash, applicant: &Applicant) -> Option<Admission> {
        let Applicant { device, member, role, .. } = *applicant;
        let sponsor = applicant.sponsor.filter(|it| !self.standing.revoked.contains(it))?;
        let by = self.authority.roster().devices().get(&sponsor)?;
        let (role, sponsors) = (role.min(by.role), [sponsor].into());
        let admission = Admission { device, member, role, sponsors, papers };
        (by.role == Role::Admin || by.member == member).then_some(admission)
    }

    /// Each device that waits for the chain, with the sponsor whose word has been read.
    pub fn applications(&self) -> impl Iterator<Item = (DeviceId, DeviceId)> {
        self.roster.applicants.values().filter_map(|it| Some((it.device, it.sponsor?)))
    }

    /// The papers that the chain, or an admission that is due, names by this hash.
    pub fn papers(db: &dyn Db, device: DeviceId, hash: Hash) -> Result<Option<Enrolment>> {
        let seated = tables::get::<super::Papers>(db, &Table::Enrolment.key(device))?;
        match seated.map(|papers| papers.enrolment).filter(|it| it.hash() == hash) {
            None => tables::get(db, &Table::Application.key(hash)),
            seated => Ok(seated),
        }
    }

    /// Every ticket of a device that is enrolled or waits to be.
    pub fn papers_with_tickets(
        &self,
        db: &dyn Db,
        device: DeviceId,
    ) -> Result<Option<super::Papers>> {
        match (tables::get(db, &Table::Enrolment.key(device))?, self.roster.applicant(device)) {
            (None, Some((hash, _))) => Ok(tables::get(db, &Table::Application.key(hash))?
                .map(|enrolment| super::Papers { enrolment, later_tickets: Vec::new() })),
            (seated, _) => Ok(seated),
        }
    }

    /// The devices that `sponsor` answers for. Until a device's own sponsor is known, that is everyone
    /// whom the chain names: a reset admits a rival's devices under its own signer.
    pub fn children(&self, sponsor: DeviceId) -> impl Iterator<Item = (DeviceId, &super::Device)> {
        let devices = self.roster.devices.iter().map(|(id, device)| (*id, device));
        devices.filter(move |(id, device)| {
            let admitted = self.authority.roster().devices().get(id);
            let named =
                admitted.filter(|it| it.signer != sponsor && it.sponsors.contains(&sponsor));
            device.sponsor == Some(sponsor)
                || named.is_some_and(|it| device.sponsor.is_none_or(|by| by == it.signer))
        })
    }

    fn seat(&mut self, update: &mut Update, hash: Hash) -> Result<()> {
        let applicant @ Applicant { device, sponsor, seen_at, .. } = self.roster.applicants[&hash];
        let Some(admitted) = self.authority.roster().devices().get(&device) else { return Ok(()) };
        let papers: Option<Enrolment> = update.tx.get(&Table::Application.key(hash))?;
        if let Some(papers) = papers.filter(|_| admitted.papers == hash) {
            // An admin can name any sponsor. Until that one's own word is read, the admin answers.
            let vouched = sponsor.filter(|it| admitted.sponsors.contains(it));
            let kit = self.authority.own.chain.chain().founding().kit;
            let signer = Some(admitted.signer).filter(|signer| *signer != kit);
            let terms = (admitted.member, admitted.first_role);
            // An admin's letter has outrun that word.
            if signer.is_some() && self.roster.owner(device).is_none() {
                self.extend_revocation(update, &applicant);
            }
            self.roster.enrol(&mut update.tx, &papers, terms, signer, seen_at)?;
            self.roster.note_sponsor(&mut update.tx, device, vouched);
        }
        self.roster.applicants.remove(&hash);
        update.tx.remove(Table::Applicant.key(hash));
        update.tx.remove(Table::Application.key(hash));
        update.standing_changed = true;
        Ok(())
    }
}
