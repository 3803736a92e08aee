//! What is said of the stores. An admin's word on them stands only until it is revoked, and this
//! device's own user's counts at once: the rotation that says it could otherwise wait on the old.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId,
    content_only::Size,
    enrolment::Role,
    epoch::{Epoch, EpochId, StoreSpec, StoreState, Stratum, StrongCredential},
};
use serde::{Deserialize, Serialize};

use super::{State, Update, local::Local};
use crate::{
    credentials::{carry, dormant},
    tables::{Key, Table},
};

/// Terms that were stricter before other admins' rotations.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Eased {
    by: BTreeSet<DeviceId>,
    stores: Vec<StoreSpec>,
    credentials: Vec<StrongCredential>,
}

/// Its row has the wall time at which this device first saw an epoch's terms.
pub(crate) fn first_sight_key(epoch: EpochId) -> Key {
    Table::Precautions.key(("first sight", epoch))
}

impl State {
    /// The stores as this device is to treat them. Another's word that one is destroyed does not count
    /// against a store that has been seen to answer.
    pub fn reachable_stores(&self) -> impl Iterator<Item = &StoreSpec> {
        self.standing.stores.values().map(|store| {
            let declared = self.local.store_changes.get(&store.id);
            let declared = declared.filter(|it| it.state >= store.state);
            declared.or(self.doubts.answering.get(&store.id)).unwrap_or(store)
        })
    }

    /// The S of these epochs.
    pub fn staleness_of(&self, epochs: impl IntoIterator<Item = EpochId>) -> Duration {
        let strata = epochs.into_iter().filter_map(|id| self.epochs.strata.get(&id));
        staleness(&self.standing.top, &self.local, strata.map(|it| &**it))
    }

    /// The strong credentials that only a revoked admin has said to be harmless.
    ///
    /// A member that did not ask for that revocation can clear only those that it can test. It leaves the
    /// others to the admin that finished the move, who has tried the stores and heard its user.
    pub fn credentials_in_doubt(&self) -> impl Iterator<Item = &StrongCredential> {
        let doubted =
            self.doubts.eased.iter().filter(|it| !it.by.is_disjoint(&self.standing.revoked));
        doubted.flat_map(|eased| {
            let mut lost = eased.by.intersection(&self.standing.revoked);
            let is_left = self.role(self.me) < Role::Admin
                && lost.all(|id| !self.local.intents.contains_key(id) && self.is_locked_out(*id));
            let is_testable = |it: &StrongCredential| {
                let in_use = self.standing.stores.get(&it.store).map(|store| &store.credential);
                !it.secret.is_empty() && in_use != Some(&it.secret)
            };
            eased.credentials.iter().filter(move |it| !is_left || is_testable(it))
        })
    }

    /// The dormant credentials that other admins' epochs have left out, as earlier releases do unasked.
    pub fn dormant_left_out(&self) -> impl Iterator<Item = &StrongCredential> {
        let all = self.doubts.eased.iter().flat_map(|eased| &eased.credentials);
        all.filter(|it| self.standing.stores.contains_key(&dormant(it.store)))
    }

    /// Remembers what a new epoch has eased. One of this admin's own has put right all that it doubted.
    pub(super) fn note_eased(&mut self, update: &mut Update, before: &Epoch, after: &Epoch) {
        if after.issuer == self.me && !self.doubts.eased.is_empty() {
            let excluded = &after.stratum.excluded;
            self.doubts.edit(update, |it| it.eased.retain(|it| it.by.is_disjoint(excluded)));
        }
        let is_kept = |old: &StoreSpec| {
            after.stores.iter().all(|new| new.id != old.id || stricter(old, new) == *new)
        };
        let is_tracked = |old: &StrongCredential| {
            after.strong_credentials.iter().any(|new| {
                (new.store, &new.secret) == (old.store, &old.secret)
                    && new.can_undelete >= old.can_undelete
                    && (&new.denied - &old.denied).is_subset(&after.stratum.excluded)
            })
        };
        let (mut stores, mut credentials) =
            (before.stores.clone(), before.strong_credentials.clone());
        // An earlier release does not list what it replaces itself either.
        let replaced = carry(credentials.clone(), &stores, &after.stores, &BTreeSet::new());
        let is_dormant = |it: &StrongCredential| stores.iter().any(|s| dormant(s.id) == it.store);
        let replaced =
            replaced.into_iter().filter(|it| is_dormant(it) && !credentials.contains(it));
        credentials.extend(Vec::from_iter(replaced));
        stores.retain(|old| !is_kept(old));
        credentials.retain(|old| !is_tracked(old));
        let later = self.authority.own.chain.chain().records().rev();
        let later = later.filter_map(|it| Some((it.signer, it.change.rotation()?.epoch)));
        let later = Vec::from_iter(later.take_while(|(_, epoch)| *epoch != before.id()));
        for (_, epoch) in &later {
            if matches!(update.tx.get::<u64>(&first_sight_key(*epoch)), Ok(None)) {
                update.tx.put(first_sight_key(*epoch), &update.wall);
            }
        }
        let signers = later.into_iter().map(|(by, _)| by);
        let by = BTreeSet::from_iter(signers.filter(|by| *by != self.me));
        super::write_offs::note(update, before, after, &by);
        if !(by.is_empty() || stores.is_empty() && credentials.is_empty()) {
            self.doubts.edit(update, |it| it.eased.push(Eased { by, stores, credentials }));
        }
    }

    /// Has this admin's next rotation take back what a revoked one eased of the stores.
    pub(super) fn restore_eased_stores(&mut self, update: &mut Update) {
        let revoked = &self.standing.revoked;
        let is_due = |it: &Eased| !it.stores.is_empty() && !it.by.is_disjoint(revoked);
        if !self.doubts.eased.iter().any(is_due) || !self.is_acting_admin() {
            return;
        }
        let former: Vec<_> = self.doubts.edit(update, |doubts| {
            let due = doubts.eased.iter_mut().filter(|it| is_due(it));
            due.flat_map(|eased| std::mem::take(&mut eased.stores)).collect()
        });
        for old in former {
            let now = self.reachable_stores().find(|it| it.id == old.id);
            let now = now.filter(|it| it.state != StoreState::Destroyed);
            if let Some(spec) = now.map(|now| stricter(&old, now)).filter(|it| Some(it) != now) {
                self.edit_local(update, |local| local.store_changes.insert(spec.id, spec));
            }
        }
        self.reconsider(update);
    }
}

/// The largest staleness bound of some epochs' stores, as they are described now. Those for content
/// only do not count.
pub(super) fn staleness<'a>(
    top: &Epoch,
    local: &Local,
    strata: impl Iterator<Item = &'a Stratum>,
) -> Duration {
    let used = BTreeSet::from_iter(strata.flat_map(|stratum| stratum.stores_for(Size::Small)));
    let stores = top.stores.iter().filter(|store| used.contains(&store.id));
    let stores = stores.map(|store| local.store_changes.get(&store.id).unwrap_or(store));
    let existing = stores.filter(|store| store.state != StoreState::Destroyed);
    existing.map(|store| store.staleness).max().unwrap_or_default()
}

/// A store's `new` description, made at least as cautious as the `old`.
fn stricter(old: &StoreSpec, new: &StoreSpec) -> StoreSpec {
    let is_same = old.credential == new.credential;
    StoreSpec {
        staleness: old.staleness.max(new.staleness),
        can_list: new.can_list || is_same && old.can_list,
        can_undelete: new.can_undelete || is_same && old.can_undelete,
        ..new.clone()
    }
}
