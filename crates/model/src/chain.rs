//! A whole space on the agreed chain, with the product's own roster and choice among chains.
//!
//! Three admins, the kit, a writer and a joiner each hold a chain, and offer it to the others in
//! mailboxes, grants and reports. Any of them may stop between two steps. The other models justify
//! two short cuts. A decision is one step, which sees all others unless a store was restored or it
//! revokes their signer ([`crate::agreement`]). A save is one step with the look before it, because a
//! drain outlasts every lease ([`crate::rotation`]).

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{
    DeviceId, Hash, MemberId,
    chain::{Admission, Change, Founding, Rotation},
    encode,
    enrolment::Role,
    epoch::EpochId,
};
use cranny_protocol::chain::{Chain, Choice};
use stateright::{Model, Property};

/// No false `done`.
pub const DONE: &str = "after done, the revoked device opens nothing that is stored";
/// No silent loss.
pub const KEPT: &str = "a saved write is in an epoch that every closer knows, and is not closed";
/// No stop.
pub const FINISHES: &str = "with no thief, all end on one chain with every revocation done";

/// Those who take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Who {
    Ana,
    Ben,
    /// The admin that is stolen, in cases with a thief.
    Tom,
    Kit,
    Writer,
    Joiner,
}

use Who::*;

const ALL: [Who; 6] = [Ana, Ben, Tom, Kit, Writer, Joiner];

/// What someone signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// Revokes it, sparing the first devices and the signer.
    Revoke(Who),
    /// Admits the joiner.
    Admit,
    /// Gives it a role.
    Make(Who, Role),
    /// Closes every past epoch.
    Close,
    /// Calls every past epoch empty.
    Empty,
    /// Supersedes every honest chain.
    Reset,
}

/// One case.
#[derive(Clone, Default)]
pub struct Space {
    /// What users ask for. Each admin takes its own in order.
    pub wishes: Vec<(Who, Wish)>,
    /// How many looks may miss what is not on every store yet, as after a restore.
    pub blind_looks: u8,
    /// Who may be lost for good, at any step.
    pub mortal: Option<Who>,
    /// Who never takes a step.
    pub asleep: Vec<Who>,
    /// How many records a thief with Tom's keys signs, each after any chain that Tom knows.
    pub forgeries: u8,
    /// What they may say.
    pub menu: Vec<Wish>,
    /// The step to leave out, if any.
    pub without: Option<Safeguard>,
}

/// A step that the promises depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Before its first save in an epoch, a device tells the admins which chain it follows.
    Report,
    /// It listens to a removed admin until it has done so.
    HearOut,
    /// Whoever closes has itself put a grant for every device, on every store.
    OwnGrants,
    /// A closing follows a look at every store, and at the reports.
    LastLook,
}

/// What all hold, and what the stores do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    actors: [Actor; 6],
    /// From whom, to whom.
    offers: [[Offer; 6]; 6],
    /// The epochs that hold documents.
    filled: BTreeSet<EpochId>,
    /// The epochs that an honest admin has closed.
    closed: BTreeSet<EpochId>,
    /// The chains that the thief has signed, and the epochs whose keys each device can get.
    forged: Vec<Arc<Chain>>,
    reach: [BTreeSet<EpochId>; 6],
    done: u8,
    is_lost: bool,
    blind_looks: u8,
}

/// One step, by the one that it names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// It looks, with or without missing something, and follows, resets or signs its next wish.
    Step(Who, Sight),
    /// An admin puts one device's grant.
    Grant(Who, Who),
    /// An admin makes sure that every store has all that it has sent.
    Spread(Who),
    /// An admin takes its last look, and closes or else resets.
    Close(Who),
    /// An admin moves what is in the epochs that it closed.
    Empty(Who),
    /// A device reports its chain to the admins.
    Report(Who),
    /// A device saves.
    Save(Who, Sight),
    /// It is lost for good.
    Die(Who),
    /// The thief signs after this many records of Tom's chain, or after its own last forgery.
    Forge(Option<usize>, Wish),
    /// The thief offers its last forgery, or erases what Tom offered.
    Plant(Who, bool),
}

/// What a look takes in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sight {
    /// Mailboxes and grants.
    Usual,
    /// Only those that are on every store.
    Blind,
    /// All but those of the admin that it is about to revoke.
    Ignoring(Who),
    /// Reports too.
    Last,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Actor {
    chain: Option<Arc<Chain>>,
    /// The bit set of admins whose offers it looks for.
    hears: u8,
    reported: Option<EpochId>,
    wishes_met: u8,
    is_stopped: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Offer {
    latest: Option<Arc<Chain>>,
    /// What is on every store.
    spread: Option<Arc<Chain>>,
    report: Option<Arc<Chain>>,
}

impl Who {
    fn id(self) -> DeviceId {
        DeviceId([self as u8; 16])
    }

    fn bit(self) -> u8 {
        1 << self as u8
    }
}

fn signers(chain: &Chain) -> u8 {
    ALL.iter().filter(|who| chain.roster().may_sign(who.id())).map(|who| who.bit()).sum()
}

fn members(set: u8) -> impl Iterator<Item = Who> {
    ALL.into_iter().filter(move |who| set & who.bit() != 0)
}

fn admission(who: Who) -> Admission {
    let (member, sponsors, papers) = (MemberId::default(), BTreeSet::new(), Hash::default());
    Admission { device: who.id(), member, role: Role::Writer, sponsors, papers }
}

/// A rotation with an epoch that no other has.
fn rotation(after: &Chain, by: Who, salt: &impl serde::Serialize) -> Rotation {
    let hash = Hash::of(&encode(&(after.head(), by.id(), salt))).0;
    let depth = after.roster().epoch().depth + 1;
    Rotation {
        epoch: EpochId { depth, tag: std::array::from_fn(|at| hash[at]) },
        ..Rotation::default()
    }
}

/// How often an admin has closed an epoch. The engine says in its log that one is empty. The model has
/// no logs, so there a second closing says that.
fn closings(chain: &Chain, by: DeviceId, epoch: EpochId) -> usize {
    let closes = |change: &Change| matches!(change, Change::Close(it) if it.contains(&epoch));
    chain.records().filter(|record| record.signer == by && closes(&record.change)).count()
}

/// The past epochs that nobody who is still in has emptied.
fn past(chain: &Chain) -> BTreeSet<EpochId> {
    let roster = chain.roster();
    let is_emptied =
        |epoch| ALL.iter().any(|by| roster.is_in(by.id()) && closings(chain, by.id(), epoch) > 1);
    roster.epochs().filter(|epoch| *epoch != roster.epoch() && !is_emptied(*epoch)).collect()
}

/// Whether a device is revoked, and every epoch that it could open is empty.
fn is_locked_out(chain: &Chain, who: Who) -> bool {
    let (roster, past) = (chain.roster(), past(chain));
    roster.revoked().any(|id| id == who.id())
        && roster.epochs_held_by(who.id()).all(|it| it != roster.epoch() && !past.contains(&it))
}

impl Wish {
    fn signed(self, after: &Chain, by: Who, rivals: &[&Chain]) -> Option<Chain> {
        let heads = Vec::from_iter(rivals.iter().map(|rival| rival.head()));
        let mut rotation = rotation(after, by, &(format!("{self:?}"), heads));
        let unclosed = || {
            let past = past(after).into_iter();
            BTreeSet::from_iter(past.filter(|epoch| closings(after, by.id(), *epoch) == 0))
        };
        let change = match self {
            Self::Revoke(who) => {
                rotation.revoke.insert(who.id(), [by.id()].into());
                Change::Rotate(rotation)
            }
            Self::Make(who, role) => {
                rotation.roles.insert(who.id(), role);
                Change::Rotate(rotation)
            }
            Self::Admit => Change::Admit(vec![admission(Joiner)]),
            Self::Close => Change::Close(unclosed()),
            Self::Empty if unclosed().is_empty() => Change::Close(past(after)),
            Self::Empty => return None,
            Self::Reset => return after.reset(by.id(), rivals, rotation),
        };
        after.with(by.id(), change).ok()
    }
}

impl State {
    fn actor(&mut self, who: Who) -> &mut Actor {
        &mut self.actors[who as usize]
    }

    fn chain(&self, who: Who) -> Option<&Arc<Chain>> {
        self.actors[who as usize].chain.as_ref()
    }

    /// The chains that a look finds. Each names more admins to look for.
    fn heard(&self, me: Who, sight: Sight) -> Vec<Arc<Chain>> {
        let (mut heard, mut asked, mut next) = (Vec::new(), 0, self.actors[me as usize].hears);
        if sight == Sight::Last {
            let roster = self.chain(me).expect("it is in").roster();
            let known = ALL.iter().filter(|it| roster.devices().contains_key(&it.id()));
            heard.extend(
                known.filter_map(|it| self.offers[*it as usize][me as usize].report.clone()),
            );
        }
        while let Some(from) = members(next & !asked).next() {
            asked |= from.bit();
            let offer = &self.offers[from as usize][me as usize];
            let found = if sight == Sight::Blind { &offer.spread } else { &offer.latest };
            for chain in found.iter().filter(|_| sight != Sight::Ignoring(from)) {
                next |= signers(chain);
                heard.push(chain.clone());
            }
        }
        heard
    }

    fn choice(&self, me: Who, sight: Sight) -> (Choice, Vec<Arc<Chain>>) {
        let heard = self.heard(me, sight);
        let chain = self.chain(me).expect("it is in");
        (chain.choose(&Vec::from_iter(heard.iter().map(|it| &**it))), heard)
    }

    /// Notes the keys that a chain hands out.
    fn hand_out(&mut self, chain: &Chain) {
        for who in ALL {
            self.reach[who as usize].extend(chain.roster().epochs_held_by(who.id()));
        }
    }
}

impl Space {
    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn is_stolen(&self, who: Who) -> bool {
        who == Tom && !self.menu.is_empty()
    }

    fn next_wish(&self, state: &State, me: Who) -> Option<Wish> {
        let mut own = self.wishes.iter().filter(|(who, _)| *who == me);
        own.nth(state.actors[me as usize].wishes_met.into()).map(|(_, wish)| *wish)
    }

    fn adopt(&self, state: &mut State, me: Who, chain: Arc<Chain>) {
        let actor = state.actor(me);
        if !self.keeps(Safeguard::HearOut) {
            actor.hears = 0;
        }
        actor.hears |= signers(&chain);
        actor.is_stopped |= !chain.roster().is_in(me.id());
        actor.chain = Some(chain);
    }

    /// Takes up a record that `me` has decided, and tells the admins.
    fn decide(&self, state: &mut State, me: Who, chain: Chain) {
        let chain = Arc::new(chain);
        state.hand_out(&chain);
        self.adopt(state, me, chain.clone());
        for to in members(state.actors[me as usize].hears & !me.bit()) {
            state.offers[me as usize][to as usize].latest = Some(chain.clone());
        }
        if state.chain(Joiner).is_none() && chain.roster().is_in(Joiner.id()) {
            self.adopt(state, Joiner, chain);
        }
    }

    /// Looks, and acts on any news. Gives the chain if there was none, and fails if `me` is stuck.
    fn look(&self, state: &mut State, me: Who, sight: Sight) -> Option<Option<Arc<Chain>>> {
        state.blind_looks -= u8::from(sight == Sight::Blind);
        let own = state.chain(me)?.clone();
        match state.choice(me, sight) {
            (Choice::Stay, _) => return Some(Some(own)),
            (Choice::Follow(index), heard) => self.adopt(state, me, heard[index].clone()),
            // Paper ends no fork unless its owner has come for it.
            (Choice::Fork, _) if me == Kit && self.next_wish(state, me).is_none() => return None,
            (Choice::Fork, heard) => {
                let all = Vec::from_iter(heard.iter().chain([&own]).map(|it| &**it));
                let reset = all.iter().rev().find_map(|on| Wish::Reset.signed(on, me, &all))?;
                state.actor(me).hears |= all.iter().fold(0, |set, it| set | signers(it));
                self.decide(state, me, reset);
            }
        }
        Some(None)
    }

    /// The devices that have no grant of this admin's for its newest epoch.
    fn ungranted(&self, state: &State, me: Who) -> Vec<Who> {
        let roster = state.chain(me).expect("it is in").roster();
        let has = |from: Who, to: Who| {
            let offered = state.offers[from as usize][to as usize].latest.as_ref();
            offered.is_some_and(|chain| chain.roster().epoch() == roster.epoch())
        };
        let lacks = |to: &Who| match self.keeps(Safeguard::OwnGrants) {
            true => !has(me, *to),
            false => !ALL.iter().any(|from| has(*from, *to)),
        };
        ALL.into_iter().filter(|to| *to != me && roster.is_in(to.id())).filter(lacks).collect()
    }

    fn close(&self, state: &mut State, me: Who) -> Option<()> {
        let sight = if self.keeps(Safeguard::LastLook) { Sight::Last } else { Sight::Usual };
        // The cut-offs come first, so that no stock client signs after the look.
        let chain = state.chain(me)?.clone();
        let gone = ALL.into_iter().filter(|who| chain.roster().revoked().any(|id| id == who.id()));
        gone.for_each(|who| state.actor(who).is_stopped = true);
        if self.look(state, me, sight)?.is_some() {
            let known: BTreeSet<_> = chain.roster().epochs().collect();
            state.is_lost |= !state.filled.is_subset(&known);
            state.closed.extend(past(&chain));
            self.decide(state, me, Wish::Close.signed(&chain, me, &[])?);
            state.actor(me).hears = signers(&chain);
        }
        Some(())
    }

    fn empty(&self, state: &mut State, me: Who) -> Option<()> {
        let Some(chain) = self.look(state, me, Sight::Usual)? else { return Some(()) };
        let emptied = Wish::Empty.signed(&chain, me, &[])?;
        if !state.filled.is_disjoint(&past(&chain)) {
            state.filled = &state.filled - &past(&chain);
            state.filled.insert(chain.roster().epoch());
        }
        let locked_out = ALL.iter().filter(|who| is_locked_out(&emptied, **who));
        state.done |= locked_out.map(|who| who.bit()).sum::<u8>();
        self.decide(state, me, emptied);
        Some(())
    }

    fn report(&self, state: &mut State, me: Who) -> Option<()> {
        let chain = self.look(state, me, Sight::Usual)??;
        let hears = state.actor(me).hears;
        for to in members(hears).filter(|_| self.keeps(Safeguard::Report)) {
            state.offers[me as usize][to as usize].report = Some(chain.clone());
        }
        state.actor(me).reported = Some(chain.roster().epoch());
        state.actor(me).hears = signers(&chain);
        Some(())
    }

    fn forge(&self, state: &mut State, after: Option<usize>, wish: Wish) -> Option<()> {
        let base = match after {
            None => (**state.forged.last()?).clone(),
            Some(count) => state.known_to_tom().first(count),
        };
        let honest = Vec::from_iter(state.actors.iter().filter_map(|it| it.chain.as_deref()));
        let rivals = if wish == Wish::Reset { &honest[..] } else { &[] };
        let forged = wish.signed(&base, Tom, rivals)?;
        state.reach[Tom as usize].extend(forged.roster().epochs());
        state.forged.push(forged.into());
        Some(())
    }

    fn honest_actions(&self, state: &State, me: Who, actions: &mut Vec<Action>) {
        let actor = &state.actors[me as usize];
        let Some(chain) = actor.chain.as_ref().filter(|_| !actor.is_stopped) else { return };
        let mut sights = vec![Sight::Usual];
        sights.extend((state.blind_looks > 0).then_some(Sight::Blind));
        let (roster, wish) = (chain.roster(), self.next_wish(state, me));
        if me == Writer && actor.reported == Some(roster.epoch()) {
            actions.extend(sights.iter().map(|sight| Action::Save(me, *sight)));
        } else if me == Writer {
            actions.push(Action::Report(me));
        }
        if let Some(Wish::Revoke(target)) = wish {
            sights.push(Sight::Ignoring(target));
        }
        actions.extend(sights.into_iter().map(|sight| Action::Step(me, sight)));
        actions.extend((self.mortal == Some(me)).then_some(Action::Die(me)));
        if !roster.may_sign(me.id()) || past(chain).is_empty() {
            return;
        }
        let is_spread = state.offers[me as usize].iter().all(|it| it.latest == it.spread);
        match self.ungranted(state, me).first() {
            Some(to) => actions.push(Action::Grant(me, *to)),
            None if me == Kit => {}
            None if Wish::Empty.signed(chain, me, &[]).is_some() => actions.push(Action::Empty(me)),
            None if is_spread || self.blind_looks == 0 => actions.push(Action::Close(me)),
            None => actions.push(Action::Spread(me)),
        }
    }

    fn thief_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.forged.len() < self.forgeries.into() {
            let places = (0..=state.known_to_tom().records().count()).map(Some).chain([None]);
            for after in places {
                actions.extend(self.menu.iter().map(|wish| Action::Forge(after, *wish)));
            }
        }
        for to in ALL.into_iter().filter(|to| *to != Tom && !self.asleep.contains(to)) {
            actions.extend([true, false].map(|offers| Action::Plant(to, offers)));
        }
    }

    /// Whether all who are left follow one chain, on which nothing remains to be done.
    fn is_finished(&self, state: &State) -> bool {
        let awake = ALL.into_iter().filter(|who| !self.asleep.contains(who));
        let left = Vec::from_iter(awake.filter(|who| !state.actors[*who as usize].is_stopped));
        let mut chains = left.iter().filter_map(|who| Some((*who, state.chain(*who)?)));
        let Some((_, lead)) = chains.clone().find(|(who, it)| it.roster().may_sign(who.id()))
        else {
            return false;
        };
        past(lead).is_empty()
            && chains.all(|(who, chain)| {
                chain.roster().epoch() == lead.roster().epoch()
                    && state.choice(who, Sight::Usual).0 == Choice::Stay
            })
    }
}

impl State {
    /// The longest honest chain that Tom has been offered.
    fn known_to_tom(&self) -> &Chain {
        let offered = self.offers.iter().filter_map(|from| from[Tom as usize].latest.as_ref());
        let chains = offered.chain(self.chain(Tom));
        chains.max_by_key(|chain| chain.records().count()).expect("Tom was there from the start")
    }
}

impl Model for Space {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let rotation = Rotation {
            roles: [Ana, Ben, Tom].map(|who| (who.id(), Role::Admin)).into(),
            admit: [Ana, Ben, Tom, Writer].map(admission).into(),
            ..Rotation::default()
        };

        let chain = Chain::found(Founding { kit: Kit.id(), settings: Hash::default(), rotation });
        let chain = Arc::new(chain.expect("the founding is sound"));
        let (actors, offers, closed, forged, reach, done, is_lost) = Default::default();
        let (filled, blind_looks) = ([chain.roster().epoch()].into(), self.blind_looks);
        let mut state =
            State { actors, offers, filled, closed, forged, reach, done, is_lost, blind_looks };
        state.hand_out(&chain);
        for who in [Ana, Ben, Tom, Kit, Writer] {
            self.adopt(&mut state, who, chain.clone());
        }
        state.actor(Writer).reported = Some(chain.roster().epoch());
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for me in ALL.into_iter().filter(|who| !self.asleep.contains(who)) {
            match self.is_stolen(me) {
                true => self.thief_actions(state, actions),
                false => self.honest_actions(state, me, actions),
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Step(me, sight) => {
                if let Some(chain) = self.look(&mut state, me, sight)? {
                    let wish = self.next_wish(&state, me)?;
                    state.actor(me).wishes_met += 1;
                    // A wish that the chain has made impossible is refused.
                    if let Some(next) = wish.signed(&chain, me, &[]) {
                        self.decide(&mut state, me, next);
                    }
                }
            }
            Action::Grant(me, to) => {
                state.offers[me as usize][to as usize].latest = state.chain(me).cloned();
            }
            Action::Spread(me) => {
                state.offers[me as usize].iter_mut().for_each(|it| it.spread = it.latest.clone());
            }
            Action::Close(me) => self.close(&mut state, me)?,
            Action::Empty(me) => self.empty(&mut state, me)?,
            Action::Report(me) => self.report(&mut state, me)?,
            Action::Save(me, sight) => {
                let epoch = self.look(&mut state, me, sight)??.roster().epoch();
                state.is_lost |= state.closed.contains(&epoch);
                state.filled.insert(epoch);
            }
            Action::Die(me) => state.actor(me).is_stopped = true,
            Action::Forge(after, wish) => self.forge(&mut state, after, wish)?,
            Action::Plant(to, offers) => {
                let chain = if offers { Some(state.forged.last()?.clone()) } else { None };
                let offer = &mut state.offers[Tom as usize][to as usize];
                (offer.latest, offer.spread) = (chain.clone(), chain);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DONE, |_, state: &State| {
                members(state.done).all(|who| state.reach[who as usize].is_disjoint(&state.filled))
            }),
            Property::always(KEPT, |_, state: &State| !state.is_lost),
            Property::always(FINISHES, |case: &Self, state: &State| {
                let mut actions = Vec::new();
                case.actions(state, &mut actions);
                // A fault is never what lets a space go on.
                actions.retain(|action| {
                    !matches!(
                        action,
                        Action::Die(_)
                            | Action::Step(_, Sight::Blind | Sight::Ignoring(_))
                            | Action::Save(..)
                    )
                });
                !case.menu.is_empty()
                    || actions.into_iter().any(|action| case.next_state(state, action).is_some())
                    || case.is_finished(state)
            }),
            Property::sometimes("a revocation is done", |_, state: &State| state.done != 0),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::{Wish::*, *};
    use crate::check::{breaks, holds};

    fn case(wishes: &[(Who, Wish)], asleep: &[Who]) -> Space {
        Space { wishes: wishes.into(), asleep: asleep.into(), ..Space::default() }
    }

    fn theft(forgeries: u8, asleep: &[Who]) -> Space {
        let menu = vec![
            Revoke(Ana),
            Make(Ana, Role::Writer),
            Make(Writer, Role::Writer),
            Close,
            Empty,
            Reset,
        ];
        Space { forgeries, menu, ..case(&[(Ana, Revoke(Tom))], asleep) }
    }

    #[test]
    fn a_device_joins_while_an_admin_is_revoked_and_the_revoker_is_lost() {
        let wishes = [(Ana, Revoke(Tom)), (Ben, Admit)];
        holds(Space { mortal: Some(Ana), ..case(&wishes, &[Kit, Tom]) });
    }

    #[test]
    fn an_admin_signs_while_it_is_revoked() {
        holds(case(
            &[(Ana, Revoke(Tom)), (Tom, Admit), (Tom, Make(Ben, Role::Writer))],
            &[Kit, Ben],
        ));
    }

    fn restore() -> Space {
        let wishes = [(Ana, Revoke(Tom)), (Ben, Make(Writer, Role::Writer))];
        Space { blind_looks: 1, ..case(&wishes, &[Kit, Tom]) }
    }

    #[test]
    fn a_fork_by_a_restored_store_ends_without_the_kit() {
        holds(Space { asleep: vec![Kit, Tom, Writer], ..restore() });
    }

    #[test]
    fn a_thief_gets_no_false_done_and_no_silent_loss() {
        holds(theft(1, &[Kit, Ben, Joiner]));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn larger_cases_hold() {
        holds(restore());
        holds(theft(2, &[Kit, Ben, Joiner]));
    }

    #[test]
    fn each_safeguard_is_needed() {
        use Safeguard::*;
        for safeguard in [Report, HearOut, LastLook] {
            breaks(Space { without: Some(safeguard), ..theft(1, &[Kit, Ben, Joiner]) }, DONE);
        }
    }
}
