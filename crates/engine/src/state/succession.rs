//! When an epoch must be followed by another, and what that one says.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Signed, StoreId,
    enrolment::Role,
    epoch::{Appointment, Epoch, EpochId, Revocations, StoreSpec, StoreState, Stratum},
    keys::{Identity, Secret},
    limits::HOMES_MAX,
    names::EpochKey,
};
use rand::CryptoRng;

use super::{
    State, Update,
    epochs::{must_move, restate},
    roster::accumulate,
    standing::Standing,
};
use crate::{Error, Result, credentials::carry};

impl State {
    /// Takes in a committed epoch.
    pub fn adopt(&mut self, update: &mut Update, epoch: Epoch) -> Result<()> {
        // The kit has endorsed these, whoever issued the epoch.
        for root in &epoch.roots {
            self.roster.enrol(&mut update.tx, root, None, update.wall)?;
        }
        self.release_withheld(update, &epoch)?;
        if self.epochs.adopt(&mut update.tx, epoch) {
            self.reconsider(update);
        }
        Ok(())
    }

    /// Whether this device has a reason of its own to rotate, which no other admin knows of.
    pub fn wants_rotation(&self) -> bool {
        let local = &self.local;
        !local.store_changes.is_empty()
            || !local.role_changes.is_empty()
            || local.rotate_from == Some(self.standing.top.id())
    }

    /// Whether an admin should rotate.
    pub fn needs_rotation(&self) -> bool {
        let (standing, top) = (&self.standing, &self.standing.top);
        if standing.frozen {
            return standing.tips.iter().any(|tip| self.local.intents.contains_key(&tip.issuer));
        }
        let admins: BTreeSet<_> = top.admins.iter().map(Identity::id).collect();
        standing.tips.len() > 1
            || !standing.is_clean()
            || !self.brought_back().is_empty()
            || self.wants_rotation()
            || self.has_unshared_cancellations()
            || self.misses_a_device(top)
            || !self.active().filter(|device| self.role(*device) == Role::Admin).eq(admins)
    }

    /// The epoch that this device would issue now. Its key is fresh, never derived from the last.
    pub fn successor(&self, rng: &mut impl CryptoRng) -> Result<Epoch> {
        let (standing, top) = (&self.standing, &self.standing.top);
        let revocations = self.revocations_to_issue();
        let excluded = self.roster.revoked_by(&revocations);
        // Readers refuse such an epoch, so nobody would ever delete its commit.
        if excluded.contains(&self.me) {
            return Err(Error::Waiting("this device is being revoked"));
        }
        let recipients: BTreeSet<_> =
            self.roster.devices.keys().filter(|id| !excluded.contains(id)).copied().collect();

        let mut stores = standing.stores.clone();
        self.local.store_changes.values().for_each(|spec| restate(&mut stores, spec));
        let vouched = |id: &StoreId| {
            let mut tips = standing.trusted.iter().chain([top]);
            self.local.store_changes.contains_key(id)
                || tips.any(|tip| tip.stratum.stores.contains(id))
        };
        let active: Vec<_> =
            stores.values().filter(|s| s.state == StoreState::Active && vouched(&s.id)).collect();
        if active.is_empty() {
            return Err(Error::Invalid(
                "a space needs at least one store; add another first".into(),
            ));
        }

        let key = EpochKey(Secret::random(rng));
        let doubtful = self.doubtful_epochs();
        let tips = standing.tips.iter().map(|tip| &tip.stratum);
        let parents: Vec<_> = tips.chain(&doubtful).map(|parent| parent.id).collect();
        let mut stratum = Stratum {
            id: EpochId::new(&key, &parents),
            key,
            parents,
            homes: homes(&top.stratum.homes, &active),
            stores: active.iter().map(|store| store.id).collect(),
            roles: self.roles_to_issue(),
            excluded,
            staleness: active.iter().map(|store| store.staleness).max().unwrap_or_default(),
            receives_moves: false,
            emptied: false,
        };
        let live = self.live_epochs().map(|id| &*self.epochs.strata[&id]);
        stratum.receives_moves = live.chain(&doubtful).any(|old| must_move(old, &stratum));
        let mut rotations = self.rotation_counts();
        *rotations.entry(self.me).or_insert(0) += 1;
        let is_admin = |id: &&DeviceId| self.roster.role(**id, &stratum) == Some(Role::Admin);
        let roots = standing.trusted.iter().chain([top]).flat_map(|tip| &tip.roots);
        let endorsements = standing.trusted.iter().chain([top]).flat_map(|tip| &tip.endorsements);
        let endorsements: BTreeMap<_, _> = endorsements.map(|it| (it.hash(), it.clone())).collect();
        let [before, stores] =
            [&standing.stores, &stores].map(|all| Vec::from_iter(all.values().cloned()));
        Ok(Epoch {
            strong_credentials: carry(
                self.strong_credentials(),
                &before,
                &stores,
                &stratum.excluded,
            ),
            ancestors: [self.lineage(), doubtful].concat(),
            issuer: self.me,
            rotations,
            admins: recipients
                .iter()
                .filter(is_admin)
                .map(|id| self.roster.devices[id].identity)
                .collect(),
            recipients,
            revocations,
            roots: roots
                .map(|root| (root.identity, root.clone()))
                .collect::<BTreeMap<_, _>>()
                .into_values()
                .collect(),
            stores,
            settings: top.settings.clone(),
            endorsements: endorsements.into_values().collect(),
            appointments: self.open_appointments(),
            stratum,
        })
    }

    /// The next epoch's roles. Where concurrent admins disagree about one, the lesser stands.
    fn roles_to_issue(&self) -> BTreeMap<DeviceId, Role> {
        let Standing { uncontested, trusted, top, .. } = &self.standing;
        let mut roles: BTreeMap<DeviceId, Role> = BTreeMap::new();
        for (device, role) in trusted.iter().chain([top]).flat_map(|tip| &tip.stratum.roles) {
            roles.entry(*device).and_modify(|other| *other = (*role).min(*other)).or_insert(*role);
        }
        // An issuer that this admin has not heard of yet can take rights away, and give none.
        for (device, role) in uncontested.iter().flat_map(|tip| &tip.stratum.roles) {
            let first = || self.roster.devices.get(device).map_or(Role::Admin, |it| it.first_role);
            if *role < roles.get(device).copied().unwrap_or_else(first) {
                roles.insert(*device, *role);
            }
        }
        roles.extend(&self.local.role_changes);
        roles
    }

    /// The epochs whose commits this device sent in vain. Such a put may have landed, or may yet, so
    /// the next epoch follows them, and they are drained and emptied like any other.
    fn doubtful_epochs(&self) -> Vec<Stratum> {
        let mut doubtful: Vec<Stratum> = Vec::new();
        for stratum in self.local.commits_sent.values() {
            let is_followed = |id: &EpochId| {
                self.epochs.strata.contains_key(id) && !self.standing.shunned.contains(id)
                    || doubtful.iter().any(|earlier| earlier.id == *id)
            };
            if !self.epochs.strata.contains_key(&stratum.id)
                && stratum.parents.iter().all(is_followed)
            {
                doubtful.push(stratum.clone());
            }
        }
        doubtful
    }

    /// What the next epoch revokes. It hands out every earlier key, so where it decides a feud it also
    /// shuts out whomever the side that stays has, which may have reported that `done`. If neither
    /// stays, nobody knows which was the thief, and both count.
    fn revocations_to_issue(&self) -> Revocations {
        let standing = &self.standing;
        let mut revocations = standing.revocations.clone();
        for device in &self.brought_back() | &self.key_copiers() {
            revocations.insert(device, self.children_of(device));
        }
        if !standing.frozen {
            return revocations;
        }
        let is_kit = self.me == standing.top.settings.kit.0.id();
        let (losers, winners): (Vec<_>, Vec<_>) = (standing.tips.iter())
            .partition(|tip| is_kit || self.local.intents.contains_key(&tip.issuer));
        for tip in if winners.is_empty() { &losers } else { &winners } {
            accumulate(&mut revocations, &tip.revocations);
        }
        if is_kit {
            let issuers = losers.iter().map(|tip| (tip.issuer, self.children_of(tip.issuer)));
            accumulate(&mut revocations, &BTreeMap::from_iter(issuers));
        }
        revocations
    }

    /// The devices that were cut off here or reported `done`, and that no epoch lists as revoked any
    /// more. Their pickups are gone, so only a thief could use their grants.
    fn brought_back(&self) -> BTreeSet<DeviceId> {
        let moved = self.jobs.cleared(true).filter(|below| !self.standing.shunned.contains(below));
        let done = moved.filter_map(|id| self.epochs.strata.get(&id)).flat_map(|it| &it.excluded);
        let is_in = |id: &&DeviceId| {
            !self.standing.revoked.contains(id)
                && **id != self.me
                && self.roster.devices.contains_key(id)
        };
        self.local.cuts.keys().chain(done).filter(is_in).copied().collect()
    }

    /// The devices that were enrolled after `draft` was made, and that it does not shut out. The
    /// rotation that lists them may never come, and they must still see what is saved in this one.
    pub fn joined_since(&self, draft: &Epoch) -> Vec<DeviceId> {
        let shut_out = self.roster.revoked_by(&draft.revocations);
        let is_new =
            |id: &DeviceId| !self.holds(*id, draft) && !draft.stratum.excluded.contains(id);
        let is_owed = |id: &DeviceId| !shut_out.contains(id) && !self.shares_grant_names(*id);
        self.active().filter(|id| is_new(id) && is_owed(id)).collect()
    }

    /// The appointments of the open epochs, lowest first. A device that one of them missed is
    /// still in an open epoch, so it needs no others.
    fn open_appointments(&self) -> Vec<Signed<Appointment>> {
        let all = self.open_records().flat_map(|epoch| &epoch.appointments);
        let by_epoch: BTreeMap<_, _> =
            all.filter_map(|it| Some(((it.unverified().ok()?.epoch, it.hash()), it))).collect();
        let open = by_epoch.into_iter().filter(|((id, _), _)| self.standing.open.contains(id));
        open.map(|(_, signed)| signed.clone()).collect()
    }

    fn children_of(&self, sponsor: DeviceId) -> BTreeSet<DeviceId> {
        self.roster.children(sponsor).map(|(id, _)| id).collect()
    }

    /// Every epoch so far, with what is no longer needed of the emptied ones left out.
    fn lineage(&self) -> Vec<Stratum> {
        let strata = self.epochs.strata.values().filter(|s| !self.standing.shunned.contains(&s.id));
        let describe = |stratum: &Stratum| match self.standing.emptied.contains(&stratum.id) {
            true => Stratum { emptied: true, excluded: BTreeSet::new(), ..stratum.clone() },
            false => stratum.clone(),
        };
        strata.map(|stratum| describe(stratum)).collect()
    }
}

/// Keeps the home stores that are still in use, and fills up with the plainest of the others.
fn homes(old: &[StoreId], active: &[&StoreSpec]) -> Vec<StoreId> {
    let mut stores = active.to_vec();
    stores.sort_by_key(|store| {
        let seniority = old.iter().position(|home| *home == store.id).unwrap_or(HOMES_MAX);
        (seniority, store.can_undelete, store.can_list, store.staleness)
    });
    stores.iter().take(HOMES_MAX).map(|store| store.id).collect()
}
