//! Reading recent writers' logs more often than the rest. It only ever adds to the sweeps, on which
//! the promise rests.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, epoch::EpochId, news::LANES};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{
    News,
    backlog::Backlog,
    pace::{BOARD_PAUSE, DIGEST_PAUSE, HOT_FOR},
    relay::Sweeps,
    second_relay::FirstRelay,
};
use crate::{Result, logs::Log, placement::Placement, reach::Need, state::State, tasks::Signal};

/// The most logs that a relay reads for one bulletin, besides its sweep.
const HOT_LOGS_MAX: usize = 500;
/// So many of them, if written this lately, are asked for on a quorum. One stale answer would hold up
/// every entry behind it.
const BUSY_LOGS_MAX: usize = 150;
const BUSY_FOR: Duration = Duration::from_secs(20);
/// On a slow link, so many of these readings overlap.
const READINGS_AT_ONCE: usize = 2;

impl News<'_> {
    /// The logs that may still grow of the devices that wrote or were `named` lately, the latest first.
    pub(super) fn hot_logs(
        &self,
        named: &BTreeMap<DeviceId, Duration>,
        within: Duration,
        drained: Option<EpochId>,
    ) -> Vec<(Log, Duration)> {
        let now = self.now();
        self.with(|state| {
            let mut lately = BTreeMap::new();
            for (device, at) in state.chains.heard.iter().chain(named) {
                if *at + within > now
                    && *device != self.space.me
                    && state.roster.devices.contains_key(device)
                {
                    let latest = lately.entry(*device).or_insert(*at);
                    *latest = (*latest).max(*at);
                }
            }
            let drained = state.drained_epochs(drained);
            let logs = state.logs_of(lately.keys().copied()).into_iter();
            // A device that has written under the newest keys does not go back. But what it wrote there
            // waits for the end of its earlier log.
            let top = state.standing.top.id();
            let waiting = BTreeSet::from_iter(state.chains.waiting.iter().map(|it| it.0));
            let is_left = |(epoch, device): &Log| {
                *epoch != top && state.chains.cursor(top, *device) > 0 && !waiting.contains(device)
            };
            let logs = logs.filter(|log| !drained.contains(&log.0) && !is_left(log));
            let mut logs = Vec::from_iter(logs.map(|log| (log, lately[&log.1])));
            logs.sort_by_key(|((epoch, _), at)| Reverse((*epoch, *at)));
            logs
        })
    }

    /// Reads those logs just before each bulletin. `next_put` says when that is.
    pub(super) async fn keep_gathering(
        &self,
        lane: u8,
        sweeps: &Signal<Sweeps>,
        next_put: &Signal<Duration>,
        first: &Mutex<FirstRelay>,
    ) -> ! {
        let turns = stream::unfold((0, Duration::ZERO), |(turn, served)| async move {
            let put = next_put.wait_for(|put| *put > served).await;
            // Time for an entry to be found, confirmed and accepted.
            let parts = if self.with(State::has_quick_lane) { 3 } else { 2 };
            let lead = (parts * self.reach.patience()).min(BOARD_PAUSE);
            self.clock().sleep_until(put.saturating_sub(lead)).await;
            Some((turn, (turn + 1, put)))
        });
        // What fails here is left to the sweep.
        let gather = |turn| async move {
            if !first.lock().is_at_work(self.now()) {
                drop(self.gather(lane, turn, sweeps.get()).await);
            }
        };
        turns.for_each_concurrent(READINGS_AT_ONCE, gather).await;
        unreachable!("the turns never end")
    }

    async fn gather(&self, lane: u8, turn: usize, sweeps: Sweeps) -> Result<()> {
        if sweeps.began.is_none() || self.is_hard_pressed() {
            return Ok(());
        }
        let (now, mut hot) = (self.now(), self.hot_logs(&sweeps.named, HOT_FOR[1], sweeps.drained));
        hot.truncate(HOT_LOGS_MAX);
        let busy = hot.iter().take(BUSY_LOGS_MAX).take_while(|(_, at)| *at + BUSY_FOR > now);
        let (busy, warm) = hot.split_at(busy.count());
        let logs = |some: &[(Log, Duration)]| BTreeSet::from_iter(some.iter().map(|(log, _)| *log));
        let likely = self.likely_lengths(logs(busy));
        let (rung, busy, warm, other) = tokio::join!(
            biased;
            self.gather_from_bell(&hot, sweeps.drained),
            self.space.scan_reported(&likely),
            self.space.scan(logs(warm), Need::Peek(turn)),
            self.gather_from_lane((lane + 1) % LANES),
        );
        rung.and(busy).and(warm).and(other)
    }

    /// How long these logs are by now, if they have grown as they did lately. To ask for that many entries
    /// at once saves the round trips for which a busy writer's would miss the next bulletin.
    fn likely_lengths(&self, logs: BTreeSet<Log>) -> BTreeMap<Log, u64> {
        let (now, mut counts) = (self.now(), BTreeMap::<DeviceId, f64>::new());
        if self.with(State::has_quick_lane) {
            let share = DIGEST_PAUSE.div_duration_f64(BUSY_FOR);
            self.kept.with(|tidings| {
                let latest = tidings.recent.iter().rev().take_while(|it| it.at + BUSY_FOR > now);
                latest.for_each(|it| *counts.entry(it.log.1).or_default() += share);
            });
        }
        let growth = |device| counts.get(&device).map_or(0, |it| it.round() as u64);
        self.with(|state| {
            let length = |(epoch, device)| state.chains.cursor(epoch, device) + growth(device);
            logs.into_iter().map(|log| (log, length(log))).collect()
        })
    }

    /// Reads the logs that the bell names, unless they are `hot` already.
    async fn gather_from_bell(
        &self,
        hot: &[(Log, Duration)],
        drained: Option<EpochId>,
    ) -> Result<()> {
        let rings = self
            .space
            .read_bell(Placement::of(&self.space.top().stratum).bell(), Need::Quorum)
            .await?
            .rings;
        let (mut logs, drained) = self.with(|state| {
            (state.logs_of(rings.iter().map(|it| it.writer)), state.drained_epochs(drained))
        });
        logs.retain(|log| {
            log.1 != self.space.me
                && !drained.contains(&log.0)
                && hot.iter().all(|(it, _)| it.1 != log.1)
        });
        self.space.scan(logs, Need::Quorum).await
    }

    /// Takes what another lane's relay has found. Otherwise each reader of this lane would go to the logs,
    /// once it had seen that relay's board.
    #[boxed]
    async fn gather_from_lane(&self, lane: u8) -> Result<()> {
        let boards = self.read_boards(&self.space.top().stratum, lane, Need::One).await?;
        let Some(board) = boards.into_iter().max_by_key(|it| it.time) else { return Ok(()) };
        let (listed, mut backlog) = (board.digest.logs.clone(), Backlog::default());
        self.hold(&mut backlog, [board.digest], self.now());
        self.accept_held(&mut backlog).await?;
        let listed = listed.into_iter().flat_map(|(epoch, logs)| {
            logs.into_iter().map(move |(device, length)| ((epoch, device), length))
        });
        let longer = self.with(|state| {
            let is_longer = |((epoch, device), length): &(Log, u64)| {
                *device != self.space.me && *length > state.chains.cursor(*epoch, *device)
            };
            listed.filter(is_longer).take(HOT_LOGS_MAX).collect()
        });
        self.space.scan_reported(&longer).await
    }
}
