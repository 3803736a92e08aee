//! Taking on the pieces of a helper that is late, sooner than its silence would show.
//!
//! Each piece has an heir, which is a different helper for each of one owner's pieces. In a short job with a large
//! crew, a helper that is through reads the logs of its *wards*, the owners whose heir it is.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId,
    manifest::{JOB_PIECES, Job},
};

use super::assignment::{owner, share_of};
use crate::{
    Space,
    reach::Need,
    state::{State, jobs::JobState},
    waits::Wait,
};

/// A job is short if no piece holds more than about this.
const PIECE_BYTES_MAX: u64 = 32 << 20;
/// A job's admin soon does the last pieces of a crew this large again, if they hold no more than this.
pub(super) const LARGE_CREW: usize = 8;
const REPEATED_BLOBS_MAX: u64 = 512;
const REPEATED_BYTES_MAX: u64 = 64 << 20;

impl Space {
    /// The pieces of others that this device should do, now that its own are deleted.
    #[boxed]
    pub(super) async fn pieces_to_relieve(&self, job: &Job) -> Vec<u16> {
        let awaited = self.wards_pieces(job, &self.progress_of(job)).1;
        if !awaited.is_empty() && !self.reach.are_homes_short() {
            let wards = awaited.into_iter().filter_map(|piece| owner(&job.helpers, piece));
            // A log that cannot be read costs no more than work that is done twice.
            let logs = self.scan(self.with(|state| state.logs_of(wards)), Need::Quorum);
            self.clock().timeout(self.reach.lease_length(), logs).await;
        }
        let Some((_, progress)) = self.jobs_at_hand().into_iter().find(|(it, _)| it == job) else {
            return Vec::new();
        };
        let mut pieces = BTreeSet::from_iter(self.late_pieces(job, &progress));
        // An admin hears the helpers of only one job at a time.
        let leads = self.with(State::is_acting_admin) && progress.is_planned_by(self.me);
        if leads && self.job_at_hand().is_some_and(|(it, _)| it == *job) {
            let neglected = self.neglected_pieces(job, &progress);
            if !neglected.is_empty() {
                self.reach.rare("a job's admin did its helpers' pieces");
            }
            pieces.extend(neglected);
        }
        Vec::from_iter(pieces)
    }

    /// Whether this helper has yet to hear from a ward.
    pub(super) fn has_wards(&self, job: &Job, progress: &JobState) -> bool {
        !self.wards_pieces(job, progress).1.is_empty()
    }

    /// The helpers that may have taken these pieces on.
    pub(super) fn heirs_of(
        &self,
        job: &Job,
        progress: &JobState,
        pieces: &[u16],
    ) -> BTreeSet<DeviceId> {
        let Some(crew) = self.is_short(job).then(|| self.crew(job, progress)) else {
            return BTreeSet::new();
        };
        pieces.iter().filter_map(|piece| crew.heir(*piece)).collect()
    }

    /// Where requests queue, all helpers are late, and doing their work twice would make them later.
    pub(super) fn do_requests_queue(&self) -> bool {
        self.reach.time_queued() > self.reach.lease_length() / 8 + self.reach.mean_latency()
    }

    /// For how long no other device has reported a piece of a job.
    fn stalled_for(&self, job: &Job, progress: &JobState) -> Duration {
        let reported = (job.below, progress.reported_by_others(self.me));
        if self.mover.last_reported.lock().replace(reported) != Some(reported) {
            self.waits.reset(Wait::Stall, job.below);
        }
        self.waited(Wait::Stall, job.below)
    }

    fn is_short(&self, job: &Job) -> bool {
        job.moves
            && job.helpers.len() >= LARGE_CREW
            && self.waited(Wait::Job, job.below) < self.helper_patience(job)
            && self.with(|state| state.totals.bytes.saturating_sub(state.vaults.bytes))
                / u64::from(JOB_PIECES)
                <= PIECE_BYTES_MAX
    }

    /// How many pieces this helper is heir to in a short job, and those of them that are not known to be deleted.
    fn wards_pieces(&self, job: &Job, progress: &JobState) -> (usize, Vec<u16>) {
        if !self.is_short(job) || self.do_requests_queue() {
            return Default::default();
        }
        let crew = self.crew(job, progress);
        let mut pieces =
            Vec::from_iter((0..JOB_PIECES).filter(|it| crew.heir(*it) == Some(self.me)));
        let count = pieces.len();
        pieces.retain(|it| !progress.swept.contains(it) && !progress.finished.contains(it));
        (count, pieces)
    }

    /// A ward is late once it has had half as long again as most wards took. This helper's own time says
    /// little, since it may be the quickest of the crew.
    fn late_pieces(&self, job: &Job, progress: &JobState) -> Vec<u16> {
        let (count, awaited) = self.wards_pieces(job, progress);
        if awaited.is_empty() || 2 * awaited.len() > count {
            return Vec::new();
        }
        let since = self.waited(Wait::Wards, job.below);
        let most_took = self.waited(Wait::Job, job.below).saturating_sub(since);
        if since < (most_took / 2).max(4 * self.reach.patience()) {
            return Vec::new();
        }
        self.reach.rare("a late helper's piece was done by its heir");
        awaited
    }

    /// The pieces that the job's admin does when it has none of its own, since nobody else may.
    ///
    /// A revoked helper's last report counts for those that read it before its revocation. So its
    /// heirs can take pieces for finished that this admin never will.
    fn neglected_pieces(&self, job: &Job, progress: &JobState) -> Vec<u16> {
        let (age, idle) = (self.waited(Wait::Job, job.below), self.waited(Wait::Idle, job.below));
        let own_took = age.saturating_sub(idle);
        // By then a helper has had twice this admin's time to delete, and time to say so. An admin that is
        // no helper gives the heirs as long again.
        let is_helper = job.helpers.contains(&self.me);
        let grace = (own_took + 4 * self.reach.patience()).max(self.staleness());
        let mut is_late = idle >= if is_helper { grace } else { 2 * grace };
        let is_swept = |piece: &u16| progress.swept.contains(piece);
        let rest = progress.pieces_left().filter(|it| !is_swept(it)).count() as u64;
        let (share, patience) = (share_of(job) as u64, self.helper_patience(job).max(own_took));
        // One device cannot make up for a large crew that is only slow. It takes no more than it has done, and
        // where requests queue only once no report comes.
        let is_few = |count| job.helpers.len() < LARGE_CREW || count <= 2 * share;
        let may_take = self.stalled_for(job, progress) >= patience || !self.do_requests_queue();
        let mut overdue = Vec::from_iter(progress.pieces_left().filter(|_| idle >= patience));
        if !is_few(overdue.len() as u64) {
            let done = progress.tallies.get(&self.me).copied().unwrap_or(0);
            overdue.sort_by_key(|piece| (is_swept(piece), std::cmp::Reverse(*piece)));
            overdue.truncate(if may_take { done.max(2 * share_of(job)) } else { 0 });
        }
        // A large crew relieves its own, and one device could not make up for many.
        is_late &= is_few(rest);
        if job.helpers.len() >= LARGE_CREW && is_few(rest) {
            // The last of many are not late for being last: their reports may be on the way, or stale.
            let since = self.waited(Wait::LastPieces, job.below);
            is_late &= since >= grace + age.saturating_sub(since) / 2;
        }
        let (has_waited, crew) = (idle >= self.reach.patience(), self.crew(job, progress));
        self.with(|state| {
            // The last few reports of many take longer to come than a little work takes to do again.
            let is_little = state.totals.blobs * rest / u64::from(JOB_PIECES) <= REPEATED_BLOBS_MAX
                && state.totals.bytes / u64::from(JOB_PIECES) * rest <= REPEATED_BYTES_MAX;
            let redoes_rest =
                has_waited && is_little && is_helper && job.helpers.len() >= LARGE_CREW;
            let relieves_revoked = is_helper || idle >= 2 * grace;
            // An heir starts only when the owner has fallen silent, so it is not late by then.
            let is_late = |piece| redoes_rest || is_late && !crew.has_other_heir(piece, self.me);
            let is_neglected = |piece: &u16| {
                let owner = owner(&job.helpers, *piece);
                overdue.contains(piece)
                    || owner
                        == progress
                            .plan
                            .as_ref()
                            .map(|(planner, _)| *planner)
                            .filter(|it| *it != self.me)
                    || is_late(*piece) && !is_swept(piece)
                    || relieves_revoked
                        && owner.is_some_and(|id| state.standing.revoked.contains(&id))
            };
            progress.pieces_left().filter(is_neglected).collect()
        })
    }
}
