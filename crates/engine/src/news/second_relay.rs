//! How a crowd's second relay keeps up with the first, and what it tells readers that the first has not.
//!
//! Every reader holds its news against the second board. So that board carries just the entries that the
//! first relay has yet to publish, and a reader needs neither this lane's bulletins nor the logs.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{manifest::LogEntry, news::Digest};
use parking_lot::Mutex;

use super::{
    News,
    backlog::Backlog,
    crowd::QUICK_LANE,
    lane::{Lane, Venues},
    pace::{self, BOARD_PAUSE, DIGEST_PAUSE},
    relay::size_of,
    stream::Stream,
    takeover::Strain,
};
use crate::{Result, logs::Log, state::State};

/// The most bytes of entries on the second board. A first relay that leaves out more sends readers to
/// this lane's round-ups.
const UNPUBLISHED_BYTES_MAX: usize = 64 << 10;

/// What the second relay knows of the first.
#[derive(Default)]
pub(super) struct FirstRelay {
    /// How far it has published each log.
    lengths: BTreeMap<Log, u64>,
    /// Until then it counts as at work.
    works_until: Duration,
}

impl FirstRelay {
    pub fn is_at_work(&self, now: Duration) -> bool {
        now < self.works_until
    }

    fn note(&mut self, digest: &Digest) {
        let listed = digest.logs.iter().flat_map(|(epoch, logs)| {
            logs.iter().map(move |(device, length)| ((*epoch, *device), *length))
        });
        let brought = digest.entries.iter().filter_map(|it| it.manifest.unverified().ok());
        let brought = brought.map(|it| ((it.epoch, it.author), it.position.saturating_add(1)));
        for (log, length) in listed.chain(brought) {
            let known = self.lengths.entry(log).or_default();
            *known = length.max(*known);
        }
    }
}

impl News<'_> {
    /// Reads the first lane as an attentive device does, if this relay has another.
    pub(super) async fn keep_following(&self, own: u8, first: &Mutex<FirstRelay>) -> ! {
        let (mut lane, mut stream, mut backlog) = (Lane::default(), None, Backlog::default());
        loop {
            let began = self.now();
            if own != QUICK_LANE && self.with(State::has_quick_lane) {
                // What fails here is left to the sweep.
                let _ = self.follow_first(first, &mut lane, &mut stream, &mut backlog).await;
            }
            let flowing = stream.as_ref().filter(|it: &&Stream| it.stalls == 0 && it.due > began);
            self.clock().sleep_until(flowing.map_or(began + DIGEST_PAUSE, |it| it.due)).await;
        }
    }

    #[boxed]
    async fn follow_first(
        &self,
        first: &Mutex<FirstRelay>,
        lane: &mut Lane,
        stream: &mut Option<Stream>,
        backlog: &mut Backlog,
    ) -> Result<()> {
        let (began, venues) = (self.now(), self.open_venues());
        let mut digests = Vec::new();
        if lane.is_check_due(began, BOARD_PAUSE - DIGEST_PAUSE / 2) {
            digests.extend(self.read_lane(&venues, QUICK_LANE, lane).await?.map(|it| it.digest));
        }
        if !lane.is_publishing(self.now()) {
            *stream = None;
        } else if let Some(new) = self.stream_of(QUICK_LANE, lane, stream.as_ref()) {
            *stream = Some(new);
        }
        if let Some(stream) = stream {
            digests.extend(self.read_bulletins(&venues, (stream, lane), Strain::default()).await);
        }
        let open = self.with(|state| state.standing.open.clone());
        {
            let first = &mut *first.lock();
            digests.iter().for_each(|digest| first.note(digest));
            first.lengths.retain(|log, _| open.contains(&log.0));
            first.works_until = lane.alive_until.filter(|_| stream.is_some()).unwrap_or_default();
        }
        self.hold(backlog, digests, began);
        self.accept_held(backlog).await?;
        let reported = began.saturating_sub(pace::CHECK_PAUSE);
        self.fetch_lacking(backlog, reported, Strain::default()).await
    }

    /// The newest epoch, and the others that are open.
    fn open_venues(&self) -> Venues {
        self.with(|state| {
            let open = state.standing.open.iter().rev();
            let former = open.filter(|it| **it != state.standing.top.id());
            Venues {
                current: state.epochs.strata[&state.standing.top.id()].clone(),
                former: former.map(|it| state.epochs.strata[it].clone()).collect(),
            }
        })
    }

    /// The entries that this device has accepted lately and the first relay has not published, as far as
    /// they fit.
    pub(super) fn unpublished_entries(&self, first: &FirstRelay) -> Vec<LogEntry> {
        let mut room = UNPUBLISHED_BYTES_MAX;
        let mut fits = |entry: &LogEntry| room.checked_sub(size_of(entry)).map(|it| room = it);
        let open = self.with(|state| state.standing.open.clone());
        self.kept.with(|tidings| {
            let length = |log| first.lengths.get(log).copied().unwrap_or(0);
            let recent = tidings.recent.iter().filter(|it| open.contains(&it.log.0));
            let unpublished = recent.filter(|it| it.position >= length(&it.log));
            let entries = unpublished.filter_map(|it| it.entry.as_ref());
            entries.filter(|entry| fits(entry).is_some()).cloned().collect()
        })
    }
}
