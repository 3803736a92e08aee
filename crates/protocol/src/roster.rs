//! Who is in, and what has ended: a pure function of the records.
//!
//! 1. Only an admin or the kit signs, and a role counts as of its record.
//! 2. Nothing undoes a revocation.
//! 3. Nothing rests on the word of a revoked device alone.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, MemberId, StoreId,
    enrolment::Role,
    epoch::{EpochId, StoreState},
};

use crate::record::{Admission, Change, Founding, Reset, Rotation};

/// The state of a space after some records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    kit: DeviceId,
    devices: BTreeMap<DeviceId, Device>,
    /// Oldest first. Each hands out the keys of those before it.
    epochs: Vec<Epoch>,
    stores: BTreeMap<StoreId, Store>,
}

/// A device that was ever admitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Device {
    /// Its owner.
    pub member: MemberId,
    /// Its latest role.
    pub role: Role,
    /// Who vouched for it or admitted it.
    pub sponsors: BTreeSet<DeviceId>,
    /// As in [`Admission::papers`].
    pub papers: Hash,
    /// The tickets of its later pickups.
    pub tickets: BTreeSet<Hash>,
    /// Set once it is revoked.
    pub revoked: Option<Revoked>,
}

/// The terms on which a device went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revoked {
    /// Those that it vouched for and that stay.
    pub spared: BTreeSet<DeviceId>,
    /// How many epochs, from the oldest, it may hold keys to.
    epochs_held: usize,
}

/// Why a record cannot follow a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It names another record as the one before it.
    #[error("it does not follow the last record")]
    OutOfPlace,
    /// Its signer is neither an admin nor the kit.
    #[error("its signer is not an admin")]
    NotAnAdmin,
    /// It names a device that is not in.
    #[error("the device {0} is not in the space")]
    NotIn(DeviceId),
    /// It admits a device a second time.
    #[error("the device {0} was admitted before")]
    AdmittedBefore(DeviceId),
    /// It admits a device as an admin.
    #[error("only a change of keys makes an admin")]
    AdmitsAnAdmin,
    /// It revokes its signer, or a device that takes its signer along.
    #[error("it revokes its own signer")]
    RevokesItsSigner,
    /// It would leave only the kit able to sign.
    #[error("it leaves no admin")]
    LeavesNoAdmin,
    /// It would leave nowhere to write.
    #[error("it leaves no store")]
    LeavesNoStore,
    /// It begins an epoch that has been before.
    #[error("it uses a key again")]
    ReusesAnEpoch,
    /// It closes the newest epoch or an unknown one, or empties one that is not closed.
    #[error("it ends an epoch out of turn")]
    EndsAnEpochEarly,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Epoch {
    id: EpochId,
    closed_by: BTreeSet<DeviceId>,
    emptied_by: BTreeSet<DeviceId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Store {
    is_retired: bool,
    destroyed_by: BTreeSet<DeviceId>,
}

impl Roster {
    /// The roster before any record.
    pub fn found(founding: &Founding) -> Result<Self, Refusal> {
        let (devices, epochs, stores) = Default::default();
        let mut roster = Self { kit: founding.kit, devices, epochs, stores };
        roster.admit(founding.kit, &founding.devices)?;
        roster.rotate(founding.kit, &founding.rotation)?;
        Ok(roster)
    }

    /// The roster after one more change.
    pub fn apply(mut self, signer: DeviceId, change: &Change) -> Result<Self, Refusal> {
        require(self.may_sign(signer), Refusal::NotAnAdmin)?;
        match change {
            Change::Admit(admissions) => {
                let mut sponsors = admissions.iter().flat_map(|admission| &admission.sponsors);
                sponsors.try_for_each(|id| require(self.is_in(*id), Refusal::NotIn(*id)))?;
                self.admit(signer, admissions)?;
            }
            Change::Ticket(tickets) => {
                tickets
                    .iter()
                    .try_for_each(|(device, ticket)| self.add_ticket(*device, *ticket))?;
            }
            Change::Rotate(rotation) => self.rotate(signer, rotation)?,
            Change::Close { epochs, .. } => {
                for id in epochs {
                    self.past_epoch(*id)?.closed_by.insert(signer);
                }
            }
            Change::Emptied(epochs) => {
                require(epochs.is_disjoint(&self.open_epochs()), Refusal::EndsAnEpochEarly)?;
                for id in epochs {
                    // Its emptying is only as good as the closing that told it what to delete.
                    let epoch = self.past_epoch(*id)?;
                    require(epoch.closed_by.contains(&signer), Refusal::EndsAnEpochEarly)?;
                    epoch.emptied_by.insert(signer);
                }
            }
            Change::Reset(reset, rotation) => {
                self.take_over(signer, reset)?;
                self.rotate(signer, rotation)?;
            }
        }
        Ok(self)
    }

    /// Every device ever admitted.
    pub fn devices(&self) -> &BTreeMap<DeviceId, Device> {
        &self.devices
    }

    /// Whether a device was admitted and is not revoked. The kit always is in.
    pub fn is_in(&self, id: DeviceId) -> bool {
        id == self.kit || self.devices.get(&id).is_some_and(|device| device.revoked.is_none())
    }

    /// The devices that are revoked.
    pub fn revoked(&self) -> impl Iterator<Item = DeviceId> {
        self.devices.keys().copied().filter(|id| !self.is_in(*id))
    }

    /// Whether a device may sign the next record.
    pub fn may_sign(&self, id: DeviceId) -> bool {
        id == self.kit || self.is_in(id) && self.devices[&id].role == Role::Admin
    }

    /// All who may, the kit included.
    pub fn signers(&self) -> impl Iterator<Item = DeviceId> {
        self.devices.keys().copied().chain([self.kit]).filter(|id| self.may_sign(*id))
    }

    /// The epoch to write in.
    pub fn epoch(&self) -> EpochId {
        self.epochs.last().expect("a founding begins an epoch").id
    }

    /// Every epoch, oldest first.
    pub fn epochs(&self) -> impl Iterator<Item = EpochId> {
        self.epochs.iter().map(|epoch| epoch.id)
    }

    /// The epochs whose keys a device may have been given.
    pub fn epochs_held_by(&self, id: DeviceId) -> impl Iterator<Item = EpochId> {
        let held =
            |device: &Device| device.revoked.as_ref().map_or(usize::MAX, |it| it.epochs_held);
        self.epochs().take(self.devices.get(&id).map_or(0, held))
    }

    /// The newest epoch, and those that nobody who is still in has closed.
    pub fn open_epochs(&self) -> BTreeSet<EpochId> {
        self.epochs_lacking(|epoch| &epoch.closed_by)
    }

    /// The epochs that nobody who is still in has emptied.
    pub fn live_epochs(&self) -> BTreeSet<EpochId> {
        self.epochs_lacking(|epoch| &epoch.emptied_by)
    }

    /// Whether a device is revoked, and every epoch that it could open is empty.
    pub fn is_locked_out(&self, id: DeviceId) -> bool {
        let live = self.live_epochs();
        self.devices.contains_key(&id) && self.epochs_held_by(id).all(|it| !live.contains(&it))
    }

    /// Every store. One that only revoked devices called destroyed must be emptied after all.
    pub fn stores(&self) -> impl Iterator<Item = (StoreId, StoreState)> {
        self.stores.iter().map(|(id, store)| match store.is_retired {
            _ if self.is_vouched(&store.destroyed_by) => (*id, StoreState::Destroyed),
            true => (*id, StoreState::Retired),
            false => (*id, StoreState::Active),
        })
    }

    fn is_vouched(&self, signers: &BTreeSet<DeviceId>) -> bool {
        signers.iter().any(|signer| self.is_in(*signer))
    }

    fn epochs_lacking(&self, word: fn(&Epoch) -> &BTreeSet<DeviceId>) -> BTreeSet<EpochId> {
        self.epochs.iter().filter(|epoch| !self.is_vouched(word(epoch))).map(|it| it.id).collect()
    }

    fn admit(&mut self, signer: DeviceId, admissions: &[Admission]) -> Result<(), Refusal> {
        for Admission { device: id, member, role, sponsors, papers } in admissions.iter().cloned() {
            require(role < Role::Admin, Refusal::AdmitsAnAdmin)?;
            let (sponsors, tickets) = (&sponsors | &[signer].into(), BTreeSet::new());
            let device = Device { member, role, sponsors, papers, tickets, revoked: None };
            let is_new = id != self.kit && self.devices.insert(id, device).is_none();
            require(is_new, Refusal::AdmittedBefore(id))?;
        }
        Ok(())
    }

    /// A revoked device's ticket is taken too: it names a pickup that must be destroyed.
    fn add_ticket(&mut self, id: DeviceId, ticket: Hash) -> Result<(), Refusal> {
        self.device(id)?.tickets.insert(ticket);
        Ok(())
    }

    fn take_over(&mut self, signer: DeviceId, reset: &Reset) -> Result<(), Refusal> {
        self.admit(signer, &reset.devices)?;
        reset.tickets.iter().try_for_each(|(device, ticket)| self.add_ticket(*device, *ticket))?;
        reset.epochs.iter().try_for_each(|epoch| self.add_epoch(*epoch))
    }

    fn rotate(&mut self, signer: DeviceId, rotation: &Rotation) -> Result<(), Refusal> {
        for (id, role) in &rotation.roles {
            self.device(*id)?.role = *role;
        }
        for (id, spared) in &rotation.revoke {
            self.revoke(*id, spared)?;
        }
        while let Some(id) = self.first_unspared() {
            self.revoke(id, &BTreeSet::new())?;
        }
        for (id, state) in &rotation.stores {
            let store = self.stores.entry(*id).or_default();
            store.is_retired |= *state != StoreState::Active;
            store.destroyed_by.extend((*state == StoreState::Destroyed).then_some(signer));
        }
        require(self.is_in(signer), Refusal::RevokesItsSigner)?;
        require(self.signers().any(|id| id != self.kit), Refusal::LeavesNoAdmin)?;
        require(self.stores.values().any(|store| !store.is_retired), Refusal::LeavesNoStore)?;
        self.add_epoch(rotation.epoch)
    }

    /// Revoking a device again spares no more, and counts every epoch so far as known to it.
    fn revoke(&mut self, id: DeviceId, spared: &BTreeSet<DeviceId>) -> Result<(), Refusal> {
        let epochs_held = self.epochs.len();
        let revoked = &mut self.device(id)?.revoked;
        let spared = revoked.as_ref().map_or(spared.clone(), |before| &before.spared & spared);
        *revoked = Some(Revoked { spared, epochs_held });
        Ok(())
    }

    /// A device that is in although one of its sponsors went without sparing it.
    fn first_unspared(&self) -> Option<DeviceId> {
        let terms = |sponsor| self.devices.get(sponsor)?.revoked.as_ref();
        let mut staying = self.devices.iter().filter(|(_, device)| device.revoked.is_none());
        let unspared = staying.find(|(id, device)| {
            device.sponsors.iter().filter_map(terms).any(|terms| !terms.spared.contains(id))
        });
        unspared.map(|(id, _)| *id)
    }

    fn add_epoch(&mut self, id: EpochId) -> Result<(), Refusal> {
        require(self.epochs().all(|known| known != id), Refusal::ReusesAnEpoch)?;
        self.epochs.push(Epoch { id, ..Epoch::default() });
        Ok(())
    }

    fn device(&mut self, id: DeviceId) -> Result<&mut Device, Refusal> {
        self.devices.get_mut(&id).ok_or(Refusal::NotIn(id))
    }

    fn past_epoch(&mut self, id: EpochId) -> Result<&mut Epoch, Refusal> {
        let mut past = self.epochs.iter_mut().rev().skip(1);
        past.find(|epoch| epoch.id == id).ok_or(Refusal::EndsAnEpochEarly)
    }
}

pub(crate) fn require(holds: bool, refusal: Refusal) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(refusal)
}
