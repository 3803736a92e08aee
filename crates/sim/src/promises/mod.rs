//! One checker for each promise. They see only the engine's public interface, the history of what
//! users were told, and the stores.

pub(crate) mod clones;
mod copies;
pub(crate) mod delivery;
mod excuses;
mod harm;
mod leftovers;
mod limits;
pub(crate) mod links;
mod loans;
pub(crate) mod past;
pub(crate) mod retention;
pub(crate) mod revocation;
mod settle;
mod users;
pub(crate) mod views;

use std::time::Duration;

pub(crate) use excuses::Excuses;
pub use excuses::{Excuse, Threat};
pub(crate) use harm::Harm;
pub(crate) use limits::LockOut;

use crate::Cluster;

/// The longest time between two rounds of checks.
const ROUND: Duration = Duration::from_secs(1);

/// What Cranny promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// `cut off` and `done` are true when they are reported.
    Revocation,
    /// A saved write is never lost, and every device that is online sees it within 30 s.
    Delivery,
    /// Views converge, and none moves back.
    Views,
    /// Whatever a device can still reach can be opened.
    Retention,
    /// Once faults end, all work finishes, and no device stops without a stated cause.
    Progress,
}

/// Ends the simulation unless `condition` holds.
macro_rules! demand {
    ($promise:ident, $condition:expr, $($why:tt)+) => {
        if !$condition {
            panic!("{:?} is broken: {}", $crate::Promise::$promise, format_args!($($why)+));
        }
    };
}
pub(crate) use demand;

/// As [`demand`], unless there is an excuse that the run of `node` may plead.
macro_rules! judge {
    ($promise:ident, $node:expr, $condition:expr, $excuse:expr, $($why:tt)+) => {
        if !$condition && let Err(note) = $node.excuses().plead($excuse) {
            $crate::promises::demand!($promise, false, "{}{note}", format_args!($($why)+));
        }
    };
}
pub(crate) use judge;

/// Checks every device, round after round.
pub(crate) async fn watch(cluster: Cluster) {
    let mut delivery = delivery::Watch::default();
    loop {
        let nodes = cluster.nodes();
        limits::take_census(&cluster);
        for node in &nodes {
            node.note_anchor();
            if let Some(space) = node.try_space() {
                views::check_heads(node, &space);
                revocation::check_reports(node, &space);
                links::check_reports(node, &space);
            }
        }
        let next_deadline = delivery.check(&cluster, &nodes);
        cluster.world().sleep(next_deadline.unwrap_or(ROUND).min(ROUND)).await;
    }
}
