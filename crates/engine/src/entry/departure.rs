//! Saying that this device is about to leave, so that two devices cannot each count on the other.
//!
//! Each puts a flag, waits S and looks for the others', so at least one of them sees the other. The flag
//! is litter from the start, and goes once the device is no longer on its way out.

use std::sync::atomic::Ordering::Relaxed;

use cranny_format::DeviceId;

use crate::{
    Error, Result, Space,
    reach::Cover,
    upkeep::litter::{Litter, When},
};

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
