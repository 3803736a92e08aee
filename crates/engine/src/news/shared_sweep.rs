//! Sharing one sweep among the devices of a small space whose stores ration their requests.
//!
//! A sweep by each device would use up the allowance. So whoever sweeps leaves what it found on a
//! board, and sweeps again in its turn. The others read that board just after, and step in one by
//! one if it does not change. Nobody holds an office, and two that sweep together only waste requests.

use std::time::Duration;

use cranny_format::{
    DeviceId, Hash,
    enrolment::Role,
    epoch::EpochId,
    news::{Bells, Board, Digest},
};

use super::{Listener, News, pace::DIGEST_BYTES_MAX, relay::size_of, takeover::Strain};
use crate::{
    Error, Result, Urgency,
    placement::{Placement, SHARED_LANE},
    promise::PROMISE,
    reach::Need,
    state::{State, standing::SMALL_SPACE_DEVICES},
};

/// With fewer devices, a board costs as much as the sweeps that it saves.
const DEVICES_MIN: usize = 4;
/// Sweeps are shared until the stores have not run short for this long.
const SHARED_FOR: Duration = Duration::from_secs(90);
/// Stores that still refuse requests after so much sharing have a limit, and no passing fault.
const LIMIT_SHOWS_AFTER: Duration = Duration::from_secs(15);
/// It is taken to stand until they have refused none for this long.
const LIMIT_STANDS_FOR: Duration = Duration::from_secs(180);
/// A device sweeps for itself this often, in case the one that it relies on leaves a writer out.
const TRUSTED_FOR: Duration = Duration::from_secs(240);

/// Of the promise, this much goes on a sweep, on reading its board and on fetching a file.
const DELIVERY_TIME: Duration = Duration::from_secs(19);
const SWEEP_PAUSES: [Duration; 2] = [Duration::from_secs(7), Duration::from_secs(11)];
/// Readers spread their requests over this long, from when a board that is due must show.
const READ_SPREAD: Duration = Duration::from_secs(4);
/// The longest that they wait for it to show before they first ask.
const SHOWS_MAX: Duration = Duration::from_secs(3);
/// They step in between these times after a sweep was due.
const STEP_IN_AFTER: [Duration; 2] = [Duration::from_secs(9), Duration::from_secs(19)];
/// Stores that have not run short for this long have requests to spare. Each device then sweeps by
/// itself once only this much of the promise is left.
const AT_EASE_AFTER: Duration = Duration::from_secs(24);
const LAST_SWEEP_TIME: Duration = Duration::from_secs(4);
/// The pause before another look at a board that is late.
const RETRY_PAUSE: Duration = Duration::from_secs(4);
/// A device's own sweep that takes this long for want of requests is given up for a shared one.
const OWN_SWEEP_TIME_MAX: Duration = Duration::from_millis(1_500);

/// This device's part in sharing sweeps.
pub(super) struct Pool {
    began: Duration,
    until: Duration,
    /// When it began to share, or moved to new keys.
    since: Duration,
    epoch: Option<EpochId>,
    /// When it last asked for the board.
    asked_at: Option<Duration>,
    latest: Option<Latest>,
    /// When it first found that nobody was sweeping.
    vacant_since: Option<Duration>,
    /// How many requests the home stores had refused at its last poll.
    refusals: u64,
}

/// The latest board that this device knows.
#[derive(Clone, Copy)]
pub(super) struct Latest {
    id: Hash,
    /// Its wall time, and when it was put by this device's own clock.
    time: u64,
    put_at: Duration,
    sweeper: DeviceId,
    /// Whether it only says that a sweep has begun.
    is_claim: bool,
}

/// The pause between shared sweeps.
fn sweep_pause(delay: Duration) -> Duration {
    PROMISE.saturating_sub(delay + DELIVERY_TIME).clamp(SWEEP_PAUSES[0], SWEEP_PAUSES[1])
}

/// How long after its turn could have come a device of this `rank` among `count` steps in. The first
/// few leave each other time to be seen. The later ones matter only if those are offline.
fn deference(rank: usize, count: usize) -> Duration {
    let share = (1.0 + rank as f64).ln() / (count.max(2) as f64).ln();
    (STEP_IN_AFTER[1] - STEP_IN_AFTER[0]).mul_f64(share.min(1.0))
}

impl State {
    /// This device's place among all but `sweeper`, and their number. Admins come last, since a
    /// revocation needs their requests.
    fn rank_in_pool(&self, sweeper: Option<DeviceId>) -> (usize, usize) {
        let key = |device| (self.role(device) == Role::Admin, device);
        let others = Vec::from_iter(self.active().filter(|it| Some(*it) != sweeper).map(key));
        (others.iter().filter(|it| **it < key(self.me)).count(), others.len())
    }

    fn fits_pool(&self) -> bool {
        (DEVICES_MIN..=SMALL_SPACE_DEVICES).contains(&self.headcount())
    }
}

impl News<'_> {
    /// Begins, prolongs or ends the sharing of sweeps, given how long a poll has taken.
    pub(super) fn reconsider_pool(&self, listener: &mut Listener, took: Duration) {
        let (now, is_short) = (self.now(), self.reach.have_homes_just_run_short());
        let (fits, homes) = (self.with(State::fits_pool), &self.space.top().stratum.homes);
        let refusals = self.reach.refusals_by(homes);
        if let Some(pool) = &mut listener.pool
            && std::mem::replace(&mut pool.refusals, refusals) != refusals
        {
            // The others rely on the sweeper, and may be short of requests where it is seldom refused.
            if pool.latest.is_some_and(|it| it.sweeper == self.space.me) {
                pool.until = pool.until.max(now + SHARED_FOR);
            }
            // Refusals that only look like chance must not keep that up for ever.
            let latest = self.reach.short_at(homes).unwrap_or_default() + 2 * LIMIT_STANDS_FOR;
            if now >= pool.began + LIMIT_SHOWS_AFTER {
                let until = latest.min(now + LIMIT_STANDS_FOR);
                pool.until = pool.until.max(until);
                self.reach.expect_limit(homes, until);
            }
        }
        listener.pool.take_if(|pool| !fits || !is_short && pool.until <= now);
        if fits && is_short && (listener.pool.is_some() || took >= OWN_SWEEP_TIME_MAX) {
            let pool = listener.pool.get_or_insert(Pool {
                began: now,
                until: now,
                since: now,
                epoch: None,
                asked_at: None,
                latest: None,
                vacant_since: None,
                refusals,
            });
            pool.until = pool.until.max(now + SHARED_FOR);
        }
        self.kept.with(|tidings| tidings.shares_sweeps = listener.pool.is_some());
    }

    /// Finishes once a poll that began now had better be given up for a shared sweep.
    #[boxed]
    pub(super) async fn until_pool_is_due(&self) {
        loop {
            self.clock().sleep_until(self.now() + OWN_SWEEP_TIME_MAX).await;
            if self.reach.are_homes_short() && self.with(State::fits_pool) {
                return;
            }
        }
    }

    /// Reads the board, and sweeps if it is this device's turn. Returns when to look again.
    #[boxed]
    pub(super) async fn share_sweeps(&self, listener: &mut Listener) -> Result<Duration> {
        let Some(mut pool) = listener.pool.take() else { return Ok(self.now()) };
        let is_sweeper = pool.latest.is_some_and(|it| it.sweeper == self.space.me);
        let urgency = if is_sweeper { Urgency::Save } else { Urgency::News };
        let due = urgency.over(self.take_turn_in(&mut pool, listener)).await;
        listener.pool = Some(pool);
        due
    }

    async fn take_turn_in(&self, pool: &mut Pool, listener: &mut Listener) -> Result<Duration> {
        let (began, pause) = (self.now(), sweep_pause(self.news_delay()));
        if std::mem::replace(&mut pool.epoch, listener.epoch) != listener.epoch {
            (pool.since, pool.vacant_since) = (began, None);
        }
        let is_sweeper = |pool: &Pool| pool.latest.is_some_and(|it| it.sweeper == self.space.me);
        self.leases.take_long_epoch_lease().await?;
        let is_new = self.read_shared_sweep(pool, listener).await?;
        let loud_at = self.kept.with(|tidings| tidings.loud_at());
        if is_new && loud_at.is_some_and(|at| at >= began) {
            listener.watch(began, self.staleness());
        }
        // A new board says all that the bell would, except that the space has fallen quiet.
        let is_clean = self.with(|state| state.standing.is_clean());
        // A late one on a store that is short needs the requests that the bell would take.
        let is_held_up = listener.watch_until.is_some() && self.reach.are_homes_short();
        if !is_new && !is_held_up
            || !is_clean
            || listener.watch_until.is_some_and(|until| until <= began)
        {
            self.listen(listener).await?;
            if Some(self.space.top().id()) != listener.epoch {
                return Ok(self.now());
            }
        }
        let swept_at =
            self.space.reader.covered().map_or(Duration::ZERO, |at| at + self.staleness());
        if listener.watch_until.is_some_and(|until| until <= swept_at) {
            listener.watch_until = None;
            return Ok(began + pause);
        }
        let is_in = |it: &Latest| !self.with(|state| state.standing.revoked.contains(&it.sweeper));
        let latest = pool.latest.filter(is_in);
        let (rank, count) = self.with(|state| state.rank_in_pool(latest.map(|it| it.sweeper)));
        let vacant_at = match latest {
            // Claims that no sweep follows must not hold everyone back for ever.
            Some(it) if it.is_claim => (it.put_at + STEP_IN_AFTER[0]).min(swept_at + 2 * PROMISE),
            Some(it) => (swept_at + STEP_IN_AFTER[0]).max(it.put_at + READ_SPREAD) + pause,
            None => swept_at + pause / 2,
        };
        // The others may all have been held up as long, so the wait runs from this look.
        pool.vacant_since = (vacant_at <= began).then(|| pool.vacant_since.unwrap_or(self.now()));
        let is_crowded = self.reach.are_homes_short() || !self.with(|it| it.standing.is_settled());
        // The others would hear of that only from its own board.
        let has_revoked =
            |it: Latest| self.with(|state| state.local.intents.contains_key(&it.sweeper));
        let turn = match is_sweeper(pool) || pool.latest.is_some_and(has_revoked) {
            true => swept_at + pause / 2,
            // On a store that is short, or busy with new keys, the sweeper is likely only slow, and another would be too.
            false if latest.is_some() && is_crowded => {
                pool.vacant_since.unwrap_or(vacant_at) + deference(rank, count) + STEP_IN_AFTER[1]
            }
            false => pool.vacant_since.unwrap_or(vacant_at) + deference(rank, count),
        };
        // Waiting for another device is worth a late file only while the stores have no request to spare.
        let short_at = self.reach.short_at(&self.space.top().stratum.homes);
        let at_ease_from = short_at.map_or(Duration::ZERO, |at| at + AT_EASE_AFTER);
        let last_moment = swept_at + PROMISE.saturating_sub(self.news_delay() + LAST_SWEEP_TIME);
        let turn = turn.min(last_moment.max(at_ease_from).max(swept_at + pause));
        if self.now() >= turn {
            // Everyone's news waits for this.
            return Ok(Urgency::Save.over(self.sweep_for_all(pool, listener)).await? + pause);
        }
        let share = rank as f64 / count.max(1) as f64;
        let distrust = TRUSTED_FOR.mul_f64(1.0 + share);
        if is_new && listener.swept_at.unwrap_or(pool.since) + distrust <= self.now() {
            self.sweep_alone(listener).await?;
        }
        let shows = self.staleness().min(SHOWS_MAX) + READ_SPREAD.mul_f64(share);
        let next = latest.map(|it| it.put_at + shows + if it.is_claim { pause / 4 } else { pause });
        Ok(next.unwrap_or_default().max(self.now() + RETRY_PAUSE).min(turn))
    }

    /// Sweeps and puts the board, and returns when the sweep began. If a put fails, others sweep too.
    async fn sweep_for_all(&self, pool: &mut Pool, listener: &mut Listener) -> Result<Duration> {
        if pool.latest.is_none_or(|it| it.sweeper != self.space.me) {
            pool.latest = self.post_sweep(None, None).await.ok().or(pool.latest);
        }
        let began = self.now();
        if self.sweep_alone(listener).await? {
            listener.watch_until = None;
        }
        pool.latest = self.post_sweep(Some(began), None).await.ok().or(pool.latest);
        Ok(began)
    }

    /// Takes in the board, and returns whether it is another device's and new.
    async fn read_shared_sweep(&self, pool: &mut Pool, listener: &mut Listener) -> Result<bool> {
        let (sent, staleness) = (self.now(), self.staleness());
        let boards = self.read_boards(&self.space.top().stratum, SHARED_LANE, Need::One).await?;
        if boards.iter().all(|board| board.lag.is_none()) {
            self.read_former_boards(listener).await?;
        }
        let asked_before = pool.asked_at.replace(sent);
        let is_new = |board: &Board| {
            pool.latest.is_none_or(|it| {
                let may_be_stale = sent < it.put_at + staleness && board.time < it.time;
                it.id != board.digest.term && !may_be_stale
            })
        };
        let Some(Board { relay, time, lag, digest, .. }) = boards.into_iter().find(is_new) else {
            return Ok(false);
        };
        // It was not there at the look before. With no such look, only the wall clock can date it.
        let (now, wall) = (self.now(), self.clock().wall());
        let bound = asked_before.map_or(PROMISE, |at| now - at + staleness);
        let age = wall.checked_sub(Duration::from_secs(time)).map_or(bound, |age| age.min(bound));
        let put_at = now.saturating_sub(age);
        pool.latest =
            Some(Latest { id: digest.term, time, put_at, sweeper: relay, is_claim: lag.is_none() });
        let (backlog, is_complete) = (&mut listener.backlog, digest.complete);
        self.with(|state| backlog.add(state, digest, now));
        self.accept_held(backlog).await?;
        self.fetch_lacking(backlog, Duration::MAX, Strain::default()).await?;
        if let Some(lag) = lag.filter(|_| is_complete && backlog.is_empty() && age < PROMISE) {
            self.note_swept(listener, put_at.saturating_sub(lag))?;
        }
        Ok(relay != self.space.me)
    }

    /// Takes the entries from the last board under the earlier keys, which this device may have left too soon.
    /// A revoked device can forge that, so it proves no sweep.
    async fn read_former_boards(&self, listener: &mut Listener) -> Result<()> {
        let former = listener.former.iter().filter(|(_, until)| self.now() < **until);
        for stratum in Vec::from_iter(former.map(|(epoch, _)| self.space.stratum(*epoch))) {
            for board in self.read_boards(&stratum, SHARED_LANE, Need::One).await? {
                self.with(|state| listener.backlog.add(state, board.digest, self.now()));
            }
        }
        self.accept_held(&mut listener.backlog).await?;
        self.fetch_lacking(&mut listener.backlog, Duration::MAX, Strain::default()).await
    }

    /// Puts the length of every log on the board, with the latest entries. Unless a sweep `began` and
    /// has ended, that only claims the next.
    #[boxed]
    pub(super) async fn post_sweep(
        &self,
        began: Option<Duration>,
        finished: Option<Bells>,
    ) -> Result<Latest> {
        let lease = self.leases.hold_epoch().await?;
        let (mut id, mut bytes) = (Hash::random(&mut self.space.rng()), 0);
        // It must outrank no relay.
        id.0[0] = u8::MAX;
        let entries = self.kept.with(|tidings| {
            let latest = tidings.recent.iter().rev().filter_map(|recent| recent.entry.as_ref());
            let fits = |entry: &&_| {
                bytes += size_of(entry);
                bytes <= DIGEST_BYTES_MAX / 8
            };
            Vec::from_iter(latest.take_while(fits).cloned())
        });
        let logs = self.with(State::saved_log_lengths).into_iter().collect();
        // Entries of a later epoch must not go under this one's keys.
        if self.space.top().id() != lease.epoch.id() {
            return Err(Error::Waiting("the keys changed during a write"));
        }
        let (time, put_at) = (self.space.wall(), self.now());
        let digest =
            Digest { term: id, number: 0, entries, logs, complete: true, closings: Vec::new() };
        let lag = began.map(|began| put_at - began);
        let board =
            Board { relay: self.space.me, first: 0, time, lag, rang_ago: None, finished, digest };
        let place = Placement::of(&lease.epoch.stratum).board(SHARED_LANE).place;
        self.space
            .put_leased(&lease, place.name, place.seal(&board, &mut self.space.rng()))
            .await?;
        Ok(Latest { id, time, put_at, sweeper: self.space.me, is_claim: lag.is_none() })
    }
}
