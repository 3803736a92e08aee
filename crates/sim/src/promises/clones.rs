//! Of two copies of a device that both write, one stops and says why, and it keeps its files.

use std::time::Duration;

use cranny_engine::{Error, Space};
use futures::future::join_all;
use tokio::time::timeout;

use super::{demand, limits::lock_out};
use crate::{Cluster, Node};

/// How long copies get to notice each other in a healthy world.
const NOTICE_TIME_MAX: Duration = Duration::from_secs(300);
const SYNC_EVERY: Duration = Duration::from_secs(10);

impl Cluster {
    /// Heals the world, and checks that the copies of each device stop before anyone revokes them.
    pub(crate) async fn await_clones(&self) {
        if self.history().cloned.is_empty() {
            return;
        }
        self.heal();
        // What has just been started again opens meanwhile.
        self.world().sleep(SYNC_EVERY).await;
        let deadline = self.world().now() + NOTICE_TIME_MAX;
        while let Some(why) = self
            .nodes()
            .iter()
            .find_map(|node| saves_beside_a_twin(self, node).or_else(|| hides_a_loss(self, node)))
        {
            demand!(Progress, self.world().now() < deadline, "{why}");
            // Nobody touches a copy, which must find out by itself.
            let nodes = Vec::from_iter(self.nodes().into_iter().filter(|it| !is_running_copy(it)));
            // A failure shows in the next round.
            drop(timeout(SYNC_EVERY, join_all(nodes.iter().map(Node::sync))).await);
            self.world().sleep(SYNC_EVERY).await;
        }
    }
}

/// Checks that a copy which has stopped still shows what was written on it, so its folder keeps that.
pub(crate) fn check_stopped(node: &Node, space: &Space, fate: &Error) {
    if *fate != Error::Cloned {
        return;
    }
    let (entered_at, history) = (node.state().entered_at, node.history());
    let own = history.writes.iter().filter(|(_, write)| {
        write.machine == node.machine().id()
            && write.written_at > entered_at
            && write.saved_at.is_some()
    });
    for (version, _) in own.filter(|(_, write)| write.children.is_empty()) {
        let is_live = space.revision(*version).is_ok_and(|it| it.is_some_and(|it| it.live));
        demand!(Retention, is_live, "{node} stopped as a copy, and no longer shows {version:?}");
    }
}

/// Objects to a copy that runs on although the others lack a write that it called saved.
fn hides_a_loss(cluster: &Cluster, node: &Node) -> Option<String> {
    let mut others = cluster.nodes();
    others.retain(|it| it.device() != node.device() && !it.is_leaving() && lock_out(it).is_none());
    let others = Vec::from_iter(others.iter().filter_map(Node::try_space));
    let is_copy = is_running_copy(node) && lock_out(node).is_none();
    let entered_at = node.state().entered_at;
    let history = node.history();
    let mut own = history.writes.iter().filter(|(_, write)| {
        write.machine == node.machine().id()
            && write.written_at > entered_at
            && write.saved_at.is_some()
    });
    let is_lost = |version| others.iter().all(|space| !history.is_seen(space, version));
    let (lost, _) = own.find(|(version, _)| is_copy && !others.is_empty() && is_lost(**version))?;
    Some(format!("{node} is a copy and runs on, although no other device has its {lost:?}"))
}

fn saves_beside_a_twin(cluster: &Cluster, node: &Node) -> Option<String> {
    // What a copy finds in its log as it starts, it cannot tell from a backup's forgotten writes. So
    // a save counts if its process still runs, and the two had parted.
    let has_saved = |copy: &Node, twin: &Node| {
        let started_at = copy.state().started_at;
        let since = started_at.max(twin.state().entered_at);
        let history = copy.history();
        let mut writes = history.writes.values().filter(|it| it.machine == copy.machine().id());
        writes.any(|write| write.saved_at.is_some() && write.written_at > since)
    };
    let is_twin =
        |it: &Node| it.device() == node.device() && it.machine().id() != node.machine().id();
    let is_busy = |it: &Node| is_running_copy(it) && has_saved(it, node) && has_saved(node, it);
    let twin = cluster.nodes().into_iter().find(|it| is_twin(it) && is_busy(it));
    twin.filter(|_| is_running_copy(node)).map(|twin| {
        let warnings = [node, &twin].map(|copy| copy.space().status().warnings);
        format!("{node} and its copy {twin} have both saved, and neither stops: {warnings:?}")
    })
}

fn is_running_copy(node: &Node) -> bool {
    node.try_space().is_some_and(|space| node.history().cloned.contains(&space.device()))
        && !node.is_leaving()
}
