//! A saved write is never lost, and every device that is online sees it within 30 s.

use std::{collections::BTreeMap, time::Duration};

use cranny_engine::{Space, VersionRef};
use cranny_format::DeviceId;

use super::{
    Excuse, LockOut,
    harm::NEVER,
    judge,
    limits::{is_short_of_shares, lock_out, may_be_lost, may_be_undone},
};
use crate::{Cluster, MachineId, Node, SimStore, cluster::history::History};

/// The promise.
pub(super) const SEEN_WITHIN: Duration = Duration::from_secs(30);

/// The most that a store may fail at random and still count as up.
const FAILURE_CHANCE_MAX: f64 = 0.02;

/// Holds each device to the deadline. Its 30 s start when the write is saved, the device is running
/// and online, and the stores are fit, whichever comes last. An excuse starts them anew when it ends.
#[derive(Default)]
pub(super) struct Watch {
    unfit_at: Option<Duration>,
    /// When each device was last kept from its pickup by an outage, and why.
    stranded_at: BTreeMap<MachineId, (Excuse, Duration)>,
    /// When each restored device last had two of its three home stores out: one that has left the space
    /// since its backup, and another.
    outdated_at: BTreeMap<MachineId, Duration>,
    /// For each device, the places among the saved writes of those that are late by an excuse.
    deferred: BTreeMap<MachineId, BTreeMap<usize, Option<Excuse>>>,
    /// For each device: since when it has been steady, and how many saved writes it was checked for.
    checked: BTreeMap<MachineId, (Duration, usize)>,
}

impl Watch {
    /// Checks the writes that are due, and returns the time until the next is.
    pub fn check(&mut self, cluster: &Cluster, nodes: &[Node]) -> Option<Duration> {
        let now = cluster.world().now();
        if !stores_are_fit(cluster) {
            self.unfit_at = Some(now);
        }
        let all_up = cluster.world().stores().iter().all(SimStore::is_up);
        for node in nodes.iter().filter(|_| !all_up) {
            let machine = node.machine().id();
            match is_short_of_shares(node) {
                Some(LockOut::Excused(it)) => drop(self.stranded_at.insert(machine, (it, now))),
                Some(LockOut::OutdatedBackup) => drop(self.outdated_at.insert(machine, now)),
                None => {}
            }
        }
        let is_due = |since: Duration| since + SEEN_WITHIN <= now;
        let due = cluster.history().saved.partition_point(|(at, _)| is_due(*at));
        let is_fit = self.unfit_at.is_none_or(is_due);
        for node in nodes.iter().filter(|_| is_fit) {
            let outdated_at = self.outdated_at.get(&node.machine().id()).copied();
            let from = node.state().entered_at.max(outdated_at.unwrap_or_default());
            let steady = node.machine().steady_since().map(|since| since.max(from));
            let steady = steady.filter(|since| is_due(*since));
            let (Some(since), Some(space)) = (steady, node.try_space()) else { continue };
            let checked = self.checked.entry(node.machine().id()).or_default();
            let from = if checked.0 == since { checked.1 } else { 0 };
            *checked = (since, due);
            let mut places = self.deferred.remove(&node.machine().id()).unwrap_or_default();
            places.extend((from..due).map(|place| (place, None)));
            places.retain(|place, _| {
                let history = node.history();
                !history.is_seen(&space, history.saved[*place].1)
            });
            if !places.is_empty()
                && node.state().tended
                && !node.is_leaving()
                && !came_too_late(node, nodes)
            {
                self.judge_late(node, &space, places);
            }
        }
        cluster.history().saved.get(due).map(|(at, _)| *at + SEEN_WITHIN - now)
    }

    /// Demands an excuse for each write that is due and unseen. One that it had is not counted again.
    fn judge_late(&mut self, node: &Node, space: &Space, places: BTreeMap<usize, Option<Excuse>>) {
        let (machine, now) = (node.machine().id(), node.world().now());
        let stranded = match lock_out(node) {
            Some(LockOut::OutdatedBackup) => return,
            Some(LockOut::Excused(excuse)) => Some((excuse, NEVER)),
            None => self.stranded_at.get(&machine).copied(),
        };
        let history = node.history();
        for (place, earlier) in places {
            let (at, version) = history.saved[place];
            let excuse = excuse_for_delay(node, &history, space.device(), version, stranded);
            judge!(
                Delivery,
                node,
                excuse.is_some() && excuse == earlier,
                excuse,
                "at {now:?} {node} has not seen {version:?}, which was saved at {at:?}: {:?}",
                space.status().warnings
            );
            self.deferred.entry(machine).or_default().insert(place, excuse);
        }
    }
}

/// What has kept a write from a reader within the last 30 s.
fn excuse_for_delay(
    node: &Node,
    history: &History,
    reader: DeviceId,
    version: VersionRef,
    stranded: Option<(Excuse, Duration)>,
) -> Option<Excuse> {
    let world = node.world();
    let lasts = |until: Duration| until.saturating_add(SEEN_WITHIN) > world.now();
    let done_at = |keys_of| history.cases[keys_of].done_at.unwrap_or(NEVER);
    if history.harmful_strikes().any(|strike| lasts(done_at(&strike.keys_of))) {
        return Some(Excuse::ThiefAtWork);
    }
    let harm = history.harm(world);
    let hidden = [harm.version(version), harm.enrolment(reader)].into_iter().flatten();
    let mut excuses = hidden.map(|it| (it.excuse, it.until)).chain(stranded);
    let excuse = excuses.find(|(_, until)| lasts(*until)).map(|(excuse, _)| excuse);
    excuse.or_else(|| excuse_for_lack(node, history, version))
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
    for (at, version) in lacking(node) {
        judge!(
            Delivery,
            node,
            false,
            excuse_for_lack(node, &node.history(), version),
            "{node} lacks {version:?}, which was saved at {at:?}"
        );
    }
}

/// Whether a device holds every saved write that can still reach it.
pub(super) fn has_all(node: &Node) -> bool {
    lacking(node).iter().all(|(_, it)| excuse_for_lack(node, &node.history(), *it).is_some())
}

fn excuse_for_lack(node: &Node, history: &History, version: VersionRef) -> Option<Excuse> {
    let undone = || may_be_undone(node.world(), history, &node.try_space()?, version);
    may_be_lost(node.world(), history, version).or_else(undone)
}

/// The saved writes that a device does not hold, with when each was saved.
fn lacking(node: &Node) -> Vec<(Duration, VersionRef)> {
    let (space, history) = (node.space(), node.history());
    history.saved.iter().copied().filter(|(_, it)| !history.is_seen(&space, *it)).collect()
}

/// Whether at most one store of three or more is out, silent or has lost data.
fn stores_are_fit(cluster: &Cluster) -> bool {
    let stores = cluster.world().stores();
    let unfit = stores.iter().filter(|store| {
        !store.is_up()
            || store.damage().lost_at.is_some()
            || store.profile().failure_chance > FAILURE_CHANCE_MAX
    });
    unfit.count() <= usize::from(cluster.setup().stores >= 3) && !cluster.world().is_obstructed()
}
