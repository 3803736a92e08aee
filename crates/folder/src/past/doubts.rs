//! Changes that a lost device dates before its loss, and that this device first saw after it.
//!
//! A thief can backdate one. But this device may have been off, or be new, while colleagues had the
//! change all along, and nobody records what they fetched when. So it is undone only on evidence, or
//! at the user's word.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space};
use cranny_format::DeviceId;

use super::{Suspects, lineage::each_history};
use crate::Result;

/// How far honest clocks may differ, with the time that a manifest takes to arrive.
const SLACK_SECONDS: u64 = 60;

/// What this device can tell about the dates.
pub(super) struct Doubts {
    since: u64,
    /// Whether anyone else could have seen a change in time.
    has_witnesses: bool,
    /// The devices that it enrolled at a time that this one cannot tell, and that are still in.
    invitees: BTreeSet<DeviceId>,
    /// When this device last read something of the lost one's before the loss.
    read_at: u64,
    /// When this device first saved after the loss, and so had read all that there was.
    awake_at: u64,
}

impl Doubts {
    pub fn of(space: &Space, suspects: &Suspects, enrolled: &BTreeSet<DeviceId>) -> Result<Self> {
        let (device, since, me) = (suspects.device, suspects.since, space.device());
        let (devices, since_here) = (space.devices(), space.reckon(since));
        let is_new = devices.iter().any(|one| one.id == me && one.enrolled_at >= since_here);
        let others = || devices.iter().filter(|one| one.id != me && one.id != device);
        let invitees = others().filter(|one| is_new && !one.revoked && enrolled.contains(&one.id));
        let invitees = invitees.map(|one| one.id).collect();
        let has_witnesses = is_new || others().any(|one| one.sequence > 0);
        let enrolment = devices.iter().find(|one| one.id == device).map(|one| one.enrolled_at);
        let (mut read_at, mut awake_at) =
            (enrolment.filter(|at| *at < since_here).unwrap_or(0), u64::MAX);
        each_history(space, |history| {
            for one in history {
                if one.author == device && one.seen_at < since_here {
                    read_at = read_at.max(one.seen_at);
                } else if one.author == me && one.seen_at >= since_here {
                    awake_at = awake_at.min(one.seen_at);
                }
            }
        })?;
        Ok(Self { since, has_witnesses, invitees, read_at, awake_at })
    }

    /// Whether a change that counts as the thief's may as well be honest work.
    pub fn cover(&self, change: &Revision) -> bool {
        let was_not_there = change.time.saturating_add(SLACK_SECONDS) < self.read_at
            || self.awake_at.saturating_add(SLACK_SECONDS) < change.seen_at;
        let may_be_old = change.time < self.since && self.has_witnesses && !was_not_there;
        may_be_old || self.invitees.contains(&change.author)
    }
}
