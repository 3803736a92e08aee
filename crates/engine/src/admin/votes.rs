//! Following up the votes of admins that may have decided a record and never said so.
//!
//! Most such votes were simply outbid. One matters only once it is published, and nothing is published
//! by an admin that has seen a rival's commit. So by the end of a drain, a rotation that lost has either
//! left its grants or can no longer be committed. Any other record shows in its publisher's log, unless
//! that is a revoked admin's.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{DeviceId, Hash, epoch::EpochId, keys::Identity};
use cranny_protocol::letter::Records;

use super::{
    TAKEOVER_STEP,
    mail::{Outboxes, Peer},
};
use crate::{
    Result, Space,
    reach::Need,
    state::{State, authority::Branch},
    tables::Table,
};

/// What a vote means for the closing below an epoch.
enum Bearing {
    /// It is for a record that follows the epoch, so a later closing looks at it.
    Later,
    /// It can do no harm.
    None,
    /// It is for a rival chain, if its signer has put grants.
    IfGranted(Branch),
    /// It is for a rival chain that revokes this admin, which then gets no grant to tell by.
    Unknowable(Branch),
    /// It lets in a device that may hold keys by now, and that only a reset would make known.
    Rival(Branch),
}

impl State {
    fn bearing(&self, records: &Records, epoch: EpochId) -> Bearing {
        let Some(branch) = self.branch_with(records, None) else { return Bearing::None };
        let (last, own) = (branch.chain.chain().records().next_back(), self.authority.roster());
        let has_strangers =
            branch.roster().devices().keys().any(|it| !own.devices().contains_key(it));
        if self.authority.own.chain.chain().covers(branch.chain.chain()) {
            Bearing::None
        } else if branch.roster().epochs().any(|id| id == epoch) {
            Bearing::Later
        } else if !branch.roster().is_in(self.me) {
            Bearing::Unknowable(branch)
        } else if last.is_some_and(|record| record.change.rotation().is_some()) {
            Bearing::IfGranted(branch)
        } else if has_strangers && last.is_some_and(|record| !own.is_in(record.signer)) {
            Bearing::Rival(branch)
        } else {
            Bearing::None
        }
    }

    /// Whether a revoked admin may have won a ballot that this one has yet to hear of.
    ///
    /// Until then it appoints no admin. That one would have no letter or grant of such a record, and
    /// could call the revocation done without it if this one were lost.
    pub fn awaits_a_hearing(&self) -> bool {
        let (revoked, authority) = (&self.standing.revoked, &self.authority);
        let mut admins = self.open_records().flat_map(|epoch| &epoch.admins).map(Identity::id);
        let is_heard =
            |id| authority.heard.contains(&id) || authority.notes.last_read.contains(&id);
        self.is_acting_admin()
            && admins.any(|id| revoked.contains(&id) && !is_heard(id) && self.can_cut(id))
    }

    /// Whether an admin is revoked, and cut off by this one.
    pub(super) fn is_silenced(&self, admin: DeviceId) -> bool {
        !self.authority.roster().is_in(admin) && self.cut_reaches(admin, |cut| cut.quorum)
    }
}

impl Space {
    /// Hears of the chains that a peer's unanswered votes have begun beside `epoch`.
    #[boxed]
    pub(super) async fn follow_up_votes(
        &self,
        peer: &Peer,
        epoch: EpochId,
        need: Need,
    ) -> Result<()> {
        let (mut inbox, mut settled) = (self.inbox(peer)?, Vec::new());
        for records in inbox.votes.doubtful() {
            let rival = match self.with(|state| state.bearing(records, epoch)) {
                Bearing::Later => continue,
                Bearing::None => None,
                Bearing::Rival(branch) => Some(branch),
                Bearing::IfGranted(branch) => {
                    self.is_granted(&branch, &peer.homes, need).await?.then_some(branch)
                }
                // One that is cut off publishes nothing more, and reports show the rest.
                Bearing::Unknowable(branch) => {
                    Some(branch).filter(|_| !self.with(|it| it.is_silenced(peer.identity.id())))
                }
            };
            match rival {
                Some(rival) => self.update(|state, update| {
                    state.hear_with_papers(update, rival, &records.papers)
                })?,
                None => settled.push(records.clone()),
            }
        }
        if settled.is_empty() || need != Need::All {
            return Ok(());
        }
        self.reach.rare("a vote had come to nothing");
        inbox.votes.forget(|records| settled.contains(records));
        self.update(|_, update| {
            update.tx.put(self.row(Table::Inbox, peer), &inbox);
            Ok(())
        })
    }

    /// Gives an admin that is being revoked the time to finish a ballot on `place`, and reads how it ended.
    ///
    /// Its votes do not count, so deciding now could fork the chain. An honest one stops within S and a
    /// lease of the request, which came before this admin `began`. A thief gains this wait only once.
    #[boxed]
    pub(super) async fn let_targets_finish(&self, place: Hash, began: Duration) -> Result<()> {
        let mut voters = BTreeSet::new();
        for peer in self.with(State::peers) {
            let id = peer.identity.id();
            if self.with(|state| state.standing.revoked.contains(&id) && !state.is_silenced(id))
                && !self.admin.awaited.lock().contains(&id)
                && self.inbox(&peer)?.votes.on(place).iter().any(|vote| !vote.is_waiver())
            {
                voters.insert(peer);
            }
        }
        if !voters.is_empty() {
            self.reach.rare("an admin was in a ballot as it was revoked");
            let shows_at = began + 2 * self.staleness() + self.reach.lease_length();
            self.clock().sleep_until(shows_at).await;
            self.read_all_mail(&voters, Need::Wary).await?;
            self.admin.awaited.lock().extend(voters.iter().map(|peer| peer.identity.id()));
        }
        Ok(())
    }

    /// Tells the other admins of a fork. This one may be unable to end it, or be lost first, and an
    /// admin that was appointed since would close without knowing of it.
    #[boxed]
    pub(super) async fn pass_on_fork(&self) -> Result<()> {
        if self.untold_rivals().is_empty() {
            return Ok(());
        }
        self.settle().await?;
        self.tell_of_rivals(&mut *self.admin.outboxes.lock().await).await
    }

    /// The same, for a caller that has settled. No ballot on a fork begins before it.
    #[boxed]
    pub(super) async fn tell_of_rivals(&self, outboxes: &mut Outboxes) -> Result<()> {
        for (rival, peers) in self.untold_rivals() {
            self.tell(outboxes, peers, (&rival, None)).await?;
            self.admin.passed_on.lock().insert(rival.head());
        }
        Ok(())
    }

    /// The other sides of a fork that this run has not passed on, each with those who may not know it.
    fn untold_rivals(&self) -> Vec<(Branch, BTreeSet<Peer>)> {
        let (rivals, peers) = self.with(|state| {
            let is_due = state.authority.is_forked && state.is_acting_admin();
            if is_due { (state.authority.sides(), state.peers()) } else { Default::default() }
        });
        let is_untold = |it: &Branch| !self.admin.passed_on.lock().contains(&it.head());
        let strangers = |rival: Branch| {
            // The rival's own admins have its letters and grants.
            let is_new = |id: DeviceId| id != self.me && !rival.roster().may_sign(id);
            let peers =
                BTreeSet::from_iter(peers.iter().filter(|it| is_new(it.identity.id())).cloned());
            (!peers.is_empty() && self.is_caught_up()).then_some((rival, peers))
        };
        rivals.into_iter().skip(1).filter(is_untold).filter_map(strangers).collect()
    }

    /// Listens once to each admin that has been cut off, whose last ballot nobody counted. If it won
    /// that, the devices that followed it save nothing until a reset. They must not wait for the last
    /// look, which needs every home store.
    ///
    /// Returns how long it is until the next of them is due.
    #[boxed]
    pub(super) async fn hear_out_silenced(&self) -> Result<Option<Duration>> {
        let (mut peers, turn) = self.with(|state| {
            let listens = state.standing.open.len() > 1 && state.is_acting_admin();
            let mut peers = if listens { state.open_peers() } else { BTreeSet::new() };
            peers.retain(|peer| state.is_silenced(peer.identity.id()));
            (peers, state.admin_rank())
        });
        let (now, staleness, mut soonest) = (self.now(), self.staleness(), None);
        let due_at = now + staleness + (3 * staleness + TAKEOVER_STEP) * turn;
        peers.retain(|peer| {
            let at = *self.admin.hearings.lock().entry(peer.identity.id()).or_insert(Some(due_at));
            soonest = at.filter(|at| *at > now).into_iter().chain(soonest).min();
            at.is_some_and(|at| at <= now)
        });
        if !peers.is_empty() {
            let _alone = self.admin.outboxes.lock().await;
            self.read_all_mail(&peers, Need::Quorum).await?;
            for peer in &peers {
                self.follow_up_votes(peer, self.top().id(), Need::Quorum).await?;
            }
            self.admin.hearings.lock().extend(peers.iter().map(|peer| (peer.identity.id(), None)));
            self.update(|state, update| {
                state.authority.heard.extend(peers.iter().map(|peer| peer.identity.id()));
                update.standing_changed = true;
                Ok(())
            })?;
        }
        Ok(soonest.map(|at| at.saturating_sub(self.now())))
    }
}
