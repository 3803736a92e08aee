//! Draining during a ballot, by a [`Hold`] under each device's next grant name.
//!
//! The holds only ever shorten a drain. If anything is unusual, that takes its whole time from the commit.
//! `cranny_model::hold` shows what breaks without each condition here.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Format, Hash,
    epoch::{Epoch, EpochId},
    hold::{HOLD_MAX, Hold},
};
use cranny_protocol::{agreement::Vote, letter::Records};

use super::{
    mail::Peer,
    publish::{GRANTS_AT_ONCE, Under},
};
use crate::{
    Result, Space,
    state::{State, standing::SMALL_SPACE_DEVICES},
    tasks::try_concurrently,
    trace,
};

/// With a lower bound, a ballot is over before its holds could gain anything.
const STALENESS_MIN: Duration = Duration::from_secs(1);
/// How long publishing an epoch may take, beyond its round trips, before the holds are in vain.
const PUBLISHING_TIME: Duration = Duration::from_secs(4);
const TIME_PER_GRANT: Duration = Duration::from_millis(3);

/// This run's holds, which every home store has.
#[derive(Clone)]
pub(super) struct Holding {
    hold: Hold,
    /// The number of the rotation that they are for.
    number: u32,
    /// The epoch that they hold, the length of the chain then, and the devices in it that got none.
    parent: EpochId,
    records: usize,
    leaving: BTreeSet<DeviceId>,
    held: BTreeSet<DeviceId>,
    /// When the first was sent, and the last acknowledged.
    sent_at: Duration,
    spread_at: Duration,
    /// The epoch that followed in time, and by how much the holds preceded its drain.
    lead: Option<(EpochId, Duration)>,
}

impl State {
    /// In a small space a revoked device's last saves hold the closing up for nearly as long as the drain.
    pub(crate) fn may_have_had_holds(&self) -> bool {
        // Programs before format 5 counted the revoked devices too.
        let founded = self.authority.roster().epochs().next();
        let devices = match self.authority.first_in(Format::Five) == founded {
            true => self.headcount_of(self.standing.top.id()),
            false => self.roster.devices.len(),
        };
        self.format() >= Format::Three && devices > SMALL_SPACE_DEVICES
    }

    /// Whether this admin is likely to put holds in a ballot on a revocation.
    pub(super) fn gains_by_holds(&self) -> bool {
        self.may_have_had_holds()
            && self.is_acting_admin()
            && self.authority.sides().len() == 1
            && self.standing.staleness >= STALENESS_MIN
    }

    fn suits_holds(&self) -> bool {
        self.gains_by_holds() && self.is_committed() && !self.standing.is_clean()
    }
}

impl Space {
    /// Holds every device that is to stay, beside a ballot that has just been opened.
    #[boxed]
    pub(super) async fn put_holds(&self, place: Hash, round: u64) -> Result<()> {
        if !self.with(State::suits_holds) {
            return Ok(());
        }
        // A hold would stop an earlier revocation's closing, or its helpers. The look that ends their move
        // needs no put, and no `done` waits for any other move.
        let is_busy = |state: &State| {
            let excluded = &state.standing.top.stratum.excluded;
            state.standing.open.len() > 1
                || state.open_jobs().iter().any(|(job, it)| job.moves && !it.is_swept(true))
                    && state.live_epochs().any(|it| state.epochs.strata[&it].excluded != *excluded)
        };
        // Any that the decision overtakes only have each grant put twice.
        let latest = self.now() + self.staleness() * 2 / 3;
        while self.with(is_busy) {
            tokio::join!(biased; self.read_signs(), self.clock().sleep(self.reach.patience()));
            if self.now() > latest {
                return Ok(());
            }
        }
        let top = self.leases.hold_epoch().await?.epoch;
        let Some(mut holding) = self.plan_holds(&top, place, round) else { return Ok(()) };
        let Holding { hold, number, held, .. } = &holding;
        {
            let mut holds = self.leases.holds.lock();
            // Devices may have stopped obeying an earlier one, and would not obey this.
            if holds.of(self.me, top.id()).is_some() {
                return Ok(());
            }
            (holds.own, holds.own_number) = (Some(hold.nonce), Some(*number));
            holds.note(top.id(), (self.me, hold.clone()), [self.now(); 2]);
        }
        let homes = &top.stratum.homes;
        let put = |to: DeviceId| async move {
            let Some(identity) = self.with(|state| state.identity(to)) else { return Ok(false) };
            let place = self.reach.pair(&self.keys, &identity).hold(self.me, to, *number);
            let (cover, sealed) = (self.cover_grants(to).await?, place.seal(hold, &mut self.rng()));
            let cover = cover.repeatable();
            self.note_grant(place.name, &sealed)?;
            self.reach.put_until(&cover, homes, place.name, sealed, homes.len()).await.map(|_| true)
        };
        // Its own goes first, so that a later run knows of them whatever its disk has forgotten.
        let others = Vec::from_iter(held.iter().copied().filter(|to| *to != self.me).map(put));
        if put(self.me).await? && !try_concurrently(GRANTS_AT_ONCE, others).await?.contains(&false)
        {
            trace::step(self.me, "held");
            holding.spread_at = self.now();
            *self.admin.holding.lock() = Some(holding);
        }
        Ok(())
    }

    fn plan_holds(&self, top: &Epoch, place: Hash, round: u64) -> Option<Holding> {
        let ballot = 3 * self.step_time() + self.staleness() + PUBLISHING_TIME;
        let state = self.state.lock();
        let chain = state.authority.roster();
        let devices = chain.devices().keys().copied().filter(|id| chain.is_in(*id));
        let (leaving, held): (BTreeSet<_>, _) =
            devices.partition(|id| state.standing.revoked.contains(id));
        let count = |id| chain.rotations().get(&id).copied().unwrap_or(0);
        let staying = state.acting_admins().chain([top.settings.kit.0.id()]);
        let hold = Hold {
            place,
            round,
            nonce: Hash::random(&mut self.rng()),
            lasts: (ballot + TIME_PER_GRANT * held.len() as u32).min(HOLD_MAX),
            rotations: staying.map(|id| (id, count(id))).collect(),
        };
        let is_due = state.suits_holds()
            && state.authority.place() == place
            && !self.reach.are_homes_short();
        is_due.then(|| Holding {
            hold,
            number: count(self.me).saturating_add(1),
            parent: top.id(),
            records: state.authority.own.chain.len(),
            leaving,
            held,
            sent_at: self.now(),
            spread_at: Duration::MAX,
            lead: None,
        })
    }

    /// The vote that an admin's hold stands for. A restored store may have lost its letters.
    pub(super) fn vote_by_hold(&self, admin: DeviceId, place: Hash) -> Option<Vote<Records>> {
        let (top, holds) = (self.top().id(), self.leases.holds.lock());
        let hold = holds.of(admin, top).filter(|it| it.place == place && admin != self.me)?;
        Some(Vote { round: hold.round, value: None })
    }

    /// Whether holds stand in the place of this rotation's grants, and must stay there.
    pub(super) fn is_holding(&self, to: DeviceId, number: u32) -> bool {
        let holding = self.admin.holding.lock();
        holding.as_ref().is_some_and(|it| it.number == number && it.held.contains(&to))
    }

    /// The names under which a grant is to be put now.
    pub(super) fn names_for_grant(&self, to: DeviceId, number: u32) -> &'static [Under] {
        if self.is_holding(to, number) {
            &[Under::SecondName]
        } else if self.leases.holds.lock().own_number == Some(number) {
            &[Under::SecondName, Under::FirstName]
        } else {
            &[Under::FirstName]
        }
    }

    /// Notes that every home store has an epoch's commit. That must show before any hold runs out.
    pub(crate) fn note_drain_begun(&self, epoch: EpochId) {
        let (now, staleness) = (self.now(), self.staleness());
        if let Some(holding) = &mut *self.admin.holding.lock() {
            let is_in_time = now + staleness <= holding.sent_at + holding.hold.lasts;
            holding.lead = is_in_time.then(|| (epoch, now.saturating_sub(holding.spread_at)));
        }
    }

    /// By how much the holds preceded the drain below `epoch`, if they count. That stands only if it
    /// still does after a reading of every mailbox on every home store.
    pub(crate) fn lead_of_holds(&self, epoch: EpochId) -> Option<Duration> {
        let Holding { hold, parent, records, leaving, lead, .. } =
            self.admin.holding.lock().clone()?;
        let (old, new) = (self.stratum(parent), self.stratum(epoch));
        let follows = self.with(|state| {
            state.authority.own.chain.len() == records + 1
                && new.parents == [parent]
                && new.homes == old.homes
                && leaving.is_subset(&new.excluded)
                // One that has been stolen could lift them.
                && hold.rotations.keys().all(|id| !state.standing.revoked.contains(id))
        });
        let may_win = |peer: &Peer| {
            let id = peer.identity.id();
            let may_win = |vote: &Vote<Records>| {
                id != self.me && vote.value.is_some() || (vote.round, id) > (hold.round, self.me)
            };
            self.inbox(peer).map_or(true, |it| it.votes.on(hold.place).iter().any(may_win))
        };
        let counts = follows
            && self.staleness() == old.staleness
            && !self.with(State::open_peers).iter().any(may_win)
            && self.leases.holds.lock().own == Some(hold.nonce);
        lead.filter(|(it, _)| *it == epoch && counts).map(|(_, lead)| lead)
    }

    /// Forgets the holds once their epoch is closed. They stay on the stores, with the grants behind them.
    pub(crate) fn forget_spent_holds(&self) {
        let open = self.with(|state| state.standing.open.clone());
        self.admin.holding.lock().take_if(|it| !open.contains(&it.parent));
    }
}
