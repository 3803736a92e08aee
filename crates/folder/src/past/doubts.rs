//! Changes that a lost device dates before its loss, and that this device first saw after it.
//!
//! A thief can backdate one. But this device may have been off or offline, or be new, while the
//! change lay in the stores, and nobody records what they fetched when. So it is undone only on
//! evidence, or at the user's word.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space};
use cranny_format::{DeviceId, enrolment::Role};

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
        let (is_new, is_unwitnessed) = (came_after(space, since), unwitnessed(space, suspects));
        let others = || devices.iter().filter(|one| one.id != me && one.id != device);
        let invitees = others().filter(|one| is_new && !one.revoked && enrolled.contains(&one.id));
        let invitees = invitees.map(|one| one.id).collect();
        let mut read_at = None;
        each_history(space, |history| {
            let read = history.iter().filter(|it| it.author == device && it.seen_at < since_here);
            read_at = read.filter(|it| !is_unwitnessed(it)).map(made_at).max().max(read_at);
        })?;
        let enrolment = devices.iter().find(|one| one.id == device).map(|one| one.enrolled_at);
        let read_at = read_at.or(enrolment.filter(|at| *at < since_here && !is_new)).unwrap_or(0);
        Ok(Self { since, invitees, read_at })
    }

    /// Whether a change that counts as the thief's may as well be honest work.
    pub fn cover(&self, change: &Revision) -> bool {
        let was_not_there = change.time.saturating_add(SLACK_SECONDS) < self.read_at;
        let may_be_old = change.time < self.since && !was_not_there;
        may_be_old || self.invitees.contains(&change.author)
    }
}

/// Tells the changes whose date of first sight may be the lost device's own word. A device that came
/// after the loss has that date from an archive, into which an admin can write any.
pub(super) fn unwitnessed(
    space: &Space,
    suspects: &Suspects,
) -> impl Fn(&Revision) -> bool + use<> {
    let device = suspects.device;
    let is_admin = space.devices().iter().any(|it| it.id == device && it.role == Role::Admin);
    let may_be = is_admin && came_after(space, suspects.since);
    move |it| may_be && it.author == device
}

fn came_after(space: &Space, moment: u64) -> bool {
    let (me, moment) = (space.device(), space.reckon(moment));
    space.devices().iter().any(|one| one.id == me && one.enrolled_at >= moment)
}
