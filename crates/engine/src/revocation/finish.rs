//! Finishing a job: what its admin sees for itself before it says that the epochs are empty (I8).
//!
//! It begins once the helpers have deleted every piece, so that its read-backs and theirs share one
//! wait of S.

use std::time::Duration;

use cranny_format::{
    content_only::Size,
    manifest::{Fact, Job},
};
use cranny_revocation::finish::{Finished, finish};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::oneshot;

use super::{another_look::LOOK_LASTS, batches::Names, ending::Ending};
use crate::{
    Error, Result, Safeguard, Space,
    logs::Draft,
    state::{State, Update, jobs::JobState},
    tasks::Next,
    trace,
    waits::Wait,
};

/// The parts of an admin's work here that wait for no other.
#[derive(Clone, Copy)]
enum Lane {
    Waits,
    LostHelpers,
    OtherAdmins,
    Job,
}

impl Lane {
    const ALL: [Self; 4] = [Self::Waits, Self::LostHelpers, Self::OtherAdmins, Self::Job];
}

impl Space {
    /// Follows the helpers of this admin's job, and finishes it, or one that another admin has left. The looks that
    /// earlier revocations lack go on beside that, so that in a stream of revocations none waits for a later one.
    #[boxed]
    pub(crate) async fn finish_job(&self) -> Result<Next> {
        if !self.with(State::is_acting_admin) {
            return Ok(Next::Idle);
        }
        let step = async |lane: Lane| {
            let next = match lane {
                Lane::Waits => self.look_after_waits().await,
                Lane::LostHelpers => self.check_lost_helpers().await.map(|()| Next::Idle),
                Lane::OtherAdmins => self.look_after_other_admins().await.map(|()| Next::Idle),
                Lane::Job => self.finish_job_at_hand().await,
            };
            (lane, next)
        };
        let (mut steps, mut idle, mut outcome) =
            (FuturesUnordered::new(), Vec::from(Lane::ALL), Ok(Next::Idle));
        loop {
            // After a failure all come to an end, so that the duty tells of it and tries again.
            steps.extend(idle.drain(..).filter(|_| outcome.is_ok()).map(step));
            let pause = self.now() + self.reach.patience();
            while let Some(ended) =
                self.clock().timeout(pause.saturating_sub(self.now()), steps.next()).await
            {
                let Some((lane, next)) = ended else { return outcome };
                idle.push(lane);
                outcome = outcome.and_then(|so_far| Ok(so_far.or_sooner(next?)));
            }
        }
    }

    #[boxed]
    async fn finish_job_at_hand(&self) -> Result<Next> {
        // Another admin's closing may have overtaken the one that was to see to them.
        if self.with(|state| state.is_acting_admin() && state.standing.is_settled()) {
            self.empty_hidden_epochs().await?;
        }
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
        }
        match progress.is_planned_by(self.me) && !progress.is_swept(job.moves) {
            true => self.follow_job(&job).await,
            false => self.conclude(&job, None).await,
        }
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
        let looks = async { tokio::try_join!(biased; looks, self.read_grants_early(job)) };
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
            let leavers = self.with(|state| state.leavers(job));
            self.with(|state| state.check_can_cut(leavers.clone()))?;
            self.hear_issuers(&leavers).await?;
            let reports = || self.hear_last_reports(job, self.staleness_in(job));
            if *self.revoker.unreported.lock() == Some(job.below) && !reports().await {
                return Ok(Next::Again);
            }
            let drained = self.with(|state| state.doubts.drained.clone());
            let examination = async { Ok((self.examine(job, earlier).await?, self.now())) };
            let (examined, is_reported): (Result<_>, _) =
                tokio::join!(biased; examination, reports());
            let (finished, examined_at) = examined?;
            let empty = finished.look();
            // A silent helper's pieces are taken over just about now, and the look serves for a while yet.
            let lasts = (empty.asked().end + LOOK_LASTS).saturating_sub(self.now());
            if !is_reported && self.clock().timeout(lasts, reports()).await != Some(true) {
                *self.revoker.unreported.lock() = Some(job.below);
                return Ok(Next::Again);
            }
            // One that was off may have come back during the look.
            self.hear_issuers(&leavers).await?;
            if self.shows_a_marker_since(job, examined_at).await? || self.owes_a_cut(job) {
                return Ok(Next::Again);
            }
            self.outlast_readers(job).await;
            self.note_helpers_checked(job, empty);
            self.publish_cleared(job, Some(&finished)).await?;
            self.update(|state, update| {
                state.note_seen(update, empty, &drained);
                Ok(())
            })?;
        } else {
            self.publish_cleared(job, None).await?;
        }
        self.watch_emptied_epochs()?;
        self.look_at_sampled_epochs().await.or_else(Error::unless_transient).map(|()| Next::Again)
    }

    /// Whether a store has gone back while this admin waited for a late report. The next try has every report
    /// and does not ask, so a thief that puts a marker back costs one more look.
    #[boxed]
    async fn shows_a_marker_since(&self, job: &Job, examined_at: Duration) -> Result<bool> {
        if self.now() <= examined_at + self.staleness_in(job) {
            return Ok(false);
        }
        let mut names = Names::new();
        for stratum in job.from.iter().map(|epoch| self.stratum(*epoch)) {
            for store in self.reach.existing(&stratum.stores) {
                names.entry(store).or_default().push(stratum.key.marker().name.into());
            }
        }
        Ok(!self.served_of(names).await?.is_empty())
    }

    fn owes_a_cut(&self, job: &Job) -> bool {
        !self.with(State::cuts_owed).is_disjoint(&self.stratum(job.below).excluded)
    }

    /// Deletes the markers, and looks for whatever would make the helpers' word false.
    async fn examine(&self, job: &Job, earlier: Option<oneshot::Receiver<()>>) -> Result<Finished> {
        self.require_heirs()?;
        // A new archive would take in the lost log entries, which could then not be put back.
        self.secure_way_in(job).await?;
        Box::pin(self.empty_leaving_stores(job)).await?;
        let ending = Ending::of(self, job);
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
        let (finished, ..) = tokio::try_join!(biased; finish(&ending), self.mend_archive(), hearsay, self.call_roll(job), closings)?;
        self.require_heirs()?;
        self.release_deposits_of(job).await?;
        trace::step(self.me, "examined");
        Ok(finished)
    }

    /// Any other admin would first have to hear that this job is over, and might then race this one.
    /// So the same manifest starts the next.
    async fn publish_cleared(&self, job: &Job, proof: Option<&Finished>) -> Result<()> {
        let empty = proof.map(Finished::look);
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
            empty.map_or(Ok(()), |it| self.note_full_look(state, update, it))
        };
        self.publish_with(draft, then).await
    }

    /// Waits until nothing that was just deleted from a job's epochs can be served, and all that was moved is.
    #[boxed]
    pub(crate) async fn wait_out_staleness(&self, job: &Job) {
        if self.keeps(Safeguard::StalenessWait) {
            self.clock().sleep_until(self.now() + self.staleness_in(job)).await;
        }
    }

    pub(super) fn staleness_in(&self, job: &Job) -> Duration {
        let bound = self.with(|state| state.staleness_of(job.from.iter().copied()));
        bound.max(match job.moves {
            true => self.staleness_for(Size::Large).max(self.content_only_bound(job.from.clone())),
            false => self.staleness(),
        })
    }
}
