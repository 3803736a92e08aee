//! Small sealed records that two devices leave for each other, outside any space's logs.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_engine::{Error, Result, Runtime, Store, StoreError, Traffic};
use cranny_format::{envelope::Place, epoch::StoreSpec, pickup::write_quorum};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{Device, SlotId, random::system_rng};
use serde::{Serialize, de::DeserializeOwned};

/// Room for invites to a thousand spaces.
const LETTER_BYTES_MAX: usize = 1 << 20;

/// How long the other stores are given once a majority has answered.
const GRACE: Duration = Duration::from_secs(1);

/// A few stores. Each call needs answers from a majority of them.
pub(super) struct Mailbox(Vec<(String, Arc<dyn Store>)>, Arc<dyn Runtime>);

impl Mailbox {
    /// It uses the logins that the space of `slot` does, or else all that the device has.
    pub(super) fn new(device: &Device, stores: &[StoreSpec], slot: Option<SlotId>) -> Self {
        let own = slot.map_or_else(|| device.own_credentials(), |it| device.own_credentials_in(it));
        let (connector, own) = (&device.options().connector, own.unwrap_or_default());
        Self(
            stores
                .iter()
                .map(|spec| (spec.url.clone(), connector.connect(&spec.with_own(&own))))
                .collect(),
            device.options().runtime.clone(),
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
        let replies = self.0.iter().map(|(url, store)| request(&**store).map(move |it| (url, it)));
        let (mut replies, needed) =
            (FuturesUnordered::from_iter(replies), write_quorum(self.0.len()));
        let (mut answers, mut failure) = (Vec::new(), None);
        while let Some((url, reply)) = match answers.len() < needed {
            true => replies.next().await,
            false => self.1.timeout(GRACE, replies.next()).await.flatten(),
        } {
            match reply {
                Ok(answer) => answers.push(answer),
                Err(cause) => failure = Some(Error::Unavailable { url: url.clone(), cause }),
            }
        }
        failure.filter(|_| answers.len() < needed).map_or(Ok(answers), Err)
    }
}
