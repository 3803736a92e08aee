//! When this run first noticed some work, so that waits for it survive a duty's restarts.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::epoch::EpochId;
use parking_lot::Mutex;

use crate::Space;

/// Work that is timed from when it was first noticed in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Wait {
    /// Some devices are marked absent.
    Absent,
    /// The alarm has been read.
    Alarm,
    /// An epoch is committed, and those below it are open.
    Committed,
    Credentials,
    Decide,
    Drain,
    FinishJob,
    Forward,
    /// This admin has had no piece of the job to do.
    Idle,
    Job,
    /// All but a few pieces of the job are deleted.
    LastPieces,
    /// The last revoked device with no grant has been cut off.
    LastSaves,
    /// The space is at rest, with emptied epochs that this admin has not looked at.
    LookBack,
    Pickup,
    /// Every card's plea has been read.
    Pleas,
    /// The keys are due to change.
    Rotation,
    /// No other device has reported a piece of the job.
    Stall,
    StartJob,
    TakeOver,
    /// A move has put in an epoch of this admin's that has not drained.
    Twin,
    Omissions,
    Volunteer,
    /// Most of the helpers whose pieces this one is heir to have deleted theirs.
    Wards,
}

/// When each wait began.
#[derive(Default)]
pub(crate) struct Waits(Mutex<BTreeMap<(Wait, EpochId), Duration>>);

impl Waits {
    pub fn has_begun(&self, wait: Wait, epoch: EpochId) -> bool {
        self.0.lock().contains_key(&(wait, epoch))
    }

    /// Has the wait begin afresh when it is next asked about.
    pub fn reset(&self, wait: Wait, epoch: EpochId) {
        self.0.lock().remove(&(wait, epoch));
    }

    /// [`Self::reset`] for every epoch.
    pub fn reset_all(&self, wait: Wait) {
        self.0.lock().retain(|(other, _), _| *other != wait);
    }
}

impl Space {
    /// How long ago this run first asked about `wait` in `epoch`.
    pub(crate) fn waited(&self, wait: Wait, epoch: EpochId) -> Duration {
        let now = self.now();
        now.saturating_sub(*self.waits.0.lock().entry((wait, epoch)).or_insert(now))
    }

    /// What is left of a wait of this length.
    pub(crate) fn wait_left(
        &self,
        length: Duration,
        wait: Wait,
        epoch: EpochId,
    ) -> Option<Duration> {
        length.checked_sub(self.waited(wait, epoch)).filter(|left| !left.is_zero())
    }
}
