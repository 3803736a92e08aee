//! Clearing a removed store, so that no later revocation has anything to delete there.
//!
//! Each admin does so once every device has left the store, if that still answers, and notes it in its log.
//! The store can be done without for as long as one of them is not revoked (I8).

use std::collections::BTreeSet;

use cranny_format::{DeviceId, StoreId, epoch::StoreState, pickup::Ticket};

use crate::{
    Error, Power, Result, Space, Traffic,
    reach::Needed,
    state::{
        State,
        doubts::all_pieces,
        store_notes::{Note, Word},
    },
    tasks::{concurrently, try_concurrently},
};

const PICKUPS_AT_ONCE: usize = 32;

impl State {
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
    }

    /// Clears those removed stores that answer, and that no device needs.
    pub(crate) async fn vacate_stores(&self) -> Result<()> {
        for store in self.with(State::stores_to_vacate) {
            Box::pin(self.vacate_store(store)).await.or_else(Error::unless_transient)?;
        }
        Ok(())
    }

    /// Finds out which vacated stores are silent, so that no request waits out its time there.
    pub(crate) async fn look_at_vacated_stores(&self) {
        let stores = self.reach.existing(&Vec::from_iter(self.with(State::vacated_stores)));
        concurrently(stores.len().max(1), stores.iter().map(|store| self.answers(*store))).await;
    }

    /// Has the removed stores count on which a device made its first pickup. With an invite from
    /// before the removal, that may have been after they were cleared.
    pub(crate) fn need_stores_of_late_joiner(
        &self,
        device: DeviceId,
        tickets: &[Ticket],
    ) -> Vec<Needed<'_>> {
        let stratum = self.with(|state| {
            state.epochs.strata.get(&state.roster.devices.get(&device)?.epoch).cloned()
        });
        let is_left = |home: &&StoreId| stratum.as_ref().is_none_or(|it| !it.stores.contains(home));
        let homes = tickets.first().into_iter().flat_map(|ticket| &ticket.homes);
        homes.filter(is_left).map(|home| self.reach.need(*home)).collect()
    }

    async fn vacate_store(&self, store: StoreId) -> Result<()> {
        let Some(pickups) = self.pickups_on(store)? else { return Ok(()) };
        if !self.answers(store).await {
            return Ok(());
        }
        let _needed = self.reach.need(store);
        if !self.clear_links_off(store).await? {
            return Ok(());
        }
        self.confirm_powers([store].into(), &[Power::Undelete], Traffic::Move).await?;
        let shares = Vec::from_iter(pickups.iter().filter_map(|ticket| {
            Some((store, ticket.share_name(ticket.homes.iter().position(|it| *it == store)?)))
        }));
        let deletions =
            shares.iter().map(|(_, name)| self.reach.erase(store, *name, Traffic::Move));
        try_concurrently(PICKUPS_AT_ONCE, deletions).await?;
        let staleness = self.reach.spec(store).map(|spec| spec.staleness).unwrap_or_default();
        self.clock().sleep(staleness.max(self.staleness())).await;
        self.confirm_gone(shares, Traffic::Move).await?;

        // The move rests on its helpers' word, and any of them may be revoked later.
        let (stores, pieces) = (BTreeSet::from([store]), all_pieces());
        for epoch in self.with(|state| state.standing.emptied.clone()) {
            let stratum = self.stratum(epoch);
            if stratum.homes.contains(&store) {
                self.measure_logs(&stratum).await?;
            }
            if stratum.stores.contains(&store) {
                self.sweep_leftovers(&stratum, (&stores, &pieces), &[]).await?;
            }
        }
        self.note_of_store(Note(store, Word::Vacated))?;
        self.save_notes().await
    }

    /// Every pickup with a share on a store. There is no answer while a device that is in has not retired
    /// one, for it may need that share as soon as another store fails, or while a ticket does not open.
    fn pickups_on(&self, store: StoreId) -> Result<Option<Vec<Ticket>>> {
        let is_on_store = |ticket: &Ticket| ticket.homes.contains(&store);
        let mut pickups = Vec::new();
        for device in self.with(|state| Vec::from_iter(state.roster.devices.keys().copied())) {
            let (count, tickets) = self.tickets(device)?;
            let is_in = self.with(|state| !state.standing.revoked.contains(&device));
            if tickets.len() < count
                || is_in && self.unretired_tickets(device)?.iter().any(is_on_store)
            {
                return Ok(None);
            }
            pickups.extend(tickets.into_iter().filter(is_on_store));
        }
        Ok(Some(pickups))
    }
}
