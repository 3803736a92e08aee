//! Deciding one record: the waits and readings around [`cranny_protocol::agreement`].

use std::time::Duration;

use cranny_format::{Hash, Signed, enrolment::Enrolment};
use cranny_protocol::{
    agreement::{Ballot, Outcome, Tally},
    letter::Records,
};

use super::mail::Outboxes;
use crate::{
    Error, Result, Safeguard, Space,
    reach::Need,
    state::{State, succession::Motion},
    trace,
};

const BEING_REVOKED: Error = Error::Waiting("another admin has begun to revoke this device");

impl Space {
    /// Runs ballots until the chain has moved on, by whoever's record, or nothing is left to propose.
    #[boxed]
    pub(super) async fn decide(
        &self,
        outboxes: &mut Outboxes,
        entrant: Option<&Enrolment>,
    ) -> Result<()> {
        let (place, head) =
            self.with(|state| (state.authority.place(), state.authority.own.head()));
        self.tell_of_rivals(outboxes).await?;
        let Some(wish) = self.proposal(entrant)? else { return Ok(()) };
        let leads = self.admin.leads_after.lock().take() == Some(head)
            && !self.with(|it| it.authority.is_forked);
        let mut ballot = match leads {
            true => Ballot::lead(self.me, wish),
            false => Ballot::open(self.me, &self.await_turn(place).await?),
        };
        let began = self.now();
        while self.is_undecided(place) {
            self.send(outboxes, Some((place, ballot.vote().clone()))).await?;
            trace::step(self.me, "voted");
            if self.keeps(Safeguard::BallotWait) {
                self.clock().sleep_until(self.now() + self.staleness()).await;
            }
            let seen = self.read_votes(place).await?;
            if ballot.vote().value.is_some() {
                self.let_targets_finish(place, began).await?;
            }
            // The wish is drawn afresh, so that it takes in whatever has been asked for meanwhile.
            let accepted = ballot.vote().value.clone();
            let wish = accepted.map_or_else(|| self.proposal(entrant), |it| Ok(Some(it)))?;
            let Some(wish) = wish.filter(|_| self.is_undecided(place)) else { break };
            ballot = match ballot.conclude(&seen, wish) {
                Outcome::Decided(records) => return self.take_decision(&records),
                Outcome::Next(next)
                    if next.vote().value.as_ref().is_some_and(|it| self.removes_me(it)) =>
                {
                    return Err(BEING_REVOKED);
                }
                Outcome::Next(next) => next,
                Outcome::Outbid => {
                    self.reach.rare("a ballot was outbid");
                    let patience = 3 * self.step_time() + self.clock().jitter(2 * self.step_time());
                    Ballot::open(self.me, &self.watch_rival(place, patience).await?)
                }
            };
        }
        Ok(())
    }

    /// Reads the votes, and lets a ballot that may be under way finish. Outbidding it would cost both
    /// admins their steps.
    async fn await_turn(&self, place: Hash) -> Result<Tally<Records>> {
        let seen = self.read_votes(place).await?;
        match seen.steps_left_to_others(self.me) {
            0 => Ok(seen),
            steps => self.watch_rival(place, steps * self.step_time()).await,
        }
    }

    /// About how long one step of a ballot takes.
    pub(super) fn step_time(&self) -> Duration {
        self.staleness() + (self.reach.lease_length() / 2).max(6 * self.reach.mean_latency())
    }

    /// Reads the votes until a rival has decided, or has had its time.
    async fn watch_rival(&self, place: Hash, patience: Duration) -> Result<Tally<Records>> {
        let until = self.now() + patience;
        loop {
            self.clock().sleep(self.reach.lease_length() / 2).await;
            let seen = self.read_votes(place).await?;
            if self.now() >= until || !self.is_undecided(place) {
                return Ok(seen);
            }
        }
    }

    fn is_undecided(&self, place: Hash) -> bool {
        self.with(|state| state.authority.place() == place)
    }

    /// Reads the mailboxes, and the grants too, since a thief can erase a letter that it has sent.
    async fn read_votes(&self, place: Hash) -> Result<Tally<Records>> {
        let peers = self.with(State::peers);
        let (mail, lease) =
            tokio::join!(biased; self.read_mail(&peers, Need::Wary), self.leases.recheck_epoch());
        lease.and(mail)?;
        self.tally(&peers, place)
    }

    /// What this admin would have the next record be.
    fn proposal(&self, entrant: Option<&Enrolment>) -> Result<Option<Records>> {
        let motion = self.with(|state| {
            let is_outside =
                entrant.is_some_and(|it| !state.authority.roster().is_in(it.identity.id()));
            let rotates = is_outside || state.needs_rotation();
            match (state.is_acting_admin() || state.is_kit())
                && (rotates || state.standing.is_clean())
            {
                true => state.motion(&*self.db, (rotates, entrant), &mut self.rng()),
                false => Ok(None),
            }
        })?;
        Ok(motion.map(|Motion { record, epoch, papers }| Records {
            after: record.previous,
            records: vec![Signed::new(&record, self.space, &self.keys)],
            signers: [self.keys.identity()].into(),
            epoch,
            papers,
        }))
    }

    fn removes_me(&self, records: &Records) -> bool {
        let branch = self.with(|state| state.branch_with(records, None));
        branch.is_none_or(|branch| !branch.roster().is_in(self.me))
    }

    fn take_decision(&self, records: &Records) -> Result<()> {
        let is_mine = records.signers.contains(&self.keys.identity());
        let head = self.update(|state, update| {
            let Some(branch) = state.branch_with(records, None) else { return Ok(None) };
            state.hear_with_papers(update, branch.clone(), &records.papers)?;
            Ok(Some(branch.head()))
        })?;
        if !is_mine {
            self.reach.rare("an admin finished another's record");
        }
        *self.admin.leads_after.lock() = head.filter(|_| is_mine);
        Ok(())
    }
}
