//! Pickups that their own device has destroyed, and that must stay gone when a store is restored.
//!
//! The device says so by announcing the ticket again, with a lease of zero. An older program takes that
//! for one more pickup, whose names it knew already. So a ticket that is listed twice is retired too.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, StoreId,
    epoch::StoreState,
    manifest::Fact,
    pickup::{SealedTicket, Ticket, read_quorum, write_quorum},
};

use crate::{
    Error, Result, Space, Traffic,
    own_logins::Finding,
    state::State,
    tables::{self, Table},
    tasks::{Next, try_concurrently},
};

const REQUESTS_AT_ONCE: usize = 64;
/// How soon a former home that is out is asked again.
pub(super) const RETRY_PAUSE: Duration = Duration::from_secs(60);

impl State {
    /// Whether a device has retired as many pickups as it has had. That shows with no ticket opened.
    pub fn has_retired_all(&self, device: DeviceId) -> bool {
        let retired = self.roster.retired.get(&device).map_or(0, Vec::len);
        self.roster.devices.get(&device).is_some_and(|it| retired >= it.pickups)
    }
}

impl Space {
    /// How many pickups a device has announced, and those of their tickets that open.
    pub(crate) fn tickets(&self, device: DeviceId) -> Result<(usize, Vec<Ticket>)> {
        let Some(papers) = self.with(|state| state.papers_with_tickets(&*self.db, device))? else {
            return Ok((0, Vec::new()));
        };
        let sealed = [&papers.enrolment.ticket].into_iter().chain(&papers.later_tickets);
        let tickets = sealed.filter_map(|ticket| self.open_ticket(device, ticket));
        Ok((1 + papers.later_tickets.len(), tickets.collect()))
    }

    /// Opens the ticket of a device or of a link, as its owner or as an admin.
    pub(crate) fn open_ticket(&self, id: DeviceId, ticket: &SealedTicket) -> Option<Ticket> {
        self.with(|state| state.open_ticket(id, ticket, &self.keys))
    }

    /// Those of a device's `tickets` that it has retired.
    fn retired_among(&self, device: DeviceId, tickets: &[Ticket]) -> Vec<Ticket> {
        let sealed = self.with(|state| state.roster.retired.get(&device).cloned());
        let said = sealed.iter().flatten().filter_map(|ticket| self.open_ticket(device, ticket));
        let repeated = tickets.iter().enumerate().filter(|(at, it)| tickets[..*at].contains(it));
        said.chain(repeated.map(|(_, ticket)| ticket.clone())).collect()
    }

    /// The tickets of a device that open, less those that it has retired.
    pub(crate) fn unretired_tickets(&self, device: DeviceId) -> Result<Vec<Ticket>> {
        let (_, mut tickets) = self.tickets(device)?;
        let retired = self.retired_among(device, &tickets);
        tickets.retain(|ticket| !retired.contains(ticket));
        Ok(tickets)
    }

    /// Says that none of this device's pickups but `kept` is to be mended or left in a store.
    #[boxed]
    pub(super) async fn retire_tickets(&self, kept: Option<&Ticket>) -> Result<()> {
        let mut tickets = self.unretired_tickets(self.me)?;
        tickets.retain(|ticket| kept.is_none_or(|kept| kept.seed != ticket.seed));
        self.announce_retired(&tickets).await
    }

    async fn announce_retired(&self, tickets: &[Ticket]) -> Result<()> {
        let (top, owner) = (self.top(), self.with(|state| state.local.member_key.clone()));
        let mut facts = Vec::new();
        for ticket in tickets {
            let ticket = SealedTicket::in_epoch(ticket, self.me, &top, &owner, &mut self.rng())?;
            facts.push(Fact::Pickup { ticket, lease: Duration::ZERO });
        }
        if facts.is_empty() { self.flush().await } else { self.publish(facts).await }
    }

    /// This device's pickups on other sets of stores, once it has moved to the present homes.
    pub(super) fn outgrown_tickets(&self) -> Result<Vec<Ticket>> {
        let homes = &self.top().stratum.homes;
        let has_moved = self.reach.anchor().is_some_and(|it| it.ticket.homes == *homes);
        let has_several = |state: &State| {
            let pickups = state.roster.devices.get(&self.me).map_or(0, |me| me.pickups);
            let retired = state.roster.retired.get(&self.me).map_or(0, Vec::len);
            state.standing.is_settled() && pickups > retired + 1
        };
        if !has_moved || !self.is_caught_up() || !self.with(has_several) {
            return Ok(Vec::new());
        }
        let mut outgrown = Vec::new();
        for ticket in self.unretired_tickets(self.me)? {
            if ticket.homes != *homes && !self.is_only_way_in(&ticket)? {
                outgrown.push(ticket);
            }
        }
        Ok(outgrown)
    }

    /// Whether a backup may need this pickup itself, since a released program left it with no forward.
    fn is_only_way_in(&self, ticket: &Ticket) -> Result<bool> {
        let top = self.top();
        let in_use = ticket.homes.iter().filter(|home| top.stratum.stores.contains(home));
        Ok(in_use.count() >= read_quorum(ticket.homes.len())
            && !tables::any(&*self.db, &Table::Forwarded.key(ticket.forward_name()))?)
    }

    /// Notes pickups that this disk will not leave without a forward, unless no backup is to open.
    pub(super) fn note_forwarded(&self, tickets: [&Ticket; 2]) -> Result<()> {
        self.update(|_, update| {
            for ticket in tickets {
                update.tx.put(Table::Forwarded.key(ticket.forward_name()), &());
            }
            Ok(())
        })
    }

    /// Whether enough shares of a pickup that this device has had were on stores that can undelete.
    pub fn can_pickups_return(&self) -> Result<bool> {
        let held = self.with(|state| state.outstanding_credentials(&[self.me]));
        let undeletes = |home: &&StoreId| {
            self.reach.spec(**home).is_some_and(|spec| {
                let login = self.with(|state| state.strong_login(self.me, &spec));
                spec.state != StoreState::Destroyed
                    && (spec.can_undelete
                        || login.is_some_and(|it| it.can_undelete)
                        || held
                            .iter()
                            .any(|it| it.store.id == spec.id && it.credential.can_undelete)
                        || self.has_found(Finding::UnusedUndeletes, &spec) != Ok(false))
            })
        };
        Ok(self.tickets(self.me)?.1.iter().any(|ticket| {
            ticket.homes.iter().filter(undeletes).count() >= read_quorum(ticket.homes.len())
        }))
    }

    /// Whether enough of a pickup's stores seem to be up to destroy it.
    pub(super) fn is_in_reach(&self, ticket: &Ticket) -> bool {
        let homes = self.reach.existing(&ticket.homes);
        let up = homes
            .iter()
            .filter(|home| self.reach.trouble(**home).is_none() && !self.is_unproven(**home));
        up.count() >= write_quorum(ticket.homes.len()).min(homes.len())
    }

    /// Destroys the [outgrown](Self::outgrown_tickets) pickups, for a cut-off would need their stores too.
    #[boxed]
    pub(super) async fn retire_outgrown_pickups(&self) -> Result<Next> {
        let (mut destroyed, mut next) = (Vec::new(), Next::Idle);
        let outgrown = self.outgrown_tickets()?;
        if outgrown.is_empty() {
            return Ok(next);
        }
        let _needed = self.need_stores_of_late_joiner(self.me, &self.tickets(self.me)?.1);
        for ticket in outgrown {
            match self.delete_shares(&ticket).await {
                Ok(()) => destroyed.push(ticket),
                // A former home may be off for good, which is no trouble of this device's.
                Err(Error::Unavailable { .. }) if !self.is_in_reach(&ticket) => {
                    next = Next::After(RETRY_PAUSE);
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(lease) = destroyed.iter().map(|ticket| ticket.lease).max() {
            // A revoker takes this word in place of its own waits.
            let lease = lease.max(self.reach.lease_length());
            self.clock().sleep_until(self.now() + self.staleness() + lease).await;
            self.announce_retired(&destroyed).await?;
        }
        Ok(next)
    }

    /// Those of a device's `tickets` that a cut-off must wait for: all but the ones that it has
    /// outgrown and destroyed. A device that leaves retires its last pickup before it destroys that.
    pub(crate) fn standing_tickets(&self, device: DeviceId, tickets: &[Ticket]) -> Vec<Ticket> {
        let retired = self.retired_among(device, tickets);
        let kept = Vec::from_iter(tickets.iter().filter(|ticket| !retired.contains(ticket)));
        let stands = |ticket: &&Ticket| {
            kept.is_empty() || kept.iter().any(|kept| kept.homes == ticket.homes)
        };
        tickets.iter().filter(stands).cloned().collect()
    }

    /// Deletes the shares of retired pickups that a store serves. A revoked device's are its revoker's.
    #[boxed]
    pub(crate) async fn sweep_retired_pickups(&self, store: StoreId) -> Result<()> {
        let devices = self.with(|state| {
            let several = state.roster.devices.iter().filter(|(_, device)| device.pickups > 1);
            let devices = several.map(|(id, _)| id).chain(state.roster.retired.keys()).copied();
            let devices = devices.chain(state.shedders());
            BTreeSet::from_iter(devices.filter(|id| !state.standing.revoked.contains(id)))
        });
        let mut tickets = Vec::new();
        for device in devices {
            let mut all = self.tickets(device)?.1;
            tickets.extend(self.retired_among(device, &all));
            all.retain(|it| self.with(|state| state.shed_homes(device, it)).contains(&store));
            tickets.extend(all);
        }
        let names = Vec::from_iter(tickets.iter().filter_map(|ticket| {
            Some(ticket.share_name(ticket.homes.iter().position(|home| *home == store)?))
        }));
        let sweeps = names.into_iter().map(|name| async move {
            if self.reach.holds(store, name, Traffic::Repair).await? {
                self.reach.delete(store, name, Traffic::Repair).await?;
            }
            Ok(())
        });
        try_concurrently(REQUESTS_AT_ONCE, sweeps).await.map(drop)
    }
}
