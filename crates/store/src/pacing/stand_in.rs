//! The client in front of a store that needs no connection, so that a simulator runs the real pacing.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use cranny_env::{Power, Store, StoreErrorKind, Traffic};

use crate::{
    Connector,
    address::Address,
    allowance::Allowance,
    backend::{Answer, Backend, Failure, Retry, Trial, Verb},
    client::Client,
    descriptors::Budget,
};

struct StandIn {
    store: Arc<dyn Store>,
    retry_after: Option<Duration>,
}

impl Connector {
    /// Paces, retries and hedges the requests to `store`, whose refusals each ask for the pause `retry_after`.
    /// The same `seed` draws the same jitter.
    pub fn pace(store: Arc<dyn Store>, retry_after: Option<Duration>, seed: u64) -> Arc<dyn Store> {
        let address = Address::parse("http://localhost/").expect("that is a store's URL");
        let backend = Box::new(StandIn { store, retry_after });
        Arc::new(Client::new(backend, &address, Allowance::seeded(seed).into(), &Budget::of(1024)))
    }
}

#[async_trait]
impl Backend for StandIn {
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure> {
        let name = key.parse().expect("a client asks only for names");
        let outcome = match verb {
            Verb::Put(bytes, lease) => {
                self.store.put_under(lease, name, bytes.clone(), traffic).await.map(|()| None)
            }
            Verb::Get { limit } => self.store.get(name, *limit, traffic).await,
            Verb::Delete => self.store.delete(name, traffic).await.map(|()| None),
        };
        outcome.map(|object| Answer { object, ..Answer::DONE }).map_err(|error| match error.kind {
            StoreErrorKind::Throttled => {
                let retry = Retry::After(self.retry_after.unwrap_or_default());
                Failure { retry, pause: self.retry_after, ..Failure::last(error) }
            }
            _ => error.into(),
        })
    }

    fn trials(&self, _: Power) -> Vec<Trial<'_>> {
        Vec::new()
    }
}
