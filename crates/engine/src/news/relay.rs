//! Relaying: reading every log on behalf of the other devices, and publishing digests.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    Hash,
    epoch::EpochId,
    manifest::{LogEntry, Vector},
    news::{Bells, Board, DIGEST_SLOTS, Digest},
};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;

use super::{
    Listener,
    pace::{
        self, COMPLETE_EVERY, DIGEST_BYTES_MAX, DIGEST_PAUSE, HOT_FOR, LOGS_ALWAYS_LISTED,
        RELAY_RING_PAUSE, Route, SWEEP_PAUSE,
    },
};
use crate::{
    Error, Result, Space, StoreErrorKind, logs::Log, reach::Need, state::State, tasks::Signal,
};

/// A sweep is spread over this many slices, with a look at recent writers in each.
const SLICES: u32 = 2;
/// A slice does without that look if the one before has run this far into it.
const HOT_LATENESS_MAX: Duration = Duration::from_secs(1);
/// A relay that has not finished a sweep, or not put a board, for this long leaves the lane to another.
/// Until then it keeps trying: an outage ends for everyone at once, and a takeover would take longer.
const OVERDUE: Duration = Duration::from_secs(25);
const RETRY_PAUSE: Duration = Duration::from_millis(750);

/// A relay that has published this many digests does not yield to a newcomer.
const ESTABLISHED_AFTER: u32 = 4;
/// The pause between looks for a rival: by a newcomer, and by an established relay.
const RIVAL_PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];

/// One relay's time in one lane. It goes on from epoch to epoch.
struct Term {
    id: Hash,
    lane: u8,
    /// The term and digest number of the board that this one took over from. It may still be served.
    replaced: Option<(Hash, u32)>,
    /// When it began, by the wall clock.
    began: u64,
    first: u32,
    progress: Mutex<Progress>,
}

/// How far a term has come.
struct Progress {
    /// The number of its next digest.
    next: u32,
    /// How many of the recent entries have been published.
    published: u64,
}

/// What the sweeping half of a relay tells the publishing half.
#[derive(Clone, Default)]
struct Sweeps {
    /// When the latest complete sweep began.
    began: Option<Duration>,
    /// An epoch's bell values that are covered, once there is nothing left to watch for.
    finished: Option<(EpochId, Bells)>,
}

pub(super) fn size_of(entry: &LogEntry) -> usize {
    entry.carried.iter().chain([&entry.manifest]).map(|manifest| manifest.size()).sum()
}

/// The lower of two new terms wins, so this favours the device that begins to sweep first.
fn term_id(sweeps_at: Duration, mut random: Hash) -> Hash {
    random.0[..8].copy_from_slice(&(sweeps_at.as_millis() as u64).to_be_bytes());
    random
}

/// Whether the stores are up, and would turn any relay away.
fn is_refusal(error: &Error) -> bool {
    let kinds = [StoreErrorKind::Full, StoreErrorKind::Refused];
    matches!(error, Error::Unavailable { cause, .. } if kinds.contains(&cause.kind))
        || !error.is_transient()
}

impl Space {
    /// Relays in a lane until the space goes quiet or another device has the lane. With a `pause`, it
    /// first only claims the lane, and looks that long for a better claim.
    pub(super) async fn relay(
        &self,
        listener: &mut Listener,
        lane: u8,
        pause: Duration,
    ) -> Result<()> {
        let mut rng = self.rng();
        // Rivals start far apart, so that they seldom overwrite each other's digests.
        let first = rng.random_range(1..1 << 20);
        let term = Term {
            id: term_id(self.clock().wall() + pause, Hash::random(&mut rng)),
            lane,
            replaced: listener.lanes[usize::from(lane)].latest(),
            began: self.wall(),
            first,
            progress: Mutex::new(Progress { next: first, published: 0 }),
        };
        if !pause.is_zero() {
            let claim =
                async { tokio::join!(biased; self.claim(&term), self.clock().sleep(pause)) };
            tokio::select! {
                biased;
                () = self.until_outranked(&term) => return Ok(()),
                _ = claim => {}
            }
        }
        self.reach.rare("a device became a relay");
        let _flag = Relaying::raise(self);
        listener.watch(self.now(), self.staleness());
        let sweeps = Signal::new(Sweeps::default());
        let pause = pace::own_sweep_pause(self.with(State::headcount), self.news_delay());
        let may_sweep_alone = listener.swept_at.is_none_or(|at| at + pause <= self.now());
        let publishing = async {
            let result = self.keep_publishing(&term, &sweeps).await;
            // Full stores still serve what was saved before, and no other relay can bring it either.
            if result.is_err() && may_sweep_alone {
                sweeps.wait_for(|sweeps| sweeps.began.is_some()).await;
            }
            result
        };
        tokio::select! {
            biased;
            () = self.until_outranked(&term) => Ok(()),
            result = publishing => result,
            error = self.keep_sweeping(listener, &sweeps) => Err(error),
        }
    }

    /// Puts a board that brings nothing, and is a term of one digest to its readers.
    async fn claim(&self, term: &Term) -> Result<()> {
        let lease = self.hold_epoch().await?;
        let (first, (entries, logs)) = (term.first - 1, Default::default());
        let digest = Digest { term: term.id, number: first, entries, logs, complete: false };
        let (relay, time) = (self.me, self.wall());
        let board = Board { relay, first, time, lag: None, rang_ago: None, finished: None, digest };
        let place = lease.epoch.stratum.key.board(term.lane);
        let (space, board) = (self.clone(), place.seal(&board, &mut self.rng()));
        // If it fails, more devices sweep for a moment.
        self.reach.spawn(async move { drop(space.put_leased(&lease, place.name, board).await) });
        Ok(())
    }

    async fn keep_sweeping(&self, listener: &mut Listener, sweeps: &Signal<Sweeps>) -> Error {
        let (started, mut previous) = (self.now(), None);
        for turn in 0.. {
            let began = self.now();
            let is_pressed = self.route() == Route::Guarded;
            // Two peeks in a row are as good as a quorum, at half the requests and twice the wait.
            let is_watching = listener.watch_until.is_some_and(|until| began < until);
            let earlier = previous.filter(|_| is_watching && !is_pressed);
            let need = earlier.map_or(Need::Quorum, |_| Need::Peek(turn));
            let proven = earlier.unwrap_or(began);
            let swept =
                self.sweep(listener, need).await.and_then(|()| self.swept(listener, proven));
            previous = swept.is_ok().then_some(began);
            match swept {
                Ok(ended) => {
                    let finished = listener
                        .epoch
                        .filter(|_| ended)
                        .map(|epoch| (epoch, listener.bells.clone()));
                    sweeps.change(|sweeps| *sweeps = Sweeps { began: Some(proven), finished });
                    if ended {
                        break;
                    }
                    let pause = if is_pressed { DIGEST_PAUSE } else { SWEEP_PAUSE };
                    self.clock().sleep_until(began + pause).await;
                }
                Err(error) if self.now() > sweeps.get().began.unwrap_or(started) + OVERDUE => {
                    return error;
                }
                Err(_) => self.clock().sleep(RETRY_PAUSE).await,
            }
        }
        std::future::pending().await
    }

    /// Reads every log once. Peeks are spread out. A quorum sweep is not, since others wait for it.
    ///
    /// A scan lasts as long as its longest log takes, which for a busy writer is many round trips.
    /// So recent writers are read apart from the rest, and no scan waits for another.
    async fn sweep(&self, listener: &mut Listener, need: Need) -> Result<()> {
        self.notice_epoch(listener);
        let mut swept = self.with(|state| state.logs_to_sweep(listener.drained));
        let hot = &swept & &self.hot_logs(listener, HOT_FOR[1]);
        let cold = &swept - &hot;
        let slices = if need == Need::Quorum { 1 } else { SLICES };
        let starts = Vec::from_iter((0..slices).map(|it| self.now() + SWEEP_PAUSE * it / slices));
        let read_cold = (0..).zip(&starts).map(async |(slice, start)| {
            self.clock().sleep_until(*start).await;
            let logs = cold.iter().filter(|log| u32::from(log.1.0[0]) % slices == slice);
            self.scan(logs.copied().collect(), need).await
        });
        let read_hot = async {
            for start in starts.iter().filter(|start| self.now() < **start + HOT_LATENESS_MAX) {
                self.clock().sleep_until(*start).await;
                self.scan(hot.clone(), need).await?;
            }
            Ok(())
        };
        // Everyone's news of a new epoch's logs waits for this device to find that epoch.
        let look = async {
            let mut result = Ok(());
            for start in &starts {
                self.clock().sleep_until(*start).await;
                let (bell, epoch) =
                    tokio::join!(biased; self.listen(listener), self.recheck_epoch());
                let newcomers = self.read_newcomers(listener, &mut swept).await;
                result = result.and(bell).and(epoch).and(newcomers);
            }
            result
        };
        let (cold, hot, looked) = tokio::join!(biased; join_all(read_cold), read_hot, look);
        let newcomers = self.read_newcomers(listener, &mut swept).await;
        cold.into_iter().chain([hot, looked, newcomers]).collect()
    }

    /// Adds to a sweep the logs that a new epoch or a new device has brought.
    async fn read_newcomers(
        &self,
        listener: &mut Listener,
        swept: &mut BTreeSet<Log>,
    ) -> Result<()> {
        self.notice_epoch(listener);
        let newcomers = &self.with(|state| state.logs_to_sweep(listener.drained)) - swept;
        swept.extend(&newcomers);
        self.scan(newcomers, Need::Quorum).await
    }

    /// Publishes on time whatever the sweep is doing, so that a slow sweep is not taken for death.
    async fn keep_publishing(&self, term: &Term, sweeps: &Signal<Sweeps>) -> Result<()> {
        let mut published_at = self.now();
        loop {
            let (began, latest, before) =
                (self.now(), sweeps.get(), term.progress.lock().published);
            let (was_swept, is_last) = (latest.began.is_some(), latest.finished.is_some());
            if let Err(error) = self.publish_board(term, latest).await {
                if is_refusal(&error) || self.now() > published_at + OVERDUE {
                    return Err(error);
                }
                // The next digest repeats these entries, so that nobody need look for this one.
                term.progress.lock().published = before;
                self.clock().sleep(RETRY_PAUSE).await;
                continue;
            }
            if is_last {
                return Ok(());
            }
            published_at = self.now();
            let first_sweep_done =
                sweeps.wait_for(|now| now.began.is_some() && !was_swept || now.finished.is_some());
            tokio::select! {
                biased;
                () = self.clock().sleep_until(began + DIGEST_PAUSE) => {}
                _ = first_sweep_done => {}
            }
        }
    }

    /// Puts the term's next digest, in its slot and on the board.
    async fn publish_board(&self, term: &Term, sweeps: Sweeps) -> Result<()> {
        let lease = self.hold_epoch().await?;
        let (began, stratum) = (self.now(), &lease.epoch.stratum);
        // A relay that ended just before a rotation stops with none of the new bell covered.
        let finished = sweeps
            .finished
            .map(|(epoch, bells)| if epoch == stratum.id { bells } else { Bells::new() });
        let (rang, loud_at) = self.news.with(|tidings| (tidings.rang, tidings.loud_at));
        let rang = rang.filter(|(epoch, _)| *epoch == stratum.id).map(|(_, at)| at);
        let digest = self.next_digest(term, finished.is_some());
        // Entries of a later epoch must not go under this one's keys.
        if self.top().id() != stratum.id {
            return Err(Error::Waiting("the keys changed during a write"));
        }
        let slot = stratum.key.digest(term.lane, digest.number % DIGEST_SLOTS);
        let sealed_digest = slot.seal(&digest, &mut self.rng());
        // While writers are busy, the relay rings for them all.
        let busy = loud_at.is_some_and(|at| began < at + RELAY_RING_PAUSE) && finished.is_none();
        let rings = busy && rang.is_none_or(|at| began >= at + RELAY_RING_PAUSE);
        let board = Board {
            relay: self.me,
            first: term.first,
            time: self.wall(),
            lag: sweeps.began.map(|at| began.saturating_sub(at)),
            rang_ago: rang.map(|at| began.saturating_sub(at)),
            finished,
            digest,
        };
        let place = stratum.key.board(term.lane);
        let (space, sealed_board) = (self.clone(), place.seal(&board, &mut self.rng()));
        let (report, outcome) = oneshot::channel();
        // Only the board is waited for, and not until a time-out: the next may get through at once.
        self.reach.spawn(async move {
            let _ = tokio::join!(
                biased;
                space.put_leased(&lease, slot.name, sealed_digest),
                async { report.send(space.put_leased(&lease, place.name, sealed_board).await) },
                async { if rings { space.ring(&lease).await } else { Ok(()) } },
            );
        });
        let outcome = self.clock().timeout(DIGEST_PAUSE + self.reach.patience(), outcome).await;
        outcome.and_then(Result::ok).unwrap_or(Err(Error::Waiting("the home stores answer slowly")))
    }

    /// Returns once the lane shows a rival with a better claim. A newcomer looks often, because many
    /// may have stepped in at once, and each is reading every log.
    ///
    /// This runs beside the publishing, so that a relay that is slow to publish still gives way.
    async fn until_outranked(&self, term: &Term) {
        let patience = pace::relay_patience(self.news_delay()).as_secs();
        loop {
            let established = term.progress.lock().next - term.first > ESTABLISHED_AFTER;
            let outranks = |board: &Board| {
                let (id, number) = (board.digest.term, board.digest.number);
                let theirs = number - board.first >= ESTABLISHED_AFTER;
                // A board's age is counted to the takeover, since under load all of them come late.
                let is_dead = term.replaced.is_some_and(|(old, last)| old == id && number <= last)
                    || !established && term.began.saturating_sub(board.time) > patience;
                let is_rival = id != term.id && board.finished.is_none() && !is_dead;
                is_rival && (!theirs, id) < (!established, term.id)
            };
            self.clock().sleep(RIVAL_PAUSES[usize::from(established)]).await;
            let boards = self.read_boards(&self.top().stratum, term.lane, Need::Quorum).await;
            if boards.is_ok_and(|boards| boards.iter().any(outranks)) {
                return;
            }
        }
    }

    /// What has been accepted since the term's previous digest.
    fn next_digest(&self, term: &Term, is_last: bool) -> Digest {
        let mut progress = term.progress.lock();
        let number = progress.next;
        progress.next += 1;
        let (mut entries, mut logs, mut bytes) =
            (Vec::new(), BTreeMap::<EpochId, Vector>::new(), 0);
        let overflowed = self.news.with(|tidings| {
            let (recent, count) = (&tidings.recent, tidings.recent_count);
            let fresh = (count - std::mem::replace(&mut progress.published, count)) as usize;
            for recent in recent.iter().skip(recent.len().saturating_sub(fresh)) {
                match recent.entry.as_ref().filter(|_| bytes < DIGEST_BYTES_MAX) {
                    Some(entry) => {
                        bytes += size_of(entry);
                        entries.push(entry.clone());
                    }
                    None => {
                        _ = logs
                            .entry(recent.log.0)
                            .or_default()
                            .insert(recent.log.1, recent.position + 1)
                    }
                }
            }
            fresh > recent.len()
        });
        let all = self.with(|state| state.saved_log_lengths());
        let complete = overflowed
            || is_last
            || (number - term.first).is_multiple_of(COMPLETE_EVERY)
            || all.values().map(Vector::len).sum::<usize>() <= LOGS_ALWAYS_LISTED;
        let logs = if complete { all } else { logs }.into_iter().collect();
        Digest { term: term.id, number, entries, logs, complete }
    }
}

/// Shows in the status that this device relays.
struct Relaying<'a>(&'a Space);

impl<'a> Relaying<'a> {
    fn raise(space: &'a Space) -> Self {
        space.news.with(|tidings| tidings.relaying = true);
        Self(space)
    }
}

impl Drop for Relaying<'_> {
    fn drop(&mut self) {
        self.0.news.with(|tidings| tidings.relaying = false);
    }
}
