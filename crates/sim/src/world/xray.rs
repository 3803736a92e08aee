//! A view of the stores that takes no time and misses nothing.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{Connector, Lease, Store, StoreError, Traffic};
use cranny_format::{Name, epoch::StoreSpec};

use super::World;

/// Serves every object that any get could be served at this instant, stale ones included, and
/// even from a store that is out. A check that looks through it does not depend on luck.
pub struct Xray(pub World);

/// As [`Xray`], and also serves what has been deleted since some time. It stands for a reader who
/// has never looked away since then.
pub(crate) struct Hindsight(pub World, pub Duration);

struct View {
    world: World,
    store: Option<usize>,
    credential: String,
    since: Duration,
}

impl Connector for Xray {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        Hindsight(self.0.clone(), Duration::MAX).connect(spec)
    }
}

impl Connector for Hindsight {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        let (world, credential) = (self.0.clone(), spec.credential.clone());
        Arc::new(View { store: world.resolve(&spec.url), world, credential, since: self.1 })
    }
}

#[async_trait]
impl Store for View {
    async fn put_under(&self, _: &Lease, _: Name, _: Bytes, _: Traffic) -> Result<(), StoreError> {
        unreachable!("checks only read")
    }

    async fn get(&self, name: Name, _: usize, _: Traffic) -> Result<Option<Bytes>, StoreError> {
        let stores = self.world.0.stores.lock();
        let store = self.store.map(|index| &stores[index]);
        let store = store.filter(|store| !store.cancelled.contains(&self.credential));
        Ok(store.and_then(|store| {
            store.servable(self.world.now(), name).or_else(|| {
                let (at, object) = store.deleted.get(&name)?;
                (*at >= self.since).then(|| object.clone())
            })
        }))
    }

    async fn delete(&self, _: Name, _: Traffic) -> Result<(), StoreError> {
        unreachable!("checks only read")
    }
}
