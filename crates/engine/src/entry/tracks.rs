//! Tracks: the word that a device has moved its pickup, for those who can open the old ticket.
//!
//! The announcement lies in a log, and a stolen admin can hide that log's epoch from a sleeper. A track
//! has a name that only the mover and that sleeper know. It is a card's trail with no ticket, since its
//! reader may have been demoted.

use bytes::Bytes;
use cranny_format::{DeviceId, Name, card::Trail, keys::Identity, manifest::Fact, pickup::Ticket};

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Need},
    tasks::{concurrently, try_concurrently},
};

const TRACKS_AT_ONCE: usize = 16;

impl Space {
    /// Leaves a track from this pickup to each that was announced after it.
    #[boxed]
    pub(super) async fn leave_tracks(&self, from: &Ticket, to: &Ticket) -> Result<()> {
        let (_, tickets) = self.tickets(self.me)?;
        let first = tickets.iter().position(|it| it.seed == from.seed).map_or(0, |at| at + 1);
        let places = self.confidants().into_iter().flat_map(|reader| {
            let pair = self.reach.pair(&self.keys, &reader);
            (first..tickets.len()).map(move |number| pair.trail(from, number as u32))
        });
        let tracks = places.map(|it| (it.name, it.seal(&None::<Trail>, &mut self.rng()))).collect();
        self.put_between(from, to, tracks).await
    }

    /// The other devices that are in, and can open this one's tickets or once could.
    pub(super) fn confidants(&self) -> Vec<Identity> {
        self.with(|state| {
            let others = state.active().filter(|id| *id != self.me);
            let confidants = others.filter(|id| state.is_confidant(*id, self.me));
            Vec::from_iter(confidants.filter_map(|id| state.identity(id)))
        })
    }

    /// Puts objects on every home of the pickup that this device moves to, and tries those that it leaves.
    ///
    /// A home that the space has left may be full or off for good, and must not keep the device there.
    #[boxed]
    pub(super) async fn put_between(
        &self,
        from: &Ticket,
        to: &Ticket,
        objects: Vec<(Name, Bytes)>,
    ) -> Result<()> {
        let puts = |homes: Vec<_>| {
            let objects = if homes.is_empty() { &[] } else { &objects[..] };
            Vec::from_iter(objects.iter().map(|(name, bytes)| {
                let (homes, bytes) = (homes.clone(), bytes.clone());
                async move {
                    let cover = Cover::READ_LEASE;
                    self.reach.put_until(&cover, &homes, *name, bytes, homes.len()).await
                }
            }))
        };
        let mut left = self.reach.existing(&from.homes);
        left.retain(|it| !to.homes.contains(it));
        let (kept, _) = tokio::join!(
            biased;
            try_concurrently(TRACKS_AT_ONCE, puts(to.homes.clone())),
            self.clock().timeout(from.lease, concurrently(TRACKS_AT_ONCE, puts(left))),
        );
        kept.map(drop)
    }

    /// The tickets that a device has announced in manifests which wait for an earlier one. A copy of it
    /// may have left a gap that is never filled.
    pub(crate) fn tickets_behind_a_gap(&self, device: DeviceId) -> Result<Vec<Ticket>> {
        let mut tickets = Vec::new();
        for signed in self.waiting_manifests()? {
            let manifest = signed.unverified()?;
            for fact in manifest.facts.iter().filter(|_| manifest.author == device) {
                if let Fact::Pickup { ticket, lease } = fact
                    && !lease.is_zero()
                {
                    tickets.extend(self.open_ticket(device, ticket));
                }
            }
        }
        Ok(tickets)
    }

    /// Whether a track leads from one of these pickups past the `known` first that a device has announced.
    #[boxed]
    pub(crate) async fn has_moved_on(
        &self,
        device: DeviceId,
        tickets: &[Ticket],
        known: usize,
    ) -> Result<bool> {
        let Some(identity) = self.with(|state| state.identity(device)) else { return Ok(false) };
        let pair = &self.reach.pair(&self.keys, &identity);
        let tickets = tickets.iter().filter(|it| !self.reach.existing(&it.homes).is_empty());
        let looks = tickets.map(|from| async move {
            let place = pair.trail(from, known as u32);
            // Every home was given it, so one that serves junk need not hold a cut-off back.
            let open = |bytes| place.open::<Option<Trail>>(bytes).ok().map(drop);
            let found =
                self.reach.find(&from.homes, place.name, Need::Quorum, Traffic::Control, open);
            found.await.map(|it| !it.values.is_empty())
        });
        Ok(try_concurrently(TRACKS_AT_ONCE, Vec::from_iter(looks)).await?.contains(&true))
    }
}
