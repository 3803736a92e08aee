//! `cut off` and `done` are true when they are reported.
//!
//! The thief is given the best of luck: live keys taken before the revocation began, all that they
//! led to at any moment since, every copy of the disk that ever existed, and every answer that a stale
//! store could give.

use std::time::Duration;

use cranny_crack::{Kind, Loot, Reach, Served};
use cranny_engine::{Space, Stage, VersionRef};
use cranny_format::{
    DeviceId, Name,
    pickup::{Anchor, read_quorum},
};

use super::{demand, limits::was_erased};
use crate::{
    Exchange, Node, Verb, World,
    cluster::{
        history::History,
        thief::{crack_at_once, eavesdrop},
    },
};

/// A rotation that ends this near to the entry of a device can have missed it.
const JOINING_TIME: Duration = Duration::from_secs(10);

/// The longest epoch lease in these runs. A device may act on a look for grants that is this old.
const EPOCH_LEASE_MAX: Duration = Duration::from_secs(8);

/// Checks each stage the first time that any device reports it, and `done` for each that asked.
pub(crate) fn check_reports(node: &Node, space: &Space) {
    let machine = node.machine().id();
    let open: Vec<_> = (node.history().cases.iter())
        .filter(|(_, case)| {
            case.asked_at.is_some() && case.done_at.is_none() || case.askers.contains(&machine)
        })
        .map(|(device, _)| *device)
        .collect();
    for device in open {
        match space.revocation(device).map(|report| report.stage) {
            Some(Stage::CutOff) => note_cut_off(node, device),
            Some(Stage::Done) => {
                let asked = node.history().cases.entry(device).or_default().askers.remove(&machine);
                note_done(node, device, asked);
            }
            Some(Stage::Pending) | None => {}
        }
    }
}

fn note_cut_off(node: &Node, device: DeviceId) {
    let now = node.world().now();
    let earlier = node.history().cases.entry(device).or_default().cut_off_at;
    if earlier.is_none() {
        node.history().cases.entry(device).or_default().cut_off_at = Some(now);
        check_disk_opens_nothing(node, device, Excuse::UntilSweep);
    }
}

/// Only a device that was told since when the other is lost can answer for what a thief enrolled.
fn note_done(node: &Node, device: DeviceId, with_accomplices: bool) {
    note_cut_off(node, device);
    node.history().cases.entry(device).or_default().done_at.get_or_insert(node.world().now());
    let mut accomplices = node.history().accomplices(device);
    // One whose enrolment was erased is given no key that the thief lacks.
    let listed = node.try_space().map(|space| space.devices()).unwrap_or_default();
    accomplices.retain(|id| {
        listed.iter().any(|it| it.id == *id) || !node.history().may_be_unenrolled(*id)
    });
    check_keys_open_nothing(node, device, Excuse::UntilSweep);
    for accomplice in accomplices.into_iter().filter(|_| with_accomplices) {
        note_done(node, accomplice, true);
    }
}

/// Whether the stated limits that last until a sweep still apply.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Excuse {
    UntilSweep,
    None,
}

/// Checks that no remnant of the disk of a device that has left opens anything. A clone may have made
/// a pickup that this one never knew, and a vandal can hide one from a restored disk.
pub(crate) fn check_left(node: &Node) {
    let may_miss_one = {
        let (device, history) = (node.id(), node.history());
        history.cloned.contains(&device)
            || history.copied.contains(&device)
                && was_erased(node.world(), &history, node.machine().id())
    };
    if !may_miss_one {
        check_disk_opens_nothing(node, node.id(), Excuse::UntilSweep);
    }
}

/// Checks that no copy of the device's disk can gather its pickup.
pub(super) fn check_disk_opens_nothing(node: &Node, device: DeviceId, excuse: Excuse) {
    let anchors = node.history().anchors.get(&device).cloned().unwrap_or_default();
    for anchor in anchors {
        let needed = read_quorum(anchor.homes.len());
        let report = crack_at_once(node.world(), &mut Loot::new(anchor), None, Reach::Keys);
        let shares = report.served.iter().filter(|served| served.kind == Kind::Share);
        let shares = shares.filter(|served| served.opened && !is_excused(node, served, excuse));
        demand!(
            Revocation,
            shares.count() < needed,
            "{node} reports {device:?} cut off, but a copy of its disk opens its pickup"
        );
    }
}

/// Checks that the device's live keys lead to no record and no content.
pub(super) fn check_keys_open_nothing(node: &Node, device: DeviceId, excuse: Excuse) {
    let case = node.history().cases.get(&device).map(|case| (case.loot.clone(), case.asked_at));
    let Some((Some(mut loot), asked_at)) = case else { return };
    // The logs and grants that are deleted by now named blobs and epochs that must be gone too.
    eavesdrop(node.world(), &mut loot, asked_at.unwrap_or_default());
    // An object counts even if this thief has a copy already, as a slower one would not.
    loot.discard_objects();
    let report = crack_at_once(node.world(), &mut loot, None, Reach::Everything);
    // Only its issuer can name a grant or an answer to an invite, and the issuer may be gone. These
    // hold nothing but keys, so they are judged by what the keys lead to.
    let holds_only_keys =
        |served: &&Served| matches!(served.kind, Kind::Grant | Kind::Entry | Kind::Draft);
    for served in report.gains().filter(|served| !holds_only_keys(served)) {
        demand!(
            Revocation,
            is_excused(node, served, excuse)
                || excuse == Excuse::UntilSweep && is_commit_after_done(node, device, served)
                || is_of_a_blind_recovery(node, served, excuse)
                || is_of_an_epoch_that_missed(node, served, excuse),
            "{node} reports {device:?} done, but its keys open a {:?}: {}",
            served.kind,
            tell_writes(node.world(), store_index(served), served.name)
        );
    }
}

/// Checks that a device that is cut off accepts nothing that was written afterwards.
pub(crate) fn check_accepted(node: &Node, versions: &[VersionRef]) {
    let (device, history) = (node.id(), node.history());
    let Some(cut_off_at) = history.cases.get(&device).and_then(|case| case.cut_off_at) else {
        return;
    };
    for write in versions.iter().filter_map(|version| history.writes.get(version)) {
        demand!(
            Revocation,
            write.author == device
                || write.written_at < cut_off_at
                || may_have_pickup_back(node.world(), &history, device),
            "{node} accepted a write made after it was cut off"
        );
    }
}

/// Checks that the stock client was served nothing that it asked for after its cut-off.
pub(super) fn check_client_fetched_nothing(node: &Node) {
    let (Some(device), world) = (node.device(), node.world()) else { return };
    let history = node.history();
    let Some(cut_off_at) = history.cases.get(&device).and_then(|case| case.cut_off_at) else {
        return;
    };
    let tickets = history.anchors[&device].iter().map(|anchor| &anchor.ticket);
    let harmless: Vec<_> = tickets
        .flat_map(|ticket| {
            let shares = (0..ticket.homes.len()).map(|index| ticket.share_name(index));
            shares.chain([ticket.notice().name])
        })
        .collect();
    let fetched = world.with_log(|log| {
        let is_fetch = |Exchange { request, size, .. }: &&Exchange| {
            (request.from, request.verb) == (node.machine().id(), Verb::Get)
                && request.sent_at >= cut_off_at
                && size.is_some()
                && !harmless.contains(&request.name)
        };
        log.iter().find(is_fetch).copied()
    });
    demand!(
        Revocation,
        fetched.is_none() || may_have_pickup_back(world, &history, device),
        "{node} was cut off at {cut_off_at:?} and then fetched {fetched:?}: {:?}",
        fetched.map(|get| tell_writes(world, get.request.store, get.request.name))
    );
}

/// Whether a stated limit covers a copy that the thief was served.
pub(super) fn is_excused(node: &Node, served: &Served, excuse: Excuse) -> bool {
    let store = node.world().store(store_index(served));
    let (writes, history) = (writes_to(node.world(), store.index(), served.name), node.history());
    let Some(put) = writes.iter().rfind(|write| write.request.verb == Verb::Put) else {
        return false;
    };
    let by_vandal =
        |write: &Exchange| history.strikes.iter().any(|it| it.from == write.request.from);
    // A move deletes every other kind of name, and each log only as far as its closing saw.
    let follows_request = served.kind == Kind::Log
        && history.cases.values().any(|case| case.asked_at.is_some_and(|at| at < put.at));
    let overtook = |write: &Exchange| {
        write.request.verb == Verb::Delete && !by_vandal(write) && write.at <= put.at
    };
    let landed_late = put.at - put.request.sent_at > store.profile().latency_tail
        && (follows_request || writes.iter().any(overtook));
    let re_exposed = store.damage().restored_at.is_some_and(|restored_at| {
        writes.iter().any(|write| write.at > put.at && write.at <= restored_at)
    });
    // Nobody knows to delete an object whose only record a vandal or a clone has erased, or that a
    // device put after its own revocation had begun.
    // Whoever copied the object last need not be the one whose record of it is gone.
    let stores = 0..node.world().stores().len();
    let everywhere: Vec<_> =
        stores.flat_map(|it| writes_to(node.world(), it, served.name)).collect();
    let puts = everywhere.iter().filter(|write| write.request.verb == Verb::Put);
    let mut authors = puts
        .filter_map(|it| Some((history.devices.get(&it.request.from)?, it.request.from, it.at)));
    let is_deletion = |write: &Exchange| {
        write.request.verb == Verb::Delete && !by_vandal(write) && write.at > put.at
    };
    let struck = history.harmful_strikes().next().is_some();
    let may_be_unrecorded = struck && writes.iter().any(by_vandal)
        || history.cloned_links.contains(&served.name)
        || authors.any(|(id, from, at)| {
            // An author that still has its record deletes the object when it next runs.
            let erased = struck
                && (history.may_forget(*id) || excuse == Excuse::UntilSweep)
                && was_erased(node.world(), &history, from);
            history.cloned_at.get(id).is_some_and(|cloned_at| *cloned_at <= at)
                || history.ghosts.contains(id)
                || history.is_disowned(*id, at)
                || erased
        });
    let settled = |write: &&Exchange| write.at + store.profile().staleness < node.world().now();
    let unrecorded = may_be_unrecorded && !writes.iter().filter(settled).any(is_deletion);
    by_vandal(put) || landed_late || unrecorded || (excuse == Excuse::UntilSweep && re_exposed)
}

/// Whether this is the commit or a hint of an epoch that the kit issued after a vandal had erased the
/// reporter's enrolment, on a machine that got no further. The kit could give the reporter no grant.
/// The last check excuses only the recoveries that an earlier one did.
fn is_of_a_blind_recovery(node: &Node, served: &Served, excuse: Excuse) -> bool {
    let (world, mut history) = (node.world(), node.history());
    let writes = writes_to(world, store_index(served), served.name);
    let Some(kit) = writes.first().map(|write| write.request.from) else { return false };
    let is_its_own = matches!(served.kind, Kind::Commit | Kind::News | Kind::Marker)
        && writes.iter().all(|write| write.request.from == kit)
        && !history.devices.contains_key(&kit)
        && !history.sponsors.contains_key(&kit)
        && history.harmful_strikes().any(|strike| strike.at < writes[0].at);
    let sponsor = history.sponsors.get(&node.machine().id());
    let mut sponsors = history.devices.iter().filter(|(_, device)| Some(*device) == sponsor);
    if is_its_own
        && excuse == Excuse::UntilSweep
        && sponsors.any(|(machine, _)| was_erased(world, &history, *machine))
    {
        history.blind_recoveries.insert(kit);
    }
    is_its_own && history.blind_recoveries.contains(&kit)
}

/// Whether this is the commit or a hint of an epoch that was issued while the reporter joined, and
/// that only devices which are being revoked ever knew. The last check excuses only what an earlier
/// one did.
fn is_of_an_epoch_that_missed(node: &Node, served: &Served, excuse: Excuse) -> bool {
    let entered_at = node.state().entered_at;
    let requests: Vec<Exchange> = node
        .world()
        .with_log(|log| log.iter().filter(|it| it.request.name == served.name).copied().collect());
    let mut history = node.history();
    let is_leaving = |it: &Exchange| {
        history.devices.get(&it.request.from).is_some_and(|id| history.is_leaving(*id))
    };
    let first_put = requests.iter().find(|it| it.request.verb == Verb::Put);
    let is_unheard = matches!(served.kind, Kind::Commit | Kind::News | Kind::Marker)
        && requests.iter().all(is_leaving);
    if is_unheard
        && excuse == Excuse::UntilSweep
        && first_put.is_some_and(|put| put.at.abs_diff(entered_at) < JOINING_TIME)
    {
        history.unheard.insert(served.name);
    }
    is_unheard && history.unheard.contains(&served.name)
}

/// Whether this is a commit that was already on its way when `done` was first reported, and that
/// nobody had to see by then. The revocation is taken up again, so it must be gone in the end.
fn is_commit_after_done(node: &Node, device: DeviceId, served: &Served) -> bool {
    let store = node.world().store(store_index(served));
    let Some(done_at) = node.history().cases[&device].done_at else { return false };
    let is_late = |put: &Exchange| {
        put.request.sent_at + store.profile().latency_tail < put.at.min(done_at)
            && done_at < put.at + store.profile().staleness + EPOCH_LEASE_MAX
    };
    let writes = writes_to(node.world(), store.index(), served.name);
    served.kind == Kind::Commit && writes.iter().all(is_late)
}

/// A restored store can bring a deleted share back, and a thief who has the shares can put them back.
/// A vandal or a clone can also erase the announcement of a moved pickup.
fn may_have_pickup_back(world: &World, history: &History, device: DeviceId) -> bool {
    let cut_off_at = history.cases[&device].cut_off_at;
    let asked_at = history.cases[&device].asked_at.or(cut_off_at);
    let homes = history.anchors[&device].iter().flat_map(|anchor| &anchor.homes);
    let mut homes = homes.map(|home| world.store(u32::from_be_bytes(home.id.0) as usize));
    let has_cause = homes.any(|store| store.damage().restored_at > asked_at)
        || history.strikes.iter().any(|strike| strike.pickups && strike.keys_of == device)
        || history.anchors[&device].len() > 1
            && (history.cloned.contains(&device) || history.harmful_strikes().next().is_some());
    let renewed = |anchor| was_served_pickup(world, anchor, cut_off_at.unwrap_or_default());
    has_cause && history.anchors[&device].iter().any(renewed)
}

/// Whether the stores served enough shares of a pickup for a read lease that lasts past `until`.
fn was_served_pickup(world: &World, Anchor { ticket, .. }: &Anchor, until: Duration) -> bool {
    let served = (0..ticket.homes.len()).map(|index| ticket.share_name(index)).filter(|name| {
        world.with_log(|log| {
            let mut recent = log.iter().rev().take_while(|it| it.at + ticket.lease >= until);
            recent.any(|it| {
                (it.request.verb, it.request.name) == (Verb::Get, *name) && it.size.is_some()
            })
        })
    });
    served.count() >= read_quorum(ticket.homes.len())
}

fn writes_to(world: &World, store: usize, name: Name) -> Vec<Exchange> {
    world.with_log(|log| {
        let same = log.iter().filter(|it| it.request.name == name && it.request.store == store);
        same.filter(|exchange| exchange.request.verb != Verb::Get).copied().collect()
    })
}

fn tell_writes(world: &World, store: usize, name: Name) -> String {
    let tell = |Exchange { request, at, .. }| {
        format!("{:?} by node {} from {:?} to {at:?}", request.verb, request.from, request.sent_at)
    };
    let writes = writes_to(world, store, name).into_iter().map(tell);
    format!("store {store} had {:?}", writes.collect::<Vec<_>>())
}

fn store_index(served: &Served) -> usize {
    u32::from_be_bytes(served.store.0) as usize
}
