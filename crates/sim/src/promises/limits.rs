//! The stated limits: what a vandal, a clone or a store that lost its disk is allowed to cost.
//!
//! A checker excuses nothing else, apart from the copies that `revocation` lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_engine::{Error, Traffic, VersionRef};
use cranny_format::{
    Name,
    enrolment::Role,
    pickup::{Share, read_quorum},
};

use crate::{
    Cluster, MachineId, Node, Request, SimStore, Verb, World,
    cluster::history::{History, Strike, Write},
};

/// Notes who is locked out, who is an admin, who is listed as revoked, and whom an admin has never
/// heard of.
pub(super) fn take_census(cluster: &Cluster) {
    let mut unlisted = None::<BTreeSet<_>>;
    for node in cluster.nodes() {
        if node.fate() == Some(Error::PickupLost) && may_have_lost_pickup(&node) {
            node.state().was_locked_out = true;
        }
        let Some(space) = node.try_space() else { continue };
        let devices = space.devices();
        let is_admin = devices.iter().any(|it| it.id == space.device() && it.role == Role::Admin);
        let status = is_admin.then(|| space.status());
        // One that no epoch names yet can do nothing without the kit.
        let is_unnamed =
            |it: &String| it.contains("no admin's device") || it.contains("becomes an admin when");
        node.state().is_admin =
            status.as_ref().is_some_and(|status| !status.warnings.iter().any(is_unnamed));
        let mut history = cluster.history();
        history.admins_epochs.extend(status.map(|status| (status.epoch, status.device)));
        history.listed_revoked.extend(devices.iter().filter(|it| it.revoked).map(|it| it.id));
        if is_admin && space.is_caught_up() && !history.is_leaving(space.device()) {
            let entered = history.devices.values().copied();
            let strangers = entered.filter(|id| devices.iter().all(|it| it.id != *id));
            unlisted.get_or_insert_default().extend(strangers);
        }
    }
    let mut history = cluster.history();
    if let Some(mut unlisted) = unlisted {
        unlisted.retain(|device| history.may_be_unenrolled(*device));
        history.ghosts = unlisted;
    }
}

/// Whether a vandal has struck, and no admin from before remains. Only an admin's database can
/// replace what was erased, so the kit recovers no more than the vandal left.
pub(super) fn is_beyond_repair(cluster: &Cluster) -> bool {
    let struck_at = cluster.history().harmful_strikes().map(|strike| strike.at).min();
    let Some(struck_at) = struck_at else { return false };
    let is_elder = |node: &Node| {
        let was_admin = {
            let state = node.state();
            state.is_admin && state.entered_at < struck_at
        };
        was_admin
            && node.fate().is_none()
            && !node.is_leaving()
            && !may_have_lost_pickup(node)
            && !is_demoted_unawares(cluster, node)
    };
    !cluster.nodes().iter().any(is_elder)
}

/// Whether a vandal struck at an epoch that this admin had not reached, and a member that stays is in
/// one that has demoted it and has no admin left.
fn is_demoted_unawares(cluster: &Cluster, admin: &Node) -> bool {
    let id = admin.id();
    let was_behind = cluster.history().harmful_strikes().any(|it| !it.abreast.contains(&id));
    let has_demoted = |member: &Node| {
        member.try_space().filter(|_| !member.is_leaving()).is_some_and(|space| {
            let status = space.status();
            space.devices().iter().any(|it| it.id == id && it.role != Role::Admin)
                && status.warnings.iter().any(|it| it.contains("no admin's device is left"))
                && admin.try_space().is_some_and(|it| it.status().epoch != status.epoch)
        })
    };
    was_behind && cluster.nodes().iter().any(has_demoted)
}

/// A vandal can erase a manifest that nobody has read yet, and a clone can overwrite its twin's. But if
/// somebody has read it, the check of views demands that all do.
pub(super) fn may_be_lost(history: &History, version: VersionRef) -> bool {
    let write = &history.writes[&version];
    // A clone's compaction drops what its own write superseded, and that write may be overwritten.
    let is_dropped_for = |later: &VersionRef| {
        let later = &history.writes[later];
        history.is_by_clone(later) && history.compactors.contains(&later.author)
    };
    // A device can run after its cut-off only if its shares were put back, and then writes for nobody.
    let cut_off_at = history.cases.get(&write.author).and_then(|case| case.cut_off_at);
    history.is_by_clone(write)
        || cut_off_at.is_some_and(|at| at <= write.written_at)
        || !history.cloned.is_empty() && history.descendants(version).iter().any(is_dropped_for)
        || write.saved_at.is_none() && history.copied.contains(&write.author)
        || history.ghosts.contains(&write.author)
        || history.may_forget(write.author) && may_be_erased(history, version)
}

/// Whether a vandal can have erased a write's manifest, so that it waits for its author to carry it.
pub(super) fn may_be_erased(history: &History, version: VersionRef) -> bool {
    let done_at = |strike: &Strike| history.cases[&strike.keys_of].done_at;
    let written_at = history.writes[&version].written_at;
    history.harmful_strikes().any(|strike| done_at(strike).is_none_or(|at| written_at < at))
}

/// Whether a vandal has deleted or overwritten a record that this machine put.
pub(super) fn was_erased(world: &World, history: &History, author: MachineId) -> bool {
    world.with_log(|log| {
        let writes = || log.iter().map(|it| it.request).filter(|it| it.verb != Verb::Get);
        let own = writes()
            .filter(|it| (it.from, it.verb, it.traffic) == (author, Verb::Put, Traffic::Control));
        let own: BTreeSet<_> = own.map(|it| it.name).collect();
        writes().any(|it| {
            own.contains(&it.name) && history.harmful_strikes().any(|strike| strike.from == it.from)
        })
    })
}

/// Whether this machine and a twin have put a record under one name. Names that other devices put
/// too are hints.
fn was_overwritten(world: &World, history: &History, author: MachineId) -> bool {
    let mut putters = BTreeMap::<Name, BTreeSet<MachineId>>::new();
    world.with_log(|log| {
        for Request { from, verb, traffic, name, .. } in log.iter().map(|it| it.request) {
            if (verb, traffic) == (Verb::Put, Traffic::Control) {
                putters.entry(name).or_default().insert(from);
            }
        }
    });
    let is_same = |machine| history.devices.get(machine) == history.devices.get(&author);
    putters.values().any(|all| all.len() > 1 && all.contains(&author) && all.iter().all(is_same))
}

/// Whether a vandal can have erased the record of a compaction by an admin that cannot carry it,
/// or that admin's twin can have overwritten it.
pub(super) fn may_hide_a_compaction(world: &World, history: &History) -> bool {
    history.devices.iter().any(|(machine, admin)| {
        history.compactors.contains(admin)
            && history.may_forget(*admin)
            && (was_erased(world, history, *machine) || was_overwritten(world, history, *machine))
    })
}

/// Until `done`, a vandal can destroy content, and simulated devices hold no copy to repair it from.
/// Erasing the way to the epoch that it was moved to does the same, if no admin that stays is there.
/// It can also erase the record of an upload by a lost device, which no move then carries. Clones
/// erase each other's records too, and one's view can release chunks that the other reuses.
pub(super) fn may_be_destroyed(history: &History, version: VersionRef) -> bool {
    let done_at = |keys_of| history.cases[keys_of].done_at;
    let sources = history.lineage(version);
    // A move leaves what an erased record named under the vandal's key.
    let was_left = |source: &&Write| {
        history.strikes.iter().any(|strike| {
            strike.exposed.contains(&source.author)
                && done_at(&strike.keys_of).is_some_and(|at| source.written_at < at)
                && history.harmful_strikes().next().is_some()
        })
    };
    if sources.iter().any(|source| history.is_by_clone(source) || was_left(source)) {
        return true;
    }
    history.harmful_strikes().any(|strike| {
        let until = done_at(&strike.keys_of).unwrap_or(Duration::MAX);
        let is_gone = |admin| {
            history.is_disowned(admin, until)
                || history.ghosts.contains(&admin)
                || history.copied.contains(&admin)
                || history.journeys.get(&admin).is_some_and(|leaving| leaving.start < until)
        };
        let hides_keys = strike.abreast.iter().copied().all(is_gone);
        sources.iter().any(|source| {
            (strike.blobs || hides_keys || history.is_leaving(source.author))
                && done_at(&strike.keys_of).is_none_or(|at| source.written_at < at)
        })
    })
}

/// Whether too few shares remain, and enough would but for the stated limits.
pub(super) fn may_have_lost_pickup(node: &Node) -> bool {
    let Some(shares) = shares_of(node) else { return false };
    let needed = read_quorum(shares.len());
    shares.iter().filter(|share| share.whole).count() < needed
        && shares.iter().filter(|share| share.whole || may_be_gone(node, share)).count() >= needed
}

/// Whether a share's store has lost data, or a vandal has spoiled the share. A backup may also name
/// a store that has since stopped being a home, and a clone that leaves destroys its twin's shares.
fn may_be_gone(node: &Node, share: &HeldShare) -> bool {
    let (Some(device), history) = (node.device(), node.history()) else { return true };
    let mut anchors = history.anchors.get(&device).into_iter().flatten();
    let is_rehoused = anchors.any(|anchor| !anchor.ticket.homes.contains(&share.home.spec().id));
    let is_twin = |from| from != node.machine().id() && history.devices.get(&from) == Some(&device);
    let spoils = |Request { from, store, verb, name, .. }| {
        (store, name) == (share.home.index(), share.name)
            && (verb == Verb::Delete && is_twin(from)
                || verb != Verb::Get && history.strikes.iter().any(|strike| strike.from == from))
    };
    share.home.damage().lost_at.is_some()
        || is_rehoused && history.copied.contains(&device)
        || node.world().with_log(|log| log.iter().any(|exchange| spoils(exchange.request)))
}

/// Whether a store is out that the device cannot do without. One that joined during an outage, or
/// has lost a share, depends on the other two home stores until all three are up.
pub(super) fn is_short_of_shares(node: &Node) -> bool {
    shares_of(node).is_some_and(|shares| {
        let at_hand = shares.iter().filter(|share| share.whole && share.home.is_up());
        shares.iter().any(|share| !share.home.is_up())
            && at_hand.count() < read_quorum(shares.len())
    })
}

/// One share of the pickup that a device's disk names.
struct HeldShare {
    home: SimStore,
    name: Name,
    /// Whether its store has it.
    whole: bool,
}

fn shares_of(node: &Node) -> Option<Vec<HeldShare>> {
    let anchor = node.machine().with_disk(|disk| disk.anchor.clone())?;
    let shares = anchor.homes.iter().enumerate().map(|(index, home)| {
        let home = node.world().store(u32::from_be_bytes(home.id.0) as usize);
        let place = anchor.ticket.share(index, &anchor.unwrap_key);
        let whole = home.peek(place.name).is_some_and(|bytes| place.open::<Share>(bytes).is_ok());
        HeldShare { home, name: place.name, whole }
    });
    Some(shares.collect())
}
