//! Giving a home store that lost its disk something in place of each pickup share.
//!
//! A running device makes itself a new pickup. One that is off would be left with two shares, and
//! could not start while either store was out.

use cranny_format::{
    StoreId,
    limits::SMALL_RECORD_BYTES_MAX,
    parity::{Parity, Piece},
    pickup::Ticket,
};

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Reach},
    tasks::try_concurrently,
};

/// Each takes two waits of S, so many overlap.
const PICKUPS_AT_ONCE: usize = 256;

impl Space {
    /// Replaces the shares that a home store has lost of the devices that are in, and counts them.
    /// They will take its "not found" at its word again, so the caller has refilled it.
    #[boxed]
    pub(crate) async fn mend_shares(&self, store: StoreId) -> Result<u64> {
        let (mut lost, mut forwarded) = (Vec::new(), Vec::new());
        for device in self.with(|state| Vec::from_iter(state.active())) {
            let place = |ticket: Ticket| {
                Some((ticket.homes.iter().position(|home| *home == store)?, ticket))
            };
            // Earlier pickups serve a disk that is restored from a backup.
            lost.extend(self.unretired_tickets(device)?.into_iter().filter_map(place));
            let (_, tickets) = self.tickets(device)?;
            if tickets.len() > 1 {
                forwarded.extend(tickets.into_iter().filter(|it| it.homes.contains(&store)));
            }
        }
        let homes = self.reach.existing(&self.top().stratum.homes);
        let forwards = forwarded.iter().map(|it| self.reach.mend_forward(it, store, &homes));
        try_concurrently(PICKUPS_AT_ONCE, forwards).await?;
        let mends = lost.iter().map(|(index, ticket)| self.mend_share(ticket, *index));
        Ok(try_concurrently(PICKUPS_AT_ONCE, mends).await?.into_iter().map(u64::from).sum())
    }

    /// Puts the parity, waits S, and gives its key only if the other shares are still there. A revoker
    /// deletes one of those, waits S and reads its deletions back, so one of them sees the other.
    async fn mend_share(&self, ticket: &Ticket, index: usize) -> Result<bool> {
        let (reach, store) = (&self.reach, ticket.homes[index]);
        let wait = async || self.clock().sleep_until(self.now() + self.staleness()).await;
        let is_lost = async || reach.read_piece(ticket, index).await.map(|piece| piece.is_none());
        if !is_lost().await? {
            return Ok(false);
        }
        let Some(sum) = reach.sum_of_others(ticket, index).await? else { return Ok(false) };
        // A new share may only be slow to show.
        wait().await;
        if !is_lost().await? {
            return Ok(false);
        }
        let (name, Parity { sealed, key }) =
            (ticket.share_name(index), sum.seal(ticket, index, &mut self.rng()));
        reach.put(&Cover::READ_LEASE, store, name, sealed.clone(), Traffic::Repair).await?;
        wait().await;
        if reach.sum_of_others(ticket, index).await?.is_none() {
            return reach.delete(store, name, Traffic::Repair).await.map(|()| false);
        }
        // Another admin's may have replaced it, and must keep its own key.
        if reach.get(store, name, SMALL_RECORD_BYTES_MAX, Traffic::Repair).await? != Some(sealed) {
            return Ok(false);
        }
        let name = ticket.parity_key().name;
        reach.put(&Cover::READ_LEASE, store, name, key, Traffic::Repair).await.map(|()| true)
    }
}

impl Reach {
    /// What the home store at `index` in a ticket holds of that pickup.
    async fn read_piece(&self, ticket: &Ticket, index: usize) -> Result<Option<Piece>> {
        let get =
            |name| self.get(ticket.homes[index], name, SMALL_RECORD_BYTES_MAX, Traffic::Repair);
        let Some(sealed) = get(ticket.share_name(index)).await? else { return Ok(None) };
        if let Some(share) = Piece::of_share(&sealed) {
            return Ok(Some(share));
        }
        let key = get(ticket.parity_key().name).await?;
        let open = |sealed| {
            Piece::of_share(&sealed)
                .or_else(|| Parity { sealed, key: key.clone()? }.open(ticket, index).ok())
        };
        match open(sealed) {
            // A share that was only spoiled on its way must not be replaced.
            None => self.read_small(ticket.homes[index], ticket.share_name(index), open).await,
            piece => Ok(piece),
        }
    }

    /// The sum of the other home stores' pieces, if each has one.
    async fn sum_of_others(&self, ticket: &Ticket, index: usize) -> Result<Option<Piece>> {
        if self.existing(&ticket.homes).len() < ticket.homes.len() {
            return Ok(None);
        }
        let others = (0..ticket.homes.len()).filter(|other| *other != index);
        let reads = others.map(|other| self.read_piece(ticket, other));
        let pieces = try_concurrently(ticket.homes.len(), reads).await?;
        Ok(pieces.into_iter().collect::<Option<Vec<_>>>().and_then(|all| Piece::sum(&all)))
    }
}
