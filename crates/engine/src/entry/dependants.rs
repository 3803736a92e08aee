//! Which devices would be shut out without a store, since too few of their pickup's shares lie elsewhere.

use cranny_format::{
    DeviceId, Name, StoreId,
    pickup::{Ticket, read_quorum},
};

use crate::{Error, Result, Space, reach::Need, tasks::concurrently};

const LOOKS_AT_ONCE: usize = 64;

/// A device that may need a store to start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dependant {
    /// The device.
    pub device: DeviceId,
    /// Whether the store has just served its share, so that the device can still start and move it.
    pub is_served: bool,
}

impl Space {
    /// The devices that are in, and have not said that they can start without a store. Only an admin knows of all.
    #[boxed]
    pub async fn dependants_of(&self, store: StoreId) -> Result<Vec<Dependant>> {
        let known = self.shares_needed_on(store)?.into_iter().map(|(device, _)| device);
        // A retirement rings no bell. Without this reading, a device is only named needlessly.
        let logs = self.with(|state| state.logs_of(known.filter(|id| *id != self.me)));
        self.scan(logs, Need::Quorum).await.or_else(Error::unless_transient)?;
        let looks = self.shares_needed_on(store)?.into_iter().map(|(device, names)| async move {
            let looks = names.into_iter().map(|name| self.reach.ask_removed(store, name));
            let is_served = concurrently(LOOKS_AT_ONCE, looks).await.contains(&Some(true));
            Dependant { device, is_served }
        });
        let mut all = concurrently(LOOKS_AT_ONCE, looks).await;
        all.sort_by_key(|it| it.device);
        Ok(all)
    }

    /// For each such device, its shares there. A later ticket proves nothing, since its move may have failed.
    fn shares_needed_on(&self, store: StoreId) -> Result<Vec<(DeviceId, Vec<Name>)>> {
        let needed_share = |ticket: &Ticket| {
            let homes = self.reach.existing(&ticket.homes);
            let index = ticket.homes.iter().position(|home| *home == store)?;
            (homes.contains(&store) && homes.len() == read_quorum(ticket.homes.len()))
                .then(|| ticket.share_name(index))
        };
        let mut all = Vec::new();
        for device in self.with(|state| Vec::from_iter(state.active())) {
            let tickets = match device == self.me {
                true => Vec::from_iter(self.reach.anchor().map(|anchor| anchor.ticket)),
                false => self.unretired_tickets(device)?,
            };
            let names = Vec::from_iter(tickets.iter().filter_map(needed_share));
            all.extend((!names.is_empty()).then_some((device, names)));
        }
        Ok(all)
    }
}
