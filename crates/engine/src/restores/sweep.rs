//! Stores that a backup has given deleted objects back: sweeping them of pickups and emptied epochs.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{EpochId, Stratum},
    manifest::Vector,
    pickup::read_quorum,
};
use cranny_revocation::evidence::Findings;
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use crate::{
    Result, Space, Traffic,
    reach::Object,
    state::State,
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
};

const REQUESTS_AT_ONCE: usize = 64;
const STORES_AT_ONCE: usize = 256;
/// How many earlier revocations are looked at together on one store. `done` waits for all of them.
const PAST_AT_ONCE: usize = 128;

/// So many emptied epochs are asked after at every `sync`.
const LATEST_EPOCHS: usize = 8;

/// How hard to look for deleted objects that a store has brought back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Search {
    /// Only at markers and commits.
    Markers = 1,
    /// At every name that a move has deleted.
    Thorough,
    /// At those that were archived or bundled too, on a store that is known to have gone back.
    Complete,
    /// Only at the markers and commits of the [latest epochs](LATEST_EPOCHS). Devices store these by position.
    Latest = 0,
}

impl State {
    /// The emptied epochs that [`Search::Latest`] leaves out.
    pub fn long_emptied(&self) -> BTreeSet<EpochId> {
        self.standing.emptied.iter().rev().skip(LATEST_EPOCHS).copied().collect()
    }
}

impl Space {
    /// Has the cut-offs repeated whose pickup shares a store serves again.
    #[boxed]
    pub(crate) async fn withdraw_cuts_undone_by(&self, store: StoreId) -> Result<()> {
        self.search_for_shares(store, Search::Markers).await
    }

    /// The same, as far as a search goes.
    #[boxed]
    pub(super) async fn search_for_shares(&self, store: StoreId, search: Search) -> Result<()> {
        let devices = self.with(|state| {
            let (mut devices, old) =
                (Vec::from_iter(state.local.cuts.keys().copied()), state.long_emptied());
            // An admin that slept through a revocation has no cut-off of its own to withdraw.
            let has_gone_back = search > Search::Markers && state.is_acting_admin();
            let revoked = state.standing.revoked.iter().filter(|_| has_gone_back);
            devices.extend(
                revoked.filter(|id| !state.local.cuts.contains_key(id) && state.can_cut(**id)),
            );
            devices.retain(|id| search > Search::Latest || !state.is_last_epoch_among(*id, &old));
            devices
        });
        let looks = devices.into_iter().map(|device| self.withdraw_cut_if_undone(device, store));
        try_concurrently(PAST_AT_ONCE, looks).await.map(drop)
    }

    async fn withdraw_cut_if_undone(&self, device: DeviceId, store: StoreId) -> Result<()> {
        for ticket in self.known_tickets(device)? {
            let Some(index) = ticket.homes.iter().position(|home| *home == store) else {
                continue;
            };
            let was_clear = self.with(|state| state.cut_reaches(device, |cut| cut.everywhere));
            if self.reach.holds(store, ticket.share_name(index), Traffic::Repair).await? {
                self.reach.rare("a deleted pickup share came back");
                // One share alone opens nothing, unless another store may still have its own.
                let alone = was_clear && read_quorum(ticket.homes.len()) > 1;
                self.edit_local(|local| match alone {
                    true => local.cuts.doubt_clearing(device),
                    false => local.cuts.doubt(device),
                })?;
            }
        }
        Ok(())
    }

    /// [`Self::sweep_if_gone_back`] for a store that an emptied epoch has used, unless it is out.
    #[boxed]
    pub(crate) async fn sweep_if_it_answers(
        &self,
        store: StoreId,
        leaving: &[EpochId],
    ) -> Result<()> {
        let was_used = |state: &State| {
            let mut emptied =
                state.standing.emptied.iter().filter_map(|id| state.epochs.strata.get(id));
            emptied.any(|stratum| stratum.stores.contains(&store))
        };
        if !self.with(was_used) {
            return Ok(());
        }
        let Some(_needed) = self.need_if_it_answers(store).await else { return Ok(()) };
        self.sweep_if_gone_back(store, leaving).await
    }

    /// Sweeps each emptied epoch of which a store shows a sign, or whose sweep there is unfinished.
    /// `leaving` are as in [`Self::sweep_again`].
    #[boxed]
    pub(crate) async fn sweep_emptied_epochs(
        &self,
        store: StoreId,
        search: Search,
        leaving: &[EpochId],
    ) -> Result<()> {
        let emptied = self.with(|state| match search {
            Search::Latest => &state.standing.emptied - &state.long_emptied(),
            _ => state.standing.emptied.clone(),
        });
        let mut has_swept = false;
        let looks = emptied.into_iter().rev().map(|epoch| async move {
            let stratum = self.stratum(epoch);
            Ok(self.has_come_back(&stratum, store, search).await?.then_some(stratum))
        });
        let at_once = if search <= Search::Markers { PAST_AT_ONCE } else { 1 };
        // The oldest goes first, since a sleeper takes an earlier epoch's marker for a sign of its own.
        let back = try_concurrently(at_once, looks).await?.into_iter().flatten();
        for stratum in BTreeMap::from_iter(back.map(|it| (it.id, it))).into_values() {
            self.sweep_again(&stratum, store, leaving).await?;
            has_swept = true;
        }
        if search == Search::Complete {
            let all = self.with(|state| state.epochs.strata.keys().copied().collect());
            self.sweep_batches(&all, &[store]).await?;
        }
        if has_swept { self.call_for_words() } else { Ok(()) }
    }

    /// Takes the signs of an emptied epoch for a restore, which may have brought a vault's places back
    /// too. No count shows one that was copied on top, and none to a keeper whose disk has gone back.
    async fn ask_keepers_after_signs(&self, stratum: &Stratum, store: StoreId) -> Result<()> {
        let is_news = |state: &State| {
            state.has_vault()
                && state.standing.emptied.contains(&stratum.id)
                && !state.local.resurfaced.contains(&(stratum.id, store))
                && !state.awaits_own_asks(store)
                && !state.restores.unswept.contains_key(&store)
                && !state.doubted_stores().contains(&store)
        };
        if !self.with(is_news) || !self.has_come_back(stratum, store, Search::Markers).await? {
            return Ok(());
        }
        let wall = self.wall();
        self.update(|state, update| {
            state.ask_keepers(update, store, wall);
            Ok(())
        })?;
        self.tell_of_restores().await
    }

    #[boxed]
    pub(crate) async fn has_come_back(
        &self,
        stratum: &Stratum,
        store: StoreId,
        search: Search,
    ) -> Result<bool> {
        let is_begun = self.with(|state| state.local.resurfaced.contains(&(stratum.id, store)));
        // With no closing, it is empty only by an admin's word, and its logs may hold unread writes.
        let is_closed = self.with(|state| state.standing.closed.contains(&stratum.id));
        if is_begun || !is_closed || !stratum.stores.contains(&store) {
            return Ok(is_begun);
        }
        let mut signs = vec![Object::from(stratum.key.marker().name)];
        // A move cannot wait for the commit of a rotation whose signer fell silent.
        signs.extend(
            stratum.homes.contains(&store).then(|| Object::from(stratum.key.commit().name)),
        );
        if search > Search::Markers {
            signs.extend(self.names_on(stratum, store)?);
        }
        let looks = signs.into_iter().map(|name| self.reach.holds(store, name, Traffic::Move));
        Ok(try_concurrently(REQUESTS_AT_ONCE, looks).await?.contains(&true))
    }

    /// Sweeps each store that shows an earlier job's markers, as after a restore at any time. A job's leavers
    /// have those keys too. Only the `needed` stores must answer.
    #[boxed]
    pub(crate) async fn sweep_after_earlier_jobs(
        &self,
        needed: &[StoreId],
        leaving: &[EpochId],
    ) -> Result<()> {
        let all = self.with(|state| Vec::from_iter(state.standing.stores.keys().copied()));
        let looks = all.into_iter().map(|store| async move {
            // One that was removed and emptied before this job may be switched off.
            match self.reach.existing(needed).contains(&store) {
                true => self.sweep_if_gone_back(store, leaving).await,
                false => self.sweep_if_it_answers(store, leaving).await,
            }
        });
        try_concurrently(STORES_AT_ONCE, looks).await.map(drop)
    }

    /// Deletes every name of an epoch from one store, and reads that back. `leaving` are the epochs
    /// that an unfinished job is emptying.
    #[boxed]
    pub(crate) async fn sweep_again(
        &self,
        stratum: &Stratum,
        store: StoreId,
        leaving: &[EpochId],
    ) -> Result<()> {
        let _needed = self.reach.need(store);
        self.reach.rare("a restored store was swept");
        self.ask_keepers_after_signs(stratum, store).await?;
        self.edit_local(|local| local.resurfaced.doubt(stratum.id, store))?;
        self.search_for_shares(store, Search::Thorough).await?;
        let is_habitable = self.is_habitable(stratum, store, leaving).await?;
        if self.has_sweep_token(stratum.id, store)? {
            self.secure_commit_if_gone(store).await?;
        }
        if self.top().stratum.homes.contains(&store) {
            self.put_sweep_token(stratum.id, store).await?;
        }
        self.secure_commit().await?;
        self.doubt_vaults_on(store, stratum.id).await?;
        self.read_sleepers(stratum, store).await?;
        self.sweep_batches_of(stratum.id, store, false).await?;
        if is_habitable {
            // A sleeper stops saving only a lease after the marker has gone. Until then, the names at
            // which the logs go on must stay.
            let ends = self.log_ends(stratum)?;
            self.delete_epoch_from(stratum, store, leaving, &ends).await?;
            let drain = self.with(State::drain_time) * 2;
            self.clock().sleep_until(self.now() + drain).await;
            self.read_sleepers(stratum, store).await?;
        }
        self.sweep_batches_of(stratum.id, store, true).await?;
        self.delete_epoch_from(stratum, store, leaving, &BTreeSet::new()).await?;
        let staleness = self.with(|state| state.staleness_of([stratum.id]));
        let own = self.reach.spec(store).map(|spec| spec.staleness).unwrap_or_default();
        self.clock().sleep_until(self.now() + staleness.max(own)).await;
        let swept = self.confirm_sweep(stratum, store).await?;
        if self.has_sweep_token(stratum.id, store)? {
            self.secure_commit_if_gone(store).await?;
            self.delete_sweep_token(stratum.id, store).await?;
        }
        self.edit_local(|local| local.resurfaced.record_sweep(&swept))
    }

    /// Secures the commit if a store may have gone back again. One that a thief keeps spoiling holds up nothing.
    async fn secure_commit_if_gone(&self, store: StoreId) -> Result<()> {
        match self.reach.holds(store, self.top().stratum.key.commit().name, Traffic::Move).await? {
            true => Ok(()),
            false => self.secure_commit().await,
        }
    }

    /// Whether a device that has slept since a backup could take this epoch for the newest, and save in it.
    async fn is_habitable(
        &self,
        stratum: &Stratum,
        store: StoreId,
        leaving: &[EpochId],
    ) -> Result<bool> {
        // A thief can put markers back, but a store with the newest commit has its grants too. Only a
        // former sole home is doubted even then, since one restore is enough there.
        let commit = self.top().stratum.key.commit().name;
        let is_doubted = stratum.homes.len() == 1 && !leaving.contains(&stratum.id);
        if !is_doubted && self.reach.holds(store, commit, Traffic::Move).await? {
            return Ok(false);
        }
        let mut homes = self.reach.existing(&stratum.homes);
        homes.retain(|_| stratum.homes.contains(&store));
        let looks = homes.into_iter().map(|home| async move {
            let look = self.reach.holds(home, stratum.key.marker().name, Traffic::Move);
            self.clock().timeout(self.reach.lease_length(), look).await != Some(Ok(false))
        });
        let marked = concurrently(REQUESTS_AT_ONCE, looks).await.into_iter().filter(|it| *it);
        Ok(marked.count() >= read_quorum(stratum.homes.len()))
    }

    /// Takes in what such devices have saved on a store.
    async fn read_sleepers(&self, stratum: &Stratum, store: StoreId) -> Result<()> {
        if stratum.homes.contains(&store) {
            self.read_beyond_closing(stratum, &[store]).boxed().await?;
            self.update(State::release_waiting)?;
        }
        Ok(())
    }

    /// The names from which [`Self::read_sleepers`] reads on.
    fn log_ends(&self, stratum: &Stratum) -> Result<BTreeSet<Object>> {
        let logs: Vector =
            tables::get(&*self.db, &Table::ClosedLogs.key(stratum.id))?.unwrap_or_default();
        Ok(logs.into_iter().map(|(device, end)| stratum.key.log(device, end).name.into()).collect())
    }

    /// Rescues what only a store's copy of an epoch has, and deletes that copy but for the `spared` names
    /// and its batches. The marker goes last.
    #[boxed]
    async fn delete_epoch_from(
        &self,
        stratum: &Stratum,
        store: StoreId,
        leaving: &[EpochId],
        spared: &BTreeSet<Object>,
    ) -> Result<()> {
        // An upload that is heard of during the rescue must not be deleted without one.
        let mut names = self.names_on(stratum, store)?;
        let absent = loop {
            let absent = self.rescue_unmoved(stratum, store, leaving).await?;
            let rescued = BTreeSet::from_iter(names);
            names = self.names_on(stratum, store)?;
            if names.iter().all(|name| rescued.contains(name)) {
                break absent;
            }
        };
        names.retain(|name| !spared.contains(name));
        // To delete the absent blobs, each would have to be downloaded from its new place. They are only read back.
        let due = names.iter().filter(|it| it.blob().is_none_or(|it| !absent.contains(&it.blob)));
        self.delete_objects(&Vec::from_iter(due.map(|name| (store, *name)))).await?;
        // The store may have gone back again. With no commit and no older marker, the newest keys would
        // look abandoned during the drain that the spared names wait for.
        if !spared.is_empty() {
            self.secure_commit().await?;
        }
        self.renew_keepsake(store).await?;
        self.reach.delete(store, stratum.key.marker().name, Traffic::Move).await
    }

    /// Every name that an epoch may have had on a store, but for its marker and its batches.
    fn names_on(&self, stratum: &Stratum, store: StoreId) -> Result<Vec<Object>> {
        Ok(self.names_by_store(stratum, |_| true)?.remove(&store).unwrap_or_default())
    }
}
