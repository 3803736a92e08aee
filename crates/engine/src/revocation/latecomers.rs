//! Puts that land after the move has deleted their names.
//!
//! No store can refuse one, and its writer may never run again. So the admin that finished a move keeps
//! looking for the commits, and every admin asks for every name once more when no connection can still
//! deliver one. A proxy can hold one for longer, so such looks go on, at ever longer intervals.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    StoreId,
    epoch::{EpochId, StoreState},
    manifest::Job,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Result, Space,
    leased::hung::LAST_AGE,
    restores::Search,
    state::{State, Update},
    tables::{self, Key, Table},
};

/// The seconds from the end of a move to the first look. Each further one comes at twice the age.
const FIRST_AGE: u64 = 10;
/// A running admin puts the last look off by up to these seconds, if it then needs no second one.
const SECOND_LOOK_SPARED: u64 = 30;
/// Each later look for every name waits so many times as long as the last. A year then has five.
const LATER_FACTOR: u64 = 8;

/// When this run first knew each epoch to be empty, by a clock that nobody can set.
#[derive(Default)]
pub(super) struct EmptiedSince(Mutex<BTreeMap<EpochId, Duration>>);

/// A row of [`Table::LateLook`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Watch {
    epoch: EpochId,
    store: StoreId,
    /// A wall time at which the move had ended, in seconds.
    since: u64,
    /// The age at which the next look is due.
    age: u64,
    next: Look,
}

/// What a watch is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Look {
    /// Looks for the commits, and at the last age for every name.
    First,
    /// One for every name at once, since the move seems long over.
    Overdue,
    /// One more for every name, in case the first was early because the clock was set forward, and
    /// all later ones.
    Second,
}

impl Watch {
    fn key(&self) -> Key {
        Table::LateLook.key((self.epoch, self.store))
    }

    /// A clock that is set back must not put a look off for good.
    fn is_due(&self, wall: u64) -> bool {
        wall.abs_diff(self.since) >= self.age
    }

    fn wants_every_name(&self, wall: u64, last_age: u64) -> bool {
        self.next == Look::Overdue || wall.abs_diff(self.since) >= last_age
    }

    /// What is owed after a look that began at `wall`, and at least `sure_age` after the move. No single
    /// step of the clock spends the look at the last age.
    fn after_look(self, wall: u64, last_age: u64, sure_age: u64) -> Self {
        let anew = |age, next| Self { since: wall, age, next, ..self };
        let later = anew(self.age.max(last_age).saturating_mul(LATER_FACTOR), Look::Second);
        match self.next {
            _ if !self.wants_every_name(wall, last_age) => {
                Self { age: last_age.min(2 * wall.abs_diff(self.since)), ..self }
            }
            _ if sure_age >= last_age => later,
            _ if wall < self.since => anew(last_age, Look::First),
            Look::First | Look::Overdue => anew(last_age, Look::Second),
            Look::Second => later,
        }
    }
}

impl State {
    /// Arranges the looks that follow a job which this admin has finished.
    pub(super) fn expect_latecomers(&self, update: &mut Update, job: &Job) -> Result<()> {
        let epochs = job.from.iter().copied().filter(|_| job.moves);
        self.watch_epochs(update, &epochs.collect(), FIRST_AGE, Look::First)
    }

    fn watch_epochs(
        &self,
        update: &mut Update,
        epochs: &BTreeSet<EpochId>,
        age: u64,
        next: Look,
    ) -> Result<()> {
        let strata = epochs.iter().filter_map(|epoch| self.epochs.strata.get(epoch));
        for (epoch, store) in strata.flat_map(|it| it.stores.iter().map(|store| (it.id, *store))) {
            let watch = Watch { epoch, store, since: update.wall, age, next };
            update.tx.put(watch.key(), &watch);
        }
        let key = Table::Watched.key(());
        let watched: BTreeSet<EpochId> = update.tx.get(&key)?.unwrap_or_default();
        update.tx.put(key, &(&watched | epochs));
        Ok(())
    }
}

impl Space {
    /// Has an admin owe the last look at the epochs that others have emptied, for those may never run again.
    pub(crate) fn watch_emptied_epochs(&self) -> Result<()> {
        let mut emptied = self.with(|state| state.standing.emptied.clone());
        for epoch in &emptied {
            self.revoker.emptied_since.0.lock().entry(*epoch).or_insert(self.now());
        }
        let watched = tables::get::<BTreeSet<EpochId>>(&*self.db, &Table::Watched.key(()))?;
        let watched = watched.unwrap_or_default();
        // With no closing, it is empty only by an admin's word, and its logs may hold unread writes.
        self.with(|it| {
            emptied.retain(|id| !watched.contains(id) && it.standing.closed.contains(id))
        });
        if emptied.is_empty() || !self.with(State::is_acting_admin) {
            return Ok(());
        }
        self.update(|state, update| {
            let age = LAST_AGE.as_secs();
            match state.latest_full_look().is_some_and(|at| at.saturating_add(age) <= update.wall) {
                true => state.watch_epochs(update, &emptied, 0, Look::Overdue),
                false => state.watch_epochs(update, &emptied, age, Look::First),
            }
        })
    }

    /// The stores on which [`Self::look_for_latecomers`] has something to do. Those on a vacated one
    /// that is out stay due.
    pub(crate) fn stores_with_looks_due(&self) -> Result<BTreeSet<StoreId>> {
        let mut stores = BTreeSet::from_iter(self.watches_due()?.iter().map(|watch| watch.store));
        stores.retain(|it| !self.is_vacated(*it) || !self.reach.existing(&[*it]).is_empty());
        Ok(stores)
    }

    /// Makes the looks that are due on a store. While it sweeps what they find, `done` is withdrawn.
    #[boxed]
    pub(crate) async fn look_for_latecomers(&self, store: StoreId) -> Result<()> {
        let mut watches = self.watches_due()?;
        watches.retain(|watch| watch.store == store);
        if watches.is_empty() {
            return Ok(());
        }
        let exists = self.reach.spec(store).is_some_and(|it| it.state != StoreState::Destroyed);
        let needed = self.need_if_it_answers(store).await;
        if exists && needed.is_none() {
            return Ok(());
        }
        let (wall, mut whole, mut owed) = (self.wall(), BTreeSet::new(), Vec::new());
        for watch in watches {
            if !exists || !self.with(|it| it.standing.emptied.contains(&watch.epoch)) {
                owed.push((watch.key(), None));
                continue;
            }
            let stratum = self.stratum(watch.epoch);
            let staleness = stratum.staleness.max(self.content_only_bound([watch.epoch]));
            let last_age = (LAST_AGE + staleness).as_secs();
            let since = self.revoker.emptied_since.0.lock().get(&watch.epoch).copied();
            let sure_age = since.map_or(0, |it| (self.now() - it).as_secs());
            if !watch.wants_every_name(wall, last_age) {
                if self.has_come_back(&stratum, store, Search::Markers).await? {
                    self.sweep_again(&stratum, store, &[]).await?;
                    self.call_for_words()?;
                }
            } else if sure_age < last_age && sure_age + SECOND_LOOK_SPARED >= last_age {
                continue;
            } else {
                whole.insert(watch.epoch);
            }
            owed.push((watch.key(), Some(watch.after_look(wall, last_age, sure_age))));
        }
        self.look_at_every_name(&whole, &[store], &[]).await?;
        if !whole.is_empty() {
            self.look_for_late_vault_puts(store).await?;
        }
        self.update(|_, update| {
            for (key, watch) in owed {
                match watch {
                    Some(watch) => update.tx.put(key, &watch),
                    None => update.tx.remove(key),
                }
            }
            Ok(())
        })
    }

    /// Asks a job's stores for every name of the earlier epochs in which a put may still have been under way
    /// at their last look. The job's leavers have those keys too.
    #[boxed]
    pub(crate) async fn look_at_lately_emptied(&self, job: &Job) -> Result<()> {
        let watches = tables::values::<Watch>(&self.db, Table::LateLook.key(()));
        let watches = watches.collect::<Result<Vec<_>>>()?;
        let epochs = self.with(|state| {
            let leavers = state.leavers(job);
            let was_held = |epoch: &EpochId| {
                state.epochs.strata.get(epoch).is_some_and(|it| !leavers.is_subset(&it.excluded))
            };
            let owed = watches.iter().filter(|it| it.next != Look::Second).map(|it| it.epoch);
            BTreeSet::from_iter(
                owed.filter(|it| state.standing.emptied.contains(it) && was_held(it)),
            )
        });
        if epochs.is_empty() {
            return Ok(());
        }
        let stores = self.stores_of(job.from.clone());
        self.look_at_every_name(&epochs, &stores, &job.from).await.map(drop)
    }

    fn watches_due(&self) -> Result<Vec<Watch>> {
        let watches = tables::values::<Watch>(&self.db, Table::LateLook.key(()));
        let mut watches = watches.collect::<Result<Vec<_>>>()?;
        watches.retain(|watch| watch.is_due(self.wall()));
        Ok(watches)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: u64 = 100_000;
    const LAST: u64 = 960;

    /// Whether the look at the last age outlasts runs at these wall times, each too short to measure anything.
    fn outlasts(walls: &[u64]) -> bool {
        let (epoch, store) = Default::default();
        let first = Watch { epoch, store, since: END, age: FIRST_AGE, next: Look::First };
        let run = |watch: Watch, wall: &u64| match watch.is_due(*wall) {
            true => watch.after_look(*wall, LAST, 0),
            false => watch,
        };
        walls.iter().fold(first, run).age <= LAST
    }

    #[test]
    fn a_clock_that_is_wrong_for_a_while_ends_no_watch() {
        for wrong in [END - 3600, END + 3600] {
            assert!(outlasts(&[wrong, wrong + 20, END + 40, END + 60]));
            assert!(!outlasts(&[wrong, END + 40, END + 40 + LAST, END + 40 + 2 * LAST]));
        }
    }
}
