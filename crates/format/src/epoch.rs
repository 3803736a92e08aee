//! Epochs, and the grants that hand out their keys.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Hash, Signable, Signed, SpaceId, StoreId, encode,
    enrolment::{Enrolment, Role},
    keys::{ContentKey, DeviceKeys, Identity, Secret, WrapKey},
    limits::{HOMES_MAX, LEASE_MAX, WAIT_MAX},
    names::EpochKey,
    pickup::WardenKey,
};

/// An epoch. Ids sort by depth, so an epoch sorts above all its ancestors.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct EpochId {
    /// One more than the deepest parent.
    pub depth: u32,
    /// Derived from the epoch key.
    pub tag: [u8; 8],
}

/// The record that commits an epoch, signed by the admin that issued it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The epoch itself.
    pub stratum: Stratum,
    /// Every epoch before it, with its key.
    pub ancestors: Vec<Stratum>,
    /// Who issued it.
    pub issuer: DeviceId,
    /// How many rotations each issuer has made, up to and including this one.
    pub rotations: BTreeMap<DeviceId, u32>,
    /// Who may issue the next epoch, apart from the recovery kit.
    pub admins: Vec<Identity>,
    /// The devices that were given a grant.
    pub recipients: BTreeSet<DeviceId>,
    /// Every revocation so far.
    pub revocations: Revocations,
    /// Devices that have no sponsor: the founder, and those that the recovery kit let in.
    pub roots: Vec<Enrolment>,
    /// Every store that the space has used.
    pub stores: Vec<StoreSpec>,
    /// The credentials, present and replaced, that may still list or undelete.
    pub strong_credentials: Vec<StrongCredential>,
    /// The space's settings.
    pub settings: Settings,
    /// The recovery kit's word for the settings and for each root.
    pub endorsements: Vec<Signed<Endorsement>>,
    /// The appointments of this epoch and of those before it that were still open, lowest first.
    pub appointments: Vec<Signed<Appointment>>,
}

/// An issuer's word for who may follow its rotation. Later epochs repeat it, so that an admin can
/// prove its right to a device that missed the rotation, whatever has become of the commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    /// The epoch.
    pub epoch: EpochId,
    /// As [`Epoch::admins`].
    pub admins: Vec<Identity>,
    /// As [`Epoch::rotations`].
    pub rotations: BTreeMap<DeviceId, u32>,
}

/// The hash of something that no admin may change. A stolen admin could otherwise name a kit or a
/// root of the thief's own, which would outlast its revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement(pub Hash);

/// What is needed to find and open the objects of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stratum {
    /// The epoch.
    pub id: EpochId,
    /// Its key.
    pub key: EpochKey,
    /// The epochs that it directly follows.
    pub parents: Vec<EpochId>,
    /// The stores of its control objects.
    pub homes: Vec<StoreId>,
    /// The stores of its blobs.
    pub stores: Vec<StoreId>,
    /// Roles that differ from those given at enrolment.
    pub roles: BTreeMap<DeviceId, Role>,
    /// The revoked devices that never held its key. Left empty once it is emptied.
    pub excluded: BTreeSet<DeviceId>,
    /// The staleness bound that its devices assume.
    pub staleness: Duration,
    /// Whether a move may put older blobs here.
    pub receives_moves: bool,
    /// Whether all its objects are known to be gone.
    pub emptied: bool,
}

/// For each revoked device, those that it enrolled and that stay. All others that it enrolled,
/// known or not, are revoked with it.
pub type Revocations = BTreeMap<DeviceId, BTreeSet<DeviceId>>;

/// The settings of a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The space, whose id derives from the kit's identity.
    pub space: SpaceId,
    /// The key for content hashes.
    pub content_key: ContentKey,
    /// The public key to which devices seal their tickets for the admins.
    pub warden: WardenKey,
    /// The recovery kit's public keys.
    pub kit: (Identity, WrapKey),
    /// The shortest read lease. A device on a slow link declares a longer one.
    pub lease: Duration,
    /// How long superseded versions are kept.
    pub history: Duration,
}

/// A store, and how to reach it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreSpec {
    /// Its id in the space.
    pub id: StoreId,
    /// Its URL, which holds no secret.
    pub url: String,
    /// The credential, in a form that the back end defines.
    pub credential: String,
    /// How old an answer to a get may be.
    pub staleness: Duration,
    /// Whether the credential can list names.
    pub can_list: bool,
    /// Whether the credential can bring back deleted objects.
    pub can_undelete: bool,
    /// Whether it is in use.
    pub state: StoreState,
}

/// A credential that can list or undelete, and so undoes a revocation of whoever holds it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrongCredential {
    /// Its store.
    pub store: StoreId,
    /// As in [`StoreSpec::credential`]. Empty stands for each device's own.
    pub secret: String,
    /// Whether it can undelete. Otherwise it can only list.
    pub can_undelete: bool,
    /// The revoked devices that never learned it, or whose own is confirmed cancelled.
    pub denied: BTreeSet<DeviceId>,
}

/// Whether a store is in use. States only advance, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreState {
    /// It takes new objects.
    Active,
    /// Its objects are moved off it, and then it is left alone.
    Retired,
    /// An admin declared that nobody can read it again. Nothing waits for it.
    Destroyed,
}

/// An epoch key for one device. It is signed, then wrapped to that device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The device.
    pub to: DeviceId,
    /// The issuer's rotation number.
    pub number: u32,
    /// The epoch, or `None` to say that this rotation missed the device: look at the next.
    pub offer: Option<Offer>,
}

/// What a grant holds. It lets a device walk on even after the epoch's commit has been deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The epoch key.
    pub key: EpochKey,
    /// The epoch's admins.
    pub admins: Vec<Identity>,
    /// The epoch's count of rotations by each issuer.
    pub rotations: BTreeMap<DeviceId, u32>,
    /// The epoch's home stores.
    pub homes: Vec<StoreSpec>,
    /// For admins, the secret that opens every device's ticket.
    pub warden: Option<Secret>,
}

/// A concurrent epoch that an admin may not have heard of. Its commit says the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// The epoch key.
    pub key: EpochKey,
    /// Where its commit is.
    pub homes: Vec<StoreId>,
}

impl Rival {
    /// What leads to an epoch's commit.
    pub fn of(epoch: &Epoch) -> Self {
        Self { key: epoch.stratum.key.clone(), homes: epoch.stratum.homes.clone() }
    }
}

impl EpochId {
    /// The id of the epoch with this key and these parents.
    pub fn new(key: &EpochKey, parents: &[EpochId]) -> Self {
        let digest = key.0.digest("epoch id", &());
        Self {
            depth: parents.iter().map(|parent| parent.depth.saturating_add(1)).max().unwrap_or(0),
            tag: std::array::from_fn(|index| digest[index]),
        }
    }
}

impl Endorsement {
    /// Has the kit endorse its space's settings, or a root.
    pub fn sign(record: &impl Serialize, kit: &DeviceKeys) -> Signed<Self> {
        Signed::new(&Self::of(record), kit.identity().space(), kit)
    }

    fn of(record: &impl Serialize) -> Self {
        Self(Hash::of(&encode(record)))
    }
}

impl Epoch {
    /// The epoch's id.
    pub fn id(&self) -> EpochId {
        self.stratum.id
    }

    /// Whom it names as admins.
    pub fn appointment(&self) -> Appointment {
        let (admins, rotations) = (self.admins.clone(), self.rotations.clone());
        Appointment { epoch: self.id(), admins, rotations }
    }

    /// The epoch and its ancestors.
    pub fn strata(&self) -> impl Iterator<Item = &Stratum> {
        self.ancestors.iter().chain([&self.stratum])
    }

    /// Whether the kit endorses it, every id matches its key, every parent and store is described,
    /// and every wait is within the format's limits.
    pub fn is_valid(&self) -> bool {
        let epochs: BTreeSet<_> = self.ancestors.iter().map(|stratum| stratum.id).collect();
        let stores: BTreeSet<_> = self.stores.iter().map(|store| store.id).collect();
        self.is_endorsed()
            && self.settings.lease <= LEASE_MAX
            && self.stores.iter().all(|store| store.staleness <= WAIT_MAX)
            && self.strata().all(|stratum| {
                stratum.id == EpochId::new(&stratum.key, &stratum.parents)
                    && stratum.parents.iter().all(|parent| epochs.contains(parent))
                    && (1..=HOMES_MAX).contains(&stratum.homes.len())
                    && stratum.staleness <= WAIT_MAX
                    && !stratum.stores.is_empty()
                    && stratum.homes.iter().chain(&stratum.stores).all(|id| stores.contains(id))
            })
    }

    fn is_endorsed(&self) -> bool {
        let Settings { space, kit: (kit, _), .. } = &self.settings;
        let mut needed =
            self.roots.iter().map(Endorsement::of).chain([Endorsement::of(&self.settings)]);
        let given = self.endorsements.iter().map(|signed| Some(signed.open(*space, kit).ok()?.0));
        let given = given.collect::<Option<BTreeSet<_>>>().unwrap_or_default();
        *space == kit.space() && needed.all(|needed| given.contains(&needed.0))
    }
}

impl StoreSpec {
    /// The same store under a device's own credential, if `own` has one for its URL.
    pub fn with_own(&self, own: &BTreeMap<String, String>) -> Self {
        Self { credential: own.get(&self.url).unwrap_or(&self.credential).clone(), ..self.clone() }
    }
}

impl fmt::Debug for StoreSpec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "StoreSpec({}, {:?})", self.url, self.state)
    }
}

impl fmt::Debug for StrongCredential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "StrongCredential({:?}, denied to {:?})", self.store, self.denied)
    }
}

impl Signable for Appointment {
    const KIND: &'static str = "appointment";
}

impl Signable for Endorsement {
    const KIND: &'static str = "endorsement";
}

impl Signable for Epoch {
    const KIND: &'static str = "epoch";
}

impl Signable for Grant {
    const KIND: &'static str = "grant";
}
