//! A line of records, and what to do on hearing of others.
//!
//! Agreement gives one line unless a store loses data while another is out, or an admin is stolen or
//! is revoked in the middle of a ballot. Forks are never merged. Whoever sees one stops saving, until
//! an admin that both sides trust follows one side with a [`Reset`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash,
    chain::{Admission, Change, Founding, Past, Record, Reset, Rotation},
    enrolment::Role,
    epoch::EpochId,
};

use crate::roster::{Refusal, Roster, require};

/// Records that each follow the one before, from the founding on.
#[derive(Clone, Debug)]
pub struct Chain {
    founding: Arc<Founding>,
    /// Each with its hash.
    records: Vec<(Hash, Arc<Record>)>,
    head: Hash,
    roster: Roster,
}

/// What a device does about the chains that it has heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// Its own stands in for them all.
    Stay,
    /// It takes up the one at this index.
    Follow(usize),
    /// It saves nothing until a reset.
    Fork,
}

impl Chain {
    /// The chain with no records.
    pub fn found(founding: Founding) -> Result<Self, Refusal> {
        let (roster, head) = (Roster::found(&founding)?, founding.hash());
        Ok(Self { founding: founding.into(), records: Vec::new(), head, roster })
    }

    /// This chain with one more record, whose signature the caller has checked.
    pub fn extend(mut self, record: Record) -> Result<Self, Refusal> {
        require(record.previous == self.head, Refusal::OutOfPlace)?;
        if self.records.is_empty() {
            self.roster = Roster::found(&self.founding)?;
        }
        self.roster = self.roster.apply(record.signer, &record.change)?;
        self.head = record.hash();
        self.records.push((self.head, record.into()));
        Ok(self)
    }

    /// This chain as it would be if `signer` made a change now.
    pub fn with(&self, signer: DeviceId, change: Change) -> Result<Self, Refusal> {
        self.clone().extend(Record { previous: self.head, signer, change })
    }

    /// A chain that has not begun, with the roster that such an upgrade would start from. Its first
    /// record replaces that.
    pub fn presuming(&self, past: &Past, rotation: &Rotation) -> Self {
        assert!(self.records.is_empty(), "a chain that has begun presumes nothing");
        let mut chain = self.first(0);
        let carried = chain.roster.carry_over(self.founding.kit, past, rotation);
        carried.expect("each device and epoch is listed once");
        chain
    }

    /// The hash of the last record, which stands for all of them.
    pub fn head(&self) -> Hash {
        self.head
    }

    /// Its records, oldest first.
    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.after(0)
    }

    /// The chain of its first `count` records.
    pub fn first(&self, count: usize) -> Self {
        let mut records = self.records().take(count).cloned();
        let chain = Self::found((*self.founding).clone());
        chain.and_then(|chain| records.try_fold(chain, Self::extend)).expect("its records apply")
    }

    /// How many records there are up to the one with this hash, if it is in the chain.
    pub fn length_at(&self, hash: Hash) -> Option<usize> {
        let position = self.records.iter().rposition(|(known, _)| *known == hash);
        position.map(|at| at + 1).or_else(|| (hash == self.founding.hash()).then_some(0))
    }

    /// What it starts from.
    pub fn founding(&self) -> &Founding {
        &self.founding
    }

    /// What follows from them.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// What the terms of its next epoch must repeat: see [`Rotation::lasting`].
    pub fn lasting(&self) -> BTreeSet<Hash> {
        let later = self.records().filter_map(|record| record.change.rotation());
        later.chain([&self.founding.rotation]).flat_map(|it| &it.lasting).copied().collect()
    }

    /// Whether it has a reset that `other` lacks.
    pub fn resets_since(&self, other: &Self) -> bool {
        self.after(self.shared_with(other)).any(|it| matches!(it.change, Change::Reset(..)))
    }

    /// Chooses among this chain and those `heard` of.
    ///
    /// No device ever gives up a revocation that it has adopted. A stolen admin could otherwise fork
    /// from before one, revoke the revoker there, and so undo it.
    pub fn choose(&self, heard: &[&Self]) -> Choice {
        let covers_all = |chain: &Self| {
            chain.keeps_revocations_of(self)
                && heard.iter().chain([&self]).all(|other| chain.covers(other))
        };
        if covers_all(self) {
            return Choice::Stay;
        }
        heard.iter().position(|chain| covers_all(chain)).map_or(Choice::Fork, Choice::Follow)
    }

    /// This chain with a reset that ends its fork with `rivals`, if `signer` may make one.
    ///
    /// Each side's revocations, admissions and epochs are kept. `wish` holds the new epoch, and
    /// whatever else the signer wants changed.
    pub fn reset(&self, signer: DeviceId, rivals: &[&Self], wish: Rotation) -> Option<Self> {
        self.reset_sparing(signer, rivals, wish, &BTreeMap::new())
    }

    /// The same, by a signer that has read these devices' sponsors' own word. None of them goes with
    /// an admin that only signed it in, on a side that its revoker had not seen.
    pub fn reset_sparing(
        &self,
        signer: DeviceId,
        rivals: &[&Self],
        wish: Rotation,
        vouchers: &BTreeMap<DeviceId, DeviceId>,
    ) -> Option<Self> {
        let (mut reset, mut rotation) = (Reset::default(), wish);
        for rival in rivals.iter().filter(|rival| !self.covers(rival)) {
            let shared = self.shared_with(rival);
            self.keep_records(rival, shared, &mut reset);
            self.keep_rights(rival, &self.roster_at_fork(shared), &mut rotation);
        }
        for (device, sponsor) in vouchers {
            spare(&mut rotation, (*device, *sponsor), rivals.iter().copied().chain([self]));
        }
        let ended = self.with(signer, Change::Reset(reset, rotation)).ok()?;
        rivals.iter().all(|rival| ended.covers(rival)).then_some(ended)
    }

    /// Whether whoever follows this chain can forget `other`.
    pub fn covers(&self, other: &Self) -> bool {
        let shared = self.shared_with(other);
        if shared == other.records.len() || shared == self.records.len() {
            return shared == other.records.len();
        }
        let mut trusted: BTreeSet<_> = other.roster.signers().collect();
        let mut roster = self.first(shared).roster;
        let was_admin: BTreeSet<_> = self.roster_at_fork(shared).signers().collect();
        // A thief may begin its fork with another admin's losing ballot.
        let forkers = &was_admin & &other.after(shared).map(|record| record.signer).collect();
        let mut is_closed = false;
        for Record { signer, change, .. } in self.after(shared) {
            // Its closer looked for rivals, so whatever a removed admin forks later is a thief's. If the
            // fork revokes the closer, whoever signs after the closing vouches for it.
            is_closed |= matches!(change, Change::Close(_))
                && forkers.iter().any(|id| !roster.may_sign(*id));
            let ends_it = is_closed
                || matches!(change, Change::Reset(reset, _)
                    if reset.supersedes.contains(&other.head) && self.keeps_revocations_of(other));
            roster = roster.apply(*signer, change).expect("a chain's records apply");
            if trusted.contains(signer) {
                if ends_it {
                    return true;
                }
                let is_new = |id: &DeviceId| {
                    !was_admin.contains(id) && other.roster.revoked().all(|it| it != *id)
                };
                let roles = change.rotation().into_iter().flat_map(|rotation| &rotation.roles);
                let appointed = roles.filter(|(_, role)| **role == Role::Admin).map(|(id, _)| *id);
                let admissions = change.rotation().into_iter().flat_map(|rotation| &rotation.admit);
                let admitted = admissions.filter(|it| it.role == Role::Admin).map(|it| it.device);
                trusted.extend(appointed.chain(admitted).filter(is_new));
            }
        }
        false
    }

    fn keeps_revocations_of(&self, other: &Self) -> bool {
        other.records.is_empty() || other.roster.revoked().all(|id| !self.roster.is_in(id))
    }

    /// Adds to a reset the records and epochs that only `rival` has.
    fn keep_records(&self, rival: &Self, shared: usize, reset: &mut Reset) {
        for (hash, record) in &rival.records[shared..] {
            reset.supersedes.insert(*hash);
            if let Change::Reset(earlier, _) = &record.change {
                reset.supersedes.extend(&earlier.supersedes);
            }
        }
        let known: BTreeSet<EpochId> = self.roster.epochs().collect();
        reset.epochs.extend(rival.roster.epochs().filter(|epoch| !known.contains(epoch)));
        for (admin, theirs) in rival.roster.rotations() {
            let count = reset.rotations.entry(*admin).or_default();
            *count = (*theirs).max(*count);
        }
    }

    /// Adds to a rotation what either side has changed since `base`. Where both changed a role, the
    /// lesser stands. A device that either side revoked may hold the other's keys, so it goes again.
    fn keep_rights(&self, rival: &Self, base: &Roster, rotation: &mut Rotation) {
        let role = |roster: &Roster, id| roster.devices().get(id).map(|device| device.role);
        for (id, theirs) in rival.roster.devices() {
            let is_admitted = rotation.admit.iter().any(|admission| admission.device == *id);
            if role(&self.roster, id).is_none() && !is_admitted {
                rotation.admit.push(Admission {
                    device: *id,
                    member: theirs.member,
                    role: theirs.first_role,
                    sponsors: theirs.sponsors.clone(),
                    papers: theirs.papers,
                });
            }
            if role(base, id) != Some(theirs.role) {
                let mine = role(&self.roster, id).filter(|mine| Some(*mine) != role(base, id));
                let claims = mine.into_iter().chain(rotation.roles.get(id).copied());
                rotation.roles.insert(*id, claims.fold(theirs.role, Role::min));
            }
        }
        for (id, device) in rival.roster.devices().iter().chain(self.roster.devices()) {
            let before = base.devices().get(id).and_then(|device| device.revoked.as_ref());
            if let Some(now) = device.revoked.as_ref().filter(|now| before != Some(now)) {
                let spared = rotation.revoke.entry(*id).or_insert_with(|| now.spared.clone());
                spared.retain(|child| now.spared.contains(child));
            }
        }
    }

    /// Who was in where a rival parts from it, after `shared` records. Two upgrades have nobody in
    /// common, so this chain's own stands for both.
    fn roster_at_fork(&self, shared: usize) -> Roster {
        let first = self.records().next();
        let is_upgraded = first.is_some_and(|it| matches!(it.change, Change::Upgrade(..)));
        self.first(shared.max(is_upgraded.into())).roster
    }

    /// How many records both begin with.
    fn shared_with(&self, other: &Self) -> usize {
        assert_eq!(self.founding, other.founding, "chains of two spaces are never compared");
        self.records.iter().zip(&other.records).take_while(|(a, b)| a.0 == b.0).count()
    }

    fn after(&self, count: usize) -> impl DoubleEndedIterator<Item = &Record> {
        self.records[count..].iter().map(|(_, record)| &**record)
    }
}

/// Has a device answer to its sponsor alone in a reset, unless some side has revoked it.
fn spare<'a>(
    rotation: &mut Rotation,
    (device, sponsor): (DeviceId, DeviceId),
    sides: impl Iterator<Item = &'a Chain>,
) {
    let entries = Vec::from_iter(sides.filter_map(|side| side.roster.devices().get(&device)));
    if entries.iter().any(|it| it.revoked.is_some() || !it.sponsors.contains(&sponsor)) {
        return;
    }
    for signer in entries.iter().flat_map(|it| &it.sponsors).filter(|id| **id != sponsor) {
        rotation.revoke.entry(*signer).and_modify(|spared| spared.extend([device]));
    }
    for admission in rotation.admit.iter_mut().filter(|it| it.device == device) {
        admission.sponsors.retain(|id| *id == sponsor);
    }
}

impl PartialEq for Chain {
    fn eq(&self, other: &Self) -> bool {
        self.head == other.head
    }
}

impl Eq for Chain {}

impl std::hash::Hash for Chain {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.head.hash(state);
    }
}
