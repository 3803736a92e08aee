//! The cut-off: destroying a device's pickups, so that its client and its disk can fetch nothing.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Name, StoreId,
    enrolment::Role,
    keys::Identity,
    pickup::{Notice, Ticket, write_quorum},
};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    Error, Power, Result, Safeguard, Space, StoreError, StoreErrorKind, Traffic, Urgency,
    reach::{Cover, Need, Reach},
    state::{State, local::Cut},
    tasks::{Next, concurrently, try_concurrently},
    trace,
    upkeep::Duty,
};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REQUESTS_AT_ONCE: usize = 32;

/// What one pass did to a pickup.
struct Removal {
    /// The deletions that were confirmed.
    deleted: Vec<(StoreId, Name)>,
    has_notice: bool,
}

impl State {
    /// How far this device has taken a cut-off, counting only if no pickup was announced since.
    pub fn cut_reaches(&self, device: DeviceId, reach: impl Fn(&Cut) -> usize) -> bool {
        // A device has a pickup even before this one has read its enrolment.
        let pickups = self.roster.devices.get(&device).map_or(1, |device| device.pickups);
        self.local.cuts.get(&device).map_or(0, reach) >= pickups
    }

    /// The devices that this one has still to cut off, or to clear off every home store. Every
    /// admin does so for every revoked device, since the one that asked may have died.
    pub fn cuts_owed(&self) -> BTreeSet<DeviceId> {
        if self.standing.revoked.contains(&self.me) {
            return BTreeSet::new();
        }
        let mut owed = self.revoked_by_own_wish();
        if self.role(self.me) == Role::Admin && self.knows_roster() {
            let issued = self.authority.notes.granted > 0;
            let unfinished = |id: &&DeviceId| {
                issued || !self.is_locked_out(**id) || self.local.cuts.contains_key(id)
            };
            owed.extend(self.standing.revoked.iter().filter(unfinished));
        }
        owed.retain(|device| {
            self.can_cut(*device) && !self.cut_reaches(*device, |cut| cut.everywhere)
        });
        if !owed.is_empty() && !self.unvouched().is_empty() {
            owed.retain(|id| {
                self.local.intents.contains_key(id)
                    || self.standing.revocations.contains_key(id)
                    || !self.authority.roster().is_in(*id)
            });
        }
        owed
    }

    /// Whether a cut-off that this admin owes only repeats one whose revocation is over. That takes a
    /// single pass, and no verdict waits for it.
    pub fn only_repeats_cut(&self, device: DeviceId) -> bool {
        !self.local.cuts.contains_key(&device)
            && self.is_locked_out(device)
            && !self.revoked_by_own_wish().contains(&device)
    }

    /// Whether this device can open another's tickets.
    pub fn can_cut(&self, device: DeviceId) -> bool {
        self.roster.owner(device).is_some()
            && (self.local.warden.is_some() || self.shares_member_key(device))
    }
}

impl Space {
    /// Starts each cut-off that is owed. They run side by side, so none waits for another's store.
    pub(crate) fn start_cut_offs(&self) -> Next {
        for device in self.with(State::cuts_owed) {
            if self.revoker.begin_cutting(device) {
                self.reach.spawn(Urgency::CutOff.over(self.clone().cut_off(device)));
            }
        }
        Next::Idle
    }

    async fn cut_off(self, device: DeviceId) {
        while self.with(|state| state.cuts_owed().contains(&device)) && self.duties.are_running() {
            let everywhere = self.with(|state| {
                state.cut_reaches(device, |cut| cut.quorum) || state.only_repeats_cut(device)
            });
            // Once the device is cut off, the new keys and the news need the requests more.
            let urgency = if everywhere { Urgency::Move } else { Urgency::CutOff };
            if everywhere {
                self.give_way_to_new_keys().await;
            }
            let pass = Box::pin(urgency.over(self.destroy_pickups(device, everywhere)));
            let Some(outcome) = self.reach.until_bound_falls(pass).await else { continue };
            let trouble = outcome.err();
            let before = self.revoker.cutting.lock().insert(device, trouble.clone());
            let before = before.flatten();
            trace::trouble(self.me, Duty::CutOff, before.as_ref(), trouble.as_ref());
            if before != trouble {
                self.reach.announce_change();
            }
            if trouble.is_some() {
                self.clock().sleep(RETRY_PAUSE).await;
            }
        }
        self.revoker.cutting.lock().remove(&device);
        self.reach.wake_duties();
    }

    /// One pass over the pickups known now. It counts only if no other turns up meanwhile.
    async fn destroy_pickups(&self, device: DeviceId, everywhere: bool) -> Result<()> {
        let (count, opened) = self.tickets(device)?;
        let _needed = self.need_stores_of_late_joiner(device, &opened);
        let shares = opened.iter().filter(|_| everywhere).flat_map(|ticket| {
            ticket.homes.iter().enumerate().map(|(index, home)| (*home, ticket.share_name(index)))
        });
        let shares = Vec::from_iter(shares);
        let _restored = self.need_vacated_that_serve(shares).await;
        let mut tickets = match everywhere {
            true => opened.clone(),
            false => self.standing_tickets(device, &opened),
        };
        tickets.extend(self.tickets_behind_a_gap(device)?);
        let unannounced = self.unannounced_tickets(device)?;
        tickets.extend(unannounced.iter().filter(|it| !opened.contains(it)).cloned());
        let is_short = |ticket: &Ticket| self.reach.existing(&ticket.homes) != ticket.homes;
        if tickets.iter().any(is_short) && self.with(|state| state.ever_was(device, Role::Admin)) {
            self.ask_destroyed_stores().await?;
        }
        // A pickup whose store is out must not save the others.
        let removals = tickets.iter().map(|ticket| self.remove_pickup(device, ticket, everywhere));
        let removals = concurrently(REQUESTS_AT_ONCE, removals).await;
        let removals = removals.into_iter().collect::<Result<Vec<_>>>()?;
        let is_told = removals.iter().all(|removal| removal.has_notice);
        let deleted = Vec::from_iter(removals.into_iter().flat_map(|removal| removal.deleted));
        if everywhere {
            tokio::try_join!(biased; self.withdraw_grants(device, &tickets), self.withdraw_letters(device))?;
        }
        let stale = deleted
            .iter()
            .filter_map(|(store, _)| self.reach.spec(*store))
            .map(|spec| spec.staleness);
        let staleness = stale.fold(self.staleness(), Duration::max);
        let homes = BTreeSet::from_iter(deleted.iter().map(|(store, _)| *store));
        let unseen = self.now()
            + if self.keeps(Safeguard::StalenessWait) { staleness } else { Duration::ZERO };
        self.clock().sleep_until(unseen).await;

        let look_for_announcements = async || -> Result<bool> {
            // A track is left after its announcement shows, so it is looked for first.
            let track = self.has_moved_on(device, if everywhere { &[] } else { &tickets }, count);
            let leads = self.read_waymarks(device, &tickets, everywhere);
            let ((), has_moved_on, leads) =
                tokio::try_join!(biased; self.leases.look_afresh(), track, leads)?;
            self.look_for_closings().await?;
            // The announcement may survive only in a closing by an admin that is revoked too.
            let logs = |state: &State| {
                let admins = state.open_records().flat_map(|epoch| &epoch.admins).map(Identity::id);
                state.logs_of(
                    admins.filter(|id| state.standing.revoked.contains(id)).chain([device]),
                )
            };
            self.scan(self.with(logs), Need::Quorum).await?;
            self.read_closings().await?;
            // A gap shows that a quorum has lost something. The other store may have an announcement.
            let has_gap = |state: &State| state.chains.waiting.iter().any(|(id, ..)| *id == device);
            if !everywhere && self.with(has_gap) {
                self.reach.rare("a cut-off asked every store about a gap");
                self.scan(self.with(logs), Need::All).await?;
            }
            Ok(self.note_waymarks(device, leads)? || has_moved_on)
        };
        // The first pass has waited out the leases.
        let leases = tickets.iter().filter(|_| !everywhere).map(|it| self.reach.lease_of(it));
        let leases = try_concurrently(REQUESTS_AT_ONCE, leases);
        let gone = self.read_back(deleted.clone(), Traffic::Control);
        let (announcements, gone, leases) =
            tokio::join!(biased; look_for_announcements(), gone, leases);
        let mut has_moved_on = announcements?;
        // A repair's put may have landed after the deletion, and given the device one more lease.
        let back = gone?;
        let is_reopened = tickets.iter().any(|it| back.reopens(&self.reach, it, &deleted));
        let unseen = if back.was_any { self.now() } else { unseen };
        let lease = leases?.into_iter().max();
        let lapses_at = unseen + lease.unwrap_or_default();
        let lapsed = async {
            if !everywhere {
                self.ask_every_home_about(device, lapses_at).await?;
            }
            self.clock().sleep_until(lapses_at).await;
            Ok(())
        };
        let former = opened.iter().filter(|_| !everywhere).flat_map(|it| it.homes.clone());
        let former = former.filter(|it| tickets.iter().all(|of| !of.homes.contains(it))).collect();
        let for_good = async {
            let present = self.confirm_powers(homes.clone(), &[Power::Undelete], Traffic::Control);
            tokio::try_join!(biased; present, self.confirm_former_homes(former))
        };
        // A place that may be the wrong one holds back the verdict, and none of the work.
        let in_use = homes.iter().filter(|home| self.top().stratum.stores.contains(home));
        let places = Vec::from_iter(in_use.map(|home| self.look_at_place(*home)));
        let places = try_concurrently(REQUESTS_AT_ONCE, places);
        let (lapsed, for_good, places) = tokio::join!(biased; lapsed, for_good, places);
        let ((), untried) = for_good?;
        lapsed.and(places)?;
        let exceptions = self.find_exceptions(device, &untried)?;
        // No verdict waits for a repeat, so it would only hold up this admin's commands.
        if everywhere && !self.with(|state| state.only_repeats_cut(device)) {
            self.require_removed_homes(&homes).await?;
        }
        if !is_told {
            // A device that moves its pickup needs a lease S after its announcement is saved. With no
            // notice to stop it sooner, every announcement that it can act on shows only now.
            self.reach.rare("a device was cut off with no notice");
            has_moved_on |= look_for_announcements().await?;
        }
        if self.with(|state| state.roster.devices.get(&device).is_some_and(|it| it.pickups > count))
        {
            self.reach.rare("a device was moving its pickup while it was cut off");
        }
        let has_found_more = self.unannounced_tickets(device)?.len() > unannounced.len();
        self.update(|state, update| {
            // The twin's side of this device's log may name a pickup that it has not read of.
            if state.local.cloned {
                return Err(Error::Cloned);
            }
            if has_found_more {
                return Ok(());
            }
            if opened.len() < count || has_moved_on || is_reopened {
                state.doubts.edit(update, |doubts| doubts.uncut.insert(device));
            } else if !everywhere && state.doubts.uncut.contains(&device) {
                state.doubts.edit(update, |doubts| doubts.uncut.remove(&device));
            }
            if !everywhere {
                update.tx.put(super::exceptions::key(device), &exceptions);
            }
            state.places.edit(update, |places| match everywhere {
                true => _ = places.cut_on.remove(&device),
                false => _ = places.cut_on.insert(device, homes),
            });
            let is_repeat = state.only_repeats_cut(device);
            state.edit_local(update, |local| {
                let cut = local.cuts.entry(device).or_default();
                *(if everywhere { &mut cut.everywhere } else { &mut cut.quorum }) = count;
                cut.quorum = cut.quorum.max(if is_repeat { count } else { 0 });
            });
            Ok(())
        })
    }

    /// Puts the notice and deletes the shares. Stores that refuse the notice, as full ones do, get
    /// it in the pass that reaches `everywhere`.
    async fn remove_pickup(
        &self,
        device: DeviceId,
        ticket: &Ticket,
        everywhere: bool,
    ) -> Result<Removal> {
        let (mut homes, mut quorum) =
            (self.reach.existing(&ticket.homes), write_quorum(ticket.homes.len()));
        let shed = self.with(|state| state.shed_homes(device, ticket));
        if !everywhere && shed.len() < quorum {
            homes.retain(|home| !shed.contains(home));
            quorum -= shed.len();
        }
        if homes.is_empty() {
            return Ok(Removal { deleted: Vec::new(), has_notice: true });
        }
        let needed = if everywhere { homes.len() } else { quorum.min(homes.len()) };
        let homes = match everywhere {
            true => homes,
            false => self.homes_to_count_on(device, ticket, homes, needed).await?,
        };
        let place = ticket.notice();
        let (cover, notice) = (Cover::READ_LEASE, place.seal(&Notice, &mut self.rng()));
        let notice = async {
            match everywhere {
                true => {
                    let stores = (&ticket.homes[..], &homes[..]);
                    self.reach.put_everywhere(&cover, stores, place.name, notice).await
                }
                false => self.reach.put_until(&cover, &homes, place.name, notice, needed).await,
            }
        };
        let deletions = self.reach.erase_shares(ticket, &homes, needed);
        let (notice, deleted) = tokio::join!(biased; notice, deletions);
        match notice {
            Err(error) if everywhere || error.is_fatal() || deleted.is_err() => Err(error),
            notice => Ok(Removal { deleted: deleted?, has_notice: notice.is_ok() }),
        }
    }

    /// Deletes the grants that this admin issued to a device. Nobody else knows their names.
    async fn withdraw_grants(&self, device: DeviceId, tickets: &[Ticket]) -> Result<()> {
        // No put begins once the device is cut off, but an earlier one could land after the deletion.
        while self.admin.is_granting(device) {
            self.clock().sleep(RETRY_PAUSE).await;
        }
        let (identity, count) = self.with(|state| {
            (state.identity(device), state.authority.roster().rotations().get(&self.me).copied())
        });
        let Some(identity) = identity else { return Ok(()) };

        let (pair, top) = (self.keys.pair(&identity), self.top());
        let homes = tickets.iter().flat_map(|ticket| &ticket.homes).chain(&top.stratum.homes);
        let homes = Vec::from_iter(homes.copied().collect::<BTreeSet<_>>());
        let last = count.map(|it| it + 1).max(self.leases.holds.lock().own_number);
        let numbers = 1..=last.unwrap_or(0);
        let held = numbers.clone().filter(|_| self.with(State::may_have_had_holds));
        let held = held.map(|number| pair.held_grant(self.me, device, number));
        let names = numbers.map(|number| pair.grant(self.me, device, number));
        let names = names.chain(held).chain(self.former_names(&pair, tickets));

        let deletions = names.map(|name| self.reach.delete_all(&homes, name, Traffic::Control));
        try_concurrently(REQUESTS_AT_ONCE, deletions).await.map(drop)
    }
}

impl Reach {
    /// Deletes a pickup's shares from these of its homes, and returns the first `needed` deletions.
    #[boxed]
    pub(crate) async fn erase_shares(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
        needed: usize,
    ) -> Result<Vec<(StoreId, Name)>> {
        let shares = ticket.homes.iter().enumerate().filter(|(_, home)| homes.contains(home));
        let mut flight = FuturesUnordered::new();
        for (store, name) in shares.map(|(index, home)| (*home, ticket.share_name(index))) {
            flight.push(async move {
                // A deletion is of use only on a store that can say "absent" when it is read back.
                let invents =
                    self.holds(store, Name::random(&mut self.runtime().rng()), Traffic::Control);
                let erased = self.erase(store, name, Traffic::Control);
                let (erased, invents) = tokio::join!(biased; erased, invents);
                match erased.and(invents)? {
                    true => Err(self.serves_junk(store)),
                    false => Ok((store, name)),
                }
            });
        }
        let mut deleted = Vec::new();
        while deleted.len() < needed {
            match flight.next().await.expect("enough deletions are on their way") {
                Ok(share) => deleted.push(share),
                Err(error) if deleted.len() + flight.len() < needed => return Err(error),
                Err(_) => {}
            }
        }
        Ok(deleted)
    }

    fn serves_junk(&self, store: StoreId) -> Error {
        let url = self.url(store);
        let message = "it serves objects that nobody has put".into();
        Error::Unavailable { url, cause: StoreError { kind: StoreErrorKind::Unreachable, message } }
    }
}
