//! Sweeping a very large space by its group bells. `journal/attention.md` has the argument.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, Format,
    epoch::EpochId,
    news::{Bells, GROUP_BELLS_FROM, group_of},
};

use super::News;
use crate::{
    Result,
    logs::{ENTRY_COVERS, Log, RING_COVERS},
    placement::Placement,
    reach::Need,
    state::State,
    tasks::try_concurrently,
};

/// With fewer devices, the bells cost as much as the logs that they spare.
const DEVICES_MIN: usize = GROUP_BELLS_FROM + 100;
/// How often every log is read all the same, for the entries that ring no bell.
const FULL_SWEEP_PAUSE: Duration = Duration::from_secs(120);
const BELLS_AT_ONCE: usize = 128;

/// What one relay knows of where entries may appear.
#[derive(Default)]
pub(super) struct Groups {
    bells: BTreeMap<(EpochId, u8), Bells>,
    /// Each of these groups is read until a sweep has begun after its moment.
    watches: BTreeMap<u8, Duration>,
    /// Each device's sequence, and a moment no earlier than when that was accepted.
    heads: BTreeMap<DeviceId, (u64, Option<Duration>)>,
    /// When the latest sweep that succeeded began, and the latest of every log.
    swept_at: Duration,
    fully_swept_at: Option<Duration>,
}

impl Groups {
    fn is_full(&self, began: Duration) -> bool {
        self.fully_swept_at.is_none_or(|at| at + FULL_SWEEP_PAUSE <= began)
    }

    pub fn note_swept(&mut self, began: Duration) {
        self.swept_at = began;
        self.watches.retain(|_, until| began < *until);
        if self.is_full(began) {
            self.fully_swept_at = Some(began);
        }
    }
}

impl State {
    /// Whether everyone who has an epoch's keys knows of enough devices to ring the group bells.
    fn has_group_bells(&self, epoch: EpochId) -> bool {
        let earlier = self.active().filter(|id| self.roster.devices[id].epoch.depth < epoch.depth);
        !self.authority.is_forked
            && self.epochs.records.get(&epoch).is_some_and(|it| it.format >= Format::Three)
            && earlier.count() >= DEVICES_MIN
    }
}

impl News<'_> {
    /// Reads the group bells, and returns the logs that a sweep which `began` before that may leave out.
    #[boxed]
    pub(super) async fn silent_logs(
        &self,
        groups: &mut Groups,
        mut logs: BTreeSet<Log>,
        began: Duration,
    ) -> Result<BTreeSet<Log>> {
        let mut epochs = BTreeSet::from_iter(logs.iter().map(|log| log.0));
        self.with(|state| epochs.retain(|epoch| state.has_group_bells(*epoch)));
        let places = Vec::from_iter(
            epochs.iter().flat_map(|epoch| (0..=u8::MAX).map(move |group| (*epoch, group))),
        );
        let reads = places.into_iter().map(|(epoch, group)| async move {
            let stratum = self.space.stratum(epoch);
            let heard = self
                .space
                .read_bell(Placement::of(&stratum).group_bell(group), Need::Quorum)
                .await?;
            Ok(((epoch, group), heard.bells))
        });
        let heard = try_concurrently(BELLS_AT_ONCE, reads).await?;
        let (now, staleness) = (self.now(), self.staleness());
        groups.bells.retain(|(epoch, _), _| epochs.contains(epoch));
        for (place, bells) in heard {
            let known = groups.bells.entry(place).or_default();
            for (store, value) in bells {
                if known.insert(store, value).flatten() != value {
                    groups.watches.insert(place.1, now + RING_COVERS + staleness);
                }
            }
        }
        let wall = self.space.wall();
        self.with(|state| {
            for (device, chain) in state.chains.iter() {
                // What came from an archive was not heard.
                let is_new = wall.abs_diff(chain.seen_at) <= ENTRY_COVERS.as_secs() + 1;
                let head = groups
                    .heads
                    .entry(device)
                    .or_insert((if is_new { 0 } else { chain.head.sequence }, None));
                let at = if head.0 == chain.head.sequence { head.1 } else { Some(now) };
                *head = (chain.head.sequence, at.max(state.chains.heard.get(&device).copied()));
            }
        });
        let is_writing = |device| {
            let at = groups.heads.get(device).and_then(|head| head.1);
            at.is_some_and(|at| groups.swept_at < at + ENTRY_COVERS + staleness)
        };
        let writing = BTreeSet::from_iter(groups.heads.keys().filter(|it| is_writing(it)));
        logs.retain(|(epoch, device)| {
            !groups.is_full(began)
                && epochs.contains(epoch)
                && !groups.watches.contains_key(&group_of(*device))
                && !writing.contains(device)
        });
        Ok(logs)
    }
}
