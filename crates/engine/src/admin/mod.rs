//! An admin's work on the chain: deciding each record with the others, and then publishing it.

mod backlog;
mod ballots;
mod changes;
mod hold;
mod lacks;
mod last_look;
mod mail;
mod misgivings;
mod publish;
mod qualms;
mod regrant;
mod sponsors;
mod stepping_down;
mod turns;
mod twins;
mod votes;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use cranny_format::{
    DeviceId, Hash,
    chain::Change,
    enrolment::Enrolment,
    epoch::EpochId,
    manifest::{Chore, Fact},
};
use parking_lot::Mutex;

use self::mail::Outboxes;
pub(crate) use self::{misgivings::Misgivings, regrant::GrantSite};
use crate::{
    Result, Space,
    reach::Need,
    state::{State, authority::Branch},
    tasks::Next,
    waits::Wait,
};

/// How long, beyond 3S, the second admin in the queue leaves a decision to the first.
const TAKEOVER_STEP: Duration = Duration::from_secs(4);

/// How long a change of stores waits for a revocation to be stated, so that one rotation makes both.
const STATEMENT_PATIENCE: Duration = Duration::from_secs(20);

/// What one run keeps as an admin.
#[derive(Default)]
pub(crate) struct Admin {
    /// Held for a whole decision, since an admin has one ballot at a time.
    outboxes: tokio::sync::Mutex<Outboxes>,
    /// The record that this run has just signed and decided, after which it may lead once, and since when.
    leads_after: Mutex<Option<(Hash, Duration)>>,
    is_rotating: Mutex<bool>,
    /// Its latest epoch whose grants a move has seen to stay.
    confirmed: tokio::sync::Mutex<Option<EpochId>>,
    /// When the last copy of some grant most recently landed.
    pub grant_landed_at: Mutex<Duration>,
    grants_out: Mutex<publish::GrantsOut>,
    /// Whether it has made a lost grant anew, and no manifest has followed that.
    has_regranted: Mutex<bool>,
    /// Whether it has read what earlier runs decided.
    has_recalled: Mutex<bool>,
    /// When it is to listen to each admin that it has cut off, unless it has done so.
    hearings: Mutex<BTreeMap<DeviceId, Option<Duration>>>,
    /// The admins whose ballots it has waited for, although they are being revoked.
    awaited: Mutex<BTreeSet<DeviceId>>,
    /// The rival chains that it has told the other admins of.
    passed_on: Mutex<BTreeSet<Hash>>,
    /// When it last got ready for a ballot, unless one has begun since.
    prepared_at: Mutex<Option<Duration>>,
    /// The length of the chain when it last cleared its backlog of letters.
    mail_cleared_to: Mutex<usize>,
    /// When a letter last failed or was acknowledged.
    sent_at: Mutex<Option<Duration>>,
    /// For each device, what lives for as long as a put that gives it keys is under way.
    granting: Mutex<BTreeMap<DeviceId, Weak<()>>>,
    holding: Mutex<Option<hold::Holding>>,
    lacks: lacks::Lacks,
}

impl Admin {
    pub fn is_rotating(&self) -> bool {
        *self.is_rotating.lock()
    }

    /// Whether this run may still be sending keys to a device.
    pub fn is_granting(&self, to: DeviceId) -> bool {
        self.granting.lock().get(&to).is_some_and(|it| it.strong_count() > 0)
    }

    /// Makes [`Self::is_granting`] true until the result is dropped.
    fn begin_granting(&self, to: DeviceId) -> Arc<()> {
        let mut granting = self.granting.lock();
        let token = granting.get(&to).and_then(Weak::upgrade).unwrap_or_default();
        granting.insert(to, Arc::downgrade(&token));
        token
    }

    /// Lets a founder decide its first record in one step.
    pub fn lead_after(&self, head: Hash, now: Duration) {
        *self.leads_after.lock() = Some((head, now));
    }
}

impl State {
    /// The records that only admins know of so far, and that need no commit.
    fn unpublished(&self) -> Option<Fact> {
        let records =
            self.authority.own.chain.history().records.get(self.authority.notes.published..)?;
        (self.is_committed() && !records.is_empty()).then(|| Fact::Decided(records.to_vec()))
    }

    /// The chain, if its last record is this admin's word that it has closed, and is not published.
    fn ends_with_own_close(&self) -> Option<Branch> {
        let last = self.authority.own.chain.chain().records().next_back()?;
        let is_close = last.signer == self.me && matches!(last.change, Change::Close(_));
        self.unpublished().filter(|_| is_close).map(|_| self.authority.own.clone())
    }

    /// The number of this admin's next rotation, if one is needed.
    fn rotation_due(&self) -> Option<u32> {
        let made = self.authority.roster().rotations().get(&self.me).copied().unwrap_or(0);
        self.needs_rotation().then_some(made.saturating_add(1))
    }

    /// Whether the chain's newest epoch is this admin's own, and has no commit.
    pub(crate) fn owes_commit(&self) -> bool {
        let epoch = self.authority.own.epoch.as_ref();
        !self.is_committed()
            && !self.authority.is_forked
            && epoch.is_some_and(|it| it.issuer == self.me)
    }
}

impl State {
    /// Differs once a record has been decided, published or committed.
    pub fn chain_progress(&self) -> impl PartialEq + use<> {
        (self.authority.place(), self.authority.notes.published, self.is_committed())
    }
}

impl Space {
    /// Takes the chain one step on, if it needs that and it is this admin's turn.
    #[boxed]
    pub(crate) async fn govern(&self) -> Result<Next> {
        self.hear_sponsors().await?;
        // A home that is gone must not hold up the rotation that says so.
        let hearing = self.hear_out_silenced().await;
        let hearing = self.pass_on_fork().await.and(hearing);
        self.drop_planned_twins().await?;
        if !self.owes_decision() {
            self.prepare_ballot().await;
            if self.recall_decisions().await? {
                return Ok(Next::Again);
            }
            self.waits.reset_all(Wait::Decide);
            self.clear_backlog().await;
            let waiver = self.waive_lead().await;
            return Ok(hearing?.into_iter().chain(waiver).min().map_or(Next::Idle, Next::After));
        }
        let (epoch, turn) = self.with(|state| (state.standing.top.id(), state.turn_to_decide()));
        let deference = self.wait_left(self.deference(turn), Wait::Decide, epoch);
        // While saves wait, the others' silence is timed from the start.
        if let Some(wait) = deference
            && self.with(|state| state.standing.is_clean() || !state.is_large())
        {
            return Ok(Next::After(wait));
        }
        if turn > 0 && self.give_way(Chore::Rotation(0), deference.unwrap_or_default()).await {
            return Ok(Next::Again);
        }
        self.look_at_planned_heirs().await?;
        let before = self.with(State::chain_progress);
        self.advance_chain(None).await?;
        // A record may have nowhere to be published, as in an epoch that looks emptied.
        if self.with(|state| state.chain_progress() == before && state.check_writable().is_err()) {
            return Ok(Next::After(TAKEOVER_STEP));
        }
        // The signer of a rotation that turns out to lack its commit has had its turn already.
        if self.with(State::is_committed) {
            self.waits.reset_all(Wait::Decide);
        }
        Ok(Next::Again)
    }

    /// How long this admin leaves the next record to the `turn` admins before it. They may all be
    /// absent, so however many they are, that is less than twice what it leaves to one.
    fn deference(&self, turn: u32) -> Duration {
        // While saves wait, a ballot gets only the time to show. One that does is then let finish.
        let step = match self.with(|state| state.is_committed() && !state.standing.is_clean()) {
            true => self.step_time() + TAKEOVER_STEP / 4,
            false => 3 * self.staleness() + TAKEOVER_STEP,
        };
        step.checked_div(turn).map_or(Duration::ZERO, |last| 2 * step - last)
    }

    /// Reads this admin's letters to itself once in a run, and returns whether it has just done so.
    /// The disk may be a backup, and a thief may have erased the commit of a rotation that it forgot.
    async fn recall_decisions(&self) -> Result<bool> {
        let may_read =
            self.is_resident() && self.is_caught_up() && self.with(State::is_acting_admin);
        if !may_read || *self.admin.has_recalled.lock() {
            return Ok(false);
        }
        self.settle().await?;
        let mut own = self.with(State::peers);
        own.retain(|peer| peer.identity.id() == self.me);
        let _alone = self.admin.outboxes.lock().await;
        self.read_mail(&own, Need::Quorum).await?;
        *self.admin.has_recalled.lock() = true;
        Ok(true)
    }

    /// Whether the chain needs something that this admin can do.
    pub(crate) fn owes_decision(&self) -> bool {
        let is_due = |state: &State| {
            let is_idle = state.admissions_ready().is_empty()
                && state.close_due().is_none()
                && state.unpublished().is_none();
            state.owes_commit()
                || state.is_acting_admin()
                    && (state.needs_rotation() || state.standing.is_clean() && !is_idle)
        };
        self.is_caught_up()
            && self.with(|state| state.knows_roster() && !state.local.cloned && is_due(state))
    }

    /// Decides one record if any is needed, and publishes what is decided. The kit passes the device
    /// that it is letting in.
    #[boxed]
    pub(crate) async fn advance_chain(&self, entrant: Option<&Enrolment>) -> Result<()> {
        self.settle().await?;
        // A lost device must not be handed a new store or credential. But the statement may need that change.
        let until = self.now() + STATEMENT_PATIENCE;
        let would_leak =
            |it: &State| it.has_unstated_leaver() && !it.local.store_changes.is_empty();
        while self.with(would_leak) && self.now() < until {
            self.clock().sleep(STATEMENT_PATIENCE / 100).await;
        }
        let mut outboxes = self.admin.outboxes.lock().await;
        // The kit has no log to publish in. Its commit carries whatever it has heard of.
        let publishes_first = |state: &State| {
            state.owes_commit()
                || !state.is_kit() && state.unpublished().is_some() && !state.needs_rotation()
        };
        if !self.with(publishes_first) {
            let rotates = |state: &State| entrant.is_some() || state.needs_rotation();
            if self.with(|state| rotates(state) && !state.knows_everyone()) {
                self.catch_up().await?;
            }
            self.hear_sponsors().await?;
            self.stop_older_programs().await?;
            let decision = self.decide(&mut outboxes, entrant);
            match self.with(State::rotation_due) {
                Some(number) => self.at_work(Chore::Rotation(number), decision).await?,
                None => decision.await?,
            }
        }
        // Others learn of a decision from the ballots too, so publishing need not wait for this.
        let waiver = self.with(State::owes_commit).then(|| self.take_waiver()).flatten();
        let announced = self.announce_chain(&mut outboxes, waiver);
        let published = async {
            if self.with(State::owes_commit) {
                return self.publish_epoch().await;
            }
            // A sleeper that a thief shows a fork reads nothing but the commit.
            if let Some(own) = self.with(State::ends_with_own_close) {
                self.put_commit(&own, false).await?;
            }
            match self.with(|state| state.unpublished().filter(|_| state.check_writable().is_ok()))
            {
                Some(records) if !self.with(State::is_kit) => self.publish(vec![records]).await,
                _ => Ok(()),
            }
        };
        let (announced, published) = tokio::join!(biased; announced, published);
        published.and(announced)
    }
}
