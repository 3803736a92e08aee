//! Epochs, and the grants that hand out their keys.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Format, Hash, Signable, SpaceId, StoreId,
    content_only::{self, StoredSpec, StoredStratum},
    encode,
    enrolment::{Enrolment, Role},
    gate::{StoredEpoch, StoredGrant},
    keys::{ContentKey, Identity, Secret, WrapKey},
    limits::{HOMES_MAX, LEASE_MAX, WAIT_MAX},
    names::EpochKey,
    pickup::WardenKey,
    vault::Lending,
    warden::Warden,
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

/// The terms of an epoch. The record that begins it names them by their hash.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredEpoch")]
pub struct Epoch {
    /// The epoch itself.
    pub stratum: Stratum,
    /// Every epoch before it, with its key.
    pub ancestors: Vec<Stratum>,
    /// Who issued it.
    pub issuer: DeviceId,
    /// Who may issue the next epoch, apart from the recovery kit.
    pub admins: Vec<Identity>,
    /// Devices that have no sponsor: the founder, and those that the recovery kit let in.
    pub roots: Vec<Enrolment>,
    /// Every store that the space has used.
    pub stores: Vec<StoreSpec>,
    /// The credentials, present and replaced, that may still list or undelete.
    pub strong_credentials: Vec<StrongCredential>,
    /// The space's settings.
    pub settings: Settings,
    /// The key to which tickets are sealed, if it is no longer the one in the settings.
    pub warden: Option<Warden>,
    /// Who lends.
    pub lending: Lending,
    /// What may be stored in it. Terms that were converted from format 1 say format 2.
    pub format: Format,
}

/// What is needed to find and open the objects of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredStratum", into = "StoredStratum")]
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
    /// Those of them that are [for content only](crate::content_only).
    pub content_only: BTreeSet<StoreId>,
    /// Roles that differ from those given at enrolment.
    pub roles: BTreeMap<DeviceId, Role>,
    /// The revoked devices that never held its key. Left empty once it is emptied.
    pub excluded: BTreeSet<DeviceId>,
    /// The staleness bound that its devices assume. A store for content only keeps its own.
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
    /// The public key to which devices seal their tickets for the admins, until one is demoted.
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
#[serde(from = "StoredSpec", into = "StoredSpec")]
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
    /// Whether it is [for content only](crate::content_only). That never changes.
    pub content_only: bool,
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
#[serde(from = "StoredGrant", into = "StoredGrant")]
pub struct Grant {
    /// The device.
    pub to: DeviceId,
    /// The issuer's rotation number.
    pub number: u32,
    /// That epoch, or a later one of the issuer's.
    pub offer: Offer,
    /// The offered epoch's format. A program that does not know it gets no further.
    pub format: Format,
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

/// Tells an admin which epoch a device saves in, whatever the epoch's issuer hides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The epoch.
    pub epoch: EpochId,
    /// Its [`Offer`], wrapped to the admin unless that is revoked there.
    pub offer: Option<Bytes>,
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

impl Epoch {
    /// The epoch's id.
    pub fn id(&self) -> EpochId {
        self.stratum.id
    }

    /// What its record names it by.
    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }

    /// Its admins and the recovery kit.
    pub fn signers(&self) -> impl Iterator<Item = &Identity> {
        self.admins.iter().chain([&self.settings.kit.0])
    }

    /// The epoch and its ancestors.
    pub fn strata(&self) -> impl Iterator<Item = &Stratum> {
        self.ancestors.iter().chain([&self.stratum])
    }

    /// The hashes of what no later epoch may change or leave out: where each store is, where each
    /// epoch's objects are, the roots' papers, the vaults' deeds and each upgrade.
    pub fn lasting(&self) -> BTreeSet<Hash> {
        let kind = |store: &StoreSpec| if store.content_only { "content store" } else { "store" };
        let stores = self.stores.iter().map(|store| encode(&(kind(store), store.id, &store.url)));
        let strata = self.strata().map(|stratum| {
            let fixed = Stratum { excluded: BTreeSet::new(), emptied: false, ..stratum.clone() };
            encode(&("epoch", fixed))
        });
        let deeds = self.lending.deeds.iter().map(|deed| encode(&("deed", deed)));
        let upgrades =
            [Format::Three, Format::Four, Format::Five].into_iter().filter(|it| *it <= self.format);
        let described = stores.chain(strata).chain(deeds).map(|bytes| Hash::of(&bytes));
        described
            .chain(upgrades.map(Self::mark_of))
            .chain(self.roots.iter().map(Enrolment::hash))
            .collect()
    }

    /// The one of [`Self::lasting`] that says that a space is in this format or a later one. Formats 1 and 2 have none.
    pub fn mark_of(format: Format) -> Hash {
        Hash::of(&encode(&("format", format)))
    }

    /// Whether it describes nothing twice, and uses the active stores as they are described.
    pub fn is_coherent(&self) -> bool {
        let Stratum { homes, stores, content_only, staleness, .. } = &self.stratum;
        let active = self.stores.iter().filter(|store| store.state == StoreState::Active);
        is_distinct(self.stores.iter().map(|store| store.id))
            && is_distinct(self.strata().map(|stratum| stratum.id))
            && is_distinct(homes)
            && is_distinct(stores)
            && homes.iter().all(|home| stores.contains(home) && !content_only.contains(home))
            && BTreeSet::from_iter(stores) == active.clone().map(|store| &store.id).collect()
            && *content_only == content_only::among(active.clone())
            && content_only::staleness_without(active) == Some(*staleness)
    }

    /// Whether every id matches its key, every parent and store is described,
    /// and every wait is within the format's limits.
    pub fn is_valid(&self) -> bool {
        let epochs: BTreeSet<_> = self.ancestors.iter().map(|stratum| stratum.id).collect();
        let stores: BTreeSet<_> = self.stores.iter().map(|store| store.id).collect();
        self.settings.space == self.settings.kit.0.space()
            && self.settings.lease <= LEASE_MAX
            && self.lending.sweep_below <= Some(self.id())
            && self.stores.iter().all(|store| store.staleness <= WAIT_MAX)
            && (self.format >= Format::Three || content_only::among(&self.stores).is_empty())
            && self.strata().all(|stratum| {
                stratum.id == EpochId::new(&stratum.key, &stratum.parents)
                    && stratum.parents.iter().all(|parent| epochs.contains(parent))
                    && (1..=HOMES_MAX).contains(&stratum.homes.len())
                    && stratum.staleness <= WAIT_MAX
                    && stratum.stores.iter().any(|store| !stratum.content_only.contains(store))
                    && stratum.homes.iter().chain(&stratum.stores).all(|id| stores.contains(id))
            })
    }
}

fn is_distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item))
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

impl Signable for Grant {
    const KIND: &'static str = "grant";
}
