//! Whether another credential or another URL leads to one of the space's stores.

use std::time::Duration;

use cranny_format::{
    Name, StoreId,
    content_only::Size,
    epoch::{StoreSpec, StoreState},
    limits::SMALL_RECORD_BYTES_MAX,
};

use super::{EPOCHS_MAX, TRIAL};
use crate::{
    Error, Result, Space, StoreErrorKind, Traffic, reach::Cover, state::State,
    tasks::try_concurrently,
};

/// How often a store is asked for a trial object before it counts as out.
const TRIES: usize = 3;

impl Space {
    /// Whether another credential for one of the space's stores shows the same place.
    #[boxed]
    pub async fn is_same_place(&self, spec: &StoreSpec) -> Result<bool> {
        if self.is_known_place(spec)? {
            return Ok(true);
        }
        let is_same = self.shows_space(spec).await?;
        if is_same {
            self.note_known_place(spec)?;
        }
        Ok(is_same)
    }

    /// Whether this device has a working credential for a store that is known to lead to the right place.
    /// Without one, a wiped store and another user's folder give the same answers.
    #[boxed]
    pub async fn can_vouch_for(&self, store: StoreId) -> Result<bool> {
        let Some(shared) = self.reach.spec(store) else { return Ok(false) };
        let own = shared.with_own(&self.reach.env.own_credentials);
        let known = match self.is_known_place(&own)? {
            true => own,
            false if shared.credential.is_empty() => return Ok(false),
            false => shared,
        };
        Ok(!self.is_turned_away(&known).await?)
    }

    /// Takes the user's word that a credential leads to the place of a store that was wiped.
    pub fn take_for_wiped(&self, spec: &StoreSpec) -> Result<()> {
        self.note_known_place(spec)?;
        self.vouch_for(spec.id)?;
        if self.with(State::is_acting_admin) { self.accept_place(spec.id) } else { Ok(()) }
    }

    async fn shows_space(&self, spec: &StoreSpec) -> Result<bool> {
        if self.is_found_at(spec).await? {
            return Ok(true);
        }
        // The store may have been wiped, or only just added. Then a login that is known to be right has to vouch.
        let Some(known) = self.reach.spec(spec.id) else { return Ok(false) };
        let connector = &self.reach.env.connector;
        let own = known.with_own(&self.reach.env.own_credentials);
        let old = connector.connect(if self.is_known_place(&own)? { &own } else { &known });
        let (name, traffic) = (Name::random(&mut self.rng()), Traffic::Control);
        let trial = async {
            old.put(name, TRIAL, traffic).await?;
            self.clock().sleep(known.staleness).await;
            connector.connect_afresh(spec).get(name, SMALL_RECORD_BYTES_MAX, traffic).await
        };
        let found = self.reach.under_lease(async { Ok(trial.await) }).await;
        let _ = old.delete(name, traffic).await;
        match found? {
            Err(cause) if cause.kind == StoreErrorKind::Refused => Ok(false),
            found => {
                Ok(found.map_err(|cause| Error::Unavailable { url: known.url, cause })?
                    == Some(TRIAL))
            }
        }
    }

    /// Whether a store that is to be added is one of the space's under another name, or a copy of one.
    #[boxed]
    pub async fn is_twin(&self, spec: &StoreSpec) -> Result<bool> {
        if self.is_found_at(spec).await? {
            return Ok(true);
        }
        // One that was wiped shows nothing of the space. So the others are asked for what is put on it.
        let client = self.reach.env.connector.connect_afresh(spec);
        let (name, traffic) = (Name::random(&mut self.rng()), Traffic::Control);
        let trial = async {
            let put = self.reach.under_lease(async { Ok(client.put(name, TRIAL, traffic).await) });
            put.await?.map_err(|cause| Error::Unavailable { url: spec.url.clone(), cause })?;
            let own = if spec.content_only { Duration::ZERO } else { spec.staleness };
            self.clock().sleep(own.max(self.staleness_for(Size::Large))).await;
            let mut stores =
                self.with(|state| Vec::from_iter(state.standing.stores.keys().copied()));
            // An addition that was interrupted is still to be carried out.
            let planned = self.planned_additions();
            self.reach.introduce(&planned);
            stores.extend(planned.iter().map(|it| it.id).filter(|id| *id != spec.id));
            let look = async |store| Ok((store, self.serves(store, name).await?));
            let looks = Vec::from_iter(self.reach.existing(&stores).into_iter().map(look));
            let answers = try_concurrently(stores.len().max(1), looks).await?;
            if answers.iter().any(|(_, answer)| *answer == Some(true)) {
                return Ok(true);
            }
            // One that is out is tried when it returns, or no dead one could be replaced.
            let out = answers.iter().filter(|it| it.1.is_none()).map(|it| (spec.id, it.0));
            self.edit_places(|places| places.untried_twins.extend(out)).map(|()| false)
        };
        let is_twin = trial.await;
        let _ = client.delete(name, traffic).await;
        is_twin
    }

    /// Removes each store that this admin has added, and that proves to be one which was out at the time.
    #[boxed]
    pub(crate) async fn remove_late_twins(&self) -> Result<()> {
        for pair @ (added, old) in self.with(|state| state.places.untried_twins.clone()) {
            let in_use = |id| {
                self.stores().into_iter().find(|it| it.id == id && it.state == StoreState::Active)
            };
            let (Some(spec), Some(_)) = (in_use(added), in_use(old)) else { continue };
            let name = Name::random(&mut self.rng());
            let answer = self.reach.holds(old, name, Traffic::Control);
            let answer = self.clock().timeout(self.reach.lease_length(), answer).await;
            if answer != Some(Ok(false)) || !self.with(State::is_acting_admin) {
                continue;
            }
            self.reach.put(&Cover::READ_LEASE, added, name, TRIAL, Traffic::Control).await?;
            self.pause_between_looks(&[added, old]).await;
            let is_twin = self.serves(old, name).await?;
            self.reach.delete(added, name, Traffic::Control).await?;
            let Some(is_twin) = is_twin else { continue };
            if is_twin {
                self.change_store(&spec, StoreSpec { state: StoreState::Retired, ..spec.clone() })?;
            }
            self.edit_places(|places| {
                places.untried_twins.remove(&pair);
                places.twins.extend(is_twin.then_some(added));
            })?;
        }
        Ok(())
    }

    /// Gives up each remembered addition of a place that another admin has added under another name.
    #[boxed]
    pub(crate) async fn drop_planned_twins(&self) -> Result<()> {
        for spec in self.planned_additions() {
            // One that is out must not hold up the rotation.
            let look = self.clock().timeout(self.reach.lease_length(), self.is_found_at(&spec));
            if look.await == Some(Ok(true)) {
                self.edit_local(|local| local.store_changes.remove(&spec.id))?;
            }
        }
        Ok(())
    }

    /// The stores that this admin is to add, and that no epoch has yet.
    fn planned_additions(&self) -> Vec<StoreSpec> {
        let mut planned = self.planned_stores();
        self.with(|state| {
            let is_used = |id| state.epochs.strata.values().any(|it| it.stores.contains(&id));
            planned.retain(|it| !state.standing.stores.contains_key(&it.id) && !is_used(it.id));
        });
        planned
    }

    /// There is no answer if the store is out.
    async fn serves(&self, store: StoreId, name: Name) -> Result<Option<bool>> {
        for _ in 0..TRIES {
            self.reach.hold_lease().await?;
            let look = self.reach.holds(store, name, Traffic::Control);
            if let Some(Ok(is_there)) = self.clock().timeout(self.reach.lease_length(), look).await
            {
                return Ok(Some(is_there));
            }
        }
        Ok(None)
    }

    /// Whether `spec`'s URL and credential show what this space has put on its stores.
    async fn is_found_at(&self, spec: &StoreSpec) -> Result<bool> {
        let client = self.reach.env.connector.connect_afresh(spec);
        let markers: Vec<_> = self.with(|state| {
            let mut strata = Vec::from_iter(state.epochs.strata.values().filter(|it| !it.emptied));
            // A store that the space has was given only the markers of its own epochs.
            if state.standing.stores.contains_key(&spec.id) {
                strata.retain(|it| it.stores.contains(&spec.id));
            }
            strata.iter().rev().take(EPOCHS_MAX).map(|it| it.key.marker()).collect()
        });
        for marker in markers {
            let get = async {
                Ok(client.get(marker.name, SMALL_RECORD_BYTES_MAX, Traffic::Control).await)
            };
            let found = self.reach.under_lease(get).await?;
            let found =
                found.map_err(|cause| Error::Unavailable { url: spec.url.clone(), cause })?;
            if found.is_some_and(|bytes| marker.open::<()>(bytes).is_ok()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
