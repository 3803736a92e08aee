//! Chains whose signatures have been checked, and the epochs that they vouch for.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, Signed, SpaceId,
    chain::{Change, Founding, History, Past, Record, Rotation, Start},
    encode,
    enrolment::Role,
    epoch::{Epoch, EpochId},
    keys::Identity,
};

use crate::{
    chain::Chain,
    roster::{Refusal, Roster, require},
};

/// A chain, with the signatures that prove it to others.
#[derive(Clone, Debug)]
pub struct Proven {
    space: SpaceId,
    chain: Chain,
    history: History,
}

impl Proven {
    /// Checks a history. What it shares with a `known` one is not checked again.
    pub fn new(space: SpaceId, history: History, known: Option<&Self>) -> Result<Self, Refusal> {
        let History { founding, records, signers } = history;
        let (start, shared) = match known {
            Some(known) => {
                require(known.history.founding == founding, Refusal::Forged)?;
                let same = known.history.records.iter().zip(&records).take_while(|(a, b)| a == b);
                let shared = same.count();
                // A second upgrade could list anyone. It counts as a fork by one of the first's admins.
                let upgrades_again = known.history.is_upgraded() && shared == 0 && known.len() > 0;
                if let Some(second) = records.first().filter(|_| upgrades_again) {
                    let signer = second.unverified().map_err(|_| Refusal::Forged)?.signer;
                    require(known.chain.first(1).roster().may_sign(signer), Refusal::Forged)?;
                }
                (known.first(shared), shared)
            }
            None => {
                let kit = signers.iter().find(|it| it.space() == space).ok_or(Refusal::Forged)?;
                let first = match &founding {
                    Start::Founded(signed) => signed.open(space, kit),
                    Start::Upgraded(signed) => signed.open(space, kit).map(|settings| Founding {
                        kit: kit.id(),
                        settings: settings.0,
                        rotation: Rotation::default(),
                    }),
                };
                let first = first.map_err(|_| Refusal::Forged)?;
                require(first.kit == kit.id(), Refusal::Forged)?;
                let history = History { founding, records: Vec::new(), signers: [*kit].into() };
                (Self { space, chain: Chain::found(first)?, history }, 0)
            }
        };
        records[shared..].iter().try_fold(start, |chain, record| chain.extend(record, &signers))
    }

    /// Puts in front of a history the records of this chain that lead up to its first.
    pub fn complete(&self, mut history: History) -> History {
        let first = history.records.first().and_then(|it| it.unverified().ok());
        let skipped = first.and_then(|it| self.chain.length_at(it.previous)).unwrap_or(0);
        history.records.splice(..0, self.history.records[..skipped].iter().cloned());
        history
    }

    /// This chain with one more record, which one of `signers` or of its own has signed.
    pub fn extend<'a>(
        mut self,
        signed: &Signed<Record>,
        signers: impl IntoIterator<Item = &'a Identity>,
    ) -> Result<Self, Refusal> {
        let record = signed.unverified().map_err(|_| Refusal::Forged)?;
        let mut known = signers.into_iter().copied().chain(self.history.signers.iter().copied());
        let signer = known.find(|it| it.id() == record.signer).ok_or(Refusal::Forged)?;
        // Another encoding of the same record would have another hash here than in the chain.
        let is_genuine =
            signed.verify(self.space, &signer).is_ok() && signed.hash() == record.hash();
        require(is_genuine && self.endorses_roots(&record), Refusal::Forged)?;
        self.chain = self.chain.extend(record)?;
        self.history.records.push(signed.clone());
        self.history.signers.insert(signer);
        Ok(self)
    }

    /// Whether the kit did let in each device that an upgrade says it did.
    fn endorses_roots(&self, record: &Record) -> bool {
        let Change::Upgrade(past, rotation) = &record.change else { return true };
        let kit = self.history.signers.iter().find(|it| it.space() == self.space);
        let endorsed = past.roots.iter().filter_map(|it| Some(it.open(self.space, kit?).ok()?.0));
        let (endorsed, kit) = (BTreeSet::from_iter(endorsed), self.chain.founding().kit);
        let mut roots = rotation.admit.iter().filter(|it| it.sponsors.contains(&kit));
        roots.all(|root| endorsed.contains(&root.papers))
    }

    /// As [`Chain::presuming`].
    pub fn presuming(&self, past: &Past, rotation: &Rotation) -> Self {
        Self {
            space: self.space,
            chain: self.chain.presuming(past, rotation),
            history: self.history.clone(),
        }
    }

    /// The chain of its first `count` records.
    pub fn first(&self, count: usize) -> Self {
        let mut first = self.clone();
        if count < self.len() {
            first.history.records.truncate(count);
            first.chain = self.chain.first(count);
        }
        first
    }

    /// The chain up to the record with this hash, if it has that.
    pub fn up_to(&self, head: Hash) -> Option<Self> {
        self.chain.length_at(head).map(|count| self.first(count))
    }

    /// How many records it has.
    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> usize {
        self.history.records.len()
    }

    /// The chain itself.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// What follows from it.
    pub fn roster(&self) -> &Roster {
        self.chain.roster()
    }

    /// Its stored form.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// The record that began an epoch, and its signer. The founder stands in for the kit.
    pub fn rotation(&self, epoch: EpochId) -> Option<(DeviceId, &Rotation)> {
        let first = &self.chain.founding().rotation;
        let later =
            self.chain.records().rev().filter_map(|it| Some((it.signer, it.change.rotation()?)));
        let founder = first.admit.first().map(|founder| (founder.device, first));
        later.chain(founder).find(|(_, rotation)| rotation.epoch == epoch)
    }

    /// Whether a record of this chain began an epoch on these terms, or took it over from format 1.
    pub fn began(&self, epoch: &Epoch) -> bool {
        let is_past = matches!(self.chain.records().next().map(|first| &first.change),
            Some(Change::Upgrade(past, _)) if past.epochs.contains(&epoch.id()));
        let names = |(by, it): (_, &Rotation)| by == epoch.issuer && it.terms == epoch.hash();
        (is_past || self.rotation(epoch.id()).is_some_and(names))
            && Hash::of(&encode(&epoch.settings)) == self.chain.founding().settings
            && epoch.is_valid()
    }

    /// Whether these are the terms of the newest epoch, and say nothing that the records do not.
    pub fn vouches_for(&self, epoch: &Epoch) -> bool {
        let (roster, kit) = (self.roster(), self.chain.founding().kit);
        let parents = BTreeSet::from_iter(epoch.strata().flat_map(|it| &it.parents));
        let is_kits = |root: &cranny_format::enrolment::Enrolment| {
            let device = roster.devices().get(&root.identity.id());
            device.is_some_and(|it| it.sponsors.contains(&kit) && it.papers == root.hash())
        };
        self.began(epoch)
            && epoch.id() == roster.epoch()
            && epoch.stratum.excluded.iter().copied().eq(roster.revoked())
            && epoch.stratum.roles == changed_roles(roster)
            && !epoch.stratum.emptied
            && epoch.admins.iter().map(Identity::id).eq(roster.signers().filter(|id| *id != kit))
            && BTreeSet::from_iter(epoch.strata().map(|it| it.id)) == roster.epochs().collect()
            && epoch.ancestors.iter().all(|ancestor| parents.contains(&ancestor.id))
            && epoch.roots.iter().all(is_kits)
            && epoch.is_coherent()
            && epoch.lasting() == self.chain.lasting()
    }
}

/// The roles that differ from those that the devices were admitted with.
pub fn changed_roles(roster: &Roster) -> BTreeMap<DeviceId, Role> {
    let changed = roster.devices().iter().filter(|(_, device)| device.role != device.first_role);
    changed.map(|(id, device)| (*id, device.role)).collect()
}
