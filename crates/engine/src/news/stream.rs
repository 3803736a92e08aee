//! Reading one relay's bulletins as they appear.
//!
//! This is how entries reach a reader while all goes well. The promise rests on the boards, which list
//! every log: a bulletin that is lost only sends the reader to those.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    Hash, StoreId,
    envelope::Place,
    epoch::{EpochId, Stratum},
    news::Bulletin,
};
use futures::future::{join_all, select_ok};

use super::{
    News,
    cadence::{Arrival, Cadence},
    lane::Venues,
    pace::{self, BOARD_PAUSE, DIGEST_BYTES_MAX, DIGEST_PAUSE},
};
use crate::{
    Result, Traffic,
    placement::{Placement, Site},
    reach::{Need, USUAL_RECORD_BYTES},
    state::State,
};

/// The most bulletins that are asked for together.
pub(super) const BULLETINS_AT_ONCE: u32 = 8;

/// The pause before each request for a bulletin. A store that was stale once need not be again.
pub(super) const EAGER: &[Duration] = &[
    Duration::ZERO,
    Duration::ZERO,
    Duration::ZERO,
    Duration::from_millis(100),
    Duration::from_millis(150),
    Duration::from_millis(250),
];
pub(super) const SPARING: &[Duration] = &[Duration::ZERO; 2];

/// So many mirrors may fail a reader before it turns to the homes.
const MIRRORS_ASKED_MAX: u32 = 2;

/// The requests that one bulletin is worth, and how long each is waited for.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub tries: &'static [Duration],
    pub patience: Duration,
    /// Whether each try goes to every store at once, since a round trip is dear.
    pub is_wide: bool,
}

/// A run of bulletins: one relay's term in one lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Series {
    pub lane: u8,
    pub term: Hash,
}

/// The objects that may bear one number of a series.
#[derive(Clone, Copy)]
pub(super) enum Issue {
    Bulletin,
    RoundUp,
    Volume,
}

/// The series that this device reads, and how far it has come.
pub(super) struct Stream {
    pub series: Series,
    /// The epoch of the latest bulletin.
    epoch: EpochId,
    /// The number to ask for next, and when.
    pub next: u32,
    pub due: Duration,
    /// The time between bulletins.
    pub period: Duration,
    /// Every bulletin from this one on has been read, or is still asked for.
    pub unbroken_from: u32,
    /// Those before `next` that have yet to show, and when each is given up.
    holes: BTreeMap<u32, Duration>,
    /// How many polls in a row have brought none.
    pub stalls: u32,
    /// Whether the relay has said that no other follows.
    pub has_ended: bool,
    cadence: Cadence,
    /// Where among the readers this one asks, in `0..1`.
    place: f64,
}

/// A bulletin, and what it took to get it.
pub(super) struct Delivery {
    pub bulletin: Bulletin,
    pub epoch: EpochId,
    asked_at: Duration,
    tries: u32,
}

impl Issue {
    fn site(self, stratum: &Stratum, lane: u8, number: u32) -> Site<'_> {
        match self {
            Self::Bulletin => Placement::of(stratum).bulletin(lane, number),
            Self::RoundUp => Placement::of(stratum).round_up(lane, number),
            Self::Volume => Placement::of(stratum).volume(number),
        }
    }
}

impl Stream {
    /// Begins with the bulletin that went with a board.
    pub fn new(series: Series, epoch: EpochId, number: u32, now: Duration, place: f64) -> Self {
        Self {
            series,
            epoch,
            next: number,
            due: now,
            period: DIGEST_PAUSE,
            unbroken_from: number,
            holes: BTreeMap::new(),
            stalls: 0,
            has_ended: false,
            cadence: Cadence::default(),
            place,
        }
    }

    /// Whether bulletins are coming. One poll may miss them by chance, or for want of new keys.
    pub fn flows(&self) -> bool {
        self.stalls < 2 && self.next > self.unbroken_from && !self.has_ended
    }

    pub fn has_holes(&self) -> bool {
        !self.holes.is_empty()
    }
}

impl News<'_> {
    /// Fetches the bulletins that are due, oldest first.
    #[boxed]
    pub(super) async fn read_stream(
        &self,
        venues: &Venues,
        stream: &mut Stream,
        mut effort: Effort,
    ) -> Vec<Delivery> {
        let asked = self.now();
        let Some(late) = asked.checked_sub(stream.due) else { return Vec::new() };
        // After a stall the relay may be dead, so only the one that follows is asked for as well.
        let most = if stream.stalls < 2 { BULLETINS_AT_ONCE } else { 2 };
        let overdue = late.div_duration_f64(stream.period) as u32;
        let end = stream.next + overdue.min(most - 1) + 1;
        let series = stream.series;
        let lowest = if stream.has_holes() { EpochId::default() } else { stream.epoch };
        effort.tries = if stream.stalls < 2 { effort.tries } else { SPARING };
        // After a pause this device does not know which stores answer, and has much to wait for.
        // A crowd that is behind must not ask for more than one that keeps up.
        let has_room = !self.is_hard_pressed() && !self.with(State::is_crowd);
        effort.is_wide |= late > 4 * stream.period && stream.stalls == 0 && has_room;
        let reads = (stream.holes.keys().copied().chain(stream.next..end)).map(|number| {
            self.read_bulletin(venues, lowest, (series, Issue::Bulletin, number), effort)
        });
        let deliveries = Vec::from_iter(join_all(reads).await.into_iter().flatten());
        let (now, wall, first) = (self.now(), self.clock().wall(), stream.next);
        for number in deliveries.iter().map(|it| it.bulletin.digest.number) {
            let given_up = now + self.staleness();
            stream.holes.extend((stream.next..number).map(|hole| (hole, given_up)));
            stream.holes.remove(&number);
            stream.next = stream.next.max(number + 1);
        }
        if let Some((lost, _)) = stream.holes.extract_if(.., |_, until| *until < asked).last() {
            stream.unbroken_from = stream.unbroken_from.max(lost + 1);
        }
        let Some(last) = deliveries.last().filter(|_| stream.next > first) else {
            stream.stalls += 1;
            return deliveries;
        };
        stream.period = last.bulletin.next_in.unwrap_or_default().clamp(DIGEST_PAUSE, BOARD_PAUSE);
        // Bulletins that have piled up say nothing of how late the stores show them. A reader that took
        // them so would stay as far behind, and think its news fresh.
        let came = stream.next - first;
        let is_catching_up = overdue >= most && came >= (most / 2).max(2);
        let was_early = (stream.stalls > 0 || stream.next < end) && !is_catching_up;
        let arrival = Arrival {
            put_at: last.bulletin.time,
            next_in: stream.period,
            asked_at: wall.saturating_sub(now - last.asked_at),
            tries: if is_catching_up { 1 } else { last.tries },
            // Under new keys the delay was in finding those.
            was_early: was_early && last.epoch == stream.epoch,
        };
        let (devices, latency) = (self.with(State::headcount), self.reach.mean_latency());
        let margin = pace::bulletin_margin(devices, latency, stream.place);
        let due_in = stream.cadence.next_due_ms(arrival, wall, margin);
        let span = Duration::from_millis(due_in.unsigned_abs());
        stream.due = if due_in < 0 { now.saturating_sub(span) } else { now + span };
        (stream.epoch, stream.stalls) = (last.epoch, 0);
        stream.has_ended = last.bulletin.next_in.is_none();
        deliveries
    }

    /// Looks for one bulletin in each epoch that it may be in, from `lowest` up.
    #[boxed]
    pub(super) async fn read_bulletin(
        &self,
        venues: &Venues,
        lowest: EpochId,
        (series, issue, number): (Series, Issue, u32),
        Effort { tries, patience, is_wide }: Effort,
    ) -> Option<Delivery> {
        // Any volume will do, since it says what it is.
        let mark = (!matches!(issue, Issue::Volume)).then_some((series.term, number));
        let look = async |stratum: &Stratum, all: &[StoreId], tries: &[Duration]| {
            let place = issue.site(stratum, series.lane, number).place;
            let (began, mut homes) = (self.now(), Vec::new());
            for (tries, pause) in (1..).zip(tries) {
                // On a slow link the next is due by now, and both are asked for together.
                if tries > 2 && self.now() > began + DIGEST_PAUSE {
                    break;
                }
                self.clock().sleep_until(self.now() + *pause).await;
                // No store is asked alone: it may be silent, and the reader sees no news while it waits.
                if homes.len() < 2 {
                    homes = all.to_vec();
                }
                let ask = |store| self.ask_for_bulletin(store, &place, mark);
                let (asked_at, survey) = (self.now(), self.reach.survey(&homes, Need::One, ask));
                let mut survey = self.clock().timeout(patience, survey).await.ok_or(())?;
                if let Some((_, bulletin)) = survey.found.pop() {
                    return Ok(Delivery { bulletin, epoch: stratum.id, asked_at, tries });
                }
                homes.retain(|home| !survey.lacking.contains(home) && survey.error.is_none());
            }
            Err(())
        };
        let look = &look;
        let look_in = async |stratum: &Stratum| {
            let Site { place, stores } = issue.site(stratum, series.lane, number);
            let (began, mut misses, mut silences) = (self.now(), Vec::new(), 0);
            while let Some(mirror) = self.choose_mirror(stratum, series.lane)
                && let Some(pause) = tries.get(misses.len())
                && silences < MIRRORS_ASKED_MAX
                && (misses.len() < 2 || self.now() <= began + DIGEST_PAUSE)
            {
                self.clock().sleep_until(self.now() + *pause).await;
                let (asked_at, tries) = (self.now(), misses.len() as u32 + 1);
                let ask = self.ask_for_bulletin(mirror, &place, mark);
                match self.ask_mirror(mirror, ask).await {
                    Some(Some(bulletin)) => {
                        return Ok(Delivery { bulletin, epoch: stratum.id, asked_at, tries });
                    }
                    Some(None) => misses.push(mirror),
                    None => silences += 1,
                }
            }
            if misses.is_empty() {
                let homes = stores.chunks(if is_wide { 1 } else { usize::MAX });
                let looks = homes.map(|homes| Box::pin(look(stratum, homes, tries)));
                return select_ok(Vec::from_iter(looks)).await.map(|(delivery, _)| delivery);
            }
            let delivery = look(stratum, stores, &SPARING[..1]).await?;
            // The relay may be unable to reach it.
            if misses.len() > SPARING.len() {
                self.reach.shun(misses[0]);
            }
            Ok(Delivery { tries: misses.len() as u32 + 1, ..delivery })
        };
        let looks = venues.down_to(lowest).map(|stratum| Box::pin(look_in(stratum)));
        select_ok(Vec::from_iter(looks)).await.ok().map(|(delivery, _)| delivery)
    }

    /// A slot may hold a rival's bulletin, or the one from a lap before.
    async fn ask_for_bulletin(
        &self,
        store: StoreId,
        place: &Place,
        mark: Option<(Hash, u32)>,
    ) -> Result<Option<Bulletin>> {
        // To ask twice for one that holds enrolments would send much of it twice.
        let usual = match mark {
            None => 3 * DIGEST_BYTES_MAX,
            Some(_) if self.with(State::has_quick_lane) => DIGEST_BYTES_MAX,
            Some(_) => USUAL_RECORD_BYTES,
        };
        let bytes = self.reach.get_up_to(store, place.name, usual, Traffic::Control).await?;
        let bulletin = bytes.and_then(|bytes| place.open::<Bulletin>(bytes).ok());
        Ok(bulletin.filter(|it| mark.is_none_or(|mark| mark == (it.digest.term, it.digest.number))))
    }
}
