//! What an admin would put to the others next.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, StoreId,
    chain::{Admission, Change, Record, Rotation},
    content_only,
    enrolment::{Enrolment, Role},
    epoch::{Epoch, EpochId, Revocations, StoreSpec, StoreState, Stratum},
    keys::{Identity, Secret},
    limits::HOMES_MAX,
    names::EpochKey,
};
use cranny_protocol::{chain::Chain, proven::changed_roles, roster::Roster};
use rand::CryptoRng;

use super::{State, authority::Branch, epochs::restate, standing::FORKED, vaults::must_empty};
use crate::{Db, Error, Result, credentials::carry};

/// A record that is not signed yet, with what it names by hash.
pub(crate) struct Motion {
    pub record: Record,
    pub epoch: Option<Epoch>,
    pub papers: Vec<Enrolment>,
}

impl State {
    /// Whether this device has a reason of its own to rotate, which no other admin knows of.
    pub fn wants_rotation(&self) -> bool {
        let local = &self.local;
        self.store_changes_ready().next().is_some()
            || self.wants_upgrade()
            || !self.role_changes_ready().is_empty()
            || local.rotate_from == Some(self.standing.top.id())
            || self.vaults.custody.wants_more_than(&self.standing.top)
    }

    /// The admissions that are due, less those of admins while none may be appointed.
    pub fn admissions_ready(&self) -> Vec<Admission> {
        let mut due = self.admissions_due();
        due.retain(|admission| admission.role < Role::Admin || !self.awaits_a_hearing());
        due
    }

    /// The changes of role to make now. They wait together, since a demotion may count on a promotion.
    fn role_changes_ready(&self) -> BTreeMap<DeviceId, Role> {
        let changes = &self.local.role_changes;
        let waits = changes.values().any(|role| *role == Role::Admin) && self.awaits_a_hearing();
        if waits { BTreeMap::new() } else { changes.clone() }
    }

    /// Whether an admin should rotate.
    pub fn needs_rotation(&self) -> bool {
        if self.authority.is_forked {
            return self.may_reset();
        }
        !self.standing.is_clean()
            || self.awaits_upgrade()
            || self.wants_rotation()
            || self.are_words_awaited()
            || self.has_unshared_cancellations()
            || !self.unwelcome().is_empty()
            || self.admissions_ready().iter().any(|admission| admission.role == Role::Admin)
    }

    /// Whether this admin ends a fork. Where each side revokes a signer of the other, it waits for its
    /// user: a reset keeps both sides' revocations, and one side may be a thief's from long after.
    fn may_reset(&self) -> bool {
        let feud = self.feud();
        let is_asked = self.is_kit() || feud.iter().any(|it| self.local.intents.contains_key(it));
        (feud.is_empty() || is_asked)
            && self.side_to_reset(&self.authority.sides(), &Rotation::default()).is_some()
    }

    /// Whether the sides of a fork have no admin in common that stays, as when one demotes the other's revoker.
    pub fn only_kit_can_reset(&self) -> bool {
        let sides = self.authority.sides();
        !self.acting_admins().any(|id| sides.iter().all(|side| side.roster().may_sign(id)))
    }

    /// The admins that have revoked each other: none, unless each side has a signer that another revokes.
    pub fn feud(&self) -> BTreeSet<DeviceId> {
        let sides = self.authority.sides();
        let accused = |by: &Branch, side: &Branch| {
            let own = side
                .chain
                .chain()
                .records()
                .filter(|it| by.chain.chain().length_at(it.hash()).is_none());
            let revoked = BTreeSet::from_iter(by.roster().revoked());
            Vec::from_iter(own.map(|record| record.signer).filter(|it| revoked.contains(it)))
        };
        let charges =
            sides.iter().map(|side| Vec::from_iter(sides.iter().flat_map(|by| accused(by, side))));
        let charges = Vec::from_iter(charges);
        let is_feud = charges.iter().all(|signers| !signers.is_empty());
        charges.into_iter().flatten().filter(|_| is_feud).collect()
    }

    /// The next record. With `entrant`, the kit lets that device in as an admin.
    pub fn motion(
        &self,
        db: &dyn Db,
        (rotates, entrant): (bool, Option<&Enrolment>),
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Motion>> {
        let mut admit = self.admissions_ready();
        admit.extend(self.unwelcome().into_values().filter(|_| rotates));
        let mut papers = Vec::new();
        for admission in &admit {
            papers.extend(Self::papers(db, admission.device, admission.papers)?);
        }
        if let Some(entrant) = entrant.filter(|it| !self.authority.roster().is_in(it.identity.id()))
        {
            admit.push(root_admission(entrant));
            papers.push(entrant.clone());
        }
        if rotates {
            let is_ready = self.unvouched().is_empty();
            return is_ready.then(|| self.rotation(db, admit, papers, rng)).transpose();
        }
        let change = match self.close_due() {
            _ if !admit.is_empty() => Change::Admit(admit),
            Some(epochs) => Change::Close(epochs),
            None => return Ok(None),
        };
        let record = Record { previous: self.authority.own.head(), signer: self.me, change };
        Ok(Some(Motion { record, epoch: None, papers }))
    }

    /// The epochs that this admin has closed and the chain should say so of. That is needed only after
    /// an admin's removal, to tell sleepers that whatever it forks is void.
    pub fn close_due(&self) -> Option<BTreeSet<EpochId>> {
        let (top, chain) = (&self.standing.top, self.authority.own.chain.chain());
        if top.issuer != self.me || !self.standing.is_settled() {
            return None;
        }
        let last_close =
            chain.records().rev().take_while(|it| !matches!(it.change, Change::Close(_)));
        let rotations = last_close.filter_map(|record| record.change.rotation());
        let mut named = rotations.flat_map(|it| it.revoke.keys().chain(it.roles.keys()));
        let removes_admin =
            named.any(|id| self.ever_was(*id, Role::Admin) && !chain.roster().may_sign(*id));
        removes_admin.then(|| &chain.roster().open_epochs() - &[top.id()].into())
    }

    /// A rotation, or the reset of a fork. Its key is fresh, never derived from the last.
    fn rotation(
        &self,
        db: &dyn Db,
        admit: Vec<Admission>,
        papers: Vec<Enrolment>,
        rng: &mut impl CryptoRng,
    ) -> Result<Motion> {
        let (sides, key) = (self.authority.sides(), EpochKey(Secret::random(rng)));
        let earlier = match &self.authority.former {
            Some(former) => {
                former.tips().map(|id| self.epochs.records.get(&id).map(|it| &**it)).collect()
            }
            None => sides.iter().map(|side| side.epoch.as_deref()).collect::<Option<Vec<_>>>(),
        };
        let mut earlier = earlier.ok_or(FORKED)?;
        let parents = Vec::from_iter(BTreeSet::from_iter(earlier.iter().map(|it| it.id())));
        let mut wish =
            Rotation { epoch: EpochId::new(&key, &parents), admit, ..Rotation::default() };
        (wish.revoke, wish.roles) = (self.revocations_to_issue(), self.role_changes_ready());
        self.vet_admissions(&mut wish);
        let extend = |change| {
            sides[0].chain.chain().with(self.me, change).map_err(|why| {
                Error::Invalid(format!("the keys cannot be changed as asked: {why}"))
            })
        };
        let next = match &self.authority.former {
            _ if self.authority.is_forked => self.side_to_reset(&sides, &wish).ok_or(FORKED)?,
            Some(former) => {
                let (past, rotation) = self.upgrade(db, former, wish)?;
                extend(Change::Upgrade(past, rotation))?
            }
            None => extend(Change::Rotate(wish))?,
        };
        // Where the sides describe one thing differently, the one that is continued stands.
        let lasting = next.lasting();
        earlier.sort_by_cached_key(|it| it.lasting() != lasting);
        let mut epoch = self.terms(next.roster(), &earlier, (key, parents), &papers)?;
        epoch.warden = self.next_warden((&earlier, &epoch), next.roster(), rng);
        let mut record = next.records().next_back().expect("it was just added").clone();
        if let Change::Rotate(rotation)
        | Change::Reset(_, rotation)
        | Change::Upgrade(_, rotation) = &mut record.change
        {
            rotation.name(&epoch, &lasting);
        }
        Ok(Motion { record, epoch: Some(epoch), papers })
    }

    /// A side of the fork, with this admin's reset at its end.
    fn side_to_reset(&self, sides: &[Branch], wish: &Rotation) -> Option<Chain> {
        let chains = Vec::from_iter(sides.iter().map(|side| side.chain.chain()));
        let vouchers = self.vouchers();
        let reset = |on: &&Chain| {
            let mut wish = wish.clone();
            // A draft that only asks whether a reset can be made has no key yet.
            wish.epoch.depth = wish.epoch.depth.max(1);
            wish.admit.retain(|it| !on.roster().devices().contains_key(&it.device));
            on.reset_sparing(self.me, &chains, wish, &vouchers)
        };
        chains.iter().find_map(reset)
    }

    /// The terms of the newest epoch of `roster`, which follows the `earlier` ones.
    fn terms(
        &self,
        roster: &Roster,
        earlier: &[&Epoch],
        (key, parents): (EpochKey, Vec<EpochId>),
        papers: &[Enrolment],
    ) -> Result<Epoch> {
        let mut stores = BTreeMap::new();
        earlier.iter().rev().flat_map(|it| &it.stores).for_each(|spec| restate(&mut stores, spec));
        let before = Vec::from_iter(stores.values().cloned());
        self.store_changes_ready().for_each(|spec| restate(&mut stores, spec));
        let active = Vec::from_iter(stores.values().filter(|it| it.state == StoreState::Active));
        let staleness = content_only::staleness_without(active.clone()).ok_or_else(homeless)?;
        let mut stratum = Stratum {
            id: roster.epoch(),
            key,
            parents,
            homes: homes(&earlier[0].stratum.homes, &active),
            stores: active.iter().map(|store| store.id).collect(),
            content_only: content_only::among(active),
            roles: changed_roles(roster),
            excluded: roster.revoked().collect(),
            staleness,
            receives_moves: false,
            emptied: false,
        };
        let ancestors = self.ancestors(earlier, roster);
        let lending = self.vaults.custody.lending(stratum.id, earlier);
        stratum.receives_moves =
            ancestors.iter().any(|old| !old.emptied && must_empty(old, &stratum, &lending));

        let settings = earlier[0].settings.clone();
        let named =
            earlier.iter().flat_map(|it| &it.admins).chain(papers.iter().map(|it| &it.identity));
        let named = BTreeMap::from_iter(named.map(|identity| (identity.id(), *identity)));
        let admins = roster.signers().filter(|id| *id != settings.kit.0.id());
        let admins = admins.map(|id| named.get(&id).copied().or_else(|| self.identity(id)));
        let admins: Option<Vec<Identity>> = admins.collect();
        let is_root = |it: &&Enrolment| {
            let admitted = roster.devices().get(&it.identity.id());
            admitted.is_some_and(|it| it.sponsors.contains(&settings.kit.0.id()))
        };
        let roots = earlier.iter().flat_map(|it| &it.roots).chain(papers).filter(is_root);
        let roots = BTreeMap::from_iter(roots.map(|root| (root.identity, root.clone())));
        let stores = Vec::from_iter(stores.into_values());
        Ok(Epoch {
            strong_credentials: carry(
                self.strong_credentials(),
                &before,
                &stores,
                &stratum.excluded,
            ),
            ancestors,
            issuer: self.me,
            admins: admins.ok_or(Error::Waiting("the new admin's keys are not visible yet"))?,
            roots: roots.into_values().collect(),
            stores,
            settings,
            lending,
            stratum,
            warden: None,
            format: self.next_format(earlier),
        })
    }

    /// Every epoch so far, with what is no longer needed of the emptied ones left out.
    fn ancestors(&self, earlier: &[&Epoch], roster: &Roster) -> Vec<Stratum> {
        let strata = BTreeMap::from_iter(
            earlier.iter().rev().flat_map(|it| it.strata()).map(|it| (it.id, it)),
        );
        let describe = |stratum: &Stratum| {
            // In format 1, nothing kept a tip from misdescribing its ancestors.
            let known = self.epochs.strata.get(&stratum.id).filter(|_| self.awaits_upgrade());
            let emptied = self.standing.emptied.contains(&stratum.id);
            let excluded =
                if emptied { BTreeSet::new() } else { excluded_from(stratum.id, roster) };
            Stratum { emptied, excluded, ..known.map_or(stratum, |it| it).clone() }
        };
        strata.into_values().map(describe).collect()
    }

    /// The devices that are to go, each with those of its own that stay.
    fn revocations_to_issue(&self) -> Revocations {
        let (standing, chain) = (&self.standing, self.authority.roster());
        let is_new = |id: &&DeviceId| standing.revoked.contains(id) && chain.is_in(**id);
        let mut revocations = Revocations::new();
        for lost in standing.revoked.iter().filter(is_new) {
            let mut unspared = BTreeSet::from_iter(self.children(*lost).map(|(id, _)| id));
            unspared.retain(|id| standing.revocations.get(lost).is_none_or(|it| !it.contains(id)));
            let stays = |id: &DeviceId| {
                self.roster.devices.contains_key(id)
                    && !standing.revoked.contains(id)
                    && !unspared.contains(id)
            };
            let children = chain.devices().iter().filter(|(_, it)| it.sponsors.contains(lost));
            let mut spared = BTreeSet::from_iter(children.map(|(id, _)| *id).filter(stays));
            // A reset also takes in the devices that only another side of the fork has.
            let named = standing.revocations.get(lost).filter(|_| self.authority.is_forked);
            spared
                .extend(named.into_iter().flatten().filter(|id| !chain.devices().contains_key(id)));
            let sponsor = self.roster.devices.get(lost).and_then(|device| device.sponsor.as_ref());
            let goes_along =
                sponsor.filter(is_new).is_some() && !standing.revocations.contains_key(lost);
            if !goes_along || !spared.is_empty() {
                revocations.insert(*lost, spared);
            }
        }
        revocations
    }
}

/// The admission of a founder, or of a device that the kit lets in.
pub(crate) fn root_admission(papers: &Enrolment) -> Admission {
    let (device, hash): (_, Hash) = (papers.identity.id(), papers.hash());
    Admission {
        device,
        member: papers.member,
        role: Role::Admin,
        sponsors: BTreeSet::new(),
        papers: hash,
    }
}

/// The revoked devices that never had an epoch's key.
pub(super) fn excluded_from(epoch: EpochId, roster: &Roster) -> BTreeSet<DeviceId> {
    roster.revoked().filter(|id| roster.epochs_held_by(*id).all(|held| held != epoch)).collect()
}

/// Why the last store that can be a home must stay.
pub(crate) fn homeless() -> Error {
    Error::Invalid(
        "a space needs at least one store that is not for content only; add another first".into(),
    )
}

/// Keeps the home stores that are still in use, and fills up with the plainest of the others.
fn homes(old: &[StoreId], active: &[&StoreSpec]) -> Vec<StoreId> {
    let mut stores = Vec::from_iter(active.iter().filter(|store| !store.content_only));
    stores.sort_by_key(|store| {
        let seniority = old.iter().position(|home| *home == store.id).unwrap_or(HOMES_MAX);
        (seniority, store.can_undelete, store.can_list, store.staleness)
    });
    stores.iter().take(HOMES_MAX).map(|store| store.id).collect()
}

impl State {
    /// Drops the changes to stores and roles that this admin's epoch has made.
    pub fn forget_met_wishes(&mut self, update: &mut super::Update, epoch: &Epoch) {
        let chain = self.authority.own.chain.clone();
        self.edit_local(update, |local| {
            let is_met = |wish: &StoreSpec| {
                epoch
                    .stores
                    .iter()
                    .any(|it| it.id == wish.id && (it == wish || it.state > wish.state))
            };
            local.store_changes.retain(|_, wish| !is_met(wish));
            let devices = chain.roster().devices();
            local
                .role_changes
                .retain(|id, role| devices.get(id).is_some_and(|it| it.role != *role));
        });
    }
}
