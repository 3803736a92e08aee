//! `cut off` and `done` are true when they are reported.
//!
//! The thief is given the best of luck: live keys taken before the revocation began, all that they
//! led to at any moment since, every copy of the disk that ever existed, and every answer that a stale
//! store could give.

use std::time::Duration;

use cranny_crack::{Kind, Loot, Reach, Served};
use cranny_engine::{Space, Stage, VersionRef};
use cranny_format::{
    DeviceId,
    pickup::{Anchor, read_quorum},
};

use super::{
    Excuse::{self, *},
    judge,
    leftovers::{Moment, excuse_for, tell_writes},
    limits::may_be_unenrolled,
    loans,
};
use crate::{
    Exchange, Mark, Node, Verb, World,
    cluster::{
        history::History,
        thief::{crack_at_once, eavesdrop},
    },
};

/// Checks each stage the first time that any device reports it, and `done` for each that asked.
pub(crate) fn check_reports(node: &Node, space: &Space) {
    let machine = node.machine().id();
    let open: Vec<_> = (node.history().cases.iter())
        .filter(|(_, case)| {
            (case.asked_at.is_some() || case.done_at.is_some()) && case.moved_at.is_none()
                || case.askers.contains(&machine)
        })
        .map(|(device, _)| *device)
        .collect();
    for device in open {
        match space.revocation(device).map(|report| (report.stage, report.is_moved)) {
            Some((Stage::CutOff, _)) => note_cut_off(node, device),
            Some((Stage::Done, is_moved)) => {
                let asked = node.history().cases.entry(device).or_default().askers.remove(&machine);
                if asked || is_moved || node.history().cases[&device].done_at.is_none() {
                    note_done(node, device, asked, is_moved);
                }
            }
            Some((Stage::Pending, _)) | None => {}
        }
    }
}

fn note_cut_off(node: &Node, device: DeviceId) {
    let now = node.world().now();
    let earlier = node.history().cases.entry(device).or_default().cut_off_at;
    if earlier.is_none() {
        node.history().cases.entry(device).or_default().cut_off_at = Some(now);
        check_disk_opens_nothing(node, device, Moment::Reported);
    }
}

/// Only a device that was told since when the other is lost can answer for what a thief enrolled.
fn note_done(node: &Node, device: DeviceId, with_accomplices: bool, is_moved: bool) {
    note_cut_off(node, device);
    if is_moved {
        node.history().cases.entry(device).or_default().moved_at.get_or_insert(node.world().now());
    }
    node.history().cases.entry(device).or_default().done_at.get_or_insert(node.world().now());
    let mut accomplices = node.history().accomplices(device);
    // One whose enrolment was erased is given no key that the thief lacks.
    let listed = node.try_space().map(|space| space.devices()).unwrap_or_default();
    accomplices.retain(|id| {
        listed.iter().any(|it| it.id == *id)
            || may_be_unenrolled(node.world(), &node.history(), *id).is_none()
    });
    check_keys_open_nothing(node, device, Moment::Reported, with_accomplices);
    for accomplice in accomplices.into_iter().filter(|_| with_accomplices) {
        note_done(node, accomplice, true, is_moved);
    }
}

/// Checks a card's word that this device is cut off.
pub(crate) fn check_card(node: &Node) {
    node.note_anchor();
    note_cut_off(node, node.id());
}

/// Checks that no remnant of the disk of a device that has left opens anything.
pub(crate) fn check_left(node: &Node) {
    check_disk_opens_nothing(node, node.id(), Moment::Leaving);
}

/// Checks that no copy of the device's disk can gather its pickup.
pub(super) fn check_disk_opens_nothing(node: &Node, device: DeviceId, moment: Moment) {
    let anchors = node.history().anchors.get(&device).cloned().unwrap_or_default();
    for anchor in anchors {
        let needed = read_quorum(anchor.homes.len());
        // A parity counts, under its share's name. Its key is no further piece.
        let parity_key = anchor.ticket.parity_key().name;
        let report = crack_at_once(node.world(), &mut Loot::new(anchor), None, Reach::Keys);
        let mut shares = report.served;
        // No parity opens by itself.
        let counts = |opened| opened || report.pickup_opened;
        shares.retain(|it| it.kind == Kind::Share && counts(it.opened) && it.name != parity_key);
        assert!(!report.pickup_opened || shares.len() >= needed, "a piece was not counted");
        let excused = || {
            let excuses = shares.iter().filter_map(|it| excuse_for(node, device, it, moment));
            let mut excuses: Vec<_> = excuses.collect();
            excuses.sort();
            excuses.get(shares.len() - needed).copied()
        };
        judge!(
            Revocation,
            node,
            shares.len() < needed,
            excused(),
            "{node} reports {device:?} cut off, but a copy of its disk opens its pickup: {:?}",
            Vec::from_iter(shares.iter().map(|it| tell_writes(node.world(), it.name)))
        );
    }
}

/// Checks that the device's live keys lead to no record and no content, nor perhaps those that it
/// enrolled.
pub(super) fn check_keys_open_nothing(
    node: &Node,
    device: DeviceId,
    moment: Moment,
    with_puppets: bool,
) {
    let case = node
        .history()
        .cases
        .get(&device)
        .map(|it| (it.loot.clone(), it.puppets.clone(), it.asked_at));
    let Some((Some(mut loot), puppets, asked_at)) = case else { return };
    for puppet in puppets.iter().filter(|_| with_puppets) {
        let mut theirs = loot.with_keys(puppet);
        eavesdrop(node.world(), &mut theirs, asked_at.unwrap_or_default());
        theirs.epoch_keys().for_each(|key| loot.learn_key(key));
    }
    // The logs and grants that are deleted by now named blobs and epochs that must be gone too.
    eavesdrop(node.world(), &mut loot, asked_at.unwrap_or_default());
    loans::add_luck(node, &mut loot);
    // An object counts even if this thief has a copy already, as a slower one would not.
    loot.discard_objects();
    let report = crack_at_once(node.world(), &mut loot, None, Reach::Everything);
    // Only its issuer can name a grant, a report or an answer to an invite or ask, and it may be gone. These
    // hold nothing but keys, so they are judged by what the keys lead to.
    let holds_only_keys = |served: &&Served| {
        matches!(served.kind, Kind::Grant | Kind::Entry | Kind::Report | Kind::Loan)
    };
    let may_keep = loans::may_keep(node, device, &loot);
    let gains: Vec<_> = report.gains().filter(|it| !holds_only_keys(it) && !may_keep(it)).collect();
    for served in &gains {
        judge!(
            Revocation,
            node,
            false,
            excuse_for(node, device, served, moment),
            "{node} reports {device:?} done, but its keys open a {:?} on {:?}: {}",
            served.kind,
            served.store,
            tell_writes(node.world(), served.name)
        );
    }
    let mut history = node.history();
    history.done_checks += 1;
    history.done_checks_excused += u64::from(!gains.is_empty());
}

/// Checks that a device that is cut off accepts nothing that was written afterwards.
pub(crate) fn check_accepted(node: &Node, versions: &[VersionRef]) {
    let (device, history) = (node.id(), node.history());
    let Some(cut_off_at) = history.cases.get(&device).and_then(|case| case.cut_off_at) else {
        return;
    };
    for write in versions.iter().filter_map(|version| history.writes.get(version)) {
        judge!(
            Revocation,
            node,
            write.author == device || write.written_at < cut_off_at,
            may_have_pickup_back(node.world(), &history, device),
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
            // The parity key opens only what lies under a share's name.
            // A traveller reads back its own farewell, which holds one fixed byte.
            shares.chain([ticket.notice().name, ticket.parity_key().name, ticket.departure().name])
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
    judge!(
        Revocation,
        node,
        fetched.is_none(),
        may_have_pickup_back(world, &history, device),
        "{node} was cut off at {cut_off_at:?} and then fetched {fetched:?}: {:?}",
        fetched.map(|get| tell_writes(world, get.request.name))
    );
}

/// A restored store can bring a deleted share back, and a thief who has the shares can put them back.
pub(super) fn may_have_pickup_back(
    world: &World,
    history: &History,
    device: DeviceId,
) -> Option<Excuse> {
    let cut_off_at = history.cases[&device].cut_off_at.unwrap_or_default();
    let anchors = history.anchors[&device].iter();
    anchors.filter(|anchor| was_served_pickup(world, anchor, cut_off_at)).find_map(|anchor| {
        let names = (0..anchor.homes.len()).map(|index| anchor.ticket.share_name(index));
        let writes =
            world.with_ledger(|it| Vec::from_iter(names.flat_map(|name| it.of(name)).cloned()));
        let is_restored = writes.iter().any(|Mark { request, at, .. }| {
            request.verb == Verb::Delete
                && world.store(request.store).damage().restored_at >= Some(*at)
        });
        let mut puts = writes.iter().map(|mark| mark.request).filter(|it| it.verb == Verb::Put);
        let is_put_back = puts.any(|put| history.is_thief(put.from));
        (is_restored.then_some(BackupBroughtBack)).or(is_put_back.then_some(ThiefTouched))
    })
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
