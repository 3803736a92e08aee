//! What follows from the epochs, the roster and the closings: where to write, which logs to read,
//! who is revoked, and whose revocation is done.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    epoch::{Epoch, EpochId, Revocations, StoreSpec, StoreState, Stratum},
    keys::Identity,
};

use super::{
    State,
    archive::Archive,
    epochs::{self, Epochs},
    jobs::Jobs,
    roster::{Descendants, Roster, accumulate},
};
use crate::{Error, Result, logs::abandoned::ABANDONED};

/// Up to this many devices, reading every log is cheap.
pub(crate) const SMALL_SPACE_DEVICES: usize = 16;

/// Why nothing is written while every tip is contested.
pub(crate) const FROZEN: Error = Error::Waiting(
    "two admins have revoked each other; a third admin or the recovery kit must decide",
);

/// The conclusions. They are a pure function of what the device has read.
pub(crate) struct Standing {
    /// The epoch to write in.
    pub top: Arc<Epoch>,
    /// Whether its issuer is known to have been enrolled.
    pub top_is_vouched: bool,
    /// The epochs that the next rotation must follow, lowest first.
    pub tips: Vec<Arc<Epoch>>,
    /// Those of them whose issuer no other contests. The rights that they take away stay away.
    pub uncontested: Vec<Arc<Epoch>>,
    /// Those of these whose issuer is known to have been enrolled, or else all of them.
    pub trusted: Vec<Arc<Epoch>>,
    /// Whether every tip's issuer is contested by another tip. Nobody writes until a third admin
    /// or the recovery kit decides.
    pub frozen: bool,
    /// The epochs whose logs are read.
    pub open: BTreeSet<EpochId>,
    /// The epochs that a closing, read here in full, stands in for.
    pub closed: BTreeSet<EpochId>,
    /// Branches that a revoked admin made too late for any drain. They are neither read nor merged.
    pub shunned: BTreeSet<EpochId>,
    /// The open epochs that no trusted tip follows. Empty while frozen.
    pub contested: BTreeSet<EpochId>,
    /// The revoked devices whose time to be heard is over: a trusted closing has followed their
    /// revocation. Whatever they put from then on is a thief's.
    pub silenced: BTreeSet<DeviceId>,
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
    pub stores: BTreeMap<StoreId, StoreSpec>,
    /// The largest staleness bound of any open epoch.
    pub staleness: Duration,
    /// The epoch lease of a device on an ordinary link.
    pub epoch_lease: Duration,
}

impl Standing {
    pub fn of(epochs: &Epochs, roster: &Roster, archive: &Archive, jobs: &Jobs) -> Self {
        let closed: BTreeSet<_> = archive.belows().flat_map(|id| epochs.ancestors(id)).collect();
        let mut tips = epochs.tips();
        let all_tips = tips.clone();
        let drained = |tip: &Epoch| tip.stratum.parents.iter().all(|id| closed.contains(id));
        // No admin heard of such a branch before its issuer's revocation was done, and none now will.
        let outlived = |tip: &Epoch, other: &Epoch| {
            let excludes_issuer = |below| {
                other.strata().any(|it| it.id == below && it.excluded.contains(&tip.issuer))
            };
            jobs.cleared(true).any(excludes_issuer)
                && !all_tips.iter().any(|third| contests(third, other))
        };
        let outlawed = |tip: &Epoch| {
            let mut contesters = all_tips.iter().filter(|other| contests(other, tip));
            contesters.any(|other| drained(other) && !drained(tip) || outlived(tip, other))
                || is_left_behind(tip, &all_tips, jobs)
        };
        tips.retain(|tip| !outlawed(tip));
        let lineage: BTreeSet<_> = tips
            .iter()
            .flat_map(|tip| epochs.ancestors(tip.id()).into_iter().chain([tip.id()]))
            .collect();
        let shunned = epochs.strata.keys().filter(|id| !lineage.contains(id)).copied().collect();

        let is_uncontested = |tip: &&Arc<Epoch>| !tips.iter().any(|other| contests(other, tip));
        let uncontested: Vec<_> = tips.iter().filter(is_uncontested).cloned().collect();
        let mut trusted = uncontested.clone();
        if trusted.iter().any(|tip| roster.knows_issuer(tip)) {
            trusted.retain(|tip| roster.knows_issuer(tip));
        }
        let frozen = trusted.is_empty();
        let choices = if frozen { &tips } else { &trusted };
        let highest = choices.last().expect("a space has an epoch");
        let (mut revocations, accused) = revocations(&tips, &uncontested, roster);
        let descendants =
            roster.count_requests(&mut revocations, (epochs, &highest.stratum), &accused);
        let revoked = roster.revoked_by(&revocations);
        let top = choices.iter().rfind(|tip| revoked.is_subset(&tip.stratum.excluded));
        let top = top.unwrap_or(highest).clone();

        let flagged = trusted.iter().flat_map(|tip| &tip.ancestors);
        let flagged = flagged.chain(epochs.strata.values().map(|stratum| &**stratum));
        let mut emptied: BTreeSet<_> = flagged.filter(|s| s.emptied).map(|s| s.id).collect();
        // What was moved into a branch that is given up is still to be moved.
        let cleared = |moves| jobs.cleared(moves).filter(|below| lineage.contains(below));
        emptied.extend(cleared(true).flat_map(|below| epochs.ancestors(below)));
        emptied.retain(|id| tips.iter().all(|tip| tip.id() != *id));
        let mut purged = emptied.clone();
        purged.extend(cleared(false).flat_map(|below| epochs.ancestors(below)));

        let open: BTreeSet<_> = lineage
            .into_iter()
            .filter(|id| !closed.contains(id) && !emptied.contains(id))
            .collect();
        let heeded: BTreeSet<_> = choices
            .iter()
            .flat_map(|tip| epochs.ancestors(tip.id()).into_iter().chain([tip.id()]))
            .collect();
        let final_words = archive.belows().filter(|below| !frozen && heeded.contains(below));
        let silenced = final_words.flat_map(|below| &epochs.strata[&below].excluded);
        let silenced = silenced.filter(|device| revoked.contains(device)).copied().collect();
        // A contested epoch may name new stores, and may not redescribe known ones.
        let mut stores = epochs::stores(&all_tips);
        stores.extend(epochs::stores(&trusted));
        let staleness = open.iter().map(|id| epochs.strata[id].staleness).max().unwrap_or_default();
        Self {
            epoch_lease: epoch_lease(roster),
            top_is_vouched: roster.knows_issuer(&top),
            contested: &open - &heeded,
            silenced,
            top,
            tips,
            uncontested,
            trusted,
            frozen,
            open,
            closed,
            shunned,
            purged,
            emptied,
            revocations,
            revoked,
            descendants,
            stores,
            staleness,
        }
    }

    /// Whether no revoked or unknown device holds the key of the epoch to write in.
    pub fn is_clean(&self) -> bool {
        !self.frozen && self.top_is_vouched && self.revoked.is_subset(&self.top.stratum.excluded)
    }

    /// Whether one clean epoch is all that is open.
    pub fn is_settled(&self) -> bool {
        self.is_clean() && self.open.len() == 1
    }
}

/// Whether `other` gives reason to distrust the issuer of `tip`, a concurrent epoch.
fn contests(other: &Epoch, tip: &Epoch) -> bool {
    let is_admin = other.admins.iter().any(|admin| admin.id() == tip.issuer);
    other.id() != tip.id()
        && tip.issuer != other.settings.kit.0.id()
        && !is_admin
        && !other.stratum.excluded.is_subset(&tip.stratum.excluded)
}

/// Whether an undisputed tip has cleared the epochs in which the issuer of `tip` was an admin. No
/// admin looks for that issuer's grants any more, so none will merge its branch.
fn is_left_behind(tip: &Epoch, tips: &[Arc<Epoch>], jobs: &Jobs) -> bool {
    let outlasts = |other: &Epoch, tip: &Epoch| {
        // A demotion that the tip itself follows has been undone since.
        let demotes = |it: &&Stratum| {
            it.roles.get(&tip.issuer).is_some_and(|it| *it != Role::Admin)
                && tip.ancestors.iter().all(|ancestor| ancestor.id != it.id)
        };
        let is_cleared =
            |it: &Stratum| jobs.cleared(true).chain(jobs.cleared(false)).any(|id| id == it.id);
        other.id() != tip.id()
            && other.admins.iter().all(|admin| admin.id() != tip.issuer)
            && other.strata().filter(demotes).any(is_cleared)
    };
    let is_disputed =
        |other| tips.iter().any(|third| contests(third, other) || outlasts(third, other));
    tips.iter().any(|other| outlasts(other, tip) && !is_disputed(other))
}

/// The revocations in uncontested epochs and those made by admins that are still in, and the devices
/// whose requests count no longer.
fn revocations(
    tips: &[Arc<Epoch>],
    uncontested: &[Arc<Epoch>],
    roster: &Roster,
) -> (Revocations, BTreeSet<DeviceId>) {
    let mut counted = Revocations::new();
    let mut accused = Revocations::new();
    for tip in if uncontested.is_empty() { tips } else { uncontested } {
        accumulate(&mut accused, &tip.revocations);
    }
    // An admin that was appointed beside a trusted tip is contested by it, and may have reported `done`.
    if tips.len() > uncontested.len() {
        let out = roster.revoked_by(&accused);
        let stays = |issuer| roster.devices.contains_key(issuer) && !out.contains(issuer);
        for tip in tips.iter().filter(|tip| stays(&tip.issuer)) {
            accumulate(&mut accused, &tip.revocations);
        }
    }
    let agreed = |device| tips.iter().all(|tip| tip.revocations.contains_key(device));
    accumulate(
        &mut counted,
        accused.iter().filter(|(id, _)| !uncontested.is_empty() || agreed(*id)),
    );
    (counted, roster.revoked_by(&accused))
}

/// Renewing costs a request per admin, so the lease grows with the space. It depends only on
/// counts that never fall: an admin that has read every log knows the longest lease in use.
fn epoch_lease(roster: &Roster) -> Duration {
    let admins = roster.devices.values().filter(|device| device.first_role == Role::Admin).count();
    Duration::from_secs(match (roster.devices.len(), admins) {
        (..=SMALL_SPACE_DEVICES, _) => 4,
        (_, ..=6) => 8,
        _ => 16,
    })
}

impl State {
    /// How to reach the home stores of the epoch to write in.
    pub fn home_specs(&self) -> Vec<StoreSpec> {
        let homes = self.standing.top.stratum.homes.iter();
        homes.map(|home| self.standing.stores[home].clone()).collect()
    }

    /// The stores as this device is to treat them. Its user's word that one is destroyed counts at
    /// once, since the rotation that says so could otherwise wait for that very store. Another's
    /// word does not count against a store that has been seen to answer.
    pub fn reachable_stores(&self) -> impl Iterator<Item = &StoreSpec> {
        self.standing.stores.values().map(|store| {
            let declared = self.local.store_changes.get(&store.id);
            let declared = declared.filter(|it| it.state == StoreState::Destroyed);
            declared.or(self.doubts.answering.get(&store.id)).unwrap_or(store)
        })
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

    /// Whether this device is an admin whose grants others look for.
    pub fn is_acting_admin(&self) -> bool {
        self.role(self.me) == Role::Admin && self.acting_admins().any(|admin| admin == self.me)
    }

    /// Whether this device is an admin, and every other is revoked or is to be at its user's request.
    /// One that it has never heard of, and so cannot revoke, counts only while no admin is to go.
    pub fn is_last_admin(&self) -> bool {
        let intents = &self.local.intents;
        let any_lost =
            self.standing.top.admins.iter().any(|admin| intents.contains_key(&admin.id()));
        let stays = |admin: &DeviceId| {
            !intents.contains_key(admin) && (!any_lost || self.roster.devices.contains_key(admin))
        };
        self.acting_admins().filter(stays).eq([self.me])
    }

    /// Whether an epoch lies on a branch that no trusted epoch follows.
    pub fn is_astray(&self, epoch: EpochId) -> bool {
        let follows = |tip: &Arc<Epoch>| {
            tip.id() == epoch || self.epochs.ancestors(tip.id()).contains(&epoch)
        };
        !self.standing.frozen && !self.standing.trusted.iter().any(follows)
    }

    /// Whether every device can be counted on to read an epoch. No admin takes up a contested one
    /// once its issuer is silenced, so only those that already hold it do.
    pub fn is_read_by_all(&self, epoch: EpochId) -> bool {
        let Standing { open, contested, silenced, .. } = &self.standing;
        let is_silenced = |record: &Arc<Epoch>| silenced.contains(&record.issuer);
        open.contains(&epoch)
            && !(contested.contains(&epoch)
                && self.epochs.records.get(&epoch).is_some_and(is_silenced))
    }

    /// The unrevoked admins of the epoch to write in, and those that a trusted epoch beside it has
    /// appointed. They may be the only ones left to merge the two.
    pub fn acting_admins(&self) -> impl Iterator<Item = DeviceId> + '_ {
        let beside = self.standing.trusted.iter().flat_map(|tip| &tip.admins).map(Identity::id);
        let beside = beside.filter(|admin| self.role(*admin) == Role::Admin);
        let admins: BTreeSet<_> =
            self.standing.top.admins.iter().map(Identity::id).chain(beside).collect();
        admins.into_iter().filter(|admin| !self.standing.revoked.contains(admin))
    }

    /// A device's public keys. An epoch names its admins before their enrolments are read.
    pub fn identity(&self, device: DeviceId) -> Option<Identity> {
        let mut admins = self.epochs.records.values().flat_map(|epoch| &epoch.admins);
        let enrolled = self.roster.devices.get(&device).map(|device| device.identity);
        enrolled.or_else(|| admins.find(|admin| admin.id() == device).copied())
    }

    /// Whether new content may be stored now.
    pub fn check_writable(&self) -> Result<()> {
        if self.standing.frozen {
            return Err(FROZEN);
        }
        if self.standing.revoked.contains(&self.me) {
            return Err(Error::Waiting("this device is being revoked"));
        }
        if self.is_abandoned() {
            return Err(ABANDONED);
        }
        if self.acting_admins().next().is_none() {
            return Err(Error::Waiting("no admin's device is left; use the recovery kit"));
        }
        if !self.standing.is_clean() && self.role(self.me) == Role::Admin && !self.is_acting_admin()
        {
            return Err(Error::Waiting(
                "this device becomes an admin when an earlier one changes the keys; if none can come online, use the recovery kit",
            ));
        }
        if !self.standing.is_clean() {
            return Err(Error::Waiting("an admin's device must come online to change the keys"));
        }
        Ok(())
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
        self.live_epochs().any(|id| epochs::must_move(&self.epochs.strata[&id], top))
    }

    /// Whether every epoch whose key `device` could obtain is empty.
    pub fn is_locked_out(&self, device: DeviceId) -> bool {
        let excluded = |id: EpochId| self.epochs.strata[&id].excluded.contains(&device);
        let destroyed = |store| {
            self.standing.stores.get(store).is_some_and(|it| it.state == StoreState::Destroyed)
        };
        self.standing.revoked.contains(&device)
            && self.live_epochs().all(excluded)
            && self.knows_issuers()
            && self
                .local
                .resurfaced
                .iter()
                .all(|(epoch, store)| excluded(*epoch) || destroyed(store))
    }

    /// Whether `device` is revoked and can add nothing more to any open log.
    pub fn is_gone(&self, device: DeviceId) -> bool {
        self.standing.open.iter().all(|id| self.epochs.strata[id].excluded.contains(&device))
    }

    /// Whether `epoch` left out a device that was enrolled before it, or beside it.
    pub fn misses_a_device(&self, epoch: &Epoch) -> bool {
        self.active().any(|device| !self.holds(device, epoch))
    }

    /// Whether a device was given an epoch's key, in a grant or by its sponsor.
    pub fn holds(&self, device: DeviceId, epoch: &Epoch) -> bool {
        let enrolled_in = self.roster.devices.get(&device).map(|device| device.epoch);
        epoch.recipients.contains(&device)
            || enrolled_in.is_some_and(|id| {
                id == epoch.id() || self.epochs.ancestors(id).contains(&epoch.id())
            })
    }

    /// Whether the enrolment of every device that these epochs were granted to has been read.
    pub fn knows_recipients<'a, E: Borrow<Epoch> + 'a>(
        &self,
        epochs: impl IntoIterator<Item = &'a E>,
    ) -> bool {
        let mut recipients = epochs.into_iter().flat_map(|epoch| &epoch.borrow().recipients);
        recipients.all(|device| self.roster.devices.contains_key(device))
    }

    /// Whether the roster can be acted on. Halfway through an archive, a device whose sponsor is
    /// still unread looks revoked.
    pub fn knows_roster(&self) -> bool {
        self.archive.unread.is_empty()
    }
}
