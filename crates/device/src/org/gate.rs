//! The joining rule, and invites for one person.
//!
//! A sponsor lets nobody into an attached space until the organisation's stores have its report that lists
//! the joiner. So the operator can find every space that has admitted a device, even if all there then sleep.

use std::{collections::BTreeMap, time::Duration};

use cranny_engine::{
    Error::{Closed, Waiting},
    Introduction, InviteId, InviteTerms, Joiner, Space,
};
use cranny_format::{code::Invite, epoch::StoreSpec};
use cranny_org::{Ask, Introduced, Mail, Member};
use futures::future::try_join_all;

use super::report::Occasion;
use crate::{Device, Error, Result, Session, Slot, SlotId, session::Note};

/// How long the organisation's stores may hold a sponsor up at a time, beyond their staleness.
const PATIENCE: Duration = Duration::from_secs(30);
/// A sponsor still answers an invite for this long after it has expired.
const KEEP_AFTER_EXPIRY_SECONDS: u64 = 7 * 86_400;

/// Each personal invite's name and expiry.
type Invitees = BTreeMap<InviteId, (String, u64)>;

impl Device {
    /// Fails if this device can let nobody into a space, because it could not tell the operator.
    pub fn check_may_sponsor(&self, session: &Session) -> Result<()> {
        let own = self.enrolment()?.map(|it| it.code.org());
        if session.attached_to().iter().all(|it| Some(it.org) == own) {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "{:?} is attached to an organisation that this device is not in, so this one can let nobody in \
             there; run `cranny org join` with its owner's code",
            session.root()
        )))
    }

    /// Makes an invite that only the organisation's person of this name can use. If she is a member
    /// already, her new device is that member's.
    pub fn invite_person(
        &self,
        session: &Session,
        terms: InviteTerms,
        name: &str,
    ) -> Result<Invite> {
        if session.attached_to().is_empty() {
            let why = "that space is attached to no organisation; run `cranny org attach`";
            return Err(Error::Invalid(why.into()));
        }
        self.check_may_sponsor(session)?;
        let (invite, now) = (session.space.invite_person(terms)?, session.wall());
        let _noting = session.org.noting.lock();
        let mut all: Invitees = session.note(Note::Invitees)?.unwrap_or_default();
        all.retain(|_, (_, expires)| now <= expires.saturating_add(KEEP_AFTER_EXPIRY_SECONDS));
        all.insert(InviteId::of(&invite), (name.to_owned(), invite.expires));
        session.set_note(Note::Invitees, &all, true).map(|()| invite)
    }

    #[boxed]
    pub(crate) async fn introduce(
        &self,
        slot: SlotId,
        joiners: &[Joiner],
    ) -> Result<Vec<Introduction>> {
        let session = self.open_session(slot).ok_or(Closed)?;
        if session.attached_to().is_empty() {
            let plain = |it: &Joiner| match it.invite.is_personal() {
                true => Introduction::Refused,
                false => Introduction::Made(None),
            };
            return Ok(joiners.iter().map(plain).collect());
        }
        self.check_may_sponsor(&session)?;
        let told = async {
            let member = self.follow_charter().await?;
            let asks = self.standing_asks(&member)?;
            let said = joiners.iter().map(|it| self.recognise(&session, &member, &asks, it));
            let said = try_join_all(said).await?;
            let passing =
                joiners.iter().zip(&said).filter(|(_, it)| matches!(it, Introduction::Made(_)));
            let passing = Vec::from_iter(passing.map(|(joiner, _)| joiner));
            if !passing.is_empty() {
                passing.iter().for_each(|joiner| self.reporter().expect(slot, joiner));
                // The report would leave out a space that is not read yet.
                session
                    .space
                    .is_caught_up()
                    .then_some(())
                    .ok_or(Waiting("the news is not read yet"))?;
                self.report(Occasion::Command).await?;
            }
            Ok(said)
        };
        let patience = PATIENCE + self.member()?.map(|it| it.mail.staleness()).unwrap_or_default();
        let told = self.options().runtime.timeout(patience, told).await;
        told.ok_or(Waiting("the organisation's stores do not answer"))?
    }

    async fn recognise(
        &self,
        session: &Session,
        member: &Member,
        asks: &[Ask],
        joiner: &Joiner,
    ) -> Result<Introduction> {
        let Joiner { id, invite, tag } = joiner;
        // An order is for every attached space, though it is put only to those that its target is in.
        let is_ordered_out = |badge| asks.iter().any(|it| it.means_joiner(*tag, badge));
        if is_ordered_out(None) {
            return Ok(Introduction::Refused);
        }
        if !invite.is_personal() {
            return Ok(Introduction::Made(None));
        }
        let roster = session.roster(member.org())?;
        // Its badge was checked before its papers were saved, perhaps under an earlier charter.
        if roster.entries.iter().any(|it| it.id == *id) {
            return Ok(Introduction::Made(None));
        }
        let all: Invitees = session.note(Note::Invitees)?.unwrap_or_default();
        let Some((name, _)) = all.get(&InviteId::of(invite)) else {
            return Ok(Introduction::Refused);
        };
        let (mail, place) = (self.homes_of(invite, session.slot)?, invite.badge());
        let read = async { Ok(mail.get::<Introduced>(&place).await) };
        let shown = session.space.under_lease(read).await??;
        Ok(match shown.iter().find_map(|it| member.recognise(*id, it)) {
            Some(badge) if badge.name == *name && !is_ordered_out(Some(badge.person)) => {
                Introduction::Made(roster.member_of(badge.person))
            }
            Some(_) => Introduction::Refused,
            None => Introduction::Later,
        })
    }

    pub(crate) fn require_enrolment(&self) -> Result<()> {
        let why = "that invite is for one person of an organisation; first run `cranny org join` with her code";
        self.enrolment()?.map(drop).ok_or_else(|| Error::Invalid(why.into()))
    }

    /// Puts this device's badge beside its request, if that still waits.
    #[boxed]
    pub(crate) async fn show_badge(&self, slot: &Slot) -> Result<()> {
        let Some((anchor, invite)) = slot.anchor().and_then(|it| Some((it, it.joining.as_ref()?)))
        else {
            return Ok(());
        };
        let (member, (env, _)) = (self.follow_charter().await?, self.env(slot));
        let shown = member.introduce(Space::requested_entry(&env, anchor).await?);
        Ok(self.homes_of(invite, slot.id)?.put(&invite.badge(), &shown).await?)
    }

    fn homes_of(&self, invite: &Invite, slot: SlotId) -> Result<Mail> {
        let own = self.own_credentials_in(slot)?;
        let homes: Vec<StoreSpec> = invite.homes.iter().map(|it| it.with_own(&own)).collect();
        Ok(self.world().mail(&homes))
    }
}
