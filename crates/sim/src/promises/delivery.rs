//! A saved write is never lost, and every device that is online sees it within 30 s.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_engine::{Space, VersionRef};
use cranny_format::DeviceId;

use super::{
    demand,
    limits::{
        is_beyond_repair, is_short_of_shares, may_be_erased, may_be_lost, may_have_lost_pickup,
    },
};
use crate::{Cluster, MachineId, Node, SimStore};

/// The promise.
const SEEN_WITHIN: Duration = Duration::from_secs(30);

/// The most that a store may fail at random and still count as up.
const FAILURE_CHANCE_MAX: f64 = 0.02;

/// Holds each device to the deadline. Its 30 s start when the write is saved, the device is running
/// and online, and the stores are fit, whichever comes last. A write whose author's enrolment was
/// erased can be lost. If the enrolment comes back, the 30 s start then.
#[derive(Default)]
pub(super) struct Watch {
    unfit_at: Option<Duration>,
    /// When each device was last kept from its pickup by an outage.
    stranded_at: BTreeMap<MachineId, Duration>,
    /// When each device was last a stranger to an admin, with an enrolment that may be erased.
    unlisted_at: BTreeMap<DeviceId, Duration>,
    /// For each device, the places among the saved writes of those whose 30 s started later.
    deferred: BTreeMap<MachineId, BTreeSet<usize>>,
    /// For each device: since when it has been steady, and how many saved writes it was checked for.
    checked: BTreeMap<MachineId, (Duration, usize)>,
}

impl Watch {
    /// Checks the writes that are due, and returns the time until the next is.
    pub fn check(&mut self, cluster: &Cluster, nodes: &[Node]) -> Option<Duration> {
        let now = cluster.world().now();
        if !stores_are_fit(cluster) || is_beyond_repair(cluster) {
            self.unfit_at = Some(now);
        }
        let all_up = cluster.world().stores().iter().all(SimStore::is_up);
        for node in nodes.iter().filter(|node| !all_up && is_short_of_shares(node)) {
            self.stranded_at.insert(node.machine().id(), now);
        }
        self.unlisted_at.extend(cluster.history().ghosts.iter().map(|ghost| (*ghost, now)));
        let is_due = |since: Duration| since + SEEN_WITHIN <= now;
        let due = cluster.history().saved.partition_point(|(at, _)| is_due(*at));
        for node in nodes.iter().filter(|_| self.unfit_at.is_none_or(is_due)) {
            let steady =
                node.machine().steady_since().map(|since| since.max(node.state().entered_at));
            let steady = steady.map(|since| {
                self.stranded_at.get(&node.machine().id()).map_or(since, |at| since.max(*at))
            });
            let steady = steady.filter(|since| is_due(*since));
            let (Some(since), Some(space)) = (steady, node.try_space()) else { continue };
            let checked = self.checked.entry(node.machine().id()).or_default();
            let from = if checked.0 == since { checked.1 } else { 0 };
            *checked = (since, due);
            let deferred = self.deferred.entry(node.machine().id()).or_default();
            let mut places = std::mem::take(deferred);
            places.extend(from..due);
            if places.is_empty()
                || !node.state().tended
                || node.is_leaving()
                || came_too_late(node, nodes)
                || may_have_lost_pickup(node)
            {
                continue;
            }
            let history = node.history();
            for place in places {
                let (at, version) = &history.saved[place];
                let unlisted_at = self.unlisted_at.get(&history.writes[version].author);
                if unlisted_at.is_some_and(|at| !is_due(*at)) {
                    deferred.insert(place);
                    continue;
                }
                demand!(
                    Delivery,
                    history.is_seen(&space, *version)
                        || may_be_lost(&history, *version)
                        || may_be_erased(&history, *version),
                    "at {now:?} {node} has not seen {version:?}, which was saved at {at:?}: {:?}",
                    space.status().warnings
                );
            }
        }
        cluster.history().saved.get(due).map(|(at, _)| *at + SEEN_WITHIN - now)
    }
}

/// Whether a device is revoked unawares: it came in through one whose revocation was already
/// known somewhere and is not done, and no device that knows of that revocation spares it.
fn came_too_late(node: &Node, nodes: &[Node]) -> bool {
    let (device, entered_at, history) = (node.id(), node.state().entered_at, node.history());
    let is_spared_by = |lost: DeviceId, space: Space| {
        let devices = space.devices();
        let lists = |id, revoked| devices.iter().any(|it| (it.id, it.revoked) == (id, revoked));
        lists(lost, true) && lists(device, false)
    };
    let mut asked = history.cases.iter().filter(|(lost, case)| {
        case.done_at.is_none()
            && case.asked_at.is_some_and(|at| at < entered_at)
            && history.listed_revoked.contains(lost)
            && history.descends_from(device, **lost)
    });
    let spaces = || nodes.iter().filter_map(Node::try_space);
    !history.copied.contains(&device)
        && asked.any(|(lost, _)| !spaces().any(|space| is_spared_by(*lost, space)))
}

/// Checks that a device that has settled holds every saved write.
pub(super) fn check_none_lost(node: &Node) {
    let lacking = lacking(node);
    demand!(Delivery, lacking.is_none(), "{node} lacks a write that was saved: {lacking:?}");
}

/// The first saved write that a device should hold and does not, with when it was saved.
pub(super) fn lacking(node: &Node) -> Option<(Duration, VersionRef)> {
    let (space, history) = (node.space(), node.history());
    let lacks = |version| !history.is_seen(&space, version) && !may_be_lost(&history, version);
    history.saved.iter().copied().find(|(_, version)| lacks(*version))
}

/// Whether at most one store of three or more is out or has lost data, and no vandal is at work.
fn stores_are_fit(cluster: &Cluster) -> bool {
    let stores = cluster.world().stores();
    let unfit = stores.iter().filter(|store| {
        !store.is_up()
            || store.damage().lost_at.is_some()
            || store.profile().failure_chance > FAILURE_CHANCE_MAX
    });
    let history = cluster.history();
    unfit.count() <= usize::from(cluster.setup().stores >= 3)
        && !cluster.world().is_obstructed()
        && history.strikes.iter().all(|strike| history.cases[&strike.keys_of].done_at.is_some())
}
