//! Saying that this device is about to leave, so that two devices cannot each count on the other.
//!
//! Each puts a flag, waits S and looks for the others', so at least one of them sees the other. The flag
//! is litter from the start, and goes once the device is no longer on its way out.
//!
//! Before its last pickup goes, the device turns the flag into a *farewell* in each place that it has seen to
//! be the store. If it is stopped and has no keys left, it knows those places again by that.

use std::sync::atomic::Ordering::Relaxed;

use cranny_format::{
    DeviceId, StoreId,
    limits::SMALL_RECORD_BYTES_MAX,
    pickup::{Ticket, write_quorum},
};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic,
    leased::litter::{Litter, When},
    reach::{Cover, Reach},
    tasks::concurrently,
};

/// What a farewell holds. A flag holds nothing.
const FAREWELL: u8 = 1;

const NO_FAREWELL: &str = "it shows nothing of this device, as if its disk were not mounted, so deleting there \
    proves nothing; mount that, or if it was wiped, leave with `--offline` and have this device revoked";

/// Keeps this device's flag up.
pub struct Departure {
    space: Space,
    /// Whether the stores took the flag. If not, other devices still count on this one.
    pub is_announced: bool,
}

impl Departure {
    /// Takes the flag down now. Otherwise the next sync does.
    #[boxed]
    pub async fn withdraw(self) -> Result<()> {
        let space = self.space.clone();
        drop(self);
        space.sweep_litter().await.map(drop)
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        self.space.departures.fetch_sub(1, Relaxed);
        self.space.reach.wake_duties();
    }
}

impl Space {
    /// Has other devices stop counting on this one. Any that said so first shows once this returns.
    #[boxed]
    pub async fn announce_departure(&self) -> Result<Departure> {
        let place = self.reach.anchor().ok_or(Error::Closed)?.ticket.departure();
        let homes = self.top().stratum.homes.clone();
        self.departures.fetch_add(1, Relaxed);
        let mut departure = Departure { space: self.clone(), is_announced: true };
        self.update(|_, update| {
            Litter { name: place.name, stores: homes.clone(), when: When::Saved(0) }.record(update);
            Ok(())
        })?;
        let flag = place.seal(&(), &mut self.rng());
        match self.reach.put_quorum(&Cover::READ_LEASE, &homes, place.name, flag).await {
            // Stores that take no put must keep nobody's keys on a disk. The error is only one store's.
            Err(Error::Unavailable { .. }) => departure.is_announced = false,
            put => drop(put?),
        }
        self.clock().sleep(self.staleness()).await;
        Ok(departure)
    }

    /// Leaves a farewell on each of a pickup's homes that is the right place. Says whether those are enough to destroy it.
    #[boxed]
    pub(super) async fn bid_farewell(&self, ticket: &Ticket) -> bool {
        let homes = self.reach.existing(&ticket.homes);
        let puts = Vec::from_iter(homes.iter().map(|&home| async move {
            self.require_own_home(ticket, home).await?;
            self.reach.put_farewell(ticket, home).await
        }));
        let (mut puts, mut missing) =
            (FuturesUnordered::from_iter(puts), write_quorum(ticket.homes.len()).min(homes.len()));
        while missing > 0
            && let Some(put) = puts.next().await
        {
            missing -= usize::from(put.is_ok());
        }
        // The rest is worth a moment, but not the wait for a store that is silent.
        self.clock().timeout(self.reach.patience(), puts.count()).await;
        missing == 0
    }

    /// Whether another device is on its way out, as far as its tickets open here.
    #[boxed]
    pub(super) async fn is_departing(&self, device: DeviceId) -> Result<bool> {
        let top = self.top();
        for ticket in self.unretired_tickets(device)? {
            if self.reach.has_flag(&top.stratum.homes, &ticket.departure()).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Reach {
    pub(super) async fn put_farewell(&self, ticket: &Ticket, home: StoreId) -> Result<()> {
        let place = ticket.departure();
        let sealed = place.seal(&FAREWELL, &mut self.runtime().rng());
        self.put(&Cover::READ_LEASE, home, place.name, sealed, Traffic::Control).await
    }

    pub(crate) async fn serves_farewell(&self, ticket: &Ticket, home: StoreId) -> Result<bool> {
        let place = ticket.departure();
        let get = || self.get(home, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
        let Some(found) = self.promptly(home, get).await? else { return Ok(false) };
        // Earlier releases left only the flag, on any place. But a sole home had just served the pickup.
        let is_flag = ticket.homes.len() == 1 && place.open::<()>(found.clone()).is_ok();
        Ok(is_flag || place.open::<u8>(found).is_ok())
    }

    /// Fails unless a home is a place in which this device has left its farewell.
    pub(super) async fn require_farewell(&self, ticket: &Ticket, home: StoreId) -> Result<()> {
        let shows_at = self.now() + self.spec(home).map(|it| it.staleness).unwrap_or_default();
        if self.serves_farewell(ticket, home).await? {
            return Ok(());
        }
        self.runtime().sleep_until(shows_at).await;
        if self.serves_farewell(ticket, home).await? {
            return Ok(());
        }
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: NO_FAREWELL.into() };
        Err(Error::Unavailable { url: self.url(home), cause })
    }

    /// Leaves a farewell on each home that still shows its share, and returns those that have no room for it.
    #[boxed]
    pub(super) async fn homes_too_full_for_farewell(&self, ticket: &Ticket) -> Vec<StoreId> {
        let existing = self.existing(&ticket.homes);
        let homes = ticket.homes.iter().enumerate().filter(|(_, home)| existing.contains(home));
        let puts = Vec::from_iter(homes.map(|(index, &home)| async move {
            let has_share = self.holds(home, ticket.share_name(index), Traffic::Control).await;
            let is_full = has_share == Ok(true)
                && self.put_farewell(ticket, home).await.is_err_and(|it| it.is_full());
            is_full.then_some(home)
        }));
        concurrently(ticket.homes.len(), puts).await.into_iter().flatten().collect()
    }
}
