//! What follows from the epochs, the roster and the closings: where to write, which logs to read,
//! and who is revoked.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    epoch::{Epoch, EpochId, Revocations, StoreSpec},
    keys::Identity,
};
use cranny_protocol::lineage::{Lineage, accumulate};

use super::{
    State,
    archive::Archive,
    authority::Authority,
    epochs::Epochs,
    jobs::Jobs,
    lease_lengths::{longest_put_lease, reading_lease},
    local::Local,
    roster::{Descendants, Roster},
    store_terms::staleness,
    vaults::must_empty,
};
use crate::{Error, Obstacle, Result, logs::abandoned::ABANDONED};

/// Up to this many devices, reading every log is cheap.
pub(crate) const SMALL_SPACE_DEVICES: usize = 16;
/// More are a crowd, in which one more request by each is too many for the home stores.
pub(crate) const UNCROWDED_DEVICES_MAX: usize = 150;

/// Why nothing is written while no chain stands in for all the others.
pub(crate) const FORKED: Error = Obstacle::Forked.error();

/// The conclusions. They are a pure function of what the device has read.
pub(crate) struct Standing {
    /// The epoch to write in.
    pub top: Arc<Epoch>,
    is_clean: bool,
    /// The epochs whose logs are read.
    pub open: BTreeSet<EpochId>,
    /// The epochs that a closing, read here in full, stands in for.
    pub closed: BTreeSet<EpochId>,
    /// The epochs of a branch that this device took and has given up. They are not read.
    pub shunned: BTreeSet<EpochId>,
    /// The epochs that only another side of a fork has. They are read, and their closings count for nothing.
    pub contested: BTreeSet<EpochId>,
    /// The epochs whose logs are deleted.
    pub purged: BTreeSet<EpochId>,
    /// The epochs of which nothing is left.
    pub emptied: BTreeSet<EpochId>,
    /// Every revocation that counts.
    pub revocations: Revocations,
    /// The devices that those put out.
    pub revoked: BTreeSet<DeviceId>,
    /// What each member's request has met below its target.
    pub descendants: BTreeMap<DeviceId, Descendants>,
    pub stores: Arc<BTreeMap<StoreId, StoreSpec>>,
    /// The largest staleness bound of any open epoch.
    pub staleness: Duration,
    /// The epoch lease for reading of a device on an ordinary link, in the epoch to write in.
    pub reading_lease: Duration,
    /// The longest that such a device can hold in any epoch that is not emptied.
    pub epoch_lease: Duration,
    /// The longest lease for puts of any device that is not revoked.
    pub(super) put_lease: Duration,
}

impl Standing {
    pub fn of(
        authority: &Authority,
        epochs: &Epochs,
        roster: &Roster,
        archive: &Archive,
        jobs: &Jobs,
        local: &Local,
        before: Option<&Self>,
    ) -> Self {
        let chain = authority.roster();
        let in_chain = BTreeSet::from_iter(chain.epochs());
        let top = epochs.records.values().max_by_key(|it| (in_chain.contains(&it.id()), it.id()));
        let top = top.expect("a space has an epoch").clone();
        let mut lineage = &epochs.ancestors(top.id()) | &[top.id()].into();
        lineage.extend(in_chain.iter().filter(|id| epochs.strata.contains_key(id)));
        let mut contested = authority.notes.contested.clone();
        contested.extend(authority.notes.contested.iter().flat_map(|id| epochs.ancestors(*id)));
        contested.retain(|id| !lineage.contains(id) && epochs.strata.contains_key(id));
        let read = &lineage | &contested;
        let shunned = epochs.strata.keys().filter(|id| !read.contains(id)).copied().collect();
        let below = |all: &mut dyn Iterator<Item = EpochId>| -> BTreeSet<_> {
            // What was moved into a branch that is given up is still to be moved.
            epochs.ancestors_of_any(all.filter(|id| lineage.contains(id)))
        };
        let closed = below(&mut archive.belows());
        let flagged = top.ancestors.iter().chain(epochs.strata.values().map(|it| &**it));
        let mut emptied = below(&mut jobs.cleared(true));
        emptied.extend(flagged.filter(|it| it.emptied && it.id != top.id()).map(|it| it.id));
        let purged = &emptied | &below(&mut jobs.cleared(false));
        let open = &(&read - &closed) - &emptied;

        let gone = BTreeSet::from_iter(chain.revoked());
        let named =
            gone.iter().filter_map(|id| Some((*id, chain.devices().get(id)?.revoked.as_ref()?)));
        let named = named.filter(|(_, terms)| terms.is_named);
        let mut revocations = Revocations::from_iter(named.map(|(id, it)| (id, it.spared.clone())));
        let family = match gone.is_empty() && roster.requests.targets().next().is_none() {
            true => &Lineage::default(),
            false => roster.lineage(),
        };
        let (mut asked, descendants) = roster.count_requests(family, (epochs, &top.stratum), &gone);
        // No rotation could carry out a request that names the kit, or a device that is neither in the
        // chain nor asking to be. The keys would never be clean.
        let is_chain_whole = !authority.is_forked && authority.former.is_none();
        let is_known =
            |id: &DeviceId| chain.devices().contains_key(id) || roster.owner(*id).is_some();
        asked.retain(|id, _| *id != top.settings.kit.0.id() && (is_known(id) || !is_chain_whole));
        let revoked = &(&family.put_out_by_records(&revocations) | &family.put_out(&asked)) | &gone;
        accumulate(&mut revocations, &asked);
        let lease_in = |id: &EpochId| reading_lease(*id, authority, epochs, roster);
        let live = &lineage - &emptied;
        let oldest =
            live.iter().filter(|id| !epochs.strata[*id].parents.iter().any(|it| live.contains(it)));
        Self {
            is_clean: !authority.is_forked
                && authority.former.as_ref().is_none_or(|former| former.tips().count() == 1)
                && chain.epoch() == top.id()
                && revoked.is_subset(&top.stratum.excluded),
            put_lease: longest_put_lease(roster, &revoked),
            reading_lease: lease_in(&top.id()),
            epoch_lease: oldest.chain([&top.id()]).map(lease_in).max().unwrap_or_default(),
            staleness: staleness(&top, local, open.iter().map(|id| &*epochs.strata[id])),
            stores: match before.filter(|it| Arc::ptr_eq(&it.top, &top)) {
                Some(before) => before.stores.clone(),
                None => Arc::new(top.stores.iter().map(|it| (it.id, it.clone())).collect()),
            },
            top,
            open,
            closed,
            shunned,
            contested,
            purged,
            emptied,
            revocations,
            revoked,
            descendants,
        }
    }

    /// Whether the epoch to write in is the chain's newest, and no revoked device holds its key.
    pub fn is_clean(&self) -> bool {
        self.is_clean
    }

    /// Whether one clean epoch is all that is open.
    pub fn is_settled(&self) -> bool {
        self.is_clean() && self.open.len() == 1
    }
}

impl State {
    /// How many devices are not revoked. A joiner knows that from the chain, before it has read of them.
    pub fn headcount(&self) -> usize {
        let admitted = self.authority.roster().devices().len();
        self.roster.devices.len().max(admitted).saturating_sub(self.standing.revoked.len())
    }

    pub fn is_crowd(&self) -> bool {
        self.headcount() > UNCROWDED_DEVICES_MAX
    }

    /// How to reach the home stores of the epoch to write in.
    pub fn home_specs(&self) -> Vec<StoreSpec> {
        let homes = self.standing.top.stratum.homes.iter();
        homes.map(|home| self.standing.stores[home].clone()).collect()
    }

    /// A device's present role.
    pub fn role(&self, device: DeviceId) -> Role {
        self.roster.role(device, &self.standing.top.stratum).unwrap_or(Role::ReadOnly)
    }

    /// The devices that are not revoked.
    pub fn active(&self) -> impl Iterator<Item = DeviceId> + '_ {
        self.roster.devices.keys().copied().filter(|id| !self.standing.revoked.contains(id))
    }

    /// The records of the open epochs, lowest first. The latest closing is in the log of one of
    /// their admins, who may be one no longer.
    pub fn open_records(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        self.epochs.records.values().filter(|epoch| self.standing.open.contains(&epoch.id()))
    }

    /// The issuers of the open epochs whose records this device lacks, because its grants led past them.
    /// The latest closing may be one of theirs.
    pub fn skipped_issuers(&self) -> impl Iterator<Item = DeviceId> {
        let skipped = self.standing.open.iter().filter(|id| !self.epochs.records.contains_key(id));
        skipped.filter_map(|id| Some(self.authority.own.chain.rotation(*id)?.0))
    }

    /// Whether this device is an admin, and is to stay one.
    pub fn is_acting_admin(&self) -> bool {
        !self.is_kit()
            && self.authority.roster().may_sign(self.me)
            && !self.standing.revoked.contains(&self.me)
    }

    /// Whether these are the recovery kit's keys.
    pub fn is_kit(&self) -> bool {
        self.me == self.authority.own.chain.chain().founding().kit
    }

    /// Whether an epoch lies on a branch that this device does not follow.
    pub fn is_astray(&self, epoch: EpochId) -> bool {
        self.standing.shunned.contains(&epoch)
            || self.standing.contested.contains(&epoch)
            || !self.epochs.strata.contains_key(&epoch)
    }

    /// Whether every device can be counted on to read an epoch.
    pub fn is_read_by_all(&self, epoch: EpochId) -> bool {
        self.standing.open.contains(&epoch) && !self.standing.contested.contains(&epoch)
    }

    /// The admins that nobody has asked to revoke.
    pub fn acting_admins(&self) -> impl Iterator<Item = DeviceId> + '_ {
        let kit = self.authority.own.chain.chain().founding().kit;
        self.authority
            .roster()
            .signers()
            .filter(move |id| *id != kit && !self.standing.revoked.contains(id))
    }

    /// A device's public keys. An epoch names its admins, and the chain its signers, before their
    /// enrolments are read.
    pub fn identity(&self, device: DeviceId) -> Option<Identity> {
        let epochs = self.epochs.records.values().chain(&self.authority.own.epoch);
        let mut admins =
            epochs.flat_map(|epoch| epoch.admins.iter().chain([&epoch.settings.kit.0]));
        let enrolled = self.roster.devices.get(&device).map(|device| device.identity);
        let mut signers = self.authority.own.chain.history().signers.iter();
        let is_it = |admin: &&Identity| admin.id() == device;
        enrolled.or_else(|| admins.find(is_it).or_else(|| signers.find(is_it)).copied())
    }

    /// Whether new content may be stored now.
    pub fn check_writable(&self) -> Result<()> {
        if self.authority.is_forked {
            return Err(FORKED);
        }
        if self.standing.revoked.contains(&self.me) {
            return Err(Obstacle::BeingRevoked.error());
        }

        if self.is_abandoned() {
            return Err(ABANDONED);
        }
        if self.acting_admins().next().is_none() {
            return Err(Obstacle::NoAdmin.error());
        }
        if !self.standing.is_clean() || self.has_unstated_leaver() {
            return Err(Obstacle::KeysUnchanged.error());
        }
        Ok(())
    }

    /// Whether this device's user has asked to revoke a holder of the newest key, and no log says so yet.
    pub fn has_unstated_leaver(&self) -> bool {
        let excluded = &self.standing.top.stratum.excluded;
        self.local.intents.iter().any(|(id, intent)| !intent.stated && !excluded.contains(id))
    }

    /// The epochs that may still hold objects, lowest first.
    pub fn live_epochs(&self) -> impl Iterator<Item = EpochId> + '_ {
        let gone = |id| self.standing.emptied.contains(id) || self.standing.shunned.contains(id);
        self.epochs.strata.keys().filter(move |id| !gone(id)).copied()
    }

    /// Whether a device still has rights in an open epoch that the newest has taken away.
    pub fn awaits_demotion(&self) -> bool {
        let mut open = self.standing.open.iter().map(|id| &self.epochs.strata[id]);
        let roles = &self.standing.top.stratum.roles;
        open.any(|old| roles.iter().any(|(id, now)| self.roster.role(*id, old) > Some(*now)))
    }

    /// Whether some blobs are under keys or on stores that they must leave.
    pub fn owes_move(&self) -> bool {
        let top = &self.standing.top.stratum;
        self.live_epochs()
            .any(|id| must_empty(&self.epochs.strata[&id], top, &self.standing.top.lending))
    }

    /// Whether `device` is revoked and can add nothing more to any open log.
    pub fn is_gone(&self, device: DeviceId) -> bool {
        self.standing.open.iter().all(|id| self.epochs.strata[id].excluded.contains(&device))
    }

    /// Whether the roster can be acted on. Halfway through an archive, a device whose sponsor is
    /// still unread looks revoked.
    pub fn knows_roster(&self) -> bool {
        self.archive.unread.is_empty()
    }
}
