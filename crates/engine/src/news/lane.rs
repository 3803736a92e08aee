//! Reading one relay's board, and the bulletins that this device has missed.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Hash,
    envelope::Place,
    epoch::{EpochId, Stratum},
    news::{Bells, Board, Digest},
};
use futures::future::try_join_all;

use super::{
    News,
    crowd::QUICK_LANE,
    pace::{self, BOARD_PAUSE, CHECK_PAUSE, DIGEST_PAUSE},
    stream::{BULLETINS_AT_ONCE, Delivery, Effort, Issue, Series},
    takeover::Vacancy,
};
use crate::{
    Error, Result, Traffic,
    placement::{MIRRORED_LANE, Placement, Site},
    reach::Need,
    state::State,
    tasks::concurrently,
};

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
    pub fn down_to(&self, lowest: EpochId) -> impl Iterator<Item = &Stratum> {
        let former = self.former.iter().filter(move |stratum| stratum.id >= lowest);
        [&self.current].into_iter().chain(former).map(Arc::as_ref)
    }
}

/// What this device has seen of one lane.
#[derive(Default)]
pub(super) struct Lane {
    /// The epoch of the latest board.
    pub epoch: EpochId,
    pub relay: Option<DeviceId>,
    pub term: Option<Hash>,
    /// The number of the term's first bulletin.
    first: u32,
    /// The latest board's digest number.
    pub latest: u32,
    /// Whether that board held the entries since the latest round-up.
    pub has_entries: bool,
    /// The first of the term's bulletins that this device has neither read nor done without.
    next: u32,
    /// The number of the latest bulletin that its stream has brought.
    streamed: Option<u32>,
    /// The number of the latest board whose list of logs is in the backlog.
    listed: Option<u32>,
    /// A list that is kept back while the other lane's bulletins may still bring its entries, and since when.
    pub parked: Option<(Digest, Duration)>,
    /// The wall time on the latest board or bulletin that showed a relay at work.
    pub latest_time: u64,
    /// The terms that were followed before, each with its latest digest number. Stores can be left
    /// with the last boards of different relays, and going back and forth between those is no news.
    earlier: VecDeque<(Hash, u32)>,
    /// When the board was last asked for.
    pub asked_at: Option<Duration>,
    /// When its relay last showed that it is at work.
    heard_at: Option<Duration>,
    /// When its relay counts as gone, unless the board changes.
    pub alive_until: Option<Duration>,
    /// Whether its relay has read every log once.
    has_swept: bool,
    /// The moment before which its relay has reported everything, in what the backlog has taken in.
    pub covers: Option<Duration>,
    /// Until then its bulletins show that it keeps up with the logs.
    pub keeps_up_until: Option<Duration>,
    /// The bell values that a relay covered in full before it stopped.
    pub finished: Option<Bells>,
    /// Whether its latest board came from a shared sweep.
    pub is_shared: bool,
    /// Whether its relay was at work when this device began to rest, and it has not looked since.
    pub was_left_alive: bool,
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

    /// Whether its board was new when it was last asked for.
    pub fn was_heard(&self) -> bool {
        self.heard_at.is_some() && self.heard_at >= self.asked_at
    }

    /// Whether its board has been asked for since its relay's time ran out.
    pub fn is_known_silent(&self) -> bool {
        self.asked_at.is_some() && self.asked_at >= self.alive_until
    }

    /// Whether its relay puts bulletins, as far as this device knows.
    pub fn is_publishing(&self, now: Duration) -> bool {
        self.is_alive(now) && self.has_swept
    }

    /// Whether it has gone on to do so after its first board.
    pub fn is_steady(&self, now: Duration) -> bool {
        self.is_publishing(now) && self.last(2).len() > 1
    }

    /// Whether its board is to be read although another lane's bulletins are coming.
    pub fn is_check_due(&self, now: Duration, pause: Duration) -> bool {
        !self.is_alive(now) && !self.was_heard() || self.asked_at.is_none_or(|at| at + pause <= now)
    }

    /// Whether its relay is at work and, by the wall clock, has put a board since the latest one.
    pub fn is_outdated(&self, now: Duration, wall: u64) -> bool {
        self.is_alive(now) && wall.saturating_sub(self.latest_time) > BOARD_PAUSE.as_secs()
    }

    /// The term and digest number of the latest board.
    pub fn latest(&self) -> Option<(Hash, u32)> {
        Some((self.term?, self.latest))
    }

    /// Whether its relay stopped with nothing left to find, given what the bell now says.
    pub fn is_settled(&self, bells: &Bells) -> bool {
        self.listed == Some(self.latest)
            && self.finished.as_ref().is_some_and(|it| covers_bells(it, bells))
    }

    /// Whether a board has listed all that came before bulletin `number`.
    pub fn is_listed_up_to(&self, number: u32) -> bool {
        self.listed.is_some_and(|listed| listed + 1 >= number)
    }

    /// Notes that a board's digest has gone into the backlog.
    pub fn note_listed(&mut self, digest: &Digest) {
        if digest.complete && self.term == Some(digest.term) {
            self.listed = self.listed.max(Some(digest.number));
        }
    }

    /// Takes up to `count` of the latest bulletins that have been missed. `earlier` are those taken before.
    pub fn missed(&self, earlier: u32, count: u32) -> Range<u32> {
        let end = (self.latest + 1).saturating_sub(earlier);
        self.next.max(end.saturating_sub(count))..end
    }

    /// Up to `count` of the latest bulletins that are known to have been put.
    pub fn last(&self, count: u32) -> Range<u32> {
        let end = self.streamed.unwrap_or(0).max(self.latest).saturating_add(1);
        self.first.max(end.saturating_sub(count))..end
    }

    /// The first bulletin that is later than the board, and unread.
    pub fn ahead(&self) -> u32 {
        self.next.max(self.latest + 1)
    }

    /// Notes a bulletin that has been read, if it is that one.
    pub fn read_ahead(&mut self, number: u32) {
        if number == self.ahead() {
            self.next = number + 1;
        }
    }

    /// Does without whichever bulletins up to `number` are still unread.
    pub fn skip_to(&mut self, number: u32) {
        self.next = self.next.max(number.min(self.latest) + 1);
    }
}

/// Whether a watch that `finished` with some values of the bell has covered those that it has now.
pub(super) fn covers_bells(finished: &Bells, bells: &Bells) -> bool {
    !bells.is_empty() && bells.iter().all(|(store, value)| finished.get(store) == Some(value))
}

/// What a lane's board has brought.
pub(super) struct Posting {
    pub digest: Digest,
    /// What it proves read, once its logs are.
    pub covers: Option<Duration>,
}

/// When something was put at the earliest, if it is at most `bound` old and is dated `time`. A clock
/// that is wrong by more than that is passed over.
pub(super) fn put_after(
    now: Duration,
    wall: Duration,
    time: Duration,
    bound: Duration,
) -> Duration {
    now.saturating_sub(wall.checked_sub(time).map_or(bound, |age| age.min(bound)))
}

impl News<'_> {
    /// Reads a lane's board, and returns what it brings if it is new.
    #[boxed]
    pub(super) async fn read_lane(
        &self,
        venues: &Venues,
        index: u8,
        lane: &mut Lane,
    ) -> Result<Option<Posting>> {
        let (sent, staleness) = (self.now(), self.staleness());
        let patience =
            pace::relay_patience(self.news_delay(), BOARD_PAUSE).max(CHECK_PAUSE + DIGEST_PAUSE);
        let check_pause = pace::check_pause(self.reach.mean_latency());
        // One store will do while the relay is on time. Before judging it gone, ask more.
        let was_left_alive = std::mem::take(&mut lane.was_left_alive);
        let need = if lane.is_alive(sent) || was_left_alive { Need::One } else { Need::Quorum };
        let reads = venues.down_to(lane.epoch).map(|stratum| async move {
            let boards = match self.read_boards(stratum, index, need).await {
                // A former epoch's home stores may be the very reason for the new one.
                Err(_) if stratum.id != venues.current.id => Vec::new(),
                boards => boards?,
            };
            Ok::<_, Error>(boards.into_iter().map(|board| (stratum.id, board)))
        });
        let mirrored = match need {
            Need::One => self.read_mirrored_board(&venues.current, index).await,
            _ => None,
        };
        let boards = match mirrored {
            Some(board) => vec![(venues.current.id, board)],
            None => try_join_all(reads).await?.into_iter().flatten().collect(),
        };
        let asked_before = lane.asked_at.replace(sent);
        let is_news = |(_, board): &(EpochId, Board)| {
            let mut seen = lane.earlier.iter().copied().chain(lane.latest());
            seen.all(|(term, latest)| term != board.digest.term || board.digest.number > latest)
        };
        let rank = |(epoch, board): &(EpochId, Board)| (*epoch, board.time, board.digest.number);
        let Some((epoch, board)) = boards.into_iter().filter(is_news).max_by_key(rank) else {
            return Ok(None);
        };
        (lane.epoch, lane.is_shared) = (epoch, board.is_shared());
        let Board { relay, first, lag, time, rang_ago, finished, digest, .. } = board;
        lane.earlier.extend(lane.latest().filter(|(term, _)| *term != digest.term));
        lane.earlier.drain(..lane.earlier.len().saturating_sub(TERMS_REMEMBERED));
        // Another term's board that is no later than one already seen is a leftover, or comes from a
        // slow clock. Only that term's next board shows which.
        let is_leftover = lane.term != Some(digest.term) && time <= lane.latest_time;
        lane.latest_time = if is_leftover { lane.latest_time } else { time };
        if lane.term.replace(digest.term) != Some(digest.term) {
            (lane.first, lane.next, lane.streamed, lane.listed) = (first, first, None, None);
        }
        let is_second = index != QUICK_LANE && self.with(State::has_quick_lane);
        lane.has_entries = !digest.entries.is_empty() && !is_second;
        (lane.relay, lane.latest) = (Some(relay), digest.number);
        // What a relay covered in another epoch says nothing of this one's bell.
        lane.finished = finished.map(|bells| {
            Bells::from_iter(bells.into_iter().filter(|_| epoch == venues.current.id))
        });
        // One that went with a bulletin that has been read says nothing more of its relay.
        if is_leftover || Some(digest.number) <= lane.streamed && lane.finished.is_none() {
            return Ok(Some(Posting { digest, covers: None }));
        }
        // With no recent look to date the board by, the wall clock gives a hint.
        let asked_before = asked_before.filter(|at| sent < *at + patience + check_pause);
        let recent =
            asked_before.is_some() || self.space.wall().abs_diff(time) <= patience.as_secs();
        let (now, wall) = (self.now(), self.clock().wall());
        let earliest = asked_before
            .unwrap_or(sent.saturating_sub(patience))
            .saturating_sub(staleness + BOARD_PAUSE);
        let put_after = put_after(now, wall, Duration::from_secs(time), now - earliest);
        lane.heard_at = (recent && lane.finished.is_none() && !lane.is_shared).then_some(now);
        (lane.alive_until, lane.has_swept) = (lane.heard_at.map(|at| at + patience), lag.is_some());
        let covers = lag
            .filter(|_| recent && digest.complete)
            .map(|lag| put_after.saturating_sub(lag).saturating_sub(staleness));
        // Even a board that comes late shows that someone is at work.
        lane.vacancy = None;
        // A writer relies on this to put without a ring, so no wall clock may date it.
        self.note_relays_ring(epoch, earliest, rang_ago.filter(|_| asked_before.is_some()));
        Ok(Some(Posting { digest, covers }))
    }

    /// Takes a bulletin as a sign of its relay's life. It was put at most `age_max` ago, and `is_whole`
    /// says that nothing before it is missing from the backlog.
    pub(super) fn note_bulletin(
        &self,
        lane: &mut Lane,
        delivery: &Delivery,
        (period, age_max): (Duration, Duration),
        is_whole: bool,
    ) {
        let (bulletin, now) = (&delivery.bulletin, self.now());
        let number = bulletin.digest.number;
        if lane.term != Some(bulletin.digest.term) || lane.finished.is_some() {
            return;
        }
        if lane.streamed.replace(number).is_some() {
            lane.next = lane.next.max(number + 1);
        }
        // The one that went with the board is no later a sign than that.
        if number <= lane.latest {
            return;
        }
        lane.latest_time = bulletin.time.as_secs();
        let patience = pace::relay_patience(self.news_delay(), period).max(CHECK_PAUSE);
        (lane.heard_at, lane.alive_until, lane.vacancy) = (Some(now), Some(now + patience), None);
        let put_after = put_after(now, self.clock().wall(), bulletin.time, age_max);
        let [age_kept, lag_kept] = pace::keeping_up(self.reach.mean_latency());
        let keeps_up = bulletin.lag.is_some_and(|lag| lag <= lag_kept);
        lane.keeps_up_until = keeps_up.then_some(put_after + age_kept);
        let swept_at = bulletin.lag.filter(|_| is_whole).map(|lag| put_after.saturating_sub(lag));
        lane.covers = lane.covers.max(swept_at.map(|at| at.saturating_sub(self.staleness())));
        // A writer relies on this to put without a ring, so both clocks must say that it is recent.
        let agrees = self.clock().wall().checked_sub(bulletin.time).is_some_and(|it| it <= age_max);
        let rang_ago = bulletin.rang_ago.filter(|_| agrees);
        self.note_relays_ring(delivery.epoch, now.saturating_sub(age_max), rang_ago);
    }

    fn note_relays_ring(&self, epoch: EpochId, put_after: Duration, ago: Option<Duration>) {
        let rang = ago.map(|ago| (epoch, put_after.saturating_sub(ago)));
        let latest = &mut self.space.rings.lock().latest;
        *latest = rang.max(*latest);
    }

    /// Fetches some bulletins that this device has missed.
    pub(super) async fn read_missed(
        &self,
        venues: &Venues,
        series: Series,
        numbers: Vec<u32>,
        effort: Effort,
    ) -> impl Iterator<Item = Digest> + use<> {
        let reads = numbers.into_iter().map(|number| {
            self.read_bulletin(
                venues,
                EpochId::default(),
                (series, Issue::Bulletin, number),
                effort,
            )
        });
        let deliveries = concurrently(BULLETINS_AT_ONCE as usize, reads).await;
        deliveries.into_iter().flatten().map(|delivery| delivery.bulletin.digest)
    }

    /// A lane's board from a mirror, if that is as recent as a home's must be. So no mirror can make a relay
    /// look dead.
    #[boxed]
    async fn read_mirrored_board(&self, stratum: &Stratum, lane: u8) -> Option<Board> {
        let mirror = self.choose_mirror(stratum, MIRRORED_LANE)?;
        let place = Placement::of(stratum).board(lane).place;
        let get = self.reach.get_in_turn(mirror, place.name, Traffic::Control);
        let board = open_board(&place, self.ask_mirror(mirror, get).await??)?;
        let age_max = (self.staleness() + BOARD_PAUSE).as_secs();
        self.sift_boards(vec![board])
            .pop()
            .filter(|it| self.space.wall().abs_diff(it.time) <= age_max)
    }

    /// The boards that the stores show for a lane, less those of revoked relays.
    #[boxed]
    pub(super) async fn read_boards(
        &self,
        stratum: &Stratum,
        lane: u8,
        need: Need,
    ) -> Result<Vec<Board>> {
        let Site { place, stores } = Placement::of(stratum).board(lane);
        let open = |bytes| open_board(&place, bytes);
        let found = self.reach.find(stores, place.name, need, Traffic::Control, open).await?;
        Ok(self.sift_boards(found.values))
    }

    fn sift_boards(&self, mut boards: Vec<Board>) -> Vec<Board> {
        self.with(|state| {
            boards.retain(|board| !state.standing.revoked.contains(&board.relay));
            boards.iter_mut().for_each(|board| state.lengthen_ids(&mut board.digest));
        });
        boards
    }
}

fn open_board(place: &Place, bytes: Bytes) -> Option<Board> {
    place.open::<Board>(bytes).ok().filter(Board::is_valid)
}
