//! Which revocations a write waits for.
//!
//! A write stays out of an epoch whose key a revoked device holds. If it also waited for revocations
//! that became known after it was asked for, a stream of those would hold it up for ever.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::DeviceId;

use crate::{Obstacle, OtherSpaces, Result, Space, state::State};

/// For how long a write can overtake later revocations. A long upload then waits like any other.
const OVERTAKES_FOR: Duration = Duration::from_secs(30);

/// What was known when a write was asked for.
#[derive(Clone)]
pub(crate) struct Clearance {
    asked_at: Duration,
    /// The devices that were to go, and still held the newest key.
    leaving: BTreeSet<DeviceId>,
    /// The device, if only it knew of some of those.
    remembered_by: Option<Arc<dyn OtherSpaces>>,
}

impl Clearance {
    /// For an archive. It says nothing that the logs have not, so it waits for no revocation.
    pub fn of_archive(asked_at: Duration) -> Self {
        Self { asked_at, leaving: BTreeSet::new(), remembered_by: None }
    }

    /// Whether the write may be stored now.
    pub fn check(&self, state: &State, now: Duration) -> Result<()> {
        let have_left = self.leaving.is_subset(&state.standing.top.stratum.excluded);
        if !have_left && self.remembered_by.as_ref().is_some_and(|it| it.has_requests()) {
            return Err(Obstacle::KeysUnchanged.error());
        }
        let overtakes = now < self.asked_at + OVERTAKES_FOR && have_left && !state.awaits_upgrade();
        match state.check_writable() {
            Err(error) if overtakes && error == Obstacle::KeysUnchanged.error() => Ok(()),
            verdict => verdict,
        }
    }
}

impl Space {
    /// The clearance of a write that is asked for now.
    pub(crate) fn clearance(&self) -> Clearance {
        let device = self.reach.env.other_spaces.clone();
        let remembered = device.as_ref().map(|it| it.remembered_leavers()).unwrap_or_default();
        let leaving = self.with(|State { standing, local, .. }| {
            let all = standing.revoked.iter().chain(local.intents.keys()).chain(&remembered);
            all.filter(|id| !standing.top.stratum.excluded.contains(id)).copied().collect()
        });
        Clearance {
            asked_at: self.now(),
            leaving,
            remembered_by: device.filter(|_| !remembered.is_empty()),
        }
    }
}
