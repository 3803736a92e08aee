//! An admin's heeding of orders. It revokes by the ordinary path, and reports what the engine judges.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::{Blocker, DeviceInfo, Entrant, OrderHold, Stage};
use cranny_format::{DeviceId, Hash, enrolment::Role, keys::Identity};
use cranny_org::{Answer, Ask, KEPT_SECONDS, Label, Member, Why};
use serde::{Deserialize, Serialize};

use super::{not_enrolled, roster::Roster};
use crate::{Device, Result, Session, session::Note};

const DAY_SECONDS: u64 = 86_400;
/// The most that one space keeps. Only a thief asks for as many.
const ASKS_MAX: usize = 1024;
/// The most devices that one ask bars from invites before they are in the space, for the same reason.
const BARRED_MAX: usize = 64;
/// Orders take no more members in a day than this many, or one in [`DAILY_SHARE`] if that is more.
const DAILY_MIN: usize = 5;
const DAILY_SHARE: usize = 20;

/// Why an order waits for this device's user.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// It would take this admin, or an earlier one.
    Senior,
    /// It would take a device that was ever a lender.
    Lender,
    /// Too many members have gone in the last day.
    Limit,
    /// Its target has let in other people or admins since it was lost.
    LetIn,
}

/// An order that waits for this device's user, whose word is an ordinary revocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldOrder {
    /// The entries that it means.
    pub devices: Vec<DeviceInfo>,
    /// Whether it is for all of a person's devices.
    pub is_person: bool,
    /// Since when those are not to be trusted.
    pub since: u64,
    /// Why it waits.
    pub hold: Hold,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Heeding {
    asks: BTreeMap<Hash, Kept>,
    /// When this device first saw each revocation. Those from before it began to look have 0.
    revoked_at: Option<BTreeMap<DeviceId, u64>>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    ask: Ask,
    /// Who signed it.
    operator: Identity,
    /// The day on which it was last in the inbox.
    day: u64,
    /// The most that may be said so far. A cut-off needs all that was saved before the ask came. `done` also
    /// needs the invites barred, and another look at the stores.
    most: Stage,
    /// The most that has been said.
    said: Stage,
    /// The entries of which nobody had said since when they are lost. A date that no order gave is the user's.
    undated: BTreeSet<DeviceId>,
}

/// What an ask comes to at this moment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The space has left the organisation.
    Ignore,
    Hold(Hold),
    Take,
    /// All that it means is being revoked, or has been.
    Follow,
}

impl Device {
    /// Has each space keep what the operator asks of it. A device that is no admin of any reads nothing.
    #[boxed]
    pub(super) async fn read_inbox(&self, turn: Option<usize>) -> Result<()> {
        let mut sessions = self.open_sessions();
        sessions.retain(|it| it.takes_orders());
        if sessions.is_empty() {
            return Ok(());
        }
        let mut member = self.member()?.ok_or_else(not_enrolled)?;
        let (mut asks, is_outdated) = member.inbox(turn).await?;
        if is_outdated {
            member = self.follow_charter().await?;
            asks = member.inbox(turn).await?.0;
        }
        let operator = member.charter.operator;
        // One space's disk must not keep an order from the others.
        let kept = sessions.iter().map(|session| {
            let (attachments, day) = (session.attachments(), session.wall() / DAY_SECONDS);
            let is_its = |ask: &&Ask| {
                attachments
                    .iter()
                    .any(|it| it.root.label() == ask.label && it.root.org == member.org())
            };
            session.edit_heeding(|heeding| {
                heeding.asks.retain(|_, it| {
                    it.operator == operator && day <= it.day + KEPT_SECONDS / DAY_SECONDS
                });
                for ask in asks.iter().filter(is_its) {
                    let (ask, most, undated) = (ask.clone(), Stage::Pending, BTreeSet::new());
                    let new = Kept { ask, operator, day, most, said: most, undated };
                    let id = new.ask.id();
                    if heeding.asks.len() < ASKS_MAX || heeding.asks.contains_key(&id) {
                        heeding.asks.entry(id).or_insert(new).day = day;
                    }
                }
                session.note_revocations(heeding);
            })
        });
        Vec::from_iter(kept).into_iter().collect()
    }

    /// Revokes what the kept asks mean, unless that is held. Returns whether it revoked any.
    #[boxed]
    pub(super) async fn take_orders(&self, session: &Session) -> Result<bool> {
        let is_due = |kept: &Kept, step| step == Step::Take || kept.most == Stage::Pending;
        let due = self.steps(session, is_due)?;
        if due.is_empty() {
            return Ok(false);
        }
        // Who is an admin, and whom a revocation takes along, depends on all of the news.
        session.space.read_saved().await?;
        // The operator may have been replaced meanwhile. Nothing below waits.
        let member = self.follow_charter().await?;
        if !session.space.can_answer_orders() {
            return Err(cranny_engine::Error::Waiting("the roster is not whole yet").into());
        }
        session.edit_heeding(|heeding| {
            heeding.asks.retain(|_, it| it.operator == member.charter.operator);
            let mut has_taken = false;
            for (id, _) in due {
                has_taken |= session.take_order(&member, heeding, id)?;
            }
            Ok(has_taken)
        })?
    }

    /// Does what `cranny revoke` does before it may say `done`.
    #[boxed]
    pub(super) async fn confirm_orders(&self, session: &Session) -> Result<()> {
        let is_due = |kept: &Kept, step| {
            matches!(step, Step::Follow | Step::Hold(Hold::LetIn)) && kept.most == Stage::CutOff
        };
        let due = self.steps(session, is_due)?;
        if due.is_empty() {
            return Ok(());
        }
        let (roster, space) =
            (session.roster(self.member()?.ok_or_else(not_enrolled)?.org())?, &session.space);
        let (mut lost, mut entrants) = (Vec::new(), BTreeSet::new());
        for (_, ask) in &due {
            // A sponsor may have told of it at the gate, and not have saved its papers yet.
            let tags = ask.tags.keys().filter(|tag| ask.means_joiner(**tag, None));
            entrants.extend(tags.take(BARRED_MAX).map(|tag| Entrant::Device(*tag)));
            for entry in meant(&roster, ask) {
                lost.push(entry.id);
                entrants.insert(Entrant::Device(entry.profile.tag));
                entrants
                    .extend(ask.order.device.is_none().then_some(Entrant::Member(entry.member)));
            }
        }
        if space.bar_invites(&Vec::from_iter(entrants), &|_| true).await? {
            // A sponsor reads the news after an admission, so one of the two sees the other.
            space.read_saved().await?;
        }
        space.look_again_before_done(&lost).await?;
        space.look_again_if_done(&lost).await?;
        session.edit_heeding(|heeding| {
            for (id, _) in &due {
                heeding.asks.entry(*id).and_modify(|it| it.most = Stage::Done);
            }
        })
    }

    /// The orders that wait for this device's user in a space.
    pub fn held_orders(&self, session: &Session) -> Result<Vec<HeldOrder>> {
        let (heeding, mut held) = (session.heeding()?, Vec::new());
        let Some(member) = self.member_if(!heeding.asks.is_empty() && session.takes_orders())?
        else {
            return Ok(held);
        };
        let roster = session.roster(member.org())?;
        for kept in heeding.of(&member) {
            if let Step::Hold(hold) = session.weigh(&roster, &heeding, kept) {
                let (order, mut devices) =
                    (kept.ask.order, Vec::from_iter(meant(&roster, &kept.ask).cloned()));
                devices.retain(|it| !it.revoked || hold == Hold::LetIn);
                let new = HeldOrder {
                    devices,
                    is_person: order.device.is_none(),
                    since: order.since,
                    hold,
                };
                held.extend((!held.contains(&new) && !new.devices.is_empty()).then_some(new));
            }
        }
        Ok(held)
    }

    /// What the present operator has asked of this device lately, in any space that is open.
    pub(super) fn standing_asks(&self, member: &Member) -> Result<Vec<Ask>> {
        let mut asks = Vec::new();
        for session in self.open_sessions() {
            asks.extend(session.heeding()?.of(member).map(|it| it.ask.clone()));
        }
        Ok(asks)
    }

    fn steps(
        &self,
        session: &Session,
        those: impl Fn(&Kept, Step) -> bool,
    ) -> Result<Vec<(Hash, Ask)>> {
        let heeding = session.heeding()?;
        let Some(member) = self.member_if(!heeding.asks.is_empty() && session.takes_orders())?
        else {
            return Ok(Vec::new());
        };
        let roster = session.roster(member.org())?;
        let chosen =
            heeding.of(&member).filter(|it| those(it, session.weigh(&roster, &heeding, it)));
        Ok(chosen.map(|it| (it.ask.id(), it.ask.clone())).collect())
    }

    fn member_if(&self, is_needed: bool) -> Result<Option<Member>> {
        if is_needed { self.member() } else { Ok(None) }
    }
}

impl Heeding {
    fn of<'a>(&'a self, member: &'a Member) -> impl Iterator<Item = &'a Kept> {
        self.asks.values().filter(|it| it.operator == member.charter.operator)
    }
}

impl Session {
    /// The answer to each kept ask under a label.
    pub(super) fn answers(
        &self,
        member: &Member,
        roster: &Roster,
        label: Label,
    ) -> Result<BTreeMap<Hash, Answer>> {
        self.edit_heeding(|heeding| {
            let asks = heeding.of(member).filter(|it| it.ask.label == label);
            let answers =
                BTreeMap::from_iter(asks.map(|it| (it.ask.id(), self.answer(roster, heeding, it))));
            for (id, answer) in &answers {
                heeding.asks.entry(*id).and_modify(|it| it.said = it.said.max(answer.stage));
            }
            answers
        })
    }

    fn takes_orders(&self) -> bool {
        !self.attachments().is_empty()
            && self.space.is_caught_up()
            && self.space.role() == Role::Admin
    }

    fn take_order(&self, member: &Member, heeding: &mut Heeding, id: Hash) -> Result<bool> {
        self.note_revocations(heeding);
        let (Some(kept), roster) = (heeding.asks.get(&id), self.roster(member.org())?) else {
            return Ok(false);
        };
        let (is_taken, since) =
            (self.weigh(&roster, heeding, kept) == Step::Take, kept.ask.order.since);
        for lost in Vec::from_iter(meant(&roster, &kept.ask).map(|it| it.id)) {
            if self.space.lost_since(lost).is_none() {
                heeding.asks.entry(id).and_modify(|it| _ = it.undated.insert(lost));
            }
            if is_taken
                && !self.space.taken_by_order(lost, since).is_empty()
                && self.space.heed_order(lost, since)?
            {
                heeding.asks.values_mut().for_each(|it| _ = it.undated.remove(&lost));
            }
        }
        heeding.asks.entry(id).and_modify(|it| it.most = it.most.max(Stage::CutOff));
        Ok(is_taken)
    }

    fn weigh(&self, roster: &Roster, heeding: &Heeding, kept: &Kept) -> Step {
        let (ask, space, attachments) = (&kept.ask, &self.space, self.attachments());
        let lost = BTreeSet::from_iter(meant(roster, ask).map(|it| it.id));
        let Some(own) = attachments.iter().find(|it| it.root.label() == ask.label) else {
            return Step::Ignore;
        };
        let stands =
            attachments.iter().any(|it| it.root.org == own.root.org && it.ended_at.is_none());
        if !stands && own.ended_by.is_disjoint(&lost) {
            return Step::Ignore;
        }
        let going = BTreeSet::from_iter(
            lost.iter().flat_map(|id| space.taken_by_order(*id, ask.order.since)),
        );
        if going.is_empty() {
            let has_word = |id| kept.undated.contains(id) && space.lost_since(*id).is_some();
            let let_in = lost
                .iter()
                .filter(|id| !has_word(id))
                .flat_map(|id| space.let_in_since(*id, ask.order.since, false));
            let any_stays = { let_in }.any(|id| space.revocation(id).is_none());
            return if any_stays { Step::Hold(Hold::LetIn) } else { Step::Follow };
        }
        match space.hold_on_order(&going) {
            Some(OrderHold::Senior) => Step::Hold(Hold::Senior),
            Some(OrderHold::Lender) => Step::Hold(Hold::Lender),
            None if self.is_past_limit(roster, heeding, &going) => Step::Hold(Hold::Limit),
            None => Step::Take,
        }
    }

    /// It counts members and not orders, since a thief would put many into one. It counts all who have gone,
    /// since he would give each admin others.
    fn is_past_limit(
        &self,
        roster: &Roster,
        heeding: &Heeding,
        going: &BTreeSet<DeviceId>,
    ) -> bool {
        let now = self.wall();
        let went_today = |it: &&DeviceInfo| {
            let seen = heeding.revoked_at.as_ref().and_then(|all| all.get(&it.id));
            it.revoked && seen.is_none_or(|at| now < at + DAY_SECONDS)
        };
        let gone =
            BTreeSet::from_iter(roster.entries.iter().filter(went_today).map(|it| it.member));
        let new = roster.entries.iter().filter(|it| going.contains(&it.id)).map(|it| it.member);
        let all = &gone | &new.collect();
        let members = (&gone | &roster.staying().map(|it| it.member).collect()).len();
        all.len() > gone.len() && all.len() > DAILY_MIN.max(members / DAILY_SHARE)
    }

    fn answer(&self, roster: &Roster, heeding: &Heeding, kept: &Kept) -> Answer {
        let step = self.weigh(roster, heeding, kept);
        let mut answer = match step {
            Step::Ignore => return Answer::pending(Why::Detached),
            Step::Take => Answer::pending(Why::Working),
            Step::Hold(Hold::LetIn) => {
                Answer { stage: Stage::CutOff.min(kept.most), ..Answer::pending(Why::NeedsWord) }
            }
            Step::Hold(_) => Answer::pending(Why::NeedsWord),
            Step::Follow => Answer { stage: kept.most, ..Answer::pending(Why::Working) },
        };
        for entry in meant(roster, &kept.ask) {
            let Some(revocation) = self.space.revocation(entry.id) else {
                answer.stage = Stage::Pending;
                continue;
            };
            answer.stage = answer.stage.min(revocation.stage);
            answer.has_exceptions |= !revocation.exceptions.is_empty();
            let blocker = revocation.waiting_for.map(|it| it.blocker);
            answer.has_gone_back |=
                matches!(blocker, Some(Blocker::Restored(_) | Blocker::Suspect(..)));
            answer.why = answer.why.min(Some(blocker.as_ref().map_or(Why::Working, why)));
        }
        answer.has_gone_back |= answer.stage < kept.said;
        Answer { why: answer.why.filter(|_| answer.stage < Stage::Done), ..answer }
    }

    fn note_revocations(&self, heeding: &mut Heeding) {
        let at = if heeding.revoked_at.is_some() { self.wall() } else { 0 };
        let seen = heeding.revoked_at.get_or_insert_default();
        self.space.revoked_ids().into_iter().for_each(|id| _ = seen.entry(id).or_insert(at));
    }

    fn heeding(&self) -> Result<Heeding> {
        Ok(self.note(Note::Orders)?.unwrap_or_default())
    }

    fn edit_heeding<T>(&self, edit: impl FnOnce(&mut Heeding) -> T) -> Result<T> {
        let _noting = self.org.noting.lock();
        let before = self.heeding()?;
        let mut after = before.clone();
        let result = edit(&mut after);
        if after != before {
            self.set_note(Note::Orders, &after, true)?;
        }
        Ok(result)
    }
}

/// The entries that an ask means. A person goes with every device of each member that she is.
fn meant<'a>(roster: &'a Roster, ask: &'a Ask) -> impl Iterator<Item = &'a DeviceInfo> {
    let is_named = |it: &&DeviceInfo| ask.means(it.profile.tag, roster.badges(it.member));
    let members = roster.entries.iter().filter(is_named).filter(|_| ask.order.device.is_none());
    let members = BTreeSet::from_iter(members.map(|it| it.member));
    roster.entries.iter().filter(move |it| is_named(it) || members.contains(&it.member))
}

fn why(blocker: &Blocker) -> Why {
    match blocker {
        Blocker::NoAdmin | Blocker::StrangeAdmins => Why::NeedsKit,
        Blocker::Undecided
        | Blocker::Strangers
        | Blocker::Undated
        | Blocker::Unchecked(_)
        | Blocker::Credential(_)
        | Blocker::Suspect(..)
        | Blocker::Witnesses(_) => Why::NeedsWord,
        _ => Why::Working,
    }
}
