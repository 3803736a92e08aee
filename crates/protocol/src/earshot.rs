//! Whose grants a device looks for, and so which epochs it finds whatever a thief erases.
//!
//! Only a grant's issuer and its recipient can name it. A device looks for those of the admins that it
//! knows, and each grant that it finds tells it of more admins.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId,
    chain::{Admission, Change},
    epoch::EpochId,
};

use crate::{chain::Chain, roster::Roster};

/// So many of a space's first devices may ask each other for grants. Each ask is a read for each.
pub const ELDERS: usize = 16;

/// A chain's rotations, as devices come to know them.
pub struct Earshot {
    steps: Vec<Step>,
    /// The step that each device was let in at, and who let it in.
    entries: BTreeMap<DeviceId, (usize, BTreeSet<DeviceId>)>,
    elders: Vec<DeviceId>,
}

struct Step {
    epoch: EpochId,
    issuer: DeviceId,
    /// The admins and the kit.
    signers: BTreeSet<DeviceId>,
}

/// What a device comes to know.
#[derive(Debug, PartialEq, Eq)]
pub struct Reach {
    /// The latest epoch.
    pub epoch: EpochId,
    /// Whose next grant it would find.
    pub listens_to: BTreeSet<DeviceId>,
}

/// The first devices of a chain. No later record changes them, whoever signs it.
pub fn elders(chain: &Chain) -> Vec<DeviceId> {
    let later = chain.records().flat_map(|record| admissions(&record.change));
    chain.founding().rotation.admit.iter().chain(later).take(ELDERS).map(|it| it.device).collect()
}

/// The admins that other admins have appointed since a device was let in. Nothing in the chain shows
/// that it knows them. Every device hears the kit.
pub fn appointed_since(chain: &Chain, device: DeviceId) -> BTreeSet<DeviceId> {
    let mut appointed = BTreeSet::new();
    for record in chain.records().rev() {
        let is_entry = admissions(&record.change).iter().any(|it| it.device == device);
        let is_upgrade = matches!(record.change, Change::Upgrade(..));
        if let Some(rotation) = record.change.rotation()
            && (is_upgrade || !is_entry)
            && record.signer != chain.founding().kit
        {
            appointed
                .extend(rotation.roles.keys().chain(rotation.admit.iter().map(|it| &it.device)));
        }
        if is_entry {
            break;
        }
    }
    appointed.retain(|id| *id != device && chain.roster().may_sign(*id));
    appointed
}

impl Earshot {
    /// Replays a chain.
    pub fn of(chain: &Chain) -> Self {
        let founding = chain.founding();
        let step = |roster: &Roster, issuer| Step {
            epoch: roster.epoch(),
            issuer,
            signers: roster.signers().collect(),
        };
        let mut roster = Roster::found(founding).expect("a chain's founding applies");
        let mut steps = vec![step(&roster, founding.kit)];
        let founders = founding.rotation.admit.iter().map(|it| (it.device, (0, BTreeSet::new())));
        let mut entries = BTreeMap::from_iter(founders);
        for record in chain.records() {
            roster = roster.apply(record.signer, &record.change).expect("a chain's records apply");
            steps.extend(record.change.rotation().map(|_| step(&roster, record.signer)));
            // An upgrade lists devices that may sleep through it. They know whoever let them in.
            let is_upgrade = matches!(record.change, Change::Upgrade(..));
            for Admission { device, sponsors, .. } in admissions(&record.change) {
                let entry = match is_upgrade {
                    true => (0, sponsors - &[record.signer].into()),
                    false => (steps.len() - 1, BTreeSet::new()),
                };
                entries.insert(*device, entry);
            }
        }
        Self { steps, entries, elders: elders(chain) }
    }

    /// The members whose first grant a device asks for before it saves, once it knows the chain up to
    /// the latest of these epochs.
    ///
    /// It does so for good once it has known a single admin, other than itself. That admin's thief could otherwise end it,
    /// by appointing another or by revoking those members.
    pub fn asked_by(&self, device: DeviceId, known: &BTreeSet<EpochId>) -> BTreeSet<DeviceId> {
        let since_entry = &self.steps[self.entry(device)..=self.latest(device, known)];
        // The kit is one of the signers.
        let has_one_other = |it: &Step| it.signers.len() == 2 && !it.signers.contains(&device);
        let asks = self.elders.contains(&device) && since_entry.iter().any(has_one_other);
        let was_admin = |id: &&DeviceId| since_entry.iter().any(|it| it.signers.contains(id));
        let members = self.elders.iter().filter(|id| asks && **id != device && !was_admin(id));
        members.copied().collect()
    }

    /// How far a device gets from the latest of the epochs that it is `known` to have, if only the grants
    /// of `honest` issuers are there. It listens to the devices `also` as well as to its admins.
    pub fn reach(
        &self,
        device: DeviceId,
        known: &BTreeSet<EpochId>,
        also: &BTreeSet<DeviceId>,
        honest: impl Fn(DeviceId) -> bool,
    ) -> Reach {
        let from = self.latest(device, known);
        let (mut epoch, mut listens_to) =
            (self.steps[from].epoch, &self.steps[from].signers | also);
        listens_to
            .extend(self.entries.get(&device).filter(|_| from == 0).iter().flat_map(|it| &it.1));
        for step in &self.steps[from + 1..] {
            if listens_to.contains(&step.issuer) && honest(step.issuer) {
                epoch = step.epoch;
                listens_to.extend(&step.signers);
            }
        }
        Reach { epoch, listens_to }
    }

    /// Whether a device that has these epochs has surely read of a member.
    pub fn knows(&self, device: DeviceId, known: &BTreeSet<EpochId>, member: DeviceId) -> bool {
        let rank = |id| self.elders.iter().position(|elder| *elder == id);
        rank(member).is_some_and(|it| Some(it) < rank(device))
            || self.entry(member) < self.latest(device, known)
    }

    fn entry(&self, device: DeviceId) -> usize {
        self.entries.get(&device).map_or(0, |(step, _)| *step)
    }

    fn latest(&self, device: DeviceId, known: &BTreeSet<EpochId>) -> usize {
        let latest = self.steps.iter().rposition(|step| known.contains(&step.epoch));
        latest.unwrap_or(0).max(self.entry(device))
    }
}

fn admissions(change: &Change) -> &[Admission] {
    match change {
        Change::Admit(admitted) => admitted,
        change => change.rotation().map_or(&[], |rotation| &rotation.admit),
    }
}
