//! What one run keeps about logs and grants. Only this module's siblings change it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cranny_format::epoch::EpochId;
use parking_lot::Mutex;

use super::{pull::Log, seat::Seating, tally::Tallying};
use crate::tasks::{Signal, SingleFlight};

/// The writer of this device's own log.
pub(crate) struct Writer {
    /// When a put from before this run must have become visible.
    quiet_at: Mutex<Duration>,
    /// Whether this device has read its own log to the end.
    pub(super) knows_own_log: Mutex<bool>,
    /// The sequence of this run's first manifest, once it has one. It is 0 if no run came before.
    pub(super) first_sequence: Mutex<Option<u64>>,
    /// Entries are put one at a time, so that a log has no gaps.
    pub(super) putting: tokio::sync::Mutex<()>,
    /// When a look was last sent that found no other copy's entry at the end of the log.
    pub(super) looked: Mutex<Option<(EpochId, Duration)>>,
    /// The epoch that was last found to follow no writes of a copy.
    pub(super) looked_behind: Mutex<Option<EpochId>>,
    /// Held while it looks for those.
    pub(super) looking_behind: tokio::sync::Mutex<()>,
    pub(super) seating: Seating,
    pub(super) tallying: Tallying,
    /// Held while this device stops for its twin.
    pub(super) yielding: tokio::sync::Mutex<()>,
    /// Held while it fills a gap in its own chain.
    pub(super) bridging: tokio::sync::Mutex<()>,
    /// When the stores last had the log with no gap at its end.
    pub(super) whole_at: Mutex<Option<Duration>>,
    /// A sole store's count of refusals and its last outage, when it last had the log with no gap.
    pub(super) outages: Mutex<(u64, Option<Duration>)>,
    /// Whether the stores were found to have lost some of it.
    pub(super) stores_went_back: Mutex<bool>,
}

impl Writer {
    /// A `fresh` device has never written, so it need not look for its own manifests.
    pub fn new(quiet_at: Duration, fresh: bool) -> Self {
        let (putting, looked, seating, yielding, whole_at, stores_went_back) = Default::default();
        let (knows_own_log, first_sequence) = (fresh.into(), fresh.then_some(0).into());
        Self {
            quiet_at: quiet_at.into(),
            knows_own_log,
            first_sequence,
            putting,
            looked,
            looked_behind: None.into(),
            looking_behind: Default::default(),
            seating,
            tallying: Tallying::default(),
            yielding,
            bridging: Default::default(),
            whole_at,
            outages: Default::default(),
            stores_went_back,
        }
    }

    pub fn quiet_at(&self) -> Duration {
        *self.quiet_at.lock()
    }

    /// Takes a lower staleness bound into account, by which all has become visible at this moment.
    pub fn note_quiet_by(&self, moment: Duration) {
        let mut quiet_at = self.quiet_at.lock();
        *quiet_at = moment.min(*quiet_at);
    }

    pub fn knows_own_log(&self) -> bool {
        *self.knows_own_log.lock()
    }

    pub fn first_sequence(&self) -> Option<u64> {
        *self.first_sequence.lock()
    }

    pub fn stores_went_back(&self) -> bool {
        *self.stores_went_back.lock()
    }
}

/// The reader of all logs and archives.
#[derive(Default)]
pub(crate) struct Reader {
    /// Whether the catalogue has been complete once.
    pub(super) caught_up: Mutex<bool>,
    /// When the latest reading of every open log began, and the newest epoch that it read.
    pub(super) read_all_from: Mutex<Option<(Duration, EpochId)>>,
    pub(super) covered: Mutex<Option<Duration>>,
    /// Until when a read waits out the staleness bound.
    pub(super) waits_until: Mutex<Duration>,
    /// Whether the latest poll failed, or found that both lanes need a relay.
    pub is_unaided: Signal<bool>,
    /// For each log that is being read in several goes, the size of its largest entry so far.
    pub(super) largest_entries: Mutex<BTreeMap<Log, usize>>,
    /// Each read of a log holds a copy, which counts them.
    pub(super) reading: Arc<()>,
    /// A second first reading would fetch and check every manifest again.
    pub(super) catching_up: tokio::sync::Mutex<()>,
    /// Reading a closing deletes the manifests that writing one reads.
    pub(super) archiving: tokio::sync::Mutex<()>,
}

impl Reader {
    pub fn is_caught_up(&self) -> bool {
        *self.caught_up.lock()
    }

    /// Everything saved before this moment has been read.
    pub fn covered(&self) -> Option<Duration> {
        *self.covered.lock()
    }

    pub(super) fn has_read_all_from(&self, moment: Duration) -> bool {
        self.read_all_from.lock().is_some_and(|(began, _)| began >= moment)
    }

    pub(super) fn has_read_all_of(&self, epoch: EpochId) -> bool {
        self.read_all_from.lock().is_some_and(|(_, read)| read == epoch)
    }
}

/// What this run has asked and told about the newest epoch.
#[derive(Default)]
pub(crate) struct Lookout {
    /// When the stores last showed something of the epoch to write in.
    pub(super) seen_alive: Mutex<Option<Duration>>,
    /// The epoch with no admin left of which this run has told the former ones.
    pub(super) demoted_told_in: Mutex<Option<EpochId>>,
    /// The newest epoch, and when to read its grant again if those before it are still open.
    pub(super) grant_due: Mutex<Option<(EpochId, Duration)>>,
    pub(super) asking_members: SingleFlight,
    /// When the latest ask of the members that succeeded was sent.
    pub(super) members_asked_at: Mutex<Option<Duration>>,
    /// The epoch whose admins are all known to have this device's report.
    pub(super) greeted_in: Mutex<Option<EpochId>>,
}
