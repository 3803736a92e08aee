//! Finding news without listing.
//!
//! A writer rings the epoch's bell before it puts a manifest. An idle device polls only that. When
//! it changes, a device in a small space reads the logs itself. In a large space two relays read
//! them for everyone, and any device takes over from one that stops. In between, a device reads
//! them itself if relays would be too slow. While saves are few, one shared sweep replaces the relays.
//!
//! A device that nobody waits for rests between polls for as long as the promise allows.

mod activity;
mod attention;
mod backlog;
mod cadence;
mod calm;
mod crowd;
mod direct;
mod follow;
mod groups;
mod guard;
mod hot;
mod lane;
mod listen;
mod mirrors;
mod missed;
mod pace;
mod relay;
mod round_up;
mod second_relay;
mod shared_sweep;
mod short_ids;
mod stream;
mod takeover;
mod volumes;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId,
    abridged::AbridgedEntry,
    epoch::EpochId,
    manifest::LogEntry,
    news::{Bells, LANES},
};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use self::{
    attention::Attention,
    backlog::Backlog,
    calm::Calm,
    guard::Guard,
    lane::Lane,
    pace::{BOARD_PAUSE, Route},
    shared_sweep::Pool,
    stream::Stream,
    takeover::Strain,
};
use crate::{
    Result, Runtime, Space,
    leases::{Leases, SLOW_EPOCH_LEASE},
    logs::{Log, RING_COVERS, is_loud},
    reach::{Need, Reach},
    state::{State, chains::Verified, standing::SMALL_SPACE_DEVICES},
    tasks::Signal,
};

/// Finds out which logs have grown, and has them read.
#[derive(Clone, Copy)]
pub(crate) struct News<'a> {
    kept: &'a NewsState,
    reach: &'a Reach,
    leases: &'a Arc<Leases>,
    /// For the state and the logs.
    space: &'a Space,
}

/// What one run keeps about news.
#[derive(Default)]
pub(crate) struct NewsState {
    tidings: Mutex<Tidings>,
    listener: tokio::sync::Mutex<Listener>,
    guard: Mutex<Guard>,
    /// Whether the latest poll was made in the background.
    is_dozing: Signal<bool>,
}

impl NewsState {
    pub fn is_relaying(&self) -> bool {
        self.with(|tidings| tidings.relaying)
    }

    /// Whether this device's latest poll was made in a crowd's background, and no user has come since.
    pub fn is_bystander(&self, now: Duration) -> bool {
        self.with(|it| it.is_bystander && !it.relaying && it.present_until <= now)
    }

    /// Whether a rate limit has this device share its sweeps with the others.
    pub fn shares_sweeps(&self) -> bool {
        self.with(|tidings| tidings.shares_sweeps)
    }

    fn with<T>(&self, edit: impl FnOnce(&mut Tidings) -> T) -> T {
        edit(&mut self.tidings.lock())
    }
}

/// What the rest of the engine tells the news duty, and learns from it.
#[derive(Default)]
struct Tidings {
    /// Entries accepted lately, in case this device relays or is about to.
    recent: VecDeque<Recent>,
    /// How many entries have ever been added to `recent`.
    recent_count: u64,
    /// When the latest few entries that call for a ring were accepted.
    loud: VecDeque<Duration>,
    /// Until when this device's user counts as present.
    present_until: Duration,
    is_bystander: bool,
    relaying: bool,
    shares_sweeps: bool,
}

impl Tidings {
    fn loud_at(&self) -> Option<Duration> {
        self.loud.back().copied()
    }

    fn is_busy(&self, now: Duration, within: Duration) -> bool {
        self.loud.len() == pace::BUSY.0 && now < self.loud[0] + within
    }
}

struct Recent {
    at: Duration,
    log: Log,
    position: u64,
    /// `None` if it is too large for a digest, or is abridged.
    entry: Option<LogEntry>,
    abridged: Option<Box<AbridgedEntry>>,
}

/// The news duty's own state.
#[derive(Default)]
struct Listener {
    epoch: Option<EpochId>,
    /// When this device learned of each epoch that it has listened in, until that is `drained`.
    learned: BTreeMap<EpochId, Duration>,
    /// The other epochs that are open or just closed, and until when a relay may still be in each.
    former: BTreeMap<EpochId, Duration>,
    /// The latest epoch whose ancestors' logs have been read since nobody could add to them.
    drained: Option<EpochId>,
    bells: Bells,
    /// Set while some announced manifest may be unread. A sweep that starts later ends the watch.
    watch_until: Option<Duration>,
    active_at: Duration,
    swept_at: Option<Duration>,
    sampled_at: Duration,
    /// How often it has peeked at the logs between sweeps.
    peeks: usize,
    /// When spare closings were last looked for, or the newest epoch was noticed.
    spares_at: Duration,
    /// Writers that the bell named, and when.
    named: BTreeMap<DeviceId, Duration>,
    /// When this poll should have begun.
    due: Option<Duration>,
    strain: Strain,
    /// Whether the latest poll of the relays failed.
    has_failed: bool,
    /// The least pause between polls that the home stores' rate limits leave room for.
    thrifty_pause: Duration,
    /// The latest shortage that it allows for.
    short_at: Option<Duration>,
    /// How often they had run short by then.
    short_spells: u64,
    pool: Option<Pool>,
    /// As of this poll.
    attention: Attention,
    calm: Option<Calm>,
    /// Whether this watch is kept by relays.
    has_relays: bool,
    /// Whether it has left their bulletins unread since the previous poll.
    is_resting: bool,
    clocks_doubted_until: Duration,
    lanes: [Lane; LANES as usize],
    stream: Option<Stream>,
    backlog: Backlog,
}

impl State {
    /// The logs that a sweep must read, given the latest epoch whose ancestors have drained.
    fn logs_to_sweep(&self, drained: Option<EpochId>) -> BTreeSet<Log> {
        let (mut logs, drained) = (self.open_logs(), self.drained_epochs(drained));
        logs.retain(|(epoch, _)| !drained.contains(epoch));
        logs
    }

    /// Those ancestors, if their logs can no longer grow.
    fn drained_epochs(&self, below: Option<EpochId>) -> BTreeSet<EpochId> {
        let is_only_line = self.standing.open.len() > 1 && !self.authority.is_forked;
        let below = below.and_then(|epoch| self.epochs.records.get(&epoch));
        let below = below.filter(|_| is_only_line);
        below.map(|epoch| self.epochs.ancestors(epoch.id())).unwrap_or_default()
    }
}

impl Space {
    pub(crate) fn news(&self) -> News<'_> {
        News { kept: &self.news, reach: &self.reach, leases: &self.leases, space: self }
    }

    /// Notes entries that have just been accepted or saved.
    pub(crate) fn note_news<'a>(&self, entries: impl IntoIterator<Item = &'a Verified>) {
        self.news().note(entries);
    }
}

impl News<'_> {
    fn with<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        self.space.with(read)
    }

    fn staleness(&self) -> Duration {
        self.space.staleness()
    }

    fn clock(&self) -> &(dyn Runtime + 'static) {
        self.reach.runtime()
    }

    fn now(&self) -> Duration {
        self.reach.now()
    }

    /// Looks for news once, then waits until it is time to look again.
    #[boxed]
    pub(crate) async fn poll(&self) -> Result<()> {
        let listener = &mut *self.kept.listener.lock().await;
        self.poll_as(listener).await.inspect_err(|error| {
            self.reach.note_trouble();
            self.space.reader.is_unaided.change(|it| *it |= !error.is_waiting());
        })
    }

    async fn poll_as(&self, listener: &mut Listener) -> Result<()> {
        if listener.epoch.is_none() {
            self.leases.recheck_epoch().await?;
            // In a crowd the relays have the admins' entries, which may be megabytes of enrolments.
            if !self.with(State::has_quick_lane) {
                self.space.look_for_closings().await?;
            }
            listener.sampled_at = self.now();
            self.space.attend();
        }
        listener.attention = self.attention();
        let is_bystander = self.is_bystander(listener);
        self.kept.with(|tidings| tidings.is_bystander = is_bystander);
        self.reach.set_far(self.is_far());
        if listener.is_resting {
            // The relays may have moved on to new keys.
            self.leases.hold_epoch_for(BOARD_PAUSE).await?;
        }
        self.space.read_closings().await?;
        self.notice_epoch(listener);
        // After a rest the news comes first, or the closing would have its pages read for want of that.
        let has_rested = listener.is_resting;
        if !has_rested {
            self.look_for_spares(listener, listener.watch_until).await?;
        }
        let (began, rang) = (self.now(), self.space.rings().own);
        let relayed = self.uses_relays();
        let was_idle = listener.watch_until.is_none();
        let is_calm = relayed && !listener.has_relays && self.is_calm(listener);
        let bells = if was_idle || is_calm { self.listen(listener).await? } else { Bells::new() };
        let pause = match listener.watch_until {
            Some(_) if is_calm && Some(self.space.top().id()) != listener.epoch => Duration::ZERO,
            Some(_) if is_calm => {
                self.watch_calmly(listener, (bells, began)).await?.saturating_sub(began)
            }
            Some(_) if relayed => {
                (listener.has_relays, listener.calm) = (true, None);
                let watch_until = listener.watch_until;
                let pause = self.follow_relays(listener).await?;
                if has_rested {
                    self.look_for_spares(listener, watch_until).await?;
                }
                pause
            }
            Some(_) if listener.pool.is_some() => {
                self.share_sweeps(listener).await?.saturating_sub(began)
            }
            Some(_) => tokio::select! {
                biased;
                pause = self.watch_logs(listener, was_idle) => pause?,
                () = self.until_pool_is_due() => Duration::ZERO,
            },
            None => {
                self.space.mark_covered(began.saturating_sub(self.staleness()))?;
                self.sample_heads(listener).await?;
                self.idle_pause(listener, began)
            }
        };
        self.kept.is_dozing.change(|it| *it = listener.attention == Attention::Background);
        // Someone who has just saved is likely to get an answer soon.
        let idle = listener.watch_until.is_none();
        let due = began + pause.max(self.give_way_to_saves(listener, began));
        if idle || !relayed {
            (listener.has_relays, listener.is_resting, listener.calm) = (false, false, None);
        }
        listener.due =
            Some(due.max(self.now())).filter(|_| !idle && !listener.is_resting && !is_calm);
        while let Some(left) = due.checked_sub(self.now()).filter(|left| !left.is_zero()) {
            let changes = self.reach.changed.get();
            let stirred = idle && self.space.rings().own != rang;
            if stirred || Some(self.space.top().id()) != listener.epoch {
                listener.watch(self.now(), self.staleness());
                break;
            }
            if self.attention() > listener.attention && !listener.is_thrifty() {
                break;
            }
            self.clock().timeout(left, self.reach.changed.wait_for(|now| *now != changes)).await;
        }
        Ok(())
    }

    fn idle_pause(&self, listener: &Listener, began: Duration) -> Duration {
        let is_large = self.with(State::headcount) > SMALL_SPACE_DEVICES;
        let (quiet, delay) = (began.saturating_sub(listener.active_at), self.delay_with_slack());
        let fastest = if is_large { BOARD_PAUSE } else { self.direct_pauses().0 };
        let pause = match listener.attention {
            Attention::Present if !self.is_hard_pressed() && !listener.is_thrifty() => {
                return fastest.min(pace::ATTENTIVE_PAUSE);
            }
            Attention::Background => pace::longest_pause(delay),
            _ => pace::idle_pause(quiet, delay, fastest),
        };
        match is_large && quiet < pace::SCATTER_FOR {
            true => pause - self.clock().jitter(pause / 3),
            false => pause,
        }
    }

    /// How long after a sweep began a device that has all its news may rest.
    fn longest_rest(&self) -> Duration {
        pace::longest_pause(self.delay_with_slack() + pace::tail(self.reach.mean_latency()))
    }

    /// What a pause allows for.
    fn delay_with_slack(&self) -> Duration {
        self.news_delay() + pace::SLACK * u32::from(self.can_afford_slack())
    }

    /// When a device in the background of an active space must poll again.
    fn rest_until(&self) -> Duration {
        let swept_at = self.space.reader.covered().map(|at| at + self.staleness());
        swept_at.map_or(Duration::ZERO, |at| at + self.longest_rest())
    }

    /// The least pause before the next poll. Polls would use up all of a small allowance of requests.
    fn give_way_to_saves(&self, listener: &mut Listener, began: Duration) -> Duration {
        let homes = &self.space.top().stratum.homes;
        let (short_at, spells) = (self.reach.short_at(homes), self.reach.short_spells(homes));
        let was_short = std::mem::replace(&mut listener.short_at, short_at) != short_at;
        // A poll that sat out one long run of refusals met an outage, and must not rest as long again.
        let spells = spells.saturating_sub(std::mem::replace(&mut listener.short_spells, spells));
        let took = (self.now() - began).min(pace::SPELL_TIME_MAX * spells.min(100) as u32);
        let short = was_short.then_some(took);
        let pause = pace::thrifty_pause(listener.thrifty_pause, short, self.news_delay());
        listener.thrifty_pause = pause;
        self.reconsider_pool(listener, self.now() - began);
        // A shared sweep sets its own pace, unless even that is too much.
        if listener.pool.is_some() && took < pace::SHARED_POLL_TIME_MAX {
            return Duration::ZERO;
        }
        // A follower that came more rarely would need the digests that it had missed.
        let pause = if self.uses_relays() { pause.min(2 * BOARD_PAUSE) } else { pause };
        let pause = pause.max(short.map_or(Duration::ZERO, pace::overloaded_pause));
        // Devices that were refused together must not come back together.
        pause - self.clock().jitter(pause / 16)
    }

    fn route(&self) -> Route {
        let (devices, lease) = (self.with(State::headcount), self.reach.lease_length());
        match self.reach.is_far() {
            true => Route::Direct,
            false => pace::route(devices, self.staleness(), lease, self.reach.mean_latency()),
        }
    }

    fn is_far(&self) -> bool {
        let (quickest, latency) = (self.reach.quickest_round_trip(), self.reach.mean_latency());
        pace::is_far(self.with(State::headcount), quickest, latency)
            && self.reach.are_homes_at_ease()
    }

    /// Whether requests are so slow or scarce that news must make do with what the promise needs.
    fn is_hard_pressed(&self) -> bool {
        self.reach.mean_latency() > pace::SLOW_LATENCY || self.reach.are_homes_short()
    }

    fn uses_relays(&self) -> bool {
        self.route() != Route::Direct
    }

    /// A device keeps the long lease well after its link has recovered, so that counts only while it
    /// is needed.
    fn news_delay(&self) -> Duration {
        let lease = (4 * self.reach.best_round_trip()).max(self.space.announced_lease());
        pace::delay(self.staleness(), lease.min(self.reach.lease_length()))
    }

    /// Moves to a new epoch's bell. Writers in the old one ring a bell that this device no longer
    /// polls, so it watches until they must have stopped.
    ///
    /// A lane only changes its names. If a new epoch restarted any wait for a relay, rotations in
    /// quick succession would keep a dead one from being replaced.
    fn notice_epoch(&self, listener: &mut Listener) {
        let (top, now) = (self.space.top().id(), self.now());
        match listener.epoch.replace(top) {
            Some(before) if before == top => return,
            Some(_) => self.reach.note_trouble(),
            None => {}
        }
        (listener.bells, listener.swept_at, listener.spares_at) = (Bells::new(), None, now);
        listener.lanes.iter_mut().for_each(|lane| lane.finished = None);
        listener.calm = None;
        let (open, closed) = self.with(|it| (it.standing.open.clone(), it.standing.closed.clone()));
        // A revoked device can forge the old boards, so they count only while a lease can last there.
        let lapse = 2 * self.staleness() + self.with(|state| state.standing.epoch_lease);
        let drained_at = now + lapse.max(self.with(State::drain_time));
        // An epoch can be closed before the last boards that were put there show.
        listener.former.retain(|epoch, until| {
            *epoch != top && (open.contains(epoch) || closed.contains(epoch) && now < *until)
        });
        for epoch in open.iter().filter(|epoch| **epoch != top) {
            listener.former.entry(*epoch).or_insert(drained_at);
        }
        listener.learned.retain(|epoch, _| open.contains(epoch));
        listener.learned.insert(top, now);
        listener.watch(now, self.staleness());
        if open.len() > 1 {
            listener.watch_until = listener.watch_until.max(Some(drained_at));
        }
    }

    /// Looks for a closing that a clone has overwritten: while some history is missing, and as a
    /// watch ends.
    async fn look_for_spares(
        &self,
        listener: &mut Listener,
        watch_until: Option<Duration>,
    ) -> Result<()> {
        let now = self.now();
        let is_ending = watch_until.is_some_and(|until| now + pace::SPARE_PAUSE >= until);
        if now >= listener.spares_at + pace::SPARE_PAUSE
            && self.with(|s| s.standing.open.len() > 1 && (is_ending || s.lacks_history()))
        {
            self.space.read_spare_closings().await?;
            listener.spares_at = now;
        }
        Ok(())
    }

    /// About hourly, looks for grants and at a few logs, in case the bell was silenced.
    async fn sample_heads(&self, listener: &mut Listener) -> Result<()> {
        if self.now() < listener.sampled_at + pace::SAMPLE_PAUSE {
            return Ok(());
        }
        let lease = self.leases.recheck_epoch().await?;
        let logs = self
            .with(State::open_logs)
            .into_iter()
            .sample(&mut self.space.rng(), pace::SAMPLE_LOGS);
        let before = self.kept.with(|tidings| tidings.loud_at());
        self.space.scan(logs.into_iter().collect(), Need::Peek(self.reach.turn())).await?;
        if self.kept.with(|tidings| tidings.loud_at()) != before {
            self.reach.rare("a sample found news that the bell had not announced");
            self.space.ring(&lease).await?;
        }
        listener.sampled_at = self.now();
        Ok(())
    }

    fn note<'a>(&self, entries: impl IntoIterator<Item = &'a Verified>) {
        let (now, relayed) = (self.now(), self.uses_relays() || self.kept.is_relaying());
        let is_shared = !relayed && (self.kept.shares_sweeps() || self.reach.are_homes_short());
        let kept_for = if is_shared { pace::SHARED_RECENT_FOR } else { pace::RECENT_FOR };
        // Each of its devices would take two copies of an entry from the homes.
        let is_crowd = self.with(State::has_quick_lane);
        let abridges = is_crowd && self.kept.is_relaying();
        let entries = Vec::from_iter(entries.into_iter().map(|it| {
            let is_due = abridges && it.manifest.closing.is_some();
            (it, is_due.then(|| self.with(|state| state.abridge(it))).flatten())
        }));
        self.kept.with(|tidings| {
            for (Verified { entry, manifest }, abridged) in entries {
                if is_loud(manifest) {
                    tidings.loud.push_back(now);
                    tidings.loud.drain(..tidings.loud.len().saturating_sub(pace::BUSY.0));
                }
                if relayed || is_shared {
                    let most = match manifest.closing {
                        _ if is_crowd => pace::DIGEST_BYTES_MAX,
                        Some(_) => pace::CLOSING_BYTES_MAX,
                        None => pace::ENTRY_BYTES_MAX,
                    };
                    let entry = (abridged.is_none() && relay::size_of(entry) <= most)
                        .then(|| entry.clone());
                    let (log, position) = ((manifest.epoch, manifest.author), manifest.position);
                    tidings.recent.push_back(Recent { at: now, log, position, entry, abridged });
                    tidings.recent_count += 1;
                }
            }
            let is_old = |recent: &mut Recent| recent.at + kept_for < now;
            while tidings.recent.pop_front_if(is_old).is_some() {}
            let excess = tidings.recent.len().saturating_sub(pace::RECENT_ENTRIES_MAX);
            tidings.recent.drain(..excess);
        });
    }

    /// Records a sweep of every log that began at `began`, and returns whether it ends the watch.
    fn swept(&self, listener: &mut Listener, began: Duration) -> Result<bool> {
        listener.swept_at = Some(began);
        self.note_swept(listener, began)?;
        Ok(listener.watch_until.is_none_or(|until| began >= until))
    }

    /// Records that this device has all that somebody's sweep from `began` on has found.
    fn note_swept(&self, listener: &mut Listener, began: Duration) -> Result<()> {
        // Under a rate limit the writers may hold the long epoch lease.
        let longer = if listener.is_thrifty() { SLOW_EPOCH_LEASE } else { Duration::ZERO };
        let drain_time = self.with(State::drain_time) + longer;
        let drained = listener.learned.extract_if(.., |_, at| began >= *at + drain_time);
        listener.drained = drained.map(|(epoch, _)| epoch).max().or(listener.drained);
        self.space.mark_covered(began.saturating_sub(self.staleness()))
    }
}

impl Listener {
    /// Whether a rate limit is holding the polls back.
    fn is_thrifty(&self) -> bool {
        self.thrifty_pause > pace::DIRECT_PAUSE || self.pool.is_some()
    }

    /// Watches until whatever a ring sent before `now` announces must be visible.
    fn watch(&mut self, now: Duration, staleness: Duration) {
        self.watch_until = self.watch_until.max(Some(now + RING_COVERS + staleness));
        self.active_at = now;
    }
}
