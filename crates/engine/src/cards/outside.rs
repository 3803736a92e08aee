//! Reaching stores from outside any space.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    Name, StoreId,
    envelope::Place,
    epoch::StoreSpec,
    keys::Secret,
    pickup::{Anchor, read_quorum},
    testimony::SealedTestimony,
};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Connector, Db, Disk, DiskError, Env, Power, Result, Runtime, Traffic,
    reach::{Cover, Need, Reach},
};

/// The largest object of a card's. A sheet describes a few stores, whose credentials can be long.
const OBJECT_BYTES_MAX: usize = 128 << 10;

/// How long the last store is awaited. It matters only if another has lost data.
pub(super) const STRAGGLER_TIME: Duration = Duration::from_millis(400);

/// How long a silent store may hold a new card up.
const SILENCE: Duration = Duration::from_secs(15);
/// How long one that answers is given for its trials, and how many may fail.
pub(super) const TRIAL_TIME: Duration = Duration::from_secs(30);
const TRIALS: usize = 3;

/// All that a card needs of the world.
#[derive(Clone)]
pub struct Outside {
    /// Time and concurrency.
    pub runtime: Arc<dyn Runtime>,
    /// Reaches stores.
    pub connector: Arc<dyn Connector>,
}

/// Up to three stores that hold the same objects.
#[derive(Clone)]
pub(super) struct Homes {
    pub reach: Reach,
    pub ids: Vec<StoreId>,
}

impl Outside {
    /// A store's description, with any power that its credential turns out to have gained. There is none
    /// if it does not answer.
    #[boxed]
    pub async fn try_powers(&self, store: StoreSpec) -> Option<StoreSpec> {
        self.runtime.timeout(TRIAL_TIME, self.try_powers_for(SILENCE, store)).await.flatten()
    }

    /// The same, which gives up if a get takes as long as `silence`.
    pub(super) async fn try_powers_for(
        &self,
        silence: Duration,
        store: StoreSpec,
    ) -> Option<StoreSpec> {
        let client = self.connector.connect(&store);
        let grants = |power| client.grants(power, Traffic::Control);
        for _ in 0..TRIALS {
            let get = client.get(
                Name::random(&mut self.runtime.rng()),
                OBJECT_BYTES_MAX,
                Traffic::Control,
            );
            let answers = async { self.runtime.timeout(silence, get).await.ok_or(()) };
            let trials = async { Ok(futures::join!(grants(Power::List), grants(Power::Undelete))) };
            let (answer, (lists, undeletes)) = futures::try_join!(answers, trials).ok()?;
            let (can_list, can_undelete) = (lists == Ok(true), undeletes == Ok(true));
            if can_list || can_undelete || answer.and(lists).and(undeletes).is_ok() {
                return Some(StoreSpec {
                    can_list: store.can_list || can_list,
                    can_undelete: store.can_undelete || can_undelete,
                    ..store
                });
            }
        }
        None
    }

    /// It uses these very credentials, and never a device's own.
    pub(super) fn reach(&self, stores: &[StoreSpec]) -> Reach {
        let env = Env::new(self.runtime.clone(), self.connector.clone(), Arc::new(NoDisk));
        Reach::new(env, stores, None)
    }

    pub(super) fn homes(&self, stores: &[StoreSpec]) -> Homes {
        Homes { reach: self.reach(stores), ids: stores.iter().map(|store| store.id).collect() }
    }
}

impl Homes {
    pub fn new(reach: &Reach, ids: &[StoreId]) -> Self {
        Self { reach: reach.clone(), ids: ids.to_vec() }
    }

    pub fn staleness(&self) -> Duration {
        let bounds = self.ids.iter().filter_map(|id| Some(self.reach.spec(*id)?.staleness));
        bounds.max().unwrap_or_default()
    }

    /// Waits until every change that has been acknowledged must show.
    pub async fn settle(&self) {
        self.reach.runtime().sleep_until(self.reach.now() + self.staleness()).await;
    }

    /// Every copy that a read quorum serves, and the other stores if they answer soon after.
    pub async fn copies(&self, name: Name) -> Result<Vec<Bytes>> {
        self.copies_of(&|_| name).await
    }

    /// The same, where the name depends on the store's place among these.
    #[boxed]
    pub async fn copies_of(&self, name: &(dyn Fn(usize) -> Name + Sync)) -> Result<Vec<Bytes>> {
        let (reach, mut awaited) = (&self.reach, self.reach.existing(&self.ids));
        let ask = |store| async move {
            let name = name(self.ids.iter().position(|id| *id == store).unwrap_or_default());
            let get = || reach.get(store, name, OBJECT_BYTES_MAX, Traffic::Control);
            // One failed request among a log's hundreds is no outage.
            (store, if let Ok(copy) = get().await { Ok(copy) } else { get().await })
        };
        let mut flight = FuturesUnordered::from_iter(awaited.clone().into_iter().map(ask));
        let (mut copies, mut owed) = (Vec::new(), read_quorum(self.ids.len()).min(awaited.len()));
        while owed > 0 {
            let (store, answer) = flight.next().await.expect("enough gets are on their way");
            awaited.retain(|it| *it != store);
            match answer {
                Ok(copy) => {
                    copies.extend(copy);
                    owed -= 1;
                }
                Err(error) if awaited.len() < owed => return Err(error),
                Err(_) => {}
            }
        }
        if let Some(last) = awaited.pop().filter(|it| !reach.is_shunned(*it)) {
            match reach.runtime().timeout(STRAGGLER_TIME, flight.next()).await.flatten() {
                Some((_, answer)) => copies.extend(answer.ok().flatten()),
                None => reach.shun(last),
            }
        }
        Ok(copies)
    }

    /// Those of the [`Self::copies`] that are authentic.
    pub async fn read<T: DeserializeOwned>(&self, place: &Place) -> Result<Vec<T>> {
        let copies = self.sound_copies(place.name, &|it| place.open::<T>(it).is_ok()).await?;
        Ok(copies.into_iter().filter_map(|copy| place.open(copy).ok()).collect())
    }

    /// Their bytes. If some are served and none opens, it fails unless the stores are shown to hold garbage.
    #[boxed]
    pub async fn sound_copies(
        &self,
        name: Name,
        opens: &(dyn Fn(Bytes) -> bool + Sync),
    ) -> Result<Vec<Bytes>> {
        let (sound, spoiled): (Vec<_>, Vec<_>) =
            self.copies(name).await?.into_iter().partition(|it| opens(it.clone()));
        if !sound.is_empty() || spoiled.is_empty() {
            return Ok(sound);
        }
        let open = |bytes: Bytes| opens(bytes.clone()).then_some(bytes);
        Ok(self.reach.find(&self.ids, name, Need::Quorum, Traffic::Control, open).await?.values)
    }

    pub async fn write(&self, place: &Place, value: &(impl Serialize + Sync)) -> Result<()> {
        self.put(place.name, place.seal(value, &mut self.reach.runtime().rng())).await
    }

    /// Puts on a write quorum, and on the last store if that answers soon after.
    #[boxed]
    pub async fn put(&self, name: Name, bytes: Bytes) -> Result<()> {
        let rest = self.reach.put_quorum(&Cover::READ_LEASE, &self.ids, name, bytes).await?;
        self.reach.runtime().timeout(STRAGGLER_TIME, rest.landed()).await;
        Ok(())
    }
}

struct NoDisk;

fn no_disk<T>() -> Result<T, DiskError> {
    Err(DiskError("a card has no disk".into()))
}

impl Disk for NoDisk {
    fn save_anchor(&self, _: &Anchor) -> Result<(), DiskError> {
        no_disk()
    }

    fn save_testimonies(&self, _: Vec<SealedTestimony>) -> Result<(), DiskError> {
        no_disk()
    }

    fn testimonies(&self) -> Result<Vec<SealedTestimony>, DiskError> {
        no_disk()
    }

    fn open(&self, _: &Secret) -> Result<Arc<dyn Db>, DiskError> {
        no_disk()
    }

    fn mark_revoked(&self) -> Result<(), DiskError> {
        no_disk()
    }

    fn write_deposit(&self, _: Name, _: Option<&[u8]>) -> Result<(), DiskError> {
        no_disk()
    }

    fn read_deposit(&self, _: Name) -> Result<Option<Vec<u8>>, DiskError> {
        no_disk()
    }

    fn deposits(&self) -> Result<Vec<Name>, DiskError> {
        no_disk()
    }
}
