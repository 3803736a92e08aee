//! The invites that nobody has used yet, as the logs tell of them.
//!
//! An inviter's thief knows all that the joiner knows, and can answer in its place. No store can
//! prevent that, so `done` waits for each such invite (I8).

use std::collections::BTreeSet;

use cranny_format::{DeviceId, Format, code::Invite, manifest::Fact};
use cranny_protocol::witness::{InviteId, WitnessId};

use super::{Gate, Offered, REMARKS_AT_ONCE, Stage};
use crate::{
    Error, Result, Space,
    leased::litter::{Litter, When},
    state::{
        State, Update,
        handouts::Handout,
        invites::{Barred, Entrant, Spent, UnusedInvite, Used},
    },
    tables::{self, Key, Table},
};

const TOO_LATE: &str = "a device has been let in by that invite; `cranny revoke` takes it out";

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
    /// The invites of this device's that the logs tell of.
    pub(super) fn invites_told(&self) -> BTreeSet<InviteId> {
        self.remarks.about::<UnusedInvite>(&self.me).map(|it| it.value.id).collect()
    }

    /// Says on whom each of these invites is spent, of those that this device's log tells of or, in
    /// format 2, would.
    pub(super) fn spending<'a>(
        &self,
        spent: impl IntoIterator<Item = (&'a Offered, Option<DeviceId>)>,
    ) -> Vec<Fact> {
        let made = self.invites_told();
        let word = |(offered, on): (&Offered, _)| {
            let spent = Spent(InviteId::of(&offered.invite), on);
            match self.format() {
                Format::Two => offered.only.is_none().then(|| Fact::remark(&Used(spent))),
                _ => made.contains(&spent.0).then(|| Fact::remark(&spent)),
            }
        };
        spent.into_iter().filter_map(word).collect()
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
            true => self.flush().await?,
            false => {
                let homes = Vec::from_iter(invite.homes.iter().map(|home| home.id));
                let basis = self.with(|state| state.made_with(Handout::Invite(made.id), &homes));
                self.publish(vec![Fact::remark(&made), basis]).await?
            }
        }
        self.put_counterfoils(&made).await
    }

    /// Whether an invite holds a credential that the space has replaced since.
    pub fn is_invite_outdated(&self, invite: &UnusedInvite) -> bool {
        self.with(|state| state.has_old_credential(invite.by, Handout::Invite(invite.id)))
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
            all.retain(|it| !state.is_invite_closed((it.by, it.id), None, []));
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
            self.save_marks().await?;
            if self.with(|state| state.standing.revoked.contains(&invite.by)) {
                return Ok(());
            }
            // Its maker reads the news after an admission, so one of the two sees the other.
            self.read_saved().await?;
            return match self.with(|state| state.has_let_in(invite.by, invite.id)) {
                true => Err(Error::Invalid(TOO_LATE.into())),
                false => Ok(()),
            };
        }
        let _alone = self.sponsor.admitting.lock().await;
        let offered = self.offered_as(invite.id)?;
        let is_too_late = match offered.as_ref().map(|it| &it.stage) {
            Some(Stage::Answered) => true,
            Some(Stage::Enrolled(_)) => false,
            _ => self.with(|state| state.has_let_in(self.me, invite.id)),
        };
        if is_too_late {
            return Err(Error::Invalid(TOO_LATE.into()));
        }
        let Some(offered) = offered else {
            // This disk is a backup from before the invite.
            return self.publish(vec![Fact::remark(&Spent(invite.id, None))]).await;
        };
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

    /// Closes `those` of all devices' unused invites to these entrants, and says whether any was still open
    /// to one. The caller has read the news, and must then read them again for a joiner that came first.
    #[boxed]
    pub async fn bar_invites(
        &self,
        entrants: &[Entrant],
        those: &(dyn Fn(&UnusedInvite) -> bool + Sync),
    ) -> Result<bool> {
        let invites = self.unused_invites()?;
        let due = |state: &State| {
            let counts =
                |it: &&Entrant| matches!(it, Entrant::Device(_)) || state.is_acting_admin();
            let is_lost =
                |by| state.standing.revoked.contains(by) || state.local.intents.contains_key(by);
            let open = invites.iter().filter(|it| !is_lost(&it.by));
            let bars = open.filter(|it| those(it)).flat_map(|invite| {
                entrants.iter().filter(counts).map(|entrant| Barred(invite.id, *entrant))
            });
            let new = bars.filter(|it| !state.is_barred(it.0, it.1));
            Vec::from_iter(new.map(|it| Fact::remark(&it)))
        };
        let facts = self.with(due);
        if facts.is_empty() || self.format() < Format::Three {
            return Ok(false);
        }
        self.settle_to_write().await?;
        for facts in facts.chunks(REMARKS_AT_ONCE) {
            self.enqueue(|_| Ok(facts.to_vec().into()), |_, _| Ok(())).await?;
        }
        match self.flush().await {
            // It stays queued, and such stores take no joiner's papers either.
            Err(error) if error.is_full() => Ok(false),
            saved => saved.map(|()| true),
        }
    }

    fn offered_as(&self, id: InviteId) -> Result<Option<Offered>> {
        Ok(self.offered()?.into_iter().find(|offered| InviteId::of(&offered.invite) == id))
    }
}
