//! One direction of this device's link: which blob goes next, and how many are on their way.
//!
//! It keeps no more on their way than the link carries in a few seconds. More would only queue, where
//! nothing can pass them or call them back. The smallest transfer goes first, and then the oldest.

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    sync::{Arc, OnceLock},
    time::Duration,
};

use super::way;
use crate::{Space, tasks::Signal};

/// The bytes that may be on their way before any has arrived, and at the least.
const WINDOW_BYTES_MIN: u64 = 1 << 20;
/// More than the transfers' memory allows anyway.
const WINDOW_BYTES_MAX: u64 = 256 << 20;
/// The window holds what the link carries in this time.
const QUEUE_SECONDS: f64 = 2.0;
/// Where a blob takes longer even alone, it holds this many times what is carried meanwhile. So it
/// grows for as long as more blobs at once are no slower.
const GAIN: f64 = 1.5;
/// The most blobs for which one makes room.
const GROWTH: u64 = 63;
/// After so long a rest, the device may be on another link.
const REST: Duration = Duration::from_secs(30);
/// A transfer that has had no blob on its way for this long sends one. Those ahead may be stuck.
const PATIENCE: Duration = Duration::from_secs(60);
/// A transfer of up to this size is promised within 30 s, so it waits for no larger one.
const PROMPT_BYTES_MAX: u64 = 1 << 20;
/// A limited transfer may have ready what it sends in this time, and at least so many bytes.
const BACKLOG_SECONDS: u64 = 4;
const BACKLOG_BYTES_MIN: u64 = 4 << 20;

/// What all of a space's transfers in one direction share.
pub(super) struct Line(Arc<Signal<Flow>>);

/// A transfer's place in a queue: the power of two of its bytes, and then its age.
type Rank = (u32, u64);

#[derive(Clone)]
struct Flow {
    window: u64,
    /// The bytes on their way, by the power of two of their transfers.
    in_flight: [u64; 64],
    /// How many blobs those are.
    blobs: u64,
    /// The least seconds that a byte has taken.
    pace: f64,
    used_at: Duration,
    lanes_opened: u64,
    /// Who waits, for each [`Wait`].
    queues: [BTreeSet<Rank>; 2],
    bytes_per_second: Option<NonZeroU64>,
    /// When that limit will have paid for all blobs so far, and for the prompt ones alone.
    paid_at: [Duration; 2],
}

#[derive(Clone, Copy)]
enum Wait {
    Limit,
    Room,
}

/// One transfer's turns.
#[derive(Default)]
pub(super) struct Lane {
    /// About how many bytes it moves.
    pub bytes: OnceLock<u64>,
    age: OnceLock<u64>,
    turn: tokio::sync::Mutex<()>,
    /// Each of its blobs on their way holds a reference.
    passes: Arc<()>,
}

/// Room for one blob, which is given back when this is dropped.
pub(super) struct Pass {
    flow: Arc<Signal<Flow>>,
    bytes: u64,
    power: usize,
    /// The bytes that were on their way once it had set out, its own included. Connections take turns, so
    /// no blob counts for more than this one.
    queue: u64,
    set_out_at: Duration,
    _lane: Arc<()>,
}

/// Keeps a transfer in a queue.
struct Waiting<'a>(&'a Line, Wait, Rank);

impl Default for Line {
    fn default() -> Self {
        Self(Arc::new(Signal::new(Flow {
            window: WINDOW_BYTES_MIN,
            in_flight: [0; 64],
            blobs: 0,
            pace: f64::INFINITY,
            used_at: Duration::ZERO,
            lanes_opened: 0,
            queues: Default::default(),
            bytes_per_second: None,
            paid_at: Default::default(),
        })))
    }
}

impl Space {
    /// Limits the bytes a second of files that this device sends and fetches.
    pub fn limit_files(&self, up: Option<NonZeroU64>, down: Option<NonZeroU64>) {
        for (line, limit) in [(&self.freight.up, up), (&self.freight.down, down)] {
            line.0
                .change(|flow| (flow.bytes_per_second, flow.paid_at) = (limit, Default::default()));
        }
    }

    /// Whether the user limits what this device sends.
    pub(crate) fn is_upload_limited(&self) -> bool {
        self.freight.up.0.get().bytes_per_second.is_some()
    }

    /// Waits until the user's limit lets `cost` bytes go up that are no blob, as part of `total`.
    pub(crate) async fn pay_for_upload(&self, total: u64, cost: u64) {
        let line = &self.freight.up;
        line.pay(self, (total.max(1).ilog2(), line.next_age()), cost, false).await;
    }

    pub(super) fn is_download_limited(&self) -> bool {
        self.freight.down.0.get().bytes_per_second.is_some()
    }

    /// Waits until the user's limit lets a save read `cost` bytes back.
    pub(super) async fn pay_for_download(&self, lane: &Lane, cost: u64) {
        let (line, total) = (&self.freight.down, lane.bytes.get().copied().unwrap_or(u64::MAX));
        if cost > 0 && self.is_download_limited() {
            line.pay(self, (total.max(1).ilog2(), line.next_age()), cost, lane.is_prompt()).await;
        }
    }

    /// Counts such bytes under the limit with no wait. What follows waits for them.
    pub(crate) fn charge_for_upload(&self, cost: u64) {
        self.freight.up.charge(self.now(), cost, false);
    }
}

impl Lane {
    /// Whether it is known to be small.
    pub fn is_prompt(&self) -> bool {
        self.bytes.get().is_some_and(|bytes| *bytes <= PROMPT_BYTES_MAX)
    }
}

impl Line {
    /// About what the link carries in a few seconds.
    pub fn window(&self) -> u64 {
        self.0.get().window
    }

    /// The bytes that a transfer may have ready. Under the user's limit more would only hold the memory
    /// that a move needs.
    pub fn backlog_max(&self) -> u64 {
        let rate = self.0.get().bytes_per_second;
        rate.map_or(u64::MAX, |rate| {
            rate.get().saturating_mul(BACKLOG_SECONDS).max(BACKLOG_BYTES_MIN)
        })
    }

    /// Waits for the turn of a blob, which counts as `cost` bytes under the user's limit.
    #[boxed]
    pub async fn admit(&self, space: &Space, lane: &Lane, bytes: u64, cost: u64) -> Pass {
        let _turn = lane.turn.lock().await;
        let total = lane.bytes.get().copied().unwrap_or(u64::MAX);
        let age = lane.age.get_or_init(|| self.next_age());
        let (rank, is_prompt) = ((total.max(1).ilog2(), *age), lane.is_prompt());
        if cost > 0 && self.0.get().bytes_per_second.is_some() {
            self.pay(space, rank, cost, is_prompt).await;
        }
        if !is_prompt {
            self.wait_for_room(space, lane, rank, bytes).await;
        }
        let (power, set_out_at) = (rank.0 as usize, space.now());
        let queue = self.0.change(|flow| {
            if flow.on_their_way() == 0 && set_out_at > flow.used_at + REST {
                (flow.window, flow.pace) = (WINDOW_BYTES_MIN, f64::INFINITY);
            }
            flow.set_out(power, bytes)
        });
        Pass { flow: self.0.clone(), bytes, power, queue, set_out_at, _lane: lane.passes.clone() }
    }

    fn next_age(&self) -> u64 {
        self.0.change(|flow| {
            flow.lanes_opened += 1;
            flow.lanes_opened
        })
    }

    /// A blob is paid for after it has set out. A prompt one waits only for others like it.
    async fn pay(&self, space: &Space, rank: Rank, cost: u64, is_prompt: bool) {
        let (waiting, own) = (Waiting::new(self, Wait::Limit, rank), usize::from(is_prompt));
        loop {
            let due = self.0.wait_for(|flow| waiting.is_first(flow)).await.paid_at[own];
            let wait = due.saturating_sub(space.now());
            if wait.is_zero() {
                break;
            }
            space.clock().timeout(wait, self.0.wait_for(|flow| flow.paid_at[own] != due)).await;
        }
        self.charge(space.now(), cost, is_prompt);
    }

    fn charge(&self, now: Duration, cost: u64, is_prompt: bool) {
        self.0.change(|flow| {
            let seconds = flow.bytes_per_second.map_or(0.0, |rate| cost as f64 / rate.get() as f64);
            for paid_at in &mut flow.paid_at[..=usize::from(is_prompt)] {
                *paid_at = now.max(*paid_at) + Duration::from_secs_f64(seconds);
            }
        });
    }

    /// Transfers of each size may always have one blob on their way, so that none stands still.
    async fn wait_for_room(&self, space: &Space, lane: &Lane, rank: Rank, bytes: u64) {
        let waiting = Waiting::new(self, Wait::Room, rank);
        let has_room = |flow: &Flow| {
            let alike = flow.in_flight[rank.0 as usize];
            alike + bytes <= bytes.max(PROMPT_BYTES_MAX)
                || waiting.is_first(flow) && flow.on_their_way() < flow.window
        };
        while space.clock().timeout(PATIENCE, self.0.wait_for(has_room)).await.is_none()
            && Arc::strong_count(&lane.passes) > 1
        {}
    }
}

impl<'a> Waiting<'a> {
    fn new(line: &'a Line, wait: Wait, rank: Rank) -> Self {
        line.0.change(|flow| flow.queues[wait as usize].insert(rank));
        Self(line, wait, rank)
    }

    fn is_first(&self, flow: &Flow) -> bool {
        flow.queues[self.1 as usize].first() == Some(&self.2)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.change(|flow| flow.queues[self.1 as usize].remove(&self.2));
    }
}

impl Pass {
    /// Notes that the blob has arrived.
    pub fn arrived(self, space: &Space) {
        let (now, is_queue_deep) = (space.now(), way::is_queue_deep(space));
        self.flow.change(|flow| {
            flow.used_at = now;
            flow.adapt(self.bytes, self.queue, now.saturating_sub(self.set_out_at));
            if is_queue_deep {
                flow.window = WINDOW_BYTES_MIN.max(flow.window / 2);
            }
        });
    }

    /// Notes that it could not be had. Failures take time and no room, so they must not come one by one.
    pub fn failed(self, space: &Space) {
        let now = space.now();
        self.flow.change(|flow| {
            flow.used_at = now;
            flow.window = WINDOW_BYTES_MAX.min(flow.window + GROWTH * self.bytes);
        });
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.flow.change(|flow| {
            flow.in_flight[self.power] -= self.bytes;
            flow.blobs -= 1;
        });
    }
}

impl Flow {
    fn on_their_way(&self) -> u64 {
        self.in_flight.iter().sum()
    }

    /// Counts a blob in, and returns its [`Pass::queue`].
    fn set_out(&mut self, power: usize, bytes: u64) -> u64 {
        self.in_flight[power] += bytes;
        self.blobs += 1;
        self.on_their_way().min(self.blobs * bytes)
    }

    fn adapt(&mut self, bytes: u64, queue: u64, took: Duration) {
        let (took, size) = (took.as_secs_f64().max(1e-6), bytes.max(1) as f64);
        // A slower blob that had the link to itself shows a slower link.
        self.pace = (took / size).min(self.pace * if queue == bytes { 2.0 } else { 1.0 });
        let seconds = QUEUE_SECONDS.max(GAIN * self.pace * size);
        let wanted = (queue as f64 / took * seconds) as u64;
        // A window that is not in use proves nothing, and nor does a quick blob that found it half empty.
        let growth = if self.on_their_way() >= self.window / 2 { GROWTH * bytes } else { 0 };
        let loss = if took > seconds { bytes } else { 0 };
        let window = wanted.clamp(self.window.saturating_sub(loss), self.window + growth);
        self.window = window.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOB: u64 = 4 << 20;

    /// The window after each of a long upload's blobs, if `took` gives the seconds for one of so
    /// many bytes in flight.
    fn windows(took: impl Fn(f64) -> f64) -> Vec<u64> {
        let mut flow = Line::default().0.get();
        let step = |_| {
            let queue = flow.window.next_multiple_of(BLOB);
            flow.in_flight[0] = queue;
            flow.adapt(BLOB, queue, Duration::from_secs_f64(took(queue as f64)));
            flow.window
        };
        (0..200).map(step).collect()
    }

    #[test]
    fn a_fast_link_is_filled_within_a_few_rounds() {
        assert!(windows(|bytes| 0.05 + bytes / 1e9)[14] >= 176 << 20);
    }

    #[test]
    fn a_slow_link_never_has_more_than_a_few_blobs_on_it() {
        assert!(windows(|bytes| bytes / 1e6).iter().all(|window| *window <= 2 * BLOB));
    }

    #[test]
    fn a_note_that_passes_a_large_blob_does_not_widen_the_window() {
        let mut flow = Line::default().0.get();
        flow.set_out(23, 1 << 20);
        let queue = flow.set_out(6, 4096);
        flow.adapt(4096, queue, Duration::from_millis(100));
        assert_eq!(flow.window, WINDOW_BYTES_MIN);
    }

    #[test]
    fn many_slow_connections_that_do_not_hinder_each_other_are_all_used() {
        assert_eq!(windows(|_| 20.0).last(), Some(&WINDOW_BYTES_MAX));
    }
}
