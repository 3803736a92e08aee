//! Leaving a space before a journey, and being let back in.

use cranny_engine::{EarlierPickups, Error, InviteTerms, Result, Space};
use cranny_format::enrolment::Role;

use super::{Cluster, INVITES_VALID_FOR, Node};
use crate::promises;

impl Node {
    /// Saves what is queued, and then destroys the device's keys and database, as `cranny travel`
    /// does. Once it has begun to destroy them, it tries until it is through.
    pub async fn travel(&self) -> Result<()> {
        self.history().departures += 1;
        let outcome = self.leave().await;
        self.history().departures -= 1;
        outcome
    }

    async fn leave(&self) -> Result<()> {
        let read_back_at = self
            .call(async |space| {
                space.refresh().await?;
                space.tend().await?;
                space.admit_waiting().await?;
                space.publish_view().await?;
                let read_back_at = self.world().now();
                space.secure_own_log().await?;
                let (hindrance, status) = (space.hindrance_to_leaving().await?, space.status());
                match hindrance {
                    Some(hindrance) => Err(Error::Invalid(format!("{hindrance:?}"))),
                    None if status.saved < status.written => Err(Error::Waiting("work is queued")),
                    None => Ok(read_back_at),
                }
            })
            .await?;
        // A later revocation must still shut out a thief who took the keys before the journey.
        self.steal_keys();
        self.go_away();
        self.history().journeys.insert(self.id(), read_back_at..self.world().now());
        self.note_anchor();
        // From here on no fault may bring the space back up.
        let anchor = self.machine().with_disk(|disk| disk.anchor.take()).ok_or(Error::Revoked)?;
        self.state().is_admin = false;
        let mut only_last = false;
        let earlier = loop {
            let process = self.machine().boot();
            let (env, known) = (process.env(), only_last);
            let record = || {
                only_last = true;
                Ok(())
            };
            match process.run(Space::destroy_own_pickups(&env, &anchor, known, record)).await {
                Some(Ok(earlier)) => break earlier,
                _ => self.world().sleep(super::node::RETRY_DELAY).await,
            }
        };
        self.crash();
        self.machine().with_disk(std::mem::take);
        self.tell(format_args!("has left"));
        self.history().count("a device left for a journey");
        // Otherwise its user is told to wait for `cut off`, which has the same check.
        if earlier == EarlierPickups::Destroyed || !self.is_leaving() {
            promises::revocation::check_left(self);
        }
        Ok(())
    }

    /// Whether it has left for a journey.
    pub fn has_left(&self) -> bool {
        self.state().away && self.machine().with_disk(|disk| disk.anchor.is_none())
    }
}

impl Cluster {
    /// Has `sponsor` invite one device by its tag, as pairing does, and starts that device afresh.
    pub async fn readmit(&self, sponsor: &Node, device: &Node, role: Role) -> Result<Node> {
        let (tag, valid_for) = (device.profile().tag, INVITES_VALID_FOR);
        let invite = sponsor.call(async |space| {
            let roster = space.devices();
            let owner =
                |node: &Node| roster.iter().find(|it| it.id == node.id()).map(|it| it.member);
            let mine = owner(sponsor) == owner(device);
            space.invite_device(InviteTerms { role, mine, valid_for }, tag)
        });
        let joiner = self.accept_as(invite.await?, Some(tag));
        self.history().reentries.insert(joiner.machine().id(), device.id());
        self.history().count("a device was let back in");
        Ok(joiner)
    }
}
