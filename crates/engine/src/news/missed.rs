//! Going back to the bulletins that a reader has missed.
//!
//! One get of a bulletin brings what would take hundreds from the logs. Readers fall behind together,
//! in a partition or under overload, and if they all turned to the logs they would never catch up.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use cranny_format::{
    Hash,
    epoch::EpochId,
    news::{Digest, ROUND_UP_BULLETINS},
};

use super::{
    Listener, News,
    lane::{Lane, Venues},
    pace::{BULLETINS_KEPT, DIGEST_PAUSE},
    round_up::{REACH, bulletins_in},
    stream::{BULLETINS_AT_ONCE, Effort, SPARING, Series},
};
use crate::{Result, placement::MIRRORED_LANE, state::State};

/// Up to this many logs are cheaper to read than the bulletins that may hold their entries.
pub(super) const FEW_LOGS: usize = 12;
/// A crowd's round-ups cost the homes little, and its readers mostly lack the same logs.
const CROWDS_FEW_LOGS: usize = 2;
/// How often a bulletin is asked for. Once may be in vain while the stores are slow.
const TRIES: u8 = 2;
/// For how long a stream that is catching up is trusted to bring what the other lane has listed.
const STREAM_PATIENCE: Duration = Duration::from_secs(12);

/// How often each bulletin has been asked for here. One that has come counts as asked for enough.
#[derive(Default)]
pub(super) struct Recall {
    bulletins: BTreeMap<(Hash, u32), u8>,
    /// When an epoch's volumes were last read.
    pub volumes_at: Option<(EpochId, Duration)>,
}

impl Recall {
    /// Notes a digest. A board's bears the number of a bulletin, and lacks its entries.
    pub fn note(&mut self, digest: &Digest) {
        if !digest.complete || !digest.entries.is_empty() {
            self.bulletins.insert((digest.term, digest.number), TRIES);
        }
    }

    /// Notes the bulletins that a round-up has brought.
    pub fn note_round_up(&mut self, term: Hash, number: u32) {
        self.bulletins.extend(bulletins_in(number).map(|it| ((term, it), TRIES)));
    }

    fn forget_spent(&mut self, lanes: &[Lane]) {
        self.bulletins.retain(|(term, number), _| {
            let lane = lanes.iter().find(|lane| lane.term == Some(*term));
            lane.is_some_and(|lane| lane.last(BULLETINS_KEPT).start <= *number)
        });
    }

    /// Takes the next of some `numbers` to ask for. A crowd's readers go back from the latest, by whole
    /// round-ups, so that they stop where they had left off.
    fn next_batch(&mut self, term: Hash, numbers: &mut Range<u32>, is_crowd: bool) -> Vec<u32> {
        if !is_crowd {
            let untried = numbers.filter(|it| self.takes_try(term, *it));
            return untried.take(BULLETINS_AT_ONCE as usize).collect();
        }
        let last = (numbers.end - 1).next_multiple_of(ROUND_UP_BULLETINS);
        let first = (last + 1).saturating_sub(BULLETINS_AT_ONCE).max(numbers.start);
        let batch = first..std::mem::replace(&mut numbers.end, first);
        batch.filter(|it| self.takes_try(term, *it)).collect()
    }

    /// Counts a try for a bulletin, unless it has had them all.
    fn takes_try(&mut self, term: Hash, number: u32) -> bool {
        let tries = self.bulletins.entry((term, number)).or_default();
        std::mem::replace(tries, TRIES.min(*tries + 1)) < TRIES
    }
}

impl News<'_> {
    pub(super) fn few_logs(&self) -> usize {
        self.with(|state| match state.has_quick_lane() {
            // One sponsor's log can be megabytes.
            true if state.lacks_enrolments() => 0,
            true => CROWDS_FEW_LOGS,
            false => FEW_LOGS,
        })
    }

    /// How many of a lane's latest bulletins may hold what this device has not proved read.
    pub(super) fn bulletins_since_covered(&self) -> Option<u32> {
        let unread_for = self.now().saturating_sub(self.space.reader.covered()?);
        Some((unread_for.div_duration_f64(DIGEST_PAUSE) as u32).min(self.bulletins_in_reach()))
    }

    /// How far back it asks for bulletins. In a crowd, volumes hold those before the round-ups.
    fn bulletins_in_reach(&self) -> u32 {
        if self.with(State::has_quick_lane) { REACH } else { BULLETINS_KEPT }
    }

    /// Fetches unread bulletins while much is lacking that was reported before `reported`. Returns
    /// whether it is the logs' turn.
    #[boxed]
    pub(super) async fn recall_bulletins(
        &self,
        venues: &Venues,
        Listener { lanes, backlog, stream, strain, .. }: &mut Listener,
        reported: Duration,
    ) -> Result<bool> {
        backlog.recall.forget_spent(lanes);
        let (now, lease) = (self.now(), self.reach.lease_length());
        let (few, is_crowd) = (self.few_logs(), self.with(State::has_quick_lane));
        if backlog.count_older_than(reported) <= few {
            return Ok(true);
        }
        let is_behind =
            stream.as_ref().is_some_and(|it| it.stalls == 0 && it.due + it.period < now);
        if is_behind && backlog.is_newer_than(now.saturating_sub(STREAM_PATIENCE)) {
            return Ok(false);
        }
        // A joiner needs them all, and they hold most of what the round-ups do.
        if is_crowd && self.with(State::is_joining) {
            self.read_volumes(venues, backlog).await?;
        }
        let count = self.bulletins_since_covered().unwrap_or_else(|| self.bulletins_in_reach());
        let effort = Effort { tries: SPARING, patience: lease + strain.grace(), is_wide: false };
        // Both lanes bring the same entries, and most of its own a reader has had.
        let mut lanes = Vec::from_iter((0..).zip(&*lanes));
        lanes.sort_by_key(|(index, _)| {
            !is_crowd && stream.as_ref().is_none_or(|it| it.series.lane != *index)
        });
        for (index, lane) in lanes {
            let mut numbers = if lane.term.is_some() { lane.last(count) } else { 0..0 };
            let term = lane.term.unwrap_or_default();
            let series = Series { lane: index, term };
            while !numbers.is_empty() && backlog.count_older_than(reported) > few {
                let batch = backlog.recall.next_batch(term, &mut numbers, is_crowd);
                let (began, held) = (self.now(), backlog.count_held());
                let is_new = !batch.is_empty();
                if is_crowd {
                    self.read_numbers(venues, (series, lane), batch, backlog).await;
                } else {
                    let digests = self.read_missed(venues, series, batch, effort).await;
                    self.hold(backlog, digests, began);
                }
                let is_slow = self.now() > began + lease;
                // A crowd's other lane repeats the first, and lies on the homes. It helps only a reader
                // whose first relay is silent or leaves much out, and that shows in every batch.
                let is_vain =
                    is_crowd && index != MIRRORED_LANE && is_new && backlog.count_held() == held;
                self.accept_held(backlog).await?;
                // The stream must be read too.
                if is_slow {
                    return Ok(false);
                } else if is_vain {
                    break;
                }
            }
            if is_crowd && index == MIRRORED_LANE {
                self.read_volumes(venues, backlog).await?;
            }
        }
        Ok(true)
    }
}
