//! Round-ups: several bulletins in one object, for a reader that has rested.

use std::collections::VecDeque;

use cranny_format::{
    Format,
    news::{Digest, ROUND_UP_BULLETINS},
};

use super::{
    News,
    backlog::Backlog,
    lane::{Lane, Venues},
    relay::size_of,
    stream::{Effort, Issue, SPARING, Series},
};
use crate::state::State;

/// With fewer devices, the puts cost more than the gets that they save.
const DEVICES_MIN: usize = 64;
/// A larger one would hold up the relay's link.
const BYTES_MAX: usize = 768 << 10;

/// A relay's latest digests, oldest first.
#[derive(Default)]
pub(super) struct Latest(VecDeque<Digest>);

impl Latest {
    pub fn push(&mut self, digest: Digest) {
        self.0.retain(|it| digest.number < it.number + ROUND_UP_BULLETINS);
        self.0.push_back(digest);
    }

    /// All of them as one, unless that is too large.
    pub fn round_up(&self) -> Option<Digest> {
        let &Digest { term, number, .. } = self.0.back()?;
        let entries = Vec::from_iter(self.0.iter().flat_map(|it| it.entries.clone()));
        let logs = self.0.iter().flat_map(|it| it.logs.clone()).collect();
        let fits = entries.iter().map(size_of).sum::<usize>() <= BYTES_MAX;
        fits.then_some(Digest { term, number, entries, logs, complete: false })
    }
}

impl State {
    /// An older program's move would leave them behind.
    pub(super) fn has_round_ups(&self) -> bool {
        self.standing.top.format >= Format::Three && self.headcount() >= DEVICES_MIN
    }
}

impl News<'_> {
    /// Fetches what the lane with the latest board has published while this device rested.
    #[boxed]
    pub(super) async fn read_since_rest(
        &self,
        venues: &Venues,
        lanes: &mut [Lane],
        backlog: &mut Backlog,
        effort: Effort,
    ) {
        let Some((index, lane)) =
            (0..).zip(lanes).max_by_key(|(_, lane)| (lane.latest_time, lane.covers))
        else {
            return;
        };
        let Some(term) = lane.term.filter(|_| !self.with(|state| backlog.is_whole(state))) else {
            return;
        };
        let (series, unread) = (Series { lane: index, term }, lane.missed(0, u32::MAX));
        let earlier = lane.missed(ROUND_UP_BULLETINS, u32::MAX);
        let latest = async {
            let is_worth_it =
                unread.len() > ROUND_UP_BULLETINS as usize / 2 && self.with(State::has_round_ups);
            let wanted = (series, Issue::RoundUp, lane.latest);
            if is_worth_it
                && let Some(found) = self.read_bulletin(venues, lane.epoch, wanted, effort).await
            {
                return vec![found.bulletin.digest];
            }
            self.read_missed(venues, series, lane.missed(0, ROUND_UP_BULLETINS).collect(), effort)
                .await
                .collect()
        };
        // Those are past being stale, and a move may have deleted them.
        let once = Effort { tries: &SPARING[..1], is_wide: false, ..effort };
        let earlier = self.read_missed(venues, series, earlier.collect(), once);
        let (earlier, latest) = tokio::join!(biased; earlier, latest);
        self.hold(backlog, earlier.chain(latest), self.now());
        lane.skip_to(lane.latest);
    }
}
