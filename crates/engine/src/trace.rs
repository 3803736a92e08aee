//! The diagnostic log. Every line of it is written here.
//!
//! A line holds only fixed words, counts and the first digits of devices' ids, so that a user can
//! send the log to a stranger. No function here passes on a title, a path, a URL or a key.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, chain::Change, epoch::EpochId};
use tracing::{Level, field, info, warn};

use crate::{
    Blocker, Error, Space, Stage,
    state::{State, jobs::JobId},
    upkeep::Duty,
};

/// How far revocations and rotations have come. The steps are logged by comparing this before and
/// after each durable change, so the log tells of nothing that a crash could take back.
pub(crate) struct Progress {
    revoked: BTreeSet<DeviceId>,
    /// Those that this device's user asked for.
    asked: BTreeMap<DeviceId, (Stage, Option<Blocker>)>,
    cut_off: BTreeSet<DeviceId>,
    records: usize,
    top: EpochId,
    closed: BTreeSet<EpochId>,
    emptied: BTreeSet<EpochId>,
    /// How many pieces of each unfinished job are reported.
    jobs: BTreeMap<JobId, usize>,
}

impl Progress {
    /// `None` if the log is off.
    pub fn of(space: &Space, state: &State) -> Option<Self> {
        let judge = |id: &DeviceId| {
            let revocation = space.judge_revocation(state, *id);
            (*id, (revocation.stage, revocation.waiting_for.map(|it| it.blocker)))
        };
        let is_cut_off = |id: &&DeviceId| state.cut_reaches(**id, |cut| cut.quorum);
        let revoked = state.standing.revoked.iter().chain(state.local.intents.keys());
        let jobs = state.jobs.all.iter().filter(|(_, job)| job.plan.is_some());
        tracing::enabled!(Level::INFO).then(|| Self {
            revoked: revoked.copied().collect(),
            asked: state.local.intents.keys().map(judge).collect(),
            cut_off: state.local.cuts.keys().filter(is_cut_off).copied().collect(),
            records: state.authority.own.chain.len(),
            top: state.standing.top.id(),
            closed: state.standing.closed.clone(),
            emptied: state.standing.emptied.clone(),
            jobs: jobs.map(|(id, job)| (*id, job.finished.len())).collect(),
        })
    }

    /// Logs each step that has been taken since.
    pub fn log_steps(self, space: &Space, state: &State) {
        let Some(now) = Self::of(space, state) else { return };
        let me = space.me;
        for device in now.revoked.difference(&self.revoked) {
            info!(?me, ?device, "requested");
        }
        for device in now.cut_off.difference(&self.cut_off) {
            info!(?me, ?device, "cut off");
        }
        let records = (1..).zip(state.authority.own.chain.chain().records());
        for (place, record) in records.skip(self.records) {
            info!(?me, place, change = kind(&record.change), signer = ?record.signer, "decided");
        }
        if now.top != self.top {
            info!(?me, epoch = now.top.depth, "committed");
        }
        for epoch in now.closed.difference(&self.closed) {
            info!(?me, epoch = epoch.depth, "closed");
        }
        for (job @ (below, moves), pieces) in &now.jobs {
            let before = self.jobs.get(job);
            if before.is_none() {
                info!(?me, below = below.depth, moves, "job started");
            }
            if pieces > before.unwrap_or(&0) {
                info!(?me, below = below.depth, pieces, "pieces reported");
            }
        }
        for epoch in now.emptied.difference(&self.emptied) {
            info!(?me, epoch = epoch.depth, "emptied");
        }
        for (device, verdict @ (stage, blocker)) in &now.asked {
            if self.asked.get(device) != Some(verdict) {
                let awaits = blocker.as_ref().map(kind_of);
                info!(?me, ?device, ?stage, awaits, "revocation");
            }
        }
    }
}

/// A blocker without what it holds, which may be a URL or a name.
fn kind_of(blocker: &Blocker) -> String {
    format!("{blocker:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

/// This device has taken a step that leaves no record on its disk.
pub(crate) fn step(me: DeviceId, step: &'static str) {
    info!(?me, "{step}");
}

/// Nobody can still save below `epoch`.
pub(crate) fn drained(me: DeviceId, epoch: EpochId) {
    info!(?me, below = epoch.depth, "drained");
}

/// The engine took an uncommon path. A device that is still entering has no id.
pub(crate) fn rare(me: Option<DeviceId>, path: &'static str) {
    info!(me = me.map(field::debug), "rare: {path}");
}

/// Logs that a duty is held up by something new, or no longer is.
pub(crate) fn trouble(me: DeviceId, duty: Duty, before: Option<&Error>, now: Option<&Error>) {
    if !tracing::enabled!(Level::WARN) || before.map(cause) == now.map(cause) {
        return;
    }
    match now {
        Some(error) => warn!(?me, ?duty, "trouble: {}", cause(error)),
        None => info!(?me, ?duty, "trouble is over"),
    }
}

fn kind(change: &Change) -> &'static str {
    match change {
        Change::Admit(_) => "admit",
        Change::Rotate(_) => "rotate",
        Change::Close(_) => "close",
        Change::Reset(..) => "reset",
        Change::Upgrade(..) => "upgrade",
    }
}

/// An error without the text that it was given at run time, which may name a file or a store.
fn cause(error: &Error) -> String {
    match error {
        Error::Unavailable { cause, .. } => format!("a store is unavailable ({:?})", cause.kind),
        Error::Invalid(_) => "a request cannot be met as given".into(),
        Error::Disk(_) => "the local disk failed".into(),
        Error::Format(_) => "a stored object cannot be used".into(),
        Error::Waiting(_)
        | Error::Obstacle(_)
        | Error::Forbidden(_)
        | Error::Revoked
        | Error::PickupLost
        | Error::Cloned
        | Error::Closed
        | Error::Missing => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskError, StoreError, StoreErrorKind};

    #[test]
    fn a_cause_drops_all_text_from_outside() {
        let secret = || "sources/ben.txt".to_owned();
        let refusal = StoreError { kind: StoreErrorKind::Full, message: secret() };
        let errors = [
            Error::Unavailable { url: secret(), cause: refusal },
            Error::Invalid(secret()),
            Error::Disk(DiskError(secret())),
        ];
        for error in errors {
            assert!(error.to_string().contains("ben") && !cause(&error).contains("ben"), "{error}");
        }
    }

    #[test]
    fn a_restored_store_is_not_named() {
        assert_eq!(kind_of(&Blocker::Restored("https://store.example/desk".into())), "Restored");
    }
}
