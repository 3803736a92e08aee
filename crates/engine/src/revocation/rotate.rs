//! Rotation: a fresh key, a grant for each remaining device, and then one commit.
//!
//! Nobody uses an epoch before its commit, so a crash halfway splits nothing.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, Signed, StoreId,
    enrolment::Role,
    envelope::wrap,
    epoch::{Epoch, Grant, Offer},
    keys::{Identity, WrapKey},
    manifest::Chore,
    pickup::write_quorum,
};

use super::gaps::Gap;
use crate::{
    Error, Result, Space, Traffic,
    content::offload,
    reach::{Cover, Need, Rest},
    state::{State, epochs::rotations, roster::Papers},
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
    upkeep::{
        Next,
        litter::{Litter, When},
    },
    waits::Wait,
};

const GRANTS_AT_ONCE: usize = 256;
/// How long, beyond S, each admin leaves a rotation to the one before it in the queue.
const TAKEOVER_STEP: Duration = Duration::from_secs(4);

const OVERTAKEN: Error = Error::Waiting("another admin has changed the keys meanwhile");

impl Space {
    /// Rotates if the space needs it and it is this admin's turn.
    pub(crate) async fn rotate(&self) -> Result<Next> {
        if !self.owes_rotation() {
            return Ok(Next::Idle);
        }
        let (top, turn) = self.with(|state| (state.standing.top.id(), state.rotation_turn()));
        let step = self.staleness() + TAKEOVER_STEP;
        if let Some(wait) = self.wait_left(step * turn, Wait::Rotate, top) {
            return Ok(Next::After(wait));
        }
        self.settle().await?;
        let (_, lease) =
            tokio::join!(biased; self.give_way(Chore::Rotation(0)), self.recheck_epoch());
        if lease?.epoch.id() != top || self.top().id() != top || !self.owes_rotation() {
            return Ok(Next::Again);
        }
        let draft = self.find_draft().await?;
        if !self.with(|state| {
            state.knows_recipients(&state.standing.tips) && state.knows_recipients(&draft)
        }) {
            self.catch_up().await?;
        }
        if !self.with(State::knows_issuers) {
            self.catch_up().await?;
            self.update(|state, update| {
                state.doubt_unknown_issuers(update);
                Ok(())
            })?;
        }
        self.issue_next(draft).await?;
        self.lookout.note_own_rotation();
        Ok(Next::Again)
    }

    /// Finishes this device's `draft`, or issues a new epoch if there is none or it was overtaken.
    pub(crate) async fn issue_next(&self, draft: Option<Epoch>) -> Result<()> {
        match draft {
            Some(draft) if !self.is_overtaken(&draft) => {
                self.reach.rare("a rotation was resumed");
                self.issue(&draft).await
            }
            overtaken => self.begin_rotation(self.draft_after(overtaken)?).await,
        }
    }

    /// The epoch to issue now. It skips the number of a draft that was overtaken, and any that has
    /// grants: a restored disk has forgotten that rotation, and a thief can erase its commit.
    pub(crate) fn draft_after(&self, overtaken: Option<Epoch>) -> Result<Epoch> {
        let mut epoch = self.with(|state| state.successor(&mut self.rng()))?;
        let mut used = self.lookout.latest().number_granted;
        if let Some(draft) = overtaken {
            self.reach.rare("an overtaken rotation was abandoned");
            used = used.max(draft.rotations[&self.me]);
        }
        epoch.rotations.entry(self.me).and_modify(|number| *number = (used + 1).max(*number));
        if epoch.stratum.parents.len() > 1 {
            self.reach.rare("concurrent epochs were merged");
        }
        Ok(epoch)
    }

    pub(crate) fn owes_rotation(&self) -> bool {
        let unfinished = self.lookout.latest().own_rotation_unfinished;
        let is_due = |state: &State| unfinished || state.needs_rotation();
        self.is_caught_up()
            && self.with(|state| {
                state.is_acting_admin()
                    && state.knows_roster()
                    && is_due(state)
                    && !state.local.cloned
            })
    }

    /// The last rotation that this device began and did not commit. Some of its grants may be out,
    /// so its number can never go with another key.
    pub(crate) async fn find_draft(&self) -> Result<Option<Epoch>> {
        let made = self.with(State::rotation_counts).get(&self.me).copied().unwrap_or(0);
        let number = |draft: &Epoch| draft.rotations.get(&self.me).copied().unwrap_or(0);
        let homes = self.top().stratum.homes.clone();
        let begun = self.revoker.draft.lock().clone();
        if let Some(draft) = begun.filter(|draft| number(draft) > made) {
            let place = self.keys.draft(number(&draft));
            let bytes = place.seal(&draft, &mut self.rng());
            self.reach.put_quorum(&Cover::READ_LEASE, &homes, place.name, bytes).await?;
            return Ok(Some(draft));
        }
        let mut last = None;
        for next in made + 1.. {
            let place = self.keys.draft(next);
            let open = |bytes| place.open(bytes).ok().filter(|draft| number(draft) == next);
            let mut found =
                self.reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open).await?;
            let draft = found.values.pop();
            if draft.is_none() && next > self.lookout.latest().number_granted {
                break;
            }
            last = draft;
        }
        Ok(last)
    }

    /// Whether another admin has since shut out a device that may hold a grant of this draft. To
    /// commit it then would open an epoch to that device, perhaps after its `done`.
    ///
    /// Or whether the kit has since let in an admin, who might never hear of this draft, or this
    /// device is an admin no longer, and nobody looks for its grants.
    pub(crate) fn is_overtaken(&self, draft: &Epoch) -> bool {
        let is_kit = self.me == draft.settings.kit.0.id();
        if !is_kit
            && self.with(|state| state.role(self.me) != Role::Admin && !state.standing.frozen)
        {
            return true;
        }
        self.with(|State { standing, .. }| {
            // The kit yields only to a revocation that has drained, or a stolen admin could keep it
            // starting over. An earlier one is not done before the kit's epoch is merged.
            if is_kit {
                return !standing.silenced.is_disjoint(&draft.recipients);
            }
            let mut shut_out = standing.top.stratum.excluded.intersection(&standing.revoked);
            let mut roots = standing.trusted.iter().flat_map(|tip| &tip.roots);
            !standing.frozen
                && (shut_out.any(|device| draft.recipients.contains(device))
                    || roots.any(|root| !draft.roots.iter().any(|it| it.identity == root.identity)))
        })
    }

    /// Records a new epoch as a draft, and issues it.
    pub(crate) async fn begin_rotation(&self, mut epoch: Epoch) -> Result<()> {
        epoch.appointments.push(Signed::new(&epoch.appointment(), self.space, &self.keys));
        let place = self.keys.draft(epoch.rotations[&self.me]);
        *self.revoker.draft.lock() = Some(epoch.clone());
        let (top, bytes) = (self.top(), place.seal(&epoch, &mut self.rng()));
        self.reach.put_quorum(&Cover::READ_LEASE, &top.stratum.homes, place.name, bytes).await?;
        self.issue(&epoch).await
    }

    /// Puts an epoch's grants and then its commit.
    pub(crate) async fn issue(&self, epoch: &Epoch) -> Result<()> {
        let (number, old_homes) = (epoch.rotations[&self.me], self.top().stratum.homes.clone());
        self.reach.introduce(&epoch.stores);
        self.reach.describe(self.with(|state| state.local.store_changes.clone()).values());
        // After a pause, a clone may have issued another epoch under this number.
        if self.top().id() != epoch.id() {
            self.hold_epoch_for(Duration::ZERO).await?;
        }
        if self.with(|state| state.is_twin(self.me, number, &epoch.stratum.key)) {
            return Err(Error::Waiting("a copy of this device has changed the keys meanwhile"));
        }
        let rests = self.at_work(Chore::Rotation(number), self.put_grants(epoch, false)).await?;
        let cover = self.cover_commit(epoch).await?;
        let place = epoch.stratum.key.commit();
        let commit = place.seal(&Signed::new(epoch, self.space, &self.keys), &mut self.rng());
        self.edit_local(|local| local.commits_sent.insert(epoch.id(), epoch.stratum.clone()))?;
        self.reach.put_quorum(&cover, &epoch.stratum.homes, place.name, commit).await?;
        self.update(|state, update| {
            state.adopt(update, epoch.clone())?;
            state.edit_local(update, |local| {
                local.store_changes.retain(|_, spec| {
                    !epoch
                        .stores
                        .iter()
                        .any(|s| s.id == spec.id && (s == spec || s.state > spec.state))
                });
                local
                    .role_changes
                    .retain(|device, role| epoch.stratum.roles.get(device) != Some(role));
                local.last_rotation = (number, epoch.recipients.clone());
                local.grants_incomplete.insert(number);
                local.commits_sent.clear();
            });
            // The kit remembers nothing. Without its draft it could not put an erased commit back.
            if self.me != epoch.settings.kit.0.id() {
                let name = self.keys.draft(number).name;
                Litter { name, stores: old_homes, when: When::Saved(0) }.record(update);
            }
            Ok(())
        })?;
        *self.revoker.draft.lock() = None;

        let (space, stratum) = (self.clone(), epoch.stratum.clone());
        self.reach.trail(1, async move {
            let complete = async {
                if concurrently(rests.len().max(1), rests.into_iter().map(Rest::landed))
                    .await
                    .into_iter()
                    .all(|all| all)
                {
                    // If this fails, the grants are only put once more.
                    let _ = space.edit_local(|local| local.grants_incomplete.remove(&number));
                }
            };
            // A store that misses its marker is taken for wiped, and is repaired later.
            let markers = stratum.stores.iter().map(|store| space.put_marker(&stratum, *store));
            // Whoever first writes in the epoch sees to the bells if this fails.
            let bells = async {
                let lease = space.hold_epoch().await?;
                tokio::try_join!(biased; space.herald(&lease), space.ring(&lease))
            };
            let _ = tokio::join!(biased; complete, bells, concurrently(GRANTS_AT_ONCE, markers));
        });
        Ok(())
    }

    /// Covers the commit of an epoch for as long as nothing has overtaken or followed it.
    async fn cover_commit(&self, epoch: &Epoch) -> Result<Cover> {
        let until = self.hold_draft(epoch).await?;
        let (space, epoch) = (self.clone(), Arc::new(epoch.clone()));
        Ok(Cover::renewed(until, move || {
            let (space, epoch) = (space.clone(), epoch.clone());
            async move {
                let until = space.hold_draft(&epoch).await?;
                let is_followed = |state: &State| {
                    state.epochs.strata.values().any(|later| later.parents.contains(&epoch.id()))
                };
                if space.with(is_followed) { Err(OVERTAKEN) } else { Ok(until) }
            }
        }))
    }

    /// Fails if a draft is overtaken, and otherwise says until when that is known.
    async fn hold_draft(&self, epoch: &Epoch) -> Result<Duration> {
        let lease = self.hold_epoch().await?;
        if self.me == epoch.settings.kit.0.id() {
            // The kit follows no news.
            self.look_for_closings().await?;
        }
        if self.is_overtaken(epoch) { Err(OVERTAKEN) } else { Ok(lease.until) }
    }

    /// Covers what gives a device keys for as long as it is not revoked, since nobody would delete
    /// what came later.
    pub(crate) fn cover_grants(&self, to: DeviceId) -> Cover {
        let space = self.clone();
        Cover::renewed(self.epoch_lease().map_or(Duration::ZERO, |lease| lease.until), move || {
            let space = space.clone();
            async move {
                let lease = space.hold_epoch().await?;
                let is_revoked = space.with(|state| state.standing.revoked.contains(&to));
                if is_revoked { Err(OVERTAKEN) } else { Ok(lease.until) }
            }
        })
    }

    /// Puts on every home store the grants of this admin's latest rotation, and of each earlier one
    /// that some may lack. A device that misses one grant never reaches the next.
    pub(crate) async fn complete_grants(&self) -> Result<()> {
        let (incomplete, mut mine) = self.with(|state| {
            let mine = state.epochs.records.values().filter(|epoch| epoch.issuer == self.me);
            (state.local.grants_incomplete.clone(), Vec::from_iter(mine.cloned()))
        });
        let latest = mine.pop();
        mine.retain(|epoch| {
            epoch.rotations.get(&self.me).is_some_and(|it| incomplete.contains(it))
        });
        // The latest goes last, since each may replace a device's introduction.
        for epoch in mine.into_iter().chain(latest) {
            self.put_grants(&epoch, true).await?;
        }
        self.edit_local(|local| local.grants_incomplete.retain(|it| !incomplete.contains(it)))
    }

    async fn put_grants(&self, epoch: &Epoch, everywhere: bool) -> Result<Vec<Rest>> {
        // A device looks on the home stores of the epoch that it is in.
        let (mut places, revoked) = self.with(|state| {
            let open = state.standing.open.iter().map(|id| state.epochs.strata[id].homes.clone());
            (open.collect::<BTreeSet<_>>(), state.standing.revoked.clone())
        });
        places.insert(epoch.stratum.homes.clone());
        places.retain(|homes| !self.reach.existing(homes).is_empty());
        let kit = epoch.settings.kit.0.id();
        let mut devices = &epoch.recipients - &revoked;
        if !everywhere {
            devices.extend(self.with(|state| state.joined_since(epoch)));
        }
        let devices = [kit].into_iter().chain(devices);
        let grants = devices.map(|device| self.grant(epoch, device, &places, everywhere));
        Ok(try_concurrently(GRANTS_AT_ONCE, grants).await?.into_iter().flatten().collect())
    }

    /// Puts one device's grant, and a pointer at each of this admin's numbers that missed it.
    async fn grant(
        &self,
        epoch: &Epoch,
        to: DeviceId,
        places: &BTreeSet<Vec<StoreId>>,
        everywhere: bool,
    ) -> Result<Vec<Rest>> {
        let number = epoch.rotations[&self.me];
        let (kit, kit_key) = &epoch.settings.kit;
        let (identity, wrap_key, handed) =
            match tables::get::<Papers>(&*self.db, &Table::Enrolment.key(to))? {
                Some(Papers { enrolment, .. }) => (
                    enrolment.identity,
                    enrolment.wrap_key,
                    enrolment.rotations.get(&self.me).copied().unwrap_or(0),
                ),
                None if to == kit.id() => {
                    // Only an abandoned draft can have missed the kit.
                    let made = self.with(State::rotation_counts).get(&self.me).copied();
                    (*kit, kit_key.clone(), made.unwrap_or(0))
                }
                // Its enrolment was never saved, and was lost with the disk that drafted this epoch.
                None => return Ok(Vec::new()),
            };
        let is_admin = identity == *kit || epoch.admins.contains(&identity);
        let offer = |epoch: &Epoch| Offer {
            key: epoch.stratum.key.clone(),
            admins: epoch.admins.clone(),
            rotations: epoch.rotations.clone(),
            homes: epoch
                .stores
                .iter()
                .filter(|store| epoch.stratum.homes.contains(&store.id))
                .cloned()
                .collect(),
            warden: self.with(|state| state.local.warden.clone()).filter(|_| is_admin),
        };
        let mut grants = vec![Grant { to, number, offer: Some(offer(epoch)) }];
        let served = self.with(|state| {
            let (last, recipients) = &state.local.last_rotation;
            // A merge drops the counts of a tip that it distrusts, and devices then look lower down.
            let counted = rotations(&state.standing.trusted).get(&self.me).copied().unwrap_or(0);
            last + 1 >= number && recipients.contains(&to) && counted >= *last
        });
        // A clone of its sponsor may have enrolled it too, and welcomed it to an earlier open epoch.
        let handed = self.with(|state| {
            let open = state.open_records().map(|open| open.rotations.get(&self.me).copied());
            open.map(Option::unwrap_or_default).fold(handed, u32::min)
        });
        let known_to_all = self.with(State::own_rotations_in_every_tip);
        let mut patches = Vec::new();
        for earlier in (1..number).rev() {
            let is_owed = !served && earlier > handed;
            if !is_owed && (places.len() == 1 || earlier <= known_to_all) {
                continue;
            }
            // The kit's grant may be there and not show yet, and the kit may be the last to hold it.
            let own = self.with(|state| state.own_epoch(earlier)).filter(|_| identity == *kit);
            let pointer = Grant { to, number: earlier, offer: own.as_deref().map(offer) };
            // What is there may be the grant of a device that had copied this one's key.
            let is_copied = |state: &State| state.key_sharers(&identity).next().is_some();
            let gaps = self.gaps_in_grant(&identity, earlier, places).await?;
            match gaps.filter(|_| !(is_owed && self.with(is_copied))) {
                Some(gaps) => patches.extend(gaps.into_iter().map(|gap| (pointer.clone(), gap))),
                None if is_owed => {
                    self.reach.rare("a rotation had missed a device");
                    grants.push(pointer);
                }
                None => {}
            }
        }

        let mut objects = Vec::new();
        if identity != *kit && !self.with(|state| state.is_heard_by(to, epoch)) {
            objects.extend(self.introduction(epoch, to, &wrap_key)?);
        }
        for grant in grants {
            // A device whose key does not work has only itself to blame, and must not stop the rest.
            objects.extend(self.wrap_grant(grant, identity, wrap_key.clone()).await);
        }
        let (cover, mut rests) = (self.cover_grants(to), Vec::new());
        for (pointer, Gap { stores, needed }) in patches {
            if let Some((name, bytes)) = self.wrap_grant(pointer, identity, wrap_key.clone()).await
            {
                rests.push(self.reach.put_until(&cover, &stores, name, bytes, needed).await?);
            }
        }
        for (name, wrapped) in objects {
            for homes in places {
                let needed = if everywhere { homes.len() } else { write_quorum(homes.len()) };
                rests.push(
                    self.reach.put_until(&cover, homes, name, wrapped.clone(), needed).await?,
                );
            }
        }
        Ok(rests)
    }

    async fn wrap_grant(&self, grant: Grant, to: Identity, key: WrapKey) -> Option<(Name, Bytes)> {
        let (space, mut rng) = (self.clone(), self.rng());
        offload(&self.runtime(), move || {
            let name = space.keys.pair(&to).grant(space.space, space.me, grant.number);
            let signed = Signed::new(&grant, space.space, &space.keys);
            Some((name, wrap(&key, name, &signed, &mut rng).ok()?))
        })
        .await
    }
}
