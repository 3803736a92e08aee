//! Asking other members for their first grant, before a save.
//!
//! One of them may have been made an admin, and have revoked the only admin that this device knows.
//! The thief can erase that admin's grants, and cannot name the member's.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use cranny_format::{enrolment::Role, keys::Identity};
use cranny_protocol::earshot::{Earshot, elders};
use futures::FutureExt;

use crate::{
    Result, Space, Urgency,
    grants::{Lead, follow_leads},
    reach::Need,
    state::authority::Branch,
    tasks::try_concurrently,
};

/// For how long a device saves on the members' answers. A `done` that rests on its asking waits as long.
pub(crate) const MEMBERS_ANSWER_LASTS: Duration = Duration::from_secs(60);

/// Any member can put a grant, so each leads this device only so far.
const GRANTS_MAX: usize = 512;
const MEMBERS_AT_ONCE: usize = 32;

impl Space {
    /// Whether a save must wait for [`Self::ask_members`].
    pub(super) fn owes_asking(&self) -> bool {
        let asked_at = *self.lookout.members_asked_at.lock();
        asked_at.is_none_or(|at| self.now() >= at + MEMBERS_ANSWER_LASTS)
    }

    /// Has a running writer ask as it starts, in case requests are scarce by its first save.
    #[boxed]
    pub(crate) async fn ask_members_ahead(&self) -> Result<()> {
        let is_due = self.lookout.members_asked_at.lock().is_none();
        let is_due = is_due
            && self.is_resident()
            && self.is_caught_up()
            && self.with(|state| state.role(self.me)) >= Role::Writer;
        if is_due { self.ask_members().await } else { Ok(()) }
    }

    /// Follows any member that has changed the keys, unless they were all asked lately.
    #[boxed]
    pub(crate) async fn ask_members(&self) -> Result<()> {
        if !self.owes_asking() {
            return Ok(());
        }
        let space = self.clone();
        let ask = || Urgency::Save.over(async move { space.ask_members_now().await }).boxed();
        self.lookout.asking_members.join(&self.reach, ask).await
    }

    async fn ask_members_now(&self) -> Result<()> {
        let (sent, chain) = (self.now(), self.with(|state| state.authority.own.chain.clone()));
        if elders(chain.chain()).contains(&self.me) {
            let asked = Earshot::of(chain.chain()).asked_by(self.me, &[self.top().id()].into());
            let members = asked.into_iter().filter_map(|id| self.with(|state| state.identity(id)));
            let walks = members.map(|member| self.follow_member(member));
            let mut commits = try_concurrently(MEMBERS_AT_ONCE, walks).await?.concat();
            commits.sort_by_key(|branch| branch.roster().epoch());
            if !commits.is_empty() {
                self.reach.rare("a member's grant led to new keys");
                self.update(|state, update| {
                    // If they turn out to be a fork, every later look must find them too.
                    let signers = commits.iter().flat_map(Branch::signers);
                    state.authority.note(update, |notes| notes.heard_out.extend(signers));
                    state.hear_commits(update, commits)
                })?;
                self.leases.recheck_epoch().await?;
            }
        }
        *self.lookout.members_asked_at.lock() = Some(sent);
        Ok(())
    }

    /// The new commits that a member's grants lead to, if their chains have a rotation of that member's.
    /// Whatever the grants say, only the present home stores are asked.
    async fn follow_member(&self, member: Identity) -> Result<Vec<Branch>> {
        let (top, own) = (self.top(), self.with(|state| state.authority.own.chain.clone()));
        let (homes, own, grants) = (&self.home_stores(), &own, &AtomicUsize::new(0));
        let first = Lead::after(member, own.roster().rotations(), &top.stratum.homes);
        let follow = |lead: Lead| async move {
            let mut found = Vec::new();
            for mut offer in self.grants.read_offers(&lead).await? {
                if grants.fetch_add(1, Relaxed) < GRANTS_MAX {
                    offer.homes.clone_from(homes);
                    let commit = self.grants.read_commit(Some(own), &offer, Need::Quorum).await?;
                    found.push((Some(offer), commit.map(|(branch, _)| branch)));
                }
            }
            Ok(found)
        };
        let trail = follow_leads(BTreeSet::from([first]), top.settings.kit.0, follow).await?;
        let counts = |it: &Branch| {
            it.roster().rotations().get(&member.id()) > own.roster().rotations().get(&member.id())
                && !own.chain().covers(it.chain.chain())
        };
        Ok(trail.found.into_iter().flatten().filter(counts).collect())
    }
}
