//! Forged log entries.

use std::{mem::discriminant, sync::LazyLock};

use cranny_format::{
    Hash, Signed,
    enrolment::{Consent, Enrolment, Role},
    keys::{DeviceKeys, Identity, MemberKey, Secret},
    manifest::{Fact, LogEntry, Manifest},
    news::Ring,
    pickup::{SealedTicket, Ticket},
};
use rand::{RngExt, seq::IndexedRandom};

use super::{Forger, Forgery, MANIFEST, Shape, shape};
use crate::records::{Claim, claims};

static FACT: LazyLock<Shape> = LazyLock::new(shape::<Fact>);
static ENROLMENT: LazyLock<Shape> = LazyLock::new(shape::<Enrolment>);
static IDENTITY: LazyLock<Shape> = LazyLock::new(shape::<Identity>);

impl Forger {
    pub(super) fn add_fact(&mut self) -> Option<Forgery> {
        // Most facts beyond its role would only be refused.
        let role = if self.rng.random_ratio(1, 5) { Role::Admin } else { self.power };
        let fits = |fact: &Fact| fact.is_valid() && fact.role_needed() <= role;
        let ((fact, detail), next) = (self.mutator.invent(&FACT, fits)?, self.next_manifest());
        Some(self.publish(&next, Manifest { facts: vec![fact], ..next.clone() }, &[], detail))
    }

    pub(super) fn change_manifest(&mut self) -> Option<Forgery> {
        let ((Manifest { facts, closing, .. }, _), next) = (self.pick()?, self.next_manifest());
        let valid = Manifest { facts, closing, ..next.clone() };
        let any_field = self.rng.random_ratio(1, 4);
        let says_else = |it: &Manifest| it.facts != valid.facts || it.closing != valid.closing;
        let fits = |it: &Manifest| any_field || it.is_valid() && says_else(it);
        let (changed, detail) = self.mutator.change(&MANIFEST, &valid, fits)?;
        Some(self.publish(&next, changed, &[], detail))
    }

    pub(super) fn replay(&mut self) -> Option<Forgery> {
        let ((Manifest { facts, closing, .. }, signed), next) =
            (self.pick()?, self.next_manifest());
        Some(if self.rng.random_ratio(1, 3) {
            self.publish(&next, next.clone(), &[signed], "carried".into())
        } else {
            let repeated = Manifest { facts, closing, ..next.clone() };
            self.publish(&next, repeated, &[], "as its own".into())
        })
    }

    pub(super) fn backdate(&mut self) -> Option<Forgery> {
        let (epoch, next) = (self.top.ancestors.choose(&mut self.rng)?.id, self.next_manifest());
        let least = if self.rng.random_ratio(1, 4) { None } else { Some(self.power) };
        let least = least.filter(|role| *role < Role::Admin);
        let fits = |fact: &Fact| fact.is_valid() && Some(fact.role_needed()) > least;
        let (fact, detail) = self.mutator.invent(&FACT, fits)?;
        let inner = Manifest { epoch, facts: vec![fact], ..next.clone() };
        let inner = Signed::new(&inner, self.space, &self.signer);
        let outer =
            Manifest { sequence: next.sequence + 1, previous: inner.hash(), ..next.clone() };
        Some(self.publish(&next, outer, &[inner], detail))
    }

    pub(super) fn enrol(&mut self) -> Option<Forgery> {
        let mut secret = || Secret::random(&mut self.rng);
        let (keys, owner, seed) = (DeviceKeys::new(secret()), MemberKey(secret()), secret());
        let (top, own) = (&self.top, self.enrolments.get(&self.stolen)?.clone());
        let ticket = Ticket { seed, homes: top.stratum.homes.clone(), lease: own.lease };
        let mut joiner = Enrolment {
            identity: keys.identity(),
            wrap_key: keys.wrap_key(),
            consent: Signed::new(&Consent(Some(self.signer.id())), self.space, &keys),
            role: self.power,
            ticket: SealedTicket::in_epoch(&ticket, keys.id(), top, &owner, &mut self.rng).ok()?,
            epoch: top.id(),
            rotations: Default::default(),
            ..own
        };
        let mut detail = String::new();
        match self.rng.random_range(0..6) {
            0 => {}
            1 | 2 => {
                // It can consent only with its own signing key.
                let fits = |it: &Identity| it.signing == keys.identity().signing;
                (joiner.identity, detail) =
                    self.mutator.change(&IDENTITY, &joiner.identity, fits)?;
            }
            _ => (joiner, detail) = self.mutator.change(&ENROLMENT, &joiner, |_| true)?,
        }
        let next = self.next_manifest();
        let manifest = Manifest { facts: vec![Fact::Enrol(joiner.into())], ..next.clone() };
        Some(Forgery { puppet: Some(keys), ..self.publish(&next, manifest, &[], detail) })
    }

    /// An empty manifest that continues the signer's chain. Now and then it replaces the last one, so
    /// that readers are told different things.
    fn next_manifest(&mut self) -> Manifest {
        let (author, epoch) = (self.signer.id(), self.top.id());
        let mut own = Vec::from_iter(self.manifests.iter().filter(|(it, _)| it.author == author));
        own.truncate(own.len().saturating_sub(usize::from(self.rng.random_ratio(1, 10))));
        let last = own.iter().max_by_key(|(it, _)| it.sequence);
        let in_epoch = own.iter().filter(|(it, _)| it.epoch == epoch);
        Manifest {
            author,
            sequence: last.map_or(0, |(it, _)| it.sequence) + 1,
            previous: last.map(|(_, signed)| signed.hash()).unwrap_or_default(),
            epoch,
            position: in_epoch.map(|(it, _)| it.position + 1).max().unwrap_or(0),
            time: self.manifests.last().map_or(0, |(it, _)| it.time),
            carried: Vec::new(),
            facts: Vec::new(),
            closing: None,
        }
    }

    /// Picks a manifest that says something, and mostly one that the thief's role could have said.
    /// Each kind of fact is as likely as any other.
    fn pick(&mut self) -> Option<(Manifest, Signed<Manifest>)> {
        let role = if self.rng.random_ratio(1, 5) { Role::Admin } else { self.power };
        let manifests = self.manifests.iter().filter(|(it, _)| it.role_needed() <= role);
        let kinds = |it: &Manifest| {
            let closing = it.closing.as_ref().map(|_| None);
            Vec::from_iter(it.facts.iter().map(discriminant).map(Some).chain(closing))
        };
        let mut seen = Vec::new();
        for kind in manifests.clone().flat_map(|(it, _)| kinds(it)) {
            seen.extend((!seen.contains(&kind)).then_some(kind));
        }
        let kind = seen.choose(&mut self.rng)?;
        let fitting = manifests.filter(|(it, _)| kinds(it).contains(kind));
        Vec::from_iter(fitting).choose(&mut self.rng).copied().cloned()
    }

    /// Puts a manifest where `next` belongs, and rings.
    fn publish(
        &mut self,
        next: &Manifest,
        mut manifest: Manifest,
        carried: &[Signed<Manifest>],
        detail: String,
    ) -> Forgery {
        manifest.carried.extend(carried.iter().map(Signed::hash));
        let inner = Vec::from_iter(carried.iter().filter_map(|signed| signed.unverified().ok()));
        let record = format!("{manifest:?}, carrying {inner:?}");
        let power = self.power;
        let is_new = |it: &&Manifest| self.manifests.iter().all(|(known, _)| known != *it);
        // A former writer may still owe edits, and one that is dated back looks the same.
        let role_then = |it: &Manifest| {
            let then = self.top.strata().find(|stratum| stratum.id == it.epoch)?;
            let first = self.enrolments.get(&it.author).map(|papers| papers.role);
            then.roles.get(&it.author).copied().or(first)
        };
        let facts = inner.iter().filter(is_new).chain([&manifest]).flat_map(|it| {
            let is_owed = it.epoch != self.top.id() && role_then(it) >= Some(Role::Writer);
            let may_state = move |fact: &Fact| is_owed && matches!(fact, Fact::Version(_));
            it.facts.iter().filter(move |fact| may_state(fact) || fact.role_needed() <= power)
        });
        let facts = facts.filter(|fact| fact.is_valid());
        let rightful = facts.flat_map(claims).filter_map(|claim| self.within_role(claim)).collect();
        let manifest = Signed::new(&manifest, self.space, &self.signer);
        let (key, entry) =
            (self.top.stratum.key.clone(), LogEntry { manifest, carried: carried.into() });
        let ring = Ring { nonce: Hash::random(&mut self.rng), writer: next.author };
        let entry = self.seal(&key.log(next.author, next.position), &entry);
        let objects = vec![entry, self.seal(&key.bell(), &ring)];
        Forgery { detail, record, objects, rightful, puppet: None }
    }

    /// A device that is no admin revokes only its owner's.
    fn within_role(&self, claim: Claim) -> Option<Claim> {
        let owner = |device| self.enrolments.get(&device).map(|it| it.member);
        match claim {
            Claim::Revoke(target) if self.power < Role::Admin => {
                (owner(target) == owner(self.stolen)).then_some(Claim::RevokeOwn(target))
            }
            other => Some(other),
        }
    }
}
