//! Admins decide one record through mailboxes on three stores, with the product's own ballots.
//!
//! A put may be seen from the moment it is sent, and may land after its sender has died. A reader is
//! sure to see only what was acknowledged, by a store that it asks, before its wait of S began. An
//! admin that crashes comes back with an empty disk. Each has one mailbox here and not one for each
//! reader, since what each reader sees of it is chosen apart anyway.

use cranny_format::DeviceId;
use cranny_protocol::{
    agreement::{Ballot, Outcome, Tally, Vote},
    mailbox::{Letter, Sender, last_words},
};
use itertools::Itertools;
use stateright::{Model, Property};

/// Bit sets of stores. Asking others only makes a reader sure of more, so every schedule is covered by
/// the worst: puts and readings meet in one store, and that is the one that is damaged.
const DAMAGED: u8 = 0b001;
const WRITTEN: u8 = 0b011;
const READ: u8 = 0b101;
const ALL_STORES: u8 = 0b111;

/// Every admin that decides, decides the same.
pub const AGREED: &str = "one value is decided";
/// A fork is found by the look that precedes a closing.
pub const CONFIRMED: &str = "no value is confirmed beside another that is published";

/// Stands for the letter that announces a decision. Whoever reads one gives its own ballot up.
const DECIDED: u64 = u64::MAX;

/// Each admin proposes its own number.
type Value = u8;

/// One case.
#[derive(Clone, Copy, Default)]
pub struct Agreement {
    /// How many propose. The first signed the record before, and the kit is like any other.
    pub admins: usize,
    /// How many ballots may be opened in all, beyond each admin's first.
    pub retries: u8,
    /// How many crashes there may be in all.
    pub crashes: u8,
    /// What may happen to one store.
    pub damage: Option<Damage>,
    /// The step to leave out, if any.
    pub without: Option<Safeguard>,
}

/// How a store loses all that it holds of the ballots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// An older object goes too, so readers know not to count it.
    Wiped,
    /// Nothing shows it.
    Restored,
}

/// A step that agreement depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A reading begins S after the reader's own vote was acknowledged.
    StalenessWait,
    /// A restarted admin sends its last letter again, and then a blank.
    Resume,
    /// Only an admin that has not restarted may skip opening a ballot.
    LeadOnce,
    /// A store that has lost an older object is not counted.
    Witness,
    /// Before it confirms, an admin puts its letters on every store.
    Spread,
}

/// The mailboxes and the admins.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    mailboxes: Vec<Vec<Position>>,
    admins: Vec<Admin>,
    retries: u8,
    crashes: u8,
    is_damaged: bool,
    /// Bit sets of values.
    decided: u8,
    published: u8,
    confirmed: u8,
}

/// One step, by the admin that it names.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// A quorum acknowledges its put.
    Ack(usize),
    /// It reads these letters from each mailbox, and acts on them.
    Read(usize, Vec<Vec<Letter<Vote<Value>>>>),
    /// It sends its first vote.
    Begin(usize),
    /// Having decided, it puts its grants and its commit, under a lease that saw no rival's.
    Publish(usize),
    /// Having decided, it says so, and puts its letters on every store.
    Spread(usize),
    /// It forgets everything.
    Crash(usize),
    /// One store loses its letters.
    Damage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Position {
    /// All that was ever sent here. Any of it may be what a store shows.
    letters: Vec<Letter<Vote<Value>>>,
    /// The stores that have acknowledged one.
    stores: u8,
    /// For each admin that is waiting, those that had when its wait began.
    sure: [u8; 4],
    /// Whether it announces a decision whose drain is over, and has outlasted every earlier lease.
    is_drained: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Admin {
    Idle,
    Restarted,
    Voting(Sender<Vote<Value>>, Ballot<Value>),
    Decided(Value),
    Confirming(Value),
    Finished,
}

fn id(admin: usize) -> DeviceId {
    DeviceId([admin as u8; 16])
}

impl State {
    fn is_reading(&self, me: usize) -> bool {
        match &self.admins[me] {
            Admin::Restarted | Admin::Confirming(_) => true,
            Admin::Voting(sender, _) => sender.poll_put().is_none(),
            _ => false,
        }
    }

    /// Everything that `me` may read from one mailbox by asking `stores`.
    fn readings(&self, me: usize, mailbox: usize, stores: u8) -> Vec<Vec<Letter<Vote<Value>>>> {
        let (mut complete, mut partial) = (Vec::new(), vec![Vec::new()]);
        let knows_own = mailbox == me && self.admins[me] != Admin::Restarted;
        for position in &self.mailboxes[mailbox] {
            let is_sure = position.sure[me] & stores != 0;
            if !is_sure && !knows_own {
                complete.extend(partial.clone());
            }
            let longer = partial.into_iter().cartesian_product(&position.letters);
            partial = longer.map(|(read, next)| [read, vec![next.clone()]].concat()).collect();
        }
        complete.extend(partial);
        complete
    }

    /// Sends an admin's next letter, or else begins its wait.
    fn go_on(&mut self, me: usize, waits: bool) {
        let put = match &self.admins[me] {
            Admin::Voting(sender, _) => sender.poll_put(),
            _ => None,
        };
        let Some((at, letter)) = put else {
            for position in self.mailboxes.iter_mut().flatten() {
                position.sure[me] = if waits { position.stores } else { 0 };
            }
            return;
        };
        let mailbox = &mut self.mailboxes[me];
        mailbox.resize(mailbox.len().max(at as usize + 1), Position::default());
        if !mailbox[at as usize].letters.contains(letter) {
            mailbox[at as usize].letters.push(letter.clone());
        }
    }

    fn vote(&mut self, me: usize, mut sender: Sender<Vote<Value>>, ballot: Ballot<Value>) {
        sender.send(ballot.vote().clone());
        self.admins[me] = Admin::Voting(sender, ballot);
        self.go_on(me, true);
    }
}

impl Agreement {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn reads(&self, state: &State, me: usize) -> impl Iterator<Item = Action> {
        let stores = match state.admins[me] {
            Admin::Confirming(_) => ALL_STORES,
            // If a store is out as well, the admin is its own clone, and only reports show the fork.
            Admin::Restarted if self.damage == Some(Damage::Restored) => ALL_STORES,
            _ if state.is_damaged && self.damage == Some(Damage::Wiped) => {
                if self.keeps(Safeguard::Witness) { ALL_STORES & !DAMAGED } else { READ }
            }
            _ => READ,
        };
        let views = (0..self.admins).map(move |mailbox| state.readings(me, mailbox, stores));
        views.multi_cartesian_product().map(move |view| Action::Read(me, view))
    }

    fn read(&self, state: &mut State, me: usize, view: Vec<Vec<Letter<Vote<Value>>>>) {
        let mut seen = Tally::default();
        for (sender, letters) in view.iter().enumerate() {
            seen.add(id(sender), letters.iter().flatten().cloned());
        }
        match std::mem::replace(&mut state.admins[me], Admin::Finished) {
            Admin::Restarted => {
                let (length, last) = (view[me].len() as u64, view[me].last().cloned());
                let sender = match self.keeps(Safeguard::Resume) {
                    true => Sender::resume(length, last),
                    false => Sender::at(length),
                };
                let ballot = match me == 0 && !self.keeps(Safeguard::LeadOnce) {
                    true => Ballot::lead(id(me), self.wish(state, me)),
                    false => Ballot::open(id(me), &seen),
                };
                state.vote(me, sender, ballot);
            }
            Admin::Voting(..) if view.iter().flatten().flatten().any(|it| it.round == DECIDED) => {}
            Admin::Voting(sender, ballot) => match ballot.conclude(&seen, self.wish(state, me)) {
                Outcome::Next(ballot) => state.vote(me, sender, ballot),
                Outcome::Decided(value) => {
                    state.decided |= 1 << value;
                    if self.damage == Some(Damage::Restored) {
                        state.admins[me] = Admin::Decided(value);
                    }
                }
                Outcome::Outbid if state.retries > 0 => {
                    state.retries -= 1;
                    state.vote(me, sender, Ballot::open(id(me), &seen));
                }
                Outcome::Outbid => {}
            },
            // An admin whose last word accepts another value may have decided it. Its grants say.
            Admin::Confirming(value) => {
                let is_rival = |vote: &Vote<Value>| {
                    let other = vote.value.filter(|other| *other != value);
                    other.is_some_and(|it| vote.round == DECIDED || state.published & 1 << it != 0)
                };
                let has_rival = view.iter().flat_map(|all| last_words(all)).any(is_rival);
                state.confirmed |= u8::from(!has_rival) << value;
                state.mailboxes[me].last_mut().expect("it has announced").is_drained = true;
            }
            _ => unreachable!("only these read"),
        }
    }

    /// After a crash anywhere, each admin wishes for something new.
    fn wish(&self, state: &State, me: usize) -> Value {
        me as u8 + 4 * u8::from(state.crashes < self.crashes)
    }
}

impl Model for Agreement {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mailboxes, admins) = (vec![Vec::new(); self.admins], vec![Admin::Idle; self.admins]);
        let Self { retries, crashes, .. } = *self;
        vec![State {
            mailboxes,
            admins,
            retries,
            crashes,
            is_damaged: false,
            decided: 0,
            published: 0,
            confirmed: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (me, admin) in state.admins.iter().enumerate() {
            match admin {
                _ if state.is_reading(me) => actions.extend(self.reads(state, me)),
                Admin::Idle => actions.push(Action::Begin(me)),
                Admin::Voting(..) => actions.push(Action::Ack(me)),
                Admin::Decided(_) => actions.extend([Action::Publish(me), Action::Spread(me)]),
                _ => {}
            }
            if state.crashes > 0 && *admin != Admin::Idle {
                actions.push(Action::Crash(me));
            }
        }
        if self.damage.is_some() && !state.is_damaged {
            actions.push(Action::Damage);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, waits) = (state.clone(), self.keeps(Safeguard::StalenessWait));
        match action {
            Action::Begin(me) => {
                let ballot = match me {
                    0 => Ballot::lead(id(me), self.wish(&state, me)),
                    _ => Ballot::open(id(me), &Tally::default()),
                };
                state.vote(me, Sender::at(0), ballot);
            }
            Action::Ack(me) => {
                let Admin::Voting(sender, _) = &mut state.admins[me] else { return None };
                let (at, _) = sender.poll_put()?;
                sender.handle_ack();
                state.mailboxes[me][at as usize].stores |= WRITTEN;
                state.go_on(me, waits);
            }
            Action::Read(me, view) => {
                state.mailboxes.iter_mut().flatten().for_each(|position| position.sure[me] = 0);
                self.read(&mut state, me, view);
            }
            Action::Publish(me) => {
                let Admin::Decided(value) = state.admins[me] else { return None };
                let mut all = state.mailboxes.iter().flatten();
                if all.any(|it| it.is_drained && it.stores & READ != 0) {
                    return None;
                }
                state.published |= 1 << value;
            }
            Action::Spread(me) => {
                let Admin::Decided(value) = state.admins[me] else { return None };
                let letters = vec![Some(Vote { round: DECIDED, value: Some(value) })];
                state.mailboxes[me].push(Position {
                    letters,
                    stores: WRITTEN,
                    ..Position::default()
                });
                if self.keeps(Safeguard::Spread) {
                    state.mailboxes[me]
                        .iter_mut()
                        .for_each(|position| position.stores = ALL_STORES);
                }
                state.admins[me] = Admin::Confirming(value);
                state.go_on(me, waits);
            }
            Action::Crash(me) => {
                state.crashes -= 1;
                state.admins[me] = Admin::Restarted;
                state.go_on(me, waits);
            }
            Action::Damage => {
                state.is_damaged = true;
                for Position { stores, sure, .. } in state.mailboxes.iter_mut().flatten() {
                    sure.iter_mut().chain([stores]).for_each(|it| *it &= !DAMAGED);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREED, |case: &Self, state: &State| {
                state.decided.count_ones() <= 1 || case.damage == Some(Damage::Restored)
            }),
            Property::always(CONFIRMED, |_, state: &State| {
                state.confirmed == 0 || (state.confirmed | state.published).count_ones() == 1
            }),
            Property::sometimes(
                "the last admin's value is decided",
                |case: &Self, state: &State| state.decided == 1 << (case.admins - 1),
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{breaks, holds};

    fn case(admins: usize, retries: u8, crashes: u8) -> Agreement {
        Agreement { admins, retries, crashes, ..Agreement::default() }
    }

    #[test]
    fn three_admins_and_the_kit_agree() {
        holds(case(4, 0, 0));
    }

    #[test]
    fn admins_agree_through_retries_and_crashes() {
        holds(case(2, 2, 1));
        holds(case(3, 0, 1));
    }

    #[test]
    fn admins_agree_although_a_store_is_wiped() {
        holds(Agreement { damage: Some(Damage::Wiped), ..case(2, 1, 1) });
        holds(Agreement { damage: Some(Damage::Wiped), ..case(3, 0, 0) });
    }

    #[test]
    fn a_fork_by_a_restored_store_is_never_confirmed() {
        holds(Agreement { damage: Some(Damage::Restored), ..case(2, 1, 1) });
        holds(Agreement { damage: Some(Damage::Restored), ..case(3, 0, 0) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn larger_cases_hold() {
        for damage in [None, Some(Damage::Wiped), Some(Damage::Restored)] {
            for smaller in [case(2, 2, 2), case(3, 1, 1), case(4, 1, 0)] {
                holds(Agreement { damage, ..smaller });
            }
        }
    }

    #[test]
    fn each_safeguard_is_needed() {
        use Safeguard::*;
        for safeguard in [StalenessWait, Resume, LeadOnce] {
            breaks(Agreement { without: Some(safeguard), ..case(2, 1, 1) }, AGREED);
        }
        let damage = Some(Damage::Wiped);
        breaks(Agreement { without: Some(Witness), damage, ..case(2, 0, 0) }, AGREED);
        let damage = Some(Damage::Restored);
        breaks(Agreement { without: Some(Spread), damage, ..case(2, 0, 0) }, CONFIRMED);
    }
}
