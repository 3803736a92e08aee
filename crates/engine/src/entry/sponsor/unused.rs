//! The invites that nobody has used yet, as the logs tell of them.
//!
//! An inviter's thief knows all that the joiner knows, and can answer in its place. No store can
//! prevent that, so `done` waits for each such invite (I8).

use cranny_format::{
    DeviceId, DeviceTag, Format,
    code::Invite,
    enrolment::Role,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use cranny_protocol::witness::{InviteId, WitnessId};
use serde::{Deserialize, Serialize};

use super::{Gate, Offered, Stage};
use crate::{
    Error, Result, Space,
    state::{
        State, Update,
        roll::{Mark, Word},
    },
    tables::{self, Key, Table},
    upkeep::litter::{Litter, When},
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
struct Spent(InviteId, Option<DeviceId>);

impl Remark for Spent {
    const KIND: Kind = Kind::new(22, Role::ReadOnly, Keep::Signed);
    type Subject = InviteId;

    fn subject(&self) -> InviteId {
        self.0
    }
}

/// The row with the ids of this device's invites from before format 3. Without it, all of them are.
fn earlier_invites() -> Key {
    Table::Wishes.key(3u64)
}

impl Offered {
    fn describe(&self) -> UnusedInvite {
        let Self { invite, role, only, .. } = self;
        let (id, by, expires) = (InviteId::of(invite), invite.sponsor, invite.expires);
        UnusedInvite { id, by, role: *role, expires, only: *only }
    }
}

impl State {
    /// The invites of a device's that its thief could answer at this wall time.
    pub fn unused_invites(&self, by: DeviceId, wall: u64) -> Vec<UnusedInvite> {
        // An answer can be replaced until its joiner has collected it.
        let has_entered = |id: &DeviceId| self.chains.get(*id).head.sequence > 0;
        let is_revoked = |id: &DeviceId| self.standing.revoked.contains(id);
        let lost_since = self.local.intents.get(&by).and_then(|intent| intent.since);
        let is_spent = |id: &InviteId| {
            let mut words = self.remarks.about::<Spent>(id).filter(|said| said.author == by);
            words.any(|said| match &said.value.1 {
                Some(joiner) => has_entered(joiner) || is_revoked(joiner),
                None => lost_since.is_none_or(|since| said.time < since),
            })
        };
        let is_in =
            |id: DeviceId| has_entered(&id) && !is_revoked(&id) && !self.has_retired_all(id);
        let is_moot = |tag: DeviceTag| self.roster.with_tag(tag).any(is_in);
        let made = self.remarks.about::<UnusedInvite>(&by).filter(|said| said.author == by);
        let valid = made.map(|said| said.value).filter(|it| wall <= it.expires);
        valid.filter(|it| !is_spent(&it.id) && !it.only.is_some_and(is_moot)).collect()
    }

    /// Whether this device's invite counts as unused until it writes something.
    pub fn owes_first_word(&self) -> bool {
        self.chains.get(self.me).head.sequence == 0
            && self.remarks.all::<Spent>().any(|said| said.value.1 == Some(self.me))
    }

    /// Whether a person has cancelled an invite on another device than the one that made it.
    pub(super) fn is_cancelled(&self, by: DeviceId, id: InviteId) -> bool {
        let mark = Mark { lost: by, witness: WitnessId::Invite(id), word: Word::Waived };
        self.marks_on(by).contains(&mark)
    }

    /// Says on whom each of these invites is spent, of those that this device's log tells of.
    pub(super) fn spending<'a>(
        &self,
        spent: impl IntoIterator<Item = (&'a Offered, Option<DeviceId>)>,
    ) -> Vec<Fact> {
        let made =
            Vec::from_iter(self.remarks.about::<UnusedInvite>(&self.me).map(|it| it.value.id));
        let spent = spent.into_iter().map(|(offered, on)| Spent(InviteId::of(&offered.invite), on));
        spent.filter(|it| made.contains(&it.0)).map(|it| Fact::remark(&it)).collect()
    }
}

impl Space {
    /// Returns once the log tells of an invite of this device's. Only then may its code leave the
    /// device, or this one's revocation would not wait for it.
    #[boxed]
    pub async fn announce_invite(&self, invite: &Invite) -> Result<()> {
        let offered = self.offered_as(InviteId::of(invite))?.map(|offered| offered.describe());
        let Some(made) = offered.filter(|_| self.format() >= Format::Three) else { return Ok(()) };
        let is_stated = |state: &State| {
            state.remarks.about::<UnusedInvite>(&self.me).any(|it| it.value == made)
        };
        match self.with(is_stated) {
            true => self.flush().await,
            false => self.publish(vec![Fact::remark(&made)]).await,
        }
    }

    /// Notes which invites are from before format 3, if the first since is being made.
    pub(super) fn set_earlier_invites_apart(
        &self,
        state: &State,
        update: &mut Update,
    ) -> Result<()> {
        if state.format() >= Format::Three
            && update.tx.get::<Vec<InviteId>>(&earlier_invites())?.is_none()
        {
            let ids = Vec::from_iter(self.offered()?.iter().map(|it| InviteId::of(&it.invite)));
            update.tx.put(earlier_invites(), &ids);
        }
        Ok(())
    }

    /// Has the log tell of those of `open` that were made while it could not. One for a paired device
    /// may be the offer of a later space, which does not count.
    #[boxed]
    pub(super) async fn announce_earlier_invites(&self, open: &[Offered]) -> Result<()> {
        let earlier: Option<Vec<InviteId>> = tables::get(&*self.db, &earlier_invites())?;
        if self.format() < Format::Three || earlier.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        let mut made = Vec::from_iter(open.iter().map(Offered::describe));
        made.retain(|it| {
            it.only.is_none() && earlier.as_ref().is_none_or(|ids| ids.contains(&it.id))
        });
        self.with(|state| {
            for said in state.remarks.about::<UnusedInvite>(&self.me) {
                made.retain(|it| said.author != self.me || *it != said.value);
            }
        });
        if made.is_empty() {
            return Ok(());
        }
        self.publish(Vec::from_iter(made.iter().map(Fact::remark))).await
    }

    /// Every device's unused invites, those that end soonest first.
    pub fn unused_invites(&self) -> Result<Vec<UnusedInvite>> {
        let (wall, own) = (self.wall(), self.offered()?);
        let mut all =
            Vec::from_iter(own.iter().filter(|it| it.is_open(wall)).map(Offered::describe));
        self.with(|state| {
            all.extend(state.roster.devices.keys().flat_map(|by| state.unused_invites(*by, wall)));
            all.retain(|it| !state.is_cancelled(it.by, it.id));
        });
        all.sort_by_key(|it| (it.expires, it.id));
        all.dedup();
        Ok(all)
    }

    /// Ends an unused invite. Another device's ends once that has read this, and its revocation no longer
    /// waits for it. If this fails, call it again.
    #[boxed]
    pub async fn cancel_invite(&self, invite: &UnusedInvite) -> Result<()> {
        if invite.by != self.me {
            self.do_without(invite.by, WitnessId::Invite(invite.id))?;
            return self.save_marks().await;
        }
        let _alone = self.sponsor.admitting.lock().await;
        let Some(offered) = self.offered_as(invite.id)? else {
            // This disk is a backup from before the invite.
            return self.publish(vec![Fact::remark(&Spent(invite.id, None))]).await;
        };
        if matches!(offered.stage, Stage::Answered) {
            let why = "a device has been let in by that invite; `cranny revoke` takes it out";
            return Err(Error::Invalid(why.into()));
        }
        self.refuse(offered.clone()).await?;
        // Without its secret, a later thief of this device cannot replace the refusal.
        self.update(|_, update| {
            update.tx.remove(offered.key());
            update.tx.remove(Gate::key(&offered.invite));
            for place in [offered.invite.request(), offered.invite.logins()] {
                Litter { name: place.name, stores: offered.homes(), when: When::Saved(0) }
                    .record(update);
            }
            Ok(())
        })
    }

    fn offered_as(&self, id: InviteId) -> Result<Option<Offered>> {
        Ok(self.offered()?.into_iter().find(|offered| InviteId::of(&offered.invite) == id))
    }
}
