//! Making and moving this device's pickup.
//!
//! A share's name is put at most once, since a second put could undo a revoker's deletion. So a
//! lost share is mended by making a whole new pickup.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Name, SpaceId,
    enrolment::Role,
    epoch::StoreSpec,
    keys::{DeviceKeys, Secret},
    limits::{LEASE_MAX, SLOW_LEASE, SMALL_RECORD_BYTES_MAX},
    manifest::Fact,
    pickup::{Anchor, SealedTicket, Share, Ticket, read_quorum, write_quorum},
};

use crate::{
    Error, Result, Space, StoreErrorKind, Traffic, Urgency, cards,
    leased::litter::{Litter, When},
    places::note_left_share,
    reach::{Cover, Need, Reach},
    state::{State, roster::Papers},
    tables::{self, Table},
    tasks::{Next, concurrently},
    waits::Wait,
};

/// A lease lasts this many round trips, so that renewing it leaves time to use it.
const ROUND_TRIPS_PER_LEASE: u32 = 4;
/// The most round trips that are timed for it.
const LINK_TRIALS: usize = 3;
/// How often a move is begun before a put that fails by chance ends it.
const MOVE_TRIES: usize = 3;
/// Devices spread their moves over this much time for each device in the space.
const SPREAD_AFTER_LOSS: Duration = Duration::from_millis(50);
const SPREAD_AT_LEISURE: Duration = Duration::from_secs(5);

/// A read lease of at least `least` that suits this device's link to the home stores.
///
/// An announced lease holds up this device's cut-off and every drain for good. So only the link's own time
/// counts, and no wait for a store that is short of requests: the slow lease covers that while it lasts.
#[boxed]
pub(super) async fn suitable_lease(
    reach: &Reach,
    homes: &[StoreSpec],
    least: Duration,
) -> Result<Duration> {
    let homes: Vec<_> = homes.iter().map(|home| home.id).collect();
    let mut leases = Vec::<Option<Duration>>::new();
    // The first requests also pay for connecting.
    while leases.len() < LINK_TRIALS && leases.iter().flatten().all(|lease| *lease > least) {
        let (sent, refusals) = (reach.now(), reach.refusals_by(&homes));
        let name = Name::random(&mut reach.runtime().rng());
        let look = reach.find(&homes, name, Need::Quorum, Traffic::Control, |_| Some(()));
        Urgency::Lease.over(look).await?;
        let lease = (reach.now() - sent) * ROUND_TRIPS_PER_LEASE;
        leases.push((reach.refusals_by(&homes) == refusals).then_some(lease));
    }
    Ok(leases.into_iter().flatten().min().unwrap_or_default().min(LEASE_MAX).max(least))
}

/// Stores `root` as a new pickup on a write quorum of `homes`. The returned anchor is not on disk yet,
/// and what comes with it must be kept until it is, or the card would hear that the entry was given up.
///
/// Two shares of three would not outlast one lost disk. So with a home out, the pickup is one of two
/// stores, either of which opens it, until [`Space::mend_pickup`] can move it to all three.
#[boxed]
pub(super) async fn make_pickup(
    reach: &Reach,
    space: SpaceId,
    root: &Secret,
    homes: &[StoreSpec],
    lease: Duration,
) -> Result<(Anchor, Option<tokio::sync::watch::Receiver<()>>)> {
    let entering = reach.env.wallet.as_ref().map(cards::Wallet::begin_entry);
    let (mut homes, quorum) = (homes.to_vec(), write_quorum(homes.len()));
    // One dropped request is no outage, and a second try is cheap unless a store is silent.
    let mut retry_until = Some(reach.now() + lease);
    loop {
        let anchor = draw_anchor(reach, space, homes.clone(), lease);
        let Err((error, usable)) = put_shares(reach, &anchor, root).await else {
            cards::cover_entry(&reach.env, &anchor, DeviceKeys::new(root.clone()).identity())
                .await?;
            return Ok((anchor, entering));
        };
        if usable.len() < quorum {
            return Err(error);
        }
        if retry_until.take().is_none_or(|until| reach.now() > until) {
            homes = usable;
        }
    }
}

/// The anchor of a pickup that has no shares yet.
fn draw_anchor(reach: &Reach, space: SpaceId, homes: Vec<StoreSpec>, lease: Duration) -> Anchor {
    let rng = &mut reach.runtime().rng();
    let ids = homes.iter().map(|home| home.id).collect();
    let ticket = Ticket { seed: Secret::random(rng), homes: ids, lease };
    Anchor { space, unwrap_key: Secret::random(rng), ticket, homes, joining: None, unsent: None }
}

/// Puts each of an anchor's shares. If any fails, it deletes the others, and returns their stores too.
async fn put_shares(
    reach: &Reach,
    anchor: &Anchor,
    root: &Secret,
) -> Result<(), (Error, Vec<StoreSpec>)> {
    let (Anchor { ticket, unwrap_key, homes, .. }, mut rng) = (anchor, reach.runtime().rng());
    let (shares, cover) = (Share::split(root, homes.len(), &mut rng), Cover::READ_LEASE);
    let puts = (0..homes.len()).map(|index| {
        let place = ticket.share(index, unwrap_key);
        let sealed = place.seal(&shares[index], &mut rng);
        let put = reach.put(&cover, homes[index].id, place.name, sealed, Traffic::Control);
        async move { put.await.err().map(|error| (index, error)) }
    });
    let failed: Vec<_> = concurrently(homes.len(), puts).await.into_iter().flatten().collect();
    let Some((_, error)) = failed.first() else { return Ok(()) };
    // A failed put may land after a deletion, so this ticket must never reach the disk.
    let mut usable = Vec::from_iter(0..homes.len());
    usable.retain(|index| failed.iter().all(|(failed, _)| failed != index));
    let deletions =
        usable.iter().map(|&i| reach.delete(homes[i].id, ticket.share_name(i), Traffic::Control));
    concurrently(homes.len(), deletions).await;
    Err((error.clone(), usable.into_iter().map(|index| homes[index].clone()).collect()))
}

impl State {
    /// The revoked devices that could open this device's tickets.
    pub fn revoked_confidants(&self) -> BTreeSet<DeviceId> {
        self.standing.revoked.iter().copied().filter(|id| self.is_confidant(*id, self.me)).collect()
    }

    /// Whether one of those knows the names of this device's pickup.
    fn is_pickup_exposed(&self) -> bool {
        !self.revoked_confidants().is_subset(&self.local.pickup_postdates)
    }

    /// Whether `device` can open the tickets that `other` seals: it has the same owner, or has ever
    /// been an admin.
    pub fn is_confidant(&self, device: DeviceId, other: DeviceId) -> bool {
        let owner = self.roster.devices.get(&other).map(|other| other.member);
        let mut roles =
            self.epochs.strata.values().filter_map(|stratum| stratum.roles.get(&device));
        self.roster.devices.get(&device).is_some_and(|device| {
            Some(device.member) == owner
                || device.first_role == Role::Admin
                || roles.any(|role| *role == Role::Admin)
        })
    }
}

impl Space {
    /// Drives requests only while this device holds a read lease. A caller that goes to the stores by
    /// itself does so through this, so that a cut-off stops it too.
    pub async fn under_lease<T>(&self, requests: impl Future<Output = Result<T>>) -> Result<T> {
        self.reach.under_lease(requests).await
    }

    /// Moves this device's pickup if a share is lost, the home stores have changed, its link is
    /// quick again, or a revoked device or a demoted admin knows its names.
    #[boxed]
    pub(crate) async fn mend_pickup(&self) -> Result<Next> {
        let _alone = self.pickup_turn.lock().await;
        let next = self.move_pickup_if_due().await?;
        let retry = self.retire_outgrown_pickups().await?;
        let all = [next, retry, self.shed_share().await?];
        Ok(all.into_iter().find(|it| !matches!(it, Next::Idle)).unwrap_or(Next::Idle))
    }

    async fn move_pickup_if_due(&self) -> Result<Next> {
        self.reach.restate_anchor()?;
        let Some(anchor) = self.reach.anchor() else { return Ok(Next::Idle) };
        let top = self.top();
        let (settled, confidants, exposed, devices) = self.with(|state| {
            let (confidants, exposed) = (state.revoked_confidants(), state.is_pickup_exposed());
            (state.standing.is_settled(), confidants, exposed, state.roster.devices.len() as u32)
        });
        let rehoused = anchor.ticket.homes != top.stratum.homes;
        let is_due = rehoused || self.has_outgrown_slow_lease() || self.is_under_old_warden();
        let spread = match (is_due || !self.reach.discounted().is_empty(), exposed) {
            (true, _) => SPREAD_AFTER_LOSS,
            (false, true) if self.is_resident() => SPREAD_AT_LEISURE,
            // Devices that only sync come one by one as it is.
            (false, true) => Duration::ZERO,
            _ if self.has_slow_lease() => return Ok(Next::After(anchor.ticket.lease)),
            _ => {
                // A share that only seemed lost must not shorten the wait for one that is.
                self.waits.reset(Wait::Pickup, top.id());
                return Ok(Next::Idle);
            }
        };
        // While an older epoch is open, a revoker may not hold the key to this one, and would miss
        // the announcement.
        if !settled || !self.is_caught_up() || self.keeps_pickup_for_move() {
            return Ok(Next::Idle);
        }
        let turn = self.staleness() + (spread * devices).mul_f64(self.draw("pickup", top.id()));
        if let Some(wait) = self.wait_left(turn, Wait::Pickup, top.id()) {
            return Ok(Next::After(wait));
        }
        if is_due || exposed || self.lacks_a_share(&anchor).await? {
            // A command waits for it, so it must not trickle as upkeep does after a shortage.
            let urgency = if self.is_resident() { Urgency::current() } else { Urgency::News };
            urgency.over(self.move_pickup(anchor, confidants, true)).await?;
        }
        self.waits.reset(Wait::Pickup, top.id());
        // The share that was just served may have been a stale answer.
        let is_whole = self.reach.discounted().is_empty();
        Ok(if is_whole { Next::Idle } else { Next::After(self.reach.lease_length()) })
    }

    /// Whether this admin's pickup waits for a move onto one store, which opens it already. A backup of
    /// that store would lack a new one, and shut out the device that can put back what the move has lost.
    pub(super) fn keeps_pickup_for_move(&self) -> bool {
        let homes = self.reach.anchor().map(|it| it.ticket.homes).unwrap_or_default();
        self.with(|state| state.is_acting_admin() && state.is_narrowing_to_one_store())
            && homes.len() > 1
            && read_quorum(homes.len()) == 1
            && self.top().stratum.homes.iter().any(|home| homes.contains(home))
    }

    fn has_slow_lease(&self) -> bool {
        self.reach.lease_length() > self.announced_lease()
    }

    /// Whether the link is quick again. Only a new pickup takes the slow flag down safely, and with
    /// it the delay to this device's cut-off.
    fn has_outgrown_slow_lease(&self) -> bool {
        self.has_slow_lease()
            && self.reach.round_trip() * ROUND_TRIPS_PER_LEASE <= self.announced_lease()
    }

    /// Whether the ticket of the present pickup is sealed to a key that a demoted admin holds.
    fn is_under_old_warden(&self) -> bool {
        let Some(warden) = self.top().warden.as_ref().map(|it| it.identity.id()) else {
            return false;
        };
        let present = self.reach.anchor().map(|anchor| anchor.ticket);
        let papers = tables::get::<Papers>(&*self.db, &Table::Enrolment.key(self.me));
        papers.ok().flatten().is_some_and(|papers| {
            let mut sealed = papers.later_tickets.iter().chain([&papers.enrolment.ticket]);
            let is_safe = |it: &SealedTicket| {
                it.readers().contains(&warden) && self.open_ticket(self.me, it) == present
            };
            present.is_some() && !sealed.any(is_safe)
        })
    }

    /// Whether the pickup is on stores that are no longer the homes, has a slow flag that it no
    /// longer needs or is known to a demoted admin or a revoked device, and can be moved now. Or it has
    /// moved, and the old one can be destroyed now.
    pub(crate) fn owes_pickup_move(&self) -> bool {
        let (old, new) = (self.reach.anchor().map(|it| it.ticket.homes), &self.top().stratum.homes);
        let is_due = old.is_some_and(|old| old != *new)
            || self.has_outgrown_slow_lease()
            || self.is_under_old_warden()
            || !self.is_resident() && self.with(State::is_pickup_exposed);
        let are_up = new.iter().all(|home| self.reach.trouble(*home).is_none());
        is_due
            && are_up
            && self.with(|state| state.standing.is_settled())
            && !self.keeps_pickup_for_move()
            || self.outgrown_tickets().is_ok_and(|all| all.iter().any(|it| self.is_in_reach(it)))
            || self.can_shed_a_share()
    }

    async fn lacks_a_share(&self, anchor: &Anchor) -> Result<bool> {
        for (index, home) in anchor.ticket.homes.iter().enumerate() {
            if self.reach.discounted().contains(home) {
                let place = anchor.ticket.share(index, &anchor.unwrap_key);
                let share = self
                    .reach
                    .get(*home, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Control)
                    .await?;
                if share.is_none_or(|share| place.open::<Share>(share).is_err()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Moves the pickup. A share or a bid is never put again, so one that is dropped takes a new ticket.
    #[boxed]
    pub(super) async fn move_pickup(
        &self,
        old: Anchor,
        confidants: BTreeSet<DeviceId>,
        keeps_backups: bool,
    ) -> Result<()> {
        let (began, top) = (self.now(), self.top());
        for _ in 1..MOVE_TRIES {
            match self.try_to_move_pickup(&old, &confidants, keeps_backups).await {
                Err(Error::Unavailable { cause, .. })
                    if cause.kind == StoreErrorKind::Unreachable
                        && !self.reach.was_any_out_since(&top.stratum.homes, began)
                        // The caller has seen that no older epoch is open.
                        && self.top().id() == top.id() => {}
                outcome => return outcome,
            }
        }
        self.try_to_move_pickup(&old, &confidants, keeps_backups).await
    }

    /// Announces and waymarks a new pickup on every home before it puts any share, so that a backup with a
    /// share has both. It then waits S, looks for a notice and for the old pickup, and only then writes
    /// the new one to disk. The revoker puts its notice, deletes, waits S and looks again, so one of them
    /// sees the other.
    #[boxed]
    async fn try_to_move_pickup(
        &self,
        old: &Anchor,
        confidants: &BTreeSet<DeviceId>,
        keeps_backups: bool,
    ) -> Result<()> {
        self.reach.heed_notice(old).await?;
        let top = self.hold_clean_epoch().await?.epoch;
        // An outage can last, and each try would put and delete the other shares.
        for home in top.stratum.homes.iter().filter(|home| self.reach.trouble(**home).is_some()) {
            self.reach.holds(*home, Name::random(&mut self.rng()), Traffic::Control).await?;
        }
        // So can a home's refusal of the last announcement.
        self.spread_own_log().await?;
        for home in old.ticket.homes.iter().filter(|it| top.stratum.homes.contains(it)) {
            // A command may not have asked each home for its share yet.
            if !keeps_backups || self.reach.discounted().contains(home) {
                self.warn_cards_if_blank(*home).await?;
            }
        }
        let homes: Vec<_> =
            top.stratum.homes.iter().filter_map(|home| self.reach.spec(*home)).collect();
        let lease = suitable_lease(&self.reach, &homes, top.settings.lease).await?;
        let anchor = draw_anchor(&self.reach, self.space, homes, lease);
        self.note_forwarded([&old.ticket, &anchor.ticket])?;
        let owner = self.with(|state| state.local.member_key.clone());
        let ticket =
            SealedTicket::in_epoch(&anchor.ticket, self.me, &top, &owner, &mut self.rng())?;
        self.publish(vec![Fact::Pickup { ticket: ticket.clone(), lease }]).await?;
        let turn = self.take_turn_to_move(&old.ticket, &anchor.ticket);
        let ((), turn) = tokio::try_join!(biased; self.show_own_log_everywhere(), turn)?;
        self.leave_waymarks((&old.ticket, turn), (&anchor.ticket, &ticket), &top).await?;
        self.reach.heed_notice(old).await?;
        put_shares(&self.reach, &anchor, self.keys.root()).await.map_err(|(error, _)| error)?;
        self.lay_trails(&old.ticket).await?;
        self.leave_tracks(&old.ticket, &anchor.ticket).await?;
        // A revoker may have deleted these names before they were put, and a lease may be older than that.
        self.clock().sleep_until(self.now() + self.staleness()).await;
        self.reach.heed_notice(old).await?;
        self.reach.fetch_pickup().await?;
        self.with(State::check_writable)?;
        // The old shares may go only at a later move, when the key to this forward is long gone.
        if keeps_backups {
            self.reach.put_forward(old, &anchor).await?;
        }
        self.prepare_testimonies()?;
        self.reach.set_anchor(anchor)?;
        self.reach.rare("a pickup was moved");
        self.update(|state, update| {
            state.edit_local(update, |local| local.pickup_postdates.clone_from(confidants));
            // A store that is no longer a home loses its share whenever it next answers.
            let shares = old.ticket.homes.iter().enumerate();
            for (index, home) in shares.filter(|(_, home)| !top.stratum.homes.contains(home)) {
                let (name, stores) = (old.ticket.share_name(index), vec![*home]);
                note_left_share(update, *home, name);
                Litter { name, stores, when: When::Saved(0) }.record(update);
            }
            if old.ticket.lease == SLOW_LEASE {
                let (name, stores) = (old.ticket.slow_flag().name, old.ticket.homes.clone());
                Litter { name, stores, when: When::Saved(0) }.record(update);
            }
            Ok(())
        })
    }
}
