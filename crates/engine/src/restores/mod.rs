//! A store that has gone back, to a backup or to an empty disk.
//!
//! Only [`Space::note_gone_back`] decides that, by this admin's [count](counts) there or on its user's
//! word, and all else follows from the record that it makes:
//!
//! | until the store is | what holds | who ends that |
//! |---|---|---|
//! | swept | no revocation whose keys it had is `done`, on [any device](word) | [`Space::sweep_store`] |
//! | swept of a vault's places | a lender gives no word | `vault::restored` |
//! | swept and refilled by a keeper | no word on loans counts, and `status` warns | `vault::asks` |
//! | refilled | its "not found" counts for no quorum | `upkeep::refill` |
//!
//! A count shows nothing of a backup from after its last raise, nor to an admin that went back too. So
//! each look also asks for the signs of what was deleted, for what is new, and for [some of all the
//! rest](scrub).

mod counts;
mod early_grants;
mod old_names;
pub(crate) mod scrub;
mod sweep;
mod way_in;
mod word;

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{EpochId, StoreState, Stratum},
    pickup::read_quorum,
};
use cranny_revocation::verdict::{Fault, RestoredStore};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

pub(crate) use self::{counts::CountTurns, sweep::Search};
use crate::{
    Db, Error, Result, Space, Traffic,
    leased::shortfalls::Shortfall,
    places::Sight,
    state::State,
    tables::{self, Table},
    tasks::concurrently,
};

/// What this device knows of stores that have gone back. It is the row of [`Table::Restores`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restores {
    /// This device's count on each store. One that is full may have none.
    counts: BTreeMap<StoreId, Option<u64>>,
    unswept: BTreeMap<StoreId, Sweep>,
    pub unfilled: BTreeSet<StoreId>,
    /// How often a store has gone back.
    pub total: u64,
    /// It has a row of its own.
    #[serde(skip)]
    scrubs: scrub::Scrubs,
}

/// A sweep that is owed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sweep {
    /// The [`Restores::total`] as of its cause. A sweep that began before that does not count.
    number: u64,
    search: Search,
    /// Whether the deleted pickup shares have been asked for.
    has_seen_shares: bool,
}

impl Restores {
    pub fn load(db: &dyn Db) -> Result<Self> {
        let row: Self = tables::get(db, &Table::Restores.key(()))?.unwrap_or_default();
        Ok(Self { scrubs: scrub::Scrubs::load(db)?, ..row })
    }
}

impl State {
    /// The stores whose sweep this device owes or has begun, whatever its role, or that it could make
    /// for another admin.
    pub fn unswept_stores(&self) -> BTreeSet<StoreId> {
        let begun = self.local.resurfaced.iter().map(|(_, store)| store);
        let doubted = self.doubted_stores().into_iter().filter(|_| self.is_acting_admin());
        begun.chain(self.restores.unswept.keys()).copied().chain(doubted).collect()
    }

    /// A store that may serve again what these devices' keys name.
    pub fn restored_store(&self, devices: &[DeviceId]) -> Option<RestoredStore> {
        let unswept = &self.restores.unswept;
        let held = || {
            let strata = self.epochs.strata.values();
            strata.filter(|it| devices.iter().any(|id| !it.excluded.contains(id)))
        };
        let all = &self.doubted_stores() | &unswept.keys().copied().collect();
        let mut stores = Vec::from_iter(all.iter().filter_map(|it| self.standing.stores.get(it)));
        stores.retain(|store| store.state != StoreState::Destroyed);
        let store = stores.iter().find(|store| held().any(|it| it.stores.contains(&store.id)))?;
        let unseen =
            || stores.iter().filter(|it| unswept.get(&it.id).is_none_or(|it| !it.has_seen_shares));
        let may_open_a_pickup = held().any(|epoch| {
            let homes = unseen().filter(|it| epoch.homes.contains(&it.id));
            homes.count() >= read_quorum(epoch.homes.len())
        });
        Some(RestoredStore { url: store.url.clone(), may_open_a_pickup })
    }
}

impl Space {
    /// Takes the user's word that a store has gone back to a backup or to an empty disk, and that what it
    /// held before is gone. That holds at once, and until [`Self::mend_restored`] or a running device's duties have dealt with it.
    pub fn declare_restored(&self, store: StoreId) -> Result<()> {
        self.with(State::require_admin)?;
        match self.with(|state| state.standing.stores.get(&store).map(|it| it.state)) {
            None => Err(Error::Invalid("this space has never used that store".into())),
            Some(StoreState::Destroyed) => Err(Error::Invalid(
                "that store was declared destroyed, so no device uses or sweeps it; wipe it again"
                    .into(),
            )),
            Some(_) => {
                self.note_gone_back(store, true)?;
                self.trust_as_wiped(store)?;
                self.accept_place(store)
            }
        }
    }

    /// The stores that have shown nothing of the space, and of which no admin has said that they were wiped.
    pub fn blank_stores(&self) -> Vec<StoreId> {
        self.with(|state| {
            let all = state.standing.stores.keys().copied();
            all.filter(|store| !state.suspicions_of(*store, Fault::Blank).is_empty()).collect()
        })
    }

    /// Looks at the stores that would stay without this one, and fails if the space could not rest on them.
    #[boxed]
    pub async fn check_removal(&self, store: StoreId) -> Result<()> {
        let mut rest = Stratum::clone(&self.top().stratum);
        rest.stores.retain(|it| *it != store);
        let looks = rest.stores.iter().map(|it| {
            let patience = self.reach.lease_length() + self.staleness();
            self.clock().timeout(patience, self.review_place(*it))
        });
        let looks = join_all(Vec::from_iter(looks)).await.into_iter().flatten();
        looks.into_iter().try_for_each(|it| it.or_else(Error::unless_transient))?;
        self.require_sound(&rest)
    }

    /// Looks at a store's place before a count is put there. Contents that return have missed all
    /// deletions since, as a backup has.
    async fn review_place(&self, store: StoreId) -> Result<()> {
        let is_in_use = || self.top().stratum.stores.contains(&store);
        if !is_in_use() && !self.suspects_itself(store) {
            return self.provide_late_keepsake(store).await;
        }
        // A token says that the place has been told from these.
        let stand_ins = self.stand_in_tags(store);
        match self.look_at_place(store).await? {
            Sight::Back => {}
            Sight::Space if is_in_use() => {
                self.provide_keepsake(store).await?;
                return self.provide_tokens(store, &stand_ins).await;
            }
            Sight::Space | Sight::Blank => return Ok(()),
        }
        if !is_in_use() {
            // The sweep deletes the markers by which it has been known.
            self.leave_keepsake(store).await?;
        }
        let over = self.with(|state| state.own_suspicions_of(store, Fault::Blank));
        self.note_gone_back(store, true)?;
        self.edit_places(|places| {
            places.settle(&over);
            places.returned.insert(store);
        })
    }

    /// Sweeps and refills a store that has gone back, and fails while any of that is left.
    #[boxed]
    pub async fn mend_restored(&self, store: StoreId) -> Result<()> {
        self.settle_to_write().await.or_else(Error::unless_transient)?;
        self.tell_of_restores().await?;
        let _needed = self.reach.need(store);
        self.reach.holds(store, self.top().stratum.key.marker().name, Traffic::Control).await?;
        self.refresh().await?;
        self.provide_late_keepsake(store).await?;
        self.tend().await?;
        if self.with(State::unswept_stores).contains(&store) {
            self.sweep_store(store, Search::Markers, &[]).await?;
            self.tend().await?;
        }
        let waits = self.replenish_once().await?;
        // Another admin may have met the store before its refill.
        self.accept_place(store)?;
        self.tell_of_restores().await?;
        self.tend_vault().await?;
        if waits || self.with(|state| state.restores.unfilled.contains(&store)) {
            return Err(Error::Waiting("some copies wait for a store that is out, or for a move"));
        }
        match self.with(State::awaits_vault_sweep) {
            true => Err(Error::Waiting("a keeper has yet to sweep the older files off that store")),
            false => Ok(()),
        }
    }

    /// It is not sure if a late put of this device's explains the old count. The store is then swept and
    /// refilled all the same, but still counts: with another home out, no read would ever end.
    ///
    /// Every name is asked for, since the backup may be from a time when the store lacked a marker.
    fn note_gone_back(&self, store: StoreId, is_sure: bool) -> Result<()> {
        let is_in_use = self.top().stratum.stores.contains(&store);
        self.note_shortfalls(is_in_use.then_some(Shortfall::Store(store)))?;
        let wall = self.wall();
        self.update(|state, update| {
            let Restores { unswept, unfilled, total, .. } = &mut state.restores;
            *total += 1;
            let search = Search::Complete;
            unswept.insert(store, Sweep { number: *total, search, has_seen_shares: false });
            unfilled.extend((is_in_use && is_sure).then_some(store));
            update.tx.put(Table::Restores.key(()), &state.restores);
            state.ask_keepers(update, store, wall);
            update.standing_changed = true;
            Ok(())
        })
    }

    /// Runs the refill of a store, and says whether that is over. It is not if one has gone back meanwhile.
    #[boxed]
    pub(crate) async fn refill_store(&self, store: StoreId) -> Result<bool> {
        let total = || self.with(|state| state.restores.total);
        let before = total();
        if !self.refill(store).await? {
            return Ok(false);
        }
        // A backup from before the refill may lack the marker, and must show all the same.
        if self.with(|it| {
            it.restores.has_count_on(store) && it.standing.top.stratum.stores.contains(&store)
        }) {
            self.raise_count(store, None).await.or_else(Error::unless_transient)?;
        }
        if total() != before {
            return Ok(false);
        }
        self.edit_restores(|restores| _ = restores.unfilled.remove(&store)).map(|()| true)
    }

    /// Finishes the sweeps and the deletions that were interrupted, as far as their stores answer.
    #[boxed]
    pub(crate) async fn resume_sweeps(&self) -> Result<()> {
        let is_held = self.require_heirs().is_err() || self.with(State::is_removal_held);
        if is_held && self.with(State::is_acting_admin) {
            // A removal waits for a disk, which may be back.
            for store in self.blank_stores() {
                self.review_place(store).await.or_else(Error::unless_transient)?;
            }
        }
        match self.watched_drive().or_else(Error::unless_transient)? {
            // A watch is no reason to wait for it.
            Some(drive) if !self.answers(drive).await => {}
            _ => self.release_left_deposits().await.or_else(Error::unless_transient)?,
        }
        self.tell_of_restores().await?;
        self.look_at_sampled_epochs().await.or_else(Error::unless_transient)?;
        let stores = Vec::from_iter(self.with(State::unswept_stores));
        self.sweep_reachable(&stores, Search::Markers).await
    }

    /// [`Self::look_at_store`] for each of `stores`. One that is out is left for later.
    #[boxed]
    pub(crate) async fn sweep_reachable(&self, stores: &[StoreId], search: Search) -> Result<()> {
        let _answering = self.need_vacated_that_answer(stores).await;
        for store in self.reach.existing(stores) {
            self.look_at_store(store, search).await.or_else(Error::unless_transient)?;
        }
        Ok(())
    }

    /// Looks at the stores that answer, if the move after one of these devices is over. Its own look may
    /// be long past when `done` is asked for, or when the last thing that this waited for is settled.
    #[boxed]
    pub async fn look_again_before_done(&self, devices: &[DeviceId]) -> Result<()> {
        if !self.with(|it| it.is_acting_admin() && devices.iter().any(|id| it.is_locked_out(*id))) {
            return Ok(());
        }
        let stores = self.with(|state| Vec::from_iter(state.standing.stores.keys().copied()));
        let looks = stores.iter().map(|store| self.sweep_if_it_answers(*store, &[]));
        let mut looked = concurrently(stores.len(), looks).await;
        looked.push(self.look_at_sampled_epochs().await);
        looked.into_iter().try_for_each(|it| it.or_else(Error::unless_transient))
    }

    /// Finds out whether a store has gone back, and sweeps it of whatever shows.
    #[boxed]
    pub(crate) async fn look_at_store(&self, store: StoreId, search: Search) -> Result<()> {
        self.read_count(store).await?;
        self.sweep_store(store, search, &[]).await
    }

    /// The look before a job says that `leaving` are empty. A store whose count is sound is asked only for
    /// the emptied epochs' markers. A vacated one has no count.
    #[boxed]
    pub(crate) async fn sweep_if_gone_back(
        &self,
        store: StoreId,
        leaving: &[EpochId],
    ) -> Result<()> {
        self.read_count(store).await?;
        let is_doubted = |it: &State| {
            it.restores.unswept.contains_key(&store)
                || it.doubted_stores().contains(&store)
                || leaving.is_empty() && !it.suspicions_of(store, Fault::Undeleted).is_empty()
        };
        match self.with(is_doubted) || self.is_vacated(store) {
            true => self.sweep_store(store, Search::Markers, leaving).await,
            false => self.sweep_emptied_epochs(store, Search::Markers, leaving).await,
        }
    }

    /// Deletes again what a store has brought back: pickups, links and emptied epochs. `leaving` are the
    /// epochs that an unfinished job is emptying.
    #[boxed]
    pub(crate) async fn sweep_store(
        &self,
        store: StoreId,
        search: Search,
        leaving: &[EpochId],
    ) -> Result<()> {
        let owed = self.with(|state| state.restores.unswept.get(&store).copied());
        self.tell_of_restores().await?;
        let awaited = self.with(|state| state.sweeps_awaited_of(store));
        // Only a sweep after the move asks for all that the store has kept.
        let mut undeleted = self.with(|state| state.suspicions_of(store, Fault::Undeleted));
        undeleted.retain(|_| {
            self.with(|it| it.is_acting_admin() && !it.owes_move()) && leaving.is_empty()
        });
        let kept = self.with(|state| state.places.times_kept);
        let search =
            if awaited.is_empty() && undeleted.is_empty() { search } else { Search::Complete };
        let search = owed.map_or(search, |owed| owed.search.max(search));
        if search == Search::Complete {
            // The user may have spoken before the backup must show.
            self.pause_between_looks(&[store]).await;
        }
        self.search_for_shares(store, search).await?;
        self.advance_sweep(store, owed, |it| Some(Sweep { has_seen_shares: true, ..it }))?;
        // A link that cannot be swept yet is marked, and its own duty keeps trying.
        let links = self.sweep_links(store).await;
        self.sweep_retired_pickups(store).await?;
        if search == Search::Complete {
            self.doubt_vaults_on(store, self.top().id()).await?;
        }
        self.sweep_emptied_epochs(store, search, leaving).await?;
        links?;
        self.advance_sweep(store, owed, |_| None)?;
        if self.with(|state| state.places.times_kept == kept && state.cuts_owed().is_empty()) {
            self.edit_places(|places| places.settle(&undeleted))?;
        }
        // It may have gone back again meanwhile.
        self.tell_of_restores().await?;
        self.tell_of_sweep(&awaited).await
    }

    /// Notes how far the sweep has come that was `owed`, unless the store has gone back again since.
    fn advance_sweep(
        &self,
        store: StoreId,
        owed: Option<Sweep>,
        rest: impl FnOnce(Sweep) -> Option<Sweep>,
    ) -> Result<()> {
        let Some(owed) = owed else { return Ok(()) };
        self.edit_restores(|Restores { unswept, .. }| {
            if unswept.get(&store).is_some_and(|it| it.number == owed.number) {
                unswept.remove(&store);
                unswept.extend(rest(owed).map(|it| (store, it)));
            }
        })
    }

    fn edit_restores(&self, edit: impl FnOnce(&mut Restores)) -> Result<()> {
        self.update(|state, update| {
            edit(&mut state.restores);
            update.tx.put(Table::Restores.key(()), &state.restores);
            update.standing_changed = true;
            Ok(())
        })
    }
}
