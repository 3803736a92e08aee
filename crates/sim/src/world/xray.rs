//! A view of the stores that takes no time and misses nothing.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{Connector, Store, StoreError, Traffic};
use cranny_format::{Name, epoch::StoreSpec};

use super::World;

/// Serves every object that any get could be served at this instant, stale ones included, and
/// even from a store that is out. A check that looks through it does not depend on luck.
pub struct Xray(pub World);

struct View {
    world: World,
    store: Option<usize>,
    credential: String,
}

impl Connector for Xray {
    fn connect(&self, spec: &StoreSpec) -> Arc<dyn Store> {
        let (world, credential) = (self.0.clone(), spec.credential.clone());
        Arc::new(View { store: world.resolve(&spec.url), world, credential })
    }
}

#[async_trait]
impl Store for View {
    async fn put(&self, _: Name, _: Bytes, _: Traffic) -> Result<(), StoreError> {
        unreachable!("checks only read")
    }

    async fn get(&self, name: Name, _: usize, _: Traffic) -> Result<Option<Bytes>, StoreError> {
        let stores = self.world.0.stores.lock();
        let store = self.store.map(|index| &stores[index]);
        let store = store.filter(|store| !store.cancelled.contains(&self.credential));
        Ok(store.and_then(|store| store.servable(self.world.now(), name)))
    }

    async fn delete(&self, _: Name, _: Traffic) -> Result<(), StoreError> {
        unreachable!("checks only read")
    }
}
