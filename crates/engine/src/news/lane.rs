//! Reading one relay's board and digests.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use cranny_format::{
    Hash,
    epoch::{EpochId, Stratum},
    limits::RECORD_BYTES_MAX,
    news::{Bells, Board, DIGEST_SLOTS, Digest},
};
use futures::future::try_join_all;

use super::{
    pace::{self, BACKLOG_MAX, DIGEST_PAUSE},
    takeover::Vacancy,
};
use crate::{Error, Result, Space, Traffic, reach::Need, tasks::concurrently};

/// How many missed digests are fetched together.
const DIGESTS_AT_ONCE: usize = 8;

/// How many stores are asked for a missed digest, in each epoch that it may be in.
const DIGEST_TRIES: usize = 2;

/// Far more than the terms whose boards three stores can serve at one time.
const TERMS_REMEMBERED: usize = 32;

/// The epochs under whose names a relay may be publishing. It can hear of a new one after its readers.
pub(super) struct Venues {
    pub current: Arc<Stratum>,
    /// Highest first.
    pub former: Vec<Arc<Stratum>>,
}

impl Venues {
    /// The current epoch, and then the former ones from `lowest` up.
    fn down_to(&self, lowest: EpochId) -> impl Iterator<Item = &Stratum> {
        let former = self.former.iter().filter(move |stratum| stratum.id >= lowest);
        [&self.current].into_iter().chain(former).map(Arc::as_ref)
    }
}

/// What this device has seen of one lane.
#[derive(Default)]
pub(super) struct Lane {
    /// The epoch of the latest board.
    epoch: EpochId,
    /// The relay's term, and the next digest that this device lacks of it.
    term: Option<Hash>,
    next: u32,
    /// Whether this device has read a complete digest of the term.
    anchored: bool,
    /// Whether the previous poll left a digest unread.
    is_stuck: bool,
    /// The latest board's digest number, and whether that digest is complete.
    latest: u32,
    latest_is_complete: bool,
    /// The wall time on the latest board that showed a relay at work.
    latest_time: u64,
    /// The terms that were followed before, each with its latest digest number. Stores can be left
    /// with the last boards of different relays, and going back and forth between those is no news.
    earlier: VecDeque<(Hash, u32)>,
    /// When the board was last asked for.
    asked_at: Option<Duration>,
    /// When its relay last showed that it is at work.
    heard_at: Option<Duration>,
    /// When its relay counts as gone, unless the board changes.
    pub alive_until: Option<Duration>,
    /// How long before the latest board its relay's latest complete sweep began.
    lag: Option<Duration>,
    /// What the latest board proves read, once its digests are.
    covers: Option<Duration>,
    /// The bell values that a relay covered in full before it stopped.
    pub finished: Option<Bells>,
    /// Set while the lane has no relay and needs one.
    pub vacancy: Option<Vacancy>,
}

impl Lane {
    /// Whether a relay that has not stopped has been silent for `pause`.
    pub fn is_silent(&self, now: Duration, pause: Duration) -> bool {
        self.finished.is_none() && self.heard_at.is_none_or(|at| at + pause <= now)
    }

    pub fn is_alive(&self, now: Duration) -> bool {
        self.alive_until.is_some_and(|until| now < until)
    }

    /// When its next board counts as overdue, if its relay is at work and keeps up with the logs.
    pub fn on_time_until(&self) -> Option<Duration> {
        let keeps_up = self.lag.is_some_and(|lag| lag <= pace::LAG_MAX);
        Some(self.heard_at.filter(|_| keeps_up)? + pace::BOARD_OVERDUE)
    }

    /// Whether its relay is at work and, by the wall clock, has put a board since the latest one.
    pub fn is_outdated(&self, now: Duration, wall: u64) -> bool {
        self.is_alive(now) && wall.saturating_sub(self.latest_time) > DIGEST_PAUSE.as_secs()
    }

    /// The term and digest number of the latest board.
    pub fn latest(&self) -> Option<(Hash, u32)> {
        Some((self.term?, self.latest))
    }

    /// The moment before which the relay has reported everything, if its digests have been read.
    pub fn covers(&self) -> Option<Duration> {
        self.covers.filter(|_| self.is_read())
    }

    /// Whether its relay stopped with nothing left to find, given what the bell now says.
    pub fn is_settled(&self, bells: &Bells) -> bool {
        let covered = |finished: &Bells| {
            bells.iter().all(|(store, value)| finished.get(store) == Some(value))
        };
        self.is_read() && !bells.is_empty() && self.finished.as_ref().is_some_and(covered)
    }

    /// Passes over the missed digests if the latest one lists every log. The caller has checked
    /// that it lacks nothing that is listed.
    pub fn skip_to_latest(&mut self) {
        if self.latest_is_complete {
            (self.next, self.anchored, self.is_stuck) = (self.latest + 1, true, false);
        }
    }

    fn is_read(&self) -> bool {
        self.anchored && self.next > self.latest
    }

    /// Moves past a digest that has been read, if no earlier one is still awaited.
    fn pass(&mut self, number: u32, complete: bool) {
        // A missing digest may only be stale, so it is given one more poll before it is skipped.
        if number == self.next || complete && number > self.next && self.is_stuck {
            self.next = number.saturating_add(1);
            self.anchored |= complete;
        }
    }
}

impl Space {
    /// Reads a lane's board, and returns its digest if that is new.
    pub(super) async fn read_lane(
        &self,
        venues: &Venues,
        index: u8,
        lane: &mut Lane,
    ) -> Result<Option<Digest>> {
        let (sent, staleness) = (self.now(), self.staleness());
        let patience = pace::relay_patience(self.news_delay());
        // One store will do while the relay is on time. Before judging it gone, ask more.
        let need = if lane.is_alive(sent) { Need::One } else { Need::Quorum };
        let reads = venues.down_to(lane.epoch).map(|stratum| async move {
            let boards = match self.read_boards(stratum, index, need).await {
                // A former epoch's home stores may be the very reason for the new one.
                Err(_) if stratum.id != venues.current.id => Vec::new(),
                boards => boards?,
            };
            Ok::<_, Error>(boards.into_iter().map(|board| (stratum.id, board)))
        });
        let boards = try_join_all(reads).await?.into_iter().flatten();
        let asked_before = lane.asked_at.replace(sent);
        let is_news = |(_, board): &(EpochId, Board)| {
            let mut seen = lane.earlier.iter().copied().chain(lane.latest());
            seen.all(|(term, latest)| term != board.digest.term || board.digest.number > latest)
        };
        let rank = |(epoch, board): &(EpochId, Board)| (*epoch, board.time, board.digest.number);
        let Some((epoch, board)) = boards.filter(is_news).max_by_key(rank) else { return Ok(None) };
        lane.epoch = epoch;
        let Board { first, lag, time, rang_ago, finished, digest, .. } = board;
        lane.earlier.extend(lane.latest().filter(|(term, _)| *term != digest.term));
        lane.earlier.drain(..lane.earlier.len().saturating_sub(TERMS_REMEMBERED));
        // Another term's board that is no later than one already seen is a leftover, or comes from a
        // slow clock. Only that term's next board shows which.
        let is_leftover = lane.term != Some(digest.term) && time <= lane.latest_time;
        lane.latest_time = if is_leftover { lane.latest_time } else { time };
        if lane.term.replace(digest.term) != Some(digest.term)
            || digest.number.saturating_sub(lane.next) > BACKLOG_MAX
        {
            lane.next = first.max(digest.number.saturating_sub(BACKLOG_MAX));
            lane.anchored = false;
        }
        (lane.latest, lane.latest_is_complete) = (digest.number, digest.complete);
        // What a relay covered in another epoch says nothing of this one's bell.
        lane.finished = finished.map(|bells| {
            Bells::from_iter(bells.into_iter().filter(|_| epoch == venues.current.id))
        });
        if digest.number == lane.next {
            lane.pass(digest.number, digest.complete);
        }
        if is_leftover {
            lane.covers = None;
            return Ok(Some(digest));
        }
        // With no recent look to date the board by, the wall clock gives a hint.
        let asked_before = asked_before.filter(|at| sent < *at + patience + DIGEST_PAUSE);
        let recent = asked_before.is_some() || self.wall().abs_diff(time) <= patience.as_secs();
        let put_after = asked_before
            .unwrap_or(sent.saturating_sub(patience))
            .saturating_sub(staleness + DIGEST_PAUSE);
        lane.heard_at = (recent && lane.finished.is_none()).then(|| self.now());
        (lane.alive_until, lane.lag) = (lane.heard_at.map(|at| at + patience), lag);
        lane.covers = lag
            .filter(|_| recent)
            .map(|lag| put_after.saturating_sub(lag).saturating_sub(staleness));
        // Even a board that comes late shows that someone is at work.
        lane.vacancy = None;

        if let Some(ago) = rang_ago.filter(|_| asked_before.is_some() && lane.covers.is_some()) {
            let rang = Some((epoch, put_after.saturating_sub(ago)));
            self.news.with(|tidings| tidings.rang = tidings.rang.max(rang));
        }
        Ok(Some(digest))
    }

    /// Fetches the digests before the board's that this device lacks, waiting `patience` for each.
    pub(super) async fn read_missed(
        &self,
        venues: &Venues,
        (index, lane): (u8, &mut Lane),
        patience: Duration,
    ) -> Vec<Digest> {
        let Some(term) = lane.term else { return Vec::new() };
        let reads = (lane.next..lane.latest)
            .map(|number| self.read_digest(venues, index, (term, number), patience));
        let mut digests =
            Vec::from_iter(concurrently(DIGESTS_AT_ONCE, reads).await.into_iter().flatten());
        digests.sort_by_key(|digest| digest.number);
        digests.iter().for_each(|digest| lane.pass(digest.number, digest.complete));
        lane.pass(lane.latest, lane.latest_is_complete);
        lane.is_stuck = lane.next <= lane.latest;
        digests
    }

    /// The boards that the stores show for a lane, less those of revoked relays.
    pub(super) async fn read_boards(
        &self,
        stratum: &Stratum,
        lane: u8,
        need: Need,
    ) -> Result<Vec<Board>> {
        let place = stratum.key.board(lane);
        let open = |bytes| place.open::<Board>(bytes).ok().filter(Board::is_valid);
        let mut boards =
            self.reach.find(&stratum.homes, place.name, need, Traffic::Control, open).await?.values;
        self.with(|state| boards.retain(|board| !state.standing.revoked.contains(&board.relay)));
        Ok(boards)
    }

    /// A slot may still show the digest from one lap before, so a second store is tried too. One that
    /// is silent is passed over: the reader sees no other news while it waits here.
    async fn read_digest(
        &self,
        venues: &Venues,
        lane: u8,
        (term, number): (Hash, u32),
        patience: Duration,
    ) -> Option<Digest> {
        for stratum in venues.down_to(EpochId::default()) {
            let place = stratum.key.digest(lane, number % DIGEST_SLOTS);
            let ask = async |store| {
                let bytes = self.reach.get(store, place.name, RECORD_BYTES_MAX, Traffic::Control);
                let digest = bytes.await?.and_then(|bytes| place.open::<Digest>(bytes).ok());
                Ok(digest.filter(|digest| (digest.term, digest.number) == (term, number)))
            };
            let mut homes = stratum.homes.clone();
            for _ in 0..DIGEST_TRIES {
                let survey = self.reach.survey(&homes, Need::One, &ask);
                let Some(mut survey) = self.clock().timeout(patience, survey).await else { break };
                if let Some((_, digest)) = survey.found.pop() {
                    return Some(digest);
                }
                homes.retain(|home| !survey.lacking.contains(home));
            }
        }
        None
    }
}
