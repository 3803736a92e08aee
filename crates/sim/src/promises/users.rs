//! What the manual tells users to do once every fault has ended, and what they wait for.

use cranny_engine::{
    Error, Matter, Obstacle, Outstanding, Recovery, Space, Stage, Warning, WitnessId,
};
use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
};
use futures::future::join_all;
use tokio::time::timeout;

use super::{
    Excuse, LockOut, judge,
    limits::{lock_out, take_census},
    revocation,
    settle::SETTLE_TIME_MAX,
};
use crate::{Cluster, NOW, Node, records::Records};

impl Cluster {
    /// Does what users are told to do. Returns the members, or what is still unfinished.
    pub(super) async fn attend(&self) -> Result<Vec<Node>, String> {
        let nodes = self.nodes();
        let is_anyone_leaving = self.history().departures > 0;
        take_census(self);
        nodes.iter().for_each(check_fate);
        for node in nodes.iter().filter(|node| node.fate().is_none()) {
            lock_out(node).inspect(|cause| node.give_up(*cause));
        }
        let open: Vec<_> = nodes.iter().filter(|node| node.try_space().is_some()).collect();
        let is_opening = |node: &&Node| {
            node.try_space().is_none() && node.fate().is_none() && !node.state().away
        };
        let opening = nodes.iter().filter(is_opening).find(|node| node.device().is_some());
        let all_open = opening.map_or(Ok(()), |node| Err(format!("{node} does not open")));
        // Whoever is lost is revoked below.
        for space in open.iter().filter_map(|node| node.try_space()) {
            for (device, _) in space.questioned_devices() {
                space.keep_device(device).map_err(|error| error.to_string())?;
            }
            for (device, _) in space.undated_devices() {
                space.know_device(device).map_err(|error| error.to_string())?;
            }
            for (lost, what) in space.unchecked() {
                space.mark_checked(lost, &what).map_err(|error| error.to_string())?;
            }
        }
        // Admins that have revoked each other ask for the kit, like a space with no admin.
        let is_admin = |node: &&&Node| {
            node.space().status().role == Role::Admin
                && !asks_for_kit(node)
                && !may_be_denied_key(node)
        };
        let Some(admin) = open.iter().filter(is_admin).find(|node| !node.is_leaving()) else {
            // A copy that is stopping may be waiting for a store, and its twin can say that this is gone.
            let is_twin = |node: &&&Node| opening.is_some_and(|it| it.device() == node.device());
            for twin in open.iter().filter(is_admin).filter(is_twin) {
                self.declare_destroyed_stores(&twin.space()).map_err(|error| error.to_string())?;
            }
            all_open?;
            self.use_kit();
            return Err("no admin is left, and the kit does not recover".into());
        };
        let space = admin.space();
        self.declare_destroyed_stores(&space).map_err(|error| error.to_string())?;
        if self.history().has_forged_epochs {
            self.look_over_stores(&space).map_err(|error| error.to_string())?;
        }
        all_open?;
        for device in self.devices_to_revoke(admin) {
            let report = space.revocation(device);
            if report.as_ref().is_none_or(|report| !report.undecided.is_empty()) {
                let since = self.history().since(&[device], NOW);
                admin.revoke_ids(&[device], since).await.map_err(|error| error.to_string())?;
            }
        }
        let space = admin.try_space().ok_or("the admin has stopped")?;
        revocation::check_reports(admin, &space);
        self.keep_a_lender(admin).await?;
        let devices = space.devices();
        for report in devices.iter().filter_map(|device| space.revocation(device.id)) {
            self.do_without_the_gone(&space, report.device).map_err(|error| error.to_string())?;
            admin.declare_wiped_store(report.device);
            if report.stage != Stage::Done || !report.is_moved {
                return Err(format!("{admin} does not finish {report:?}"));
            }
        }
        let is_out = |node: &Node| {
            let is_ghost = node.history().ghosts.contains(&node.id());
            is_ghost || devices.iter().any(|it| it.id == node.id() && it.revoked)
        };
        let members: Vec<Node> =
            open.iter().copied().filter(|node| !is_out(node)).cloned().collect();
        recover_history(admin, &members).await.map_err(|error| error.to_string())?;
        let theirs = space.heads();
        for member in &members {
            let space = member.try_space().ok_or("a member has stopped")?;
            let status = space.status();
            if status.saved < status.written || !space.is_caught_up() {
                return Err(format!("{member} stays queued or behind: {status:?}"));
            }
            let ours = space.heads();
            if ours != theirs {
                // A manifest that holds only a view rings no bell. A failure shows in the next round.
                let refreshes =
                    members.iter().map(|it| it.call(async |space| space.refresh().await));
                drop(timeout(SETTLE_TIME_MAX, join_all(refreshes)).await);
                return Err(format!("{member} has heads {ours:?}, and {admin} has {theirs:?}"));
            }
            // It may hold an epoch that the admin has yet to hear of.
            let mut reports = status.revocations.iter().filter(|it| it.undecided.is_empty());
            if let Some(report) = reports.find(|it| it.stage != Stage::Done || !it.is_moved) {
                return Err(format!("{member} does not finish {report:?}"));
            }
        }
        // Until then it is not known who the members are.
        if is_anyone_leaving {
            return Err("a device neither leaves for its journey nor gives up".into());
        }
        Ok(members)
    }

    fn declare_destroyed_stores(&self, space: &Space) -> cranny_engine::Result<()> {
        for store in self.world().stores().iter().filter(|store| store.is_destroyed()) {
            let spec = StoreSpec { state: StoreState::Destroyed, ..store.spec() };
            if !space.stores().contains(&spec) {
                space.set_store(spec)?;
            }
        }
        Ok(())
    }

    /// Finishes a revocation without the devices that it names and that can never run, as `revoke` says to.
    fn do_without_the_gone(&self, space: &Space, lost: DeviceId) -> cranny_engine::Result<()> {
        let nodes = self.nodes();
        for witness in space.absent_witnesses(lost) {
            let WitnessId::Device(id) = witness.id else { continue };
            // A lost device publishes nothing again, even if it runs.
            let is_erased = witness.matter == Matter::OwnSaves
                && self.history().harm(self.world()).hides_for_good_a_manifest_of(id);
            if is_erased
                || !nodes.iter().any(|node| node.device() == Some(id) && !node.state().away)
            {
                self.history().count("a revocation did without a device that is gone");
                space.do_without(lost, witness.id)?;
            }
        }
        Ok(())
    }

    /// Uses the kit if an admin that stays still asks for it, although another does not.
    pub(super) fn heed_lone_call_for_kit(&self) {
        let asks = |node: &Node| {
            node.try_space().is_some_and(|space| space.status().role == Role::Admin)
                && !node.is_leaving()
                && asks_for_kit(node)
        };
        if self.nodes().iter().any(asks) {
            self.use_kit();
        }
    }

    fn use_kit(&self) {
        let is_forked =
            |space: Space| space.status().warnings.contains(&Warning::Obstacle(Obstacle::Forked));
        if !self.is_recovering() {
            if self.nodes().iter().filter_map(Node::try_space).any(is_forked) {
                self.history().count("the kit had to end a fork");
            }
            let earlier = Warning::Obstacle(Obstacle::EarlierRecovery);
            let mut spaces = self.nodes().into_iter().filter_map(|node| node.try_space());
            let hears_every_home = spaces.any(|it| it.status().warnings.contains(&earlier));
            let destroyed = self.stores_that_the_kit_must_ask_about(hears_every_home);
            self.recover_with(Recovery { hears_every_home, destroyed, ..Recovery::default() });
        }
    }

    /// Those that are gone for good, if only some of the others have the marker of the newest epoch that
    /// has any, or if it is to hear every home. Otherwise, with two sound homes, the kit must need no answer.
    fn stores_that_the_kit_must_ask_about(&self, hears_every_home: bool) -> Vec<String> {
        let (gone, left): (Vec<_>, Vec<_>) =
            self.world().stores().into_iter().partition(|store| store.is_destroyed());
        let sources = self.history().sources();
        let mut epochs = self.world().with_ledger(|it| Records::read(it, &sources)).rotations;
        epochs.retain(|it| left.iter().any(|store| store.peek(it.marker()).is_some()));
        let is_in_doubt = epochs.iter().max_by_key(|it| it.id).is_some_and(|newest| {
            let mut homes = left.iter().filter(|store| newest.homes.contains(&store.spec().id));
            homes.any(|home| home.peek(newest.marker()).is_none())
        });
        gone.iter()
            .filter(|_| is_in_doubt || hears_every_home)
            .map(|store| store.spec().url)
            .collect()
    }

    /// Puts right what a stolen admin has said of the stores, and cancels the credentials that it made
    /// up, as the manual and `revoke` tell an admin to.
    fn look_over_stores(&self, space: &Space) -> cranny_engine::Result<()> {
        let stores = self.world().stores();
        let real = |id| stores.iter().find(|store| store.spec().id == id);
        for told in space.stores().into_iter().filter(|it| it.state != StoreState::Destroyed) {
            let spec = match real(told.id) {
                Some(store) => StoreSpec { state: told.state, ..store.spec() },
                None => StoreSpec { state: StoreState::Destroyed, ..told.clone() },
            };
            if spec != told {
                space.set_store(spec)?;
            }
        }
        let revoked = Vec::from_iter(space.devices().into_iter().filter(|device| device.revoked));
        let mut spaces = Vec::from_iter(self.nodes().iter().filter_map(Node::try_space));
        spaces.retain(|it| revoked.iter().all(|device| device.id != it.device()));
        for device in revoked {
            let asked = spaces.iter().flat_map(|it| it.outstanding_credentials(device.id));
            for Outstanding { credential, .. } in asked {
                let store = real(credential.store);
                let store = store.filter(|it| it.spec().credential != credential.secret);
                store.inspect(|store| store.cancel_credential(&credential.secret));
            }
        }
        Ok(())
    }

    /// The devices that users asked to revoke, and those that can no longer run.
    fn devices_to_revoke(&self, admin: &Node) -> Vec<DeviceId> {
        let nodes = self.nodes();
        let runs = |id| nodes.iter().any(|node| node.device() == Some(id) && node.fate().is_none());
        let stopped = |id| nodes.iter().any(|node| node.device() == Some(id)) && !runs(id);
        // An admin whose join failed after its enrolment would be waited for for ever.
        let is_joining = |node: &Node| node.device().is_none() && node.fate().is_none();
        let never_ran =
            |id| !nodes.iter().any(|node| node.device() == Some(id) || is_joining(node));
        let mut devices = admin.space().devices();
        devices.retain(|it| {
            self.history().is_lost(it.id)
                || stopped(it.id)
                || it.role == Role::Admin && never_ran(it.id)
        });
        devices.iter().map(|device| device.id).collect()
    }
}

fn asks_for_kit(node: &Node) -> bool {
    let needs_kit = |warning: &Warning| {
        matches!(
            warning,
            Warning::Feud(_)
                | Warning::Obstacle(
                    Obstacle::NoAdmin | Obstacle::UpgraderUnknown | Obstacle::EarlierRecovery
                )
        )
    };
    node.space().status().warnings.iter().any(needs_kit)
}

/// Whether an admin lacks the key that cuts others off, where a thief may have withheld it.
fn may_be_denied_key(node: &Node) -> bool {
    let has_forged_epochs = node.history().has_forged_epochs;
    has_forged_epochs
        && node.space().status().warnings.contains(&Warning::Obstacle(Obstacle::NoWardenKey))
}

/// If a device says that records are gone, does as it asks: makes the member that has read the most
/// an admin, and runs `check --repair` there.
async fn recover_history(admin: &Node, members: &[Node]) -> cranny_engine::Result<()> {
    let spaces = members.iter().filter_map(|node| Some((node, node.try_space()?)));
    let asks = |(_, space): (&Node, Space)| space.status().warnings.contains(&Warning::LostHistory);
    let best_read = spaces.clone().max_by_key(|(_, space)| space.heads().values().sum::<u64>());
    let Some((donor, _)) = best_read.filter(|_| spaces.clone().any(asks)) else { return Ok(()) };
    admin.history().count("lost history was asked for");
    admin.call(async |space| space.set_role(donor.id(), Role::Admin)).await?;
    donor.call(async |space| space.check(true).await.map(drop)).await
}

/// Runs `check --repair` on an admin, as the manual says to after a store has lost its disk.
pub(super) async fn sweep(members: &[Node]) -> bool {
    // Only a lender can sweep a vault.
    let lender = members.iter().find(|node| node.vault().after.is_some());
    let admin = lender.or(members.iter().find(|node| node.space().status().role == Role::Admin));
    let admin = admin.expect("an admin is a member");
    let swept = admin.call(async |space| space.check(true).await).await.is_ok();
    let stalest = admin.world().stores().iter().map(|store| store.profile().staleness).max();
    admin.world().sleep(stalest.unwrap_or_default()).await;
    swept
}

/// Checks that a device stopped only for a stated cause.
fn check_fate(node: &Node) {
    let Some(fate) = node.fate() else { return };
    if std::mem::replace(&mut node.state().is_fate_judged, true) {
        return;
    }
    let locked_out = node.state().locked_out.filter(|_| fate == Error::PickupLost);
    let justified = match &fate {
        _ if node.device().is_none() => true,
        Error::Revoked | Error::PickupLost if node.history().is_suspect(node.id()) => true,
        Error::Cloned => node.history().copied.contains(&node.id()),
        _ => locked_out == Some(LockOut::OutdatedBackup),
    };
    let excuse: Option<Excuse> = match locked_out {
        Some(LockOut::Excused(excuse)) => Some(excuse),
        _ => (matches!(fate, Error::Revoked | Error::PickupLost)
            && node.device().is_some_and(|id| node.history().is_accused(id)))
        .then_some(Excuse::SignedInRole),
    };
    judge!(Progress, node, justified, excuse, "{node} stopped: {fate}");
}
