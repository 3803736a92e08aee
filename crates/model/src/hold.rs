//! An admin drains during its ballot, by a hold at a writer's next grant name.
//!
//! A thief may show the writer an epoch of its own. A rival admin has
//! lost the closer's letters to a restored store, and the closer its, so only the hold and the last
//! look stand between them. The stores appear as one. An event is the ticks since it happened.

use std::time::Duration;

use cranny_revocation::waits;
use stateright::{Model, Property};

use crate::count_down;

/// For this many ticks after a put, a get may return the state before it.
const STALENESS: u8 = 2;
/// The lease for puts. Only in its first tick does an acknowledgement need no further look.
const LEASE: u8 = 4;
/// What a hold leaves of it.
const HELD_LEASE: u8 = 2;
/// A timer here ends on a tick rather than just after it, so one fewer than the protocol's must do.
const DRAIN: u8 = waits::drain(ticks(STALENESS), ticks(LEASE)).as_secs() as u8 - 1;
/// For how long a device obeys a hold, from when it first sees it.
const HOLD: u8 = DRAIN + 1;

const fn ticks(count: u8) -> Duration {
    Duration::from_secs(count as u64)
}

const KEPT: &str = "the closer finds every saved write, or its report";
const CLEAN: &str = "nothing is sent to a name that has been deleted";
const ALONE: &str = "no rival decides beside an early closing";

/// The protocol, less the step in `without`.
pub struct Hold {
    /// The step to leave out, if any.
    pub without: Option<Safeguard>,
}

/// A step that an early closing depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The closing waits for a whole drain after the hold.
    Drain,
    /// The grant lies under a second name, and replaces the hold only once the commit shows.
    HoldStays,
    /// Whoever finds a hold looks under that name, so a hold that lands late hides nothing.
    SecondName,
    /// A hold counts only if the commit shows before any device stops obeying it.
    CommitInTime,
    /// An admin that starts again does not count on a second hold, which devices may not obey.
    HoldOnce,
    /// An epoch of a thief's does not lift a hold.
    OutlastThief,

    /// Deletions also wait for what a hold leaves of a lease.
    HeldLease,
    /// A rival counts a hold as its issuer's vote.
    HoldIsVote,
    /// A vote that the last look finds has the closer wait for the whole drain.
    LookForVotes,
    /// An admin counts on no hold if a rival may go by a lower staleness bound.
    AgreedBound,
}

type Event = Option<u8>;

/// The store and the devices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The writer and the rival do not act on each other, so a schedule has only one of them.
    has_rival: bool,
    held: Event,
    /// The hold that the closer counts from, if it counts on any.
    counted_on: Event,
    is_granted: bool,
    is_replaced: bool,
    committed: Event,
    closing: Option<Closing>,
    is_deleted: bool,
    writer: Writer,
    written: Event,
    is_saved: bool,
    has_stray: bool,
    rival: Rival,
    rival_voted: Event,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Time passes.
    Tick,
    /// The closer puts its hold, perhaps for the second time after a crash.
    PutHold,
    /// It puts the grant under the second name.
    Grant,
    /// It puts the grant over the hold. A put that had failed may bring that back at any time.
    Replace,
    /// The closer puts its commit.
    Commit,
    /// It takes its last look.
    Close,
    /// It publishes the closing, and deletions begin.
    Delete,
    /// The writer looks for grants.
    Look(Sight),
    /// The writer follows a thief's grant.
    FollowThief,
    /// The writer starts again.
    Restart,
    /// The writer puts its report and its entry.
    Write,
    /// It calls that saved.
    Confirm,

    /// The rival votes: at once for its own value if it leads, or else in a higher round.
    Vote {
        /// Whether it signed the record before.
        leads: bool,
    },
    /// The rival's last reading.
    Conclude(Sight),
}

/// What a look for grants finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sight {
    /// Nothing.
    Nothing,
    /// The hold, and no commit.
    Hold,
    /// The grant in its place, and no commit.
    Grant,
    /// The new epoch.
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Closing {
    is_early: bool,
    has_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    follows_thief: bool,
    has_moved_on: bool,
    first_held: Event,
    lease: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Rival {
    #[default]
    Idle,
    Leading,
    Outbidding,
    Stopped,
    Decided,
}

fn is_over(event: Event, ticks: u8) -> bool {
    event >= Some(ticks)
}

fn happen(event: &mut Event, may: bool) -> Option<()> {
    (may && event.is_none()).then(|| *event = Some(0))
}

impl State {
    fn tick(&mut self) {
        let Self { held, counted_on, committed, written, rival_voted, writer, .. } = self;
        let Writer { first_held, lease, .. } = writer;
        let events = [held, counted_on, committed, written, rival_voted, first_held];
        events.into_iter().flatten().for_each(|age| *age = HOLD.min(*age + 1));
        count_down(lease);
    }
}

impl Hold {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn may_see(&self, state: &State, sight: Sight) -> bool {
        let is_stale = !is_over(state.committed, STALENESS);
        match sight {
            Sight::Nothing => !is_over(state.held, STALENESS),
            Sight::Hold => state.held.is_some() && (is_stale || !self.keeps(Safeguard::SecondName)),
            Sight::Grant => state.is_replaced && is_stale,
            Sight::Commit => state.committed.is_some(),
        }
    }

    fn look(&self, writer: &mut Writer, sight: Sight) {
        if sight == Sight::Commit {
            return *writer = Writer { has_moved_on: true, ..Writer::default() };
        }
        let holds =
            sight == Sight::Hold && (!writer.follows_thief || self.keeps(Safeguard::OutlastThief));
        happen(&mut writer.first_held, holds);
        writer.lease = if holds && !is_over(writer.first_held, HOLD) { HELD_LEASE } else { LEASE };
    }

    fn close(&self, state: &mut State) -> Option<()> {
        let is_early = !is_over(state.committed, DRAIN);
        let has_drained =
            is_over(state.counted_on, DRAIN - u8::from(!self.keeps(Safeguard::Drain)));
        let has_rival =
            is_over(state.rival_voted, STALENESS) && self.keeps(Safeguard::LookForVotes);
        let closing = Closing { is_early, has_write: is_over(state.written, STALENESS) };
        let may = is_over(state.committed, STALENESS) && (!is_early || has_drained && !has_rival);
        (may && state.closing.is_none()).then(|| state.closing = Some(closing))
    }

    fn conclude(&self, state: &State, sight: Sight) -> Option<Rival> {
        let bound = STALENESS * u8::from(self.keeps(Safeguard::AgreedBound));
        let is_outbid = match state.rival {
            Rival::Leading => sight == Sight::Hold && self.keeps(Safeguard::HoldIsVote),
            Rival::Outbidding if is_over(state.rival_voted, bound) => false,
            _ => return None,
        };
        Some(if is_outbid || sight == Sight::Commit { Rival::Stopped } else { Rival::Decided })
    }
}

impl Model for Hold {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        Vec::from([false, true].map(|has_rival| State { has_rival, ..State::default() }))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, PutHold, Grant, Replace, Commit, Close, Delete]);
        let sights = [Sight::Nothing, Sight::Hold, Sight::Grant, Sight::Commit];
        let sights = sights.into_iter().filter(|sight| self.may_see(state, *sight));
        if state.has_rival {
            actions.extend([Vote { leads: true }, Vote { leads: false }]);
            actions.extend(sights.map(Conclude));
        } else if !state.writer.has_moved_on {
            actions.extend([FollowThief, Restart, Write, Confirm]);
            actions.extend(sights.map(Look));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick => state.tick(),
            Action::PutHold => {
                let is_first = happen(&mut state.held, true).is_some();
                let counts = is_first || !self.keeps(Safeguard::HoldOnce);
                state.counted_on = (!state.is_granted).then_some(counts.then_some(0))?;
            }
            Action::Grant => state.is_granted = state.held.is_some(),
            Action::Replace => {
                state.is_replaced = is_over(state.committed, STALENESS)
                    || state.is_granted && !self.keeps(Safeguard::HoldStays);
            }
            Action::Commit => {
                happen(&mut state.committed, state.is_granted)?;
                let checks = self.keeps(Safeguard::CommitInTime);
                state.counted_on.take_if(|age| checks && *age + STALENESS > HOLD);
            }
            Action::Close => self.close(&mut state)?,
            Action::Delete => {
                let lease = (HELD_LEASE - 1) * u8::from(self.keeps(Safeguard::HeldLease));
                state.is_deleted =
                    state.closing.is_some() && is_over(state.committed, STALENESS + lease);
            }
            Action::Look(sight) => self.look(&mut state.writer, sight),
            Action::FollowThief => state.writer.follows_thief = true,
            Action::Restart => {
                state.writer = Writer { first_held: None, lease: 0, ..state.writer };
            }
            Action::Write => {
                happen(&mut state.written, state.writer.lease > 0)?;
                state.has_stray |= state.is_deleted;
            }
            Action::Confirm => {
                state.is_saved |= state.written.is_some() && state.writer.lease == LEASE;
            }
            Action::Vote { leads } => {
                happen(&mut state.rival_voted, true)?;
                state.rival = if leads { Rival::Leading } else { Rival::Outbidding };
            }
            Action::Conclude(sight) => state.rival = self.conclude(&state, sight)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| {
                !state.is_saved || state.closing.is_none_or(|closing| closing.has_write)
            }),
            Property::<Self>::always(CLEAN, |_, state| !state.has_stray),
            Property::<Self>::always(ALONE, |_, state| {
                state.rival != Rival::Decided || state.closing.is_none_or(|it| !it.is_early)
            }),
            Property::<Self>::sometimes(
                "a saved write is closed once the commit shows",
                |_, state| {
                    state.is_saved && state.closing.is_some() && state.committed == Some(STALENESS)
                },
            ),
            Property::<Self>::sometimes("a hold ends by itself", |_, state| {
                let is_left = is_over(state.held, HOLD) && (!state.is_granted);
                is_left && state.writer.lease == LEASE
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check;

    #[test]
    fn an_early_closing_keeps_the_promises() {
        check::holds(Hold { without: None });
    }

    #[test]
    fn every_safeguard_is_needed() {
        use Safeguard::*;
        for (safeguard, promise) in [
            (Drain, CLEAN),
            (HoldStays, KEPT),
            (SecondName, KEPT),
            (CommitInTime, KEPT),
            (HoldOnce, KEPT),
            (OutlastThief, KEPT),
            (HeldLease, CLEAN),
            (HoldIsVote, ALONE),
            (LookForVotes, ALONE),
            (AgreedBound, ALONE),
        ] {
            println!("without {safeguard:?}:");
            check::breaks(Hold { without: Some(safeguard) }, promise);
        }
    }
}
