//! Putting this device's deleted pickups beyond the reach of an undelete.
//!
//! A backup of the disk holds a store's credential, and needs only the shares back to open the space.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    Name, StoreId,
    epoch::{StoreSpec, StoreState},
    pickup::{Ticket, read_quorum},
};
use futures::future::join_all;

use crate::{Error, Power, Result, Space, StoreError, StoreErrorKind, Traffic, reach::Reach};

/// How long one store is given for a trial or a purge.
const PATIENCE: Duration = Duration::from_secs(20);

/// How a store keeps what is deleted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeping {
    /// In a way that a trial shows, and that it may let a client end.
    Tried,
    /// In a trash or snapshots that only its user knows of.
    Declared,
    /// Perhaps not at all: no trial has told.
    Untried,
}

/// The stores that may be able to undelete.
pub(super) type Keepers = BTreeMap<StoreId, Keeping>;

/// Those that are described so.
pub(super) fn known_keepers(stores: &[StoreSpec]) -> Keepers {
    let keeps = |it: &&StoreSpec| it.can_undelete && it.state != StoreState::Destroyed;
    stores.iter().filter(keeps).map(|it| (it.id, Keeping::Tried)).collect()
}

impl Space {
    /// Purges every pickup of this device's but the present one, once those are deleted. Says whether
    /// none of them can be brought back.
    #[boxed]
    pub(super) async fn purge_earlier_from(&self, keepers: &Keepers) -> Result<bool> {
        let present = self.reach.anchor().map(|anchor| anchor.ticket.seed);
        let (_, mut tickets) = self.tickets(self.me)?;
        tickets.retain(|ticket| Some(&ticket.seed) != present.as_ref());
        let purges = tickets.iter().map(|ticket| self.reach.purge_shares(ticket, keepers));
        let outcomes = Result::<Vec<_>>::from_iter(join_all(purges).await)?;
        Ok(!outcomes.contains(&false))
    }

    /// Those of the stores that have had a share of this device's. Versioning can be turned on at any
    /// time, so each is tried again, and only a plain answer counts as "cannot".
    #[boxed]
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
            if store.can_undelete || login.is_some_and(|it| it.can_undelete) {
                return Ok(Some((store.id, Keeping::Tried)));
            }
            if is_out(&store.id) && !(must_ask && homes.contains(&store.id)) {
                return Ok(None);
            }
            let trial = async {
                Ok(self.grants(store, Power::Undelete, Traffic::Control).await?
                    || self.can_other_undelete(store).await?)
            };
            Ok(match self.reach.patiently(store.id, trial).await {
                Ok(keeps) => keeps.then_some((store.id, Keeping::Tried)),
                Err(_) => Some((store.id, Keeping::Untried)),
            })
        });
        join_all(looks).await.into_iter().filter_map(Result::transpose).collect()
    }
}

impl Reach {
    /// Has the `keepers` destroy what they keep of a deleted pickup. Says whether too little is left to
    /// open it, and fails if that hangs on a store which may answer later.
    #[boxed]
    pub(super) async fn purge_shares(&self, ticket: &Ticket, keepers: &Keepers) -> Result<bool> {
        if !ticket.homes.iter().any(|home| keepers.contains_key(home)) {
            return Ok(true);
        }
        let existing = self.existing(&ticket.homes);
        let shares = ticket.homes.iter().enumerate().filter(|(_, home)| existing.contains(home));
        let purges = shares.map(|(index, home)| {
            self.purge_share(*home, ticket.share_name(index), keepers.get(home).copied())
        });
        let (mut left, mut outages) = (0, Vec::new());
        for outcome in join_all(purges).await {
            match outcome {
                Ok(true) => {}
                Err(error) if is_outage(&error) => outages.push(error),
                _ => left += 1,
            }
        }
        let quorum = read_quorum(ticket.homes.len());
        if left < quorum && left + outages.len() >= quorum {
            return Err(outages.swap_remove(0));
        }
        Ok(left < quorum)
    }

    /// Says whether a deleted share is gone for good.
    async fn purge_share(
        &self,
        home: StoreId,
        share: Name,
        keeping: Option<Keeping>,
    ) -> Result<bool> {
        // One that is out has missed the deletion.
        let trouble =
            self.trouble(home).map(|cause| Error::Unavailable { url: self.url(home), cause });
        let purge = self.patiently(home, self.purge(home, share));
        match (keeping, trouble) {
            (None, trouble) => trouble.map_or(Ok(true), Err),
            (Some(Keeping::Declared), _) => Ok(false),
            (Some(Keeping::Untried), Some(error)) if is_outage(&error) => Err(error),
            (Some(Keeping::Untried), None) => {
                let purged = purge.await;
                let Some(store) = self.spec(home).filter(|_| purged != Ok(true)) else {
                    return purged;
                };
                let trial = self.grants(&store, Power::Undelete, Traffic::Control);
                if self.patiently(home, trial).await? { purged } else { Ok(true) }
            }
            (Some(_), _) => purge.await,
        }
    }

    async fn patiently(
        &self,
        store: StoreId,
        request: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        self.runtime().timeout(PATIENCE, request).await.unwrap_or_else(|| {
            let message = "it does not answer".to_owned();
            let cause = StoreError { kind: StoreErrorKind::Unreachable, message };
            Err(Error::Unavailable { url: self.url(store), cause })
        })
    }
}

/// A store that is full, or refuses the credential, has answered.
fn is_outage(error: &Error) -> bool {
    let kinds = [StoreErrorKind::Unreachable, StoreErrorKind::Throttled];
    matches!(error, Error::Unavailable { cause, .. } if kinds.contains(&cause.kind))
}
