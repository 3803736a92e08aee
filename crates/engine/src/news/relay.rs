//! Relaying: reading every log on behalf of the other devices, and publishing digests.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Hash, Name,
    epoch::{EpochId, Stratum},
    manifest::{LogEntry, Vector},
    news::{ABRIDGED_MAX, Bells, Board, Bulletin, DIGEST_SLOTS, Digest, ROUND_UP_BULLETINS},
};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;

use super::{
    Listener, News, NewsState,
    crowd::QUICK_LANE,
    groups::Groups,
    pace::{self, BOARD_PAUSE, BULLETINS_KEPT, DIGEST_BYTES_MAX, DIGEST_PAUSE, RELAY_RING_PAUSE},
    round_up::Latest,
    second_relay::FirstRelay,
    volumes::Loose,
};
use crate::{
    Error, Result, StoreErrorKind, Traffic,
    logs::Log,
    placement::{MIRRORED_LANE, Placement},
    reach::Need,
    state::State,
    tasks::Signal,
};

/// A relay that has not finished a sweep, or not put a board, for this long leaves the lane to another.
/// Until then it keeps trying: an outage ends for everyone at once, and a takeover would take longer.
const OVERDUE: Duration = Duration::from_secs(25);
const RETRY_PAUSE: Duration = Duration::from_millis(750);

/// The longest that a relay goes without a look for new keys, unless it is hard pressed.
const LOOK_PAUSE: Duration = Duration::from_millis(2_500);

/// A relay that has published this many digests does not yield to a newcomer.
const ESTABLISHED_AFTER: u32 = 8;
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
    latest: Mutex<Latest>,
    /// How far its relay has saved in each epoch that it has seen as the newest.
    own_lengths: Mutex<BTreeMap<EpochId, u64>>,
    loose: Mutex<Loose>,
    first_relay: Mutex<FirstRelay>,
}

/// How far a term has come.
#[derive(Clone, Copy)]
struct Progress {
    /// The number of its next digest.
    next: u32,
    /// How many of the recent entries have been published.
    published: u64,
    /// When the next is to be sent.
    due: Duration,
}

/// What the sweeping part of a relay tells the others.
#[derive(Clone, Default)]
pub(super) struct Sweeps {
    /// When the latest complete sweep began.
    pub began: Option<Duration>,
    /// As the listener had them by then.
    pub named: BTreeMap<DeviceId, Duration>,
    pub drained: Option<EpochId>,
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
    let kinds = [StoreErrorKind::Full, StoreErrorKind::Refused, StoreErrorKind::Rejected];
    matches!(error, Error::Unavailable { cause, .. } if kinds.contains(&cause.kind))
        || !error.is_transient()
}

impl News<'_> {
    /// Relays in a lane until the space goes quiet or another device has the lane. With a `pause`, it
    /// first only claims the lane, and looks that long for a better claim.
    #[boxed]
    pub(super) async fn relay(
        &self,
        listener: &mut Listener,
        lane: u8,
        pause: Duration,
    ) -> Result<()> {
        let mut rng = self.space.rng();
        // Rivals start far apart, so that they seldom overwrite each other's digests.
        let first = rng.random_range(1..1 << 20);
        let term = Term {
            id: term_id(self.clock().wall() + pause, Hash::random(&mut rng)),
            lane,
            replaced: listener.lanes[usize::from(lane)].latest(),
            began: self.space.wall(),
            first,
            progress: Mutex::new(Progress { next: first, published: 0, due: Duration::ZERO }),
            latest: Mutex::default(),
            own_lengths: Mutex::default(),
            loose: Mutex::default(),
            first_relay: Mutex::default(),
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
        let _flag = Relaying::raise(self.kept);
        listener.watch(self.now(), self.staleness());
        let (sweeps, next_put) = (Signal::new(Sweeps::default()), Signal::new(Duration::ZERO));
        let pause = pace::own_sweep_pause(self.with(State::headcount), self.news_delay());
        let may_sweep_alone = listener.swept_at.is_none_or(|at| at + pause <= self.now());
        let publishing = async {
            let result = self.keep_publishing(&term, &sweeps, &next_put).await;
            // Full stores still serve what was saved before, and no other relay can bring it either.
            if result.is_err() && may_sweep_alone {
                sweeps.wait_for(|sweeps| sweeps.began.is_some()).await;
            }
            result
        };
        tokio::select! {
            biased;
            () = self.until_outranked(&term) => return Ok(()),
            result = publishing => return result,
            has_calmed = self.keep_sweeping(listener, lane, &sweeps) => if !has_calmed? {
                return Ok(());
            },
            never = self.keep_looking() => never,
            never = self.keep_gathering(lane, &sweeps, &next_put, &term.first_relay) => never,
            never = self.keep_volumes(lane, &term.loose) => never,
            never = self.keep_following(lane, &term.first_relay) => never,
        }
        self.calm_down(listener, lane).await
    }

    /// Puts a board that brings nothing, and is a term of one digest to its readers.
    async fn claim(&self, term: &Term) -> Result<()> {
        let lease = self.leases.hold_epoch().await?;
        let first = term.first - 1;
        let digest = Digest { term: term.id, number: first, ..Digest::default() };
        let (relay, time) = (self.space.me, self.space.wall());
        let board = Board { relay, first, time, lag: None, rang_ago: None, finished: None, digest };
        let place = Placement::of(&lease.epoch.stratum).board(term.lane).place;
        let (space, board) = (self.space.clone(), place.seal(&board, &mut self.space.rng()));
        // If it fails, more devices sweep for a moment.
        self.reach.spawn(async move { drop(space.put_leased(&lease, place.name, board).await) });
        Ok(())
    }

    /// Looks for new keys while a sweep is slow to, so that no bulletin waits for a lease.
    async fn keep_looking(&self) -> ! {
        loop {
            self.clock().sleep(DIGEST_PAUSE / 3).await;
            // A crowd's saves have waited for the keys that are coming, and now wait for this device.
            let is_urgent = self.with(|state| {
                state.has_quick_lane() && (!state.standing.is_clean() || self.leases.is_held())
            });
            let pause = if is_urgent { Duration::ZERO } else { LOOK_PAUSE };
            let is_due = self.leases.looked_at().is_none_or(|at| at + pause <= self.now());
            if is_due && !self.is_hard_pressed() {
                // What fails here fails in the sweep too.
                let _ = self.leases.recheck_epoch().await;
            }
        }
    }

    /// Ends once this relay should stop, and says whether the space needs none at all.
    async fn keep_sweeping(
        &self,
        listener: &mut Listener,
        lane: u8,
        sweeps: &Signal<Sweeps>,
    ) -> Result<bool> {
        let (started, mut groups) = (self.now(), Groups::default());
        loop {
            let began = self.now();
            let swept =
                self.sweep(listener, &mut groups).await.and_then(|()| self.swept(listener, began));
            match swept {
                Ok(ended) => {
                    let finished = listener
                        .epoch
                        .filter(|_| ended)
                        .map(|epoch| (epoch, listener.bells.clone()));
                    let (named, drained) = (listener.named.clone(), listener.drained);
                    sweeps
                        .change(|it| *it = Sweeps { began: Some(began), named, drained, finished });
                    if ended {
                        break;
                    }
                    let has_calmed = self.has_calmed(listener, lane, started).await;
                    if has_calmed || self.should_hand_over(lane, started) {
                        return Ok(has_calmed);
                    }
                    let pause = pace::relay_sweep_pause(
                        self.route(),
                        self.staleness(),
                        self.with(State::headcount),
                    );
                    let due = listener
                        .watch_until
                        .unwrap_or_default()
                        .clamp(began + BOARD_PAUSE, began + pause);
                    self.clock().sleep_until(due).await;
                }
                Err(error) if self.now() > sweeps.get().began.unwrap_or(started) + OVERDUE => {
                    return Err(error);
                }
                Err(_) => self.clock().sleep(RETRY_PAUSE).await,
            }
        }
        std::future::pending().await
    }

    /// Reads every log that may have grown.
    async fn sweep(&self, listener: &mut Listener, groups: &mut Groups) -> Result<()> {
        self.notice_epoch(listener);
        let mut swept = self.with(|state| state.logs_to_sweep(listener.drained));
        let (began, all) = (self.now(), swept.clone());
        let read = async {
            let silent = self.silent_logs(groups, all.clone(), began).await?;
            self.space.scan(&all - &silent, Need::Quorum).await.map(|()| groups.note_swept(began))
        };
        // Everyone's news of a new epoch's logs waits for this device to find that epoch.
        let look = async {
            let (bell, epoch) =
                tokio::join!(biased; self.listen(listener), self.leases.recheck_epoch());
            let newcomers = self.read_newcomers(listener, &mut swept).await;
            bell.and(epoch).and(newcomers)
        };
        let (read, looked) = tokio::join!(biased; read, look);
        read.and(looked).and(self.read_newcomers(listener, &mut swept).await)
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
        self.space.scan(newcomers, Need::Quorum).await
    }

    /// Publishes on time whatever the sweep is doing, so that a slow sweep is not taken for death.
    async fn keep_publishing(
        &self,
        term: &Term,
        sweeps: &Signal<Sweeps>,
        next_put: &Signal<Duration>,
    ) -> Result<()> {
        let (mut published_at, mut board_due) = (self.now(), Duration::ZERO);
        let mut puts = FuturesUnordered::new();
        loop {
            let (began, latest) = (self.now(), sweeps.get());
            let (was_swept, is_last) = (latest.began.is_some(), latest.finished.is_some());
            let has_board = began + DIGEST_PAUSE / 2 >= board_due || is_last;
            // Readers ask for a bulletin when it is due, so none waits for the put before it.
            let outcome = match self.publish_news(term, latest, has_board).await {
                Ok(put) if is_last => put.await.map(|()| None),
                outcome => outcome.map(Some),
            };
            match outcome {
                Ok(None) => return Ok(()),
                Ok(Some(put)) => puts.push(put),
                Err(error) if is_refusal(&error) || self.now() > published_at + OVERDUE => {
                    return Err(error);
                }
                Err(_) => {
                    self.clock().sleep(RETRY_PAUSE).await;
                    continue;
                }
            }
            let (now, due) = (self.now(), term.progress.lock().due);
            board_due = if has_board { now + BOARD_PAUSE } else { board_due };
            next_put.change(|at| *at = due);
            loop {
                let is_urgent =
                    |it: &Sweeps| it.began.is_some() && !was_swept || it.finished.is_some();
                tokio::select! {
                    biased;
                    Some(outcome) = puts.next() => match outcome {
                        Ok(()) => published_at = self.now(),
                        Err(error) if is_refusal(&error) || self.now() > published_at + OVERDUE => {
                            return Err(error);
                        }
                        Err(_) => board_due = Duration::ZERO,
                    },
                    _ = sweeps.wait_for(is_urgent) => break board_due = Duration::ZERO,
                    () = self.clock().sleep_until(due) => break,
                }
            }
        }
    }

    /// Begins to put the term's next bulletin, and its board if `has_board`. The future that it
    /// returns says how that went.
    async fn publish_news(
        &self,
        term: &Term,
        sweeps: Sweeps,
        has_board: bool,
    ) -> Result<impl Future<Output = Result<()>>> {
        let lease = self.leases.hold_epoch().await?;
        let (began, stratum) = (self.now(), &lease.epoch.stratum);
        // A relay that ended just before a rotation stops with none of the new bell covered.
        let finished = sweeps
            .finished
            .map(|(epoch, bells)| if epoch == stratum.id { bells } else { Bells::new() });
        let (rang, loud_at) =
            (self.space.rings().latest, self.kept.with(|tidings| tidings.loud_at()));
        let rang = rang.filter(|(epoch, _)| *epoch == stratum.id).map(|(_, at)| at);
        let mut progress = *term.progress.lock();
        let mut listed = self.with(|state| state.saved_log_lengths());
        let digest = self.next_digest(term.id, &mut progress);
        self.leave_out_carried(&mut listed, &mut term.own_lengths.lock());
        let mut entries = self.few_recent_entries();
        // Entries of a later epoch must not go under this one's keys.
        if self.space.top().id() != stratum.id {
            return Err(Error::Waiting("the keys changed during a write"));
        }
        let is_crowded = self.with(State::headcount) > pace::QUICK_READERS_MAX;
        let period = if is_crowded || self.is_hard_pressed() {
            BOARD_PAUSE
        } else {
            pace::bulletin_pause(self.reach.mean_latency())
        };
        *term.progress.lock() = Progress { due: began + period, ..progress };
        // While writers are busy, the relay rings for them all.
        let busy = loud_at.is_some_and(|at| began < at + RELAY_RING_PAUSE) && finished.is_none();
        let rings = busy && has_board && rang.is_none_or(|at| began >= at + RELAY_RING_PAUSE);
        let ago = |at: Option<Duration>| at.map(|at| began.saturating_sub(at));
        let (number, lag, rang_ago) = (digest.number, ago(sweeps.began), ago(rang));
        let (time, next_in) = (self.clock().wall(), finished.is_none().then_some(period));
        let slot = |number| Placement::of(stratum).bulletin(term.lane, number).place;
        term.latest.lock().push(digest.clone());
        term.loose.lock().add(&digest.entries);
        let bulletin = Bulletin { time, next_in, lag, rang_ago, digest };
        let mut objects =
            vec![(slot(number).name, slot(number).seal(&bulletin, &mut self.space.rng()))];
        // A crowd that is short of requests needs round-ups most.
        let is_worth_it = !self.is_hard_pressed() || self.with(State::is_crowd);
        if entries.is_none() && self.with(State::has_round_ups) && is_worth_it {
            let mut latest = term.latest.lock();
            for digest in latest.round_ups(stratum.id, number) {
                let place = Placement::of(stratum).round_up(term.lane, digest.number).place;
                let round_up = Bulletin { digest, ..bulletin };
                objects.push((place.name, place.seal(&round_up, &mut self.space.rng())));
            }
            entries = has_board.then(|| self.entries_for_board(term, &latest, number)).flatten();
        }
        let mut posting = None;
        if has_board {
            let logs = self.with(|state| state.list_for_board(stratum.id, listed));
            let entries = entries.unwrap_or_default();
            let digest = Digest {
                term: term.id,
                number,
                entries,
                logs,
                complete: true,
                closings: Vec::new(),
            };
            let (relay, first, time) = (self.space.me, term.first, time.as_secs());
            let board = Board { relay, first, time, lag, rang_ago, finished, digest };
            let place = Placement::of(stratum).board(term.lane).place;
            posting = Some((place.name, place.seal(&board, &mut self.space.rng())));
        }
        let mirrors = self.with(|state| state.mirrors_in_use(stratum, term.lane));
        let board_mirrors = self.with(|state| state.mirrors_in_use(stratum, MIRRORED_LANE));
        let spent = self.spent_slots(term, stratum, number);
        let (space, (report, outcome)) = (self.space.clone(), oneshot::channel());
        self.reach.spawn(async move {
            let mut puts = Vec::new();
            for (name, bytes) in objects {
                puts.push(space.put_mirrored(&lease, (name, &mirrors), bytes).boxed());
            }
            if let Some((name, bytes)) = posting {
                puts.push(space.put_mirrored(&lease, (name, &board_mirrors), bytes).boxed());
            }
            let stores = &[&lease.epoch.stratum.homes[..], &mirrors].concat();
            let _ = tokio::join!(
                biased;
                async { report.send(join_all(puts).await.into_iter().collect()) },
                async { if rings { space.ring(&lease).await } else { Ok(()) } },
                join_all(spent.into_iter().map(|name| space.reach.delete_all(stores, name, Traffic::Control))),
            );
        });
        // Not until a time-out: the next may get through at once.
        let outcome = self.clock().timeout(BOARD_PAUSE + self.reach.patience(), outcome);
        let slow = Error::Waiting("the stores answer slowly");
        Ok(async { outcome.await.and_then(Result::ok).unwrap_or(Err(slow)) })
    }

    /// Takes off a list what this device had queued under earlier keys. It carries that into its next log, and
    /// every reader would look for it in vain.
    fn leave_out_carried(
        &self,
        listed: &mut BTreeMap<EpochId, Vector>,
        saved: &mut BTreeMap<EpochId, u64>,
    ) {
        let (me, top) = (self.space.me, self.space.top().id());
        saved.retain(|epoch, _| listed.contains_key(epoch));
        self.kept.with(|tidings| {
            for it in tidings.recent.iter().filter(|it| it.log.1 == me) {
                saved.entry(it.log.0).and_modify(|length| *length = (it.position + 1).max(*length));
            }
        });
        for (epoch, lengths) in listed {
            if *epoch == top {
                saved.insert(top, lengths.get(&me).copied().unwrap_or(0));
            } else if let Some((length, saved)) = lengths.get_mut(&me).zip(saved.get(epoch)) {
                *length = (*saved).min(*length);
            }
        }
    }

    /// The slots to empty as bulletin `number` is put. Whoever asks for one early, or is answered stale, would
    /// be sent what it held a lap before.
    fn spent_slots(&self, term: &Term, stratum: &Stratum, number: u32) -> Vec<Name> {
        if self.reach.are_homes_short() {
            return Vec::new();
        }
        // For a crowd, what an earlier relay left is worth deleting too, and so are round-ups.
        let clears_all =
            self.with(State::has_quick_lane) && number >= term.first + ESTABLISHED_AFTER;
        let (placement, mut spent) = (Placement::of(stratum), Vec::new());
        if clears_all || number >= term.first + BULLETINS_KEPT {
            spent.push(placement.bulletin(term.lane, number + DIGEST_SLOTS - BULLETINS_KEPT));
        }
        if clears_all && number.is_multiple_of(ROUND_UP_BULLETINS) {
            spent.push(placement.round_up(term.lane, number + ROUND_UP_BULLETINS));
        }
        spent.into_iter().map(|it| it.place.name).collect()
    }

    /// Returns once the lane shows a rival with a better claim. A newcomer looks often, because many
    /// may have stepped in at once, and each is reading every log.
    ///
    /// This runs beside the publishing, so that a relay that is slow to publish still gives way.
    async fn until_outranked(&self, term: &Term) {
        let patience = pace::relay_patience(self.news_delay(), BOARD_PAUSE).as_secs();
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
            let boards = self.read_boards(&self.space.top().stratum, term.lane, Need::Quorum).await;
            if boards.is_ok_and(|boards| boards.iter().any(outranks)) {
                return;
            }
        }
    }

    /// What goes on the board of this number, when the recent entries are too many.
    fn entries_for_board(
        &self,
        term: &Term,
        latest: &Latest,
        number: u32,
    ) -> Option<Vec<LogEntry>> {
        if !self.with(State::has_quick_lane) {
            return latest.for_board(number, pace::BOARD_TAIL_BYTES_MAX);
        } else if term.lane == QUICK_LANE {
            return latest.for_board(number, pace::BOARD_ENTRY_BYTES_MAX);
        }
        let first = term.first_relay.lock();
        first.is_at_work(self.now()).then(|| self.unpublished_entries(&first))
    }

    /// All that a resting reader may lack, if that is little enough to go on a board.
    fn few_recent_entries(&self) -> Option<Vec<LogEntry>> {
        self.kept.with(|tidings| {
            let entries = tidings.recent.iter().filter_map(|recent| recent.entry.as_ref());
            let fits = entries.clone().map(size_of).sum::<usize>() <= pace::BOARD_ENTRY_BYTES_MAX
                && tidings.recent.iter().all(|recent| recent.abridged.is_none());
            fits.then(|| entries.cloned().collect())
        })
    }

    /// What has been accepted since the term's previous digest.
    fn next_digest(&self, term: Hash, progress: &mut Progress) -> Digest {
        let number = progress.next;
        progress.next += 1;
        let (mut entries, mut logs, mut bytes) =
            (Vec::new(), BTreeMap::<EpochId, Vector>::new(), 0);
        let mut closings = Vec::new();
        let overflowed = self.kept.with(|tidings| {
            let (recent, count) = (&tidings.recent, tidings.recent_count);
            let fresh = (count - std::mem::replace(&mut progress.published, count)) as usize;
            for recent in recent.iter().skip(recent.len().saturating_sub(fresh)) {
                closings.extend(recent.abridged.as_deref().cloned());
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
        let logs = if overflowed { self.with(State::saved_log_lengths) } else { logs };
        closings.truncate(ABRIDGED_MAX);
        let logs = logs.into_iter().collect();
        Digest { term, number, entries, logs, complete: overflowed, closings }
    }
}

/// Shows in the status that this device relays.
struct Relaying<'a>(&'a NewsState);

impl<'a> Relaying<'a> {
    fn raise(news: &'a NewsState) -> Self {
        news.with(|tidings| tidings.relaying = true);
        Self(news)
    }
}

impl Drop for Relaying<'_> {
    fn drop(&mut self) {
        self.0.with(|tidings| tidings.relaying = false);
    }
}
