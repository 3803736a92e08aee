//! Reading the last entry of each other device's log again.
//!
//! A copy of that device may have replaced it since. A later entry would show the fork, and so would
//! either copy if it ran on. Failing both, only a reader of the first entry can tell. A machine that was
//! frozen in the middle of a put can finish it at any time, so the reader never stops asking.

use std::cmp::Reverse;

use cranny_format::{DeviceId, checkpoint::Head, encode};
use rand::seq::IteratorRandom;

use super::Log;
use crate::{
    Batch, Error, Result, Space,
    reach::Need,
    state::{State, chains::Chain},
    tables::{self, Table},
    tasks::try_concurrently,
};

/// The most logs in one go. In a larger space those that grew last go first, and the rest in time.
const ENDS_AT_ONCE: usize = 16;
/// The longest pause between two readings of one end, in seconds. Until then each is eight times the last.
const PAUSE_MAX: u64 = 4 * 3600;

impl State {
    /// The log and position of the last entry that has been read of a device's.
    fn last_entry(&self, device: DeviceId) -> Option<(Log, u64)> {
        let mut logs = self.chains.cursors.iter().rev();
        logs.find_map(|(epoch, it)| Some(((*epoch, device), it.get(&device)?.checked_sub(1)?)))
    }
}

impl Space {
    /// Reads again the ends that no copy can overwrite any more. What fails is left for the next call.
    ///
    /// Those who read a large space's logs only through others `share` the work, and each draw one. One that
    /// `has_cause` does not wait for the end of a pause.
    #[boxed]
    pub(super) async fn confirm_ends(&self, shares: bool, has_cause: bool) -> Result<()> {
        if self.reach.are_homes_short() || self.news.shares_sweeps() || !self.is_caught_up() {
            return Ok(());
        }
        let (wall, contest) = (self.wall(), self.contest_time().as_secs());
        let mut ends = self.with(|state| {
            let is_due = |(id, chain): &(DeviceId, &Chain)| {
                *id != self.me
                    && !state.standing.revoked.contains(id)
                    && chain.head.sequence > chain.archived
                    && wall.abs_diff(chain.seen_at) > contest
            };
            let due = state.chains.iter().filter(is_due);
            Vec::from_iter(due.filter_map(|(id, chain)| Some((*chain, state.last_entry(id)?))))
        });
        ends.retain(|(chain, ((_, device), _))| {
            let at = tables::get(&*self.db, &Table::ConfirmedAt.key(*device)).ok().flatten();
            let pause = |at: u64| match self.is_resident() {
                // The bell gives it cause sooner.
                true => PAUSE_MAX,
                false => at.abs_diff(chain.seen_at).saturating_mul(7).min(PAUSE_MAX),
            };
            has_cause
                || at.is_none_or(|at| wall.abs_diff(at) > pause(at))
                || tables::get(&*self.db, &Table::ConfirmedEnd.key(*device)) != Ok(Some(chain.head))
        });
        if shares {
            ends = ends.into_iter().sample(&mut self.rng(), 1);
        }
        ends.sort_by_key(|(chain, _)| Reverse(chain.seen_at));
        let reads =
            ends.into_iter().take(ENDS_AT_ONCE).map(|(chain, (log, position))| async move {
                self.confirm_end(log, position, chain.head).await.or_else(Error::unless_transient)
            });
        try_concurrently(ENDS_AT_ONCE, reads).await.map(drop)
    }

    async fn confirm_end(&self, log: Log, position: u64, head: Head) -> Result<()> {
        let mut found = self.read_entry(log, position, Need::Quorum).await?;
        found.retain(|other| other.entry.manifest.hash() != head.hash);
        Box::pin(self.accept(found)).await?;
        // A power cut only has it read once more.
        let row = (Table::ConfirmedEnd.key(log.1).0, Some(encode(&head)));
        let at = (Table::ConfirmedAt.key(log.1).0, Some(encode(&self.wall())));
        Ok(self.db.write(Batch::from([row, at]), false)?)
    }
}
