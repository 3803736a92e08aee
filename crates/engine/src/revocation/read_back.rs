//! Reading deletions back.
//!
//! An object that is served after its deletion means a store that does not delete, or a thief who
//! puts it back. The first must hold a revocation up. The second must not, or a thief could do so
//! for ever; and what a thief puts, they already have.

use std::collections::BTreeSet;

use bytes::Bytes;
use cranny_format::{Name, StoreId};

use crate::{Error, Result, Safeguard, Space, Traffic, tasks::try_concurrently};

const REQUESTS_AT_ONCE: usize = 128;

type Copies = Vec<(StoreId, Name)>;

impl Space {
    /// Succeeds if these deletions took effect. The caller has waited out staleness.
    pub(crate) async fn confirm_gone(&self, deleted: Copies, traffic: Traffic) -> Result<()> {
        if !self.keeps(Safeguard::StalenessWait) {
            return Ok(());
        }
        let present = self.still_served(deleted, traffic).await?;
        if present.is_empty() {
            return Ok(());
        }
        // A name that no thief knows goes through a second deletion beside them.
        self.reach.rare("a deleted object was served again");
        let stores: BTreeSet<_> = present.iter().map(|(store, _)| *store).collect();
        let name = Name::random(&mut self.rng());
        let canaries: Copies = stores.into_iter().map(|store| (store, name)).collect();
        let puts = canaries
            .iter()
            .map(|(store, name)| self.reach.put(*store, *name, Bytes::from_static(&[0]), traffic));
        try_concurrently(REQUESTS_AT_ONCE, puts).await?;
        self.outwait(&canaries).await;
        // Reading it also puts it in any cache that stands before the store.
        let seen = self.still_served(canaries.clone(), traffic).await?;
        let deletions = present
            .iter()
            .chain(&canaries)
            .map(|(store, name)| self.reach.delete(*store, *name, traffic));
        try_concurrently(REQUESTS_AT_ONCE, deletions).await?;
        self.outwait(&canaries).await;
        match seen.len() == canaries.len() && self.still_served(canaries, traffic).await?.is_empty()
        {
            true => Ok(()),
            false => {
                Err(Error::Waiting("a store still serves an object that it confirmed deleting"))
            }
        }
    }

    async fn still_served(&self, copies: Copies, traffic: Traffic) -> Result<Copies> {
        let looks = copies.into_iter().map(|(store, name)| async move {
            Ok(self.reach.holds(store, name, traffic).await?.then_some((store, name)))
        });
        Ok(try_concurrently(REQUESTS_AT_ONCE, looks).await?.into_iter().flatten().collect())
    }

    /// Waits for the stalest of these copies' stores.
    async fn outwait(&self, copies: &Copies) {
        let bounds = copies
            .iter()
            .filter_map(|(store, _)| self.reach.spec(*store))
            .map(|spec| spec.staleness);
        self.clock().sleep_until(self.now() + bounds.max().unwrap_or_default()).await;
    }
}
