//! What the logs say of invites: which there are, whom each has let in, and to whom each is closed.
//!
//! The sponsor and the admins ask the same question, [`State::is_invite_closed`]. So a sponsor that was
//! restored, or runs an older program, gets nobody past it.

use std::collections::BTreeMap;

use cranny_format::{
    DeviceId, DeviceTag, MemberId,
    enrolment::Role,
    remark::{Keep, Kind, Remark},
};
use cranny_protocol::witness::{InviteId, WitnessId};
use serde::{Deserialize, Serialize};

use super::{
    State,
    local::RECENT_SECONDS,
    roll::{Mark, Word},
};

/// An invite that may still be used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct UnusedInvite {
    /// What people call it. It opens nothing.
    pub id: InviteId,
    /// The device that made it.
    pub by: DeviceId,
    /// The role that it gives.
    pub role: Role,
    /// When it ends, in seconds from 1970.
    pub expires: u64,
    /// The one device that may use it, if it is a pairing's offer.
    pub only: Option<DeviceTag>,
}

impl Remark for UnusedInvite {
    const KIND: Kind = Kind::new(21, Role::ReadOnly, Keep::Signed);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.by
    }
}

/// An inviter's word that it has spent an invite, on this device or on none.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Spent(pub InviteId, pub Option<DeviceId>);

impl Remark for Spent {
    const KIND: Kind = Kind::new(22, Role::ReadOnly, Keep::Signed);
    type Subject = InviteId;

    fn subject(&self) -> InviteId {
        self.0
    }
}

/// The same in format 2. A stolen admin's archive could forge it, so it only ever closes an invite.
#[derive(Serialize, Deserialize)]
pub(crate) struct Used(pub Spent);

impl Remark for Used {
    const KIND: Kind = Kind::new(375, Role::ReadOnly, Keep::All);
    type Subject = InviteId;

    fn subject(&self) -> InviteId {
        self.0.subject()
    }
}

/// Someone who may come to join, and has no entry to be named by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Entrant {
    /// One device.
    Device(DeviceTag),
    /// Any device that would become this member's.
    Member(MemberId),
}

/// Word that someone was revoked or demoted after an invite was made. Only its maker knows whom it is for.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Barred(pub InviteId, pub Entrant);

impl Remark for Barred {
    const KIND: Kind = Kind::new(220, Role::ReadOnly, Keep::Signed);
    type Subject = InviteId;

    fn subject(&self) -> InviteId {
        self.0
    }
}

impl State {
    /// When a device went missing, if this one has revoked it. A user who does not say means lately.
    pub fn earliest_loss(&self, lost: DeviceId) -> Option<u64> {
        let intent = self.local.intents.get(&lost)?;
        Some(intent.since.unwrap_or(intent.asked_at.saturating_sub(RECENT_SECONDS)))
    }

    /// When this device can have first seen something. An earlier date is only an archive's word.
    pub fn not_before_entry(&self, seen_at: u64) -> u64 {
        self.roster.devices.get(&self.me).map_or(seen_at, |me| me.seen_at.max(seen_at))
    }

    /// The invites that a device has made, by its own word or that of an admin that found a counterfoil.
    pub fn invites_of(&self, by: DeviceId) -> impl Iterator<Item = UnusedInvite> {
        let is_finder = move |id| self.ever_was(id, Role::Admin) && self.stayed_longer(id, by);
        let is_lost = self.standing.revoked.contains(&by);
        let all = self.remarks.about::<UnusedInvite>(&by);
        all.filter(move |it| it.author == by || is_lost && is_finder(it.author)).map(|it| it.value)
    }

    /// The invites of a device's that its thief could answer at this wall time.
    pub fn unused_invites(&self, by: DeviceId, wall: u64) -> Vec<UnusedInvite> {
        // An answer can be replaced until its joiner has collected it.
        let has_entered = |id: &DeviceId| self.chains.get(*id).head.sequence > 0;
        let is_revoked = |id: &DeviceId| self.standing.revoked.contains(id);
        let intent = self.local.intents.get(&by);
        let lost_since = intent.and_then(|intent| intent.since);
        let is_spent = |id: &InviteId| {
            // The thief may have used a code that is in honest hands too. That a revocation does not spare
            // the joiner says nothing: it spares none that was out already.
            let is_misused = |joiner: &DeviceId| {
                let mut made = self.remarks.about::<UnusedInvite>(&by);
                intent.zip(lost_since).is_some_and(|(intent, since)| {
                    made.any(|it| it.value.id == *id && it.time < since)
                        && self.roster.enrolled_at(*joiner, intent.asked_at) >= since
                })
            };
            let mut words = self.remarks.about::<Spent>(id).filter(|said| said.author == by);
            words.any(|said| match &said.value.1 {
                Some(joiner) if is_revoked(joiner) => !is_misused(joiner),
                Some(joiner) => has_entered(joiner),
                // A thief can date a cancellation back.
                None => self
                    .earliest_loss(by)
                    .is_none_or(|it| self.not_before_entry(self.remarks.seen_at(&said)) < it),
            })
        };
        let is_in =
            |id: DeviceId| has_entered(&id) && !is_revoked(&id) && !self.has_retired_all(id);
        let is_moot = |tag: DeviceTag| self.roster.with_tag(tag).any(is_in);
        let valid = self.invites_of(by).filter(|it| wall <= it.expires);
        valid.filter(|it| !is_spent(&it.id) && !it.only.is_some_and(is_moot)).collect()
    }

    /// Whether this device's invite counts as unused until it writes something.
    pub fn owes_first_word(&self) -> bool {
        self.is_yet_to_enter(self.me)
    }

    /// Whether an invite was spent on a device that has written nothing. It may never collect its answer.
    pub fn is_yet_to_enter(&self, device: DeviceId) -> bool {
        self.chains.get(device).head.sequence == 0
            && self.remarks.all::<Spent>().any(|said| said.value.1 == Some(device))
    }

    /// Whether a person has cancelled an invite on another device than the one that made it.
    pub fn is_cancelled(&self, by: DeviceId, id: InviteId) -> bool {
        let mark = Mark { lost: by, witness: WitnessId::Invite(id), word: Word::Waived };
        self.marks_on(by).contains(&mark)
    }

    /// On whom its maker says that an invite is spent. `None` is a refusal.
    pub fn spent_on(&self, by: DeviceId, id: InviteId) -> impl Iterator<Item = Option<DeviceId>> {
        let spent = self.remarks.about::<Spent>(&id).map(|it| (it.author, it.value));
        let used = self.remarks.about::<Used>(&id).map(|it| (it.author, it.value.0));
        spent.chain(used).filter(move |(author, _)| *author == by).map(|(_, it)| it.1)
    }

    /// Whether an invite is barred to someone. Any device may know a tag as lost, from another space.
    pub fn is_barred(&self, id: InviteId, entrant: Entrant) -> bool {
        self.remarks.about::<Barred>(&id).any(|said| {
            said.value.1 == entrant
                && (matches!(entrant, Entrant::Device(_))
                    || self.ever_was(said.author, Role::Admin))
        })
    }

    /// Whether an invite must not let in the entry `joiner`, which would be all of `entrants`.
    pub fn is_invite_closed(
        &self,
        (by, id): (DeviceId, InviteId),
        joiner: Option<DeviceId>,
        entrants: impl IntoIterator<Item = Entrant>,
    ) -> bool {
        // A sponsor that was restored may still owe its joiner the answer.
        let is_anothers = |on: DeviceId| match joiner {
            Some(joiner) => on != joiner,
            None => self.chains.get(on).head.sequence > 0,
        };
        self.is_cancelled(by, id)
            || self.spent_on(by, id).any(|on| on.is_none_or(is_anothers))
            || entrants.into_iter().any(|it| self.is_barred(id, it))
    }

    /// The invite that each joiner came by, with its sponsor, as far as the logs tell.
    pub fn invites_used(&self) -> BTreeMap<(DeviceId, DeviceId), InviteId> {
        let all = self.remarks.all::<Spent>();
        all.filter_map(|it| Some(((it.value.1?, it.author), it.value.0))).collect()
    }

    /// Whether the admins have let a device in by an invite, and it is not revoked.
    pub fn has_let_in(&self, by: DeviceId, id: InviteId) -> bool {
        let mut joiners = self.spent_on(by, id).flatten();
        joiners.any(|it| self.authority.roster().is_in(it) && !self.standing.revoked.contains(&it))
    }
}
