//! A link shows only its own document, follows it, and is gone when it is reported ended.

use std::{collections::BTreeSet, time::Duration};

use cranny_crack::{Kind, Served};
use cranny_engine::{Error, LinkInfo, LinkStage, Result, Revision, Space, VersionRef};
use cranny_format::{VersionId, link::Link};

use super::{
    Excuse, demand, judge,
    leftovers::{Moment, excuse_for},
    limits::may_be_destroyed,
};
use crate::{Cluster, Node, cluster::history::History, records::Claim};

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

/// Checks that what a link gave is some version of its document.
pub(crate) fn check_opened(cluster: &Cluster, link: &Link, answer: &Result<Vec<u8>>) {
    let history = cluster.history();
    let (Some((VersionRef { doc, .. }, _)), Ok(bytes)) =
        (history.links.get(&link.signer.id()), answer)
    else {
        return;
    };
    let mut versions = history.writes.iter().filter(|(version, _)| version.doc == *doc);
    let is_one = versions.any(|(_, write)| write.bytes.as_deref() == Some(bytes));
    let is_forged = history.forged.iter().any(|version| version.doc == *doc);
    demand!(Views, is_one || is_forged, "a link shows bytes that its document never had");
}

/// Checks that, in a healthy world, each link comes to show its document or to end.
pub(super) async fn check_settled(cluster: &Cluster, witness: &Node) {
    let deadline = cluster.world().now() + RENEWAL_TIME_MAX;
    let links: Vec<_> = cluster.history().links.values().cloned().collect();
    for (shared, link) in links {
        while !is_settled(cluster, witness, shared, &link).await {
            let (links, excuse) = (witness.space().links(), may_be_spoiled(witness, &link));
            let is_ending =
                |it: &LinkInfo| it.id == link.signer.id() && it.stage == LinkStage::Ending;
            let excuse = excuse.filter(|_| !links.iter().any(is_ending));
            if excuse.is_some() || cluster.world().now() >= deadline {
                judge!(Progress, witness, false, excuse, "a link of {shared:?} lags: {links:?}");
                break;
            }
            cluster.world().sleep(LOOK_EVERY).await;
        }
    }
}

/// What spoiled a link's copy, hid its record, or destroyed the content that it is to show.
fn may_be_spoiled(witness: &Node, link: &Link) -> Option<Excuse> {
    let (history, id) = (witness.history(), link.signer.id());
    let (harm, doc) = (history.harm(witness.world()), history.links.get(&id)?.0.doc);
    let mut names = link.key.places().map(|place| place.name);
    let mut versions = history.writes.keys().filter(|version| version.doc == doc);
    (names.any(|name| harm.is_touched(name)).then_some(Excuse::ThiefTouched))
        .or_else(|| harm.claim(|_, claim| *claim == Claim::Link(id)).map(|it| it.excuse))
        .or_else(|| {
            versions.find_map(|version| may_be_destroyed(witness.world(), &history, *version))
        })
}

async fn is_settled(cluster: &Cluster, witness: &Node, shared: VersionRef, link: &Link) -> bool {
    let space = witness.space();
    let stage =
        space.links().into_iter().find(|info| info.id == link.signer.id()).map(|it| it.stage);
    match stage {
        Some(LinkStage::Ended) => true,
        Some(LinkStage::Ending) => false,
        None => false,
        Some(LinkStage::Open) => {
            let history = space.history(shared.doc).unwrap_or_default();
            let files = history.iter().filter(|revision| revision.live && revision.file.is_some());
            let files: Vec<_> = files.filter_map(|file| witness.bytes_of(file.version)).collect();
            let opened = cluster.open_link(link).await;
            let is_held = |it: &LinkInfo| it.id == link.signer.id() && it.is_in_doubt;
            let sound = space.links().iter().any(is_held).then(|| bypassed(&history, shared));
            let sound = sound.unwrap_or_default();
            let shows = |bytes: &[u8], id| {
                let version = VersionRef { id, ..shared };
                witness.bytes_of(version).is_some_and(|it| *it == *bytes)
            };
            match &opened {
                Ok(bytes) if sound.iter().any(|id| shows(bytes, *id)) => true,
                Ok(bytes) => files.iter().any(|file| **file == **bytes),
                Err(Error::Invalid(why)) if why.contains("has been deleted") => {
                    files.is_empty()
                        || history
                            .iter()
                            .any(|it| it.path.is_none() && sound.contains(&it.version.id))
                        || has_deleted_file(&cluster.history(), &history, shared)
                }
                Err(_) => files.is_empty(),
            }
        }
    }
}

/// The newest versions that come from what was shared, if a live file does not. A link must stay with
/// these, since that file may hold what its sharer took out.
fn bypassed(history: &[Revision], shared: VersionRef) -> BTreeSet<VersionId> {
    let line = with_heirs(history, BTreeSet::from([shared.id]));
    let mut files = history.iter().filter(|it| it.live && it.file.is_some());
    if files.all(|it| line.contains(&it.version.id)) {
        return BTreeSet::new();
    }
    &line - &history.iter().flat_map(|it| it.parents.iter().copied()).collect()
}

/// Whether the file that was shared is deleted, and those of its document that are left neither have
/// its name nor were made from it. Its link must not show them.
fn has_deleted_file(record: &History, history: &[Revision], shared: VersionRef) -> bool {
    // Compaction may have taken the versions in between.
    let later = record.writes.contains_key(&shared).then(|| record.descendants(shared));
    let later = later.into_iter().flatten().filter(|it| it.doc == shared.doc);
    let followed = with_heirs(history, later.chain([shared]).map(|it| it.id).collect());
    let ends = history.iter().filter(|it| it.live && it.path.is_none()).flat_map(|it| &it.parents);
    let ends = ends.filter(|id| followed.contains(id));
    ends.filter_map(|id| history.iter().find(|it| it.version.id == *id)).any(|last| {
        let line = with_heirs(history, BTreeSet::from([last.version.id]));
        let mut left = history.iter().filter(|it| it.live && it.file.is_some());
        last.file.is_some() && left.all(|it| it.path != last.path && !line.contains(&it.version.id))
    })
}

/// These versions, and all that descend from them.
fn with_heirs(history: &[Revision], mut line: BTreeSet<VersionId>) -> BTreeSet<VersionId> {
    // A history lists each version before its parents.
    for heir in history.iter().rev() {
        line.extend(heir.parents.iter().any(|it| line.contains(it)).then_some(heir.version.id));
    }
    line
}
