//! Reading a crowd's bulletins and round-ups from stores that are no homes.
//!
//! They are nearly all the bytes that every device must read. The homes have them too, so a mirror that
//! is out, stale or emptied costs only time.

use std::{pin::pin, time::Duration};

use cranny_env::Arrival;
use cranny_format::{StoreId, epoch::Stratum};

use super::News;
use crate::{
    Result,
    placement::{MIRRORED_LANE, Placement},
    state::State,
};

/// With more devices, a mirror serves about this many.
const DEVICES_PER_MIRROR: usize = 1500;
const MIRRORS_USED_MIN: usize = 3;
/// A mirror is passed over once it has sent nothing for this long, or for longer on a slow link.
const SILENCE_MIN: Duration = Duration::from_secs(1);
/// An answer that keeps coming is given this long. Thousands may be sharing the mirror's link.
const ARRIVAL_TIME_MAX: Duration = Duration::from_secs(20);

impl State {
    /// The stores that a lane's relay copies its bulletins and round-ups to.
    pub(super) fn mirrors_in_use(&self, stratum: &Stratum, lane: u8) -> Vec<StoreId> {
        if lane != MIRRORED_LANE || !self.has_quick_lane() {
            return Vec::new();
        }
        let mut mirrors = Placement::of(stratum).mirrors();
        mirrors.truncate((self.headcount() / DEVICES_PER_MIRROR).max(MIRRORS_USED_MIN));
        mirrors
    }
}

impl News<'_> {
    /// The mirror that this device reads: always the same, while that serves it well.
    pub(super) fn choose_mirror(&self, stratum: &Stratum, lane: u8) -> Option<StoreId> {
        let mut mirrors = self.reach.existing(&self.with(|it| it.mirrors_in_use(stratum, lane)));
        let first = usize::from(self.space.me.0[1]).checked_rem(mirrors.len())?;
        mirrors.rotate_left(first);
        mirrors.into_iter().find(|it| !self.reach.is_shunned(*it))
    }

    /// Drives a get from a mirror for as long as its answer is coming. Asking another store meanwhile
    /// would double the bytes of an overload. A mirror that fails or falls silent is shunned.
    pub(super) async fn ask_mirror<T>(
        &self,
        mirror: StoreId,
        get: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let (arrival, until) = (Arrival::default(), self.now() + ARRIVAL_TIME_MAX);
        let mut get = pin!(arrival.over(get));
        let answer = loop {
            let silence = SILENCE_MIN.max(2 * self.reach.patience());
            let due = self.now() + silence;
            let answer = self.clock().timeout(silence, &mut get).await;
            // It is not the mirror that holds the answer back while the lease is lapsed, or while this
            // device is too short of processor time to wake when it should.
            let is_excused = arrival.has_advanced()
                || self.now() >= self.reach.leased_until().min(due + silence / 4);
            if answer.is_some() || !is_excused || self.now() >= until {
                break answer.and_then(Result::ok);
            }
        };
        if answer.is_none() {
            self.reach.shun(mirror);
        }
        answer
    }
}
