//! What users did and what they were told. The checkers judge the engine against this.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use cranny_crack::Loot;
use cranny_engine::{Space, VersionRef};
use cranny_format::{
    DeviceId, DocPath, MemberId, Name,
    card::Card,
    code::Kit,
    epoch::EpochId,
    keys::DeviceKeys,
    link::{Link, LinkId},
    pickup::Anchor,
};
use parking_lot::Mutex;

use super::links::Sharing;
use crate::{
    MachineId,
    promises::Harm,
    records::{Claim, Sources},
};

#[derive(Default)]
pub(crate) struct History {
    pub kit: Option<Kit>,
    pub writes: BTreeMap<VersionRef, Write>,
    /// What followed each version, where one of the two is no write but the engine's revival.
    pub revival_links: BTreeMap<VersionRef, BTreeSet<VersionRef>>,
    /// Saved writes, in the order in which their authors were told.
    pub saved: Vec<(Duration, VersionRef)>,
    pub cases: BTreeMap<DeviceId, Case>,
    /// Every anchor that a copy of each device's disk may hold.
    pub anchors: BTreeMap<DeviceId, Vec<Anchor>>,
    /// Every card that each device has shown, oldest first.
    pub cards: BTreeMap<DeviceId, Vec<Card>>,
    /// The device that invited each machine.
    pub sponsors: BTreeMap<MachineId, DeviceId>,
    /// The device that each machine runs.
    pub devices: BTreeMap<MachineId, DeviceId>,
    /// The entry that each machine's device had before it was let back in.
    pub reentries: BTreeMap<MachineId, DeviceId>,
    /// Those that a user had not heard of when she revoked the earlier entry. She meant the device.
    pub lost_reentries: BTreeSet<MachineId>,
    pub owners: BTreeMap<DeviceId, MemberId>,
    /// The devices whose disks were restored or cloned.
    pub copied: BTreeSet<DeviceId>,
    /// Those of them that have run on two machines.
    pub cloned: BTreeSet<DeviceId>,
    /// When each first did.
    pub cloned_at: BTreeMap<DeviceId, Duration>,
    /// Whether users have set out to revoke those, as the manual tells them to.
    pub clones_are_lost: bool,
    /// Whether a thief has left the space unable to change its keys, so that nothing is carried.
    pub is_beyond_repair: bool,
    /// The devices that an admin does not list, and whose enrolment may have been erased.
    pub ghosts: BTreeSet<DeviceId>,
    /// The devices that any has listed as revoked.
    pub listed_revoked: BTreeSet<DeviceId>,
    /// The links that sharers were given, each with its last request, until a device reports them ended.
    pub links: BTreeMap<LinkId, (Sharing, Link)>,
    /// Every request to share.
    pub sharings: Vec<Sharing>,
    /// The link that each of these names belongs to.
    pub link_names: BTreeMap<Name, LinkId>,
    /// Those that a user has set out to make lenders.
    pub lenders: BTreeSet<DeviceId>,
    /// Since when users have seen a vault with no lender.
    pub lenderless_since: Option<Duration>,
    /// Whether a thief has signed an epoch, which may describe the stores falsely.
    pub has_forged_epochs: bool,
    /// How many thieves have tricks left to play.
    pub forgers: usize,
    /// How many attempts to leave for a journey are under way.
    pub departures: usize,
    /// When each device that left for a journey began to read its log back, and when it stopped.
    pub journeys: BTreeMap<DeviceId, Range<Duration>>,
    pub strikes: Vec<Strike>,
    /// The devices whose chains a thief has continued, or forked.
    pub impersonated: BTreeSet<DeviceId>,
    /// The writes that a thief signed. Nothing is known of their content.
    pub forged: BTreeSet<VersionRef>,
    /// The other versions that a thief has named as parents under an id that was in use. That deletes them.
    pub named_again: BTreeSet<VersionRef>,
    /// What else a thief has signed that its role allowed.
    pub signed: Vec<Claim>,
    /// The devices whose thieves have said, in role, that the epochs below one are moved, each
    /// with the device in whose name that was.
    pub false_moves: Vec<(DeviceId, DeviceId, EpochId)>,
    /// What thieves and twins had spoiled when the ledger had this many writes.
    pub harm: Mutex<(usize, Arc<Harm>)>,
    /// How often live keys were tried after `done`, and how often only an excuse covered their gains.
    pub done_checks: u64,
    pub done_checks_excused: u64,
    /// The furthest that any wall clock has been from true time.
    pub skew: Duration,
    pub rare: BTreeMap<&'static str, u64>,
}

/// One change that entered a device's chain.
pub(crate) struct Write {
    pub author: DeviceId,
    pub machine: MachineId,
    /// The file's path, or `None` for a deletion.
    pub path: Option<DocPath>,
    /// The file's bytes, or `None` for a deletion.
    pub bytes: Option<Arc<Vec<u8>>>,
    /// The changes that were based on this one.
    pub children: Vec<VersionRef>,
    pub written_at: Duration,
    /// The same instant by a true wall clock, in seconds.
    pub wall: u64,
    pub saved_at: Option<Duration>,
}

/// One device that is lost.
#[derive(Default)]
pub(crate) struct Case {
    /// When a user first asked for its revocation.
    pub asked_at: Option<Duration>,
    /// The machines whose users asked, and have not been told `done` yet.
    pub askers: BTreeSet<MachineId>,
    /// If a thief uses it: the machines that it had enrolled before. All others must go with it.
    pub stolen: Option<BTreeSet<MachineId>>,
    /// Since when, by a true wall clock, in seconds.
    pub stolen_at: u64,
    pub cut_off_at: Option<Duration>,
    pub done_at: Option<Duration>,
    pub moved_at: Option<Duration>,
    /// The other stolen devices whose receipts its thief has.
    pub partners: BTreeSet<DeviceId>,
    /// What a thief with its live keys knows.
    pub loot: Option<Loot>,
    /// The keys that the thief has enrolled, or tried to.
    pub puppets: Vec<DeviceKeys>,
}

/// One attack by a vandal with a device's live keys.
pub(crate) struct Strike {
    pub from: MachineId,
    pub keys_of: DeviceId,
    pub at: Duration,
    /// When its last blow must have shown, once that is known.
    pub shown_at: Option<Duration>,
    /// Whether it only asks lenders, which excuses no harm.
    pub only_borrows: bool,
}

impl History {
    pub fn mark_saved(&mut self, version: VersionRef, now: Duration) {
        if let Some(write) = self.writes.get_mut(&version).filter(|write| write.saved_at.is_none())
        {
            write.saved_at = Some(now);
            self.saved.push((now, version));
        }
    }

    /// Notes what an accepted version follows, if it or its parent is none of the users' writes.
    pub fn note_revival(&mut self, space: &Space, version: VersionRef) {
        let Ok(Some(revision)) = space.revision(version) else { return };
        for parent in revision.parents.into_iter().map(|id| VersionRef { id, ..version }) {
            if !self.writes.contains_key(&version) || !self.writes.contains_key(&parent) {
                self.revival_links.entry(parent).or_default().insert(version);
            }
        }
    }

    pub fn count(&mut self, path: &'static str) {
        *self.rare.entry(path).or_default() += 1;
    }

    /// Whether a device shows this version, or one that was based on it.
    pub fn is_seen(&self, space: &Space, version: VersionRef) -> bool {
        let children = self.writes.get(&version).map_or(&[][..], |write| &write.children);
        space.revision(version).is_ok_and(|revision| revision.is_some())
            || children.iter().any(|child| self.is_seen(space, *child))
    }

    /// The changes that were based on a write, directly or not.
    pub fn descendants(&self, version: VersionRef) -> BTreeSet<VersionRef> {
        let (mut found, mut next) = (BTreeSet::new(), vec![version]);
        while let Some(version) = next.pop() {
            next.extend(self.writes[&version].children.iter().filter(|it| found.insert(**it)));
        }
        found
    }

    /// Whether `device` is `ancestor`, or came in through it, directly or not.
    pub fn descends_from(&self, device: DeviceId, ancestor: DeviceId) -> bool {
        device == ancestor
            || self
                .enrolments()
                .any(|(sponsor, joiner)| joiner == device && self.descends_from(sponsor, ancestor))
    }

    /// Whether a device may be unable to carry a record of its own that a vandal erased.
    pub fn may_forget(&self, device: DeviceId) -> bool {
        // One that leaves puts back what is gone by then, and carries it if the epoch has closed.
        let left_during = |strike: &Strike| {
            let done_at = self.cases[&strike.keys_of].done_at;
            self.journeys.get(&device).is_some_and(|leaving| {
                strike.shown_at.is_none_or(|shown| leaving.start < shown)
                    && done_at.is_none_or(|done| leaving.start < done)
            })
        };
        self.is_beyond_repair
            || self.is_leaving(device)
            || self.copied.contains(&device)
            || self.harmful_strikes().any(left_during)
    }

    /// Whether a thief enrolled this device, directly or not.
    fn is_accomplice(&self, device: DeviceId) -> bool {
        self.enrolments().any(|(sponsor, joiner)| {
            joiner == device
                && (self.accomplices(sponsor).contains(&device) || self.is_accomplice(sponsor))
        })
    }

    /// Whether users mean to revoke this very device.
    pub fn is_lost(&self, device: DeviceId) -> bool {
        self.cases.get(&device).is_some_and(|case| case.stolen.is_some() || case.asked_at.is_some())
            || self.clones_are_lost && self.cloned.contains(&device)
    }

    /// Notes that a user who knows only these entries revokes `lost`.
    pub fn lose_unknown_reentries(&mut self, lost: DeviceId, known: &[DeviceId]) {
        let is_known = |machine| self.devices.get(machine).is_some_and(|id| known.contains(id));
        let unknown = self.reentries.iter().filter(|(new, old)| **old == lost && !is_known(*new));
        self.lost_reentries.extend(unknown.map(|(machine, _)| *machine));
    }

    /// Whether this device is lost, or one that vouched for it is. No other may be revoked.
    pub fn is_suspect(&self, device: DeviceId) -> bool {
        self.is_lost(device)
            || self.lost_reentries.iter().any(|machine| self.devices.get(machine) == Some(&device))
            || self
                .enrolments()
                .any(|(sponsor, joiner)| joiner == device && self.is_suspect(sponsor))
    }

    /// Whether this device is lost, or is being revoked along with one that is.
    pub fn is_leaving(&self, device: DeviceId) -> bool {
        self.is_lost(device)
            || self.is_accomplice(device)
            || self.ghosts.contains(&device)
            || self.listed_revoked.contains(&device)
                && (self.is_suspect(device) || self.is_accused(device))
    }

    /// The devices that a thief enrolled through this one.
    pub fn accomplices(&self, device: DeviceId) -> Vec<DeviceId> {
        let Some(honest) = self.cases.get(&device).and_then(|case| case.stolen.as_ref()) else {
            return Vec::new();
        };
        let enrolled = self.sponsors.iter().filter(|(_, sponsor)| **sponsor == device);
        let later = enrolled.filter(|(machine, _)| !honest.contains(machine));
        later.filter_map(|(machine, _)| self.devices.get(machine).copied()).collect()
    }

    /// The `since` that a user gives for these devices. Simulated clocks jump, so for a stolen one
    /// the user names the earliest time.
    pub fn since(&self, devices: &[DeviceId], otherwise: Option<u64>) -> Option<u64> {
        let stolen = |device| self.cases.get(device).is_some_and(|case| case.stolen.is_some());
        if devices.iter().any(stolen) { Some(0) } else { otherwise }
    }

    /// Whether a device is leaving, and a user had asked for that by a given time.
    pub fn is_disowned(&self, device: DeviceId, at: Duration) -> bool {
        let asked = |id: &DeviceId| {
            self.cases.get(id).and_then(|case| case.asked_at).is_some_and(|asked| asked <= at)
        };
        let sponsor = |id: &DeviceId| Some(self.enrolments().find(|(_, joiner)| joiner == id)?.0);
        self.is_leaving(device) && std::iter::successors(Some(device), sponsor).any(|id| asked(&id))
    }

    /// Each sponsor with a device that it admitted.
    fn enrolments(&self) -> impl Iterator<Item = (DeviceId, DeviceId)> {
        let joiner = |machine| self.devices.get(machine).copied();
        self.sponsors
            .iter()
            .filter_map(move |(machine, sponsor)| Some((*sponsor, joiner(machine)?)))
    }

    pub fn sources(&self) -> Sources {
        Sources {
            kit: self.kit.clone().expect("the space has been created"),
            anchors: self.anchors.values().flatten().cloned().collect(),
            puppets: self.cases.values().flat_map(|case| &case.puppets).cloned().collect(),
            thieves: self.strikes.iter().map(|strike| strike.from).collect(),
        }
    }

    /// Whether a thief has revoked this device or one that vouched for it, and had the right to.
    pub fn is_accused(&self, device: DeviceId) -> bool {
        self.signed.iter().any(|claim| match claim {
            Claim::Revoke(target) => self.descends_from(device, *target),
            Claim::RevokeOwn(target) => {
                self.descends_from(device, *target)
                    && self.owners.get(&device) == self.owners.get(target)
            }
            _ => false,
        })
    }

    /// Whether a machine is a thief's own.
    pub fn is_thief(&self, machine: MachineId) -> bool {
        self.strikes.iter().any(|strike| strike.from == machine)
    }

    /// The attacks that were made before `moved`, which is `done` where no vault is. They may do harm.
    pub fn harmful_strikes(&self) -> impl Iterator<Item = &Strike> {
        let done_at = |strike: &Strike| self.cases[&strike.keys_of].moved_at;
        let blows = self.strikes.iter().filter(|strike| !strike.only_borrows);
        blows.filter(move |strike| done_at(strike).is_none_or(|at| strike.at < at))
    }
}
