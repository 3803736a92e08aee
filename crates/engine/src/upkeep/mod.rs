//! The duties that a device performs unasked, and the loop that runs them.

mod bundling;
mod census;
mod check;
mod compact;
mod litter;
mod refill;
mod reinstate;
mod repack;
mod repair;
mod replenish;
mod tidy;
mod views;
mod witness;

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;

pub(crate) use self::compact::Verdict;
use crate::{
    Error, Obstacle, Result, Space, Urgency,
    state::State,
    tasks::{Next, Signal},
    trace,
};

/// The first and the longest pause after a duty fails.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(4)];

/// A step that ends only by failing has got over its last failure once it has run for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(60);

/// Beyond this many open epochs, even a device that is about to go offline closes them.
const OPEN_EPOCHS_MAX: usize = 3;

/// Something that a device does unasked. Each runs in its own task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    News,
    Outbox,
    Admit,
    StateRevocations,
    CutOff,
    Credentials,
    Witnesses,
    Govern,
    Drain,
    Archive,
    Volunteer,
    Clear,
    FinishJob,
    Heirs,
    Forward,
    Report,
    Forgotten,
    Audit,
    Trail,
    Litter,
    Escrow,
    Links,
    LargeLinks,
    LinkAudit,
    Pickup,
    Card,
    Pleas,
    Repair,
    OwnLog,
    Replenish,
    Compact,
    FinishCompaction,
    Repacks,
    Omissions,
    Lend,
    Recall,
    Shelve,
    Sweeps,
    LookBack,
    Bundle,
    Vouch,
    Upgrade,
}

/// Who wants the duties to run, and how they are faring.
#[derive(Default)]
pub(crate) struct Duties {
    /// How many callers want them to run, and which generation of tasks serves them.
    background: Signal<(usize, u64)>,
    /// How many of those are in [`Space::run`].
    residents: Mutex<usize>,
    troubles: Mutex<BTreeMap<Duty, Error>>,
    compacting: tokio::sync::Mutex<()>,
    replenishing: tokio::sync::Mutex<replenish::LastLosses>,
}

impl Duties {
    pub fn are_running(&self) -> bool {
        self.background.get().0 > 0
    }

    pub fn has_resident(&self) -> bool {
        *self.residents.lock() > 0
    }

    /// Why each duty that is held up last failed.
    pub fn troubles(&self) -> BTreeMap<Duty, Error> {
        self.troubles.lock().clone()
    }

    fn has_no_room_to_govern(&self) -> bool {
        self.troubles.lock().get(&Duty::Govern).is_some_and(Error::is_full)
    }
}

impl Duty {
    const ALL: [Self; 42] = [
        Self::News,
        Self::Outbox,
        Self::Admit,
        Self::StateRevocations,
        Self::CutOff,
        Self::Credentials,
        Self::Witnesses,
        Self::Govern,
        Self::Drain,
        Self::Archive,
        Self::Volunteer,
        Self::Clear,
        Self::FinishJob,
        Self::Heirs,
        Self::Forward,
        Self::Report,
        Self::Forgotten,
        Self::Audit,
        Self::Trail,
        Self::Litter,
        Self::Escrow,
        Self::Links,
        Self::LargeLinks,
        Self::LinkAudit,
        Self::Pickup,
        Self::Card,
        Self::Pleas,
        Self::Repair,
        Self::OwnLog,
        Self::Replenish,
        Self::Compact,
        Self::FinishCompaction,
        Self::Repacks,
        Self::Omissions,
        Self::Lend,
        Self::Recall,
        Self::Shelve,
        Self::Sweeps,
        Self::LookBack,
        Self::Bundle,
        Self::Vouch,
        Self::Upgrade,
    ];

    /// Where it stands when requests are scarce.
    fn urgency(self) -> Urgency {
        match self {
            // Every save waits for the rotation that follows a cut-off.
            Self::StateRevocations | Self::CutOff | Self::Govern => Urgency::CutOff,
            Self::Outbox
            | Self::Vouch
            | Self::Repacks
            | Self::Admit
            | Self::Forward
            | Self::Links
            | Self::LargeLinks => Urgency::Save,
            Self::News | Self::Report | Self::Lend | Self::Pleas => Urgency::News,
            Self::Credentials
            | Self::Witnesses
            | Self::Drain
            | Self::Archive
            | Self::Volunteer
            | Self::Clear
            | Self::FinishJob
            | Self::Heirs
            | Self::Escrow
            | Self::Recall => Urgency::Move,
            Self::Audit
            | Self::Forgotten
            | Self::Trail
            | Self::Litter
            | Self::LinkAudit
            | Self::Pickup
            | Self::Card
            | Self::Repair
            | Self::OwnLog
            | Self::Replenish
            | Self::Shelve
            | Self::Sweeps
            | Self::LookBack
            | Self::Bundle
            | Self::Omissions
            | Self::Upgrade
            | Self::Compact
            | Self::FinishCompaction => Urgency::Upkeep,
        }
    }

    fn step(self, space: &Space) -> futures::future::BoxFuture<'_, Result<Next>> {
        let needs_chain = matches!(
            self,
            Self::Admit
                | Self::Drain
                | Self::Volunteer
                | Self::Clear
                | Self::FinishJob
                | Self::Report
                | Self::Compact
        );
        match self {
            _ if needs_chain && space.with(State::awaits_upgrade) => {
                Box::pin(async { Ok(Next::Idle) })
            }
            // It neither begins a move nor inherits one, so the other admins soon take their turn.
            Self::Clear | Self::Heirs
                if let Err(error) = space.require_lasting_disk()
                    && space.with(|state| state.is_acting_admin() && state.owes_move()) =>
            {
                Box::pin(async { Err(error) })
            }
            Self::News => Box::pin(async { space.news().poll().await.map(|()| Next::Again) }),
            Self::Outbox => Box::pin(async { space.flush().await.map(|()| Next::Idle) }),
            Self::Admit => Box::pin(space.admit_joiners()),
            Self::StateRevocations => Box::pin(space.state_revocations()),
            Self::CutOff => Box::pin(async { Ok(space.start_cut_offs()) }),
            Self::Credentials => Box::pin(space.test_credentials()),
            Self::Witnesses => Box::pin(space.look_for_absent()),
            Self::Govern => Box::pin(space.govern()),
            Self::Drain => Box::pin(space.drain()),
            Self::Archive => Box::pin(space.check_concurrent_closings()),
            Self::Volunteer => Box::pin(space.volunteer()),
            Self::Clear => Box::pin(space.clear()),
            Self::FinishJob => Box::pin(space.finish_job()),
            Self::Heirs => Box::pin(async { Ok(space.keep_in_touch().await) }),
            Self::Forward if space.has_twin() => {
                Box::pin(async { Err(space.yield_to_twin().await) })
            }
            Self::Forward => Box::pin(space.forward()),
            Self::Report => Box::pin(async {
                space.tend_tally();
                space.part_from_removed_admins().await?;
                space.tell_demoted_admins().await?;
                space.greet_new_admins().await?;
                space.ask_members_ahead().await?;
                space.put_guidepost().await.map(|()| Next::Idle)
            }),
            Self::Forgotten => Box::pin(space.mend_forgotten_epochs()),
            Self::Audit => Box::pin(space.audit_own_log()),
            Self::Trail => Box::pin(space.guard_revocation_trail()),
            Self::Litter => Box::pin(space.sweep_litter()),
            Self::Escrow => {
                Box::pin(async { Ok(space.tend_escrow().await.map_or(Next::Idle, Next::After)) })
            }
            Self::Links => Box::pin(space.keep_links()),
            Self::LargeLinks => Box::pin(space.keep_large_links()),
            Self::LinkAudit => Box::pin(space.audit_links()),
            Self::Pickup => Box::pin(space.mend_pickup()),
            Self::Card => Box::pin(async {
                space.keep_card_patiently().await;
                Ok(Next::Idle)
            }),
            Self::Pleas => {
                Box::pin(async { Ok(space.watch_cards().await?.map_or(Next::Idle, Next::After)) })
            }
            Self::Repair => Box::pin(space.watch_stores()),
            Self::OwnLog => Box::pin(space.outlast_trouble(self, space.watch_own_log())),
            Self::Replenish => Box::pin(space.replenish_while_running()),
            Self::Compact => Box::pin(space.compact_on_schedule()),
            Self::Omissions => Box::pin(space.mend_after_admins()),
            Self::Lend => Box::pin(space.outlast_trouble(self, space.lend())),
            Self::Recall => Box::pin(space.recall()),
            Self::Shelve => Box::pin(space.shelve_on_schedule()),
            Self::Bundle => Box::pin(space.bundle_while_running()),
            Self::Vouch => Box::pin(space.vouch_while_running()),
            Self::Upgrade => Box::pin(async {
                Ok(space.upgrade_while_running(space.duties.has_no_room_to_govern()).await)
            }),
            Self::LookBack => Box::pin(space.look_back()),
            Self::Sweeps => Box::pin(space.look_at_sweeps()),
            Self::Repacks => Box::pin(space.withdraw_repacks()),
            Self::FinishCompaction => Box::pin(space.finish_compaction()),
        }
    }
}

impl Space {
    /// Performs every duty until the space stops, and says why it did: follows the news, retries
    /// queued manifests, admits joiners, carries out revocations, repairs and compacts.
    #[boxed]
    pub async fn run(&self) -> Error {
        let _duties = Background::start(self, true);
        self.reach.until_stopped().await
    }

    /// Does what a device owes before it goes offline again: admits joiners, and takes revocations
    /// and rotations as far as this device can.
    #[boxed]
    pub async fn tend(&self) -> Result<()> {
        let ((), tended) = tokio::join!(biased; self.see_cut_offs_through(), self.tend_in_turn());
        if tended.is_err() {
            // The news may have shown more.
            self.see_cut_offs_through().await;
        }
        tended
    }

    /// Performs the duties until each cut-off holds and is stated, or has itself failed. No other trouble
    /// ends this.
    async fn see_cut_offs_through(&self) {
        let is_owed = || {
            let has_failed = self.revoker.cut_off_troubles();
            let is_refused = self.duties.troubles().contains_key(&Duty::StateRevocations);
            self.with(|state| {
                state.uncut().any(|id| !has_failed.contains_key(&id))
                    || state.has_unstated_leaver() && !is_refused
            })
        };
        if !self.duties.are_running() {
            self.duties.troubles.lock().remove(&Duty::StateRevocations);
        }
        let mut duties = None;
        loop {
            let changes = self.reach.changed.get();
            if self.reach.check_running().is_err() || !is_owed() {
                return;
            }
            duties.get_or_insert_with(|| Background::start(self, false));
            let changed = self.reach.changed.wait_for(|now| *now != changes);
            self.clock().timeout(RETRY_PAUSES[1], changed).await;
        }
    }

    #[boxed]
    async fn tend_in_turn(&self) -> Result<()> {
        self.catch_up_once().await?;
        let upgrades = self.with(State::awaits_upgrade);
        Box::pin(self.tell_of_forgotten_epoch()).await.or_else(Error::unless_transient)?;
        Box::pin(self.hear_of_forgotten_epochs()).await?;
        self.look_for_pleas().await.or_else(Error::unless_transient)?;
        // Joiners wait for new keys, so an admin sees to those first.
        self.plan_upgrade(self.duties.has_no_room_to_govern()).await;
        self.change_keys().await?;
        // A joiner that must wait holds up nothing else.
        let admitted = self.admit_joiners().await;
        if self.with(|state| !state.local.intents.is_empty()) {
            self.mend_revocation_trail().await?;
        }
        self.sweep_litter().await?;
        self.resume_sweeps().await?;
        self.test_credentials().await?;
        // It stays due if it fails, and must not keep a revocation from going on.
        let _ = self.withdraw_repacks().await;
        self.finish_compaction().await?;
        let archives = self.with(State::has_long_logs);
        self.archive_long_logs()?;
        self.review_appointments()?;
        self.work_while(|| self.owes_work()).await?;
        self.keep_card_briefly().await;
        self.revoker.call_roll_again();
        self.look_for_absent().await?;
        // An upgrade has waited out one long drain, and leaves the next to another pass.
        if !upgrades {
            Box::pin(self.tidy_epochs()).await?;
        }
        self.tell_demoted_admins().await.or_else(Error::unless_transient)?;
        self.greet_new_admins().await.or_else(Error::unless_transient)?;
        self.put_guidepost().await.or_else(Error::unless_transient)?;
        if archives {
            self.bundle_once().await.or_else(Error::unless_transient)?;
        }
        self.vacate_stores().await.and(admitted.map(drop))
    }

    /// Sees through the copies for links that [`Self::tend`] leaves, since they wait for the user's limit.
    /// Returns whether there were any.
    #[boxed]
    pub async fn finish_limited_links(&self) -> Result<bool> {
        let is_stuck = || self.duties.troubles().iter().any(|(duty, it)| lacks_content(*duty, it));
        let is_owed = || Ok(self.owes_limited_links()? && !is_stuck());
        if is_owed()? { self.work_while(is_owed).await.map(|()| true) } else { Ok(false) }
    }

    /// Has an admin that is not running make the change of keys that saves are waiting for, if any.
    #[boxed]
    pub async fn unblock_saves(&self) -> Result<()> {
        if !self.is_resident() && self.with(State::has_unstated_leaver) {
            self.see_cut_offs_through().await;
        }
        if self.is_resident() || !self.with(|state| state.lacks_keys() && state.is_acting_admin()) {
            return Ok(());
        }
        self.catch_up_once().await?;
        self.change_keys().await
    }

    async fn change_keys(&self) -> Result<()> {
        self.work_while(|| Ok(self.with(State::lacks_keys) && self.owes_decision())).await
    }

    /// Has an admin that is not running close the older epochs, which a rotation that moves nothing
    /// leaves open.
    #[boxed]
    pub(super) async fn close_older_epochs(&self) -> Result<()> {
        let is_due =
            |state: &State| (state.may_close() || state.owes_commit()) && !state.owes_move();
        self.work_while(|| Ok(!self.is_resident() && self.with(is_due))).await
    }

    /// Performs every duty for as long as `owes_work` says, or until one fails.
    pub(crate) async fn work_while(&self, owes_work: impl Fn() -> Result<bool>) -> Result<()> {
        if !owes_work()? {
            return self.flush().await;
        }
        self.duties.troubles.lock().clear();
        let _duties = Background::start(self, false);
        loop {
            let changes = self.reach.changed.get();
            self.reach.check_running()?;
            if !owes_work()? {
                return self.flush().await;
            }
            let is_failure = |error: &Error| !error.is_waiting();
            // A rotation may be what ends the other duties' trouble, by writing off a dead store.
            let failure = if self.owes_decision() {
                self.duties.troubles().remove(&Duty::Govern).filter(is_failure)
            } else {
                let cut_offs = self.revoker.cut_off_troubles().into_values();
                let mut troubles = self.duties.troubles();
                troubles.remove(&Duty::Pickup);
                troubles.remove(&Duty::Pleas);
                troubles.remove(&Duty::Report);
                troubles.remove(&Duty::Forgotten);
                troubles.retain(|duty, _| ![Duty::Lend, Duty::Shelve].contains(duty));
                troubles.retain(|duty, error| !lacks_content(*duty, error));
                troubles.into_values().chain(cut_offs).find(is_failure)
            };
            failure.map_or(Ok(()), Err)?;
            self.clock()
                .timeout(RETRY_PAUSES[1], self.reach.changed.wait_for(|now| *now != changes))
                .await;
        }
    }

    fn owes_work(&self) -> Result<bool> {
        let lacks_a_home =
            matches!(self.duties.troubles().get(&Duty::Drain), Some(Error::Unavailable { .. }));
        let as_admin = |state: &State| {
            let job_due = || {
                state
                    .archive
                    .latest()
                    .is_some_and(|(_, closing)| state.next_job(closing.below).is_some())
            };
            let is_first = state.admin_rank() == 0;
            let urgent = state.owes_move()
                || state.awaits_demotion()
                || state.awaits_vault_sweep()
                || state.local.trim
                // The kit closes nothing, and no pickup moves until someone does. That takes every home.
                || state.acting_admins().all(|it| it != state.standing.top.issuer) && !lacks_a_home
                || state.has_long_logs()
                || is_first && state.standing.open.len() > OPEN_EPOCHS_MAX;
            // Mere tidying is left to the admin whose turn it is, and to any that is running.
            let owes_job = match state.active_job().and_then(|(_, job)| job.plan.as_ref()) {
                Some((planner, _)) => *planner == self.me || state.owes_move(),
                None => (is_first || state.owes_move()) && job_due(),
            };
            let owes_sweep = state.void_epochs().next().is_some() && state.check_writable().is_ok();
            state.is_acting_admin()
                && !state.authority.is_forked
                && (urgent && state.standing.open.len() > 1 || owes_job || owes_sweep)
        };
        let could_close = |state: &State| {
            state.is_acting_admin() && !state.authority.is_forked && state.standing.open.len() > 1
        };
        let as_revoker = |state: &State| {
            !state.cuts_owed().is_empty()
                || !state.marks_to_state().is_empty()
                || state.local.intents.values().any(|intent| !intent.stated)
                || state.can_look_after_other_admins()
        };
        Ok(self.owes_decision()
            || self.with(|state| as_admin(state) || as_revoker(state) || state.owes_rescue())
            || self.with(could_close) && self.has_homes_to_leave()
            || self.with(|state| state.chains.is_stranded())
            || self.with(State::holds_up_done)
            || self.owes_another_look()?
            || self.owes_archive_check() || !self.is_resident() && self.owes_omissions()
            // The old pickup serves until every new home store is up.
            || self.owes_pickup_move() && !self.duties.troubles().contains_key(&Duty::Pickup)
            || self.with(State::owes_former_homes_a_report)
                && !self.duties.troubles().contains_key(&Duty::Report)
            || self.owes_links()?
                && !self.duties.troubles().iter().any(|(duty, it)| lacks_content(*duty, it))
            || !self.missed_manifests()?.is_empty())
    }

    /// Runs one duty until `generation` of the background ends.
    async fn perform(self, duty: Duty, generation: u64) {
        let work = async {
            let mut pause = RETRY_PAUSES[0];
            loop {
                if !matches!(duty, Duty::StateRevocations | Duty::CutOff | Duty::News) {
                    self.yield_to_cut_offs().await;
                }
                if duty.urgency() == Urgency::Move {
                    self.give_way_to_new_keys().await;
                }
                let changes = self.reach.changed.get();
                let step = duty.urgency().over(duty.step(&self));
                let Some(result) = self.reach.until_bound_falls(step).await else { continue };
                self.note_trouble(duty, result.as_ref().err());
                let changed = self.reach.changed.wait_for(|now| *now != changes);
                match result {
                    Ok(Next::Again) => tokio::task::coop::consume_budget().await,
                    Ok(Next::After(wait)) => drop(self.clock().timeout(wait, changed).await),
                    Ok(Next::Idle) => drop(changed.await),
                    // The try itself may have been the change.
                    Err(Error::Cloned) if duty != Duty::Forward => {
                        changed.await;
                        self.clock().sleep(RETRY_PAUSES[0]).await;
                    }
                    Err(_) => {
                        self.clock().sleep(pause / 2 + self.clock().jitter(pause / 2)).await;
                        pause = (2 * pause).min(RETRY_PAUSES[1]);
                        continue;
                    }
                }
                pause = RETRY_PAUSES[0];
            }
        };
        tokio::select! {
            biased;
            _ = self.duties.background.wait_for(|(_, current)| *current != generation) => {}
            () = work => {}
        }
    }

    /// Runs a step that ends only by failing, and forgets its last failure once it goes well.
    async fn outlast_trouble<T>(&self, duty: Duty, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        if self.duties.troubles().contains_key(&duty) {
            if let Some(ended) = self.clock().timeout(RECOVERY_TIME, &mut step).await {
                return ended;
            }
            self.note_trouble(duty, None);
        }
        step.await
    }

    fn note_trouble(&self, duty: Duty, trouble: Option<&Error>) {
        let before = match trouble {
            Some(error) => self.duties.troubles.lock().insert(duty, error.clone()),
            None => self.duties.troubles.lock().remove(&duty),
        };
        trace::trouble(self.me, duty, before.as_ref(), trouble);
        if before.is_some() != trouble.is_some() {
            self.reach.announce_change();
        }
    }
}

impl State {
    fn lacks_keys(&self) -> bool {
        self.awaits_upgrade() || !self.standing.is_clean()
    }

    /// Whether this admin could close the older epochs, by a rotation of its own if they are another's.
    fn may_close(&self) -> bool {
        let is_stuck = self.authority.is_forked || self.is_abandoned() || !self.standing.is_clean();
        let may_take_over = self.is_acting_admin() && self.standing.open.len() > 1 && !is_stuck;
        may_take_over || !self.undrained().is_empty()
    }
}

/// Whether a link cannot be renewed until a lender is back, or its file is. Nothing else waits for that.
fn lacks_content(duty: Duty, error: &Error) -> bool {
    matches!(duty, Duty::Links | Duty::LargeLinks)
        && (*error == Obstacle::NoLender.error() || *error == Error::Missing)
}

/// Keeps the duties running for as long as any such guard lives.
struct Background<'a> {
    space: &'a Space,
    resident: bool,
}

impl<'a> Background<'a> {
    fn start(space: &'a Space, resident: bool) -> Self {
        *space.duties.residents.lock() += usize::from(resident);
        let (users, generation) = space.duties.background.change(|state| {
            state.0 += 1;
            *state
        });
        if users == 1 {
            Duty::ALL
                .into_iter()
                .for_each(|duty| space.reach.spawn(space.clone().perform(duty, generation)));
        }
        space.reach.wake_duties();
        Self { space, resident }
    }
}

impl Drop for Background<'_> {
    fn drop(&mut self) {
        *self.space.duties.residents.lock() -= usize::from(self.resident);
        self.space.duties.background.change(|(users, generation)| {
            *users -= 1;
            *generation += u64::from(*users == 0);
        });
    }
}
