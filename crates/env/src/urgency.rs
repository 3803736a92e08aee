//! Which requests go first when a store serves too few.

use crate::Traffic;

tokio::task_local! {
    static URGENCY: Urgency;
}

/// The order in which a scarce allowance of requests is spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Renewing the read lease, without which nothing else can go on.
    Lease,
    /// Cutting a lost device off.
    CutOff,
    /// Manifests, keys, and whatever else a user waits for.
    Save,
    /// Looking for news.
    News,
    /// Documents' bytes.
    Content,
    /// Moving old data under new keys.
    Move,
    /// Checking, repairing and compacting.
    Upkeep,
}

impl Urgency {
    /// That of the calling task.
    pub fn current() -> Self {
        URGENCY.try_with(|it| *it).unwrap_or(Self::Save)
    }

    /// That of a request which the calling task is making.
    pub fn of(traffic: Traffic) -> Self {
        let work = Self::current();
        match traffic {
            Traffic::Lease => Self::Lease,
            // Even upkeep's manifests hold up the saves behind them.
            Traffic::Control => work.min(Self::News),
            Traffic::Content => work.max(Self::Content),
            Traffic::Move | Traffic::Repair => work.max(Self::Move),
        }
    }

    /// Runs `work` with this urgency. The tasks that it spawns do not inherit it.
    pub fn over<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        URGENCY.scope(self, work)
    }
}
