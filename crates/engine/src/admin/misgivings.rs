//! Signs that the stores have forgotten a revocation or a recovery. Each pauses this admin's saves, and
//! is [told to the others](super::qualms).
//!
//! A forgotten revocation cannot be obeyed: the thief of an admin that has since been revoked could sign the
//! same. So the user says whether that device stays. A forgotten recovery is a fork that only the kit can read.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, Name, StoreId, chain::Change, limits::RECORD_BYTES_MAX, pickup::write_quorum,
};
use serde::{Deserialize, Serialize};

use super::qualms::Qualms;
use crate::{
    Obstacle, Result, Space, Traffic,
    state::{State, Update},
    tables::{self, Table},
};

/// The row of [`Table::Misgivings`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Misgivings {
    /// The devices that are said to have been revoked, each with one that says so.
    questioned: BTreeMap<DeviceId, DeviceId>,
    /// Those that the user wants in all the same.
    staying: BTreeSet<DeviceId>,
    /// Kept from the recovery that let this device in, until every home has been asked.
    recovery: Option<KitsGrant>,
}

/// The kit's own grant of the epoch that let a device in. A recovery that it had not heard of has used
/// the same name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct KitsGrant {
    name: Name,
    homes: Vec<StoreId>,
    /// What this recovery put there.
    hashes: BTreeSet<Hash>,
    /// The depth of the epoch that it ended in.
    depth: u32,
    /// Whether a home has been found to hold something else.
    is_rivalled: bool,
}

impl State {
    fn edit_misgivings(&mut self, update: &mut Update, edit: impl FnOnce(&mut Misgivings)) {
        let (before, misgivings) =
            (self.authority.misgivings.clone(), &mut self.authority.misgivings);
        edit(misgivings);
        if *misgivings != before {
            update.tx.put(Table::Misgivings.key(()), misgivings);
            update.standing_changed = true;
        }
    }

    /// Notes that `witness` knows these devices as revoked.
    pub fn question(&mut self, update: &mut Update, mut devices: Vec<DeviceId>, witness: DeviceId) {
        devices.retain(|id| *id != self.me && self.active().any(|active| active == *id));
        self.edit_misgivings(update, |it| {
            let open = devices.into_iter().filter(|id| !it.staying.contains(id));
            it.questioned.extend(open.map(|id| (id, witness)));
        });
    }

    fn open_questions(&self) -> impl Iterator<Item = (DeviceId, DeviceId)> {
        let (own, mut all) = (&self.authority.misgivings, self.others_questions());
        all.retain(|id, _| !own.staying.contains(id) || !self.is_acting_admin());
        all.extend(&own.questioned);
        all.into_iter().filter(|(id, _)| !self.standing.revoked.contains(id))
    }

    /// A recovery asks about every admin, and that need pause nobody else.
    pub(super) fn qualms(&self) -> Qualms {
        let Misgivings { mut questioned, staying, recovery } = self.authority.misgivings.clone();
        questioned.retain(|id, witness| *witness != self.me && !self.standing.revoked.contains(id));
        let unsure = recovery.filter(|it| !it.is_rivalled || self.has_rival_recovery());
        Qualms { questioned, staying, recovered_at: unsure.map(|it| it.depth) }
    }

    /// Whether an earlier recovery has turned up, and the kit has signed no reset since.
    pub fn has_rival_recovery(&self) -> bool {
        let (chain, grant) =
            (self.authority.own.chain.chain(), &self.authority.misgivings.recovery);
        grant.as_ref().filter(|it| it.is_rivalled).is_some_and(|&KitsGrant { depth, .. }| {
            let mut kits = chain.records().filter(|it| it.signer == chain.founding().kit);
            !kits.any(|it| matches!(&it.change, Change::Reset(_, new) if new.epoch.depth > depth))
        })
    }

    fn has_recovery_after(&self, depth: u32) -> bool {
        let chain = self.authority.own.chain.chain();
        let mut kits = chain.records().filter(|it| it.signer == chain.founding().kit);
        kits.any(|it| it.change.rotation().is_some_and(|new| new.epoch.depth > depth))
    }

    /// Fails while a device that should be out might read what this one saves, or others might miss it.
    pub fn check_misgivings(&self) -> Result<()> {
        if self.has_rival_recovery() {
            return Err(Obstacle::EarlierRecovery.error());
        }
        match self.open_questions().map(|(_, witness)| witness != self.me).max() {
            None => Ok(()),
            Some(false) => Err(Obstacle::UnconfirmedAdmins.error()),
            Some(true) => Err(Obstacle::ForgottenRevocation.error()),
        }
    }
}

impl Space {
    /// The devices that are in although another knows them as revoked, each with such a witness. Saves
    /// wait until each is revoked, or [kept](Self::keep_device). This device is the witness of those that
    /// its own recovery has [questioned](crate::Recovery::questions_admins).
    pub fn questioned_devices(&self) -> Vec<(DeviceId, DeviceId)> {
        self.with(|state| state.open_questions().collect())
    }

    /// Takes the user's word that a questioned device belongs in the space, whoever knows it as revoked.
    pub fn keep_device(&self, device: DeviceId) -> Result<()> {
        let is_open = self.with(|state| state.open_questions().any(|(id, _)| id == device));
        self.edit_misgivings(|it| {
            it.questioned.remove(&device);
            it.staying.extend(is_open.then_some(device));
        })
    }

    /// Drops what this device's own recovery has asked about the admins that `stay`. That is no word on a
    /// revocation that another knows of.
    pub fn waive_own_questions(&self, stay: impl Fn(DeviceId) -> bool) -> Result<()> {
        self.edit_misgivings(|it| it.questioned.retain(|id, by| *by != self.me || !stay(*id)))
    }

    /// Has the kit leave the device that it lets in what it put as its own grant of this number.
    pub(crate) fn remember_kits_grant(&self, number: u32, homes: Vec<StoreId>) -> Result<()> {
        let name = self.keys.pair(&self.keys.identity()).grant(self.me, self.me, number);
        let hashes = tables::get(&*self.db, &Table::GrantPut.key(name))?;
        let depth = self.top().id().depth;
        let grant =
            hashes.map(|hashes| KitsGrant { name, homes, hashes, depth, is_rivalled: false });
        self.edit_misgivings(|it| it.recovery = grant)
    }

    /// Asks the homes that the kit did not hear whether they know of an earlier recovery, and fails if so.
    #[boxed]
    pub(crate) async fn look_for_earlier_recovery(&self) -> Result<()> {
        let grant = self.with(|state| state.authority.misgivings.recovery.clone());
        if let Some(mut grant) = grant.filter(|it| !it.is_rivalled) {
            let mut others = BTreeMap::<Hash, usize>::new();
            for home in self.reach.existing(&grant.homes) {
                let held =
                    self.reach.get(home, grant.name, RECORD_BYTES_MAX, Traffic::Control).await?;
                let other = held.map(|it| Hash::of(&it)).filter(|it| !grant.hashes.contains(it));
                other.into_iter().for_each(|it| *others.entry(it).or_default() += 1);
            }
            // A later recovery makes a lost grant anew, on a quorum. An earlier one's is left only on
            // the home that this one missed.
            let is_on_a_quorum = |copies: &usize| *copies >= write_quorum(grant.homes.len());
            if others.values().any(is_on_a_quorum) {
                self.leases.recheck_epoch().await?;
                let is_followed = self.with(|state| state.has_recovery_after(grant.depth));
                others.retain(|_, copies| !(is_followed && is_on_a_quorum(copies)));
            }
            grant.is_rivalled = !others.is_empty();
            self.edit_misgivings(|it| it.recovery = grant.is_rivalled.then_some(grant))?;
        }
        // The kit's reset ends it for good, even if a later reset goes on from another side.
        if !self.with(State::has_rival_recovery) {
            self.edit_misgivings(|it| _ = it.recovery.take_if(|it| it.is_rivalled))?;
        }
        match self.with(State::has_rival_recovery) {
            true => Err(Obstacle::EarlierRecovery.error()),
            false => Ok(()),
        }
    }

    fn edit_misgivings(&self, edit: impl FnOnce(&mut Misgivings)) -> Result<()> {
        self.update(|state, update| {
            state.edit_misgivings(update, edit);
            Ok(())
        })
    }
}
