//! Round-ups: several bulletins in one object, for a reader that has rested.
//!
//! A board holds the entries since the latest round-up that is too old to be stale. In a crowd it does so
//! only if they are few, and a reader takes them from the bulletins, each once. One that is further behind
//! needs fewer requests for each entry.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use cranny_format::{
    Format,
    epoch::EpochId,
    manifest::LogEntry,
    news::{ABRIDGED_MAX, Digest, ROUND_UP_BULLETINS, ROUND_UP_SLOTS},
};
use futures::future::join_all;

use super::{
    News,
    backlog::Backlog,
    lane::{Lane, Venues},
    pace::{BACKLOG_MAX, BOARD_PAUSE, DIGEST_PAUSE},
    relay::size_of,
    stream::{BULLETINS_AT_ONCE, Delivery, EAGER, Effort, Issue, SPARING, Series},
};
use crate::{state::State, tasks::concurrently};

/// With fewer devices, the puts cost more than the gets that they save.
const DEVICES_MIN: usize = 64;
/// A larger round-up would hold up the relay's link.
const BYTES_MAX: usize = 768 << 10;
/// A round-up is taken to show once this many bulletins have followed it.
const SHOWS_AFTER: u32 = 3;
/// So many are put again under new keys. The move may delete the old ones before a reader wakes.
const CARRIED: u32 = 4;
/// How many bulletins the round-ups reach back.
pub(super) const REACH: u32 = ROUND_UP_BULLETINS * (ROUND_UP_SLOTS - 1);
/// Up to this many entries are cheaper to read from their logs than from the other lane's round-up.
const LACKING_MAX: u64 = 1;
/// A reader begins no further request for bulletins beyond a board after this long.
const BEYOND_TIME_MAX: Duration = Duration::from_millis(500);
/// Whoever gave up on a slow round-up would ask for more in its place.
pub(super) const EFFORT: Effort =
    Effort { tries: EAGER.split_at(4).0, patience: Duration::from_secs(10), is_wide: false };

/// The round-up after which the entries on the board of this number begin.
fn before_board(number: u32) -> u32 {
    number.saturating_sub(SHOWS_AFTER) / ROUND_UP_BULLETINS * ROUND_UP_BULLETINS
}

pub(super) fn bulletins_in(round_up: u32) -> RangeInclusive<u32> {
    round_up.saturating_sub(ROUND_UP_BULLETINS - 1)..=round_up
}

/// A relay's latest digests.
#[derive(Default)]
pub(super) struct Latest {
    /// Oldest first.
    digests: VecDeque<Digest>,
    /// Where its round-ups have gone.
    epoch: EpochId,
}

impl Latest {
    pub fn push(&mut self, digest: Digest) {
        self.digests.retain(|it| it.number + (CARRIED + 1) * ROUND_UP_BULLETINS > digest.number);
        self.digests.push_back(digest);
    }

    /// Takes the round-ups that are to go with bulletin `number`, in `epoch`.
    pub fn round_ups(&mut self, epoch: EpochId, number: u32) -> Vec<Digest> {
        let is_new = std::mem::replace(&mut self.epoch, epoch) != epoch;
        let first = (number / ROUND_UP_BULLETINS).saturating_sub(CARRIED) * ROUND_UP_BULLETINS;
        let numbers = self.digests.iter().map(|it| it.number).filter(|it| *it > first);
        let due = numbers.filter(|it| it % ROUND_UP_BULLETINS == 0 && (is_new || *it == number));
        due.filter_map(|it| self.joined(bulletins_in(it), BYTES_MAX)).collect()
    }

    /// The entries for the board of this number.
    pub fn for_board(&self, number: u32, bytes_max: usize) -> Option<Vec<LogEntry>> {
        let tail = self.joined(before_board(number) + 1..=number, bytes_max)?;
        tail.closings.is_empty().then_some(tail.entries)
    }

    /// Some digests as one, unless that is too large.
    fn joined(&self, numbers: RangeInclusive<u32>, bytes_max: usize) -> Option<Digest> {
        let digests = || self.digests.iter().filter(|it| numbers.contains(&it.number));
        let &Digest { term, number, .. } = digests().next_back()?;
        let entries = Vec::from_iter(digests().flat_map(|it| it.entries.clone()));
        let logs = digests().flat_map(|it| it.logs.clone()).collect();
        let fits = entries.iter().map(size_of).sum::<usize>() <= bytes_max;
        let closings = digests().flat_map(|it| it.closings.clone()).take(ABRIDGED_MAX).collect();
        fits.then_some(Digest { term, number, entries, logs, complete: false, closings })
    }
}

impl State {
    /// An older program's move would leave them behind.
    pub(super) fn has_round_ups(&self) -> bool {
        self.standing.top.format >= Format::Three && self.headcount() >= DEVICES_MIN
    }
}

impl News<'_> {
    /// Fetches what one lane has published while this device rested, and the other's latest if need be.
    #[boxed]
    pub(super) async fn read_since_rest(
        &self,
        venues: &Venues,
        lanes: &mut [Lane],
        backlog: &mut Backlog,
        (effort, is_resting): (Effort, bool),
    ) {
        let mut lanes = Vec::from_iter((0..).zip(lanes));
        lanes.sort_by_key(|(index, lane)| (self.merit(*index, lane), lane.covers));
        let has_round_ups = self.with(State::has_round_ups);
        for ((index, lane), is_first) in lanes.into_iter().rev().zip([true, false]) {
            let lacking = self.with(|state| backlog.lacking(state));
            let Some(term) = lane.term else { continue };
            let series = Series { lane: index, term };
            // A device that has just started goes further back only if it still lacks much.
            let unread =
                lane.missed(0, self.bulletins_since_covered().unwrap_or(BULLETINS_AT_ONCE));
            let first = match (has_round_ups, is_first) {
                (true, true) if lacking > 0 => unread.start,
                // In a crowd that is mostly one stale bulletin, which the next poll asks for again.
                (true, false) if lacking > LACKING_MAX && !self.with(State::has_quick_lane) => {
                    unread.start.max(*bulletins_in(before_board(lane.latest)).start())
                }
                (false, true) if lacking > 0 => {
                    let digests = self.read_each(venues, series, lane, effort).await;
                    self.hold(backlog, digests, self.now());
                    unread.end
                }
                (true, _) => unread.end,
                (false, _) => continue,
            };
            let end = if lane.has_entries { before_board(lane.latest) + 1 } else { unread.end };
            let numbers = (first..end.min(unread.end)).collect();
            self.read_numbers(venues, (series, lane), numbers, backlog).await;
            lane.skip_to(lane.latest);
            if is_first && is_resting && self.with(State::has_quick_lane) {
                self.read_beyond_board(venues, series, lane, backlog).await;
            }
        }
    }

    /// Reads the bulletins that have followed a board. The other lane's board lists what they hold.
    async fn read_beyond_board(
        &self,
        venues: &Venues,
        series: Series,
        lane: &mut Lane,
        backlog: &mut Backlog,
    ) {
        let mut due = Duration::from_secs(lane.latest_time).saturating_add(BOARD_PAUSE);
        let (began, effort) = (self.now(), Effort { tries: &EAGER[..3], ..EFFORT });
        // A device that is slow must not chase them, and so put off accepting what it has.
        while self.now() < began + BEYOND_TIME_MAX && lane.is_publishing(self.now()) {
            let count = match self.clock().wall().checked_sub(due) {
                Some(late) => (late.div_duration_f64(DIGEST_PAUSE) as u32).saturating_add(1),
                None => u32::from(!self.with(|state| backlog.is_whole(state))),
            };
            let numbers = lane.ahead()..lane.ahead() + count.min(BULLETINS_AT_ONCE / 2);
            let read =
                |it| self.read_bulletin(venues, lane.epoch, (series, Issue::Bulletin, it), effort);
            let found = join_all(numbers.map(read)).await;
            let is_last = found.is_empty() || found.iter().any(Option::is_none);
            for Delivery { bulletin, .. } in found.into_iter().flatten() {
                let next_in = bulletin.next_in.unwrap_or(Duration::MAX);
                due = bulletin.time.saturating_add(next_in).saturating_add(self.reach.patience());
                lane.read_ahead(bulletin.digest.number);
                self.hold(backlog, [bulletin.digest], self.now());
            }
            if is_last {
                return;
            }
        }
    }

    async fn read_each(
        &self,
        venues: &Venues,
        series: Series,
        lane: &Lane,
        effort: Effort,
    ) -> Vec<Digest> {
        let latest = lane.missed(0, BULLETINS_AT_ONCE).collect();
        let earlier = lane.missed(BULLETINS_AT_ONCE, BACKLOG_MAX).collect();
        // Those are past being stale, and a move may have deleted them.
        let once = Effort { tries: &SPARING[..1], is_wide: false, ..effort };
        let (earlier, latest) = tokio::join!(
            biased;
            self.read_missed(venues, series, earlier, once),
            self.read_missed(venues, series, latest, effort),
        );
        earlier.chain(latest).collect()
    }

    /// Takes some of a lane's bulletins into the backlog: in round-ups, where those bring little else.
    #[boxed]
    pub(super) async fn read_numbers(
        &self,
        venues: &Venues,
        (series, lane): (Series, &Lane),
        numbers: Vec<u32>,
        backlog: &mut Backlog,
    ) {
        let round_up_of = |number: u32| number.next_multiple_of(ROUND_UP_BULLETINS);
        let groups = numbers.chunk_by(|one, next| round_up_of(*one) == round_up_of(*next));
        let spares_bytes = !lane.has_entries && self.with(State::has_quick_lane);
        let reads = Vec::from_iter(groups.map(<[_]>::to_vec)).into_iter().map(|each| async move {
            let number = round_up_of(each[0]);
            let read_each = async || {
                // Only the latest may still be stale.
                let tries = if number >= lane.latest { EFFORT.tries } else { SPARING };
                let digests =
                    self.read_missed(venues, series, each.clone(), Effort { tries, ..EFFORT });
                Vec::from_iter(digests.await)
            };
            let has_round_up = (number..number + REACH).contains(&lane.latest);
            let goes_singly =
                !has_round_up || spares_bytes && 2 * each.len() <= ROUND_UP_BULLETINS as usize;
            let some = if goes_singly { read_each().await } else { Vec::new() };
            let is_carried = number + CARRIED * ROUND_UP_BULLETINS > lane.latest;
            let lowest = if is_carried { lane.epoch } else { EpochId::default() };
            let wanted = (series, Issue::RoundUp, number);
            if has_round_up
                && some.len() < each.len()
                && let Some(found) = self.read_bulletin(venues, lowest, wanted, EFFORT).await
            {
                return (Some(number), vec![found.bulletin.digest]);
            }
            // What took an old round-up away has taken its bulletins too.
            let is_vain = goes_singly || spares_bytes && !is_carried;
            (None, if is_vain { some } else { read_each().await })
        });
        for (round_up, digests) in concurrently(BULLETINS_AT_ONCE as usize, reads).await {
            round_up.inspect(|number| backlog.recall.note_round_up(series.term, *number));
            self.hold(backlog, digests, self.now());
        }
    }
}
