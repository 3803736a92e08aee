//! Taking an admin's pickup off the store that is being left, so that no cut-off needs that.
//!
//! An admin keeps its pickup during a move onto one store, since a backup of that would lack a new one.
//! Either of its two shares opens it.

use cranny_format::{
    DeviceId, Hash, StoreId,
    enrolment::Role,
    manifest::Fact,
    pickup::{Ticket, read_quorum},
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::retired::RETRY_PAUSE;
use crate::{Error, Result, Space, Traffic, state::State, tasks::Next};

/// A device's word that it has deleted the share whose name has this hash, and that its lease has run out.
#[derive(Serialize, Deserialize)]
struct Shed(Hash);

impl Remark for Shed {
    const KIND: Kind = Kind::new(351, Role::ReadOnly, Keep::Latest);
    type Subject = Hash;

    fn subject(&self) -> Hash {
        self.0
    }
}

fn subject(ticket: &Ticket, index: usize) -> Hash {
    Hash::of(&ticket.share_name(index).0)
}

impl State {
    /// The removed stores from which a device has deleted its share of a pickup.
    pub fn shed_homes(&self, device: DeviceId, ticket: &Ticket) -> Vec<StoreId> {
        let is_shed = |(index, home): &(usize, &StoreId)| {
            read_quorum(ticket.homes.len()) == 1
                && !self.standing.top.stratum.stores.contains(home)
                && self.standing.top.stratum.homes.iter().any(|it| ticket.homes.contains(it))
                && self
                    .remarks
                    .about::<Shed>(&subject(ticket, *index))
                    .any(|it| it.author == device)
        };
        ticket.homes.iter().enumerate().filter(is_shed).map(|(_, home)| *home).collect()
    }

    /// The devices that have deleted such a share.
    pub(super) fn shedders(&self) -> impl Iterator<Item = DeviceId> {
        self.remarks.all::<Shed>().map(|it| it.author)
    }

    /// Whether this admin has begun the move. It alone can still enter if the store that stays is wiped meanwhile.
    fn leads_the_move(&self) -> bool {
        self.standing.top.issuer == self.me
            || self.active_job().is_some_and(|(_, job)| job.is_planned_by(self.me))
    }
}

impl Space {
    /// The share that this device has yet to delete, as a ticket and an index.
    fn share_to_shed(&self) -> Option<(Ticket, usize)> {
        let is_due = |state: &State| {
            state.takes_remarks() && state.standing.is_settled() && !state.leads_the_move()
        };
        if !self.keeps_pickup_for_move() || !self.with(is_due) || !self.is_caught_up() {
            return None;
        }
        let (ticket, top) = (self.reach.anchor()?.ticket, self.top());
        let index = ticket.homes.iter().position(|home| !top.stratum.stores.contains(home))?;
        let is_gone = self.reach.existing(&[ticket.homes[index]]).is_empty()
            || !self.with(|state| state.shed_homes(self.me, &ticket)).is_empty();
        (!is_gone).then_some((ticket, index))
    }

    /// Whether that can be deleted now.
    pub(super) fn can_shed_a_share(&self) -> bool {
        let store = self.share_to_shed().map(|(ticket, index)| ticket.homes[index]);
        store.is_some_and(|it| self.reach.trouble(it).is_none() && !self.is_unproven(it))
    }

    /// Deletes it, and says so.
    #[boxed]
    pub(super) async fn shed_share(&self) -> Result<Next> {
        let Some((ticket, index)) = self.share_to_shed() else { return Ok(Next::Idle) };
        match self.delete_share(&ticket, index).await {
            // A former home may be off for good, which is no trouble of this device's.
            Err(Error::Unavailable { .. } | Error::Waiting(_)) => {
                self.note_unproven(ticket.homes[index]);
                return Ok(Next::After(RETRY_PAUSE));
            }
            deleted => deleted?,
        }
        self.publish(vec![Fact::remark(&Shed(subject(&ticket, index)))]).await.map(|()| Next::Idle)
    }

    async fn delete_share(&self, ticket: &Ticket, index: usize) -> Result<()> {
        let (store, name) = (ticket.homes[index], ticket.share_name(index));
        // A lease may rest on either share.
        let stays = 1 - index;
        if !self
            .reach
            .holds(ticket.homes[stays], ticket.share_name(stays), Traffic::Control)
            .await?
        {
            return Err(Error::Waiting("the store that stays does not show this device's keys"));
        }
        self.require_own_contents(store).await?;
        self.reach.delete(store, name, Traffic::Control).await?;
        self.pause_between_looks(&[store]).await;
        if self.reach.holds(store, name, Traffic::Control).await? {
            return Err(self.reach.keeps_keys(store));
        }
        self.require_own_contents(store).await?;
        // A revoker takes the word in place of its own waits.
        self.clock().sleep(ticket.lease.max(self.reach.lease_length())).await;
        Ok(())
    }
}
