//! An organisation's part in the gate: it hears of each joiner first, and may know who that is.

use cranny_format::{Format, code::Invite, enrolment::Request};

use super::{INVITES_AT_ONCE, Invitee, Offered, Stage};
use crate::{
    Introduction, InviteTerms, Joiner, Result, Space, state::member_keys::named_member,
    tasks::try_concurrently,
};

impl Space {
    /// Makes a [personal](Invite::is_personal) invite. [`crate::OtherSpaces::introduce`] says who may use it.
    pub fn invite_person(&self, terms: InviteTerms) -> Result<Invite> {
        self.with(|state| state.require_format(Format::Five, "an invite for a person"))?;
        self.offer(InviteTerms { mine: false, ..terms }, Invitee::Person)
    }

    /// Returns the joiners that may go on now, and refuses those that never may.
    pub(super) async fn introduce(
        &self,
        all: Vec<(Offered, Request)>,
    ) -> Result<Vec<(Offered, Request)>> {
        let Some(others) = self.reach.env.other_spaces.as_ref().filter(|_| !all.is_empty()) else {
            return Ok(all);
        };
        let joiners = Vec::from_iter(all.iter().map(|(offered, request)| Joiner {
            id: request.identity.id(),
            tag: request.profile.tag,
            invite: offered.invite.clone(),
        }));
        let (mut kept, mut refused) = (Vec::new(), Vec::new());
        for (said, (offered, request)) in others.introduce(&joiners).await.into_iter().zip(all) {
            match said {
                Introduction::Made(member) => {
                    // Once the papers are saved, they have settled whose device it is.
                    if matches!(offered.stage, Stage::Open) && offered.invite.is_personal() {
                        let member = member.unwrap_or(offered.owner.id());
                        self.update(|_, update| {
                            update.tx.put(named_member(&offered.owner), &member);
                            Ok(())
                        })?;
                    }
                    kept.push((offered, request));
                }
                Introduction::Later => {}
                Introduction::Refused => refused.push(self.refuse(offered)),
            }
        }
        try_concurrently(INVITES_AT_ONCE, refused).await?;
        Ok(kept)
    }
}
