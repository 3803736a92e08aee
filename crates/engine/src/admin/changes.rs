//! What an admin asks of the space's roles and stores, recorded before anything is done.

use cranny_format::{
    DeviceId, Format,
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
    limits::WAIT_MAX,
};

use crate::{
    Error, Result, Space,
    state::{State, epochs::restate, succession::homeless},
};

impl Space {
    /// Adds a store, or replaces the description of the one with the same id. It takes effect with
    /// the rotation that [`Self::run`] or [`Self::tend`] then makes, as far as no other admin has
    /// changed the same thing by then. Until then, another call takes it back.
    pub fn set_store(&self, spec: StoreSpec) -> Result<()> {
        self.check_content_only(&spec)?;
        self.update(|state, update| {
            if !state.is_kit() {
                state.require_admin()?;
            }
            let mut stores = (*state.standing.stores).clone();
            if stores.get(&spec.id).is_some_and(|known| known.url != spec.url) {
                return Err(Error::Invalid("the space has that store under another URL; use that one".into()));
            }
            // Nothing waits for a store from the moment that it is declared destroyed.
            let stands = |it: &&StoreSpec| it.id != spec.id || it.state == StoreState::Destroyed;
            let wishes = state.local.store_changes.values().filter(stands);
            wishes.chain([&spec]).for_each(|spec| restate(&mut stores, spec));
            if stores.values().all(|store| store.state != StoreState::Active || store.content_only) {
                return Err(homeless());
            }
            if stores[&spec.id].state != spec.state || spec.staleness > WAIT_MAX {
                return Err(Error::Invalid("that store was removed for good, or its answers may be over 7 days old; use another path on it".into()));
            }
            if spec.state == StoreState::Destroyed {
                state.doubts.edit(update, |doubts| {
                    doubts.written_off.insert(spec.id);
                    doubts.answering.remove(&spec.id);
                });
            }
            if !state.standing.stores.contains_key(&spec.id) {
                state.places.edit(update, |places| {
                    places.vouched.insert(spec.id);
                    places.twins.clear();
                });
            }
            state.wish_store(update, spec);
            Ok(())
        })?;
        self.writer.note_quiet_by(self.now() + self.staleness());
        Ok(())
    }

    /// Asks only for what `to` changes in `from`, the description that the caller began with. What has been
    /// decided since stays, and so does the rest of a change that still waits.
    pub fn change_store(&self, from: &StoreSpec, to: StoreSpec) -> Result<()> {
        self.set_store(self.with(|state| state.with_change(from, to)))
    }

    /// Fails unless the space can use a store for content only, or otherwise, as `spec` says.
    pub fn check_content_only(&self, spec: &StoreSpec) -> Result<()> {
        self.with(|state| match state.standing.stores.get(&spec.id) {
            Some(known) if known.content_only != spec.content_only => Err(Error::Invalid(
                "whether a store is for content only cannot be changed; add another path on it, and remove this one".into(),
            )),
            None if spec.content_only => state.require_format(Format::Three, "a store for content only"),
            _ => Ok(()),
        })
    }

    /// The descriptions of stores that wait for a rotation.
    pub fn planned_stores(&self) -> Vec<StoreSpec> {
        self.with(|state| state.local.store_changes.values().cloned().collect())
    }

    /// Changes a device's role, with the rotation that [`Self::run`] or [`Self::tend`] then makes,
    /// unless another admin sets that role first. Until then, another call takes it back.
    pub fn set_role(&self, device: DeviceId, role: Role) -> Result<()> {
        self.update(|state, update| {
            state.require_admin()?;
            if !state.active().any(|active| active == device) {
                return Err(Error::Invalid(format!("this space has no active device {device}")));
            }
            let will_be = |id| state.local.role_changes.get(&id).copied().unwrap_or(state.role(id));
            if role != Role::Admin
                && !state.active().any(|id| id != device && will_be(id) == Role::Admin)
            {
                return Err(Error::Forbidden(
                    "the space would have no admin; make another device one first",
                ));
            }
            if role != Role::Admin && state.is_last_lender(device) {
                return Err(Error::Forbidden(
                    "that is the last keeper; first run `cranny lender off` there or `cranny lender on` elsewhere, or revoke it if it is lost",
                ));
            }
            if will_be(device) != role {
                state.wish_role(update, device, role);
            }
            Ok(())
        })
    }

    /// The role that waits for a rotation, if this device's user has asked for one.
    pub fn planned_role(&self, device: DeviceId) -> Option<Role> {
        self.with(|state| state.local.role_changes.get(&device).copied())
    }
}

impl State {
    pub(crate) fn require_admin(&self) -> Result<()> {
        match self.role(self.me) {
            Role::Admin => Ok(()),
            _ => Err(Error::Forbidden("only an admin can change stores and roles")),
        }
    }
}
