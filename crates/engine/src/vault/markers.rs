//! When a lender reads and raises its [count](crate::restores) on the stores that a vault has used.

use std::collections::BTreeSet;

use cranny_format::{StoreId, VaultId, content_only::Size};

use super::{
    custody::{Kept, Part},
    places::BLOBS_AT_ONCE,
};
use crate::{
    Result, Space, Traffic,
    reach::Verb,
    state::{State, Update},
    tasks::concurrently,
};

/// What is done with a count.
#[derive(Clone, Copy, PartialEq)]
enum Marking {
    Read,
    /// After a deletion, whose read-back follows.
    Raise,
    RaiseGuarded,
}

impl Space {
    /// Looks at the counts on the stores that answer, of all that the vault may have used. One that is
    /// out is looked at when it comes back, and one for content only at an admin's own looks.
    #[boxed]
    pub(super) async fn inspect_each_store(&self, vault: &Kept) {
        self.mark_each_store(vault, Size::Small, false).await;
    }

    /// The same for the stores that take blobs of up to `size`, and it may raise them.
    #[boxed]
    pub(super) async fn mark_each_store(&self, vault: &Kept, size: Size, raises: bool) {
        let mut stores = self.with(|state| state.vault_stores(vault.id));
        stores.retain(|store| size == Size::Large || !self.reach.is_content_only(*store));
        let stores = self.answering(stores).await;
        let marking = if raises { Marking::RaiseGuarded } else { Marking::Read };
        let _ = self.mark_stores(vault, stores, marking).await;
    }

    /// Raises them on the home stores that answer.
    #[boxed]
    pub(super) async fn mark_homes(&self, vault: &Kept) {
        let homes = self.answering(self.top().stratum.homes.iter().copied().collect()).await;
        let _ = self.mark_stores(vault, homes, Marking::RaiseGuarded).await;
    }

    /// Looks at the counts before a word. The stores in use must answer. A retired one may be gone.
    #[boxed]
    pub(super) async fn inspect_for_word(&self, vault: &Kept) -> Result<()> {
        let in_use = self.reach.existing(&self.top().stratum.stores);
        let mut retired = self.with(|state| state.vault_stores(vault.id));
        retired.retain(|store| !in_use.contains(store));
        let _ = self.mark_stores(vault, self.answering(retired).await, Marking::Read).await;
        self.mark_stores(vault, in_use, Marking::Read).await
    }

    /// Raises the counts after a deletion. Each is read first, since it may show an earlier loss.
    #[boxed]
    pub(super) async fn raise_markers(
        &self,
        vault: &Kept,
        stores: BTreeSet<StoreId>,
    ) -> Result<()> {
        self.mark_stores(vault, stores.into_iter().collect(), Marking::Raise).await
    }

    pub(super) async fn answering(&self, stores: BTreeSet<StoreId>) -> Vec<StoreId> {
        let looks =
            stores.into_iter().map(async |it| self.need_if_it_answers(it).await.map(|_| it));
        concurrently(BLOBS_AT_ONCE, looks).await.into_iter().flatten().collect()
    }

    /// Reads or raises the count on each store, and has the vault go by it from now on.
    async fn mark_stores(
        &self,
        vault: &Kept,
        stores: Vec<StoreId>,
        marking: Marking,
    ) -> Result<()> {
        let marks = stores.into_iter().map(|store| self.mark_store(vault, store, marking));
        concurrently(BLOBS_AT_ONCE, marks).await.into_iter().collect()
    }

    async fn mark_store(&self, vault: &Kept, store: StoreId, marking: Marking) -> Result<()> {
        self.take_asks(&[store])?;
        let is_marked = self.held(vault.id, |held| held.marks.contains_key(&store));
        if is_marked && marking == Marking::Read {
            self.read_count(store).await?;
        } else {
            // Until the store has a count, the guard's place may hold an earlier release's.
            let is_guarded =
                marking == Marking::RaiseGuarded && self.with(|it| it.restores.has_count_on(store));
            let raise =
                || self.raise_count(store, is_guarded.then(|| self.keys.vault_marker(vault.id)));
            // Each try reads the count anew, and puts a higher one than the last.
            let raised = self.reach.persist((store, Verb::Put, Traffic::Control), raise).await;
            // A full store must not hold up the deletions that make room. It keeps the count that it has.
            raised.or_else(|it| it.is_full().then_some(()).ok_or(it))?;
        }
        let has_past = self.with(|state| state.vaults.all[&vault.id].words().next().is_some());
        match (is_marked, self.with(|state| state.restores.has_count_on(store))) {
            (true, false) => self.edit_held(vault.id, |held| _ = held.marks.remove(&store)),
            (false, true) => self.edit_held(vault.id, |held| {
                // Nothing shows what happened to the vault's places before that.
                if held.marks.insert(store, 0).is_none() && has_past {
                    held.restored.insert(store);
                }
            }),
            _ => Ok(()),
        }
    }
}

impl State {
    /// Whether this device has the key of a vault that may have used a store.
    pub(crate) fn keeps_a_vault_on(&self, store: StoreId) -> bool {
        self.kept_vaults().iter().any(|vault| self.vault_stores(vault.id).contains(&store))
    }

    /// The count that an earlier release has put on a store for a vault.
    pub(crate) fn vault_marker_on(&self, store: StoreId) -> Option<(VaultId, u64)> {
        self.vaults.custody.held.iter().find_map(|(id, held)| Some((*id, *held.marks.get(&store)?)))
    }

    /// Has this lender sweep and refill a store that has gone back.
    pub(crate) fn doubt_kept_vaults_on(&mut self, update: &mut Update, store: StoreId) {
        for vault in self.kept_vaults() {
            if self.vault_stores(vault.id).contains(&store) {
                self.doubt_vault_on(update, vault.id, store, true);
            }
        }
    }

    /// The same for one vault. Another keeper, or an earlier run, may have made the sweep.
    pub(super) fn doubt_vault_on(
        &mut self,
        update: &mut Update,
        vault: VaultId,
        store: StoreId,
        sweeps: bool,
    ) {
        let Some(held) = self.vaults.custody.held.get_mut(&vault) else { return };
        held.restored.extend(sweeps.then_some(store));
        held.depleted.insert(store);
        held.spread.retain(|(_, home), _| *home != store);
        self.vaults.asks.doubts += 1;
        update.tx.put(Part::Custody.key(()), &self.vaults.custody);
        update.standing_changed = true;
    }

    /// Every store that a vault may have used.
    pub(super) fn vault_stores(&self, vault: VaultId) -> BTreeSet<StoreId> {
        let known = &self.vaults.all[&vault];
        let since = self.epochs.strata.values().filter(|it| known.predates(it.id));
        since
            .chain(self.epochs.strata.get(&self.standing.top.id()))
            .flat_map(|it| it.stores.clone())
            .collect()
    }
}
