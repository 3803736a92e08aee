//! Admins decide one record in ticks of time, with the product's own ballots and waits.
//!
//! [`crate::agreement`] has the mailboxes and the stores' faults, and assumes that each step waits S.
//! Here the two steps wait unequally, a ballot that is unopposed waits once, and admins differ on what S is.

use std::time::Duration;

use cranny_format::DeviceId;
use cranny_protocol::agreement::{Ballot, Outcome, Tally, Vote, is_unopposed};
use itertools::Itertools;
use stateright::{Model, Property};

use crate::count_down;

/// For this many ticks after a vote is acknowledged, a reading may miss it.
const STALENESS: u8 = 2;

const AGREED: &str = "one value is decided";

/// Each admin proposes its own number, or after a crash a new one.
type Value = u8;

/// One case.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    /// For each admin, its own bound and the part that it moves to its first step, in ticks. The first
    /// admin signed the record before.
    pub admins: &'static [(u8, u8)],
    /// How many ballots may be opened in all, after being outbid or after a crash.
    pub retries: u8,
    /// An admin whose record revokes another, and so does not count its votes, and that other.
    pub revokes: Option<(usize, usize)>,
    /// The condition for a single wait to leave out, if any.
    pub without: Option<Safeguard>,
}

/// What an admin must find before it does without the second half of its first wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The signer of the record before has said that it will not lead.
    Waiver,
    /// Nobody else has opened a ballot.
    NoOpening,
}

/// The admins, and the bit set of values that are decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    admins: Vec<Admin>,
    retries: u8,
    decided: u8,
}

/// One step, by the admin that it names.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Every timer counts down.
    Tick,
    /// It reads this many of each admin's votes, and acts on them.
    Read(usize, Vec<usize>),
    /// The same after its bound, and it acts only if it is unopposed.
    ReadEarly(usize, Vec<usize>),
    /// The first admin says that it will not lead.
    Waive,
    /// It forgets everything, and waits until its own votes show.
    Crash(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Admin {
    /// Its votes, each with the ticks for which it may go unseen.
    votes: Vec<(Vote<Value>, u8)>,
    ballot: Option<Ballot<Value>>,
    waits_for: u8,
    /// When it may read early, in a ballot's first step.
    early_in: Option<u8>,
    is_finished: bool,
}

fn id(admin: usize) -> DeviceId {
    DeviceId([admin as u8; 16])
}

impl Waits {
    fn is_unopposed(&self, state: &State, me: usize, lengths: &[usize]) -> bool {
        let is_heard = |(sender, vote): &(usize, &Vote<Value>)| {
            let opens = !vote.is_waiver() && vote.value.is_none();
            *sender != me && !(opens && self.without == Some(Safeguard::NoOpening))
        };
        let votes =
            state.admins.iter().zip(lengths).enumerate().flat_map(|(sender, (it, length))| {
                it.votes[..*length].iter().map(move |(vote, _)| (sender, vote))
            });
        let signer = if self.without == Some(Safeguard::Waiver) { me } else { 0 };
        is_unopposed(id(me), id(signer), votes.filter(is_heard).map(|(by, vote)| (id(by), vote)))
    }

    fn read(&self, state: &mut State, me: usize, lengths: &[usize]) {
        let target = self.revokes.filter(|(by, _)| *by == me).map(|(_, target)| target);
        let mut seen = Tally::default();
        for (sender, length) in lengths.iter().enumerate().filter(|(it, _)| Some(*it) != target) {
            let votes = &state.admins[sender].votes[..*length];
            seen.add(id(sender), votes.iter().map(|(vote, _)| vote.clone()));
        }
        let has_voted =
            |it: usize| state.admins[it].votes[..lengths[it]].iter().any(|it| !it.0.is_waiver());
        let follows_target = target.is_some_and(has_voted);
        let (wish, admin) =
            (me as u8 + 4 * u8::from(state.retries < self.retries), &mut state.admins[me]);
        let next = match admin.ballot.take().map(|ballot| ballot.conclude(&seen, wish)) {
            None if me == 0 && admin.votes.is_empty() => Some(Ballot::lead(id(me), wish)),
            None => Some(Ballot::open(id(me), &seen)),
            Some(Outcome::Next(ballot)) => Some(ballot),
            // It waits until a target that has voted is cut off, and follows whatever that decided.
            Some(Outcome::Decided(_)) if follows_target => None,
            Some(Outcome::Decided(value)) => {
                state.decided |= 1 << value;
                None
            }
            Some(Outcome::Outbid) => state.retries.checked_sub(1).map(|left| {
                state.retries = left;
                Ballot::open(id(me), &seen)
            }),
        };
        let Some(ballot) = next else { return admin.is_finished = true };
        let [bound, moved] =
            <[u8; 2]>::from(self.admins[me]).map(|ticks| Duration::from_secs(ticks.into()));
        admin.waits_for = ballot.wait(bound, moved).as_secs() as u8;
        admin.early_in = ballot.vote().value.is_none().then_some(bound.as_secs() as u8);
        admin.votes.push((ballot.vote().clone(), STALENESS));
        admin.ballot = Some(ballot);
    }
}

impl Model for Waits {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let admins = vec![Admin::default(); self.admins.len()];
        vec![State { admins, retries: self.retries, decided: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Tick);
        actions.extend(state.admins[0].votes.is_empty().then_some(Action::Waive));
        for (me, admin) in state.admins.iter().enumerate() {
            if (admin.waits_for == 0 || admin.early_in == Some(0)) && !admin.is_finished {
                let read = if admin.waits_for == 0 { Action::Read } else { Action::ReadEarly };
                let lengths = state.admins.iter().map(|Admin { votes, .. }| {
                    votes.iter().filter(|(_, unseen_for)| *unseen_for == 0).count()..=votes.len()
                });
                actions.extend(lengths.multi_cartesian_product().map(|it| read(me, it)));
            }
            if state.retries > 0 && !admin.votes.is_empty() {
                actions.push(Action::Crash(me));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick => {
                for Admin { votes, waits_for, early_in, .. } in &mut state.admins {
                    let timers = votes.iter_mut().map(|(_, it)| it).chain([waits_for]);
                    timers.chain(early_in).for_each(count_down);
                }
            }
            Action::Read(me, lengths) => self.read(&mut state, me, &lengths),
            Action::ReadEarly(me, lengths) => {
                self.is_unopposed(&state, me, &lengths).then_some(())?;
                self.read(&mut state, me, &lengths);
            }
            Action::Waive => state.admins[0].votes.push((Vote::WAIVER, STALENESS)),
            Action::Crash(me) => {
                state.retries -= 1;
                let votes = std::mem::take(&mut state.admins[me].votes);
                state.admins[me] = Admin { votes, waits_for: STALENESS, ..Admin::default() };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREED, |_, state: &State| state.decided.count_ones() <= 1),
            Property::sometimes("the first admin's value is decided", |_, state: &State| {
                state.decided == 0b01
            }),
            Property::sometimes("the second's is", |_, state: &State| state.decided == 0b10),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{breaks, holds};

    fn case(admins: &'static [(u8, u8)], retries: u8) -> Waits {
        Waits { admins, retries, ..Waits::default() }
    }

    #[test]
    fn one_wait_of_twice_the_bound_will_do() {
        holds(case(&[(2, 2); 2], 3));
        holds(case(&[(2, 2); 3], 1));
    }

    #[test]
    fn it_will_do_if_one_admin_revokes_the_other() {
        for revokes in [(0, 1), (1, 0)] {
            holds(Waits { revokes: Some(revokes), ..case(&[(2, 2); 2], 0) });
        }
    }

    #[test]
    fn an_admin_that_has_raised_its_bound_makes_up_for_one_that_has_not() {
        holds(case(&[(3, 1), (1, 1)], 2));
        holds(case(&[(1, 1), (3, 1)], 2));
    }

    #[test]
    fn an_admin_may_lower_its_bound_to_the_true_one() {
        holds(case(&[(2, 4), (4, 4)], 1));
        holds(case(&[(4, 4), (2, 4)], 1));
    }

    #[test]
    fn a_single_wait_needs_each_of_its_conditions() {
        let without = |it| Waits { without: Some(it), ..case(&[(2, 2); 2], 0) };
        breaks(without(Safeguard::Waiver), AGREED);
        breaks(without(Safeguard::NoOpening), AGREED);
    }

    #[test]
    fn all_must_move_the_same_part_of_the_wait() {
        // Each moves all of its own bound.
        breaks(case(&[(3, 3), (1, 1)], 0), AGREED);
        // The second is an older program.
        breaks(case(&[(2, 2), (2, 0)], 0), AGREED);
    }
}
