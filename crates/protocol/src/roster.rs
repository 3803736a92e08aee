//! Who is in, and what has ended: a pure function of the records.
//!
//! 1. Only an admin or the kit signs, and a role counts as of its record.
//! 2. Nothing undoes a revocation.
//! 3. Nothing rests on the word of a revoked device alone.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, MemberId,
    chain::{Admission, Change, Founding, Past, Rotation},
    enrolment::Role,
    epoch::EpochId,
};

/// The state of a space after some records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    kit: DeviceId,
    devices: BTreeMap<DeviceId, Device>,
    /// Those of them that may sign, and those that are revoked. Both are few, and often asked for.
    admins: BTreeSet<DeviceId>,
    gone: BTreeSet<DeviceId>,
    /// Oldest first. Each hands out the keys of those before it.
    epochs: Vec<Epoch>,
    rotations: BTreeMap<DeviceId, u32>,
}

/// A device that was ever admitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Device {
    /// Its owner.
    pub member: MemberId,
    /// Its latest role.
    pub role: Role,
    /// The role that it was admitted with.
    pub first_role: Role,
    /// Who admitted it.
    pub signer: DeviceId,
    /// That admin, and whoever vouched for it.
    pub sponsors: BTreeSet<DeviceId>,
    /// As in [`Admission::papers`].
    pub papers: Hash,
    /// Set once it is revoked.
    pub revoked: Option<Revoked>,
}

/// The terms on which a device went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revoked {
    /// Those that it vouched for and that stay.
    pub spared: BTreeSet<DeviceId>,
    /// Whether a record names it. Otherwise it went with a sponsor.
    pub is_named: bool,
    /// How many epochs, from the oldest, it may hold keys to.
    epochs_held: usize,
}

/// Why a record cannot follow a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It names another record as the one before it.
    #[error("it does not follow the last record")]
    OutOfPlace,
    /// Its signature is not its signer's.
    #[error("its signature is false")]
    Forged,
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
    /// It begins an epoch that has been before.
    #[error("it uses a key again")]
    ReusesAnEpoch,
    /// It says that an admin has signed more rotations than there are epochs.
    #[error("it counts rotations that cannot have been")]
    OverstatesRotations,
    /// It closes the newest epoch or an unknown one.
    #[error("it ends an epoch out of turn")]
    EndsAnEpochEarly,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Epoch {
    id: EpochId,
    closed_by: BTreeSet<DeviceId>,
}

impl Roster {
    /// The roster before any record.
    pub fn found(founding: &Founding) -> Result<Self, Refusal> {
        let (devices, admins, gone, epochs, rotations) = Default::default();
        let mut roster = Self { kit: founding.kit, devices, admins, gone, epochs, rotations };

        if founding.rotation == Rotation::default() {
            return Ok(roster);
        }
        roster.rotate(founding.kit, &founding.rotation)?;
        // The founder hands the first epoch to the kit.
        roster.rotations =
            founding.rotation.admit.iter().take(1).map(|it| (it.device, 1)).collect();
        Ok(roster)
    }

    /// The roster after one more change.
    pub fn apply(mut self, signer: DeviceId, change: &Change) -> Result<Self, Refusal> {
        // Whether an upgrade's signer was an admin in format 1 is known from the grant that leads to it.
        let is_upgrade = matches!(change, Change::Upgrade(..));
        require(is_upgrade == self.epochs.is_empty(), Refusal::OutOfPlace)?;
        require(is_upgrade || self.may_sign(signer), Refusal::NotAnAdmin)?;
        match change {
            Change::Upgrade(past, rotation) => {
                self.carry_over(signer, past, rotation)?;
                self.begin_epoch(signer, rotation.epoch)?;
            }
            Change::Admit(admissions) => {
                let mut sponsors = admissions.iter().flat_map(|admission| &admission.sponsors);
                sponsors.try_for_each(|id| require(self.is_in(*id), Refusal::NotIn(*id)))?;
                require(admissions.iter().all(|it| it.role < Role::Admin), Refusal::AdmitsAnAdmin)?;
                self.admit(signer, admissions)?;
            }

            Change::Rotate(rotation) => self.rotate(signer, rotation)?,
            Change::Close(epochs) => {
                for id in epochs {
                    self.past_epoch(*id)?.closed_by.insert(signer);
                }
            }
            Change::Reset(reset, rotation) => {
                reset.epochs.iter().try_for_each(|epoch| self.add_epoch(*epoch))?;
                for (admin, theirs) in &reset.rotations {
                    // That admin would have to put a grant under every number in between.
                    let count = self.rotations.entry(*admin).or_default();
                    let is_possible = theirs.saturating_sub(*count) as usize <= self.epochs.len();
                    require(is_possible, Refusal::OverstatesRotations)?;
                    *count = (*theirs).max(*count);
                }
                self.rotate(signer, rotation)?;
            }
        }
        Ok(self)
    }

    /// Takes in the devices and epochs of format 1.
    pub(crate) fn carry_over(
        &mut self,
        signer: DeviceId,
        past: &Past,
        rotation: &Rotation,
    ) -> Result<(), Refusal> {
        let kit = self.kit;
        past.epochs.iter().try_for_each(|epoch| self.add_epoch(*epoch))?;
        self.restate(signer, rotation)?;
        for root in rotation.admit.iter().filter(|it| it.sponsors.contains(&kit)) {
            self.device(root.device)?.signer = kit;
        }
        for (id, held) in &past.held {
            if let Some(revoked) = &mut self.device(*id)?.revoked {
                revoked.epochs_held = revoked.epochs_held.min(*held);
            }
        }
        Ok(())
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
        self.gone.iter().copied()
    }

    /// Whether a device may sign the next record.
    pub fn may_sign(&self, id: DeviceId) -> bool {
        id == self.kit || self.admins.contains(&id)
    }

    /// All who may, the kit included.
    pub fn signers(&self) -> impl Iterator<Item = DeviceId> {
        self.admins.iter().copied().chain([self.kit])
    }

    /// How many rotations each admin has signed. That numbers its grants.
    pub fn rotations(&self) -> &BTreeMap<DeviceId, u32> {
        &self.rotations
    }

    /// The epoch to write in.
    pub fn epoch(&self) -> EpochId {
        self.epochs.last().map(|epoch| epoch.id).unwrap_or_default()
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
        let open = self.epochs.iter().filter(|epoch| !self.is_vouched(&epoch.closed_by));
        open.map(|epoch| epoch.id).collect()
    }

    fn is_vouched(&self, signers: &BTreeSet<DeviceId>) -> bool {
        signers.iter().any(|signer| self.is_in(*signer))
    }

    fn admit(&mut self, signer: DeviceId, admissions: &[Admission]) -> Result<(), Refusal> {
        for Admission { device: id, member, role, sponsors, papers } in admissions.iter().cloned() {
            let sponsors = &sponsors | &[signer].into();
            let device =
                Device { member, role, first_role: role, sponsors, signer, papers, revoked: None };
            let is_new = id != self.kit && self.devices.insert(id, device).is_none();
            require(is_new, Refusal::AdmittedBefore(id))?;
        }
        Ok(())
    }

    fn rotate(&mut self, signer: DeviceId, rotation: &Rotation) -> Result<(), Refusal> {
        self.restate(signer, rotation)?;
        self.begin_epoch(signer, rotation.epoch)
    }

    fn restate(&mut self, signer: DeviceId, rotation: &Rotation) -> Result<(), Refusal> {
        self.admit(signer, &rotation.admit)?;
        for (id, role) in &rotation.roles {
            self.device(*id)?.role = *role;
        }
        for (id, spared) in &rotation.revoke {
            self.revoke(*id, spared, true)?;
        }
        while let Some(id) = self.first_unspared() {
            self.revoke(id, &BTreeSet::new(), false)?;
        }
        let admins = self.devices.iter().filter(|(_, it)| it.role == Role::Admin);
        self.admins = admins.map(|(id, _)| *id).filter(|id| !self.gone.contains(id)).collect();
        Ok(())
    }

    fn begin_epoch(&mut self, signer: DeviceId, epoch: EpochId) -> Result<(), Refusal> {
        let count = self.rotations.entry(signer).or_default();
        *count = count.saturating_add(1);
        require(self.is_in(signer), Refusal::RevokesItsSigner)?;
        require(self.signers().any(|id| id != self.kit), Refusal::LeavesNoAdmin)?;

        self.add_epoch(epoch)
    }

    /// Revoking a device again spares no more, and counts every epoch so far as known to it.
    fn revoke(
        &mut self,
        id: DeviceId,
        spared: &BTreeSet<DeviceId>,
        is_named: bool,
    ) -> Result<(), Refusal> {
        let epochs_held = self.epochs.len();
        let revoked = &mut self.device(id)?.revoked;
        let spared = revoked.as_ref().map_or(spared.clone(), |before| &before.spared & spared);
        *revoked = Some(Revoked { spared, is_named, epochs_held });
        self.gone.insert(id);
        Ok(())
    }

    /// A device that is in although one of its sponsors went without sparing it.
    fn first_unspared(&self) -> Option<DeviceId> {
        let terms = |sponsor| self.devices[self.gone.get(sponsor)?].revoked.as_ref();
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
