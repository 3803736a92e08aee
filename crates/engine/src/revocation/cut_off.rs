//! Which [cut-offs](cut_off) this device owes, and seeing each through.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{DeviceId, Name, StoreId, enrolment::Role, pickup::Ticket};
use cranny_revocation::{
    cut_off::{self, Pass, Pickups},
    ledger::Cut,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::cutter::Cutter;
use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic, Urgency,
    reach::{Needed, Reach},
    state::{State, Update},
    tasks::{Next, try_concurrently},
    trace,
    upkeep::Duty,
};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REQUESTS_AT_ONCE: usize = 32;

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
            let is_cut = |state: &State| {
                state.cut_reaches(device, |cut| cut.quorum) || state.only_repeats_cut(device)
            };
            let pass = match self.with(is_cut) {
                false => Urgency::CutOff.over(self.cut_on_quorum(device)).boxed(),
                true => {
                    // Once the device is cut off, the new keys and the news need the requests more.
                    self.give_way_to_new_keys().await;
                    Urgency::Move.over(self.clear_everywhere(device)).boxed()
                }
            };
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

    #[boxed]
    async fn cut_on_quorum(&self, device: DeviceId) -> Result<()> {
        let (pickups, _needed) = self.find_pickups(device, Pass::Quorum).await?;
        let proof = cut_off::cut_on_quorum(&Cutter::new(self, device), &pickups).await?;
        let exceptions =
            proof.as_ref().map(|it| self.find_exceptions(device, it.untried())).transpose()?;
        self.record_pass(&pickups, proof.zip(exceptions), |state, update, (proof, exceptions)| {
            state.doubts.edit(update, |doubts| doubts.uncut.record_cut_off(&proof));
            update.tx.put(super::exceptions::key(device), &exceptions);
            state
                .places
                .edit(update, |places| _ = places.cut_on.insert(device, proof.homes().clone()));
            state.edit_local(update, |local| local.cuts.record_cut_off(&proof));
        })
    }

    #[boxed]
    async fn clear_everywhere(&self, device: DeviceId) -> Result<()> {
        let (pickups, _needed) = self.find_pickups(device, Pass::Everywhere).await?;
        let proof = cut_off::clear_everywhere(&Cutter::new(self, device), &pickups).await?;
        self.record_pass(&pickups, proof, |state, update, proof| {
            self.revoker.cleared.lock().insert(device);
            state.doubts.edit(update, |doubts| doubts.uncut.record_clearing(&proof));
            state.places.edit(update, |places| _ = places.cut_on.remove(&device));
            let is_repeat = state.only_repeats_cut(device);
            state.edit_local(update, |local| local.cuts.record_clearing(&proof, is_repeat));
        })
    }

    /// Finds every pickup that a pass is to destroy, and keeps the removed stores in use that it needs.
    async fn find_pickups(
        &self,
        device: DeviceId,
        pass: Pass,
    ) -> Result<(Pickups, Vec<Needed<'_>>)> {
        let (announced, opened) = self.tickets(device)?;
        let mut needed = self.need_stores_of_late_joiner(device, &opened);
        let mut due = match pass {
            Pass::Quorum => self.standing_tickets(device, &opened),
            Pass::Everywhere => {
                let shares = Vec::from_iter(opened.iter().flat_map(|ticket| {
                    ticket.homes.iter().enumerate().map(|(at, home)| (*home, ticket.share_name(at)))
                }));
                needed.extend(self.need_vacated_that_serve(shares).await);
                opened.clone()
            }
        };
        due.extend(self.tickets_behind_a_gap(device)?);
        let unannounced = self.unannounced_tickets(device)?;
        due.extend(unannounced.iter().filter(|it| !opened.contains(it)).cloned());
        let is_short = |ticket: &Ticket| self.reach.existing(&ticket.homes) != ticket.homes;
        if due.iter().any(is_short) && self.with(|state| state.ever_was(device, Role::Admin)) {
            self.ask_destroyed_stores().await?;
        }
        Ok((Pickups { device, announced, opened, unannounced: unannounced.len(), due }, needed))
    }

    /// Records what a pass has proved, if anything.
    fn record_pass<P>(
        &self,
        pickups: &Pickups,
        proof: Option<P>,
        record: impl FnOnce(&mut State, &mut Update, P),
    ) -> Result<()> {
        if self.with(|state| {
            state
                .roster
                .devices
                .get(&pickups.device)
                .is_some_and(|it| it.pickups > pickups.announced)
        }) {
            self.reach.rare("a device was moving its pickup while it was cut off");
        }
        self.update(|state, update| {
            // The twin's side of this device's log may name a pickup that it has not read of.
            if state.local.cloned {
                return Err(Error::Cloned);
            }
            if let Some(proof) = proof {
                record(state, update, proof);
            }
            Ok(())
        })
    }

    /// Deletes the grants that this admin issued to a device. Nobody else knows their names.
    pub(super) async fn withdraw_grants(&self, device: DeviceId, tickets: &[Ticket]) -> Result<()> {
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
