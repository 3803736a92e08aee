//! Which excuse, if any, covers a write that is lost, content that is gone, or a device that is
//! locked out. `revocation` has those for objects that outlast a revocation.

use std::collections::BTreeSet;

use cranny_engine::{Error, Obstacle, Space, VersionRef, Warning};
use cranny_format::{
    DeviceId, Name,
    enrolment::Role,
    parity::{Parity, Piece},
    pickup::{Anchor, Share, read_quorum},
};

use super::{
    Excuse::{self, *},
    delivery::SEEN_WITHIN,
    harm::NEVER,
    revocation::may_have_pickup_back,
};
use crate::{
    Cluster, Mark, Node, SimStore, Verb, World, cluster::history::History, records::Claim,
};

/// Notes who is locked out, who is an admin, who is listed as revoked, and whose enrolment no admin
/// can find.
pub(super) fn take_census(cluster: &Cluster) {
    let mut unlisted = None::<BTreeSet<_>>;
    for node in cluster.nodes() {
        if node.fate() == Some(Error::PickupLost)
            && let Some(cause) = lock_out(&node)
        {
            node.state().locked_out = Some(cause);
        }
        let Some(space) = node.try_space() else { continue };
        let devices = space.devices();
        let is_admin = devices.iter().any(|it| it.id == space.device() && it.role == Role::Admin);
        // One that no epoch names yet can do nothing without the kit.
        let is_unnamed = || space.status().warnings.contains(&Warning::Obstacle(Obstacle::NoAdmin));
        node.state().is_admin = is_admin && !is_unnamed();
        let mut history = cluster.history();
        history.owners.extend(devices.iter().map(|it| (it.id, it.member)));
        history.listed_revoked.extend(devices.iter().filter(|it| it.revoked).map(|it| it.id));
        if is_admin && space.is_caught_up() && !history.is_leaving(space.device()) {
            let entered = history.devices.values().copied();
            let strangers = entered.filter(|id| devices.iter().all(|it| it.id != *id));
            unlisted.get_or_insert_default().extend(strangers);
        }
    }
    let mut history = cluster.history();
    if let Some(mut unlisted) = unlisted {
        unlisted.retain(|device| may_be_unenrolled(cluster.world(), &history, *device).is_some());
        history.ghosts = unlisted;
    }
}

/// Only an admin's database can replace an epoch, a closing or an enrolment that a thief has erased.
/// If no admin from before remains, the kit recovers no more than the thief left.
pub(super) fn may_be_beyond_repair(cluster: &Cluster) -> Option<Excuse> {
    let struck_at = cluster.history().harmful_strikes().map(|strike| strike.at).max()?;
    let harm = cluster.history().harm(cluster.world());
    let staying = cluster.nodes().into_iter().filter(|it| it.fate().is_none() && !it.is_leaving());
    let staying: Vec<_> = staying.collect();
    // It slept through its demotion, whose commit is erased.
    let is_demoted = |admin: &Node| {
        staying.iter().filter_map(Node::try_space).any(|space| {
            space.devices().iter().any(|it| it.id == admin.id() && it.role != Role::Admin)
                && harm.is_lost(space.status().epoch)
        })
    };
    let is_elder = |node: &Node| {
        let was_admin = {
            let state = node.state();
            state.is_admin && state.entered_at < struck_at
        };
        was_admin && !is_demoted(node)
    };
    (harm.has_cut_the_way() && !staying.iter().any(is_elder)).then_some(ErasedRecord)
}

/// What hides a device's enrolment, or did so lately that readers need not have it yet.
pub(super) fn may_be_unenrolled(
    world: &World,
    history: &History,
    device: DeviceId,
) -> Option<Excuse> {
    let hidden = history.harm(world).enrolment(device);
    hidden.filter(|it| it.until.saturating_add(SEEN_WITHIN) > world.now()).map(|it| it.excuse)
}

/// Whether a write was never reported saved, and its author then lost its disk or its place.
pub(super) fn was_never_saved(history: &History, version: VersionRef) -> bool {
    let write = &history.writes[&version];
    write.saved_at.is_none()
        && (history.copied.contains(&write.author) || history.is_leaving(write.author))
}

/// A write is lost if its manifest is hidden and its author cannot publish it again. But if somebody
/// has read it, the check of views demands that all do.
pub(super) fn may_be_lost(world: &World, history: &History, version: VersionRef) -> Option<Excuse> {
    let (write, harm) = (&history.writes[&version], history.harm(world));
    let is_orphan = history.may_forget(write.author);
    let hidden = harm.version(version).filter(|it| it.until == NEVER);
    let hidden = hidden.filter(|it| it.with_archive || is_orphan);
    // A device can run after its cut-off only if its shares came back, and then writes for nobody.
    let cut_off_at = history.cases.get(&write.author).and_then(|case| case.cut_off_at);
    let in_vain = cut_off_at.filter(|at| *at <= write.written_at);
    (hidden.map(|it| it.excuse))
        .or_else(|| in_vain.and_then(|_| may_have_pickup_back(world, history, write.author)))
}

/// A thief's second version under a saved id deletes what it names as parents. That is excused only while
/// a live deletion stands for it, which `undo` takes back, or the version is still there to restore.
pub(super) fn may_be_deleted_by_rival(
    history: &History,
    space: &Space,
    version: VersionRef,
) -> Option<Excuse> {
    let mut kept = space.history(version.doc).ok()?.into_iter();
    let shows =
        kept.any(|it| it.version == version || it.parents == [version.id] && it.path.is_none());
    (shows && history.named_again.contains(&version)).then_some(SignedInRole)
}

/// A stolen admin can drop a superseded version, which takes its forebears out of the history too.
pub(super) fn may_be_dropped_by_thief(history: &History, version: VersionRef) -> Option<Excuse> {
    let mut line = history.descendants(version).into_iter().chain([version]);
    line.any(|it| history.signed.contains(&Claim::Drop(it))).then_some(SignedInRole)
}

/// What destroyed the content of a version that a device shows only by a successor of the engine's
/// own, which put an earlier one back.
pub(super) fn may_be_undone(
    world: &World,
    history: &History,
    space: &Space,
    version: VersionRef,
) -> Option<Excuse> {
    fn is_seen(history: &History, space: &Space, version: VersionRef) -> bool {
        let children = history.writes.get(&version).into_iter().flat_map(|it| &it.children);
        let mut later = children.chain(history.revival_links.get(&version).into_iter().flatten());
        space.revision(version).is_ok_and(|revision| revision.is_some())
            || later.any(|next| is_seen(history, space, *next))
    }
    let line = history.descendants(version).into_iter().chain([version]);
    let mut line = line.filter(|_| is_seen(history, space, version));
    line.find_map(|it| may_be_destroyed(world, history, it))
}

/// What destroyed the archive that held a version, if nobody has written it anew.
pub(super) fn may_be_unarchived(
    world: &World,
    history: &History,
    version: VersionRef,
) -> Option<Excuse> {
    let hidden = history.harm(world).version(version);
    hidden.filter(|it| it.with_archive && it.until == NEVER).map(|it| it.excuse)
}

/// What hides the record that a version was dropped, so that it stays listed.
pub(super) fn may_hide_its_drop(
    world: &World,
    history: &History,
    version: VersionRef,
) -> Option<Excuse> {
    let hidden = history.harm(world).claim(|_, claim| *claim == Claim::Drop(version));
    hidden.filter(|it| it.until == NEVER).map(|it| it.excuse)
}

/// What destroyed a version's content. Simulated devices hold no copy to repair it from.
pub(super) fn may_be_destroyed(
    world: &World,
    history: &History,
    version: VersionRef,
) -> Option<Excuse> {
    let harm = history.harm(world);
    let is_freed = |upload| history.signed.contains(&Claim::Free(upload));
    let is_signed_away = history.forged.contains(&version)
        || history.signed.contains(&Claim::Drop(version))
        || harm.uploads_of(version).into_iter().any(is_freed);
    harm.content(version).or(is_signed_away.then_some(SignedInRole))
}

/// Why a device cannot gather its pickup.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LockOut {
    /// Its disk is a backup that names only stores which have since left the space.
    OutdatedBackup,
    Excused(Excuse),
}

/// Says why too few shares remain, if enough would but for a stated cause.
pub(super) fn lock_out(node: &Node) -> Option<LockOut> {
    let shares = shares_of(node)?;
    let needed = read_quorum(shares.len());
    let whole = shares.iter().filter(|share| share.whole).count();
    let gone = shares.iter().filter(|share| !share.whole && whole < needed);
    let causes: Vec<_> = gone.filter_map(|share| why_gone(node, share)).collect();
    let is_attack = |cause: &&LockOut| matches!(cause, LockOut::Excused(it) if *it != TwoShares);
    let is_backup = |cause: &&LockOut| **cause == LockOut::OutdatedBackup;
    let all_outdated = causes.iter().all(|cause| is_backup(&cause));
    let cause = causes.iter().find(is_attack).copied();
    let cause = cause.or(all_outdated.then_some(LockOut::OutdatedBackup));
    (whole < needed && whole + causes.len() >= needed)
        .then(|| cause.unwrap_or(LockOut::Excused(TwoShares)))
}

/// A thief may have spoiled a share, or a twin that leaves, or its store may have lost it.
fn why_gone(node: &Node, share: &HeldShare) -> Option<LockOut> {
    let (Some(device), history) = (node.device(), node.history()) else {
        return Some(LockOut::OutdatedBackup);
    };
    let spoils = |Mark { request, .. }: &Mark| {
        let is_twin = request.from != node.machine().id()
            && history.devices.get(&request.from) == Some(&device);
        let twin = (is_twin && request.verb == Verb::Delete).then_some(TwinUnaware);
        history.is_thief(request.from).then_some(ThiefTouched).or(twin)
    };
    let spoiled = node.world().with_ledger(|ledger| ledger.of(share.name).iter().find_map(spoils));
    let mut anchors = history.anchors.get(&device).into_iter().flatten();
    let is_rehoused = anchors.any(|anchor| !anchor.ticket.homes.contains(&share.home.spec().id));
    let is_outdated = is_rehoused && history.copied.contains(&device);
    let is_lost = share.home.damage().lost_at.is_some();
    (spoiled.map(LockOut::Excused))
        .or(is_outdated.then_some(LockOut::OutdatedBackup))
        .or(is_lost.then_some(LockOut::Excused(TwoShares)))
}

/// Why a device cannot do without a store that is out: it lacks the share of another.
pub(super) fn is_short_of_shares(node: &Node) -> Option<LockOut> {
    let shares = shares_of(node)?;
    let at_hand = shares.iter().filter(|share| share.whole && share.home.is_up());
    let is_short = shares.iter().any(|share| !share.home.is_up())
        && at_hand.count() < read_quorum(shares.len());
    let mut gone = shares.iter().filter(|share| !share.whole && is_short);
    gone.next().map(|share| why_gone(node, share).unwrap_or(LockOut::Excused(TwoShares)))
}

/// One share of the pickup that a device's disk names.
struct HeldShare {
    home: SimStore,
    name: Name,
    /// Whether its store has it, or in its place a parity that opens the pickup.
    whole: bool,
}

fn shares_of(node: &Node) -> Option<Vec<HeldShare>> {
    let Anchor { ticket, unwrap_key, homes, .. } =
        node.machine().with_disk(|disk| disk.anchor.clone())?;
    let home = |index: usize| node.world().store(u32::from_be_bytes(homes[index].id.0) as usize);
    let share = |index| {
        let place = ticket.share(index, &unwrap_key);
        home(index).peek(place.name).filter(|it| place.open::<Share>(it.clone()).is_ok()).map(Piece)
    };
    let parity = |index| {
        let sealed = home(index).peek(ticket.share_name(index))?;
        Parity { sealed, key: home(index).peek(ticket.parity_key().name)? }
            .open(&ticket, index)
            .ok()
    };
    let quorum = read_quorum(homes.len());
    // An admin cannot open what it sums, which may be a thief's junk.
    let opens = |piece: Piece| {
        let mut others =
            (0..homes.len()).filter_map(|other| share(other).or_else(|| parity(other)));
        others.any(|other| {
            ticket.open_shares(&[piece.clone(), other][..quorum], &unwrap_key).len() >= quorum
        })
    };
    let held = |index| {
        let whole = share(index).is_some() || parity(index).is_some_and(opens);
        HeldShare { home: home(index), name: ticket.share_name(index), whole }
    };
    Some((0..homes.len()).map(held).collect())
}
