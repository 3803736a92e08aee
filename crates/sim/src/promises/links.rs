//! A link shows only what was shared, comes to show the last of that, and is gone when it is reported ended.

use std::{sync::Arc, time::Duration};

use cranny_crack::{Kind, Served};
use cranny_engine::{LinkInfo, LinkStage, Result, Space, VersionRef};
use cranny_format::link::{Link, LinkId};

use super::{
    Excuse, demand, judge,
    leftovers::{Moment, excuse_for},
    limits::may_be_destroyed,
};
use crate::{
    Cluster, Node,
    cluster::{history::History, links::Sharing},
    records::Claim,
};

/// Far longer than the last keeper in a healthy world waits for its turn.
const RENEWAL_TIME_MAX: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Checks each link that a device reports ended, the first time that any does.
pub(crate) fn check_reports(node: &Node, space: &Space) {
    for info in space.links().into_iter().filter(|info| info.stage == LinkStage::Ended) {
        let Some((_, link)) = node.history().links.remove(&info.id) else { continue };
        let specs = link.stores.iter();
        for store in node
            .world()
            .stores()
            .into_iter()
            .filter(|it| specs.clone().any(|s| s.id == it.spec().id))
        {
            for name in link.key.places().map(|place| place.name) {
                let served = Served {
                    store: store.spec().url.into(),
                    name,
                    kind: Kind::Link,
                    bytes: 0,
                    opened: true,
                    fresh: true,
                };
                judge!(
                    Revocation,
                    node,
                    !store.may_serve(name),
                    excuse_for(node, info.id, &served, Moment::Reported),
                    "{node} reports a link ended, but its holder can fetch {served:?}"
                );
            }
        }
    }
}

/// Checks that what a link gave was shared through it, or saved at the path that it follows.
pub(crate) fn check_opened(cluster: &Cluster, link: &Link, answer: &Result<Vec<u8>>) {
    let (history, id) = (cluster.history(), link.signer.id());
    let (Some((shared, _)), Ok(bytes)) = (history.links.get(&id), answer) else { return };
    let has_bytes =
        |it| history.writes.get(it).is_some_and(|it| it.bytes.as_deref() == Some(bytes));
    let versions = showable(&history, id, shared);
    let is_forged = history.forged.iter().any(|forged| match shared.followed {
        Some(_) => versions.iter().any(|it| it.doc == forged.doc),
        None => versions.contains(forged),
    });
    demand!(
        Views,
        versions.iter().any(has_bytes) || is_forged,
        "a link shows bytes that nobody shared"
    );
}

/// The versions that a link may ever show.
fn showable(history: &History, id: LinkId, shared: &Sharing) -> Vec<VersionRef> {
    match &shared.followed {
        Some(path) => {
            let saved = history.writes.iter().filter(|(_, it)| it.path.as_ref() == Some(path));
            saved.map(|(version, _)| *version).chain([shared.version]).collect()
        }
        None => requests(history, id, shared).map(|it| it.version).collect(),
    }
}

/// The requests that may have pinned a link.
fn requests<'a>(
    history: &'a History,
    id: LinkId,
    shared: &'a Sharing,
) -> impl Iterator<Item = &'a Sharing> {
    history.sharings.iter().filter(move |it| {
        it.followed.is_none()
            && it.version.doc == shared.version.doc
            && it.answer.is_none_or(|(link, _)| link == id)
    })
}

/// The versions of the requests that no later one is known to have replaced.
fn last_shared(history: &History, id: LinkId, shared: &Sharing) -> Vec<VersionRef> {
    let all = || requests(history, id, shared);
    let latest = all().filter(|it| it.answer.is_some()).map(|it| it.began_at).max();
    let last = all().filter(|it| it.answer.is_none_or(|(_, at)| Some(at) > latest));
    last.map(|it| it.version).collect()
}

/// Checks that, in a healthy world, each link comes to show its document or to end.
pub(super) async fn check_settled(cluster: &Cluster, witness: &Node) {
    let deadline = cluster.world().now() + RENEWAL_TIME_MAX;
    let links: Vec<_> = cluster.history().links.values().cloned().collect();
    for (shared, link) in links {
        while !is_settled(cluster, witness, &shared, &link).await {
            let (links, excuse) = (witness.space().links(), may_be_spoiled(witness, &link));
            let is_ending =
                |it: &LinkInfo| it.id == link.signer.id() && it.stage == LinkStage::Ending;
            let excuse = excuse.filter(|_| !links.iter().any(is_ending));
            if excuse.is_some() || cluster.world().now() >= deadline {
                judge!(Progress, witness, false, excuse, "a link of {shared:?} lags: {links:?}");
                break;
            }
            if links.iter().any(is_ending) {
                cluster.nodes().iter().for_each(Node::declare_blank_stores_wiped);
            }
            cluster.world().sleep(LOOK_EVERY).await;
        }
    }
}

/// What spoiled a link's copy, hid its record, or destroyed the content that it is to show.
fn may_be_spoiled(witness: &Node, link: &Link) -> Option<Excuse> {
    let (history, id) = (witness.history(), link.signer.id());
    let (harm, shared) = (history.harm(witness.world()), &history.links.get(&id)?.0);
    let mut names = link.key.places().map(|place| place.name);
    let mut versions = showable(&history, id, shared).into_iter();
    (names.any(|name| harm.is_touched(name)).then_some(Excuse::ThiefTouched))
        .or_else(|| harm.claim(|_, claim| *claim == Claim::Link(id)).map(|it| it.excuse))
        .or_else(|| {
            versions.find_map(|version| may_be_destroyed(witness.world(), &history, version))
        })
}

async fn is_settled(cluster: &Cluster, witness: &Node, shared: &Sharing, link: &Link) -> bool {
    let id = link.signer.id();
    match witness.space().links().into_iter().find(|info| info.id == id).map(|it| it.stage) {
        Some(LinkStage::Ended) => true,
        Some(LinkStage::Ending) | None => false,
        Some(LinkStage::Open) => {
            let (due, opened) = (due(witness, id, shared), cluster.open_link(link).await);
            // With none due, only a thief wrote what it is to show.
            due.is_empty() && opened.is_err()
                || due.iter().any(|it| it.as_deref() == opened.as_ref().ok())
        }
    }
}

/// The contents of which a link must come to show one. `None` stands for showing nothing.
fn due(witness: &Node, id: LinkId, shared: &Sharing) -> Vec<Option<Arc<Vec<u8>>>> {
    let versions = match &shared.followed {
        Some(path) => {
            let entry = witness.entry(path.as_str());
            let file = entry.filter(|it| it.file.is_some() && it.conflict_of.is_none());
            vec![file.map(|it| it.version)]
        }
        None => {
            let mut files = witness.space().history(shared.version.doc).unwrap_or_default();
            files.retain(|it| it.live && it.file.is_some());
            let history = witness.history();
            // The other side of a conflict does not keep a link open.
            let lives_on = |version: &VersionRef| {
                let is_another_side = |it: VersionRef| {
                    history.writes.contains_key(&it)
                        && history.writes.contains_key(version)
                        && it != *version
                        && !history.descendants(*version).contains(&it)
                };
                !files.iter().all(|it| is_another_side(it.version))
            };
            let last = last_shared(&history, id, shared).into_iter();
            last.map(|it| Some(it).filter(lives_on)).collect()
        }
    };
    let bytes = |it: Option<VersionRef>| it.map_or(Some(None), |it| witness.bytes_of(it).map(Some));
    versions.into_iter().filter_map(bytes).collect()
}
