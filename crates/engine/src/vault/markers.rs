//! A lender's marker on each store: a count that only it can name, and that only grows. One that is gone
//! or old shows a store that was wiped or restored.

use std::collections::BTreeSet;

use cranny_format::{StoreId, limits::SMALL_RECORD_BYTES_MAX};

use super::{custody::Kept, places::BLOBS_AT_ONCE};
use crate::{Error, Result, Space, Traffic, reach::Cover, state::State, tasks::concurrently};

impl Space {
    /// Looks at the markers on the stores that answer, of all that the vault may have used. One that is
    /// out is looked at when it comes back.
    #[boxed]
    pub(super) async fn inspect_each_store(&self, vault: &Kept) {
        self.mark_each_store(vault, false).await;
    }

    /// The same, and it may raise them.
    #[boxed]
    pub(super) async fn mark_each_store(&self, vault: &Kept, raises: bool) {
        let stores = self.answering(self.with(|state| state.vault_stores(vault))).await;
        let _ = self.mark_stores(vault, stores, raises).await;
    }

    /// Raises them on the home stores that answer.
    #[boxed]
    pub(super) async fn mark_homes(&self, vault: &Kept) {
        let homes = self.answering(self.top().stratum.homes.iter().copied().collect()).await;
        let _ = self.mark_stores(vault, homes, true).await;
    }

    /// Looks at the markers before a word. The stores in use must answer. A retired one may be gone.
    #[boxed]
    pub(super) async fn inspect_for_word(&self, vault: &Kept) -> Result<()> {
        let in_use = self.reach.existing(&self.top().stratum.stores);
        let mut retired = self.with(|state| state.vault_stores(vault));
        retired.retain(|store| !in_use.contains(store));
        let _ = self.mark_stores(vault, self.answering(retired).await, false).await;
        self.mark_stores(vault, in_use, false).await
    }

    /// Looks at this lender's markers on a store that has come back.
    #[boxed]
    pub(crate) async fn inspect_vaults_on(&self, store: StoreId) -> Result<()> {
        for vault in self.with(State::kept_vaults) {
            if self.with(|state| state.vault_stores(&vault).contains(&store)) {
                self.mark_stores(&vault, self.reach.existing(&[store]), false).await?;
            }
        }
        Ok(())
    }

    /// Raises the markers after a deletion. Each is read first, since it may show an earlier loss.
    #[boxed]
    pub(super) async fn raise_markers(
        &self,
        vault: &Kept,
        stores: BTreeSet<StoreId>,
    ) -> Result<()> {
        self.mark_stores(vault, stores.into_iter().collect(), true).await
    }

    async fn answering(&self, stores: BTreeSet<StoreId>) -> Vec<StoreId> {
        let looks = stores.into_iter().map(async |it| self.answers(it).await.then_some(it));
        concurrently(BLOBS_AT_ONCE, looks).await.into_iter().flatten().collect()
    }

    /// Notes the stores whose markers are gone or old, and gives those and any new store a marker.
    async fn mark_stores(&self, vault: &Kept, stores: Vec<StoreId>, raises: bool) -> Result<()> {
        let _alone = self.desk.marking.lock().await;
        let marks = stores.into_iter().map(async |store| {
            Ok::<_, Error>(self.mark_store(vault, store, raises).await?.map(|it| (store, it)))
        });
        let results = concurrently(BLOBS_AT_ONCE, marks).await;
        let marks = Vec::from_iter(results.iter().flatten().flatten().copied());
        if !marks.is_empty() {
            let has_past = self.with(|state| state.vaults.all[&vault.id].words().next().is_some());
            self.edit_held(vault.id, |held| {
                for (store, count) in marks {
                    // Nothing shows what happened to a store before its first marker.
                    if held.marks.insert(store, count).is_none() && has_past {
                        held.restored.insert(store);
                    }
                }
            })?;
        }
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Returns the count that it has put, if any.
    async fn mark_store(&self, vault: &Kept, store: StoreId, raises: bool) -> Result<Option<u64>> {
        let place = self.keys.vault_marker(vault.id);
        let read = async || {
            let get = self.reach.get(store, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
            Ok::<_, Error>(get.await?.and_then(|bytes| place.open::<u64>(bytes).ok()))
        };
        let expected = self.held(vault.id, |held| held.marks.get(&store).copied());
        let mut found = read().await?;
        if found < expected {
            self.clock().sleep_until(self.now() + self.staleness_on(&[store].into())).await;
            found = read().await?;
        }
        if found < expected {
            self.reach.rare("a store had lost a lender's marker");
            self.edit_held(vault.id, |held| {
                held.restored.insert(store);
                held.depleted.insert(store);
                held.spread.retain(|(_, home), _| *home != store);
            })?;
        }
        if !raises && found.is_some() && found == expected {
            return Ok(None);
        }
        let count = found.max(expected).map_or(0, |count| count.saturating_add(1));
        let marker = place.seal(&count, &mut self.rng());
        match self.reach.put(&Cover::READ_LEASE, store, place.name, marker, Traffic::Control).await
        {
            // A full store must not hold up the deletions that make room. It keeps the marker that it has.
            Err(error) if error.is_full() && found >= expected => Ok(None),
            Err(error) if error.is_full() => {
                self.edit_held(vault.id, |held| _ = held.marks.remove(&store)).map(|()| found)
            }
            put => put.map(|()| Some(count)),
        }
    }
}

impl State {
    /// Every store that a vault may have used.
    fn vault_stores(&self, vault: &Kept) -> BTreeSet<StoreId> {
        let known = &self.vaults.all[&vault.id];
        let since = self.epochs.strata.values().filter(|it| known.predates(it.id));
        since
            .chain(self.epochs.strata.get(&self.standing.top.id()))
            .flat_map(|it| it.stores.clone())
            .collect()
    }
}
