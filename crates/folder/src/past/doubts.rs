//! Changes that a lost device dates before its loss, and that this device first saw after it.
//!
//! A thief can backdate one. But this device may have been off or offline, or be new, while the
//! change lay in the stores, and nobody records what they fetched when. So it is undone only on
//! evidence, or at the user's word.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space};
use cranny_format::DeviceId;

use super::{
    Suspects,
    lineage::{each_history, made_at},
};
use crate::Result;

/// How far honest clocks may differ, with the time that a manifest takes to arrive.
const SLACK_SECONDS: u64 = 60;

/// What this device can tell about the dates.
pub(super) struct Doubts {
    since: u64,
    /// The devices that it enrolled at a time that this one cannot tell, and that are still in.
    invitees: BTreeSet<DeviceId>,
    /// The date of the last thing of the lost one's that this device read before the loss.
    read_at: u64,
}

impl Doubts {
    pub fn of(space: &Space, suspects: &Suspects, enrolled: &BTreeSet<DeviceId>) -> Result<Self> {
        let (device, since, me) = (suspects.device, suspects.since, space.device());
        let (devices, since_here) = (space.devices(), space.reckon(since));
        let is_new = devices.iter().any(|one| one.id == me && one.enrolled_at >= since_here);
        let others = || devices.iter().filter(|one| one.id != me && one.id != device);
        let invitees = others().filter(|one| is_new && !one.revoked && enrolled.contains(&one.id));
        let invitees = invitees.map(|one| one.id).collect();
        let mut read_at = None;
        each_history(space, |history| {
            let read = history.iter().filter(|it| it.author == device && it.seen_at < since_here);
            read_at = read.map(made_at).max().max(read_at);
        })?;
        let enrolment = devices.iter().find(|one| one.id == device).map(|one| one.enrolled_at);
        let read_at = read_at.or(enrolment.filter(|at| *at < since_here)).unwrap_or(0);
        Ok(Self { since, invitees, read_at })
    }

    /// Whether a change that counts as the thief's may as well be honest work.
    pub fn cover(&self, change: &Revision) -> bool {
        let was_not_there = change.time.saturating_add(SLACK_SECONDS) < self.read_at;
        let may_be_old = change.time < self.since && !was_not_there;
        may_be_old || self.invitees.contains(&change.author)
    }
}
