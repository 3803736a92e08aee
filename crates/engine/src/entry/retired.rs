//! Pickups that their own device has destroyed, and that must stay gone when a store is restored.
//!
//! The device says so by announcing the ticket again, with a lease of zero. An older program takes that
//! for one more pickup, whose names it knew already.

use std::time::Duration;

use cranny_format::{
    DeviceId, StoreId,
    manifest::Fact,
    pickup::{SealedTicket, Ticket},
};

use crate::{Result, Space, Traffic, state::State, tasks::try_concurrently};

const REQUESTS_AT_ONCE: usize = 64;

impl State {
    /// The tickets that a device has retired, as far as they open.
    fn retired_tickets(&self, device: DeviceId, space: &Space) -> Vec<Ticket> {
        let sealed = self.roster.retired.get(&device).into_iter().flatten();
        sealed.filter_map(|ticket| self.open_ticket(device, ticket, &space.keys)).collect()
    }

    /// Whether a device has retired as many pickups as it has had. That shows with no ticket opened.
    pub(super) fn has_retired_all(&self, device: DeviceId) -> bool {
        let retired = self.roster.retired.get(&device).map_or(0, Vec::len);
        self.roster.devices.get(&device).is_some_and(|it| retired >= it.pickups)
    }
}

impl Space {
    /// The tickets of a device that open, less those that it has retired.
    pub(super) fn unretired_tickets(&self, device: DeviceId) -> Result<Vec<Ticket>> {
        let retired = self.with(|state| state.retired_tickets(device, self));
        let (_, mut tickets) = self.tickets(device)?;
        tickets.retain(|ticket| !retired.contains(ticket));
        Ok(tickets)
    }

    /// Says that none of this device's pickups but `kept` is to be mended or left in a store.
    pub(super) async fn retire_tickets(&self, kept: Option<&Ticket>) -> Result<()> {
        let (top, owner) = (self.top(), self.with(|state| state.local.member_key.clone()));
        let mut facts = Vec::new();
        for ticket in self.unretired_tickets(self.me)? {
            if kept.is_none_or(|kept| kept.seed != ticket.seed) {
                let ticket =
                    SealedTicket::in_epoch(&ticket, self.me, &top, &owner, &mut self.rng())?;
                facts.push(Fact::Pickup { ticket, lease: Duration::ZERO });
            }
        }
        if facts.is_empty() { self.flush().await } else { self.publish(facts).await }
    }

    /// Deletes the shares of retired pickups that a store serves. A revoked device's are its revoker's.
    pub(crate) async fn sweep_retired_pickups(&self, store: StoreId) -> Result<()> {
        let tickets = self.with(|state| {
            let devices = state.roster.retired.keys();
            let devices = devices.filter(|id| !state.standing.revoked.contains(id));
            Vec::from_iter(devices.flat_map(|id| state.retired_tickets(*id, self)))
        });
        let names = Vec::from_iter(tickets.iter().filter_map(|ticket| {
            Some(ticket.share_name(ticket.homes.iter().position(|home| *home == store)?))
        }));
        let sweeps = names.into_iter().map(|name| async move {
            if self.reach.holds(store, name, Traffic::Move).await? {
                self.reach.delete(store, name, Traffic::Move).await?;
            }
            Ok(())
        });
        try_concurrently(REQUESTS_AT_ONCE, sweeps).await.map(drop)
    }
}
