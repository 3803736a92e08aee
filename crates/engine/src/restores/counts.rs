//! An admin's count on each store, which only it can name and which only grows. One that is gone or old
//! shows a store that has lost all that it was given since some moment.
//!
//! A store can go back between the read and the put of a raise. So two places take turns, and the one that
//! was not written still shows it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{StoreId, envelope::Place};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::{Restores, early_grants::Reading};
use crate::{
    Error, Result, Space, Traffic, Urgency,
    reach::Cover,
    tables::{self, Table},
};

/// How many of a store's [`Unanswered`] counts are remembered.
const UNANSWERED_MAX: usize = 64;

/// The counts that this run has sent to a store, and that may still land. None is sent again.
type Unanswered = BTreeSet<u64>;

/// One of the two places of a count.
#[derive(Clone, Copy, PartialEq)]
enum Slot {
    /// The only one that earlier releases know.
    First,
    Second,
}

/// Lets one caller at a time read or raise each store's count.
#[derive(Default)]
pub(crate) struct CountTurns {
    stores: Mutex<BTreeMap<StoreId, Arc<tokio::sync::Mutex<Unanswered>>>>,
    /// The latest reading of the grants that rests on the counts. It is locked while one is under way.
    pub(super) early_grants: tokio::sync::Mutex<Option<Reading>>,
}

impl CountTurns {
    fn take(&self, store: StoreId) -> impl Future<Output = OwnedMutexGuard<Unanswered>> + use<> {
        self.stores.lock().entry(store).or_default().clone().lock_owned()
    }
}

/// Does the work of a turn, for which the end of a move may be waiting. After a store's refusals, each of
/// upkeep's requests waits for seconds.
fn briskly<F: Future>(work: F) -> impl Future<Output = F::Output> {
    Urgency::current().min(Urgency::Move).over(work)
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
        if is_watched && self.expected_count(store, Slot::First)?.1.is_some() {
            briskly(self.compare_count((store, Slot::First), &mut unanswered)).await?;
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
            return briskly(self.compare_and_raise(store, &mut unanswered)).await;
        };
        // A running copy of this device may put a lower count there, but hardly an earlier time.
        let time = self.wall();
        let sealed = guard.seal(&time, &mut self.rng());
        let put =
            self.reach.put(&Cover::READ_LEASE, store, guard.name, sealed, Traffic::Control).await;
        if let Err(error) = put {
            return self.compare_count((store, Slot::First), &mut unanswered).await.and(Err(error));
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
        let [first, second] = [Slot::First, Slot::Second].map(|it| self.expected_count(store, it));
        let has_first = self.with(|state| state.restores.has_count_on(store));
        let older = if has_first && second?.1 < first?.1 { Slot::Second } else { Slot::First };
        let found = self.compare_count((store, older), unanswered).await?;
        self.put_count((store, older), found, unanswered).await
    }

    /// Reads a number, and again after S if it is below the one expected.
    async fn read_at_least(
        &self,
        store: StoreId,
        place: &Place,
        expected: Option<u64>,
    ) -> Result<Option<u64>> {
        let read = || self.reach.read_small(store, place.name, |it| place.open::<u64>(it).ok());
        let found = read().await?;
        if found >= expected {
            return Ok(found);
        }
        self.pause_between_looks(&[store]).await;
        read().await
    }

    /// Returns the highest count that the store has by the end, or had before. It reads the places that should
    /// have one, and the `next` to be written.
    async fn compare_count(
        &self,
        (store, next): (StoreId, Slot),
        unanswered: &mut Unanswered,
    ) -> Result<Option<u64>> {
        let read = |slot| async move {
            let (place, expected) = self.expected_count(store, slot)?;
            if expected.is_none() && slot != next {
                return Ok((slot, None, None));
            }
            Ok::<_, Error>((slot, expected, self.read_at_least(store, &place, expected).await?))
        };
        let (first, second) = tokio::try_join!(biased; read(Slot::First), read(Slot::Second))?;
        let mut highest = [first.1, first.2, second.1, second.2].into_iter().max().flatten();
        let mut behind = vec![first, second];
        behind.retain(|(_, expected, found)| found < expected);
        if !behind.is_empty() {
            self.reach.rare("a store had lost an admin's count");
            let is_sure =
                behind.iter().any(|it| it.2.is_none_or(|count| !unanswered.contains(&count)));
            self.note_gone_back(store, is_sure)?;
        }
        for (slot, _, found) in behind {
            match self.put_count((store, slot), highest, unanswered).await {
                // A full store must not hold up the deletions that make room.
                Err(error) if error.is_full() => self.expect_count((store, slot), found)?,
                put => put?,
            }
            highest = highest.max(self.expected_count(store, slot)?.1);
        }
        unanswered.retain(|count| ![first.2, second.2].contains(&Some(*count)));
        Ok(highest)
    }

    async fn put_count(
        &self,
        (store, slot): (StoreId, Slot),
        above: Option<u64>,
        unanswered: &mut Unanswered,
    ) -> Result<()> {
        let count = above.max(unanswered.last().copied()).map_or(0, |it| it.saturating_add(1));
        let place = match slot {
            Slot::First => self.keys.store_count(),
            Slot::Second => self.keys.second_store_count(),
        };
        let sealed = place.seal(&count, &mut self.rng());
        if unanswered.len() == UNANSWERED_MAX {
            unanswered.pop_first();
        }
        unanswered.insert(count);
        let cover = Cover::READ_LEASE;
        let put = self.reach.put(&cover, store, place.name, sealed, Traffic::Control);
        self.put_sign(store, place.name, put).await?;
        unanswered.remove(&count);
        self.expect_count((store, slot), Some(count))
    }

    /// Where a store's count lies, and the least that it may be. Earlier releases kept one for each vault.
    fn expected_count(&self, store: StoreId, slot: Slot) -> Result<(Place, Option<u64>)> {
        if slot == Slot::Second {
            let count = tables::get::<Option<u64>>(&*self.db, &Table::Restores.key(store))?;
            return Ok((self.keys.second_store_count(), count.flatten()));
        }
        Ok(self.with(|state| {
            match (state.restores.counts.get(&store), state.vault_marker_on(store)) {
                (None, Some((vault, count))) => (self.keys.vault_marker(vault), Some(count)),
                (count, _) => (self.keys.store_count(), count.copied().flatten()),
            }
        }))
    }

    fn expect_count(&self, (store, slot): (StoreId, Slot), count: Option<u64>) -> Result<()> {
        self.update(|state, update| {
            if slot == Slot::Second {
                update.tx.put(Table::Restores.key(store), &count);
            } else {
                state.restores.counts.insert(store, count);
                update.tx.put(Table::Restores.key(()), &state.restores);
            }
            Ok(())
        })
    }
}
