//! Views converge, and none moves back.

use cranny_engine::{Space, VersionRef};

use super::{
    demand,
    limits::{may_be_destroyed, may_be_lost},
};
use crate::{Node, cluster::history::History};

/// Checks that no head is below one that the device has shown before.
pub(crate) fn check_heads(node: &Node, space: &Space) {
    let heads = space.heads();
    let view = &mut node.state().view;
    for (device, shown) in &view.heads {
        let head = heads.get(device).copied().unwrap_or(0);
        demand!(Views, head >= *shown, "{node} moved {device:?} back from {shown} to {head}");
    }
    view.heads = heads;
}

/// Checks that the device still shows each version that it ever did, or a successor.
pub(crate) fn check_versions(node: &Node, space: &Space) {
    check_heads(node, space);
    check_shows(node, space, node);
}

/// Whether these devices show the same entries.
pub(super) fn agree(nodes: &[Node]) -> bool {
    nodes.windows(2).all(|pair| pair[0].entries() == pair[1].entries())
}

/// Checks that settled devices show the same, which includes all that any of them ever showed.
pub(super) fn check_converged(nodes: &[Node]) {
    let [first, ..] = nodes else { return };
    let (space, entries) = (first.space(), first.entries());
    for node in nodes {
        check_shows(first, &space, node);
        demand!(Views, node.entries() == entries, "{first} and {node} show different entries");
    }
    let history = first.history();
    let shown = |version| {
        entries.iter().any(|entry| entry.version == version || entry.twins.contains(&version))
    };
    for (version, write) in history.writes.iter().filter(|(_, write)| write.bytes.is_some()) {
        let superseded = write.children.iter().any(|child| history.is_seen(&space, *child));
        let live = history.is_seen(&space, *version) && !superseded;
        let undone = live && may_be_destroyed(&history, *version);
        let revived = !live
            && write
                .children
                .iter()
                .all(|child| may_be_lost(&history, *child) || !history.is_seen(&space, *child));
        demand!(
            Views,
            shown(*version) == live || undone || revived && superseded,
            "{version:?} should be live: {live}"
        );
    }
}

fn check_shows(node: &Node, space: &Space, witness: &Node) {
    let versions = witness.state().view.versions.clone();
    let history = node.history();
    for version in versions.into_iter().filter(|version| history.writes.contains_key(version)) {
        let seen = shows_or_supersedes(&history, space, version);
        demand!(Views, seen, "{node} lacks {version:?}, which {witness} has shown");
    }
}

/// Like [`History::is_seen`], but the line may pass through the version with which the engine
/// undid one whose content was destroyed.
fn shows_or_supersedes(history: &History, space: &Space, version: VersionRef) -> bool {
    let write = history.writes.get(&version);
    let links = history.revival_links.get(&version);
    let links = links.filter(|_| write.is_none() || may_be_destroyed(history, version));
    let mut later =
        write.into_iter().flat_map(|it| &it.children).chain(links.into_iter().flatten());
    space.revision(version).is_ok_and(|revision| revision.is_some())
        || later.any(|next| shows_or_supersedes(history, space, *next))
}
