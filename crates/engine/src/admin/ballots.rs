//! Deciding one record: the waits and readings around [`cranny_protocol::agreement`].

use std::time::Duration;

use cranny_format::{
    Format, Hash, Signed, encoded_size, enrolment::Enrolment, limits::WRITTEN_BYTES_MAX,
    manifest::Chore,
};
use cranny_protocol::{
    agreement::{Ballot, Outcome, Tally, Vote, is_unopposed},
    letter::Records,
};

use super::mail::Outboxes;
use crate::{
    Error, Result, Safeguard, Space,
    reach::Need,
    state::{State, succession::Motion},
    tasks::Signal,
    trace,
};

/// No trial of a store raises its bound further, and a thief must not hold a ballot up for longer.
const RAISED_BOUND_MAX: Duration = Duration::from_secs(120);

/// For how long the signer of a record that begins no epoch keeps a lead that it is to waive. Joiners come
/// in runs.
const LEAD_TIME: Duration = Duration::from_secs(10);

const BEING_REVOKED: Error = Error::Waiting("another admin has begun to revoke this device");

impl State {
    /// The part of a ballot's second wait that goes to its first. All who vote on one place must move the
    /// same, and programs of format 2 move none.
    fn moved_wait(&self) -> Duration {
        let terms = self.authority.own.epoch.as_ref().filter(|it| it.format >= Format::Three);
        let terms = terms.filter(|_| self.authority.sides().len() == 1);
        terms.map_or(Duration::ZERO, |it| it.stratum.staleness)
    }
}

impl Space {
    /// Reads the votes and opens the mailboxes while this admin's request is on its way to its log.
    #[boxed]
    pub(super) async fn prepare_ballot(&self) {
        let is_asking = |state: &State| {
            state.is_acting_admin() && state.local.intents.values().any(|intent| !intent.stated)
        };
        if !self.writer.knows_own_log() || !self.with(is_asking) || self.is_prepared() {
            return;
        }
        let (mut outboxes, peers) = (self.admin.outboxes.lock().await, self.with(State::peers));
        let votes = self.read_votes(self.with(|state| state.authority.place()));
        // The ballot does again whatever fails here, and reports it.
        if tokio::join!(biased; votes, self.open_outboxes(&mut outboxes, peers)).0.is_ok() {
            *self.admin.prepared_at.lock() = Some(self.now());
        }
    }

    fn is_prepared(&self) -> bool {
        self.admin.prepared_at.lock().is_some_and(|at| self.now() < at + self.reach.lease_length())
    }

    /// Since when this admin has had a lead that is worth giving up. Any other's ballot then waits once,
    /// and so does its own, which holds make up for.
    fn lead_to_waive(&self) -> Option<Duration> {
        let (head, since) = (*self.admin.leads_after.lock())?;
        let is_worth_it = |state: &State| {
            state.authority.own.head() == head
                && state.format() >= Format::Five
                && state.gains_by_holds()
                && state.acting_admins().count() > 1
        };
        self.with(is_worth_it).then_some(since)
    }

    /// Gives such a lead up, and returns the vote that says so.
    pub(super) fn take_waiver(&self) -> Option<(Hash, Vote<Records>)> {
        self.lead_to_waive()?;
        *self.admin.leads_after.lock() = None;
        Some((self.with(|state| state.authority.place()), Vote::WAIVER))
    }

    /// Waives a lead that has gone unused, or else returns how long it is until that is due.
    #[boxed]
    pub(super) async fn waive_lead(&self) -> Option<Duration> {
        let left = (self.lead_to_waive()? + LEAD_TIME).saturating_sub(self.now());
        if !left.is_zero() {
            return Some(left);
        }
        let mut outboxes = self.admin.outboxes.lock().await;
        // If this fails, the others only wait in full.
        let _ = self.announce_chain(&mut outboxes, Some(self.take_waiver()?)).await;
        None
    }

    /// Whether the votes that have been read let an open ballot do with a single wait.
    fn is_unopposed(&self, place: Hash) -> Result<bool> {
        let (peers, signer) = self.with(|state| {
            let last = state.authority.own.chain.chain().records().next_back();
            (state.peers(), last.map(|record| record.signer))
        });
        let mut votes = Vec::new();
        for peer in peers.iter().filter(|peer| peer.identity.id() != self.me) {
            let (sender, inbox) = (peer.identity.id(), self.inbox(peer)?);
            let cast =
                inbox.votes.on(place).iter().cloned().chain(self.vote_by_hold(sender, place));
            votes.extend(cast.map(|vote| (sender, vote)));
        }
        let votes = votes.iter().map(|(sender, vote)| (*sender, vote));
        Ok(signer.is_some_and(|signer| is_unopposed(self.me, signer, votes)))
    }

    /// Runs ballots until the chain has moved on, by whoever's record, or nothing is left to propose.
    #[boxed]
    pub(super) async fn decide(
        &self,
        outboxes: &mut Outboxes,
        entrant: Option<&Enrolment>,
    ) -> Result<()> {
        let (place, head, moved) =
            self.with(|it| (it.authority.place(), it.authority.own.head(), it.moved_wait()));
        self.tell_of_rivals(outboxes).await?;
        let Some(wish) = self.proposal(entrant)? else { return Ok(()) };
        let leads = self.admin.leads_after.lock().take().is_some_and(|(it, _)| it == head)
            && !self.with(|it| it.authority.is_forked);
        let ballot = match leads {
            true => Ballot::lead(self.me, wish),
            false => Ballot::open(self.me, &self.await_turn(place).await?),
        };
        *self.admin.prepared_at.lock() = None;
        let round = Signal::new(0);
        let holds = async {
            // One that leads does not wait.
            let round = round.wait_for(|round| *round > 0).await;
            // After a double wait no closing would come sooner for it, so the saves under way may finish.
            if self.is_unopposed(place) != Ok(true) {
                self.clock().sleep(self.staleness() / 2).await;
            }
            // Without holds, the drain only takes longer.
            let _ = self.put_holds(place, round).await;
            std::future::pending().await
        };
        let (spreads, peers) = self.with(|it| (it.is_large() && it.needs_rotation(), it.peers()));
        let earlier_letters = async {
            if spreads && self.reach.are_homes_at_ease() {
                // The drain would have to, and does if this fails.
                self.clock().sleep(self.staleness() / 2).await;
                let _ = self.spread_mail(&peers).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = self.vote(outboxes, entrant, (place, moved), ballot, &round) => outcome,
            never = holds => never,
            never = earlier_letters => never,
        }
    }

    /// Takes a ballot on `place` to its end, and opens another whenever it is outbid.
    async fn vote(
        &self,
        outboxes: &mut Outboxes,
        entrant: Option<&Enrolment>,
        (place, moved): (Hash, Duration),
        mut ballot: Ballot<Records>,
        round: &Signal<u64>,
    ) -> Result<()> {
        let began = self.now();
        while self.is_undecided(place) {
            round.change(|round| *round = ballot.vote().round);
            self.send_vote(outboxes, (place, ballot.vote().clone())).await?;
            trace::step(self.me, "voted");
            let seen = match self.keeps(Safeguard::BallotWait) {
                true => self.read_after_wait(place, &ballot, moved).await?,
                false => self.read_votes(place).await?,
            };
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
                    Ballot::open(self.me, &self.watch_rival(place, seen, patience).await?)
                }
            };
        }
        Ok(())
    }

    /// Reads the votes once that may be done, or once the chain has moved on.
    async fn read_after_wait(
        &self,
        place: Hash,
        ballot: &Ballot<Records>,
        moved: Duration,
    ) -> Result<Tally<Records>> {
        // The others may go by a bound that is decided and not yet committed.
        let raised = if self.with(State::is_committed) { Duration::ZERO } else { moved };
        let (voted, bound) = (self.now(), self.staleness().max(raised.min(RAISED_BOUND_MAX)));
        let wait = ballot.wait(bound, moved);
        if wait > bound {
            self.clock().sleep_until(voted + bound).await;
            let seen = self.read_votes(place).await?;
            if self.is_undecided(place) && self.is_unopposed(place)? {
                return Ok(seen);
            }
        }
        if self.is_undecided(place) {
            self.clock().sleep_until(voted + wait).await;
        }
        self.read_votes(place).await
    }

    /// Reads the votes, and lets a ballot that may be under way finish. Outbidding it would cost both
    /// admins their steps.
    async fn await_turn(&self, place: Hash) -> Result<Tally<Records>> {
        let seen = match self.is_prepared() {
            true => self.tally(&self.with(State::peers), place)?,
            false => self.read_votes(place).await?,
        };
        let patience = seen.rival_of(self.me).map_or(0, |(_, steps)| steps) * self.step_time();
        self.watch_rival(place, seen, patience).await
    }

    /// About how long one step of a ballot takes.
    pub(crate) fn step_time(&self) -> Duration {
        self.staleness() + (self.reach.lease_length() / 2).max(6 * self.reach.mean_latency())
    }

    /// Reads the votes until a rival has decided, or has had its time. That lasts as long as its signs of
    /// work, if it has left any lately and can go on doing so.
    async fn watch_rival(
        &self,
        place: Hash,
        mut seen: Tally<Records>,
        patience: Duration,
    ) -> Result<Tally<Records>> {
        let began = self.now();
        while !patience.is_zero() && self.is_undecided(place) {
            self.read_signs().await;
            let busy = self.admins_at_work(Chore::Rotation(0));
            let (rival, top) = (seen.rival_of(self.me), self.top().id());
            let rival = rival.filter(|(it, _)| !self.leases.holds.lock().may_silence(*it, top));
            let lapse = rival.and_then(|(rival, _)| busy.get(&rival).copied());
            let lapse = lapse.filter(|at| began < *at + 2 * self.step_time());
            if self.now() >= lapse.unwrap_or(began + patience) {
                break;
            }
            self.clock().sleep(self.reach.lease_length() / 2).await;
            seen = self.read_votes(place).await?;
        }
        Ok(seen)
    }

    fn is_undecided(&self, place: Hash) -> bool {
        self.with(|state| state.authority.place() == place)
    }

    /// Reads the mailboxes, and the grants too, since a thief can erase a letter that it has sent.
    async fn read_votes(&self, place: Hash) -> Result<Tally<Records>> {
        let peers = self.with(State::peers);
        let (mail, lease) =
            tokio::join!(biased; self.read_mail(&peers, Need::Wary), self.leases.look_afresh());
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
        // The commit holds the epoch and the whole chain. No device could follow one that it cannot open.
        let size = |it: &Motion| {
            let history = self.with(|state| encoded_size(state.authority.own.chain.history()));
            history + encoded_size(&(&it.record, &it.epoch, &it.papers))
        };
        if motion.as_ref().is_some_and(|it| size(it) > WRITTEN_BYTES_MAX) {
            return Err(Error::Invalid(
                "this space has had too many changes of devices and roles to take another; move its files to a new space".into(),
            ));
        }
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
        *self.admin.leads_after.lock() = head.filter(|_| is_mine).map(|head| (head, self.now()));
        Ok(())
    }
}
