//! What a device knows of authority until it finds a chain, and the first record that follows from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash, Signed, StoreId,
    chain::{Admission, Change, Past, Rotation},
    enrolment::Role,
    epoch::{Epoch, EpochId, Revocations},
    former::{self, Endorsement},
};
use serde::{Deserialize, Serialize};

use crate::{
    Db, Error, Result,
    grants::Lead,
    state::{
        State, Update,
        authority::{Authority, Branch},
        epochs::Epochs,
        roster::{Papers, Roster, accumulate},
    },
    tables::{self, Table, Tx},
};

/// What the epochs of format 1 said beyond their terms.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Former {
    /// The epochs that no other follows.
    tips: BTreeMap<EpochId, Tip>,
    endorsements: Vec<Signed<Endorsement>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Tip {
    issuer: DeviceId,
    rotations: BTreeMap<DeviceId, u32>,
    recipients: BTreeSet<DeviceId>,
    revocations: Revocations,
}

impl Former {
    /// Takes in an epoch that `epochs` has just adopted.
    pub(super) fn add(&mut self, tx: &mut Tx, epochs: &Epochs, epoch: former::Epoch) {
        let (id, issuer) = (epoch.terms().id(), epoch.terms().issuer);
        let former::Epoch { rotations, recipients, revocations, endorsements, .. } = epoch;
        self.tips.insert(id, Tip { issuer, rotations, recipients, revocations });
        let followed = BTreeSet::from_iter(self.tips.keys().flat_map(|tip| epochs.ancestors(*tip)));
        self.tips.retain(|tip, _| !followed.contains(tip));
        for endorsement in endorsements {
            if !self.endorsements.contains(&endorsement) {
                self.endorsements.push(endorsement);
            }
        }
        tx.put(Table::Former.key(()), self);
    }

    /// The epochs that the chain's first will follow.
    pub fn tips(&self) -> impl Iterator<Item = EpochId> {
        self.tips.keys().copied()
    }

    /// Whether a device is in every tip's list of grants.
    pub(super) fn has_granted(&self, device: DeviceId) -> bool {
        self.tips.values().all(|tip| tip.recipients.contains(&device))
    }

    /// Every device that was given a grant.
    pub fn recipients(&self) -> impl Iterator<Item = DeviceId> {
        self.tips.values().flat_map(|tip| tip.recipients.iter().copied())
    }

    /// How many rotations an admin has committed.
    pub(super) fn count(&self, admin: DeviceId) -> u32 {
        self.tips.values().filter_map(|tip| tip.rotations.get(&admin)).max().map_or(0, |it| *it)
    }

    /// The tips whose word counts: not one whose issuer another revokes, unless each revokes the other.
    fn trusted(&self) -> impl Iterator<Item = (&EpochId, &Tip)> {
        let revokes = |by: &Tip, tip: &Tip| by.revocations.contains_key(&tip.issuer);
        let is_beaten =
            move |tip: &Tip| self.tips.values().any(|by| revokes(by, tip) && !revokes(tip, by));
        self.tips.iter().filter(move |(_, tip)| !is_beaten(tip))
    }

    fn revocations(&self) -> Revocations {
        let mut all = Revocations::new();
        self.trusted().for_each(|(_, tip)| accumulate(&mut all, &tip.revocations));
        all
    }

    /// The space as the chain's first record would list it, with no hashes of papers yet.
    fn summary(
        &self,
        (epochs, roster): (&Epochs, &Roster),
        kit: DeviceId,
        mut revoke: Revocations,
    ) -> (Past, Rotation) {
        let is_known = |id: &DeviceId| *id != kit && roster.devices.contains_key(id);
        revoke.retain(|id, _| is_known(id));
        let lineage = self.tips().flat_map(|tip| epochs.ancestors(tip).into_iter().chain([tip]));
        let lineage = Vec::from_iter(BTreeSet::from_iter(lineage));
        let held = roster.lineage().put_out_by_records(&revoke).into_iter().map(|device| {
            let last = lineage.iter().rposition(|id| !epochs.strata[id].excluded.contains(&device));
            (device, last.map_or(0, |at| at + 1))
        });
        let mut roles = BTreeMap::new();
        let changes = self.trusted().flat_map(|(id, _)| &epochs.strata[id].roles);
        for (id, role) in changes.filter(|(id, _)| is_known(id)) {
            roles.entry(*id).and_modify(|it: &mut Role| *it = (*it).min(*role)).or_insert(*role);
        }
        let admit =
            roster.devices.iter().filter(|(id, _)| is_known(id)).map(|(id, it)| Admission {
                device: *id,
                member: it.member,
                role: it.first_role,
                sponsors: [it.sponsor.unwrap_or(kit)].into(),
                papers: Hash::default(),
            });
        let past = Past { held: held.collect(), epochs: lineage, roots: self.endorsements.clone() };
        (past, Rotation { revoke, roles, admit: admit.collect(), ..Rotation::default() })
    }
}

impl Authority {
    /// Gives a chain that has not begun the roster that format 1 implies.
    pub fn presume(&mut self, epochs: &Epochs, roster: &Roster) {
        let Some(former) = &self.former else { return };
        let kit = self.own.chain.chain().founding().kit;
        let (past, rotation) = former.summary((epochs, roster), kit, former.revocations());
        let chain = self.own.chain.presuming(&past, &rotation);
        let epoch = epochs.records.get(&chain.roster().epoch()).map(|top| {
            let admins = chain.roster().signers().filter_map(|id| roster.devices.get(&id));
            let admins = admins.map(|device| device.identity).collect();
            Arc::new(Epoch { admins, ..(**top).clone() })
        });
        self.own = Branch { chain: chain.into(), epoch };
    }
}

impl State {
    /// Whether this device has yet to find the chain that an upgrade begins.
    pub fn awaits_upgrade(&self) -> bool {
        self.authority.former.is_some()
    }

    /// What the chain's first record says, if that is an upgrade.
    pub fn upgrade_record(&self) -> Option<(&Past, &Rotation)> {
        match &self.authority.own.chain.chain().records().next()?.change {
            Change::Upgrade(past, rotation) => Some((past, rotation)),
            _ => None,
        }
    }

    /// Whether older programs may have written in an epoch.
    pub fn is_former_epoch(&self, epoch: EpochId) -> bool {
        self.upgrade_record().is_some_and(|(past, _)| past.epochs.contains(&epoch))
    }

    /// Fails until it has found the chain.
    pub fn check_upgraded(&self) -> Result<()> {
        (!self.awaits_upgrade()).then_some(()).ok_or(Error::Waiting(
            "this space was made by an older version; an admin's device must come online with this one to upgrade it",
        ))
    }

    /// Takes in the epochs that older programs have committed, lowest first.
    pub(super) fn adopt_former(
        &mut self,
        update: &mut Update,
        found: Vec<former::Epoch>,
    ) -> Result<()> {
        for epoch in found {
            let terms = epoch.terms();
            let Some(former) = &mut self.authority.former else { break };
            if self.standing.top.stratum.excluded.contains(&terms.issuer)
                || !self.epochs.adopt(&mut update.tx, terms.clone())
            {
                continue;
            }
            former.add(&mut update.tx, &self.epochs, epoch);
            terms
                .roots
                .iter()
                .try_for_each(|it| self.note_papers(update, it, None, update.wall))?;
            self.reconsider(update);
        }
        Ok(())
    }

    /// Where the next grant of format 1 would be, from each admin of each tip.
    pub(super) fn former_format_leads(&self) -> BTreeSet<Lead> {
        let tips = self.authority.former.iter().flat_map(|former| &former.tips);
        let leads = tips.filter_map(|(id, tip)| Some((self.epochs.records.get(id)?, tip)));
        let leads = leads.flat_map(|(epoch, tip)| {
            let issuers = epoch.admins.iter().chain([&epoch.settings.kit.0]);
            issuers.map(|issuer| Lead::after(*issuer, &tip.rotations, &epoch.stratum.homes))
        });
        leads.collect()
    }

    /// The home stores on which devices may be looking for grants.
    pub(super) fn open_homes(&self) -> BTreeSet<Vec<StoreId>> {
        self.standing.open.iter().map(|id| self.epochs.strata[id].homes.clone()).collect()
    }

    /// What the chain's first record says of format 1, with this admin's `wish` on top.
    pub fn upgrade(
        &self,
        db: &dyn Db,
        former: &Former,
        wish: Rotation,
    ) -> Result<(Past, Rotation)> {
        let (kit, mut revoke) = (self.standing.top.settings.kit.0.id(), former.revocations());
        accumulate(&mut revoke, &self.standing.revocations);
        let (past, mut rotation) = former.summary((&self.epochs, &self.roster), kit, revoke);
        for admission in &mut rotation.admit {
            let papers: Option<Papers> = tables::get(db, &Table::Enrolment.key(admission.device))?;
            admission.papers = papers.map(|it| it.enrolment.hash()).unwrap_or_default();
        }
        rotation.admit.extend(wish.admit);
        rotation.roles.extend(wish.roles);
        Ok((past, Rotation { epoch: wish.epoch, ..rotation }))
    }
}
