//! Clearing a removed store, so that no later revocation has anything to delete there.
//!
//! Each admin does so once every device has left the store, if that still answers, and notes it in its log.
//! The store can be done without for as long as one of them is not revoked (I8).

use std::collections::BTreeSet;

use cranny_format::{DeviceId, Name, StoreId, epoch::StoreState, pickup::Ticket};

use crate::{
    Error, Power, Result, Space, Traffic,
    reach::{Need, Needed},
    state::{
        State,
        store_notes::{Note, Word},
    },
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
};

const PICKUPS_AT_ONCE: usize = 32;
const LOOKS_AT_ONCE: usize = 64;

impl State {
    /// The stores that were homes, and that are neither in use nor destroyed.
    fn removed_homes(&self) -> BTreeSet<StoreId> {
        let top = &self.standing.top.stratum;
        let is_left = |home: &StoreId| {
            let spec = self.standing.stores.get(home);
            !top.stores.contains(home) && spec.is_some_and(|it| it.state != StoreState::Destroyed)
        };
        self.epochs.strata.values().flat_map(|it| &it.homes).copied().filter(is_left).collect()
    }

    /// The removed stores that this admin has yet to clear, and whose epochs are empty. Only lenders
    /// know what a vault has left on one.
    fn stores_to_vacate(&self) -> Vec<StoreId> {
        let is_ready = self.is_acting_admin()
            && self.check_writable().is_ok()
            && self.standing.is_settled()
            && self.knows_everyone()
            && self.standing.emptied.is_subset(&self.standing.closed)
            && !self.has_vault();
        let is_due = |id: &StoreId| {
            !self.store_notes.has(self.me, Note(*id, Word::Vacated))
                && !self.live_epochs().any(|it| self.epochs.strata[&it].stores.contains(id))
        };
        let removed = self.standing.stores.values().filter(|it| it.state == StoreState::Retired);
        removed.map(|store| store.id).filter(|id| is_ready && is_due(id)).collect()
    }
}

impl Space {
    /// Whether nothing waits for this removed store.
    pub fn is_vacated(&self, store: StoreId) -> bool {
        self.with(State::vacated_stores).contains(&store)
    }

    pub(crate) fn has_stores_to_vacate(&self) -> bool {
        !self.with(State::stores_to_vacate).is_empty()
            || self.late_shares_to_clear().is_ok_and(|shares| !shares.is_empty())
    }

    /// Clears those removed stores that answer, and that no device needs.
    #[boxed]
    pub(crate) async fn vacate_stores(&self) -> Result<()> {
        for store in self.with(State::stores_to_vacate) {
            Box::pin(self.vacate_store(store)).await.or_else(Error::unless_transient)?;
        }
        Box::pin(self.clear_late_shares()).await.or_else(Error::unless_transient)
    }

    /// Asks the vacated stores that routine work does without, and returns those that answer.
    #[boxed]
    pub(crate) async fn vacated_stores_that_are_back(&self) -> Vec<StoreId> {
        let mut stores = self.with(State::vacated_stores);
        stores.retain(|store| self.reach.existing(&[*store]).is_empty());
        let looks =
            stores.into_iter().map(|it| async move { self.answers(it).await.then_some(it) });
        concurrently(LOOKS_AT_ONCE, looks).await.into_iter().flatten().collect()
    }

    /// Has a store count if it answers now, and is not destroyed. That is for looking at what it holds.
    #[boxed]
    pub(crate) async fn need_if_it_answers(&self, store: StoreId) -> Option<Needed<'_>> {
        self.reach.spec(store).filter(|spec| spec.state != StoreState::Destroyed)?;
        self.reach.ask_removed(store, self.top().stratum.key.marker().name).await?;
        Some(self.reach.need(store))
    }

    /// The same for each of `stores` that is vacated.
    #[boxed]
    pub(crate) async fn need_vacated_that_answer(&self, stores: &[StoreId]) -> Vec<Needed<'_>> {
        let vacated = self.with(State::vacated_stores).into_iter().filter(|it| stores.contains(it));
        let looks = Vec::from_iter(vacated.map(|store| self.need_if_it_answers(store)));
        concurrently(LOOKS_AT_ONCE, looks).await.into_iter().flatten().collect()
    }

    /// Has the vacated stores count that serve one of `signs`. That is for deleting: one that holds nothing
    /// may refuse to, as a read-only one does.
    #[boxed]
    pub(crate) async fn need_vacated_that_serve(
        &self,
        mut signs: Vec<(StoreId, Name)>,
    ) -> Vec<Needed<'_>> {
        let vacated = self.with(State::vacated_stores);
        signs.retain(|(store, _)| vacated.contains(store));
        let looks = signs.into_iter().map(|(store, name)| async move {
            self.reach.ask_removed(store, name).await?.then(|| self.reach.need(store))
        });
        concurrently(LOOKS_AT_ONCE, looks).await.into_iter().flatten().collect()
    }

    /// Has the removed stores count on which a device made its first pickup. With an invite from
    /// before the removal, that may have been after they were cleared.
    pub(crate) fn need_stores_of_late_joiner(
        &self,
        device: DeviceId,
        tickets: &[Ticket],
    ) -> Vec<Needed<'_>> {
        let shares = self.late_shares(device, tickets).into_iter();
        shares.map(|(home, _)| self.reach.need(home)).collect()
    }

    /// The shares of a device's first pickup on stores that had been removed, unless this admin has cleared them.
    fn late_shares(&self, device: DeviceId, tickets: &[Ticket]) -> Vec<(StoreId, Name)> {
        let Some(first) = tickets.first() else { return Vec::new() };
        let stratum = self.with(|state| {
            state.epochs.strata.get(&state.roster.devices.get(&device)?.epoch).cloned()
        });
        let is_left = |home| stratum.as_ref().is_none_or(|it| !it.stores.contains(home));
        let is_cleared = |name| tables::any(&*self.db, &Table::ClearedShare.key(name)) == Ok(true);
        let homes = first.homes.iter().enumerate().filter(|(_, home)| is_left(*home));
        let shares = homes.map(|(index, home)| (*home, first.share_name(index)));
        shares.filter(|(_, name)| !is_cleared(*name)).collect()
    }

    /// Those on vacated stores, of devices that are in and have retired that pickup.
    fn late_shares_to_clear(&self) -> Result<Vec<(StoreId, Name)>> {
        let (vacated, mut shares) = (self.with(State::vacated_stores), Vec::new());
        let may_clear = |state: &State| state.is_acting_admin() && state.check_writable().is_ok();
        if vacated.is_empty() || !self.with(may_clear) {
            return Ok(shares);
        }
        let devices = self.with(|state| {
            let devices = state.roster.devices.iter().filter(|(id, device)| {
                let stratum = state.epochs.strata.get(&device.epoch);
                device.pickups > 1
                    && !state.standing.revoked.contains(id)
                    && stratum
                        .is_none_or(|it| vacated.iter().any(|store| !it.stores.contains(store)))
            });
            Vec::from_iter(devices.map(|(id, _)| *id))
        });
        for device in devices {
            let (count, tickets) = self.tickets(device)?;
            let unretired = self.unretired_tickets(device)?;
            if tickets.len() == count && tickets.first().is_some_and(|it| !unretired.contains(it)) {
                shares.extend(self.late_shares(device, &tickets));
            }
        }
        shares.retain(|(store, _)| vacated.contains(store));
        Ok(shares)
    }

    /// The note of a clearing does not say which joiners it covers, so each admin sees to the late ones itself.
    async fn clear_late_shares(&self) -> Result<()> {
        let all = self.late_shares_to_clear()?;
        for store in BTreeSet::from_iter(all.iter().map(|(store, _)| *store)) {
            if !self.answers(store).await {
                continue;
            }
            let _needed = self.reach.need(store);
            let shares = Vec::from_iter(all.iter().copied().filter(|(home, _)| *home == store));
            self.clear_shares(store, shares.clone()).await?;
            self.update(|_, update| {
                for (_, name) in &shares {
                    update.tx.put(Table::ClearedShare.key(*name), &());
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    async fn clear_shares(&self, store: StoreId, shares: Vec<(StoreId, Name)>) -> Result<()> {
        self.confirm_own_powers([store].into(), &[Power::Undelete], Traffic::Move).await?;
        // Where a store is known to undelete, its shares are purged for every credential.
        if self.reach.spec(store).is_some_and(|it| !it.can_undelete) {
            self.require_neighbours_harmless(store, &[Power::Undelete]).await?;
        }
        let deletions =
            shares.iter().map(|(_, name)| self.reach.erase(store, *name, Traffic::Move));
        try_concurrently(PICKUPS_AT_ONCE, deletions).await?;
        let staleness = self.reach.spec(store).map(|spec| spec.staleness).unwrap_or_default();
        self.clock().sleep(staleness.max(self.staleness())).await;
        self.confirm_gone(shares, Traffic::Move).await
    }

    async fn vacate_store(&self, store: StoreId) -> Result<()> {
        self.hear_of_retirements_from(store).await?;
        // The shares that have yet to go may be all that tells this store from another place.
        if self.with(|state| state.is_signless(store)) && self.answers(store).await {
            self.provide_late_keepsake(store).await?;
        }
        let Some(shares) = self.shares_on(store)? else { return Ok(()) };
        if !self.answers(store).await {
            return Ok(());
        }
        let _needed = self.reach.need(store);
        self.require_own_contents(store).await?;
        let kept = shares.iter().filter(|(_, is_kept)| *is_kept);
        let looks =
            Vec::from_iter(kept.map(|(name, _)| self.reach.holds(store, *name, Traffic::Move)));
        if try_concurrently(LOOKS_AT_ONCE, looks).await?.contains(&true)
            || !self.clear_links_off(store).await?
        {
            return Ok(());
        }
        self.clear_shares(store, shares.into_iter().map(|(name, _)| (store, name)).collect())
            .await?;

        // The move rests on its helpers' word, and any of them may be revoked later.
        let emptied = self.with(|state| state.standing.emptied.clone());
        self.look_at_every_name(&emptied, &[store], &[]).await?;
        self.require_own_contents(store).await?;
        self.note_of_store(Note(store, Word::Vacated))?;
        self.save_notes().await
    }

    /// Has a running admin read the logs of the devices that seem to need a store. A retirement rings no bell.
    #[boxed]
    async fn hear_of_retirements_from(&self, store: StoreId) -> Result<()> {
        let mut users =
            self.with(|state| Vec::from_iter(state.active().filter(|id| *id != self.me)));
        users.retain(|id| self.is_resident() && self.has_share_on(*id, store) == Ok(true));
        self.scan(self.with(|state| state.logs_of(users)), Need::Quorum).await
    }

    /// The pickups on a store that a device has not retired, each with whether it has announced a later one.
    fn unretired_on(&self, device: DeviceId, store: StoreId) -> Result<Vec<(Ticket, bool)>> {
        let tickets = self.unretired_tickets(device)?;
        let is_earlier = |ticket: &Ticket| tickets.last() != Some(ticket);
        let on_store = tickets.iter().filter(|it| it.homes.contains(&store));
        Ok(on_store.map(|it| (it.clone(), is_earlier(it))).collect())
    }

    fn has_share_on(&self, device: DeviceId, store: StoreId) -> Result<bool> {
        Ok(!self.unretired_on(device, store)?.is_empty())
    }

    /// Whether a removed store waits for the older epochs to close. Until then no pickup leaves it, and
    /// it is not cleared.
    pub(crate) fn has_homes_to_leave(&self) -> bool {
        let (former, vacated, has_vault, devices) = self.with(|state| {
            let former = state.removed_homes();
            let devices = Vec::from_iter(state.active().filter(|_| !former.is_empty()));
            (former, state.vacated_stores(), state.has_vault(), devices)
        });
        former.into_iter().any(|store| {
            !has_vault && !vacated.contains(&store)
                || devices.iter().any(|id| self.has_share_on(*id, store) != Ok(false))
        })
    }

    /// Every share that a pickup has had on a store, each with whether its device has to have deleted it. A
    /// device keeps an earlier pickup for its backups if a released program left no forward, but not on this store.
    ///
    /// There is no answer while a device that is in has its latest pickup there, for it may need that share as
    /// soon as another store fails, or while a ticket does not open.
    fn shares_on(&self, store: StoreId) -> Result<Option<Vec<(Name, bool)>>> {
        let mut shares = Vec::new();
        for device in self.with(|state| Vec::from_iter(state.roster.devices.keys().copied())) {
            let (count, tickets) = self.tickets(device)?;
            let is_in = self.with(|state| !state.standing.revoked.contains(&device));
            let kept = if is_in { self.unretired_on(device, store)? } else { Vec::new() };
            if tickets.len() < count || kept.iter().any(|(_, is_earlier)| !is_earlier) {
                return Ok(None);
            }
            shares.extend(tickets.iter().filter_map(|ticket| {
                let index = ticket.homes.iter().position(|it| *it == store)?;
                Some((ticket.share_name(index), kept.iter().any(|(it, _)| it == ticket)))
            }));
        }
        Ok(Some(shares))
    }
}
