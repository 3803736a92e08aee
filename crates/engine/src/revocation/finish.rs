//! Finishing a job: what its admin sees for itself before it says that the epochs are empty (I8).
//!
//! It begins once the helpers have deleted every piece, so that its read-backs and theirs share one
//! wait of S. The markers go after all else, so a store restored from any earlier backup shows one.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Name, StoreId,
    content_only::Size,
    manifest::{Fact, Job},
};
use cranny_revocation::look::Empty;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::oneshot;

use crate::{
    Error, Power, Result, Safeguard, Space, Traffic,
    logs::Draft,
    moves::owner,
    reach::Need,
    restores::Search,
    state::{State, Update, jobs::JobState},
    tasks::{Next, try_concurrently},
    trace,
    waits::Wait,
};

const STORES_AT_ONCE: usize = 256;
/// Asking after a whole crew then takes about 150 requests a second.
const PAUSE_PER_HELPER: Duration = Duration::from_millis(12);

impl JobState {
    /// Whether the job's admin may begin to finish it.
    fn is_swept(&self, moves: bool) -> bool {
        self.pieces_left().all(|piece| moves && self.swept.contains(&piece))
    }
}

impl Space {
    /// Follows the helpers of this admin's job, and finishes it, or one that another admin has left.
    #[boxed]
    pub(crate) async fn finish_job(&self) -> Result<Next> {
        let if_idle = self.look_after_waits().await?;
        Ok(match self.finish_job_at_hand().await? {
            Next::Idle => if_idle,
            next => next,
        })
    }

    #[boxed]
    async fn finish_job_at_hand(&self) -> Result<Next> {
        // Another admin's closing may have overtaken the one that was to see to them.
        if self.with(|state| state.is_acting_admin() && state.standing.is_settled()) {
            self.empty_hidden_epochs().await?;
        }
        self.check_lost_helpers().await?;
        self.look_after_other_admins().await?;
        let at_hand = self.job_at_hand().filter(|_| self.with(State::is_acting_admin));
        let Some((job, progress)) = at_hand else { return Ok(Next::Idle) };
        self.settle().await?;
        if !progress.is_planned_by(self.me) {
            if progress.pieces_left().next().is_some() {
                return Ok(Next::Idle);
            }
            let turn = self.helper_patience(&job) * (1 + self.with(State::admin_rank));
            if let Some(wait) = self.wait_left(turn, Wait::FinishJob, job.below) {
                return Ok(Next::After(wait));
            }
        } else if !progress.is_swept(job.moves) {
            return self.follow_job(&job).await;
        }
        self.conclude(&job, None).await
    }

    /// Hears the helpers until every piece is deleted, and concludes the job. What earlier jobs have left
    /// does not depend on this one, so the look at that runs beside both.
    #[boxed]
    async fn follow_job(&self, job: &Job) -> Result<Next> {
        if !job.moves {
            return self.hear_until_swept(job).await.map(|()| Next::Again);
        }
        let (earlier, earlier_seen) = oneshot::channel();
        let looks = async { self.check_earlier_moves(job).await.map(|()| _ = earlier.send(())) };
        let own = async {
            self.hear_until_swept(job).await?;
            let is_ripe = |(it, progress): (Job, JobState)| {
                it == *job && progress.is_planned_by(self.me) && progress.is_swept(true)
            };
            match self.with(State::is_acting_admin) && self.job_at_hand().is_some_and(is_ripe) {
                true => self.conclude(job, Some(earlier_seen)).await,
                false => Ok(Next::Again),
            }
        };
        let (looked, next) = tokio::join!(biased; looks, own);
        looked.and(next)
    }

    /// Ends a job whose pieces are deleted, once a look at `earlier` ones that may be under way is over.
    #[boxed]
    async fn conclude(&self, job: &Job, earlier: Option<oneshot::Receiver<()>>) -> Result<Next> {
        if job.moves {
            if self.with(|state| state.authority.is_forked) || self.owes_a_cut(job) {
                return Ok(Next::Idle);
            }
            self.with(|state| state.check_can_cut(state.leavers(job)))?;
            let reports = self.hear_last_reports(job);
            let (examined, is_reported) = tokio::join!(biased; self.examine(job, earlier), reports);
            let (empty, ended) = examined?;
            if !is_reported || self.owes_a_cut(job) {
                return Ok(Next::Again);
            }
            self.outlast_readers(job).await;
            self.check_lost_helpers_of(job, self.progress_of(job).vouchers()).await?;
            self.publish_cleared(job, Some((&empty, ended))).await?;
        } else {
            self.publish_cleared(job, None).await?;
        }
        self.watch_emptied_epochs()?;
        self.look_at_sampled_epochs().await.or_else(Error::unless_transient).map(|()| Next::Again)
    }

    fn owes_a_cut(&self, job: &Job) -> bool {
        !self.with(State::cuts_owed).is_disjoint(&self.stratum(job.below).excluded)
    }

    fn progress_of(&self, job: &Job) -> JobState {
        self.with(|state| state.jobs.all.get(&(job.below, job.moves)).cloned().unwrap_or_default())
    }

    /// Reads the logs of the helpers that have pieces left, which is sooner than through a relay, for
    /// as long as a condition holds. No log waits for another's slow answer.
    async fn hear_helpers(&self, job: &Job, goes_on: impl Fn() -> bool) -> Result<()> {
        let hear = async |helper: DeviceId, due: Duration| {
            self.clock().sleep_until(due).await;
            let (mut logs, sent) = (self.with(|state| state.logs_of([helper])), self.now());
            logs.retain(|_| helper != self.me);
            self.scan(logs, Need::Quorum).await.map(|()| (helper, sent))
        };
        // This admin's own turns read nothing, and go on when no helper is left.
        let busy = || {
            let progress = self.progress_of(job);
            let helpers = progress.pieces_left().filter_map(|piece| owner(&job.helpers, piece));
            BTreeSet::from_iter(helpers.chain([self.me]))
        };
        let mut hearings = FuturesUnordered::new();
        busy().into_iter().for_each(|helper| hearings.push(hear(helper, Duration::ZERO)));
        while goes_on()
            && let Some(heard) = hearings.next().await
        {
            let ((helper, sent), busy) = (heard?, busy());
            // A long job is not made shorter by asking often.
            let pause = (self.reach.patience() / 2).max(PAUSE_PER_HELPER * busy.len() as u32)
                + self.waited(Wait::Job, job.below) / 32;
            if busy.contains(&helper) {
                hearings.push(hear(helper, sent + pause.min(2 * self.reach.lease_length())));
            }
        }
        Ok(())
    }

    async fn hear_until_swept(&self, job: &Job) -> Result<()> {
        let is_at_work =
            |(active, progress): (Job, JobState)| active == *job && !progress.is_swept(job.moves);
        self.hear_helpers(job, || self.job_at_hand().is_some_and(is_at_work)).await
    }

    /// Returns whether every piece is read back before a helper would count as silent.
    async fn hear_last_reports(&self, job: &Job) -> bool {
        let longer = self.staleness_in(job).saturating_sub(self.staleness());
        let deadline = self.now() + self.helper_patience(job) + longer;
        let is_reported = || self.progress_of(job).pieces_left().next().is_none();
        let waits = || !is_reported() && !self.progress_of(job).cleared && self.now() < deadline;
        // What fails here is tried again, and the relays bring it too.
        while self.hear_helpers(job, waits).await.is_err() {
            self.clock().sleep(self.reach.patience()).await;
        }
        is_reported()
    }

    /// Deletes the markers, and looks for whatever would make the helpers' word false. Also returns when
    /// the full look ended.
    async fn examine(
        &self,
        job: &Job,
        earlier: Option<oneshot::Receiver<()>>,
    ) -> Result<(Empty, Duration)> {
        self.require_heirs()?;
        // A new archive would take in the lost log entries, which could then not be put back.
        self.secure_way_in(job).await?;
        Box::pin(self.empty_leaving_stores(job)).await?;
        let markers = self.markers(job);
        let stores = markers.iter().map(|(store, _)| *store);
        let stores = stores.filter(|_| !self.stratum(job.below).excluded.is_empty()).collect();
        let powers = [Power::List, Power::ListOpenly, Power::Undelete];
        let places = &self.reach.existing(&self.stores_of(job.from.clone()));
        let read_back = async {
            let full =
                try_concurrently(STORES_AT_ONCE, places.iter().map(|it| self.keep_a_sign_on(*it)))
                    .await?;
            let erase =
                |(store, name): &(StoreId, Name)| self.reach.erase(*store, *name, Traffic::Move);
            try_concurrently(STORES_AT_ONCE, markers.iter().map(erase)).await?;
            for store in full.into_iter().flatten() {
                // The old markers have left room for the new one.
                self.put_marker(&self.top().stratum, store)
                    .await
                    .or_else(Error::unless_transient)?;
            }
            // The store's client repeats a deletion through an outage.
            self.secure_way_in(job).await?;
            trace::step(self.me, "markers deleted");
            let for_good = self.confirm_powers(stores, &powers, Traffic::Move);
            let look = async { Ok((self.read_markers_back(job, markers).await?, self.now())) };
            tokio::try_join!(biased; for_good, look)
        };
        // A closing that has just come out lets the next job do more in one pass. This job does not
        // depend on it.
        let closings = async {
            if self.with(|state| state.standing.open.len() > 1) {
                self.wait_out_staleness(job).await;
                let _ = self.look_for_closings().await;
            }
            Ok(())
        };
        let hearsay = async {
            // This does again whatever that look has left undone.
            if let Some(look) = earlier {
                let _ = look.await;
            }
            self.check_hearsay(job).await
        };
        let (((), look), ..) = tokio::try_join!(biased; read_back, self.mend_archive(), hearsay, self.call_roll(job), closings)?;
        self.require_heirs()?;
        self.release_deposits().await?;
        trace::step(self.me, "examined");
        Ok(look)
    }

    async fn read_markers_back(
        &self,
        job: &Job,
        mut markers: Vec<(StoreId, Name)>,
    ) -> Result<Empty> {
        let ends = self.latest_ends();
        self.wait_out_staleness(job).await;
        if let Some(store) = self.sole_store() {
            // A backup that came back before the first deletion shows in no name of the job's.
            Box::pin(self.mend_logs(ends)).await?;
            self.withdraw_cuts_undone_by(store).await?;
        } else {
            markers.extend(self.shares_of_leavers(job)?);
        }
        let (gone, look) = (self.read_back(markers.clone(), Traffic::Move), self.look_after(job));
        let (back, empty, ()) = tokio::try_join!(biased; gone, look, self.secure_grants(job))?;
        // A marker that came back, and is deleted again, may be from a restore since that look.
        let mut is_due = back.was_any;
        if self.outlast_stranded(job).await? {
            // An admin among them may have put a marker back.
            self.read_back(markers, Traffic::Move).await?;
            is_due = true;
        }
        if is_due {
            self.wait_out_staleness(job).await;
            return self.look_after(job).await;
        }
        Ok(empty)
    }

    /// Makes the full look at a job's epochs. The caller has deleted the markers and waited out staleness,
    /// so they show any later restore.
    #[boxed]
    async fn look_after(&self, job: &Job) -> Result<Empty> {
        let own = async {
            let (epochs, stores) = (job.from.iter().copied(), self.stores_of(job.from.clone()));
            let empty = self.look_at_every_name(&epochs.collect(), &stores, &job.from).await?;
            let sweeps = Vec::from_iter(empty.swept().iter().map(|store| {
                self.reach.rare("a store was restored during a move");
                self.sweep_store(*store, Search::Markers, &job.from)
            }));
            try_concurrently(STORES_AT_ONCE, sweeps).await?;
            Ok(empty)
        };
        Ok(tokio::try_join!(biased; own, self.sweep_after_earlier_jobs(job))?.0)
    }

    /// The pickup shares of those that a job shuts out, on its home stores, if this device has deleted them.
    fn shares_of_leavers(&self, job: &Job) -> Result<Vec<(StoreId, Name)>> {
        let mut leavers = self.with(|state| state.leavers(job));
        self.with(|state| leavers.retain(|id| state.cut_reaches(*id, |cut| cut.everywhere)));
        let homes = job.from.iter().flat_map(|epoch| self.stratum(*epoch).homes.clone());
        let (homes, mut shares) = (self.reach.existing(&Vec::from_iter(homes)), BTreeSet::new());
        for device in leavers {
            for ticket in self.known_tickets(device)? {
                let places = ticket.homes.iter().enumerate().filter(|(_, it)| homes.contains(it));
                shares.extend(places.map(|(index, home)| (*home, ticket.share_name(index))));
            }
        }
        Ok(Vec::from_iter(shares))
    }

    /// Any other admin would first have to hear that this job is over, and might then race this one.
    /// So the same manifest starts the next.
    async fn publish_cleared(&self, job: &Job, look: Option<(&Empty, Duration)>) -> Result<()> {
        let empty = look.map(|(empty, _)| empty);
        let is_proven =
            empty.is_some_and(|it| job.from.iter().all(|epoch| it.epochs().contains(epoch)));
        assert!(is_proven || !job.moves, "only a look ends a move");
        let vouched =
            job.moves.then(|| Fact::Vouched(job.from.clone(), self.progress_of(job).vouchers()));
        let draft = |state: &State| {
            let cleared = Fact::Cleared { below: job.below, moves: job.moves };
            let next = state.job_after(job).map(Fact::Clear);
            let seen = empty.and_then(|it| state.tell_of_full_look(it));
            let words = vouched.into_iter().chain(seen);
            let words = words.chain(state.untold_suspicions()).chain(self.untold_keepsakes(state));
            Ok(Draft::from(Vec::from_iter(words.chain([cleared]).chain(next))))
        };
        let then = |state: &mut State, update: &mut Update| {
            state.expect_latecomers(update, job)?;
            look.map_or(Ok(()), |(empty, ended)| self.note_full_look(state, update, empty, ended))
        };
        self.publish_with(draft, then).await
    }

    /// Every marker, and every bell: a device that had not heard of the closing may have rung one again.
    fn markers(&self, job: &Job) -> Vec<(StoreId, Name)> {
        let mut markers = Vec::new();
        for stratum in job.from.iter().map(|epoch| self.stratum(*epoch)) {
            let (bell, marker) = (stratum.key.bell().name, stratum.key.marker().name);
            markers.extend(self.reach.existing(&stratum.homes).into_iter().map(|it| (it, bell)));
            markers.extend(self.reach.existing(&stratum.stores).into_iter().map(|it| (it, marker)));
        }
        markers
    }

    /// Waits until nothing that was just deleted from a job's epochs can be served, and all that was moved is.
    #[boxed]
    pub(crate) async fn wait_out_staleness(&self, job: &Job) {
        if self.keeps(Safeguard::StalenessWait) {
            self.clock().sleep_until(self.now() + self.staleness_in(job)).await;
        }
    }

    fn staleness_in(&self, job: &Job) -> Duration {
        let bound = self.with(|state| state.staleness_of(job.from.iter().copied()));
        bound.max(match job.moves {
            true => self.staleness_for(Size::Large).max(self.content_only_bound(job.from.clone())),
            false => self.staleness(),
        })
    }
}
