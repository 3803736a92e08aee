//! What this device has on another's word only. That word counts for nothing once its giver is revoked.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, StoreId,
    enrolment::{Enrolment, Role},
    epoch::{EpochId, StoreSpec, StoreState},
    manifest::{JOB_PIECES, Job},
};
use cranny_revocation::ledger::Uncut;
use serde::{Deserialize, Serialize};

use super::{State, Update, store_terms::Eased};
use crate::{
    Db, Obstacle, Result,
    tables::{self, Table},
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// How this admin knows that an epoch is empty. One that is not listed was reported as a whole.
    pub evidence: BTreeMap<EpochId, Evidence>,
    /// The stores that this device's own user has declared destroyed.
    pub written_off: BTreeSet<StoreId>,
    /// The revoked devices with a ticket that does not open, and so a pickup that may remain.
    pub uncut: Uncut,
    /// For each former writer, the latest epoch in which its chain went on as a reader's.
    pub reads_since: BTreeMap<DeviceId, EpochId>,
    /// Whether this disk is a backup, and has yet to read its own log on every home store.
    pub is_restored: bool,
    /// Whether edits were queued when manifests that this disk had forgotten overtook them.
    pub has_stranded_edits: bool,
    /// What other admins have made less strict of the stores' terms.
    pub eased: Vec<Eased>,
    /// The epochs whose logs this admin has itself read to their end.
    pub drained: BTreeSet<EpochId>,
    /// The revoked admins after whose going this device has looked for what the archive leaves out.
    pub compared_after: BTreeSet<DeviceId>,
    /// Whether this device found some, and has yet to write the archive anew as an admin.
    pub found_omissions: bool,
    /// The devices whose papers came in no sponsor's manifest, and whether any log has had them.
    pub loose_papers: BTreeMap<DeviceId, bool>,
    /// The stores that another admin has declared destroyed and that still answer.
    #[serde(skip)]
    pub answering: BTreeMap<StoreId, StoreSpec>,
    /// The epoch to write in, if the stores have nothing left of it.
    #[serde(skip)]
    pub abandoned: Option<EpochId>,
    /// The same, if they lack the grant that led to it.
    #[serde(skip)]
    pub forgotten: Option<EpochId>,
    /// The one that this run has told the admins of, and whether it had a rival then.
    #[serde(skip)]
    pub told_of: Option<(EpochId, bool)>,
    /// The epoch that this run has reported as its side of a fork.
    #[serde(skip)]
    pub side_reported: Option<EpochId>,
    /// When this admin is next to listen for such epochs.
    #[serde(skip)]
    pub hearing_due: Duration,
    /// When this device is next to ask the stores that were once the only home.
    #[serde(skip)]
    pub sole_homes_due: Duration,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Evidence {
    /// An admin finished the move, of which these devices reported these pieces.
    Reports(BTreeMap<DeviceId, BTreeSet<u16>>),
    /// It has asked the stores for every name.
    Seen,
}

pub(crate) fn all_pieces() -> BTreeSet<u16> {
    (0..JOB_PIECES).collect()
}

impl Doubts {
    /// Notes that this admin has asked the stores for every name in these pieces of an epoch.
    pub fn note_seen(&mut self, epoch: EpochId, pieces: &BTreeSet<u16>) {
        if *pieces == all_pieces() {
            self.evidence.insert(epoch, Evidence::Seen);
        } else if let Some(Evidence::Reports(by)) = self.evidence.get_mut(&epoch) {
            by.values_mut().for_each(|vouched| vouched.retain(|piece| !pieces.contains(piece)));
        }
    }

    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Table::Doubts.key(()))?.unwrap_or_default())
    }

    pub fn edit<T>(&mut self, update: &mut Update, edit: impl FnOnce(&mut Self) -> T) -> T {
        let result = edit(self);
        update.tx.put(Table::Doubts.key(()), self);
        update.standing_changed = true;
        result
    }
}

impl State {
    /// Whether a device has ever had at least this role.
    pub fn ever_was(&self, device: DeviceId, role: Role) -> bool {
        let first = self.roster.devices.get(&device).map(|device| &device.first_role);
        let later = self.epochs.strata.values().filter_map(|stratum| stratum.roles.get(&device));
        first.into_iter().chain(later).any(|it| *it >= role)
    }

    /// Takes in papers that come without their sponsor's word: from a log, or else from a letter.
    pub fn note_loose_papers(
        &mut self,
        update: &mut Update,
        papers: &Enrolment,
        is_stated: bool,
    ) -> Result<()> {
        let (device, hash) = (papers.identity.id(), papers.hash());
        let is_new = !self.roster.devices.contains_key(&device)
            && update.tx.get::<Enrolment>(&Table::Application.key(hash))?.is_none();
        // Every commit repeats those that the kit let in.
        let is_root = papers.consent.unverified().is_ok_and(|it| it.0.is_none());
        if is_new && !is_root || is_stated && self.doubts.loose_papers.contains_key(&device) {
            self.doubts.edit(update, |doubts| doubts.loose_papers.insert(device, is_stated));
        }
        self.note_papers(update, papers, None, update.wall)
    }

    /// The devices that a job shuts out, and no earlier one did.
    pub fn leavers(&self, job: &Job) -> BTreeSet<DeviceId> {
        let excluded = |epoch| self.epochs.strata.get(epoch).map(|stratum| &stratum.excluded);
        let held_one =
            |id: &&DeviceId| job.from.iter().filter_map(excluded).any(|it| !it.contains(id));
        excluded(&job.below).into_iter().flatten().filter(held_one).copied().collect()
    }

    /// Whether a job shuts out a device that could sign epochs and archives, and so say anything.
    pub fn follows_an_admin(&self, job: &Job) -> bool {
        self.leavers(job).into_iter().any(|device| self.ever_was(device, Role::Admin))
    }

    /// Has an admin remember on whose word some epochs are empty. Two such lists add up.
    pub(super) fn note_vouchers(
        &mut self,
        update: &mut Update,
        epochs: &[EpochId],
        vouchers: &BTreeMap<DeviceId, BTreeSet<u16>>,
    ) {
        if self.role(self.me) < Role::Admin {
            return;
        }
        for epoch in epochs.iter().filter(|epoch| self.epochs.strata.contains_key(epoch)) {
            self.doubts.edit(update, |doubts| {
                let evidence =
                    doubts.evidence.entry(*epoch).or_insert(Evidence::Reports(BTreeMap::new()));
                if let Evidence::Reports(by) = evidence {
                    vouchers
                        .iter()
                        .for_each(|(device, pieces)| by.entry(*device).or_default().extend(pieces));
                }
            });
        }
    }

    /// The epochs that may count as empty only because one of a job's leavers said so, with the pieces
    /// that are in doubt. An admin could have said anything.
    pub fn empty_by_hearsay(&self, job: &Job) -> Vec<(EpochId, BTreeSet<u16>)> {
        let (leavers, any_admin) = (self.leavers(job), self.follows_an_admin(job));
        let any_writer = leavers.iter().any(|device| self.ever_was(*device, Role::Writer));
        let doubted = |epoch: &EpochId| match self.doubts.evidence.get(epoch) {
            Some(Evidence::Seen) => BTreeSet::new(),
            Some(Evidence::Reports(by)) if !any_admin => {
                leavers.iter().filter_map(|device| by.get(device)).flatten().copied().collect()
            }
            _ if any_writer => all_pieces(),
            _ => BTreeSet::new(),
        };
        let all = self.standing.emptied.iter().map(|epoch| (*epoch, doubted(epoch)));
        all.filter(|(_, pieces)| !pieces.is_empty()).collect()
    }

    /// The stores that are destroyed by another admin's word.
    pub fn destroyed_by_hearsay(&self) -> impl Iterator<Item = &StoreSpec> {
        self.standing.stores.values().filter(|store| {
            store.state == StoreState::Destroyed && !self.doubts.written_off.contains(&store.id)
        })
    }

    /// Fails if this admin lacks the key to one of these devices' tickets, which the admin that
    /// appointed it can withhold. A closing or a finished move would say that they are cut off.
    pub fn check_can_cut(&self, devices: impl IntoIterator<Item = DeviceId>) -> Result<()> {
        let mut known = devices.into_iter().filter(|id| self.roster.devices.contains_key(id));
        known.all(|device| self.can_cut(device)).then_some(()).ok_or(Obstacle::NoWardenKey.error())
    }
}
