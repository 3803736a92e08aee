//! Small sealed records that two devices leave for each other, outside any space's logs.

use std::sync::Arc;

use bytes::Bytes;
use cranny_engine::{Error, Result, Store, StoreError, Traffic};
use cranny_format::{envelope::Place, epoch::StoreSpec, pickup::write_quorum};
use futures::future::join_all;

use crate::{Device, runtime::system_rng};
use serde::{Serialize, de::DeserializeOwned};

/// Room for invites to a thousand spaces.
const LETTER_BYTES_MAX: usize = 1 << 20;

/// A few stores. Each call needs answers from a majority of them.
pub(super) struct Mailbox(Vec<(String, Arc<dyn Store>)>);

impl Mailbox {
    pub(super) fn new(device: &Device, stores: &[StoreSpec]) -> Self {
        let (connector, own) =
            (&device.options().connector, device.own_credentials().unwrap_or_default());
        Self(
            stores
                .iter()
                .map(|spec| (spec.url.clone(), connector.connect(&spec.with_own(&own))))
                .collect(),
        )
    }

    pub(super) async fn put(&self, place: &Place, record: &impl Serialize) -> Result<()> {
        let sealed = place.seal(record, &mut system_rng());
        self.ask(|store| store.put(place.name, sealed.clone(), Traffic::Control)).await.map(drop)
    }

    /// Every authentic copy. They may differ, since stores may be stale.
    pub(super) async fn get<T: DeserializeOwned>(&self, place: &Place) -> Result<Vec<T>> {
        let copies: Vec<Option<Bytes>> =
            self.ask(|store| store.get(place.name, LETTER_BYTES_MAX, Traffic::Control)).await?;
        Ok(copies.into_iter().flatten().filter_map(|sealed| place.open(sealed).ok()).collect())
    }

    #[boxed]
    pub(super) async fn delete(&self, place: &Place) -> Result<()> {
        self.ask(|store| store.delete(place.name, Traffic::Control)).await.map(drop)
    }

    async fn ask<'a, T, F: Future<Output = Result<T, StoreError>>>(
        &'a self,
        request: impl Fn(&'a dyn Store) -> F,
    ) -> Result<Vec<T>> {
        let replies = join_all(self.0.iter().map(|(_, store)| request(&**store))).await;
        let (mut answers, mut failure) = (Vec::new(), None);
        for ((url, _), reply) in self.0.iter().zip(replies) {
            match reply {
                Ok(answer) => answers.push(answer),
                Err(cause) => failure = Some(Error::Unavailable { url: url.clone(), cause }),
            }
        }
        failure.filter(|_| answers.len() < write_quorum(self.0.len())).map_or(Ok(answers), Err)
    }
}
