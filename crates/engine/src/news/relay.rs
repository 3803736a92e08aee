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

use super::{
    Listener,
    pace::{
        self, COMPLETE_EVERY, DIGEST_BYTES_MAX, DIGEST_PAUSE, HOT_FOR, LOGS_ALWAYS_LISTED,
        RELAY_RING_PAUSE, SWEEP_PAUSE,
    },
};
use crate::{Error, Result, Space, logs::Log, reach::Need, state::State, tasks::Signal};

/// A sweep is spread over this many slices, with a look at recent writers in each.
const SLICES: u32 = 2;
/// A slice does without that look if the one before has run this far into it.
const HOT_LATENESS_MAX: Duration = Duration::from_secs(1);
/// A relay that has not finished a sweep for this long leaves the lane to another.
const SWEEP_OVERDUE: Duration = Duration::from_secs(25);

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

impl Space {
    /// Relays in a lane until the space goes quiet or another device has the lane.
    pub(super) async fn relay(&self, listener: &mut Listener, lane: u8) -> Result<()> {
        self.reach.rare("a device became a relay");
        let _flag = Relaying::raise(self);
        let mut rng = self.rng();
        // Rivals start far apart, so that they seldom overwrite each other's digests.
        let first = rng.random_range(0..1 << 20);
        let term = Term {
            id: Hash::random(&mut rng),
            lane,
            replaced: listener.lanes[usize::from(lane)].latest(),
            began: self.wall(),
            first,
            progress: Mutex::new(Progress { next: first, published: 0 }),
        };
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

    async fn keep_sweeping(&self, listener: &mut Listener, sweeps: &Signal<Sweeps>) -> Error {
        let (started, mut previous) = (self.now(), None);
        for turn in 0.. {
            let began = self.now();
            // Two peeks in a row are as good as a quorum, at half the requests.
            let earlier =
                previous.filter(|_| listener.watch_until.is_some_and(|until| began < until));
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
                    self.clock().sleep_until(began + SWEEP_PAUSE).await;
                }
                Err(error)
                    if self.now() > sweeps.get().began.unwrap_or(started) + SWEEP_OVERDUE =>
                {
                    return error;
                }
                Err(_) => self.clock().sleep(DIGEST_PAUSE / 4).await,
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
        let mut swept = self.logs_to_sweep(listener);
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
        let newcomers = &self.logs_to_sweep(listener) - swept;
        swept.extend(&newcomers);
        self.scan(newcomers, Need::Quorum).await
    }

    /// Publishes on time whatever the sweep is doing, so that a slow sweep is not taken for death.
    async fn keep_publishing(&self, term: &Term, sweeps: &Signal<Sweeps>) -> Result<()> {
        loop {
            let (began, lease) = (self.now(), self.hold_epoch().await?);
            let stratum = &lease.epoch.stratum;
            let Sweeps { began: swept, finished } = sweeps.get();
            // A relay that ended just before a rotation stops with none of the new bell covered.
            let finished = finished
                .map(|(epoch, bells)| if epoch == stratum.id { bells } else { Bells::new() });
            let (rang, loud_at) = self.news.with(|tidings| (tidings.rang, tidings.loud_at));
            let rang = rang.filter(|(epoch, _)| *epoch == stratum.id).map(|(_, at)| at);
            let digest = self.next_digest(term, finished.is_some());
            // Entries of a later epoch must not go under this one's keys. Readers fetch them instead.
            if self.top().id() != stratum.id {
                continue;
            }
            let slot = stratum.key.digest(term.lane, digest.number % DIGEST_SLOTS);
            let sealed = slot.seal(&digest, &mut self.rng());
            let board = Board {
                relay: self.me,
                first: term.first,
                time: self.wall(),
                lag: swept.map(|at| began.saturating_sub(at)),
                rang_ago: rang.map(|at| began.saturating_sub(at)),
                finished,
                digest,
            };
            let place = stratum.key.board(term.lane);
            // While writers are busy, the relay rings for them all.
            let busy =
                loud_at.is_some_and(|at| began < at + RELAY_RING_PAUSE) && board.finished.is_none();
            let rings = busy && rang.is_none_or(|at| began >= at + RELAY_RING_PAUSE);
            let (slot_put, board_put, _) = tokio::join!(
                biased;
                self.put_leased(&lease, slot.name, sealed),
                self.put_leased(&lease, place.name, place.seal(&board, &mut self.rng())),
                async { if rings { self.ring(&lease).await } else { Ok(()) } },
            );

            slot_put.and(board_put)?;
            if board.finished.is_some() {
                return Ok(());
            }

            let first_sweep_done = sweeps
                .wait_for(|now| now.began.is_some() && swept.is_none() || now.finished.is_some());
            tokio::select! {
                biased;
                () = self.clock().sleep_until(began + DIGEST_PAUSE) => {}
                _ = first_sweep_done => {}
            }
        }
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
