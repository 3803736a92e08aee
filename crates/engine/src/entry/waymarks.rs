//! Waymarks: the way from a pickup to each that was made from it, which needs no log.
//!
//! Any member can erase an announcement, a copy of the device can overwrite it, and stores can lose it.
//! So no store gets a share before it has that pickup's sealed ticket, under names that only those who
//! may revoke the device can derive, and that no copy of the device puts too.

use std::time::Duration;

use bytes::Bytes;
use cranny_format::{
    DeviceId, Hash, Signable, Signed, StoreId,
    envelope::Place,
    epoch::{Epoch, EpochId},
    keys::DeviceKeys,
    names::Way,
    pickup::{SealedTicket, Ticket, read_quorum},
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Space, Traffic,
    reach::{Cover, Need},
    tables::{self, Table},
    tasks::try_concurrently,
};

/// A thief can sign any number of waymarks, and must not keep its revoker walking.
const TURNS_MAX: u32 = 64;
const UNANNOUNCED_MAX: usize = 8;
const WALKS_AT_ONCE: usize = 32;
/// Two copies that have both lost a turn try the next within this time.
const RETRY_SPREAD: Duration = Duration::from_secs(2);
const TRIES: usize = 3;

#[derive(PartialEq, Serialize, Deserialize)]
struct Waymark {
    /// The [`Ticket::digest`] of the new pickup.
    to: Hash,
    /// The epoch whose key seals `ticket`. A revoked admin keeps the warden key, but lacks this one.
    epoch: EpochId,
    ticket: Bytes,
}

impl Signable for Waymark {
    const KIND: &'static str = "waymark";
}

/// The waymarks that lead on from some of a device's pickups.
pub(crate) struct Leads {
    waymarks: Vec<Waymark>,
    /// Whether there may be more.
    is_cut_short: bool,
}

impl Space {
    /// Takes a number for a move from a pickup, which no copy of this device takes too.
    ///
    /// This is Lamport's splitter. Of two that find a turn open, the earlier bid is overwritten before
    /// its bidder reads it back.
    #[boxed]
    pub(super) async fn take_turn_to_move(&self, from: &Ticket, to: &Ticket) -> Result<u32> {
        let (homes, own) = (&to.homes, to.digest());
        let read = async |place: Place| {
            let open = |bytes| place.open::<Hash>(bytes).ok();
            let found = self.reach.find(homes, place.name, Need::All, Traffic::Control, open);
            found.await.map(|it| it.values)
        };
        let show = async |place: Place, cover: Cover| {
            let sealed = place.seal(&own, &mut self.rng());
            self.reach.put_until(&cover, homes, place.name, sealed, homes.len()).await?;
            self.clock().sleep_until(self.now() + self.staleness()).await;
            Ok::<_, Error>(())
        };
        let mut turn = 0;
        for _ in 0..TRIES {
            while !read(self.keys.taken_turn(from, turn)).await?.is_empty() {
                turn += 1;
            }
            // A second try of a bid could be overwritten by a rival's, and the first then land over that.
            show(self.keys.bid(from, turn), Cover::READ_LEASE.once()).await?;
            if read(self.keys.taken_turn(from, turn)).await?.is_empty() {
                show(self.keys.taken_turn(from, turn), Cover::READ_LEASE).await?;
                if read(self.keys.bid(from, turn)).await? == [own] {
                    return Ok(turn);
                }
            }
            self.clock().sleep(self.clock().jitter(RETRY_SPREAD)).await;
        }
        Err(Error::Waiting("a copy of this device is moving its keys too; stop one of them"))
    }

    /// Leaves the waymarks to a pickup that has no shares yet.
    #[boxed]
    pub(super) async fn leave_waymarks(
        &self,
        (from, turn): (&Ticket, u32),
        (to, sealed): (&Ticket, &SealedTicket),
        epoch: &Epoch,
    ) -> Result<()> {
        let ticket = epoch.stratum.key.waymarked_ticket().seal(sealed, &mut self.rng());
        let waymark = Waymark { to: to.digest(), epoch: epoch.id(), ticket };
        let waymark = Signed::new(&waymark, self.space, &self.keys);
        // The first three are for admins and devices of the owner's that come later.
        let mut ways = vec![from.way(), self.with(|state| state.local.member_key.way(from))];
        let readers = epoch.warden.iter().map(|it| it.identity).chain(self.confidants());
        ways.extend(readers.map(|reader| self.reach.pair(&self.keys, &reader).way(from)));
        let mut places = Vec::new();
        for way in ways {
            places.extend((0..=turn).map(|it| way.stile(it)).chain([way.mark(turn)]));
        }
        let seal = |place: Place| (place.name, place.seal(&waymark, &mut self.rng()));
        self.put_between(from, to, places.into_iter().map(seal).collect()).await
    }

    /// Reads the waymarks from every known pickup of a device's. Those that are being `destroyed` need
    /// their own homes to answer, and all of them if that is to be done `everywhere`.
    #[boxed]
    pub(crate) async fn read_waymarks(
        &self,
        device: DeviceId,
        destroyed: &[Ticket],
        everywhere: bool,
    ) -> Result<Leads> {
        let (top, mut looks) = (self.top(), Vec::new());
        let mut others = self.tickets(device)?.1;
        others.retain(|it| !destroyed.contains(it));
        for from in destroyed.iter().filter(|it| !self.reach.existing(&it.homes).is_empty()) {
            // Enough stores to include one of any that could open a pickup beside this one.
            let is_all = everywhere || read_quorum(from.homes.len()) == 1;
            let (shed, mut homes) =
                (self.with(|it| it.shed_homes(device, from)), from.homes.clone());
            homes.retain(|home| everywhere || !shed.contains(home));
            looks.push((from, homes, if is_all { Need::All } else { Need::Quorum }));
        }
        let rehoused = destroyed.iter().filter(|it| it.homes != top.stratum.homes);
        looks.extend(
            rehoused.chain(&others).map(|from| (from, top.stratum.homes.clone(), Need::Quorum)),
        );
        let mut walks = Vec::new();
        for (from, homes, need) in &looks {
            let ways = self.ways_from(device, from).into_iter();
            walks.extend(ways.map(|way| self.walk_way(device, way, homes, *need)));
        }
        let walks = try_concurrently(WALKS_AT_ONCE, walks).await?;
        let is_cut_short = walks.iter().any(|it| it.is_cut_short);
        Ok(Leads { waymarks: walks.into_iter().flat_map(|it| it.waymarks).collect(), is_cut_short })
    }

    /// The ways from another device's pickup that this one can name.
    fn ways_from(&self, device: DeviceId, from: &Ticket) -> Vec<Way> {
        let Some(mover) = self.with(|state| state.identity(device)) else { return Vec::new() };
        let mut ways = vec![self.reach.pair(&self.keys, &mover).way(from)];
        self.with(|state| match state.shares_member_key(device) {
            true => ways.push(state.local.member_key.way(from)),
            false => {
                let wardens = state.local.later_wardens.values().cloned().map(DeviceKeys::new);
                ways.extend(wardens.map(|it| it.pair(&mover).way(from)).chain([from.way()]));
            }
        });
        ways
    }

    #[boxed]
    async fn walk_way(
        &self,
        device: DeviceId,
        way: Way,
        homes: &[StoreId],
        need: Need,
    ) -> Result<Leads> {
        let mover = self.with(|state| state.identity(device));
        let read = async |place: Place| {
            let open =
                |bytes| place.open::<Signed<Waymark>>(bytes).ok()?.open(self.space, &mover?).ok();
            let found = self.reach.find(homes, place.name, need, Traffic::Control, open);
            found.await.map(|it| it.values)
        };
        let (mut waymarks, mut turn) = (Vec::new(), 0);
        let mut stile = read(way.stile(0)).await?;
        while !stile.is_empty() && turn < TURNS_MAX {
            let (mark, next) =
                tokio::try_join!(biased; read(way.mark(turn)), read(way.stile(turn + 1)))?;
            waymarks.extend(stile.into_iter().chain(mark));
            (stile, turn) = (next, turn + 1);
        }
        Ok(Leads { waymarks, is_cut_short: !stile.is_empty() })
    }

    /// Remembers the pickups that only these waymarks tell of. Returns whether one may remain unknown.
    pub(crate) fn note_waymarks(&self, device: DeviceId, leads: Leads) -> Result<bool> {
        let (announced, mut is_hidden) = (self.tickets(device)?.1, leads.is_cut_short);
        for Waymark { to, epoch, ticket } in leads.waymarks {
            let found = self.unannounced_tickets(device)?;
            if announced.iter().chain(&found).any(|it| it.digest() == to) {
                continue;
            }
            let stratum = self.with(|state| state.epochs.strata.get(&epoch).cloned());
            let sealed = stratum.and_then(|it| it.key.waymarked_ticket().open(ticket).ok());
            match sealed.and_then(|sealed| self.open_ticket(device, &sealed)) {
                Some(ticket) if ticket.digest() == to && found.len() < UNANNOUNCED_MAX => {
                    self.update(|state, update| {
                        // A cut-off begins anew, even one that has been reported.
                        state.edit_local(update, |local| local.cuts.doubt(device));
                        update.tx.put(Table::Unannounced.key((device, to)), &ticket);
                        Ok(())
                    })?;
                }
                _ => is_hidden = true,
            }
        }
        Ok(is_hidden)
    }

    /// The tickets of a device's that this one has only from waymarks.
    pub(crate) fn unannounced_tickets(&self, device: DeviceId) -> Result<Vec<Ticket>> {
        tables::values(&self.db, Table::Unannounced.key(device)).collect()
    }

    /// Those, and the announced ones that open.
    pub(crate) fn known_tickets(&self, device: DeviceId) -> Result<Vec<Ticket>> {
        Ok([self.tickets(device)?.1, self.unannounced_tickets(device)?].concat())
    }
}
