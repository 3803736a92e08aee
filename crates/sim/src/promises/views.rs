//! Views converge, and none moves back.

use cranny_engine::{Entry, Space};

use super::{
    demand, judge,
    limits::{
        may_be_deleted_by_rival, may_be_destroyed, may_be_lost, may_be_unarchived, may_be_undone,
        was_never_saved,
    },
};
use crate::Node;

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
        let theirs = node.entries();
        let differs = |it: &&Entry| !entries.contains(it) || !theirs.contains(it);
        let odd = Vec::from_iter(
            entries.iter().chain(&theirs).filter(differs).map(|it| (&it.path, it.version)),
        );
        demand!(Views, theirs == entries, "{first} and {node} show different entries: {odd:?}");
    }
    let history = first.history();
    for version in entries.iter().flat_map(|entry| entry.twins.iter().chain([&entry.version])) {
        let mut earlier = history.writes.keys().filter(|it| it.doc == version.doc);
        judge!(
            Views,
            first,
            history.writes.contains_key(version),
            // The engine itself brings an earlier version back, in place of one that is destroyed.
            earlier.find_map(|it| may_be_destroyed(first.world(), &history, *it)),
            "nobody who may write wrote {version:?}"
        );
    }
    let shown = |version| {
        entries.iter().any(|entry| entry.version == version || entry.twins.contains(&version))
    };
    for (version, write) in history.writes.iter().filter(|(_, write)| write.bytes.is_some()) {
        // One that the engine has undone supersedes its parent even after it has lapsed.
        let is_undone = |it| {
            was_never_saved(&history, it)
                && may_be_undone(first.world(), &history, &space, it).is_some()
        };
        let mut successors =
            write.children.iter().filter(|it| history.is_seen(&space, **it) || is_undone(**it));
        let live = history.is_seen(&space, *version) && successors.clone().next().is_none();
        // A successor that is lost may be known only by one of its own.
        let is_revived = shown(*version)
            && successors.clone().next().is_some()
            && successors.clone().all(|child| was_never_saved(&history, *child));
        let excuse = || match live {
            true => may_be_destroyed(first.world(), &history, *version)
                .or_else(|| may_be_deleted_by_rival(&history, &space, *version)),
            false => successors.try_fold(None, |found, child| {
                let excuse = may_be_lost(first.world(), &history, *child);
                (excuse.is_some() || was_never_saved(&history, *child)).then(|| found.or(excuse))
            })?,
        };
        judge!(
            Views,
            first,
            shown(*version) == live || is_revived,
            { excuse }(),
            "{version:?} should be live: {live}"
        );
    }
}

fn check_shows(node: &Node, space: &Space, witness: &Node) {
    let versions = witness.state().view.versions.clone();
    let (world, history) = (node.world(), node.history());
    for version in versions.into_iter().filter(|version| history.writes.contains_key(version)) {
        judge!(
            Views,
            node,
            history.is_seen(space, version),
            may_be_undone(world, &history, space, version)
                .or_else(|| may_be_unarchived(world, &history, version)),
            "{node} lacks {version:?}, which {witness} has shown"
        );
    }
}
