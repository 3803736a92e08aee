//! Following the relays.
//!
//! A relay can delay news but not forge it: a digest holds entries signed by their authors. The two
//! lanes are independent. A reader takes its entries from one, and holds them against the other's list
//! of logs, so one relay that omits a writer hides nothing.

use std::time::Duration;

use cranny_format::news::{Bells, Digest, LANES};
use futures::future::join_all;
use rand::RngExt;

use super::{
    Listener, News,
    attention::Attention,
    backlog::Backlog,
    crowd::QUICK_LANE,
    lane::{Lane, Posting, Venues},
    missed::FEW_LOGS,
    pace::{self, BACKLOG_MAX, BOARD_PAUSE, CHECK_PAUSE, DIGEST_PAUSE},
    stream::{BULLETINS_AT_ONCE, EAGER, Effort, SPARING, Series, Stream},
    takeover::{Strain, Vacancy},
};
use crate::{Result, Urgency, placement::SHARED_LANE, state::State};

/// A look for grants lasts as long as the slowest of its requests, about this many times their mean.
const LOOK_ROUND_TRIPS: u32 = 5;
/// A shorter rest costs more than following the bulletins.
const REST_MIN: Duration = Duration::from_secs(6);
/// How many of the latest missed bulletins are fetched first. Mostly they hold all that is lacking.
const MISSED_AT_FIRST: u32 = 3;

impl News<'_> {
    /// Reads what the lanes have brought, and relays for a term if one is vacant. Returns the pause to take.
    #[boxed]
    pub(super) async fn follow_relays(&self, listener: &mut Listener) -> Result<Duration> {
        let began = self.now();
        let Some(venues) = self.venues(listener) else { return Ok(DIGEST_PAUSE) };
        let is_bystander = self.is_bystander(listener);
        if is_bystander {
            (listener.is_resting, listener.stream) = (true, None);
        }
        self.collect_sweep(listener)?;
        // A poll that is on time may yet show that no sweep is needed.
        let sweeps_at = self.is_guarded().then(|| {
            let due = self.trusts_relays_until(listener).max(self.may_sweep_from(listener));
            due.max(began + self.reach.lease_length())
        });
        let sweep = self.plan_sweep(listener);
        let read = tokio::select! {
            biased;
            read = self.read_lanes(&venues, listener) => read,
            never = self.begin_sweep_at(sweeps_at, sweep) => never,
        };
        let now = self.now();
        let took = now - listener.due.take().unwrap_or(began).min(began);
        listener.strain.note(took.saturating_sub(self.reach.lease_length() / 2));
        let had_failed = std::mem::replace(&mut listener.has_failed, read.is_err());
        read?;
        let first = &listener.lanes[usize::from(SHARED_LANE)];
        let has_finished = std::mem::take(&mut listener.is_resting) && first.finished.is_some();
        if (has_finished || first.is_shared && self.is_recent(first.latest_time))
            && self.is_calm(listener)
        {
            (listener.has_relays, listener.stream) = (false, None);
            return Ok(pace::DIRECT_PAUSE);
        }

        // The time that this device took over the news says nothing against the relays.
        let has_heard = is_bystander && listener.lanes.iter().any(Lane::was_heard);
        let flows = has_heard || listener.stream.as_ref().is_some_and(Stream::flows);
        let all_alive =
            listener.lanes.iter().all(|lane| lane.is_alive(now) || flows && lane.was_heard());
        let bells = if all_alive { Bells::new() } else { self.listen(listener).await? };
        // A joiner that the relays have left short must still look for grants, and take over.
        let (mut covered, is_guarded) = (Ok(()), self.is_guarded());
        // A crowd's reader goes back as far as it has not covered, so much that is lacking must not pass for new.
        let is_far_behind = self.with(State::has_quick_lane)
            && listener.backlog.count_older_than(Duration::MAX) > self.few_logs();
        if listener.backlog.is_newer_than(began) && !is_far_behind {
            let proven = |lane: &Lane| match lane.is_settled(&bells) {
                true => Some(began.saturating_sub(self.staleness())),
                false => lane.covers,
            };
            if let Some(moment) = listener.lanes.iter().filter_map(proven).max()
                && (self.space.is_caught_up() && !is_guarded || listener.backlog.is_empty())
            {
                covered = self.note_swept(listener, moment + self.staleness());
            }
        }
        if covered.is_ok()
            && listener.backlog.is_empty()
            && listener.lanes.iter().all(|lane| lane.is_settled(&bells))
        {
            listener.bells = listener.lanes[0].finished.clone().unwrap_or_default();
            (listener.watch_until, listener.stream) = (None, None);
            return Ok(BOARD_PAUSE);
        }

        if !has_heard
            && self.may_have_moved_on(listener, now)
            && self.leases.recheck_epoch().await?.epoch.id() != venues.current.id
        {
            // The relays are likely there already, so nothing else is called for yet.
            return covered.map(|()| Duration::ZERO);
        }
        // Under overload, polls that bring no bulletin come more rarely.
        let pause = if self.is_at_ease(listener.strain) { DIGEST_PAUSE } else { BOARD_PAUSE };
        let flowing = listener.stream.as_ref().filter(|stream| flows && stream.stalls == 0);
        let mut due = flowing.map_or(began + pause, |stream| stream.due);
        let mut sweeps_at = Duration::MAX;
        let mut must_sweep = false;
        if is_guarded {
            match self.trusts_relays_until(listener) {
                until if now < until => (due, sweeps_at) = (due.min(until), until),
                _ => must_sweep = true,
            }
        }
        let is_behind =
            self.space.reader.covered().is_some_and(|at| at + pace::RECOVERED_AGE_MAX < now);
        let is_cheap = self.with(State::headcount) <= pace::SWEEPING_DEVICES_MAX;
        must_sweep |=
            (had_failed || took > CHECK_PAUSE) && is_behind && is_cheap && !self.is_hard_pressed();
        self.collect_sweep(listener)?;
        if must_sweep && self.may_sweep_from(listener) <= self.now() {
            self.begin_sweep(self.plan_sweep(listener));
        }
        let is_any_alive = listener.lanes.iter().any(|lane| lane.is_alive(now));
        let is_served = is_any_alive || listener.lanes.iter().any(|lane| lane.is_settled(&bells));
        self.space.reader.is_unaided.change(|it| *it = !is_served && !has_heard);
        for (index, lane) in (0..).zip(&mut listener.lanes) {
            if lane.is_alive(now) || lane.is_settled(&bells) {
                lane.vacancy = None;
                due = due.min(lane.alive_until.filter(|until| *until > now).unwrap_or(due));
                continue;
            }
            if !lane.is_known_silent() {
                due = if flows { due } else { now };
                continue;
            }
            let draw = || Vacancy::new(now, self.draw_turn(index, is_any_alive));
            let vacancy = lane.vacancy.get_or_insert_with(draw);
            let (turn, pause) = (vacancy.still_open(now, listener.strain), vacancy.turn.pause);
            // Its relay may only have moved on ahead of the other.
            if turn <= now && self.leases.recheck_epoch().await?.epoch.id() == venues.current.id {
                lane.vacancy = None;
                // It reads nothing while it looks for a better claim.
                let pause = pause.mul_f64(listener.strain.slowdown());
                self.relay(listener, index, pause.min(sweeps_at.saturating_sub(self.now())))
                    .await?;
                return Ok(Duration::ZERO);
            }
            due = due.min(turn);
        }
        covered?;
        if is_bystander && !listener.strain.is_slight() {
            due = due.max(self.now() + REST_MIN);
        }
        Ok(self.begin_rest(listener).unwrap_or(due).saturating_sub(began))
    }

    /// Stops reading bulletins if nobody waits for them and all is well, and returns until when.
    fn begin_rest(&self, listener: &mut Listener) -> Option<Duration> {
        let (now, mut until) = (self.now(), self.rest_until());
        // Relays lag under overload, and a crowd that stopped resting then would only add to it.
        if self.with(State::is_crowd) {
            until = until.max(now + REST_MIN);
        }
        // After a rest, only the wall clock can tell whether a board is new.
        let patience = pace::relay_patience(self.staleness(), BOARD_PAUSE).as_secs();
        let (wall, is_bystander) = (self.space.wall(), self.is_bystander(listener));
        let is_sound = |lane: &Lane| {
            let at = lane.asked_at.filter(|_| is_bystander).unwrap_or(now);
            let earliest = wall.saturating_sub(patience + (now - at).as_secs());
            lane.is_steady(at) && (earliest..=wall + 1).contains(&lane.latest_time)
        };
        let sound = listener.lanes.iter().filter(|lane| is_sound(lane)).count();
        listener.is_resting = listener.attention == Attention::Background
            && until >= now + REST_MIN
            && listener.backlog.is_empty()
            && sound >= if is_bystander { 1 } else { LANES.into() };
        if !listener.is_resting {
            return None;
        }
        listener.stream = None;
        listener.lanes.iter_mut().for_each(|lane| lane.was_left_alive = is_sound(lane));
        // Either relay may be leaving a writer out.
        let by_both = listener.lanes.iter().map(|lane| lane.covers.unwrap_or_default()).min()?;
        let until = until
            .min(by_both + pace::guarded_age_max(self.reach.mean_latency()))
            .max(now + REST_MIN);
        // All who have read the same board would come back together.
        Some(until - self.clock().jitter(DIGEST_PAUSE))
    }

    /// Whether the relays may be publishing under keys that this device has yet to look for.
    fn may_have_moved_on(&self, listener: &Listener, now: Duration) -> bool {
        // A long lease makes this device slow to replace a relay, and must not make it slow to look.
        let pause = pace::relay_patience(self.staleness(), Duration::ZERO);
        let is_silent = listener.lanes.iter().all(|lane| lane.is_silent(now, pause));
        let flows = listener.stream.as_ref().is_some_and(Stream::flows);
        let has_stalled = listener.stream.as_ref().is_some_and(|stream| stream.stalls > 0);
        let (is_clean, has_written) = self.with(|state| {
            let heard = state.chains.heard.get(&self.space.me);
            (state.standing.is_clean(), heard.is_some_and(|at| now < *at + pace::HOT_FOR[1]))
        });
        // A writer's next save would wait for the new keys. Others hear of them when the bulletins stop,
        // as do a crowd's writers, unless they are saving.
        let is_urgent = has_stalled || !is_clean && has_written && !self.with(State::is_crowd);
        let is_due = self.leases.looked_at().is_none_or(|at| at + BOARD_PAUSE <= now);
        is_urgent && self.is_at_ease(listener.strain)
            || is_due && (is_urgent || is_silent || !is_clean && !flows)
    }

    /// The epochs in which to look for relays now.
    fn venues(&self, listener: &Listener) -> Option<Venues> {
        let (current, now) = (listener.epoch?, self.now());
        let former = listener.former.iter().rev().filter(|(_, until)| now < **until);
        let former = self.with(|state| {
            former.filter_map(|(epoch, _)| state.epochs.strata.get(epoch).cloned()).collect()
        });
        Some(Venues { current: self.space.stratum(current), former })
    }

    /// Takes in what the relays have published since the previous poll.
    async fn read_lanes(&self, venues: &Venues, listener: &mut Listener) -> Result<()> {
        let began = self.now();
        self.reach.hold_lease().await?;
        // Accepting needs the epoch lease, and should not have to wait for a look after the bulletins.
        let margin = self.reach.patience().max(LOOK_ROUND_TRIPS * self.reach.mean_latency());
        let space = self.space.clone();
        self.reach.spawn(
            Urgency::News.over(async move { drop(space.leases.hold_epoch_for(margin).await) }),
        );
        let read = self.read_while_flowing(venues, listener).await;
        // What has come is accepted even if a board could not be read.
        self.accept_held(&mut listener.backlog).await?;
        read?;
        if !listener.stream.as_ref().is_some_and(Stream::flows) {
            self.read_without_stream(venues, listener, began).await?;
        }
        if listener.stream.as_ref().is_some_and(|stream| stream.flows() && stream.has_holes()) {
            return Ok(());
        }
        // Mostly a later bulletin brings what is missing, so a first miss costs no request.
        let is_last_poll = listener.is_resting
            && listener.backlog.count_older_than(Duration::MAX) <= self.few_logs();
        let reported = if self.space.is_caught_up() && !is_last_poll {
            began.saturating_sub(DIGEST_PAUSE)
        } else {
            Duration::MAX
        };
        if !Box::pin(self.recall_bulletins(venues, listener, reported)).await? {
            return Ok(());
        }
        self.fetch_lacking(&mut listener.backlog, reported, listener.strain).await
    }

    /// Reads the bulletins that are due and, if those have been coming, the boards that are.
    async fn read_while_flowing(&self, venues: &Venues, listener: &mut Listener) -> Result<()> {
        let Listener { lanes, backlog, strain, stream, .. } = listener;
        let is_revoked = |relay| self.with(|state| state.standing.revoked.contains(&relay));
        let is_quick_back = self.with(State::has_quick_lane)
            && lanes[usize::from(QUICK_LANE)].is_steady(self.now());
        stream.take_if(|it| {
            it.has_ended
                || it.series.lane != QUICK_LANE && is_quick_back
                || lanes[usize::from(it.series.lane)].relay.is_some_and(is_revoked)
        });
        let Some(stream) = stream else { return Ok(()) };
        let (now, flows, unbroken_from) = (self.now(), stream.flows(), stream.unbroken_from);
        let (own, check_pause) = (stream.series.lane, self.check_pause());
        let reads = (0..).zip(lanes).map(|(index, lane)| (index, lane, None));
        let mut reads = Vec::from_iter(reads);
        reads[usize::from(own)].2 = Some(stream);
        let reads = reads.into_iter().map(async |(index, lane, stream): (u8, &mut Lane, _)| {
            let is_checked = index != own || !lane.is_listed_up_to(unbroken_from);
            let mut digests = Vec::new();
            if let Some(stream) = stream {
                digests = self.read_bulletins(venues, (stream, lane), *strain).await;
            }
            let posting = match flows && is_checked && lane.is_check_due(now, check_pause) {
                true => self.read_lane(venues, index, lane).await,
                false => Ok(None),
            };
            (index, lane, digests, posting)
        });
        let mut result = Ok(());
        for (index, lane, digests, posting) in join_all(reads).await {
            // No other bulletin will bring what these only list.
            self.hold(backlog, digests, now.saturating_sub(BOARD_PAUSE));
            if lane.parked.as_ref().is_some_and(|(_, since)| *since + check_pause <= now) {
                self.unpark(backlog, lane);
            }
            match posting {
                Ok(Some(posting)) if index != own && lane.finished.is_none() => {
                    self.unpark(backlog, lane);
                    lane.parked = Some((posting.digest, now));
                }
                Ok(posting) => self.take_posting(backlog, lane, posting),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Reads a stream's bulletins, and notes what they say of its lane.
    pub(super) async fn read_bulletins(
        &self,
        venues: &Venues,
        (stream, lane): (&mut Stream, &mut Lane),
        strain: Strain,
    ) -> Vec<Digest> {
        let deliveries = self.read_stream(venues, stream, self.effort(strain)).await;
        if let Some(last) = deliveries.last().filter(|_| stream.stalls == 0) {
            let behind = self.now().saturating_sub(stream.due);
            let age_max = self.staleness() + 2 * stream.period + behind;
            self.note_bulletin(
                lane,
                last,
                (stream.period, age_max),
                !stream.has_holes() && lane.is_listed_up_to(stream.unbroken_from),
            );
        }
        deliveries.into_iter().map(|delivery| delivery.bulletin.digest).collect()
    }

    /// Reads both boards, and the bulletins that hold what they list.
    async fn read_without_stream(
        &self,
        venues: &Venues,
        listener: &mut Listener,
        began: Duration,
    ) -> Result<()> {
        let Listener { lanes, backlog, strain, stream, is_resting, .. } = listener;
        lanes.iter_mut().for_each(|lane| self.unpark(backlog, lane));
        self.read_both_boards(venues, lanes, backlog).await?;
        // A store that was stale once need not be again, and the next poll is far off.
        if strain.is_slight() && lanes.iter().all(|lane| lane.is_outdated(began, self.space.wall()))
        {
            self.read_both_boards(venues, lanes, backlog).await?;
        }
        if self.with(State::has_quick_lane) {
            self.read_since_rest(venues, lanes, backlog, (self.effort(*strain), *is_resting)).await;
            let new = self.choose_stream(lanes, stream.as_ref()).filter(|_| !*is_resting);
            if let Some(new) = new {
                let (lane, now) = (&mut lanes[usize::from(new.series.lane)], self.now());
                let latest = self.read_bulletins(venues, (stream.insert(new), lane), *strain).await;
                self.hold(backlog, latest, now);
            }
            stream.take_if(|it| !lanes[usize::from(it.series.lane)].is_alive(self.now()));
            return self.accept_held(backlog).await;
        } else if *is_resting {
            self.read_since_rest(venues, lanes, backlog, (self.effort(*strain), *is_resting)).await;
        } else if let Some(new) = self.choose_stream(lanes, stream.as_ref()) {
            let (lane, now) = (&mut lanes[usize::from(new.series.lane)], self.now());
            let missed = lane.missed(1, MISSED_AT_FIRST);
            let missed = if self.with(|state| backlog.is_whole(state)) { 0..0 } else { missed };
            let missed =
                self.read_missed(venues, new.series, missed.collect(), self.effort(*strain));
            let latest = self.read_bulletins(venues, (stream.insert(new), lane), *strain);
            let (latest, missed) = tokio::join!(biased; latest, missed);
            self.hold(backlog, missed.chain(latest), now);
        }
        stream.take_if(|it| !lanes[usize::from(it.series.lane)].is_alive(self.now()));
        let first = if *is_resting { 1 } else { MISSED_AT_FIRST };
        // Both lanes bring the same entries, so what one's missed bulletins held is often at hand.
        for (earlier, count) in [(0, first), (first, 2 * first), (3 * first, BACKLOG_MAX)] {
            for (index, lane) in (0..).zip(&*lanes) {
                let numbers = lane.missed(earlier, count);
                let is_lacking = !numbers.is_empty() && !self.with(|state| backlog.is_whole(state));
                if let Some(term) = lane.term.filter(|_| is_lacking) {
                    self.accept_held(backlog).await?;
                    if *is_resting
                        && earlier > first
                        && backlog.count_older_than(Duration::MAX) <= FEW_LOGS
                    {
                        continue;
                    }
                    let (series, mut effort) = (Series { lane: index, term }, self.effort(*strain));
                    // Older ones are past being stale.
                    if earlier > 0 {
                        (effort.tries, effort.is_wide) = (SPARING, false);
                    }
                    let digests = self.read_missed(venues, series, numbers.collect(), effort).await;
                    self.hold(backlog, digests, self.now());
                }
            }
        }
        lanes.iter_mut().for_each(|lane| lane.skip_to(lane.latest));
        self.accept_held(backlog).await
    }

    /// A stream to read in place of `old`, if that is not the best to be had.
    fn choose_stream(&self, lanes: &[Lane], old: Option<&Stream>) -> Option<Stream> {
        let (now, mut rng) = (self.now(), self.space.rng());
        let favourite = old.map_or_else(|| rng.random_range(0..LANES), |it| it.series.lane);
        let live = (0..).zip(lanes).filter(|(_, lane)| lane.is_publishing(now));
        let head_start = |index| if index == favourite { BOARD_PAUSE.as_secs() } else { 0 };
        let (index, lane) = live.max_by_key(|(index, lane)| {
            self.merit(*index, lane).saturating_add(head_start(*index))
        })?;
        self.stream_of(index, lane, old)
    }

    /// A stream of a lane's bulletins, unless `old` is one that will do.
    pub(super) fn stream_of(&self, index: u8, lane: &Lane, old: Option<&Stream>) -> Option<Stream> {
        let (series, now) = (Series { lane: index, term: lane.term? }, self.now());
        // A bulletin that its own board has left far behind is lost.
        let is_kept = |it: &Stream| {
            it.series == series
                && lane.latest < it.next + BULLETINS_AT_ONCE
                && (it.stalls < 2 || lane.latest <= it.next + 1)
        };
        let new = Stream::new(series, lane.epoch, lane.latest, now, self.space.rng().random());
        (!old.is_some_and(is_kept)).then_some(new)
    }

    /// Reads each lane's board. One that arrives is kept even if the other lane's fails.
    async fn read_both_boards(
        &self,
        venues: &Venues,
        lanes: &mut [Lane],
        backlog: &mut Backlog,
    ) -> Result<()> {
        let reads = (0..).zip(&mut *lanes).map(|(index, lane)| self.read_lane(venues, index, lane));
        let mut result = Ok(());
        for (posting, lane) in join_all(reads).await.into_iter().zip(lanes) {
            result = result.and(posting.map(|it| self.take_posting(backlog, lane, it)));
        }
        result
    }

    fn take_posting(&self, backlog: &mut Backlog, lane: &mut Lane, posting: Option<Posting>) {
        if let Some(Posting { digest, covers }) = posting {
            lane.note_listed(&digest);
            lane.covers = lane.covers.max(covers);
            self.hold(backlog, [digest], self.now());
        }
    }

    /// Wants whatever a list that was kept back has, and the stream has not brought.
    fn unpark(&self, backlog: &mut Backlog, lane: &mut Lane) {
        if let Some((digest, since)) = lane.parked.take() {
            lane.note_listed(&digest);
            lane.skip_to(digest.number);
            self.hold(backlog, [digest], since);
        }
    }

    /// Whether there is room for requests that only shorten the wait.
    fn is_at_ease(&self, strain: Strain) -> bool {
        strain.is_slight() && !self.is_hard_pressed()
    }

    /// How hard to try for a bulletin. Under overload, repeats would only add to it.
    fn effort(&self, strain: Strain) -> Effort {
        let patience = self.reach.lease_length() + strain.grace();
        let is_far = pace::bulletin_pause(self.reach.mean_latency()) > DIGEST_PAUSE;
        let is_at_ease = self.is_at_ease(strain);
        let tries = if is_at_ease && !is_far { EAGER } else { SPARING };
        Effort { tries, patience, is_wide: is_far && !self.is_hard_pressed() }
    }

    /// Adds digests to the backlog, as if reported at `since`.
    pub(super) fn hold(
        &self,
        backlog: &mut Backlog,
        digests: impl IntoIterator<Item = Digest>,
        since: Duration,
    ) {
        self.with(|state| digests.into_iter().for_each(|digest| backlog.add(state, digest, since)));
    }
}
