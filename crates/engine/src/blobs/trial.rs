//! Telling bytes that a store has spoiled from bytes that were spoiled on their way here.
//!
//! A proxy can replace or cut short every download above some size, however often it is repeated. So bad
//! answers count only between two sound downloads of an object of that size, which no thief can name.

use cranny_format::{
    Name, StoreId,
    envelope::{Place, sealed_size},
};

use super::LOOKS;
use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic,
    content::offload,
    reach::Cover,
    upkeep::litter::{Litter, When},
};

/// An interrupted trial's object is deleted after so many seconds.
const LEFT_SECONDS: u64 = 600;

impl Space {
    /// Gives the result of `ask` if a store's objects of this size arrive whole before and after it.
    /// `subject` tells this trial from others.
    pub(super) async fn between_trials<T>(
        &self,
        (store, subject): (StoreId, Name),
        size: usize,
        ask: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (place, mut rng) = (self.keys.trial(subject), self.rng());
        let name = place.name;
        self.update(|_, update| {
            let when = When::After(update.wall + LEFT_SECONDS);
            Litter { name, stores: vec![store], when }.record(update);
            Ok(())
        })?;
        let sealed =
            offload(&self.runtime(), move || place.seal_bytes(&vec![0; size], &mut rng)).await;
        self.reach.put(&Cover::READ_LEASE, store, name, sealed, Traffic::Repair).await?;
        let answer = async {
            self.download_trial(store, &self.keys.trial(subject), size).await?;
            let answer = ask.await?;
            self.download_trial(store, &self.keys.trial(subject), size).await.map(|()| answer)
        };
        let answer = answer.await;
        self.reach.delete(store, name, Traffic::Repair).await.and(answer)
    }

    #[boxed]
    async fn download_trial(&self, store: StoreId, place: &Place, size: usize) -> Result<()> {
        for _ in 0..LOOKS {
            match self.reach.get(store, place.name, sealed_size(size), Traffic::Move).await? {
                Some(bytes) if place.open_bytes(bytes.clone()).is_ok() => return Ok(()),
                Some(_) => break,
                None => self.pause_between_looks(&[store]).await,
            }
        }
        let message = "its answers arrive spoiled, as behind a proxy that limits downloads; try another network".into();
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message };
        Err(Error::Unavailable { url: self.reach.url(store), cause })
    }
}
