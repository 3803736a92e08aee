//! What a lost device may have left behind that only a person can judge. `done` waits for the word of the
//! user who asked for it.
//!
//! A thief can put any date on what it signs. So what counts is when this device first saw each thing.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Format, Hash, encode,
    epoch::{EpochId, StoreState},
};
use cranny_revocation::verdict::Unchecked;

use crate::{
    Result, Space,
    state::{State, store_terms::first_sight_key},
    tables::{self, Key, Table},
};

/// Its row says that the user has looked this over.
fn key(lost: DeviceId, what: &Unchecked) -> Key {
    Table::Precautions.key(("checked", lost, Hash::of(&encode(what))))
}

impl State {
    /// Whether the keys that shut a device out are of format 4. Earlier revocations were over without this review.
    pub(super) fn is_reviewed(&self, lost: DeviceId) -> bool {
        let roster = self.authority.roster();
        let last = roster.epochs_held_by(lost).max();
        let next = roster.epochs().skip_while(|it| Some(*it) != last).nth(1);
        next.is_some_and(|it| self.authority.began_in(it, Format::Four))
    }

    /// What the rotations of some admins have done to the stores and still stands, with each one's epoch.
    fn store_changes_by(&self, admins: &[DeviceId]) -> Vec<(EpochId, Unchecked)> {
        let records = self.authority.own.chain.chain().records();
        let rotations = records.filter(|it| admins.contains(&it.signer));
        let strata =
            rotations.filter_map(|it| self.epochs.strata.get(&it.change.rotation()?.epoch));
        let (mut changes, top) = (Vec::new(), &self.standing.top.stratum);
        for after in strata {
            let parents = after.parents.iter().filter_map(|it| self.epochs.strata.get(it));
            for before in parents {
                let added = after.stores.iter().filter(|it| !before.stores.contains(it));
                let added = added.filter(|it| top.stores.contains(it));
                let added = added.filter_map(|it| self.standing.stores.get(it));
                changes.extend(added.map(|it| (after.id, Unchecked::AddedStore(it.url.clone()))));
                if before.staleness > after.staleness.max(top.staleness) {
                    let lowered = Unchecked::LoweredBound(before.staleness, after.staleness);
                    changes.push((after.id, lowered));
                }
            }
        }
        changes
    }

    /// These devices' own logins that were harmless at their last trial. The others are waited for already.
    fn untried_logins_of(&self, devices: &[DeviceId]) -> impl Iterator<Item = Unchecked> {
        let in_use = self.standing.stores.values().filter(|it| it.state == StoreState::Active);
        let has_one = |store| {
            devices
                .iter()
                .any(|id| self.has_login(*id, store, None) && !self.is_login_cancelled(*id, store))
        };
        let strong =
            Vec::from_iter(self.strong_logins(devices).into_iter().map(|(_, it)| it.store));
        let stores = in_use.filter(move |it| has_one(it.id) && !strong.contains(&it.id));
        stores.map(|it| Unchecked::OwnLogin(it.url.clone()))
    }
}

impl Space {
    /// What the user has yet to look over, each with the lost device whose `done` waits for that.
    pub fn unchecked(&self) -> Vec<(DeviceId, Unchecked)> {
        self.with(|state| {
            let of = |lost| {
                let all = self.unchecked_of(state, lost, &state.revoked_with(lost));
                all.into_iter().map(move |it| (lost, it))
            };
            state.local.intents.keys().copied().flat_map(of).collect()
        })
    }

    /// Takes the user's word that they have seen to one of those.
    pub fn mark_checked(&self, lost: DeviceId, what: &Unchecked) -> Result<()> {
        self.update(|_, update| {
            update.tx.put(key(lost, what), &true);
            update.standing_changed = true;
            Ok(())
        })
    }

    pub(super) fn unchecked_of(
        &self,
        state: &State,
        lost: DeviceId,
        devices: &[DeviceId],
    ) -> Vec<Unchecked> {
        let Some(loss) = state.earliest_loss(lost).filter(|_| state.is_reviewed(lost)) else {
            return Vec::new();
        };
        let is_late = |epoch| {
            let seen_at = tables::get(&*self.db, &first_sight_key(epoch));
            seen_at.map_or(true, |it| state.not_before_entry(it.unwrap_or(0)) >= loss)
        };
        let changes = state.store_changes_by(devices).into_iter();
        let changes = changes.filter_map(|(epoch, it)| is_late(epoch).then_some(it));
        let mut all = BTreeSet::from_iter(changes.chain(state.untried_logins_of(devices)));
        all.retain(|it| tables::get(&*self.db, &key(lost, it)) != Ok(Some(true)));
        Vec::from_iter(all)
    }
}
