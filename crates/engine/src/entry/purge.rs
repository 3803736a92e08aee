//! Putting this device's deleted pickups beyond the reach of an undelete.
//!
//! A backup of the disk holds a store's credential, and needs only the shares back to open the space.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    StoreId,
    epoch::{StoreSpec, StoreState},
    pickup::{Ticket, read_quorum},
};
use futures::future::join_all;

use crate::{Power, Result, Space, Traffic, reach::Reach};

/// How long one store is given for a trial or a purge.
const PATIENCE: Duration = Duration::from_secs(20);

/// How a store keeps what is deleted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeping {
    /// In a way that a trial shows, and that it may let a client end.
    Tried,
    /// In a trash or snapshots that only its user knows of.
    Declared,
}

/// The stores that can undelete.
pub(super) type Keepers = BTreeMap<StoreId, Keeping>;

/// Those that are described so.
pub(super) fn known_keepers(stores: &[StoreSpec]) -> Keepers {
    let keeps = |it: &&StoreSpec| it.can_undelete && it.state != StoreState::Destroyed;
    stores.iter().filter(keeps).map(|it| (it.id, Keeping::Tried)).collect()
}

impl Space {
    /// Purges every pickup of this device's but the present one, once those are deleted. Says whether
    /// none of them can be brought back.
    pub(super) async fn purge_earlier_from(&self, keepers: &Keepers) -> Result<bool> {
        let present = self.reach.anchor().map(|anchor| anchor.ticket.seed);
        let (_, mut tickets) = self.tickets(self.me)?;
        tickets.retain(|ticket| Some(&ticket.seed) != present.as_ref());
        let purges = tickets.iter().map(|ticket| self.reach.purge_shares(ticket, keepers));
        Ok(!join_all(purges).await.contains(&false))
    }

    /// Those of the stores that have had a share of this device's. Versioning can be turned on at any
    /// time, so each is tried again, and only a plain answer counts as "cannot".
    pub(super) async fn keepers(&self) -> Result<Keepers> {
        let (_, tickets) = self.tickets(self.me)?;
        let mut stores = self.stores();
        stores.retain(|it| {
            it.state != StoreState::Destroyed && tickets.iter().any(|of| of.homes.contains(&it.id))
        });
        let homes = self.reach.anchor().map(|anchor| anchor.ticket.homes).unwrap_or_default();
        let is_out = |store: &StoreId| self.reach.trouble(*store).is_some();
        // Nobody waits for stores that are out, while those are too few to open the present pickup.
        let must_ask = homes.iter().filter(|it| is_out(it)).count() >= read_quorum(homes.len());
        let looks = stores.iter().map(async |store| {
            if self.is_declared_to_undelete(store.id)? {
                return Ok(Some((store.id, Keeping::Declared)));
            }
            let login = self.with(|state| state.strong_login(self.me, store));
            let trial = self.grants(store, Power::Undelete, Traffic::Control);
            let keeps = store.can_undelete
                || login.is_some_and(|it| it.can_undelete)
                || (!is_out(&store.id) || must_ask && homes.contains(&store.id))
                    && self.clock().timeout(PATIENCE, trial).await != Some(Ok(false));
            Ok(keeps.then_some((store.id, Keeping::Tried)))
        });
        join_all(looks).await.into_iter().filter_map(Result::transpose).collect()
    }
}

impl Reach {
    /// Has the `keepers` destroy what they keep of a deleted pickup. Says whether too little is left to open it.
    pub(super) async fn purge_shares(&self, ticket: &Ticket, keepers: &Keepers) -> bool {
        if !ticket.homes.iter().any(|home| keepers.contains_key(home)) {
            return true;
        }
        let existing = self.existing(&ticket.homes);
        let shares = ticket.homes.iter().enumerate().filter(|(_, home)| existing.contains(home));
        let stays = shares.map(async |(index, home)| match keepers.get(home) {
            // One that is out has missed the deletion.
            None => self.trouble(*home).is_some(),
            Some(Keeping::Declared) => true,
            Some(Keeping::Tried) => {
                let purge = self.purge(*home, ticket.share_name(index));
                self.runtime().timeout(PATIENCE, purge).await != Some(Ok(true))
            }
        });
        let left = join_all(stays).await.into_iter().filter(|stays| *stays).count();
        left < read_quorum(ticket.homes.len())
    }
}
