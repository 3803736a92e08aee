//! An admin's count on each store, which only it can name and which only grows. One that is gone or old
//! shows a store that has lost all that it was given since some moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{StoreId, envelope::Place, limits::SMALL_RECORD_BYTES_MAX};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::Restores;
use crate::{Error, Result, Space, Traffic, reach::Cover, tables::Table};

/// How many of a store's [`Unanswered`] counts are remembered.
const UNANSWERED_MAX: usize = 64;

/// The counts that this run has sent to a store, and that may still land. None is sent again.
type Unanswered = BTreeSet<u64>;

/// Lets one caller at a time read or raise each store's count.
#[derive(Default)]
pub(crate) struct CountTurns(Mutex<BTreeMap<StoreId, Arc<tokio::sync::Mutex<Unanswered>>>>);

impl CountTurns {
    fn take(&self, store: StoreId) -> impl Future<Output = OwnedMutexGuard<Unanswered>> + use<> {
        self.0.lock().entry(store).or_default().clone().lock_owned()
    }
}

impl Restores {
    /// Whether a store has taken a count of this device's.
    pub fn has_count_on(&self, store: StoreId) -> bool {
        self.counts.get(&store).is_some_and(Option::is_some)
    }
}

impl Space {
    /// Notes that a store has gone back, if its count shows that. Its user may wipe a removed one, unless
    /// a vault has used it.
    #[boxed]
    pub(crate) async fn read_count(&self, store: StoreId) -> Result<()> {
        self.review_place(store).await?;
        let mut unanswered = self.count_turns.take(store).await;
        let is_watched = self.top().stratum.stores.contains(&store)
            || self.with(|state| state.keeps_a_vault_on(store));
        if is_watched && self.expected_count(store).1.is_some() {
            self.compare_count(store, &mut unanswered).await?;
        }
        Ok(())
    }

    /// Has any backup from before now show. The count is read first, since it may show an earlier loss.
    ///
    /// A restore between that read and the put shows only with a `guard`, which is put before both and
    /// read after them. That can take S longer.
    #[boxed]
    pub(crate) async fn raise_count(&self, store: StoreId, guard: Option<Place>) -> Result<()> {
        self.review_place(store).await?;
        let mut unanswered = self.count_turns.take(store).await;
        let Some(guard) = guard else {
            return self.compare_and_raise(store, &mut unanswered).await;
        };
        // A running copy of this device may put a lower count there, but hardly an earlier time.
        let time = self.wall();
        let sealed = guard.seal(&time, &mut self.rng());
        let put =
            self.reach.put(&Cover::READ_LEASE, store, guard.name, sealed, Traffic::Control).await;
        if let Err(error) = put {
            return self.compare_count(store, &mut unanswered).await.and(Err(error));
        }
        // A put that fails may have landed.
        let raised = self.compare_and_raise(store, &mut unanswered).await;
        let least = Some(time.saturating_sub(1));
        if self.read_at_least(store, &guard, least).await? < least {
            self.reach.rare("a store went back while a count was raised");
            self.note_gone_back(store, false)?;
        }
        raised
    }

    async fn compare_and_raise(&self, store: StoreId, unanswered: &mut Unanswered) -> Result<()> {
        let expected = self.expected_count(store).1;
        let found = self.compare_count(store, unanswered).await?;
        self.put_count(store, found.max(expected), unanswered).await
    }

    /// Reads a number, and again after S if it is below the one expected.
    async fn read_at_least(
        &self,
        store: StoreId,
        place: &Place,
        expected: Option<u64>,
    ) -> Result<Option<u64>> {
        let read = async || {
            let get = self.reach.get(store, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
            Ok::<_, Error>(get.await?.and_then(|bytes| place.open::<u64>(bytes).ok()))
        };
        let found = read().await?;
        if found >= expected {
            return Ok(found);
        }
        self.pause_between_looks(&[store]).await;
        read().await
    }

    /// Returns the count that the store has by the end.
    async fn compare_count(
        &self,
        store: StoreId,
        unanswered: &mut Unanswered,
    ) -> Result<Option<u64>> {
        let (place, expected) = self.expected_count(store);
        let found = self.read_at_least(store, &place, expected).await?;
        if found >= expected {
            unanswered.retain(|count| Some(*count) != found);
            return Ok(found);
        }
        self.reach.rare("a store had lost an admin's count");
        let is_sure = found.is_none_or(|count| !unanswered.contains(&count));
        self.note_gone_back(store, is_sure)?;
        match self.put_count(store, expected, unanswered).await {
            // A full store must not hold up the deletions that make room.
            Err(error) if error.is_full() => self.expect_count(store, found)?,
            put => put?,
        }
        unanswered.retain(|count| Some(*count) != found);
        Ok(self.expected_count(store).1)
    }

    async fn put_count(
        &self,
        store: StoreId,
        above: Option<u64>,
        unanswered: &mut Unanswered,
    ) -> Result<()> {
        let above = above.max(unanswered.last().copied());
        let (place, count) = (self.keys.store_count(), above.map_or(0, |it| it.saturating_add(1)));
        let sealed = place.seal(&count, &mut self.rng());
        if unanswered.len() == UNANSWERED_MAX {
            unanswered.pop_first();
        }
        unanswered.insert(count);
        self.reach.put(&Cover::READ_LEASE, store, place.name, sealed, Traffic::Control).await?;
        unanswered.remove(&count);
        self.expect_count(store, Some(count))
    }

    /// Where a store's count lies, and the least that it may be. Earlier releases kept one for each vault.
    fn expected_count(&self, store: StoreId) -> (Place, Option<u64>) {
        self.with(|state| match (state.restores.counts.get(&store), state.vault_marker_on(store)) {
            (None, Some((vault, count))) => (self.keys.vault_marker(vault), Some(count)),
            (count, _) => (self.keys.store_count(), count.copied().flatten()),
        })
    }

    fn expect_count(&self, store: StoreId, count: Option<u64>) -> Result<()> {
        self.update(|state, update| {
            state.restores.counts.insert(store, count);
            update.tx.put(Table::Restores.key(()), &state.restores);
            Ok(())
        })
    }
}
