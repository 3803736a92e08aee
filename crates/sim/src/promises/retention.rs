//! Whatever a device can still reach can be opened.

use std::time::Duration;

use cranny_engine::{Error, Result, VersionRef};

use super::{
    demand, judge,
    limits::{
        may_be_destroyed, may_be_dropped_by_thief, may_be_lost, may_hide_its_drop, was_never_saved,
    },
};
use crate::Node;

/// Judges the answer to one read.
pub(crate) fn check_read(node: &Node, version: VersionRef, answer: &Result<Vec<u8>>) {
    match answer {
        _ if node.history().forged.contains(&version) => {}
        // The engine itself brings an earlier version back, in place of one whose content a vandal
        // or a clone destroyed.
        _ if !node.history().writes.contains_key(&version) => {
            let history = node.history();
            let mut earlier = history.writes.iter().filter(|(it, _)| it.doc == version.doc);
            let excuse =
                earlier.clone().find_map(|(it, _)| may_be_destroyed(node.world(), &history, *it));
            let is_earlier = |bytes| earlier.any(|(_, it)| it.bytes.as_deref() == Some(bytes));
            let is_revival = answer.as_ref().map_or(true, is_earlier);
            judge!(Views, node, false, excuse.filter(|_| is_revival), "nobody wrote {version:?}");
        }
        Ok(bytes) => {
            let written = node.bytes_of(version);
            demand!(Retention, written.as_deref() == Some(bytes), "{version:?} has wrong bytes");
        }
        Err(Error::Missing | Error::Invalid(_) | Error::Format(_)) => {
            judge!(
                Retention,
                node,
                may_be_dropped(node, version),
                may_be_destroyed(node.world(), &node.history(), version),
                "{node} cannot read {version:?}: {answer:?}"
            );
        }
        Err(_) => {}
    }
}

/// Opens every version that a settled device keeps, and checks that it keeps enough.
pub(super) async fn check_everything_opens(node: &Node, period: Duration) {
    let reads = kept_files(node, period).into_iter().map(async |version| {
        let answer = node.read_version(version).await;
        let dropped = node.space().revision(version).is_ok_and(|revision| revision.is_none());
        let (world, history) = (node.world(), node.history());
        judge!(
            Retention,
            node,
            answer.is_ok() || dropped,
            may_hide_its_drop(world, &history, version)
                .or_else(|| may_be_destroyed(world, &history, version)),
            "{node} keeps {version:?} and cannot read it: {answer:?}"
        );
    });
    futures::future::join_all(reads).await;
}

fn kept_files(node: &Node, period: Duration) -> Vec<VersionRef> {
    let (space, now, history) = (node.space(), node.world().now(), node.history());
    // Wall times are whole seconds, and two clocks may be off in opposite ways.
    let slack = 2 * history.skew + Duration::from_secs(1);
    let files = history.writes.iter().filter(|(_, write)| write.bytes.is_some());
    files
        .filter(|(version, _)| history.is_seen(&space, **version))
        .filter_map(|(version, write)| {
            let kept = space.revision(*version).is_ok_and(|revision| revision.is_some());
            let children = write.children.iter().map(|child| history.writes[child].written_at);
            let expired = children.min().is_some_and(|at| at + period <= now + slack);
            judge!(
                Retention,
                node,
                kept || expired || was_never_saved(&history, *version),
                may_be_lost(node.world(), &history, *version)
                    .or_else(|| may_be_dropped_by_thief(&history, *version)),
                "{version:?} was dropped within the period"
            );
            kept.then_some(*version)
        })
        .collect()
}

/// Compaction may take a version once this device has seen it superseded, or is being revoked.
fn may_be_dropped(node: &Node, version: VersionRef) -> bool {
    let Some(space) = node.try_space().filter(|_| !node.is_leaving()) else { return true };
    let history = node.history();
    let restored = history.copied.contains(&space.device());
    // The view on a copied disk may be older than the one that the device published.
    let mut children = history.writes[&version].children.iter();
    children.any(|child| restored || history.is_seen(&space, *child))
}
