//! Making the looks for [late puts](cranny_revocation::late) as they fall due. Before the last age, the admin that
//! finished a move also keeps looking for the commits.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    StoreId,
    epoch::{EpochId, StoreState},
    manifest::Job,
};
use cranny_revocation::late::{Look, Watch};
use parking_lot::Mutex;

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

/// When this run first knew each epoch to be empty, by a clock that nobody can set.
#[derive(Default)]
pub(super) struct EmptiedSince(Mutex<BTreeMap<EpochId, Duration>>);

fn key_of(watch: &Watch) -> Key {
    Table::LateLook.key((watch.epoch, watch.store))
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
            update.tx.put(key_of(&watch), &watch);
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
                owed.push((key_of(&watch), None));
                continue;
            }
            let stratum = self.stratum(watch.epoch);
            let (last_age, sure_age) = self.ages_of(watch.epoch);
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
            owed.push((key_of(&watch), Some(watch.after_look(wall, last_age, sure_age))));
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

    /// What this admin owes an emptied epoch on a store, once it has that on record.
    pub(super) fn watch_of(&self, place: (EpochId, StoreId)) -> Result<Option<Watch>> {
        tables::get(&*self.db, &Table::LateLook.key(place))
    }

    /// How many of these epochs are past the time of that look.
    pub(super) fn count_overdue(&self, places: &[(EpochId, StoreId)]) -> Result<usize> {
        let mut due = self.watches_due()?;
        let places = BTreeSet::from_iter(places);
        due.retain(|it| {
            places.contains(&(it.epoch, it.store))
                && it.wants_every_name(self.wall(), self.ages_of(it.epoch).0)
        });
        Ok(BTreeSet::from_iter(due.iter().map(|it| it.epoch)).len())
    }

    /// Runs a look at every name of some epochs on some stores, which then stands for those that were due.
    pub(super) async fn as_late_look<T>(
        &self,
        places: &[(EpochId, StoreId)],
        look: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (wall, mut owed) = (self.wall(), Vec::new());
        for &(epoch, store) in places {
            let (last_age, sure_age) = self.ages_of(epoch);
            match self.watch_of((epoch, store))? {
                None => {
                    owed.push(Watch { epoch, store, since: wall, age: last_age, next: Look::First })
                }
                Some(watch) if watch.is_due(wall) && watch.wants_every_name(wall, last_age) => {
                    owed.push(watch.after_look(wall, last_age, sure_age))
                }
                Some(_) => {}
            }
        }
        let outcome = look.await?;
        // A lender's last look has more to ask for, which `done` need not wait for.
        if !owed.is_empty() && self.with(State::kept_vaults).is_empty() {
            self.update(|_, update| {
                owed.iter().for_each(|watch| update.tx.put(key_of(watch), watch));
                Ok(())
            })?;
        }
        Ok(outcome)
    }

    /// Whether this run has known for so long that an epoch is empty.
    pub(super) fn is_empty_for(&self, epoch: EpochId, age: Duration) -> bool {
        self.revoker.emptied_since.0.lock().get(&epoch).is_some_and(|at| *at + age <= self.now())
    }

    /// The age after which no put can show in an emptied epoch, and the age that it surely has, in seconds.
    pub(super) fn ages_of(&self, epoch: EpochId) -> (u64, u64) {
        let staleness = self.stratum(epoch).staleness.max(self.content_only_bound([epoch]));
        let since = self.revoker.emptied_since.0.lock().get(&epoch).copied();
        ((LAST_AGE + staleness).as_secs(), since.map_or(0, |it| (self.now() - it).as_secs()))
    }

    fn watches_due(&self) -> Result<Vec<Watch>> {
        let watches = tables::values::<Watch>(&self.db, Table::LateLook.key(()));
        let mut watches = watches.collect::<Result<Vec<_>>>()?;
        watches.retain(|watch| watch.is_due(self.wall()));
        Ok(watches)
    }
}
