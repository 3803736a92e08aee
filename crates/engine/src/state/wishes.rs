//! The changes of roles and stores that wait for a rotation, and what each was based on.
//!
//! A wish may wait for weeks, or come back with a backup. It yields to whatever was decided about the
//! same thing since, and goes once it cannot be met, so that it holds up no other rotation.

use std::collections::BTreeMap;

use cranny_format::{
    DeviceId, StoreId,
    chain::Rotation,
    enrolment::Role,
    epoch::{Epoch, StoreSpec, StoreState},
};
use serde::{Deserialize, Serialize};

use super::{State, Update, epochs::restate};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// What the wishes in [`super::local::Local`] were based on.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bases {
    roles: BTreeMap<DeviceId, Base<Role>>,
    stores: BTreeMap<StoreId, Base<StoreSpec>>,
    /// Whether the database lacks some, as one of an earlier release does.
    #[serde(skip)]
    is_unsaved: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Base<T> {
    /// How many records the chain had.
    records: usize,
    /// What the wish changes.
    before: Option<T>,
    /// The wishes that it takes back. A ballot that is under way may still decide one of them.
    taken_back: Vec<T>,
}

impl Bases {
    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Table::Wishes.key(0u64))?.unwrap_or_default())
    }
}

impl State {
    /// Asks for a role, in place of any earlier wish for that device.
    pub fn wish_role(&mut self, update: &mut Update, device: DeviceId, role: Role) {
        let earlier = self.edit_local(update, |local| local.role_changes.insert(device, role));
        let base = self.bases.roles.remove(&device);
        self.base_new_wishes();
        take_back(self.bases.roles.get_mut(&device), base, earlier);
        self.save_bases(update);
    }

    /// Asks for a store's description, in place of any earlier wish for that store.
    pub fn wish_store(&mut self, update: &mut Update, spec: StoreSpec) {
        let id = spec.id;
        let earlier = self.edit_local(update, |local| local.store_changes.insert(id, spec));
        let base = self.bases.stores.remove(&id);
        self.base_new_wishes();
        take_back(self.bases.stores.get_mut(&id), base, earlier);
        self.save_bases(update);
    }

    /// A store's description as it is planned, with the change from `from` to `to` on top.
    pub fn with_change(&self, from: &StoreSpec, to: StoreSpec) -> StoreSpec {
        let Some(now) = self.standing.stores.get(&to.id) else { return to };
        let changed = rebase(&to, Some(from), now);
        let Some(wish) = self.local.store_changes.get(&to.id) else { return changed };
        let both = rebase(wish, Some(now), &changed);
        let is_new = changed.staleness != now.staleness;
        StoreSpec { staleness: if is_new { changed.staleness } else { both.staleness }, ..both }
    }

    /// Bases each wish that has no base on how things stand.
    pub(super) fn base_new_wishes(&mut self) {
        let (roles, stores) = (&self.local.role_changes, &self.local.store_changes);
        let mut bases = self.bases.clone();
        bases.roles.retain(|id, _| roles.contains_key(id));
        bases.stores.retain(|id, _| stores.contains_key(id));
        let records = || self.authority.own.chain.chain().records().count();
        for id in roles.keys() {
            let base = || Base::new(records(), self.decided_role(*id));
            bases.roles.entry(*id).or_insert_with(base);
        }
        for id in stores.keys() {
            let base = || Base::new(records(), self.standing.stores.get(id).cloned());
            bases.stores.entry(*id).or_insert_with(base);
        }
        bases.is_unsaved |= bases != self.bases;
        self.bases = bases;
    }

    /// Brings the wishes in line with the chain, and returns whether that changed any.
    pub(super) fn review_wishes(&mut self, update: &mut Update) -> bool {
        self.base_new_wishes();
        let (roles, stores) = (self.local.role_changes.clone(), self.local.store_changes.clone());
        let newest = self.authority.own.epoch.clone().unwrap_or(self.standing.top.clone());
        // This admin's own epoch needs the wishes that it meets until it is committed.
        let is_publishing = !self.is_committed() && newest.issuer == self.me;
        let has_wishes = !(roles.is_empty() && stores.is_empty());
        let mut has_changed = false;
        if has_wishes && !is_publishing && !self.awaits_upgrade() {
            let mut new = Vec::from_iter(stores.keys().copied());
            new.retain(|id| self.bases.stores[id].before.is_none());
            let wishes = (self.live_role_wishes(update), self.live_store_wishes(&newest));
            // Only the admin that adds a store knows that it has no marker yet.
            new.retain(|id| match newest.stores.iter().any(|it| it.id == *id) {
                true => newest.issuer != self.me,
                false => !wishes.1.contains_key(id),
            });
            self.places.edit(update, |places| places.vouched.retain(|id| !new.contains(id)));
            for (id, _) in stores.iter().filter(|(id, it)| {
                let is_gone = |store: &StoreSpec| store.state == StoreState::Destroyed;
                let is_met = newest.stores.iter().any(|now| now.id == it.id && is_gone(now));
                is_gone(it) && !is_met && !wishes.1.contains_key(id)
            }) {
                self.doubts.edit(update, |doubts| doubts.written_off.remove(id));
            }
            has_changed = wishes != (roles, stores);
            if has_changed {
                self.edit_local(update, |it| (it.role_changes, it.store_changes) = wishes);
                self.base_new_wishes();
            }
        }
        if self.bases.is_unsaved {
            self.save_bases(update);
        }
        has_changed
    }

    fn live_role_wishes(&self, update: &Update) -> BTreeMap<DeviceId, Role> {
        // Halfway through an archive, a device whose sponsor is unread looks revoked.
        let is_out = |id: &DeviceId| {
            !self.authority.roster().is_in(*id)
                && self.authority.roster().devices().contains_key(id)
                || self.local.intents.contains_key(id)
                || update.is_caught_up && self.standing.revoked.contains(id)
        };
        let mut wishes = self.local.role_changes.clone();
        wishes.retain(|id, _| {
            let base = &self.bases.roles[id];
            let overrules = |(signer, rotation): (DeviceId, &Rotation)| {
                let is_own = |role| signer == self.me && base.taken_back.contains(role);
                rotation.roles.get(id).is_some_and(|role| !is_own(role))
            };
            self.is_admin_since(base.records)
                && !is_out(id)
                && !self.rotations_since(base.records).any(overrules)
        });
        // A request reaches only as far as the role that it is stated in.
        let is_unstated =
            |id| self.authority.roster().is_in(id) && !self.standing.revoked.contains(&id);
        if update.is_caught_up && self.local.intents.keys().copied().any(is_unstated) {
            wishes.retain(|id, role| *id != self.me || *role == Role::Admin);
        }
        let stays_admin = |id: &DeviceId| {
            let role = wishes.get(id).copied().or(self.decided_role(*id));
            role == Some(Role::Admin) && !is_out(id)
        };
        if !self.authority.roster().devices().keys().any(stays_admin) {
            wishes.retain(|id, _| self.decided_role(*id) != Some(Role::Admin));
        }
        wishes
    }

    fn live_store_wishes(&mut self, newest: &Epoch) -> BTreeMap<StoreId, StoreSpec> {
        let mut wishes = self.local.store_changes.clone();
        wishes.retain(|id, _| self.is_admin_since(self.bases.stores[id].records));
        for now in &newest.stores {
            let (Some(wish), Some(base)) =
                (wishes.get(&now.id), self.bases.stores.get_mut(&now.id))
            else {
                continue;
            };
            if base.before.as_ref() == Some(now) {
                continue;
            }
            let left = match base.taken_back.contains(now) {
                true => StoreSpec { state: wish.state.max(now.state), ..wish.clone() },
                false => rebase(wish, base.before.as_ref(), now),
            };
            (base.before, self.bases.is_unsaved) = (Some(now.clone()), true);
            _ = if left == *now { wishes.remove(&now.id) } else { wishes.insert(now.id, left) };
        }
        let mut stores = BTreeMap::new();
        newest.stores.iter().chain(wishes.values()).for_each(|spec| restate(&mut stores, spec));
        if stores.values().all(|store| store.state != StoreState::Active || store.content_only) {
            let is_in_use =
                |id| newest.stores.iter().any(|it| it.id == id && it.state == StoreState::Active);
            wishes.retain(|id, _| !is_in_use(*id));
        }
        wishes
    }

    /// Whether this device is an admin, and has been one since the chain had this many records.
    pub fn is_admin_since(&self, records: usize) -> bool {
        let demotes = |it: &Rotation| it.roles.get(&self.me).is_some_and(|it| *it < Role::Admin);
        self.authority.roster().may_sign(self.me)
            && !self.rotations_since(records).any(|(_, rotation)| demotes(rotation))
    }

    fn rotations_since(&self, records: usize) -> impl Iterator<Item = (DeviceId, &Rotation)> {
        let later = self.authority.own.chain.chain().records().skip(records);
        later.filter_map(|record| Some((record.signer, record.change.rotation()?)))
    }

    fn decided_role(&self, device: DeviceId) -> Option<Role> {
        self.authority.roster().devices().get(&device).map(|device| device.role)
    }

    fn save_bases(&mut self, update: &mut Update) {
        self.bases.is_unsaved = false;
        update.tx.put(Table::Wishes.key(0u64), &self.bases);
    }
}

impl<T> Base<T> {
    fn new(records: usize, before: Option<T>) -> Self {
        Self { records, before, taken_back: Vec::new() }
    }
}

fn take_back<T>(new: Option<&mut Base<T>>, old: Option<Base<T>>, wish: Option<T>) {
    if let Some(new) = new {
        new.taken_back = old.into_iter().flat_map(|old| old.taken_back).chain(wish).collect();
    }
}

/// What is left of a wish to change a store from `before`, once others have changed it to `now`.
fn rebase(wish: &StoreSpec, before: Option<&StoreSpec>, now: &StoreSpec) -> StoreSpec {
    let state = wish.state.max(now.state);
    let Some(before) = before else { return StoreSpec { state, ..now.clone() } };
    let staleness = match (now.staleness == before.staleness, wish.staleness == before.staleness) {
        (true, _) => wish.staleness,
        (false, true) => now.staleness,
        (false, false) => wish.staleness.max(now.staleness),
    };
    // What a credential can do was found of that very one.
    if now.credential != before.credential {
        return StoreSpec { state, staleness, ..now.clone() };
    }
    let power = |of: fn(&StoreSpec) -> bool| if of(now) == of(before) { of(wish) } else { of(now) };
    let is_new = wish.credential != now.credential;
    StoreSpec {
        state,
        staleness,
        can_list: power(|it| it.can_list) || is_new && wish.can_list,
        can_undelete: power(|it| it.can_undelete) || is_new && wish.can_undelete,
        content_only: now.content_only,
        ..wish.clone()
    }
}
