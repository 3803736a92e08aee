//! Sealed records on an organisation's stores. Nothing is ever deleted there.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cranny_env::{Connector, Runtime, Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::{
    envelope::Place,
    epoch::StoreSpec,
    pickup::{read_quorum, write_quorum},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, Result};

/// Room for an admin's report on 150,000 entries.
const RECORD_BYTES_MAX: usize = 8 << 20;
/// How long a put waits for the last store. It matters only if another loses data.
const STRAGGLER_TIME: Duration = Duration::from_millis(400);
/// After this long, a get is sent to one more store.
const SILENCE: Duration = Duration::from_secs(2);

/// All that an organisation needs of the world.
#[derive(Clone)]
pub struct World {
    /// Time and concurrency.
    pub runtime: Arc<dyn Runtime>,
    /// Reaches stores.
    pub connector: Arc<dyn Connector>,
}

/// Up to three stores that hold the same records. Clones share what they have seen of those.
#[derive(Clone)]
pub struct Mail {
    runtime: Arc<dyn Runtime>,
    stores: Arc<[(StoreSpec, Arc<dyn Store>)]>,
    /// The position of the store that last failed a get, which is then asked last.
    laggard: Arc<AtomicUsize>,
}

impl World {
    /// Seconds from 1970.
    pub fn now(&self) -> u64 {
        self.runtime.wall().as_secs()
    }

    /// The mail on these stores. There is at least one.
    pub fn mail(&self, stores: &[StoreSpec]) -> Mail {
        let stores = stores.iter().map(|it| (it.clone(), self.connector.connect(it))).collect();
        Mail { runtime: self.runtime.clone(), stores, laggard: Arc::new(usize::MAX.into()) }
    }
}

impl Mail {
    /// How old the answer to a get may be.
    pub fn staleness(&self) -> Duration {
        self.stores.iter().map(|(spec, _)| spec.staleness).max().unwrap_or_default()
    }

    /// Waits until every put that has been acknowledged must show.
    pub async fn settle(&self) {
        self.runtime.sleep_until(self.runtime.now() + self.staleness()).await;
    }

    /// Puts on a write quorum, and on the last store if that answers soon after.
    pub async fn put(&self, place: &Place, record: &impl Serialize) -> Result<()> {
        let sealed = place.seal(record, &mut self.runtime.rng());
        if sealed.len() > RECORD_BYTES_MAX {
            return Err(Error::Invalid("that is more than an organisation's mail can hold".into()));
        }
        self.put_sealed(place, sealed).await
    }

    /// The authentic copies that a read quorum serves. They may differ.
    pub async fn get<T: DeserializeOwned>(&self, place: &Place) -> Result<Vec<T>> {
        self.get_from(place, place.name.0[0].into(), read_quorum(self.stores.len())).await
    }

    /// The copy of one store, which `turn` picks. Whoever polls sees a record within a few turns.
    pub async fn glance<T: DeserializeOwned>(&self, place: &Place, turn: usize) -> Result<Vec<T>> {
        self.get_from(place, turn, 1).await
    }

    async fn put_sealed(&self, place: &Place, sealed: Bytes) -> Result<()> {
        let put = |at: usize| {
            self.stores[at]
                .1
                .put(place.name, sealed.clone(), Traffic::Control)
                .map(move |it| (at, it))
        };
        let mut flight = FuturesUnordered::from_iter((0..self.stores.len()).map(put));
        let mut owed = write_quorum(self.stores.len());
        while owed > 0 {
            match flight.next().await.expect("enough puts are on their way") {
                (_, Ok(())) => owed -= 1,
                (at, Err(cause)) if flight.len() < owed => return Err(self.failure(at, cause)),
                (_, Err(_)) => {}
            }
        }
        self.runtime.timeout(STRAGGLER_TIME, flight.count()).await;
        Ok(())
    }

    async fn get_from<T: DeserializeOwned>(
        &self,
        place: &Place,
        first: usize,
        wanted: usize,
    ) -> Result<Vec<T>> {
        let copies = self.copies(place, first, wanted).await?;
        Ok(copies.into_iter().filter_map(|sealed| place.open(sealed).ok()).collect())
    }

    async fn copies(&self, place: &Place, first: usize, mut owed: usize) -> Result<Vec<Bytes>> {
        let (count, laggard) = (self.stores.len(), self.laggard.load(Relaxed));
        let mut order = Vec::from_iter((0..count).map(|step| (first % count + step) % count));
        order.sort_by_key(|at| *at == laggard);
        let get = |at: usize| {
            let get = self.stores[at].1.get(place.name, RECORD_BYTES_MAX, Traffic::Control);
            get.map(move |it| (at, it))
        };
        let mut spare = order.split_off(owed);
        let mut flight = FuturesUnordered::from_iter(order.iter().copied().map(get));
        let mut copies = Vec::new();
        while owed > 0 {
            let answer = match spare.is_empty() {
                true => flight.next().await,
                false => self.runtime.timeout(SILENCE, flight.next()).await.flatten(),
            };
            let failed = match answer {
                None => order[0],
                Some((at, answer)) => {
                    order.retain(|it| *it != at);
                    match answer {
                        // Whoever can name a record must not be able to fail a whole sweep with it.
                        Err(cause) if cause.kind != StoreErrorKind::TooLarge => {
                            if flight.len() + spare.len() < owed {
                                return Err(self.failure(at, cause));
                            }
                            at
                        }
                        answer => {
                            copies.extend(answer.ok().flatten());
                            owed -= 1;
                            continue;
                        }
                    }
                }
            };
            self.laggard.store(failed, Relaxed);
            if !spare.is_empty() {
                order.push(spare[0]);
                flight.push(get(spare.remove(0)));
            }
        }
        Ok(copies)
    }

    fn failure(&self, at: usize, cause: StoreError) -> Error {
        Error::Unavailable { url: self.stores[at].0.url.clone(), cause }
    }
}
