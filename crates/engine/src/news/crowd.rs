//! What differs in a crowd, where one more request by each device is thousands for the home stores.
//! `journal/news-in-a-crowd.md` has the figures.

use std::time::Duration;

use cranny_format::{Format, abridged::AbridgedEntry, manifest::LogEntry};

use super::{
    Listener, News,
    attention::Attention,
    lane::Lane,
    pace::{self, BOARD_PAUSE},
    relay::size_of,
};
use crate::state::{State, archive::Archive, chains::Verified};

/// In a crowd only this lane's relay reads logs between its sweeps, and attentive devices follow it.
pub(super) const QUICK_LANE: u8 = 0;
/// The least time between a crowd's checks of the other lane's board.
const CHECK_PAUSE: Duration = Duration::from_millis(5_700);

/// A reader that lacks the closing before must go to the homes, so a small one is not abridged.
const SAVED_BYTES_MIN: usize = 1 << 10;

impl State {
    /// The other relay follows that lane, and boards carry few entries. Older programs expect neither.
    pub(super) fn has_quick_lane(&self) -> bool {
        self.is_crowd() && self.standing.top.format >= Format::Five
    }

    /// Whether this device has yet to read what its sponsor had.
    pub(super) fn is_joining(&self) -> bool {
        !self.local.floor.is_empty()
    }

    /// Whether the chain has let in a device whose enrolment this one has yet to read.
    pub(super) fn lacks_enrolments(&self) -> bool {
        self.roster.devices.len() < self.authority.roster().devices().len()
            && !self.knows_everyone()
    }

    /// A closing's entry as its readers need it, who have the closing before it.
    pub(super) fn abridge(
        &self,
        Verified { entry, manifest }: &Verified,
    ) -> Option<Box<AbridgedEntry>> {
        let replaced = manifest.closing.as_ref()?.replaces.iter();
        let mut bases =
            replaced.filter_map(|hash| Some((*hash, &**self.archive.current.get(hash)?)));
        let abridged = AbridgedEntry::new(entry, bases.next()?)?;
        let size = size_of(abridged.rest());
        (size <= pace::DIGEST_BYTES_MAX && size + SAVED_BYTES_MIN <= size_of(entry))
            .then(|| abridged.into())
    }

    /// The entry, if this device has the closing before it.
    pub(super) fn restore(&self, abridged: &AbridgedEntry) -> Option<LogEntry> {
        let Archive { current, unread, .. } = &self.archive;
        abridged.restore(current.get(&abridged.base).or(unread.get(&abridged.base))?)
    }
}

impl News<'_> {
    /// Whether this device keeps to boards and round-ups, however far behind it is.
    pub(super) fn is_bystander(&self, listener: &Listener) -> bool {
        listener.attention == Attention::Background && self.with(State::is_crowd)
    }

    /// How good a lane is to read, as the wall time of its latest news.
    pub(super) fn merit(&self, index: u8, lane: &Lane) -> u64 {
        let is_quick = index == QUICK_LANE && self.with(State::has_quick_lane);
        let head_start = pace::relay_patience(self.staleness(), BOARD_PAUSE).as_secs();
        let has_lead = is_quick && lane.is_publishing(self.now());
        lane.latest_time.saturating_add(if has_lead { head_start } else { 0 })
    }

    pub(super) fn check_pause(&self) -> Duration {
        let usual = pace::check_pause(self.reach.mean_latency());
        if self.with(State::is_crowd) { usual.max(CHECK_PAUSE) } else { usual }
    }
}
